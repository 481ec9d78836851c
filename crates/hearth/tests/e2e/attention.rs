//! A busy group that nobody is looking at is set aside, and all that its server owes still gets done.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hearth_core::{Action, Device, EditId};

use crate::harness::{Cli, Dev, Fields, Tab, Tap, Writer, eventually};
use crate::retracted::until_witnessed;

const HELD: &str = "a text that the view holds";

/// A personal server that has no peers, and reaches the host through a tap.
fn lone_home(dev: &mut Dev) -> (Cli, Tap) {
    lone_home_with(dev, |_| {})
}

/// The same, and `change` is done to all that the host sends it.
fn lone_home_with(dev: &mut Dev, change: fn(&mut [u8])) -> (Cli, Tap) {
    let tap = Tap::changing(dev.process("node-1").address.parse().unwrap(), change);
    let member = dev.add_home_with("lone", &[format!("--server={}", tap.address)]);
    dev.kill("lone");
    dev.drop_option("lone", "--peer-listen");
    dev.restart("lone");
    (member, tap)
}

/// Posts more than a view holds, and waits until the lone server has dropped the last text from its disk.
fn flood(dev: &Dev, writer: &mut Writer, author: &Device, reader: &Cli, group: &str) {
    reader.fresh(&["group", "show", group]);
    for _ in 0..15 {
        (0..10).for_each(|_| _ = writer.post(author, &"x ".repeat(30_000), None));
        writer.flush();
    }
    writer.post(author, HELD, None);
    writer.flush();
    reader.fresh(&["read", group, "--limit", "1"]);
    assert!(!dev.files_holding("lone", HELD).is_empty());
    dev.until_erased("lone", HELD);
}

#[test]
fn a_group_that_is_set_aside_costs_little_erases_own_records_and_opens_with_its_mentions() {
    let mut dev = Dev::start();
    let ((owner, _), (member, tap)) = (dev.members(), lone_home(&mut dev));
    let (group, quiet) = (&owner.found_with(&[&member]), &owner.found_with(&[&member]));
    member.ok(&["name", group, "Ann"]);
    let own = member
        .ok(&["post", group, "general", "to regret"])
        .text("id");
    let mut writer = Writer::new(&dev, &owner, group);
    let bob = writer.join();
    writer.flush();
    owner.ok(&["group", "set", group, "--public", "false"]);
    flood(&dev, &mut writer, &bob, &member, group);

    let general = owner.fresh(&["group", "show", group])["channels"][0].text("id");
    tap.take();
    owner.ok(&["channel", "create", group, "news"]);
    let draft = member.ok(&["post", group, &general, "a draft"]).text("uri");
    member.ok(&["revise", &draft, "written with nobody looking"]);
    writer.post(&bob, "a word with @Ann", None);
    (0..500).for_each(|_| _ = writer.post(&bob, "chatter", None));
    writer.flush();
    owner.post(quiet, "to read offline");
    let post: EditId = own.parse().unwrap();
    writer.write(&member.root(), Action::Retract { post });
    writer.flush();
    dev.until_erased("lone", "to regret");
    eventually("the quiet group is on disk", || {
        !dev.files_holding("lone", "to read offline").is_empty()
    });
    member.ok(&["post", group, "news", "in a new channel"]);
    let bytes = tap.take().bytes[1];
    assert!(bytes < 10_000, "{bytes} bytes came");

    let (mut tab, place) = (Tab::open(&member), format!("group={group}&page=members"));
    eventually("the mention counts", || {
        tab.look(&place).0.starts_with("(1) ")
    });
    let newest = member.fresh(&["read", group, "--limit", "1"]);
    assert_eq!(newest.column("posts", "text"), ["chatter"]);
}

#[test]
fn a_lost_retraction_returns_with_its_author_away_and_every_view_closed() {
    let mut dev = Dev::start();
    let ((owner, _), (witness, _tap)) = (dev.members(), lone_home(&mut dev));
    let group = &owner.found_with(&[&witness]);
    let mut writer = Writer::new(&dev, &owner, group);
    let bob = writer.join();
    let post = writer.post(&bob, "to regret", None);
    writer.flush();
    dev.back_up_host();
    dev.kill("home-a");
    flood(&dev, &mut writer, &bob, &witness, group);

    writer.write(&bob, Action::Retract { post });
    writer.flush();
    drop(writer);
    until_witnessed(&witness);
    dev.lose_all_since_the_backup();
    let newcomer = dev.add_home("newcomer");
    eventually("the host has it again", || {
        let read = newcomer.run(&["read", group]);
        read.code == 0 && newcomer.texts(group) == ["(retracted)"]
    });
}

