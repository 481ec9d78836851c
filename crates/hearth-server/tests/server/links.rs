//! One broken link, or one node that is cut off or frozen, stops no group for any client.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_client::Start;
use hearth_core::wire::call::{GetGroup, ListGroups, Method};
use hearth_core::wire::{Beat, ClientMessage, ServerMessage, Submit};
use hearth_core::{Action, FrameHeader, GroupId, Reason, Signed, Verdict};
use hearth_replica::catalog::Order;
use serde_json::Value;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::access::two_devices;
use crate::bodies::{TEXT, body, copies, offer, post, post_and_hold, supply};
use crate::client::Peer;
use crate::feeds::founded;
use crate::loss::{header_after, key_with_serial};
use crate::reader::{Reader, after, connect};
use crate::relay::network;
use crate::support::{Client, Cluster, DEADLINE, Group, Member, eventually, http, verdicts};
use crate::wire::Wire;

/// Three nodes with a group in each shard, and the wires by which the others dial the first.
struct Mesh {
    cluster: Cluster,
    owner: Member,
    groups: Vec<Group>,
    /// From nodes 2 and 3.
    wires: [Wire; 2],
}

impl Mesh {
    async fn start() -> Self {
        let mut cluster = Cluster::write(3, |_| {});
        let first = cluster.configs[&1].peer_listen;
        let wires = [Wire::to(first).await, Wire::to(first).await];
        for (node, wire) in (2..).zip(&wires) {
            let peers = &mut cluster.configs.get_mut(&node).unwrap().peers;
            peers.insert(1, wire.address.to_string());
        }
        (1..=3).for_each(|node| cluster.start_node(node));
        cluster.ready().await;
        let (mut writer, owner) = (cluster.connect(3).await, Member::new());
        let mut by_shard = std::collections::BTreeMap::new();
        while by_shard.len() < 4 {
            let group = writer.found(&owner).await;
            let place = cluster.admin(3, &format!("/groups/{}", group.id)).await;
            by_shard.insert(place["shard"].to_string(), group);
        }
        let groups = by_shard.into_values().collect();
        Self {
            cluster,
            owner,
            groups,
            wires,
        }
    }

    async fn leader(&self, node: usize, group: GroupId) -> Option<u64> {
        self.cluster.admin(node, &format!("/groups/{group}")).await["leader"].as_u64()
    }

    /// Breaks the link between nodes 1 and 2, and waits until both have given it up.
    async fn break_link(&self) {
        self.wires[0].carries.send_replace(false);
        for node in [1, 2] {
            let linked = async || self.cluster.admin(node, "/status").await["linked"].clone();
            let is_down = async || (linked().await == serde_json::json!([3])).then_some(());
            eventually("the link is down", is_down).await;
        }
    }

    async fn end_that_leads_the_catalog(&self) -> usize {
        eventually("one end leads the catalog", async || {
            let status = self.cluster.admin(3, "/status").await;
            let leader = status["shards"].as_array()?.last()?["leader"].as_u64()?;
            (leader != 3).then_some(leader as usize)
        })
        .await
    }

    async fn cut_off_first(&self) {
        self.wires
            .iter()
            .for_each(|it| _ = it.carries.send_replace(false));
        let is_alone = async || {
            let status = self.cluster.admin(1, "/status").await;
            status["linked"].as_array()?.is_empty().then_some(())
        };
        eventually("the first node is alone", is_alone).await;
    }

    async fn first_calls_unserved(&self, group: GroupId) -> bool {
        let mut client = self.cluster.connect(1).await;
        client.ask([GetGroup { group }.into_call()]).await;
        // The word may come just behind the first pong.
        names(&mut client, group).await || names(&mut client, group).await
    }

    /// Asks the first node many times about each group, and takes no `#unserved` for an answer. A
    /// crowded machine can really cost it a leader for a second, so only steady times are judged.
    async fn first_serves_while_it_has_leaders(&self) {
        // The time without a leader that a node waits out, and by which its word may outlast that.
        const GRACE: Duration = Duration::from_secs(1);
        const ECHO: Duration = Duration::from_millis(1500);
        let watch = async |group| {
            let (mut looked, mut doubted, mut judged) = (Instant::now(), Instant::now(), 0);
            eventually("the node has been asked often enough", async || {
                let says = self.first_calls_unserved(group).await;
                let before = std::mem::replace(&mut looked, Instant::now());
                if self.leader(1, group).await.is_none() || before.elapsed() >= GRACE {
                    doubted = Instant::now();
                } else if doubted.elapsed() > ECHO {
                    assert!(!says, "a node that has a leader calls its group unserved");
                    judged += 1;
                }
                (judged == 50).then_some(())
            })
            .await;
        };
        join_all(self.groups.iter().map(|it| watch(it.id))).await;
    }

