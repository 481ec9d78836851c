//! Bad blocks are mended from any copy that has them, or carried over if none has.

use hearth_core::format::admitted::wrap;
use hearth_core::{
    Action, Attestation, Attested, Blob, Content, Edit, EditId, FORMAT_VERSION, Nonce, Precedent,
    Run, Verdict,
};
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Command, Mending, Search};

use crate::damage::{file, flip};
use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT};
use crate::snapshots::copy;

/// A history, a node that has all of it, and one that has its first part.
fn ahead_and_behind(seed: u64) -> (Model, Node, Node) {
    let mut model = Model::new(seed);
    model.grow(4);
    let (mut ahead, behind) = (Node::with(&model), Node::with(&model));
    model.grow(1);
    ahead.catch_up(&model);
    ahead.flush().unwrap();
    (model, ahead.crash(0), behind)
}

fn scrub(node: &Node) {
    (0..100).for_each(|_| node.machine.upkeep().unwrap());
}

/// Lets `node` find its flaws and ask `peer` for each. Gives how many gaps are left.
pub(crate) fn mend(node: &Node, peer: &Node, is_lost: bool) -> usize {
    scrub(node);
    let mut pass = node.machine.begin_mends().remove(&SHARD).unwrap();
    loop {
        match pass.step(TIGHT.chunk_bytes).unwrap() {
            Mending::Reading => {}
            Mending::Needs(gap) => {
                let blocks = peer.machine.patch_for(SHARD, gap).unwrap();
                if !node.machine.patch(&mut pass, gap, &blocks) {
                    pass.pass(gap).unwrap();
                }
            }
            Mending::Done => break,
        }
    }
    let search = if is_lost {
        Search::Failed
    } else {
        Search::Open
    };
    node.machine.end_mend(SHARD, search);
    node.machine.unreadable(SHARD).len()
}

#[test]
fn a_laggard_mends_any_block_that_it_has() {
    for kind in [".blocks", ".layer"] {
        for offsets in [&[0][..], &[3], &[5], &[100], &[100, 3_000]] {
            let (mut model, ahead, behind) = ahead_and_behind(1);
            offsets
                .iter()
                .for_each(|at| flip(&*file(&ahead, kind), *at));
            assert_eq!(mend(&ahead, &behind, false), 0, "{kind} at {offsets:?}");
            assert_eq!(ahead.reports(), [true, false].map(Report::Flawed));
            let empty = Node::new(TIGHT);
            copy(&ahead, &empty, usize::MAX).unwrap();
            model.check(&empty.machine);
        }
    }
}

#[test]
fn a_block_of_another_history_is_not_taken() {
    let ((_, ahead, _), (_, other, _)) = (ahead_and_behind(1), ahead_and_behind(2));
    flip(&*file(&ahead, ".blocks"), 100);
    assert_eq!(mend(&ahead, &other, false), 1);
    assert_eq!(ahead.reports(), [Report::Flawed(true)]);
}

#[test]
fn a_block_that_no_node_has_is_named_and_the_rest_is_carried_over() {
    let (mut model, ahead, behind) = ahead_and_behind(1);
    let sound = ahead_and_behind(1).1;
    let log = file(&ahead, ".blocks");
    flip(&*log, 100);
    flip(&*log, log.size_bytes().unwrap() - 1);
    assert_eq!(mend(&ahead, &behind, false), 1);
    assert_eq!(copy(&ahead, &behind, usize::MAX), None);

    assert_eq!(mend(&ahead, &behind, true), 1);
    assert!(ahead.machine.unreadable(SHARD)[0].ends_with(".blocks"));
    copy(&ahead, &behind, usize::MAX).unwrap();
    assert_eq!(behind.machine.flushed(), ahead.machine.flushed());
    assert_eq!(behind.machine.digests()[&SHARD], []);

    assert_eq!(mend(&behind, &sound, false), 0);
    model.check(&behind.machine);
}

#[test]
fn a_sector_that_cannot_be_read_is_damage_and_costs_only_its_block() {
    for kind in [".blocks", ".layer"] {
        let (mut model, ahead, behind) = ahead_and_behind(1);
        ahead.disk.spoil_sector(&ahead.files(kind)[0], 100);
        assert_eq!(mend(&ahead, &behind, false), 0, "{kind}");
        assert_eq!(ahead.reports(), [true, false].map(Report::Flawed));
        model.check(&ahead.machine);
    }
}

