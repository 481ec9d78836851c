//! Bringing one member's edits back to a group, after the host may have lost them.
//!
//! The closings that this server knows of are [recalled](self::reporting) first, and it reports last.
//! The edits' verdicts are looked up, so those that survived cost little. The rest are sent with
//! their attestations. Meanwhile the member's other edits to that group are held, since a new post
//! must not overtake the join that it rests on. What cannot be finished yet rests, and the whole is
//! tried again when what it waits for shows in the log, and ever more rarely otherwise.

mod attesting;
mod confirming;
mod proving;
mod renewing;
mod reporting;
mod stranded;
mod summons;
mod testifying;
mod vouching;
mod witnessing;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::call::Body;
use hearth_core::{Action, Class, EditId, Grounds, Own, Verdict};
use rusqlite::Connection;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::Error;
use crate::accepting::Intake;
use crate::connection::SharedLink;
use crate::driver::Driver;
use crate::keys::KeyFiles;
use crate::link::Pair;
use crate::link::{Link, Note};
use crate::members::Members;
use crate::store::Database;
use crate::store::attestations;
use crate::store::edits::{self, Fate, Stored};
use crate::store::returning::{self, Returning};

/// How many pairs are at work at once.
const AT_ONCE: usize = 32;
/// How long the next edits wait for the answers to those before them.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// Brings back what the host has lost.
pub(crate) struct Returner {
    pub(crate) db: Database,
    pub(crate) keys: KeyFiles,
    pub(crate) link: Arc<SharedLink>,
    pub(crate) members: Arc<Members>,
    pub(crate) driver: Arc<Driver>,
    pub(crate) intake: Arc<Intake>,
}

/// An edit that is about to be sent again.
pub(crate) struct Parcel {
    pub(crate) stored: Stored,
    pub(crate) record: Option<Body>,
    pub(crate) grounds: Option<Grounds>,
    /// Whether it is a lost text that is known to come before its author's undecided closings.
    pub(crate) precedes_closings: bool,
}

/// The edits of a wave that may lack their answers, and the joins among them that have no verdict.
#[derive(Default)]
struct Sent {
    edits: Vec<EditId>,
    joins: Vec<EditId>,
}

impl Sent {
    fn is_answered(&mut self, link: &mut Link, (group, author): Pair) -> bool {
        while self.edits.pop_if(|id| link.has_answered(id)).is_some() {}
        (self.joins).retain(|id| link.moves.contains_key(id) && !link.meets_seal(id));
        let is_over = |id: &EditId| {
            link.has_answered(id) || link.client().held_for(group, author, *id).is_some()
        };
        self.edits.iter().all(is_over) && self.joins.is_empty()
    }
}

impl Parcel {
    /// Each wave has its answers before the next is sent. An abandonment must precede the edit that it stops.
    /// Edits with no attestation
    /// are judged as new, so they follow the others. A retraction that overtook its post would leave
    /// the replies with no parent, and a revocation would undo what its key signed.
    fn wave(&self) -> u8 {
        match self.stored.edit.action.own() {
            Some(Own::Abandons(_)) => 0,
            Some(Own::Revokes(_)) => 4,
            Some(Own::Retracts(_)) => 3,
            Some(Own::Posts(..) | Own::Revises(..)) | None => 1 + u8::from(self.grounds.is_none()),
        }
    }

    pub(crate) fn load(
        db: &Connection,
        id: EditId,
        epoch: Option<u32>,
    ) -> Result<Option<Self>, Error> {
        let Some(stored) = edits::get(db, id)? else {
            return Ok(None);
        };
        let mut attested = attestations::before(db, id, epoch)?;
        // A withdrawal that was rejected only for being needless must be free to take effect.
        let is_needed = stored.fate == Fate::Pending && !attestations::says_saved(db, id)?;
        attested.retain(|_| !is_needed);
        let is_lost_text = stored.is_stranded() && stored.edit.action.content().is_some();
        Ok(Some(Self {
            precedes_closings: is_lost_text && returning::precedes_closings(db, &stored)?,
            record: stored.record(db)?,
            grounds: (!attested.is_empty()).then_some(Grounds::Attested(attested)),
            stored,
        }))
    }
}

