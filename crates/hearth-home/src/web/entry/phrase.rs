//! Signing in by a recovery phrase. The browser turns it into the root key, and sends only a signature.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bip39::Language;
use hearth_client::now_ms;
use hearth_core::format::run::grant_claim;
use hearth_core::{Claim, Device, Did, Hash, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use super::vouching::Wanted;
use crate::Error;
use crate::keys::Seed;
use crate::web::App;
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

    /// The challenge's device key as theirs, with its secret, if they have signed `grant` for it.
    pub(super) fn granted_device(
        &self,
        site: &Site,
        grant: &[u8],
    ) -> Result<(Device, Seed), Error> {
        let (author, seed) = (self.signer(site)?, site.challenges.device(&self.challenge));
        let (key, grant) = (seed.key(), Some(signature(grant)?));
        match grant_claim(&author, key.public(), grant)?.is_some_and(|it| it.holds()) {
            true => Ok((Device { author, key, grant }, seed)),
            false => Err(forged()),
        }
    }
}

/// What a phrase leads to.
#[derive(Serialize)]
pub(super) struct Outcome {
    /// There is none if its member has no account here.
    #[serde(flatten)]
    session: Option<Begun>,
    /// Whether this server cannot act for them, but they may [let it](super::moving_in).
    may_move_in: bool,
    /// What their groups want [signed](super::vouching) before this server may read them.
    vouch: Option<Wanted>,
}

impl App {
    /// Signs in a member who has proved their root key.
    pub(super) async fn enter_by_phrase(
        &self,
        did: Did,
        may_move_in: bool,
    ) -> Result<Outcome, Error> {
        Ok(Outcome {
            session: Some(self.begin_session(did).await?),
            may_move_in,
            // A key that they have revoked gets no word.
            vouch: self.wanted_word(did).await.filter(|_| !may_move_in),
        })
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
    State(app): State<Arc<App>>,
    Json(proof): Json<Proof>,
) -> Result<Json<Outcome>, Error> {
    let did = proof.signer(&app.site)?;
    let resident = app.members.roster.read().get(did.as_str()).cloned();
    let Some(member) = resident else {
        app.openings(did).await?;
        return Ok(Json(Outcome {
            session: None,
            may_move_in: true,
            vouch: None,
        }));
    };
    app.site.challenges.spend(&proof.challenge, now_ms())?;
    let has_moved_out = app.has_moved_out(&member).await?;
    app.enter_by_phrase(did, has_moved_out).await.map(Json)
}
