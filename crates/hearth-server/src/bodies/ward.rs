//! One shard's [`Marks`], shared between threads and kept in a file.
//!
//! Safety: the file never claims more than the disk holds. The marks are copied first, then the
//! shelves are synced, and only then is the copy stored, with the lengths of the shelves' files. It
//! counts at a start only if those files are still as long. An older copy is as good, since all
//! after it is swept again. With none, everything is, so a file that cannot be written costs only time.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hearth_core::GroupId;
use hearth_replica::ShardId;
use hearth_store::bodies::{Extent, Shelf};
use hearth_store::disk::Disk;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::Bodies;
use super::marks::{GroupMark, Marks};
use super::mend::Mended;
use super::pins::Pins;

/// How often the marks are stored, if the disk is quick enough. A start sweeps the entries of this long again.
const STORE_PERIOD: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(1);
const EARLIER_NOTES: [&str; 4] = ["filled", "handed-on", "unsifted", "doubts"];

/// All that a node has of one shard's bodies.
pub(super) struct Ward {
    pub(super) shard: ShardId,
    pub(super) records: Arc<Shelf>,
    pub(super) parts: Arc<Shelf>,
    /// The lock is held while a body is put on a shelf or erased from it.
    pub(super) marks: Mutex<Marks>,
    /// How the last round of mending ended, if it was whole.
    pub(super) mended: Mutex<Option<Mended>>,
    /// When the last round of mending that has ended was begun.
    pub(super) tried: watch::Sender<Instant>,
    /// The last sync of each shelf that has succeeded.
    synced: [Arc<Mutex<Option<Synced>>>; 2],
    pub(super) to_sweep: Notify,
    pub(super) to_mend: Notify,
    /// Told when the marks have something that no sweep could find again.
    pub(super) to_store: Notify,
    /// One for each shelf and one for the file, so that a hung disk ties up only a thread for each.
    turns: [Arc<tokio::sync::Mutex<()>>; 3],
    disk: Arc<dyn Disk>,
    /// What the file holds. The lock is held while that changes.
    stored: Mutex<Option<Stored>>,
    /// Whether that is void, and has yet to be removed.
    pub(super) is_file_void: AtomicBool,
}

/// A sync that has succeeded.
#[derive(Clone, Copy)]
struct Synced {
    began: Instant,
    /// The shelf's count of losses, both before and after.
    losses: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Stored {
    groups: BTreeMap<GroupId, GroupMark>,
    is_filled: bool,
    extents: [Extent; 2],
    /// Absent up to format 6.
    placed_at: Option<u64>,
    /// Absent up to format 7.
    pins: Pins,
}

impl Ward {
    /// That of a shard which has no files. This touches no disk.
    pub(super) fn new(
        disk: Arc<dyn Disk>,
        shard: ShardId,
        [records, parts]: [Arc<Shelf>; 2],
    ) -> Self {
        Self {
            shard,
            records,
            parts,
            marks: Mutex::default(),
            mended: Mutex::default(),
            tried: watch::Sender::new(Instant::now()),
            synced: Default::default(),
            to_sweep: Notify::new(),
            to_mend: Notify::new(),
            to_store: Notify::new(),
            turns: Default::default(),
            disk,
            stored: Mutex::default(),
            is_file_void: false.into(),
        }
    }

    /// Nothing may have been written to the shelves since they were opened.
    pub(super) fn open(disk: Arc<dyn Disk>, shard: ShardId, shelves: [Arc<Shelf>; 2]) -> Self {
        let is_whole = |it: &Stored| shelves.iter().zip(&it.extents).all(|(a, b)| a.covers(b));
        let stored = read(&*disk, &file_name(shard)).filter(is_whole);
        let mut marks = Marks::default();
        match stored.clone() {
            Some(it) => {
                (marks.placed_at, marks.pins) = (it.placed_at, it.pins);
                (marks.groups, marks.is_filled, marks.is_sifted) = (it.groups, it.is_filled, true)
            }
            None => {
                // The files may grow as long again.
                remove(&*disk, shard).ok();
                marks.is_filled = take_earlier_notes(&*disk, shard);
            }
        }
        marks.ask_again(None);
        (marks.groups.values_mut()).for_each(|it| it.inherited = it.seq);
        Self {
            marks: Mutex::new(marks),
            stored: Mutex::new(stored),
            ..Self::new(disk, shard, shelves)
        }
    }

