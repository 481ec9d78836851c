//! An edit that returns beside another of its sendings makes nothing, and names what that one made.

use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::returning::{invite, join_by};
use crate::sealing::is_sealed;
use crate::stage::*;
use crate::turns::copy;

fn unproved(written: Written) -> Kept {
    let attestations = Vec::new();
    Kept {
        written,
        attestations,
    }
}

/// Plays a story twice: with the first sending of an edit lost and its copy saved since, and the other
/// way round. `before` gets the lost one's id, and writes the edits that are lost with it. `after` gets
/// both sendings, and those edits.
fn both_ways(
    (name, action): (&str, impl Fn(&Host) -> Action),
    before: impl Fn(&mut Host, EditId) -> Vec<Kept>,
    after: impl Fn(&mut Host, &mut Kept, &mut Kept, Vec<Kept>),
) {
    for loses_the_copy in [false, true] {
        let mut host = Host::new();
        let action = action(&host);
        let first = host.draft(name, action);
        let mut sendings = [unproved(copy(&host, name, &first.written)), first];
        sendings.rotate_left(usize::from(!loses_the_copy));
        let [mut lost, mut since] = sendings;
        assert!(host.take_back(&mut lost));
        let others = before(&mut host, lost.written.id);
        host.restore();
        assert!(host.take_back(&mut since));
        after(&mut host, &mut lost, &mut since, others);
    }
}

fn news(_: &Host) -> Action {
    let name = "news".into();
    Action::CreateChannel { name }
}

fn post_in(channel: EditId) -> Action {
    let (content, parent) = (Content::of(b"news"), None);
    Action::Post {
        channel,
        content,
        parent,
    }
}

fn read_only(channel: EditId, on: bool) -> Action {
    let (read_only, slow) = (Some(on), None);
    Action::LimitChannel {
        channel,
        read_only,
        slow,
        saw: None,
    }
}

#[track_caller]
fn take_all_back(host: &mut Host, all: &mut [Kept]) {
    for (place, kept) in all.iter_mut().enumerate() {
        assert!(host.take_back(kept), "edit {place} is void");
    }
}

#[test]
fn a_channel_that_returns_beside_its_copy_is_made_once() {
    both_ways(
        ("owner", news),
        |host, channel| {
            let (replaces, name) = (channel, "notices".into());
            let rename = Action::RenameChannel {
                channel,
                replaces,
                name,
            };
            vec![
                host.keep("ann", post_in(channel)),
                host.keep("mod", rename),
                host.keep("mod", Action::CloseChannel { channel }),
            ]
        },
        |host, lost, since, mut others| {
            assert!(matches!(host.submit(&mut others[0]), Answer::Retry(_)));
            assert!(!host.take_back(lost));
            host.keep("bob", post_in(lost.written.id));
            take_all_back(host, &mut others);
            let [_, channel] = &host.core().channels[..] else {
                panic!("it is made twice");
            };
            assert_eq!((channel.id, &*channel.name), (since.written.id, "notices"));
            assert_eq!(channel.closed, Some(host.head()));
            assert_eq!(host.ledger.pages[&PageKey::Count(1)].count(), Some(2));
        },
    );
}

#[test]
fn a_lifting_by_one_name_does_not_loosen_a_limit_that_was_set_by_the_other() {
    both_ways(
        ("owner", news),
        |host, id| Vec::from([true, false].map(|on| host.keep("mod", read_only(id, on)))),
        |host, lost, since, others| {
            host.keep("owner", read_only(since.written.id, true));
            host.take_back(lost);
            for mut kept in others {
                assert!(!host.take_back(&mut kept));
            }
            assert!(host.core().channels[1].read_only.is_some());
        },
    );
}

