//! What the operator is told of a node's caches: their use, and whatever keeps an erasure from the disk.

use std::path::Path;

use hearth_store::bodies::Usage;
use serde::{Deserialize, Serialize};

use super::Bodies;
use super::room::FOLDERS;

/// The file systems that put each write in a new place, by the numbers that Linux gives them.
const COPYING: [(u32, &str); 7] = [
    (0x9123_683e, "Btrfs"),
    (0x2fc1_2fc1, "ZFS"),
    (0xca45_1a4e, "bcachefs"),
    (0xf2f5_2010, "F2FS"),
    (0x3434, "NILFS"),
    (0x2405_1905, "UBIFS"),
    (0x72b6, "JFFS2"),
];

/// Why a node's disk may still hold bodies that it has erased.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Erasing {
    /// The file system of a cache, if overwriting a file there leaves its old bytes behind.
    pub(crate) copy_on_write: Option<String>,
    /// The files that could not be overwritten so far.
    pub(crate) unerased_files: u64,
    /// Whether it was told to erase all its bodies, and gets no further with that.
    #[serde(default)]
    pub(crate) is_stuck: bool,
}

impl Erasing {
    /// What to say after the node's name.
    pub(crate) fn warnings(&self) -> impl Iterator<Item = String> {
        let copies = self.copy_on_write.as_ref().map(|name| {
            format!(
                "keeps texts on {name}, where overwriting erases nothing, so retracted ones can stay \
                 in free blocks. Put its `bodies` folder on ext4 or XFS."
            )
        });
        let fails = (self.unerased_files > 0).then(|| {
            format!(
                "cannot overwrite {} of its files, which may hold retracted texts. It keeps trying. \
                 If this lasts, replace its disk and destroy the old one.",
                self.unerased_files
            )
        });
        let stuck = "cannot erase its texts, since its disk hangs or fails. Destroy that disk.";
        copies
            .into_iter()
            .chain(fails)
            .chain(self.is_stuck.then(|| stuck.into()))
    }
}

/// The copy-on-write file system that a cache in this data folder is on, if either is.
pub(super) fn copy_on_write(data: &Path) -> Option<&'static str> {
    let kind = |folder| Some(rustix::fs::statfs(data.join(folder)).ok()?.f_type as u32);
    FOLDERS
        .into_iter()
        .filter_map(kind)
        .find_map(name_if_copying)
}

fn name_if_copying(kind: u32) -> Option<&'static str> {
    COPYING.iter().find(|it| it.0 == kind).map(|it| it.1)
}

impl Bodies {
    /// Of the texts, and of the parts of attachments. This reads no disk.
    pub(crate) fn usage(&self) -> [Usage; 2] {
        [self.cache.usage(), self.parts.usage()]
    }

    pub(crate) fn erasing(&self) -> Erasing {
        Erasing {
            copy_on_write: self.copy_on_write.map(Into::into),
            unerased_files: self.usage().iter().map(|it| it.unerased_files).sum::<u64>()
                + u64::from(self.journal.is_stuck())
                + self.secured.hung() as u64,
            is_stuck: self.is_erasure_stuck(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copying_file_system_and_a_failed_overwrite_are_each_named() {
        let warnings = |kind, unerased_files| {
            let copy_on_write = name_if_copying(kind).map(Into::into);
            Vec::from_iter(
                Erasing {
                    copy_on_write,
                    unerased_files,
                    is_stuck: false,
                }
                .warnings(),
            )
        };
        let (ext4, btrfs) = (0xef53, 0x9123_683e);
        assert!(warnings(ext4, 0).is_empty());
        let both = warnings(btrfs, 2);
        assert!(both[0].contains("on Btrfs") && both[1].contains("overwrite 2 of"));
    }
}
