//! How many workers a copy has, and which readers each one hosts.
//!
//! Personal servers, timed readers, visitors and the crowd keep apart, so that none waits behind another.

use foldhash::HashMap;

use crate::clock::NEVER;
use crate::control::{ReaderPlan, Seat};
use crate::plan::SAMPLED_READERS;
use crate::population::Group;
use crate::workload::{Homes, Mode, Workload};

/// A process has 20,000 descriptors, and a client that changes servers needs two for a moment.
const CLIENTS_PER_WORKER: usize = 16_000;

/// Fewer personal servers than this are not worth another process.
const LEAST_HOMES_PER_WORKER: usize = 50;

/// The same for readers. Fifty full views of a hot group are more than one core can keep up.
const LEAST_READERS_PER_WORKER: usize = 12;

/// The same for the crowd.
const LEAST_CROWD_PER_WORKER: usize = 400;

/// A group's crowd is dealt out this many at a time.
const CROWD_TOGETHER: usize = 50;

/// With fewer cores than this, all workers share them all.
const LEAST_CORES_FOR_SEATS: usize = 4;

/// How many workers host each kind of client. They are numbered in this order.
#[derive(Debug, Clone, Copy)]
pub(super) struct Staffing {
    pub(super) homes: usize,
    readers: usize,
    crowd: usize,
    /// For cold readers that soon leave. Joining takes eight turns, and among busy timed readers each would be late.
    visitors: usize,
    /// Whether each worker of timed readers has a core to itself, but for the crowd.
    has_seats: bool,
}

impl Staffing {
    /// For workers on this machine, which may have these cores to themselves.
    pub(super) fn for_cores(workload: &Workload, cores: usize, are_own: bool) -> Self {
        let workers = |clients: usize, least: usize, cores: usize| {
            clients
                .div_ceil(least)
                .min(cores.max(1))
                .max(clients.div_ceil(CLIENTS_PER_WORKER))
        };
        // Few of any kind are busy all the time, so together they may outnumber the cores.
        let (readers, crowd) = count_readers(workload);
        // Connected servers need every core, and without a crowd nobody would use what timed readers leave.
        let has_seats = are_own
            && cores >= LEAST_CORES_FOR_SEATS
            && crowd >= LEAST_CROWD_PER_WORKER
            && workload.population.homes == Homes::OnDemand;
        // One that needs less than its fair share of a core is not kept waiting, and timed readers must not be.
        // With seats it is the crowd's workers that must be small, to fit in what timed readers leave.
        let (for_readers, for_crowd) = match has_seats {
            true => (cores * 5 / 8, cores + cores / 4),
            false => (cores + cores / 4, cores * 2 / 3),
        };
        let readers = workers(readers, LEAST_READERS_PER_WORKER, for_readers);
        Self {
            homes: workers(
                workload.population.personal_servers as usize,
                LEAST_HOMES_PER_WORKER,
                match workload.population.homes {
                    Homes::Connected => cores,
                    Homes::OnDemand => cores.saturating_sub(readers + 1).max(cores * 2 / 3),
                },
            ),
            readers,
            crowd: workers(crowd, LEAST_CROWD_PER_WORKER, for_crowd),
            visitors: workers(
                visitors_at_once(workload),
                LEAST_READERS_PER_WORKER,
                readers,
            ),
            has_seats,
        }
    }

    /// For a given number of workers. A lone one hosts everything.
    pub(super) fn for_workers(workload: &Workload, workers: usize) -> Self {
        let (readers, crowd) = count_readers(workload);
        let wanted = match readers {
            0 => workers,
            // Each then checks frames too, and there are far more of them.
            _ if workload.population.homes == Homes::Connected => {
                (2 * workers).div_ceil(3).min(workers - 1)
            }
            _ => workers.div_ceil(2),
        };
        // A duplicate's carrier lives beside the original, so each worker needs two personal servers.
        let homes = wanted
            .min(workload.population.personal_servers as usize / 2)
            .max(1);
        let rest = workers - homes;
        let needed = crowd.div_ceil(CLIENTS_PER_WORKER);
        let crowd = match needed < rest {
            true => needed.max(crowd.div_ceil(LEAST_CROWD_PER_WORKER).min(rest / 2)),
            false => 0,
        };
        Self {
            homes,
            readers: rest - crowd,
            crowd,
            visitors: 0,
            has_seats: false,
        }
    }

    pub(super) fn total(self) -> usize {
        self.homes + self.readers + self.crowd + self.visitors
    }

