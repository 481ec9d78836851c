//! What the planner knows, and how each verdict changes it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use hearth_core::{EditId, GroupId, Seq};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::choose::{Choice, Chooser};
use super::group::GroupState;
use super::ledger::{Flight, Ledger, Lesson, Sent, Timing};
use super::posts::{Post, Posts};
use super::presence::Attendance;
use crate::clock::{Micros, SECOND};
use crate::control::{Act, Duplicate, Fate, Op, OpId, Order, Settled};
use crate::draw::Stream;
use crate::population::{self, Group, Home, Member, People};
use crate::workload::{BlockId, Kind, Workload};

/// A duplicate follows its original by up to this long.
const DUPLICATE_WINDOW: Micros = 5 * SECOND;

/// How often a draw is repeated to find a carrier of the preferred kind.
const CARRIER_TRIES: usize = 256;

/// Who exists, and what has been acknowledged. Times count from time 0.
pub(crate) struct World {
    pub(crate) people: People,
    pub(crate) attendance: Attendance,
    /// What each named block sent, and last what the histories sent.
    pub(crate) sent: Vec<Sent>,
    /// Orders that the workers have not been sent yet, each with its time and its personal server.
    pub(super) orders: Vec<(Micros, Home, Order)>,
    pub(super) groups: Vec<GroupState>,
    pub(super) posts: Posts,
    pub(super) ledger: Ledger,
    pub(super) props: Vec<Option<EditId>>,
    /// Each personal server's groups, with one of its members there.
    groups_by_home: Vec<Vec<(Group, Member)>>,
    /// Personal server `n` lives in worker `n % workers`. A carrier lives beside the original.
    workers: usize,
}

/// What a later run needs in order to go on from this one.
#[derive(Serialize, Deserialize)]
struct Kept {
    groups: Vec<GroupState>,
    next_id: OpId,
    holders: Vec<Home>,
}

impl World {
    /// A world in which nothing has been founded. Its files go in `folder`.
    pub(crate) fn new(workload: &Workload, workers: usize, folder: &Path) -> Result<Self> {
        let (seed, population) = (workload.seed, &workload.population);
        let roster = |group| GroupState::new(population::draw_roster(seed, population, group));
        let mut world = Self {
            people: People::draw(seed, population),
            attendance: Attendance::new(seed, population),
            sent: vec![Sent::default(); workload.block_names().count() + 1],
            orders: Vec::new(),
            groups: (0..population.groups).map(roster).collect(),
            posts: Posts::open(&folder.join("posts"))?,
            ledger: Ledger::default(),
            props: Vec::new(),
            groups_by_home: Vec::new(),
            workers,
        };
        world.index_groups();
        Ok(world)
    }

    /// Writes what [`Self::restore`] needs. Every operation must have its answer.
    pub(crate) fn keep(mut self, path: &Path) -> Result<()> {
        self.posts.flush();
        let kept = Kept {
            groups: self.groups,
            next_id: self.ledger.next_id(),
            holders: self.attendance.holders(),
        };
        Ok(postcard::to_io(&kept, BufWriter::new(File::create(path)?))?.flush()?)
    }

    /// Takes up the state in which an earlier run ended.
    pub(crate) fn restore(&mut self, path: &Path) -> Result<()> {
        let kept: Kept = postcard::from_bytes(&std::fs::read(path)?)?;
        (self.groups, self.ledger) = (kept.groups, Ledger::starting_at(kept.next_id));
        kept.holders
            .into_iter()
            .for_each(|home| self.attendance.hold_uncached(home, 0));
        self.index_groups();
        Ok(())
    }

    fn index_groups(&mut self) {
        self.groups_by_home = vec![Vec::new(); self.people.home_count()];
        for (group, state) in (0..).zip(&self.groups) {
            for &member in &state.members {
                let groups = &mut self.groups_by_home[self.people.home_of(member) as usize];
                if groups.last().is_none_or(|&(last, _)| last != group) {
                    groups.push((group, member));
                }
            }
        }
    }

    /// The ids of all groups, once all are founded.
    pub(crate) fn group_ids(&self) -> Option<Vec<GroupId>> {
        self.groups.iter().map(|group| group.id).collect()
    }

    /// How many workers host personal servers.
    pub(crate) fn workers(&self) -> usize {
        self.workers
    }

    /// Each group's highest acknowledged number.
    pub(crate) fn heads(&self) -> Vec<Seq> {
        self.groups.iter().map(|group| group.head).collect()
    }

    pub(crate) fn members(&self, group: Group) -> &[Member] {
        &self.groups[group as usize].members
    }

    pub(crate) fn is_banned(&self, group: Group, member: Member) -> bool {
        let state = &self.groups[group as usize];
        state
            .banned
            .iter()
            .any(|&seat| state.members[seat as usize] == member)
    }

    pub(super) fn groups_of(&self, home: Home) -> Vec<(Group, Member)> {
        self.groups_by_home[home as usize].clone()
    }

    pub(super) fn is_online(&self, member: Member) -> bool {
        self.attendance.is_online(self.people.home_of(member))
    }

    /// Submissions without an answer.
    pub(crate) fn unanswered(&self) -> usize {
        self.ledger.unanswered
    }

    /// The timed operations.
    pub(crate) fn samples(&self) -> impl Iterator<Item = (Timing, &Flight)> {
        self.ledger
            .flights()
            .filter_map(|flight| Some((flight.timing?, flight)))
    }

