//! The command `hearth relay`.

use std::io::{Write, stdout};
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use hearth_client::{Address, Network};
use hearth_replica::catalog::Order;
use tokio::signal::unix::{SignalKind, signal};

use crate::ops::admin;
use crate::ops::commands::TlsArgs;
use crate::ops::commands::overrides::LimitArgs;
use crate::ops::orders::OrderArgs;
use crate::relay::{Relay, RelayConfig, RelayCredentials};

/// Takes the load of many readers off the group servers.
#[derive(Debug, Args)]
pub struct RelayArgs {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Writes credentials for a relay. Whoever has them can read every group of the cluster.
    Credentials {
        /// The authority/ folder that `hearth cluster init` wrote.
        #[arg(long, value_name = "FOLDER")]
        authority: PathBuf,
        /// The file to write.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Refuses a relay's credentials from now on, at every node and relay.
    Revoke {
        /// The credentials' file, or the key that was printed when they were made or used.
        #[arg(value_name = "FILE|KEY")]
        credentials: String,
        #[command(flatten)]
        record: OrderArgs,
    },
    /// Runs a relay, until Ctrl-C, or until SIGTERM has sent its clients away.
    Run(RunArgs),
}

#[derive(Debug, Args)]
struct RunArgs {
    /// The file that `hearth relay credentials` wrote.
    #[arg(long, value_name = "FILE")]
    credentials: PathBuf,
    /// Where clients connect.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7710")]
    listen: SocketAddr,
    /// Where clients reach this relay and no other. The host then steers each client to the relays that follow its groups.
    // A relay cannot know its public address, and so takes no part without one. Give it once a host has four relays (journal/steering.md).
    #[arg(long, value_name = "URL")]
    url: Option<Address>,
    /// A node or another relay. Repeat it for each, in the order to try them. Those that hold a group go first.
    #[arg(long = "upstream", value_name = "URL", required = true)]
    upstreams: Vec<Address>,
    /// Trusts only this PEM file's certificates for wss:// upstreams, and not the system's.
    #[arg(long, value_name = "FILE")]
    upstream_ca: Option<PathBuf>,
    /// Allows ws:// upstreams on other machines. Anyone on the way can then read every group.
    // That is why it is off. It spares the nodes a certificate, so turn it on inside a tunnel (journal/safe-defaults.md).
    #[arg(long)]
    plain_upstream: bool,
    /// The longest that it takes to send its clients away after SIGTERM. A second signal stops it at once.
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    drain_s: u16,
    /// Serves /metrics for Prometheus, and /health and /ready, at this loopback address.
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    tls: TlsArgs,
    #[command(flatten)]
    limits: LimitArgs,
}

impl RelayArgs {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        match self.command {
            Command::Credentials { authority, out } => {
                let credentials = RelayCredentials::issue(&authority)?;
                credentials.save(&out)?;
                println!("Wrote {}. Its key is {}.", out.display(), credentials.key());
                Ok(())
            }
            Command::Revoke {
                credentials,
                record,
            } => {
                let in_file = |_| RelayCredentials::load(credentials.as_ref()).map(|it| it.key());
                let key = credentials.parse().or_else(in_file)?;
                let done = format!("The credentials with the key {key} are revoked.");
                record.give(&record.node.client()?, Order::RevokeRelay(key), &done)
            }
            Command::Run(args) => run(Duration::from_secs(args.drain_s.into()), args.config()?),
        }?;
        crate::ops::output::finish()
    }
}

impl RunArgs {
    fn config(self) -> Result<RelayConfig> {
        for upstream in &self.upstreams {
            ensure!(
                upstream.tls || admin::is_loopback(&upstream.host) || self.plain_upstream,
                "{upstream} is on another machine, so it needs TLS; use wss://, or give \
                 --plain-upstream if the network between is private"
            );
        }
        let mut upstreams = Network::new(self.upstreams);
        if let Some(path) = self.upstream_ca {
            upstreams = std::fs::read(&path)
                .and_then(|pem| upstreams.with_roots(&pem))
                .with_context(|| format!("cannot use the certificates in {}", path.display()))?;
        }
        Ok(RelayConfig {
            credentials: RelayCredentials::load(&self.credentials)?,
            upstreams,
            listen: self.listen,
            url: self.url,
            metrics: self.metrics,
            limits: self.limits.apply(Default::default()),
            tls: self.tls.files()?,
            behind_proxy: self.tls.behind_proxy == Some(true),
            proxy_urls: self.tls.proxy_urls,
        })
    }
}

fn run(drain: Duration, config: RelayConfig) -> Result<()> {
    crate::files::raise_descriptor_limit();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().build()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        tracing::info!(key = %config.credentials.key(), "using credentials");
        // Its threads end with the process. Connections take timers from one runtime to another, and
        // polling one whose runtime has been shut down would abort.
        let relay = ManuallyDrop::new(Relay::start(config)?);
        let address = relay.address();
        // Output that is full, closed or unread must not stop the relay.
        std::thread::spawn(move || writeln!(stdout(), "ready: relaying on {address}"));
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => return Ok(()),
        }
        tokio::select! {
            () = relay.drain(drain) => {}
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        Ok(())
    })
}
