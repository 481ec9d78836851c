//! A connection's turns, with parts that say what they are told.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use hearth_core::wire::{Beat, ProblemCode, ServerMessage};
use hearth_core::{FORMAT_VERSION, PublicKey};
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::runtime::Builder;
use tokio::time::Instant;
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use super::*;

#[derive(Clone, Default)]
struct Puppet(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    unsent: Option<Vec<u8>>,
    waker: Option<Waker>,
    is_over: bool,
    /// Whether it keeps an outlet, which holds the socket open.
    rides: bool,
    outlet: Option<Outlet>,
    /// What a walker sends while the part is next asked.
    walked: Option<Parcel>,
}

impl Puppet {
    fn say(&self, bytes: &[u8]) {
        let state = &mut *self.0.lock();
        state.unsent = Some(bytes.into());
        state.waker.take().expect("it was asked").wake();
    }
}

impl Part for Puppet {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        Some(message)
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        let state = &mut *self.0.lock();
        state.waker = Some(cx.waker().clone());
        if let Some((parcel, outlet)) = state.walked.take().zip(state.outlet.as_ref()) {
            Courier::default().send(outlet, &parcel);
        }
        (state.unsent.take()).map_or(Poll::Pending, |it| Poll::Ready(it.into()))
    }

    fn share(&mut self, outlet: &Outlet) {
        let state = &mut *self.0.lock();
        state.outlet = state.rides.then(|| outlet.clone());
    }

    fn poll_end(&mut self, _: &mut Context) -> Poll<Problem> {
        match self.0.lock().is_over {
            true => Poll::Ready(ProblemCode::Unavailable.because("it is over")),
            false => Poll::Pending,
        }
    }
}

impl Service for [Puppet; 2] {
    fn hello(&self) -> Hello {
        Hello {
            v: FORMAT_VERSION,
            host: PublicKey([1; 32]),
            challenge: Default::default(),
            credit: 0,
            epoch: None,
            warrant: None,
            revoked: Vec::new(),
            node: None,
            pieces: false,
            polls: false,
            lookups: false,
            signs_heads: false,
            lag_ms: None,
            swamped: false,
            rules: Some(hearth_core::rules::RULES_VERSION),
            identity: None,
            revocations: None,
        }
    }

    fn parts(&self) -> Vec<Box<dyn Part>> {
        self.iter().map(|it| Box::new(it.clone()) as _).collect()
    }

    fn routes(&self) -> Router {
        Router::new()
    }
}

async fn greeted() -> (WebSocketStream<DuplexStream>, [Puppet; 2]) {
    greeted_by(Default::default()).await
}

async fn greeted_by(parts: [Puppet; 2]) -> (WebSocketStream<DuplexStream>, [Puppet; 2]) {
    let (near, far) = tokio::io::duplex(1024);
    let service = parts.clone();
    let opening = connection::Opening {
        parts: service.parts(),
        ungreeted: Some(Approach::default()),
    };
    tokio::spawn(async move { connection::serve(far, &service, None, opening).await });
    let mut client = ClientBuilder::new().take_over(near);
    next(&mut client).await;
    (client, parts)
}

async fn next(client: &mut WebSocketStream<DuplexStream>) -> Vec<u8> {
    client.next().await.unwrap().unwrap().as_payload().to_vec()
}

#[tokio::test]
async fn a_part_that_woke_while_the_socket_was_full_is_heard_afterwards() {
    let (mut client, [long, short]) = greeted().await;
    long.say(&[1; 100_000]);
    tokio::task::yield_now().await;
    short.say(&[2]);
    assert_eq!(next(&mut client).await.len(), 100_000);
    assert_eq!(next(&mut client).await, [2]);
}

#[tokio::test(start_paused = true)]
async fn what_a_walker_leaves_unsent_during_a_turn_is_sent_with_no_other_reason_to_wake() {
    let followed = Puppet::default();
    followed.0.lock().rides = true;
    let (mut client, _) = greeted_by([followed.clone(), Puppet::default()]).await;
    followed.0.lock().walked = Some(Parcel::new(vec![vec![1; 100_000].into()]));
    followed.0.lock().waker.take().unwrap().wake();
    let start = Instant::now();
    assert_eq!(next(&mut client).await.len(), 100_000);
    assert_eq!(start.elapsed(), Duration::ZERO);
}

