//! Edits that return after the host has lost them.

use hearth_core::format::admitted::wrap;
use hearth_core::format::trust::Trust;
use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::stage::{JOIN, Written, device, did, key, profile, react, rejected, role};

fn ban(name: &str, on: bool) -> Action {
    let member = did(name);
    Action::Ban { member, on }
}

pub(crate) fn invite(host: &mut Host, uses: u32, lasts: u64) -> Kept {
    let (key, lasts) = (key("invite").public(), Some(lasts));
    let action = Action::CreateInvite {
        key,
        uses,
        expires: 0,
        lasts,
    };
    host.keep("owner", action)
}

pub(crate) fn join_by(host: &Host, invite: &Kept, name: &str) -> Action {
    let (id, group) = (invite.written.id, host.group.unwrap());
    let invitation = Invitation::new(id, &key("invite"), group, &did(name));
    Action::Join {
        invitation: Some(invitation.into()),
    }
}

fn set_profile(host: &Host, profile: Profile) -> Action {
    let replaces = host.core().profile_version.unwrap().id;
    Action::SetProfile {
        replaces,
        profile,
        saw: None,
        shuts: false,
    }
}

/// A group that can be joined only with an invite.
fn closed() -> Host {
    let mut host = Host::new();
    let shut = set_profile(&host, profile(false));
    host.keep("owner", shut);
    host.back_up();
    host
}

#[test]
fn a_removed_member_stays_out_whoever_returns_first() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [2, 1, 0]] {
        let mut host = closed();
        let invite = invite(&mut host, 1, 3_600_000);
        let join = join_by(&host, &invite, "eve");
        let joined = host.keep("eve", join.clone());
        let removal = host.keep("owner", Action::Remove { member: did("eve") });
        host.restore();
        let mut lost = [invite.clone(), joined, removal];
        order
            .iter()
            .for_each(|&at| _ = host.take_back(&mut lost[at]));
        assert_eq!(host.standing("eve"), Some(Standing::Removed));
        for (name, join) in [("eve", join), ("eve2", join_by(&host, &invite, "eve2"))] {
            assert_eq!(
                host.attempt(name, join),
                rejected(Reason::InviteInvalid, None)
            );
        }
    }
}

#[test]
fn a_removed_member_who_keeps_back_their_join_cannot_use_its_invite_again() {
    let mut host = closed();
    let mut old = invite(&mut host, 1, 3_600_000);
    let join = join_by(&host, &old, "eve");
    host.keep("eve", join.clone());
    let mut removal = host.keep("owner", Action::Remove { member: did("eve") });
    host.restore();
    assert!(!host.take_back(&mut old) && host.take_back(&mut removal));
    assert_eq!(
        host.attempt("eve", join),
        rejected(Reason::InviteInvalid, None)
    );
    let new = invite(&mut host, 1, 3_600_000);
    let join = join_by(&host, &new, "eve");
    host.keep("eve", join);
}

#[test]
fn an_invite_and_a_timeout_run_from_their_first_admission() {
    [6, 7].into_iter().for_each(run_from_their_first_admission);
}

fn run_from_their_first_admission(rules: u16) {
    let mut host = closed();
    host.rules = rules;
    let (mut short, mut long) = (invite(&mut host, 1, 500), invite(&mut host, 1, 60_000));
    let timeout = Action::Timeout {
        member: did("ann"),
        until: 0,
        lasts: Some(60_000),
        saw: None,
    };
    let mut timeout = host.keep("mod", timeout);
    let until_ms = host.now_ms + 60_000;
    for _ in 0..2 {
        host.restore();
        for lost in [&mut short, &mut long, &mut timeout] {
            host.take_back(lost);
        }
        assert_eq!(
            host.member("ann").unwrap().timeout.unwrap().until_ms,
            until_ms
        );
        let [late, timely] = [&short, &long].map(|invite| join_by(&host, invite, "eve"));
        assert_eq!(
            host.attempt("eve", late),
            rejected(Reason::InviteInvalid, None)
        );
        let answer = host.attempt("eve", timely);
        assert_eq!(matches!(answer, Answer::Saved(_)), rules == 6);
    }
}

#[test]
fn a_ban_holds_though_the_role_that_allowed_it_is_lost() {
    let mut host = Host::new();
    let promotion = Action::AssignRole {
        role: host.moderators,
        member: did("ann"),
        on: true,
    };
    host.keep("owner", promotion);
    let post = host.post();
    let (mut post, mut banned) = (host.keep("bob", post), host.keep("ann", ban("bob", true)));
    host.restore();
    assert!(host.take_back(&mut banned) && host.take_back(&mut post));
    assert_eq!(host.standing("bob"), Some(Standing::Banned));
    assert!(matches!(
        host.attempt("ann", ban("mod", true)),
        Answer::Rejected(_)
    ));
}

