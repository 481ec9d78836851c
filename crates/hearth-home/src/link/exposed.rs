//! Texts that were written behind a [closing](Closing) that was then rejected.
//!
//! The host would save them, for readers whom their author meant to shut out. So they are not sent, and
//! are listed as rejected. So are the edits that name them. Their author can send each again.
//!
//! Such a rejection is never taken in as it comes, whoever brings it. The closing stays pending, and holds
//! back its texts, until one transaction stores its verdict and stops them. So a device that has that verdict
//! has no such text pending, and one that lacks it may hand some over.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::{Closing, View};
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetMembers;
use hearth_core::{
    Action, Answer, Class, Device, Did, EditId, GroupId, Reason, Rejection, Seq, Standing, Verdict,
    Wait,
};
use rusqlite::Connection;
use tokio::time::{Instant, sleep};

use super::{Link, Note};
use crate::Error;
use crate::home::Home;
use crate::store::edits::{self, Fate, NOT_SENT, NOT_SENT_PAST_BAN, NOT_SENT_WITH_POST, Stored};

/// How often a host that cannot confirm its answer is asked where someone stands.
const STANDING_PAUSE: Duration = Duration::from_millis(250);
/// How long another device's texts wait for a fresh view to catch up with a failure that has been taken in.
const VIEW_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Exposed {
    /// The edits that are stopped. The disk may not say so yet.
    stopped: BTreeSet<EditId>,
    /// The failures that have yet to be taken in.
    deferred: BTreeMap<EditId, Deferred>,
    /// Those that have been.
    failed: BTreeMap<EditId, Failure>,
    /// For each failure, a [ticket](hearth_client::Client::sync) that was taken once it was known here.
    tickets: BTreeMap<EditId, u64>,
    /// The closings that an export has without a verdict. Its texts may come in a later request.
    imported: BTreeSet<EditId>,
}

/// A closing that [has failed](Closing::failure).
#[derive(Clone, Copy)]
pub(super) struct Failure {
    group: GroupId,
    author: Did,
    id: EditId,
    closing: Closing,
    why: Rejection,
}

#[derive(Clone, Copy)]
struct Deferred {
    failure: Failure,
    epoch: Option<u32>,
    /// Whether only another device has told of it.
    is_hearsay: bool,
    /// Whether the view may come to show how the group stands. It waits for that if it has texts.
    may_learn: bool,
    has_texts: bool,
    /// Whether the member whom it names is out anyway. It waits until the host has been asked.
    is_needless: Option<bool>,
}

impl Exposed {
    /// Whether an edit has been stopped.
    pub(super) fn contains(&self, id: &EditId) -> bool {
        self.stopped.contains(id)
    }

    /// Someone else has sent an edit. Returns whether it was stopped.
    pub(super) fn unstop(&mut self, id: &EditId) -> bool {
        self.stopped.remove(id)
    }

    /// An edit's verdict has been taken in.
    pub(super) fn decided(&mut self, id: &EditId, verdict: Verdict) {
        self.deferred.remove(id);
        if let Verdict::Saved(_) = verdict {
            self.failed.remove(id);
            self.tickets.remove(id);
        }
        self.unstop(id);
    }
}

impl Failure {
    fn of(stored: &Stored) -> Option<Self> {
        let Fate::Decided(verdict) = stored.fate else {
            return None;
        };
        Some(Self {
            why: Closing::failure(verdict)?,
            closing: Closing::of(&stored.edit.action)?,
            group: stored.group,
            author: stored.author,
            id: stored.id(),
        })
    }

    /// Whether an edit of its author's came first. A revoked key's closing is rejected ahead of such edits,
    /// so the group as it is then does not show who will read the texts behind it.
    fn is_written_after(&self, other: &Stored) -> bool {
        other.id().created_us() <= self.id.created_us()
    }

    /// The fate of what rested on it.
    fn refusal(&self) -> Fate {
        Fate::Refused(match self.closing {
            Closing::Private => NOT_SENT.into(),
            Closing::Member => NOT_SENT_PAST_BAN.into(),
        })
    }
}

