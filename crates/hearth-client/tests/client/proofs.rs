//! A proof from before a connection outlasts a relay that dies or lies before the host has judged it.

use hearth_client::{Following, Start, Unattended, View};
use hearth_core::log::seen::Seen;
use hearth_core::wire::{Approach, ClientMessage, Identity, Judged, ServerMessage};
use hearth_core::{Hash, SecretKey, Signature, Signed};

use crate::host::{device, key};
use crate::world::{Health, World, config};

/// Long enough for a server to be shown all, and to have its time.
const STAY_MS: u64 = 90_000;

/// Has each server greet as a relay with a key of its own, or as a node.
fn with_identities(world: &mut World, are_relays: bool) {
    world.meddler = Box::new(move |message| {
        if let ServerMessage::Hello(hello) = message {
            let (key, sig) = (
                device(&format!("{:?}", hello.challenge)),
                Signature([0; 64]),
            );
            hello.identity = Some(Box::new(Identity {
                approach: Approach {
                    session: None,
                    urls: Vec::new(),
                },
                relay: are_relays.then_some((key.key.public(), sig)),
                sig,
            }));
        }
        true
    });
}

fn shown(world: &World) -> impl Iterator<Item = &Seen> {
    world.sent.iter().flat_map(|it| match it {
        ClientMessage::Seen(seen) => std::slice::from_ref(seen),
        ClientMessage::Judge(question) => &question.proofs,
        _ => &[],
    })
}

/// The server in use dies, and the next gives the client something newer. Returns what that one was shown.
fn move_on(world: &mut World, stay_ms: u64) -> Vec<Seen> {
    let (server, connections) = (world.servers().pop().unwrap(), world.servers().len());
    world.sent.clear();
    world.health[server] = Health::Dead;
    world.until(|world| world.servers().len() > connections);
    world.health[server] = Health::Up;
    world.run(1_000);
    world.host.chatter(3);
    world.host.flush();
    let checkpoint = ServerMessage::Checkpoint(world.host.checkpoint().unwrap());
    world.run(1_000);
    world.client.receive(world.socket(), &checkpoint.encode());
    world.run(stay_ms);
    shown(world).cloned().collect()
}

fn following(unattended: Unattended, are_relays: bool) -> World {
    let mut world = World::offline();
    with_identities(&mut world, are_relays);
    world.client.connect();
    let following = Following {
        unattended,
        ..Following::default()
    };
    world.client.follow(world.host.group, following);
    world.run(5_000);
    world
}

#[test]
fn a_proof_outlasts_any_number_of_servers_that_die_soon_after_they_were_shown_it() {
    for unattended in [Unattended::default(), Unattended::Busy] {
        let mut world = following(unattended, false);
        let proof = move_on(&mut world, 0).remove(0);
        for _ in 0..8 {
            assert_ne!(move_on(&mut world, 0).first(), Some(&proof));
        }
        assert!(move_on(&mut world, STAY_MS).contains(&proof));
        // That node has given its receipt.
        assert_eq!(move_on(&mut world, STAY_MS).len(), 1);
    }
}

#[test]
fn a_proof_goes_to_two_relays_for_nothing_and_is_dropped_on_the_third_ones_receipt() {
    let asks = |world: &World| (world.sent.iter()).any(|it| matches!(it, ClientMessage::Judge(_)));
    for unattended in [Unattended::default(), Unattended::Busy] {
        let mut world = following(unattended, true);
        let proof = move_on(&mut world, STAY_MS).remove(0);
        assert!(!asks(&world));
        assert!(move_on(&mut world, STAY_MS).contains(&proof) && !asks(&world));
        assert!(move_on(&mut world, STAY_MS).contains(&proof) && asks(&world));
        assert!(!move_on(&mut world, STAY_MS).contains(&proof));
    }
}

#[test]
fn a_proof_outlasts_a_node_that_had_long_to_judge_it() {
    let mut world = following(Unattended::default(), false);
    let proof = move_on(&mut world, STAY_MS).remove(0);
    assert!(move_on(&mut world, STAY_MS).contains(&proof));
}

#[test]
fn a_proof_that_one_relay_has_had_outlasts_a_restart() {
    let mut world = following(Unattended::default(), true);
    let proof = move_on(&mut world, STAY_MS).remove(0);
    let saved = View::restore(&world.view().save()).unwrap();
    let mut world = World::with(world.host, config());
    with_identities(&mut world, false);
    let following = Following {
        start: Start::Saved(saved.into()),
        ..Following::default()
    };
    world.client.follow(world.host.group, following);
    world.client.connect();
    world.run(STAY_MS);
    assert_eq!(shown(&world).filter(|it| **it == proof).count(), 1);
}

/// Whether a node is shown a proof after eight connections to relays that pass none on, and `lie` about the receipts.
fn reaches_a_node(lie: fn(&mut Signed<Judged>, SecretKey) -> bool) -> bool {
    let mut world = following(Unattended::default(), true);
    let mut greet = std::mem::replace(&mut world.meddler, Box::new(|_| true));
    world.meddler = Box::new(move |message| match message {
        ServerMessage::Judged(receipt) => lie(receipt, key("host")),
        _ => greet(message),
    });
    let proof = move_on(&mut world, STAY_MS).remove(0);
    for _ in 1..8 {
        move_on(&mut world, STAY_MS);
    }
    with_identities(&mut world, false);
    move_on(&mut world, STAY_MS).contains(&proof)
}

#[test]
fn a_proof_outlasts_any_number_of_relays_that_give_no_receipt() {
    assert!(reaches_a_node(|_, _| false));
}

#[test]
fn or_that_forge_one() {
    assert!(reaches_a_node(|receipt, _| {
        *receipt = Signed::new(&receipt.unverified().unwrap(), &key("relay"));
        true
    }));
}

#[test]
fn or_that_show_the_receipt_for_another_question() {
    assert!(reaches_a_node(|receipt, host| {
        let (old, question) = (receipt.unverified().unwrap(), Hash([0; 32]));
        *receipt = Signed::new(&Judged { question, ..old }, &host);
        true
    }));
}
