//! What a process spends in each second of a run: its threads' time, and its counts of work.

mod packets;
mod server;
mod steal;

use std::collections::BTreeMap;
use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::packets::device_towards;
pub(crate) use self::server::ServerGauge;
pub use self::steal::Steal;
use self::steal::StealMeter;
use crate::clock::{Clock, Micros, SECOND};

/// Amounts of work, by a name that is its kind and, after a dot, its cause.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts(pub BTreeMap<String, u64>);

impl Counts {
    /// All of one kind, whatever its cause.
    pub fn of(&self, kind: &str) -> u64 {
        let is_of_kind = |name: &str| name.split('.').next() == Some(kind);
        let alike = self.0.iter().filter(|(name, _)| is_of_kind(name));
        alike.map(|(_, count)| count).sum()
    }

    pub(crate) fn add(&mut self, other: &Self) {
        for (name, count) in &other.0 {
            *self.0.entry(name.clone()).or_default() += count;
        }
    }

    /// Becomes `now`, and returns what has grown.
    pub(crate) fn advance(&mut self, now: Self) -> Self {
        let growth = now.0.iter().filter_map(|(name, count)| {
            let growth = count.saturating_sub(*self.0.get(name).unwrap_or(&0));
            (growth > 0).then(|| (name.clone(), growth))
        });
        let growth = Self(growth.collect());
        *self = now;
        growth
    }
}

/// The time of all the threads of one name.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ThreadTime {
    /// On a core.
    pub ran_s: f64,
    /// Ready to run, and waiting for a core.
    pub waited_s: f64,
}

/// What one process spent in some span.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Spent {
    /// What it sent on its sockets, on average.
    pub gbit_s: f64,
    /// Its threads, by name.
    pub threads: BTreeMap<String, ThreadTime>,
    /// Its work.
    pub counts: Counts,
    /// What its machine's host took from its cores.
    pub steal: Steal,
}

impl Spent {
    pub(crate) fn add(&mut self, other: &Self) {
        self.gbit_s += other.gbit_s;
        self.counts.add(&other.counts);
        self.steal.add(other.steal);
        for (name, time) in &other.threads {
            let sum = self.threads.entry(name.clone()).or_default();
            sum.ran_s += time.ran_s;
            sum.waited_s += time.waited_s;
        }
    }

    pub(crate) fn average_over(&mut self, span_s: f64) {
        self.gbit_s = self.counts.of("bytes_sent") as f64 * 8e-9 / span_s.max(1e-3);
    }
}

/// The scheduler's totals for each thread of a process, where there is a `/proc`.
#[derive(Default)]
pub(crate) struct Threads(HashMap<String, [u64; 2]>);

impl Threads {
    /// The time since the last call. A thread that has ended loses its last part of a second.
    pub(crate) fn advance(&mut self, pid: u32) -> BTreeMap<String, ThreadTime> {
        let (before, mut times) = (std::mem::take(&mut self.0), BTreeMap::new());
        let tasks = fs::read_dir(format!("/proc/{pid}/task"));
        for task in tasks.into_iter().flatten().flatten() {
            let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
            let (id, name) = (task.file_name().display().to_string(), read("comm"));
            let stats = read("schedstat");
            let mut fields = stats.split(' ').map(|field| field.parse::<u64>().ok());
            let (Some(Some(ran_ns)), Some(Some(waited_ns))) = (fields.next(), fields.next()) else {
                continue;
            };
            let name = match id == pid.to_string() {
                true => "main",
                false => name.trim_end_matches(|it: char| !it.is_alphabetic()),
            };
            let [ran_before_ns, waited_before_ns] = before.get(&id).copied().unwrap_or_default();
            let time: &mut [u64; 2] = times.entry(name.to_owned()).or_default();
            time[0] += (ran_ns / 1000).saturating_sub(ran_before_ns / 1000);
            time[1] += (waited_ns / 1000).saturating_sub(waited_before_ns / 1000);
            self.0.insert(id, [ran_ns, waited_ns]);
        }
        let in_seconds = |(name, time_us): (_, [u64; 2])| {
            let [ran_s, waited_s] = time_us.map(|it| it as f64 / 1e6);
            (name, ThreadTime { ran_s, waited_s })
        };
        times.into_iter().map(in_seconds).collect()
    }
}

/// A thread that takes a reading at the end of each second, and a last one when this is dropped.
/// It is a thread because the readings matter most when all else is behind.
pub(crate) struct Gauge {
    stop: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Gauge {
    /// `read` gives what was spent since it last gave anything. `tell` gets that, and its second.
    pub(crate) fn start(
        clock: Clock,
        zero: Micros,
        mut read: impl FnMut() -> Option<Spent> + Send + 'static,
        mut tell: impl FnMut(usize, Spent) + Send + 'static,
    ) -> Self {
        let (stop, stopped) = mpsc::channel();
        let goes_on =
            move |until| stopped.recv_timeout(clock.until(until)) == Err(RecvTimeoutError::Timeout);
        let work = move || {
            let mut is_running = goes_on(zero);
            let (mut since, mut second) = (None, 0);
            loop {
                let (spent, now) = (read(), clock.now());
                // A reading that came late belongs to the last second that has ended.
                second = second.max((now - zero) / SECOND);
                if let Some(mut spent) = spent
                    && let Some(since) = since.replace(now)
                {
                    spent.average_over((now - since) as f64 / 1e6);
                    tell((second - 1).max(0) as usize, spent);
                }
                if !is_running {
                    return;
                }
                second += 1;
                is_running = goes_on(zero + second * SECOND);
            }
        };
        let thread = thread::Builder::new().name("gauge".into()).spawn(work);
        let thread = Some(thread.expect("a thread can be started"));
        Self { stop, thread }
    }

    /// The gauge of this process.
    pub(crate) fn own(
        clock: Clock,
        zero: Micros,
        tell: impl FnMut(usize, Spent) + Send + 'static,
    ) -> Self {
        let (mut threads, mut counts) = (Threads::default(), Counts::default());
        let mut steal = StealMeter::default();
        let read = move || {
            let now = hearth_client::counts::all().into_iter();
            let now = now.map(|(name, count)| (name.to_owned(), count));
            Some(Spent {
                threads: threads.advance(std::process::id()),
                counts: counts.advance(Counts(now.collect())),
                steal: steal.advance(std::process::id()),
                ..Spent::default()
            })
        };
        Self::start(clock, zero, read, tell)
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        // Both fail only if the thread has panicked, which it has said.
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
