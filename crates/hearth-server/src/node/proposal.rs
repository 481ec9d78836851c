//! Runs on their way from the node that checked them to their shard's leader, and the answers.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use foldhash::HashMap;
use hearth_core::wire::call::Readers;
use hearth_core::{Answer, Blob, Entry, GroupId, NamedClosing, Place, Seq, Verdict};
use hearth_replica::consensus::Refusal;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::deadline::Moment;
use super::revocations::Screened;
use super::{Lane, Message, Peers};

/// Runs for one shard, whose signatures hold. They go into one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// The sender's name for it.
    pub(crate) id: u64,
    pub(crate) shard: ShardId,
    /// The sender's gate that made it.
    pub(crate) gate: u16,
    /// That gate's last proposal for the shard before this one, if it is still unanswered.
    pub(crate) follows: Option<u64>,
    /// Whether members are waiting on it, unlike backlog.
    pub(crate) live: bool,
    /// Whether any of their senders wants proof of the verdicts.
    pub(crate) attest: bool,
    /// How many groups they are for, if their senders have had many rejections lately.
    pub(crate) greedy_groups: Option<u16>,
    /// The host's epoch, as the sender knows it. A leader's own catalog may be old, or lost with its disk.
    pub(crate) epoch: u32,
    pub(crate) screened: Screened,
    /// If it may save a revision: the leader's time until which a majority is sure to keep that text, in `epoch`.
    pub(crate) kept_until: Option<Moment>,
    pub(crate) runs: Vec<Blob>,
}

impl Proposal {
    /// Whether a leader that is in `epoch` can vouch for the texts of its revisions, whose entries erase the old ones.
    pub(super) fn has_its_texts(&self, epoch: u32) -> bool {
        (self.kept_until).is_none_or(|it| it.is_ahead() && epoch <= self.epoch)
    }
}

/// All that one node has for one leader at one time.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proposals(pub(crate) Vec<Proposal>);

impl Message for Proposals {
    const NAME: &str = "proposals";
    const LANE: Lane = Lane::Quick;
}

/// The entries that one command added to one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Addition {
    pub(crate) group: GroupId,
    /// The number and time of the first, and of each that has another time than the one before it.
    pub(crate) times: Vec<(Seq, u64)>,
    /// Who could read the group just after.
    pub(crate) readers: Readers,
    /// What the closings among those shut, for the host's word on them.
    pub(crate) closings: Vec<NamedClosing>,
    /// What attestations are to give as their base.
    pub(crate) base: Option<Place>,
    /// What they are to say of the entries whose edits are ranked, in order.
    pub(crate) origins: Vec<(Seq, hearth_core::Origin)>,
    /// `readers` with that word, which is signed once for all who are told.
    #[serde(skip)]
    pub(crate) signed: OnceLock<Readers>,
}

impl Addition {
    /// What [`Self::times`] holds for these entries.
    pub(super) fn times_of(entries: &[Entry]) -> Vec<(Seq, u64)> {
        let stretches = entries.chunk_by(|a, b| a.time_ms == b.time_ms);
        let firsts = stretches.filter_map(<[_]>::first);
        firsts.map(|it| (it.seq, it.time_ms)).collect()
    }

    /// The time of entry `seq`, unless an earlier command made it.
    pub(crate) fn time_ms(&self, seq: Seq) -> Option<u64> {
        Some(self.times.iter().rfind(|it| it.0 <= seq)?.1)
    }

    /// The origin of the edit that got this verdict.
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(crate) fn origin(&self, verdict: Verdict) -> Option<hearth_core::Origin> {
        let Verdict::Saved(seq) = verdict else {
            return None;
        };
        let at = self.origins.binary_search_by_key(&seq, |it| it.0).ok()?;
        Some(self.origins[at].1.clone())
    }
}

/// Where the texts of a command belong, by the word of the leader that has applied it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Intake {
    /// The shard's voters. The node that took the runs may have an old catalog.
    pub(crate) voters: Vec<NodeId>,
}

/// What became of a proposal.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// It was committed and applied. These are the answers for each run, how long it waited to be
    /// applied, what it added to each group if it is to be attested, and where its texts belong.
    Applied(Vec<Vec<Answer>>, Duration, Vec<Addition>, Option<Intake>),
    /// The node does not lead the shard, has no lease for it, or stopped before it knew the outcome.
    NotLeader,
    /// The leader has too much to do.
    Busy,
    /// The leader's disk is nearly full.
    DiskFull,
    /// The proposal that it follows is not the last that this node took from its gate.
    OutOfTurn,
    /// The leader cannot tell that the texts of its revisions are still kept.
    Late,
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

