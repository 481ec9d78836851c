//! Every command, on a healthy cluster.

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, REJECTED};

/// The commands that scripts rely on, with the JSON and the numbers that they are promised.
pub(crate) fn main_job(a: &Cli, b: &Cli) {
    let group = &a
        .ok(&["group", "create", "Saltmarsh Makers", "--public"])
        .text("group");
    assert_eq!(b.ok(&["join", group])["seq"], 3);
    let posted = a.ok(&["post", group, "general", "hello"]);
    assert_eq!(
        (&posted["status"], &posted["seq"]),
        (&json!("saved"), &json!(4))
    );
    let uri = &posted.text("uri");
    assert_eq!(b.texts(group), ["hello"]);
    assert_eq!(a.ok(&["revise", uri, "hello again"])["seq"], 5);
    assert_eq!(b.texts(group), ["hello again"]);
    assert_eq!(a.ok(&["retract", uri])["seq"], 6);

    let read = b.fresh(&["read", group, "general", "--limit", "1000"]);
    assert_eq!(read["seq"], 6);
    let shown = ["uri", "seq", "status", "text"].map(|key| read.column("posts", key).remove(0));
    assert_eq!(
        shown,
        [json!(uri), json!(4), json!("retracted"), Value::Null]
    );

    assert_eq!(a.ok(&["ban", group, &b.did()])["seq"], 7);
    let late = b.expect(REJECTED, &["post", group, "general", "too late"]);
    let late = ["status", "seq", "reason", "cause"].map(|key| b.edit(&late)[key].clone());
    assert_eq!(
        late,
        [json!("rejected"), Value::Null, json!("banned"), json!(7)]
    );
    let saved = ["uri", "status", "seq", "reason"].map(|key| a.edit(&posted)[key].clone());
    assert_eq!(saved, [json!(uri), json!("saved"), json!(4), Value::Null]);
}

#[test]
fn a_post_is_saved_read_revised_and_retracted() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    main_job(&a, &b);
}

#[test]
fn the_profile_and_channels_change_by_name() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["group", "set", "Saltmarsh Makers", "--name", "Makers"]);
    a.ok(&["group", "set", group, "--about", "We make things."]);
    let shown = b.fresh(&["group", "show", group]);
    assert_eq!(
        [shown.text("name"), shown.text("about")],
        ["Makers", "We make things."]
    );
    assert_eq!(
        b.ok(&["group", "list"]).column("groups", "name"),
        ["Fireside", "Makers"]
    );

    a.ok(&["channel", "create", group, "wood"]);
    b.ok(&["post", "Makers", "wood", "oak"]);
    assert_eq!(
        a.rejected(&["channel", "create", group, "wood"]),
        "name_taken"
    );
    assert_eq!(
        b.rejected(&["channel", "close", group, "wood"]),
        "not_permitted"
    );
    a.ok(&["channel", "rename", group, "wood", "timber"]);
    a.ok(&["channel", "close", group, "timber"]);
    let channels = b.fresh(&["channel", "list", group]);
    assert_eq!(channels.column("channels", "name"), ["general", "timber"]);
    assert_eq!(channels.column("channels", "closed"), [false, true]);
    assert_eq!(
        b.rejected(&["post", group, "timber", "ash"]),
        "channel_closed"
    );
    assert_eq!(
        a.fresh(&["read", group, "timber"]).column("posts", "text"),
        ["oak"]
    );
}

#[test]
fn a_role_lets_a_member_moderate_until_it_is_taken() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let c = a.housemate("c");
    let (group, b_did, c_did) = (&a.found_with(&[&b, &c]), &b.did(), &c.did());
    let spam = &c.post(group, "spam");
    assert_eq!(b.rejected(&["hide", spam]), "not_permitted");
    a.ok(&[
        "role",
        "create",
        group,
        "helper",
        "--rank",
        "5",
        "--permissions",
        "hide",
    ]);
    a.ok(&[
        "role",
        "change",
        group,
        "helper",
        "--name",
        "mod",
        "--permissions",
        "hide,remove,ban",
    ]);
    a.ok(&["role", "give", group, "mod", b_did]);
    let roles = b.fresh(&["role", "list", group]);
    assert_eq!(roles.column("roles", "rank"), [5]);
    assert_eq!(
        b.fresh(&["members", group]).column("members", "roles")[1],
        json!(["mod"])
    );

    b.ok(&["hide", spam]);
    assert_eq!(c.texts(group), ["(hidden)"]);
    b.ok(&["unhide", spam]);
    assert_eq!(b.texts(group), ["spam"]);
    b.ok(&["timeout", group, c_did, "1h"]);
    assert_eq!(c.rejected(&["post", group, "general", "more"]), "timed_out");
    b.ok(&["timeout", group, c_did, "0"]);
    b.ok(&["remove", group, c_did]);
    assert_eq!(
        c.rejected(&["post", group, "general", "more"]),
        "not_member"
    );
    b.ok(&["ban", group, c_did]);
    assert_eq!(c.rejected(&["join", group]), "banned");
    b.ok(&["unban", group, c_did]);
    c.ok(&["join", group]);

    a.ok(&["role", "take", group, "mod", b_did]);
    assert_eq!(b.rejected(&["hide", spam]), "not_permitted");
    a.ok(&["group", "hand-over", group, b_did]);
    a.ok(&["leave", group]);
    let members = b.fresh(&["members", group]);
    assert_eq!(
        members.column("members", "standing"),
        ["left", "active", "active"]
    );
    assert_eq!(members.column("members", "owner"), [false, true, false]);
    assert_eq!(
        b.fresh(&["members", group, "--from", "1", "--limit", "1"])["next"],
        2
    );
}

