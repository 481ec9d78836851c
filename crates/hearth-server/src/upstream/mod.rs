//! Another server that this one reads from: a node that holds a shard which this node does not,
//! or what a relay was pointed at.
//!
//! It is spoken to in the clients' own protocol, on a connection that first shows the operator's
//! pass. So a relay cannot tell a node from another relay, and relays chain.

mod calling;
mod carriers;
mod excuses;
mod gathering;
mod guest;
mod leads;
mod link;
mod routes;
mod trials;
mod vigil;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use futures_util::{SinkExt, StreamExt};
use hearth_client::{Address, Network, Patience, WebSocket};
use hearth_core::backoff::Backoff;
use hearth_core::wire::{Call, Hello, Problem, ProblemCode, Reply, ServerMessage};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_websockets::Message;

pub(crate) use self::carriers::{Carrier, Carriers, Errand, InLobby};
pub(crate) use self::gathering::NAMED_ENTRIES;
pub(crate) use self::guest::Guest;
pub(crate) use self::link::{Link, Stake, Subscription};
pub(crate) use self::routes::Routes;
use self::vigil::Vigil;
use crate::pass::{Asker, Passes};
use crate::turns::{Kind, Line, stopping};

/// A group's head, at or past what a majority had when it was asked for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Confirmed {
    pub(crate) epoch: u32,
    pub(crate) seq: hearth_core::Seq,
}

/// How long connecting and the greeting may take at first.
const DIAL_WAIT: Duration = Duration::from_secs(2);
/// How long a failure to connect is given as the answer, without trying again.
const REDIAL: Duration = Duration::from_millis(200);
/// The least time between two tries to replace a link whose server cannot serve something.
const REPLACE: Backoff = Backoff::new(1_000, 30_000);
/// An upstream that is silent on all its links for the first time is knocked on, and has the second to accept.
const KNOCK: (Duration, Duration) = (Duration::from_millis(800), Duration::from_millis(400));
/// A failure to connect is logged only after this long without any.
const QUIET_LOG: Duration = Duration::from_secs(10);
/// The first views that one upstream is asked for at once. The rest wait here, where they end with
/// their client's connection; upstream they would be built all the same.
const VIEWS_AT_ONCE: usize = 16;

/// Frames and calls have a connection each, so that a long reply never delays a live frame. First
/// views have a third, since they are long and come by the thousand. Readers who are behind have a
/// fourth, so that nothing else can keep them there, missing bodies a fifth, and checks of access a sixth.
/// A relay has two more, which [carry](carriers) its clients.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Frames,
    Calls,
    Views,
    Behind,
    Bodies,
    Checks,
    Live,
    Bulk,
}

/// One server to read from. It is connected to when first needed.
pub(crate) struct Upstream {
    /// What logs call it.
    name: String,
    address: Address,
    network: Network,
    passes: Passes,
    lanes: [tokio::sync::Mutex<Slot>; 8],
    views: Semaphore,
    /// Each view that has one of those turns, or waits for one, holds a clone.
    viewers: Arc<()>,
    vigil: Arc<Vigil>,
    dial_wait: Patience,
    /// While it is within reach, the node that its last greeting named, or none if it is a relay.
    greeted: Mutex<Option<Option<u16>>>,
    /// Whether its machine left the last knock unaccepted. One that accepts and never greets may be only late.
    is_shut: AtomicBool,
}

#[derive(Default)]
enum Slot {
    #[default]
    Empty,
    Linked(Linked),
    Failed(Instant, Problem),
}

