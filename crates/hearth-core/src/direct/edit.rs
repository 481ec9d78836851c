//! Runs, and edits that post, revise, react or retract. A map's keys come shortest first.

use bytes::Bytes;

use super::{BYTES, MAP, Reader, Writer};
use crate::{Action, Blob, Content, Edit, GroupId, Nonce, PublicKey, Run, Signature, cbor};

impl Edit {
    /// Appends the edit's encoding to `out`.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        let mut writer = Writer(out);
        writer.head(MAP, 3 + u64::from(self.after.is_some()));
        if let Some(after) = &self.after {
            writer.raw(b"\x65after").id(after);
        }
        writer
            .raw(b"\x65nonce\x48")
            .raw(&self.nonce.0)
            .raw(b"\x66action");
        match &self.action {
            Action::Post {
                channel,
                content,
                parent,
            } => {
                match parent {
                    Some(parent) => writer.raw(b"\xa1\x64post\xa3\x66parent").id(parent),
                    None => writer.raw(b"\xa1\x64post\xa2"),
                };
                writer.raw(b"\x67channel").id(channel).content(content);
            }
            Action::Revise {
                post,
                replaces,
                content,
            } => {
                writer
                    .raw(b"\xa1\x66revise\xa3\x64post")
                    .id(post)
                    .content(content);
                writer.raw(b"\x68replaces").id(replaces);
            }
            Action::React { post, emoji, on } => {
                writer.raw(b"\xa1\x65react\xa3\x62on").flag(*on);
                writer
                    .raw(b"\x64post")
                    .id(post)
                    .raw(b"\x65emoji")
                    .text(emoji);
            }
            Action::Retract { post } => _ = writer.raw(b"\xa1\x67retract\xa1\x64post").id(post),
            action => cbor::encode_into(writer.0, action),
        }
        writer.raw(b"\x67created").number(self.created_us);
    }
}

const CONTENT: &[u8] = b"\x67content\xa2\x63cid";

impl Writer<'_> {
    fn content(&mut self, content: &Content) {
        self.raw(CONTENT).link(&content.cid);
        self.raw(b"\x64size").number(content.size);
    }
}

impl Reader<'_> {
    fn content(&mut self) -> Option<Content> {
        Some(Content {
            cid: self.raw(CONTENT)?.link()?,
            size: self.raw(b"\x64size")?.number()?,
        })
    }

    fn action(&mut self) -> Option<Action> {
        Some(if self.raw(b"\xa1\x64post").is_some() {
            Action::Post {
                parent: match self.head(MAP)? {
                    2 => None,
                    3 => Some(self.raw(b"\x66parent")?.id()?),
                    _ => return None,
                },
                channel: self.raw(b"\x67channel")?.id()?,
                content: self.content()?,
            }
        } else if self.raw(b"\xa1\x65react\xa3\x62on").is_some() {
            Action::React {
                on: self.flag()?,
                post: self.raw(b"\x64post")?.id()?,
                emoji: self.raw(b"\x65emoji")?.text()?.into(),
            }
        } else if self.raw(b"\xa1\x66revise\xa3\x64post").is_some() {
            Action::Revise {
                post: self.id()?,
                content: self.content()?,
                replaces: self.raw(b"\x68replaces")?.id()?,
            }
        } else {
            let post = self.raw(b"\xa1\x67retract\xa1\x64post")?.id()?;
            Action::Retract { post }
        })
    }
}

#[inline]
pub(crate) fn read_edit(bytes: &[u8]) -> Option<Edit> {
    Reader::whole(bytes, |reader| {
        Some(Edit {
            after: match reader.head(MAP)? {
                3 => None,
                4 => Some(reader.raw(b"\x65after")?.id()?),
                _ => return None,
            },
            nonce: Nonce(reader.raw(b"\x65nonce")?.bytes()?),
            action: reader.raw(b"\x66action")?.action()?,
            created_us: reader.raw(b"\x67created")?.number()?,
        })
    })
}

/// The run's edits share `bytes`.
pub(crate) fn read_run(bytes: &Bytes) -> Option<Run> {
    Reader::whole(bytes, |reader| {
        let fields = reader.head(MAP)?;
        let edit = |reader: &mut Reader| Some(Blob(bytes.slice_ref(reader.string(BYTES)?)));
        let run = Run {
            v: reader.raw(b"\x61v")?.number()?,
            key: PublicKey(reader.raw(b"\x63key")?.bytes()?),
            sig: Signature(reader.raw(b"\x63sig")?.bytes()?),
            edits: reader.raw(b"\x65edits")?.list(Vec::with_capacity, edit)?,
            grant: reader.field(b"\x65grant", Reader::bytes)?.map(Signature),
            group: reader.field(b"\x65group", Reader::bytes)?.map(GroupId),
            author: reader.raw(b"\x66author")?.text()?.parse().ok()?,
        };
        let optional = u64::from(run.grant.is_some()) + u64::from(run.group.is_some());
        (fields == 5 + optional).then_some(run)
    })
}
