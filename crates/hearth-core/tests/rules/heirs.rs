//! A proved hand-over prevails over what the earlier owner did while it was lost.

use hearth_core::*;

use crate::losses::Host;
use crate::sealing::ban;
use crate::stage::did;

fn hand_over(name: &str) -> Action {
    Action::HandOver { member: did(name) }
}

impl Host {
    fn is_ruled_by(&mut self, name: &str) -> bool {
        let row = self.member(name).unwrap();
        let Ok(author) = rules::Ledger::author(&mut self.ledger, &did(name));
        author.member == Some(self.core().owner) && row.standing == Standing::Active
    }
}

#[test]
fn an_earlier_owner_who_keeps_back_the_hand_over_rules_only_until_it_is_back() {
    let member = did("ann");
    let deeds = [
        vec![ban("ann", true)],
        vec![Action::BanAndHide { member }],
        vec![Action::Remove { member }],
        vec![ban("ann", true), ban("ann", false)],
        vec![hand_over("bob")],
        vec![ban("ann", true), hand_over("bob")],
    ];
    for (rules, deeds) in deeds.iter().flat_map(|it| [(6, it), (7, it)]) {
        let mut host = Host::under(rules);
        let mut lost = host.keep("owner", hand_over("ann"));
        host.restore();
        let mut deeds = Vec::from_iter(deeds.iter().map(|it| host.keep("owner", it.clone())));
        host.take_back(&mut lost);
        assert_eq!(host.is_ruled_by("ann"), rules == 7);
        for is_first in [true, false].into_iter().filter(|_| rules == 7) {
            assert_eq!(host.core().hides(&member), None);
            host.restore();
            if is_first {
                host.take_back(&mut lost);
            }
            deeds.iter_mut().for_each(|it| _ = host.take_back(it));
            if !is_first {
                host.take_back(&mut lost);
            }
            assert!(host.is_ruled_by("ann"));
        }
    }
}

#[test]
fn an_heir_who_passed_the_group_on_and_was_banned_stays_banned_whoever_returns_first() {
    for order in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        let mut host = Host::new();
        let mut lost = [
            host.keep("owner", hand_over("ann")),
            host.keep("ann", hand_over("bob")),
            host.keep("bob", ban("ann", true)),
        ];
        host.restore();
        host.keep("mod", ban("ann", true));
        order
            .iter()
            .for_each(|it| _ = host.take_back(&mut lost[*it]));
        assert!(host.is_ruled_by("bob"), "{order:?}");
        assert_eq!(host.standing("ann"), Some(Standing::Banned), "{order:?}");
    }
}

#[test]
fn an_heir_who_has_left_since_the_loss_is_not_brought_back() {
    let mut host = Host::new();
    let mut lost = host.keep("owner", hand_over("ann"));
    host.restore();
    host.keep("ann", Action::Leave {});
    assert!(!host.take_back(&mut lost));
    assert!(host.is_ruled_by("owner"));
    assert_eq!(host.standing("ann"), Some(Standing::Left));
}

#[test]
fn an_heir_who_has_passed_the_group_on_since_the_loss_cannot_take_it_back() {
    for is_banned in [false, true] {
        let mut host = Host::new();
        let mut lost = host.keep("owner", hand_over("ann"));
        host.restore();
        host.keep("owner", hand_over("ann"));
        host.keep("ann", hand_over("bob"));
        if is_banned {
            host.keep("bob", ban("ann", true));
        }
        host.take_back(&mut lost);
        assert!(host.is_ruled_by("bob"), "{is_banned}");
        assert_eq!(host.standing("ann") == Some(Standing::Banned), is_banned);
    }
}

#[test]
fn an_owner_who_was_given_the_group_back_before_the_loss_may_pass_it_on_after_it() {
    for order in [[0, 1], [1, 0]] {
        let mut host = Host::new();
        let mut lost = [
            host.keep("owner", hand_over("ann")),
            host.keep("ann", hand_over("owner")),
        ];
        host.restore();
        host.keep("owner", hand_over("bob"));
        for it in order {
            host.take_back(&mut lost[it]);
        }
        assert!(host.is_ruled_by("bob"), "{order:?}");
    }
}

#[test]
fn an_heir_who_keeps_back_their_own_hand_over_gains_nothing_by_what_they_do_meanwhile() {
    for (deed, ruler) in [(hand_over("mod"), "bob"), (ban("bob", true), "owner")] {
        let mut host = Host::new();
        let mut first = host.keep("owner", hand_over("ann"));
        let mut second = host.keep("ann", hand_over("owner"));
        host.restore();
        host.keep("owner", hand_over("bob"));
        host.take_back(&mut first);
        host.keep("ann", deed);
        host.take_back(&mut second);
        assert!(host.is_ruled_by(ruler), "{ruler}");
    }
}

#[test]
fn a_line_of_heirs_that_spans_two_losses_ends_with_the_last_whoever_returns_first() {
    let places = |n: usize| [n % 4, n / 4 % 4, n / 16 % 4, n / 64];
    let is_order = |it: &[usize; 4]| (0..4).all(|n| it.contains(&n));
    for order in (0..256).map(places).filter(is_order) {
        let mut host = Host::new();
        let first = host.keep("owner", hand_over("ann"));
        host.restore();
        let mut lost = [
            first,
            host.keep("owner", hand_over("ann")),
            host.keep("ann", hand_over("bob")),
            host.keep("bob", ban("ann", true)),
        ];
        host.restore();
        for it in order {
            host.take_back(&mut lost[it]);
        }
        assert!(host.is_ruled_by("bob"), "{order:?}");
    }
}

#[test]
fn an_heir_who_was_brought_back_in_is_out_again_once_their_own_hand_over_returns() {
    let member = did("ann");
    let deeds = [
        (ban("ann", true), Standing::Banned),
        (Action::BanAndHide { member }, Standing::Banned),
        (Action::Remove { member }, Standing::Removed),
    ];
    for (deed, standing) in deeds {
        let mut host = Host::new();
        let mut first = host.keep("owner", hand_over("ann"));
        let mut second = host.keep("ann", hand_over("bob"));
        host.restore();
        host.keep("owner", deed.clone());
        host.take_back(&mut first);
        assert!(host.is_ruled_by("ann"));
        host.take_back(&mut second);
        assert!(host.is_ruled_by("bob"));
        assert_eq!(host.standing("ann"), Some(standing));
        let hides = matches!(deed, Action::BanAndHide { .. });
        assert_eq!(host.core().hides(&member).is_some(), hides);
        assert_eq!(host.entry(host.head()).closes(), None);
        host.audit();
    }
}

#[test]
fn an_heir_who_passes_the_group_on_after_they_were_brought_back_in_stays_in() {
    let mut host = Host::new();
    let mut first = host.keep("owner", hand_over("ann"));
    host.restore();
    host.keep("owner", ban("ann", true));
    host.take_back(&mut first);
    host.back_up();
    let mut second = host.keep("ann", hand_over("bob"));
    assert_eq!(host.standing("ann"), Some(Standing::Active));
    host.restore();
    host.take_back(&mut second);
    assert!(host.is_ruled_by("bob"));
    assert_eq!(host.standing("ann"), Some(Standing::Active));
    host.audit();
}
