//! Getting a client the host's [word](hearth_core::wire::Endorsement) on its greeting.

use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use hearth_client::count;
use hearth_core::wire::{ClientMessage, Endorsed, ServerMessage};

use crate::api::{Outgoing, Part};
use crate::read::Caller;

/// A client is not read while it has this many unanswered, though it needs only one.
const UNANSWERED: usize = 2;
/// The same for a relay.
const RELAYS_UNANSWERED: usize = 32 << 10;

/// One connection's questions.
pub(crate) struct Endorsing {
    caller: Arc<Caller>,
    /// A client has none once it is answered, which spares each turn of its connection a cold read.
    answers: Option<FuturesUnordered<BoxFuture<'static, Outgoing>>>,
}

impl Endorsing {
    pub(crate) fn new(caller: Arc<Caller>) -> Self {
        let answers = None;
        Self { caller, answers }
    }
}

impl Part for Endorsing {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let ClientMessage::Endorse(question) = message else {
            return Some(message);
        };
        count!("endorsements_asked");
        let reads = self.caller.reads.clone();
        let answer = async move {
            let word = reads.source.endorse(&reads.passes, &question.asked).await;
            let answer = Endorsed {
                token: question.token,
                problem: word.as_ref().err().cloned(),
                signed: word.ok(),
            };
            ServerMessage::Endorsed(answer.into()).encode().into()
        };
        self.answers.get_or_insert_default().push(Box::pin(answer));
        None
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        match self.answers.as_mut().map(|it| it.poll_next_unpin(cx)) {
            Some(Poll::Ready(Some(answer))) => {
                self.answers
                    .take_if(|it| it.is_empty() && !self.caller.is_vouched());
                Poll::Ready(answer)
            }
            _ => Poll::Pending,
        }
    }

    fn is_full(&self) -> bool {
        let most = match self.caller.is_vouched() {
            true => RELAYS_UNANSWERED,
            false => UNANSWERED,
        };
        self.answers.as_ref().is_some_and(|it| it.len() >= most)
    }
}
