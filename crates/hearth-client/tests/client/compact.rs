//! What only compact frames can get wrong. The other tests of views use them too.

use hearth_client::{Event, Following};
use hearth_core::GroupId;
use hearth_core::wire::ClientMessage;

use crate::host::Host;
use crate::world::World;

#[test]
fn frames_of_an_earlier_follow_are_no_fault_though_their_authors_are_forgotten() {
    let mut world = World::following(Host::new(), Following::default());
    world.host.chatter(3);
    world.sync();
    world.delay_ms = 50;
    world.host.chatter(3);
    world.run(10);
    let group = world.host.group;
    let saved = world.client.unfollow(group).unwrap();
    let following = Following {
        start: hearth_client::Start::Saved(saved.into()),
        ..Following::default()
    };
    let before = world.compact_frames;
    world.client.follow(group, following);
    world.sync();
    assert_eq!(world.compact_frames - before, 2);
    assert_eq!(world.status().seq, world.host.head());
    assert_eq!(world.count(|it| matches!(it, Event::Fault { .. })), 0);
}

#[test]
fn of_two_groups_with_one_tag_only_the_first_is_asked_for_in_compact_frames() {
    let mut world = World::online();
    let groups = [1, 0, 2].map(|last| {
        let mut group = GroupId([7; 20]);
        group.0[3 + usize::from(last < 2)] = last;
        group
    });
    for group in groups {
        let following = Following {
            light: true,
            start: hearth_client::Start::After(world.host.head()),
            ..Following::default()
        };
        world.client.follow(group, following);
    }
    world.run(1);
    let asked = world.sent.iter().filter_map(|message| match message {
        ClientMessage::Follow(follow) => Some(follow.compact),
        _ => None,
    });
    assert_eq!(Vec::from_iter(asked), [true, false, true]);
}

#[test]
fn of_frames_that_arrive_together_a_view_takes_only_those_before_a_false_signature() {
    for forged in [None, Some(0), Some(2), Some(3)] {
        let mut world = World::following(Host::new(), Following::default());
        world.sync();
        let start = world.host.head();
        world.held_back = Some(Vec::new());
        for _ in 0..4 {
            world.host.post("bob", 0, "one frame");
            world.run(5);
        }
        let (sockets, mut messages): (Vec<_>, Vec<_>) =
            world.held_back.take().into_iter().flatten().unzip();
        let mut frames = Vec::from_iter(messages.iter_mut().filter(|it| it[0] == 1));
        assert_eq!(frames.len(), 4);
        // The signature follows a mark and a tag, and its second half is a number.
        forged.into_iter().for_each(|it| frames[it][5 + 32] ^= 1);
        (world.client).receive_all(sockets[0], messages.iter().map(|it| &it[..]));
        assert_eq!(world.status().seq - start, forged.unwrap_or(4) as u64);
        world.run(1);
        let faults = world.count(|it| matches!(it, Event::Fault { .. }));
        assert_eq!(faults, usize::from(forged.is_some()));
    }
}
