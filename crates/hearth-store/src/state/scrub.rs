//! Reading old files slowly, so that damage is found while peers still have good copies.

use std::sync::Arc;

use super::rows::Head;
use super::shard::Shard;
use super::transfer::Walk;
use crate::Error;

/// One pass over a shard's blocks and rows, which checks every checksum.
pub struct Scrub {
    shard: Arc<Shard>,
    head: Head,
    walk: Walk,
}

impl Scrub {
    /// Starts a pass.
    pub fn new(shard: Arc<Shard>) -> Self {
        Self {
            head: shard.head(),
            shard,
            walk: Walk::default(),
        }
    }

    /// Checks about `limit_bytes` more, and says whether there was anything left to check.
    pub fn step(&mut self, limit_bytes: usize) -> Result<bool, Error> {
        let space = &self.shard.space;
        let next = space.read(|| {
            self.walk
                .next(space, &*space.rows(), &self.head, limit_bytes)
        });
        Ok(next?.is_some())
    }
}
