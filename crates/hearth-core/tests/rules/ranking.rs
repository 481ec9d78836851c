//! Lost edits that come back with no proof, or with one whose key was replaced.

use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::sealing::{ban, is_rejected};
use crate::stage::{JOIN, did, key, profile};

impl Host {
    pub(crate) fn slow(&self, seconds: u16) -> Action {
        Action::LimitChannel {
            channel: self.general,
            read_only: None,
            slow: Some(seconds),
            saw: None,
        }
    }

    /// The same, by someone who has `seen` another length.
    fn slow_after(&self, seen: u16, seconds: u16) -> Action {
        Action::LimitChannel {
            channel: self.general,
            read_only: None,
            slow: Some(seconds),
            saw: Some(ChannelLimits {
                read_only: false,
                slow: seen,
            }),
        }
    }

    pub(crate) fn slowness(&self) -> u16 {
        self.core().channels[0].slow
    }

    fn slows<const N: usize>(&mut self, seconds: [u16; N]) -> [Kept; N] {
        seconds.map(|it| self.keep("mod", self.slow(it)))
    }
}

#[test]
fn a_lifting_prevails_over_a_copy_with_no_proof_whichever_is_back_first() {
    for (kind, is_copy_first) in (0..7).flat_map(|it| [(it, true), (it, false)]) {
        let mut host = Host::new();
        let post = host.keep("bob", host.post()).written.id;
        host.back_up();
        let (role, member) = (host.moderators, did("mod"));
        let [first, second] = [true, false].map(|on| match kind {
            0 => host.slow_after((!on).into(), on.into()),
            1 => Action::Hide { post, on },
            2 => Action::AssignRole {
                role,
                member,
                on: !on,
            },
            3 => Action::Timeout {
                member,
                until: u64::from(on) * 60_000,
                lasts: None,
                saw: Some(SeenTimeout::Until(u64::from(!on) * 60_000)),
            },
            4 => Action::SetDoor {
                approval: on.then_some(true),
                joins_per_minute: Some(on.into()),
                saw: Some(Entrance {
                    approval: !on,
                    joins_per_minute: (!on).into(),
                    ..host.core().entrance()
                }),
            },
            5 => ban("bob", on),
            _ => Action::SetName {
                name: on.to_string(),
            },
        });
        let (first, mut second) = (host.keep("owner/phone", first), host.keep("owner", second));
        let seen = |host: &mut Host| {
            let (door, row) = (host.core().door.clone(), host.member("mod").unwrap());
            let name = &host.ledger.pages.get(&PageKey::names(&did("owner")));
            let name = name.and_then(|it| it.name(&did("owner")).map(String::from));
            let limits = (door.approval, door.joins_per_minute, host.slowness());
            let until_ms = row.timeout.map_or(0, |it| it.until_ms);
            (
                limits,
                name,
                row.roles,
                until_ms,
                host.mark(post).hidden,
                host.standing("bob"),
            )
        };
        let before = seen(&mut host);
        host.restore();
        is_copy_first.then(|| host.replay(&first));
        host.take_back(&mut second);
        assert!(matches!(host.replay(&first), Answer::Saved(_)));
        assert_eq!(seen(&mut host), before, "kind {kind}");
    }
}

#[test]
fn a_lifting_does_not_outrank_a_new_limit_whenever_that_comes() {
    for turn in 0..3 {
        let mut host = Host::new();
        let [limit, mut lifting] = host.slows([60, 0]);
        host.restore_sealed();
        host.trust_moderator();
        let limit_anew =
            |host: &mut Host, now| (now == turn).then(|| host.keep("owner", host.slow(60)));
        limit_anew(&mut host, 0);
        host.replay(&limit);
        limit_anew(&mut host, 1);
        host.take_back(&mut lifting);
        limit_anew(&mut host, 2);
        assert_eq!(host.slowness(), 60);
    }
}

#[test]
fn a_new_removal_is_in_force_again_once_an_old_ban_is_lifted() {
    let mut host = Host::new();
    let [mut banning, mut unban] = [true, false].map(|on| host.keep("mod", ban("bob", on)));
    let mut join = host.keep("bob", JOIN);
    host.restore_sealed();
    host.confirm("owner");
    host.keep("owner", Action::Remove { member: did("bob") });
    assert!(host.take_back(&mut banning) && host.take_back(&mut unban));
    assert!(!host.take_back(&mut join));
    assert_eq!(host.standing("bob"), Some(Standing::Removed));
}

