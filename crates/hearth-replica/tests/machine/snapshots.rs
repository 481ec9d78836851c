//! Copying a shard to another node.

use bytes::Bytes;
use hearth_replica::consensus::{Report, Task};
use hearth_store::tables::{Failure, Table};

use crate::model::Model;
use crate::node::{Node, SHARD};

const ACCEPTED: Report = Report::Imported { accepted: true };

/// The tasks that import a snapshot of `node`. `between` runs after each chunk.
fn export(node: &mut Node, mut between: impl FnMut(&mut Node)) -> Vec<Task> {
    let mut tasks = Vec::new();
    loop {
        let Ok(Report::Exported {
            index, chunk, last, ..
        }) = node.ask(Task::Export { export: 1 })
        else {
            panic!("no chunk");
        };
        let first = tasks.is_empty();
        tasks.push(Task::Import {
            index,
            chunk,
            first,
            last,
        });
        if last {
            return tasks;
        }
        between(node);
    }
}

/// A history, a node that has only its start, and a snapshot of all of it.
fn behind() -> (Model, Node, Vec<Task>) {
    let mut model = Model::new(1);
    let lagging = Node::with(&model);
    model.grow(4);
    let tasks = export(&mut Node::with(&model), |_| {});
    (model, lagging, tasks)
}

#[test]
fn a_snapshot_taken_under_writes_lets_a_lagging_node_go_on_like_its_peer() {
    let mut model = Model::new(2);
    let mut lagging = Node::with(&model);
    model.grow(5);
    let mut ahead = Node::with(&model);
    lagging.applied = ahead.applied;
    let tasks = export(&mut ahead, |ahead| {
        model.grow(1);
        ahead.catch_up(&model);
        ahead.flush().unwrap();
    });
    assert!(tasks.len() > 8);
    for task in tasks {
        assert_eq!(lagging.ask(task).unwrap(), ACCEPTED);
    }
    for applied in lagging.applied..model.commands.len() {
        lagging.apply(2 * applied as u64 + 1, model.commands[applied].0.clone());
        lagging.applied += 1;
        lagging.flush().unwrap();
    }
    assert_eq!(lagging.machine.digests(), ahead.machine.digests());
    let lagging = lagging.crash(0);
    model.check(&lagging.machine);
    model.check_checkpoints(&lagging.machine);
    for table in Table::ALL {
        assert_eq!(lagging.rows(table).len(), ahead.rows(table).len());
    }
}

#[test]
fn a_crash_during_an_import_leaves_the_old_state_or_the_new() {
    let (mut model, _, tasks) = behind();
    for failure in [None, Some(Failure::Lost), Some(Failure::Saved)] {
        for steps in 0.. {
            let node = Node::with(&Model::new(1));
            match failure {
                Some(failure) => node.tables.fail_after(Some((steps, failure))),
                None => node.disk.fail_after(Some(steps)),
            }
            let whole = tasks.iter().all(|task| node.ask(task.clone()).is_ok());
            let mut node = node.crash(steps);
            assert!(node.applied == model.commands.len() || node.applied == 1 && !whole);
            node.work().unwrap();
            let spaces = node
                .rows(Table::Pages)
                .into_iter()
                .map(|row| row.0[..4].to_vec());
            assert_eq!(spaces.collect::<std::collections::HashSet<_>>().len(), 1);
            assert_eq!(node.disk.paths().len(), 1);
            node.catch_up(&model);
            model.check(&node.machine);
            if whole {
                break;
            }
        }
    }
}

#[test]
fn a_snapshot_with_a_damaged_or_missing_chunk_is_refused_and_the_next_one_is_taken() {
    let (mut model, node, tasks) = behind();
    let flip = |task: &mut Task| {
        if let Task::Import { chunk, .. } = task {
            let mut bytes = chunk.to_vec();
            bytes[chunk.len() / 2] ^= 1;
            *chunk = Bytes::from(bytes);
        }
    };
    for place in 0..tasks.len() - 1 {
        let (mut damaged, mut short) = (tasks.clone(), tasks.clone());
        flip(&mut damaged[place + 1]);
        short.remove(place);
        for tasks in [damaged, short] {
            let reports = tasks.into_iter().map(|task| node.ask(task).unwrap());
            assert_eq!(
                reports.collect::<Vec<_>>().pop(),
                Some(Report::Imported { accepted: false })
            );
            assert_eq!(node.machine.flushed()[&SHARD], 2);
        }
    }
    Model::new(1).check(&node.machine);
    for task in tasks[..3].iter().chain(&tasks) {
        assert_eq!(node.ask(task.clone()).unwrap(), ACCEPTED);
    }
    model.check(&node.machine);
}
