//! Giving reactions, taking them back, and clearing them.
//!
//! Since version 2, reactions that read the same are one, spelled as its first giver did. A post
//! from before may hold several such spellings, so every rule here looks at all of them.
//!
//! A raid can leave millions of hidden reactions on one post, and a rejected edit costs its author
//! nothing. So since version 4 a post's room is judged from its mark, without the reactors pages.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::Ledger;
use super::decide::{Case, Names, Ruling, ensure};
use super::posts::as_post;
use crate::log::entry::{Cleared, Reacted};
use crate::page::{HiddenGivers, KeyDigest, Reaction, Reactor};
use crate::{EditId, Effect, MemberNo, PageKey, Permission, PostAt, Reason, limits, text};

type Spellings = SmallVec<[Reaction; 1]>;

impl<L: Ledger> Case<'_, L> {
    pub(super) fn react(
        &mut self,
        member: MemberNo,
        emoji: &str,
        on: bool,
        [named, _]: Names,
    ) -> Ruling<Effect, L> {
        let (at, owner) = as_post(named)?;
        let spellings = self.spellings(at, owner, emoji)?;
        if on {
            self.has_room(at, &spellings)?;
        }
        let mut given = None;
        for reaction in &spellings {
            if reaction.members.binary_search(&member).is_ok() {
                given = Some((reaction, false));
            } else if reaction.unlisted() > 0 {
                let page = self.page(PageKey::reactors(at, member))?;
                given = Reactor::is_in(page, member, &reaction.emoji).then_some((reaction, true));
            }
            if given.is_some() {
                break;
            }
        }
        ensure(on != given.is_some(), Reason::NoChange)?;
        let (emoji, overflow) = match (given, spellings.first()) {
            (Some((reaction, overflowed)), _) => (&*reaction.emoji, overflowed),
            (None, Some(first)) => (&*first.emoji, first.members.len() >= Reaction::LISTED),
            (None, None) => (emoji, false),
        };
        if on && overflow && self.rules >= 4 {
            let rows = self.page(PageKey::reactors(at, member))?.reactors().len();
            self.needs_room(rows, limits::PAGE_REACTORS)?;
        }
        Ok(Effect::React(Reacted {
            at,
            member,
            emoji: emoji.into(),
            on,
            overflow,
        }))
    }

    pub(super) fn clear_reaction(
        &mut self,
        actor: MemberNo,
        post: EditId,
        emoji: &str,
        [named, _]: Names,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Hide)?;
        let (at, owner) = as_post(named)?;
        let spellings = self.spellings(at, owner, emoji)?;
        ensure(!spellings.is_empty(), Reason::NoChange)?;
        let emojis: Vec<_> = spellings.iter().map(|it| it.emoji.to_string()).collect();
        let mut unlisted: usize = spellings.iter().map(Reaction::unlisted).sum();
        let (mut pages, known) = (Vec::new(), self.core()?.known);
        for page in 0..=PageKey::reactors_number(known - 1) {
            if unlisted == 0 {
                break;
            }
            let reactors = self.page(PageKey::Reactors(at, page))?.reactors();
            let found = reactors
                .iter()
                .filter(|it| emojis.contains(&it.emoji))
                .count();
            pages.extend((found > 0).then_some(page));
            unlisted -= found;
        }
        Ok(Effect::Hide {
            post,
            at,
            on: false,
            clears: Some(Box::new(Cleared {
                emojis,
                pages,
                spares: Vec::new(),
            })),
        })
    }

    /// The reactions to a shown post that count as `emoji`, oldest first.
    fn spellings(&mut self, at: PostAt, owner: MemberNo, emoji: &str) -> Ruling<Spellings, L> {
        let same = self.sameness();
        let reactions = self
            .shown_mark(at, owner)?
            .map_or(&[][..], |mark| &mark.reactions);
        let exact = reactions.iter().find(|held| held.emoji == *emoji);
        let kind = LazyCell::new(|| exact.map_or_else(|| KeyDigest::of(emoji), Reaction::kind));
        let counts = |held: &&Reaction| {
            held.emoji == *emoji || held.kind() == *kind && same(&held.emoji, emoji)
        };
        Ok(reactions.iter().filter(counts).cloned().collect())
    }

    /// Rejects if one more giver of these spellings would show one reaction too many. Those that
    /// a ban hides take no room, up to a higher limit that bounds the page.
    fn has_room(&mut self, at: PostAt, spellings: &Spellings) -> Ruling<(), L> {
        let held = self.mark(at)?.map_or(0, |mark| mark.reactions.len());
        if held < limits::EMOJIS {
            return Ok(());
        }
        if self.had_room() {
            return match spellings.is_empty() {
                true => self.needs_room(held, limits::HELD_EMOJIS),
                false => Ok(()),
            };
        }
        if self.rules < 2 {
            return Ok(ensure(!spellings.is_empty(), Reason::LimitReached)?);
        }
        let hidden = self.core()?.hidden_reactors();
        let unlisted = match self.rules {
            ..4 => Some(self.hidden_givers(at, &hidden)?),
            _ => None,
        };
        let takes_room = |it: &Reaction| {
            let shows = |unlisted: &HiddenGivers| unlisted.shown(it, &hidden) > 0;
            it.surely_shows(&hidden) || unlisted.as_ref().is_some_and(shows)
        };
        if spellings.iter().any(takes_room) {
            return Ok(());
        }
        let kind = match self.rules {
            2 => |it: &Reaction| KeyDigest::of_key(&text::key_2(&it.emoji)),
            _ => Reaction::kind,
        };
        let reactions = self.mark(at)?.into_iter().flat_map(|mark| &mark.reactions);
        let taken: BTreeSet<_> = reactions.filter(|it| takes_room(it)).map(kind).collect();
        let fits = held < limits::HELD_EMOJIS || !spellings.is_empty();
        Ok(ensure(
            fits && taken.len() < limits::EMOJIS,
            Reason::LimitReached,
        )?)
    }

    /// The hidden members in a post's reactors pages. They are read only if they could leave a
    /// reaction with no giver.
    fn hidden_givers(&mut self, at: PostAt, hidden: &[MemberNo]) -> Ruling<HiddenGivers, L> {
        let may_go = |it: &Reaction| it.unlisted() > 0 && !it.surely_shows(hidden);
        let mark = self
            .mark(at)?
            .filter(|mark| mark.reactions.iter().any(may_go));
        let mut givers = HiddenGivers::default();
        if let Some(mark) = mark.cloned() {
            for key in mark.hidden_reactor_pages(at, self.core()?) {
                givers.add(self.page(key)?, hidden);
            }
        }
        Ok(givers)
    }
}
