//! The host keeps an author's order, guards their texts, and saves one sending of each edit.

use hearth_core::format::admitted::{mark_revoked, on_conditions, wrap};
use hearth_core::*;

use crate::stage::*;
use crate::waiting::waits_for;

fn ban(name: &str, on: bool) -> Action {
    let member = did(name);
    Action::Ban { member, on }
}

fn with(written: &Written, behind: &[EditId], guards: &[EditId]) -> Written {
    let list = |ids: &[EditId]| ids.iter().map(|&id| Condition { edit: 0, id }).collect();
    let (behind, guards) = (list(behind), list(guards));
    let run = on_conditions(&written.run, &Conditions { behind, guards });
    Written { run, ..*written }
}

fn unchained(written: &Written) -> Written {
    let run = wrap(&written.run, None);
    Written { run, ..*written }
}

/// So many posts of Ann's, each after the one before.
fn chain(s: &mut Stage, count: u64) -> Vec<Written> {
    let mut chain = Vec::<Written>::new();
    for time in 0..count {
        chain.push(s.write_at("ann", time, chain.last().map(|it| it.id), s.post()));
    }
    chain
}

fn set_public(s: &Stage, public: bool) -> Action {
    let replaces = s.core().profile_version.unwrap().id;
    let profile = Profile {
        public,
        ..profile(true)
    };
    Action::SetProfile { replaces, profile }
}

/// Sends an edit of Ann's that she has no right to.
fn fail(s: &mut Stage, action: Action) -> EditId {
    let written = s.write("ann", action);
    assert_eq!(s.send(&written), rejected(Reason::NotPermitted, None));
    written.id
}

fn post_behind(s: &mut Stage, name: &str, guard: EditId) -> Answer {
    let post = s.write(name, s.post());
    s.send(&with(&post, &[], &[guard]))
}

fn copy(s: &Stage, name: &str, first: &Written) -> Written {
    let edit = Edit {
        created_us: 1 << 20,
        nonce: Nonce::of_copies(first.id),
        after: Some(first.id),
        action: s.post(),
    };
    let draft = device(name).draft(s.group, &edit).unwrap();
    let run = device(name).seal(s.group, [&draft].into_iter());
    Written { id: draft.id, run }
}

#[test]
fn links_that_are_rejected_ahead_of_their_turn_let_nothing_pass() {
    for (links, is_reversed) in [(1, false), (40, false), (40, true)] {
        let mut s = Stage::new();
        let mut chain = chain(&mut s, links + 2);
        let (first, last) = (chain.remove(0), chain.pop().unwrap());
        if is_reversed {
            chain.reverse();
        }
        for link in &chain {
            s.save("ann", Action::Abandon { edit: link.id });
            assert_eq!(s.send(link), rejected(Reason::Abandoned, s.head()));
        }
        for _ in 0..4 {
            assert!(waits_for(s.send(&last)).is_some());
        }
        s.admit(&first);
        s.admit(&last);
    }
}

#[test]
fn nor_does_a_link_whose_key_is_revoked() {
    let mut s = Stage::new();
    let first = s.write("ann", s.post());
    let mut link = s.write_at("ann/phone", 50, Some(first.id), s.post());
    let last = s.write_at("ann", 51, Some(link.id), s.post());
    link.run = mark_revoked(&link.run);
    assert_eq!(s.send(&link), rejected(Reason::KeyRevoked, None));
    assert_eq!(waits_for(s.send(&last)), Some(link.id));
    s.admit(&first);
    s.admit(&last);
}

#[test]
fn an_unchained_edit_frees_what_follows_it() {
    let mut s = Stage::new();
    let chain = chain(&mut s, 4);
    s.save("ann", Action::Abandon { edit: chain[1].id });
    s.send(&chain[1]);
    s.admit(&unchained(&chain[2]));
    s.admit(&chain[3]);
}

#[test]
fn an_edit_waits_for_all_that_it_is_behind_even_if_it_is_abandoned() {
    let mut s = Stage::new();
    let [first, second, last] = [(); 3].map(|()| s.write("ann", s.post()));
    let last = with(&last, &[first.id, second.id], &[]);
    s.save("ann", Action::Abandon { edit: last.id });
    let cause = s.head();
    for earlier in [first, second] {
        assert_eq!(waits_for(s.send(&last)), Some(earlier.id));
        s.admit(&earlier);
    }
    assert_eq!(s.send(&last), rejected(Reason::Abandoned, cause));
}

