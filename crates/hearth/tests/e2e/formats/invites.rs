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
fn a_restore_ends_the_invites_of_the_first_release() {
    let mut dev = Dev::empty();
    copy(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/invites-0.1.0"),
        dev.dir(),
    );
    let notes: Value = serde_json::from_slice(&fs::read(dev.file("notes.json")).unwrap()).unwrap();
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
