//! Applying and reading, with nothing failing.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use hearth_core::log::entry::Posted;
use hearth_core::wire::call::GetPages;
use hearth_core::{
    Action, Answer, Blob, Device, Edit, Effect, GroupId, Nonce, PageKey, Run, SecretKey, Wait,
};
use hearth_replica::consensus::{Report, Task};
use hearth_replica::machine::{Ahead, Budget, Command, Outcome};
use rand::Rng;

use crate::model::Model;
use crate::node::{Node, SHARD, TIGHT, agreed};

#[test]
fn a_long_command_pauses_for_other_shards_and_decides_the_same() {
    let (mut model, mut node) = (Model::new(3), Node::new(TIGHT));
    node.catch_up(&model);
    let runs = Vec::from_iter((0..20).map(|_| model.traffic.run(16).1));
    model.command(runs);
    let apply = |step: usize| Task::Apply {
        index: 2 * step as u64 + 1,
        command: model.commands[step].0.clone(),
    };
    let (other, mut pauses) = (hearth_replica::ShardId(0), 0);
    let mut pause = || {
        node.machine.run(other, apply(0)).unwrap();
        let outcome = node.machine.run(other, agreed(1)).unwrap();
        assert!(matches!(outcome, Outcome::Applied(it) if !it.answers.is_empty()));
        pauses += 1;
    };
    let (task, answers) = (apply(node.applied), &model.commands[node.applied].1);
    node.machine
        .run_helped(SHARD, task, &|_| {}, &mut pause)
        .unwrap();
    let outcome = node.machine.run(SHARD, agreed(2 * node.applied as u64 + 1));
    assert!(matches!(outcome, Ok(Outcome::Applied(it)) if it.answers == *answers));
    assert_eq!(pauses, 9);
}

#[test]
fn answers_and_roots_do_not_depend_on_what_is_cached_or_when_flushes_end() {
    for seed in 0..4 {
        let mut model = Model::new(seed);
        let (mut tight, mut roomy) = (Node::new(TIGHT), Node::new(Budget::default()));
        for step in 0..40 {
            model.grow(1);
            let checkpoint = model.traffic.rng.random_bool(0.4);
            for node in [&mut tight, &mut roomy] {
                node.catch_up(&model);
                if checkpoint {
                    node.freeze();
                }
                if model.traffic.rng.random_bool(0.4) {
                    node.machine.work().unwrap();
                }
                node.machine.upkeep().unwrap();
            }
            if step % 13 == 0 {
                model.check(&tight.machine);
            }
        }
        for node in [&tight, &roomy] {
            node.flush().unwrap();
            model.check(&node.machine);
            model.check_checkpoints(&node.machine);
        }
        assert_eq!(tight.machine.digests(), roomy.machine.digests());
    }
}

#[test]
fn what_was_read_ahead_is_never_used_once_a_later_flush_has_changed_it() {
    let mut model = Model::new(5);
    let (node, cold_posts) = (Node::new(TIGHT), Cell::new(0));
    for step in 0..60 {
        let helper = |ahead: &Arc<Ahead>| {
            cold_posts.set(cold_posts.get() + ahead.post_count());
            ahead.read();
            // The last command's changes are stored and forgotten between the reading and its use.
            if step % 2 == 0 {
                node.work().unwrap();
                (0..2).for_each(|_| node.machine.upkeep().unwrap());
            }
        };
        let (command, answers) = model.commands[step].clone();
        let index = 2 * step as u64 + 1;
        let task = Task::Apply { index, command };
        node.machine
            .run_helped(SHARD, task, &helper, &mut || {})
            .unwrap();
        let outcome = node.machine.run(SHARD, agreed(index)).unwrap();
        assert!(matches!(outcome, Outcome::Applied(it) if it.answers == answers));
        let index = index + 1;
        node.machine
            .run(SHARD, Task::Checkpoint { index, term: 0 })
            .unwrap();
        if step < 59 {
            model.grow(1);
        }
    }
    node.work().unwrap();
    model.check(&node.machine);
    model.check_checkpoints(&node.machine);
    assert!(cold_posts.get() > 100, "{cold_posts:?}");
}

