//! Asking a node for all of a group's signed summaries together.
//!
//! Nobody waits for one, so they gather, and one call is out at a time. The later the node is, the more each
//! call carries. The host still signs each reader's own question, so the relay can leave nothing out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hearth_core::limits;
use hearth_core::wire::call::{GetSummaries, GetSummary, Method, SignedSummaries, SignedSummary};
use hearth_core::wire::{Problem, ProblemCode};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::door::access;
use crate::feed::Feed;
use crate::pass::Asker;
use crate::read::Reads;
use crate::turns::Line;

const GATHER: Duration = Duration::from_millis(250);

type Waiting = (GetSummary, oneshot::Sender<Result<SignedSummary, Problem>>);

/// The questions that wait, while a task is asking them.
#[derive(Default)]
pub(super) struct Batches(Mutex<Option<VecDeque<Waiting>>>);

impl Feed {
    /// The answer, once the feed has reached its head. Without one, the question must go to a node by itself.
    pub(super) async fn summary(
        self: &Arc<Self>,
        reads: &Arc<Reads>,
        ask: GetSummary,
    ) -> Option<Result<SignedSummary, Problem>> {
        let (sender, answer) = oneshot::channel();
        let begin = || {
            reads.runtime.spawn(self.clone().keep_asking(reads.clone()));
            VecDeque::new()
        };
        (self.mirror.summaries.0.lock().get_or_insert_with(begin)).push_back((ask, sender));
        answer.await.ok()
    }

    async fn keep_asking(self: Arc<Self>, reads: Arc<Reads>) {
        sleep(GATHER).await;
        while let Some((mut batch, mut has_more)) = self.next_batch() {
            let asks = Vec::from_iter(batch.iter().map(|it| it.0.clone()));
            match self.ask_for(&reads, asks).await {
                Ok(SignedSummaries { seq, stale, signed }) => {
                    let answered = batch.drain(..signed.len().min(batch.len()));
                    for ((_, asker), signed) in answered.zip(signed) {
                        asker.send(Ok(SignedSummary { seq, stale, signed })).ok();
                    }
                    has_more |= !batch.is_empty();
                    if let Some(waiting) = &mut *self.mirror.summaries.0.lock() {
                        (batch.into_iter().rev()).for_each(|it| waiting.push_front(it));
                    }
                }
                // The upstream does not know the call.
                Err(problem) if problem.error == ProblemCode::InvalidRequest => {}
                // Each would otherwise become a call of its own, just when the node is short of time.
                Err(problem) => {
                    for (_, asker) in batch {
                        asker.send(Err(problem.clone())).ok();
                    }
                }
            }
            if !has_more {
                sleep(GATHER).await;
            }
        }
    }

    async fn ask_for(
        self: &Arc<Self>,
        reads: &Reads,
        asks: Vec<GetSummary>,
    ) -> Result<SignedSummaries, Problem> {
        let group = self.group;
        let call = GetSummaries { group, asks }.into_call();
        let reply = reads.source.call(call, &Asker::Operator, Line::Feeds).await;
        let found = GetSummaries::output(reply?.into_inner())?;
        match self.reach_soon(found.seq).await && !found.signed.is_empty() {
            true => Ok(found),
            false => Err(access::unconfirmed()),
        }
    }

    /// As many as fit in one call, and whether more wait. Without any, the task must end.
    fn next_batch(&self) -> Option<(Vec<Waiting>, bool)> {
        let is_closed = self.head().is_none();
        let mut batches = self.mirror.summaries.0.lock();
        batches.as_mut()?.retain(|it| !it.1.is_closed());
        batches.take_if(|it| it.is_empty() || is_closed);
        let (waiting, mut members) = (batches.as_mut()?, 0);
        let fits = |it: &&Waiting| {
            members += it.0.members.len().max(1);
            members <= limits::CALL_ITEMS
        };
        let count = waiting.iter().take_while(fits).count();
        Some((waiting.drain(..count).collect(), !waiting.is_empty()))
    }
}
