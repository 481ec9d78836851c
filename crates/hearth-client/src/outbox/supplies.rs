//! Answers to `#want` that wait for room on the uplink.

use hearth_core::wire::Supply;
use hearth_core::wire::call::Body;
use hearth_core::{PostUri, limits};

use super::Outbox;

/// What a body costs in a `#supply` beyond its bytes, at most. So does the message itself.
const WRAPPING_BYTES: usize = 256;

/// How long a `#supply` of these bodies is, at most.
pub(crate) fn supply_bytes(bodies: &[Body]) -> usize {
    let sizes = bodies.iter().map(|body| body.bytes.len() + WRAPPING_BYTES);
    sizes.sum::<usize>() + WRAPPING_BYTES
}

impl Outbox {
    /// Queues an answer, with as many of the bodies as fit in a message.
    pub(crate) fn supply(&mut self, token: u64, mut bodies: Vec<Body>) {
        let mut bytes = WRAPPING_BYTES;
        bodies.retain(|body| {
            bytes += body.bytes.len() + WRAPPING_BYTES;
            bytes <= limits::CLIENT_MESSAGE_BYTES
        });
        self.supplies.push_back(Supply { token, bodies });
    }

    pub(crate) fn poll_supply(&mut self) -> Option<Supply> {
        self.supplies.pop_front()
    }

    pub(super) fn withhold(&mut self, post: PostUri) {
        for supply in &mut self.supplies {
            supply.bodies.retain(|body| body.uri != post);
        }
    }
}
