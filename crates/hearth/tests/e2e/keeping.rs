//! Nothing of a member's is destroyed, or sent to the wrong readers, on a guess.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::attachments::{file, save, until_cached};
use crate::harness::{Cli, Dev, Fields, NODES, eventually, thin_link};

/// Starts a personal server for the member on `old`, which has never synced with that one.
pub(crate) fn recovered(dev: &mut Dev, old: &Cli, name: &str) -> Cli {
    let (new, phrase) = (dev.add_home(name), old.ok(&["key", "phrase"]));
    new.typing(&phrase.text("phrase"))
        .ok(&["account", "recover", "--no-fetch"]);
    new
}

#[test]
fn a_revision_from_a_device_that_lacks_the_files_keeps_them() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = a.ok(&["post", group, "general", "tpyo", "--attach", plans]);
    until_cached(&dev, "plans 0");
    let new = recovered(&mut dev, &a, "new");
    dev.kill("home-a");
    new.texts(group);
    new.ok(&["revise", &post.text("uri"), "typo"]);
    assert!(!dev.files_holding("new", "plans 0").is_empty());
    eventually("it can be had", || {
        save(&b, group, &post.text("uri"), "1", plans).is_ok()
    });
}

#[test]
fn a_device_that_cannot_see_what_a_post_holds_makes_no_revision_of_it() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = ["post", group, "general", "one", "--no-cache", "--attach"];
    let uri = &a.ok(&[&post[..], &[plans]].concat()).text("uri");
    let phone = recovered(&mut dev, &a, "phone");
    b.ok(&["hide", uri]);
    assert_eq!(phone.texts(group), ["(hidden)"]);
    assert!(phone.fails(&["revise", uri, "two"]).contains("hidden"));

    b.ok(&["unhide", uri]);
    phone.add_peer(&a);
    phone.ok(&["revise", uri, "for no cache"]);
    eventually("it is shown", || b.texts(group) == ["for no cache"]);
    eventually("it can be had", || save(&b, group, uri, "1", plans).is_ok());
    assert!(dev.files_holding("home-b", "for no cache").is_empty());
}

#[test]
fn a_name_that_fits_two_groups_picks_neither_even_if_one_is_out_of_sight() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let create = |name, door| a.ok(&["group", "create", name, door]).text("group");
    let (private, public) = (&create("Club", "--open"), &create("club", "--public"));
    for group in [private, public] {
        b.ok(&["join", group]);
        b.post(group, "mine");
    }
    let is_refused = |on: &Cli, command: &[&str]| on.fails(command).contains("use an id");
    assert!(is_refused(&b, &["post", "club", "general", "secret"]));
    b.ok(&["leave", private]);
    // This one has never seen what the private group is called.
    let laptop = dev.add_paired(&b, "laptop");
    assert!(is_refused(&laptop, &["retract-all", "club"]));
    dev.go_online("home-b");
    assert!(is_refused(&b, &["post", "club", "general", "secret"]));
    assert!(is_refused(&b, &["retract-all", "Club"]));
    assert_eq!(a.texts(public), ["mine"]);

    a.ok(&["group", "set", public, "--name", "Recipes"]);
    b.texts(public);
    b.ok(&["retract-all", "Club"]);
    assert_eq!(
        [a.texts(private), a.texts(public)],
        [["(retracted)"], ["mine"]]
    );
}

#[test]
fn a_housemate_who_is_banned_in_advance_is_not_told_of_the_group() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let (group, eve) = (&a.found_private_with(&[&b]), b.housemate("eve"));
    a.ok(&["ban", group, &eve.did()]);
    b.texts(group);
    assert!(
        eve.ok(&["group", "list"])
            .column("groups", "group")
            .is_empty()
    );
}

