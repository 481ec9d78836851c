//! What a replica keeps in the write-ahead log beside its items, and recovery from that.

use bytes::Bytes;
use hearth_store::ShardId;
use hearth_store::wal::{Change, Items, Load, Stub, Wal};
use serde::{Deserialize, Serialize};

use super::early::{Early, EarlyVote};
use super::{Custody, Replica};
use crate::consensus::host::Host;
use crate::consensus::log::{Log, Position, kind};
use crate::consensus::members::{Members, ReplicaId};
use crate::consensus::writer::{decode, encode, key};
use crate::consensus::{Failure, Mark};

#[derive(Serialize, Deserialize)]
pub(super) struct Saved {
    pub(super) id: ReplicaId,
    pub(super) former: Vec<ReplicaId>,
    pub(super) term: u64,
    pub(super) vote: u64,
    /// It may lag.
    pub(super) commit: u64,
    base: Position,
    /// A snapshot that the machine may have taken in since this was written.
    incoming: Option<Position>,
    /// Formats up to 3 end before this field.
    pub(super) may_be_forked: bool,
    is_contradicted: bool,
    /// The index up to which a majority had this replica's results. It may lag. Formats up to 6 end
    /// before it, and whatever they flushed counts as agreed.
    pub(super) agreed: Option<u64>,
    /// Those results.
    pub(super) promise: Option<Mark>,
}

impl Saved {
    /// A value of an earlier format lacks the last fields, and takes zeros for them.
    fn decode(value: &[u8]) -> Option<Self> {
        decode(&[value, &[0; 4]].concat())
    }

    pub(super) fn blank(id: ReplicaId) -> Self {
        Self {
            id,
            former: Vec::new(),
            term: 0,
            vote: 0,
            commit: 0,
            base: Position::default(),
            incoming: None,
            may_be_forked: false,
            is_contradicted: false,
            agreed: None,
            promise: None,
        }
    }
}

/// The last results that a replica has voted for of what is committed, and its early votes after those.
///
/// Formats up to 7 have only the first. If there are only early votes, a mark at index 0 stands for it.
#[derive(Default)]
struct Votes(Option<Mark>, Vec<EarlyVote>);

impl Votes {
    fn encode(&self) -> Bytes {
        let none = Mark {
            index: 0,
            hash: hearth_core::Hash([0; _]),
            is_partial: false,
            detours: 0,
        };
        match self {
            Self(None, early) if early.is_empty() => Bytes::new(),
            Self(vote, early) => encode(&(vote.unwrap_or(none), early)),
        }
    }

    fn decode(value: &[u8]) -> Option<Self> {
        let (vote, early): (Mark, _) = decode(&[value, &[0]].concat())?;
        Some(Self((vote.index > 0).then_some(vote), early))
    }
}

/// What a replica needs of the write-ahead log: only the items after `base`, up to `last_index`.
#[derive(Serialize, Deserialize)]
pub(in crate::consensus) struct Floor {
    base: Position,
    last_index: u64,
}

impl Replica {
    pub(in crate::consensus) fn floor(&self) -> Floor {
        let log = self.log();
        Floor {
            base: (self.compactable(self.saved_commit)).unwrap_or_else(|| log.base().clone()),
            last_index: log.last(),
        }
    }

    /// Fits a saved `value` to the items that were read after a gap, and gives the index of its base.
    /// `floor` is from after that gap too. Gives `None` if an item that is needed may be missing.
    pub(in crate::consensus) fn raise(
        value: &mut Bytes,
        (first_index, stubs): &mut (u64, Vec<Stub>),
        floor: Floor,
    ) -> Option<u64> {
        let mut saved = Saved::decode(value)?;
        // So it is with any log that has been begun anew since, of which the floor says nothing.
        let is_whole = match stubs.is_empty() {
            true => saved.base.index >= floor.last_index,
            false => *first_index == saved.base.index + 1,
        };
        if !is_whole {
            let index = floor.base.index;
            let spare = match stubs.is_empty() {
                true => (index == floor.last_index).then_some(0)?,
                false => (index + 1).checked_sub(*first_index)? as usize,
            };
            if !(saved.base.index..=saved.commit).contains(&index) || spare > stubs.len() {
                return None;
            }
            stubs.drain(..spare);
            (*first_index, saved.base) = (index + 1, floor.base);
            *value = encode(&saved);
        }
        Some(saved.base.index)
    }

