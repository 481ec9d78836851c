//! Paying the texts that the members owe the host.
//!
//! A text is owed from when it is written, whoever delivers its edit. It is owed again in a new epoch,
//! and after a view has skipped entries that may have unhidden its post. The list is on disk, and a post
//! leaves it only on the host's word that a majority has the text on disk, or that it is needless.
//!
//! The host gives that word unasked for most texts that came with their edits. The rest are offered.
//! An offer is a [`KeepTexts`] call. The host asks back for the texts that it lacks and may keep. So
//! nothing is uploaded twice, and nothing leaves but by the usual answer to a `#want`.
//!
//! A round goes through the list in short steps, groups in turn and newest posts first. One is made on
//! each connection, and a few seconds after the list has changed. What is left is tried in ever rarer
//! rounds, or as soon as its group's seal lets it through. `flush` makes rounds of its own, for one
//! member, so that it does not wait for the others on a shared server.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::home::{LINGER_MS, LONGEST_PATIENCE_MS, TEXTS_AT_ONCE};
use hearth_core::wire::call::{KeepTexts, Keeping, KeptTexts, OwnText};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Did, GroupId, Record, Seq};
use rusqlite::Connection;
use tokio::time::{Instant, sleep, timeout};

use super::Writes;
use crate::Error;
use crate::api::{OwedTexts, PayTexts};
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::offers::{self, Offer};
use crate::store::uploads;
use crate::views::CONFIRM_PATIENCE;

/// The bytes of records that one step reads.
const STEP_BYTES: usize = 1 << 20;
/// A step is followed by a pause this many times as long, so that a thin line or a busy host is left
/// mostly to other work. The rounds of `flush` have none.
const PAUSE_FACTOR: u32 = 3;
const LEAST_PAUSE: Duration = Duration::from_millis(100);
/// The first rest between rounds, which doubles up to the longest.
const REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(600);
/// How often `flush` looks whether all is paid.
const LOOK_PERIOD: Duration = Duration::from_millis(50);
/// How long a call waits on a silent line.
const PATIENCE: Duration = Duration::from_secs(10);

/// A member in a group.
type Pair = (GroupId, Did);

/// What there is to offer of a post.
enum Live {
    /// It is retracted, was never saved, or may not be cached.
    Nothing,
    /// An edit of it has yet to be saved in this epoch.
    Pending,
    Version(Box<Version>),
}

pub(super) struct Version {
    pub(super) text: OwnText,
    size_bytes: usize,
    has_parts: bool,
}

/// One pass through the list.
#[derive(Default)]
struct Round {
    epoch: u32,
    /// The member who waits for it. It then offers only their posts.
    flusher: Option<Did>,
    /// The oldest entry of each group that its seal withholds.
    withheld: HashMap<GroupId, Seq>,
    /// The [digest](offers::digest) of what it began with, less what it has struck off.
    left: Option<i64>,
    /// Whether any post has left the list.
    has_gained: bool,
}

impl Live {
    fn of(db: &Connection, offer: &Offer) -> Result<Self, Error> {
        let mut versions = edits::of_post(db, &offer.uri)?;
        versions.retain(|it| it.edit.action.content().is_some());
        if versions.iter().any(|it| it.fate == Fate::Pending) {
            return Ok(Self::Pending);
        }
        let saved = versions.iter().filter_map(|it| Some((it.seq()?, it)));
        let Some((_, newest)) = saved.max_by_key(|(seq, _)| *seq) else {
            let may_return = versions.iter().any(|it| it.is_stranded());
            return Ok(if may_return {
                Self::Pending
            } else {
                Self::Nothing
            });
        };
        let version = Version::of(db, newest)?;
        Ok(version.map_or(Self::Nothing, |it| Self::Version(Box::new(it))))
    }
}

impl Version {
    /// The text of a saved edit, unless it is erased or may not be cached.
    pub(super) fn of(db: &Connection, edit: &Stored) -> Result<Option<Self>, Error> {
        let record = edit.record(db)?.filter(|it| !it.uncached);
        Ok(record.zip(edit.seq()).map(|(record, seq)| Self {
            text: OwnText::of(record.uri.post, edit.id(), seq),
            size_bytes: record.bytes.len(),
            has_parts: !Record::parts_of(&record.bytes).is_empty(),
        }))
    }
}

