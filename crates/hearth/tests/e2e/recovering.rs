//! A member who has lost every device gets back all that the host still has.

use std::sync::atomic::Ordering::Relaxed;

use crate::attachments::{file, save, until_cached};
use crate::harness::{Dev, Fields, NODES, PENDING, Writer, eventually};
use crate::keeping::recovered;
use crate::outranking::until_proved;

#[test]
fn the_phrase_alone_brings_back_a_members_groups_texts_and_files() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = (dev.members().0, dev.add_home("laptop"));
    let (open, plans) = (&a.found_with(&[&b]), &file(&folder, "plans", 70_000));
    let [banned, never] = &[&[&b][..], &[]].map(|it| a.found_private_with(it));
    let revised = &b.post(open, "a first version");
    b.ok(&["revise", revised, "the last version"]);
    b.ok(&["retract", &b.post(open, "taken back")]);
    a.ok(&["hide", &b.post(open, "hidden"), "--group", open]);
    let mut writer = Writer::new(&dev, &a, open);
    writer.post_bare(&b.root(), "on no node");
    writer.flush();
    a.post(open, "not theirs");
    let with_file = &b
        .ok(&["post", banned, "general", "in private", "--attach", plans])
        .text("uri");
    b.ok(&["flush"]);
    until_cached(&dev, "plans 0");
    a.ok(&["ban", banned, &b.did()]);
    let (phrase, other) = (
        b.ok(&["key", "phrase"]).text("phrase"),
        recovered(&mut dev, &b, "other"),
    );
    dev.kill("laptop");

    let new = dev.add_home("new").typing(&phrase);
    let ran = new.run(&["account", "recover"]);
    assert!(
        ran.err.contains("fetched 3 of") && ran.err.contains("of 1 more"),
        "{ran:?}"
    );
    let groups = new.run(&["group", "list"]).out;
    assert_eq!(
        [open, banned, never].map(|it| groups.contains(it)),
        [true, true, false]
    );
    assert_eq!(new.ok(&["fetch-records"])["records"], 0);

    let export = dev.dir().join("export.jsonl");
    new.ok(&["export-records", export.to_str().unwrap()]);
    new.ok(&["retract", revised]);
    eventually("it is erased", || {
        dev.files_holding("new", "the last version").is_empty()
    });
    assert!(
        std::fs::read_to_string(&export)
            .unwrap()
            .contains("the last version")
    );
    other.ok(&["import-records", export.to_str().unwrap()]);
    for (member, name) in [(new, "new"), (other, "other")] {
        eventually("only what stands is listed", || {
            member.ok(&["records"]).column("records", "text") == ["hidden", "in private"]
        });
        dev.go_offline(name);
        save(&member, banned, with_file, "1", plans).unwrap();
    }
}

#[test]
fn recovering_where_the_member_lives_already_keeps_the_device_that_is_paired() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let (group, phrase) = (&a.found_with(&[]), a.ok(&["key", "phrase"]).text("phrase"));
    let laptop = dev.add_paired(&a, "laptop");
    let device = a.ok(&["whoami"]).text("device");
    assert_eq!(
        a.typing(&phrase).ok(&["account", "recover"]).text("device"),
        device
    );
    a.post(group, "later");
    eventually("it reaches the laptop", || {
        laptop.records(group) == ["later"]
    });
}

#[test]
fn a_recovered_post_is_revised_offline_and_keeps_its_file() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = &a
        .ok(&["post", group, "general", "first", "--attach", plans])
        .text("uri");
    a.ok(&["revise", post, "second"]);
    a.ok(&["flush"]);
    let new = recovered(&mut dev, &a, "new");
    new.ok(&["fetch-records"]);
    dev.kill("home-a");
    dev.go_offline("new");
    let revision = new.queue(&["revise", post, "third"]);
    dev.go_online("new");
    assert_eq!(new.verdict(&revision)["status"], "saved");
    assert_eq!(b.texts(group), ["third"]);
    assert_eq!(save(&b, group, post, "1", plans), Ok(()));
}

#[test]
fn a_post_that_is_hidden_when_its_owner_recovers_outlasts_a_restore() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (
        &a.found_private_with(&[&b]),
        &file(&folder, "plans", 70_000),
    );
    let post = b.ok(&["post", group, "general", "hidden", "--attach", plans]);
    let (post, them) = (&post.text("uri"), &b.did());
    b.post(group, "hidden by a ban");
    b.ok(&["flush"]);
    a.ok(&["hide", post, "--group", group]);
    a.ok(&["ban", group, them, "--hide-posts"]);
    let new = recovered(&mut dev, &b, "new");
    dev.kill("home-b");
    eventually("they are fetched", || new.run(&["fetch-records"]).code == 0);
    assert_eq!(new.records(group), ["hidden", "hidden by a ban"]);

    a.ok(&["unban", group, them]);
    a.ok(&["unhide", post, "--group", group]);
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    eventually("the host has them again", || {
        let held = |text| !dev.files_holding("restored", text).is_empty();
        ["hidden by a ban", "plans 0"].into_iter().all(held)
    });
}

#[test]
fn a_fetch_that_breaks_off_in_a_file_says_so_and_no_paired_device_keeps_the_stump() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let old = dev.add_home("old");
    let (group, plans) = (&old.found_with(&[]), &file(&folder, "plans", 1 << 20));
    let post = old.ok(&["post", group, "general", "", "--attach", plans]);
    old.ok(&["flush"]);
    let phrase = old.ok(&["key", "phrase"]).text("phrase");
    let new = recovered(&mut dev, &old, "new").typing(&phrase);
    dev.kill("old");
    let (address, [_, down]) = dev.thin_link();
    dev.reroute("new", address);
    eventually("it is connected", || {
        new.ok(&["status"])["connected"] == true
    });
    down.bytes_s.store(40_000, Relaxed);
    std::thread::scope(|scope| {
        let fetch = scope.spawn(|| new.run(&["account", "recover"]));
        eventually("a part has come", || down.bytes.load(Relaxed) > 100_000);
        NODES.iter().for_each(|node| dev.kill(node));
        assert_eq!(fetch.join().unwrap().code, PENDING);
    });
    let phone = dev.add_paired(&new, "phone");
    down.bytes_s.store(0, Relaxed);
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("it is fetched", || new.run(&["fetch-records"]).code == 0);
    eventually("they have synced", || phone.run(&["flush"]).code == 0);
    dev.kill("new");
    dev.go_offline("phone");
    save(&phone, group, &post.text("uri"), "1", plans).unwrap();
}

#[test]
fn a_post_that_has_returned_behind_its_authors_removal_is_recovered() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    dev.back_up_host();
    until_proved(&dev, &b, &b.ok(&["post", group, "general", "back late"]));
    until_proved(&dev, &a, &a.ok(&["remove", group, &b.did()]));
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    eventually("the removal is back", || a.run(&["flush"]).code == 0);
    dev.restart("home-b");
    eventually("so is the post", || b.run(&["flush"]).code == 0);
    let new = recovered(&mut dev, &b, "new");
    eventually("it is fetched", || new.run(&["fetch-records"]).code == 0);
    assert_eq!(new.records(group), ["back late"]);
}

#[test]
fn a_purged_post_keeps_no_recovery_pending() {
    let mut dev = Dev::start();
    let old = dev.add_home("old");
    let group = &old.found_with(&[]);
    dev.order("node-1", &["purge", group, &old.post(group, "contraband")]);
    let new = recovered(&mut dev, &old, "new");
    eventually("it is done", || new.run(&["fetch-records"]).code == 0);
    assert!(new.records(group).is_empty());
}
