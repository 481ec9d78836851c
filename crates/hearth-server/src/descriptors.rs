//! How a process shares out its file descriptors. Clients get only what the others cannot need.

use rustix::process::{Resource, getrlimit};

/// What a process keeps for its files and links, if that is between an eighth and a half of all.
const OWN: u64 = 2048;

/// How many files the process may have open.
#[derive(Clone, Copy)]
pub(crate) struct Descriptors(u64);

impl Descriptors {
    pub(crate) fn of_process() -> Self {
        let limit = getrlimit(Resource::Nofile).current;
        Self(limit.unwrap_or(u64::MAX).min(1 << 20))
    }

    fn own(self) -> u64 {
        OWN.clamp(self.0 / 8, self.0 / 2)
    }

    pub(crate) fn for_clients(self) -> u64 {
        self.0 - self.own()
    }

    /// For the cache of texts, and that of attachments. They open further files for each use.
    pub(crate) fn for_caches(self) -> [u64; 2] {
        [self.own() / 6, self.own() / 12]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_leave_some_for_logs_and_links() {
        for all in [256, 1024, 4096, 16_384, 65_536, 1 << 20].map(Descriptors) {
            let [texts, parts] = all.for_caches();
            // The state's layers take up to a sixteenth.
            let shared_out = all.for_clients() + texts + parts + all.0 / 16;
            assert!(all.0 - shared_out >= all.own() / 4);
        }
    }
}
