//! A member's records are theirs to keep, move and take back.

use std::fs;

use hearth_home::api::Export;

use crate::harness::{Dev, Fields, eventually};
use crate::keys::add_device;

#[test]
fn a_member_moves_to_another_personal_server_with_everything() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &b
        .ok(&["post", group, "general", "first", "--no-cache"])
        .text("uri");
    b.ok(&["revise", uri, "only its owner has this"]);
    b.ok(&["retract", &b.post(group, "taken back")]);
    a.ok(&["timeout", group, &b.did(), "1h"]);
    b.rejected(&["post", group, "general", "never shown"]);
    a.ok(&["timeout", group, &b.did(), "0"]);
    dev.go_offline("home-b");
    let queued =
        ["queued one", "queued two"].map(|text| b.queue(&["post", group, "general", text]));

    let file = dev.dir().join("export.jsonl");
    let path = file.to_str().unwrap();
    b.ok(&["export-records", path]);
    assert!(b.fails(&["export-records", path]).contains("new file"));
    let export = fs::read_to_string(&file).unwrap();
    assert!(export.contains("never shown") && !export.contains("taken back"));
    let new = dev.add_home("new");
    add_device(&b, &new);
    let (records, edits) = (b.ok(&["records"]), b.ok(&["outbox"]).column("edits", "id"));
    dev.kill("home-b");

    assert_eq!(new.ok(&["import-records", path])["pending"], 2);
    assert_eq!(new.verdict(&queued[1])["status"], "saved");
    assert_eq!(new.ok(&["import-records", path])["edits"], 0);
    assert_eq!(
        new.ok(&["records"]).column("records", "text"),
        records.column("records", "text")
    );
    assert_eq!(new.ok(&["outbox"]).column("edits", "id"), edits);
    let all = [
        "only its owner has this",
        "(retracted)",
        "queued one",
        "queued two",
    ];
    eventually("the new server supplies the bodies", || {
        a.texts(group) == all
    });
    new.ok(&["revise", uri, "moved"]);

    dev.restart("home-b");
    assert_eq!(b.verdict(&queued[1])["seq"], new.edit(&queued[1])["seq"]);
    assert_eq!(a.texts(group).len(), all.len());
}

#[test]
fn an_import_revives_nothing_and_takes_nothing_forged() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let uri = &a.post("Fireside", "soon regretted");
    let file = dev.dir().join("export.jsonl");
    let path = file.to_str().unwrap();
    a.ok(&["export-records", path]);
    a.ok(&["retract", uri]);
    a.ok(&["import-records", path]);
    assert!(!a.run(&["records"]).out.contains("soon regretted"));
    eventually("it is erased", || {
        dev.files_holding("home-a", "soon regretted").is_empty()
    });

    assert!(
        b.fails(&["import-records", path])
            .contains("is an export of")
    );
    let export = fs::read_to_string(&file).unwrap();
    fs::write(&file, export.replace(&a.did(), &b.did())).unwrap();
    assert!(
        b.fails(&["import-records", path])
            .contains("does not match")
    );
    fs::write(&file, "hello\n").unwrap();
    assert!(b.fails(&["import-records", path]).contains("line 1"));
}

