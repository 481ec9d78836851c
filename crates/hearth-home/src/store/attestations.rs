//! The host's proofs of the verdicts on members' edits.

use std::collections::HashSet;

use hearth_core::{Attestation, Did, EditId, GroupId, Reason, Signed, Verdict, cbor, limits};
use rusqlite::Connection;

use super::edits::DISOWNED;
use super::unconfirmed::{self, PROOF};
use super::{damaged, did, execute, rows, settings};
use crate::Error;

/// Keeps an attestation for each edit that it covers, unless that edit has a better one. That an
/// edit was saved is never given up for a rejection. If it `suffices`, the host is not asked about them.
pub(crate) fn put(
    db: &Connection,
    signed: &Signed<Attestation>,
    suffices: bool,
) -> Result<(), Error> {
    let host = settings::host(db)?;
    // A false one would replace the true one, and the host would then refuse the edit.
    let said = (host.key).map_or_else(|| signed.unverified(), |key| signed.verify(key));
    let Ok(Attestation {
        epoch,
        edits,
        origins,
        ..
    }) = said
    else {
        tracing::warn!("an attestation is not the host's, and is dropped");
        return Ok(());
    };
    let is_current = Some(epoch) == host.epoch && signed.serial() >= host.serial;
    // One of a provisional epoch may be forged, so it takes the place of no proof that is as good.
    let is_provisional = host.provisional.is_some() && Some(epoch) > host.sure_epoch();
    let sql = "INSERT INTO attestations (signed) VALUES (?)";
    execute(db, sql, [cbor::encode(signed)])?;
    let number = db.last_insert_rowid();
    for edit in edits {
        let saved = matches!(edit.verdict, Verdict::Saved(_));
        let sql = "INSERT INTO attested VALUES (?1, ?2, ?3, ?4, ?3, ?4) ON CONFLICT DO UPDATE SET
            first = iif(?2 > saved OR ?4 <= first_epoch, ?3, first),
            first_epoch = iif(?2 > saved OR ?4 <= first_epoch, ?4, first_epoch),
            last = iif(?2 > saved OR ?4 >= last_epoch, ?3, last),
            last_epoch = iif(?2 > saved OR ?4 >= last_epoch, ?4, last_epoch),
            saved = ?2 WHERE ?2 >= saved + ?5";
        execute(db, sql, (edit.id.0, saved, number, epoch, is_provisional))?;
        if saved {
            unconfirmed::lift(db, edit.id, PROOF)?;
        }
        if saved && (Some(epoch) < host.epoch || origins.iter().any(|it| it.0 == edit.id)) {
            let sql = "INSERT OR IGNORE INTO late_proofs SELECT id FROM attested
                       WHERE id = ? AND first_epoch < last_epoch AND last_epoch = ?";
            execute(db, sql, (edit.id.0, host.epoch))?;
        }
        if is_current && suffices {
            let sql = "UPDATE edits SET checked = 1
                       WHERE id = ? AND iif(?, seq, reason) IS NOT NULL AND NOT checked";
            execute(db, sql, (edit.id.0, saved))?;
        }
    }
    Ok(())
}

/// An edit's attestations, each with a number that names it on this server.
pub(crate) fn of(db: &Connection, id: EditId) -> Result<Vec<(u64, Signed<Attestation>)>, Error> {
    let sql = "SELECT number, signed FROM attested JOIN attestations ON number IN (first, last)
               WHERE id = ?";
    rows(db, sql, [id.0], |row| {
        let signed = cbor::decode(&row.get::<_, Vec<u8>>(1)?).map_err(damaged)?;
        Ok((row.get(0)?, signed))
    })
}

/// Those of them that are not among the numbers `given`, which gains them.
pub(crate) fn not_given(
    db: &Connection,
    id: EditId,
    given: &mut HashSet<u64>,
) -> Result<Vec<Signed<Attestation>>, Error> {
    let new = of(db, id)?.into_iter().filter(|it| given.insert(it.0));
    Ok(new.map(|(_, signed)| signed).collect())
}

/// Whether the host has signed that it gave an edit this verdict.
pub(crate) fn bear_out(db: &Connection, id: EditId, verdict: Verdict) -> Result<bool, Error> {
    let said = of(db, id)?.into_iter().flat_map(|it| it.1.unverified());
    Ok((said.flat_map(|it| it.edits)).any(|it| (it.id, it.verdict) == (id, verdict)))
}

/// The attestations that came last. A host that has gone back in time has lost those first.
pub(crate) fn newest(db: &Connection) -> Result<Vec<Signed<Attestation>>, Error> {
    let sql = "SELECT signed FROM attestations ORDER BY number DESC LIMIT 1024";
    rows(db, sql, [], |row| {
        cbor::decode(&row.get::<_, Vec<u8>>(0)?).map_err(damaged)
    })
}

/// An edit's attestations that are from before `epoch`.
pub(crate) fn before(
    db: &Connection,
    id: EditId,
    epoch: Option<u32>,
) -> Result<Vec<Signed<Attestation>>, Error> {
    let all = of(db, id)?.into_iter().map(|(_, signed)| signed);
    let is_older =
        |it: &Signed<Attestation>| it.unverified().is_ok_and(|it| Some(it.epoch) < epoch);
    Ok(all.filter(is_older).collect())
}

/// Some edits whose attestation from before a loss may tell more than their present one.
pub(crate) fn late(db: &Connection) -> Result<Vec<(GroupId, Did, EditId)>, Error> {
    let sql = "SELECT grp, author, id FROM late_proofs CROSS JOIN edits USING (id)
               ORDER BY random() LIMIT ?";
    rows(db, sql, [limits::CALL_ITEMS], |row| {
        let (group, id) = (GroupId(row.get(0)?), EditId(row.get(2)?));
        Ok((group, did(row, "author")?, id))
    })
}

