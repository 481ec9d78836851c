//! Reading one group as a flush left it.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use hearth_core::page::PAGE_ROWS;
use hearth_core::proof::state::{Nodes, Place};
use hearth_core::rules::{Barred, Decided, MemoKey, Tombstone};
use hearth_core::{Blob, Did, EditId, Hash, Page, PageKey, Seq};

use super::bad_rows::since_founding;
use super::keys::{GroupKeys, GroupNo};
use super::rows::AuthorRow;
use super::space::Space;
use super::verdicts;
use crate::Error;
use crate::codec::{self, Put, Take};
use crate::layers::{Key, Recent, Rows};
use crate::log::block::Block;

/// Passing this many rows costs about as much as seeking.
const SEEK_ROWS: usize = 1000;
const GAP: Error = Error::Damaged("the log has a gap");

/// One group as of one checkpoint.
pub(super) struct Stored<'a> {
    pub(super) space: &'a Space,
    pub(super) keys: GroupKeys,
    rows: Arc<Rows>,
    recent: RefCell<Recent>,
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

/// The entries' numbers in a timeline's row.
fn timeline_seqs(row: &[u8]) -> Result<Vec<Seq>, Error> {
    let (mut numbers, mut seqs) = (Take(row), Vec::new());
    while !numbers.is_empty() {
        seqs.push(seqs.last().unwrap_or(&0) + numbers.number::<Seq>()?);
    }
    Ok(seqs)
}

/// The row that says where a block lies.
pub(super) fn block_row(place: &Range<u64>) -> (u64, u32) {
    (place.start, (place.end - place.start) as u32)
}

impl<'a> Stored<'a> {
    pub(super) fn new(space: &'a Space, rows: Arc<Rows>, group: GroupNo) -> Self {
        Self {
            space,
            keys: space.keys(group),
            rows,
            recent: RefCell::default(),
        }
    }

    pub(super) fn get(&self, key: &Key) -> Result<Option<Bytes>, Error> {
        let recent = &mut self.recent.borrow_mut();
        match self.rows.get(key, recent) {
            Err(Error::Damaged(_)) => since_founding(&self.rows, self.keys.group).get(key, recent),
            found => found,
        }
    }

    pub(super) fn author(&self, did: &Did) -> Result<AuthorRow, Error> {
        let row = self.get(&self.keys.author(did))?;
        row.map_or(Ok(AuthorRow::default()), |row| codec::decode(&row))
    }

    pub(super) fn tombstone(&self, did: &Did, barred: &Barred) -> Result<Option<Tombstone>, Error> {
        let row = self.get(&self.keys.tombstone(did, barred))?;
        row.map(|row| codec::decode(&row)).transpose()
    }

    pub(super) fn memo(&self, key: MemoKey) -> Result<Option<Blob>, Error> {
        Ok(self.get(&self.keys.memo(key))?.map(Blob))
    }

    pub(super) fn decided(&self, id: &EditId) -> Result<Option<Decided>, Error> {
        let row = self.get(&self.keys.verdict(id))?;
        row.map(|row| verdicts::take(&row)).transpose()
    }

    /// A page, which is empty if it is untouched.
    pub(super) fn page(&self, key: PageKey) -> Result<Arc<Page>, Error> {
        match (self.get(&self.keys.page(key))?, key) {
            (Some(numbers), PageKey::Timeline(..)) => self.timeline(key, &numbers),
            (Some(encoded), _) => Ok(Arc::new(Page::decode(key, &encoded)?)),
            (None, _) => Ok(Arc::new(Page::empty(key))),
        }
    }

    /// A page's encoding, unless it is untouched.
    pub(super) fn encoded_page(&self, key: PageKey) -> Result<Option<Vec<u8>>, Error> {
        match (self.get(&self.keys.page(key))?, key) {
            (Some(numbers), PageKey::Timeline(..)) => {
                Ok(Some(self.timeline(key, &numbers)?.encode()))
            }
            (row, _) => Ok(row.map(|row| row.to_vec())),
        }
    }

    fn timeline(&self, key: PageKey, numbers: &[u8]) -> Result<Arc<Page>, Error> {
        let seqs = timeline_seqs(numbers)?;
        // A timeline only grows, so its length names its version.
        let (cache, name) = (&self.space.commons.timelines, (self.keys, key, seqs.len()));
        if let Some(page) = cache.get(&name) {
            return Ok(page);
        }
        let page = Arc::new(self.read_timeline(key, seqs)?);
        cache.insert(name, page.clone());
        Ok(page)
    }

