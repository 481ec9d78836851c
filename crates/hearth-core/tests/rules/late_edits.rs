//! An edit that was fine when it was written arrives after the group has moved on.

use hearth_core::{Action, Answer, Reason};

use crate::stage::*;

#[test]
fn a_post_by_someone_since_banned_timed_out_or_gone_names_that_entry() {
    for (name, action, reason) in [
        (
            "mod",
            Action::Ban {
                member: did("ann"),
                on: true,
            },
            Reason::Banned,
        ),
        (
            "mod",
            Action::Timeout {
                member: did("ann"),
                until: 5000,
                lasts: None,
                saw: None,
            },
            Reason::TimedOut,
        ),
        (
            "mod",
            Action::Remove { member: did("ann") },
            Reason::NotMember,
        ),
        ("ann", Action::Leave {}, Reason::NotMember),
    ] {
        let mut s = Stage::new();
        let backdated = s.write_at("ann", 0, None, s.post());
        s.save(name, action);
        assert_eq!(s.send(&backdated), rejected(reason, s.head()));
    }
}

#[test]
fn a_post_survives_a_rename_but_not_a_closing() {
    let mut s = Stage::new();
    s.save(
        "mod",
        Action::RenameChannel {
            channel: s.general,
            replaces: s.general,
            name: "lobby".into(),
        },
    );
    s.save("ann", s.post());
    s.save("mod", Action::CloseChannel { channel: s.general });
    s.reject("ann", s.post(), Reason::ChannelClosed, s.head());
}

#[test]
fn a_reply_to_a_retracted_post_is_saved_under_it() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    s.save("ann", Action::Retract { post });
    s.save("bob", s.reply(Some(post)));
    let mark = s.mark(post);
    assert_eq!((mark.replies, mark.retracted), (1, Some(s.head() - 1)));
}

#[test]
fn a_revision_reaction_or_pin_fails_on_a_retracted_or_hidden_post() {
    for reason in [Reason::Retracted, Reason::Hidden] {
        let mut s = Stage::new();
        let post = s.save("ann", s.post());
        match reason {
            Reason::Retracted => s.save("ann", Action::Retract { post }),
            _ => s.save("mod", Action::Hide { post, on: true }),
        };
        s.reject("ann", revise(post, post), reason, s.head());
        s.reject("bob", react(post, true), reason, s.head());
        s.reject("mod", pin(post, None), reason, s.head());
    }
}

#[test]
fn the_second_revision_of_a_version_conflicts_with_the_first() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    let first = s.save("ann", revise(post, post));
    let first_seq = s.head();
    s.save("ann", revise(post, first));
    s.reject(
        "ann/laptop",
        revise(post, post),
        Reason::Conflict,
        first_seq,
    );
    s.reject(
        "ann/laptop",
        revise(post, first),
        Reason::Conflict,
        first_seq + 1,
    );
}

#[test]
fn an_edit_whose_target_was_rejected_is_rejected() {
    let mut s = Stage::new();
    let post = s.write("eve", s.post());
    assert_eq!(s.send(&post), rejected(Reason::NotMember, None));
    s.save("eve", JOIN);
    for action in [
        revise(post.id, post.id),
        react(post.id, true),
        s.reply(Some(post.id)),
        Action::Retract { post: post.id },
    ] {
        s.reject("eve", action, Reason::DependencyRejected, None);
    }
}

#[test]
fn moderation_by_someone_since_demoted_is_not_permitted() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    s.save(
        "owner",
        Action::AssignRole {
            role: s.moderators,
            member: did("mod"),
            on: false,
        },
    );
    for action in [
        Action::Hide { post, on: true },
        Action::Ban {
            member: did("ann"),
            on: true,
        },
        pin(post, None),
    ] {
        s.reject("mod", action, Reason::NotPermitted, s.head());
    }
}

#[test]
fn a_pin_below_an_unpinned_post_takes_its_place() {
    let mut s = Stage::new();
    let [a, b, c, late] = [(); 4].map(|()| s.save("ann", s.post()));
    for (post, below) in [(a, None), (b, Some(a)), (c, Some(b))] {
        s.save("mod", pin(post, below));
    }
    s.save("owner", unpin(b));
    s.save("mod", pin(late, Some(b)));
    assert_eq!(s.pinned(), [a, late, c]);
}

