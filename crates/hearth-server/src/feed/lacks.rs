//! Asking upstream once for the bodies that a whole crowd lacks.
//!
//! Requests that come within a moment of each other travel as one call. That call begins after each
//! of them came, so nobody is given an answer older than their question, and nothing is kept.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use hearth_client::{count, now_ms};
use hearth_core::limits;
use hearth_core::wire::call::{BodyRef, GetBodies, Method};
use hearth_core::wire::{Problem, Reply};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::follower::FEW_READERS;
use super::{Clearance, Feed, REACH_WAIT};
use crate::door::{Cleared, REQUEST_BYTES};
use crate::pass::Asker;
use crate::read::Reads;
use crate::turns::Line;

/// How long a call waits for others to join it.
const GATHER: Duration = Duration::from_millis(10);

/// The reply, unless no majority could confirm afterwards who may read the group, or one reader's
/// bodies may have left no room for another's.
type Joined = Option<Result<Cleared<Reply>, Problem>>;
type Flight = Shared<BoxFuture<'static, Arc<Joined>>>;

/// The call that has yet to leave, with all that it will ask for.
#[derive(Default)]
pub(super) struct Lacks(Mutex<Option<(Wanted, Flight)>>);

type Wanted = Arc<Mutex<HashSet<BodyRef>>>;

impl Feed {
    /// The reply to a follower who asks for `refs`, or `None` if they must ask by themselves.
    pub(crate) async fn bodies(
        self: &Arc<Self>,
        reads: &Arc<Reads>,
        mut clearance: Clearance,
        refs: &[BodyRef],
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        let is_joined = self.readers.load(Relaxed) > FEW_READERS
            && refs.len() <= limits::CALL_ITEMS
            && clearance.was_given();
        let asked_ms = now_ms();
        let joined = is_joined.then(|| self.join_call(reads, refs))?.await;
        // The feed has reached all that was saved when the bodies were read, so it knows who may have them.
        timeout(REACH_WAIT, clearance.holds(self)).await.ok()??;
        let reply = Option::as_ref(&joined)?.as_ref().map_err(Problem::clone);
        Some(reply.map(|reply| reply.narrowed(refs).aged(now_ms() - asked_ms)))
    }

    fn join_call(self: &Arc<Self>, reads: &Arc<Reads>, refs: &[BodyRef]) -> Flight {
        let mut next = self.lacks.0.lock();
        if let Some((wanted, flight)) = &*next {
            let mut wanted = wanted.lock();
            let new = refs.iter().filter(|it| !wanted.contains(it)).count();
            if wanted.len() + new <= limits::CALL_ITEMS {
                count!("body_calls.joined");
                wanted.extend(refs);
                return flight.clone();
            }
        }
        count!("body_calls.made");
        let wanted = Arc::new(Mutex::new(HashSet::from_iter(refs.iter().copied())));
        let call = self.clone().call_for(reads.clone(), wanted.clone());
        // The set ends the task once all who asked have gone.
        let mut task = JoinSet::new();
        task.spawn_on(call, &reads.runtime);
        let flight = async move { Arc::new(task.join_next().await.and_then(|it| it.ok()?)) };
        next.insert((wanted, flight.boxed().shared())).1.clone()
    }

    async fn call_for(
        self: Arc<Self>,
        reads: Arc<Reads>,
        wanted: Arc<Mutex<HashSet<BodyRef>>>,
    ) -> Joined {
        sleep(GATHER).await;
        (self.lacks.0.lock()).take_if(|(next, _)| Arc::ptr_eq(next, &wanted));
        let (group, refs) = (self.group, Vec::from_iter(wanted.lock().drain()));
        let asked = refs.len();
        let call = GetBodies {
            group,
            refs,
            hidden: false,
        }
        .into_call();
        let reply = reads
            .source
            .call(call, &Asker::Operator, Line::Bodies)
            .await;
        if let Ok(reply) = &reply {
            if may_be_cut(reply, asked) {
                return None;
            }
            let head = self.probe().await?;
            timeout(REACH_WAIT, self.reach(head.seq)).await.ok()?;
        }
        Some(reply)
    }
}

/// Whether the bodies that a reply lacks could have taken it past its size.
fn may_be_cut(reply: &Reply, asked: usize) -> bool {
    let Reply::GetBodies(reply) = reply else {
        return false;
    };
    let lacking = asked.saturating_sub(reply.bodies.len() + reply.absent.len());
    let size_bytes: usize = reply.bodies.iter().map(|body| body.bytes.len()).sum();
    size_bytes + lacking * limits::BODY_BYTES > REQUEST_BYTES
}