#[test]
fn a_copy_that_a_bad_block_has_stopped_goes_on_once_that_is_mended() {
    let (mut model, mut ahead, behind) = ahead_and_behind(1);
    let flushed = ahead.machine.flushed()[&SHARD];
    flip(&*file(&ahead, ".blocks"), 100);
    scrub(&ahead);
    let sound = &ahead_and_behind(1).1.machine.digests()[&SHARD][..];
    ahead.machine.compare(SHARD, &[sound, sound], 3);
    assert_eq!(ahead.ask(Task::Reopen).unwrap(), Report::Reopened(None));

    assert_eq!(mend(&ahead, &behind, false), 0);
    ahead.machine.upkeep().unwrap();
    assert_eq!(ahead.reports().last(), Some(&Report::Mended));
    let reopened = ahead.ask(Task::Reopen).unwrap();
    assert_eq!(reopened, Report::Reopened(Some(flushed)));
    model.grow(1);
    ahead.catch_up(&model);
    ahead.flush().unwrap();
    model.check(&ahead.crash(0).machine);
}

#[test]
fn dead_ends_are_known_after_a_start_and_a_snapshot_and_end_with_their_block() {
    let (mut model, ahead, mut behind) = ahead_and_behind(1);
    let sound = ahead_and_behind(1).1;
    let log = file(&ahead, ".blocks");
    flip(&*log, log.size_bytes().unwrap() - 1);
    log.sync().unwrap();
    assert_eq!(mend(&ahead, &behind, true), 1);
    copy(&ahead, &behind, usize::MAX).unwrap();
    behind.applied = ahead.applied;
    model.grow(5);
    for mut node in [ahead.crash(0), behind] {
        let dead_ends = node.machine.dead_ends(SHARD).unwrap();
        let commands = model.commands[node.applied..].iter();
        let runs = commands.flat_map(|(command, _)| Command::decode(command).unwrap().runs());
        let open = |group| node.machine.group(SHARD, group).ok();
        let (stopped, others): (Vec<_>, Vec<_>) = runs.partition(|run| dead_ends.stop(run, open));
        assert!(!stopped.is_empty() && !others.is_empty());
        node.apply(
            2 * node.applied as u64 + 1,
            Command::encode(1_000, 0, true, others),
        );
        node.applied += 1;
        node.flush().unwrap();

        assert_eq!(mend(&node, &sound, false), 0);
        assert!(node.machine.dead_ends(SHARD).is_none() && node.files(".holes").is_empty());
    }
}

/// The one edit of `run`, changed.
fn rewritten(run: &[u8], change: impl FnOnce(&mut Edit)) -> (EditId, Blob) {
    let mut open = Run::open(run).unwrap();
    let (_, mut edit) = open.edits.swap_remove(0);
    change(&mut edit);
    open.run.edits = vec![Blob::of(&edit)];
    let run = Blob::of(&open.run);
    (Run::open(&run).unwrap().edits[0].0, run)
}

#[test]
fn a_post_that_knows_its_channel_by_another_name_meets_the_same_dead_end() {
    let (model, node, behind) = ahead_and_behind(1);
    let log = file(&node, ".blocks");
    flip(&*log, log.size_bytes().unwrap() - 1);
    assert_eq!(mend(&node, &behind, true), 1);
    let dead_ends = node.machine.dead_ends(SHARD).unwrap();
    let (mut index, mut stopped) = (2 * node.applied as u64, 0);
    for run in Command::decode(&model.commands[0].0).unwrap().runs() {
        let made = Run::open_admitted(run).unwrap();
        let (twin, Action::CreateChannel { .. }) = (made.edits[0].0, &made.edits[0].1.action)
        else {
            continue;
        };
        let (name, lost) = rewritten(run, |it| {
            (it.after, it.nonce) = (Some(twin), Nonce::of_copies(twin));
        });
        let proof = Attestation {
            v: FORMAT_VERSION,
            group: made.group,
            epoch: 1,
            base: None,
            origins: Vec::new(),
            edits: vec![Attested {
                id: name,
                verdict: Verdict::Saved(9),
                time_ms: 1,
            }],
        };
        let lost = wrap(&lost, Precedent::of(made.group, name, &[proof]));
        index += 1;
        node.apply(index, Command::encode(1_000, 0, true, [&lost[..]]));
        let [by_twin, by_name] = [twin, name].map(|channel| {
            let action = Action::Post {
                channel,
                content: Content::of(b"text"),
                parent: None,
            };
            let (_, post) = rewritten(run, |it| it.action = action);
            dead_ends.stop(&post, |group| node.machine.group(SHARD, group).ok())
        });
        assert_eq!(by_name, by_twin);
        stopped += usize::from(by_twin);
    }
    assert!(stopped > 0);
}

#[test]
fn a_block_that_is_back_after_its_pages_were_given_up_hides_no_post() {
    let (mut model, mut node, behind) = ahead_and_behind(1);
    let (log, sound) = (file(&node, ".blocks"), ahead_and_behind(1).1);
    flip(&*log, log.size_bytes().unwrap() - 1);
    scrub(&node);
    let digests = &sound.machine.digests()[&SHARD][..];
    node.machine.compare(SHARD, &[digests, digests], 3);
    assert_eq!(mend(&node, &behind, true), 1);
    assert_ne!(node.ask(Task::Reopen).unwrap(), Report::Reopened(None));
    model.grow(5);
    node.catch_up(&model);

    assert_eq!(mend(&node, &sound, false), 0);
    model.check(&node.machine);
    node.flush().unwrap();
    let node = node.crash(0);
    model.check(&node.machine);

    // The root is again what a replay of the log gives.
    model.check_checkpoints(&node.machine);
    assert!(node.machine.begin_mends().is_empty());
}

