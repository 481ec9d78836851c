//! Forming a new cluster: each node's configuration, credentials and data folder.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use hearth_client::Address;
use hearth_replica::NodeId;
use hearth_replica::catalog::{MAX_NODES, NodeInfo, Plan};

use crate::Config;
use crate::credentials::Authority;
use crate::node::Folder;

/// The name of a node's configuration, in its folder.
pub(super) const CONFIG: &str = "config.toml";

/// Where one node is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Addresses {
    /// For clients.
    pub client: SocketAddr,
    /// For other nodes.
    pub peer: SocketAddr,
    /// For the operator.
    pub admin: SocketAddr,
    /// The `host:port` that other nodes dial, if that is not `peer`.
    pub dial: Option<String>,
    /// Nodes that may fail together share a zone.
    pub zone: String,
    /// The address that clients are told, if they are told one.
    pub url: Option<String>,
}

impl Addresses {
    /// A node that is dialled where it listens, in no zone.
    pub fn new(client: SocketAddr, peer: SocketAddr, admin: SocketAddr) -> Self {
        let (dial, zone, url) = Default::default();
        Self {
            client,
            peer,
            admin,
            dial,
            zone,
            url,
        }
    }

    /// What the catalog is to say of the node.
    pub(super) fn info(&self) -> Result<NodeInfo> {
        ensure!(
            self.dial.is_some() || !self.peer.ip().is_unspecified(),
            "other nodes cannot dial {}; add the address that they should dial as a fourth",
            self.peer
        );
        Ok(NodeInfo {
            address: self.dial.clone().unwrap_or_else(|| self.peer.to_string()),
            zone: self.zone.clone(),
            url: self.url.clone(),
        })
    }

    /// `settings`, with these addresses.
    pub(super) fn config(&self, settings: &Config) -> Result<Config> {
        let config = Config {
            listen: self.client,
            peer_listen: self.peer,
            admin_listen: self.admin,
            ..settings.clone()
        };
        config.check()?;
        Ok(config)
    }
}

/// The usual spelling of an address for clients, or nothing for an empty one.
pub(super) fn url_of(text: &str) -> Result<Option<String>> {
    let address = (!text.is_empty()).then(|| text.parse::<Address>());
    Ok(address.transpose()?.map(|address| address.to_string()))
}

pub(crate) fn ensure_empty(folder: &Path) -> Result<()> {
    ensure!(
        (folder.read_dir()).map_or(true, |mut items| items.next().is_none()),
        "{} is not empty, so a cluster may be there already; choose another folder",
        folder.display()
    );
    Ok(())
}

impl FromStr for Addresses {
    type Err = anyhow::Error;

    #[expect(clippy::indexing_slicing, reason = "the parts were counted first")]
    fn from_str(text: &str) -> Result<Self> {
        let parts: Vec<_> = text.split(',').collect();
        if parts.len() < 3 {
            bail!("give CLIENT,PEER,ADMIN, such as 127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702");
        }
        let address = |at: usize| {
            let address = parts[at].parse();
            address.with_context(|| format!("`{}` is not IP:PORT", parts[at]))
        };
        let mut node = Self::new(address(0)?, address(1)?, address(2)?);
        let has_port = |text: &str| {
            text.rsplit_once(':')
                .is_some_and(|it| it.1.parse::<u16>().is_ok())
        };
        for part in &parts[3..] {
            match part.split_once('=') {
                Some(("zone", zone)) => node.zone = zone.into(),
                Some(("url", url)) => node.url = url_of(url)?,
                None if node.dial.is_none() && has_port(part) => node.dial = Some((*part).into()),
                _ => bail!("`{part}` is none of HOST:PORT, zone=NAME and url=URL"),
            }
        }
        Ok(node)
    }
}

/// A cluster that is yet to be founded.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The nodes, which are numbered from 1 in this order.
    pub nodes: Vec<Addresses>,
    /// How many nodes hold each shard: 1, 3 or 5.
    pub replicas: usize,
    /// How many shards there are.
    pub shards: u16,
    /// Every node's settings, but for its addresses and peers.
    pub config: Config,
}

impl Layout {
    /// The usual layout for these nodes. Nobody may found groups until `config` says so.
    pub fn new(nodes: Vec<Addresses>) -> Self {
        Self {
            replicas: if nodes.len() < 3 { 1 } else { 3 },
            shards: Plan::usual_shards(nodes.len()),
            config: Config::default(),
            nodes,
        }
    }

    /// Writes `authority/` and `node-1/`, `node-2/` and so on into `folder`, and returns each
    /// node's configuration file. The cluster comes to life once all its nodes have started.
    pub fn write(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        let (plan, configs) = self.check()?;
        let home_of = |node: &NodeId| folder.join(format!("node-{node}"));
        let authority_folder = folder.join("authority");
        self.ensure_room(folder)?;

        let write = || {
            let authority = Authority::generate()?;
            authority.save(&authority_folder)?;
            let mut paths = Vec::new();
            for (node, config) in plan.nodes.keys().zip(configs) {
                let home = home_of(node);
                authority.issue(*node, &home.join(&config.credentials))?;
                Folder::lock(&home.join(&config.data))?.leave_plan(&plan)?;
                let path = home.join(CONFIG);
                config.save(&path)?;
                paths.push(path);
            }
            anyhow::Ok(paths)
        };
        write().with_context(|| format!("cannot write the cluster into {}", folder.display()))
    }

    /// Gives the plan and each node's configuration, if they are sound.
    pub(crate) fn check(&self) -> Result<(Plan, Vec<Config>)> {
        let plan = self.plan()?;
        let configs = self.nodes.iter().map(|node| self.config_of(node, &plan));
        let configs = configs.collect::<Result<_>>()?;
        Ok((plan, configs))
    }

    /// Fails if anything in `folder` is in the cluster's way.
    pub(crate) fn ensure_room(&self, folder: &Path) -> Result<()> {
        let homes = (1..=self.nodes.len()).map(|node| format!("node-{node}"));
        (homes.chain(["authority".into()])).try_for_each(|name| ensure_empty(&folder.join(name)))
    }

    pub(crate) fn plan(&self) -> Result<Plan> {
        ensure!(
            self.nodes.len() <= MAX_NODES,
            "a cluster can have at most {MAX_NODES} nodes; run relays on the other machines"
        );
        let mut plan = Plan {
            nodes: Default::default(),
            replicas: self.replicas,
            shards: self.shards,
        };
        for (number, node) in (1..=u16::MAX).zip(&self.nodes) {
            let info = node.info()?;
            let address = &info.address;
            ensure!(
                plan.nodes.values().all(|other| other.address != *address),
                "two nodes have the peer address {address}; give each its own"
            );
            plan.nodes.insert(NodeId(number), info);
        }
        plan.check()?;
        Ok(plan)
    }

    fn config_of(&self, node: &Addresses, plan: &Plan) -> Result<Config> {
        let peers = plan.nodes.iter();
        Ok(Config {
            peers: peers.map(|(id, it)| (id.0, it.address.clone())).collect(),
            ..node.config(&self.config)?
        })
    }
}