impl Link {
    /// Takes note of an edit that is on disk, if it is stopped or is a closing that has failed.
    pub(crate) fn note_fate(&mut self, stored: &Stored) {
        (self.exposed.stopped).extend(stored.is_stopped().then(|| stored.id()));
        if let Some(failure) = Failure::of(stored) {
            self.exposed.failed.insert(failure.id, failure);
            self.ticket(failure);
        }
    }

    /// Takes in part of an export, and returns the closings that it has had no verdict on so far.
    pub(crate) fn open_in_import<'a>(
        &mut self,
        edits: impl Iterator<Item = &'a Stored>,
    ) -> BTreeSet<EditId> {
        for closing in edits.filter(|it| Closing::of(&it.edit.action).is_some()) {
            match closing.fate {
                Fate::Decided(_) => self.exposed.imported.remove(&closing.id()),
                _ => self.exposed.imported.insert(closing.id()),
            };
        }
        self.exposed.imported.clone()
    }

    /// What rests on a closing: pending, or listed as lost.
    fn resting_on(&mut self, it: Failure) -> Vec<EditId> {
        let mut texts = self.client().texts_resting_on(it.group, it.author, it.id);
        texts.extend(self.waits.texts_behind(&it.id));
        texts
    }

    /// The ticket of a failure. If it has none, the host is asked how far the group is by now.
    fn ticket(&mut self, Failure { group, id, .. }: Failure) -> u64 {
        let ticket = self.exposed.tickets.entry(id);
        *ticket.or_insert_with(|| self.connection.client().sync(group))
    }

    /// Whether the view is new enough to say how a group stood at a failure. That it is fresh is not
    /// enough: it stays so for ten seconds, and a verdict can overtake frames.
    fn has_caught_up(&mut self, failure: Failure) -> bool {
        let Failure { group, why, .. } = failure;
        match why.cause.filter(|_| why.reason == Reason::Conflict) {
            Some(cause) => (self.client().view(group)).is_some_and(|it| it.seq() >= cause),
            None => {
                let ticket = self.ticket(failure);
                self.client().is_fresh_since(group, ticket)
            }
        }
    }

    /// Whether it is not, and is about to be.
    fn is_catching_up(&mut self, failure: Failure) -> bool {
        let group = failure.group;
        let is_fed = self.followed(group).is_some_and(|it| it.problem.is_none());
        is_fed && self.client().view(group).is_some() && !self.has_caught_up(failure)
    }

    /// Whether a view is fresh, and yet is catching up with a failed change to private that has been taken in.
    fn lags_behind_failure(&mut self) -> bool {
        let failed = self.exposed.failed.values().copied();
        let failed = Vec::from_iter(failed.filter(|it| it.closing == Closing::Private));
        self.offline.is_none()
            && failed.into_iter().any(|failure| {
                let status = self.client().status(failure.group);
                status.is_some_and(|it| it.fresh) && self.is_catching_up(failure)
            })
    }

    /// Whether the view says that a group is public, if it says.
    pub(crate) fn looks_public(&mut self, group: GroupId) -> Option<bool> {
        let core = self.client().view(group).and_then(View::core);
        core.map(|it| it.profile.public)
    }

    /// Whether a group is known to be private, though a change to private has failed.
    pub(super) fn is_private_anyway(&mut self, failure: Failure) -> bool {
        self.looks_public(failure.group) == Some(false) && self.has_caught_up(failure)
    }

    /// Puts off a verdict that may expose texts, for [`Home::heed_failures`]. Returns whether it has.
    pub(crate) fn defer(
        &mut self,
        (group, author, id): (GroupId, Did, EditId),
        verdict: Option<Verdict>,
        is_hearsay: bool,
    ) -> bool {
        let Some(why) = verdict.and_then(Closing::failure) else {
            return false;
        };
        if is_hearsay && self.exposed.deferred.contains_key(&id) {
            return true;
        }
        let lost = (!self.waits.texts_behind(&id).is_empty()).then_some(Closing::Private);
        let closing = self.client().closing(group, author, id).or(lost);
        let Some(closing) = closing.filter(|_| !self.exposed.failed.contains_key(&id)) else {
            return false;
        };
        let failure = Failure {
            group,
            author,
            id,
            closing,
            why,
        };
        // A peer can bring the cause of a conflict, but cannot make a view fresh.
        let may_learn = self.offline.is_none()
            || why.reason == Reason::Conflict && self.looks_public(group) == Some(false);
        let has_texts = !self.resting_on(failure).is_empty();
        let asks = has_texts && closing == Closing::Member && self.offline.is_none();
        let deferred = Deferred {
            failure,
            epoch: self.host.epoch,
            is_hearsay,
            may_learn,
            has_texts,
            is_needless: (!asks).then_some(false),
        };
        // A ticket from before may be for the verdict of an earlier epoch.
        if self.exposed.deferred.insert(id, deferred).is_none() {
            self.exposed.tickets.remove(&id);
        }
        self.ticket(failure);
        true
    }

    /// The failures that were put off, and need wait no more.
    pub(super) fn due_failures(&mut self) -> Vec<Failure> {
        let (epoch, deferred) = (self.host.epoch, &mut self.exposed.deferred);
        deferred.retain(|_, it| it.epoch.is_none() || it.epoch == epoch);
        let mut due = Vec::from_iter(deferred.values().copied());
        due.retain(|it| it.is_needless.is_some());
        due.retain(|it| {
            let is_early = it.may_learn && self.is_catching_up(it.failure);
            !is_early || !it.has_texts && self.resting_on(it.failure).is_empty()
        });
        due.into_iter().map(|it| it.failure).collect()
    }

    /// Takes in a failure that was put off, unless a new epoch or another verdict has come meanwhile.
    fn take_failure(&mut self, id: EditId, is_harmless: bool) {
        let deferred = self.exposed.deferred.remove(&id);
        let Some(it) = deferred.filter(|it| it.epoch.is_none() || it.epoch == self.host.epoch)
        else {
            return;
        };
        if !is_harmless && it.is_needless != Some(true) {
            let texts = self.resting_on(it.failure);
            self.stop_exposed(it.failure, texts);
        }
        self.exposed.failed.insert(id, it.failure);
        let Failure { group, author, .. } = it.failure;
        let verdict = Verdict::Rejected(it.failure.why);
        if it.is_hearsay {
            self.keep_order(group, author, id, verdict.into());
            self.stirred.insert(author);
            self.notes.push(Note::Heard(id, verdict));
        } else {
            self.take_answer(group, author, id, verdict.into());
        }
    }

    fn unsaved_rejections(&self) -> BTreeSet<EditId> {
        let rejected = self.notes.iter().filter_map(|note| match note {
            Note::Settled(id, Fate::Decided(Verdict::Rejected(_))) => Some(*id),
            _ => None,
        });
        rejected.collect()
    }

    /// Gives up on what rested on a closing.
    pub(super) fn stop_exposed(&mut self, failure: Failure, texts: Vec<EditId>) {
        self.stop((failure.group, failure.author), texts, failure.refusal());
    }

    /// Gives up on what names a stopped edit, if the host answers that it waits for that. Only the host
    /// knows that no carrier has delivered it.
    pub(super) fn stop_built_on(&mut self, group: GroupId, author: Did, answer: Answer) {
        if let Answer::Retry(retry) = answer
            && retry.why == Wait::Waiting
            && let Some(awaited) = retry.edit.filter(|it| self.exposed.contains(it))
        {
            let edits = self.client().built_on(group, author, awaited);
            self.stop(
                (group, author),
                edits,
                Fate::Refused(NOT_SENT_WITH_POST.into()),
            );
        }
    }

    fn stop(&mut self, (group, author): (GroupId, Did), edits: Vec<EditId>, refusal: Fate) {
        let edits = BTreeSet::from_iter(edits);
        self.client().cancel_each(group, &author, &edits);
        for id in edits {
            self.forget_sending(group, id);
            self.exposed.stopped.insert(id);
            self.notes.push(Note::Settled(id, refusal.clone()));
        }
    }
}

