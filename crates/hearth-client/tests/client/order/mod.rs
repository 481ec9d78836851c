//! A member's edits keep the order in which they were written.

mod devices;
mod guards;
mod random;
mod script;
mod sealed;
mod state;
mod whole;

use hearth_client::*;
use hearth_core::*;

use crate::host::{Host, JOIN, device, key, react};
use crate::world::{Health, World, config};

const MISSING: EditId = EditId([1; 28]);

fn ban(name: &str, on: bool) -> Action {
    let member = device(name).author;
    Action::Ban { member, on }
}

fn slow_down(channel: EditId, seconds: u16) -> Action {
    Action::LimitChannel {
        channel,
        read_only: None,
        slow: Some(seconds),
        saw: None,
    }
}

fn channel(name: &str) -> Action {
    Action::CreateChannel { name: name.into() }
}

/// Drafts an edit as a server that stores it does.
fn store(world: &mut World, device: &Device, writing: Writing) -> Queued {
    let queued = world.client.draft(device, Some(world.host.group), writing);
    let queued = queued.unwrap();
    world.client.push(device, queued.clone()).unwrap();
    queued
}

/// A new client of the same host, which takes up the stored edits.
fn restart(world: World, name: &str, stored: &[Queued]) -> World {
    let mut world = World::with(world.host, config());
    world.run(1);
    for queued in stored.iter().cloned() {
        let backlog = true;
        let queued = Queued { backlog, ..queued };
        world.client.push(&device(name), queued).unwrap();
    }
    world.client.connect();
    world
}

fn assert_saved_in_order(world: &World, ids: &[EditId]) {
    let numbers = Vec::from_iter(ids.iter().map(|id| world.seq_of(*id)));
    assert!(numbers.is_sorted(), "{numbers:?}");
}

/// An edit in a run of its own, as others carry it.
fn alone(device: &Device, queued: &Queued) -> wire::Submission {
    wire::Submission {
        token: 0,
        run: device.seal(Some(queued.group), [&queued.draft].into_iter()),
        bodies: Vec::new(),
        backlog: true,
        owes: false,
        grounds: None,
        conditions: None,
    }
}

/// A sync brings a pending edit that another of the member's devices signed.
fn hold(world: &mut World, other: &Device, queued: &Queued) {
    let (group, author, id) = (queued.group, other.author, queued.draft.id);
    let edit = cbor::decode(&queued.draft.bytes).unwrap();
    (world.client).expect(group, author, other.key.public(), id, &edit);
    (world.client).permit(group, author, id, Grounds::unchaining(other, id));
}

/// A carrier brings an edit to the host, if the author's server hands it over.
fn entrust(world: &mut World, device: &Device, queued: &Queued) {
    if (world.client).may_entrust(queued.group, device.author, queued.draft.id) {
        world.host.submit(&alone(device, queued));
    }
}

#[test]
fn no_post_overtakes_a_ban_whenever_the_majority_returns() {
    for outage_ms in (2_000..8_000).step_by(250) {
        let mut world = World::online();
        world.health = [Health::CutOff; 3];
        let banned = world.write("owner", ban("bob", true));
        world.run(outage_ms);
        let post = world.post("owner", "secret");
        world.run(300);
        world.health = [Health::Up; 3];
        world.drain();
        assert_saved_in_order(&world, &[banned, post]);
    }
}

#[test]
fn no_post_overtakes_a_change_to_private_after_a_restart() {
    let mut world = World::offline();
    let profile = Profile {
        name: "Makers".into(),
        ..Profile::default()
    };
    let replaces = world.host.ledger.entries[0].id;
    let private = Writing::new(
        Action::SetProfile {
            replaces,
            profile,
            saw: None,
            shuts: false,
        },
        1,
    );
    let private = store(&mut world, &device("owner"), private);
    let mut world = restart(world, "owner", std::slice::from_ref(&private));
    let post = world.post("owner", "secret");
    world.drain();
    assert_saved_in_order(&world, &[private.draft.id, post]);
}

#[test]
fn no_post_overtakes_the_revocation_of_a_device() {
    let mut world = World::online();
    world.health = [Health::Busy; 3];
    let lost = key("lost").public();
    let sig = Some(Device::revocation(&key("ann"), lost).into());
    let revocation = world.write("ann", Action::RevokeKey { key: lost, sig });
    world.run(10);
    world.health = [Health::Up; 3];
    let post = world.post("ann", "secret");
    world.drain();
    assert_saved_in_order(&world, &[revocation, post]);
}

