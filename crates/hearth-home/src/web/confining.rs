//! Keeping a request to the one group that its token is for.
//!
//! The request is rewritten to name that group by its id, so its method looks up no name and chooses no group.
//! Every refusal has the same words, since the usual ones name the member's other groups.

use hearth_core::{Did, EditId, GroupId, PostUri};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::Error;
use crate::api::{Change, Method, Span, Write, app_method};
use crate::store::edits;
use crate::views::{CONFIRM_PATIENCE, Sought};
use crate::web::App;
use crate::writes::posts_named;

/// What a request names beside its group.
#[derive(Deserialize)]
struct Named {
    group: Option<String>,
    post: Option<PostUri>,
    edit: Option<EditId>,
    #[serde(default)]
    edits: Vec<EditId>,
    change: Option<Change>,
    once: Option<String>,
}

impl App {
    /// Gives the input that `method` is to get in place of `input`, if that concerns only `group` and its private channels.
    pub(crate) async fn confine(
        &self,
        (did, group): (Did, GroupId),
        method: &str,
        input: &[u8],
    ) -> Result<String, Error> {
        let refusal = || {
            Error::Forbidden(format!(
                "this token is only for the group {group}, and for posts and edits that are known to be in it"
            ))
        };
        let invalid =
            |error| Error::Invalid(format!("this is not the JSON that {method} takes: {error}"));
        let mut fields: Map<String, Value> = serde_json::from_slice(input).map_err(invalid)?;
        let named = Named::deserialize(&fields).map_err(invalid)?;
        let member = self.members.member(Some(did.as_str())).await?;
        let is_inside = move |log: &GroupId| log.is_covered_by(&[group].into());
        // Otherwise it would be told the edits that another program has made with the same key.
        let once = named.once.filter(|_| method == Write::NAME);
        let mut is_repeat = false;
        if let Some(once) = once {
            let once = self.writes.key_within(&member, group, &once).await?;
            let written = self.writes.written_for(&member, &once).await?;
            // It gets its first answer, whatever has become of the names and posts in it.
            is_repeat = written.is_some_and(|it| it.edits.iter().all(|it| is_inside(&it.group)));
            fields.insert("once".into(), once.into());
        }
        let meant = match named.group.filter(|_| !is_repeat) {
            Some(text) => self.views.group_named(&member, &text).await.ok(),
            None => Some(group),
        };
        let meant = meant.filter(is_inside).ok_or_else(refusal)?;
        match app_method(method).map(|it| it.1) {
            Some(Span::OneGroup) => drop(fields.insert("group".into(), meant.to_string().into())),
            Some(Span::NamedEdits) => {}
            Some(Span::AllGroups) | None => return Err(refusal()),
        }
        let (mut posts, mut ids) = (Vec::from_iter(named.post), named.edits);
        ids.extend(named.edit);
        match &named.change {
            Some(Change::Found { .. }) => return Err(refusal()),
            Some(Change::Abandon { edit }) => ids.push(*edit),
            Some(change) => posts.extend(posts_named(change)),
            None => {}
        }
        for post in posts.into_iter().filter(|_| !is_repeat) {
            let sought = self.views.seek_in(&member, meant, post);
            match self.link.unless_silent(CONFIRM_PATIENCE, sought).await {
                Some(Ok(Sought::Found(log))) if is_inside(&log) => {}
                None | Some(Ok(Sought::Unknown)) => {
                    return Err(Error::Unavailable(format!(
                        "the host cannot say now whether the post {post} is in this token's group; try again"
                    )));
                }
                Some(Ok(Sought::Found(_) | Sought::Absent) | Err(_)) => return Err(refusal()),
            }
        }
        if !ids.is_empty() {
            let are_inside = self.db.read(move |db| {
                ids.into_iter().try_fold(true, |so_far, id| {
                    Ok(so_far && edits::get(db, id)?.is_some_and(|it| is_inside(&it.group)))
                })
            });
            are_inside.await?.then_some(()).ok_or_else(refusal)?;
        }
        Ok(Value::Object(fields).to_string())
    }
}
