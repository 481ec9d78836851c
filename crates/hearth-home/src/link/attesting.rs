//! Keeping what it will take to bring members' edits back, should the host lose them.
//!
//! An attestation comes with each verdict. The host is asked only for the rest: edits that a carrier
//! or another device delivered, and all of them once it has a new epoch or a new signing key.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::Applied;
use hearth_core::rules::Closing;
use hearth_core::wire::call::{EditVerdict, GetAttestations, Proof, Readers};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Did, EditId, Effect, GroupId, Receipt, Verdict};
use tokio::time::{Instant, timeout};

use super::{Link, Note};
use crate::Error;
use crate::home::Home;
use crate::store::attestations;
use crate::store::edits::Fate;
use crate::store::readers::{self, Source};

/// How long to leave a group whose call failed, and how often to look for one.
const PAUSE: Duration = Duration::from_secs(2);

/// Where closings may have been missed while the host was out of reach.
#[derive(Default)]
pub(super) struct Unseen {
    /// The edits that a receipt shows to be saved, ahead of their view.
    edits: HashSet<EditId>,
    /// The groups whose view jumped.
    groups: HashSet<GroupId>,
}

impl Link {
    /// Takes a receipt that a peer brought for an edit of `author`'s.
    pub(crate) fn receive(&mut self, author: Did, receipt: &Receipt) {
        let &Receipt { group, id, .. } = receipt;
        self.proven(Some(receipt.epoch), group, author, id, receipt.verdict);
        self.notes
            .extend(receipt.attestation.clone().map(Note::Carried));
        let seen = self.client().view(group).map_or(0, |view| view.seq());
        if let Verdict::Saved(seq) = receipt.verdict
            && (seq > seen || self.unseen.groups.contains(&group))
            && Some(receipt.epoch) >= self.host.epoch
        {
            self.unseen.edits.insert(id);
            self.notes.push(Note::Unseen(id, seq));
        }
    }

    /// Takes the proof that came with some verdicts.
    pub(super) fn proved(&mut self, group: GroupId, proof: Proof) {
        let epoch = proof
            .attestations
            .first()
            .and_then(|it| it.unverified().ok());
        if let Some((readers, it)) = proof.readers.zip(epoch) {
            self.notes
                .push(Note::Readers((group, it.epoch), readers, Source::Verdict));
        }
        self.notes
            .extend(proof.attestations.into_iter().map(Note::Attested));
    }

    /// Notes what a view shows of a group's readers, for posts that get no verdict before a loss.
    /// With no `entries`, the view has begun anew.
    pub(super) fn note_readers(
        &mut self,
        group: GroupId,
        entries: Option<&[Applied]>,
    ) -> Option<()> {
        if entries.is_none() && self.trouble().is_some() {
            self.unseen.groups.insert(group);
        }
        for Applied { entry, .. } in entries.unwrap_or_default() {
            if self.unseen.edits.remove(&entry.id) && !self.unseen.groups.contains(&group) {
                self.notes.push(Note::Seen(entry.id));
            }
        }
        let view = self.connection.peek().view(group)?;
        let (core, epoch) = (view.core()?, view.epoch()?);
        let closings: Vec<_> = match entries {
            Some(entries) => entries.iter().filter_map(|it| it.entry.closing()).collect(),
            None => Vec::from_iter(core.profile_version.map(|it| Closing {
                id: it.id,
                seq: it.seq,
            })),
        };
        let sets_profile = |it: &Applied| matches!(it.entry.effect, Effect::Profile { .. });
        let public = core.profile.public;
        let is_news = entries.is_none_or(|all| all.iter().any(sets_profile))
            || !public && !closings.is_empty();
        let readers = Readers {
            seq: view.seq(),
            public,
            closings: if public { Vec::new() } else { closings },
            before: 0,
        };
        is_news.then(|| {
            self.notes
                .push(Note::Readers((group, epoch), readers, Source::View))
        })
    }
}

impl Home {
    /// Asks for the attestations that are missing, for ever.
    pub(crate) async fn keep_attesting(self: Arc<Self>) {
        let mut failed = HashMap::<(GroupId, Did), Instant>::new();
        loop {
            let settled = self.settled.notified();
            failed.retain(|_, at| at.elapsed() < PAUSE);
            let mut due = Vec::new();
            if self.link.lock().trouble().is_none() {
                let found = self.db.read(attestations::due).await;
                due = found
                    .inspect_err(|error| tracing::error!("{error}"))
                    .unwrap_or_default();
            }
            due.retain(|pair| !failed.contains_key(pair));
            if due.is_empty() {
                timeout(PAUSE, settled).await.ok();
            }
            for (group, author) in due {
                if let Err(error) = self.attest_some(group, author).await {
                    tracing::debug!("no attestations of {group} for now: {error}");
                    failed.insert((group, author), Instant::now());
                }
            }
        }
    }

    async fn attest_some(&self, group: GroupId, author: Did) -> Result<(), Error> {
        let ids = self
            .db
            .read(move |db| attestations::unchecked(db, group, &author));
        let ids = ids.await?;
        self.look_up(group, author, ids.clone(), |link, found| {
            // What was refused here, or rejected before a loss, may have been saved by another way.
            let saved = found
                .iter()
                .filter(|it| matches!(it.verdict, Verdict::Saved(_)));
            link.notes
                .extend(saved.map(|it| Note::Settled(it.id, Fate::Decided(it.verdict))));
            link.notes.push(Note::Checked(group, ids));
        })
        .await?;
        self.save(false).await
    }

    /// Asks the host for the verdicts on up to a call's worth of edits, gives them to `take`, and
    /// then keeps their attestations. It fails unless the answer is confirmed, and of this epoch.
    pub(super) async fn look_up<T>(
        &self,
        group: GroupId,
        author: Did,
        ids: Vec<EditId>,
        take: impl FnOnce(&mut Link, Vec<EditVerdict>) -> T,
    ) -> Result<T, Error> {
        let (device, epoch) = {
            let link = self.link.lock();
            (link.devices.get(&author).cloned(), link.host.epoch)
        };
        let device =
            device.ok_or_else(|| Error::NotFound(format!("{author} does not live here")))?;
        let listed = self
            .db
            .read(move |db| readers::listed(db, group, epoch.unwrap_or(0)));
        let question = GetAttestations {
            group,
            ids,
            closings_after: listed.await?,
        };
        let reply = self.call(&device, question).await;
        let mut link = self.link.lock();
        link.learn_epoch(reply.as_ref().ok().map(|found| found.epoch));
        let is_current = link.host.epoch == epoch;
        let taken = match reply {
            Ok(found) if is_current && !found.stale && Some(found.epoch) == epoch => {
                let taken = take(&mut link, found.verdicts);
                let of = (group, found.epoch);
                let readers = found.readers.map(|it| Note::Readers(of, it, Source::Call));
                let attested = found.attestations.into_iter().map(Note::Attested);
                link.notes.extend(readers.into_iter().chain(attested));
                Ok(taken)
            }
            Err(Problem {
                error: ProblemCode::NotFound,
                ..
            }) if is_current => Ok(take(&mut link, Vec::new())),
            Ok(_) => Err(Error::Unavailable(
                "the host could not confirm its answer".into(),
            )),
            Err(problem) => Err(Error::Unavailable(problem.to_string())),
        };
        self.unsaved.notify_one();
        taken
    }
}
