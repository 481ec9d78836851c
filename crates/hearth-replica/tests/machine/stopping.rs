//! A group whose rows no node has is stopped, and no verdict of any group changes by that.

use hearth_core::{Blob, Run};
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Command, Outcome};

use crate::damage::{file, flip};
use crate::mending::mend;
use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT, agreed};
use crate::serving::stranger;
use crate::snapshots::copy;

pub(crate) fn try_apply(node: &Node, command: bytes::Bytes) -> Outcome {
    let index = 2 * node.applied as u64 + 1;
    let task = Task::Apply { index, command };
    node.machine.run(SHARD, task).unwrap();
    node.machine.run(SHARD, agreed(index)).unwrap()
}

/// A history, a node that has gone through it with a bad block this many tenths into its first layer, and a
/// node that has that layer whole.
fn gone_on(tenths: u64) -> (Model, Node, Node) {
    let mut model = Model::new(tenths);
    model.grow(4);
    let (mut node, sound) = (Node::with(&model).crash(0), Node::with(&model));
    let layer = file(&node, ".layer");
    flip(&*layer, layer.size_bytes().unwrap() * tenths / 10);
    layer.sync().unwrap();
    model.grow(4);
    while let Some((command, answers)) = model.commands.get(node.applied) {
        if let Outcome::Applied(applied) = try_apply(&node, command.clone()) {
            let mut pairs = applied.answers.iter().zip(answers);
            assert!(pairs.all(|(given, right)| given.is_empty() || given == right));
            node.applied += 1;
            node.flush().unwrap();
        }
        if node.reports().contains(&Report::Damaged) {
            assert_eq!(mend(&node, &Node::new(TIGHT), true), 1);
            let Report::Reopened(Some(index)) = node.ask(Task::Reopen).unwrap() else {
                panic!("the shard is stuck, with a bad block at {tenths} tenths");
            };
            node.applied = index as usize / 2;
        }
    }
    (model, node, sound)
}

#[test]
fn held_runs_outlast_a_crash_and_a_snapshot_and_get_the_verdicts_that_they_always_had() {
    let mut stopped = Vec::new();
    for tenths in 0..8 {
        let (mut model, node, sound) = gone_on(tenths);
        let is_stopped = |group: &&_| node.machine.group(SHARD, **group).is_err();
        stopped.push(model.groups.keys().filter(is_stopped).count());
        let mut fellow = Node::new(TIGHT);
        mend(&node, &fellow, true);
        copy(&node, &fellow, usize::MAX).unwrap();
        fellow.applied = node.applied;
        model.grow(3);
        for mut node in [node.crash(0), fellow] {
            assert_eq!(mend(&node, &sound, false), 0);
            try_apply(&node, Command::encode(0, 0, false, []));
            node.catch_up(&model);
            node.flush().unwrap();
            model.check(&node.machine);
            model.check_checkpoints(&node.machine);
        }
    }
    assert!(stopped.contains(&1) && !stopped.contains(&3), "{stopped:?}");
}

#[test]
fn copies_that_are_mended_at_different_times_take_up_their_group_at_the_same_command() {
    let mut all = Vec::new();
    for mended_before in 0..2 {
        let (mut model, mut node, sound) = gone_on(0);
        model.grow(1);
        let next = model.commands[node.applied].0.clone();
        let mut results = Vec::new();
        for (step, command) in [next, Command::encode(0, 0, false, [])]
            .into_iter()
            .enumerate()
        {
            if step == mended_before {
                assert_eq!(mend(&node, &sound, false), 0);
            }
            let applied = node.apply(2 * node.applied as u64 + 1, command);
            let entries = Vec::from_iter(applied.groups.iter().map(|it| it.1.entries().len()));
            results.push((applied.answers, entries));
            node.applied += 1;
        }
        model.check(&node.machine);
        all.push(results);
    }
    assert_eq!(all[0], all[1]);
}

