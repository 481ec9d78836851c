//! What was done for a stolen device's retraction is undone once that device is known to be revoked.

use crate::attachments::{file, until_cached};
use crate::harness::{Cli, Dev, Fields, NODES, Tap, eventually};

/// A phone that has missed a revocation obeys the revoked device, and then hears the host's verdict.
/// The member's first server is left stopped.
fn deceived(dev: &mut Dev, a: &Cli, group: &str, uri: &str) -> Cli {
    let [phone, stolen] = ["phone", "stolen"].map(|name| dev.add_paired(a, name));
    let (key, homes) = (&stolen.ok(&["whoami"]).text("device"), ["phone", "stolen"]);
    homes.iter().for_each(|name| dev.kill(name));
    a.ok(&["device", "revoke", key]);
    dev.kill("home-a");
    homes.iter().for_each(|name| dev.restart_offline(name));
    let retraction = stolen.queue(&["retract", uri]);
    stolen.meet_once(&phone);
    dev.kill("stolen");
    assert!(phone.records(group).is_empty());
    dev.go_online("phone");
    assert_eq!(phone.verdict(&retraction)["reason"], "key_revoked");
    phone
}

#[test]
fn a_device_that_obeyed_a_revoked_one_gets_its_record_back() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uri = &a.post(group, "mine");
    a.ok(&["revise", uri, "still mine"]);
    let phone = deceived(&mut dev, &a, group, uri);
    dev.restart("home-a");
    phone.ok(&["peer", "sync"]);
    for member in [&a, &phone] {
        assert_eq!(member.records(group), ["mine", "still mine"]);
    }
    eventually("nothing more is fetched", || {
        phone.add_peer(&a)["taken"] == 0
    });

    a.ok(&["retract", uri]);
    phone.ok(&["peer", "sync"]);
    assert!(phone.records(group).is_empty());
}

#[test]
fn retract_all_relies_on_no_pending_retraction_of_another_device() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uris = ["one", "two"].map(|text| a.post(group, text));
    let homes = ["desk", "stolen", "laptop"];
    let [desk, stolen, laptop] = homes.map(|name| dev.add_paired(&a, name));
    let key = &stolen.ok(&["whoami"]).text("device");
    homes.iter().for_each(|name| dev.kill(name));
    a.ok(&["device", "revoke", key]);
    dev.kill("home-a");
    let node = dev.process(NODES[0]).address.rsplit('/').next().unwrap();
    let line = Tap::to(node.parse().unwrap());
    line.cut();
    dev.restart_offline("desk");
    dev.reroute("desk", line.address);
    for (name, other, uri) in [("laptop", &laptop, &uris[0]), ("stolen", &stolen, &uris[1])] {
        dev.restart_offline(name);
        other.queue(&["retract", uri]);
        other.meet_once(&desk);
        dev.kill(name);
    }
    let queued = || desk.ok(&["outbox"]).column("edits", "action");
    let ran = std::thread::scope(|scope| {
        let running = scope.spawn(|| desk.run(&["retract-all", group, "--wait", "90"]));
        eventually("the desk has signed its own", || {
            queued().iter().filter(|it| *it == "retract").count() == 4
        });
        line.mend();
        running.join().unwrap()
    });
    // The laptop's may come first. That is no failure, though the log may not have been searched.
    assert!(ran.code <= 1, "{ran:?}");
    assert_eq!(b.texts(group), ["(retracted)"; 2]);
    let again = desk.ok(&["retract-all", group]);
    assert!(again.column("edits", "id").is_empty());
}

#[test]
fn with_no_other_device_it_gets_the_hosts_copy_and_its_files() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = a.ok(&["post", group, "general", "mine", "--attach", plans]);
    until_cached(&dev, "plans 0");
    let phone = deceived(&mut dev, &a, group, &post.text("uri"));
    eventually("it is back", || phone.records(group) == ["mine"]);
    assert!(!dev.files_holding("phone", "plans 0").is_empty());
}

#[test]
fn a_revoked_devices_retraction_brings_back_nothing_that_a_good_one_retracted() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uri = &a.post(group, "mine");
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    a.ok(&["export-records", &export]);
    let apart = crate::keeping::recovered(&mut dev, &a, "apart");
    let phone = deceived(&mut dev, &a, group, uri);
    dev.kill("phone");
    apart.ok(&["retract", uri, "--group", group]);
    dev.restart("phone");
    assert_eq!(phone.texts(group), ["(retracted)"]);
    dev.go_offline("phone");
    phone.ok(&["import-records", &export]);
    assert!(phone.records(group).is_empty());
}

