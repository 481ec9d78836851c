//! A relay follows the leads: lateness moves no writer, and takes no read away from the replicas.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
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
