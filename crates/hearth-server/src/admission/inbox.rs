//! What other threads have for one gate. The budgets bound it, since all in it is unanswered.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashSet;
use hearth_replica::NodeId;
use parking_lot::{Condvar, Mutex};

use super::announcing::Decided;
use super::ticket::{Sender, Ticket};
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
    /// As in a [`Handover`].
    pub(super) writers: Vec<Arc<Sender>>,
    pub(super) kept_waiting: HashSet<u64>,
    /// Whether revisions have had their texts synced.
    is_synced: bool,
    /// Whether a route or the catalog changed.
    pub(super) rerouted: bool,
    pub(super) stop: bool,
    /// Whether the gate will come for tickets by itself, so that they need not wake it.
    is_gathering: bool,
    /// Whether a live revision is among the tickets.
    pub(super) has_revision: bool,
    /// Whether that wakes a gate which gathers.
    heeds_revisions: bool,
}

/// The tick for which a gate gathers its runs.
#[derive(Clone, Copy)]
pub(super) struct Gathering {
    pub(super) until: Instant,
    /// How many more times before then a revision may have the runs checked, and their texts sent.
    pub(super) early_rounds: u8,
}

/// What a live gate passes to its backlog gate.
#[derive(Default)]
pub(super) struct Handover {
    pub(super) tickets: Vec<Ticket>,
    /// The senders with backlog on whose connections a member has just written.
    pub(super) writers: Vec<Arc<Sender>>,
    /// The senders that have had a live edit told to wait for another.
    pub(super) kept_waiting: HashSet<u64>,
}

impl Inbox {
    pub(super) fn hand_over(&self, it: Handover) {
        if !(it.tickets.is_empty() && it.writers.is_empty() && it.kept_waiting.is_empty()) {
            self.change(|mail| {
                mail.tickets.extend(it.tickets);
                mail.writers.extend(it.writers);
                mail.kept_waiting.extend(it.kept_waiting);
            });
        }
    }

    pub(super) fn add_tickets(&self, tickets: Vec<Ticket>) {
        if !tickets.is_empty() {
            self.change_for_tick(|mail| {
                mail.has_revision |= tickets.iter().any(|it| it.revises);
                mail.tickets.extend(tickets);
            });
        }
    }

    pub(super) fn note_synced(&self) {
        self.change_for_tick(|mail| mail.is_synced = true);
    }

    /// Makes a change that a gate which gathers need not see before its tick.
    fn change_for_tick(&self, change: impl FnOnce(&mut Mail)) {
        let mut mail = self.mail.lock();
        change(&mut mail);
        if !mail.is_gathering || mail.has_revision && mail.heeds_revisions {
            drop(mail);
            self.arrived.notify_one();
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
    pub(super) fn take(&self, deadline: Option<Instant>, tick: Option<Gathering>) -> Mail {
        let is_empty = |mail: &mut Mail| {
            let has_tickets = (!mail.tickets.is_empty() || mail.is_synced) && !mail.is_gathering
                || mail.has_revision && mail.heeds_revisions;
            let has_hints = !mail.writers.is_empty() || !mail.kept_waiting.is_empty();
            let has_answers = !mail.fates.is_empty() || !mail.released.is_empty();
            !has_tickets && !has_hints && !has_answers && !mail.rerouted && !mail.stop
        };
        let mut mail = self.mail.lock();
        mail.is_gathering = tick.is_some();
        mail.heeds_revisions = tick.is_some_and(|it| it.early_rounds > 0);
        match tick.map(|it| it.until).or(deadline) {
            Some(deadline) => drop(self.arrived.wait_while_until(&mut mail, is_empty, deadline)),
            None => self.arrived.wait_while(&mut mail, is_empty),
        }
        std::mem::take(&mut mail)
    }
}
