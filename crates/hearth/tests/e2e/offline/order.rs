//! A member's edits keep their order across devices, carriers and restarts.

use crate::harness::{Dev, Fields, eventually};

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
