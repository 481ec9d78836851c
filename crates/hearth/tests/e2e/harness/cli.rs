//! One member's command line.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use hearth_home::Client;
use hearth_home::api::{self, Change};
use serde_json::Value;

use super::{HEARTH, PATIENCE, eventually};

/// The exit code of a rejected write.
pub(crate) const REJECTED: i32 = 3;
/// The exit code of a write that is still pending.
pub(crate) const PENDING: i32 = 4;

/// `hearth --home FOLDER`.
#[derive(Clone)]
pub(crate) struct Cli {
    pub(crate) home: PathBuf,
    member: Option<String>,
    input: String,
}

/// What a command did.
#[derive(Debug)]
pub(crate) struct Ran {
    pub(crate) code: i32,
    pub(crate) out: String,
    pub(crate) err: String,
}

impl Ran {
    #[track_caller]
    pub(crate) fn json(&self) -> Value {
        serde_json::from_str(&self.out).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }
}

/// Reading JSON briefly.
pub(crate) trait Fields {
    /// The string under `key`.
    fn text(&self, key: &str) -> String;
    /// The value of `key` in each row of the array under `rows`.
    fn column(&self, rows: &str, key: &str) -> Vec<Value>;
}

impl Fields for Value {
    #[track_caller]
    fn text(&self, key: &str) -> String {
        self[key]
            .as_str()
            .unwrap_or_else(|| panic!("no {key} in {self}"))
            .into()
    }

    #[track_caller]
    fn column(&self, rows: &str, key: &str) -> Vec<Value> {
        let rows = self[rows]
            .as_array()
            .unwrap_or_else(|| panic!("no {rows} in {self}"));
        rows.iter()
            .map(|row| row.get(key).expect("the key is there").clone())
            .collect()
    }
}

impl Cli {
    pub(crate) fn new(home: &Path) -> Self {
        Self {
            home: home.into(),
            member: None,
            input: String::new(),
        }
    }

    /// Adds another member to the same personal server.
    pub(crate) fn housemate(&self, name: &str) -> Self {
        self.ok(&["account", "add", name]);
        Self {
            member: Some(name.into()),
            ..self.clone()
        }
    }

    /// The same, with this on standard input.
    pub(crate) fn typing(&self, input: &str) -> Self {
        Self {
            input: input.into(),
            ..self.clone()
        }
    }

