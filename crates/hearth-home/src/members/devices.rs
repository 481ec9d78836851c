//! The keys that act for a member: their root key, this server's device, and whether a device is revoked.

use super::Members;
use crate::Error;
use crate::keys::Seed;
use crate::members::Member;
use crate::store::gaps::{self, Subject};
use crate::store::groups::Membership;
use crate::store::retractions::Signer;
use crate::store::{members, restored};
use futures_util::{StreamExt, stream};
use hearth_core::format::run::grant_claim;
use hearth_core::wire::call::{Attestations, GetAttestations, GetMembers, ListGroups};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Device, Did, GroupId, PublicKey, Seq, Signature, Standing};

/// The groups that are asked at once whether a device is revoked.
pub(crate) const GROUPS_AT_ONCE: usize = 64;

impl Members {
    /// The member's root key: from their phrase, or else from this server.
    pub(crate) fn root(&self, member: &Member, phrase: Option<&str>) -> Result<Seed, Error> {
        let public = member.did.root_key()?;
        let Some(phrase) = phrase else {
            return self.keys.load(public)?.ok_or_else(|| {
                Error::NotFound(
                    "your root key is not on this server; it is your recovery phrase".into(),
                )
            });
        };
        let seed = Seed::from_phrase(phrase)?;
        if seed.key().public() != public {
            return Err(Error::Invalid(format!(
                "this phrase is not that of {}; check it, and --as",
                member.did
            )));
        }
        Ok(seed)
    }

    /// The device that a grant is for, which must be a key of this server's.
    pub(crate) fn granted_device(&self, grant: &str) -> Result<Device, Error> {
        let parsed = || -> Option<(Did, PublicKey, Signature)> {
            let mut parts = grant.splitn(3, '-');
            let (did, key) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let sig = parts.next()?.parse().ok()?;
            grant_claim(&did, key, Some(sig))
                .ok()??
                .holds()
                .then_some((did, key, sig))
        };
        let (author, key, sig) = parsed().ok_or_else(|| {
            Error::Invalid(
                "this is not a grant; copy all that `hearth device grant` printed".into(),
            )
        })?;
        let seed = self.keys.load(key)?.ok_or_else(|| {
            Error::NotFound(
                "this grant is for another server's key; run `hearth device request` here first"
                    .into(),
            )
        })?;
        Ok(Device {
            author,
            key: seed.key(),
            grant: Some(sig),
        })
    }

    /// Whether a device of the member's is revoked, as far as this server or the host knows.
    pub(crate) async fn is_revoked(&self, member: &Member, key: PublicKey) -> Result<bool, Error> {
        let did = member.did;
        let known = self.db.read(move |db| members::is_revoked(db, &did, key));
        Ok(known.await? || self.host_says_revoked(member, key).await?)
    }

    /// Notes all the devices that a member has revoked anywhere on the host. It fails unless the host has told them,
    /// which it does not if this server's is one.
    pub(crate) async fn hear_revocations(&self, member: &Member) -> Result<(), Error> {
        let (did, this) = (member.did, member.device.key.public());
        let keys = self.revoked_at_host(member).await?;
        let is_refused = keys.contains(&this);
        for key in keys {
            let note = move |db: &_| members::note_enforced(db, &did, key);
            self.db.write(note).await?;
        }
        match is_refused {
            true => Err(Error::Forbidden(
                "the host refuses this server's key, which they have revoked".into(),
            )),
            false => Ok(()),
        }
    }

    /// The host's list of a member's revoked keys. A server whose own key is in it learns only that.
    async fn revoked_at_host(&self, member: &Member) -> Result<Vec<PublicKey>, Error> {
        let question = ListGroups {
            own: true,
            revoked: true,
            ..ListGroups::default()
        };
        match self.link.call(&member.device, question).await {
            Ok(found) => found.revoked.filter(|_| !found.stale).ok_or_else(|| {
                Error::Unavailable("the host cannot say now which devices are revoked".into())
            }),
            Err(problem) if problem.error == ProblemCode::Forbidden => {
                Ok(vec![member.device.key.public()])
            }
            Err(problem) => Err(Error::Unavailable(problem.message)),
        }
    }

