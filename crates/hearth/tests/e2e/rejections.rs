//! What is sent in place of a rejected edit, and what a member is told of one.

use std::fs;

use hearth_home::api::{DecideRetractions, ListRetractions};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, NODES, REJECTED, eventually};

/// Makes edits of `b`'s that a timeout rejects, and then lifts it.
fn rejected<const N: usize>(a: &Cli, b: &Cli, group: &str, commands: [&[&str]; N]) -> [Value; N] {
    a.ok(&["timeout", group, &b.did(), "1h"]);
    let edits = commands.map(|command| b.expect(REJECTED, command));
    a.ok(&["timeout", group, &b.did(), "0"]);
    edits
}

/// A group of `a`'s, in which `b` has these permissions.
fn with_deputy(a: &Cli, b: &Cli, permissions: &str) -> String {
    let group = a.found_with(&[b]);
    a.ok(&[
        "role",
        "create",
        &group,
        "Deputy",
        "--rank",
        "9",
        "--permissions",
        permissions,
    ]);
    a.ok(&["role", "give", &group, "Deputy", &b.did()]);
    group
}

fn resend(member: &Cli, edit: &Value) -> Value {
    member.ok(&["resend", &edit.text("id")])
}

#[track_caller]
fn refuses(member: &Cli, edit: &Value, because: &str) {
    let refusal = member.fails(&["resend", &edit.text("id")]);
    assert!(refusal.contains(because), "{refusal}");
}

#[test]
fn the_last_edit_written_wins_in_whatever_order_they_are_sent_again() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &with_deputy(&a, &b, "profile");
    let [one, two] = &["one", "two"].map(|text| b.post(group, text));
    let pairs = [
        [&["revise", one, "older"][..], &["revise", one, "newer"]],
        [&["name", group, "Older"], &["name", group, "Newer"]],
        [
            &["group", "set", group, "--about", "older"],
            &["group", "set", group, "--about", "newer"],
        ],
    ];
    for pair in pairs {
        let [older, newer] = rejected(&a, &b, group, pair);
        resend(&b, &newer);
        refuses(&b, &older, "again later");
    }
    let in_order = [
        &["revise", two, "older"][..],
        &["revise", two, "newer"],
        &["group", "set", group, "--name", "Potters"],
    ];
    let edits = rejected(&a, &b, group, in_order);
    // A later change of another part is no obstacle.
    b.ok(&["group", "set", group, "--about", "newest"]);
    edits.iter().for_each(|edit| drop(resend(&b, edit)));
    assert_eq!(a.texts(group), ["newer", "newer"]);
    let shown = a.fresh(&["group", "show", group]);
    assert_eq!([&shown["name"], &shown["about"]], ["Potters", "newest"]);
}

#[test]
fn what_builds_on_a_rejected_post_follows_its_copy() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let [post] = rejected(&a, &b, group, [&["post", group, "general", "first try"]]);
    let uri = &post.text("uri");
    let revision = b.expect(REJECTED, &["revise", uri, "second try"]);
    let reply = b.expect(
        REJECTED,
        &["post", group, "general", "a reply", "--reply-to", uri],
    );
    refuses(&b, &reply, "send that again first");
    [post, revision, reply]
        .iter()
        .for_each(|edit| drop(resend(&b, edit)));
    assert_eq!(a.texts(group), ["second try", "a reply"]);
    assert_eq!(
        a.fresh(&["read", group, "general"])["posts"][1]["parent"],
        0
    );
}

#[test]
fn a_post_to_a_closed_channel_makes_no_copies_and_its_file_can_be_saved() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let [file, copy] = &["plan", "copy"].map(|name| dev.dir().join(name).display().to_string());
    fs::write(file, "a plan".repeat(20_000)).unwrap();
    a.ok(&["channel", "close", group, "general"]);
    let post = b.expect(
        REJECTED,
        &["post", group, "general", "late", "--attach", file],
    );
    refuses(&b, &post, "another channel");
    assert_eq!(b.records(group), ["late"]);
    b.ok(&["save", &post.text("uri"), copy]);
    assert!(fs::read(copy).unwrap() == fs::read(file).unwrap());
}