#[test]
fn posts_are_answered_reacted_to_and_pinned() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let [one, two] = &["one", "two"].map(|text| a.post(group, text));
    let three = &b
        .ok(&["post", group, "general", "three", "--reply-to", one])
        .text("uri");
    b.ok(&["react", one, "🔥"]);
    a.ok(&["react", one, "🔥"]);
    a.ok(&["unreact", one, "🔥"]);
    let posts = &a.fresh(&["read", group, "general"])["posts"];
    assert_eq!(posts[0]["reactions"], json!([{"emoji": "🔥", "count": 1}]));
    assert_eq!(
        (&posts[0]["replies"], &posts[2]["parent"]),
        (&json!(1), &json!(0))
    );
    assert_eq!(b.rejected(&["revise", one, "mine now"]), "not_owner");
    assert_eq!(b.rejected(&["retract", one]), "not_owner");

    let pinned = || b.fresh(&["pins", group, "--list", "best"])["lists"][0].column("posts", "text");
    a.ok(&["pin", one, "--list", "best"]);
    a.ok(&["pin", two, "--list", "best"]);
    a.ok(&["pin", three, "--list", "best", "--below", two]);
    assert_eq!(pinned(), ["two", "three", "one"]);
    a.ok(&["move-pin", one, "--list", "best"]);
    a.ok(&["unpin", two, "--list", "best"]);
    assert_eq!(pinned(), ["one", "three"]);
}

#[test]
fn a_newcomer_pages_back_through_a_long_channel() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    let all = a.queue_posts(group, 1200);
    a.ok(&["flush"]);

    let (mut seen, mut before) = (Vec::new(), json!(u32::MAX));
    while !before.is_null() {
        let page = b.fresh(&[
            "read",
            group,
            "--limit",
            "500",
            "--before",
            &before.to_string(),
        ]);
        seen.splice(..0, page.column("posts", "text"));
        before = page["before"].clone();
    }
    assert_eq!(seen, all);
    assert_eq!(b.texts(group), all);
}

#[test]
fn a_follower_sees_each_entry_once_and_in_order() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    b.texts(group);
    let mut follower = b.command(&["follow", group, "--json"]).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut updates = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    assert_eq!(updates.next().unwrap()["seq"], 3);

    let mut entries = updates.filter(|update| update["event"] != "view");
    let uri = a.post(group, "live");
    let posted = entries.next().unwrap();
    assert_eq!(
        [posted.text("uri"), posted.text("channel")],
        [&uri, "general"]
    );
    a.ok(&["retract", &uri]);
    let retracted = entries.next().unwrap();
    assert_eq!([&posted["seq"], &retracted["seq"]], [4, 5]);
    assert!(retracted["effect"]["retract"].is_object(), "{retracted}");
    follower.kill().unwrap();
    follower.wait().unwrap();
}

#[test]
fn what_members_write_is_never_a_terminal_escape() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let hostile = "\x1b]0;title\x07\u{9b}2J\r\u{202e}\n-- up to date at entry 99";
    a.ok(&["group", "set", group, "--about", hostile]);
    a.ok(&["pin", &a.typing(hostile).post(group, "-")]);
    assert_eq!(b.texts(group), [hostile]);
    for args in [
        &["read", group][..],
        &["pins", group],
        &["group", "show", group],
        &["records"],
    ] {
        for out in [a.run(args).out, a.run(&[args, &["--json"]].concat()).out] {
            assert!(out.contains("title"), "{out}");
            assert!(
                !out.contains(['\x1b', '\x07', '\r', '\u{9b}', '\u{202e}']),
                "{out:?}"
            );
            assert!(!out.contains("\n-- up to date at entry 99"), "{out}");
        }
    }
}

#[test]
fn mistakes_are_refused_with_their_cause_and_fix() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let nowhere = &"a".repeat(32);
    let lost = &format!("at://{}/example.hearth.post/{}", a.did(), "a".repeat(45));
    let long = &"x".repeat(70_000);
    for (args, expected) in [
        (&["post", group, "nope", "hi"][..], "channel list"),
        (&["post", "Nope", "general", "hi"], "group list"),
        (&["post", group, "general", long], "limit of 65536 bytes"),
        (&["read", nowhere, "general"], "check the id"),
        (&["retract", lost], "--group"),
        (
            &["channel", "create", group, " padded"],
            "start or end with a space",
        ),
        (&["role", "give", group, "nope", &a.did()], "role list"),
        (&["whoami", "--as", "nobody"], "account list"),
        (&["account", "add", "me"], "choose another"),
    ] {
        let message = a.fails(args);
        assert!(message.contains(expected), "{message}");
    }
    let misused = a.run(&["retract", "not-a-uri"]);
    assert!(
        misused.code == 2 && misused.err.contains("at://DID"),
        "{misused:?}"
    );
    assert!(
        Cli::new(&dev.dir().join("nobody"))
            .fails(&["whoami"])
            .contains("--home")
    );

    let join = a.queue(&["join", nowhere]);
    crate::harness::eventually("the host says so", || {
        a.edit(&join)["why"] == "unknown_group"
    });
    a.ok(&["group", "forget", nowhere]);
    assert_eq!(a.edit(&join)["status"], "rejected");
    assert_eq!(a.ok(&["status"])["pending"], 0);
    assert!(a.fails(&["group", "forget", group]).contains("leave"));
}
