//! The directives that a node keeps, for the other programs that its operator runs.

use std::path::{Path, PathBuf};

use anyhow::Result;
pub use hearth_replica::catalog::Order;

use crate::node::orders::book;

/// The file that has them, in a node's folder of credentials. The node writes it before it confirms one.
pub fn file_in(credentials: &Path) -> PathBuf {
    credentials.join(book::FILE)
}

/// The newest one about each group and post. There are none if there is no such file.
pub fn read(file: &Path) -> Result<Vec<Order>> {
    Ok(book::load_any(file)?.iter().map(|it| it.order).collect())
}
