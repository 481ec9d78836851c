//! Everything that the personal server keeps, but for keys: one SQLite file.
//!
//! Each module holds the statements for its tables. They take the connection that
//! [`Database::read`] or [`Database::write`] lends, so a caller can join several in one transaction.

pub(crate) mod app_tokens;
pub(crate) mod attestations;
mod ballast;
pub(crate) mod blocks;
pub(crate) mod census;
pub(crate) mod closings;
mod committing;
pub(crate) mod complaints;
pub(crate) mod copies;
mod database;
pub(crate) mod directives;
pub(crate) mod edits;
pub(crate) mod false_epochs;
pub(crate) mod forgotten;
pub(crate) mod gaps;
pub(crate) mod groups;
pub(crate) mod guards;
pub(crate) mod guesses;
pub(crate) mod index;
pub(crate) mod journal;
pub(crate) mod members;
pub(crate) mod notify_levels;
pub(crate) mod offers;
pub(crate) mod parcels;
pub(crate) mod passkeys;
pub(crate) mod peers;
pub(crate) mod prepared;
pub(crate) mod pushes;
pub(crate) mod read_marks;
pub(crate) mod records;
pub(crate) mod recovered;
pub(crate) mod removals;
pub(crate) mod resends;
pub(crate) mod restored;
pub(crate) mod retractions;
pub(crate) mod returning;
pub(crate) mod rooms;
mod schema;
pub(crate) mod searching;
pub(crate) mod seen_names;
pub(crate) mod settings;
pub(crate) mod sign_ups;
mod slots;
pub(crate) mod stamps;
pub(crate) mod sweeps;
#[cfg(test)]
mod tests;
pub(crate) mod textless;
pub(crate) mod unconfirmed;
pub(crate) mod unmerged;
pub(crate) mod unmet;
pub(crate) mod uploads;
pub(crate) mod views;
pub(crate) mod web;
pub(crate) mod witnessed;

use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, Params, Row};

pub(crate) use self::database::Database;
use crate::Error;

/// Runs a statement, and returns how many rows it changed.
fn execute(db: &Connection, sql: &str, params: impl Params) -> Result<usize, Error> {
    Ok(db.prepare_cached(sql)?.execute(params)?)
}

/// Runs a query, and reads each row.
fn rows<T>(
    db: &Connection,
    sql: &str,
    params: impl Params,
    read: impl FnMut(&Row) -> Result<T, Error>,
) -> Result<Vec<T>, Error> {
    let mut statement = db.prepare_cached(sql)?;
    statement.query_and_then(params, read)?.collect()
}

/// Reads a column that holds a DID.
fn did(row: &Row, column: &str) -> Result<hearth_core::Did, Error> {
    struct Text(hearth_core::Did);
    impl FromSql for Text {
        fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
            let did = value.as_str()?.parse();
            did.map(Self).map_err(FromSqlError::other)
        }
    }
    Ok(row.get::<_, Text>(column)?.0)
}

pub(crate) fn damaged(what: impl std::fmt::Display) -> Error {
    Error::Storage(format!("the database is damaged: {what}"))
}
