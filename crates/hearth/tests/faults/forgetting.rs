//! A node comes back without something that it had acknowledged.

use std::path::PathBuf;

use hearth_core::Wait;

use crate::scene::files::{self, Image};
use crate::scene::{Fault, Line, Scene, pass_seconds, wait_for};

stories! {
    an_empty_node_makes_no_majority_with_those_that_lag,
    an_old_copy_makes_no_majority_with_those_that_lag,
    a_node_rolled_back_in_place_makes_no_majority_with_those_that_lag,
    a_node_whose_write_ahead_log_lost_its_tail_makes_no_majority_with_those_that_lag,
    a_node_with_a_flipped_bit_in_its_write_ahead_log_makes_no_majority_with_those_that_lag,
    a_leader_returns_empty_as_an_old_copy_and_rolled_back,
    a_member_leaves_an_empty_node_that_is_cut_off,
    all_folders_are_moved_to_new_disks,
}

fn image_of(scene: &mut Scene, node: usize) -> Image {
    scene.inject(&[node], Fault::Kill);
    let image = Image::take(scene.data(node));
    scene.undo(&[node], Fault::Kill);
    scene.recover();
    // Long enough for the others to have heard from the node, and to have synced what they heard.
    pass_seconds(3);
    image
}

/// A bare majority holds an edit. One of them forgets it while the rest are cut off, and then meets
/// the nodes that never had it. Together they are a majority by count, and must not act as one.
fn forget(replicas: usize, lose: impl FnOnce(&Scene, usize, Image)) {
    let mut scene = Scene::new(replicas);
    let (group, nodes) = (scene.group(), scene.nodes());
    let (forgetful, rest) = nodes.split_at(1);
    let (holders, laggards) = rest.split_at(scene.majority() - 1);
    let member = scene.member(&Line::default(), forgetful[0]);
    let image = image_of(&mut scene, forgetful[0]);

    scene.inject(laggards, Fault::Kill);
    let held = member.post(group);
    let seq = member.await_saved(&held);
    scene.inject(holders, Fault::Isolate);
    scene.inject(forgetful, Fault::Kill);
    lose(&scene, forgetful[0], image);

    let later = scene.without_majority(|scene| {
        scene.undo(forgetful, Fault::Kill);
        scene.undo(laggards, Fault::Kill);
        let later = member.post(group);
        member.assert_refused(&later, &[Wait::NoMajority]);
        pass_seconds(6);
        assert!(scene.read_as_operator(laggards[0], group).stale);
        later
    });
    scene.undo(holders, Fault::Isolate);
    assert!(member.await_saved(&later) > seq);

    let carrier = scene.member(&Line::default(), laggards[0]);
    carrier.carry(&member, &held);
    assert_eq!(carrier.await_saved(&held), seq);

    scene.finish();
}

fn an_empty_node_makes_no_majority_with_those_that_lag(replicas: usize) {
    forget(replicas, |scene, node, _| files::wipe(scene.data(node)));
}

fn an_old_copy_makes_no_majority_with_those_that_lag(replicas: usize) {
    forget(replicas, |_, _, image| image.restore_copy());
}

fn a_node_rolled_back_in_place_makes_no_majority_with_those_that_lag(replicas: usize) {
    forget(replicas, |scene, node, image| {
        image.roll_back();
        // Its peers must catch it, as when the credentials went back too.
        files::remove(&scene.data(node).with_file_name("credentials/last-run"));
    });
}

/// By its bytes alone, such a cut looks like a tail that was never synced.
fn a_node_whose_write_ahead_log_lost_its_tail_makes_no_majority_with_those_that_lag(
    replicas: usize,
) {
    forget(replicas, |scene, node, _| {
        files::cut_in_half(&write_ahead_log(scene, node))
    });
}

fn a_node_with_a_flipped_bit_in_its_write_ahead_log_makes_no_majority_with_those_that_lag(
    replicas: usize,
) {
    forget(replicas, |scene, node, _| {
        // Damage that a checkpoint stands for would cost nothing.
        files::flip_last_synced_frame(&write_ahead_log(scene, node))
    });
}

fn write_ahead_log(scene: &Scene, node: usize) -> PathBuf {
    files::fullest(&scene.data(node).join("wal"))
}

fn a_leader_returns_empty_as_an_old_copy_and_rolled_back(replicas: usize) {
    let mut scene = Scene::new(replicas);
    let losses: [fn(&Scene, usize, Image); 3] = [
        |scene, node, _| files::wipe(scene.data(node)),
        |_, _, image| image.restore_copy(),
        |_, _, image| image.roll_back(),
    ];
    for lose in losses {
        let leader = scene.leader();
        let image = image_of(&mut scene, leader);
        scene.inject(&[leader], Fault::Kill);
        lose(&scene, leader, image);
        scene.undo(&[leader], Fault::Kill);
        scene.recover();
        scene.inspect(leader);
    }
    scene.finish();
}

fn a_member_leaves_an_empty_node_that_is_cut_off(replicas: usize) {
    let mut scene = Scene::new(replicas);
    scene.inject(&[0], Fault::Isolate);
    scene.inject(&[0], Fault::Wipe);
    scene.undo(&[0], Fault::Wipe);
    wait_for("the node to start", || scene.cluster.nodes[0].status().ok());
    // The member tries that node first, and has joined every group by the time that this returns.
    scene.member(&Line::default(), 0);
    scene.undo(&[0], Fault::Isolate);
    scene.finish();
}

fn all_folders_are_moved_to_new_disks(replicas: usize) {
    let mut scene = Scene::new(replicas);
    // Some nodes lag, so that it matters whose log the cluster resumes from.
    let nodes = scene.nodes();
    let (laggards, rest) = nodes.split_at(replicas - scene.majority());
    pass_seconds(3);
    scene.inject(laggards, Fault::Kill);
    scene.traffic.burst(true);
    scene.progress();
    scene.inject(rest, Fault::Kill);
    for &node in &nodes {
        Image::take(scene.data(node)).restore_copy();
    }
    scene.undo(&nodes, Fault::Kill);
    wait_for("all nodes to hear of the move", || {
        scene.cluster.operate(0, "moved").ok()
    });
    scene.finish();
}
