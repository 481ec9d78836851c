//! Which shard an apply thread works on next.
//!
//! A shard's tasks keep their order, but shards need not: a live command should not wait
//! for other shards' backlog, however long that has waited. So live tasks go first, their shards
//! in turn, and only a flood of them must stop now and then to leave the rest a share.
//!
//! In a storm every shard may have a live task, and a turn among so many is too little for a hot
//! group. So the shard with the most live commands waiting gets as much as all the turns together.
//!
//! A command of backlog takes milliseconds, so other shards' live commands also pass it while it runs.
//! Results that are agreed take no time to show, and pass everything. So do reads, which need only the results before them.

use std::collections::VecDeque;

use foldhash::HashMap;
use hearth_replica::ShardId;
use hearth_replica::consensus::Task;
use hearth_replica::machine::Command;

use super::driver::Work;

/// The size of the live tasks that may go first in a row.
const LIVE_LEAD_BYTES: usize = 256 << 10;
/// After that, what live tasks get for each share of the others'.
const LIVE_SHARES: usize = 3;
/// A shard with this many live commands waiting is hot.
const HOT_COMMANDS: usize = 4;
/// Backlog of up to this size passes a running command, if a live one waits behind it.
const SHORT_BYTES: usize = 16 << 10;
/// What a task counts for, beside its command.
const TASK_BYTES: usize = 256;

/// A task's shard, and its number among that shard's tasks.
type Place = (ShardId, u64);

#[derive(Default)]
pub(super) struct Agenda {
    /// The tasks that show results, and reads.
    results: VecDeque<Work>,
    shards: HashMap<ShardId, Tasks>,
    /// The shards that have a live task, in turn, each with the number of its last.
    live: VecDeque<Place>,
    /// The other tasks, in order of arrival. It never starts with one that was taken.
    patient: VecDeque<Place>,
    /// While both kinds wait, how far live tasks are past their share.
    live_lead_bytes: usize,
    /// What the hottest shard may still have before the next turn.
    owed_bytes: usize,
}

/// One shard's tasks.
#[derive(Default)]
struct Tasks {
    taken: u64,
    /// Those that are left, each with whether it is a live command.
    left: VecDeque<(Work, bool)>,
    live_commands: usize,
}

impl Agenda {
    pub(super) fn push(&mut self, work: Work) {
        if matches!(
            work.task,
            Task::Show { .. } | Task::Commit { .. } | Task::Read(_)
        ) {
            return self.results.push_back(work);
        }
        let is_live = is_live_command(&work);
        let tasks = self.shards.entry(work.shard).or_default();
        let place = (work.shard, tasks.taken + tasks.left.len() as u64);
        if !is_live {
            self.patient.push_back(place);
        } else if let Some(earlier) = self.live.iter_mut().find(|(shard, _)| *shard == work.shard) {
            *earlier = place;
        } else {
            self.live.push_back(place);
        }
        tasks.live_commands += usize::from(is_live);
        tasks.left.push_back((work, is_live));
    }

    /// The next task, and whether it is live or stands in the way of one that is.
    pub(super) fn pop(&mut self) -> Option<(Work, bool)> {
        if let Some(work) = self.results.pop_front() {
            return Some((work, true));
        }
        let is_live = self.is_live_next();
        let hottest = self.hottest().filter(|_| is_live);
        let line = if is_live { &self.live } else { &self.patient };
        let shard = hottest.or(line.front().map(|it| it.0))?;
        if is_live && hottest.is_none() {
            self.live.rotate_left(1);
        }
        let work = self.take(shard, is_live)?;
        self.owed_bytes = match hottest {
            Some(_) => self.owed_bytes.saturating_sub(size_bytes(&work)),
            None => size_bytes(&work),
        };
        Some((work, is_live))
    }

    /// The next task that should not wait for a command of backlog, which is running in `busy`.
    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    pub(super) fn pop_past(&mut self, busy: ShardId) -> Option<Work> {
        if self.has_results() {
            return self.results.pop_front();
        }
        let may_pass = |(shard, _): &&Place| {
            let tasks = &self.shards[shard];
            let is_quick =
                |(work, is_live): &(_, bool)| *is_live || size_bytes(work) <= SHORT_BYTES;
            *shard != busy && tasks.live_commands > 0 && tasks.left.front().is_some_and(is_quick)
        };
        let (shard, _) = *self.live.iter().find(may_pass)?;
        self.is_live_next().then(|| self.take(shard, true))?
    }

    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    fn take(&mut self, shard: ShardId, is_live: bool) -> Option<Work> {
        let tasks = self.shards.get_mut(&shard)?;
        let (work, is_live_command) = tasks.left.pop_front()?;
        tasks.taken += 1;
        tasks.live_commands -= usize::from(is_live_command);
        let is_taken = |(shard, number): &mut Place| *number < self.shards[shard].taken;
        self.live.retain_mut(|place| !is_taken(place));
        while self.patient.pop_front_if(is_taken).is_some() {}
        self.live_lead_bytes = match is_live {
            _ if self.patient.is_empty() => 0,
            true => self.live_lead_bytes + size_bytes(&work),
            false => (self.live_lead_bytes).saturating_sub(LIVE_SHARES * size_bytes(&work)),
        };
        Some(work)
    }