/// The fates of proposals, by their ids, and their sender's time.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Fates(pub(crate) Vec<(u64, Fate)>, pub(crate) Moment);

impl Message for Fates {
    const NAME: &str = "fates";
    const LANE: Lane = Lane::Quick;
}

/// Where a proposal's fate is awaited.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    pub(super) node: NodeId,
    pub(super) shard: ShardId,
    pub(super) gate: u16,
    pub(super) id: u64,
    pub(super) attest: bool,
}

impl Origin {
    pub(super) fn of(node: NodeId, proposal: &Proposal) -> Self {
        Self {
            node,
            shard: proposal.shard,
            gate: proposal.gate,
            id: proposal.id,
            attest: proposal.attest,
        }
    }
}

/// The last proposal that this node has taken from each gate for each shard.
///
/// A gate sends without waiting, and sends again whatever was refused or lost. So a proposal is taken
/// only straight after the one that it follows, or it would pass that one.
#[derive(Default)]
pub(super) struct Succession(HashMap<(NodeId, u16, ShardId), u64>);

impl Succession {
    pub(super) fn is_next(&self, origin: Origin, follows: Option<u64>) -> bool {
        let last = self.0.get(&(origin.node, origin.gate, origin.shard));
        follows.is_none_or(|it| last == Some(&it))
    }

    pub(super) fn note_taken(&mut self, origin: Origin) {
        (self.0).insert((origin.node, origin.gate, origin.shard), origin.id);
    }

    /// If the proposal had been taken, it may have left the log, and so may all that were taken after it.
    pub(super) fn note_refused(&mut self, origin: Origin) {
        let key = (origin.node, origin.gate, origin.shard);
        if self.0.get(&key).is_some_and(|last| *last >= origin.id) {
            self.0.remove(&key);
        }
    }
}

/// Fates that are gathered into one message for each node.
#[derive(Default)]
pub(super) struct Replies(BTreeMap<NodeId, Vec<(u64, Fate)>>);

impl Replies {
    pub(super) fn push(&mut self, origin: Origin, fate: Fate) {
        let fates = self.0.entry(origin.node).or_default();
        fates.push((origin.id, fate));
    }

    /// A node that misses a fate proposes again, and is given the stored verdicts.
    pub(super) fn send(&mut self, peers: &Peers) {
        for (node, fates) in std::mem::take(&mut self.0) {
            peers.send(node, &Fates(fates, Moment::now())).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposal_is_taken_only_after_the_one_that_it_follows() {
        let origin = |gate, id| Origin {
            node: NodeId(1),
            shard: ShardId(1),
            gate,
            id,
            attest: false,
        };
        let mut taken = Succession::default();
        assert!(!taken.is_next(origin(0, 2), Some(1)), "the first was lost");
        assert!(taken.is_next(origin(0, 1), None));
        taken.note_taken(origin(0, 1));
        taken.note_taken(origin(1, 9));
        assert!(taken.is_next(origin(0, 2), Some(1)));
        assert!(!taken.is_next(origin(0, 3), Some(2)), "the second was busy");
        taken.note_refused(origin(0, 1));
        assert!(!taken.is_next(origin(0, 2), Some(1)), "the lead was lost");
    }
}

/// Each run's author is a witness to the time, so one command can set it back between two runs.
#[test]
fn each_entry_of_a_command_is_attested_with_its_own_time() {
    use hearth_core::{Did, EditId, Effect, PublicKey};
    let entry = |(seq, time_ms)| Entry {
        seq,
        time_ms,
        id: EditId([0; 28]),
        author: Did::of(&PublicKey([1; 32])),
        effect: Effect::CloseChannel { channel: 0 },
    };
    let addition = Addition {
        group: GroupId([0; 20]),
        times: Addition::times_of(&[(5, 90), (6, 90), (7, 20)].map(entry)),
        readers: Readers {
            seq: 7,
            public: true,
            closings: Vec::new(),
            before: 0,
            words: Vec::new(),
        },
        closings: Vec::new(),
        base: None,
        origins: Vec::new(),
        signed: OnceLock::new(),
    };
    let times = [4, 5, 6, 7].map(|seq| addition.time_ms(seq));
    assert_eq!(times, [None, Some(90), Some(90), Some(20)]);
}
