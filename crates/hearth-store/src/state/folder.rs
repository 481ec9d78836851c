//! The names of the state's files.
//!
//! | Name | Holds |
//! |---|---|
//! | `SHARD-SPACE.blocks` | The groups' logs. A space is a shard's copy only while this exists. |
//! | `SHARD-SPACE-AFTER-INDEX.layer` | The rows that changed between two checkpoints |
//! | `SHARD-SPACE-AFTER-INDEX.draft` | A layer that is being written |
//! | `SHARD-SPACE.erased` | The log of a space whose files are being removed |
//! | `SHARD.part`, `SHARD-AFTER-INDEX-CHECKSUM.part` | What has come of a snapshot's log and layers |
//! | `SHARD-SPACE.items.damaged` | The replicated log's items that followed a copy that is set aside |
//! | any of them, with `.damaged` added | A copy that is set aside, and kept for the operator |
//! | `NUMBER.redo` | [Copies](super::redo) of what other files may not have synced |
//! | `SHARD.holes` | Nothing. It marks a shard that has [dead ends](super::DeadEnds). |

use std::io::{self, ErrorKind};

use super::keys::SpaceNo;
use crate::ShardId;
use crate::disk::Disk;
use crate::file::{Extent, is_unreadable};
use crate::layers::Span;

pub(super) const LOG: &str = "blocks";
pub(super) const LAYER: &str = "layer";
pub(super) const DRAFT: &str = "draft";
pub(super) const ERASED: &str = "erased";
pub(super) const PART: &str = "part";
pub(super) const ITEMS: &str = "items";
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
        Ok(disk.list()?.into_iter().filter_map(Self::parse).collect())
    }

    /// Takes only a name that the store could have given, since it removes files by their names.
    fn parse(text: String) -> Option<Self> {
        let (numbers, kinds) = text.split_once('.')?;
        let number = |digits: &str| {
            digits
                .parse()
                .ok()
                .filter(|it: &u64| it.to_string() == digits)
        };
        let mut numbers: Vec<u64> = numbers.split('-').map(number).collect::<Option<_>>()?;
        let shard = ShardId(numbers.remove(0).try_into().ok()?);
        let kind = match kinds.split_once('.') {
            Some((kind, DAMAGED)) => kind,
            _ => kinds,
        };
        let is_ours = matches!(
            (kind, numbers.len()),
            (LOG | ERASED | ITEMS, 1) | (LAYER | DRAFT, 3) | (PART, 0 | 3)
        );
        is_ours.then_some(Self {
            text,
            shard,
            numbers,
        })
    }

    pub(super) fn kind(&self) -> &str {
        self.text.rsplit('.').next().unwrap_or_default()
    }

    /// The space that it belongs to, or did before it was set aside.
    pub(super) fn space(&self) -> Option<SpaceNo> {
        let number = self.numbers.first().filter(|_| self.kind() != PART)?;
        (*number).try_into().ok()
    }

    pub(super) fn is_in(&self, shard: ShardId, space: SpaceNo) -> bool {
        (self.shard, self.space()) == (shard, Some(space)) && self.kind() != DAMAGED
    }

    /// Its span, if it is a layer.
    pub(super) fn span(&self) -> Option<Span> {
        match (self.kind(), &self.numbers[..]) {
            (LAYER, &[_, after, index]) if after < index => Some(Span { after, index }),
            _ => None,
        }
    }
}

/// Whether a file of the state's folder belongs to a copy that was set aside.
pub fn is_set_aside(name: &str) -> bool {
    Name::parse(name.into()).is_some_and(|it| it.kind() == DAMAGED)
}

pub(super) fn log(shard: ShardId, space: SpaceNo) -> String {
    format!("{}-{space}.{LOG}", shard.0)
}

pub(super) fn items(shard: ShardId, space: SpaceNo) -> String {
    format!("{}-{space}.{ITEMS}.{DAMAGED}", shard.0)
}

pub(super) fn dead_ends(shard: ShardId) -> String {
    format!("{}.holes", shard.0)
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

/// Syncs a file, unless it is gone or cannot be opened for a bad sector. Says whether it did.
pub(super) fn sync_if_there(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound || is_unreadable(&error) => Ok(false),
        file => file?.sync().map(|()| true),
    }
}

/// Removes the files of some spaces. One is gone for good once its log is renamed, and that name stays to
/// the last, to tell what a crash leaves from a copy that has lost its log.
pub(super) fn erase(disk: &dyn Disk, spaces: &[(ShardId, SpaceNo)]) -> io::Result<()> {
    if spaces.is_empty() {
        return Ok(());
    }
    let erased = |&(shard, space): &(ShardId, SpaceNo)| format!("{}-{space}.{ERASED}", shard.0);
    for it in spaces {
        let log = log(it.0, it.1);
        // There may be no log yet, or no room for a name.
        (disk.rename(&log, &erased(it))).or_else(|_| remove(disk, &log))?;
    }
    disk.sync()?;
    let is_meant = |name: &Name| spaces.iter().any(|it| name.is_in(it.0, it.1));
    remove_all(disk, |name| is_meant(name) && name.kind() != ERASED)?;
    disk.sync()?;
    spaces.iter().try_for_each(|it| remove(disk, &erased(it)))
}

/// Renames the files of the shard's spaces that `is_meant` picks, so that no start uses them. Each
/// log goes first, and the next start finishes what a crash leaves.
pub(super) fn set_aside(
    disk: &dyn Disk,
    shard: ShardId,
    is_meant: impl Fn(SpaceNo) -> bool,
) -> io::Result<()> {
    let mut names = Name::list(disk)?;
    names.retain(|name| (name.space()).is_some_and(|it| name.is_in(shard, it) && is_meant(it)));
    names.sort_by_key(|name| name.kind() != LOG);
    if let Some(Name { text, .. }) = names.first() {
        tracing::warn!(%shard, first = text, "setting a copy aside as state/*.damaged; `hearth cluster set-aside` lists and frees those files");
    }
    for Name { text, .. } in names {
        // No redo file knows it by its new name.
        sync_if_there(disk, &text)?;
        disk.rename(&text, &format!("{text}.{DAMAGED}"))?;
        disk.sync()?;
    }
    Ok(())
}

/// Removes the files that `unwanted` picks.
pub(super) fn remove_all(disk: &dyn Disk, unwanted: impl Fn(&Name) -> bool) -> io::Result<()> {
    let mut names = Name::list(disk)?.into_iter().filter(unwanted);
    names.try_for_each(|name| remove(disk, &name.text))
}
