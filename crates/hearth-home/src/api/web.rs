//! Signing in to the web app, and out of it.

use hearth_core::EditId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::strict::strictly;
use super::{Access, Resend, Write};

/// Makes a link that opens the web app as the member.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct MakeWebLink {}

/// A sign-in link. It works once, within a day and until the server stops, and whoever opens it acts as the member.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct WebLink {
    /// The link.
    pub link: String,
    /// The same link, for a browser that reaches the server's port through a tunnel.
    #[serde(default)]
    pub tunnel_link: String,
}

/// Ends all the member's sessions, in every browser, their unused links and their passkeys.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SignOut {}

/// Has a browser notified of mentions and replies, for as long as its session lasts, or ends that.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct SetPush {
    /// Its session's token.
    pub token: String,
    /// Where to push to, if anywhere.
    pub subscription: Option<Subscription>,
}

/// A browser's address at its push service, with its keys in URL-safe base64.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct Subscription {
    /// An `https` address.
    pub endpoint: String,
    /// The browser's public key.
    pub p256dh: String,
    /// Its authentication secret.
    pub auth: String,
}

/// Lets a passkey sign in as the member.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AddPasskey {
    /// Its id, as the browser gives it.
    pub id: String,
    /// Its public key, as SubjectPublicKeyInfo.
    pub key: Vec<u8>,
}

/// Ends that.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RemovePasskey {
    /// Its id.
    pub id: String,
}

/// Stops showing a rejected edit in the web app's timelines. A lost one is also abandoned.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Dismiss {
    /// The edit.
    pub edit: EditId,
}

/// Asks what the member must agree to before these requests are made together. Nothing is sent.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Weigh {
    /// The requests.
    pub requests: Vec<Intended>,
}

/// A request that is yet to be made.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(untagged, try_from = "Value")]
#[schemars(!try_from)]
pub enum Intended {
    /// Sending an edit again.
    Resend(Resend),
    /// A change to a profile or a door.
    Write(Box<Write>),
}

impl TryFrom<Value> for Intended {
    type Error = serde_json::Error;

    fn try_from(request: Value) -> Result<Self, Self::Error> {
        match request.get("edit") {
            Some(_) => strictly(request).map(Self::Resend),
            None => strictly(request).map(Self::Write),
        }
    }
}

/// What to ask a member.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Questions {
    /// Each needs a yes.
    pub questions: Vec<String>,
    /// The `saw` of each request that changes who can read its group.
    pub saw: Vec<Option<Access>>,
}

/// Adds a peer that is dialled only where a published address would be. A browser's member need not
/// be the server's operator, and must not reach the operator's network through it.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AddGuardedPeer {
    /// `KEY@HOST:PORT`.
    pub address: String,
}

/// The reply of a method that has nothing to tell.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Done {}