impl Writes {
    /// Makes rounds, for ever.
    pub(crate) async fn keep_offering(self: Arc<Self>) {
        let (mut rest, mut listed) = (REST, None);
        loop {
            let Some(epoch) = self.epoch_to_offer_in() else {
                listed = None;
                timeout(REST, self.flushing.notified()).await.ok();
                continue;
            };
            let mut round = Round {
                epoch,
                ..Round::default()
            };
            let is_new = (listed.replace(epoch) != Some(epoch))
                | std::mem::take(&mut self.link.lock().has_new_offers);
            if let Err(error) = self.offer_all(&mut round).await {
                tracing::debug!("bodies cannot be offered now: {error}");
            }
            rest = match is_new || round.has_gained {
                true => REST,
                false => (2 * rest).min(LONGEST_REST),
            };
            let wait = if round.left == Some(0) {
                LONGEST_REST
            } else {
                rest
            };
            tokio::select! {
                () = self.flushing.notified() => listed = None,
                _ = timeout(wait, self.until_worth_a_round(&round)) => {}
            }
        }
    }

    /// Pays what a member owes without delay, and waits for that.
    pub(crate) async fn pay_texts(
        &self,
        member: &Member,
        request: PayTexts,
    ) -> Result<OwedTexts, Error> {
        let (did, wait) = (member.did, Duration::from_millis(request.wait_ms.into()));
        let count = move |db: &_| {
            Ok(offers::count(db, &did)?
                + uploads::count(db, &did)?
                + offers::count_in_doubt(db, &did)?)
        };
        let began = Instant::now();
        let deadline = began + wait.max(CONFIRM_PATIENCE);
        let mut behind = self.views.catch_up(member, deadline).await?;
        if behind.is_empty() {
            behind = self.list_unseen_debts(member, deadline).await?;
        }
        if behind.is_empty() {
            behind = self.finish_guesses(did, deadline).await?;
        }
        let watch = async {
            loop {
                let owed = self.db.read(count).await?;
                if owed == 0 || began.elapsed() >= wait {
                    return Ok::<_, Error>(owed);
                }
                sleep((began.elapsed() / 8).clamp(LOOK_PERIOD, REST)).await;
            }
        };
        let owed = tokio::select! {
            owed = watch => owed?,
            never = self.keep_offering_for(did) => never,
        };
        if owed > 0 {
            self.flushing.notify_one();
        } else if behind.is_empty() {
            self.end_flush(did);
        }
        Ok(OwedTexts { owed, behind })
    }

    async fn keep_offering_for(&self, member: Did) -> ! {
        let began = Instant::now();
        loop {
            if let Some(epoch) = self.epoch_to_offer_in() {
                let mut round = Round {
                    epoch,
                    flusher: Some(member),
                    ..Round::default()
                };
                self.offer_all(&mut round).await.ok();
            }
            sleep((began.elapsed() / 8).max(REST)).await;
        }
    }

    /// Adds posts to the list.
    pub(crate) async fn owe_offers(
        &self,
        add: impl FnOnce(&Connection) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        self.db.write(add).await?;
        self.link.lock().has_new_offers = true;
        Ok(())
    }

    /// The host's epoch, if there is a connection and the disk has heard of that epoch.
    fn epoch_to_offer_in(&self) -> Option<u32> {
        let link = self.link.lock();
        (link.host().epoch).filter(|_| link.trouble().is_none() && !link.is_reopening())
    }

    async fn until_worth_a_round(&self, last: &Round) {
        let has_changed = async {
            let period = Duration::from_millis(LINGER_MS / 2);
            // If the disk fails, only time brings another round.
            while (self.db.read(offers::digest).await.ok().zip(last.left))
                .is_none_or(|(now, left)| now == left)
            {
                sleep(period).await;
            }
            sleep(period).await;
            let word = async {
                while self.link.lock().client().awaits_word() {
                    sleep(REST).await;
                }
            };
            timeout(Duration::from_millis(LONGEST_PATIENCE_MS), word)
                .await
                .ok();
        };
        let is_urgent = async {
            sleep(REST).await;
            while !self.is_urgent(last) {
                sleep(REST).await;
            }
        };
        tokio::select! {
            () = has_changed => {}
            () = is_urgent => {}
        }
    }

    fn is_urgent(&self, last: &Round) -> bool {
        let is_released = |(&group, &seq)| !self.link.lock().seal_withholds(group, seq);
        let has_new = self.link.lock().has_new_offers;
        has_new
            || self.epoch_to_offer_in() != Some(last.epoch)
            || last.withheld.iter().any(is_released)
    }