impl Link {
    fn meets_seal(&self, id: &EditId) -> bool {
        self.retry(id).is_some_and(|it| it.why.is_seal())
    }

    /// Whether the host has said all that it will for now of an edit that was sent.
    pub(crate) fn has_answered(&self, id: &EditId) -> bool {
        !self.errands.unanswered.contains(id) || self.waits.has(id)
    }
}

impl Returner {
    /// Makes the rounds that are due, for ever.
    pub(crate) async fn keep_returning(self: Arc<Self>) {
        let turns = Arc::new(Semaphore::new(AT_ONCE));
        loop {
            let (changed, settled) = (self.link.changed.notified(), self.link.settled.notified());
            let (due, epoch, next) = {
                let mut link = self.link.lock();
                let is_online = link.trouble().is_none();
                let due = if is_online {
                    link.returns.take_due()
                } else {
                    Vec::new()
                };
                (
                    due,
                    link.host.epoch,
                    link.returns.next_due().filter(|_| is_online),
                )
            };
            for pair in due {
                let (returner, turns) = (self.clone(), turns.clone());
                tokio::spawn(async move {
                    let _turn = turns.acquire().await;
                    let failed = returner.make_round(pair, epoch).await.inspect_err(|error| {
                        tracing::debug!("edits to {} cannot return yet: {error}", pair.0);
                    });
                    let mut link = returner.link.lock();
                    if link.host.epoch == epoch {
                        link.returns.end_round(pair, failed.is_err());
                    }
                    returner.link.changed.notify_waiters();
                });
            }
            tokio::select! {
                () = changed => {}
                () = settled => {}
                () = tokio::time::sleep_until(next.unwrap_or_else(Instant::now)), if next.is_some() => {}
            }
        }
    }

    async fn make_round(&self, pair: Pair, epoch: Option<u32>) -> Result<(), Error> {
        let mut unrecalled = self.recall(pair, epoch).await?;
        if !unrecalled.is_empty() {
            // The group's founding, or those very closings, may be among these.
            self.return_all(pair, epoch, false).await?;
            unrecalled = self.recall(pair, epoch).await?;
        }
        let joins = self.return_all(pair, epoch, true).await?;
        if let Some(of) = self.link.lock_in(epoch)?.returns.pairs.get_mut(&pair) {
            of.is_behind_join = !joins.is_empty();
        }
        self.send_held(pair, epoch, !joins.is_empty()).await?;
        let has_vouched = self.send_vouch(pair, epoch).await?;
        let obstacle = match unrecalled.is_empty() {
            true => self.report(pair, epoch).await?,
            false => Some(unrecalled),
        };
        for awaited in obstacle
            .into_iter()
            .chain((!joins.is_empty()).then_some(joins))
            .chain((!has_vouched).then(Vec::new))
        {
            self.link.lock_in(epoch)?.returns.rest(pair, &awaited);
        }
        // The host may have refused this device only for want of what it has now been told.
        let refused = {
            let mut link = self.link.lock_in(epoch)?;
            let asked = link.awaits(pair).map(|_| link.ask(pair.0, pair.1));
            asked.and(link.devices.get(&pair.1).cloned())
        };
        // A view that is followed with another member's pass asks nothing about this one.
        if let Some(device) = refused {
            self.driver.check_standing(&device, pair.0).await;
        }
        Ok(())
    }

    /// Sends what is to return. Gives the joins that have no proof, and so wait for the seal.
    async fn return_all(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        with_posts: bool,
    ) -> Result<Vec<EditId>, Error> {
        let ((group, author), mut place, mut joins) = (pair, 0, Vec::new());
        loop {
            let page = self
                .db
                .read(move |db| returning::page(db, group, &author, place));
            let page = page.await?;
            let Some(last) = page.last() else {
                return Ok(joins);
            };
            place = last.place;
            let ids = Vec::from_iter(page.iter().map(|it| it.id));
            self.return_page(pair, epoch, page, with_posts).await?;
            let link = self.link.lock_in(epoch)?;
            joins.extend(
                ids.iter()
                    .filter(|id| link.moves.contains_key(id) && link.meets_seal(id)),
            );
        }
    }

