//! A reader who lags or is cut off is told so, and is shown no text that has been withdrawn.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::Child;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, NODES, Writer, eventually, post};

/// Longer than a follower may lag before it is stale.
const STALL: Duration = Duration::from_secs(6);

/// A running `follow`, and what it has printed.
pub(crate) struct Following(Child, Arc<Mutex<Vec<Value>>>);

impl Following {
    pub(crate) fn begin(member: &Cli, args: &[&str]) -> Self {
        let mut child = member
            .command(&[&["follow", "--json"], args].concat())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let printed = Arc::new(Mutex::new(Vec::new()));
        let shared = printed.clone();
        std::thread::spawn(move || {
            let lines = lines.map_while(Result::ok);
            lines.for_each(|line| {
                shared
                    .lock()
                    .unwrap()
                    .push(serde_json::from_str(&line).unwrap())
            });
        });
        Self(child, printed)
    }

    pub(crate) fn lines(&self) -> Vec<Value> {
        self.1.lock().unwrap().clone()
    }

    /// Waits until it has accounted for this entry.
    #[track_caller]
    pub(crate) fn until_told(&self, seq: u64) {
        eventually("it has caught up", || {
            self.1
                .lock()
                .unwrap()
                .iter()
                .rev()
                .any(|it| it["seq"].as_u64() >= Some(seq))
        });
    }

    /// The first line of this kind.
    fn first(&self, event: &str) -> Option<Value> {
        let printed = self.1.lock().unwrap();
        printed.iter().find(|line| line["event"] == event).cloned()
    }

    /// The texts of the entries that bring one, whether they came with the entry or late.
    fn texts(&self) -> Vec<Value> {
        let printed = self.1.lock().unwrap();
        let entries = printed.iter().filter(|it| it["event"] == "entry");
        let seqs = Vec::from_iter(entries.map(|it| it["seq"].as_u64().unwrap()));
        assert!(seqs.is_sorted_by(|a, b| a < b), "{seqs:?}");
        let lines = printed.iter().filter(|it| !it["uri"].is_null());
        let by_seq = lines.map(|it| (it["seq"].as_u64(), it["text"].clone()));
        let mut texts = BTreeMap::new();
        texts.extend(by_seq);
        texts.into_values().collect()
    }

    #[track_caller]
    fn until_stale_is(&self, stale: bool) {
        eventually("it says so", || {
            let printed = self.1.lock().unwrap();
            printed
                .iter()
                .rev()
                .find_map(|line| line["stale"].as_bool())
                == Some(stale)
        });
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[test]
fn a_follower_says_stale_while_its_personal_server_is_frozen() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let following = Following::begin(&a, &[&a.found_with(&[])]);
    following.until_stale_is(false);
    dev.signal("home-a", Signal::STOP);
    following.until_stale_is(true);
    dev.signal("home-a", Signal::CONT);
    following.until_stale_is(false);
}

#[test]
fn a_follower_whose_beginning_the_host_does_not_confirm_is_stale_until_it_does() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.texts(group);
    NODES.iter().for_each(|node| dev.signal(node, Signal::STOP));
    let following = Following::begin(&a, &[group]);
    eventually("it begins", || following.first("view").is_some());
    assert_eq!(following.first("view").unwrap()["stale"], true);
    NODES.iter().for_each(|node| dev.signal(node, Signal::CONT));
    following.until_stale_is(false);
}

#[test]
fn a_text_that_its_entry_was_printed_without_follows_when_it_comes() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let author = writer.join();
    writer.flush();
    a.texts(group);
    let following = Following::begin(&a, &[group]);
    following.until_stale_is(false);
    let released = serde_json::from_value(serde_json::json!({"group": group})).unwrap();
    let unasked = a.api().follow(&released).unwrap();
    let body = writer.post_bare(&author, "late");
    writer.flush();
    eventually("the entry is printed", || {
        following.first("entry").is_some()
    });
    writer.supply(&author, &body, || following.first("text").is_some());
    let [entry, text] = ["entry", "text"].map(|event| following.first(event).unwrap());
    assert!(entry["text"].is_null() && text["text"] == "late");
    assert_eq!([&text["seq"], &text["uri"]], [&entry["seq"], &entry["uri"]]);

    // A client that did not ask for such lines may not know them.
    a.post(group, "next");
    let lines = unasked.map(|it| serde_json::to_value(it.unwrap()).unwrap());
    let mut before = lines.take_while(|it| it["text"] != "next");
    assert!(before.all(|it| it["event"] != "text"));
}

/// What a follower prints of the posts that `meanwhile` makes while its node is down, once it has the
/// last `count` of their texts.
fn catching_up(count: usize, meanwhile: impl FnOnce(&Cli, &str, &mut Writer)) -> Vec<Value> {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let node = format!("--server={}", dev.process("node-3").address);
    let bot = dev.add_home_with("bot", &[node]);
    bot.fresh(&["read", group]);
    let following = Following::begin(&bot, &[group]);
    following.until_stale_is(false);
    let mut writer = Writer::new(&dev, &a, group);
    dev.kill("node-3");
    meanwhile(&a, group, &mut writer);
    // A node that has just started sends entries without their bodies.
    dev.restart("node-3");
    eventually("every text is printed", || {
        following
            .texts()
            .iter()
            .rev()
            .take_while(|it| !it.is_null())
            .count()
            >= count
    });
    following.texts()
}

