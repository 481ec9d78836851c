//! `flush` exits with 0 only on evidence, and a recovered record counts like any other.

use std::time::Duration;

use crate::attachments::{file, save, until_cached};
use crate::harness::{Dev, Fields, NODES, PENDING, Tap, eventually, slow_link};
use crate::keeping::recovered;

#[test]
fn flush_is_pending_while_a_paired_device_cannot_be_reached() {
    let mut dev = Dev::start();
    let (desk, _) = dev.members();
    let key = desk.ok(&["whoami"]).text("device");
    let laptop = dev.add_paired(&desk, "laptop");
    dev.kill("home-a");
    let flush = laptop.run(&["flush"]);
    assert!(
        flush.code == PENDING && flush.err.contains(&key),
        "{flush:?}"
    );
    dev.restart("home-a");
    laptop.ok(&["flush"]);
}

#[test]
fn so_it_is_while_one_that_only_dials_is_off() {
    let mut dev = Dev::start();
    let (desk, _) = dev.members();
    let (group, laptop) = (&desk.found_with(&[]), dev.add_home("laptop"));
    dev.drop_option("laptop", "--peer-listen");
    dev.go_online("laptop");
    laptop.ok(&["pair", &desk.ok(&["pair"]).text("code")]);
    let key = &laptop.ok(&["whoami"]).text("device");
    laptop.texts(group);
    dev.kill("home-a");
    dev.go_offline("laptop");
    laptop.queue(&["post", group, "general", "on the train"]);
    dev.kill("laptop");
    dev.restart("home-a");
    let flush = desk.run(&["flush"]);
    assert!(
        flush.code == PENDING && flush.err.contains(key),
        "{flush:?}"
    );

    dev.restart_offline("laptop");
    desk.ok(&["flush"]);
    assert_eq!(desk.records(group), ["on the train"]);
    dev.kill("laptop");
    dev.go_online("home-a");
    desk.ok(&["peer", "remove", key]);
    desk.ok(&["flush"]);
}

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    Leaves,
    Rejoins,
    /// They stay, and return on a thin line to 3 MB of posts.
    FallsBehind,
}

/// A file is hidden and shown again while its owner is off. They then flush, and are gone for good.
fn check_flush_gives_back_what_was_unhidden(owner: Owner) {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, moderator) = dev.members();
    let (group, plans) = (
        &moderator.found_private_with(&[&a]),
        &file(&folder, "plans", 100),
    );
    let post = &a
        .ok(&["post", group, "general", "the plan", "--attach", plans])
        .text("uri");
    until_cached(&dev, "plans 0");
    a.ok(&["flush"]);
    if owner == Owner::FallsBehind {
        dev.kill("home-a");
        for _ in 0..60 {
            let noise = Vec::from_iter((0..25_000).map(|_| rand::random::<u8>()));
            moderator.post(group, &data_encoding::HEXLOWER.encode(&noise));
        }
    } else {
        a.ok(&["leave", group]);
        eventually("the view is gone", || a.run(&["read", group]).code != 0);
        a.ok(&["flush"]);
        dev.kill("home-a");
    }
    moderator.ok(&["hide", post]);
    dev.empty_caches();
    moderator.ok(&["unhide", post]);
    if owner == Owner::Rejoins {
        dev.restart_offline("home-a");
        a.queue(&["join", group]);
        dev.kill("home-a");
    }
    let (node, [_, down]) = dev.thin_link();
    down.bytes_s
        .store(500_000, std::sync::atomic::Ordering::Relaxed);
    dev.run_against("home-a", slow_link(node, Duration::from_millis(400)));
    a.ok(&["flush"]);
    dev.kill("home-a");
    let holders = NODES
        .iter()
        .filter(|it| !dev.files_holding(it, "plans 0").is_empty());
    assert!(holders.count() >= 2);
}

#[test]
fn flush_waits_for_an_unhiding_in_a_group_that_the_member_has_left() {
    check_flush_gives_back_what_was_unhidden(Owner::Leaves);
}

#[test]
fn and_for_one_that_the_view_has_skipped() {
    check_flush_gives_back_what_was_unhidden(Owner::Rejoins);
}

#[test]
fn and_for_one_that_the_view_has_yet_to_reach() {
    check_flush_gives_back_what_was_unhidden(Owner::FallsBehind);
}

