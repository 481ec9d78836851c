//! The bytes that pass a client's socket, which show life in the middle of a long message.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_client::silence::is_flow;
use tokio::time::Instant;

/// How often a client hears that its long message is arriving.
const SIGN_PERIOD: Duration = Duration::from_secs(1);

/// All that a socket has read and written.
#[derive(Default)]
pub(super) struct Traffic {
    read_bytes: AtomicU64,
    written_bytes: AtomicU64,
}

impl Traffic {
    pub(super) fn read(&self, bytes: usize) {
        self.read_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub(super) fn wrote(&self, bytes: usize) {
        self.written_bytes.fetch_add(bytes as u64, Relaxed);
    }

    fn totals(&self) -> (u64, u64) {
        (
            self.read_bytes.load(Relaxed),
            self.written_bytes.load(Relaxed),
        )
    }
}

/// What a connection has seen of its [`Traffic`]. Each pair is the bytes read and written so far.
#[derive(Default)]
pub(super) struct Transfers {
    /// When the spell began.
    spell: (u64, u64),
    /// Whether a write has had to wait in this spell. Other writes show nothing of the client.
    was_blocked: bool,
    /// What had been read when the socket was last found empty.
    drained_bytes: u64,
    /// When the client began to send without being sent anything.
    unanswered: Option<(Instant, (u64, u64))>,
}

impl Transfers {
    pub(super) fn blocked(&mut self) {
        self.was_blocked = true;
    }

    /// Ends a spell of this length, and says whether more than a drip came or went in it.
    pub(super) fn has_moved(&mut self, traffic: &Traffic, spell: Duration) -> bool {
        let (read, written) = traffic.totals();
        let before = std::mem::replace(&mut self.spell, (read, written));
        let taken = u64::from(std::mem::take(&mut self.was_blocked)) * (written - before.1);
        is_flow(read - before.0 + taken, spell)
    }

    /// The socket is empty. Says whether the client has been sending for so long, with no answer,
    /// that it is due a sign of life.
    pub(super) fn owes_a_sign(&mut self, traffic: &Traffic) -> bool {
        let (read, written) = traffic.totals();
        if std::mem::replace(&mut self.drained_bytes, read) == read {
            return false;
        }
        let unanswered = self.unanswered.filter(|(_, then)| then.1 == written);
        if unanswered.is_some_and(|(since, _)| since.elapsed() < SIGN_PERIOD) {
            return false;
        }
        self.unanswered = Some((Instant::now(), (read, written)));
        unanswered.is_some_and(|(since, then)| is_flow(read - then.0, since.elapsed()))
    }
}