    /// A full timeline page, if that has been made lately.
    pub(super) fn cached_timeline(&self, key: PageKey) -> Option<Arc<Page>> {
        (self.space.commons.timelines).get(&(self.keys, key, PAGE_ROWS as usize))
    }

    /// Fails unless a timeline page can be made from the files, whatever the cache has.
    pub(super) fn check_timeline(&self, key: PageKey) -> Result<(), Error> {
        self.read_timeline(key, self.timeline_seqs(key)?).map(drop)
    }

    /// The numbers of a timeline page's entries.
    pub(super) fn timeline_seqs(&self, key: PageKey) -> Result<Vec<Seq>, Error> {
        timeline_seqs(&self.get(&self.keys.page(key))?.unwrap_or_default())
    }

    fn read_timeline(&self, key: PageKey, seqs: Vec<Seq>) -> Result<Page, Error> {
        let mut page = Page::Timeline(Vec::with_capacity(seqs.len() + 1));
        let mut seqs = seqs.into_iter().peekable();
        while let Some(&first) = seqs.peek() {
            let mut passed = 0;
            self.scan_blocks(first, |last, row| {
                passed += 1;
                if seqs.peek().is_some_and(|&seq| seq <= last) {
                    let wanted = |seq| seqs.next_if_eq(&seq).is_some();
                    let block = self.block(last, row)?;
                    block.entries(self, wanted, |entry| page.apply(key, &entry))?;
                    passed = 0;
                }
                match seqs.peek() {
                    Some(&seq) if seq <= last => Err(GAP),
                    next => Ok(next.is_none() || passed == SEEK_ROWS),
                }
            })?;
        }
        Ok(page)
    }

    /// When the entry `last`, which ends the log, was admitted.
    pub(super) fn last_time_ms(&self, last: Seq) -> Result<u64, Error> {
        let blocks = self.blocks(last..last + 1, 0)?;
        blocks.last().ok_or(GAP)?.last_time_ms()
    }

    /// The blocks that hold `seqs`, which are flushed: all, or enough to pass `limit_bytes`.
    pub(super) fn blocks(&self, seqs: Range<Seq>, limit_bytes: usize) -> Result<Vec<Block>, Error> {
        let (mut blocks, mut covered, mut size_bytes) = (Vec::new(), seqs.start - 1, 0);
        self.scan_blocks(seqs.start, |last, row| {
            let block = self.block(last, row)?;
            if block.after()? > std::mem::replace(&mut covered, last) {
                return Err(GAP);
            }
            size_bytes += block.bytes.len();
            blocks.push(block);
            Ok(covered + 1 >= seqs.end || size_bytes >= limit_bytes)
        })?;
        Ok(blocks)
    }

    /// Gives `is_enough` the last number and the row of each block, from the one that holds
    /// `first`. It must have had enough by the end of the log.
    fn scan_blocks(
        &self,
        first: Seq,
        mut is_enough: impl FnMut(Seq, &[u8]) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let (from, to) = (self.keys.block(first), self.keys.block(Seq::MAX));
        let mut ended = Err(GAP);
        since_founding(&self.rows, self.keys.group).scan_appended(&from, &to, |key, row| {
            if !is_enough(Seq::from_be_bytes(*key.last_chunk().ok_or(GAP)?), row)? {
                return Ok(ControlFlow::Continue(()));
            }
            ended = Ok(());
            Ok(ControlFlow::Break(()))
        })?;
        ended
    }

    /// The block that a row points at.
    fn block(&self, last: Seq, row: &[u8]) -> Result<Block, Error> {
        let (start, length): (u64, u32) = codec::decode(row)?;
        let place = start..start.saturating_add(length.into());
        let bytes = self.space.log()?.read(place)?;
        Ok(Block { last, bytes })
    }
}

impl Nodes for Stored<'_> {
    type Error = Error;

    fn node(&mut self, place: Place, _: &Hash) -> Result<Cow<'_, [u8]>, Error> {
        let row = self.get(&self.keys.node(place))?;
        let row = row.ok_or(Error::Damaged("a node of the state's tree is missing"))?;
        Ok(row.to_vec().into())
    }
}
