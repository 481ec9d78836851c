//! What each release stored is still read whole.
//!
//! `tests/stored/VERSION` holds what [`writing`] made with that release, and is never changed. Its
//! cluster has one node, and authors stay away while that is read, so nothing can be made good from
//! elsewhere.

mod invites;
mod loss;
mod orders;
mod private;
mod writing;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use hearth_client::Network;
use hearth_client::replay::{self, Depth, Download, Request};
use hearth_core::wire::call::Log;
use hearth_core::{Device, Effect, Entry, SecretKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, agent, eventually};

const NODE: &str = "node-1";
const HOME: &str = "home";
/// Enough posts for several pages and blocks. They are in a channel of their own.
const FLOOD_POSTS: usize = 300;

/// `expected.json`: what the release itself answered.
#[derive(Serialize, Deserialize)]
struct Expected {
    /// The recovery phrase of the personal server's first member.
    phrase: String,
    public: String,
    /// The post that has `attachment.bin`.
    attached: String,
    /// Both groups' roots.
    audits: Vec<Answer>,
    /// Those of the public group's edits.
    verdicts: Vec<Value>,
    /// What that member reads from the host.
    reads: Vec<Answer>,
    /// What they read from the personal server alone.
    offline: Vec<Answer>,
    records: Answer,
}

/// A command, and its JSON.
#[derive(Serialize, Deserialize)]
struct Answer {
    args: Vec<String>,
    output: Value,
}

impl Answer {
    fn args(&self) -> Vec<&str> {
        self.args.iter().map(String::as_str).collect()
    }

    #[track_caller]
    fn check(&self, output: &Value) {
        check_holds(output, &self.output, &self.args.join(" "));
    }
}

/// Checks that `value` is `model`, but for any new fields, since a later release may print more.
#[track_caller]
fn check_holds(value: &Value, model: &Value, path: &str) {
    match (value, model) {
        (Value::Object(_), Value::Object(fields)) => {
            for (key, model) in fields {
                // A timeout is shown only while it lasts. The roots still cover the stored time.
                let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
                let is_over =
                    key == "timeout_until" && model.as_u64().is_some_and(|it| it <= now_ms);
                let model = if is_over { &Value::Null } else { model };
                // Earlier releases listed a lost edit as rejected.
                let lost = fields
                    .get("reason")
                    .filter(|it| key == "status" && *it == "lost");
                let model = lost.unwrap_or(model);
                check_holds(&value[key], model, &format!("{path} .{key}"));
            }
        }
        (Value::Array(rows), Value::Array(models)) if rows.len() == models.len() => {
            for (place, model) in models.iter().enumerate() {
                check_holds(&rows[place], model, &format!("{path} [{place}]"));
            }
        }
        _ => assert_eq!(value, model, "{path}"),
    }
}

fn stored() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored")
}

/// Copies a file or a folder, for its owner's eyes only. Git keeps no such permissions.
pub(crate) fn copy(from: &Path, to: &Path) {
    if from.is_file() {
        fs::copy(from, to).unwrap();
        return fs::set_permissions(to, PermissionsExt::from_mode(0o600)).unwrap();
    }
    fs::create_dir_all(to).unwrap();
    for item in fs::read_dir(from).unwrap().map(Result::unwrap) {
        copy(&item.path(), &to.join(item.file_name()));
    }
}

/// A copy of each release's files, with nothing running.
fn releases() -> impl Iterator<Item = (Dev, Expected)> {
    releases_with(".", "expected.json")
}

/// The same for one folder of each release that has `needed` in it.
fn releases_with<T: DeserializeOwned>(
    folder: &str,
    needed: &str,
) -> impl Iterator<Item = (Dev, T)> + use<T> {
    let folders = (fs::read_dir(stored()).unwrap()).map(|it| it.unwrap().path().join(folder));
    let folders = Vec::from_iter(folders.filter(|it| it.join(needed).exists()));
    assert!(!folders.is_empty());
    folders.into_iter().map(|folder| {
        let dev = Dev::empty();
        copy(&folder, dev.dir());
        let expected = fs::read(dev.dir().join("expected.json")).unwrap();
        (dev, serde_json::from_slice(&expected).unwrap())
    })
}

impl Dev {
    /// Restores a backup to one node, and starts that.
    fn start_from_backup(&mut self, backup: &str, host_key: &str) {
        self.restore_node(backup, host_key);
        self.add_lone_node(NODE);
        self.start_node();
    }

    /// Puts what a backup holds in the place of the node's folder.
    fn restore_node(&self, backup: &str, host_key: &str) {
        let [backup, key, restored] = [backup, host_key, "restored"].map(|it| self.file(it));
        for old in [&restored, &self.file(NODE)] {
            fs::remove_dir_all(old).ok();
        }
        self.lay_out(&[
            "restore",
            "--real",
            "--without-orders",
            &backup,
            "--host-key",
            &key,
            "--dir",
            &restored,
        ]);
        fs::rename(self.dir().join("restored").join(NODE), self.file(NODE)).unwrap();
    }

