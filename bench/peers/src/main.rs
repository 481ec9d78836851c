//! Sends the traffic of Hearth's workloads to NATS JetStream, PostgreSQL, etcd or plain TLS sockets,
//! and prints what it measured as JSON. README.md says what is the same for all, and what is not.

mod cores;
mod etcd;
mod floor;
mod nats;
mod nodes;
mod postgres;
mod samples;
mod storm;
mod tls;
mod traffic;
mod writers;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use clap::{Parser, Subcommand};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use nodes::Nodes;
use traffic::{Figures, Traffic};

/// The group that the live traffic and the readers are in.
const HOT_GROUP: u32 = 1;

#[derive(Parser)]
#[command(about)]
struct Options {
    /// The `bin` folder that install.sh made.
    #[arg(long, default_value = "/var/tmp/hearth-peers/bin")]
    bin: PathBuf,
    /// The cores of all servers together. This program runs on the rest.
    #[arg(long, default_value_t = 6)]
    server_cores: usize,
    #[command(flatten)]
    traffic: Traffic,
    #[command(subcommand)]
    peer: Kind,
}

#[derive(Clone, Copy, Subcommand)]
enum Kind {
    /// NATS JetStream.
    Nats {
        /// Readers subscribe to what the stream republishes, and have no consumers.
        #[arg(long)]
        republish: bool,
    },
    /// PostgreSQL.
    Postgres {
        /// The time from the start of one of a reader's polls to the start of the next.
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
        poll_ms: u64,
    },
    /// etcd.
    Etcd,
    /// TLS sockets, with no log and no checks.
    Floor {
        /// Each entry is held this long, for its way from its writer and its way to its readers.
        #[arg(long, default_value_t = 0)]
        round_trip_ms: u64,
    },
}

/// One entry of one group's log.
struct Entry {
    group: u32,
    /// Its place in the group, for the peers that do not number entries themselves.
    seq: u64,
    bytes: Bytes,
}

/// A system under test.
trait Peer: Sized + Send + Sync + 'static {
    type Writer: Send;
    /// How many batches of one group may be under way at once, and still be read in order.
    const PIPELINE: usize;

    /// A connection for the live traffic (0), or for one of the storm's writers.
    fn writer(&self, number: usize) -> impl Future<Output = Result<Self::Writer>> + Send;
    /// Returns once every entry is acknowledged.
    fn append(
        writer: &mut Self::Writer,
        batch: &[Entry],
    ) -> impl Future<Output = Result<()>> + Send;
    /// Calls `ready` when it follows the hot group, and then `got` with each of its entries.
    fn follow(
        &self,
        reader: usize,
        ready: impl FnOnce() + Send,
        got: impl FnMut(&[u8]) + Send,
    ) -> impl Future<Output = Result<()>> + Send;
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    setrlimit(Resource::Nofile, files)?;
    let cores = cores::set_aside(options.server_cores)?;
    // Readers have threads of their own, so that busy ones do not delay acknowledgments.
    let (writers, readers) = (Runtime::new()?, Runtime::new()?);
    // These stop when they are dropped, which is after their clients have.
    let mut nodes = None;
    let figures = writers.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        tokio::select! {
            figures = measure(&options, &cores, &mut nodes, readers.handle()) => figures,
            _ = terminate.recv() => bail!("terminated"),
            _ = interrupt.recv() => bail!("interrupted"),
        }
    });
    writers.shutdown_timeout(Duration::from_secs(1));
    readers.shutdown_timeout(Duration::from_secs(1));
    println!("{}", serde_json::to_string(&figures?)?);
    Ok(())
}

async fn measure(
    options: &Options,
    cores: &[usize],
    nodes: &mut Option<Nodes>,
    readers: &Handle,
) -> Result<Figures> {
    let traffic = &options.traffic;
    let fresh = || Nodes::new(&options.bin, cores);
    match options.peer {
        Kind::Nats { republish } => {
            let nats = nats::Nats::start(nodes.insert(fresh()?), republish).await?;
            traffic.run(nats, Duration::ZERO, readers).await
        }
        Kind::Postgres { poll_ms } => {
            let poll = Duration::from_millis(poll_ms);
            let postgres = postgres::Postgres::start(nodes.insert(fresh()?), poll).await?;
            traffic.run(postgres, Duration::ZERO, readers).await
        }
        Kind::Etcd => {
            let etcd = etcd::Etcd::start(nodes.insert(fresh()?)).await?;
            traffic.run(etcd, Duration::ZERO, readers).await
        }
        Kind::Floor { round_trip_ms } => {
            let floor = floor::Floor::start(cores, traffic.entry_bytes.into())?;
            let round_trip = Duration::from_millis(round_trip_ms);
            traffic.run(floor, round_trip, readers).await
        }
    }
}
