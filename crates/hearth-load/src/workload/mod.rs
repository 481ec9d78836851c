//! Workload files, as `workloads/SCHEMA.md` defines them.
//!
//! The types mirror the file key for key. Parsing refuses unknown and missing keys, and
//! `validate` refuses values that no run could honour.

mod operations;
mod validate;

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use operations::{Block, Kind, Operations, Ranks, Size, TargetOrder};

/// One run: who exists, what they do, what breaks, and the limits to meet.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// The name in the report.
    pub name: String,
    /// Drives all draws.
    pub seed: u64,
    /// How long load is offered.
    pub duration_s: f64,
    /// The quiet time allowed afterwards.
    pub settle_s: f64,
    /// How the workload grows on a cluster of machines.
    pub scale: Scale,
    /// Who exists.
    pub population: Population,
    /// How one machine is divided.
    #[serde(default)]
    pub machines: Machines,
    /// Operations loaded beforehand.
    #[serde(default)]
    pub history: Vec<Block<History>>,
    /// Phases of live operations.
    #[serde(default)]
    pub traffic: Vec<Block<Traffic>>,
    /// Clients that follow groups.
    #[serde(default)]
    pub readers: Vec<Readers>,
    /// Personal servers that leave and return with a backlog.
    #[serde(default)]
    pub storm: Vec<Block<Storm>>,
    /// What breaks, and when.
    #[serde(default)]
    pub fault: Vec<Fault>,
    /// The limits to meet.
    #[serde(default)]
    pub check: Vec<Check>,
}

/// How a workload grows on a cluster of machines.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scale {
    /// Independent copies of the workload.
    pub copies: u32,
    /// Multiplies reader counts.
    pub readers: f64,
    /// Multiplies history counts.
    pub history: f64,
    /// Machines that the copies share.
    pub group_servers: u32,
}

/// The servers, groups and members of a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Population {
    /// Nodes in the cluster.
    pub group_servers: u32,
    /// Replicas of each group.
    pub replicas: u32,
    /// The cluster's shards, if not as many as `hearth cluster init` chooses.
    pub shards: Option<u16>,
    /// The zones, to which the nodes belong in turn.
    #[serde(default = "first")]
    pub zones: u32,
    /// Groups.
    pub groups: u32,
    /// Channels in each group.
    pub channels: u32,
    /// Members in all.
    pub members: u32,
    /// Personal servers.
    pub personal_servers: u32,
    /// Members of the first group.
    pub largest_group: u32,
    /// How fast groups shrink with rank.
    pub size_skew: f64,
    /// How unevenly members spread over personal servers.
    pub server_skew: f64,
    /// The share of time that a personal server is offline.
    pub offline_share: f64,
    /// The mean length of an offline spell.
    pub offline_mean_s: f64,
    /// Round trip added to client links.
    #[serde(default)]
    pub client_rtt_ms: f64,
    /// Round trip added between nodes.
    #[serde(default)]
    pub replica_rtt_ms: f64,
    /// The share of members who forbid caching.
    #[serde(default)]
    pub uncached_share: f64,
    /// Whether client links have TLS.
    #[serde(default)]
    pub tls: bool,
    /// Whether the groups are private.
    #[serde(default)]
    pub private: bool,
    /// When personal servers are connected.
    #[serde(default)]
    pub homes: Homes,
}

/// When personal servers are connected.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Homes {
    /// While they have work, or can expect some.
    #[default]
    OnDemand,
    /// While they are online, keeping up with every group of their members.
    Connected,
}

/// How one machine's cores are divided.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Machines {
    /// Cores for each node.
    pub server_cores: u32,
    /// Relays, which readers use if there are any.
    pub relays: u32,
    /// Cores for each relay.
    pub relay_cores: u32,
}

impl Default for Machines {
    fn default() -> Self {
        Self {
            server_cores: 4,
            relays: 2,
            relay_cores: 3,
        }
    }
}

/// Operations loaded before time 0, untimed.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    /// How many.
    pub count: u64,
}

/// One phase of Poisson arrivals from online members.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// The name that checks use.
    pub name: String,
    /// When the phase runs.
    pub during_s: [f64; 2],
    /// Operations a second, at the phase's start and end.
    pub rate: [f64; 2],
    /// If not zero, each period's arrivals are released together at its end.
    #[serde(default)]
    pub pulse_s: f64,
    /// Whether overload refusals are final.
    #[serde(default)]
    pub may_refuse: bool,
}

