//! Accepting a member's edits.
//!
//! An edit is signed, synced to disk with its record, and only then sent or reported. So a crash or
//! a full disk can lose only an edit that nobody was told of, and that no server has seen.

mod changes;
mod files;
mod guesses;
mod invite;
mod invite_link;
mod offering;
mod once;
mod outbox;
mod outlook;
mod resending;
mod revising;
mod stopped;
mod superseding;
mod texts;
mod warming;

use std::sync::Arc;
use std::time::Duration;

use hearth_client::Writing;
use hearth_client::peer::Item;
use hearth_core::wire::call::Body;
use hearth_core::{Action, Blob, Class, Device, GroupId, Invalid, Record};
use rusqlite::Connection;

pub(crate) use self::invite::InviteCode;
pub(crate) use self::outlook::channel_in;
use crate::Error;
use crate::api::EditState;
use crate::home::{Home, now_us};
use crate::store::edits::{self, Fate, Stored};
use crate::store::groups::{self, Membership};
use crate::store::{members, offers, records, resends, rooms, uploads};

/// Pending edits of all members together. Past it, only withdrawals are accepted.
const PENDING_EDITS: usize = 1_000_000;
/// How long a change waits to learn the newest version of what it replaces.
const REFRESH_PATIENCE: Duration = Duration::from_secs(1);

/// A signed edit with its record, not yet accepted.
#[derive(Clone)]
pub(crate) struct Prepared {
    pub(crate) stored: Stored,
    pub(crate) record: Option<Body>,
    /// The parts of the record's attachments.
    pub(crate) parts: Vec<Blob>,
    /// Whether it may wait behind live edits.
    pub(crate) backlog: bool,
    /// Whether it is a retraction whose group is not known to hold its post.
    pub(crate) is_guess: bool,
}

/// A live edit, made now.
pub(crate) fn writing(action: Action) -> Writing {
    Writing::new(action, now_us())
}

/// An edit's body, which is uncached if either it or its bearer says so.
fn record_of(stored: &Stored, body: Option<Blob>, uncached: bool) -> Option<Body> {
    let (uri, bytes) = stored.uri().zip(body)?;
    Some(Body {
        uri,
        uncached: uncached || Record::forbids_caching(&bytes),
        bytes,
    })
}

impl Prepared {
    /// An edit that another server had, and whose signatures and record have been checked.
    pub(crate) fn of(item: Item) -> Result<Self, Invalid> {
        // Beside guards, that refusal is meant only for a release which does not read them.
        let is_meant = |it: &String| item.guards.is_empty() || it != edits::NOT_SENT_PAST_BAN;
        let fate = Fate::of(item.verdict, item.refusal.filter(is_meant));
        let mut stored = Stored::open(item.run, fate)?;
        item.guards.iter().for_each(|it| stored.guard_by(*it));
        (stored.unchaining, stored.is_private) = (item.unchaining, item.private);
        let record = record_of(&stored, item.body, item.uncached);
        Ok(Self {
            stored,
            record,
            parts: item.parts,
            backlog: true,
            is_guess: false,
        })
    }

    /// Stores the edit, and returns whether it is new. A retraction erases its post's records at once,
    /// unless it is known to be a revoked device's.
    pub(crate) fn store(&self, db: &Connection) -> Result<bool, Error> {
        if let Some(uri) = self.stored.retracts() {
            records::obey(db, self.stored.group, &uri)?;
        }
        self.store_only(db)
    }

    /// The same, but it erases nothing.
    pub(crate) fn store_only(&self, db: &Connection) -> Result<bool, Error> {
        let (stored, group) = (&self.stored, self.stored.group);
        if let Action::RevokeKey { key, sig } = &stored.edit.action {
            members::note_revocation(db, &stored.author, *key, sig.as_deref().copied())?;
        }
        if let Some(record) = &self.record {
            records::put(db, group, record)?;
            for bytes in self.parts.iter().cloned() {
                records::put(db, group, &Body { bytes, ..*record })?;
            }
        }
        let member = stored.author;
        groups::put_membership(
            db,
            &Membership {
                group,
                member,
                standing: None,
                since: 0,
            },
        )?;
        let is_new_group = db.changes() > 0;
        let added = edits::put(db, stored)?;
        if self.record.as_ref().is_some_and(|it| !it.uncached) && stored.stands() {
            // An upload ends with its text.
            match self.parts.is_empty() {
                true => offers::add(db, stored.id())?,
                false => uploads::add(db, stored.id())?,
            }
        }
        if added && stored.edit.action.class() != Class::Withdrawal {
            resends::tie(db, stored)?;
        }
        // A peer can bring an edit first, and its record later.
        if added || self.record.is_some() {
            rooms::check(db, stored, is_new_group)?;
        }
        if added && self.is_guess {
            crate::store::guesses::add(db, stored.id())?;
        }
        Ok(added)
    }
}

impl Home {
    /// Signs an edit for `group`, which is `None` only for a founding edit.
    pub(crate) fn prepare(
        &self,
        device: &Device,
        group: Option<GroupId>,
        writing: Writing,
    ) -> Result<Prepared, Error> {
        let withdraws = writing.action.class() == Class::Withdrawal;
        let (queued, is_public) = {
            let mut link = self.link.lock();
            if link.pending() >= PENDING_EDITS && !withdraws {
                return Err(Error::Unavailable(format!(
                    "the outbox holds its limit of {PENDING_EDITS} pending edits; let it drain"
                )));
            }
            let core = group.and_then(|it| link.client().view(it)?.core());
            let is_public = core.is_some_and(|it| it.profile.public);
            (link.client().draft(device, group, writing)?, is_public)
        };
        let run: Blob = device.seal(group, [&queued.draft].into_iter());
        let mut stored = Stored::open(run, Fate::Pending)?;
        stored.is_private = !(is_public || withdraws);
        let record = record_of(&stored, queued.body, queued.uncached);
        Ok(Prepared {
            stored,
            record,
            parts: Vec::new(),
            backlog: queued.backlog,
            is_guess: false,
        })
    }

    /// Syncs edits to disk, all or none, and then starts sending them.
    pub(crate) async fn accept(&self, prepared: Vec<Prepared>) -> Result<Vec<EditState>, Error> {
        let withdraws = |edit: &Prepared| edit.stored.edit.action.class() == Class::Withdrawal;
        let (is_urgent, prepared) = (prepared.iter().all(withdraws), Arc::new(prepared));
        let shared = prepared.clone();
        let store = move |db: &Connection| shared.iter().try_for_each(|it| it.store(db).map(drop));
        match is_urgent {
            true => self.db.write_urgently(store).await?,
            false => self.db.write(store).await?,
        }
        let mut link = self.link.lock();
        link.hurry();
        let send = |edit: &Prepared| {
            if let Some(uri) = edit.stored.retracts() {
                link.erase(edit.stored.group, uri);
            }
            link.send(&edit.stored, edit.record.clone(), edit.backlog)?;
            Ok(link.state_of(&edit.stored))
        };
        prepared.iter().map(send).collect()
    }
}
