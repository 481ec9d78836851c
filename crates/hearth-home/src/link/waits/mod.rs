//! Which edits wait for what, after the host has lost data. It has no disk, socket or clock.
//!
//! An edit that needs something which the host lacks is *parked*: it is no longer sent, and stands in
//! a queue for that thing. The queue is woken when the thing shows in the log. Since a member need not
//! be able to read the log, each queue is also polled, ever more rarely. So waiting costs nothing for
//! each edit, and little for each thing that is missing.
//!
//! An edit that only follows a parked one, by its `after`, passes it. It still keeps behind the
//! edits before that which are on their way, and behind a join.

#![expect(
    clippy::expect_used,
    clippy::indexing_slicing,
    reason = "each id in its indexes is that of a waiter, and each key that of a queue"
)]

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use hearth_core::{Did, EditId, Effect, Entry, GroupId, Retry, Wait};
use tokio::time::Instant;

use super::Pair;

/// For how long a thing must be missing before the edits that wait for it are stranded.
const PATIENCE: Duration = Duration::from_secs(45);
/// How many new connections begin that time anew.
const RENEWALS: u8 = 3;
/// How long a wait lasts before it is reviewed. Most end sooner.
const GRACE: Duration = Duration::from_millis(500);
/// A queue is polled after a quarter of its age, within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// How soon a group's queues are polled after one of them has been found to be over. The pause then doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// How long a woken queue keeps its age, in case its edits come back.
const LINGER: Duration = Duration::from_secs(5);

/// What a queue waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Awaited {
    Founding,
    Edit(EditId),
    /// This member's joining.
    Member(Did),
    /// Whatever gave an invite's maker the right.
    Right,
}

type Key = (GroupId, Awaited);

/// What this server's disk has of an edit that another depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Local {
    Pending,
    /// It is pending, and is a text that the host has lost.
    LostText,
    /// It was given up on, so is on its way only if it has been woken.
    Refused,
    /// It is someone else's, or has had a verdict.
    Other,
}

/// What a review needs to know of an edit.
#[derive(Clone, Debug)]
pub(crate) struct Facts {
    pub(crate) id: EditId,
    /// Its `after`, and whether that changes its author's standing.
    pub(crate) after: Option<(EditId, Local, bool)>,
    pub(crate) names: Vec<(EditId, Local)>,
    /// What it waits for if the host names no edit.
    pub(crate) unnamed: Awaited,
    /// Whether it changes its author's standing.
    pub(crate) moves: bool,
    pub(crate) joins: bool,
    pub(crate) can_unchain: bool,
    /// Whether it returns, and so is sent in a run of its own.
    pub(crate) returns: bool,
    pub(crate) is_stranded: bool,
    /// How long ago it was written.
    pub(crate) age: Duration,
}

#[derive(Debug)]
struct Waiter {
    pair: Pair,
    /// The host's last word, if it has told this edit to wait. Otherwise another keeps behind it.
    told: Option<(Wait, Option<EditId>)>,
    /// Whether that word is about the copy that was last sent.
    is_answered: bool,
    queue: Option<Awaited>,
    /// Whether it has been taken out of the client.
    is_stopped: bool,
    /// The queue for which it was sent to see whether the wait is over.
    scouts: Option<Awaited>,
    cause: Cause,
    moves: bool,
    is_stranded: bool,
}

/// Why an edit is parked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    /// It needs what it waits for. Whatever passes it must keep behind this edit instead.
    Needs(Option<EditId>),
    /// It keeps behind its `after`.
    Follows,
    /// It has passed its `after`, and keeps behind an earlier edit.
    Passed,
}

#[derive(Debug)]
struct Queue {
    edits: BTreeSet<EditId>,
    since: Instant,
    renewals: u8,
    due: Instant,
    /// When a poll last found another wait of its group to be over.
    stirred: Option<Instant>,
    /// When an edit was last sent from it.
    woken: Option<Instant>,
    /// The edit that was last sent to try. The queue keeps its age until that is answered.
    scout: Option<EditId>,
    is_lost: bool,
    /// The awaited edit is rejected, which is not enough for an edit that was once saved.
    is_rejected: bool,
}

