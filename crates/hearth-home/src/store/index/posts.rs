//! Which posts the index knows of, and which of their words it holds.

use hearth_core::wire::call::BodyRef;
use hearth_core::{Cid, Content, Did, EditId, Effect, Entry, Hash, PostAt, PostUri, Seq};
use rusqlite::{OptionalExtension, Row};

use super::{Index, terms};
use crate::Error;
use crate::store::{did, execute, rows};

/// Why a post that may be shown has no words here.
#[derive(Clone, Copy)]
pub(crate) enum Lack {
    /// Its owner forbids others to keep this version, so it is not asked for again.
    Uncached = -1,
    Unasked = 0,
    /// The host did not give its text.
    Missing = 1,
}

const HELD: i8 = 2;
const WITHDRAWN: i8 = 3;
/// A retraction counts as a hiding by this entry, which nothing follows.
const FOR_GOOD: Seq = i64::MAX as Seq;

/// A post whose text is wanted.
#[derive(Clone, Copy)]
pub(crate) struct Lacking {
    pub(crate) seq: Seq,
    pub(crate) time_ms: u64,
    pub(crate) body: BodyRef,
    pub(crate) size_bytes: usize,
}

pub(super) fn place(at: PostAt) -> i64 {
    i64::from(at.channel) << 32 | i64::from(at.index)
}

pub(super) fn at(place: i64) -> PostAt {
    PostAt {
        channel: (place >> 32) as _,
        index: place as u32,
    }
}

/// The version that a row of `posts` and `authors` names.
pub(super) fn body(row: &Row) -> Result<BodyRef, Error> {
    let (owner, post) = (did(row, "did")?, EditId(row.get("id")?));
    Ok(BodyRef {
        uri: PostUri { owner, post },
        cid: Cid(Hash(row.get("cid")?)),
    })
}

impl Index {
    pub(crate) fn apply(&mut self, entry: &Entry) -> Result<(), Error> {
        let (seq, content) = (entry.seq, entry.content().map(|it| it.1));
        match (&entry.effect, content) {
            (Effect::Post(posted), Some(Content { cid, size })) => {
                let sql = "INSERT INTO posts (place, seq, time_ms, id, author, version, cid, size)
                           VALUES (?1, ?2, ?3, ?4, ?5, ?2, ?6, ?7) ON CONFLICT DO UPDATE
                           SET seq = ?2, time_ms = ?3, id = ?4, author = ?5, version = max(version, ?2),
                               cid = coalesce(cid, ?6), size = coalesce(size, ?7)";
                let (author, id) = (self.number(&entry.author)?, entry.id.0);
                let row = (
                    place(posted.at),
                    seq,
                    entry.time_ms,
                    id,
                    author,
                    cid.0.0,
                    size,
                );
                execute(&self.db, sql, row).map(drop)
            }
            (Effect::Revise(revised), Some(Content { cid, size })) => {
                let sql = "INSERT INTO posts (place, version, cid, size) VALUES (?1, ?2, ?3, ?4)
                           ON CONFLICT DO UPDATE SET version = ?2, cid = ?3, size = ?4,
                               text = iif(text = 3, 3, 0) WHERE version < ?2";
                let place = place(revised.at);
                let is_new = execute(&self.db, sql, (place, seq, cid.0.0, size))? > 0;
                if is_new {
                    self.erase_words(place)
                } else {
                    Ok(())
                }
            }
            (&Effect::Retract { at: Some(at), .. }, _) => self.hide(place(at), FOR_GOOD, true),
            (
                &Effect::Hide {
                    at,
                    on,
                    clears: None,
                    ..
                },
                _,
            ) => self.hide(place(at), seq, on),
            _ => Ok(()),
        }
    }

    fn hide(&mut self, place: i64, seq: Seq, on: bool) -> Result<(), Error> {
        let sql = "INSERT INTO posts (place, hiding, text) VALUES (?1, ?2, ?3)
                   ON CONFLICT DO UPDATE SET hiding = ?2, text = ?3 WHERE hiding < ?2";
        let text = if on { WITHDRAWN } else { Lack::Unasked as i8 };
        let is_new = execute(&self.db, sql, (place, seq, text))? > 0;
        if is_new {
            self.erase_words(place)
        } else {
            Ok(())
        }
    }

    fn number(&self, did: &Did) -> Result<i64, Error> {
        match self.known_number(did)? {
            Some(number) => Ok(number),
            None => {
                let mut insert = self
                    .db
                    .prepare_cached("INSERT INTO authors (did) VALUES (?)")?;
                Ok(insert.insert([did.as_str()])?)
            }
        }
    }