#[test]
fn a_text_is_rejected_only_while_a_failed_guard_leaves_it_a_reader() {
    let stopped = rejected(Reason::DependencyRejected, None);
    let mut s = Stage::new();
    let remove = |name| Action::Remove { member: did(name) };
    let actions = [
        set_public(&s, false),
        ban("bob", true),
        remove("bob"),
        ban("zed", true),
        remove("zed"),
    ];
    let guards = actions.map(|it| fail(&mut s, it));
    let stops = |s: &mut Stage| {
        guards.map(|guard| match post_behind(s, "ann", guard) {
            Answer::Saved(_) => false,
            answer if answer == stopped => true,
            answer => panic!("{answer:?}"),
        })
    };
    assert_eq!(stops(&mut s), [true, false, false, false, false]);
    s.save("owner", set_public(&s, false));
    assert_eq!(stops(&mut s), [false, true, true, true, false]);
    s.save("owner", ban("bob", true));
    assert_eq!(stops(&mut s), [false, false, false, true, false]);
}

#[test]
fn a_text_waits_for_its_guard_and_is_saved_behind_one_that_holds() {
    let mut s = Stage::new();
    s.save("owner", set_public(&s, false));
    for _ in 0..2 {
        let guard = s.write("mod", ban("bob", true));
        let answer = post_behind(&mut s, "mod", guard.id);
        assert_eq!(waits_for(answer), Some(guard.id));
        s.send(&guard);
        let answer = post_behind(&mut s, "mod", guard.id);
        assert_eq!(answer, Answer::Saved(s.head()));
    }
}

#[test]
fn a_carrier_cannot_get_a_text_rejected_for_someone_elses_failure() {
    let mut s = Stage::new();
    let private = set_public(&s, false);
    let (guard, post) = (fail(&mut s, private), s.write("bob", s.post()));
    assert_eq!(waits_for(s.send(&with(&post, &[], &[guard]))), Some(guard));
    s.admit(&post);
}

#[test]
fn a_guard_that_earlier_rules_rejected_lets_no_text_pass() {
    let mut s = Stage::under(4);
    let private = set_public(&s, false);
    let guard = fail(&mut s, private);
    s.rules = 5;
    assert_eq!(waits_for(post_behind(&mut s, "ann", guard)), Some(guard));
}

#[test]
fn one_sending_of_an_edit_is_saved_whichever_comes_first() {
    for (winner, unchains) in [(0, false), (1, false), (2, false), (0, true), (1, true)] {
        let mut s = Stage::new();
        let first = s.write("ann", s.post());
        let copies = ["ann", "ann/phone"].map(|name| copy(&s, name, &first));
        let mut all = [&[first.clone()][..], &copies].concat();
        if unchains {
            all = all.iter().map(unchained).collect();
        }
        s.admit(&all.remove(winner));
        for loser in all {
            let reason = match loser.id == first.id {
                true => Reason::Abandoned,
                false => Reason::NoChange,
            };
            assert_eq!(s.send(&loser), rejected(reason, s.head()));
        }
    }
}

#[test]
fn nobody_can_stop_an_edit_by_claiming_to_send_it_again() {
    let mut s = Stage::new();
    let first = s.write("ann", s.post());
    s.admit(&copy(&s, "bob", &first));
    s.admit(&first);
}

#[test]
fn conditions_are_bounded_and_name_places_in_their_run() {
    let at = |edit| Condition {
        edit,
        id: EditId([1; 28]),
    };
    let fits = |behind, guards| Conditions { behind, guards }.validate(2).is_ok();
    assert!(fits(vec![at(1); 512], vec![at(0); 64]));
    assert!(!fits(vec![at(1); 513], Vec::new()));
    assert!(!fits(Vec::new(), vec![at(0); 65]));
    assert!(!fits(vec![at(2)], Vec::new()));
    assert!(!fits(Vec::new(), vec![at(1), at(0)]));
}
