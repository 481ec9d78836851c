//! Indexing a file from before the start.
//!
//! Past a bad length or sector, its records are searched for. All between them is zeroed at once, since no
//! erasure could find it, and they soon move to a file that can be walked.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use super::files::bytes_to_walk;
use super::state::Segment;
use super::{BATCH, Shelf, key};
use crate::bodies::index::Row;
use crate::bodies::reading::{patiently, readable};
use crate::bodies::segment::{self, Contents, Record};
use crate::bodies::spent;
use crate::disk::File;

impl Shelf {
    /// Opens up to `count` of the files that are yet to be read.
    pub(in crate::bodies) fn open_unread(&self, count: u64) {
        let state = &mut *self.state.lock();
        for (number, _) in state.unread.iter().rev().zip(0..count) {
            let file = self.disk.open(&number.to_string());
            state.opened.extend(file.map(|it| (*number, it.into())));
        }
    }

    /// Indexes a file, and says whether all of it could be read.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(super) fn read_old(&self, number: u32) -> io::Result<bool> {
        let opened = self.state.lock().opened.remove(&number);
        let file: Arc<dyn File> = match opened {
            Some(file) => file,
            None => patiently(&*self.disk, || self.disk.open(&number.to_string()))?.into(),
        };
        let size_bytes = patiently(&*self.disk, || file.size_bytes())?;
        let (bytes, readable_bytes) = readable(&*self.disk, &*file, bytes_to_walk(size_bytes));
        let Contents {
            live,
            mut torn,
            mut sound,
        } = segment::walk(number, &bytes[..readable_bytes]);
        let is_whole = sound as u64 == size_bytes && torn.is_empty();
        let (mut end, mut strays) = (live.last().map_or(0, |it| it.body.end), Vec::new());
        if sound < bytes.len() {
            strays = segment::search(number, &bytes, end);
            match readable_bytes < bytes.len() {
                true => tracing::error!(
                    number,
                    sound,
                    "giving up a part of a file of bodies, which cannot be read"
                ),
                false => tracing::warn!(
                    number,
                    sound,
                    "giving up a torn or damaged part of a file of bodies"
                ),
            }
        }
        if !strays.is_empty() {
            // A wrong length may have led the walk across them.
            torn.retain(|it| it.offset() < end);
            for stray in &strays {
                spent::blot(&*file, end as u64..stray.place.offset() as u64);
                end = stray.body.end;
            }
            sound = end;
        }
        let segment = Segment {
            file: Some(file),
            written: sound,
            old: sound,
            ..Segment::default()
        };
        let mut state = self.state.lock();
        state.segments.insert(number, segment);
        state.erased.extend(torn);
        state.strays.extend(strays.iter().map(|it| it.place));
        state.unfit.extend(strays.first().map(|_| number));
        drop(state);
        if (sound as u64) < size_bytes {
            self.trim(number, &mut BTreeSet::new());
        }
        self.index(&live);
        self.index(&strays);
        Ok(is_whole)
    }

    /// It goes newest first, so that of two records for one post the later stays.
    fn index(&self, records: &[Record]) {
        for batch in records.rchunks(BATCH) {
            let state = &mut *self.state.lock();
            if state.is_abandoned {
                return;
            }
            for &Record {
                ref post,
                label,
                place,
                ..
            } in batch.iter().rev()
            {
                let (key, later) = (key(post), state.index.place(key(post)));
                let is_owed = state.erased_unread.get(&key) > Some(&place.segment());
                let gives_way = |it| state.strays.contains(&it) && !state.strays.contains(&place);
                if is_owed || later.is_some_and(|it| it != place && !gives_way(it)) {
                    state.erased.push(place);
                } else if later != Some(place) {
                    let row = Row {
                        place,
                        stamp: state.accounts.stamp(label),
                    };
                    match later {
                        Some(_) => state.erased.extend(state.index.set(key, Some(row))),
                        None => state.index.add(key, row),
                    }
                }
            }
        }
    }
}
