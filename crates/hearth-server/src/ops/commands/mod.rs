//! The commands `hearth server`, `hearth relay` and `hearth cluster`.

mod admin;
mod cluster;
mod overrides;
mod relay;

use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::builder::BoolishValueParser;
use clap::{Args, Subcommand};
use hearth_core::Did;
use tokio::signal::unix::{SignalKind, signal};

pub use self::relay::RelayArgs;
use crate::api::sound_certificate;
use crate::credentials::Credentials;
use crate::node::upgrade;
use crate::ops::cluster::{Addresses, Layout};
use crate::ops::commands::overrides::Overrides;
use crate::ops::drafting;
use crate::ops::upgrading::{Checked, Program};
use crate::{Config, Server, Tls};

/// How clients' connections are secured.
#[derive(Debug, Args)]
pub(crate) struct TlsArgs {
    /// The PEM certificate chain to show to clients.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    #[arg(env = "HEARTH_TLS_CERTIFICATE")]
    tls_certificate: Option<PathBuf>,
    /// Its PEM private key.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    #[arg(env = "HEARTH_TLS_KEY")]
    tls_key: Option<PathBuf>,
    /// Says that a proxy ends clients' TLS.
    #[arg(long, env = "HEARTH_BEHIND_PROXY", value_name = "true|false")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(value_parser = BoolishValueParser::new())]
    pub(crate) behind_proxy: Option<bool>,
    /// The URLs at which clients reach that proxy. They refuse one that is not named.
    #[arg(long = "proxy-url", env = "HEARTH_PROXY_URLS", value_name = "URL")]
    #[arg(value_delimiter = ',')]
    pub(crate) proxy_urls: Vec<String>,
}

impl TlsArgs {
    pub(crate) fn files(&self) -> Result<Option<Tls>> {
        let (Some(certificate), Some(key)) = (&self.tls_certificate, &self.tls_key) else {
            return Ok(None);
        };
        let (certificate, key) = (absolute(certificate)?, absolute(key)?);
        Ok(Some(Tls { certificate, key }))
    }

    /// Puts what was given into `config`.
    pub(crate) fn apply(&self, config: &mut Config) -> Result<()> {
        config.tls = self.files()?.or(config.tls.take());
        config.behind_proxy = self.behind_proxy.unwrap_or(config.behind_proxy);
        if !self.proxy_urls.is_empty() {
            config.proxy_urls.clone_from(&self.proxy_urls);
        }
        Ok(())
    }
}

/// Runs one node of a group server, until SIGTERM or Ctrl-C.
#[derive(Debug, Args)]
pub struct ServerArgs {
    /// The node's configuration, as written by `hearth cluster init`.
    #[arg(long, value_name = "FILE", env = "HEARTH_CONFIG")]
    config: PathBuf,
    /// Prints the settings that would be used, if they, the credentials and the certificate are sound, and does not start.
    /// It fails if the node would have to wait for others to be upgraded.
    #[arg(long)]
    check: bool,
    /// Checks the same while the node runs, and prints this program's release. `hearth cluster upgrade` uses it.
    #[arg(long, hide = true)]
    check_upgrade: bool,
    #[command(flatten)]
    overrides: Overrides,
}

impl ServerArgs {
    /// Runs the node. It returns an error if the node had to stop by itself.
    pub fn run(self) -> Result<()> {
        crate::files::raise_descriptor_limit();
        let config = self.overrides.apply(Config::load(&self.config)?)?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().build()?;
        if self.check || self.check_upgrade {
            config.check()?;
            config.tls.as_ref().map(sound_certificate).transpose()?;
            Credentials::load(&config.credentials)?;
            if self.check_upgrade {
                // The settings may have been edited since the node started.
                ensure!(
                    crate::format::is_used(&config.data),
                    "{} holds no node's data that this program reads; check the setting `data`",
                    config.data.display()
                );
                println!("{}", serde_json::to_string(&Checked::of(&config))?);
            } else {
                runtime.block_on(upgrade::check(&config))?;
                print!("{}", toml::to_string_pretty(&config)?);
            }
            return super::output::finish();
        }
        runtime.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            tokio::select! {
                _ = terminate.recv() => return Ok(()),
                _ = interrupt.recv() => return Ok(()),
                safe = upgrade::until_safe(&config) => safe?,
            }
            let program = Arc::new(Program::own(&config));
            let mut server = Server::start_in(config, Some(program.clone()))?;
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
                () = server.failed() => {}
                () = program.restart.notified() => {
                    // Every node goes at once, so there is nobody to hand over to.
                    server.stop_serving(false)?;
                    return Err(program.execute());
                }
            }
            server.stop()
        })
    }
}