struct Linked {
    link: Arc<Link>,
    /// When the address was last dialled for this lane.
    dialled: Instant,
    /// How often in a row that was to find a better server.
    tries: u32,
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
            viewers: Arc::default(),
            vigil: Arc::default(),
            dial_wait: Patience::new(DIAL_WAIT),
            greeted: Mutex::new(None),
            is_shut: false.into(),
        })
    }

    /// Sorts `upstreams` into the order to try them in: those that never failed as they are, then
    /// the others by how long ago they did. One that answers goes before one that is avoided, since
    /// its fault may have been only about some group that nobody can serve.
    pub(crate) fn rank(upstreams: &mut [Arc<Self>]) {
        let place = |it: &Vigil| (it.is_gone(), it.is_avoided(), *it.faulted.lock());
        upstreams.sort_by_cached_key(|it| place(&it.vigil));
    }

    /// Makes this the last to be tried among its like.
    pub(crate) fn fault(&self) {
        self.vigil.fault();
    }

    /// It gave a stale reply, which `took` so long. One that went stale by waiting shows only that it is busy.
    /// To move the whole load for that would swamp each upstream in turn.
    pub(crate) fn note_stale(&self, took: Duration) {
        if took < Duration::from_millis(hearth_core::limits::FRESH_MS) {
            self.fault();
        }
    }

    /// Does `work`, which waits on this upstream, unless that is [avoided](vigil) while one of `others` answers.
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

    /// Gives it up whenever it is silent and its machine accepts no connection, however patient false alarms have made
    /// this server. A starved node is just as silent, but its kernel still accepts. It needs a link that is pinged.
    async fn keep_knocking(self: Arc<Self>) {
        let mut knocked = Instant::now();
        loop {
            let due = knocked.max(self.vigil.heard()) + KNOCK.0;
            if Instant::now() < due {
                sleep_until(due).await;
                continue;
            }
            knocked = Instant::now();
            let answer = timeout(KNOCK.1, self.network.knock(&self.address)).await;
            (self.is_shut).store(!matches!(answer, Ok(Ok(()))), Relaxed);
            if answer.is_err() && self.has_greeted() && self.vigil.heard() < knocked {
                self.vigil.give_up();
            }
        }
    }

    /// Whether it has no link, and nothing at its address takes a connection.
    fn is_absent(&self) -> bool {
        self.is_shut.load(Relaxed) && !self.has_greeted()
    }

    /// Refuses what a key has signed that this server knows to be replaced.
    pub(crate) fn check_serial(&self, serial: u32) -> Result<(), Problem> {
        self.passes.check_serial(serial)
    }

    /// A lane that is being dialled has none.
    fn has_link(&self) -> bool {
        let mut slots = self.lanes.iter().filter_map(|it| it.try_lock().ok());
        slots.any(|slot| matches!(&*slot, Slot::Linked(it) if it.link.is_open()))
    }

    /// Whether it has greeted this server, and has not been out of reach since.
    pub(crate) fn has_greeted(&self) -> bool {
        self.greeted.lock().is_some()
    }

    /// A new connection, and the greeting that came on it.
    pub(crate) async fn greet(&self) -> Result<(WebSocket, Hello), Problem> {
        hearth_client::count!("upstream_dials");
        let patience = self.vigil.patience();
        let mut dial = pin!(self.dial_wait.within(self.dial()));
        let dialled = match timeout(patience, &mut dial).await {
            Ok(dialled) => dialled,
            Err(_) => {
                self.vigil.note_silence(patience);
                dial.await
            }
        };
        let cause = match dialled {
            Ok((socket, hello)) => {
                self.vigil.hear();
                self.is_shut.store(false, Relaxed);
                *self.greeted.lock() = Some(hello.node);
                return Ok((socket, hello));
            }
            Err(error) => error.to_string(),
        };
        let before = self.vigil.faulted.lock().replace(Instant::now());
        // Handshakes stand in a line of their own, so a node that still has a link may be only busy.
        if !self.has_link() {
            hearth_client::count!("upstreams_out_of_reach");
            *self.greeted.lock() = None;
            self.vigil.give_up();
        }
        if before.is_none_or(|at| at.elapsed() > QUIET_LOG) {
            tracing::warn!(upstream = %self.name, cause, "cannot read from a server");
        }
        Err(ProblemCode::Unavailable.because(format!(
            "no server that holds this group can be reached ({cause}); try again soon"
        )))
    }

    async fn dial(&self) -> anyhow::Result<(WebSocket, Hello)> {
        let seeks_another = self.vigil.excuses.lock().are_recent();
        let mut socket = match seeks_another {
            true => self.network.open_any(&self.address).await?,
            false => self.network.open(&self.address).await?,
        };
        let first = socket.next().await.context("it hung up")??;
        let Some(ServerMessage::Hello(hello)) = ServerMessage::decode(first.as_payload())? else {
            anyhow::bail!("it did not say hello");
        };
        if let Some(probation) = self.network.vet(&self.address, &socket, &hello)? {
            socket.send(Message::binary(probation.question())).await?;
            while !probation.ends_with(socket.next().await.context("it hung up")??.as_payload())? {}
        }
        self.passes.hear(&hello)?;
        self.network.greeted(&hello);
        Ok((socket, hello))
    }

    /// The shared connection for `lane`.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(crate) async fn link(&self, lane: Lane) -> Result<Arc<Link>, Problem> {
        let mut slot = self.lanes[lane as usize].lock().await;
        match &mut *slot {
            Slot::Linked(linked) if linked.link.is_open() => {
                self.replace_if_due(linked, lane).await;
                return Ok(linked.link.clone());
            }
            Slot::Failed(at, problem) if at.elapsed() < REDIAL => return Err(problem.clone()),
            _ => {}
        }
        let greeted = self.greet().await;
        let failed = |problem: &Problem| *slot = Slot::Failed(Instant::now(), problem.clone());
        let (socket, hello) = greeted.inspect_err(failed)?;
        let link = self.start_link(socket, hello, lane);
        *slot = Slot::Linked(Linked {
            link: link.clone(),
            dialled: Instant::now(),
            tries: 0,
        });
        Ok(link)
    }

    fn start_link(&self, socket: WebSocket, hello: Hello, lane: Lane) -> Arc<Link> {
        Link::start(socket, &self.passes, (hello, lane), self.vigil.clone())
    }

    /// The address may stand for several servers. So if the one that was reached cannot serve
    /// something, it is dialled again, ever more rarely, until another answers.
    async fn replace_if_due(&self, linked: &mut Linked, lane: Lane) {
        let waited_ms = linked.dialled.elapsed().as_millis() as u64;
        if waited_ms < REPLACE.ms(linked.tries) || !linked.link.take_excuse() {
            return;
        }
        linked.tries = match waited_ms < 2 * REPLACE.most_ms {
            true => linked.tries.saturating_add(1),
            false => 0,
        };
        linked.dialled = Instant::now();
        if let Ok((socket, hello)) = self.greet().await
            && (hello.node.is_none() || hello.node != linked.link.node)
        {
            std::mem::replace(&mut linked.link, self.start_link(socket, hello, lane)).retire();
        }
    }

    /// How many views must end before another may begin.
    fn views_ahead(&self) -> usize {
        Arc::strong_count(&self.viewers).saturating_sub(VIEWS_AT_ONCE)
    }

    /// Waits until `call` may be made, if it is for a view. That is under way until the turn is dropped.
    pub(crate) async fn turn_for(
        &self,
        call: &Call,
        line: Line<'_>,
    ) -> Result<Option<(Arc<()>, SemaphorePermit<'_>)>, Problem> {
        if Kind::of(call, false) != Kind::View {
            return Ok(None);
        }
        let viewer = self.viewers.clone();
        let turn = async { self.views.acquire().await.map_err(stopping) };
        Ok(Some((viewer, line.patiently(turn).await?)))
    }

    /// Makes a call for `asker`, whose access the server that answers will judge.
    pub(crate) async fn call(&self, call: Call, asker: &Asker) -> Result<Reply, Problem> {
        let lane = match Kind::of(&call, matches!(asker, Asker::Operator)) {
            Kind::View => Lane::Views,
            Kind::Jump => Lane::Behind,
            Kind::Bodies => Lane::Bodies,
            Kind::Check => Lane::Checks,
            Kind::Quick | Kind::Chore | Kind::Other => Lane::Calls,
        };
        self.link(lane).await?.call(call, asker).await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::BoxFuture;
    use hearth_client::Stream;
    use hearth_core::{Device, GroupId, Hash, SecretKey};

    use super::*;

    fn named(names: [&str; 2]) -> [Arc<Upstream>; 2] {
        let key = || SecretKey::from_seed(&[1; 32]);
        let passes = Passes::new(key().public(), &Hash([0; 32]), Device::root(key()));
        names.map(|name| {
            let (address, network) = ("127.0.0.1:1".parse().unwrap(), Network::new(Vec::new()));
            Upstream::new(name.into(), address, network, passes.clone())
        })
    }

    /// Accepts connections, or leaves them unanswered.
    struct Machine(bool);

    impl hearth_client::Dial for Machine {
        fn dial(&self, _: &Address) -> BoxFuture<'static, std::io::Result<Box<dyn Stream>>> {
            match self.0 {
                true => Box::pin(async { Ok(Box::new(tokio::io::duplex(1).0) as _) }),
                false => Box::pin(std::future::pending()),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_upstream_is_given_up_only_if_its_machine_is_gone() {
        for is_there in [true, false] {
            let [mut upstream, _] = named(["silent", "other"]);
            let network = &mut Arc::get_mut(&mut upstream).unwrap().network;
            *network = network.clone().with_dialer(Arc::new(Machine(is_there)));
            *upstream.greeted.lock() = Some(None);
            tokio::spawn(upstream.clone().keep_knocking());
            for pause_ms in [1_250, 600, 600] {
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
                assert_eq!(upstream.vigil.is_gone(), !is_there);
            }
        }
    }

    #[tokio::test]
    async fn a_stale_reply_moves_the_load_unless_it_is_stale_from_waiting() {
        let mut all = named(["busy", "other"]);
        for (seconds, first) in [(11, "busy"), (1, "other")] {
            all[0].note_stale(Duration::from_secs(seconds));
            Upstream::rank(&mut all);
            assert_eq!(all[0].name, first);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_excuse_for_one_group_puts_no_upstream_behind_a_silent_one() {
        let mut all = named(["silent", "sound"]);
        let [silent, sound] = all.clone();
        *sound.greeted.lock() = Some(None);
        silent.fault();
        silent.vigil.give_up();
        // The silent one has its turn again in the end, since it may be back.
        for (seconds, first) in [(2, "sound"), (60, "silent")] {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            sound.vigil.excuse(Some(GroupId([1; 20])));
            Upstream::rank(&mut all);
            assert_eq!(all[0].name, first);
        }
    }
}
