//! Going on after most of a cluster, or all of it, is lost for good.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Child;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use hearth_server::Config;
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, HEARTH, NODES, eventually};
use crate::keys::add_device;

/// A running `hearth follow`.
struct Follower(Child, Receiver<Value>);

impl Follower {
    fn start(member: &Cli, group: &str) -> Self {
        let mut child = member
            .command(&["follow", group, "--json"])
            .spawn()
            .unwrap();
        let (lines, (sender, events)) = (BufReader::new(child.stdout.take().unwrap()), channel());
        std::thread::spawn(move || {
            let mut lines = lines.lines().map_while(Result::ok);
            lines.try_for_each(|line| sender.send(serde_json::from_str(&line).unwrap()))
        });
        let follower = Self(child, events);
        follower.until("event", "view");
        follower
    }

    #[track_caller]
    fn until(&self, key: &str, value: &str) -> Value {
        loop {
            let event = self.1.recv_timeout(Duration::from_secs(90)).unwrap();
            println!("followed: {event}");
            assert_ne!(event["event"], "ended", "{event}");
            if event[key] == value {
                return event;
            }
        }
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// The command that restores `backup` into the folder `restored`, at the nodes' addresses.
pub(crate) fn restoring(dev: &Dev, backup: &Path, host_key: &Path) -> std::process::Command {
    let mut command = Cli::new(dev.dir()).command(&["cluster", "restore", "--anyone-may-found"]);
    command.arg(backup).arg("--host-key").arg(host_key);
    command.arg("--dir").arg(dev.dir().join("restored"));
    for node in NODES {
        let old = Config::load(&dev.config(node)).unwrap();
        let (client, peer, admin) = (old.listen, old.peer_listen, old.admin_listen);
        command.arg(format!("--node={client},{peer},{admin}"));
    }
    command
}

/// Restores into `restored/`, with the addresses that the nodes had. Returns the error, if any.
pub(crate) fn restore(dev: &Dev, backup: &Path, host_key: &Path) -> String {
    let output = restoring(dev, backup, host_key).output().unwrap();
    let written = fs::read_dir(dev.dir().join("restored")).map_or(0, Iterator::count);
    assert_eq!(written, if output.status.success() { 4 } else { 0 });
    String::from_utf8(output.stderr).unwrap()
}

/// Starts what [`restore`] wrote in the place of `node`.
pub(crate) fn start_restored(dev: &mut Dev, node: &str) {
    let config = format!(
        "--config={}/restored/{node}/config.toml",
        dev.dir().display()
    );
    dev.run(node, [HEARTH, "server", &config].map(Into::into).into());
}

/// Makes five edits, as many as a seal, the reports of its owner's device and root key, that key's word for
/// the device, and a retraction that a witness brings back will take the numbers of.
fn outnumber_the_seal(member: &Cli, group: &str) {
    for name in ["B", "Bo", "Bob", "Bobb", "Bobby"] {
        member.ok(&["name", group, name]);
    }
}

/// One that was replaced must not come back with new credentials.
fn token(dev: &Dev, node: &str) -> String {
    fs::read_to_string(dev.dir().join(node).join("credentials/admin.token")).unwrap()
}

#[test]
fn a_backup_of_a_running_cluster_is_restored_and_nothing_retracted_returns() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.post(group, "kept");
    b.ok(&["retract", &b.post(group, "regretted early")]);
    let (regretted, purged) = (b.post(group, "regretted late"), a.post(group, "purged"));
    dev.order("node-1", &["purge", group, &purged]);
    let folder = dev.dir().join("backups");
    let backup = folder.join("nightly");
    fs::create_dir(&folder).unwrap();
    dev.kill("node-3");
    dev.order("node-2", &["backup", backup.to_str().unwrap()]);
    assert!(dev.files_holding("backups", "kept").is_empty());
    let key = dev.dir().join("authority/host.key");
    let slip = dev.operate("node-2", &["backup", key.to_str().unwrap()]);
    assert!(slip.err.contains("not a backup of this"), "{slip:?}");
    dev.order("node-2", &["backup", backup.to_str().unwrap()]);

    let follower = Follower::start(&a, group);
    b.ok(&["retract", &regretted]);
    outnumber_the_seal(&b, group);
    b.post(group, "after the backup");
    let ahead = follower.until("text", "after the backup")["seq"].as_u64();
    let cold = dev.add_home("home-c");
    for name in ["home-b", "node-1", "node-2"] {
        dev.kill(name);
    }

    let other = folder.join("other");
    let mut bytes = fs::read(&backup).unwrap();
    fs::write(&other, "1".repeat(64)).unwrap();
    assert!(restore(&dev, &backup, &other).contains("another cluster's key"));
    assert!(restore(&dev, &other, &key).contains("not a backup"));
    fs::write(&other, "hearth backup 10\n").unwrap();
    assert!(restore(&dev, &other, &key).contains("a newer version"));
    fs::write(&other, &bytes[..bytes.len() - 1]).unwrap();
    assert!(restore(&dev, &other, &key).contains("cut short"));
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    fs::write(&other, bytes).unwrap();
    assert!(restore(&dev, &other, &key).contains("damaged"));
    assert_eq!(restore(&dev, &backup, &key), "");
    let old_token = token(&dev, "node-1");
    for node in NODES {
        fs::remove_dir_all(&dev.process(node).dir).unwrap();
        start_restored(&mut dev, node);
    }
    NODES.iter().for_each(|node| dev.until_ready(node));
    assert_ne!(token(&dev, "restored/node-1"), old_token);

    // The others have been given everything, and nobody had to ask for an epoch.
    assert!(follower.until("event", "rewound")["seq"].as_u64() < ahead);
    dev.kill("node-1");
    a.post(group, "in the new epoch");
    let entry = follower.until("text", "in the new epoch");
    assert!(entry["seq"].as_u64() < ahead);
    // Whoever was not following then can still tell that the numbers are another log's.
    assert!(entry["epoch"].as_u64() > Some(1));
    let status = a.ok(&["status"]);
    for said in [&a.fresh(&["read", group]), &status, &status["groups"][0]] {
        assert_eq!(said["epoch"], entry["epoch"]);
    }
    let (gone, away) = ("(retracted)", "(unavailable)");
    eventually("the text that is left comes back", || {
        // The lost retraction is back already if its witness had fetched it before the nodes went.
        let shown = cold.texts(group);
        [away, gone]
            .iter()
            .any(|late| shown == ["kept", gone, late, away, "in the new epoch"])
    });

    start_restored(&mut dev, "node-1");
    dev.restart("home-b");
    let mended = [
        "kept",
        gone,
        gone,
        away,
        "in the new epoch",
        "after the backup",
    ];
    eventually("its owner mends the rest", || cold.texts(group) == mended);
    dev.until_erased("", "regretted");
    dev.until_ready("node-1");
}

#[test]
fn a_follower_gets_the_texts_that_were_posted_while_its_node_was_down() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.reroute("home-a", dev.process("node-1").address.parse().unwrap());
    let follower = Follower::start(&a, group);
    b.post(group, "before");
    follower.until("text", "before");
    dev.kill("node-1");
    let texts = ["one", "two", "three"];
    texts.iter().for_each(|text| drop(b.post(group, text)));
    dev.restart("node-1");
    for text in texts {
        assert_eq!(follower.until("event", "entry")["text"], text);
    }
}

