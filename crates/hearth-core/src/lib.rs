//! Hearth's formats, rules, hashes and proofs. Nothing here does I/O, reads a clock or draws a
//! random number, so every replica and every reader gets the same result from the same input.
//!
//! An [`Edit`] travels in a signed [`Run`]. [`rules::admit`] gives it a verdict and, if it is
//! saved, makes an [`Entry`]. Entries change [`Page`]s, and reach readers in [`Frame`]s.
//!
//! A panic ends the process, so nothing here may index or unwrap without saying why that cannot fail.

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

pub mod backoff;
mod direct;
pub mod format;
pub mod limits;
pub mod log;
pub mod page;
pub mod proof;
pub mod rules;
pub mod text;
pub mod wire;

pub use format::admitted::Grounds;
pub use format::attachment::Attachment;
pub use format::cbor::{self, Blob};
pub use format::cid::Cid;
pub use format::conditions::{Condition, Conditions};
pub use format::did::Did;
pub use format::edit::{Action, Class, Content, Edit, Invitation, Permission, Profile, RoleSpec};
pub use format::id::{EditId, GroupId, Hash, Nonce, Salt};
pub use format::invalid::Invalid;
pub use format::key::{Claim, PublicKey, SecretKey, Signature};
pub use format::own::Own;
pub use format::record::{PostUri, Record};
pub use format::run::{Device, Draft, OpenRun, Run};
pub use format::seen::{ChannelLimits, Entrance, SeenTimeout};
pub use format::signed::{Signable, Signed};
pub use format::warrant::{Signer, SigningKey, Warrant};
pub use format::within::Within;
pub use log::attestation::{Attestation, Attested, Earlier, Origin, Precedent};
pub use log::checkpoint::Checkpoint;
pub use log::closings::{Closes, Closings, NamedClosing};
pub use log::entry::{Effect, Entry, Note, PostAt, Standing};
pub use log::frame::{Frame, FrameHeader, Section};
pub use log::receipt::Receipt;
pub use page::{Page, PageKey};
pub use rules::verdict::{Answer, Reason, Rejection, Retry, Verdict, Wait};

/// The version that runs, frames, checkpoints and connections carry.
pub const FORMAT_VERSION: u8 = 1;

/// An entry's place in its group's log. The first is 1, and 0 means "before any entry".
pub type Seq = u64;
/// An entry's place in its group's whole history, in which a new epoch may give a number again.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Place {
    /// The epoch.
    pub epoch: u32,
    /// The entry's number in it.
    pub seq: Seq,
}
/// A channel's place in its group, in order of creation from 0.
pub type ChannelNo = u16;
/// A role's place in its group, in order of creation from 0.
pub type RoleNo = u16;
/// A member's place in their group, in order of first appearance from 0.
pub type MemberNo = u32;