    pub(super) fn sent_by(&mut self, block: Option<BlockId>) -> &mut Sent {
        let place = block.map_or(self.sent.len() - 1, usize::from);
        &mut self.sent[place]
    }

    /// Gives a choice its id, and starts to wait for its answer.
    pub(super) fn open(&mut self, choice: Choice, timing: Option<Timing>) -> Op {
        let Choice {
            group,
            member,
            kind,
            act,
            lesson,
        } = choice;
        if let Some(timing) = timing {
            *self
                .sent_by(Some(timing.block))
                .mix
                .entry(kind)
                .or_default() += 1;
        }
        let id = self.ledger.open(group, member, timing, lesson);
        Op {
            id,
            group,
            member,
            act,
            may_refuse: false,
            duplicate: None,
        }
    }

    pub(super) fn open_for_founder(&mut self, group: Group, act: Act, lesson: Lesson) -> Op {
        let member = self.members(group)[0];
        self.open(
            Choice {
                group,
                member,
                kind: Kind::Post,
                act,
                lesson,
            },
            None,
        )
    }

    pub(super) fn hold_if_uncached(&mut self, op: &Op, at: Micros) {
        if self.people.forbids_caching(op.member)
            && matches!(op.act, Act::Post { .. } | Act::Revise { .. })
        {
            self.attendance
                .hold_uncached(self.people.home_of(op.member), at);
        }
    }

    /// Draws whether an operation has a duplicate, and how much later.
    pub(super) fn duplicate_delay(
        &mut self,
        chooser: &mut Chooser,
        block: Option<BlockId>,
    ) -> Option<Micros> {
        let share = chooser.keys.duplicate_share;
        (share > 0.0 && chooser.rng.random_bool(share)).then(|| {
            self.ledger.unanswered += 1;
            self.sent_by(block).duplicates += 1;
            chooser.rng.random_range(0..=DUPLICATE_WINDOW)
        })
    }

    /// Draws a duplicate whose carrier is the server of another of the block's members, if there is one.
    pub(super) fn duplicate(
        &mut self,
        chooser: &mut Chooser,
        home: Home,
        block: Option<BlockId>,
    ) -> Option<Duplicate> {
        let after = self.duplicate_delay(chooser, block)?;
        let fellow = (0..CARRIER_TRIES)
            .map_while(|_| chooser.online_member(self))
            .map(|(group, seat)| self.people.home_of(self.members(group)[seat as usize]))
            .find(|&other| {
                other != home && (other.abs_diff(home) as usize).is_multiple_of(self.workers)
            });
        let carrier = fellow.unwrap_or_else(|| self.any_neighbour(&mut chooser.rng, home));
        self.attendance.start_work(carrier, 1);
        Some(Duplicate { carrier, after })
    }

    /// A random server in `homes` that shares `home`'s worker, unless the draw misses.
    pub(super) fn neighbour_among(
        &self,
        rng: &mut Stream,
        home: Home,
        homes: Range<usize>,
    ) -> Option<Home> {
        let near = rng.random_range(homes.clone());
        let other = near - near % self.workers + home as usize % self.workers;
        (other != home as usize && homes.contains(&other)).then_some(other as Home)
    }

    /// Another server of `home`'s worker, online if possible. Every worker has at least two.
    pub(super) fn any_neighbour(&self, rng: &mut Stream, home: Home) -> Home {
        let mut draws =
            std::iter::repeat_with(|| self.neighbour_among(rng, home, 0..self.people.home_count()))
                .flatten();
        let online = draws
            .by_ref()
            .take(CARRIER_TRIES)
            .find(|&other| self.attendance.is_online(other));
        online
            .or_else(|| draws.next())
            .expect("the draws never end")
    }

    /// Learns from an answer that came at `at`.
    /// Returns its timing, if it was a sample.
    pub(crate) fn settle(&mut self, settled: &Settled, at: Micros) -> Option<Timing> {
        if let Some(carrier) = settled.carrier {
            self.ledger.unanswered -= 1;
            self.attendance.finish_work(carrier, at);
            return None;
        }
        let seq = if let Fate::Saved(seq) = settled.fate {
            seq
        } else {
            0
        };
        let flight = self.ledger.close(settled.op, at, seq)?;
        self.sent_by(flight.timing.map(|timing| timing.block))
            .count(settled.fate);
        if flight.timing.is_some() {
            self.attendance
                .finish_work(self.people.home_of(flight.member), at);
        }
        if seq > 0 {
            self.learn(&flight, settled.id);
        }
        flight.timing
    }

    fn learn(&mut self, flight: &Flight, id: EditId) {
        let group = &mut self.groups[flight.group as usize];
        group.head = group.head.max(flight.seq);
        match flight.lesson {
            Lesson::Nothing => {}
            Lesson::Founded => group.id = Some(id.founded_group()),
            Lesson::ModeratorRole => group.moderator_role = Some(id),
            Lesson::OrdinaryRole => group.ordinary_role = Some(id),
            Lesson::Channel => group.channels.push_back(id),
            Lesson::Seated => group.seat(flight.member),
            Lesson::Posted(seat) => {
                let number = self.posts.push(Post { id, seat });
                group.posts.push(number);
                group.own_posts[seat as usize].push(number);
            }
            Lesson::Retracted(number) => group.posts.remove(number),
            Lesson::Pinned(number) => _ = group.pinned.insert(number),
            Lesson::Prop(slot) => self.props[slot as usize] = Some(id),
        }
    }
}
