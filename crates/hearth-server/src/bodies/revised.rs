//! Erasing what a revision or a hiding has outdated, when that entry may be a replay.
//!
//! A replica that restarts applies its last entries again, without their bodies. Its cache may by
//! then hold the very version that such an entry made, a later one, or a text that was offered again
//! after an unhiding. So until the replay is over, these entries only put their post in doubt, and
//! the cache is then compared with the last of them. Nothing wrong can be served meanwhile, since
//! the door checks the post's state and the body's CID.
//!
//! A checkpoint may come between two such entries. Those before it will not be replayed again, so
//! their doubts are stored with it, in a file of the cache's folder.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::{Content, EditId, Effect, Entry, cbor};
use hearth_replica::ShardId;
use hearth_store::disk::Disk;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Bodies, TEND_PERIOD, parts};

const STORED: &str = "doubts-";
const DRAFT: &str = "draft-of-doubts";

/// What the entries so far say of a post.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Doubt {
    /// Its newest version, if it was revised.
    content: Option<Content>,
    is_hidden: bool,
}

pub(super) struct Doubts {
    disk: Arc<dyn Disk>,
    /// The lock is held while a shelf is put right.
    posts: Mutex<BTreeMap<ShardId, HashMap<EditId, Doubt>>>,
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
                let doubts: Vec<(EditId, Doubt)> = cbor::decode(&bytes).unwrap_or_default();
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
    fn store(&self, shard: ShardId, doubts: HashMap<EditId, Doubt>) -> io::Result<()> {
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

    /// Drops the doubts of a shard whose cache is discarded, or is to be sifted.
    pub(super) fn forget(&self, shard: ShardId) -> io::Result<()> {
        self.posts.lock().remove(&shard);
        self.store(shard, HashMap::default())
    }
}

impl Bodies {
    /// The post whose cached body `entry` has outdated for certain. If it may have, this notes a doubt.
    pub(super) fn outdated_by(
        &self,
        shard: ShardId,
        entry: &Entry,
        has_body: bool,
    ) -> Option<EditId> {
        let post = match &entry.effect {
            Effect::Revise(revised) => revised.post,
            Effect::Hide { post, .. } => *post,
            _ => return entry.withdraws(),
        };
        let content = entry.content().map(|(_, content)| content);
        let is_outdated = content.is_some() || entry.withdraws().is_some();
        let mut doubts = self.doubts.posts.lock();
        if is_outdated && (has_body || self.caught_up.has(shard)) {
            doubts.get_mut(&shard).map(|it| it.remove(&post));
            return Some(post);
        }
        let doubt = doubts.entry(shard).or_default().entry(post).or_default();
        match content {
            Some(_) => doubt.content = content,
            None => doubt.is_hidden = is_outdated,
        }
        None
    }

    /// Settles the doubts of each shard that has replayed its log and read its cache.
    pub(super) fn settle_due_doubts(&self) -> io::Result<()> {
        let shards = Vec::from_iter(self.doubts.posts.lock().keys().copied());
        // A lender is never confirmed, and must not keep what was outdated for as long as it lends.
        let has_replayed = |shard| self.caught_up.has(shard) || self.node.has_replayed(shard);
        let is_due = |shard: &ShardId| has_replayed(*shard) && self.is_indexed(*shard);
        (shards.into_iter().filter(is_due)).try_for_each(|shard| self.settle_doubts(shard))
    }

    /// Erases what is hidden as of all that is known to be committed. The rest of a replay may need
    /// a majority, which an erasure must not wait for.
    pub(super) async fn keep_erasing_the_hidden(self: Arc<Self>) {
        loop {
            let mut shards = Vec::from_iter(self.doubts.posts.lock().keys().copied());
            shards.retain(|shard| !self.unsifted.has(*shard));
            if !shards.is_empty() {
                let replayed = self.node.with_consensus(|consensus| {
                    shards.retain(|shard| consensus.has_applied_all(*shard));
                    shards
                });
                for shard in replayed.await.unwrap_or_default() {
                    self.erase_hidden(shard);
                }
            }
            tokio::time::sleep(TEND_PERIOD).await;
        }
    }

    fn erase_hidden(&self, shard: ShardId) {
        self.with_shelves(shard, |[records, files]| {
            let mut doubts = self.doubts.posts.lock();
            let doubts = doubts.get_mut(&shard).into_iter();
            for (post, _) in doubts.flat_map(|it| it.extract_if(|_, doubt| doubt.is_hidden)) {
                records.erase(&post);
                parts::erase(files, &post);
            }
            Ok(())
        });
    }

    /// Makes a shard's erasures durable, or else its doubts, before a checkpoint.
    pub(super) fn secure(&self, shard: ShardId) -> io::Result<()> {
        // A doubt that is settled after this is in the file still, since its erasure may not be durable.
        let doubts = self.doubts.posts.lock().get(&shard).cloned();
        (self.shelves(shard)?.iter()).try_for_each(|shelf| shelf.secure())?;
        self.doubts.store(shard, doubts.unwrap_or_default())
    }

    /// Erases all of each doubted post that is not known to belong to its newest version, or is hidden.
    fn settle_doubts(&self, shard: ShardId) -> io::Result<()> {
        let [records, files] = self.shelves(shard)?;
        loop {
            let mut doubts = self.doubts.posts.lock();
            let next = doubts.get_mut(&shard);
            let Some((post, doubt)) = next.and_then(|it| it.extract_if(|_, _| true).next()) else {
                doubts.remove(&shard);
                return Ok(());
            };
            let record = match (doubt.is_hidden, doubt.content) {
                (true, _) => None,
                (false, Some(content)) => records.get(&post).filter(|it| content.matches(it)),
                (false, None) => continue,
            };
            if record.is_none() {
                records.erase(&post);
            }
            files.erase_as(&post, parts::unpinned(&files, &post, record.as_deref()));
        }
    }
}