#[test]
fn a_role_that_returns_beside_its_copy_is_made_once_and_keeps_its_holders_and_changes() {
    let spec = |permissions| role("helpers", 5, permissions);
    let assign = |role, name, on| {
        let member = did(name);
        Action::AssignRole { role, member, on }
    };
    let create = |_: &Host| Action::CreateRole {
        spec: spec(&[Permission::Pin, Permission::Ban]),
    };
    both_ways(
        ("owner", create),
        |host, role| {
            let (replaces, spec) = (role, spec(&[Permission::Pin]));
            let change = Action::ChangeRole {
                role,
                replaces,
                spec,
            };
            let all = [assign(role, "ann", true), change];
            Vec::from(all.map(|it| host.keep("owner", it)))
        },
        |host, lost, since, mut others| {
            host.keep("owner", assign(since.written.id, "bob", true));
            assert!(!host.take_back(lost));
            take_all_back(host, &mut others);
            assert_eq!(host.core().roles.len(), 2);
            assert_eq!(host.core().roles[1].spec, spec(&[Permission::Pin]));
            assert_eq!(host.member("ann").unwrap().roles, [1]);
            host.keep("owner", assign(lost.written.id, "bob", false));
            assert!(host.member("bob").unwrap().roles.is_empty());
        },
    );
}

#[test]
fn an_invite_that_returns_beside_its_copy_has_its_uses_once_and_stays_revoked() {
    for (revokes, is_early) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut host = Host::new();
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
        let mut lost = invite(&mut host, 1, 3_600_000);
        let invite = lost.written.id;
        let (name, action) = match revokes {
            true => ("mod", Action::RevokeInvite { invite }),
            false => ("eve", join_by(&host, &lost, "eve")),
        };
        let mut taking = host.keep(name, action);
        host.restore();
        let mut since = unproved(copy(&host, "owner", &lost.written));
        assert!(host.take_back(&mut since));
        let mut order = [&mut taking, &mut lost];
        order.rotate_left(usize::from(!is_early));
        for kept in order {
            host.take_back(kept);
        }
        for invite in [&lost, &since] {
            let join = join_by(&host, invite, "zed");
            let answer = host.attempt("zed", join);
            assert_eq!(answer, rejected(Reason::InviteInvalid, None));
        }
        let is_listed = is_early && !revokes;
        assert_eq!(host.core().invites.len(), usize::from(is_listed));
    }
}

#[test]
fn a_post_that_returns_beside_another_sending_is_void_and_that_takes_its_replies() {
    for (lost, since) in [(0, 1), (1, 0), (1, 2)] {
        let mut host = Host::new();
        let post = host.post();
        let first = host.write("ann", post);
        let [second, third] = ["ann", "ann/phone"].map(|name| copy(&host, name, &first));
        let mut all = [first, second, third].map(|written| Kept {
            written,
            attestations: Vec::new(),
        });
        assert!(host.take_back(&mut all[lost]));
        let (post, twin) = (all[lost].written.id, all[since].written.id);
        let reply = host.reply(Some(post));
        let mut reply = host.keep("bob", reply);
        host.restore();
        assert!(host.take_back(&mut all[since]));
        assert!(!host.take_back(&mut all[lost]));
        assert!(host.take_back(&mut reply));
        let effect = &host.entry(host.head()).effect;
        assert!(matches!(effect, Effect::Post(it) if it.parent == Some(0) && it.at.index == 1));
        let stolen = host.attempt("bob", Action::Retract { post });
        assert_eq!(stolen, rejected(Reason::NotOwner, None));
        host.keep("ann", Action::Retract { post });
        assert_eq!(host.mark(twin).retracted, Some(host.head()));
    }
}

#[test]
fn the_twin_takes_its_revisions_reactions_pins_and_hidings_too() {
    both_ways(
        ("ann", |host: &Host| host.post()),
        |host, post| {
            let first = host.keep("ann", revise(post, post));
            let second = host.keep("ann", revise(post, first.written.id));
            vec![
                first,
                second,
                host.keep("bob", react(post, true)),
                host.keep("mod", pin(post, None)),
                host.keep("mod", Action::Hide { post, on: true }),
            ]
        },
        |host, lost, since, mut others| {
            assert!(!host.take_back(lost));
            take_all_back(host, &mut others);
            let mark = host.mark(since.written.id);
            assert_eq!(mark.revision.unwrap().id, others[1].written.id);
            assert_eq!((mark.reactions.len(), mark.hidden), (1, Some(host.head())));
            assert_eq!(host.pinned(), [since.written.id]);
        },
    );
}

