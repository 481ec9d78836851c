//! Private groups.

use rusqlite::Connection;
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, eventually};

#[test]
fn only_those_who_were_invited_read_a_private_group() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let c = b.housemate("c");
    let group = &a.ok(&["group", "create", "Back room"]).text("group");
    a.post(group, "between us");
    assert!(b.fails(&["read", group]).contains("invite code"));
    assert_eq!(b.rejected(&["join", group]), "invite_required");

    let code = &a.ok(&["invite", "create", group]).text("code");
    let spare = &a
        .ok(&["invite", "create", group, "--uses", "5", "--lasts", "1h"])
        .text("code");
    assert_eq!(
        a.fresh(&["invite", "list", group])
            .column("invites", "uses"),
        [1, 5]
    );
    b.ok(&["join", code]);
    assert_eq!(b.texts(group), ["between us"]);

    a.ok(&["invite", "revoke", group, spare]);
    for code in [code, spare] {
        assert_eq!(c.rejected(&["join", code]), "invite_invalid");
    }
    for args in [
        &["read"][..],
        &["members"],
        &["pins"],
        &["group", "show"],
        &["follow"],
    ] {
        assert!(
            c.fails(&[args, &[group]].concat()).contains("private"),
            "{args:?}"
        );
    }
    assert!(!c.run(&["group", "list"]).out.contains("Back room"));
}

#[test]
fn a_shared_view_lasts_until_the_last_member_here_is_gone() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let c = b.housemate("c");
    let group = &a
        .ok(&["group", "create", "Back room", "--open"])
        .text("group");
    let (theirs, own) = ("what the owner said", "what the guest said");
    b.ok(&["join", group]);
    a.post(group, theirs);
    let uri = b.post(group, own);
    c.ok(&["join", group]);
    assert_eq!(c.texts(group), [theirs, own]);
    assert!(!dev.files_holding("home-b", theirs).is_empty());

    a.ok(&["ban", group, &b.did()]);
    a.post(group, "after the ban");
    assert_eq!(c.texts(group), [theirs, own, "after the ban"]);
    assert!(b.fails(&["read", group]).contains("private"));

    a.ok(&["remove", group, &c.did()]);
    eventually("other members' bodies are erased", || {
        dev.files_holding("home-b", theirs).is_empty()
    });
    assert!(c.fails(&["read", group]).contains("private"));
    assert_eq!(
        c.rejected(&["post", group, "general", "hello?"]),
        "not_member"
    );
    assert_eq!(
        b.ok(&["records", "--group", group])
            .column("records", "text"),
        [own]
    );
    b.ok(&["retract", &uri]);

    c.ok(&["join", group]);
    assert_eq!(c.texts(group), [theirs, "(retracted)", "after the ban"]);
}

#[test]
fn a_reader_loses_a_group_that_turns_private_while_they_are_away() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, text) = (&a.found_with(&[]), "once for all to see");
    a.post(group, text);
    assert_eq!(b.texts(group), [text]);
    dev.kill("home-b");
    a.ok(&["group", "set", group, "--public", "false"]);

    dev.restart("home-b");
    eventually("the view is erased", || {
        dev.files_holding("home-b", text).is_empty()
    });
    assert!(b.fails(&["read", group]).contains("private"));
}

/// Checks that no reading command shows `outsider` the group's name or `text`.
#[track_caller]
fn check_shut_out(outsider: &Cli, group: &str, text: &str) {
    for args in [&["read"][..], &["members"], &["pins"], &["group", "show"]] {
        let ran = outsider.run(&[args, &[group]].concat());
        assert!(
            ran.code == 1 && !ran.out.contains(text),
            "{args:?}: {ran:?}"
        );
    }
    assert!(!outsider.run(&["group", "list"]).out.contains("Back room"));
}

/// `shut_out` acts while the shared server is off, and the view that is loaded later begins past that.
fn a_housemate_opens_nothing_after(shut_out: impl Fn(&mut Dev, &Cli, &str, &Value)) {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let c = b.housemate("c");
    let group = &a.found_private_with(&[&b]);
    let who = b.ok(&["whoami"]);
    shut_out(&mut dev, &a, group, &who);
    assert!(b.fails(&["read", group]).contains("private"));

    c.ok(&["join", group]);
    let text = "said behind a closed door";
    a.post(group, text);
    assert_eq!(c.texts(group), [text]);
    dev.go_offline("home-b");
    assert_eq!(c.stale_texts(group), [text]);
    check_shut_out(&b, group, text);
    dev.go_online("home-b");
    assert_eq!(c.texts(group), [text]);
    check_shut_out(&b, group, text);
}

#[test]
fn a_member_who_was_banned_unseen_reads_nothing_by_way_of_a_housemate() {
    a_housemate_opens_nothing_after(|dev, owner, group, who| {
        dev.kill("home-b");
        owner.ok(&["ban", group, &who.text("did")]);
        dev.restart("home-b");
    });
}

#[test]
fn a_device_that_was_revoked_unseen_reads_nothing_by_way_of_a_housemate() {
    a_housemate_opens_nothing_after(|dev, _, group, who| {
        let phrase = dev.members().1.ok(&["key", "phrase"]).text("phrase");
        dev.kill("home-b");
        let other = dev.add_home("other").typing(&phrase);
        other.ok(&["account", "recover", "--no-fetch"]);
        other.texts(group);
        other.ok(&["device", "revoke", &who.text("device")]);
        dev.restart("home-b");
    });
}