#[test]
fn a_long_export_is_imported_however_it_was_saved_and_a_cut_one_is_named() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let (group, file) = (&a.found_with(&[]), dev.dir().join("file"));
    let path = file.to_str().unwrap();
    for text in ["one", "two", "three"] {
        fs::write(&file, text.repeat(400_000)).unwrap();
        a.ok(&["post", group, "general", text, "--attach", path]);
    }
    assert!(a.api().call(&Export::default()).unwrap().next.is_some());
    fs::remove_file(&file).unwrap();
    a.ok(&["export-records", path]);
    let export = fs::read_to_string(&file).unwrap();
    let new = dev.add_home("new");
    add_device(&a, &new);
    let import = |bytes: &[u8]| {
        fs::write(&file, bytes).unwrap();
        new.run(&["import-records", path])
    };

    let cut = import(Vec::from_iter(export.lines().take(6)).join("\n").as_bytes());
    assert!(cut.code == 1 && cut.err.contains("cut short"), "{cut:?}");
    assert!(import(b"\xff\xfe{\0").err.contains("UTF-8"));
    assert!(import(br#"{"v": 2, "of": "me"}"#).err.contains("version 2"));
    let edited = format!("\u{feff}{}", export.replace('\n', "\r\n\r\n"));
    assert_eq!(import(edited.as_bytes()).code, 0);
    assert_eq!(new.fates(), a.fates());
    assert_eq!(new.records(group), ["one", "three", "two"]);
}

#[test]
fn a_verdict_from_another_of_a_members_servers_does_not_stop_an_edit_from_being_sent() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    let uri = &a.post(group, "regretted");
    dev.go_offline("home-a");
    let retraction = a.queue(&["retract", uri]);
    let file = dev.dir().join("export.jsonl");
    a.ok(&["export-records", file.to_str().unwrap()]);
    let export = fs::read_to_string(&file).unwrap();
    fs::write(
        &file,
        export.replace(r#""verdict":null"#, r#""verdict":{"saved":99}"#),
    )
    .unwrap();
    a.ok(&["import-records", file.to_str().unwrap()]);
    assert_eq!(a.edit(&retraction)["seq"], 99);

    dev.go_online("home-a");
    eventually("the host's word replaces it", || {
        a.edit(&retraction)["seq"] == 4
    });
    assert_eq!(b.texts(group), ["(retracted)"]);
}

#[test]
fn everything_is_retracted_in_one_group_and_then_everywhere() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let open = &a.found_with(&[&b]);
    let closed = &a
        .ok(&["group", "create", "Back room", "--open"])
        .text("group");
    b.ok(&["join", closed]);
    b.queue_posts(open, 300);
    b.ok(&["flush"]);
    a.post(open, "not theirs");
    b.post(closed, "post in private");
    a.ok(&["ban", closed, &b.did()]);
    b.rejected(&["post", closed, "general", "post after the ban"]);

    let ran = b.run(&["retract-all", open, "--wait", "90"]);
    assert_eq!(
        (ran.code, ran.out.trim()),
        (0, "300 saved, 0 pending, 0 rejected")
    );
    assert!(ran.err.contains("300 of 300"), "{ran:?}");
    let mut texts = a.texts(open);
    texts.dedup();
    assert_eq!(texts, ["(retracted)", "not theirs"]);
    assert_eq!(b.ok(&["records"]).column("records", "text").len(), 3);

    // A second run finds what another device has posted since the first.
    let laptop = dev.add_home("laptop");
    add_device(&b, &laptop);
    laptop.post(open, "from elsewhere");
    assert_eq!(
        b.ok(&["retract-all", open]).column("edits", "status"),
        ["saved"]
    );
    assert_eq!(a.texts(open).last().unwrap(), "(retracted)");

    assert_eq!(b.run(&["retract-all"]).code, 2);
    assert_eq!(
        b.ok(&["retract-all", "--everywhere"])
            .column("edits", "status"),
        ["saved"; 2]
    );
    assert_eq!(a.texts(closed), ["(retracted)"]);
    assert!(b.ok(&["records"]).column("records", "text").is_empty());
    for text in ["post 299", "post in private", "post after the ban"] {
        eventually("it is on no disk", || {
            dev.files_holding("", text).is_empty()
        });
    }
}

#[test]
fn a_new_device_retracts_posts_in_private_groups_that_its_member_can_no_longer_read() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let [banned, left, never] = &[&[&b][..], &[&b], &[]].map(|it| a.found_private_with(it));
    for group in [banned, left] {
        let first = b.post(group, "one");
        b.post(group, "two");
        b.ok(&["retract", &first]);
        a.post(group, "not theirs");
    }
    a.ok(&["ban", banned, &b.did()]);
    b.ok(&["leave", left]);
    let phrase = b.ok(&["key", "phrase"]).text("phrase");
    dev.kill("home-b");

    let new = dev.add_home("new").typing(&phrase);
    new.ok(&["account", "recover", "--no-fetch"]);
    for group in [banned, left] {
        let retracted = new.ok(&["retract-all", group]);
        assert_eq!(retracted.column("edits", "status"), ["saved"]);
        assert_eq!(a.texts(group), ["(retracted)", "(retracted)", "not theirs"]);
        let again = new.run(&["retract-all", group]);
        assert_eq!((again.code, &*again.err), (0, ""));
    }

    // Only the host knows that they have a post in the sample group too.
    let rest = new.ok(&["retract-all", "--everywhere"]);
    assert_eq!(rest.column("edits", "status"), ["saved"]);

    let refused = new.run(&["retract-all", never]);
    assert!(refused.code == 1 && refused.err.contains("never joined"));
    assert!(!refused.err.contains("again"), "{refused:?}");
    dev.go_offline("new");
    let unsearched = new.expect(1, &["retract-all", left]);
    assert_eq!(unsearched["unsearched"][0], **left);
}
