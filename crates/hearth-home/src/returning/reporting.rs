//! This server's part in a group's seal: recalling closings to the host, claiming those that have no
//! proof, and reporting.
//!
//! None of these is kept in the outbox. Each is made anew in every round of a [return](crate::returning)
//! that finds it necessary, and sending one twice does no harm.

use std::collections::HashSet;
use std::time::Duration;

use hearth_core::wire::Submission;
use hearth_core::{
    Action, Class, Device, Did, Edit, EditId, Grounds, GroupId, Nonce, Reason, Standing, Verdict,
    Wait, limits,
};
use rusqlite::Connection;
use tokio::time::{Instant, timeout};

use super::Returner;
use super::proving::{self, Telling};
use super::{PATIENCE, Pair, Parcel};
use crate::Error;
use crate::clock::now_us;
use crate::link::{Link, Note, Seat};
use crate::store::edits::{self, Fate, Stored};
use crate::store::gaps::{self, Subject};
use crate::store::{closings, members, returning};

/// How often the disk is asked whether a member's own closings have their verdicts.
const LOOK_PERIOD: Duration = Duration::from_millis(200);

impl Link {
    /// The host refuses a member whom a private group's seal doubts, or whose lost ban it lists. They see neither
    /// that end, nor the seal come to wait for them, so both are asked about.
    pub(crate) fn try_refused_again(&mut self) {
        if self.host.epoch <= Some(1) {
            return;
        }
        for group in self.group_ids() {
            for member in self.seated(group) {
                let seat = self.seat(group, &member);
                let is_member =
                    |it: &Seat| it.awaits.is_some() || it.standing == Some(Standing::Active);
                if seat.is_some_and(|it| it.refused && is_member(it)) {
                    self.ask(group, member);
                    self.returns.hurry((group, member));
                }
            }
        }
    }

    fn is_out(&self, group: GroupId, member: Did) -> bool {
        let seat = self.groups.get(&group).and_then(|it| it.seats.get(&member));
        seat.and_then(|it| it.standing)
            .is_some_and(|it| it != Standing::Active)
    }

    /// The members here who are out of a group that they cannot see, once the host has had a loss.
    fn outsiders(&mut self) -> Vec<Pair> {
        let groups = self.groups.iter().filter(|_| self.host.epoch > Some(1));
        let pairs = groups.flat_map(|(group, it)| it.seats.keys().map(|did| (*group, *did)));
        let mut pairs = Vec::from_iter(pairs);
        pairs.retain(|&(group, did)| {
            self.is_out(group, did) && self.view_for(group, &did).is_none()
        });
        pairs
    }

    fn send_unkept(
        &mut self,
        (group, author): Pair,
        root: Option<&Device>,
        (action, proofs): Telling,
    ) -> Result<EditId, Error> {
        let device = root.or(self.devices.get(&author));
        let device =
            device.ok_or_else(|| Error::NotFound(format!("{author} does not live here")))?;
        let edit = Edit {
            created_us: now_us(),
            nonce: Nonce(rand::random()),
            after: None,
            action,
        };
        let draft = device.draft(Some(group), &edit)?;
        let run = device.seal(Some(group), [&draft].into_iter());
        let grounds = (!proofs.is_empty()).then(|| Grounds::vouched(device, draft.id, proofs));
        self.client().carry(Submission {
            token: 0,
            run,
            bodies: Vec::new(),
            backlog: true,
            owes: false,
            grounds: grounds.map(Box::new),
            conditions: None,
        })?;
        self.errands.unanswered.insert(draft.id);
        Ok(draft.id)
    }

    /// Whether the host has told an edit to wait, or one that it is held back for. A held edit is
    /// never sent, so its own answer would come only once the seal had gone.
    fn is_put_off(&mut self, (group, author): Pair, mut id: EditId) -> bool {
        loop {
            let why = self.retry(&id).map(|it| it.why);
            let is_unsent = self.returns.holds_for_seal((group, author), &id)
                && !self.errands.unanswered.contains(&id);
            if is_unsent || matches!(why, Some(Wait::Sealed | Wait::Unvouched | Wait::Waiting)) {
                return true;
            }
            match self.client().held_for(group, author, id) {
                Some(earlier) => id = earlier,
                None => return self.follows_doubted((group, author), id),
            }
        }
    }

