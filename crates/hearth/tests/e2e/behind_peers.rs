//! Texts that go from peer to peer while somebody's view is behind a ban.

use crate::harness::{Dev, REJECTED, eventually};

#[test]
fn a_carrier_who_takes_a_private_group_for_public_is_given_a_post_only_once_they_know_better() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    b.fresh(&["members", group]);
    dev.go_offline("home-b");
    a.ok(&["group", "set", group, "--public", "false"]);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "a secret"]);
    assert_eq!(a.add_peer(&b)["given"], 0);
    assert!(dev.files_holding("home-b", "a secret").is_empty());
    dev.go_online("home-b");
    eventually("it is saved with its text", || {
        a.run(&["peer", "sync"]);
        b.texts(group) == ["a secret"]
    });
}

#[test]
fn a_rejected_ban_whose_cause_is_past_keeps_no_post_from_a_carrier() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, him) = (&a.found_with(&[&b]), &b.did());
    a.ok(&["ban", group, him]);
    assert_eq!(a.run(&["ban", group, him]).code, REJECTED);
    a.ok(&["unban", group, him]);
    b.ok(&["join", group]);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "hello"]);
    a.add_peer(&b);
    eventually("it is saved", || {
        a.run(&["peer", "sync"]);
        b.texts(group) == ["hello"]
    });
}

#[test]
fn a_peer_is_given_no_text_by_a_member_whose_ban_of_them_came_second() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (owner, carrier) = (dev.add_home("owner"), dev.add_home("carrier"));
    let group = &owner.found_private_with(&[&a, &b, &carrier]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    owner.ok(&["role", "give", group, "mod", &a.did()]);
    let banned = &b.did();
    a.add_peer(&b);
    for member in [&a, &b, &carrier] {
        member.fresh(&["members", group]);
    }
    dev.kill("home-b");
    dev.go_offline("home-a");
    dev.go_offline("carrier");
    owner.ok(&["ban", group, banned]);
    a.queue(&["ban", group, banned]);
    a.add_peer(&carrier);
    // A carrier that is killed before it has stored the receipt must fetch it again.
    eventually("the verdict is back", || {
        dev.kill("home-a");
        dev.go_online("carrier");
        eventually("it is delivered", || carrier.carrying() == 0);
        carrier.fresh(&["read", group]);
        // Without the host, the carrier gives the verdict and no frames.
        dev.go_offline("carrier");
        dev.restart_offline("home-a");
        a.run(&["peer", "sync"]);
        a.ok(&["status"])["pending"] == 0
    });
    dev.kill("carrier");
    a.queue(&["post", group, "general", "a secret"]);
    a.queue(&["name", group, "Ann"]);
    dev.restart_offline("home-b");
    eventually("he carries the name", || {
        a.run(&["peer", "sync"]);
        b.carrying() != 0
    });
    assert!(dev.files_holding("home-b", "a secret").is_empty());
}

#[test]
fn a_carrier_takes_a_post_that_was_written_before_a_pending_change_to_private() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "hello"]);
    a.queue(&["group", "set", group, "--public", "false"]);
    a.add_peer(&b);
    eventually("both are saved", || {
        a.run(&["peer", "sync"]);
        a.ok(&["status"])["pending"] == 0
    });
    assert_eq!(b.texts(group), ["hello"]);
}

#[test]
fn a_post_to_a_private_group_outlasts_a_carriers_word_that_a_change_of_its_about_was_rejected() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_private_with(&[&a]);
    b.ok(&["role", "create", group, "mod", "--permissions", "profile"]);
    b.ok(&["role", "give", group, "mod", &a.did()]);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    b.ok(&["group", "set", group, "--about", "Fridays"]);
    b.fresh(&["members", group]);
    dev.go_offline("home-b");
    a.queue(&["group", "set", group, "--about", "Mondays"]);
    assert_eq!(a.add_peer(&b)["given"], 1);
    dev.kill("home-a");
    dev.go_online("home-b");
    eventually("it is delivered", || b.carrying() == 0);
    dev.kill("home-b");
    dev.restart_offline("home-a");
    let post = a.queue(&["post", group, "general", "between us"]);
    dev.restart_offline("home-b");
    a.ok(&["peer", "sync"]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&post)["status"], "saved");
}
