//! Texts behind a change to private that fails.

use hearth_client::*;
use hearth_core::*;

use super::{MISSING, alone, store};
use crate::host::device;
use crate::world::World;

fn private(world: &World) -> Action {
    let profile = Profile {
        name: "Makers".into(),
        ..Profile::default()
    };
    let replaces = world.host.ledger.entries[0].id;
    Action::SetProfile {
        replaces,
        profile,
        saw: None,
        shuts: false,
    }
}

/// Ann, who has no right to, makes the group private and posts.
fn close_and_post(world: &mut World) -> [Queued; 2] {
    let actions = [private(world), world.writing("secret").action];
    actions.map(|it| store(world, &device("ann"), Writing::new(it, 1)))
}

fn reason(world: &World, id: EditId) -> Option<Reason> {
    match world.verdict(id).unwrap() {
        Verdict::Saved(_) => None,
        Verdict::Rejected(it) => Some(it.reason),
    }
}

fn given_up(world: &World) -> Vec<EditId> {
    let each = world.events.iter().flat_map(|event| match event {
        Event::Refused { edits, problem, .. } if problem.message == UNGUARDED => &edits[..],
        _ => &[],
    });
    each.copied().collect()
}

#[test]
fn the_host_rejects_such_a_text_for_every_carrier_and_saves_a_later_one() {
    let mut world = World::offline();
    let [_, post] = close_and_post(&mut world);
    world.client.connect();
    world.drain();
    assert_eq!(
        reason(&world, post.draft.id),
        Some(Reason::DependencyRejected)
    );
    let answers = world.host.submit(&alone(&device("ann"), &post));
    assert!(matches!(answers[..], [Answer::Rejected(_)]));
    let later = world.post("ann", "written knowing that");
    world.drain();
    world.seq_of(later);
}

#[test]
fn a_failure_that_is_heard_of_offline_leaves_the_text_to_the_host() {
    for is_private_anyway in [false, true] {
        let (mut world, ann) = (World::offline(), device("ann"));
        let (group, [closing, post]) = (world.host.group, close_and_post(&mut world));
        let verdict = world.host.submit(&alone(&ann, &closing))[0].verdict();
        (world.client).settle(group, ann.author, closing.draft.id, verdict);
        let later = world.post("ann", "written knowing that");
        let mut may_entrust = |id| world.client.may_entrust(group, ann.author, id);
        assert!(!may_entrust(post.draft.id) && may_entrust(later));
        if is_private_anyway {
            world.host.write("owner", private(&world));
        }
        world.client.connect();
        world.drain();
        assert_eq!(reason(&world, post.draft.id).is_none(), is_private_anyway);
        world.seq_of(later);
    }
}

#[test]
fn a_text_is_given_up_if_the_host_has_lost_the_failure_of_its_guard() {
    let mut world = World::offline();
    let [post, next] = ["secret", "next"].map(|it| world.post("ann", it));
    (world.client).guard(world.host.group, device("ann").author, post, &[MISSING]);
    world.client.connect();
    world.drain();
    assert_eq!(given_up(&world), [post]);
    assert!(!world.host.decided.contains(&post));
    world.seq_of(next);
}
