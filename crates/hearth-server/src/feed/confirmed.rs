//! The last head that a feed's present supplier has confirmed.

use std::time::Instant;

use parking_lot::Mutex;

use crate::upstream::Confirmed;

/// The head, and when it was asked for.
#[derive(Default)]
pub(super) struct LastConfirmed(Mutex<Option<(Instant, Confirmed)>>);

impl LastConfirmed {
    pub(super) fn note(&self, asked: Instant, head: Confirmed) {
        let mut last = self.0.lock();
        if last.is_none_or(|(before, _)| before < asked) {
            *last = Some((asked, head));
        }
    }

    pub(super) fn get(&self) -> Option<Confirmed> {
        self.0.lock().map(|(_, head)| head)
    }

    /// The same, if it was asked for after `came`.
    pub(super) fn since(&self, came: Instant) -> Option<Confirmed> {
        let (asked, head) = (*self.0.lock())?;
        (asked > came).then_some(head)
    }

    pub(super) fn forget(&self) {
        *self.0.lock() = None;
    }
}
