//! A client with real sockets.
//!
//! There is no task and no channel: the caller's own task does the work while it waits for the next
//! event. Nothing is read while events wait, and no run is sealed while the socket is full, so
//! memory stays bounded in both directions.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{SinkExt, StreamExt};
use hearth_core::PublicKey;
use hearth_core::wire::{Hello, ServerMessage};
use tokio::time::{Instant, Sleep};
use tokio_websockets::Message;

use super::network::Dialling;
use super::{Address, Network, Probation, WebSocket, now_ms};
use crate::{Client, Config, Event, Output, Socket};

/// How many messages are read before the client may send again.
const READ_BATCH: usize = 16;
/// The WebSocket queues a pong for every ping, with no bound. A server is left once this many wait.
const UNSENT_PONGS: u16 = 1_000;
/// A server on probation is left once it has sent more messages than this, which no sound one does.
const HELD_MESSAGES: usize = 8;

enum State {
    Dialing(BoxFuture<'static, io::Result<WebSocket>>, Arc<Dialling>),
    Open(Box<WebSocket>),
}

/// How far a server has shown that it is the host's.
enum Trust {
    Ungreeted,
    /// The client is given the greeting, and the messages behind it, only once this has ended.
    OnProbation(Box<(Probation, Hello, Vec<Message>)>),
    Vetted,
}

struct Line {
    socket: Socket,
    server: usize,
    state: State,
    /// Whether messages are waiting to be written.
    unflushed: bool,
    unsent_pongs: u16,
    trust: Trust,
}

/// A [`Client`] and its sockets. It makes progress only while [`Connection::next`] is awaited.
pub struct Connection {
    client: Client,
    network: Network,
    lines: Vec<Line>,
    /// A timer that is set no later than this time on the client's clock.
    timer: Option<(u64, Pin<Box<Sleep>>)>,
    /// Whoever waits for the next event.
    waker: Option<Waker>,
}

impl Connection {
    /// A client that is offline until told to [`connect`](Client::connect).
    pub fn new(network: Network, config: Config) -> Self {
        let mut client = Client::new(network.servers().len(), config);
        client.prefer(network.places_of_pool());
        Self {
            client,
            network,
            lines: Vec::new(),
            timer: None,
            waker: None,
        }
    }

    /// Gives a connection that has had no servers its first, and the key that they must present.
    pub fn introduce(&mut self, network: Network, host: Option<PublicKey>) {
        let servers = network.servers().len();
        if self.network.servers().is_empty() && servers > 0 {
            self.network = network;
            self.client().introduce(servers, host);
        }
    }

    /// The client, with its time set. Whoever waits for an event is woken to send what follows.
    pub fn client(&mut self) -> &mut Client {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
        self.client.set_time(now_ms());
        &mut self.client
    }

    /// The client, to look at. Nobody is woken, and its time may be a little old.
    pub fn peek(&self) -> &Client {
        &self.client
    }

    /// [`Client::economise`], which sends nothing, so nobody is woken.
    pub fn economise(&mut self, group: hearth_core::GroupId, pool: &mut crate::PagePool) {
        self.client.economise(group, pool);
    }

    /// The servers, and how they are reached.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Works until there is an event. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Event {
        std::future::poll_fn(|cx| self.poll_event(cx)).await
    }

    /// [`Connection::next`], for a caller that keeps the connection behind a lock.
    pub fn poll_event(&mut self, cx: &mut Context) -> Poll<Event> {
        self.waker = None;
        loop {
            if let Some(event) = self.client.poll_event() {
                return Poll::Ready(event);
            }
            self.client.set_time(now_ms());
            // Reading comes first, so that time spent elsewhere is not held against the server.
            let busy = self.read(cx) | self.write(cx);
            if let Some(event) = self.client.poll_event() {
                return Poll::Ready(event);
            }
            if !busy && self.poll_timer(cx).is_pending() {
                self.waker = Some(cx.waker().clone());
                return Poll::Pending;
            }
        }
    }

    /// Returns whether there may be more to read at once.
    fn read(&mut self, cx: &mut Context) -> bool {
        let mut more = false;
        self.lines.retain_mut(|line| {
            let read = line.read(cx, &mut self.client, &self.network);
            more |= read.as_ref().is_ok_and(|more| *more);
            read.map_err(|error| line.fail(&mut self.client, &self.network, error))
                .is_ok()
        });
        if let Some(in_use) = self.network.heed(&mut self.client) {
            // The other lines are about to be closed.
            self.lines.iter_mut().for_each(|line| line.server = in_use);
        }
        more
    }