#[test]
fn a_view_that_began_anew_past_a_ban_is_not_shown_on_the_strength_of_an_old_admission() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let c = b.housemate("c");
    let group = &a.found_private_with(&[&b, &c]);
    let banned = b.did();
    dev.kill("home-b");
    dev.back_up("home-b");
    a.ok(&["ban", group, &banned]);
    let text = "said behind a closed door";
    a.post(group, text);

    // The view jumps, and the server dies before the host has said anything of either member.
    let database = |folder: &str| Connection::open(dev.dir().join(folder).join("home.db")).unwrap();
    let (db, old) = (database("home-b"), database("home-b.backup"));
    db.execute("DELETE FROM views", []).unwrap();
    dev.restart("home-b");
    assert_eq!(c.texts(group), [text]);
    dev.kill("home-b");
    let restore = format!(
        "ATTACH '{}' AS old; DELETE FROM memberships; INSERT INTO memberships SELECT * FROM old.memberships",
        old.path().unwrap()
    );
    db.execute_batch(&restore).unwrap();

    dev.restart_offline("home-b");
    check_shut_out(&b, group, text);
    assert!(c.fails(&["read", group]).contains("the host's word"));
    dev.go_online("home-b");
    assert_eq!(c.texts(group), [text]);
    check_shut_out(&b, group, text);
}

#[test]
fn a_member_who_was_banned_while_away_is_told_so_and_can_return_once_that_is_lifted() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, did) = (&a.found_private_with(&[&b]), &b.did());
    dev.kill("home-b");
    a.ok(&["ban", group, did]);
    dev.restart("home-b");
    assert!(b.fails(&["read", group]).contains("you are banned"));
    let standings = b.ok(&["group", "list"]).column("groups", "standing");
    assert!(standings.contains(&"banned".into()));

    a.ok(&["unban", group, did]);
    assert!(b.fails(&["read", group]).contains("you are not in it"));
    b.ok(&["join", group]);
    b.post(group, "back again");
    assert_eq!(b.texts(group), ["back again"]);
}

#[test]
fn a_rejected_change_of_a_public_groups_about_stops_no_post_once_the_group_is_private_anyway() {
    let mut dev = Dev::start();
    let (mo, owner) = dev.members();
    let group = &owner.found_with(&[&mo]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "profile"]);
    owner.ok(&["role", "give", group, "mod", &mo.did()]);
    mo.fresh(&["members", group]);
    dev.go_offline("home-a");
    let about = mo.queue(&["group", "set", group, "--about", "Sundays"]);
    let closing = mo.queue_whole_change_to_private(group);
    let post = mo.queue(&["post", group, "general", "between us"]);
    owner.ok(&["group", "set", group, "--public", "false", "--name", "Ours"]);

    dev.go_online("home-a");
    assert_eq!(mo.verdict(&post)["status"], "saved");
    for change in [about, closing] {
        assert_eq!(mo.verdict(&change)["status"], "rejected");
    }
}

#[test]
fn a_change_to_private_that_a_carrier_brings_loses_to_no_other_change_of_the_profile() {
    let mut dev = Dev::start();
    let (mo, owner) = dev.members();
    let (carrier, stranger) = (dev.add_home("carrier"), dev.add_home("stranger"));
    let group = &owner.found_with(&[&mo, &carrier]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "profile"]);
    owner.ok(&["role", "give", group, "mod", &mo.did()]);
    for member in [&mo, &carrier] {
        member.fresh(&["members", group]);
    }
    ["home-a", "carrier"]
        .iter()
        .for_each(|it| dev.go_offline(it));
    let set = ["group", "set", group, "--public", "false"];
    mo.queue(&[&set[..], &["--open", "false", "--about", "Mondays"]].concat());
    let post = mo.queue(&["post", group, "general", "between us"]);
    mo.add_peer(&carrier);
    dev.kill("home-a");
    owner.ok(&["group", "set", group, "--about", "Fridays"]);

    dev.go_online("carrier");
    let show = || owner.fresh(&["group", "show", group]);
    eventually("it is private", || show()["public"] == false);
    assert_eq!(show()["about"], "Fridays");
    dev.restart("home-a");
    assert_eq!(mo.verdict(&post)["status"], "saved");
    assert!(stranger.fails(&["read", group]).contains("private"));
    let rejected = mo.ok(&["outbox", "--status", "rejected"]);
    assert_eq!(rejected.column("edits", "reason"), ["conflict"]);
    mo.ok(&["resend", &rejected["edits"][0].text("id"), "--yes"]);
    assert_eq!(
        [&show()["about"], &show()["public"]],
        [&"Mondays".into(), &serde_json::json!(false)]
    );
}

#[test]
fn going_private_and_back_while_offline_publishes_nothing_that_another_has_made_private() {
    let mut dev = Dev::start();
    let (mo, owner) = dev.members();
    let stranger = dev.add_home("stranger");
    let [shut, untouched] = &[(); 2].map(|()| owner.found_with(&[&mo]));
    for group in [shut, untouched] {
        owner.ok(&["role", "create", group, "mod", "--permissions", "profile"]);
        owner.ok(&["role", "give", group, "mod", &mo.did()]);
        mo.fresh(&["members", group]);
    }
    dev.go_offline("home-a");
    let undoings = [shut, untouched].map(|group| {
        mo.queue(&["group", "set", group, "--public", "false"]);
        mo.queue(&["group", "set", group, "--public", "true"])
    });
    owner.ok(&["group", "set", shut, "--public", "false"]);
    owner.post(shut, "between us");

    dev.go_online("home-a");
    let [lost, saved] = undoings.map(|it| mo.verdict(&it));
    let read = stranger.run(&["read", shut]);
    assert!(read.err.contains("private"), "{}", read.out);
    assert_eq!([&lost["reason"], &saved["status"]], ["conflict", "saved"]);
}
