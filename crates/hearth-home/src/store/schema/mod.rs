//! The database's tables, and bringing an older database up to date.
//!
//! A new database is made as the oldest format was, and then takes the same steps as an old one.
//! So there is one description of each table, and every start of a new server tests the steps.

use rusqlite::Connection;

use crate::Error;

/// Each format with its steps from the one before, in order. A step is one file about one subject.
/// The steps of a format that has been released never change.
const FORMATS: &[(u32, &[&str])] = &[
    (6, &[include_str!("6.sql")]),
    (
        7,
        &[
            // What each member may read.
            include_str!("7-reading.sql"),
            // Erasing what was retracted unseen, and on a full disk.
            include_str!("7-erasure.sql"),
            // Which edit was sent in place of which.
            include_str!("7-resends.sql"),
            // Sessions that a stranger on the server's port cannot take.
            include_str!("7-sessions.sql"),
            // Read marks that can follow a new epoch.
            include_str!("7-read-marks.sql"),
            // Bringing edits back after the host has lost them.
            include_str!("7-losses.sql"),
            // Retractions whose group could not be checked.
            include_str!("7-guesses.sql"),
        ],
    ),
    (
        8,
        &[
            // Recalling closings to a sealed group, and reporting to it.
            include_str!("8-seals.sql"),
            // Offering bodies again in a new epoch.
            include_str!("8-offers.sql"),
            // Replies that were read in a thread.
            include_str!("8-read-replies.sql"),
            // Groups' last names, and pairings that broke off.
            include_str!("8-keeping.sql"),
            // Retractions that outlast a view.
            include_str!("8-retractions.sql"),
        ],
    ),
    (
        9,
        &[
            // Tombstones that a revoked device's retraction does not keep.
            include_str!("9-tombstones.sql"),
            // Erasing more at once than the journal has room for.
            include_str!("9-unwiped.sql"),
            // Freeing another device's edit from its `after`.
            include_str!("9-unchaining.sql"),
            // Others' retractions, to be carried back after a loss.
            include_str!("9-witnessed.sql"),
            // Finding an older withdrawal by its caller's key.
            include_str!("9-nonces.sql"),
        ],
    ),
    (
        10,
        &[
            // Edits that were written for a private group.
            include_str!("10-privacy.sql"),
            // Uploads that become owed again while they are made.
            include_str!("10-uploads.sql"),
        ],
    ),
    (
        11,
        &[
            // Proofs that the host has yet to be shown.
            include_str!("11-late-proofs.sql"),
            // Groups that a member has forgotten.
            include_str!("11-forgetting.sql"),
            // Members who have only a browser.
            include_str!("11-sign-ups.sql"),
            // Texts that are owed until the host has them safely.
            include_str!("11-owing.sql"),
            // Texts behind a ban or a change to private that has failed.
            include_str!("11-guards.sql"),
            // Blocking people, and reporting posts.
            include_str!("11-safety.sql"),
            // Notifying browsers whose page is closed.
            include_str!("11-pushes.sql"),
            // Programs that act for one member.
            include_str!("11-apps.sql"),
            // Views that are stored in parts.
            include_str!("11-view-parts.sql"),
            // Listing the edits that are not saved.
            include_str!("11-outbox.sql"),
            // Finding a record by its hash alone.
            include_str!("11-uncached.sql"),
            // Records that have come back from the host without their edits.
            include_str!("11-recovered.sql"),
        ],
    ),
    (
        12,
        &[
            // What each browser has been notified of.
            include_str!("12-pushed.sql"),
            // Revocations that the host is known to enforce.
            include_str!("12-enforced.sql"),
            // Texts that the host has yet to confirm.
            include_str!("12-unconfirmed.sql"),
            // Paired devices that cannot be dialled.
            include_str!("12-callers.sql"),
            // Edits whose texts were erased for a retraction that is in doubt.
            include_str!("12-textless.sql"),
            // Paired devices that may hold a lost retraction.
            include_str!("12-unmet.sql"),
        ],
    ),
    (
        13,
        &[
            // What members want to be told of in each channel.
            include_str!("13-notify-levels.sql"),
            // Rejections that a paired device may overrule.
            include_str!("13-doubted.sql"),
            // Changes to private that have lost a conflict.
            include_str!("13-closings-to-merge.sql"),
            // Members who came from a backup, or with only their phrase.
            include_str!("13-restored.sql"),
            // Tokens that only read, or are for one group.
            include_str!("13-token-limits.sql"),
        ],
    ),
    (
        14,
        &[
            // Names that the host may lose.
            include_str!("14-names.sql"),
            // What a restored server may have forgotten.
            include_str!("14-gaps.sql"),
            // Which mentions have been notified.
            include_str!("14-told.sql"),
            // Which edits an earlier release may have had.
            include_str!("14-inherited.sql"),
        ],
    ),
];
#[expect(clippy::indexing_slicing, reason = "there are formats")]
const OLDEST: u32 = FORMATS[0].0;
#[expect(clippy::indexing_slicing, reason = "there are formats")]
const NEWEST: u32 = FORMATS[FORMATS.len() - 1].0;

/// The database's format, or 0 if it is empty. One that cannot be read is refused.
pub(super) fn format_of(db: &Connection) -> Result<u32, Error> {
    let writer = match db.pragma_query_value(None, "user_version", |row| row.get(0))? {
        format @ (0 | OLDEST..=NEWEST) => return Ok(format),
        format @ ..OLDEST => {
            format!("an older version of Hearth wrote its database, in format {format}")
        }
        format => format!("a newer version of Hearth wrote its database, in format {format}"),
    };
    Err(Error::Invalid(format!(
        "{writer}, and this one reads only formats {OLDEST} to {NEWEST}; use that version"
    )))
}

