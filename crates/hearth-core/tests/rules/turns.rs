//! The host keeps an author's order, guards their texts, and saves one sending of each edit.

use hearth_core::format::admitted::{mark_epochless, mark_revoked, on_conditions, wrap};
use hearth_core::*;

use crate::stage::*;
use crate::waiting::waits_for;

fn ban(name: &str, on: bool) -> Action {
    let member = did(name);
    Action::Ban { member, on }
}

/// An edit on conditions, which the device `by` has signed.
fn with(written: &Written, behind: &[EditId], guards: &[EditId], by: Option<&str>) -> Written {
    let list = |ids: &[EditId]| ids.iter().map(|&id| Condition { edit: 0, id }).collect();
    let mut conditions = Conditions {
        behind: list(behind),
        guards: list(guards),
        ..Conditions::default()
    };
    if let Some(name) = by {
        conditions.sign(&device(name), [&written.id].into_iter());
    }
    let run = on_conditions(&written.run, &conditions);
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
    Action::SetProfile {
        replaces,
        profile,
        saw: None,
        shuts: false,
    }
}

/// Sends an edit of Ann's that she has no right to.
fn fail(s: &mut Stage, action: Action) -> EditId {
    let written = s.write("ann", action);
    assert_eq!(s.send(&written), rejected(Reason::NotPermitted, None));
    written.id
}

fn post_behind(s: &mut Stage, name: &str, guard: EditId) -> Answer {
    let post = s.write(name, s.post());
    s.send(&with(&post, &[], &[guard], Some(name)))
}

pub(crate) fn copy(s: &Stage, name: &str, first: &Written) -> Written {
    copy_at(s, name, first, 1 << 20)
}

