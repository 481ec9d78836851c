//! A node's stored state is damaged, and its peers make it whole.

use std::fs;
use std::path::{Path, PathBuf};

use hearth_core::wire::call::{GetLog, GetPages};

use crate::reader::connect;
use crate::support::*;

/// A cluster whose node 1 is stopped, and has flushed a group of twelve entries.
async fn flushed() -> (Cluster, Group) {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(2).await.found(&owner).await;
    cluster.connect(2).await.save(&owner.posts(group, 10)).await;
    eventually("node 1 has a checkpoint", async || {
        let call = GetPages {
            group: group.id,
            keys: vec![],
            newest: vec![],
        };
        let pages = connect(cluster.configs[&1].listen)
            .await
            .call(call, None)
            .await
            .ok()?;
        (pages.checkpoint?.unverified().ok()?.seq == 12).then_some(())
    })
    .await;
    cluster.stop(1);
    (cluster, group)
}

fn only_file(folder: &Path, extension: &str) -> PathBuf {
    let paths = fs::read_dir(folder)
        .unwrap()
        .map(|item| item.unwrap().path());
    let mut paths = paths.filter(|path| path.extension().is_some_and(|end| end == extension));
    paths.next().expect("a file")
}

/// Damages the first rows of one table.
fn flip_first_row(tables: &Path, name: &str) {
    // Rows reach a file of their own only by the megabyte, so they are pushed there.
    let database = fjall::Database::builder(tables).open().unwrap();
    let table = database.keyspace(name, Default::default).unwrap();
    // These lie between the shards' rows and those that a start reads.
    for number in 0..100u8 {
        table.insert([0xfe, number], [number; 1000]).unwrap();
    }
    table.rotate_memtable_and_wait().unwrap();
    let mut files = fs::read_dir(table.path().join("tables")).unwrap();
    let file = files.next().unwrap().unwrap().path();
    drop((table, database));
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(&file, bytes).unwrap();
}

/// Waits until node 1 serves the same log as node 2.
async fn serves_the_log(cluster: &Cluster, group: Group) {
    let log = async |node: usize| {
        let call = GetLog {
            group: group.id,
            after: 0,
            limit: None,
            evidence: true,
        };
        let log = connect(cluster.configs[&node].listen)
            .await
            .call(call, None)
            .await
            .ok()?;
        Some((log.frame?, log.evidence))
    };
    let expected = eventually("node 2 serves the log", async || log(2).await).await;
    assert_eq!(
        eventually("node 1 serves the log", async || log(1).await).await,
        expected
    );
    cluster.ready().await;
}

#[tokio::test]
async fn a_flipped_bit_in_an_old_block_is_found_by_the_scrub_and_mended() {
    let (mut cluster, group) = flushed().await;
    let file = only_file(&cluster.configs[&1].data.join("logs"), "blocks");
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(&file, bytes).unwrap();

    cluster.start_node(1);
    eventually("the damaged file is dropped", async || {
        (!file.exists()).then_some(())
    })
    .await;
    cluster.stop(1);
    cluster.start_node(1);
    serves_the_log(&cluster, group).await;
}

#[tokio::test]
async fn tables_that_lost_their_journal_are_filled_again() {
    let (mut cluster, group) = flushed().await;
    let journal = only_file(&cluster.configs[&1].data.join("tables"), "jnl");
    fs::write(journal, b"not a journal").unwrap();
    cluster.start_node(1);
    serves_the_log(&cluster, group).await;
}

#[tokio::test]
async fn a_node_that_meets_damaged_rows_starts_over_by_itself() {
    let (mut cluster, group) = flushed().await;
    let tables = cluster.configs[&1].data.join("tables");
    flip_first_row(&tables, "pages");

    cluster.start_node(1);
    let aside = tables.with_added_extension("damaged");
    assert!(!aside.exists());
    eventually("the tables are moved aside", async || {
        aside.exists().then_some(())
    })
    .await;
    let listens = async || {
        tokio::net::TcpStream::connect(cluster.configs[&1].admin_listen)
            .await
            .ok()
    };
    eventually("node 1 listens again", listens).await;
    serves_the_log(&cluster, group).await;
}

#[tokio::test]
async fn a_node_whose_recovery_meets_damaged_rows_starts_all_the_same() {
    let (mut cluster, group) = flushed().await;
    flip_first_row(&cluster.configs[&1].data.join("tables"), "groups");
    cluster.start_node(1);
    serves_the_log(&cluster, group).await;
}
