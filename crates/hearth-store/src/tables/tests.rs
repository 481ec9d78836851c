use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use super::*;

fn commit(tables: &dyn Tables, number: u8) {
    let mut batch = Batch::default();
    for table in Table::ALL {
        batch.put(table, &[number], &[number; 50]);
    }
    tables.commit(&batch).unwrap();
}

/// The first byte of each key in a table.
fn keys(rows: &dyn Snapshot, table: Table) -> io::Result<Vec<u8>> {
    let mut keys = Vec::new();
    let mut visit = |key: &[u8], value: &[u8]| {
        assert_eq!(value, [key[0]; 50]);
        keys.push(key[0]);
        ControlFlow::Continue(())
    };
    rows.scan(table, &[], &[0xff], &mut visit)?;
    Ok(keys)
}

fn journal(folder: &Path) -> PathBuf {
    let paths = fs::read_dir(folder)
        .unwrap()
        .map(|item| item.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|end| end == "jnl"))
        .max()
        .unwrap()
}

#[test]
fn a_snapshot_keeps_what_later_commits_change() {
    let folder = tempfile::tempdir().unwrap();
    let disk = DiskTables::open(folder.path()).unwrap();
    for tables in [&disk as &dyn Tables, &MemoryTables::default()] {
        commit(tables, 1);
        let before = tables.snapshot();
        commit(tables, 2);
        let mut batch = Batch::default();
        batch.remove(Table::Pages, &[1]);
        tables.commit(&batch).unwrap();
        assert_eq!(keys(&*before, Table::Pages).unwrap(), [1]);
        assert_eq!(before.get(Table::Pages, &[2]).unwrap(), None);
        assert_eq!(keys(&*tables.snapshot(), Table::Pages).unwrap(), [2]);
        assert_eq!(keys(&*tables.snapshot(), Table::Blocks).unwrap(), [1, 2]);
    }
}

#[test]
fn tables_that_are_in_use_are_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tables");
    let tables = DiskTables::open(&path).unwrap();
    commit(&tables, 1);
    let error = DiskTables::open(&path).err().unwrap();
    assert!(error.to_string().contains("in use by another process"));
    drop(tables);
    let rows = DiskTables::open(&path).unwrap().snapshot();
    assert_eq!(keys(&*rows, Table::Groups).unwrap(), [1]);
}

#[test]
fn a_flipped_byte_in_the_journal_leaves_the_same_first_commits_in_every_table() {
    for part in 0..12 {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tables");
        let tables = DiskTables::open(&path).unwrap();
        (1..=5).for_each(|number| commit(&tables, number));
        drop(tables);
        // Opening cuts the journal to its true length.
        drop(DiskTables::open(&path).unwrap());
        let mut bytes = fs::read(journal(&path)).unwrap();
        let place = bytes.len() * part / 12;
        bytes[place] ^= 0x04;
        fs::write(journal(&path), bytes).unwrap();

        let rows = DiskTables::open(&path).unwrap().snapshot();
        let found = Table::ALL.map(|table| keys(&*rows, table).unwrap());
        assert!([1, 2, 3, 4, 5].starts_with(&found[0]));
        assert!(found.iter().all(|keys| *keys == found[0]));
    }
}

#[test]
fn tables_that_lost_a_commit_in_the_middle_are_moved_aside() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tables");
    let mut ends = Vec::new();
    for number in 1..=3 {
        commit(&DiskTables::open(&path).unwrap(), number);
        drop(DiskTables::open(&path).unwrap());
        ends.push(journal(&path).metadata().unwrap().len() as usize);
    }
    let mut bytes = fs::read(journal(&path)).unwrap();
    bytes.drain(ends[0]..ends[1]);
    fs::write(journal(&path), bytes).unwrap();

    let rows = DiskTables::open(&path).unwrap().snapshot();
    assert!(keys(&*rows, Table::Groups).unwrap().is_empty());
    assert!(folder.path().join("tables.damaged").exists());
}

#[test]
fn tables_with_any_one_file_missing_open_whole_or_empty() {
    fn files(path: &Path) -> Vec<PathBuf> {
        let Ok(items) = fs::read_dir(path) else {
            return vec![path.into()];
        };
        let mut all: Vec<_> = items
            .flat_map(|item| files(&item.unwrap().path()))
            .collect();
        all.sort();
        all
    }
    for place in 0.. {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tables");
        commit(&DiskTables::open(&path).unwrap(), 1);
        let Some(file) = files(&path).into_iter().nth(place) else {
            break;
        };
        fs::remove_file(&file).unwrap();
        let rows = DiskTables::open(&path).unwrap().snapshot();
        let found = Table::ALL.map(|table| keys(&*rows, table).unwrap());
        assert!(found.iter().all(|keys| *keys == found[0]), "{file:?}");
    }
}

#[test]
fn rows_that_fail_their_checksum_are_an_error_and_the_next_start_moves_them_aside() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tables");
    commit(&DiskTables::open(&path).unwrap(), 1);
    let database = fjall::Database::builder(&path).open().unwrap();
    let pages = database.keyspace("pages", Default::default).unwrap();
    for number in 2..200 {
        pages.insert([number], [number; 50]).unwrap();
    }
    pages.rotate_memtable_and_wait().unwrap();
    let file = fs::read_dir(pages.path().join("tables"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    drop((pages, database));
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(&file, bytes).unwrap();

    let error = keys(&*DiskTables::open(&path).unwrap().snapshot(), Table::Pages).unwrap_err();
    assert!(error.to_string().contains("are damaged") && DiskTables::are_condemned(&path));
    let rows = DiskTables::open(&path).unwrap().snapshot();
    assert!(keys(&*rows, Table::Pages).unwrap().is_empty());
    assert!(folder.path().join("tables.damaged").exists());
}
