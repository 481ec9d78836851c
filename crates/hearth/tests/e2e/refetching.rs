//! A server that was restored gets its own edits back from the host.

use hearth_core::{Action, Nonce};
use hearth_home::api::WriteOnce;
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, NODES, REJECTED, Writer, eventually, post};
use crate::home_backups::{HOME, until_records};
use crate::keeping::recovered;

/// Posts a text, which is also the request's `once`. Gives the edit, or the refusal.
fn post_once(member: &Cli, group: &str, text: &str) -> Result<Value, String> {
    let request = WriteOnce {
        group: Some(group.into()),
        change: post(group, text).change,
        once: Some(text.into()),
        first: false,
    };
    let written = member.api().call(&request).map_err(|it| it.to_string())?;
    Ok(serde_json::to_value(&written.edits[0]).unwrap())
}

#[test]
fn a_write_that_is_repeated_after_a_restore_gets_its_first_edit() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    dev.back_up_accounts();
    // These share a run.
    dev.go_offline(HOME);
    let texts = ["one", "two", "retracted"];
    let edits = texts.map(|it| post_once(&a, group, it).unwrap());
    dev.go_online(HOME);
    a.ok(&["flush"]);
    a.ok(&["retract", &edits[2].text("uri")]);

    dev.lose_and_restore(&[]);
    dev.restart_offline(HOME);
    let refusal = post_once(&a, group, "one").unwrap_err();
    assert!(refusal.contains("restored from a backup"), "{refusal}");
    a.queue(&["group", "create", "A first request need not wait"]);

    dev.go_online(HOME);
    for (text, first) in texts.iter().zip(&edits) {
        eventually("it is answered", || {
            let again = post_once(&a, group, text);
            again.is_ok_and(|it| {
                assert_eq!(it["id"], first["id"]);
                true
            })
        });
    }
    a.ok(&["flush"]);
    assert_eq!(b.texts(group), ["one", "two", "(retracted)"]);
}

#[test]
fn a_restored_server_gets_from_its_paired_device_a_text_that_the_host_lacks() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let phone = dev.add_paired(&a, "phone");
    dev.back_up_accounts();
    a.ok(&["post", group, "general", "uncached", "--no-cache"]);
    a.post(group, "cached");
    until_synced(&phone, group);
    dev.kill("phone");
    dev.lose_and_restore(&[]);
    // The nodes hold an uncached text in memory for some seconds.
    NODES.iter().for_each(|node| dev.kill(node));
    NODES.iter().for_each(|node| dev.restart(node));
    dev.restart(HOME);
    eventually("it has caught up", || a.run(&["fetch-records"]).code != 1);
    until_records(&a, group, &["cached"]);

    dev.restart("phone");
    until_synced(&a, group);
}

fn until_synced(member: &Cli, group: &str) {
    eventually("it syncs", || member.run(&["peer", "sync"]).code == 0);
    until_records(member, group, &["cached", "uncached"]);
}

#[test]
fn a_restored_server_queues_the_retractions_of_recovered_posts_while_offline() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.go_offline("home-b");
    let posts = ["one", "two"].map(|it| b.queue(&["post", group, "general", it]));
    dev.go_online("home-b");
    b.ok(&["flush"]);
    let moved = recovered(&mut dev, &b, "moved");
    moved.ok(&["fetch-records"]);
    until_records(&moved, group, &["one", "two"]);
    let file = &dev.dir().join("accounts").display().to_string();
    moved.ok(&["backup", file]);
    dev.kill("moved");
    std::fs::remove_dir_all(&moved.home).unwrap();
    moved.ok(&["restore", file]);
    dev.restart_offline("moved");
    moved.queue(&["retract", &posts[0].text("uri")]);
    moved.queue(&["retract-all", group]);
    assert_eq!(moved.ok(&["status"])["pending"], 2);
}

#[test]
fn resend_finds_the_copy_that_an_unsynced_device_of_an_old_release_has_made() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.add_paired(&b, "laptop");
    let old_device = b.root();
    dev.kill("laptop");
    a.ok(&["timeout", group, &b.did(), "1h"]);
    let [copied, other] =
        ["copied", "other"].map(|it| b.expect(REJECTED, &["post", group, "general", it]));
    a.ok(&["timeout", group, &b.did(), "0"]);
    // The upgrade notes which edits there are.
    dev.kill("home-b");
    let db = rusqlite::Connection::open(b.home.join("home.db")).unwrap();
    let upgrade = "INSERT INTO inherited SELECT max(place), max(id) FROM edits";
    db.execute(upgrade, []).unwrap();
    drop(db);
    // Such a copy has only its nonce to show what it is.
    let mut writer = Writer::new(&dev, &a, group);
    let nonce = Nonce::of_copies(copied.text("id").parse().unwrap());
    let action = Action::SetName { name: "B".into() };
    let copy = writer.write_with_nonce(&old_device, action, nonce);
    writer.flush();

    dev.restart_offline("home-b");
    let refusal = b.fails(&["resend", &copied.text("id")]);
    assert!(refusal.contains("only the host"), "{refusal}");
    dev.go_online("home-b");
    b.fresh(&["group", "show", group]);
    eventually("the copy is named", || {
        (b.fails(&["resend", &copied.text("id")])).contains(&copy.to_string())
    });
    eventually("another can be sent", || {
        b.run(&["resend", &other.text("id")]).code != 1
    });
    eventually("it is saved", || a.texts(group) == ["other"]);
}

#[test]
#[should_panic = "known issue"]
fn a_restored_server_sends_no_post_that_was_retracted_while_it_was_queued() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.texts(group);
    dev.go_offline(HOME);
    let post = a.queue(&["post", group, "general", "regretted"]);
    dev.back_up_accounts();
    a.queue(&["retract", &post.text("uri")]);
    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    a.verdict(&post);
    assert!(b.texts(group).is_empty(), "known issue");
}
