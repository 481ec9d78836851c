//! Keeping a backup of a shard up to date.

use std::sync::Arc;

use hearth_replica::consensus::{Report, Task};
use hearth_store::Error;
use hearth_store::disk::{Disk, MemoryDisk};
use hearth_store::state::{Decay, Mirror, Mirrored};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::damage::{file, flip};
use crate::mending::mend;
use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT};

/// One transfer. Returns the new copy, and the bytes that it took.
fn refresh(
    from: &Node,
    disk: &Arc<MemoryDisk>,
    last: Option<&Mirrored>,
) -> Result<(Mirrored, u64), Error> {
    refresh_keeping(from, disk, last, &[])
}

fn refresh_keeping(
    from: &Node,
    disk: &Arc<MemoryDisk>,
    last: Option<&Mirrored>,
    kept: &[Mirrored],
) -> Result<(Mirrored, u64), Error> {
    let (mut export, mut sent_bytes) = (from.machine.snapshot(SHARD).unwrap(), 0);
    let list = export.chunk(0, TIGHT.chunk_bytes)?.0;
    let mut mirror = Mirror::begin(disk.clone(), &list, last, kept)?;
    loop {
        let chunk = export.chunk(mirror.position(), TIGHT.chunk_bytes)?.0;
        sent_bytes += chunk.len() as u64;
        if let Some(copy) = mirror.take(&chunk)? {
            return Ok((copy, sent_bytes));
        }
    }
}

/// The same, which may first have to find out that the log is of another history.
fn settle(from: &Node, disk: &Arc<MemoryDisk>, last: &Mirrored) -> Result<Mirrored, Error> {
    let refresh = || refresh(from, disk, Some(last));
    Ok(refresh().or_else(|_| refresh())?.0)
}

/// Restores `copy` to an empty node, and holds that against `model`.
fn check(disk: &MemoryDisk, copy: &Mirrored, model: &mut Model) {
    let (node, mut reading) = (Node::new(TIGHT), copy.open(|it| disk.open(it)).unwrap());
    for number in 0.. {
        let (chunk, last) = reading.chunk(TIGHT.chunk_bytes).unwrap();
        let task = Task::Import {
            index: copy.index,
            chunk,
            number,
            last,
            is_doubted: false,
        };
        let report = node.ask(task).unwrap();
        assert!(matches!(report, Report::Imported { next: Some(_) }));
        if last {
            break;
        }
    }
    model.check(&node.machine);
}

fn history(seed: u64, commands: usize) -> Model {
    let mut model = Model::new(seed);
    model.grow(commands);
    model
}

#[test]
fn a_mirror_takes_only_what_is_new_and_stays_the_size_of_the_shard() {
    let (mut model, disk) = (history(1, 20), Arc::default());
    let mut node = Node::with(&model);
    let (mut copy, _) = refresh(&node, &disk, None).unwrap();
    let (mut sent_bytes, mut whole_bytes) = (0, 0);
    for _ in 0..30 {
        model.grow(1);
        node.catch_up(&model);
        node.flush().unwrap();
        let (new, bytes) = refresh(&node, &disk, Some(&copy)).unwrap();
        Mirror::prune(&*disk, [&new]).unwrap();
        let size = |name: &String| disk.open(name).unwrap().size_bytes().unwrap();
        assert_eq!(disk.paths().iter().map(size).sum::<u64>(), new.size_bytes());
        (sent_bytes, whole_bytes) = (sent_bytes + bytes, whole_bytes + new.size_bytes());
        copy = new;
    }
    assert!(sent_bytes * 3 < whole_bytes, "{sent_bytes} {whole_bytes}");
    check(&disk, &copy, &mut model);
}

#[test]
fn a_power_cut_at_any_step_leaves_the_last_copy_whole_whatever_history_comes_next() {
    let mut old = history(1, 3);
    let first = Node::with(&old);
    // The same history grown, the same cut short, a longer one and a shorter one.
    for mut new in [history(1, 5), history(1, 1), history(2, 5), history(2, 1)] {
        let second = Node::with(&new);
        for steps in 0.. {
            let disk = Arc::<MemoryDisk>::default();
            let (last, _) = refresh(&first, &disk, None).unwrap();
            disk.fail_after(Some(steps));
            let copied = settle(&second, &disk, &last);
            disk.fail_after(None);
            disk.lose_power(&mut SmallRng::seed_from_u64(steps));
            check(&disk, &last, &mut old);
            let is_whole = copied.is_ok();
            let copy = copied.or_else(|_| settle(&second, &disk, &last)).unwrap();
            check(&disk, &copy, &mut new);
            if is_whole {
                break;
            }
        }
    }
}

#[test]
fn a_shorter_log_of_a_later_epoch_never_grows_over_a_copy_that_is_kept() {
    let (mut old, disk) = (history(1, 3), Arc::default());
    let kept = [refresh(&Node::with(&old), &disk, None).unwrap().0];
    // This log ends within the old one's first block, so nothing shows that it is another history.
    let node = Node::with(&Model::of_size(2, 1, 2));
    refresh_keeping(&node, &disk, None, &kept).unwrap();
    check(&disk, &kept[0], &mut old);
}

