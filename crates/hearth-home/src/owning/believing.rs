//! What an export or another device is believed in: which of its retractions erase the records here, and
//! which of its verdicts let texts go.
//!
//! A device that has not heard of a revocation obeys the revoked one, and passes on its retractions
//! and their tombstones. So a server that has heard of it erases only for a retraction by a key that
//! is still good, or on the host's word.

use hearth_core::rules::Exclusion;
use hearth_core::{Action, GroupId, PostUri};
use rusqlite::Connection;

use crate::Error;
use crate::store::edits::{self, Fate, Stored};
use crate::store::{attestations, members};

/// Whether this is a retraction by a device that is known to be revoked.
pub(super) fn is_suspect(db: &Connection, stored: &Stored) -> Result<bool, Error> {
    let retracts = matches!(stored.edit.action, Action::Retract { .. });
    Ok(retracts && members::is_revoked(db, &stored.author, stored.key)?)
}

/// Whether this is a verdict with no proof that would let texts pass a ban or the like, which has none
/// here. The device that tells of it may be a thief's.
pub(super) fn frees_texts_unproved(db: &Connection, told: &Stored) -> Result<bool, Error> {
    let Fate::Decided(verdict) = told.fate else {
        return Ok(false);
    };
    Ok(Exclusion::of(&told.edit.action).is_some()
        && !told.fails_by(verdict)
        && edits::get(db, told.id())?
            .is_some_and(|it| it.fate == Fate::Pending || it.is_stranded())
        && !attestations::bear_out(db, told.id(), verdict)?)
}

/// Whether a tombstone, which nobody has signed, is enough to erase a post.
pub(super) fn is_believed(db: &Connection, group: GroupId, uri: &PostUri) -> Result<bool, Error> {
    if members::revoked(db, &uri.owner)?.is_empty() {
        return Ok(true);
    }
    let mut is_believed = true;
    for stored in edits::of_post(db, uri)?
        .iter()
        .filter(|it| it.group == group)
    {
        let is_suspect = is_suspect(db, stored)?;
        if stored.retracts().is_some() && !is_suspect {
            return Ok(true);
        }
        // If a post that stands is retracted, the retraction or the host will say so.
        let has_text = stored.stands() && stored.record(db)?.is_some();
        let is_void = is_suspect && (stored.is_disowned() || stored.fate == Fate::Pending);
        is_believed &= !(is_void || has_text);
    }
    Ok(is_believed)
}
