//! Sending an edit again after the host has lost data, and what a node makes of that.
//!
//! A client shows its [`Grounds`] beside a run. The node that checks them wraps the run with what they
//! came to, and that is what replicas decide and keep. [`Run::open`] refuses the wrapping,
//! so no client can submit one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::run::{grant_claim, verify_device};
use super::trust::Trust;
use crate::{
    Action, Attestation, Blob, Claim, Conditions, Device, Edit, EditId, Hash, Invalid, OpenRun,
    Origin, Precedent, PublicKey, Run, Signature, Signed, Verdict, cbor,
};

/// The first byte of a wrapped run, which is an array of two. A run is a map.
const WRAPPED: u8 = 0x82;
/// The first byte of a run that is [marked](mark_revoked), which is an array of one.
const MARKED: u8 = 0x81;
/// The first byte of a run from which edits are [picked](pick), which is an array of three.
const PICKED: u8 = 0x83;
/// The first byte of a run that is [on conditions](on_conditions). Those follow, and then the run.
const CONDITIONAL: u8 = 0x01;
/// The byte before a run that came [without an epoch](mark_epochless).
const EPOCHLESS: u8 = 0x02;

/// Why a run is not to be decided as usual. It holds one edit, unless it is witnessed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Grounds {
    /// It had a verdict in an earlier epoch. These are its first attestation and its latest.
    Attested(Vec<Signed<Attestation>>),
    /// The key that signed it says that it need not wait for its `after`.
    Unchained(Signature),
    /// It holds a hand-over, a join by invite or only retractions, and comes from someone who saw them saved but cannot sign them apart.
    Witnessed {
        /// The places in the run of those that are to be decided now, in order.
        places: Vec<u8>,
        /// What shows that these were saved in an earlier epoch.
        attestations: Vec<Signed<Attestation>>,
    },
    /// The same as `Attested`, with the word of one of its author's devices that the attestations are
    /// true. That counts only if their key is no longer believed.
    Vouched {
        /// Its first attestation and its latest.
        attestations: Vec<Signed<Attestation>>,
        /// The device.
        by: Box<Voucher>,
    },
}

/// A device's signature over something that goes beside a run of its member's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// The device's key.
    pub key: PublicKey,
    /// The root key's signature over `key`. Absent if `key` is the root key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grant: Option<Signature>,
    /// The signature.
    pub sig: Signature,
}

impl Voucher {
    pub(super) fn new(device: &Device, message: Hash) -> Box<Self> {
        Box::new(Self {
            key: device.key.public(),
            grant: device.grant,
            sig: device.key.sign(&message),
        })
    }

    /// Checks that a device of the author of `run`, which is genuine, has signed `message`.
    pub(super) fn verify(&self, run: &Run, message: Hash) -> Result<(), Invalid> {
        let (grant, claim) = self.claims(run, message)?;
        verify_device(grant, [claim].into_iter())
    }

    /// What must hold for that: the grant of any other key than the run's, and the signature.
    pub(super) fn claims(
        &self,
        run: &Run,
        message: Hash,
    ) -> Result<(Option<Claim>, Claim), Invalid> {
        let Self { key, grant, sig } = *self;
        let grant = match key == run.key {
            true => None,
            false => grant_claim(&run.author, key, grant)?,
        };
        Ok((grant, Claim { key, message, sig }))
    }
}

impl Action {
    /// Whether its author, or a thief of theirs, gains if it stays lost, so that a witness may pick it from any run.
    pub fn is_witnessed_alone(&self) -> bool {
        matches!(
            self,
            Self::HandOver { .. }
                | Self::RevokeKey { .. }
                | Self::Join {
                    invitation: Some(_)
                }
        )
    }
}

impl Grounds {
    /// The most attestations that go with an edit.
    pub const ATTESTATIONS: usize = 2;
    /// The most that go with a witnessed run.
    pub const WITNESSED_ATTESTATIONS: usize = 16;
    /// The most bytes in one of them.
    const ATTESTATION_BYTES: usize = 8 << 10;

