//! PostgreSQL: a primary and two standbys, of which one must sync before a commit returns. A batch
//! is one statement. This program numbers the entries, so no writer takes a lock. Readers poll
//! all three nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tokio_postgres::{Client, NoTls, Statement};

use crate::nodes::{COUNT, Nodes, free_ports, once_up};
use crate::{Entry, HOT_GROUP, Peer};

const GOLDEN_RATIO: f64 = 1.618;
const SETTINGS: [&str; 9] = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "max_connections=1000",
    "shared_buffers=2GB",
    "max_wal_size=16GB",
    "wal_keep_size=4GB",
    "autovacuum=off",
    "ssl=on",
    "synchronous_standby_names=ANY 1 (*)",
];

pub struct Postgres {
    ports: [u16; COUNT],
    poll: Duration,
}

impl Postgres {
    pub async fn start(nodes: &mut Nodes, poll: Duration) -> Result<Self> {
        let postgres = Self {
            ports: free_ports(),
            poll,
        };
        let primary = postgres.ports[0].to_string();
        let (certificate, key) = nodes.certificate()?;
        for node in 0..COUNT {
            let data = nodes.path(node, "");
            let mut create =
                nodes.command(node, if node == 0 { "initdb" } else { "pg_basebackup" })?;
            match node {
                0 => create.args(["--auth=trust", "--no-locale"]),
                _ => create.args(["-R", "-c", "fast", "-h", "127.0.0.1", "-p", &primary]),
            };
            // The standbys keep this for their links to the primary.
            create.env("PGSSLMODE", "require");
            ensure!(
                create
                    .args(["-U", "postgres", "-D", &data])
                    .status()?
                    .success(),
                "cannot create node {node}: {}",
                std::fs::read_to_string(nodes.path(node, ".log"))?
            );
            let mut server = nodes.command(node, "postgres")?;
            server.args(["-D", &data, "-p", &postgres.ports[node].to_string()]);
            server.args(["-c", &format!("ssl_cert_file={certificate}")]);
            server.args(["-c", &format!("ssl_key_file={key}")]);
            nodes.keep(server.args(SETTINGS.iter().flat_map(|setting| ["-c", setting])))?;
            once_up(async || postgres.connect(node).await).await?;
        }
        let table = "CREATE TABLE log (grp int, seq bigint, bytes bytea, PRIMARY KEY (grp, seq))";
        postgres.connect(0).await?.batch_execute(table).await?;
        for node in 0..COUNT {
            once_up(async || {
                Ok(postgres
                    .connect(node)
                    .await?
                    .batch_execute("TABLE log")
                    .await?)
            })
            .await?;
        }
        Ok(postgres)
    }

    async fn connect(&self, node: usize) -> Result<Client> {
        let address = format!(
            "host=127.0.0.1 port={} user=postgres",
            self.ports[node % COUNT]
        );
        let (client, connection) = tokio_postgres::connect(&address, NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}

impl Peer for Postgres {
    type Writer = (Client, Statement);
    /// With two, a reader could see a later batch first, and skip the earlier.
    const PIPELINE: usize = 1;

    async fn writer(&self, _: usize) -> Result<Self::Writer> {
        let client = self.connect(0).await?;
        let insert =
            "INSERT INTO log SELECT unnest($1::int[]), unnest($2::bigint[]), unnest($3::bytea[])";
        let statement = client.prepare(insert).await?;
        Ok((client, statement))
    }

    async fn append((client, insert): &mut Self::Writer, batch: &[Entry]) -> Result<()> {
        let groups: Vec<_> = batch.iter().map(|entry| entry.group as i32).collect();
        let numbers: Vec<_> = batch.iter().map(|entry| entry.seq as i64).collect();
        let bytes: Vec<_> = batch.iter().map(|entry| &entry.bytes[..]).collect();
        client
            .execute(&*insert, &[&groups, &numbers, &bytes])
            .await?;
        Ok(())
    }

    async fn follow(
        &self,
        reader: usize,
        ready: impl FnOnce() + Send,
        mut got: impl FnMut(&[u8]) + Send,
    ) -> Result<()> {
        let client = self.connect(reader).await?;
        client.batch_execute("SET enable_seqscan = off; SET enable_bitmapscan = off; SET plan_cache_mode = force_generic_plan").await?;
        let newer =
            format!("SELECT seq, bytes FROM log WHERE grp = {HOT_GROUP} AND seq > $1 ORDER BY seq");
        let (newer, mut cursor) = (client.prepare(&newer).await?, 0i64);
        // Readers are spread evenly over the period, and one that is late does not poll twice.
        let phase = self.poll.mul_f64((reader as f64 * GOLDEN_RATIO).fract());
        let mut polls = interval_at(Instant::now() + phase, self.poll);
        polls.set_missed_tick_behavior(MissedTickBehavior::Skip);
        ready();
        loop {
            polls.tick().await;
            for row in client.query(&newer, &[&cursor]).await? {
                cursor = row.get(0);
                got(row.get(1));
            }
        }
    }
}
