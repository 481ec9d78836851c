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
//!
//! A run on an empty folder is a *guest* until it votes or acknowledges. It is listened to, but not
//! remembered, so the node's real disk is still good if it comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A node remembers this many of its newest runs.
const MAX_RUNS: usize = 64;
/// For each peer it also keeps this many from the last that the peer echoed, however old they are.
const RUNS_FOR_PEER: usize = 4;
/// The most ranges of runs that are waived.
const MAX_WAIVED: usize = 8;

/// A point in a node's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Point {
    pub(super) run: u64,
    pub(super) nonce: u64,
    /// The number of the run's last synced job that changed a replica.
    pub(super) job: u64,
}

impl Point {
    fn is_in_run_of(self, other: Self) -> bool {
        (self.run, self.nonce) == (other.run, other.nonce)
    }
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
    /// Whether the sender holds no vote and no item.
    is_guest: bool,
}

impl Testimony {
    /// The nonce of the sender's run.
    pub(super) fn nonce(&self) -> u64 {
        self.mine.nonce
    }

    /// Whether the sender remembers the receiver taking part in its cluster.
    pub(super) fn remembers(&self) -> bool {
        self.yours.is_some()
    }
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
    /// The runs that are not held against this disk, since it has given up every identity that they
    /// used. Earlier formats end before this field.
    waived: Vec<Range<u64>>,
    /// The newest of this node's runs that each peer has shown to remember.
    echoed: BTreeMap<NodeId, u64>,
    #[serde(skip)]
    guests: BTreeMap<NodeId, Point>,
    /// Whether the present run has held a vote or an item.
    #[serde(skip)]
    pub(super) has_acted: bool,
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
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub(super) fn start_run(&mut self, nonce: u64) {
        let run = self
            .runs
            .last()
            .map_or(1, |last| last.run.saturating_add(1));
        self.runs.push(Point { run, nonce, job: 0 });
        if self.waived.is_empty() {
            self.waived.push(0..self.runs[0].run);
        }
        let mut kept: BTreeSet<u64> = (self.runs.iter().rev().take(MAX_RUNS))
            .map(|end| end.run)
            .collect();
        for peer in self.peers.keys() {
            let echoed = self.echoed.get(peer).copied().unwrap_or(0);
            let since = self
                .runs
                .iter()
                .map(|end| end.run)
                .filter(|it| *it >= echoed);
            kept.extend(since.take(RUNS_FOR_PEER));
        }
        self.runs.retain(|end| kept.contains(&end.run));
    }

    #[expect(clippy::expect_used, reason = "a run was started")]
    fn present(&self) -> Point {
        *self.runs.last().expect("a run was started")
    }

    /// The first point of a run that follows both `point` and the present one.
    fn start_after(&self, point: Point, nonce: u64) -> Point {
        let run = point.run.max(self.present().run).saturating_add(1);
        Point { run, nonce, job: 0 }
    }

    /// Begins a new history, since this one lacks `point`. Every identity must be given up as lost.
    pub(super) fn start_over(&mut self, point: Point, nonce: u64) {
        let start = self.start_after(point, nonce);
        self.runs = vec![start];
        self.waived.clear();
        self.waived.push(0..start.run);
    }

    /// Goes on from `end`, past the runs up to `last` that the node had on other folders. Every
    /// identity must be given up, since others have stood in for them.
    pub(super) fn skip(&mut self, end: Point, last: Point, nonce: u64) {
        let start = self.start_after(last, nonce);
        self.runs.push(start);
        self.waived.push(end.run.saturating_add(1)..start.run);
        (self.waived).drain(..self.waived.len().saturating_sub(MAX_WAIVED));
    }

    /// How far the present run gets with its last recorded job, unless it is a guest.
    pub(super) fn reach(&self) -> Option<Point> {
        self.has_acted.then(|| self.present())
    }

    /// Notes a job that is about to be written, together with this record.
    #[expect(clippy::expect_used, reason = "a run was started")]
    pub(super) fn record_job(&mut self, job: u64) {
        self.runs.last_mut().expect("a run was started").job = job;
    }

