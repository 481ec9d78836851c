//! A member's edits keep their order across devices, carriers and restarts.

use crate::harness::{Cli, Dev, Fields, eventually, post};

#[test]
fn a_paired_devices_edits_follow_the_earlier_ones_that_it_holds() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    let phone = dev.add_paired(&a, "phone");
    for device in [&a, &phone] {
        device.fresh(&["role", "list", group]);
    }
    dev.go_offline("home-a");
    dev.go_offline("phone");
    let given = a.queue(&["role", "give", group, "mod", &b.did()]);
    eventually("the phone holds it", || {
        phone.ok(&["status"])["pending"] == 1
    });
    dev.kill("home-a");
    let taken = phone.queue(&["role", "take", group, "mod", &b.did()]);

    dev.go_online("phone");
    let [given, taken] = [given, taken].map(|it| phone.verdict(&it)["seq"].as_u64());
    assert!(given.is_some() && given < taken, "{given:?}, {taken:?}");
}

#[test]
fn a_carrier_is_not_given_a_post_that_could_pass_a_ban() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let eve = dev.add_home("eve");
    let group = &a.found_private_with(&[&b, &eve]);
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    a.queue(&["post", group, "general", "for all"]);
    let ban = a.queue(&["ban", group, &eve.did()]);
    let secret = a.queue(&["post", group, "general", "not for her"]);
    assert_eq!(a.meet_once(&b)["given"], 2);

    dev.go_online("home-a");
    let [ban, secret] = [ban, secret].map(|it| a.verdict(&it)["seq"].as_u64());
    assert!(ban.is_some() && ban < secret, "{ban:?}, {secret:?}");
}

#[test]
fn a_join_whose_invite_never_comes_holds_up_no_other_join_nor_a_post_after_a_restart() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.ok(&["group", "create", "Back room"]).text("group");
    let sound = a.ok(&["invite", "create", group]).text("code");
    dev.go_offline("home-a");
    let dead = a.queue(&["invite", "create", group]).text("code");
    dev.kill("home-a");

    let stuck = b.queue(&["join", &dead]);
    b.ok(&["join", &sound]);
    b.fresh(&["channel", "list", group]);
    dev.kill("home-b");
    dev.restart("home-b");
    b.post(group, "hello");
    assert_eq!(b.edit(&stuck)["status"], "pending");
}

/// A public group, and its owner's two servers, both stopped.
fn two_devices(dev: &mut Dev) -> (Cli, Cli, String) {
    let (a, b) = dev.members();
    let group = a.found_with(&[&b]);
    let phone = dev.add_paired(&a, "phone");
    for (device, name) in [(&a, "home-a"), (&phone, "phone")] {
        device.texts(&group);
        dev.kill(name);
    }
    (a, phone, group)
}

fn sync(device: &Cli) {
    eventually("they have synced", || {
        device.run(&["peer", "sync"]).code == 0
    });
}

#[test]
fn a_post_that_was_retracted_does_not_put_its_devices_earlier_edits_behind_anothers() {
    let mut dev = Dev::start();
    let (a, phone, group) = &two_devices(&mut dev);
    dev.restart_offline("home-a");
    let private = a.queue_whole_change_to_private(group);
    dev.kill("home-a");
    dev.restart_offline("phone");
    let secret = phone.queue(&["post", group, "general", "secret"]);
    dev.kill("phone");
    dev.restart_offline("home-a");
    let typo = a.queue(&["post", group, "general", "tpyo"]);
    a.queue(&["retract", &typo.text("uri")]);
    dev.restart_offline("phone");
    sync(phone);
    dev.kill("home-a");

    dev.go_online("phone");
    let [private, secret] = [private, secret].map(|it| phone.verdict(&it)["seq"].as_u64());
    assert!(private.is_some() && private < secret);
}

#[test]
fn posts_are_not_sent_when_going_private_is_rejected_and_can_be_sent_again() {
    let mut dev = Dev::start();
    let (a, phone, group) = &two_devices(&mut dev);
    dev.restart_offline("home-a");
    a.queue(&["group", "set", group, "--about", "Fridays"]);
    dev.kill("home-a");
    dev.restart_offline("phone");
    let private = phone.queue_whole_change_to_private(group);
    let first = phone.queue(&["post", group, "general", "first"]);
    dev.restart_offline("home-a");
    sync(phone);
    let second = a.queue(&["post", group, "general", "second"]);
    sync(phone);
    dev.kill("home-a");
    let name = phone.queue(&["name", group, "Ann"]);

    dev.go_online("phone");
    assert_eq!(phone.verdict(&private)["reason"], "conflict");
    assert_eq!(phone.verdict(&name)["status"], "saved");
    dev.restart("home-a");
    for device in [phone, a] {
        for post in [&first, &second] {
            assert_eq!(device.verdict(post)["reason"], "dependency_rejected");
        }
    }
    a.run(&["flush"]);
    assert!(a.texts(group).is_empty());
    phone.ok(&["resend", &private.text("id"), "--yes"]);
    for edit in [&first, &second] {
        phone.ok(&["resend", &edit.text("id")]);
    }
    assert_eq!(phone.texts(group), ["first", "second"]);
}