/// The edits that have been told to wait, in one epoch.
#[derive(Debug, Default)]
pub(crate) struct Waits {
    waiters: HashMap<EditId, Waiter>,
    queues: BTreeMap<Key, Queue>,
    polls: BTreeSet<(Instant, Key)>,
    /// Each edit that is on its way, with one that the client holds and that waits for it.
    followers: BTreeMap<EditId, Vec<EditId>>,
    /// The parked edit that each withdrawal on its way may settle.
    withdrawals: HashMap<EditId, EditId>,
    /// The edits that a seal holds, by the host's last word.
    sealed: BTreeSet<EditId>,
    unreviewed: BTreeSet<EditId>,
    review_due: Option<Instant>,
    stopped: Vec<(Pair, EditId)>,
    lacking: Vec<(Pair, EditId)>,
    stranded: Vec<EditId>,
    woken: BTreeMap<EditId, bool>,
    restrictions: BTreeMap<EditId, Restriction>,
    /// Those who have waited in vain for something since the host was last away.
    disappointed: HashSet<Pair>,
    /// The edits that are in the client's order, and not yet on disk. They cannot be listed as lost.
    pub(crate) staged: BTreeSet<EditId>,
}

/// A waiting profile that is not public.
#[derive(Debug, Default)]
struct Restriction {
    /// Whether the one that it replaces was private too.
    restates: bool,
    /// The texts that have been listed as lost for its sake.
    texts: BTreeSet<EditId>,
}

impl Local {
    fn is_pending(self) -> bool {
        matches!(self, Self::Pending | Self::LostText)
    }
}

impl Waiter {
    fn new(pair: Pair) -> Self {
        Self {
            pair,
            told: None,
            is_answered: false,
            queue: None,
            is_stopped: false,
            scouts: None,
            cause: Cause::Follows,
            moves: false,
            is_stranded: false,
        }
    }
}

impl Waits {
    /// Whether an edit has been told to wait, so that sending it again is no one else's job.
    pub(crate) fn has(&self, id: &EditId) -> bool {
        self.waiters.get(id).is_some_and(|it| it.told.is_some())
    }

    /// Whose edit this is, and to which group, if it waits.
    pub(crate) fn pair_of(&self, id: &EditId) -> Option<Pair> {
        self.waiters.get(id).map(|it| it.pair)
    }

    /// Whether an edit is listed as lost.
    pub(crate) fn is_stranded(&self, id: &EditId) -> bool {
        self.waiters.get(id).is_some_and(|it| it.is_stranded)
    }

    /// Notes that a waiting edit makes its group private, or `restates` that it is.
    pub(crate) fn restrict(&mut self, id: EditId, restates: bool) {
        if self.has(&id) {
            self.restrictions.entry(id).or_default().restates = restates;
        }
    }

    /// The texts that are listed as lost behind such an edit.
    pub(crate) fn texts_behind(&self, id: &EditId) -> Vec<EditId> {
        let texts = self
            .restrictions
            .get(id)
            .into_iter()
            .flat_map(|it| &it.texts);
        texts.copied().filter(|it| self.has(it)).collect()
    }

    /// Whether a member has such an edit.
    pub(crate) fn restricts(&self, pair: Pair) -> bool {
        (self.restrictions.keys()).any(|id| self.waiters[id].pair == pair)
    }

    /// Those of them that are listed as lost.
    pub(crate) fn lost_restrictions(&self) -> Vec<(Pair, EditId, bool)> {
        let each = self
            .restrictions
            .iter()
            .map(|(id, it)| (&self.waiters[id], *id, it.restates));
        let lost = each.filter(|it| it.0.is_stranded);
        lost.map(|(waiter, id, it)| (waiter.pair, id, it)).collect()
    }

    /// One of those holds nothing back any more.
    pub(crate) fn lift(&mut self, now: Instant, group: GroupId, id: EditId) {
        self.restrictions.remove(&id);
        self.wake(now, (group, Awaited::Edit(id)));
    }

