//! One run, from an empty folder to its report.
//!
//! The calling thread owns the processes and injects the faults. Each copy of the workload has a
//! thread of its own for its planner, which nothing else may hold up.

mod calls;
mod copy;
mod crew;
mod faults;
pub(crate) mod folder;
mod judge;
mod logbook;
mod meeting;
mod options;
pub(crate) mod outside;
mod site;
mod staffing;
mod stage;
pub(crate) mod stewards;
mod texts;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use hearth_core::{GroupId, PublicKey};

use self::copy::Copy;
use self::crew::{Crew, Recruit};
use self::faults::Faults;
use self::folder::{Folder, Manifest};
use self::logbook::{Gauges, Logbook};
use self::meeting::Meeting;
pub use self::options::Options;
use self::outside::Locator;
use self::site::{Office, Programs};
use self::staffing::Staffing;
use self::stage::Stage;
use self::stewards::Stewards;
use crate::check::History;
use crate::clock::{Clock, MILLISECOND, Micros, NEVER};
use crate::cluster::cores::{self, Cores};
use crate::cluster::{Cluster, Process};
use crate::control::{Briefing, Command};
use crate::fleet::plan::Plan;
use crate::measure::Scoreboard;
use crate::plan::World;
use crate::report::{Pooled, Report};
use crate::worker::{Servers, share_of_memory};
use crate::workload::Workload;

/// How often the processes are looked at.
const WATCH: Micros = 20 * MILLISECOND;

/// The time between announcing time 0 and the first planning.
const NOTICE: Micros = 200 * MILLISECOND;

/// The planner's state, in a kept folder.
const WORLD_FILE: &str = "world";

/// Runs a workload. Setting `abandoned` ends it early, with a report of what there is. Faults of
/// the network start the whole program afresh, in a network namespace.
pub fn run(options: &Options, abandoned: &AtomicBool) -> Result<Report> {
    let mut workload = Workload::read(&options.file)?;
    workload.seed = options.seed.unwrap_or(workload.seed);
    workload.population.tls |= options.tls;
    workload.population.private |= options.private;
    if options.busy_cores {
        workload.double_time_limits();
    }
    site::enter_sandbox(&workload, options);
    let copies = if options.outside.scale {
        workload.scale.copies as usize
    } else {
        1
    };
    let workload = if options.outside.scale {
        workload.scaled()
    } else {
        workload
    };
    let began = Instant::now();
    let mut run = Run::open(workload, options, abandoned)?;
    let own = match options.outside.copy.zip(options.outside.meet.as_ref()) {
        Some((number, address)) => {
            let copy = number.get() - 1;
            ensure!(copy < copies, "the workload has only {copies} copies");
            run.meeting = Meeting::open(address, copy, copies, abandoned)?;
            copy..copy + 1
        }
        None => 0..copies,
    };
    let mut copies = run.staff(own)?;

    let groups = match run.side_by_side(&mut copies, Copy::load, None) {
        Ok(mut groups) => groups.swap_remove(0),
        Err(error) => {
            eprintln!("loading did not finish: {error:#}");
            run.report.loading_s = began.elapsed().as_secs_f64();
            (run.report.incomplete).add(format!("loading did not finish: {error:#}"));
            // The other copies need the first one's stewards and faults.
            let is_needed = run.stewards.is_some() && options.outside.copy.is_some();
            let groups = copies[0].world.group_ids();
            let Some(groups) = groups.filter(|_| is_needed && !abandoned.load(Ordering::Relaxed))
            else {
                run.note_processes(&[], &copies);
                return Ok(run.report);
            };
            copies[0].retire();
            groups
        }
    };
    // What loading left unwritten must not slow the nodes' syncs in the first seconds. A run that
    // shares its machine would wait for everyone's files.
    if !options.unpinned {
        rustix::fs::sync();
    }
    run.report.loading_s = began.elapsed().as_secs_f64();
    eprintln!(
        "loaded in {:.1} s; running for {} s",
        run.report.loading_s, run.workload.duration_s
    );
    let played = run.play(&mut copies, &groups)?;
    let board = run.judge(&copies, &played)?;
    run.keep(copies)?;
    run.report.conclude();
    if options.outside.copy.is_some() {
        let outcomes = run.meeting.pool(run.report.outcome());
        run.report.include(outcomes);
        let own = (board.samples(), run.report.saved_by_second.clone());
        let own = run.report.stopped_at_s.is_none().then_some(own);
        let all = Vec::from_iter(run.meeting.hand_in(own).into_iter().flatten());
        let board = Scoreboard::new(&run.workload);
        run.report.pooled = (all.len() > 1).then(|| Pooled::of(board, all));
    }
    Ok(run.report)
}

