//! A cluster on other machines, each of whose nodes and relays has a steward.

use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use hearth_core::GroupId;
use parking_lot::Mutex;

use super::faults::Faults;
use super::logbook::Logbook;
use super::outside::Locator;
use super::stage::Stage;
use super::{Options, Run, meeting};
use crate::check::{Holdings, Outage};
use crate::clock::{Clock, Micros, NEVER};
use crate::cluster::{Placement, admin};
use crate::control::socket;
use crate::fleet::plan::{Plan, Port};
use crate::fleet::steward::{Bulletin, Cue};
use crate::report::ProcessReport;
use crate::workload::Fault;

/// How long an admin port may take to answer, before another node is asked.
const ADMIN_LIMIT: Duration = Duration::from_secs(1);

/// How long a steward may take over a cue, which may be to wait for a stop.
const ANSWER_LIMIT: Duration = Duration::from_secs(60);

/// How long a node that a fault set back may take to answer again.
const RECOVERY_LIMIT: Duration = Duration::from_secs(600);

/// How far apart two copies' times 0 may be.
const ZERO_ERROR: Micros = 250_000;

/// The admin ports of a plan's nodes.
pub(crate) struct Admins(Vec<Locator>);

impl Admins {
    pub(crate) fn new(plan: &Plan) -> Result<Self> {
        let (urls, [token, roots]) = (plan.admin_urls(), plan.admin_keys()?);
        let at = |url: &String| Locator::at(url, &token, &roots, urls.len(), ADMIN_LIMIT);
        Ok(Self(urls.iter().map(at).collect()))
    }

    pub(crate) fn wait_until_ready(&self, limit: Duration, abandoned: &AtomicBool) -> Result<()> {
        let began = Instant::now();
        for node in &self.0 {
            while let Err(error) = node.get("/ready") {
                ensure!(!abandoned.load(Ordering::Relaxed), "the run was given up");
                ensure!(began.elapsed() < limit, "a node is not ready: {error:#}");
                std::thread::sleep(Duration::from_millis(50));
            }
        }
        Ok(())
    }
}

pub(super) struct Stewards {
    admins: Admins,
    /// By place.
    links: Vec<Link>,
    deaths: mpsc::Receiver<String>,
}

struct Link {
    socket: TcpStream,
    latest: Arc<Mutex<Bulletin>>,
    answers: mpsc::Receiver<Result<u64, String>>,
    holdings: mpsc::Receiver<Holdings>,
}

impl Link {
    fn new(socket: TcpStream, logbook: Logbook, deaths: mpsc::Sender<String>) -> Result<Self> {
        let mut incoming = socket.try_clone()?;
        let latest: Arc<Mutex<Bulletin>> = Arc::new(Mutex::new(socket::receive(&mut incoming)?));
        let (kept, (sender, answers)) = (Arc::clone(&latest), mpsc::channel());
        let (lister, holdings) = mpsc::channel();
        std::thread::spawn(move || {
            loop {
                let mut bulletin = kept.lock();
                for (second, spent) in std::mem::take(&mut bulletin.readings) {
                    logbook.spent(second, &bulletin.name, &spent);
                }
                bulletin.death.take().map(|it| deaths.send(it));
                bulletin.holdings.take().map(|it| lister.send(it));
                bulletin.answer.take().map(|it| sender.send(it));
                let name = bulletin.name.clone();
                drop(bulletin);
                match socket::receive(&mut incoming) {
                    Ok(next) => *kept.lock() = next,
                    Err(_) => return deaths.send(format!("the machine of {name} was lost")),
                }
            }
        });
        Ok(Self {
            socket,
            latest,
            answers,
            holdings,
        })
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.socket.shutdown(Shutdown::Both).ok();
    }
}

impl Stewards {
    /// Waits for them to call, if this is the first coordinator of a plan.
    pub(super) fn open(
        options: &Options,
        logbook: &Logbook,
        abandoned: &AtomicBool,
    ) -> Result<Option<Self>> {
        let is_first = options.outside.copy.is_none_or(|copy| copy.get() == 1);
        let Some(path) = options.outside.plan.as_deref().filter(|_| is_first) else {
            return Ok(None);
        };
        let plan = Plan::read(Some(path))?;
        let address = plan.chair(Port::Stewards)?.to_string();
        let sockets = meeting::admit(&address, plan.servers().count(), &plan.token, abandoned)?;
        let (sender, deaths) = mpsc::channel();
        let links = sockets
            .into_iter()
            .map(|it| Link::new(it, logbook.clone(), sender.clone()));
        Ok(Some(Self {
            admins: Admins::new(&plan)?,
            links: links.collect::<Result<_>>()?,
            deaths,
        }))
    }

    /// Gives a cue to all these places, and only then waits for their answers.
    fn ask(&self, places: impl IntoIterator<Item = usize>, cue: Cue) -> Vec<Result<u64>> {
        let links = places.into_iter().map(|place| &self.links[place]);
        let sent: Vec<_> = links
            .map(|it| socket::send(&mut &it.socket, &cue).map(|()| it))
            .collect();
        let answer = |link: Result<&Link>| {
            let answer = link?.answers.recv_timeout(ANSWER_LIMIT);
            answer
                .context("a machine did not answer")?
                .map_err(|why| anyhow!(why))
        };
        sent.into_iter().map(answer).collect()
    }

    /// Has each steward read its server at the end of each second. Their seconds are late by half a
    /// round trip. A steward that fails here shows as a lost machine.
    pub(super) fn start_gauges(&self, clock: Clock, zero: Micros) {
        self.ask(0..self.links.len(), Cue::StartGauge(zero - clock.now()));
    }

