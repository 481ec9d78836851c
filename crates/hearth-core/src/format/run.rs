//! Edits under a signature.
//!
//! One signature seals a *run*: up to 256 edits by one device in one group. A live edit is a run
//! of one; a backlog costs one signature check for each run instead of one for each edit. An
//! edit's id does not depend on the run, so the same edit may be sealed again in other company and
//! still gets its one verdict.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Action, Blob, Claim, Conditions, Did, Edit, EditId, FORMAT_VERSION, GroupId, Hash, Invalid,
    Precedent, PublicKey, SecretKey, Signature, cbor, direct, limits,
};

/// Edits as they travel. Carriers pass its encoding on unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    /// The format version.
    pub v: u8,
    /// Absent only around a founding edit, whose hash will name the group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<GroupId>,
    /// The member.
    pub author: Did,
    /// The key that signed.
    pub key: PublicKey,
    /// The root key's signature over `key`. Absent if `key` is the root key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grant: Option<Signature>,
    /// The encoded edits, in the order that they are to be decided.
    pub edits: Vec<Blob>,
    /// The signature over the edits' ids.
    pub sig: Signature,
}

/// A run that was decoded and found well formed. Its signatures are checked apart, through
/// [`OpenRun::claims`], so that many runs can share a batch.
#[derive(Clone, Debug)]
pub struct OpenRun {
    /// The group that the edits are for, or that they found.
    pub group: GroupId,
    /// The run as it was signed.
    pub run: Run,
    /// Each of `run.edits`, decoded, with its id.
    pub edits: Vec<(EditId, Edit)>,
    /// What a node found attested of its one edit, or of those picked; see [`Run::open_admitted`].
    pub precedent: Option<Precedent>,
    /// The places, in order, of the only edits that are to be decided.
    pub picked: Option<Vec<u8>>,
    /// Whether that node knew its key to be revoked, in whichever group.
    pub is_revoked: bool,
    /// Whether it holds an [old abandonment](Edit::is_old_abandonment), and its sender named no epoch.
    pub is_epochless: bool,
    /// The `after` that its one edit was signed with, if it has been freed from that.
    pub unchained_from: Option<EditId>,
    /// What its sender has asked the host to wait for.
    pub conditions: Conditions,
}

impl Run {
    /// Decodes a run and its edits, and checks all that needs no state and no signature.
    pub fn open(bytes: &[u8]) -> Result<OpenRun, Invalid> {
        Self::open_shared(&Bytes::copy_from_slice(bytes))
    }

    /// Decodes a run and none of its edits, which stay slices of `bytes`.
    pub fn decode(bytes: &Bytes) -> Result<Self, Invalid> {
        Invalid::within("a run's size in bytes", bytes.len(), limits::RUN_BYTES)?;
        let run: Self = direct::read_run(bytes).map_or_else(|| cbor::decode(bytes), Ok)?;
        Invalid::known_version(run.v)?;
        Invalid::within(
            "a run's number of edits",
            run.edits.len(),
            limits::RUN_EDITS,
        )?;
        Ok(run)
    }

    /// [Opens](Self::open) a run without copying it.
    pub fn open_shared(bytes: &Bytes) -> Result<OpenRun, Invalid> {
        let run = Self::decode(bytes)?;
        let mut edits = Vec::with_capacity(run.edits.len());
        let signer = edit_hasher(run.group, &run.author, &run.key);
        for bytes in &run.edits {
            let edit = Edit::decode(bytes)?;
            check(&edit, run.group, &run.author, &run.key)?;
            edits.push((finish_id(signer.clone(), edit.created_us, bytes), edit));
        }
        let group = match (run.group, &edits[..]) {
            (Some(group), [_, ..]) => group,
            (None, [(id, _)]) if id.founded_group().is_channel() => {
                return Err(Invalid::Shape(
                    "this founding's id is kept for private channels; make another",
                ));
            }
            (None, [(id, _)]) => id.founded_group(),
            _ => {
                return Err(Invalid::Shape(
                    "a run needs an edit, and a founding edit travels alone",
                ));
            }
        };
        Ok(OpenRun {
            group,
            run,
            edits,
            precedent: None,
            picked: None,
            is_revoked: false,
            is_epochless: false,
            unchained_from: None,
            conditions: Default::default(),
        })
    }
}

impl Edit {
    /// Decodes one of a run's edits, and checks only its size.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Result<Self, Invalid> {
        Invalid::within("an edit's size in bytes", bytes.len(), limits::EDIT_BYTES)?;
        direct::read_edit(bytes).map_or_else(|| cbor::decode(bytes), Ok)
    }
}

impl OpenRun {
    /// The [first sending](Edit::first_sending) of the edit at `place`, even if that is unchained.
    #[expect(clippy::indexing_slicing, reason = "the place is one of the run's")]
    pub fn first_sending(&self, place: usize) -> Option<EditId> {
        let (_, edit) = &self.edits[place];
        (edit.after.or(self.unchained_from)).filter(|it| edit.is_copy_of(*it))
    }

