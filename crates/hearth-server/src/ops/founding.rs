//! The operator's word that a cluster is to be founded without the nodes that have not started.

use anyhow::Result;
use axum::Json;
use axum::extract::State;
use hearth_core::wire::ProblemCode;
use hearth_replica::NodeId;
use hearth_replica::consensus::{Consensus, Unfounded};

use crate::api::xrpc::Failure;
use crate::ops::admin::{Admin, AdminArgs};

pub(crate) async fn found(State(Admin { node, .. }): State<Admin>) -> Result<Json<()>, Failure> {
    let why = match node.with_consensus(Consensus::found_without_absent).await {
        Some(Ok(())) => return Ok(Json(())),
        Some(Err(Unfounded::NoPlan)) => {
            "only node 1 can found the cluster, on the folder that `init` or `restore` wrote".into()
        }
        Some(Err(Unfounded::TooFew(absent))) => format!(
            "some groups would have no majority; start more of these nodes: {}",
            Vec::from_iter(absent.iter().map(NodeId::to_string)).join(", ")
        ),
        None => "the node is stopping".into(),
    };
    Err(ProblemCode::InvalidRequest.because(why).into())
}

/// The command `hearth cluster found`.
pub(crate) fn run(admin: &AdminArgs) -> Result<()> {
    let () = admin.client()?.post("/found", &())?;
    println!("The cluster is founded. Nodes that are absent join it when they start.");
    Ok(())
}
