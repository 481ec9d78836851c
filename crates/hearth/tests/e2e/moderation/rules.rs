//! Invites, reactions, names and lengths of time, through the command line.

use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields};

fn reactions(reader: &Cli, group: &str) -> Value {
    reader.fresh(&["read", group, "general"])["posts"][0]["reactions"].take()
}

#[test]
fn invites_name_their_makers_and_end_with_the_right_to_invite() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.ok(&["group", "create", "Committee"]).text("group");
    let kept = a
        .ok(&["invite", "create", group, "--uses", "2"])
        .text("code");
    b.ok(&["join", &kept]);
    a.ok(&[
        "role",
        "create",
        group,
        "greeter",
        "--permissions",
        "invite",
    ]);
    a.ok(&["role", "give", group, "greeter", &b.did()]);
    let code = b.ok(&["invite", "create", group]).text("code");
    let makers = || {
        a.fresh(&["invite", "list", group])
            .column("invites", "maker")
    };
    assert_eq!(makers(), [a.did(), b.did()]);
    assert!(a.run(&["invite", "list", group]).out.contains(&b.did()));

    a.ok(&["role", "take", group, "greeter", &b.did()]);
    assert_eq!(makers(), [a.did()]);
    let second = b.housemate("second");
    assert_eq!(second.rejected(&["join", &code]), "invite_invalid");
    second.ok(&["join", &kept]);
    assert_eq!(a.fresh(&["audit", group])["sound"], true);
}

#[test]
fn reactions_count_as_they_read_and_can_be_moderated() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let post = &a.post(group, "House rules");
    a.ok(&["react", post, "👍"]);
    for emoji in ["👍\u{fe0f}", "shop.example", "mall.example"] {
        b.ok(&["react", post, emoji]);
    }
    assert_eq!(b.rejected(&["clear-reaction", post, "👍"]), "not_permitted");
    a.ok(&["clear-reaction", post, "shop.example"]);
    let left = json!([{"emoji": "👍", "count": 2}, {"emoji": "mall.example", "count": 1}]);
    assert_eq!(reactions(&b, group), left);
    let acts = a.fresh(&["audit-log", group]).column("entries", "summary");
    assert_eq!(
        acts[0],
        "cleared the reaction shop.example from [0] in general"
    );

    a.ok(&["ban", group, &b.did(), "--hide-posts"]);
    assert_eq!(reactions(&a, group), json!([{"emoji": "👍", "count": 1}]));
    // The node stored the second thumb as it was signed, though the entry spells it as the first.
    assert_eq!(a.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_hiding_ban_takes_away_a_reaction_that_many_had_given_before() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    let post = &a.post(group, "the roof is mended");
    let give = |name: &str| {
        let fan = b.housemate(name);
        fan.ok(&["join", group]);
        fan.ok(&["react", post, "👍"]);
        fan
    };
    std::thread::scope(|scope| {
        for lane in 0..4 {
            scope.spawn(move || (0..8).for_each(|n| drop(give(&format!("fan{lane}{n}")))));
        }
    });
    let late = give("late").did();
    let cold = dev.add_home("home-c");
    for (order, count) in [(&["ban", "--hide-posts"][..], 32), (&["unban"], 33)] {
        a.ok(&[order, &[group, &late]].concat());
        let counted = json!([{"emoji": "👍", "count": count}]);
        assert_eq!(reactions(&a, group), counted);
        assert_eq!(reactions(&cold, group), counted);
        let served = dev.xrpc(&format!("getPosts?group={group}&channel=0"));
        assert_eq!(served["posts"][0]["reactions"], counted);
    }
}

#[test]
fn a_name_is_found_and_taken_as_it_reads_and_blank_text_is_refused() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    a.ok(&["group", "create", "Cre\u{300}me"]);
    let group = "CRÈME";
    a.ok(&["channel", "create", group, "한글"]);
    let typed = "\u{1112}\u{1161}\u{11ab}\u{1100}\u{1173}\u{11af}";
    assert_eq!(
        a.rejected(&["channel", "create", group, typed]),
        "name_taken"
    );
    let post = &a.ok(&["post", group, typed, "hello"]).text("uri");
    a.ok(&["role", "create", group, "Straße"]);
    a.ok(&["role", "give", group, "STRASSE", &a.did()]);
    a.ok(&["pin", post, "--list", "Ada’s"]);
    let pins = a.fresh(&["pins", group, "--list", "ada's"]);
    assert_eq!(pins.column("lists", "name"), ["Ada’s"]);

    for blank in ["", " \n", "\u{200b}"] {
        let a = a.typing(blank);
        assert!(a.fails(&["post", group, typed, "-"]).contains("empty"));
        assert!(a.fails(&["revise", post, "-"]).contains("empty"));
    }
    assert!(a.fails(&["react", post, "\u{3164}"]).contains("visible"));
    assert!(
        a.fails(&["group", "create", "\u{2060}"])
            .contains("visible")
    );
    let file = dev.dir().join("dev.json");
    a.ok(&["post", group, typed, "", "--attach", file.to_str().unwrap()]);
    let read = a.fresh(&["read", group, typed]);
    assert_eq!(read.column("posts", "text"), ["hello", ""]);
}

#[test]
fn a_wrong_clock_changes_no_length_of_time_and_a_new_owner_is_not_timed_out() {
    const HOUR_MS: u64 = 3_600_000;
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.shift_clock("home-a", -86_400);
    dev.go_offline("home-a");
    a.queue(&["invite", "create", group, "--lasts", "1h"]);
    a.queue(&["timeout", group, &b.did(), "1h"]);
    dev.go_online("home-a");
    a.ok(&["flush"]);
    let acts = b.fresh(&["audit-log", group])["entries"].take();
    let length = |act: &Value, kind, end| {
        act["effect"][kind][end].as_u64().unwrap() - act["time"].as_u64().unwrap()
    };
    let act = |kind| {
        acts.as_array()
            .unwrap()
            .iter()
            .find(|it| it["effect"].get(kind).is_some())
            .unwrap()
    };
    assert_eq!(length(act("timeout"), "timeout", "until"), HOUR_MS);
    assert_eq!(
        length(act("createInvite"), "createInvite", "expires"),
        HOUR_MS
    );

    assert_eq!(
        b.rejected(&["post", group, "general", "hello"]),
        "timed_out"
    );
    a.ok(&["group", "hand-over", group, &b.did()]);
    b.post(group, "hello");
}