#[tokio::test]
async fn a_part_that_must_end_stops_anothers_message() {
    let (mut client, [busy, ending]) = greeted().await;
    ending.0.lock().is_over = true;
    busy.say(&[1]);
    let last = ServerMessage::decode(&next(&mut client).await);
    assert!(matches!(last, Ok(Some(ServerMessage::Error(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_silent_client_is_pinged_and_then_dropped() {
    let (start, (client, _parts)) = (Instant::now(), greeted().await);
    let (mut stream, mut bytes) = (client.into_inner(), Vec::new());
    tokio::io::copy(&mut stream, &mut bytes).await.unwrap();
    assert_eq!(bytes, [0x89, 0]);
    assert_eq!(start.elapsed(), Duration::from_secs(180));
}

/// The head of the reply to a request with this first line and these headers, in lower case.
async fn reply_to(line: &str, headers: &str) -> String {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let (mut near, far) = tokio::io::duplex(4096);
    tokio::spawn(serve_stream(far, Arc::new(<[Puppet; 2]>::default())));
    let request = format!("{line} HTTP/1.1\r\nhost: a.test\r\n{headers}\r\n");
    near.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(near.read_u8().await.unwrap().to_ascii_lowercase().into());
    }
    head
}

#[tokio::test]
async fn only_a_well_formed_handshake_opens_a_socket() {
    let good = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
                sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";
    for (old, new, status) in [
        ("", "", 101),
        ("connection:", "other:", 400),
        ("13", "8", 400),
        ("AA==", "", 400),
    ] {
        let head = reply_to("GET /xrpc/example.hearth.connect", &good.replace(old, new)).await;
        assert!(
            head.starts_with(&format!("http/1.1 {status}")),
            "{old}: {head}"
        );
    }
}

#[tokio::test]
async fn another_sites_page_may_call_and_is_told_how_to_show_a_pass() {
    use axum::response::IntoResponse;
    for verb in ["GET", "OPTIONS"] {
        let head = reply_to(&format!("{verb} /xrpc/example.hearth.describeServer"), "").await;
        assert!(
            head.starts_with("http/1.1 20") && head.contains("allow-origin: *"),
            "{head}"
        );
        assert_eq!(
            head.contains("allow-headers: authorization"),
            verb == "OPTIONS"
        );
    }
    let refusal = xrpc::Failure(ProblemCode::AuthRequired.because("private")).into_response();
    assert_eq!(refusal.headers()["www-authenticate"], "Bearer");
}

/// It names the threads of each place in turn, as it is pinged, and says on which it was last asked.
struct Mover {
    places: Vec<Handle>,
    pings: usize,
    has_spoken: bool,
}

impl Part for Mover {
    fn receive(&mut self, _: ClientMessage) -> Option<ClientMessage> {
        (self.pings, self.has_spoken) = (self.pings + 1, false);
        None
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        match std::mem::replace(&mut self.has_spoken, true) {
            true => Poll::Pending,
            false => Poll::Ready(Handle::current().id().to_string().into_bytes().into()),
        }
    }

    fn threads(&self) -> Option<&Handle> {
        self.places.get(self.pings)
    }
}

#[tokio::test]
async fn a_connection_moves_as_often_as_a_part_asks() {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let (own, other) = (Handle::current(), runtime.handle().clone());
    let places = vec![own.clone(), other.clone(), own, other];
    let mover = Mover {
        places: places.clone(),
        pings: 0,
        has_spoken: false,
    };
    let opening = connection::Opening {
        parts: vec![Box::new(mover)],
        ungreeted: None,
    };
    let (near, far) = tokio::io::duplex(1024);
    let service = <[Puppet; 2]>::default();
    tokio::spawn(async move { connection::serve(far, &service, None, opening).await });
    let mut client = ClientBuilder::new().take_over(near);
    for place in places {
        assert_eq!(next(&mut client).await, place.id().to_string().as_bytes());
        let ping = ClientMessage::Ping(Beat { token: 0 }).encode();
        client.send(Message::binary(ping)).await.unwrap();
    }
    runtime.shutdown_background();
}

#[tokio::test]
async fn a_socket_is_watched_by_the_threads_that_read_it() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let near = tokio::net::TcpStream::connect(listener.local_addr().unwrap());
    let (mut near, (far, caller)) = (near.await.unwrap(), listener.accept().unwrap());
    far.set_nonblocking(true).unwrap();
    let place = Places::new(&Limits::default(), false).take(caller.ip());
    // Nothing drives it, so it never sees any bytes.
    let stalled = (tokio::runtime::Builder::new_current_thread().enable_io()).build();
    let stalled = stalled.unwrap();
    let entered = stalled.enter();
    let mut far = intake::Metered::new(far.try_into().unwrap(), place.unwrap());
    drop(entered);
    near.write_u8(7).await.unwrap();
    let read = tokio::time::timeout(Duration::from_secs(30), far.read_u8()).await;
    stalled.shutdown_background();
    assert_eq!(read.unwrap().unwrap(), 7);
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&far.tcp);
    assert_eq!(*far.place.descriptor.lock(), Some(descriptor));
}
