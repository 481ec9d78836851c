//! Erasing the bodies that the operator has purged.
//!
//! The catalog lists them for good, and every way into or out of the cache looks there. So this
//! only has to clear the disk: at each start, and whenever the list has grown. It goes by the post
//! alone, since an order may name the wrong group, or one that a disaster took.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{EditId, GroupId};
use hearth_store::bodies::Shelf;
use serde::{Deserialize, Serialize};

use super::Bodies;
use crate::node::Request;
use crate::turns::Line;

/// A disk that takes longer to erase is reported. The erasure goes on.
const ERASURE_WAIT: Duration = Duration::from_secs(2);

/// Asks a replica which of a group's logs has a post: its own, or a private channel's.
#[derive(Serialize, Deserialize)]
pub(super) struct HasPost(GroupId, EditId);

impl Request for HasPost {
    const NAME: &'static str = "has post";
    /// That log, or none. It is `None` if no majority confirms the answer.
    type Reply = Option<Vec<GroupId>>;
}

impl Bodies {
    /// The log of `group`'s that has a post, or none. It is `None` if no majority answers. The catalog must be current.
    pub(crate) async fn logs_with(&self, group: GroupId, post: EditId) -> Option<Vec<GroupId>> {
        let Some(shard) = self.node.shard_of(&group) else {
            return Some(Vec::new());
        };
        let (peers, question) = (self.node.peers(), HasPost(group, post));
        for node in self.node.replicas(shard) {
            let ask = peers.ask_within(super::fetch::NODE_WAIT, node, &question);
            if let Ok(Ok(Some(logs))) = tokio::time::timeout(super::fetch::NODE_WAIT, ask).await {
                return Some(logs);
            }
        }
        None
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "a read gives one result for each key"
    )]
    pub(super) async fn has_post(
        self: Arc<Self>,
        HasPost(group, post): HasPost,
    ) -> Option<Vec<GroupId>> {
        let shard = self.node.shard_of(&group)?;
        self.confirm(shard).await?;
        let look = move |this: &Self| {
            let machine = this.node.machine();
            let mut channels = machine.groups(shard).ok()?;
            channels.retain(|it| it.is_channel() && group.family().contains(it));
            for log in [group].into_iter().chain(channels) {
                let (_, found) = machine.group(shard, log).ok()?.posts(&[post]).ok()?;
                if found[0].is_some() {
                    return (this.node.route(shard).answers).then(|| vec![log]);
                }
            }
            (this.node.route(shard).answers).then(Vec::new)
        };
        self.read(Line::Relays, look).await.ok()?
    }

    /// Waits until both caches have been cleared of every purge that this node knows of.
    pub(super) async fn is_purged(self: Arc<Self>) -> bool {
        let count = self.node.catalog().orders().purged.len();
        let mut done = self.purges_done.subscribe();
        self.unwritten.wake();
        let both = done.wait_for(|done| done.iter().all(|it| *it >= count));
        tokio::time::timeout(ERASURE_WAIT, both).await.is_ok() && self.erasing().unerased_files == 0
    }

    /// Clears the cache of records, or else that of parts.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) fn erase_purged(&self, has_parts: bool) -> io::Result<()> {
        let (catalog, number) = (self.node.catalog(), usize::from(has_parts));
        let (purged, cache) = (&catalog.orders().purged, [&self.cache, &self.parts][number]);
        if self.purges_done.borrow()[number] == purged.len() {
            return Ok(());
        }
        // A command that is being applied by an older catalog has now put its bodies.
        drop(self.transit.lock());
        if !has_parts {
            self.transit.erase(|it| purged.contains_key(&it.post));
            self.journal.settle();
        }
        let erase: fn(&Shelf, &EditId) = match has_parts {
            true => super::parts::erase,
            false => |shelf, post| shelf.erase(post),
        };
        cache.open_all()?;
        for shelf in cache.all() {
            purged.keys().for_each(|post| erase(&shelf, post));
        }
        cache.settle()?;
        (self.purges_done).send_modify(|done| done[number] = purged.len());
        Ok(())
    }
}
