//! The seal: how a group fails closed while it cannot know what its host has lost.
//!
//! This is its state, which is part of the core. [The rules](crate::rules::seal) say when it changes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Closes, Did, EditId, Effect, Entry, Invalid, NamedClosing, PublicKey, Seq, Standing};

/// What a group still waits for after a loss. It goes once it waits for nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The epoch that began with the loss.
    pub epoch: u32,
    /// The last entry that survived.
    pub after: Seq,
    /// The entry by which the operator reopened the group to writes.
    pub ended: Option<Seq>,
    /// Those who could have made a closing, and have yet to report.
    pub awaited: Vec<Awaited>,
    /// Whether there are more of them than `awaited` can hold.
    pub more: bool,
    /// The closings that the host once saved, and that are not back.
    pub missing: Vec<NamedClosing>,
    /// Those that are not back, and that only their makers say were saved.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub claimed: Vec<Claimed>,
}

/// A lost closing that has no proof. It is decided as a new edit, and may need others that the seal
/// holds back. So it keeps bodies withheld, but keeps no edit waiting that it would not have stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimed {
    /// The claim's own id. It is met or waived by that, so a false one cannot pass for a proven closing.
    pub id: EditId,
    /// What is claimed.
    pub closing: NamedClosing,
}

/// A device whose report a seal waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Awaited {
    /// Its member.
    pub did: Did,
    /// Its key. With none, any one of the member's devices will do.
    pub key: Option<PublicKey>,
}

impl Awaited {
    /// Whether it is its member's root key.
    pub fn is_root(&self) -> bool {
        self.key.is_some_and(|it| Did::of(&it) == self.did)
    }
}

/// What a seal is told to stop waiting for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waivers {
    /// Members, with all their devices.
    pub members: Vec<Did>,
    /// Missing closings.
    pub closings: Vec<EditId>,
    /// Members whose devices may read without their root key's word. An empty list means everyone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub devices: Option<Vec<Did>>,
}

/// One of those, as it is named to people: by a DID or an edit's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(untagged)]
pub enum Waiver {
    /// A member.
    Member(Did),
    /// A closing.
    Closing(EditId),
}

impl FromStr for Waiver {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        match text.starts_with("did:") {
            true => text.parse().map(Self::Member),
            false => text.parse().map(Self::Closing),
        }
    }
}

impl fmt::Display for Waiver {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Member(did) => did.fmt(f),
            Self::Closing(id) => id.fmt(f),
        }
    }
}

impl FromIterator<Waiver> for Waivers {
    fn from_iter<I: IntoIterator<Item = Waiver>>(names: I) -> Self {
        let mut all = Self::default();
        for name in names {
            match name {
                Waiver::Member(did) => all.members.push(did),
                Waiver::Closing(id) => all.closings.push(id),
            }
        }
        all
    }
}

/// What one entry does to its group's seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum SealStep {
    /// The group is sealed, if it was not, and waits for these too.
    Waits {
        epoch: u32,
        after: Seq,
        awaited: Vec<Awaited>,
        more: bool,
        missing: Vec<NamedClosing>,
    },
    /// The author's device `key` has reported, and names others of theirs that are to.
    Reported {
        key: PublicKey,
        others: Vec<PublicKey>,
    },
    /// The author's root key vouches for these devices. This leaves the seal as it is, and needs none.
    Vouched { epoch: u32, devices: Vec<PublicKey> },
    /// The author claims this closing.
    Claimed { closing: NamedClosing },
    /// These closings are back or outdone, and these devices are revoked.
    Met {
        closings: Vec<EditId>,
        devices: Vec<Awaited>,
    },
    /// The group takes writes again, and no longer waits for what is waived.
    Ended { waive: Waivers },
}

impl Seal {
    /// Whether the body that entry `version` pins may be given to nobody.
    ///
    /// Ending a seal releases nothing. What is written afterwards is shown, unless it is known to
    /// be behind a missing closing.
    pub fn withholds(&self, version: Seq) -> bool {
        let is_new = self.ended.is_some_and(|ended| version > ended);
        version > self.after && !(is_new && self.closings().next().is_none())
    }

    /// Whether it keeps back the bodies of the posts that survived too. Those whom it waits for may
    /// know of their retraction, or of a reader's ban.
    pub fn withholds_all(&self) -> bool {
        self.ended.is_none()
    }

