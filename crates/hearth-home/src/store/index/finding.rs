//! Searching the index. Trigrams narrow the posts down, and each that is left is checked by its words.

use std::collections::{BTreeSet, HashSet};

use hearth_core::wire::call::BodyRef;
use hearth_core::{ChannelNo, Did, PostAt, Seq};
use rusqlite::params_from_iter;
use rusqlite::types::Value;

use super::posts::{Lack, at, body};
use super::{Index, terms};
use crate::Error;
use crate::store::rows;

/// More trigrams, authors or channels than this narrow a search too little for what they cost.
const TERMS: usize = 32;

/// Which posts a search is of, whatever their words.
#[derive(Clone, Default)]
pub(crate) struct Filter {
    /// Only by these authors, and in these channels.
    pub(crate) authors: Option<HashSet<Did>>,
    pub(crate) channels: Option<BTreeSet<ChannelNo>>,
    /// The authors whose posts a ban hides.
    pub(crate) hidden: Vec<Did>,
    /// Only those before this entry.
    pub(crate) before: Option<Seq>,
}

impl Filter {
    /// Whether a post's number and author fit it.
    pub(crate) fn admits(&self, seq: Seq, author: &Did) -> bool {
        self.before.is_none_or(|it| seq < it)
            && self.authors.as_ref().is_none_or(|it| it.contains(author))
    }
}

/// A post that matches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hit {
    pub(crate) seq: Seq,
    pub(crate) at: PostAt,
    pub(crate) body: BodyRef,
}

fn any_of(terms: impl ExactSizeIterator<Item = String>) -> Option<String> {
    (terms.len() <= TERMS).then(|| format!("({})", Vec::from_iter(terms).join(" OR ")))
}

/// What the terms of a text meet if it has one of these parts.
fn conditions(parts: &[String]) -> Vec<String> {
    let terms_of = |part: &String| {
        let terms = terms::of_words(part).into_iter();
        terms.map(|it| String::from_iter(it.letters()))
    };
    if let [part] = parts {
        return terms_of(part).collect();
    }
    let firsts: Option<Vec<_>> = parts.iter().map(|it| terms_of(it).next()).collect();
    Vec::from_iter(firsts.and_then(|it| any_of(it.into_iter())))
}

impl Index {
    /// The newest posts whose words `fit`, newest first. Words that fit must contain one of each list of `parts`.
    pub(crate) fn find<'a>(
        &self,
        filter: &Filter,
        parts: impl Iterator<Item = &'a [String]>,
        fits: impl Fn(&str) -> bool,
        limit: usize,
    ) -> Result<Vec<Hit>, Error> {
        let authors = filter
            .authors
            .as_ref()
            .map(|it| self.numbers(it))
            .transpose()?;
        let (hidden, channels) = (self.numbers(&filter.hidden)?, filter.channels.as_ref());
        if authors.as_ref().is_some_and(HashSet::is_empty) {
            return Ok(Vec::new());
        }
        let mut terms = Vec::from_iter(parts.flat_map(conditions).take(TERMS));
        terms.extend(
            authors
                .as_ref()
                .and_then(|it| any_of(it.iter().map(|it| terms::of_author(*it)))),
        );
        terms.extend(channels.and_then(|it| any_of(it.iter().map(|it| terms::of_channel(*it)))));

        let before = filter.before.and_then(|it| it.try_into().ok());
        let mut params = vec![Value::Integer(before.unwrap_or(i64::MAX))];
        let sql = if terms.is_empty() {
            "SELECT place, author, words FROM texts WHERE seq < ? ORDER BY seq DESC"
        } else {
            params.push(terms.join(" AND ").into());
            "SELECT place, author, words FROM trigrams CROSS JOIN texts ON seq = trigrams.rowid
             WHERE trigrams.rowid < ? AND trigrams MATCH ? ORDER BY trigrams.rowid DESC"
        };
        let mut select = self.db.prepare_cached(sql)?;
        let (mut candidates, mut hits) = (select.query(params_from_iter(params))?, Vec::new());
        while hits.len() < limit
            && let Some(row) = candidates.next()?
        {
            if !row.get_ref(2)?.as_str().is_ok_and(&fits) {
                continue;
            }
            let (place, author): (i64, i64) = (row.get(0)?, row.get(1)?);
            if !hidden.contains(&author)
                && authors.as_ref().is_none_or(|it| it.contains(&author))
                && channels.is_none_or(|it| it.contains(&at(place).channel))
            {
                let sql =
                    "SELECT seq, id, did, cid FROM posts CROSS JOIN authors ON number = author
                           WHERE place = ?";
                hits.extend(rows(&self.db, sql, [place], |row| {
                    let (seq, at, body) = (row.get("seq")?, at(place), body(row)?);
                    Ok(Hit { seq, at, body })
                })?);
            }
        }
        Ok(hits)
    }

    /// How many posts within the extent have no words here, other than those of `hidden` authors.
    pub(crate) fn count_lacking(&self, hidden: &[Did]) -> Result<u64, Error> {
        let sql = "SELECT count(*) FROM posts INDEXED BY lacking
                   WHERE text < 2 AND text IN (-1, 0, 1) AND seq >= ?
                   AND author NOT IN (SELECT value FROM json_each(?))";
        let hidden = format!("{:?}", Vec::from_iter(self.numbers(hidden)?));
        let mut select = self.db.prepare_cached(sql)?;
        Ok(select.query_row((self.extent.filled, hidden), |row| row.get(0))?)
    }

    /// Whether the text of some post within the extent has yet to be asked for.
    pub(crate) fn has_unasked(&self) -> Result<bool, Error> {
        let within = (self.extent.filled, self.extent.last + 1);
        Ok(!self.lacking(Lack::Unasked, within, 1)?.is_empty())
    }

    fn numbers<'a>(&self, dids: impl IntoIterator<Item = &'a Did>) -> Result<HashSet<i64>, Error> {
        let known = dids.into_iter().map(|it| self.known_number(it).transpose());
        known.flatten().collect()
    }
}
