//! The small files of a backup's folder: its index, catalogs, orders and sites.
//!
//! The follower has them in memory too, and writes one again if it is removed or damaged.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use hearth_core::PublicKey;
use hearth_replica::catalog::{Heritage, OrderBook};

use super::folder::{Folder, Index, Whole};
use super::roster::Roster;
use super::stamps::Stamps;
use crate::node::orders::book;

pub(super) struct Records {
    folder: Folder,
    index: Option<Index>,
    /// That of the index, and any newer, by epoch.
    catalogs: BTreeMap<u64, Heritage>,
    orders: OrderBook,
    /// Whether their file is damaged. It stays so until they have been fetched, or a restore would find none.
    lacks_orders: bool,
    /// Where the nodes are, as this process last wrote it.
    roster: Roster,
    stamps: Stamps,
}

impl Records {
    /// Whatever cannot be read comes again with the next look.
    pub(super) fn open(folder: Folder) -> Result<Self> {
        let mut stamps = Stamps::default();
        stamps.note(folder.index_path());
        stamps.note(folder.orders());
        let index = folder.sound_index()?;
        let whole = index.as_ref().and_then(|it| it.whole.as_ref());
        let catalog = whole.and_then(|whole| {
            stamps.note(folder.catalog_path(whole.epoch));
            Some((whole.epoch, folder.catalog(whole.epoch).ok()?))
        });
        let mut records = Self {
            folder,
            index,
            catalogs: catalog.into_iter().collect(),
            orders: OrderBook::default(),
            lacks_orders: false,
            roster: Roster::default(),
            stamps,
        };
        if let Some(host) = records.host() {
            records.read_orders(host);
        }
        Ok(records)
    }

    fn read_orders(&mut self, host: PublicKey) {
        match book::take_over(&self.folder.orders(), host) {
            Ok(orders) => self.orders = orders,
            Err(error) => {
                tracing::error!("fetching the orders again: {error:#}");
                self.lacks_orders = true;
            }
        }
    }

    pub(super) fn lacks_orders(&self) -> bool {
        self.lacks_orders
    }

    pub(super) fn host(&self) -> Option<PublicKey> {
        Some(self.index.as_ref()?.host)
    }

    pub(super) fn whole(&self) -> Option<&Whole> {
        self.index.as_ref()?.whole.as_ref()
    }

    pub(super) fn catalog(&self, epoch: u64) -> Option<&Heritage> {
        self.catalogs.get(&epoch)
    }

    pub(super) fn orders(&self) -> &OrderBook {
        &self.orders
    }

    /// A folder belongs to the first cluster that it is used for.
    pub(super) fn claim(&mut self, host: PublicKey) -> Result<()> {
        let Some(own) = self.host() else {
            self.folder.set_aside_unindexed()?;
            self.read_orders(host);
            return self.put_index(Index { host, whole: None });
        };
        ensure!(own == host, "it is the backup of another cluster");
        Ok(())
    }

    /// Makes `whole` the backup, and removes the catalogs before its own.
    pub(super) fn put_whole(&mut self, whole: Whole) -> Result<()> {
        let (host, epoch) = (self.host().context("it has no index")?, whole.epoch);
        let is_new_epoch = self.whole().is_none_or(|old| old.epoch != epoch);
        let whole = Some(whole);
        self.put_index(Index { host, whole })?;
        if is_new_epoch {
            self.catalogs.retain(|its, _| *its >= epoch);
            self.folder.prune_catalogs(epoch)?;
        }
        Ok(())
    }

    pub(super) fn put_catalog(&mut self, heritage: Heritage) -> Result<()> {
        self.folder.write_catalog(heritage.clone())?;
        self.stamps.note(self.folder.catalog_path(heritage.epoch));
        self.catalogs.insert(heritage.epoch, heritage);
        Ok(())
    }

    pub(super) fn put_orders(&mut self, orders: OrderBook) -> Result<()> {
        let host = self.host().context("it has no index")?;
        if self.lacks_orders {
            self.folder.keep_damaged_orders()?;
        }
        book::save(&self.folder.orders(), host, orders.clone())?;
        self.stamps.note(self.folder.orders());
        (self.orders, self.lacks_orders) = (orders, false);
        Ok(())
    }

    pub(super) fn put_roster(&mut self, roster: Roster) -> Result<()> {
        if roster != self.roster {
            self.folder.write_roster(roster.clone())?;
            self.stamps.note(self.folder.sites_path());
            self.roster = roster;
        }
        Ok(())
    }

    fn put_index(&mut self, index: Index) -> Result<()> {
        self.folder.write_index(&index)?;
        self.stamps.note(self.folder.index_path());
        self.index = Some(index);
        Ok(())
    }

    /// Has the next [`Records::mend`] read them all.
    pub(super) fn doubt(&mut self) {
        self.stamps = Stamps::default();
    }

    /// Writes again whatever has changed on the disk. It fails on the index of another backup, which
    /// must not be written over.
    pub(super) fn mend(&mut self) -> Result<()> {
        let Some(index) = &self.index else {
            return Ok(());
        };
        let host = index.host;
        if !self.stamps.is_unchanged(&self.folder.index_path()) {
            let found = self.folder.index().ok().flatten();
            ensure!(
                found.is_none_or(|found| found == *index),
                "its index has been replaced by another; start again to go on with that one"
            );
            self.put_index(index.clone())?;
        }
        let is_changed =
            |it: &&Heritage| !(self.stamps).is_unchanged(&self.folder.catalog_path(it.epoch));
        for heritage in Vec::from_iter(self.catalogs.values().filter(is_changed).cloned()) {
            self.put_catalog(heritage)?;
        }
        if !self.stamps.is_unchanged(&self.folder.sites_path()) {
            let roster = std::mem::take(&mut self.roster);
            self.put_roster(roster)?;
        }
        if !self.lacks_orders && !self.stamps.is_unchanged(&self.folder.orders()) {
            let mut orders = book::load(&self.folder.orders(), host).unwrap_or_default();
            orders.merge(self.orders.iter());
            self.put_orders(orders)?;
        }
        Ok(())
    }
}