#[test]
fn one_node_of_three_is_enough_to_recover_from() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (kept, regretted) = (
        a.ok(&["post", group, "general", "kept"]),
        b.post(group, "regretted"),
    );
    dev.reroute("home-a", dev.process("node-1").address.parse().unwrap());
    assert_eq!(a.texts(group), ["kept", "regretted"]);
    dev.go_online("home-a");
    // The survivor misses these.
    dev.kill("node-1");
    let follower = Follower::start(&a, group);
    b.ok(&["retract", &regretted]);
    outnumber_the_seal(&b, group);
    b.post(group, "on the lost disks");
    let ahead = follower.until("text", "on the lost disks")["seq"].as_u64();
    dev.kill("home-b");
    for node in ["node-2", "node-3"] {
        dev.kill(node);
        fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
    }
    dev.restart("node-1");
    eventually("it answers", || dev.look("node-1", "/health").is_some());
    let backup = dev.dir().join("backup");
    let refused = dev.operate("node-1", &["backup", backup.to_str().unwrap()]);
    assert!(
        refused.err.contains("no majority") && !backup.exists(),
        "{refused:?}"
    );
    assert_eq!(dev.operate("node-1", &["recover"]).code, 2);
    let refused = dev.operate("node-1", &["recover", "--accept-loss"]);
    assert!(refused.err.contains("these nodes: 2, 3"), "{refused:?}");

    let lost = dev.process("node-3").dir.join("credentials");
    fs::remove_dir_all(&lost).unwrap();
    let mut reissue = a.command(&["cluster", "reissue", "3", "--authority"]);
    reissue
        .arg(dev.dir().join("authority"))
        .arg("--out")
        .arg(lost);
    assert!(reissue.output().unwrap().status.success());
    dev.restart("node-2");
    dev.restart("node-3");
    eventually("they are linked", || {
        let status = dev.look("node-1", "/status").unwrap();
        status.contains(r#""linked":[2,3]"#)
    });
    assert_ne!(token(&dev, "node-3"), token(&dev, "node-1"));
    dev.order("node-1", &["recover", "--accept-loss"]);
    assert!(follower.until("event", "rewound")["seq"].as_u64() < ahead);
    a.post(group, "in the new epoch");
    follower.until("text", "in the new epoch");
    dev.restart("home-b");
    eventually("its owner mends the rest", || {
        a.texts(group)
            == [
                "kept",
                "(retracted)",
                "in the new epoch",
                "on the lost disks",
            ]
    });
    assert_eq!(a.verdict(&kept).text("status"), "saved");
    dev.until_erased("", "regretted");
}