    /// Parks an edit that the client holds for one which is listed as lost, and lists it too.
    pub(crate) fn hold(&mut self, now: Instant, pair: Pair, id: EditId, lost: EditId) {
        if self.staged.contains(&id) {
            return;
        }
        let waiter = self.waiters.entry(id).or_insert_with(|| Waiter::new(pair));
        (waiter.told, waiter.is_answered) = (Some((Wait::Waiting, Some(lost))), true);
        self.unreviewed.remove(&id);
        (self.restrictions.entry(lost)).and_modify(|it| it.texts.extend([id]));
        self.block(now, id, Awaited::Edit(lost), None);
        self.strand(id);
    }

    /// Whether anything is known to be missing in a group.
    pub(crate) fn misses_any(&self, group: GroupId) -> bool {
        self.keys_of(group).next().is_some()
    }

    /// Takes the host's word that an edit has no verdict for now.
    pub(crate) fn hear(&mut self, now: Instant, pair: Pair, id: EditId, retry: Retry) {
        let waits = matches!(retry.why, Wait::Waiting | Wait::UnknownGroup);
        let says_nothing = matches!(
            retry.why,
            Wait::GivenUp | Wait::Busy | Wait::NoMajority | Wait::Text
        );
        if says_nothing {
            return;
        }
        if !retry.why.is_seal() {
            self.sealed.remove(&id);
        } else if self.sealed.insert(id) {
            self.doubt_followers(now, pair.0, id);
        }
        if !(waits || self.has(&id)) {
            return;
        }
        let waiter = self.waiters.entry(id).or_insert_with(|| Waiter::new(pair));
        let is_news = waiter.told.replace((retry.why, retry.edit)) != Some((retry.why, retry.edit));
        if is_news || !waiter.is_answered {
            let scouted = waiter.scouts.take_if(|_| is_news);
            waiter.is_answered = waits;
            self.unpark(id);
            self.unreviewed.remove(&id);
            if waits {
                self.doubt(now, id);
            }
            if let Some(awaited) = scouted {
                self.wake(now, (pair.0, awaited));
            }
        }
    }

    /// An edit has a verdict, or is given up on.
    pub(crate) fn end(&mut self, now: Instant, group: GroupId, id: EditId) {
        self.unpark(id);
        self.followers.remove(&id);
        self.restrictions.remove(&id);
        self.sealed.remove(&id);
        if let Some(awaited) = self.waiters.remove(&id).and_then(|it| it.scouts) {
            self.stir(now, (group, awaited));
            self.wake(now, (group, awaited));
        }
        if let Some(withdrawn) = self.withdrawals.remove(&id) {
            self.resend(withdrawn);
        }
        if id.founded_group() == group {
            self.wake(now, (group, Awaited::Founding));
        }
        self.wake(now, (group, Awaited::Edit(id)));
    }

    /// A withdrawal of `target` is being sent, after which that may get a verdict at once.
    pub(crate) fn withdraw(&mut self, withdrawal: EditId, target: EditId) {
        if self.has(&target) {
            self.withdrawals.insert(withdrawal, target);
        }
    }

    /// Takes a new entry of a group's log.
    pub(crate) fn see(&mut self, now: Instant, group: GroupId, entry: &Entry) {
        let given = match entry.effect {
            Effect::Found { .. } => Some(Awaited::Founding),
            Effect::Standing { did, .. } => Some(Awaited::Member(did)),
            Effect::AssignRole { .. } | Effect::Role { .. } | Effect::Owner { .. } => {
                Some(Awaited::Right)
            }
            _ => None,
        };
        for awaited in given.into_iter().chain([Awaited::Edit(entry.id)]) {
            self.wake(now, (group, awaited));
        }
        // Another device's copy may have been saved while this one was parked.
        self.resend(entry.id);
    }

    /// A view has skipped entries, so any of its group's waits may be over.
    pub(crate) fn jumped(&mut self, now: Instant, group: GroupId) {
        for key in Vec::from_iter(self.keys_of(group)) {
            self.plan(key, now);
        }
    }

