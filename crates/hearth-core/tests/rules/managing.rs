//! Invites, ranks, names, reactions and lists.

use hearth_core::page::Reaction;
use hearth_core::rules::is_member;
use hearth_core::{Action, Invitation, Permission, Reason};

use crate::stage::*;

fn invited(s: &Stage, invite: hearth_core::EditId, secret: &str, name: &str) -> Action {
    let invitation = Invitation::new(invite, &key(secret), s.group.unwrap(), &did(name));
    Action::Join {
        invitation: Some(Box::new(invitation)),
    }
}

#[test]
fn an_invite_admits_until_it_is_used_up_expired_or_revoked() {
    let mut s = Stage::new();
    let replaces = s.core().profile_version.unwrap().id;
    s.save(
        "owner",
        Action::SetProfile {
            replaces,
            profile: profile(false),
            saw: None,
            shuts: false,
        },
    );
    s.reject("eve", JOIN, Reason::InviteRequired, None);

    let create = |uses| Action::CreateInvite {
        key: key("secret").public(),
        uses,
        expires: 2000,
        lasts: None,
    };
    let [once, revoked, expiring] = [1, 5, 5].map(|uses| s.save("mod", create(uses)));
    s.save("mod", Action::RevokeInvite { invite: revoked });
    s.reject(
        "eve",
        invited(&s, once, "a guess", "eve"),
        Reason::InviteInvalid,
        None,
    );
    s.save("eve", invited(&s, once, "secret", "eve"));
    s.now_ms = 2000;
    for invite in [once, revoked, expiring] {
        s.reject(
            "fay",
            invited(&s, invite, "secret", "fay"),
            Reason::InviteInvalid,
            None,
        );
    }
    assert_eq!(s.core().active, 5);
}

#[test]
fn nobody_acts_on_an_equal_or_grants_what_they_lack() {
    let mut s = Stage::new();
    let stewards = s.save(
        "mod",
        Action::CreateRole {
            spec: role("stewards", 5, &[Permission::Roles, Permission::Ban]),
        },
    );
    for name in ["ann", "bob"] {
        s.save(
            "mod",
            Action::AssignRole {
                role: stewards,
                member: did(name),
                on: true,
            },
        );
    }
    for name in ["bob", "mod", "owner", "ann"] {
        s.reject(
            "ann",
            Action::Ban {
                member: did(name),
                on: true,
            },
            Reason::NotPermitted,
            None,
        );
    }
    s.reject(
        "ann",
        Action::AssignRole {
            role: s.moderators,
            member: did("ann"),
            on: true,
        },
        Reason::NotPermitted,
        None,
    );
    s.reject(
        "ann",
        Action::ChangeRole {
            role: stewards,
            replaces: stewards,
            spec: role("x", 1, &[]),
        },
        Reason::NotPermitted,
        None,
    );
    s.reject(
        "ann",
        Action::CreateRole {
            spec: role("hiders", 1, &[Permission::Hide]),
        },
        Reason::NotPermitted,
        s.head() - 1,
    );
}

#[test]
fn a_ban_works_in_advance_and_can_be_lifted() {
    let mut s = Stage::new();
    s.save(
        "mod",
        Action::Ban {
            member: did("eve"),
            on: true,
        },
    );
    s.reject("eve", JOIN, Reason::Banned, s.head());
    s.save(
        "mod",
        Action::Ban {
            member: did("eve"),
            on: false,
        },
    );
    assert_eq!(
        is_member(&mut s.ledger, &did("eve"), device("eve").key.public()),
        Ok(false)
    );
    s.save("eve", JOIN);
    assert_eq!(
        is_member(&mut s.ledger, &did("eve"), device("eve").key.public()),
        Ok(true)
    );
}

#[test]
fn a_timeout_outlasts_rejoining_and_ends_by_the_leaders_clock() {
    let mut s = Stage::new();
    s.save(
        "mod",
        Action::Timeout {
            member: did("ann"),
            until: 2000,
            lasts: None,
            saw: None,
        },
    );
    let cause = s.head();
    s.save("ann", Action::Leave {});
    s.save("ann", JOIN);
    s.reject("ann", s.post(), Reason::TimedOut, cause);
    s.now_ms = 2000;
    s.save("ann", s.post());
}

