//! Keeping a revoked device out of every group of its member's, those joined later too.
//!
//! A group knows only of the revocations in its own log. So each brings the root key's signature
//! along, with which any of the member's servers can repeat it in another group.

use std::collections::HashSet;

use hearth_core::{Action, Device, GroupId, PublicKey, Signature};

use crate::Error;
use crate::api::{Outbox, RevokeDevice};
use crate::home::Home;
use crate::members::Member;
use crate::store::{edits, members};
use crate::writes::{Prepared, writing};

/// The revocations that some groups lack.
#[derive(Default)]
struct Owed {
    edits: Vec<Prepared>,
    /// A device that this server knows to be revoked, but cannot prove so.
    unproven: Option<PublicKey>,
}

impl Home {
    pub(crate) async fn revoke_device(
        &self,
        member: &Member,
        request: RevokeDevice,
    ) -> Result<Outbox, Error> {
        let (did, key) = (member.did, request.key);
        let root = Device::root(self.root(member, request.phrase.as_deref())?.key());
        let sig = Device::revocation(&root.key, key);
        let _turn = member.turn.lock().await;
        let memberships = self.link.lock().memberships(&did);
        let done = self.revocations_made(member).await?;
        let groups = memberships.iter().map(|membership| membership.group);
        let prepared = groups
            .filter(|group| !done.contains(&(*group, key)))
            .map(|group| self.revocation(&root, group, key, sig));
        let edits = self.accept(prepared.collect::<Result<_, _>>()?).await?;
        let note = move |db: &_| members::note_revocation(db, &did, key, Some(sig));
        self.db.write(note).await?;
        Ok(Outbox { edits })
    }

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

    /// Repeats revocations in the groups that the server which made them did not know of.
    pub(crate) async fn spread_revocations(&self, member: &Member) -> Result<(), Error> {
        let _turn = member.turn.lock().await;
        let memberships = self.link.lock().memberships(&member.did);
        let joined = memberships.iter().filter(|it| it.standing.is_some());
        let groups: Vec<_> = joined.map(|it| it.group).collect();
        let Owed { edits, .. } = self.owed(member, &groups).await?;
        if !edits.is_empty() {
            self.accept(edits).await?;
        }
        Ok(())
    }

    async fn owed(&self, member: &Member, groups: &[GroupId]) -> Result<Owed, Error> {
        let (did, mut owed) = (member.did, Owed::default());
        let revoked = self.db.read(move |db| members::revoked(db, &did)).await?;
        let this = member.device.key.public();
        if revoked.is_empty() || revoked.iter().any(|(key, _)| *key == this) {
            return Ok(owed);
        }
        let (root, done) = (
            self.root(member, None),
            self.revocations_made(member).await?,
        );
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

    fn revocation(
        &self,
        signer: &Device,
        group: GroupId,
        key: PublicKey,
        sig: Signature,
    ) -> Result<Prepared, Error> {
        let sig = Some(sig.into());
        self.prepare(signer, Some(group), writing(Action::RevokeKey { key, sig }))
    }

    /// Those that hold or are on their way. One holds even if it was rejected for want of membership.
    async fn revocations_made(
        &self,
        member: &Member,
    ) -> Result<HashSet<(GroupId, PublicKey)>, Error> {
        let did = member.did;
        let all = self.db.read(move |db| edits::revocations(db, &did)).await?;
        let held = all
            .iter()
            .filter(|it| !it.is_refused() && !it.is_disowned());
        let named = held.filter_map(|stored| match stored.edit.action {
            Action::RevokeKey { key, .. } => Some((stored.group, key)),
            _ => None,
        });
        Ok(named.collect())
    }
}
