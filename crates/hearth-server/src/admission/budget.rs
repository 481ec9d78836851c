//! How much may be unanswered at once: for one sender, and for the whole node.
//!
//! Each class has a budget of memory, and each sender an allowance in each class. The second half
//! of a budget is kept for senders who have little unanswered, so that a few who flood cannot shut
//! the others out. In the urgent classes, the last quarter is for those who have only a plain edit
//! or two. Enough connections can fill any budget, so a plain urgent run from a sender with none
//! unanswered is let in even then. That takes less memory than its connection does.
//! Credit keeps well-behaved senders from ever being refused.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use serde::Serialize;

use super::ticket::{CLASSES, Class, Size};

/// The memory for each class.
const CLASS_BYTES: [usize; CLASSES] = [16 << 20, 128 << 20, 128 << 20, 256 << 20];
/// The memory for one sender in one class.
const SENDER_BYTES: usize = 8 << 20;
/// The edits that one sender may have unanswered in each class.
const SENDER_EDITS: [usize; CLASSES] = [
    4096,
    4096,
    4096,
    MAX_CREDIT + hearth_core::limits::RUN_EDITS,
];
/// What counts as little, in the second half of a budget.
const LITTLE: Size = Size {
    edits: 64,
    bytes: 64 << 10,
};

/// The most that a plain retraction or ban takes. Anyone can pad one out with junk.
pub(super) const PLAIN_BYTES: usize = 4 << 10;

/// The backlog edits that credit aims to have waiting, among all senders.
const CREDIT_POOL: usize = 16_384;
/// Enough for a short backlog, or to keep a long one's place in the lobby.
pub(super) const MIN_CREDIT: usize = hearth_core::limits::SHORT_BACKLOG_EDITS + 1;
const MAX_CREDIT: usize = 8192;

/// What is unanswered on the whole node.
#[derive(Default)]
pub(super) struct Budget {
    bytes: [AtomicUsize; CLASSES],
    /// The senders that have backlog unanswered.
    draining: AtomicUsize,
    refused: AtomicUsize,
}

/// Admission's figures, for the operator.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Load {
    /// The memory that unanswered submissions take.
    pub unanswered_bytes: usize,
    /// The connections that have backlog unanswered.
    pub draining: usize,
    /// The credit that each is given.
    pub credit: u32,
    /// The runs that were refused as busy since the node started.
    pub refused_runs: usize,
}

