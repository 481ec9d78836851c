//! A client's settings.

use hearth_core::{PublicKey, limits};

/// How a [`Client`](crate::Client) behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// Drives nonces and jitter. No two clients that share a device key may share a seed.
    pub seed: u64,
    /// The key that every server must present. If absent, the first server's is kept.
    pub host: Option<PublicKey>,
    /// What [`Client::serial`](crate::Client::serial) last was. No older signing key is believed.
    pub serial: u32,
    /// What [`Client::grace`](crate::Client::grace) last was, by this run's clock.
    pub grace: Option<crate::Grace>,
    /// The server to try first, before the others in their order. If absent, an order is drawn.
    pub first_server: Option<usize>,
    /// The most edits under one signature.
    pub run_edits: usize,
    /// The most live edits that may be unanswered at once. The server sets the backlog's limit.
    pub live_edits: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            seed: rand::random(),
            host: None,
            serial: 0,
            grace: None,
            first_server: None,
            run_edits: limits::RUN_EDITS,
            live_edits: 2048,
        }
    }
}
