//! A node's spaces: which one holds each shard, and clearing away the rest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::keys::{self, NODE, SpaceNo};
use super::rows::{Head, SpaceRow};
use super::shard::Shard;
use super::space::{Commons, Space};
use crate::disk::Disk;
use crate::tables::{Batch, Table, Tables};
use crate::{Error, ShardId, codec};

/// Rows removed in one step of sweeping.
const SWEEP_ROWS: usize = 20_000;
/// Ends the name of a file that was kept for the operator.
const UNCLAIMED: &str = ".unclaimed";

/// All the state that a node keeps. One thread at a time may flush, import, retire and sweep.
pub struct Store {
    commons: Arc<Commons>,
    next_space: AtomicU32,
    /// Spaces whose rows are still to be removed, each with the table and key to go on from.
    waste: Mutex<VecDeque<(usize, keys::Key)>>,
}

impl Store {
    /// Recovers every shard as of its last flush. One that is found damaged is dropped.
    pub fn open(
        tables: Arc<dyn Tables>,
        disk: Arc<dyn Disk>,
    ) -> Result<(Self, BTreeMap<ShardId, Shard>), Error> {
        let mut spaces = Vec::new();
        let mut visit = |key: &[u8], row: &[u8]| {
            let number = key
                .last_chunk()
                .map_or(NODE, |number| SpaceNo::from_be_bytes(*number));
            spaces.push((number, codec::decode(row)));
            ControlFlow::Continue(())
        };
        let (from, to) = (keys::key(NODE, &[]), keys::key(NODE + 1, &[]));
        tables
            .snapshot()
            .scan(Table::Groups, &from, &to, &mut visit)?;

        let tables_are_new = spaces.is_empty();
        let store = Self {
            commons: Arc::new(Commons::new(tables, disk)),
            next_space: AtomicU32::new(spaces.last().map_or(NODE, |space| space.0) + 1),
            waste: Mutex::default(),
        };
        let (mut shards, mut files) = (BTreeMap::new(), BTreeSet::new());
        for (number, row) in spaces {
            let space = Space::new(number, &store.commons);
            let SpaceRow::Shard(id, head) = row.map_err(io::Error::other)? else {
                store.waste.lock().push_back((0, keys::key(number, &[])));
                continue;
            };
            match space.file.recover(head.log_bytes) {
                Ok(()) => {
                    files.insert(space.file.name().to_owned());
                    shards.insert(id, Shard::new(id, space, head));
                }
                Err(Error::Damaged(why)) => {
                    tracing::error!(shard = %id, why, "a shard is damaged, and will be rebuilt from peers");
                    store.waste(&space, Batch::default())?;
                }
                Err(error) => return Err(error),
            }
        }
        let disk = &store.commons.disk;
        for name in disk.list()? {
            if files.contains(&name) || name.ends_with(UNCLAIMED) {
                continue;
            }
            if tables_are_new {
                // The tables may have been lost, and this may be the last copy of its logs.
                disk.rename(&name, &format!("{name}{UNCLAIMED}"))?;
            } else {
                disk.remove(&name)?;
            }
        }
        Ok((store, shards))
    }

    /// A shard with no groups, in a space of its own. It is stored by its first flush.
    pub fn empty_shard(&self, id: ShardId) -> Shard {
        Shard::new(id, self.new_space(), Head::default())
    }

    /// Erases a shard's copy, durably.
    pub fn discard(&self, shard: &Shard) -> io::Result<()> {
        self.replace(shard, Batch::default())
    }

    /// Removes some rows that are no longer in use, and says whether there were any.
    pub fn sweep(&self) -> io::Result<bool> {
        let Some((table, from)) = self.waste.lock().pop_front() else {
            return Ok(false);
        };
        let number = SpaceNo::from_be_bytes(*from.first_chunk().expect("a key has its space"));
        let (mut batch, mut next) = (Batch::default(), None);
        if let Some(&swept) = Table::ALL.get(table) {
            next = Some((table + 1, keys::key(number, &[])));
            let mut visit = |key: &[u8], _: &[u8]| {
                if batch.changes().len() == SWEEP_ROWS {
                    next = Some((table, key.iter().copied().collect()));
                    return ControlFlow::Break(());
                }
                batch.remove(swept, key);
                ControlFlow::Continue(())
            };
            let rows = self.commons.tables.snapshot();
            rows.scan(swept, &from, &keys::key(number + 1, &[]), &mut visit)?;
        } else {
            batch.remove(Table::Groups, &keys::space(number));
        }
        if batch.changes().len() > 0 {
            self.commons.tables.commit(&batch)?;
        }
        self.waste.lock().extend(next);
        Ok(true)
    }

    /// Forgets what has not been used lately, if the caches are near `budget_bytes`.
    pub fn trim(&self, budget_bytes: usize, shards: impl Iterator<Item = Arc<Shard>>) {
        let young_bytes = &self.commons.young_bytes;
        if young_bytes.load(Relaxed) >= (budget_bytes / 2) as isize {
            young_bytes.store(0, Relaxed);
            young_bytes.fetch_add(shards.map(|shard| shard.age() as isize).sum(), Relaxed);
        }
    }

    pub(super) fn new_space(&self) -> Space {
        Space::new(self.next_space.fetch_add(1, Relaxed), &self.commons)
    }

    /// Stops using `old`, in one step with `batch`.
    pub(super) fn replace(&self, old: &Shard, batch: Batch) -> io::Result<()> {
        old.condemn("it is being replaced");
        self.waste(&old.space, batch)
    }

    /// Gives up a space, in one step with `batch`.
    pub(super) fn waste(&self, space: &Space, mut batch: Batch) -> io::Result<()> {
        let row = codec::encode(&SpaceRow::Waste);
        batch.put(Table::Groups, &keys::space(space.number), &row);
        self.commons.tables.commit(&batch)?;
        self.waste
            .lock()
            .push_back((0, keys::key(space.number, &[])));
        space.file.remove()
    }
}