    /// Returns once the last readings are in the logbook.
    pub(super) fn stop_gauges(&self) {
        self.ask(0..self.links.len(), Cue::StopGauge);
    }

    /// Has each steward stop its server, and leave its folder for the next run.
    pub(super) fn keep(&self) -> Result<()> {
        let answers = self.ask(0..self.links.len(), Cue::Keep);
        answers.into_iter().try_for_each(|answer| answer.map(drop))
    }

    /// Each process's last bulletin, and each node's bytes on disk.
    fn weigh(&self) -> Vec<(Bulletin, Option<u64>)> {
        let mut disks = self.ask(0..self.nodes(), Cue::WeighDisk).into_iter();
        let row = |link: &Link| {
            (
                link.latest.lock().clone(),
                disks.next().and_then(Result::ok),
            )
        };
        self.links.iter().map(row).collect()
    }
}

impl Stage for Stewards {
    fn nodes(&self) -> usize {
        self.admins.0.len()
    }

    fn relay_sockets(&mut self) -> Result<Vec<usize>> {
        let counts = self.ask(self.nodes()..self.links.len(), Cue::CountSockets);
        counts
            .into_iter()
            .map(|count| Ok(count? as usize))
            .collect()
    }

    fn is_reachable(&self, node: usize) -> bool {
        self.links[node].latest.lock().is_reachable
    }

    fn is_out(&self, node: usize) -> bool {
        self.links[node].latest.lock().is_out
    }

    fn placement(&self, group: GroupId) -> Result<Placement> {
        let ask = |node: usize| self.admins.0[node].placement(group);
        admin::find_leader(self.nodes(), |node| self.is_reachable(node), ask)
    }

    fn holdings(&self) -> Result<Vec<Holdings>> {
        let answers = self.ask(0..self.nodes(), Cue::ListTexts).into_iter();
        let listed = answers.zip(&self.links);
        listed
            .map(|(answer, link)| answer.and_then(|_| Ok(link.holdings.try_recv()?)))
            .collect()
    }

    fn begin(&mut self, places: &[usize], number: usize, _: &Fault) -> Result<()> {
        let answers = self.ask(places.iter().copied(), Cue::Begin(number));
        if answers.iter().any(Result::is_err) {
            let struck = places.iter().zip(&answers).filter(|(_, it)| it.is_ok());
            self.ask(struck.map(|(&place, _)| place), Cue::End(number));
        }
        answers.into_iter().try_for_each(|answer| answer.map(drop))
    }

    fn end(&mut self, places: &[usize], number: usize, _: &Fault) -> Vec<anyhow::Error> {
        let answers = self.ask(places.iter().copied(), Cue::End(number));
        answers.into_iter().filter_map(Result::err).collect()
    }

    fn time_to_ready(&self, node: usize, began: Instant) -> Arc<OnceLock<Duration>> {
        let node = self.admins.0[node].clone();
        admin::time_until(began, move || node.get("/ready").is_ok())
    }

    fn deaths(&mut self) -> Vec<String> {
        self.deaths.try_iter().collect()
    }

    fn pace(&mut self) -> Result<Option<Duration>> {
        Ok(None)
    }
}

impl Run<'_> {
    /// Waits until every copy has settled, and tells each what the stewards did and saw.
    pub(super) fn share_faults(&mut self, faults: &mut Faults, zero: Micros) {
        let mut processes = Vec::new();
        if let Some(stewards) = &mut self.stewards {
            faults.finish(stewards, &mut self.report);
            processes = stewards.weigh();
            // A run that was stopped is checked too, so it also waits, but not as long.
            let limit = match self.abandoned.load(Ordering::Relaxed) {
                true => RECOVERY_LIMIT / 10,
                false => RECOVERY_LIMIT,
            };
            if let Err(error) = stewards
                .admins
                .wait_until_ready(limit, &AtomicBool::new(false))
            {
                self.report.incomplete.add(format!("{error:#}"));
            }
            self.report.deaths.extend(stewards.deaths());
        }
        let span = |from: Micros, to: Micros| (from - zero, to.saturating_sub(zero));
        let total = faults.outages.iter().filter(|it| it.groups.is_none());
        let outages: Vec<_> = total.map(|it| span(it.from_us, it.to_us)).collect();
        let throttles: Vec<_> = faults.throttles.iter().map(|it| span(it.0, it.1)).collect();
        let pooled = self.meeting.pool((processes, outages, throttles));
        let Some((processes, outages, throttles)) = pooled.into_iter().next().flatten() else {
            return;
        };
        let rows = processes.into_iter().map(|(bulletin, disk)| ProcessReport {
            name: bulletin.name,
            cpu_s: bulletin.usage.cpu_s,
            timed_cpu_s: bulletin.timed_cpu_s,
            peak_mib: bulletin.usage.peak_kib as f64 / 1024.0,
            disk_mib: disk.map(|bytes| bytes as f64 / f64::from(1 << 20)),
            bodies_mib: None,
        });
        self.report.processes.splice(..0, rows);
        if self.options.outside.copy.is_some_and(|copy| copy.get() > 1) {
            let outage = |(from, to): (Micros, Micros)| Outage {
                groups: None,
                from_us: zero + from + ZERO_ERROR,
                to_us: zero.checked_add(to - ZERO_ERROR).unwrap_or(NEVER),
            };
            faults.outages = outages.into_iter().map(outage).collect();
            faults.throttles = throttles
                .iter()
                .map(|it| (zero + it.0, zero + it.1))
                .collect();
        }
    }
}
