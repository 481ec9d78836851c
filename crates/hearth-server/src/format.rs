//! Refusing what a newer version of this program wrote.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hearth_replica::NodeId;
use parking_lot::Mutex;

/// The format of data folders and backups. Whatever an earlier one holds is read as it is.
pub(crate) const FORMAT: u32 = 9;
/// A data folder has an empty file of this name and its format. A name cannot lose a bit unseen, as
/// a file's content can.
const MARK: &str = "format-";
/// A node of another version dials ten times a second, and is complained of this often.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(60);

pub(crate) fn check(format: u32) -> Result<()> {
    ensure!(
        format <= FORMAT,
        "a newer version of Hearth wrote it, in format {format}, and this one reads only formats \
         up to {FORMAT}; use that version"
    );
    Ok(())
}

/// The formats that a data folder is marked with, unless one is newer than this program's.
fn marks(folder: &Path) -> Result<Vec<u32>> {
    let mut marks = Vec::new();
    for item in fs::read_dir(folder)? {
        let name = item?.file_name();
        marks.extend(
            name.to_str()
                .and_then(|it| it.strip_prefix(MARK)?.parse::<u32>().ok()),
        );
    }
    marks.iter().copied().try_for_each(check)?;
    Ok(marks)
}

/// Whether some node has run on a data folder, in a format that this program reads.
pub(crate) fn is_used(folder: &Path) -> bool {
    marks(folder).is_ok_and(|marks| !marks.is_empty())
}

/// Whether an earlier release was the last to use a data folder.
pub(crate) fn is_older(folder: &Path) -> bool {
    marks(folder).is_ok_and(|marks| marks.iter().max().is_some_and(|&it| it < FORMAT))
}

/// Refuses a data folder of a newer format, which would pass for damaged and be erased. Any other
/// gets this format's mark, so that an older program refuses it from then on.
pub(crate) fn claim(folder: &Path) -> Result<()> {
    let (marks, path) = (marks(folder)?, |format| {
        folder.join(format!("{MARK}{format}"))
    });
    if marks.is_empty() {
        File::create(path(FORMAT))?;
    }
    for &older in marks.iter().filter(|it| **it != FORMAT) {
        fs::rename(path(older), path(FORMAT))?;
    }
    // An earlier run may have made this name, or a folder's, and been killed before its sync.
    Ok(File::open(folder)?.sync_all()?)
}

/// Tells the operator if a caller's greeting is a node's, of another version than `ours`.
pub(crate) fn note_greeting(peer: NodeId, theirs: [u8; 7], ours: [u8; 7]) {
    static COMPLAINED: Mutex<Option<Instant>> = Mutex::new(None);
    let ([their_name @ .., theirs], [name @ .., ours]) = (theirs, ours);
    if their_name != name || theirs == ours {
        return;
    }
    let mut complained = COMPLAINED.lock();
    if complained.is_none_or(|at| at.elapsed() >= COMPLAINT_PERIOD) {
        *complained = Some(Instant::now());
        let older = if theirs > ours { "this node" } else { "it" };
        tracing::error!(
            %peer,
            "refused a node that speaks version {theirs} of the protocol, not {ours}; upgrade {older}"
        );
    }
}
