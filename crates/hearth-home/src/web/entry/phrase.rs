//! Signing in by a recovery phrase. The browser turns it into the root key, and sends only a signature.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bip39::Language;
use hearth_client::now_ms;
use hearth_core::{Claim, Did, Hash, PublicKey, Signature};
use serde::Deserialize;

use crate::Error;
use crate::home::Home;
use crate::web::Site;
use crate::web::sessions::Begun;

/// A root key's signature over a challenge and this site's origin, which makes it useless at another.
#[derive(Deserialize)]
pub(super) struct Proof {
    pub(super) challenge: String,
    root: [u8; size_of::<PublicKey>()],
    signature: Vec<u8>,
}

impl Proof {
    /// Whose it is. The challenge has yet to be spent.
    pub(super) fn signer(&self, site: &Site) -> Result<Did, Error> {
        let text = format!(
            "hearth.sign-in.1\0{}\0{}",
            site.page_origin(),
            self.challenge
        );
        let (key, message) = (PublicKey(self.root), Hash::of(&[text.as_bytes()]));
        let sig = signature(&self.signature)?;
        match !key.is_weak() && (Claim { key, message, sig }).holds() {
            true => Ok(Did::of(&key)),
            false => Err(forged()),
        }
    }
}

pub(super) fn signature(bytes: &[u8]) -> Result<Signature, Error> {
    bytes.try_into().map(Signature).map_err(|_| forged())
}

pub(super) fn forged() -> Error {
    Error::Unauthorized("The signature does not hold. Reload the page, and try again.".into())
}

/// The words that phrases are made of, one to a line.
pub(super) async fn words() -> String {
    Language::English.word_list().join("\n")
}

pub(super) async fn sign_in(
    State(home): State<Arc<Home>>,
    Json(proof): Json<Proof>,
) -> Result<Json<Begun>, Error> {
    let did = proof.signer(&home.site)?;
    if home.members.read().get(did.as_str()).is_none() {
        return Err(Error::NotFound(
            "Nobody on this server has that phrase.".into(),
        ));
    }
    home.site.challenges.spend(&proof.challenge, now_ms())?;
    home.begin_session(did).await.map(Json)
}
