//! What a browser signs, so that its signature is good once. A challenge carries its own proof of
//! having been made here, and is remembered only when it has been answered.

use std::collections::HashMap;
use std::sync::Arc;

use aws_lc_rs::hmac;
use axum::Json;
use axum::extract::State;
use hearth_client::now_ms;
use hearth_core::{Hash, PublicKey};
use parking_lot::Mutex;
use serde::Serialize;

use crate::Error;
use crate::keys::Seed;
use crate::web::App;

const LASTS_MS: u64 = 5 * 60_000;

pub(in crate::web) struct Challenges {
    key: hmac::Key,
    /// Those that were answered, and when each ends.
    spent: Mutex<HashMap<Hash, u64>>,
}

impl Challenges {
    pub(in crate::web) fn new() -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &Seed::random().0);
        Self {
            key,
            spent: Mutex::default(),
        }
    }

    #[expect(clippy::expect_used, reason = "32 bytes")]
    fn tag(&self, text: &str) -> Hash {
        let tag = hmac::sign(&self.key, text.as_bytes());
        Hash(tag.as_ref().try_into().expect("32 bytes"))
    }

    /// `END.NONCE.TAG`.
    fn make(&self, now_ms: u64) -> String {
        let text = format!("{}.{}", now_ms + LASTS_MS, Hash(rand::random()));
        format!("{text}.{}", self.tag(&text))
    }

    /// Uses up a challenge, unless it is not ours, too old or used.
    pub(super) fn spend(&self, challenge: &str, now_ms: u64) -> Result<(), Error> {
        let spend = || {
            let (text, tag) = challenge.rsplit_once('.')?;
            let tag: Hash = tag.parse().ok()?;
            hmac::verify(&self.key, text.as_bytes(), &tag.0).ok()?;
            let end_ms = text.split_once('.')?.0.parse().ok()?;
            let mut spent = self.spent.lock();
            spent.retain(|_, end_ms| *end_ms > now_ms);
            (end_ms > now_ms && spent.insert(tag, end_ms).is_none()).then_some(())
        };
        spend().ok_or_else(|| Error::Unauthorized("That took too long. Try again.".into()))
    }

    /// The key that this server would sign with, for a newcomer who answers this challenge.
    pub(super) fn device(&self, challenge: &str) -> Seed {
        Seed(self.tag(&format!("device {challenge}")).0)
    }
}

#[derive(Serialize)]
pub(super) struct Challenge {
    challenge: String,
    device: [u8; size_of::<PublicKey>()],
    /// The domain that passkeys belong to.
    domain: String,
}

pub(super) async fn challenge(State(app): State<Arc<App>>) -> Json<Challenge> {
    let challenges = &app.site.challenges;
    let challenge = challenges.make(now_ms());
    Json(Challenge {
        device: challenges.device(&challenge).key().public().0,
        domain: app.site.domain.clone(),
        challenge,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_challenge_is_good_once_in_time_and_where_it_was_made() {
        let ours = Challenges::new();
        let challenge = ours.make(0);
        assert!(Challenges::new().spend(&challenge, 1).is_err());
        assert!(ours.spend(&format!("9{challenge}"), 1).is_err());
        assert!(ours.spend(&challenge, LASTS_MS).is_err());
        assert!(ours.spend(&challenge, 1).is_ok());
        assert!(ours.spend(&challenge, 2).is_err());
    }
}
