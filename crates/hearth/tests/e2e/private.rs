//! Private groups.

use crate::harness::{Dev, Fields, eventually};

#[test]
fn only_those_who_were_invited_read_a_private_group() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let c = b.housemate("c");
    let group = &a.ok(&["group", "create", "Back room"]).text("group");
    a.post(group, "between us");
    assert!(b.fails(&["read", group]).contains("invite code"));
    assert_eq!(b.rejected(&["join", group]), "invite_required");

    let code = &a.ok(&["invite", "create", group]).text("code");
    let spare = &a
        .ok(&["invite", "create", group, "--uses", "5", "--lasts", "1h"])
        .text("code");
    assert_eq!(
        a.fresh(&["invite", "list", group])
            .column("invites", "uses"),
        [1, 5]
    );
    b.ok(&["join", code]);
    assert_eq!(b.texts(group), ["between us"]);

    a.ok(&["invite", "revoke", group, spare]);
    for code in [code, spare] {
        assert_eq!(c.rejected(&["join", code]), "invite_invalid");
    }
    for args in [
        &["read"][..],
        &["members"],
        &["pins"],
        &["group", "show"],
        &["follow"],
    ] {
        assert!(
            c.fails(&[args, &[group]].concat()).contains("private"),
            "{args:?}"
        );
    }
    assert!(!c.run(&["group", "list"]).out.contains("Back room"));
}

#[test]
fn a_shared_view_lasts_until_the_last_member_here_is_gone() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let c = b.housemate("c");
    let group = &a
        .ok(&["group", "create", "Back room", "--open"])
        .text("group");
    let (theirs, own) = ("what the owner said", "what the guest said");
    b.ok(&["join", group]);
    a.post(group, theirs);
    let uri = b.post(group, own);
    c.ok(&["join", group]);
    assert_eq!(c.texts(group), [theirs, own]);
    assert!(!dev.files_holding("home-b", theirs).is_empty());

    a.ok(&["ban", group, &b.did()]);
    a.post(group, "after the ban");
    assert_eq!(c.texts(group), [theirs, own, "after the ban"]);
    assert!(b.fails(&["read", group]).contains("private"));

    a.ok(&["remove", group, &c.did()]);
    eventually("other members' bodies are erased", || {
        dev.files_holding("home-b", theirs).is_empty()
    });
    assert!(c.fails(&["read", group]).contains("private"));
    assert_eq!(
        c.rejected(&["post", group, "general", "hello?"]),
        "not_member"
    );
    assert_eq!(
        b.ok(&["records", "--group", group])
            .column("records", "text"),
        [own]
    );
    b.ok(&["retract", &uri]);

    c.ok(&["join", group]);
    assert_eq!(c.texts(group), [theirs, "(retracted)", "after the ban"]);
}

#[test]
fn a_reader_loses_a_group_that_turns_private_while_they_are_away() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, text) = (&a.found_with(&[]), "once for all to see");
    a.post(group, text);
    assert_eq!(b.texts(group), [text]);
    dev.kill("home-b");
    a.ok(&["group", "set", group, "--public", "false"]);

    dev.restart("home-b");
    eventually("the view is erased", || {
        dev.files_holding("home-b", text).is_empty()
    });
    assert!(b.fails(&["read", group]).contains("private"));
}
