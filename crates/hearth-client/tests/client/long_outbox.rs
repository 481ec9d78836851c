//! A long outbox costs time and memory only for the edits that are being sent.

use std::collections::BTreeMap;

use hearth_client::*;
use hearth_core::wire::call::Body;
use hearth_core::*;

use crate::host::{Host, JOIN, device};
use crate::world::{Health, World};

/// Posts that are drafted together all follow the same edit.
#[test]
fn posts_that_were_written_at_once_share_round_trips_though_the_view_is_stale() {
    let mut world = World::following(Host::new(), Following::default());
    let (ann, group, mut ids) = (device("ann"), world.host.group, Vec::new());
    world.health = [Health::Dead; 3];
    world.run(11_000);
    for round in 0..40 {
        let drafts = (0..16).map(|writer| {
            let writing = world.writing(&format!("{round} of {writer}"));
            world.client.draft(&ann, Some(group), writing).unwrap()
        });
        for queued in Vec::from_iter(drafts) {
            ids.push(queued.draft.id);
            world.client.push(&ann, queued).unwrap();
        }
    }
    world.meddler = Box::new(|message| !matches!(message, wire::ServerMessage::Head(_)));
    world.health = [Health::Up; 3];
    world.client.hurry();
    world.drain();
    assert!(ids.iter().map(|it| world.seq_of(*it)).is_sorted());
    let runs = world.submissions().len();
    assert!(runs <= 8, "{runs} runs");
}

/// A caller's disk.
#[derive(Default)]
struct Disk {
    bodies: BTreeMap<EditId, Body>,
    /// How many of the client's events it has looked at.
    seen: usize,
}

impl Disk {
    fn queue(&mut self, world: &mut World, name: &str, text: &str) -> EditId {
        let (author, group) = (device(name), Some(world.host.group));
        let queued = world.client.draft(&author, group, world.writing(text));
        let mut queued = queued.unwrap();
        let (owner, post) = (author.author, queued.draft.id);
        let body = Body {
            uri: PostUri { owner, post },
            bytes: queued.body.take().unwrap(),
            uncached: false,
        };
        self.bodies.insert(post, body);
        world.client.push_unread(&author, queued).unwrap();
        post
    }

    /// The client's new requests.
    fn asked(&mut self, world: &World) -> Vec<(u64, Vec<EditId>)> {
        let new = &world.events[std::mem::replace(&mut self.seen, world.events.len())..];
        let asked = new.iter().filter_map(|event| match event {
            Event::Borrow { token, edits } => Some((*token, edits.clone())),
            _ => None,
        });
        asked.collect()
    }

    fn lend(&self, world: &mut World, (token, edits): (u64, Vec<EditId>)) {
        let bodies = edits
            .into_iter()
            .map(|it| (it, self.bodies.get(&it).cloned()));
        world.client.lend(token, bodies);
    }

    /// Lends until all is saved. Returns the most bytes that were asked for at one time.
    fn drain(&mut self, world: &mut World) -> usize {
        let (mut most, end_ms) = (0, world.now_ms + 120_000);
        while world.client.pending() > 0 {
            assert!(world.now_ms < end_ms, "it never drained");
            let asked = self.asked(world);
            let edits = asked.iter().flat_map(|it| &it.1);
            let sizes = edits.filter_map(|it| Some(self.bodies.get(it)?.bytes.len()));
            most = most.max(sizes.sum());
            asked.into_iter().for_each(|it| self.lend(world, it));
            world.run(5);
        }
        most
    }

    fn assert_all_arrived(&self, world: &World) {
        for (id, body) in &self.bodies {
            assert!(world.seq_of(*id) > 0);
            assert!(world.host.bodies.contains_key(&Cid::of(&body.bytes)));
        }
    }
}

#[test]
fn bodies_are_read_a_few_at_a_time_and_again_for_each_sending() {
    let (mut world, mut disk) = (World::offline(), Disk::default());
    let long = |number| format!("{number:060000}");
    let ids = Vec::from_iter((0..60).map(|it| disk.queue(&mut world, "ann", &long(it))));
    world.run(60_000);
    assert!(disk.asked(&world).is_empty());
    world.health = [Health::Busy; 3];
    world.client.connect();
    world.until(|world| world.count(|it| matches!(it, Event::Borrow { .. })) > 0);
    let first = disk.asked(&world).remove(0);
    disk.lend(&mut world, first);
    world.until(|world| !world.submissions().is_empty());
    world.health = [Health::Up; 3];
    assert!(disk.drain(&mut world) < 600_000);
    assert!(ids.iter().map(|it| world.seq_of(*it)).is_sorted());
    disk.assert_all_arrived(&world);
}

#[test]
fn many_members_take_turns_at_the_disk() {
    let (mut world, mut disk) = (World::offline(), Disk::default());
    for name in (0..100).map(|it| format!("member {it}")) {
        world.host.write(&name, JOIN);
        for number in 0..3 {
            disk.queue(&mut world, &name, &format!("{name:>20}{number:0980}"));
        }
    }
    world.client.connect();
    assert!(disk.drain(&mut world) <= 32 * 3_000);
    disk.assert_all_arrived(&world);
}

#[test]
fn a_body_that_is_retracted_while_it_is_read_is_not_sent() {
    let (mut world, mut disk) = (World::online(), Disk::default());
    let [post, _] = ["regretted", "kept"].map(|it| disk.queue(&mut world, "ann", it));
    world.run(1);
    let asked = disk.asked(&world).remove(0);
    world.write("ann", Action::Retract { post });
    disk.lend(&mut world, asked);
    disk.drain(&mut world);
    let sent = world.submissions().into_iter().flat_map(|it| &it.bodies);
    assert_eq!(Vec::from_iter(sent.map(|it| &it.bytes[..])), [b"kept"]);
}

#[test]
fn a_caller_who_is_behind_with_verdicts_gets_only_those_of_withdrawals() {
    let mut world = World::online();
    let post = world.post("ann", "regretted");
    world.drain();
    world.client.pause(true);
    let later = world.post("ann", "later");
    let retraction = world.write("ann", Action::Retract { post });
    world.run(10_000);
    assert!(world.verdict(retraction).is_some() && world.verdict(later).is_none());
    world.client.pause(false);
    world.drain();
    assert_eq!(world.dials, 1);
}
