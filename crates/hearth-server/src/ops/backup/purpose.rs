//! Whether a restore is real or a trial.
//!
//! A real restore replaces the old host: members go over to it, and what it signs stops their groups
//! there. A trial must do neither. Nothing that a client shows can tell the two apart unless the trial
//! has a [key of its own kind](hearth_core::Warrant::TRIAL_SERIAL), so a restore never guesses. It is
//! taken for real unasked only if it is all on loopback, in the places of most of the nodes that served.
//! The old cluster cannot then be running. Other addresses may be in a copy of a private network.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::{Result, bail};
use clap::Args;
use hearth_core::Warrant;
use hearth_replica::catalog::{Duty, NodeInfo};
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// Stands between a loopback address and its machine's name.
const MACHINE: char = ' ';

/// The operator's word, if they gave it.
#[derive(Debug, Args)]
pub(crate) struct Purpose {
    /// Says that this is a rehearsal. Members' servers refuse it, and it can never stop the real host.
    #[arg(long, conflicts_with = "real")]
    trial: bool,
    /// Says that this replaces the old cluster. That needs no saying at the old cluster's loopback addresses.
    #[arg(long)]
    real: bool,
    /// Says that every node of the old cluster has stopped for good, where the command cannot tell.
    #[arg(long)]
    pub(super) old_nodes_stopped: bool,
}

impl Purpose {
    /// Whether nodes at `new` are a trial. The backup is of nodes at `old`.
    pub(super) fn is_trial(&self, new: &Sites, old: &Sites) -> Result<bool> {
        let taken = new.0.intersection(&old.0).count();
        let is_local = new.0.iter().all(|it| it.contains(MACHINE));
        match (self.trial, self.real) {
            (false, false) if is_local && taken * 2 > old.0.len() => Ok(false),
            (false, false) => bail!(
                "if this is a rehearsal, add --trial. If it is to replace the old cluster, add --real"
            ),
            (is_trial, _) => Ok(is_trial),
        }
    }
}

/// Where a cluster's nodes are.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sites(BTreeSet<String>);

impl Sites {
    /// What a backup of this node's cluster records. A trial's records none, so restoring it asks again.
    pub(super) fn of_cluster(node: &Node) -> Self {
        let catalog = node.catalog();
        let serving =
            (catalog.nodes().iter()).filter(|it| catalog.duty(*it.0) == Some(Duty::Serving));
        match node.signing_key().warrant().serial {
            Warrant::TRIAL_SERIAL => Self::default(),
            _ => Self::of(serving.map(|(_, info)| info)),
        }
    }

    pub(super) fn is_lone(&self) -> bool {
        self.0.len() == 1
    }

    /// The addresses that mean the same place on this machine.
    pub(super) fn in_reach(&self) -> impl Iterator<Item = &str> {
        let here = this_machine();
        self.0
            .iter()
            .filter_map(move |site| match site.split_once(MACHINE) {
                Some((address, machine)) => (machine == here).then_some(address),
                None => Some(site),
            })
    }

    /// A loopback address is another place on each machine, so it comes with this machine's name.
    pub(super) fn of<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        let machine = this_machine();
        let site = |node: &NodeInfo| match node.address.parse::<SocketAddr>() {
            Ok(address) if address.ip().is_loopback() => {
                format!("{address}{MACHINE}{machine}")
            }
            _ => node.address.clone(),
        };
        Self(nodes.into_iter().map(site).collect())
    }
}

fn this_machine() -> String {
    let name = std::fs::read_to_string("/proc/sys/kernel/hostname");
    name.unwrap_or_default().trim().into()
}

#[test]
fn only_loopback_addresses_make_a_restore_real_unasked() {
    let unsaid = Purpose {
        trial: false,
        real: false,
        old_nodes_stopped: false,
    };
    for (address, is_real) in [
        ("127.0.0.1:7701", true),
        ("10.0.0.1:7701", false),
        ("one.example.org:7701", false),
    ] {
        let node = serde_json::json!({"address": address, "zone": ""});
        let sites = Sites::of([&serde_json::from_value(node).unwrap()]);
        assert_eq!(
            unsaid.is_trial(&sites, &sites).ok(),
            is_real.then_some(false)
        );
    }
}
