//! Proofs whose key was replaced, which its thief can forge.

use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::sealing::{ban, is_rejected, is_sealed};
use crate::stage::{JOIN, device, did, key, role};

impl Host {
    /// An edit with a proof by the host's own key, which says what its author likes.
    pub(crate) fn forge(&mut self, name: &str, action: Action, after: &[&Kept]) -> Kept {
        self.forge_at(1_000_000, name, action, after)
    }

    fn forge_at(&mut self, seq: Seq, name: &str, action: Action, after: &[&Kept]) -> Kept {
        let (mut kept, epoch) = (self.draft(name, action), 1);
        let named = after.iter().map(|it| it.written.id);
        let origin = Origin {
            place: Place { epoch, seq },
            after: Some(named.map(|id| Earlier { id, epoch, seq: 1 }).collect()),
        };
        let row = Attested {
            id: kept.written.id,
            verdict: Verdict::Saved(seq),
            time_ms: 0,
        };
        let said = Attestation::all_of(self.group.unwrap(), (epoch, None), &[(row, Some(origin))]);
        kept.attestations.push(Signed::new(&said[0], &key("host")));
        kept
    }

    fn revoke(&mut self, name: &str, lost: &str) {
        let (key, sig) = (device(lost).key.public(), None);
        self.keep(&format!("{name}/root"), Action::RevokeKey { key, sig });
    }

    /// Makes a role, and gives it to Bob.
    fn promote_bob(&mut self, spec: RoleSpec) -> EditId {
        let role = self.keep("owner", Action::CreateRole { spec }).written.id;
        self.keep("owner", give_bob(role));
        role
    }
}

fn give_bob(role: EditId) -> Action {
    let (member, on) = (did("bob"), true);
    Action::AssignRole { role, member, on }
}

#[test]
fn a_live_device_brings_back_a_revoked_ones_edits_in_their_order() {
    for count in [2, 3] {
        let mut host = Host::new();
        let each = (0..count).map(|it| host.keep("mod/phone", ban("bob", it != 1)));
        let mut lost = Vec::from_iter(each);
        let mut join = (count == 2).then(|| host.keep("bob", JOIN));
        host.restore_sealed();
        host.replace_key();
        host.revoke("mod", "mod/phone");
        host.trust_moderator();
        for (at, edit) in lost.iter_mut().enumerate().rev() {
            assert_eq!(is_sealed(host.vouch("mod", edit)), at == 1);
        }
        host.report_moderators();
        if let Some(join) = &mut join {
            assert!(host.vouch("bob", join).verdict().is_none());
        }
        assert!(is_rejected(
            host.vouch("mod/phone", &mut lost[1].clone()),
            Reason::KeyRevoked
        ));
        assert!(matches!(host.vouch("mod", &mut lost[1]), Answer::Saved(_)));
        let joined = join.map(|mut it| host.vouch("bob", &mut it));
        let expected = joined.map_or(Standing::Banned, |_| Standing::Active);
        assert_eq!(host.standing("bob"), Some(expected));
    }
}

#[test]
fn a_proof_that_is_forged_with_a_replaced_key_gives_its_member_nothing() {
    let mut host = Host::new();
    let mut banning = host.keep("mod", ban("bob", true));
    host.restore();
    host.replace_key();
    let (role, member, on) = (host.moderators, did("bob"), true);
    let promotion = host.forge("bob", Action::AssignRole { role, member, on }, &[]);
    let name = Action::SetName { name: "Bob".into() };
    let mut naming = host.forge("bob", name, &[&promotion, &banning]);
    assert!(is_rejected(
        host.prove("bob", &naming),
        Reason::NotPermitted
    ));
    assert!(matches!(host.vouch("bob", &mut naming), Answer::Saved(_)));
    assert!(is_rejected(
        host.vouch("bob", &mut promotion.clone()),
        Reason::NotPermitted
    ));
    let mut leaving = host.forge("bob", Action::Leave {}, &[&banning]);
    assert!(matches!(host.vouch("bob", &mut leaving), Answer::Saved(_)));
    host.vouch("mod", &mut banning);
    assert_eq!(host.standing("bob"), Some(Standing::Banned));
    // Nor does the true proof that he now holds of the change of name.
    host.audit();
    host.restore();
    host.take_back(&mut naming);
    assert!(is_rejected(
        host.vouch("bob", &mut promotion.clone()),
        Reason::NotPermitted
    ));
    let stranger = Grounds::vouched(&device("ann"), promotion.written.id, promotion.attestations);
    let run = &promotion.written.run;
    assert!(
        stranger
            .apply(run, &Run::open(run).unwrap(), host.trust())
            .is_err()
    );
}

