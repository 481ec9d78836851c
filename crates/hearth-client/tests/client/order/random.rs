//! The same edits, written once online and one by one, and once through every kind of trouble.

use std::collections::BTreeSet;

use hearth_client::*;
use hearth_core::rules::Ledger;
use hearth_core::*;
use rand::prelude::*;

use super::script::{FIRST_WITH_SLIPS, Script, stage};
use super::state::state;
use super::{MISSING, alone, entrust, hold};
use crate::host::{Host, device, key};
use crate::world::{Health, World, config};

const SEEDS: u64 = 240;
/// From this seed on, each text follows its device's pending texts, as on a server that has peers.
const FIRST_THAT_FOLLOWS: u64 = 1 << 21;
const EDITS: usize = 40;

/// What the carriers hold of a chain.
#[derive(Clone, Copy, PartialEq)]
enum Carrier {
    /// Single edits, which they send at once.
    LacksLinks,
    /// All that comes before an edit too, so that they can wait as `peer::cargo` does.
    HasLinks,
}

/// Ann's two devices, of which one is in use at a time and holds all the pending edits.
struct Desk {
    world: World,
    script: Script,
    devices: [Device; 2],
    in_use: usize,
    /// Each edit, with the device that signed it.
    stored: Vec<(usize, Queued)>,
    /// The other device's edits that this one has yet to send.
    errands: Vec<usize>,
    view: Vec<u8>,
    carrier: Carrier,
    follows_texts: bool,
}

impl Desk {
    fn new(seed: u64) -> Self {
        let (mut host, role) = stage();
        let script = Script::new(seed, &mut host, role);
        let world = World::following(host, Following::default());
        Self {
            view: world.view().save(),
            world,
            script,
            devices: [device("ann"), Device::granted(&key("ann"), key("phone"))],
            in_use: 0,
            stored: Vec::new(),
            errands: Vec::new(),
            carrier: Carrier::LacksLinks,
            follows_texts: seed >= FIRST_THAT_FOLLOWS,
        }
    }

    fn write(&mut self, backlog: bool) {
        let (action, device) = (self.script.next(), &self.devices[self.in_use]);
        let writing = Writing {
            backlog,
            follows_texts: self.follows_texts,
            nonce: Some(Nonce((self.stored.len() as u64).to_be_bytes())),
            ..Writing::new(action.clone(), self.world.now_ms * 1000)
        };
        let queued = super::store(&mut self.world, device, writing);
        self.script.edits.push((queued.draft.id, action));
        self.stored.push((self.in_use, queued));
    }

    /// Where an edit is among all that the host has decided.
    fn turn(&self, edit: usize) -> Option<usize> {
        let id = self.script.edits[edit].0;
        self.world.host.decided.iter().position(|it| *it == id)
    }

    fn verdict(&mut self, edit: usize) -> Option<Result<(), Reason>> {
        let Ok(decided) = self.world.host.ledger.decided(&self.script.edits[edit].0);
        decided.map(|it| match it.verdict() {
            Verdict::Saved(_) => Ok(()),
            Verdict::Rejected(rejection) => Err(rejection.reason),
        })
    }

    /// Starts one of the devices from its disk.
    fn start(&mut self, in_use: usize) {
        let (now_ms, health) = (self.world.now_ms, self.world.health);
        let host = std::mem::replace(&mut self.world.host, Host::empty());
        (self.world, self.in_use) = (World::with(host, config()), in_use);
        (self.world.now_ms, self.world.health) = (now_ms, health);
        let group = self.world.host.group;
        self.world.client.set_time(now_ms);
        let following = Following {
            start: Start::Saved(Box::new(View::restore(&self.view).unwrap())),
            ..Following::default()
        };
        self.world.client.follow(group, following);
        self.errands.clear();
        for edit in 0..self.stored.len() {
            if self.turn(edit).is_some() {
                continue;
            }
            let (signer, mut queued) = self.stored[edit].clone();
            let device = &self.devices[signer];
            queued.backlog = true;
            if signer == in_use {
                self.world.client.push(device, queued).unwrap();
            } else {
                hold(&mut self.world, device, &queued);
                self.errands.push(edit);
            }
        }
        self.world.client.connect();
    }

    fn run_errands(&mut self) {
        for edit in self.errands.drain(..).rev() {
            let (signer, queued) = &self.stored[edit];
            let run = alone(&self.devices[*signer], queued);
            self.world.client.carry(run).unwrap();
        }
    }