#[test]
fn a_copy_that_has_stopped_a_group_takes_no_block_from_a_log_that_has_not() {
    let (_, node, sound) = gone_on(0);
    flip(&*file(&node, ".blocks"), 100);
    assert_eq!(mend(&node, &sound, false), 1);
    assert_eq!(mend(&node, &gone_on(0).1, false), 0);
}

#[test]
fn strangers_get_a_sound_copys_verdicts_beside_held_runs_and_in_them() {
    let (model, mut node, mut sound) = gone_on(0);
    let groups = model.groups.keys().copied();
    let (held, others): (Vec<_>, Vec<_>) =
        groups.partition(|it| node.machine.group(SHARD, *it).is_err());
    let runs = [held[0], others[0]]
        .map(|group| [stranger(group, 1), stranger(group, 2)])
        .concat();
    let command = Command::encode(1_000, 1, true, runs.iter().map(|it| &it[..]));
    assert!(matches!(
        try_apply(&node, command.clone()),
        Outcome::Applied(_)
    ));
    node.applied += 1;
    assert_eq!(mend(&node, &sound, false), 0);
    try_apply(&node, Command::encode(1_000, 0, true, []));
    sound.catch_up(&model);
    try_apply(&sound, command);
    for node in [node, sound] {
        let is_decided = |run: &Blob| {
            let run = Run::open(run).unwrap();
            let group = node.machine.group(SHARD, run.group).unwrap();
            group.decided(&[run.edits[0].0]).unwrap().1[0].is_some()
        };
        assert!(runs.iter().map(is_decided).eq([true, false, true, false]));
    }
}

#[test]
fn the_other_groups_go_on_however_much_was_committed_for_a_stopped_one() {
    let (mut model, mut node, _) = gone_on(0);
    let is_stopped = |run: &&[u8]| {
        let group = Run::open(run).unwrap().group;
        node.machine.group(SHARD, group).is_err()
    };
    model.grow(1);
    let mut runs = Command::decode(&model.commands[0].0).unwrap().runs();
    let held = runs.find(is_stopped).unwrap();
    let (command, answers) = &model.commands[node.applied];
    let run = [&(held.len() as u32).to_le_bytes()[..], held].concat();
    let command = [&command[..], &run.repeat((9 << 20) / held.len())].concat();
    let Outcome::Applied(applied) = try_apply(&node, command.into()) else {
        panic!("the shard is stuck");
    };
    let mut pairs = applied.answers.iter().zip(answers);
    assert!(pairs.all(|(given, right)| given.is_empty() || given == right));
    node.applied += 1;
    node.flush().unwrap();
    let applied = node.applied;
    assert_eq!(node.crash(0).applied, applied);
}

#[test]
fn copies_that_all_have_different_digests_still_outvote_one_that_goes_astray() {
    let mut model = Model::new(0);
    model.grow(4);
    // Their groups take different ways to one state, as after a stop.
    let mut nodes = [1, 2, 3].map(|flushed| {
        let mut node = Node::new(TIGHT);
        for (command, _) in &model.commands {
            try_apply(&node, command.clone());
            node.applied += 1;
            if node.applied == flushed || node.applied == model.commands.len() {
                node.flush().unwrap();
            }
        }
        node.crash(0)
    });
    for strays in [false, true] {
        model.grow(1);
        for (place, node) in nodes.iter_mut().enumerate() {
            let command = &model.commands[node.applied].0;
            let length = command.len() / if strays && place == 0 { 2 } else { 1 };
            try_apply(node, command.slice(..length));
            node.applied += 1;
            node.flush().unwrap();
        }
        let digests = nodes
            .each_ref()
            .map(|it| it.machine.digests()[&SHARD].clone());
        assert_ne!(digests[1].last(), digests[2].last());
        for (place, node) in nodes.iter().enumerate() {
            let peers = [1, 2].map(|step| &digests[(place + step) % 3][..]);
            node.machine.compare(SHARD, &peers, 3);
            let is_outvoted = node.reports().contains(&Report::Damaged);
            assert_eq!(is_outvoted, strays && place == 0);
        }
    }
}
