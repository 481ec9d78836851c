//! Personal servers with no network.

mod failed_closings;
mod long_outbox;
mod order;
mod thin_uplink;

use std::time::{Duration, Instant};

use crate::harness::{Dev, Fields, eventually, slow_link};
use crate::keys::add_device;

#[test]
fn offline_edits_build_on_each_other() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    dev.go_offline("home-a");
    let group = &a
        .queue(&["group", "create", "Cabin", "--public"])
        .text("group");
    a.queue(&["channel", "create", "Cabin", "notes"]);
    a.queue(&["channel", "rename", group, "notes", "diary"]);
    a.queue(&["channel", "rename", group, "diary", "log"]);
    a.queue(&["role", "create", group, "keeper"]);
    a.queue(&["role", "change", group, "keeper", "--rank", "2"]);
    a.queue(&["group", "set", group, "--about", "No signal here."]);
    let [kept, gone] = &["day one", "regret"].map(|text| a.queue(&["post", group, "log", text]));
    for post in [kept, gone] {
        a.queue(&["revise", &post.text("uri"), "second"]);
        a.queue(&["revise", &post.text("uri"), "third"]);
    }
    a.queue(&["pin", &kept.text("uri")]);
    let retraction = a.queue(&["retract", &gone.text("uri")]);
    let read = a.ok(&["read", group, "log"]);
    assert_eq!((&read["seq"], &read["stale"]), (&0.into(), &true.into()));
    assert!(read.column("posts", "text").is_empty());
    assert_eq!(read.column("pending", "text"), ["third"]);
    assert_eq!(read.column("pending", "why"), ["offline"]);

    dev.go_online("home-a");
    eventually("the outbox drains", || a.ok(&["status"])["pending"] == 0);
    assert_eq!(a.edit(&retraction)["status"], "saved");
    let rejected = a
        .ok(&["outbox", "--status", "rejected"])
        .column("edits", "uri");
    assert!(
        rejected.iter().all(|uri| *uri == gone["uri"]),
        "{rejected:?}"
    );
    let mut texts = b.fresh(&["read", group, "log"]).column("posts", "text");
    texts.retain(|text| !text.is_null());
    assert_eq!(texts, ["third"]);
    assert_eq!(
        b.fresh(&["pins", group])["lists"][0].column("posts", "uri"),
        [kept.text("uri")]
    );
}

#[test]
fn a_queued_rename_to_a_name_in_use_does_not_take_that_name() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["channel", "create", group, "staff"]);
    a.ok(&["role", "create", group, "admin"]);
    let helper = &a.ok(&["role", "create", group, "helper"]).text("id");
    let general = &a.fresh(&["channel", "list", group])["channels"][0].text("id");
    dev.go_offline("home-a");
    let renames = [
        a.queue(&["channel", "rename", group, "staff", "general"]),
        a.queue(&["role", "change", group, "admin", "--name", "helper"]),
    ];
    // Until the verdicts come, each name could mean either.
    a.fails(&["post", group, "general", "hello"]);
    a.fails(&["role", "give", group, "helper", &b.did()]);
    a.queue(&["post", group, general, "hello"]);
    a.queue(&["role", "give", group, helper, &b.did()]);

    dev.go_online("home-a");
    eventually("the outbox drains", || a.ok(&["status"])["pending"] == 0);
    for rename in &renames {
        assert_eq!(a.edit(rename)["reason"], "name_taken");
    }
    assert_eq!(a.texts(group), ["hello"]);
    let roles = a.fresh(&["members", group]).column("members", "roles");
    assert_eq!(roles[1], serde_json::json!(["helper"]));
}

#[test]
fn a_late_edit_is_rejected_with_its_reason_and_its_text_is_kept() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.go_offline("home-b");
    let late = b.queue(&["post", group, "general", "written on the train"]);
    let ban = a.ok(&["ban", group, &b.did()]);

    dev.go_online("home-b");
    let verdict = b.verdict(&late);
    assert_eq!(
        [verdict.text("status"), verdict.text("reason")],
        ["rejected", "banned"]
    );
    assert_eq!(verdict["cause"], ban["seq"]);
    assert!(b.run(&["outbox"]).out.contains("You are banned"));
    assert!(a.texts(group).is_empty());
    let records = b.ok(&["records", "--group", group]);
    assert_eq!(records.column("records", "text"), ["written on the train"]);

    a.ok(&["unban", group, &b.did()]);
    b.ok(&["join", group]);
    let again = b.ok(&["resend", &late.text("id")]);
    assert_eq!(a.texts(group), ["written on the train"]);
    assert_eq!(b.edit(&late)["status"], "rejected");
    assert!(
        b.fails(&["resend", &again.text("id")])
            .contains("only a rejected one")
    );
}

