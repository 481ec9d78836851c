//! Pages of wrappers and of marks.

use smallvec::SmallVec;

use super::{NULL, Reader, Writer};
use crate::page::{Mark, Reaction, Revision, Wrapper};

pub(crate) fn write_timeline(out: &mut Vec<u8>, wrappers: &[Wrapper]) {
    let mut writer = Writer(out);
    writer.array(wrappers.len());
    for wrapper in wrappers {
        writer.array(7).number(wrapper.seq).number(wrapper.time_ms);
        writer.id(&wrapper.id).text(wrapper.owner.as_str());
        writer
            .link(&wrapper.cid)
            .number(wrapper.size)
            .optional(wrapper.parent);
    }
}

pub(crate) fn write_marks(out: &mut Vec<u8>, marks: &[Mark]) {
    let mut writer = Writer(out);
    writer.array(marks.len());
    for mark in marks {
        writer.array(6).number(mark.index);
        writer.optional(mark.retracted).optional(mark.hidden);
        match &mark.revision {
            Some(revision) => {
                writer.array(4).id(&revision.id).link(&revision.cid);
                writer.number(revision.size).numbers(&revision.history);
            }
            None => _ = writer.raw(&[NULL]),
        }
        writer.number(mark.replies).array(mark.reactions.len());
        for reaction in &mark.reactions {
            writer.array(3).text(&reaction.emoji);
            writer.number(reaction.count).numbers(&reaction.members);
        }
    }
}

pub(crate) fn read_marks(bytes: &[u8]) -> Option<Vec<Mark>> {
    // One more mark is usually why a page is read.
    let with_room = |marks| Vec::with_capacity(marks + 1);
    Reader::whole(bytes, |reader| reader.list(with_room, Reader::mark))
}

impl Writer<'_> {
    fn numbers(&mut self, numbers: &[impl Into<u64> + Copy]) {
        self.array(numbers.len());
        for &number in numbers {
            self.number(number);
        }
    }
}

impl Reader<'_> {
    fn mark(&mut self) -> Option<Mark> {
        Some(Mark {
            index: self.raw(b"\x86")?.number()?,
            retracted: self.optional(Self::number)?,
            hidden: self.optional(Self::number)?,
            revision: self.optional(Self::revision)?,
            replies: self.number()?,
            reactions: self.list(SmallVec::with_capacity, Self::reaction)?,
        })
    }

    fn revision(&mut self) -> Option<Box<Revision>> {
        Some(Box::new(Revision {
            id: self.raw(b"\x84")?.id()?,
            cid: self.link()?,
            size: self.number()?,
            history: self.list(SmallVec::with_capacity, Self::number)?,
        }))
    }

    fn reaction(&mut self) -> Option<Reaction> {
        Some(Reaction {
            emoji: self.raw(b"\x83")?.text()?.try_into().ok()?,
            count: self.number()?,
            members: self.list(SmallVec::with_capacity, Self::number)?,
            digest: Default::default(),
        })
    }
}
