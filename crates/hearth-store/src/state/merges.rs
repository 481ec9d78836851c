//! Keeping a shard's stack of layers low.

use std::sync::Arc;

use super::shard::Shard;
use crate::Error;
use crate::layers::{Layer, Merge};

/// Past this many layers, merging goes before other work.
const MANY_LAYERS: usize = 32;

/// The merges under way in one copy of a shard.
pub struct Merges {
    pub(super) shard: Arc<Shard>,
    /// Each is of layers above those of the one before, and ends first. So a long merge lets no
    /// small layers pile up.
    under_way: Vec<Merge>,
    /// The drafts that wait for a [round](super::Round::add_merges).
    pub(super) ended: Vec<Layer>,
    /// Layers up to this checkpoint could not be read, and are left alone.
    flawed_index: u64,
}

impl Shard {
    /// How many layers it has, each of which is held open.
    pub fn layer_count(&self) -> usize {
        self.space.rows().0.len()
    }
}

impl Merges {
    /// None yet.
    pub fn new(shard: Arc<Shard>) -> Self {
        Self {
            shard,
            under_way: Vec::new(),
            ended: Vec::new(),
            flawed_index: 0,
        }
    }

    /// Whether they have fallen far behind the flushes.
    pub fn are_late(&self) -> bool {
        self.shard.layer_count() > MANY_LAYERS
    }

    /// Whether any waits for a round.
    pub fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Merges about `limit_bytes` more, and says whether there was anything to do. A merge that
    /// meets damage or a full disk is given up.
    pub fn step(&mut self, limit_bytes: usize) -> Result<bool, Error> {
        let space = &self.shard.space;
        if space.check().is_err() {
            return Ok(false);
        }
        let (rows, last) = (space.rows(), self.under_way.last().map(|it| it.span));
        let spans = self.ended.iter().map(|it| it.span).chain(last);
        let taken_index = spans.fold(self.flawed_index, |most, it| most.max(it.index));
        let taken = rows.0.partition_point(|it| it.span.index <= taken_index);
        // A merge leaves at least half of the free space.
        let chosen = match Merge::choose(&rows.0[taken..], u64::MAX) {
            Some(_) => Merge::choose(&rows.0[taken..], space.commons.disk.free_bytes()? / 2),
            None => None,
        };
        let Some(span) = chosen.map(Merge::span_of).or(last) else {
            return Ok(false);
        };
        let stepped = space.read(|| {
            let mut merge = match chosen {
                Some(layers) => Merge::new(layers, space.draft(span)?)?,
                None => self.under_way.pop().expect("it has a span"),
            };
            if merge.step(limit_bytes)? {
                self.under_way.push(merge);
                return Ok(());
            }
            self.ended.push(merge.finish()?);
            Ok(())
        });
        match stepped {
            Ok(()) => return Ok(true),
            Err(Error::Damaged(_)) => self.flawed_index = self.flawed_index.max(span.index),
            Err(error) if error.is_disk_full() => {}
            Err(error) => return Err(error),
        }
        space.drop_draft(span)?;
        Ok(false)
    }
}
