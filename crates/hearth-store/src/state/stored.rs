//! Reading one group as a flush left it.

use std::borrow::Cow;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use hearth_core::page::{PAGE_ROWS, Wrapper};
use hearth_core::proof::state::{Nodes, Place};
use hearth_core::rules::{Barred, Decided, Tombstone};
use hearth_core::{Did, EditId, Hash, Page, PageKey, Seq};

use super::keys::{GroupKeys, GroupNo};
use super::rows::AuthorRow;
use super::space::Space;
use super::verdicts;
use crate::Error;
use crate::codec::{self, Put, Take};
use crate::log::block::Block;
use crate::tables::{Snapshot, Table};

/// Begins the row of a full timeline page. No encoded page begins with it.
const BY_NUMBER: u8 = 0xff;
const GAP: Error = Error::Damaged("the log has a gap");

/// One group in one snapshot of the tables.
pub(super) struct Stored<'a> {
    pub(super) space: &'a Space,
    pub(super) rows: Arc<dyn Snapshot>,
    pub(super) keys: GroupKeys,
}

/// A page's row. A full timeline page never changes and only repeats the log, so its row is just
/// its entries' numbers. Any other's is its encoding.
pub(super) fn page_row<'a>(page: &Page, encoded: &'a [u8]) -> Cow<'a, [u8]> {
    match page {
        Page::Timeline(wrappers) if wrappers.len() == PAGE_ROWS as usize => {
            let (mut row, mut previous) = (vec![BY_NUMBER], 0);
            for wrapper in wrappers {
                row.put_number(wrapper.seq - std::mem::replace(&mut previous, wrapper.seq));
            }
            row.into()
        }
        _ => encoded.into(),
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

    pub(super) fn decided(&self, id: &EditId) -> Result<Option<Decided>, Error> {
        verdicts::find(&*self.rows, self.keys, id)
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
        match self
            .rows
            .get(Table::Pages, &self.keys.page(key))?
            .as_deref()
        {
            Some([BY_NUMBER, numbers @ ..]) => self.full_timeline(key, numbers),
            Some(encoded) => Ok(Arc::new(Page::decode(key, encoded)?)),
            None => Ok(Arc::new(Page::empty(key))),
        }
    }

    /// A page's encoding, unless it is untouched.
    pub(super) fn encoded_page(&self, key: PageKey) -> Result<Option<Vec<u8>>, Error> {
        let row = self.rows.get(Table::Pages, &self.keys.page(key))?;
        match row.as_deref() {
            Some([BY_NUMBER, numbers @ ..]) => Ok(Some(self.full_timeline(key, numbers)?.encode())),
            _ => Ok(row),
        }
    }

    fn full_timeline(&self, key: PageKey, numbers: &[u8]) -> Result<Arc<Page>, Error> {
        let cache = &self.space.commons.full_timelines;
        if let Some(page) = cache.get(&(self.keys, key)) {
            return Ok(page);
        }
        let (mut numbers, mut seqs) = (Take(numbers), Vec::new());
        while !numbers.is_empty() {
            seqs.push(seqs.last().unwrap_or(&0) + numbers.number::<Seq>()?);
        }
        let mut page = Page::Timeline(Vec::<Wrapper>::with_capacity(seqs.len()));
        let mut seqs = seqs.into_iter().peekable();
        while let Some(&next) = seqs.peek() {
            let wanted = |seq| seqs.next_if_eq(&seq).is_some();
            let block = self.blocks(next..next + 1, 1)?.pop().ok_or(GAP)?;
            block.entries(self, wanted, |entry| page.apply(key, &entry))?;
            if seqs.peek() == Some(&next) {
                return Err(GAP);
            }
        }
        let page = Arc::new(page);
        cache.insert((self.keys, key), page.clone());
        Ok(page)
    }

    /// The blocks that hold `seqs`, which are flushed: all, or enough to pass `limit_bytes`.
    pub(super) fn blocks(&self, seqs: Range<Seq>, limit_bytes: u64) -> Result<Vec<Block>, Error> {
        let (mut places, mut size_bytes) = (Vec::new(), 0);
        let mut visit = |key: &[u8], row: &[u8]| {
            let last = key.last_chunk().map_or(0, |last| Seq::from_be_bytes(*last));
            let (start, length): (u64, u64) = codec::decode(row).unwrap_or_default();
            places.push((last, start..start + length));
            size_bytes += length;
            if last + 1 >= seqs.end || size_bytes >= limit_bytes {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        };
        let (from, to) = (self.keys.block(seqs.start), self.keys.end());
        self.rows.scan(Table::Blocks, &from, &to, &mut visit)?;
        let mut covered = seqs.start - 1;
        let mut blocks = Vec::with_capacity(places.len());
        for (last, place) in places {
            let bytes = self.space.file.read(place)?;
            let block = Block { last, bytes };
            if block.after()? > std::mem::replace(&mut covered, last) {
                return Err(GAP);
            }
            blocks.push(block);
        }
        if covered + 1 < seqs.end && size_bytes < limit_bytes {
            return Err(GAP);
        }
        Ok(blocks)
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
