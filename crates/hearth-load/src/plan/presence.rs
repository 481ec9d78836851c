//! Which personal servers are online, and which of those keep a connection open.
//!
//! A server alternates exponential online and offline spells. When it is time to leave it takes no
//! new operations, but goes only once it has nothing unfinished. A storm's absence overrides spells.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::Rng;

use crate::clock::{self, Micros, NEVER};
use crate::control::Presence;
use crate::draw::{self, Stream};
use crate::population::Home;
use crate::workload::{Homes, Population};

/// Every personal server's comings and goings. Times count from time 0.
pub(crate) struct Attendance {
    rng: Stream,
    /// The mean online and offline spells, if servers leave at all.
    spells_s: Option<(f64, f64)>,
    /// Whether every server stays connected while it is online.
    all_stay: bool,
    homes: Vec<State>,
    turns: BinaryHeap<Reverse<(Micros, Home)>>,
    /// Changes that the workers have not been told yet.
    pub(super) changes: Vec<(Micros, Home, Presence)>,
}

#[derive(Debug, Clone, Default)]
struct State {
    phase: Phase,
    /// When the present spell ends. Other entries for this server in `turns` are void.
    next_turn: Micros,
    /// Operations without a verdict, and views still loading.
    unfinished: u32,
    /// How many storms keep it away.
    storms: u8,
    holds_uncached: bool,
    expects_edits: bool,
    /// What the worker was told, and when.
    told: Vec<(Micros, Presence)>,
    /// When it really had a connection.
    links: Vec<(Micros, Micros)>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Online,
    Leaving,
    Offline,
}

impl Attendance {
    /// All servers are online until [`Self::begin`].
    pub(super) fn new(seed: u64, population: &Population) -> Self {
        let (share, offline_s) = (population.offline_share, population.offline_mean_s);
        let all_stay = population.homes == Homes::Connected;
        let state = State {
            told: Vec::from_iter(all_stay.then_some((Micros::MIN, Presence::Connected))),
            ..State::default()
        };
        Self {
            all_stay,
            rng: draw::stream(seed, "spells", 0),
            spells_s: (share > 0.0).then(|| (offline_s * (1.0 - share) / share, offline_s)),
            homes: vec![state; population.personal_servers as usize],
            turns: BinaryHeap::new(),
            changes: Vec::new(),
        }
    }

    /// Puts each server in a spell, as if they had been alternating for ever.
    pub(super) fn begin(&mut self) {
        let Some((online_s, offline_s)) = self.spells_s else {
            return;
        };
        for home in 0..self.homes.len() as Home {
            let offline = self.rng.random_bool(offline_s / (online_s + offline_s));
            self.enter(
                home,
                if offline {
                    Phase::Offline
                } else {
                    Phase::Online
                },
                0,
            );
        }
    }

    /// Ends the spells that are over by `now`.
    pub(super) fn advance(&mut self, now: Micros) {
        while let Some(&Reverse((at, home))) = self.turns.peek().filter(|turn| turn.0.0 <= now) {
            self.turns.pop();
            let state = &self.homes[home as usize];
            match state.phase {
                _ if state.next_turn != at => {}
                Phase::Online => self.leave(home, at),
                Phase::Offline => self.enter(home, Phase::Online, at),
                Phase::Leaving => {}
            }
        }
    }

    /// Whether the server's members start new operations.
    pub(super) fn is_online(&self, home: Home) -> bool {
        self.homes[home as usize].phase == Phase::Online
    }

    pub(super) fn start_work(&mut self, home: Home, count: u32) {
        self.homes[home as usize].unfinished += count;
    }

    pub(super) fn finish_work(&mut self, home: Home, now: Micros) {
        let state = &mut self.homes[home as usize];
        state.unfinished -= 1;
        if state.phase == Phase::Leaving {
            self.leave(home, now);
        }
    }

    pub(super) fn leave_for_storm(&mut self, home: Home, at: Micros) {
        let state = &mut self.homes[home as usize];
        state.storms += 1;
        state.next_turn = NEVER;
        if state.phase == Phase::Online {
            self.leave(home, at);
        }
    }

    pub(crate) fn return_from_storm(&mut self, home: Home, at: Micros) {
        self.homes[home as usize].storms -= 1;
        self.enter(home, Phase::Online, at);
        // If another storm still keeps it away, it leaves again once this one's queue has drained.
        if self.homes[home as usize].storms > 0 {
            self.leave(home, at);
        }
    }

    pub(super) fn hold_uncached(&mut self, home: Home, at: Micros) {
        self.homes[home as usize].holds_uncached = true;
        self.tell(home, at);
    }

    /// The servers that hold uncached bodies.
    pub(super) fn holders(&self) -> Vec<Home> {
        (0..)
            .zip(&self.homes)
            .filter(|(_, state)| state.holds_uncached)
            .map(|(home, _)| home)
            .collect()
    }

    pub(super) fn expect_edits(&mut self, home: Home, expected: bool, at: Micros) {
        self.homes[home as usize].expects_edits = expected;
        self.tell(home, at);
    }

