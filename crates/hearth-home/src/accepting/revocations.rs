//! The revocations that a member's groups lack. They go with each join and founding.

use super::Intake;
use super::{Prepared, writing};
use crate::Error;
use crate::members::Member;
use crate::store::edits::{Fate, Stored};
use crate::store::groups::Membership;
use crate::store::{edits, members};
use hearth_core::{Action, Device, GroupId, PublicKey, Reason, Signature, Verdict};
use std::collections::HashSet;

/// The revocations that some groups lack.
#[derive(Default)]
pub(crate) struct Owed {
    pub(crate) edits: Vec<Prepared>,
    /// A device that this server knows to be revoked, but cannot prove so.
    unproven: Option<PublicKey>,
}

impl Intake {
    /// What keeps the member's revoked devices out of a group that they now join or found.
    pub(crate) async fn revocations_for(
        &self,
        member: &Member,
        group: GroupId,
    ) -> Result<Vec<Prepared>, Error> {
        let Owed { edits, unproven } = self.owed(member, &[group]).await?;
        unproven.map_or(Ok(edits), |key| {
            Err(Error::Invalid(format!(
                "a device that you revoked elsewhere could read this group; first run `hearth \
                 device revoke {key}` here too, which takes your recovery phrase"
            )))
        })
    }

    pub(crate) async fn owed(&self, member: &Member, groups: &[GroupId]) -> Result<Owed, Error> {
        let (did, mut owed) = (member.did, Owed::default());
        let revoked = self.db.read(move |db| members::revoked(db, &did)).await?;
        let this = member.device.key.public();
        if revoked.is_empty() || revoked.iter().any(|(key, _)| *key == this) {
            return Ok(owed);
        }
        let (root, made) = (
            self.members.root(member, None),
            self.revocations_made(member).await?,
        );
        let done = reached(&made, &self.link.lock().memberships(&did));
        for (key, sig) in revoked {
            let sig = sig.or_else(|| Some(Device::revocation(&root.as_ref().ok()?.key(), key)));
            for &group in groups.iter().filter(|it| !done.contains(&(**it, key))) {
                match sig {
                    Some(sig) => {
                        owed.edits
                            .push(self.revocation(&member.device, group, key, sig)?)
                    }
                    None => owed.unproven = Some(key),
                }
            }
        }
        Ok(owed)
    }

    pub(crate) fn revocation(
        &self,
        signer: &Device,
        group: GroupId,
        key: PublicKey,
        sig: Signature,
    ) -> Result<Prepared, Error> {
        let sig = Some(sig.into());
        self.prepare(signer, Some(group), writing(Action::RevokeKey { key, sig }))
    }

    /// Those that hold or are on their way. A lost one is, since it returns with what it waits for.
    pub(crate) async fn revocations_made(&self, member: &Member) -> Result<Vec<Stored>, Error> {
        let did = member.did;
        let mut all = self.db.read(move |db| edits::revocations(db, &did)).await?;
        all.retain(|it| (it.is_stranded() || !it.is_refused()) && !it.is_disowned());
        Ok(all)
    }
}

/// The groups and keys for which nothing more is to be sent.
///
/// A revocation that was rejected for want of membership holds in its group, but is in no log. It
/// may only have overtaken the join, so it is sent once more when the member has a place there.
pub(crate) fn reached(
    made: &[Stored],
    memberships: &[Membership],
) -> HashSet<(GroupId, PublicKey)> {
    let placed = memberships.iter().filter(|it| it.standing.is_some());
    let placed = HashSet::<_>::from_iter(placed.map(|it| it.group));
    let mut tried = HashSet::new();
    let counts = |stored: &Stored| {
        let named = (stored.group, stored.revokes()?);
        let was_early = placed.contains(&stored.group)
            && matches!(stored.fate, Fate::Decided(Verdict::Rejected(why)) if why.reason == Reason::NotMember);
        (!(was_early && tried.insert(named))).then_some(named)
    };
    made.iter().filter_map(counts).collect()
}
