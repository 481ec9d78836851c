//! A relay that keeps back a retraction cannot make a view seem fresh, whatever it says of the head.

use hearth_client::{Following, Unattended};
use hearth_core::wire::*;
use hearth_core::{Action, limits};

use crate::host::key;
use crate::world::World;

/// Makes the proof that goes with a false head, from the true one and the last from before the retraction.
type Lie = fn(Option<Box<HeadProof>>, &HeadProof) -> Option<Box<HeadProof>>;

const LIES: [(&str, Lie); 6] = [
    ("none", |_, _| None),
    ("the true one", |new, _| new),
    ("the old one", |_, old| Some(old.clone().into())),
    ("the old tree", |new, old| {
        let mut proof = new?;
        proof.parts[0].tree = old.parts[0].tree.clone();
        Some(proof)
    }),
    ("all hidden", |new, _| {
        let mut proof = new?;
        let digest = hearth_core::Hash::of(&[&proof.parts[0].tree]).0;
        proof.parts[0].tree = [&[0], &digest[..16]].concat().into();
        Some(proof)
    }),
    ("its own signature", |new, old| {
        let (mut proof, then) = (new?, old.parts[0].signed.unverified().ok()?);
        let now = proof.parts[0].signed.unverified().ok()?;
        let (nonces, relay) = (now.nonces, key("relay"));
        proof.parts[0].signed = hearth_core::Signed::new(&Confirmation { nonces, ..then }, &relay);
        proof.parts[0].tree = old.parts[0].tree.clone();
        Some(proof)
    }),
];

fn last_nonce(world: &World) -> Option<hearth_core::Hash> {
    world.sent.iter().rev().find_map(|message| match message {
        ClientMessage::Probe(it) => it.nonce,
        ClientMessage::Poll(it) => it.nonce,
        _ => None,
    })
}

fn assert_stays_stale(world: &mut World, why: &str) {
    world.run(limits::FRESH_MS);
    for _ in 0..600 {
        assert!(!world.status().fresh, "{why}");
        world.run(100);
    }
}

#[test]
fn no_false_head_makes_a_view_fresh_by_probe_or_by_poll() {
    for unattended in [Unattended::Followed, Unattended::Unwatched] {
        for (name, lie) in LIES {
            let mut world = World::offline();
            let post = world.host.post("ann", 0, "to regret");
            world.client.connect();
            let following = Following {
                unattended,
                ..Following::default()
            };
            world.client.follow(world.host.group, following);
            world.run(20_000);
            assert!(world.status().fresh);

            let then = world.host.clone();
            let (old, seq) = (then.prove_head(last_nonce(&world)).unwrap(), then.head());
            let old_view = world.host.reply(&Call::GetView(call::GetView {
                group: world.host.group,
                keys: vec![hearth_core::PageKey::Core],
                newest: Vec::new(),
                bodies: 0,
                nonce: None,
            }));
            world.host.write("ann", Action::Retract { post });
            world.meddler = Box::new(move |message| {
                match message {
                    ServerMessage::Frame(_) => return false,
                    ServerMessage::Reply(it) => it.reply = old_view.clone(),
                    ServerMessage::Head(it) => {
                        (it.seq, it.proof) = (seq, lie(it.proof.take(), &old))
                    }
                    ServerMessage::Heads(it) => {
                        it.heads.iter_mut().for_each(|head| head.seq = seq);
                        it.proof = lie(it.proof.take(), &old);
                    }
                    _ => {}
                }
                true
            });
            assert_stays_stale(&mut world, &format!("{unattended:?}, {name}"));

            world.meddler = Box::new(|_| true);
            world.until(|world| world.status().fresh);
            assert_eq!(world.status().seq, seq + 1);
        }
    }
}

#[test]
fn an_old_view_that_is_said_not_to_be_stale_is_not_fresh() {
    for nonce in [None, Some(hearth_core::Hash([1; 32]))] {
        let mut world = World::online();
        let old = world.host.reply(&Call::GetView(call::GetView {
            group: world.host.group,
            keys: vec![hearth_core::PageKey::Core],
            newest: Vec::new(),
            bodies: 0,
            nonce,
        }));
        world.host.chatter(1);
        world.meddler = Box::new(move |message| {
            if let ServerMessage::Reply(it) = message {
                it.reply = old.clone();
            }
            true
        });
        let following = Following {
            frames: false,
            ..Following::default()
        };
        world.client.follow(world.host.group, following);
        world.until(|world| world.status().seq == 5);
        assert!(!world.status().fresh);
        assert_stays_stale(&mut world, "a view");
    }
}
