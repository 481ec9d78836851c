//! A group whose rows no node has is stopped, and no verdict of any group changes by that.

use hearth_core::{Action, Blob, Did, Run, SecretKey};
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Command, Outcome};

use crate::damage::{file, flip};
use crate::mending::mend;
use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT, agreed};
use crate::snapshots::copy;

fn try_apply(node: &Node, command: bytes::Bytes) -> Outcome {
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
            node.catch_up(&model);
            node.flush().unwrap();
            model.check(&node.machine);
            model.check_checkpoints(&node.machine);
        }
    }
    assert!(stopped.contains(&1) && !stopped.contains(&3), "{stopped:?}");
}

#[test]
fn a_copy_that_has_stopped_a_group_takes_no_block_from_a_log_that_has_not() {
    let (_, node, sound) = gone_on(0);
    flip(&*file(&node, ".blocks"), 100);
    assert_eq!(mend(&node, &sound, false), 1);
    assert_eq!(mend(&node, &gone_on(0).1, false), 0);
}

#[test]
fn a_copy_gives_up_if_a_held_run_might_have_spent_what_a_strangers_rejection_needs() {
    for (allowance, goes_on) in [(1, false), (u16::MAX, true)] {
        let (model, node, _) = gone_on(0);
        let runs = Command::decode(&model.commands[0].0).unwrap().runs();
        let is_stopped = |run: &&[u8]| {
            node.machine
                .group(SHARD, Run::open(run).unwrap().group)
                .is_err()
        };
        let (mut held, mut others): (Vec<_>, Vec<_>) = runs.partition(is_stopped);
        let mut strangers = Run::open(others.pop().unwrap()).unwrap();
        strangers.edits[0].1.action = Action::CreateChannel {
            name: "mine".into(),
        };
        strangers.edits[0].1.after = None;
        strangers.run.edits = vec![Blob::of(&strangers.edits[0].1)];
        strangers.run.author = Did::of(&SecretKey::from_seed(&[99; 32]).public());
        let runs = [held.pop().unwrap(), &Blob::of(&strangers.run)[..]];
        let outcome = try_apply(&node, Command::encode(1_000, allowance, true, runs));
        assert_eq!(matches!(outcome, Outcome::Applied(_)), goes_on);
    }
}
