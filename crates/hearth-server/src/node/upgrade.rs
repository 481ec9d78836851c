//! Holding back an upgrade until the whole cluster has stopped.
//!
//! Nodes that speak different versions do not link, and a release refuses a data folder that a later
//! one has used. A node that was upgraded alone could therefore neither work nor go back. So it leaves
//! an earlier release's folder untouched for as long as another node runs such a release.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use hearth_replica::NodeId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::mesh::{self, HANDSHAKE_WAIT, VERSION};
use crate::credentials::Credentials;
use crate::{Config, api, format};

/// How long a node listens for those that dial it, as each does ten times a second.
const LISTENING: Duration = Duration::from_millis(500);
const ADVICE: &str = "stop every node, and then start them all with the new program";

/// Fails if this node's upgrade would have to wait.
pub(crate) async fn check(config: &Config) -> Result<()> {
    if format::is_older(&config.data) {
        let older = older_listed(config, &Credentials::load(&config.credentials)?).await;
        ensure!(
            older.is_empty(),
            "the settings are sound, but this upgrade cannot be made one node at a time, and {} an \
             earlier release; {ADVICE}",
            who_runs(&older)
        );
    }
    Ok(())
}

/// Waits until this node may take over its data folder.
pub(crate) async fn until_safe(config: &Config) -> Result<()> {
    let mut told = BTreeSet::new();
    while format::is_older(&config.data) {
        let credentials = &Credentials::load(&config.credentials)?;
        let (mut older, callers) = tokio::join!(
            older_listed(config, credentials),
            older_callers(config, credentials)
        );
        older.extend(callers);
        if older.is_empty() {
            break;
        }
        if older != told {
            tracing::error!(
                "waiting, because {} an earlier release; {ADVICE}. Until then this node's data is \
                 unchanged, and the earlier program still takes it",
                who_runs(&older)
            );
        }
        told = older;
    }
    Ok(())
}

fn who_runs(nodes: &BTreeSet<NodeId>) -> String {
    match &Vec::from_iter(nodes.iter().map(NodeId::to_string))[..] {
        [one] => format!("node {one} runs"),
        all => format!("nodes {} run", all.join(", ")),
    }
}

/// The other nodes in the settings that answer in an earlier version.
async fn older_listed(config: &Config, credentials: &Credentials) -> BTreeSet<NodeId> {
    let others = (config.peers.iter()).filter(|(id, _)| **id != credentials.id.0);
    let asked = others.map(|(&id, name)| async move {
        // Ours comes first, since a node complains of any other.
        for version in (1..=VERSION).rev() {
            let source = config.peer_listen.ip();
            let dial = mesh::speaks(credentials, source, (NodeId(id), name), version);
            if timeout(HANDSHAKE_WAIT, dial).await.ok()? {
                return (version < VERSION).then_some(NodeId(id));
            }
        }
        None
    });
    join_all(asked).await.into_iter().flatten().collect()
}

/// The nodes that dial this one in an earlier version. Those that joined later are not in its settings.
async fn older_callers(config: &Config, credentials: &Credentials) -> BTreeSet<NodeId> {
    let mut callers = JoinSet::new();
    let listen = async {
        // The start that follows says what is wrong with the address.
        let Ok(listener) = api::bind(config.peer_listen) else {
            return;
        };
        while callers.len() < mesh::HANDSHAKES {
            let (stream, _) = api::accept(&listener).await;
            let caller = mesh::older_caller(credentials.acceptor.clone(), stream);
            callers.spawn(timeout(HANDSHAKE_WAIT, caller));
        }
    };
    tokio::join!(timeout(LISTENING, listen), sleep(LISTENING))
        .0
        .ok();
    let callers = callers.join_all().await.into_iter();
    callers.flatten().flatten().collect()
}