    pub(super) fn known_number(&self, did: &Did) -> Result<Option<i64>, Error> {
        let mut select = self
            .db
            .prepare_cached("SELECT number FROM authors WHERE did = ?")?;
        Ok(select
            .query_row([did.as_str()], |row| row.get(0))
            .optional()?)
    }

    /// The newest posts from entry `from` and before entry `before` that lack their words, newest first.
    pub(crate) fn lacking(
        &self,
        lack: Lack,
        (from, before): (Seq, Seq),
        limit: usize,
    ) -> Result<Vec<Lacking>, Error> {
        let sql = "SELECT seq, time_ms, id, did, cid, size FROM posts INDEXED BY lacking
                   CROSS JOIN authors ON number = author
                   WHERE text < 2 AND text = ? AND seq >= ? AND seq < ? ORDER BY seq DESC LIMIT ?";
        rows(&self.db, sql, (lack as i8, from, before, limit), |row| {
            Ok(Lacking {
                seq: row.get("seq")?,
                time_ms: row.get("time_ms")?,
                body: body(row)?,
                size_bytes: row.get("size")?,
            })
        })
    }

    /// Stores a version's words, or notes why they are lacking. It does nothing unless the post lacks just
    /// those. It is quickest with the oldest post first.
    pub(crate) fn fill(&mut self, body: BodyRef, words: Result<&str, Lack>) -> Result<(), Error> {
        let sql = "SELECT seq, place, author FROM posts INDEXED BY posts_by_id
                   WHERE id = ? AND cid = ? AND text < 2";
        let read = |row: &Row| Ok((row.get(0)?, row.get(1)?, row.get(2)?));
        let found: Vec<(Seq, i64, i64)> =
            rows(&self.db, sql, (body.uri.post.0, body.cid.0.0), read)?;
        for (seq, place, author) in found {
            self.set_text(place, words.map_or_else(|it| it as i8, |_| HELD))?;
            if let Ok(words) = words {
                let sql = "INSERT INTO texts VALUES (?, ?, ?, ?)";
                execute(&self.db, sql, (seq, place, author, words))?;
                let sql = "INSERT INTO trigrams (rowid, terms) VALUES (?, ?)";
                let terms = terms::of_post(words, author, at(place).channel);
                execute(&self.db, sql, (seq, terms))?;
                self.extent.texts += 1;
            }
        }
        Ok(())
    }

    /// Erases a post's words though no entry says so. They may be fetched again.
    pub(crate) fn forget(&mut self, uri: &PostUri) -> Result<(), Error> {
        self.forget_by(&uri.post, Some(&uri.owner))
    }

    /// The same, whoever owns it.
    pub(crate) fn purge(&mut self, post: &EditId) -> Result<(), Error> {
        self.forget_by(post, None)
    }

    fn forget_by(&mut self, post: &EditId, owner: Option<&Did>) -> Result<(), Error> {
        let sql =
            "SELECT place FROM posts INDEXED BY posts_by_id CROSS JOIN authors ON number = author
                   WHERE id = ? AND did = coalesce(?, did) AND text = 2";
        let params = (post.0, owner.map(Did::as_str));
        for place in rows(&self.db, sql, params, |row| Ok(row.get(0)?))? {
            self.set_text(place, Lack::Missing as i8)?;
            self.erase_words(place)?;
        }
        Ok(())
    }

    fn set_text(&self, place: i64, text: i8) -> Result<(), Error> {
        execute(
            &self.db,
            "UPDATE posts SET text = ? WHERE place = ?",
            (text, place),
        )
        .map(drop)
    }

    fn erase_words(&mut self, place: i64) -> Result<(), Error> {
        let sql = "SELECT seq, author, words FROM texts
                   WHERE seq = (SELECT seq FROM posts WHERE place = ?)";
        let read = |row: &Row| Ok((row.get(0)?, row.get(1)?, row.get(2)?));
        let held: Vec<(Seq, i64, String)> = rows(&self.db, sql, [place], read)?;
        for (seq, author, words) in held {
            execute(&self.db, "DELETE FROM texts WHERE seq = ?", [seq])?;
            let sql = "INSERT INTO trigrams (trigrams, rowid, terms) VALUES ('delete', ?, ?)";
            let terms = terms::of_post(&words, author, at(place).channel);
            execute(&self.db, sql, (seq, terms))?;
            self.extent.texts = self.extent.texts.saturating_sub(1);
            self.journal.is_tainted = true;
        }
        Ok(())
    }
}
