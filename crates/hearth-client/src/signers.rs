//! Which of a host's signing keys a client believes.
//!
//! A key is replaced once the client has seen a warrant with a higher serial. A peer's word under
//! it is then ignored at once. A server's is taken for a little longer, because nodes and relays
//! still hold frames that they sealed just before.

use hearth_core::Invalid;
use serde::{Deserialize, Serialize};

/// Twice as long as a server keeps a sealed frame.
pub const GRACE_MS: u64 = 60_000;

/// The oldest key that a server may still use, and until when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grace {
    /// That key's serial.
    pub lowest: u32,
    /// When its time is over.
    pub ends_ms: u64,
}

pub(crate) struct Signers {
    /// The highest serial that was seen.
    pub(crate) newest: u32,
    pub(crate) grace: Grace,
}

impl Signers {
    pub(crate) fn new(newest: u32, grace: Option<Grace>) -> Self {
        let (lowest, ends_ms) = (newest, 0);
        let grace = grace.unwrap_or(Grace { lowest, ends_ms });
        Self { newest, grace }
    }

    /// Takes note of a serial whose warrant holds, and refuses it if its time is over.
    pub(crate) fn admit(&mut self, now_ms: u64, serial: u32) -> Result<(), Invalid> {
        if now_ms >= self.grace.ends_ms {
            self.grace.lowest = self.newest;
        }
        if serial > self.newest {
            (self.newest, self.grace.ends_ms) = (serial, now_ms + GRACE_MS);
        }
        if serial < self.grace.lowest {
            return Err(Invalid::Shape(
                "it is signed with a key that the host has replaced",
            ));
        }
        Ok(())
    }
}
