//! A light follower costs the host what a view does.

use std::cell::RefCell;
use std::rc::Rc;

use hearth_client::Following;
use hearth_core::Action;
use hearth_core::wire::{Reply, Response, ServerMessage};

use crate::host::Host;
use crate::world::World;

/// How many bodies each reply brought, when frames bring none and the first three replies are emptied.
fn replies(light: bool, compact: bool) -> Vec<usize> {
    let following = Following {
        light,
        ..Following::default()
    };
    let mut world = World::following(Host::new(), following);
    world.compact = compact;
    world.sync();
    let sizes = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&sizes);
    world.meddler = Box::new(move |message| {
        match message {
            ServerMessage::Frame(frame) => {
                (frame.sections.iter_mut()).for_each(|section| section.bodies = None)
            }
            ServerMessage::Reply(Response {
                reply: Reply::GetBodies(reply),
                ..
            }) => {
                noted.borrow_mut().push(reply.bodies.len());
                if noted.borrow().len() <= 3 {
                    reply.bodies.clear();
                }
            }
            _ => {}
        }
        true
    });
    let posts = ["one", "two", "three"].map(|text| world.host.post("bob", 0, text));
    world.host.write("bob", Action::Retract { post: posts[1] });
    world.run(20_000);
    assert_eq!(world.client.entries_taken(world.host.group), 4);
    assert_eq!(world.compact_frames > 0, compact);
    sizes.take()
}

#[test]
fn a_light_follower_asks_for_missing_bodies_as_a_view_does_until_they_come_or_are_retracted() {
    for compact in [false, true] {
        assert_eq!(replies(false, compact), [2; 4]);
        assert_eq!(replies(true, compact), [2; 4]);
    }
}
