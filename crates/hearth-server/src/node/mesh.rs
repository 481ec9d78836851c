//! Keeping a link open to every other node, on each lane.
//!
//! Of two nodes, the one with the higher number dials, so a new node needs no change to the
//! others' settings. It opens with its number and the lane in the clear, which lets the listener
//! pass the socket to the right thread. Then comes mutual TLS, and each side checks that the
//! other's certificate is from the cluster's authority and names the number that it expects. A
//! node that has been removed is turned away, and the links that it has are closed.
//!
//! Dials to a node that stays away become rarer, and a node that has lost its disk may not know the
//! lower numbers. So a node that is not dialled *knocks*, and says where it is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::{Patience, addresses_of, connect, count, first_to_answer};
use hearth_core::backoff::Backoff;
use hearth_core::{PublicKey, cbor};
use hearth_replica::{NodeId, ShardId};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::{TlsAcceptor, TlsStream};

use super::driver::Input;
use super::link::{Lane, Outlet};
use super::{Node, Ticks};
use crate::Config;
use crate::api::{self, Service};
use crate::credentials::{self, Credentials};

/// The version of the links. Nodes of different ones do not link.
pub(super) const VERSION: u8 = 9;
const GREETING: [u8; 7] = greeting(VERSION);
/// In place of a lane: any node may open such a connection to any other, when it needs one.
const READS: u8 = 2;
/// In place of a lane: a node that has only a token.
const JOIN: u8 = 3;
/// In place of a lane: a node that waits to be dialled, and gives its addresses.
const KNOCK: u8 = 4;
/// In place of a lane: a removed node that has erased its secrets.
const ERASED: u8 = 5;
/// In place of a lane, in any version: a restore that asks which host this node is of.
const WHOSE: u8 = 6;
const KNOCK_PERIOD: Duration = Duration::from_secs(3);
const MAX_KNOCK_BYTES: u64 = 16 << 10;
/// The listener's last word in a handshake.
const WELCOME: u8 = 1;
const REMOVED: u8 = 2;
/// How long a dial may take at first.
const DIAL_WAIT: Duration = Duration::from_secs(3);
/// How long a handshake may take where there is no second try. A listener cannot learn who needs longer.
pub(super) const HANDSHAKE_WAIT: Duration = Duration::from_secs(10);
/// Callers past this many, not yet known to be nodes, are hung up on.
pub(super) const HANDSHAKES: usize = 256;
/// The pause between two dials. It doubles after so many failures, and so stays a small part of the outage.
const REDIAL: Backoff = Backoff::new(100, 1_600);
const FAILURES_PER_DOUBLING: u32 = 8;

type Stream = TlsStream<BufReader<TcpStream>>;

/// Takes a caller that wants to join under this number. It must not block.
pub(crate) type Newcomers = Box<dyn Fn(NodeId, TcpStream) + Send + Sync>;

/// Names the protocol and its version.
const fn greeting(version: u8) -> [u8; 7] {
    let mut greeting = *b"hearth?";
    greeting[6] = version;
    greeting
}

fn opening(version: u8, lane: u8, caller: NodeId) -> Vec<u8> {
    [&greeting(version)[..], &[lane], &caller.0.to_le_bytes()].concat()
}

/// What a node that wants to join says first.
pub(crate) fn join_opening(caller: NodeId) -> Vec<u8> {
    opening(VERSION, JOIN, caller)
}

/// The host that the node with this peer address says it is of.
pub(crate) async fn host_at(name: &str) -> io::Result<PublicKey> {
    let ask = |address| async move {
        let (mut stream, mut host) = (connect(address, None).await?, PublicKey([0; 32]));
        (stream.write_all(&opening(VERSION, WHOSE, NodeId(0)))).await?;
        stream.read_exact(&mut host.0).await?;
        Ok(host)
    };
    first_to_answer(addresses_of(name).await?.into_iter().map(ask)).await
}

/// Opens connections to other nodes.
#[derive(Clone)]
pub(crate) struct Dialer {
    node: Arc<Node>,
    /// Where dialled links leave from.
    source: IpAddr,
}

impl Dialer {
    pub(crate) fn new(node: Arc<Node>, config: &Config) -> Self {
        Self {
            node,
            source: config.peer_listen.ip(),
        }
    }

