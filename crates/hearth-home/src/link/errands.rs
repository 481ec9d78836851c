//! The edits that another of a member's devices signed, until their verdicts have been looked up.

use std::collections::{HashSet, VecDeque};

use hearth_core::{Class, Did, EditId, GroupId};

use crate::store::edits::Stored;

/// The edits that wait for their look-up.
#[derive(Default)]
pub(crate) struct Errands {
    /// Withdrawals, and then the others, in their order.
    pub(crate) queues: [VecDeque<(GroupId, Did, EditId)>; 2],
    /// Those that were sent, and have had no answer.
    pub(crate) unanswered: HashSet<EditId>,
}

impl Errands {
    #[expect(clippy::indexing_slicing, reason = "each kind has a queue")]
    pub(crate) fn add(&mut self, stored: &Stored) {
        let kind = usize::from(stored.edit.action.class() != Class::Withdrawal);
        self.queues[kind].push_back((stored.group, stored.author, stored.id()));
    }

    pub(crate) fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }
}
