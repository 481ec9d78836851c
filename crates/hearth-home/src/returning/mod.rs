//! Bringing one member's edits back to a group, after the host may have lost them.
//!
//! The closings that this server knows of are [recalled](self::reporting) first, and it reports last.
//! The edits' verdicts are looked up, so those that survived cost little. The rest are sent with
//! their attestations. Meanwhile the member's other edits to that group are held, since a new post
//! must not overtake the join that it rests on. What cannot be finished yet rests, and the whole is
//! tried again when what it waits for shows in the log, and ever more rarely otherwise.

mod attesting;
mod confirming;
mod epoch;
mod proving;
mod reporting;
mod stranded;
mod summons;
mod testifying;
mod waits;
mod witnessing;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::Applied;
use hearth_core::wire::call::Body;
use hearth_core::{Action, Class, Did, EditId, Effect, Grounds, GroupId, Verdict, Wait};
use rusqlite::Connection;
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub(crate) use self::reporting::ReadersKnown;
pub(crate) use self::waits::Waits;
pub(crate) use self::witnessing::Unfetched;
use crate::Error;
use crate::connection::{Link, Note};
use crate::home::Home;
use crate::store::attestations;
use crate::store::edits::{self, Fate, Stored};
use crate::store::returning::{self, Returning};

/// A member in a group.
pub(crate) type Pair = (GroupId, Did);

/// How many pairs are at work at once.
const AT_ONCE: usize = 32;
/// How long the next edits wait for the answers to those before them.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// The first rest, which doubles up to the longest.
const REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(600);

/// The pairs that have edits to bring back, or a report to make.
#[derive(Default)]
pub(crate) struct Returns {
    /// Whether a new epoch is known that the disk has yet to hear of. Nothing is sent or supplied.
    pub(crate) reopening: bool,
    pairs: HashMap<Pair, Return>,
    pub(crate) carried: testifying::Carried,
}

#[derive(Default)]
struct Return {
    /// The other edits of the pair, for as long as they are held.
    held: Option<BTreeSet<EditId>>,
    /// Whether they are held for a join that waits for the seal.
    is_behind_join: bool,
    /// When to make the next round.
    due: Option<Instant>,
    is_at_work: bool,
    rests: u32,
    /// The edits whose saving calls for a round at once.
    awaited: HashSet<EditId>,
    /// Whether something waits for an edit whose id is not known, such as someone's joining.
    awaits_unknown: bool,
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

impl Returns {
    /// A new epoch has just been heard of.
    pub(crate) fn reopening() -> Self {
        Self {
            reopening: true,
            ..Self::default()
        }
    }

    pub(crate) fn has(&self, pair: Pair) -> bool {
        self.reopening || self.pairs.contains_key(&pair)
    }

    pub(crate) fn has_any_of(&self, group: GroupId) -> bool {
        self.reopening || self.pairs.keys().any(|pair| pair.0 == group)
    }

    /// Tells of a group whether some pair of it is in a round, or has yet to end its first.
    pub(crate) fn busy_groups(&self) -> impl Fn(GroupId) -> bool {
        let busy = (self.pairs.iter()).filter(|(_, of)| of.is_at_work || of.held.is_some());
        let groups: HashSet<_> = busy.map(|(pair, _)| pair.0).collect();
        move |group| self.reopening || groups.contains(&group)
    }

    /// Starts on a pair, and holds its other edits until the first round is over.
    pub(crate) fn begin(&mut self, pair: Pair) {
        let of = self.pairs.entry(pair).or_default();
        of.held.get_or_insert_default();
        of.due = Some(Instant::now());
    }

    /// Whether a pair's first round is still to end.
    pub(crate) fn holds(&self, pair: Pair) -> bool {
        self.reopening || self.pairs.get(&pair).is_some_and(|of| of.held.is_some())
    }

    /// Whether an edit is held for a join that waits for the seal, and so cannot be sent before that goes.
    pub(crate) fn holds_for_seal(&self, pair: Pair, id: &EditId) -> bool {
        let of = self.pairs.get(&pair).filter(|of| of.is_behind_join);
        (of.and_then(|of| of.held.as_ref())).is_some_and(|held| held.contains(id))
    }