    pub(super) fn save(&mut self, host: &mut Host) {
        let incoming = self.fetch.as_ref().and_then(|fetch| fetch.incoming());
        let earlier = self
            .feed
            .incoming
            .as_ref()
            .filter(|(epoch, _)| *epoch == self.epoch());
        let saved = Saved {
            id: self.id(),
            former: self.former.clone(),
            term: self.raft.term,
            vote: self.raft.vote,
            commit: self.raft.raft_log.committed,
            base: self.log().base().clone(),
            incoming: incoming.or(earlier.map(|(_, at)| at)).cloned(),
            may_be_forked: self.may_be_forked,
            is_contradicted: self.custody == Custody::Contradicted,
            agreed: Some(self.agreement.tally.agreed),
            promise: self.agreement.tally.next_promise(),
        };
        self.write_job = host.writer.put(self.shard.0.into(), &saved);
        self.saved_vote = (saved.term, saved.vote);
        self.saved_commit = saved.commit;
        self.saved_agreed = self.agreement.tally.agreed;
        self.must_save = false;
        self.save_results(host);
    }

    /// Stores the results that it votes for. No acknowledgment of items waits for that.
    pub(super) fn save_results(&mut self, host: &mut Host) {
        let vote = self.agreement.tally.last_vote();
        if std::mem::replace(&mut self.saved_results, vote) != vote
            || self.agreement.has_new_vote()
            || self.early.has_news
        {
            let value = Votes(vote, self.early.store(host.writer.next_job())).encode();
            let job = host
                .writer
                .push(Change::Put(key::results(self.shard), value));
            self.agreement.note_saved(job);
        }
    }

    /// Removes all of a shard from the write-ahead log.
    pub(super) fn erase(host: &mut Host, shard: ShardId) {
        for key in [shard.0.into(), key::lineage(shard)] {
            host.writer.push(Change::Put(key, Bytes::new()));
        }
        Self::erase_items(host, shard);
    }

    /// Removes a shard's items, and the vote for their results.
    pub(super) fn erase_items(host: &mut Host, shard: ShardId) {
        host.writer
            .push(Change::Put(key::results(shard), Bytes::new()));
        host.writer.push(Change::Append(Items {
            shard,
            first_index: 1,
            items: Vec::new(),
        }));
    }

