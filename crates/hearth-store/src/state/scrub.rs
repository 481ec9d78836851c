//! Reading old files slowly, so that damage is found while peers still have good copies.

use std::sync::Arc;

use super::shard::Shard;
use crate::Error;
use crate::layers::Span;

/// One pass over a shard's layers and then its log, which checks every checksum.
pub struct Scrub {
    shard: Arc<Shard>,
    /// The log's length and the last checkpoint when the pass began. It reads nothing newer.
    log_bytes: u64,
    index: u64,
    /// The layers up to this checkpoint have been read.
    passed_index: u64,
    /// The layer that is being read, or else the log, and how far.
    place: (Option<Span>, u64),
}

impl Scrub {
    /// Starts a pass.
    pub fn new(shard: Arc<Shard>) -> Self {
        let head = shard.head();
        Self {
            shard,
            log_bytes: head.log.size_bytes,
            index: head.index,
            passed_index: 0,
            place: (None, 0),
        }
    }

    /// Checks about `limit_bytes` more, and says whether there is anything left to check.
    pub fn step(&mut self, limit_bytes: usize) -> Result<bool, Error> {
        let space = &self.shard.space;
        space.read(|| {
            let (rows, mut left_bytes) = (space.rows(), limit_bytes as u64);
            while left_bytes > 0 && self.index > 0 {
                // A layer that was merged since the pass began was checked by that.
                let mut layers = rows.0.iter().filter(|it| it.span.index <= self.index);
                let layer = layers.find(|it| it.span.after >= self.passed_index);
                let (span, file, end) = match layer {
                    Some(layer) => (Some(layer.span), &layer.file, layer.extent.size_bytes),
                    None => (None, space.log()?, self.log_bytes),
                };
                let start = if span == self.place.0 {
                    self.place.1
                } else {
                    0
                };
                match span {
                    _ if start < end => {
                        let read_bytes = file.read_span(start..end, left_bytes)?.len() as u64;
                        left_bytes = left_bytes.saturating_sub(read_bytes);
                        self.place = (span, start + read_bytes);
                    }
                    Some(span) => self.passed_index = span.index,
                    None => return Ok(false),
                }
            }
            Ok(self.index > 0)
        })
    }
}
