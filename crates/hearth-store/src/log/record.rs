//! One edit in a block, together with the entry that it became.
//!
//! Posts, revisions, reactions and retractions are nearly all of a log, and their edit and entry
//! repeat each other, so they are packed field by field. That is safe only where encoding the
//! fields again gives the bytes that were signed, which is checked before packing. Every other edit
//! is kept as it came.

use hearth_core::log::entry::{Posted, Reacted, Revised};
use hearth_core::{
    Action, Blob, ChannelNo, Cid, Content, Edit, EditId, Effect, Hash, Nonce, PostAt, cbor,
};

use crate::Error;
use crate::codec::{Put, Take};

// A record's first byte is its kind, and flags.
const KIND: u8 = 0b111;
const UNSAVED: u8 = 0;
const WHOLE: u8 = 1;
const POST: u8 = 2;
const REVISE: u8 = 3;
const REACT: u8 = 4;
const RETRACT: u8 = 5;
/// `after` is the block's previous entry.
const AFTER_PREVIOUS: u8 = 1 << 3;
/// `after` is spelled out.
const AFTER_NAMED: u8 = 1 << 4;
/// A post has a parent, a revision replaces another revision, or a reaction is added.
const FIRST: u8 = 1 << 5;
/// A post is the block's first in its channel, or a reaction overflows.
const SECOND: u8 = 1 << 6;

/// What the earlier records of a block have said, and later ones need not repeat.
#[derive(Default)]
pub(super) struct Context {
    previous: Option<EditId>,
    channels: Vec<(ChannelNo, EditId)>,
}

/// A record that was read.
pub(super) enum Record<'a> {
    /// An edit that got no entry here, kept because the run's signature covers it.
    Unsaved(&'a [u8]),
    /// An entry's id, encoded edit and encoded effect.
    Whole(EditId, &'a [u8], &'a [u8]),
    /// An entry of one of the common kinds.
    Packed(Packed<'a>),
}

pub(super) struct Packed<'a> {
    id: EditId,
    nonce: Nonce,
    after: Option<EditId>,
    at: PostAt,
    /// The channel of a post, and the post of the other kinds.
    object: EditId,
    rest: Rest<'a>,
}

enum Rest<'a> {
    Post(Content, Option<(EditId, u32)>),
    Revise(Content, EditId),
    React {
        member: u32,
        emoji: &'a str,
        on: bool,
        overflow: bool,
    },
    Retract,
}

impl Context {
    fn time_us(&self) -> u64 {
        self.previous.map_or(0, |id| id.created_us())
    }

    fn channel(&self, number: ChannelNo) -> Option<EditId> {
        let found = self.channels.iter().find(|known| known.0 == number);
        found.map(|known| known.1)
    }

    /// Writes an edit that got no entry.
    pub(super) fn put_unsaved(out: &mut Vec<u8>, bytes: &[u8]) {
        out.push(UNSAVED);
        out.put_bytes(bytes);
    }

