//! A busy group stays set aside. Whatever a relay says in a poll's summary, the host's signed ones put right.

use hearth_client::{Event, Following, Unattended};
use hearth_core::wire::{ClientMessage, Problem, Reply, ServerMessage, Summary};
use hearth_core::{Action, Seq};

use crate::host::device;
use crate::world::{Health, World};

/// Longer than the time between two signed summaries.
const PATIENCE_MS: u64 = 150_000;
const FAR_AHEAD: Seq = 100_000;

/// Ann's client has set the group aside, and gets summaries to which `lie` has been done.
fn lied_to(lie: fn(&mut Summary)) -> World {
    let mut world = World::offline();
    world.client.hold(device("ann"));
    world.client.connect();
    let following = Following {
        unattended: Unattended::Busy,
        ..Following::default()
    };
    world.client.follow(world.host.group, following);
    world.until(|world| world.client.is_aside(world.host.group));
    world.meddler = Box::new(move |message| {
        if let ServerMessage::Heads(heads) = message {
            heads.summaries.iter_mut().for_each(lie);
        }
        true
    });
    world
}

/// Ann retracts a post on another device.
fn assert_hears_of_a_retraction(world: &mut World) {
    let post = world.host.post("ann", 0, "to regret");
    world.host.write("ann", Action::Retract { post });
    let seq = world.host.head();
    world.run(PATIENCE_MS);
    let tells = |event: &Event| match event {
        Event::Summary { entries, .. } => entries.iter().any(|it| it.entry.seq == seq),
        _ => false,
    };
    assert_eq!(world.count(tells), 1);
}

/// The lies end after ten seconds.
fn assert_recovers_from(lie: fn(&mut Summary)) {
    let mut world = lied_to(lie);
    world.run(10_000);
    world.meddler = Box::new(|_| true);
    (0..2).for_each(|_| assert_hears_of_a_retraction(&mut world));
    assert!(!world.client.has_untold(world.host.group));
    let (dials, sent) = (world.dials, world.sent.len());
    world.run(30_000);
    assert_eq!(world.dials, dials);
    assert!(world.sent.len() - sent < 20, "{:?}", &world.sent[sent..]);
}

#[test]
fn a_group_that_is_set_aside_shows_the_furthest_genuine_checkpoint_on_its_next_connection() {
    let mut world = lied_to(|_| {});
    let mut checkpoint = || {
        world.host.chatter(3);
        world.host.flush();
        world.host.checkpoint().unwrap()
    };
    let [older, newer, mut forged] = [(); 3].map(|()| checkpoint());
    forged.sig = older.sig;
    for signed in [newer.clone(), older, forged] {
        let (socket, message) = (world.socket(), ServerMessage::Checkpoint(signed).encode());
        world.client.receive(socket, &message);
    }
    world.sent.clear();
    let server = world.server();
    world.health[server] = Health::Dead;
    world.run(10_000);
    let shown = world
        .sent
        .iter()
        .find(|it| matches!(it, ClientMessage::Seen(_)));
    assert_eq!(shown, Some(&ClientMessage::Seen(newer.into())));
}

#[test]
fn an_own_retraction_is_told_once_though_two_summaries_name_it() {
    assert_recovers_from(|_| {});
}

#[test]
fn a_host_too_busy_for_signed_summaries_is_still_polled_and_tells_of_an_own_retraction() {
    let mut world = lied_to(|_| {});
    world.meddler = Box::new(|message| {
        if let ServerMessage::Reply(it) = message
            && matches!(it.reply, Reply::GetSummary(_))
        {
            it.reply = Reply::Problem(Problem::busy("later", 10_000));
        }
        true
    });
    world.run(PATIENCE_MS);
    for _ in 0..10 {
        let post = world.host.post("ann", 0, "to regret");
        world.host.write("ann", Action::Retract { post });
        world.events.clear();
        let is_erased = |it: &mut World| it.count(|it| matches!(it, Event::Erase { .. })) > 0;
        assert!(world.until(is_erased) < 8_000);
    }
}

#[test]
fn an_own_retraction_is_told_though_a_relay_names_it_as_anothers() {
    assert_hears_of_a_retraction(&mut lied_to(|it| it.witness.append(&mut it.own)));
}

#[test]
fn a_relay_that_names_an_entry_beyond_the_head_stops_no_signed_summary() {
    let lie = |it: &mut Summary| it.own = vec![FAR_AHEAD];
    let mut world = lied_to(lie);
    (0..2).for_each(|_| assert_hears_of_a_retraction(&mut world));
    assert_recovers_from(lie);
}

#[test]
fn a_relay_that_claims_a_gap_beyond_the_head_does_no_lasting_harm() {
    assert_recovers_from(|it| (it.after, it.last) = (FAR_AHEAD, FAR_AHEAD));
}

/// Waits as a post does, and says how many channels the view then has.
fn channels_for_a_write(world: &mut World) -> usize {
    let group = world.host.group;
    world.until(|world| {
        world.client.prepare_write(group);
        world.status().fresh || world.client.is_summarised(group)
    });
    world.view().core().unwrap().channels.len()
}

#[test]
fn writes_keep_no_busy_group_open_and_learn_of_new_channels_without_opening_it() {
    let mut world = lied_to(|_| {});
    let group = world.host.group;
    world.client.attend(group);
    for _ in 0..4 {
        assert_eq!(channels_for_a_write(&mut world), 2);
        world.run(5_000);
    }
    assert!(world.client.is_aside(group));

    let name = "news".into();
    world.host.write("owner", Action::CreateChannel { name });
    world.sent.clear();
    world.run(8_000);
    assert!(!world.client.is_summarised(group));
    (0..2).for_each(|_| assert_eq!(channels_for_a_write(&mut world), 3));
    (world.sent).retain(|it| matches!(it, ClientMessage::Call(_) | ClientMessage::Follow(_)));
    assert_eq!(world.sent.len(), 1, "{:?}", world.sent);
    assert!(world.client.is_aside(group));
    assert_hears_of_a_retraction(&mut world);
}

#[test]
fn a_relay_that_claims_a_change_of_channels_beyond_the_head_does_no_lasting_harm() {
    let mut world = lied_to(|it| it.channels = Some(FAR_AHEAD));
    world.run(10_000);
    world.meddler = Box::new(|_| true);
    world.run(PATIENCE_MS);
    assert_eq!(channels_for_a_write(&mut world), 2);
}