/// Separate clients that each follow one group.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Readers {
    /// The name that checks use.
    pub name: String,
    /// How many.
    pub count: u32,
    /// The groups to choose from.
    #[serde(default)]
    pub groups: Ranks,
    /// The skew of that choice.
    #[serde(default = "operations::one")]
    pub group_skew: f64,
    /// How each reader gets its first view.
    #[serde(default)]
    pub mode: Mode,
    /// How many channels each reader has open, if not all.
    pub channels: Option<u32>,
    /// The window in which readers start.
    #[serde(default)]
    pub start_s: [f64; 2],
    /// How long after its start a reader leaves.
    pub stay_s: Option<f64>,
    /// The speed of each reader's link.
    pub kbit_s: Option<f64>,
    /// The round trip of each reader's link, if it is not the population's.
    pub rtt_ms: Option<f64>,
    /// Whether they are timed though their links are limited.
    #[serde(default)]
    pub timed: bool,
    /// How long each reader is connected, then away.
    pub cycle_s: Option<[f64; 2]>,
}

/// How a reader gets its first view.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Current at time 0.
    #[default]
    Live,
    /// Loads the group's state and one channel's latest posts.
    Cold,
    /// Reads the log from its beginning, without bodies.
    Replay,
    /// Starts cold, then opens a random old page each second.
    Browse,
}

/// Personal servers that leave together and return with queued operations.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Storm {
    /// The name that checks use.
    pub name: String,
    /// The personal servers, by rank.
    pub servers: Ranks,
    /// When they leave.
    pub leave_s: f64,
    /// The window in which they return.
    pub return_s: [f64; 2],
    /// Operations that each has queued.
    pub queue: Size,
    /// Extra age of those operations' timestamps.
    #[serde(default)]
    pub age_s: f64,
    /// The share of operations that conflict with a change made during the absence.
    pub conflict_share: f64,
    /// The share of servers that disconnect once, with half their queue sent.
    #[serde(default)]
    pub cut_share: f64,
    /// Whether each returning server also loads a view of each of its groups.
    #[serde(default)]
    pub catch_up: bool,
}

/// Something that breaks for a while.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it starts.
    pub at_s: f64,
    /// How long until it is undone.
    pub for_s: f64,
    /// What happens.
    pub kind: FaultKind,
    /// To which nodes.
    pub who: Who,
    /// The group whose replicas `who` means, by rank.
    #[serde(default = "first")]
    pub group: u32,
    /// What `slow_disk` adds to each sync, or how much of each 500 ms a `crawl` takes away.
    pub ms: Option<f64>,
    /// The speed that `throttle` leaves, each way.
    pub mbit_s: Option<f64>,
}

/// A `crawl` pauses its process once in this many milliseconds.
pub const CRAWL_PERIOD_MS: f64 = 500.0;

fn first() -> u32 {
    1
}

/// What a fault does to a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Stops it gracefully.
    Stop,
    /// Kills it.
    Kill,
    /// Kills it, and loses its unsynced writes.
    Power,
    /// Replaces it with an empty node.
    Wipe,
    /// Freezes it.
    Pause,
    /// Cuts it off from other nodes, but not from clients.
    Isolate,
    /// Delays its syncs.
    SlowDisk,
    /// Silences all its links, and leaves dials to it unanswered.
    Vanish,
    /// Freezes it for a part of every 500 ms.
    Crawl,
    /// Limits what all its links carry together.
    Throttle,
}

/// The nodes that a fault strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = r#"expected "leader", "follower", "majority", "zone", "all", "relay", "relays", a number, { zone = N } or { relay = N }"#
)]
pub enum Who {
    /// Nodes named by their part in a group.
    Part(Part),
    /// One node, counted from 1.
    Number(u32),
    /// Every node and relay of one zone.
    Zone {
        /// The zone, counted from 1.
        zone: u32,
    },
    /// One relay.
    Relay {
        /// The relay, counted from 1.
        relay: u32,
    },
}

impl Who {
    /// The places that it names whoever leads, if it is that plain. Places count the nodes from 0, and then the relays.
    pub(crate) fn fixed_places(
        self,
        nodes: usize,
        relays: usize,
        zones: u32,
    ) -> Option<Vec<usize>> {
        let of_zone =
            |zone: u32, count| (0..count).filter(move |&it| zone_of(it, zones) == zone as usize);
        Some(match self {
            Self::Number(number) => vec![number as usize - 1],
            Self::Relay { relay } => vec![nodes + relay as usize - 1],
            Self::Zone { zone } => {
                let relays = of_zone(zone, relays).map(|it| nodes + it);
                of_zone(zone, nodes).chain(relays).collect()
            }
            Self::Part(Part::All) => (0..nodes).collect(),
            Self::Part(Part::Relays) => (nodes..nodes + relays).collect(),
            Self::Part(_) => return None,
        })
    }

