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

/// Each shelf's sync in one round: its number, and the shelf's count of losses if it succeeded with no new one.
type Syncs = HashMap<ShardId, (u64, Option<u64>)>;

/// What is known of a text without looking it up.
#[derive(PartialEq)]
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

    fn known_from(&self, syncs: &Syncs) -> Known {
        match syncs.get(&self.held.address.shard) {
            Some(&(sync, losses)) if self.sync <= sync => match losses == Some(self.losses) {
                true => Known::Synced,
                false => Known::Nothing,
            },
            _ => Known::Unsynced,
        }
    }
}

impl Unsynced {
    pub(super) fn gather(&mut self, waiting: &mut Waiting) {
        let sync = self.next_sync;
        (self.texts).extend(waiting.shelved.drain(..).map(|it| Shelved { sync, ..it }));
    }

    /// Numbers a sync that is about to begin.
    fn begin_sync(&mut self, waiting: &mut Waiting) -> u64 {
        self.gather(waiting);
        self.next_sync += 1;
        self.next_sync - 1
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
        let (mut synced, mut released) = (Syncs::default(), Instant::now());
        let mut wards = self.wards().into_iter().peekable();
        while let Some(ward) = wards.next() {
            let sync = (self.transit.unsynced.lock()).begin_sync(&mut self.transit.lock());
            let losses = ward.records.losses();
            let losses = ward.records.persist(losses)?.then_some(losses);
            synced.insert(ward.shard, (sync, losses));
            // On a slow disk, room must not wait for the end of the round.
            if wards.peek().is_none() || released.elapsed() >= TEND_PERIOD {
                let known = |it: &Shelved| it.known_from(&synced);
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
            let shard = it.held.address.shard;
            let count = || wards.get(&shard).map(|it| it.records.settled_losses());
            let need = || self.need_of(shard, (it.edit, it.held.owned_post()));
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hearth_core::{Did, GroupId, PublicKey};
    use hearth_store::disk::{Disk, MemoryDisk};

    use super::super::journal::Journal;
    use super::super::parcels::{Address, Kind, Load, Parcel};
    use super::super::transit::Transit;
    use super::*;

    #[test]
    fn a_sync_covers_only_what_its_own_shelf_had_before_it_began_and_has_not_lost() {
        let parcel = |(edit, shard)| {
            let mut load = Load::default();
            load.add(&Parcel {
                address: Address {
                    shard: ShardId(shard),
                    group: GroupId([0; _]),
                    owner: Did::of(&PublicKey([0; _])),
                },
                edit: EditId([edit; _]),
                revises: None,
                kind: Kind::Plain,
                body: b"text",
            });
            load.parcels.into()
        };
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        let parcels = [(0, 0), (1, 1), (2, 0), (3, 1), (4, 1)].map(parcel);
        let transit = Transit::new(Journal::open(&disk).unwrap().0, &parcels);
        let (mut unsynced, mut syncs) = (Unsynced::default(), Syncs::default());
        let shelve = |edit, losses| {
            let shelved = (transit.lock()).shelve((EditId([edit; _]), 1), losses, |_| true);
            assert!(shelved.is_some());
        };
        let known = |unsynced: &mut Unsynced, syncs: &Syncs| {
            unsynced.gather(&mut transit.lock());
            Vec::from_iter(unsynced.texts.iter().map(|it| it.known_from(syncs)))
        };
        let [yes, no, unknown] = [&Known::Synced, &Known::Unsynced, &Known::Nothing];
        shelve(0, 0);
        shelve(1, 0);
        let first = unsynced.begin_sync(&mut transit.lock());
        shelve(2, 0);
        shelve(3, 1);
        syncs.insert(ShardId(0), (first, Some(0)));
        assert!(known(&mut unsynced, &syncs).iter().eq([yes, no, no, no]));
        let second = unsynced.begin_sync(&mut transit.lock());
        shelve(4, 1);
        for (losses, fourth) in [(Some(1), yes), (None, unknown)] {
            syncs.insert(ShardId(1), (second, losses));
            let expected = [yes, unknown, no, fourth, no];
            assert!(known(&mut unsynced, &syncs).iter().eq(expected));
        }
    }
}