    fn leave(&mut self, home: Home, at: Micros) {
        match self.homes[home as usize].unfinished {
            0 => self.enter(home, Phase::Offline, at),
            _ => self.homes[home as usize].phase = Phase::Leaving,
        }
    }

    fn enter(&mut self, home: Home, phase: Phase, at: Micros) {
        let state = &mut self.homes[home as usize];
        state.phase = phase;
        state.next_turn = NEVER;
        if let Some((online_s, offline_s)) = self.spells_s.filter(|_| state.storms == 0) {
            let mean_s = if phase == Phase::Online {
                online_s
            } else {
                offline_s
            };
            state.next_turn =
                at.saturating_add(clock::seconds(draw::exponential(&mut self.rng, mean_s)));
            self.turns.push(Reverse((state.next_turn, home)));
        }
        self.tell(home, at);
    }

    fn tell(&mut self, home: Home, at: Micros) {
        let state = &mut self.homes[home as usize];
        let presence = match state.phase {
            Phase::Offline => Presence::Offline,
            _ if self.all_stay || state.holds_uncached || state.expects_edits => {
                Presence::Connected
            }
            _ => Presence::OnDemand,
        };
        let (since, before) = state
            .told
            .last()
            .copied()
            .unwrap_or((Micros::MIN, Presence::OnDemand));
        if presence != before {
            state.told.push((at.max(since), presence));
            self.changes.push((at.max(since), home, presence));
        }
    }

    /// The first moment from `from` on at which the server was offline.
    pub(crate) fn online_until(&self, home: Home, from: Micros) -> Micros {
        let offline = self
            .spans(home, Presence::Offline)
            .find(|&(_, end)| end > from);
        offline.map_or(NEVER, |(start, _)| start.max(from))
    }

    /// Makes it so that the server was never told to keep a connection open.
    #[cfg(test)]
    pub(crate) fn stay_on_demand(&mut self, home: Home) {
        self.homes[home as usize].told.clear();
    }

    /// The server has got a connection, or has lost it.
    pub(crate) fn note_link(&mut self, home: Home, at: Micros, up: bool) {
        let links = &mut self.homes[home as usize].links;
        match links.last_mut().filter(|(_, ended)| *ended == NEVER) {
            Some((_, ended)) if !up => *ended = at,
            None if up => links.push((at, NEVER)),
            _ => {}
        }
    }

    /// When the host could have had the server's bodies, in order: while it had a connection, and
    /// while it was to keep one open, since only the host can have kept it from that.
    pub(crate) fn connected(&self, home: Home) -> impl Iterator<Item = (Micros, Micros)> {
        let mut spans = self.homes[home as usize].links.clone();
        spans.extend(self.spans(home, Presence::Connected));
        spans.sort_unstable();
        spans.dedup_by(|later, earlier| {
            let overlaps = later.0 <= earlier.1;
            if overlaps {
                earlier.1 = earlier.1.max(later.1);
            }
            overlaps
        });
        spans.into_iter()
    }

    /// When the server had the given presence, after its first change.
    pub(crate) fn spans(
        &self,
        home: Home,
        wanted: Presence,
    ) -> impl Iterator<Item = (Micros, Micros)> {
        let told = &self.homes[home as usize].told;
        let ends = told.iter().skip(1).map(|&(at, _)| at).chain([NEVER]);
        told.iter()
            .zip(ends)
            .filter(move |(told, _)| told.1 == wanted)
            .map(|(told, end)| (told.0, end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;
    use crate::workload::Workload;

    fn attendance() -> Attendance {
        let workload =
            Workload::parse(include_str!("../../../../workloads/worst-day.toml")).unwrap();
        Attendance::new(1, &workload.population)
    }

    #[test]
    fn the_offline_share_holds_from_the_start() {
        let mut attendance = attendance();
        attendance.begin();
        for second in [0, 30, 300] {
            attendance.advance(second * SECOND);
            let offline = (0..120_000)
                .filter(|&home| !attendance.is_online(home))
                .count();
            assert!(
                (23_400..24_600).contains(&offline),
                "{offline} at {second} s"
            );
        }
    }

    #[test]
    fn a_server_counts_as_connected_while_it_is_or_is_to_be() {
        let mut attendance = attendance();
        for (second, up) in [(1, true), (3, false), (10, true), (12, true), (20, false)] {
            attendance.note_link(7, second * SECOND, up);
        }
        attendance.expect_edits(7, true, 18 * SECOND);
        attendance.expect_edits(7, false, 25 * SECOND);
        let seconds = |(from, to)| (from / SECOND, to / SECOND);
        assert!(attendance.connected(7).map(seconds).eq([(1, 3), (10, 25)]));
    }

    #[test]
    fn a_server_leaves_only_once_its_operations_have_verdicts() {
        let mut attendance = attendance();
        attendance.start_work(7, 1);
        attendance.leave_for_storm(7, SECOND);
        assert!(!attendance.is_online(7));
        assert_eq!(attendance.online_until(7, 0), NEVER);
        attendance.finish_work(7, 3 * SECOND);
        assert_eq!(attendance.online_until(7, 0), 3 * SECOND);
    }
}