    /// Notes that the last recorded job is synced, if `is_synced` says so.
    pub(super) fn note_synced(&mut self, is_synced: impl Fn(u64) -> bool) {
        if let Some(present) = self.runs.last().filter(|present| is_synced(present.job)) {
            self.synced_job = present.job;
        }
    }

    /// The nonce of this node's present run.
    pub(super) fn nonce(&self) -> u64 {
        self.present().nonce
    }

    /// That of the run of `peer` that was last believed.
    pub(super) fn nonce_of(&self, peer: NodeId) -> Option<u64> {
        (self.guests.get(&peer).or(self.peers.get(&peer))).map(|it| it.nonce)
    }

    /// The peers that this node remembers.
    pub(super) fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    /// What to tell `peer`. A run that is not stored yet is a guest too.
    pub(super) fn testify(&self, peer: NodeId, is_stored: bool) -> Testimony {
        Testimony {
            mine: Point {
                job: self.synced_job,
                ..self.present()
            },
            yours: self.peers.get(&peer).copied(),
            checked: self.checked.get(&peer).copied(),
            is_guest: !(self.has_acted && is_stored),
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
            let echoed = self.echoed.entry(peer).or_default();
            // A peer that has shown a later run has itself gone back, to one that was dropped here.
            let is_outdated = point.run < *echoed && self.runs.iter().all(|it| it.run != point.run);
            self.has_news |= point.run > *echoed;
            *echoed = point.run.max(*echoed);
            if !is_outdated && self.has_forgotten(point) {
                self.start_over(point, nonce());
                return Finding::IAmOld;
            }
        }
        match self.peers.get_mut(&peer) {
            Some(known) if known.is_in_run_of(said.mine) => {
                self.has_news |= said.mine.job > known.job;
                known.job = known.job.max(said.mine.job);
                Finding::Known
            }
            Some(known) if said.checked != Some(*known) => Finding::Unchecked,
            _ => {
                let guest = self.guests.remove(&peer);
                match said.is_guest {
                    true => self.guests.insert(peer, said.mine),
                    false => self.peers.insert(peer, said.mine),
                };
                self.has_news |= !said.is_guest;
                match guest.is_some_and(|guest| guest.is_in_run_of(said.mine)) {
                    true => Finding::Known,
                    false => Finding::Restarted,
                }
            }
        }
    }

    /// Whether this disk holds all that the node had synced at `point`.
    pub(super) fn covers(&self, point: Point) -> bool {
        let reaches = |end: &Point| end.is_in_run_of(point) && end.job >= point.job;
        self.runs.iter().any(reaches)
    }

    /// Whether `point` is in an earlier run, of which this disk keeps no record.
    pub(super) fn has_outlived(&self, point: Point) -> bool {
        let is_waived = self.waived.iter().any(|runs| runs.contains(&point.run));
        point.run < self.present().run
            && !is_waived
            && self.runs.iter().all(|it| it.run != point.run)
    }

    /// A run that was dropped for its age counts as forgotten, since nothing shows that it is not.
    pub(super) fn has_forgotten(&self, point: Point) -> bool {
        !self.covers(point) && !self.waived.iter().any(|runs| runs.contains(&point.run))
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
            witness.has_acted = true;
            witness
        });
        // The peer hears of a disk that is then wiped, and loses power before it stores that.
        let mut forgetful = theirs.clone();
        lost.start_run(4);
        forgetful.hear(me, lost.testify(peer, true), || 5);
        let late = forgetful.testify(me, true);
        theirs.start_run(6);

        assert_eq!(
            mine.hear(peer, theirs.testify(me, true), || 7),
            Finding::Restarted
        );
        assert_eq!(mine.hear(peer, late, || 8), Finding::Unchecked);
        forgetful.start_run(9);
        assert_eq!(
            mine.hear(peer, forgetful.testify(me, true), || 10),
            Finding::IAmOld
        );
    }
}