/// The host knows all that those of these edits tell.
pub(crate) fn proved(db: &Connection, ids: &[EditId]) -> Result<(), Error> {
    let sql = "DELETE FROM late_proofs WHERE id = ?";
    ids.iter()
        .try_for_each(|id| execute(db, sql, [id.0]).map(drop))
}

/// The members who have verdicts to ask about, each with the group.
pub(crate) fn due(db: &Connection) -> Result<Vec<(GroupId, Did)>, Error> {
    let sql = "SELECT DISTINCT grp, author FROM edits INDEXED BY unchecked_edits
                   WHERE NOT checked AND NOT pending";
    rows(db, sql, [], |row| {
        Ok((GroupId(row.get(0)?), did(row, "author")?))
    })
}

/// The newest verdicts of one member in one group that the host has yet to attest: a call's worth.
pub(crate) fn unchecked(
    db: &Connection,
    group: GroupId,
    author: &Did,
) -> Result<Vec<EditId>, Error> {
    let sql = "SELECT id FROM edits INDEXED BY unchecked_edits
               WHERE NOT checked AND NOT pending AND author = ? AND grp = ?
               ORDER BY place DESC LIMIT ?";
    let params = (author.as_str(), group.0, limits::CALL_ITEMS);
    rows(db, sql, params, |row| Ok(EditId(row.get(0)?)))
}

/// The edits that failed for who signed them, and that their member has not dismissed. If the host `has_lost` data,
/// also the other rejected edits of members who have had another device. That one's proof may overrule a rejection,
/// and this one may be revoked without knowing it.
pub(crate) fn disowned(
    db: &Connection,
    has_lost: bool,
) -> Result<Vec<(GroupId, Did, EditId)>, Error> {
    let sql = "SELECT grp, author, id FROM edits INDEXED BY unsaved_edits
               WHERE seq IS NULL AND NOT dismissed AND (reason = ? OR refusal = ? OR ? AND reason NOT NULL)
               AND author IN (SELECT member FROM devices GROUP BY member HAVING max(revoked) OR ?3 AND count(*) > 1)";
    rows(
        db,
        sql,
        (Reason::KeyRevoked as u8, DISOWNED, has_lost),
        |row| {
            let (group, id) = (GroupId(row.get(0)?), EditId(row.get(2)?));
            Ok((group, did(row, "author")?, id))
        },
    )
}

/// The host has been asked about these edits, and has said all that it will.
pub(crate) fn check(db: &Connection, ids: &[EditId]) -> Result<(), Error> {
    let sql = "UPDATE edits SET checked = 1, unconfirmed = unconfirmed & ~?
               WHERE id = ? AND NOT checked AND NOT pending";
    (ids.iter()).try_for_each(|id| execute(db, sql, (PROOF, id.0)).map(drop))
}

/// Has the host asked about an edit again, unless it stands as saved.
pub(crate) fn doubt_failure(db: &Connection, id: EditId) -> Result<(), Error> {
    let sql = "UPDATE edits SET checked = 0 WHERE id = ? AND checked AND seq IS NULL";
    execute(db, sql, [id.0]).map(drop)
}

/// Has every verdict attested again, for a new epoch or a new signing key, and drops the attestations
/// that the last such round replaced.
pub(crate) fn renew(db: &Connection) -> Result<(), Error> {
    execute(db, "UPDATE edits SET checked = 0 WHERE checked", [])?;
    let sql = "DELETE FROM attestations
               WHERE number NOT IN (SELECT first FROM attested UNION SELECT last FROM attested)";
    execute(db, sql, []).map(drop)
}

/// Whether an edit is attested to have been saved.
pub(crate) fn says_saved(db: &Connection, id: EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM attested WHERE id = ? AND saved";
    Ok(db.prepare_cached(sql)?.exists([id.0])?)
}

/// Whether two edits are attested as saved in one epoch. A post that is void is not attested.
pub(crate) fn stood_together(db: &Connection, one: EditId, other: EditId) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM attested AS a, attested AS b
               WHERE a.id = ? AND b.id = ? AND a.saved AND b.saved
                   AND (a.first_epoch IN (b.first_epoch, b.last_epoch)
                       OR a.last_epoch IN (b.first_epoch, b.last_epoch))";
    Ok(db.prepare_cached(sql)?.exists([one.0, other.0])?)
}

#[cfg(test)]
mod tests {
    use hearth_core::{Attested, FORMAT_VERSION, SecretKey};

    use super::*;
    use crate::store::Database;
    use crate::store::settings::Host;

    #[tokio::test]
    async fn a_false_attestation_neither_replaces_the_true_one_nor_stops_the_write() {
        let folder = tempfile::tempdir().unwrap();
        let db = Database::open(&folder.path().join("home.db")).unwrap();
        let [host, forger] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let id = EditId([1; 28]);
        let said = Attestation {
            v: FORMAT_VERSION,
            group: GroupId([1; 20]),
            epoch: 1,
            base: None,
            origins: Vec::new(),
            edits: vec![Attested {
                id,
                verdict: Verdict::Saved(7),
                time_ms: 1,
            }],
        };
        let [genuine, forged] = [&host, &forger].map(|key| Signed::new(&said, key));
        let mut garbled = genuine.clone();
        garbled.bytes = vec![0xff].into();
        let all = [genuine.clone(), forged, garbled];
        let host = Host {
            key: Some(host.public()),
            ..Host::default()
        };
        let kept = db.write(move |db| {
            settings::set_host(db, &host)?;
            all.iter().try_for_each(|it| put(db, it, true))?;
            before(db, id, Some(2))
        });
        assert_eq!(kept.await, Ok(vec![genuine]));
    }
}
