//! Getting a saved post's attachments into the host's caches, so that its owner can go offline.
//!
//! An upload is owed, on disk, until a host that could confirm its answer has taken every part. One
//! that fails is tried ever more rarely, and never given up. A revision keeps the files, so the debt
//! passes to it, even if it was made on a device that may never pay it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::{Absent, BodyRef, GetBodies, GetParts, KeepTexts, Keeping, OwnText};
use hearth_core::{Cid, EditId, GroupId, PostUri, Record, Seq, Verdict};
use tokio::time::Instant;

use super::Writes;
use crate::Error;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::{recovered, uploads};
use crate::views::CONFIRM_PATIENCE;

/// The pause before an upload is tried again: a part of the time for which it has failed.
const RETRY: Duration = Duration::from_secs(5);
const LONGEST_RETRY: Duration = Duration::from_secs(600);
const RETRY_DIVISOR: u32 = 8;
/// The uploads that are tried before newer ones are looked for.
const ROUND: usize = 16;

/// A saved edit that made a version of a post.
#[derive(Clone, Copy)]
struct Version {
    group: GroupId,
    id: EditId,
    seq: Seq,
}

/// When an upload first failed, and when it is tried next.
#[derive(Clone, Copy)]
struct Failing {
    since: Instant,
    next: Instant,
}

