//! What the frames add up to: the newest values, and where each live item lies.
//!
//! Writing and recovery both go through [`Contents::apply`], so they cannot disagree.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::Stub;
use super::frame::{Frame, Stored};
use crate::ShardId;

#[derive(Default)]
pub(super) struct Contents {
    pub(super) values: BTreeMap<u32, Bytes>,
    pub(super) logs: BTreeMap<ShardId, Places>,
    /// The last answer of [`Self::last_indexes_in`] and its segment, until an item is dropped.
    oldest: Option<(u64, Vec<(ShardId, u64)>)>,
}

/// Where one shard's items lie. Later items never lie in earlier segments.
#[derive(Default)]
pub(super) struct Places {
    pub(super) first_index: u64,
    pub(super) places: VecDeque<Place>,
}

#[derive(Clone, Copy)]
pub(super) struct Place {
    pub(super) stub: Stub,
    pub(super) segment: u64,
    pub(super) offset: u32,
    /// Of the content alone, so that an item can be checked without reading its frame.
    pub(super) crc: u32,
}

impl Contents {
    /// Applies the frame that lies at `offset` in `segment`. Gives `None` if it is malformed.
    pub(super) fn apply(&mut self, frame: Frame<'_>, segment: u64, offset: u64) -> Option<()> {
        frame.walk(|change| match change {
            Stored::Put(key, []) => drop(self.values.remove(&key)),
            Stored::Put(key, value) => drop(self.values.insert(key, Bytes::copy_from_slice(value))),
            Stored::Append(shard, index) => {
                let log = self.logs.entry(shard).or_default();
                if index != log.first_index + log.places.len() as u64 {
                    log.cut_from(index);
                    self.oldest = None;
                }
            }
            Stored::Item(shard, stub, data, offset_in_frame) => {
                let place = Place {
                    stub,
                    segment,
                    offset: (offset + offset_in_frame as u64) as u32,
                    crc: crc32fast::hash(data),
                };
                self.logs.entry(shard).or_default().places.push_back(place);
            }
            Stored::Compact(shard, index) => {
                self.logs.entry(shard).or_default().compact(index);
                self.oldest = None;
            }
        })
    }

    /// Each shard's last index in `segment`, which must be the oldest of several.
    pub(super) fn last_indexes_in(&mut self, segment: u64) -> Vec<(ShardId, u64)> {
        let last_index = |(shard, log): (&ShardId, &Places)| {
            let count = log.places.partition_point(|place| place.segment <= segment);
            (count > 0).then(|| (*shard, log.first_index + count as u64 - 1))
        };
        self.oldest.take_if(|it| it.0 != segment);
        let search = || (segment, self.logs.iter().filter_map(last_index).collect());
        self.oldest.get_or_insert_with(search).1.clone()
    }
}

impl Places {
    fn cut_from(&mut self, index: u64) {
        match index.checked_sub(self.first_index) {
            Some(kept) if kept <= self.places.len() as u64 => self.places.truncate(kept as usize),
            // The items between were in a reclaimed segment, or a snapshot stands for them.
            _ => {
                self.places.clear();
                self.first_index = index;
            }
        }
    }

    fn compact(&mut self, through: u64) {
        let count = through.saturating_add(1).saturating_sub(self.first_index);
        let count = count.min(self.places.len() as u64);
        self.places.drain(..count as usize);
        self.first_index += count;
        if self.places.len() < self.places.capacity() / 4 {
            self.places.shrink_to(self.places.len() * 2);
        }
    }
}
