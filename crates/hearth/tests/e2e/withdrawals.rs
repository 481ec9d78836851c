//! What a member takes back is not overtaken, and what a thief takes back is undone.

use crate::harness::{Dev, Fields, NODES, eventually};
use crate::keeping::recovered;

#[test]
fn a_post_that_is_abandoned_in_a_group_founded_offline_never_leaves() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.found_with(&[]);
    dev.go_offline("home-a");
    let group = &a
        .queue(&["group", "create", "Choir", "--public"])
        .text("group");
    let post = a.queue(&["post", group, "general", "regretted"]);
    a.queue(&["abandon", &post.text("id")]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&post)["reason"], "abandoned");
}

#[test]
fn nor_does_a_paired_device_publish_it() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.found_with(&[]);
    let desk = dev.add_paired(&a, "desk");
    dev.kill("desk");
    dev.go_offline("home-a");
    let group = &a
        .queue(&["group", "create", "Choir", "--public"])
        .text("group");
    let post = a.queue(&["post", group, "general", "regretted"]);
    a.queue(&["abandon", &post.text("id")]);
    dev.restart("desk");
    desk.add_peer(&a);
    assert_eq!(desk.verdict(&post)["reason"], "abandoned");
}

#[test]
fn a_server_that_revokes_a_device_stops_delivering_its_retractions_and_gets_a_recovered_text_back()
{
    let mut dev = Dev::start();
    let (old, _) = dev.members();
    let (group, phrase) = (
        &old.found_with(&[]),
        old.ok(&["key", "phrase"]).text("phrase"),
    );
    let uri = &old.post(group, "my essay");
    let desk = recovered(&mut dev, &old, "desk").typing(&phrase);
    dev.kill("home-a");
    desk.ok(&["fetch-records"]);
    let phone = dev.add_paired(&desk, "phone");
    let key = &phone.ok(&["whoami"]).text("device");
    dev.go_offline("phone");
    NODES[1..].iter().for_each(|node| dev.kill(node));
    let retraction = phone.queue(&["retract", uri, "--group", group]);
    phone.add_peer(&desk);
    dev.kill("phone");
    eventually("it is on its way", || {
        desk.edit(&retraction)["why"] == "no_majority"
    });
    desk.queue(&["device", "revoke", key]);
    desk.ok(&["read", group]);
    NODES[1..].iter().for_each(|node| dev.restart(node));
    assert_eq!(desk.verdict(&retraction)["reason"], "key_revoked");
    eventually("the text is back", || desk.records(group) == ["my essay"]);
}

#[test]
fn a_sync_stores_a_retraction_no_later_than_it_erases_the_text() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let uri = &a.post(group, "my essay");
    let nowhere = format!("--peer-address={}", dev.reserve_port());
    let (phone, code) = (
        dev.add_home_with("phone", &[nowhere]),
        a.ok(&["pair"]).text("code"),
    );
    let (secret, door) = code.split_once('@').unwrap();
    let slow =
        crate::harness::slow_link(door.parse().unwrap(), std::time::Duration::from_millis(400));
    phone.ok(&["pair", &format!("{secret}@{slow}")]);
    NODES.iter().for_each(|node| dev.kill(node));
    let retraction = phone.queue(&["retract", uri]).text("id");
    eventually("it is erased", || a.records(group).is_empty());
    assert!(a.run(&["outbox"]).out.contains(&retraction));
}

#[test]
fn a_retraction_of_a_housemates_queued_post_is_refused() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.did();
    let wren = a.housemate("wren");
    let group = &a.found_with(&[&wren]);
    dev.go_offline("home-a");
    let uri = &wren
        .queue(&["post", group, "general", "regretted"])
        .text("uri");
    let ran = a.run(&["retract", uri, "--group", group, "--wait", "0"]);
    assert!(
        ran.code == 1 && ran.err.contains("only its owner"),
        "{ran:?}"
    );
}

#[test]
fn a_rejected_post_that_an_unpaired_device_retracts_is_erased() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let (group, phone) = (&owner.found_with(&[&a]), recovered(&mut dev, &a, "phone"));
    a.post(group, "kept");
    owner.ok(&["channel", "close", group, "general"]);
    let rejected = |text| {
        a.expect(crate::harness::REJECTED, &["post", group, "general", text])
            .text("uri")
    };
    let [first, second] = &["first regret", "second regret"].map(rejected);
    a.ok(&["flush"]);
    phone.run(&["retract", first, "--group", group, "--wait", "90"]);
    eventually("it is not listed", || {
        a.records(group) == ["kept", "second regret"]
    });
    phone.run(&["retract", second, "--group", group, "--wait", "90"]);
    // The sweep that follows a first post is over by now.
    eventually("nor is that", || a.records(group) == ["kept"]);
    dev.until_erased("home-a", "second regret");
}