    /// The closings that it waits for, each under the id that names it here.
    fn closings(&self) -> impl Iterator<Item = NamedClosing> {
        let claimed = self.claimed.iter().map(|it| NamedClosing {
            id: it.id,
            ..it.closing
        });
        self.missing.iter().copied().chain(claimed)
    }

    /// Whether a report or a proven closing is still to come, so that the group's state is partial.
    pub fn is_in_doubt(&self) -> bool {
        self.more || !self.awaited.is_empty() || !self.missing.is_empty()
    }

    /// Whether a missing closing revokes this device.
    pub fn misses_revocation_of(&self, did: Did, key: PublicKey) -> bool {
        (self.missing.iter()).any(|it| it.closes == Closes::Key { did, key })
    }

    /// Whether a missing closing puts this member out.
    pub fn misses_parting_of(&self, member: Did) -> bool {
        let is_theirs = |closes| matches!(closes, Closes::Standing { did, .. } if did == member);
        self.missing.iter().any(|it| is_theirs(it.closes))
    }

    /// Whether a missing closing left the group private.
    pub fn misses_privacy(&self) -> bool {
        self.missing.iter().any(is_privacy)
    }

    /// Whether a missing closing took reading from this device.
    pub fn shuts_out(&self, did: Did, key: PublicKey) -> bool {
        self.misses_parting_of(did) || self.misses_revocation_of(did, key)
    }

    /// Whether a device may have lost its say in what was lost. Its member's other devices could know
    /// of its revocation, until they have reported. Nothing revokes a root key.
    pub fn doubts(&self, did: Did, key: PublicKey) -> bool {
        let is_sibling = |it: &Awaited| it.did == did && it.key.is_some_and(|it| it != key);
        self.shuts_out(did, key) || Did::of(&key) != did && self.awaited.iter().any(is_sibling)
    }

    /// Whether it waits for some device of this member's.
    pub fn awaits(&self, did: &Did) -> bool {
        self.awaited.iter().any(|it| it.did == *did)
    }

    /// Whether it waits for this member's root key.
    pub fn awaits_root_of(&self, did: &Did) -> bool {
        self.awaited.iter().any(|it| it.did == *did && it.is_root())
    }

    /// Whether the host asks for a report from someone who stands so. A member can watch the seal, and report
    /// if a returning role makes it wait for them. Someone who is out cannot, and so reports at once.
    pub fn wants_report(&self, did: &Did, standing: Option<Standing>) -> bool {
        let is_out = standing.is_some_and(|it| it != Standing::Active);
        self.awaits(did) || is_out && !self.awaited.is_empty()
    }

    /// Whether it waits for what has this name.
    pub fn waits_for(&self, name: &Waiver) -> bool {
        match name {
            Waiver::Member(did) => self.awaits(did),
            Waiver::Closing(id) => self.closings().any(|it| it.id == *id),
        }
    }

    /// All that it waits for, each with its name and in words. `call` names a member.
    pub fn wants(&self, call: impl Fn(&Did) -> String) -> Vec<(Waiver, String)> {
        // A device that has the root key gives both reports, so that key is named only once it alone is left.
        let has_device = |did| self.awaited.iter().any(|it| it.did == did && !it.is_root());
        let named = self
            .awaited
            .iter()
            .filter(|it| !(it.is_root() && has_device(it.did)));
        let reports = named.map(|it @ Awaited { did, key }| {
            let device = match key {
                _ if it.is_root() => "a device with the root key".into(),
                Some(key) => format!("the device {key}"),
                None => "a device".into(),
            };
            (
                Waiver::Member(*did),
                format!("a report from {device} of {}", call(did)),
            )
        });
        let closings = self.closings().map(|NamedClosing { id, closes }| {
            let what = match &closes {
                Closes::Standing { did, to } => match to {
                    Standing::Banned => format!("the ban of {}", call(did)),
                    Standing::Removed => format!("the removal of {}", call(did)),
                    _ => format!("the leaving of {}", call(did)),
                },
                Closes::Profile { .. } => {
                    "a change of the profile that left the group private".into()
                }
                Closes::Door {} => "the change that made joining need approval".into(),
                Closes::Invite { invite } => format!("the revocation of the invite {invite}"),
                Closes::Key { did, key } => {
                    format!("the revocation of the device {key} of {}", call(did))
                }
                Closes::Holding { did, .. } => format!("the taking of a role from {}", call(did)),
                Closes::Hiding { .. } => "the change that stopped a role from hiding posts".into(),
            };
            (Waiver::Closing(id), what)
        });
        reports.chain(closings).collect()
    }

