use std::collections::BTreeSet;
use std::path::Path;

use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{Cid, Did, EditId, GroupId, PostUri, PublicKey};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{Database, records, views};
use crate::Error;

const GROUP: GroupId = GroupId([1; 20]);

fn record(number: u32, padding: usize) -> Body {
    let mut post = EditId([0; 28]);
    post.0[..4].copy_from_slice(&number.to_be_bytes());
    let owner = Did::of(&PublicKey([2; 32]));
    let text = format!("<#{number:08}#>{}", "x".repeat(padding));
    Body {
        uri: PostUri { owner, post },
        bytes: text.into_bytes().into(),
        uncached: false,
    }
}

fn reference(body: &Body) -> BodyRef {
    BodyRef {
        uri: body.uri,
        cid: Cid::of(&body.bytes),
    }
}

/// The numbers of the records whose marks are anywhere in the raw files.
fn marks_in(folder: &Path) -> BTreeSet<u32> {
    let files = std::fs::read_dir(folder).unwrap();
    let raw: Vec<_> = files
        .flat_map(|file| std::fs::read(file.unwrap().path()).unwrap())
        .collect();
    let marks = raw
        .windows(12)
        .filter_map(|it| it.strip_prefix(b"<#")?.strip_suffix(b"#>"));
    marks
        .filter_map(|digits| str::from_utf8(digits).ok()?.parse().ok())
        .collect()
}

fn open() -> (tempfile::TempDir, Database) {
    let folder = tempfile::tempdir().unwrap();
    let db = Database::open(&folder.path().join("home.db")).unwrap();
    (folder, db)
}

#[tokio::test]
async fn no_copy_of_a_retracted_record_is_left_however_the_table_was_churned() {
    let (folder, db) = open();
    let (mut rng, mut kept) = (StdRng::seed_from_u64(1), Vec::new());
    for round in 0..4 {
        let numbers = round * 5000..(round + 1) * 5000;
        let new: Vec<_> = numbers
            .map(|number| (number, record(number, 3 << rng.random_range(0..10))))
            .collect();
        kept.extend(new.clone());
        kept.shuffle(&mut rng);
        let gone = kept.split_off(kept.len() * 3 / 10);
        let stored = db.write(move |db| {
            new.iter()
                .try_for_each(|(_, it)| records::put(db, GROUP, it))
        });
        stored.await.unwrap();
        let erased = db.write(move |db| {
            gone.iter()
                .try_for_each(|(_, it)| records::retract(db, GROUP, &it.uri))
        });
        erased.await.unwrap();
    }
    let numbers: BTreeSet<_> = kept.iter().map(|(number, _)| *number).collect();
    let found = marks_in(folder.path());
    assert!(!found.is_empty());
    assert_eq!(found.difference(&numbers).count(), 0);
    for (_, body) in kept {
        let wanted = reference(&body);
        assert_eq!(
            db.read(move |db| records::get(db, GROUP, &wanted)).await,
            Ok(Some(body))
        );
    }
}

#[tokio::test]
async fn a_retracted_record_is_never_stored_again() {
    let (folder, db) = open();
    let stored = db.write(|db| {
        records::retract(db, GROUP, &record(1, 0).uri)?;
        (1..=2).try_for_each(|number| records::put(db, GROUP, &record(number, 0)))
    });
    stored.await.unwrap();
    assert_eq!(marks_in(folder.path()), [2].into());
}

#[tokio::test]
async fn a_record_is_not_found_under_another_group_owner_or_post() {
    let (_folder, db) = open();
    let found = db.write(|db| {
        let body = record(1, 0);
        records::put(db, GROUP, &body)?;
        let BodyRef { uri, cid } = reference(&body);
        let (owner, post) = (Did::of(&PublicKey([3; 32])), EditId([9; 28]));
        let places = [
            (GROUP, uri),
            (GroupId([7; 20]), uri),
            (GROUP, PostUri { owner, ..uri }),
            (GROUP, PostUri { post, ..uri }),
        ];
        Ok(places.map(|(group, uri)| {
            records::get(db, group, &BodyRef { uri, cid })
                .unwrap()
                .is_some()
        }))
    });
    assert_eq!(found.await, Ok([true, false, false, false]));
}

#[tokio::test]
async fn saving_a_view_erases_the_one_before() {
    let (folder, db) = open();
    for (number, padding) in [(1, 10), (2, 100_000), (3, 90_000), (4, 10)] {
        let changes = hearth_client::Changes {
            is_whole: number % 2 == 0,
            erases: true,
            parts: [(vec![1], Some(record(number, padding).bytes.to_vec()))].into(),
        };
        let saved = db.write(move |db| views::change(db, GROUP, &changes));
        saved.await.unwrap();
        assert_eq!(marks_in(folder.path()), [number].into());
    }
}

#[tokio::test]
async fn a_write_that_fails_takes_none_of_its_neighbours_with_it() {
    let (folder, db) = open();
    let writes = (0..100).map(|number| {
        db.write(move |db| {
            records::put(db, GROUP, &record(number, 0))?;
            if number % 2 == 0 {
                Ok(())
            } else {
                Err(Error::Invalid("odd".into()))
            }
        })
    });
    let results = futures_util::future::join_all(writes).await;
    assert_eq!(results.iter().flatten().count(), 50);
    assert_eq!(marks_in(folder.path()), (0..100).step_by(2).collect());
}

