//! What a member had withdrawn or stored before a restore holds after it.

use crate::harness::{Cli, Dev, Fields, PENDING, eventually};
use crate::keeping::recovered;
use crate::retracted::until_witnessed;

fn phrase_of(member: &Cli) -> String {
    member.ok(&["key", "phrase"]).text("phrase")
}

/// Restores the backup, and ends the group's seal.
fn restore(dev: &mut Dev, group: &str) {
    dev.lose_all_since_the_backup();
    dev.waive_seal(group);
}

#[test]
fn a_revocation_that_was_only_a_repeat_takes_the_place_of_the_lost_one() {
    let mut dev = Dev::start();
    let (a, owner) = (dev.add_home("desk"), dev.members().1);
    let group = &owner.found_with(&[&a]);
    let stolen = recovered(&mut dev, &a, "stolen");
    let key = &stolen.ok(&["whoami"]).text("device");
    dev.kill("stolen");
    dev.back_up_host();
    let borrowed = recovered(&mut dev, &a, "borrowed");
    borrowed
        .typing(&phrase_of(&a))
        .ok(&["device", "revoke", key]);
    dev.kill("borrowed");
    a.ok(&["device", "revoke", key]);
    restore(&mut dev, group);
    dev.until_noticed("desk");
    a.ok(&["device", "revoke", key]);
    dev.restart("stolen");
    assert_eq!(stolen.rejected(&["name", group, "Thief"]), "key_revoked");
}

#[test]
fn a_revocation_is_done_though_a_group_that_was_only_read_rejects_it_and_so_it_is_after_a_move() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (phrase, lost) = (phrase_of(&a), recovered(&mut dev, &a, "lost"));
    lost.post(&lost.found_with(&[]), "signed there");
    let key = &lost.ok(&["whoami"]).text("device");
    let borrowed = recovered(&mut dev, &a, "borrowed").typing(&phrase);
    assert!(borrowed.run(&["device", "find"]).out.contains(key));
    borrowed.texts(&b.found_with(&[]));
    borrowed.ok(&["device", "revoke", key]);

    // This is the export of a server that only saw the revocation.
    let path = &dev.dir().join("export").display().to_string();
    borrowed.ok(&["export-records", path]);
    let text = std::fs::read_to_string(path).unwrap();
    let lines = text.lines().filter(|it| !it.contains(r#""kind":"edit""#));
    std::fs::write(path, Vec::from_iter(lines).join("\n")).unwrap();
    let new = recovered(&mut dev, &a, "new");
    new.ok(&["fetch-records"]);
    new.ok(&["import-records", path]);
    new.ok(&["flush"]);
}

#[test]
fn the_retraction_of_a_rejected_post_takes_it_down_if_a_restore_lets_it_be_saved() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    let phone = dev.add_paired(&a, "phone");
    phone.texts(group);
    dev.back_up_host();
    ["home-a", "phone"].iter().for_each(|it| dev.go_offline(it));
    let post = phone.queue(&["post", group, "general", "regretted"]);
    phone.add_peer(&a);
    dev.kill("phone");
    owner.ok(&["timeout", group, &a.did(), "1h"]);
    dev.kill("home-b");
    dev.go_online("home-a");
    assert_eq!(a.verdict(&post)["reason"], "timed_out");
    a.ok(&["retract", &post.text("uri")]);
    dev.kill("home-a");
    restore(&mut dev, group);
    dev.restart("phone");
    // The phone gives no text until it has synced with its pair.
    let reader = dev.add_home("reader");
    eventually("it has a number", || !reader.texts(group).is_empty());
    assert_eq!(reader.texts(group), ["(unavailable)"]);
    dev.restart("home-a");
    eventually("it is down", || reader.texts(group) == ["(retracted)"]);
    assert_eq!(phone.verdict(&post)["status"], "saved");
}

