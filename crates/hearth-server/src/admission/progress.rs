//! Telling a shard that is slow from one that has no majority.
//!
//! A run that is handed back is sealed, sent and checked again, so to hand one back for being late would
//! make everything later. A gate therefore keeps its batches for as long as their shard decides any, however
//! long each has waited. Only a shard that decides nothing has its batches handed back.
//!
//! A verdict that comes after that shows that its leader was only slow. Batches then wait for as long as that leader
//! takes, or the nodes' disks would. Otherwise each new sending would be handed back just before its own verdict, for ever.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::Wait;
use hearth_replica::{NodeId, ShardId};

/// How long a shard may have no leader, if its majority is known to be out of reach.
const LEADER_WAIT: Duration = Duration::from_millis(400);
/// How long a shard may decide nothing. On a slow line, the wait for a lease and the round trip may each
/// take most of this.
const SILENCE: Duration = Duration::from_secs(5);
/// The proposal, its commit, the agreement on its results and its texts may each take a round trip.
const ANSWER_TRIPS: u32 = 4;
/// The same while its leader decides other shards' batches, or the links between nodes are congested.
pub(super) const BUSY_SILENCE: Duration = Duration::from_secs(20);
/// A leader may take this many times as long over a batch as it did over its last.
const SLOWER: u32 = 3;
/// How many of the batches that were handed back are remembered, in case their verdicts come.
const HANDED_BACK: usize = 4096;
/// The pause before a leader that had no room is tried again.
const NO_ROOM_PAUSE: Duration = Duration::from_millis(100);

/// Where a batch stands.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub(super) shard: ShardId,
    /// When it was first proposed, or else made.
    pub(super) since: Instant,
    /// The round trip between nodes, if it has been proposed.
    pub(super) trip: Duration,
    /// What the nodes' disks would add to that.
    pub(super) disk: Duration,
    pub(super) leader: Option<NodeId>,
    /// Whether that leader has it now.
    pub(super) is_with_leader: bool,
}

/// What one gate has lately heard of the shards.
#[derive(Default)]
pub(super) struct Progress {
    /// When each shard last decided the oldest of the batches that it had.
    decided: HashMap<ShardId, Instant>,
    /// When each shard's leader last had no room.
    refused: HashMap<ShardId, Instant>,
    /// When each shard's leader last said that it could not act as one.
    disowned: HashMap<ShardId, Instant>,
    /// When each node last decided any batch.
    leaders: HashMap<NodeId, Instant>,
    /// How long after it was proposed that was.
    took: HashMap<NodeId, Duration>,
    /// When each batch was proposed that has been handed back since, by its id.
    handed_back: BTreeMap<u64, Instant>,
    /// Since when each shard has been found with no leader.
    leaderless: HashMap<ShardId, Instant>,
}

impl Progress {
    /// `leader` has decided a batch. Only the oldest counts for the shard, or one whose answer was lost would wait for ever.
    pub(super) fn note_decided(
        &mut self,
        leader: NodeId,
        shard: ShardId,
        was_oldest: bool,
        now: Instant,
    ) {
        self.leaders.insert(leader, now);
        if was_oldest {
            self.decided.insert(shard, now);
        }
    }

    /// `leader` has decided a batch that was `proposed` then.
    pub(super) fn note_took(&mut self, leader: NodeId, proposed: Instant, now: Instant) {
        self.took.insert(leader, now - proposed);
    }

    pub(super) fn note_handed_back(&mut self, id: u64, proposed: Instant) {
        if self.handed_back.len() == HANDED_BACK {
            self.handed_back.pop_first();
        }
        self.handed_back.insert(id, proposed);
    }

    /// `leader` has decided a batch that the gate no longer has.
    pub(super) fn note_too_late(&mut self, leader: NodeId, id: u64, now: Instant) {
        if let Some(proposed) = self.handed_back.remove(&id) {
            self.note_took(leader, proposed, now);
        }
    }

    pub(super) fn note_no_room(&mut self, shard: ShardId, now: Instant) {
        self.refused.insert(shard, now);
    }

    /// The shard's leader has lost its lead or its lease, which only a majority gives it.
    pub(super) fn note_disowned(&mut self, shard: ShardId, now: Instant) {
        self.disowned.insert(shard, now);
    }

    /// Whether a batch may be sent. A leader that had no room is offered only the oldest, until it decides one.
    pub(super) fn has_room(&self, shard: ShardId, is_oldest: bool, now: Instant) -> bool {
        self.refused.get(&shard).is_none_or(|refused| {
            self.decided.get(&shard) > Some(refused) || is_oldest && now - *refused >= NO_ROOM_PAUSE
        })
    }

    pub(super) fn note_leaders(&mut self, has_leader: impl Fn(ShardId) -> bool) {
        self.leaderless.retain(|shard, _| !has_leader(*shard));
    }

    /// For how long `shard` has decided nothing, of the time that a batch has waited `since`.
    pub(super) fn silence(&self, shard: ShardId, since: Instant, now: Instant) -> Duration {
        let decided = self.decided.get(&shard).copied();
        now.saturating_duration_since(decided.map_or(since, |at| at.max(since)))
    }

