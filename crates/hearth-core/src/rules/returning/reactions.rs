//! A returning clearing of a reaction, which must leave those who gave it afterwards.

use super::trail::{Order, Rank, Subject};
use crate::log::entry::Reacted;
use crate::rules::Ledger;
use crate::rules::decide::{Case, Ruling, ensure};
use crate::{Effect, PageKey, Reason, limits, text};

impl<L: Ledger> Case<'_, L> {
    /// Lists in a clearing's effect the givers whose reactions came after it, and have returned first.
    /// With more of those than an entry can list, it is void: their saved reactions count for more.
    pub(super) fn spare_later_reactions(
        &mut self,
        mut effect: Effect,
        emoji: &str,
        rank: Rank,
    ) -> Ruling<Effect, L> {
        let (
            Effect::Hide {
                post,
                at,
                clears: Some(cleared),
                ..
            },
            3..,
        ) = (&mut effect, self.rules)
        else {
            return Ok(effect);
        };
        let given = |member, emoji: &str, overflow| Reacted {
            at: *at,
            member,
            emoji: emoji.into(),
            on: true,
            overflow,
        };
        let mut all = Vec::new();
        for held in self.mark(*at)?.into_iter().flat_map(|it| &it.reactions) {
            all.extend(held.members.iter().map(|&it| given(it, &held.emoji, false)));
        }
        for &page in &cleared.pages {
            let unlisted = self.page(PageKey::Reactors(*at, page))?.reactors();
            all.extend(unlisted.iter().map(|it| given(it.member, &it.emoji, true)));
        }
        all.retain(|it| cleared.emojis.contains(&it.emoji));
        for reaction in all {
            let did = self.member(reaction.member)?.did;
            let subject = Subject::Reaction(*post, did, text::key_2(emoji).into());
            let is_later = self.trail(&subject)?.order_of(rank) == Order::Before;
            cleared.spares.extend(is_later.then_some(reaction));
        }
        let most = if self.rules >= 6 {
            limits::SPARED_REACTIONS
        } else {
            1000
        };
        ensure(cleared.spares.len() <= most, Reason::LimitReached)?;
        Ok(effect)
    }
}
