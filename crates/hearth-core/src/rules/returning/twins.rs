//! One thing for all the sendings of the edit that makes it.
//!
//! A host can lose one [sending](crate::rules::resends) of an edit, save another, and then be shown the
//! proof of the first. If the other has made the post, version, channel, role or invite, it is the *twin*
//! of the one that returns. That one makes nothing, and **its id is another name for its twin** from then on.
//!
//! Every edit has such names replaced before it is decided, so no other rule knows of them. An id does not
//! show its author, and anyone may claim to send it again. So the name is given only when both edits have come.

use std::sync::LazyLock;

use serde::Serialize;

use super::void;
use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::{Barred, Decided, Ledger, Made, Memo, MemoKey, ORDER_SINCE_RULES};
use crate::{Action, Did, Edit, EditId, Effect, Entry, PageKey, Precedent};

/// Names the twin of an edit.
#[derive(Serialize)]
pub struct Twin(pub EditId);

impl Memo for Twin {
    const KIND: &str = "twin";
    type Value = EditId;
}

/// Whether any edit has a twin. It spares a look-up for each id that is named.
#[derive(Serialize)]
struct HasTwins;

impl Memo for HasTwins {
    const KIND: &str = "has twins";
    type Value = bool;

    /// Every run asks for it.
    fn key(&self) -> MemoKey {
        static KEY: LazyLock<MemoKey> = LazyLock::new(|| MemoKey::of(&HasTwins));
        *KEY
    }
}

/// Names the copy that has made a thing in place of this first sending of an author's.
#[derive(Serialize)]
struct Remade(Did, EditId);

impl Memo for Remade {
    const KIND: &str = "remade";
    type Value = EditId;
}

/// Whether a sending of this post of an author's has returned, and found itself retracted.
#[derive(Serialize)]
struct Withdrawn(Did, EditId);

impl Memo for Withdrawn {
    const KIND: &str = "withdrawn";
    type Value = bool;
}

/// Remembers an entry that makes a thing, if it is a copy of the edit `first`.
pub(in crate::rules) fn note<L: Ledger>(
    ledger: &mut L,
    entry: &Entry,
    first: Option<EditId>,
    rules: u16,
) {
    if let Some(first) = first.filter(|_| rules >= ORDER_SINCE_RULES)
        && let Effect::Post(_)
        | Effect::Revise(_)
        | Effect::Channel { .. }
        | Effect::Role { .. }
        | Effect::CreateInvite { .. } = entry.effect
    {
        Remade(entry.author, first).put(ledger, &entry.id);
    }
}

/// The edit that made the thing which `id` names.
pub(in crate::rules) fn resolve<L: Ledger>(ledger: &mut L, id: EditId) -> Result<EditId, L::Error> {
    Ok(Twin(id).get(ledger)?.unwrap_or(id))
}

/// An action that names each thing by the edit that made it.
pub(in crate::rules) fn renamed<L: Ledger>(
    ledger: &mut L,
    action: &Action,
) -> Result<Action, L::Error> {
    let mut action = action.clone();
    for id in action.things_mut().into_iter().flatten() {
        *id = resolve(ledger, *id)?;
    }
    Ok(action)
}

