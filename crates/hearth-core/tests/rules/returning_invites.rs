//! No invite outlasts a loss. Under version 6 of the rules, it had the uses that it had before.

use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::sealing::{ban, is_rejected};
use crate::stage::{did, key, profile};

fn shut_door(host: &mut Host) -> Kept {
    let (replaces, profile) = (host.core().profile_version.unwrap().id, profile(false));
    host.keep(
        "owner",
        Action::SetProfile {
            replaces,
            profile,
            saw: None,
            shuts: false,
        },
    )
}

fn invite(host: &mut Host, uses: u32) -> Kept {
    let (key, expires, lasts) = (key("secret").public(), 90_000, None);
    host.keep(
        "owner",
        Action::CreateInvite {
            key,
            uses,
            expires,
            lasts,
        },
    )
}

fn join(host: &Host, invite: EditId, name: &str) -> Action {
    let invitation = Invitation::new(invite, &key("secret"), host.group.unwrap(), &did(name));
    Action::Join {
        invitation: Some(Box::new(invitation)),
    }
}

fn uses(host: &Host) -> Vec<u32> {
    host.core().invites.iter().map(|it| it.uses).collect()
}

#[test]
fn a_join_by_an_open_door_takes_no_use_when_it_returns() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [2, 1, 0]] {
        let mut host = Host::under(6);
        let made = invite(&mut host, 1);
        let id = made.written.id;
        let joined = host.keep("dan", join(&host, id, "dan"));
        let mut lost = [made, joined, shut_door(&mut host)];
        for _ in 0..2 {
            host.restore();
            order
                .iter()
                .for_each(|it| assert!(host.take_back(&mut lost[*it])));
            assert_eq!(uses(&host), [1], "{order:?}");
        }
        host.keep("eve", join(&host, id, "eve"));
        assert_eq!(uses(&host), [0; 0]);
    }
}

#[test]
fn an_invite_lists_and_has_the_uses_that_are_left_whoever_returns_first() {
    for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0]] {
        let mut host = Host::under(6);
        shut_door(&mut host);
        host.back_up();
        let made = invite(&mut host, 3);
        let id = made.written.id;
        let [dan, eve] = ["dan", "eve"].map(|it| host.keep(it, join(&host, id, it)));
        let mut lost = [made, dan, eve];
        for _ in 0..2 {
            host.restore();
            order
                .iter()
                .for_each(|it| assert!(host.take_back(&mut lost[*it])));
            assert_eq!(uses(&host), [1], "{order:?}");
        }
        host.keep("fay", join(&host, id, "fay"));
        assert_eq!(uses(&host), [0; 0]);
    }
}

#[test]
fn an_invite_whose_use_nobody_brings_back_admits_nobody() {
    for (rules, is_backed_up) in [(6, true), (6, false), (7, true), (7, false)] {
        let mut host = Host::under(rules);
        shut_door(&mut host);
        host.back_up();
        let mut made = invite(&mut host, 1);
        let id = made.written.id;
        if is_backed_up {
            host.back_up();
        }
        let mut joined = host.keep("cy", join(&host, id, "cy"));
        host.restore();
        host.take_back(&mut made);
        let answer = host.attempt("di", join(&host, id, "di"));
        assert_eq!(is_rejected(answer, Reason::InviteInvalid), rules == 7);
        assert_eq!(uses(&host), [0; 0]);
        assert!(host.take_back(&mut joined));
        assert_eq!(host.standing("cy"), Some(Standing::Active));
    }
}

#[test]
fn no_invite_from_before_a_loss_is_listed_and_a_new_one_admits() {
    let mut host = Host::new();
    shut_door(&mut host);
    let id = invite(&mut host, 2).written.id;
    invite(&mut host, 5);
    host.back_up();
    let mut joined = host.keep("dan", join(&host, id, "dan"));
    let mut banned = host.keep("owner", ban("dan", true));
    host.restore();
    host.take_back(&mut banned);
    host.take_back(&mut joined);
    assert_eq!(uses(&host), [0; 0]);
    let id = invite(&mut host, 2).written.id;
    host.keep("eve", join(&host, id, "eve"));
    assert_eq!(uses(&host), [1]);
}

#[test]
fn an_invite_that_ended_with_its_makers_right_stays_so_whoever_returns_first() {
    for (kind, order) in (0..5).flat_map(|it| [(it, [0, 1]), (it, [1, 0])]) {
        let mut host = Host::under(6);
        shut_door(&mut host);
        let spec = RoleSpec {
            name: "greeter".into(),
            rank: 1,
            permissions: vec![Permission::Invite],
        };
        let greeters = host.keep("owner", Action::CreateRole { spec }).written.id;
        let made = Action::CreateInvite {
            key: key("secret").public(),
            uses: 5,
            expires: limits::TIME_MAX,
            lasts: None,
        };
        let maker = if kind == 0 { "owner" } else { "mod" };
        let id = host.keep(maker, made).written.id;
        host.back_up();
        let (member, moderators) = (did(maker), host.moderators);
        let assign = |role, on| ("owner", Action::AssignRole { role, member, on });
        let hand_over = |from, to| (from, Action::HandOver { member: did(to) });
        let (edits, lasts) = match kind {
            0 => (
                [hand_over("owner", "ann"), hand_over("ann", "owner")],
                false,
            ),
            1 => ([assign(moderators, false), assign(moderators, true)], false),
            2 => ([assign(moderators, false), assign(greeters, true)], false),
            3 => ([assign(greeters, true), assign(greeters, false)], true),
            _ => ([hand_over("owner", "ann"), hand_over("ann", "bob")], true),
        };
        let mut lost = edits.map(|(name, action)| host.keep(name, action));
        assert_eq!(uses(&host) == [5], lasts);
        for _ in 0..2 {
            host.restore();
            order
                .iter()
                .for_each(|it| _ = host.take_back(&mut lost[*it]));
            host.attempt("eve", join(&host, id, "eve"));
            assert_eq!(host.standing("eve").is_some(), lasts, "{kind} {order:?}");
        }
    }
}
