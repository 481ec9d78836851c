//! Finding a host's public groups, or a member's own.
//!
//! No list of them is kept. Each group is asked, as anyone could ask it, so one that has just turned
//! private is not named. A call looks at a bounded number. Its cursor is a place among the first four
//! bytes of ids, which no founding can shift, and not a whole id, which might be a private group's.
//!
//! Every call moves the cursor, since it waits for its first group however many logs that has. A group that cannot be
//! read is passed, and the reply says so.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_core::wire::call::{
    GetGroup, GetOwnPosts, Group, Groups, ListGroups, ListedGroup, Method,
};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{GroupId, Seq, text};
use hearth_replica::ShardId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::Replicas;
use super::fresh::Asked;
use super::limits::DEFAULT_ROWS;
use crate::pass::Asker;
use crate::turns::Line;

/// Groups that one call looks at.
pub(super) const EXAMINED: usize = 500;
/// How many of them at a time.
pub(super) const AT_ONCE: usize = 16;
/// How long it goes on after the first.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// A shard is silent if it leaves one question unanswered for this long. One that is only busy says `stale` sooner.
const SILENCE: Duration = Duration::from_secs(6);

/// The reads of one call.
struct Search<'a> {
    replicas: &'a Arc<Replicas>,
    line: Line<'a>,
    /// One confirmation of a shard serves for all its logs.
    asked: Asked,
    /// These are asked nothing more.
    silent: Mutex<BTreeSet<Option<ShardId>>>,
}

/// A log, and what reading it came to.
type Read = (GroupId, Result<Group, Problem>);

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
    let search = &Search {
        replicas,
        line,
        asked: Asked::now(),
        silent: Mutex::default(),
    };
    let (ids, confirmed) = replicas.groups(first, EXAMINED + 1).await;
    let (places, mut examined) = (Vec::from_iter(ids.iter().map(|(id, _)| place(id))), 0);
    let mut found = Groups {
        stale: !confirmed,
        ..Groups::default()
    };

    let look = |(id, is_suspended): (GroupId, bool)| async move {
        match list.own {
            true => search.own_logs(id, asker).await,
            false if is_suspended => Vec::new(),
            false => vec![(id, search.group(id, &Asker::Anyone).await)],
        }
    };
    let mut replies = pin!(stream::iter(ids).take(EXAMINED).map(look).buffered(AT_ONCE));
    let mut deadline = None;
    loop {
        // No cursor can stand between groups that share a place.
        let has_moved = places.get(examined) != places.first();
        let reads = match has_moved {
            true if found.groups.len() >= limit as usize => None,
            true => {
                let deadline = *deadline.get_or_insert(Instant::now() + PATIENCE);
                timeout_at(deadline, replies.next()).await.ok().flatten()
            }
            false => replies.next().await,
        };
        let Some(reads) = reads else { break };
        examined += 1;
        for (group, read) in reads {
            let is_unsure = read
                .as_ref()
                .map_or_else(|it| !is_refusal(it), |it| it.stale);
            match is_unsure && replicas.is_given_up(&group) {
                true => found.given_up = true,
                false => found.stale |= is_unsure,
            }
            (found.groups).extend(read.ok().and_then(|it| listed(group, it, &query)));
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

/// A group as it is listed, if it matches the folded `query`.
fn listed(group: GroupId, Group { core, .. }: Group, query: &str) -> Option<ListedGroup> {
    let matches = |it: &String| query.is_empty() || text::fold(it).contains(query);
    (matches(&core.profile.name) || matches(&core.profile.about)).then_some(())?;
    Some(ListedGroup {
        group,
        name: core.profile.name,
        about: core.profile.about,
        members: core.active,
        open: core.profile.open,
        approval: core.door.approval,
    })
}

impl Search<'_> {
    /// A group and its private logs, which the catalog does not list, each as [`Self::own_log`] reads it.
    async fn own_logs(&self, group: GroupId, asker: &Asker) -> Vec<Read> {
        let logs_of = |it: &Group| Vec::from_iter(it.core.private_logs(group).map(|it| it.0.log()));
        let mut reads = vec![(group, self.own_log(group, asker).await)];
        let logs = match reads.first() {
            Some((_, Ok(read))) if read.seq > 0 => logs_of(read),
            Some((_, Ok(_))) => match self.group(group, &Asker::Operator).await {
                Ok(whole) if !whole.stale => logs_of(&whole),
                unsure => {
                    reads.push((group, Err(unanswered())));
                    unsure.as_ref().map(logs_of).unwrap_or_default()
                }
            },
            _ => Vec::new(),
        };
        let read = |log| async move { (log, self.own_log(log, asker).await) };
        let private = stream::iter(logs).map(read).buffered(AT_ONCE);
        reads.extend(private.collect::<Vec<_>>().await);
        reads
    }

    /// A log that would list `asker` their posts. Its core is empty if they may no longer read it.
    async fn own_log(&self, log: GroupId, asker: &Asker) -> Result<Group, Problem> {
        let no_posts = self
            .ask(log, GetOwnPosts::after(log, Seq::MAX), asker)
            .await?;
        match self.group(log, asker).await {
            Err(problem) if is_refusal(&problem) => Ok(Group {
                seq: 0,
                stale: no_posts.stale,
                core: Default::default(),
            }),
            read => read,
        }
    }

    async fn group(&self, group: GroupId, asker: &Asker) -> Result<Group, Problem> {
        self.ask(group, GetGroup { group }, asker).await
    }

    async fn ask<M: Method>(
        &self,
        log: GroupId,
        input: M,
        asker: &Asker,
    ) -> Result<M::Output, Problem> {
        let shard = self.replicas.shard_of(&log);
        if self.silent.lock().contains(&shard) {
            return Err(unanswered());
        }
        let reply = ask(self.replicas, input, asker, self.line, self.asked);
        timeout(SILENCE, reply).await.unwrap_or_else(|_| {
            self.silent.lock().insert(shard);
            Err(unanswered())
        })
    }
}

fn unanswered() -> Problem {
    ProblemCode::Unavailable.because("its shard does not answer")
}

#[expect(clippy::expect_used, reason = "only a listing names no group")]
pub(super) async fn ask<M: Method>(
    replicas: &Arc<Replicas>,
    input: M,
    asker: &Asker,
    line: Line<'_>,
    asked: Asked,
) -> Result<M::Output, Problem> {
    let call = input.into_call();
    let mut place = replicas.locate(call.group().expect("it names one")).await?;
    place.rank();
    let reply = place.ask(call, asker, line, asked).await?;
    M::output(reply.into_inner())
}