#[test]
fn a_log_that_was_set_aside_is_not_written_over_once_its_shard_has_no_copy() {
    let (mut old, disk) = (history(1, 3), Arc::<MemoryDisk>::default());
    let (copy, _) = refresh(&Node::with(&old), &disk, None).unwrap();
    // A file that is open stands for a second name of it.
    let logs = disk.paths().into_iter().filter(|it| it.starts_with("log-"));
    let [aside] = &Vec::from_iter(logs.map(|it| disk.open(&it).unwrap()))[..] else {
        panic!("there is one log");
    };
    let read = || {
        let mut bytes = vec![0; aside.size_bytes().unwrap() as usize];
        aside.read_at(0, &mut bytes).unwrap();
        bytes
    };
    check(&disk, &copy, &mut old);
    let before = read();
    Mirror::prune(&*disk, []).unwrap();

    let mut new = Model::of_size(2, 1, 2);
    let (copy, _) = refresh(&Node::with(&new), &disk, None).unwrap();
    assert!(read() == before);
    check(&disk, &copy, &mut new);
}

#[test]
fn asking_for_a_shard_that_has_left_the_node_gives_it_no_flaw() {
    let node = Node::with(&history(1, 1));
    assert!(matches!(node.ask(Task::Discard), Ok(Report::Discarded)));
    let given = node.machine.snapshot(SHARD);
    let chunk = given.map(|mut it| it.chunk(0, TIGHT.chunk_bytes));
    assert!(node.machine.begin_mends().is_empty() && chunk.is_none());
}

/// A node with these bytes of a file flipped, which no other node can mend.
fn spoilt(model: &Model, kind: &str, offsets: &[u64]) -> Node {
    let node = Node::with(model).crash(0);
    offsets.iter().for_each(|at| flip(&*file(&node, kind), *at));
    assert!(mend(&node, &Node::new(TIGHT), true) > 0);
    node
}

/// Copies a node with its holes. Gives the copy, and whether that goes on from `last`.
fn take_holes(from: &Node, disk: &Arc<MemoryDisk>, last: Option<&Mirrored>) -> (Mirrored, bool) {
    let attempt = || {
        let snapshot = || from.machine.snapshot(SHARD).unwrap();
        let list = snapshot().chunk(0, TIGHT.chunk_bytes)?.0;
        let mut mirror = Mirror::begin(disk.clone(), &list, last, &[])?;
        let mut export = snapshot().with_holes()?;
        mirror.take_holes(&export.chunk(0, TIGHT.chunk_bytes)?.0)?;
        loop {
            let chunk = export.chunk(mirror.position(), TIGHT.chunk_bytes)?.0;
            if let Some(copy) = mirror.take(&chunk)? {
                let goes_on = last.map_or(Ok(true), |it| mirror.goes_on_from(it))?;
                return Ok::<_, Error>((copy, goes_on));
            }
        }
    };
    attempt().or_else(|_| attempt()).unwrap()
}

fn log_bytes(copy: &Mirrored) -> u64 {
    copy.files().next().unwrap().1
}

#[test]
fn holes_on_both_sides_of_a_copys_end_are_no_other_history() {
    let (mut old, new) = (history(1, 3), history(1, 6));
    let end = log_bytes(&refresh(&Node::with(&old), &Arc::default(), None).unwrap().0);
    // The same log, since blocks end at checkpoints.
    let grown = |offsets: &[u64]| {
        let mut node = Node::with(&history(1, 3));
        node.catch_up(&new);
        node.flush().unwrap();
        let node = node.crash(0);
        offsets
            .iter()
            .for_each(|at| flip(&*file(&node, ".blocks"), *at));
        assert!(mend(&node, &Node::new(TIGHT), true) > 0);
        node
    };
    for offsets in [[end - 1, end], [100, end + 100], [0, end + 2]] {
        let disk = Arc::default();
        let (last, _) = refresh(&Node::with(&old), &disk, None).unwrap();
        let (copy, goes_on) = take_holes(&grown(&offsets), &disk, Some(&last));
        assert!(goes_on && copy.may_lack_blocks_of(&last, &*disk).unwrap());
        check(&disk, &last, &mut old);

        // The copy had a hole already, with other bytes in it.
        let disk = Arc::default();
        let (last, _) = take_holes(&spoilt(&old, ".blocks", &[200]), &disk, None);
        assert!(take_holes(&grown(&offsets), &disk, Some(&last)).1);
    }
}

#[test]
fn a_hole_hides_no_other_history() {
    let disk = Arc::default();
    let (last, _) = refresh(&Node::with(&history(1, 6)), &disk, None).unwrap();
    let other = spoilt(&history(2, 12), ".blocks", &[100]);
    let (copy, goes_on) = take_holes(&other, &disk, Some(&last));
    assert!(!goes_on && log_bytes(&copy) > log_bytes(&last));
}

#[test]
fn a_further_bad_block_in_a_layer_shows_in_a_snapshots_chunks() {
    let model = history(1, 6);
    let export = |node: &Node| node.machine.snapshot(SHARD).unwrap().with_holes().unwrap();
    let has_decayed = |earlier: &Node, later: &Node| {
        let list = export(earlier).chunk(0, TIGHT.chunk_bytes).unwrap().0;
        let (mut decay, mut export, mut position) =
            (Decay::since(&list).unwrap(), export(later), 0);
        loop {
            let (chunk, is_last) = export.chunk(position, 1_000).unwrap();
            decay.take(&chunk).unwrap();
            if is_last {
                return decay.is_found();
            }
            position = export.position();
        }
    };
    let earlier = spoilt(&model, ".layer", &[100]);
    assert!(!has_decayed(&earlier, &earlier));
    assert!(!has_decayed(
        &earlier,
        &spoilt(&history(1, 9), ".blocks", &[100])
    ));
    for offsets in [&[100, 5_000][..], &[3], &[0]] {
        assert!(has_decayed(&earlier, &spoilt(&model, ".layer", offsets)));
    }
}
