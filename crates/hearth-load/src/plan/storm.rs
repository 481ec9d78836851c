//! A storm: personal servers leave, fill their queues while the world moves on, and return.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;

use super::World;
use super::choose::{self, Actor, Choice, Chooser, QueuedPost};
use super::group::Seat;
use super::ledger::{Lesson, Timing};
use super::props::{Conflict, Props};
use super::traffic::LEAD;
use crate::clock::{self, Micros, NEVER};
use crate::control::{Duplicate, Op, Order, Queue, Return};
use crate::draw;
use crate::population::{Group, Home, Member};
use crate::workload::{Block, BlockId, Kind, Storm, Workload};

/// The part of the absence, from its start, over which queues are filled and props are spoilt.
const BUSY_PART: f64 = 0.7;

/// How often a draw is repeated to find a carrier that is back in time.
const CARRIER_TRIES: usize = 64;

/// One personal server's part in a storm.
pub(crate) struct Absentee {
    pub(crate) home: Home,
    pub(crate) returns: Micros,
    /// Whether it has views to load, and when it had them all.
    pub(crate) caught_up: Option<Micros>,
    memberships: Vec<(Group, Seat)>,
    /// For each place in its queue, the conflict that stands there.
    queue: Vec<Option<Conflict>>,
    cut: bool,
    /// Verdicts that it must get before it may leave again: its own, and those that it carries.
    owed: u32,
}

#[derive(Clone, Copy)]
enum Step {
    Leave,
    Spoil(usize),
    Fill(usize),
    Return(usize),
}

pub(super) struct Outage {
    pub(super) block: BlockId,
    keys: Storm,
    homes: Range<usize>,
    chooser: Chooser,
    props: Props,
    pub(super) absentees: Vec<Absentee>,
    /// What is left to do, the latest first.
    steps: Vec<(Micros, Step)>,
}

impl Outage {
    /// Draws who returns when, and with how long a queue. Also returns the operations that make the props.
    pub(super) fn new(
        workload: &Workload,
        block: BlockId,
        keys: &Block<Storm>,
        world: &mut World,
    ) -> (Self, Vec<Op>) {
        let (storm, homes) = (&keys.own, keys.own.servers.clip(world.people.home_count()));
        let mut chooser = Chooser::new(
            &keys.operations,
            draw::stream(workload.seed, "queues", block.into()),
        );
        let mut rng = draw::stream(workload.seed, "storm", block.into());
        let (mut props, mut makers) = (Props::default(), Vec::new());
        let mut absentees = Vec::new();
        for (home, memberships) in homes.clone().zip(memberships(world, &homes, &chooser)) {
            let length = if memberships.is_empty() {
                0
            } else {
                draw::size(&mut rng, storm.queue)
            };
            let mut conflict = || {
                rng.random_bool(storm.conflict_share)
                    .then(|| Conflict::ALL[rng.random_range(0..3)])
            };
            let queue: Vec<_> = (0..length).map(|_| conflict()).collect();
            for (conflict, &(group, seat)) in queue.iter().zip(memberships.iter().cycle()) {
                makers.extend(conflict.and_then(|conflict| {
                    props.require(world, &mut chooser, (conflict, group, seat))
                }));
            }
            let returns = clock::seconds(draw::within(&mut rng, storm.return_s));
            let cut = rng.random_bool(storm.cut_share) && length > 0;
            absentees.push(Absentee {
                home: home as Home,
                returns,
                caught_up: None,
                memberships,
                queue,
                cut,
                owed: 0,
            });
        }
        let steps = steps(storm, props.len(), &absentees);
        (
            Self {
                block,
                keys: storm.clone(),
                homes,
                chooser,
                props,
                absentees,
                steps,
            },
            makers,
        )
    }

    pub(super) fn queued_count(&self) -> usize {
        self.absentees
            .iter()
            .map(|absentee| absentee.queue.len())
            .sum()
    }

    pub(super) fn next_due(&self) -> Micros {
        self.steps.last().map_or(NEVER, |&(at, _)| at - LEAD)
    }

    /// Takes the next step, if it is due.
    pub(super) fn step(&mut self, world: &mut World, now: Micros) -> bool {
        let Some((at, step)) = self.steps.pop_if(|(at, _)| *at - LEAD <= now) else {
            return false;
        };
        match step {
            Step::Leave => self
                .homes
                .clone()
                .for_each(|home| world.attendance.leave_for_storm(home as Home, at)),
            Step::Spoil(place) => {
                if let Some(op) = self.props.spoil(world, place) {
                    world
                        .orders
                        .push((at, world.people.home_of(op.member), Order::Load(op)));
                }
            }
            Step::Fill(place) => self.fill(world, place, at),
            Step::Return(place) => self.bring_back(world, place),
        }
        true
    }