    /// Where a worker runs from time 0 on, of the tool's `cores`.
    ///
    /// Timed readers would each have a machine, so they never wait for a storm's servers, and the crowd gives way to
    /// them. What they leave is the crowd's, so a storm cannot starve that either. See `journal/tool-delays.md`.
    pub(super) fn seat(self, worker: usize, cores: &[usize]) -> Seat {
        let Some((timed, others)) = cores
            .split_at_checked(self.readers)
            .filter(|_| self.has_seats)
        else {
            return Seat::default();
        };
        let place = worker.checked_sub(self.homes);
        let (cores, gives_way) = match place.filter(|it| *it < self.readers + self.crowd) {
            Some(place) if place < self.readers => (&timed[place..=place], false),
            Some(_) => (cores, true),
            None => (others, false),
        };
        let cores = cores.to_vec();
        Seat { cores, gives_way }
    }

    /// Each worker's readers. A kind that has no workers shares those of the kind before it.
    pub(super) fn deal(self, plans: &[ReaderPlan]) -> Vec<Vec<ReaderPlan>> {
        let end = self.homes + self.readers;
        let mut for_readers = (self.homes.min(end - 1)..end).cycle();
        let mut for_visitors = (end + self.crowd..self.total()).cycle();
        let mut hands = vec![Vec::new(); self.total()];
        let mut dealt = HashMap::<Group, usize>::default();
        for plan in plans {
            // Each worker verifies its groups' frames, so a small group's crowd stays together.
            let worker = (plan.is_in_crowd() && self.crowd > 0).then(|| {
                let dealt = dealt.entry(plan.group).or_default();
                *dealt += 1;
                end + (plan.group as usize + *dealt / CROWD_TOGETHER) % self.crowd
            });
            let is_visitor = plan.mode == Mode::Cold && plan.leave != NEVER;
            let worker = worker.or_else(|| is_visitor.then(|| for_visitors.next())?);
            let worker = worker.or_else(|| for_readers.next());
            hands[worker.expect("a copy has a worker")].push(plan.clone());
        }
        hands
    }
}

/// About how many visitors are there at one time.
fn visitors_at_once(workload: &Workload) -> usize {
    let cold = workload.readers.iter().filter(|it| it.mode == Mode::Cold);
    let counts = cold.filter_map(|block| {
        let share = block.stay_s? / (block.start_s[1] - block.start_s[0]);
        Some(f64::from(block.count) * share.min(1.0))
    });
    counts.sum::<f64>().ceil() as usize
}

/// How many readers are outside the crowd, and how many in it.
fn count_readers(workload: &Workload) -> (usize, usize) {
    let blocks = || workload.readers.iter();
    let all: usize = blocks().map(|block| block.count as usize).sum();
    let live = blocks().filter(|block| block.mode == Mode::Live && block.kbit_s.is_none());
    let crowd: usize = live
        .map(|block| block.count.saturating_sub(SAMPLED_READERS) as usize)
        .sum();
    (all - crowd, crowd)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{World, draw_readers};

    #[test]
    fn on_the_worst_day_timed_readers_share_their_cores_only_with_the_crowd_which_gives_way() {
        let workload =
            Workload::parse(include_str!("../../../../workloads/worst-day.toml")).unwrap();
        let (cores, staffing) = (
            Vec::from_iter(19..32),
            Staffing::for_cores(&workload, 13, true),
        );
        let seats = Vec::from_iter((0..staffing.total()).map(|it| staffing.seat(it, &cores)));
        for timed in &seats[staffing.homes..][..staffing.readers] {
            let sharers = seats.iter().filter(|it| it.cores.contains(&timed.cores[0]));
            assert_eq!(sharers.filter(|it| !it.gives_way).count(), 1);
        }
        assert!(seats.iter().all(|it| !it.cores.is_empty()));
        assert_eq!(
            seats.iter().filter(|it| it.gives_way).count(),
            staffing.crowd
        );
        assert!(
            Staffing::for_cores(&workload, 13, false)
                .seat(9, &cores)
                .cores
                .is_empty()
        );
    }

    #[test]
    fn every_reader_is_dealt_and_the_crowd_keeps_apart_if_workers_allow() {
        let workload = include_str!("../../../../workloads/small/readers.toml");
        let (workload, folder) = (
            Workload::parse(workload).unwrap(),
            tempfile::tempdir().unwrap(),
        );
        let plans = draw_readers(&workload, &World::new(&workload, 1, folder.path()).unwrap());
        let in_crowd = |plans: &[ReaderPlan]| plans.iter().filter(|it| it.is_in_crowd()).count();
        assert_eq!(count_readers(&workload).1, in_crowd(&plans));
        for count in 1..20 {
            for (staffing, is_too_few) in [
                (Staffing::for_workers(&workload, count), count < 4),
                (Staffing::for_cores(&workload, count, true), false),
            ] {
                let hands = staffing.deal(&plans);
                assert_eq!(hands.concat().len(), plans.len());
                let is_mixed = |hand: &Vec<_>| (1..hand.len()).contains(&in_crowd(hand));
                assert_eq!(hands.iter().any(is_mixed), is_too_few);
            }
        }
    }
}
