//! Edits that return after what followed them, or before what they rested on.

use hearth_core::format::trust::Trust;
use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::stage::{JOIN, did, key};

fn silence(name: &str) -> Action {
    Action::Timeout {
        member: did(name),
        until: 0,
        lasts: Some(60_000),
        saw: None,
    }
}

fn assign(host: &mut Host, name: &str, on: bool) -> Kept {
    let (role, member) = (host.moderators, did(name));
    host.keep("owner", Action::AssignRole { role, member, on })
}

fn invite(host: &mut Host, maker: &str) -> Kept {
    let action = Action::CreateInvite {
        key: key("invite").public(),
        uses: 1,
        expires: 0,
        lasts: Some(60_000),
    };
    host.keep(maker, action)
}

#[test]
fn a_timeout_is_not_escaped_by_leaving_and_returning_first() {
    for ahead in 1..=2 {
        let mut host = Host::new();
        let mut timeout = host.keep("mod", silence("bob"));
        let mut own = [host.keep("bob", Action::Leave {}), host.keep("bob", JOIN)];
        host.restore();
        let (early, late) = own.split_at_mut(ahead);
        for kept in early.iter_mut().chain([&mut timeout]).chain(late) {
            assert!(host.take_back(kept));
        }
        let post = host.post();
        let Answer::Rejected(rejection) = host.attempt("bob", post) else {
            panic!("he may post");
        };
        assert_eq!(rejection.reason, Reason::TimedOut);
    }
}

#[test]
fn a_timeout_that_a_hand_over_lifted_stays_lifted() {
    let mut host = Host::new();
    let mut timeout = host.keep("mod", silence("bob"));
    let mut handed = host.keep("owner", Action::HandOver { member: did("bob") });
    host.restore();
    assert!(host.take_back(&mut handed) && !host.take_back(&mut timeout));
}

#[test]
fn under_version_6_an_invite_waits_for_the_role_that_allowed_it() {
    let mut host = Host::under(6);
    let mut promotion = assign(&mut host, "ann", true);
    let mut made = invite(&mut host, "ann");
    host.restore();
    assert_eq!(host.submit(&mut made).verdict(), None);
    assert!(host.take_back(&mut promotion) && host.take_back(&mut made));
    assert_eq!(host.core().invites.len(), 1);
}

#[test]
fn an_invite_that_ended_with_its_makers_role_does_not_return_with_it() {
    for returned in 1..=2 {
        let mut host = Host::new();
        let mut made = invite(&mut host, "mod");
        let mut changes = [false, true].map(|on| assign(&mut host, "mod", on));
        assert_eq!(host.core().invites, []);
        host.restore();
        for change in &mut changes[..returned] {
            host.take_back(change);
        }
        assert!(!host.take_back(&mut made));
    }
}

#[test]
fn a_rejection_that_only_a_replaced_key_attests_is_not_judged_anew() {
    let mut host = Host::new();
    let post = host.post();
    let mut kept = host.draft("eve", post);
    assert!(matches!(host.submit(&mut kept), Answer::Rejected(_)));
    host.restore();
    let trust = Trust {
        least_serial: 1,
        ..host.trust()
    };
    let (run, grounds) = (&kept.written.run, Grounds::Attested(kept.attestations));
    assert!(grounds.apply(run, &Run::open(run).unwrap(), trust).is_err());
}