    /// The host is back. While it was away nobody else could return either, so patience begins anew.
    /// It does so only a few times, or on a link that often breaks nothing would be lost.
    pub(crate) fn reconnected(&mut self, now: Instant) {
        self.disappointed.clear();
        for queue in self.queues.values_mut() {
            if !queue.is_lost && queue.renewals < RENEWALS {
                (queue.since, queue.renewals) = (now, queue.renewals + 1);
            }
        }
    }

    /// When there is next something to review or to poll.
    pub(crate) fn next_due(&self) -> Option<Instant> {
        let poll = self.polls.first().map(|(due, _)| *due);
        poll.into_iter().chain(self.review_due).min()
    }

    /// The edits to take out of the client.
    pub(crate) fn take_stopped(&mut self) -> Vec<(Pair, EditId)> {
        std::mem::take(&mut self.stopped)
    }

    /// The edits that were found to need a missing one. The client need not have heard that from the host.
    pub(crate) fn take_lacking(&mut self) -> Vec<(Pair, EditId)> {
        std::mem::take(&mut self.lacking)
    }

    /// The edits to list as lost.
    pub(crate) fn take_stranded(&mut self) -> Vec<EditId> {
        std::mem::take(&mut self.stranded)
    }

    /// Whether there are edits to send again or to take out of the client.
    pub(crate) fn has_news(&self) -> bool {
        !(self.woken.is_empty() && self.stopped.is_empty() && self.stranded.is_empty())
    }

    /// The edits to send again, each with whether to unchain it.
    pub(crate) fn take_woken(&mut self) -> BTreeMap<EditId, bool> {
        std::mem::take(&mut self.woken)
    }

    /// The edits to [review](Self::review) now, oldest first.
    pub(crate) fn take_unreviewed(&mut self, now: Instant) -> BTreeSet<EditId> {
        match self.review_due.take_if(|due| *due <= now) {
            Some(_) => std::mem::take(&mut self.unreviewed),
            None => BTreeSet::new(),
        }
    }

    /// An edit could not be reviewed, so the host's next answer calls for that again.
    pub(crate) fn put_off(&mut self, id: EditId) {
        (self.waiters.entry(id)).and_modify(|it| it.is_answered = false);
    }

    /// Has an edit reviewed.
    fn doubt(&mut self, now: Instant, id: EditId) {
        self.unreviewed.insert(id);
        self.review_due.get_or_insert(now + GRACE);
    }

    /// Parks an edit, unchains it, or leaves it to the client. The host is known to have no verdict
    /// on the edits that are `missing`.
    pub(crate) fn review(&mut self, now: Instant, facts: &Facts, missing: &BTreeSet<EditId>) {
        let id = facts.id;
        let Some(waiter) = self.waiters.get_mut(&id).filter(|it| it.is_answered) else {
            return;
        };
        waiter.moves = facts.moves;
        waiter.is_stranded |= facts.is_stranded;
        let (pair, told) = (waiter.pair, waiter.told);
        let awaited = match told {
            Some((Wait::UnknownGroup, _)) => return self.block(now, id, Awaited::Founding, None),
            Some((_, Some(awaited))) => awaited,
            _ => return self.block(now, id, facts.unnamed, None),
        };
        let named = facts.names.iter().find(|(name, _)| *name == awaited);
        let after = facts.after.filter(|it| it.0 == awaited);
        let Some((before, local, moves)) = after else {
            return match self.is_blocked(awaited, named.map_or(Local::Other, |it| it.1)) {
                true => {
                    self.block(now, id, Awaited::Edit(awaited), None);
                    self.backdate(now, pair, awaited, facts.age);
                }
                false => self.queue_behind(now, facts, awaited),
            };
        };

        let holds_up = |moves: bool| !facts.can_unchain || moves && !facts.joins;
        let stands = (self.has(&before) || local.is_pending()) && !self.is_withheld(before, local)
            || !facts.can_unchain
            || local == Local::Refused && holds_up(moves);
        if stands {
            let before = self.waiters.entry(before).or_insert(Waiter::new(pair));
            before.is_stranded |= !local.is_pending() && before.told.is_none();
        }
        let mut ahead = stands.then_some(before);
        while let Some(it) = ahead.and_then(|id| self.waiters.get(&id))
            && let (Some(_), Cause::Needs(earlier)) = (it.queue, it.cause)
            && !holds_up(it.moves)
        {
            ahead = earlier.filter(|id| self.waiters.contains_key(id));
        }
        // The host would say the same once this edit came first, but only of one edit at a time.
        let is_lacking = |&&(name, local): &&(EditId, Local)| {
            (name == awaited || missing.contains(&name)) && self.is_blocked(name, local)
        };
        match (facts.names.iter().find(is_lacking), ahead) {
            (Some(&(name, _)), _) => {
                self.block(now, id, Awaited::Edit(name), ahead);
                self.backdate(now, pair, name, facts.age);
                // The client may have held it back for all the time that the other has waited.
                if ahead.is_some_and(|it| self.waits_in_vain(it)) {
                    self.strand(id);
                }
            }
            (None, Some(ahead)) if ahead != before => {
                self.park(now, id, Awaited::Edit(ahead), Cause::Passed);
            }
            (None, Some(_)) if !self.is_blocked(before, local) => {
                self.queue_behind(now, facts, before)
            }
            (None, Some(_)) => self.park(now, id, Awaited::Edit(before), Cause::Follows),
            (None, None) => {
                self.park(now, id, Awaited::Edit(before), Cause::Passed);
                self.resend(id);
            }
        }
    }

