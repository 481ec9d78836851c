//! One client's WebSocket: one task, and no buffer or queue that grows while the client is slow.
//!
//! Each turn reads what has arrived and offers it to the parts. Then, if the last write is done,
//! it asks the parts in turn for what they have, and writes all of that with one system call.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hearth_core::limits::CLIENT_MESSAGE_BYTES;
use hearth_core::wire::{Approach, Beat, ClientMessage, Problem, ProblemCode, ServerMessage};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Handle, Id};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_websockets::{Error, Limits, Message, ServerBuilder, WebSocketStream};

use super::outflow::Charge;
use super::outlet::Socket;
use super::pieces::Pieces;
use super::places::Place;
use super::traffic::Transfers;
use super::{Part, Service};

/// A turn reads about this much at most, and no more is queued for one write.
const TURN_BYTES: usize = 128 << 10;
/// The most writes before other connections run. On a busy node turns are far apart, and a reader
/// must get in each all that its group has taken since the last.
const TURN_WRITES: usize = 16;
/// What a message counts for beyond its bytes.
const MESSAGE_BYTES: usize = 1 << 10;
/// What the parts hold is counted in steps of this size, so most turns take no shared lock.
const BOOKED_BYTES: usize = 16 << 10;
/// Reading stops while this many pongs wait for a client that does not read.
const UNSENT_PONGS: usize = 16;
/// A client that is silent for this long is pinged, and is dropped if it is silent as long again.
const SILENCE: Duration = Duration::from_secs(60);
/// How long a client is given to take its last message.
const FAREWELL_WAIT: Duration = Duration::from_secs(5);

/// Why a connection ends.
enum End {
    Gone,
    Refused(Problem),
    /// It goes on, on these threads.
    Moves(Handle),
}

impl From<Error> for End {
    fn from(_: Error) -> Self {
        Self::Gone
    }
}

struct Connection<S> {
    socket: Socket<WebSocketStream<S>>,
    parts: Vec<Box<dyn Part>>,
    /// Absent on a link between nodes.
    place: Option<Arc<Place>>,
    pieces: Pieces,
    /// For what the parts hold.
    charge: Charge,
    /// Whether the socket has yet to take something that was queued.
    is_blocked: bool,
    unsent_pongs: usize,
    /// How many spells of [`SILENCE`] have begun since the client last sent anything.
    silences: u8,
    transfers: Transfers,
    /// The threads that it is on.
    threads: Id,
    /// Those that its [service](Service::threads) names.
    ordinary_threads: Option<Handle>,
    /// Whether any message has come. The first shows whether it is a relay's.
    has_spoken: bool,
}

/// What a connection begins with.
pub(super) struct Opening {
    /// They are made before the greeting, so that they notice whatever outdates it.
    pub(super) parts: Vec<Box<dyn Part>>,
    /// What the greeting is to show, unless that has been sent.
    pub(super) ungreeted: Option<Approach>,
}

pub(super) async fn serve<S>(
    stream: S,
    service: &dyn Service,
    place: Option<Arc<Place>>,
    Opening { parts, ungreeted }: Opening,
) where
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    let limits = Limits::default().max_payload_len(Some(CLIENT_MESSAGE_BYTES));
    let mut connection = Connection {
        socket: Socket::new(
            ServerBuilder::new().limits(limits).serve(stream),
            place.clone(),
        ),
        parts,
        place,
        pieces: Pieces::default(),
        charge: Charge::default(),
        is_blocked: false,
        unsent_pongs: 0,
        silences: 0,
        transfers: Transfers::default(),
        threads: Handle::current().id(),
        ordinary_threads: service.threads().cloned(),
        has_spoken: false,
    };
    if let Some(place) = &connection.place {
        (connection.parts.iter_mut()).for_each(|part| part.charge_to(&place.account));
    }
    let outlet = connection.socket.outlet();
    (connection.parts.iter_mut()).for_each(|part| part.share(&outlet));
    if let Some(approach) = ungreeted {
        connection.queue(greeting(service, approach)).ok();
    }
    let Err(mut end) = connection.run().await;
    while let End::Moves(threads) = end {
        connection.threads = threads.id();
        // The set ends the task if this one is dropped.
        let mut moved = JoinSet::new();
        moved.spawn_on(async { (connection.run().await, connection) }, &threads);
        let Some(Ok((Err(last), ended))) = moved.join_next().await else {
            return;
        };
        (end, connection) = (last, ended);
    }
    connection.parts.clear();
    if let End::Refused(problem) = end {
        // If the socket itself refused the message, it has its own reason queued.
        connection
            .queue(ServerMessage::Error(problem).encode())
            .ok();
        timeout(FAREWELL_WAIT, connection.socket.close()).await.ok();
    }
}

