//! Runs that wait until what their sender has [shown](crate::lookout) of their group is judged.
//!
//! A sender is often ahead of a replica that is busy, so they wait here, and are not sent again.

use foldhash::HashSet;
use hearth_core::GroupId;

use super::ticket::Ticket;

#[derive(Default)]
pub(super) struct Doubted {
    /// In the order in which they left the queue.
    tickets: Vec<Ticket>,
    /// Their senders and groups.
    lines: HashSet<(u64, GroupId)>,
}

impl Doubted {
    pub(super) fn is_empty(&self) -> bool {
        self.tickets.is_empty()
    }

    /// Whether `ticket` would pass an earlier run of its sender's, if it went on now.
    pub(super) fn stands_before(&self, ticket: &Ticket) -> bool {
        self.lines.contains(&(ticket.sender.id, ticket.group))
    }

    pub(super) fn keep(&mut self, ticket: Ticket) {
        self.lines.insert((ticket.sender.id, ticket.group));
        self.tickets.push(ticket);
    }

    /// All that wait, to be screened again in this order.
    pub(super) fn take(&mut self) -> Vec<Ticket> {
        self.lines.clear();
        std::mem::take(&mut self.tickets)
    }
}
