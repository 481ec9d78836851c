//! Storage that has changed behind the machine's back, and replicas that have drifted.

use hearth_core::PageKey;
use hearth_core::wire::call::GetPages;
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Digest, Error, Outcome};
use hearth_store::disk::{Disk, File};

use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT};
use crate::snapshots::copy;

fn flushed() -> (Model, Node) {
    let mut model = Model::new(1);
    model.grow(4);
    let node = Node::with(&model).crash(0);
    (model, node)
}

/// The node's first file with this extension.
pub(crate) fn file(node: &Node, kind: &str) -> Box<dyn File> {
    node.disk.open(&node.files(kind)[0]).unwrap()
}

pub(crate) fn flip(file: &dyn File, offset: u64) {
    let mut byte = [0];
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ 0x10]).unwrap();
}

#[test]
fn the_scrub_finds_a_flipped_bit_anywhere_and_the_shard_is_rebuilt_once_it_can_be_spared() {
    let places = [".blocks", ".layer"].into_iter().flat_map(|kind| {
        let size_bytes = file(&flushed().1, kind).size_bytes().unwrap();
        [0, 3, 5, 100, size_bytes / 2, size_bytes - 1].map(|offset| (kind, offset))
    });
    for (kind, offset) in places {
        let (model, node) = flushed();
        let scrub = || (0..100).for_each(|_| node.machine.upkeep().unwrap());
        scrub();
        let sound = &node.machine.digests()[&SHARD][..];
        node.machine.compare(SHARD, &[sound, sound], 3);
        flip(&*file(&node, kind), offset);
        scrub();
        assert_eq!(node.machine.digests()[&SHARD], []);
        node.machine.compare(SHARD, &[], 1);
        node.machine.compare(SHARD, &[sound], 3);
        node.machine.compare(SHARD, &[&[], &[]], 3);
        node.machine.compare(SHARD, &[sound, &[]], 3);
        let behind = Digest {
            index: 1,
            ..sound[0]
        };
        node.machine.compare(SHARD, &[sound, &[behind]], 3);
        assert_eq!(node.reports(), [Report::Flawed(true)]);
        assert!(matches!(
            node.machine.run(SHARD, Task::Read(7)),
            Ok(Outcome::Read(7))
        ));

        node.machine.compare(SHARD, &[sound, sound], 3);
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
    flip(&*file(&node, ".blocks"), 100);
    let read = |id: &_| node.machine.group(SHARD, *id)?.log(0, 10);
    assert!(
        model
            .groups
            .keys()
            .any(|id| matches!(read(id), Err(Error::Damaged(_))))
    );

    let (_, node) = flushed();
    flip(&*file(&node, ".blocks"), 100);
    assert_eq!(copy(&node, &Node::new(TIGHT), usize::MAX), None);
    assert_eq!(node.machine.digests()[&SHARD], []);
    assert!(matches!(
        node.machine.run(SHARD, Task::Read(7)),
        Ok(Outcome::Read(7))
    ));
}

#[test]
fn a_snapshot_erases_only_a_sound_copy_that_is_the_start_of_its_history() {
    let ((mut model, behind), (_, mut ahead)) = (flushed(), flushed());
    model.grow(1);
    ahead.catch_up(&model);
    ahead.flush().unwrap();
    let set_aside = |from: &Node, to: Node| {
        (0..100).for_each(|_| to.machine.upkeep().unwrap());
        copy(from, &to, usize::MAX).unwrap();
        to.crash(0).files(".blocks.damaged").len()
    };
    assert_eq!(set_aside(&ahead, flushed().1), 0);
    assert_eq!(set_aside(&behind, Node::with(&model)), 1);
    let mut other = Model::new(2);
    other.grow(2);
    assert_eq!(set_aside(&ahead, Node::with(&other)), 1);
    flip(&*file(&behind, ".blocks"), 100);
    assert_eq!(set_aside(&ahead, behind), 1);
}

#[test]
fn a_removal_that_waited_for_room_spares_the_snapshot_that_came_meanwhile() {
    let ((mut model, sound), (_, node)) = (flushed(), flushed());
    node.set_free_bytes(0);
    let task = Task::SetAside {
        log: "items".into(),
    };
    node.machine.run(SHARD, task).unwrap();
    assert_eq!(node.reports(), []);
    node.set_free_bytes(1 << 30);
    copy(&sound, &node, usize::MAX).unwrap();
    node.machine.upkeep().unwrap();
    model.check(&node.machine);
}

#[test]
fn a_copy_is_set_aside_whole_wherever_a_crash_comes() {
    for changes in 0.. {
        let (_, node) = flushed();
        let files = node.disk.paths().len();
        node.disk.fail_after(Some(changes));
        let task = || Task::SetAside {
            log: "items".into(),
        };
        let is_done = node.ask(task()).is_ok();
        let node = node.crash(changes);
        assert_eq!(node.ask(task()).unwrap(), Report::Discarded);
        let kept = [".blocks.damaged", ".layer.damaged"].map(|kind| node.files(kind).len());
        assert_eq!(kept[0] + kept[1], files);
        assert!(!node.files(".items.damaged").is_empty());
        assert!(node.crash(0).machine.flushed().is_empty());
        if is_done {
            break;
        }
    }
}

#[test]
fn a_shard_with_a_file_cut_short_or_an_old_layer_missing_stays_in_place_until_it_is_rebuilt() {
    for kind in [Some(".blocks"), Some(".layer"), None] {
        let (mut model, mut node) = flushed();
        model.grow(1);
        node.catch_up(&model);
        node.flush().unwrap();
        match kind.map(|kind| file(&node, kind)) {
            Some(file) => file
                .truncate(file.size_bytes().unwrap() - 1)
                .and_then(|()| file.sync()),
            None => node
                .disk
                .remove(&node.files(".layer")[0])
                .and_then(|()| node.disk.sync()),
        }
        .unwrap();
        let files = node.disk.paths();
        let node = node.crash(0);
        assert!(node.machine.flushed().is_empty());
        assert_eq!(node.disk.paths(), files);

        copy(&Node::with(&model), &node, usize::MAX).unwrap();
        assert_eq!(node.files(".damaged").len(), files.len());
        model.check(&node.machine);
    }
}

#[test]
fn files_that_cannot_be_used_are_kept_and_strange_ones_are_left_alone() {
    let strange = ["5-1.blocks.bak", "5-1-0-2.old.layer", "05-9.blocks"];
    let (mut model, node) = flushed();
    strange.iter().for_each(|name| drop(node.disk.create(name)));
    node.disk.sync().unwrap();
    let node = node.crash(0);
    model.check(&node.machine);
    assert!(strange.iter().all(|name| node.disk.open(name).is_ok()));

    for has_second_log in [false, true] {
        let (_, node) = flushed();
        let layers = node.files(".layer").len();
        match has_second_log {
            true => drop(node.disk.create("5-9.blocks")),
            false => node.disk.remove(&node.files(".blocks")[0]).unwrap(),
        }
        node.disk.sync().unwrap();
        let node = node.crash(0);
        assert_eq!(node.files(".layer").len(), layers);
        copy(&Node::with(&model), &node, usize::MAX).unwrap();
        assert_eq!(node.files(".layer.damaged").len(), layers);
    }
}

#[test]
fn a_page_that_was_lost_is_never_proven_untouched() {
    let (model, node) = flushed();
    // Each group's first row of pages, its core, gets another key under a true checksum.
    let (layer, mut start) = (file(&node, ".layer"), 0);
    while start < layer.size_bytes().unwrap() {
        let mut length = [0; 4];
        layer.read_at(start, &mut length).unwrap();
        let mut block = vec![0; u32::from_le_bytes(length) as usize];
        layer.read_at(start + 8, &mut block).unwrap();
        while let Some(place) = block.windows(9).position(|key| key == b"p\0\0\0\0\0\0\0\0") {
            block[place] = b'o';
        }
        let checksum = crc32fast::hash(&[&start.to_le_bytes(), &block[..]].concat());
        let forged = [&checksum.to_le_bytes(), &block[..]].concat();
        layer.write_at(start + 4, &forged).unwrap();
        start += 8 + block.len() as u64;
    }
    let group = *model.groups.keys().next().unwrap();
    let call = GetPages {
        group,
        keys: vec![PageKey::Core],
        newest: vec![],
    };
    let found = node.machine.group(SHARD, group).unwrap().proven(&call, 1);
    assert!(matches!(found, Err(Error::Damaged(why)) if why.contains("root")));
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
