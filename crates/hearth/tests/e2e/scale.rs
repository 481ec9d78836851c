//! A personal server with a long history. Each story runs small as a test, and large as a benchmark.

mod simulated;

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Instant;

use hearth_client::peer::Card;
use hearth_core::{
    Action, Blob, Content, Device, Edit, FORMAT_VERSION, Nonce, Record, Salt, Verdict,
};
use hearth_home::api::{Import, Item};

use crate::harness::{Cli, Dev, Fields, NODES, PENDING, counted_link};

/// A member who has many posts of 150 bytes.
struct History {
    device: Device,
    group: String,
    channel: String,
    posts: u64,
}

impl History {
    fn of(member: &Cli, group: &str, posts: u64) -> Self {
        let key = member.secret(&member.ok(&["whoami"]).text("device"));
        let channel = member.fresh(&["channel", "list", group])["channels"][0].text("id");
        Self {
            device: Device::granted(&member.root().key, key),
            group: group.into(),
            channel,
            posts,
        }
    }

    /// Gives a server these posts, as `saved` or else to send. Those past the end of the history
    /// are dated all over it, which costs a sync the most.
    fn import(&self, server: &Cli, numbers: Range<u64>, saved: bool) {
        let group = Some(self.group.parse().unwrap());
        let post = |number: u64| {
            let body = Blob::of(&Record::post(
                format!("{number:x>150}"),
                Salt(rand::random()),
            ));
            let minute = if number < self.posts {
                number
            } else {
                number * (self.posts / 10 + 7) % self.posts
            };
            let (channel, content) = (self.channel.parse().unwrap(), Content::of(&body));
            let action = Action::Post {
                channel,
                content,
                parent: None,
            };
            let edit = Edit {
                created_us: minute * 60_000_000,
                nonce: Nonce(rand::random()),
                after: None,
                action,
            };
            let draft = self.device.draft(group, &edit).unwrap();
            let (run, verdict) = (
                self.device.seal(group, [&draft].into_iter()),
                saved.then_some(Verdict::Saved(number + 3)),
            );
            Item::Edit {
                proofs: Vec::new(),
                unchaining: None,
                guards: Vec::new(),
                parts: Vec::new(),
                run,
                verdict,
                refusal: None,
                body: Some(body),
                uncached: false,
                private: false,
                text: None,
            }
        };
        for some in numbers.collect::<Vec<_>>().chunks(5000) {
            let first = Item::Member {
                v: FORMAT_VERSION,
                did: self.device.author,
                host: None,
                epoch: Some(1),
            };
            let items = [first]
                .into_iter()
                .chain(some.iter().copied().map(post))
                .collect();
            server.api().call(&Import { items }).unwrap();
        }
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    println!("{what}: {:.2?}", began.elapsed());
    result
}

/// Pairs two servers, and then `rounds` times gives each five records that the other lacks, and
/// syncs them. The bytes are counted on the wire, TLS included. The last round follows a restart.
fn sync_a_difference(records: u64, rounds: u64) {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let history = History::of(&a, group, records);
    NODES.iter().for_each(|node| dev.kill(node));
    history.import(&a, 0..records, true);
    let laptop = timed("pairing, with every record", || {
        dev.add_paired(&a, "laptop")
    });
    a.ok(&["peer", "remove", &laptop.peer_address()]);
    laptop.meet_once(&a);

    let Card { key, endpoint } = a.peer_address().parse().unwrap();
    let (through, bytes) = counted_link(endpoint.to_string().parse().unwrap());
    let address = &format!("{key}@{through}");
    for round in 0..rounds {
        let first = records + 10 * round;
        history.import(&a, first..first + 5, true);
        history.import(&laptop, first + 5..first + 10, true);
        let cold = round == rounds - 1;
        if cold {
            dev.go_online("home-a");
            dev.go_online("laptop");
        }
        bytes.store(0, Ordering::Relaxed);
        let met = laptop.ok(&["peer", "add", address])["last"].take();
        let bytes = bytes.load(Ordering::Relaxed);
        laptop.ok(&["peer", "remove", address]);
        assert_eq!([&met["taken"], &met["given"]], [5, 5], "{met}");
        assert!(bytes < 50_000, "{bytes} bytes");
        let (ms, when) = (
            met["took_us"].as_f64().unwrap() / 1000.0,
            if cold { ", after a restart" } else { "" },
        );
        println!("{records} records that differ by 10: {ms:.1} ms, {bytes} bytes{when}");
    }
    assert_eq!(a.records(group), laptop.records(group));
}

#[test]
fn a_sync_costs_what_the_difference_does() {
    sync_a_difference(2500, 2);
}

#[test]
#[ignore = "a benchmark"]
fn time_to_sync_100000_records_that_differ_by_10() {
    sync_a_difference(100_000, 6);
}

/// Times the commands that go through all of a member's posts.
fn retract_a_history(posts: u64) {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let history = History::of(&a, group, posts);
    let long = |cli: &Cli, args: &[&str]| {
        let ran = timed(&args[..1].join(" "), || {
            cli.run(&[args, &["--wait", "600"]].concat())
        });
        assert_eq!(ran.code, 0, "{}", ran.err);
    };
    let behind = dev.add_home("behind");
    behind.ok(&["join", group]);
    dev.go_offline("behind");
    timed("import", || history.import(&a, 0..posts, false));
    long(&a, &["flush"]);
    let laptop = timed("pair", || dev.add_paired(&a, "laptop"));
    let file = dev.dir().join("export");
    for args in [
        &["status"][..],
        &["outbox"],
        &["records"],
        &["export-records", file.to_str().unwrap()],
        &["post", group, "general", "one more"],
        &["retract-all", group],
    ] {
        long(&a, args);
    }
    long(&laptop, &["peer", "sync"]);
    timed("a cut-off member catches up", || behind.add_peer(&b));
    let [theirs, ours] = [&behind, &b].map(|it| it.ok(&["read", group]));
    assert_eq!(
        [&theirs["seq"], &theirs["posts"]],
        [&ours["seq"], &ours["posts"]]
    );
    assert!(laptop.records(group).is_empty());
    assert!(b.texts(group).iter().all(|text| text == "(retracted)"));

    dev.kill("laptop");
    dev.go_offline("home-a");
    history.import(&a, posts..2 * posts, false);
    let ran = timed("retract-all, of queued posts", || {
        a.run(&["retract-all", group, "--wait", "0"])
    });
    assert_eq!(ran.code, PENDING, "{}", ran.err);
    assert!(a.records(group).is_empty());
}

#[test]
fn a_whole_history_is_retracted_on_both_of_a_members_servers() {
    retract_a_history(4200);
}

#[test]
#[ignore = "a benchmark"]
fn time_to_retract_100000_posts() {
    retract_a_history(100_000);
}