#[test]
fn a_text_is_shown_again_though_the_view_has_no_revocation_and_nobody_carried_the_retraction() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, "mine");
    let stolen = dev.add_paired(&a, "stolen");
    for member in [&b, &stolen] {
        assert_eq!(member.texts(group), ["mine"]);
        member.fresh(&["members", group]);
    }
    let (key, homes) = (&stolen.ok(&["whoami"]).text("device"), ["home-b", "stolen"]);
    homes.iter().for_each(|name| dev.kill(name));
    a.ok(&["device", "revoke", key]);
    dev.kill("home-a");
    homes.iter().for_each(|name| dev.restart_offline(name));
    stolen.queue(&["retract", uri]);
    stolen.meet_once(&b);
    homes.iter().for_each(|name| dev.kill(name));

    // With no view to go on from, it starts at the head, as one that is far behind does.
    let db = rusqlite::Connection::open(b.home.join("home.db")).unwrap();
    let barred = db.query_row("SELECT count(*) FROM retractions", [], |row| row.get(0));
    assert_eq!(barred, Ok(1));
    (db.execute_batch("DELETE FROM views; DELETE FROM parcels")).unwrap();
    dev.restart("home-b");
    eventually("it is shown", || b.texts(group) == ["mine"]);
}

/// A laptop that has missed a revocation holds a phone's revision of "kept", and a post of its own. The
/// revoked device has erased both texts there. Only the laptop is left running, offline.
fn with_erased_texts(dev: &mut Dev, a: &Cli, group: &str) -> (Cli, [serde_json::Value; 2]) {
    let uri = &a.post(group, "kept");
    let homes = ["laptop", "phone", "stolen"];
    let [laptop, phone, stolen] = homes.map(|name| dev.add_paired(a, name));
    let key = &stolen.ok(&["whoami"]).text("device");
    assert_eq!(laptop.texts(group), ["kept"]);
    homes.iter().for_each(|name| dev.kill(name));
    a.ok(&["device", "revoke", key]);
    dev.kill("home-a");
    homes[..2].iter().for_each(|name| dev.restart_offline(name));
    let queued = [
        phone.queue(&["revise", uri, "erased"]),
        laptop.queue(&["post", group, "general", "erased"]),
    ];
    phone.meet_once(&laptop);
    dev.kill("phone");
    dev.restart_offline("stolen");
    stolen.meet_once(&laptop);
    for edit in &queued {
        stolen.queue(&["retract", &edit.text("uri")]);
    }
    stolen.meet_once(&laptop);
    dev.kill("stolen");
    assert!(laptop.records(group).is_empty());
    (laptop, queued)
}

#[test]
fn a_device_that_has_missed_a_revocation_delivers_no_edit_whose_text_the_thief_has_erased() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let (laptop, queued) = with_erased_texts(&mut dev, &a, group);
    dev.go_online("laptop");
    assert_eq!(
        queued.map(|it| laptop.verdict(&it)["reason"].take()),
        ["abandoned"; 2]
    );
    assert_eq!(b.texts(group), ["kept"]);
}

#[test]
fn queued_edits_whose_texts_a_thief_has_erased_are_abandoned_and_destroy_nothing() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let (uri, stolen) = (&a.post(group, "kept"), dev.add_paired(&a, "stolen"));
    let key = &stolen.ok(&["whoami"]).text("device");
    ["home-a", "stolen"]
        .iter()
        .for_each(|it| dev.go_offline(it));
    let queued = [
        &["revise", uri, "erased"][..],
        &["post", group, "general", "erased"],
    ]
    .map(|it| a.queue(it));
    let sync = || {
        eventually("they have synced", || {
            stolen.run(&["peer", "sync"]).code == 0
        })
    };
    sync();
    for edit in &queued {
        stolen.queue(&["retract", &edit.text("uri")]);
    }
    sync();
    dev.kill("stolen");
    a.queue(&["device", "revoke", key]);
    dev.go_online("home-a");
    assert_eq!(
        queued.map(|it| a.verdict(&it)["reason"].take()),
        ["abandoned"; 2]
    );
    eventually("the text is back", || a.records(group) == ["kept"]);
    assert_eq!(b.texts(group), ["kept"]);
}
