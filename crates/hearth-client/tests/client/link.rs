//! The times here are virtual, so they state the client's own delays and not the machine's speed.

use hearth_client::*;
use hearth_core::wire::call::GetPages;
use hearth_core::wire::*;

use crate::host::{Host, device, key};
use crate::world::{Health, World, config};

/// How long a post waits once the servers are in this state.
fn wait_ms(health: [Health; 3]) -> (u64, Vec<usize>) {
    let mut world = World::online();
    world.health = health;
    world.post("ann", "hello");
    (world.drain(), world.servers())
}

#[test]
fn a_dead_server_is_left_at_once() {
    let (waited_ms, servers) = wait_ms([Health::Dead, Health::Dead, Health::Up]);
    assert!(waited_ms < 50, "{waited_ms}");
    assert_eq!(servers, [0, 2]);
}

#[test]
fn a_frozen_server_is_left_within_a_second() {
    let (waited_ms, servers) = wait_ms([Health::Frozen, Health::Up, Health::Up]);
    assert!(waited_ms < 1000, "{waited_ms}");
    assert_eq!(servers, [0, 1]);
}

#[test]
fn two_servers_without_a_majority_are_left_within_two_seconds() {
    let (waited_ms, servers) = wait_ms([Health::CutOff, Health::CutOff, Health::Up]);
    assert!(waited_ms < 2000, "{waited_ms}");
    assert_eq!(servers, [0, 1, 2]);
}

#[test]
fn a_server_that_waits_for_an_election_is_not_traded_for_the_frozen_leader() {
    let mut world = World::online();
    world.health = [Health::CutOff, Health::Frozen, Health::Up];
    world.post("ann", "hello");
    world.run(1300);
    world.health[0] = Health::Up;
    assert!(world.drain() <= 110);
    assert_eq!(world.servers(), [0]);
}

#[test]
fn a_frozen_server_does_not_hold_up_connecting() {
    let mut world = World::offline();
    world.health[0] = Health::Frozen;
    world.client.connect();
    assert!(world.until(|world| world.client.is_connected()) < 1000);
}

#[test]
fn servers_that_are_busy_or_slow_are_not_left() {
    for (health, delay_ms) in [(Health::Busy, 1), (Health::Up, 3000)] {
        let mut world = World::online();
        (world.health, world.delay_ms) = ([health; 3], delay_ms);
        for _ in 0..60 {
            world.post("ann", "hello");
            world.run(1000);
        }
        assert_eq!(world.servers(), [0], "{health:?}");
    }
}

#[test]
fn a_backlog_that_waits_its_turn_pings_rarely_and_still_leaves_a_frozen_server() {
    let mut world = World::online();
    world.health[0] = Health::Frozen;
    let (writing, backlog) = (world.writing("old"), true);
    world.send("ann", Writing { backlog, ..writing });
    world.run(2500);
    assert_eq!((world.sent.len(), world.dials), (1, 1));
    assert!(world.drain() < 3000);
}

#[test]
fn an_idle_holder_of_uncached_bodies_leaves_a_frozen_or_cut_off_server_and_no_other() {
    for (health, holds, server) in [
        (Health::Frozen, true, 1),
        (Health::CutOff, true, 1),
        (Health::Up, true, 0),
        (Health::CutOff, false, 0),
    ] {
        let mut world = World::online();
        if holds {
            world.client.hold_uncached();
        }
        world.run(10_000);
        world.health[0] = health;
        world.run(2_200);
        assert_eq!(world.servers().last(), Some(&server), "{health:?}");
    }
}

#[test]
fn a_holder_does_not_hammer_a_cluster_that_has_no_leader() {
    let mut world = World::online();
    world.client.hold_uncached();
    world.health = [Health::CutOff; 3];
    world.run(60_000);
    assert!(world.dials < 20, "{}", world.dials);
}

#[test]
fn a_cluster_that_is_down_is_not_hammered_and_is_found_when_it_returns() {
    for (health, most_dials) in [(Health::Dead, 120), (Health::CutOff, 20)] {
        let mut world = World::online();
        world.health = [health; 3];
        let post = world.post("ann", "hello");
        world.run(60_000);
        assert!(world.dials < most_dials, "{health:?}: {}", world.dials);
        world.health = [health, Health::Up, Health::Up];
        assert!(world.drain() < 3500, "{health:?}");
        assert_eq!(world.seq_of(post), 6);
    }
}

#[test]
fn a_server_of_another_host_is_refused() {
    let host = Some(key("another host").public());
    let mut world = World::with(Host::new(), Config { host, ..config() });
    world.client.connect();
    world.post("ann", "private");
    world.run(10_000);
    assert!(world.sent.is_empty());
    assert!(matches!(&world.events[0], Event::Disconnected { why } if why.contains("key")));
}

#[test]
fn calls_and_offers_of_bodies_are_repeated_on_a_new_connection() {
    let mut world = World::online();
    world.health[0] = Health::Frozen;
    let call = Call::GetPages(GetPages {
        group: world.host.group,
        keys: Vec::new(),
        newest: Vec::new(),
    });
    world.client.hold(device("ann"));
    let asked = world.client.call(call.clone(), Some(&device("ann")));
    world.run(2000);
    let [.., ClientMessage::Call(request), ClientMessage::Hold(hold)] = &world.sent[..] else {
        panic!("{:?}", world.sent);
    };
    for pass in [request.pass.as_ref().unwrap(), &hold.passes[0]] {
        assert_eq!(pass.verify(world.host.key.public()), Ok(()));
        assert_eq!(*pass.challenge, [1]);
    }
    let Some(Event::Reply { token, reply }) = world.events.last() else {
        panic!("{:?}", world.events);
    };
    assert!(*token == asked && matches!(reply, Reply::GetPages(_)));

    world.client.disconnect();
    world.client.call(call, None);
    world.run(20_000);
    let last = world.events.last();
    assert!(matches!(
        last,
        Some(Event::Reply {
            reply: Reply::Problem(_),
            ..
        })
    ));
}

#[test]
fn an_earlier_outage_does_not_keep_a_client_on_a_server_that_fails_later() {
    for (calm_s, most_ms) in [(1, 6000), (6, 2000)] {
        for health in [Health::CutOff, Health::Frozen] {
            let mut world = World::online();
            world.health = [Health::CutOff; 3];
            world.post("ann", "during the outage");
            world.run(90_000);
            world.health = [Health::Up; 3];
            for _ in 0..calm_s {
                world.run(1000);
                world.post("ann", "after it");
                world.drain();
            }
            let server = *world.servers().last().unwrap();
            world.health[server] = health;
            world.post("ann", "during the next fault");
            let waited_ms = world.drain();
            assert!(
                waited_ms < most_ms,
                "{health:?} after {calm_s} s: {waited_ms}"
            );
        }
    }
}
