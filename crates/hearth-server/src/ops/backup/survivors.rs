//! Refusing a real restore while a node of the old cluster still runs.
//!
//! Such a node may have edits that the backup lacks, and a majority of them would go on with a second log.
//! Only an address that keeps no connection, or is another host's, shows that its node is gone.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use hearth_client::{addresses_of, connect, first_to_answer};
use hearth_core::PublicKey;
use hearth_replica::NodeId;
use hearth_replica::catalog::{Order, OrderBook};
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use super::purpose::Sites;
use crate::node::host_at;
use crate::ops::cluster::numbers;
use crate::{credentials, files};

/// How long a lost machine is given to answer.
const PATIENCE: Duration = Duration::from_secs(5);
const REMEDY: &str =
    "Make sure that every old node has stopped for good, and add --old-nodes-stopped";

#[derive(Clone, Copy, PartialEq)]
enum Found {
    Nothing,
    Node,
    /// A frozen node says nothing, and one of 0.3.0 or earlier hangs up on the question.
    Unknown,
}

async fn look_at(address: &str, host: PublicKey) -> Found {
    let waits = tokio::spawn(waits_for_callers(address.into()));
    match timeout(PATIENCE, host_at(address)).await {
        Ok(Ok(said)) if said == host => Found::Node,
        Ok(Ok(_)) => Found::Nothing,
        _ if matches!(waits.await, Ok(false)) => Found::Nothing,
        _ => Found::Unknown,
    }
}

/// Every node waits for a caller's first words. A proxy in front of a dead one hangs up.
async fn waits_for_callers(address: String) -> bool {
    let dial = async {
        let all = addresses_of(&address).await?.into_iter();
        first_to_answer(all.map(|it| connect(it, None))).await
    };
    match timeout(PATIENCE, dial).await {
        Ok(Ok(mut stream)) => timeout(PATIENCE, stream.read_u8()).await.is_err(),
        _ => false,
    }
}

/// Fails if a node of `host` answers at any of the `old` sites, or may be there unless the operator `is_sure`.
pub(super) fn ensure_none(host: PublicKey, old: &Sites, is_sure: bool) -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build()?;
    let found = runtime.block_on(join_all(old.in_reach().map(|it| look_at(it, host))));
    // A name's lookup may outlast the patience.
    runtime.shutdown_background();
    let [running, unknown] = [Found::Node, Found::Unknown].map(|kind| {
        let such = old.in_reach().zip(&found).filter(|it| *it.1 == kind);
        Vec::from_iter(such.map(|it| it.0)).join(", ")
    });
    ensure!(
        running.is_empty(),
        "this host still has a node running at {running}, which may have more than the backup. If most \
         of its nodes are left, add a new one in the place of each that is lost. If fewer are, see \
         `hearth cluster recover`. To restore all the same, stop them first"
    );
    ensure!(
        unknown.is_empty() || is_sure,
        "something listens at {unknown}, which may be a node of this host that is frozen or of an earlier \
         release. {REMEDY}"
    );
    Ok(())
}

/// Fails if `authority` has made a token for a later node than the backup's `last`, whose address that then lacks,
/// unless the `orders` have removed it.
pub(super) fn ensure_none_joined(
    authority: &Path,
    last: Option<NodeId>,
    orders: &OrderBook,
) -> Result<()> {
    let Some(last) = last else {
        return Ok(());
    };
    let certificate = files::read_text(&authority.join(credentials::AUTHORITY));
    let cluster = certificate.ok().map(|it| credentials::cluster_with(&it));
    let is_removed = |node: &NodeId| {
        let removal = cluster.map(|it| Order::RemoveNode(it, *node));
        orders.iter().any(|it| Some(it.order) == removal)
    };
    let mut later = (last.0..numbers::last(authority)?.0).map(|it| NodeId(it + 1));
    match later.find(|it| !is_removed(it)) {
        Some(node) => bail!(
            "a token was made for node {node}, which the backup does not know of, so that node may still run. {REMEDY}"
        ),
        None => Ok(()),
    }
}