    /// Whether an edit's chain has an undecided one, other than its `after`.
    fn rests_on_link(&self, edit: usize) -> bool {
        let after = |edit: &usize| {
            let edit: Edit = cbor::decode(&self.stored[*edit].1.draft.bytes).unwrap();
            self.script.number(edit.after?)
        };
        let mut chain = std::iter::successors(Some(edit), after).skip(2);
        chain.any(|it| self.turn(it).is_none())
    }

    fn upset(&mut self, rng: &mut SmallRng) {
        let all = [Health::Dead, Health::CutOff, Health::Busy, Health::Queueing];
        match rng.random_range(0..16) {
            0..3 => self.world.health = [*all.choose(rng).unwrap(); 3],
            3..5 => self.world.health = [Health::Up; 3],
            5 => self.start(self.in_use),
            6 if rng.random() => self.start(1 - self.in_use),
            7 => self.run_errands(),
            8 => (self.world.credit, self.world.delay_ms) = (rng.random_range(1..4), 50),
            9..11 => {
                for edit in (0..self.stored.len()).rev().filter(|_| rng.random()) {
                    if self.carrier == Carrier::LacksLinks || !self.rests_on_link(edit) {
                        let (signer, queued) = &self.stored[edit];
                        entrust(&mut self.world, &self.devices[*signer], queued);
                    }
                }
            }
            _ => {}
        }
        let longest_ms = if rng.random_bool(0.1) { 20_000 } else { 30 };
        self.world.run(rng.random_range(0..longest_ms));
    }

    /// Lets the device that is in use send all that it can. The other stays away.
    fn finish(&mut self) {
        self.world.health = [Health::Up; 3];
        let mut idle_turns = 0;
        while idle_turns < 3 {
            let decided = self.world.host.decided.len();
            self.run_errands();
            self.world.run(10_000);
            idle_turns = match self.world.host.decided.len() == decided {
                true => idle_turns + 1,
                false => 0,
            };
            self.start(self.in_use);
        }
    }

    /// The edits that `is_first` picks, and all that `follows` one of these.
    fn closure(
        &self,
        is_first: impl Fn(usize) -> bool,
        follows: impl Fn(usize, usize) -> bool,
    ) -> BTreeSet<usize> {
        let mut all = BTreeSet::new();
        for edit in 0..EDITS {
            if is_first(edit) || all.iter().any(|earlier| follows(edit, *earlier)) {
                all.insert(edit);
            }
        }
        all
    }

    fn names_missing(&self, edit: usize) -> bool {
        self.script.edits[edit].1.names().contains(&Some(MISSING))
    }

    /// Who could read the group when an edit was saved, if it was. `None` stands for strangers.
    fn readers(&self, edit: usize) -> Option<BTreeSet<Option<Did>>> {
        let (entries, mut readers) = (&self.world.host.ledger.entries, BTreeSet::new());
        let id = self.script.edits[edit].0;
        for entry in &entries[..entries.iter().position(|it| it.id == id)?] {
            let (reader, reads) = match &entry.effect {
                Effect::Found { profile, .. } | Effect::Profile { profile } => {
                    (None, profile.public)
                }
                Effect::Standing { did, to, .. } => (Some(*did), *to == Standing::Active),
                _ => continue,
            };
            match reads {
                true => readers.insert(reader),
                false => readers.remove(&reader),
            };
        }
        Some(readers)
    }
}

fn calm(seed: u64) -> Desk {
    let mut desk = Desk::new(seed);
    for _ in 0..EDITS {
        desk.write(false);
        desk.world.run(2_500);
    }
    desk
}

fn troubled(seed: u64, carrier: Carrier) -> Desk {
    let (mut desk, rng) = (Desk::new(seed), &mut SmallRng::seed_from_u64(!seed));
    desk.carrier = carrier;
    for _ in 0..EDITS {
        desk.write(rng.random_bool(0.1));
        desk.upset(rng);
    }
    desk.finish();
    desk
}