    /// Why a batch should be handed back, if it should. `no_majority` sends a client to another node, which
    /// cannot hurry a leader that is only busy. So silence alone never gives that answer.
    pub(super) fn reason_to_give_up(
        &mut self,
        batch: Standing,
        is_out_of_reach: impl FnOnce() -> bool,
        now: Instant,
    ) -> Option<Wait> {
        let Some(leader) = batch.leader else {
            let leaderless = now - *self.leaderless.entry(batch.shard).or_insert(now);
            let is_lost = leaderless > SILENCE || leaderless > LEADER_WAIT && is_out_of_reach();
            return is_lost.then_some(Wait::NoMajority);
        };
        let is_recent = |at: Option<&Instant>| at.is_some_and(|at| now - *at < SILENCE);
        let is_working = batch.is_with_leader && is_recent(self.leaders.get(&leader));
        let patience = match is_working {
            true => BUSY_SILENCE,
            false => (SILENCE + batch.trip * ANSWER_TRIPS).min(BUSY_SILENCE),
        };
        let silence = self.silence(batch.shard, batch.since, now);
        if silence <= patience {
            return None;
        }
        if !is_working && (is_recent(self.disowned.get(&batch.shard)) || is_out_of_reach()) {
            return Some(Wait::NoMajority);
        }
        let took = batch
            .disk
            .max(self.took.get(&leader).copied().unwrap_or_default());
        (!batch.is_with_leader || silence > took * SLOWER).then_some(Wait::Busy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(1);
    const LEADER: NodeId = NodeId(1);

    /// The second in which a live batch is handed back and why, if `each_second` goes on for ten minutes.
    fn end(
        leader: Option<NodeId>,
        is_out_of_reach: bool,
        each_second: impl Fn(&mut Progress, Instant),
    ) -> Option<(u64, Wait)> {
        let (mut progress, since) = (Progress::default(), Instant::now());
        let batch = Standing {
            shard: SHARD,
            since,
            trip: Duration::ZERO,
            disk: Duration::ZERO,
            leader,
            is_with_leader: leader.is_some(),
        };
        (0..600).find_map(|second| {
            let now = since + Duration::from_secs(second);
            each_second(&mut progress, now);
            let why = progress.reason_to_give_up(batch, || is_out_of_reach, now)?;
            Some((second, why))
        })
    }

    #[test]
    fn a_batch_is_kept_however_late_while_its_shard_decides_those_before_it() {
        let decides = |it: &mut Progress, now| it.note_decided(LEADER, SHARD, true, now);
        assert_eq!(end(Some(LEADER), false, decides), None);
    }

    #[test]
    fn after_a_verdict_that_came_too_late_a_batch_waits_as_long_as_that_took_unless_it_is_cut_off()
    {
        let was_late = |it: &mut Progress, now: Instant| {
            it.note_handed_back(7, now);
            it.note_too_late(LEADER, 7, now + Duration::from_secs(40));
        };
        assert_eq!(end(Some(LEADER), false, was_late), Some((121, Wait::Busy)));
        assert_eq!(
            end(Some(LEADER), true, was_late),
            Some((6, Wait::NoMajority))
        );
    }

    #[test]
    fn a_leader_with_no_room_is_offered_one_batch_after_a_pause_and_the_rest_once_it_decides_that()
    {
        let (mut progress, start) = (Progress::default(), Instant::now());
        let room = |it: &Progress, now| [true, false].map(|oldest| it.has_room(SHARD, oldest, now));
        progress.note_no_room(SHARD, start);
        assert_eq!(room(&progress, start), [false, false]);
        let later = start + NO_ROOM_PAUSE;
        assert_eq!(room(&progress, later), [true, false]);
        progress.note_decided(LEADER, SHARD, true, later);
        assert_eq!(room(&progress, later), [true, true]);
    }

    #[test]
    fn an_election_is_waited_out_unless_the_majority_is_out_of_reach() {
        assert_eq!(end(None, true, |_, _| ()), Some((1, Wait::NoMajority)));
        assert_eq!(end(None, false, |_, _| ()), Some((6, Wait::NoMajority)));
    }

    #[test]
    fn a_shard_that_decides_nothing_has_no_majority_only_if_that_is_out_of_reach_or_its_leader_says_so()
     {
        let cut_off = end(Some(LEADER), true, |_, _| ());
        let disowned = end(Some(LEADER), false, |it, now| it.note_disowned(SHARD, now));
        assert_eq!([cut_off, disowned], [Some((6, Wait::NoMajority)); 2]);
        let end = |each_second| end(Some(LEADER), false, each_second);
        let [silent, full, loses_the_answer]: [fn(&mut Progress, Instant); 3] = [
            |_, _| (),
            |it, now| it.note_no_room(SHARD, now),
            |it, now| it.note_decided(LEADER, SHARD, false, now),
        ];
        assert_eq!(end(silent), Some((6, Wait::Busy)));
        assert_eq!(end(full), Some((6, Wait::Busy)));
        assert_eq!(end(loses_the_answer), Some((21, Wait::Busy)));
    }
}
