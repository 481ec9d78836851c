//! A worker process: it hosts simulated personal servers or readers, and does as it is told.
//!
//! All its clients run on one thread. Three more threads read the coordinator's socket, hold
//! orders until they are due, and write notices, so that the clients' thread never waits for those.

mod crowd;
mod dial;
mod first_view;
mod home;
mod homes;
mod lanes;
mod pacer;
mod reader;
mod records;
mod shared;
mod specimen;
mod system;
mod transit;

use std::io::{BufReader, Write};
use std::net::TcpStream;
use std::rc::{Rc, Weak};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hearth_core::Seq;
use rand::Rng;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinSet, LocalSet, spawn_local};

pub(crate) use self::dial::Servers;
use self::home::SealedCopy;
use self::homes::Homes;
use self::reader::{Reader, Stage};
use self::shared::Shared;
pub use self::specimen::Specimen;
use self::system::Slice;
pub(crate) use self::system::share_of_memory;
use crate::clock::{Clock, MILLISECOND, Micros, SECOND};
use crate::cluster::Usage;
use crate::control::{
    CLOCK_PROBES, Clients, Command, MACHINE_VARIABLE, Notice, ReaderPlan, socket,
};
use crate::gauge::Gauge;

const POLL: Duration = Duration::from_millis(20);

/// How many of a worker's readers get their first view at once, before time 0.
const PREPARING_READERS: usize = 64;

/// Readers begin that at random moments, on average this far apart. A server sends to them in the order that they came,
/// so if the timed ones came together they would get each frame together, and queue for the tool's cores.
const READERS_APART: Duration = Duration::from_micros(400);

/// How often a worker of readers looks at how late it is.
const PULSE: Micros = 20 * MILLISECOND;

/// Works for the coordinator at `address` until its run ends.
pub fn work(address: &str) -> Result<()> {
    let (token, machine) = (socket::token()?, std::env::var(MACHINE_VARIABLE).ok());
    let mut writer = socket::call(address)?;
    let mut reader = BufReader::new(writer.try_clone()?);
    socket::send(&mut writer, &Notice::Hello(token, machine))?;
    let clock = find_clock(&mut reader, &mut writer)
        .context("the coordinator hung up; is the token its own?")?;
    let Command::Brief(briefing) = socket::receive(&mut reader)? else {
        bail!("the coordinator sent no briefing")
    };

    system::set_aside(briefing.set_aside_bytes);
    Slice::Helper.take();
    let (to_pacer, received) = mpsc::channel();
    let (to_clients, due) = tokio::sync::mpsc::unbounded_channel();
    let (to_coordinator, notices) = mpsc::channel::<Vec<u8>>();
    thread::spawn(move || {
        std::iter::from_fn(|| socket::receive(&mut reader).ok())
            .try_for_each(|command| to_pacer.send(command).ok())
    });
    thread::spawn(move || pacer::pace(clock, received, to_clients));
    // The coordinator hangs up once it has the last report, and complains itself if that never came.
    let sender = thread::spawn(move || {
        let mut notices = notices.into_iter();
        notices.try_for_each(|bytes| writer.write_all(&bytes)).ok()
    });

    Slice::Timed.take();
    let (to_carriers, copies) = tokio::sync::mpsc::unbounded_channel();
    let shared = Rc::new(Shared::new(*briefing, clock, to_coordinator, to_carriers)?);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let served = LocalSet::new().block_on(&runtime, serve(Rc::clone(&shared), due, copies));
    if let Err(error) = &served {
        shared.tell(&Notice::Unable(format!("{error:#}")));
    }
    shared.flush_notices();
    drop(shared);
    sender.join().expect("writing does not panic");
    served
}

fn find_clock(reader: &mut BufReader<TcpStream>, writer: &mut TcpStream) -> Result<Clock> {
    let own = Clock::default();
    let (mut low, mut high) = (Micros::MIN, Micros::MAX);
    for _ in 0..CLOCK_PROBES {
        let sent = own.now();
        socket::send(writer, &Notice::AskTime)?;
        let Command::Time(theirs) = socket::receive(reader)? else {
            bail!("the coordinator did not tell the time")
        };
        (low, high) = (low.max(theirs - own.now()), high.min(theirs - sent));
    }
    // If the two clocks could be the same one, they are.
    Ok(Clock {
        offset: if (low..=high).contains(&0) {
            0
        } else {
            low.midpoint(high)
        },
    })
}

