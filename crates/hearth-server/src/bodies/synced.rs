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
use super::marks::Marks;
use super::ward::SYNC_PERIOD;
use crate::node::Request;

/// How long a follower waits until it has applied the runs that it is asked about, and how often it looks.
const BEHIND_WAIT: Duration = Duration::from_secs(1);
const BEHIND_PERIOD: Duration = Duration::from_millis(50);
/// A shard whose next sync takes longer than this holds up the answer for the others no more.
const SYNC_WAIT: Duration = SYNC_PERIOD.saturating_mul(2);
/// A replica that takes longer to answer is asked again in a later round.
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

/// What one replica says of a run's texts.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Progress {
    Synced,
    /// It has yet to apply the run, or to sync.
    Later,
    Lacked,
}

/// How many more replicas must give each answer to make a majority.
#[derive(Clone, Copy)]
struct Shortfall {
    synced: usize,
    synced_or_later: usize,
}

impl Request for AreSynced {
    const NAME: &'static str = "synced texts";
    /// For each shard, one answer for each run, or none if the replica cannot tell.
    type Reply = Vec<Vec<Progress>>;
}

impl Bodies {
    /// Asks about runs that were saved in `epoch`. As soon as a majority has all of a run's texts on
    /// disk or needs them no more, `found` is given its shard and its place in that shard's list.
    /// In the end it gives those that replicas are only slow with.
    pub(crate) async fn find_synced(
        &self,
        epoch: u32,
        runs: BTreeMap<ShardId, Vec<RunTexts>>,
        mut found: impl FnMut(Vec<(ShardId, usize)>),
    ) -> Vec<(ShardId, usize)> {
        let (catalog, peers) = (self.node.catalog(), self.node.peers());
        let (mut asked, mut lacking) = (BTreeMap::<NodeId, Vec<_>>::new(), BTreeMap::new());
        for (shard, runs) in runs {
            let Some(placement) = catalog.placements().get(&shard) else {
                continue;
            };
            let majority = placement.nodes.len() / 2 + 1;
            let shortfall = Shortfall {
                synced: majority,
                synced_or_later: majority,
            };
            lacking.insert(shard, vec![shortfall; runs.len()]);
            for node in &placement.nodes {
                let own = asked.entry(*node).or_default();
                own.push((shard, placement.version, runs.clone()));
            }
        }
        let ask = |(node, shards)| async move {
            let question = AreSynced { epoch, shards };
            let reply = timeout(ANSWER_WAIT, peers.ask(node, &question)).await;
            let later = |(.., runs): &(_, _, Vec<_>)| vec![Progress::Later; runs.len()];
            let reply = reply.unwrap_or_else(|_| Ok(question.shards.iter().map(later).collect()));
            let shards = question.shards.into_iter().map(|it| it.0);
            shards.zip(reply.unwrap_or_default())
        };
        let mut replies = FuturesUnordered::from_iter(asked.into_iter().map(ask));
        while let Some(reply) = replies.next().await {
            let mut safe = Vec::new();
            for (shard, answers) in reply {
                let shortfalls = lacking.get_mut(&shard).into_iter().flatten();
                for (place, (short, answer)) in shortfalls.zip(answers).enumerate() {
                    let (is_synced, may_be) =
                        (answer == Progress::Synced, answer != Progress::Lacked);
                    safe.extend((is_synced && short.synced == 1).then_some((shard, place)));
                    short.synced = short.synced.saturating_sub(is_synced.into());
                    short.synced_or_later = short.synced_or_later.saturating_sub(may_be.into());
                }
            }
            found(safe);
        }
        let mut slow = Vec::new();
        for (shard, shortfalls) in lacking {
            let is_slow = |(_, it): &(_, &Shortfall)| it.synced > 0 && it.synced_or_later == 0;
            let places = shortfalls.iter().enumerate().filter(is_slow);
            slow.extend(places.map(|(place, _)| (shard, place)));
        }
        slow
    }

    pub(super) async fn tell_synced(self: Arc<Self>, question: AreSynced) -> Vec<Vec<Progress>> {
        let shards = question.shards.iter();
        let answers = shards.map(|it| self.synced_in(question.epoch, it));
        let answers = join_all(answers).await.into_iter();
        answers.map(Option::unwrap_or_default).collect()
    }

    async fn synced_in(
        &self,
        epoch: u32,
        (shard, version, runs): &(ShardId, u64, Vec<RunTexts>),
    ) -> Option<Vec<Progress>> {
        let is_placed = || {
            let catalog = self.node.catalog();
            (catalog.placements().get(shard)).is_some_and(|it| it.version == *version)
        };
        let can_tell = || self.can_tell(*shard, epoch) && is_placed();
        let ward = can_tell().then(|| self.ward(*shard))??;
        let is_behind = || {
            let marks = ward.marks.lock();
            runs.iter()
                .any(|it| progress(&marks, it) == Progress::Later)
        };
        let asked = Instant::now();
        while is_behind() && asked.elapsed() < BEHIND_WAIT {
            sleep(BEHIND_PERIOD).await;
        }
        let (answers, round, losses) = {
            let marks = Some(ward.marks.lock()).filter(|it| it.is_level && it.is_surveyed)?;
            let answers = runs.iter().map(|it| progress(&marks, it)).collect();
            (answers, marks.round, marks.losses[0])
        };
        let (looked, mut syncs) = (Instant::now(), ward.synced.subscribe());
        let next = timeout(SYNC_WAIT, syncs.wait_for(|it| it.began > looked));
        let synced_with = next.await.ok().and_then(|it| Some(it.ok()?.losses));
        (ward.records.losses() == losses && ward.marks_in(round).is_some() && can_tell())
            .then_some(())?;
        Some(match synced_with == Some(losses) {
            true => answers,
            false => vec![Progress::Later; runs.len()],
        })
    }
}

/// What the marks say of a run's texts. That holds once the shelf has been synced.
fn progress(marks: &Marks, (group, seqs): &RunTexts) -> Progress {
    match marks.groups.get(group) {
        Some(mark) if seqs.iter().all(|seq| mark.is_settled(*seq)) => Progress::Synced,
        Some(mark) if seqs.iter().all(|seq| *seq <= mark.seq) => Progress::Lacked,
        _ => Progress::Later,
    }
}
