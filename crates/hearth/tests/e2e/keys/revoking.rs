//! A revoked device is out of every group on the host.

use rustix::process::Signal;

use super::{add_device, has_revoked};
use crate::harness::{Cli, Dev, Fields, eventually};

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

fn found_private(owner: &Cli) -> String {
    let args = ["group", "create", "Back room", "--open"];
    owner.ok(&args).text("group")
}

fn is_shut(device: &Cli, group: &str) -> bool {
    let read = device.run(&["read", group]);
    read.code == 1 && read.err.contains("revoked")
}

#[test]
fn a_revoked_device_joins_and_founds_nothing_even_after_every_node_is_killed() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let stolen = dev.add_home("stolen");
    let key = &add_device(&a, &stolen);
    a.ok(&["device", "revoke", key]);
    dev.kill("home-a");

    assert_eq!(
        stolen.rejected(&["join", &found_private(&b)]),
        "key_revoked"
    );
    NODES.iter().for_each(|node| dev.kill(node));
    NODES.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    let public = &b.found_with(&[]);
    assert_eq!(stolen.rejected(&["join", public]), "key_revoked");
    let founded = stolen.run(&["group", "create", "Den"]);
    assert_ne!(founded.code, 0);
    assert!(format!("{}{}", founded.out, founded.err).contains("revoked"));
}

#[test]
fn a_revoked_device_stops_following_a_group_that_the_revocation_never_reaches() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let stolen = dev.add_home("stolen");
    let key = &add_device(&a, &stolen);
    let group = &found_private(&b);
    stolen.ok(&["join", group]);
    b.post(group, "before the theft");
    assert_eq!(stolen.texts(group), ["before the theft"]);

    a.ok(&["device", "revoke", key]);
    b.post(group, "after the theft");
    eventually("its feed ends", || {
        dev.files_holding("stolen", "before the theft").is_empty() && is_shut(&stolen, group)
    });
    assert!(dev.files_holding("stolen", "after the theft").is_empty());
    assert!(!has_revoked(&a, group));
}

#[test]
fn a_revocation_reaches_a_group_that_is_found_afterwards() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &found_private(&b);
    a.ok(&["join", group]);
    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    let key = &a.ok(&["whoami"]).text("device");

    let new = dev.add_home("new").typing(&phrase);
    new.ok(&["account", "recover", "--no-fetch"]);
    new.ok(&["device", "revoke", key]);
    new.fresh(&["read", group]);
    eventually("it is repeated there", || has_revoked(&new, group));
    eventually("the device is out", || is_shut(&a, group));
}

#[test]
fn signing_retractions_again_is_pending_for_as_long_as_they_are() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let uri = &a.post(group, "on second thoughts");
    let laptop = dev.add_paired(&a, "laptop");
    laptop.fresh(&["read", group]);
    dev.go_offline("laptop");
    a.ok(&["device", "revoke", &laptop.ok(&["whoami"]).text("device")]);
    laptop.queue(&["retract", uri]);
    eventually("it is offered", || {
        laptop.run(&["peer", "sync"]);
        !(a.ok(&["device", "retractions"]).column("edits", "id")).is_empty()
    });
    dev.go_offline("home-a");
    let sign = || a.expect(4, &["--wait=0", "device", "retractions", "--sign"]);
    let first = sign().column("edits", "id");
    assert_eq!(sign().column("edits", "id"), first);
}

#[test]
fn revoking_again_is_pending_for_as_long_as_the_first_is() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let key = &add_device(&a, &dev.add_home("stolen"));
    dev.go_offline("home-a");
    let revoke = || a.expect(4, &["--wait=0", "device", "revoke", key]);
    let first = revoke().column("edits", "id");
    assert_eq!(revoke().column("edits", "id"), first);
}

/// A group on the far side of a split can have saved it, while the rest of the host knows nothing of it.
#[test]
fn a_revocation_that_is_only_known_to_be_in_a_log_is_pending_until_the_host_confirms_it() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let laptop = dev.add_paired(&a, "laptop");
    let key = &add_device(&a, &dev.add_home("stolen"));
    dev.go_offline("laptop");
    a.ok(&["device", "revoke", key]);
    let pending = || laptop.ok(&["device", "list"])["pending"].to_string();
    eventually("the laptop has its verdict", || {
        laptop.run(&["peer", "sync"]);
        let outbox = laptop.ok(&["outbox"]);
        let mut edits = outbox["edits"].as_array().unwrap().iter();
        edits.any(|it| it["action"] == "revokeKey" && it["status"] == "saved")
    });
    assert!(pending().contains(key));
    dev.go_online("laptop");
    eventually("the host confirms it", || !pending().contains(key));
}

#[test]
fn the_host_confirms_the_revocation_of_someone_who_has_left_their_only_private_group() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let ann = dev.add_home("ann");
    let group = &a.found_private_with(&[&ann]);
    let key = &add_device(&ann, &dev.add_home("stolen"));
    ann.ok(&["leave", group]);
    ann.ok(&["device", "revoke", key]);
}

#[test]
fn and_for_their_device_that_has_seen_it_only_in_a_log() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let (ann, laptop) = (dev.add_home("ann"), dev.add_home("laptop"));
    let group = &a.found_with(&[&ann]);
    add_device(&ann, &laptop);
    let key = &add_device(&ann, &dev.add_home("stolen"));
    laptop.fresh(&["read", group]);
    assert!(dev.terminate("laptop").success());
    ann.ok(&["device", "revoke", key]);
    ann.ok(&["leave", group]);
    dev.restart("laptop");
    eventually("it is revoked, and not pending", || {
        laptop.fresh(&["read", group]);
        let list = laptop.ok(&["device", "list"]);
        list["devices"].to_string().contains(key) && !list["pending"].to_string().contains(key)
    });
}