    /// A connection on which `peer` serves reads, in the clients' protocol.
    pub(crate) async fn for_reads(&self, peer: NodeId) -> io::Result<Stream> {
        self.dial(peer, READS).await
    }

    /// Tells every other node that this one, which was removed, has erased its secrets.
    pub(crate) async fn say_erased(&self) {
        let say = |peer| timeout(DIAL_WAIT, self.dial(peer, ERASED));
        let others = self
            .node
            .addresses()
            .into_keys()
            .filter(|it| *it != self.node.id());
        futures_util::future::join_all(others.map(say)).await;
    }

    async fn dial(&self, peer: NodeId, lane: u8) -> io::Result<Stream> {
        let name = self.node.address_of(peer);
        let call = Call {
            credentials: &self.node.credentials,
            source: self.source,
            peer,
            opening: opening(VERSION, lane, self.node.id()),
        };
        let (stream, word) = tokio::select! {
            called = call.to(name.as_deref().unwrap_or_default()) => called?,
            () = self.node.move_of(peer, &name) => return Err(io::Error::other("its address has changed")),
        };
        if word == REMOVED {
            self.node.stop_as_removed();
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(stream)
    }
}

/// The caller's side of a handshake.
struct Call<'a> {
    credentials: &'a Credentials,
    source: IpAddr,
    peer: NodeId,
    opening: Vec<u8>,
}

impl Call<'_> {
    /// Gives the connection, and the listener's last word.
    async fn to(&self, name: &str) -> io::Result<(Stream, u8)> {
        let mut found = addresses_of(name).await?;
        found.sort_by_key(|address| address.is_ipv4() != self.source.is_ipv4());
        first_to_answer(found.into_iter().map(|it| self.at(it))).await
    }

    async fn at(&self, address: SocketAddr) -> io::Result<(Stream, u8)> {
        let can_reach = address.is_ipv4() == self.source.is_ipv4()
            && (address.ip().is_loopback() || !self.source.is_loopback());
        let mut stream = connect(address, can_reach.then_some(self.source)).await?;
        stream.write_all(&self.opening).await?;
        let connector = &self.credentials.connector;
        let connecting = connector.connect(credentials::name_of(self.peer), buffered(stream));
        let mut stream = connecting.await?;
        // The other side checks our certificate last, and then sends one byte.
        let word = stream.read_u8().await?;
        Ok((stream.into(), word))
    }
}

/// Whether the node at `name` takes a connection in this version of the links.
pub(super) async fn speaks(
    credentials: &Credentials,
    source: IpAddr,
    (peer, name): (NodeId, &str),
    version: u8,
) -> bool {
    let opening = opening(version, READS, credentials.id);
    let call = Call {
        credentials,
        source,
        peer,
        opening,
    };
    call.to(name).await.is_ok()
}

/// The node that is calling, if it wants a link in an earlier version.
pub(super) async fn older_caller(acceptor: TlsAcceptor, mut stream: TcpStream) -> Option<NodeId> {
    let ([.., version], lane, peer) = read_opening(&mut stream).await.ok()?;
    (version < VERSION && lane < READS).then_some(())?;
    accept(&acceptor, peer, stream).await.ok().map(|_| peer)
}

async fn read_opening(stream: &mut TcpStream) -> io::Result<([u8; 7], u8, NodeId)> {
    let mut opening = [0; GREETING.len() + 3];
    stream.read_exact(&mut opening).await?;
    let [greeting @ .., lane, low, high] = opening;
    Ok((greeting, lane, NodeId(u16::from_le_bytes([low, high]))))
}

/// The listener's side of TLS, with a caller that must prove to be `peer`.
async fn accept(acceptor: &TlsAcceptor, peer: NodeId, stream: TcpStream) -> io::Result<Stream> {
    let stream = acceptor.accept(buffered(stream)).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    match chain
        .first()
        .is_some_and(|own| credentials::names(own, peer))
    {
        true => Ok(stream.into()),
        false => Err(io::Error::other("the certificate is for another node")),
    }
}

pub(super) struct Mesh {
    pub(super) node: Arc<Node>,
    pub(super) dialer: Dialer,
    /// Serves the nodes that connect to read.
    pub(super) reads: Arc<dyn Service>,
    pub(super) newcomers: Newcomers,
    /// The consensus thread, for [`Lane::Quick`].
    pub(super) quick: Handle,
    /// A thread of its own for [`Lane::Bulk`], so that bodies do not wait behind clients.
    pub(super) bulk: Handle,
    /// Tells those who wait to dial a node that it has shown itself.
    pub(super) signs_of_life: Mutex<BTreeMap<NodeId, Arc<Notify>>>,
}