#[test]
fn a_change_that_lost_a_conflict_is_shown_and_sent_on_top_of_the_winner() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &with_deputy(&a, &b, "profile,roles,channels,hide,ban,pin");
    a.ok(&[
        "role",
        "create",
        group,
        "Warden",
        "--rank",
        "1",
        "--permissions",
        "hide,ban",
    ]);
    b.fresh(&["group", "show", group]);
    dev.go_offline("home-b");
    let edits = [
        b.queue(&["group", "set", group, "--about", "Wood and clay"]),
        b.queue(&[
            "role",
            "change",
            group,
            "Warden",
            "--permissions",
            "hide,ban,pin",
        ]),
        b.queue(&["channel", "rename", group, "general", "hall"]),
    ];
    a.ok(&[
        "group", "set", group, "--public", "false", "--name", "Potters",
    ]);
    a.ok(&[
        "role",
        "change",
        group,
        "Warden",
        "--name",
        "Guard",
        "--permissions",
        "hide",
    ]);
    a.ok(&["channel", "rename", group, "general", "lobby"]);
    dev.go_online("home-b");
    for edit in &edits {
        assert_eq!(b.verdict(edit)["reason"], "conflict");
    }
    edits[..2].iter().for_each(|edit| drop(resend(&b, edit)));
    refuses(&b, &edits[2], "“Name” was changed elsewhere");
    b.ok(&["resend", &edits[2].text("id"), "--yes"]);
    assert!(b.run(&["outbox"]).out.contains("Wood and clay"));

    let shown = a.fresh(&["group", "show", group]);
    assert_eq!(
        [&shown["name"], &shown["about"]],
        ["Potters", "Wood and clay"]
    );
    assert_eq!(shown["public"], false);
    let acts = a.fresh(&["audit-log", group, "--limit", "5"]);
    let told = [
        "renamed lobby to hall",
        "changed the role Guard: added Pin",
        "changed the profile of Potters: rewrote About",
        "renamed general to lobby",
        "changed the role Warden: renamed it to Guard, took away Ban",
    ];
    assert_eq!(acts.column("entries", "summary"), told);
}

#[test]
fn the_audit_log_tells_only_what_changed() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["group", "door", group, "--approval", "true"]);
    a.ok(&["group", "set", group, "--about", "By approval"]);
    a.ok(&["channel", "limit", group, "general", "--slow", "5s"]);
    let told = [
        "changed the limits of general: 5 s between a member's posts",
        "changed the profile of Saltmarsh Makers: rewrote About",
        "set joining to need approval",
    ];
    let acts = b.fresh(&["audit-log", group, "--limit", "3"]);
    assert_eq!(acts.column("entries", "summary"), told);
}

#[test]
fn a_device_that_has_not_heard_of_a_resend_finds_it_in_the_group() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["channel", "create", group, "side"]);
    let [post] = rejected(&a, &b, group, [&["post", group, "side", "only once"]]);
    let laptop = dev.add_paired(&b, "laptop");
    dev.kill("laptop");
    b.ok(&["resend", &post.text("id"), "--channel", "general"]);
    dev.kill("home-b");
    dev.restart("laptop");
    laptop.fresh(&["group", "show", group]);
    refuses(&laptop, &post, "sent again already");
}

#[test]
fn a_member_with_two_devices_can_queue_a_copy_while_the_host_has_no_majority() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let [post] = rejected(&a, &b, group, [&["post", group, "general", "only once"]]);
    dev.add_paired(&b, "laptop");
    NODES[1..].iter().for_each(|it| dev.kill(it));
    let copy = b.queue(&["resend", &post.text("id")]);
    NODES[1..].iter().for_each(|it| dev.restart(it));
    assert_eq!(b.verdict(&copy)["status"], "saved");
}

#[test]
fn a_ban_that_is_made_and_lifted_offline_does_not_lift_another_moderators() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, eve) = (&with_deputy(&a, &b, "ban"), &dev.add_home("eve").did());
    dev.go_offline("home-b");
    let queued = ["ban", "unban"].map(|deed| b.queue(&[deed, group, eve]));
    a.ok(&["ban", group, eve]);
    dev.go_online("home-b");
    let reasons = queued.map(|it| b.verdict(&it)["reason"].clone());
    assert_eq!(reasons, ["no_change", "conflict"]);
    b.ok(&["unban", group, eve]);
}

