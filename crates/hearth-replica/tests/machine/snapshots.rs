//! Copying a shard to another node.

use bytes::Bytes;
use hearth_replica::consensus::{Report, Task};

use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT};

/// The task that imports a chunk of the snapshot that `node` has begun or now begins.
fn export(node: &Node, number: u64) -> Option<Task> {
    match node.ask(Task::Export { export: 1, number }).unwrap() {
        Report::Exported {
            index, chunk, last, ..
        } => Some(Task::Import {
            index,
            chunk,
            number,
            last,
            is_doubted: false,
        }),
        _ => None,
    }
}

/// Gives `take` up to `limit` chunks of a new snapshot, each as it asks for. Returns how many it
/// took, if the last was among them.
fn send(from: &Node, limit: usize, mut take: impl FnMut(Task) -> Option<Report>) -> Option<usize> {
    from.machine
        .run(SHARD, Task::EndExport { export: 1 })
        .unwrap();
    let mut number = 0;
    for chunks in 1..=limit {
        let task = export(from, number)?;
        let is_last = matches!(task, Task::Import { last: true, .. });
        match take(task)? {
            Report::Imported { next: Some(_) } if is_last => return Some(chunks),
            Report::Imported { next } => number = next?,
            report => panic!("{report:?}"),
        }
    }
    None
}

pub(crate) fn copy(from: &Node, to: &Node, limit: usize) -> Option<usize> {
    send(from, limit, |task| to.ask(task).ok())
}

/// A history, and a node that has it in two layers.
fn ahead(seed: u64) -> (Model, Node) {
    let mut model = Model::new(seed);
    model.grow(4);
    let mut node = Node::with(&model);
    model.grow(1);
    node.catch_up(&model);
    node.flush().unwrap();
    (model, node)
}

fn lagging() -> Node {
    Node::with(&Model::new(1))
}

#[test]
fn a_snapshot_taken_under_writes_lets_a_lagging_node_go_on_like_its_peer() {
    let (mut model, ahead) = ahead(1);
    let (mut lagging, mut applied) = (lagging(), ahead.applied as u64);
    let chunks = send(&ahead, usize::MAX, |task| {
        model.grow(1);
        ahead.apply(2 * applied + 1, model.commands[applied as usize].0.clone());
        applied += 1;
        let index = 2 * applied;
        ahead.ask(Task::Checkpoint { index, term: 0 }).unwrap();
        lagging.ask(task).ok()
    });
    assert!(chunks > Some(8));
    for applied in ahead.applied..model.commands.len() {
        lagging.apply(2 * applied as u64 + 1, model.commands[applied].0.clone());
        lagging.applied = applied + 1;
        lagging.flush().unwrap();
    }
    assert_eq!(lagging.machine.digests(), ahead.machine.digests());
    let lagging = lagging.crash(0);
    model.check(&lagging.machine);
    model.check_checkpoints(&lagging.machine);
}

#[test]
fn a_crash_during_an_import_leaves_the_old_state_or_the_new() {
    let (mut model, ahead) = ahead(1);
    for steps in 0.. {
        let node = lagging();
        node.disk.fail_after(Some(steps));
        let whole = copy(&ahead, &node, usize::MAX).is_some();
        let mut node = node.crash(steps);
        assert!(node.applied == model.commands.len() || node.applied == 1 && !whole);
        assert_eq!(node.files(".blocks").len(), 1);
        assert_eq!(node.files(".layer").len(), node.applied.min(2));
        if steps % 2 == 0 {
            node.catch_up(&model);
        } else {
            copy(&ahead, &node, usize::MAX).unwrap();
        }
        model.check(&node.machine);
        if whole {
            break;
        }
    }
}

#[test]
fn a_transfer_that_breaks_goes_on_after_a_restart_from_another_peer_and_a_later_checkpoint() {
    let (mut model, mut first) = ahead(1);
    let (_, mut second) = ahead(1);
    // It stopped at the peers' first checkpoint, so its copy is the start of theirs, and is erased.
    let mut earlier = Model::new(1);
    earlier.grow(4);
    let mut node = Node::with(&earlier);
    assert_eq!(copy(&first, &node, 5), None);
    model.grow(1);
    for peer in [&mut first, &mut second] {
        peer.catch_up(&model);
        peer.flush().unwrap();
    }
    let all = copy(&first, &lagging(), usize::MAX).unwrap();
    node = node.crash(0);
    // Each try begins with the list of files.
    assert_eq!(copy(&second, &node, all - 6), None);
    node = node.crash(1);
    assert_eq!(copy(&first, &node, usize::MAX), Some(3));
    model.check(&node.machine);
    assert_eq!(node.disk.paths().len(), first.disk.paths().len());
}

#[test]
fn what_came_from_another_history_is_fetched_again_and_casts_no_doubt_on_the_sender() {
    let ((mut model, ahead), (_, other)) = (ahead(1), ahead(2));
    for chunks in 2..copy(&other, &lagging(), usize::MAX).unwrap() {
        let node = lagging();
        copy(&other, &node, chunks);
        let whole = || copy(&ahead, &node, usize::MAX);
        whole().or_else(whole).unwrap();
        model.check(&node.machine);
    }
}

#[test]
fn a_disk_that_fills_during_an_import_refuses_it_until_there_is_room() {
    let (mut model, ahead) = ahead(1);
    let (node, mut tries) = (lagging(), 0);
    node.set_free_bytes(0);
    while send(&ahead, usize::MAX, |task| Some(node.ask(task).unwrap())).is_none() {
        assert_eq!(node.machine.flushed()[&SHARD], 2);
        node.set_free_bytes(30_000);
        tries += 1;
    }
    assert!(tries > 2);
    model.check(&node.machine);
}

#[test]
fn the_parts_of_a_snapshot_that_nobody_goes_on_with_are_dropped() {
    let node = Node::new(TIGHT);
    copy(&ahead(1).1, &node, 3);
    let node = node.crash(0);
    assert!(!node.disk.paths().is_empty());
    (0..600).for_each(|_| node.machine.upkeep().unwrap());
    assert!(node.disk.paths().is_empty());
}

#[test]
fn a_snapshot_with_a_damaged_or_missing_chunk_is_refused_and_the_next_one_is_taken() {
    let ((mut model, ahead), mut tasks) = (ahead(1), Vec::new());
    let node = lagging();
    send(&ahead, usize::MAX, |task| {
        tasks.push(task.clone());
        node.ask(task).ok()
    });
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
            let node = lagging();
            let reports = tasks.into_iter().map(|task| node.ask(task).unwrap());
            let refused = Report::Imported { next: None };
            assert_eq!(reports.collect::<Vec<_>>().pop(), Some(refused));
            assert_eq!(node.machine.flushed()[&SHARD], 2);
            Model::new(1).check(&node.machine);
            copy(&ahead, &node, usize::MAX).unwrap();
            model.check(&node.machine);
        }
    }
}