    fn is_over(&self) -> bool {
        !self.is_in_doubt() && self.claimed.is_empty()
    }
}

impl SealStep {
    /// The effect of the entry `id` that takes this step. Readers that know nothing of seals take it
    /// for a void one.
    pub fn into_effect(self, id: EditId) -> Effect {
        let seal = Some(Box::new(self));
        Effect::Abandon {
            edit: id,
            seal,
            note: None,
        }
    }
}

impl Entry {
    /// What this entry does to the seal, if anything.
    pub fn seal_step(&self) -> Option<&SealStep> {
        match &self.effect {
            Effect::Abandon { seal, .. } => seal.as_deref(),
            _ => None,
        }
    }

    /// Whether it has a step that can change a seal.
    pub fn moves_seal(&self) -> bool {
        (self.seal_step()).is_some_and(|it| !matches!(it, SealStep::Vouched { .. }))
    }

    /// Takes this entry's step, if it has one, in a group whose seal is `state`.
    pub fn step_seal(&self, state: &mut Option<Box<Seal>>) {
        if let Some(step) = self.seal_step() {
            apply(state, self, step);
        }
    }

    fn lists_as_missing(&self) -> &[NamedClosing] {
        match self.seal_step() {
            Some(SealStep::Waits { missing, .. }) => missing,
            _ => &[],
        }
    }

    /// Whether the seal [misses a change to private](Seal::misses_privacy) from this entry on.
    pub fn lists_as_private(&self) -> bool {
        self.lists_as_missing().iter().any(is_privacy)
    }

    /// Whom the seal [shuts out](Seal::shuts_out) from this entry on: members, or only one key of theirs.
    pub fn lists_as_out(&self) -> impl Iterator<Item = (Did, Option<PublicKey>)> {
        self.lists_as_missing()
            .iter()
            .filter_map(|it| match it.closes {
                Closes::Standing { did, .. } => Some((did, None)),
                Closes::Key { did, key } => Some((did, Some(key))),
                _ => None,
            })
    }
}

fn is_privacy(closing: &NamedClosing) -> bool {
    matches!(closing.closes, Closes::Profile { .. })
}

pub(super) fn apply(state: &mut Option<Box<Seal>>, entry: &Entry, step: &SealStep) {
    if let &SealStep::Waits { epoch, after, .. } = step {
        state.get_or_insert_with(|| {
            Box::new(Seal {
                epoch,
                after,
                ended: None,
                awaited: Vec::new(),
                more: false,
                missing: Vec::new(),
                claimed: Vec::new(),
            })
        });
    }
    let Some(seal) = state else { return };
    match step {
        SealStep::Waits {
            epoch,
            after,
            awaited,
            more,
            missing,
        } => {
            if *epoch != seal.epoch || !missing.is_empty() {
                seal.ended = None;
            }
            // A backup that was taken under a seal has what that one withheld.
            (seal.epoch, seal.after, seal.more) = (*epoch, seal.after.min(*after), *more);
            seal.awaited.extend(awaited);
            seal.missing.extend(missing);
        }
        SealStep::Reported { key, others } => {
            let did = entry.author;
            let is_another = |it: &Awaited| it.did != did || it.key.is_some_and(|it| it != *key);
            seal.awaited.retain(is_another);
            let others = others.iter().map(|&key| Some(key));
            seal.awaited.extend(others.map(|key| Awaited { did, key }));
        }
        SealStep::Vouched { .. } => {}
        &SealStep::Claimed { closing } => {
            let id = entry.id;
            seal.claimed.push(Claimed { id, closing });
        }
        SealStep::Met { closings, devices } => {
            seal.claimed.retain(|it| !closings.contains(&it.id));
            seal.missing.retain(|it| !closings.contains(&it.id));
            seal.awaited.retain(|it| !devices.contains(it));
        }
        SealStep::Ended { waive } => {
            seal.ended.get_or_insert(entry.seq);
            seal.claimed.retain(|it| !waive.closings.contains(&it.id));
            seal.missing.retain(|it| !waive.closings.contains(&it.id));
            seal.awaited.retain(|it| !waive.members.contains(&it.did));
        }
    }
    state.take_if(|seal| seal.is_over());
}
