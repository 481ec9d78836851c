//! Erasing the bodies that the operator has purged.
//!
//! The catalog lists them for good, and every way into or out of the cache looks there. So this
//! only has to clear the disk: at each start, and whenever the list has grown. It goes by the post
//! alone, since an order may name the wrong group, or one that a disaster took.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hearth_core::{EditId, GroupId};
use serde::{Deserialize, Serialize};

use super::Bodies;
use crate::node::Request;
use crate::read::Line;

/// Asks a replica whether a group has a post.
#[derive(Serialize, Deserialize)]
pub(super) struct HasPost(GroupId, EditId);

impl Request for HasPost {
    const NAME: &'static str = "has post";
    /// `None` if no majority confirms the answer.
    type Reply = Option<bool>;
}

impl Bodies {
    /// Whether a majority confirms that `group` has no such post.
    pub(crate) async fn lacks_post(&self, group: GroupId, post: EditId) -> bool {
        let replicas = self.node.shard_of(&group).map(|it| self.node.replicas(it));
        let (peers, question) = (self.node.peers(), HasPost(group, post));
        for node in replicas.unwrap_or_default() {
            let ask = peers.ask_within(super::fetch::NODE_WAIT, node, &question);
            if let Ok(Ok(Some(has))) = tokio::time::timeout(super::fetch::NODE_WAIT, ask).await {
                return !has;
            }
        }
        false
    }

    pub(super) async fn has_post(self: Arc<Self>, HasPost(group, post): HasPost) -> Option<bool> {
        let shard = self.node.shard_of(&group)?;
        self.confirm(shard).await?;
        let look = move |this: &Self| {
            let group = this.node.machine().group(shard, group).ok()?;
            let (_, found) = group.posts(&[post]).ok()?;
            (this.node.route(shard).answers).then(|| found[0].is_some())
        };
        self.read(Line::Relays, look).await.ok()?
    }

    pub(super) fn erase_purged(&self) -> io::Result<()> {
        let catalog = self.node.catalog();
        let purged = &catalog.orders().purged;
        let count = purged.len() as u64;
        if self.orders_done.swap(count, Relaxed) == count {
            return Ok(());
        }
        // A command that is being applied by an older catalog has now put its bodies.
        drop(self.transit.lock());
        for records in self.cache.all()? {
            purged.keys().for_each(|post| records.erase(post));
        }
        for parts in self.parts.all()? {
            purged
                .keys()
                .for_each(|post| super::parts::erase(&parts, post));
        }
        self.cache.settle().and(self.parts.settle())
    }
}
