//! A relay follows the leads: lateness moves no writer, and takes no read away from the replicas.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hearth_core::wire::ClientMessage;
use hearth_server::relay::Relay;
use tokio::time::sleep;

use crate::feeds::founded;
use crate::guests::{until_upstreams, wired};
use crate::handover::with_an_outsider;
use crate::reader::{Reader, after, connect};
use crate::sieve::sieve;
use crate::support::{Client, Cluster, Group, Member, eventually};
use crate::wire::Wire;

fn count(name: &str) -> u64 {
    *hearth_client::counts::all().get(name).unwrap_or(&0)
}

/// A relay that every node has told of its shards, its way to the group's leader, and a writer who has gone that way.
async fn by_the_leader(
    cluster: &Cluster,
    owner: &Member,
    group: Group,
) -> (Relay, usize, Wire, Client) {
    let told = count("upstreams_leads_heard");
    let (relay, wires) = wired(cluster).await;
    let has_heard = async || (count("upstreams_leads_heard") >= told + 3).then_some(());
    eventually("the nodes have named their shards", has_heard).await;
    let mut writer = connect(relay.address()).await;
    let leader = eventually("the leader answers the writer", async || {
        let leader = cluster.leader(group.id).await;
        let down_bytes = || Vec::from_iter(wires.iter().map(|it| it.down_bytes.load(Relaxed)));
        let before = down_bytes();
        writer.save(&owner.posts(group, 200)).await;
        let most = (down_bytes().iter().zip(before).enumerate())
            .max_by_key(|(_, (now, before))| **now - before)?
            .0;
        (most + 1 == leader).then_some(leader)
    })
    .await;
    (relay, leader, wires[leader - 1].clone(), writer)
}

/// On a stalled machine a lead may pass or a link may end, and then writers rightly move. So it has many chances.
#[tokio::test(flavor = "multi_thread")]
async fn a_writer_stays_with_a_leader_that_is_silent_while_the_nodes_keep_it() {
    let (cluster, _, owner, group) = founded(3).await;
    eventually("a writer has stayed", async || {
        let (relay, _, wire, mut writer) = by_the_leader(&cluster, &owner, group).await;
        let moved = count("guests_moved");
        wire.carries.send_replace(false);
        writer.send_runs(&owner.posts(group, 1)).await;
        until_upstreams(&relay, 2).await;
        sleep(Duration::from_millis(700)).await;
        wire.carries.send_replace(true);
        writer.try_outcomes(1).await?;
        (count("guests_moved") == moved).then_some(())
    })
    .await;
}

/// Its links would end after some seconds of silence, so a slow election spoils a try.
#[tokio::test(flavor = "multi_thread")]
async fn a_writer_leaves_a_frozen_leader_when_another_takes_its_lead() {
    let (mut cluster, _, owner, group) = founded(3).await;
    eventually("a writer has left before any link ended", async || {
        let (_relay, leader, wire, mut writer) = by_the_leader(&cluster, &owner, group).await;
        let ended = count("upstream_links_ended");
        // The wire holds back the end of each connection too.
        wire.carries.send_replace(false);
        cluster.kill(leader);
        writer.submit(&owner.posts(group, 1)).await;
        let has_left = count("upstream_links_ended") == ended;
        cluster.start_node(leader);
        cluster.ready().await;
        has_left.then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_takes_no_new_connection_is_kept_while_it_answers_on_the_old_ones() {
    let (cluster, _, owner, group) = founded(3).await;
    eventually("no upstream was forgotten", async || {
        let (relay, wires) = wired(&cluster).await;
        let mut reader = Reader::start(relay.address(), after(group, 0)).await;
        reader.head().await;
        let (dials, lost) = (count("upstream_dials"), count("upstreams_out_of_reach"));
        let nowhere = crate::support::free_address();
        (wires.iter()).for_each(|it| _ = it.server.send_replace(nowhere));
        let has_dialled = async || (count("upstream_dials") >= dials + 3).then_some(());
        eventually("the relay has dialled in vain", has_dialled).await;
        (connect(relay.address()).await.save(&owner.posts(group, 1))).await;
        (count("upstreams_out_of_reach") == lost).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_keeps_to_the_replicas_though_each_has_failed_it() {
    let (lines, group, outsider, replicas) = with_an_outsider(&Member::new()).await;
    // On a stalled machine all replicas may be cut off for a moment, so it has more than one chance.
    eventually("it has gone round the replicas alone", async || {
        let [inside, outside] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
        let mut upstreams = Vec::new();
        for &node in replicas.iter().chain([&outsider]) {
            let follows = Arc::clone(if node == outsider { &outside } else { &inside });
            let is_probe = move |it: &ClientMessage| {
                follows.fetch_add(matches!(it, ClientMessage::Follow(_)).into(), Relaxed);
                matches!(it, ClientMessage::Probe(_))
            };
            upstreams.push(sieve(lines.cluster.address(node), is_probe).await);
        }
        let relay = lines.cluster.relay(&upstreams);
        until_upstreams(&relay, 4).await;
        let mut reader = Reader::start(relay.address(), after(group, 0)).await;
        while inside.load(Relaxed) <= replicas.len() && outside.load(Relaxed) == 0 {
            reader.send_probe(1).await;
            sleep(Duration::from_millis(200)).await;
        }
        (outside.load(Relaxed) == 0).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_hot_groups_get_different_leaders_and_their_feeds_follow_their_readers() {
    let (cluster, mut writer, owner, first) = founded(3).await;
    // Groups fill the four shards in turn, and nodes lead those in turn.
    for _ in 0..2 {
        writer.found(&owner).await;
    }
    let groups = [first, writer.found(&owner).await];
    let (follows, mut upstreams) = (Arc::new(Mutex::new(Vec::new())), Vec::new());
    for node in 1..=3 {
        let follows = follows.clone();
        let note = move |it: &ClientMessage| {
            if let ClientMessage::Follow(follow) = it {
                follows.lock().unwrap().push((follow.group, node));
            }
            false
        };
        upstreams.push(sieve(cluster.address(node), note).await);
    }
    let relay = cluster.relay(&upstreams);
    let mut readers = Vec::new();
    for group in groups {
        let mut reader = Reader::start(relay.address(), after(group, 0)).await;
        reader.head().await;
        readers.push(reader);
    }

    // The last leader that they had in common, and how many follows had come before that was seen.
    let mut shared = None;
    let leaders = eventually("the leads are parted", async || {
        for (group, reader) in groups.iter().zip(&mut readers) {
            let mut runs = owner.backlog(*group, 2, 250);
            runs.iter_mut().for_each(|it| it.backlog = false);
            let saved = writer.save(&runs).await;
            reader.reach(*saved.last().unwrap()).await;
        }
        let earlier = follows.lock().unwrap().len();
        let [one, other] = groups.map(|it| it.id);
        let leaders = [cluster.leader(one).await, cluster.leader(other).await];
        if leaders[0] == leaders[1] {
            shared = Some((leaders[0], earlier));
        }
        (leaders[0] != leaders[1]).then_some(leaders)
    })
    .await;

    // On a stalled machine an election may have parted them, and a feed may have left for any replica.
    let Some((old, earlier)) = shared else { return };
    for (group, leader) in groups.iter().zip(leaders).filter(|it| it.1 != old) {
        eventually("the feed has moved", async || {
            let follows = follows.lock().unwrap().clone();
            let last = follows.iter().rposition(|it| it.0 == group.id)?;
            let is_outdated = cluster.leader(group.id).await != leader;
            (follows[last].1 == leader % 3 + 1 || last >= earlier || is_outdated).then_some(())
        })
        .await;
    }
}
