//! Keeping a backup of a shard up to date.

use std::sync::Arc;

use hearth_replica::consensus::{Report, Task};
use hearth_store::Error;
use hearth_store::disk::{Disk, MemoryDisk};
use hearth_store::state::{Mirror, Mirrored};
use rand::SeedableRng;
use rand::rngs::SmallRng;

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
