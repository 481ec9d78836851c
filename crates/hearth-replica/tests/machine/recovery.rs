//! Crashes at each step of a flush.

use hearth_replica::consensus::{Report, Task};
use hearth_store::tables::{Failure, Table};

use crate::model::Model;
use crate::node::Node;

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
        node.machine.digests()[&crate::node::SHARD].last(),
        peer.machine.digests()[&crate::node::SHARD].last()
    );
    (failed, stored)
}

#[test]
fn a_flush_that_fails_at_any_step_of_its_file_leaves_no_trace() {
    for first in [true, false] {
        for steps in 0.. {
            let outcome = crash_in_flush(steps, first, |node| node.disk.fail_after(Some(steps)));
            if outcome == (false, true) {
                assert!(steps >= 2, "a flush writes and syncs");
                break;
            }
            assert_eq!(outcome, (true, false));
        }
    }
}

#[test]
fn a_flush_whose_commit_fails_is_lost_whole_or_saved_whole() {
    for first in [true, false] {
        for failure in [Failure::Lost, Failure::Saved] {
            let outcome =
                crash_in_flush(1, first, |node| node.tables.fail_after(Some((0, failure))));
            assert_eq!(outcome, (true, failure == Failure::Saved));
        }
    }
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
    node.tables.fail_after(Some((0, Failure::Lost)));
    assert!(node.machine.work().is_err());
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
    assert!(
        Table::ALL
            .into_iter()
            .all(|table| node.rows(table).is_empty())
    );
    assert!(node.disk.paths().is_empty());

    node.applied = 0;
    node.catch_up(&model);
    model.check(&node.machine);
    assert_eq!(node.crash(0).applied, 0);
}