    /// The hottest shard, if it is owed anything.
    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    fn hottest(&self) -> Option<ShardId> {
        let shards = self.live.iter().take_while(|_| self.owed_bytes > 0);
        let heats = shards.map(|(shard, _)| (self.shards[shard].live_commands, *shard));
        let (commands, shard) = heats.max()?;
        (commands >= HOT_COMMANDS).then_some(shard)
    }

    pub(super) fn has_results(&self) -> bool {
        !self.results.is_empty()
    }

    /// Whether the next task is a live command, or a result that takes no time.
    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    pub(super) fn is_quick_next(&self) -> bool {
        let is_quick = |(shard, _): &Place| self.shards[shard].left.front().is_some_and(|it| it.1);
        self.has_results() || self.is_live_next() && self.live.front().is_some_and(is_quick)
    }

    fn is_live_next(&self) -> bool {
        !self.live.is_empty() && self.live_lead_bytes < LIVE_LEAD_BYTES
    }

    pub(super) fn is_empty(&self) -> bool {
        self.live.is_empty() && self.patient.is_empty() && self.results.is_empty()
    }
}

pub(super) fn is_live_command(work: &Work) -> bool {
    command_of(&work.task).is_some_and(|(_, is_live)| is_live)
}

/// The index of a task that is a command, and whether that is live.
pub(super) fn command_of(task: &Task) -> Option<(u64, bool)> {
    let (index, command) = task.command()?;
    Some((index, Command::decode(command)?.live))
}

fn size_bytes(work: &Work) -> usize {
    TASK_BYTES + work.task.command().map_or(0, |(_, command)| command.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives commands of (shard, live) the indexes 0, 1 and so on.
    fn agenda_of(commands: &[(u16, bool)], size_bytes: usize) -> Agenda {
        let mut agenda = Agenda::default();
        for (index, &(shard, live)) in (0..).zip(commands) {
            let task = Task::Apply {
                index,
                command: Command::encode(0, 0, live, [&vec![0; size_bytes][..]]),
            };
            agenda.push(Work {
                shard: ShardId(shard),
                task,
                waiter: None,
                handed_out: std::time::Instant::now(),
            });
        }
        agenda
    }

    fn index_of(work: Work) -> u64 {
        match work.task {
            Task::Apply { index, .. } => index,
            _ => unreachable!(),
        }
    }

    fn drain(mut agenda: Agenda) -> Vec<u64> {
        let order = std::iter::from_fn(|| Some(index_of(agenda.pop()?.0))).collect();
        assert!(agenda.is_empty());
        order
    }

    fn order(commands: &[(u16, bool)]) -> Vec<u64> {
        drain(agenda_of(commands, 4000))
    }

    #[test]
    fn a_running_command_is_passed_by_live_ones_of_other_shards_and_by_no_long_backlog() {
        let commands = [(1, true), (2, false), (2, true), (3, false), (4, true)];
        for (size_bytes, passed, left) in [
            (4000, vec![1, 2, 4], vec![0, 3]),
            (SHORT_BYTES, vec![4], vec![0, 1, 2, 3]),
        ] {
            let mut agenda = agenda_of(&commands, size_bytes);
            let passing = std::iter::from_fn(|| agenda.pop_past(ShardId(1)));
            assert_eq!(Vec::from_iter(passing.map(index_of)), passed);
            assert_eq!(drain(agenda), left);
        }
    }

    #[test]
    fn a_live_command_passes_other_shards_backlog_but_never_its_own() {
        let commands = [(1, false), (2, false), (1, false), (2, true), (2, false)];
        assert_eq!(order(&commands), [1, 3, 0, 2, 4]);
    }

    #[test]
    fn a_flooded_shard_does_not_hold_up_anothers_live_command() {
        let commands = [(1, true), (1, true), (1, true), (2, true)];
        assert_eq!(order(&commands), [0, 3, 1, 2]);
    }

    #[test]
    fn a_hot_shard_gets_as_much_as_all_the_others_turns() {
        let others = Vec::from_iter((2..10).map(|shard| (shard, true)));
        let order = order(&[&others[..], &[(1, true); 20]].concat());
        assert_eq!(order[..8], [0, 8, 1, 9, 2, 10, 3, 11]);
    }

    #[test]
    fn a_flood_of_live_commands_leaves_backlog_a_quarter() {
        let order = order(&[[(1, false); 1000], [(2, true); 1000]].concat());
        let backlog = |part: &[u64]| part.iter().filter(|index| **index < 1000).count();
        assert_eq!([&order[..60], &order[100..500]].map(backlog), [0, 100]);
    }
}
