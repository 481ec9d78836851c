//! Entries that post, revise, react or retract.

use super::{NULL, Reader, Writer};
use crate::log::entry::{Posted, Reacted, Revised};
use crate::{Effect, Entry, Invalid, PostAt, cbor};

// Each is a map of one array, which begins with the array of a post's place.
const POST: &[u8] = b"\xa1\x64post\x84\x82";
const REVISE: &[u8] = b"\xa1\x66revise\x84\x82";
const REACT: &[u8] = b"\xa1\x65react\x85\x82";
const RETRACT: &[u8] = b"\xa1\x67retract\xa2\x62at";

impl Entry {
    /// Appends the entry's encoding to `out`.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        let mut writer = Writer(out);
        writer.array(5).number(self.seq).number(self.time_ms);
        writer.id(&self.id).text(self.author.as_str());
        match &self.effect {
            Effect::Post(post) => {
                writer.raw(POST).at(post.at).link(&post.cid);
                writer.number(post.size).optional(post.parent);
            }
            Effect::Revise(revised) => {
                writer.raw(REVISE).at(revised.at).id(&revised.post);
                writer.link(&revised.cid).number(revised.size);
            }
            Effect::React(change) => {
                writer.raw(REACT).at(change.at).number(change.member);
                writer
                    .text(&change.emoji)
                    .flag(change.on)
                    .flag(change.overflow);
            }
            Effect::Retract { post, at } => {
                match at {
                    Some(at) => writer.raw(RETRACT).array(2).at(*at),
                    None => writer.raw(RETRACT).raw(&[NULL]),
                };
                writer.text("post").id(post);
            }
            effect => cbor::encode_into(writer.0, effect),
        }
    }

    /// Reads an entry.
    pub fn decode(bytes: &[u8]) -> Result<Self, Invalid> {
        read_entry(bytes).map_or_else(|| cbor::decode(bytes), Ok)
    }
}

impl Writer<'_> {
    fn at(&mut self, at: PostAt) -> &mut Self {
        self.number(at.channel).number(at.index)
    }
}

impl Reader<'_> {
    fn at(&mut self) -> Option<PostAt> {
        Some(PostAt {
            channel: self.number()?,
            index: self.number()?,
        })
    }

    fn effect(&mut self) -> Option<Effect> {
        Some(if self.raw(POST).is_some() {
            Effect::Post(Posted {
                at: self.at()?,
                cid: self.link()?,
                size: self.number()?,
                parent: self.optional(Self::number)?,
            })
        } else if self.raw(REACT).is_some() {
            Effect::React(Reacted {
                at: self.at()?,
                member: self.number()?,
                emoji: self.text()?.into(),
                on: self.flag()?,
                overflow: self.flag()?,
            })
        } else {
            Effect::Revise(Revised {
                at: self.raw(REVISE)?.at()?,
                post: self.id()?,
                cid: self.link()?,
                size: self.number()?,
            })
        })
    }
}

#[inline]
pub(super) fn read_entry(bytes: &[u8]) -> Option<Entry> {
    Reader::whole(bytes, |reader| {
        Some(Entry {
            seq: reader.raw(b"\x85")?.number()?,
            time_ms: reader.number()?,
            id: reader.id()?,
            author: reader.text()?.parse().ok()?,
            effect: reader.effect()?,
        })
    })
}