#[test]
fn the_stricter_prevails_over_what_was_done_in_ignorance_of_it() {
    let mut host = Host::new();
    let private = Profile {
        public: false,
        ..profile(true)
    };
    let private = set_profile(&host, private);
    let mut lost = [
        host.keep("mod", ban("eve", true)),
        host.keep("owner", private),
        host.keep("mod", ban("bob", true)),
        host.keep("mod", ban("bob", false)),
    ];
    host.restore();
    let mut join = host.keep("eve", JOIN);
    let renamed = Profile {
        name: "Potters".into(),
        ..profile(true)
    };
    let renamed = set_profile(&host, renamed);
    host.keep("owner", renamed);
    host.keep("owner", ban("bob", true));
    let effects = lost.each_mut().map(|lost| host.take_back(lost));
    assert_eq!(effects, [true, true, false, false]);
    assert_eq!(
        [host.standing("eve"), host.standing("bob")],
        [Some(Standing::Banned); 2]
    );
    let now = &host.core().profile;
    assert_eq!((&*now.name, now.public), ("Potters", false));

    // After a second loss both have attestations, and the ban came later in the log that held both.
    host.restore();
    assert!(host.take_back(&mut lost[0]) && !host.take_back(&mut join));
}

#[test]
fn a_ban_from_before_two_losses_prevails_over_a_join_from_between_them() {
    for ban_is_first in [true, false] {
        let mut host = Host::new();
        let banned = host.keep("mod", ban("eve", true));
        host.restore();
        let join = host.keep("eve", JOIN);
        host.restore();
        let mut lost = if ban_is_first {
            [banned, join]
        } else {
            [join, banned]
        };
        lost.iter_mut().for_each(|lost| _ = host.take_back(lost));
        assert_eq!(host.standing("eve"), Some(Standing::Banned));
    }
}

#[test]
fn a_run_that_is_sent_without_its_attestation_undoes_nothing() {
    let mut host = Host::new();
    host.keep("mod", ban("bob", true));
    let mut lifted = host.keep("mod", ban("bob", false));
    let mut again = host.keep("owner", ban("bob", true));
    let mut join = host.keep("eve", JOIN);
    let post = host.post();
    let mut post = host.keep("eve", post);
    host.restore();
    host.take_back(&mut again);
    assert!(matches!(host.replay(&lifted), Answer::Saved(seq) if host.entry(seq).is_void()));
    assert_eq!(host.replay(&post), rejected(Reason::NotMember, None));
    let effects = [&mut lifted, &mut join, &mut post].map(|lost| host.take_back(lost));
    assert_eq!(effects, [false, true, true]);
    assert_eq!(host.replay(&post), Answer::Saved(host.head()));
    assert_eq!(host.standing("bob"), Some(Standing::Banned));
}

#[test]
fn a_post_that_is_retracted_while_it_stands_rejected_returns_void() {
    let mut host = Host::new();
    let (mut join, post) = (host.keep("eve", JOIN), host.post());
    let mut post = host.keep("eve", post);
    host.restore();
    host.replay(&post);
    host.take_back(&mut join);
    host.attempt(
        "eve",
        Action::Retract {
            post: post.written.id,
        },
    );
    assert!(!host.take_back(&mut post));
}

#[test]
fn a_role_outlasts_a_leaving_that_came_before_it_and_no_other_does() {
    let mut host = Host::new();
    let spec = role("helpers", 1, &[]);
    let helpers = host.keep("owner", Action::CreateRole { spec }).written.id;
    host.back_up();
    let (mut left, mut joined) = (host.keep("mod", Action::Leave {}), host.keep("mod", JOIN));
    let (role, member, on) = (helpers, did("mod"), true);
    let mut given = host.keep("owner", Action::AssignRole { role, member, on });
    let before = host.member("mod").unwrap().roles;
    host.restore();
    let effects = [&mut given, &mut left, &mut joined].map(|lost| host.take_back(lost));
    assert_eq!(effects, [true, true, false]);
    let now = host.member("mod").unwrap();
    assert_eq!((now.standing, now.roles), (Standing::Active, before));
}

