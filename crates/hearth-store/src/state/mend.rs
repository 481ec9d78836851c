//! Mending a bad block in place, from another node's copy of the same file.
//!
//! Every replica's log is the same as far as it goes, so even a laggard may have the block. A peer's
//! log may be of another history, though. Its blocks are therefore taken only up to one that this
//! copy shares, since a block's checksum covers its place, and histories never join again. A layer
//! is taken from one with the same span and checksum, or else its blocks are made again from the peer's rows.

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::scrub::Scrub;
use super::shard::Shard;
use super::space::Space;
use crate::Error;
use crate::file::{self, BlockFile, Extent, HEADER_BYTES};
use crate::layers::{LostRows, Span};

/// How much a peer gives from the start of a bad block on.
const PATCH_BYTES: u64 = 1 << 20;

/// Where a bad block starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// `None` for the log.
    pub(super) layer: Option<(Span, Extent)>,
    pub(super) offset: u64,
    /// Copies that [stopped a group](super::stopped) at different entries have logs that part and may join again.
    pub(super) detours: u64,
}

impl Gap {
    /// Whether every replica that has come so far holds the same bytes. Replicas merge their layers
    /// at different times, so another may have a layer's rows in other files.
    pub fn is_in_log(&self) -> bool {
        self.layer.is_none()
    }

    /// The file that it is in, and how much of that is real, if `shard` has it.
    fn file(&self, shard: &Shard) -> Option<(BlockFile, u64)> {
        let Some((span, extent)) = self.layer else {
            let log = shard
                .space
                .log()
                .ok()
                .filter(|_| shard.space.stops.detours() == self.detours);
            return Some((log?.clone(), shard.log_bytes()));
        };
        let rows = shard.space.rows();
        let layer = (rows.0.iter()).find(|it| (it.span, it.extent) == (span, extent))?;
        Some((layer.file.clone(), extent.size_bytes))
    }

    fn describe(&self, space: &Space) -> String {
        let name = match self.layer {
            Some((span, _)) => space.name(span, super::folder::LAYER),
            None => super::folder::log(space.shard, space.number),
        };
        format!("the block at byte {} of state/{name}", self.offset)
    }
}

impl Shard {
    /// The checked blocks that this copy has from the start of another's gap on. There may be none.
    pub fn patch_for(&self, gap: Gap) -> io::Result<Vec<u8>> {
        let Some((file, end)) = gap.file(self).filter(|(_, end)| gap.offset < *end) else {
            return Ok(Vec::new());
        };
        file.sound_span(gap.offset..end, PATCH_BYTES)
    }

    /// What this copy has of another's lost rows, in whichever layers.
    pub fn rows_for(&self, lost: &LostRows) -> Result<Vec<u8>, Error> {
        self.space.rows().offer(lost)
    }

    /// Names the blocks that the last search of all nodes did not find.
    pub fn unreadable(&self) -> Vec<String> {
        let holes = self.space.holes.lock();
        holes.iter().map(|gap| gap.describe(&self.space)).collect()
    }

    /// Has snapshots carry what is [unreadable](Self::unreadable) as it is, since no node has
    /// anything better, or ends that.
    pub fn write_off(&self, is_lost: bool) {
        *self.space.is_written_off.lock() = is_lost && !self.space.holes.lock().is_empty();
    }

    /// Whether it was [written off](Self::write_off).
    pub fn is_written_off(&self) -> bool {
        *self.space.is_written_off.lock()
    }
}

/// What a step of mending came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mending {
    /// There is more to read.
    Reading,
    /// This block is bad. [Patch](Mend::patch) it or [pass](Mend::pass) it.
    Needs(Gap),
    /// All has been read.
    Done,
}

/// One pass over a flawed copy, which stops at each bad block.
pub struct Mend {
    shard: Arc<Shard>,
    scrub: Scrub,
    has_begun: bool,
    has_patched: bool,
    /// Whether bad blocks were known to be behind the flaw. They may have become readable by themselves.
    had_bad_blocks: bool,
    holes: Vec<Gap>,
    /// The last layer whose lost rows were named.
    named: Option<Span>,
}

impl Mend {
    /// Starts a pass.
    pub fn new(shard: Arc<Shard>) -> Self {
        Self {
            scrub: Scrub::new(shard.clone()),
            shard,
            has_begun: false,
            has_patched: false,
            had_bad_blocks: false,
            holes: Vec::new(),
            named: None,
        }
    }

