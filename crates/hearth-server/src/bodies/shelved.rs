//! Letting go of the texts in [`transit`](super::transit) that are on their shelves.
//!
//! All shelves are synced together, so that the journal's copies die together and their zeros join into one write.
//! A sync covers every text that was shelved before it, so none of those is looked up. A second loop waits for no
//! sync, and lets go of the texts that were erased meanwhile.
//!
//! Safety: a text is let go only if its shelf has synced it and lost nothing since it was put there, or if its post
//! needs it no more. Any other waits again.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hearth_client::count;
use hearth_core::{EditId, Seq};
use hearth_replica::ShardId;
use hearth_store::bodies::{Holding, Ticket};

use super::needless::Need;
use super::parcels::Address;
use super::transit::{Gone, Held, Waiting};
use super::{Bodies, TEND_PERIOD};

/// A round of syncs is followed by this pause for each shelf that had texts, so that many quiet shards cost no more
/// than a few. A burst of texts ends the pause.
const PAUSE_PER_SHELF: Duration = Duration::from_millis(60);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// How long a shelf that has lost a text is left in peace.
const AFTER_LOSS: Duration = Duration::from_secs(3);

pub(super) struct Shelved {
    edit: EditId,
    held: Held,
    seq: Seq,
    /// The shelf's count of losses before it was put there.
    losses: u64,
    /// The number of the first sync, of any shelf, that began after that.
    sync: u64,
}

/// The shelved texts that have been gathered.
#[derive(Default)]
pub(super) struct Unsynced {
    texts: Vec<Shelved>,
    next_sync: u64,
    /// How far each shelf's erasures have been gone through.
    erasures: HashMap<ShardId, Ticket>,
}

/// What is known of a text without looking it up.
enum Known {
    Synced,
    Unsynced,
    Nothing,
}

impl Shelved {
    pub(super) fn new((edit, seq): (EditId, Seq), held: Held, losses: u64) -> Self {
        Self {
            edit,
            held,
            seq,
            losses,
            sync: 0,
        }
    }
}

impl Unsynced {
    pub(super) fn gather(&mut self, waiting: &mut Waiting) {
        let sync = self.next_sync;
        (self.texts).extend(waiting.shelved.drain(..).map(|it| Shelved { sync, ..it }));
    }

    /// Takes out the texts that go.
    pub(super) fn take(&mut self, goes: impl Fn(&Held) -> bool) -> impl Iterator<Item = Held> {
        (self.texts.extract_if(.., move |it| goes(&it.held))).map(|it| it.held)
    }
}

impl Bodies {
    /// Syncs the shelves, and lets go of the texts that they had. Gives the pause until the next round.
    pub(super) fn sync_shelved(&self) -> io::Result<Duration> {
        let mut unsynced = self.transit.unsynced.lock();
        unsynced.gather(&mut self.transit.lock());
        let shards = HashSet::from_iter(unsynced.texts.iter().map(|it| it.held.address.shard));
        drop(unsynced);
        count!("shelf_syncs", shards.len());
        let (mut synced, mut released) = (HashMap::default(), Instant::now());
        let mut wards = self.wards().into_iter().peekable();
        while let Some(ward) = wards.next() {
            let mut unsynced = self.transit.unsynced.lock();
            unsynced.gather(&mut self.transit.lock());
            let (sync, losses) = (unsynced.next_sync, ward.records.losses());
            unsynced.next_sync += 1;
            drop(unsynced);
            let losses = ward.records.persist(losses)?.then_some(losses);
            synced.insert(ward.shard, (sync, losses));
            // On a slow disk, room must not wait for the end of the round.
            if wards.peek().is_none() || released.elapsed() >= TEND_PERIOD {
                let known = |it: &Shelved| match synced.get(&it.held.address.shard) {
                    Some(&(sync, losses)) if it.sync <= sync => match losses == Some(it.losses) {
                        true => Known::Synced,
                        false => Known::Nothing,
                    },
                    _ => Known::Unsynced,
                };
                self.release(&mut self.transit.unsynced.lock(), known);
                released = Instant::now();
            }
        }
        Ok((PAUSE_PER_SHELF * shards.len() as u32).clamp(TEND_PERIOD, LONGEST_PAUSE))
    }

    /// Lets go of the texts that their shelves have erased since the last call.
    pub(super) fn release_erased(&self) {
        let mut unsynced = self.transit.unsynced.lock();
        let erased = HashMap::from_iter(self.wards().into_iter().map(|ward| {
            let since = unsynced.erasures.entry(ward.shard).or_default();
            (ward.shard, ward.records.take_erased_since(since))
        }));
        // A late text is on its shelf a moment before it is listed here, and may have been erased then.
        self.release(&mut unsynced, |Shelved { held, .. }| {
            let erased = erased.get(&held.address.shard);
            match held.is_late || erased.is_none_or(|may_be| may_be(&held.post)) {
                true => Known::Nothing,
                false => Known::Unsynced,
            }
        });
    }

    /// Lets go of all that their shelves have synced or erased, whoever did so.
    pub(super) fn release_shelved(&self) {
        self.release(&mut self.transit.unsynced.lock(), |_| Known::Nothing);
    }

    fn release(&self, unsynced: &mut Unsynced, known: impl Fn(&Shelved) -> Known) {
        unsynced.gather(&mut self.transit.lock());
        let wards = self.wards.read().clone();
        let holding = |it: &Shelved| match known(it) {
            Known::Synced => Some(Holding::Synced),
            Known::Unsynced => Some(Holding::Unsynced),
            Known::Nothing => {
                let shelf = &wards.get(&it.held.address.shard)?.records;
                let (holding, seq) = shelf.holding_of(&it.held.post)?;
                seq.is_none_or(|seq| seq == it.seq).then_some(holding)
            }
        };
        let (mut gone, mut absent, last) = (Gone::default(), Vec::new(), Cell::new(None));
        let leaves = |it: &mut Shelved| {
            last.set(holding(it));
            last.get() != Some(Holding::Unsynced)
        };
        for shelved in unsynced.texts.extract_if(.., leaves) {
            match last.get() {
                Some(_) => gone.extend([shelved.held]),
                None => absent.push(shelved),
            }
        }
        // Only now, since a loss is counted once its texts can no longer be found.
        let mut losses = HashMap::default();
        let is_lost = |it: &Shelved| {
            let Address { shard, group, .. } = it.held.address;
            let count = || wards.get(&shard).map(|it| it.records.settled_losses());
            let need = || self.need_of(shard, (group, it.edit, it.held.post));
            *losses.entry(shard).or_insert_with(count) != Some(it.losses)
                && !matches!(need(), Some(Need::Over))
        };
        let (lost, erased): (Vec<_>, Vec<_>) = absent.into_iter().partition(is_lost);
        gone.extend(erased.into_iter().map(|it| it.held));
        let mut waiting = self.transit.lock();
        for Shelved { edit, mut held, .. } in lost {
            (held.look_at, held.was_lost) = (Instant::now() + AFTER_LOSS, true);
            // A copy that has come since may not be on the disk.
            held.came = waiting.by_edit.get(&edit).map_or(held.came, |it| it.came);
            gone.extend(waiting.by_edit.insert(edit, held));
        }
        waiting.release(gone);
    }
}
