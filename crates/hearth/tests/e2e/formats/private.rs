//! A release's private channel, log of reports and backup of accounts. Releases before 0.3.0 have none.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::writing::{answer, save_all, write_expected};
use super::{Answer, HOME, NODE, copy, releases_with};
use crate::harness::{Cli, Dev, Fields, eventually};

pub(super) const FOLDER: &str = "private-logs";
const ACCOUNTS: &str = "accounts.backup";

/// `expected.json`: what the release itself answered.
#[derive(Serialize, Deserialize)]
struct Expected {
    group: String,
    /// The phrases of the owner, a holder of the channel's role, and someone who has lost that role.
    phrases: [String; 3],
    /// The roots of the group and of its private channel.
    audits: Vec<Answer>,
    /// What the owner reads from the host.
    reads: Vec<Answer>,
    /// The owner's records, which are all in the backup.
    records: Answer,
}

pub(super) fn write(out: &Path) {
    let mut dev = Dev::empty();
    dev.lay_out(&["init", "--shards=2", "--dir", &dev.file("")]);
    dev.add_lone_node(NODE);
    dev.start_node();
    let [owner, holder, former] = [HOME, "holder", "former"].map(|it| dev.add_home(it));
    let group = &owner.found_with(&[&holder, &former]);
    let (stays, goes) = (holder.did(), former.did());
    let lines = format!(
        "role create {group} staff --permissions hide
         role give {group} staff {stays}
         role give {group} staff {goes}
         channel create {group} back --role staff
         post {group} back first"
    );
    save_all(&owner, &lines);
    let log = &owner.fresh(&["channel", "list", group])["channels"][1].text("log");
    let write_in_back = |member: &Cli, text| {
        member.fresh(&["read", group, "back"]);
        member.ok(&["post", group, "back", text]).text("uri")
    };
    write_in_back(&former, "by a former holder");
    holder.ok(&["retract", &write_in_back(&holder, "a regret")]);
    holder.ok(&["report", &owner.post(group, "an advert"), "a reason"]);

    // The loss of the role is only in the write-ahead log.
    for log in [group, log] {
        owner.fresh(&["audit", log]);
    }
    let before = dev.layers();
    owner.ok(&["role", "take", group, "staff", &goes]);
    owner.ok(&["post", group, "back", "in the tail"]);
    eventually("its body is on disk", || {
        !dev.files_holding(NODE, "in the tail").is_empty()
    });
    dev.copy_node(&before, &out.join(NODE));

    let fresh = |args: &[&str]| answer(args, owner.fresh(args));
    let expected = Expected {
        group: group.clone(),
        phrases: [&owner, &holder, &former].map(|it| it.ok(&["key", "phrase"]).text("phrase")),
        audits: vec![fresh(&["audit", group]), fresh(&["audit", log])],
        reads: vec![
            fresh(&["read", group, "back"]),
            fresh(&["members", log]),
            fresh(&["reports", group]),
        ],
        records: answer(&["records"], owner.ok(&["records"])),
    };
    owner.ok(&["backup", &dev.file(ACCOUNTS)]);
    dev.kill(HOME);
    for name in [HOME, ACCOUNTS] {
        copy(&dev.dir().join(name), &out.join(name));
    }
    write_expected(out, &expected);
}

/// Each such release, with its node running.
fn releases() -> impl Iterator<Item = (Dev, Expected)> {
    releases_with(FOLDER, ACCOUNTS).map(|(mut dev, expected)| {
        dev.add_lone_node(NODE);
        dev.start_node();
        (dev, expected)
    })
}

#[test]
fn a_releases_private_logs_have_the_same_roots_texts_and_readers() {
    for (mut dev, expected) in releases() {
        let (owner, group) = (dev.add_home(HOME), &expected.group);
        for read in expected.audits.iter().chain(&expected.reads) {
            read.check(&owner.fresh(&read.args()));
        }
        let [holder, former] = [("holder", 1), ("former", 2)].map(|(name, place)| {
            let member = dev.add_home(name);
            (member.typing(&expected.phrases[place])).ok(&["account", "recover"]);
            member.fresh(&["read", group, "general"]);
            member
        });
        let back = ["read", group, "back"];
        expected.reads[0].check(&holder.fresh(&back));
        assert!(former.fails(&back).contains("private"));

        holder.ok(&["post", group, "back", "after the upgrade"]);
        let posts = owner.fresh(&back)["posts"].take();
        assert_eq!(posts[4]["text"], "after the upgrade");
        owner.ok(&["role", "take", group, "staff", &holder.did()]);
        eventually("the role's loss holds", || holder.run(&back).code == 1);
        dev.check_no_errors(NODE);
    }
}

#[test]
fn a_releases_backup_of_accounts_is_restored_whole() {
    for (mut dev, expected) in releases() {
        Cli::new(&dev.dir().join("restored")).ok(&["restore", &dev.file(ACCOUNTS)]);
        let owner = dev.add_home("restored");
        eventually("the host has confirmed the records", || {
            owner.run(&["records"]).code == 0
        });
        expected.records.check(&owner.ok(&["records"]));
        expected.reads[0].check(&owner.fresh(&expected.reads[0].args()));
    }
}