    /// Polls the queues that are due. Returns the edits whose verdicts are to be looked up, by a
    /// member who waits for them. For what has no id, one edit of the queue is sent to try.
    pub(crate) fn poll(&mut self, now: Instant) -> BTreeMap<Pair, BTreeSet<EditId>> {
        let mut asked = BTreeMap::<_, BTreeSet<_>>::new();
        while let Some(&(due, key)) = self.polls.first()
            && due <= now
        {
            let queue = &self.queues[&key];
            let Some(&first) = queue.edits.first() else {
                let scout = queue.scout.and_then(|it| self.waiters.get(&it));
                let is_out = scout.is_some_and(|it| it.scouts == Some(key.1));
                let lingers = queue.woken.map(|it| it + LINGER).filter(|&it| it > now);
                match lingers.or(is_out.then(|| now + PAUSES.0)) {
                    Some(end) => self.plan(key, end),
                    None => drop((self.polls.pop_first(), self.queues.remove(&key))),
                }
                continue;
            };
            self.plan(key, queue.next_poll(now));
            if let Awaited::Edit(awaited) = key.1 {
                let pair = self.waiters[&first].pair;
                asked.entry(pair).or_default().insert(awaited);
            } else {
                self.is_missing(now, key);
                self.scout(now, key);
            }
        }
        asked
    }

    /// Sends the first edit of a queue, to see whether the wait is over.
    pub(crate) fn scout(&mut self, now: Instant, key: Key) -> Option<()> {
        let queue = self.queues.get_mut(&key)?;
        let first = *queue.edits.first()?;
        (queue.woken, queue.scout) = (Some(now), Some(first));
        self.waiters.get_mut(&first).expect("it is parked").scouts = Some(key.1);
        self.resend(first);
        Some(())
    }

    /// Takes the host's answer to a poll: whether the edit is saved, if it has a verdict.
    pub(crate) fn polled(&mut self, now: Instant, group: GroupId, id: EditId, saved: Option<bool>) {
        let key = (group, Awaited::Edit(id));
        let Some(queue) = self.queues.get_mut(&key) else {
            return;
        };
        let was_rejected = std::mem::replace(&mut queue.is_rejected, saved == Some(false));
        if saved.is_some_and(|saved| saved || !was_rejected) {
            self.stir(now, key);
            self.wake(now, key);
        } else if self.waiters.get(&id).is_none_or(|it| it.is_stranded) {
            // What waits for an edit of this server's is lost only once that is, and need not wait anew.
            if self.waits_in_vain(id) {
                self.queues.entry(key).and_modify(|it| it.is_lost = true);
            }
            self.is_missing(now, key);
        }
    }

