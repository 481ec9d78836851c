//! Pairing a member's servers, and syncing with those and with fellow members'.

pub use hearth_client::peer::Tally;
use hearth_core::{Did, PublicKey};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Identity;

/// Makes a code that lets one other server become the member's device.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct OfferPairing {
    /// How long the code is good.
    pub lasts_ms: u64,
    /// What to call the new device.
    pub name: String,
    /// Needed if the root key is not on this server. It is held in memory while the code is good.
    pub phrase: Option<String>,
}

/// A pairing code. Whoever uses it first can sign as the member.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct Pairing {
    /// A secret, and where this server listens.
    pub code: String,
}

/// Brings the member who made a code to this server, with all that is theirs.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct AcceptPairing {
    /// The code.
    pub code: String,
    /// Their name on this server.
    pub name: String,
}

/// The member who is now here too.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Paired {
    /// Who they are.
    #[serde(flatten)]
    pub identity: Identity,
    /// The other server, and the first sync with it.
    pub peer: PeerInfo,
}

/// Asks what a fellow member needs to add this server as a peer.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GetPeerAddress {}

/// Where the member's server listens for peers.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PeerAddress {
    /// `KEY@HOST:PORT`.
    pub address: String,
}

/// Syncs with a server, now and from now on.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AddPeer {
    /// `KEY@HOST:PORT`.
    pub address: String,
}

/// Stops dialling a peer that was added or paired, or waiting for a device that dials.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RemovePeer {
    /// Its key.
    pub key: PublicKey,
}

/// Asks for the member's peers.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListPeers {}

/// Syncs with the member's peers now.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SyncPeers {}

/// Waits for a new sync with each of the member's devices that dial this server, and that it cannot dial.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AwaitDevices {
    /// How long to wait at most.
    pub wait_ms: u32,
}

/// How that wait ended.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AwaitedDevices {
    /// Those with which none has ended well. They may hold records that this server lacks.
    pub unsynced: Vec<PublicKey>,
}

/// A member's peers.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PeerList {
    /// The peers.
    pub peers: Vec<PeerInfo>,
    /// How many edits this server carries for others that have no verdict yet.
    pub carrying: usize,
    /// The member's own devices with which no sync has reached its end since they were paired or
    /// added. They may hold records that this server lacks.
    #[serde(default)]
    pub unfinished: Vec<PublicKey>,
}

/// One peer.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PeerInfo {
    /// `KEY@HOST:PORT`.
    pub address: String,
    /// Whose server it is, once that is known.
    pub did: Option<Did>,
    /// How it comes to be a peer.
    pub kind: PeerKind,
    /// The last time that this server dialled it, since it started.
    pub last: Option<Meeting>,
}

/// How a server comes to be a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeerKind {
    /// It is another of the member's own.
    Own,
    /// The member added it.
    Added,
    /// Its owner published it in one of the member's groups.
    Published,
}

/// One attempt to sync.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Meeting {
    /// When it ended, in milliseconds since 1970.
    pub time: u64,
    /// How long it took, from dialling on, in microseconds.
    pub took_us: u64,
    /// What was done.
    #[serde(flatten)]
    #[schemars(with = "std::collections::BTreeMap<String, u64>")]
    pub tally: Tally,
    /// Why it ended early.
    pub error: Option<String>,
}
