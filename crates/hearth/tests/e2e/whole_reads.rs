//! A read that is not stale lacks nothing that can be had, and is all of the number that it states.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use hearth_core::{Action, Did, EditId, PostUri};
use hearth_home::api::{self, Change};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, NODES, Tab, Writer, eventually};

/// Every post of "general", read a page at a time.
fn page_through(reader: &Cli, group: &str, limit: &str) -> Vec<Value> {
    let (mut posts, mut before) = (Vec::new(), json!(u32::MAX));
    while !before.is_null() {
        let page = reader.fresh(&[
            "read",
            group,
            "--limit",
            limit,
            "--before",
            &before.to_string(),
        ]);
        posts.splice(..0, page["posts"].as_array().unwrap().clone());
        before = page["before"].clone();
    }
    posts
}

fn count(posts: &[Value], key: &str, value: impl Into<Value>) -> usize {
    let value = value.into();
    posts.iter().filter(|post| post[key] == value).count()
}

fn pin(moderator: &Cli, group: &str, owner: Did, posts: &[EditId]) {
    let api = moderator.api();
    for &post in posts {
        let (list, post, below) = ("pinned".into(), PostUri { owner, post }, None);
        let (group, change) = (Some(group.into()), Change::Pin { list, post, below });
        api.call(&api::Write { group, change }).unwrap();
    }
    moderator.ok(&["flush"]);
}

fn thumb(post: EditId) -> Action {
    let (emoji, on) = ("👍".into(), true);
    Action::React { post, emoji, on }
}

#[test]
fn texts_that_a_view_cannot_hold_at_once_are_all_shown() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let author = writer.join();
    let posts = Vec::from_iter((0..300).map(|_| writer.post(&author, &"x".repeat(60_000), None)));
    writer.flush();
    pin(&a, group, author.author, &posts[..160]);

    let reader = &dev.add_home("reader");
    thread::scope(|threads| {
        for limit in ["200", "60", "70", "10000"] {
            threads.spawn(move || {
                let posts = page_through(reader, group, limit);
                assert_eq!(
                    (posts.len(), count(&posts, "status", "available")),
                    (300, 300)
                );
            });
        }
    });
    let pins = reader.fresh(&["pins", group]);
    assert_eq!(
        pins["lists"][0].column("posts", "status"),
        ["available"; 160]
    );
}

#[test]
fn a_text_that_nobody_has_is_unavailable_in_a_fresh_read_until_its_owner_is_there() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let author = writer.join();
    let body = writer.post_bare(&author, "late");
    writer.flush();
    assert_eq!(a.texts(group), ["(unavailable)"]);
    let is_there = AtomicBool::new(false);
    thread::scope(|threads| {
        threads.spawn(|| writer.supply(&author, &body, || is_there.load(Relaxed)));
        eventually("it is shown", || a.texts(group) == ["late"]);
        is_there.store(true, Relaxed);
    });
}

#[test]
fn every_author_has_their_name_in_a_first_read() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.ok(&["name", group, "Ann"]);
    a.ok(&["pin", &a.post(group, "the rules")]);
    let mut writer = Writer::new(&dev, &a, group);
    for _ in 0..400 {
        let (member, name) = (writer.join(), "Guest".into());
        writer.write(&member, Action::SetName { name });
        writer.post(&member, "hello", None);
    }
    writer.flush();
    let pins = dev.add_home("one").fresh(&["pins", group]);
    assert_eq!(pins["lists"][0].column("posts", "name"), ["Ann"]);
    let posts = page_through(&dev.add_home("other"), group, "400");
    assert_eq!(count(&posts, "name", "Guest"), 400);
}

#[test]
fn a_list_of_members_has_the_names_of_its_number() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let restless = writer.join();
    writer.flush();
    (0..300).for_each(|_| drop(writer.join()));
    let readers = ["x", "y", "z"].map(|name| dev.add_home(name));
    let mut names = BTreeMap::from([(0, Value::Null)]);
    let lists = thread::scope(|threads| {
        writer.flush();
        let lists = threads.spawn(|| readers.map(|it| it.fresh(&["members", group])));
        while !lists.is_finished() {
            let name = format!("name {}", names.len());
            let edit = writer.write(&restless, Action::SetName { name: name.clone() });
            writer.flush();
            names.insert(writer.seq(edit), name.into());
        }
        lists.join().unwrap()
    });
    for list in lists {
        let due = names.range(..=list["seq"].as_u64().unwrap()).next_back();
        assert_eq!(&list["members"][1]["name"], due.unwrap().1);
    }
}