#[test]
fn readers_see_one_gap_free_log_while_commands_are_applied_and_flushed() {
    let mut model = Model::new(1);
    model.grow(60);
    let (node, done) = (Node::new(TIGHT), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for (&id, ledger) in &model.groups {
            let reader = node.machine.group(SHARD, id).unwrap();
            let done = &done;
            scope.spawn(move || {
                let counts: Vec<_> = (0..8).map(PageKey::Count).collect();
                while !done.load(SeqCst) {
                    let (head, entries) = reader.log(0, usize::MAX).unwrap();
                    assert_eq!(entries.entries(), &ledger.entries[..head as usize]);
                    let (head, pages) = reader.pages(&counts).unwrap();
                    let entries = ledger.entries[..head as usize].iter();
                    let posts = entries
                        .filter(|entry| entry.touches().iter().any(|key| counts.contains(key)));
                    let counted: u32 = pages.iter().filter_map(|page| page.count()).sum();
                    assert_eq!(counted as usize, posts.count());
                }
            });
        }
        scope.spawn(|| {
            while !done.load(SeqCst) {
                node.work().unwrap();
                node.machine.upkeep().unwrap();
            }
        });
        for (index, (command, _)) in (0..).zip(&model.commands) {
            node.apply(2 * index + 1, command.clone());
            let index = 2 * index + 2;
            node.machine
                .run(SHARD, Task::Checkpoint { index, term: 0 })
                .unwrap();
        }
        done.store(true, SeqCst);
    });
    model.check(&node.machine);
}

#[test]
fn a_group_that_was_never_founded_is_empty_and_takes_no_room() {
    let mut model = Model::new(1);
    let group = GroupId([9; 20]);
    model.command(vec![stranger(group, 0)]);
    let node = Node::with(&model);
    model.check(&node.machine);
    let call = GetPages {
        group,
        keys: vec![PageKey::Core],
        newest: vec![],
    };
    let found = node
        .machine
        .group(SHARD, group)
        .unwrap()
        .proven(&call, 1)
        .unwrap();
    assert_eq!((found.checkpoint, &found.pages[0].bytes), (None, &None));
}

pub(crate) fn stranger(group: GroupId, created_us: u64) -> Blob {
    let device = Device::root(SecretKey::from_seed(&[3; 32]));
    let edit = Edit {
        created_us,
        nonce: Nonce([0; 8]),
        after: None,
        action: Action::Leave {},
    };
    device.seal(
        Some(group),
        [device.draft(Some(group), &edit).unwrap()].iter(),
    )
}

#[test]
fn a_former_members_revocations_use_the_strangers_allowance_and_then_a_reserve_of_their_own() {
    let node = Node::with(&Model::new(1));
    let [owner, leaver] = [1, 2].map(|seed| Device::root(SecretKey::from_seed(&[seed; 32])));
    let run = |device: &Device, group, action| {
        let edit = Edit {
            created_us: 1,
            nonce: Nonce([0; 8]),
            after: None,
            action,
        };
        device.seal(group, [device.draft(group, &edit).unwrap()].iter())
    };
    let profile = hearth_core::Profile {
        name: "Makers".into(),
        about: String::new(),
        public: true,
        open: true,
    };
    let host = owner.key.public();
    let founding = run(&owner, None, Action::Found { host, profile });
    let group = Some(Run::open(&founding).unwrap().group);
    let revoke = |seed| Action::RevokeKey {
        key: SecretKey::from_seed(&[seed; 32]).public(),
        sig: None,
    };
    let join = Action::Join { invitation: None };
    let actions = [join, revoke(3), Action::Leave {}]
        .into_iter()
        .chain((4..22).map(revoke));
    let runs = Vec::from_iter(actions.map(|action| run(&leaver, group, action)));
    let runs = [&founding].into_iter().chain(&runs).map(|run| &run[..]);
    let applied = node.apply(9, Command::encode(0, 1, true, runs));
    let answers = applied.answers.concat();
    assert_eq!(answers[..21], Vec::from_iter((1..=21).map(Answer::Saved)));
    assert!(matches!(answers[21], Answer::Retry(retry) if retry.why == Wait::Busy));
}

