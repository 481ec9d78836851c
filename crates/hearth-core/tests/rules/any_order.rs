//! Whatever order copies and proofs come back in, each thing ends with the value that the true history gives it.
//!
//! The truth is kept apart from the rules: an edit came after all that the log held when it was first saved.
//! A thing's right values are the strictest among its edits that no other came after.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::rules::{MemoryLedger, RULES_VERSION, SIGHT_SINCE_RULES};
use hearth_core::*;
use rand::prelude::*;

use crate::losses::{Host, Kept};
use crate::sealing::ban;
use crate::stage::{JOIN, did, profile, role};

/// Something that edits set. Bob's role lets him limit channels, and the moderator's lets him do anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    Membership,
    BobsRole,
    ModsRole,
    Slow,
    ReadOnly,
    Approval,
    Joins,
    Hidden,
    Private,
}

use Thing::*;

const THINGS: [Thing; 9] = [
    Membership, BobsRole, ModsRole, Slow, ReadOnly, Approval, Joins, Hidden, Private,
];
/// Values are numbers, and the higher is the stricter, except that these two are alike.
const ACTIVE: u16 = 0;
const LEFT: u16 = 1;
const REMOVED: u16 = 2;
const BANNED: u16 = 3;

fn value(host: &mut Host, post: EditId, thing: Thing) -> u16 {
    match thing {
        Membership => match host.standing("bob") {
            Some(Standing::Active) => ACTIVE,
            Some(Standing::Removed) => REMOVED,
            Some(Standing::Banned) => BANNED,
            _ => LEFT,
        },
        BobsRole => host.member("bob").unwrap().roles.is_empty().into(),
        ModsRole => host.member("mod").unwrap().roles.is_empty().into(),
        Slow => host.slowness(),
        ReadOnly => host.core().channels[0].read_only.is_some().into(),
        Approval => host.core().door.approval.into(),
        Joins => host.core().door.joins_per_minute / 1000,
        Hidden => host.mark(post).hidden.is_some().into(),
        Private => (!host.core().profile.public).into(),
    }
}

/// Does with a copy what a personal server does. Says whether the host has dealt with it.
fn bring(host: &mut Host, author: &str, edit: &Kept, proofs: &mut Vec<Attestation>) -> bool {
    let epoch = host.trust().epoch;
    let old = Vec::from_iter(proofs.iter().filter(|it| it.epoch < epoch).cloned());
    let (group, id) = (host.group.unwrap(), edit.written.id);
    let precedent = Precedent::of(group, id, &old);
    let answer = host.admit_with(&edit.written, precedent.clone());
    let Some(new) = host.attest(id, answer) else {
        return answer.verdict().is_some();
    };
    let vagueness = |it: Option<Precedent>| {
        let saved = it.filter(Precedent::proves_saving);
        saved.map(|it| it.first_origin().vagueness())
    };
    let (was, is) = (
        vagueness(precedent.clone()),
        vagueness(Precedent::of(group, id, std::slice::from_ref(&new))),
    );
    if is.is_some() || was.is_none() {
        proofs.truncate(usize::from(was.is_some()));
        proofs.push(new);
    }
    if was.is_some() && was < is && host.rules >= 5 {
        let prove = host.draft(author, Action::Prove { edit: id });
        return host
            .admit_with(&prove.written, precedent)
            .verdict()
            .is_some();
    }
    true
}

/// A copy of an edit, with its author and its proofs.
type Parcel<'a> = (&'a str, &'a Kept, Vec<Attestation>);

/// Tries every order of `left`, in which `None` is the end of the seal, and gives each outcome to `judge`.
fn every_order(
    host: &mut Host,
    left: &[Option<Parcel>],
    waiting: &[Parcel],
    judge: &mut impl FnMut(&mut Host),
) {
    if left.is_empty() {
        assert!(waiting.is_empty());
        return judge(host);
    }
    for next in 0..left.len() {
        let (mut host, mut left, mut waiting) = (host.fork(), left.to_vec(), waiting.to_vec());
        match left.remove(next) {
            Some(parcel) => waiting.push(parcel),
            None => host.unseal(),
        }
        waiting.retain(|(name, edit, proofs)| !bring(&mut host, name, edit, &mut proofs.clone()));
        every_order(&mut host, &left, &waiting, judge);
    }
}

