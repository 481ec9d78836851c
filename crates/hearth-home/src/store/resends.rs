//! Knowing that a request has been carried out already.
//!
//! Every edit that is sent in place of a rejected one has the end of the [first sending's](hearth_core::Edit::first_sending)
//! id as its nonce. The tie is signed with the edit, so it reaches paired devices and exports with no
//! field of its own. Earlier releases tie each copy to the one before it, so the ties make a tree.
//! A write that may be repeated has a nonce that follows from its caller's key in the same way.

use hearth_core::{Action, Did, EditId, GroupId, Hash, Nonce, PostUri, Reason, Verdict};
use rusqlite::Connection;

use super::edits::{self, Fate, Stored};
use super::{attestations, execute, records};
use crate::Error;

/// The nonce of the edit that is made for a caller's key.
#[expect(clippy::expect_used, reason = "a hash is longer")]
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

/// Whether an earlier release may have had an edit: it was here before the upgrade, or is dated before one that was.
pub(crate) fn is_inherited(db: &Connection, id: EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM inherited
               WHERE id >= ?1 OR place >= (SELECT place FROM edits WHERE id = ?1)";
    Ok(db.prepare_cached(sql)?.exists([id.0])?)
}

/// The reason that its author last gave for any sending of this edit, of those that are not saved.
pub(crate) fn unsaved_reason(db: &Connection, stored: Stored) -> Result<Option<Stored>, Error> {
    let mut reasons = Vec::new();
    for act in sendings(db, stored)? {
        let sql = "INDEXED BY unsaved_edits WHERE author = ? AND seq IS NULL AND instr(run, ?)";
        let naming = edits::select(db, sql, (act.author.as_str(), act.id().0))?;
        reasons.extend(naming.into_iter().filter(
            |it| matches!(it.edit.action, Action::GiveReason { edit, .. } if edit == act.id()),
        ));
    }
    Ok(reasons.into_iter().max_by_key(Stored::id))
}

/// The member who has an edit with this nonce.
pub(crate) fn author_with(db: &Connection, nonce: Nonce) -> Result<Option<Did>, Error> {
    let found = edits::select(db, "INDEXED BY edits_by_nonce WHERE nonce = ?", [nonce.0])?;
    Ok(found.first().map(|it| it.author))
}

/// The edit that stands for this one, on whichever device it was sent again, or else the last that
/// failed.
pub(crate) fn latest(db: &Connection, mut stored: Stored) -> Result<Stored, Error> {
    while let Some(id) = stored.resent
        && let Some(again) = edits::get(db, id)?
    {
        stored = again;
    }
    if stored.stands() {
        return Ok(stored);
    }
    let mut others = sendings(db, stored.clone())?.into_iter().skip(1);
    Ok(others.find(Stored::stands).unwrap_or(stored))
}

/// The edit as it was first written, and then all that were sent in its place.
pub(crate) fn sendings(db: &Connection, stored: Stored) -> Result<Vec<Stored>, Error> {
    branch(db, earliest(db, stored)?, None)
}

