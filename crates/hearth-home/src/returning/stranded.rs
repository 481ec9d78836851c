//! Edits that wait for one which the host has lost.
//!
//! An edit that only follows such an edit, by its `after`, is unchained from it. One that names a
//! lost edit cannot be decided without it. After a while it is *stranded*: it leaves the outbox and is
//! shown as lost, but is still sent again if that edit returns. [`Waits`](crate::link::waits) decides all
//! that, and this is its disk and its host.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use hearth_core::{Action, EditId, Grounds, Profile, Verdict, limits};
use rusqlite::Connection;
use tokio::time::{Instant, sleep, timeout_at};

use super::Returner;
use super::{Pair, Parcel};
use crate::Error;
use crate::clock::now_us;
use crate::link::waits::{Awaited, Facts, Local};
use crate::link::{Link, Note};
use crate::store::edits::{self, Fate, Stored};
use crate::store::{attestations, closings, returning};

/// How long to wait after the disk failed, and between looks at what a lost edit holds back.
const PAUSE: Duration = Duration::from_secs(1);

impl Link {
    /// What unchains an edit, if this server's key signed it or its own device has signed that.
    fn unchaining(&self, stored: &Stored) -> Option<Grounds> {
        let device = self.devices.get(&stored.author)?;
        match device.key.public() == stored.key {
            true => Some(Grounds::unchain(device, stored.id())),
            false => stored.unchaining.map(Grounds::Unchained),
        }
    }

    /// Lists as lost the texts that wait for a lost change to private. One that changes nothing of that,
    /// in a group that is private, lets them go. Says whether any such change is left.
    fn heed_lost_restrictions(&mut self) -> bool {
        let (lost, epoch) = (self.waits.lost_restrictions(), self.host.epoch);
        for &((group, author), id, restates) in &lost {
            let view = self.client().view(group).filter(|it| it.epoch() == epoch);
            let core = view.and_then(|it| it.core());
            if restates && core.is_some_and(|it| !it.profile.public) {
                self.client().settle(group, author, id, None);
                self.waits.lift(Instant::now(), group, id);
                continue;
            }
            for text in self.client().texts_behind(group, author, id) {
                self.waits.hold(Instant::now(), (group, author), text, id);
            }
        }
        !lost.is_empty()
    }

    /// Takes the edits that have just been parked out of the client, before it hears more of them.
    fn stop_parked(&mut self) {
        let mut stopped = BTreeMap::<Pair, BTreeSet<EditId>>::new();
        for (pair, id) in self.waits.take_stopped() {
            stopped.entry(pair).or_default().insert(id);
            self.errands.unanswered.remove(&id);
            self.moves.remove(&id);
            // It was listed before a restart or a new epoch, and has been tried again.
            if self.waits.is_stranded(&id) {
                self.client().strand(pair.0, pair.1, id);
            }
        }
        for ((group, author), ids) in stopped {
            self.client().set_aside(group, &author, &ids);
        }
        for ((group, author), id) in self.waits.take_lacking() {
            self.client().lacks(group, author, id);
        }
        for id in self.waits.take_stranded() {
            if let Some((group, author)) = self.waits.pair_of(&id) {
                self.client().strand(group, author, id);
                self.notes.push(Note::Stranded(id));
            }
        }
    }
}

/// If an edit sets a profile that is not public, whether the one that it replaces is known to be private.
fn restates_privacy(db: &Connection, stored: &Stored) -> Result<Option<bool>, Error> {
    let Action::SetProfile {
        replaces,
        profile: Profile { public: false, .. },
        ..
    } = stored.edit.action
    else {
        return Ok(None);
    };
    let own = edits::get(db, replaces)?;
    let is_own = own.is_some_and(|it| it.edit.action.closes(it.author).is_some());
    Ok(Some(is_own || closings::has(db, stored.group, replaces)?))
}

