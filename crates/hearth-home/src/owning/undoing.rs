//! Undoing what was done for a retraction whose key proves to be revoked.
//!
//! A peer's retraction bars a text until its key is known to be revoked, and a view can skip the
//! entry that says so. So the host is asked about those keys. And where one of a member's own devices
//! had their record erased, the host's copy takes its place, in case no other device has one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::backoff::Backoff;
use hearth_core::wire::call::{Body, BodyRef, GetBodies, GetParts, Part};
use hearth_core::{Cid, GroupId, PostUri, Record};
use tokio::time::{Instant, sleep};

use super::Owning;
use crate::Error;
use crate::api::FetchRecords;
use crate::link::Note;
use crate::store::retractions::{self, Signer};
use crate::store::{edits, members, records};

/// How often the server looks for something new to ask about.
const PERIOD: Duration = Duration::from_secs(2);
/// The rest between two rounds of the same questions.
const REST: Backoff = Backoff::new(2_000, 600_000);

impl Owning {
    /// Makes rounds while the host is in reach, for ever.
    pub(crate) async fn keep_undoing(self: Arc<Self>) {
        let (mut last, mut rounds, mut due) = (None, 0, Instant::now());
        loop {
            sleep(PERIOD).await;
            if self.link.lock().trouble().is_some() {
                last = None;
                continue;
            }
            let open = |db: &_| {
                Ok((
                    retractions::unproven_signers(db)?,
                    records::wrongly_erased(db)?,
                ))
            };
            let open = self.db.read(open).await;
            let Ok(open) = open.inspect_err(|error| tracing::error!("{error}")) else {
                continue;
            };
            if last.as_ref() != Some(&open) {
                rounds = 0;
            } else if Instant::now() < due {
                continue;
            }
            let (signers, posts) = last.insert(open);
            for &signer in &*signers {
                self.check_signer(signer).await;
            }
            for &(group, uri) in &*posts {
                if let Err(error) = self.fetch_back(group, uri).await {
                    tracing::debug!("the record of {uri} cannot be fetched back now: {error}");
                }
            }
            if let Err(error) = self.recover_the_rest().await {
                tracing::debug!("some erased records cannot be recovered now: {error}");
            }
            due = Instant::now() + Duration::from_millis(REST.ms(rounds));
            rounds += 1;
        }
    }

    /// Fetches the wrongly erased posts whose current edit is not here, as a recovery does.
    async fn recover_the_rest(&self) -> Result<(), Error> {
        let rest = self.db.read(records::wrongly_erased).await?;
        for (group, owner) in BTreeSet::from_iter(rest.iter().map(|it| (it.0, it.1.owner))) {
            let (member, mut next) = (self.members.member(Some(owner.as_str())).await?, Some(0));
            while let Some(after) = next {
                next = self
                    .fetch_records(&member, FetchRecords { group, after })
                    .await?
                    .next;
            }
        }
        Ok(())
    }

    async fn check_signer(&self, signer @ (group, owner, key): Signer) {
        let reader = self.link.lock().client().reader(group).cloned();
        if let Some(reader) = reader
            && self.members.group_says_revoked(&reader, signer).await
        {
            self.link.lock().note(Note::PeerRevoked(owner, key));
            self.link.unsaved.notify_one();
        }
    }

    /// Stores the version of a post that the group shows, if that can be had with all its files.
    async fn fetch_back(&self, group: GroupId, uri: PostUri) -> Result<(), Error> {
        let member = self.members.member(Some(uri.owner.as_str())).await?;
        let this = member.device.key.public();
        let newest = self.db.read(move |db| {
            let is_trusted = !members::is_revoked(db, &uri.owner, this)?;
            let versions = edits::of_post(db, &uri)?.into_iter();
            let saved = versions.filter_map(|it| Some((it.seq()?, it.edit.action.content()?.cid)));
            Ok(saved.max_by_key(|(seq, _)| *seq).filter(|_| is_trusted))
        });
        let Some((_, cid)) = newest.await? else {
            return Ok(());
        };
        let post = BodyRef { uri, cid };
        let refs = vec![post];
        let reply = self
            .link
            .call(
                &member.device,
                GetBodies {
                    group,
                    refs,
                    hidden: true,
                },
            )
            .await;
        let reply = reply.map_err(|problem| Error::Unavailable(problem.message))?;
        let mut found = reply.bodies.into_iter();
        let Some(record) = found.find(|it| Cid::of(&it.bytes) == cid) else {
            return Ok(());
        };
        let parts = Record::parts_of(&record.bytes).into_iter();
        let all = GetParts {
            group,
            post,
            parts: parts.map(|it| it.cid).collect(),
            warm: false,
            hidden: true,
        };
        let uncached = record.uncached || Record::forbids_caching(&record.bytes);
        let mut pieces = vec![record.bytes];
        let came = |new: Vec<Part>| {
            pieces.extend(new.into_iter().filter_map(|it| it.bytes));
            Ok(())
        };
        self.views.fetch_parts(&member, all, came).await?;
        let stored = self.db.write(move |db| {
            let body = |bytes| Body {
                uri,
                bytes,
                uncached,
            };
            (pieces.into_iter()).try_for_each(|it| records::put(db, group, &body(it)))
        });
        stored.await?;
        self.link.lock().doubt_records(group, uri.owner, 0);
        self.link.changed.notify_waiters();
        Ok(())
    }
}
