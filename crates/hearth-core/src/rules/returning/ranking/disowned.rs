//! A revoked device's lost retraction, whose proof a thief could have forged.
//!
//! The host cannot take it, since a retraction erases its author's own copies too. Nor may it show the text.
//! So a [sequel](crate::rules::sequel) hides the post, which erases nothing, and which a moderator can undo for good.

use serde::Serialize;

use super::anew::Resumed;
use super::{Ranking, Value};
use crate::rules::decide::{Case, Halt, Ruling};
use crate::rules::returning::trail::Subject;
use crate::rules::{Decided, Ledger, Made, Memo, sequel};
use crate::{Action, EditId, Effect, PageKey, Precedent, Reason};

/// Names a post that the host has hidden so.
#[derive(Serialize)]
struct Disowned(EditId);

impl Memo for Disowned {
    const KIND: &str = "disowned";
    type Value = bool;
}

impl<L: Ledger> Case<'_, L> {
    /// Leaves a hiding to a sequel, if this is the `outcome` of such a retraction of its author's own post.
    pub(in crate::rules::returning) fn hide_if_disowned(
        &mut self,
        action: &Action,
        shown: Option<&Precedent>,
        outcome: Ruling<Effect, L>,
    ) -> Ruling<Effect, L> {
        if let (&Action::Retract { post }, Err(Halt::Rejected(why))) = (action, &outcome)
            && why.reason == Reason::KeyRevoked
            && shown.is_some()
            && self.rules >= sequel::SINCE_RULES
            && let Some(Decided::Saved {
                made: Made::Post(_, owner),
                ..
            }) = self.decided(&post)?
            && self.signer.known.member == Some(owner)
        {
            (sequel::Rest::Hiding(post).leave(self.ledger)).map_err(Halt::Storage)?;
        }
        outcome
    }
}

/// The effect that hides `post` as the next entry, `id`, unless it is retracted or was written since the loss.
/// That entry prevails over any lost showing of the post.
pub(in crate::rules) fn hiding<L: Ledger>(
    ledger: &mut L,
    post: EditId,
    id: EditId,
) -> Result<Option<Effect>, L::Error> {
    let Some(Decided::Saved {
        made: Made::Post(at, _),
        ..
    }) = ledger.decided(&post)?
    else {
        return Ok(None);
    };
    let is_sealed = (ledger.page(PageKey::Core)?.core()).is_some_and(|it| it.seal.is_some());
    let is_old = is_sealed || Some(post.created_us() / 1000) < Resumed.get(ledger)?;
    let mark = ledger.page(PageKey::marks(at))?.mark(at);
    let is_retracted = mark.is_some_and(|it| it.retracted.is_some());
    if !is_old || is_retracted || Disowned(post).get(ledger)?.is_some() {
        return Ok(None);
    }
    Disowned(post).put(ledger, &true);
    let mut ranking = Ranking::of(ledger)?;
    let contest = ranking.contest(ledger, Subject::Hiding(post))?;
    ranking.stand_in(ledger, contest, id, Value::Forbids(true))?;
    ranking.store(ledger);
    Ok(Some(Effect::Hide {
        post,
        at,
        on: true,
        clears: None,
    }))
}
