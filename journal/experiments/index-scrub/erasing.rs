//! Leaving no erased word in the index's files.
//!
//! SQLite and FTS5 overwrite what is deleted, and the journal is wiped after the commit. But when SQLite moves
//! rows between pages, it can leave old copies in the unused middle of a page. Those are [scrubbed](Index::scrub).

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::Index;
use crate::Error;
use crate::store::journal;

/// Pages that are read at a time.
const CHUNK_PAGES: usize = 256;

impl Index {
    /// Overwrites the unused middle of every page. It reads the whole file.
    pub(crate) fn scrub(&mut self) -> Result<(), Error> {
        let page_bytes: usize = self
            .db
            .pragma_query_value(None, "page_size", |it| it.get(0))?;
        // SQLite would write its cached copies back.
        self.db.release_memory()?;
        let (end, mut buffer) = (self.size_bytes()?, vec![0; CHUNK_PAGES * page_bytes]);
        // The first page has only the schema.
        for start in (page_bytes as u64..end).step_by(buffer.len()) {
            buffer.truncate((end - start) as usize);
            self.file.read_exact_at(&mut buffer, start)?;
            for (page, at) in buffer.chunks(page_bytes).zip((start..).step_by(page_bytes)) {
                if let Some((offset, gap)) =
                    unused_middle(page).filter(|it| it.1.iter().any(|it| *it != 0))
                {
                    (self.file).write_all_at(&vec![0; gap.len()], at + offset as u64)?;
                }
            }
        }
        self.file.sync_data()?;
        (self.journal.is_tainted, self.needs_scrub) = (true, false);
        Ok(self.journal.tend()?)
    }
}

/// The space between a b-tree page's cell pointers and its cells, and where that begins. Any other page begins
/// with the high byte of a page's number, which is 0 in a file of less than 64 GiB.
/// See <https://sqlite.org/fileformat2.html#b_tree_pages>.
fn unused_middle(page: &[u8]) -> Option<(usize, &[u8])> {
    let &[kind, _, _, cells_high, cells_low, content_high, content_low] = page.first_chunk()?;
    let header_bytes = match kind {
        2 | 5 => 12,
        10 | 13 => 8,
        _ => return None,
    };
    let start = header_bytes + 2 * usize::from(u16::from_be_bytes([cells_high, cells_low]));
    let end = u16::from_be_bytes([content_high, content_low]).into();
    Some((start, page.get(start..end)?))
}

/// Overwrites and removes an index's files, if it has any. The index must be closed.
pub(crate) fn discard(path: &Path) -> io::Result<()> {
    // The database goes last, so that a start after a crash finds it, and discards both again.
    let paths = [journal::path_of(path), path.into()];
    for path in paths.iter().rev() {
        match fs::File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            opened => opened.and_then(|it| journal::wipe(&it, it.metadata()?.len()))?,
        }
    }
    paths
        .iter()
        .filter(|it| it.exists())
        .try_for_each(fs::remove_file)
}