#[test]
fn strangers_past_their_allowance_are_told_to_retry_and_get_no_verdict() {
    let model = Model::new(1);
    let (node, group) = (Node::with(&model), *model.groups.keys().next().unwrap());
    let runs = [stranger(group, 1), stranger(group, 2)];
    let applied = node.apply(
        9,
        Command::encode(0, 1, true, runs.iter().map(|run| &run[..])),
    );
    assert_eq!(applied.strangers, 1);
    assert!(matches!(applied.answers[0][..], [Answer::Rejected(_)]));
    assert!(matches!(applied.answers[1][..], [Answer::Retry(retry)] if retry.why == Wait::Busy));
    let id = Run::open(&runs[1]).unwrap().edits[0].0;
    assert_eq!(
        node.machine
            .group(SHARD, group)
            .unwrap()
            .decided(&[id])
            .unwrap()
            .1,
        [None]
    );
}

#[test]
fn an_edit_that_spells_out_a_null_keeps_its_signed_bytes() {
    let mut model = Model::new(1);
    model.grow(1);
    let post = model.traffic.target(0);
    let react = Action::React {
        post,
        emoji: "x".into(),
        on: true,
    };
    let mut run = Run::open(&model.traffic.single(0, 2, react).1).unwrap();
    run.edits[0].1.after = None;
    let mut edit = Blob::of(&run.edits[0].1).to_vec();
    edit[0] += 1;
    edit.splice(1..1, *b"\x65after\xf6");
    run.run.edits = vec![edit.into()];
    model.command(vec![Blob::of(&run.run)]);
    assert!(matches!(model.commands[2].1[0][..], [Answer::Saved(_)]));
    model.check(&Node::with(&model).machine);
}

#[test]
fn bytes_that_are_no_command_or_no_run_change_nothing() {
    let mut model = Model::new(1);
    let node = Node::with(&model);
    assert!(node.apply(9, "junk".into()).answers.is_empty());
    assert_eq!(
        node.apply(10, Command::encode(0, 0, true, [&b"junk"[..]]))
            .answers,
        [[]]
    );
    model.check(&node.machine);
}

#[test]
fn rules_from_a_newer_program_stop_the_node() {
    let mut command = Command::encode(0, 0, true, []).to_vec();
    command[0] += 1;
    let task = Task::Apply {
        index: 1,
        command: command.into(),
    };
    let error = Node::new(TIGHT).machine.run(SHARD, task).unwrap_err();
    assert!(error.to_string().contains("upgrade this node"));
}

#[test]
fn commands_go_unreported_while_too_much_waits_to_be_flushed() {
    let mut model = Model::new(1);
    let mut node = Node::new(Budget {
        frozen_bytes: 0,
        ..TIGHT
    });
    node.catch_up(&model);
    node.freeze();
    model.grow(2);
    node.catch_up(&model);
    assert_eq!(node.reports(), [Report::Applied(1)]);
    node.work().unwrap();
    assert_eq!(node.reports(), [Report::Applied(5), Report::Flushed(2)]);
}

#[test]
fn a_few_posts_are_read_as_their_pages_have_them() {
    let mut model = Model::new(7);
    model.grow(40);
    let mut node = Node::with(&model).crash(0);
    model.grow(2);
    node.catch_up(&model);
    for (group, expected) in &model.groups {
        let reader = node.machine.group(SHARD, *group).unwrap();
        for entries in expected.entries.chunks(5) {
            let ids = Vec::from_iter(entries.iter().map(|it| it.id));
            for (entry, post) in entries.iter().zip(reader.posts(&ids).unwrap().1) {
                let Effect::Post(Posted { at, .. }) = entry.effect else {
                    assert_eq!(post, None);
                    continue;
                };
                let (post, page) = (post.unwrap(), |key| expected.pages.get(&key));
                let wrapper = page(PageKey::timeline(at)).and_then(|it| it.wrapper(at));
                let mark = page(PageKey::marks(at)).and_then(|it| it.mark(at));
                assert_eq!((Some(&post.wrapper), post.mark.as_ref()), (wrapper, mark));
            }
        }
    }
}
