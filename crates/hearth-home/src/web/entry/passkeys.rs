//! Signing in by a passkey (WebAuthn). The browser gives a new one's public key in a standard form, and no
//! attestation is asked for, so all that is left is to check an assertion.

use std::sync::Arc;

use aws_lc_rs::signature::{self, UnparsedPublicKey, VerificationAlgorithm};
use axum::Json;
use axum::extract::State;
use data_encoding::BASE64URL_NOPAD;
use hearth_core::{Hash, Invalid};
use serde::Deserialize;

use super::phrase::forged;
use crate::Error;
use crate::api::{AddPasskey, Done, RemovePasskey};
use crate::members::Member;
use crate::store::passkeys;
use crate::web::App;
use crate::web::sessions::{Begun, now_ms};

/// Bytes in a passkey's id and its key together, at most.
const PASSKEY_BYTES: usize = 2048;
/// A key names its own kind, so it fits only one of these.
const ALGORITHMS: [&dyn VerificationAlgorithm; 2] = [
    &signature::ECDSA_P256_SHA256_ASN1,
    &signature::RSA_PKCS1_2048_8192_SHA256,
];
/// The flags which say that the user was present, and was verified.
const UNLOCKED: u8 = 0b101;

#[derive(Deserialize)]
pub(super) struct Assertion {
    id: String,
    authenticator_data: Vec<u8>,
    client_data: Vec<u8>,
    signature: Vec<u8>,
}

#[derive(Deserialize)]
struct ClientData {
    r#type: String,
    challenge: String,
    origin: String,
}

impl Assertion {
    /// The challenge that it answers, if `key` signed it for this site.
    fn challenge(&self, key: &[u8], origin: &str, domain: &str) -> Option<String> {
        let client: ClientData = serde_json::from_slice(&self.client_data).ok()?;
        let flags = *self
            .authenticator_data
            .strip_prefix(&Hash::of(&[domain.as_bytes()]).0)?
            .first()?;
        let signed = [
            &self.authenticator_data[..],
            &Hash::of(&[&self.client_data]).0,
        ]
        .concat();
        let holds = |it| {
            UnparsedPublicKey::new(it, key)
                .verify(&signed, &self.signature)
                .is_ok()
        };
        let is_good = client.r#type == "webauthn.get"
            && client.origin == origin
            && flags & UNLOCKED == UNLOCKED
            && ALGORITHMS.into_iter().any(holds);
        let challenge = BASE64URL_NOPAD.decode(client.challenge.as_bytes()).ok()?;
        String::from_utf8(challenge).ok().filter(|_| is_good)
    }
}

pub(super) async fn sign_in(
    State(app): State<Arc<App>>,
    Json(assertion): Json<Assertion>,
) -> Result<Json<Begun>, Error> {
    let (id, site) = (assertion.id.clone(), &app.site);
    let _entering = site.entering.read().await;
    let found = app.db.read(move |db| passkeys::get(db, &id)).await?;
    let (did, key) = found.ok_or_else(|| {
        Error::NotFound("This passkey was removed. Use your recovery phrase.".into())
    })?;
    let challenge = assertion.challenge(&key, site.page_origin(), &site.domain);
    site.challenges
        .spend(&challenge.ok_or_else(forged)?, hearth_client::now_ms())?;
    app.begin_session(did).await.map(Json)
}

impl App {
    pub(crate) async fn add_passkey(
        &self,
        member: &Member,
        new: AddPasskey,
    ) -> Result<Done, Error> {
        let (did, AddPasskey { id, key }) = (member.did, new);
        Invalid::within(
            "a passkey's size in bytes",
            id.len() + key.len(),
            PASSKEY_BYTES,
        )?;
        self.db
            .write(move |db| passkeys::add(db, &did, &id, &key, now_ms()))
            .await?;
        Ok(Done {})
    }

    pub(crate) async fn remove_passkey(
        &self,
        member: &Member,
        old: RemovePasskey,
    ) -> Result<Done, Error> {
        let did = member.did;
        self.db
            .write_urgently(move |db| passkeys::remove(db, &did, Some(&old.id)))
            .await?;
        Ok(Done {})
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::encoding::AsDer;
    use aws_lc_rs::rand::SystemRandom;
    use aws_lc_rs::signature::{EcdsaKeyPair, KeyPair};

    use super::*;

    #[test]
    fn an_assertion_counts_only_if_its_key_signed_it_unlocked_for_this_site() {
        let new = || EcdsaKeyPair::generate(&signature::ECDSA_P256_SHA256_ASN1_SIGNING).unwrap();
        let (ours, other) = (new(), new());
        let check = |signer: &EcdsaKeyPair, kind, origin, domain: &str, flags| {
            let client = serde_json::json!({"type": kind, "challenge": "YWJj", "origin": origin});
            let client_data = client.to_string().into_bytes();
            let authenticator_data =
                [&Hash::of(&[domain.as_bytes()]).0[..], &[flags, 0, 0, 0, 0]].concat();
            let signed = [&authenticator_data[..], &Hash::of(&[&client_data]).0].concat();
            let signature = signer
                .sign(&SystemRandom::new(), &signed)
                .unwrap()
                .as_ref()
                .into();
            let assertion = Assertion {
                id: String::new(),
                authenticator_data,
                client_data,
                signature,
            };
            let key = ours.public_key().as_der().unwrap();
            assertion.challenge(key.as_ref(), "https://a.test", "a.test")
        };
        let (get, here) = ("webauthn.get", "https://a.test");
        assert_eq!(check(&ours, get, here, "a.test", 5).unwrap(), "abc");
        assert_eq!(check(&other, get, here, "a.test", 5), None);
        assert_eq!(check(&ours, "webauthn.create", here, "a.test", 5), None);
        assert_eq!(check(&ours, get, "https://b.a.test", "a.test", 5), None);
        assert_eq!(check(&ours, get, here, "b.test", 5), None);
        assert_eq!(check(&ours, get, here, "a.test", 1), None);
    }
}