fn facts_of(db: &Connection, stored: &Stored) -> Result<Facts, Error> {
    let local = |id| {
        let found = edits::get(db, id)?;
        let is_text = found
            .as_ref()
            .is_some_and(|it| it.edit.action.content().is_some());
        let local = match found.as_ref().map(|it| &it.fate) {
            Some(Fate::Pending) if is_text && attestations::says_saved(db, id)? => Local::LostText,
            Some(Fate::Pending) => Local::Pending,
            Some(Fate::Refused(_)) => Local::Refused,
            Some(Fate::Decided(_)) | None => Local::Other,
        };
        Ok::<_, Error>((id, local, found.is_some_and(|it| it.moves_to().is_some())))
    };
    let action = &stored.edit.action;
    let names = action.names().into_iter().flatten();
    let names = names.map(|id| local(id).map(|(id, local, _)| (id, local)));
    Ok(Facts {
        id: stored.id(),
        after: stored.edit.after.map(local).transpose()?,
        names: names.collect::<Result<_, _>>()?,
        unnamed: match *action {
            Action::AssignRole { member, .. }
            | Action::Timeout { member, .. }
            | Action::HandOver { member } => Awaited::Member(member),
            Action::CreateInvite { .. } => Awaited::Right,
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => Awaited::Member(stored.author),
        },
        moves: stored.moves_to().is_some(),
        joins: matches!(action, Action::Join { .. } | Action::RequestJoin {}),
        can_unchain: false,
        returns: returning::holds(db, stored.id())?,
        is_stranded: stored.is_stranded(),
        age: Duration::from_micros(now_us().saturating_sub(stored.edit.created_us)),
    })
}

impl Returner {
    /// Attends to the edits that wait, for ever.
    pub(crate) async fn keep_reviewing_waits(self: Arc<Self>) {
        loop {
            let changed = self.link.changed.notified();
            let (due, epoch) = {
                let mut link = self.link.lock();
                let look = link
                    .heed_lost_restrictions()
                    .then(|| Instant::now() + PAUSE);
                let due = link.waits.has_news().then(Instant::now);
                let due = due.or(link.waits.next_due().into_iter().chain(look).min());
                (due.filter(|_| link.trouble().is_none()), link.host.epoch)
            };
            match due {
                None => changed.await,
                Some(due) if due > Instant::now() => drop(timeout_at(due, changed).await),
                // It fails only in a new epoch, which begins with no waits.
                Some(_) => drop(self.attend_to_waits(epoch).await),
            }
        }
    }

    async fn attend_to_waits(&self, epoch: Option<u32>) -> Result<(), Error> {
        self.review_waits(epoch).await?;
        self.send_woken(epoch).await?;
        let asked = {
            let mut link = self.link.lock_in(epoch)?;
            let asked = link.waits.poll(Instant::now());
            link.stop_parked();
            asked
        };
        for (pair, ids) in asked {
            let (found, is_shut_out) = self.verdicts(pair, ids.clone()).await;
            let (mut link, now) = (self.link.lock_in(epoch)?, Instant::now());
            for (id, verdict) in found {
                let saved = verdict.map(|it| matches!(it, Verdict::Saved(_)));
                link.waits.polled(now, pair.0, id, saved);
            }
            link.stop_parked();
            for id in ids.into_iter().filter(|_| is_shut_out) {
                link.waits.scout(now, (pair.0, Awaited::Edit(id)));
            }
        }
        self.send_woken(epoch).await
    }

    /// What the host confirms of some edits. Those that it does not answer for are left out. Also
    /// whether it told this device nothing, as when that is revoked: then only sending an edit can tell.
    async fn verdicts(
        &self,
        (group, author): Pair,
        ids: BTreeSet<EditId>,
    ) -> (Vec<(EditId, Option<Verdict>)>, bool) {
        let (mut known, mut is_shut_out) = (Vec::new(), false);
        for ids in Vec::from_iter(ids).chunks(limits::CALL_ITEMS) {
            let found = self.ask_about(group, author, ids.to_vec(), |_, found| found);
            let Ok((found, report)) = found.await else {
                return (known, true);
            };
            is_shut_out |= found.is_empty() && report.is_none();
            let found: HashMap<_, _> = found.iter().map(|it| (it.id, it.verdict)).collect();
            known.extend(ids.iter().map(|id| (*id, found.get(id).copied())));
        }
        (known, is_shut_out)
    }

