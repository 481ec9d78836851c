//! Bodies that stay on the caller's disk until their edits are sent.
//!
//! When such an edit's turn comes, its queue asks for the next few bodies and stands aside until they are
//! lent. A body leaves the loan with its run, and is read again if its edit has to be sent again. Only a few
//! queues have a loan at a time, so the memory for bodies does not grow with the outbox.

use std::collections::VecDeque;

use foldhash::HashMap;
use hearth_core::EditId;
use hearth_core::wire::call::Body;

use super::lane::Queue;
use super::{Outbox, QueueId};
use crate::Event;

/// How many queues may have a loan.
const LOANS: usize = 32;
/// A loan stops growing at this many bytes, or at this many of its queue's edits.
const LOAN: (usize, usize) = (512 << 10, 1024);

/// The bodies of edits, with `None` for one that the caller no longer has.
pub(super) type Lent = HashMap<EditId, Option<Body>>;

struct Loan {
    token: u64,
    queue: QueueId,
    /// `None` while they are being read.
    bodies: Option<Lent>,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Loans(VecDeque<Loan>);

impl Loans {
    /// What has been lent to a queue.
    pub(super) fn of(&mut self, queue: QueueId) -> Option<&mut Lent> {
        let loan = self.0.iter_mut().find(|it| it.queue == queue)?;
        loan.bodies.as_mut()
    }

    /// Asks for a queue's next bodies, unless that has been done. Returns `false` if too many are being read.
    pub(super) fn ask(
        &mut self,
        (token, id): (u64, QueueId),
        queue: &Queue,
        events: &mut Vec<Event>,
    ) -> bool {
        (self.0).retain(|it| it.queue != id || it.bodies.is_none());
        if self.0.iter().any(|it| it.queue == id) {
            return true;
        }
        if self.0.len() >= LOANS {
            let Some(oldest) = self.0.iter().position(|it| it.bodies.is_some()) else {
                return false;
            };
            self.0.remove(oldest);
        }
        let (mut edits, mut bytes) = (Vec::new(), 0);
        for edit in queue.ready().take(LOAN.1) {
            if let Some(size) = edit.unread_bytes.filter(|_| bytes < LOAN.0) {
                edits.push(edit.draft.id);
                bytes += size as usize;
            }
        }
        self.0.push_back(Loan {
            token,
            queue: id,
            bodies: None,
        });
        events.push(Event::Borrow { token, edits });
        true
    }

    /// Drops what has been lent to a lane.
    pub(super) fn end(&mut self, lane: u64) {
        (self.0).retain(|it| it.queue.0 != lane || it.bodies.is_none());
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}

impl Outbox {
    /// Takes the answer to an [`Event::Borrow`]. Its queue is served next, before another can take its loan.
    #[expect(clippy::indexing_slicing, reason = "each kind has a place")]
    pub(crate) fn lend(&mut self, token: u64, mut bodies: Lent) {
        let Some(place) = self.loans.0.iter().position(|it| it.token == token) else {
            return;
        };
        let Some(Loan { queue: id, .. }) = self.loans.0.remove(place) else {
            return;
        };
        let Some(queue) = self.lanes.get_mut(&id.0).map(|lane| lane.queue(id.1)) else {
            return;
        };
        // Some may have been erased while they were read.
        let unread = queue.ready().take(LOAN.1);
        let unread = unread.filter(|it| it.unread_bytes.is_some());
        let lent: Lent = (unread.filter_map(|it| bodies.remove_entry(&it.draft.id))).collect();
        if lent.is_empty() {
            return self.list(id);
        }
        self.loans.0.push_back(Loan {
            token,
            queue: id,
            bodies: Some(lent),
        });
        if !std::mem::replace(&mut queue.listed, true) {
            self.ready[id.1 as usize].push_front(id.0);
        }
    }
}
