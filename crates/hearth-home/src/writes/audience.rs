//! Whether a text that is sent again would have readers whom it was not written for.

use hearth_core::rules::Exclusion;
use rusqlite::Connection;

use crate::Error;
use crate::store::edits::{self, Stored};
use crate::store::resends;

const PUBLIC: &str =
    "You wrote this for a private group, but the group is public. Send it, for anyone to read?";
const NOT_SHUT_OUT: &str =
    "You wrote this after a ban or removal that failed. Send it, though that person may read it?";

/// What to ask before a rejected edit is sent again, in a group that `is_public` or not.
pub(super) fn question(
    db: &Connection,
    text: &Stored,
    is_public: bool,
) -> Result<Option<&'static str>, Error> {
    if text.edit.action.content().is_none() {
        return Ok(None);
    }
    let (mut is_for_members, mut lets_someone_in) = (text.is_private, false);
    for &guard in &text.guards {
        match edits::get(db, guard)? {
            Some(it) if Exclusion::of(&it.edit.action) == Some(Exclusion::Strangers) => {
                is_for_members = true
            }
            Some(it) => lets_someone_in |= !resends::latest(db, it)?.stands(),
            None => lets_someone_in = true,
        }
    }
    // An earlier release did not note what it stopped a text for.
    is_for_members |= text.is_stopped() && text.guards.is_empty();
    Ok((is_public && is_for_members)
        .then_some(PUBLIC)
        .or(lets_someone_in.then_some(NOT_SHUT_OUT)))
}
