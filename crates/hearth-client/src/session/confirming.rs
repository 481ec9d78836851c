//! Taking a head only on the host's word.
//!
//! A relay that could invent a head could make a view seem fresh while it keeps back a retraction. So each question
//! carries a [nonce](super::nonces), and a head counts only under a signature that covers it.

use std::collections::BTreeMap;

use hearth_core::proof::ConfirmedHeads;
use hearth_core::wire::{ClientMessage, GroupHead, HeadProof, Renew};
use hearth_core::{GroupId, Invalid};

use super::Session;

/// The heads that the host has signed for one question.
pub(crate) type ProvenHeads = BTreeMap<GroupId, GroupHead>;

impl Session {
    /// Sends a newer nonce for the views that wait, if that is due.
    pub(crate) fn renew_nonce(&mut self) {
        if (self.nonces.due_ms()).is_some_and(|at_ms| at_ms <= self.now_ms) {
            let token = self.token();
            let nonce = self.nonces.for_views(token, self.now_ms);
            self.send(ClientMessage::Renew(Renew { nonce }));
        }
    }

    /// The heads that a majority confirmed, by the host's word, after the question with this token was sent.
    pub(crate) fn proven_heads(
        &mut self,
        token: u64,
        proof: Option<Box<HeadProof>>,
    ) -> Result<ProvenHeads, Invalid> {
        let (mut heads, nonce) = (ProvenHeads::new(), self.nonces.of(token));
        let Some((proof, host)) = proof.zip(self.host) else {
            return Ok(heads);
        };
        for part in ConfirmedHeads::unverified(*proof)? {
            heads.extend(part.verify(nonce, host)?.map(|it| (it.group, it)));
            self.signed_by(host, part.serial())?;
        }
        Ok(heads)
    }
}
