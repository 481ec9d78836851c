//! Deciding a command before it is committed, so that one write and one round trip give both its
//! commit and a majority for its results.
//!
//! Safety rests on four rules. `journal/beat.md` has the argument in full.
//!
//! 1. An early command is known only here. The [feed](super::feed) and the [tally](super::tally) learn of
//!    it, and of its mark, once it is committed and synced. So nothing is shown, stored or read of it sooner.
//! 2. If another item takes its place, the machine goes back to its last checkpoint and replays the log.
//! 3. An early vote is synced, with its item's term, before it is sent. It is forgotten only if that item
//!    is replaced. If the item is committed, it binds the replica as any vote does, also after a restart.
//! 4. Only the leader that made the item counts the vote, in the same term, once it has committed the
//!    item. Such an item is in every later leader's log, so the voter never replaces it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Custody, Replica};
use crate::NodeId;
use crate::consensus::host::Host;
use crate::consensus::log::kind;
use crate::consensus::packet::Body;
use crate::consensus::{Mark, Task};

/// The most commands that are decided early. The votes for all of them go with each write.
const MAX_EARLY: usize = 16;

#[derive(Default)]
pub(super) struct Early {
    /// The commands that the machine has been given past the feed's index, with no gap.
    given: VecDeque<Given>,
    /// The votes for items that are not known to be committed, oldest first. If `given` is empty,
    /// they are from a state that the machine no longer has.
    votes: VecDeque<Vote>,
    /// Whether those have changed since they were last queued for the disk.
    pub(super) has_news: bool,
    /// While the machine goes back, the last index that it had been told to show.
    pub(super) rewinds_from: Option<u64>,
}

struct Given {
    index: u64,
    term: u64,
    mark: Option<Mark>,
}

/// The results up to an item of this term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::consensus) struct EarlyVote {
    pub(in crate::consensus) term: u64,
    mark: Mark,
}

struct Vote {
    cast: EarlyVote,
    /// The job that stores it.
    job: Option<u64>,
    is_sent: bool,
}

/// The early votes that a leader has for items that it has yet to commit.
#[derive(Default)]
pub(super) struct Ballots(BTreeMap<NodeId, VecDeque<Mark>>);

impl Vote {
    fn is_synced(&self, host: &Host) -> bool {
        self.job.is_some_and(|job| host.writer.is_synced(job))
    }
}

impl Early {
    /// With the votes that were found on disk.
    pub(super) fn found(votes: Vec<EarlyVote>) -> Self {
        let vote = |cast| Vote {
            cast,
            job: Some(0),
            is_sent: true,
        };
        Self {
            votes: votes.into_iter().map(vote).collect(),
            ..Self::default()
        }
    }

    /// The votes, which `job` is about to store.
    pub(super) fn store(&mut self, job: u64) -> Vec<EarlyVote> {
        self.has_news = false;
        (self.votes.iter_mut()).for_each(|it| _ = it.job.get_or_insert(job));
        self.votes.iter().map(|it| it.cast).collect()
    }

    pub(super) fn awaits_sync(&self) -> bool {
        self.votes.back().is_some_and(|it| !it.is_sent)
    }

    /// The machine has another state now.
    pub(super) fn forget_given(&mut self) {
        self.given.clear();
        self.rewinds_from = None;
    }

    pub(super) fn forget_votes(&mut self) {
        self.has_news |= !self.votes.is_empty();
        self.votes.clear();
    }
}

impl Replica {
    /// The last results that it may have voted for, committed or not.
    pub(super) fn last_vote(&self) -> Option<Mark> {
        let early = self.early.votes.back().map(|it| it.cast.mark);
        early.or(self.agreement.tally.last_vote())
    }

    /// Whether the machine's state is one that results can come from.
    fn is_feeding(&self) -> bool {
        self.custody == Custody::Whole && self.fetch.is_none()
    }

    /// Gives the machine the present leader's commands that follow all that is committed.
    pub(super) fn give_early(&mut self, host: &mut Host, mut room_bytes: usize) {
        let (tally, early) = (&self.agreement.tally, &self.early);
        let is_steady = self.needs_agreement()
            && self.leader().is_some()
            && self.feed.flushed_index > 0
            && !(self.is_flawed || self.agreement.is_stuck || self.agreement.is_full())
            && !(tally.abstains() || tally.is_partial() || tally.is_void)
            && (early.votes.is_empty() || !early.given.is_empty());
        while is_steady && room_bytes > 0 && self.early.given.len() < MAX_EARLY {
            let index = self.feed.given_index + self.early.given.len() as u64 + 1;
            let term = self.raft.term;
            let stub = self.log().stub(index);
            let command = stub.filter(|it| (it.kind, it.term) == (kind::COMMAND, term));
            let Some(command) = command.and(self.log().content(index)).cloned() else {
                return;
            };
            room_bytes = room_bytes.saturating_sub(self.feed.note_given(host, index, &command));
            let mark = None;
            self.early.given.push_back(Given { index, term, mark });
            (host.output.tasks).push((self.shard, Task::ApplyEarly { index, command }));
        }
    }

