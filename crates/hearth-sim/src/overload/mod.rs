//! Overloads, and whether their effects end when they do.
//!
//! A crowd of real clients writes to one private group and reads it, through three modelled
//! [nodes](node) of one core each. Twice in a run the nodes lose most of their cores for some
//! seconds, while absent members return with backlogs or a node restarts. The crowd's own
//! retries are then all that can keep the nodes busy.

mod cpu;
mod group;
mod member;
mod network;
mod node;
mod oracle;

use std::ops::Range;

use hearth_client::Writing;
use hearth_core::{Action, SecretKey};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::group::Group;
use self::member::Member;
use self::network::{Network, Packet};
use self::node::{Deed, Node};
use self::oracle::Oracle;

const NODES: usize = 3;

// Places in the crowd. The first writer owns the group.
const WRITERS: Range<usize> = 0..240;
const READERS: Range<usize> = 240..250;
const ABSENTEES: Range<usize> = 250..350;
/// One who tries to read and never joined.
const OUTSIDER: usize = 350;

/// The chance of a live edit in each millisecond.
const EDIT_CHANCE: f64 = 0.01;
const OVERLOADS: usize = 2;
/// Writers and readers connect over this time.
const ARRIVING_MS: u64 = 3_000;
/// Useful work must be back to normal this soon after an overload, and then stay so for a while.
const RECOVERY_MS: u64 = 10_000;
const NORMAL_MS: u64 = 3_000;
/// Normal means that nobody has waited longer than this for a verdict, a view or an entry.
const TIMELY_MS: u64 = 1_000;
const LOOK_MS: u64 = 100;

/// How a run's overloads ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// The time that passed.
    pub simulated_ms: u64,
    /// The longest time from the end of an overload until work was last other than normal.
    pub slowest_ms: u64,
    /// The connections that clients began.
    pub dials: u64,
}

/// Runs the overloads that `seed` draws.
///
/// # Panics
/// If work is not back to normal within ten seconds of one, or a promise is broken.
pub fn overload(seed: u64) -> Recovery {
    let mut world = World::new(StdRng::seed_from_u64(seed));
    world.arrive();
    world.stay_normal("before any overload");
    let mut slowest_ms = 0;
    for number in 0..OVERLOADS {
        let trouble = Trouble::draw(&mut world.rng);
        tracing::info!(ms = world.now_ms, ?trouble);
        // Each overload bans a reader. The first has a full view, and the second is light.
        world.suffer(&trouble, READERS.start + number);
        slowest_ms = slowest_ms.max(world.recover());
        world.stay_normal("ten seconds after an overload");
        for absentee in &mut world.crowd[ABSENTEES] {
            absentee.client(world.now_ms).disconnect();
        }
    }
    Recovery {
        simulated_ms: world.now_ms,
        slowest_ms,
        dials: world.network.dials,
    }
}

/// One overload. Its times count from its start.
#[derive(Debug)]
struct Trouble {
    lasts_ms: u64,
    /// What each node gets of each millisecond.
    spans_us: [u64; NODES],
    /// How many absentees return, and the most edits that one brings.
    returning: usize,
    backlog: usize,
    /// A node that is down, and when.
    restart: Option<(usize, Range<u64>)>,
}

impl Trouble {
    fn draw(rng: &mut StdRng) -> Self {
        let lasts_ms = rng.random_range(2_000..6_000);
        let down_ms = rng.random_range(0..lasts_ms - 500);
        let down_ms = down_ms..rng.random_range(down_ms + 500..lasts_ms);
        // Both at once can leave one node ten seconds of work that no client could spare it.
        let (returning, restart) = match rng.random_ratio(2, 3) {
            true => (rng.random_range(0..=ABSENTEES.len()), None),
            false => (0, Some((rng.random_range(0..NODES), down_ms))),
        };
        Self {
            lasts_ms,
            spans_us: [(); NODES].map(|()| rng.random_range(20..500)),
            returning,
            backlog: rng.random_range(1..=6),
            restart,
        }
    }
}

struct World {
    rng: StdRng,
    now_ms: u64,
    group: Group,
    /// `None` while it is down.
    nodes: [Option<Node>; NODES],
    spans_us: [u64; NODES],
    crowd: Vec<Member>,
    network: Network,
    oracle: Oracle,
}

impl World {
    fn new(mut rng: StdRng) -> Self {
        let crowd = (0..=OUTSIDER).map(|place| Member::new(place, &mut rng));
        let crowd: Vec<_> = crowd.collect();
        let members: Vec<_> = crowd[..OUTSIDER].iter().map(|it| &it.device).collect();
        let group = Group::found(SecretKey::from_seed(&rng.random()), &members);
        let mut oracle = Oracle::default();
        oracle.catch_up(&group);
        Self {
            network: Network::new(rng.random_range(10..=80)),
            rng,
            now_ms: 0,
            group,
            nodes: [(); NODES].map(|()| Some(Node::default())),
            spans_us: [1_000; NODES],
            crowd,
            oracle,
        }
    }

    fn arrive(&mut self) {
        for place in READERS.chain([OUTSIDER]) {
            let is_light = !place.is_multiple_of(READERS.len() / 2);
            self.crowd[place].read(0, self.group.id, is_light);
        }
        for place in WRITERS.chain(READERS).chain([OUTSIDER]) {
            self.crowd[place].come(self.now_ms);
            (0..ARRIVING_MS / READERS.end as u64).for_each(|_| self.step());
        }
        (0..TIMELY_MS).for_each(|_| self.step());
    }