    /// Shows attestations beside the edit `id`, on the word of a `device` of its author's.
    pub fn vouched(device: &Device, id: EditId, attestations: Vec<Signed<Attestation>>) -> Self {
        let by = Voucher::new(device, vouch_message(id, &attestations));
        Self::Vouched { attestations, by }
    }

    /// The same grounds, without the word of a device that `is_revoked`.
    pub fn unless_revoked(self, is_revoked: impl FnOnce(PublicKey) -> bool) -> Self {
        match self {
            Self::Vouched { attestations, by } if is_revoked(by.key) => {
                Self::Attested(attestations)
            }
            other => other,
        }
    }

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
            Self::Attested(all)
            | Self::Vouched {
                attestations: all, ..
            } => all.iter().map(each).sum(),
            Self::Unchained(_) => size_of::<Self>(),
            Self::Witnessed {
                places,
                attestations,
            } => places.len() + attestations.iter().map(each).sum::<usize>(),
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
        match (self, &open.edits[..]) {
            (Self::Attested(all), [_]) => Self::attested(encoded, open, all, None, trust),
            (Self::Vouched { attestations, by }, [_]) => {
                Self::attested(encoded, open, attestations, Some(by), trust)
            }
            (&Self::Unchained(sig), &[(id, _)]) => {
                match Self::unchaining_claim(open.run.key, id, sig).holds() {
                    true => Ok(Some(wrap(encoded, None))),
                    false => Err(Invalid::Mismatch("the signature that unchains an edit")),
                }
            }
            (
                Self::Witnessed {
                    places,
                    attestations,
                },
                _,
            ) => Self::witnessed(encoded, open, places, attestations, trust),
            _ => Err(Invalid::Shape("grounds go with a run of one edit")),
        }
    }

    #[expect(clippy::indexing_slicing, reason = "no run is empty")]
    fn attested(
        encoded: &Blob,
        open: &OpenRun,
        all: &[Signed<Attestation>],
        voucher: Option<&Voucher>,
        trust: Trust,
    ) -> Result<Option<Blob>, Invalid> {
        Invalid::within("an edit's attestations", all.len(), Self::ATTESTATIONS)?;
        let Some(genuine) = Self::genuine(all, &trust)? else {
            return Ok(None);
        };
        let (own, edit) = &open.edits[0];
        let (id, may_be_vouched) = match edit.action {
            Action::Prove { edit } => (edit, true),
            ref action => (*own, action.is_ranked()),
        };
        if let Some(precedent) = Precedent::of(open.group, id, &genuine) {
            return Ok(Some(wrap(encoded, Some(precedent))));
        }
        let said = Vec::from_iter(all.iter().flat_map(Signed::unverified));
        let Some(mut claimed) = Precedent::of(open.group, id, &said) else {
            return Ok(Some(encoded.clone()));
        };
        // Its author was told no, and must not find it saved because a key was replaced.
        if matches!(claimed.verdict, Verdict::Rejected(_)) {
            return Err(Invalid::Mismatch("the key that attested a rejection"));
        }
        if matches!(edit.action, Action::Retract { .. }) {
            let doubtful = Self::of_retraction(open, claimed, all, &trust);
            return Ok(Some(
                doubtful.map_or_else(|| encoded.clone(), |it| wrap(encoded, Some(it))),
            ));
        }
        let Some(by) = voucher.filter(|_| may_be_vouched && is_possible(&claimed, trust.epoch))
        else {
            return Ok(Some(encoded.clone()));
        };
        all.iter().try_for_each(|it| it.check(trust.host))?;
        by.verify(&open.run, vouch_message(*own, all))?;
        claimed.voucher = Some(by.key);
        Ok(Some(wrap(encoded, Some(claimed))))
    }

    /// Retractions are not ranked, so the first one's precedent serves for all. Unless each is shown to
    /// have been saved, they are decided as new ones. Any other edit comes alone, and only with its proof.
    #[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
    fn witnessed(
        encoded: &Blob,
        open: &OpenRun,
        places: &[u8],
        all: &[Signed<Attestation>],
        trust: Trust,
    ) -> Result<Option<Blob>, Invalid> {
        let retracts = |(_, edit): &(_, Edit)| matches!(edit.action, Action::Retract { .. });
        let is_within = |last: &u8| usize::from(*last) < open.edits.len();
        let is_alone = matches!(places, &[only] if (open.edits.get(usize::from(only)))
            .is_some_and(|it| it.1.action.is_witnessed_alone()));
        if !(is_alone || open.edits.iter().all(retracts))
            || !places.is_sorted_by(|a, b| a < b)
            || !places.last().is_some_and(is_within)
        {
            return Err(Invalid::Shape(
                "a witness names one hand-over, revocation or join, or in order some edits of a run of retractions",
            ));
        }
        let most = places.len().min(Self::WITNESSED_ATTESTATIONS);
        Invalid::within("a witness's attestations", all.len(), most)?;
        let Some(genuine) = Self::genuine(all, &trust)? else {
            return Ok(None);
        };
        let first_if_all_saved = |said: &[Attestation]| {
            let saved = |place: &u8| {
                Precedent::of(open.group, open.edits[usize::from(*place)].0, said)
                    .filter(|it| matches!(it.verdict, Verdict::Saved(_)))
            };
            let precedents: Option<Vec<_>> = places.iter().map(saved).collect();
            precedents.map(|mut it| it.swap_remove(0))
        };
        let precedent = first_if_all_saved(&genuine);
        if is_alone && precedent.is_none() {
            return Err(Invalid::Mismatch("the proof of a witnessed edit"));
        }
        let doubtful = || {
            let said = Vec::from_iter(all.iter().flat_map(Signed::unverified));
            Self::of_retraction(open, first_if_all_saved(&said)?, all, &trust)
        };
        Ok(Some(pick(encoded, precedent.or_else(doubtful), places)))
    }

    /// What void attestations claim of a retraction, if a key of the host's did sign them. It is decided as a new edit,
    /// on the word of its own key, and its post is hidden if that is revoked.
    fn of_retraction(
        open: &OpenRun,
        claimed: Precedent,
        all: &[Signed<Attestation>],
        trust: &Trust,
    ) -> Option<Precedent> {
        let is_signed = all.iter().all(|it| it.check(trust.host).is_ok());
        (is_signed && is_possible(&claimed, trust.epoch)).then_some(Precedent {
            voucher: Some(open.run.key),
            ..claimed
        })
    }

    /// The attestations whose keys are believed, or `None` if one is not of an earlier epoch.
    fn genuine(
        all: &[Signed<Attestation>],
        trust: &Trust,
    ) -> Result<Option<Vec<Attestation>>, Invalid> {
        let mut genuine = Vec::new();
        for signed in all {
            let size_bytes = signed.bytes.len();
            Invalid::within(
                "an attestation's bytes",
                size_bytes,
                Self::ATTESTATION_BYTES,
            )?;
            if trust.believes(signed) {
                genuine.push(signed.verify(trust.host)?);
            }
        }
        // Of any later epoch a restored host cannot know that it never was.
        if genuine.iter().any(|it| it.epoch == 0) {
            return Err(Invalid::Shape("an attestation's epoch is 1 or more"));
        }
        Ok((genuine.iter().all(|it| it.epoch < trust.epoch)).then_some(genuine))
    }
}

