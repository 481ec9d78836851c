//! Keeping a revoked device out of every group of its member's, those joined later too.
//!
//! The host shuts a device out of every group once one has saved its revocation. A group's readers,
//! and a backup, know only of those in its own log. So each brings the root key's signature along,
//! with which any of the member's servers repeats it in every group that the member has a place in.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{Device, Did, GroupId, PublicKey, Signature, Standing};

use super::Owning;
use crate::Error;
use crate::accepting::{Owed, reached};
use crate::api::{Outbox, RevokeDevice};
use crate::members::Member;
use crate::store::edits::Fate;
use crate::store::groups::Membership;
use crate::store::members;

/// How often the server looks for a group that lacks a revocation.
const SPREAD_PERIOD: Duration = Duration::from_secs(1);

/// All that decides which revocations a member's groups are owed.
type Situation = (Vec<(PublicKey, Option<Signature>)>, Vec<Membership>);

impl Owning {
    pub(crate) async fn revoke_device(
        &self,
        member: &Member,
        request: RevokeDevice,
    ) -> Result<Outbox, Error> {
        let (did, key) = (member.did, request.key);
        let root = Device::root(self.members.root(member, request.phrase.as_deref())?.key());
        let sig = Device::revocation(&root.key, key);
        // If the host cannot tell now, the revocation is spread once it can.
        let found = self.unknown_groups(member).await.unwrap_or_default();
        let _turn = self.intake.turn(member).await;
        self.abandon_textless(member, Some(key)).await;
        let memberships = self.link.lock().memberships(&did);
        let mut made = self.intake.revocations_made(member).await?;
        let done = reached(&made, &memberships);
        made.retain(|it| {
            (it.fate == Fate::Pending || it.is_stranded()) && it.revokes() == Some(key)
        });
        let mut edits = self.intake.states(&made).edits;
        let groups = memberships.iter().map(|membership| membership.group);
        let prepared = BTreeSet::from_iter(groups.chain(found))
            .into_iter()
            .filter(|group| !done.contains(&(*group, key)))
            .map(|group| self.intake.revocation(&root, group, key, sig));
        edits.extend(
            self.intake
                .accept(prepared.collect::<Result<_, _>>()?)
                .await?,
        );
        let note = move |db: &_| members::note_revocation(db, &did, key, Some(sig));
        self.db.write(note).await?;
        Ok(Outbox { edits })
    }

    /// Some of the member's groups, if this server knows none that would save a revocation. It is `None`
    /// while the host cannot tell.
    async fn unknown_groups(&self, member: &Member) -> Option<Vec<GroupId>> {
        let memberships = self.link.lock().memberships(&member.did);
        if memberships
            .iter()
            .any(|it| it.standing == Some(Standing::Active))
        {
            return Some(Vec::new());
        }
        self.groups_at_host(member, 1).await
    }

    /// The member's groups as the host lists them: all, or at least `enough`. It is `None` while the host cannot tell.
    pub(super) async fn groups_at_host(
        &self,
        member: &Member,
        enough: usize,
    ) -> Option<Vec<GroupId>> {
        let listing = self.views.listed_logs(member, enough).await;
        (listing.is_whole || listing.logs.len() >= enough).then(|| Vec::from_iter(listing.logs))
    }

    /// Spreads revocations for ever, however this server comes to learn of one, or of a group.
    pub(crate) async fn keep_spreading_revocations(self: Arc<Self>) {
        let mut settled = HashMap::new();
        loop {
            if let Err(error) = self.spread_all(&mut settled).await {
                tracing::error!("a revocation could not be repeated: {error}");
            }
            tokio::time::sleep(SPREAD_PERIOD).await;
        }
    }

    /// One round. `settled` has each member's situation when nothing was last owed or pending.
    async fn spread_all(&self, settled: &mut HashMap<Did, Situation>) -> Result<(), Error> {
        self.members.review_residents().await?;
        for did in self.db.read(members::with_revoked_devices).await? {
            let Some(member) = self.members.roster.read().get(did.as_str()).cloned() else {
                continue;
            };
            let revoked = self.db.read(move |db| members::revoked(db, &did)).await?;
            let situation = (revoked, self.link.lock().memberships(&did));
            if settled.get(&did) == Some(&situation) {
                continue;
            }
            let unenforced = self.db.read(move |db| members::unenforced(db, &did));
            let found = match unenforced.await?.is_empty() {
                true => Some(Vec::new()),
                false => self.unknown_groups(&member).await,
            };
            let is_done = self.spread_to(&member, found.as_deref().unwrap_or_default());
            if is_done.await? && found.is_some() {
                self.list_devices(&member).await?;
                settled.insert(did, situation);
            }
        }
        Ok(())
    }

    /// Repeats revocations in the groups that lack them. Returns whether all have their verdicts.
    pub(crate) async fn spread_revocations(&self, member: &Member) -> Result<bool, Error> {
        self.spread_to(member, &[]).await
    }

    /// The same, also in groups that were `found` at the host.
    async fn spread_to(&self, member: &Member, found: &[GroupId]) -> Result<bool, Error> {
        let _turn = self.intake.turn(member).await;
        self.abandon_textless(member, None).await;
        let memberships = self.link.lock().memberships(&member.did);
        let joined = memberships.iter().filter(|it| it.standing.is_some());
        let groups = BTreeSet::from_iter(joined.map(|it| it.group).chain(found.iter().copied()));
        let groups = Vec::from_iter(groups);
        let made = self.intake.revocations_made(member).await?;
        let Owed { edits, .. } = self.intake.owed(member, &groups).await?;
        let is_settled = edits.is_empty() && made.iter().all(|it| it.fate != Fate::Pending);
        if !edits.is_empty() {
            self.intake.accept(edits).await?;
        }
        Ok(is_settled)
    }
}
