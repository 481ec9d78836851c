//! Comparing the results that a shard's replicas have reached.
//!
//! A [`Mark`] sums up every result so far. So replicas that have the same mark at one index had the
//! same at each before it, and any message may be lost.
//!
//! A mark is a vote, and no replica may cast two different ones. So it counts only once it is on disk,
//! and a replica that applies the same commands again abstains until it has come to the same mark.

use std::collections::{BTreeMap, VecDeque};

use crate::NodeId;
use crate::consensus::Mark;
use crate::consensus::members::Members;
use crate::consensus::packet::Results;

/// How many of its own marks a replica remembers, and of each peer's.
const MARKS: usize = 4096;
/// So many of the newest are looked at first.
const NEWEST: usize = 4;

/// What a replica's mark counts for, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    /// Nothing, as it has yet to reach what it voted for before it restarted.
    Abstains,
    Vote,
    /// A majority is known to have reached it.
    Agreed,
}

/// One replica's marks, and what it has heard of the others'.
#[derive(Default)]
pub(super) struct Tally {
    /// Up to this index a majority has this replica's results.
    pub(super) agreed: u64,
    /// What was agreed before a restart, until it is reached again.
    pub(super) promise: Option<Mark>,
    /// The same for the last mark that it had voted for, which a majority may have had without its knowing.
    pub(super) vote: Option<Mark>,
    /// Its own marks up to this index are on disk.
    pub(super) stored: u64,
    /// Whether it was outvoted, so that its votes have come to nothing.
    pub(super) is_void: bool,
    /// See [`Results::prevails`].
    pub(super) prevails: bool,
    own: VecDeque<Mark>,
    peers: BTreeMap<NodeId, Peer>,
}

#[derive(Default)]
struct Peer {
    /// Its marks past `agreed`.
    marks: BTreeMap<u64, (Mark, Weight)>,
    /// It remembers none before this index.
    oldest: u64,
    has_strayed: bool,
    prevails: bool,
}

impl Tally {
    pub(super) fn new(
        agreed: u64,
        flushed: u64,
        promise: Option<Mark>,
        vote: Option<Mark>,
    ) -> Self {
        Self {
            agreed,
            promise: promise.filter(|it| it.index > flushed),
            vote: vote.filter(|it| it.index > flushed),
            stored: flushed,
            ..Self::default()
        }
    }

    /// The index of its newest mark.
    pub(super) fn reached(&self) -> u64 {
        self.own.back().map_or(0, |mark| mark.index)
    }

    fn own_up_to(&self, index: u64) -> Option<Mark> {
        // Nearly always it is one of the newest, and a search of all would meet cold memory.
        if let Some(mark) = (self.own.iter().rev().take(NEWEST)).find(|it| it.index <= index) {
            return Some(*mark);
        }
        let count = self.own.partition_point(|mark| mark.index <= index);
        self.own.get(count.checked_sub(1)?).copied()
    }

    fn own_at(&self, index: u64) -> Option<Mark> {
        self.own_up_to(index).filter(|mark| mark.index == index)
    }

    /// What a replay after a restart must reach. One with a stopped group may rightly differ.
    pub(super) fn next_promise(&self) -> Option<Mark> {
        (self.promise).or(self.own_up_to(self.agreed).filter(|it| !it.is_partial))
    }

    /// The last mark that it may have voted for.
    pub(super) fn last_vote(&self) -> Option<Mark> {
        let last = self.vote.or(self.own.back().copied());
        last.filter(|it| !it.is_partial && !self.is_void)
    }

    /// The index up to which its marks would be on disk if [`Self::last_vote`] were.
    pub(super) fn storable(&self) -> u64 {
        self.vote.map_or(self.reached(), |_| 0)
    }

    pub(super) fn abstains(&self) -> bool {
        self.promise.or(self.vote).is_some()
    }

    /// The index of the newest mark that peers may hear of.
    pub(super) fn tellable(&self) -> u64 {
        match self.abstains() {
            true => self.reached(),
            false => self.reached().min(self.stored.max(self.agreed)),
        }
    }

    /// Whether a peer with this last vote has voted for nothing but this replica's results. No vote can be held
    /// against those of a copy that has stopped a group, as the peer would have done too.
    pub(super) fn bears_out(&self, vote: Option<Mark>) -> bool {
        self.is_partial()
            || vote.is_none_or(|it| it.index <= self.agreed || self.own_at(it.index) == vote)
    }

