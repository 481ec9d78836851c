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
