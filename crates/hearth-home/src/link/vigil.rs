//! Whether this server has been listening to its host, so that it would have heard of a revocation that the host has lost.
//!
//! One that is off or asleep hears nothing. So after either it must have the host's list of revoked devices, before the loss.

/// A server that has not run for this long was asleep.
const SLEEP_MS: u64 = 25_000;

#[derive(Default)]
pub(crate) struct Vigil {
    /// Since when this server has run without a sleep, and when it last did.
    awake_ms: Option<(u64, u64)>,
    /// Whether it has had the host's list in that time.
    has_heard: bool,
}

impl Vigil {
    /// Notes that this server is running, and says whether it has been since it had the host's list.
    pub(crate) fn look(&mut self, now_ms: u64) -> bool {
        let awake = (self.awake_ms).filter(|it| now_ms.saturating_sub(it.1) < SLEEP_MS);
        self.has_heard &= awake.is_some();
        self.awake_ms = Some((awake.map_or(now_ms, |it| it.0), now_ms));
        self.has_heard
    }

    /// The list has come, which was asked for at `asked_ms`.
    pub(crate) fn hear(&mut self, asked_ms: u64, now_ms: u64) {
        self.look(now_ms);
        self.has_heard |= self.awake_ms.is_some_and(|it| it.0 <= asked_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleep_ends_it_until_a_list_has_come_that_was_asked_for_afterwards() {
        let mut vigil = Vigil::default();
        assert!(!vigil.look(0));
        vigil.hear(0, 10);
        assert!(vigil.look(20_000) && vigil.look(40_000) && !vigil.look(70_000));
        vigil.hear(40_000, 70_000);
        assert!(!vigil.look(71_000));
        vigil.hear(71_000, 72_000);
        assert!(vigil.look(73_000));
    }
}
