//! A retracted text leaves every disk.

use crate::attachments::until_cached;
use crate::harness::{Dev, Fields, NODES, eventually};
use crate::keys::add_device;

const VERSIONS: [&str; 2] = [
    "the first wording of a regret",
    "the second wording of a regret",
];

#[test]
fn no_version_of_a_retracted_post_is_left_in_any_file() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, VERSIONS[0]);
    assert_eq!(b.texts(group), [VERSIONS[0]]);
    a.ok(&["revise", uri, VERSIONS[1]]);
    a.post(group, "this one stays");
    assert_eq!(b.texts(group), [VERSIONS[1], "this one stays"]);
    for folder in NODES.iter().chain(&["home-a", "home-b"]) {
        eventually("it is on every disk", || {
            !dev.files_holding(folder, VERSIONS[1]).is_empty()
        });
    }

    a.ok(&["retract", uri]);
    eventually("it is on no disk", || {
        dev.files_holding("", "wording of a regret").is_empty()
    });
    assert_eq!(b.texts(group), ["(retracted)", "this one stays"]);
}

#[test]
fn servers_that_missed_a_retraction_erase_when_they_return() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, VERSIONS[0]);
    assert_eq!(b.texts(group), [VERSIONS[0]]);
    for name in ["node-3", "home-b"] {
        eventually("it is on the disk", || {
            !dev.files_holding(name, VERSIONS[0]).is_empty()
        });
        dev.kill(name);
    }

    a.ok(&["retract", uri]);
    dev.restart("node-3");
    dev.restart("home-b");
    eventually("it is on no disk", || {
        dev.files_holding("", VERSIONS[0]).is_empty()
    });
}

#[test]
fn a_post_retracted_offline_is_erased_at_once_and_never_sent() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    a.texts("Fireside");
    dev.go_offline("home-a");
    let post = a.queue(&["post", "Fireside", "general", VERSIONS[0]]);
    assert!(!dev.files_holding("home-a", VERSIONS[0]).is_empty());
    a.queue(&["retract", post["uri"].as_str().unwrap()]);
    assert!(dev.files_holding("", VERSIONS[0]).is_empty());

    dev.go_online("home-a");
    a.verdict(&post);
    assert!(dev.files_holding("", VERSIONS[0]).is_empty());
}

#[test]
fn an_export_from_before_a_retraction_brings_nothing_back_even_after_a_ban() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let groups = [a.found_with(&[&b]), a.found_private_with(&[&b])];
    let uris = groups.each_ref().map(|group| b.post(group, VERSIONS[0]));
    b.post(&groups[0], "this one stays");
    let export = dev.dir().join("old.jsonl").to_str().unwrap().to_owned();
    b.ok(&["export-records", &export]);
    uris.iter().for_each(|uri| drop(b.ok(&["retract", uri])));
    a.ok(&["ban", &groups[1], &b.did()]);

    let new = dev.add_home("new");
    add_device(&b, &new);
    new.ok(&["import-records", &export]);
    dev.until_erased("new", VERSIONS[0]);
    assert_eq!(new.records(&groups[0]), ["this one stays"]);
}

#[test]
fn a_server_whose_view_begins_past_its_members_retraction_erases_the_records() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let uri = &a.post(group, VERSIONS[0]);
    let laptop = dev.add_home("laptop");
    add_device(&a, &laptop);
    a.texts(group);
    dev.kill("home-a");
    laptop.ok(&["retract", uri, "--group", group]);

    // With no view to go on from, it starts at the head, as one that is far behind does.
    let db = rusqlite::Connection::open(a.home.join("home.db")).unwrap();
    let lose =
        "UPDATE slots SET bytes = zeroblob(length(bytes)) WHERE slot IN (SELECT slot FROM views)";
    db.execute_batch(&format!("PRAGMA secure_delete = ON; {lose}"))
        .unwrap();
    assert!(!dev.files_holding("home-a", VERSIONS[0]).is_empty());
    dev.restart("home-a");
    dev.until_erased("home-a", VERSIONS[0]);
}

#[test]
fn a_retraction_from_a_paired_device_leaves_the_view_too_with_no_host_in_reach() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let uri = &a.post(group, VERSIONS[0]);
    let laptop = dev.add_paired(&a, "laptop");
    for member in [&a, &laptop] {
        assert_eq!(member.texts(group), [VERSIONS[0]]);
    }
    NODES.iter().for_each(|node| dev.kill(node));

    laptop.queue(&["retract", uri]);
    for name in ["laptop", "home-a"] {
        dev.until_erased(name, VERSIONS[0]);
    }
}

#[test]
fn a_server_that_dies_just_after_a_retraction_shows_no_text_when_it_returns_offline() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let uri = &a.post(group, VERSIONS[0]);
    assert_eq!(a.texts(group), [VERSIONS[0]]);
    let path = dev.dir().join("copy.db");
    let sql =
        "SELECT count(*) FROM slots JOIN views USING (slot) WHERE instr(bytes, CAST(? AS BLOB))";
    eventually("the view on disk holds it", || {
        std::fs::copy(a.home.join("home.db"), &path).unwrap();
        let db = rusqlite::Connection::open(&path).unwrap();
        db.query_row(sql, [VERSIONS[0]], |row| row.get(0)) == Ok(1)
    });
    dev.go_offline("home-a");
    a.queue(&["retract", uri]);
    dev.go_offline("home-a");
    assert!(!a.run(&["read", group]).out.contains(VERSIONS[0]));
    dev.until_erased("home-a", VERSIONS[0]);
}