    /// An edit never passes a doubted one, and the client need not say that it waits for that.
    fn follows_doubted(&mut self, (group, author): Pair, mut id: EditId) -> bool {
        while let Some(earlier) = self.client().ahead_of(group, author, id) {
            if self.retry(&earlier).is_some_and(|it| it.is_doubted()) {
                return true;
            }
            id = earlier;
        }
        false
    }

    /// An edit that is queued with posts would wait behind them for the seal, which waits for it.
    fn send_ahead(&mut self, stored: &Stored) -> Result<(), Error> {
        let device = self.devices.get(&stored.author);
        if let Some(device) = device.filter(|it| it.key.public() == stored.key)
            && stored.edit.action.class() == Class::Ordinary
        {
            let (group, author, id) = (stored.group, stored.author, stored.id());
            let grounds = Grounds::unchain(device, id);
            self.client().set_aside(group, &author, &[id].into());
            self.client().strand(group, author, id);
            self.retries.remove(&id);
            self.waits.end(Instant::now(), group, id);
            self.carry(stored, None, false, Some(grounds))?;
            self.errands.unanswered.insert(id);
        }
        Ok(())
    }
}

impl Returner {
    /// A seal can begin again long after a member's return, when a role that they once held comes back.
    /// One who is out cannot see that, so the host is asked whether it waits for them.
    pub(crate) async fn ask_after_seals(&self) {
        let outsiders = self.link.lock().outsiders();
        for (group, member) in outsiders {
            if let Ok(((), Some(true))) = self.ask_about(group, member, Vec::new(), |_, _| ()).await
            {
                self.link.lock().returns.hurry((group, member));
            }
        }
    }

    /// Shows the host the closings that it may have lost. Returns those that it is still to be shown.
    pub(crate) async fn recall(
        &self,
        pair: Pair,
        epoch: Option<u32>,
    ) -> Result<Vec<EditId>, Error> {
        let (group, author) = pair;
        let known = self.db.read(move |db| closings::unrecalled(db, group));
        let (ids, mut words) = known.await?;
        if ids.is_empty() {
            return Ok(ids);
        }
        let (mut missing, mut has_seals) = (HashSet::<_>::from_iter(ids.iter().copied()), false);
        for ids in ids.chunks(limits::CALL_ITEMS) {
            let found = self.ask_about(group, author, ids.to_vec(), |_, found| found);
            let (found, report) = found.await?;
            has_seals |= report.is_some();
            let saved = found
                .iter()
                .filter(|it| matches!(it.verdict, Verdict::Saved(_)));
            saved.for_each(|it| _ = missing.remove(&it.id));
        }
        words.retain(|word| {
            let named = word.unverified().map_or(Vec::new(), |it| it.closings);
            named.iter().any(|it| missing.contains(&it.id))
        });
        // A host that has no seals withholds nothing, so with it the closings themselves must be back.
        let can_recall = has_seals || missing.is_empty() || !words.is_empty();
        let recalls = words.into_iter().map(|it| Action::Recall {
            closings: it.into(),
        });
        if !(can_recall && self.tell_seal(pair, epoch, recalls.collect()).await?) {
            return Ok(missing.into_iter().collect());
        }
        // No newer epoch can reach the disk between this check and the write.
        let _saving = self.driver.saving.lock().await;
        drop(self.link.lock_in(epoch)?);
        self.db
            .write(move |db| closings::recalled(db, group))
            .await?;
        Ok(Vec::new())
    }