    pub(super) fn on_reached(&mut self, mark: Mark) {
        let (tally, is_feeding) = (&self.agreement.tally, self.is_feeding());
        let may_vote = is_feeding && !(mark.is_partial || tally.abstains() || tally.is_void);
        let Some(given) = (self.early.given.iter_mut()).find(|it| it.index == mark.index) else {
            return self.agreement.tally.reach(mark);
        };
        given.mark = Some(mark);
        if may_vote {
            let term = given.term;
            self.early.has_news = true;
            self.early.votes.push_back(Vote {
                cast: EarlyVote { term, mark },
                job: None,
                is_sent: false,
            });
        }
    }

    /// Brings all that was done early in line with the log, and with what is committed of it.
    pub(super) fn settle_early(&mut self, host: &mut Host) {
        let (log, early) = (self.raft.store(), &mut self.early);
        let count = early.votes.len();
        (early.votes).retain(|it| log.term_at(it.cast.mark.index) == Some(it.cast.term));
        early.has_news |= early.votes.len() < count;
        let is_replaced = |it: &Given| log.term_at(it.index) != Some(it.term);
        let must_rewind = early.rewinds_from.is_some() || early.given.iter().any(is_replaced);
        if self.is_feeding() {
            match must_rewind {
                true => self.rewind(host),
                false => self.commit_early(host),
            }
        }
        // The machine has yet to come to these again, and must then have the same results.
        let (index, tally) = (self.raft.raft_log.applied, &mut self.agreement.tally);
        while let Some(vote) = (self.early.votes).pop_front_if(|it| it.cast.mark.index <= index) {
            let is_ahead = vote.cast.mark.index > tally.reached().max(self.feed.flushed_index);
            // One that is not synced was never sent.
            if is_ahead && vote.is_synced(host) {
                tally.vote = Some(vote.cast.mark);
            }
        }
        for (node, marks) in self.lead.iter_mut().flat_map(|it| &mut it.ballots.0) {
            while let Some(mark) = marks.pop_front_if(|it| it.index <= index) {
                tally.hear_vote(*node, mark);
            }
        }
    }

    /// Passes on the commands that are now committed, as if they had just been decided.
    fn commit_early(&mut self, host: &mut Host) {
        let (last, before) = (self.effective_index(), self.feed.given_index);
        while let Some(Given { index, mark, .. }) =
            self.early.given.pop_front_if(|it| it.index <= last)
        {
            self.feed.given_index = index;
            self.agreement.note_command(index);
            mark.inspect(|it| self.agreement.tally.reach(*it));
            let vote = (self.early.votes).pop_front_if(|it| it.cast.mark.index == index);
            if let Some((job, vote)) = vote.and_then(|it| Some((it.job?, it))) {
                // The disk keeps it as an early vote, which binds it just as well.
                self.saved_results = mark;
                let is_known = vote.is_sent && vote.cast.term == self.raft.term;
                (self.agreement).note_early_vote(
                    host,
                    (job, index),
                    is_known && self.lead.is_none(),
                );
            }
        }
        let index = self.feed.given_index;
        if index > before {
            host.output.tasks.push((self.shard, Task::Commit { index }));
        }
    }

    /// Has the machine drop a command that will never be committed, with all since its last checkpoint.
    /// The replica goes on voting for items meanwhile, and fetches a snapshot if its files fail it.
    fn rewind(&mut self, host: &mut Host) {
        tracing::info!(shard = %self.shard, "a new leader has replaced a decided command; replaying the log");
        self.early.rewinds_from = Some(self.agreement.told);
        self.stop_serving(host, Custody::Stateless);
        self.reopen(host, Task::Rewind);
    }

    /// Sends its leader the newest vote that is on disk, which stands for those before it.
    pub(super) fn send_early_vote(&mut self, host: &mut Host) {
        let (mut newest, leader) = (None, self.leader());
        for vote in (self.early.votes.iter_mut()).filter(|it| !it.is_sent && it.is_synced(host)) {
            (vote.is_sent, newest) = (true, Some(vote.cast));
        }
        if let Some(vote) = newest.filter(|it| it.term == self.raft.term)
            && let Some(leader) = leader.filter(|it| *it != host.node)
        {
            host.send(leader, self.shard, Body::EarlyVote(vote));
        }
    }

    pub(super) fn on_early_vote(&mut self, from: NodeId, EarlyVote { term, mark }: EarlyVote) {
        let is_own = term == self.raft.term && self.log().term_at(mark.index) == Some(term);
        if let Some(lead) = self.lead.as_mut().filter(|_| is_own) {
            let marks = lead.ballots.0.entry(from).or_default();
            if marks.len() < MAX_EARLY && marks.back().is_none_or(|it| it.index < mark.index) {
                marks.push_back(mark);
            }
        }
    }
}
