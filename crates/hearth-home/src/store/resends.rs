//! Knowing that a request has been carried out already.
//!
//! An edit that is sent in place of a rejected one has the end of that one's id as its nonce. The
//! tie is signed with the edit, so it reaches paired devices and exports with no field of its own.
//! A write that may be repeated has a nonce that follows from its caller's key in the same way.

use hearth_core::{Action, Did, EditId, Hash, Nonce, PostUri};
use rusqlite::Connection;

use super::edits::{self, Stored};
use super::{execute, records};
use crate::Error;

/// The nonce of the edit that is sent in place of this one.
pub(crate) fn nonce_after(rejected: EditId) -> Nonce {
    Nonce(*rejected.0.last_chunk().expect("an id is longer"))
}

/// The nonce of the edit that is made for a caller's key.
pub(crate) fn nonce_for(key: &str) -> Nonce {
    let hash = Hash::of(&[b"hearth.once.1\0", key.as_bytes()]);
    Nonce(*hash.0.first_chunk().expect("a hash is longer"))
}

/// The member's edits that have this nonce. Two devices that were apart may each have made one.
pub(crate) fn with_nonce(
    db: &Connection,
    author: &Did,
    nonce: Nonce,
) -> Result<Vec<Stored>, Error> {
    let sql = "INDEXED BY edits_by_nonce WHERE nonce = ? AND author = ? ORDER BY place";
    edits::select(db, sql, (nonce.0, author.as_str()))
}

/// The member's edits that were made for a caller's key, in this format or an earlier one.
pub(crate) fn made_for(db: &Connection, author: &Did, nonce: Nonce) -> Result<Vec<Stored>, Error> {
    let older = "WHERE +author = ? AND withdraws AND nonce IS NULL
                 AND substr(run, instr(run, x'656e6f6e636548') + 7, 8) = ?";
    let older = edits::select(db, older, (author.as_str(), nonce.0))?;
    Ok([older, with_nonce(db, author, nonce)?].concat())
}

/// The member who has an edit with this nonce.
pub(crate) fn author_with(db: &Connection, nonce: Nonce) -> Result<Option<Did>, Error> {
    let found = edits::select(db, "INDEXED BY edits_by_nonce WHERE nonce = ?", [nonce.0])?;
    Ok(found.first().map(|it| it.author))
}

/// The last edit that was sent in place of this one, or else this one.
pub(crate) fn latest(db: &Connection, mut stored: Stored) -> Result<Stored, Error> {
    while let Some(id) = stored.resent
        && let Some(again) = edits::get(db, id)?
    {
        stored = again;
    }
    Ok(stored)
}

/// The edit that was rejected, and then sent again as this one.
fn replaced_by(db: &Connection, author: &Did, id: EditId) -> Result<Option<Stored>, Error> {
    let sql = "INDEXED BY resendable_edits WHERE seq IS NULL AND NOT withdraws AND author = ?1
               AND substr(id, -8) = (SELECT nonce FROM edits WHERE id = ?2 AND author = ?1)";
    Ok(edits::select(db, sql, (author.as_str(), id.0))?.pop())
}

/// The edit as it was first written, before any sending again.
pub(crate) fn earliest(db: &Connection, mut stored: Stored) -> Result<Stored, Error> {
    while let Some(earlier) = replaced_by(db, &stored.author, stored.id())? {
        stored = earlier;
    }
    Ok(stored)
}

/// The post that was rejected, and then sent again as this one.
pub(super) fn copied_by(db: &Connection, uri: &PostUri) -> Result<Option<PostUri>, Error> {
    let found = replaced_by(db, &uri.owner, uri.post)?;
    Ok(found.filter(is_post).and_then(|it| it.uri()))
}

/// All the rejected posts that were sent again as this one, and are not retracted yet.
pub(crate) fn standing_copies(db: &Connection, uri: &PostUri) -> Result<Vec<EditId>, Error> {
    let (mut copies, mut id) = (Vec::new(), uri.post);
    while let Some(copy) = replaced_by(db, &uri.owner, id)?.filter(is_post) {
        id = copy.id();
        let uri = PostUri { post: id, ..*uri };
        let is_due = !copy.is_refused() && !records::is_retracted(db, copy.group, &uri)?;
        copies.extend(is_due.then_some(id));
    }
    Ok(copies)
}

/// The member's edits to the same group, other than posts and withdrawals, that were written after
/// this one. On one device that is their order here; across devices, only their clocks tell.
pub(crate) fn written_after(db: &Connection, first: &Stored) -> Result<Vec<Stored>, Error> {
    let after = |order: &str, is_same_device: bool| {
        let sql = format!(
            "WHERE author = ?1 AND grp = ?2 AND NOT withdraws AND post IS NOT id AND {order}"
        );
        let params = (first.author.as_str(), first.group.0, first.id().0);
        let mut found = edits::select(db, &sql, params)?;
        found.retain(|it| (it.key == first.key) == is_same_device);
        Ok::<_, Error>(found)
    };
    let here = after("place > (SELECT place FROM edits WHERE id = ?3)", true)?;
    Ok([here, after("id > ?3", false)?].concat())
}

/// Ties an edit that has just been stored to the one that it replaces, and to any that replaces it.
/// They can come from another device in either order, and after the retraction.
pub(crate) fn tie(db: &Connection, stored: &Stored) -> Result<(), Error> {
    let sql = "UPDATE edits INDEXED BY resendable_edits SET dismissed = 1
               WHERE seq IS NULL AND NOT withdraws AND author = ? AND substr(id, -8) = ?";
    let author = stored.author.as_str();
    let replaces = execute(db, sql, (author, stored.edit.nonce.0))? > 0;
    let nonce = nonce_after(stored.id());
    let later = with_nonce(db, &stored.author, nonce)?;
    if !later.is_empty() {
        execute(db, sql, (author, nonce.0))?;
    }
    let tied = later.iter().chain(replaces.then_some(stored));
    for post in tied.filter(|it| is_post(it)) {
        if let Some(uri) = post.uri()
            && records::is_retracted(db, post.group, &uri)?
        {
            records::obey(db, post.group, &uri)?;
        }
    }
    Ok(())
}

fn is_post(stored: &Stored) -> bool {
    matches!(stored.edit.action, Action::Post { .. })
}
