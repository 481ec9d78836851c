//! A member who has lost every device gets back all that the host still has.

use crate::attachments::{file, save, until_cached};
use crate::harness::{Dev, Fields, eventually};
use crate::keeping::recovered;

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
        ran.err.contains("fetched 2 of") && ran.err.contains("of 1 more"),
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
            member.ok(&["records"]).column("records", "text") == ["in private"]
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
