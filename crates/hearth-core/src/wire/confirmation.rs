//! The host's word that some heads are newer than a reader's question. [`ConfirmedHeads`](crate::proof::ConfirmedHeads)
//! makes and checks it.

use serde::{Deserialize, Serialize};

use crate::{Blob, Hash, Signable, Signed};

/// What a node signs, once for a whole round of probes or polls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The format version.
    pub v: u8,
    /// The host's epoch.
    pub epoch: u32,
    /// The root of the readers' nonces.
    pub nonces: Hash,
    /// The hash of the root of the heads. A majority confirmed each after `nonces` had reached the node.
    pub heads: Hash,
}

impl Signable for Confirmation {
    const LABEL: &'static [u8] = b"hearth.heads.1\0";
}

/// Ties one reader's nonce and heads to the host's signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadProof {
    /// The beginning of the path from that nonce, which all the parts share.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub path: Vec<Hash>,
    /// One for each node that confirmed any of those heads.
    pub parts: Vec<SignedHeads>,
}

/// One node's part of a [`HeadProof`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHeads {
    /// The two roots.
    pub signed: Signed<Confirmation>,
    /// The rest of the path to the root of nonces.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub path: Vec<Hash>,
    /// The encoded tree of heads, in which those of other readers are hidden.
    pub tree: Blob,
}

/// A newer nonce for the views that a connection has asked for, and that still wait for their turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renew {
    /// The nonce.
    pub nonce: Hash,
}