impl Home {
    /// Asks whether those whom failed bans and removals name are out anyway, for ever. The host checks
    /// the right first, so its reason may not say.
    pub(crate) async fn keep_checking_failures(self: Arc<Self>) {
        loop {
            let changed = self.changed.notified();
            let mut open = {
                let link = self.link.lock();
                let deferred = link.exposed.deferred.values().copied();
                Vec::from_iter(deferred.filter(|_| link.offline.is_none()))
            };
            open.retain(|it| it.is_needless.is_none());
            if open.is_empty() {
                changed.await;
            }
            for Deferred { failure, epoch, .. } in open {
                let Some(is_needless) = self.is_out_anyway(failure).await else {
                    sleep(STANDING_PAUSE).await;
                    continue;
                };
                if let Some(it) = self.link.lock().exposed.deferred.get_mut(&failure.id) {
                    it.is_needless = Some(is_needless && it.epoch == epoch);
                }
                self.unsaved.notify_one();
            }
        }
    }

    /// Whether a ban or removal is known to change nothing, or `None` if the host must be asked again.
    async fn is_out_anyway(&self, failure: Failure) -> Option<bool> {
        let Some((device, question, bans)) = self.question_about(failure).await else {
            return Some(false);
        };
        let found = match self.call(&device, question).await {
            Ok(mut reply) if !reply.stale => reply.members.pop(),
            Err(problem) if problem.error != ProblemCode::Unavailable => return Some(false),
            _ => return None,
        };
        Some(match found.map(|it| it.standing) {
            Some(Standing::Banned) => true,
            Some(Standing::Active) => false,
            _ => !bans,
        })
    }

