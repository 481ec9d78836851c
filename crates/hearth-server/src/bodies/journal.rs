//! The thread that keeps a copy of each text in [`transit`](super::transit) on the disk.
//!
//! It writes whatever has come for any shard with one sync, while the edits are replicated, and then
//! tells each sending node once. A start puts all the copies into transit again.
//!
//! Safety: a copy that could not be written is tried again until it is erased. A sender is told that
//! its load is synced only when no copy that was queued before it is left unwritten.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashSet;
use hearth_client::count;
use hearth_replica::{NodeId, ShardId};
use hearth_store::bodies::{self as store, BodyCache};
use hearth_store::disk::Disk;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::ahead::{Acks, Keeping};
use super::parcels::Address;
use crate::node::{Node, Peers};
use crate::priority::Priority;

/// No more is taken while this much waits for the disk.
const QUEUED_BYTES: usize = 64 << 20;
/// The longest that an erasure waits for a sync to share, and the pause after a write has failed.
const PAUSE: Duration = Duration::from_millis(250);
const TEND_PERIOD: Duration = Duration::from_secs(1);
/// Gates send on a common tick. A journal that has written within `BUSY` waits for the rest of them, and at least `GATHER`.
const BUSY: Duration = Duration::from_millis(20);
const GATHER: Duration = Duration::from_micros(400);

/// A node's journal.
pub(super) struct Journal {
    queue: Mutex<Queue>,
    wake: Condvar,
    /// Where both are held, it is taken before `queue`.
    file: Mutex<File>,
    is_stuck: AtomicBool,
}

/// What the thread has yet to see.
#[derive(Default)]
pub(super) struct Queue {
    next_copy: u64,
    copies: Vec<(u64, Bytes)>,
    erased: Vec<u64>,
    /// Each load's sender and number, and what to say of it once all is synced.
    acks: Vec<(NodeId, u64, Keeping)>,
    size_bytes: usize,
    is_stopped: bool,
}

struct File {
    journal: store::Journal,
    /// In the order of their numbers.
    unwritten: Vec<(u64, Bytes)>,
    failed: Option<Instant>,
}

/// Dropping it ends the thread.
pub(super) struct Writer(Arc<Journal>, Option<JoinHandle<()>>);

impl Queue {
    pub(super) fn is_full(&self) -> bool {
        self.size_bytes >= QUEUED_BYTES
    }

    /// Has a parcel written, and gives the number of that copy.
    pub(super) fn add(&mut self, parcel: Bytes) -> u64 {
        self.size_bytes += parcel.len();
        self.copies.push((self.next_copy, parcel));
        self.next_copy += 1;
        self.next_copy - 1
    }
}

impl Journal {
    /// Gives the parcels of the last run too. Their copies are numbered from 0.
    pub(super) fn open(bodies: &Arc<dyn Disk>) -> io::Result<(Arc<Self>, Vec<Bytes>)> {
        let (mut journal, mut parcels) = store::Journal::open(bodies.clone())?;
        if bodies.folders()?.iter().any(|it| it == "staged") {
            take_staged(bodies, &mut journal, &mut parcels)?;
        }
        let queue = Queue {
            next_copy: parcels.len() as u64,
            ..Queue::default()
        };
        let this = Self {
            queue: Mutex::new(queue),
            wake: Condvar::new(),
            file: Mutex::new(File {
                journal,
                unwritten: Vec::new(),
                failed: None,
            }),
            is_stuck: false.into(),
        };
        Ok((Arc::new(this), parcels))
    }

    pub(super) fn start(self: &Arc<Self>, node: Arc<Node>) -> io::Result<Writer> {
        let (this, builder) = (self.clone(), thread::Builder::new().name("journal".into()));
        let thread = builder.spawn(move || this.keep_writing(&node))?;
        Ok(Writer(self.clone(), Some(thread)))
    }

    pub(super) fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock()
    }

    /// Has `to` told of its load once all that is queued is on the disk. Says whether it will be.
    pub(super) fn ack(&self, to: NodeId, load: u64, keeping: Keeping) -> bool {
        let mut queue = self.queue();
        let has_room = !queue.is_full();
        if has_room {
            queue.size_bytes += size_of::<(NodeId, u64, Keeping)>();
            queue.acks.push((to, load, keeping));
            self.wake.notify_one();
        }
        has_room
    }

    /// Has some copies overwritten soon.
    pub(super) fn erase(&self, copies: impl IntoIterator<Item = u64>) {
        let mut queue = self.queue();
        queue.erased.extend(copies);
        if !queue.erased.is_empty() {
            self.wake.notify_one();
        }
    }

    /// Overwrites every erased copy, durably. Says whether it could.
    pub(super) fn settle(&self) -> bool {
        let mut file = self.file.lock();
        file.take_from(self.queue());
        let is_clear = file.journal.settle();
        self.is_stuck.store(!is_clear, Relaxed);
        is_clear
    }

    /// Whether the file may hold an erased copy, since overwriting that has failed so far.
    pub(super) fn is_stuck(&self) -> bool {
        self.is_stuck.load(Relaxed)
    }

    fn keep_writing(&self, node: &Node) {
        Priority::Relaying.take();
        let (mut acked, mut tended, mut has_more) = (Instant::now(), Instant::now(), false);
        loop {
            let mut queue = self.queue();
            if !has_more && queue.acks.is_empty() && queue.erased.is_empty() && !queue.is_stopped {
                self.wake.wait_for(&mut queue, PAUSE);
            }
            if queue.is_stopped {
                return;
            }
            let gathers = !queue.acks.is_empty() && acked.elapsed() < BUSY;
            drop(queue);
            if gathers {
                thread::sleep(
                    node.pressure
                        .wait_for_gates()
                        .map_or(GATHER, |it| it.max(GATHER)),
                );
            }
            let (mut file, mut queue) = (self.file.lock(), self.queue());
            let acks = take(&mut queue.acks);
            file.take_from(queue);
            let is_due = !acks.is_empty() || !file.unwritten.is_empty();
            let is_synced = (is_due || file.journal.has_erased()) && file.write();
            if !acks.is_empty() {
                send(node.peers(), acks, is_synced);
                acked = Instant::now();
            }
            if tended.elapsed() >= TEND_PERIOD {
                if let Err(error) = file.journal.tend() {
                    tracing::warn!(%error, "cannot tend the journal of texts");
                }
                tended = Instant::now();
            }
            has_more = is_synced && file.journal.has_erased();
            self.is_stuck.store(file.journal.is_stuck(), Relaxed);
            MutexGuard::unlock_fair(file);
        }
    }
}