/// Takes a database from the format `from` to the newest, wholly or not at all.
pub(super) fn upgrade(db: &mut Connection, from: u32) -> Result<(), Error> {
    if from == NEWEST {
        return Ok(());
    }
    let change = db.transaction()?;
    for (_, steps) in FORMATS.iter().filter(|(format, _)| *format > from) {
        steps.iter().try_for_each(|sql| change.execute_batch(sql))?;
    }
    if from < 12 {
        super::returning::revive(&change)?;
    }
    change.pragma_update(None, "user_version", NEWEST)?;
    Ok(change.commit()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{edits, resends, rows};

    /// A copy of the database that release 0.1.0 wrote.
    fn released() -> (tempfile::TempDir, Connection) {
        copy_of("0.1.0/home")
    }

    fn copy_of(home: &str) -> (tempfile::TempDir, Connection) {
        let crate_dir = env!("CARGO_MANIFEST_DIR");
        let stored = format!("{crate_dir}/../hearth/tests/stored/{home}/home.db");
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("home.db");
        std::fs::copy(stored, &path).unwrap();
        (folder, Connection::open(path).unwrap())
    }

    fn texts(db: &Connection, sql: &str) -> Vec<String> {
        rows(db, sql, [], |row| Ok(row.get(0)?)).unwrap()
    }

    fn tables(db: &Connection) -> Vec<String> {
        texts(
            db,
            "SELECT sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY name",
        )
    }

    #[test]
    fn a_released_database_gets_the_tables_of_a_new_one_and_keeps_its_edits() {
        let (_folder, mut old) = released();
        let edits = "SELECT hex(run) FROM edits ORDER BY place";
        let before = texts(&old, edits);
        assert_eq!(format_of(&old), Ok(6));
        upgrade(&mut old, 6).unwrap();

        let mut new = Connection::open_in_memory().unwrap();
        upgrade(&mut new, 0).unwrap();
        assert_eq!((format_of(&old), format_of(&new)), (Ok(NEWEST), Ok(NEWEST)));
        assert_eq!(tables(&old), tables(&new));
        assert!(!before.is_empty());
        assert_eq!(texts(&old, edits), before);
    }

    #[test]
    fn a_server_that_heard_of_a_loss_before_its_upgrade_has_yet_to_report_to_each_group() {
        let (_folder, mut old) = copy_of("56c5a26/after-a-loss/owner");
        upgrade(&mut old, 7).unwrap();
        let groups = |table| texts(&old, &format!("SELECT hex(grp) FROM {table} ORDER BY grp"));
        assert_eq!(groups("memberships").len(), 2);
        assert_eq!(groups("unreported"), groups("memberships"));
    }

    #[test]
    fn a_withdrawal_from_before_the_upgrade_is_found_by_its_nonce() {
        let (_folder, mut old) = copy_of("56c5a26/home");
        upgrade(&mut old, 7).unwrap();
        let withdrawals = edits::select(&old, "WHERE withdraws", []).unwrap();
        assert!(!withdrawals.is_empty());
        for it in withdrawals {
            let found = resends::made_for(&old, &it.author, it.edit.nonce).unwrap();
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.id())), [it.id()]);
        }
    }

    #[test]
    fn an_edit_that_was_queued_before_the_upgrade_counts_as_private() {
        let (_folder, mut old) = copy_of("56c5a26/home");
        upgrade(&mut old, 7).unwrap();
        let queued = edits::select(&old, "WHERE pending ORDER BY withdraws", []).unwrap();
        let marks = Vec::from_iter(queued.iter().map(|it| it.is_private));
        assert_eq!(marks, [true, true, false]);
    }

    #[test]
    fn a_proved_edit_that_was_given_up_before_the_upgrade_returns() {
        let (_folder, mut old) = copy_of("0.2.0/home");
        let refuse = "UPDATE edits SET seq = NULL, refusal = 'may not found groups'
                      WHERE seq = 1 AND id IN (SELECT id FROM attested WHERE saved) RETURNING id";
        let id = old.query_row(refuse, [], |row| row.get(0)).unwrap();
        upgrade(&mut old, 11).unwrap();
        let founding = edits::get(&old, hearth_core::EditId(id)).unwrap().unwrap();
        let due = crate::store::returning::due(&old).unwrap();
        assert!(due.contains(&(founding.group, founding.author)));
        let refusal = edits::Fate::Refused("refused again".into());
        assert!(crate::store::returning::outlasts(&old, founding.id(), &refusal).unwrap());
    }

    #[test]
    fn an_upgrade_that_fails_changes_nothing() {
        let (_folder, mut old) = released();
        old.execute_batch("DROP TABLE memberships").unwrap();
        let before = tables(&old);
        assert!(upgrade(&mut old, 6).is_err());
        assert_eq!((format_of(&old), tables(&old)), (Ok(6), before));
    }

    #[test]
    fn a_format_that_is_too_old_or_too_new_is_refused() {
        let db = Connection::open_in_memory().unwrap();
        for (format, writer) in [(OLDEST - 1, "an older"), (NEWEST + 1, "a newer")] {
            db.pragma_update(None, "user_version", format).unwrap();
            assert!(format_of(&db).unwrap_err().to_string().starts_with(writer));
        }
    }
}
