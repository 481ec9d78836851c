//! `hearth cluster seals` and `hearth cluster unseal`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use hearth_core::GroupId;
use hearth_core::page::{Waiver, Waivers};

use super::commands::whole_id;
use super::seals::{End, Question, Sealed, Seals};
use super::{AdminArgs, AdminClient};

#[derive(Debug, Args)]
pub(crate) struct SealsArgs {
    /// Only this group: its id, or the short form that the status page shows.
    group: Option<String>,
    #[command(flatten)]
    node: AdminArgs,
}

#[derive(Debug, Args)]
pub(crate) struct UnsealArgs {
    /// The group's id, or the short form that the status page shows.
    #[arg(required_unless_present = "all")]
    group: Option<String>,
    /// Every sealed group.
    #[arg(long, conflicts_with_all = ["group", "waive"])]
    all: bool,
    /// Stops waiting for a member, by DID, or a closing, by id. That may show posts to someone who was shut out.
    #[arg(long, value_name = "NAME")]
    waive: Vec<Waiver>,
    #[command(flatten)]
    node: AdminArgs,
}

impl SealsArgs {
    pub(super) fn run(self) -> Result<()> {
        let client = self.node.client()?;
        let group = self.group.map(|it| whole_id(&client, &it)).transpose()?;
        show(&client, group)
    }
}

impl UnsealArgs {
    pub(super) fn run(self) -> Result<()> {
        let client = self.node.client()?;
        let only = self.group.map(|it| whole_id(&client, &it)).transpose()?;
        let Seals { groups, .. } = client.post("/seals", &Question(only))?;
        let (waive, mut changed) = (Waivers::from_iter(self.waive.iter().copied()), 0);
        for Sealed { group, seal } in groups {
            if let Some(seal) = &seal {
                let unknown = self.waive.iter().find(|it| !seal.waits_for(it));
                ensure!(
                    unknown.is_none(),
                    "the seal does not wait for {}",
                    unknown.expect("some")
                );
            }
            let waive = waive.clone();
            let ended = client.post::<bool>("/seals/end", &End { group, waive });
            changed += usize::from(ended.with_context(|| format!("{group} is still sealed"))?);
        }
        println!("Seals that were ended or changed: {changed}.");
        show(&client, only)
    }
}

fn show(client: &AdminClient, only: Option<GroupId>) -> Result<()> {
    let Seals { groups, unknown } = client.post("/seals", &Question(only))?;
    for Sealed { group, seal } in &groups {
        let Some(seal) = seal else {
            println!("{group}: sealed. None of its members has been back yet.");
            continue;
        };
        match seal.ended {
            None => println!("{group}: sealed. It waits for:"),
            Some(_) => println!("{group}: takes writes, but withholds posts. It waits for:"),
        }
        for (name, what) in seal.wants(ToString::to_string) {
            println!("  {name}  {what}");
        }
    }
    let unknown = Vec::from_iter(unknown.iter().map(ToString::to_string)).join(", ");
    ensure!(
        unknown.is_empty(),
        "these shards have no leader that answers: {unknown}"
    );
    if groups.is_empty() {
        println!("Nothing is sealed.");
    }
    Ok(())
}