#[test]
fn a_leaving_that_returns_late_takes_all_earlier_roles_and_no_later_one() {
    let mut host = Host::new();
    let [early, late] = ["early", "late"].map(|name| {
        let spec = role(name, 1, &[]);
        let role = host.keep("owner", Action::CreateRole { spec }).written.id;
        let (member, on) = (did("mod"), true);
        Action::AssignRole { role, member, on }
    });
    host.keep("owner", early);
    host.back_up();
    let (mut left, mut joined) = (host.keep("mod", Action::Leave {}), host.keep("mod", JOIN));
    let mut given = host.keep("owner", late);
    let before = host.member("mod").unwrap().roles;
    host.restore();
    for lost in [&mut given, &mut left, &mut joined] {
        host.take_back(lost);
    }
    assert_eq!(host.member("mod").unwrap().roles, before);
}

#[test]
fn a_clearing_that_returns_late_leaves_the_reactions_that_came_after_it() {
    for earlier in [1, page::Reaction::LISTED + 1] {
        let mut host = Host::new();
        let post = host.post();
        let post = host.keep("ann", post).written.id;
        for name in (0..earlier).map(|it| format!("fan {it}")) {
            host.save(&name, JOIN);
            host.save(&name, react(post, true));
        }
        host.back_up();
        let emoji = "👍".into();
        let mut cleared = host.keep("mod", Action::ClearReaction { post, emoji });
        let mut given = ["bob", "fan 0"].map(|name| host.keep(name, react(post, true)));
        host.restore();
        given.iter_mut().for_each(|it| _ = host.take_back(it));
        host.take_back(&mut cleared);
        assert_eq!(host.mark(post).reactions[0].count, 2);
        for name in ["bob", "fan 0"] {
            host.keep(name, react(post, false));
        }
        assert!(host.mark(post).reactions.is_empty());
    }
}

#[test]
fn a_reaction_returns_to_a_post_that_is_hidden_for_now() {
    let mut host = Host::new();
    let post = host.post();
    let post = host.keep("ann", post).written.id;
    host.back_up();
    let mut reaction = host.keep("bob", react(post, true));
    let mut hidden = host.keep("mod", Action::Hide { post, on: true });
    host.restore();
    assert!(host.take_back(&mut hidden) && host.take_back(&mut reaction));
}

#[test]
fn a_rejection_returns_too_and_frees_what_follows_it() {
    let mut host = Host::new();
    host.keep("mod", ban("bob", true));
    let post = host.post();
    let mut post = host.draft("bob", post);
    assert!(matches!(host.submit(&mut post), Answer::Rejected(_)));
    host.restore();
    let leave = host.write_at("bob", 1, Some(post.written.id), Action::Leave {});
    assert!(matches!(host.send(&leave), Answer::Retry(_)));
    assert_eq!(host.submit(&mut post), rejected(Reason::Banned, None));
    assert_eq!(host.replay(&post), rejected(Reason::Banned, None));
    let (written, attestations) = (leave, Vec::new());
    host.take_back(&mut Kept {
        written,
        attestations,
    });
}

#[test]
fn a_retraction_holds_though_its_keys_revocation_and_its_post_return_in_any_order() {
    for order in [[0, 1, 2], [2, 1, 0], [2, 0, 1]] {
        let mut host = Host::new();
        let post = host.post();
        let post = host.keep("ann", post);
        let id = post.written.id;
        let revocation = Action::RevokeKey {
            key: device("ann").key.public(),
            sig: None,
        };
        let retraction = host.keep("ann", Action::Retract { post: id });
        let mut lost = [post, retraction, host.keep("ann/root", revocation)];
        host.restore();
        let effects = order.map(|at| (at, host.take_back(&mut lost[at])));
        assert!(effects.contains(&(0, false)) || host.mark(id).retracted.is_some());
        assert!(effects.contains(&(1, true)) && effects.contains(&(2, true)));
    }
}

#[test]
fn only_the_key_that_signed_an_edit_can_unchain_it() {
    let mut host = Host::new();
    let post = host.post();
    let Written { id, run } = host.write_at("ann", 1, Some(EditId([7; 28])), post);
    let (open, trust) = (Run::open(&run).unwrap(), host.trust());
    assert!(
        Grounds::unchain(&device("bob"), id)
            .apply(&run, &open, trust.clone())
            .is_err()
    );
    let unchained = Grounds::unchain(&device("ann"), id).apply(&run, &open, trust);
    let written = Written {
        id,
        run: unchained.unwrap().unwrap(),
    };
    let attestations = Vec::new();
    assert!(matches!(
        host.replay(&Kept {
            written,
            attestations
        }),
        Answer::Saved(_)
    ));
    // No client can skip the check by wrapping a run itself.
    assert!(Run::open(&wrap(&run, None)).is_err());
}

