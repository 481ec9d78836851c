//! What other threads have for one gate. The budgets bound it, since all in it is unanswered.

use std::time::Instant;

use hearth_replica::NodeId;
use parking_lot::{Condvar, Mutex};

use super::announcing::Decided;
use super::ticket::Ticket;
use crate::node::proposal::Fate;

#[derive(Default)]
pub(super) struct Inbox {
    mail: Mutex<Mail>,
    arrived: Condvar,
}

#[derive(Default)]
pub(super) struct Mail {
    pub(super) tickets: Vec<Ticket>,
    pub(super) fates: Vec<(NodeId, u64, Fate)>,
    /// The answers that have waited for their texts.
    pub(super) released: Vec<Decided>,
    /// Whether a route or the catalog changed, or revisions have had their texts synced.
    pub(super) rerouted: bool,
    pub(super) stop: bool,
    /// Whether the gate will come for tickets by itself, so that they need not wake it.
    is_gathering: bool,
}

impl Inbox {
    pub(super) fn add_tickets(&self, tickets: Vec<Ticket>) {
        if !tickets.is_empty() {
            let mut mail = self.mail.lock();
            mail.tickets.extend(tickets);
            if !mail.is_gathering {
                drop(mail);
                self.arrived.notify_one();
            }
        }
    }

    pub(super) fn add_fates(&self, fates: Vec<(NodeId, u64, Fate)>) {
        if !fates.is_empty() {
            self.change(|mail| mail.fates.extend(fates));
        }
    }

    pub(super) fn add_released(&self, decided: Decided) {
        self.change(|mail| mail.released.push(decided));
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
    ///
    /// While the gate gathers for a `tick`, it waits until that instead, and tickets do not wake it.
    pub(super) fn take(&self, deadline: Option<Instant>, tick: Option<Instant>) -> Mail {
        let is_empty = |mail: &mut Mail| {
            let has_tickets = !mail.tickets.is_empty() && !mail.is_gathering;
            let has_answers = !mail.fates.is_empty() || !mail.released.is_empty();
            !has_tickets && !has_answers && !mail.rerouted && !mail.stop
        };
        let mut mail = self.mail.lock();
        mail.is_gathering = tick.is_some();
        match tick.or(deadline) {
            Some(deadline) => drop(self.arrived.wait_while_until(&mut mail, is_empty, deadline)),
            None => self.arrived.wait_while(&mut mail, is_empty),
        }
        std::mem::take(&mut mail)
    }
}
