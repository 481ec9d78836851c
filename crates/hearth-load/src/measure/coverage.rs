//! How many readers each rule was really checked on.

use std::fmt;

use serde::Serialize;

use super::Outcome;

/// Numbers of readers. The checker's own report has those for order, entries and views.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Coverage {
    /// In the workload.
    pub planned: u64,
    /// Those whose worker told what they saw.
    pub reported: u64,
    /// Those that had to end at their group's head.
    pub settled: u64,
    /// Those that were not allowed to jump.
    pub never_jump: u64,
    /// Those that gave samples of `visible_ms` and `hide_ms`.
    pub timed: u64,
    /// Those whose missing bodies were held to the five-second rule.
    pub bodies: u64,
    /// Those that kept no view, and compared their frames with verified copies.
    pub compared_bytes: u64,
}

impl Outcome<'_> {
    pub(crate) fn cover(&self, coverage: &mut Coverage) {
        coverage.planned += self.planned as u64;
        coverage.reported += self.readers.len() as u64;
        for (plan, trace) in self.judged_readers() {
            coverage.settled += u64::from(trace.final_seq.is_some() && !self.is_stopped);
            coverage.compared_bytes += u64::from(trace.frames_compared > 0);
            if plan.start < trace.ended {
                coverage.never_jump += u64::from(plan.has_plain_link());
                coverage.timed += u64::from(plan.is_timed());
                coverage.bodies += u64::from(plan.times_bodies());
            }
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{} of {} readers reported: {} were checked for settling, {} for jumps and {} for \
             late bodies, {} were timed, and {} compared their frames with verified copies",
            self.reported,
            self.planned,
            self.settled,
            self.never_jump,
            self.bodies,
            self.timed,
            self.compared_bytes
        )
    }
}
