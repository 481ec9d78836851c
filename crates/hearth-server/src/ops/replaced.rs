//! Whether a disaster brings replaced keys back into force.
//!
//! A thief who has had a node running keeps the proof keys of that time. So a replaced key proves
//! nothing, as long as the host holds all that it had when it replaced that key. A disaster that goes
//! back further takes edits whose true proofs look just like forgeries. Only the operator can know
//! whether there was such a thief, so the command then changes nothing until they have said.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use hearth_replica::ShardId;
use hearth_replica::catalog::{Given, Order, OrderBook};
use serde::{Deserialize, Serialize};

use crate::credentials::signing::KeyFile;
use crate::files;
use crate::ops::admin::AdminClient;
use crate::ops::backup::Reach;
use crate::ops::orders::OrderArgs;

/// The extension of the operator's notes of replacements.
pub(crate) const NOTE: &str = "replaced";

/// Whether a thief has the proof keys that were replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Fate {
    /// No thief has had a node running, or read a node's memory.
    Safe,
    /// One may have.
    Stolen,
}

/// The operator's answer, where a command has asked.
#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct FateArg {
    /// Whether replaced keys may prove the edits that a disaster took. The command asks if that matters.
    #[arg(long, value_name = "FATE", env = "HEARTH_REPLACED_KEYS")]
    pub(crate) replaced_keys: Option<Fate>,
}

/// What is known of one replacement.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Note {
    /// How far the shards had come once the nodes had the new key.
    pub(crate) reach: Reach,
    /// Each shard's Raft term then.
    pub(crate) terms: Vec<(ShardId, u64)>,
    /// Whether the operator has already said what was exposed.
    pub(crate) is_answered: bool,
    /// Whether a node missed the new key, and so may sign for later edits with the old one.
    #[serde(default)]
    pub(crate) is_open: bool,
}

/// The operator's notes, by the serial of the new key. A lost or damaged note costs only a question.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Replacements(BTreeMap<u32, Note>);

impl Replacements {
    /// How many are kept, so that they fit into one request.
    const MOST: usize = 16;

    pub(crate) fn load(paths: &[PathBuf]) -> Self {
        let load = |path| serde_json::from_slice::<Self>(&fs::read(path).ok()?).ok();
        Self(paths.iter().filter_map(load).flat_map(|it| it.0).collect())
    }

    /// Adds one to each of `paths`.
    pub(crate) fn add(paths: &[PathBuf], serial: u32, note: Note) -> Result<()> {
        let mut all = Self::load(paths);
        all.0.insert(serial, note);
        while all.0.len() > Self::MOST {
            all.0.pop_first();
        }
        let bytes = serde_json::to_vec(&all)?;
        let write = |path: &PathBuf| {
            files::write_private(path, &bytes).context(format!("cannot write {}", path.display()))
        };
        Vec::from_iter(paths.iter().map(write))
            .into_iter()
            .collect()
    }

    /// Takes the last note anew if it is open, and every node has that key by now.
    pub(crate) fn close(record: &OrderArgs, client: &AdminClient) -> Result<()> {
        let paths = record.of_host(client, NOTE)?;
        if let Some((serial, mut note)) = Self::load(&paths).0.pop_last()
            && note.is_open
            && client.get::<Option<u32>>("/signing-key/common")? == Some(serial)
        {
            ((note.reach, note.terms), note.is_open) = (client.get("/reach")?, false);
            Self::add(&paths, serial, note)?;
        }
        Ok(())
    }

    /// Has the operator asked again, since nothing says what they answered.
    pub(crate) fn forget_answers(&mut self) {
        self.0.values_mut().for_each(|it| it.is_answered = false);
    }

    /// The orders about replaced keys for a host that goes on after a disaster, or what to ask first.
    /// `key` is the newest at hand, and `falls_short` says whether the host lacks some of what a note names.
    pub(crate) fn rule(
        &self,
        book: &OrderBook,
        key: &KeyFile,
        falls_short: impl Fn(&Note) -> bool,
        answer: Option<Fate>,
    ) -> Result<Vec<Given>, String> {
        let may_be_spared =
            |keys: &Range<u32>| keys.end > key.warrant.serial || key.spared.has_any(keys);
        let (mut orders, mut open) = (Vec::new(), Vec::new());
        for keys in book.replaced_keys().filter(may_be_spared) {
            // A theft can come to light after a key was called safe.
            if answer == Some(Fate::Stolen) {
                orders.push(Given::on_lost_proofs(keys, false));
                continue;
            }
            // Shards only grow, so a later replacement's note can stand in for a lost one.
            let mut since = self.0.range(keys.end..);
            let rules = |it: Given| matches!(it.order, Order::LostProofs { until, .. } if until == keys.end);
            if since.any(|(_, it)| !it.is_open && !falls_short(it)) || book.iter().any(rules) {
                continue;
            }
            let is_answered = self.0.get(&keys.end).is_some_and(|it| it.is_answered);
            match is_answered || answer == Some(Fate::Safe) {
                true => orders.push(Given::on_lost_proofs(keys, true)),
                false => open.push(time_of(keys.end)),
            }
        }
        match open.is_empty() {
            true => Ok(orders),
            false => Err(format!(
                "this may lose edits that were saved before the signing key was replaced at {}. {}",
                open.join(" and at "),
                question("--replaced-keys safe", "--replaced-keys stolen")
            )),
        }
    }
}

/// A serial is its key's time of issue.
fn time_of(serial: u32) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(serial.into());
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Asks the operator to choose between two flags.
pub(crate) fn question(safe: &str, stolen: &str) -> String {
    format!(
        "Lost edits return by the old keys' proofs, which a thief can forge if he has had a node \
         running in the cluster or read a node's memory, or has the disks of two nodes, or any disk \
         of a host that had only one node or no proof key. If nobody has, add {safe}. If someone may \
         have, add {stolen}, and those edits will be checked as new ones"
    )
}
