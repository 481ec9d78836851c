//! Sorted rows of bytes that change in atomic batches, behind a small trait, so that the same
//! storage code runs on a real folder and in a simulator.

mod disk;
#[cfg(any(test, feature = "memory-disk"))]
mod memory;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

pub use self::disk::DiskTables;
#[cfg(any(test, feature = "memory-disk"))]
pub use self::memory::{Failure, MemoryTables};

/// Rows that are written and read alike share a table, and so are compacted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// The heads of shards and groups, and groups' authors, devices and tombstones.
    Groups,
    /// Pages, and the nodes of their Merkle trees.
    Pages,
    /// Verdicts.
    Verdicts,
    /// Where each block of a log lies.
    Blocks,
}

impl Table {
    /// Every table, each at the place of its own number.
    pub const ALL: [Self; 4] = [Self::Groups, Self::Pages, Self::Verdicts, Self::Blocks];
}

/// A node's tables. Keys that begin with `0xff` are the implementation's own.
pub trait Tables: Send + Sync {
    /// The tables as the last commit left them. This never waits for a commit.
    fn snapshot(&self) -> Arc<dyn Snapshot>;
    /// Makes all of `batch` durable, and then visible. After an error, all or none of it is stored.
    fn commit(&self, batch: &Batch) -> io::Result<()>;
}

/// Takes a row's key and value, and says whether to go on.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

/// The tables between two commits. Old rows are kept for as long as it is held.
pub trait Snapshot: Send + Sync {
    /// The value at `key`.
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// Visits the rows from `from` up to, but without, `to`, in order.
    fn scan(&self, table: Table, from: &[u8], to: &[u8], visit: Visit) -> io::Result<()>;
}

/// Changes to be made together. A key appears at most once.
#[derive(Debug, Default)]
pub struct Batch {
    bytes: Vec<u8>,
    /// Each change's table, and the lengths of its key and value in `bytes`.
    changes: Vec<(Table, usize, Option<usize>)>,
}

impl Batch {
    /// Stores a row.
    pub fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.changes.push((table, key.len(), Some(value.len())));
    }

    /// Removes a row.
    pub fn remove(&mut self, table: Table, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.changes.push((table, key.len(), None));
    }

    /// The changes. One with no value is a removal.
    pub fn changes(&self) -> impl ExactSizeIterator<Item = (Table, &[u8], Option<&[u8]>)> {
        let mut rest = &self.bytes[..];
        let mut take = move |length| rest.split_off(..length).expect("lengths add up");
        let changes = self.changes.iter();
        changes.map(move |&(table, key, value)| (table, take(key), value.map(&mut take)))
    }
}