    /// Plans a round for now.
    pub(crate) fn hurry(&mut self, pair: Pair) {
        self.pairs.entry(pair).or_default().due = Some(Instant::now());
    }

    /// One of a pair's own edits has a verdict, which a view need not show.
    pub(crate) fn decided(&mut self, pair: Pair, id: EditId) {
        if self
            .pairs
            .get(&pair)
            .is_some_and(|of| of.awaited.contains(&id))
        {
            self.hurry(pair);
        }
    }

    /// Holds an edit, if its pair's are held.
    pub(crate) fn hold(&mut self, pair: Pair, id: EditId) -> bool {
        if self.reopening {
            self.begin(pair);
        }
        let held = self.pairs.get_mut(&pair).and_then(|of| of.held.as_mut());
        held.map(|held| held.insert(id)).is_some()
    }

    /// Plans another round, for something that waits: for these edits, or with none for an unknown one.
    pub(crate) fn rest(&mut self, pair: Pair, awaited: &[EditId]) {
        let of = self.pairs.entry(pair).or_default();
        of.awaits_unknown |= awaited.is_empty();
        of.awaited.extend(awaited);
        if of.due.is_none() {
            of.due = Some(Instant::now() + (REST * (1 << of.rests.min(10))).min(LONGEST_REST));
            of.rests += 1;
        }
    }

    /// Hurries the pairs that may have waited for one of `entries`, or without those for any.
    pub(crate) fn stir(&mut self, group: GroupId, entries: Option<&[Applied]>) {
        let soon = Instant::now() + REST / 4;
        for (_, of) in self.pairs.iter_mut().filter(|(pair, _)| pair.0 == group) {
            let helps = |Applied { entry, .. }: &Applied| {
                let gives_a_right = matches!(
                    entry.effect,
                    Effect::Standing { .. }
                        | Effect::AssignRole { .. }
                        | Effect::Role { .. }
                        | Effect::Owner { .. }
                );
                of.awaited.contains(&entry.id) || of.awaits_unknown && gives_a_right
            };
            if entries.is_none_or(|all| all.iter().any(helps)) {
                of.due = Some(of.due.map_or(soon, |due| due.min(soon)));
            }
        }
    }

    fn take_due(&mut self) -> Vec<Pair> {
        let (now, reopening) = (Instant::now(), self.reopening);
        let idle = self
            .pairs
            .iter_mut()
            .filter(|(_, of)| !of.is_at_work && !reopening);
        let due = idle.filter_map(|(pair, of)| {
            of.due.take_if(|due| *due <= now)?;
            of.is_at_work = true;
            Some(*pair)
        });
        due.collect()
    }

    fn next_due(&self) -> Option<Instant> {
        let idle = self
            .pairs
            .values()
            .filter(|of| !of.is_at_work && !self.reopening);
        idle.filter_map(|of| of.due).min()
    }

