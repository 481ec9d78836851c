//! The options of `hearth-load run`.

use std::net::SocketAddr;
use std::path::PathBuf;

/// Runs a workload against real servers, and exits 0 only if everything holds.
#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// The workload, in the format of workloads/SCHEMA.md.
    pub file: PathBuf,
    /// Replaces the workload's seed.
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Also writes the report as JSON.
    #[arg(long, value_name = "OUT.json")]
    pub report: Option<PathBuf>,
    /// Keeps the loaded history in this folder, for later runs with the same seed.
    #[arg(long, value_name = "DIR")]
    pub keep: Option<PathBuf>,
    /// Makes the groups private.
    #[arg(long)]
    pub private: bool,
    /// Puts TLS on client links.
    #[arg(long, conflicts_with = "nodes")]
    pub tls: bool,
    /// Runs a busy loop on every core of the nodes and relays, and doubles the limits on time.
    #[arg(long, conflicts_with = "nodes")]
    pub busy_cores: bool,
    /// Pins nothing, so that the run can share its machine. Its times then mean little.
    #[arg(long, conflicts_with = "busy_cores")]
    pub unpinned: bool,
    /// The `hearth` program [default: the one beside this program]
    #[arg(long, value_name = "FILE", conflicts_with = "nodes")]
    pub hearth: Option<PathBuf>,
    /// A cluster or workers that the tool does not start.
    #[command(flatten)]
    pub outside: Outside,
}

/// The options for a run on several machines.
#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "On other machines")]
pub struct Outside {
    /// Uses a cluster that is running already. Give each node's ws:// or wss:// address.
    #[arg(long = "node", value_name = "URL", value_delimiter = ',')]
    pub nodes: Vec<String>,
    /// That cluster's relays, which readers then use.
    #[arg(
        long = "relay",
        value_name = "URL",
        value_delimiter = ',',
        requires = "nodes"
    )]
    pub relays: Vec<String>,
    /// The PEM certificates to trust for that cluster [default: the system's]
    #[arg(long, value_name = "FILE", requires = "nodes")]
    pub roots: Option<PathBuf>,
    /// Applies the workload's `scale`.
    #[arg(long, requires = "nodes")]
    pub scale: bool,
    /// Runs only this copy of the scaled workload, from 1. Other machines run the others.
    #[arg(long, value_name = "N", requires_all = ["scale", "meet"])]
    pub copy: Option<std::num::NonZeroUsize>,
    /// Where copy 1 listens for the other copies.
    #[arg(long, value_name = "HOST:PORT", requires = "copy")]
    pub meet: Option<String>,
    /// Any node's admin port. Logs are then read from each group's replicas, not through every node.
    #[arg(long, value_name = "URL", requires = "nodes")]
    pub admin: Option<String>,
    /// A copy of that node's credentials/admin.token.
    #[arg(long, value_name = "FILE", requires_all = ["admin", "roots"])]
    pub token_file: Option<PathBuf>,
    /// When you left no group a majority: lines of two Unix times. It is read after the timed part.
    #[arg(long, value_name = "FILE", requires = "nodes")]
    pub outages: Option<PathBuf>,
    /// The plan of `hearth-load fleet` that this run is a part of.
    #[arg(long, hide = true, requires = "nodes")]
    pub plan: Option<PathBuf>,
    /// Waits here for `hearth-load worker` processes, instead of starting its own.
    #[arg(long, value_name = "IP:PORT", requires = "workers")]
    pub listen: Option<SocketAddr>,
    /// How many workers to wait for.
    #[arg(long, value_name = "N", requires = "listen")]
    pub workers: Option<usize>,
}
