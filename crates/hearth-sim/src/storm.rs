//! A reconnect storm on one node, with the real [`Scheduler`] and a model of all that it governs.
//!
//! The node is one of three that are alike, so an edit that it lets in costs it what that edit costs all three.
//! It works in *beats*. Each takes every live edit that has come, and the queued edits that the scheduler
//! grants, so backlog makes live edits later. Reads run beside the beats, and the system divides the cores between
//! the two by weight. The costs are from profiles of `worst-day`, which `journal/credit.md` gives.

use std::collections::VecDeque;
use std::time::Duration;

use hearth_credit::{Class, Grant, Scheduler};

const CORES: usize = 4;
const MS: Duration = Duration::from_millis(1);

/// What a beat costs however little it holds, and what each edit adds.
const BEAT_US: f64 = 2_500.0;
const LIVE_US: f64 = 500.0;
const RETRACTION_US: f64 = 110.0;
const BACKLOG_US: f64 = 74.0;
const GREETING_US: f64 = 300.0;
const VIEW_US: f64 = 450.0;
const READ_US: f64 = 200.0;

const LIVE_PER_MS: f64 = 1.5;
/// A live edit's time on disks and links, and the time beyond which it counts as late.
const TRIP_MS: u64 = 3;
const USUAL_MS: u64 = 10;
/// The most queued edits in one beat.
const WINDOW_EDITS: u64 = 1_024;
/// What the system gives each class of reads for each part that it gives the beats.
const READS_WEIGHT: f64 = 0.5;

/// The node's third of the worst day's servers, and what each brings.
const SERVERS: u64 = 2_667;
const RETRACTIONS_EACH: u64 = 9;
const BACKLOG_EACH: u64 = 291;
const VIEWS_EACH: u64 = 8;
const RETURNING_MS: u64 = 2_000;
/// The calm before the storm, and after it.
const CALM_MS: u64 = 2_000;
/// A storm that has not drained by then never will.
const LONGEST_MS: u64 = 600_000;

/// What a node is put through.
#[derive(Clone, Copy, Debug)]
pub struct Storm {
    /// How many times the worst day's storm it is.
    pub size: u64,
    /// The part of its cores that the node gets, if other programs want them too.
    pub cores_part: f64,
    /// How many times as much as usual an edit of backlog costs. The scheduler is not told.
    pub backlog_cost: f64,
    /// Whether clients also ask for more reads than any node could answer.
    pub floods_reads: bool,
}

/// How a node came through a storm. Times count from when the first server returns.
#[derive(Clone, Copy, Debug)]
pub struct Passage {
    /// When the last queued retraction had its verdict.
    pub retracted: Duration,
    /// When the last first view was built.
    pub viewed: Duration,
    /// When the last queued edit had its verdict.
    pub drained: Duration,
    /// The verdicts in each second until then, live edits included.
    pub verdicts_s: f64,
    /// The time that live edits took until then: at the median, at the 99th percentile, and at most.
    pub live: [Duration; 3],
    /// The most that one took in the calm before, and from a second after the storm's end.
    pub calm_live: [Duration; 2],
}

/// A class of reads: how many wait, and the time that those which have begun still need.
struct Reads {
    class: Class,
    cost_us: f64,
    waiting: u64,
    begun_us: f64,
}

#[derive(Default)]
struct Beat {
    left_us: f64,
    /// When each millisecond's live edits came.
    live_ms: VecDeque<u64>,
}

struct Node {
    storm: Storm,
    scheduler: Scheduler,
    now_ms: u64,
    used_us: f64,
    beat: Beat,
    /// When each millisecond's live edits came, of those that wait for a beat.
    live_ms: VecDeque<u64>,
    /// The time that each of those has taken.
    took_ms: Vec<u64>,
    /// The queued edits of the servers that have been greeted.
    retractions: u64,
    backlog: u64,
    /// Greetings, views and others.
    reads: [Reads; 3],
}

impl Storm {
    /// Puts a node through it.
    ///
    /// # Panics
    /// If it has not drained after ten minutes.
    pub fn pass(self) -> Passage {
        let mut node = Node::new(self);
        let before = node.calm();
        let (start_ms, servers) = (node.now_ms, SERVERS * self.size);
        let (mut returned, mut retracted_ms, mut viewed_ms) = (0, 0, 0);
        while returned < servers || node.has_storm() {
            let at_ms = node.now_ms - start_ms + 1;
            assert!(at_ms < LONGEST_MS, "{self:?} never drains");
            let due = servers * at_ms.min(RETURNING_MS) / RETURNING_MS;
            node.reads[0].waiting += due - std::mem::replace(&mut returned, due);
            retracted_ms = if node.retractions > 0 {
                at_ms
            } else {
                retracted_ms
            };
            viewed_ms = if node.reads[1].waiting > 0 {
                at_ms
            } else {
                viewed_ms
            };
            node.step();
        }
        let drained = MS * (node.now_ms - start_ms) as u32;
        let mut took_ms = std::mem::take(&mut node.took_ms);
        took_ms.sort_unstable();
        let queued = (servers * (RETRACTIONS_EACH + BACKLOG_EACH)) as f64;
        (0..1_000).for_each(|_| node.step());
        Passage {
            retracted: Duration::from_millis(retracted_ms),
            viewed: Duration::from_millis(viewed_ms),
            drained,
            verdicts_s: (queued + LIVE_PER_MS * took_ms.len() as f64) / drained.as_secs_f64(),
            live: [50, 99, 100].map(|it| MS * took_ms[(took_ms.len() - 1) * it / 100] as u32),
            calm_live: [before, node.calm()],
        }
    }
}