#[tokio::test]
async fn on_a_full_disk_exactly_the_writes_that_were_reported_done_are_kept() {
    let (_folder, db) = open();
    let limit =
        |pages: u32| db.read(move |db| Ok(db.pragma_update(None, "max_page_count", pages)?));
    // The reserve for views takes 512 pages.
    limit(400 + 512).await.unwrap();
    let put = |number| db.write(move |db| records::put(db, GROUP, &record(number, 5000)));
    let mut results = Vec::new();
    for batch in 0..40 {
        results.extend(futures_util::future::join_all((batch * 7..batch * 7 + 7).map(put)).await);
    }
    assert!(results[0].is_ok() && results[279].is_err());
    for (number, result) in (0..).zip(results) {
        let wanted = reference(&record(number, 5000));
        let found = db
            .read(move |db| records::get(db, GROUP, &wanted))
            .await
            .unwrap();
        assert_eq!(found.is_some(), result.is_ok(), "record {number}");
    }
    limit(10_000).await.unwrap();
    assert_eq!(put(1000).await, Ok(()));
}

#[tokio::test]
async fn the_journal_of_a_crash_is_wiped_in_place_and_not_deleted() {
    let (folder, db) = open();
    let stored = db.write(|db| records::put(db, GROUP, &record(1, 0)));
    stored.await.unwrap();
    let crashed = tempfile::tempdir().unwrap();
    let (from, to) = (folder.path().to_owned(), crashed.path().to_owned());
    let cut_short = db.write(move |db| {
        records::retract(db, GROUP, &record(1, 0).uri)?;
        db.cache_flush()?;
        for name in ["home.db", "home.db-journal"] {
            std::fs::copy(from.join(name), to.join(name))?;
        }
        Ok(())
    });
    cut_short.await.unwrap();

    // A second name keeps the blocks in sight, whatever becomes of the first.
    let watched = tempfile::tempdir().unwrap();
    let journal = crashed.path().join("home.db-journal");
    std::fs::hard_link(journal, watched.path().join("blocks")).unwrap();
    assert_eq!(marks_in(watched.path()), [1].into());
    let db = Database::open(&crashed.path().join("home.db")).unwrap();
    let wanted = reference(&record(1, 0));
    let found = db.read(move |db| records::get(db, GROUP, &wanted)).await;
    assert_eq!(found, Ok(Some(record(1, 0))));
    assert_eq!(marks_in(watched.path()), [].into());
}

#[tokio::test]
async fn a_wipe_needs_no_file_to_be_opened() {
    let (folder, db) = open();
    db.write(|db| records::put(db, GROUP, &record(1, 0)))
        .await
        .unwrap();
    // As when no descriptor is free, the journal can no longer be opened.
    let [name, other] = ["home.db-journal", "elsewhere"].map(|it| folder.path().join(it));
    std::fs::rename(name, other).unwrap();
    db.write(|db| records::retract(db, GROUP, &record(1, 0).uri))
        .await
        .unwrap();
    assert!(marks_in(folder.path()).is_empty());
}

#[tokio::test]
async fn a_removal_leaves_no_void_tombstone_and_no_closing_that_nobody_can_recall() {
    let (_folder, db) = open();
    let removed = db.write(|db| {
        let (uri, revoked) = (record(1, 0).uri, hearth_core::Reason::KeyRevoked as u8);
        let post = (uri.post.0, uri.owner.as_str(), GROUP.0);
        let seat = (GROUP.0, uri.owner.as_str());
        db.execute(
            "INSERT INTO members VALUES (?, 'wren', zeroblob(32), x'')",
            [seat.1],
        )?;
        db.execute(
            "INSERT INTO sign_ups (grp, member, invite, uses_left, time_ms) VALUES (?, ?, x'', 1, 0)",
            seat,
        )?;
        db.execute(
            "INSERT INTO memberships (grp, member, since) VALUES (?, ?, 0)",
            seat,
        )?;
        db.execute(
            "INSERT INTO closings (grp, epoch, seq, id, unrecalled) VALUES (?, 1, 5, x'', 1)",
            [GROUP.0],
        )?;
        db.execute("INSERT INTO tombstones VALUES (?, ?, ?, 0)", post)?;
        let sql = format!(
            "INSERT INTO edits (id, author, grp, run, post, shapes, withdraws, reason)
             VALUES (x'01', ?2, ?3, x'', ?1, 0, 1, {revoked})"
        );
        db.execute(&sql, post)?;
        assert!(super::removals::begin(db, &uri.owner)?);
        assert_eq!(super::removals::finish(db)?.len(), 1);
        Ok([
            records::is_retracted(db, GROUP, &uri)?,
            super::closings::withhold(db, GROUP)?,
        ])
    });
    assert_eq!(removed.await, Ok([false; 2]));
}

#[tokio::test]
async fn after_a_loss_any_rejection_of_a_member_with_a_revoked_device_is_asked_about() {
    use hearth_core::{Action, Device, Edit, Nonce, Reason, Rejection, SecretKey, Verdict};

    use super::edits::{self, Fate, Stored};
    use crate::api::KnownDevice;

    let (_folder, db) = open();
    let (device, key) = (
        Device::root(SecretKey::from_seed(&[1; 32])),
        PublicKey([3; 32]),
    );
    let edit = Edit {
        created_us: 1,
        nonce: Nonce([0; 8]),
        after: None,
        action: Action::RevokeKey { key, sig: None },
    };
    let draft = device.draft(Some(GROUP), &edit).unwrap();
    let run = device.seal(Some(GROUP), [&draft].into_iter());
    let verdict = Verdict::Rejected(Rejection {
        reason: Reason::NotMember,
        cause: None,
    });
    let counts = db.write(move |db| {
        edits::put(db, &Stored::open(run, Fate::Decided(verdict))?)?;
        let (name, revoked) = (String::new(), true);
        super::members::note_device(db, &device.author, &KnownDevice { key, name, revoked })?;
        Ok([false, true].map(|it| super::attestations::disowned(db, it).unwrap().len()))
    });
    assert_eq!(counts.await, Ok([0, 1]));
}
