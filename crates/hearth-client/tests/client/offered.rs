//! Frames and pages that come from a peer, and not from a server.

use hearth_client::*;
use hearth_core::wire::call::GetView;
use hearth_core::wire::{Call, Reply, call};
use hearth_core::*;

use crate::host::{Host, key};
use crate::world::World;

/// A client whose view is at entry 5, and stale.
fn cut_off() -> World {
    let following = Following {
        jump_entries: 200,
        ..Following::default()
    };
    let mut world = World::following(Host::new(), following);
    world.client.disconnect();
    world.run(limits::FRESH_MS);
    world
}

fn view_of(host: &mut Host) -> call::View {
    let ask = GetView {
        group: host.group,
        keys: vec![PageKey::Core],
        newest: vec![0],
        bodies: 0,
        nonce: None,
    };
    match host.reply(&Call::GetView(ask)) {
        Reply::GetView(view) => *view,
        other => panic!("{other:?}"),
    }
}

#[test]
fn frames_advance_a_view_without_a_gap_in_its_own_epoch_and_never_make_it_fresh() {
    let mut world = cut_off();
    world.host.chatter(20);
    let (group, host) = (world.host.group, world.host.clone());
    let mut later = host.clone();
    later.epoch += 1;
    for (host, after, last, reached) in [
        (&host, 10, 25, 5),
        (&later, 5, 25, 5),
        (&host, 2, 10, 10),
        (&host, 5, 8, 10),
        (&host, 10, 25, 25),
    ] {
        let frame = host.frame(after, last, None, false).unwrap();
        world.client.offer_frame(group, frame).unwrap();
        assert_eq!(
            world.status(),
            Status {
                seq: reached,
                fresh: false
            }
        );
    }

    let root = world.view().log_root();
    assert_eq!(
        root,
        World::following(host, Following::default())
            .view()
            .log_root()
    );
    world.host.chatter(1);
    world.client.connect();
    world.until(|world| {
        world.status()
            == Status {
                seq: 26,
                fresh: true,
            }
    });
}

#[test]
fn pages_that_a_view_lacks_are_shown_only_as_of_its_own_number() {
    let mut host = Host::new();
    let post = host.post("ann", 0, "regretted");
    let mut world = World::following(host, Following::default());
    world.client.disconnect();
    let (group, before) = (world.host.group, view_of(&mut world.host));
    world.host.write("ann", Action::Retract { post });
    let frame = world.host.frame(6, 7, None, false).unwrap();
    world.client.offer_frame(group, frame).unwrap();
    assert!(world.view().posts(0, None, 1).is_empty());

    world.client.offer_view(group, &before).unwrap();
    assert_eq!(
        world.view().posts(0, None, 1)[0].status,
        wire::PostStatus::Retracted
    );
}

#[test]
fn a_view_jumps_only_far_ahead_and_only_to_what_the_host_signed() {
    let mut world = cut_off();
    let group = world.host.group;
    world.host.chatter(100);
    world
        .client
        .offer_view(group, &view_of(&mut world.host))
        .unwrap();
    assert_eq!(world.status().seq, 5);

    world.host.chatter(900);
    let mut forger = world.host.clone();
    forger.key = key("a peer");
    assert!(
        world
            .client
            .offer_view(group, &view_of(&mut forger))
            .is_err()
    );
    world
        .client
        .offer_view(group, &view_of(&mut world.host))
        .unwrap();
    assert_eq!(
        world.status(),
        Status {
            seq: 1005,
            fresh: false
        }
    );
    assert_eq!(world.view().posts(0, None, 10).len(), 10);

    world.host.chatter(1);
    world.client.connect();
    world.until(|world| {
        world.status()
            == Status {
                seq: 1006,
                fresh: true,
            }
    });
}