#[test]
fn a_forged_proof_brings_back_no_permission_that_the_owner_took() {
    for (is_lost, is_restored_again) in [(false, false), (false, true), (true, false)] {
        let mut host = Host::new();
        host.promote_bob(role("clerks", 5, &[Permission::Roles]));
        let helpers = host.promote_bob(role("helpers", 1, &[Permission::Roles]));
        let change = |replaces, permissions| Action::ChangeRole {
            role: helpers,
            replaces,
            spec: role("helpers", 1, permissions),
        };
        host.back_up();
        let mut wide = host.keep("owner", change(helpers, &[Permission::Ban]));
        is_lost.then(|| host.restore());
        let version = if is_lost { helpers } else { wide.written.id };
        let narrow = host.keep("owner", change(version, &[]));
        if is_lost {
            host.take_back(&mut wide);
        } else {
            host.back_up();
            host.restore();
        }
        host.replace_key();
        let mut forged = host.forge_at(2, "bob", change(narrow.written.id, &[]), &[&narrow]);
        assert!(matches!(host.vouch("bob", &mut forged), Answer::Saved(_)));
        if is_restored_again {
            host.audit();
            host.restore();
            host.take_back(&mut forged);
        }
        let answer = host.attempt("bob", ban("ann", true));
        assert!(is_rejected(answer, Reason::NotPermitted), "{answer:?}");
    }
}

#[test]
fn a_forged_ban_lets_nobody_back_in_under_a_seal() {
    let mut host = Host::new();
    let banning = host.keep("owner", ban("bob", true));
    host.back_up();
    host.restore_sealed();
    host.replace_key();
    let mut forged = host.forge_at(2, "mod", ban("bob", true), &[&banning]);
    host.vouch("mod", &mut forged);
    assert_eq!(host.standing("bob"), Some(Standing::Banned));
}

#[test]
fn a_member_cannot_forge_a_role_that_outlasts_their_own_lost_ban() {
    let mut host = Host::new();
    host.promote_bob(role("clerks", 5, &[Permission::Roles]));
    let helpers = host.promote_bob(role("helpers", 1, &[]));
    host.back_up();
    let mut banning = host.keep("mod", ban("bob", true));
    host.restore();
    host.replace_key();
    let mut forged = host.forge("bob", give_bob(helpers), &[]);
    host.vouch("bob", &mut forged);
    host.vouch("mod", &mut banning);
    assert_eq!(host.standing("bob"), Some(Standing::Banned));
}

#[test]
fn a_moderator_who_is_timed_out_cannot_vouch_anyone_through_the_door() {
    let mut host = Host::new();
    let shut = Action::SetDoor {
        approval: Some(true),
        joins_per_minute: None,
        saw: None,
    };
    let timeout = Action::Timeout {
        member: did("mod"),
        until: 1_000_000,
        lasts: None,
        saw: None,
    };
    host.keep("owner", shut);
    host.keep("owner", timeout);
    host.back_up();
    host.restore();
    host.replace_key();
    let join = host.draft("eve", JOIN);
    let forged = host.forge("mod", give_bob(host.moderators), &[&join]);
    host.prove("mod", &forged);
    assert!(is_rejected(host.replay(&join), Reason::ApprovalRequired));
}

