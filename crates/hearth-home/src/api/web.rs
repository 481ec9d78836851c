//! Signing in to the web app, and out of it.

use hearth_core::EditId;
use serde::{Deserialize, Serialize};

/// Makes a link that opens the web app as the member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MakeWebLink {}

/// A sign-in link. It works once, within a day and until the server stops, and whoever opens it acts as the member.
#[derive(Clone, Serialize, Deserialize)]
pub struct WebLink {
    /// The link.
    pub link: String,
}

/// Ends all the member's sessions, in every browser, and their unused links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignOut {}

/// Stops showing a rejected edit in the web app's timelines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dismiss {
    /// The edit.
    pub edit: EditId,
}

/// Adds a peer that is dialled only where a published address would be. A browser's member need not
/// be the server's operator, and must not reach the operator's network through it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddGuardedPeer {
    /// `KEY@HOST:PORT`.
    pub address: String,
}

/// The reply of a method that has nothing to tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Done {}