    async fn return_page(
        &self,
        (group, author): Pair,
        epoch: Option<u32>,
        mut page: Vec<Returning>,
        with_posts: bool,
    ) -> Result<(), Error> {
        let ids = page.iter().map(|it| it.id).collect();
        self.look_up(group, author, ids, |link, found| {
            let found: HashMap<_, _> = found.iter().map(|it| (it.id, it.verdict)).collect();
            page.retain(|edit| {
                // The rejection of an edit that was saved is of someone else's copy, and is overruled.
                let stands = |it: &&Verdict| matches!(it, Verdict::Saved(_)) || edit.is_rejected;
                let verdict = found.get(&edit.id).filter(stands);
                verdict.inspect(|&&it| link.answered(group, author, edit.id, it.into()));
                verdict.is_none() && !link.waits.has(&edit.id)
            });
        })
        .await?;
        let parcels = self.db.read(move |db| {
            let load =
                |it: &Returning| Ok(Parcel::load(db, it.id, epoch)?.map(|of| (of, it.place)));
            let each = page.iter().map(load).filter_map(Result::transpose);
            each.collect::<Result<Vec<_>, Error>>()
        });
        let mut parcels = parcels.await?;
        parcels.retain(|(it, _)| with_posts || it.wave() <= 1 && it.stored.uri().is_none());
        self.vouch((group, author), epoch, &parcels).await?;
        // No text goes in an earlier wave than a closing that was written before it.
        let is_unproven =
            |it: &Parcel| it.wave() == 2 && it.stored.edit.action.closes(author).is_some();
        let unproven = parcels.iter().find(|it| is_unproven(&it.0)).map(|it| it.1);
        let wave = |(it, place): &(Parcel, u64)| match it.stored.edit.action.content() {
            Some(_) if unproven.is_some_and(|it| it < *place) => 2,
            _ => it.wave(),
        };
        parcels.sort_by_key(wave);
        for wave in parcels.chunk_by(|a, b| wave(a) == wave(b)) {
            self.send_wave((group, author), epoch, wave).await?;
        }
        // Another device's retraction may have been back first.
        if parcels.iter().any(|it| it.0.record.is_some()) {
            self.link.lock().sweeps.due.insert((group, author));
        }
        Ok(())
    }

    /// Sends edits, each of which comes with its place among this server's, and waits for their answers.
    async fn send_wave(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        wave: &[(Parcel, u64)],
    ) -> Result<(), Error> {
        let mut sent = Sent::default();
        self.send_parcels(pair, epoch, wave, &mut sent)?;
        let is_answered = |link: &mut Link| sent.is_answered(link, pair).then_some(());
        self.link
            .until(Instant::now() + PATIENCE, is_answered)
            .await;
        self.link.unsaved.notify_one();
        Ok(())
    }

