//! Finding damage while the other replicas are sound, and while the index still says where each record is.

use std::io;
use std::sync::Arc;

use super::{Shelf, key};
use crate::bodies::reading::readable_start;
use crate::bodies::segment::{self, Record};
use crate::disk::File;

impl Shelf {
    /// Checks the first file from number `from` on, and gives its number and length. If it is damaged, its
    /// sound bodies move to another, and the rest count as a [loss](super::ShelfMemory::losses).
    pub(in crate::bodies) fn scrub(&self, from: u32) -> io::Result<Option<(u32, usize)>> {
        let next = (self.state.lock().segments.range(from..).next())
            .map(|(number, it)| (*number, it.written));
        let next = next.filter(|_| self.is_indexed());
        if let Some((number, _)) = next
            && self.seems_damaged(number)
            && self.is_damaged(number)
        {
            tracing::error!(
                number,
                "a file of bodies is damaged; copying what is lost from other nodes"
            );
            self.compact(number, None)?;
        }
        Ok(next)
    }

    /// Moves the bodies out of the files that are known to be unfit.
    pub(in crate::bodies) fn replace_unfit(&self) -> io::Result<()> {
        self.note_deleted();
        let unfit = self.state.lock().unfit.clone();
        for number in unfit {
            while self.read_newest_unread(&mut self.files.lock())? {}
            if self.compact(number, None)? {
                self.state.lock().unfit.remove(&number);
            }
        }
        Ok(())
    }

    /// A file that was deleted is unfit, but can be read for as long as it is open.
    fn note_deleted(&self) {
        let _files = self.files.lock();
        let mut numbers = self.numbers_of(|it| it.file.is_some());
        numbers.extend(self.state.lock().opened.keys());
        if numbers.is_empty() {
            return;
        }
        let names = match self.disk.list() {
            Ok(names) => names,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(_) => return,
        };
        numbers.retain(|it| names.binary_search(&it.to_string()).is_err());
        for number in numbers {
            tracing::error!(
                number,
                "a file of bodies was deleted; writing its bodies again"
            );
            self.state.lock().unfit.insert(number);
        }
    }

    /// An erasure that is under way looks like damage, so this looks while there is none.
    fn is_damaged(&self, number: u32) -> bool {
        let _files = self.files.lock();
        self.seems_damaged(number)
    }

    fn seems_damaged(&self, number: u32) -> bool {
        self.written(number).is_some_and(|(file, written)| {
            let contents = segment::walk(number, &readable_start(&*self.disk, &*file, written));
            contents.sound < written || !contents.torn.is_empty()
        })
    }

    /// A file, with the length of its records.
    pub(super) fn written(&self, number: u32) -> Option<(Arc<dyn File>, usize)> {
        let state = self.state.lock();
        let segment = state.segments.get(&number)?;
        Some((segment.file.clone()?, segment.written))
    }

    /// The sound records in the `bytes` of a damaged file, by the index.
    pub(super) fn salvage(&self, number: u32, bytes: &[u8]) -> Vec<Record> {
        let mut records = Vec::new();
        self.for_each_row(|own, row| {
            if row.place.segment() == number {
                let record = segment::read_placed(bytes, row.place);
                records.extend(record.filter(|it| key(&it.post) == own));
            }
        });
        records.sort_by_key(|it| it.place.offset());
        records
    }
}
