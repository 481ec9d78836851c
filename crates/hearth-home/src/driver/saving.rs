//! Writing what the link learns to disk.
//!
//! Verdicts, standings and erasures are written at once, and with them any view that has new
//! channels or roles, or has shut someone out. Other views are written as their
//! [upkeep](crate::link::Wanted) allows. Nothing here is the only copy: an edit
//! whose verdict is lost in a crash is sent again and gets the same one, and a view goes on from
//! wherever it was saved. A read has its view written before it is shown, so what a member saw
//! never goes back, and a post that they saw retracted is off the disk.
//!
//! On a full disk only the notes are written, and those views that are shown or hold a withdrawn body. If the
//! reserve has no room for such a view it is erased, so that no restart shows an older one.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::Changes;
use hearth_client::peer::Parcel;
use hearth_core::{Action, Attestation, Did, EditId, GroupId, PostUri, Reason, Signed, Verdict};
use rusqlite::Connection;

use super::Driver;
use crate::Error;
use crate::link::{Link, Note, Wanted};
use crate::store::edits::{self, Fate, Stored};
use crate::store::groups::{self};
use crate::store::retractions::{self, Known, Post};
use crate::store::settings::{self};
use crate::store::sweeps::{self};
use crate::store::{attestations, closings, members, parcels, peers, records, returning};
use crate::store::{false_epochs, offers, resends, unconfirmed, uploads, views, witnessed};

/// How often the views are looked after, and how long to wait after the disk failed.
const SAVE_PERIOD: Duration = Duration::from_secs(1);
/// The least time between two writes that no request waits for. Without it, each post of a steady
/// writer would wait for the sync of the last one's verdict.
const SAVE_REST: Duration = Duration::from_millis(20);

/// No more ordinary edits are sent while this many verdicts wait for the disk. Every request waits for the
/// transaction that writes them, so that must stay short.
const UNWRITTEN_VERDICTS: usize = 512;

/// What one transaction writes.
#[derive(Default)]
struct Batch {
    notes: Vec<Note>,
    views: Vec<(GroupId, Changes)>,
    retractions: Vec<Known>,
}

/// What the link must do once a batch is on disk.
enum Sending {
    Stop(Stored),
    Hold(Stored),
    /// A lost edit is to be sent again, by a round of its member's return.
    Return(GroupId, Did, EditId),
    /// The same, after a rest.
    Later(GroupId, Did),
    /// All that this epoch put in doubt is on disk, and these members have some of it.
    Reopened(Option<u32>, Vec<(GroupId, Did)>),
    /// These are the newest attestations, now that forged ones have gone.
    Show(Vec<Signed<Attestation>>),
    Erase(GroupId, PostUri),
    /// No retraction of this post counts any more.
    Unbar(Post),
    /// A post that another device wrote is rejected, and that device may have retracted it long ago.
    Sweep(GroupId, Did),
    Forget(GroupId, Did),
}