    /// The signatures on the edits themselves: the run's, and those of any invitations and
    /// revocations. The run is genuine if these hold and so does [`OpenRun::grant`].
    pub fn claims(&self) -> impl Iterator<Item = Claim> + '_ {
        let message = run_message(self.edits.iter().map(|(id, _)| id));
        std::iter::once(Claim {
            key: self.run.key,
            message,
            sig: self.run.sig,
        })
        .chain(self.enclosed_claims())
    }

    /// The signatures of its invitations and revocations.
    pub fn enclosed_claims(&self) -> impl Iterator<Item = Claim> + '_ {
        self.edits
            .iter()
            .filter_map(|(_, edit)| match &edit.action {
                Action::Join {
                    invitation: Some(given),
                } => Some(given.claim(self.group, &self.run.author)),
                Action::RevokeKey {
                    key,
                    sig: Some(sig),
                } => Some(Claim {
                    key: self.run.author.root_key().ok()?,
                    message: revocation_message(*key),
                    sig: **sig,
                }),
                Action::Vouch {
                    epoch,
                    devices,
                    sig,
                } => Some(Claim {
                    key: self.run.author.root_key().ok()?,
                    message: vouching_message(*epoch, devices),
                    sig: **sig,
                }),
                Action::Found { .. }
                | Action::SetProfile { .. }
                | Action::HandOver { .. }
                | Action::Join { .. }
                | Action::RequestJoin { .. }
                | Action::Approve { .. }
                | Action::SetDoor { .. }
                | Action::Leave { .. }
                | Action::SetName { .. }
                | Action::CreateInvite { .. }
                | Action::RevokeInvite { .. }
                | Action::CreateChannel { .. }
                | Action::CreatePrivateChannel { .. }
                | Action::RenameChannel { .. }
                | Action::CloseChannel { .. }
                | Action::LimitChannel { .. }
                | Action::CreateRole { .. }
                | Action::ChangeRole { .. }
                | Action::AssignRole { .. }
                | Action::Pin { .. }
                | Action::MovePin { .. }
                | Action::Unpin { .. }
                | Action::Hide { .. }
                | Action::Remove { .. }
                | Action::Ban { .. }
                | Action::BanAndHide { .. }
                | Action::Timeout { .. }
                | Action::GiveReason { .. }
                | Action::Post { .. }
                | Action::Revise { .. }
                | Action::React { .. }
                | Action::ClearReaction { .. }
                | Action::Retract { .. }
                | Action::Abandon { .. }
                | Action::RevokeKey { .. }
                | Action::Recall { .. }
                | Action::Report { .. }
                | Action::Claim { .. }
                | Action::EndSeal { .. }
                | Action::Prove { .. } => None,
            })
    }

    /// What ties the key to the author. It is the same in all of a device's runs, so a server need
    /// check it only once.
    pub fn grant(&self) -> Result<Option<Claim>, Invalid> {
        grant_claim(&self.run.author, self.run.key, self.run.grant)
    }

    /// Checks every signature, one by one.
    pub fn verify(&self) -> Result<(), Invalid> {
        verify_device(self.grant()?, self.claims())
    }
}

/// A key that signs for a member.
#[derive(Clone, Debug)]
pub struct Device {
    /// The member.
    pub author: Did,
    /// The signing key.
    pub key: SecretKey,
    /// The root key's signature over the signing key, unless that is the root key itself.
    pub grant: Option<Signature>,
}

/// An encoded edit with its id, not yet sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    /// The edit's id.
    pub id: EditId,
    /// The encoded [`Edit`].
    pub bytes: Blob,
}

impl Device {
    /// The member's root key, signing directly.
    pub fn root(key: SecretKey) -> Self {
        Self {
            author: Did::of(&key.public()),
            key,
            grant: None,
        }
    }

    /// A device key, granted by `root`.
    pub fn granted(root: &SecretKey, key: SecretKey) -> Self {
        let grant = Some(Self::grant(root, key.public()));
        Self {
            author: Did::of(&root.public()),
            key,
            grant,
        }
    }

    /// The signature by which `root` lets `key` sign for its member.
    pub fn grant(root: &SecretKey, key: PublicKey) -> Signature {
        root.sign(&grant_message(key))
    }

    /// The signature by which `root` ends that, in whichever group it is shown.
    pub fn revocation(root: &SecretKey, key: PublicKey) -> Signature {
        root.sign(&revocation_message(key))
    }

    /// Encodes an edit for `group`, which is `None` only for a founding edit. It refuses what a
    /// server would refuse.
    pub fn draft(&self, group: Option<GroupId>, edit: &Edit) -> Result<Draft, Invalid> {
        let key = self.key.public();
        check(edit, group, &self.author, &key)?;
        let mut bytes = Vec::with_capacity(256);
        edit.encode_into(&mut bytes);
        let bytes = Blob::from(bytes);
        Ok(Draft {
            id: edit_id(group, &self.author, &key, edit.created_us, &bytes),
            bytes,
        })
    }

