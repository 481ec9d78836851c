//! Moderation, from the command line to other members' views.

mod rules;

use serde_json::{Value, json};

use crate::harness::{Dev, Fields, eventually};

#[test]
fn a_slow_channel_takes_a_whole_backlog_in_turns_and_a_read_only_one_takes_none() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["channel", "create", group, "news"]);
    a.ok(&["channel", "limit", group, "news", "--read-only", "true"]);
    a.ok(&["channel", "limit", group, "general", "--slow", "1"]);
    assert_eq!(b.rejected(&["post", group, "news", "mine"]), "read_only");
    a.ok(&[
        "role",
        "create",
        group,
        "herald",
        "--permissions",
        "announce",
    ]);
    a.ok(&["role", "give", group, "herald", &b.did()]);
    let news = &b.ok(&["post", group, "news", "mine"]).text("uri");
    a.ok(&["role", "take", group, "herald", &b.did()]);

    dev.go_offline("home-b");
    let texts = b.queue_posts(group, 4);
    dev.go_online("home-b");
    eventually("the backlog is in", || a.texts(group).len() == 4);
    assert_eq!(a.texts(group), texts);
    let times = a.fresh(&["read", group]).column("posts", "time");
    let time = |value: &Value| value.as_u64().unwrap();
    assert!(
        times
            .windows(2)
            .all(|two| time(&two[1]) - time(&two[0]) >= 1000)
    );

    // A post that waits an hour holds up nothing else of its author's, and can be taken back.
    a.ok(&["channel", "limit", group, "general", "--slow", "1h"]);
    let late = b.queue(&["post", group, "general", "too soon"]);
    eventually("it says why", || b.edit(&late)["why"] == "slow_mode");
    b.ok(&["react", news, "👍"]);
    b.ok(&["name", group, "Bo"]);
    b.ok(&["retract", &late.text("uri")]);
    let channels = a.fresh(&["channel", "list", group]);
    assert_eq!(channels.column("channels", "slow_seconds"), [3600, 0]);
    assert_eq!(channels.column("channels", "read_only"), [false, true]);
    assert!(
        a.fails(&["channel", "limit", group, "general", "--slow", "7h"])
            .contains("21600")
    );
    // A replay decides the same.
    a.ok(&["audit", group]);
}

#[test]
fn the_door_holds_newcomers_until_they_are_approved_invited_or_their_minute_comes() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let [c, d, e] = ["c", "d", "e"].map(|name| b.housemate(name));
    let group = &a.found_private_with(&[]);
    a.post(group, "members only");
    a.ok(&[
        "group",
        "door",
        group,
        "--approval",
        "true",
        "--joins-per-minute",
        "3",
    ]);
    for newcomer in [&b, &c] {
        assert_eq!(newcomer.ok(&["join", group])["action"], "requestJoin");
    }
    let requests = || a.fresh(&["requests", group]).column("requests", "did");
    assert_eq!(requests(), [b.did(), c.did()]);
    assert!(b.fails(&["read", group]).contains("private"));
    assert!(
        b.ok(&["group", "list"])
            .column("groups", "standing")
            .contains(&json!("requested"))
    );

    a.ok(&["approve", group, &b.did()]);
    a.ok(&["decline", group, &c.did()]);
    assert!(requests().is_empty());
    eventually("their server learns of it unasked", || {
        let groups = b.ok(&["group", "list"]);
        !groups
            .column("groups", "standing")
            .contains(&json!("requested"))
    });
    b.post(group, "thanks");
    assert_eq!(b.texts(group), ["members only", "thanks"]);
    assert!(c.fails(&["read", group]).contains("private"));

    let link = &a
        .ok(&["invite", "create", group, "--uses", "2"])
        .text("link");
    assert_eq!(d.ok(&["join", link])["action"], "join");
    let fourth = e.queue(&["join", link]);
    eventually("it says why", || e.edit(&fourth)["why"] == "join_limit");
    assert_eq!(a.fresh(&["group", "show", group])["members"], 3);
}

#[test]
fn a_hiding_ban_reaches_open_views_new_views_and_old_pages_and_is_in_the_audit_log() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (spammer, spam) = (&b.did(), b.queue_posts(group, 150));
    b.ok(&["flush"]);
    a.ok(&["name", group, "Ada"]);
    b.ok(&["name", group, "Buy now"]);
    a.post(group, "please stop");
    b.ok(&["name", group, "Buy\u{202e}now"]);
    for command in ["read", "members"] {
        assert!(a.run(&[command, group]).out.contains(r"Buy\u202enow"));
    }
    b.ok(&["name", group, "Buy now"]);
    let names = |cli: &crate::harness::Cli| {
        cli.fresh(&["read", group, "--limit", "2"])
            .column("posts", "name")
    };
    assert_eq!(names(&a), ["Buy now", "Ada"]);
    assert_eq!(
        b.fresh(&["members", group]).column("members", "name"),
        ["Ada", "Buy now"]
    );
    assert_eq!(a.texts(group)[..150], spam);
    eventually("it is on the disk", || {
        !dev.files_holding("home-a", "post 149").is_empty()
    });

    a.ok(&["timeout", group, spammer, "10m"]);
    let ban = a.ok(&["ban", group, spammer, "--hide-posts"]);
    let mut hidden = vec!["(hidden)"; 150];
    hidden.push("please stop");
    let new = dev.add_home("home-c");
    new.ok(&["account", "add", "c"]);
    for reader in [&a, &new] {
        assert_eq!(reader.texts(group), hidden);
        assert_eq!(names(reader), [Value::Null, json!("Ada")]);
    }
    dev.until_erased("home-a", "post 149");
    let posts = dev.xrpc(&format!("getPosts?group={group}&channel=0&limit=2"));
    assert_eq!(posts.column("posts", "status"), ["hidden", "available"]);
    assert!(posts["posts"][0].get("body").is_none());

    let audit = new.fresh(&["audit-log", group, "--limit", "2"]);
    assert_eq!(
        audit.column("entries", "summary")[0],
        format!("banned {spammer} and hid all their posts")
    );
    assert_eq!(audit.column("entries", "subject"), [spammer.as_str(); 2]);
    assert_eq!(audit.column("entries", "author"), [a.did(), a.did()]);
    assert_eq!(audit["entries"][0]["seq"], ban["seq"]);
    let older = new.fresh(&["audit-log", group, "--before", &audit["before"].to_string()]);
    assert_eq!(
        older.column("entries", "summary"),
        ["named a channel general"]
    );
    assert!(older["before"].is_null());

    a.ok(&["unban", group, spammer]);
    eventually("the posts are back", || new.texts(group)[..150] == spam);
    a.ok(&["audit", group]);
}
