//! Whether a text that is sent again would have readers whom it was not written for.

use hearth_core::rules::Exclusion;
use hearth_core::{Reason, Verdict};
use rusqlite::Connection;

use crate::Error;
use crate::store::edits::{self, Fate, Stored};
use crate::store::resends;

const PUBLIC: &str =
    "You wrote this for a private group, but the group is public. Send it, for anyone to read?";
const NOT_SHUT_OUT: &str =
    "You wrote this after a ban or removal that failed. Send it, though that person may read it?";
const UNHEARD: &str = "You may have written this after a ban or the like on another of your devices, \
    which failed. Send it, though someone whom you meant to shut out may read it?";
const AJAR: &str = "You wrote this after shutting the group's door, but anyone can join it. Send it, though they may then read it?";

/// What to ask before a rejected edit is sent again. The group `is_ajar` if anyone can join it unasked.
pub(super) fn question(
    db: &Connection,
    text: &Stored,
    (is_public, is_ajar): (bool, bool),
) -> Result<Option<&'static str>, Error> {
    if text.edit.action.content().is_none() {
        return Ok(None);
    }
    let (mut is_for_members, mut lets_someone_in) = (text.is_private, false);
    let mut is_behind_door = false;
    for &guard in &text.guards {
        let Some(guard) = edits::get(db, guard)? else {
            lets_someone_in = true;
            continue;
        };
        match Exclusion::of(&guard.edit.action) {
            Some(Exclusion::Strangers) => is_for_members = true,
            Some(Exclusion::Uninvited) => (is_for_members, is_behind_door) = (true, true),
            Some(Exclusion::Unapproved) => is_behind_door = true,
            _ => lets_someone_in |= !resends::latest(db, guard)?.stands(),
        }
    }
    if may_have_unheard_guard(db, text)? {
        return Ok(Some(UNHEARD));
    }
    // An earlier release did not note what it stopped a text for.
    is_for_members |= text.is_stopped() && text.guards.is_empty();
    Ok((is_public && is_for_members)
        .then_some(PUBLIC)
        .or(lets_someone_in.then_some(NOT_SHUT_OUT))
        .or((is_behind_door && is_ajar).then_some(AJAR)))
}

/// Whether the host may have rejected a text for a guard that it added itself, since nothing here explains that.
fn may_have_unheard_guard(db: &Connection, text: &Stored) -> Result<bool, Error> {
    let mut is_unexplained = text.guards.is_empty()
        && matches!(text.fate, Fate::Decided(Verdict::Rejected(it)) if it.reason == Reason::DependencyRejected);
    for named in text.edit.action.names().into_iter().flatten() {
        is_unexplained &= edits::get(db, named)?.is_none_or(|it| it.stands());
    }
    Ok(is_unexplained)
}