    /// Writes an edit, which `bytes` encode, and its entry's effect.
    #[expect(
        clippy::indexing_slicing,
        reason = "the bound was counted on the same bytes"
    )]
    pub(super) fn put(
        &mut self,
        out: &mut Vec<u8>,
        id: EditId,
        edit: &Edit,
        bytes: &[u8],
        effect: &Effect,
        rules: u16,
    ) {
        let start = out.len();
        edit.encode_into(out);
        let canonical = out[start..] == *bytes;
        out.truncate(start);

        out.push(WHOLE);
        put_id(out, self.time_us(), &id);
        match canonical
            .then(|| self.pack(out, edit, effect, rules))
            .flatten()
        {
            Some(tag) => out[start] = tag,
            None => {
                out.put_bytes(bytes);
                out.put_bytes(&cbor::encode(effect));
            }
        }
        self.previous = Some(id);
    }

    /// Writes an entry that has no edit.
    pub(super) fn put_bare(&mut self, out: &mut Vec<u8>, id: EditId, effect: &Effect) {
        out.push(WHOLE);
        put_id(out, self.time_us(), &id);
        out.put_bytes(&[]);
        out.put_bytes(&cbor::encode(effect));
        self.previous = Some(id);
    }

    /// Writes the fields of a common kind and returns its first byte, or else writes nothing. An id is
    /// written once, so that fails for an edit which knows its channel or post by another name.
    fn pack(&mut self, out: &mut Vec<u8>, edit: &Edit, effect: &Effect, rules: u16) -> Option<u8> {
        let now_us = edit.created_us;
        let mut tag = match (&edit.action, effect) {
            (
                // A reply that returns after a loss may have lost its parent, which its edit still names.
                // Version 2 of the rules dropped that name, and every replica must write the same bytes.
                Action::Post {
                    channel, parent, ..
                },
                Effect::Post(post),
            ) if (rules <= 2 || parent.is_some() == post.parent.is_some())
                && self
                    .channel(post.at.channel)
                    .is_none_or(|it| it == *channel) =>
            {
                let mut tag = POST;
                put_at(out, post.at);
                if self.channel(post.at.channel).is_none() {
                    tag |= SECOND;
                    self.channels.push((post.at.channel, *channel));
                    put_id(out, now_us, channel);
                }
                put_content(out, post.cid, post.size);
                if let Some((parent, index)) = parent.zip(post.parent) {
                    tag |= FIRST;
                    put_id(out, now_us, &parent);
                    out.put_number(index);
                }
                tag
            }
            (Action::Revise { post, replaces, .. }, Effect::Revise(revised))
                if *post == revised.post =>
            {
                put_at(out, revised.at);
                put_id(out, now_us, post);
                put_content(out, revised.cid, revised.size);
                if replaces != post {
                    put_id(out, now_us, replaces);
                }
                REVISE | flag(FIRST, replaces != post)
            }
            (Action::React { post, emoji, .. }, Effect::React(change))
                if *emoji == change.emoji =>
            {
                put_at(out, change.at);
                put_id(out, now_us, post);
                out.put_number(change.member);
                out.put_bytes(change.emoji.as_bytes());
                REACT | flag(FIRST, change.on) | flag(SECOND, change.overflow)
            }
            (
                Action::Retract { post },
                Effect::Retract {
                    at: Some(at),
                    post: taken,
                },
            ) if post == taken => {
                put_at(out, *at);
                put_id(out, now_us, post);
                RETRACT
            }
            _ => return None,
        };
        out.extend_from_slice(&edit.nonce.0);
        match edit.after {
            None => {}
            after if after == self.previous => tag |= AFTER_PREVIOUS,
            Some(after) => {
                tag |= AFTER_NAMED;
                put_id(out, now_us, &after);
            }
        }
        Some(tag)
    }

    /// Reads the next record.
    #[inline]
    pub(super) fn take<'a>(&mut self, bytes: &mut Take<'a>) -> Result<Record<'a>, Error> {
        const MALFORMED: Error = Error::Damaged("a block of the log is malformed");
        let tag = bytes.byte()?;
        if tag == UNSAVED {
            return Ok(Record::Unsaved(bytes.bytes()?));
        }
        let id = take_id(bytes, self.time_us())?;
        let previous = self.previous.replace(id);
        if tag == WHOLE {
            return Ok(Record::Whole(id, bytes.bytes()?, bytes.bytes()?));
        }
        let (now_us, has) = (id.created_us(), |flag: u8| tag & flag != 0);
        let at = PostAt {
            channel: bytes.number()?,
            index: bytes.number()?,
        };
        let object = if tag & KIND == POST {
            if has(SECOND) {
                self.channels.push((at.channel, take_id(bytes, now_us)?));
            }
            self.channel(at.channel).ok_or(MALFORMED)?
        } else {
            take_id(bytes, now_us)?
        };
        let rest = match (tag & KIND, has(FIRST)) {
            (POST, false) => Rest::Post(take_content(bytes)?, None),
            (POST, true) => Rest::Post(
                take_content(bytes)?,
                Some((take_id(bytes, now_us)?, bytes.number()?)),
            ),
            (REVISE, false) => Rest::Revise(take_content(bytes)?, object),
            (REVISE, true) => Rest::Revise(take_content(bytes)?, take_id(bytes, now_us)?),
            (REACT, on) => Rest::React {
                member: bytes.number()?,
                emoji: str::from_utf8(bytes.bytes()?).map_err(|_| MALFORMED)?,
                on,
                overflow: has(SECOND),
            },
            (RETRACT, _) => Rest::Retract,
            _ => return Err(MALFORMED),
        };
        let nonce = Nonce(*bytes.array()?);
        let after = if has(AFTER_NAMED) {
            Some(take_id(bytes, now_us)?)
        } else {
            previous.filter(|_| has(AFTER_PREVIOUS))
        };
        Ok(Record::Packed(Packed {
            id,
            nonce,
            after,
            at,
            object,
            rest,
        }))
    }
}

impl Record<'_> {
    /// Whether the edit became an entry here.
    pub(super) fn is_saved(&self) -> bool {
        !matches!(self, Self::Unsaved(_))
    }

    /// Whether it is an entry that has no edit.
    pub(super) fn is_bare(&self) -> bool {
        matches!(self, Self::Whole(_, [], _))
    }

    /// The id and effect of its entry, if it has one.
    pub(super) fn saved(&self) -> Result<Option<(EditId, Effect)>, Error> {
        Ok(match self {
            Self::Unsaved(_) => None,
            Self::Whole(id, _, effect) => Some((*id, cbor::decode(effect)?)),
            Self::Packed(packed) => Some((packed.id, packed.effect())),
        })
    }

    /// The edit, as it was signed.
    pub(super) fn edit(&self) -> Blob {
        match self {
            Self::Unsaved(bytes) | Self::Whole(_, bytes, _) => bytes.to_vec().into(),
            Self::Packed(packed) => Blob::of(&Edit {
                created_us: packed.id.created_us(),
                nonce: packed.nonce,
                after: packed.after,
                action: packed.action(),
            }),
        }
    }
}

