//! Finding out which texts of newly saved runs are on the disks of a majority.
//!
//! One question to each replica covers all the runs of half a second, in all shards. The replica reads the
//! answer off its [marks](super::marks), and waits for the sync that it makes every few seconds anyway.
//!
//! Safety: a replica looks at its marks first. It answers only after a sync that began later, and
//! only if the shelf has lost nothing that the marks do not allow for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use hearth_core::{GroupId, Seq};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::Bodies;
use super::ward::SYNC_PERIOD;
use crate::node::Request;

/// How long a follower waits until it has applied the runs that it is asked about, and how often it looks.
const BEHIND_WAIT: Duration = Duration::from_secs(1);
const BEHIND_PERIOD: Duration = Duration::from_millis(50);
/// A shard whose next sync takes longer than this holds up the answer for the others no more.
const SYNC_WAIT: Duration = SYNC_PERIOD.saturating_mul(2);
/// A replica that takes longer to answer counts as having nothing.
const ANSWER_WAIT: Duration = SYNC_PERIOD.saturating_mul(3);

/// The entries that one run's texts came with.
pub(crate) type RunTexts = (GroupId, Vec<Seq>);

/// Asks a node about the runs of each of some shards.
#[derive(Serialize, Deserialize)]
pub(super) struct AreSynced {
    epoch: u32,
    /// Each with the version of the placement that the asker counts a majority of.
    shards: Vec<(ShardId, u64, Vec<RunTexts>)>,
}

impl Request for AreSynced {
    const NAME: &'static str = "synced texts";
    /// For each shard, one answer for each run, or none if the replica cannot tell.
    type Reply = Vec<Vec<bool>>;
}

impl Bodies {
    /// Asks about runs that were saved in `epoch`. As soon as a majority has all of a run's texts on
    /// disk or needs them no more, `found` is given its shard and its place in that shard's list.
    pub(crate) async fn find_synced(
        &self,
        epoch: u32,
        runs: BTreeMap<ShardId, Vec<RunTexts>>,
        mut found: impl FnMut(Vec<(ShardId, usize)>),
    ) {
        let (catalog, peers) = (self.node.catalog(), self.node.peers());
        let (mut asked, mut lacking) = (BTreeMap::<NodeId, Vec<_>>::new(), BTreeMap::new());
        for (shard, runs) in runs {
            let Some(placement) = catalog.placements().get(&shard) else {
                continue;
            };
            lacking.insert(shard, vec![placement.nodes.len() / 2 + 1; runs.len()]);
            for node in &placement.nodes {
                let own = asked.entry(*node).or_default();
                own.push((shard, placement.version, runs.clone()));
            }
        }
        let ask = |(node, shards)| async move {
            let question = AreSynced { epoch, shards };
            let reply = timeout(ANSWER_WAIT, peers.ask(node, &question)).await;
            let shards = question.shards.into_iter().map(|it| it.0);
            shards.zip(reply.ok().and_then(Result::ok).unwrap_or_default())
        };
        let mut replies = FuturesUnordered::from_iter(asked.into_iter().map(ask));
        while let Some(reply) = replies.next().await {
            let mut safe = Vec::new();
            for (shard, answers) in reply {
                let votes = lacking.get_mut(&shard).into_iter().flatten();
                for (place, (votes, is_synced)) in votes.zip(answers).enumerate() {
                    safe.extend((is_synced && *votes == 1).then_some((shard, place)));
                    *votes = votes.saturating_sub(is_synced.into());
                }
            }
            found(safe);
        }
    }

    pub(super) async fn tell_synced(self: Arc<Self>, question: AreSynced) -> Vec<Vec<bool>> {
        let shards = question.shards.iter();
        let answers = shards.map(|it| self.synced_in(question.epoch, it));
        let answers = join_all(answers).await.into_iter();
        answers.map(Option::unwrap_or_default).collect()
    }

    async fn synced_in(
        &self,
        epoch: u32,
        (shard, version, runs): &(ShardId, u64, Vec<RunTexts>),
    ) -> Option<Vec<bool>> {
        let is_placed = || {
            let catalog = self.node.catalog();
            (catalog.placements().get(shard)).is_some_and(|it| it.version == *version)
        };
        let can_tell = || self.can_tell(*shard, epoch) && is_placed();
        let ward = can_tell().then(|| self.ward(*shard))??;
        let is_behind = || {
            let marks = ward.marks.lock();
            let mark = |group| marks.groups.get(group).map(|it| it.seq);
            (runs.iter()).any(|(group, seqs)| mark(group) < seqs.last().copied())
        };
        let asked = Instant::now();
        while is_behind() && asked.elapsed() < BEHIND_WAIT {
            sleep(BEHIND_PERIOD).await;
        }
        let (answers, round, losses) = {
            let marks = Some(ward.marks.lock()).filter(|it| it.is_level && it.is_surveyed)?;
            let is_whole = |(group, seqs): &RunTexts| {
                let mark = marks.groups.get(group);
                mark.is_some_and(|mark| seqs.iter().all(|seq| mark.is_settled(*seq)))
            };
            let answers = runs.iter().map(is_whole).collect();
            (answers, marks.round, marks.losses[0])
        };
        let (looked, mut syncs) = (Instant::now(), ward.synced.subscribe());
        let next = timeout(SYNC_WAIT, syncs.wait_for(|it| it.began > looked));
        let is_sound = next.await.ok()?.ok()?.losses == losses;
        (is_sound && ward.marks_in(round).is_some() && can_tell()).then_some(answers)
    }
}
