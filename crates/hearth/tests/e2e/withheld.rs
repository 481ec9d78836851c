//! Posts that a loss has left without their readers, or without what they answer.

use std::fs;

use hearth_home::api;
use serde_json::Value;

use crate::harness::{Dev, Fields, eventually};

#[test]
fn a_housemate_whose_ban_is_lost_gets_no_attachment_of_a_withheld_post() {
    let mut dev = Dev::start();
    let (owner, first) = dev.members();
    let (author, banned) = (first.housemate("author"), first.housemate("banned"));
    let group = &owner.found_private_with(&[&author, &banned, &first]);
    dev.back_up_host();
    owner.ok(&["ban", group, &banned.did()]);
    let path = |name: &str| format!("{}/{name}", dev.dir().display());
    let (file, copy, leak) = (path("file"), path("copy"), path("leak"));
    fs::write(&file, "the minutes").unwrap();
    let post = author.ok(&["post", group, "general", "see this", "--attach", &file]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    eventually("it is back", || author.edit(&post)["why"] == "withheld");
    dev.reopen(group);
    eventually("another housemate reads", || {
        first.run(&["read", group]).code == 0
    });
    assert_eq!(first.texts(group), ["(unavailable)"]);
    let uri = &post.text("uri");
    eventually("the seal lists the ban", || {
        let read = banned.run(&["read", group]);
        assert!(!read.out.contains("see this"), "{read:?}");
        banned.fails(&["save", uri, &leak, "--group", group]);
        read.err.contains("is private")
    });
    author.ok(&["save", uri, &copy, "--group", group]);
    assert_eq!(fs::read(copy).unwrap(), b"the minutes");
    for housemate in [&banned, &first] {
        housemate.fails(&["save", uri, &leak, "--group", group]);
    }
}

#[test]
fn retracting_everything_covers_a_reply_that_waits_for_a_lost_post() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.back_up_host();
    let question = a.post(group, "who?");
    let reply = b.ok(&["post", group, "general", "me", "--reply-to", &question]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    eventually("it is stranded", || b.edit(&reply)["reason"] == "lost");
    let retractions = b.ok(&["retract-all", group]);
    assert_eq!(retractions.column("edits", "status"), ["saved"]);
    dev.restart("home-a");
    eventually("it is back", || b.edit(&reply)["status"] == "saved");
    eventually("the seal has gone", || {
        dev.seals(group).contains("Nothing is sealed")
    });
    assert_eq!(a.texts(group), ["who?", "(retracted)"]);
}

#[test]
fn a_lost_reply_is_not_rejected_and_once_dismissed_returns_from_no_device() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let phone = dev.add_paired(&b, "phone");
    dev.back_up_host();
    let question = a.post(group, "who?");
    let reply = b.ok(&["post", group, "general", "me", "--reply-to", &question]);
    eventually("the phone has it", || {
        let outbox = phone.ok(&["outbox", "--status", "saved"]);
        outbox.column("edits", "id").contains(&reply["id"])
    });
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    eventually("it is stranded", || b.edit(&reply)["status"] == "lost");
    let listed = |status| b.ok(&["outbox", "--status", status]).column("edits", "id");
    assert_eq!(listed("lost"), [reply["id"].clone()]);
    assert_eq!([listed("pending").len(), listed("rejected").len()], [0, 0]);
    let edit = reply.text("id").parse().unwrap();
    b.api().call(&api::Dismiss { edit }).unwrap();
    b.ok(&["flush"]);
    dev.restart("home-a");
    eventually("the phone has its verdict", || {
        matches!(
            phone.edit(&reply)["status"].as_str(),
            Some("saved" | "rejected")
        )
    });
    assert_eq!(phone.edit(&reply)["reason"], "abandoned");
}

