//! No server goes on giving out a body that the operator has barred, or that may have been retracted.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hearth_core::wire::Follow;
use hearth_core::wire::call::GetGroup;
use hearth_core::{Action, GroupId, RoleSpec, Seq, Within};
use hearth_replica::catalog::Order;
use serde_json::Value;

use crate::bodies::{TEXT, attach, body, is_given, post, setting, until_copies};
use crate::reader::{Reader, after, connect};
use crate::support::{Cluster, Group, Member, eventually};

fn give(cluster: &Cluster, order: Order) -> anyhow::Result<Value> {
    cluster.admin_client(1).post("/orders", &order)
}

/// Whether somebody who follows from just before entry `seq` is sent its body.
async fn is_fed(address: SocketAddr, group: Group, seq: Seq) -> bool {
    let reader = first_fed(address, group, seq).await;
    reader.is_some_and(|it| it.bodies.contains_key(&seq))
}

/// That reader once it has the entry, unless it is refused.
async fn first_fed(address: SocketAddr, group: Group, seq: Seq) -> Option<Reader> {
    let mut reader = Reader::start(address, after(group, seq - 1)).await;
    reader.is_fed(seq).await.then_some(reader)
}

#[tokio::test]
async fn a_purge_that_names_the_wrong_group_is_refused_and_the_right_one_erases() {
    let (cluster, mut client, owner, group) = setting().await;
    let other = client.found(&Member::new()).await;
    let (post, _) = client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    let refusal = give(&cluster, Order::Purge(other.id, post)).unwrap_err();
    assert!(
        format!("{refusal:#}").contains("no such post"),
        "{refusal:#}"
    );
    give(&cluster, Order::Purge(group.id, post)).unwrap();
    until_copies(&cluster, TEXT, 0).await;
}

