//! Up to when this node has all the orders and revocations that a shard's majority had.
//!
//! A node that hears the others late notices nothing, yet misses news. So it serves a request only on
//! the *word* of a majority of the shard's voters: their answers to questions that it asked at most a
//! [`LEASE_MS`] before the request came. What some node has not confirmed is
//! [acknowledged](crate::node::orders::spread) only that long after the others had it. By then each word from
//! before has run out, and any majority has a node that knows.
//!
//! A replica passes on what word it has, for nodes that reach only the leader, or do not know the voters.
//!
//! Across a split, that whole majority may lack something. So a node also needs the word of the *main side*: a
//! majority of the catalog's voters, or else of all nodes. A revocation is acknowledged only once each
//! such set has a node that knows. The catalog's voters may have been replaced on the other side, so one counts only if it
//! names the same voters as this node.
//!
//! That node may since have lost its disk, or gone back to an old one. So a node that may have forgotten has no word
//! of its own, for others or for itself, until the catalog has taken it back or enough others have told it.

use std::collections::BTreeSet;

use foldhash::HashMap;
use hearth_replica::{NodeId, ShardId};

/// For how long a word counts, from when it was asked for. On a line that is slower than this, a
/// request waits for the next answer.
pub(super) const LEASE_MS: u64 = 3_000;

/// Each time is on this node's clock, which counts sleep, and is when a word runs out.
#[derive(Default)]
pub(super) struct Words {
    peers: HashMap<NodeId, u64>,
    /// The same, of the answers that named the catalog's voters as this node knew them.
    keepers: HashMap<NodeId, u64>,
    /// The word of a majority, as another replica passed it on.
    passed_on: HashMap<ShardId, u64>,
    /// The voters of each shard that has a replica here.
    voters: HashMap<ShardId, Vec<NodeId>>,
    /// Whether the catalog counts on this node's disk.
    pub(super) is_trusted: bool,
    /// Whether it has been told all that it could have forgotten.
    pub(super) is_retold: bool,
}

/// For how much longer the sender has a word for each of its shards.
pub(super) type Remainders = Vec<(ShardId, u64)>;

impl Words {
    pub(super) fn take_voters(&mut self, shard: ShardId, voters: Vec<NodeId>) {
        match voters.is_empty() {
            true => self.voters.remove(&shard),
            false => self.voters.insert(shard, voters),
        };
    }

    pub(super) fn voters(&self) -> &HashMap<ShardId, Vec<NodeId>> {
        &self.voters
    }

    /// With no replica of `shard`, it takes the nodes that the shard is `placed` on for its voters.
    pub(super) fn voters_of<'a>(&'a self, shard: ShardId, placed: &'a [NodeId]) -> &'a [NodeId] {
        self.voters.get(&shard).map_or(placed, Vec::as_slice)
    }

    /// The other voters of the shards that `me` holds. Every node holds the catalog, which counts only for its voters.
    pub(super) fn fellows(&self, me: NodeId) -> BTreeSet<NodeId> {
        let shards = self.voters.iter();
        let own =
            shards.filter(|(shard, voters)| **shard != ShardId::CATALOG || voters.contains(&me));
        let voters = own.flat_map(|(_, voters)| voters).copied();
        voters.filter(|it| *it != me).collect()
    }

    /// Whether this node's own word counts.
    pub(super) fn remembers(&self) -> bool {
        self.is_trusted || self.is_retold
    }

    /// This node has all that `peer` had as it answered a question from `asked_ms`.
    pub(super) fn take(&mut self, peer: NodeId, asked_ms: u64, remainders: &Remainders) {
        let until_ms = self.peers.entry(peer).or_default();
        *until_ms = (asked_ms + LEASE_MS).max(*until_ms);
        self.take_passed_on(asked_ms, remainders);
    }

    /// That answer named the voters of the catalog as `theirs`, and this node's catalog places it on `placed`.
    pub(super) fn take_keepers(
        &mut self,
        peer: NodeId,
        asked_ms: u64,
        theirs: &[NodeId],
        placed: &[NodeId],
    ) {
        let own = self.voters_of(ShardId::CATALOG, placed);
        if own.len() == theirs.len() && own.iter().all(|it| theirs.contains(it)) {
            let until_ms = self.keepers.entry(peer).or_default();
            *until_ms = (asked_ms + LEASE_MS).max(*until_ms);
        }
    }

    /// As [`Self::take`], for a peer that has no word of its own.
    pub(super) fn take_passed_on(&mut self, asked_ms: u64, remainders: &Remainders) {
        for &(shard, left_ms) in remainders {
            let until_ms = self.passed_on.entry(shard).or_default();
            *until_ms = (asked_ms + left_ms.min(LEASE_MS)).max(*until_ms);
        }
    }