#[test]
fn a_late_proof_moves_a_copy_to_where_its_edit_was() {
    let mut host = Host::new();
    let [mut high, low] = host.slows([600, 5]);
    host.restore_sealed();
    host.trust_moderator();
    host.replay(&low);
    host.take_back(&mut high);
    assert_eq!(host.slowness(), 600);
    assert!(is_rejected(host.prove("ann", &low), Reason::NotOwner));
    assert!(matches!(host.prove("mod", &low), Answer::Saved(_)));
    assert_eq!(host.slowness(), 5);
    assert!(is_rejected(host.prove("mod", &low), Reason::NoChange));
    let edit = high.written.id;
    assert!(is_rejected(
        host.attempt("mod", Action::Prove { edit }),
        Reason::NoChange
    ));
}

#[test]
fn an_unban_does_not_lift_a_ban_that_stands_in_for_a_later_one() {
    for is_listed_first in [false, true] {
        let mut host = Host::new();
        let [first, mut unban, last] =
            [true, false, true].map(|on| host.keep("mod", ban("bob", on)));
        let recall = host.word_on(&last);
        host.restore_sealed();
        host.trust_moderator();
        is_listed_first.then(|| host.keep("ann", recall.clone()));
        host.replay(&first);
        // The seal will not wait for the last ban, since Bob is banned already.
        host.attempt("ann", recall);
        host.take_back(&mut unban);
        host.report_moderators();
        assert!(is_rejected(host.attempt("bob", JOIN), Reason::Banned));
        host.keep("owner", ban("bob", false));
        host.keep("bob", JOIN);
    }
}

#[test]
fn a_missing_closing_is_met_once_a_later_edit_is_back() {
    let mut host = Host::new();
    let set = |host: &mut Host, name, public| {
        let replaces = host.core().profile_version.unwrap().id;
        let profile = Profile {
            public,
            ..profile(true)
        };
        host.keep(
            name,
            Action::SetProfile {
                replaces,
                profile,
                saw: None,
                shuts: false,
            },
        )
    };
    let mut earlier = set(&mut host, "owner", true);
    let closing = set(&mut host, "mod", false);
    let recall = host.word_on(&closing);
    let mut later = set(&mut host, "owner", true);
    host.restore_sealed();
    host.keep("ann", recall);
    for (opening, is_missing) in [(&mut earlier, true), (&mut later, false)] {
        host.take_back(opening);
        assert_eq!(host.seal().unwrap().misses_privacy(), is_missing);
    }
}

#[test]
fn what_version_4_left_in_force_is_ranked_with_what_returns_later() {
    let mut host = Host::under(4);
    let [mut high, mut off, mut low] = host.slows([600, 0, 5]);
    let [mut banning, mut unban] = [true, false].map(|on| host.keep("mod", ban("bob", on)));
    host.restore_sealed();
    host.take_back(&mut off);
    host.keep("owner", Action::Remove { member: did("bob") });
    host.rules = 5;
    assert!(!host.take_back(&mut high) && host.take_back(&mut low));
    assert!(host.take_back(&mut banning) && host.take_back(&mut unban));
    assert_eq!(
        (host.slowness(), host.standing("bob")),
        (5, Some(Standing::Removed))
    );
}

#[test]
fn a_copy_that_nothing_proves_does_not_loosen_what_was_written_since() {
    for rules in [5, 6] {
        let mut host = Host::under(rules);
        let lower = |host: &Host, seconds| match rules {
            5 => host.slow(seconds),
            _ => host.slow_after(600, seconds),
        };
        host.slows([600]);
        let low = host.keep("mod", lower(&host, 5));
        host.restore_sealed();
        host.report_moderators();
        let offline = host.draft("mod", lower(&host, 10));
        host.keep("owner", host.slow(600));
        assert!(is_rejected(host.replay(&low), Reason::Conflict));
        assert!(matches!(host.replay(&offline), Answer::Saved(_)));
    }
}

#[test]
fn a_copy_that_nothing_proves_still_tightens_if_it_comes_after_the_seal() {
    let mut host = Host::new();
    let [mut first, mut unban, last] =
        [true, false, true].map(|on| host.keep("mod", ban("bob", on)));
    host.restore_sealed();
    host.take_back(&mut first);
    host.report_moderators();
    assert!(is_rejected(
        host.attempt("mod", ban("bob", true)),
        Reason::NoChange
    ));
    host.replay(&last);
    assert!(!host.take_back(&mut unban));
}

#[test]
fn a_thing_that_was_set_more_often_than_is_remembered_ends_as_it_was() {
    let mut host = Host::new();
    let mut lost = host.slows(std::array::from_fn::<_, 100, _>(|it| 100 - it as u16));
    host.restore_sealed();
    for at in (0..100).map(|it| it * 37 % 100) {
        host.take_back(&mut lost[at]);
    }
    assert_eq!(host.slowness(), 1);
}

