//! A view that somebody is looking at hides a retracted text within 30 seconds, whatever holds its frames up.

use hearth_client::{Event, Following, Reload};
use hearth_core::wire::{Call, ClientMessage, PostStatus, Reply, ServerMessage};
use hearth_core::{Action, Content, EditId, PageKey};

use crate::host::Host;
use crate::world::{Health, World};

/// The client shows the text of the newest post.
fn watching() -> (World, EditId) {
    let following = Following {
        newest: vec![0],
        ..Following::default()
    };
    let mut world = World::following(Host::new(), following);
    let post = world.host.post("ann", 0, "regretted");
    world.sync();
    assert_eq!(shown(&mut world), PostStatus::Available);
    world.sent.clear();
    (world, post)
}

fn shown(world: &mut World) -> PostStatus {
    world.read(0, None, 1)[0].status
}

fn jumps(world: &World) -> usize {
    world.count(|it| matches!(it, Event::Reset { why, .. } if *why == Reload::Behind))
}

fn calls(world: &World) -> Vec<&Call> {
    let calls = world.sent.iter().filter_map(|it| match it {
        ClientMessage::Call(request) => Some(&request.call),
        _ => None,
    });
    calls.collect()
}

#[test]
fn a_view_whose_frames_are_late_jumps_to_the_retraction_in_time_and_no_sooner() {
    let (mut world, post) = watching();
    world.meddler = Box::new(|it| !matches!(it, ServerMessage::Frame(_)));
    world.host.write("ann", Action::Retract { post });
    world.run(16_000);
    assert!(calls(&world).is_empty());
    world.run(5_000);
    assert_eq!((jumps(&world), world.status().fresh), (1, true));
    assert!(matches!(calls(&world)[..], [Call::GetView(it)] if it.is_jump()));
    assert_eq!(shown(&mut world), PostStatus::Retracted);
}

#[test]
fn a_jump_does_not_wait_for_pages_that_were_asked_for_before() {
    let (mut world, post) = watching();
    let mut is_first = true;
    world.meddler = Box::new(move |it| match it {
        ServerMessage::Reply(_) => !std::mem::take(&mut is_first),
        _ => !matches!(it, ServerMessage::Frame(_)),
    });
    world.host.write("ann", Action::Retract { post });
    world.run(16_000);
    world.client.load(world.host.group, &[PageKey::Names(0)]);
    world.run(5_000);
    assert_eq!(jumps(&world), 1);
}

#[test]
fn a_view_does_not_jump_past_frames_that_follow_a_long_silence() {
    let (mut world, post) = watching();
    world.health = [Health::Frozen; 3];
    world.host.write("ann", Action::Retract { post });
    world.run(22_000);
    world.health = [Health::Up; 3];
    world.sync();
    assert!(jumps(&world) == 0 && calls(&world).is_empty());
}

#[test]
fn a_watched_view_that_can_neither_follow_nor_jump_shows_no_text_until_it_is_fresh() {
    let (mut world, _) = watching();
    world.meddler = Box::new(|it| match it {
        ServerMessage::Reply(it) => !matches!(it.reply, Reply::GetView(_)),
        _ => !matches!(it, ServerMessage::Frame(_)),
    });
    world.host.post("ann", 0, "unseen");
    world.run(22_000);
    assert_eq!(shown(&mut world), PostStatus::Available);
    world.run(5_000);
    assert_eq!(shown(&mut world), PostStatus::Unavailable);
    let uri = world.read(0, None, 1)[0].uri;
    let content = Content::of(b"regretted");
    world.client.seek(world.host.group, 0, &[(uri, content)]);
    world.run(1_000);
    assert!(!(calls(&world).iter()).any(|it| matches!(it, Call::GetBodies(_))));
    world.meddler = Box::new(|_| true);
    world.until(|it| it.status().fresh);
    assert!(world.read(0, None, 2).iter().all(|it| it.body.is_some()));
}

#[test]
fn a_watched_view_keeps_its_texts_in_an_outage() {
    for health in [Health::CutOff, Health::OutOfReach, Health::Dead] {
        let (mut world, _) = watching();
        world.health = [health; 3];
        world.run(600_000);
        assert_eq!(shown(&mut world), PostStatus::Available, "{health:?}");
    }
}
