//! Offering the members' live bodies whenever the host may lack them: in a new epoch, after a view
//! has skipped entries that may have unhidden a post, and once a carrier may deliver an edit bare.
//!
//! An offer is an owner's call for their own bodies. The host asks back for those that it lacks and
//! may keep, and gives them to every replica. So nothing is uploaded twice, and nothing leaves but
//! by the usual answer to a `#want`.
//!
//! The list is on disk, and a post leaves it when the host has shown that it has the post. A round
//! goes through the list in short steps, groups in turn and newest posts first. What is left is tried
//! in ever rarer rounds, or as soon as its group's seal lets it through.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::{BodyRef, GetBodies};
use hearth_core::{Cid, Did, EditId, GroupId, Record, Seq};
use rusqlite::Connection;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::home::Home;
use crate::store::edits::{self, Fate};
use crate::store::offers::{self, Offer};

/// One step's posts, and their records' bytes: what the host asks for in one `#want`.
const STEP_POSTS: usize = 64;
const STEP_BYTES: usize = 32 << 10;
/// A step is followed by a pause this many times as long, so that a thin line or a busy host is left
/// mostly to other work.
const PAUSE_FACTOR: u32 = 3;
const LEAST_PAUSE: Duration = Duration::from_millis(100);
/// The first rest between rounds, which doubles up to the longest.
const REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(600);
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
    Version(Version),
}

struct Version {
    edit: EditId,
    seq: Seq,
    body: BodyRef,
    size_bytes: usize,
    has_parts: bool,
}

/// One pass through the list.
struct Round {
    epoch: u32,
    /// The oldest entry of each group that its seal withholds.
    withheld: HashMap<GroupId, Seq>,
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
        let Some((seq, newest)) = saved.max_by_key(|(seq, _)| *seq) else {
            let may_return = versions.iter().any(|it| it.is_stranded());
            return Ok(if may_return {
                Self::Pending
            } else {
                Self::Nothing
            });
        };
        let Some(record) = newest.record(db)?.filter(|it| !it.uncached) else {
            return Ok(Self::Nothing);
        };
        let (uri, cid) = (record.uri, Cid::of(&record.bytes));
        Ok(Self::Version(Version {
            edit: newest.id(),
            seq,
            body: BodyRef { uri, cid },
            size_bytes: record.bytes.len(),
            has_parts: !Record::parts_of(&record.bytes).is_empty(),
        }))
    }
}

impl Home {
    /// Makes rounds, for ever.
    pub(crate) async fn keep_offering(self: Arc<Self>) {
        let (mut rest, mut listed) = (REST, 1);
        loop {
            let Some(epoch) = self.epoch_to_offer_in() else {
                sleep(REST).await;
                continue;
            };
            let mut round = Round {
                epoch,
                withheld: HashMap::new(),
                has_gained: false,
            };
            let is_new = (std::mem::replace(&mut listed, epoch) != epoch)
                | std::mem::take(&mut self.link.lock().has_new_offers);
            if let Err(error) = self.offer_all(&mut round).await {
                tracing::debug!("bodies cannot be offered now: {error}");
            }
            rest = match is_new || round.has_gained {
                true => REST,
                false => (2 * rest).min(LONGEST_REST),
            };
            let until = Instant::now() + rest;
            sleep(REST).await;
            while Instant::now() < until && !self.is_worth_a_round(&round) {
                sleep(REST).await;
            }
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

    fn is_worth_a_round(&self, last: &Round) -> bool {
        let is_released = |(&group, &seq)| !self.link.lock().is_withheld(group, seq);
        let has_new = self.link.lock().has_new_offers;
        has_new
            || self.epoch_to_offer_in() != Some(last.epoch)
            || last.withheld.iter().any(is_released)
    }

    async fn offer_all(&self, round: &mut Round) -> Result<(), Error> {
        let epoch = round.epoch;
        let due = self
            .db
            .write(move |db| offers::begin(db, epoch).and_then(|()| offers::due(db)));
        let mut turns = VecDeque::from_iter(due.await?.into_iter().map(|pair| (pair, i64::MAX)));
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
            let page = offers::page(db, pair, place, STEP_POSTS)?.into_iter();
            let page = page.map(|offer| Ok((offer, Live::of(db, &offer)?)));
            page.collect::<Result<Vec<_>, Error>>()
        });
        let (mut done, mut missed, mut asked) = (Vec::new(), Vec::new(), Vec::new());
        let (mut next, mut size_bytes) = (None, 0);
        for (offer, live) in page.await? {
            next = Some(offer.place);
            match live {
                Live::Nothing => done.push(offer),
                Live::Pending => {}
                Live::Version(it) if self.link.lock().is_withheld(pair.0, it.seq) => {
                    let oldest = round.withheld.entry(pair.0).or_insert(it.seq);
                    *oldest = it.seq.min(*oldest);
                }
                Live::Version(it) => {
                    size_bytes += it.size_bytes;
                    asked.push((offer, it));
                }
            }
            if size_bytes >= STEP_BYTES {
                break;
            }
        }
        let taken = self.offer_records(pair, &asked).await?;
        for (offer, version) in asked {
            // The host takes the files of a post that it keeps, even while it does not show that.
            let is_whole = match version.has_parts {
                true => paced(self.warm_edit(version.edit)).await?,
                false => taken.contains(&version.body),
            };
            match is_whole {
                true => done.push(offer),
                false => missed.push(offer),
            }
        }
        round.has_gained |= !done.is_empty();
        if !(done.is_empty() && missed.is_empty()) {
            self.db
                .write(move |db| {
                    done.iter()
                        .try_for_each(|offer| offers::remove(db, offer))?;
                    missed.iter().try_for_each(|offer| offers::miss(db, offer))
                })
                .await?;
        }
        Ok(next)
    }

    /// Those of the records that the host has once it has been offered them.
    async fn offer_records(
        &self,
        (group, author): Pair,
        asked: &[(Offer, Version)],
    ) -> Result<HashSet<BodyRef>, Error> {
        if asked.is_empty() {
            return Ok(HashSet::new());
        }
        let member = self.member(Some(author.as_str())).await?;
        let refs = asked.iter().map(|(_, version)| version.body).collect();
        let reply = paced(self.call_within(PATIENCE, &member.device, GetBodies { group, refs }));
        let bodies = match reply.await {
            Ok(reply) if !reply.stale => reply.bodies,
            // The group is gone, or this device is revoked there.
            Err(problem) if problem.error != ProblemCode::Unavailable => Vec::new(),
            _ => return Err(Error::Unavailable("the host cannot answer".into())),
        };
        let named = bodies.iter().map(|body| BodyRef {
            uri: body.uri,
            cid: Cid::of(&body.bytes),
        });
        Ok(named.collect())
    }
}

/// Does one step's work, and then pauses.
async fn paced<T>(work: impl Future<Output = T>) -> T {
    let began = Instant::now();
    let outcome = work.await;
    sleep((PAUSE_FACTOR * began.elapsed()).max(LEAST_PAUSE)).await;
    outcome
}