#[test]
fn an_import_brings_back_the_posts_that_follow_a_rejected_one() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    owner.ok(&["channel", "create", group, "news"]);
    a.texts(group);
    dev.go_offline("home-a");
    owner.ok(&["channel", "close", group, "news"]);
    dev.back_up_host();
    a.queue(&["post", group, "news", "too late"]);
    let post = a.queue(&["post", group, "general", "a chapter"]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&post)["status"], "saved");
    let (new, path) = (recovered(&mut dev, &a, "new"), dev.dir().join("export"));
    a.ok(&["export-records", path.to_str().unwrap()]);
    dev.kill("home-a");
    restore(&mut dev, group);
    new.ok(&["import-records", path.to_str().unwrap()]);
    let reader = dev.add_home("reader");
    eventually("it is back", || reader.texts(group) == ["a chapter"]);
}

#[test]
fn a_recovered_text_is_given_back_before_flush_ends() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    a.post(group, "the minutes");
    owner.queue_posts(group, 60);
    owner.ok(&["flush"]);
    let new = recovered(&mut dev, &a, "new");
    new.ok(&["fetch-records"]);
    ["home-a", "home-b"].iter().for_each(|it| dev.kill(it));
    dev.back_up_host();
    restore(&mut dev, group);
    dev.until_noticed("new");
    new.ok(&["flush"]);
    dev.kill("new");
    assert_eq!(dev.add_home("reader").texts(group)[0], "the minutes");
}

#[test]
fn flush_is_pending_while_an_edit_is_lost() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    dev.back_up_host();
    let hiding = owner.ok(&["hide", &a.post(group, "abuse"), "--group", group]);
    dev.kill("home-a");
    restore(&mut dev, group);
    eventually("it is lost", || owner.edit(&hiding)["status"] == "lost");
    let flush = owner.run(&["flush"]);
    assert!(
        flush.code == PENDING && flush.out.contains("1 lost"),
        "{flush:?}"
    );
}

#[test]
fn an_owner_witnesses_a_retraction_that_left_with_an_abandonment_and_came_before_a_restart() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    let uri = &a.post(group, "regretted");
    owner.texts(group);
    owner.fresh(&["members", group]);
    dev.go_offline("home-b");
    dev.go_offline("home-a");
    let draft = a.queue(&["post", group, "general", "a draft"]);
    a.queue(&["abandon", &draft.text("id")]);
    let retraction = a.queue(&["retract", uri]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&retraction)["status"], "saved");
    eventually("a peer has shown it", || {
        owner.add_peer(&a);
        owner.ok(&["read", group]).column("posts", "status") == ["retracted"]
    });
    dev.kill("home-a");
    dev.go_online("home-b");
    until_witnessed(&owner);
}

#[test]
fn a_queued_retraction_does_not_wait_with_a_join_for_the_seal() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    let uri = &a.post(group, "regretted");
    a.ok(&["leave", group]);
    dev.back_up_host();
    a.ok(&["join", group]);
    dev.go_offline("home-a");
    dev.kill("home-b");
    let retraction = a.queue(&["retract", uri]);
    crate::host_keys::replace_key(&dev);
    crate::proofs::restore_with(&mut dev, &["--replaced-keys=stolen"]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&retraction)["status"], "saved");
}

#[test]
fn dismissing_a_revoked_devices_retractions_leaves_ones_own_lost_one() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    dev.back_up_host();
    let retraction = a.ok(&["retract", &a.post(&owner.found_with(&[&a]), "regretted")]);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    eventually("it is lost", || a.edit(&retraction)["status"] == "lost");
    a.ok(&["device", "retractions", "--dismiss"]);
    dev.restart("home-b");
    eventually("it is back", || a.edit(&retraction)["status"] == "saved");
}

#[test]
fn a_post_that_returns_behind_another_devices_retraction_is_erased() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    let laptop = recovered(&mut dev, &a, "laptop");
    dev.back_up_host();
    let uri = &a.post(group, "regretted");
    a.ok(&["flush"]);
    dev.kill("home-a");
    let retraction = laptop.ok(&["retract", uri, "--group", group]);
    dev.lose_all_since_the_backup();
    dev.until_noticed("laptop");
    laptop.ok(&["flush"]);
    assert_eq!(laptop.verdict(&retraction)["status"], "saved");
    dev.restart("home-a");
    dev.until_erased("home-a", "regretted");
}
