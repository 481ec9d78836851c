//! Counting verdicts for the operator.

use hearth_core::Answer;
use hearth_replica::ShardId;
use hearth_replica::machine::Applied;

use crate::metrics::{REJECTED, SAVED};
use crate::node::Observer;

/// Counts what this node's replicas decide.
pub(crate) struct Tally;

impl Observer for Tally {
    fn applied(&self, _: ShardId, applied: &Applied) {
        let saved = applied.groups.iter().map(|(_, it)| it.entries().len());
        SAVED.inc_by(saved.sum::<usize>() as u64);
        let answers = applied.answers.iter().flatten();
        let rejected = answers.filter(|it| matches!(it, Answer::Rejected(_)));
        REJECTED.inc_by(rejected.count() as u64);
    }
}
