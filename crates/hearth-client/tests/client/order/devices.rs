//! The order holds for the edits of a member's other devices.

use hearth_client::*;
use hearth_core::*;

use super::{MISSING, alone, assert_saved_in_order, ban, channel, hold, slow_down, store};
use crate::host::{device, key, react};
use crate::world::World;

/// The owner's other device.
fn laptop() -> Device {
    Device::granted(&key("owner"), key("laptop"))
}

fn bring(world: &mut World, queued: &Queued) {
    hold(world, &laptop(), queued);
    world.client.carry(alone(&laptop(), queued)).unwrap();
}

#[test]
fn another_devices_ban_is_freed_from_its_edit_that_waits_for_a_missing_one() {
    let (mut apart, mut world) = (World::offline(), World::online());
    let actions = [Action::RevokeInvite { invite: MISSING }, ban("bob", true)];
    let stored = actions.map(|it| store(&mut apart, &laptop(), Writing::new(it, 1)));
    stored.iter().for_each(|it| bring(&mut world, it));
    let post = world.post("owner", "needs the ban");
    world.run(5_000);
    assert_eq!(world.client.pending(), 1);
    assert_saved_in_order(&world, &[stored[1].draft.id, post]);
}

#[test]
fn another_devices_change_to_private_is_freed_from_its_slow_post() {
    let (mut apart, mut world) = (World::offline(), World::online());
    let (owner, general) = (device("owner").author, world.host.channels[0]);
    let spec = RoleSpec {
        name: "mod".into(),
        rank: 5,
        permissions: Permission::ALL[..8].to_vec(),
    };
    let role = world.host.write("owner", Action::CreateRole { spec });
    let (member, on) = (owner, true);
    world.host.write("owner", slow_down(general, 3600));
    let heir = device("ann").author;
    world.host.write("owner", Action::HandOver { member: heir });
    world
        .host
        .write("ann", Action::AssignRole { role, member, on });
    world.host.post("owner", 0, "first");
    let profile = Profile {
        name: "Makers".into(),
        ..Profile::default()
    };
    let replaces = world.host.ledger.entries[0].id;
    let private = Action::SetProfile {
        replaces,
        profile,
        saw: None,
        shuts: false,
    };
    let actions = [apart.writing("slow").action, private];
    let stored = actions.map(|it| store(&mut apart, &laptop(), Writing::new(it, 1)));
    stored.iter().for_each(|it| bring(&mut world, it));
    let banned = world.write("owner", ban("bob", true));
    world.run(5_000);
    assert_eq!(world.verdict(stored[0].draft.id), None);
    assert_saved_in_order(&world, &[stored[1].draft.id, banned]);
}

#[test]
fn edits_that_were_written_apart_are_decided_in_the_order_of_their_times() {
    let (mut apart, mut world) = (World::offline(), World::offline());
    let lost = key("lost").public();
    let sig = Some(Device::revocation(&key("owner"), lost).into());
    let mut write = |action, at_us| store(&mut apart, &laptop(), Writing::new(action, at_us));
    let banned = write(ban("bob", true), 10);
    let again = write(ban("bob", true), 40);
    let revoked = write(Action::RevokeKey { key: lost, sig }, 50);
    let post = Writing {
        created_us: 20,
        ..world.writing("secret")
    };
    let post = world.send("owner", post);
    let lifted = world.send("owner", Writing::new(ban("bob", false), 30));
    // A sync brings withdrawals first.
    for queued in [&revoked, &banned, &again] {
        bring(&mut world, queued);
    }
    world.client.connect();
    world.drain();
    assert_saved_in_order(&world, &[banned.draft.id, post, lifted, again.draft.id]);
}

#[test]
fn a_slow_clock_puts_no_edit_ahead_of_one_that_its_device_held() {
    let (mut apart, mut world, owner) = (World::offline(), World::offline(), device("owner"));
    let bans = ["bob", "ann"].map(|it| Writing::new(ban(it, true), 1 << 40));
    let bans = bans.map(|it| store(&mut world, &owner, it));
    bans.iter().for_each(|it| hold(&mut apart, &owner, it));
    let later = store(&mut apart, &laptop(), Writing::new(ban("bob", false), 1));
    assert!(bans.iter().all(|it| it.draft.id < later.draft.id));
    bring(&mut world, &later);
    world.client.connect();
    world.drain();
    assert_saved_in_order(&world, &[bans[1].draft.id, later.draft.id]);
}

