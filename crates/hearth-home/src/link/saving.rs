//! Writing what the link learns to disk.
//!
//! Verdicts, standings and erasures are written at once, and with them any view that has new
//! channels or roles; other views are written every second. Nothing here is the only copy: an edit
//! whose verdict is lost in a crash is sent again and gets the same one, and a view goes on from
//! wherever it was saved. A read has its view written before it is shown, so what a member saw
//! never goes back, and a post that they saw retracted is off the disk.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::peer::Parcel;
use hearth_core::page::Channel;
use hearth_core::wire::call::Body;
use hearth_core::{Action, Did, EditId, GroupId, Place, PostUri, PublicKey, Reason, Verdict};
use rusqlite::Connection;

use super::Link;
use crate::Error;
use crate::api::KnownDevice;
use crate::home::Home;
use crate::store::edits::{self, Fate, Stored};
use crate::store::groups::{self, Membership};
use crate::store::settings::{self, Host};
use crate::store::{members, parcels, peers, records};

/// How often changed views are written, and how long to wait after the disk failed.
const SAVE_PERIOD: Duration = Duration::from_secs(1);

/// Something to write to disk.
#[derive(Clone)]
pub(crate) enum Note {
    Host(Host),
    /// The host may have lost saved edits.
    NewEpoch,
    Settled(EditId, Fate),
    Membership(Membership),
    /// Where the host admitted a member to a group, or that this has ended.
    Admission(GroupId, Did, Option<Place>),
    /// A member has no more to do with a group.
    Forgotten(GroupId, Did),
    /// A member loses sight of a group that has these channels.
    LastChannels(GroupId, Did, Vec<Channel>),
    /// No member here may see a group any more.
    ViewLost(GroupId),
    Retracted(GroupId, PostUri),
    Revoked(Did, PublicKey),
    /// Someone who does not live here revoked a device.
    PeerRevoked(Did, PublicKey),
    /// What an edit that is carried for a peer now is, if it is still here.
    Parcel(EditId, Option<Box<Parcel>>),
    /// The host has no such group, so a member's pending edits to it end with this message.
    NoSuchGroup(GroupId, Did, String),
}

/// What one transaction writes.
struct Batch {
    notes: Vec<Note>,
    views: Vec<(GroupId, Vec<u8>)>,
}

/// What the outbox must do once a batch is on disk.
enum Sending {
    Stop(Stored),
    Again(Stored, Option<Body>),
}

impl Home {
    /// Writes what the link learns, for ever.
    pub(crate) async fn keep_saving(self: Arc<Self>) {
        let mut period = tokio::time::interval(SAVE_PERIOD);
        period.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let views = tokio::select! {
                _ = period.tick() => true,
                () = self.unsaved.notified() => false,
            };
            if let Err(error) = self.save(views).await {
                tracing::error!("{error}");
                tokio::time::sleep(SAVE_PERIOD).await;
            }
        }
    }

    /// Writes the notes, and every changed view if `views`.
    pub(crate) async fn save(&self, views: bool) -> Result<(), Error> {
        self.save_with(|_| views).await
    }

    /// Writes the notes, and one group's view. On a failing disk the view is still shown.
    pub(crate) async fn save_view(&self, group: GroupId) {
        if let Err(error) = self.save_with(|id| id == group).await {
            tracing::error!("{error}");
        }
    }

    async fn save_with(&self, wanted: impl Fn(GroupId) -> bool) -> Result<(), Error> {
        let _saving = self.saving.lock().await;
        let batch = Arc::new(self.link.lock().take_unsaved(wanted));
        if batch.notes.is_empty() && batch.views.is_empty() {
            return Ok(());
        }
        let shared = batch.clone();
        let written = self.db.write(move |db| shared.write(db)).await;
        let mut link = self.link.lock();
        for change in written.inspect_err(|_| link.put_back(&batch))? {
            match change {
                Sending::Stop(stored) => link.cancel(stored.group, &stored.author, stored.id()),
                Sending::Again(stored, record) => link.send(&stored, record, true)?,
            }
        }
        self.settled.notify_waiters();
        Ok(())
    }
}

impl Link {
    pub(crate) fn note(&mut self, note: Note) {
        self.notes.push(note);
    }