    pub(super) fn reach(&mut self, mark: Mark) {
        if self.vote == Some(mark) {
            self.stored = mark.index;
        }
        self.vote.take_if(|it| mark.is_partial || *it == mark);
        self.promise.take_if(|_| mark.is_partial);
        if self.own.len() == MARKS {
            self.own.pop_front();
        }
        self.own.push_back(mark);
    }

    /// What to tell a peer, with the mark at the index that it has `asked` about.
    pub(super) fn tell(&self, term: u64, asked: Option<u64>, asks: bool) -> Option<Results> {
        let marks = [
            self.own_up_to(self.agreed),
            asked.and_then(|index| self.own_at(index)),
            self.own_up_to(self.tellable()),
        ];
        let mut marks = Vec::from_iter(marks.into_iter().flatten());
        marks.retain(|it| it.index <= self.tellable());
        marks.dedup();
        Some(Results {
            term,
            marks,
            agreed: self.agreed,
            oldest: self.own.front()?.index,
            abstains: self.abstains(),
            has_strayed: self.has_strayed(),
            prevails: self.prevails,
            asks: asks.then(|| self.reached()),
        })
    }

    pub(super) fn hear(&mut self, from: NodeId, results: &Results) {
        let peer = self.peers.entry(from).or_default();
        // It has restarted or was mended, and may no longer have the results that it told of.
        if results.oldest < peer.oldest {
            peer.marks.clear();
        }
        (peer.oldest, peer.has_strayed) = (results.oldest, results.has_strayed);
        peer.prevails = results.prevails;
        for &mark in results.marks.iter().filter(|it| it.index > self.agreed) {
            let weight = match results.abstains {
                _ if mark.index <= results.agreed => Weight::Agreed,
                true => Weight::Abstains,
                false => Weight::Vote,
            };
            if peer.marks.len() == MARKS {
                peer.marks.pop_last();
            }
            peer.marks.insert(mark.index, (mark, weight));
        }
    }

    /// Takes a vote that was cast [early](super::early), for a command that is now committed.
    pub(super) fn hear_vote(&mut self, from: NodeId, mark: Mark) {
        let peer = self.peers.entry(from).or_default();
        (peer.has_strayed, peer.prevails) = (false, false);
        if mark.index > self.agreed && peer.marks.len() < MARKS {
            peer.marks.entry(mark.index).or_insert((mark, Weight::Vote));
        }
    }

    /// Drops all that was said of another epoch's log.
    pub(super) fn forget(&mut self) {
        (self.promise, self.vote) = (None, None);
        self.peers.clear();
    }

    /// Drops what `node` has said, since it may return with another state.
    pub(super) fn forget_peer(&mut self, node: NodeId) {
        self.peers.remove(&node);
    }

