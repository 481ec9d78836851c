//! Members, their keys and their devices.

use hearth_core::{Did, PublicKey};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Asks who is acting. A server with no member makes its first.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WhoAmI {}

/// A member who lives on this server.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Identity {
    /// Their name everywhere.
    pub did: Did,
    /// Their name on this server.
    pub name: String,
    /// The key that this server signs with.
    pub device: PublicKey,
    /// Whether their root key is on this server too.
    pub root_key_here: bool,
}

/// Brings a member to this server.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct AddMember {
    /// Their name on this server.
    pub name: String,
    /// Who they are.
    pub origin: Origin,
}

/// Where a member's identity comes from.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// A new root key.
    New,
    /// Their recovery phrase, which grants a new device key and is not kept.
    Phrase(String),
    /// The answer to a [`RequestDevice`].
    Grant(String),
}

/// Asks for the members who live on this server.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListResidents {}

/// The members who live on this server.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Residents {
    /// Oldest first.
    pub members: Vec<Identity>,
}

/// Asks for the root key, as a recovery phrase.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ShowPhrase {}

/// A root key.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct Phrase {
    /// 24 words.
    pub phrase: String,
}

/// Asks whether the member would outlast the loss of this server.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CheckPhrase {}

/// Where a member's root key may be.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PhraseState {
    /// Whether the key is here and its phrase has never been shown.
    pub only_here: bool,
}

/// Erases the root key from this server.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct RemoveRootKey {
    /// The recovery phrase, to show that the member has it.
    pub phrase: String,
}

/// Makes a device key on this server, for a member's root key to grant.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RequestDevice {}

/// A device key that waits for its grant.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DeviceRequest {
    /// The public key.
    pub key: PublicKey,
}

/// Lets another server's key sign for the member.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct GrantDevice {
    /// The key.
    pub key: PublicKey,
    /// What to call the device.
    pub name: String,
    /// Needed if the root key is not on this server.
    pub phrase: Option<String>,
}

/// What the other server needs. It is no secret: only the holder of the device key can use it.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DeviceGrant {
    /// The member, the key and the root key's signature, as one word.
    pub grant: String,
}

/// Asks for the member's devices that this server knows of.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListDevices {}

/// Searches the logs of the member's groups for devices that this server does not know of.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FindDevices {}

/// A member's devices.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Devices {
    /// This server's key.
    pub this: PublicKey,
    /// Oldest first.
    pub devices: Vec<KnownDevice>,
    /// Those that the member has revoked, and that the host is not yet known to keep out.
    #[serde(default)]
    pub pending: Vec<PublicKey>,
}

/// One device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct KnownDevice {
    /// Its key.
    pub key: PublicKey,
    /// What the member calls it; it may be empty.
    pub name: String,
    /// Whether the member has revoked it.
    pub revoked: bool,
}

impl KnownDevice {
    pub(crate) fn revoked(key: PublicKey) -> Self {
        let (name, revoked) = (String::new(), true);
        Self { key, name, revoked }
    }
}

/// Revokes a device key in every group that the member has had to do with.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct RevokeDevice {
    /// The key.
    pub key: PublicKey,
    /// Needed if the root key is not on this server.
    pub phrase: Option<String>,
}

/// Asks for the retractions that a revoked device signed, and that no other has signed since.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListRetractions {}

/// Signs those retractions again, or stops offering them.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DecideRetractions {
    /// Whether to sign them.
    pub sign: bool,
    /// Only these are signed, so that none is which has come since the member looked.
    #[serde(default)]
    pub only: Option<Vec<hearth_core::EditId>>,
}
