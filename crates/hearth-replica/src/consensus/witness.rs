//! Catching a disk that has gone back in time, by what peers remember of it.
//!
//! Each start of a node is a *run*, with a rising number and a random nonce. A node keeps, on its
//! disk, how many writes each of its runs synced. Every packet says how far the sender's run has
//! got, and how far the sender last saw the receiver get. A receiver whose own history lacks that
//! point has an old disk, and learns so before it reads the packet's messages.
//!
//! A node that came back from an old image would pass for a restart, and overwrite the evidence
//! against it. So a peer believes a new run only once that run has echoed the peer's memory, which
//! shows that it was checked. Until then the run's messages are ignored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The runs that a node remembers of its own.
const MAX_RUNS: usize = 64;

/// A point in a node's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Point {
    run: u64,
    nonce: u64,
    /// The number of the run's last synced job that changed a replica.
    job: u64,
}

/// The part of every packet that this module reads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Testimony {
    /// How far the sender has got.
    mine: Point,
    /// How far the sender remembers the receiver getting.
    yours: Option<Point>,
    /// The receiver's memory of the sender, as the sender last checked it.
    checked: Option<Point>,
}

/// What a testimony shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    /// This node has forgotten something. A new history was begun.
    IAmOld,
    /// The sender's run has not yet checked this node's memory of it.
    Unchecked,
    /// The sender has a new run, which is now believed.
    Restarted,
    /// The sender's run is the one remembered.
    Known,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Witness {
    /// The end of each of this node's runs. The last is the present one.
    runs: Vec<Point>,
    peers: BTreeMap<NodeId, Point>,
    #[serde(skip)]
    checked: BTreeMap<NodeId, Point>,
    /// The present run's last recorded job that is synced.
    #[serde(skip)]
    synced_job: u64,
    /// Whether `peers` has changed since it was last written.
    #[serde(skip)]
    pub(super) has_news: bool,
}

impl Witness {
    pub(super) fn start_run(&mut self, nonce: u64) {
        let run = self
            .runs
            .last()
            .map_or(1, |last| last.run.saturating_add(1));
        self.runs.push(Point { run, nonce, job: 0 });
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS));
    }

    /// Notes a job that is about to be written, together with this record.
    pub(super) fn record_job(&mut self, job: u64) {
        self.runs.last_mut().expect("a run was started").job = job;
    }

    /// Notes that the last recorded job is synced, if `is_synced` says so.
    pub(super) fn note_synced(&mut self, is_synced: impl Fn(u64) -> bool) {
        if let Some(present) = self.runs.last().filter(|present| is_synced(present.job)) {
            self.synced_job = present.job;
        }
    }

    /// The peers that this node has ever heard from.
    pub(super) fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    /// What to tell `peer`.
    pub(super) fn testify(&self, peer: NodeId) -> Testimony {
        let present = *self.runs.last().expect("a run was started");
        Testimony {
            mine: Point {
                job: self.synced_job,
                ..present
            },
            yours: self.peers.get(&peer).copied(),
            checked: self.checked.get(&peer).copied(),
        }
    }

    /// Weighs a peer's testimony. `nonce` gives a random number.
    pub(super) fn hear(
        &mut self,
        peer: NodeId,
        said: Testimony,
        nonce: impl FnOnce() -> u64,
    ) -> Finding {
        // A late packet from an earlier run may remember what the peer itself has since forgotten,
        // and this node has moved past. A peer that is really old takes a higher run when it hears.
        if self
            .peers
            .get(&peer)
            .is_some_and(|known| said.mine.run < known.run)
        {
            return Finding::Unchecked;
        }
        if let Some(point) = said.yours {
            self.checked.insert(peer, point);
            if self.has_forgotten(point) {
                let newest = self.runs.iter().fold(point.run, |run, p| run.max(p.run));
                let (run, nonce) = (newest.saturating_add(1), nonce());
                self.runs = vec![Point { run, nonce, job: 0 }];
                return Finding::IAmOld;
            }
        }
        match self.peers.get_mut(&peer) {
            Some(known) if (known.run, known.nonce) == (said.mine.run, said.mine.nonce) => {
                self.has_news |= said.mine.job > known.job;
                known.job = known.job.max(said.mine.job);
                Finding::Known
            }
            Some(known) if said.checked != Some(*known) => Finding::Unchecked,
            _ => {
                self.peers.insert(peer, said.mine);
                self.has_news = true;
                Finding::Restarted
            }
        }
    }

    /// Runs before the first in `runs` do not count: every identity from then was given up, or
    /// they are so long ago that a nearer witness will speak.
    fn has_forgotten(&self, point: Point) -> bool {
        let covers =
            |end: &Point| (end.run, end.nonce) == (point.run, point.nonce) && end.job >= point.job;
        point.run >= self.runs[0].run && !self.runs.iter().any(covers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_packet_from_a_peers_earlier_run_condemns_no_disk() {
        let (me, peer) = (NodeId(1), NodeId(2));
        let [mut lost, mut mine, mut theirs] = [1, 2, 3].map(|nonce| {
            let mut witness = Witness::default();
            witness.start_run(nonce);
            witness
        });
        // The peer hears of a disk that is then wiped, and loses power before it stores that.
        let mut forgetful = theirs.clone();
        lost.start_run(4);
        forgetful.hear(me, lost.testify(peer), || 5);
        let late = forgetful.testify(me);
        theirs.start_run(6);

        assert_eq!(
            mine.hear(peer, theirs.testify(me), || 7),
            Finding::Restarted
        );
        assert_eq!(mine.hear(peer, late, || 8), Finding::Unchecked);
        forgetful.start_run(9);
        assert_eq!(
            mine.hear(peer, forgetful.testify(me), || 10),
            Finding::IAmOld
        );
    }
}