impl Mesh {
    /// It must be called inside the server's runtime.
    pub(super) fn start(self, listener: TcpListener) {
        let mesh = Arc::new(self);
        tokio::spawn(mesh.clone().listen(listener));
        tokio::spawn(mesh.clone().dial_all());
    }

    fn runtime(&self, lane: Lane) -> &Handle {
        match lane {
            Lane::Quick => &self.quick,
            Lane::Bulk => &self.bulk,
        }
    }

    async fn dial_all(self: Arc<Self>) {
        let mut directory = self.node.directory.subscribe();
        let mut dialled = BTreeSet::new();
        loop {
            for peer in directory.borrow_and_update().addresses.keys().copied() {
                if peer < self.node.id() && dialled.insert(peer) {
                    for lane in [Lane::Quick, Lane::Bulk] {
                        let dialling = self.clone().keep_dialling(peer, lane);
                        self.runtime(lane).spawn(dialling);
                    }
                } else if peer > self.node.id() && dialled.insert(peer) {
                    tokio::spawn(self.clone().keep_knocking(peer));
                }
            }
            if directory.changed().await.is_err() {
                return;
            }
        }
    }

    fn sign_of_life(&self, peer: NodeId) -> Arc<Notify> {
        self.signs_of_life.lock().entry(peer).or_default().clone()
    }

    /// Whether this node keeps dialling `peer` quickly. A node whose disk is from before it had peers cannot
    /// knock, and waits only half a second to be told that it is old. The catalog's voters see to that too.
    fn is_on_call_for(&self, peer: NodeId) -> bool {
        let (catalog, me) = (self.node.catalog(), self.node.id());
        let mut placements = catalog.placements().iter();
        placements.any(|(shard, it)| {
            it.nodes.contains(&me) && (*shard == ShardId::CATALOG || it.nodes.contains(&peer))
        })
    }

    async fn keep_dialling(self: Arc<Self>, peer: NodeId, lane: Lane) {
        let (mut last_failure, mut failures) = (None, 0_u32);
        let (sign_of_life, patience) = (self.sign_of_life(peer), Patience::new(DIAL_WAIT));
        while !self.node.is_removed(peer) {
            let (began, has_shown_itself) = (Instant::now(), sign_of_life.notified());
            match patience.within(self.dialer.dial(peer, lane as u8)).await {
                Ok(stream) => {
                    self.serve(peer, lane, stream).await;
                    failures = 0;
                }
                Err(error) => {
                    let is_news = last_failure.replace(error.kind()) != Some(error.kind());
                    if is_news && lane == Lane::Quick {
                        tracing::info!(%peer, %error, "cannot reach a node yet");
                    }
                    count!("node_dials_failed");
                    failures = match lane == Lane::Quick && self.is_on_call_for(peer) {
                        true => 0,
                        false => failures.saturating_add(1),
                    };
                }
            }
            sleep(Duration::from_millis(REDIAL.first_ms)).await;
            let pause = Duration::from_millis(REDIAL.ms(failures / FAILURES_PER_DOUBLING));
            drop(timeout_at(began + pause, has_shown_itself).await);
        }
    }