impl Node {
    fn new(storm: Storm) -> Self {
        let reads = |class, cost_us, waiting| Reads {
            class,
            cost_us,
            waiting,
            begun_us: 0.0,
        };
        let flood = u64::MAX * u64::from(storm.floods_reads);
        Self {
            storm,
            scheduler: Scheduler::new(CORES, Duration::ZERO),
            now_ms: 0,
            used_us: 0.0,
            beat: Beat::default(),
            live_ms: VecDeque::new(),
            took_ms: Vec::new(),
            retractions: 0,
            backlog: 0,
            reads: [
                reads(Class::Greetings, GREETING_US, 0),
                reads(Class::Views, VIEW_US, 0),
                reads(Class::Reads, READ_US, flood),
            ],
        }
    }

    /// Gives the longest that a live edit takes in a calm.
    fn calm(&mut self) -> Duration {
        self.took_ms.clear();
        (0..CALM_MS).for_each(|_| self.step());
        Duration::from_millis(self.took_ms.drain(..).max().unwrap_or(u64::MAX))
    }

    fn has_storm(&self) -> bool {
        self.retractions + self.backlog + self.reads[0].waiting + self.reads[1].waiting > 0
    }

    fn step(&mut self) {
        self.live_ms.push_back(self.now_ms);
        let used = Duration::from_micros(self.used_us as u64);
        self.scheduler.advance(MS * self.now_ms as u32, || used);
        if self.beat.live_ms.is_empty() && self.now_ms.is_multiple_of(2) {
            self.begin_beat();
        }
        self.begin_reads();
        self.work();
        self.now_ms += 1;
        if self.beat.left_us <= 0.0 {
            let now = MS * self.now_ms as u32;
            for came_ms in self.beat.live_ms.drain(..) {
                let took_ms = self.now_ms - came_ms + TRIP_MS;
                self.took_ms.push(took_ms);
                self.scheduler.note_live(now);
                let late = Duration::from_millis(took_ms.saturating_sub(USUAL_MS));
                self.scheduler.note_lateness(now, late);
            }
        }
    }

    fn begin_beat(&mut self) {
        let live_ms = std::mem::take(&mut self.live_ms);
        let mut left_us = BEAT_US + LIVE_US * LIVE_PER_MS * live_ms.len() as f64;
        for _ in 0..WINDOW_EDITS {
            if self.retractions + self.backlog == 0 {
                break;
            }
            left_us += match self.scheduler.grant_edits() {
                Grant::Prompt | Grant::All if self.retractions > 0 => {
                    self.retractions -= 1;
                    RETRACTION_US
                }
                Grant::All => {
                    self.backlog -= 1;
                    BACKLOG_US * self.storm.backlog_cost
                }
                _ => break,
            };
            self.scheduler.charge_edits(1);
        }
        self.beat = Beat { left_us, live_ms };
    }

    /// Each class has threads enough for all the cores, so only the scheduler holds it back.
    fn begin_reads(&mut self) {
        let returning = self.reads[0].waiting;
        for reads in &mut self.reads {
            while reads.waiting > 0
                && reads.begun_us < CORES as f64 * 1e3
                && self.scheduler.wait(reads.class).is_none()
            {
                (reads.waiting, reads.begun_us) =
                    (reads.waiting - 1, reads.begun_us + reads.cost_us);
                (self.scheduler).charge(reads.class, Duration::from_micros(reads.cost_us as u64));
            }
        }
        let greeted = returning - self.reads[0].waiting;
        self.retractions += greeted * RETRACTIONS_EACH;
        self.backlog += greeted * BACKLOG_EACH;
        self.reads[1].waiting += greeted * VIEWS_EACH;
    }

    /// Divides a millisecond by weight. What one leaves of its part goes to the others.
    fn work(&mut self) {
        let reads = self.reads.iter_mut();
        let mut wants = Vec::from_iter(reads.map(|it| (&mut it.begun_us, READS_WEIGHT)));
        wants.push((&mut self.beat.left_us, 1.0));
        wants.sort_by(|a, b| (*a.0 / a.1).total_cmp(&(*b.0 / b.1)));
        let mut weights: f64 = wants.iter().map(|it| it.1).sum();
        let mut left_us = CORES as f64 * 1e3 * self.storm.cores_part;
        for (wanted_us, weight) in wants {
            let given_us = wanted_us.min(left_us * weight / weights);
            *wanted_us -= given_us;
            self.used_us += given_us;
            (left_us, weights) = (left_us - given_us, weights - weight);
        }
    }
}