    fn suffer(&mut self, trouble: &Trouble, banned: usize) {
        self.spans_us = trouble.spans_us;
        let mut returns_ms = vec![0; trouble.returning];
        returns_ms.fill_with(|| self.rng.random_range(0..trouble.lasts_ms.min(2_000)));
        returns_ms.sort_unstable();
        let mut returns = returns_ms.into_iter().zip(ABSENTEES).peekable();
        let ban_ms = self.rng.random_range(0..trouble.lasts_ms);
        for at_ms in 0..trouble.lasts_ms {
            while let Some((_, place)) = returns.next_if(|it| it.0 == at_ms) {
                let edits = self.rng.random_range(1..=trouble.backlog);
                self.crowd[place].come_back(self.now_ms, &self.group, edits, &mut self.rng);
            }
            if at_ms == ban_ms {
                let (member, on) = (self.crowd[banned].device.author, true);
                let ban = Writing::new(Action::Ban { member, on }, self.now_ms * 1_000);
                self.crowd[0].send(self.now_ms, self.group.id, ban);
            }
            if let Some((node, down_ms)) = &trouble.restart {
                if at_ms == down_ms.start {
                    self.nodes[*node] = None;
                    (self.crowd.iter_mut()).for_each(|it| it.lose(self.now_ms, *node));
                }
                if at_ms == down_ms.end {
                    self.nodes[*node] = Some(Node::default());
                }
            }
            self.live();
        }
        self.spans_us = [1_000; NODES];
    }

    /// Returns how long after the overload work was last other than normal.
    fn recover(&mut self) -> u64 {
        let is_slow = |_: &u64| {
            (0..LOOK_MS).for_each(|_| self.live());
            self.waiting() != [0; 3]
        };
        let looks = (1..=RECOVERY_MS / LOOK_MS).filter(is_slow);
        looks.max().unwrap_or(0) * LOOK_MS
    }

    fn stay_normal(&mut self, when: &str) {
        for _ in 0..NORMAL_MS / LOOK_MS {
            let [writers, readers, absentees] = self.waiting();
            assert!(
                writers + readers + absentees == 0,
                "work is not normal {when}, at {} ms: {writers} writers, {readers} readers and \
                 {absentees} returning members have waited over {TIMELY_MS} ms",
                self.now_ms
            );
            (0..LOOK_MS).for_each(|_| self.live());
        }
    }

    /// How many writers, readers and absentees have waited too long.
    fn waiting(&self) -> [usize; 3] {
        let (group, then_ms) = (self.group.id, self.now_ms - TIMELY_MS);
        let owed = self.oracle.ledger.acknowledged_by(group, then_ms);
        let waits = |member: &&Member| {
            let is_behind = member.seq(group).is_some_and(|seq| seq < owed);
            (member.waiting_since_ms()).is_some_and(|since_ms| since_ms < then_ms)
                || is_behind && self.oracle.is_member(&member.device.author)
        };
        [WRITERS, READERS, ABSENTEES].map(|places| self.crowd[places].iter().filter(waits).count())
    }

    /// A millisecond with the usual traffic.
    fn live(&mut self) {
        if self.rng.random_bool(EDIT_CHANCE) {
            let writer = &mut self.crowd[self.rng.random_range(WRITERS)];
            writer.write(self.now_ms, &self.group, false, &mut self.rng);
        }
        self.step();
        if self.now_ms.is_multiple_of(1_000) {
            tracing::info!(ms = self.now_ms, waiting = ?self.waiting(), dials = self.network.dials);
        }
    }

    fn step(&mut self) {
        self.deliver();
        (0..NODES).for_each(|node| self.run_node(node));
        let (now_ms, ledger) = (self.now_ms, &mut self.oracle.ledger);
        for member in self.crowd.iter_mut().filter(|it| it.due_ms <= now_ms) {
            member.step(now_ms, self.group.id, &mut self.network, ledger);
        }
        self.now_ms += 1;
    }

    fn deliver(&mut self) {
        for (from, packet) in self.network.arrivals(self.now_ms) {
            let (member, socket) = (&mut self.crowd[from.0], from.1);
            match packet {
                Packet::Reached => member.reach(self.now_ms, socket, |it| self.nodes[it].is_some()),
                Packet::Reply(bytes) => member.receive(self.now_ms, socket, &bytes),
                Packet::Dial(to, is_patient) => match &mut self.nodes[to] {
                    // A dial that was given up this early has not reached the node's process.
                    Some(_) if !member.has(socket) => {}
                    Some(node) => node.accept(from, is_patient),
                    None => member.lose(self.now_ms, to),
                },
                Packet::Request(to, message) => {
                    if let Some(node) = &mut self.nodes[to] {
                        node.receive(from, *message);
                    }
                }
                Packet::Close(to) => self.nodes[to].iter_mut().for_each(|it| it.close(from)),
            }
        }
    }

    fn run_node(&mut self, place: usize) {
        let (before, rest) = self.nodes.split_at_mut(place);
        let [Some(node), after @ ..] = rest else {
            return;
        };
        let act = |group: &Group, deed| match deed {
            Deed::Sent(to, message) => {
                self.oracle.check(&self.crowd[to.0].device.author, &message);
                (self.network).send(self.now_ms, to, Packet::Reply(message.encode()));
            }
            Deed::Saved(line, cost_us) => {
                self.oracle.catch_up(group);
                let others = before.iter_mut().chain(&mut *after).flatten();
                others.for_each(|other| other.apply(line, cost_us));
            }
        };
        node.step(self.now_ms, self.spans_us[place], &mut self.group, act);
    }
}