impl Packed<'_> {
    fn effect(&self) -> Effect {
        let (at, post) = (self.at, self.object);
        match self.rest {
            Rest::Post(Content { cid, size }, parent) => Effect::Post(Posted {
                at,
                cid,
                size,
                parent: parent.map(|(_, index)| index),
            }),
            Rest::Revise(Content { cid, size }, _) => Effect::Revise(Revised {
                at,
                post,
                cid,
                size,
            }),
            Rest::React {
                member,
                emoji,
                on,
                overflow,
            } => Effect::React(Reacted {
                at,
                member,
                emoji: emoji.into(),
                on,
                overflow,
            }),
            Rest::Retract => Effect::Retract { post, at: Some(at) },
        }
    }

    fn action(&self) -> Action {
        let post = self.object;
        match self.rest {
            Rest::Post(content, parent) => Action::Post {
                channel: self.object,
                content,
                parent: parent.map(|(id, _)| id),
            },
            Rest::Revise(content, replaces) => Action::Revise {
                post,
                replaces,
                content,
            },
            Rest::React { emoji, on, .. } => Action::React {
                post,
                emoji: emoji.into(),
                on,
            },
            Rest::Retract => Action::Retract { post },
        }
    }
}

fn flag(flag: u8, on: bool) -> u8 {
    if on { flag } else { 0 }
}

fn put_at(out: &mut Vec<u8>, at: PostAt) {
    out.put_number(at.channel);
    out.put_number(at.index);
}

fn put_content(out: &mut Vec<u8>, cid: Cid, size: u32) {
    out.extend_from_slice(&cid.0.0);
    out.put_number(size);
}

fn take_content(bytes: &mut Take) -> Result<Content, Error> {
    Ok(Content {
        cid: Cid(Hash(*bytes.array()?)),
        size: bytes.number()?,
    })
}

/// Writes an id, with its time as the distance from `near_us`.
fn put_id(out: &mut Vec<u8>, near_us: u64, id: &EditId) {
    out.put_offset(near_us, id.created_us());
    out.extend_from_slice(&id.0[8..]);
}

#[inline]
fn take_id(bytes: &mut Take, near_us: u64) -> Result<EditId, Error> {
    let mut id = [0; 28];
    id[..8].copy_from_slice(&bytes.offset(near_us)?.to_be_bytes());
    id[8..].copy_from_slice(bytes.array::<20>()?);
    Ok(EditId(id))
}

#[cfg(test)]
mod tests {
    use hearth_core::rules::RULES_VERSION;

    use super::*;

    #[test]
    fn a_reply_that_has_lost_its_parent_is_written_as_the_release_of_its_rules_did() {
        let (id, content) = (EditId([0; 28]), Content::of(b"text"));
        let effect = Effect::Post(Posted {
            at: PostAt {
                channel: 0,
                index: 0,
            },
            cid: content.cid,
            size: content.size,
            parent: None,
        });
        let written = |parent, rules| {
            let edit = Edit {
                created_us: 0,
                nonce: Nonce([0; 8]),
                after: None,
                action: Action::Post {
                    channel: id,
                    content,
                    parent,
                },
            };
            let mut bytes = Vec::new();
            Context::default().put(&mut bytes, id, &edit, &Blob::of(&edit), &effect, rules);
            bytes
        };
        assert_eq!(written(Some(id), 2), written(None, 2));
        assert_eq!(written(Some(id), 4)[0], WHOLE);
    }

    #[test]
    fn an_edit_that_knows_its_channel_or_post_by_another_name_is_read_as_it_was_signed() {
        let (at, content) = (
            PostAt {
                channel: 0,
                index: 0,
            },
            Content::of(b"text"),
        );
        let (Content { cid, size }, parent) = (content, None);
        let [twin, other] = [1, 2].map(|byte| EditId([byte; 28]));
        let post = |channel| {
            let action = Action::Post {
                channel,
                content,
                parent: None,
            };
            (
                action,
                Effect::Post(Posted {
                    at,
                    cid,
                    size,
                    parent,
                }),
            )
        };
        let revision = (
            Action::Revise {
                post: other,
                replaces: other,
                content,
            },
            Effect::Revise(Revised {
                at,
                post: twin,
                cid,
                size,
            }),
        );
        let (id, mut bytes, mut written) = (EditId([0; 28]), Vec::new(), Vec::new());
        let mut context = Context::default();
        for (action, effect) in [post(twin), post(other), post(twin), revision] {
            let edit = Edit {
                created_us: 0,
                nonce: Nonce([0; 8]),
                after: None,
                action,
            };
            context.put(
                &mut bytes,
                id,
                &edit,
                &Blob::of(&edit),
                &effect,
                RULES_VERSION,
            );
            written.push((Blob::of(&edit), Some((id, effect))));
        }
        let (mut context, mut bytes) = (Context::default(), Take(&bytes));
        for expected in written {
            let record = context.take(&mut bytes).unwrap();
            assert_eq!((record.edit(), record.saved().unwrap()), expected);
        }
    }
}
