//! Storing a member's edit, with all that belongs to it.

use hearth_client::peer::Item;
use hearth_core::wire::call::Body;
use hearth_core::{Action, Blob, Class, Invalid, Record};
use rusqlite::Connection;

use super::edits::{self, Fate, Stored};
use super::groups::{self, Membership};
use super::{guesses, members, offers, records, resends, rooms, unconfirmed, uploads};
use crate::Error;

/// A signed edit with its record, not yet accepted.
#[derive(Clone)]
pub(crate) struct Prepared {
    pub(crate) stored: Stored,
    pub(crate) record: Option<Body>,
    /// The parts of the record's attachments.
    pub(crate) parts: Vec<Blob>,
    /// Whether it may wait behind live edits.
    pub(crate) backlog: bool,
    /// Whether it is a retraction or a reaction whose log is not known to hold its post.
    pub(crate) is_guess: bool,
}

/// An edit's body, which is uncached if either it or its bearer says so.
pub(crate) fn record_of(stored: &Stored, body: Option<Blob>, uncached: bool) -> Option<Body> {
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
        let is_cacheable = self.record.as_ref().is_some_and(|it| !it.uncached);
        // Another of the member's servers passes a number on only once the text is confirmed.
        if stored.seq().is_some() {
            unconfirmed::remove(db, &[stored.id()])?;
        } else if is_cacheable {
            unconfirmed::add(db, stored.id())?;
        }
        if is_cacheable && stored.stands() {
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
            rooms::check(db, self, is_new_group)?;
        }
        if added && self.is_guess {
            guesses::add(db, stored.id())?;
        }
        Ok(added)
    }
}
