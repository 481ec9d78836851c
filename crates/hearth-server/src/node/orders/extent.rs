//! How far an order is confirmed, and what its command may therefore claim.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// The answer to `POST /orders`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(crate) struct Extent {
    /// The nodes that did not answer.
    pub(super) unreached: BTreeSet<NodeId>,
    /// The nodes that obey, but could not write the order down.
    pub(super) unstored: BTreeSet<NodeId>,
    /// The nodes that obey a purge, but have not said that the body is gone from their disks.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) unerased: BTreeSet<NodeId>,
    /// The shards that the order concerns, and of which those nodes are a majority.
    pub(super) unbound: BTreeSet<ShardId>,
    /// For how much longer an unreached node may give out bodies that the order bars.
    pub(super) wait_ms: u64,
    /// Whether the host has no such post or group, and took the order only since it may have lost that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) lacks_subject: bool,
}

impl Extent {
    /// Waits until the order holds on every node, or fails if nothing shows that it will.
    pub(crate) fn until_in_force(&self) -> Result<()> {
        ensure!(
            self.unbound.is_empty(),
            "the order is not confirmed: {}. That is a majority of {}, which may be going on without \
             it. The other nodes keep the order and will pass it on. Give it again to confirm it",
            self.exceptions().unwrap_or_default(),
            named("shard", &self.unbound),
        );
        if self.wait_ms > 0 {
            let _ = writeln!(
                io::stderr(),
                "Waiting {} s, after which {} can give out no text without hearing of the order. \
                 The other nodes obey it already.",
                self.wait_ms.div_ceil(1000),
                named("node", &self.unreached),
            );
            std::thread::sleep(Duration::from_millis(self.wait_ms));
        }
        Ok(())
    }

    /// Names the nodes that have not confirmed, if there are any.
    pub(crate) fn exceptions(&self) -> Option<String> {
        let kinds = [
            (&self.unreached, "cannot be reached"),
            (&self.unstored, "could not store it"),
            (
                &self.unerased,
                "may still have the body on disk, and will go on trying to erase it",
            ),
        ];
        let kinds = kinds.into_iter().filter(|(nodes, _)| !nodes.is_empty());
        let said = Vec::from_iter(kinds.map(|(it, what)| format!("{} {what}", named("node", it))));
        (!said.is_empty()).then(|| said.join(", and "))
    }
}

fn named(noun: &str, numbers: &BTreeSet<impl Display>) -> String {
    let list = Vec::from_iter(numbers.iter().map(ToString::to_string)).join(", ");
    format!("{noun}{} {list}", if numbers.len() > 1 { "s" } else { "" })
}
