//! Another server that this one reads from: a node that holds a shard which this node does not,
//! or what a relay was pointed at.
//!
//! It is spoken to in the clients' own protocol, on a connection that first shows the operator's
//! pass. So a relay cannot tell a node from another relay, and relays chain.

mod link;
mod routes;
mod vigil;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use hearth_client::{Address, Network, WebSocket};
use hearth_core::wire::{Call, Hello, Pass, Problem, ProblemCode, Reply, ServerMessage};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

pub(crate) use self::link::{Link, Subscription};
pub(crate) use self::routes::Routes;
use self::vigil::Vigil;
use crate::read::{Asker, Passes, patiently};

/// How long connecting and the greeting may take.
const DIAL_WAIT: Duration = Duration::from_secs(2);
/// How long a failure to connect is given as the answer, without trying again.
const REDIAL: Duration = Duration::from_millis(200);
/// How long it is then no alternative to an upstream that is only slow.
const UNREACHABLE: Duration = Duration::from_secs(1);
/// A failure to connect is logged only after this long without any.
const QUIET_LOG: Duration = Duration::from_secs(10);
/// The first views that one upstream is asked for at once. The rest wait here, where they end with
/// their client's connection; upstream they would be built all the same.
const VIEWS_AT_ONCE: usize = 16;

/// Frames and calls have a connection each, so that a long reply never delays a live frame. First
/// views have a third, since they are long and come by the thousand. Readers who are behind have a
/// fourth, so that nothing else can keep them there, and missing bodies a fifth.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Frames,
    Calls,
    Views,
    Behind,
    Bodies,
}

/// One server to read from. It is connected to when first needed.
pub(crate) struct Upstream {
    /// What logs call it.
    name: String,
    address: Address,
    network: Network,
    passes: Passes,
    lanes: [tokio::sync::Mutex<Slot>; 5],
    views: Semaphore,
    vigil: Arc<Vigil>,
    /// If its last greeting came, the node that this named, or none if it is a relay.
    greeted: Mutex<Option<Option<u16>>>,
}

#[derive(Default)]
enum Slot {
    #[default]
    Empty,
    Linked(Arc<Link>),
    Failed(Instant, Problem),
}

impl Upstream {
    pub(crate) fn new(
        name: String,
        address: Address,
        network: Network,
        passes: Passes,
    ) -> Arc<Self> {
        Arc::new(Self {
            name,
            address,
            network,
            passes,
            lanes: Default::default(),
            views: Semaphore::new(VIEWS_AT_ONCE),
            vigil: Arc::default(),
            greeted: Mutex::new(None),
        })
    }

    /// Sorts `upstreams` into the order to try them in: those that never failed as they are, then
    /// the others by how long ago they did.
    pub(crate) fn rank(upstreams: &mut [Arc<Self>]) {
        upstreams.sort_by_cached_key(|upstream| *upstream.vigil.faulted.lock());
    }

    /// Makes this the last to be tried.
    pub(crate) fn fault(&self) {
        *self.vigil.faulted.lock() = Some(Instant::now());
    }

    /// Does `work`, which waits on this upstream, unless that goes silent while one of `others` has not.
    pub(crate) async fn unless_outdone<T, E: From<Problem>>(
        &self,
        others: &[Arc<Self>],
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let others: Vec<&Vigil> = others.iter().map(|it| &*it.vigil).collect();
        tokio::select! {
            biased;
            done = work => done,
            () = self.vigil.outdone_by(&others), if !others.is_empty() => Err(link::lost().into()),
        }
    }

    /// Whether the last attempt to connect worked.
    pub(crate) fn has_greeted(&self) -> bool {
        self.greeted.lock().is_some()
    }

    /// A connection of the caller's own, and the operator's pass for it.
    pub(crate) async fn connect(&self) -> Result<(WebSocket, Pass), Problem> {
        let (socket, hello) = self.greet().await?;
        Ok((socket, self.passes.answer(hello.challenge)))
    }

    /// A new connection, and the greeting that came on it.
    pub(crate) async fn greet(&self) -> Result<(WebSocket, Hello), Problem> {
        hearth_client::count!("upstream_dials");
        let (mut dial, patience) = (pin!(timeout(DIAL_WAIT, self.dial())), self.vigil.patience());
        let dialled = match timeout(patience, &mut dial).await {
            Ok(dialled) => dialled,
            Err(_) => {
                // Its asker may now go elsewhere, so a far upstream has to be given longer next time.
                self.vigil.heard_after(patience);
                self.vigil.shun(REDIAL);
                dial.await
            }
        };
        *self.greeted.lock() = match &dialled {
            Ok(Ok((_, hello))) => Some(hello.node),
            _ => None,
        };
        let cause = match dialled {
            Ok(Ok(connection)) => return Ok(connection),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it did not answer in time".into(),
        };
        let before = self.vigil.faulted.lock().replace(Instant::now());
        self.vigil.shun(UNREACHABLE);
        if before.is_none_or(|at| at.elapsed() > QUIET_LOG) {
            tracing::warn!(upstream = %self.name, cause, "cannot read from a server");
        }
        Err(ProblemCode::Unavailable.because(format!(
            "no server that holds this group can be reached ({cause}); try again soon"
        )))
    }

    async fn dial(&self) -> anyhow::Result<(WebSocket, Hello)> {
        let mut socket = self.network.open(&self.address).await?;
        let first = socket.next().await.context("it hung up")??;
        let Some(ServerMessage::Hello(hello)) = ServerMessage::decode(first.as_payload())? else {
            anyhow::bail!("it did not say hello");
        };
        self.passes.hear(&hello)?;
        Ok((socket, hello))
    }

    /// The shared connection for `lane`.
    pub(crate) async fn link(&self, lane: Lane) -> Result<Arc<Link>, Problem> {
        let mut slot = self.lanes[lane as usize].lock().await;
        match &*slot {
            Slot::Linked(link) if link.is_open() => return Ok(link.clone()),
            Slot::Failed(at, problem) if at.elapsed() < REDIAL => return Err(problem.clone()),
            _ => {}
        }
        let link = self.greet().await.map(|(socket, hello)| {
            let is_relay = hello.node.is_none();
            let operator = self.passes.answer(hello.challenge);
            Link::start(socket, operator, is_relay, self.vigil.clone())
        });
        *slot = match &link {
            Ok(link) => Slot::Linked(link.clone()),
            Err(problem) => Slot::Failed(Instant::now(), problem.clone()),
        };
        link
    }

    /// Makes a call for `asker`, whose access the server that answers will judge.
    pub(crate) async fn call(&self, call: Call, asker: &Asker) -> Result<Reply, Problem> {
        let (lane, _turn) = match call {
            Call::GetView(_) => {
                let turn = async { Ok(self.views.acquire().await.ok()) };
                (Lane::Views, patiently(turn).await?)
            }
            Call::GetBodies(_) => (Lane::Bodies, None),
            _ => (Lane::Calls, None),
        };
        self.link(lane).await?.call(call, asker).await
    }
}