    /// Each of the member's groups is asked too, since the host's list is bounded and needs the catalog's majority.
    pub(crate) async fn host_says_revoked(
        &self,
        member: &Member,
        key: PublicKey,
    ) -> Result<bool, Error> {
        let did = member.did;
        let mut joined = self.link.lock().memberships(&did);
        joined.retain(|it| it.standing == Some(Standing::Active));
        let groups = stream::iter(joined)
            .map(|it| self.group_says_revoked(&member.device, (it.group, did, key)))
            .buffer_unordered(GROUPS_AT_ONCE);
        let list = stream::once(self.revoked_at_host(member))
            .map(|keys| keys.is_ok_and(|it| it.contains(&key)));
        let revoked = stream::select(groups, list).any(std::future::ready).await;
        if revoked {
            let note = move |db: &_| members::note_enforced(db, &did, key);
            self.db.write(note).await?;
        }
        Ok(revoked)
    }

    /// Whether both this server and the host may have [lost](gaps) the revocation of a device. They have not if
    /// each of the member's groups has lost nothing, or has had the root key's word for that device since.
    pub(crate) async fn may_have_lost_revocation(
        &self,
        member: &Member,
        key: PublicKey,
    ) -> Result<bool, Error> {
        let (did, epoch) = (member.did, self.link.lock().host.epoch);
        let doubts = move |db: &_| gaps::doubts(db, &did, epoch, Subject::Device(key));
        if !self.db.read(doubts).await? {
            return Ok(false);
        }
        let knows_all_groups = !self.db.read(restored::catching_up).await?.contains(&did);
        let groups = self.link.lock().memberships(&did);
        let is_active = |it: &Membership| it.standing == Some(Standing::Active);
        let trusts = async |it: Membership| match self.vouched_in(&member.device, it.group).await {
            Ok(found) => (found.vouched.or(found.devices.map(|it| it.trusted)))
                .is_none_or(|keys| keys.contains(&key)),
            Err(problem) => problem.error == ProblemCode::NotFound && !is_active(&it),
        };
        let is_trusted = groups.iter().any(is_active)
            && (stream::iter(groups).map(trusts))
                .buffer_unordered(GROUPS_AT_ONCE)
                .all(std::future::ready)
                .await;
        if is_trusted && knows_all_groups {
            let confirm = move |db: &_| gaps::confirm(db, &did, Subject::Device(key));
            self.db.write(confirm).await?;
        }
        Ok(!is_trusted)
    }

    /// A group's confirmed word on which of the asker's devices it trusts.
    pub(crate) async fn vouched_in(
        &self,
        asker: &Device,
        group: GroupId,
    ) -> Result<Attestations, Problem> {
        let question = GetAttestations {
            group,
            ids: Vec::new(),
            closings_after: Seq::from(u32::MAX),
        };
        match self.link.call(asker, question).await? {
            found if found.stale => Err(ProblemCode::Unavailable.because("it is not confirmed")),
            found => Ok(found),
        }
    }

    /// Whether someone is in a group, but not by that key.
    pub(crate) async fn group_says_revoked(&self, asker: &Device, signer: Signer) -> bool {
        let (group, did, key) = signer;
        let standing = async |key| {
            let question = GetMembers {
                group,
                did: Some(did),
                key,
                from: 0,
                limit: Some(1),
            };
            let reply = self
                .link
                .call(asker, question)
                .await
                .ok()
                .filter(|it| !it.stale);
            reply.map(|it| (it.seq, it.members.into_iter().next()))
        };
        let Some((seq, None)) = standing(Some(key)).await else {
            return false;
        };
        let member = standing(None).await.and_then(|(_, member)| member);
        member.is_some_and(|it| it.standing == Standing::Active && it.since <= seq)
    }
}