#[test]
fn an_unpinned_post_cannot_be_moved() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    s.save("mod", pin(post, None));
    s.save("owner", unpin(post));
    s.reject(
        "mod",
        Action::MovePin {
            list: "best".into(),
            post,
            below: None,
        },
        Reason::NotPinned,
        s.head(),
    );
}

#[test]
fn an_owner_can_retract_when_banned_gone_silenced_or_in_a_closed_channel() {
    for case in 0..4 {
        let mut s = Stage::new();
        let post = s.save("ann", s.post());
        match case {
            0 => s.save(
                "mod",
                Action::Ban {
                    member: did("ann"),
                    on: true,
                },
            ),
            1 => s.save("ann", Action::Leave {}),
            2 => s.save(
                "mod",
                Action::Timeout {
                    member: did("ann"),
                    until: 5000,
                    lasts: None,
                    saw: None,
                },
            ),
            _ => s.save("mod", Action::CloseChannel { channel: s.general }),
        };
        s.save("ann", Action::Retract { post });
        assert_eq!(s.mark(post).retracted, Some(s.head()));
    }
}

#[test]
fn only_the_owner_retracts_and_only_once() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    for other in ["owner", "bob", "stranger"] {
        s.reject(other, Action::Retract { post }, Reason::NotOwner, None);
    }
    s.save("ann/laptop", Action::Retract { post });
    s.reject(
        "ann",
        Action::Retract { post },
        Reason::AlreadyRetracted,
        s.head(),
    );
    s.reject(
        "mod",
        Action::Hide { post, on: false },
        Reason::Retracted,
        s.head(),
    );
}

#[test]
fn a_retraction_that_overtakes_its_post_bars_it() {
    let mut s = Stage::new();
    let post = s.write("ann", s.post());
    s.save("ann", Action::Retract { post: post.id });
    assert_eq!(s.send(&post), rejected(Reason::Retracted, s.head()));
    s.reject(
        "ann",
        Action::Retract { post: post.id },
        Reason::AlreadyRetracted,
        s.head(),
    );
}

#[test]
fn a_retracted_post_keeps_its_turn_unless_it_is_abandoned_or_the_rules_are_old() {
    for (rules, is_abandoned, waits) in [(3, false, true), (3, true, false), (2, false, false)] {
        let mut s = Stage::under(rules);
        let first = s.write("ann", s.post());
        let post = s.write_at("ann", 1000, Some(first.id), s.post());
        s.save("ann", Action::Retract { post: post.id });
        let verdict = rejected(Reason::Retracted, s.head());
        if is_abandoned {
            s.save("ann", Action::Abandon { edit: post.id });
        }
        assert_eq!(s.send(&post) != verdict, waits);
        s.admit(&first);
        assert_eq!(s.send(&post), verdict);
    }
}

#[test]
fn an_early_retraction_bars_nobody_elses_post() {
    let mut s = Stage::new();
    let post = s.write("ann", s.post());
    s.save("bob", Action::Retract { post: post.id });
    s.admit(&post);
    assert_eq!(s.mark(post.id).retracted, None);
}

#[test]
fn a_strangers_early_retraction_is_rejected_but_still_bars_their_post() {
    let mut s = Stage::new();
    let post = s.write("eve", s.post());
    s.reject(
        "eve",
        Action::Retract { post: post.id },
        Reason::NothingToRetract,
        None,
    );
    s.save("eve", JOIN);
    assert_eq!(s.send(&post), rejected(Reason::Retracted, None));
}

#[test]
fn a_revoked_device_cannot_retract_but_another_can() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    s.save(
        "mod",
        Action::Ban {
            member: did("ann"),
            on: true,
        },
    );
    s.save(
        "ann/root",
        Action::RevokeKey {
            key: device("ann").key.public(),
            sig: None,
        },
    );
    s.reject(
        "ann",
        Action::Retract { post },
        Reason::KeyRevoked,
        s.head(),
    );
    assert_eq!(
        s.ask("ann/laptop", Action::Retract { post }),
        Answer::Saved(s.head())
    );
}