impl Driver {
    /// Writes what the link learns, for ever.
    pub(crate) async fn keep_saving(self: Arc<Self>) {
        let mut period = tokio::time::interval(SAVE_PERIOD);
        period.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let wanted = tokio::select! {
                _ = period.tick() => {
                    self.link.lock().bound_memory();
                    Wanted::Due
                }
                () = self.link.unsaved.notified() => Wanted::These(Vec::new()),
            };
            if let Err(error) = self.save_with(wanted, true).await {
                tracing::error!("{error}");
                tokio::time::sleep(SAVE_PERIOD).await;
            }
            tokio::time::timeout(SAVE_REST, self.link.settling.notified())
                .await
                .ok();
        }
    }

    /// Writes the notes, and every changed view if `views`. What is carried for peers may have to
    /// wait for room.
    pub(crate) async fn save(&self, views: bool) -> Result<(), Error> {
        self.save_with(Wanted::all_if(views), false).await
    }

    /// The same, but it also fails unless what is carried for peers is on disk.
    pub(crate) async fn save_all(&self, views: bool) -> Result<(), Error> {
        self.save_with(Wanted::all_if(views), true).await
    }

    /// Writes the notes, and one group's view. On a failing disk the view is still shown.
    pub(crate) async fn save_view(&self, group: GroupId) {
        if let Some(followed) = self.link.lock().followed(group) {
            followed.upkeep.look_at();
        }
        self.save_views(vec![group]).await;
    }

    /// The same for several groups.
    pub(crate) async fn save_views(&self, mut groups: Vec<GroupId>) {
        groups.sort_unstable();
        if let Err(error) = self.save_with(Wanted::These(groups), false).await {
            tracing::error!("{error}");
        }
    }

    /// A batch is finished even if its caller is dropped, since nothing else would erase what it names.
    async fn save_with(&self, wanted: Wanted, cargo: bool) -> Result<(), Error> {
        let driver = (self.itself.upgrade())
            .ok_or_else(|| Error::Unavailable("the server is stopping".into()))?;
        crate::tasks::to_its_end(async move { driver.save_batch(wanted, cargo).await }).await
    }

    /// Writes what must not wait of a batch that the disk has refused. Returns the rest too. An outdated view
    /// among that has been erased.
    async fn write_least(
        &self,
        batch: &Batch,
        wanted: &Wanted,
    ) -> Result<(Vec<Sending>, Batch), Error> {
        let (mut least, mut rest) = batch.split();
        let (outdated, others): (Vec<_>, _) = batch
            .views
            .iter()
            .cloned()
            .partition(|it| wanted.outdates(it));
        let lost = Vec::from_iter(outdated.iter().map(|it| Note::ViewLost(it.0)));
        if !lost.is_empty() {
            // A view must not pass the retractions that it has brought.
            let is_duty = |note: &Note| matches!(note, Note::ToWitness(..));
            let duties = rest.notes.iter().filter(|it| is_duty(it));
            let shown = Batch {
                notes: least.notes.iter().chain(duties).cloned().collect(),
                views: outdated,
                retractions: rest.retractions.clone(),
            };
            if let Ok(written) = self.db.write_shown(move |db| shown.write(db)).await {
                rest.notes.retain(|it| !is_duty(it));
                (rest.views, rest.retractions) = (others, Vec::new());
                return Ok((written, rest));
            }
        }
        least.notes.extend(lost);
        Ok((
            self.db.write_urgently(move |db| least.write(db)).await?,
            rest,
        ))
    }

    async fn save_batch(&self, wanted: Wanted, cargo: bool) -> Result<(), Error> {
        let _saving = self.saving.lock().await;
        let batch = Arc::new(self.link.lock().take_unsaved(&wanted));
        if batch.notes.is_empty() && batch.views.is_empty() && batch.retractions.is_empty() {
            return Ok(());
        }
        let shared = batch.clone();
        let (written, outcome) = match self.db.write(move |db| shared.write(db)).await {
            Ok(written) => (written, Ok(())),
            Err(error) => {
                let written = self.write_least(&batch, &wanted).await;
                let mut link = self.link.lock();
                let (written, rest) = written.inspect_err(|_| link.put_back(&batch, |_| false))?;
                // Nobody is promised that a view is written unless they asked for it.
                let is_wanted = |group| matches!(wanted, Wanted::Due) || wanted.names(group);
                link.lacked_room = Some(tokio::time::Instant::now());
                let is_missed = (cargo && !rest.notes.is_empty())
                    || rest.views.iter().any(|it| is_wanted(it.0));
                link.put_back(&rest, |it| wanted.outdates(it));
                (written, if is_missed { Err(error) } else { Ok(()) })
            }
        };
        let mut link = self.link.lock();
        for change in written {
            match change {
                Sending::Erase(group, uri) => link.erase(group, uri),
                Sending::Show(newest) => link.client().remember_only(&newest),
                Sending::Unbar((group, uri)) => link.client().unbar(group, &uri),
                Sending::Sweep(group, member) => {
                    link.sweeps.due.insert((group, member));
                    self.link.changed.notify_waiters();
                }
                Sending::Forget(group, member) => link.drop_seat(group, member),
                Sending::Stop(stored) => link.cancel(stored.group, &stored.author, stored.id()),
                Sending::Reopened(epoch, pairs) => {
                    link.returns.reopening &= link.host.epoch != epoch;
                    // Their texts wait for a sync with their other devices.
                    link.stirred.extend(pairs.iter().map(|(_, author)| *author));
                    pairs
                        .into_iter()
                        .for_each(|(group, author)| link.resume_return(group, author));
                }
                Sending::Return(group, author, id) => {
                    link.cancel(group, &author, id);
                    link.returns.hurry((group, author));
                    self.link.changed.notify_waiters();
                }
                Sending::Later(group, author) => link.returns.rest((group, author), &[]),
                Sending::Hold(stored) => link.send_edit(&stored, None, true)?,
            }
        }
        self.link.settled.notify_waiters();
        outcome
    }
}

