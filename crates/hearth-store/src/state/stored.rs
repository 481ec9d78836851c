//! Reading one group as a flush left it.

use std::borrow::Cow;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use hearth_core::proof::state::{Nodes, Place};
use hearth_core::rules::{Barred, Tombstone};
use hearth_core::{Did, Hash, Page, PageKey, Seq};

use super::keys::{GroupKeys, GroupNo, Key};
use super::rows::AuthorRow;
use super::space::Space;

use crate::Error;
use crate::codec::{self, Put, Take};
use crate::log::block::Block;
use crate::tables::{Snapshot, Table};

/// Passing this many rows costs about as much as seeking.
const SEEK_ROWS: usize = 16;
const GAP: Error = Error::Damaged("the log has a gap");

/// One group in one snapshot of the tables.
pub(super) struct Stored<'a> {
    pub(super) space: &'a Space,
    pub(super) rows: Arc<dyn Snapshot>,
    pub(super) keys: GroupKeys,
}

/// Turns a page's encoding into its row. A timeline only repeats the log, so its row is just its
/// entries' numbers.
pub(super) fn page_row(page: &Page, bytes: &mut Vec<u8>) {
    if let Page::Timeline(wrappers) = page {
        bytes.clear();
        let mut previous = 0;
        for wrapper in wrappers {
            bytes.put_number(wrapper.seq - std::mem::replace(&mut previous, wrapper.seq));
        }
    }
}

/// The row that says where a block lies.
pub(super) fn block_row(place: &Range<u64>) -> Vec<u8> {
    codec::encode(&(place.start, place.end - place.start))
}

impl<'a> Stored<'a> {
    pub(super) fn new(space: &'a Space, rows: Arc<dyn Snapshot>, group: GroupNo) -> Self {
        let keys = space.keys(group);
        Self { space, rows, keys }
    }

    pub(super) fn author(&self, did: &Did) -> Result<AuthorRow, Error> {
        let row = self.rows.get(Table::Groups, &self.keys.author(did))?;
        row.map_or(Ok(AuthorRow::default()), |row| codec::decode(&row))
    }

    pub(super) fn tombstone(&self, did: &Did, barred: &Barred) -> Result<Option<Tombstone>, Error> {
        let row = self
            .rows
            .get(Table::Groups, &self.keys.tombstone(did, barred))?;
        row.map(|row| codec::decode(&row)).transpose()
    }

    /// A page, which is empty if it is untouched.
    pub(super) fn page(&self, key: PageKey) -> Result<Arc<Page>, Error> {
        match (self.rows.get(Table::Pages, &self.keys.page(key))?, key) {
            (Some(numbers), PageKey::Timeline(..)) => self.timeline(key, &numbers),
            (Some(encoded), _) => Ok(Arc::new(Page::decode(key, &encoded)?)),
            (None, _) => Ok(Arc::new(Page::empty(key))),
        }
    }

    /// A page's encoding, unless it is untouched.
    pub(super) fn encoded_page(&self, key: PageKey) -> Result<Option<Vec<u8>>, Error> {
        match (self.rows.get(Table::Pages, &self.keys.page(key))?, key) {
            (Some(numbers), PageKey::Timeline(..)) => {
                Ok(Some(self.timeline(key, &numbers)?.encode()))
            }
            (row, _) => Ok(row),
        }
    }

