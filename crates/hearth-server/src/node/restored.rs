//! Founding a cluster on what a restore wrote into its first node's folder.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Result, bail};
use hearth_replica::ShardId;
use hearth_replica::catalog::{Heritage, Policy};
use hearth_replica::consensus::Consensus;
use serde::{Deserialize, Serialize};

use super::clock::own_ms;

pub(crate) const NOTE: &str = "restored.json";

/// What a restore leaves beside the plan for founding.
#[derive(Serialize, Deserialize)]
pub(crate) struct Restored {
    pub(crate) heritage: Heritage,
    /// The checkpoint that each shard with any state is at.
    pub(crate) indexes: BTreeMap<ShardId, u64>,
    /// Whether `heritage` has the new epoch. A note of an older format has the one before it.
    #[serde(default)]
    pub(crate) has_new_epoch: bool,
    /// The policy to adopt, if the backup had one.
    pub(crate) policy: Option<Policy>,
}

impl Restored {
    /// If a backup was restored into `folder`, has the cluster founded on it, in a new epoch.
    /// `flushed` is what the machine found there.
    pub(crate) fn hand_to(
        consensus: &mut Consensus,
        folder: &Path,
        flushed: &BTreeMap<ShardId, u64>,
    ) -> Result<()> {
        let note = match fs::read(folder.join(NOTE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            note => note?,
        };
        let note = serde_json::from_slice::<Self>(&note).ok();
        let Some(mut note) = note.filter(|note| note.indexes == *flushed) else {
            bail!(
                "{} no longer holds all that was restored into it; restore the backup again",
                folder.display()
            );
        };
        if !note.has_new_epoch {
            note.heritage.epoch = epoch_after(note.heritage.epoch as u32, own_ms()).into();
        }
        consensus.inherit(note.heritage, note.policy, flushed.clone());
        Ok(())
    }

    /// Removes the note from `folder`, once the cluster is founded.
    pub(crate) fn forget(folder: &Path) {
        // One that stays is never read again: the plan has gone.
        fs::remove_file(folder.join(NOTE)).ok();
    }
}

/// The number for the epoch after `last`, which must be the highest that anyone has a record of.
///
/// The record gives the order. The time in seconds only lifts the number above epochs of which every
/// record is lost.
pub(crate) fn epoch_after(last: u32, now_ms: u64) -> u32 {
    let now_s = u32::try_from(now_ms / 1000).unwrap_or(0);
    now_s.max(last.saturating_add(1))
}