#[test]
fn a_root_that_was_stored_with_a_blank_is_put_right_once_the_block_is_back() {
    let (mut model, mut node, behind) = ahead_and_behind(1);
    let (log, sound) = (file(&node, ".blocks"), ahead_and_behind(1).1);
    flip(&*log, log.size_bytes().unwrap() - 1);
    scrub(&node);
    let digests = &sound.machine.digests()[&SHARD][..];
    node.machine.compare(SHARD, &[digests, digests], 3);
    assert_eq!(mend(&node, &behind, true), 1);
    assert_ne!(node.ask(Task::Reopen).unwrap(), Report::Reopened(None));
    // So many that the blank fills up, and no later post changes it.
    model.grow(60);
    node.catch_up(&model);
    node.flush().unwrap();

    let mut node = node.crash(0);
    assert_eq!(mend(&node, &sound, false), 0);
    model.grow(3);
    node.catch_up(&model);
    node.flush().unwrap();
    model.check_checkpoints(&node.machine);
}

#[test]
fn a_block_that_is_readable_again_by_itself_leaves_no_flaw() {
    let (_, node, behind) = ahead_and_behind(1);
    let log = file(&node, ".blocks");
    for gaps in [1, 0] {
        flip(&*log, log.size_bytes().unwrap() - 1);
        assert_eq!(mend(&node, &behind, true), gaps);
    }
    assert!(node.machine.begin_mends().is_empty());
}

/// A history, a node that has merged all its layers, one that has merged none, and one that has only the first.
fn layered_differently(seed: u64) -> (Model, [Node; 3]) {
    let mut model = Model::new(seed);
    model.grow(4);
    let [mut merged, mut apart, behind] = [(); 3].map(|()| Node::with(&model));
    for _ in 0..20 {
        model.grow(8);
        merged.catch_up(&model);
        merged.flush().unwrap();
        apart.catch_up(&model);
        apart.freeze();
        apart.machine.work().unwrap();
        if merged.files(".layer").len() == 1 {
            return (model, [merged, apart, behind]);
        }
    }
    panic!("its layers were never merged");
}

/// Lets `node` ask `peer` only for rows. Gives how many gaps are left.
fn rebuild(node: &Node, peer: &Node) -> usize {
    scrub(node);
    let (mut pass, mut left) = (node.machine.begin_mends().remove(&SHARD).unwrap(), 0);
    loop {
        match pass.step(TIGHT.chunk_bytes).unwrap() {
            Mending::Reading => {}
            Mending::Needs(gap) => {
                let is_mended = pass.lost_rows(gap).unwrap().is_some_and(|lost| {
                    let rows = peer.machine.rows_for(SHARD, &lost).unwrap();
                    pass.rebuild(&lost, &rows).unwrap()
                });
                if !is_mended {
                    pass.pass(gap).unwrap();
                    left += 1;
                }
            }
            Mending::Done => return left,
        }
    }
}

#[test]
fn bad_rows_are_made_again_from_a_copy_that_has_them_in_other_layers() {
    for seed in 0..6 {
        let (mut model, [merged, apart, _]) = layered_differently(seed);
        let (node, peer) = if seed % 2 == 0 {
            (merged, apart)
        } else {
            (apart, merged)
        };
        let layer = file(&node, &format!("-{}.layer", 2 * node.applied));
        // Whole sectors take the blocks' own checksums with them.
        for tenths in [seed / 2, seed / 2 + 4] {
            let at = layer.size_bytes().unwrap() * tenths / 10;
            layer.write_at(at, &[0; 4096]).unwrap();
        }
        assert_eq!(rebuild(&node, &peer), 0, "with seed {seed}");
        model.check(&node.machine);
    }
}

#[test]
fn rows_that_have_changed_since_are_never_made_from_an_older_copy() {
    let mut left = 0;
    for tenths in 0..9 {
        let (_, [node, _, behind]) = layered_differently(tenths);
        let layer = file(&node, ".layer");
        let read = || {
            let mut bytes = vec![0; layer.size_bytes().unwrap() as usize];
            layer.read_at(0, &mut bytes).unwrap();
            bytes
        };
        let sound = read();
        flip(&*layer, sound.len() as u64 * tenths / 10);
        let bad = read();
        let gaps = rebuild(&node, &behind);
        assert!(read() == if gaps == 0 { sound } else { bad });
        left += gaps;
    }
    assert!(left > 0);
}