    /// Recovers a replica from its saved `value`, its `votes` for results, its items, and the machine's flushed index.
    /// Gives `None` if the value or the items make no sense.
    #[expect(
        clippy::indexing_slicing,
        reason = "the log holds each item that it lists"
    )]
    pub(in crate::consensus) fn recover(
        host: &mut Host,
        wal: &Wal,
        shard: ShardId,
        (value, votes): (&[u8], Option<&Bytes>),
        (first_index, mut stubs): (u64, Vec<Stub>),
        flushed: u64,
    ) -> Result<Option<Self>, Failure> {
        let Some(mut saved) = Saved::decode(value) else {
            return Ok(None);
        };
        if !stubs.is_empty() && first_index != saved.base.index + 1 {
            return Ok(None);
        }
        let is_lacking = |at: &Position| {
            let place = at.index.checked_sub(saved.base.index + 1);
            place.is_some_and(|place| {
                stubs
                    .get(place as usize)
                    .is_none_or(|it| it.term != at.term)
            })
        };
        let mut incoming = saved.incoming.take().filter(is_lacking);
        let snapshot = incoming.take_if(|at| at.task_index == flushed);
        let was_installing = snapshot.is_some();
        if let Some(position) = snapshot {
            saved.base = position;
            stubs.clear();
        }
        let (base_index, last_index) = (saved.base.index, saved.base.index + stubs.len() as u64);
        let custody = if flushed < saved.base.task_index {
            Custody::Stateless
        } else if flushed > last_index {
            Custody::Checkpoint(flushed)
        } else {
            saved.commit = saved.commit.max(flushed);
            Custody::Whole
        };
        let Votes(vote, early) = votes.and_then(|it| Votes::decode(it)).unwrap_or_default();
        // Unlike an early vote, this one was for what was known to be committed.
        let voted_index = vote.map(|it| it.index).filter(|it| *it <= last_index);
        saved.commit = saved.commit.max(base_index).max(voted_index.unwrap_or(0));
        if saved.commit > last_index {
            return Ok(None);
        }
        let load = |first_index, max_bytes| {
            let load = Load {
                shard,
                first_index,
                max_bytes,
            };
            wal.load(load).map(|loaded| loaded.items)
        };
        let committed = (saved.commit - base_index) as usize;
        let mut tail = Vec::new();
        if committed < stubs.len() {
            tail = load(saved.commit + 1, usize::MAX)?;
            stubs.truncate(committed);
        }
        let mut memberships = Vec::new();
        for (stub, index) in stubs.iter().zip(base_index + 1..) {
            if stub.kind == kind::MEMBERS {
                let Some(members) = Members::decode(&load(index, 0)?[0].data) else {
                    return Ok(None);
                };
                memberships.push((index, members));
            }
        }
        if tail
            .iter()
            .any(|item| item.kind == kind::MEMBERS && Members::decode(&item.data).is_none())
        {
            return Ok(None);
        }
        let mut log = Log::new(saved.base.clone(), stubs, memberships);
        log.append(saved.commit + 1, &tail);
        let mut replica = Self::new(host, shard, &saved, log, flushed);
        replica.saved_results = vote;
        replica.early = Early::found(early);
        replica.agreement.tally.vote = vote.filter(|_| voted_index > Some(flushed));
        replica.custody = custody;
        replica.feed.incoming = incoming.map(|at| (replica.epoch(), at));
        if custody != Custody::Whole {
            tracing::error!(%shard, "the log and the state do not fit; keeping both until a leader has as much");
            replica.caught_up = false;
        }
        if flushed > last_index {
            replica.renew(host, true);
        } else if saved.is_contradicted {
            replica.on_contradicted(host);
        }
        if was_installing {
            Self::erase_items(host, shard);
            replica.save(host);
        }
        Ok(Some(replica))
    }

    /// Drops items up to `wanted_index`, or as far short of it as the machine's flush requires.
    pub(in crate::consensus) fn compact(&mut self, host: &mut Host, wanted_index: u64) {
        if !self.exports.is_empty() && !host.is_disk_full() {
            // Whoever is fetching the snapshot will need all that follows it.
            return;
        }
        if let Some(base) = self.compactable(wanted_index) {
            let index = base.index;
            self.set_lineage(host, self.lineage_to(host, index));
            self.raft.mut_store().compact(base);
            host.writer.push(Change::Compact(self.shard, index));
            self.save(host);
        }
    }

    /// The base that this would leave, if it is a new one.
    fn compactable(&self, wanted_index: u64) -> Option<Position> {
        let log = self.log();
        let limit = wanted_index
            .min(self.feed.given_index)
            .min(self.effective_index());
        let is_task = |index: &u64| log.stub(*index).is_some_and(|s| kind::is_task(s.kind));
        let unflushed = (self.feed.flushed_index.max(log.base().index) + 1..=limit).find(is_task);
        let index = unflushed.map_or(limit, |index| index - 1);
        (self.custody == Custody::Whole && index > log.base().index).then(|| log.position(index))?
    }
}
