//! Telling every node of an order or a revocation, and finding out how far that got.
//!
//! A node *confirms* once it obeys and has stored what it was told. A node that has not confirmed can
//! serve a shard only under a [lease](Node::LEASE) from a majority of that shard's voters. So once the
//! older leases have run out, a shard obeys unless such nodes are a majority of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_replica::catalog::{Given, Order};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use super::everyone;
use super::extent::Extent;
use crate::node::{Node, Request, Revoked};

/// How long a replica gives bodies by one confirmation, from when it was asked for. It leaves a reply some of the 30
/// seconds in which a retraction must hold.
pub(crate) const CONFIRMED_FOR_MS: u64 = 25_000;

/// Asks a node whether all that it knows to be purged is gone from its disks.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsPurged;

impl Request for IsPurged {
    const NAME: &'static str = "is purged";
    type Reply = bool;
}

/// How long a node is given to confirm. A slower node's lease is waited out instead.
const CONFIRM_WAIT: Duration = Duration::from_secs(2);
/// And how long once more, if a revocation cannot be acknowledged without it.
const SLOW_WAIT: Duration = Duration::from_secs(10);
/// What is added to a lease, for clocks that run at different rates.
const LEASE_MARGIN: Duration = Duration::from_millis(100);

/// Tells a node what it must shut out.
#[derive(Serialize, Deserialize)]
pub(super) enum Obey {
    Orders(Vec<Given>),
    Revoked(Vec<Revoked>),
}

impl Request for Obey {
    const NAME: &str = "obey orders";
    type Reply = Obeying;
}

/// A node's answer, once it obeys. After a revocation the lists are empty.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Obeying {
    /// Whether it will still obey after a restart.
    is_stored: bool,
    /// The voters of each shard that it has a replica of.
    voters: Vec<(ShardId, Vec<NodeId>)>,
    /// For each node, how long it has given that one no lease.
    unasked_ms: Vec<(NodeId, u64)>,
}

/// Asks a node to tell these others, if it hears them.
#[derive(Serialize, Deserialize)]
struct PassOn(Obey, Vec<NodeId>);

impl Request for PassOn {
    const NAME: &str = "pass on orders";
    type Reply = Vec<(NodeId, Obeying)>;
}

pub(super) fn start(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers()).on_request(move |_, request| obey(this.clone(), request));
    let this = node.clone();
    node.peers().on_request(move |_, PassOn(obey, nodes)| {
        let node = this.clone();
        async move {
            let heard = node.peers().sound_out(nodes).await.into_iter();
            Vec::from_iter(ask_soon(&node, heard, &obey).await.0)
        }
    });
}

async fn obey(node: Arc<Node>, request: Obey) -> Obeying {
    let mut obeying = match request {
        Obey::Orders(given) => Obeying {
            is_stored: node.orders.clone().take(given).await,
            voters: node.voters(),
            unasked_ms: node.unasked_ms(),
        },
        Obey::Revoked(devices) => Obeying {
            is_stored: node.keep_revoked(devices).await,
            ..Obeying::default()
        },
    };
    // This is asked last, so that any disk with a later ticket has what was just stored.
    obeying.is_stored &= node.with_consensus(|it| it.has_ticket()).await == Some(false);
    obeying
}

/// Tells every node of `order`, which the catalog has as `given`.
pub(crate) async fn spread(node: &Node, order: Order, given: Vec<Given>) -> Extent {
    let (answers, answered) = tell_all(node, Obey::Orders(given)).await;
    let mut unreached = node.all_known();
    unreached.retain(|it| !answers.contains_key(it));
    let failed = answers.iter().filter(|(_, it)| !it.is_stored);
    let unstored = BTreeSet::from_iter(failed.map(|(node, _)| *node));
    let mut unerased = BTreeSet::new();
    if let Order::Purge(..) = order {
        let (replies, _) = ask_soon(node, answers.keys().copied(), &IsPurged).await;
        unerased.extend(answers.keys().filter(|it| replies.get(it) != Some(&true)));
    }

    // A shard that is moving has other voters than its placement names.
    let (catalog, unconfirmed) = (node.catalog(), &unreached | &unstored);
    let placed = catalog.placements().iter();
    let placed = placed.map(|(shard, placement)| (shard, &placement.nodes));
    let voting = answers.values().flat_map(|it| &it.voters);
    let is_concerned = |shard: &ShardId| match order {
        Order::RevokeRelay(_) => !catalog.given_up().contains(shard),
        _ => order.group().and_then(|it| catalog.shard_of(&it)) == Some(*shard),
    };
    let may_go_on = |voters: &[NodeId]| {
        2 * voters.iter().filter(|it| unconfirmed.contains(it)).count() > voters.len()
    };
    let unbound = (placed.chain(voting.map(|(shard, voters)| (shard, voters))))
        .filter(|(shard, voters)| is_concerned(shard) && may_go_on(voters));

    // A node that is cut off gives bodies for a while after its last lease.
    let unasked = answers.values().flat_map(|it| &it.unasked_ms);
    let unasked_ms = unasked.filter_map(|(node, ms)| unreached.contains(node).then_some(*ms));
    let most_ms = CONFIRMED_FOR_MS + (Node::LEASE + LEASE_MARGIN).as_millis() as u64;
    let wait_ms = match (order, unasked_ms.min()) {
        (Order::Purge(..) | Order::Suspend(_), Some(unasked_ms)) => {
            most_ms.saturating_sub(unasked_ms + answered.elapsed().as_millis() as u64)
        }
        _ => 0,
    };
    Extent {
        unbound: unbound.map(|(shard, _)| *shard).collect(),
        unreached,
        unstored,
        unerased,
        wait_ms,
        lacks_subject: false,
    }
}

