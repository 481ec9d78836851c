//! The keys that act for a member: their root key, this server's device, and whether a device is revoked.

use super::Members;
use crate::Error;
use crate::keys::Seed;
use crate::members::Member;
use crate::store::members;
use crate::store::retractions::Signer;
use futures_util::{StreamExt, stream};
use hearth_core::format::run::grant_claim;
use hearth_core::wire::call::GetMembers;
use hearth_core::{Device, Did, PublicKey, Signature, Standing};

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

    /// Each of the member's groups is asked, since a revocation may have reached only one.
    pub(crate) async fn host_says_revoked(
        &self,
        member: &Member,
        key: PublicKey,
    ) -> Result<bool, Error> {
        let did = member.did;
        let mut joined = self.link.lock().memberships(&did);
        joined.retain(|it| it.standing == Some(Standing::Active));
        let revoked = stream::iter(joined)
            .map(|it| self.group_says_revoked(&member.device, (it.group, did, key)))
            .buffer_unordered(GROUPS_AT_ONCE)
            .any(std::future::ready)
            .await;
        if revoked {
            let note = move |db: &_| members::note_enforced(db, &did, key);
            self.db.write(note).await?;
        }
        Ok(revoked)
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
