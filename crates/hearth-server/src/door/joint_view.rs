//! One reply to `getView`, for several readers who all asked before its call left.
//!
//! It is safe for the reasons that a [`Joint`](super::Joint) is.

use std::time::Instant;

use hearth_core::Seq;
use hearth_core::wire::call::{GetView, Method, View};
use hearth_core::wire::{Problem, Reply};

use super::{Admitted, Cleared};

pub(crate) struct JointView {
    asked: Instant,
    epoch: u32,
    view: View,
}

impl JointView {
    /// The reply to a call that was `asked` then.
    pub(crate) fn new(asked: Instant, reply: Cleared<Reply>) -> Result<Self, Problem> {
        let view = GetView::output(reply.0)?;
        let epoch = view.header.unverified()?.epoch;
        Ok(Self { asked, epoch, view })
    }

    pub(crate) fn epoch(&self) -> u32 {
        self.epoch
    }

    /// The entry as of which it was given.
    pub(crate) fn seq(&self) -> Seq {
        self.view.seq
    }

    /// The reply to one of the readers, unless it reaches further than they may read.
    pub(crate) fn share(&self, reader: Admitted) -> Option<Cleared<Reply>> {
        reader.check(self.view.seq).ok()?;
        let age_ms = self.asked.elapsed().as_millis() as u64;
        Some(Cleared(Reply::GetView(self.view.clone().into())).aged(age_ms))
    }
}