/// What a run owns. Fields are dropped in order, so the processes end before their folder goes.
struct Run<'a> {
    options: &'a Options,
    abandoned: &'a AtomicBool,
    workload: Workload,
    programs: Programs,
    clock: Clock,
    /// How far apart two workers' clocks may have been when they were set.
    clock_error: Micros,
    cores: Cores,
    report: Report,
    office: Office,
    meeting: Meeting,
    logbook: Logbook,
    /// They run from time 0 until the workers have finished.
    gauges: Option<Gauges>,
    locator: Option<Locator>,
    /// Absent if the cluster is someone else's.
    cluster: Option<Cluster>,
    /// Present if the cluster is on a plan's machines.
    plan: Option<Plan>,
    /// Present if this run also makes their faults.
    stewards: Option<Stewards>,
    nodes: Vec<String>,
    /// The places of a plan's nodes that were not ready at the end.
    unready: Vec<usize>,
    relays: Vec<String>,
    roots: Option<String>,
    histories: Vec<Arc<Mutex<History>>>,
    folder: Folder,
}

/// What the timed part leaves for the judging.
struct Played {
    zero: Micros,
    faults: Faults,
}

impl<'a> Run<'a> {
    fn open(workload: Workload, options: &'a Options, abandoned: &'a AtomicBool) -> Result<Self> {
        let programs = Programs::find(options)?;
        let own_cluster = options.outside.nodes.is_empty();
        let available = if own_cluster && !options.unpinned {
            cores::available()
        } else {
            Vec::new()
        };
        let data = options.keep.clone().unwrap_or_else(std::env::temp_dir);
        let cores = Cores::divide(
            &available,
            cores::of_disk(&std::path::absolute(data)?),
            workload.population.group_servers,
            workload.machines,
        );
        let mut spec = site::spec(&workload, &programs, &cores);
        let folder = match &options.keep {
            Some(parent) if own_cluster && options.outside.listen.is_none() => {
                Folder::kept(parent, &workload, [spec.proxies.is_some(), spec.volumes])?
            }
            Some(parent) if options.outside.plan.is_some() => Folder::kept(parent, &workload, ())?,
            Some(_) => {
                bail!("--keep needs the tool's own cluster and workers, or `hearth-load fleet`")
            }
            None => Folder::temporary()?,
        };
        spec.folder = folder.path.join(&spec.folder);
        let cluster = own_cluster.then(|| Cluster::start(&spec)).transpose()?;
        cores::pin(&cores.tool)?;

        let (nodes, relays, roots) = match &cluster {
            Some(cluster) => (
                cluster.node_urls(),
                cluster.relay_urls(),
                cluster.roots.clone(),
            ),
            None => {
                let roots = options
                    .outside
                    .roots
                    .as_ref()
                    .map(std::fs::read_to_string)
                    .transpose();
                (
                    options.outside.nodes.clone(),
                    options.outside.relays.clone(),
                    roots.context("cannot read --roots")?,
                )
            }
        };
        let logbook = Logbook::create(&match &options.report {
            Some(report) => report.with_extension("seconds.jsonl"),
            None => folder.path.join("seconds.jsonl"),
        })?;
        let ended = folder.kept.as_ref().map_or(0, |kept| kept.ended);
        let mut report = Report {
            name: workload.name.clone(),
            seed: workload.seed,
            earlier_runs: folder.kept.as_ref().map_or(0, |kept| kept.runs),
            pinned: cores.pinned(),
            busy_cores: options.busy_cores,
            private: workload.population.private,
            tls: nodes.iter().all(|node| node.starts_with("wss:")),
            ..Report::default()
        };
        report
            .incomplete
            .extend(site::beyond_reach(&workload, options));
        if options.busy_cores && !cores.pinned() {
            (report.incomplete)
                .add("no busy loop ran: the servers have no cores of their own".into());
        }
        let clock = Clock {
            offset: (ended - Clock::default().now()).max(0),
        };
        let plan = options.outside.plan.as_deref();
        let plan = plan.map(|path| Plan::read(Some(path))).transpose()?;
        let office = Office::open(options.outside.listen)?;
        let is_first = options.outside.copy.is_none_or(|copy| copy.get() == 1);
        let stewards = plan.as_ref().filter(|_| is_first);
        let stewards = stewards.map(|plan| Stewards::open(plan, clock, &logbook, abandoned));
        Ok(Self {
            options,
            abandoned,
            workload,
            programs,
            clock,
            clock_error: 0,
            cores,
            report,
            office,
            meeting: Meeting::Chair(Vec::new()),
            stewards: stewards.transpose()?,
            plan,
            unready: Vec::new(),
            logbook,
            gauges: None,
            locator: Locator::new(options, roots.as_deref())?,
            cluster,
            nodes,
            relays,
            roots,
            histories: Vec::new(),
            folder,
        })
    }

