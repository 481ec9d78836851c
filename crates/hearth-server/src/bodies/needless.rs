//! Finding out which [staged](super::staging) texts can go, though this replica has applied no verdict on them.
//!
//! Their runs may never have been proposed. Or this replica's log stands still, or its shard has left the
//! node. So any replica may answer. While none can, the texts stay.
//!
//! Safety: no node proposes a run later than [`STAGED_FOR`] after it sent the texts. A replica that is asked
//! after that has a majority confirm its leader, so that no earlier leader's items can still be committed. It
//! then applies all of that leader's log, and only then looks for the verdicts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::rules::Decided;
use hearth_core::{EditId, GroupId};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Bodies;
use super::staging::{STAGED_FOR, Staged};
use crate::node::Request;
use crate::turns::Line;

const PERIOD: Duration = Duration::from_secs(1);
/// A copy is asked about once it has stayed this long.
const LATE: Duration = Duration::from_secs(3);
/// What a proposal is given to reach its leader.
const WAY: Duration = Duration::from_secs(5);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);

/// Asks what has become of some revisions, each with its post.
#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsNeeded {
    shard: ShardId,
    epoch: u32,
    revisions: Vec<(GroupId, EditId, EditId)>,
}

impl Request for WhatIsNeeded {
    const NAME: &'static str = "needed revisions";
    /// `None` if no majority confirms the answer.
    type Reply = Option<Vec<Need>>;
}

#[derive(Serialize, Deserialize)]
pub(super) enum Need {
    /// Its group cannot be read.
    Unknown,
    Undecided,
    /// It is its post's version.
    Current,
    /// It was rejected, replaced or withdrawn.
    Over,
}

impl Bodies {
    pub(super) async fn keep_letting_go(self: Arc<Self>) {
        loop {
            sleep(PERIOD).await;
            let mut late = BTreeMap::<_, Vec<_>>::new();
            for (edit, staged) in self.staging.list() {
                if staged.came.elapsed() >= LATE && self.transit.lock().kind_of(&edit).is_some() {
                    late.entry(staged.shard).or_default().push((edit, staged));
                }
            }
            join_all(late.iter().map(|(shard, it)| self.let_go(*shard, it))).await;
        }
    }

    async fn let_go(&self, shard: ShardId, copies: &[(EditId, Staged)]) {
        let asked = std::time::Instant::now();
        let name = |(edit, it): &(_, Staged)| (it.group, *edit, it.post);
        let question = WhatIsNeeded {
            shard,
            epoch: self.node.epoch(),
            revisions: copies.iter().map(name).collect(),
        };
        let (me, leader) = (self.node.id(), self.node.route(shard).leader);
        let mut nodes = self.node.catalog().holders(shard);
        let is_holder = nodes.contains(&me);
        nodes.retain(|it| Some(*it) != leader);
        for node in leader.into_iter().chain(nodes) {
            let Some(Some(needs)) = self.ask_fellow(node, &question).await else {
                continue;
            };
            for ((edit, staged), need) in copies.iter().zip(needs) {
                let goes = match need {
                    Need::Unknown => false,
                    Need::Undecided => asked >= staged.came + STAGED_FOR + WAY,
                    Need::Current => !is_holder,
                    Need::Over => true,
                };
                if goes {
                    self.staging.let_go(&self.transit, *edit, staged);
                }
            }
            return;
        }
    }

    pub(super) async fn tell_needs(self: Arc<Self>, question: WhatIsNeeded) -> Option<Vec<Need>> {
        let (shard, epoch) = (question.shard, question.epoch);
        timeout(ANSWER_WAIT, self.apply_all(shard)).await.ok()??;
        let look = move |this: &Self| {
            let need = |it| this.need_of(shard, it).unwrap_or(Need::Unknown);
            question.revisions.into_iter().map(need).collect()
        };
        let needs = self.read(Line::Relays, look).await.ok()?;
        (self.is_in(epoch) && self.node.route(shard).answers).then_some(needs)
    }

    /// Waits until nothing that is in any log now can still be applied here.
    async fn apply_all(&self, shard: ShardId) -> Option<()> {
        self.node.route(shard).answers.then_some(())?;
        self.confirm(shard).await?;
        let horizon = || self.node.with_consensus(move |it| it.horizon(shard));
        let last = horizon().await??.leader_last?;
        while horizon().await??.applied < last {
            sleep(PAUSE).await;
        }
        Some(())
    }

    fn need_of(
        &self,
        shard: ShardId,
        (group, edit, post): (GroupId, EditId, EditId),
    ) -> Option<Need> {
        let reader = self.node.machine().group(shard, group);
        let verdict = match reader.and_then(|it| it.decided(&[edit])) {
            Ok((_, mut verdicts)) => verdicts.pop()?,
            Err(_) if !self.node.machine().groups(shard).ok()?.contains(&group) => None,
            Err(_) => return None,
        };
        Some(match verdict {
            None => Need::Undecided,
            Some(Decided::Saved { .. }) => {
                let kept = self.door(shard, group).ok()?.kept(&[post])?.pop()?;
                match kept.is_some_and(|it| it.version == edit) {
                    true => Need::Current,
                    false => Need::Over,
                }
            }
            Some(_) => Need::Over,
        })
    }
}
