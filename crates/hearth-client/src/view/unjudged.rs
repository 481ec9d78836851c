//! Proofs from earlier connections, kept though the view has gone past them.
//!
//! A host that has lost entries may have written past their numbers, and then only a proof from before the loss shows
//! it. No server says that it has judged one. So each is kept until a node has had the time to, or else two relays have
//! had the time to pass it on, since one may lie. See `journal/kept-proofs.md`.

use hearth_core::log::seen::Seen;
use hearth_core::wire::Hello;
use hearth_core::{Hash, cbor};
use serde::{Deserialize, Serialize};

/// The most that one view keeps.
const MOST: usize = 4;
/// How long a server is given. The host must confirm the group after that, which a halted one does not.
const JUDGING_MS: u64 = 20_000;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Unjudged(Vec<Kept>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Kept {
    seen: Seen,
    /// The one relay that has had its time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    relay: Option<Hash>,
    /// When the present connection was shown it.
    #[serde(skip)]
    shown_ms: Option<u64>,
}

/// What tells the server that said `hello` from others, unless it has shown that it is a node.
fn relay_of(hello: &Hello) -> Option<Hash> {
    match &hello.identity {
        Some(identity) => Some(Hash::of(&[&identity.relay?.0.0])),
        None => Some(Hash::of(&[&cbor::encode(&hello.node)])),
    }
}

impl Unjudged {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds a proof. One that a relay has had gives way first. Otherwise the newest does, so that a server which keeps
    /// dropping the connection pushes out nothing from before its time.
    pub(crate) fn keep(&mut self, seen: &Seen) {
        if self.0.iter().any(|it| it.seen == *seen) {
            return;
        }
        if self.0.len() >= MOST {
            let had = self.0.iter().position(|it| it.relay.is_some());
            self.0.remove(had.unwrap_or(self.0.len() - 1));
        }
        self.0.push(Kept {
            seen: seen.clone(),
            relay: None,
            shown_ms: None,
        });
    }

    /// The connection has ended.
    pub(crate) fn restart(&mut self) {
        self.0.iter_mut().for_each(|it| it.shown_ms = None);
    }

    /// Adds a proof that a connection has begun with. A relay may only hold those that come before it knows the head.
    pub(crate) fn opened_with(&mut self, seen: &Seen, hello: &Hello, now_ms: u64) {
        self.keep(seen);
        let own = self.0.iter_mut().find(|it| it.seen == *seen);
        if let Some(own) = own.filter(|_| relay_of(hello).is_none()) {
            own.shown_ms = Some(now_ms);
        }
    }

    /// Lets go of those that are done with, and gives those that the server in use is to be shown now. That leaves
    /// out the `newest`, with which every connection begins.
    pub(crate) fn review(
        &mut self,
        hello: &Hello,
        newest: Option<&Seen>,
        (confirmed_ms, now_ms): (u64, u64),
    ) -> Vec<Seen> {
        let (relay, mut due) = (relay_of(hello), Vec::new());
        self.0.retain_mut(|it| {
            match it.shown_ms {
                Some(shown_ms) if shown_ms + JUDGING_MS <= confirmed_ms => {
                    it.shown_ms = None;
                    return relay.is_some() && std::mem::replace(&mut it.relay, relay).is_none();
                }
                None if (relay.is_none() || it.relay != relay) && newest != Some(&it.seen) => {
                    it.shown_ms = Some(now_ms);
                    due.push(it.seen.clone());
                }
                _ => {}
            }
            true
        });
        due
    }
}
