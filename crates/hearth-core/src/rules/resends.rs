//! Saving at most one of the sendings of an edit.
//!
//! Each [copy](crate::Edit::first_sending) names the edit as it was first written. Whichever of them
//! is saved first, the others are rejected. An edit that returns after a loss with its proof is never
//! rejected, since others that return may name it. If it is a post and another sending is in the group
//! already, it is saved void, and that *twin* takes its replies and its retraction.

use serde::Serialize;

use super::decide::{Case, Halt, Ruling, unless};
use super::{Decided, Ledger, Made, Memo, Signer};
use crate::{Did, EditId, PostAt, Reason, Seq};

/// Names the entry that an author has had saved in place of this edit.
#[derive(Serialize)]
struct Resent(Did, EditId);

impl Memo for Resent {
    const KIND: &str = "resent";
    type Value = Seq;
}

/// Whether an author has any such entry. It spares a look-up for each edit of a backlog.
#[derive(Serialize)]
struct HasResent(Did);

impl Memo for HasResent {
    const KIND: &str = "has resent";
    type Value = bool;
}

/// Names the post that a copy of this edit of an author's has made.
#[derive(Serialize)]
struct Reposted(Did, EditId);

impl Memo for Reposted {
    const KIND: &str = "reposted";
    type Value = (EditId, PostAt);
}

/// Names the twin of a post that is void for having one.
#[derive(Serialize)]
struct Twin(EditId);

impl Memo for Twin {
    const KIND: &str = "twin";
    type Value = (EditId, PostAt);
}

/// Takes note of entry `seq`, if it is a copy of the edit `first`.
pub(super) fn note(
    ledger: &mut impl Ledger,
    signer: &mut Signer,
    first: Option<EditId>,
    id: EditId,
    seq: Seq,
    made: Made,
) {
    if let Some(first) = first {
        if let Made::Post(at, _) = made {
            Reposted(signer.did, first).put(ledger, &(id, at));
        }
        Resent(signer.did, first).put(ledger, &seq);
        HasResent(signer.did).put(ledger, &true);
        signer.has_resent.set(Some(true));
        signer.known.barred.add(first.created_us());
    }
}

impl<L: Ledger> Case<'_, L> {
    /// Rejects an edit if another of its sendings is saved. It is a copy of `first`, or else may have copies.
    pub(super) fn not_sent_twice(&mut self, first: Option<EditId>) -> Ruling<(), L> {
        let Some(first) = first else {
            return Ok(unless(self.saved_copy_of(self.id)?, Reason::Abandoned)?);
        };
        let saved = match self.decided(&first)? {
            Some(Decided::Saved { seq, .. }) => Some(seq),
            _ => self.saved_copy_of(first)?,
        };
        Ok(unless(saved, Reason::NoChange)?)
    }

    /// Whether a returning post has a twin, which is then noted. It is a copy of `first`, or else may have copies.
    pub(super) fn yields_to_twin(&mut self, first: Option<EditId>) -> Ruling<bool, L> {
        let first = first.unwrap_or(self.id);
        let twin = match self.decided(&first)? {
            Some(Decided::Saved {
                made: Made::Post(at, owner),
                ..
            }) if self.signer.known.member == Some(owner) => Some((first, at)),
            _ => (Reposted(self.signer.did, first).get(self.ledger)).map_err(Halt::Storage)?,
        };
        Ok(twin
            .inspect(|it| Twin(self.id).put(self.ledger, it))
            .is_some())
    }

    /// The post that stands for this void one.
    pub(super) fn twin_of(&mut self, post: EditId) -> Ruling<Option<(EditId, PostAt)>, L> {
        Twin(post).get(self.ledger).map_err(Halt::Storage)
    }

    fn saved_copy_of(&mut self, first: EditId) -> Ruling<Option<Seq>, L> {
        if !self.signer.known.barred.covers(first.created_us()) {
            return Ok(None);
        }
        let Signer {
            did, has_resent, ..
        } = self.signer;
        if has_resent.get().is_none() {
            let found = HasResent(*did).get(self.ledger).map_err(Halt::Storage)?;
            has_resent.set(Some(found.is_some()));
        }
        match has_resent.get() {
            Some(true) => Resent(*did, first).get(self.ledger).map_err(Halt::Storage),
            _ => Ok(None),
        }
    }
}
