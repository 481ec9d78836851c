//! Which nodes a cluster has, and the changes that an operator can make to that.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Catalog;

/// The most nodes that a cluster can have. Each is linked to every other.
pub const MAX_NODES: usize = 256;
/// The longest address, zone or URL.
const TEXT_BYTES: usize = 255;
/// The most former addresses that are kept for a node.
const FORMER_ADDRESSES: usize = 32;

/// A node's number. It comes from the node's credentials, and so outlives its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Where a node is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The address that other nodes dial.
    pub address: String,
    /// Nodes that may fail together share a zone.
    pub zone: String,
    /// The address that clients are told, if they are told one.
    pub url: Option<String>,
}

/// Whether a node should hold shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// It takes its share.
    #[default]
    Serving,
    /// Its shards go to others.
    Draining,
    /// The same, and then it is removed.
    Leaving,
    /// It is gone for good, and its number is never used again.
    Removed,
}

/// How shards are kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Policy {
    /// How many nodes should hold each shard, once there are as many: 1, 3 or 5.
    pub replicas: usize,
    /// A node that is away for this long loses its shards to others.
    pub replace_after_s: u32,
}

/// A change to the nodes or the policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    /// The same as `Welcome`, but counts the node as known to all. Only logs up to format 8 hold it.
    Admit(NodeId, NodeInfo),
    /// Changes where a node is.
    Describe(NodeId, NodeInfo),
    /// Changes a node's duty.
    Assign(NodeId, Duty),
    /// Changes the policy.
    Adopt(Policy),
    /// The same as `Describe`, and notes the node's [former address](Catalog::former_addresses).
    Relocate(NodeId, NodeInfo),
    /// Adds a node, which holds no shard yet, as a [newcomer](Catalog::is_newcomer).
    Welcome(NodeId, NodeInfo),
    /// Notes that half of the older nodes have heard of a newcomer.
    Introduce(NodeId),
}

/// Why an amendment cannot be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum Objection {
    #[error("the cluster has no node {0}")]
    Unknown(NodeId),
    #[error("the number {0} has been given to another node; make a new token")]
    NumberTaken(NodeId),
    #[error("node {0} has that peer address; choose another, or remove that node first")]
    AddressTaken(NodeId),
    #[error("an address, a zone or a URL can have at most {TEXT_BYTES} bytes")]
    TooLong,
    #[error("a cluster can have at most {MAX_NODES} nodes")]
    Full,
    #[error("a shard cannot have {0} replicas; choose 1, 3 or 5")]
    Replicas(usize),
    #[error(
        "too few nodes would be left for {0} replica(s) of each shard; join another node first, \
         or choose fewer replicas"
    )]
    TooFew(usize),
    #[error("node {0} has not left all its shards")]
    InUse(NodeId),
}

impl Catalog {
    /// Whether `node` should hold shards. One that never joined has no duty.
    pub fn duty(&self, node: NodeId) -> Option<Duty> {
        self.duties.get(&node).copied()
    }

    /// The nodes that have this duty.
    pub fn with_duty(&self, duty: Duty) -> impl Iterator<Item = NodeId> {
        let all = self.duties.iter();
        all.filter_map(move |(node, has)| (*has == duty).then_some(*node))
    }

