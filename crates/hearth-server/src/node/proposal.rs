//! Runs on their way from the node that checked them to their shard's leader, and the answers.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use hearth_core::wire::call::Readers;
use hearth_core::{Answer, Blob, GroupId, NamedClosing, Place, Seq};
use hearth_replica::consensus::Refusal;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{Lane, Message, Peers};

/// Runs for one shard, whose signatures hold. It becomes one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// The sender's name for it.
    pub(crate) id: u64,
    pub(crate) shard: ShardId,
    /// Whether members are waiting on it, unlike backlog.
    pub(crate) live: bool,
    /// Whether any of their senders wants proof of the verdicts.
    pub(crate) attest: bool,
    pub(crate) runs: Vec<Blob>,
}

/// All that one node has for one leader at one time.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proposals(pub(crate) Vec<Proposal>);

impl Message for Proposals {
    const NAME: &str = "proposals";
    const LANE: Lane = Lane::Quick;
}

/// The entries that one proposal added to one group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Addition {
    pub(crate) group: GroupId,
    /// The number of the first.
    pub(crate) first: Seq,
    /// The time of them all.
    pub(crate) time_ms: u64,
    /// Who could read the group just after.
    pub(crate) readers: Readers,
    /// What the closings among those shut, for the host's word on them.
    pub(crate) closings: Vec<NamedClosing>,
    /// What attestations are to give as their base.
    pub(crate) base: Option<Place>,
    /// `readers` with that word, which is signed once for all who are told.
    #[serde(skip)]
    pub(crate) signed: OnceLock<Readers>,
}

/// What became of a proposal.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// It was committed and applied. These are the answers for each run, how long it waited to be
    /// applied, and what it added to each group if it is to be attested.
    Applied(Vec<Vec<Answer>>, Duration, Vec<Addition>),
    /// The node does not lead the shard, or stopped before it knew the outcome.
    NotLeader,
    /// The leader has too much to do.
    Busy,
    /// The leader's disk is nearly full.
    DiskFull,
}

impl From<Refusal> for Fate {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Elsewhere(_) | Refusal::NoMajority | Refusal::Unknown => Self::NotLeader,
            // No proposal is too large, because a round of admission is far smaller than a command.
            Refusal::Busy | Refusal::TooLarge => Self::Busy,
            Refusal::DiskFull => Self::DiskFull,
        }
    }
}

/// The fates of proposals, by their ids.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fates(pub(crate) Vec<(u64, Fate)>);

impl Message for Fates {
    const NAME: &str = "fates";
    const LANE: Lane = Lane::Quick;
}

/// Where a proposal's fate is awaited.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    pub(super) node: NodeId,
    pub(super) id: u64,
    pub(super) attest: bool,
}

/// Fates that are gathered into one message for each node.
#[derive(Default)]
pub(super) struct Replies(BTreeMap<NodeId, Fates>);

impl Replies {
    pub(super) fn push(&mut self, origin: Origin, fate: Fate) {
        let fates = self.0.entry(origin.node).or_default();
        fates.0.push((origin.id, fate));
    }

    /// A node that misses a fate proposes again, and is given the stored verdicts.
    pub(super) fn send(&mut self, peers: &Peers) {
        for (node, fates) in std::mem::take(&mut self.0) {
            peers.send(node, &fates).ok();
        }
    }
}
