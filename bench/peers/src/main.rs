//! Sends the traffic of Hearth's workloads to NATS JetStream, PostgreSQL or etcd: three replicas on
//! two cores each, with every entry synced on a majority before it is acknowledged.
//!
//! The peers get every advantage. They check no signature and no rule, and this program batches
//! for them over a few connections, where Hearth's thousands of writers each have their own.

mod etcd;
mod nats;
mod nodes;
mod postgres;
mod traffic;

use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use clap::{Parser, ValueEnum};

use nodes::Nodes;

/// The group that the live traffic and the readers are in.
const HOT_GROUP: u32 = 1;
/// A run that takes longer than this is given up.
const GIVE_UP: std::time::Duration = std::time::Duration::from_secs(150);

#[derive(Parser)]
#[command(about)]
struct Options {
    peer: Kind,
    /// The `bin` folder that install.sh made.
    #[arg(long)]
    bin: PathBuf,
    /// Live entries a second, in one group.
    #[arg(long, default_value_t = 4000.0)]
    rate: f64,
    #[arg(long, default_value_t = 30)]
    duration_s: u64,
    /// Readers of that group, each with a connection of its own.
    #[arg(long, default_value_t = 3)]
    readers: usize,
    /// Entries over 3,000 groups, all offered at once after five seconds. The run ends with them.
    #[arg(long, default_value_t = 0)]
    storm: usize,
    /// Batches of the storm that are under way at once.
    #[arg(long, default_value_t = 4)]
    storm_writers: usize,
    /// The most entries in a batch.
    #[arg(long, default_value_t = 1000)]
    batch: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Kind {
    Nats,
    Postgres,
    Etcd,
}

/// One entry of one group's log.
struct Entry {
    group: u32,
    /// Its place in the group, for the peers that do not number entries themselves.
    seq: u64,
    bytes: Bytes,
}

/// A replicated log under test.
trait Peer: Sized + Send + Sync + 'static {
    type Writer: Send;
    /// How many batches of one group may be under way at once, and still be read in order.
    const PIPELINE: usize;

    async fn start(nodes: &mut Nodes) -> Result<Self>;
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
    let mut nodes = Nodes::new(&options.bin)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let run = async {
        match options.peer {
            Kind::Nats => traffic::run(nats::Nats::start(&mut nodes).await?, &options).await,
            Kind::Postgres => {
                traffic::run(postgres::Postgres::start(&mut nodes).await?, &options).await
            }
            Kind::Etcd => traffic::run(etcd::Etcd::start(&mut nodes).await?, &options).await,
        }
    };
    let figures = runtime.block_on(async { tokio::time::timeout(GIVE_UP, run).await })??;
    runtime.shutdown_background();
    println!("{:?}: {figures}", options.peer);
    Ok(())
}