    /// Whether a relay can be among those that it names.
    pub(crate) fn may_be_relay(self) -> bool {
        matches!(
            self,
            Self::Part(Part::Relay | Part::Relays) | Self::Relay { .. } | Self::Zone { .. }
        )
    }
}

/// The zone, from 1, of the node or the relay that has this many of its kind before it.
pub(crate) fn zone_of(before: usize, zones: u32) -> usize {
    before % zones as usize + 1
}

/// Nodes named by their part in a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// The group's current leader.
    Leader,
    /// One of its other replicas.
    Follower,
    /// A majority of its replicas, with the leader.
    Majority,
    /// Every node in its leader's zone.
    Zone,
    /// Every node.
    All,
    /// The relay with the most readers.
    Relay,
    /// Every relay.
    Relays,
}

/// A limit on one percentile of one metric.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Check {
    /// What is measured.
    pub metric: Metric,
    /// The block whose samples count.
    pub of: Option<String>,
    /// The percentile.
    #[serde(default = "ninety_nine")]
    pub p: f64,
    /// Only samples that start in this window count.
    pub during_s: Option<[f64; 2]>,
    /// The limit, in the metric's unit.
    pub max: f64,
}

fn ninety_nine() -> f64 {
    99.0
}

/// What can be measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    /// From an operation's scheduled time to its verdict.
    VerdictMs,
    /// From an admitted operation's scheduled time to a live reader's view.
    VisibleMs,
    /// From a retraction's acknowledgment to a live reader's view.
    HideMs,
    /// From a reader's start, or a storm server's return, to a current view.
    JoinMs,
    /// From a browsing reader's request to the page with its bodies.
    PageMs,
    /// From a personal server's return to its last verdict.
    DrainMs,
    /// A node's peak memory.
    RssMib,
    /// The bytes that a reader's socket received, over the entries that it applied.
    EntryBytes,
    /// The bytes that a connected personal server received, over its time online.
    IdleBytesPerS,
    /// From a post's acknowledgment until a connected personal server counts it as unread.
    NoticeMs,
    /// From a retraction's acknowledgment until such a server holds none of its body.
    EraseMs,
    /// The connections that all clients began in one second.
    DialsPerS,
}

impl Metric {
    /// Whether it belongs to the whole run, and so to no block.
    pub fn is_of_whole_run(self) -> bool {
        matches!(self, Self::RssMib | Self::IdleBytesPerS | Self::DialsPerS)
    }
}

impl fmt::Display for Metric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Workload {
    /// Reads and validates a workload file.
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    /// Parses and validates a workload.
    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        validate::validate(&workload)?;
        Ok(workload)
    }

    /// The workload that each copy runs on a cluster of machines.
    pub fn scaled(mut self) -> Self {
        self.population.group_servers = self.scale.group_servers;
        for readers in &mut self.readers {
            readers.count = (f64::from(readers.count) * self.scale.readers).ceil() as u32;
        }
        for history in &mut self.history {
            history.own.count = (history.own.count as f64 * self.scale.history).ceil() as u64;
        }
        self
    }

    /// Doubles the time to settle, and the limit of each check that is a time.
    pub(crate) fn double_time_limits(&mut self) {
        self.settle_s *= 2.0;
        let is_time = |check: &&mut Check| check.metric.to_string().ends_with("_ms");
        (self.check.iter_mut().filter(is_time)).for_each(|check| check.max *= 2.0);
    }

    /// The operation keys of every block that has them.
    pub fn operations(&self) -> impl Iterator<Item = &Operations> {
        let histories = self.history.iter().map(|block| &block.operations);
        let traffic = self.traffic.iter().map(|block| &block.operations);
        histories
            .chain(traffic)
            .chain(self.storm.iter().map(|block| &block.operations))
    }

    /// The names of the traffic, storm and reader blocks, in that order.
    pub fn block_names(&self) -> impl Iterator<Item = &str> {
        let traffic = self.traffic.iter().map(|block| block.own.name.as_str());
        let storms = self.storm.iter().map(|block| block.own.name.as_str());
        traffic
            .chain(storms)
            .chain(self.readers.iter().map(|block| block.name.as_str()))
    }

    /// The place of a named block in [`Self::block_names`].
    pub fn block_id(&self, name: &str) -> Option<BlockId> {
        self.block_names()
            .position(|other| other == name)
            .map(|place| place as BlockId)
    }
}

/// A named block's place in [`Workload::block_names`].
pub type BlockId = u16;
