//! Which orders of earlier restores a restore or a recovery keeps in force.
//!
//! A cluster that was restored earlier may have been a trial, whose orders would purge real posts or
//! void real proofs. Or it was real, and lost in its turn, and then its orders must stand. The operator's
//! record looks the same in both cases. So neither command guesses. Each keeps the orders of the cluster
//! that it goes on from, and changes nothing until it is told about any other.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::Args;
use hearth_core::PublicKey;
use hearth_replica::catalog::OrderBook;

use super::{OwnRecord, set_aside};
use crate::credentials::FIRST_EPOCH;
use crate::files;
use crate::node::orders::book;

/// The operator's record, and their word on the restores in it.
#[derive(Debug, Args)]
pub(crate) struct EarlierRestores {
    #[command(flatten)]
    pub(crate) record: OwnRecord,
    #[command(flatten)]
    word: Word,
}

/// Which earlier restores were trials.
#[derive(Debug, Args)]
pub(crate) struct Word {
    /// Says that the earlier restores that began in these epochs were trials, and sets their orders aside.
    #[arg(long, value_name = "EPOCHS", value_delimiter = ',')]
    was_trial: Vec<u64>,
    /// Says that they were real, and keeps their orders in force.
    #[arg(long, value_name = "EPOCHS", value_delimiter = ',')]
    was_real: Vec<u64>,
}

impl EarlierRestores {
    /// Adds what was ordered on them to `orders`, which are those of the first cluster, of `authority`
    /// and of a backup from `epoch`.
    pub(crate) fn add_orders(
        &self,
        host: PublicKey,
        authority: &Path,
        epoch: u64,
        orders: &mut OrderBook,
    ) -> Result<()> {
        let of_authority = files::read_text(&authority.join(FIRST_EPOCH)).ok();
        let of_authority = of_authority.and_then(|it| it.trim().parse().ok());
        let is_source = |first_epoch: u64, book: &OrderBook| {
            // No two clusters have had the same epoch.
            let is_backed_up = (first_epoch..=book.last_epoch().max(first_epoch)).contains(&epoch);
            is_backed_up || of_authority == Some(first_epoch)
        };
        (self.word).add_orders(host, self.record.of_restored(host), is_source, orders)
    }
}

impl Word {
    /// Adds the orders of each of the `restored` clusters that `is_source` or was real. Fails if another
    /// has an order that is still lacking.
    pub(crate) fn add_orders(
        &self,
        host: PublicKey,
        restored: impl IntoIterator<Item = (u64, PathBuf)>,
        is_source: impl Fn(u64, &OrderBook) -> bool,
        orders: &mut OrderBook,
    ) -> Result<()> {
        let is_both = self.was_trial.iter().any(|it| self.was_real.contains(it));
        ensure!(!is_both, "no restore was both a trial and real");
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
        (trials.iter()).try_for_each(|path| set_aside(path, host).map(drop))
    }
}
