//! Which shard the apply thread works on next.
//!
//! A shard's tasks keep their order, but shards need not: a live command or a read should not wait
//! for other shards' backlog. Each task is due when it arrives, or a little later if nobody is waiting
//! on it, and the shard with the earliest task due goes next. So backlog yields, and never starves.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_replica::ShardId;
use hearth_replica::consensus::Task;
use hearth_replica::machine::Command;

use super::driver::Work;

/// How long a task that nobody is waiting on lets others go first.
const PATIENCE: Duration = Duration::from_millis(150);

/// When a task is due, its shard, and its number among that shard's tasks.
type Due = (Instant, ShardId, u64);

#[derive(Default)]
pub(super) struct Agenda {
    /// For each shard, how many tasks were taken, and those that are left.
    shards: HashMap<ShardId, (u64, VecDeque<Work>)>,
    /// Both are in order of time, and neither starts with a task that was taken.
    live: VecDeque<Due>,
    patient: VecDeque<Due>,
}

impl Agenda {
    pub(super) fn push(&mut self, work: Work, now: Instant) {
        let is_live = match &work.task {
            Task::Apply { command, .. } => Command::decode(command).is_some_and(|it| it.live),
            task => matches!(task, Task::Read(_)),
        };
        let (taken, tasks) = self.shards.entry(work.shard).or_default();
        let number = *taken + tasks.len() as u64;
        match is_live {
            true => self.live.push_back((now, work.shard, number)),
            false => self.patient.push_back((now + PATIENCE, work.shard, number)),
        }
        tasks.push_back(work);
    }

    /// The next task, and whether it is live or stands in the way of one that is.
    pub(super) fn pop(&mut self) -> Option<(Work, bool)> {
        let is_live = self.is_live_next();
        let (_, shard, _) = if is_live {
            self.live.front()
        } else {
            self.patient.front()
        }?;
        let (taken, tasks) = self.shards.get_mut(shard)?;
        let work = tasks.pop_front()?;
        *taken += 1;
        let is_taken = |(_, shard, number): &mut Due| *number < self.shards[shard].0;
        while self.live.pop_front_if(is_taken).is_some() {}
        while self.patient.pop_front_if(is_taken).is_some() {}
        Some((work, is_live))
    }

    pub(super) fn is_live_next(&self) -> bool {
        let patient = self.patient.front();
        self.live
            .front()
            .is_some_and(|live| patient.is_none_or(|patient| live.0 <= patient.0))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.live.is_empty() && self.patient.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives commands of (shard, live, arrival) the indexes 0, 1 and so on, and takes them out.
    fn order(commands: &[(u16, bool, Duration)]) -> Vec<u64> {
        let (mut agenda, start) = (Agenda::default(), Instant::now());
        for (index, &(shard, live, arrival)) in (0..).zip(commands) {
            let task = Task::Apply {
                index,
                command: Command::encode(0, 0, live, []),
                token: None,
            };
            agenda.push(
                Work {
                    shard: ShardId(shard),
                    task,
                    waiter: None,
                },
                start + arrival,
            );
        }
        let index_of = |(work, _): (Work, bool)| match work.task {
            Task::Apply { index, .. } => index,
            _ => unreachable!(),
        };
        let order = std::iter::from_fn(|| agenda.pop()).map(index_of).collect();
        assert!(agenda.is_empty());
        order
    }

    #[test]
    fn a_live_command_passes_other_shards_backlog_but_never_its_own() {
        let now = Duration::ZERO;
        let commands = [
            (1, false, now),
            (2, false, now),
            (1, false, now),
            (2, true, now),
            (2, false, now),
        ];
        assert_eq!(order(&commands), [1, 3, 0, 2, 4]);
    }

    #[test]
    fn backlog_that_has_waited_long_goes_first() {
        let commands = [
            (1, false, Duration::ZERO),
            (2, true, PATIENCE / 2),
            (2, true, PATIENCE * 2),
        ];
        assert_eq!(order(&commands), [1, 0, 2]);
    }
}