    /// Posts to every group through the third node, for ever.
    async fn chat(&self) {
        let mut writer = self.cluster.connect(3).await;
        loop {
            for group in &self.groups {
                writer.post(&self.owner, *group, b"chat").await;
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// A new member of every group, who follows them all and is served.
    async fn member(&self, addresses: &[SocketAddr]) -> Peer {
        let mut peer = Peer::new(network(addresses));
        for group in &self.groups {
            peer.follow(*group, Start::Head);
            peer.write(Some(group.id), Action::Join { invitation: None }, None);
        }
        self.is_served(&mut peer).await;
        peer
    }

    /// Waits until `peer` has saved a post in each group, and has had a fresh view of each.
    async fn is_served(&self, peer: &mut Peer) {
        let served = async {
            for group in &self.groups {
                peer.post(*group, "mine");
            }
            peer.drain_to(0).await;
            for group in &self.groups {
                peer.sync(*group).await;
            }
        };
        let served = timeout(DEADLINE, served).await;
        served.expect("some group is not served");
    }

    fn addresses(&self) -> [SocketAddr; 3] {
        [1, 2, 3].map(|node| self.cluster.address(node))
    }
}

#[tokio::test]
async fn a_client_with_busy_groups_leaves_a_node_that_cannot_reach_the_leader_of_one() {
    let mesh = Mesh::start().await;
    mesh.break_link().await;
    let node = eventually("one end lacks the other's shard", async || {
        for (group, (near, far)) in mesh
            .groups
            .iter()
            .flat_map(|it| [(it, (1, 2)), (it, (2, 1))])
        {
            if mesh.leader(far, group.id).await == Some(far as u64) {
                return Some(near);
            }
        }
        None
    })
    .await;
    let addresses = [node, 3 - node, 3].map(|it| mesh.cluster.address(it));
    tokio::select! {
        _ = mesh.member(&addresses) => {}
        () = mesh.chat() => {}
    }
}

#[tokio::test]
async fn an_owner_behind_a_broken_link_is_asked_by_way_of_another_node() {
    let mesh = Mesh::start().await;
    let (mut holder, group) = (mesh.cluster.connect(2).await, mesh.groups[0]);
    let (reference, seq) = post_and_hold(&mut holder, &mesh.owner, group).await;
    let has_post = async || {
        let mut reader = mesh.cluster.connect(1).await;
        let found = reader.call(GetGroup { group: group.id }, None).await.ok()?;
        (found.seq >= seq).then_some(())
    };
    eventually("the first node has the post", has_post).await;
    mesh.break_link().await;
    let found = async || body(&mesh.cluster, 1, group, seq, reference).await;
    tokio::select! {
        found = eventually("the body is found", found) => assert_eq!(&found[..], TEXT),
        () = keep_supplying(&mut holder) => panic!("the owner's connection ended"),
    }
}

#[tokio::test]
async fn an_upload_is_cached_by_a_replica_that_gets_it_before_its_post() {
    let mesh = Mesh::start().await;
    let (cluster, owner) = (&mesh.cluster, &mesh.owner);
    // On a busy machine the link may come back too late, and then all is done again.
    let is_cached = async || {
        mesh.break_link().await;
        let mut led_by_an_end = None;
        for &group in &mesh.groups {
            if let Some(leader @ (1 | 2)) = mesh.leader(3, group.id).await {
                led_by_an_end = Some((group, 3 - leader as usize));
            }
        }
        let mut offered = None;
        if let Some((group, behind)) = led_by_an_end {
            let (folder, (reference, bare)) = (&cluster.configs[&behind].data, post(owner, group));
            offered = Some((folder, copies(folder, TEXT)));
            cluster.connect(3).await.save(&[bare]).await;
            offer(cluster, 3, owner, group, reference).await;
        }
        mesh.wires[0].carries.send_replace(true);
        let (folder, before) = offered?;
        let has_more = async || (copies(folder, TEXT) > before).then_some(());
        let stored = eventually("it is stored", has_more);
        timeout(Duration::from_secs(10), stored).await.ok()
    };
    eventually("the replica that was behind has the text", is_cached).await;
}

#[tokio::test]
async fn a_halt_reaches_a_node_that_cannot_reach_the_catalogs_leader() {
    let mesh = Mesh::start().await;
    let (cluster, group) = (&mesh.cluster, mesh.groups[0]);
    let genuine = header_after(cluster, group, 0).await;
    let beyond = FrameHeader {
        last: 1000,
        ..genuine.unverified().unwrap()
    };
    let proof = Signed::new(&beyond, &key_with_serial(cluster, genuine.serial()));
    mesh.break_link().await;
    mesh.end_that_leads_the_catalog().await;
    let mut reader = cluster.connect(3).await;
    reader.send(ClientMessage::Seen(proof.into())).await;
    for node in 1..=3 {
        let halted = async || {
            cluster.admin(node, "/status").await["halted"]
                .get(0)
                .cloned()
        };
        eventually("the node halts", halted).await;
    }
}

#[tokio::test]
async fn an_order_is_obeyed_across_a_broken_link_before_it_succeeds() {
    let mesh = Mesh::start().await;
    mesh.break_link().await;
    for (before, group) in mesh.groups.iter().enumerate() {
        let order = Order::Suspend(group.id);
        let near = eventually("the order is taken", async || {
            let near = mesh.end_that_leads_the_catalog().await;
            let admin = mesh.cluster.admin_client(near);
            // The wires run on this thread.
            let given = spawn_blocking(move || admin.post::<Value>("/orders", &order).is_ok());
            given.await.unwrap().then_some(near)
        })
        .await;
        let far = mesh.cluster.admin(3 - near, "/status").await;
        assert_eq!(far["suspended"].as_array().unwrap().len(), before + 1);
    }
}

#[tokio::test]
async fn an_order_is_obeyed_by_a_node_that_only_the_last_of_the_others_reaches() {
    let (mut cluster, mut wires) = (Cluster::write(7, |_| {}), Vec::new());
    for near in 1..=5 {
        let wire = Wire::to(cluster.configs[&near].peer_listen).await;
        let peers = &mut cluster.configs.get_mut(&7).unwrap().peers;
        peers.insert(near as _, wire.address.to_string());
        wires.push(wire);
    }
    (1..=7).for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    let (mut writer, mut groups) = (cluster.connect(6).await, Vec::new());
    for _ in 0..4 {
        groups.push(writer.found(&Member::new()).await.id);
    }
    wires
        .iter()
        .for_each(|it| _ = it.carries.send_replace(false));
    let linked = async || cluster.admin(7, "/status").await["linked"].clone();
    let is_down = async || (linked().await == serde_json::json!([6])).then_some(());
    eventually("the links are down", is_down).await;
    for (before, group) in groups.into_iter().enumerate() {
        eventually("the order is taken", async || {
            let (admin, order) = (cluster.admin_client(1), Order::Suspend(group));
            let given = spawn_blocking(move || admin.post::<Value>("/orders", &order).ok());
            given.await.unwrap()
        })
        .await;
        let far = cluster.admin(7, "/status").await;
        assert_eq!(far["suspended"].as_array().unwrap().len(), before + 1);
    }
}

#[tokio::test]
async fn a_revocation_holds_across_a_broken_link_before_it_is_acknowledged() {
    let mesh = Mesh::start().await;
    let mut writer = mesh.cluster.connect(3).await;
    mesh.break_link().await;
    let mut tried = 0;
    for first in mesh.groups.iter().chain(&mesh.groups) {
        let [kept, lost] = two_devices();
        for group in &mesh.groups {
            (writer.act(&kept, *group, Action::Join { invitation: None })).await;
        }
        let key = lost.device.key.public();
        (writer.act(&kept, *first, Action::RevokeKey { key, sig: None })).await;
        for node in [1, 2] {
            let decided = eventually("a post is decided", async || {
                for second in mesh.groups.iter().filter(|it| it.id != first.id) {
                    if mesh.leader(node, second.id).await.is_some() {
                        let mut thief = mesh.cluster.connect(node).await;
                        return verdicts(&thief.submit(&lost.posts(*second, 1)).await);
                    }
                }
                // This end has no other group to try.
                Some(Vec::new())
            });
            for verdict in decided.await {
                let is_rejected =
                    matches!(verdict, Verdict::Rejected(it) if it.reason == Reason::KeyRevoked);
                assert!(is_rejected, "at node {node}: {verdict:?}");
                tried += 1;
            }
        }
    }
    assert!(tried >= mesh.groups.len());
}

async fn keep_supplying(holder: &mut Client) {
    while let Some(message) = holder.receive().await {
        if let ServerMessage::Want(want) = message {
            supply(holder, want, TEXT, true).await;
        }
    }
}

#[tokio::test]
async fn a_client_of_one_balancer_leaves_a_node_that_is_cut_off() {
    let mesh = Mesh::start().await;
    let balancer = Wire::to(mesh.cluster.address(1)).await;
    let mut peer = mesh.member(&[balancer.address]).await;
    mesh.cut_off_first().await;
    balancer.server.send_replace(mesh.cluster.address(2));
    mesh.is_served(&mut peer).await;
}

#[tokio::test]
async fn a_client_of_one_relay_gets_away_from_a_node_that_is_cut_off() {
    let mesh = Mesh::start().await;
    let relay = mesh.cluster.relay(&mesh.addresses());
    let mut peer = mesh.member(&[relay.address()]).await;
    mesh.cut_off_first().await;
    mesh.is_served(&mut peer).await;
}

#[tokio::test]
async fn a_relay_of_one_balancer_leaves_a_node_that_is_cut_off() {
    let mesh = Mesh::start().await;
    let balancer = Wire::to(mesh.cluster.address(1)).await;
    let relay = mesh.cluster.relay(&[balancer.address]);
    let mut peer = mesh.member(&[relay.address()]).await;
    mesh.cut_off_first().await;
    balancer.server.send_replace(mesh.cluster.address(2));
    mesh.is_served(&mut peer).await;
}

#[tokio::test]
async fn a_relay_whose_nodes_cannot_serve_a_group_says_so() {
    let mesh = Mesh::start().await;
    let relay = mesh.cluster.relay(&[mesh.cluster.address(1)]);
    let group = mesh.groups[0];
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    reader.head().await;
    mesh.cut_off_first().await;
    eventually("the relay says so", async || {
        reader.send_probe(0).await;
        names(&mut reader.client, group.id).await.then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_calls_a_group_unserved_only_while_it_is_cut_off() {
    let mesh = Mesh::start().await;
    let until_it_says = async |wanted: bool| {
        for &Group { id: group, .. } in &mesh.groups {
            eventually("the node says whether it serves the group", async || {
                (mesh.first_calls_unserved(group).await == wanted).then_some(())
            })
            .await;
        }
    };
    mesh.first_serves_while_it_has_leaders().await;
    mesh.cut_off_first().await;
    until_it_says(true).await;
    (mesh.wires.iter()).for_each(|it| _ = it.carries.send_replace(true));
    until_it_says(false).await;
    mesh.first_serves_while_it_has_leaders().await;
}

#[tokio::test]
async fn a_load_balancer_is_turned_away_from_a_node_that_serves_less_than_another() {
    let mesh = Mesh::start().await;
    let status = async |node| {
        let admin = mesh.cluster.configs[&node].admin_listen;
        http(admin, "GET", "/serving", "").await.0
    };
    mesh.break_link().await;
    eventually("an end of the broken link is out", async || {
        let is_end_out = status(1).await == 503 || status(2).await == 503;
        (is_end_out && status(3).await == 200).then_some(())
    })
    .await;
    mesh.cut_off_first().await;
    eventually("only the node that is cut off is out", async || {
        ([status(1).await, status(2).await, status(3).await] == [503, 200, 200]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_says_so_if_it_cannot_list_the_groups() {
    let mesh = Mesh::start().await;
    mesh.cut_off_first().await;
    eventually("the node says so", async || {
        let mut client = mesh.cluster.connect(1).await;
        let list = serde_json::from_str::<ListGroups>("{}").unwrap();
        client.ask([list.into_call()]).await;
        let said = client.receive_any().await?;
        matches!(said, ServerMessage::Unserved(it) if it.group == GroupId([0; 20])).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_relay_takes_a_writer_away_from_a_node_that_is_cut_off() {
    let mesh = Mesh::start().await;
    let node = Wire::to(mesh.cluster.address(2)).await;
    node.carries.send_replace(false);
    let relay = mesh.cluster.relay(&[mesh.cluster.address(1), node.address]);
    let mut writer = eventually("a post is saved by way of the first node", async || {
        let mut writer = connect(relay.address()).await;
        writer.send_runs(&mesh.owner.posts(mesh.groups[0], 1)).await;
        matches!(writer.receive().await?, ServerMessage::Answers(_)).then_some(writer)
    })
    .await;
    node.carries.send_replace(true);
    mesh.cut_off_first().await;
    for &group in &mesh.groups {
        let runs = [mesh.owner.posts(group, 1), mesh.owner.backlog(group, 1, 1)];
        writer.save(&runs.concat()).await;
    }
}

/// Whether the server calls `group` unserved before its next pong.
async fn names(client: &mut Client, group: GroupId) -> bool {
    client.send(ClientMessage::Ping(Beat { token: 0 })).await;
    loop {
        match client.receive_any().await.unwrap() {
            ServerMessage::Unserved(unserved) => return unserved.group == group,
            ServerMessage::Pong(_) => return false,
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_client_keeps_its_connection_if_its_one_address_leads_to_the_same_node() {
    let mesh = Mesh::start().await;
    let balancer = Wire::to(mesh.cluster.address(1)).await;
    let mut peer = mesh.member(&[balancer.address]).await;
    mesh.cut_off_first().await;
    let before = balancer.connections().len();
    let tries = async || (balancer.connections().len() >= before + 2).then_some(());
    let run = async {
        loop {
            peer.next().await;
        }
    };
    tokio::select! {
        () = eventually("it has tried twice", tries) => {}
        () = run => {}
    }
    let kept = balancer.connections().into_iter().take(before);
    assert!(kept.filter_map(|it| it.upgrade()).count() > 0);
}

#[tokio::test]
async fn a_relay_leaves_an_upstream_relay_that_has_lost_its_node() {
    let (mut cluster, _, owner, group) = founded(3).await;
    let middle = [1, 2].map(|node| cluster.relay(&[cluster.address(node)]));
    let edge = cluster.relay(&middle.each_ref().map(|it| it.address()));
    let is_taken = async || {
        let (runs, path) = (owner.posts(group, 1), "/xrpc/example.hearth.submit");
        let input = serde_json::to_string(&Submit { runs, epoch: None }).unwrap();
        (http(edge.address(), "POST", path, &input).await.0 == 200).then_some(())
    };
    eventually("the chain takes a post", is_taken).await;
    cluster.kill(1);
    eventually("it takes one again", is_taken).await;
}

#[tokio::test]
async fn a_relay_sends_a_silent_holder_away_when_its_node_freezes() {
    let (cluster, _, owner, group) = founded(1).await;
    let wire = Wire::to(cluster.address(1)).await;
    let relay = cluster.relay(&[wire.address]);
    let mut holder = connect(relay.address()).await;
    let (reference, seq) = post_and_hold(&mut holder, &owner, group).await;
    let found = async || body(&cluster, 1, group, seq, reference).await;
    tokio::select! {
        _ = eventually("the owner is asked", found) => {}
        () = keep_supplying(&mut holder) => panic!("the owner's connection ended"),
    }
    // By now the node has answered all that the relay has sent for the holder.
    holder.save(&owner.posts(group, 1)).await;
    wire.carries.send_replace(false);
    while !matches!(holder.receive().await.unwrap(), ServerMessage::Error(_)) {}
}

#[tokio::test]
async fn a_relay_sends_a_writer_away_when_its_node_freezes_between_a_pong_and_the_answer() {
    let (cluster, _, owner, group) = founded(1).await;
    let wire = Wire::to(cluster.address(1)).await;
    wire.trap.send_replace(Some(b"#answers"));
    let relay = cluster.relay(&[wire.address]);
    let mut writer = connect(relay.address()).await;
    writer.send_runs(&owner.posts(group, 1)).await;
    assert!(matches!(
        writer.receive().await,
        Some(ServerMessage::Error(_))
    ));
}

#[tokio::test]
async fn no_connection_of_a_relays_is_quiet_for_long_enough_that_a_proxy_closes_it() {
    const PROXY_IDLE: Duration = Duration::from_secs(60);
    let (cluster, _, owner, group) = founded(1).await;
    let wire = Wire::to(cluster.address(1)).await;
    let relay = cluster.relay(&[wire.address]);
    let mut writer = connect(relay.address()).await;
    writer.save(&owner.posts(group, 1)).await;
    let call = GetGroup { group: group.id };
    writer.call(call, None).await.unwrap();
    for connection in wire.connections() {
        let count = || connection.upgrade().map(|it| it.load(Relaxed));
        let before = count();
        let has_moved = async || (count().is_none() || count() > before).then_some(());
        let moved = timeout(PROXY_IDLE, eventually("it carries more", has_moved)).await;
        moved.expect("a proxy would have closed it");
    }
}
