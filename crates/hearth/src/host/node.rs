//! The community's own node: its folder, its addresses and how it is started.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_client::Directives;
use hearth_core::{Did, GroupId};
use hearth_server::Config;
use hearth_server::ops::admin::{AdminArgs, AdminClient};
use hearth_server::ops::cluster::Addresses;
use hearth_server::ops::directives::{self, Order};
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::process::Command;

use super::domain::Domain;
use super::{child, founded};

/// The number of the node that founds a cluster, after which the folder is named.
const FIRST: u16 = 1;
/// The node of a run that was killed takes a moment to let go of its port.
const PORT_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Node {
    /// The community's folder.
    folder: PathBuf,
    pub(super) domain: Domain,
    /// What its file says, or will say.
    config: Config,
    /// One that has joined in the place of a lost one has a later number.
    number: u16,
}

impl Node {
    /// Reads the node's settings if it has any yet, and gives it these addresses. It changes nothing.
    pub(super) fn read(
        folder: &Path,
        addresses: Option<&Addresses>,
        domain: &Domain,
        was_founded: bool,
    ) -> Result<Self> {
        let path = config_file(folder);
        ensure!(
            path.exists() || !was_founded,
            "this folder had a node, and {} is gone; put it back. If it is lost, and the community has \
             other nodes, join a new one to those there. Otherwise restore the cluster from a backup",
            path.display()
        );
        if !path.exists() {
            founded::ensure_first(folder)?;
        }
        // A first run makes the owner before the node. Another owner could not even read the node's groups.
        ensure!(
            !path.exists() || was_founded || folder.join("home").exists(),
            "{} has a node, but no community.json or home/ to say whose it is; put either back from a backup",
            folder.display()
        );
        let stored = path.exists().then(|| Config::load(&path)).transpose()?;
        let number = stored.as_ref().map_or(Ok(FIRST), number_of)?;
        let mut config = stored.unwrap_or_default();
        if let Some(given) = addresses {
            ensure!(
                given.zone.is_empty() && given.url.is_none(),
                "--node takes only addresses; the URL is the domain's, and `hearth cluster label` sets a zone"
            );
            ensure!(
                given.dial.is_some() || !given.peer.ip().is_unspecified(),
                "other nodes cannot dial {}; add the address that they should dial as a fourth",
                given.peer
            );
            (config.listen, config.admin_listen) = (given.client, given.admin);
            config.peer_listen = given.peer;
            let dial = given.dial.clone().unwrap_or_else(|| given.peer.to_string());
            config.peers.insert(number, dial);
        }
        ensure!(
            config.listen.ip().is_loopback() && config.admin_listen.ip().is_loopback(),
            "the node has no TLS of its own, so CLIENT and ADMIN must be on loopback; give others with --node"
        );
        ensure!(
            config.tls.is_none(),
            "the node is behind this program's TLS; take [tls] out of {}",
            path.display()
        );
        ensure!(
            [config.listen, config.peer_listen, config.admin_listen]
                .iter()
                .all(|it| it.port() != 0),
            "the node needs ports that last; give others than 0 with --node"
        );
        Ok(Self {
            folder: folder.into(),
            domain: domain.clone(),
            config,
            number,
        })
    }

    /// Makes sure that its port is free, and stores its addresses if they have changed.
    pub(super) async fn take_place(&self, was_founded: bool) -> Result<()> {
        let (config, path) = (&self.config, config_file(&self.folder));
        // A new personal server would take whichever host answers there for its own.
        let since = Instant::now();
        while let Err(error) = TcpListener::bind(config.listen) {
            ensure!(
                was_founded && since.elapsed() < PORT_PATIENCE,
                "the node cannot listen on {} ({error}); free it, or give other addresses with --node",
                config.listen
            );
            tokio::time::sleep(PORT_PATIENCE / 200).await;
        }
        if path.exists() && Config::load(&path)? != *config {
            save(config, &path)?;
        }
        Ok(())
    }

    pub(super) fn config(&self) -> &Config {
        &self.config
    }

    /// Where it keeps the operator's directives, which bind the personal server too.
    pub(super) fn directives_file(&self) -> PathBuf {
        let credentials = config_file(&self.folder).with_file_name(&self.config.credentials);
        directives::file_in(&credentials)
    }

