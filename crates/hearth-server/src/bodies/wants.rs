//! What one connection has been asked for.
//!
//! On a thin uplink an answer takes longer than any reader waits. So a `#want` outlives its askers:
//! the next reader waits for the same answer, and one that came late is kept a while for the reader
//! who will ask again. No body is asked for twice because it is slow.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::Shared;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::wire::{Supply, Want};
use hearth_core::{GroupId, limits};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::Shown;
use super::fetch::{LATE_STAY, genuine};

/// Unanswered `#want`s on one connection.
const OPEN_WANTS: usize = 256;
/// The bodies in one `#want`.
const WANT_BODIES: usize = 64;
/// Their bytes. An answer is of use only once it is whole, so a part is asked for alone.
const WANT_BYTES: usize = limits::BODY_BYTES;
/// How long a `#want` may go unanswered before its bodies are asked for again.
const ANSWER_WAIT: Duration = Duration::from_secs(120);
/// The most bytes of late answers that are kept for one connection.
const LATE_BYTES: usize = limits::CLIENT_MESSAGE_BYTES;

/// The genuine bodies in the answer to one `#want`.
type Supplied = Arc<[(BodyRef, Body)]>;
/// It fails if the connection will give none.
pub(super) type Answer = Shared<oneshot::Receiver<Supplied>>;

struct Open {
    group: GroupId,
    wanted: Vec<Shown>,
    /// Taken once it is answered.
    sender: Option<oneshot::Sender<Supplied>>,
    answer: Answer,
    asked: Instant,
    /// When its first asker stops waiting.
    late: Instant,
    kept_bytes: usize,
}

#[derive(Default)]
pub(super) struct Wants {
    unsent: VecDeque<Want>,
    /// By token, so oldest first.
    open: BTreeMap<u64, Open>,
    /// The token under which each of their bodies was asked for.
    tokens: HashMap<(GroupId, BodyRef), u64>,
    last_token: u64,
    kept_bytes: usize,
    waker: Option<Waker>,
    closed: bool,
}

impl Wants {
    /// The answers that will bring `wanted`, for an asker who waits until `deadline`. Nothing more is
    /// asked of a connection that is closed or too far behind.
    pub(super) fn ask(
        &mut self,
        group: GroupId,
        wanted: &[Shown],
        deadline: Instant,
    ) -> Vec<Answer> {
        while let Some((&token, oldest)) = self.open.first_key_value()
            && oldest.asked.elapsed() > ANSWER_WAIT
        {
            self.forget(token);
        }
        let (mut under_way, mut batches, mut bytes) = (BTreeMap::new(), Vec::<Vec<_>>::new(), 0);
        for shown in wanted {
            if let Some(token) = self.tokens.get(&(group, shown.reference))
                && let Some(open) = self.open.get(token)
            {
                under_way.insert(*token, open.answer.clone());
                continue;
            }
            bytes += shown.size as usize;
            match batches.last_mut() {
                Some(batch) if batch.len() < WANT_BODIES && bytes <= WANT_BYTES => {
                    batch.push(*shown)
                }
                _ => {
                    batches.push(vec![*shown]);
                    bytes = shown.size as usize;
                }
            }
        }
        let opened = (batches.into_iter()).map_while(|it| self.open(group, it, deadline));
        under_way.into_values().chain(opened).collect()
    }

    /// To make room, it may forget any `#want` that is answered.
    fn open(&mut self, group: GroupId, wanted: Vec<Shown>, late: Instant) -> Option<Answer> {
        let answered = || self.open.iter().find(|(_, it)| it.sender.is_none());
        if self.open.len() >= OPEN_WANTS
            && let Some((&oldest, _)) = answered()
        {
            self.forget(oldest);
        }
        if self.closed || self.open.len().max(self.unsent.len()) >= OPEN_WANTS {
            return None;
        }
        self.last_token += 1;
        let (token, (sender, answer)) = (self.last_token, oneshot::channel());
        let refs: Vec<_> = wanted.iter().map(|shown| shown.reference).collect();
        (self.tokens).extend(refs.iter().map(|body| ((group, *body), token)));
        self.unsent.push_back(Want { token, group, refs });
        let answer = answer.shared();
        let open = Open {
            group,
            wanted,
            sender: Some(sender),
            answer: answer.clone(),
            asked: Instant::now(),
            late,
            kept_bytes: 0,
        };
        self.open.insert(token, open);
        self.waker.take().into_iter().for_each(Waker::wake);
        Some(answer)
    }

    /// Hands an answer to those who wait for it.
    pub(super) fn supplied(this: &Arc<Mutex<Self>>, Supply { token, bodies }: Supply) {
        let wants = &mut *this.lock();
        let Some(open) = wants.open.get_mut(&token) else {
            return;
        };
        let Some(sender) = open.sender.take() else {
            return;
        };
        let found: HashMap<_, _> = genuine(&open.wanted, bodies).collect();
        let bytes: usize = found.values().map(|body| body.bytes.len()).sum();
        sender.send(found.into_iter().collect()).ok();
        if bytes == 0 || Instant::now() < open.late || wants.kept_bytes + bytes > LATE_BYTES {
            return wants.forget(token);
        }
        open.kept_bytes = bytes;
        wants.kept_bytes += bytes;
        let this = this.clone();
        tokio::spawn(sleep(LATE_STAY).map(move |()| this.lock().forget(token)));
    }

    fn forget(&mut self, token: u64) {
        if let Some(open) = self.open.remove(&token) {
            self.kept_bytes -= open.kept_bytes;
            for shown in open.wanted {
                self.tokens.remove(&(open.group, shown.reference));
            }
        }
    }

    /// The next `#want` to send.
    pub(super) fn poll(&mut self, cx: &Context) -> Option<Want> {
        self.waker = Some(cx.waker().clone());
        self.unsent.pop_front()
    }

    /// Fails all that is open, and all that is asked from now on.
    pub(super) fn close(&mut self) {
        *self = Self {
            closed: true,
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Blob, Content, Did, EditId, PostUri, PublicKey};

    use super::*;

    const GROUP: GroupId = GroupId([1; 20]);
    const TEXT: &[u8] = b"text";

    fn new_post() -> Shown {
        let (owner, post) = (Did::of(&PublicKey([0; _])), EditId(rand::random()));
        Shown::record(PostUri { owner, post }, post, Content::of(TEXT))
    }

    #[tokio::test]
    async fn an_asker_gets_a_late_answer_that_its_own_want_pushes_out() {
        let (wants, past) = (Arc::<Mutex<Wants>>::default(), Instant::now());
        let posts = Vec::from_iter((0..OPEN_WANTS).map(|_| new_post()));
        for post in &posts {
            wants.lock().ask(GROUP, &[*post], past);
            let sent = wants.lock().poll(&Context::from_waker(Waker::noop()));
            let token = sent.unwrap().token;
            let bodies = vec![Body {
                uri: post.reference.uri,
                bytes: Blob::from(TEXT.to_vec()),
                uncached: true,
            }];
            Wants::supplied(&wants, Supply { token, bodies });
        }
        let answers = wants.lock().ask(GROUP, &[posts[0], new_post()], past);
        assert_eq!(answers.len(), 2);
        let supplied = answers[0].clone().await.unwrap();
        assert_eq!(supplied[0].0, posts[0].reference);
    }
}
