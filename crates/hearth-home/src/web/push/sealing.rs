//! Encrypting a notice for one browser (RFC 8291), and showing its push service who sends it (RFC 8292).

use aws_lc_rs::agreement::{self, ECDH_P256, PrivateKey, UnparsedPublicKey};
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use aws_lc_rs::{aead, hkdf};
use data_encoding::BASE64URL_NOPAD as BASE64;
use hearth_core::Hash;
use serde_json::json;

use crate::api::Subscription;
use crate::members::Member;

/// A notice is one record, of less than this size.
const RECORD_BYTES: u32 = 4096;
/// How long a push service may accept one signature.
const SIGNATURE_SECONDS: u64 = 12 * 3600;

/// The key by which push services know one member's notices.
pub(in crate::web) struct Sender(EcdsaKeyPair);

impl Sender {
    /// It follows from the device key, whose signature on one message is always the same, and so needs no file.
    #[expect(clippy::expect_used, reason = "nearly every hash is a key")]
    pub(in crate::web) fn of(member: &Member) -> Self {
        let pair = (0_u8..).find_map(|attempt| {
            let subject = Hash::of(&[b"hearth.push.sender.1\0", &[attempt]]);
            let Hash(secret) = Hash::of(&[&member.device.key.sign(&subject).0]);
            let public = PrivateKey::from_private_key(&ECDH_P256, &secret)
                .ok()?
                .compute_public_key()
                .ok()?;
            EcdsaKeyPair::from_private_key_and_public_key(
                &ECDSA_P256_SHA256_FIXED_SIGNING,
                &secret,
                public.as_ref(),
            )
            .ok()
        });
        Self(pair.expect("nearly every hash is a key"))
    }

    pub(in crate::web) fn public_key(&self) -> String {
        BASE64.encode(self.0.public_key().as_ref())
    }

    /// The `Authorization` header for the service at the origin `audience`, from the site at `contact`.
    #[expect(clippy::expect_used, reason = "the key is valid")]
    pub(super) fn authorization(&self, audience: &str, contact: &str, now_ms: u64) -> String {
        let claims =
            json!({"aud": audience, "sub": contact, "exp": now_ms / 1000 + SIGNATURE_SECONDS});
        let parts = [json!({"typ": "JWT", "alg": "ES256"}), claims];
        let text = parts
            .map(|it| BASE64.encode(it.to_string().as_bytes()))
            .join(".");
        let signature = self
            .0
            .sign(&SystemRandom::new(), text.as_bytes())
            .expect("the key is valid");
        format!(
            "vapid t={text}.{}, k={}",
            BASE64.encode(signature.as_ref()),
            self.public_key()
        )
    }
}

/// A request's body, unless the subscription's keys are malformed.
pub(super) fn seal(to: &Subscription, text: &[u8]) -> Option<Vec<u8>> {
    seal_with(
        &PrivateKey::generate(&ECDH_P256).ok()?,
        rand::random(),
        to,
        text,
    )
}

fn seal_with(
    secret: &PrivateKey,
    salt: [u8; 16],
    to: &Subscription,
    text: &[u8],
) -> Option<Vec<u8>> {
    let theirs: [u8; 65] = BASE64.decode(to.p256dh.as_bytes()).ok()?.try_into().ok()?;
    let auth: [u8; 16] = BASE64.decode(to.auth.as_bytes()).ok()?.try_into().ok()?;
    let ours = secret.compute_public_key().ok()?;
    let mix = |shared: &[u8]| {
        Ok(derive(
            &auth,
            shared,
            &[b"WebPush: info\0", &theirs, ours.as_ref()],
        ))
    };
    let mixed =
        agreement::agree(secret, UnparsedPublicKey::new(&ECDH_P256, theirs), (), mix).ok()?;
    let key = derive(&salt, &mixed, &[b"Content-Encoding: aes128gcm\0"]);
    let nonce = derive(&salt, &mixed, &[b"Content-Encoding: nonce\0"]);
    let key = aead::LessSafeKey::new(aead::UnboundKey::new(&aead::AES_128_GCM, &key[..16]).ok()?);
    let nonce = aead::Nonce::try_assume_unique_for_key(&nonce[..aead::NONCE_LEN]).ok()?;
    // A 2 ends the last record.
    let mut record = [text, &[2]].concat();
    key.seal_in_place_append_tag(nonce, aead::Aad::empty(), &mut record)
        .ok()?;
    Some(
        [
            &salt[..],
            &RECORD_BYTES.to_be_bytes(),
            &[65],
            ours.as_ref(),
            &record,
        ]
        .concat(),
    )
}

#[expect(clippy::expect_used, reason = "it is one hash long")]
fn derive(salt: &[u8], secret: &[u8], info: &[&[u8]]) -> [u8; 32] {
    let (mut key, extracted) = (
        [0; 32],
        hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(secret),
    );
    let expanded = extracted.expand(info, hkdf::HKDF_SHA256);
    expanded
        .and_then(|it| it.fill(&mut key))
        .expect("it is one hash long");
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_example_of_rfc_8291_comes_out_the_same() {
        let bytes = |text: &str| BASE64.decode(text.as_bytes()).unwrap();
        let to = Subscription {
            endpoint: String::new(),
            p256dh: "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4".into(),
            auth: "BTBZMqHH6r4Tts7J_aSIgg".into(),
        };
        let secret = bytes("yfWPiYE-n46HLnH0KqZOF1fJJU3MYrct3AELtAQ-oRw");
        let secret = PrivateKey::from_private_key(&ECDH_P256, &secret).unwrap();
        let salt = bytes("DGv6ra1nlYgDCS1FRnbzlw").try_into().unwrap();
        let sealed = seal_with(
            &secret,
            salt,
            &to,
            b"When I grow up, I want to be a watermelon",
        );
        assert_eq!(
            BASE64.encode(&sealed.unwrap()),
            "DGv6ra1nlYgDCS1FRnbzlwAAEABBBP4z9KsN6nGRTbVYI_c7VJSPQTBtkgcy27mlmlMoZIIgDll6e3vCYLocInmYWAmS6TlzAC8wEqKK6PBru3jl7A_\
             yl95bQpu6cVPTpK4Mqgkf1CXztLVBSt2Ks3oZwbuwXPXLWyouBWLVWGNWQexSgSxsj_Qulcy4a-fN"
        );
    }
}