#[test]
fn a_carrier_gets_no_post_that_could_pass_a_ban() {
    let (mut world, owner) = (World::offline(), device("owner"));
    let banned = store(&mut world, &owner, Writing::new(ban("bob", true), 1));
    let posts = ["regretted", "secret"].map(|text| {
        let writing = world.writing(text);
        store(&mut world, &owner, writing)
    });
    // A retraction that the carrier brings first gives the link between the two a verdict.
    let post = posts[0].draft.id;
    world.host.write("owner", Action::Retract { post });
    let head = world.host.head();
    posts.iter().for_each(|it| entrust(&mut world, &owner, it));
    assert_eq!(world.host.head(), head);
    world.client.connect();
    world.drain();
    assert_saved_in_order(&world, &[banned.draft.id, posts[1].draft.id]);
}

#[test]
fn moderation_does_not_overtake_an_approval_nor_leaving_moderation() {
    let mut world = World::offline();
    let (approval, joins_per_minute) = (Some(true), None);
    let door = Action::SetDoor {
        approval,
        joins_per_minute,
        saw: None,
    };
    world.host.write("owner", door);
    world.host.write("cat", Action::RequestJoin {});
    world.run(60_000);
    let (member, heir) = (device("cat").author, device("ann").author);
    let mut ids = vec![world.write("owner", Action::Approve { member, on: true })];
    ids.push(world.write("owner", Action::Remove { member }));
    ids.extend((0..300).map(|it| world.write("owner", ban(&it.to_string(), true))));
    ids.push(world.write("owner", Action::HandOver { member: heir }));
    ids.push(world.write("owner", Action::Leave {}));
    world.uplink_bytes_s = Some(20_000);
    world.client.connect();
    world.drain();
    assert_saved_in_order(&world, &ids);
}

#[test]
fn a_devices_edits_follow_those_of_another_that_it_holds() {
    let (mut laptop, mut world) = (World::offline(), World::online());
    let (group, other) = (world.host.group, Device::root(key("cat")));
    let join = store(&mut laptop, &other, Writing::new(JOIN, 1));
    let edit = cbor::decode(&join.draft.bytes).unwrap();
    (world.client).expect(
        group,
        other.author,
        other.key.public(),
        join.draft.id,
        &edit,
    );
    let post = world.post("cat", "hello");
    world.run(1000);
    entrust(&mut world, &other, &join);
    world.drain();
    assert_eq!(world.seq_of(post), 7);
}

#[test]
fn slow_posts_keep_their_order_through_a_restart_and_leaving_waits_for_them() {
    let mut world = World::online();
    let general = world.host.channels[0];
    world.host.write("owner", slow_down(general, 5));
    let stored = ["1", "2", "3"].map(|text| {
        let writing = world.writing(text);
        let queued = store(&mut world, &device("ann"), writing);
        world.run(100);
        queued
    });
    let mut world = restart(world, "ann", &stored[1..]);
    let mut ids = vec![stored[1].draft.id, stored[2].draft.id];
    ids.push(world.post("ann", "4"));
    world.run(100);
    ids.push(world.post("ann", "5"));
    ids.push(world.write("ann", Action::Leave {}));
    world.drain();
    assert_saved_in_order(&world, &ids);
}

#[test]
fn what_is_chained_behind_a_slow_post_passes_it_in_its_own_order() {
    let mut world = World::offline();
    let (general, liked) = (world.host.channels[0], world.host.post("bob", 0, "nice"));
    world.host.post("ann", 0, "first");
    world.host.write("owner", slow_down(general, 60));
    let [_, slow] = ["second", "third"].map(|text| world.post("ann", text));
    let given = world.write("ann", react(liked, true));
    world.client.connect();
    world.run(100);
    let taken = world.write("ann", react(liked, false));
    world.drain();
    assert_saved_in_order(&world, &[given, taken, slow]);
}

#[test]
fn a_text_that_follows_texts_names_one_that_waits_for_long_and_passes_it() {
    for is_slow in [true, false] {
        let mut world = World::online();
        let (general, other) = (world.host.channels[0], world.host.channels[1]);
        if is_slow {
            world.host.write("owner", slow_down(general, 600));
        }
        world.host.post("ann", 0, "first");
        let mut send = |channel, parent| {
            let content = Content::of(b"a text");
            let writing = Writing {
                action: Action::Post {
                    channel,
                    content,
                    parent,
                },
                follows_texts: true,
                ..world.writing("a text")
            };
            let id = world.send("ann", writing);
            world.run(2_000);
            id
        };
        let waiting = send(general, (!is_slow).then_some(MISSING));
        let passing = [(); 2].map(|()| send(other, None));
        assert_saved_in_order(&world, &passing);
        assert_eq!(world.verdict(waiting), None);
        let runs = world.submissions().into_iter();
        let edits = runs.flat_map(|it| hearth_core::Run::open(&it.run).unwrap().edits);
        for (_, edit) in edits.filter(|it| passing.contains(&it.0)) {
            assert_eq!(edit.after, Some(waiting));
        }
    }
}

