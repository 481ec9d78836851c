//! A server says that the whole host is late only while it has evidence that the fault is not its own.

use std::time::Duration;

use hearth_core::wire::{Beat, ClientMessage, Poll, ServerMessage};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::feeds::founded;
use crate::lines::Lines;
use crate::reader::{Reader, after, connect};
use crate::sieve::sieve;
use crate::support::{Cluster, Group, Member, eventually};

impl Reader {
    /// Probes, waits as long as a client does, and says whether `#late` then comes before a second pong.
    async fn is_told_late(&mut self) -> bool {
        self.send_probe(1).await;
        sleep(Duration::from_secs(1)).await;
        let mut is_told = false;
        for token in [1, 2] {
            self.client.send(ClientMessage::Ping(Beat { token })).await;
            loop {
                match self.client.receive_any().await.unwrap() {
                    ServerMessage::Late(_) => is_told = true,
                    ServerMessage::Pong(_) => break,
                    _ => {}
                }
            }
        }
        is_told
    }
}

#[tokio::test]
async fn a_relay_whose_nodes_talk_but_confirm_nothing_says_so_until_it_loses_them() {
    let (mut cluster, _, _, group) = founded(3).await;
    let is_probe = |it: &ClientMessage| matches!(it, ClientMessage::Probe(_));
    let mut upstreams = Vec::new();
    for node in 1..=3 {
        upstreams.push(sieve(cluster.address(node), is_probe).await);
    }
    let relay = cluster.relay(&upstreams);
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    reader.reach(2).await;
    eventually("it says so", async || {
        reader.is_told_late().await.then_some(())
    })
    .await;

    (1..=3).for_each(|node| cluster.kill(node));
    eventually("it no longer does", async || {
        (!reader.is_told_late().await).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_relay_says_that_a_live_edit_only_waits_without_asking_its_node() {
    let (cluster, _, owner, group) = founded(1).await;
    // Nothing of any guest's reaches the node, so no word can be the node's.
    let is_guests = |it: &ClientMessage| matches!(it, ClientMessage::Carried(_));
    let relay = cluster.relay(&[sieve(cluster.address(1), is_guests).await]);
    eventually("it says so", async || {
        let mut writer = connect(relay.address()).await;
        writer.send_runs(&owner.posts(group, 1)).await;
        writer.send(ClientMessage::Ping(Beat { token: 1 })).await;
        writer.send(ClientMessage::Ping(Beat { token: 2 })).await;
        loop {
            match writer.receive_any().await? {
                ServerMessage::Answers(it) => return it.runs.is_empty().then_some(()),
                ServerMessage::Pong(Beat { token: 3 }) => return None,
                ServerMessage::Pong(Beat { token: 2 }) => {
                    writer.send(ClientMessage::Ping(Beat { token: 3 })).await;
                }
                _ => {}
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_relay_keeps_its_feed_at_a_node_that_is_only_late() {
    let (cluster, _, _, group) = founded(3).await;
    // A relay whose nodes talk and confirm nothing says that the host is late, so it stands for such a node.
    let is_probe = |it: &ClientMessage| matches!(it, ClientMessage::Probe(_));
    let mut upstreams = Vec::new();
    for node in 1..=3 {
        upstreams.push(sieve(cluster.address(node), is_probe).await);
    }
    let late = cluster.relay(&upstreams);
    let mut first = Reader::start(late.address(), after(group, 0)).await;
    eventually("it says so", async || {
        first.is_told_late().await.then_some(())
    })
    .await;

    // On a busy machine the word itself may come too late, so it has more than one chance.
    eventually("a relay has stayed", async || {
        let (sender, mut asked) = tokio::sync::mpsc::unbounded_channel();
        let note = move |it: &ClientMessage| sender.send(it.clone()).is_err();
        let relay = cluster.relay(&[sieve(late.address(), note).await]);
        let mut reader = Reader::start(relay.address(), after(group, 0)).await;
        reader.reach(2).await;
        reader.send_probe(1).await;
        // A second probe goes up only once the first has been given up.
        let (mut follows, mut probes) = (0, 0);
        while probes < 2 {
            match asked.recv().await.unwrap() {
                ClientMessage::Follow(_) => follows += 1,
                ClientMessage::Probe(_) => probes += 1,
                _ => {}
            }
        }
        (follows == 1).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_does_not_blame_the_host() {
    let (mut cluster, _, _, group) = founded(3).await;
    let mut reader = Reader::start(cluster.address(1), after(group, 0)).await;
    reader.head().await;
    (2..=3).for_each(|node| cluster.kill(node));
    eventually("it knows that it is cut off", async || {
        reader
            .client
            .send(ClientMessage::Ping(Beat { token: 0 }))
            .await;
        matches!(reader.client.receive().await?, ServerMessage::CutOff(_)).then_some(())
    })
    .await;
    assert!(!reader.is_told_late().await);
}

/// A client that is not told gives up its texts.
#[tokio::test]
async fn an_outage_is_reported_to_a_client_that_only_polls() {
    let (mut cluster, _, _, group) = founded(3).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut readers = Vec::new();
    for address in [cluster.address(1), relay.address()] {
        let mut reader = Reader::start(address, after(group, 0)).await;
        reader.head().await;
        readers.push(reader.client);
    }
    (2..=3).for_each(|node| cluster.kill(node));
    for mut client in readers {
        eventually("it says that it is cut off", async || {
            let poll = Poll {
                token: 1,
                summaries: Vec::new(),
                awake: None,
                nonce: None,
            };
            client.send(ClientMessage::Poll(poll)).await;
            loop {
                match client.receive().await.unwrap() {
                    ServerMessage::CutOff(_) => return Some(()),
                    ServerMessage::Heads(_) => return None,
                    _ => {}
                }
            }
        })
        .await;
    }
}

/// Every client then keeps its texts. A watching one probes, and is told of its own group.
#[tokio::test]
async fn a_relay_reports_an_outage_when_most_of_its_nodes_are_down_and_when_all_are() {
    for dead in [2, 3] {
        let (mut cluster, _, _, group) = founded(3).await;
        let relay = cluster.relay(&[1, 2, 3].map(|it| cluster.address(it)));
        let mut reader = Reader::start(relay.address(), after(group, 0)).await;
        reader.head().await;
        (1..=dead).for_each(|node| cluster.kill(node));
        until_unserved(&mut reader, group).await;
    }
}

async fn until_unserved(reader: &mut Reader, group: Group) {
    eventually("it says that it cannot serve the group", async || {
        reader.send_probe(1).await;
        let client = &mut reader.client;
        client.send(ClientMessage::Ping(Beat { token: 1 })).await;
        loop {
            match client.receive_any().await.unwrap() {
                ServerMessage::Unserved(it) if it.group == group.id => return Some(()),
                ServerMessage::Pong(_) => return None,
                _ => {}
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_node_reports_an_outage_though_it_hears_a_replica_that_has_lost_its_disk() {
    let (mut cluster, _, _, group) = founded(3).await;
    let mut reader = Reader::start(cluster.address(3), after(group, 0)).await;
    reader.head().await;
    (1..=2).for_each(|node| cluster.kill(node));
    std::fs::remove_dir_all(&cluster.configs[&1].data).unwrap();
    cluster.start_node(1);
    eventually("it hears the emptied node", async || {
        (cluster.admin(3, "/status").await["linked"] == json!([1])).then_some(())
    })
    .await;
    until_unserved(&mut reader, group).await;
}

#[tokio::test]
async fn a_node_reports_an_outage_of_a_shard_that_has_a_leader_if_most_nodes_are_down() {
    let (mut cluster, owner) = (Cluster::start(5).await, Member::new());
    let replicas = |it: &Value| Vec::<usize>::deserialize(&it["replicas"]).unwrap();
    let shards = cluster.admin(1, "/status").await["shards"].take();
    let keepers = replicas(shards.as_array().unwrap().last().unwrap());
    let mut client = cluster.connect(1).await;
    let (group, left) = loop {
        let group = client.found(&owner).await;
        let mut own = replicas(&cluster.admin(1, &format!("/groups/{}", group.id)).await);
        own.sort_by_key(|it| keepers.contains(it));
        if !keepers.contains(&own[0]) {
            break (group, [own[0], own[1]]);
        }
    };
    let mut reader = Reader::start(cluster.address(left[0]), after(group, 0)).await;
    reader.head().await;
    (1..=5)
        .filter(|it| !left.contains(it))
        .for_each(|it| cluster.kill(it));
    eventually("the group has a leader", async || {
        let place = cluster
            .admin(left[0], &format!("/groups/{}", group.id))
            .await;
        left.contains(&(place["leader"].as_u64()? as usize))
            .then_some(())
    })
    .await;
    until_unserved(&mut reader, group).await;
}

#[tokio::test]
async fn a_relay_reports_an_outage_when_some_nodes_are_cut_off_and_the_rest_cannot_serve() {
    let lines = Lines::start(5, |_| {}).await;
    let (cluster, groups) = (&lines.cluster, lines.found(&Member::new()).await);
    let shards = cluster.admin(1, "/status").await["shards"].take();
    let replicas = |it: &Value| Vec::<usize>::deserialize(&it["replicas"]).unwrap();
    let keepers = replicas(shards.as_array().unwrap().last().unwrap());
    // The pair that is left goes on leading a shard, so it never says that it is cut off.
    let mut pair = replicas(&lines.place(1, groups[0].id).await);
    for group in &groups {
        let own = replicas(&lines.place(1, group.id).await);
        if own.iter().any(|it| !keepers.contains(it)) {
            pair = own;
        }
    }
    pair.sort_by_key(|it| keepers.contains(it));
    pair.truncate(2);
    let relay = cluster.relay(&[1, 2, 3, 4, 5].map(|it| cluster.address(it)));
    let mut readers = Vec::new();
    for group in groups {
        let mut reader = Reader::start(relay.address(), after(group, 0)).await;
        reader.head().await;
        readers.push((reader, group));
    }
    for lone in (1..=5).filter(|it| !pair.contains(it)) {
        (1..=5).for_each(|other| lines.cut(lone, other));
    }
    for (mut reader, group) in readers {
        until_unserved(&mut reader, group).await;
    }
}

/// A personal server's first message is for a node, and nothing behind that is read.
#[tokio::test]
async fn a_relay_with_no_node_reports_the_outage_to_a_client_that_begins_by_writing() {
    let (mut cluster, _, owner, group) = founded(3).await;
    let relay = cluster.relay(&[1, 2, 3].map(|it| cluster.address(it)));
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    reader.head().await;
    (1..=3).for_each(|node| cluster.kill(node));
    eventually("it says that it is cut off", async || {
        let mut client = connect(relay.address()).await;
        client.send_runs(&owner.posts(group, 1)).await;
        while !matches!(client.receive_any().await?, ServerMessage::CutOff(_)) {}
        Some(())
    })
    .await;
}

/// A client that is told of an outage keeps its texts, though they may have been retracted.
#[tokio::test]
async fn a_sound_host_reports_no_outage_and_sends_nobody_away() {
    // A lone node meets no election, and is slower than no other.
    let (cluster, _, _, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    for address in [cluster.address(1), relay.address()] {
        let mut reader = Reader::start(address, after(group, 0)).await;
        reader.head().await;
        for token in 1..=3 {
            let poll = Poll {
                token,
                summaries: Vec::new(),
                awake: None,
                nonce: None,
            };
            reader.client.send(ClientMessage::Poll(poll)).await;
            loop {
                match reader.client.receive().await.unwrap() {
                    ServerMessage::Heads(_) => break,
                    it @ (ServerMessage::CutOff(_) | ServerMessage::Slow(_)) => panic!("{it:?}"),
                    _ => {}
                }
            }
        }
    }
}
