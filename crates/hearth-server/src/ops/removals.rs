//! The operator's note of the removals whose secrets are still to be replaced.
//!
//! The cluster finishes a removal alone, but only the authority can make a new key. So `remove` writes down
//! its intent before it acts. Whichever command next replaces the secrets strikes it off, and until then
//! `status` fails.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hearth_core::Hash;
use hearth_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::admin::AdminClient;
use super::cluster::admin::Overview;
use super::orders::{OrderArgs, make_room};
use crate::files;

const NOTE: &str = "removing";

/// What the replacement must know of a removal.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Intent {
    /// Whether the operator has said that a thief may have had the node running.
    pub(crate) is_stolen: bool,
    /// The [passes](super::backup::passes) that the nodes knew when it began.
    pub(crate) backups: Vec<Hash>,
}

pub(crate) struct Removals {
    paths: Vec<PathBuf>,
    begun: BTreeMap<NodeId, Intent>,
    /// Those that the cluster has removed.
    unfinished: BTreeSet<NodeId>,
}

impl Removals {
    pub(crate) fn load(record: &OrderArgs, client: &AdminClient) -> Result<Self> {
        let paths = record.beside_orders(client, NOTE)?;
        let mut all = Vec::from_iter(paths.iter().flat_map(|it| noted(it)));
        // Of two copies that differ, the one that knows of a theft prevails.
        all.sort_by_key(|(_, it)| it.is_stolen);
        let begun = BTreeMap::from_iter(all);
        let mut unfinished = BTreeSet::from_iter(begun.keys().copied());
        if !begun.is_empty() {
            let listed = client.get::<Overview>("/cluster")?.nodes;
            unfinished.retain(|node| listed.iter().all(|it| it.node != *node));
        }
        Ok(Self {
            paths,
            begun,
            unfinished,
        })
    }

    /// A node that was removed when this was loaded, and whose secrets are still valid.
    pub(crate) fn unfinished(&self) -> Option<NodeId> {
        self.unfinished.first().copied()
    }

    /// Whether any such node was called stolen.
    pub(crate) fn has_theft(&self) -> bool {
        (self.unfinished.iter()).any(|node| self.intent(*node).is_some_and(|it| it.is_stolen))
    }

    pub(crate) fn intent(&self, node: NodeId) -> Option<&Intent> {
        self.begun.get(&node)
    }

    /// Notes how the secrets must be replaced once `node` is removed, or that they need not be.
    pub(crate) fn set(&mut self, node: NodeId, intent: Option<Intent>) -> Result<()> {
        if self.intent(node) == intent.as_ref() {
            return Ok(());
        }
        let change = |all: &mut BTreeMap<NodeId, Intent>| match intent.clone() {
            Some(intent) => all.insert(node, intent),
            None => all.remove(&node),
        };
        change(&mut self.begun);
        self.unfinished.retain(|it| self.begun.contains_key(it));
        let write = |path: &PathBuf| {
            make_room(path)?;
            // Another removal may be under way.
            let _turn = files::lock_folder_of(path)?;
            let mut all = noted(path);
            change(&mut all);
            files::write_private(path, &serde_json::to_vec(&all)?)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        let written = self.paths.iter().map(write).reduce(Result::or);
        let advice = "cannot note the removal; name a folder that you can write to with --orders";
        written.context(advice)?.context(advice)
    }

    /// Both secrets have been replaced since this was loaded.
    pub(crate) fn finish(mut self) -> Result<()> {
        self.unfinished
            .clone()
            .into_iter()
            .try_for_each(|node| self.set(node, None))
    }
}

fn noted(path: &Path) -> BTreeMap<NodeId, Intent> {
    serde_json::from_slice(&fs::read(path).unwrap_or_default()).unwrap_or_default()
}