impl Run {
    /// Opens a run that a node has proposed, which may be wrapped.
    pub fn open_admitted(bytes: &[u8]) -> Result<OpenRun, Invalid> {
        Self::open_admitted_shared(&Bytes::copy_from_slice(bytes))
    }

    /// The same, without copying it.
    pub fn open_admitted_shared(bytes: &Bytes) -> Result<OpenRun, Invalid> {
        if bytes.first() == Some(&MARKED) {
            let (run,): (Blob,) = cbor::decode(bytes)?;
            let mut open = Self::open_conditional(&run.0)?;
            open.is_revoked = true;
            return Ok(open);
        }
        Self::open_conditional(bytes)
    }

    fn open_conditional(bytes: &Bytes) -> Result<OpenRun, Invalid> {
        let Some(mut rest) = bytes.strip_prefix(&[CONDITIONAL]) else {
            return Self::open_wrapped(bytes);
        };
        let conditions = cbor::decode_first(&mut rest)?;
        Ok(OpenRun {
            conditions,
            ..Self::open_wrapped(&bytes.slice_ref(rest))?
        })
    }

    fn open_wrapped(bytes: &Bytes) -> Result<OpenRun, Invalid> {
        if let Some(run) = bytes.strip_prefix(&[EPOCHLESS]) {
            return Ok(OpenRun {
                is_epochless: true,
                ..Self::open_shared(&bytes.slice_ref(run))?
            });
        }
        let Some((run, precedent, picked)) = unwrap(bytes)? else {
            return Self::open_shared(bytes);
        };
        let mut open = Self::open_shared(&run.0)?;
        match &mut open.edits[..] {
            _ if picked.is_some() => {}
            [_] if precedent.as_ref().is_some_and(|it| it.voucher.is_some()) => {}
            [(_, edit)] => open.unchained_from = edit.after.take(),
            _ => return Err(Invalid::Shape("a wrapped run holds one edit")),
        }
        (open.precedent, open.picked) = (precedent, picked);
        Ok(open)
    }
}

