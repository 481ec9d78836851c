//! What other threads have for one gate. The budgets bound it, since all in it is unanswered.

use std::sync::atomic::AtomicBool;
use std::time::Instant;

use hearth_replica::NodeId;
use parking_lot::{Condvar, Mutex};

use super::ticket::Ticket;
use crate::node::proposal::Fate;

#[derive(Default)]
pub(super) struct Inbox {
    mail: Mutex<Mail>,
    arrived: Condvar,
    /// Whether the gate has live edits with a shard that has long answered nothing.
    pub(super) is_stuck: AtomicBool,
}

#[derive(Default)]
pub(super) struct Mail {
    pub(super) tickets: Vec<Ticket>,
    pub(super) fates: Vec<(NodeId, u64, Fate)>,
    /// Whether a route or the catalog changed.
    pub(super) rerouted: bool,
    pub(super) stop: bool,
}

impl Inbox {
    pub(super) fn add_tickets(&self, tickets: Vec<Ticket>) {
        if !tickets.is_empty() {
            self.change(|mail| mail.tickets.extend(tickets));
        }
    }

    pub(super) fn add_fates(&self, fates: Vec<(NodeId, u64, Fate)>) {
        if !fates.is_empty() {
            self.change(|mail| mail.fates.extend(fates));
        }
    }

    pub(super) fn reroute(&self) {
        self.change(|mail| mail.rerouted = true);
    }

    pub(super) fn stop(&self) {
        self.change(|mail| mail.stop = true);
    }

    fn change(&self, change: impl FnOnce(&mut Mail)) {
        change(&mut self.mail.lock());
        self.arrived.notify_one();
    }

    /// Takes all the mail, waiting for some until `deadline`, if there is one.
    pub(super) fn take(&self, deadline: Option<Instant>) -> Mail {
        let is_empty = |mail: &mut Mail| {
            mail.tickets.is_empty() && mail.fates.is_empty() && !mail.rerouted && !mail.stop
        };
        let mut mail = self.mail.lock();
        match deadline {
            Some(deadline) => drop(self.arrived.wait_while_until(&mut mail, is_empty, deadline)),
            None => self.arrived.wait_while(&mut mail, is_empty),
        }
        std::mem::take(&mut mail)
    }
}
