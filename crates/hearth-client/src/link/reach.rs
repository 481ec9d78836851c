//! For how long some server's machine has been in reach, whether or not the server got anything done.
//!
//! A starved server is as silent as a dead line, but its machine still accepts a connection. So a client that needs to
//! tell the two apart [knocks](super::knock) whenever it has had no sign for a while.

use super::{Link, Output, Socket};
use crate::count;

/// A machine counts as in reach for this long after a sign of it. So time asleep adds no more than that.
const SIGN_LASTS_MS: u64 = 12_000;
/// The time without a sign after which to knock. A server that answers its polls is never knocked on.
const KNOCK_MS: u64 = 8_000;
/// An attempt counts only once it has waited this long for its greeting. What fails sooner was never a server.
const GREETING_MS: u64 = 1_000;

/// A clock that runs only while a machine is in reach.
#[derive(Default)]
pub(super) struct Reach {
    total_ms: u64,
    /// The time up to which that is counted.
    counted_ms: u64,
    sign_ms: u64,
    knocked_ms: u64,
    pub(super) knock: Option<Socket>,
}

impl Link {
    /// The server that is in use or has accepted an attempt, and from when it counts.
    fn in_reach(&self) -> Option<(usize, u64)> {
        let greeting = |it: &super::Attempt| Some((it.server, it.reached_ms? + GREETING_MS));
        (self.server().map(|it| (it, 0))).or_else(|| self.attempts.iter().find_map(greeting))
    }

    /// Whether there is a server in use, or one that may yet say hello.
    pub(crate) fn has_a_server(&self) -> bool {
        self.in_reach().is_some()
    }

    /// All the time so far in which a machine was in reach.
    pub(crate) fn reach_ms(&self, now_ms: u64) -> u64 {
        let until_ms = now_ms.min(self.reach.sign_ms + SIGN_LASTS_MS);
        let span_ms = |(_, from_ms)| until_ms.saturating_sub(self.reach.counted_ms.max(from_ms));
        self.reach.total_ms + self.in_reach().map_or(0, span_ms)
    }

    /// Counts the time until now. It must come before any change to the connection or the attempts.
    pub(super) fn count_reach(&mut self, now_ms: u64) {
        (self.reach.total_ms, self.reach.counted_ms) = (self.reach_ms(now_ms), now_ms);
    }

    /// A machine has sent bytes, or accepted a connection.
    pub(super) fn note_sign(&mut self, now_ms: u64) {
        self.count_reach(now_ms);
        self.reach.sign_ms = now_ms;
        self.end_check();
    }

    /// When [`Link::check_reach`] next has something to do.
    pub(crate) fn check_due_ms(&self) -> u64 {
        self.reach.sign_ms.max(self.reach.knocked_ms) + KNOCK_MS
    }

    /// Knocks, if the last sign will soon be too old.
    pub(crate) fn check_reach(&mut self, now_ms: u64) {
        if let Some((server, _)) = self.in_reach().filter(|_| self.check_due_ms() <= now_ms) {
            count!("knocks");
            self.end_check();
            let socket = self.dial(now_ms, server).socket;
            (self.reach.knock, self.reach.knocked_ms) = (Some(socket), now_ms);
        }
    }

    pub(super) fn end_check(&mut self) {
        if let Some(socket) = self.reach.knock.take() {
            let is_its = |it: &Output| matches!(it, Output::Dial { socket: s, .. } if *s == socket);
            self.outputs.retain(|it| !is_its(it));
            self.outputs.push_back(Output::Close { socket });
        }
    }
}
