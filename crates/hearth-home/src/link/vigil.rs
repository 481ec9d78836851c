//! Whether this server has been listening to its host, so that it would have heard of a revocation that the host has lost.
//!
//! One that is off or asleep hears nothing, and the host can tell it nothing of that time after a loss.

/// A server that has not run for this long was asleep.
const SLEEP_MS: u64 = 25_000;

#[derive(Default)]
pub(crate) struct Vigil {
    /// When this server last ran, if it has heard the host and has not slept since.
    awake_at_ms: Option<u64>,
    /// The last connection that it has heard the host on.
    connection: Option<u64>,
}

impl Vigil {
    /// The host has shown its epoch. What a connection brings after a sleep may be from before that, so each counts once.
    pub(crate) fn hear(&mut self, connection: u64, now_ms: u64) {
        if self.connection.replace(connection) != Some(connection) {
            self.awake_at_ms = Some(now_ms);
        }
    }

    /// Notes that this server is running, and says whether it has been since it heard the host.
    pub(crate) fn look(&mut self, now_ms: u64) -> bool {
        let is_awake = (self.awake_at_ms).is_some_and(|it| now_ms.saturating_sub(it) < SLEEP_MS);
        self.awake_at_ms = is_awake.then_some(now_ms);
        is_awake
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleep_ends_it_until_the_host_is_heard_on_a_new_connection() {
        let mut vigil = Vigil::default();
        assert!(!vigil.look(0));
        vigil.hear(1, 0);
        assert!(vigil.look(20_000) && vigil.look(40_000) && !vigil.look(70_000));
        vigil.hear(1, 70_000);
        assert!(!vigil.look(71_000));
        vigil.hear(2, 72_000);
        assert!(vigil.look(73_000));
    }
}
