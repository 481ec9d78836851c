//! Compact frames, as they arrive. Once rebuilt, one is checked and applied as a plain one is.

use hearth_core::log::compact::{CompactFrame, Rebuilt};
use hearth_core::{Blob, FORMAT_VERSION, FrameHeader, Invalid};

use super::Follower;
use super::skim::Gist;
use crate::session::Session;

impl Follower {
    pub(crate) fn is_compact(&self) -> bool {
        self.options.compact
    }

    /// Takes in a compact frame that was `bytes` long.
    pub(crate) fn compact_frame(
        &mut self,
        session: &mut Session,
        frame: &CompactFrame,
        bytes: usize,
    ) {
        if !self.subscribed {
            return;
        }
        if self.options.light {
            return self.skim_compact(session, frame, bytes);
        }
        if let Err(invalid) = self.rebuild(session, frame, bytes) {
            self.fault(session, invalid);
        }
    }

    fn rebuild(
        &mut self,
        session: &mut Session,
        compact: &CompactFrame,
        bytes: usize,
    ) -> Result<(), Invalid> {
        compact.teach(&mut self.legend)?;
        let mut buffer = Blob::default();
        match compact.rebuild(self.view.group, &self.legend, &mut buffer.0) {
            Ok(Rebuilt {
                frame,
                header,
                entries,
            }) => self.advance(session, header, Some(frame), Some(entries), bytes),
            // A frame of an earlier `#follow` may rest on definitions that are now forgotten.
            Err(_) if self.fence.is_some() => Ok(()),
            Err(invalid) => Err(invalid),
        }
    }

    /// The entries are read only while a body is missing.
    fn skim_compact(&mut self, session: &mut Session, frame: &CompactFrame, bytes: usize) {
        let is_read = self.options.bodies && (frame.lacking > 0 || !self.missing.is_empty());
        let gist = is_read.then(|| Gist::of(frame, self.view.channels.as_deref()));
        let header = FrameHeader {
            v: FORMAT_VERSION,
            group: self.view.group,
            epoch: frame.epoch,
            first: frame.first,
            last: frame.last,
            sections: Vec::new(),
        };
        let entries = frame.entries as u64;
        self.take_lightly(session, header, entries, gist.flatten().as_slice(), bytes);
    }
}