impl<L: Ledger> Case<'_, L> {
    /// The edit as it is to be decided, unless the group has no twins.
    pub(super) fn naming_twins(&mut self, edit: &Edit) -> Ruling<Option<Edit>, L> {
        let has_twins = &self.signer.has_twins;
        if has_twins.get().is_none() && self.rules >= ORDER_SINCE_RULES {
            let found = HasTwins.get(self.ledger).map_err(Halt::Storage)?;
            has_twins.set(Some(found.is_some()));
        }
        if has_twins.get() != Some(true) {
            return Ok(None);
        }
        let action = renamed(self.ledger, &edit.action).map_err(Halt::Storage)?;
        Ok(Some(Edit { action, ..*edit }))
    }

    /// The effect of a returning edit that has a twin. It is a copy of `first`, or else may have copies.
    ///
    /// Whatever names it has waited for it, but for a retraction and an invite's uses or revocation.
    /// So it hands those on, and is otherwise void.
    pub(super) fn beside_other_sendings(
        &mut self,
        action: &Action,
        first: Option<EditId>,
        precedent: &Precedent,
    ) -> Ruling<Option<Effect>, L> {
        let Some(twin) = self.find_twin(action, first.unwrap_or(self.id))? else {
            return Ok(None);
        };
        Twin(self.id).put(self.ledger, &twin);
        HasTwins.put(self.ledger, &true);
        self.signer.has_twins.set(Some(true));
        self.returned_ms = Some(self.now_ms);
        // A rejected retraction bars a post too, so an audit has to go by the entry.
        let is_retracted = matches!(action, Action::Post { .. })
            && (self.ledger.lacks_rejections() && !precedent.is_barred
                || self.tombstone(Barred::Post(self.id))?.is_some());
        let effect = if is_retracted {
            self.retract(twin)
        } else if matches!(action, Action::CreateInvite { .. }) {
            self.hand_on_uses(twin)
        } else {
            Ok(void(self.id))
        };
        self.or_void(effect).map(Some)
    }

    /// Whether a returning post with no twin was retracted, or another sending that has returned was.
    pub(super) fn stays_retracted(
        &mut self,
        first: Option<EditId>,
        precedent: &Precedent,
    ) -> Ruling<bool, L> {
        let is_barred = self.tombstone(Barred::Post(self.id))?.is_some();
        if self.rules < ORDER_SINCE_RULES || precedent.is_barred {
            return Ok(is_barred || precedent.is_barred);
        }
        let withdrawn = Withdrawn(self.signer.did, first.unwrap_or(self.id));
        if is_barred {
            withdrawn.put(self.ledger, &true);
        }
        Ok(withdrawn.get(self.ledger).map_err(Halt::Storage)?.is_some())
    }

    fn find_twin(&mut self, action: &Action, first: EditId) -> Ruling<Option<EditId>, L> {
        if self.rules < ORDER_SINCE_RULES {
            return Ok(None);
        }
        let copy = (Remade(self.signer.did, first).get(self.ledger)).map_err(Halt::Storage)?;
        for id in [first].into_iter().chain(copy) {
            if id != self.id && self.has_made(id, action)? {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Whether the edit `id` is the author's, and has made a thing of the kind that `action` makes.
    fn has_made(&mut self, id: EditId, action: &Action) -> Ruling<bool, L> {
        let Some(Decided::Saved { seq, made }) = self.decided(&id)? else {
            return Ok(false);
        };
        let author = self.signer.did;
        Ok(match action {
            Action::Post { .. } => {
                matches!(made, Made::Post(_, owner) if self.signer.known.member == Some(owner))
            }
            Action::Revise { post, .. } => {
                let Made::Revision(at) = made else {
                    return Ok(false);
                };
                matches!(
                    self.decided(post)?,
                    Some(Decided::Saved { made: Made::Post(place, _), .. }) if place == at
                )
            }
            Action::CreateChannel { .. } | Action::CreatePrivateChannel { .. } => {
                self.core()?.channel(&id).is_some()
                    && self.act(seq)?.is_some_and(|it| it.author == author)
            }
            Action::CreateRole { .. } => {
                self.core()?.role(&id).is_some()
                    && self.act(seq)?.is_some_and(|it| it.author == author)
            }
            Action::CreateInvite { .. } => self.act(seq)?.is_some_and(|it| {
                it.author == author && matches!(it.effect, Effect::CreateInvite { .. })
            }),
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::RevokeInvite { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Timeout { .. }
            | Action::GiveReason { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => false,
        })
    }

    /// Entry `seq`, if the audit log has it.
    fn act(&mut self, seq: u64) -> Ruling<Option<&Entry>, L> {
        Ok(self.page(PageKey::audit(seq))?.act(seq))
    }
}
