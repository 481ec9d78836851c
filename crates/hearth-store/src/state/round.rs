//! Storing many shards' flushes and merges together.
//!
//! A round writes each shard's blocks and one draft of a layer, [secures](super::redo) all those bytes, gives
//! the drafts their names, and syncs the folder. So it has the same few syncs for any number of shards. A
//! layer has its name only once it and its blocks are durable, and nothing reads it before that name is.

use std::io;
use std::sync::Arc;

use super::flush::Flush;
use super::redo::Written;
use super::{Head, Merges, Shard, Store, folder};
use crate::Error;
use crate::layers::Layer;

/// What is written, and will come into use together.
pub struct Round<'a> {
    store: &'a Store,
    written: Vec<Written>,
    drafts: Vec<(Arc<Shard>, Layer)>,
    /// Whether a shard's log was made for it.
    has_new_names: bool,
}

impl Store {
    /// An empty round. A shard may be in only one at a time.
    pub fn round(&self) -> Round<'_> {
        Round {
            store: self,
            written: Vec::new(),
            drafts: Vec::new(),
            has_new_names: false,
        }
    }
}

impl Round<'_> {
    /// Writes one copy's next `flushes` as one layer, and gives the head after each. It may stop short of the
    /// last. After a full disk they can be added to another round.
    pub fn add_flushes(&mut self, flushes: &[Flush]) -> Result<Vec<Head>, Error> {
        let Some(shard) = flushes.first().map(Flush::shard) else {
            return Ok(Vec::new());
        };
        let (space, before) = (&shard.space, shard.head());
        let (heads, layer) = space.guard(|| Flush::write_all(flushes, before))?;
        if let Some((layer, head)) = layer.zip(heads.last()) {
            self.has_new_names |= before.index == 0;
            self.written.push(Written {
                name: folder::log(space.shard, space.number),
                file: space.log()?.clone(),
                place: before.log.size_bytes..head.log.size_bytes,
            });
            self.add_draft(shard, layer);
        }
        Ok(heads)
    }

    /// Takes the merges that have ended.
    pub fn add_merges(&mut self, merges: &mut Merges) {
        // An attempt to reopen a damaged copy removes its drafts.
        let ended = std::mem::take(&mut merges.ended).into_iter();
        for layer in ended.filter(|_| merges.shard.damage().is_none()) {
            self.add_draft(&merges.shard, layer);
        }
    }

    fn add_draft(&mut self, shard: &Arc<Shard>, layer: Layer) {
        self.written.push(Written {
            name: shard.space.name(layer.span, folder::LAYER),
            file: layer.file.clone(),
            place: 0..layer.extent.size_bytes,
        });
        self.drafts.push((shard.clone(), layer));
    }

    /// Makes it all durable, and then visible. After a crash, each layer is there whole or not at all.
    /// After a full disk none is.
    pub fn commit(self) -> Result<(), Error> {
        if self.drafts.is_empty() {
            return Ok(());
        }
        let (disk, mut redo) = (&*self.store.commons.disk, self.store.redo.lock());
        let names = self.drafts.iter().map(|(shard, layer)| {
            [folder::DRAFT, folder::LAYER].map(|kind| shard.space.name(layer.span, kind))
        });
        let mut store = || {
            redo.secure(&self.written, self.has_new_names)?;
            (names.clone()).try_for_each(|[draft, layer]| disk.rename(&draft, &layer))?;
            disk.sync()
        };
        if let Err(error) = store() {
            redo.doubt();
            if crate::error::is_full(&error) {
                let remove = |name: String| folder::remove(disk, &name);
                (names.flatten().try_for_each(remove)).map_err(io::Error::other)?;
            }
            return Err(error.into());
        }
        for (shard, layer) in self.drafts {
            // Some are in use by now, so no error here can be waited out.
            shard.space.add(layer).map_err(io::Error::other)?;
        }
        Ok(())
    }
}