#[test]
fn leaving_waits_for_a_slow_post_though_another_device_has_unchained_the_link_between() {
    let (mut world, ann) = (World::offline(), device("ann"));
    let (general, liked) = (world.host.channels[0], world.host.post("bob", 0, "nice"));
    world.host.write("owner", slow_down(general, 60));
    world.host.post("ann", 0, "first");
    let post = world.writing("goodbye").action;
    let [post, link, leaving] = [post, react(liked, true), Action::Leave {}]
        .map(|it| store(&mut world, &ann, Writing::new(it, 1)));
    let mut freed = alone(&ann, &link);
    freed.grounds = Some(Grounds::unchain(&ann, link.draft.id).into());
    world.host.submit(&freed);
    world.client.connect();
    world.drain();
    assert_saved_in_order(&world, &[link, post, leaving].map(|it| it.draft.id));
}

#[test]
fn moderation_passes_nothing_by_way_of_a_link_that_another_device_has_abandoned() {
    let (mut world, owner) = (World::offline(), device("owner"));
    let actions = [channel("first"), ban("cat", false), ban("bob", true)];
    let [first, link, last] =
        actions.map(|it| store(&mut world, &owner, Writing::new(it, 1)).draft.id);
    world.host.write("owner", Action::Abandon { edit: link });
    world.client.connect();
    world.drain();
    assert_saved_in_order(&world, &[first, last]);
}

/// The laptop's chain of so many bans, which the client of `world` knows of.
fn laptops_bans(world: &mut World, count: u64) -> Vec<Queued> {
    let mut away = World::offline();
    let bans = (1..=count).map(|n| Writing::new(ban(&format!("spammer {n}"), true), n));
    let bans = Vec::from_iter(bans.map(|it| store(&mut away, &laptop(), it)));
    bans.iter().for_each(|it| hold(world, &laptop(), it));
    bans
}

#[test]
fn another_devices_chain_of_moderation_takes_few_round_trips() {
    let mut world = World::online();
    world.delay_ms = 300;
    let bans = laptops_bans(&mut world, 100);
    for queued in &bans {
        world.client.carry(alone(&laptop(), queued)).unwrap();
    }
    let began_ms = world.now_ms;
    world.drain();
    let took_ms = world.now_ms - began_ms;
    assert!(took_ms < 3_000, "{took_ms}");
    assert_saved_in_order(&world, &Vec::from_iter(bans.iter().map(|it| it.draft.id)));
}

#[test]
fn such_a_chain_keeps_its_order_past_an_abandoned_link_however_it_is_handed_in() {
    for turns in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        let mut world = World::online();
        let bans = laptops_bans(&mut world, 3);
        let [first, link, last] = [0, 1, 2].map(|it| bans[it].draft.id);
        world.host.write("owner", Action::Abandon { edit: link });
        for turn in turns {
            world.client.carry(alone(&laptop(), &bans[turn])).unwrap();
        }
        world.drain();
        assert_saved_in_order(&world, &[first, last]);
    }
}

#[test]
fn an_edit_waits_for_its_abandonment_or_its_keys_revocation_whichever_comes_first() {
    for (revokes, is_reversed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut apart, mut world, owner) = (World::offline(), World::online(), device("owner"));
        let writing = apart.writing("regretted");
        let (post, key) = (store(&mut apart, &laptop(), writing), laptop().key.public());
        let (edit, sig) = (
            post.draft.id,
            Device::revocation(&crate::host::key("owner"), key),
        );
        let veto = match revokes {
            true => Action::RevokeKey {
                key,
                sig: Some(sig.into()),
            },
            false => Action::Abandon { edit },
        };
        let veto = store(&mut apart, &owner, Writing::new(veto, 1));
        if is_reversed {
            hold(&mut world, &owner, &veto);
        }
        bring(&mut world, &post);
        hold(&mut world, &owner, &veto);
        world.run(5_000);
        world.client.carry(alone(&owner, &veto)).unwrap();
        world.drain();
        assert!(
            matches!(world.verdict(edit), Some(Verdict::Rejected(_))),
            "{revokes}, {is_reversed}"
        );
    }
}