#[test]
fn what_a_banned_member_retracted_on_another_device_is_not_listed_or_exported() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    let uris = VERSIONS.map(|text| b.post(group, text));
    let laptop = dev.add_home("laptop");
    add_device(&b, &laptop);
    a.ok(&["ban", group, &b.did()]);
    assert!(b.fails(&["read", group]).contains("private"));
    assert_eq!(b.records(group), VERSIONS);

    laptop.ok(&["retract", &uris[0], "--group", group]);
    eventually("it is not listed", || b.records(group) == VERSIONS[1..]);
    laptop.ok(&["retract", &uris[1], "--group", group]);
    let export = dev.dir().join("export.jsonl");
    eventually("it is not exported", || {
        std::fs::remove_file(&export).ok();
        b.ok(&["export-records", export.to_str().unwrap()]);
        dev.files_holding("export.jsonl", VERSIONS[1]).is_empty()
    });
}

#[test]
fn a_hung_disk_of_attachments_stops_no_erasure_of_texts() {
    erases_beside_a_hung_disk("bodies/parts", "text");
}

#[test]
fn a_hung_disk_of_texts_stops_no_erasure_of_attachments() {
    erases_beside_a_hung_disk("bodies", "file");
}

/// While `folder` hangs on one node, that erases each withdrawn body of the other `kind`.
fn erases_beside_a_hung_disk(folder: &str, kind: &str) {
    let mut dev = Dev::start();
    dev.kill("node-3");
    dev.preload("node-3", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.restart("node-3");
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let ways = ["purge", "purge", "retract", "retract"];
    let post = |number| {
        let file = dev.dir().join("notes.txt");
        std::fs::write(&file, format!("the file of regret {number}")).unwrap();
        let (text, file) = (
            format!("the text of regret {number}"),
            file.to_str().unwrap(),
        );
        (a.ok(&["post", group, "general", &text, "--attach", file])).text("uri")
    };
    let posts = Vec::from_iter((0..ways.len()).map(post));
    for number in 0..ways.len() {
        until_cached(&dev, &format!("the text of regret {number}"));
        until_cached(&dev, &format!("the file of regret {number}"));
    }
    let mark = dev
        .process("node-3")
        .dir
        .join(format!("data/{folder}/hung"));
    a.ok(&["hide", &posts[3]]);
    std::fs::write(&mark, "").unwrap();
    for (number, (way, post)) in ways.into_iter().zip(&posts).enumerate() {
        match way {
            "purge" => dev.order("node-1", &[way, group, post]),
            _ => drop(a.ok(&[way, post])),
        }
        dev.until_erased("node-3", &format!("the {kind} of regret {number}"));
    }
    // The other two disks are enough for an upload.
    let late = post(ways.len());
    a.ok(&["flush"]);
    a.ok(&["retract", &late]);
    assert!(!dev.files_holding("node-3", "of regret").is_empty());
    std::fs::remove_file(mark).unwrap();
    dev.until_erased("node-3", "of regret");
}

#[test]
fn a_hung_disk_of_texts_holds_up_no_checkpoint_and_so_no_later_erasure() {
    erases_after_checkpoints("bodies", "file");
}

#[test]
fn nor_does_a_hung_disk_of_attachments() {
    erases_after_checkpoints("bodies/parts", "text");
}

/// The same when the disk has hung for some checkpoints, of the group's shard and of the catalog.
fn erases_after_checkpoints(folder: &str, kind: &str) {
    let mut dev = Dev::start();
    dev.kill("node-3");
    dev.preload("node-3", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.restart("node-3");
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let file = dev.dir().join("notes.txt");
    let posts = Vec::from_iter((0..8).map(|number| {
        let [text, notes] = ["text", "file"].map(|it| format!("the {it} of regret {number}"));
        std::fs::write(&file, &notes).unwrap();
        let file = file.to_str().unwrap();
        let uri = (a.ok(&["post", group, "general", &text, "--attach", file])).text("uri");
        [text, notes].iter().for_each(|it| until_cached(&dev, it));
        uri
    }));
    let mark = (dev.process("node-3").dir).join(format!("data/{folder}/hung"));
    std::fs::write(&mark, "").unwrap();
    for (number, post) in posts.iter().enumerate() {
        match number % 2 {
            0 => drop(a.ok(&["retract", post])),
            _ => dev.order("node-1", &["purge", group, post]),
        }
        dev.until_erased("node-3", &format!("the {kind} of regret {number}"));
        // An audit waits for a checkpoint that covers all that is saved.
        a.fresh(&["audit", group]);
    }
    eventually("the operator is told", || {
        let said = dev.operate("node-1", &["status"]);
        (said.out + &said.err).contains("cannot overwrite")
    });
    a.post(group, "the other two disks are enough");
    std::fs::remove_file(mark).unwrap();
    dev.until_erased("node-3", "of regret");
}
