//! Files that are deleted while they are open. Reads go on, so nothing else would show the loss before
//! the next start.

use std::io;

use super::{Shard, Store};
use crate::Error;

impl Store {
    /// The names of all shards' files, sorted.
    pub fn file_names(&self) -> io::Result<Vec<String>> {
        self.commons.disk.list()
    }
}

impl Shard {
    /// Writes each of its files again that is not among `names`, and says whether there was one. The copy
    /// must then be [reopened](Store::reopen). No flush or merge may be running.
    pub fn restore_deleted(&self, names: &[String]) -> Result<bool, Error> {
        let space = &self.space;
        if space.check().is_err() || self.head().index == 0 {
            return Ok(false);
        }
        let (files, mut is_any) = (space.files(self.head()).into_iter(), false);
        // The log comes last, since it alone is written to if this copy goes on.
        for (name, file, _) in files.filter(|(name, ..)| names.binary_search(name).is_err()) {
            match file
                .restore(&*space.commons.disk, &name)
                .map_err(Error::from)
            {
                Err(error) if error.is_disk_full() => return Ok(false),
                restored => restored?,
            }
            is_any = true;
        }
        if is_any {
            self.condemn("one of its files was deleted");
        }
        Ok(is_any)
    }
}
