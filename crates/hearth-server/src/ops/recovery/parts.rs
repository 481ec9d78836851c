//! What each node does for the one that drives a recovery.

use std::sync::Arc;

use hearth_replica::ShardId;
use hearth_replica::catalog::Change;
use hearth_replica::consensus::{Inventory, Recovery};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::Config;
use crate::node::{Node, Request};

/// The most groups in one change to the catalog.
const GROUPS_AT_ONCE: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct TakeStock;

impl Request for TakeStock {
    const NAME: &str = "take stock";
    type Reply = Option<Stock>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stock(#[serde(with = "packed")] pub(super) Inventory);

#[derive(Serialize, Deserialize)]
pub(super) struct Enter(#[serde(with = "packed")] pub(super) Recovery);

impl Request for Enter {
    const NAME: &str = "enter epoch";
    type Reply = bool;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Resume(#[serde(with = "packed")] pub(super) Recovery);

impl Request for Resume {
    const NAME: &str = "resume";
    type Reply = bool;
}

/// Asks a shard's leader to list its groups in the catalog of this epoch.
#[derive(Serialize, Deserialize)]
pub(super) struct ListGroups(pub(super) ShardId, pub(super) u64);

impl Request for ListGroups {
    const NAME: &str = "list groups";
    type Reply = bool;
}

/// Asks what a node cannot read of the shards that it leads.
#[derive(Serialize, Deserialize)]
pub(super) struct Unreadable;

impl Request for Unreadable {
    const NAME: &str = "unreadable";
    type Reply = Vec<String>;
}

/// Carries a value in consensus's own encoding, since requests allow only text as a map's keys.
mod packed {
    use hearth_core::Blob;
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub(super) fn serialize<S: Serializer>(
        value: &impl Serialize,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        let bytes = postcard::to_stdvec(value).map_err(ser::Error::custom)?;
        Blob(bytes.into()).serialize(to)
    }

    pub(super) fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        postcard::from_bytes(&Blob::deserialize(from)?.0).map_err(de::Error::custom)
    }
}

/// Has the node take part in recoveries.
pub(crate) fn serve(node: &Arc<Node>, config: &Config) {
    super::histories::serve(node);
    super::missed_orders::serve(node);
    let (this, listening) = (node.clone(), config.peer_listen);
    node.peers().on_request(move |_, TakeStock| {
        let (inventory, mut addresses) =
            (this.with_consensus(|it| it.inventory()), this.addresses());
        addresses.entry(this.id()).or_insert(listening.to_string());
        let intact = super::intact::noted(this.clone());
        async move {
            let mut inventory = inventory.await??;
            inventory.found_intact = intact.await;
            inventory.addresses = addresses;
            Some(Stock(inventory))
        }
    });
    let this = node.clone();
    node.peers().on_request(move |_, Enter(recovery)| {
        let node = this.clone();
        async move {
            super::intact::note(&node, &recovery).await;
            let entered = node.with_consensus(move |it| it.enter_epoch(&recovery));
            entered.await == Some(true)
        }
    });
    let this = node.clone();
    node.peers().on_request(move |_, Resume(recovery)| {
        let resumed = this.with_consensus(move |it| it.resume(&recovery));
        async { resumed.await == Some(true) }
    });
    let this = node.clone();
    node.peers().on_request(move |_, ListGroups(shard, epoch)| {
        let listed = list_groups(this.clone(), shard, epoch);
        async { listed.await.is_some() }
    });
    let this = node.clone();
    node.peers().on_request(move |_, Unreadable| {
        let node = this.clone();
        async { (spawn_blocking(move || unreadable(&node)).await).unwrap_or_default() }
    });
}

fn unreadable(node: &Node) -> Vec<String> {
    let shards = node.catalog().placements().clone().into_keys();
    let led =
        shards.filter(|it| *it != ShardId::CATALOG && node.route(*it).leader == Some(node.id()));
    let of = |shard| {
        let parts = node.machine().unreadable(shard).into_iter();
        parts.map(move |part| format!("shard {shard}: {part}"))
    };
    led.flat_map(of).collect()
}

async fn list_groups(node: Arc<Node>, shard: ShardId, epoch: u64) -> Option<()> {
    (node.catalog().epoch() == epoch).then_some(())?;
    node.confirm(shard).await.ok()?;
    if shard == ShardId::CATALOG {
        return Some(());
    }
    let this = node.clone();
    let groups = spawn_blocking(move || this.machine().groups(shard)).await;
    let mut groups = groups.ok()?.ok()?;
    // A replica that is dropped just after confirming seems to have none.
    node.confirm(shard).await.ok()?;
    groups.retain(|group| node.shard_of(group).is_none());
    for part in groups.chunks(GROUPS_AT_ONCE) {
        let is_listed = super::commit(&node, Change::ListGroups(shard, part.into())).await;
        is_listed.then_some(())?;
    }
    Some(())
}