#[test]
fn an_edit_that_waits_for_a_missing_one_holds_up_only_what_needs_it() {
    let mut world = World::offline();
    let revocation = world.write("owner", Action::RevokeInvite { invite: MISSING });
    let first_ban = world.write("owner", ban("bob", true));
    let reply = Action::Post {
        channel: world.host.channels[0],
        content: Content::of(b"stray"),
        parent: Some(MISSING),
    };
    let reply = world.write("owner", reply);
    let first_post = world.post("owner", "first");
    let reaction = world.write("owner", react(reply, true));
    let ids = [
        first_ban,
        first_post,
        world.post("owner", "second"),
        world.write("owner", channel("new")),
        world.write("owner", ban("ann", true)),
    ];
    world.client.connect();
    world.run(5_000);
    assert_saved_in_order(&world, &ids);
    let waiting = [revocation, reply, reaction].map(|id| world.verdict(id));
    assert_eq!((waiting, world.client.pending()), ([None; 3], 3));
}

#[test]
fn a_join_whose_invite_is_missing_holds_up_no_other_join() {
    let mut world = World::online();
    let cat = device("cat").author;
    let invitation = Invitation::new(MISSING, &key("invite"), world.host.group, &cat);
    let invitation = Some(invitation.into());
    world.write("cat", Action::Join { invitation });
    let early = world.post("cat", "needs the first");
    let ids = [world.write("cat", JOIN), world.post("cat", "hello")];
    world.run(5_000);
    assert_saved_in_order(&world, &ids);
    assert_saved_in_order(&world, &[ids[0], early]);
}

#[test]
fn an_edit_is_freed_from_one_that_was_refused() {
    let mut world = World::offline();
    world.client.set_epoch(Some(1));
    let [refused, post] = ["refused", "next"].map(|text| world.post("ann", text));
    (world.client).cancel(world.host.group, &device("ann").author, refused);
    world.client.connect();
    world.drain();
    assert_eq!(world.seq_of(post), 6);
}

#[test]
fn moderation_is_saved_while_a_suspension_holds_up_what_was_written_before_it() {
    let mut world = World::offline();
    world.health = [Health::Suspended; 3];
    let held = [
        world.post("owner", "held"),
        world.write("owner", channel("new")),
    ];
    let mut moderation = vec![world.write("owner", ban("bob", true))];
    world.client.connect();
    world.run(1_000);
    moderation.push(world.write("owner", ban("bob", false)));
    world.run(1_000);
    assert_saved_in_order(&world, &moderation);
    world.health = [Health::Up; 3];
    world.drain();
    assert_saved_in_order(&world, &held);
}

#[test]
fn a_ban_passes_a_suspension_though_a_live_post_and_a_change_to_private_wait_for_it() {
    let mut world = World::online();
    world.health = [Health::Suspended; 3];
    let (replaces, profile) = (world.host.ledger.entries[0].id, Profile::default());
    let private = Action::SetProfile {
        replaces,
        profile: Profile {
            name: "Makers".into(),
            ..profile
        },
        saw: None,
        shuts: true,
    };
    world.post("owner", "held");
    for action in [private.clone(), private] {
        world.run(5_000);
        world.write("owner", action);
    }
    world.run(5_000);
    let banned = world.write("owner", ban("bob", true));
    world.run(45_000);
    world.seq_of(banned);
}

#[test]
fn another_devices_edits_that_arrive_out_of_order_are_all_decided_and_no_post_passes_a_ban() {
    let (mut laptop, mut world, other) = (World::offline(), World::online(), device("owner"));
    let actions = [
        laptop.writing("before").action,
        ban("bob", true),
        laptop.writing("secret").action,
        channel("new"),
    ];
    let stored = actions.map(|action| {
        laptop.run(1);
        let writing = Writing::new(action, laptop.now_ms * 1000);
        store(&mut laptop, &other, writing)
    });
    let (group, key) = (world.host.group, other.key.public());
    for Queued { draft, .. } in [3, 0, 1, 2].map(|it| &stored[it]) {
        let edit = cbor::decode(&draft.bytes).unwrap();
        (world.client).expect(group, other.author, key, draft.id, &edit);
    }
    for edit in [3, 0, 2] {
        world.client.carry(alone(&other, &stored[edit])).unwrap();
    }
    world.run(5_000);
    world.client.carry(alone(&other, &stored[1])).unwrap();
    world.drain();
    assert_saved_in_order(&world, &[1, 2, 3].map(|it| stored[it].draft.id));
}

