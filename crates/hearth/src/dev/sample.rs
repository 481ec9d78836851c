//! Waiting until everything answers, and making the sample group.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_core::Profile;
use hearth_home::Client;
use hearth_home::api::{
    Change, EditState, GetStatus, ListOutbox, MakeWebLink, SetSignUps, Settle, Status, Write,
};
use hearth_server::ops::admin::AdminArgs;
use serde::de::IgnoredAny;

use super::plan::Plan;

const PATIENCE: Duration = Duration::from_secs(60);
/// How many may use the invite that each run prints, for how long, and how long it may take to save.
const NEWCOMERS: u32 = 100;
const INVITE_MS: u64 = 24 * 3_600_000;
const INVITE_PATIENCE: Duration = Duration::from_secs(15);

/// What there is to try.
pub(super) struct Sample {
    pub(super) group: String,
    /// A link that signs in each member.
    pub(super) links: [String; 2],
    /// A link with which a newcomer signs up on the first member's server.
    pub(super) invite: String,
}

/// Returns once the cluster is ready and the sample group is there.
pub(super) fn prepare(plan: &Plan) -> Result<Sample> {
    let config = ureq::Agent::config_builder().proxy(None);
    let agent: ureq::Agent = config.timeout_global(Some(PATIENCE)).build().into();
    for node in &plan.processes {
        if let Some(admin) = node.admin {
            let operator = AdminArgs {
                config: Some(node.dir.join("config.toml")),
                ..AdminArgs::default()
            };
            wait_for(&node.name, || {
                // If the folder is a copy, its members were copied with it, and so know of no more.
                operator
                    .client()
                    .ok()?
                    .post::<IgnoredAny>("/moved", &())
                    .ok()?;
                agent.get(format!("http://{admin}/ready")).call().ok()
            })?;
        }
    }
    let homes = plan.homes().map(|folder| {
        wait_for(&folder.display().to_string(), || {
            let home = Client::find(folder).ok()?;
            home.call(&GetStatus {}).ok()?.connected.then_some(home)
        })
    });
    let homes = homes.collect::<Result<Vec<_>>>()?;
    let earlier = homes[0].call(&ListOutbox::default())?.edits;
    let group = match earlier.first() {
        Some(founding) => founding.group.to_string(),
        None => make_group(&homes[0], &homes[1]).context("cannot make the sample group")?,
    };
    let link = |home: &Client| home.call(&MakeWebLink {}).map(|made| made.link);
    let links = [link(&homes[0])?, link(&homes[1])?];
    // An earlier run may have left the first member out of the group.
    let invite = invite(&homes[0], &group).unwrap_or_else(|error| format!("(none: {error})"));
    Ok(Sample {
        group,
        links,
        invite,
    })
}

fn invite(home: &Client, group: &str) -> Result<String> {
    home.call(&SetSignUps {
        group: group.into(),
        people: Some(NEWCOMERS),
        disk_bytes: None,
    })?;
    let change = Change::CreateInvite {
        uses: NEWCOMERS,
        lasts_ms: INVITE_MS,
    };
    let written = home.call(&Write {
        group: Some(group.into()),
        change,
    })?;
    settle(home, &written.edits, INVITE_PATIENCE)?;
    written.link.context("the invite has no link")
}

fn wait_for<T>(name: &str, mut ready: impl FnMut() -> Option<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        if let Some(value) = ready() {
            return Ok(value);
        }
        ensure!(
            started.elapsed() < PATIENCE,
            "{name} was not ready after {PATIENCE:?}; see the files in logs/"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn make_group(a: &Client, b: &Client) -> Result<String> {
    let profile = Profile {
        name: "Fireside".into(),
        about: "A sample group, to try things in.".into(),
        public: true,
        open: true,
    };
    let group = save(a, None, Change::Found { profile })?.group.to_string();
    let post = |text: &str, parent| Change::Post {
        bot: false,
        channel: "general".into(),
        text: text.into(),
        parent,
        uncached: false,
        files: Vec::new(),
    };
    let welcome = "Welcome! This post has its number, so a majority of the nodes has it on disk.";
    let welcome = save(a, Some(&group), post(welcome, None))?.uri;
    save(b, Some(&group), Change::Join {})?;
    for (home, name) in [(a, "Ash"), (b, "Birch")] {
        save(home, Some(&group), Change::SetName { name: name.into() })?;
    }
    let answer = "And this text is mine. If I retract it, every server erases it.";
    save(b, Some(&group), post(answer, welcome))?;
    Ok(group)
}

fn save(home: &Client, group: Option<&str>, change: Change) -> Result<EditState> {
    let group = group.map(Into::into);
    settle(home, &home.call(&Write { group, change })?.edits, PATIENCE)
}

fn settle(home: &Client, written: &[EditState], patience: Duration) -> Result<EditState> {
    let mut settled = home.call(&Settle {
        edits: written.iter().map(|edit| edit.id).collect(),
        wait_ms: patience.as_millis() as u32,
    })?;
    for edit in &settled.edits {
        let why = edit.message.as_deref().unwrap_or_default();
        ensure!(edit.status == Status::Saved, "{why}");
    }
    Ok(settled.edits.swap_remove(0))
}