pub(super) fn greeting(service: &dyn Service, approach: Approach) -> Vec<u8> {
    let mut hello = service.hello();
    service.identify(&mut hello, approach);
    ServerMessage::Hello(hello).encode()
}

impl<S: AsyncRead + AsyncWrite + Unpin + 'static> Connection<S> {
    async fn run(&mut self) -> Result<std::convert::Infallible, End> {
        if let Some(place) = &self.place {
            let waker = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
            place.meter.pass_to(&waker);
        }
        let mut silence = pin!(sleep(SILENCE));
        loop {
            tokio::select! {
                biased;
                turn = poll_fn(|cx| self.poll_turn(cx)) => {
                    turn?;
                    tokio::task::yield_now().await;
                }
                () = &mut silence => {
                    let traffic = self.place.as_ref().map(|place| &place.traffic);
                    if traffic.is_some_and(|it| self.transfers.has_moved(it, SILENCE)) {
                        self.silences = 0;
                    }
                    self.silences += 1;
                    match self.silences {
                        1 => {}
                        2 => self.socket.start_send_unpin(Message::ping(""))?,
                        _ => return Err(End::Gone),
                    }
                    silence.as_mut().reset(Instant::now() + SILENCE);
                }
            }
        }
    }

    /// Reads and writes. It is ready if there is more to do at once.
    fn poll_turn(&mut self, cx: &mut Context) -> Poll<Result<(), End>> {
        // A connection that is full reads nothing, and would not learn of it from its socket.
        if (self.place.as_ref()).is_some_and(|place| place.check().is_err()) {
            return Poll::Ready(Err(End::Gone));
        }
        let more_to_read = self.read(cx)?;
        self.check_threads()?;
        let was_full = self.is_full();
        let mut more_to_write = true;
        for _ in 0..TURN_WRITES {
            more_to_write = more_to_write && self.write(cx)?;
        }
        self.book();
        if more_to_write || (more_to_read || was_full) && !self.is_full() {
            return Poll::Ready(Ok(()));
        }
        Poll::Pending
    }

    /// Ends the turn if the connection belongs on other threads.
    fn check_threads(&self) -> Result<(), End> {
        let ordinary = self.ordinary_threads.as_ref().filter(|_| self.has_spoken);
        match (self.parts.iter().find_map(|part| part.threads())).or(ordinary) {
            Some(threads) if threads.id() != self.threads => Err(End::Moves(threads.clone())),
            _ => Ok(()),
        }
    }

    fn book(&mut self) {
        let held_bytes: usize = self.parts.iter().map(|part| part.held_bytes()).sum();
        let held_bytes = held_bytes / BOOKED_BYTES * BOOKED_BYTES;
        if let Some(place) = (self.place.as_ref()).filter(|_| held_bytes != self.charge.bytes()) {
            self.charge = place.account.charge(held_bytes);
        }
    }

    fn is_full(&self) -> bool {
        self.unsent_pongs >= UNSENT_PONGS || self.parts.iter().any(|part| part.is_full())
    }

    /// Gives `true` if it stopped before the socket was empty.
    fn read(&mut self, cx: &mut Context) -> Result<bool, End> {
        let refused = |message: &str| End::Refused(ProblemCode::InvalidRequest.because(message));
        let mut read_bytes = 0;
        while read_bytes < TURN_BYTES && !self.is_full() {
            let message = match self.socket.poll_next_unpin(cx) {
                Poll::Pending => return self.reassure().map(|()| false),
                Poll::Ready(None | Some(Err(Error::Io(_)))) => return Err(End::Gone),
                Poll::Ready(Some(Err(error))) => return Err(refused(&error.to_string())),
                Poll::Ready(Some(Ok(message))) => message,
            };
            self.silences = 0;
            read_bytes += MESSAGE_BYTES + message.as_payload().len();
            if message.is_text() {
                return Err(refused(
                    "messages are DAG-CBOR; send them as binary, not text",
                ));
            } else if message.is_ping() {
                self.unsent_pongs += 1;
            } else if message.is_close() {
                self.parts.clear();
            } else if message.is_binary() {
                let read = self.pieces.read(message.as_payload());
                if let Some(place) = &self.place {
                    let size_bytes = message.as_payload().len();
                    (place.meter).finish(size_bytes, self.pieces.held_bytes(), cx.waker());
                }
                match read {
                    Ok(Some(message)) => self.receive(message)?,
                    Ok(None) => {}
                    Err(invalid) => return Err(End::Refused(invalid.into())),
                }
                if !std::mem::replace(&mut self.has_spoken, true) {
                    self.check_threads()?;
                }
            }
        }
        Ok(true)
    }

    /// Shows life to a client whose ping stands behind a long message of its own.
    fn reassure(&mut self) -> Result<(), End> {
        let traffic = self.place.as_ref().map(|place| &place.traffic);
        if traffic.is_some_and(|it| self.transfers.owes_a_sign(it)) && !self.is_blocked {
            self.socket.start_send_unpin(Message::pong(""))?;
        }
        Ok(())
    }

    fn receive(&mut self, message: ClientMessage) -> Result<(), End> {
        let vouches = matches!(message, ClientMessage::Vouch(_));
        let left = (self.parts.iter_mut()).try_fold(message, |message, part| part.receive(message));
        if vouches && self.parts.iter().any(|part| part.is_relay()) {
            self.place.iter().for_each(|place| place.give_to_relay());
        }
        match left {
            // Only a node that reads for its own clients shows a header where nobody checks it.
            None | Some(ClientMessage::Seen(_)) => Ok(()),
            Some(ClientMessage::Error(_)) => Err(End::Gone),
            Some(ClientMessage::Ping(Beat { token })) => {
                self.unsent_pongs += 1;
                self.queue(ServerMessage::Pong(Beat { token }).encode())
            }
            Some(_) => Err(End::Refused(ProblemCode::InvalidRequest.because(
                "this server does not take that kind of message; send it to a group server",
            ))),
        }
    }

    /// Gives `true` if the socket has room and the parts may have more.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn write(&mut self, cx: &mut Context) -> Result<bool, End> {
        for part in &mut self.parts {
            if let Poll::Ready(problem) = part.poll_end(cx) {
                return Err(End::Refused(problem));
            }
        }
        if !self.flush(cx)? {
            return Ok(false);
        }
        self.unsent_pongs = 0;
        let mut queued_bytes = 0;
        loop {
            let before_bytes = queued_bytes;
            for at in 0..self.parts.len() {
                if let Poll::Ready(message) = self.parts[at].poll_send(cx) {
                    queued_bytes += MESSAGE_BYTES + message.bytes.len();
                    self.queue(message.bytes)?;
                }
            }
            let is_drained = queued_bytes == before_bytes;
            if is_drained || queued_bytes >= TURN_BYTES {
                // Even with nothing queued, since a walker may have filled the socket while the parts were asked.
                return Ok(self.flush(cx)? && !is_drained);
            }
        }
    }

    /// Gives `true` if the socket has taken all that was queued.
    fn flush(&mut self, cx: &mut Context) -> Result<bool, End> {
        let is_flushed = self.socket.poll_flush_unpin(cx)?.is_ready();
        if !is_flushed {
            self.transfers.blocked();
        }
        if std::mem::replace(&mut self.is_blocked, !is_flushed) && is_flushed {
            self.parts.iter_mut().for_each(|part| part.resume());
        }
        Ok(is_flushed)
    }

    fn queue(&mut self, bytes: impl Into<Bytes>) -> Result<(), End> {
        Ok(self
            .socket
            .start_send_unpin(Message::binary(bytes.into()))?)
    }
}