    pub(super) fn shelves(&self) -> [&Arc<Shelf>; 2] {
        [&self.records, &self.parts]
    }

    pub(super) fn losses(&self) -> [u64; 2] {
        self.shelves().map(|shelf| shelf.losses())
    }

    /// The marks, unless `round` is over.
    pub(super) fn marks_in(&self, round: u64) -> Option<MutexGuard<'_, Marks>> {
        Some(self.marks.lock()).filter(|marks| marks.round == round)
    }

    /// Forgets the marks, durably. That needs no room on the disk.
    pub(super) fn forget(&mut self) -> io::Result<()> {
        self.marks.get_mut().void();
        *self.is_file_void.get_mut() = true;
        self.remove_void_file()
    }

    /// Removes the file, durably, if the marks have been [voided](super::hooks::Follower::void).
    pub(super) fn remove_void_file(&self) -> io::Result<()> {
        let mut stored = self.stored.lock();
        if self.is_file_void.swap(false, SeqCst) {
            *stored = None;
            remove(&*self.disk, self.shard)?;
        }
        Ok(())
    }

    /// Has the cache filled anew, durably, since it may be an old image that lacks texts which it helped to save.
    pub(super) fn doubt(&mut self) -> io::Result<()> {
        let marks = self.marks.get_mut();
        marks.was_filled = std::mem::take(&mut marks.is_filled);
        match (self.stored.get_mut()).take_if(|it| std::mem::take(&mut it.is_filled)) {
            Some(unfilled) => (self.write(&unfilled)).or_else(|_| remove(&*self.disk, self.shard)),
            None => Ok(()),
        }
    }

    /// Has every entry swept again, also after a restart.
    pub(super) fn seek_again(&self) -> io::Result<()> {
        let mut stored = self.stored.lock();
        let mut marks = self.marks.lock();
        marks.round += 1;
        marks.sweep_again();
        drop(marks);
        *stored = None;
        remove(&*self.disk, self.shard)
    }

    /// Syncs the shelves and stores the marks. Says whether the disk now holds all that they claim.
    fn store(&self) -> io::Result<bool> {
        let marks = self.marks.lock();
        let (round, losses, is_sifted) = (marks.round, marks.losses, marks.is_sifted);
        let draft = Stored {
            groups: marks.groups.clone(),
            is_filled: marks.is_filled,
            extents: self.shelves().map(|shelf| shelf.extent()),
            placed_at: marks.placed_at,
            pins: marks.pins.clone(),
        };
        drop(marks);
        for (shelf, losses) in self.shelves().into_iter().zip(losses) {
            shelf.secure()?;
            if !is_sifted || !shelf.is_indexed() || !shelf.persist(losses)? {
                return Ok(false);
            }
        }
        self.remove_void_file()?;
        let mut stored = self.stored.lock();
        if self.marks_in(round).is_none() {
            return Ok(false);
        }
        if stored.as_ref() != Some(&draft) && self.write(&draft).is_ok() {
            *stored = Some(draft);
        }
        Ok(true)
    }

    fn write(&self, stored: &Stored) -> io::Result<()> {
        let mut bytes = postcard::to_stdvec(stored).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let name = file_name(self.shard);
        let draft = format!("{name}.draft");
        let file = self.disk.create(&draft)?;
        file.write_at(0, &bytes).and_then(|()| file.sync())?;
        self.disk.rename(&draft, &name)?;
        self.disk.sync()
    }
}

