//! The names of the state's files.
//!
//! | Name | Holds |
//! |---|---|
//! | `SHARD-SPACE.blocks` | The groups' logs. A space is a shard's copy only while this exists. |
//! | `SHARD-SPACE-AFTER-INDEX.layer` | The rows that changed between two checkpoints |
//! | `SHARD-SPACE-AFTER-INDEX.draft` | A layer that is being written |
//! | `SHARD.part`, `SHARD-AFTER-INDEX-CHECKSUM.part` | What has come of a snapshot's log and layers |
//! | any of them, with `.damaged` added | A copy that could not be opened, kept for the operator |

use std::io::{self, ErrorKind};

use super::keys::SpaceNo;
use crate::ShardId;
use crate::disk::Disk;
use crate::file::Extent;
use crate::layers::Span;

pub(super) const LOG: &str = "blocks";
pub(super) const LAYER: &str = "layer";
pub(super) const DRAFT: &str = "draft";
pub(super) const PART: &str = "part";
pub(super) const DAMAGED: &str = "damaged";

/// A file's name, taken apart.
pub(super) struct Name {
    pub(super) text: String,
    pub(super) shard: ShardId,
    /// The numbers after the shard's.
    numbers: Vec<u64>,
}

impl Name {
    /// The folder's files, but for any that are not the store's.
    pub(super) fn list(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let parse = |text: String| {
            let numbers = text.split_once('.')?.0.split('-').map(|it| it.parse().ok());
            let mut numbers: Vec<u64> = numbers.collect::<Option<_>>()?;
            let shard = ShardId(numbers.remove(0).try_into().ok()?);
            Some(Self {
                text,
                shard,
                numbers,
            })
        };
        Ok(disk.list()?.into_iter().filter_map(parse).collect())
    }

    pub(super) fn kind(&self) -> &str {
        self.text.rsplit('.').next().unwrap_or_default()
    }

    /// The space that it belongs to, or did before it was set aside.
    pub(super) fn space(&self) -> Option<SpaceNo> {
        let number = self.numbers.first().filter(|_| self.kind() != PART)?;
        (*number).try_into().ok()
    }

    pub(super) fn is_in(&self, space: SpaceNo) -> bool {
        self.space() == Some(space) && self.kind() != DAMAGED
    }

    /// Its span, if it is a layer.
    pub(super) fn span(&self) -> Option<Span> {
        match (self.kind(), &self.numbers[..]) {
            (LAYER, &[_, after, index]) if after < index => Some(Span { after, index }),
            _ => None,
        }
    }
}

pub(super) fn log(shard: ShardId, space: SpaceNo) -> String {
    format!("{}-{space}.{LOG}", shard.0)
}

/// The name of a layer, or of its draft.
pub(super) fn layer(shard: ShardId, space: SpaceNo, span: Span, kind: &str) -> String {
    format!("{}-{space}-{}-{}.{kind}", shard.0, span.after, span.index)
}

/// Every replica's log is the same as far as it goes, so its part is named by the shard alone.
pub(super) fn part(shard: ShardId, span: Option<Span>, whole: Extent) -> String {
    match span {
        Some(Span { after, index }) => {
            format!("{}-{after}-{index}-{}.{PART}", shard.0, whole.checksum)
        }
        None => format!("{}.{PART}", shard.0),
    }
}

/// Removes a file that may be gone already.
pub(super) fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Removes the files that `unwanted` picks.
pub(super) fn remove_all(disk: &dyn Disk, unwanted: impl Fn(&Name) -> bool) -> io::Result<()> {
    let mut names = Name::list(disk)?.into_iter().filter(unwanted);
    names.try_for_each(|name| remove(disk, &name.text))
}
