//! Finds who can answer for a group, and asks them.

use std::sync::Arc;

use hearth_core::wire::call::{GetLog, Method};
use hearth_core::wire::{Call, Problem, ProblemCode, Reply};
use hearth_core::{Frame, GroupId, Seq};

use super::replica::{Replica, Replicas};
use super::{Asker, Line};
use crate::upstream::Upstream;

/// Where this process gets what it serves.
pub(crate) enum Source {
    /// From its own replicas, and from other nodes for the shards that it cannot answer for.
    Node(Arc<Replicas>),
    /// From these servers, of which there is at least one.
    Relay(Vec<Arc<Upstream>>),
}

/// Who can answer for one group.
pub(crate) enum Place {
    /// This node.
    Here(Replica),
    /// Any of these servers, of which there is at least one, best first.
    Elsewhere(Vec<Arc<Upstream>>),
}

impl Place {
    pub(super) async fn ask(
        self,
        call: Call,
        asker: &Asker,
        line: Line<'_>,
    ) -> Result<Reply, Problem> {
        match self {
            Self::Here(replica) => replica.answer(call, asker, line).await,
            Self::Elsewhere(upstreams) => {
                let _under_way = line.upstream().await?;
                ask_in_turn(&upstreams, call, asker).await
            }
        }
    }
}

impl Source {
    pub(crate) async fn locate(&self, group: GroupId) -> Result<Place, Problem> {
        let mut place = match self {
            Self::Node(replicas) => replicas.locate(group).await?,
            Self::Relay(upstreams) => Place::Elsewhere(upstreams.clone()),
        };
        if let Place::Elsewhere(upstreams) = &mut place {
            Upstream::rank(upstreams);
        }
        Ok(place)
    }

    /// Whether this process is known to answer for `group` itself.
    pub(crate) fn is_here(&self, group: &GroupId) -> bool {
        matches!(self, Self::Node(replicas) if replicas.answers_for(group))
    }

    /// Answers a call that is within the limits. Access is judged where the state is.
    pub(crate) async fn call(
        &self,
        call: Call,
        asker: &Asker,
        line: Line<'_>,
    ) -> Result<Reply, Problem> {
        let place = match (self, &call) {
            (Self::Node(replicas), Call::ListGroups(list)) => {
                let groups = Box::pin(super::listing::public_groups(replicas, list, line)).await;
                return Ok(Reply::ListGroups(groups.into()));
            }
            (Self::Relay(upstreams), Call::ListGroups(_)) => Place::Elsewhere(upstreams.clone()),
            _ => {
                self.locate(call.group().expect("any other call names one"))
                    .await?
            }
        };
        place.ask(call, asker, line).await
    }

    /// The frame of up to `limit` entries after `after`, for a reader who is let in already. With
    /// `bodies`, it has those that this process has at hand.
    pub(crate) async fn frame(
        &self,
        group: GroupId,
        after: Seq,
        limit: u32,
        bodies: bool,
    ) -> Result<Option<Frame>, Problem> {
        match self.locate(group).await? {
            Place::Here(replica) => replica.frame(after, limit, bodies).await,
            Place::Elsewhere(upstreams) => {
                let call = Call::GetLog(GetLog {
                    group,
                    after,
                    limit: Some(limit),
                    evidence: false,
                });
                let reply = ask_in_turn(&upstreams, call, &Asker::Operator).await?;
                Ok(GetLog::output(reply)?.frame)
            }
        }
    }
}

/// The answer of the first upstream that has one. A stale answer is passed on rather than wait for
/// a better, but the next call goes elsewhere.
async fn ask_in_turn(
    upstreams: &[Arc<Upstream>],
    call: Call,
    asker: &Asker,
) -> Result<Reply, Problem> {
    let (last, others) = upstreams.split_last().expect("a place has an upstream");
    let ask = async |upstream: &Upstream, call| {
        let answer = upstream.call(call, asker).await;
        if is_unavailable(&answer) || answer.as_ref().is_ok_and(Reply::is_stale) {
            upstream.fault();
        }
        answer
    };
    for upstream in others {
        let answer = ask(upstream, call.clone()).await;
        if !is_unavailable(&answer) {
            return answer;
        }
    }
    ask(last, call).await
}

fn is_unavailable(answer: &Result<Reply, Problem>) -> bool {
    matches!(answer, Err(problem) if problem.error == ProblemCode::Unavailable)
}
