//! Crashes at each step of a flush or a merge, and disks that fill.

use hearth_replica::ShardId;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::Budget;

use crate::model::Model;
use crate::node::{Node, SHARD};

/// Fails the first or second flush as `arrange` says, crashes, and replays. Returns whether the
/// flush failed, and whether it was stored.
fn crash_in_flush(seed: u64, first: bool, arrange: impl Fn(&Node)) -> (bool, bool) {
    let mut model = Model::new(seed);
    let (mut node, mut peer) = (Node::new(crate::node::TIGHT), Node::new(crate::node::TIGHT));
    if !first {
        model.grow(3);
        (node, peer) = (Node::with(&model), Node::with(&model));
    }
    model.grow(3);
    node.catch_up(&model);
    arrange(&node);
    let failed = node.flush().is_err();
    let reported = node
        .reports()
        .iter()
        .filter(|report| matches!(report, Report::Flushed(_)))
        .count();
    assert_eq!(reported, usize::from(!first) + usize::from(!failed));

    let mut node = node.crash(seed);
    let stored = node.applied == model.commands.len();
    node.catch_up(&model);
    model.check(&node.machine);
    if !stored {
        node.flush().unwrap();
    }
    peer.catch_up(&model);
    peer.flush().unwrap();
    model.check_checkpoints(&node.machine);
    assert_eq!(
        node.machine.digests()[&SHARD].last(),
        peer.machine.digests()[&SHARD].last()
    );
    (failed, stored)
}

#[test]
fn shards_that_are_never_idle_keep_their_layers_near_the_budget() {
    const SHARDS: u16 = 16;
    let (layers, mut model) = (20, Model::new(1));
    let node = Node::new(Budget {
        layers,
        ..Budget::default()
    });
    model.grow(1);
    for round in 0..30 {
        for shard in (0..SHARDS).map(ShardId) {
            let (index, command) = (2 * round + 1, model.commands[0].0.clone());
            let apply = Task::Apply { index, command };
            let (index, term) = (index + 1, 1);
            for task in [apply, Task::Checkpoint { index, term }] {
                node.machine.run(shard, task).unwrap();
            }
            // It has time for the flush alone.
            assert!(node.machine.work().unwrap());
            assert!(node.files("layer").len() <= layers + 3 * usize::from(SHARDS));
        }
    }
    assert!(node.machine.flushed().into_values().eq([60; SHARDS as _]));
}

#[test]
fn a_flush_that_fails_at_any_step_is_lost_whole_or_saved_whole() {
    for first in [true, false] {
        let mut outcomes = Vec::new();
        for (steps, seed) in (0..).flat_map(|steps| [(steps, 1), (steps, 2), (steps, 3)]) {
            outcomes.push(crash_in_flush(seed, first, |node| {
                node.disk.fail_after(Some(steps))
            }));
            if outcomes.last() == Some(&(false, true)) {
                break;
            }
        }
        // Only the last step, which syncs the layer's name, can fail and leave it stored.
        assert!(outcomes.len() > 15 && outcomes.contains(&(true, true)));
        assert!(outcomes.iter().rev().skip(4).all(|it| *it == (true, false)));
    }
}

#[test]
fn a_crash_at_any_step_of_a_merge_loses_nothing() {
    let stacked = |layers| {
        let mut model = Model::new(1);
        let mut node = Node::with(&model);
        while node.files(".layer").len() < layers {
            model.grow(1);
            node.catch_up(&model);
            node.freeze();
            node.machine.work().unwrap();
        }
        (model, node)
    };
    // How many it takes for a merge to be due depends on their sizes.
    let is_due = |&layers: &usize| {
        let (_, node) = stacked(layers);
        node.work().unwrap();
        node.files(".layer").len() < layers
    };
    let layers = (4..=5).find(is_due).expect("a merge is due");
    // So does how many of them it takes in.
    let (_, undisturbed) = stacked(layers);
    let before = undisturbed.disk.paths();
    undisturbed.work().unwrap();
    let outcomes = [before, undisturbed.disk.paths()];
    for steps in 0.. {
        let (mut model, node) = stacked(layers);
        node.disk.fail_after(Some(steps));
        let merged = node.work().is_ok();
        let node = node.crash(steps);
        assert_eq!(node.applied, model.commands.len());
        assert!(outcomes.contains(&node.disk.paths()));
        model.check(&node.machine);
        model.check_checkpoints(&node.machine);
        if merged {
            assert!(steps > 4);
            break;
        }
    }
}

#[test]
fn flushes_wait_while_the_disk_is_full_and_are_stored_in_order_once_there_is_room() {
    let mut model = Model::new(1);
    let (mut node, mut peer) = (Node::with(&model), Node::with(&model));
    node.set_free_bytes(0);
    for _ in 0..5 {
        model.grow(1);
        for node in [&mut node, &mut peer] {
            node.catch_up(&model);
            node.flush().unwrap();
        }
    }
    assert_eq!(node.machine.flushed()[&SHARD], 2);
    for free_bytes in (1..).map(|step| step * 1500) {
        model.check(&node.machine);
        node.set_free_bytes(free_bytes);
        node.machine.upkeep().unwrap();
        node.work().unwrap();
        if node.machine.flushed() == peer.machine.flushed() {
            break;
        }
    }
    assert_eq!(node.machine.digests(), peer.machine.digests());
    assert!(node.files(".draft").is_empty());
    let node = node.crash(0);
    model.check(&node.machine);
    model.check_checkpoints(&node.machine);
}

#[test]
fn no_flush_is_stored_after_one_that_failed() {
    let mut model = Model::new(1);
    let mut node = Node::with(&model);
    for _ in 0..2 {
        model.grow(1);
        node.catch_up(&model);
        node.freeze();
    }
    node.disk.fail_after(Some(0));
    assert!(node.machine.work().is_err());
    node.disk.fail_after(None);
    node.work().unwrap();
    assert_eq!(node.crash(0).applied, 1);
}

#[test]
fn a_discarded_shard_starts_again_from_nothing_and_leaves_nothing() {
    let mut model = Model::new(1);
    model.grow(3);
    let mut node = Node::with(&model);
    model.grow(1);
    node.catch_up(&model);
    node.freeze();
    assert_eq!(node.ask(Task::Discard).unwrap(), Report::Discarded);
    assert!(node.disk.paths().is_empty());

    node.applied = 0;
    node.catch_up(&model);
    model.check(&node.machine);
    assert_eq!(node.crash(0).applied, 0);
}
