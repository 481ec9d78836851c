//! The reason for a ban, a removal or a timeout. It is an edit of its own, so that the act never waits for it.

use serde::Serialize;

use super::decide::{Case, Halt, Named, Ruling, ensure};
use super::{Ledger, Memo};
use crate::log::entry::Note;
use crate::{Effect, Entry, PageKey, Reason, Seq, Standing};

/// Names the reason that was given for the entry with this number.
#[derive(Serialize)]
pub struct ReasonFor(pub Seq);

impl Memo for ReasonFor {
    const KIND: &str = "reason";
    type Value = String;
}

/// Remembers the reason that an entry gives, so that a member who can no longer read the group can be told it.
pub(super) fn note(ledger: &mut impl Ledger, entry: &Entry) {
    if let Some(Note::Reason { of, text, .. }) = entry.note() {
        ReasonFor(*of).put(ledger, text);
    }
}

impl<L: Ledger> Case<'_, L> {
    /// Only whoever acted can say why, and only once.
    pub(super) fn give_reason(&mut self, act: Option<Named>, text: &str) -> Ruling<Effect, L> {
        let (of, author) = (act.ok_or(Reason::WrongTarget)?.seq, self.signer.did);
        let act = self
            .page(PageKey::audit(of))?
            .act(of)
            .ok_or(Reason::WrongTarget)?;
        let member = match act.effect {
            Effect::Standing {
                member,
                to: Standing::Banned | Standing::Removed,
                ..
            }
            | Effect::Timeout { member, .. } => member,
            _ => return Err(Reason::WrongTarget.into()),
        };
        ensure(act.author == author, Reason::NotOwner)?;
        let given = ReasonFor(of).get(self.ledger).map_err(Halt::Storage)?;
        ensure(given.is_none(), Reason::NoChange)?;
        let (did, text) = (self.member(member)?.did, text.into());
        Ok(Note::Reason { did, of, text }.into_effect(self.id))
    }
}
