//! Noticing that something else has changed a backup's files.
//!
//! Reading them all takes too long to do before each report. But a file that is removed, replaced
//! or written to gets another *stamp*, and those can be compared twice a second. Only what the disk
//! does by itself is left for the scrub to find.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// What the system says of a file.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Stamp {
    inode: u64,
    pub(super) size_bytes: u64,
    /// When it or its attributes last changed, which no program can set.
    pub(super) changed: (i64, i64),
}

impl Stamp {
    /// That of the file at `path`, if there is one.
    pub(super) fn of(path: &Path) -> Option<Self> {
        let found = fs::metadata(path).ok().filter(Metadata::is_file)?;
        Some(Self {
            inode: found.ino(),
            size_bytes: found.len(),
            changed: (found.ctime(), found.ctime_nsec()),
        })
    }
}

/// The stamps that some files had when they were last written or read.
#[derive(Clone, Default)]
pub(super) struct Stamps(BTreeMap<PathBuf, Option<Stamp>>);

impl Stamps {
    /// Takes the file at `path` to be sound as it is now.
    pub(super) fn note(&mut self, path: PathBuf) {
        let stamp = Stamp::of(&path);
        self.0.insert(path, stamp);
    }

    pub(super) fn knows(&self, path: &Path) -> bool {
        self.0.contains_key(path)
    }

    /// Whether the file at `path` is as it was noted.
    pub(super) fn is_unchanged(&self, path: &Path) -> bool {
        self.0.get(path) == Some(&Stamp::of(path))
    }

    /// Forgets the files that are gone.
    pub(super) fn tidy(&mut self) {
        self.0.retain(|path, _| path.exists());
    }
}
