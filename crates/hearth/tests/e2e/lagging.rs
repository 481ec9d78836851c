//! A reader who lags or is cut off is told so, and is shown no text that has been withdrawn.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{Dev, Fields, post};

/// Longer than a follower may lag before it is stale.
const STALL: Duration = Duration::from_secs(6);

#[test]
fn a_follower_that_stalls_says_stale_and_prints_only_the_text_that_still_stands() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    // Its pages are not among those that a new view holds.
    let old = a.post(group, "old");
    a.queue_posts(group, 600);
    a.ok(&["flush"]);
    b.fresh(&["read", group]);
    let mut follower = b.command(&["follow", group, "--json"]).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut next = || serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap();
    assert_eq!(next()["stale"], false);
    let signal = |signal| kill_process(Pid::from_child(&follower), signal).unwrap();
    signal(Signal::STOP);

    // These wait in the follower's socket, and those after the flood in its server.
    let retracted = a.post(group, "regret in the socket");
    let hidden = a.post(group, "regret that is hidden");
    a.post(group, "this one stays");
    b.fresh(&["group", "show", group]);
    let (api, flood) = (a.api(), post(group, &"x".repeat(60_000)));
    (0..150).for_each(|_| drop(api.call(&flood).unwrap()));
    a.ok(&["revise", &old, "regret in the server"]);
    b.fresh(&["group", "show", group]);
    for args in [
        ["retract", &retracted],
        ["hide", &hidden],
        ["retract", &old],
    ] {
        a.ok(&args);
    }
    a.post(group, "the end");
    b.fresh(&["group", "show", group]);
    std::thread::sleep(STALL);
    signal(Signal::CONT);

    assert_eq!(next()["stale"], true);
    let mut texts = Vec::new();
    while texts.last().is_none_or(|last| last != "the end") {
        let update = next();
        assert_ne!(update["stale"], false, "it is still behind");
        let text = update["text"].as_str().filter(|it| !it.starts_with('x'));
        texts.extend(text.map(String::from));
    }
    assert_eq!(texts, ["this one stays", "the end"]);
    assert_eq!(next()["stale"], false);
    follower.kill().unwrap();
    follower.wait().unwrap();
}

#[test]
fn an_attachment_that_is_saved_from_a_stale_view_says_so() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let folder = dev.dir().to_owned();
    let path = |name| folder.join(name).to_str().unwrap().to_owned();
    std::fs::write(path("plan"), "a plan").unwrap();
    let posted = a.ok(&["post", group, "general", "here", "--attach", &path("plan")]);
    let uri = &posted.text("uri");
    a.texts(group);
    assert_eq!(a.ok(&["save", uri, &path("first")])["seq"], posted["seq"]);

    dev.go_offline("home-a");
    assert_eq!(a.ok(&["save", uri, &path("second")])["stale"], true);
    assert!(a.run(&["save", uri, &path("third")]).out.contains("STALE"));
}