impl Link {
    pub(super) fn note_verdict_for_disk(&mut self, id: EditId, verdict: Verdict) {
        self.notes.push(Note::Settled(id, Fate::Decided(verdict)));
        self.unwritten_verdicts += 1;
        if self.unwritten_verdicts == UNWRITTEN_VERDICTS {
            self.client().pause(true);
        }
    }

    fn take_unsaved(&mut self, wanted: &Wanted) -> Batch {
        if std::mem::take(&mut self.unwritten_verdicts) >= UNWRITTEN_VERDICTS {
            self.client().pause(false);
        }
        let views = self.take_views(wanted);
        let parcels = self.cargo.changes().into_iter();
        (self.notes).extend(parcels.map(|(id, parcel)| Note::Parcel(id, parcel.map(Box::new))));
        let notes = std::mem::take(&mut self.notes);
        Batch {
            notes,
            views,
            retractions: std::mem::take(&mut self.sweeps.heard),
        }
    }

    /// `is_erased` says whether a view has been erased whole instead.
    fn put_back(&mut self, batch: &Batch, is_erased: impl Fn(&(GroupId, Changes)) -> bool) {
        self.notes.splice(..0, batch.notes.iter().cloned());
        (self.sweeps.heard).splice(..0, batch.retractions.iter().copied());
        for view @ (group, changes) in &batch.views {
            self.keep_unwritten(*group, changes, is_erased(view));
        }
    }
}

impl Batch {
    /// The part that takes next to no room, and the rest.
    fn split(&self) -> (Self, Self) {
        let needs_room = |note: &&Note| matches!(note, Note::Parcel(..) | Note::ToWitness(..));
        let bare = self.notes.iter().filter_map(|note| match note {
            Note::Parcel(id, _) => Some(Note::Parcel(*id, None)),
            // Other people decide how many closings there are, so the host is asked for them again.
            Note::Readers(log, found, _) => Some(Note::Unlisted(*log, found.seq, 0)),
            Note::Listed(..) | Note::ToWitness(..) => None,
            note => Some(note.clone()),
        });

        let least = Self {
            notes: bare.collect(),
            ..Self::default()
        };
        let rest = Self {
            notes: self.notes.iter().filter(needs_room).cloned().collect(),
            views: self.views.clone(),
            retractions: self.retractions.clone(),
        };
        (least, rest)
    }

