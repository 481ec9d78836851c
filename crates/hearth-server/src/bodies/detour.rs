//! Asking a node by way of a third, so that one broken link hides no owner and no leaving node.

use std::future::ready;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::{Did, PublicKey};
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::fetch::{Ask, Found};
use super::leaving::Leave;
use super::owners::Vet;
use crate::node::{Node, Peers, Request};

/// The node whose flight it is, as a node that was asked can reach it.
#[derive(Clone, Copy)]
pub(super) struct Seeker {
    pub(super) node: NodeId,
    /// The node that passed its question on.
    pub(super) via: Option<NodeId>,
}

/// Has the receiver put the sender's question to the node `to`.
#[derive(Serialize, Deserialize)]
pub(super) struct AskOnward {
    pub(super) to: NodeId,
    pub(super) ask: Ask,
}

impl Request for AskOnward {
    const NAME: &'static str = "fetch bodies onward";
    type Reply = Option<Found>;
}

/// The same on the way back. Only the seeker's replica is known to have every revocation that counts.
#[derive(Serialize, Deserialize)]
struct VetOnward {
    to: NodeId,
    vet: Vet,
}

impl Request for VetOnward {
    const NAME: &'static str = "vet devices onward";
    type Reply = Vec<(Did, PublicKey)>;
}

/// Has the receiver tell the node `to` to erase its bodies.
#[derive(Serialize, Deserialize)]
pub(super) struct LeaveOnward {
    pub(super) to: NodeId,
    pub(super) leave: Leave,
}

impl Request for LeaveOnward {
    const NAME: &'static str = "erase bodies onward";
    type Reply = bool;
}

/// Whether the receiver has a link to a node, however quiet.
#[derive(Serialize, Deserialize)]
struct Reaches(NodeId);

impl Request for Reaches {
    const NAME: &'static str = "reaches node";
    type Reply = bool;
}

/// Has the receiver ask that of the node `to`.
#[derive(Serialize, Deserialize)]
struct ReachesOnward {
    to: NodeId,
    node: NodeId,
}

impl Request for ReachesOnward {
    const NAME: &'static str = "reaches node onward";
    /// The answer, if one came.
    type Reply = Option<bool>;
}

/// Whether `to`, which this node has no link to, may have one to `node`. It may if it runs and does not say.
pub(super) async fn may_reach_from_afar(this: &Node, to: NodeId, node: NodeId) -> bool {
    let ways = ways_to(this, to).await;
    for via in &ways {
        if let Ok(Some(reaches)) = this.peers().ask(*via, &ReachesOnward { to, node }).await {
            return reaches;
        }
    }
    !ways.is_empty()
}

/// Those of this node and its peers that may have a link to `node`. One that does not say may.
pub(super) async fn ways_to(this: &Node, node: NodeId) -> Vec<NodeId> {
    let peers = this.peers();
    let way = async |via| {
        let reaches = peers.ask(via, &Reaches(node)).await;
        reaches.unwrap_or(true).then_some(via)
    };
    let asked = peers.linked().into_iter().filter(|it| *it != node);
    let ways = join_all(asked.chain([this.id()]).map(way)).await;
    ways.into_iter().flatten().collect()
}

impl Seeker {
    /// The devices that it finds good.
    pub(super) async fn vet(self, peers: &Peers, vet: Vet) -> Vec<(Did, PublicKey)> {
        let to = self.node;
        let good = match self.via {
            Some(via) => peers.ask(via, &VetOnward { to, vet }).await,
            None => peers.ask(to, &vet).await,
        };
        good.unwrap_or_default()
    }
}

/// Has this node pass on others' questions.
pub(super) fn serve(peers: &std::sync::Arc<Peers>) {
    let own = peers.clone();
    peers.on_request(move |from, AskOnward { to, mut ask }| {
        let peers = own.clone();
        ask.seeker = Some(from);
        async move { ask_while_heard(&peers, ask.patience(), to, &ask).await }
    });
    let own = peers.clone();
    peers.on_request(move |_, VetOnward { to, vet }| {
        let peers = own.clone();
        async move { peers.ask(to, &vet).await.unwrap_or_default() }
    });
    let own = peers.clone();
    peers.on_request(move |_, LeaveOnward { to, leave }| {
        let peers = own.clone();
        async move { peers.ask(to, &leave).await.unwrap_or(false) }
    });
    let own = peers.clone();
    peers.on_request(move |_, Reaches(node)| ready(own.is_heard(node) || own.is_linked(node)));
    let own = peers.clone();
    peers.on_request(move |_, ReachesOnward { to, node }| {
        let peers = own.clone();
        async move { peers.ask(to, &Reaches(node)).await.ok() }
    });
}

/// The seeker hears only this node, and so cannot tell when to stop waiting for the other.
async fn ask_while_heard(
    peers: &Peers,
    patience: Duration,
    node: NodeId,
    request: &impl Request<Reply = Option<Found>>,
) -> Option<Found> {
    tokio::select! {
        bodies = peers.ask_within(patience, node, request) => bodies.ok()?,
        () = peers.until_quiet(node) => None,
    }
}
