//! The keys of sign-in links, and the tokens that browsers store.
//!
//! While the server is stopped any program can take its port, and a page that it serves there can
//! read the address bar and the browser's storage. So these are in memory only: whatever such a
//! program finds is of a run that has ended. No stranger can serve a page at a proxy's origin, so
//! there a token is its session's secret, and outlasts a restart.

use std::collections::HashMap;

use hearth_core::{Did, Hash};
use parking_lot::Mutex;

use super::resuming::Secret;

/// The unused links that one member keeps: the newest.
const LINKS: usize = 100;

/// Each is found by its hash, so the time that takes tells nothing about it.
pub(super) struct Tokens {
    /// Makes this run's tokens differ from every other's. There is none if they are to last.
    salt: Option<[u8; 32]>,
    /// Whose each link is, and when it ends.
    links: Mutex<HashMap<Hash, (Did, u64)>>,
    /// Each token's session, and when it ends.
    sessions: Mutex<HashMap<Hash, (Secret, u64)>>,
}

impl Tokens {
    pub(super) fn new(are_lasting: bool) -> Self {
        Self {
            salt: (!are_lasting).then(rand::random),
            links: Mutex::default(),
            sessions: Mutex::default(),
        }
    }

    /// Makes a link's key.
    pub(super) fn link(&self, member: Did, now_ms: u64, until_ms: u64) -> String {
        let (key, mut links) = (Hash(rand::random()).to_string(), self.links.lock());
        links.retain(|_, (_, until_ms)| *until_ms > now_ms);
        let theirs = || links.iter().filter(|(_, (whose, _))| *whose == member);
        let oldest = theirs().min_by_key(|(_, (_, until_ms))| *until_ms);
        if let Some((&oldest, _)) = oldest.filter(|_| theirs().count() >= LINKS) {
            links.remove(&oldest);
        }
        links.insert(Hash::of(&[key.as_bytes()]), (member, until_ms));
        key
    }

    /// Uses up a link's key, and returns whose it was.
    pub(super) fn take_link(&self, key: &[u8], now_ms: u64) -> Option<Did> {
        let (member, until_ms) = self.links.lock().remove(&Hash::of(&[key]))?;
        (until_ms > now_ms).then_some(member)
    }

    pub(super) fn end_links(&self, member: &Did) {
        self.links.lock().retain(|_, (whose, _)| whose != member);
    }

    /// A session's one token in this run.
    pub(super) fn token(&self, secret: Secret, now_ms: u64, until_ms: u64) -> String {
        let Some(salt) = self.salt else {
            return secret.0.to_string();
        };
        let token = Hash::of(&[&salt, &secret.id().0]).to_string();
        let mut sessions = self.sessions.lock();
        sessions.retain(|_, (_, until_ms)| *until_ms > now_ms);
        sessions.insert(Hash::of(&[token.as_bytes()]), (secret, until_ms));
        token
    }

    /// The session that a token was made for, which may have ended since.
    pub(super) fn session(&self, token: &[u8]) -> Option<Secret> {
        if self.salt.is_none() {
            return str::from_utf8(token).ok()?.parse().ok().map(Secret);
        }
        Some(self.sessions.lock().get(&Hash::of(&[token]))?.0)
    }
}
