//! The owner and the first group: making them, and telling the operator how to get in.

use std::fs;
use std::io::{ErrorKind, IsTerminal, stdout};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hearth_core::{Did, GroupId, Profile};
use hearth_home::api::{
    Change, CheckPhrase, GetStatus, ListResidents, ListSignUps, MakeWebLink, SetSignUps, Settle,
    ShowGroup, Status, WhoAmI, WriteOnce, Written,
};
use hearth_home::{Client, Error};
use serde::{Deserialize, Serialize};

use super::node::Node;
use crate::new_file::replace_file;
use crate::output::{self, quoted};

const FILE: &str = "community.json";
/// How many may use the invite that the first run prints, and for how many days.
const NEWCOMERS: u32 = 100;
const INVITE_DAYS: u64 = 7;
const VERDICT_WAIT_MS: u32 = 10_000;
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// How often a wait says what it is for.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(30);

/// What is remembered once the community is founded.
#[derive(Serialize, Deserialize)]
pub(super) struct Community {
    pub(super) owner: Did,
    group: GroupId,
    /// The node's address, as the cluster was last told it.
    url: String,
    /// Whether its first links have been printed.
    is_announced: bool,
}

/// The personal server's first member, whom it makes if it has none.
pub(super) fn make_owner(folder: &Path) -> Did {
    until("the personal server", || {
        Ok(Client::find(&home(folder))?.call(&WhoAmI {})?.did)
    })
}