#[test]
fn a_carrier_gets_no_edit_that_an_abandoned_link_would_let_pass_what_it_undoes() {
    let (mut world, owner) = (World::offline(), device("owner"));
    let actions = [ban("bob", true), channel("new"), ban("bob", false)];
    let [given, link, lifted] = actions.map(|it| store(&mut world, &owner, Writing::new(it, 1)));
    let edit = link.draft.id;
    world.host.write("owner", Action::Abandon { edit });
    for queued in [&link, &lifted, &given, &lifted] {
        entrust(&mut world, &owner, queued);
    }
    world.client.connect();
    world.drain();
    assert_saved_in_order(&world, &[given.draft.id, lifted.draft.id]);
}

#[test]
fn a_carrier_gets_no_text_until_an_earlier_ban_has_its_verdict() {
    let (mut world, owner) = (World::offline(), device("owner"));
    let (group, banned) = (world.host.group, world.write("owner", ban("bob", true)));
    let post = world.post("owner", "secret");
    assert!(!world.client.may_entrust(group, owner.author, post));
    (world.client).settle(group, owner.author, banned, Some(Verdict::Saved(6)));
    assert!(world.client.may_entrust(group, owner.author, post));
}

#[test]
fn a_live_post_hurries_the_backlog_that_it_comes_to_wait_for_when_its_view_turns_stale() {
    let mut world = World::following(Host::new(), Following::default());
    world.health = [Health::Dead; 3];
    let (writing, backlog) = (world.writing("1"), true);
    let old = world.send("ann", Writing { backlog, ..writing });
    world.post("ann", "2");
    world.run(11_000);
    assert!(!world.status().fresh);
    world.health = [Health::Queueing; 3];
    world.meddler = Box::new(|message| !matches!(message, wire::ServerMessage::Head(_)));
    world.client.hurry();
    world.run(3_000);
    let is_old = |run| Run::open(run).unwrap().edits[0].0 == old;
    let sent = world.submissions();
    assert!(sent.iter().any(|it| is_old(&it.run) && !it.backlog));
}

/// In a storm both the view and the backlog's turn may be minutes away.
#[test]
fn a_live_post_that_waits_for_a_stale_view_hurries_the_backlog_ahead_of_it() {
    let mut world = World::following(Host::new(), Following::default());
    let (group, saved) = (world.host.group, world.view().save());
    world.health = [Health::Dead; 3];
    let writing = world.writing("1");
    let stored = [store(&mut world, &device("ann"), writing)];
    let mut world = restart(world, "ann", &stored);
    world.health = [Health::Queueing; 3];
    world.meddler = Box::new(|message| !matches!(message, wire::ServerMessage::Head(_)));
    let following = Following {
        start: Start::Saved(Box::new(View::restore(&saved).unwrap())),
        ..Following::default()
    };
    world.client.follow(group, following);
    world.run(50);
    let live = world.post("ann", "2");
    world.run(50);
    assert!(!world.status().fresh);
    let sent = world.submissions().into_iter().map(|it| {
        let first = Run::open(&it.run).unwrap().edits[0].0;
        (first, it.backlog)
    });
    let old = stored[0].draft.id;
    assert_eq!(Vec::from_iter(sent), [(old, true), (old, false)]);
    world.health = [Health::Up; 3];
    world.drain();
    assert_saved_in_order(&world, &[old, live]);
}

#[test]
fn a_live_post_does_not_pass_the_backlog_of_a_channel_that_became_slow_meanwhile() {
    let mut world = World::following(Host::new(), Following::default());
    let (group, saved) = (world.host.group, world.view().save());
    world.health = [Health::Dead; 3];
    let stored = ["1", "2"].map(|text| {
        let writing = world.writing(text);
        store(&mut world, &device("ann"), writing)
    });
    let general = world.host.channels[0];
    world.host.write("owner", slow_down(general, 5));
    let mut world = restart(world, "ann", &stored);
    let following = Following {
        start: Start::Saved(Box::new(View::restore(&saved).unwrap())),
        ..Following::default()
    };
    world.client.follow(group, following);
    let live = world.post("ann", "3");
    world.drain();
    assert_saved_in_order(&world, &[stored[0].draft.id, stored[1].draft.id, live]);
}
