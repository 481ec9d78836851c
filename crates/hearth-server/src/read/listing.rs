//! Finding a host's public groups, or a member's own.
//!
//! No list of them is kept. Each group is asked, as anyone could ask it, so one that has just turned
//! private is not named. A call looks at a bounded number. Its cursor is a place among the first four
//! bytes of ids, which no founding can shift, and not a whole id, which might be a private group's.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_core::wire::call::{
    GetGroup, GetOwnPosts, Group, Groups, ListGroups, ListedGroup, Method,
};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{GroupId, Seq, text};

use super::Replicas;
use super::fresh::Asked;
use super::limits::DEFAULT_ROWS;
use crate::pass::Asker;
use crate::turns::Line;

/// Groups that one call looks at.
pub(super) const EXAMINED: usize = 500;
/// How many of them at a time.
pub(super) const AT_ONCE: usize = 16;
/// How long it goes on, so that shards without a majority cannot hold it up.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

#[expect(
    clippy::indexing_slicing,
    reason = "the bound was counted on the same list"
)]
pub(super) async fn groups(
    replicas: &Arc<Replicas>,
    list: &ListGroups,
    asker: &Asker,
    line: Line<'_>,
) -> Groups {
    let (from, limit) = (list.cursor.unwrap_or(0), list.limit.unwrap_or(DEFAULT_ROWS));
    if list.own && list.awaiting {
        return super::awaiting::groups(replicas, limit as usize, asker, line).await;
    }
    let query = text::fold(list.query.as_deref().unwrap_or_default());
    let mut first = GroupId([0; 20]);
    first.0[..4].copy_from_slice(&from.to_be_bytes());
    let (ids, confirmed) = replicas.groups(first, EXAMINED + 1).await;
    let (places, mut examined) = (Vec::from_iter(ids.iter().map(|(id, _)| place(id))), 0);
    let mut found = Groups {
        stale: !confirmed,
        ..Groups::default()
    };

    let look = |(id, is_suspended): (GroupId, bool)| async move {
        let id = (list.own || !is_suspended).then_some(id)?;
        let found = match list.own {
            true => read_own(replicas, id, asker, line).await,
            false => ask(replicas, GetGroup { group: id }, &Asker::Anyone, line).await,
        };
        let channels = match &found {
            Ok(group) if list.own => own_channels(replicas, (id, group), asker, line).await,
            _ => Vec::new(),
        };
        Some([vec![(id, found)], channels].concat())
    };
    let replies = stream::iter(ids).take(EXAMINED).map(look).buffered(AT_ONCE);
    let mut replies = pin!(replies.take_until(tokio::time::sleep(PATIENCE)));
    // No cursor can stand between groups that share a place.
    let is_stuck = |examined| examined > 0 && places.get(examined) == places.first();
    while (found.groups.len() < limit as usize || is_stuck(examined))
        && let Some(reply) = replies.next().await
    {
        examined += 1;
        for reply in reply.into_iter().flatten() {
            match reply {
                (group, Ok(Group { stale, core, .. })) => {
                    found.stale |= stale;
                    let texts = [&core.profile.name, &core.profile.about];
                    if texts
                        .iter()
                        .any(|it| query.is_empty() || text::fold(it).contains(&query))
                    {
                        found.groups.push(ListedGroup {
                            group,
                            name: core.profile.name,
                            about: core.profile.about,
                            members: core.active,
                            open: core.profile.open,
                            approval: core.door.approval,
                        });
                    }
                }
                (_, Err(problem)) => found.stale |= !is_refusal(&problem),
            }
        }
    }
    let passed = places[..examined]
        .last()
        .map_or(from, |it| it.saturating_add(1));
    found.cursor = places.get(examined).map(|next| passed.min(*next));
    (found.groups).retain(|it| found.cursor.is_none_or(|cursor| place(&it.group) < cursor));
    found
}

#[expect(clippy::expect_used, reason = "the sizes are fixed")]
fn place(id: &GroupId) -> u32 {
    u32::from_be_bytes(*id.0.first_chunk().expect("4 of 20 bytes"))
}

fn is_refusal(problem: &Problem) -> bool {
    use ProblemCode::{AuthRequired, Forbidden, NotFound};
    matches!(problem.error, AuthRequired | Forbidden | NotFound)
}

/// A group that would list `asker` their posts. Its core is empty if they may no longer read it.
async fn read_own(
    replicas: &Arc<Replicas>,
    group: GroupId,
    asker: &Asker,
    line: Line<'_>,
) -> Result<Group, Problem> {
    let no_posts = GetOwnPosts::after(group, Seq::MAX);
    ask(replicas, no_posts, asker, line).await?;
    match ask(replicas, GetGroup { group }, asker, line).await {
        Err(problem) if is_refusal(&problem) => Ok(Group {
            seq: 0,
            stale: false,
            core: Default::default(),
        }),
        read => read,
    }
}

/// The same for each of a group's private channels, which the catalog does not list.
async fn own_channels(
    replicas: &Arc<Replicas>,
    (group, read): (GroupId, &Group),
    asker: &Asker,
    line: Line<'_>,
) -> Vec<(GroupId, Result<Group, Problem>)> {
    let logs_of = |it: &Group| Vec::from_iter(it.core.private_logs(group).map(|it| it.0.log()));
    let logs = match read.seq {
        0 => match ask(replicas, GetGroup { group }, &Asker::Operator, line).await {
            Ok(whole) => logs_of(&whole),
            Err(problem) => return vec![(group, Err(problem))],
        },
        _ => logs_of(read),
    };
    let mut found = Vec::new();
    for log in logs {
        found.push((log, read_own(replicas, log, asker, line).await));
    }
    found
}

#[expect(clippy::expect_used, reason = "only a listing names no group")]
pub(super) async fn ask<M: Method>(
    replicas: &Arc<Replicas>,
    input: M,
    asker: &Asker,
    line: Line<'_>,
) -> Result<M::Output, Problem> {
    let call = input.into_call();
    let place = replicas.locate(call.group().expect("it names one")).await?;
    let reply = place.ask(call, asker, line, Asked::now()).await?;
    M::output(reply.into_inner())
}