    /// The addresses that `node` has left, oldest first.
    pub fn former_addresses(&self, node: NodeId) -> &[String] {
        self.former_addresses.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Whether most of the older nodes may not have heard of `node`, and so count their majorities without it.
    pub fn is_newcomer(&self, node: NodeId) -> bool {
        self.newcomers.contains(&node) || self.duty(node).is_none()
    }

    /// The oldest newcomer, if half of the nodes before it have heard of it.
    pub fn to_introduce(&self, has_heard: impl Fn(NodeId, NodeId) -> bool) -> Option<NodeId> {
        let newcomer = *self.newcomers.first()?;
        let older = self.nodes.range(..newcomer).map(|it| *it.0);
        let aware = older.clone().filter(|it| has_heard(*it, newcomer));
        (2 * aware.count() >= older.count()).then_some(newcomer)
    }

    /// The zones without which some shard has no majority. Nodes that have no zone share the empty one.
    pub fn vital_zones(&self) -> BTreeSet<&str> {
        let living = (self.placements.iter()).filter(|(shard, _)| !self.given_up.contains(shard));
        super::plan::vital_zones(&self.nodes, living.map(|it| it.1))
    }

    /// The highest number that a node has ever had.
    pub fn last_node(&self) -> NodeId {
        self.duties.keys().last().copied().unwrap_or(NodeId(0))
    }

    /// Whether things already are as `amendment` would make them.
    pub fn shows(&self, amendment: &Amendment) -> bool {
        match amendment {
            Amendment::Admit(node, info)
            | Amendment::Welcome(node, info)
            | Amendment::Describe(node, info)
            | Amendment::Relocate(node, info) => self.nodes.get(node) == Some(info),
            Amendment::Introduce(node) => !self.is_newcomer(*node),
            Amendment::Assign(node, duty) => self.duty(*node) == Some(*duty),
            Amendment::Adopt(policy) => self.policy == *policy,
        }
    }

    /// Says why `amendment` cannot be made now, if it cannot.
    pub fn check(&self, amendment: &Amendment) -> Result<(), Objection> {
        let refuse_if = |is_wrong, objection| if is_wrong { Err(objection) } else { Ok(()) };
        match *amendment {
            Amendment::Admit(node, ref info) | Amendment::Welcome(node, ref info) => {
                refuse_if(self.duty(node).is_some(), Objection::NumberTaken(node))?;
                refuse_if(self.nodes.len() >= MAX_NODES, Objection::Full)?;
                self.check_info(node, info)
            }
            Amendment::Describe(node, _)
            | Amendment::Relocate(node, _)
            | Amendment::Assign(node, _)
            | Amendment::Introduce(node)
                if !self.nodes.contains_key(&node) =>
            {
                Err(Objection::Unknown(node))
            }
            Amendment::Describe(node, ref info) | Amendment::Relocate(node, ref info) => {
                self.check_info(node, info)
            }
            Amendment::Assign(_, Duty::Serving) | Amendment::Introduce(_) => Ok(()),
            Amendment::Assign(node, Duty::Draining | Duty::Leaving) => {
                let held = self.placements.values().map(|it| it.nodes.len()).max();
                let needed = held.unwrap_or(0).min(self.policy.replicas);
                let others = self.with_duty(Duty::Serving).filter(|it| *it != node);
                refuse_if(others.count() < needed, Objection::TooFew(needed))
            }
            Amendment::Assign(node, Duty::Removed) => {
                let is_placed = self.placements.values().any(|it| it.nodes.contains(&node))
                    || self.lenders.values().any(|it| it.contains(&node));
                let is_leaving = self.duty(node) == Some(Duty::Leaving);
                refuse_if(is_placed || !is_leaving, Objection::InUse(node))
            }
            Amendment::Adopt(Policy { replicas, .. }) => {
                refuse_if(!super::is_replicas(replicas), Objection::Replicas(replicas))
            }
        }
    }

    fn check_info(&self, node: NodeId, info: &NodeInfo) -> Result<(), Objection> {
        let mut texts = [&info.address, &info.zone].into_iter().chain(&info.url);
        if texts.any(|text| text.len() > TEXT_BYTES) {
            return Err(Objection::TooLong);
        }
        let mut others = self.nodes.iter().filter(|(other, _)| **other != node);
        match others.find(|(_, other)| other.address == info.address) {
            Some((other, _)) => Err(Objection::AddressTaken(*other)),
            None => Ok(()),
        }
    }

    pub(super) fn amend(&mut self, amendment: Amendment) {
        self.revision += 1;
        match amendment {
            Amendment::Admit(node, info) | Amendment::Describe(node, info) => {
                self.nodes.insert(node, info);
                self.duties.entry(node).or_default();
            }
            Amendment::Welcome(node, info) => {
                self.nodes.insert(node, info);
                self.duties.entry(node).or_default();
                self.newcomers.insert(node);
            }
            Amendment::Introduce(node) => drop(self.newcomers.remove(&node)),
            Amendment::Relocate(node, info) => {
                let (present, former) = (
                    info.address.clone(),
                    self.former_addresses.entry(node).or_default(),
                );
                former.extend(self.nodes.insert(node, info).map(|it| it.address));
                former.retain(|it| *it != present);
                // The first is the one most likely to stand in other nodes' settings.
                if former.len() > FORMER_ADDRESSES {
                    former.remove(1);
                }
            }
            Amendment::Assign(node, duty) => {
                self.duties.insert(node, duty);
                if duty == Duty::Removed {
                    self.nodes.remove(&node);
                    self.former_addresses.remove(&node);
                    self.slowness.remove(&node);
                    self.newcomers.remove(&node);
                }
            }
            Amendment::Adopt(policy) => self.policy = policy,
        }
    }
}