    async fn keep_knocking(self: Arc<Self>, peer: NodeId) {
        let (patience, mut ticks) = (Patience::new(DIAL_WAIT), Ticks::new(KNOCK_PERIOD));
        while !self.node.is_removed(peer) {
            if !self.node.peers.is_linked(peer) {
                let own = cbor::encode(&self.node.own_addresses());
                let knock = async {
                    let mut stream = self.dialer.dial(peer, KNOCK).await?;
                    stream.write_all(&own).await?;
                    stream.shutdown().await
                };
                drop(patience.within(knock).await);
            }
            ticks.wait().await;
        }
    }

    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
        loop {
            let (stream, caller) = api::accept(&listener).await;
            let Ok(permit) = handshakes.clone().try_acquire_owned() else {
                continue;
            };
            let mesh = self.clone();
            tokio::spawn(async move {
                if let Ok(Err(error)) = timeout(HANDSHAKE_WAIT, mesh.answer(stream)).await {
                    tracing::debug!(%caller, %error, "refused a link");
                }
                drop(permit);
            });
        }
    }

    async fn answer(self: Arc<Self>, mut stream: TcpStream) -> io::Result<()> {
        let (greeting, lane, peer) = read_opening(&mut stream).await?;
        if lane == WHOSE {
            return stream.write_all(&self.node.host().0).await;
        }
        crate::format::note_greeting(peer, greeting, GREETING);
        let lane = match lane {
            READS if greeting == GREETING => {
                let stream = self.authenticate(peer, stream.into_std()?).await?;
                let serving = api::serve_stream(stream, self.reads.clone());
                tokio::spawn(async move {
                    tokio::select! {
                        _ = serving => {}
                        () = self.node.removal_of(peer) => {}
                    }
                });
                return Ok(());
            }
            KNOCK if greeting == GREETING => {
                let stream = self.authenticate(peer, stream.into_std()?).await?;
                let mut said = Vec::new();
                (stream.take(MAX_KNOCK_BYTES).read_to_end(&mut said)).await?;
                (self.node).hear_knock(peer, cbor::decode(&said).map_err(io::Error::other)?);
                self.sign_of_life(peer).notify_waiters();
                return Ok(());
            }
            ERASED if greeting == GREETING => {
                let mut stream = accept(&self.node.credentials.acceptor, peer, stream).await?;
                (self.node.directory).send_if_modified(|directory| directory.erased.insert(peer));
                stream.write_u8(REMOVED).await?;
                return stream.flush().await;
            }
            JOIN if greeting == GREETING => {
                (self.newcomers)(peer, stream);
                return Ok(());
            }
            _ if peer <= self.node.id() => return Err(io::Error::other("a lower number dialled")),
            0 if greeting == GREETING => Lane::Quick,
            1 if greeting == GREETING => Lane::Bulk,
            _ => return Err(io::Error::other("the caller is not a node of this version")),
        };
        let (stream, mesh) = (stream.into_std()?, self.clone());
        let handshake = self.runtime(lane).spawn(async move {
            let stream = timeout(HANDSHAKE_WAIT, mesh.authenticate(peer, stream)).await??;
            tokio::spawn(async move { mesh.serve(peer, lane, stream).await });
            Ok(())
        });
        handshake.await?
    }

    async fn authenticate(&self, peer: NodeId, stream: std::net::TcpStream) -> io::Result<Stream> {
        let acceptor = &self.node.credentials.acceptor;
        let mut stream = accept(acceptor, peer, TcpStream::from_std(stream)?).await?;
        let is_removed = self.node.is_removed(peer);
        (stream.write_u8(if is_removed { REMOVED } else { WELCOME })).await?;
        stream.flush().await?;
        if is_removed {
            return Err(io::Error::other("the node has been removed"));
        }
        Ok(stream)
    }

    async fn serve(&self, peer: NodeId, lane: Lane, stream: Stream) {
        let peers = self.node.peers();
        let outlet = Arc::new(Outlet::new(peers.nearness(peer)));
        peers.attach(peer, lane, outlet.clone());
        self.sign_of_life(peer).notify_waiters();
        if lane == Lane::Quick {
            tracing::info!(%peer, "linked to a node");
            self.node.tell(Input::LinkUp(peer));
        }
        let deliver = |parcel| {
            if peers.deliver(peer, parcel).is_none() {
                tracing::warn!(%peer, "ignored a message that this version cannot read");
            }
        };
        // A task of its own waits for the removal, so that the link does not look at each wake.
        let (node, closing) = (self.node.clone(), outlet.clone());
        let watch = tokio::spawn(async move {
            node.removal_of(peer).await;
            closing.close();
        });
        let receiving = || {
            if lane == Lane::Quick {
                self.node.tell(Input::Receiving(peer));
            }
        };
        let error = outlet.serve(stream, receiving, deliver).await;
        watch.abort();
        if peers.detach(peer, lane, &outlet) && lane == Lane::Quick {
            tracing::warn!(%peer, %error, "lost the link to a node");
            self.node.tell(Input::LinkDown(peer));
        }
    }
}

/// Left to itself, TLS reads from the socket 4 KB at a time.
fn buffered(stream: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(128 << 10, stream)
}