    fn fill(&mut self, world: &mut World, place: usize, at: Micros) {
        let absentee = &mut self.absentees[place];
        let (home, scheduled, cut) = (absentee.home, absentee.returns, absentee.cut);
        let (queue, memberships) = (
            std::mem::take(&mut absentee.queue),
            absentee.memberships.clone(),
        );
        absentee.owed += queue.len() as u32;
        let mut queued: Vec<Vec<QueuedPost>> = memberships.iter().map(|_| Vec::new()).collect();
        let mut ops = Vec::with_capacity(queue.len());
        for (conflict, turn) in queue.into_iter().zip((0..memberships.len()).cycle()) {
            let (group, seat) = memberships[turn];
            let choice = conflict
                .and_then(|conflict| {
                    self.props
                        .conflict(world, &mut self.chooser, (conflict, group, seat))
                })
                .unwrap_or_else(|| {
                    self.ordinary(
                        world,
                        home,
                        Actor {
                            group,
                            seat,
                            queued: &mut queued[turn],
                        },
                    )
                });
            let is_post = matches!(choice.lesson, Lesson::Posted(_));
            let timing = Timing {
                block: self.block,
                kind: choice.kind,
                scheduled,
            };
            let mut op = world.open(choice, Some(timing));
            if is_post {
                queued[turn].push(QueuedPost {
                    id: op.id,
                    reacted: false,
                    pinned: false,
                });
            }
            op.duplicate = self.duplicate(world, place);
            world.hold_if_uncached(&op, at);
            ops.push(op);
        }
        let age = clock::seconds(self.keys.age_s);
        world
            .orders
            .push((at, home, Order::Queue(Queue { ops, age, cut })));
    }

    fn ordinary(&mut self, world: &mut World, home: Home, actor: Actor) -> Choice {
        let (group, seat) = (actor.group, actor.seat);
        let choice = match self.chooser.kind() {
            Kind::Join => {
                let insiders = &world.groups[group as usize].insiders;
                let outsider = world
                    .people
                    .residents(home)
                    .iter()
                    .copied()
                    .find(|member| !insiders.contains(member));
                outsider.map(|outsider| choose::join(world, group, outsider))
            }
            kind => self.chooser.attempt(world, kind, actor),
        };
        choice.unwrap_or_else(|| self.chooser.post(world, group, seat))
    }

    /// The carrier is another server of this storm, as when a region synced during its outage.
    /// If none is back in time, it is any other server.
    fn duplicate(&mut self, world: &mut World, place: usize) -> Option<Duplicate> {
        let after = world.duplicate_delay(&mut self.chooser, Some(self.block))?;
        let (home, due) = (
            self.absentees[place].home,
            self.absentees[place].returns + after,
        );
        let carrier = (0..CARRIER_TRIES)
            .filter_map(|_| world.neighbour_among(&mut self.chooser.rng, home, self.homes.clone()))
            .find(|&other| self.absentees[other as usize - self.homes.start].returns <= due);
        if let Some(carrier) = carrier {
            self.absentees[carrier as usize - self.homes.start].owed += 1;
            return Some(Duplicate { carrier, after });
        }
        let carrier = world.any_neighbour(&mut self.chooser.rng, home);
        world.attendance.start_work(carrier, 1);
        Some(Duplicate { carrier, after })
    }

    fn bring_back(&mut self, world: &mut World, place: usize) {
        let absentee = &mut self.absentees[place];
        let mut views: Vec<(Group, Member)> = Vec::new();
        if self.keys.catch_up {
            views = world.groups_of(absentee.home);
            absentee.caught_up = (!views.is_empty()).then_some(NEVER);
        }
        world
            .attendance
            .start_work(absentee.home, absentee.owed + u32::from(!views.is_empty()));
        // A server that will be cut off counts as online only once it says that it is back.
        if !absentee.cut {
            world
                .attendance
                .return_from_storm(absentee.home, absentee.returns);
        }
        let order = Order::Return(Return {
            block: self.block,
            views,
        });
        world.orders.push((absentee.returns, absentee.home, order));
    }

    pub(super) fn absentee(&mut self, home: Home) -> Option<&mut Absentee> {
        self.absentees
            .get_mut((home as usize).checked_sub(self.homes.start)?)
    }
}

/// Each server's memberships among the block's groups and members.
fn memberships(world: &World, homes: &Range<usize>, chooser: &Chooser) -> Vec<Vec<(Group, Seat)>> {
    let mut found = vec![Vec::new(); homes.len()];
    for group in chooser.keys.groups.clip(world.groups.len()) {
        let members = &world.groups[group].members;
        for seat in chooser.keys.members.clip(members.len()) {
            let home = world.people.home_of(members[seat]) as usize;
            if homes.contains(&home) {
                found[home - homes.start].push((group as Group, seat as Seat));
            }
        }
    }
    let mut rng = chooser.rng.clone();
    found
        .iter_mut()
        .for_each(|memberships| memberships.shuffle(&mut rng));
    found
}

fn steps(storm: &Storm, props: usize, absentees: &[Absentee]) -> Vec<(Micros, Step)> {
    let leave = clock::seconds(storm.leave_s);
    let busy = (storm.return_s[0] - storm.leave_s) * BUSY_PART;
    let spread = |place: usize, count: usize| {
        leave + clock::seconds(busy * (place + 1) as f64 / count as f64)
    };
    // A server that leaves at time 0 already knows all that it will, so its queue is filled beforehand.
    let fill_time = |place| {
        if leave == 0 {
            0
        } else {
            spread(place, absentees.len())
        }
    };
    let mut steps = vec![(leave, Step::Leave)];
    steps.extend((0..absentees.len()).map(|place| (fill_time(place), Step::Fill(place))));
    steps.extend((0..props).map(|place| (spread(place, props), Step::Spoil(place))));
    // One microsecond later than any fill, so that no return is taken while loading.
    steps.extend(
        absentees
            .iter()
            .enumerate()
            .map(|(place, absentee)| (absentee.returns.max(1), Step::Return(place))),
    );
    steps.sort_by_key(|&(at, _)| at);
    steps.reverse();
    steps
}