    /// Requests of `shard` that came before this time may be served by `me`.
    pub(super) fn until_ms(&self, me: NodeId, shard: ShardId, placed: &[NodeId]) -> u64 {
        let words = match shard {
            ShardId::CATALOG => &self.keepers,
            _ => &self.peers,
        };
        let own_ms = self.majority_ms(words, me, self.voters_of(shard, placed));
        own_ms.max(self.passed_on.get(&shard).copied().unwrap_or(0))
    }

    /// Until when `me` has the word of a majority of `voters` at first hand.
    pub(super) fn of_majority_ms(&self, me: NodeId, voters: &[NodeId]) -> u64 {
        self.majority_ms(&self.peers, me, voters)
    }

    fn majority_ms(&self, words: &HashMap<NodeId, u64>, me: NodeId, voters: &[NodeId]) -> u64 {
        let word = |node: &NodeId| match *node == me && self.remembers() {
            true => u64::MAX,
            false => words.get(node).copied().unwrap_or(0),
        };
        let words = voters.iter().map(word);
        let is_majority = |ms: &u64| 2 * words.clone().filter(|it| it >= ms).count() > voters.len();
        words.clone().filter(is_majority).max().unwrap_or(0)
    }

    /// They are rounded down, or a word would grow as it goes round.
    pub(super) fn remainders(&self, me: NodeId, now_ms: u64) -> Remainders {
        let remainder = |&shard: &ShardId| {
            let left_ms = self.until_ms(me, shard, &[]).checked_sub(now_ms + 1)?;
            Some((shard, left_ms.min(LEASE_MS)))
        };
        self.voters.keys().filter_map(remainder).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(0);

    fn replica() -> Words {
        let mut words = Words {
            is_trusted: true,
            ..Words::default()
        };
        words.take_voters(SHARD, (1..=5).map(NodeId).collect());
        words
    }

    #[test]
    fn only_a_majority_of_the_shards_own_voters_counts() {
        let (me, mut words) = (NodeId(1), replica());
        for (peer, asked_ms) in [(2, 900), (6, 900), (7, 900)] {
            words.take(NodeId(peer), asked_ms, &Vec::new());
        }
        assert_eq!(words.until_ms(me, SHARD, &[]), 0);
        words.take(NodeId(3), 500, &Vec::new());
        assert_eq!(words.until_ms(me, SHARD, &[]), 500 + LEASE_MS);
    }

    #[test]
    fn a_keeper_of_the_catalog_who_knows_of_other_voters_makes_no_majority_of_the_old_ones() {
        let (me, peer, mut words) = (NodeId(1), NodeId(2), replica());
        words.take_voters(ShardId::CATALOG, [1, 2, 3].map(NodeId).into());
        for (theirs, until_ms) in [([4, 2, 3], 0), ([3, 2, 1], 900 + LEASE_MS)] {
            words.take(peer, 900, &Vec::new());
            words.take_keepers(peer, 900, &theirs.map(NodeId), &[]);
            assert_eq!(words.until_ms(me, ShardId::CATALOG, &[]), until_ms);
        }
    }

    #[test]
    fn a_copy_of_the_catalog_makes_no_fellows() {
        let mut words = replica();
        words.take_voters(ShardId::CATALOG, [5, 6, 7].map(NodeId).into());
        assert_eq!(words.fellows(NodeId(1)), [2, 3, 4, 5].map(NodeId).into());
        assert_eq!(
            words.fellows(NodeId(5)),
            [1, 2, 3, 4, 6, 7].map(NodeId).into()
        );
    }

    #[test]
    fn a_node_with_no_replica_need_not_wait_for_a_word_to_be_passed_on() {
        let (placed, mut words) = ([1, 2, 3].map(NodeId), Words::default());
        words.take(NodeId(1), 900, &Vec::new());
        assert_eq!(words.until_ms(NodeId(4), SHARD, &placed), 0);
        words.take(NodeId(2), 500, &Vec::new());
        assert_eq!(words.until_ms(NodeId(4), SHARD, &placed), 500 + LEASE_MS);
    }

    #[test]
    fn two_nodes_that_hear_only_each_other_cannot_keep_a_word_alive() {
        let [mut first, mut second] = [replica(), replica()];
        (3..=4).for_each(|peer| first.take(NodeId(peer), 0, &Vec::new()));
        for now_ms in 0..2 * LEASE_MS {
            second.take(NodeId(1), now_ms, &first.remainders(NodeId(1), now_ms));
            first.take(NodeId(2), now_ms, &second.remainders(NodeId(2), now_ms));
        }
        assert_eq!(first.until_ms(NodeId(1), SHARD, &[]), LEASE_MS);
        assert_eq!(second.until_ms(NodeId(2), SHARD, &[]), LEASE_MS - 1);
    }
}
