//! Which failed bans, removals and changes to private each text was written behind.
//!
//! They are noted in the transaction that stores the rejection. So the texts that were pending then are
//! [guarded](hearth_client::Client::guard) after a restart too, and those that are written later are not.

use hearth_client::FAILED_GUARDS;
use hearth_core::rules::Exclusion;
use hearth_core::{Did, EditId, GroupId, Reason, Verdict};
use rusqlite::{Connection, Row};

use super::edits::{self, Fate, LOST, Stored};
use super::{execute, returning};
use crate::Error;

/// One guard too many is kept, which is enough for the client to give the text up.
const KEPT: usize = FAILED_GUARDS + 1;

impl Stored {
    /// Whether this edit, with this verdict, fails to shut someone out.
    pub(crate) fn fails_by(&self, verdict: Verdict) -> bool {
        let is_resend = self.edit.first_sending().is_some();
        Exclusion::of(&self.edit.action).is_some()
            && matches!(verdict, Verdict::Rejected(why) if Exclusion::fails_by(why, is_resend))
    }

    /// Adds to its guards.
    pub(crate) fn guard_by(&mut self, failed: EditId) {
        if self.guards.len() < KEPT && !self.guards.contains(&failed) {
            self.guards.push(failed);
        }
    }
}

pub(super) fn encode(guards: &[EditId]) -> Option<Vec<u8>> {
    (!guards.is_empty()).then(|| guards.iter().flat_map(|it| it.0).collect())
}

pub(super) fn read(row: &Row) -> Result<Vec<EditId>, Error> {
    let bytes = row.get::<_, Option<Vec<u8>>>("guards")?.unwrap_or_default();
    Ok(bytes.as_chunks().0.iter().copied().map(EditId).collect())
}

/// Guards the later texts by an edit that is about to get its first verdict, if that is a failure. A text
/// whose own rejection has come first is among them, so that its member can be told why.
pub(super) fn note(db: &Connection, id: EditId, verdict: Verdict) -> Result<(), Error> {
    let Some(failed) = edits::get(db, id)? else {
        return Ok(());
    };
    let is_failure = matches!(verdict, Verdict::Rejected(why)
        if Exclusion::fails_by(why, failed.edit.first_sending().is_some()));
    let guards_own = failed.fails_by(verdict);
    let guards_private = is_failure && Exclusion::of_private_logs(&failed.edit.action).is_some();
    if !(guards_own || guards_private) {
        return Ok(());
    }
    if !(failed.is_stranded() || failed.fate == Fate::Pending && !returning::holds(db, id)?) {
        return Ok(());
    }
    let sql = "INDEXED BY resendable_edits WHERE seq IS NULL AND NOT withdraws AND post NOT NULL
               AND author = ? AND grp BETWEEN ? AND ? AND id > ? AND coalesce(length(guards), 0) < ?
               AND (pending AND place NOT IN (SELECT place FROM returns) OR refusal = ? OR reason = ?)";
    let (full, reason) = (KEPT * size_of::<EditId>(), Reason::DependencyRejected as u8);
    let params = (
        failed.author.as_str(),
        failed.group.family().start().0,
        failed.group.family().end().0,
        id.0,
        full,
        LOST,
        reason,
    );
    let is_guarded = |it: &Stored| match it.group == failed.group {
        true => guards_own,
        false => guards_private && failed.group.contains_log(&it.group),
    };
    for mut text in edits::select(db, sql, params)?
        .into_iter()
        .filter(is_guarded)
    {
        text.guard_by(id);
        let sql = "UPDATE edits SET guards = ? WHERE id = ?";
        execute(db, sql, (encode(&text.guards), text.id().0))?;
    }
    Ok(())
}

/// Whether a member has had a text saved that is dated after an edit.
pub(crate) fn has_later_text(
    db: &Connection,
    (group, author): (GroupId, Did),
    id: EditId,
) -> Result<bool, Error> {
    let sql = "SELECT EXISTS (SELECT 1 FROM edits WHERE id > ? AND +author = ? AND +grp = ?
               AND post NOT NULL AND NOT withdraws AND seq NOT NULL)";
    Ok(db.query_row(sql, (id.0, author.as_str(), group.0), |row| row.get(0))?)
}
