//! What still goes wrong after a loss. Each test states the right outcome, and is expected to fail.

use hearth_core::*;

use crate::losses::Host;
use crate::sealing::{ban, revoke};
use crate::stage::{device, did};

#[test]
#[should_panic = "known issue"]
fn an_earlier_owner_who_keeps_back_the_hand_over_does_not_rule() {
    let mut host = Host::new();
    host.keep("owner", Action::HandOver { member: did("ann") });
    host.restore_sealed();
    host.report("ann");
    host.report_moderators();
    host.attempt("owner", ban("ann", true));
    assert_eq!(host.standing("ann"), Some(Standing::Active), "known issue");
}

#[test]
#[should_panic = "known issue"]
fn an_absent_members_stolen_device_reads_nothing() {
    let mut host = Host::new();
    host.keep("ann", revoke("ann/stolen"));
    host.restore_sealed();
    host.report_moderators();
    let stolen = device("ann/stolen").key.public();
    let Ok(reads) = rules::is_member(&mut host.ledger, &did("ann"), stolen);
    assert!(!reads || host.seal().is_some(), "known issue");
}

#[test]
#[should_panic = "known issue"]
fn a_slow_clock_does_not_get_a_later_unban_rejected() {
    let mut host = Host::new();
    host.restore_sealed();
    host.confirm("owner");
    let slow_us = host.now_ms * 1000;
    host.keep("owner", ban("bob", true));
    host.report_moderators();
    let unban = host.write_at("mod", slow_us, None, ban("bob", false));
    let answer = host.admit_with(&unban, None);
    assert!(matches!(answer, Answer::Saved(_)), "known issue");
}

#[test]
#[should_panic = "known issue"]
fn a_pin_stays_where_it_was_put_though_the_one_above_it_has_moved_since() {
    let mut host = Host::new();
    let [low, high, new] = [(); 3].map(|()| host.keep("ann", host.post()).written.id);
    let list = String::from("best");
    let pin = |post, below| Action::Pin {
        list: list.clone(),
        post,
        below,
    };
    host.keep("owner", pin(low, None));
    host.keep("owner", pin(high, None));
    host.back_up();
    let mut pinned = host.keep("mod", pin(new, Some(low)));
    let mut moved = host.keep(
        "owner",
        Action::MovePin {
            list,
            post: low,
            below: None,
        },
    );
    let before = host.core().lists[0].places.clone();
    host.restore();
    host.take_back(&mut moved);
    host.take_back(&mut pinned);
    assert!(host.core().lists[0].places == before, "known issue");
}
