//! What still goes wrong after a loss. Each test states the right outcome, and is expected to fail.

use hearth_core::*;

use crate::losses::Host;
use crate::sealing::{ban, revoke};
use crate::stage::{device, did};

#[test]
#[should_panic = "known issue"]
fn a_member_whose_ban_is_lost_reads_nothing() {
    let mut host = Host::new();
    host.keep("owner", ban("bob", true));
    host.restore_sealed();
    host.report("ann");
    let key = device("bob").key.public();
    let Ok(is_member) = rules::is_member(&mut host.ledger, &did("bob"), key);
    let is_refused = host.seal().unwrap().shuts_out(did("bob"), key);
    assert!(!is_member || is_refused, "known issue");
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

/// A thief who has that device and the replaced key can make the same bytes, for a post that was never retracted.
#[test]
#[should_panic = "known issue"]
fn a_revoked_devices_retraction_returns_though_its_proofs_key_was_stolen() {
    let mut host = Host::new();
    let post = host.keep("ann", host.post()).written.id;
    host.back_up();
    let mut retraction = host.keep("ann/phone", Action::Retract { post });
    let revocation = host.keep("ann", revoke("ann/phone"));
    host.restore();
    host.replace_key();
    host.replay(&revocation);
    let answer = host.submit(&mut retraction);
    assert!(matches!(answer, Answer::Saved(_)), "known issue");
}

/// In the other order of the two hand-overs, she stays banned.
#[test]
#[should_panic = "known issue"]
fn an_heir_who_was_brought_back_in_is_out_again_once_their_own_hand_over_returns() {
    let hand_over = |name| Action::HandOver { member: did(name) };
    let mut host = Host::new();
    let mut first = host.keep("owner", hand_over("ann"));
    let mut second = host.keep("ann", hand_over("bob"));
    host.restore();
    host.keep("mod", ban("ann", true));
    host.take_back(&mut first);
    host.take_back(&mut second);
    assert_eq!(host.standing("ann"), Some(Standing::Banned), "known issue");
}
