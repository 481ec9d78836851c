//! What a [`Door`] is opened on. No other part of the server is given the bodies that are here.

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use hearth_core::wire::Problem;
use hearth_core::{Blob, EditId, GroupId, Seq};
use hearth_replica::ShardId;
use hearth_store::bodies::{Late, Shelf};

use super::{Bodies, parts};
use crate::door::access::unreadable;
use crate::door::{Door, Stock};

struct OfShard<'a> {
    bodies: &'a Bodies,
    shard: ShardId,
    group: GroupId,
    epoch: u32,
    records: Arc<Shelf>,
    /// Whether a body is here that the disk did not give in time.
    is_late: Cell<bool>,
}

impl OfShard<'_> {
    fn unless_late(&self, read: Result<Option<Bytes>, Late>) -> Option<Bytes> {
        self.is_late.set(self.is_late.get() || read.is_err());
        read.ok()?
    }
}

impl Bodies {
    /// A group's door as it is now, unless this replica may not answer.
    pub(crate) fn door(&self, shard: ShardId, id: GroupId) -> Result<Door<'_>, Problem> {
        self.door_if(shard, id, || self.node.route(shard).answers)
    }

    /// The same whether or not it may, for judging what the cache may keep.
    pub(super) fn inward_door(&self, shard: ShardId, id: GroupId) -> Result<Door<'_>, Problem> {
        self.door_if(shard, id, || true)
    }

    fn door_if(
        &self,
        shard: ShardId,
        id: GroupId,
        is_sound: impl FnOnce() -> bool,
    ) -> Result<Door<'_>, Problem> {
        let group = self.node.machine().group(shard, id).map_err(unreadable)?;
        if !is_sound() {
            return Err(unreadable("it is being rebuilt"));
        }
        let catalog = self.node.catalog();
        let stock = OfShard {
            bodies: self,
            shard,
            group: id,
            epoch: catalog.epoch() as u32,
            records: self.cache.shelf(shard),
            is_late: Cell::new(false),
        };
        Door::open(shard, id, group, catalog, stock)
    }
}

impl Stock for OfShard<'_> {
    fn is_caught_up(&self) -> bool {
        self.bodies.is_caught_up(self.shard)
            && self.bodies.is_in(self.epoch)
            && !self.is_late.get()
            && !self.bodies.hangs()
    }

    fn is_clean_from(&self, seq: Seq) -> bool {
        let ward = self.bodies.ward(self.shard);
        let marks = ward.marks.lock();
        let mark = marks.groups.get(&self.group);
        marks.is_surveyed && mark.is_some_and(|it| it.is_clean_from(seq))
    }

    fn in_transit(&self, edits: &mut dyn Iterator<Item = &EditId>) -> Vec<Option<(Blob, bool)>> {
        self.bodies.transit.peek(edits)
    }

    fn records(&self, posts: &[&EditId]) -> Vec<Option<Bytes>> {
        let read = self.records.get_all_soon(posts).into_iter();
        read.map(|it| self.unless_late(it)).collect()
    }

    fn part(&self, post: &EditId, place: u8) -> Option<Bytes> {
        let shelf = self.bodies.parts.shelf(self.shard);
        self.unless_late(shelf.get_soon(&parts::part_id(post, place)))
    }
}