#[test]
fn a_view_outlasts_a_crash_and_is_read_offline_as_stale() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.post(group, "seen");
    let before = b.fresh(&["read", group]);
    dev.go_offline("home-b");
    a.post(group, "missed");

    let offline = b.ok(&["read", group]);
    assert_eq!(offline["stale"], true);
    assert_eq!(
        (&offline["seq"], &offline["posts"]),
        (&before["seq"], &before["posts"])
    );
    assert_eq!(b.ok(&["status"])["connected"], false);
    dev.go_online("home-b");
    assert_eq!(b.texts(group), ["seen", "missed"]);
}

#[test]
fn a_body_that_may_not_be_cached_comes_from_its_owner() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    let text = "only while I am here";
    a.ok(&["post", group, "general", text, "--no-cache"]);
    dev.go_offline("home-a");
    let mut strangers = (0..).map(|number| format!("home-{number}"));
    eventually("it has passed through", || {
        let name = strangers.next().unwrap();
        let texts = dev.add_home(&name).texts(group);
        dev.kill(&name);
        texts == ["(unavailable)"]
    });

    dev.go_online("home-a");
    eventually("its owner supplies it", || b.texts(group) == [text]);
    for folder in ["node-1", "node-2", "node-3", "home-b"] {
        assert_eq!(
            dev.files_holding(folder, text),
            [""; 0].map(std::path::PathBuf::from)
        );
    }
}

#[test]
fn a_live_reader_does_not_keep_such_a_body_even_once_another_device_has_revised_it() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, laptop) = (&a.found_with(&[&b]), dev.add_home("laptop"));
    add_device(&a, &laptop);
    assert!(b.texts(group).is_empty());
    let file = dev.dir().join("note.txt");
    std::fs::write(&file, "attached").unwrap();
    let post = [
        "post",
        group,
        "general",
        "fleeting",
        "--no-cache",
        "--attach",
    ];
    let uri = &a
        .ok(&[&post[..], &[file.to_str().unwrap()]].concat())
        .text("uri");
    eventually("it is shown", || b.texts(group) == ["fleeting"]);
    assert!(dev.files_holding("home-b", "fleeting").is_empty());

    // A server that cannot read the post does not know what a revision must keep.
    dev.go_offline("laptop");
    let revise = ["revise", uri, "still fleeting", "--group", group];
    assert!(laptop.fails(&revise).contains("lose its attachments"));
    dev.go_online("laptop");
    eventually("it is shown", || laptop.texts(group) == ["fleeting"]);
    laptop.ok(&revise);
    eventually("it is shown", || b.texts(group) == ["still fleeting"]);
    let shown = b.fresh(&["read", group])["posts"][0].take();
    assert_eq!(shown.column("attachments", "name"), ["note.txt"]);
    a.post(group, "lasting");
    for folder in ["node-1", "node-2", "node-3", "home-b"] {
        eventually("it has written its disk", || {
            !dev.files_holding(folder, "lasting").is_empty()
        });
        assert!(dev.files_holding(folder, "fleeting").is_empty(), "{folder}");
    }
}

/// Queues posts offline, and returns how long they take to be saved over a 300 ms round trip,
/// counted from the start of the personal server's process.
fn drain(posts: usize) -> Duration {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    dev.go_offline("home-a");
    let texts = a.queue_posts(group, posts);
    let far = slow_link(
        dev.process("node-1").address.parse().unwrap(),
        Duration::from_millis(300),
    );

    let began = Instant::now();
    dev.reroute("home-a", far);
    eventually("the outbox drains", || a.ok(&["status"])["pending"] == 0);
    let took = began.elapsed();
    assert_eq!(a.texts(group), texts);
    assert_eq!(b.fresh(&["group", "show", group])["seq"], posts + 2);
    took
}

#[test]
fn a_backlog_drains_in_order_over_a_slow_link() {
    drain(300);
}

#[test]
#[ignore = "a benchmark"]
fn time_to_drain_10000_edits() {
    println!("10,000 queued edits drained in {:.2?}", drain(10_000));
}