#[test]
fn a_revision_follows_one_that_has_returned_beside_its_copy() {
    let mut host = Host::new();
    let post = host.post();
    let post = host.keep("ann", post).written.id;
    host.back_up();
    let mut lost = host.keep("ann", revise(post, post));
    let mut next = host.keep("ann", revise(post, lost.written.id));
    host.restore();
    let mut since = unproved(copy(&host, "ann", &lost.written));
    assert!(host.take_back(&mut since) && !host.take_back(&mut lost));
    assert!(host.take_back(&mut next));
    assert_eq!(host.mark(post).revision.unwrap().history.len(), 2);
}

#[test]
fn a_retraction_that_is_back_before_its_post_takes_the_twin() {
    both_ways(
        ("ann", |host: &Host| host.post()),
        |host, post| vec![host.keep("ann", Action::Retract { post })],
        |host, lost, since, mut retraction| {
            take_all_back(host, &mut retraction);
            host.take_back(lost);
            assert_eq!(host.mark(since.written.id).retracted, Some(host.head()));
        },
    );
}

#[test]
fn so_does_one_that_was_rejected_since_a_carrier_had_brought_the_post_with_no_proof() {
    both_ways(
        ("ann", |host: &Host| host.post()),
        |_, _| Vec::new(),
        |host, lost, since, _| {
            let post = lost.written.id;
            assert!(matches!(host.replay(lost), Answer::Rejected(_)));
            let answer = host.attempt("ann", Action::Retract { post });
            assert_eq!(answer, rejected(Reason::DependencyRejected, None));
            assert_eq!(host.mark(since.written.id).retracted, None);
            host.take_back(lost);
            assert_eq!(host.mark(since.written.id).retracted, Some(host.head()));
        },
    );
}

#[test]
fn after_two_losses_a_retracted_post_is_shown_in_no_order_of_return() {
    let orders = [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ];
    for order in orders {
        both_ways(
            ("ann", |host: &Host| host.post()),
            |host, post| vec![host.keep("ann", Action::Retract { post })],
            |host, lost, since, retraction| {
                host.restore();
                let mut all = [lost.clone(), since.clone(), retraction[0].clone()];
                for place in order {
                    host.take_back(&mut all[place]);
                }
                let entries = host.ledger.entries.iter();
                let posts = entries.filter(|it| matches!(it.effect, Effect::Post(_)));
                for post in Vec::from_iter(posts.map(|it| it.id)) {
                    assert!(host.mark(post).retracted.is_some(), "{order:?}");
                }
            },
        );
    }
}

#[test]
fn nobody_gets_anothers_channel_by_claiming_to_send_it_again() {
    for claim_is_lost in [false, true] {
        let mut host = Host::new();
        let action = news(&host);
        let first = host.draft("owner", action);
        let mut all = [unproved(copy(&host, "mod", &first.written)), first];
        all.rotate_left(usize::from(!claim_is_lost));
        assert!(host.take_back(&mut all[0]));
        host.restore();
        all.reverse();
        take_all_back(&mut host, &mut all);
        assert_eq!(host.core().channels.len(), 3);
    }
}

/// A copy of `first` by `name` that does something else.
fn crafted(host: &Host, name: &str, first: EditId, action: Action) -> Kept {
    let edit = Edit {
        created_us: host.now_ms * 1000,
        nonce: Nonce::of_copies(first),
        after: Some(first),
        action,
    };
    let (device, group) = (device(name), host.group);
    let draft = device.draft(group, &edit).unwrap();
    let run = device.seal(group, [&draft].into_iter());
    unproved(Written { id: draft.id, run })
}

