//! `hearth cluster seals` and `hearth cluster unseal`.

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use hearth_core::page::{Waiver, Waivers};
use hearth_core::{Did, GroupId};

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
    /// Lets every device read a private group without its root key's word. That may let in a stolen one.
    #[arg(long)]
    devices: bool,
    /// The same for one member's devices.
    #[arg(long, value_name = "DID", conflicts_with = "devices")]
    devices_of: Vec<Did>,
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
        let post = |end: &End| client.post("/seals/end", end);
        let devices = (self.devices || !self.devices_of.is_empty()).then_some(&self.devices_of[..]);
        let changed = end_all(groups, &self.waive, devices, post)?;
        println!("Seals that were ended or changed: {changed}.");
        show(&client, only)
    }
}

/// Has each seal ended, even after one fails, and counts those that changed.
fn end_all(
    groups: Vec<Sealed>,
    names: &[Waiver],
    devices: Option<&[Did]>,
    mut end: impl FnMut(&End) -> Result<bool>,
) -> Result<usize> {
    let (mut changed, mut failure) = (0, None);
    for sealed in groups {
        let (group, seal) = (sealed.group, sealed.seal.as_deref());
        let is_awaited = |name| seal.map_or(!sealed.is_over, |it| it.waits_for(name));
        if let Some(unknown) = names.iter().find(|it| !is_awaited(it)) {
            bail!("the seal does not wait for {unknown}");
        }
        let waive = Waivers {
            devices: devices.filter(|_| sealed.is_wary).map(<[_]>::to_vec),
            ..Waivers::from_iter(names.iter().copied())
        };
        // Asking again would be rejected, and a shard stores only so many rejections at a time.
        if waive == Waivers::default() && seal.map_or(sealed.is_over, |it| it.ended.is_some()) {
            continue;
        }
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
    let wary = groups
        .iter()
        .filter(|it| it.is_wary && it.is_private)
        .count();
    let groups = Vec::from_iter(groups.into_iter().filter(|it| !it.is_over));
    for Sealed { group, seal, .. } in &groups {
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
    if wary > 0 {
        println!(
            "Private groups that a device reads only once its root key has vouched for it: {wary}. \
             `unseal --devices` waives that."
        );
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
            is_over: false,
            is_wary: false,
            is_private: false,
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
        let outcome = end_all(groups, &[], None, |end| {
            asked.push(end.group.0[0]);
            ensure!(asked.len() > 1, "no leader");
            Ok(true)
        });
        assert!(outcome.is_err());
        assert_eq!(asked, [2, 3]);
    }
}
