//! What a stolen device can do while its revocation is lost and away.
//!
//! The test that should panic is an open bug in `known-issues/README.md`. It follows a control with the same set-up.

use hearth_core::rules::seal::{self, vouching};
use hearth_core::rules::{MemoryLedger, RULES_VERSION};
use hearth_core::*;

use crate::losses::Host;
use crate::sealing::ban;
use crate::stage::{Stage, device, did, key, profile};

const STOLEN: &str = "mod/stolen";

/// Ann is banned. The host has lost the revocation of a moderator's device, and the operator waives the seal.
fn after_a_loss() -> Host {
    let mut host = Host::new();
    host.holds_unvouched = true;
    host.keep("owner", ban("ann", true));
    host.back_up();
    let (key, sig) = (device(STOLEN).key.public(), None);
    host.keep("mod/root", Action::RevokeKey { key, sig });
    host.restore();
    host
}

fn is_held(answer: Answer) -> bool {
    matches!(answer, Answer::Retry(it) if it.why == Wait::Unvouched)
}

/// Ann's standing after a device has sent her unban, with a proof that it forged with a replaced key.
fn after_a_forged_unban(name: &str) -> Option<Standing> {
    let mut host = after_a_loss();
    host.replace_key();
    assert!(is_held(host.attempt(STOLEN, ban("ann", false))));
    let mut forged = host.forge(name, ban("ann", false), &[]);
    host.vouch(name, &mut forged);
    host.standing("ann")
}

#[test]
fn a_root_key_lifts_a_ban_with_a_replaced_keys_proof() {
    assert_eq!(after_a_forged_unban("mod/root"), Some(Standing::Left));
}

#[test]
fn an_unvouched_device_lifts_no_ban_with_a_replaced_keys_proof() {
    let standing = after_a_forged_unban(STOLEN);
    assert_eq!(standing, Some(Standing::Banned));
}

/// Has the stolen device change the profile.
fn set_profile(host: &mut Host, renames: bool, closes: bool) -> Answer {
    let (core, mut profile) = (host.core(), host.core().profile.clone());
    if renames {
        (profile.name, profile.about) = ("Thieves".into(), "We have moved.".into());
    }
    profile.open = !closes;
    let action = Action::SetProfile {
        replaces: core.profile_version.unwrap().id,
        profile,
        saw: closes.then(|| core.entrance()),
        shuts: false,
    };
    host.attempt(STOLEN, action)
}

#[test]
fn an_unvouched_device_can_close_a_group_and_waits_to_rename_it() {
    let mut host = after_a_loss();
    assert!(is_held(set_profile(&mut host, true, false)));
    set_profile(&mut host, false, true);
    assert_eq!(host.core().profile, profile(false));
}

#[test]
fn an_unvouched_device_rewrites_no_name_or_about_as_it_closes_a_group() {
    let mut host = after_a_loss();
    set_profile(&mut host, true, true);
    let Profile { name, about, .. } = &host.core().profile;
    assert_eq!((&**name, &**about), ("Makers", ""));
}

/// Whether the stolen device needs vouching, after a loss that began epoch 2, in a private group that another
/// device without the root key founded in `epoch`.
fn is_unvouched_if_founded_in(epoch: u32) -> bool {
    let mut stage = Stage::new();
    (stage.ledger, stage.group) = (MemoryLedger::default(), None);
    let (host, mut profile) = (key("host").public(), profile(false));
    profile.public = false;
    let founding = stage.write("mod", Action::Found { host, profile });
    stage.admit(&founding);
    let (ledger, run) = (&mut stage.ledger, Run::open(&founding.run).unwrap());
    let Ok(step) = seal::after_run(ledger, &run, epoch, RULES_VERSION, true);
    assert!(step.is_none());
    vouching::is_unvouched(ledger, (did(STOLEN), device(STOLEN).key.public()), 2) == Ok(true)
}

#[test]
fn a_stolen_device_is_not_trusted_in_a_group_that_was_founded_before_the_loss() {
    assert!(is_unvouched_if_founded_in(1));
}

#[test]
#[should_panic = "known issue"]
fn a_stolen_device_is_not_trusted_in_a_group_that_was_founded_after_the_loss() {
    assert!(is_unvouched_if_founded_in(2), "known issue");
}
