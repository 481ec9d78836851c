//! A client's TLS handshake.
//!
//! The dear part is the answer to the caller's first message. That is made in its turn, which comes
//! later if the caller says that nobody waits, and costs nothing if the caller has left by then. A caller
//! that asks for it is greeted in that same answer, which saves the round trip of the WebSocket's upgrade.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use hearth_client::count;
use hearth_core::Hash;
use hearth_core::wire::{Approach, DIRECT_ALPN, PATIENT_ALPN, SESSION_LABEL, early_session};
use rustls::{HandshakeKind, ProtocolVersion, ServerConfig, ServerConnection};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use super::Service;
use super::connection::{Opening, greeting};
use super::intake::Metered;
use crate::strain::SLOW_HANDSHAKE;
use crate::workers::{Class, Workers};

/// How long a client may take over TLS, or over the head of its next request.
pub(super) const HANDSHAKE_WAIT: Duration = Duration::from_secs(30);
/// How long a handshake for which nobody waits is put off at most.
const PATIENT_WAIT: Duration = Duration::from_secs(60);
/// So many of those are under way at once. Each brings a backlog, so the network's own pace must set theirs.
const PATIENT_AT_ONCE: usize = 384;
/// Each thread lets in so many of them for each round of the clients' line, so a storm comes no faster than that is served.
const PATIENT_A_ROUND: usize = 16;

/// What follows a handshake.
pub(super) enum Sequel {
    Http(Approach),
    WebSocket(Opening),
}

/// All that one listener's handshakes share.
pub(super) struct Handshakes {
    http: Arc<ServerConfig>,
    /// Absent on a listener that has no WebSockets.
    direct: Option<(Arc<ServerConfig>, Arc<dyn Service>)>,
    /// For callers who wait, at the listener's own priority, and for the others. Without them, no handshake waits.
    workers: Option<[Arc<Workers>; 2]>,
    patient_places: Semaphore,
    patient_turns: Semaphore,
}

impl Handshakes {
    pub(super) fn new(
        mut config: ServerConfig,
        service: Option<Arc<dyn Service>>,
        workers: Option<Arc<Workers>>,
    ) -> Arc<Self> {
        // A resumed handshake is hardly cheaper, and its tickets would cost every client a packet.
        config.send_tls13_tickets = 0;
        let http = Arc::new(config.clone());
        (config.alpn_protocols, config.send_half_rtt_data) = (vec![DIRECT_ALPN.into()], true);
        let threads = Handle::current().metrics().num_workers();
        Arc::new(Self {
            http,
            direct: service.map(|it| (config.into(), it)),
            workers: workers.map(|it| [Workers::new(Handle::current(), None), it]),
            patient_places: Semaphore::new(PATIENT_AT_ONCE),
            patient_turns: Semaphore::new(PATIENT_A_ROUND * threads),
        })
    }

    /// Stands in line with the clients who are connected, if they have threads of their own.
    async fn patient_turn(&self) -> Option<SemaphorePermit<'_>> {
        let clients = self.direct.as_ref()?.1.threads()?;
        let turn = self.patient_turns.acquire().await.ok()?;
        clients.spawn(async {}).await.ok();
        Some(turn)
    }

    /// Answers one caller, whose greeting is to name the proxies in `approach`.
    #[expect(clippy::indexing_slicing, reason = "there is one for each kind")]
    pub(super) async fn shake(
        &self,
        mut stream: Metered,
        mut approach: Approach,
    ) -> io::Result<(TlsStream<Metered>, Sequel)> {
        stream.opening = Some(Vec::new());
        let start = LazyConfigAcceptor::new(Default::default(), stream);
        let mut start = timeout(HANDSHAKE_WAIT, start).await??;
        let early = Approach {
            session: start.io.opening.take().map(|it| early_session(&it)),
            urls: approach.urls.clone(),
        };
        let offers =
            |name| (start.client_hello().alpn()).is_some_and(|mut all| all.any(|it| it == name));
        let is_patient = offers(PATIENT_ALPN);
        let (config, service) = self.direct.clone().filter(|_| offers(DIRECT_ALPN)).unzip();
        let config = config.unwrap_or_else(|| self.http.clone());
        let (place, turn) = match is_patient {
            true => {
                let place = timeout(PATIENT_WAIT, self.patient_places.acquire()).await?;
                (
                    Some(place),
                    timeout(PATIENT_WAIT, self.patient_turn()).await?,
                )
            }
            false => (None, None),
        };
        let parts = service.as_ref().map(|it| it.parts());
        let answer = move || {
            let peeked = start.io.tcp.peek(&mut [0]).now_or_never();
            if peeked.is_some_and(|it| !matches!(it, Ok(1))) {
                count!("handshakes.caller_gone");
                return Err(io::Error::from(io::ErrorKind::ConnectionAborted));
            }
            match is_patient {
                true => count!("handshakes.patient"),
                false => count!("handshakes.at_once"),
            }
            let mut is_greeted = Ok(false);
            let rest = start.into_stream_with(config, |tls| {
                if let Some(service) = service {
                    is_greeted = greet_early(tls, &*service, early);
                }
            });
            Ok((rest, is_greeted?))
        };
        let (class, patience) = match is_patient {
            true => (Class::PatientHandshake, PATIENT_WAIT),
            false => (Class::Handshake, HANDSHAKE_WAIT),
        };
        let workers = self.workers.as_ref().map(|it| &it[usize::from(is_patient)]);
        let (mut rest, is_greeted) = match workers {
            Some(it) => (it.run(class, patience, answer).await).map_err(io::Error::other)?,
            None => answer(),
        }?;
        drop(turn);
        let promptly = timeout(SLOW_HANDSHAKE, &mut rest).await;
        drop(place);
        if let Some(credit) = (self.workers.as_ref()).and_then(|[_, it]| it.credit.as_ref()) {
            credit.strain.note_handshake(promptly.is_err());
        }
        let stream = match promptly {
            Ok(stream) => stream,
            Err(_) => timeout(HANDSHAKE_WAIT, rest).await?,
        }?;
        let (socket, tls) = stream.get_ref();
        socket.place.meter.clear();
        let exported = tls.export_keying_material([0; 32], SESSION_LABEL, None);
        approach.session = exported.ok().map(Hash);
        let sequel = match parts {
            Some(parts) => Sequel::WebSocket(Opening {
                parts,
                ungreeted: (!is_greeted).then_some(approach),
            }),
            None => Sequel::Http(approach),
        };
        Ok((stream, sequel))
    }
}

/// Queues the greeting behind the server's half of the handshake, if the caller's first message has fixed
/// the keys. Otherwise a stranger could send a client's first message, and then a key share of their own.
fn greet_early(
    tls: &mut ServerConnection,
    service: &dyn Service,
    early: Approach,
) -> io::Result<bool> {
    let has_keys = tls.protocol_version() == Some(ProtocolVersion::TLSv1_3)
        && tls.handshake_kind() == Some(HandshakeKind::Full);
    if has_keys {
        let frame = Frame::message(greeting(service, early), OpCode::Data(Data::Binary), true);
        frame.format(&mut tls.writer()).map_err(io::Error::other)?;
    }
    Ok(has_keys)
}
