//! The [`Agenda`] that the apply threads share, and when one of them is woken.
//!
//! One thread does all that is short. Another is woken only when tasks would otherwise wait behind a long one, or
//! come while it works.

use std::sync::Arc;
use std::time::Duration;

use hearth_replica::ShardId;
use hearth_replica::machine::Machine;
use parking_lot::{Condvar, Mutex};

use super::agenda::{Agenda, is_long};
use super::driver::Work;

/// How often an idle thread looks whether a parked shard may go on.
const PARKED_PERIOD: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Pool {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    agenda: Agenda,
    /// The shards that stay busy until their state has been replaced.
    parked: Vec<ShardId>,
    is_closed: bool,
}

/// Consensus's end of the pool. The threads end when it is dropped.
pub(super) struct Supply(pub(super) Arc<Pool>);

impl Supply {
    pub(super) fn add(&self, tasks: Vec<Work>) {
        let mut state = self.0.state.lock();
        tasks.into_iter().for_each(|it| state.agenda.push(it));
        let has_next = state.agenda.has_next();
        drop(state);
        if has_next {
            self.0.has_work.notify_one();
        }
    }
}

impl Drop for Supply {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.has_work.notify_all();
    }
}

impl State {
    fn give_back(&mut self, shard: Option<ShardId>, machine: &Machine) {
        self.parked.extend(shard);
        for free in self.parked.extract_if(.., |it| !machine.is_parked(*it)) {
            self.agenda.release(free);
        }
    }
}

impl Pool {
    /// Gives back the shard whose task is `done`, and takes the next task if there is one, as [`Agenda::pop`] does.
    pub(super) fn take(&self, done: Option<ShardId>, machine: &Machine) -> Option<(Work, bool)> {
        let mut state = self.state.lock();
        state.give_back(done, machine);
        let next = state.agenda.pop().filter(|_| !state.is_closed)?;
        let needs_help = is_long(&next.0) && state.agenda.has_next();
        drop(state);
        if needs_help {
            self.has_work.notify_one();
        }
        Some(next)
    }

    /// The same for a thread that has paused a command in its `own` shard, as [`Agenda::pop_past`] does.
    pub(super) fn take_past(
        &self,
        own: ShardId,
        done: Option<ShardId>,
        machine: &Machine,
    ) -> Option<Work> {
        let mut state = self.state.lock();
        state.give_back(done.filter(|it| *it != own), machine);
        let next = state.agenda.pop_past(own);
        let needs_help = next.is_none() && state.agenda.has_next();
        drop(state);
        if needs_help {
            self.has_work.notify_one();
        }
        next
    }

    /// Waits until there may be a task, and says whether there will be any more.
    pub(super) fn wait(&self) -> bool {
        let mut state = self.state.lock();
        match state.parked.is_empty() {
            _ if state.is_closed || state.agenda.has_next() => {}
            true => self.has_work.wait(&mut state),
            false => drop(self.has_work.wait_for(&mut state, PARKED_PERIOD)),
        }
        !state.is_closed
    }
}
