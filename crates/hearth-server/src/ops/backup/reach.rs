//! How far the shards had come at some moment, so that a command can tell that it would go on from less.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use hearth_replica::ShardId;
use serde::{Deserialize, Serialize};

use super::look::heads;
use super::take::data_shards;
use crate::files;
use crate::node::Node;
use crate::ops::admin::AdminClient;
use crate::ops::orders::OrderArgs;

/// The extension of the operator's note of the last backup that they took.
const NOTE: &str = "backed-up";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub(crate) epoch: u64,
    /// The checkpoint of each shard that has any state.
    pub(crate) indexes: Vec<(ShardId, u64)>,
}

impl Reach {
    /// All that has been committed, and each shard's term. One that no majority confirms may have come any way.
    pub(crate) async fn now(node: &Node) -> (Self, Vec<(ShardId, u64)>) {
        let heads = heads(node, &BTreeMap::new()).await;
        let catalog = node.catalog();
        let unknown = data_shards(&catalog).into_iter().map(|it| (it, u64::MAX));
        let mut indexes = BTreeMap::from_iter(unknown);
        indexes.extend(heads.iter().map(|(_, it, _)| (it.shard, it.committed)));
        let terms = heads.iter().map(|(_, it, term)| (it.shard, *term));
        let reach = Self {
            epoch: catalog.epoch(),
            indexes: indexes.into_iter().filter(|it| it.1 > 0).collect(),
        };
        (reach, terms.collect())
    }

    /// Of two backups, the greater has the later edits.
    pub(super) fn rank(&self) -> (u64, u64) {
        let indexes = self.indexes.iter().map(|(_, index)| *index);
        (self.epoch, indexes.fold(0, u64::saturating_add))
    }

    /// Writes it down beside the operator's orders, and fails if it can nowhere.
    pub(crate) fn note(&self, record: &OrderArgs, client: &AdminClient) -> Result<()> {
        let bytes = serde_json::to_vec(self)?;
        let write = |path: &Path| files::write_private(path, &bytes);
        let paths = record.beside_orders(client, NOTE)?.into_iter();
        let written = paths.map(|it| write(&it).context(format!("cannot write {}", it.display())));
        (written.reduce(Result::or)).context("there is no folder for the note")?
    }

    /// The furthest that is written down there.
    pub(crate) fn noted(record: &OrderArgs, client: &AdminClient) -> Result<Option<Self>> {
        let load = |path: &Path| -> Result<Self> {
            serde_json::from_slice(&fs::read(path)?).context("it is damaged; move it away")
        };
        let paths = record.beside_orders(client, NOTE)?.into_iter();
        let notes = (paths.filter(|it| it.exists()))
            .map(|it| load(&it).context(format!("cannot use {}", it.display())));
        let notes = notes.collect::<Result<Vec<Self>>>()?;
        Ok(notes.into_iter().max_by_key(Self::rank))
    }
}