#[test]
fn a_lost_revocation_is_not_made_again() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let key = &add_device(&b, &dev.add_home("stolen"));
    dev.kill("stolen");
    dev.back_up_host();
    let group = &a.found_with(&[&b]);
    b.ok(&["device", "revoke", key]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    let statuses = || {
        let outbox = b.ok(&["outbox"]);
        let edits = outbox["edits"].as_array().unwrap().iter();
        let made = edits.filter(|it| it["action"] == "revokeKey" && it["group"] == **group);
        Vec::from_iter(made.map(|it| it.text("status")))
    };
    eventually("it is lost", || statuses().contains(&"lost".into()));
    b.run(&["--wait=0", "device", "revoke", key]);
    assert_eq!(statuses(), ["lost"]);
    dev.restart("home-a");
    eventually("it returns", || has_revoked(&b, group));
}

#[test]
fn a_revision_is_refused_while_a_retraction_is_in_doubt_and_kept_once_that_is_void() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let uri = &a.post(group, "first");
    let stolen = dev.add_paired(&a, "stolen");
    let key = &stolen.ok(&["whoami"]).text("device");
    stolen.fresh(&["read", group]);
    dev.go_offline("stolen");
    dev.go_offline("home-a");
    let retraction = stolen.queue(&["retract", uri]);
    eventually("it has the retraction", || {
        stolen.run(&["peer", "sync"]);
        (a.ok(&["outbox"]).column("edits", "id")).contains(&retraction["id"])
    });
    dev.kill("stolen");
    let refusal = a.fails(&["--wait=0", "revise", uri, "too early"]);
    assert!(refusal.contains("another of your devices"), "{refusal}");

    a.run(&["--wait=0", "device", "revoke", key]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&retraction)["reason"], "key_revoked");
    eventually("it shows again", || a.texts(group) == ["first"]);
    a.ok(&["revise", uri, "second thoughts"]);
    assert!(a.ok(&["records"]).to_string().contains("second thoughts"));
    a.ok(&["retract", uri]);
    eventually("it is erased", || {
        dev.files_holding("home-a", "second thoughts").is_empty()
    });
}

#[test]
fn a_device_whose_revocation_is_in_the_backup_stays_out_after_a_restore() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let stolen = dev.add_home("stolen");
    let key = &add_device(&a, &stolen);
    a.ok(&["device", "revoke", key]);
    dev.back_up_host();
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    ["home-b", "stolen"]
        .iter()
        .for_each(|it| dev.until_noticed(it));

    let group = &found_private(&b);
    assert_eq!(stolen.rejected(&["join", group]), "key_revoked");
}

#[test]
fn a_revoked_device_is_shown_no_private_group_that_a_housemate_follows() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let stolen = dev.add_home("stolen");
    let key = &add_device(&a, &stolen);
    let group = &found_private(&b);
    let housemate = stolen.housemate("housemate");
    for member in [&housemate, &stolen] {
        member.ok(&["join", group]);
        member.fresh(&["read", group]);
    }
    a.ok(&["device", "revoke", key]);
    eventually("it is shut out", || is_shut(&stolen, group));
    b.post(group, "after the theft");
    assert_eq!(housemate.texts(group), ["after the theft"]);
}

#[test]
fn a_node_that_was_frozen_at_a_revocation_takes_no_edit_of_that_device() {
    let mut dev = Dev::start();
    let [a, stolen] = [("owner", "node-1"), ("stolen", "node-3")].map(|(name, node)| {
        let server = format!("--server={}", dev.process(node).address);
        dev.add_home_with(name, &[server])
    });
    found_private(&a);
    let key = &add_device(&a, &stolen);
    let group = &found_private(&stolen);
    dev.signal("node-3", Signal::STOP);
    for log in ["logs/node-1.log", "logs/node-2.log"] {
        eventually("its links are given up", || {
            !(dev.files_holding(log, "lost the link to a node peer=3")).is_empty()
        });
    }
    a.ok(&["device", "revoke", key]);
    let post = stolen.queue(&["post", group, "general", "I am the owner"]);
    dev.signal("node-3", Signal::CONT);
    assert_eq!(stolen.verdict(&post)["reason"], "key_revoked");
}

#[test]
fn a_revocation_from_a_server_that_knows_no_group_is_pending_until_the_host_enforces_it() {
    let mut dev = Dev::start();
    let (stolen, b) = dev.members();
    let group = &found_private(&b);
    stolen.ok(&["join", group]);
    let key = &stolen.ok(&["whoami"]).text("device");
    let phrase = stolen.ok(&["key", "phrase"]).text("phrase");
    let borrowed = dev.add_home("borrowed").typing(&phrase);
    borrowed.ok(&["account", "recover", "--no-fetch"]);
    dev.go_offline("borrowed");

    borrowed.queue(&["device", "revoke", key]);
    borrowed.queue(&["flush"]);
    assert_eq!(borrowed.ok(&["device", "list"])["pending"][0], **key);
    assert!(borrowed.run(&["device", "list"]).out.contains("pending"));

    dev.go_online("borrowed");
    borrowed.ok(&["flush"]);
    assert_eq!(stolen.rejected(&["name", group, "Thief"]), "key_revoked");
    assert!(!borrowed.run(&["device", "list"]).out.contains("pending"));
}

#[test]
fn a_revocation_by_someone_who_is_in_no_group_is_pending_until_they_join_one() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let loner = a.housemate("loner");
    let key = &add_device(&loner, &dev.add_home("stolen"));
    loner.queue(&["device", "revoke", key]);
    loner.found_with(&[]);
    loner.ok(&["device", "revoke", key]);
}