    /// Reads about `limit_bytes` more. A copy whose bad blocks were all patched has no flaw after
    /// the last step.
    pub fn step(&mut self, limit_bytes: usize) -> Result<Mending, Error> {
        // The pass may take long, and the next post may come at once.
        if !std::mem::replace(&mut self.has_begun, true) {
            self.had_bad_blocks =
                self.shard.has_dead_ends() || !self.shard.space.holes.lock().is_empty();
            self.shard.review_dead_ends()?;
        }
        match self.scrub.read(limit_bytes) {
            Ok(true) => return Ok(Mending::Reading),
            Ok(false) => {}
            Err(Error::Damaged(_)) => return Ok(Mending::Needs(self.scrub.place)),
            Err(error) => return Err(error),
        }
        let space = &self.shard.space;
        if self.holes.is_empty() {
            self.shard.write_off(false);
            (space.flaw.lock()).take_if(|_| self.has_patched || self.had_bad_blocks);
        }
        space.holes.lock().clone_from(&self.holes);
        if self.has_patched {
            self.shard.review_dead_ends()?;
        }
        Ok(Mending::Done)
    }

    /// Writes a peer's `blocks` over the gap, if they are this copy's, and says whether it is whole
    /// then. Those bytes were bad already, so a failure loses nothing.
    pub fn patch(&mut self, gap: Gap, blocks: &[u8]) -> bool {
        let place = gap.describe(&self.shard.space);
        let mended = self.try_patch(gap, blocks).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot mend {place}");
            false
        });
        if mended {
            tracing::warn!("mended {place} from another node");
        }
        self.has_patched |= mended;
        mended
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    fn try_patch(&self, gap: Gap, blocks: &[u8]) -> Result<bool, Error> {
        let Some((file, end)) = gap.file(&self.shard) else {
            return Ok(false);
        };
        let mine = file.read_as_it_is(gap.offset..end.min(gap.offset + blocks.len() as u64))?;
        let mut size_bytes = 0;
        loop {
            let at = gap.offset + size_bytes as u64;
            let theirs = &blocks[size_bytes..mine.len()];
            let Ok(Some(length)) = file::checked_length(at, theirs) else {
                return Ok(false);
            };
            let (mine, theirs) = (&mine[size_bytes..][..length], &theirs[..length]);
            size_bytes += length;
            let is_shared = mine[..HEADER_BYTES] == theirs[..HEADER_BYTES]
                || mine[HEADER_BYTES..] == theirs[HEADER_BYTES..];
            if is_shared || gap.layer.is_some() {
                break;
            }
        }
        file.overwrite(gap.offset, &blocks[..size_bytes])?;
        Ok(!file.sound_span(gap.offset..end, 1)?.is_empty())
    }

    /// The rows to ask for if no peer has the very layer that `gap` is in. A pass names each layer's only once.
    pub fn lost_rows(&mut self, gap: Gap) -> Result<Option<LostRows>, Error> {
        let (span, rows) = (gap.layer.map(|it| it.0), self.shard.space.rows());
        let is_new = std::mem::replace(&mut self.named, span) != span;
        let layer = rows.0.iter().find(|it| is_new && Some(it.span) == span);
        layer.map(|it| it.lost_rows()).transpose()
    }

    /// Writes the blocks that a peer's `rows` make whole, and says whether there were any.
    pub fn rebuild(&mut self, lost: &LostRows, rows: &[u8]) -> Result<bool, Error> {
        let own = self.shard.space.rows();
        let Some(layer) = own.0.iter().find(|it| it.span == lost.span) else {
            return Ok(false);
        };
        let blocks = own.rebuild(layer, lost, rows)?;
        for (start, block) in &blocks {
            layer.file.overwrite(*start, block)?;
            let name = self.shard.space.name(layer.span, super::folder::LAYER);
            tracing::warn!(
                "mended the block at byte {start} of state/{name} from another node's rows"
            );
            self.has_patched = true;
        }
        Ok(!blocks.is_empty())
    }

    /// Goes on after a gap that could not be patched.
    pub fn pass(&mut self, gap: Gap) -> Result<(), Error> {
        if let Some((file, end)) = gap.file(&self.shard) {
            self.scrub.place.offset = file.next_block(gap.offset..end)?;
            self.holes.push(gap);
        }
        Ok(())
    }
}