    /// Reports, if the host waits for that. Returns what stands in the way, if anything does.
    pub(crate) async fn report(
        &self,
        pair: Pair,
        epoch: Option<u32>,
    ) -> Result<Option<Vec<EditId>>, Error> {
        let (group, author) = pair;
        let ((), is_wanted) = self.ask_about(group, author, Vec::new(), |_, _| ()).await?;
        // The host may have lost the edit that put the member out, and a role before that. They have no
        // view in which to see the seal come to wait for them, so they report without being asked.
        let is_ahead = is_wanted == Some(false)
            && epoch > Some(1)
            && self.link.lock_in(epoch)?.is_out(group, author);
        if let Some(of) = epoch.filter(|_| is_wanted == Some(true) || is_ahead) {
            if !self.testify(group, of).await? {
                return Ok(Some(Vec::new()));
            }
            let proofs = self
                .db
                .read(move |db| proving::of_promotions(db, pair, epoch))
                .await?;
            if !self.tell_host(pair, epoch, proofs).await? {
                return Ok(Some(Vec::new()));
            }
            let open = self.send_own_closings(pair, epoch).await?;
            if !open.is_empty() {
                return Ok(Some(open));
            }
            let unreturned = self.db.read(move |db| claims(db, pair, of)).await?;
            // Only an awaited member's claim counts, so while one is to be made no report goes ahead.
            let is_early = is_ahead && unreturned.iter().any(|(_, is_pending)| *is_pending);
            let claims = unreturned.into_iter().map(|(claim, _)| claim).collect();
            if is_early || !self.tell_seal(pair, epoch, claims).await? {
                return Ok(Some(Vec::new()));
            }
            let may_lack_closings = self.may_lack_closings(pair, epoch).await?;
            if may_lack_closings && is_ahead {
                return Ok(Some(Vec::new()));
            }
            let report = self.report_of(author, of).await?;
            if !self.report_by_root(pair, epoch, report.clone()).await? {
                return Ok(Some(Vec::new()));
            }
            // The root key's report lets the member read and ban, and leaves the seal waiting for this device.
            if may_lack_closings {
                self.link.lock_in(epoch)?.returns.unconfirmed.insert(pair);
                self.link.changed.notify_waiters();
                tracing::warn!(
                    "{group} is sealed, and this server was restored from a backup; {author} must repeat their \
                     bans since then, and run `hearth group confirm {group}`"
                );
                return Ok(Some(Vec::new()));
            }
            let doubted = self.doubted_edits(pair, epoch).await?;
            if !(doubted.is_empty() && self.tell_seal(pair, epoch, vec![report]).await?) {
                return Ok(Some(doubted));
            }
        }
        self.link
            .lock_in(epoch)?
            .note(Note::Reported(group, author));
        self.link.unsaved.notify_one();
        Ok(None)
    }

    /// A report says that this device has sent all that it ever signed, which one with a [gap](gaps) cannot know.
    async fn may_lack_closings(
        &self,
        (log, author): Pair,
        epoch: Option<u32>,
    ) -> Result<bool, Error> {
        let group = Subject::Group(self.link.lock().group_around(log));
        self.db
            .read(move |db| gaps::doubts(db, &author, epoch, group))
            .await
    }

    /// A report that names the member's devices, beginning with this one.
    pub(crate) async fn report_of(&self, author: Did, epoch: u32) -> Result<Action, Error> {
        let devices = self.unrevoked_devices(author).await?;
        Ok(Action::Report { epoch, devices })
    }

    /// Claims the closings among `parcels` that a revoked device signed. If their proofs no longer count, the
    /// host takes them on nothing else, and the revocation may end the seal before the report is due.
    pub(crate) async fn vouch(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        parcels: &[(Parcel, u64)],
    ) -> Result<(), Error> {
        let (author, Some(of)) = (pair.1, epoch) else {
            return Ok(());
        };
        let pending = parcels
            .iter()
            .map(|it| &it.0.stored)
            .filter(|it| it.fate == Fate::Pending);
        let mut claims = Vec::from_iter(pending.filter_map(|it| Some((it.key, claim_of(it, of)?))));
        if claims.is_empty() {
            return Ok(());
        }
        let known = self
            .db
            .read(move |db| members::devices(db, &author))
            .await?;
        claims.retain(|(key, _)| known.iter().any(|it| it.key == *key && it.revoked));
        let claims = claims.into_iter().map(|it| it.1).collect();
        self.tell_seal(pair, epoch, claims).await.map(drop)
    }

    /// Waits until the host has done what it can with each of a member's closings, since one that
    /// is pending here may have been saved. Returns those that it has not.
    async fn send_own_closings(
        &self,
        pair: Pair,
        epoch: Option<u32>,
    ) -> Result<Vec<EditId>, Error> {
        let (deadline, mut is_first) = (Instant::now() + PATIENCE, true);
        loop {
            let settled = self.link.settled.notified();
            let pending = self.db.read(move |db| pending_closings(db, pair)).await?;
            let mut open = Vec::new();
            {
                let mut link = self.link.lock_in(epoch)?;
                for (stored, returns) in pending {
                    if is_first && !returns {
                        link.send_ahead(&stored)?;
                    }
                    open.extend((!link.is_put_off(pair, stored.id())).then_some(stored.id()));
                }
            }
            if open.is_empty() || Instant::now() > deadline {
                return Ok(open);
            }
            is_first = false;
            timeout(LOOK_PERIOD, settled).await.ok();
        }
    }

