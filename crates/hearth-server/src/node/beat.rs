//! When a node makes its commands and writes its log: once in each *beat*, for all its shards.
//!
//! A round of consensus costs each replica a write, a dozen wake-ups and several packets, however few
//! edits it holds. So gates send on common [ticks](super::pressure), and each later stage waits a
//! moment for all that belongs to the same tick:
//!
//! | Part of the tick | A node | And sends each peer |
//! |---|---|---|
//! | At its start | Checks the runs that have come | Texts and proposals |
//! | By a quarter | Makes one command for each shard that it leads | Those commands |
//! | By two fifths | Has every leader's commands, decides them, and writes its log | Acknowledgments and votes |
//! | Then | Shows what is agreed | Commits and answers |
//!
//! A stage waits only for the senders that it has heard from lately, so a lone writer waits for nothing.
//! Whatever comes late starts another round, so clocks that disagree cost work and hardly any delay.
//! `journal/beat.md` has the figures.

use std::hash::Hash;
use std::time::Instant;

use foldhash::HashMap;
use hearth_replica::{NodeId, ShardId};

use super::pressure::{GATES_PART, Tick};

/// A sender is expected for this many ticks after it was last heard.
const RECENT_TICKS: u32 = 8;
/// The part of a tick by which leaders have sent their commands.
const LEADERS_PART: f32 = 0.35;
/// Senders that come after their part wait this much of a tick for each other.
const STRAGGLERS_PART: f32 = 0.08;
/// A write waits at most this much of a tick for live commands to be decided.
const DECIDING_PART: f32 = 0.5;

/// What a node has heard in this beat. It reads no clock.
#[derive(Default)]
pub(super) struct Beat {
    /// The gates that have sent live proposals, by node and number.
    gates: Gathering<(NodeId, u16)>,
    /// When the first proposal of backlog came that still waits.
    backlog: Option<Instant>,
    /// The leaders that have sent commands, with this node.
    leaders: Gathering<NodeId>,
    /// Each shard's last live command that the machine has yet to decide, and whether a write waits for that.
    undecided: HashMap<ShardId, (u64, bool)>,
    /// The same for each shard's last command of backlog.
    backlog_undecided: HashMap<ShardId, u64>,
    /// Whether a live command was decided since the last write began.
    has_live_vote: bool,
    last_live: Option<Instant>,
    last_round: Option<Instant>,
    last_write: Option<Instant>,
}

/// The senders of one stage.
struct Gathering<K> {
    heard: HashMap<K, Instant>,
    /// When the first came whose work still waits.
    opened: Option<Instant>,
}

impl<K> Default for Gathering<K> {
    fn default() -> Self {
        Self {
            heard: HashMap::default(),
            opened: None,
        }
    }
}

impl<K: Eq + Hash> Gathering<K> {
    fn hear(&mut self, sender: K, now: Instant) {
        self.heard.insert(sender, now);
        self.opened.get_or_insert(now);
    }

    /// When to go on, given the `part` of a tick by which all should have come.
    fn due(&self, tick: Tick, part: f32) -> Option<Instant> {
        let opened = self.opened?;
        let expected = tick.length / 2..tick.length * RECENT_TICKS;
        let is_awaited = |at: &Instant| expected.contains(&opened.saturating_duration_since(*at));
        Some(match self.heard.values().any(is_awaited) {
            true => (tick.part_of(opened, part)).max(opened + tick.length.mul_f32(STRAGGLERS_PART)),
            false => opened,
        })
    }
}

impl Beat {
    pub(super) fn hear_gate(&mut self, gate: (NodeId, u16), is_live: bool, now: Instant) {
        match is_live {
            true => self.gates.hear(gate, now),
            false => _ = self.backlog.get_or_insert(now),
        }
    }

    pub(super) fn hear_leader(&mut self, leader: NodeId, now: Instant) {
        self.leaders.hear(leader, now);
    }

    /// The machine has been given a command. The other shards do not wait for one that stands behind backlog.
    pub(super) fn note_given(
        &mut self,
        shard: ShardId,
        (index, is_live): (u64, bool),
        now: Instant,
    ) {
        if is_live {
            let is_next = !self.backlog_undecided.contains_key(&shard);
            self.undecided.insert(shard, (index, is_next));
            self.last_live = Some(now);
        } else {
            self.backlog_undecided.insert(shard, index);
        }
    }

    /// It has decided a shard's commands up to `index`.
    pub(super) fn note_decided(&mut self, shard: ShardId, index: u64) {
        let backlog = self.backlog_undecided.get(&shard).copied();
        if backlog.is_some_and(|last| index >= last) {
            self.backlog_undecided.remove(&shard);
        }
        if let Some(&(last, _)) = self.undecided.get(&shard) {
            // A vote for backlog alone is in no hurry.
            self.has_live_vote |= backlog != Some(index);
            if index >= last {
                self.undecided.remove(&shard);
            }
        }
    }

    /// Whether live commands come often enough for all other work to wait for the next.
    pub(super) fn is_on(&self, tick: Tick, now: Instant) -> bool {
        (self.last_live).is_some_and(|at| now < at + tick.length * RECENT_TICKS)
    }

