//! The operator's orders, and the backup that follows. Release 0.1.0 had neither.

use std::fs;
use std::io::BufRead;

use serde_json::{Value, json};

use super::{Expected, NODE, releases_with};
use crate::following::{Backup, until_caught_up};
use crate::harness::{Cli, Dev, Fields, eventually};

/// A backup of this format is not converted, so it has no way back.
const PRESENT_FORMAT: &str = "format-9";

fn releases() -> impl Iterator<Item = (Dev, Expected)> {
    releases_with(".", "backup")
}

impl Dev {
    /// Where an upgrade will keep the release's backup. The name has the format that its index begins with.
    fn way_back(&self) -> String {
        let index = fs::read(self.file("backup/index")).unwrap();
        let head = index.lines().next().unwrap().unwrap();
        self.file(&head.replace("hearth backup ", "backup/format-"))
    }

    /// Checks that the purge, the suspension and the revocation of a relay are in force.
    #[track_caller]
    fn check_orders(&self) {
        let status: Value = serde_json::from_str(&self.look(NODE, "/status").unwrap()).unwrap();
        let count = |key: &str| status[key].as_array().unwrap().len();
        let found = json!([status["purged"], count("suspended"), count("revokedRelays")]);
        assert_eq!(found, json!([1, 1, 1]), "{status}");
    }

    fn lose_the_records_of_orders(&self) {
        fs::remove_dir_all(self.file("orders")).ok();
        fs::remove_file(self.file("authority/orders.json")).ok();
    }
}

#[test]
fn a_following_backups_folder_alone_gives_the_same_roots_and_orders() {
    for (mut dev, expected) in releases() {
        dev.lose_the_records_of_orders();
        dev.start_from_backup("backup", "authority/host.key");
        dev.check_log(&expected);
        dev.check_orders();
        dev.check_no_errors(NODE);
    }
}

#[test]
fn a_following_backups_folder_is_taken_up_where_it_ended() {
    for (mut dev, expected) in releases() {
        dev.add_lone_node(NODE);
        dev.start_node();
        dev.check_orders();
        fs::remove_dir_all(dev.file("backup")).unwrap();
        fs::rename(dev.file("backup-behind"), dev.file("backup")).unwrap();
        let old_index = fs::read(dev.file("backup/index")).unwrap();
        let way_back = dev.way_back();
        let follower = Backup::of_nodes(&dev, "", &[NODE]);
        let member = dev.add_reader(&expected.phrase);
        let post = member.ok(&["post", &expected.public, "general", "after the upgrade"]);
        until_caught_up(&dev, NODE);
        drop(follower);
        dev.check_no_errors("backup");

        dev.kill("reader");
        dev.kill(NODE);
        dev.processes.clear();
        dev.start_from_backup("backup", "authority/host.key");
        let verdicts = dev.verdicts(&expected.public, &[post.text("id").into()]);
        assert_eq!(verdicts.len(), 1);

        // What the release wrote is kept as it was, as the way back, if the format has changed.
        if way_back.ends_with(PRESENT_FORMAT) {
            assert!(!fs::exists(way_back).unwrap());
            continue;
        }
        assert_eq!(fs::read(format!("{way_back}/index")).unwrap(), old_index);
        let mut restore = Cli::new(dev.dir()).command(&["cluster", "restore", "--real"]);
        restore
            .arg(way_back)
            .arg("--host-key")
            .arg(dev.file("authority/host.key"));
        restore.args([
            "--dir",
            &dev.file("way-back"),
            "--node=127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702",
        ]);
        let restored = restore.output().unwrap();
        assert!(restored.status.success(), "{restored:?}");
    }
}

#[test]
fn the_way_back_is_the_backup_as_it_was_when_the_nodes_were_upgraded() {
    for (mut dev, _) in releases() {
        let (way_back, log) = (dev.way_back(), dev.file("logs/backup.log"));
        let old_index = fs::read(dev.file("backup/index")).unwrap();
        dev.add_lone_node(NODE);
        fs::create_dir_all(dev.file("logs")).unwrap();
        let early = Backup::of_nodes(&dev, "", &[NODE]);
        eventually("it finds no node of its release", || {
            fs::read_to_string(&log).unwrap().contains("cannot follow")
        });
        drop(early);
        assert!(!fs::exists(&way_back).unwrap());

        // An earlier attempt at the upgrade has left this.
        fs::rename(dev.file("backup-behind"), &way_back).unwrap();
        dev.start_node();
        let _follower = Backup::of_nodes(&dev, "", &[NODE]);
        until_caught_up(&dev, NODE);
        let is_converted = !way_back.ends_with(PRESENT_FORMAT);
        let is_kept = fs::read(format!("{way_back}/index")).unwrap() == old_index;
        let is_moved = fs::exists(format!("{way_back}.older-1/index")).unwrap();
        assert_eq!([is_kept, is_moved], [is_converted; 2]);
    }
}

#[test]
fn each_record_of_orders_brings_them_to_a_backup_that_is_older() {
    for lost in ["orders", "authority/orders.json"] {
        for (mut dev, _) in releases() {
            let lost = dev.file(lost);
            (fs::remove_file(&lost).or_else(|_| fs::remove_dir_all(&lost))).unwrap();
            dev.start_from_backup("early.backup", "authority/host.key");
            dev.check_orders();
        }
    }
}
