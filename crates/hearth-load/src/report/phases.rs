//! A run in phases, which begin where a storm returns, a fault strikes or the traffic ends.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::Work;
use crate::gauge::{Spent, Steal};
use crate::workload::Workload;

/// Work that took less of a core than this is left out of the text.
const LEAST_CORES: f64 = 0.005;

/// What the machines gave, and where the nodes' time went, in one part of a run.
#[derive(Debug, Clone, Serialize)]
pub struct Phase {
    /// Its first second, and the one after its last.
    pub during_s: [usize; 2],
    /// How much of the time of the cores of the `node`s, `relay`s and `worker`s their machines' hosts took.
    pub stolen_percent: BTreeMap<String, f64>,
    /// How many verdicts the clients got in a second.
    pub verdicts_per_s: f64,
    /// What each node used.
    pub nodes: BTreeMap<String, Cores>,
}

/// The cores that one node used, on average.
#[derive(Debug, Clone, Serialize)]
pub struct Cores {
    /// In all.
    pub all: f64,
    /// By the name of the thread.
    pub by_thread: BTreeMap<String, f64>,
    /// The part that the node's scheduler ran, by its class of work.
    pub by_class: BTreeMap<String, f64>,
}

impl Phase {
    /// The phases of a run of `workload` that had these `seconds`.
    pub(crate) fn all(workload: &Workload, seconds: &[Work]) -> Vec<Self> {
        let storms = workload.storm.iter().map(|it| it.own.return_s[0]);
        let faults = workload.fault.iter().map(|it| it.at_s);
        let starts = storms.chain(faults).chain([workload.duration_s]);
        Self::cut_at(starts.map(|it| it as usize), seconds)
    }

    fn cut_at(starts: impl Iterator<Item = usize>, seconds: &[Work]) -> Vec<Self> {
        let cuts = starts.filter(|&it| it < seconds.len());
        let mut cuts = Vec::from_iter(cuts.chain([0, seconds.len()]));
        cuts.sort_unstable();
        cuts.dedup();
        let spans = cuts.array_windows();
        (spans.map(|&[from, to]| Self::of([from, to], &Work::total(&seconds[from..to])))).collect()
    }

    fn of(during_s: [usize; 2], work: &Work) -> Self {
        let span_s = (during_s[1] - during_s[0]) as f64;
        let (mut steal, mut nodes) = (BTreeMap::<_, Steal>::new(), BTreeMap::new());
        for (name, spent) in &work.processes {
            let Some((role, _)) = name.split_once('-') else {
                continue;
            };
            steal.entry(role.to_owned()).or_default().add(spent.steal);
            if role == "node" {
                nodes.insert(name.clone(), Cores::of(spent, span_s));
            }
        }
        let percent = |(role, steal): (_, Steal)| Some((role, steal.percent()?));
        Self {
            during_s,
            stolen_percent: steal.into_iter().filter_map(percent).collect(),
            verdicts_per_s: work.clients.of("verdicts") as f64 / span_s,
            nodes,
        }
    }
}

impl Cores {
    fn of(spent: &Spent, span_s: f64) -> Self {
        let threads = spent.threads.iter();
        let by_thread: BTreeMap<_, _> =
            (threads.map(|(name, time)| (name.clone(), time.ran_s / span_s))).collect();
        let by_class = spent.counts.0.iter().filter_map(|(name, &cpu_us)| {
            let class = name.strip_prefix("cpu_us.")?;
            Some((class.to_owned(), cpu_us as f64 / 1e6 / span_s))
        });
        Self {
            all: by_thread.values().sum(),
            by_thread,
            by_class: by_class.collect(),
        }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ([from, to], verdicts) = (self.during_s, self.verdicts_per_s);
        write!(f, "{from}-{to} s: {verdicts:.0} verdicts/s")?;
        for (role, percent) in &self.stolen_percent {
            write!(f, "; {percent:.1}% stolen from {role}s")?;
        }
        for (name, cores) in &self.nodes {
            write!(f, "\n  {name} {:.2} cores", cores.all)?;
            for (title, parts) in [("threads", &cores.by_thread), ("classes", &cores.by_class)] {
                let mut title = Some(title);
                for (name, cores) in parts.iter().filter(|(_, it)| **it >= LEAST_CORES) {
                    match title.take() {
                        Some(title) => write!(f, "; {title}: {name} {cores:.2}")?,
                        None => write!(f, ", {name} {cores:.2}")?,
                    }
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gauge::{Counts, ThreadTime};

    /// A second in which a node ran for `ran_s`, half of it on views, and lost `stolen_ticks` of 200.
    fn second(ran_s: f64, stolen_ticks: u64) -> Work {
        let time = ThreadTime {
            ran_s,
            waited_s: 9.0,
        };
        let spent = Spent {
            threads: [("clients".to_owned(), time)].into(),
            counts: Counts([("cpu_us.view".to_owned(), (ran_s * 5e5) as u64)].into()),
            steal: Steal {
                stolen_ticks,
                ticks: 200,
            },
            ..Spent::default()
        };
        Work::of([("node-1".to_owned(), spent)].into())
    }

    #[test]
    fn each_phase_averages_its_own_seconds() {
        let seconds = [second(0.5, 0), second(1.0, 20), second(2.0, 60)];
        let phases = Phase::cut_at([1, 80, 1, 0].into_iter(), &seconds);
        let [calm, storm] = &phases[..] else {
            panic!("{phases:?}");
        };
        assert_eq!((calm.during_s, storm.during_s), ([0, 1], [1, 3]));
        assert_eq!(calm.stolen_percent["node"], 0.0);
        assert_eq!(storm.stolen_percent["node"], 20.0);
        let cores = &storm.nodes["node-1"];
        assert_eq!((cores.all, cores.by_class["view"]), (1.5, 0.75));
    }
}
