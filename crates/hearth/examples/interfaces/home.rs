//! A member who goes through their personal server, by its API or by the command line.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hearth_core::{Did, Profile};
use hearth_home::Client;
use hearth_home::api::{Change, EditState, GetStatus, ListMembers, Members, Read};
use hearth_home::api::{RetractAll, Settle, Status, Timeline, Write};

use crate::{Interface, PAGE_POSTS, Place};

const WAIT_MS: u32 = 60_000;

pub(crate) struct Home {
    folder: PathBuf,
    api: Client,
    /// The program, if commands are to be used.
    hearth: Option<PathBuf>,
}

impl Home {
    pub(crate) fn new(folder: PathBuf, hearth: Option<&Path>) -> Result<Self> {
        Ok(Self {
            api: Client::find(&folder)?,
            hearth: hearth.map(Into::into),
            folder,
        })
    }

    /// What a command prints, or `None` if this member uses the API.
    fn command(&self, words: &str) -> Result<Option<Vec<u8>>> {
        let Some(hearth) = &self.hearth else {
            return Ok(None);
        };
        let mut command = Command::new(hearth);
        command
            .arg("--home")
            .arg(&self.folder)
            .args(["--json", "--wait", "60"]);
        let output = command.args(words.split(' ')).output()?;
        ensure!(output.status.success(), "{output:?}");
        Ok(Some(output.stdout))
    }

    /// Makes one change, which the command `words` also makes.
    fn save(&self, place: Option<Place>, change: Change, words: &str) -> Result<()> {
        if self.command(words)?.is_some() {
            return Ok(());
        }
        self.settle(&self.write(place, change)?)
    }

    fn write(&self, place: Option<Place>, change: Change) -> Result<Vec<EditState>> {
        let group = place.map(|place| place.group.to_string());
        Ok(self.api.call(&Write { group, change })?.edits)
    }

    fn settle(&self, edits: &[EditState]) -> Result<()> {
        for edits in edits.chunks(1000) {
            let settled = self.api.call(&Settle {
                edits: edits.iter().map(|edit| edit.id).collect(),
                wait_ms: WAIT_MS,
            })?;
            for edit in settled.edits {
                ensure!(edit.status == Status::Saved, "{edit:?}");
            }
        }
        Ok(())
    }
}

fn post(text: &str) -> Change {
    Change::Post {
        bot: false,
        channel: "general".into(),
        text: text.into(),
        parent: None,
        uncached: false,
        files: Vec::new(),
    }
}

impl Interface for Home {
    fn found(&mut self) -> Result<()> {
        let profile = Profile {
            name: "Timed".into(),
            ..Profile::default()
        };
        self.save(None, Change::Found { profile }, "group create Timed")
    }

    fn join(&mut self, place: Place) -> Result<Did> {
        self.save(
            Some(place),
            Change::Join {},
            &format!("join {}", place.group),
        )?;
        Ok(self.api.call(&GetStatus {})?.did)
    }

    fn post(&mut self, place: Place, text: &str) -> Result<()> {
        let words = format!("post {} general {text}", place.group);
        self.save(Some(place), post(text), &words)
    }

    fn ban(&mut self, place: Place, member: Did) -> Result<()> {
        let words = format!("ban {} {member}", place.group);
        self.save(
            Some(place),
            Change::Ban {
                member,
                on: true,
                reason: None,
            },
            &words,
        )
    }

    fn page(&mut self, Place { group, .. }: Place, before: u32) -> Result<Vec<Option<String>>> {
        let page: Timeline =
            match self.command(&format!("read {group} general --before {before}"))? {
                Some(printed) => serde_json::from_slice(&printed)?,
                None => self.api.call(&Read {
                    group: group.to_string(),
                    channel: "general".into(),
                    before: Some(before),
                    limit: PAGE_POSTS,
                })?,
            };
        Ok(page.posts.into_iter().map(|post| post.text).collect())
    }

    fn member(&mut self, Place { group, .. }: Place, from: u32) -> Result<Did> {
        let found: Members =
            match self.command(&format!("members {group} --from {from} --limit 1"))? {
                Some(printed) => serde_json::from_slice(&printed)?,
                None => self.api.call(&ListMembers {
                    group: group.to_string(),
                    from,
                    limit: 1,
                })?,
            };
        Ok(found.members.first().context("no such member")?.did)
    }

    fn post_many(&mut self, place: Place, count: usize) -> Result<()> {
        let mut edits = Vec::new();
        for _ in 0..count {
            edits.extend(self.write(Some(place), post("again"))?);
        }
        self.settle(&edits)
    }

    fn retract_all(&mut self, Place { group, .. }: Place) -> Result<()> {
        if self.command(&format!("retract-all {group}"))?.is_some() {
            return Ok(());
        }
        let group = Some(group.to_string());
        self.settle(&self.api.call(&RetractAll { group })?.edits)
    }
}
