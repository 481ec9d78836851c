//! Whether a leader's log goes on from this one, where the items themselves are gone.
//!
//! Raft finds two histories by the terms of their items. It compares none when a replica is sent a
//! snapshot, or is told that the shard has moved away, and both end its copy. So each replica
//! remembers where its compacted terms began, and one that is about to give up its log first asks
//! the leader for the term of its own last committed item. If the leader does not remember so far back,
//! the machine holds the snapshot's entries against its own.

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::packet::Body;
use crate::consensus::writer::key;

/// The first known index and the term of each of the last runs of compacted items.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::consensus) struct Lineage(Vec<(u64, u64)>);

impl Lineage {
    pub(in crate::consensus) fn size_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// How a leader's log stands to what is committed here, if it does not contradict that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kinship {
    Proven,
    /// The leader does not remember so far back.
    Unknown,
}

impl Replica {
    /// The runs that lead up to the log's base. Those that end in another term are left from a log
    /// that was replaced.
    fn compacted_terms(&self) -> &[(u64, u64)] {
        let base = self.log().base();
        match self.lineage.0.last() {
            Some((index, term)) if *index <= base.index && *term == base.term => &self.lineage.0,
            _ => &[],
        }
    }

    /// The lineage of a log whose base is at `index`, which is committed.
    pub(super) fn lineage_to(&self, host: &Host, index: u64) -> Lineage {
        let (log, mut runs) = (self.log(), self.compacted_terms().to_vec());
        for at in log.base().index..=index {
            let is_new = |term: &u64| runs.last().is_none_or(|(_, last)| last != term);
            runs.extend(log.term_at(at).filter(is_new).map(|term| (at, term)));
        }
        Lineage(runs.split_off(runs.len().saturating_sub(host.config.remembered_terms)))
    }

    pub(super) fn set_lineage(&mut self, host: &mut Host, lineage: Lineage) {
        if lineage != self.lineage {
            host.writer.put(key::lineage(self.shard), &lineage);
            self.lineage = lineage;
        }
    }

    /// Takes the lineage that was stored.
    pub(in crate::consensus) fn recall(&mut self, lineage: Lineage) {
        self.lineage = lineage;
    }

    /// How the log of `leader` stands to this one. Until it has answered, it is asked again.
    pub(super) fn kinship(&self, host: &mut Host, leader: NodeId, term: u64) -> Option<Kinship> {
        let index = self.raft.raft_log.committed;
        if index == 0 || self.log().term_at(index) == Some(term) {
            return Some(Kinship::Proven);
        }
        let known = self.kinship.filter(|(asked, _)| *asked == term);
        if known.is_none() {
            host.send(leader, self.shard, Body::AskTerm { term, index });
        }
        known.map(|(_, kinship)| kinship)
    }

    pub(super) fn on_ask_term(&self, host: &mut Host, from: NodeId, term: u64, index: u64) {
        if self.is_leading() && term == self.raft.term && index <= self.log().last() {
            let run = || {
                self.compacted_terms()
                    .iter()
                    .rfind(|(first, _)| *first <= index)
            };
            let found = self.log().term_at(index).or_else(|| Some(run()?.1));
            host.send(from, self.shard, Body::TermAt { term, index, found });
        }
    }

    pub(super) fn on_term_at(
        &mut self,
        host: &mut Host,
        term: u64,
        index: u64,
        found: Option<u64>,
    ) {
        if term < self.raft.term || index != self.raft.raft_log.committed || !self.takes_part(host)
        {
            return;
        }
        match found {
            None => self.kinship = Some((term, Kinship::Unknown)),
            Some(_) if found == self.log().term_at(index) => {
                self.kinship = Some((term, Kinship::Proven))
            }
            Some(_) => self.on_contradicted(host),
        }
    }
}