#[test]
fn nor_is_one_that_a_device_is_handed_after_it_has_heard_of_that_rejection() {
    let mut dev = Dev::start();
    let (a, phone, group) = &two_devices(&mut dev);
    dev.restart("phone");
    phone.ok(&["group", "set", group, "--about", "Fridays"]);
    dev.kill("phone");
    dev.restart_offline("home-a");
    let private = a.queue_whole_change_to_private(group);
    dev.restart_offline("phone");
    sync(phone);
    dev.kill("phone");
    let secret = a.queue(&["post", group, "general", "secret"]);
    dev.kill("home-a");
    dev.restart("phone");
    assert_eq!(phone.verdict(&private)["reason"], "conflict");

    dev.restart_offline("home-a");
    sync(phone);
    assert_eq!(phone.verdict(&secret)["reason"], "dependency_rejected");
    assert!(phone.texts(group).is_empty());

    let id = &secret.text("id");
    assert!(phone.fails(&["resend", id]).contains("the group is public"));
    phone.ok(&["resend", id, "--yes"]);
    assert_eq!(phone.texts(group), ["secret"]);
}

#[test]
fn an_imported_ban_is_freed_from_an_edit_that_waits_for_a_missing_one() {
    let mut dev = Dev::start();
    let (a, phone, group) = &two_devices(&mut dev);
    let banned = dev.members().1.did();
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    dev.restart_offline("home-a");
    let missing = hearth_core::EditId([1; 28]).to_string();
    a.queue(&["invite", "revoke", group, &missing]);
    let ban = a.queue(&["ban", group, &banned]);
    a.ok(&["export-records", &export]);
    dev.kill("home-a");

    dev.restart("phone");
    phone.ok(&["import-records", &export]);
    assert_eq!(phone.verdict(&ban)["status"], "saved");
}

#[test]
fn a_rejection_that_another_device_reports_keeps_no_post_from_a_carrier() {
    let mut dev = Dev::start();
    let (a, phone, group) = &two_devices(&mut dev);
    let (carrier, eve) = (dev.members().1, dev.add_home("eve").did());
    dev.restart("home-a");
    a.ok(&["ban", group, &eve]);
    dev.go_offline("home-a");
    dev.restart_offline("phone");
    let ban = phone.queue(&["ban", group, &eve]);
    sync(phone);
    dev.kill("phone");
    dev.go_online("home-a");
    assert_eq!(a.verdict(&ban)["reason"], "no_change");
    // With the host in reach, it would get the phone a receipt.
    dev.go_offline("home-a");
    dev.restart_offline("phone");
    sync(phone);
    assert_eq!(phone.edit(&ban)["reason"], "no_change");
    dev.kill("home-a");

    for text in ["at once", "after a restart"] {
        phone.queue(&["post", group, "general", text]);
        eventually("it is carried", || {
            phone.meet_once(&carrier);
            carrier.texts(group).contains(&text.into())
        });
        dev.go_offline("phone");
    }
}

/// What becomes of a post, and its pin, behind a change to private that loses a conflict. The phone's
/// view is far behind, and shows the opposite of how the group stands.
fn behind_a_lost_conflict(is_public: bool) -> [serde_json::Value; 2] {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let set = |public: bool| a.ok(&["group", "set", group, "--public", &public.to_string()]);
    set(!is_public);
    let phone = dev.add_paired(&a, "phone");
    phone.texts(group);
    dev.kill("phone");
    let writer = a.api();
    for _ in 0..3000 {
        writer.call(&post(group, &"x".repeat(1000))).unwrap();
    }
    set(is_public);
    dev.kill("home-a");
    dev.restart_offline("phone");
    phone.queue_whole_change_to_private(group);
    let secret = phone.queue(&["post", group, "general", "secret"]);
    let pin = phone.queue(&["pin", &secret.text("uri")]);
    dev.go_online("phone");
    [secret, pin].map(|it| phone.verdict(&it)["status"].clone())
}

#[test]
fn a_view_that_is_behind_frees_no_post_from_a_rejected_change_to_private() {
    assert_eq!(behind_a_lost_conflict(true), ["rejected"; 2]);
}

#[test]
fn nor_does_it_stop_one_in_a_group_that_is_private_anyway() {
    assert_eq!(behind_a_lost_conflict(false), ["saved"; 2]);
}

#[test]
fn a_restart_stops_no_post_that_was_written_after_that_rejection_was_known() {
    let mut dev = Dev::start();
    let (a, phone, group) = &two_devices(&mut dev);
    dev.restart("home-a");
    a.ok(&["group", "set", group, "--about", "Fridays"]);
    dev.kill("home-a");
    dev.restart_offline("phone");
    let private = phone.queue_whole_change_to_private(group);
    dev.restart_offline("home-a");
    sync(phone);
    dev.kill("phone");
    dev.go_online("home-a");
    assert_eq!(a.verdict(&private)["reason"], "conflict");
    dev.go_offline("home-a");
    dev.restart_offline("phone");
    sync(phone);
    assert_eq!(phone.edit(&private)["reason"], "conflict");
    dev.kill("home-a");

    let post = phone.queue(&["post", group, "general", "we stay public"]);
    dev.go_online("phone");
    assert_eq!(phone.verdict(&post)["status"], "saved");
}