    async fn offer_all(&self, round: &mut Round) -> Result<(), Error> {
        let epoch = round.epoch;
        let due = self.db.write(move |db| {
            offers::begin(db, epoch)?;
            Ok((offers::due(db)?, offers::digest(db)?))
        });
        let (mut due, digest) = due.await?;
        due.retain(|(_, owner)| round.flusher.is_none_or(|it| it == *owner));
        round.left = Some(digest);
        let mut turns = VecDeque::from_iter(due.into_iter().map(|pair| (pair, i64::MAX)));
        while let Some((pair, place)) = turns.pop_front()
            && self.epoch_to_offer_in() == Some(epoch)
        {
            match self.offer_some(round, pair, place).await {
                Ok(next) => turns.extend(next.map(|place| (pair, place))),
                Err(error) => tracing::debug!("bodies of {} cannot be offered: {error}", pair.0),
            }
        }
        Ok(())
    }

    /// Offers the next posts from before `place`, and says where to go on, unless that is the end.
    async fn offer_some(
        &self,
        round: &mut Round,
        pair: Pair,
        place: i64,
    ) -> Result<Option<i64>, Error> {
        let page = self.db.read(move |db| {
            let (mut step, mut size_bytes) = (Vec::new(), 0);
            for offer in offers::page(db, pair, place, TEXTS_AT_ONCE)? {
                let live = Live::of(db, &offer)?;
                if let Live::Version(it) = &live {
                    // A post's files take long, so they end the step.
                    size_bytes += if it.has_parts {
                        STEP_BYTES
                    } else {
                        it.size_bytes
                    };
                }
                step.push((offer, live));
                if size_bytes >= STEP_BYTES {
                    break;
                }
            }
            Ok(step)
        });
        let (mut done, mut missed, mut asked) = (Vec::new(), Vec::new(), Vec::new());
        let mut next = None;
        for (offer, live) in page.await? {
            next = Some(offer.place);
            match live {
                Live::Nothing => done.push(offer),
                Live::Pending => {}
                Live::Version(it) => {
                    let seq = it.text.seq;
                    if self.link.lock().seal_withholds(pair.0, seq) {
                        let oldest = round.withheld.entry(pair.0).or_insert(seq);
                        *oldest = seq.min(*oldest);
                    }
                    asked.push((offer, *it));
                }
            }
        }
        let began = Instant::now();
        let versions = Vec::from_iter(asked.iter().map(|(_, version)| version));
        let answers = self.offer_texts(pair, &versions).await?;
        next = asked
            .get(answers.len().max(1))
            .map_or(next, |it| Some(it.0.place + 1));
        for ((offer, version), answer) in asked.iter().zip(answers) {
            // The host takes the files of a post that it keeps, even while it does not show that.
            let is_paid = match version.has_parts {
                true => self.warm_edit(version.text.edit).await?,
                false => answer.is_some_and(|it| it != Keeping::Owed),
            };
            match (is_paid, answer) {
                (true, _) => done.push(*offer),
                (false, None) => missed.push((*offer, offer.misses + 1)),
                (false, Some(_)) => missed.extend((offer.misses > 0).then_some((*offer, 0))),
            }
        }
        round.has_gained |= !done.is_empty();
        if !(done.is_empty() && missed.is_empty()) {
            let struck: i64 = done.iter().map(|offer| offer.place).sum();
            self.db
                .write(move |db| {
                    done.iter()
                        .try_for_each(|offer| offers::remove(db, offer))?;
                    missed
                        .iter()
                        .try_for_each(|(offer, misses)| offers::set_misses(db, offer, *misses))
                })
                .await?;
            round.left = round.left.map(|left| left - struck);
        }
        if !asked.is_empty() && round.flusher.is_none() {
            sleep((PAUSE_FACTOR * began.elapsed()).max(LEAST_PAUSE)).await;
        }
        Ok(next)
    }

    /// The host's word on each of the first texts, or on all. It has none for a device that it refuses.
    pub(super) async fn offer_texts(
        &self,
        (group, author): Pair,
        asked: &[&Version],
    ) -> Result<Vec<Option<Keeping>>, Error> {
        if asked.is_empty() {
            return Ok(Vec::new());
        }
        let member = self.members.member(Some(author.as_str())).await?;
        let texts = asked.iter().map(|version| version.text).collect();
        let call = KeepTexts { group, texts };
        match self.link.call_within(PATIENCE, &member.device, call).await {
            Ok(KeptTexts {
                stale: false,
                texts,
            }) => Ok(texts.into_iter().map(Some).collect()),
            // The group is gone, or this device is revoked there.
            Err(Problem {
                error: ProblemCode::NotFound | ProblemCode::Forbidden,
                ..
            }) => Ok(vec![None; asked.len()]),
            _ => Err(Error::Unavailable("the host cannot answer".into())),
        }
    }
}
