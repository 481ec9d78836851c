//! A book of orders as a file, and as messages.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hearth_core::{Hash, PublicKey};
use hearth_replica::catalog::{Given, OrderBook};
use serde::{Deserialize, Serialize};

use crate::{files, format};

/// The file's name among a node's credentials, in the authority's folder and in a backup's.
pub(crate) const FILE: &str = "orders.json";
/// The most orders in one message, which keeps it under every limit.
pub(super) const PART_ORDERS: usize = 2048;

/// Orders, with the cluster that they are for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Addressed {
    pub(crate) format: u32,
    pub(crate) host: PublicKey,
    pub(crate) orders: OrderBook,
}

impl Addressed {
    pub(crate) fn new(host: PublicKey, orders: OrderBook) -> Self {
        Self {
            format: format::FORMAT,
            host,
            orders,
        }
    }

    /// The orders, unless they are for another cluster than `host`.
    pub(crate) fn open(self, host: PublicKey) -> Result<OrderBook> {
        format::check(self.format)?;
        ensure!(self.host == host, "these are another cluster's orders");
        Ok(self.orders)
    }
}

/// The orders at `path`, which are none if there is no such file.
pub(crate) fn load(path: &Path, host: PublicKey) -> Result<OrderBook> {
    let load = || match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(OrderBook::default()),
        bytes => (serde_json::from_slice::<Addressed>(&bytes?))
            .context("it is damaged; put a copy in its place, or move it away")?
            .open(host),
    };
    load().with_context(|| format!("cannot use the orders in {}", path.display()))
}

/// Adds `book` to the orders at `path`, durably. Several processes may do so at once.
pub(crate) fn add(path: &Path, host: PublicKey, book: &OrderBook) -> Result<()> {
    let unwritten = || format!("cannot write {}", path.display());
    let folder = File::open(files::folder_of(path)?).with_context(unwritten)?;
    folder.lock().with_context(unwritten)?;
    let mut kept = load(path, host)?;
    if kept.merge(book.iter()) {
        save(path, host, kept)?;
    }
    Ok(())
}

/// Puts `book` in the place of whatever is at `path`, durably.
pub(crate) fn save(path: &Path, host: PublicKey, book: OrderBook) -> Result<()> {
    let text = serde_json::to_vec(&Addressed::new(host, book))?;
    files::write_private(path, &text).with_context(|| format!("cannot write {}", path.display()))
}

/// It is the same for two books only if they hold the same orders.
pub(crate) fn digest(book: &OrderBook) -> Hash {
    Hash::of(&[&postcard::to_stdvec(book).expect("plain data")])
}

/// Cuts orders into messages.
pub(super) fn parts(orders: impl Iterator<Item = Given>) -> Vec<Vec<Given>> {
    let orders = Vec::from_iter(orders);
    orders.chunks(PART_ORDERS).map(Vec::from).collect()
}