#[test]
fn a_group_that_was_set_aside_before_a_restart_opens_with_its_mentions() {
    let mut dev = Dev::start();
    let ((owner, _), (member, _tap)) = (dev.members(), lone_home(&mut dev));
    let group = &owner.found_with(&[&member]);
    member.ok(&["name", group, "Ann"]);
    let mut writer = Writer::new(&dev, &owner, group);
    let bob = writer.join();
    flood(&dev, &mut writer, &bob, &member, group);
    writer.post(&bob, "a word with @Ann", None);
    writer.flush();
    dev.kill("lone");
    (0..500).for_each(|_| _ = writer.post(&bob, "chatter", None));
    writer.flush();
    dev.restart("lone");

    let (mut tab, place) = (Tab::open(&member), format!("group={group}&page=members"));
    eventually("the mention counts", || {
        tab.look(&place).0.starts_with("(1) ")
    });
}

#[test]
fn a_record_is_erased_though_a_summary_leaves_its_retraction_out() {
    let mut dev = Dev::start();
    let leave_out_own = |frame: &mut [u8]| {
        // A change to a signed summary is no omission: it is seen, and the server is left.
        let is_unsigned = memchr::memmem::find(frame, b"#heads").is_some();
        if let Some(at) = memchr::memmem::find(frame, b"\x63own\x81").filter(|_| is_unsigned) {
            frame[at + 3] = b'x';
        }
    };
    let ((owner, _), (member, _tap)) = (dev.members(), lone_home_with(&mut dev, leave_out_own));
    let group = &owner.found_with(&[&member]);
    let own = member.ok(&["post", group, "general", "to regret"]);
    let mut writer = Writer::new(&dev, &owner, group);
    let bob = writer.join();
    let theirs = writer.post(&bob, "to be witnessed", None);
    flood(&dev, &mut writer, &bob, &member, group);

    let own = own.text("id").parse().unwrap();
    for (author, post) in [(member.root(), own), (bob, theirs)] {
        writer.write(&author, Action::Retract { post });
        writer.flush();
    }
    until_witnessed(&member);
    member.fresh(&["read", group, "--limit", "1"]);
    assert!(member.records(group).is_empty());
}

#[test]
fn a_server_that_was_away_witnesses_what_no_feed_remembers_and_keeps_the_group_aside() {
    let mut dev = Dev::start();
    let ((owner, _), (witness, tap)) = (dev.members(), lone_home(&mut dev));
    let group = &owner.found_with(&[&witness]);
    let mut writer = Writer::new(&dev, &owner, group);
    let bob = writer.join();
    let post = writer.post(&bob, "to regret", None);
    dev.kill("home-a");
    flood(&dev, &mut writer, &bob, &witness, group);

    dev.kill("lone");
    writer.write(&bob, Action::Retract { post });
    (0..4200).for_each(|_| _ = writer.post(&bob, "chatter", None));
    writer.flush();
    drop(writer);
    dev.kill("node-1");
    dev.restart("node-1");
    tap.take();
    dev.restart("lone");
    until_witnessed(&witness);
    let bytes = tap.take().bytes[1];
    assert!(bytes < 20_000, "{bytes} bytes came");
}

#[test]
fn a_post_by_name_goes_to_the_channel_that_has_just_taken_the_name() {
    let mut dev = Dev::start();
    let ((owner, _), (member, tap)) = (dev.members(), lone_home(&mut dev));
    let group = &owner.found_with(&[&member]);
    let mut writer = Writer::new(&dev, &owner, group);
    let bob = writer.join();
    flood(&dev, &mut writer, &bob, &member, group);
    tap.take();
    owner.ok(&["channel", "create", group, "news"]);
    member.post(group, "a name that still holds does not open the group");
    let bytes = tap.take().bytes[1];
    assert!(bytes < 4_000, "{bytes} bytes came");
    // A poll may come in between, which could hide the fault in one round.
    for round in ["first", "second", "third"] {
        owner.ok(&["channel", "rename", group, "general", round]);
        owner.ok(&["channel", "create", group, "general"]);
        member.post(group, round);
        assert_eq!(owner.texts(group), [round]);
    }
}

#[test]
fn a_search_index_gives_up_its_words_when_a_server_talks_and_brings_no_news() {
    static IS_WITHHELD: AtomicBool = AtomicBool::new(false);
    // A message of an unknown kind is ignored.
    let withhold_heads = |frame: &mut [u8]| {
        if let Some(at) =
            memchr::memmem::find(frame, b"#head").filter(|_| IS_WITHHELD.load(Relaxed))
        {
            frame[at + 1] = b'x';
        }
    };
    let mut dev = Dev::start();
    let ((owner, _), (member, _tap)) = (dev.members(), lone_home_with(&mut dev, withhold_heads));
    let group = &owner.found_with(&[&member]);
    owner.post(group, "doubtedword");
    let finds = || {
        member
            .fresh(&["search", group, "--all", "doubtedword"])
            .column("posts", "text")
    };
    assert_eq!(finds(), ["doubtedword"]);
    eventually("it is indexed", || {
        !dev.files_holding("lone/search", "doubtedword").is_empty()
    });

    IS_WITHHELD.store(true, Relaxed);
    dev.until_erased("lone", "doubtedword");
    IS_WITHHELD.store(false, Relaxed);
    eventually("it is found again", || finds() == ["doubtedword"]);
}