    /// Sends edits about the seal, and says whether the host has dealt with them all.
    async fn tell_seal(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        actions: Vec<Action>,
    ) -> Result<bool, Error> {
        let bare = actions.into_iter().map(|it| (it, Vec::new()));
        self.tell_host(pair, epoch, bare.collect()).await
    }

    /// The same, for edits that may have attestations beside them.
    pub(crate) async fn tell_host(
        &self,
        pair: Pair,
        epoch: Option<u32>,
        actions: Vec<Telling>,
    ) -> Result<bool, Error> {
        self.tell_as(None, pair, epoch, actions).await
    }

    /// The same, signed by `root` or else by this device.
    pub(crate) async fn tell_as(
        &self,
        root: Option<&Device>,
        pair: Pair,
        epoch: Option<u32>,
        actions: Vec<Telling>,
    ) -> Result<bool, Error> {
        let sent: Vec<_> = {
            let mut link = self.link.lock_in(epoch)?;
            let each = actions
                .into_iter()
                .map(|it| link.send_unkept(pair, root, it));
            each.collect::<Result<_, _>>()?
        };
        let is_over = |link: &mut Link| sent.iter().all(|id| link.has_answered(id)).then_some(());
        self.link.until(Instant::now() + PATIENCE, is_over).await;
        let mut link = self.link.lock_in(epoch)?;
        let is_open =
            |id: &&EditId| link.errands.unanswered.contains(id) || link.retry(id).is_some();
        let open = Vec::from_iter(sent.iter().filter(is_open).copied());
        open.iter().for_each(|&id| link.cancel(pair.0, &pair.1, id));
        Ok(open.is_empty())
    }
}

/// Whether an action may let someone make closings. The seal waits for them once the host has seen it.
fn empowers(action: &Action) -> bool {
    matches!(
        action,
        Action::HandOver { .. } | Action::AssignRole { .. } | Action::ChangeRole { .. }
    )
}

/// The claims of a member's closings that were saved, and that wait or have been rejected for want of
/// proof. The seal must not go with their report while those are not in force. Each comes with
/// whether its edit is pending.
fn claims(
    db: &Connection,
    (group, author): Pair,
    epoch: u32,
) -> Result<Vec<(Action, bool)>, Error> {
    let mut claims = Vec::new();
    for edit in returning::unreturned(db, group, &author)? {
        let is_given_up = |it: &Stored| matches!(it.fate, Fate::Decided(Verdict::Rejected(why)) if why.reason == Reason::Abandoned);
        if let Some(stored) = edits::get(db, edit)?.filter(|it| !is_given_up(it)) {
            claims.extend(claim_of(&stored, epoch).map(|it| (it, stored.fate == Fate::Pending)));
        }
    }
    Ok(claims)
}

/// The claim of an edit, if it is a closing other than its author's leaving.
fn claim_of(stored: &Stored, epoch: u32) -> Option<Action> {
    let closes = stored.edit.action.closes(stored.author);
    let closes = Box::new(closes.filter(|_| stored.moves_to().is_none())?);
    let edit = stored.id();
    Some(Action::Claim {
        epoch,
        edit,
        closes,
    })
}

/// A member's pending closings, and their returning edits that empower others, each with whether it
/// is returning. Their own leaving is left out, since it must follow their posts.
fn pending_closings(db: &Connection, (group, author): Pair) -> Result<Vec<(Stored, bool)>, Error> {
    let mut found = Vec::new();
    for stored in edits::pending_in(db, &author, group)? {
        let action = &stored.edit.action;
        let closes = action.closes(author).is_some() && stored.moves_to().is_none();
        if closes || empowers(action) {
            let returns = returning::holds(db, stored.id())?;
            found.extend((closes || returns).then_some((stored, returns)));
        }
    }
    Ok(found)
}
