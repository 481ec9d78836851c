//! Whether the shards that still have their majorities keep their texts and files.
//!
//! Such a shard has lost nothing, unless images of its nodes were put back together. Those look like nodes that
//! were only stopped, and may lack a retraction. So the bodies go if anything points to images: a proof of
//! a loss, or a backup that has more of such a shard. If nothing explains a recovery of rebooted nodes, either
//! guess could do harm that nothing undoes, and the operator is asked.

use std::future::ready;
use std::sync::Arc;

use clap::ValueEnum;
use futures_util::future::join_all;
use hearth_core::wire::Problem;
use hearth_replica::consensus::Recovery;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::silence;
use crate::bodies::Bodies;
use crate::node::{Node, Request};

/// The operator's word on whether images of the nodes were put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Images {
    Yes,
    No,
}

/// Asks a node what it knows for or against images.
#[derive(Serialize, Deserialize)]
struct AskForSigns;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Signs {
    has_proof_of_loss: bool,
    /// Whether an earlier recovery was cut short.
    is_regrouping: bool,
    has_run_throughout: bool,
    has_bodies: bool,
}

impl Request for AskForSigns {
    const NAME: &'static str = "signs of images";
    type Reply = Signs;
}

/// Has this node answer that.
pub(crate) fn serve(node: &Arc<Node>, bodies: Arc<Bodies>) {
    let this = node.clone();
    node.peers().on_request(move |_, AskForSigns| {
        let catalog = this.catalog();
        ready(Signs {
            has_proof_of_loss: catalog.is_halted() || !catalog.stopped().is_empty(),
            is_regrouping: catalog.is_regrouping(),
            has_run_throughout: bodies.has_run_throughout(),
            has_bodies: catalog.placements().keys().any(|it| bodies.has_any(*it)),
        })
    });
}

/// Judges by all but the backups. Gives `None` if only the operator can tell.
pub(super) async fn may_spare(
    node: &Node,
    plan: &Recovery,
    nodes: &[NodeId],
    images: Option<Images>,
) -> Result<Option<bool>, Problem> {
    let ask = async |peer: &NodeId| {
        (node.peers().ask(*peer, &AskForSigns).await).map_err(|_| silence(*peer))
    };
    let signs: Vec<Signs> = Result::from_iter(join_all(nodes.iter().map(ask)).await)?;
    if plan.has_new_catalog() || signs.iter().any(|it| it.has_proof_of_loss) {
        return Ok(Some(false));
    }
    let is_explained = !plan.damaged().is_empty()
        || !plan.lost.is_subset(node.catalog().given_up())
        || signs.iter().any(|it| it.is_regrouping);
    let unbroken = signs.iter().filter(|it| it.has_run_throughout).count();
    // One image among the rebooted is enough to lose what it had saved with a node that is gone.
    let is_confirmed = plan.rebooted.iter().all(|it| *it == ShardId::CATALOG);
    let is_harmless = is_confirmed && (is_explained || 2 * unbroken > signs.len());
    // A node that is away may have some.
    let is_moot = !signs.iter().any(|it| it.has_bodies);
    let inferred = (is_harmless || is_moot).then_some(is_harmless);
    Ok(images.map(|it| it == Images::No).or(inferred))
}
