//! A backlog leaves whole, in few runs, however its edits depend on each other.

use hearth_client::*;
use hearth_core::*;

use super::{assert_saved_in_order, ban};
use crate::host::{JOIN, react};
use crate::world::World;

const ROUND_TRIP_MS: u64 = 300;

fn queue(world: &mut World, name: &str, action: Action) -> EditId {
    let writing = Writing {
        backlog: true,
        ..Writing::new(action, 1)
    };
    world.send(name, writing)
}

/// Connects and sends all. Says how many runs of ordinary edits that took, and how many round trips.
fn deliver(world: &mut World) -> (usize, u64) {
    (world.delay_ms, world.credit) = (ROUND_TRIP_MS, 1024);
    let began_ms = world.now_ms;
    world.client.connect();
    world.drain();
    let is_ordinary = |it: &&wire::Submission| {
        let edits = Run::open(&it.run).unwrap().edits;
        edits
            .iter()
            .any(|it| it.1.action.class() == Class::Ordinary)
    };
    let runs = world.submissions().into_iter().filter(is_ordinary).count();
    (runs, (world.now_ms - began_ms) / ROUND_TRIP_MS)
}

fn pin(post: EditId) -> Action {
    let (list, below) = ("best".into(), None);
    Action::Pin { list, post, below }
}

#[test]
fn pins_of_one_list_share_a_run() {
    let mut world = World::offline();
    let posts = world.host.chatter(60).into_iter();
    let pins = Vec::from_iter(posts.map(|it| queue(&mut world, "owner", pin(it))));
    let (runs, round_trips) = deliver(&mut world);
    assert!(runs == 1 && round_trips <= 3, "{runs}, {round_trips}");
    assert_saved_in_order(&world, &pins);
}

#[test]
fn so_do_a_join_and_reactions_that_are_given_and_taken() {
    let mut world = World::offline();
    let posts = world.host.chatter(3);
    let mut ids = vec![queue(&mut world, "cat", JOIN)];
    for turn in 0..30 {
        let reaction = react(posts[turn % 3], turn / 3 % 2 == 0);
        ids.push(queue(&mut world, "cat", reaction));
    }
    let (runs, round_trips) = deliver(&mut world);
    assert!(runs == 1 && round_trips <= 3, "{runs}, {round_trips}");
    assert_saved_in_order(&world, &ids);
}

#[test]
fn so_do_pins_bans_and_posts_that_need_each_other_by_turns() {
    let (mut world, mut ids) = (World::offline(), Vec::new());
    for post in world.host.chatter(10) {
        let text = world.writing("secret").action;
        for action in [pin(post), ban(&post.to_string(), true), text] {
            ids.push(queue(&mut world, "owner", action));
        }
    }
    let (runs, round_trips) = deliver(&mut world);
    assert!(runs == 1 && round_trips <= 4, "{runs}, {round_trips}");
    assert_saved_in_order(&world, &ids);
}

#[test]
fn an_edit_with_more_needs_than_a_run_can_state_still_keeps_its_turn() {
    let mut world = World::offline();
    let posts = world.host.chatter(600);
    let retractions = posts.iter().map(|&post| Action::Retract { post });
    let retractions = Vec::from_iter(retractions.map(|it| queue(&mut world, "ann", it)));
    let join = queue(&mut world, "ann", JOIN);
    let bans = (0..100).map(|it| ban(&it.to_string(), true));
    let mut ids = Vec::from_iter(bans.map(|it| queue(&mut world, "owner", it)));
    ids.push(world.post("owner", "secret"));
    world.uplink_bytes_s = Some(20_000);
    deliver(&mut world);
    assert_saved_in_order(&world, &ids);
    let turn = |id: &EditId| world.host.decided.iter().position(|it| it == id);
    assert!(retractions.iter().all(|it| turn(it) < turn(&join)));
}

#[test]
fn an_abandonment_asks_the_host_to_keep_the_order_whoever_carries_it() {
    let action = Action::Abandon {
        edit: super::MISSING,
    };
    let queued = super::store(
        &mut World::offline(),
        &crate::host::device("ann"),
        Writing::new(action, 1),
    );
    let edit: Edit = cbor::decode(&queued.draft.bytes).unwrap();
    assert_eq!(edit.after, Some(Edit::KEEPING_ORDER));
}