fn check(seed: u64, carrier: Carrier) {
    let (mut calm, mut desk) = (calm(seed), troubled(seed, carrier));
    let script = &desk.script;
    let lost = desk.closure(|it| desk.names_missing(it), |a, b| script.needs(a, b));
    let is_stuck = |it| lost.contains(&it) || script.is_slow(it);
    let jammed = desk.closure(is_stuck, |a, b| script.needs(a, b));
    let (mut unsure, mut forsaken) = (BTreeSet::new(), BTreeSet::new());
    for later in 0..EDITS {
        let what = |edit: usize| format!("{edit} ({:?})", script.edits[edit].1);
        let Some(turn) = desk.turn(later) else {
            assert!(lost.contains(&later), "seed {seed}: {} hangs", what(later));
            continue;
        };
        for earlier in (0..later).filter(|it| desk.turn(*it).is_none_or(|it| it > turn)) {
            let is_void = script.is_retracted(earlier)
                || script.is_retracted(later)
                || script.is_abandoned(later);
            let is_needed = script.needs(later, earlier)
                && !(script.is_slow(earlier)
                    && lost.contains(&earlier)
                    && !script.names(later, earlier));
            let passes_jam = jammed.contains(&earlier) && !is_needed;
            assert!(
                is_void || passes_jam || script.may_pass(later, earlier),
                "seed {seed}: {later} overtook {earlier}: {}, {}",
                what(later),
                what(earlier)
            );
            let passed_retraction = match script.edits[later].1 {
                Action::Retract { post } | Action::Hide { post, .. } => Some(post),
                _ => None,
            };
            let (id, action) = &script.edits[earlier];
            if passed_retraction.is_some_and(|it| it == *id || action.names().contains(&Some(it)))
                || passes_jam && !script.is_slow(earlier) && !lost.contains(&earlier)
            {
                unsure.extend([earlier, later]);
            }
            // Nothing waits for a post that is being retracted, so what passes it may have it rejected.
            let is_unsaved = desk.readers(earlier).is_none();
            if seed >= FIRST_WITH_SLIPS && is_unsaved && script.is_retracted(earlier) {
                forsaken.insert(earlier);
            }
        }
    }
    let follows = |a, b| script.names(a, b) || script.set_the_same(a, b);
    let unsure = desk.closure(|it| unsure.contains(&it) || lost.contains(&it), follows);
    let may_differ = desk.closure(|it| unsure.contains(&it) || forsaken.contains(&it), follows);
    for edit in (0..EDITS).filter(|it| !unsure.contains(it)) {
        let action = desk.script.edits[edit].1.clone();
        if action.class() != Class::Withdrawal && !may_differ.contains(&edit) {
            let verdicts = [&mut desk, &mut calm].map(|it| it.verdict(edit));
            assert_eq!(verdicts[0], verdicts[1], "seed {seed}: {edit} ({action:?})");
        }
        if let (Some(now), Some(meant)) = (desk.readers(edit), calm.readers(edit))
            && action.content().is_some()
            && !jammed.contains(&edit)
        {
            assert!(now.is_subset(&meant), "seed {seed}: {edit} gained a reader");
        }
    }
    let [now, meant] = [&desk, &calm].map(|it| state(&it.world.host, &it.script, &may_differ));
    for part in now.keys().chain(meant.keys()) {
        assert_eq!(now.get(part), meant.get(part), "seed {seed}: {part:?}");
    }
}

#[test]
fn edits_come_out_as_written_through_outages_restarts_slow_mode_carriers_and_a_paired_device() {
    (0..SEEDS).for_each(|seed| check(seed, Carrier::LacksLinks));
}

#[test]
fn so_they_do_when_many_name_a_missing_edit_and_are_abandoned() {
    (0..SEEDS).for_each(|seed| check(FIRST_WITH_SLIPS + seed, Carrier::HasLinks));
}

#[test]
fn so_they_do_when_texts_follow_texts() {
    (0..SEEDS).for_each(|seed| check(FIRST_THAT_FOLLOWS + seed, Carrier::HasLinks));
}

#[test]
fn no_edit_passes_another_where_a_link_of_their_chain_is_abandoned() {
    check(652, Carrier::LacksLinks);
}

#[test]
fn no_edit_passes_another_by_way_of_a_carrier_that_lacks_part_of_their_chain() {
    check(FIRST_WITH_SLIPS + 2658, Carrier::LacksLinks);
}

#[test]
fn no_edit_passes_one_that_is_chained_to_a_stuck_edit_by_way_of_an_abandoned_link() {
    check(FIRST_WITH_SLIPS + 16_822, Carrier::HasLinks);
}

#[test]
fn a_leaving_does_not_rely_on_a_link_that_was_sent_ahead_of_a_slow_post() {
    check(792, Carrier::LacksLinks);
}

#[test]
#[ignore = "takes minutes; SEEDS says how many to try of each kind"]
fn many_seeds() {
    use rayon::prelude::*;
    let count = std::env::var("SEEDS").map_or(20_000, |it| it.parse().unwrap());
    let seeds = (0..count)
        .into_par_iter()
        .flat_map(|it: u64| [it, FIRST_WITH_SLIPS + it]);
    let fails =
        |seed: &u64| std::panic::catch_unwind(|| check(*seed, Carrier::LacksLinks)).is_err();
    assert_eq!(seeds.filter(fails).collect::<Vec<_>>(), [0; 0]);
}