fn copy_at(s: &Stage, name: &str, first: &Written, created_us: u64) -> Written {
    let edit = Edit {
        created_us,
        nonce: Nonce::of_copies(first.id),
        after: Some(first.id),
        action: Run::open(&first.run).unwrap().edits.remove(0).1.action,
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
    let last = with(&last, &[first.id, second.id], &[], None);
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
fn someone_elses_failure_rejects_no_text() {
    let mut s = Stage::new();
    let private = set_public(&s, false);
    let guard = fail(&mut s, private);
    assert_eq!(waits_for(post_behind(&mut s, "bob", guard)), Some(guard));
}

#[test]
fn only_a_live_device_of_the_authors_can_have_a_text_rejected() {
    let mut s = Stage::new();
    let (key, private) = (device("ann/stolen").key.public(), set_public(&s, false));
    s.save("ann/root", Action::RevokeKey { key, sig: None });
    let (guard, post) = (fail(&mut s, private), s.write("ann", s.post()));
    for by in [None, Some("ann/stolen")] {
        let answer = s.send(&with(&post, &[], &[guard], by));
        assert_eq!(waits_for(answer), Some(guard));
    }
    s.clone().admit(&post);
    let answer = s.send(&with(&post, &[], &[guard], Some("ann/phone")));
    assert_eq!(answer, rejected(Reason::DependencyRejected, None));
}

#[test]
fn a_carrier_cannot_hold_back_one_edit_of_a_run_to_have_the_next_rejected() {
    let mut s = Stage::new();
    let written = [JOIN, s.post()].map(|it| s.write("eve", it));
    let drafts = written.each_ref().map(|it| Draft {
        id: it.id,
        bytes: Run::open(&it.run).unwrap().run.edits.remove(0),
    });
    let run = device("eve").seal(s.group, drafts.iter());
    let both = Written { run, ..written[0] };
    s.send(&with(&both, &[EditId([1; 28])], &[], None));
    for edit in &written {
        s.admit(edit);
    }
}

#[test]
fn a_signature_holds_only_for_its_conditions_its_run_and_its_author() {
    let mut s = Stage::new();
    let [post, other] = [(); 2].map(|()| s.write("ann", s.post()));
    let signed = |by| {
        let run = with(&post, &[other.id], &[], Some(by)).run;
        Run::open_admitted(&run).unwrap().conditions
    };
    let holds = |it: Conditions, of: &Written| it.verify(&Run::open(&of.run).unwrap()).is_ok();
    assert!(holds(signed("ann"), &post) && holds(signed("ann/phone"), &post));
    assert!(!holds(signed("bob"), &post) && !holds(signed("ann"), &other));
    let mut swapped = signed("ann");
    std::mem::swap(&mut swapped.behind, &mut swapped.guards);
    assert!(!holds(swapped, &post));
}

#[test]
fn only_the_first_release_frees_a_chain_by_abandoning_a_link() {
    let new = Some(Edit::KEEPING_ORDER);
    for (after, is_epochless, frees) in
        [(None, true, true), (None, false, false), (new, true, false)]
    {
        let mut s = Stage::new();
        let chain = chain(&mut s, 3);
        let mut abandon = s.write_at("ann", 9, after, Action::Abandon { edit: chain[1].id });
        if is_epochless {
            abandon.run = mark_epochless(&abandon.run);
        }
        s.admit(&abandon);
        assert_eq!(s.send(&chain[1]), rejected(Reason::Abandoned, s.head()));
        assert_eq!(matches!(s.send(&chain[2]), Answer::Saved(_)), frees);
    }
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
    let fits = |behind, guards| {
        Conditions {
            behind,
            guards,
            ..Conditions::default()
        }
        .validate(2)
        .is_ok()
    };
    assert!(fits(vec![at(1); 512], vec![at(0); 64]));
    assert!(!fits(vec![at(1); 513], Vec::new()));
    assert!(!fits(Vec::new(), vec![at(0); 65]));
    assert!(!fits(vec![at(2)], Vec::new()));
    assert!(!fits(Vec::new(), vec![at(1), at(0)]));
}

#[test]
fn a_short_cut_that_only_some_replicas_kept_under_version_5_changes_nothing_afterwards() {
    let mut kept = Stage::under(5);
    let mut chain = chain(&mut kept, 20);
    let (first, last) = (chain.remove(0), chain.pop().unwrap());
    for link in chain.iter().rev() {
        kept.save("ann", Action::Abandon { edit: link.id });
        kept.send(link);
    }
    let lost = kept.clone();
    assert!(waits_for(kept.send(&last)).is_some());
    assert_ne!(kept.ledger.memos, lost.ledger.memos);
    for mut s in [kept, lost] {
        let memos = s.ledger.memos.clone();
        s.rules = 6;
        assert!(waits_for(s.send(&last)).is_some());
        assert_eq!(s.ledger.memos, memos);
        s.admit(&first);
        s.admit(&last);
    }
}

#[test]
fn an_edit_that_calls_itself_a_copy_stops_no_withdrawal() {
    let mut s = Stage::new();
    let (post, key) = (s.save("ann", s.post()), device("ann/phone").key.public());
    let edit = s.write("ann", s.post());
    for action in [
        Action::Retract { post },
        Action::Abandon { edit: edit.id },
        Action::RevokeKey { key, sig: None },
    ] {
        let withdrawal = s.write("ann/root", action);
        let pretended = Written {
            id: withdrawal.id,
            run: edit.run.clone(),
        };
        s.admit(&copy(&s, "ann/phone", &pretended));
        s.admit(&withdrawal);
    }
}

#[test]
fn no_text_passes_a_failed_shutting_of_the_door() {
    let mut s = Stage::new();
    let replaces = s.core().profile_version.unwrap().id;
    s.save("mod", set_public(&s, false));
    let profile = Profile {
        public: false,
        ..profile(false)
    };
    let shut = s.write(
        "owner",
        Action::SetProfile {
            replaces,
            profile,
            saw: None,
            shuts: false,
        },
    );
    s.send(&shut);
    let approval = Action::SetDoor {
        approval: Some(true),
        joins_per_minute: None,
        saw: None,
    };
    let failed = [("owner", shut.id), ("ann", fail(&mut s, approval.clone()))];
    for (name, guard) in failed {
        assert_eq!(
            post_behind(&mut s, name, guard),
            rejected(Reason::DependencyRejected, None)
        );
    }
    s.save("owner", approval);
    for (name, guard) in failed {
        assert!(matches!(post_behind(&mut s, name, guard), Answer::Saved(_)));
    }
}

#[test]
fn another_devices_text_is_guarded_by_a_failure_that_it_cannot_have_known_of() {
    for rules in [5, 6] {
        let mut s = Stage::new();
        s.rules = rules;
        let before = s.write("ann/phone", s.post());
        let closing = s.write("ann", set_public(&s, false));
        let between = s.write("ann/phone", s.post());
        s.now_ms += 10_000;
        assert_eq!(s.send(&closing), rejected(Reason::NotPermitted, None));
        let knowing = s.write_at("ann/phone", s.now_ms * 1000 + 1, Some(closing.id), s.post());
        s.admit(&before);
        s.admit(&knowing);
        if rules < 6 {
            s.admit(&between);
        } else {
            assert_eq!(s.send(&between), rejected(Reason::DependencyRejected, None));
            s.admit(&copy(&s, "ann/phone", &between));
        }
    }
}

#[test]
fn so_is_the_copy_of_a_text_that_was_rejected_for_something_else() {
    let mut s = Stage::new();
    let limit = |read_only| Action::LimitChannel {
        channel: s.general,
        read_only: Some(read_only),
        slow: None,
        saw: None,
    };
    let (shut, open) = (limit(true), limit(false));
    s.save("owner", shut);
    let first = s.write("ann/phone", s.post());
    assert!(matches!(s.send(&first), Answer::Rejected(it) if it.reason == Reason::ReadOnly));
    s.save("owner", open);
    let closing = set_public(&s, false);
    assert_eq!(s.ask("ann", closing), rejected(Reason::NotPermitted, None));
    let answers = [(); 2].map(|()| {
        s.now_ms += 1000;
        let again = copy_at(&s, "ann/phone", &first, s.now_ms * 1000);
        s.send(&again)
    });
    // The first rejection tells the phone.
    assert_eq!(answers[0], rejected(Reason::DependencyRejected, None));
    assert!(matches!(answers[1], Answer::Saved(_)));
}

/// The answer to an edit that is written and sent a second from now.
fn ask_later(s: &mut Stage, name: &str, action: Action) -> Answer {
    s.now_ms += 1000;
    let written = s.write_at(name, s.now_ms * 1000, None, action);
    s.send(&written)
}

#[test]
fn so_is_a_later_one_until_its_device_or_its_author_is_known_to_have_heard() {
    let mut s = Stage::new();
    let (closing, post) = (set_public(&s, false), s.post());
    assert_eq!(s.ask("ann", closing), rejected(Reason::NotPermitted, None));
    let queued = [1, 2].map(|it| s.write_at("ann/phone", s.now_ms * 1000 + it, None, s.post()));
    s.now_ms += 1000;
    let exposed = rejected(Reason::DependencyRejected, None);
    assert_eq!(queued.map(|it| s.send(&it)), [exposed; 2]);
    let names = ["ann/phone", "ann/tablet", "ann", "ann/watch"];
    let are_saved = names.map(|it| matches!(ask_later(&mut s, it, post.clone()), Answer::Saved(_)));
    assert_eq!(are_saved, [true, false, true, true]);
}

#[test]
fn so_is_one_that_is_queued_behind_such_a_text_whose_verdict_only_a_carrier_has_heard() {
    let mut s = Stage::new();
    let (closing, post) = (set_public(&s, false), s.post());
    assert_eq!(s.ask("ann", closing), rejected(Reason::NotPermitted, None));
    let name = Action::SetName { name: "A".into() };
    let mut queue = |actions: &[&Action]| {
        let mut after = None;
        Vec::from_iter(actions.iter().map(|&action| {
            s.now_ms += 60_000;
            let written = s.write_at("ann/phone", s.now_ms * 1000, after, action.clone());
            after = Some(written.id);
            matches!(s.send(&written), Answer::Saved(_))
        }))
    };
    let are_saved = queue(&[&post, &post, &name, &post]);
    assert_eq!(are_saved, [false, false, true, false]);
    assert_eq!(queue(&[&post, &post]), [true; 2]);
}

#[test]
fn so_is_one_that_is_sent_unchained_from_such_a_text() {
    for rules in [6, 7] {
        let mut s = Stage::new();
        s.rules = rules;
        let closing = set_public(&s, false);
        assert_eq!(s.ask("ann", closing), rejected(Reason::NotPermitted, None));
        let mut write = |after| {
            s.now_ms += 60_000;
            let written = s.write_at("ann/phone", s.now_ms * 1000, after, s.post());
            let sent = unchained(&written);
            let answer = s.send(if after.is_some() { &sent } else { &written });
            (written.id, matches!(answer, Answer::Saved(_)))
        };
        let (carried, is_saved) = write(None);
        assert!(!is_saved);
        assert_eq!(write(Some(carried)).1, rules < 7);
        assert!(write(None).1);
    }
}

#[test]
fn so_is_the_first_copy_of_each_text_on_a_device_that_only_a_rejection_has_told() {
    let mut s = Stage::new();
    let limit = |read_only| Action::LimitChannel {
        channel: s.general,
        read_only: Some(read_only),
        slow: None,
        saw: None,
    };
    let (shut, open, post) = (limit(true), limit(false), s.post());
    s.save("owner", shut);
    let firsts = Vec::from_iter((0..20).map(|_| s.write("ann/phone", s.post())));
    for first in &firsts {
        assert!(matches!(s.send(first), Answer::Rejected(it) if it.reason == Reason::ReadOnly));
    }
    s.save("owner", open);
    let closing = set_public(&s, false);
    assert_eq!(s.ask("ann", closing), rejected(Reason::NotPermitted, None));
    let exposed = rejected(Reason::DependencyRejected, None);
    // Only a carrier may have heard this.
    assert_eq!(ask_later(&mut s, "ann/phone", post), exposed);
    for is_second in [false, true] {
        for first in &firsts {
            s.now_ms += 1000;
            let again = copy_at(&s, "ann/phone", first, s.now_ms * 1000);
            match s.send(&again) {
                Answer::Saved(_) => assert!(is_second),
                answer => assert_eq!((answer, is_second), (exposed, false)),
            }
        }
    }
}

#[test]
fn taking_back_ones_own_needless_restriction_lifts_nobody_elses() {
    let mut s = Stage::new();
    let (post, member) = (s.save("ann", s.post()), did("bob"));
    let ban = |on| Action::Ban { member, on };
    let hide = |on| Action::Hide { post, on };
    for [impose, lift] in [[true, false].map(ban), [true, false].map(hide)] {
        for (first, is_lifted) in [("mod", true), ("owner", false)] {
            s.save(first, impose.clone());
            let cause = s.head();
            let queued = [&impose, &lift].map(|it| s.write("mod", it.clone()));
            let lifting = match is_lifted {
                true => Answer::Saved(cause + 1),
                false => rejected(Reason::Conflict, cause),
            };
            assert_eq!(
                queued.map(|it| s.send(&it)),
                [rejected(Reason::NoChange, cause), lifting]
            );
        }
        assert!(matches!(ask_later(&mut s, "mod", lift), Answer::Saved(_)));
    }
}

#[test]
fn nor_does_it_on_a_device_whose_clock_is_ahead() {
    let (mut s, member) = (Stage::new(), did("bob"));
    s.save("owner", Action::Ban { member, on: true });
    let (ban, ahead_us) = (s.head(), (s.now_ms + 60_000) * 1000);
    for (step, on) in [(0, true), (1, false)] {
        let queued = s.write_at("mod", ahead_us + step, None, Action::Ban { member, on });
        s.send(&queued);
    }
    assert_eq!(s.head(), ban);
}

#[test]
fn nor_if_it_was_queued_behind_a_ban_whose_verdict_only_a_carrier_has_heard() {
    let (mut s, member) = (Stage::new(), did("bob"));
    let ban = |on| Action::Ban { member, on };
    s.save("owner", ban(true));
    let (cause, needless) = (s.head(), s.write("mod", ban(true)));
    s.send(&needless);
    s.now_ms += 3_600_000;
    let unban = s.write_at("mod", s.now_ms * 1000, Some(needless.id), ban(false));
    assert_eq!(s.send(&unban), rejected(Reason::Conflict, cause));
}

#[test]
fn nor_if_the_ban_was_saved_since_it_also_hides_posts() {
    let (mut s, member) = (Stage::new(), did("bob"));
    let ban = |on| Action::Ban { member, on };
    for first in [Some("owner"), None, Some("mod")] {
        s.save("owner", ban(true));
        s.save("owner", ban(false));
        if let Some(name) = first {
            s.save(name, ban(true));
        }
        let [hiding, unban] =
            [Action::BanAndHide { member }, ban(false)].map(|it| s.write("mod", it));
        s.admit(&hiding);
        if first == Some("owner") {
            assert_eq!(s.send(&unban), rejected(Reason::Conflict, None));
            assert!(matches!(
                ask_later(&mut s, "mod", ban(false)),
                Answer::Saved(_)
            ));
        } else {
            s.admit(&unban);
        }
    }
}

#[test]
fn a_revoked_devices_failure_guards_no_text_unasked() {
    let mut s = Stage::new();
    let key = device("ann/phone").key.public();
    s.save("ann/root", Action::RevokeKey { key, sig: None });
    let closing = s.write("ann/phone", set_public(&s, false));
    let post = s.write("ann", s.post());
    assert!(matches!(s.send(&closing), Answer::Rejected(_)));
    s.admit(&post);
}
