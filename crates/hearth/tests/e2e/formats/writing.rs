//! Writing a release's files, once:
//!
//! ```sh
//! RELEASE=NAME cargo test -p hearth --test e2e -- --ignored write_this_release
//! ```

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::path::Path;

use hearth_home::api::Change;
use rustix::process::Signal;
use serde::Serialize;
use serde_json::Value;

use super::{Answer, Expected, FLOOD_POSTS, HOME, NODE, copy, stored};
use crate::following::{Backup, until_caught_up};
use crate::harness::{Cli, Dev, Fields, eventually, post};

/// Fields that depend on the moment, or are only wording.
const PASSING: [&str; 5] = ["stale", "why", "serial", "message", "summary"];

/// One node, the personal server that is kept, and another.
struct Scene {
    dev: Dev,
    a: Cli,
    b: Cli,
    public: String,
    private: String,
}

#[test]
#[ignore = "adds a folder to tests/stored"]
fn write_this_release() {
    let out = &stored().join(std::env::var("RELEASE").expect("RELEASE names the folder"));
    assert!(!out.exists(), "a release's files are written only once");
    let mut scene = Scene::new();
    let follower = Backup::of_nodes(&scene.dev, "", &[NODE]);
    scene.manage();
    scene.checkpoint();
    let attached = scene.converse();
    scene.checkpoint();
    scene.flood();
    scene.moderate();
    scene.checkpoint();
    scene.operate();
    // This one is behind the copy of the node, as a backup is after an upgrade.
    until_caught_up(&scene.dev, NODE);
    drop(follower);
    copy(&scene.dev.dir().join("backup"), &out.join("backup-behind"));
    let follower = Backup::of_nodes(&scene.dev, "", &[NODE]);
    let offline = scene.a.post(&scene.public, "to be retracted offline");
    scene.copy_node_with_a_tail(&out.join(NODE));

    let phrase = scene.a.ok(&["key", "phrase"]).text("phrase");
    let reader = scene.dev.add_reader(&phrase);
    let (dev, a) = (&scene.dev, scene.a.clone());
    let groups = [&scene.public, &scene.private].map(String::clone);
    let [public, private] = groups.each_ref().map(String::as_str);
    let shown: [&[&str]; 5] = [
        &["read", public, "general"],
        &["read", private, "general"],
        &["group", "show", public],
        &["members", public],
        &["pins", public],
    ];
    let fresh = |args: &&[&str]| answer(args, reader.fresh(args));
    let audits = [&["audit", public][..], &["audit", private]]
        .each_ref()
        .map(fresh);
    let logged: [&[&str]; 2] = [&["audit-log", public], &["requests", public]];
    let reads = logged.iter().chain(&shown).map(fresh).collect();
    let mut verdicts = dev.verdicts(public, &scene.edit_ids());
    verdicts.iter_mut().for_each(settle);
    a.ok(&["export", public, &dev.file("public.export")]);
    dev.order(NODE, &["backup", &dev.file("cluster.backup")]);
    until_caught_up(dev, NODE);
    drop(follower);

    scene.queue_offline(&offline);
    a.ok(&["export-records", &scene.dev.file("records.jsonl")]);
    let own: [&[&str]; 5] = [
        &["outbox"],
        &["whoami"],
        &["account", "list"],
        &["device", "list"],
        &["group", "list"],
    ];
    let stale = |args: &&[&str]| answer(args, a.ok(args));
    let expected = Expected {
        phrase,
        public: public.into(),
        attached,
        audits: audits.into(),
        verdicts,
        reads,
        offline: shown.iter().chain(&own).map(stale).collect(),
        records: stale(&&["records"][..]),
    };
    scene.dev.kill(HOME);
    for name in [
        HOME,
        "authority",
        "orders",
        "backup",
        "relay.toml",
        "attachment.bin",
        "early.backup",
        "cluster.backup",
        "public.export",
        "records.jsonl",
    ] {
        copy(&scene.dev.dir().join(name), &out.join(name));
    }
    write_expected(out, &expected);
    super::loss::write(&out.join(super::loss::FOLDER));
    super::private::write(&out.join(super::private::FOLDER));
}

pub(super) fn write_expected(out: &Path, expected: &impl Serialize) {
    let text = serde_json::to_string_pretty(expected).unwrap();
    fs::write(out.join("expected.json"), text + "\n").unwrap();
}

/// Drops the [`PASSING`] fields.
fn settle(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|key, _| !PASSING.contains(&key.as_str()));
            fields.values_mut().for_each(settle);
        }
        Value::Array(rows) => rows.iter_mut().for_each(settle),
        _ => {}
    }
}

