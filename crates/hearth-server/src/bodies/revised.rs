//! Erasing what a revision replaced, when that revision may be a replay.
//!
//! A replica that restarts applies its last entries again, without their bodies. Its cache may by
//! then hold the very version that such an entry made, or a later one. So until the replica has caught
//! up, a revision only puts its post in doubt, and the cache is then compared with the last version.
//! Nothing wrong can be served meanwhile, since a body is checked against its CID on the way out.
//!
//! A checkpoint may come between two such revisions. Those before it will not be replayed again, so
//! their doubts are stored with it, in a file of the cache's folder.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::{Content, EditId, Record, cbor, limits};
use hearth_replica::ShardId;
use hearth_store::disk::Disk;
use parking_lot::Mutex;

use super::{Bodies, parts};

const STORED: &str = "doubts-";
const DRAFT: &str = "draft-of-doubts";

pub(super) struct Doubts {
    disk: Arc<dyn Disk>,
    /// Each post in doubt, with its newest version. The lock is held while a shelf is put right.
    pub(super) posts: Mutex<BTreeMap<ShardId, HashMap<EditId, Content>>>,
    /// The shards that have a file.
    stored: Mutex<BTreeSet<ShardId>>,
}

impl Doubts {
    /// A file that is damaged only leaves old versions in the cache until they are evicted.
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut posts = BTreeMap::new();
        for name in disk.list()? {
            if let Some(shard) = name.strip_prefix(STORED).and_then(|it| it.parse().ok()) {
                let file = disk.open(&name)?;
                let mut bytes = vec![0; file.size_bytes()? as usize];
                file.read_at(0, &mut bytes)?;
                let doubts: Vec<(EditId, Content)> = cbor::decode(&bytes).unwrap_or_default();
                posts.insert(ShardId(shard), doubts.into_iter().collect());
            }
        }
        Ok(Self {
            disk,
            stored: Mutex::new(posts.keys().copied().collect()),
            posts: Mutex::new(posts),
        })
    }

    /// Has the shard's file hold just these, durably.
    fn store(&self, shard: ShardId, doubts: HashMap<EditId, Content>) -> io::Result<()> {
        let (mut stored, name) = (self.stored.lock(), format!("{STORED}{shard}"));
        let doubts = Vec::from_iter(doubts);
        if !doubts.is_empty() {
            let draft = self.disk.create(DRAFT)?;
            draft.write_at(0, &cbor::encode(&doubts))?;
            draft.sync()?;
            self.disk.rename(DRAFT, &name)?;
            stored.insert(shard);
        } else if stored.contains(&shard) {
            self.disk.remove(&name)?;
            stored.remove(&shard);
        } else {
            return Ok(());
        }
        self.disk.sync()
    }

    /// Drops the doubts of a shard whose cache is discarded.
    pub(super) fn forget(&self, shard: ShardId) -> io::Result<()> {
        self.posts.lock().remove(&shard);
        self.store(shard, HashMap::default())
    }
}

impl Bodies {
    /// Settles the doubts of each shard that has replayed its log and read its cache.
    pub(super) fn settle_due_doubts(&self) -> io::Result<()> {
        let shards = Vec::from_iter(self.doubts.posts.lock().keys().copied());
        let is_due = |shard: &ShardId| self.caught_up.has(*shard) && self.is_indexed(*shard);
        (shards.into_iter().filter(is_due)).try_for_each(|shard| self.settle_doubts(shard))
    }

    /// Makes a shard's erasures durable, or else its doubts, before a checkpoint.
    pub(super) fn secure(&self, shard: ShardId) -> io::Result<()> {
        // A lender is never confirmed, and must not keep what was replaced for as long as it lends.
        let is_lender = self.node.catalog().lenders(shard).contains(&self.node.id());
        if self.caught_up.has(shard) || is_lender {
            self.settle_doubts(shard)?;
        }
        // A doubt that is settled after this is in the file still, since its erasure may not be durable.
        let doubts = self.doubts.posts.lock().get(&shard).cloned();
        (self.shelves(shard)?.iter()).try_for_each(|shelf| shelf.secure())?;
        self.doubts.store(shard, doubts.unwrap_or_default())
    }

    /// Erases all of each doubted post that is not known to belong to its newest version.
    fn settle_doubts(&self, shard: ShardId) -> io::Result<()> {
        let [records, files] = self.shelves(shard)?;
        loop {
            let mut doubts = self.doubts.posts.lock();
            let next = doubts.get_mut(&shard);
            let Some((post, content)) = next.and_then(|it| it.extract_if(|_, _| true).next())
            else {
                doubts.remove(&shard);
                return Ok(());
            };
            let Some(record) = records.get(&post).filter(|it| content.matches(it)) else {
                records.erase(&post);
                parts::erase(&files, &post);
                continue;
            };
            let pinned = Vec::from_iter(Record::parts_of(&record));
            let ids = (0..limits::PARTS).map(|place| (place, parts::part_id(&post, place as u8)));
            let outdated = ids.filter(|(place, id)| {
                let held = files.get(id).zip(pinned.get(*place));
                !held.is_some_and(|(bytes, part)| part.matches(&bytes))
            });
            files.erase_as(&post, Vec::from_iter(outdated.map(|(_, id)| id)));
        }
    }
}