    /// Does what the client asks. Returns whether it is worth going round again.
    fn write(&mut self, cx: &mut Context) -> bool {
        let mut again = false;
        loop {
            self.lines.retain_mut(|line| {
                let flushed = line.flush(cx);
                again |= flushed.is_err();
                flushed
                    .map_err(|error| line.fail(&mut self.client, &self.network, error))
                    .is_ok()
            });
            let mut wrote = false;
            while let Some(output) = self.next_output() {
                wrote = true;
                match output {
                    Output::Dial { socket, server } => {
                        self.dial(socket, server);
                        again = true;
                    }
                    Output::Close { socket } => self.lines.retain(|line| line.socket != socket),
                    Output::Send { socket, message } => {
                        let line = self.lines.iter_mut().find(|line| line.socket == socket);
                        line.into_iter().for_each(|it| it.send(message.encode()));
                    }
                }
            }
            if !wrote {
                return again;
            }
        }
    }

    fn next_output(&mut self) -> Option<Output> {
        let has_room = self.lines.iter().all(|line| !line.unflushed);
        self.client.poll_output(has_room)
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the client is told of each change to the list of servers"
    )]
    fn dial(&mut self, socket: Socket, server: usize) {
        let dialling = Arc::new(Dialling {
            is_patient: self.client.is_patient(socket),
            is_shuffled: self.client.seeks_another(socket),
            is_knock: self.client.is_knock(socket),
            has_reached: false.into(),
        });
        let (network, how) = (self.network.clone(), dialling.clone());
        let open = async move { network.open_as(&network.servers()[server], &how).await };
        self.lines.reserve_exact(1);
        self.lines.push(Line {
            socket,
            server,
            state: State::Dialing(Box::pin(open), dialling),
            unflushed: false,
            unsent_pongs: 0,
            trust: Trust::Ungreeted,
        });
    }

    /// Most deadlines only move away, so the timer is left to fire early rather than set each time.
    #[expect(clippy::expect_used, reason = "it was just set")]
    fn poll_timer(&mut self, cx: &mut Context) -> Poll<()> {
        let Some(deadline_ms) = self.client.deadline_ms() else {
            self.timer = None;
            return Poll::Pending;
        };
        if (self.timer.as_ref()).is_none_or(|(set_ms, _)| deadline_ms < *set_ms) {
            let wait = Duration::from_millis(deadline_ms.saturating_sub(now_ms()).max(1));
            let sleep = tokio::time::sleep_until(Instant::now() + wait);
            self.timer = Some((deadline_ms, Box::pin(sleep)));
        }
        let (_, sleep) = self.timer.as_mut().expect("just set");
        std::task::ready!(sleep.as_mut().poll(cx));
        self.timer = None;
        Poll::Ready(())
    }
}

impl Network {
    /// Takes in what the server in use has told `client` of the others. If the list of servers
    /// changes, returns that server's new place.
    #[expect(
        clippy::indexing_slicing,
        reason = "the client is told of each change to the list of servers"
    )]
    pub fn heed(&mut self, client: &mut Client) -> Option<usize> {
        let (in_use, servers) = client.take_directions()?;
        let (old, urls) = (self.clone(), servers.urls.iter());
        let in_use = &old.servers()[in_use];
        // The server in use keeps a place, even if it is leaving.
        let named = urls.filter_map(|url| url.parse().ok());
        *self = old.clone().with_learned(named.clone());
        if !self.servers().contains(in_use) {
            *self = (old.clone()).with_learned([in_use.clone()].into_iter().chain(named.clone()));
        }
        *self = self.clone().with_pool(named.filter(|_| servers.pool));
        let place = |address: &Address| self.servers().iter().position(|it| it == address);
        let moved =
            place(in_use).filter(|_| self.servers() != old.servers() || self.pool() != old.pool());
        if let Some(in_use) = moved {
            client.relist(self.servers().len(), in_use);
            client.prefer(self.places_of_pool());
        }
        let better = servers.better.as_ref().and_then(|url| url.parse().ok());
        if let Some(better) = better.as_ref().and_then(place) {
            client.advise(better);
        }
        moved
    }
}

impl Line {
    /// Returns whether it stopped before the socket was empty.
    fn read(
        &mut self,
        cx: &mut Context,
        client: &mut Client,
        network: &Network,
    ) -> io::Result<bool> {
        let mut messages = Vec::new();
        let read = self.read_into(&mut messages, cx, client, network);
        client.receive_all(self.socket, messages.iter().map(|it| &**it.as_payload()));
        read
    }

