//! The posts and revisions whose texts were erased for another key's retraction, which the host has not obeyed.
//!
//! That key may prove to be revoked, and then nothing bars such an edit. A post would be saved with no text,
//! and a revision would have the host erase the version that it has kept. So it is not sent until a retraction
//! holds, its text is back, or it has been abandoned. A carrier that has the retraction too keeps the same rule.

use hearth_core::wire::call::BodyRef;
use hearth_core::{Action, EditId, PublicKey};
use rusqlite::Connection;

use super::edits::{self, Fate, Stored};
use super::{members, records, restored, returning};
use crate::Error;

/// The retractions for which an edit lacks its text, unless one of them is as good as the edit itself.
fn erasers(db: &Connection, text: &Stored) -> Result<Vec<Stored>, Error> {
    let Some((uri, content)) = text.uri().zip(text.edit.action.content()) else {
        return Ok(Vec::new());
    };
    let sql = "SELECT 1 FROM edits INDEXED BY edits_by_post WHERE post = ? AND withdraws";
    if !db.prepare_cached(sql)?.exists([uri.post.0])? {
        return Ok(Vec::new());
    }
    let sql = "INDEXED BY edits_by_post WHERE post = ?1 AND author = ?2 AND grp = ?3 AND withdraws
               AND NOT EXISTS (SELECT 1 FROM tombstones AS t
                   WHERE t.post = ?1 AND t.owner = ?2 AND t.grp = ?3 AND firm)";
    let mut all = edits::select(db, sql, (uri.post.0, uri.owner.as_str(), text.group.0))?;
    let bars = |it: &Stored| it.took_effect() || it.key == text.key && !it.is_refused();
    // A search among its twins would read this edit again, and so come back here.
    let cid = content.cid;
    if all.iter().any(bars)
        || records::get_as_filed(db, text.group, &BodyRef { uri, cid })?.is_some()
    {
        all.clear();
    }
    all.retain(|it| it.fate == Fate::Pending || it.is_disowned());
    Ok(all)
}

/// Whether an edit's text is from a backup, and is [held back](restored).
fn is_unchecked(db: &Connection, text: &Stored) -> Result<bool, Error> {
    match text.uri().zip(text.edit.action.content()) {
        Some((uri, _)) => restored::is_unchecked(db, text.group, &uri),
        None => Ok(false),
    }
}

/// Whether an edit must not be sent now. One that returns after a loss has had its verdict.
pub(super) fn waits(db: &Connection, text: &Stored) -> Result<bool, Error> {
    if is_unchecked(db, text)? {
        return Ok(true);
    }
    let is_decided = |it: &Stored| matches!(it.fate, Fate::Decided(_));
    Ok(text.fate == Fate::Pending
        && !erasers(db, text)?.is_empty()
        && !returning::holds(db, text.id())?
        && !abandonments(db, text)?.iter().any(is_decided))
}

/// Whether an edit must not be sent now, and no retraction that a carrier is offered would tell it so.
pub(super) fn bars_carriers(db: &Connection, id: EditId) -> Result<bool, Error> {
    let Some(text) = edits::get(db, id)?.filter(|it| it.is_textless) else {
        return Ok(false);
    };
    for it in erasers(db, &text)? {
        if it.fate == Fate::Pending && !returning::holds(db, it.id())? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether an edit waits only for the retractions of revoked keys, and has yet to be abandoned.
pub(crate) fn waits_in_vain(
    db: &Connection,
    text: &Stored,
    revoking: Option<PublicKey>,
) -> Result<bool, Error> {
    if !text.is_textless || is_unchecked(db, text)? {
        return Ok(false);
    }
    for it in erasers(db, text)? {
        let is_void = it.is_disowned() || revoking == Some(it.key);
        if !is_void && !members::is_revoked(db, &it.author, it.key)? {
            return Ok(false);
        }
    }
    Ok(abandonments(db, text)?.is_empty())
}

/// Whether an edit that has a number may yet be left without its text, and so must not be called saved. That ends
/// when any version of its post is here, or its member has dismissed the retraction.
pub(crate) fn is_in_doubt(db: &Connection, text: &Stored) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM edits JOIN tombstones USING (post, grp)
               WHERE id = ? AND owner = author AND NOT dismissed";
    for it in erasers(db, text)? {
        if db.prepare_cached(sql)?.exists([it.id().0])? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn abandonments(db: &Connection, text: &Stored) -> Result<Vec<Stored>, Error> {
    let sql = "WHERE author = ? AND withdraws AND post IS NULL AND instr(run, ?)";
    let mut all = edits::select(db, sql, (text.author.as_str(), text.id().0))?;
    all.retain(|it| it.edit.action == Action::Abandon { edit: text.id() } && !it.is_disowned());
    Ok(all)
}
