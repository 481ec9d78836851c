//! Finding out whether a silent server's machine is there at all.
//!
//! Trouble makes a client bear silence for many seconds, since a move would only add to a busy host's load. That
//! patience is lost on a machine that is gone. A busy machine still accepts a connection, and a dead one does not.
//! So the client *knocks*: it opens a connection to the server in use, and closes it without a word. That costs the
//! server no handshake. A server whose machine does not answer is suspect at once.

use super::Socket;
use super::attempt::prompt_ms;

/// The knocks on one connection's server.
#[derive(Default)]
pub(super) struct Knocks {
    last_ms: u64,
    /// The last one, until it or the server is answered, and when it counts as unanswered.
    open: Option<(Socket, u64)>,
}

impl Knocks {
    /// When to knock, for a ping that was sent at `ping_ms` and is overdue from `overdue_ms`. After each knock that
    /// is answered, the silence must last twice as long again.
    pub(super) fn due_ms(&self, ping_ms: u64, overdue_ms: u64) -> Option<u64> {
        let again_ms = self.last_ms + 2 * self.last_ms.saturating_sub(ping_ms);
        self.open.is_none().then_some(overdue_ms.max(again_ms))
    }

    pub(super) fn begin(&mut self, now_ms: u64, socket: Socket, round_trip_ms: u64) {
        (self.last_ms, self.open) = (now_ms, Some((socket, now_ms + prompt_ms(round_trip_ms))));
    }

    /// The machine has shown itself. Gives the time of the knock that waited for that.
    pub(super) fn end(&mut self) -> Option<u64> {
        self.open.take().map(|_| self.last_ms)
    }

    /// The socket that is still worth keeping open.
    pub(super) fn socket(&self, now_ms: u64) -> Option<Socket> {
        let (socket, ends_ms) = self.open?;
        (now_ms < ends_ms).then_some(socket)
    }

    /// From when the machine counts as gone, unless it shows itself first.
    pub(super) fn gone_ms(&self) -> Option<u64> {
        self.open.map(|(_, ends_ms)| ends_ms)
    }
}