#[test]
fn a_revoked_device_erases_nothing_by_way_of_one_that_missed_the_revocation() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uris = ["one", "two"].map(|text| a.post(group, text));
    let [phone, stolen] = ["phone", "stolen"].map(|name| dev.add_paired(&a, name));
    stolen.add_peer(&phone);
    let key = &stolen.ok(&["whoami"]).text("device");
    dev.kill("phone");
    dev.kill("stolen");
    a.ok(&["device", "revoke", key]);
    let importer = recovered(&mut dev, &a, "importer");
    importer.meet_once(&a);
    dev.kill("home-a");
    dev.restart_offline("phone");
    dev.restart_offline("stolen");
    stolen.queue(&["retract", &uris[0]]);
    stolen.ok(&["peer", "sync"]);
    dev.kill("stolen");
    assert_eq!(phone.records(group), ["two"]);

    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    phone.ok(&["export-records", &export]);
    importer.ok(&["import-records", &export]);
    assert_eq!(importer.records(group), ["one", "two"]);
    dev.restart("home-a");
    phone.ok(&["peer", "sync"]);
    assert_eq!(a.records(group), ["one", "two"]);
    let offered = a.ok(&["device", "retractions"]).column("edits", "uri");
    assert_eq!(offered, uris[..1]);

    // A device that is still good is obeyed as before, with no host.
    NODES.iter().for_each(|node| dev.kill(node));
    phone.queue(&["retract", &uris[1]]);
    phone.ok(&["peer", "sync"]);
    assert_eq!(a.records(group), ["one"]);
}

#[test]
fn a_pairing_that_breaks_off_fails_and_so_does_flush_until_a_sync_is_whole() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, _) = dev.members();
    let (group, album) = (&a.found_with(&[]), &file(&folder, "album", 4 << 20));
    a.ok(&["post", group, "general", "album", "--attach", album]);
    // The old server cannot dial the new one, so the thin link is the only way between them.
    let nowhere = format!("--peer-address={}", dev.reserve_port());
    let new = dev.add_home_with("new", &[nowhere]);
    let code = a.ok(&["pair"]).text("code");
    let (secret, address) = code.split_once('@').unwrap();
    let (address, [_, down]) = thin_link(address.parse().unwrap());
    down.bytes_s.store(20_000, Relaxed);
    std::thread::scope(|scope| {
        let pairing = scope.spawn(|| new.run(&["pair", &format!("{secret}@{address}")]));
        eventually("the file is on its way", || {
            down.bytes.load(Relaxed) > 30_000
        });
        dev.kill("home-a");
        down.is_broken.store(true, Relaxed);
        assert_eq!(pairing.join().unwrap().code, 1);
    });
    dev.go_online("new");
    let flush = new.run(&["flush"]);
    assert!(
        flush.code == crate::harness::PENDING && flush.err.contains("may hold records"),
        "{flush:?}"
    );

    down.bytes_s.store(0, Relaxed);
    down.is_broken.store(false, Relaxed);
    dev.restart("home-a");
    new.ok(&["flush"]);
    assert_eq!(new.records(group), ["album"]);
}

#[test]
fn a_file_that_the_caches_lack_is_copied_there_again_after_an_unhiding() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = a.ok(&["post", group, "general", "", "--attach", plans]);
    until_cached(&dev, "plans 0");
    a.texts(group);
    b.ok(&["hide", &post.text("uri")]);
    dev.empty_caches();
    b.ok(&["unhide", &post.text("uri")]);
    until_cached(&dev, "plans 0");
}

#[test]
fn a_hidden_post_is_given_to_nobody_and_is_whole_when_shown_again_while_its_owner_is_away() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = ["post", group, "general", "by mistake", "--attach", plans];
    let uri = &a.ok(&post).text("uri");
    a.ok(&["flush"]);
    dev.kill("home-a");
    b.ok(&["hide", uri]);
    // A later erasure shows that any of the hidden post has had its turn.
    let later = b.post(group, "regretted");
    until_cached(&dev, "regretted");
    b.ok(&["retract", &later]);
    (NODES.iter()).for_each(|node| dev.until_erased(node, "regretted"));
    let cold = dev.add_home("cold");
    assert_eq!(cold.texts(group)[0], "(hidden)");
    assert!(save(&cold, group, uri, "1", plans).is_err());
    assert!(dev.files_holding("cold", "by mistake").is_empty());

    b.ok(&["unhide", uri]);
    eventually("it is whole", || {
        cold.texts(group)[0] == "by mistake" && save(&cold, group, uri, "1", plans).is_ok()
    });
}