#[test]
fn lost_edits_come_back_from_an_export_and_so_do_revocations_that_took_no_number() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    let (new, stolen) = (dev.add_home("new"), dev.add_home("stolen"));
    add_device(&b, &new);
    let (c, also_stolen) = (dev.add_home("home-c"), dev.add_home("also-stolen"));
    let thefts = [(&b, &stolen), (&c, &also_stolen)];
    let keys = thefts.map(|(member, device)| add_device(member, device));
    let regretted = a.post(group, "regretted");
    let laptop = dev.add_home("laptop");
    add_device(&a, &laptop);
    dev.kill("node-1");
    a.ok(&["retract", &regretted]);
    for ((member, _), key) in thefts.iter().zip(&keys) {
        member.texts(group);
        // It holds in that group alone, so the command is not done.
        let revoked = member.expect(crate::harness::PENDING, &["device", "revoke", key]);
        let mut edits = revoked["edits"].as_array().unwrap().iter();
        assert!(edits.any(|it| member.verdict(it)["reason"] == "not_member"));
    }
    b.ok(&["join", group]);
    b.post(group, "on the lost disks");
    let exports = ["a", "b"].map(|name| format!("{}/{name}.jsonl", dev.dir().display()));
    a.ok(&["export-records", &exports[0]]);
    b.ok(&["export-records", &exports[1]]);
    for name in ["home-a", "home-b", "node-2", "node-3"] {
        dev.kill(name);
        fs::remove_dir_all(dev.process(name).dir.join("data")).ok();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("a new epoch begins", || {
        dev.operate("node-1", &["recover", "--accept-loss"]).code == 0
    });

    for (server, export) in [&laptop, &new].into_iter().zip(&exports) {
        server.texts(group);
        server.ok(&["import-records", export]);
    }
    // The owner's first device is gone, and so will never report.
    eventually("the retraction is back", || {
        laptop.texts(group)[0] == "(retracted)"
    });
    dev.waive_seal(group);
    eventually("both are sent again", || {
        laptop.texts(group) == ["(retracted)", "on the lost disks"]
    });
    c.texts(group);
    for (server, device) in [(&new, &stolen), (&c, &also_stolen)] {
        // `flush` would wait for a group to save the revocation, and one of them is in none.
        eventually("all is sent again", || {
            server.ok(&["status"])["pending"] == 0
        });
        assert_eq!(device.rejected(&["join", group]), "key_revoked");
    }
}

#[test]
fn a_restore_starts_beside_the_old_nodes_last_runs() {
    let mut dev = Dev::start();
    let backup = dev.dir().join("host.backup");
    dev.order("node-1", &["backup", backup.to_str().unwrap()]);
    NODES.iter().for_each(|node| dev.kill(node));
    let key = dev.dir().join("authority/host.key");
    assert_eq!(restore(&dev, &backup, &key), "");
    for node in NODES {
        let trace = |folder: &str| (dev.dir().join(folder).join(node)).join("credentials/last-run");
        fs::copy(trace(""), trace("restored")).unwrap();
        start_restored(&mut dev, node);
    }
    NODES.iter().for_each(|node| dev.until_ready(node));
}