#[test]
fn the_owner_leaves_only_after_handing_over() {
    let mut s = Stage::new();
    s.reject("owner", Action::Leave {}, Reason::NotPermitted, None);
    s.reject(
        "mod",
        Action::HandOver { member: did("mod") },
        Reason::NotPermitted,
        None,
    );
    s.save("owner", Action::HandOver { member: did("ann") });
    s.save("owner", Action::Leave {});
    s.save("ann", Action::Remove { member: did("mod") });
}

#[test]
fn two_renames_in_a_row_agree_and_two_at_once_conflict() {
    let mut s = Stage::new();
    let channel = s.general;
    let rename = |replaces, name: &str| Action::RenameChannel {
        channel,
        replaces,
        name: name.into(),
    };
    s.reject(
        "mod",
        Action::CreateChannel {
            name: "general".into(),
        },
        Reason::NameTaken,
        2,
    );
    let first = s.save("mod", rename(channel, "lobby"));
    s.save("mod", rename(first, "hall"));
    s.reject(
        "owner",
        rename(channel, "porch"),
        Reason::Conflict,
        s.head(),
    );
    assert_eq!(s.core().channel_named("hall").unwrap().1.id, channel);
}

#[test]
fn each_member_counts_once_on_a_popular_post() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    let fans: Vec<_> = (0..Reaction::LISTED + 8)
        .map(|number| format!("fan {number}"))
        .collect();
    for fan in &fans {
        s.save(fan, JOIN);
        s.save(fan, react(post, true));
    }
    s.save(&fans[0], react(post, false));
    for fan in &fans[1..] {
        s.reject(fan, react(post, true), Reason::NoChange, None);
    }
    assert_eq!(s.mark(post).reactions[0].count as usize, fans.len() - 1);
    for fan in &fans[1..] {
        s.save(fan, react(post, false));
    }
    assert_eq!(s.mark(post).reactions[..], []);
}

#[test]
fn pins_move_up_and_down_by_id() {
    let mut s = Stage::new();
    let [a, b, c] = [(); 3].map(|()| s.save("ann", s.post()));
    for post in [c, b, a] {
        s.save("mod", pin(post, None));
    }
    for (post, below, expected) in [
        (a, Some(c), [b, c, a]),
        (c, None, [c, b, a]),
        (b, Some(b), [c, b, a]),
    ] {
        s.save(
            "mod",
            Action::MovePin {
                list: "best".into(),
                post,
                below,
            },
        );
        assert_eq!(s.pinned(), expected);
    }
}

#[test]
fn an_edit_cannot_name_the_wrong_kind_of_thing() {
    let mut s = Stage::new();
    let [post, other] = [(); 2].map(|()| s.save("ann", s.post()));
    let revision = s.save("ann", revise(other, other));
    s.reject("ann", revise(post, revision), Reason::WrongTarget, None);
    s.reject(
        "ann",
        Action::Retract { post: revision },
        Reason::WrongTarget,
        None,
    );
    s.reject("ann", react(s.general, true), Reason::WrongTarget, None);
    s.reject("bob", revise(post, post), Reason::NotOwner, None);
    s.general = s.save(
        "mod",
        Action::CreateChannel {
            name: "other".into(),
        },
    );
    s.reject("ann", s.reply(Some(post)), Reason::WrongTarget, None);
}

#[test]
fn a_new_owner_is_not_silenced_by_their_timeout() {
    for rules in [1, 2] {
        let mut s = Stage::under(rules);
        s.save(
            "mod",
            Action::Timeout {
                member: did("ann"),
                until: 9000,
                lasts: None,
                saw: None,
            },
        );
        s.save("owner", Action::HandOver { member: did("ann") });
        s.rules = 2;
        s.save("ann", Action::HandOver { member: did("bob") });
        // Version 1 left the timeout in place.
        let answer = s.ask("ann", s.post());
        assert_eq!(matches!(answer, hearth_core::Answer::Saved(_)), rules == 2);
    }
}
