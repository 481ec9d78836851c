//! Showing the host what a view rests on, in case it has lost those entries.

use hearth_core::wire::ClientMessage;

use super::Follower;
use crate::session::Session;

/// How long a connection has lasted before it is shown older proofs. No write waits for those, and a crowd that
/// reconnects has more urgent things to say.
const SETTLING_MS: u64 = 10_000;

impl Follower {
    /// What comes next is from another server or a peer, and need not go on from the view's present proof.
    pub(super) fn keep_proof(&mut self) {
        self.view.unjudged.restart();
        if let Some(seen) = &self.view.seen {
            self.view.unjudged.keep(seen);
        }
    }

    /// Sends the proofs that are due.
    pub(super) fn show(&mut self, session: &mut Session) {
        let (confirmed_ms, now_ms) = (self.confirmed_ms(), session.now_ms);
        let (view, Some(hello)) = (&mut self.view, &session.hello) else {
            return;
        };
        let due = match self.shown_ms {
            None => {
                self.shown_ms = Some(now_ms);
                let attested = session.attested.get(&view.group).map(|it| &it.1);
                for seen in view.seen.iter().chain(attested) {
                    view.unjudged.opened_with(seen, hello, now_ms);
                }
                Vec::from_iter(view.seen.clone())
            }
            Some(at_ms) if confirmed_ms < at_ms + SETTLING_MS || view.unjudged.is_empty() => return,
            // Once for each confirmation, and not for each frame.
            _ if std::mem::replace(&mut self.reviewed_ms, confirmed_ms) == confirmed_ms => return,
            _ => (view.unjudged).review(hello, view.seen.as_ref(), (confirmed_ms, now_ms)),
        };
        for seen in due {
            session.send(ClientMessage::Seen(seen));
        }
    }
}
