//! What a personal server's work costs follows what has changed, or what is shown.

use std::collections::HashSet;

use hearth_home::api::WriteOnce;

use crate::harness::{Dev, Fields, Tab, Writer, eventually, post};

/// How many bytes a process has handed to its files and sockets.
#[cfg(target_os = "linux")]
fn written_bytes(dev: &Dev, name: &str) -> u64 {
    let pid = dev.pid(name).as_raw_nonzero();
    let counts = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap();
    let written = counts.lines().find_map(|it| it.strip_prefix("wchar: "));
    written.unwrap().parse().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn showing_one_more_post_writes_little_however_large_the_view_is() {
    let dev = Dev::start();
    let (reader, _) = dev.members();
    let group = &reader.found_with(&[]);
    let mut writer = Writer::new(&dev, &reader, group);
    let member = writer.join();
    let mut post_and_read = |posts: usize, text: &str| {
        (0..posts).for_each(|_| _ = writer.post(&member, text, None));
        writer.flush();
        let read = reader.fresh(&["read", group, "general", "--limit", "1"]);
        assert_eq!(read["posts"][0]["text"], text);
    };
    post_and_read(2000, &"x".repeat(1000));
    let before = written_bytes(&dev, "home-a");
    (0..10).for_each(|number| post_and_read(1, &format!("post {number}")));
    let each = (written_bytes(&dev, "home-a") - before) / 10;
    assert!(each < 1_000_000, "{each} bytes for each post");
}

#[test]
fn writes_that_share_syncs_outlast_a_crash_once_each_and_in_each_writers_order() {
    const WRITERS: usize = 8;
    const POSTS: usize = 25;
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    // Two connections make each request.
    let write = |writer: usize| {
        let api = member.api();
        let ids = (0..POSTS).map(|number| {
            let text = format!("{writer} {number:02}");
            let request = post(group, &text);
            let request = WriteOnce {
                group: request.group,
                change: request.change,
                once: Some(text),
                first: false,
            };
            api.call(&request).unwrap().edits[0].id
        });
        Vec::from_iter(ids)
    };
    let ids: HashSet<_> = std::thread::scope(|scope| {
        let writers = (0..2 * WRITERS).map(|it| scope.spawn(move || write(it / 2)));
        let writers = Vec::from_iter(writers).into_iter();
        writers.flat_map(|it| it.join().unwrap()).collect()
    });
    assert_eq!(ids.len(), WRITERS * POSTS);
    dev.go_online("home-a");
    eventually("all are saved", || member.texts(group).len() == ids.len());
    let texts = member.texts(group);
    for writer in 0..WRITERS {
        let theirs = texts
            .iter()
            .filter(|it| it.starts_with(&format!("{writer} ")));
        let written = (0..POSTS).map(|number| format!("{writer} {number:02}"));
        assert!(theirs.cloned().eq(written), "{texts:?}");
    }
}

#[test]
fn a_read_lists_the_newest_pending_posts_of_its_own_channel() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    member.ok(&["channel", "create", group, "other"]);
    dev.go_offline("home-a");
    let texts = member.queue_posts(group, 5);
    member.queue(&["post", group, "other", "elsewhere"]);
    let read = member.run(&["read", group, "general", "--limit", "3", "--json"]);
    let read = read.json();
    let pending = read["pending"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(pending.map(|it| it.text("text"))),
        texts[2..]
    );
}

#[test]
fn an_open_search_follows_new_posts_and_retractions() {
    let dev = Dev::start();
    let (member, other) = dev.members();
    let group = &member.found_with(&[&other]);
    let (mut tab, place) = (
        Tab::open(&member),
        format!("group={group}&page=search&q=quince"),
    );
    for (author, text) in [(&member, "marmalade"), (&other, "jelly")] {
        assert!(!tab.look(&place).1.contains(text));
        let uri = author.post(group, &format!("quince {text}"));
        eventually("it is found", || tab.look(&place).1.contains(text));
        author.ok(&["retract", &uri]);
        eventually("it is gone", || !tab.look(&place).1.contains(text));
    }
}

#[test]
fn a_crash_does_not_reopen_a_group_that_was_closed_while_its_view_rested() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let (group, outsider) = (&owner.found_with(&[&member]), member.housemate("c"));
    outsider.texts(group);
    let mut writer = Writer::new(&dev, &owner, group);
    let author = writer.join();
    // Writing these unasked earns the view a rest of many minutes.
    (0..50).for_each(|_| _ = writer.post(&author, &"bulk ".repeat(12_000), None));
    writer.flush();
    let size_bytes = || {
        std::fs::metadata(member.home.join("home.db"))
            .unwrap()
            .len()
    };
    eventually("the view is written", || {
        size_bytes() > 500_000 && !dev.files_holding("home-b", "bulk bulk").is_empty()
    });

    let about = "closed to outsiders";
    owner.ok(&["group", "set", group, "--public", "false", "--about", about]);
    eventually("the change is written", || {
        !dev.files_holding("home-b", about).is_empty()
    });
    // It answers once that write is over.
    member.ok(&["outbox"]);
    dev.go_offline("home-b");
    assert!(outsider.fails(&["read", group]).contains("private"));
}
