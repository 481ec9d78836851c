//! A revoked device's lost retraction, whose proof's key was stolen. A thief who has that device and that
//! key can make the same bytes, for a post that was never retracted.

use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::sealing::{is_rejected, revoke};

/// Ann's post, which survives, and her phone's retraction of it, whose proof is void and whose key is revoked again.
fn lose(meanwhile: impl FnOnce(&mut Host, EditId)) -> (Host, EditId, Kept) {
    let mut host = Host::new();
    let post = host.keep("ann", host.post()).written.id;
    host.back_up();
    meanwhile(&mut host, post);
    let retraction = host.keep("ann/phone", Action::Retract { post });
    let revocation = host.keep("ann", revoke("ann/phone"));
    host.restore_sealed();
    host.replace_key();
    host.replay(&revocation);
    host.report_moderators();
    (host, post, retraction)
}

#[test]
fn a_revoked_devices_retraction_hides_its_post_though_its_proofs_key_was_stolen() {
    let (mut host, post, retraction) = lose(|_, _| {});
    // The device alone can hide nothing.
    assert!(is_rejected(host.replay(&retraction), Reason::KeyRevoked));
    assert_eq!(host.mark(post).hidden, None);

    let answer = host.submit(&mut retraction.clone());
    assert!(is_rejected(answer, Reason::KeyRevoked));
    let (mark, head) = (host.mark(post), host.head());
    assert_eq!((mark.hidden, mark.retracted), (Some(head), None));

    // Once a moderator has shown it again, the thief can do no more.
    host.keep("owner", Action::Hide { post, on: false });
    host.submit(&mut retraction.clone());
    assert_eq!(host.mark(post).hidden, None);
    host.audit();
}

#[test]
fn a_lost_showing_of_that_post_does_not_bring_its_text_back() {
    let mut lost = Vec::new();
    let (mut host, post, mut retraction) = lose(|host, post| {
        lost.extend([true, false].map(|on| host.keep("owner", Action::Hide { post, on })));
    });
    host.vouch("owner", &mut lost[0]);
    host.submit(&mut retraction);
    host.vouch("owner", &mut lost[1]);
    assert!(host.mark(post).hidden.is_some());
    host.audit();
}

#[test]
fn the_thief_hides_no_other_members_post_and_none_that_was_written_since_the_seal() {
    let (mut host, ..) = lose(|_, _| {});
    host.now_ms += 60_000;
    let posts = ["bob", "ann"].map(|name| host.keep(name, host.post()).written.id);
    for post in posts {
        let mut forged = host.draft("ann/phone", Action::Retract { post });
        let row = Attested {
            id: forged.written.id,
            verdict: Verdict::Saved(99),
            time_ms: 1,
        };
        let said = Attestation::all_of(host.group.unwrap(), (1, None), &[(row, None)]);
        forged.attestations = vec![Signed::new(&said[0], &crate::stage::key("host"))];
        assert!(is_rejected(host.submit(&mut forged), Reason::KeyRevoked));
        assert_eq!(host.mark(post).hidden, None);
    }
}