#[test]
fn a_reply_returns_once_the_lost_post_that_it_answers_is_dismissed() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let thanker = b.housemate("thanker");
    let group = &b.found_with(&[&a, &thanker]);
    dev.back_up_host();
    let question = a.post(group, "who?");
    let reply = b.ok(&["post", group, "general", "me", "--reply-to", &question]);
    let thanks = thanker.ok(&[
        "post",
        group,
        "general",
        "thanks",
        "--reply-to",
        &reply.text("uri"),
    ]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    eventually("it is stranded", || b.edit(&reply)["status"] == "lost");
    let edit = reply.text("id").parse().unwrap();
    b.api().call(&api::Dismiss { edit }).unwrap();
    eventually("the other is back", || {
        thanker.edit(&thanks)["status"] == "saved"
    });
    eventually("it has a verdict", || {
        b.edit(&reply)["reason"] == "abandoned"
    });
    assert_eq!(b.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_reply_keeps_its_parent_whose_retraction_was_back_first() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let replier = author.housemate("replier");
    let group = &owner.found_with(&[&author, &replier]);
    dev.back_up_host();
    owner.ok(&["channel", "create", group, "side"]);
    author.fresh(&["channel", "list", group]);
    let post = author.ok(&["post", group, "side", "who?"]).text("uri");
    let reply = replier.ok(&["post", group, "side", "me", "--reply-to", &post]);
    let retraction = author.ok(&["retract", &post]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    // The post waits for its channel, and its retraction does not.
    eventually("only the retraction is back", || {
        replier.edit(&reply)["status"] != "saved" && author.edit(&retraction)["status"] == "saved"
    });
    dev.restart("home-a");
    eventually("it is back", || replier.edit(&reply)["status"] == "saved");
    let side = owner.fresh(&["read", group, "side"]);
    assert_eq!(side.column("posts", "parent")[1], 0);
    assert_eq!(side.column("posts", "status")[0], "retracted");
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_carried_post_does_not_return_ahead_of_a_ban_that_its_author_never_saw() {
    let mut dev = Dev::start();
    let (owner, carrier) = dev.members();
    let (author, banned) = (dev.add_home("author"), dev.add_home("banned"));
    let group = &owner.found_private_with(&[&carrier, &author, &banned]);
    author.fresh(&["members", group]);
    dev.back_up_host();
    dev.go_offline("author");
    let post = author.queue(&["post", group, "general", "between us"]);
    dev.kill("banned");
    dev.restart_offline("banned");
    owner.ok(&["ban", group, &banned.did()]);

    // The two meet only while both are cut off, when a private group's frames are not given.
    dev.go_offline("home-b");
    assert_eq!(author.meet_once(&carrier)["given"], 1);
    eventually("the carrier brings the receipt", || {
        dev.go_online("home-b");
        carrier.fresh(&["members", group]);
        dev.go_offline("home-b");
        author.meet_once(&carrier);
        author.edit(&post)["status"] == "saved"
    });
    assert_eq!(owner.texts(group), ["between us"]);
    ["home-a", "home-b"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();

    dev.go_online("author");
    dev.go_online("banned");
    eventually("it is back", || author.edit(&post)["why"] == "withheld");
    assert!(banned.fails(&["read", group]).contains("is private"));
    dev.reopen(group);
    eventually("it has no text", || {
        banned.texts(group) == ["(unavailable)"]
    });
}

#[test]
fn a_lost_post_that_is_sent_again_returns_from_no_device_and_is_retracted_with_its_copy() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.back_up_host();
    let question = &a.post(group, "who?");
    let [kept, regretted] = ["me", "not me"]
        .map(|text| b.ok(&["post", group, "general", text, "--reply-to", question]));
    let phone = dev.add_paired(&b, "phone");
    ["home-a", "phone"].iter().for_each(|home| dev.kill(home));
    dev.lose_all_since_the_backup();
    for reply in [&kept, &regretted] {
        eventually("it is stranded", || b.edit(reply)["status"] == "lost");
    }

    dev.go_offline("home-b");
    let before = b.fates();
    let refusal = b.fails(&["resend", &kept.text("id"), "--channel", "general"]);
    assert!(refusal.contains("only the host"), "{refusal}");
    assert_eq!(b.fates(), before);

    dev.go_online("home-b");
    // It is refused like that, and changes nothing, until the host has confirmed an answer.
    let resend = |reply: &Value| {
        let (id, mut copy) = (reply.text("id"), Value::Null);
        let args = ["resend", &id, "--channel", "general", "--wait=0", "--json"];
        eventually("the host is in reach", || {
            copy = b.run(&args).json();
            copy["error"] != "unavailable"
        });
        assert_eq!(copy["status"], "pending", "{copy}");
        copy
    };
    resend(&kept);
    let copy = resend(&regretted);
    dev.go_offline("home-b");
    b.queue(&["retract", &copy.text("uri")]);
    let pending = b.ok(&["outbox", "--status", "pending"]);
    assert!(pending.column("edits", "uri").contains(&regretted["uri"]));
    dev.go_online("home-b");
    dev.waive_seal(group);
    eventually("all is decided", || {
        b.fates().iter().all(|[_, status, ..]| status != "pending")
    });
    dev.kill("home-b");
    ["home-a", "phone"]
        .iter()
        .for_each(|home| dev.restart(home));
    dev.until_noticed("phone");
    eventually("the phone has its verdict", || {
        phone.edit(&kept)["reason"] == "abandoned"
    });
    let texts = a.texts(group);
    let count = |text| texts.iter().filter(|it| *it == text).count();
    assert_eq!([count("me"), count("not me")], [1, 0]);
}