    /// The same, where the messages of a server that has been vetted are left in `vetted`.
    #[expect(
        clippy::indexing_slicing,
        reason = "the client is told of each change to the list of servers"
    )]
    fn read_into(
        &mut self,
        vetted: &mut Vec<Message>,
        cx: &mut Context,
        client: &mut Client,
        network: &Network,
    ) -> io::Result<bool> {
        let websocket = match &mut self.state {
            State::Open(websocket) => websocket,
            State::Dialing(opening, how) => {
                let opened = opening.as_mut().poll(cx);
                if how.has_reached.swap(false, Relaxed) {
                    client.reached(self.socket);
                }
                let Poll::Ready(opened) = opened else {
                    return Ok(false);
                };
                self.state = State::Open(Box::new(opened?));
                return Ok(true);
            }
        };
        for _ in 0..READ_BATCH {
            let next = websocket.poll_next_unpin(cx);
            let bytes = websocket.get_ref().ear().take_bytes();
            // A server sends a pong unasked while a long message is reaching it.
            let is_sign = matches!(&next, Poll::Ready(Some(Ok(message))) if message.is_pong());
            if is_sign || bytes > 0 && next.is_pending() {
                let earlier = std::mem::take(vetted);
                client.receive_all(self.socket, earlier.iter().map(|it| &**it.as_payload()));
                client.receiving(self.socket, bytes);
            }
            match next {
                Poll::Pending => return Ok(false),
                Poll::Ready(Some(Err(error))) => return Err(io::Error::other(error)),
                Poll::Ready(Some(Ok(message))) if message.is_binary() => {
                    let (hello, messages) = match std::mem::replace(&mut self.trust, Trust::Vetted)
                    {
                        Trust::Vetted => {
                            vetted.push(message);
                            continue;
                        }
                        Trust::Ungreeted => {
                            let first = ServerMessage::decode(message.as_payload());
                            let Ok(Some(ServerMessage::Hello(hello))) = first else {
                                self.trust = Trust::Ungreeted;
                                client.receive(self.socket, message.as_payload());
                                continue;
                            };
                            let address = &network.servers()[self.server];
                            if let Some(probation) = network.vet(address, websocket, &hello)? {
                                let question = Message::binary(probation.question());
                                self.unflushed |= websocket.start_send_unpin(question).is_ok();
                                self.trust =
                                    Trust::OnProbation((probation, hello, vec![message]).into());
                                continue;
                            }
                            (hello, vec![message])
                        }
                        Trust::OnProbation(mut waiting) => {
                            let (probation, _, held) = &mut *waiting;
                            if !probation.ends_with(message.as_payload())? {
                                held.push(message);
                                if held.len() > HELD_MESSAGES {
                                    return Err(io::Error::other("the server talks unasked"));
                                }
                                self.trust = Trust::OnProbation(waiting);
                                continue;
                            }
                            (waiting.1, waiting.2)
                        }
                    };
                    for message in messages {
                        client.receive(self.socket, message.as_payload());
                    }
                    if client.host() == Some(hello.host) {
                        network.greeted(&hello);
                    }
                }
                Poll::Ready(Some(Ok(message))) if message.is_ping() => {
                    (self.unflushed, self.unsent_pongs) = (true, self.unsent_pongs + 1);
                    if self.unsent_pongs == UNSENT_PONGS {
                        return Err(io::Error::other("the server pings but does not read"));
                    }
                }
                Poll::Ready(Some(Ok(message))) if !message.is_close() => {}
                Poll::Ready(_) => return Err(io::Error::other("the server closed the connection")),
            }
        }
        Ok(true)
    }

    fn send(&mut self, bytes: Vec<u8>) {
        if let State::Open(websocket) = &mut self.state {
            // This fails only on a socket that is closing, which the next read reports.
            self.unflushed |= websocket.start_send_unpin(Message::binary(bytes)).is_ok();
        }
    }

    fn flush(&mut self, cx: &mut Context) -> io::Result<()> {
        if let (State::Open(websocket), true) = (&mut self.state, self.unflushed) {
            let flushed = websocket.poll_flush_unpin(cx).map_err(io::Error::other)?;
            self.unflushed = flushed.is_pending();
            if !self.unflushed {
                self.unsent_pongs = 0;
            }
        }
        Ok(())
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the client is told of each change to the list of servers"
    )]
    fn fail(&self, client: &mut Client, network: &Network, error: io::Error) {
        let address = &network.servers()[self.server];
        client.closed(self.socket, format!("{address}: {error}"));
    }
}
