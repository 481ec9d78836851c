//! A host or relay that is older than this client, or says so.

use hearth_client::{Event, Following};
use hearth_core::rules::RULES_VERSION;
use hearth_core::wire::{Hello, ServerMessage};

use crate::host::Host;
use crate::world::{World, config};

#[test]
fn an_older_host_is_sent_no_edit_until_it_is_upgraded() {
    let mut world = World::with(Host::under(RULES_VERSION - 1), config());
    let post = world.post("owner", "kept");
    world.client.connect();
    world.run(60_000);
    assert!(world.submissions().is_empty() && !world.client.is_connected());
    assert_eq!(world.count(|it| matches!(it, Event::Refused { .. })), 0);

    world.host.rules = RULES_VERSION;
    world.drain();
    assert_eq!(world.seq_of(post), world.host.head());
}

#[test]
fn a_server_that_greets_without_signed_heads_pieces_or_polls_is_sent_nothing() {
    let omissions: [fn(&mut Hello); 3] = [
        |it| it.signs_heads = false,
        |it| it.pieces = false,
        |it| it.polls = false,
    ];
    for omit in omissions {
        let mut world = World::offline();
        world.meddler = Box::new(move |message| {
            if let ServerMessage::Hello(hello) = message {
                omit(hello);
            }
            true
        });
        let post = world.post("ann", "kept");
        world.client.connect();
        world.client.follow(world.host.group, Following::default());
        world.run(60_000);
        assert!(world.sent.is_empty() && !world.client.is_connected());
        assert!(!world.status().fresh);

        world.meddler = Box::new(|_| true);
        world.drain();
        assert_eq!(world.seq_of(post), world.host.head());
    }
}