#[test]
fn an_attestation_counts_only_for_its_edit_from_an_earlier_epoch_by_a_key_in_use() {
    let mut host = Host::new();
    let (kept, other) = (
        host.keep("mod", ban("ann", true)),
        host.keep("mod", ban("bob", true)),
    );
    let (run, said) = (
        &kept.written.run,
        kept.attestations[0].unverified().unwrap(),
    );
    let by = |root: &str, serial| {
        Signed::new(&said, &SigningKey::issue(&key(root), serial, key("node")))
    };
    let counts = |signed, trust| {
        let proposed = Grounds::Attested(vec![signed]).apply(run, &Run::open(run).unwrap(), trust);
        proposed.map(|it| it.map(|it| Run::open_admitted(&it).unwrap().precedent.is_some()))
    };
    assert_eq!(counts(by("host", 5), host.trust()), Ok(None));
    host.restore();
    let trust = Trust {
        least_serial: 5,
        ..host.trust()
    };
    assert_eq!(counts(by("host", 5), trust.clone()), Ok(Some(true)));
    assert_eq!(counts(by("host", 4), trust.clone()), Ok(Some(false)));
    assert_eq!(
        counts(other.attestations[0].clone(), host.trust()),
        Ok(Some(false))
    );
    assert!(counts(by("thief", 5), trust).is_err());
}

#[test]
fn a_witness_brings_back_only_the_retractions_that_it_names_and_can_prove() {
    let mut host = Host::new();
    let posts = [host.post(), host.post()].map(|post| host.save("ann", post));
    host.back_up();
    let [first, second] = posts.map(|post| host.keep("ann", Action::Retract { post }));
    let other = host.keep("ann", Action::Leave {});
    let run_of = |edits: [&Kept; 2]| {
        let drafts = edits.map(|it| Draft {
            id: it.written.id,
            bytes: Run::open(&it.written.run).unwrap().run.edits.remove(0),
        });
        device("ann").seal(host.group, drafts.iter())
    };
    let (run, mixed) = (run_of([&first, &second]), run_of([&first, &other]));
    host.restore();
    let key = device("ann").key.public();
    host.keep("ann/root", Action::RevokeKey { key, sig: None });

    let carry = |run: &Blob, places: &[u8], shown: &Kept| {
        let grounds = Grounds::Witnessed {
            places: places.to_vec(),
            attestations: shown.attestations.clone(),
        };
        let proposed = grounds.apply(run, &Run::open(run).unwrap(), host.trust());
        let open = Run::open_admitted(&proposed.ok()?.unwrap()).unwrap();
        let Ok(answers) = rules::admit(
            &mut host.ledger.clone(),
            &open,
            rules::Terms::at(host.now_ms),
        );
        Some(Vec::from_iter(answers.into_iter().map(|it| match it {
            Answer::Saved(_) => "saved",
            Answer::Rejected(it) => it.reason.code(),
            Answer::Retry(_) => "undecided",
        })))
    };
    assert_eq!(carry(&run, &[1], &second).unwrap(), ["undecided", "saved"]);
    assert_eq!(carry(&run, &[0, 1], &second).unwrap(), ["key_revoked"; 2]);
    for places in [&[][..], &[2], &[1, 0], &[1, 1]] {
        assert_eq!(carry(&run, places, &second), None);
    }
    assert_eq!(carry(&mixed, &[0], &first), None);
}

#[test]
fn a_witness_brings_back_a_hand_over_though_its_author_has_abandoned_it() {
    let mut host = Host::new();
    let kept = host.keep("owner", Action::HandOver { member: did("ann") });
    host.restore();
    let (edit, run) = (kept.written.id, &kept.written.run);
    host.keep("owner", Action::Abandon { edit });
    let propose = |attestations| {
        let places = vec![0];
        Grounds::Witnessed {
            places,
            attestations,
        }
        .apply(run, &Run::open(run).unwrap(), host.trust())
    };
    assert!(propose(Vec::new()).is_err());
    let run = propose(kept.attestations.clone()).unwrap().unwrap();
    host.admit_with(&crate::stage::Written { id: edit, run }, None);
    host.keep(
        "ann",
        Action::Remove {
            member: did("owner"),
        },
    );
}
