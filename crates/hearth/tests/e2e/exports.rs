//! A member's export is used whole or refused, and an import sends nothing that was withdrawn.

use std::fs;

use serde_json::Value;

use crate::attachments::file;
use crate::harness::{Cli, Dev, Fields, eventually};
use crate::keeping::recovered;
use crate::keys::add_device;

fn export(dev: &Dev, member: &Cli) -> String {
    let path = dev.dir().join("export.jsonl").display().to_string();
    member.ok(&["export-records", &path]);
    path
}

#[test]
fn an_import_does_not_send_a_post_that_a_later_part_of_the_file_abandons() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, large) = (&b.found_with(&[&a]), &file(&folder, "large", 2_000_000));
    let new = recovered(&mut dev, &a, "new");
    dev.go_offline("home-a");
    let post = a.queue(&["post", group, "general", "regretted"]);
    for _ in 0..5 {
        a.queue(&["post", group, "general", "a file", "--attach", large]);
    }
    a.queue(&["abandon", &post.text("id")]);
    new.ok(&["import-records", &export(&dev, &a)]);
    assert_eq!(new.verdict(&post)["status"], "rejected");
}

#[test]
fn nor_one_whose_device_a_later_part_revokes() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, large) = (&b.found_with(&[&a]), &file(&folder, "large", 2_000_000));
    let (stolen, new) = (dev.add_paired(&a, "stolen"), dev.add_home("new"));
    add_device(&a, &new);
    stolen.texts(group);
    dev.go_offline("home-a");
    dev.go_offline("stolen");
    let post = stolen.queue(&["post", group, "general", "by a thief"]);
    a.add_peer(&stolen);
    let key = &stolen.ok(&["whoami"]).text("device");
    dev.kill("stolen");
    for _ in 0..5 {
        a.queue(&["post", group, "general", "a file", "--attach", large]);
    }
    a.queue(&["device", "revoke", key]);
    new.ok(&["import-records", &export(&dev, &a)]);
    assert_eq!(new.verdict(&post)["reason"], "key_revoked");
}

#[test]
fn an_export_has_the_proofs_by_which_a_post_returns_to_a_channel_that_has_closed() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let (group, new) = (&owner.found_with(&[&a]), recovered(&mut dev, &a, "new"));
    dev.back_up_host();
    let post = a.ok(&["post", group, "general", "in time"]);
    a.ok(&["flush"]);
    let path = &export(&dev, &a);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    owner.ok(&["channel", "close", group, "general"]);
    new.texts(group);
    new.ok(&["import-records", path]);
    assert_eq!(new.verdict(&post)["status"], "saved");
}

#[test]
fn no_post_passes_a_ban_on_the_unproved_word_that_it_is_saved() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_private_with(&[&a]);
    dev.go_offline("home-a");
    let ban = a.queue(&["ban", group, &b.did()]);
    let path = &export(&dev, &a);
    let text = fs::read_to_string(path).unwrap();
    let lie = format!(
        r#""verdict":{}"#,
        serde_json::json!(hearth_core::Verdict::Saved(4))
    );
    assert_eq!(text.matches(r#""verdict":null"#).count(), 1);
    fs::write(path, text.replace(r#""verdict":null"#, &lie)).unwrap();
    a.ok(&["import-records", path]);
    let post = a.queue(&["post", group, "general", "about him"]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&post)["reason"], "dependency_rejected");
    assert_eq!(a.verdict(&ban)["reason"], "not_permitted");
}

#[test]
fn a_recovered_record_that_was_damaged_in_its_export_is_refused() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "I owe you 100");
    a.post(group, "I owe you 900");
    let [second, third] = ["second", "third"].map(|name| recovered(&mut dev, &a, name));
    second.ok(&["fetch-records"]);
    let path = &export(&dev, &second);
    let text = fs::read_to_string(path).unwrap();
    let mut lines = Vec::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
    let first = lines.iter().position(|it| it["kind"] == "record").unwrap();
    lines[first]["body"] = lines[first + 1]["body"].clone();
    fs::write(
        path,
        Vec::from_iter(lines.iter().map(Value::to_string)).join("\n"),
    )
    .unwrap();
    assert!(third.fails(&["import-records", path]).contains("a record"));
}

#[test]
fn another_hosts_export_is_refused_also_by_a_server_that_has_yet_to_meet_its_own() {
    let (mut dev, other) = (Dev::start(), Dev::start());
    let a = other.members().0;
    a.found_with(&[]);
    let path = &export(&other, &a);
    let restored = fs::read_to_string(path)
        .unwrap()
        .replace(r#""epoch":1"#, r#""epoch":2"#);
    fs::write(path, restored).unwrap();

    let nowhere = format!("--server={}", dev.reserve_port());
    let new = dev.add_home_with("new", &[nowhere]);
    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    new.typing(&phrase)
        .ok(&["account", "recover", "--no-fetch"]);
    assert!(
        new.fails(&["import-records", path])
            .contains("yet to reach its host")
    );
    dev.reroute("new", dev.process("node-1").address.parse().unwrap());
    new.post(&new.found_with(&[]), "it still writes");
    assert!(
        new.fails(&["import-records", path])
            .contains("from the host with the key")
    );
}

#[cfg(target_os = "linux")]
#[test]
fn an_export_that_is_killed_leaves_no_file() {
    let (dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, path) = (dev.members().0, folder.path().join("mine"));
    a.did();
    dev.signal("home-a", rustix::process::Signal::STOP);
    let mut export = a
        .command(&["export-records", path.to_str().unwrap()])
        .spawn()
        .unwrap();
    eventually("it has begun its file", || {
        let open = fs::read_dir(format!("/proc/{}/fd", export.id())).unwrap();
        let mut open = open.flatten().flat_map(|it| fs::read_link(it.path()));
        open.any(|it| it.starts_with(folder.path()))
    });
    export.kill().unwrap();
    export.wait().unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}
