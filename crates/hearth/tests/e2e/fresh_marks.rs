//! `follow` says that it is fresh only while it is.

use std::io::{BufRead, BufReader};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, NODES, agent, eventually};

/// The local API's stream itself, without the marks that the command line adds.
struct Stream(Receiver<Value>);

impl Stream {
    fn open(member: &Cli, group: &str, beats: bool) -> Self {
        let contact = std::fs::read(member.home.join("api.json")).unwrap();
        let contact: Value = serde_json::from_slice(&contact).unwrap();
        let request = agent().post(format!("http://{}/api/follow", contact.text("address")));
        let request = request.header("authorization", format!("Bearer {}", contact.text("token")));
        let reply = request.send(json!({"group": group, "beats": beats}).to_string());
        let lines = BufReader::new(reply.unwrap().into_body().into_reader()).lines();
        let (sender, taken) = channel();
        std::thread::spawn(move || {
            let mut lines = lines.map_while(Result::ok);
            lines.try_for_each(|line| sender.send(serde_json::from_str(&line).unwrap()))
        });
        let stream = Self(taken);
        while stream.next()["stale"] != false {}
        stream
    }

    #[track_caller]
    fn next(&self) -> Value {
        self.0.recv_timeout(Duration::from_secs(90)).unwrap()
    }
}

#[test]
fn a_server_that_wakes_says_stale_before_anything_else() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    // Each one races the server's own look at the clock.
    let streams = Vec::from_iter((0..64).map(|number| Stream::open(&a, group, number % 4 > 0)));
    dev.signal("home-a", Signal::STOP);
    b.post(group, "regretted");
    // Once a view that was confirmed later has run out, so has the frozen one.
    let witness = Stream::open(&b, group, false);
    NODES.iter().for_each(|node| dev.signal(node, Signal::STOP));
    let woken_ms = loop {
        let line = witness.next();
        if line["stale"] == true {
            break line["sent"].as_u64();
        }
    };
    dev.signal("home-a", Signal::CONT);
    for stream in streams {
        // A stream may have turned stale just before the freeze, and then need not say so again.
        let mut is_stale = false;
        let first = std::iter::repeat_with(|| stream.next()).find(|line| {
            is_stale = line["stale"].as_bool().unwrap_or(is_stale);
            line["sent"].as_u64() >= woken_ms
        });
        assert!(is_stale, "{first:?}");
    }
}

#[test]
fn a_stream_that_waits_for_a_hung_disk_says_stale_and_goes_on_afterwards() {
    let mut dev = Dev::start();
    dev.kill("home-a");
    dev.preload("home-a", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.restart("home-a");
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let post = b.post(group, "regretted");
    let stream = Stream::open(&a, group, false);
    std::fs::write(dev.dir().join("hung"), "").unwrap();
    let retraction = b.ok(&["retract", &post]);
    assert_eq!(stream.next()["stale"], true);

    std::fs::remove_file(dev.dir().join("hung")).unwrap();
    eventually("it is fresh again", || {
        let line = stream.next();
        let is_fresh = line["stale"] == false;
        assert!(!is_fresh || line["seq"] == retraction["seq"], "{line}");
        is_fresh
    });
}

#[test]
fn a_fresh_line_names_a_member_whose_page_the_view_did_not_hold() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);

    let mut writer = crate::harness::Writer::new(&dev, &a, group);
    (0..2100).for_each(|_| _ = writer.join());
    writer.flush();
    let late = writer.join().author.to_string();
    writer.flush();
    (0..200).for_each(|_| _ = writer.join());
    writer.flush();
    b.ok(&["join", group]);
    let stream = Stream::open(&b, group, false);
    let seq = a.ok(&["timeout", group, &late, "1h"])["seq"].take();
    let line = std::iter::repeat_with(|| stream.next())
        .find(|it| it["seq"] == seq)
        .unwrap();
    assert!(line.to_string().contains(&late), "{line}");
}

#[test]
fn a_read_that_has_waited_long_for_a_hung_disk_shows_no_text_that_was_retracted_meanwhile() {
    let mut dev = Dev::start();
    dev.kill("home-a");
    dev.preload("home-a", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.restart("home-a");
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let post = b.post(group, "regretted");
    a.texts(group);
    // The view rests after writing so much, so that the read is the first to meet the disk.
    (0..8).for_each(|_| _ = b.post(group, &"x".repeat(60_000)));
    eventually("it is written", || {
        !dev.files_holding("home-a", "xxxxxxxx").is_empty()
    });
    std::fs::write(dev.dir().join("hung"), "").unwrap();
    b.post(group, "news");
    std::thread::scope(|scope| {
        let read = scope.spawn(|| a.ok(&["read", group]));
        // These pauses are the fault. Longer ones would do as well.
        std::thread::sleep(Duration::from_secs(2));
        b.ok(&["retract", &post]);
        std::thread::sleep(Duration::from_millis(hearth_core::limits::FRESH_MS + 500));
        std::fs::remove_file(dev.dir().join("hung")).unwrap();
        let read = read.join().unwrap();
        assert!(read["stale"] == true || read["posts"][0]["status"] == "retracted");
    });
}