#[test]
fn a_follower_that_catches_up_prints_more_text_than_a_view_holds() {
    let texts = catching_up(200, |_, _, writer| {
        let author = writer.join();
        (0..200).for_each(|_| _ = writer.post(&author, &"x".repeat(60_000), None));
        writer.flush();
    });
    assert_eq!(texts, vec!["x".repeat(60_000); 200]);
}

#[test]
fn a_hiding_or_ban_that_was_lifted_takes_no_later_text_from_a_follower() {
    let texts = catching_up(2, |a, group, writer| {
        let (uri, cy) = (&a.post(group, "first"), writer.join());
        writer.flush();
        a.ok(&["hide", uri]);
        a.ok(&["unhide", uri]);
        a.ok(&["revise", uri, "revised"]);
        a.ok(&["ban", group, cy.author.as_str(), "--hide-posts"]);
        a.ok(&["unban", group, cy.author.as_str()]);
        writer.write(&cy, hearth_core::Action::Join { invitation: None });
        writer.post(&cy, "back again", None);
        writer.flush();
    });
    assert_eq!(texts[1..], ["revised", "back again"]);
}

#[test]
fn a_follower_that_stalls_prints_no_text_whose_retraction_is_still_pending() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let following = Following::begin(&a, &[group]);
    following.until_stale_is(false);
    let signal = |signal| kill_process(Pid::from_child(&following.0), signal).unwrap();
    signal(Signal::STOP);
    let uri = &a.post(group, "regretted");
    a.texts(group);
    NODES.iter().for_each(|node| dev.signal(node, Signal::STOP));
    a.queue(&["retract", uri]);
    assert_eq!(a.stale_texts(group), [Value::Null]);
    signal(Signal::CONT);
    eventually("it goes on", || !following.texts().is_empty());
    assert_eq!(following.texts(), [Value::Null]);
}

#[test]
fn a_members_own_file_is_saved_though_its_post_is_hidden_or_out_of_reach() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, folder) = (&a.found_with(&[&b]), dev.dir().to_owned());
    let path = |name| folder.join(name).to_str().unwrap().to_owned();
    std::fs::write(path("plan"), "a plan").unwrap();
    let uri = &b
        .ok(&["post", group, "general", "here", "--attach", &path("plan")])
        .text("uri");
    a.queue_posts(group, 600);
    a.ok(&["flush"]);
    let phone = dev.add_paired(&b, "phone");
    phone.fresh(&["read", group]);
    dev.kill("home-b");
    dev.go_offline("phone");
    phone.ok(&["save", uri, &path("offline")]);

    dev.restart("home-b");
    a.ok(&["ban", group, &b.did(), "--hide-posts"]);
    b.fresh(&["group", "show", group]);
    b.ok(&["save", uri, &path("hidden")]);
    assert!(a.fails(&["save", uri, &path("other")]).contains("hidden"));
    for name in ["offline", "hidden"] {
        assert_eq!(std::fs::read(path(name)).unwrap(), b"a plan");
    }
}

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

#[test]
fn a_follower_whose_news_outgrows_the_servers_memory_is_told_that_it_skipped() {
    let mut dev = Dev::start();
    dev.kill("home-b");
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let member = writer.join();
    writer.flush();
    let following = Following::begin(&a, &[group]);
    following.until_stale_is(false);
    let pid = Pid::from_child(&following.0);
    kill_process(pid, Signal::STOP).unwrap();
    for _ in 0..50 {
        (0..25).for_each(|_| _ = writer.post(&member, &"x".repeat(60_000), None));
        writer.flush();
    }
    let last = writer.post(&member, "the last", None);
    writer.flush();
    a.fresh(&["read", group, "--limit", "1"]);
    kill_process(pid, Signal::CONT).unwrap();
    following.until_told(writer.seq(last));
    let mut told = 0;
    for line in following.1.lock().unwrap().iter() {
        let seq = line["seq"].as_u64().unwrap();
        assert!(line["event"] != "entry" || seq == told + 1, "{told} {seq}");
        told = seq.max(told);
    }
    assert!(following.first("skipped").is_some());
}

#[test]
fn a_follower_keeps_its_channel_when_a_new_epoch_gives_that_another_number() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (mut writer, owner) = (Writer::new(&dev, &a, group), a.root());
    dev.back_up_host();
    // No personal server has this edit, so its channel does not return.
    writer.write(
        &owner,
        hearth_core::Action::CreateChannel {
            name: "lost".into(),
        },
    );
    writer.flush();
    drop(writer);
    for name in ["orders", "chat"] {
        a.ok(&["channel", "create", group, name]);
    }
    b.fresh(&["channel", "list", group]);
    let following = Following::begin(&b, &[group, "orders"]);
    following.until_stale_is(false);
    dev.lose_all_since_the_backup();
    eventually("the channels are back", || {
        let shown = a.fresh(&["group", "show", group]);
        following.first("rewound").is_some()
            && shown["epoch"] != 1
            && shown.column("channels", "name").len() == 3
    });
    for name in ["chat", "orders"] {
        a.verdict(&a.queue(&["post", group, name, name]));
    }
    let texts = || {
        Vec::from_iter(
            following
                .lines()
                .iter()
                .filter_map(|it| Some(it["text"].as_str()?.to_owned())),
        )
    };
    eventually("a post comes", || !texts().is_empty());
    assert_eq!(texts(), ["orders"]);
}