/// Loses short histories, and brings back a bare copy of each edit, the last one's proof, and any of the
/// others'. Returns how many orders end wrongly, and how many there are.
fn short_histories(rules: u16, last: &[&str]) -> (usize, usize) {
    let mut host = Host::under(rules);
    let lost = Vec::from_iter(last.iter().map(|&verb| {
        let (name, action) = match verb {
            "ban" | "unban" => ("mod", ban("bob", verb == "ban")),
            "join" => ("bob", JOIN),
            seconds => ("owner", host.slow(seconds.parse().unwrap())),
        };
        (name, host.keep(name, action))
    }));
    let before = (host.standing("bob"), host.slowness());
    host.restore_sealed();
    let (mut wrong, mut all) = (0, 0);
    for proved in 1 << (lost.len() - 1)..1 << lost.len() {
        let mut steps = vec![None];
        for (at, (name, edit)) in lost.iter().enumerate() {
            let proofs = vec![edit.attestations[0].unverified().unwrap()];
            steps.push(Some((*name, edit, Vec::new())));
            steps.extend((proved >> at & 1 == 1).then_some(Some((*name, edit, proofs))));
        }
        every_order(&mut host, &steps, &[], &mut |host| {
            wrong += usize::from((host.standing("bob"), host.slowness()) != before);
            all += 1;
        });
    }
    (wrong, all)
}

/// An edit, and what is true of it.
struct Deed {
    author: &'static str,
    kept: Kept,
    sets: BTreeMap<Thing, u16>,
    /// The epoch in which it was first saved, and the edits that the log held then.
    first: Option<(u32, BTreeSet<usize>)>,
    /// Whether a later epoch has decided a copy of it as a new edit.
    was_taken_for_new: bool,
}

