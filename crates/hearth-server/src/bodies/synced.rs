//! Finding out which saved texts are on the disks of a majority.
//!
//! A shard has one round of questions under way from each node, and whatever is saved meanwhile shares the
//! next. A replica syncs when it is asked, once for all who ask meanwhile. So the syncs grow with the load.
//! The questions go with Raft, where they wait behind nobody's long text.
//!
//! Safety: a replica vouches for a text that its index calls synced. For one that it has erased since, it
//! looks at its [marks](super::marks) first, and answers only if a later sync shows that the shelf has lost nothing.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_core::{EditId, GroupId, Seq};
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::Holding;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Bodies;
use super::ward::Ward;
use crate::node::{Lane, Request};

/// How long a replica is given to apply the entries and to sync, beyond what slow disks take.
const ANSWER_WAIT: Duration = Duration::from_secs(8);
/// How much longer the others are given, once a majority has answered and some of it lacks a text.
const STRAGGLER_WAIT: Duration = Duration::from_millis(50);
/// The shortest and the longest pause between a replica's looks whether it has applied them.
const BEHIND_PAUSES: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(200));

/// A text's group, its post, and the entry that gave it to that.
pub(super) type SavedText = (GroupId, EditId, Seq);

/// The replicas of which a majority counts.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Quorum {
    pub(crate) shard: ShardId,
    pub(crate) epoch: u32,
    pub(crate) voters: Vec<NodeId>,
}

impl Quorum {
    pub(super) fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }
}

/// For each quorum that has a round under way, those who wait for the next.
#[derive(Default)]
pub(super) struct Rounds(Mutex<HashMap<Quorum, Vec<Asker>>>);

struct Asker {
    /// Each with the number of replicas that have vouched for it.
    texts: Vec<(SavedText, usize)>,
    reply: oneshot::Sender<Vec<bool>>,
}

impl Asker {
    fn tell(self, majority: usize) {
        let are_synced = self.texts.iter().map(|(_, copies)| *copies >= majority);
        self.reply.send(are_synced.collect()).ok();
    }
}

impl Rounds {
    fn take_next(&self, quorum: &Quorum) -> Option<Vec<Asker>> {
        let mut all = self.0.lock();
        let askers = all.remove(quorum).filter(|it| !it.is_empty())?;
        all.insert(quorum.clone(), Vec::new());
        Some(askers)
    }
}

/// Has a replica sync some texts.
#[derive(Serialize, Deserialize)]
pub(super) struct AreSynced {
    shard: ShardId,
    epoch: u32,
    texts: Vec<SavedText>,
}

impl Request for AreSynced {
    const NAME: &'static str = "synced texts";
    const LANE: Lane = Lane::Quick;
    /// Whether each is on its disk, or needed no more. `None` if it cannot tell.
    type Reply = Option<Vec<bool>>;
}

impl Bodies {
    pub(super) fn answer_wait(&self) -> Duration {
        ANSWER_WAIT + Duration::from_millis(self.node.disk_ms.load(Relaxed))
    }

    /// For each text, whether a majority has it on disk or needs it no more.
    pub(super) async fn are_synced(
        self: &Arc<Self>,
        quorum: &Quorum,
        texts: impl Iterator<Item = SavedText>,
    ) -> Vec<bool> {
        let (texts, (reply, told)) = (Vec::from_iter(texts.map(|it| (it, 0))), oneshot::channel());
        let (count, asker) = (texts.len(), Asker { texts, reply });
        match self.rounds.0.lock().entry(quorum.clone()) {
            Entry::Occupied(next) => next.into_mut().push(asker),
            Entry::Vacant(next) => {
                next.insert(vec![asker]);
                tokio::spawn(self.clone().make_rounds(quorum.clone()));
            }
        }
        told.await.unwrap_or_else(|_| vec![false; count])
    }

    async fn make_rounds(self: Arc<Self>, quorum: Quorum) {
        while let Some(askers) = self.rounds.take_next(&quorum) {
            let (turn, ended) = oneshot::channel();
            tokio::spawn(self.clone().round(quorum.clone(), askers, turn));
            ended.await.ok();
        }
    }

    /// It gives up its `turn` once a majority has answered, so a text that is lacked holds up no other.
    async fn round(
        self: Arc<Self>,
        quorum: Quorum,
        mut askers: Vec<Asker>,
        turn: oneshot::Sender<()>,
    ) {
        let texts = askers.iter().flat_map(|it| &it.texts).map(|it| it.0);
        let question = AreSynced {
            shard: quorum.shard,
            epoch: quorum.epoch,
            texts: texts.collect(),
        };
        let ask = |node: &NodeId| self.ask_fellow(*node, &question);
        let mut replies = FuturesUnordered::from_iter(quorum.voters.iter().map(ask));
        let (mut turn, mut deadline) = (Some(turn), Instant::now() + self.answer_wait());
        let (majority, mut answered) = (quorum.majority(), 0);
        while !askers.is_empty()
            && let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await
        {
            let Some(Some(answers)) = reply else { continue };
            let texts = askers.iter_mut().flat_map(|it| &mut it.texts);
            for ((_, copies), is_synced) in texts.zip(answers) {
                *copies += usize::from(is_synced);
            }
            let is_safe = |asker: &mut Asker| asker.texts.iter().all(|it| it.1 >= majority);
            (askers.extract_if(.., is_safe)).for_each(|it| it.tell(majority));
            answered += 1;
            if answered == majority {
                drop(turn.take());
                deadline = Instant::now() + STRAGGLER_WAIT;
            }
        }
        askers.into_iter().for_each(|it| it.tell(majority));
    }

    pub(super) async fn tell_synced(self: Arc<Self>, question: AreSynced) -> Option<Vec<bool>> {
        let counts = || self.takes_shares(question.shard) && self.is_in(question.epoch);
        let ward = counts().then(|| self.ward(question.shard))?;
        let answers = timeout(self.answer_wait(), self.sync_texts(&ward, &question.texts)).await;
        answers.ok().filter(|_| counts())
    }

    async fn sync_texts(&self, ward: &Ward, texts: &[SavedText]) -> Vec<bool> {
        let is_behind = || {
            let marks = ward.marks.lock();
            (texts.iter()).any(|(id, _, seq)| marks.groups.get(id).is_none_or(|it| it.seq < *seq))
        };
        let asked = Instant::now();
        while is_behind() {
            sleep((asked.elapsed() / 2).clamp(BEHIND_PAUSES.0, BEHIND_PAUSES.1)).await;
        }
        let (settled, round, losses) = {
            let marks = ward.marks.lock();
            let is_settled = |(group, _, seq): &SavedText| {
                let mark = marks.groups.get(group);
                marks.is_level && marks.is_surveyed && mark.is_some_and(|it| it.is_settled(*seq))
            };
            let settled = Vec::from_iter(texts.iter().map(is_settled));
            (settled, marks.round, marks.losses[0])
        };
        let marks_hold = self.sync(ward, false, ward.records.losses()).await
            && ward.records.losses() == losses
            && ward.marks_in(round).is_some();
        let answer = |((_, post, seq), is_settled): (&SavedText, bool)| {
            is_settled && marks_hold
                || ward.records.holding_of(post) == Some((Holding::Synced, Some(*seq)))
        };
        texts.iter().zip(settled).map(answer).collect()
    }
}
