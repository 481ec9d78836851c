//! Which of an owner's devices may be asked for a body.
//!
//! A `#want` names a group and a post, so it must not go to a key that is revoked there. The node
//! that a device is connected to may hold no replica of the group. So it asks the node that wants
//! the body, whose replica has every revocation that came before the post.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use hearth_core::wire::call::Body;
use hearth_core::{Did, GroupId, PublicKey};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::detour::Seeker;
use super::holders::Offer;
use super::{Bodies, Shown};
use crate::node::Request;
use crate::turns::Line;

/// Asks which of these devices a group has not seen revoked.
#[derive(Serialize, Deserialize)]
pub(super) struct Vet {
    shard: ShardId,
    group: GroupId,
    devices: Vec<(Did, PublicKey)>,
}

impl Request for Vet {
    const NAME: &'static str = "vet devices";
    type Reply = Vec<(Did, PublicKey)>;
}

impl Bodies {
    /// Those of `wanted` that this node's own connections supply within `wait`. The `seeker`
    /// holds the group.
    pub(super) async fn ask_owners(
        &self,
        seeker: Seeker,
        shard: ShardId,
        group: GroupId,
        wanted: &[Shown],
        wait: Duration,
    ) -> Vec<Body> {
        let owners: HashSet<_> = wanted.iter().map(|it| it.reference.uri.owner).collect();
        let mut offers = Vec::new();
        for owner in owners {
            offers.extend(self.holders.offers(&owner));
            tokio::task::coop::consume_budget().await;
        }
        if !offers.is_empty() {
            let devices: HashSet<_> = offers.iter().map(Offer::device).collect();
            let vet = Vet {
                shard,
                group,
                devices: devices.into_iter().collect(),
            };
            let good = HashSet::from_iter(seeker.vet(self.node.peers(), vet).await);
            offers.retain(|offer| good.contains(&offer.device()));
        }
        // The time that the seeker took is not the owner's.
        let deadline = Instant::now() + wait;
        self.holders.ask(group, wanted, offers, deadline).await
    }

    pub(super) async fn vet(self: Arc<Self>, mut vet: Vet) -> Vec<(Did, PublicKey)> {
        let judge = move |this: &Self| {
            let group = this.node.machine().group(vet.shard, vet.group).ok()?;
            (vet.devices).retain(|(did, key)| !this.node.revocations.has(did, *key));
            (vet.devices).retain(|(did, key)| group.is_revoked(did, *key).is_ok_and(|it| !it));
            this.node.route(vet.shard).answers.then_some(vet.devices)
        };
        let good = self.read(Line::Bodies, judge).await;
        good.ok().flatten().unwrap_or_default()
    }
}