#[tokio::test]
async fn a_purge_of_a_post_that_no_replica_can_place_covers_every_log() {
    let mut cluster =
        Cluster::start_with(3, |layout| (layout.replicas, layout.shards) = (1, 6)).await;
    cluster.until_at_rest(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let shards = cluster.admin(1, "/status").await["shards"].take();
    let catalog = shards.as_array().unwrap().last().unwrap();
    let keeper = catalog["leader"].as_u64().unwrap() as usize;
    let mut posts = Vec::new();
    for _ in 0..6 {
        let group = client.found(&owner).await;
        posts.push((group.id, client.post(&owner, group, TEXT).await.0));
    }
    cluster.kill(keeper % 3 + 1);
    let admin = cluster.admin_client(keeper);
    for (group, post) in posts {
        (admin.post::<Value>("/orders", &Order::Purge(group, post))).unwrap();
    }
    let book = admin.get::<Value>("/orders/book").unwrap();
    let mut orders = book["orders"].as_array().unwrap().iter();
    assert!(orders.any(|it| {
        let order = serde_json::from_value(it["order"].clone()).unwrap();
        matches!(order, Order::Purge(GroupId::UNKNOWN, _))
    }));
}

#[tokio::test]
async fn a_stored_purge_erases_whatever_group_it_names() {
    let (cluster, mut client, owner, group) = setting().await;
    let (post, _) = client.post(&owner, group, TEXT).await;
    until_copies(&cluster, TEXT, 3).await;
    give(&cluster, Order::Suspend(group.id)).unwrap();
    let mut book = cluster
        .admin_client(1)
        .get::<Value>("/orders/book")
        .unwrap();
    let wrong = Order::Purge(GroupId([7; 20]), post);
    book["orders"][0]["order"] = serde_json::to_value(wrong).unwrap();
    // The releases that stored such orders wrote no digest.
    book["digest"] = Value::Null;
    (cluster.admin_client(1).post::<Value>("/orders/book", &book)).unwrap();
    until_copies(&cluster, TEXT, 0).await;
}

#[tokio::test]
async fn a_purge_or_a_suspension_empties_the_feeds_of_a_node_and_of_chained_relays() {
    let (cluster, mut client, owner, group) = setting().await;
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    let addresses = [cluster.address(1), near.address(), far.address()];
    for is_purge in [true, false] {
        let mut readers = Vec::new();
        for address in addresses {
            let mut reader = Reader::start(address, after(group, 0)).await;
            reader.head().await;
            readers.push(reader);
        }
        let (post, seq) = client.post(&owner, group, TEXT).await;
        for reader in &mut readers {
            reader.reach(seq).await;
        }
        let order = match is_purge {
            true => Order::Purge(group.id, post),
            false => Order::Suspend(group.id),
        };
        give(&cluster, order).unwrap();
        for (reader, address) in readers.iter_mut().zip(addresses) {
            let ended = tokio::time::timeout(crate::support::DEADLINE, reader.end()).await;
            ended.expect("the frames that hold the body are given up");
            assert!(!is_fed(address, group, seq).await);
        }
    }
}

#[tokio::test]
async fn a_node_that_is_cut_off_gives_no_body_after_30_seconds_nor_does_its_relay() {
    let (mut cluster, mut client, owner, group) = setting().await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let (reference, run) = post(&owner, group);
    let seq = client.save(&[attach(run, TEXT, false)]).await[0];
    let addresses = [cluster.address(1), relay.address()];
    let (mut readers, mut admitted) = (Vec::new(), Vec::new());
    for address in addresses {
        eventually("it is fed", async || {
            is_fed(address, group, seq).await.then_some(())
        })
        .await;
        readers.push(Reader::start(address, after(group, seq)).await);
        let (mut member, call) = (connect(address).await, GetGroup { group: group.id });
        eventually("a member is let in", async || {
            member
                .call(call.clone(), Some(&owner))
                .await
                .ok()
                .filter(|it| !it.stale)
        })
        .await;
        admitted.push(member);
    }
    cluster.kill(2);
    cluster.kill(3);
    let cut = Instant::now();
    eventually("no body is given", async || {
        let is_late = cut.elapsed() >= Duration::from_secs(30);
        let mut is_out = false;
        for (address, member) in addresses.into_iter().zip(&mut admitted) {
            is_out |= is_given(member, &owner, group, reference).await;
            is_out |= is_fed(address, group, seq).await;
        }
        assert!(!(is_out && is_late));
        (!is_out).then_some(())
    })
    .await;
    for member in admitted {
        let pass = Some(member.pass(&owner.device).into());
        let mut reader = Reader::over(
            member,
            Follow {
                pass,
                ..after(group, seq - 1)
            },
        )
        .await;
        reader.reach(seq).await;
        assert!(reader.bodies.is_empty());
    }

    cluster.start_node(2);
    eventually("it is given again", async || {
        body(&cluster, 1, group, seq, reference).await
    })
    .await;
    for address in addresses {
        eventually("it is fed", async || {
            is_fed(address, group, seq).await.then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_node_that_is_cut_off_takes_no_group_for_public_after_30_seconds_nor_does_its_relay() {
    let (mut cluster, _, _, group) = setting().await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let addresses = [cluster.address(1), relay.address()];
    let served = async || {
        let mut count = 0;
        for address in addresses {
            let (mut stranger, call) = (connect(address).await, GetGroup { group: group.id });
            count += usize::from(stranger.call(call, None).await.is_ok());
            count += usize::from(first_fed(address, group, 1).await.is_some());
        }
        count
    };
    eventually("all serve", async || (served().await == 4).then_some(())).await;
    cluster.kill(2);
    cluster.kill(3);
    let cut = Instant::now();
    eventually("none serves", async || {
        let (is_late, count) = (cut.elapsed() >= Duration::from_secs(30), served().await);
        assert!(count == 0 || !is_late);
        (count == 0).then_some(())
    })
    .await;
    cluster.start_node(2);
    eventually("all serve", async || (served().await == 4).then_some(())).await;
}

#[tokio::test]
async fn a_node_that_was_away_learns_the_orders_without_the_catalog() {
    let mut cluster = Cluster::start_with(5, |layout| layout.replicas = 5).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let (post, _) = client.post(&owner, group, TEXT).await;
    cluster.stop(5);
    for order in [Order::Purge(group.id, post), Order::Suspend(group.id)] {
        eventually("it is ordered", async || give(&cluster, order).ok()).await;
    }
    let obeys = async |cluster: &Cluster, node| {
        let status = cluster.admin(node, "/status").await;
        (status["purged"] == 1 && status["suspended"][0].is_string()).then_some(())
    };
    eventually("a peer obeys", async || obeys(&cluster, 4).await).await;
    (1..=3).for_each(|node| cluster.kill(node));
    cluster.start_node(5);
    eventually("it obeys", async || obeys(&cluster, 5).await).await;
}

#[tokio::test]
async fn a_node_that_was_down_at_a_purge_confirms_no_reply_with_that_text() {
    let (mut cluster, mut client, owner, group) = setting().await;
    for _ in 0..4 {
        let (post, _) = client.post(&owner, group, TEXT).await;
        until_copies(&cluster, TEXT, 3).await;
        cluster.stop(3);
        let order = Order::Purge(group.id, post);
        eventually("it is ordered", async || give(&cluster, order).ok()).await;
        cluster.start_node(3);
        let mut reader = cluster.connect(3).await;
        let first = eventually("a confirmed reply", async || {
            let reply = reader.call(crate::calls::newest(group), None).await;
            reply.ok().filter(|it| !it.stale)
        });
        let bytes = hearth_core::cbor::encode(&first.await);
        assert!(!bytes.windows(TEXT.len()).any(|it| it == TEXT));
        until_copies(&cluster, TEXT, 0).await;
        cluster.ready().await;
    }
}

#[tokio::test]
async fn a_purge_that_could_not_find_its_log_ends_a_private_channels_feed() {
    ends_a_private_channels_feed(|group| group).await;
}

#[tokio::test]
async fn a_purge_that_names_no_group_ends_a_private_channels_feed() {
    ends_a_private_channels_feed(|_| GroupId::UNKNOWN).await;
}

/// Stores a purge of a private post, under the id that `named` gives for its group's.
async fn ends_a_private_channels_feed(named: fn(GroupId) -> GroupId) {
    let (cluster, mut client, owner, group) = setting().await;
    let (name, rank, permissions) = ("staff".to_owned(), 1, Vec::new());
    let spec = RoleSpec {
        name: name.clone(),
        rank,
        permissions,
    };
    let (role, _) = client.act(&owner, group, Action::CreateRole { spec }).await;
    let creation = Action::CreatePrivateChannel { name, role };
    let (channel, _) = client.act(&owner, group, creation).await;
    let id = Within {
        group: group.id,
        channel,
    }
    .log();
    let log = Group { id, channel };
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut reader = Reader::as_member(relay.address(), after(log, 0), &owner).await;
    let (post, seq) = client.post(&owner, log, TEXT).await;
    reader.reach(seq).await;

    let other = client.found(&Member::new()).await;
    give(&cluster, Order::Suspend(other.id)).unwrap();
    let mut book: Value = cluster.admin_client(1).get("/orders/book").unwrap();
    book["orders"][0]["order"] = serde_json::to_value(Order::Purge(named(group.id), post)).unwrap();
    book["digest"] = Value::Null;
    (cluster.admin_client(1).post::<Value>("/orders/book", &book)).unwrap();
    let ended = tokio::time::timeout(crate::support::DEADLINE, reader.end()).await;
    ended.expect("the frames that hold the body are given up");
}