    /// A wait is over, and no log told of that. What is sent now may free the next thing that is awaited, as in a thread.
    fn stir(&mut self, now: Instant, over: Key) {
        if self
            .queues
            .get(&over)
            .is_some_and(|it| it.stirred == Some(now))
        {
            return;
        }
        for key in Vec::from_iter(self.keys_of(over.0)) {
            let queue = self.queues.get_mut(&key).expect("it is listed");
            queue.stirred = Some(now);
            let due = queue.due.min(now + FIRST_PAUSE);
            self.plan(key, due);
        }
    }

    /// Whether an edit is a lost text that a seal holds. New edits may pass that seal, for as long as anyone is away.
    fn is_withheld(&self, id: EditId, local: Local) -> bool {
        local == Local::LostText && self.sealed.contains(&id)
    }

    /// Whether an edit is parked for something that has been missing for too long.
    fn waits_in_vain(&self, id: EditId) -> bool {
        let queue = (self.waiters.get(&id)).and_then(|it| self.queues.get(&(it.pair.0, it.queue?)));
        queue.is_some_and(|it| it.is_lost)
    }

    fn keys_of(&self, group: GroupId) -> impl Iterator<Item = Key> {
        let all = (group, Awaited::Founding)..=(group, Awaited::Right);
        self.queues.range(all).map(|(key, _)| *key)
    }

    /// Whether an edit that has no verdict is lost, or needs something that is.
    fn is_blocked(&self, id: EditId, local: Local) -> bool {
        match self.waiters.get(&id).filter(|it| it.told.is_some()) {
            _ if self.is_withheld(id, local) => true,
            Some(waiter) => waiter.queue.is_some() && matches!(waiter.cause, Cause::Needs(_)),
            None => !local.is_pending(),
        }
    }

    /// Keeps an edit behind one that is not blocked. The client sees to that for a chain that it has
    /// whole and seals itself, which is cheap to try again.
    fn queue_behind(&mut self, now: Instant, facts: &Facts, awaited: EditId) {
        let (id, waiter) = (facts.id, &self.waiters[&facts.id]);
        let (pair, is_apart) = (waiter.pair, waiter.is_stopped || facts.returns);
        let ahead = self.waiters.entry(awaited).or_insert(Waiter::new(pair));
        match is_apart || ahead.queue.is_some() {
            true => self.park(now, id, Awaited::Edit(awaited), Cause::Follows),
            false => self.followers.entry(awaited).or_default().push(id),
        }
    }

    /// The client may have held an edit back behind one that has waited in vain. What it lacks was missing
    /// all that time too, so its wait counts from when it was written, `age` ago.
    fn backdate(&mut self, now: Instant, pair: Pair, awaited: EditId, age: Duration) {
        if self.disappointed.contains(&pair) && !self.waiters.contains_key(&awaited) {
            let (key, written) = (
                (pair.0, Awaited::Edit(awaited)),
                now.checked_sub(age.min(PATIENCE)),
            );
            let queue = self.queues.get_mut(&key).expect("the edit is parked");
            queue.since = queue.since.min(written.unwrap_or(now));
            self.is_missing(now, key);
        }
    }

    fn block(&mut self, now: Instant, id: EditId, awaited: Awaited, ahead: Option<EditId>) {
        self.park(now, id, awaited, Cause::Needs(ahead));
        if awaited != Awaited::Founding {
            self.lacking.push((self.waiters[&id].pair, id));
        }
    }

    fn park(&mut self, now: Instant, id: EditId, awaited: Awaited, cause: Cause) {
        let was_parked = self.unpark(id);
        let waiter = self.waiters.get_mut(&id).expect("it is reviewed");
        (waiter.queue, waiter.cause) = (Some(awaited), cause);
        let (pair, is_news) = (waiter.pair, waiter.scouts.take().is_none() && !was_parked);
        // The client chains new edits to a join only while it has that.
        if !waiter.moves || waiter.is_stranded || cause == Cause::Passed {
            self.stop(id);
        }
        let key = (pair.0, awaited);
        let queue = self.queues.entry(key).or_insert_with(|| {
            self.polls.insert((now + PAUSES.0, key));
            Queue {
                edits: BTreeSet::new(),
                since: now,
                renewals: 0,
                due: now + PAUSES.0,
                stirred: None,
                woken: None,
                scout: None,
                is_lost: false,
                is_rejected: false,
            }
        });
        queue.edits.insert(id);
        if is_news {
            // The thing may have come since the host's answer.
            let due = queue.due.min(now + PAUSES.0);
            self.plan(key, due);
        }
        // An edit that was only being tried may have gained followers meanwhile.
        if is_news || self.followers.contains_key(&id) {
            self.doubt_followers(now, pair.0, id);
        }
    }

