//! Bodies that their entries came without, as from a node that has just started.
//!
//! A listener is told of an entry only once. So the entry waits while the view fetches its body.

use std::time::Duration;

use hearth_client::{Applied, Client, View};
use hearth_core::wire::PostStatus;
use hearth_core::{Blob, Cid, Effect, GroupId, PostAt};

/// How long an entry waits for a body that has been asked for in vain, since nobody may have it.
const MISSED_PATIENCE: Duration = Duration::from_secs(4);
/// How long it waits for the host's first answer.
const UNANSWERED_PATIENCE: Duration = Duration::from_secs(30);

/// The post and the version whose body the entry came without.
fn lacked(Applied { entry, body }: &Applied) -> Option<(PostAt, Cid)> {
    let (_, content) = entry.content().filter(|_| body.is_none())?;
    match entry.effect {
        Effect::Post(post) => Some((post.at, content.cid)),
        Effect::Revise(revision) => Some((revision.at, content.cid)),
        _ => None,
    }
}

/// The body that an entry came without, if the view now shows it.
pub(super) fn fetched(view: &View, applied: &Applied) -> Option<Blob> {
    let (at, cid) = lacked(applied)?;
    view.post(at).filter(|post| post.cid == cid)?.body
}

/// Asks for the body that an entry came without. Returns whether an entry of this age still waits.
pub(super) fn ask(client: &mut Client, group: GroupId, applied: &Applied, age: Duration) -> bool {
    let Some((at, cid)) = lacked(applied).filter(|_| age < UNANSWERED_PATIENCE) else {
        return false;
    };
    let Some(window) = client.posts(group, at.channel, Some(at.index + 1), 1) else {
        return age < MISSED_PATIENCE;
    };
    let may_come = window.posts.iter().any(|post| {
        post.cid == cid
            && post.status == PostStatus::Unavailable
            && !client.is_barred(group, &post.uri)
    });
    may_come && (age < MISSED_PATIENCE || !window.settled)
}
