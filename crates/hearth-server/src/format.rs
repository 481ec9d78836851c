//! Refusing what a newer version of this program wrote.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hearth_replica::NodeId;
use parking_lot::Mutex;

/// The format of data folders and backups. Whatever format 1 holds is read as it is.
pub(crate) const FORMAT: u32 = 2;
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

/// Refuses a data folder of a newer format, which would pass for damaged and be erased. Any other
/// gets this format's mark, so that an older program refuses it from then on.
pub(crate) fn claim(folder: &Path) -> Result<()> {
    let mut marks = Vec::new();
    for item in fs::read_dir(folder)? {
        let name = item?.file_name();
        if let Some(format) = name
            .to_str()
            .and_then(|it| it.strip_prefix(MARK)?.parse().ok())
        {
            check(format)?;
            marks.push(folder.join(name));
        }
    }
    let mark = folder.join(format!("{MARK}{FORMAT}"));
    if marks.is_empty() {
        File::create(&mark)?;
    }
    for older in marks.iter().filter(|it| **it != mark) {
        fs::rename(older, &mark)?;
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
