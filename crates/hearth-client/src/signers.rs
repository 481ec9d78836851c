//! Which of a host's signing keys a client believes.
//!
//! A key is replaced once the client has seen a warrant with a higher serial. A peer's word under
//! it is then ignored at once. A server's is taken for a little longer, because nodes and relays
//! still hold frames that they sealed just before.

use hearth_core::Invalid;

/// Twice as long as a server keeps a sealed frame.
const GRACE_MS: u64 = 60_000;

pub(crate) struct Signers {
    /// The highest serial that was seen.
    pub(crate) newest: u32,
    /// The lowest that a server may use until `grace_ends_ms`.
    lowest: u32,
    grace_ends_ms: u64,
}

impl Signers {
    pub(crate) fn new(newest: u32) -> Self {
        Self {
            newest,
            lowest: newest,
            grace_ends_ms: 0,
        }
    }

    /// Takes note of a serial whose warrant holds, and refuses it if its time is over.
    pub(crate) fn admit(&mut self, now_ms: u64, serial: u32) -> Result<(), Invalid> {
        if now_ms >= self.grace_ends_ms {
            self.lowest = self.newest;
        }
        if serial > self.newest {
            (self.newest, self.grace_ends_ms) = (serial, now_ms + GRACE_MS);
        }
        if serial < self.lowest {
            return Err(Invalid::Shape(
                "it is signed with a key that the host has replaced",
            ));
        }
        Ok(())
    }
}