pub(super) fn answer(args: &[&str], mut output: Value) -> Answer {
    settle(&mut output);
    let args = args.iter().map(|&it| it.into()).collect();
    Answer { args, output }
}

/// Saves each line, which is a command with no quotes.
#[track_caller]
pub(super) fn save_all(member: &Cli, lines: &str) {
    for line in lines.lines() {
        member.ok(&line.split_whitespace().collect::<Vec<_>>());
    }
}

impl Dev {
    /// The names of the node's state files, which change at each checkpoint.
    pub(super) fn layers(&self) -> BTreeSet<OsString> {
        let names = fs::read_dir(self.process(NODE).dir.join("data/state")).unwrap();
        names.map(|it| it.unwrap().file_name()).collect()
    }

    /// Copies the node as a crash would leave it, with no checkpoint since it had these `layers`.
    pub(super) fn copy_node(&self, layers: &BTreeSet<OsString>, to: &Path) {
        self.signal(NODE, Signal::STOP);
        assert_eq!(
            self.layers(),
            *layers,
            "a checkpoint came between; try again"
        );
        copy(&self.process(NODE).dir, to);
        self.signal(NODE, Signal::CONT);
    }
}

impl Scene {
    fn new() -> Self {
        let mut dev = Dev::empty();
        dev.lay_out(&["init", "--shards=2", "--dir", &dev.file("")]);
        dev.add_lone_node(NODE);
        dev.start_node();
        let (a, b) = (dev.add_home(HOME), dev.add_home("other-home"));
        let public = a.found_with(&[&b]);
        let private = a.ok(&["group", "create", "Back room"]).text("group");
        b.ok(&["join", &a.ok(&["invite", "create", &private]).text("code")]);
        a.housemate("lodger").ok(&["join", &public]);
        Self {
            dev,
            a,
            b,
            public,
            private,
        }
    }

    /// An audit waits for a checkpoint that covers all that is saved.
    fn checkpoint(&self) {
        for group in [&self.public, &self.private] {
            self.a.fresh(&["audit", group]);
        }
    }

    fn manage(&self) {
        let (group, b) = (&self.public, self.b.did());
        self.b.ok(&["name", group, "Bé"]);
        let lines = format!(
            "group set {group} --about Boats
             channel create {group} flood
             channel create {group} olds
             channel rename {group} olds news
             channel limit {group} news --read-only true --slow 30s
             channel create {group} attic
             channel close {group} attic
             role create {group} keeper --rank 5 --permissions pin
             role change {group} keeper --permissions pin,hide
             role give {group} keeper {b}"
        );
        save_all(&self.a, &lines);
        let code = self.a.ok(&["invite", "create", group]).text("code");
        self.a.ok(&["invite", "revoke", group, &code]);
        assert_eq!(
            self.b.rejected(&["post", group, "news", "out of turn"]),
            "read_only"
        );
        assert_eq!(
            self.a.rejected(&["post", group, "attic", "too late"]),
            "channel_closed"
        );
    }

    /// Returns the post that has the attachment.
    fn converse(&self) -> String {
        let (a, b, group) = (&self.a, &self.b, &self.public);
        let (first, second) = (a.post(group, "first ⛵"), b.post(group, "a draft"));
        let (regret, hidden) = (a.post(group, "a regret"), b.post(group, "to be hidden"));
        let lines = format!(
            "revise {second} revised
             post {group} general reply --reply-to {first}
             react {first} 👍
             react {first} 🎉
             unreact {first} 🎉
             pin {first}
             pin {second}
             pin {regret}
             move-pin {first}
             unpin {regret}"
        );
        save_all(b, &lines);
        save_all(a, &format!("retract {regret}\n hide {hidden}"));
        assert_eq!(b.rejected(&["react", &regret, "👍"]), "retracted");
        b.post(&self.private, "in confidence");
        a.ok(&["retract", &a.post(&self.private, "a private regret")]);

        let (file, bytes) = (self.dev.file("attachment.bin"), (0..=250u8).cycle());
        fs::write(&file, bytes.take(70_000).collect::<Vec<_>>()).unwrap();
        let attached = a.ok(&["post", group, "general", "a chart", "--attach", &file]);
        attached.text("uri")
    }

    /// These are sent in long runs.
    fn flood(&mut self) {
        self.dev.go_offline("other-home");
        for number in 0..FLOOD_POSTS {
            let mut write = post(&self.public, &format!("post {number}"));
            if let Change::Post { channel, .. } = &mut write.change {
                *channel = "flood".into();
            }
            self.b.api().call(&write).unwrap();
        }
        self.dev.go_online("other-home");
        self.b.ok(&["flush"]);
    }

