//! Sync between two personal servers, each speaking for one member.
//!
//! Nothing here has a socket, a disk or a clock. A [`Session`] talks over a [`Line`], such as a [`TlsLine`], and reaches
//! its server through a [`Site`], so real and simulated personal servers run the same code.
//!
//! The two sides take turns, and in its turn a side only *takes*: it asks, and the other answers.
//! So the taker alone decides what it has room for and checks all that it gets, and the giver
//! alone decides what this peer may see.
//!
//! | Between | What passes | Module |
//! |---|---|---|
//! | One member's servers | Every edit, record, verdict and tombstone of theirs | `own` |
//! | Fellow members' servers | Edits with no verdict; the host's receipts and frames; bodies | `taking`, `giving` |
//!
//! Edits that are taken for others wait in the [`Cargo`], which brings them to the host.

mod access;
mod card;
mod cargo;
mod epochs;
mod giving;
mod index;
mod item;
mod own;
mod private;
mod session;
mod taking;

use std::io;

use hearth_core::wire::Problem;
use hearth_core::wire::call::{Body, BodyRef, Method};
use hearth_core::{Blob, Device, Did, EditId, GroupId, Hash, Invalid, Receipt};

pub use self::access::warm_members;
pub use self::card::{Card, Endpoint, is_foreign, is_global};
pub use self::cargo::{Cargo, Parcel, Quota};
pub use self::index::{Index, Stamp};
pub use self::item::{BATCH_BYTES, Batch, Genuine, Item};
pub use self::own::Archive;
pub use self::session::{Knock, Peer, Session, Tally};
use crate::Client;
pub use crate::net::peer::{Tls, TlsLine};

/// Why a sync ended early. What was taken until then is kept.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The line broke, or this server's disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer sent something malformed, forged or past a limit.
    #[error("the peer sent something wrong: {0}")]
    Wrong(#[from] Invalid),
    /// The peer will not go on, for a reason in its own words.
    #[error("the peer refused: {0}")]
    Refused(String),
}

/// A private channel to a peer who is not yet known.
pub trait Line: Send {
    /// A secret that the two ends share with each other alone. Each signs it to say who they are.
    fn binding(&self) -> Hash;
    /// Sends one message.
    fn send(&mut self, message: Vec<u8>) -> impl Future<Output = io::Result<()>> + Send;
    /// The next message. It fails if that is longer than `max_bytes`, or long in coming.
    fn receive(&mut self, max_bytes: usize) -> impl Future<Output = io::Result<Vec<u8>>> + Send;
}

/// A personal server, as one of its members' sessions sees it.
pub trait Site: Sync {
    /// What signs for the member here.
    fn device(&self) -> &Device;
    /// The groups that the member may see a view of.
    fn groups(&self) -> Vec<GroupId>;
    /// Whether this is one of those, which may change during a session.
    fn reads(&self, group: GroupId) -> bool {
        self.groups().contains(&group)
    }
    /// Lends the server's client and cargo. Any event that follows must reach [`Cargo::observe`]
    /// before they are lent again.
    fn with<T>(&self, work: impl FnOnce(&mut Client, &mut Cargo) -> T) -> T;
    /// Asks the host, with the member's pass. It fails at once without a connection.
    fn call<M: Method + Send>(
        &self,
        input: M,
    ) -> impl Future<Output = Result<M::Output, Problem>> + Send;
    /// The member's edits to a group that have no verdict.
    fn queued(&self, group: GroupId) -> impl Future<Output = io::Result<Vec<Stamp>>> + Send;
    /// The group's private logs that have such edits, whether or not the member may read them.
    fn queued_within(&self, _: GroupId) -> impl Future<Output = io::Result<Vec<GroupId>>> + Send {
        async { Ok(Vec::new()) }
    }

    /// The member's saved edits to any log of a group whose texts the host has not said that it keeps.
    fn unconfirmed(&self, _: GroupId) -> impl Future<Output = io::Result<Vec<EditId>>> + Send {
        async { Ok(Vec::new()) }
    }
    /// The member's changes to private, pending or saved, that their view does not show yet.
    fn changes_to_private(
        &self,
        _: GroupId,
    ) -> impl Future<Output = io::Result<Vec<EditId>>> + Send {
        async { Ok(Vec::new()) }
    }
    /// Whether the member has banned or removed someone, by an edit that their view does not show.
    /// A rejected one counts until the view has its cause, which may be another moderator's.
    fn shuts_out(&self, _: GroupId, _: Did) -> impl Future<Output = io::Result<bool>> + Send {
        async { Ok(false) }
    }
    /// The member's edits with these ids, up to [`BATCH_BYTES`]; without their bodies if `bare`.
    fn items(&self, ids: Vec<EditId>, bare: bool)
    -> impl Future<Output = io::Result<Batch>> + Send;
    /// Those of `stamps` that are not edits of a member here.
    fn foreign(&self, stamps: Vec<Stamp>) -> impl Future<Output = io::Result<Vec<Stamp>>> + Send;
    /// Those of these bodies that are records of members here.
    fn records(
        &self,
        group: GroupId,
        refs: Vec<BodyRef>,
    ) -> impl Future<Output = io::Result<Vec<Body>>> + Send;
    /// Takes receipts that the host signed, for edits of the member's. They are of the view's epoch,
    /// and the site may know of a later one.
    fn settle(&self, receipts: &[&Receipt]);
    /// What a new epoch has put in doubt: the member's saved edits, and the closings that this server knows of.
    fn doubted(
        &self,
        _: GroupId,
    ) -> impl Future<Output = io::Result<(Vec<EditId>, Vec<EditId>)>> + Send {
        async { Ok(Default::default()) }
    }
    /// A run for a group with the root key's word for this device as of `epoch`, if there is one.
    fn vouch(
        &self,
        _: GroupId,
        _epoch: u32,
    ) -> impl Future<Output = io::Result<Option<Blob>>> + Send {
        async { Ok(None) }
    }
    /// Takes the receipts of those closings that are saved.
    fn confirm_closings(&self, _: &[&Receipt]) {}
    /// Whether no other member lives here, so that reading a private group's view needs no word of the host's.
    fn is_alone(&self) -> bool {
        true
    }
    /// Hears of retractions that a fellow member's server has given, before they are carried.
    fn heed(&self, _retractions: &[&Genuine]) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }
    /// Makes durable what has changed in the cargo and the views.
    fn save(&self) -> impl Future<Output = io::Result<()>> + Send;
}
