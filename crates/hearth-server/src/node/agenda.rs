//! Which shard an apply thread works on next.
//!
//! Any thread takes any shard, but a shard is *busy* while one has it. So no hot shard waits for another
//! shard's command while a thread is idle.
//!
//! A shard's tasks keep their order, but shards need not: a live command or a read should not wait
//! for other shards' backlog, however long that has waited. So live tasks go first, their shards
//! in turn, and only a flood of them must stop now and then to leave the rest a share.
//!
//! In a storm of reads every shard has a live task, and a turn among so many is too little for a hot
//! group. So the shard with the most live commands waiting gets as much as all the turns together.
//!
//! A command of backlog takes milliseconds, so other shards' live commands also pass it while it runs.
//! Results that are agreed take no time to show, and pass everything.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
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
    /// The tasks that show results.
    results: VecDeque<Work>,
    shards: HashMap<ShardId, Tasks>,
    /// The shards that a task has been taken from, until they are [released](Self::release).
    busy: HashSet<ShardId>,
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
        if is_result(&work) {
            return self.results.push_back(work);
        }
        let is_live_command = is_live_command(&work);
        let is_live = is_live_command || matches!(work.task, Task::Read(_));
        let tasks = self.shards.entry(work.shard).or_default();
        let place = (work.shard, tasks.taken + tasks.left.len() as u64);
        if !is_live {
            self.patient.push_back(place);
        } else if let Some(earlier) = self.live.iter_mut().find(|(shard, _)| *shard == work.shard) {
            *earlier = place;
        } else {
            self.live.push_back(place);
        }
        tasks.live_commands += usize::from(is_live_command);
        tasks.left.push_back((work, is_live_command));
    }

    /// The next task, and whether it is live or stands in the way of one that is.
    pub(super) fn pop(&mut self) -> Option<(Work, bool)> {
        if let Some(work) = self.take_result(None) {
            return Some((work, true));
        }
        let (shard, is_live) = self.next_in_turn()?;
        let hottest = self.hottest().filter(|_| is_live);
        if is_live && hottest.is_none() {
            let turn = self.live.iter().position(|it| it.0 == shard)?;
            let place = self.live.remove(turn)?;
            self.live.push_back(place);
        }
        let work = self.take(hottest.unwrap_or(shard), is_live)?;
        self.owed_bytes = match hottest {
            Some(_) => self.owed_bytes.saturating_sub(size_bytes(&work)),
            None => size_bytes(&work),
        };
        Some((work, is_live))
    }

    /// The next task that should not wait for a command of backlog, which the caller has paused in its `own` shard.
    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    pub(super) fn pop_past(&mut self, own: ShardId) -> Option<Work> {
        if let Some(work) = self.take_result(Some(own)) {
            return Some(work);
        }
        let may_pass = |shard: &ShardId| {
            let tasks = &self.shards[shard];
            let is_quick = |(work, is_live): &(_, bool)| *is_live || !is_long(work);
            tasks.live_commands > 0 && tasks.left.front().is_some_and(is_quick)
        };
        let shard = self.free(&self.live).find(may_pass)?;
        (self.live_lead_bytes < LIVE_LEAD_BYTES).then(|| self.take(shard, true))?
    }

    /// Lets any thread take the shard's next task.
    pub(super) fn release(&mut self, shard: ShardId) {
        self.busy.remove(&shard);
    }

    fn take_result(&mut self, own: Option<ShardId>) -> Option<Work> {
        let may_take = |it: &Work| Some(it.shard) == own || !self.busy.contains(&it.shard);
        let work = (self.results).remove(self.results.iter().position(may_take)?)?;
        self.busy.insert(work.shard);
        Some(work)
    }

    /// The shards of those tasks in `line` that are left, unless they are busy.
    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    fn free(&self, line: &VecDeque<Place>) -> impl Iterator<Item = ShardId> {
        let is_free = |(shard, number): &&Place| {
            !self.busy.contains(shard) && *number >= self.shards[shard].taken
        };
        line.iter().filter(is_free).map(|it| it.0)
    }

    /// The shard whose turn it is, and whether that is for a live task.
    fn next_in_turn(&self) -> Option<(ShardId, bool)> {
        let live = self.free(&self.live).next().map(|it| (it, true));
        let patient = || self.free(&self.patient).next().map(|it| (it, false));
        match self.live_lead_bytes < LIVE_LEAD_BYTES {
            true => live.or_else(patient),
            false => patient().or(live),
        }
    }

    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    fn take(&mut self, shard: ShardId, is_live: bool) -> Option<Work> {
        let tasks = self.shards.get_mut(&shard)?;
        let (work, is_live_command) = tasks.left.pop_front()?;
        self.busy.insert(shard);
        tasks.taken += 1;
        tasks.live_commands -= usize::from(is_live_command);
        let is_taken = |(shard, number): &mut Place| *number < self.shards[shard].taken;
        self.live.retain_mut(|place| !is_taken(place));
        while self.patient.pop_front_if(is_taken).is_some() {}
        self.live_lead_bytes = match is_live {
            _ if self.patient.is_empty() => 0,
            true => self.live_lead_bytes.min(LIVE_LEAD_BYTES) + size_bytes(&work),
            false => (self.live_lead_bytes).saturating_sub(LIVE_SHARES * size_bytes(&work)),
        };
        Some(work)
    }

    /// The hottest shard, if it is owed anything.
    #[expect(clippy::indexing_slicing, reason = "no shard is ever forgotten")]
    fn hottest(&self) -> Option<ShardId> {
        let shards = self.free(&self.live).take_while(|_| self.owed_bytes > 0);
        let heats = shards.map(|shard| (self.shards[&shard].live_commands, shard));
        let (commands, shard) = heats.max()?;
        (commands >= HOT_COMMANDS).then_some(shard)
    }

    /// Whether [`Self::pop`] would give a task.
    pub(super) fn has_next(&self) -> bool {
        let is_free = |it: &Work| !self.busy.contains(&it.shard);
        self.results.iter().any(is_free) || self.next_in_turn().is_some()
    }
}

