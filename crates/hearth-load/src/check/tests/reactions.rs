//! The limit on a post's reactions is checked exactly, though a ban hides some.

use hearth_core::page::Reaction;
use hearth_core::{Content, Reason, Rejection, limits};

use super::*;
use crate::check::Property;

/// A group with one post, and a maker of different reactions to that.
fn with_a_post(owner: &Device) -> (World, impl Fn(usize) -> Action + use<>) {
    let mut world = World::new(owner);
    let name = "general".into();
    let channel = world.write(owner, Action::CreateChannel { name });
    let (content, parent) = (Content::of(b"hello"), None);
    let post = world.write(
        owner,
        Action::Post {
            channel,
            content,
            parent,
        },
    );
    let react = move |number| Action::React {
        post,
        emoji: format!("e{number}"),
        on: true,
    };
    (world, react)
}

/// Checks that the history passes, and that it fails if its last entry, `fits`, is refused instead.
/// `refused` edits came after that one.
#[track_caller]
fn check_that_it_had_to_fit(mut world: World, fits: EditId, refused: usize) {
    let report = world.check(&world.logs(), &Conditions::default());
    assert!(report.broken.is_empty(), "{report}");

    world.ledger.entries.pop();
    (world.records).truncate(world.records.len() - 1 - 2 * refused);
    let (reason, cause) = (Reason::LimitReached, None);
    let refusal = Verdict::Rejected(Rejection { reason, cause });
    (world.records).push(Record::answered(world.group, fits, refusal, world.now_us));
    let report = world.check(&world.logs(), &Conditions::default());
    assert!(
        report.broken.keys().eq([&Property::TrueReasons]),
        "{report}"
    );
}

#[test]
fn a_hiding_ban_makes_room_only_for_what_it_hides() {
    let (alice, bob) = (member(1), member(2));
    let (mut world, react) = with_a_post(&alice);
    world.write(&bob, Action::Join { invitation: None });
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
    check_that_it_had_to_fit(world, fits, 2);
}

#[test]
fn a_reaction_that_lists_no_shown_giver_takes_room_only_by_its_count() {
    let alice = member(1);
    let (mut world, react) = with_a_post(&alice);
    let givers = Vec::from_iter((2..).take(Reaction::LISTED + 1).map(member));
    for giver in &givers {
        world.write(giver, Action::Join { invitation: None });
        world.write(giver, react(0));
    }
    for number in 1..limits::EMOJIS {
        world.write(&alice, react(number));
    }
    for giver in &givers[..Reaction::LISTED] {
        let member = giver.author;
        world.write(&alice, Action::BanAndHide { member });
    }
    let head = world.ledger.head();
    world.write(&alice, react(100));
    assert_eq!(world.ledger.head(), head);

    // One more hidden member could be its unlisted giver, for all that the post says.
    let other = member(200);
    world.write(&other, Action::Join { invitation: None });
    let member = other.author;
    world.write(&alice, Action::BanAndHide { member });
    let fits = world.write(&alice, react(100));
    world.write(&alice, react(101));
    assert_eq!(world.ledger.head(), head + 3);
    check_that_it_had_to_fit(world, fits, 1);
}
