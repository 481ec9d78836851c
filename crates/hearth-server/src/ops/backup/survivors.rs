//! Refusing a real restore while a node of the old cluster still runs.
//!
//! Such a node may have edits that the backup lacks, and a majority of them would go on with a second log.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use hearth_core::PublicKey;
use tokio::time::timeout;

use super::purpose::Sites;
use crate::node::host_at;

/// How long a lost machine is given to answer.
const PATIENCE: Duration = Duration::from_secs(5);

/// Fails if a node of `host` answers at any of the `old` sites.
pub(super) fn ensure_none(host: PublicKey, old: &Sites) -> Result<()> {
    let answers = async |address| {
        let said = timeout(PATIENCE, host_at(address)).await;
        matches!(said, Ok(Ok(it)) if it == host).then_some(address)
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build()?;
    let running = runtime.block_on(join_all(old.in_reach().map(answers)));
    // A name's lookup may outlast the patience.
    runtime.shutdown_background();
    match Vec::from_iter(running.into_iter().flatten())
        .join(", ")
        .as_str()
    {
        "" => Ok(()),
        running => bail!(
            "this host still has a node running at {running}, which may have more than the backup. If most \
             of its nodes are left, add a new one in the place of each that is lost. If fewer are, see \
             `hearth cluster recover`. To restore all the same, stop them first"
        ),
    }
}