    /// Each mark of a peer's that this replica has one beside: its own, the peer's, and its weight.
    fn pairs<'a>(
        &'a self,
        peer: &'a Peer,
    ) -> impl DoubleEndedIterator<Item = (Mark, Mark, Weight)> + 'a {
        let marks = peer.marks.range(..=self.reached());
        marks.filter_map(|(index, &(theirs, weight))| Some((self.own_at(*index)?, theirs, weight)))
    }

    /// The last index at which `node` is known to have the same mark, of at least this weight.
    fn shared(&self, node: NodeId, least: Weight) -> u64 {
        let is_shared = |(own, theirs, weight): &(Mark, Mark, _)| own == theirs && *weight >= least;
        let last = (self.peers.get(&node)).and_then(|peer| self.pairs(peer).rfind(is_shared));
        last.map_or(0, |(own, ..)| own.index)
    }

    /// Moves `agreed` on as far as the marks allow. This replica is on the node `here`.
    pub(super) fn count(&mut self, here: NodeId, members: &Members) {
        if self.reached() <= self.agreed {
            return;
        }
        let own = self.promise.and_then(|it| self.own_at(it.index));
        let kept = own.filter(|_| own == self.promise).map(|it| it.index);
        let vouched = (self.peers.keys()).map(|node| self.shared(*node, Weight::Agreed));
        self.agreed = vouched.chain(kept).fold(self.agreed, u64::max);
        self.promise.take_if(|it| it.index <= self.agreed);
        self.vote.take_if(|it| it.index <= self.agreed);

        let vote = |node| match node == here {
            true if self.abstains() => 0,
            true => self.tellable(),
            false => self.shared(node, Weight::Vote),
        };
        let votes = members.all_voters().map(|id| vote(id.node()));
        let carried = votes.filter(|index| members.has_majority(|id| vote(id.node()) >= *index));
        self.agreed = carried.fold(self.agreed, u64::max);
        for peer in self.peers.values_mut() {
            (peer.marks.extract_if(..=self.agreed, |_, _| true)).for_each(drop);
        }
    }

    fn conflicts(&self) -> impl Iterator<Item = (Mark, Mark, Weight)> {
        let pairs = self.peers.values().flat_map(|peer| self.pairs(peer));
        pairs.filter(|(own, theirs, _)| own != theirs)
    }

    /// Whether its replay has missed what it had agreed to, or voted for.
    fn has_strayed(&self) -> bool {
        let is_missed =
            |it: &Mark| it.index <= self.reached() && self.own_at(it.index) != Some(*it);
        self.promise.iter().chain(&self.vote).any(is_missed)
    }

    /// Whether it has yet to come as far as it had before.
    pub(super) fn is_replaying(&self) -> bool {
        (self.promise.iter().chain(&self.vote)).any(|it| it.index > self.reached())
    }

    /// Whether a result that is not yet agreed is known to differ from another.
    pub(super) fn is_disputed(&self) -> bool {
        self.has_strayed() || self.conflicts().next().is_some()
    }

    pub(super) fn is_partial(&self) -> bool {
        self.own.back().is_some_and(|it| it.is_partial)
    }

    /// Whether a majority has gone on without a group that this copy has not stopped.
    pub(super) fn has_more(&self) -> bool {
        (self.conflicts()).any(|(own, theirs, weight)| {
            !own.is_partial && theirs.is_partial && weight == Weight::Agreed
        })
    }

    /// Whether a majority has other results, and not because just one side has stopped a group.
    pub(super) fn is_outvoted(&self) -> bool {
        (self.conflicts()).any(|(own, theirs, weight)| {
            own.is_partial == theirs.is_partial && weight == Weight::Agreed
        })
    }

    /// The peers that have gone on with a group that this copy has stopped.
    pub(super) fn fuller_peers(&self) -> impl Iterator<Item = NodeId> {
        let has_more = |peer: &Peer| {
            self.is_partial() && peer.prevails
                || (self.pairs(peer)).any(|(own, theirs, _)| own.is_partial && !theirs.is_partial)
        };
        let peers = self.peers.iter();
        peers.filter_map(move |(node, peer)| has_more(peer).then_some(*node))
    }

    /// Whether `node` has as many groups as this copy, but has stopped or taken up one at another place.
    pub(super) fn has_parted_from(&self, node: NodeId) -> bool {
        let last = (self.peers.get(&node)).and_then(|peer| self.pairs(peer).next_back());
        last.is_some_and(|(own, theirs, _)| {
            own.is_partial == theirs.is_partial && own.detours != theirs.detours
        })
    }

    /// Whether every voter now has other results than were once agreed, or than a majority voted for.
    pub(super) fn is_promise_lost(&self, here: NodeId, members: &Members) -> bool {
        let has_too = |index, node| node == here || self.shared(node, Weight::Abstains) >= index;
        let have_all = |it: Mark| members.all_voters().all(|id| has_too(it.index, id.node()));
        let is_steady =
            |node| node != here && self.peers.get(&node).is_none_or(|it| !it.has_strayed);
        let could_outvote = || members.has_majority(|id| is_steady(id.node()));
        self.has_strayed()
            && (self.promise.is_some_and(have_all)
                || self.vote.is_some_and(have_all) && !could_outvote())
    }

    /// Whether its newest mark may have to be checked by a later one, as a peer has forgotten it.
    pub(super) fn must_go_further(&self) -> bool {
        self.is_replaying() || self.peers.values().any(|it| it.oldest > self.reached())
    }

    /// Whether a peer knows of a majority for a later mark than its newest.
    pub(super) fn is_behind(&self) -> bool {
        let mut marks = (self.peers.values()).flat_map(|it| it.marks.range(self.reached() + 1..));
        marks.any(|(_, it)| it.1 == Weight::Agreed)
    }
}