impl Budget {
    /// Counts `size` as unanswered, here and in the sender's `own` count, if there is room.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn take(&self, class: Class, size: Size, own: &mut Size) -> bool {
        let (limit_bytes, used) = (CLASS_BYTES[class as usize], &self.bytes[class as usize]);
        let has_little = own.edits < LITTLE.edits && own.bytes < LITTLE.bytes;
        let is_bulky = class.is_urgent() && own.bytes + size.bytes > PLAIN_BYTES;
        let open_bytes = match (has_little, is_bulky) {
            (false, _) => limit_bytes / 2,
            (true, true) => limit_bytes / 4 * 3,
            (true, false) => limit_bytes,
        };
        let has_own_place = class.is_urgent() && !is_bulky && own.edits == 0;
        let fits = own.edits + size.edits <= SENDER_EDITS[class as usize]
            && own.bytes < SENDER_BYTES
            && (has_own_place || used.load(Relaxed) + size.bytes <= open_bytes);
        if !fits {
            self.note_refusal();
            return false;
        }
        if class == Class::Backlog && own.edits == 0 {
            self.draining.fetch_add(1, Relaxed);
        }
        used.fetch_add(size.bytes, Relaxed);
        *own += size;
        true
    }

    /// Whether a class holds more than its budget.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn is_overdrawn(&self, class: Class) -> bool {
        self.bytes[class as usize].load(Relaxed) > CLASS_BYTES[class as usize]
    }

    pub(super) fn note_refusal(&self) {
        self.refused.fetch_add(1, Relaxed);
    }

    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn release(&self, class: Class, size: Size, own: &mut Size) {
        *own -= size;
        self.bytes[class as usize].fetch_sub(size.bytes, Relaxed);
        if class == Class::Backlog && own.edits == 0 {
            self.draining.fetch_sub(1, Relaxed);
        }
    }

    pub(super) fn credit(&self) -> u32 {
        let share = CREDIT_POOL / (self.draining.load(Relaxed) + 1);
        share.clamp(MIN_CREDIT, MAX_CREDIT) as u32
    }

    /// The credit of a sender with `unanswered` backlog edits, of which `aside` wait for a pace, and
    /// with `turn_edits` left of its turn.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn credit_in_turn(&self, unanswered: usize, aside: usize, turn_edits: usize) -> u32 {
        let (backlog, credit) = (Class::Backlog as usize, self.credit() as usize);
        let credit = match turn_edits {
            _ if self.bytes[backlog].load(Relaxed) > CLASS_BYTES[backlog] / 3 => credit,
            0 => credit + aside,
            _ => (credit + aside).max(unanswered + turn_edits),
        };
        credit.min(MAX_CREDIT) as u32
    }

    pub(super) fn load(&self) -> Load {
        Load {
            unanswered_bytes: self.bytes.iter().map(|bytes| bytes.load(Relaxed)).sum(),
            draining: self.draining.load(Relaxed),
            credit: self.credit(),
            refused_runs: self.refused.load(Relaxed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN: Size = Size {
        edits: 10,
        bytes: 20_000,
    };

    /// Submits for a new sender until it is refused, and gives what was let in.
    fn flood(budget: &Budget, class: Class) -> Size {
        let mut own = Size::default();
        while budget.take(class, RUN, &mut own) {}
        own
    }

    #[test]
    fn a_few_who_flood_leave_room_for_others() {
        let budget = Budget::default();
        (0..100).for_each(|_| assert!(flood(&budget, Class::Live).edits <= 4096));
        assert!(budget.take(Class::Live, RUN, &mut Size::default()));
    }

    #[test]
    fn a_flood_of_bulky_retractions_leaves_room_for_a_plain_one() {
        let budget = Budget::default();
        for class in [Class::Urgent, Class::UrgentBacklog] {
            let take = |bytes| budget.take(class, Size { edits: 1, bytes }, &mut Size::default());
            for bytes in [1 << 20, 1 << 16, PLAIN_BYTES + 1] {
                while take(bytes) {}
            }
            assert!((0..1000).all(|_| take(PLAIN_BYTES)));
        }
    }

    #[test]
    fn however_many_flood_each_sender_has_room_for_one_plain_retraction_and_no_more() {
        let budget = Budget::default();
        for class in [Class::Urgent, Class::UrgentBacklog] {
            let take = |bytes, own: &mut Size| budget.take(class, Size { edits: 1, bytes }, own);
            for _ in 0..50_000 {
                take(PLAIN_BYTES, &mut Size::default());
            }
            let own = &mut Size::default();
            assert!(!take(PLAIN_BYTES + 1, own));
            assert!(take(1000, own) && budget.is_overdrawn(class));
            assert!(!take(1000, own));
        }
    }

    #[test]
    fn memory_is_bounded_however_many_flood_and_each_class_has_its_own() {
        let budget = Budget::default();
        for _ in 0..50_000 {
            flood(&budget, Class::Backlog);
        }
        assert!(budget.load().unanswered_bytes <= CLASS_BYTES[Class::Backlog as usize]);
        assert_eq!(flood(&budget, Class::Backlog), Size::default());
        assert!(budget.take(Class::Urgent, RUN, &mut Size::default()));
    }

    #[test]
    fn credit_falls_as_senders_drain_and_returns_when_they_are_done() {
        let budget = Budget::default();
        let mut senders = vec![Size::default(); 2000];
        assert_eq!(budget.credit() as usize, MAX_CREDIT);
        senders
            .iter_mut()
            .for_each(|own| assert!(budget.take(Class::Backlog, RUN, own)));
        assert_eq!(budget.credit() as usize, MIN_CREDIT);
        senders
            .iter_mut()
            .for_each(|own| budget.release(Class::Backlog, RUN, own));
        assert_eq!(budget.credit() as usize, MAX_CREDIT);
    }
}
