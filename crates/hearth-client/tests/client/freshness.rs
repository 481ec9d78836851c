use hearth_client::*;
use hearth_core::wire::*;

use crate::host::Host;
use crate::world::{Health, World};

fn fresh() -> World {
    World::following(Host::new(), Following::default())
}

#[test]
fn a_quiet_view_stays_fresh() {
    let mut world = fresh();
    world.run(60_000);
    assert_eq!(world.count(|it| matches!(it, Event::Stale { .. })), 0);
    assert_eq!(world.dials, 1);
}

#[test]
fn without_an_answer_a_view_is_stale_within_ten_seconds() {
    for health in [Health::Frozen, Health::CutOff, Health::Dead] {
        let mut world = fresh();
        world.health = [health; 3];
        let told = |world: &mut World| world.count(|it| matches!(it, Event::Stale { .. })) == 1;
        assert!(world.until(told) <= 10_000);
        assert!(!world.status().fresh);
        world.health = [Health::Up; 3];
        world.until(|world| world.status().fresh);
    }
}

#[test]
fn freshness_counts_from_when_the_probe_was_sent() {
    let mut world = fresh();
    world.delay_ms = 6000;
    let sent_ms = world.now_ms;
    world.client.sync(world.host.group);
    world.run(1);
    world.health = [Health::Frozen; 3];
    world.until(|world| !world.status().fresh);
    assert_eq!(world.count(|it| matches!(it, Event::Current { .. })), 1);
    assert_eq!(world.now_ms, sent_ms + 10_000);
}

#[test]
fn a_view_that_waits_long_for_its_turn_comes_fresh_and_is_asked_for_once() {
    let mut world = World::online();
    world.health[0] = Health::Crowded;
    let following = Following {
        frames: false,
        ..Following::default()
    };
    world.client.follow(world.host.group, following);
    world.run(41_000);
    world.health[0] = Health::Up;
    assert!(world.until(|world| world.status().fresh) < 10);
    let is_call = |it: &&ClientMessage| matches!(it, ClientMessage::Call(_));
    assert_eq!(world.sent.iter().filter(is_call).count(), 1);
    // Its freshness counts from the last renewal, a second before it came.
    world.health = [Health::Dead; 3];
    assert!((8_900..=9_000).contains(&world.until(|world| !world.status().fresh)));
}

#[test]
fn a_view_is_stale_the_moment_it_wakes() {
    let mut world = fresh();
    world.client.set_time(world.now_ms + 3_600_000);
    assert!(!world.status().fresh);
}

#[test]
fn heads_do_not_make_fresh_a_view_that_has_not_reached_them() {
    let mut world = fresh();
    world.meddler = Box::new(|message| !matches!(message, ServerMessage::Frame(_)));
    world.host.chatter(1);
    world.run(10_000);
    assert!(!world.status().fresh);
    world.meddler = Box::new(|_| true);
    world.until(|world| world.status().fresh);
    assert_eq!(world.status().seq, 6);
}

#[test]
fn a_sync_ends_only_with_all_that_was_saved_before_it() {
    let mut world = fresh();
    world.host.chatter(450);
    world.sync();
    assert_eq!(world.status().seq, 455);
}

#[test]
fn a_reader_leaves_a_server_that_lost_its_majority_within_five_seconds() {
    for health in [Health::Frozen, Health::CutOff] {
        let mut world = fresh();
        world.health[0] = health;
        world.host.chatter(1);
        assert!(world.until(|world| world.status().seq == 6) < 4500);
    }
}

#[test]
fn a_confirmed_head_below_the_view_is_a_fault_and_not_freshness() {
    let mut world = fresh();
    world.host.chatter(1);
    world.sync();
    world.host = Host::new();
    world.run(11_000);
    assert!(world.count(|it| matches!(it, Event::Fault { .. })) > 0);
    assert_eq!((world.status().seq, world.status().fresh), (6, false));
}