/// Whether a task shows results, which takes no time.
pub(super) fn is_result(work: &Work) -> bool {
    matches!(work.task, Task::Show { .. } | Task::Commit { .. })
}

/// Whether others should not be left to wait for a task.
pub(super) fn is_long(work: &Work) -> bool {
    size_bytes(work) > SHORT_BYTES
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
        let next = || {
            let (work, _) = agenda.pop()?;
            agenda.release(work.shard);
            Some(index_of(work))
        };
        std::iter::from_fn(next).collect()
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
            agenda.busy.insert(ShardId(1));
            let next = || {
                agenda
                    .pop_past(ShardId(1))
                    .inspect(|it| agenda.release(it.shard))
            };
            let passing = std::iter::from_fn(next);
            assert_eq!(Vec::from_iter(passing.map(index_of)), passed);
            agenda.release(ShardId(1));
            assert_eq!(drain(agenda), left);
        }
    }

    #[test]
    fn threads_take_different_shards_and_none_is_idle_while_a_free_shard_has_a_task() {
        let commands = [(1, true), (1, true), (3, true), (3, false), (5, false)];
        let mut agenda = agenda_of(&commands, 4000);
        let taken = std::iter::from_fn(|| Some(index_of(agenda.pop()?.0)));
        assert_eq!(Vec::from_iter(taken), [0, 2, 4]);
        assert!(!agenda.has_next());
        agenda.release(ShardId(3));
        assert_eq!(drain(agenda), [3]);
    }

    #[test]
    fn a_busy_shards_results_go_only_to_the_thread_that_has_it() {
        let mut agenda = agenda_of(&[(1, false)], 4000);
        let (running, _) = agenda.pop().unwrap();
        let task = Task::Commit { index: 0 };
        agenda.push(Work { task, ..running });
        assert!(agenda.pop().is_none() && agenda.pop_past(ShardId(2)).is_none());
        assert!(agenda.pop_past(ShardId(1)).is_some());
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