    /// Who asks the host what about a failed ban or removal, and whether it is a ban, unless no answer
    /// could show it to be needless.
    async fn question_about(&self, failure: Failure) -> Option<(Device, GetMembers, bool)> {
        let Failure {
            group, author, id, ..
        } = failure;
        let stored = self.db.read(move |db| edits::get(db, id)).await.ok()??;
        let (member, bans) = match stored.edit.action {
            Action::Ban { member, .. } | Action::BanAndHide { member } => (member, true),
            Action::Remove { member } => (member, false),
            _ => return None,
        };
        // This comes first, so that the host's reply shows whatever is no longer pending.
        let unsaved =
            move |db: &Connection| edits::unseen_deeds(db, &author, group, i64::MAX as Seq);
        let may_let_in = |it: &Stored| {
            (it.stands() || it.is_stranded())
                && failure.is_written_after(it)
                && matches!(it.edit.action,
                    Action::Ban { member: whom, on: false } | Action::Approve { member: whom, on: true }
                    if whom == member)
        };
        if self.db.read(unsaved).await.ok()?.iter().any(may_let_in) {
            return None;
        }
        let device = self.link.lock().devices.get(&author)?.clone();
        let question = GetMembers {
            group,
            did: Some(member),
            key: None,
            from: 0,
            limit: Some(1),
        };
        Some((device, question, bans))
    }

    /// Takes in the failures that are due, and stops their texts. The caller holds [`Home::saving`].
    pub(super) async fn heed_failures(&self) {
        let due = self.link.lock().due_failures();
        for failure in due {
            let is_harmless = self.is_harmless(failure).await;
            self.link.lock().take_failure(failure.id, is_harmless);
            self.changed.notify_waiters();
        }
    }

