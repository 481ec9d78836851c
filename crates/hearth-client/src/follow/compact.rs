//! Compact frames, as they arrive. Once rebuilt, one is checked and applied as a plain one is.

use hearth_core::log::compact::{CompactFrame, Rebuilt};
use hearth_core::{Blob, FORMAT_VERSION, FrameHeader, Invalid, Signed};

use super::Follower;
use super::skim::Gist;
use crate::session::Session;

impl Follower {
    pub(crate) fn is_compact(&self) -> bool {
        self.options.compact
    }

    /// Takes in compact frames that came one after another, each with its length in bytes. Their signatures are
    /// checked together, so short frames cost a reader little more than long ones.
    pub(crate) fn compact_frames(
        &mut self,
        session: &mut Session,
        frames: &[(CompactFrame, usize)],
    ) {
        if !self.subscribed {
            return;
        }
        if self.options.light {
            return (frames.iter())
                .for_each(|(frame, bytes)| self.skim_compact(session, frame, *bytes));
        }
        let (group, host) = (self.view.group, self.host(session));
        let mut buffers = vec![Blob::default(); frames.len()];
        let rebuilt = frames.iter().zip(&mut buffers).map(|((frame, _), buffer)| {
            frame.teach(&mut self.legend)?;
            match frame.rebuild(group, &self.legend, &mut buffer.0) {
                // A frame of an earlier `#follow` may rest on definitions that are now forgotten.
                Err(_) if self.fence.is_some() => Ok(None),
                rebuilt => rebuilt.map(Some),
            }
        });
        let rebuilt: Vec<Result<Option<Rebuilt>, Invalid>> = rebuilt.collect();
        let headers = rebuilt
            .iter()
            .flatten()
            .flatten()
            .map(|it| &it.frame.header);
        let signer = (frames.len() > 1 && Signed::check_all(headers, host).is_ok()).then_some(host);
        for (rebuilt, &(_, bytes)) in rebuilt.into_iter().zip(frames) {
            let advanced = rebuilt.and_then(|rebuilt| match rebuilt {
                Some(Rebuilt {
                    frame,
                    header,
                    entries,
                }) => self.advance(session, header, Some(frame), Some((entries, signer)), bytes),
                None => Ok(()),
            });
            if let Err(invalid) = advanced {
                self.fault(session, invalid);
            }
            if !self.subscribed {
                return;
            }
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