    fn end_round(&mut self, pair: Pair, failed: bool) {
        let Some(of) = self.pairs.get_mut(&pair) else {
            return;
        };
        of.is_at_work = false;
        if failed {
            of.due = Some(Instant::now() + REST);
        } else if of.due.is_none() {
            self.pairs.remove(&pair);
        }
    }
}

impl Parcel {
    /// Each wave has its answers before the next is sent. An abandonment must precede the edit that it stops.
    /// Edits with no attestation
    /// are judged as new, so they follow the others. A retraction that overtook its post would leave
    /// the replies with no parent, and a revocation would undo what its key signed.
    fn wave(&self) -> u8 {
        match self.stored.edit.action {
            Action::Abandon { .. } => 0,
            Action::RevokeKey { .. } => 4,
            Action::Retract { .. } => 3,
            _ => 1 + u8::from(self.grounds.is_none()),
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
    /// Takes up the edits of a pair that the disk lists as returning.
    pub(crate) fn resume_return(&mut self, group: GroupId, author: Did) {
        self.keep_seat(group, author);
        self.returns.begin((group, author));
    }

    fn meets_seal(&self, id: &EditId) -> bool {
        self.retry(id).is_some_and(|it| it.why == Wait::Sealed)
    }

    /// Whether the host has said all that it will for now of an edit that was sent.
    pub(crate) fn has_answered(&self, id: &EditId) -> bool {
        !self.errands.unanswered.contains(id) || self.waits.has(id)
    }
}

impl Home {
    /// Makes the rounds that are due, for ever.
    pub(crate) async fn keep_returning(self: Arc<Self>) {
        let turns = Arc::new(Semaphore::new(AT_ONCE));
        loop {
            let (changed, settled) = (self.changed.notified(), self.settled.notified());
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
                let (home, turns) = (self.clone(), turns.clone());
                tokio::spawn(async move {
                    let _turn = turns.acquire().await;
                    let failed = home.make_round(pair, epoch).await.inspect_err(|error| {
                        tracing::debug!("edits to {} cannot return yet: {error}", pair.0);
                    });
                    let mut link = home.link.lock();
                    if link.host.epoch == epoch {
                        link.returns.end_round(pair, failed.is_err());
                    }
                    home.changed.notify_waiters();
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
        if let Some(of) = self.link_in(epoch)?.returns.pairs.get_mut(&pair) {
            of.is_behind_join = !joins.is_empty();
        }
        self.send_held(pair, epoch, !joins.is_empty()).await?;
        let obstacle = match unrecalled.is_empty() {
            true => self.report(pair, epoch).await?,
            false => Some(unrecalled),
        };
        for awaited in obstacle
            .into_iter()
            .chain((!joins.is_empty()).then_some(joins))
        {
            self.link_in(epoch)?.returns.rest(pair, &awaited);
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
            let link = self.link_in(epoch)?;
            joins.extend(
                ids.iter()
                    .filter(|id| link.moves.contains_key(id) && link.meets_seal(id)),
            );
        }
    }

    /// The link, unless yet another epoch has begun.
    pub(crate) fn link_in(
        &self,
        epoch: Option<u32>,
    ) -> Result<parking_lot::MutexGuard<'_, Link>, Error> {
        let link = Some(self.link.lock()).filter(|link| link.host.epoch == epoch);
        link.ok_or_else(|| Error::Unavailable("the host has started a new epoch".into()))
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
        self.until(Instant::now() + PATIENCE, is_answered).await;
        self.unsaved.notify_one();
        Ok(())
    }

    fn send_parcels(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        wave: &[(Parcel, u64)],
        Sent { edits: sent, joins }: &mut Sent,
    ) -> Result<(), Error> {
        let mut link = self.link_in(epoch)?;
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
                let mut link = self.link_in(epoch)?;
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
                    Ok((
                        (id, is_own),
                        stored
                            .map(|it| it.record(db).map(|record| (it, record)))
                            .transpose()?,
                    ))
                };
                ids.into_iter().map(load).collect::<Result<Vec<_>, Error>>()
            });
            let (loaded, mut link) = (loaded.await?, self.link_in(epoch)?);
            for ((id, is_own), edit) in loaded {
                let class = edit.as_ref().map(|it| it.0.edit.action.class());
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
                    (Some(true), Some((stored, record))) => link.send_now(&stored, record, true)?,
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
    use hearth_core::{Answer, Entry, PublicKey, Retry, Standing};

    use super::*;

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

    #[test]
    fn a_join_hurries_only_those_who_may_wait_for_one() {
        let group = GroupId([1; 20]);
        let [withholder, moderator, joiner] = [1, 2, 3].map(|it| Did::of(&PublicKey([it; 32])));
        let mut returns = Returns::default();
        returns.rest((group, withholder), &[EditId([1; 28])]);
        returns.rest((group, moderator), &[]);
        let rested = Instant::now() + LONGEST_REST;
        returns
            .pairs
            .values_mut()
            .for_each(|of| of.due = Some(rested));
        let entry = Entry {
            seq: 9,
            time_ms: 0,
            id: EditId([2; 28]),
            author: joiner,
            effect: Effect::Standing {
                member: 3,
                did: joiner,
                from: None,
                to: Standing::Active,
                invite: None,
                hides: false,
                hides_reactions: false,
                ends: Vec::new(),
            },
        };
        returns.stir(group, Some(&[Applied { entry, body: None }]));
        let is_hurried = |did| returns.pairs[&(group, did)].due < Some(rested);
        assert_eq!([withholder, moderator].map(is_hurried), [false, true]);
    }
}
