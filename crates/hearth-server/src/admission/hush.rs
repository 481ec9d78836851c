//! Telling every client to be quiet while the node's network is [jammed](crate::strain).
//!
//! Each would otherwise ping, dial and ask again, which is little for one and fills the network for thousands.
//! It is mostly the way in that is full, so the word still gets out. It is an `#answers` with no credit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use hearth_client::count;
use hearth_core::limits::QUIET_MS;
use parking_lot::Mutex;

use super::ticket::Sender;

/// The word is renewed long before it runs out, to a few in each step, since to all at once would be a burst.
const STEP_MS: u64 = 50;
const STEPS: u64 = QUIET_MS / 2 / STEP_MS;

/// All of a node's senders.
#[derive(Default)]
pub(super) struct Hush {
    senders: Mutex<HashMap<u64, Weak<Sender>>>,
    step: AtomicU64,
}

impl Hush {
    pub(super) fn add(&self, sender: &Arc<Sender>) {
        (self.senders.lock()).insert(sender.id, Arc::downgrade(sender));
    }

    pub(super) fn remove(&self, sender: &Sender) {
        self.senders.lock().remove(&sender.id);
    }

    /// Has each sender told its credit whose step has come since the last call. At first that is all of them.
    pub(super) fn tell(&self, now_ms: u64) {
        let step = STEPS + now_ms / STEP_MS;
        let new_steps = step.saturating_sub(self.step.fetch_max(step, Relaxed));
        if new_steps == 0 {
            return;
        }
        let senders = self.senders.lock();
        let due = (senders.iter()).filter(|(id, _)| (step - **id % STEPS) % STEPS < new_steps);
        for sender in due.filter_map(|(_, it)| it.upgrade()) {
            count!("senders_told_to_be_quiet");
            let mut mailbox = sender.mailbox.lock();
            mailbox.is_note_due = true;
            mailbox.waker.take().inspect(|it| it.wake_by_ref());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_are_told_at_once_and_then_each_again_in_its_turn() {
        let hush = Hush::default();
        let senders = Vec::from_iter((0..3 * STEPS).map(|id| Sender::new(id, Arc::default())));
        senders.iter().for_each(|it| hush.add(it));
        let told = |step| {
            hush.tell(step * STEP_MS);
            let is_told = |it: &&Arc<Sender>| std::mem::take(&mut it.mailbox.lock().is_note_due);
            Vec::from_iter(senders.iter().filter(is_told).map(|it| it.id))
        };
        let all = told(0);
        assert_eq!((all.len(), told(0).len()), (senders.len(), 0));
        let turns = (1..=STEPS).map(told).inspect(|it| assert_eq!(it.len(), 3));
        let mut again = Vec::from_iter(turns.flatten());
        again.sort_unstable();
        assert_eq!(again, all);
    }
}