/// One of a member's two devices, or with no name a carrier.
type Holder = (&'static str, bool);

/// How harsh a disaster is.
#[derive(Clone, Copy)]
struct Scene {
    restores: usize,
    /// The chances that a sibling or a carrier has a copy, that a verdict is not heard, and that a holder stays away.
    copied: f64,
    unheard: f64,
    absent: f64,
}

struct Disaster {
    host: Host,
    scene: Scene,
    rng: StdRng,
    post: EditId,
    helpers: EditId,
    deeds: Vec<Deed>,
    held: BTreeMap<Holder, BTreeMap<usize, Vec<Attestation>>>,
    present: Vec<Holder>,
}

impl Disaster {
    fn live(rules: u16, scene: Scene, seed: u64) -> Self {
        let mut host = Host::under(rules);
        host.is_unaudited = rules == 4;
        let spec = role("helpers", 1, &[Permission::Channels]);
        let mut it = Self {
            post: host.keep("ann", host.post()).written.id,
            helpers: host.keep("owner", Action::CreateRole { spec }).written.id,
            host,
            scene,
            rng: StdRng::seed_from_u64(seed),
            deeds: Vec::new(),
            held: BTreeMap::new(),
            present: Vec::new(),
        };
        // A history is about a few things, so that it sets each of them often.
        let things: &[Thing] = match seed % 4 {
            0 => &[Membership, Membership, BobsRole, Slow],
            1 => &[Slow, ReadOnly, ModsRole],
            2 => &[Membership, Approval, Joins],
            _ => &THINGS,
        };
        (0..it.rng.random_range(0..6)).for_each(|_| it.write(things));
        let mut backups = vec![it.host.ledger.clone()];
        (0..it.rng.random_range(4..40)).for_each(|_| it.write(things));
        for later in (0..scene.restores).rev() {
            it.host
                .restore_sealed_from(backups.choose(&mut it.rng).unwrap().clone());
            backups.push(it.bring_back(things, if later == 0 { scene.absent } else { 0.4 }));
        }
        it
    }

    fn value(&mut self, thing: Thing) -> u16 {
        value(&mut self.host, self.post, thing)
    }

    /// An edit that changes a thing, with its author and what it sets.
    fn change(&mut self, thing: Thing) -> (&'static str, Action, BTreeMap<Thing, u16>) {
        let (now, coin) = (self.value(thing), self.rng.random::<bool>());
        let mut author = *["owner", "mod"].choose(&mut self.rng).unwrap();
        let (on, channel, member) = (now == 0, self.host.general, did("bob"));
        let mut sets = BTreeMap::from([(thing, u16::from(on))]);
        let core = (self.host.rules >= SIGHT_SINCE_RULES).then(|| self.host.core());
        let (entrance, limits) = core
            .map(|it| (it.entrance(), it.channels[0].limits()))
            .unzip();
        let action = match thing {
            Membership => {
                let (name, action, to) = match (now, self.rng.random_range(0..4)) {
                    (BANNED, _) => (author, ban("bob", false), LEFT),
                    (_, 0) | (ACTIVE, 1) => (author, ban("bob", true), BANNED),
                    (ACTIVE, 2) => (author, Action::Remove { member }, REMOVED),
                    (ACTIVE, _) => ("bob", Action::Leave {}, LEFT),
                    _ => ("bob", JOIN, ACTIVE),
                };
                author = name;
                sets.insert(thing, to);
                action
            }
            BobsRole => Action::AssignRole {
                role: self.helpers,
                member,
                on: !on,
            },
            ModsRole => {
                author = "owner";
                Action::AssignRole {
                    role: self.host.moderators,
                    member: did("mod"),
                    on: !on,
                }
            }
            Slow => {
                let seconds = (now + 1 + u16::from(coin)) % 3;
                if self.value(BobsRole) == 0 && self.rng.random() {
                    author = "bob";
                }
                sets.insert(thing, seconds);
                Action::LimitChannel {
                    channel,
                    read_only: None,
                    slow: Some(seconds),
                    saw: limits,
                }
            }
            ReadOnly => {
                let slow = coin.then(|| self.rng.random_range(0..3));
                sets.extend(slow.map(|it| (Slow, it)));
                Action::LimitChannel {
                    channel,
                    read_only: Some(on),
                    slow,
                    saw: limits,
                }
            }
            Approval | Joins => {
                sets.extend(coin.then_some((Joins, u16::from(on))));
                Action::SetDoor {
                    approval: (thing == Approval).then_some(on),
                    joins_per_minute: sets.get(&Joins).map(|it| it * 1000),
                    saw: entrance,
                }
            }
            Hidden => Action::Hide {
                post: self.post,
                on,
            },
            Private => Action::SetProfile {
                replaces: self.host.core().profile_version.unwrap().id,
                profile: Profile {
                    public: !on,
                    ..profile(true)
                },
                saw: entrance,
                shuts: false,
            },
        };
        (author, action, sets)
    }

    fn write(&mut self, things: &[Thing]) {
        let thing = *things.choose(&mut self.rng).unwrap();
        let (author, action, sets) = self.change(thing);
        let (at, is_phone) = (self.deeds.len(), self.rng.random());
        self.deeds.push(Deed {
            author,
            kept: self.host.draft(&format!("{author}/{is_phone}"), action),
            sets,
            first: None,
            was_taken_for_new: false,
        });
        // An edit that the seal holds back is given up, so all that returns has had a verdict.
        self.held
            .entry((author, is_phone))
            .or_default()
            .insert(at, Vec::new());
        let is_heard = !self.rng.random_bool(self.scene.unheard);
        if !self.send((author, is_phone), at, is_heard) {
            self.held.entry((author, is_phone)).or_default().remove(&at);
            return;
        }
        for holder in [(author, !is_phone), ("", false)] {
            if self.rng.random_bool(self.scene.copied) {
                self.held.entry(holder).or_default().insert(at, Vec::new());
            }
        }
    }

    fn saved(&self) -> BTreeSet<usize> {
        let ids = BTreeSet::from_iter(self.host.ledger.entries.iter().map(|it| it.id));
        BTreeSet::from_iter(
            (0..self.deeds.len()).filter(|&at| ids.contains(&self.deeds[at].kept.written.id)),
        )
    }

    fn send(&mut self, holder: Holder, at: usize, is_heard: bool) -> bool {
        let (earlier, epoch) = (self.saved(), self.host.trust().epoch);
        let (deed, mut proofs) = (&self.deeds[at], self.held[&holder][&at].clone());
        let id = deed.kept.written.id;
        let is_proved = proofs
            .iter()
            .any(|it| matches!(it.edits[0].verdict, Verdict::Saved(_)));
        let is_unknown = !is_proved && !earlier.contains(&at) && !self.host.has_heard_of(id);
        let is_over = bring(&mut self.host, deed.author, &deed.kept, &mut proofs);
        let is_saved = self.saved().contains(&at);
        let deed = &mut self.deeds[at];
        deed.was_taken_for_new |= deed.first.is_some() && is_unknown && is_over;
        if is_saved {
            deed.first.get_or_insert((epoch, earlier));
        }
        if is_heard && !holder.0.is_empty() {
            self.held.entry(holder).or_default().insert(at, proofs);
        }
        is_over
    }

    /// Each holder that is not absent sends its edits in order, and they interleave. A seal does not wait
    /// for them all. Returns a backup from along the way.
    fn bring_back(&mut self, things: &[Thing], absent: f64) -> MemoryLedger {
        #[derive(Clone, Copy)]
        enum Turn {
            Send(Holder),
            Write,
            BackUp,
            Unseal,
        }
        self.present = Vec::from_iter(
            self.held
                .keys()
                .copied()
                .filter(|_| !self.rng.random_bool(absent)),
        );
        let each = self
            .present
            .iter()
            .flat_map(|it| self.held[it].keys().map(|_| Turn::Send(*it)));
        let mut turns = Vec::from_iter(each.chain([Turn::BackUp]));
        turns.extend(vec![Turn::Write; self.rng.random_range(0..8)]);
        turns.extend(self.rng.random::<bool>().then_some(Turn::Unseal));
        turns.shuffle(&mut self.rng);
        let (mut unsent, mut waiting, mut backup) = (self.held.clone(), Vec::new(), None);
        for turn in turns.into_iter().chain([Turn::Unseal]) {
            match turn {
                Turn::Send(holder) => {
                    waiting.extend(
                        unsent
                            .get_mut(&holder)
                            .unwrap()
                            .pop_first()
                            .map(|it| (holder, it.0)),
                    );
                }
                Turn::Write => self.write(things),
                Turn::BackUp => backup = Some(self.host.ledger.clone()),
                Turn::Unseal => self.host.unseal(),
            }
            let mut before = usize::MAX;
            while std::mem::replace(&mut before, waiting.len()) != waiting.len() {
                waiting.retain(|&(holder, at)| !self.send(holder, at, true));
            }
        }
        backup.unwrap()
    }

    /// The edits that set one of `things` and came before an edit, or before one of those.
    fn before(&self, at: usize, things: &[Thing]) -> BTreeSet<usize> {
        let (mut found, mut unread) = (BTreeSet::new(), vec![at]);
        while let Some(next) = unread.pop() {
            let earlier = self.deeds[next].first.iter().flat_map(|it| &it.1);
            let sets_one = |it: &&usize| {
                things
                    .iter()
                    .any(|thing| self.deeds[**it].sets.contains_key(thing))
            };
            unread.extend(earlier.filter(sets_one).filter(|it| found.insert(**it)));
        }
        found
    }

    /// The edits that set a thing, were ever saved, and are back or with someone who is.
    fn back(&self, thing: Thing) -> Vec<usize> {
        let mut all = self.saved();
        all.extend(self.present.iter().flat_map(|it| self.held[it].keys()));
        let counts = |deed: &Deed| deed.first.is_some() && deed.sets.contains_key(&thing);
        Vec::from_iter(all.into_iter().filter(|&at| counts(&self.deeds[at])))
    }

    /// Those that none of the others came after.
    fn last(&self, thing: Thing) -> Vec<usize> {
        let back = self.back(thing);
        let replaced = BTreeSet::from_iter(back.iter().flat_map(|&at| self.before(at, &[thing])));
        Vec::from_iter(back.into_iter().filter(|at| !replaced.contains(at)))
    }

    /// Whether someone who is back was told of an edit's first saving.
    fn is_proved(&self, at: usize) -> bool {
        let epoch = self.deeds[at].first.as_ref().map(|it| it.0);
        let mut proofs = self
            .present
            .iter()
            .flat_map(|it| self.held[it].get(&at))
            .flatten();
        proofs.any(|it| Some(it.epoch) == epoch)
    }

    /// The values that a thing may end with.
    fn right_values(&self, thing: Thing) -> BTreeSet<u16> {
        let last = self.last(thing);
        let mut values = BTreeSet::from_iter(last.iter().map(|&at| self.deeds[at].sets[&thing]));
        let strictest = values.last().copied();
        values
            .retain(|&it| Some(it) == strictest || (thing, strictest) == (Membership, Some(LEFT)));
        if (thing, strictest) != (BobsRole, Some(0)) {
            return values;
        }
        // A later change of standing takes a role, and so does any parting that the giving did not follow.
        let is_taken = |giving: usize| {
            let earlier = self.before(giving, &[Membership]);
            self.back(Membership).into_iter().any(|at| {
                self.before(at, &[BobsRole]).contains(&giving)
                    || !earlier.contains(&at) && self.deeds[at].sets[&Membership] != ACTIVE
            })
        };
        last.into_iter().map(|at| is_taken(at).into()).collect()
    }

    /// Whether the last end of approval was written apart from a profile that keeps the group private.
    /// Together they could let anyone in.
    fn is_door_apart_from_privacy(&self) -> bool {
        let follows = |a: usize, b| self.deeds[a].first.iter().any(|it| it.1.contains(&b));
        let is_apart = |door: usize| {
            self.last(Private).into_iter().any(|at| {
                self.deeds[at].sets[&Private] == 1 && !(follows(at, door) || follows(door, at))
            })
        };
        self.last(Approval).into_iter().any(is_apart)
    }

    fn judge(&mut self, thing: Thing) -> &'static str {
        let (now, right) = (self.value(thing), self.right_values(thing));
        let things = [thing, if thing == BobsRole { Membership } else { thing }];
        let (saved, last) = (self.saved(), things.map(|it| self.last(it)).concat());
        let is_copy = |(at, deed): (usize, &Deed)| {
            deed.was_taken_for_new
                && !self.is_proved(at)
                && things.iter().any(|it| deed.sets.contains_key(it))
        };
        let is_loose =
            right.first() > Some(&now) && (thing, right.last()) != (Membership, Some(&LEFT));
        // A role waits for its holder's joining, and a profile with no proof for the one that it replaces.
        let waits = |&at: &usize| {
            !saved.contains(&at)
                && !self.deeds[at].was_taken_for_new
                && (thing == BobsRole || !self.is_proved(at))
        };
        match () {
            () if right.is_empty() => "never set",
            () if right.contains(&now) => "right",
            () if self.scene.absent > 0.0 && last.iter().any(waits) => "waits for someone absent",
            () if (thing, now) == (Approval, 1) && self.is_door_apart_from_privacy() => {
                "excused, approval stays on"
            }
            () if !self.deeds.iter().enumerate().any(is_copy) => "wrong",
            () if is_loose => "excused, too loose",
            () => "excused, too strict",
        }
    }
}

