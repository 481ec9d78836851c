//! The history that all of a story's clients write in, and the clock that they share.

use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use hearth_load::check::{History, Record};

pub(crate) struct Book {
    began: Instant,
    history: Mutex<Option<History>>,
    readers: AtomicU64,
}

impl Book {
    pub(super) fn new(folder: &Path) -> Self {
        Self {
            began: Instant::now(),
            history: Mutex::new(Some(History::open(folder).unwrap())),
            readers: AtomicU64::new(0),
        }
    }

    pub(crate) fn now_us(&self) -> i64 {
        self.began.elapsed().as_micros() as i64
    }

    pub(crate) fn add(&self, record: Record) {
        if let Some(history) = &mut *self.history.lock().unwrap() {
            history.add(&record).unwrap();
        }
    }

    /// A name that no other reader has.
    pub(super) fn new_reader(&self) -> u64 {
        self.readers.fetch_add(1, Ordering::Relaxed)
    }

    /// Ends the history. Later records are left out.
    pub(super) fn close(&self) -> History {
        self.history.lock().unwrap().take().unwrap()
    }
}
