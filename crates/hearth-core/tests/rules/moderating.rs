//! Read-only and slow channels, the door, hiding bans, names and the audit log.

use hearth_core::page::Wrapper;
use hearth_core::wire::{PostStatus, PostView};
use hearth_core::*;

use crate::stage::*;

const ASK: Action = Action::RequestJoin {};

fn limit(channel: EditId, read_only: Option<bool>, slow: Option<u16>) -> Action {
    Action::LimitChannel {
        channel,
        read_only,
        slow,
        saw: None,
    }
}

fn door(approval: Option<bool>, joins_per_minute: Option<u16>) -> Action {
    Action::SetDoor {
        approval,
        joins_per_minute,
        saw: None,
    }
}

fn approve(name: &str, on: bool) -> Action {
    Action::Approve {
        member: did(name),
        on,
    }
}

fn ban_and_hide(name: &str) -> Action {
    Action::BanAndHide { member: did(name) }
}

fn name(text: &str) -> Action {
    Action::SetName { name: text.into() }
}

#[track_caller]
fn delay_ms(answer: Answer, why: Wait) -> u64 {
    match answer {
        Answer::Retry(retry) if retry.why == why => retry.delay_ms.into(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_announcers_post_in_a_read_only_channel_even_after_it_is_renamed() {
    let mut stage = Stage::new();
    let (general, early) = (stage.general, stage.save("ann", stage.post()));
    stage.reject(
        "ann",
        limit(general, Some(true), None),
        Reason::NotPermitted,
        None,
    );
    stage.save("mod", limit(general, Some(true), None));
    let cause = stage.head();
    stage.reject(
        "mod",
        limit(general, Some(true), None),
        Reason::NoChange,
        None,
    );
    stage.save(
        "mod",
        Action::RenameChannel {
            channel: general,
            replaces: general,
            name: "news".into(),
        },
    );

    stage.reject("ann", stage.post(), Reason::ReadOnly, cause);
    let news = stage.save("mod", stage.post());
    stage.save("ann", react(news, true));
    stage.save("ann", Action::Retract { post: early });
    stage.save("mod", limit(general, Some(false), None));
    stage.save("ann", stage.post());
}

#[test]
fn slow_mode_lets_a_backlog_in_one_turn_at_a_time() {
    let mut stage = Stage::new();
    let other = stage.save(
        "mod",
        Action::CreateChannel {
            name: "other".into(),
        },
    );
    for channel in [stage.general, other] {
        stage.save("mod", limit(channel, None, Some(30)));
    }
    let backlog = [(); 3].map(|()| stage.write("ann", stage.post()));
    stage.admit(&backlog[0]);
    for post in &backlog[1..] {
        stage.now_ms += 29_999;
        assert_eq!(delay_ms(stage.send(post), Wait::SlowMode), 1);
        stage.now_ms += 1;
        stage.admit(post);
    }

    // A turn is one member's in one channel, on whichever device.
    assert_eq!(
        delay_ms(stage.ask("ann/laptop", stage.post()), Wait::SlowMode),
        30_000
    );
    stage.save(
        "ann",
        Action::Post {
            channel: other,
            content: Content::of(b"elsewhere"),
            parent: None,
        },
    );
    for name in ["bob", "mod", "mod"] {
        stage.save(name, stage.post());
    }
    let (retracted, waiting) = (
        stage.write("ann", stage.post()),
        stage.write("ann", stage.post()),
    );
    delay_ms(stage.send(&waiting), Wait::SlowMode);
    stage.save("ann", Action::Retract { post: retracted.id });
    assert_eq!(
        stage.send(&retracted),
        rejected(Reason::Retracted, stage.head())
    );
    stage.save("mod", limit(stage.general, None, Some(0)));
    stage.admit(&waiting);
}

#[test]
fn with_approval_a_newcomer_waits_outside_until_a_moderator_answers() {
    let mut stage = Stage::new();
    stage.reject("cy", ASK, Reason::NotPermitted, None);
    stage.reject("ann", door(Some(true), None), Reason::NotPermitted, None);
    stage.save("mod", door(Some(true), None));
    stage.reject("cy", JOIN, Reason::ApprovalRequired, None);
    for name in ["dee", "eve", "cy"] {
        stage.save(name, ASK);
    }
    let asked = stage.head();
    let waiting =
        |stage: &Stage| Vec::from_iter(stage.core().door.requests.iter().map(|it| it.did));
    assert_eq!(
        (waiting(&stage), stage.core().active),
        (["dee", "eve", "cy"].map(did).into(), 4)
    );
    stage.reject("cy", ASK, Reason::NoChange, asked);
    stage.reject("cy", stage.post(), Reason::AwaitingApproval, asked);
    let Ok(reads) = rules::is_member(&mut stage.ledger, &did("cy"), device("cy").key.public());
    assert!(!reads);

    stage.reject("ann", approve("cy", true), Reason::NotPermitted, None);
    stage.reject("mod", approve("fay", true), Reason::NoSuchMember, None);
    stage.save("mod", approve("cy", true));
    stage.save("mod", approve("dee", false));
    stage.reject(
        "mod",
        approve("dee", true),
        Reason::NoSuchMember,
        stage.head(),
    );
    stage.save("eve", Action::Leave {});
    stage.save("cy", stage.post());
    assert_eq!((waiting(&stage), stage.core().active), (Vec::new(), 5));

    let invite = stage.save(
        "mod",
        Action::CreateInvite {
            key: key("invite").public(),
            uses: 1,
            expires: 9000,
            lasts: None,
        },
    );
    let invitation = Invitation::new(invite, &key("invite"), stage.group.unwrap(), &did("fay"));
    stage.save(
        "fay",
        Action::Join {
            invitation: Some(invitation.into()),
        },
    );
    assert!(stage.core().invites.is_empty());
}

#[test]
fn no_minute_has_more_joins_than_the_limit_and_the_rest_wait() {
    let mut stage = Stage::new();
    stage.save("mod", door(None, Some(3)));
    let mut crowd: Vec<_> = (0..10)
        .map(|number| stage.write(&format!("new {number}"), JOIN))
        .collect();
    let mut times_ms = Vec::new();
    while let Some(join) = crowd.last() {
        match stage.send(join) {
            Answer::Saved(_) => {
                times_ms.push(stage.now_ms);
                crowd.pop();
                stage.now_ms += 7000;
            }
            answer => stage.now_ms += delay_ms(answer, Wait::JoinLimit),
        }
    }
    for four in times_ms.windows(4) {
        assert!(
            (60_000..62_000).contains(&(four[3] - four[0])),
            "{times_ms:?}"
        );
    }
    assert!(stage.core().door.recent.len() <= 3);
}

#[test]
fn one_entry_hides_all_of_a_members_posts_and_touches_no_page_of_posts() {
    let mut stage = Stage::new();
    let posts: Vec<_> = (0..200)
        .map(|n| stage.save(["ann", "bob"][n % 2], stage.post()))
        .collect();
    let statuses = |stage: &Stage| {
        let status = |index| {
            let at = PostAt { channel: 0, index };
            let wrapper: &Wrapper = stage.ledger.pages[&PageKey::timeline(at)]
                .wrapper(at)
                .unwrap();
            let mark = stage
                .ledger
                .pages
                .get(&PageKey::marks(at))
                .and_then(|page| page.mark(at));
            let status = PostView::new(at, wrapper, mark, stage.core(), |_| None).status;
            assert_eq!(
                wrapper.showable(mark, stage.core()).is_some(),
                status == PostStatus::Unavailable
            );
            status
        };
        [0, 1, 2, 4, 198].map(status)
    };
    let of_posts = |stage: &Stage| {
        let mut pages = stage.ledger.pages.clone();
        pages.retain(|key, _| key.channel().is_some());
        pages
    };
    use PostStatus::{Hidden, Retracted, Unavailable as Shown};
    stage.save(
        "mod",
        Action::Hide {
            post: posts[4],
            on: true,
        },
    );
    stage.reject("bob", ban_and_hide("ann"), Reason::NotPermitted, None);
    stage.reject("mod", ban_and_hide("owner"), Reason::NotPermitted, None);
    stage.save(
        "mod",
        Action::Ban {
            member: did("ann"),
            on: true,
        },
    );

    let before = of_posts(&stage);
    stage.save("mod", ban_and_hide("ann"));
    let ban = stage.head();
    assert_eq!(of_posts(&stage), before);
    assert_eq!(statuses(&stage), [Hidden, Shown, Hidden, Hidden, Hidden]);
    stage.reject("mod", ban_and_hide("ann"), Reason::NoChange, ban);
    stage.reject("bob", react(posts[0], true), Reason::Hidden, ban);
    stage.reject("mod", pin(posts[0], None), Reason::Hidden, ban);
    stage.save("bob", react(posts[1], true));

    stage.save("ann", Action::Retract { post: posts[2] });
    stage.save(
        "mod",
        Action::Ban {
            member: did("ann"),
            on: false,
        },
    );
    assert_eq!(statuses(&stage), [Shown, Shown, Retracted, Hidden, Shown]);
}

#[test]
fn a_name_is_found_by_did_and_can_be_changed_and_cleared() {
    let mut stage = Stage::new();
    let named = |stage: &Stage| {
        stage.ledger.pages[&PageKey::names(&did("ann"))]
            .name(&did("ann"))
            .map(String::from)
    };
    stage.reject("cy", name("Cy"), Reason::NotMember, None);
    stage.reject("ann", name(""), Reason::NoChange, None);
    for text in ["Ann", "Annie"] {
        stage.save("ann", name(text));
        assert_eq!(named(&stage).as_deref(), Some(text));
    }
    stage.save("ann", name(""));
    assert_eq!(named(&stage), None);
}

#[test]
fn the_audit_pages_hold_the_acts_of_moderation_and_nothing_else() {
    let mut stage = Stage::new();
    let mut acts = vec![2, 3, 7];
    let post = stage.save("ann", stage.post());
    for _ in 0..600 {
        stage.save("bob", stage.post());
    }
    stage.save("bob", Action::Leave {});
    for action in [
        Action::Hide { post, on: true },
        Action::Remove { member: did("ann") },
    ] {
        stage.save("mod", action);
        acts.push(stage.head());
    }
    assert_eq!(
        stage.ledger.pages[&PageKey::AuditIndex(0)],
        Page::AuditIndex(vec![0, 2])
    );
    let logged = [0, 2].map(PageKey::Audit).into_iter().flat_map(|key| {
        assert_eq!(PageKey::from_path(key.path()), Ok(key));
        match Page::decode(key, &stage.ledger.pages[&key].encode()).unwrap() {
            Page::Audit(entries) => entries,
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(Vec::from_iter(logged.map(|entry| entry.seq)), acts);
}