    /// The address that clients are told.
    pub(super) fn url(&self) -> String {
        self.domain.url("wss")
    }

    /// Writes a cluster of one node, in which only `owner` may found groups, unless it is there. One that was
    /// restored from a backup is there, and has no founder.
    pub(super) async fn lay_out(&self, owner: Did) -> Result<()> {
        let (path, mut config) = (config_file(&self.folder), self.config.clone());
        if path.exists() {
            if config.founders.is_empty() && !config.anyone_may_found {
                config.founders.push(owner);
                save(&config, &path)?;
            }
            return Ok(());
        }
        let mut addresses = [config.listen, config.peer_listen, config.admin_listen]
            .map(|it| it.to_string())
            .to_vec();
        addresses.extend(config.peers.get(&FIRST).cloned());
        addresses.push(format!("url={}", self.url()));
        let mut init = child::command("cluster")?;
        init.args([
            "init",
            "--founder",
            owner.as_str(),
            "--node",
            &addresses.join(","),
        ]);
        let status = init.arg("--dir").arg(&self.folder).status().await?;
        ensure!(status.success(), "cannot write the node, as it says above");
        Ok(())
    }

    pub(super) fn command(&self) -> Result<Command> {
        let mut command = child::command("server")?;
        command.arg("--config").arg(config_file(&self.folder));
        command.arg("--behind-proxy");
        for url in self.config.proxy_urls.iter().chain([&self.url()]) {
            command.args(["--proxy-url", url]);
        }
        Ok(command)
    }

    fn operator(&self) -> Result<AdminClient> {
        let operator = AdminArgs {
            config: Some(config_file(&self.folder)),
            ..AdminArgs::default()
        };
        operator.client()
    }

    /// Whether a group is sealed, or will be once somebody reaches it.
    pub(super) fn has_sealed(&self, group: GroupId) -> Result<bool> {
        let seals: Value = self.operator()?.post("/seals", &group)?;
        ensure!(seals["unknown"] == json!([]), "its shard has no leader");
        let mut listed = seals["groups"].as_array().into_iter().flatten();
        Ok(listed.any(|it| it["is_over"] == false && it["seal"]["ended"].is_null()))
    }

    /// Has the cluster tell clients that the node is at the domain, if it tells them no address, or if the
    /// domain `is_new`. Any other address is the operator's own choice.
    pub(super) fn announce_url(&self, is_new: bool) -> Result<()> {
        let operator = self.operator()?;
        let cluster: Value = operator.get("/cluster")?;
        let mut nodes = cluster["nodes"].as_array().into_iter().flatten();
        let listed = nodes.find(|it| it["node"] == self.number);
        if listed.context("the cluster does not list it")?["url"].is_null() || is_new {
            let change = json!({"node": self.number, "url": self.url()});
            operator.post::<IgnoredAny>("/cluster/node", &change)?;
        }
        Ok(())
    }
}

/// Those of the directives in a node's file that are about texts.
pub(crate) fn read_directives(file: &Path) -> Result<Directives> {
    let mut found = Directives::default();
    for order in directives::read(file)? {
        match order {
            Order::Suspend(group) => _ = found.suspended.insert(group),
            Order::Purge(log, post) => _ = found.purged.insert(post, log),
            Order::Resume(_)
            | Order::RevokeRelay(_)
            | Order::ReplaceKey(_)
            | Order::RemoveNode(..)
            | Order::LostProofs { .. } => {}
        }
    }
    Ok(found)
}

fn config_file(folder: &Path) -> PathBuf {
    folder.join(format!("node-{FIRST}/config.toml"))
}

fn number_of(config: &Config) -> Result<u16> {
    let path = config.credentials.join("node.id");
    let read = || anyhow::Ok(fs::read_to_string(&path)?.trim().parse()?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn save(config: &Config, path: &Path) -> Result<()> {
    let draft = path.with_extension("new");
    config.save(&draft)?;
    let synced = |()| fs::File::open(path.with_file_name(""))?.sync_all();
    (fs::rename(draft, path).and_then(synced))
        .with_context(|| format!("cannot write {}", path.display()))
}
