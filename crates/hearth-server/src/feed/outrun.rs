//! Leaving a supplier that another replica has outrun.
//!
//! A replica that is far behind still answers its pings and sends frames, and cannot confirm a head. But none can
//! if the whole host is late, and a move would then only make work. Another replica's number tells the two apart, even a stale one.

use std::sync::Arc;

use hearth_client::count;
use hearth_core::wire::call::{GetGroup, Method};
use hearth_core::wire::{Problem, ProblemCode};
use tokio::time::timeout;

use super::{Feed, REACH_WAIT};
use crate::door;
use crate::pass::Asker;
use crate::upstream::Upstream;

impl Feed {
    /// Ends once a probe has failed while someone watches, and the first of the `others` then has entries that do not come.
    pub(super) async fn until_outrun(&self, others: &[Arc<Upstream>]) -> Problem {
        loop {
            self.unconfirmed.notified().await;
            let Some(other) = others.first().filter(|_| self.awake() > 0) else {
                continue;
            };
            let call = GetGroup { group: self.group }.into_call();
            let reply = door::upstream::call(other, call, &Asker::Operator).await;
            if let Ok(found) = reply.and_then(|it| GetGroup::output(it.into_inner()))
                && timeout(REACH_WAIT, self.reach(found.seq)).await.is_err()
            {
                count!("feeds_outrun");
                return ProblemCode::Unavailable.because("another replica is further on");
            }
        }
    }
}
