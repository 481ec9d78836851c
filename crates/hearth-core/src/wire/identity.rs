//! How a server shows that it is one of the host's own.
//!
//! A certificate shows only who holds an address, and whoever keeps a revoked relay's certificate could
//! pass bytes on to a node and read them. So a server also signs the TLS session that it is in, with a key
//! that the host has vouched for. Behind a proxy it has no such session, and signs the proxy's URLs.

use serde::{Deserialize, Serialize};

use super::Hello;
use crate::format::run::{grant_claim, verify_device};
use crate::{
    Blob, Claim, Device, Did, Hash, Invalid, PublicKey, Signable, Signature, Signer, cbor,
};

/// The label under which both ends export 32 bytes from their TLS session, with no context.
pub const SESSION_LABEL: &[u8] = b"EXPORTER-hearth-server";
/// The length of a challenge whose server shows its identity. Those of earlier releases are shorter.
pub const CHALLENGE_BYTES: usize = 100;

/// The ways by which a client may have reached a server with no stranger between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approach {
    /// What was exported from the TLS session, or its [`early_session`], if the server ends one itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<Hash>,
    /// The URLs of the operator's proxies in front of the server, each with its port.
    pub urls: Vec<String>,
}

/// A server's signature over its [`Approach`] and its challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// What is signed.
    pub approach: Approach,
    /// A relay's key, and the host's grant of it. A node signs with the key in its greeting's warrant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<(PublicKey, Signature)>,
    /// The signature.
    pub sig: Signature,
}

/// The host's own word on which relays are revoked. A client could not take one relay's word against another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedRelays {
    /// Their keys.
    pub keys: Vec<PublicKey>,
}

impl Signable for RevokedRelays {
    const LABEL: &'static [u8] = b"hearth.relays.1\0";
}

impl Identity {
    /// A node's.
    pub fn of_node(signer: &impl Signer, approach: Approach, challenge: &Blob) -> Self {
        Self {
            sig: signer.sign_for_host(&message(&approach, challenge)).0,
            relay: None,
            approach,
        }
    }

    /// A relay's.
    pub fn of_relay(relay: &Device, approach: Approach, challenge: &Blob) -> Self {
        Self {
            sig: relay.key.sign(&message(&approach, challenge)),
            relay: relay.grant.map(|grant| (relay.key.public(), grant)),
            approach,
        }
    }

    /// Checks that a server of the host signed this, and that the challenge names that server. A pass
    /// signs the challenge, so no pass that is made for a revoked relay is good anywhere.
    pub fn verify(&self, hello: &Hello) -> Result<(), Invalid> {
        let issuer = self.relay.map_or(hello.host, |(key, _)| key);
        if issuer_of(&hello.challenge) != Some(issuer) {
            return Err(Invalid::Mismatch("the key in the server's challenge"));
        }
        let (key, grant) = match (self.relay, hello.warrant) {
            (Some((key, grant)), _) => (key, grant_claim(&Did::of(&hello.host), key, Some(grant))?),
            (None, Some(warrant)) => warrant.verify(hello.host).map(|()| (warrant.key, None))?,
            (None, None) => (hello.host, None),
        };
        let (message, sig) = (message(&self.approach, &hello.challenge), self.sig);
        verify_device(grant, std::iter::once(Claim { key, message, sig }))
    }
}

/// What stands for a TLS session that can export nothing yet, given all that the client has sent.
///
/// Those bytes hold the client's key share. A server signs them only into a greeting that is encrypted
/// under that share, so whoever copies them into a handshake of their own cannot read the signature.
pub fn early_session(client_hello: &[u8]) -> Hash {
    Hash::of(&[b"hearth.early.1\0", client_hello])
}

/// Who gave a challenge out: a relay's key, or the host's for any node. It follows the time.
pub fn issuer_of(challenge: &[u8]) -> Option<PublicKey> {
    Some(PublicKey(*challenge.get(8..)?.first_chunk()?))
}

fn message(approach: &Approach, challenge: &[u8]) -> Hash {
    Hash::of(&[b"hearth.server.1\0", &cbor::encode(approach), challenge])
}
