//! Pinning, moving and unpinning.

use super::Ledger;
use super::decide::{Case, Names, Ruling, ensure};
use super::posts::as_post;
use crate::page::PinList;
use crate::{EditId, Effect, MemberNo, Permission, Reason, Rejection, limits};

impl<L: Ledger> Case<'_, L> {
    pub(super) fn pin(
        &mut self,
        actor: MemberNo,
        name: &str,
        post: EditId,
        below: Option<EditId>,
        moving: bool,
        [named, anchor]: Names,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Pin)?;
        let name = &self.list_name(name)?;
        let (at, owner) = as_post(named)?;
        ensure(
            anchor.is_none() || as_post(anchor).is_ok(),
            Reason::WrongTarget,
        )?;
        if moving {
            is_pinned(self.core()?.list(name), &post)?;
        } else {
            // A pin outlasts its post's retraction, so it does too if that is back first after a loss.
            if self.returned_ms.is_none() || self.rules < 6 {
                self.shown_mark(at, owner)?;
            }
            let core = self.core()?;
            let list = core.list(name);
            ensure(is_pinned(list, &post).is_err(), Reason::NoChange)?;
            let (held, limit) = list.map_or((core.lists.len(), limits::LISTS), |list| {
                (list.pinned().count(), limits::PINS)
            });
            self.needs_room(held, limit)?;
        }
        Ok(Effect::Pin {
            list: name.into(),
            post,
            at,
            below,
        })
    }

    pub(super) fn unpin(
        &mut self,
        actor: MemberNo,
        name: &str,
        post: EditId,
        [named, _]: Names,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Pin)?;
        let name = &self.list_name(name)?;
        as_post(named)?;
        is_pinned(self.core()?.list(name), &post)?;
        Ok(Effect::Unpin {
            list: name.into(),
            post,
        })
    }

    /// The name of the list that counts as `name`, as its first pin spelled it.
    fn list_name(&mut self, name: &str) -> Ruling<String, L> {
        let same = self.sameness();
        let list = self.core()?.list_like(name, same);
        Ok(list.map_or(name, |list| &list.name).into())
    }
}

fn is_pinned(list: Option<&PinList>, post: &EditId) -> Result<(), Rejection> {
    match list
        .and_then(|list| list.place(post))
        .map(|pin| pin.unpinned)
    {
        Some(None) => Ok(()),
        unpinned => Err(Reason::NotPinned.by(unpinned.flatten())),
    }
}
