//! Whether the bodies that never came to a reader were really nowhere to be had.

use foldhash::{HashMap, HashSet};
use hearth_core::GroupId;
use hearth_core::wire::call::{BodyRef, GetBodies};

use super::NodeLogs;
use crate::population::Group;

/// Bodies in one call, so that the largest reply fits in a message.
const CALL_BODIES: usize = 200;

/// A complaint for each of the `overdue` bodies that the host gives out. The personal servers have
/// gone by now, so only a cache can have it.
pub(crate) fn cached_among(
    logs: &NodeLogs,
    groups: &[GroupId],
    overdue: Vec<(Group, BodyRef)>,
) -> anyhow::Result<Vec<String>> {
    let mut by_group = HashMap::<_, HashSet<_>>::default();
    for (group, body) in overdue {
        by_group.entry(group).or_default().insert(body);
    }
    let mut complaints = Vec::new();
    for (place, bodies) in by_group {
        for refs in Vec::from_iter(bodies).chunks(CALL_BODIES) {
            let (group, refs) = (groups[place as usize], refs.to_vec());
            let found = logs.call(0, GetBodies { group, refs })?.bodies;
            complaints.extend(found.iter().map(|body| {
                let (post, group) = (body.uri.post, place + 1);
                format!("a body never came, though a cache had it: post {post} of group {group}")
            }));
        }
    }
    Ok(complaints)
}