/// How things end in random disasters. The one excuse is the stated limit: a copy that was decided as a new
/// edit before any proof named it, and whose own proof nobody brought.
fn tally(rules: u16, scene: Scene) -> BTreeMap<&'static str, Vec<(u64, Thing)>> {
    let seeds = std::env::var("SEEDS").map_or(150, |it| it.parse().unwrap());
    let mut ends = BTreeMap::<_, Vec<_>>::new();
    for seed in 0..seeds {
        let mut disaster = Disaster::live(rules, scene, seed);
        for thing in THINGS {
            ends.entry(disaster.judge(thing))
                .or_default()
                .push((seed, thing));
        }
    }
    println!(
        "rules {rules}: {:?}",
        BTreeMap::from_iter(ends.iter().map(|(end, all)| (end, all.len())))
    );
    ends
}

/// `excused` is how many things end too loose, too strict, and with approval on, in the usual seeds.
#[track_caller]
fn only_version_4_fails(scene: Scene, excused: [usize; 3]) {
    let ends = tally(RULES_VERSION, scene);
    assert_eq!(ends.get("wrong"), None);
    let count = |end| ends.get(&*format!("excused, {end}")).map_or(0, Vec::len);
    let counts = ["too loose", "too strict", "approval stays on"].map(count);
    assert!(
        counts == excused || std::env::var("SEEDS").is_ok(),
        "{counts:?}"
    );
    assert!(counts.iter().sum::<usize>() * 10 < ends["right"].len());
    assert!(tally(4, scene).contains_key("wrong"));
}

