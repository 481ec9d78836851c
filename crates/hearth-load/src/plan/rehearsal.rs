//! A planner whose every operation is saved a millisecond after its time, for tests.

use hearth_core::{EditId, Seq};
use tempfile::TempDir;

use super::{Chronicler, Schedule, World};
use crate::clock::{self, MILLISECOND, Micros};
use crate::control::{Act, Fate, Op, Order, Settled};
use crate::population::Home;
use crate::workload::Workload;

pub(crate) struct Rehearsal {
    pub(crate) workload: Workload,
    pub(crate) world: World,
    pub(crate) schedule: Schedule,
    /// Each timed operation, with its time and its personal server.
    pub(crate) sent: Vec<(Micros, Home, Op)>,
    /// Each untimed operation after the history, with its time.
    pub(crate) changes: Vec<(Micros, Op)>,
    heads: Vec<Seq>,
    queues: Vec<Vec<Op>>,
    /// The answers to duplicates, which all come at the end.
    carried: Vec<Settled>,
    _folder: TempDir,
}

/// The id that a rehearsal gives an operation's edit.
fn id_of(op: &Op) -> EditId {
    let mut id = [0; 28];
    id[24..].copy_from_slice(&op.id.to_le_bytes());
    EditId(id)
}

impl Rehearsal {
    pub(crate) fn of(workload: &str) -> Self {
        let (workload, folder) = (
            Workload::parse(workload).unwrap(),
            tempfile::tempdir().unwrap(),
        );
        let mut this = Self {
            world: World::new(&workload, 2, folder.path()).unwrap(),
            schedule: Schedule::default(),
            sent: Vec::new(),
            changes: Vec::new(),
            carried: Vec::new(),
            heads: vec![0; workload.population.groups as usize],
            queues: vec![Vec::new(); workload.population.personal_servers as usize],
            workload,
            _folder: folder,
        };
        this.load();
        this.schedule.prepare(&mut this.world);
        for now in (0..=clock::seconds(this.workload.duration_s)).step_by(MILLISECOND as usize) {
            this.schedule.advance(&mut this.world, now);
            for (at, home, order) in this.world.take_orders().collect::<Vec<_>>() {
                this.obey(at, home, order);
            }
        }
        let end = clock::seconds(this.workload.duration_s);
        for settled in &this.carried {
            this.world.settle(settled, end);
        }
        this
    }

    fn load(&mut self) {
        let channels = self.workload.population.channels;
        for stage in 0..3 {
            let ops = match stage {
                0 => self.world.foundings(),
                1 => self.world.furnishings(channels),
                _ => self.world.appointments(),
            };
            ops.iter().for_each(|op| self.save(op, 0));
        }
        for place in 0..self.workload.history.len() {
            let mut chronicler = Chronicler::new(&self.workload, place);
            for _ in 0..self.workload.history[place].own.count {
                let op = chronicler.next(&mut self.world).unwrap();
                self.save(&op, 0);
            }
        }
        let props;
        (self.schedule, props) = Schedule::new(&self.workload, &mut self.world);
        props
            .into_iter()
            .for_each(|op| self.obey(0, 0, Order::Load(op)));
    }

    fn obey(&mut self, at: Micros, home: Home, order: Order) {
        match order {
            Order::Load(op) => {
                self.save(&op, at);
                self.changes.push((at, op));
            }
            Order::Submit(op) => {
                self.save(&op, at + MILLISECOND);
                self.sent.push((at, home, op));
            }
            Order::Queue(queue) => self.queues[home as usize] = queue.ops,
            Order::Return(_) => {
                for op in std::mem::take(&mut self.queues[home as usize]) {
                    self.obey(at, home, Order::Submit(op));
                }
            }
            Order::Presence(_) | Order::Reside(_) => {}
        }
    }

    fn save(&mut self, op: &Op, at: Micros) {
        let head = &mut self.heads[op.group as usize];
        *head += 1;
        let settled = |carrier| Settled {
            op: op.id,
            id: id_of(op),
            at,
            fate: Fate::Saved(*head),
            carrier,
        };
        self.world.settle(&settled(None), at);
        self.carried.extend(
            op.duplicate
                .map(|duplicate| settled(Some(duplicate.carrier))),
        );
    }
}

mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::clock::SECOND;
    use crate::control::Target;
    use crate::population::MODERATORS;

    const OPERATIONS: &str = include_str!("../../../../workloads/small/operations.toml");
    const STORM: &str = include_str!("../../../../workloads/small/storm.toml");

    #[test]
    fn only_online_members_send_and_only_moderators_moderate() {
        let run = Rehearsal::of(OPERATIONS);
        assert_eq!(run.world.unanswered(), 0);
        for (at, home, op) in &run.sent {
            let soon = at + 30 * MILLISECOND;
            let online = |from| run.world.attendance.online_until(*home, from) > from;
            assert!(online(*at) || online(soon), "{op:?}");
            let moderators = &run.world.members(op.group)[..MODERATORS];
            match op.act {
                Act::Ban { member } => {
                    assert!(moderators.contains(&op.member) && !moderators.contains(&member))
                }
                Act::Pin { .. }
                | Act::Hide { .. }
                | Act::AssignRole { .. }
                | Act::CreateChannel
                | Act::CloseChannel { .. } => {
                    assert!(moderators.contains(&op.member));
                }
                _ => {}
            }
            assert!(
                op.duplicate
                    .is_none_or(|it| it.carrier != *home && it.after <= 5 * SECOND)
            );
        }
    }

    #[test]
    fn no_server_that_a_storm_keeps_away_from_the_start_is_told_to_be_connected() {
        let storm = |name, servers| {
            format!(
                "[[storm]]\nname = '{name}'\nservers = {servers}\nleave_s = 0\nreturn_s = [2, 2.5]\n\
                 queue = [30, 100, 400]\nconflict_share = 0.0\nduplicate_share = 0.5\nmix = {{ post = 1 }}\n"
            )
        };
        let (calm, _) = STORM.split_once("[[storm]]").unwrap();
        // The first has nobody of its own to carry its duplicates.
        let run =
            Rehearsal::of(&[calm, &storm("lone", "[1, 1]"), &storm("rest", "[11, 260]")].concat());
        let online_until = |home| run.world.attendance.online_until(home, 0);
        assert_eq!((10..260).map(online_until).max(), Some(0));
    }

    #[test]
    fn a_post_is_no_target_once_its_retraction_is_acknowledged() {
        let mut retracted = BTreeSet::new();
        let mut sent = Rehearsal::of(&OPERATIONS.replace("[100, 400]", "[200, 200]")).sent;
        sent.sort_by_key(|(.., op)| op.id);
        let mut acknowledged: Vec<(Micros, EditId)> = Vec::new();
        for (at, _, op) in sent {
            retracted.extend(
                acknowledged
                    .extract_if(.., |(then, _)| *then + 50 * MILLISECOND < at)
                    .map(|(_, id)| id),
            );
            match op.act {
                Act::Retract {
                    post: Target::Saved(id),
                } => acknowledged.push((at, id)),
                Act::React {
                    post: Target::Saved(id),
                    ..
                } if !op.may_refuse => assert!(!retracted.contains(&id)),
                _ => {}
            }
        }
        assert!(retracted.len() > 10);
    }

    #[test]
    fn a_storm_has_its_share_of_each_conflict_made_during_the_absence() {
        let run = Rehearsal::of(&STORM.replace("[30, 100, 400]", "[300, 300, 300]"));
        let mut spoilt = BTreeSet::new();
        for (at, op) in &run.changes {
            if let Act::Retract {
                post: Target::Saved(id),
            }
            | Act::Hide {
                post: Target::Saved(id),
            }
            | Act::CloseChannel { channel: id } = op.act
            {
                assert!((SECOND / 2..2 * SECOND).contains(at));
                spoilt.insert(id);
            }
        }
        let mut conflicts = [0.0; 3];
        for (.., op) in &run.sent {
            let (kind, id) = match op.act {
                Act::React {
                    post: Target::Saved(id),
                    ..
                } => (0, id),
                Act::Post { channel, .. } => (1, channel),
                Act::Revise {
                    post: Target::Saved(id),
                    ..
                } => (2, id),
                _ => continue,
            };
            conflicts[kind] += f64::from(spoilt.contains(&id));
        }
        let queued = run.world.sent[1].saved as f64;
        assert!(
            conflicts
                .iter()
                .all(|count| (count / queued - 0.03).abs() < 0.004),
            "{conflicts:?} of {queued}"
        );
    }

    #[test]
    fn a_queue_is_spread_evenly_over_its_servers_memberships() {
        let run = Rehearsal::of(
            &STORM
                .replace("[100, 100]", "[0, 0]")
                .replace("join = 5,", ""),
        );
        let mut counts: BTreeMap<Home, BTreeMap<_, u32>> = BTreeMap::new();
        for (at, home, op) in &run.sent {
            assert!((10..260).contains(home) && (2 * SECOND..=5 * SECOND / 2).contains(at));
            *counts
                .entry(*home)
                .or_default()
                .entry((op.group, op.member))
                .or_default() += 1;
        }
        assert!(counts.values().any(|shares| shares.len() > 2));
        for shares in counts.values() {
            assert!(shares.values().max().unwrap() - shares.values().min().unwrap() <= 1);
        }
    }
}
