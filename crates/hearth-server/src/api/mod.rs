//! What clients talk to: HTTP for XRPC methods, and one WebSocket each for everything else.
//!
//! Nothing here knows what stands behind it. A node and a relay each implement [`Service`], and
//! make every connection out of [`Part`]s.

mod certificate;
mod connection;
mod handshake;
mod intake;
mod listener;
mod outflow;
mod outgoing;
mod outlet;
mod parcel;
mod pieces;
mod places;
mod sealing;
#[cfg(test)]
mod tests;
mod traffic;
pub mod xrpc;

use std::task::{Context, Poll};

use axum::Router;
pub(crate) use certificate::sound_certificate;
pub use certificate::{Tls, fixed_server_config, server_config};
use hearth_core::wire::{Approach, ClientMessage, Hello, Problem};
pub use listener::Listener;
pub(crate) use listener::{accept, bind, proxy_urls, serve_stream};
pub use outflow::Account;
pub(crate) use outflow::guarded;
pub use outgoing::Outgoing;
pub(crate) use outlet::Courier;
pub use outlet::Outlet;
pub(crate) use parcel::Parcel;
pub use places::Limits;
pub(crate) use places::Places;
use tokio::runtime::Handle;

/// What a [`Listener`] serves.
pub trait Service: Send + Sync + 'static {
    /// The first message of a connection, and the answer to `describeServer`.
    fn hello(&self) -> Hello;
    /// Adds the server's identity to the greeting of a connection.
    fn identify(&self, _: &mut Hello, _: Approach) {}
    /// The parts of a new connection. Messages are offered to them in this order.
    fn parts(&self) -> Vec<Box<dyn Part>>;
    /// The XRPC methods, but for `describeServer` and `connect`.
    fn routes(&self) -> Router;
    /// The threads that a connection goes to with its first message, unless a part names others. Without them it stays
    /// on the listener's.
    fn threads(&self) -> Option<&Handle> {
        None
    }
}

/// One concern of one connection, such as its submissions or its feeds. It is dropped when the
/// connection closes. All its methods run on the connection's task, and must not block.
pub trait Part: Send {
    /// Takes a message that is for this part, and gives back any other.
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage>;

    /// The next encoded [`ServerMessage`](hearth_core::wire::ServerMessage), which is written
    /// without a copy. This is asked only while the socket has room, so a slow client needs no
    /// queue. It is always asked again after [`Part::receive`].
    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing>;

    /// Whether so much is unanswered that the connection should read no more. It reads on once
    /// this is false after a [`Part::poll_send`].
    fn is_full(&self) -> bool {
        false
    }

    /// What it has received or made ready, and has not charged for itself.
    fn held_bytes(&self) -> usize {
        0
    }

    /// Gives it the connection's account, before any message.
    fn charge_to(&mut self, _: &Account) {}

    /// Lets it send from other threads too. This also comes before any message.
    fn share(&mut self, _: &Outlet) {}

    /// The socket, which was full until now, has taken all that was queued.
    fn resume(&mut self) {}

    /// Why the connection must end, once it must. Nothing more of any part's is sent.
    fn poll_end(&mut self, _: &mut Context) -> Poll<Problem> {
        Poll::Pending
    }

    /// Whether the other end has shown that it is one of the operator's relays.
    fn is_relay(&self) -> bool {
        false
    }

    /// The threads that the connection should run on from now on, if not those that it is on. The first part that names any decides.
    fn threads(&self) -> Option<&Handle> {
        None
    }
}