    pub(crate) fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(HEARTH);
        command
            .env_remove("HEARTH_AS")
            .env("HEARTH_ORDERS", self.home.join("orders"))
            .arg("--home")
            .arg(&self.home);
        command
            .args(self.member.iter().flat_map(|name| ["--as", name]))
            .args(args);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }

    /// Runs a command exactly as given.
    pub(crate) fn run(&self, args: &[&str]) -> Ran {
        let mut child = self.command(args).spawn().unwrap();
        // A command need not read its input.
        let _ = child.stdin.take().unwrap().write_all(self.input.as_bytes());
        let output = child.wait_with_output().unwrap();
        Ran {
            code: output.status.code().unwrap(),
            out: String::from_utf8(output.stdout).unwrap(),
            err: String::from_utf8(output.stderr).unwrap(),
        }
    }

    /// Runs a command that must exit with `code`, and returns its JSON.
    #[track_caller]
    pub(crate) fn expect(&self, code: i32, args: &[&str]) -> Value {
        let wait = if code == PENDING {
            0
        } else {
            PATIENCE.as_secs()
        };
        let ran = self.run(&[args, &["--json", "--wait", &wait.to_string()]].concat());
        assert_eq!(ran.code, code, "{args:?}: {ran:?}");
        ran.json()
    }

    /// Runs a command that must succeed, or a write that must be saved.
    #[track_caller]
    pub(crate) fn ok(&self, args: &[&str]) -> Value {
        self.expect(0, args)
    }

    /// Makes a write that must be rejected, and returns the reason.
    #[track_caller]
    pub(crate) fn rejected(&self, args: &[&str]) -> String {
        self.expect(REJECTED, args).text("reason")
    }

    /// Queues a write without waiting.
    #[track_caller]
    pub(crate) fn queue(&self, args: &[&str]) -> Value {
        self.expect(PENDING, args)
    }

    /// Queues a change to private that sets the whole profile, so that it can lose or wait as earlier releases' could.
    /// That is what is left of a change to private and to the About, once the edit that only shuts is abandoned.
    #[track_caller]
    pub(crate) fn queue_whole_change_to_private(&self, group: &str) -> Value {
        let change = Change::SetProfile {
            name: None,
            about: Some("Mondays".into()),
            public: Some(false),
            open: None,
            replaces: None,
            saw: None,
        };
        let group = Some(group.into());
        let edits = self
            .api()
            .call(&api::Write {
                group: group.clone(),
                change,
            })
            .unwrap()
            .edits;
        let change = Change::Abandon { edit: edits[0].id };
        self.api().call(&api::Write { group, change }).unwrap();
        serde_json::to_value(&edits[1]).unwrap()
    }

    /// Runs a command that must fail, and returns its message.
    #[track_caller]
    pub(crate) fn fails(&self, args: &[&str]) -> String {
        self.expect(1, args).text("message")
    }

    /// Runs a read until the host confirms it, which on a busy machine may not be the first time.
    /// Whatever is confirmed must show every write that was saved before.
    #[track_caller]
    pub(crate) fn fresh(&self, args: &[&str]) -> Value {
        let mut read = Value::Null;
        eventually("a fresh read", || {
            read = self.run(&[args, &["--json"]].concat()).json();
            assert!(
                read["error"].is_null() || read["error"] == "unavailable",
                "{read}"
            );
            read["stale"] == false
        });
        read
    }

    pub(crate) fn did(&self) -> String {
        self.ok(&["whoami"]).text("did")
    }

    /// Founds a public group that `others` join.
    #[track_caller]
    pub(crate) fn found_with(&self, others: &[&Self]) -> String {
        let group = self
            .ok(&["group", "create", "Saltmarsh Makers", "--public"])
            .text("group");
        for other in others {
            other.ok(&["join", &group]);
        }
        group
    }

    /// Posts to "general", and returns the post's address.
    #[track_caller]
    pub(crate) fn post(&self, group: &str, text: &str) -> String {
        self.ok(&["post", group, "general", text]).text("uri")
    }

    /// Each post of "general" in a fresh read: its text, or else its status in brackets.
    #[track_caller]
    pub(crate) fn texts(&self, group: &str) -> Vec<String> {
        let read = self.fresh(&["read", group, "general", "--limit", "10000"]);
        let shown = |post: &Value| match post["text"].as_str() {
            Some(text) => text.to_owned(),
            None => format!("({})", post.text("status")),
        };
        read["posts"]
            .as_array()
            .unwrap()
            .iter()
            .map(shown)
            .collect()
    }

    /// The outbox's row for the edit that a write reported.
    #[track_caller]
    pub(crate) fn edit(&self, written: &Value) -> Value {
        let outbox = self.ok(&["outbox"]);
        let mut edits = outbox["edits"].as_array().unwrap().iter();
        edits
            .find(|edit| edit["id"] == written["id"])
            .expect("it is in the outbox")
            .clone()
    }

    /// The same, once it has a verdict.
    #[track_caller]
    pub(crate) fn verdict(&self, written: &Value) -> Value {
        // A second look could find it pending again, in a new epoch.
        let mut edit = Value::Null;
        eventually("a verdict", || {
            edit = self.edit(written);
            edit["status"] != "pending"
        });
        edit
    }

    /// The local API itself, for work that would take too many commands.
    pub(crate) fn api(&self) -> Client {
        Client::find(&self.home)
            .unwrap()
            .acting_as(self.member.clone())
    }

    /// Queues this many posts to "general", and returns their texts.
    pub(crate) fn queue_posts(&self, group: &str, count: usize) -> Vec<String> {
        let (api, texts) = (
            self.api(),
            (0..count).map(|number| format!("post {number}")),
        );
        texts
            .inspect(|text| drop(api.call(&post(group, text)).unwrap()))
            .collect()
    }
}

/// The request that posts `text` to "general".
pub(crate) fn post(group: &str, text: &str) -> api::Write {
    let (channel, text) = ("general".into(), text.into());
    let change = Change::Post {
        bot: false,
        channel,
        text,
        parent: None,
        uncached: false,
        files: Vec::new(),
    };
    api::Write {
        group: Some(group.into()),
        change,
    }
}
