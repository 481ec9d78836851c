//! A book of orders as a file, and as messages.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hearth_core::{Hash, PublicKey};
use hearth_replica::catalog::{Given, Order, OrderBook};
use serde::{Deserialize, Serialize};

use crate::{files, format};

/// The file's name among a node's credentials, in the authority's folder and in a backup's.
pub(crate) const FILE: &str = "orders.json";
/// The earliest format that reads it, so that an upgrade can be undone by a restore.
const FORMAT: u32 = 2;
const DAMAGED: &str = "it is damaged; put a copy in its place, or move it away";
/// The most orders in one message, which keeps it under every limit.
pub(super) const PART_ORDERS: usize = 2048;

/// Orders, with the cluster that they are for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Addressed {
    format: u32,
    host: PublicKey,
    orders: Vec<Given>,
    /// They stand apart, where the release that cannot read them does not look.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removals: Vec<Given>,
    /// So do these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    proofs: Vec<Given>,
    /// The [`digest`] of the lists. Nothing undoes an order, so damage must not pass for one.
    /// Earlier releases write none.
    digest: Option<Hash>,
}

impl Addressed {
    pub(crate) fn new(host: PublicKey, orders: OrderBook) -> Self {
        let digest = Some(digest(&orders));
        let (removals, orders): (_, Vec<_>) = orders
            .iter()
            .partition(|it| matches!(it.order, Order::RemoveNode(..)));
        let (proofs, orders) =
            (orders.into_iter()).partition(|it| matches!(it.order, Order::LostProofs { .. }));
        Self {
            format: FORMAT,
            host,
            orders,
            removals,
            proofs,
            digest,
        }
    }

    /// The orders, unless they are for another cluster than `host`.
    pub(crate) fn open(self, host: PublicKey) -> Result<OrderBook> {
        format::check(self.format)?;
        ensure!(self.host == host, "these are another cluster's orders");
        let book = [self.orders, self.removals, self.proofs].concat().into();
        ensure!(self.digest.is_none_or(|it| it == digest(&book)), DAMAGED);
        Ok(book)
    }
}

/// The orders at `path`, which are none if there is no such file.
pub(crate) fn load(path: &Path, host: PublicKey) -> Result<OrderBook> {
    Ok(read(path, Some(host))?.0)
}

/// The same, whichever cluster they are for.
pub(crate) fn load_any(path: &Path) -> Result<OrderBook> {
    Ok(read(path, None)?.0)
}

/// The same, for whoever writes that file. It gives one of an earlier release its digest, if it can.
pub(crate) fn take_over(path: &Path, host: PublicKey) -> Result<OrderBook> {
    let (book, lacks_digest) = read(path, Some(host))?;
    if lacks_digest && let Err(error) = save(path, host, book.clone()) {
        tracing::warn!("{error:#}");
    }
    Ok(book)
}

/// The same, for a file that other processes may be adding to.
pub(crate) fn upgrade(path: &Path, host: PublicKey) -> Result<OrderBook> {
    let (book, lacks_digest) = read(path, Some(host))?;
    match lacks_digest.then(|| files::lock_folder_of(path)) {
        Some(Ok(_lock)) => take_over(path, host),
        _ => Ok(book),
    }
}

/// The orders, and whether their file lacks a digest.
fn read(path: &Path, host: Option<PublicKey>) -> Result<(OrderBook, bool)> {
    let read = || match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Default::default()),
        bytes => {
            let file: Addressed = serde_json::from_slice(&bytes?).context(DAMAGED)?;
            let (host, lacks_digest) = (host.unwrap_or(file.host), file.digest.is_none());
            file.open(host).map(|book| (book, lacks_digest))
        }
    };
    read().with_context(|| format!("cannot use the orders in {}", path.display()))
}

/// Adds `book` to the orders at `path`, durably. Several processes may do so at once.
pub(crate) fn add(path: &Path, host: PublicKey, book: &OrderBook) -> Result<()> {
    let unwritten = || format!("cannot write {}", path.display());
    let _lock = files::lock_folder_of(path).with_context(unwritten)?;
    let mut kept = take_over(path, host)?;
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
#[expect(clippy::expect_used, reason = "plain data")]
pub(crate) fn digest(book: &OrderBook) -> Hash {
    Hash::of(&[&postcard::to_stdvec(book).expect("plain data")])
}

/// Cuts orders into messages.
pub(crate) fn parts(orders: impl Iterator<Item = Given>) -> Vec<Vec<Given>> {
    let orders = Vec::from_iter(orders);
    orders.chunks(PART_ORDERS).map(Vec::from).collect()
}

#[cfg(test)]
mod tests {
    use hearth_core::SecretKey;
    use hearth_replica::NodeId;
    use serde_json::json;

    use super::*;

    #[test]
    fn no_flipped_bit_in_the_file_makes_another_order() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        let host = SecretKey::from_seed(&[1; 32]).public();
        let removal = Given::removing(Hash([2; 32]), NodeId(2));
        let book = OrderBook::from(vec![Given::replacing_keys(7), removal]);
        let released = Addressed {
            digest: None,
            ..Addressed::new(host, book.clone())
        };
        fs::write(&path, json!(released).to_string()).unwrap();
        assert_eq!(take_over(&path, host).unwrap(), book);
        assert_eq!(load(&path, host).unwrap(), book);
        let whole = fs::read(&path).unwrap();
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            assert!(load(&path, host).ok().is_none_or(|it| it == book), "{bit}");
        }
    }

    #[test]
    fn the_last_release_can_read_all_but_the_removals() {
        let host = SecretKey::from_seed(&[1; 32]).public();
        let known = Given::replacing_keys(7);
        let book = OrderBook::from(vec![known, Given::removing(Hash([2; 32]), NodeId(3))]);
        let file = json!(Addressed::new(host, book.clone()));
        assert_eq!(
            [&file["format"], &file["orders"]],
            [&json!(2), &json!([known])]
        );
        let read: Addressed = serde_json::from_value(file).unwrap();
        assert_eq!(read.open(host).unwrap(), book);
    }
}