/// An encoded run, with the precedent of its edit. Without one, the edit is only unchained.
pub fn wrap(run: &Blob, precedent: Option<Precedent>) -> Blob {
    Blob::of(&(run, precedent))
}

/// An encoded run, with a node's word that its sender named no epoch.
pub fn mark_epochless(run: &Blob) -> Blob {
    [&[EPOCHLESS], &run[..]].concat().into()
}

/// An encoded run, wrapped or not, with its sender's conditions.
pub fn on_conditions(run: &Blob, conditions: &Conditions) -> Blob {
    let mut bytes = vec![CONDITIONAL];
    cbor::encode_into(&mut bytes, conditions);
    bytes.extend_from_slice(run);
    bytes.into()
}

/// An encoded run, in any of these forms, with a node's word that its key is revoked.
pub fn mark_revoked(run: &Blob) -> Blob {
    Blob::of(&(run,))
}

/// An encoded run of which only the edits at `places` count, with the precedent that they share.
pub fn pick(run: &Blob, precedent: Option<Precedent>, places: &[u8]) -> Blob {
    Blob::of(&(run, precedent, places))
}

/// A run, its precedent, and the places that are picked.
pub type Unwrapped = (Blob, Option<Precedent>, Option<Vec<u8>>);

/// What [`wrap`] or [`pick`] was given, if that made these bytes.
pub fn unwrap(bytes: &[u8]) -> Result<Option<Unwrapped>, Invalid> {
    match bytes.first() {
        Some(&WRAPPED) => cbor::decode(bytes).map(|(run, precedent)| Some((run, precedent, None))),
        Some(&PICKED) => cbor::decode(bytes).map(Some),
        _ => Ok(None),
    }
}

/// Whether a precedent that may be forged speaks only of epochs before `epoch`, and is of a true one's size.
fn is_possible(claimed: &Precedent, epoch: u32) -> bool {
    let Origin { place, after } = claimed.first_origin();
    let named = after.unwrap_or_default();
    let own = [place.epoch, claimed.first_epoch, claimed.epoch];
    let mut epochs = named.iter().map(|it| it.epoch).chain(own);
    named.len() <= Origin::NAMES
        && epochs.all(|it| (1..epoch).contains(&it))
        && claimed.first_base.is_none_or(|it| it.epoch < epoch)
}

fn vouch_message(id: EditId, attestations: &[Signed<Attestation>]) -> Hash {
    let mut parts = vec![b"hearth.vouch.1\0".as_slice(), &id.0];
    parts.extend(attestations.iter().map(|it| it.sig.0.as_slice()));
    Hash::of(&parts)
}

fn unchain_message(id: EditId) -> Hash {
    Hash::of(&[b"hearth.unchain.1\0", &id.0])
}