/// Forms and changes a cluster of group servers.
#[derive(Debug, Args)]
pub struct ClusterArgs {
    #[command(subcommand)]
    command: ClusterCommand,
}

#[derive(Debug, Subcommand)]
enum ClusterCommand {
    /// Writes the configuration, credentials and data folder of each node of a new cluster.
    Init(InitArgs),
    #[command(flatten)]
    Change(crate::ops::commands::cluster::Command),
    #[command(flatten)]
    Care(crate::ops::commands::admin::Command),
}

#[derive(Debug, Args)]
pub(crate) struct InitArgs {
    /// The folder to write node-1/, node-2/ and so on into.
    #[arg(long, value_name = "FOLDER")]
    dir: PathBuf,
    /// One node's three addresses, each IP:PORT. Repeat it for each node. Add a fourth, HOST:PORT,
    /// if other nodes must dial another address than PEER. Add zone=NAME to say which nodes may
    /// fail together, and url=URL to have clients told where this one is.
    #[arg(long = "node", value_name = "CLIENT,PEER,ADMIN", required = true)]
    nodes: Vec<Addresses>,
    /// How many nodes hold each group: 1, 3 or 5 [default: 3, or 1 with one node; two nodes need `--replicas 1`]
    #[arg(long)]
    replicas: Option<usize>,
    /// How many replicated logs the groups are spread over, up to 1024. It cannot be changed later [default: 10 for each node, and at least 64]
    #[arg(long)]
    shards: Option<u16>,
    /// A member who may found groups. Repeat it for each.
    #[arg(long = "founder", value_name = "DID")]
    founders: Vec<Did>,
    /// Lets everyone who can connect found groups.
    #[arg(long, conflicts_with = "founders")]
    anyone_may_found: bool,
    #[command(flatten)]
    tls: TlsArgs,
}

impl ClusterArgs {
    /// Whether the command runs until it is stopped, as a server does.
    pub fn is_lasting(&self) -> bool {
        matches!(
            self.command,
            ClusterCommand::Care(crate::ops::commands::admin::Command::Follow(_))
        )
    }

    /// Runs the command.
    pub fn run(self) -> Result<()> {
        match self.command {
            ClusterCommand::Change(command) => command.run(),
            ClusterCommand::Init(args) => args.write(|layout, folder| {
                let write = |draft: &Path| layout.write(draft).map(drop);
                layout.check()?;
                drafting::fill(folder, "authority", |it| layout.ensure_room(it), write)
            }),
            ClusterCommand::Care(command) => command.run(),
        }?;
        super::output::finish()
    }
}

impl InitArgs {
    /// Has `write` put the cluster into its folder, and says how to start it.
    pub(crate) fn write(&self, write: impl FnOnce(Layout, &Path) -> Result<()>) -> Result<()> {
        let mut layout = Layout::new(self.nodes.clone());
        ensure!(
            self.nodes.len() != 2 || self.replicas.is_some(),
            "two nodes keep only one copy of each group, so either one's disk takes half of them \
             with it; add a third node, or accept that with `--replicas 1`"
        );
        layout.replicas = self.replicas.unwrap_or(layout.replicas);
        layout.shards = self.shards.unwrap_or(layout.shards);
        layout.config.founders = self.founders.clone();
        layout.config.anyone_may_found = self.anyone_may_found;
        self.tls.apply(&mut layout.config)?;
        write(layout.clone(), &self.dir)?;
        println!("The cluster is founded once all its nodes have started. Start each with:");
        for node in 1..=layout.nodes.len() {
            let path = self.dir.join(format!("node-{node}/config.toml"));
            println!("  hearth server --config {}", path.display());
        }
        if layout.replicas == 1 {
            let remedy = match layout.nodes.len() {
                ..3 => "The cluster goes to three replicas by itself once it has three nodes.",
                _ => "`hearth cluster policy --replicas 3` changes that.",
            };
            println!(
                "This cluster has only one replica of each group. A group is down while its node is, and \
                 is lost with that node's disk unless you have a backup. {remedy}"
            );
        } else if layout.nodes.iter().any(|node| !node.zone.is_empty()) {
            for zone in layout.plan()?.vital_zones() {
                println!(
                    "Some groups take no writes while the zone {zone:?} is down. With nodes in \
                     three zones, any one can be lost."
                );
            }
        }
        if layout.config.founders.is_empty() && !layout.config.anyone_may_found {
            println!("Nobody may found groups yet: add DIDs to `founders` in each file.");
        }
        Ok(())
    }
}
