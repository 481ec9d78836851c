//! Showing the host what a view rests on, in case it has lost those entries.

use hearth_core::Signed;
use hearth_core::wire::{ClientMessage, Judged};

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
                    view.unjudged.opened_with(seen, hello);
                }
                Vec::from_iter(view.seen.clone().map(ClientMessage::Seen))
            }
            Some(at_ms) if confirmed_ms < at_ms + SETTLING_MS || view.unjudged.is_empty() => return,
            // Once for each confirmation, and not for each frame.
            _ if std::mem::replace(&mut self.reviewed_ms, confirmed_ms) == confirmed_ms => return,
            _ => (view.unjudged).review(view.group, hello, view.seen.as_ref()),
        };
        due.into_iter().for_each(|it| session.send(it));
    }

    /// Takes the host's receipt for some proofs. One of an earlier epoch is from a cluster that could not judge them.
    pub(crate) fn judged(&mut self, session: &mut Session, signed: &Signed<Judged>) {
        let host = self.host(session);
        let checked = signed.verify(host).and_then(|receipt| {
            session.signed_by(host, signed.serial())?;
            Ok(receipt)
        });
        match checked {
            Err(invalid) => self.fault(session, invalid),
            Ok(it) if Some(it.epoch) >= self.view.epoch() => self.view.unjudged.judged(it.question),
            Ok(_) => {}
        }
    }
}