#[test]
fn flush_waits_for_what_is_lost_if_it_begins_before_its_server_hears_of_the_loss() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    dev.back_up_host();
    let texts = Vec::from_iter((0..10).map(|it| it.to_string().repeat(40_000)));
    texts.iter().for_each(|it| _ = a.post(group, it));
    a.ok(&["flush"]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    b.ok(&["name", group, "past the seal"]);
    let (node, [up, _]) = dev.thin_link();
    up.bytes_s
        .store(125_000, std::sync::atomic::Ordering::Relaxed);
    let line = Tap::to(node);
    line.cut();
    dev.run_against("home-a", line.address);
    std::thread::scope(|scope| {
        scope.spawn(|| a.ok(&["flush"]));
        std::thread::sleep(Duration::from_secs(1));
        line.mend();
    });
    dev.kill("home-a");
    assert_eq!(b.texts(group).len(), texts.len());
    eventually("all are shown", || {
        b.texts(group).iter().all(|it| texts.contains(it))
    });
}

#[test]
fn flush_is_pending_until_the_views_have_caught_up() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.post(
        &a.found_with(&[]),
        "it may have been hidden and shown again since",
    );
    a.ok(&["flush"]);
    dev.go_offline("home-a");
    let flush = a.run(&["flush", "--wait", "0"]);
    assert!(
        flush.code == PENDING && flush.err.contains("not confirmed"),
        "{flush:?}"
    );
}

#[test]
fn a_recovered_post_goes_to_a_paired_device_which_gives_its_file_back_after_an_unhiding() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, moderator) = dev.members();
    let (group, plans) = (&moderator.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = &a
        .ok(&["post", group, "general", "the plan", "--attach", plans])
        .text("uri");
    a.ok(&["flush"]);
    until_cached(&dev, "plans 0");
    let (phrase, desk) = (
        a.ok(&["key", "phrase"]).text("phrase"),
        recovered(&mut dev, &a, "desk"),
    );
    dev.kill("home-a");
    desk.ok(&["fetch-records"]);
    dev.kill("desk");
    moderator.ok(&["hide", post]);
    dev.empty_caches();
    moderator.ok(&["unhide", post]);
    dev.restart("desk");
    desk.ok(&["flush"]);
    dev.kill("desk");
    let holds = |node: &&&str| !dev.files_holding(node, "plans 0").is_empty();
    assert!(NODES.iter().filter(holds).count() >= 2);

    dev.restart("desk");
    let laptop = dev.add_paired(&desk.typing(&phrase), "laptop");
    assert_eq!(laptop.records(group), ["the plan"]);
    assert_eq!(laptop.texts(group), ["the plan"]);
    let address = desk.peer_address();
    dev.kill("desk");

    dev.kill("laptop");
    moderator.ok(&["hide", post]);
    dev.empty_caches();
    moderator.ok(&["unhide", post]);
    dev.restart("laptop");
    laptop.ok(&["peer", "remove", &address]);
    laptop.ok(&["flush"]);
    dev.kill("laptop");
    assert_eq!(save(&moderator, group, post, "1", plans), Ok(()));
}

#[test]
fn retracting_all_offline_takes_the_recovered_posts_too() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.post(group, "regretted");
    let desk = recovered(&mut dev, &a, "desk");
    desk.ok(&["fetch-records"]);
    dev.go_offline("desk");
    desk.run(&["retract-all", group, "--wait", "0"]);
    dev.go_online("desk");
    desk.ok(&["flush"]);
    assert_eq!(b.texts(group), ["(retracted)"]);
}

#[test]
fn a_revocation_whose_server_stops_after_storing_it_is_pending() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.found_with(&[]);
    let key = dev.add_paired(&a, "laptop").ok(&["whoami"]).text("device");
    dev.kill("laptop");
    dev.go_offline("home-a");
    let revoke = std::thread::scope(|scope| {
        let revoke = scope.spawn(|| a.run(&["device", "revoke", &key, "--wait", "90"]));
        eventually("it is stored", || {
            a.run(&["outbox"]).out.contains("revokeKey")
        });
        dev.kill("home-a");
        revoke.join().unwrap()
    });
    assert_eq!(revoke.code, PENDING, "{revoke:?}");
}