async fn serve(
    shared: Rc<Shared>,
    mut commands: UnboundedReceiver<Command>,
    mut copies: UnboundedReceiver<SealedCopy>,
) -> Result<()> {
    let notifier = Rc::clone(&shared);
    spawn_local(async move { notifier.send_notices().await });
    let mut homes: Option<Homes> = None;
    let mut readers = Readers::default();
    let mut gauge: Option<Gauge> = None;
    loop {
        let command = tokio::select! {
            command = commands.recv() => command.context("the coordinator has gone")?,
            Some(copy) = copies.recv() => {
                homes.as_mut().context("a duplicate has no server")?.hand_on(copy);
                continue;
            }
        };
        match command {
            Command::Groups(groups) => _ = shared.groups.set(groups),
            Command::Orders(orders) => {
                let homes = homes.get_or_insert_with(|| Homes::new(&shared));
                orders
                    .into_iter()
                    .try_for_each(|(at, home, order)| homes.obey(at, home, order))?;
            }
            Command::Readers { plans, heads, all } => readers.add(&shared, plans, &heads, all)?,
            Command::GetReady => {
                let mut told = shared.clock.now();
                while let Some(who) = readers.unready().or_else(|| {
                    let home = homes.as_mut()?.unready()?;
                    Some(format!("server {}", home + 1))
                }) {
                    if shared.clock.now() >= told + SECOND {
                        let left = homes.as_ref().map_or(0, Homes::count_unready);
                        shared.tell(&Notice::Unready(who, left + readers.count_unready()));
                        told = shared.clock.now();
                    }
                    anyhow::ensure!(!commands.is_closed(), "the coordinator has gone");
                    tokio::time::sleep(POLL).await;
                }
                shared.tell(&Notice::Ready);
            }
            Command::Start { zero, end } => {
                eprintln!("time 0 is {:.3}", shared.clock.unix_s(zero));
                gauge = Some(shared.start_gauge(zero));
                system::take_seat(&shared.briefing.seat);
                homes.iter_mut().for_each(|homes| homes.start(zero, end));
                readers.start(&shared, zero, end);
            }
            Command::Finish {
                heads,
                mut deadline,
            } => {
                if let Some(homes) = &homes {
                    tokio::select! {
                        () = homes.settle(&heads, deadline) => {}
                        // The run has been stopped.
                        _ = commands.recv() => deadline = shared.clock.now(),
                    }
                    homes.send_traces(&heads);
                }
                readers.finish(heads, deadline, &mut commands).await?;
                drop(gauge.take());
                if let Some(path) = shared.briefing.records.as_ref().filter(|_| homes.is_some()) {
                    shared.records.borrow().keep(path)?;
                }
                shared.tell(&Notice::Done(
                    Usage::of(std::process::id()).unwrap_or_default(),
                ));
                // Other workers' readers may still need bodies that only these servers hold.
                while homes.is_some() && commands.recv().await.is_some() {}
                return Ok(());
            }
            Command::Time(_) | Command::Brief(_) => bail!("the coordinator started again"),
        }
    }
}

/// A worker's readers.
#[derive(Default)]
struct Readers {
    tasks: JoinSet<()>,
    stage: watch::Sender<Stage>,
    /// Whether any is outside the crowd, which tells of its own delay.
    are_timed: bool,
    /// The readers' names. Each holds its own until it is prepared.
    unprepared: Vec<Weak<str>>,
}

impl Readers {
    fn add(
        &mut self,
        shared: &Rc<Shared>,
        plans: Vec<ReaderPlan>,
        heads: &[Seq],
        all: u32,
    ) -> Result<()> {
        self.are_timed = !plans.iter().all(ReaderPlan::is_in_crowd);
        let turns = Rc::new(Semaphore::new(PREPARING_READERS));
        for plan in plans {
            let (head, stage) = (heads[plan.group as usize], self.stage.subscribe());
            let mut rng = crate::draw::stream(shared.briefing.seed, "arrival", plan.id.into());
            let wait = (READERS_APART * all).mul_f64(rng.random());
            let unprepared = Rc::from(plan.name());
            self.unprepared.push(Rc::downgrade(&unprepared));
            let (mut reader, turns) = (Reader::new(shared, plan)?, Rc::clone(&turns));
            self.tasks.spawn_local(async move {
                tokio::time::sleep(wait).await;
                let turn = turns.acquire().await;
                reader.prepare(head).await;
                drop((turn, unprepared));
                reader.run(stage).await;
            });
        }
        Ok(())
    }

    /// The name of one that is not yet prepared.
    fn unready(&self) -> Option<String> {
        Some(self.unprepared.iter().find_map(Weak::upgrade)?.to_string())
    }

    fn count_unready(&self) -> usize {
        self.unprepared.iter().filter_map(Weak::upgrade).count()
    }

    fn start(&self, shared: &Rc<Shared>, zero: Micros, end: Micros) {
        self.stage
            .send_modify(|stage| stage.span = Some((zero, end)));
        if !self.are_timed {
            if !self.tasks.is_empty() {
                Slice::Crowd.take();
            }
            return;
        }
        let shared = Rc::clone(shared);
        spawn_local(async move {
            for due in (zero..end).step_by(PULSE as usize) {
                shared.clock.sleep_until(due).await;
                shared.tell_lag(Clients::Readers, due);
            }
        });
    }

    async fn finish(
        &mut self,
        heads: Vec<Seq>,
        mut deadline: Micros,
        commands: &mut UnboundedReceiver<Command>,
    ) -> Result<()> {
        let heads: Rc<[Seq]> = heads.into();
        while !self.tasks.is_empty() {
            (self.stage).send_modify(|stage| stage.finish = Some((Rc::clone(&heads), deadline)));
            let all_ended = async {
                while let Some(ended) = self.tasks.join_next().await {
                    ended?;
                }
                anyhow::Ok(())
            };
            tokio::select! {
                biased;
                ended = all_ended => ended?,
                command = commands.recv() => {
                    let command = command.context("the coordinator has gone")?;
                    if let Command::Finish { deadline: earlier, .. } = command {
                        deadline = earlier;
                    }
                }
            }
        }
        Ok(())
    }
}