    fn file(&self, name: &str) -> String {
        self.dir().join(name).to_str().unwrap().into()
    }

    /// Runs `hearth cluster init` or `restore`, for one node.
    fn lay_out(&self, args: &[&str]) {
        let node = "--node=127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702";
        let args = [&["cluster"], args, &[node, "--anyone-may-found"]].concat();
        let ran = Cli::new(self.dir()).run(&args);
        assert_eq!(ran.code, 0, "{ran:?}");
    }

    fn start_node(&mut self) {
        self.restart(NODE);
        // A release's folder is a copy.
        self.say_moved(NODE);
        self.until_ready(NODE);
    }

    /// A new device of the member's, which holds nothing yet.
    fn add_reader(&mut self, phrase: &str) -> Cli {
        let reader = self.add_home("reader");
        reader.typing(phrase).ok(&["account", "recover"]);
        reader
    }

    /// The verdicts that the node has on these edits.
    fn verdicts(&self, group: &str, ids: &[Value]) -> Vec<Value> {
        let node = &self.process(NODE).address;
        let call = agent().post(format!("http://{node}/xrpc/example.hearth.getVerdicts"));
        let input = json!({"group": group, "ids": ids}).to_string();
        let reply = call.content_type("application/json").send(input).unwrap();
        let reply: Value = serde_json::from_reader(reply.into_body().into_reader()).unwrap();
        reply["verdicts"].as_array().unwrap().clone()
    }

    /// The whole of a public group's log.
    fn entries(&self, group: &str) -> Vec<Entry> {
        let node = &self.process(NODE).address;
        let url = format!("http://{node}/xrpc/example.hearth.getLog?group={group}");
        let mut entries = Vec::new();
        loop {
            let call = agent().get(format!("{url}&after={}", entries.len()));
            let reply = call.call().unwrap().into_body().read_to_vec().unwrap();
            let Some(frame) = serde_json::from_slice::<Log>(&reply).unwrap().frame else {
                return entries;
            };
            let part = frame.entries(&frame.header.unverified().unwrap(), None);
            entries.extend(part.unwrap().into_iter().map(|it| it.entry));
        }
    }

    /// Audits groups with the `seed` of the host's key, or of their owner's root key. No device reads a private
    /// one that has yet to be sealed, and its sealing would add entries.
    fn check_roots(&self, seed: Vec<u8>, audits: &[Answer]) {
        let root = Device::root(SecretKey::from_seed(&seed.try_into().unwrap()));
        for audit in audits {
            let network = Network::new(vec![self.process(NODE).address.parse().unwrap()]);
            let group = audit.args[1].parse().unwrap();
            let request = Request {
                member: Some(root.clone()),
                evidence: true,
                newest: true,
                ..Request::new(network, group)
            };
            let mut log = Download::start(request).unwrap();
            let it = replay::check(&mut log, Depth::Audit, &mut |_, _| {}).unwrap();
            audit.check(&json!({
                "group": group, "sound": true, "seq": it.seq, "logRoot": it.log_root, "stateRoot": it.state_root,
            }));
        }
    }

    /// Checks a node's roots and verdicts.
    fn check_log(&self, expected: &Expected) {
        let host = fs::read_to_string(self.file("authority/host.key")).unwrap();
        let seed = data_encoding::HEXLOWER.decode(host.trim().as_bytes());
        self.check_roots(seed.unwrap(), &expected.audits);
        let ids: Vec<_> = (expected.verdicts.iter().map(|it| it["id"].clone())).collect();
        let verdicts = self.verdicts(&expected.public, &ids);
        check_holds(&verdicts.into(), &expected.verdicts[..].into(), "verdicts");
    }

    #[track_caller]
    fn check_attachment(&self, member: &Cli, expected: &Expected) {
        let saved = self.file("saved.bin");
        member.ok(&[
            "save",
            &expected.attached,
            &saved,
            "--group",
            &expected.public,
        ]);
        assert!(fs::read(saved).unwrap() == fs::read(self.file("attachment.bin")).unwrap());
    }

    #[track_caller]
    fn check_no_errors(&self, name: &str) {
        let log = fs::read_to_string(self.file(&format!("logs/{name}.log"))).unwrap();
        assert!(!log.contains("ERROR"), "{log}");
    }
}