    /// Finds and briefs the workers of each copy.
    fn staff(&mut self, own: Range<usize>) -> Result<Vec<Copy<'a>>> {
        let copies = own.len();
        let mut staffing = match self.options.outside.workers {
            Some(workers) if workers < copies || workers % copies != 0 => {
                bail!("--workers must be a multiple of the {copies} copies")
            }
            Some(workers) => Staffing::for_workers(&self.workload, workers / copies),
            None => Staffing::for_cores(
                &self.workload,
                self.cores.tool_count() / copies,
                self.cores.pinned() && copies == 1,
            ),
        };
        match self.options.outside.listen {
            Some(address) => eprintln!(
                "waiting for {} workers at {address}",
                staffing.total() * copies
            ),
            None => self.office.start_workers(
                staffing.total() * copies,
                &self.programs.tool,
                &self.folder.path,
            )?,
        }
        let host = site::host_key(&Servers::new(&self.nodes, self.roots.as_deref())?)?;
        // A kept history needs the workers that made it.
        let lateness = self.plan.as_ref().filter(|plan| plan.kept.is_none());
        let (lateness, wanted) = (lateness.map(|plan| plan.lateness), staffing.total());
        own.map(|copy| {
            let recruits = (self.office).recruit(wanted, lateness, self.clock, self.abandoned)?;
            if recruits.len() < wanted {
                eprintln!("going on with {} of {wanted} workers", recruits.len());
                self.report.absent_workers = wanted - recruits.len();
                staffing = Staffing::for_workers(&self.workload, recruits.len());
            }
            let kept = self.folder.kept.as_ref();
            let mut staffing = staffing;
            staffing.homes = kept.map_or(staffing.homes, |kept| kept.home_workers);
            self.staff_copy(copy, staffing, recruits, host)
        })
        .collect()
    }

    fn staff_copy(
        &mut self,
        copy: usize,
        staffing: Staffing,
        recruits: Vec<Recruit>,
        host: PublicKey,
    ) -> Result<Copy<'a>> {
        // Copies are independent: each has members, groups and draws of its own.
        let workload = Workload {
            seed: self.workload.seed.wrapping_add((copy as u64) << 32),
            ..self.workload.clone()
        };
        let folder = self.folder.path.join(format!("copy-{}", copy + 1));
        let history = Arc::new(Mutex::new(History::open(&folder.join("records"))?));
        self.clock_error = recruits
            .iter()
            .map(|recruit| recruit.round_trip)
            .fold(self.clock_error, Micros::max);
        let crew = Crew::new(recruits, staffing.homes, &history)?;
        self.histories.push(history);
        // A run that is not pinned shares its machine, and its times mean little.
        let set_aside_bytes = match self.cores.pinned() && !self.options.outside.scale {
            true => share_of_memory(crew.len()),
            false => 0,
        };
        for worker in 0..crew.len() {
            let keeps_records = self.options.keep.is_some() && worker < staffing.homes;
            let briefing = Briefing {
                worker: (copy * crew.len() + worker) as u32,
                seed: workload.seed,
                earlier_runs: self.report.earlier_runs,
                population: workload.population.clone(),
                private: workload.population.private,
                host,
                nodes: self.nodes.clone(),
                relays: self.relays.clone(),
                roots: self.roots.clone(),
                records: keeps_records.then(|| folder.join(format!("homes-{}", worker + 1))),
                set_aside_bytes,
                seat: staffing.seat(worker, &self.cores.tool),
            };
            crew.send(worker, Command::Brief(Box::new(briefing)));
        }
        let mut world = World::new(&workload, staffing.homes, &folder)?;
        if self.folder.kept.is_some() {
            world.restore(&self.folder.path.join(WORLD_FILE))?;
        }
        Ok(Copy::new(
            workload,
            world,
            crew,
            staffing,
            self.logbook.clone(),
            self.clock,
            self.abandoned,
        ))
    }

    fn play(&mut self, copies: &mut [Copy], groups: &[GroupId]) -> Result<Played> {
        let head_start = copies
            .iter_mut()
            .map(|copy| copy.schedule.head_start())
            .max()
            .unwrap_or(0);
        // A copy that could not be loaded has left, and only the first is needed by the others.
        let head_starts = self.meeting.pool(head_start);
        if let Some((stewards, plan)) = self.stewards.as_ref().zip(self.plan.as_ref()) {
            stewards.hold(plan, self.abandoned)?;
        }
        self.meeting.pool(())[0].context("the first copy could not be loaded")?;
        let busy_loops = self.start_busy_loops()?;
        let before = self.usages();
        let zero =
            self.clock.now() + NOTICE + head_starts.into_iter().flatten().fold(0, Micros::max);
        let (zero_s, group) = (self.clock.unix_s(zero), groups[0]);
        eprintln!("time 0 is {zero_s:.3}, and group 1 is {group}");
        let quiet = zero + faults::quiet_time(&self.workload);
        let mut faults = Faults::new(&self.workload, groups, self.clock, zero);
        self.gauges = Some(Gauges::start(
            self.cluster.as_ref(),
            &self.logbook,
            self.clock,
            zero,
        ));
        if let Some(stewards) = &self.stewards {
            stewards.calls.start_gauges(zero);
        }
        let meeting = std::mem::replace(&mut self.meeting, Meeting::Chair(Vec::new()));
        let (meeting, is_alone) = (parking_lot::Mutex::new(meeting), copies.len() == 1);
        let play = |copy: &mut Copy| {
            copy.play(zero, quiet, !is_alone);
            if is_alone {
                copy.dismiss();
                // Faults go on until every copy has ended. Checking would weigh on those that have not.
                meeting.lock().pool(());
            }
            Ok(())
        };
        if let Err(error) = self.side_by_side(copies, play, Some(&mut faults)) {
            self.report.incomplete.add(format!("{error:#}"));
        }
        self.meeting = meeting.into_inner();
        self.gauges = None;
        self.stewards.iter().for_each(|it| it.calls.stop_gauges());
        drop(busy_loops);
        copies.iter_mut().for_each(Copy::dismiss);
        if let Some(stopped) = copies.iter().filter_map(|copy| copy.stopped).min() {
            self.report.stopped_at_s = Some(stopped as f64 / 1e6);
        }
        self.note_processes(&before, copies);
        if let Some(cluster) = &mut self.cluster {
            faults.finish(cluster, &mut self.report);
        }
        self.share_faults(&mut faults, zero)?;
        if let Some(file) = &self.options.outside.outages {
            match outside::outages(file, self.clock) {
                Ok(outages) => faults.outages = outages,
                Err(error) => {
                    (self.report.incomplete).add(format!("outages are unknown: {error:#}"))
                }
            }
        }
        Ok(Played { zero, faults })
    }

    /// Starts a busy loop on each core of the servers, if that was asked for.
    fn start_busy_loops(&self) -> Result<Vec<Process>> {
        let (tool, cores) = (&self.programs.tool, self.cores.of_servers());
        let start = |core| {
            let name = format!("busy-{core}");
            let mut process = Process::new(name, Some(tool), tool, &[core], &self.folder.path);
            process.command().arg("spin");
            process.start().map(|()| process)
        };
        let cores = cores.into_iter().filter(|_| self.options.busy_cores);
        cores.map(start).collect()
    }

    /// Has each copy do `work` on a thread of its own, and watches the processes meanwhile. A node
    /// that dies ends the run while loading, and is reported once there are `faults` to follow.
    fn side_by_side<'c, T: Send>(
        &mut self,
        copies: &mut [Copy<'c>],
        work: impl Fn(&mut Copy<'c>) -> Result<T> + Sync,
        mut faults: Option<&mut Faults>,
    ) -> Result<Vec<T>> {
        // The first failure gives the run up, and so makes the other copies fail too.
        let cause = OnceLock::new();
        let abandoned = self.abandoned;
        let give_up = |why: String| {
            cause.get_or_init(|| why);
            abandoned.store(true, Ordering::Relaxed);
        };
        let is_alone = copies.len() == 1;
        let fail = |error: &anyhow::Error| match is_alone {
            true => drop(cause.set(format!("{error:#}"))),
            false => give_up(format!("{error:#}")),
        };
        let results: Vec<Result<T>> = thread::scope(|scope| {
            let work = |copy| work(copy).inspect_err(fail);
            let threads: Vec<_> = copies
                .iter_mut()
                .map(|copy| scope.spawn(move || work(copy)))
                .collect();
            while !threads.iter().all(|thread| thread.is_finished()) {
                let mut next = NEVER;
                let near = self.cluster.as_mut().map(|it| it as &mut dyn Stage);
                if let Some(stage) = near.or(self.stewards.as_mut().map(|it| it as _)) {
                    let mut deaths = stage.deaths();
                    match &mut faults {
                        Some(faults) => next = faults.advance(stage, &mut self.report),
                        None => deaths.drain(..).for_each(give_up),
                    }
                    self.report.deaths.extend(deaths);
                }
                if let Some((gauges, cluster)) = self.gauges.as_ref().zip(self.cluster.as_ref()) {
                    gauges.follow(cluster);
                }
                thread::sleep(self.clock.until(next.min(self.clock.now() + WATCH)));
            }
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a planner does not panic"))
                .collect()
        });
        match self.office.failure().or(cause.into_inner()) {
            Some(cause) => bail!("{cause}"),
            None => results.into_iter().collect(),
        }
    }

    /// Leaves a kept folder ready for the next run, if this one settled.
    fn keep(&mut self, mut copies: Vec<Copy>) -> Result<()> {
        let (Some(_), Some(copy)) = (&self.options.keep, copies.pop()) else {
            return Ok(());
        };
        if !self.report.meets_requirements() || copy.is_unsettled() {
            return Ok(());
        }
        self.cluster.iter_mut().try_for_each(Cluster::stop)?;
        self.stewards.iter().try_for_each(Stewards::keep)?;
        let home_workers = copy.world.workers();
        copy.world.keep(&self.folder.path.join(WORLD_FILE))?;
        self.folder.seal(&Manifest {
            runs: self.report.earlier_runs + 1,
            home_workers,
            ended: self.clock.now(),
        })
    }
}