impl Community {
    pub(super) fn load(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(FILE);
        let read = || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => anyhow::Ok(Some(serde_json::from_slice(&read?)?)),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Founds a private group, which takes only those who are invited.
    pub(super) fn found(folder: &Path, node: &Node, owner: Did, name: String) -> Result<Self> {
        let home = connected(folder, owner);
        let profile = Profile {
            name,
            about: String::new(),
            public: false,
            open: false,
        };
        let written = save(
            &home,
            None,
            Change::Found { profile },
            Some("the first group"),
        );
        let edits = written.context("cannot found the first group")?.edits;
        let group = edits.first().context("the founding made no edit")?.group;
        until("the node", || node.announce_url(true));
        let url = node.url();
        let community = Self {
            owner,
            group,
            url,
            is_announced: false,
        };
        community.store(folder)?;
        Ok(community)
    }

    /// Waits until members can sign up, and says so. A link in a log lets in whoever reads that, so links are
    /// printed only once, or to a terminal.
    pub(super) fn welcome(mut self, folder: &Path, node: &Node) -> Result<()> {
        let is_new = !self.is_announced;
        let hearth = format!("hearth --home {}", quoted(&home(folder)));
        let hearth = match self.until_owner_is_here(folder, &hearth) {
            true => hearth,
            false => format!("{hearth} --as {}", self.owner),
        };
        let home = || connected(folder, self.owner);
        until("sign-ups", || self.open_sign_ups(&home()));
        let is_sealed = until("the group", || self.confirm_group(&home(), node));
        let mut text = format!("ready: the community is at {}\n", node.domain.url("https"));
        if is_sealed {
            text += "Its group is sealed after a loss of data. `hearth cluster seals` says what it waits for.\n";
        }
        if is_new || stdout().is_terminal() {
            let link = until("a link", || Ok(home().call(&MakeWebLink {})?.link));
            text += &format!("\nThis link signs you in as its owner, once:\n\n  {link}\n");
        }
        if is_new {
            let link = until("an invite", || self.invite(&home()));
            text += &format!(
                "\nThis one lets {NEWCOMERS} people join with a browser, for {INVITE_DAYS} days:\n\n  {link}\n"
            );
        }
        text += &format!("\n`{hearth} web` prints a new link for the owner.\n");
        if home().call(&CheckPhrase {}).is_ok_and(|it| it.only_here) {
            text += &format!(
                "Write down what `{hearth} key phrase` prints. Nothing else recovers the owner's account.\n"
            );
        }
        if is_new {
            self.is_announced = true;
            self.store(folder)?;
        }
        // Nobody need be listening.
        text.lines().try_for_each(output::line).ok();
        let has_moved = self.url != node.url();
        until("the node", || node.announce_url(has_moved));
        if has_moved {
            self.url = node.url();
            self.store(folder)?;
        }
        Ok(())
    }

    /// Returns whether the owner is the first member, as whom commands act. A personal server that was lost
    /// comes back empty, and must not get another owner in silence.
    fn until_owner_is_here(&self, folder: &Path, hearth: &str) -> bool {
        let mut has_said = false;
        loop {
            let list = || {
                Ok(Client::find(&home(folder))?
                    .call(&ListResidents {})?
                    .members)
            };
            let members = until("the personal server", list);
            if let Some(place) = members.iter().position(|it| it.did == self.owner) {
                return place == 0;
            }
            if !std::mem::replace(&mut has_said, true) {
                tracing::error!(
                    "the owner's account is not on this personal server; stop, and restore that from a backup, or \
                     run `{hearth} account recover` and type the owner's phrase"
                );
            }
            std::thread::sleep(LOOK_PERIOD);
        }
    }

    /// Fails while the host cannot serve the first group. The owner may have left that since. Says whether it is sealed.
    fn confirm_group(&self, home: &Client, node: &Node) -> Result<bool> {
        let group = self.group.to_string();
        match home.call(&ShowGroup { group }) {
            Ok(shown) if shown.as_of.stale => bail!("the host has not confirmed it"),
            Ok(_) | Err(Error::Forbidden(_)) => node.has_sealed(self.group),
            Err(Error::NotFound(_)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Terms that the operator has set stay as they are.
    fn open_sign_ups(&self, home: &Client) -> Result<()> {
        let terms = home.call(&ListSignUps {})?.groups;
        if terms.iter().all(|it| it.group != self.group) {
            home.call(&SetSignUps {
                group: self.group.to_string(),
                people: None,
                disk_bytes: None,
            })?;
        }
        Ok(())
    }

    fn invite(&self, home: &Client) -> Result<String> {
        // The link names the addresses that the personal server knows, and at first that is only loopback.
        let servers = home.call(&GetStatus {})?.servers;
        ensure!(servers.len() > 1, "the node has yet to name its address");
        let change = Change::CreateInvite {
            uses: NEWCOMERS,
            lasts_ms: INVITE_DAYS * 24 * 3_600_000,
        };
        let written = save(home, Some(self.group), change, None)?;
        written.link.context("the invite has no link")
    }

    fn store(&self, folder: &Path) -> Result<()> {
        let path = folder.join(FILE);
        replace_file(&path, &serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn home(folder: &Path) -> PathBuf {
    folder.join("home")
}

/// The personal server, acting as the owner, once it has reached the host.
fn connected(folder: &Path, owner: Did) -> Client {
    until("the personal server", || {
        let home = Client::find(&home(folder))?.acting_as(Some(owner.to_string()));
        ensure!(
            home.call(&GetStatus {})?.connected,
            "it has not reached a node"
        );
        Ok(home)
    })
}

/// Makes an edit, unless an earlier run has made the one that is called `once`, and waits until it is saved.
fn save(
    home: &Client,
    group: Option<GroupId>,
    change: Change,
    once: Option<&str>,
) -> Result<Written> {
    let (group, once) = (group.map(|it| it.to_string()), once.map(Into::into));
    let written = home.call(&WriteOnce {
        group,
        change,
        once,
        first: false,
    })?;
    let settle = Settle {
        edits: written.edits.iter().map(|it| it.id).collect(),
        wait_ms: VERDICT_WAIT_MS,
    };
    let edits = until("a verdict", || {
        let edits = home.call(&settle)?.edits;
        match edits.iter().find(|it| it.status == Status::Pending) {
            Some(it) => Err(anyhow!(
                "{}",
                it.message.as_deref().unwrap_or("it is pending")
            )),
            None => Ok(edits),
        }
    });
    if let Some(edit) = edits.iter().find(|it| it.status != Status::Saved) {
        bail!("{}", edit.message.as_deref().unwrap_or("it was rejected"));
    }
    Ok(written)
}

/// Tries until that succeeds, and says now and then why it does not.
fn until<T>(awaited: &str, mut attempt: impl FnMut() -> Result<T>) -> T {
    let mut said = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) if said.elapsed() > COMPLAINT_PERIOD => {
                tracing::warn!("still waiting for {awaited}: {error:#}");
                said = Instant::now();
            }
            Err(_) => {}
        }
        std::thread::sleep(LOOK_PERIOD);
    }
}
