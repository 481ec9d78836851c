//! Another server that this one reads from: a node that holds a shard which this node does not,
//! or what a relay was pointed at.
//!
//! It is spoken to in the clients' own protocol, on a connection that first shows the operator's
//! pass. So a relay cannot tell a node from another relay, and relays chain.

mod link;
mod routes;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::StreamExt;
use hearth_client::{Address, Network, WebSocket};
use hearth_core::wire::{Call, Hello, Pass, Problem, ProblemCode, Reply, ServerMessage};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

pub(crate) use self::link::Link;
pub(crate) use self::routes::Routes;
use crate::read::{Asker, Passes, patiently};

/// How long connecting and the greeting may take.
const DIAL_WAIT: Duration = Duration::from_secs(2);
/// How long a failure to connect is given as the answer, without trying again.
const REDIAL: Duration = Duration::from_millis(200);
/// A failure to connect is logged only after this long without any.
const QUIET_LOG: Duration = Duration::from_secs(10);
/// The first views that one upstream is asked for at once. The rest wait here, where they end with
/// their client's connection; upstream they would be built all the same.
const VIEWS_AT_ONCE: usize = 16;

/// Frames and calls have a connection each, so that a long reply never delays a live frame. First
/// views have a third, since they are long and come by the thousand. Readers who are behind have a
/// fourth, so that nothing else can keep them there.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Frames,
    Calls,
    Views,
    Behind,
}

/// One server to read from. It is connected to when first needed.
pub(crate) struct Upstream {
    /// What logs call it.
    name: String,
    address: Address,
    network: Network,
    passes: Passes,
    lanes: [tokio::sync::Mutex<Slot>; 4],
    views: Semaphore,
    /// When it last failed, or answered that it could not confirm its state.
    faulted: Mutex<Option<Instant>>,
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
            faulted: Mutex::new(None),
            greeted: Mutex::new(None),
        })
    }

    /// Sorts `upstreams` into the order to try them in: those that never failed as they are, then
    /// the others by how long ago they did.
    pub(crate) fn rank(upstreams: &mut [Arc<Self>]) {
        upstreams.sort_by_cached_key(|upstream| *upstream.faulted.lock());
    }

    /// Makes this the last to be tried.
    pub(crate) fn fault(&self) {
        *self.faulted.lock() = Some(Instant::now());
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
        let dialled = timeout(DIAL_WAIT, self.dial()).await;
        *self.greeted.lock() = match &dialled {
            Ok(Ok((_, hello))) => Some(hello.node),
            _ => None,
        };
        let cause = match dialled {
            Ok(Ok(connection)) => return Ok(connection),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it did not answer in time".into(),
        };
        let before = self.faulted.lock().replace(Instant::now());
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
        let link = self.connect().await;
        let link = link.map(|(socket, operator)| Link::start(socket, operator));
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
            _ => (Lane::Calls, None),
        };
        self.link(lane).await?.call(call, asker).await
    }
}