    fn send_parcels(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        wave: &[(Parcel, u64)],
        Sent { edits: sent, joins }: &mut Sent,
    ) -> Result<(), Error> {
        let mut link = self.link.lock_in(epoch)?;
        for (parcel, place) in wave {
            let Parcel {
                stored,
                record,
                grounds,
                precedes_closings,
                ..
            } = parcel;
            if link.guarding.stopped.contains(&stored.id()) {
                continue;
            }
            // It has had its turn, and returns in its wave.
            (link.client()).settle(stored.group, stored.author, stored.id(), None);
            // Without its attestation it would be judged as new, though its member was told no.
            if matches!(stored.fate, Fate::Decided(_)) && grounds.is_none() {
                link.notes.push(Note::Returned(stored.id()));
                continue;
            }
            // Only the host knows whether a proof still counts. Without one, nothing but their
            // order says which of two edits was the last word.
            let is_pending = !matches!(stored.fate, Fate::Decided(_));
            let is_text = stored.edit.action.content().is_some();
            if is_text && stored.is_stranded() && grounds.is_none() && !precedes_closings {
                // It may never have been saved, so it also follows a new change to private.
                (link.client()).expect(pair.0, pair.1, stored.key, stored.id(), &stored.edit);
            } else if is_pending && stored.edit.action.class() != Class::Withdrawal {
                let edit = (stored.id(), &stored.edit);
                link.client().expect_again(pair, stored.key, edit, *place);
                // It was never saved, so if it is rejected no later text may follow it.
                if stored.is_stranded() && matches!(stored.edit.action, Action::SetProfile { .. }) {
                    link.client().strand(pair.0, pair.1, stored.id());
                }
            }
            link.note_withdrawal(stored);
            link.note_move(stored, grounds.is_some());
            link.carry(stored, record.clone(), true, grounds.clone())?;
            link.errands.unanswered.insert(stored.id());
            sent.push(stored.id());
            let is_join = matches!(stored.edit.action, Action::Join { .. });
            joins.extend((is_join && stored.fate == Fate::Pending).then_some(stored.id()));
        }
        Ok(())
    }

    /// Sends the edits that were held, oldest first, and holds no more. Behind a join only withdrawals go.
    async fn send_held(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        is_behind_join: bool,
    ) -> Result<(), Error> {
        loop {
            let ids = {
                let mut link = self.link.lock_in(epoch)?;
                let Some(of) = link.returns.pairs.get_mut(&pair) else {
                    return Ok(());
                };
                of.held.take_if(|held| held.is_empty());
                match &of.held {
                    Some(held) => held.clone(),
                    None => return Ok(()),
                }
            };
            let loaded = self.db.read(move |db| {
                let load = |id| {
                    let is_own = !returning::holds(db, id)?;
                    let stored = edits::get(db, id)?.filter(|it| is_own && !it.is_refused());
                    Ok(((id, is_own), stored))
                };
                ids.into_iter().map(load).collect::<Result<Vec<_>, Error>>()
            });
            let (loaded, mut link) = (loaded.await?, self.link.lock_in(epoch)?);
            for ((id, is_own), edit) in loaded {
                let class = edit.as_ref().map(|it| it.edit.action.class());
                if is_behind_join && class != Some(Class::Withdrawal) {
                    continue;
                }
                let held = link
                    .returns
                    .pairs
                    .get_mut(&pair)
                    .and_then(|of| of.held.as_mut());
                let was_held = held.map(|it| it.remove(&id));
                match (
                    was_held,
                    edit.filter(|_| !link.guarding.stopped.contains(&id)),
                ) {
                    (Some(true), Some(stored)) => link.send_now(&stored, None, true)?,
                    (Some(true), None) if is_own => link.client().settle(pair.0, pair.1, id, None),
                    _ => {}
                }
            }
            if is_behind_join {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Answer, Did, GroupId, PublicKey, Retry};

    use hearth_core::Wait;

    use super::*;
    use crate::home::Home;

    #[tokio::test]
    async fn a_report_that_was_kept_back_is_due_once_the_seal_no_longer_doubts_the_edit() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::unconnected(folder.path()).await;
        let (pair, id) = (
            (GroupId([1; 20]), Did::of(&PublicKey([1; 32]))),
            EditId([1; 28]),
        );
        let is_due_after = |(why, edit)| {
            let retry = Retry {
                why,
                delay_ms: 0,
                edit,
            };
            let mut link = home.link.lock();
            link.answered(pair.0, pair.1, id, Answer::Retry(retry));
            link.returns.next_due().is_some()
        };
        let [doubted, busy, sealed] = [
            (Wait::Sealed, Some(id)),
            (Wait::Busy, None),
            (Wait::Sealed, None),
        ];
        let due = [doubted, doubted, busy, sealed].map(is_due_after);
        assert_eq!(due, [false, false, false, true]);
    }
}