const HARSH: Scene = Scene {
    restores: 1,
    copied: 0.4,
    unheard: 0.25,
    absent: 0.0,
};

#[test]
fn every_order_of_bans_ends_as_it_was() {
    for history in [["ban", "unban", "join"], ["ban", "unban", "ban"]] {
        assert_eq!(short_histories(RULES_VERSION, &history), (0, 6600));
    }
}

#[test]
fn every_order_of_limits_ends_as_it_was() {
    assert_eq!(
        short_histories(RULES_VERSION, &["600", "0", "5"]),
        (0, 6600)
    );
    assert_eq!(short_histories(RULES_VERSION, &["600", "0"]), (0, 144));
    assert!(short_histories(4, &["600", "0"]).0 > 0);
}

#[test]
fn random_histories_with_every_proof() {
    only_version_4_fails(
        Scene {
            unheard: 0.0,
            ..HARSH
        },
        [0, 0, 0],
    );
}

#[test]
fn random_histories_with_unheard_verdicts() {
    only_version_4_fails(HARSH, [2, 14, 0]);
}

#[test]
fn random_histories_with_absent_members() {
    only_version_4_fails(
        Scene {
            absent: 0.25,
            ..HARSH
        },
        [6, 19, 0],
    );
}

#[test]
fn random_histories_with_two_restores() {
    only_version_4_fails(
        Scene {
            restores: 2,
            ..HARSH
        },
        [10, 14, 0],
    );
}