#[test]
fn no_count_of_reactions_has_a_giver_whom_a_ban_hides() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let mut writer = Writer::new(&dev, &a, group);
    let fans = Vec::from_iter((0..34).map(|_| writer.join()));
    let posts = Vec::from_iter((0..270).map(|_| writer.post(&fans[0], "popular", None)));
    for fan in &fans {
        writer.flush();
        posts
            .iter()
            .for_each(|&post| _ = writer.write(fan, thumb(post)));
    }
    writer.flush();
    b.fresh(&["read", group]);
    a.ok(&["ban", group, fans[33].author.as_str(), "--hide-posts"]);
    let due = json!([{"emoji": "👍", "count": 33}]);
    assert_eq!(
        count(&page_through(&a, group, "1000"), "reactions", due.clone()),
        270
    );
    let mut served = Value::Null;
    eventually("a node's reply is fresh", || {
        served = dev.xrpc(&format!("getPosts?group={group}&channel=0&limit=1000"));
        served["stale"] == false
    });
    let served = served.column("posts", "reactions");
    assert!(!served.is_empty() && served.iter().all(|it| *it == due));

    // This view has the ban, and may lack the pages that say who else gave the reaction.
    b.fresh(&["group", "show", group]);
    dev.go_offline("home-b");
    let held = b.ok(&["read", group, "--limit", "1"]);
    let shown = &held["posts"][0]["reactions"];
    assert!(held["stale"] == true && *shown == due, "{held}");
}

#[test]
fn a_page_leads_both_ways_through_posts_that_a_view_cannot_hold_at_once() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let author = writer.join();
    let text = |at| format!("[{at}] {}", "x".repeat(60_000));
    (0..160).for_each(|at| _ = writer.post(&author, &text(at), None));
    writer.flush();
    a.fresh(&["group", "show", group]);
    let mut from = "end".to_owned();
    for way in ["older", "newer"] {
        let mut unseen = Vec::from_iter(0..160);
        eventually("every post was shown", || {
            let (_, page) = Tab::open(&a).look(&format!("group={group}&from={from}"));
            unseen.retain(|at| !page.contains(&format!("[{at}] x")));
            if !page.contains("Loading") {
                let next = page.split_once(&format!("data-{way}=\""));
                next.inspect(|(_, rest)| from = rest.split('"').next().unwrap().into());
            }
            unseen.is_empty()
        });
    }
}

#[test]
fn a_thread_shows_whole_the_replies_that_a_view_can_hold_at_once_and_counts_the_rest() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let author = writer.join();
    let root = writer.post(&author, "ask me anything", None);
    let text = format!("[reply] {}", "x".repeat(60_000));
    (0..160).for_each(|_| _ = writer.post(&author, &text, Some(root)));
    writer.flush();
    eventually("it settles", || {
        let (_, page) = Tab::open(&a).look(&format!("group={group}&thread=0"));
        let thread = page.split("id=\"thread\"").nth(1).unwrap_or_default();
        let shown = thread.matches("[reply] x").count();
        let rest = format!("the first {} are shown only in the channel", 160 - shown);
        shown > 0 && thread.contains(&rest) && !thread.contains("Loading")
    });
}

