//! Reading the log again, a little at a time, so that damage is mended before a start meets it.
//!
//! The mark is written anew from memory. A damaged segment is given up with all before it, as soon as
//! checkpoints stand for their items. A deleted one is still open, and is copied back.

use super::frame::Frame;
use super::mark::{self, Mark};
use super::{Error, Segment, Wal, fitted};
use crate::disk::restore;
use crate::file::is_lost;

/// A pass reads from the device, and not what the system has cached, if the last that did began this many
/// steps ago. So a short log does not keep the disk busy.
const DEEP_STEPS: u32 = 64;

impl Wal {
    /// Checks about this many more bytes. Says whether it found damage that consensus has yet to hear
    /// of, which it does from the next job.
    pub fn scrub(&mut self, max_bytes: usize) -> Result<bool, Error> {
        if self.files.unsure_end.is_some() {
            return Ok(false);
        }
        self.restore_deleted()?;
        let (number, offset) = self.scrubbed;
        self.steps_since_deep += 1;
        let is_next = |it: &&Segment| it.number >= number && Some(it.number) > self.files.damaged;
        let Some(segment) = self.files.segments.iter().find(is_next) else {
            self.scrubbed = (0, 0);
            self.is_deep = self.steps_since_deep >= DEEP_STEPS;
            if self.is_deep {
                self.steps_since_deep = 0;
            }
            return self.scrub_mark().map(|()| false);
        };
        let offset = if segment.number == number { offset } else { 0 };
        if self.is_deep {
            segment.file.uncache(offset, max_bytes as u64);
        }
        match segment.check(offset, max_bytes, self.files.mark.salt)? {
            Some(end) if end < segment.size_bytes => self.scrubbed = (segment.number, end),
            Some(_) => self.scrubbed = (segment.number + 1, 0),
            None => {
                let name = Segment::name(segment.number);
                tracing::error!(
                    "the write-ahead log is damaged (the file {name} is wrong after byte {offset}); \
                     replacing that part"
                );
                self.files.damaged = Some(segment.number);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn scrub_mark(&mut self) -> Result<(), Error> {
        let Some(file) = &self.files.mark_file else {
            return Ok(());
        };
        if self.is_deep {
            file.uncache(0, file.size_bytes()?);
        }
        if !matches!(Mark::read(&**file)?, Some((_, true))) {
            self.replace_mark()?;
        }
        Ok(())
    }

    fn replace_mark(&mut self) -> Result<(), Error> {
        let name = mark::NAME;
        tracing::error!("the write-ahead log's file {name} is damaged; replacing it");
        fitted(self.files.create(&*self.disk))?;
        self.fingerprint = self.files.mark().1.fingerprint()?;
        Ok(())
    }

    fn restore_deleted(&mut self) -> Result<(), Error> {
        // Listing takes a descriptor, and may work next time.
        let Ok(names) = self.disk.list() else {
            return Ok(());
        };
        for segment in &mut self.files.segments {
            let name = Segment::name(segment.number);
            if !names.contains(&name)
                && let Some(copy) = fitted(restore(&*self.disk, &name, &*segment.file))?
            {
                segment.file = copy;
            }
        }
        if self.files.mark_file.is_some() && !names.iter().any(|it| it == mark::NAME) {
            self.replace_mark()?;
        }
        Ok(())
    }
}

impl Segment {
    /// Checks at least one frame from `offset` on. Gives where the sound ones end, unless the first is bad.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    fn check(&self, offset: u64, max_bytes: usize, salt: u32) -> Result<Option<u64>, Error> {
        let left_bytes = (self.size_bytes - offset) as usize;
        let mut bytes = vec![0; left_bytes.min(max_bytes.max(super::frame::HEADER_BYTES))];
        match self.file.read_at(offset, &mut bytes) {
            Err(error) if is_lost(&error) => return Ok(None),
            read => read?,
        }
        if let Some(size_bytes) = Frame::claimed_bytes(&bytes, salt)
            && (bytes.len() + 1..=left_bytes).contains(&size_bytes)
        {
            return self.check(offset, size_bytes, salt);
        }
        let mut end = 0;
        while let Some(frame) = Frame::decode(&bytes[end..], salt) {
            end += frame.size_bytes();
        }
        Ok((end > 0).then_some(offset + end as u64))
    }
}
