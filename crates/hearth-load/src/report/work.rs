//! What the processes did in a run or in one second of it, and how much of that was of use.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::gauge::{Counts, Spent};

/// Threads that ran and waited for less than this are left out of the text.
const LEAST_THREAD_S: f64 = 0.1;

/// The work of one span.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Work {
    /// For each kind of work, how much was done and how much of it was of use.
    pub useful: BTreeMap<&'static str, Yield>,
    /// The counts of all simulated clients.
    pub clients: Counts,
    /// The counts of all nodes and relays.
    pub servers: Counts,
    /// What each process spent.
    pub processes: BTreeMap<String, Spent>,
}

/// Work beside its results. In a single second, results may come of earlier work.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Yield {
    /// How much was done.
    pub done: u64,
    /// How many results were taken.
    pub of_use: u64,
}

impl Work {
    pub(crate) fn of(processes: BTreeMap<String, Spent>) -> Self {
        let (mut clients, mut servers) = (Counts::default(), Counts::default());
        for (name, spent) in &processes {
            match name.split('-').next() {
                Some("worker") => clients.add(&spent.counts),
                Some("node" | "relay") => servers.add(&spent.counts),
                _ => {}
            }
        }
        let [verdicts, views, bodies] =
            ["verdicts", "views_taken", "bodies_taken"].map(|kind| clients.of(kind));
        let lasting = (clients.of("connections")).saturating_sub(clients.of("connections_brief"));
        let useful = [
            ("edits_sent", &clients, verdicts),
            ("edits_proposed", &servers, verdicts),
            ("views_asked", &clients, views),
            ("views_sent", &servers, views),
            ("bodies_asked", &clients, bodies),
            ("bodies_sent", &servers, bodies),
            ("dials", &clients, lasting),
        ];
        let useful = useful.into_iter().filter_map(|(kind, counts, of_use)| {
            let done = counts.of(kind);
            (done > 0).then_some((kind, Yield { done, of_use }))
        });
        Self {
            useful: useful.collect(),
            clients,
            servers,
            processes,
        }
    }

    /// The sum of `seconds`.
    pub(crate) fn total(seconds: &[Self]) -> Self {
        let mut processes = BTreeMap::<_, Spent>::new();
        for (name, spent) in seconds.iter().flat_map(|second| &second.processes) {
            processes.entry(name.clone()).or_default().add(spent);
        }
        (processes.values_mut()).for_each(|spent| spent.average_over(seconds.len() as f64));
        Self::of(processes)
    }

    /// Makes one row, `ROLE-all`, of the processes of a role.
    pub(crate) fn merge_rows(&mut self, role: &str) {
        let (mut sum, is_of_role) = (None::<Spent>, |name: &String, _: &mut Spent| {
            name.starts_with(role)
        });
        for (_, spent) in self.processes.extract_if(.., is_of_role) {
            sum.get_or_insert_default().add(&spent);
        }
        self.processes
            .extend(sum.map(|sum| (format!("{role}-all"), sum)));
    }

    /// What all nodes and relays sent, and how long their threads ran and waited.
    fn of_servers(&self) -> [f64; 3] {
        let is_server = |name: &str| name.starts_with("node-") || name.starts_with("relay-");
        let mut sums = [0.0; 3];
        for (_, spent) in self.processes.iter().filter(|(name, _)| is_server(name)) {
            sums[0] += spent.gbit_s;
            sums[1] += spent.threads.values().map(|it| it.ran_s).sum::<f64>();
            sums[2] += spent.threads.values().map(|it| it.waited_s).sum::<f64>();
        }
        sums
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{:<14}{:>7}  threads: s run / s waited for a core",
            "process", "Gbit/s"
        )?;
        for (name, spent) in &self.processes {
            write!(f, "{name:<14}{:>7.3}", spent.gbit_s)?;
            for (name, time) in &spent.threads {
                if time.ran_s + time.waited_s >= LEAST_THREAD_S {
                    write!(f, "  {name} {:.1}/{:.1}", time.ran_s, time.waited_s)?;
                }
            }
            writeln!(f)?;
        }
        for (who, Counts(counts)) in [("clients", &self.clients), ("servers", &self.servers)] {
            let mut last_kind = None;
            for (name, count) in counts {
                let (kind, cause) = name.split_once('.').unwrap_or((name, ""));
                match last_kind.replace(kind) == Some(kind) {
                    true => write!(f, ",")?,
                    false => write!(f, "\n{who} {kind}:")?,
                }
                write!(f, " {}", format!("{count} {cause}").trim_end())?;
            }
        }
        write!(
            f,
            "\n\n{:<20}{:>12}{:>12}{:>8}\n",
            "work", "done", "of use", "share"
        )?;
        for (kind, Yield { done, of_use }) in &self.useful {
            let share = 100.0 * *of_use as f64 / *done as f64;
            writeln!(f, "{kind:<20}{done:>12}{of_use:>12}{share:>7.0}%")?;
        }
        Ok(())
    }
}

/// One line for each second.
pub(super) fn write_seconds(f: &mut fmt::Formatter, seconds: &[Work]) -> fmt::Result {
    let kinds = [
        "verdicts",
        "edits_sent",
        "views_taken",
        "views_asked",
        "bodies_asked",
        "dials",
    ];
    write!(f, "second")?;
    kinds.iter().try_for_each(|kind| write!(f, "{kind:>13}"))?;
    write!(f, "  servers: Gbit/s    ran s waited s")?;
    let packets = |work: &Work| work.servers.of("packets_sent");
    let has_packets = seconds.iter().any(|work| packets(work) > 0);
    writeln!(f, "{}", if has_packets { "  packets sent" } else { "" })?;
    for (second, work) in seconds.iter().enumerate() {
        write!(f, "{second:>6}")?;
        (kinds.iter()).try_for_each(|kind| write!(f, "{:>13}", work.clients.of(kind)))?;
        let [gbit_s, ran_s, waited_s] = work.of_servers();
        write!(f, "{gbit_s:>17.3}{ran_s:>9.1}{waited_s:>9.1}")?;
        if has_packets {
            write!(f, "{:>14}", packets(work))?;
        }
        writeln!(f)?;
    }
    Ok(())
}