    /// Reads from the disk, and tries again until that works. Nothing else would send these edits.
    async fn read_surely<T: Send + 'static>(
        &self,
        read: impl Fn(&Connection) -> Result<T, Error> + Clone + Send + 'static,
    ) -> T {
        loop {
            match self.db.read(read.clone()).await {
                Ok(found) => return found,
                Err(error) => tracing::error!("{error}"),
            }
            sleep(PAUSE).await;
        }
    }

    async fn review_waits(&self, epoch: Option<u32>) -> Result<(), Error> {
        let ids = self
            .link
            .lock_in(epoch)?
            .waits
            .take_unreviewed(Instant::now());
        if ids.is_empty() {
            return Ok(());
        }
        let mut unstored = ids.clone();
        let waiting = self.read_surely(move |db| {
            let each = ids.iter().filter_map(|id| edits::get(db, *id).transpose());
            let with_facts = |it: Stored| Ok((facts_of(db, &it)?, restates_privacy(db, &it)?, it));
            each.map(|it| it.and_then(with_facts))
                .collect::<Result<Vec<_>, Error>>()
        });
        let mut waiting = waiting.await;
        // Where something is lost, one call says which edits of a long chain need it.
        let mut named = BTreeMap::<Pair, BTreeSet<EditId>>::new();
        {
            let link = self.link.lock_in(epoch)?;
            for (facts, _, stored) in &mut waiting {
                let device = link.devices.get(&stored.author);
                facts.can_unchain = stored.unchaining.is_some()
                    || device.is_some_and(|it| it.key.public() == stored.key);
                let awaited = link.retry(&facts.id).and_then(|it| it.edit);
                let follows = awaited.is_some() && awaited == stored.edit.after;
                if follows && link.waits.misses_any(stored.group) {
                    let names = named.entry((stored.group, stored.author)).or_default();
                    names.extend(facts.names.iter().map(|(id, _)| id));
                }
            }
        }
        let mut missing = BTreeSet::new();
        for (pair, ids) in named {
            let found = self.verdicts(pair, ids).await.0.into_iter();
            missing.extend(found.filter_map(|(id, verdict)| verdict.is_none().then_some(id)));
        }
        let (mut link, now) = (self.link.lock_in(epoch)?, Instant::now());
        for (facts, restates, _) in &waiting {
            unstored.remove(&facts.id);
            link.waits.review(now, facts, &missing);
            restates.inspect(|&it| link.waits.restrict(facts.id, it));
        }
        // Another device's edit can be sent from here before a sync has stored it.
        unstored.into_iter().for_each(|id| link.waits.put_off(id));
        link.stop_parked();
        Ok(())
    }

    async fn send_woken(&self, epoch: Option<u32>) -> Result<(), Error> {
        let sent = self.link.lock_in(epoch)?.waits.take_woken();
        self.link.unsaved.notify_one();
        self.link.changed.notify_waiters();
        if sent.is_empty() {
            return Ok(());
        }
        let loaded = self.read_surely(move |db| {
            let load = |(&id, &unchains)| {
                let parcel = Parcel::load(db, id, epoch)?;
                let is_wanted = returning::is_wanted(db, id)?;
                Ok(parcel.map(|parcel| (parcel, is_wanted, unchains)))
            };
            sent.iter().map(load).collect::<Result<Vec<_>, Error>>()
        });
        let (loaded, mut link) = (loaded.await, self.link.lock_in(epoch)?);
        for (parcel, is_wanted, unchains) in loaded.into_iter().flatten() {
            let Parcel {
                stored,
                record,
                grounds,
                precedes_closings,
                ..
            } = parcel;
            if !is_wanted {
                link.waits.end(Instant::now(), stored.group, stored.id());
                (link.client()).settle(stored.group, stored.author, stored.id(), None);
            }
            if link.waits.has(&stored.id()) {
                let unchaining = unchains.then(|| link.unchaining(&stored)).flatten();
                // A lost text has left the order, and must still not pass an earlier change to private.
                let is_restricted = link.waits.restricts((stored.group, stored.author));
                if is_restricted && !precedes_closings && stored.edit.action.content().is_some() {
                    let Stored {
                        group, author, key, ..
                    } = stored;
                    (link.client()).expect(group, author, key, stored.id(), &stored.edit);
                }
                link.note_move(&stored, grounds.is_some());
                let carried = link.carry(&stored, record, !unchains, unchaining.or(grounds));
                carried.unwrap_or_else(|error| tracing::error!("{error}"));
            }
        }
        Ok(())
    }
}
