//! Storage that has changed behind the machine's back, and replicas that have drifted.

use hearth_core::wire::call::GetPages;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Error, Outcome};
use hearth_store::disk::{Disk, File};
use hearth_store::tables::{Batch, Table, Tables};

use crate::model::Model;
use crate::node::{Node, SHARD};

fn flushed() -> (Model, Node) {
    let mut model = Model::new(1);
    model.grow(4);
    let node = Node::with(&model).crash(0);
    (model, node)
}

fn log_file(node: &Node) -> Box<dyn File> {
    node.disk.open(&node.disk.paths()[0]).unwrap()
}

fn flip(file: &dyn File, offset: u64) {
    let mut byte = [0];
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ 0x10]).unwrap();
}

#[test]
fn the_scrub_finds_a_flipped_bit_anywhere_in_the_log_and_the_shard_is_rebuilt_once_it_can_be_spared()
 {
    let size_bytes = log_file(&flushed().1).size_bytes().unwrap();
    for offset in [0, 3, 5, 100, size_bytes / 2, size_bytes - 1] {
        let (model, node) = flushed();
        let scrub = || (0..100).for_each(|_| node.machine.upkeep().unwrap());
        scrub();
        let sound = &node.machine.digests()[&SHARD][..];
        node.machine.compare(SHARD, &[sound, sound], 3);
        flip(&*log_file(&node), offset);
        scrub();
        assert_eq!(node.machine.digests()[&SHARD], []);
        node.machine.compare(SHARD, &[], 1);
        node.machine.compare(SHARD, &[sound], 3);
        node.machine.compare(SHARD, &[&[], &[]], 3);
        assert_eq!(node.reports(), []);
        assert!(matches!(
            node.machine.run(SHARD, Task::Read(7)),
            Ok(Outcome::Read(7))
        ));

        node.machine.compare(SHARD, &[sound, &[]], 3);
        assert_eq!(node.reports(), [Report::Damaged]);
        assert!(
            node.machine
                .group(SHARD, *model.groups.keys().next().unwrap())
                .is_err()
        );
        assert!(matches!(
            node.machine.run(SHARD, Task::Read(7)),
            Ok(Outcome::Refused(7))
        ));
    }
}

#[test]
fn a_damaged_block_is_neither_served_nor_exported() {
    let (model, node) = flushed();
    flip(&*log_file(&node), 100);
    let read = |id: &_| node.machine.group(SHARD, *id)?.log(0, 10);
    assert!(
        model
            .groups
            .keys()
            .any(|id| matches!(read(id), Err(Error::Damaged(_))))
    );

    let (_, node) = flushed();
    flip(&*log_file(&node), 100);
    let mut reports = std::iter::repeat_with(|| node.ask(Task::Export { export: 1 }).unwrap());
    let end = reports.find(|report| !matches!(report, Report::Exported { last: false, .. }));
    assert_eq!(end, Some(Report::Damaged));
}

#[test]
fn a_shard_whose_log_was_cut_short_is_dropped_at_the_start() {
    let (_, node) = flushed();
    let file = log_file(&node);
    file.truncate(file.size_bytes().unwrap() - 1).unwrap();
    file.sync().unwrap();
    drop(file);
    assert!(node.crash(0).machine.flushed().is_empty());
}

#[test]
fn a_page_that_was_lost_is_never_proven_untouched() {
    let (model, node) = flushed();
    let mut batch = Batch::default();
    for (key, _) in node
        .rows(Table::Pages)
        .iter()
        .filter(|row| row.0.ends_with(&[16]))
    {
        batch.remove(Table::Pages, key);
    }
    node.tables.commit(&batch).unwrap();
    let group = *model.groups.keys().next().unwrap();
    let call = GetPages {
        group,
        keys: vec![],
        newest: vec![0],
    };
    let found = node.machine.group(SHARD, group).unwrap().proven(&call, 1);
    assert!(matches!(found, Err(Error::Damaged(_))));
}

#[test]
fn only_the_replica_that_differs_from_a_majority_is_rebuilt() {
    let (mut model, mut other) = (Model::new(1), Model::new(1));
    model.grow(1);
    other.command(Vec::new());
    let nodes = [Node::with(&model), Node::with(&model), Node::with(&other)];
    let digests = nodes
        .each_ref()
        .map(|node| node.machine.digests().remove(&SHARD).unwrap());
    let is_rebuilt = |node: usize, peers: &[usize], voters| {
        let peers: Vec<_> = peers.iter().map(|&peer| &digests[peer][..]).collect();
        nodes[node].machine.compare(SHARD, &peers, voters);
        nodes[node].reports().contains(&Report::Damaged)
    };
    assert!(!is_rebuilt(0, &[1, 2], 3));
    assert!(!is_rebuilt(2, &[0], 3));
    assert!(!is_rebuilt(2, &[0, 1], 5));
    assert!(is_rebuilt(2, &[0, 1], 3));
}
