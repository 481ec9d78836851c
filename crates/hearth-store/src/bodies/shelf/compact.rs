//! Freeing a file's room: the bodies that must stay move to the newest file, and the rest go with it.
//!
//! Safety: the index points at the old record until its copy is synced, so a crash or a failed write
//! costs nothing. Meanwhile the copy is listed in `State::moving`, and is zeroed whenever the old
//! record is, or anything is lost.

use std::io;

use super::{BATCH, Shelf, key};
use crate::bodies::index::Row;
use crate::bodies::reading::readable;
use crate::bodies::segment::{self, Record, SEGMENT_BYTES};
use crate::bodies::shrink::Plan;

impl Shelf {
    /// Frees file `number`, and evicts those of its bodies that `plan` spares. Says whether it could.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(in crate::bodies) fn compact(&self, number: u32, plan: Option<&Plan>) -> io::Result<bool> {
        let _turn = self.compacting.lock();
        let mut state = self.state.lock();
        state.close(number);
        drop(state);
        self.tend()?;
        let losses = self.losses();
        let Some((file, written)) = self.written(number) else {
            return Ok(true);
        };
        let (bytes, readable_bytes) = readable(&*self.disk, &*file, written);
        let mut contents = segment::walk(number, &bytes[..readable_bytes]);
        let is_whole = contents.sound == written && contents.torn.is_empty();
        if !is_whole {
            contents.live = self.salvage(number, &bytes);
        }

        let is_copied = !self.copy(&contents.live, &bytes, plan, losses)
            || self.persist_apart_from(Some(number), losses)?;
        let files = self.files.lock();
        if is_copied && self.losses() == losses {
            self.switch_to_copies(&contents.live, plan);
            self.store_evicted();
            self.remove(number)?;
            self.state.lock().losses += u64::from(!is_whole);
        } else if plan.is_some()
            && (self.disk.free_bytes()).is_ok_and(|free| free < SEGMENT_BYTES as u64)
        {
            // The logs need the room, and there is none to move anything to.
            self.lose(number)?;
        } else {
            self.state.lock().abandon_moves();
            return Ok(false);
        }
        drop(files);
        while self.destroy_spent()? {}
        Ok(true)
    }

    /// Queues a copy of each of a file's records that must stay. Says whether there was any.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    fn copy(&self, records: &[Record], file: &[u8], plan: Option<&Plan>, losses: u64) -> bool {
        let mut has_any = false;
        for record in records {
            let (key, mut state) = (key(&record.post), self.state.lock());
            if state.losses == losses
                && state.segments.contains_key(&record.place.segment())
                && let Some(row) = state.row_of(record)
                && !plan.is_some_and(|it| it.spares(key, row))
            {
                let copy = state.append(record.label, &record.post, &file[record.body.clone()]);
                state.moving.insert(record.place, copy.place);
                has_any = true;
            }
        }
        has_any
    }

    /// Points the index at the copies, and notes the records that have none as evicted.
    fn switch_to_copies(&self, records: &[Record], plan: Option<&Plan>) {
        for batch in records.chunks(BATCH) {
            let (mut evicted, mut state) = (self.evicted.lock(), self.state.lock());
            for record in batch {
                let key = key(&record.post);
                match (state.row_of(record), state.moving.remove(&record.place)) {
                    (Some(row), Some(place)) => {
                        _ = state.index.set(key, Some(Row { place, ..row }))
                    }
                    (Some(_), None) => {
                        evicted.add(record.label, plan.is_some_and(|it| it.is_pinned(key)));
                        evicted.count += 1;
                    }
                    (None, Some(copy)) => state.zero(copy),
                    (None, None) => {}
                }
            }
        }
    }
}