#[test]
fn the_proof_of_an_edit_that_survived_or_is_not_ranked_makes_no_entry() {
    let mut host = Host::under(4);
    let [old] = host.slows([1]);
    host.rules = 5;
    let ([new], post) = (host.slows([2]), host.keep("bob", host.post()));
    host.back_up();
    let lost = host.keep("ann", host.post());
    host.restore();
    for edit in [old, new, post, lost] {
        assert!(is_rejected(host.prove("mod", &edit), Reason::NoChange));
    }
}

/// Version 2 of the rules had no seals, so its attestations of a later epoch have no base.
#[test]
fn numbers_from_two_epochs_with_no_seal_between_them_are_not_compared() {
    let mut host = Host::under(4);
    let [.., mut lifting] = host.slows([1, 2, 3, 4, 5, 0]);
    host.restore();
    let [mut limit] = host.slows([600]);
    let mut said = limit.attestations[0].unverified().unwrap();
    said.base = None;
    limit.attestations = vec![Signed::new(&said, &key("host"))];
    host.restore();
    host.rules = 5;
    assert!(host.take_back(&mut limit) && !host.take_back(&mut lifting));
}

#[test]
fn a_group_that_was_founded_after_a_loss_keeps_its_order_across_an_upgrade() {
    let mut host = Host::under(4);
    host.slows([900]);
    host.back_up();
    let [limit] = host.slows([600]);
    host.rules = 5;
    let [lifting] = host.slows([0]);
    (0..2).for_each(|_| host.restore());
    for (mut edit, seconds) in [(limit, 600), (lifting, 0)] {
        let mut said = edit.attestations[0].unverified().unwrap();
        said.epoch = 2;
        edit.attestations = vec![Signed::new(&said, &key("host"))];
        host.take_back(&mut edit);
        assert_eq!(host.slowness(), seconds);
    }
}

#[test]
fn a_lifting_that_nobody_has_a_proof_of_yields_to_the_proved_limit_if_it_is_back_first() {
    let mut host = Host::new();
    let [mut high, low] = host.slows([600, 5]);
    host.restore();
    host.replay(&low);
    host.take_back(&mut high);
    assert_eq!(host.slowness(), 600);
}

/// In one past the last edit must prevail. In the other it is new, and the stricter must.
#[test]
fn a_saving_that_nobody_heard_of_or_named_leaves_what_an_undelivered_edit_does() {
    let [saved, undelivered] = [true, false].map(|is_delivered| {
        let mut host = Host::new();
        let [high] = host.slows([600]);
        let action = host.slow(5);
        let low = host.draft("mod", action);
        if is_delivered {
            host.replay(&low);
        }
        let slowness = host.slowness();
        host.restore();
        let left = (
            host.ledger.entries.clone(),
            high.written.run,
            high.attestations,
            low.written.run,
        );
        (slowness, left)
    });
    assert_eq!([saved.0, undelivered.0], [5, 600]);
    assert_eq!(saved.1, undelivered.1);
}

#[test]
fn pins_keep_their_order_whichever_is_back_first() {
    for order in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        for rules in [5, 6] {
            let mut host = Host::under(rules);
            let [old, posts @ ..] = [(); 4].map(|()| host.keep("ann", host.post()).written.id);
            let pin = |post| Action::Pin {
                list: "best".into(),
                post,
                below: None,
            };
            host.keep("owner", pin(old));
            host.back_up();
            let mut lost = posts.map(|it| host.keep("mod", pin(it)));
            let before = host.core().lists[0].places.clone();
            host.restore();
            assert!(order.into_iter().all(|it| host.take_back(&mut lost[it])));
            assert_eq!(
                host.core().lists[0].places == before,
                rules == 6 || order.is_sorted(),
                "{order:?}"
            );
        }
    }
}

#[test]
fn a_ban_with_no_proof_returns_after_its_authors_dismissal() {
    for (rules, standing) in [(5, Standing::Active), (6, Standing::Banned)] {
        let mut host = Host::under(rules);
        let unheard = host.keep("mod", ban("bob", true));
        let backdated = host.draft("mod", ban("ann", true));
        let mut dismissal = host.keep("owner", ban("mod", true));
        host.restore();
        host.take_back(&mut dismissal);
        host.replay(&unheard);
        assert_eq!(host.standing("bob"), Some(standing));
        assert!(is_rejected(host.replay(&backdated), Reason::Banned));
    }
}
