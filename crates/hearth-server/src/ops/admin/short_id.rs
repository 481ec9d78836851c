//! Naming a group to someone who may only look. A whole id would let them join it if it is open,
//! and so read it even if it is private.

use axum::Json;
use axum::extract::{Path, State};
use hearth_core::GroupId;
use hearth_core::wire::ProblemCode;

use super::{Admin, AdminClient};
use crate::api::xrpc::Failure;

const CHARACTERS: usize = 12;

/// The beginning of an id.
#[expect(clippy::string_slice, reason = "its text is longer")]
pub(super) fn of(group: &GroupId) -> String {
    group.to_string()[..CHARACTERS].into()
}

/// The whole id, for the holder of the admin token.
pub(super) async fn expand(
    State(Admin { node, .. }): State<Admin>,
    Path(short): Path<String>,
) -> Result<Json<GroupId>, Failure> {
    let catalog = node.catalog();
    // A suspended group that a disaster took is not founded again until it is resumed.
    let lost = catalog.orders().suspended.iter();
    let lost = lost.filter(|group| catalog.shard_of(group).is_none());
    let known = catalog.groups().keys().chain(lost);
    let mut found = known.filter(|group| of(group) == short);
    match (found.next(), found.next()) {
        (Some(group), None) => Ok(Json(*group)),
        _ => Err(ProblemCode::NotFound
            .because("that names no one group of this cluster; give its whole id")
            .into()),
    }
}

/// The group that has this id, or this short form of one.
pub(crate) fn whole_id(client: &AdminClient, group: &str) -> anyhow::Result<GroupId> {
    let is_plain = group.bytes().all(|byte| byte.is_ascii_alphanumeric());
    match group.parse() {
        Err(_) if is_plain => client.get(&format!("/ids/{group}")),
        parsed => Ok(parsed?),
    }
}
