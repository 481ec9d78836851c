//! A member's signed answer to a server's challenge.

use serde::{Deserialize, Serialize};

use crate::format::run::{grant_claim, verify_device};
use crate::{Blob, Claim, Device, Did, Hash, Invalid, PublicKey, Signature};

/// Shows who is asking. It names the host and the challenge, so it is useless at any other host
/// and after the challenge ends. Over HTTP it is the bearer token: its encoding in URL-safe base64.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The member.
    pub author: Did,
    /// The device's key.
    pub key: PublicKey,
    /// The root key's signature over `key`. Absent if `key` is the root key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grant: Option<Signature>,
    /// The server's challenge, unchanged.
    pub challenge: Blob,
    /// The device's signature over the host's key, the member and the challenge.
    pub sig: Signature,
}

impl Pass {
    /// Answers the challenge of the server whose key is `host`.
    pub fn new(device: &Device, host: PublicKey, challenge: Blob) -> Self {
        let sig = device.key.sign(&message(host, &device.author, &challenge));
        Self {
            author: device.author,
            key: device.key.public(),
            grant: device.grant,
            challenge,
            sig,
        }
    }

    /// Checks the signatures. The server must also check that the challenge is its own and current.
    pub fn verify(&self, host: PublicKey) -> Result<(), Invalid> {
        let claim = Claim {
            key: self.key,
            message: message(host, &self.author, &self.challenge),
            sig: self.sig,
        };
        verify_device(
            grant_claim(&self.author, self.key, self.grant)?,
            std::iter::once(claim),
        )
    }
}

fn message(host: PublicKey, author: &Did, challenge: &[u8]) -> Hash {
    Hash::of(&[
        b"hearth.pass.1\0",
        &host.0,
        author.as_str().as_bytes(),
        b"\0",
        challenge,
    ])
}
