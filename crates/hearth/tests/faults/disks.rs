//! Disks damage files, fill up, fail and stall. Nodes are only ever given their usual command.

use std::path::Path;
use std::time::Duration;

use hearth_core::{Action, Wait};

use crate::scene::{Fault, Line, Scene, files, pass_seconds, wait_for, wait_until};

stories! {
    a_bit_flips_in_each_kind_of_file,
    a_bit_flips_in_the_log_of_a_running_leader,
    each_kind_of_file_is_cut_short,
    each_kind_of_file_goes_missing,
    nearly_full_disks_refuse_writes_until_there_is_room,
    one_nearly_full_disk_keeps_no_client_waiting,
    the_leaders_disk_fills_to_the_last_byte,
    a_failed_sync_stops_the_node,
    a_leader_whose_disk_stalls_gives_way,
}

const MIB: u64 = 1 << 20;

/// Damages one file of each kind in turn while its node is down. Each time the node must recover,
/// and then show nothing but the truth.
fn damage_each_kind(replicas: usize, damage: fn(&Path)) {
    let mut scene = Scene::new(replicas);
    let mut done = Vec::new();
    loop {
        // Long enough for a checkpoint, so that flushed state is among the files.
        pass_seconds(if done.is_empty() { 5 } else { 0 });
        let node = [done.len() % replicas];
        scene.inject(&node, Fault::Kill);
        let mut kinds = files::kinds(scene.data(node[0])).into_iter();
        // What a node has set aside as damaged, it never reads again.
        let in_use = |kind: &str| !kind.contains(".damaged");
        let next = kinds.find(|(kind, _)| in_use(kind) && !done.contains(kind));
        if let Some((_, file)) = &next {
            println!("damaging {}", file.display());
            damage(file);
        }
        scene.undo(&node, Fault::Kill);
        let Some((kind, _)) = next else { break };
        done.push(kind);
        scene.recover();
        scene.inspect(node[0]);
        // The inspection may be what finds the damage.
        scene.recover();
    }
    assert!(done.len() >= 4, "only found {done:?}");
    scene.finish();
}

fn a_bit_flips_in_each_kind_of_file(replicas: usize) {
    damage_each_kind(replicas, files::flip_bit);
}

fn a_bit_flips_in_the_log_of_a_running_leader(replicas: usize) {
    let scene = Scene::with(replicas, 1, |_| {});
    pass_seconds(5);
    let leader = scene.leader();
    files::flip_bit(&files::kinds(scene.data(leader))["state/N-N.blocks"]);
    scene.inspect(leader);
    scene.finish();
}

fn each_kind_of_file_is_cut_short(replicas: usize) {
    damage_each_kind(replicas, files::cut_in_half);
}

fn each_kind_of_file_goes_missing(replicas: usize) {
    damage_each_kind(replicas, files::remove);
}

fn nearly_full_disks_refuse_writes_until_there_is_room(replicas: usize) {
    let Some(mut scene) = Scene::on_volumes(replicas) else {
        return;
    };
    let (group, member) = (scene.group(), scene.member(&Line::default(), 0));
    let fill = |node| files::fill(scene.data(node).parent().unwrap(), 100 * MIB);
    let fillers: Vec<_> = scene.nodes().into_iter().map(fill).collect();
    // A node looks at its free space only now and then.
    let post = wait_for("a write to be refused", || {
        let post = member.post(group);
        pass_seconds(1);
        member.verdict(post.draft.id).is_none().then_some(post)
    });
    member.assert_refused(&post, &[Wait::Busy]);
    assert!(!scene.read(0, group, None).posts.is_empty());
    // A load balancer must not take every node out, since they still answer reads.
    wait_until("no node to be ready, and some to serve", || {
        let nodes = &scene.cluster.nodes;
        !nodes.iter().any(|it| it.is_ready()) && nodes.iter().any(|it| it.is_serving())
    });
    drop(fillers);
    member.await_saved(&post);
    scene.progress();
    scene.finish();
}

fn one_nearly_full_disk_keeps_no_client_waiting(replicas: usize) {
    let Some(mut scene) = Scene::on_volumes(replicas) else {
        return;
    };
    let (group, full) = (scene.group(), replicas - 1);
    let member = scene.member(&Line::default(), full);
    let filler = files::fill(scene.data(full).parent().unwrap(), 200 * MIB);
    wait_until("it to say that it is not ready", || {
        !scene.cluster.nodes[full].is_ready()
    });
    scene.progress();
    let saved = scene.saved(group);
    wait_until("it to give a fresh answer", || {
        let read = scene.read(full, group, None);
        !read.stale && read.seq >= saved
    });
    let line = Line::default();
    line.lead_only_to(scene.address(full));
    let confined = scene.member(&line, full);
    confined.return_with_a_proof(group);
    confined.await_saved(&confined.post(group));
    let founded_since = scene.found(1)[0];
    member.save(founded_since.id, Action::Join { invitation: None });
    drop(filler);
    scene.finish();
}

fn the_leaders_disk_fills_to_the_last_byte(replicas: usize) {
    let Some(mut scene) = Scene::on_volumes(replicas) else {
        return;
    };
    scene.traffic.burst(true);
    let leader = scene.leader();
    let filler = files::fill(scene.data(leader).parent().unwrap(), 0);
    pass_seconds(5);
    let saved = scene.saved(scene.group());
    wait_until("the others to go on", || {
        scene.saved(scene.group()) > saved + 100
    });
    drop(filler);
    assert!(scene.cluster.nodes[leader].process.ended().is_none());
    scene.finish();
}

fn a_failed_sync_stops_the_node(replicas: usize) {
    let mut scene = Scene::with(replicas, 3, |spec| spec.sync_dials = true);
    let (group, nodes) = (scene.group(), scene.leader_first());
    let failing = &nodes[..scene.majority()];
    let member = scene.member(&Line::default(), nodes[replicas - 1]);
    for &node in failing {
        scene.cluster.nodes[node].fail_syncs(true).unwrap();
    }
    // Whatever a majority failed to sync must not be acknowledged.
    let post = member.post(group);
    member.assert_refused(&post, &[Wait::NoMajority]);
    for &node in failing {
        let node = &mut scene.cluster.nodes[node];
        let status = wait_for("the node to stop", || node.process.ended());
        assert!(!status.success());
    }
    for &node in failing {
        let node = &mut scene.cluster.nodes[node];
        node.fail_syncs(false).unwrap();
        node.process.start().unwrap();
    }
    member.await_saved(&post);
    scene.finish();
}

fn a_leader_whose_disk_stalls_gives_way(replicas: usize) {
    let mut scene = Scene::with(replicas, 3, |spec| spec.sync_dials = true);
    let leader = scene.leader();
    let member = scene.member(&Line::default(), leader);
    let for_good = Duration::from_secs(3600);
    scene
        .cluster
        .inject(&[leader], Fault::SlowDisk, for_good)
        .unwrap();
    wait_until("another node to lead", || scene.leader() != leader);
    member.await_saved(&member.post(scene.group()));
    scene.progress();
    scene.undo(&[leader], Fault::SlowDisk);
    scene.finish();
}
