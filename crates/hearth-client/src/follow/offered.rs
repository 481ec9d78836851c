//! What a peer passes on. A peer's fault is never held against the server in use.

use hearth_core::proof::check_view;
use hearth_core::wire::call;
use hearth_core::{Device, Frame, Invalid, Warrant};

use super::Follower;
use crate::session::Session;
use crate::{Event, Reload};

impl Follower {
    pub(crate) fn member(&self) -> Option<&Device> {
        self.options.member.as_ref()
    }

    /// Jumps to a view that the host signed, if that saves as many entries as any jump must.
    /// Otherwise it takes the pages that it lacks, once it has reached their number.
    pub(crate) fn offered_view(
        &mut self,
        session: &mut Session,
        reply: &call::View,
    ) -> Result<(), Invalid> {
        let (group, why) = (self.view.group, Reload::Behind);
        let Some(host) = self
            .view
            .host
            .filter(|_| self.view.core().is_some() && self.summaries.is_none())
        else {
            return Ok(());
        };
        let proven = check_view(reply, group, host)?;
        let seq = proven.log.seq();
        if proven.epoch != self.view.epoch || reply.header.serial() < session.signers.newest {
            return Ok(());
        }
        session.signed_by(host, reply.header.serial())?;
        let has_core = proven.pages.iter().any(|(_, page)| page.core().is_some());
        if has_core && seq > self.view.seq + self.options.jump_entries {
            self.view.rebase(proven);
            (self.subscribed, self.live_after) = (false, None);
            (self.loading, self.missing) = Default::default();
            session.events.push_back(Event::Reset { group, seq, why });
        } else if seq <= self.view.seq || session.hello.is_none() {
            // Pages that wait for the view would keep a server's from being asked for.
            self.loading.arrived = Some((seq, proven.pages));
        }
        Ok(())
    }

    /// Under a seal the group's state is known to be partial, so the view from before the loss is kept.
    pub(crate) fn offered_epoch(
        &mut self,
        session: &mut Session,
        reply: &call::View,
        even_private: bool,
    ) -> Result<(), Invalid> {
        let (group, why, serial) = (self.view.group, Reload::Epoch, reply.header.serial());
        let Some(host) = self.view.host.filter(|_| session.hello.is_none()) else {
            return Ok(());
        };
        let proven = check_view(reply, group, host)?;
        let core = proven.pages.iter().find_map(|(_, page)| page.core());
        if proven.epoch > self.view.epoch
            && serial >= session.signers.newest.max(Warrant::TRIAL_SERIAL + 1)
            && core.is_some_and(|it| it.seal.is_none() && (it.is_public() || even_private))
        {
            session.signed_by(host, serial)?;
            let (seq, mut bodies) = (proven.log.seq(), std::mem::take(&mut self.view.bodies));
            self.view.rebase(proven);
            self.view.seen = Some(reply.header.clone().into());
            self.view.take_bodies_from(&mut bodies);
            self.freshness.revoke();
            self.summaries = None;
            (self.subscribed, self.live_after) = (false, None);
            (self.loading, self.missing) = Default::default();
            session.events.push_back(Event::Reset { group, seq, why });
        }
        Ok(())
    }

    pub(crate) fn offered_frame(
        &mut self,
        session: &mut Session,
        frame: Frame,
    ) -> Result<(), Invalid> {
        let header = frame.header.unverified()?;
        if header.group != self.view.group {
            return Err(Invalid::Mismatch("the group of a frame"));
        }
        let goes_on = self.view.core().is_some()
            && !self.is_aside()
            && self.view.epoch == Some(header.epoch)
            && header.first <= self.view.seq + 1;
        if goes_on && frame.header.serial() < session.signers.newest {
            // An honest peer may still hold such a frame.
            return frame.header.verify(self.host(session)).map(drop);
        }
        match goes_on {
            true => self.advance(session, header, Some(frame), None, 0),
            false => Ok(()),
        }
    }
}