#[test]
fn a_vouched_unban_does_not_lift_a_new_ban_that_a_copy_of_the_old_one_followed() {
    for is_banned_anew in [false, true] {
        let mut host = Host::new();
        let [banning, mut unban] = [true, false].map(|on| host.keep("mod", ban("bob", on)));
        host.restore_sealed();
        host.trust_moderator();
        host.replace_key();
        is_banned_anew.then(|| host.keep("owner", ban("bob", true)));
        assert!(matches!(host.replay(&banning), Answer::Saved(_)));
        host.report_moderators();
        assert!(matches!(host.vouch("mod", &mut unban), Answer::Saved(_)));
        let is_banned = host.standing("bob") == Some(Standing::Banned);
        assert_eq!(is_banned, is_banned_anew);
    }
}

#[test]
fn a_forged_place_does_not_outrank_another_members_ban_that_is_still_away() {
    for (rules, is_role) in [(5, false), (5, true), (6, false), (6, true)] {
        let mut host = Host::under(rules);
        let spec = role("regulars", 1, &[]);
        let regulars = host.keep("owner", Action::CreateRole { spec }).written.id;
        host.back_up();
        let mut banning = host.keep("owner", ban("bob", true));
        host.restore();
        host.replace_key();
        let action = if is_role {
            give_bob(regulars)
        } else {
            ban("bob", false)
        };
        let mut forged = host.forge("mod", action, &[]);
        host.vouch("mod", &mut forged);
        host.vouch("owner", &mut banning);
        assert_eq!(host.standing("bob") == Some(Standing::Banned), rules == 6);
    }
}

#[test]
fn a_forged_place_does_not_become_a_true_one_by_a_second_restore() {
    for (ban_is_back_first, is_named) in [(false, false), (true, false), (false, true)] {
        let mut host = Host::new();
        let mut banning = host.keep("owner", ban("bob", true));
        host.restore();
        host.replace_key();
        if ban_is_back_first {
            host.vouch("owner", &mut banning);
        }
        let mut forged = host.forge("mod", ban("bob", false), &[]);
        host.vouch("mod", &mut forged);
        let naming = is_named.then(|| host.keep("bob", JOIN));
        host.restore();
        if let Some(mut naming) = naming {
            host.take_back(&mut naming);
        }
        host.vouch("mod", &mut forged);
        host.vouch("owner", &mut banning);
        assert_eq!(host.standing("bob"), Some(Standing::Banned));
    }
}

#[test]
fn a_vouched_unban_lifts_another_members_ban_that_survived() {
    let mut host = Host::new();
    let mut banning = host.keep("owner", ban("bob", true));
    host.restore();
    host.take_back(&mut banning);
    host.back_up();
    let mut unban = host.keep("mod", ban("bob", false));
    host.restore();
    host.replace_key();
    host.vouch("mod", &mut unban);
    assert_eq!(host.standing("bob"), Some(Standing::Left));
}

#[test]
fn a_post_whose_proof_has_a_replaced_key_returns_after_its_authors_ban() {
    let mut host = Host::new();
    host.replace_key();
    let [mut lost, mut later] = [host.post(), host.post()].map(|post| host.keep("ann", post));
    host.restore();
    host.replace_key_and_spare_proofs();
    host.keep("owner", ban("ann", true));
    assert!(matches!(host.vouch("ann", &mut lost), Answer::Saved(_)));

    // The key on a stolen disk has the same serial as the one that is spared.
    let post = host.post();
    let mut forged = host.forge("ann", post, &[]);
    let said = forged.attestations[0].unverified().unwrap();
    let stolen = SigningKey::issue(&key("host"), 1, key("disk"));
    forged.attestations = vec![Signed::new(&said, &stolen)];
    assert!(is_rejected(host.vouch("ann", &mut forged), Reason::Banned));

    // A list of spared keys does not outlast a replacement that it knows nothing of.
    host.replace_key();
    assert!(is_rejected(host.vouch("ann", &mut later), Reason::Banned));
}

/// Her forgery of a post that was never saved would bring the same bytes.
#[test]
fn a_banned_members_lost_post_is_rejected_if_a_thief_has_every_secret_behind_its_proof() {
    let mut host = Host::new();
    let post = host.post();
    let mut lost = host.keep("ann", post);
    host.restore();
    host.replace_key();
    host.keep("owner", ban("ann", true));
    let answer = host.vouch("ann", &mut lost);
    assert!(is_rejected(answer, Reason::Banned));
}
