//! Invites end with their maker's right to invite.

use hearth_core::rules::{Memo, RULES_VERSION};
use hearth_core::{Action, EditId, Invitation, Permission, Reason};

use crate::losses::Host;
use crate::stage::*;

/// The stage under some version of the rules, with a door that takes an invite.
fn closed(rules: u16) -> Stage {
    let mut s = Stage::under(rules);
    let (replaces, profile) = (s.core().profile_version.unwrap().id, profile(false));
    s.save(
        "owner",
        Action::SetProfile {
            replaces,
            profile,
            saw: None,
            shuts: false,
        },
    );
    s
}

fn invite(s: &mut Stage, maker: &str) -> EditId {
    let key = key("secret").public();
    s.save(
        maker,
        Action::CreateInvite {
            key,
            uses: 9,
            expires: 9000,
            lasts: None,
        },
    )
}

fn join(s: &Stage, invite: EditId, name: &str) -> Action {
    let invitation = Invitation::new(invite, &key("secret"), s.group.unwrap(), &did(name));
    Action::Join {
        invitation: Some(Box::new(invitation)),
    }
}

fn assign(s: &mut Stage, role: EditId, on: bool) {
    s.save(
        "owner",
        Action::AssignRole {
            role,
            member: did("mod"),
            on,
        },
    );
}

fn permit(s: &mut Stage, permissions: &[Permission]) {
    let (replaces, spec) = (
        s.core().roles[0].version.id,
        role("moderators", 10, permissions),
    );
    s.save(
        "owner",
        Action::ChangeRole {
            role: s.moderators,
            replaces,
            spec,
        },
    );
}

fn come_back(s: &mut Stage) {
    let invite = invite(s, "owner");
    s.save("mod", join(s, invite, "mod"));
    assign(s, s.moderators, true);
}

fn unban(s: &mut Stage) {
    s.save(
        "owner",
        Action::Ban {
            member: did("mod"),
            on: false,
        },
    );
    come_back(s);
}

type Step = fn(&mut Stage);

/// Whose right is lost, how, and how it is given back.
const LOSSES: [(&str, Step, Step); 7] = [
    (
        "mod",
        |s| {
            _ = s.save(
                "owner",
                Action::Ban {
                    member: did("mod"),
                    on: true,
                },
            )
        },
        unban,
    ),
    (
        "mod",
        |s| _ = s.save("owner", Action::BanAndHide { member: did("mod") }),
        unban,
    ),
    (
        "mod",
        |s| _ = s.save("owner", Action::Remove { member: did("mod") }),
        come_back,
    ),
    ("mod", |s| _ = s.save("mod", Action::Leave {}), come_back),
    (
        "mod",
        |s| assign(s, s.moderators, false),
        |s| assign(s, s.moderators, true),
    ),
    (
        "mod",
        |s| permit(s, &[Permission::Pin]),
        |s| permit(s, &Permission::ALL),
    ),
    (
        "owner",
        |s| _ = s.save("owner", Action::HandOver { member: did("ann") }),
        |s| {
            _ = s.save(
                "ann",
                Action::HandOver {
                    member: did("owner"),
                },
            )
        },
    ),
];

#[test]
fn an_invite_ends_for_good_with_its_makers_right_whichever_rules_saw_it_made_or_lost() {
    for (made_under, lost_under) in [(2, 2), (1, 2), (1, 1)] {
        for (maker, lose, regain) in LOSSES {
            let mut s = closed(made_under);
            let ending = invite(&mut s, maker);
            let lasting = invite(&mut s, if maker == "mod" { "owner" } else { "mod" });
            s.rules = lost_under;
            lose(&mut s);
            if lost_under == 1 {
                s.save("dan", join(&s, ending, "dan"));
            }
            s.rules = 2;
            s.reject("eve", join(&s, ending, "eve"), Reason::InviteInvalid, None);
            regain(&mut s);
            s.reject("fay", join(&s, ending, "fay"), Reason::InviteInvalid, None);
            assert!(s.core().invites.iter().all(|held| held.id != ending));
            s.save("fay", join(&s, lasting, "fay"));
        }
    }
}

#[test]
fn an_invite_names_its_maker_and_lasts_while_any_role_lets_them_invite() {
    let mut s = closed(2);
    let made = invite(&mut s, "mod");
    assert_eq!(s.core().invites[0].maker, Some(did("mod")));
    let spec = role("greeters", 1, &[Permission::Invite]);
    let greeters = s.save("owner", Action::CreateRole { spec });
    assign(&mut s, greeters, true);
    permit(&mut s, &[]);
    let moderators = s.moderators;
    assign(&mut s, moderators, false);
    s.save("eve", join(&s, made, "eve"));
}

#[test]
fn a_length_of_time_runs_from_admission() {
    let mut s = closed(2);
    let (key, lasts) = (key("secret").public(), Some(500));
    let invite = s.write(
        "mod",
        Action::CreateInvite {
            key,
            uses: 9,
            expires: 0,
            lasts,
        },
    );
    let timeout = s.write(
        "mod",
        Action::Timeout {
            member: did("ann"),
            until: 0,
            lasts,
            saw: None,
        },
    );
    s.now_ms = 70_000;
    s.admit(&invite);
    s.admit(&timeout);
    s.now_ms += 499;
    s.reject("ann", s.post(), Reason::TimedOut, s.head());
    s.save("eve", join(&s, invite.id, "eve"));
    s.now_ms += 1;
    s.save("ann", s.post());
    s.reject(
        "fay",
        join(&s, invite.id, "fay"),
        Reason::InviteInvalid,
        None,
    );
}

/// A replica that caught up under release 0.2.0 gave the invite a trail, and the others did not.
#[test]
fn an_invite_that_returned_under_version_2_counts_the_same_with_a_trail_and_without() {
    #[derive(serde::Serialize)]
    enum Trail {
        Version(EditId),
    }
    type Rank = ((u32, u64), (u32, u64), u64);
    impl Memo for Trail {
        const KIND: &str = "trail";
        type Value = (u64, Option<Rank>, bool, u64);
    }

    let answers = [false, true].map(|has_trail| {
        let mut host = Host::under(2);
        let (replaces, profile) = (host.core().profile_version.unwrap().id, profile(false));
        host.keep(
            "owner",
            Action::SetProfile {
                replaces,
                profile,
                saw: None,
                shuts: false,
            },
        );
        host.back_up();
        let mut removal = host.keep("owner", Action::Remove { member: did("ann") });
        let (key, uses, expires, lasts) = (key("secret").public(), 1, 9000, None);
        let mut invite = host.keep(
            "mod",
            Action::CreateInvite {
                key,
                uses,
                expires,
                lasts,
            },
        );
        let (id, place, time_ms) = (invite.written.id, (1, host.head()), host.now_ms);
        host.restore();
        host.take_back(&mut invite);
        assert!(!host.ledger.memos.contains_key(&Trail::Version(id).key()));
        if has_trail {
            let trail = (host.now_ms, Some((place, place, time_ms)), false, 0);
            Trail::Version(id).put(&mut host.ledger, &trail);
        }
        host.rules = RULES_VERSION;
        host.take_back(&mut removal);
        host.attempt("ann", join(&host, id, "ann"))
    });
    assert_eq!(answers, [rejected(Reason::InviteInvalid, None); 2]);
}
