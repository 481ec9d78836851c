//! `hearth cluster seals` and `hearth cluster unseal`.

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use hearth_core::GroupId;
use hearth_core::page::{Waiver, Waivers};

use super::seals::{End, Question, Sealed, Seals};
use super::short_id::whole_id;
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
    pub(crate) fn run(self) -> Result<()> {
        let client = self.node.client()?;
        let group = self.group.map(|it| whole_id(&client, &it)).transpose()?;
        show(&client, group)
    }
}

impl UnsealArgs {
    pub(crate) fn run(self) -> Result<()> {
        let client = self.node.client()?;
        let only = self.group.map(|it| whole_id(&client, &it)).transpose()?;
        let Seals { groups, .. } = client.post("/seals", &Question(only))?;
        let changed = end_all(groups, &self.waive, |end| client.post("/seals/end", end))?;
        println!("Seals that were ended or changed: {changed}.");
        show(&client, only)
    }
}

/// Has each seal ended, even after one fails, and counts those that changed.
fn end_all(
    groups: Vec<Sealed>,
    names: &[Waiver],
    mut end: impl FnMut(&End) -> Result<bool>,
) -> Result<usize> {
    let (mut changed, mut failure) = (0, None);
    for Sealed { group, seal } in groups {
        if let Some(seal) = &seal {
            if let Some(unknown) = names.iter().find(|it| !seal.waits_for(it)) {
                bail!("the seal does not wait for {unknown}");
            }
            // Asking again would be rejected, and a shard stores only so many rejections at a time.
            if names.is_empty() && seal.ended.is_some() {
                continue;
            }
        }
        let waive = Waivers::from_iter(names.iter().copied());
        match end(&End { group, waive }).with_context(|| format!("{group} is still sealed")) {
            Ok(is_changed) => changed += usize::from(is_changed),
            Err(error) => failure = failure.or(Some(error)),
        }
    }
    failure.map_or(Ok(changed), Err)
}

fn show(client: &AdminClient, only: Option<GroupId>) -> Result<()> {
    let Seals {
        groups,
        unknown,
        given_up,
    } = client.post("/seals", &Question(only))?;
    for Sealed { group, seal } in &groups {
        let Some(seal) = seal else {
            println!("{group}: sealed. None of its members has been back yet.");
            continue;
        };
        match seal.ended {
            None if seal.is_in_doubt() => println!("{group}: sealed. It waits for:"),
            _ => println!("{group}: takes writes, but withholds posts. It waits for:"),
        }
        for (name, what) in seal.wants(ToString::to_string) {
            println!("  {name}  {what}");
        }
    }
    let [unknown, given_up] = [unknown, given_up]
        .map(|shards| Vec::from_iter(shards.iter().map(ToString::to_string)).join(", "));
    if !given_up.is_empty() {
        println!("These shards are given up, and were not asked: {given_up}.");
    }
    ensure!(
        unknown.is_empty(),
        "these shards have no leader that answers: {unknown}"
    );
    if groups.is_empty() {
        let rest = if given_up.is_empty() {
            ""
        } else {
            " on the others"
        };
        println!("Nothing is sealed{rest}.");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use hearth_core::page::Seal;

    use super::*;

    #[test]
    fn ending_all_seals_skips_those_that_have_ended_and_goes_on_past_a_failure() {
        let sealed = |number, ended| Sealed {
            group: GroupId([number; 20]),
            seal: Some(Box::new(Seal {
                epoch: 2,
                after: 1,
                ended,
                awaited: Vec::new(),
                more: true,
                missing: Vec::new(),
                claimed: Vec::new(),
            })),
        };
        let groups = vec![sealed(1, Some(3)), sealed(2, None), sealed(3, None)];
        let mut asked = Vec::new();
        let outcome = end_all(groups, &[], |end| {
            asked.push(end.group.0[0]);
            ensure!(asked.len() > 1, "no leader");
            Ok(true)
        });
        assert!(outcome.is_err());
        assert_eq!(asked, [2, 3]);
    }
}