#[test]
fn no_pin_is_left_out_for_the_counts_of_another() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let mut members = Vec::new();
    for _ in 0..31 {
        members.extend((0..100).map(|_| writer.join()));
        writer.flush();
    }
    let posts = Vec::from_iter((0..400).map(|_| writer.post(&members[0], "popular", None)));
    for fan in members[..33].iter().chain([&members[1500]]) {
        writer.flush();
        (posts.iter()).for_each(|&post| _ = writer.write(fan, thumb(post)));
    }
    writer.flush();
    pin(&a, group, members[0].author, &posts);
    // Each is on a page of reactors of its own.
    for spammer in [100, 1500, 2500, 3099] {
        a.ok(&[
            "ban",
            group,
            members[spammer].author.as_str(),
            "--hide-posts",
        ]);
    }
    eventually("all are shown", || {
        let pins = a.ok(&["pins", group]);
        let counts = pins["lists"][0].column("posts", "reactions");
        assert!(pins["stale"] == true || counts.iter().all(|it| it[0]["count"] == 33));
        counts.len() == 400 && pins["stale"] == false
    });
}

#[test]
fn a_list_of_groups_that_the_host_does_not_confirm_is_stale() {
    let mut dev = Dev::start();
    let a = dev.add_home("ann");
    let group = &a.found_with(&[]);
    let is_stale = |args: &[&str]| a.ok(args).column("groups", "stale") == [true];
    eventually("it is confirmed", || !is_stale(&["group", "list"]));
    assert_eq!(a.fresh(&["channel", "list", group])["epoch"], 1);
    NODES.iter().for_each(|node| dev.signal(node, Signal::STOP));
    assert!(is_stale(&["group", "list"]) && is_stale(&["status"]));
}

#[test]
fn no_crash_takes_back_what_a_list_of_groups_or_a_page_has_shown() {
    let mut dev = Dev::start();
    let (a, b) = (dev.members().0, dev.add_home("bob"));
    let group = &a.found_with(&[&b]);
    // Views are also written every second, which could hide the lack in one round.
    for round in 0..6 {
        b.fresh(&["read", group]);
        let (mut tab, text) = (Tab::open(&b), format!("round {round}"));
        let seq = a.ok(&["post", group, "general", &text])["seq"].clone();
        eventually("it is shown", || match round % 2 {
            0 => b.ok(&["group", "list"])["groups"][0]["seq"] == seq,
            _ => tab.look(&format!("group={group}")).1.contains(&text),
        });
        dev.go_offline("bob");
        assert_eq!(b.ok(&["group", "list"])["groups"][0]["seq"], seq, "{text}");
        dev.go_online("bob");
    }
}

#[test]
fn among_popular_posts_a_page_keeps_its_quotes_and_paging_back_skips_nothing() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let mut members = Vec::new();
    for _ in 0..45 {
        members = Vec::from_iter((0..1024).map(|_| writer.join()));
        writer.flush();
        a.ok(&[
            "ban",
            group,
            &members[500].author.to_string(),
            "--hide-posts",
        ]);
    }
    let post =
        |writer: &mut Writer, n, parent| writer.post(&members[0], &format!("post {n}."), parent);
    let popular = Vec::from_iter((0..50).map(|n| post(&mut writer, n, None)));
    (50..150).for_each(|n| _ = post(&mut writer, n, None));
    (150..)
        .zip(&popular)
        .for_each(|(n, it)| _ = post(&mut writer, n, Some(*it)));
    writer.flush();
    for fan in &members[..34] {
        popular
            .iter()
            .for_each(|it| _ = writer.write(fan, thumb(*it)));
    }
    writer.flush();

    let reader = dev.add_home("reader");
    reader.ok(&["join", group]);
    let (mut tab, mut from, mut seen) = (Tab::open(&reader), Some(String::new()), String::new());
    while let Some(start) = from.take() {
        let (place, mut html) = (format!("group={group}{start}"), String::new());
        eventually("the page settles", || {
            html = tab.look(&place).1;
            let has_quotes =
                !start.is_empty() || (0..50).all(|n| html.contains(&format!("post {n}.")));
            has_quotes && !html.contains("Loading") && (0..5).all(|_| tab.look(&place).1 == html)
        });
        let older = html
            .split_once("data-older=\"")
            .and_then(|it| it.1.split_once('"'));
        from = older.map(|it| format!("&from={}", it.0));
        seen += &html;
    }
    let is_skipped = |it: &&EditId| !seen.contains(&format!("id=\"main-{it}\""));
    assert_eq!(popular.iter().filter(is_skipped).count(), 0);
}