#[test]
fn a_nodes_folder_and_a_members_export_give_the_same_roots_verdicts_and_bodies() {
    for (mut dev, expected) in releases() {
        dev.add_lone_node(NODE);
        dev.start_node();
        dev.check_log(&expected);
        let reader = dev.add_reader(&expected.phrase);
        for audit in &expected.audits {
            audit.check(&reader.fresh(&audit.args()));
        }
        for read in &expected.reads {
            read.check(&reader.fresh(&read.args()));
        }
        let flood = reader.fresh(&["read", &expected.public, "flood", "--limit", "1000"]);
        let texts: Vec<_> = (0..FLOOD_POSTS).map(|it| format!("post {it}")).collect();
        assert_eq!(flood.column("posts", "text"), texts);
        dev.check_attachment(&reader, &expected);

        let relay = dev.start_relay("relay.toml", &dev.process(NODE).address);
        let audit = &expected.audits[0];
        audit.check(&reader.fresh(&[&audit.args()[..], &["--server", &relay.address]].concat()));
        dev.check_no_errors(NODE);

        // With no host, the edits that are pending stay so.
        dev.kill(NODE);
        reader.ok(&["import-records", &dev.file("records.jsonl")]);
        expected.records.check(&reader.ok(&["records"]));
    }
}

#[test]
fn the_devices_that_a_releases_groups_revoked_are_listed_for_the_whole_host() {
    for (mut dev, expected) in releases() {
        dev.add_lone_node(NODE);
        let path = dev.process(NODE).dir.join("data/revoked-devices");
        dev.start_node();
        let list = fs::read_to_string(path).unwrap();
        // A list that has its checksums already is kept as it is, with the note wherever it stood.
        let (before, after) = list.split_once("whole").expect("the search is noted");
        let line = [before, after].concat();
        let (listed, _checksum) = line.rsplit_once(' ').unwrap();
        let revoked = dev.entries(&expected.public).into_iter();
        let revoked = Vec::from_iter(revoked.filter_map(|entry| match entry.effect {
            Effect::RevokeKey { key } => Some(format!("{} {key}", entry.author)),
            _ => None,
        }));
        assert_eq!(revoked.len(), 1);
        assert_eq!(listed.trim(), revoked[0]);
    }
}

#[test]
fn a_personal_servers_folder_is_whole_and_its_outbox_drains() {
    for (mut dev, mut expected) in releases() {
        // The first release left a text in the view until its retraction was saved.
        let posts = (expected.offline.iter_mut())
            .filter_map(|read| read.output.get_mut("posts")?.as_array_mut());
        for post in posts
            .flatten()
            .filter(|it| it["text"] == "to be retracted offline")
        {
            (post["status"], post["text"]) = ("unavailable".into(), Value::Null);
        }
        dev.add_lone_node(NODE);
        let member = dev.add_home(HOME);
        for read in expected.offline.iter().chain([&expected.records]) {
            read.check(&member.ok(&read.args()));
        }
        assert_eq!(
            member.ok(&["key", "phrase"]).text("phrase"),
            expected.phrase
        );
        dev.check_attachment(&member, &expected);
        let pending = member.ok(&["outbox", "--status", "pending"]);

        dev.start_node();
        for edit in pending["edits"].as_array().unwrap() {
            assert_eq!(member.verdict(edit)["status"], "saved");
        }
        eventually("all that was queued or carried is shown", || {
            let texts = member.texts(&expected.public);
            let shows = |text| texts.iter().any(|it| it == text);
            shows("queued, and revised") && shows("carried") && !shows("to be retracted offline")
        });
        dev.check_no_errors(HOME);
    }
}

/// To clocks that are set back a year, a release's log is one that a wrong clock left ahead.
#[cfg(target_os = "linux")]
#[test]
fn a_log_that_a_release_left_ahead_of_the_clocks_is_reset_and_passes_its_audit() {
    for (mut dev, expected) in releases() {
        const YEAR_S: u64 = 365 * 86_400;
        let dated = expected
            .reads
            .iter()
            .map(|read| &read.output["posts"][0]["time"]);
        let then_s = dated.filter_map(Value::as_u64).next().unwrap() / 1000 - YEAR_S;
        let shift_s = then_s as i64 - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        dev.add_lone_node(NODE);
        dev.fit_clock(NODE, shift_s);
        dev.start_node();
        let member = dev.add_reader(&expected.phrase);
        dev.restart_with_clock("reader", shift_s);

        member.post(&expected.public, "back in time");
        let dates = (member.fresh(&["read", &expected.public])).column("posts", "time");
        assert!(dates.last().unwrap().as_u64().unwrap() / 1000 < then_s + 3600);
        assert_eq!(member.ok(&["audit", &expected.public])["sound"], true);
        dev.check_no_errors(NODE);
    }
}

#[test]
fn a_backup_and_a_groups_export_give_the_same_roots() {
    for (mut dev, expected) in releases() {
        let nobody = Cli::new(&dev.dir().join("nobody"));
        expected.audits[0].check(&nobody.ok(&["audit", &dev.file("public.export")]));

        dev.start_from_backup("cluster.backup", "authority/host.key");
        dev.check_log(&expected);
        dev.check_no_errors(NODE);
    }
}
