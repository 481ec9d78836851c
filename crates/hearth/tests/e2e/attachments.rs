//! Files on posts: who can get them, and that they leave every disk with their post.

use std::fs;

use hearth_core::limits;

use crate::harness::{Cli, Dev, Fields, NODES, eventually};

/// Stands in every part of a file.
const MARK: &str = "a picture to regret";

/// Writes a file outside the servers' folders, in which no two parts are alike.
pub(crate) fn file(folder: &tempfile::TempDir, name: &str, size: usize) -> String {
    let lines = (0..).flat_map(|line| format!("{MARK} {name} {line}\n").into_bytes());
    let path = folder.path().join(name);
    fs::write(&path, lines.take(size).collect::<Vec<_>>()).unwrap();
    path.to_str().unwrap().into()
}

/// Saves an attachment and checks it against `original`, or gives the reason why it cannot be had.
pub(crate) fn save(
    member: &Cli,
    group: &str,
    uri: &str,
    number: &str,
    original: &str,
) -> Result<(), String> {
    let copy = format!("{original}.copy");
    let ran = member.run(&["save", uri, &copy, "--group", group, "--number", number]);
    if ran.code != 0 {
        return Err(ran.err);
    }
    assert!(fs::read(&copy).unwrap() == fs::read(original).unwrap());
    fs::remove_file(copy).unwrap();
    Ok(())
}

pub(crate) fn until_cached(dev: &Dev, text: &str) {
    for node in NODES {
        eventually("every node has it", || {
            !dev.files_holding(node, text).is_empty()
        });
    }
}

#[test]
fn attachments_outlast_their_owners_absence_and_a_revision_but_not_a_retraction() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    let (large, small) = (
        &file(&folder, "large.png", limits::ATTACHED_BYTES - 100),
        &file(&folder, "small.txt", 100),
    );
    let post = [
        "post", group, "general", "look", "--attach", large, "--attach", small,
    ];
    let uri = &a.ok(&post).text("uri");
    let too_much = a.fails(&[&post[..], &["--attach", small]].concat());
    assert!(too_much.contains("5242880 bytes"), "{too_much}");
    let laptop = dev.add_paired(&a, "laptop");
    until_cached(&dev, "small.txt 0");

    dev.kill("home-a");
    dev.kill("laptop");
    dev.kill("node-1");
    let listed = b.fresh(&["read", group])["posts"][0].take();
    assert_eq!(
        listed.column("attachments", "type"),
        ["image/png", "text/plain"]
    );
    assert_eq!(
        listed.column("attachments", "name"),
        ["large.png", "small.txt"]
    );
    assert_eq!(save(&b, group, uri, "1", large), Ok(()));
    assert!(
        save(&b, group, uri, "3", small)
            .unwrap_err()
            .contains("no such attachment")
    );
    let stranger = b.housemate("stranger");
    assert!(
        save(&stranger, group, uri, "1", large)
            .unwrap_err()
            .contains("private")
    );

    // The other device has the files too, and supplies them once a revision has emptied the caches.
    dev.restart("node-1");
    dev.restart("laptop");
    laptop.ok(&["revise", uri, "look again"]);
    assert_eq!(b.texts(group), ["look again"]);
    eventually("it can be had", || save(&b, group, uri, "2", small).is_ok());
    laptop.ok(&["hide", uri]);
    assert!(
        save(&b, group, uri, "2", small)
            .unwrap_err()
            .contains("hidden")
    );
    laptop.ok(&["unhide", uri]);
    eventually("it can be had", || save(&b, group, uri, "1", large).is_ok());

    laptop.ok(&["retract", uri]);
    assert!(
        save(&b, group, uri, "1", large)
            .unwrap_err()
            .contains("retracted")
    );
    dev.restart("home-a");
    dev.until_erased("", MARK);
}

#[test]
fn an_attachment_written_offline_survives_a_rejection_and_an_export_and_may_forbid_caching() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (kept, shy) = (
        &file(&folder, "kept", limits::ATTACHED_BYTES),
        &file(&folder, "shy", 70_000),
    );
    a.ok(&["channel", "create", group, "brief"]);
    b.fresh(&["read", group, "brief"]);
    dev.go_offline("home-b");
    let late = b.queue(&["post", group, "brief", "", "--attach", kept]);
    a.ok(&["channel", "close", group, "brief"]);
    dev.go_online("home-b");
    assert_eq!(b.verdict(&late)["reason"], "channel_closed");
    let uri = &b
        .ok(&["resend", &late.text("id"), "--channel", "general"])
        .text("uri");
    assert_eq!(save(&a, group, uri, "1", kept), Ok(()));

    let uncached = b.ok(&["post", group, "general", "", "--attach", shy, "--no-cache"]);
    assert_eq!(save(&a, group, &uncached.text("uri"), "1", shy), Ok(()));
    // Whatever a node was going to write of that, it has by the time that it writes a later one.
    b.ok(&[
        "post",
        group,
        "general",
        "",
        "--attach",
        &file(&folder, "later", 100),
    ]);
    until_cached(&dev, "later 0");
    for folder in NODES.iter().chain(&["home-a"]) {
        assert!(dev.files_holding(folder, "shy 0").is_empty());
    }

    let export = folder.path().join("export").to_str().unwrap().to_owned();
    b.ok(&["export-records", &export]);
    let (new, phrase) = (dev.add_home("new"), b.ok(&["key", "phrase"]));
    dev.kill("home-b");
    new.typing(&phrase.text("phrase"))
        .ok(&["account", "recover", "--no-fetch"]);
    new.ok(&["import-records", &export]);
    dev.go_offline("new");
    assert!(!dev.files_holding("new", "kept 0").is_empty());
    dev.go_online("new");
    eventually("it can be had", || {
        save(&new, group, &uncached.text("uri"), "1", shy).is_ok()
    });
}

#[test]
fn a_photo_loses_its_position_whatever_its_name_unless_its_owner_keeps_it() {
    let (dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let photos = concat!(env!("CARGO_MANIFEST_DIR"), "/../hearth-media/tests/photos");
    let named = folder.path().join(format!("{}.txt", "Смета".repeat(24)));
    fs::copy(format!("{photos}/porch.jpg"), &named).unwrap();
    let motion = folder.path().join("motion.jpg");
    let video = vec![0; 2 * limits::ATTACHED_BYTES];
    fs::write(&motion, [fs::read(&named).unwrap(), video].concat()).unwrap();
    let (photo, raw) = (named.to_str().unwrap(), &*format!("{photos}/porch.tiff"));
    let post = ["post", group, "general", "", "--attach"];

    let uri = &a.ok(&[&post[..], &[photo]].concat()).text("uri");
    let copy = folder.path().join("copy");
    let saved = b.ok(&["save", uri, copy.to_str().unwrap(), "--group", group]);
    assert!(saved.text("name").ends_with("….txt"), "{saved}");
    assert!(fs::read(copy).unwrap().ends_with(b"\xff\xd9"));
    a.ok(&[&post[..], &[motion.to_str().unwrap()]].concat());
    let refusal = a.fails(&[&post[..], &[raw]].concat());
    assert!(refusal.contains("porch.tiff"), "{refusal}");
    assert!(dev.files_holding("", "Tidewell").is_empty());

    let kept = a.ok(&[&post[..], &[photo, "--keep-metadata"]].concat());
    assert_eq!(save(&b, group, &kept.text("uri"), "1", photo), Ok(()));
    assert!(!dev.files_holding("home-a", "Tidewell").is_empty());
}
