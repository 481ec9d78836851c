//! Giving reactions, taking them back, and clearing them.
//!
//! Since version 2, reactions that read the same are one, spelled as its first giver did. A post
//! from before may hold several such spellings, so every rule here looks at all of them.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::Ledger;
use super::decide::{Case, Names, Ruling, ensure};
use super::posts::as_post;
use crate::log::entry::{Cleared, Reacted};
use crate::page::{KeyDigest, Reaction, Reactor};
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
                let reactors = self.page(PageKey::reactors(at, member))?.reactors();
                let row = (member, &*reaction.emoji);
                let found = reactors.binary_search_by(|held| (held.member, &*held.emoji).cmp(&row));
                given = found.is_ok().then_some((reaction, true));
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
        if self.rules < 2 {
            return Ok(ensure(!spellings.is_empty(), Reason::LimitReached)?);
        }
        let hidden = self.core()?.hidden_reactors();
        let reactors = self.hidden_unlisted(at, &hidden)?;
        let shows = |reaction: &Reaction| reaction.shown(&hidden, &reactors) > 0;
        if spellings.iter().any(shows) {
            return Ok(());
        }
        let kind = match self.rules {
            2 => |it: &Reaction| KeyDigest::of_key(&text::key_2(&it.emoji)),
            _ => Reaction::kind,
        };
        let reactions = self.mark(at)?.into_iter().flat_map(|mark| &mark.reactions);
        let shown: BTreeSet<_> = reactions.filter(|it| shows(it)).map(kind).collect();
        let fits = held < limits::HELD_EMOJIS || !spellings.is_empty();
        Ok(ensure(
            fits && shown.len() < limits::EMOJIS,
            Reason::LimitReached,
        )?)
    }

    /// The hidden members' rows in a post's reactors pages. They are read only if they could leave
    /// a reaction with no giver.
    fn hidden_unlisted(&mut self, at: PostAt, hidden: &[MemberNo]) -> Ruling<Vec<Reactor>, L> {
        let may_go =
            |it: &Reaction| it.unlisted() > 0 && it.shown(hidden, &[]) as usize == it.unlisted();
        let mark = self
            .mark(at)?
            .filter(|mark| mark.reactions.iter().any(may_go));
        let Some(mark) = mark.cloned() else {
            return Ok(Vec::new());
        };
        let mut reactors = Vec::new();
        for key in mark.hidden_reactor_pages(at, self.core()?) {
            reactors.extend(Reactor::among(self.page(key)?, hidden));
        }
        Ok(reactors)
    }
}