    /// Signs this device's drafts for `group`, and returns the encoded [`Run`]. The caller keeps
    /// within [`limits::RUN_EDITS`] and [`limits::RUN_BYTES`].
    pub fn seal<'a>(
        &self,
        group: Option<GroupId>,
        drafts: impl Iterator<Item = &'a Draft> + Clone,
    ) -> Blob {
        Blob::of(&Run {
            v: FORMAT_VERSION,
            group,
            author: self.author,
            key: self.key.public(),
            grant: self.grant,
            sig: self
                .key
                .sign(&run_message(drafts.clone().map(|draft| &draft.id))),
            edits: drafts.map(|draft| draft.bytes.clone()).collect(),
        })
    }
}

/// The id of the encoded edit `bytes`.
pub fn edit_id(
    group: Option<GroupId>,
    author: &Did,
    key: &PublicKey,
    created_us: u64,
    bytes: &[u8],
) -> EditId {
    finish_id(edit_hasher(group, author, key), created_us, bytes)
}

/// Has hashed what the ids of all a run's edits have in common.
fn edit_hasher(group: Option<GroupId>, author: &Did, key: &PublicKey) -> Sha256 {
    Sha256::new_with_prefix(b"hearth.edit.1\0")
        .chain_update(group.map_or([0; 20], |group| group.0))
        .chain_update(key.0)
        .chain_update(author.as_str())
        .chain_update(b"\0")
}

fn finish_id(hasher: Sha256, created_us: u64, bytes: &[u8]) -> EditId {
    EditId::new(
        created_us,
        &Hash(hasher.chain_update(bytes).finalize().into()),
    )
}

/// What a run's signature covers.
pub fn run_message<'a>(ids: impl Iterator<Item = &'a EditId>) -> Hash {
    let mut hasher = Sha256::new_with_prefix(b"hearth.run.1\0");
    ids.for_each(|id| hasher.update(id.0));
    Hash(hasher.finalize().into())
}

/// What must hold for `key` to speak for `author`: nothing if it is the root key.
pub fn grant_claim(
    author: &Did,
    key: PublicKey,
    grant: Option<Signature>,
) -> Result<Option<Claim>, Invalid> {
    let root = author.root_key()?;
    match grant {
        Some(sig) => Ok(Some(Claim {
            key: root,
            message: grant_message(key),
            sig,
        })),
        None if key == root => Ok(None),
        None => Err(Invalid::Shape(
            "a device key needs its grant from the author's root key",
        )),
    }
}

/// Checks a device's grant, if it needs one, and then what it has signed.
pub fn verify_device(
    grant: Option<Claim>,
    mut claims: impl Iterator<Item = Claim>,
) -> Result<(), Invalid> {
    if grant.is_some_and(|grant| !grant.holds()) {
        return Err(Invalid::Mismatch("the device's grant"));
    }
    if !claims.all(|claim| claim.holds()) {
        return Err(Invalid::Mismatch("a signature"));
    }
    Ok(())
}

fn grant_message(key: PublicKey) -> Hash {
    Hash::of(&[b"hearth.grant.1\0", &key.0])
}

fn vouching_message(epoch: u32, devices: &[PublicKey]) -> Hash {
    let keys = Vec::from_iter(devices.iter().flat_map(|it| it.0));
    Hash::of(&[b"hearth.devices.1\0", &epoch.to_be_bytes(), &keys])
}

impl Action {
    /// Has a `root` key vouch for its `devices` as of `epoch`.
    pub fn vouch(root: &SecretKey, epoch: u32, devices: Vec<PublicKey>) -> Self {
        let sig = Box::new(root.sign(&vouching_message(epoch, &devices)));
        Self::Vouch {
            epoch,
            devices,
            sig,
        }
    }
}

fn revocation_message(key: PublicKey) -> Hash {
    Hash::of(&[b"hearth.revoke.1\0", &key.0])
}

fn check(
    edit: &Edit,
    group: Option<GroupId>,
    author: &Did,
    key: &PublicKey,
) -> Result<(), Invalid> {
    edit.validate()?;
    let founds = matches!(edit.action, Action::Found { .. });
    if founds != group.is_none() || founds && edit.after.is_some() {
        return Err(Invalid::Shape(
            "a founding edit names no group and no other edit; every other edit names its group",
        ));
    }
    if matches!(edit.action, Action::Vouch { .. }) {
        author.root_key()?;
    }
    if let Action::RevokeKey { key: revoked, sig } = &edit.action
        && let root = author.root_key()?
        && (root != *key && sig.is_none() || *revoked == root)
    {
        return Err(Invalid::Shape(
            "only the root key may revoke, and only a device key",
        ));
    }
    Ok(())
}
