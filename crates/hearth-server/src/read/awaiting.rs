//! Which groups' seals await a device. It may never have heard of them, and so cannot ask each one.
//!
//! After a loss many devices ask, so they share one survey of the host's groups. Each call takes the survey a
//! step further if it is due, and is answered from the last whole one. Nothing is read while nobody asks.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hearth_core::GroupId;
use hearth_core::page::Awaited;
use hearth_core::wire::call::{GetGroup, Groups, ListedGroup};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Replicas;
use super::fresh::Asked;
use super::listing::{AT_ONCE, EXAMINED, PATIENCE, ask};
use crate::pass::Asker;
use crate::turns::Line;

/// The pause between two surveys, and what each group adds to that.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_GROUP: Duration = Duration::from_millis(20);

/// What a node knows of the host's seals.
#[derive(Default)]
pub(super) struct Seals {
    awaiting: Mutex<HashMap<Awaited, Vec<GroupId>>>,
    survey: tokio::sync::Mutex<Survey>,
}

#[derive(Default)]
struct Survey {
    begins: Option<Instant>,
    /// The last group that was read, and how many were.
    last: Option<GroupId>,
    count: u32,
    found: HashMap<Awaited, Vec<GroupId>>,
}

/// Up to `limit` groups that awaited the asker's key, or any of their member's. It is always stale, as a seal may have changed since.
pub(super) async fn groups(
    replicas: &Arc<Replicas>,
    limit: usize,
    asker: &Asker,
    line: Line<'_>,
) -> Groups {
    let mut found = Groups {
        stale: true,
        ..Groups::default()
    };
    let Asker::Member(pass) = asker else {
        return found;
    };
    if let Ok(mut survey) = replicas.seals.survey.try_lock()
        && survey.begins <= Some(Instant::now())
        && survey.advance(replicas, line).await
    {
        let whole = std::mem::take(&mut *survey);
        survey.begins = Some(Instant::now() + PAUSE + PAUSE_PER_GROUP * whole.count);
        *replicas.seals.awaiting.lock() = whole.found;
    }
    let did = pass.author;
    let names = [Some(pass.key), None].map(|key| Awaited { did, key });
    let awaiting = replicas.seals.awaiting.lock();
    let ids = BTreeSet::from_iter(names.iter().filter_map(|it| awaiting.get(it)).flatten());
    let ids = ids.into_iter().take(limit);
    found.groups.extend(ids.map(|&group| ListedGroup {
        group,
        name: String::new(),
        about: String::new(),
        members: 0,
        open: false,
        approval: false,
    }));
    found
}

impl Survey {
    /// Reads some more groups, and says whether those were the last. One that cannot be read is left to the next survey.
    async fn advance(&mut self, replicas: &Arc<Replicas>, line: Line<'_>) -> bool {
        let (mut ids, _) = (replicas.groups(self.last.unwrap_or(GroupId([0; 20])), EXAMINED)).await;
        let end = (ids.len() < EXAMINED).then(|| ids.last().map(|it| it.0).or(self.last));
        ids.retain(|(id, _)| Some(*id) > self.last);
        let look = |(group, _)| async move {
            let read = ask(
                replicas,
                GetGroup { group },
                &Asker::Operator,
                line,
                Asked::now(),
            );
            let read = tokio::time::timeout(PATIENCE / 2, read).await;
            (group, read.ok().and_then(|it| it.ok()?.core.seal))
        };
        let seals = stream::iter(ids).map(look).buffered(AT_ONCE);
        let mut seals = pin!(seals.take_until(sleep(PATIENCE)));
        while let Some((group, seal)) = seals.next().await {
            for device in seal.into_iter().flat_map(|it| it.awaited) {
                self.found.entry(device).or_default().push(group);
            }
            (self.last, self.count) = (Some(group), self.count + 1);
        }
        end == Some(self.last)
    }
}