/// An edit and all that were sent in its place, but for `left` and its own branch.
fn branch(db: &Connection, first: Stored, left: Option<EditId>) -> Result<Vec<Stored>, Error> {
    let (mut all, mut next) = (vec![first], 0);
    while let Some(it) = all.get(next) {
        let again = with_nonce(db, &it.author, Nonce::of_copies(it.id()))?;
        all.extend(again.into_iter().filter(|it| Some(it.id()) != left));
        next += 1;
    }
    Ok(all)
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

/// The id of that edit, which need not be here itself.
pub(crate) fn first_id(db: &Connection, stored: Stored) -> Result<EditId, Error> {
    let earliest = earliest(db, stored)?;
    Ok(earliest.edit.first_sending().unwrap_or(earliest.id()))
}

/// The posts that go when this one is retracted: those that it was sent in place of, and the other
/// sendings of those that have failed. A post that has failed itself takes only the former, so that
/// tidying it away cannot cost the text of the one that the member means to keep.
pub(super) fn copies(db: &Connection, uri: &PostUri) -> Result<Vec<PostUri>, Error> {
    let (mut copies, mut first, mut id) = (Vec::new(), None, uri.post);
    while let Some(earlier) = replaced_by(db, &uri.owner, id)?.filter(is_post) {
        id = earlier.id();
        copies.extend(earlier.uri());
        first = Some(earlier);
    }
    let Some(first) = first else {
        return Ok(copies);
    };
    let Some(post) = edits::get(db, uri.post)? else {
        return Ok(copies);
    };
    let is_barred = matches!(post.fate, Fate::Decided(Verdict::Rejected(why)) if why.reason == Reason::Retracted);
    let takes_all = is_barred || !has_failed(db, &post)?;
    for other in branch(db, first, Some(uri.post))? {
        let is_former =
            post.edit.first_sending().is_some() && other.key == post.key && other.id() < post.id();
        if (takes_all || is_former) && is_post(&other) && has_failed(db, &other)? {
            copies.extend(other.uri().filter(|it| !copies.contains(it)));
        }
    }
    Ok(copies)
}

/// The other sendings of a saved post that have been saved too, which takes a loss. The host makes one
/// post of them all, under the id of whichever it had first.
///
/// Earlier releases can make two posts: a host that knows no copies, or a copy that does not name its
/// first sending. Each of those stands by itself.
pub(super) fn twins(db: &Connection, uri: &PostUri) -> Result<Vec<PostUri>, Error> {
    let is_saved = |it: &Stored| matches!(it.fate, Fate::Decided(Verdict::Saved(_)));
    let post = edits::get(db, uri.post)?.filter(|it| it.author == uri.owner && is_saved(it));
    let Some(post) = post else {
        return Ok(Vec::new());
    };
    let mut others = with_nonce(db, &uri.owner, Nonce::of_copies(uri.post))?;
    if let Some(first) = post.edit.first_sending() {
        others.extend(with_nonce(db, &uri.owner, post.edit.nonce)?);
        others.extend(edits::get(db, first)?.filter(|it| it.author == uri.owner));
    }
    let first = |it: &Stored| it.edit.first_sending().unwrap_or(it.id());
    others.retain(|it| it.id() != uri.post && is_post(it) && first(it) == first(&post));
    let mut twins = Vec::new();
    for other in others {
        let was_saved = is_saved(&other) || attestations::says_saved(db, other.id())?;
        if was_saved && !attestations::stood_together(db, other.id(), uri.post)? {
            twins.extend(other.uri());
        }
    }
    Ok(twins)
}

/// Whether an edit neither stands nor may return after a loss.
fn has_failed(db: &Connection, stored: &Stored) -> Result<bool, Error> {
    Ok(!(stored.stands() || stored.is_stranded() || attestations::says_saved(db, stored.id())?))
}

/// Those of a post's [`copies`] that are not retracted yet. One with no verdict is among them, since
/// a carrier may still deliver it.
pub(crate) fn standing_copies(
    db: &Connection,
    group: GroupId,
    uri: &PostUri,
) -> Result<Vec<EditId>, Error> {
    let mut standing = Vec::new();
    for copy in copies(db, uri)? {
        standing.extend((!records::is_retracted(db, group, &copy)?).then_some(copy.post));
    }
    Ok(standing)
}

/// If a post's edit is not here to show its ties, the posts that may be its copies: those in the group
/// that are neither saved nor pending, and still have their records.
pub(crate) fn possible_copies(
    db: &Connection,
    group: GroupId,
    uri: &PostUri,
) -> Result<Vec<Stored>, Error> {
    if edits::exists(db, uri.post)? {
        return Ok(Vec::new());
    }
    let sql = "INDEXED BY resendable_edits WHERE seq IS NULL AND NOT withdraws AND NOT pending
               AND author = ? AND grp = ? AND post = id
               AND EXISTS (SELECT 1 FROM records WHERE records.post = id)";
    edits::select(db, sql, (uri.owner.as_str(), group.0))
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
    let nonce = Nonce::of_copies(stored.id());
    let is_replaced = !with_nonce(db, &stored.author, nonce)?.is_empty();
    if is_replaced {
        execute(db, sql, (author, nonce.0))?;
    }
    if stored.edit.first_sending().is_some() {
        let sql = "UPDATE edits INDEXED BY edits_by_nonce SET dismissed = max(dismissed, 1)
                   WHERE nonce = ? AND author = ? AND seq IS NULL AND NOT pending AND id < ?";
        execute(db, sql, (stored.edit.nonce.0, author, stored.id().0))?;
    }
    match replaces || is_replaced {
        true => obey_retractions(db, stored),
        false => Ok(()),
    }
}

/// Erases the [`copies`] of whichever sendings of this post are retracted. It may have come, or
/// failed, only after the retraction.
pub(crate) fn obey_retractions(db: &Connection, stored: &Stored) -> Result<(), Error> {
    if !is_post(stored) {
        return Ok(());
    }
    for post in sendings(db, stored.clone())?.iter().skip(1) {
        if let Some(uri) = post.uri().filter(|_| is_post(post))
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

#[cfg(test)]
mod tests {
    use hearth_core::wire::call::{Body, BodyRef};
    use hearth_core::{
        Attestation, Attested, Blob, Content, Device, Edit, FORMAT_VERSION, SecretKey, Signed,
    };

    use super::*;
    use crate::store::Database;

    const GROUP: GroupId = GroupId([1; 20]);

    /// Stores a post with its record, and with the proof that it was saved in `epoch`.
    fn saved(db: &Connection, nonce: Nonce, after: Option<EditId>, epoch: u32) -> BodyRef {
        let (key, bytes) = (SecretKey::from_seed(&[1; 32]), Blob::from(b"text".to_vec()));
        let (device, content) = (Device::root(key.clone()), Content::of(&bytes));
        let action = Action::Post {
            channel: EditId([2; 28]),
            content,
            parent: None,
        };
        let edit = Edit {
            created_us: 1 + edits::select(db, "", ()).unwrap().len() as u64,
            nonce,
            after,
            action,
        };
        let draft = device.draft(Some(GROUP), &edit).unwrap();
        let (run, verdict) = (
            device.seal(Some(GROUP), [&draft].into_iter()),
            Verdict::Saved(edit.created_us),
        );
        let stored = Stored::open(run, Fate::Decided(verdict)).unwrap();
        edits::put(db, &stored).unwrap();
        let (uri, uncached) = (stored.uri().unwrap(), false);
        let body = Body {
            uri,
            bytes,
            uncached,
        };
        records::put(db, GROUP, &body).unwrap();
        let proof = Attestation {
            v: FORMAT_VERSION,
            group: GROUP,
            epoch,
            base: None,
            origins: Vec::new(),
            edits: vec![Attested {
                id: draft.id,
                verdict,
                time_ms: 1,
            }],
        };
        attestations::put(db, &Signed::new(&proof, &key), true).unwrap();
        let cid = content.cid;
        BodyRef { uri, cid }
    }

    /// Whether the record of one of two saved copies outlasts the other's retraction. The first was
    /// saved in epoch 1.
    async fn outlasts_the_other(names_the_first: bool, epoch: u32) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let db = Database::open(&folder.path().join("home.db")).unwrap();
        let is_kept = db.write(move |db| {
            let first = EditId([3; 28]);
            let after = names_the_first.then_some(first);
            let kept = saved(db, Nonce::of_copies(first), after, 1);
            let retracted = saved(db, Nonce::of_copies(first), after, epoch);
            records::retract(db, GROUP, &retracted.uri)?;
            Ok(records::get(db, GROUP, &kept)?.is_some())
        });
        is_kept.await.unwrap()
    }

    #[tokio::test]
    async fn a_retraction_erases_a_twin_and_not_a_duplicate_that_an_earlier_host_has_saved() {
        assert!(!outlasts_the_other(true, 2).await);
        assert!(outlasts_the_other(true, 1).await);
    }

    #[tokio::test]
    async fn nor_the_post_that_an_earlier_personal_server_has_sent_again() {
        let folder = tempfile::tempdir().unwrap();
        let db = Database::open(&folder.path().join("home.db")).unwrap();
        let is_kept = db.write(|db| {
            let first = saved(db, Nonce([0; 8]), None, 1);
            let copy = saved(db, Nonce::of_copies(first.uri.post), None, 2);
            records::retract(db, GROUP, &first.uri)?;
            Ok(records::get(db, GROUP, &copy)?.is_some())
        });
        assert_eq!(is_kept.await, Ok(true));
    }
}