    /// Whether the texts behind a failure are known to gain no reader by it. A ban keeps nobody from
    /// reading a group that is public, and that the member is not making private.
    async fn is_harmless(&self, failure: Failure) -> bool {
        let Failure { group, author, .. } = failure;
        let seen = {
            let mut link = self.link.lock();
            match failure.closing {
                Closing::Private if !link.is_private_anyway(failure) => return false,
                Closing::Member if link.looks_public(group) != Some(true) => return false,
                _ => link.client().view(group).map_or(0, View::seq),
            }
        };
        if failure.closing == Closing::Private {
            // The disk still lists as pending what was rejected along with it.
            let rejected = self.link.lock().unsaved_rejections();
            let opens = |it: &Stored| {
                failure.is_written_after(it)
                    && !rejected.contains(&it.id())
                    && matches!(&it.edit.action, Action::SetProfile { profile, .. } if profile.public)
            };
            let unseen = (self.db).read(move |db| edits::shaping(db, &author, group, seen));
            return unseen.await.is_ok_and(|all| !all.iter().any(opens));
        }
        // The view may be older than that of the device that wrote the edits.
        let stays_public = move |db: &Connection| {
            Ok(
                edits::changes_to_private(db, &author, group, seen)?.is_empty()
                    && !edits::any_private(db, &author, group, failure.id)?,
            )
        };
        self.db.read(stays_public).await.unwrap_or(false)
    }

    /// Gives the views a moment to show that the failures which were just taken in are harmless.
    pub(crate) async fn let_views_catch_up(&self) {
        let has_caught_up = |link: &mut Link| (!link.lags_behind_failure()).then_some(());
        (self.until(Instant::now() + VIEW_PATIENCE, has_caught_up)).await;
    }

    /// Which of the edits that another device hands over must not be sent, each with its fate. That device
    /// has no verdict on those that are `open`. The caller holds [`Home::saving`] until they are taken up.
    pub(crate) async fn exposed_among(
        &self,
        edits: &[&Stored],
        open: &BTreeSet<EditId>,
    ) -> BTreeMap<EditId, Fate> {
        let mut failed = Vec::from_iter(self.link.lock().exposed.failed.values().copied());
        failed.retain(|it| open.contains(&it.id));
        let mut found = BTreeMap::new();
        for failure in failed {
            if self.is_harmless(failure).await {
                continue;
            }
            let link = self.link.lock();
            let is_later = |it: &&&Stored| {
                (it.group, it.author) == (failure.group, failure.author)
                    && it.id().created_us() >= failure.id.created_us()
                    && it.edit.action.class() != Class::Withdrawal
            };
            for stored in edits.iter().filter(is_later) {
                let mut named = stored.edit.action.names().into_iter().flatten();
                if stored.edit.action.content().is_some()
                    || named.any(|it| found.contains_key(&it) || link.exposed.contains(&it))
                {
                    found.insert(stored.id(), failure.refusal());
                }
            }
        }
        found
    }
}

/// The texts among a member's `edits` to one group whose chains lead to a change to private that has failed,
/// and the edits that name those, with the last such failure. An earlier release may have stored them unchecked.
pub(super) fn among<'a>(
    db: &Connection,
    (group, author): (GroupId, &Did),
    edits: impl Iterator<Item = &'a Stored>,
) -> Result<Option<(Failure, Vec<EditId>)>, Error> {
    let failed = edits::rejected_shaping(db, author, group)?;
    let failed = BTreeMap::from_iter(failed.iter().filter_map(Failure::of).map(|it| (it.id, it)));
    let Some((oldest, &last)) = failed.keys().next().zip(failed.values().next_back()) else {
        return Ok(None);
    };
    let oldest_us = oldest.created_us();
    let mut leads = HashMap::<_, _>::from_iter(failed.keys().map(|id| (*id, true)));
    let mut found = BTreeSet::new();
    for text in edits.filter(|it| it.edit.action.class() != Class::Withdrawal) {
        let mut named = text.edit.action.names().into_iter().flatten();
        if named.any(|it| found.contains(&it)) {
            found.insert(text.id());
        }
        if text.edit.action.content().is_none() {
            continue;
        }
        let (mut next, mut passed) = (text.edit.after, Vec::new());
        let is_exposed = loop {
            match next.filter(|it| it.created_us() >= oldest_us) {
                None => break false,
                Some(id) if let Some(&known) = leads.get(&id) => break known,
                Some(id) => {
                    passed.push(id);
                    next = edits::get(db, id)?.and_then(|it| it.edit.after);
                }
            }
        };
        leads.extend(passed.into_iter().map(|it| (it, is_exposed)));
        found.extend(is_exposed.then(|| text.id()));
    }
    Ok(Some((last, found.into_iter().collect())))
}
