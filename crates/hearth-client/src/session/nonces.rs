//! The nonces by which the host's word on a head is known to be recent.
//!
//! Each is derived from a secret and a token, so no server can know it before it is sent. A view may wait for its turn
//! for longer than it would stay fresh. So newer nonces are sent meanwhile, and the view is fresh from whichever it names.

use std::collections::{BTreeSet, VecDeque};

use hearth_core::{Hash, limits};

/// How often the nonce of waiting views is renewed.
const RENEW_MS: u64 = limits::FRESH_MS / 4;

pub(crate) struct Nonces {
    /// It is not drawn from the client's seed, which its other draws give away.
    secret: [u8; 32],
    /// Those that a view may name, oldest first, each with its token and when it was sent.
    for_views: VecDeque<(Hash, u64, u64)>,
    /// The tokens of the calls for views that are of no use unless they come fresh.
    perishable: BTreeSet<u64>,
    /// When the last was sent for a view.
    renewed_ms: u64,
}

impl Nonces {
    pub(super) fn new() -> Self {
        Self {
            secret: rand::random(),
            for_views: VecDeque::new(),
            perishable: BTreeSet::new(),
            renewed_ms: 0,
        }
    }

    /// The nonce of the message with this token.
    pub(crate) fn of(&self, token: u64) -> Hash {
        Hash::of(&[&self.secret, &token.to_be_bytes()])
    }

    /// The same, for one that any waiting view may come to name.
    pub(crate) fn for_views(&mut self, token: u64, now_ms: u64) -> Hash {
        let is_old = |it: &mut (_, _, u64)| it.2 + limits::FRESH_MS <= now_ms;
        while self.for_views.pop_front_if(is_old).is_some() {}
        let nonce = self.of(token);
        self.for_views.push_back((nonce, token, now_ms));
        self.renewed_ms = now_ms;
        nonce
    }

    /// The token and the time of the message that brought a view's nonce, if that was lately.
    pub(crate) fn origin(&self, nonce: Hash) -> Option<(u64, u64)> {
        let found = self.for_views.iter().rfind(|it| it.0 == nonce);
        found.map(|&(_, token, sent_ms)| (token, sent_ms))
    }

    /// Has the nonce renewed for as long as this call is out.
    pub(crate) fn keep_fresh(&mut self, token: u64) {
        self.perishable.insert(token);
    }

    pub(super) fn end_call(&mut self, token: u64) {
        self.perishable.remove(&token);
    }

    /// No call is out any more.
    pub(super) fn restart(&mut self) {
        self.perishable.clear();
    }

    /// When the next renewal is due.
    pub(crate) fn due_ms(&self) -> Option<u64> {
        (!self.perishable.is_empty()).then_some(self.renewed_ms + RENEW_MS)
    }
}
