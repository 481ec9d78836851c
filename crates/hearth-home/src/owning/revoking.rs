//! Keeping a revoked device out of every group of its member's, those joined later too.
//!
//! The host shuts a device out of every group once one has saved its revocation. A group's readers,
//! and a backup, know only of those in its own log. So each brings the root key's signature along,
//! with which any of the member's servers repeats it in every group that the member has a place in.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::ListGroups;
use hearth_core::{Action, Device, Did, GroupId, PublicKey, Reason, Signature, Standing, Verdict};

use crate::Error;
use crate::api::{FindGroups, Outbox, RevokeDevice};
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{Fate, Stored};
use crate::store::groups::Membership;
use crate::store::{edits, members};
use crate::writes::{Prepared, writing};

/// How often the server looks for a group that lacks a revocation.
const SPREAD_PERIOD: Duration = Duration::from_secs(1);

/// All that decides which revocations a member's groups are owed.
type Situation = (Vec<(PublicKey, Option<Signature>)>, Vec<Membership>);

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
        // If the host cannot tell now, the revocation is spread once it can.
        let found = self.unknown_groups(member).await.unwrap_or_default();
        let _turn = self.turn(member).await;
        self.abandon_textless(member, Some(key)).await;
        let memberships = self.link.lock().memberships(&did);
        let mut made = self.revocations_made(member).await?;
        let done = reached(&made, &memberships);
        made.retain(|it| {
            (it.fate == Fate::Pending || it.is_stranded()) && it.revokes() == Some(key)
        });
        let mut edits = self.states(&made).edits;
        let groups = memberships.iter().map(|membership| membership.group);
        let prepared = BTreeSet::from_iter(groups.chain(found))
            .into_iter()
            .filter(|group| !done.contains(&(*group, key)))
            .map(|group| self.revocation(&root, group, key, sig));
        edits.extend(self.accept(prepared.collect::<Result<_, _>>()?).await?);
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
        self.link.lock().trouble().is_none().then_some(())?;
        let mut own = ListGroups {
            own: true,
            ..ListGroups::default()
        };
        let (mut groups, mut is_partial) = (Vec::new(), false);
        loop {
            let found = self.find_groups(member, FindGroups(own.clone()));
            let found = found.await.ok()?;
            groups.extend(found.groups.iter().map(|it| it.group));
            (own.cursor, is_partial) = (found.cursor, is_partial || found.stale);
            if own.cursor.is_none() || groups.len() >= enough {
                return (!is_partial || groups.len() >= enough).then_some(groups);
            }
        }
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
        self.review_residents().await?;
        for did in self.db.read(members::with_revoked_devices).await? {
            let Some(member) = self.members.read().get(did.as_str()).cloned() else {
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
        let _turn = self.turn(member).await;
        self.abandon_textless(member, None).await;
        let memberships = self.link.lock().memberships(&member.did);
        let joined = memberships.iter().filter(|it| it.standing.is_some());
        let groups = BTreeSet::from_iter(joined.map(|it| it.group).chain(found.iter().copied()));
        let groups = Vec::from_iter(groups);
        let made = self.revocations_made(member).await?;
        let Owed { edits, .. } = self.owed(member, &groups).await?;
        let is_settled = edits.is_empty() && made.iter().all(|it| it.fate != Fate::Pending);
        if !edits.is_empty() {
            self.accept(edits).await?;
        }
        Ok(is_settled)
    }

    async fn owed(&self, member: &Member, groups: &[GroupId]) -> Result<Owed, Error> {
        let (did, mut owed) = (member.did, Owed::default());
        let revoked = self.db.read(move |db| members::revoked(db, &did)).await?;
        let this = member.device.key.public();
        if revoked.is_empty() || revoked.iter().any(|(key, _)| *key == this) {
            return Ok(owed);
        }
        let (root, made) = (
            self.root(member, None),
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

    /// Those that hold or are on their way. A lost one is, since it returns with what it waits for.
    async fn revocations_made(&self, member: &Member) -> Result<Vec<Stored>, Error> {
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
fn reached(made: &[Stored], memberships: &[Membership]) -> HashSet<(GroupId, PublicKey)> {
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