    fn take_unsaved(&mut self, wanted: impl Fn(GroupId) -> bool) -> Batch {
        let mut views = Vec::new();
        for (&group, followed) in &mut self.groups {
            if followed.unsaved
                && (followed.reshaped || wanted(group))
                && let Some(view) = self.connection.client().view(group)
            {
                (followed.unsaved, followed.reshaped) = (false, false);
                views.push((group, view.save()));
            }
        }
        let parcels = self.cargo.changes().into_iter();
        (self.notes).extend(parcels.map(|(id, parcel)| Note::Parcel(id, parcel.map(Box::new))));
        let notes = std::mem::take(&mut self.notes);
        Batch { notes, views }
    }

    fn put_back(&mut self, batch: &Batch) {
        self.notes.splice(..0, batch.notes.iter().cloned());
        for (group, _) in &batch.views {
            if let Some(followed) = self.groups.get_mut(group) {
                followed.unsaved = true;
            }
        }
    }
}

impl Batch {
    fn write(&self, db: &Connection) -> Result<Vec<Sending>, Error> {
        let mut sending = Vec::new();
        for note in &self.notes {
            match note {
                Note::Host(host) => settings::set_host(db, host)?,
                Note::NewEpoch => {
                    groups::unnumber_memberships(db)?;
                    for stored in edits::reopen_saved(db)? {
                        let record = stored.record(db)?;
                        sending.push(Sending::Again(stored, record));
                    }
                }
                Note::Settled(id, fate) => settle(db, *id, fate)?,
                Note::Membership(membership) => groups::put_membership(db, membership)?,
                Note::Admission(group, member, place) => {
                    groups::put_admission(db, *group, member, *place)?;
                }
                Note::Forgotten(group, member) => groups::drop_membership(db, *group, member)?,
                Note::LastChannels(group, member, channels) => {
                    groups::put_last_channels(db, *group, member, channels)?;
                }
                Note::ViewLost(group) => groups::erase_view(db, *group)?,
                Note::Retracted(group, uri) => records::retract(db, *group, uri)?,
                Note::Revoked(member, key) => {
                    members::note_device(db, member, &KnownDevice::revoked(*key))?;
                }
                Note::PeerRevoked(owner, key) => peers::revoke(db, owner, *key)?,
                Note::Parcel(id, parcel) => {
                    parcels::replace(db, *id, parcel.as_deref())?;
                    parcel
                        .iter()
                        .try_for_each(|parcel| keep_if_disowned(db, parcel))?;
                }
                Note::NoSuchGroup(group, author, message) => {
                    for stored in edits::pending_in(db, author, *group)? {
                        edits::settle(db, stored.id(), &Fate::Refused(message.clone()))?;
                        sending.push(Sending::Stop(stored));
                    }
                }
            }
        }
        for (group, view) in &self.views {
            groups::put_view(db, *group, view)?;
        }
        Ok(sending)
    }
}

/// A revoked device's retraction may come back to its member by way of a fellow member.
fn keep_if_disowned(db: &Connection, parcel: &Parcel) -> Result<(), Error> {
    if let Some(verdict @ Verdict::Rejected(_)) = parcel.verdict {
        let stored = Stored::open(parcel.run.clone(), Fate::Decided(verdict))?;
        let retracts = matches!(stored.edit.action, Action::Retract { .. });
        if retracts && stored.is_disowned() && members::lives_here(db, &stored.author)? {
            edits::put(db, &stored)?;
        }
    }
    Ok(())
}

/// Two rejections are also news: that the post was retracted, or the key revoked, elsewhere.
fn settle(db: &Connection, id: EditId, fate: &Fate) -> Result<(), Error> {
    edits::settle(db, id, fate)?;
    if let Fate::Decided(Verdict::Rejected(rejection)) = fate
        && let Some(stored) = edits::get(db, id)?
    {
        match (rejection.reason, stored.uri()) {
            (Reason::Retracted, Some(uri)) => records::retract(db, stored.group, &uri)?,
            (Reason::KeyRevoked, _) => {
                members::note_device(db, &stored.author, &KnownDevice::revoked(stored.key))?;
            }
            _ => {}
        }
    }
    Ok(())
}
