//! A change meets a conflict if its author has not seen what it changes.

use hearth_core::*;

use crate::losses::Host;
use crate::sealing::is_rejected;
use crate::stage::*;

fn door(approval: bool, saw: Option<Entrance>) -> Action {
    Action::SetDoor {
        approval: Some(approval),
        joins_per_minute: None,
        saw,
    }
}

fn join_limit(most: u16, saw: Option<Entrance>) -> Action {
    Action::SetDoor {
        approval: None,
        joins_per_minute: Some(most),
        saw,
    }
}

fn access(s: &Stage, public: bool, open: bool, saw: Option<Entrance>) -> Action {
    Action::SetProfile {
        replaces: s.core().profile_version.unwrap().id,
        profile: Profile {
            public,
            ..profile(open)
        },
        saw,
        shuts: false,
    }
}

fn limits(
    s: &Stage,
    read_only: Option<bool>,
    slow: Option<u16>,
    saw: Option<ChannelLimits>,
) -> Action {
    Action::LimitChannel {
        channel: s.general,
        read_only,
        slow,
        saw,
    }
}

fn timeout(lasts: u64, saw: Option<SeenTimeout>) -> Action {
    Action::Timeout {
        member: did("ann"),
        until: 0,
        lasts: Some(lasts),
        saw,
    }
}

#[test]
fn two_changes_that_were_written_apart_never_add_up_to_an_open_door() {
    for bits in 0..32 {
        let [opens, is_door_first, door_says, profile_says, is_one_member] =
            [1, 2, 4, 8, 16].map(|bit| bits & bit != 0);
        let (mut s, keeper) = (
            Stage::new(),
            if is_one_member { "owner/phone" } else { "mod" },
        );
        s.save("owner", access(&s, !opens, !opens, None));
        s.save(keeper, door(true, None));
        let saw = Some(s.core().entrance());
        let mut edits = [
            s.write(
                "owner",
                access(&s, false, true, saw.filter(|_| profile_says)),
            ),
            s.write(keeper, door(false, saw.filter(|_| door_says))),
        ];
        if is_door_first {
            edits.reverse();
        }
        s.admit(&edits[0]);
        assert_eq!(
            s.send(&edits[1]),
            rejected(Reason::Conflict, s.head()),
            "{bits}"
        );
    }
}

#[test]
fn whoever_has_seen_the_entrance_may_open_it() {
    let mut s = Stage::new();
    s.save("owner", door(true, None));
    s.save("owner", access(&s, false, true, None));
    s.save("mod", door(false, Some(s.core().entrance())));
    s.save("stranger", JOIN);
    // A new name or About has nothing to do with the door.
    s.save("owner", access(&s, false, true, None));
}

#[test]
fn the_later_of_two_limits_or_timeouts_is_a_conflict_as_a_whole() {
    let mut s = Stage::new();
    let (entrance, none) = (Some(s.core().entrance()), Some(SeenTimeout::Until(0)));
    let channel = Some(s.core().channels[0].limits());
    for (first, second) in [
        (join_limit(5, entrance), join_limit(2, entrance)),
        (
            limits(&s, Some(true), None, channel),
            limits(&s, None, Some(5), channel),
        ),
        (timeout(604_800_000, none), timeout(60_000, none)),
    ] {
        s.save("owner", first);
        s.reject("mod", second, Reason::Conflict, s.head());
    }
}

#[test]
fn a_timeout_is_known_by_its_edit_or_its_end_and_is_none_once_it_is_over() {
    let mut s = Stage::new();
    let first = s.save("owner", timeout(500, None));
    s.save("mod", timeout(100, Some(SeenTimeout::Edit(first))));
    let late = timeout(0, Some(SeenTimeout::Edit(first)));
    s.reject("owner", late, Reason::Conflict, s.head());
    s.save(
        "owner",
        timeout(50, Some(SeenTimeout::Until(s.now_ms + 100))),
    );
    s.now_ms += 50;
    s.save("mod", timeout(9, Some(SeenTimeout::Until(0))));
}

#[test]
fn a_blind_change_tightens_anything_and_loosens_only_what_its_key_set() {
    let mut s = Stage::new();
    for [tight, tighter, loose] in [
        [9, 2, 0].map(|it| join_limit(it, None)),
        [5, 60, 0].map(|it| limits(&s, None, Some(it), None)),
        [5, 60, 0].map(|it| timeout(it, None)),
    ] {
        s.save("owner", tight.clone());
        s.save("mod", tighter);
        s.reject("owner", tight, Reason::Conflict, s.head());
        s.reject("mod/phone", loose.clone(), Reason::Conflict, s.head());
        s.save("mod", loose);
    }
}

#[test]
fn what_earlier_rules_set_counts_as_the_owners() {
    let mut s = Stage::under(5);
    s.save("mod", door(true, None));
    s.rules = 6;
    s.reject("mod", door(false, None), Reason::Conflict, None);
    s.save("owner", door(false, None));
}

#[test]
fn shutting_the_door_is_no_conflict() {
    let mut s = Stage::new();
    let saw = Some(s.core().entrance());
    s.save("mod", join_limit(10, saw));
    s.save("owner", door(true, saw));
    s.save("owner", access(&s, false, false, saw));
}

#[test]
fn shutting_the_door_lifts_no_unseen_limit() {
    let mut s = Stage::new();
    let saw = Some(s.core().entrance());
    s.save("mod", join_limit(10, saw));
    let both = |most| Action::SetDoor {
        approval: Some(true),
        joins_per_minute: Some(most),
        saw,
    };
    for looser in [0, 11] {
        let edit = s.write("owner", both(looser));
        let answer = s.send(&edit);
        assert!(is_rejected(answer, Reason::Conflict));
    }
    s.save("owner", both(9));
}

#[test]
fn nor_do_two_changes_add_up_across_a_loss() {
    for is_lost in [false, true] {
        let mut host = Host::new();
        host.keep("owner", door(true, None));
        host.back_up();
        let saw = Some(host.core().entrance());
        let mut opening = host.keep("mod", door(false, saw));
        if !is_lost {
            host.back_up();
        }
        host.restore_sealed();
        host.confirm("owner");
        let answer = host.attempt("owner", access(&host, false, true, saw));
        assert_eq!(is_rejected(answer, Reason::Conflict), !is_lost);
        host.take_back(&mut opening);
        let now = host.core().entrance();
        assert_eq!((now.public, now.approval), (!is_lost, is_lost));
    }
}

#[test]
fn an_earlier_release_makes_a_group_private_without_opening_it_unawares() {
    let mut s = Stage::new();
    s.save("mod", door(true, None));
    s.save("mod", door(false, None));
    s.now_ms += 86_400_000;
    // An owner who was offline since approval was on would have signed the same bytes.
    let edit = s.write("owner", access(&s, false, true, None));
    let answer = s.send(&edit);
    assert!(is_rejected(answer, Reason::Conflict));
    s.save("owner", access(&s, false, false, None));
    s.save("owner", access(&s, false, true, None));
}
