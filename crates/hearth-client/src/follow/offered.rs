//! What a peer passes on. A peer's fault is never held against the server in use.

use hearth_core::{Device, Frame, Invalid};

use super::Follower;
use crate::session::Session;

impl Follower {
    pub(crate) fn member(&self) -> Option<&Device> {
        self.options.member.as_ref()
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
            && self.view.epoch == Some(header.epoch)
            && header.first <= self.view.seq + 1;
        match goes_on {
            true => self.advance(session, header, Some(frame), 0),
            false => Ok(()),
        }
    }
}
