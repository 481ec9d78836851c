//! Uplinks of every width. The times are virtual, and the buffers on the way have no bound.

use hearth_client::*;
use hearth_core::wire::call::Body;
use hearth_core::wire::*;
use hearth_core::*;

use crate::host::device;
use crate::world::{Health, World};

/// 128 kbit/s.
const THIN: u64 = 16_000;

/// A connected client, with a saved post.
fn world(bytes_s: u64, round_trip_ms: u64) -> (World, EditId) {
    let mut world = World::offline();
    (world.uplink_bytes_s, world.delay_ms) = (Some(bytes_s), round_trip_ms);
    world.credit = 2048;
    world.client.connect();
    let post = world.post("ann", "to be retracted");
    world.drain();
    (world, post)
}

fn queue(world: &mut World, posts: u64, bytes: u64, backlog: bool) {
    for _ in 0..posts {
        let writing = world.writing(&"x".repeat(bytes as usize));
        world.send("ann", Writing { backlog, ..writing });
    }
}

fn wait_ms(world: &mut World, edit: EditId) -> u64 {
    world.until(|world| world.verdict(edit).is_some())
}

fn retraction_ms(world: &mut World, post: EditId) -> u64 {
    let retraction = world.write("ann", Action::Retract { post });
    wait_ms(world, retraction)
}

#[test]
fn a_queue_drains_at_the_links_rate_and_a_retraction_passes_it() {
    for (bytes_s, posts, bytes) in [
        (THIN, 400, 2_000),
        (THIN, 10, 60_000),
        (THIN, 2_000, 100),
        (THIN / 2, 100, 2_000),
        (THIN * 8, 2_000, 2_000),
    ] {
        for (backlog, after_ms) in [(true, 1), (true, 9_000), (false, 1), (false, 9_000)] {
            let case = format!("{posts} of {bytes} at {bytes_s}, {backlog}, {after_ms}");
            let (mut world, post) = world(bytes_s, 50);
            queue(&mut world, posts, bytes, backlog);
            world.run(after_ms);
            let waited_ms = retraction_ms(&mut world, post);
            let took_ms = after_ms + waited_ms + world.drain();
            let needed_ms = posts * (bytes + 200) * 1000 / bytes_s;
            println!("{case}: {waited_ms} ms; {took_ms} of {needed_ms} ms");
            // Until the first pong, nothing is known of the link.
            let most_ms = match after_ms {
                1 => 1000 * THIN / bytes_s.min(THIN),
                _ => 1000,
            };
            assert!(waited_ms < most_ms, "{case}: {waited_ms}");
            assert!(took_ms < needed_ms * 6 / 5, "{case}: {took_ms}");
            assert_eq!(world.client.sent(), posts + 2, "{case}: nothing goes twice");
        }
    }
}

#[test]
fn a_link_of_32_kbit_is_not_taken_for_a_silent_server() {
    let (mut world, _) = world(THIN / 4, 300);
    queue(&mut world, 4, 60_000, false);
    assert!(world.drain() < 80_000);
    assert_eq!(world.servers(), [0]);
}

#[test]
fn a_post_that_takes_minutes_to_upload_is_sent_once_on_each_connection() {
    let (mut world, _) = world(600, 300);
    queue(&mut world, 1, 60_000, false);
    world.drain();
    assert_eq!(world.client.sent(), 1 + world.servers().len() as u64);
}

#[test]
fn a_run_is_not_sent_again_while_its_answer_stands_behind_a_long_message() {
    let (mut world, _) = world(THIN, 50);
    world.health = [Health::Frozen; 3];
    world.post("ann", "answered late");
    for _ in 0..2_000 {
        world.run(50);
        world.client.receiving(world.socket(), 100);
    }
    world.health = [Health::Up; 3];
    world.drain();
    assert_eq!((world.client.sent(), world.servers()), (2, vec![0]));
}

#[test]
fn edits_pass_a_long_answer_to_a_want_and_a_retraction_empties_those_that_wait() {
    let (mut world, post) = world(THIN, 50);
    let owner = device("ann").author;
    for token in 0..8 {
        let body = Body {
            uri: PostUri { owner, post },
            bytes: vec![0; 60_000].into(),
            uncached: false,
        };
        world.client.supply(token, vec![body]);
    }
    world.run(5_000);
    let live = world.post("ann", "meanwhile");
    assert!(wait_ms(&mut world, live) < 1000);
    assert!(retraction_ms(&mut world, post) < 1000);
    world.run(10_000);
    let counts = world.sent.iter().filter_map(|message| match message {
        ClientMessage::Supply(supply) => Some(supply.bodies.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(counts), [1, 1, 0, 0, 0, 0, 0, 0]);
    assert_eq!(world.servers(), [0]);
}

#[test]
fn a_view_stays_fresh_while_a_backlog_leaves() {
    let (mut world, _) = world(THIN, 50);
    world.client.follow(world.host.group, Following::default());
    world.until(|world| world.status().fresh);
    queue(&mut world, 200, 2_000, true);
    world.drain();
    assert_eq!(world.count(|event| matches!(event, Event::Stale { .. })), 0);
    assert_eq!(world.servers(), [0]);
}

#[test]
fn a_server_that_freezes_during_an_upload_is_left_for_a_retraction() {
    let (mut world, post) = world(THIN, 10);
    queue(&mut world, 400, 2_000, true);
    world.run(5_000);
    world.health[0] = Health::Frozen;
    assert!(retraction_ms(&mut world, post) < 2_000);
    assert_eq!(world.servers(), [0, 1]);
}

#[test]
fn a_wide_link_is_filled_within_a_few_round_trips_however_far_it_goes() {
    for round_trip_ms in [1, 100, 2_000] {
        let (mut world, _) = world(12_500_000, round_trip_ms);
        queue(&mut world, 2_000, 2_000, true);
        let (took_ms, runs) = (world.drain(), world.submissions().len());
        println!("{round_trip_ms} ms away: {took_ms} ms, {runs} runs");
        // From its ten packets, TCP takes nine round trips to send as much.
        assert!(took_ms < 360 + 6 * round_trip_ms, "{took_ms}");
        assert!(runs < 20, "{runs}");
    }
}

#[test]
fn an_upload_follows_a_link_that_narrows_or_grows_longer() {
    let (mut world, post) = world(THIN * 4, 50);
    queue(&mut world, 1_500, 2_000, true);
    world.run(5_000);
    world.uplink_bytes_s = Some(THIN);
    world.run(5_000);
    assert!(retraction_ms(&mut world, post) < 1000);
    (world.uplink_bytes_s, world.delay_ms) = (Some(THIN * 100), 1_500);
    assert!(world.drain() < 30_000);
}

#[test]
fn a_chat_sends_no_marks() {
    let (mut world, _) = world(THIN, 50);
    for _ in 0..100 {
        world.post("ann", "hello");
        world.run(200);
    }
    let is_submit = |message| matches!(message, &ClientMessage::Submit(_));
    assert!(world.sent.iter().all(is_submit));
}
