//! Nodes join, leave and are replaced while writes go on. An operator's numbers count from 1.

use std::time::Duration;

use serde_json::Value;

use crate::scene::{Fault, Scene, pass_seconds, wait_for, wait_until};

fn busy(nodes: usize) -> Scene {
    let scene = Scene::with(nodes, 4, |_| {});
    scene.traffic.burst(true);
    scene
}

fn operate(scene: &Scene, words: &str) -> String {
    scene.cluster.operate(0, words).unwrap()
}

fn refusal(scene: &Scene, words: &str) -> String {
    scene.cluster.operate(0, words).unwrap_err().to_string()
}

/// Waits until the first node says something of the cluster.
#[track_caller]
fn await_overview(scene: &Scene, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    wait_for(what, || {
        scene.cluster.nodes[0].overview().ok().filter(&holds)
    })
}

fn column(overview: &Value, name: &str) -> Vec<u64> {
    let nodes = overview["nodes"].as_array().unwrap().iter();
    nodes.map(|node| node[name].as_u64().unwrap()).collect()
}

#[track_caller]
fn await_spread(scene: &Scene, shards: std::ops::RangeInclusive<u64>) {
    await_overview(scene, "shards and leaders to spread", |it| {
        let leads = column(it, "leads");
        it["atRest"] == true
            && it["short"] == 0
            && column(it, "shards").iter().all(|it| shards.contains(it))
            && leads.iter().max().unwrap() - leads.iter().min().unwrap() <= 3
    });
}

#[test]
fn one_node_grows_to_three_and_its_data_outlives_it() {
    let mut scene = busy(1);
    assert!(refusal(&scene, "drain 1").contains("join another node first"));
    scene.grow("");
    let third = scene.grow("");
    await_overview(&scene, "a move", |it| column(it, "shards")[third] > 8);
    scene.inject(&[third], Fault::Kill);
    scene.progress();
    scene.undo(&[third], Fault::Kill);
    await_spread(&scene, 65..=65);
    scene.inject(&[0], Fault::Wipe);
    scene.undo(&[0], Fault::Wipe);
    scene.finish();
}

#[test]
fn three_nodes_grow_to_six_and_shrink_while_nodes_are_killed() {
    let mut scene = busy(3);
    for (number, zone) in [(1, "a"), (2, "b"), (3, "c")] {
        operate(&scene, &format!("label {number} --zone {zone}"));
    }
    for zone in ["a", "b", "c"] {
        scene.grow(zone);
    }
    // The second node leads the catalog, and so the moves.
    scene.inject(&[1], Fault::Kill);
    scene.progress();
    scene.undo(&[1], Fault::Kill);
    await_spread(&scene, 30..=35);

    // Every shard is in three zones, so it can do without one.
    scene.inject(&[2, 5], Fault::Kill);
    scene.progress();
    scene.undo(&[2, 5], Fault::Kill);
    scene.recover();

    operate(&scene, "drain 4 --no-wait");
    operate(&scene, "drain 5 --no-wait");
    scene.inject(&[3], Fault::Kill);
    scene.progress();
    scene.undo(&[3], Fault::Kill);
    assert!(operate(&scene, "drain 4").contains("Node 4 is drained"));
    assert!(operate(&scene, "status").contains("up, drained"));
    for place in [5, 4, 2] {
        if place == 2 {
            assert!(refusal(&scene, "remove 3").contains("too few nodes"));
            operate(&scene, "undrain 4");
        }
        operate(&scene, &format!("remove {}", place + 1));
        let mut node = scene.dismiss(place);
        assert!(node.process.wait(Duration::from_secs(60)));
        assert!(node.process.last_words().contains("was removed"));
    }
    await_spread(&scene, 65..=65);
    scene.finish();
}

#[test]
fn a_dead_node_is_replaced_and_once_removed_cannot_come_back() {
    let mut scene = busy(3);
    operate(&scene, "policy --replace-after 2s");
    scene.inject(&[1], Fault::Kill);
    pass_seconds(4);
    let alone = await_overview(&scene, "an answer", |it| it["leaderless"] == 0);
    assert_eq!(column(&alone, "shards"), [65, 65, 65]);
    assert!(operate(&scene, "status").contains("65 short of replicas"));

    scene.grow("");
    await_overview(&scene, "the replacement", |it| {
        it["short"] == 0 && column(it, "shards") == [65, 0, 65, 65]
    });
    operate(&scene, "remove 2");

    // Its disk says that it votes in every shard, and with the first node it would be a majority.
    scene.inject(&[2, 3], Fault::Kill);
    let mut removed = scene.dismiss(1);
    scene.without_majority(|scene| {
        removed.process.start().unwrap();
        wait_until("the removed node to stop", || {
            let linked = scene.cluster.nodes[0].status().unwrap()["linked"].take();
            assert!(!linked.as_array().unwrap().contains(&2.into()));
            removed.process.ended().is_some()
        });
    });
    assert!(removed.process.last_words().contains("was removed"));
    scene.undo(&[1, 2], Fault::Kill);
    scene.finish();
}

#[test]
fn twelve_nodes_outlast_the_loss_of_each_zone() {
    let mut scene = Scene::with(12, 4, |spec| {
        (spec.replicas, spec.shards, spec.zones) = (3, Some(12), 3);
    });
    for (zone, fault) in [Fault::Isolate, Fault::Kill, Fault::Pause]
        .into_iter()
        .enumerate()
    {
        let nodes = Vec::from_iter((zone..12).step_by(3));
        scene.inject(&nodes, fault);
        scene.progress();
        scene.undo(&nodes, fault);
        scene.recover();
    }
    scene.finish();
}