    fn write(&self, db: &Connection) -> Result<Vec<Sending>, Error> {
        // The posts that have lost a retraction.
        let (mut sending, mut doubted) = (Vec::new(), Vec::new());
        for known in &self.retractions {
            doubted.extend(retractions::add(db, known)?);
            // An earlier batch may have unbarred it since it was heard of.
            match known.signer.is_none() || retractions::counts(db, &known.post)? {
                true => sending.push(Sending::Erase(known.post.0, known.post.1)),
                false => doubted.push(known.post),
            }
        }
        for note in &self.notes {
            match note {
                Note::Host(host) => settings::set_host(db, host)?,
                &Note::NewEpoch(new) => sending.extend(reopen(db, new)?),
                &Note::FalseEpoch(real) => {
                    false_epochs::forget(db, real)?;
                    sending.push(Sending::Show(attestations::newest(db)?));
                }
                &Note::FalseVerdict(group, author, id) => {
                    if false_epochs::reopen(db, id)? {
                        sending.push(Sending::Return(group, author, id));
                    }
                }
                Note::NewKey => attestations::renew(db).and_then(|()| closings::renew(db))?,
                &Note::Overruled(author, id, seq) => {
                    crate::store::recovered::renumber(db, &author, id, seq)?;
                    if !returning::holds(db, id)? {
                        edits::settle(db, id, &Fate::Decided(Verdict::Saved(seq)))?;
                    }
                }
                Note::Shown(id) => attestations::doubt_failure(db, *id)?,
                Note::Attested(signed) => attestations::put(db, signed, true)?,
                Note::Carried(signed) => attestations::put(db, signed, false)?,
                Note::Paid(ids) => {
                    offers::pay(db, ids).and_then(|()| unconfirmed::remove(db, ids))?
                }
                Note::Confirmed(ids) => unconfirmed::remove(db, ids)?,
                Note::Checked(ids) => attestations::check(db, ids)?,
                Note::Readers(log, found, is_asked) => closings::learn(db, *log, found, *is_asked)?,
                &Note::Unlisted(log, seq, due_ms) => closings::see(db, log, seq, due_ms)?,
                &Note::Listed(log, seq) => closings::hear(db, log, seq)?,
                Note::Stranded(id) => returning::strand(db, *id)?,
                Note::GivenUp(group, author) => returning::strand_all(db, *group, author)?,
                Note::Reported(group, author) => returning::reported(db, *group, author)?,
                Note::Survived(group, id) => closings::survived(db, *group, *id)?,
                Note::Returned(id) => returning::remove(db, *id)?,
                Note::Settled(id, fate) => {
                    sending.extend(settle(db, *id, fate, &mut doubted)?);
                    sending.extend(
                        edits::behind_revocation(db, *id)?
                            .into_iter()
                            .map(Sending::Hold),
                    );
                }
                Note::Revoking(id) => sending.extend(
                    edits::behind_revocation(db, *id)?
                        .into_iter()
                        .map(Sending::Stop),
                ),
                Note::Membership(membership) => groups::put_membership(db, membership)?,
                Note::Admission(group, member, place) => {
                    groups::put_admission(db, *group, member, *place)?;
                }
                Note::Forgotten(group, member) => {
                    groups::drop_membership(db, *group, member)?;
                    witnessed::forget(db, *group)?;
                }
                Note::LastChannels(group, member, channels) => {
                    groups::put_last_channels(db, *group, member, channels)?;
                }
                Note::LastName(group, member, name) => {
                    groups::put_last_name(db, *group, member, name)?;
                }
                Note::SeenNames(group, names, applied_after) => {
                    crate::store::seen_names::put(db, *group, names, *applied_after)?;
                }
                Note::Reshown(group, post) => uploads::renew(db, *group, *post)?,
                Note::Revised(edit, post) => uploads::take_over(db, *edit, *post)?,
                Note::ViewLost(group) => views::erase(db, *group)?,
                Note::Retracted(group, uri) => sending.push(retract(db, *group, *uri)?),
                Note::ToWitness(group, seqs) => witnessed::owe(db, *group, seqs)?,
                Note::Swept(group, member, swept) => sweeps::put(db, *group, member, *swept)?,
                Note::Revoked(group, member, key) => {
                    // A device that is itself revoked cannot ask the host.
                    match members::signs_here(db, member, *key)? {
                        true => members::note_enforced(db, member, *key)?,
                        false => members::note_logged(db, member, *key, *group)?,
                    }
                    doubted.extend(retractions::revoke(db, member, *key)?);
                }
                Note::PeerRevoked(owner, key) => {
                    peers::revoke(db, owner, *key)?;
                    doubted.extend(retractions::revoke(db, owner, *key)?);
                }
                Note::Parcel(id, parcel) => {
                    parcels::replace(db, *id, parcel.as_deref())?;
                    if let Some(parcel) = parcel {
                        doubted.extend(keep_if_disowned(db, parcel)?);
                    }
                }
                Note::NoSuchGroup(group, author, message) => {
                    sending.extend(give_up(db, *group, author, message)?);
                }
                Note::MaybeUnfounded(group, author) => {
                    if let Some(message) = groups::refusal_to_found(db, *group, author)? {
                        sending.extend(give_up(db, *group, author, &message)?);
                        sending.push(Sending::Forget(*group, *author));
                    }
                }
            }
        }
        for post in doubted {
            if !retractions::counts(db, &post)? {
                sending.push(Sending::Unbar(post));
            }
        }
        for (group, changes) in &self.views {
            views::change(db, *group, changes)?;
        }
        Ok(sending)
    }
}

/// Puts every verdict in doubt, and says what is to be sent.
fn reopen(db: &Connection, new: Option<u32>) -> Result<Vec<Sending>, Error> {
    groups::unnumber_memberships(db)?;
    closings::reopen(db)?;
    returning::reopen_all(db)?;
    attestations::renew(db)?;
    // They are held until those that return have gone ahead.
    let unanswered = edits::unanswered(db)?.into_iter();
    let mut sending: Vec<_> = unanswered.map(Sending::Hold).collect();
    sending.push(Sending::Reopened(new, returning::due(db)?));
    Ok(sending)
}

/// Erases a post's records, and says what is left to erase from memory.
fn retract(db: &Connection, group: GroupId, uri: PostUri) -> Result<Sending, Error> {
    records::retract(db, group, &uri)?;
    Ok(Sending::Erase(group, uri))
}

