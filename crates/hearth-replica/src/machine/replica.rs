//! One shard's current copy, and what has been said about it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hearth_store::state::Shard;

use super::{Applied, Digest, Listener, Outcome};
use crate::consensus::{Mark, Report, Token};
use crate::{NodeId, ShardId};

/// How many checkpoints' digests are kept, so that replicas a little apart have one in common.
const DIGESTS: usize = 8;

/// Every report about a shard is made under this value's lock.
pub(super) struct Replica {
    id: ShardId,
    pub(super) shard: Arc<Shard>,
    /// The newest applied index, while it has not been reported.
    pub(super) unreported: Option<u64>,
    /// What each hidden command did, by its index.
    pub(super) hidden: VecDeque<(u64, Applied)>,
    /// The newest digests, oldest first.
    pub(super) digests: VecDeque<Digest>,
    reported_damage: bool,
    reported_flaw: bool,
    /// Whether its bad blocks were mended, or written off, only after one had stopped it.
    pub(super) is_mended: bool,
    /// Whether it is sound, and is being reopened only to drop a command that was replaced.
    pub(super) is_rewinding: bool,
    /// The nodes that lack its bad blocks, if those were written off while another was away.
    pub(super) lacking: Option<Vec<NodeId>>,
}

impl Replica {
    pub(super) fn new(id: ShardId, shard: Shard) -> Self {
        let mut replica = Self {
            id,
            shard: Arc::new(shard),
            unreported: None,
            hidden: VecDeque::new(),
            digests: VecDeque::new(),
            reported_damage: false,
            reported_flaw: false,
            is_mended: false,
            is_rewinding: false,
            lacking: None,
        };
        replica.note_digest();
        replica
    }

    /// A copy from this node's own files, which may hold results that were never agreed.
    pub(super) fn found(id: ShardId, shard: Shard) -> Self {
        shard.hide_stored();
        Self::new(id, shard)
    }

    /// Reports the results so far, as those up to `index`.
    pub(super) fn report_reached(&self, index: u64, listener: &dyn Listener) {
        let mark = Mark {
            index,
            hash: self.shard.results(),
            is_partial: self.shard.has_stopped_groups(),
            detours: self.shard.detours(),
        };
        listener.report(self.id, Report::Reached(mark));
    }

    /// The only way by which a command's results leave the machine.
    pub(super) fn show(
        &mut self,
        (index, is_agreed): (u64, bool),
        token: Option<Token>,
        listener: &dyn Listener,
    ) -> Outcome {
        self.shard.show(index, is_agreed);
        if is_agreed {
            listener.report(self.id, Report::Shown(index));
        }
        match self.hidden.pop_front_if(|(at, _)| *at == index) {
            Some((_, applied)) if is_agreed => Outcome::Applied(Applied { token, ..applied }),
            Some((_, applied)) => Outcome::Unchecked(applied),
            None => token.map_or(Outcome::Done, Outcome::Refused),
        }
    }

    /// Remembers the digest of the newest stored checkpoint.
    pub(super) fn note_digest(&mut self) {
        let head = self.shard.head();
        if self.digests.len() == DIGESTS {
            self.digests.pop_front();
        }
        if head.index > 0 {
            let (index, hash) = (head.index, head.digest);
            self.digests.push_back(Digest { index, hash });
        }
    }

    pub(super) fn report_applied(&mut self, listener: &dyn Listener) {
        if let Some(index) = self.unreported.take() {
            listener.report(self.id, Report::Applied(index));
        }
    }

    /// Stops every use of a copy that is given up, which is no news to consensus.
    pub(super) fn retire(&mut self) {
        (self.reported_damage, self.is_mended) = (true, false);
        self.shard.condemn("it is being replaced");
    }

    /// Has the flaw that stopped a snapshot reported, even if it was before, or is written off.
    pub(super) fn renew_flaw(&mut self) {
        self.shard.write_off(false);
        self.reported_flaw = false;
    }

    /// Says, once, that the copy has a flaw, has lost it, or cannot go on.
    pub(super) fn report_damage(&mut self, listener: &dyn Listener) {
        let is_lost = self.shard.is_written_off() && self.lacking.is_none();
        let flaw = self.shard.flaw().filter(|_| !is_lost);
        if std::mem::replace(&mut self.reported_flaw, flaw.is_some()) != flaw.is_some() {
            if let Some(why) = flaw {
                tracing::error!(shard = %self.id, why, "part of a shard cannot be read; it will be mended or rebuilt from other nodes, or else restore a backup");
            }
            listener.report(self.id, Report::Flawed(flaw.is_some()));
        }
        if let Some(why) = self.shard.damage()
            && !std::mem::replace(&mut self.reported_damage, true)
        {
            tracing::error!(shard = %self.id, why, "a shard is damaged, and will be rebuilt from peers");
            listener.report(self.id, Report::Damaged);
        }
    }

    pub(super) fn report_mended(&self, listener: &dyn Listener) {
        if self.is_mended {
            let report = match self.shard.is_written_off() {
                true => Report::WrittenOff,
                false => Report::Mended,
            };
            listener.report(self.id, report);
        }
    }

    /// Why this copy should give way to its peers', if it should.
    pub(super) fn fault(&self, peers: &[&[Digest]], voters: usize) -> Option<&'static str> {
        if self.is_odd_one_out(peers, voters) {
            return Some("it differs from the majority's");
        }
        let index = self.shard.head().index;
        let has_as_much = |peer: &&&[Digest]| peer.last().is_some_and(|it| it.index >= index);
        let is_spare = peers.iter().filter(has_as_much).count() > voters / 2;
        self.shard.flaw().filter(|_| is_spare)
    }

    /// Whether a majority of the shard's `voters` agree on a digest that this replica does not have. They
    /// may all have different ones, from going on without a lost block. Then their recent changes count.
    fn is_odd_one_out(&self, peers: &[&[Digest]], voters: usize) -> bool {
        let ours = changes(&Vec::from_iter(self.digests.iter().copied()));
        let theirs = Vec::from_iter(peers.iter().map(|it| changes(it)));
        let is_majority = |one| theirs.iter().filter(|it| *it == one).count() > voters / 2;
        let differs = |(span, hash)| ours.get(span).is_some_and(|own| own != hash);
        (self.digests.iter()).any(|ours| ours.is_outvoted(peers, voters))
            || (theirs.iter()).any(|it| is_majority(it) && it.iter().any(differs))
    }
}

/// A hash of what changed from each checkpoint to the next, by their indexes.
#[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
fn changes(digests: &[Digest]) -> BTreeMap<(u64, u64), [u8; 32]> {
    let change = |(old, new): (&Digest, &Digest)| {
        let hash = std::array::from_fn(|at| old.hash.0[at] ^ new.hash.0[at]);
        ((old.index, new.index), hash)
    };
    digests
        .iter()
        .zip(digests.iter().skip(1))
        .map(change)
        .collect()
}
