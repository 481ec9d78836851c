//! Turning the proposals of one [beat](super::beat) into commands: one for each shard's live runs,
//! from whichever gates, and one for each proposal of backlog.

use hearth_client::count;
use hearth_replica::machine::Command;

use super::driver::{Driver, Waiter};
use super::proposal::{Fate, Origin, Proposal, Replies};

/// Live proposals share a command until it has this many runs, or bytes.
const SHARED_RUNS: usize = 256;
const SHARED_BYTES: usize = 256 << 10;

/// Proposals that are to be one command.
struct Draft {
    /// The first, with the runs of all.
    whole: Proposal,
    size_bytes: usize,
    /// Where each came from, and how many of the runs are its.
    parts: Vec<(Origin, usize)>,
}

impl Draft {
    fn has_room_for(&self, next: &Proposal) -> bool {
        // Senders who have had many rejections get an allowance of their own.
        let may_share = |it: &Proposal| it.live && it.greedy_groups.is_none();
        (self.whole.shard, self.whole.epoch) == (next.shard, next.epoch)
            && may_share(&self.whole)
            && may_share(next)
            && self.whole.runs.len() + next.runs.len() <= SHARED_RUNS
            && self.size_bytes + size_bytes(next) <= SHARED_BYTES
    }
}

fn size_bytes(proposal: &Proposal) -> usize {
    proposal.runs.iter().map(|run| run.len()).sum()
}

impl Driver {
    /// Proposes all that waits, and says whether any of it was taken.
    pub(super) fn make_commands(&mut self) -> bool {
        let mut proposals = std::mem::take(&mut self.proposals);
        // A gate sends only live runs or only backlog, so none of its proposals passes another.
        proposals.sort_by_key(|(_, it)| (!it.live, it.shard));
        let (mut replies, mut draft, mut is_taken) = (Replies::default(), None::<Draft>, false);
        for (node, mut proposal) in proposals {
            let origin = Origin::of(node, &proposal);
            // This goes first, since a refusal puts its followers out of turn.
            if let Some(full) = draft.take_if(|it| !it.has_room_for(&proposal)) {
                is_taken |= self.propose(full);
            }
            if !self.succession.is_next(origin, proposal.follows) {
                replies.push(origin, Fate::OutOfTurn);
                continue;
            }
            if !self.node.screen(&mut proposal) {
                replies.push(origin, Fate::NotLeader);
                continue;
            }
            if !proposal.has_its_texts(self.consensus.catalog().epoch() as u32) {
                replies.push(origin, Fate::Late);
                continue;
            }
            self.succession.note_taken(origin);
            let (part, size_bytes) = ((origin, proposal.runs.len()), size_bytes(&proposal));
            match &mut draft {
                Some(draft) => {
                    draft.whole.runs.extend(proposal.runs);
                    draft.size_bytes += size_bytes;
                    draft.parts.push(part);
                }
                None => {
                    draft = Some(Draft {
                        whole: proposal,
                        size_bytes,
                        parts: vec![part],
                    });
                }
            }
        }
        replies.send(&self.node.peers);
        draft.is_some_and(|it| self.propose(it)) || is_taken
    }

    fn propose(&mut self, draft: Draft) -> bool {
        let (mut whole, parts) = (draft.whole, draft.parts);
        let shard = whole.shard;
        let grant = (self.strangers).grant(shard, draft.size_bytes, whole.greedy_groups);
        if let Some(dead_ends) = self.node.machine.dead_ends(shard) {
            let open = |group| self.node.machine.unagreed_group(shard, group).ok();
            for run in (whole.runs.iter_mut()).filter(|run| dead_ends.stop(run, open)) {
                *run = dead_ends.remainder(run, open);
            }
        }
        let catalog = self.consensus.catalog();
        // A catalog that is behind the runs' epoch cannot tell whether that spared the shard.
        let epochs = match catalog.epoch() as u32 {
            known if known < whole.epoch => (whole.epoch, whole.epoch),
            known => (known, catalog.whole_since(shard) as u32),
        };
        let command = Command::encode_in(
            epochs,
            self.consensus.stamp(shard),
            grant.rejections,
            whole.live,
            whole.runs.iter().map(|run| &run[..]),
        );
        count!("commands_made");
        let token = self.next_token();
        let is_taken = self.consensus.propose(shard, command, token);
        if !is_taken {
            (parts.iter()).for_each(|(origin, _)| self.succession.note_refused(*origin));
        }
        self.waiters.insert(token, Waiter::Proposals(parts, grant));
        is_taken
    }
}
