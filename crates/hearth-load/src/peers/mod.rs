//! Many simulated personal servers that must converge by syncing with each other.
//!
//! Each runs the real outbox, views, cargo and peer sessions against real nodes; only its disk and
//! its lines to peers are in memory. Some are cut off from the host for the whole run, so all that
//! they send and learn goes through peers. In each round others are down altogether, and the rest
//! write and sync with fellow members drawn at random. When the writing stops, nobody is down any
//! more, and the rounds go on until nothing is left to `verify`.

mod line;
mod server;
mod verify;
mod writing;

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use hearth_client::Network;
use hearth_client::peer::Tally;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use self::server::Server;
use self::writing::Group;
use crate::cluster::{Cluster, Spec};
use crate::draw::{self, Stream};

/// The rounds after the writing by which all must agree.
const SETTLING_ROUNDS: u32 = 60;
/// The least that a round takes, so that the host's answers have come.
const ROUND: Duration = Duration::from_millis(250);
/// The meetings that go on at once.
const MEETINGS: usize = 64;

/// Has simulated personal servers sync with each other, and exits 0 only if they all converge.
#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// How many personal servers, each with one member.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..=100_000))]
    pub servers: u32,
    /// How many groups, half of them private. Each member is in two.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(2..=1000))]
    pub groups: u32,
    /// The share that never reaches the host. As large a share is down in each round.
    #[arg(long, default_value_t = 20, value_name = "PERCENT", value_parser = clap::value_parser!(u32).range(0..=50))]
    pub offline: u32,
    /// The rounds in which members write.
    #[arg(long, default_value_t = 20)]
    pub rounds: u32,
    /// Draws the members, their edits and the links.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The `hearth` program [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub hearth: Option<PathBuf>,
}

/// What a run came to.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The edits that were written in the rounds.
    pub edits: usize,
    /// Those by members who never reached the host.
    pub carried: usize,
    /// Those that were rejected.
    pub rejected: usize,
    /// The edits that the host was sent, joins and repeats included.
    pub sent: u64,
    /// The views that were compared with the host's log.
    pub views: usize,
    /// The meetings between two servers.
    pub meetings: u64,
    /// The bytes of all their messages.
    pub bytes: u64,
    /// The rounds from the last edit until all agreed.
    pub settling_rounds: u32,
    /// Everything that is wrong.
    pub faults: Vec<String>,
}

impl Outcome {
    /// Whether all converged.
    pub fn passed(&self) -> bool {
        self.faults.is_empty()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            edits,
            carried,
            rejected,
            sent,
            views,
            meetings,
            bytes,
            settling_rounds,
            faults,
        } = self;
        writeln!(
            f,
            "{edits} edits: {carried} by members who never reached the host, {rejected} rejected; the host was sent {sent}"
        )?;
        writeln!(
            f,
            "{meetings} meetings, of {} bytes each on average",
            bytes / meetings.max(&1)
        )?;
        for fault in faults.iter().take(20) {
            writeln!(f, "fault: {fault}")?;
        }
        match faults.len() {
            0 => write!(
                f,
                "PASS: {settling_rounds} rounds after the last edit, every edit has one verdict, and all {views} views have the host's root"
            ),
            count => write!(f, "FAIL: {count} faults"),
        }
    }
}

/// The servers, and the groups that they are in.
struct World {
    servers: Vec<Arc<Server>>,
    /// How many of them, from the last on, never reach the host. The first ones own the groups.
    cut_off: usize,
    groups: Vec<Group>,
    rng: Stream,
    outcome: Outcome,
}

impl Options {
    /// Starts three nodes, and plays the run against them.
    pub fn run(&self) -> Result<Outcome> {
        ensure!(
            self.groups * 5 <= self.servers,
            "give at least five servers for each group"
        );
        let beside = std::env::current_exe()?.with_file_name("hearth");
        let (hearth, folder) = (self.hearth.clone().unwrap_or(beside), tempfile::tempdir()?);
        let cluster = Cluster::start(&Spec::plain(&hearth, folder.path(), 3));
        let cluster =
            cluster.with_context(|| format!("cannot start nodes with {}", hearth.display()))?;
        let nodes = cluster.node_urls().into_iter().map(|url| url.parse());
        let network = Network::new(nodes.collect::<Result<_, _>>()?);
        tokio::runtime::Runtime::new()?.block_on(self.play(network))
    }

    async fn play(&self, network: Network) -> Result<Outcome> {
        let start = |number| Server::start(self.seed, number, network.clone());
        let mut world = World {
            servers: (0..self.servers).map(start).collect(),
            cut_off: (self.servers * self.offline / 100) as usize,
            groups: Vec::new(),
            rng: draw::stream(self.seed, "peers", 0),
            outcome: Outcome::default(),
        };
        world.found_groups(self.groups as usize).await?;
        for round in 0..self.rounds {
            let up = world.take_down(self.offline);
            world.write(&up, round == self.rounds / 2)?;
            world.meet(&up).await;
        }
        let up = world.take_down(0);
        while !world.is_settled().await && world.outcome.settling_rounds < SETTLING_ROUNDS {
            world.meet(&up).await;
            world.outcome.settling_rounds += 1;
        }
        world.verify().await?;
        Ok(world.outcome)
    }
}

impl World {
    fn is_cut_off(&self, server: usize) -> bool {
        server >= self.servers.len() - self.cut_off
    }

    /// Takes this share of the servers down, and brings the rest up. Returns which are up.
    fn take_down(&mut self, percent: u32) -> Vec<bool> {
        let up: Vec<_> = self
            .servers
            .iter()
            .map(|_| !self.rng.random_ratio(percent, 100))
            .collect();
        for (number, server) in self.servers.iter().enumerate() {
            server.set_connected(up[number] && !self.is_cut_off(number));
        }
        up
    }

    /// Has each server that is `up` dial one member of each of its groups, who may be down.
    async fn meet(&mut self, up: &[bool]) {
        let (began, mut links) = (Instant::now(), Vec::new());
        for group in &self.groups {
            let drawn = group
                .members
                .iter()
                .filter_map(|&from| Some((from, *group.members.choose(&mut self.rng)?)));
            links.extend(drawn.filter(|&(from, to)| from != to && up[from] && up[to]));
        }
        links.shuffle(&mut self.rng);
        let meet = |(from, to): (usize, usize)| {
            tokio::spawn(line::meet(
                self.servers[from].clone(),
                self.servers[to].clone(),
            ))
        };
        let mut meetings = stream::iter(links).map(meet).buffer_unordered(MEETINGS);
        while let Some(met) = meetings.next().await {
            self.outcome.meetings += 1;
            match met.expect("a meeting does not panic") {
                Ok(Tally { bytes, .. }) => self.outcome.bytes += bytes,
                Err(failure) => self
                    .outcome
                    .faults
                    .push(format!("a meeting failed: {failure}")),
            }
        }
        tokio::time::sleep(ROUND.saturating_sub(began.elapsed())).await;
    }

    /// Whether nothing is pending anywhere, and every view has reached its group's owner's.
    async fn is_settled(&self) -> bool {
        let heads = join_all(
            self.groups
                .iter()
                .map(|it| self.servers[it.members[0]].head(it.id)),
        )
        .await;
        let caught_up = |(group, head): (&Group, Option<u64>)| {
            group
                .members
                .iter()
                .all(|&member| self.servers[member].seq(group.id) == head)
        };
        self.servers.iter().all(|server| server.is_idle())
            && self.groups.iter().zip(heads).all(caught_up)
    }
}