impl Writes {
    /// Uploads whatever is due, for ever.
    pub(crate) async fn keep_warming(self: Arc<Self>) {
        let mut failing = HashMap::new();
        loop {
            let settled = self.link.settled.notified();
            let has_more = self.warm_due(&mut failing).await;
            if has_more.inspect_err(|error| tracing::error!("{error}")) != Ok(true) {
                tokio::time::timeout(RETRY, settled).await.ok();
            }
            // On a busy server verdicts come all the time.
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Makes one round, and returns whether more are due.
    async fn warm_due(&self, failing: &mut HashMap<EditId, Failing>) -> Result<bool, Error> {
        if self.link.lock().trouble().is_some() {
            failing.clear();
            return Ok(false);
        }
        let (mut due, now) = (self.db.read(uploads::due).await?, Instant::now());
        due.retain(|upload| failing.get(&upload.id).is_none_or(|it| it.next <= now));
        due.sort_by_key(|upload| failing.get(&upload.id).map(|it| it.next));
        for &upload in due.iter().take(ROUND) {
            let id = upload.id;
            // One member's text that is held back must not hold up the others'.
            let is_done = match self.warm_edit(id).await {
                Err(Error::Unavailable(_)) => false,
                tried => tried?,
            };
            if is_done {
                failing.remove(&id);
                self.db.write(move |db| uploads::remove(db, upload)).await?;
                continue;
            }
            let since = failing.get(&id).map_or_else(Instant::now, |it| it.since);
            let pause = (since.elapsed() / RETRY_DIVISOR).clamp(RETRY, LONGEST_RETRY);
            let next = Instant::now() + pause;
            failing.insert(id, Failing { since, next });
        }
        Ok(due.len() > ROUND)
    }

    /// Returns whether nothing more is to be done for this edit.
    pub(super) async fn warm_edit(&self, id: EditId) -> Result<bool, Error> {
        let saved = self.db.read(move |db| {
            let Some(stored) = edits::get(db, id)? else {
                let owner = recovered::owner(db, id)?;
                let found = owner.map_or(Ok(None), |it| recovered::get(db, &it, id))?;
                return Ok(found.map(|it| (it.group, it.seq, it.record, true)));
            };
            let saved = stored.seq().zip(stored.record(db)?);
            Ok(saved.map(|(seq, record)| (stored.group, seq, record, false)))
        });
        let Some((group, seq, record, is_recovered)) = saved.await?.filter(|it| !it.2.uncached)
        else {
            return Ok(true);
        };
        let mut version = Version { group, id, seq };
        let member = self.members.member(Some(record.uri.owner.as_str())).await?;
        if is_recovered && self.link.lock().host().epoch > Some(1) {
            match self.renumber(&member, version).await? {
                Some(seq @ 1..) => version.seq = seq,
                lost => return Ok(lost.is_some()),
            }
        }
        let post = BodyRef {
            uri: record.uri,
            cid: Cid::of(&record.bytes),
        };
        let parts = Record::parts_of(&record.bytes);
        let parts = Vec::from_iter(parts.into_iter().map(|part| part.cid));
        let has_parts = self.warm_parts(&member, group, post, parts.clone()).await;
        // An owner's call for their own record has every replica cache that too.
        let refs = vec![post];
        let reply = self
            .link
            .call(
                &member.device,
                GetBodies {
                    group,
                    refs,
                    hidden: false,
                },
            )
            .await;
        let Some(reply) = reply.ok().filter(|it| !it.stale) else {
            return Ok(false);
        };
        let is_replaced = reply.absent.iter().any(|it| it.why == Absent::Replaced);
        if !is_replaced && reply.bodies.is_empty() {
            // The host does not show the text, which leaves open whether it has it or wants it.
            match self.word_on(&member, version, post.uri).await {
                Some(Keeping::Needless) => return Ok(true),
                Some(Keeping::Stored) if parts.is_empty() => return Ok(true),
                _ => {}
            }
        }
        match (is_replaced, parts.is_empty()) {
            (true, true) => Ok(true),
            (true, false) => self.warm_successor(&member, version, post.uri, parts).await,
            (false, true) => Ok(!reply.bodies.is_empty()),
            // The host takes parts only with their record, though it may not show that for now.
            (false, false) => Ok(has_parts),
        }
    }

    /// Asks for the present number of a recovered record's edit, and stores it. It is 0 if the host has lost
    /// that edit, which this server cannot send again.
    async fn renumber(&self, member: &Member, old: Version) -> Result<Option<Seq>, Error> {
        // The host answers this also for someone who has left a private group.
        let asked = self
            .returner
            .ask_about(old.group, member.did, vec![old.id], |_, found| found);
        let Ok((found, _)) = asked.await else {
            return Ok(None);
        };
        let seq = match found.first().map(|it| it.verdict) {
            Some(Verdict::Saved(seq)) => seq,
            // A revoked device is told nothing.
            _ if self
                .members
                .is_revoked(member, member.device.key.public())
                .await? =>
            {
                old.seq
            }
            _ => 0,
        };
        if seq != old.seq {
            let did = member.did;
            (self
                .db
                .write_urgently(move |db| recovered::renumber(db, &did, old.id, seq)))
            .await?;
        }
        Ok(Some(seq))
    }

    async fn word_on(&self, member: &Member, version: Version, uri: PostUri) -> Option<Keeping> {
        let (group, texts) = (
            version.group,
            vec![OwnText::of(uri.post, version.id, version.seq)],
        );
        let kept = self
            .link
            .call(&member.device, KeepTexts { group, texts })
            .await;
        kept.ok().filter(|it| !it.stale)?.texts.pop()
    }

    /// Uploads those of a replaced version's `parts` that the post still has, unless a later version
    /// here owes them. Returns whether nothing more is to be done.
    async fn warm_successor(
        &self,
        member: &Member,
        replaced: Version,
        uri: PostUri,
        mut parts: Vec<Cid>,
    ) -> Result<bool, Error> {
        let (group, versions) = (
            replaced.group,
            self.db.read(move |db| edits::of_post(db, &uri)),
        );
        let is_later = |it: &Stored| it.seq() > Some(replaced.seq);
        let is_forgotten =
            (self.link.lock().seat(group, &member.did)).is_none_or(|it| it.is_forgotten());
        if is_forgotten || versions.await?.iter().any(is_later) {
            return Ok(true);
        }
        let current = async {
            let visit = self
                .views
                .visit(member, group, CONFIRM_PATIENCE)
                .await
                .ok()?;
            let at = self.views.place_of(visit, uri.post).await.found()?;
            self.views.record_at(visit, at, uri).await.ok()
        };
        let Some((version, record)) = current.await else {
            return Ok(false);
        };
        let files = record.filter(|it| !it.uncacheable).map(|it| it.attachments);
        parts.retain(|cid| files.iter().flatten().any(|it| it.parts.contains(cid)));
        Ok(self.warm_parts(member, group, version, parts).await)
    }

    async fn warm_parts(
        &self,
        member: &Member,
        group: GroupId,
        post: BodyRef,
        parts: Vec<Cid>,
    ) -> bool {
        let all = GetParts {
            group,
            post,
            parts,
            warm: true,
            hidden: false,
        };
        self.views
            .fetch_parts(member, all, |_| Ok(()))
            .await
            .is_ok()
    }
}
