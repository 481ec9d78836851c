//! The limit on a post's reactions is checked exactly, though a ban hides some.

use hearth_core::{Content, Reason, Rejection, limits};

use super::*;
use crate::check::Property;

#[test]
fn a_hiding_ban_makes_room_only_for_what_it_hides() {
    let (alice, bob) = (member(1), member(2));
    let mut world = World::new(&alice);
    let name = "general".into();
    let channel = world.write(&alice, Action::CreateChannel { name });
    world.write(&bob, Action::Join { invitation: None });
    let (content, parent) = (Content::of(b"hello"), None);
    let post = world.write(
        &alice,
        Action::Post {
            channel,
            content,
            parent,
        },
    );
    let react = |number: usize| Action::React {
        post,
        emoji: format!("e{number}"),
        on: true,
    };
    world.write(&bob, react(0));
    for number in 1..limits::EMOJIS {
        world.write(&alice, react(number));
    }
    world.write(&alice, Action::BanAndHide { member: bob.author });
    let head = world.ledger.head();
    let fits = world.write(&alice, react(100));
    // What the ban hid no longer has a place of its own.
    world.write(&alice, react(0));
    world.write(&alice, react(101));
    assert_eq!(world.ledger.head(), head + 1);
    let report = world.check(&world.logs(), &Conditions::default());
    assert!(report.broken.is_empty(), "{report}");

    world.ledger.entries.pop();
    world.records.truncate(world.records.len() - 5);
    let (reason, cause) = (Reason::LimitReached, None);
    let refusal = Verdict::Rejected(Rejection { reason, cause });
    (world.records).push(Record::answered(world.group, fits, refusal, world.now_us));
    let report = world.check(&world.logs(), &Conditions::default());
    assert!(
        report.broken.keys().eq([&Property::TrueReasons]),
        "{report}"
    );
}