#[test]
fn random_histories_with_two_restores_and_every_proof() {
    only_version_4_fails(
        Scene {
            restores: 2,
            unheard: 0.0,
            ..HARSH
        },
        [3, 0, 0],
    );
}

/// The end of approval returns with no known place after the profile, and its proof comes later.
#[test]
fn approval_ends_though_an_earlier_profile_is_proved_late() {
    let scene = Scene {
        restores: 2,
        unheard: 0.0,
        ..HARSH
    };
    let end = Disaster::live(RULES_VERSION, scene, 939).judge(Approval);
    assert_eq!(end, "right");
}

#[test]
fn approval_ends_once_the_copy_of_a_profile_is_proved_to_be_older() {
    let mut host = Host::new();
    let door = |on| Action::SetDoor {
        approval: Some(on),
        joins_per_minute: None,
        saw: None,
    };
    host.keep("owner", door(true));
    host.back_up();
    let private = Action::SetProfile {
        replaces: host.core().profile_version.unwrap().id,
        profile: Profile {
            public: false,
            ..profile(true)
        },
        saw: None,
        shuts: false,
    };
    let (private, mut opening) = (host.keep("owner", private), host.keep("owner", door(false)));
    host.restore();
    host.replay(&private);
    host.take_back(&mut opening);
    assert!(host.core().door.approval);
    host.prove("owner", &private);
    assert!(!host.core().door.approval);
}

#[test]
#[should_panic = "known issue"]
fn approval_ends_though_the_proof_that_allows_it_changes_the_profile() {
    let mut host = Host::new();
    let door = |on| Action::SetDoor {
        approval: Some(on),
        joins_per_minute: None,
        saw: None,
    };
    host.keep("owner", door(true));
    host.back_up();
    let [first, mut second] = ["first", "second"].map(|about| {
        let private = Action::SetProfile {
            replaces: host.core().profile_version.unwrap().id,
            profile: Profile {
                public: false,
                about: about.into(),
                ..profile(true)
            },
            saw: None,
            shuts: false,
        };
        host.keep("owner", private)
    });
    let mut opening = host.keep("owner", door(false));
    host.restore();
    host.replay(&first);
    host.take_back(&mut opening);
    assert!(host.core().door.approval);
    host.take_back(&mut second);
    assert_eq!(host.core().profile.about, "second");
    assert!(!host.core().door.approval, "known issue");
}
