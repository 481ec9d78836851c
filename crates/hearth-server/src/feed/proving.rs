//! The host's word on the heads of one round, and each reader's part of it.
//!
//! A round asks its sources with one nonce, which is the root of its readers'. So a node signs once for a round,
//! however many readers and relays stand behind that. `journal/signed-heads.md` has the argument.

use hearth_core::proof::{ConfirmedHeads, NonceTree};
use hearth_core::wire::HeadProof;
use hearth_core::{GroupId, Hash};

/// What one round has asked with, and what was signed for it.
#[derive(Default)]
pub(crate) struct Proofs {
    nonces: Option<NonceTree>,
    signed: Vec<ConfirmedHeads>,
}

impl Proofs {
    /// For a round that begins after these nonces have come.
    pub(super) fn new(nonces: Vec<Hash>) -> Self {
        let (nonces, signed) = (NonceTree::of(nonces), Vec::new());
        Self { nonces, signed }
    }

    /// The nonce to ask with, if any reader wants a proof.
    pub(super) fn nonce(&self) -> Option<Hash> {
        self.nonces.as_ref().map(NonceTree::root)
    }

    pub(super) fn add(&mut self, signed: impl IntoIterator<Item = ConfirmedHeads>) {
        self.signed.extend(signed);
    }

    /// The proof for the reader who brought `nonce`, and may be told the heads of `groups`.
    pub(crate) fn for_reader(
        &self,
        nonce: Option<Hash>,
        groups: &[GroupId],
    ) -> Option<Box<HeadProof>> {
        HeadProof::of(self.nonces.as_ref()?.path(nonce?)?, &self.signed, groups)
    }
}