#[test]
fn nobody_gets_anothers_post_retracted_or_revised_by_claiming_to_send_it_again() {
    for order in [[0, 1, 2, 3], [1, 2, 3, 0], [3, 1, 0, 2], [0, 3, 1, 2]] {
        let mut host = Host::new();
        let action = host.post();
        let victim = host.draft("ann", action.clone());
        let mut claim = crafted(&host, "bob", victim.written.id, action);
        assert!(host.take_back(&mut claim));
        let post = claim.written.id;
        let revision = host.keep("bob", revise(post, post));
        let retraction = host.keep("bob", Action::Retract { post });
        host.restore();
        let post = victim.written.id;
        let mut all = [victim, claim, revision, retraction];
        for place in order {
            host.submit(&mut all[place]);
        }
        let mark = host.mark(post);
        assert!(mark.retracted.is_none() && mark.revision.is_none());
    }
}

#[test]
fn a_copy_of_another_kind_takes_no_name() {
    let mut host = Host::new();
    let action = host.post();
    let mut lost = host.keep("owner", action);
    let post = lost.written.id;
    let mut hiding = host.keep("mod", Action::Hide { post, on: true });
    host.restore();
    let mut channel = crafted(&host, "owner", post, news(&host));
    for kept in [&mut channel, &mut lost, &mut hiding] {
        assert!(host.take_back(kept));
    }
    assert_eq!(host.mark(post).hidden, Some(host.head()));
}

#[test]
fn a_hiding_follows_a_post_to_a_twin_with_another_text_in_another_channel() {
    let mut host = Host::new();
    let elsewhere = news(&host);
    let elsewhere = host.keep("owner", elsewhere).written.id;
    host.back_up();
    let action = host.post();
    let mut lost = host.keep("ann", action);
    let post = lost.written.id;
    let mut hiding = host.keep("mod", Action::Hide { post, on: true });
    host.restore();
    let mut twin = crafted(&host, "ann", post, post_in(elsewhere));
    assert!(host.take_back(&mut twin) && !host.take_back(&mut lost));
    assert!(host.take_back(&mut hiding));
    assert_eq!(host.mark(twin.written.id).hidden, Some(host.head()));
}

#[test]
fn under_version_6_a_seal_knows_a_revoked_invite_by_both_names() {
    let mut host = Host::under(6);
    let mut lost = invite(&mut host, 5, 3_600_000);
    let invite = lost.written.id;
    let revocation = host.keep("mod", Action::RevokeInvite { invite });
    host.restore();
    let mut twin = unproved(copy(&host, "owner", &lost.written));
    assert!(host.take_back(&mut twin));
    host.audit();
    host.back_up();
    host.restore_sealed();
    assert!(!host.take_back(&mut lost));
    host.claim("mod", &revocation, Closes::Invite { invite });
    host.report_moderators();
    for name in [&lost, &twin] {
        let join = join_by(&host, name, "zed");
        assert!(is_sealed(host.attempt("zed", join)));
    }
    let invite = twin.written.id;
    host.keep("owner", Action::RevokeInvite { invite });
    assert!(host.seal().is_none(), "it waits for what is so already");
}

#[test]
fn a_seal_waits_for_the_holders_of_a_role_that_was_given_power_by_its_other_name() {
    let mut host = Host::new();
    let spec = role("helpers", 5, &[Permission::Pin]);
    let mut lost = host.keep("owner", Action::CreateRole { spec });
    let change = Action::ChangeRole {
        role: lost.written.id,
        replaces: lost.written.id,
        spec: role("helpers", 5, &[Permission::Ban]),
    };
    let mut change = host.keep("owner", change);
    host.restore();
    let mut twin = unproved(copy(&host, "owner", &lost.written));
    assert!(host.take_back(&mut twin));
    let (role, member, on) = (twin.written.id, did("ann"), true);
    host.keep("owner", Action::AssignRole { role, member, on });
    host.audit();
    host.back_up();
    host.restore_sealed();
    assert!(!host.take_back(&mut lost));
    assert!(!host.awaited().contains(&member));
    host.take_back(&mut change);
    assert!(host.awaited().contains(&member));
}