#[test]
fn a_file_is_stored_though_another_device_has_it_in_an_uncached_post() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (desk, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&desk]), &file(&folder, "plans", 100));
    let post = ["post", group, "general", "look", "--attach", plans];
    desk.ok(&[&post[..], &["--no-cache"]].concat());
    let (laptop, node) = (
        recovered(&mut dev, &desk, "laptop"),
        dev.process("node-1").address.parse().unwrap(),
    );
    dev.reroute("home-a", node);
    desk.texts(group);
    dev.reroute("laptop", slow_link(node, Duration::from_millis(600)));
    laptop.texts(group);
    laptop.ok(&post);
    laptop.ok(&["flush"]);
    let holders = NODES
        .iter()
        .filter(|it| !dev.files_holding(it, "plans 0").is_empty());
    assert!(holders.count() >= 2);
}

#[test]
fn after_a_restore_a_new_device_gives_back_a_recovered_record_or_lists_it_as_lost() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, left) = (&b.found_with(&[&a]), &b.found_private_with(&[&a]));
    a.post(left, "in a group that she has left");
    a.ok(&["leave", left]);
    a.post(group, "before the backup");
    dev.back_up_host();
    a.post(group, "after it");
    let (phrase, desk) = (
        a.ok(&["key", "phrase"]).text("phrase"),
        recovered(&mut dev, &a, "desk"),
    );
    desk.ok(&["fetch-records"]);
    dev.kill("home-a");
    dev.kill("home-b");
    dev.go_offline("desk");
    dev.lose_all_since_the_backup();
    let laptop = dev.add_home("laptop");
    laptop
        .typing(&phrase)
        .ok(&["account", "recover", "--no-fetch"]);
    laptop.fresh(&["group", "show", group]);
    laptop.ok(&["flush"]);
    let path = &dev.dir().join("export").display().to_string();
    desk.ok(&["export-records", path]);
    laptop.ok(&["import-records", path]);
    laptop.ok(&["flush"]);
    assert!(dev.files_holding("restored", "before the backup").len() >= 2);
    assert_eq!(
        laptop
            .ok(&["records", "--group", group])
            .column("records", "status"),
        ["saved", "lost"]
    );
}

#[test]
fn flush_needs_the_host_also_for_a_group_that_was_left_with_no_post() {
    let mut dev = Dev::start();
    let (a, b) = (dev.add_home("lone"), dev.members().1);
    a.ok(&["leave", &b.found_private_with(&[&a])]);
    a.ok(&["flush"]);
    dev.go_offline("lone");
    assert_eq!(a.run(&["flush", "--wait", "0"]).code, PENDING);
}

#[test]
fn fetching_records_is_pending_while_a_seal_withholds_them() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    dev.back_up_host();
    let post = a.ok(&["post", group, "general", "withheld"]);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    crate::outranking::until_saved_again(&dev, "home-a", &a, &post);
    let new = recovered(&mut dev, &a, "new");
    eventually("it is pending", || {
        new.run(&["fetch-records"]).code == PENDING
    });
    dev.restart("home-b");
    eventually("it is done", || new.run(&["fetch-records"]).code == 0);
    assert_eq!(new.records(group), ["withheld"]);
}

#[test]
fn flush_waits_until_a_retraction_in_the_wrong_group_is_repeated_in_the_right_one() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let [wrong, right] = &[(); 2].map(|()| b.found_with(&[&a]));
    let phone = recovered(&mut dev, &a, "phone");
    eventually("it knows both", || phone.run(&["fetch-records"]).code == 0);
    dev.go_offline("phone");
    let retraction = phone.queue(&["retract", &a.post(right, "regretted"), "--group", wrong]);
    dev.go_online("phone");
    eventually("it is saved", || {
        phone.edit(&retraction)["status"] == "saved"
    });
    eventually("flush is done", || phone.run(&["flush"]).code == 0);
    dev.kill("phone");
    assert_eq!(b.texts(right), ["(retracted)"]);
}

#[test]
fn a_flush_that_is_repeated_ends_though_no_round_of_offers_fits_in_its_wait() {
    let mut dev = Dev::start();
    let (a, b) = (dev.add_home("lone"), dev.members().1);
    let group = &b.found_with(&[&a]);
    let folder = tempfile::tempdir().unwrap();
    for name in ["one", "two", "three"] {
        a.ok(&[
            "post",
            group,
            "general",
            "",
            "--attach",
            &file(&folder, name, 100),
        ]);
    }
    a.ok(&["leave", group]);
    a.ok(&["flush"]);
    let node = dev
        .process("node-1")
        .address
        .trim_start_matches("ws://")
        .parse()
        .unwrap();
    dev.reroute("lone", slow_link(node, Duration::from_millis(50)));
    eventually("it is done", || a.run(&["flush", "--wait", "0"]).code == 0);
}
