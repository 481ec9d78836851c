//! Invites that were made under version 1 of the rules.
//!
//! `tests/invites-0.1.0` is a backup that release 0.1.0 took of one private group. Its owner and two
//! holders of a role each made an invite for 99 years, and then one of the two was banned. Its keys
//! guard nothing else.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::copy;
use crate::harness::{Dev, Fields};

#[test]
fn an_invite_of_the_first_release_shows_its_maker_and_ends_with_their_right() {
    let mut dev = Dev::empty();
    copy(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/invites-0.1.0"),
        dev.dir(),
    );
    let notes: Value = serde_json::from_slice(&fs::read(dev.file("notes.json")).unwrap()).unwrap();
    dev.start_from_backup("cluster.backup", "host.key");
    let (owner, group) = (dev.add_reader(&notes.text("phrase")), &notes.text("group"));
    dev.waive_seal(group);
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