    /// When to make commands of the proposals that wait, if any do. A round that `is_under_way` is
    /// not followed by another at once.
    pub(super) fn round_due(&self, tick: Tick, is_under_way: bool) -> Option<Instant> {
        let spaced = (self.last_round.filter(|_| is_under_way)).map(|at| at + tick.length / 2);
        let live = (self.gates.due(tick, GATES_PART)).map(|at| at.max(spaced.unwrap_or(at)));
        live.or_else(|| {
            let (came, part) = (self.backlog?, tick.part_of(self.backlog?, GATES_PART));
            Some(match self.is_on(tick, came) {
                true if part < came => part + tick.length,
                true => part,
                false => came,
            })
        })
    }

    pub(super) fn note_round(&mut self, now: Instant) {
        (self.gates.opened, self.backlog, self.last_round) = (None, None, Some(now));
    }

    /// Whether items wait to be written.
    pub(super) fn has_items(&self) -> bool {
        self.leaders.opened.is_some()
    }

    /// Until when more leaders' items are awaited.
    pub(super) fn leaders_due(&self, tick: Tick) -> Option<Instant> {
        self.leaders.due(tick, LEADERS_PART)
    }

    /// The time before which the log is not to be written, if there is one.
    pub(super) fn write_due(&self, tick: Tick, now: Instant) -> Option<Instant> {
        match self.leaders.opened.zip(self.leaders_due(tick)) {
            Some((opened, due)) if self.undecided.values().any(|it| it.1) => {
                Some(due.max(opened + tick.length.mul_f32(DECIDING_PART)))
            }
            Some((_, due)) => Some(due),
            None if self.has_live_vote || !self.is_on(tick, now) => None,
            None => Some(self.last_write? + tick.length * 3 / 2),
        }
    }

    /// All that waited is being written, or there was nothing.
    pub(super) fn note_write(&mut self, has_job: bool, now: Instant) {
        (self.leaders.opened, self.has_live_vote) = (None, false);
        self.undecided.values_mut().for_each(|it| it.1 = false);
        self.last_write = has_job.then_some(now).or(self.last_write);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SHARD: ShardId = ShardId(0);
    const GATES: [(NodeId, u16); 2] = [(NodeId(1), 0), (NodeId(2), 0)];

    /// Ticks of a second, and the time at so many milliseconds after the first.
    fn clock() -> (Tick, impl Fn(u64) -> Instant) {
        let start = Instant::now();
        let at = move |ms| start + Duration::from_millis(ms);
        let (length, next) = (Duration::from_secs(1), at(100_000));
        (Tick { length, next }, at)
    }

    #[test]
    fn a_lone_writer_waits_for_nothing_but_its_decision() {
        let ((tick, at), mut beat) = (clock(), Beat::default());
        for ms in [100, 300, 1_100, 5_000] {
            beat.hear_gate(GATES[0], true, at(ms));
            assert_eq!(beat.round_due(tick, false), Some(at(ms)));
            beat.note_round(at(ms));
            beat.hear_leader(NodeId(1), at(ms));
            beat.note_given(SHARD, (ms, true), at(ms));
            assert_eq!(beat.write_due(tick, at(ms)), Some(at(ms + 500)));
            beat.note_decided(SHARD, ms);
            assert_eq!(beat.write_due(tick, at(ms)), Some(at(ms)));
            beat.note_write(true, at(ms));
        }
    }

    #[test]
    fn a_write_does_not_wait_for_a_live_command_behind_backlog_but_its_vote_goes_at_once() {
        let ((tick, at), mut beat) = (clock(), Beat::default());
        beat.hear_leader(NodeId(1), at(100));
        beat.note_given(SHARD, (1, false), at(100));
        beat.note_given(SHARD, (2, true), at(100));
        assert_eq!(beat.write_due(tick, at(100)), Some(at(100)));
        beat.note_write(true, at(100));
        beat.note_decided(SHARD, 1);
        assert_eq!(beat.write_due(tick, at(200)), Some(at(1_600)));
        beat.note_decided(SHARD, 2);
        assert_eq!(beat.write_due(tick, at(300)), None);
    }

    #[test]
    fn a_round_waits_for_the_gates_of_the_last_until_they_come_or_their_part_is_over() {
        let ((tick, at), mut beat) = (clock(), Beat::default());
        (GATES.iter()).for_each(|gate| beat.hear_gate(*gate, true, at(100)));
        beat.note_round(at(100));
        beat.hear_gate(GATES[0], true, at(1_100));
        assert_eq!(beat.round_due(tick, false), Some(at(1_250)));
        beat.hear_gate(GATES[1], true, at(1_150));
        assert_eq!(beat.round_due(tick, false), Some(at(1_100)));
        beat.note_round(at(1_150));
        beat.hear_gate(GATES[0], true, at(20_100));
        assert_eq!(beat.round_due(tick, false), Some(at(20_100)));
    }

    #[test]
    fn backlog_and_its_votes_wait_for_the_next_beat_only_while_live_commands_come() {
        let ((tick, at), mut beat) = (clock(), Beat::default());
        beat.hear_gate(GATES[0], false, at(600));
        assert_eq!(beat.round_due(tick, true), Some(at(600)));
        assert_eq!(beat.write_due(tick, at(600)), None);
        beat.note_given(SHARD, (1, true), at(500));
        beat.note_decided(SHARD, 1);
        beat.note_write(true, at(500));
        assert_eq!(beat.round_due(tick, true), Some(at(1_250)));
        assert_eq!(beat.write_due(tick, at(600)), Some(at(2_000)));
    }
}
