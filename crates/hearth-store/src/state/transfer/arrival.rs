//! Putting whole snapshots in the place of their shards' copies. Those that arrive together share their syncs.

use std::io;
use std::sync::Arc;

use hearth_core::{Entry, GroupId};

use super::import::Part;
use super::{Import, REFUSED};
use crate::Error;
use crate::file::BlockFile;
use crate::state::folder::{self, Name};
use crate::state::redo::Written;
use crate::state::space::Space;
use crate::state::{Head, Shard, Store};

/// A snapshot that has [ended](Import::end).
pub struct Arrival {
    /// Its files.
    pub import: Import,
    /// The index of its checkpoint.
    pub index: u64,
    /// The copy that it replaces.
    pub old: Arc<Shard>,
    /// It is refused as [forked](Import::FORKED) if it lacks any of these.
    pub shown: Vec<(GroupId, Entry)>,
}

impl Store {
    /// Puts each snapshot in the place of its old copy, durably and in one step, and gives the new ones. After
    /// [`Error::Damaged`] or a full disk, for one or for all, the old copy stands. It is erased only if both
    /// are sound and it is the start of the snapshot's history, and is set aside otherwise.
    pub fn take_in(&self, arrivals: &[Arrival]) -> Result<Vec<Result<Shard, Error>>, Error> {
        let disk = &*self.commons.disk;
        let spaces = Vec::from_iter(arrivals.iter().map(|it| self.new_space(it.import.shard)));
        let all = || arrivals.iter().zip(&spaces);
        let written = Vec::from_iter(all().flat_map(|(it, space)| it.written(space)));
        // The name of a log's part tells a start that the layers are of a snapshot.
        self.redo.lock().secure(&written, true)?;
        let or_erase = |space: &Space, head: Result<Head, Error>| {
            head.map_err(|error| space.erase().map_or_else(Error::from, |()| error))
        };
        let heads = Vec::from_iter(all().map(|(it, space)| or_erase(space, it.open(space))));
        if let Err(error) = disk.sync() {
            spaces.iter().try_for_each(Space::erase)?;
            return Err(error.into());
        }
        let heads = Vec::from_iter(all().zip(heads).map(|((it, space), head)| {
            let (head, log) = (head?, folder::log(space.shard, space.number));
            let renamed = disk.rename(&it.log()?.name, &log).map_err(Error::from);
            or_erase(space, renamed.map(|()| head))
        }));
        let switch = || {
            disk.sync()?;
            let taken = || all().zip(&heads).filter(|it| it.1.is_ok()).map(|it| it.0);
            let mut superseded = Vec::new();
            for (it, space) in taken() {
                let old = &it.old.space;
                if it.supersedes_old(space)? && old.log().is_ok() {
                    superseded.push((old.shard, old.number));
                }
            }
            folder::erase(disk, &superseded)?;
            for (_, space) in taken() {
                folder::set_aside(disk, space.shard, |number| number != space.number)?;
            }
            Ok::<_, Error>(())
        };
        // Either copy may be the one that a restart finds, so no error here can be waited out.
        switch().map_err(io::Error::other)?;
        let new = |(space, head): (_, Result<_, _>)| Ok(Shard::new(space, head?));
        Ok(spaces.into_iter().zip(heads).map(new).collect())
    }
}

impl Import {
    /// [Takes in](Store::take_in) the [ended](Self::end) snapshot of a shard that `store` has nothing of.
    pub fn finish(self, store: &Store, index: u64) -> Result<Shard, Error> {
        let arrival = Arrival {
            old: Arc::new(store.empty_shard(self.shard)),
            import: self,
            index,
            shown: Vec::new(),
        };
        store.take_in(&[arrival])?.pop().ok_or(REFUSED)?
    }
}

impl Arrival {
    fn log(&self) -> Result<&Part, Error> {
        self.import.parts.first().ok_or(REFUSED)
    }

    /// What its parts have not synced, under the names that they will have in `space`.
    fn written(&self, space: &Space) -> impl Iterator<Item = Written> {
        self.import.parts.iter().map(|part| Written {
            name: match part.listed.span {
                Some(span) => space.name(span, folder::LAYER),
                None => folder::log(space.shard, space.number),
            },
            file: part.file.clone(),
            place: part.synced_bytes..part.held.size_bytes,
        })
    }

    /// Moves its layers into `space`, and checks them. No start uses them until the log follows.
    fn open(&self, space: &Space) -> Result<Head, Error> {
        let (disk, parts, log) = (&*space.commons.disk, &self.import.parts, self.log()?);
        for part in parts.iter().skip(1) {
            let span = part.listed.span.ok_or(REFUSED)?;
            disk.rename(&part.name, &space.name(span, folder::LAYER))?;
        }
        let head = space.recover(&log.name, &Name::list(disk)?)?;
        if (head.index, head.log.size_bytes) != (self.index, log.held.size_bytes) {
            return Err(REFUSED);
        }
        if (self.shown.iter()).any(|(group, entry)| space.lacks(group, entry)) {
            return Err(Error::Damaged(Import::FORKED));
        }
        let rows = space.rows();
        let written = std::iter::once(head.log).chain(rows.0.iter().map(|it| it.extent));
        if !written.eq(parts.iter().map(|part| part.held)) {
            *space.flaw.lock() = Some("it came with blocks that no node could read");
        }
        Ok(head)
    }

    /// Ends the old copy, and says whether the one in `space` has all that it had.
    fn supersedes_old(&self, space: &Space) -> Result<bool, Error> {
        let old = &self.old;
        let are_sound = old.damage().or(old.flaw()).or(*space.flaw.lock()).is_none();
        old.condemn("it is being replaced");
        Ok(are_sound && old.head().index <= self.index && goes_on_from(&self.log()?.file, old)?)
    }
}

/// Whether `log` has the bytes that `old`'s log ends with, in the same place. Histories that have
/// parted never join again.
fn goes_on_from(log: &BlockFile, old: &Shard) -> io::Result<bool> {
    const COMPARED_BYTES: u64 = 64 << 10;
    let Ok(own) = old.space.log() else {
        return Ok(true);
    };
    let end = old.log_bytes().saturating_sub(COMPARED_BYTES)..old.log_bytes();
    let goes_on = own.read_as_it_is(end.clone())? == log.read_as_it_is(end)?;
    if !goes_on {
        tracing::error!(shard = %old.space.shard, "a snapshot differs from what this node had stored");
    }
    Ok(goes_on)
}