/// Ends a member's pending edits to a group.
fn give_up(
    db: &Connection,
    group: GroupId,
    author: &Did,
    message: &str,
) -> Result<Vec<Sending>, Error> {
    let pending = edits::pending_in(db, author, group)?;
    for stored in &pending {
        edits::settle(db, stored.id(), &Fate::Refused(message.into()))?;
    }
    Ok(pending.into_iter().map(Sending::Stop).collect())
}

/// A revoked device's retraction may come back to its member by way of a fellow member. Returns the
/// posts that the device has retracted in vain.
fn keep_if_disowned(db: &Connection, parcel: &Parcel) -> Result<Vec<Post>, Error> {
    if let Some(verdict @ Verdict::Rejected(_)) = parcel.verdict {
        let stored = Stored::open(parcel.run.clone(), Fate::Decided(verdict))?;
        let retracts = matches!(stored.edit.action, Action::Retract { .. });
        if retracts && stored.is_disowned() {
            if members::lives_here(db, &stored.author)? {
                edits::put(db, &stored)?;
            }
            return retractions::revoke(db, &stored.author, stored.key);
        }
    }
    Ok(Vec::new())
}

/// Two rejections are also news: that the post was retracted, or the key revoked, elsewhere.
fn settle(
    db: &Connection,
    id: EditId,
    fate: &Fate,
    doubted: &mut Vec<Post>,
) -> Result<Option<Sending>, Error> {
    if returning::outlasts(db, id, fate)? {
        tracing::warn!("the host refuses the saved edit {id}, which will be sent again: {fate:?}");
        returning::add(db, id)?;
        return Ok(edits::get(db, id)?.map(|it| Sending::Later(it.group, it.author)));
    }
    edits::settle(db, id, fate)?;
    returning::remove(db, id)?;
    if let Fate::Decided(Verdict::Saved(_)) = fate
        && let Some((stored, lost)) = returning::abandoned_by(db, id)?
    {
        return Ok(Some(Sending::Return(stored.group, stored.author, lost)));
    }
    if !matches!(fate, Fate::Decided(Verdict::Saved(_)))
        && let Some(stored) = edits::get(db, id)?
    {
        resends::obey_retractions(db, &stored)?;
        let Fate::Decided(Verdict::Rejected(rejection)) = fate else {
            return Ok(None);
        };
        match (rejection.reason, stored.uri()) {
            (Reason::Retracted, Some(uri)) => return retract(db, stored.group, uri).map(Some),
            (Reason::KeyRevoked, uri) => {
                doubted.extend(uri.map(|uri| (stored.group, uri)));
                members::note_enforced(db, &stored.author, stored.key)?;
            }
            (_, Some(uri))
                if uri.post == id && !members::signs_here(db, &stored.author, stored.key)? =>
            {
                return Ok(Some(Sending::Sweep(stored.group, stored.author)));
            }
            _ => {}
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use hearth_core::wire::call::Readers;

    use super::*;
    use crate::home::Home;

    #[tokio::test]
    async fn an_erasure_is_finished_though_whoever_began_to_save_it_has_hung_up() {
        use futures_util::FutureExt;

        let folder = tempfile::tempdir().unwrap();
        let (home, group) = (Home::unconnected(folder.path()).await, GroupId([1; 20]));
        let owner = hearth_core::Device::root(hearth_core::SecretKey::from_seed(&[1; 32])).author;
        let uri = PostUri {
            owner,
            post: EditId([2; 28]),
        };
        home.link.lock().note(Note::Retracted(group, uri));
        assert!(home.driver.save(false).now_or_never().is_none());
        home.driver.save(false).await.unwrap();
        assert!(home.link.lock().client().is_barred(group, &uri));
    }

    #[test]
    fn on_a_full_disk_other_peoples_leavings_take_none_of_the_reserve() {
        let log = (GroupId([1; 20]), 1);
        let found = Readers {
            seq: 9,
            public: false,
            closings: Vec::new(),
            before: 0,
            words: Vec::new(),
        };
        let notes = vec![Note::Readers(log, found, true), Note::Listed(log, 9)];
        let (least, _) = Batch {
            notes,
            ..Batch::default()
        }
        .split();
        assert!(matches!(least.notes[..], [Note::Unlisted(_, 9, _)]));
    }
}