    fn moderate(&mut self) {
        let group = &self.public;
        let others = ["c", "d", "e", "f", "g", "h"].map(|name| self.b.housemate(name));
        let [c, d, e, f, g, _] = others.each_ref().map(Cli::did);
        others[..4]
            .iter()
            .for_each(|it| drop(it.ok(&["join", group])));
        others[0].post(group, "spam");
        others[3].ok(&["leave", group]);
        save_all(
            &self.a,
            &format!("group door {group} --approval true --joins-per-minute 100"),
        );
        others[4..]
            .iter()
            .for_each(|it| drop(it.ok(&["join", group])));
        let lines = format!(
            "approve {group} {g}
             ban {group} {c} --hide-posts
             timeout {group} {d} 1h
             remove {group} {e}
             ban {group} {f}
             group hand-over {} {}",
            self.private,
            self.b.did()
        );
        save_all(&self.a, &lines);

        let laptop = self.dev.add_paired(&self.b, "laptop");
        laptop.post(group, "from a lost laptop");
        let key = laptop.ok(&["whoami"]).text("device");
        self.dev.kill("laptop");
        self.b.ok(&["device", "revoke", &key]);
    }

    /// What the catalog keeps.
    fn operate(&self) {
        let (dev, purged) = (&self.dev, self.b.post(&self.public, "to be purged"));
        let suspended = self.b.ok(&["group", "create", "Suspended"]).text("group");
        dev.order(NODE, &["backup", &dev.file("early.backup")]);
        dev.order(NODE, &["purge", &self.public, &purged]);
        dev.order(NODE, &["suspend", &suspended]);
        dev.order(NODE, &["suspend", &self.private]);
        dev.order(NODE, &["resume", &self.private]);
        for command in [
            &["credentials", "--authority=authority", "--out=revoked"][..],
            &["revoke", "revoked", "--config=node-1/config.toml"],
        ] {
            assert!(dev.relay(command).output().unwrap().status.success());
        }
        dev.order(NODE, &["label", "1", "--zone", "a"]);
        dev.order(
            NODE,
            &["replace-key", "--authority", &dev.file("authority")],
        );
        dev.add_relay("relay.toml", &dev.process(NODE).address);
    }

    /// Copies the node as a crash would leave it, with edits that are only in its write-ahead log.
    fn copy_node_with_a_tail(&self, to: &Path) {
        let (dev, a, b) = (&self.dev, &self.a, &self.b);
        let stored = b.post(&self.public, "to be retracted in the tail");
        self.checkpoint();
        let before = dev.layers();
        b.ok(&["revise", &stored, "revised in the tail"]);
        b.ok(&["retract", &stored]);
        assert_eq!(a.rejected(&["react", &stored, "👍"]), "retracted");
        a.post(&self.private, "private, in the tail");
        b.post(&self.public, "last in the tail");
        for text in ["private, in the tail", "last in the tail"] {
            eventually("its body is on disk", || {
                !dev.files_holding(NODE, text).is_empty()
            });
        }
        dev.copy_node(&before, to);
    }

    /// The public group's edits, but for nine in ten of the posts that were saved.
    fn edit_ids(&self) -> Vec<Value> {
        let outboxes = [&self.a, &self.b].map(|member| member.ok(&["outbox"]));
        let edits = outboxes
            .iter()
            .flat_map(|it| it["edits"].as_array().unwrap());
        let edits = edits
            .filter(|edit| edit["group"] == self.public)
            .enumerate();
        let edits = edits.filter(|(place, edit)| {
            edit["action"] != "post" || place % 10 == 0 || edit["status"] != "saved"
        });
        edits.map(|(_, edit)| edit["id"].clone()).collect()
    }

    /// Leaves the personal server with edits of its own to send, and one of another's to carry.
    fn queue_offline(&mut self, retracted: &str) {
        let (dev, a, b, group) = (&mut self.dev, &self.a, &self.b, &self.public);
        a.texts(&self.private);
        a.texts(group);
        a.fresh(&["members", group]);
        a.fresh(&["pins", group]);
        eventually("the view is on disk", || {
            !dev.files_holding(HOME, "last in the tail").is_empty()
        });
        dev.go_offline(HOME);
        dev.go_offline("other-home");
        b.queue(&["post", group, "general", "carried"]);
        assert_eq!(b.meet_once(a)["given"], 1);
        dev.kill("other-home");
        let queued = a.queue(&["post", group, "general", "queued"]).text("uri");
        a.queue(&["revise", &queued, "queued, and revised"]);
        a.queue(&["retract", retracted]);
        dev.go_offline(HOME);
    }
}
