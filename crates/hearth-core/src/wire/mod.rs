//! What clients and group servers say to each other.
//!
//! One WebSocket carries [`ClientMessage`]s and [`ServerMessage`]s. Each [`Call`] on it is also a
//! plain XRPC method, with the same input and output in JSON.

mod attest;
pub mod call;
mod confirmation;
mod endorsement;
mod identity;
mod judging;
mod keep;
mod message;
mod own;
mod pass;
mod poll;
mod post;
mod problem;
mod steering;
mod submit;
mod witness;

pub use self::call::{Call, Reply};
pub use self::confirmation::{Confirmation, HeadProof, Renew, SignedHeads};
pub use self::endorsement::{ENDORSES_SINCE_RULES, Endorse, Endorsed, Endorsement};
pub use self::identity::{
    Approach, CHALLENGE_BYTES, Identity, RevokedRelays, SESSION_LABEL, early_session, issuer_of,
};
pub use self::judging::{Judge, Judged};
pub use self::message::*;
pub use self::pass::Pass;
pub use self::poll::{ChannelCount, GroupHead, Heads, Poll, Summarise, Summary, Terms};
pub use self::post::{PostStatus, PostView, ReactionCount};
pub use self::problem::{Awaits, Outsider, Problem, ProblemCode};
pub use self::steering::{Anchored, Belonging, Steer, Steered};
pub use self::submit::{Answered, AttachedBody, Outcome, Submission};

/// The path of the WebSocket.
pub const CONNECT_PATH: &str = "/xrpc/example.hearth.connect";
/// A client offers this protocol in a TLS handshake, after `http/1.1`, if nobody waits for the
/// connection. It is never chosen.
pub const PATIENT_ALPN: &[u8] = b"hearth-patient";
/// If a server chooses this protocol in a TLS handshake, the WebSocket's frames follow with no HTTP
/// before them, and the greeting may come with the server's half of the handshake.
pub const DIRECT_ALPN: &[u8] = b"hearth-direct";
