//! A node that has a bad block asks every other for it.

use std::sync::Arc;

use anyhow::Result;
use hearth_core::Blob;
use hearth_replica::catalog::Duty;
use hearth_replica::machine::{Gap, LostRows, Mend, Mending, Search};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{Node, Request};

const STEP_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct GetPatch {
    shard: ShardId,
    gap: Gap,
}

impl Request for GetPatch {
    const NAME: &str = "patch";
    /// No bytes if the node does not have the block, and `None` if it cannot tell.
    type Reply = Option<Blob>;
}

#[derive(Serialize, Deserialize)]
struct GetRows {
    shard: ShardId,
    lost: LostRows,
}

impl Request for GetRows {
    const NAME: &str = "lost-rows";
    /// `None` if the node cannot tell what it has.
    type Reply = Option<Blob>;
}

pub(super) fn listen(node: &Arc<Node>) {
    let this = node.clone();
    node.peers.on_request(move |_, GetRows { shard, lost }| {
        let node = this.clone();
        let rows = spawn_blocking(move || node.machine.rows_for(shard, &lost));
        async move { Some(Blob(rows.await.ok()?.ok()?.into())) }
    });
    let this = node.clone();
    node.peers.on_request(move |_, GetPatch { shard, gap }| {
        let node = this.clone();
        let patch = spawn_blocking(move || node.machine.patch_for(shard, gap));
        async move { Some(Blob(patch.await.ok()?.ok()?.into())) }
    });
}

/// Mends what it can of one copy, and says whether the gaps that are left are lost: every node in reach has
/// said that it lacks them, and for a layer's, no sound peer can take this copy's place.
pub(super) async fn mend(
    node: &Arc<Node>,
    shard: ShardId,
    mut mend: Mend,
    has_successor: bool,
) -> Result<Search> {
    let catalog = node.catalog();
    let is_peer = |id: &NodeId| *id != node.id() && catalog.duty(*id) != Some(Duty::Removed);
    let peers: Vec<_> = catalog.nodes().keys().copied().filter(is_peer).collect();
    let (mut is_lost, mut lacking) = (true, peers.clone());
    loop {
        let step;
        (mend, step) = work(mend, |mend| mend.step(STEP_BYTES)).await?;
        let gap = match step? {
            Mending::Reading => continue,
            Mending::Needs(gap) => gap,
            Mending::Done if !is_lost => return Ok(Search::Open),
            Mending::Done if lacking == peers => return Ok(Search::Failed),
            Mending::Done => return Ok(Search::Paused(lacking)),
        };
        let (mut is_mended, mut do_all_lack_it) = (false, true);
        for peer in &peers {
            match node.peers.ask(*peer, &GetPatch { shard, gap }).await {
                Ok(Some(Blob(blocks))) if blocks.is_empty() => continue,
                Ok(Some(Blob(blocks))) => {
                    let node = node.clone();
                    let patch = move |mend: &mut Mend| node.machine.patch(mend, gap, &blocks);
                    (mend, is_mended) = work(mend, patch).await?;
                }
                Err(_) if !node.peers.is_heard(*peer) => {
                    lacking.retain(|it| it != peer);
                    continue;
                }
                Ok(None) | Err(_) => {}
            }
            do_all_lack_it = false;
            if is_mended {
                break;
            }
        }
        if is_mended {
            continue;
        }
        let lost;
        (mend, lost) = work(mend, move |mend| mend.lost_rows(gap)).await?;
        // A copy that is too far behind to replay the log is about to be replaced, and may be the last with these.
        for (lost, peer) in lost?.iter().cycle().zip(&peers) {
            let request = GetRows {
                shard,
                lost: lost.clone(),
            };
            match node.peers.ask(*peer, &request).await {
                Ok(Some(Blob(rows))) => {
                    let rebuilt;
                    (mend, rebuilt) =
                        work(mend, move |it| it.rebuild(&request.lost, &rows)).await?;
                    is_mended |= rebuilt?;
                }
                Err(_) if !node.peers.is_heard(*peer) => lacking.retain(|it| it != peer),
                Ok(None) | Err(_) => is_lost = false,
            }
        }
        if is_mended {
            // The next pass may get more of this layer.
            is_lost = false;
        } else {
            is_lost &= do_all_lack_it && (gap.is_in_log() || !has_successor);
            let passed;
            (mend, passed) = work(mend, move |mend| mend.pass(gap)).await?;
            passed?;
        }
    }
}

/// Does what waits for the disk on another thread.
async fn work<T: Send + 'static>(
    mut mend: Mend,
    work: impl FnOnce(&mut Mend) -> T + Send + 'static,
) -> Result<(Mend, T)> {
    let worked = spawn_blocking(move || {
        let result = work(&mut mend);
        (mend, result)
    });
    Ok(worked.await?)
}