#[test]
fn retracting_a_rejected_post_is_done_and_a_hiding_ban_is_named() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let saved = &b.post(group, "spam");
    a.ok(&["ban", group, &b.did(), "--hide-posts"]);
    let post = b.expect(REJECTED, &["post", group, "general", "regretted"]);
    assert_eq!(b.ok(&["retract", &post.text("uri")])["why"], "done");
    assert_eq!(b.records(group), ["spam"]);
    let post = b.expect(REJECTED, &["post", group, "general", "regretted too"]);
    NODES.iter().for_each(|node| dev.signal(node, Signal::STOP));
    b.queue(&["retract", &post.text("uri")]);
    let flush = b.command(&["flush", "--wait", "90s"]).spawn().unwrap();
    // By the time that this read gives up on the host, `flush` has listed the retraction.
    b.ok(&["read", group]);
    NODES.iter().for_each(|node| dev.signal(node, Signal::CONT));
    assert_eq!(flush.wait_with_output().unwrap().status.code(), Some(0));
    let reason = a.expect(REJECTED, &["unhide", saved]).text("message");
    assert!(reason.contains("lifting that ban"), "{reason}");
}

#[test]
fn only_the_retractions_that_were_shown_are_signed_again() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let posts = ["seen", "unseen"].map(|text| a.post(group, text));
    let laptop = dev.add_paired(&a, "laptop");
    dev.go_offline("laptop");
    a.ok(&["device", "revoke", &laptop.ok(&["whoami"]).text("device")]);
    let [seen, _] = posts.map(|uri| laptop.queue(&["retract", &uri]));
    eventually("both are offered", || {
        laptop.run(&["peer", "sync"]);
        a.api().call(&ListRetractions {}).unwrap().edits.len() == 2
    });
    let (sign, only) = (true, Some(vec![seen.text("id").parse().unwrap()]));
    a.api().call(&DecideRetractions { sign, only }).unwrap();
    a.ok(&["flush"]);
    assert_eq!(a.texts(group), ["(retracted)", "unseen"]);
}

#[test]
fn a_moderators_offline_changes_build_on_each_other() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, noisy) = (&a.found_with(&[&b]), &b.did());
    a.ok(&["timeout", group, noisy, "2h"]);
    dev.go_offline("home-a");
    for command in [
        &["timeout", group, noisy, "1h"][..],
        &["timeout", group, noisy, "0"],
        &["group", "door", group, "--approval", "true"],
        &["group", "set", group, "--public", "false"],
        &["group", "door", group, "--approval", "false"],
        &["channel", "limit", group, "general", "--slow", "1h"],
        &["channel", "limit", group, "general", "--slow", "0"],
    ] {
        a.queue(command);
    }
    dev.go_online("home-a");
    a.ok(&["flush"]);
    let rejected = a.ok(&["outbox", "--status", "rejected"]);
    assert!(rejected.column("edits", "id").is_empty(), "{rejected}");
    b.post(group, "free again");
}

#[test]
fn a_needless_unban_is_not_sent_again_over_a_later_ban() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    a.ok(&["role", "give", group, "mod", &b.did()]);
    let key = hearth_core::SecretKey::from_seed(&rand::random());
    let stranger = &hearth_core::Did::of(&key.public()).to_string();
    let unban = b.run(&["unban", group, stranger, "--json"]).json();
    assert_eq!(b.verdict(&unban)["reason"], "no_change");
    a.ok(&["ban", group, stranger]);
    refuses(&b, &unban, "“Banned” was changed elsewhere");
}

#[test]
fn nor_is_one_that_was_rejected_for_another_reason() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let (group, stranger) = (&a.found_with(&[&b]), &a.housemate("eve").did());
    a.ok(&["ban", group, stranger]);
    let unban = b.run(&["unban", group, stranger, "--json"]).json();
    assert_eq!(b.verdict(&unban)["reason"], "not_permitted");
    a.ok(&["unban", group, stranger]);
    a.ok(&["ban", group, stranger]);
    a.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    a.ok(&["role", "give", group, "mod", &b.did()]);
    refuses(&b, &unban, "may have changed “Banned”");
}
