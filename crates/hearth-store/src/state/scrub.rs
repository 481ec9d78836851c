//! Reading old files slowly, so that damage is found while peers still have good copies.

use std::sync::Arc;

use super::mend::Gap;
use super::shard::Shard;
use crate::Error;

/// One pass over a shard's layers and then its log, which checks every checksum.
pub struct Scrub {
    shard: Arc<Shard>,
    /// The log's length and the last checkpoint when the pass began. It reads nothing newer.
    log_bytes: u64,
    index: u64,
    /// The layers up to this checkpoint have been read.
    passed_index: u64,
    /// The layer that is being read, or else the log, and how far.
    pub(super) place: Gap,
    is_deep: bool,
}

impl Scrub {
    /// Starts a pass.
    pub fn new(shard: Arc<Shard>) -> Self {
        let head = shard.head();
        Self {
            log_bytes: head.log.size_bytes,
            index: head.index,
            passed_index: 0,
            place: Gap {
                layer: None,
                offset: 0,
                detours: 0,
            },
            shard,
            is_deep: false,
        }
    }

    /// A deep pass reads from the device, and not what the system has cached.
    pub fn deep_if(self, is_deep: bool) -> Self {
        Self { is_deep, ..self }
    }

    /// Checks about `limit_bytes` more, and says whether there is anything left to check.
    pub fn step(&mut self, limit_bytes: usize) -> Result<bool, Error> {
        self.shard.clone().space.read(|| self.read(limit_bytes))
    }

    /// The same, on a copy in any condition. An error leaves the pass at the bad block.
    pub(super) fn read(&mut self, limit_bytes: usize) -> Result<bool, Error> {
        let space = &self.shard.space;
        let (rows, mut left_bytes) = (space.rows(), limit_bytes as u64);
        self.place.detours = space.stops.detours();
        while left_bytes > 0 && self.index > 0 {
            // A layer that was merged since the pass began was checked by that.
            let mut layers = rows.0.iter().filter(|it| it.span.index <= self.index);
            let layer = layers.find(|it| it.span.after >= self.passed_index);
            let (name, file, end) = match layer {
                Some(it) => (Some((it.span, it.extent)), &it.file, it.extent.size_bytes),
                None => (None, space.log()?, self.log_bytes),
            };
            if name != self.place.layer {
                (self.place.layer, self.place.offset) = (name, 0);
            }
            let start = self.place.offset;
            match name {
                _ if start < end => {
                    if self.is_deep {
                        file.uncache(start, left_bytes.min(end - start));
                    }
                    let mut blocks = file.sound_span(start..end, left_bytes)?;
                    if blocks.is_empty() {
                        blocks = file.read_span(start..end, 1)?;
                    }
                    left_bytes = left_bytes.saturating_sub(blocks.len() as u64);
                    self.place.offset += blocks.len() as u64;
                }
                Some((span, _)) => self.passed_index = span.index,
                None => return Ok(false),
            }
        }
        Ok(self.index > 0)
    }
}
