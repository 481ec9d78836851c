//! A witness that is always in reach: the trace that a node leaves beside its credentials.
//!
//! It names the node's cluster, and the last job of a run that had voted or acknowledged. A data
//! folder that lacks that job is old, and the node knows so before it says a word. A trace that is
//! missing, or went back in time with the folder, shows nothing, and peers are then the only witnesses.
//!
//! The trace also keeps where the node's last few folders were left off. One that returns with all
//! of that is not old, but was only away while another stood in for it.

use std::sync::Arc;

use hearth_store::disk::Disk;
use hearth_store::wal::{Trace, Wal};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::replica::Replica;
use super::witness::Point;
use super::writer::{decode, encode};
use super::{Consensus, Failure};
use crate::NodeId;

/// The most folders that are remembered beside the present one.
const MAX_LEFT_OFF: usize = 4;

#[derive(Serialize, Deserialize)]
struct Stored {
    node: NodeId,
    cluster: u64,
    /// Its job is the trace's progress.
    last: Point,
    left_off: Vec<Point>,
}

/// What the trace said at the start.
#[derive(Default)]
pub(super) struct Past {
    /// Whether the node has taken part in a cluster before.
    pub(super) had_cluster: bool,
    /// The end of each of its other folders, oldest first.
    left_off: Vec<Point>,
}

impl Consensus {
    /// Holds the data folder against the trace in `credentials`, and has `wal` keep that up to
    /// date. It must be called before the first poll.
    pub fn consult_trace(
        &mut self,
        wal: &mut Wal,
        credentials: Arc<dyn Disk>,
    ) -> Result<(), Failure> {
        let read = |trace: Trace| Some((decode::<Stored>(&trace.bytes)?, trace.progress));
        let found = wal.keep_trace(credentials).and_then(read);
        let Some((mut stored, job)) = found.filter(|(it, _)| it.node == self.host.node) else {
            return Ok(());
        };
        if self.record.cluster.is_some_and(|it| it != stored.cluster) {
            return match self.replicas.values().any(Replica::has_acted) {
                true => Err(Failure::OtherCluster),
                false => Ok(()),
            };
        }
        let (witness, last) = (&mut self.record.witness, Point { job, ..stored.last });
        let is_behind = witness.has_forgotten(last);
        let own_end = stored.left_off.iter().rposition(|end| witness.covers(*end));
        let own_end = own_end.map(|at| stored.left_off.remove(at));
        if !witness.covers(last) {
            stored.left_off.push(last);
        }
        if is_behind {
            let nonce = self.host.rng.random();
            match own_end {
                Some(end) => witness.skip(end, last, nonce),
                None => witness.start_over(last, nonce),
            }
            match own_end {
                _ if self.replicas.is_empty() => {}
                Some(_) => tracing::warn!(
                    "this node has run on another data folder meanwhile; catching up before voting"
                ),
                None => tracing::error!(
                    "the data folder is older than this node's last run; catching up before voting"
                ),
            }
            self.renew_all(own_end.is_none());
        }
        let excess = stored.left_off.len().saturating_sub(MAX_LEFT_OFF);
        self.past = Past {
            had_cluster: true,
            left_off: stored.left_off.split_off(excess),
        };
        Ok(())
    }

    /// What the trace is to say once the job that is about to start is synced.
    pub(super) fn trace(&self) -> Option<Trace> {
        let last = self.record.witness.reach()?;
        let stored = Stored {
            node: self.host.node,
            cluster: self.record.cluster?,
            last: Point { job: 0, ..last },
            left_off: self.past.left_off.clone(),
        };
        Some(Trace {
            bytes: encode(&stored),
            progress: last.job,
        })
    }
}
