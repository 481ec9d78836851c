//! Sending a run's bodies to the replicas, and again if they may have been lost.
//!
//! A run is proposed again after a link has broken, and may be decided after the replicas have stopped
//! waiting for it, or its shard has moved. Its sender is then told that it is saved, and sends it no
//! more. So its bodies stay with its ticket until it is answered.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hearth_core::Run;
use hearth_core::wire::Submission;
use hearth_replica::ShardId;

use super::Admission;
use crate::bodies::Shipment;

/// The links of a node that has woken come back one by one, within this time.
const RELINKING: Duration = Duration::from_secs(1);

/// When a run's bodies were sent.
#[derive(Clone, Copy)]
pub(super) struct Shipped {
    shard: ShardId,
    at: Instant,
    /// How many links had been opened before.
    openings: u64,
    /// The version of the shard's placement.
    placed: Option<u64>,
}

pub(super) struct Shipper<'a> {
    admission: &'a Admission,
    /// What goes once more, for the links that were not yet back.
    later: VecDeque<(Instant, Shipment)>,
}

impl<'a> Shipper<'a> {
    pub(super) fn new(admission: &'a Admission) -> Self {
        let later = VecDeque::new();
        Self { admission, later }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.later.is_empty()
    }

    /// What to note of bodies that are about to be sent.
    pub(super) fn stamp(&self, shard: ShardId, at: Instant) -> Shipped {
        let openings = self.admission.node.peers().openings();
        Shipped {
            shard,
            at,
            openings,
            placed: self.placed(shard),
        }
    }

    fn placed(&self, shard: ShardId) -> Option<u64> {
        let catalog = self.admission.node.catalog();
        catalog.placements().get(&shard).map(|it| it.version)
    }

    /// Sends again the bodies of those `saved` runs that the replicas may lack.
    pub(super) fn make_up(&mut self, saved: Vec<(Shipped, Submission)>, now: Instant) {
        let Admission { node, bodies, .. } = self.admission;
        let (mut relinked, mut late) = (Shipment::default(), Shipment::default());
        let openings = node.peers().openings();
        for (shipped, submission) in saved {
            let shipment = match shipped.openings == openings {
                false => &mut relinked,
                true if now - shipped.at > Shipment::KEPT => &mut late,
                true if shipped.placed != self.placed(shipped.shard) => &mut late,
                true => continue,
            };
            if let Ok(run) = Run::open(&submission.run) {
                shipment.add(shipped.shard, &run, &submission.bodies);
            }
        }
        if !relinked.is_empty() {
            self.later.push_back((now + RELINKING, relinked.clone()));
        }
        let due = std::iter::from_fn(|| self.later.pop_front_if(|(due, _)| *due <= now));
        for shipment in due.map(|it| it.1).chain([relinked, late]) {
            if !shipment.is_empty() {
                bodies.ship(shipment);
            }
        }
    }
}