    fn timeline(&self, key: PageKey, numbers: &[u8]) -> Result<Arc<Page>, Error> {
        let (mut numbers, mut seqs) = (Take(numbers), Vec::new());
        while !numbers.is_empty() {
            seqs.push(seqs.last().unwrap_or(&0) + numbers.number::<Seq>()?);
        }
        // A timeline only grows, so its length names its version.
        let (cache, name) = (&self.space.commons.timelines, (self.keys, key, seqs.len()));
        if let Some(page) = cache.get(&name) {
            return Ok(page);
        }
        let mut page = Page::Timeline(Vec::with_capacity(seqs.len() + 1));
        let read = |key_of_block: &[u8], row: &[u8], seqs: &[Seq]| {
            let mut seqs = seqs.iter().peekable();
            let wanted = |seq| seqs.next_if_eq(&&seq).is_some();
            let block = self.block(key_of_block, row)?;
            block.entries(self, wanted, |entry| page.apply(key, &entry))?;
            seqs.next().map_or(Ok(()), |_| Err(GAP))
        };
        if !self
            .covering(Table::Blocks, &seqs, |seq| self.keys.block(*seq), read)?
            .is_empty()
        {
            return Err(GAP);
        }
        let page = Arc::new(page);
        cache.insert(name, page.clone());
        Ok(page)
    }

    /// For a table whose rows each cover a range that ends at their key: gives `take` each row
    /// that covers any of `sorted`, with those that it covers. Returns those past the last row.
    pub(super) fn covering<'t, T>(
        &self,
        table: Table,
        mut sorted: &'t [T],
        key_of: impl Fn(&T) -> Key,
        mut take: impl FnMut(&[u8], &[u8], &[T]) -> Result<(), Error>,
    ) -> Result<&'t [T], Error> {
        while let Some(first) = sorted.first() {
            let (mut passed, mut taken) = (0, Ok(()));
            let mut visit = |key: &[u8], row: &[u8]| {
                let covered = sorted
                    .iter()
                    .take_while(|item| key_of(item)[..] <= *key)
                    .count();
                if covered == 0 {
                    passed += 1;
                } else {
                    (passed, taken) = (0, take(key, row, &sorted[..covered]));
                    sorted = &sorted[covered..];
                }
                if taken.is_err() || sorted.is_empty() || passed == SEEK_ROWS {
                    return ControlFlow::Break(());
                }
                ControlFlow::Continue(())
            };
            self.rows
                .scan(table, &key_of(first), &self.keys.end(), &mut visit)?;
            taken?;
            if passed < SEEK_ROWS {
                break;
            }
        }
        Ok(sorted)
    }

    /// The block that a row points at.
    fn block(&self, key: &[u8], row: &[u8]) -> Result<Block, Error> {
        let (start, length): (u64, u64) = codec::decode(row)?;
        Ok(Block {
            last: Seq::from_be_bytes(*key.last_chunk().ok_or(GAP)?),
            bytes: self.space.file.read(start..start + length)?,
        })
    }

    /// The blocks that hold `seqs`, which are flushed: all, or enough to pass `limit_bytes`.
    pub(super) fn blocks(&self, seqs: Range<Seq>, limit_bytes: usize) -> Result<Vec<Block>, Error> {
        let (mut blocks, mut covered, mut size_bytes) = (Vec::new(), seqs.start - 1, 0);
        let mut add = |key: &[u8], row: &[u8]| {
            let block = self.block(key, row)?;
            if block.after()? > std::mem::replace(&mut covered, block.last) {
                return Err(GAP);
            }
            size_bytes += block.bytes.len();
            blocks.push(block);
            Ok(covered + 1 >= seqs.end || size_bytes >= limit_bytes)
        };
        let mut enough = Ok(false);
        let mut visit = |key: &[u8], row: &[u8]| {
            enough = add(key, row);
            match enough {
                Ok(false) => ControlFlow::Continue(()),
                _ => ControlFlow::Break(()),
            }
        };
        let (from, to) = (self.keys.block(seqs.start), self.keys.end());
        self.rows.scan(Table::Blocks, &from, &to, &mut visit)?;
        enough?.then_some(blocks).ok_or(GAP)
    }
}

impl Nodes for Stored<'_> {
    type Error = Error;

    fn node(&mut self, place: Place, _: &Hash) -> Result<Cow<'_, [u8]>, Error> {
        let row = self.rows.get(Table::Pages, &self.keys.node(place))?;
        Ok(row
            .ok_or(Error::Damaged("a node of the state's tree is missing"))?
            .into())
    }
}