#[test]
fn an_upload_stays_owed_however_long_the_host_has_no_majority() {
    /// Long enough for more than five tries.
    const OUTAGE: Duration = Duration::from_secs(45);
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, _) = dev.members();
    let (group, plans) = (&a.found_private_with(&[]), &file(&folder, "plans", 1 << 20));
    let (address, [up, _]) = dev.thin_link();
    dev.reroute("home-a", address);
    up.bytes_s.store(10_000, Relaxed);
    a.ok(&["post", group, "general", "", "--attach", plans]);
    dev.kill("home-a");
    NODES.iter().for_each(|node| dev.kill(node));
    dev.restart("node-1");
    dev.restart("home-a");
    std::thread::sleep(OUTAGE);
    NODES[1..].iter().for_each(|node| dev.restart(node));
    until_cached(&dev, "plans 30000");
}

#[test]
fn the_text_of_a_post_that_was_hidden_is_copied_to_the_caches_again() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uri = &a.post(group, "hidden by mistake");
    until_cached(&dev, "by mistake");
    a.texts(group);
    b.ok(&["hide", uri]);
    dev.empty_caches();
    b.ok(&["unhide", uri]);
    until_cached(&dev, "by mistake");
}

#[test]
fn a_banned_member_can_save_their_own_file_and_nobody_elses() {
    let (dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_private_with(&[&a]), &file(&folder, "plans", 100));
    let post = |on: &Cli| {
        on.ok(&["post", group, "general", "", "--attach", plans])
            .text("uri")
    };
    let (own, theirs) = (&post(&a), &post(&b));
    b.ok(&["ban", group, &a.did()]);
    eventually("it has heard", || a.run(&["read", group]).code == 1);
    assert_eq!(save(&a, group, own, "1", plans), Ok(()));
    assert!(save(&a, group, theirs, "1", plans).is_err());
    assert!(save(&a.housemate("eve"), group, own, "1", plans).is_err());
}

#[test]
fn a_sync_that_crawls_does_not_keep_out_another_devices_retraction() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, _) = dev.members();
    let (group, album) = (&a.found_with(&[]), &file(&folder, "album", 4 << 20));
    let uri = &a.post(group, "regretted");
    let phone = dev.add_paired(&a, "phone");
    let laptop = recovered(&mut dev, &a, "laptop");
    laptop.texts(group);
    laptop.ok(&["post", group, "general", "album", "--attach", album]);
    NODES.iter().for_each(|node| dev.kill(node));
    let card = laptop.peer_address();
    let (key, address) = card.split_once('@').unwrap();
    let (address, [_, down]) = thin_link(address.parse().unwrap());
    down.bytes_s.store(10_000, Relaxed);
    let mut adding = a.command(&["peer", "add", &format!("{key}@{address}")]);
    let mut adding = adding.spawn().unwrap();
    eventually("the file is on its way", || {
        down.bytes.load(Relaxed) > 20_000
    });
    phone.queue(&["retract", uri]);
    eventually("it is erased", || a.records(group).is_empty());
    adding.kill().unwrap();
    adding.wait().unwrap();
}

#[test]
fn an_address_with_the_wrong_owner_acts_on_no_post() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let wrong = &b.post(group, "stays").replace(&b.did(), &a.did());
    let unseen = recovered(&mut dev, &b, "new");
    for (member, command) in [(&a, "hide"), (&b, "retract"), (&unseen, "retract")] {
        let refusal = member.fails(&[command, wrong, "--group", group]);
        assert!(refusal.contains("another member wrote"), "{refusal}");
    }
    assert!(
        b.fails(&["retract", wrong])
            .contains("another member wrote")
    );
    assert_eq!(a.texts(group), ["stays"]);
}
