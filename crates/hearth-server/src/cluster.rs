//! Forming a new cluster: each node's configuration, credentials and data folder.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use hearth_replica::NodeId;
use hearth_replica::catalog::{DEFAULT_SHARDS, NodeInfo, Plan};

use crate::Config;
use crate::credentials::Authority;
use crate::node::Folder;

/// Where one node listens.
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
}

impl FromStr for Addresses {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts: Vec<_> = text.split(',').collect();
        if !(3..=4).contains(&parts.len()) {
            bail!("give CLIENT,PEER,ADMIN, such as 127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702");
        }
        let address = |at: usize| {
            let address = parts[at].parse();
            address.with_context(|| format!("`{}` is not IP:PORT", parts[at]))
        };
        Ok(Self {
            client: address(0)?,
            peer: address(1)?,
            admin: address(2)?,
            dial: parts.get(3).map(ToString::to_string),
        })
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
            shards: DEFAULT_SHARDS,
            config: Config::default(),
            nodes,
        }
    }

    /// Writes `authority/` and `node-1/`, `node-2/` and so on into `folder`, and returns each
    /// node's configuration file. The cluster comes to life once all its nodes have started.
    pub fn write(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        let plan = self.plan()?;
        let configs = self.nodes.iter().map(|node| self.config_of(node, &plan));
        let configs = configs.collect::<Result<Vec<_>>>()?;
        let home_of = |node: &NodeId| folder.join(format!("node-{node}"));
        let authority_folder = folder.join("authority");
        for path in plan
            .nodes
            .keys()
            .map(home_of)
            .chain([authority_folder.clone()])
        {
            ensure!(
                path.read_dir()
                    .map_or(true, |mut items| items.next().is_none()),
                "{} is not empty, so a cluster may be there already; choose another folder",
                path.display()
            );
        }

        let write = || {
            let authority = Authority::generate()?;
            authority.save(&authority_folder)?;
            let mut paths = Vec::new();
            for (node, config) in plan.nodes.keys().zip(configs) {
                let home = home_of(node);
                authority.issue(*node, &home.join(&config.credentials))?;
                Folder::lock(&home.join(&config.data))?.leave_plan(&plan)?;
                let path = home.join("config.toml");
                config.save(&path)?;
                paths.push(path);
            }
            anyhow::Ok(paths)
        };
        write().with_context(|| format!("cannot write the cluster into {}", folder.display()))
    }

    fn plan(&self) -> Result<Plan> {
        let mut plan = Plan {
            nodes: Default::default(),
            replicas: self.replicas,
            shards: self.shards,
        };
        for (number, node) in (1..=u16::MAX).zip(&self.nodes) {
            ensure!(
                node.dial.is_some() || !node.peer.ip().is_unspecified(),
                "other nodes cannot dial {}; add the address that they should dial as a fourth",
                node.peer
            );
            let address = node.dial.clone().unwrap_or_else(|| node.peer.to_string());
            ensure!(
                plan.nodes.values().all(|other| other.address != address),
                "two nodes have the peer address {address}; give each its own"
            );
            let zone = String::new();
            plan.nodes
                .insert(NodeId(number), NodeInfo { address, zone });
        }
        plan.check()?;
        Ok(plan)
    }

    fn config_of(&self, node: &Addresses, plan: &Plan) -> Result<Config> {
        let peers = plan.nodes.iter();
        let config = Config {
            listen: node.client,
            peer_listen: node.peer,
            admin_listen: node.admin,
            peers: peers
                .map(|(id, info)| (id.0, info.address.clone()))
                .collect(),
            ..self.config.clone()
        };
        config.check()?;
        Ok(config)
    }
}