fn file_name(shard: ShardId) -> String {
    format!("marks-{shard}")
}

/// The shards that have marks on the disk, or the notes that came before those.
pub(super) fn marked(disk: &dyn Disk) -> io::Result<Vec<ShardId>> {
    let shard = |name: String| {
        let (kind, number) = name.rsplit_once('-')?;
        (kind == "marks" || EARLIER_NOTES.contains(&kind)).then_some(ShardId(number.parse().ok()?))
    };
    Ok(disk.list()?.into_iter().filter_map(shard).collect())
}

fn read(disk: &dyn Disk, name: &str) -> Option<Stored> {
    let file = disk.open(name).ok()?;
    let mut bytes = vec![0; file.size_bytes().ok()? as usize];
    file.read_at(0, &mut bytes).ok()?;
    let (bytes, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(bytes).to_le_bytes() == *checksum).then_some(())?;
    // The zeros stand for the last fields if they are absent, and are otherwise left unread.
    postcard::from_bytes(&[bytes, &[0, 0]].concat()).ok()
}

fn remove(disk: &dyn Disk, shard: ShardId) -> io::Result<()> {
    match disk.remove(&file_name(shard)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| disk.sync()),
    }
}

/// Removes the files that stood in place of the marks up to format 5, and says whether they called the
/// cache filled. A whole sweep does all that the others asked for.
fn take_earlier_notes(disk: &dyn Disk, shard: ShardId) -> bool {
    let take = |name| disk.remove(&format!("{name}-{shard}")).is_ok();
    let [is_filled, is_handed_on, ..] = EARLIER_NOTES.map(take);
    is_filled || is_handed_on
}

impl Bodies {
    /// The shards take turns, and each then leaves the disk alone for as long as it took. A disk that does one thing
    /// at a time would otherwise have each write of the log wait behind a sync for every shard.
    pub(super) async fn keep_storing(self: Arc<Self>, ward: Arc<Ward>) {
        loop {
            let own_turn = async {
                sleep(STORE_PERIOD).await;
                self.storing.lock().await
            };
            let turn = tokio::select! {
                () = ward.to_store.notified() => None,
                turn = own_turn => Some(turn),
            };
            let began = Instant::now();
            self.store(&ward).await;
            if turn.is_some() {
                sleep(began.elapsed().min(LONGEST_REST)).await;
            }
        }
    }

    /// Syncs the records, or else the parts. Says whether that shelf's losses are still `losses`.
    /// All who wait for their turn share the next sync.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) async fn sync(&self, ward: &Ward, has_parts: bool, losses: u64) -> bool {
        let (number, asked) = (usize::from(has_parts), Instant::now());
        let (shelf, last) = (ward.shelves()[number].clone(), ward.synced[number].clone());
        let sync = move || {
            if last
                .lock()
                .is_some_and(|it| it.began > asked && it.losses == losses)
            {
                return Ok(true);
            }
            let began = Instant::now();
            let is_synced = shelf.persist(losses)?;
            *last.lock() = is_synced.then_some(Synced { began, losses });
            Ok(is_synced)
        };
        self.in_turn(&ward.turns[number], sync).await
    }

    /// See [`Ward::store`].
    pub(super) async fn store(&self, ward: &Arc<Ward>) -> bool {
        let own = ward.clone();
        self.in_turn(&ward.turns[2], move || own.store()).await
    }

    /// This takes no reader's turn: it may wait for the disk for long.
    async fn in_turn(
        &self,
        turn: &Arc<tokio::sync::Mutex<()>>,
        write: impl FnOnce() -> io::Result<bool> + Send + 'static,
    ) -> bool {
        let turn = turn.clone().lock_owned().await;
        let written = spawn_blocking(move || (write(), turn).0).await;
        let written = written.unwrap_or(Ok(false));
        written.map_err(|error| self.fail(error)) == Ok(true)
    }
}