impl File {
    fn take_from(&mut self, mut queue: MutexGuard<Queue>) {
        self.unwritten.append(&mut queue.copies);
        let erased = take(&mut queue.erased);
        queue.size_bytes = 0;
        drop(queue);
        let first = self.unwritten.first().map_or(u64::MAX, |it| it.0);
        let early = HashSet::from_iter(erased.iter().filter(|it| **it >= first));
        self.unwritten.retain(|(copy, _)| !early.contains(copy));
        erased.iter().for_each(|copy| self.journal.erase(*copy));
    }

    /// Says whether every copy is now on the disk.
    fn write(&mut self) -> bool {
        if self.failed.is_none_or(|at| at.elapsed() >= PAUSE) {
            count!("journal_syncs");
            match self.journal.append(&self.unwritten) {
                Ok(()) => (self.unwritten, self.failed) = (Vec::new(), None),
                Err(error) if self.failed.replace(Instant::now()).is_none() => {
                    tracing::warn!(%error, "cannot write the journal of texts");
                }
                Err(_) => {}
            }
        }
        if self.failed.is_some() && self.journal.has_erased() {
            // Erasing needs no room.
            self.journal.settle();
        }
        self.failed.is_none()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.queue().is_stopped = true;
        self.0.wake.notify_one();
        self.1.take().map(JoinHandle::join);
    }
}

fn send(peers: &Peers, acks: Vec<(NodeId, u64, Keeping)>, is_synced: bool) {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    for (node, load, keeping) in acks {
        let keeping = if is_synced { keeping } else { Keeping::Failed };
        by_node.entry(node).or_default().push((load, keeping));
    }
    for (node, acks) in by_node {
        peers.send_soon(node, &Acks(acks)).ok();
    }
}

/// Moves into the journal the revisions' texts that a node kept in `bodies/staged` up to format 7.
fn take_staged(
    bodies: &Arc<dyn Disk>,
    journal: &mut store::Journal,
    parcels: &mut Vec<Bytes>,
) -> io::Result<()> {
    let staged = BodyCache::open(bodies.folder("staged")?, u64::MAX)?;
    let shelf = staged.shelf(ShardId(0));
    while staged.tend()? {}
    // Each had a count of its texts, which was 1, after its address.
    let convert = |old: Bytes| {
        let (_, rest) = postcard::take_from_bytes::<Address>(&old).ok()?;
        let address = old.get(..old.len() - rest.len())?;
        Some(Bytes::from([address, rest.get(1..)?].concat()))
    };
    let converted = shelf.read_all().into_iter().filter_map(convert);
    let copies = Vec::from_iter((parcels.len() as u64..).zip(converted));
    if !copies.is_empty() {
        journal.append(&copies)?;
        parcels.extend(copies.into_iter().map(|it| it.1));
    }
    staged.discard()?;
    staged.settle().map(drop)
}

#[cfg(test)]
mod tests {
    use hearth_core::{Did, EditId, GroupId, PublicKey};
    use hearth_store::bodies::Label;
    use hearth_store::disk::MemoryDisk;

    use super::super::parcels::{Kind, unpack};
    use super::*;

    #[test]
    fn the_staged_texts_of_format_7_move_into_the_journal() {
        let bodies: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        let (edit, post) = (EditId([1; _]), EditId([2; _]));
        let address = (ShardId(300), GroupId([3; _]), Did::of(&PublicKey([4; _])));
        let text = (edit, Some(post), Kind::WithParts, b"corrected".to_vec());
        let old = postcard::to_stdvec(&(address, vec![text])).unwrap();
        let staged = BodyCache::open(bodies.folder("staged").unwrap(), u64::MAX).unwrap();
        staged
            .shelf(ShardId(0))
            .store(Label::default(), &edit, &old);
        drop(staged);
        for _ in 0..2 {
            let (_, parcels) = Journal::open(&bodies).unwrap();
            assert_eq!(parcels.len(), 1);
            let (parcel, _) = unpack(&parcels[0]).next().unwrap();
            assert_eq!((parcel.address.shard, parcel.edit), (address.0, edit));
            assert_eq!((parcel.revises, parcel.kind), (Some(post), Kind::WithParts));
            assert_eq!(parcel.body, b"corrected");
            let shelf = bodies.folder("staged").unwrap().folder("0").unwrap();
            assert!(shelf.list().unwrap().is_empty());
        }
    }
}
