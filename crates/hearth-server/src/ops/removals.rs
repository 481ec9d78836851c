//! The operator's note of the removals whose secrets are still to be replaced.
//!
//! The cluster finishes a removal alone, but only the authority can make a new key. So `remove` writes down
//! its intent before it acts. Whichever command next replaces the secrets strikes it off, and until then
//! `status` fails.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hearth_replica::NodeId;

use super::admin::AdminClient;
use super::cluster::admin::Overview;
use super::orders::{OrderArgs, make_room};
use crate::files;

const NOTE: &str = "removing";

pub(crate) struct Removals {
    paths: Vec<PathBuf>,
    begun: BTreeSet<NodeId>,
    /// Those that the cluster has removed.
    unfinished: BTreeSet<NodeId>,
}

impl Removals {
    pub(crate) fn load(record: &OrderArgs, client: &AdminClient) -> Result<Self> {
        let paths = record.beside_orders(client, NOTE)?;
        let begun = BTreeSet::from_iter(paths.iter().flat_map(|it| noted(it)));
        let mut unfinished = begun.clone();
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

    /// Notes whether the secrets must be replaced once `node` is removed.
    pub(crate) fn set(&mut self, node: NodeId, must_replace: bool) -> Result<()> {
        let is_news = match must_replace {
            true => self.begun.insert(node),
            false => self.unfinished.remove(&node) | self.begun.remove(&node),
        };
        let write = |path: &PathBuf| {
            make_room(path)?;
            // Another removal may be under way.
            let _turn = files::lock_folder_of(path)?;
            let mut nodes = noted(path);
            nodes.retain(|it| *it != node);
            nodes.extend(must_replace.then_some(node));
            files::write_private(path, &serde_json::to_vec(&nodes)?)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        if is_news {
            let written = self.paths.iter().map(write).reduce(Result::or);
            let advice =
                "cannot note the removal; name a folder that you can write to with --orders";
            written.context(advice)?.context(advice)?;
        }
        Ok(())
    }

    /// Both secrets have been replaced since this was loaded.
    pub(crate) fn finish(mut self) -> Result<()> {
        self.unfinished
            .clone()
            .into_iter()
            .try_for_each(|node| self.set(node, false))
    }
}

fn noted(path: &Path) -> Vec<NodeId> {
    serde_json::from_slice(&fs::read(path).unwrap_or_default()).unwrap_or_default()
}
