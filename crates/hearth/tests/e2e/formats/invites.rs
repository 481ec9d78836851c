//! Invites that were made under version 1 of the rules.
//!
//! `tests/invites-0.1.0` is a backup that release 0.1.0 took of one private group. Its owner and two
//! holders of a role each made an invite for 99 years, and then one of the two was banned. Its `running`
//! is the folder of a node of that release, with another such group. Their keys guard nothing else.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::{NODE, copy};
use crate::harness::{Dev, Fields};

/// A copy of one of those folders, and its notes.
fn stored(folder: &str) -> (Dev, Value) {
    let (dev, tests) = (
        Dev::empty(),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests"),
    );
    copy(&tests.join(folder), dev.dir());
    let notes = serde_json::from_slice(&fs::read(dev.file("notes.json")).unwrap()).unwrap();
    (dev, notes)
}

#[test]
fn an_invite_of_the_first_release_shows_its_maker_and_ends_with_their_right() {
    let (mut dev, notes) = stored("invites-0.1.0/running");
    dev.add_lone_node(NODE);
    dev.start_node();
    let (owner, group) = (dev.add_reader(&notes.text("phrase")), &notes.text("group"));
    let (did, code) = (
        |name| notes["dids"].text(name),
        |name| notes["codes"].text(name),
    );
    let makers = || {
        owner
            .fresh(&["invite", "list", group])
            .column("invites", "maker")
    };

    assert_eq!(makers(), [did("owner"), did("greeter")]);
    let (first, second) = (owner.housemate("first"), owner.housemate("second"));
    assert_eq!(first.rejected(&["join", &code("banned")]), "invite_invalid");
    first.ok(&["join", &code("greeter")]);

    owner.ok(&["role", "take", group, "greeter", &did("greeter")]);
    owner.ok(&["role", "give", group, "greeter", &did("greeter")]);
    assert_eq!(makers(), [did("owner")]);
    assert_eq!(
        second.rejected(&["join", &code("greeter")]),
        "invite_invalid"
    );
    second.ok(&["join", &code("owner")]);
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_restore_ends_the_invites_of_the_first_release() {
    let (mut dev, notes) = stored("invites-0.1.0");
    dev.start_from_backup("cluster.backup", "host.key");
    let (owner, group) = (dev.add_reader(&notes.text("phrase")), &notes.text("group"));
    dev.waive_seal(group);
    let listed = owner.fresh(&["invite", "list", group]);
    assert!(listed.column("invites", "maker").is_empty());
    let newcomer = owner.housemate("newcomer");
    for maker in ["owner", "greeter", "banned"] {
        let code = &notes["codes"].text(maker);
        assert_eq!(newcomer.rejected(&["join", code]), "invite_invalid");
    }
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}