    /// Has all that keeps behind an edit reviewed, since that is no longer on its way.
    fn doubt_followers(&mut self, now: Instant, group: GroupId, id: EditId) {
        let parked = self.queues.get(&(group, Awaited::Edit(id))).into_iter();
        let mut doubtful = Vec::from_iter(parked.flat_map(|queue| &queue.edits).copied());
        doubtful.retain(|id| !matches!(self.waiters[id].cause, Cause::Needs(_)));
        doubtful.extend(self.followers.remove(&id).unwrap_or_default());
        while let Some(id) = doubtful.pop() {
            doubtful.extend(self.followers.remove(&id).unwrap_or_default());
            self.doubt(now, id);
        }
    }

    /// Takes an edit out of its queue, and says whether it was in one.
    fn unpark(&mut self, id: EditId) -> bool {
        let key = (self.waiters.get_mut(&id)).and_then(|it| Some((it.pair.0, it.queue.take()?)));
        let queue = key.and_then(|key| self.queues.get_mut(&key));
        queue.is_some_and(|queue| queue.edits.remove(&id))
    }

    fn stop(&mut self, id: EditId) {
        let waiter = self.waiters.get_mut(&id).expect("it is parked");
        if !std::mem::replace(&mut waiter.is_stopped, true) {
            self.stopped.push((waiter.pair, id));
        }
    }

    fn strand(&mut self, id: EditId) {
        self.stop(id);
        let waiter = self.waiters.get_mut(&id).expect("it is parked");
        if !std::mem::replace(&mut waiter.is_stranded, true) {
            self.stranded.push(id);
        }
    }

    fn is_missing(&mut self, now: Instant, key: Key) {
        let queue = self.queues.get_mut(&key).expect("it is polled");
        queue.is_lost |= now >= queue.since + PATIENCE;
        if queue.is_lost {
            for id in queue.edits.clone() {
                self.disappointed.insert(self.waiters[&id].pair);
                self.strand(id);
            }
        }
    }

    fn plan(&mut self, key: Key, due: Instant) {
        let queue = self.queues.get_mut(&key).expect("it is kept");
        self.polls.remove(&(queue.due, key));
        self.polls.insert((due, key));
        queue.due = due;
    }

    /// Sends a queue's edits again, and with them the chains that follow them.
    fn wake(&mut self, now: Instant, key: Key) {
        let queue = self.queues.get_mut(&key).filter(|it| !it.edits.is_empty());
        let Some(queue) = queue else { return };
        let mut woken = Vec::from_iter(queue.edits.iter().copied());
        queue.woken = Some(now);
        while let Some(id) = woken.pop() {
            self.resend(id);
            let behind = self.queues.get(&(key.0, Awaited::Edit(id))).into_iter();
            let behind = behind.flat_map(|queue| &queue.edits);
            woken.extend(behind.filter(|id| self.waiters[id].cause == Cause::Follows));
        }
    }

    fn resend(&mut self, id: EditId) {
        if self.unpark(id) {
            let waiter = self.waiters.get_mut(&id).expect("it was parked");
            waiter.is_answered = false;
            if std::mem::take(&mut waiter.is_stopped) {
                self.woken.insert(id, waiter.cause == Cause::Passed);
            }
        }
    }
}

impl Queue {
    fn next_poll(&self, now: Instant) -> Instant {
        let pause = ((now - self.since) / 4).clamp(PAUSES.0, PAUSES.1);
        let next = now
            + self
                .stirred
                .map_or(pause, |it| (now - it).clamp(FIRST_PAUSE, pause));
        let impatient = Some(self.since + PATIENCE).filter(|&it| it > now);
        impatient.map_or(next, |it| it.min(next))
    }
}

#[cfg(test)]
mod tests;