/// Tells every node of devices whose revocations are saved, and says whether no group can go on without
/// them. One could if the nodes that have not confirmed were a majority of all, as they may know those, or of the
/// catalog's voters.
pub(crate) async fn spread_revoked(node: Arc<Node>, devices: Vec<Revoked>) -> bool {
    let (mut answers, _) = tell_all(&node, Obey::Revoked(devices.clone())).await;
    let (all, peers) = (Vec::from_iter(node.all_known()), node.peers());
    let catalog = node.catalog();
    let mut sides = known_sets(&all, |it| catalog.is_newcomer(it));
    sides.push(node.voters_of(ShardId::CATALOG));
    if is_held_on(&sides, &answers) {
        return true;
    }
    let obey = Obey::Revoked(devices);
    let ask = async |peer| {
        Some((
            peer,
            timeout(SLOW_WAIT, peers.ask(peer, &obey))
                .await
                .ok()?
                .ok()?,
        ))
    };
    let slow = all
        .into_iter()
        .filter(|it| !answers.contains_key(it) && peers.is_heard(*it));
    let slow = Vec::from_iter(slow);
    answers.extend(
        join_all(slow.into_iter().map(ask))
            .await
            .into_iter()
            .flatten(),
    );
    let holds = is_held_on(&sides, &answers);
    if holds {
        sleep_until(Instant::now() + Node::LEASE + LEASE_MARGIN).await;
    }
    holds
}

/// What the nodes that are out of reach may take for all nodes, since they may not have heard of the newcomers.
fn known_sets(all: &[NodeId], is_newcomer: impl Fn(NodeId) -> bool) -> Vec<Vec<NodeId>> {
    let before = |newcomer: &NodeId| Vec::from_iter(all.iter().copied().filter(|it| it < newcomer));
    let earlier = all.iter().filter(|it| is_newcomer(**it)).map(before);
    earlier.chain([all.to_vec()]).collect()
}

/// Whether at least half of each side has confirmed.
fn is_held_on(sides: &[Vec<NodeId>], answers: &BTreeMap<NodeId, Obeying>) -> bool {
    let has_stored = |node: &&NodeId| answers.get(node).is_some_and(|it| it.is_stored);
    (sides.iter()).all(|nodes| 2 * nodes.iter().filter(has_stored).count() >= nodes.len())
}

/// Returns once every node has confirmed, or must ask for a new lease before it serves again. It gives the
/// answers, and when the last came. A node that this one cannot reach may reach others, so they all try.
async fn tell_all(node: &Node, obey: Obey) -> (BTreeMap<NodeId, Obeying>, Instant) {
    let (mut answers, mut answered) = ask_soon(node, everyone(node), &obey).await;
    let all = node.all_known();
    let missed = Vec::from_iter(all.iter().copied().filter(|it| !answers.contains_key(it)));
    if !missed.is_empty() {
        let others = answers.keys().copied().filter(|it| *it != node.id());
        let (passed_on, at) = ask_soon(node, others, &PassOn(obey, missed)).await;
        for (far, answer) in passed_on.into_values().flatten() {
            answers.insert(far, answer);
            answered = at;
        }
    }
    if !(all.iter()).all(|it| answers.get(it).is_some_and(|it| it.is_stored)) {
        sleep_until(answered + Node::LEASE + LEASE_MARGIN).await;
    }
    (answers, answered)
}

/// The replies of those of `nodes` that answer soon, and when the last came.
async fn ask_soon<R: Request>(
    node: &Node,
    nodes: impl Iterator<Item = NodeId>,
    request: &R,
) -> (BTreeMap<NodeId, R::Reply>, Instant) {
    let ask = async |peer| {
        let reply = timeout(CONFIRM_WAIT, node.peers().ask(peer, request)).await;
        Some(((peer, reply.ok()?.ok()?), Instant::now()))
    };
    let answered = join_all(nodes.map(ask)).await;
    let (replies, times): (_, Vec<_>) = answered.into_iter().flatten().unzip();
    let last = times.into_iter().max();
    (replies, last.unwrap_or_else(Instant::now))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_makes_no_half_against_a_majority_that_has_not_heard_of_it() {
        let is_held = |all: u16, known: u16, nodes: &[u16]| {
            let stored = || Obeying {
                is_stored: true,
                ..Obeying::default()
            };
            let answers = nodes.iter().map(|it| (NodeId(*it), stored()));
            let sides = known_sets(&Vec::from_iter((1..=all).map(NodeId)), |it| it.0 > known);
            is_held_on(&sides, &answers.collect())
        };
        assert!(!is_held(6, 5, &[1, 2, 6]));
        assert!(!is_held(7, 5, &[1, 2, 6, 7]));
        assert!(is_held(6, 5, &[1, 2, 5]));
        assert!(is_held(6, 6, &[1, 2, 6]));
    }

    #[test]
    fn a_revocation_is_not_acknowledged_on_the_word_of_a_node_that_could_not_store_it() {
        let sides = [1..=5, 1..=3].map(|it| Vec::from_iter(it.map(NodeId)));
        for has_room in [false, true] {
            let answers = [(1, true), (2, true), (5, has_room)].map(|(node, is_stored)| {
                (
                    NodeId(node),
                    Obeying {
                        is_stored,
                        ..Obeying::default()
                    },
                )
            });
            assert_eq!(is_held_on(&sides, &answers.into()), has_room);
        }
    }
}
