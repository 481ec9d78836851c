//! Which devices the rules record as trusted to read after a loss.

use hearth_core::rules::Memo;
use hearth_core::rules::seal::vouching::{AllTrusted, TrustedOf};
use hearth_core::*;

use crate::losses::Host;
use crate::sealing::is_rejected;
use crate::stage::{JOIN, device, did, key};

fn public(name: &str) -> PublicKey {
    device(name).key.public()
}

impl Host {
    /// A member's devices that are trusted in the present epoch, unless all are.
    fn trusted(&mut self, name: &str) -> Option<Vec<PublicKey>> {
        let (Ok(trusted), epoch) = (
            TrustedOf(did(name)).get(&mut self.ledger),
            self.trust().epoch,
        );
        trusted.unwrap_or_default().only(epoch)
    }
}

#[test]
fn a_root_key_vouches_for_the_devices_that_it_names_until_the_next_loss() {
    let mut host = Host::new();
    host.restore_sealed();
    let vouch = |epoch| Action::vouch(&key("ann"), epoch, vec![public("ann/phone")]);
    assert!(is_rejected(host.attempt("ann", vouch(3)), Reason::NoChange));
    host.report_moderators();
    assert_eq!(
        (host.seal().cloned(), host.trusted("ann")),
        (None, Some(vec![]))
    );

    let mut kept = host.keep("ann", vouch(2));
    assert_eq!(host.trusted("ann"), Some(vec![public("ann/phone")]));
    assert!(is_rejected(host.attempt("ann", vouch(2)), Reason::NoChange));
    host.audit();

    // A thief has kept the word and its proof, and the phone's revocation is lost.
    host.restore_sealed();
    host.submit(&mut kept);
    host.attempt("ann/phone", vouch(2));
    assert_eq!(host.trusted("ann"), Some(vec![]));
}

#[test]
fn no_device_vouches_for_itself() {
    let mut host = Host::new();
    let stolen = device("ann/stolen");
    let forged = Action::vouch(&stolen.key, 2, vec![stolen.key.public()]);
    let run = host.write("ann/stolen", forged).run;
    assert!(Run::open(&run).unwrap().verify().is_err());
}

#[test]
fn a_new_join_needs_no_vouching_and_a_returning_one_does() {
    let mut host = Host::new();
    let mut lost = host.keep("dan", JOIN);
    host.restore();
    host.take_back(&mut lost);
    host.keep("eve", JOIN);
    assert_eq!(
        (host.trusted("dan"), host.trusted("eve")),
        (Some(vec![]), None)
    );
}

#[test]
fn a_device_gains_no_trust_by_leaving_and_joining_again() {
    let mut host = Host::new();
    host.restore();
    host.keep("ann/stolen", Action::Leave {});
    host.keep("ann/stolen", JOIN);
    assert_eq!(host.trusted("ann"), Some(vec![]));
}

#[test]
fn a_loss_that_earlier_rules_saw_through_doubts_no_device() {
    for (rules, since) in [(6, None), (7, Some(1))] {
        let mut host = Host::under(rules);
        host.restore();
        host.keep("ann", host.post());
        assert_eq!(AllTrusted.get(&mut host.ledger), Ok(since));
    }
}

#[test]
fn a_word_that_the_group_has_is_the_root_keys_report_if_a_device_that_it_names_brings_it() {
    let mut host = Host::new();
    host.restore_sealed();
    let word = || Action::vouch(&key("mod"), 2, vec![public("mod/browser")]);
    let awaits_root = |host: &Host| host.seal().unwrap().awaits_root_of(&did("mod"));
    host.keep("mod/browser", word());
    host.attempt("mod/stolen", word());
    assert!(awaits_root(&host));

    host.keep("mod/browser", word());
    let browser = page::Awaited {
        did: did("mod"),
        key: Some(public("mod/browser")),
    };
    assert!(!awaits_root(&host) && host.seal().unwrap().awaited.contains(&browser));
    host.audit();
}
