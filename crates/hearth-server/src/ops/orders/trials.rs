//! Which orders of earlier restores a restore or a recovery keeps in force.
//!
//! A cluster that was restored earlier may have been a trial, whose orders would purge real posts or
//! void real proofs. Or it was real, and lost in its turn, and then its orders must stand. The operator's
//! record looks the same in both cases. So neither command guesses. Each keeps the orders of the cluster
//! that it goes on from, and changes nothing until it is told about any other.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::Args;
use hearth_core::{PublicKey, Warrant};
use hearth_replica::catalog::OrderBook;

use super::{OwnRecord, set_aside};
use crate::credentials::FIRST_EPOCH;
use crate::credentials::signing::KeyFile;
use crate::files;
use crate::node::orders::book;

/// The file in a trial's authority with the real orders that it began with.
pub(crate) const INHERITED: &str = "orders.inherited";

/// The operator's record, and their word on the restores in it.
#[derive(Debug, Args)]
pub(crate) struct EarlierRestores {
    #[command(flatten)]
    pub(crate) record: OwnRecord,
    /// Goes on though a purge or another order since the backup may have no copy in reach.
    #[arg(long)]
    pub(crate) without_orders: bool,
    #[command(flatten)]
    word: Word,
}

/// Which earlier restores were trials.
#[derive(Debug, Args)]
pub(crate) struct Word {
    /// Says that the earlier restores that began in these epochs were trials, and sets their orders aside.
    #[arg(long, value_name = "EPOCHS", value_delimiter = ',')]
    pub(super) was_trial: Vec<u64>,
    /// Says that they were real, and keeps their orders in force.
    #[arg(long, value_name = "EPOCHS", value_delimiter = ',')]
    pub(super) was_real: Vec<u64>,
}

/// The backup or the authority that a restore goes on from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// The epoch of the backup, or the one that the authority's cluster began in.
    pub(crate) epoch: u64,
    /// That of its signing key.
    pub(crate) serial: u32,
}

impl Origin {
    pub(crate) fn of_authority(folder: &Path) -> Self {
        let epoch = files::read_text(&folder.join(FIRST_EPOCH)).unwrap_or_default();
        Self {
            epoch: epoch.trim().parse().unwrap_or(0),
            serial: KeyFile::load(folder).map_or(0, |it| it.warrant.serial),
        }
    }
}

impl EarlierRestores {
    /// Adds all that is written down and in force to `orders`, which are those of a `backup`.
    /// Only a restore that `is_trial` goes on from a trial unasked.
    pub(crate) fn add_orders(
        &self,
        host: PublicKey,
        authority: &Path,
        backup: Origin,
        is_trial: bool,
        orders: &mut OrderBook,
    ) -> Result<()> {
        let (record, word) = (&self.record, &self.word);
        let is_of_trial = |Origin { epoch, serial }| {
            word.was_trial.contains(&epoch)
                || serial == Warrant::TRIAL_SERIAL && !is_trial && !word.was_real.contains(&epoch)
        };
        ensure!(
            !is_of_trial(backup),
            "it is the backup of a trial, with that trial's edits and orders; restore one of the \
             real host, or add --was-real {} to make those real",
            backup.epoch
        );
        let (origin, mut restored) = (
            Origin::of_authority(authority),
            Vec::from_iter(record.of_restored(host)),
        );
        let own = Some(authority).filter(|_| !is_of_trial(origin));
        if own.is_none() {
            orders.merge(book::load(&authority.join(INHERITED), host)?.iter());
            restored.push((origin.epoch, authority.join(book::FILE)));
        }
        orders.merge(record.read(host, 0, own)?.iter());
        let is_source = |first_epoch: u64, book: &OrderBook| {
            // No two clusters have had the same epoch.
            let epochs = first_epoch..=book.last_epoch().max(first_epoch);
            epochs.contains(&backup.epoch) || own.is_some() && origin.epoch == first_epoch
        };
        word.add_orders(record, host, restored, is_source, orders)
    }
}

impl Word {
    /// Adds the orders of each of the `restored` clusters that `is_source` or was real. Fails if another
    /// has an order that is still lacking.
    pub(crate) fn add_orders(
        &self,
        record: &OwnRecord,
        host: PublicKey,
        restored: impl IntoIterator<Item = (u64, PathBuf)>,
        is_source: impl Fn(u64, &OrderBook) -> bool,
        orders: &mut OrderBook,
    ) -> Result<()> {
        let is_both = self.was_trial.iter().any(|it| self.was_real.contains(it));
        ensure!(!is_both, "no restore was both a trial and real");
        for &first_epoch in &self.was_real {
            // They may have been set aside.
            orders.merge(record.read(host, first_epoch, None)?.iter());
        }
        let (mut trials, mut others) = (Vec::new(), Vec::new());
        for (first_epoch, path) in restored {
            let book = book::load(&path, host)?;
            if self.was_trial.contains(&first_epoch) {
                trials.push(path);
            } else if is_source(first_epoch, &book) || self.was_real.contains(&first_epoch) {
                orders.merge(book.iter());
            } else {
                others.push((first_epoch, path, book));
            }
        }
        others.retain(|(.., book)| book.iter().any(|it| orders.lacks(it)));
        if let Some((first_epoch, path, _)) = others.pop() {
            bail!(
                "the orders in {} were given on an earlier restore, and nothing shows whether this \
                 host goes on from it. If that was only a trial, add --was-trial {first_epoch}. \
                 If members used it, add --was-real {first_epoch}",
                path.display()
            );
        }
        // An authority keeps its own.
        trials.retain(|path| !path.ends_with(book::FILE));
        (trials.iter()).try_for_each(|path| set_aside(path, host).map(drop))
    }
}
