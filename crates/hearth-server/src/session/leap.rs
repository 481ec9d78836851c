//! Having clients connect again when the host's time leaps, since only a greeting tells it.

use std::sync::Arc;
use std::task::{Context, Poll};

use hearth_core::wire::{ClientMessage, ProblemCode, ServerMessage};

use crate::api::{Outgoing, Part};
use crate::node::Node;

/// No delay between nodes makes their clocks seem this wrong, so overload sends nobody away.
const LEAP_MS: u64 = 600_000;

/// It looks whenever the connection is served, and clients probe every few seconds.
pub(crate) struct LeapWatch {
    node: Arc<Node>,
    /// The clock's setting when the client was greeted, until it has been told of a leap.
    greeted_ms: Option<i64>,
}

impl LeapWatch {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        let greeted_ms = Some(node.clock.setting_ms());
        Self { node, greeted_ms }
    }
}

impl Part for LeapWatch {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        Some(message)
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        let has_leapt = |then: &mut i64| then.abs_diff(self.node.clock.setting_ms()) > LEAP_MS;
        if self.greeted_ms.take_if(has_leapt).is_none() {
            return Poll::Pending;
        }
        let problem = ProblemCode::Unavailable.because("the host's clock was set; connect again");
        Poll::Ready(ServerMessage::Error(problem).encode().into())
    }
}
