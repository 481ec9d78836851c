//! The objections to one edit at one point in the log.

use std::fmt;

use hearth_core::{Reason, Rejection, Seq};

pub(in crate::check) struct Judgment {
    head: Seq,
    objections: Vec<Objection>,
}

#[derive(Debug)]
struct Objection {
    /// Absent if the edit must wait, which is no ground for a rejection.
    reason: Option<Reason>,
    /// The entry that a rejection must name. Without one it may name any earlier entry, or none.
    cause: Option<Seq>,
    /// False if it rests on when another rejection was decided, which the log does not show.
    certain: bool,
}

impl Judgment {
    pub(super) fn new(head: Seq) -> Self {
        Self {
            head,
            objections: Vec::new(),
        }
    }

    /// Whether the edit may be saved.
    pub(in crate::check) fn allows(&self) -> bool {
        !self.objections.iter().any(|objection| objection.certain)
    }

    /// Whether the edit may get this rejection.
    pub(in crate::check) fn bear_out(&self, rejection: Rejection) -> bool {
        self.objections.iter().any(|objection| {
            objection.reason == Some(rejection.reason)
                && match objection.cause {
                    Some(_) => objection.cause == rejection.cause,
                    None => rejection.cause.is_none_or(|cause| cause <= self.head),
                }
        })
    }

    pub(super) fn object(&mut self, reason: Reason) {
        self.push(reason, None, true);
    }

    pub(super) fn object_if(&mut self, condition: bool, reason: Reason) {
        if condition {
            self.object(reason);
        }
    }

    pub(super) fn object_naming(&mut self, reason: Reason, cause: Seq) {
        self.push(reason, Some(cause), true);
    }

    pub(super) fn too_early_if(&mut self, condition: bool) {
        if condition {
            self.push(None, None, true);
        }
    }

    /// Allows a rejection for this reason without demanding one.
    pub(super) fn tolerate(&mut self, reason: Reason) {
        self.push(reason, None, false);
    }

    fn push(&mut self, reason: impl Into<Option<Reason>>, cause: Option<Seq>, certain: bool) {
        self.objections.push(Objection {
            reason: reason.into(),
            cause,
            certain,
        });
    }
}

impl fmt::Debug for Judgment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.objections.fmt(f)
    }
}
