//! Summaries of any part of a log, for the host to sign.
//!
//! Thousands of readers ask about the same few minutes. So the log is read once, into a digest for each
//! stretch, and those that were used last are kept.

use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::wire::call::GetSummary;
use hearth_core::wire::{GroupHead, Problem, Summary};
use hearth_core::{GroupId, Seq};
use hearth_replica::machine::GroupReader;
use parking_lot::Mutex;

use super::access::unreadable;
use super::digest::{Digest, Interest};
use super::limits::{LOG_ENTRIES, SEARCHED_ENTRIES};

/// Entries in a stretch.
const STRETCH: Seq = 16 << 10;
/// Stretches that one summary covers, if they need not be read.
const COVERED: usize = 64;
/// Stretches that are kept, and their items, of 24 bytes each. That is 50 minutes of the hottest group.
const KEPT: usize = 4 << 10;
const KEPT_ITEMS: usize = 1 << 20;

/// A group, an epoch, and the entry after which a stretch begins.
type Key = (GroupId, u32, Seq);

#[derive(Default)]
pub(super) struct Summaries(Mutex<Stretches>);

#[derive(Default)]
struct Stretches {
    kept: HashMap<Key, Stretch>,
    items: usize,
    uses: u64,
}

struct Stretch {
    digest: Arc<Mutex<Digest>>,
    /// Its part of all items.
    items: usize,
    used: u64,
}

impl Summaries {
    /// The summary of as much after `get.after` as one call may cost.
    pub(super) fn of(
        &self,
        group: &GroupReader,
        epoch: u32,
        get: &GetSummary,
    ) -> Result<Summary, Problem> {
        let head = GroupHead {
            group: get.group,
            epoch,
            seq: group.head().map_err(unreadable)?,
        };
        let interest = Interest::new(&get.members, get.share, get.lot);
        let (mut summary, mut read) = (Summary::empty(head, get.after), 0);
        for _ in 0..COVERED {
            if summary.last >= head.seq || summary.is_full() || read >= SEARCHED_ENTRIES {
                break;
            }
            let key = (get.group, epoch, summary.last / STRETCH * STRETCH);
            let (digest, end) = (self.0.lock().take(key), head.seq.min(key.2 + STRETCH));
            let mut digest = digest.lock();
            read += end.saturating_sub(digest.head());
            fill(&mut digest, group, end)?;
            digest.extend(&mut summary, &interest, end);
            self.0.lock().weigh(key, digest.items());
        }
        Ok(summary)
    }

    /// What was read of a group's log may be wrong.
    pub(super) fn forget(&self, group: GroupId) {
        self.0.lock().retain(|key, _| key.0 != group);
    }
}

fn fill(digest: &mut Digest, group: &GroupReader, end: Seq) -> Result<(), Problem> {
    while digest.head() < end {
        let limit = (end - digest.head()).min(LOG_ENTRIES.into()) as usize;
        let (_, entries) = group.log(digest.head(), limit).map_err(unreadable)?;
        if entries.is_empty() || !entries.entries().iter().all(|it| digest.note(it)) {
            return Err(unreadable("its log has a gap"));
        }
    }
    Ok(())
}

impl Stretches {
    fn take(&mut self, key: Key) -> Arc<Mutex<Digest>> {
        let stretch = self.kept.entry(key).or_insert_with(|| Stretch {
            digest: Arc::new(Mutex::new(Digest::new(key.2))),
            items: 0,
            used: 0,
        });
        self.uses += 1;
        stretch.used = self.uses;
        stretch.digest.clone()
    }

    /// Notes a stretch's size. Past a limit, the half that were used longest ago are let go.
    fn weigh(&mut self, key: Key, items: usize) {
        if let Some(stretch) = self.kept.get_mut(&key) {
            self.items = self.items + items - std::mem::replace(&mut stretch.items, items);
        }
        while self.items > KEPT_ITEMS || self.kept.len() > KEPT {
            let mut uses = Vec::from_iter(self.kept.values().map(|it| it.used));
            let median = *uses.select_nth_unstable(self.kept.len() / 2).1;
            self.retain(|_, it| it.used > median);
        }
    }

    fn retain(&mut self, keeps: impl FnMut(&Key, &mut Stretch) -> bool) {
        self.kept.retain(keeps);
        self.items = self.kept.values().map(|it| it.items).sum();
    }
}
