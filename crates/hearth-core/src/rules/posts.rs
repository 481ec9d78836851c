//! Posts, revisions and hiding.

use super::decide::{Case, Halt, Named, Names, Ruling, ensure, unless};
use super::{Ledger, Made};
use crate::log::entry::{Posted, Revised};
use crate::page::Mark;
use crate::{Content, EditId, Effect, MemberNo, PageKey, Permission, PostAt, Reason, Wait, limits};

/// The place and owner of a named edit that must be a post.
pub(super) fn as_post(named: Option<Named>) -> Result<(PostAt, MemberNo), Reason> {
    match named {
        Some(Named {
            made: Made::Post(at, owner),
            ..
        }) => Ok((at, owner)),
        _ => Err(Reason::WrongTarget),
    }
}

impl<L: Ledger> Case<'_, L> {
    #[expect(clippy::expect_used, reason = "a count's key holds a count")]
    pub(super) fn post(
        &mut self,
        actor: MemberNo,
        channel: &EditId,
        content: &Content,
        [_, parent]: Names,
    ) -> Ruling<Effect, L> {
        let (channel, found) = self.core()?.channel(channel).ok_or(Reason::WrongTarget)?;
        ensure(found.private.is_none(), Reason::WrongTarget)?;
        unless(found.closed, Reason::ChannelClosed)?;
        let (read_only, slow) = (found.read_only, found.slow);
        let limited =
            (read_only.is_some() || slow > 0) && !self.power(actor, Permission::Announce)?.1;
        unless(read_only.filter(|_| limited), Reason::ReadOnly)?;
        let parent = parent
            .is_some()
            .then(|| as_post(parent))
            .transpose()?
            .map(|(at, _)| at);
        ensure(
            parent.is_none_or(|at| at.channel == channel),
            Reason::WrongTarget,
        )?;
        let index = self
            .page(PageKey::Count(channel))?
            .count()
            .expect("a count's key holds a count");
        ensure(index < limits::POSTS, Reason::LimitReached)?;
        // Last, so that a post which will be rejected does not wait to hear it.
        if limited {
            let turn_ms = self.signer.known.next_turn_ms(channel, slow, self.now_ms);
            if turn_ms > self.now_ms {
                return Err(Halt::Early(Wait::SlowMode, turn_ms - self.now_ms));
            }
            self.paces = Some(channel);
        }
        let (at, parent) = (PostAt { channel, index }, parent.map(|at| at.index));
        Ok(Effect::Post(Posted {
            at,
            cid: content.cid,
            size: content.size,
            parent,
        }))
    }

    pub(super) fn revise(
        &mut self,
        actor: MemberNo,
        post: EditId,
        replaces: &EditId,
        content: &Content,
        [named, version]: Names,
    ) -> Ruling<Effect, L> {
        let (at, owner) = as_post(named)?;
        ensure(owner == actor, Reason::NotOwner)?;
        let version =
            version.filter(|version| *replaces == post || version.made == Made::Revision(at));
        let version = version.ok_or(Reason::WrongTarget)?;
        let revision = self
            .shown_mark(at, owner)?
            .and_then(|mark| mark.revision.as_ref());
        let history = revision.map_or(&[][..], |revision| &revision.history);
        unless(
            history.iter().copied().find(|&seq| seq > version.seq),
            Reason::Conflict,
        )?;
        ensure(history.len() < limits::REVISIONS, Reason::LimitReached)?;
        Ok(Effect::Revise(Revised {
            at,
            post,
            cid: content.cid,
            size: content.size,
        }))
    }

    pub(super) fn hide(
        &mut self,
        actor: MemberNo,
        post: EditId,
        on: bool,
        [named, _]: Names,
    ) -> Ruling<Effect, L> {
        self.permitted(actor, Permission::Hide)?;
        let (at, _) = as_post(named)?;
        let (retracted, hidden) = self
            .mark(at)?
            .map_or((None, None), |mark| (mark.retracted, mark.hidden));
        unless(retracted, Reason::Retracted)?;
        if hidden.is_some() == on {
            return Err(Reason::NoChange.by(hidden).into());
        }
        Ok(Effect::Hide {
            post,
            at,
            on,
            clears: None,
        })
    }

    /// The mark of a post that must be neither retracted nor hidden. An edit that is taken back
    /// after a loss found it shown, and counts once it is shown again.
    pub(super) fn shown_mark(&mut self, at: PostAt, owner: MemberNo) -> Ruling<Option<&Mark>, L> {
        let (mut ban, may_be_hidden) = (None, self.returned_ms.is_some());
        if !self.core()?.hidden.is_empty() && !may_be_hidden {
            let owner = self.member(owner)?.did;
            ban = self.core()?.hides(&owner);
        }
        let mark = self.mark(at)?;
        if let Some(mark) = mark {
            unless(mark.retracted, Reason::Retracted)?;
            unless(mark.hidden.filter(|_| !may_be_hidden), Reason::Hidden)?;
        }
        unless(ban, Reason::Hidden)?;
        Ok(mark)
    }

    pub(super) fn mark(&mut self, at: PostAt) -> Ruling<Option<&Mark>, L> {
        Ok(self.page(PageKey::marks(at))?.mark(at))
    }
}
