//! Sending an edit again after the host has lost data, and what a node makes of that.
//!
//! A client shows its [`Grounds`] beside a run. The node that checks them wraps the run with what they
//! came to, and that is what replicas decide and keep. [`Run::open`] refuses the wrapping,
//! so no client can submit one.

use serde::{Deserialize, Serialize};

use crate::{
    Attestation, Blob, Claim, Device, EditId, Hash, Invalid, OpenRun, Precedent, PublicKey, Run,
    Signature, Signed, Verdict, cbor,
};

/// The first byte of a wrapped run, which is an array of two. A run is a map.
const WRAPPED: u8 = 0x82;
/// The first byte of a run that is [marked](mark_revoked), which is an array of one.
const MARKED: u8 = 0x81;

/// Why the one edit of a run is not to be decided as usual.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Grounds {
    /// It had a verdict in an earlier epoch. These are its first attestation and its latest.
    Attested(Vec<Signed<Attestation>>),
    /// The key that signed it says that it need not wait for its `after`.
    Unchained(Signature),
}

/// Which attestations count.
#[derive(Clone, Copy, Debug)]
pub struct Trust {
    /// The host's key.
    pub host: PublicKey,
    /// The present epoch.
    pub epoch: u32,
    /// Signing keys with a lower serial have been replaced.
    pub least_serial: u32,
}

impl Grounds {
    /// The most attestations that go with an edit.
    pub const ATTESTATIONS: usize = 2;
    /// The most bytes in one of them.
    const ATTESTATION_BYTES: usize = 8 << 10;

    /// Frees an edit that `device` signed from its `after`.
    pub fn unchain(device: &Device, id: EditId) -> Self {
        Self::Unchained(Self::unchaining(device, id))
    }

    /// The signature in those grounds, with which whoever holds it can free the edit.
    pub fn unchaining(device: &Device, id: EditId) -> Signature {
        device.key.sign(&unchain_message(id))
    }

    /// What must hold for `sig` to be that, for an edit that `key` signed.
    pub fn unchaining_claim(key: PublicKey, id: EditId, sig: Signature) -> Claim {
        let message = unchain_message(id);
        Claim { key, message, sig }
    }

    /// About how much memory they take.
    pub fn size_bytes(&self) -> usize {
        let each = |it: &Signed<_>| size_of::<Signed<Attestation>>() + it.bytes.len();
        match self {
            Self::Attested(all) => all.iter().map(each).sum(),
            Self::Unchained(_) => size_of::<Self>(),
        }
    }

    /// What is to be proposed for the run that `encoded` holds and `open` is. `None` means that an
    /// attestation is not of an earlier epoch, so this node may have yet to hear of the present one.
    pub fn apply(
        &self,
        encoded: &Blob,
        open: &OpenRun,
        trust: Trust,
    ) -> Result<Option<Blob>, Invalid> {
        let [(id, _)] = open.edits[..] else {
            return Err(Invalid::Shape("grounds go with a run of one edit"));
        };
        let all = match self {
            Self::Attested(all) => all,
            &Self::Unchained(sig) => {
                return match Self::unchaining_claim(open.run.key, id, sig).holds() {
                    true => Ok(Some(wrap(encoded, None))),
                    false => Err(Invalid::Mismatch("the signature that unchains an edit")),
                };
            }
        };
        Invalid::within("an edit's attestations", all.len(), Self::ATTESTATIONS)?;
        let mut genuine = Vec::new();
        for signed in all {
            let size_bytes = signed.bytes.len();
            Invalid::within(
                "an attestation's bytes",
                size_bytes,
                Self::ATTESTATION_BYTES,
            )?;
            if signed.serial() >= trust.least_serial {
                genuine.push(signed.verify(trust.host)?);
            }
        }
        // Of any later epoch a restored host cannot know that it never was.
        if genuine.iter().any(|it| it.epoch == 0) {
            return Err(Invalid::Shape("an attestation's epoch is 1 or more"));
        }
        if genuine.iter().any(|it| it.epoch >= trust.epoch) {
            return Ok(None);
        }
        let precedent_in = |said: &[_]| Precedent::of(open.group, id, said);
        let precedent = precedent_in(&genuine);
        // Its author was told no, and must not find it saved because a key was replaced.
        let claimed = || Vec::from_iter(all.iter().flat_map(Signed::unverified));
        if precedent.is_none()
            && precedent_in(&claimed()).is_some_and(|it| matches!(it.verdict, Verdict::Rejected(_)))
        {
            return Err(Invalid::Mismatch("the key that attested a rejection"));
        }
        Ok(Some(precedent.map_or_else(
            || encoded.clone(),
            |precedent| wrap(encoded, Some(precedent)),
        )))
    }
}

impl Run {
    /// Opens a run that a node has proposed, which may be wrapped.
    pub fn open_admitted(bytes: &[u8]) -> Result<OpenRun, Invalid> {
        if bytes.first() == Some(&MARKED) {
            let (run,): (Blob,) = cbor::decode(bytes)?;
            let mut open = Self::open_wrapped(&run)?;
            open.is_revoked = true;
            return Ok(open);
        }
        Self::open_wrapped(bytes)
    }

    fn open_wrapped(bytes: &[u8]) -> Result<OpenRun, Invalid> {
        let Some((run, precedent)) = unwrap(bytes)? else {
            return Self::open(bytes);
        };
        let mut open = Self::open(&run)?;
        let [(_, edit)] = &mut open.edits[..] else {
            return Err(Invalid::Shape("a wrapped run holds one edit"));
        };
        edit.after = None;
        open.precedent = precedent;
        Ok(open)
    }
}

/// An encoded run, with the precedent of its edit. Without one, the edit is only unchained.
pub fn wrap(run: &Blob, precedent: Option<Precedent>) -> Blob {
    Blob::of(&(run, precedent))
}

/// An encoded run, wrapped or not, with a node's word that its key is revoked.
pub fn mark_revoked(run: &Blob) -> Blob {
    Blob::of(&(run,))
}

/// What [`wrap`] was given, if that made these bytes.
pub fn unwrap(bytes: &[u8]) -> Result<Option<(Blob, Option<Precedent>)>, Invalid> {
    let is_wrapped = bytes.first() == Some(&WRAPPED);
    is_wrapped.then(|| cbor::decode(bytes)).transpose()
}

fn unchain_message(id: EditId) -> Hash {
    Hash::of(&[b"hearth.unchain.1\0", &id.0])
}
