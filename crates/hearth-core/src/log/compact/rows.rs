//! Entries as the rows of a compact frame. Each row is written as it differs from those before it.

use unsigned_varint::{decode, encode};

use crate::log::entry::{Posted, Reacted, Revised};
use crate::log::frame::Incoming;
use crate::{ChannelNo, Cid, Content, Did, EditId, Effect, Entry, Hash, PostAt, Seq, limits};

// A row's first byte has its kind in the low three bits.
const KIND: u8 = 0x07;
const VERBATIM: u8 = 0;
const POST: u8 = 1;
const REVISE: u8 = 2;
const REACT: u8 = 3;
const RETRACT: u8 = 4;
/// Not an entry: the numbers of some that are left out.
const SKIP: u8 = 5;
/// A retraction of a post that is not in the log. Readers must ask for this kind.
pub(super) const RETRACT_UNSEEN: u8 = 6;
// The other bits are flags. These two are for every kind that has an author.
const NEW_AUTHOR: u8 = 0x08;
const NEW_TIME: u8 = 0x10;
// For a post, and the first for a revision too.
const HAS_BODY: u8 = 0x20;
const HAS_PARENT: u8 = 0x40;
const IS_NEXT: u8 = 0x80;
// For a reaction.
const ON: u8 = 0x20;
const OVERFLOW: u8 = 0x40;
const NEW_EMOJI: u8 = 0x80;

fn kind_of(entry: &Entry) -> u8 {
    match &entry.effect {
        Effect::Post(_) => POST,
        Effect::Revise(_) => REVISE,
        Effect::React(_) => REACT,
        Effect::Retract { at: Some(_), .. } => RETRACT,
        Effect::Retract { at: None, .. } => RETRACT_UNSEEN,
        _ => VERBATIM,
    }
}

/// Whether the entry's author gets a slot. Rare kinds are sent as they are signed.
pub(super) fn has_slot(entry: &Entry) -> bool {
    kind_of(entry) != VERBATIM
}

/// What the rows so far have said.
#[derive(Default)]
struct Before<'a> {
    /// The next entry's number.
    seq: Seq,
    time_ms: u64,
    created_us: Option<u64>,
    emoji: &'a str,
    /// One past the highest index, by the low bits of the channel.
    next_indexes: [u64; 16],
}

impl Before<'_> {
    fn created_us(&self) -> u64 {
        self.created_us.unwrap_or(self.time_ms.wrapping_mul(1000))
    }

    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    fn next_index(&self, channel: ChannelNo) -> u64 {
        self.next_indexes[usize::from(channel % 16)]
    }

    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    fn note(&mut self, at: PostAt) {
        let next = &mut self.next_indexes[usize::from(at.channel % 16)];
        *next = (*next).max(u64::from(at.index) + 1);
    }
}

/// Bytes that are being written.
#[derive(Default)]
pub(super) struct Output(pub(super) Vec<u8>);

impl Output {
    pub(super) fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub(super) fn number(&mut self, value: impl Into<u64>) -> &mut Self {
        self.raw(encode::u64(value.into(), &mut encode::u64_buffer()))
    }

    pub(super) fn string(&mut self, bytes: &[u8]) -> &mut Self {
        self.number(bytes.len() as u64).raw(bytes)
    }

    fn difference(&mut self, value: u64, base: u64) -> &mut Self {
        let signed = value.wrapping_sub(base).cast_signed();
        self.number((signed << 1 ^ signed >> 63).cast_unsigned())
    }

    fn id(&mut self, id: &EditId, base_us: u64) -> &mut Self {
        self.difference(id.created_us(), base_us).raw(&id.0[8..])
    }

    fn content(&mut self, cid: Cid, size: u32, body: Option<&[u8]>) -> &mut Self {
        self.number(size).raw(body.unwrap_or(&cid.0.0))
    }
}

/// The bytes that are left to read. `None` from any method means that they are malformed.
pub(super) struct Input<'a>(pub(super) &'a [u8]);

impl<'a> Input<'a> {
    #[inline]
    pub(super) fn fixed<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    #[inline]
    pub(super) fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = decode::u64(self.0).ok()?;
        value.try_into().ok()
    }

    #[inline]
    pub(super) fn string(&mut self) -> Option<&'a [u8]> {
        let length: usize = self.number()?;
        self.0.split_off(..length)
    }

    #[inline]
    fn difference(&mut self, base: u64) -> Option<u64> {
        let zigzag: u64 = self.number()?;
        Some(base.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
    }

    #[inline]
    fn id(&mut self, base_us: u64) -> Option<EditId> {
        let mut id = [0; 28];
        id[..8].copy_from_slice(&self.difference(base_us)?.to_be_bytes());
        id[8..].copy_from_slice(&self.fixed::<20>()?);
        Some(EditId(id))
    }

    #[inline]
    fn content(&mut self, has_body: bool) -> Option<(Content, Option<&'a [u8]>)> {
        if has_body {
            return self.string().map(|body| (Content::of(body), Some(body)));
        }
        let (size, cid) = (self.number()?, Cid(Hash(self.fixed()?)));
        Some((Content { cid, size }, None))
    }
}

/// Writes one frame's rows.
#[derive(Default)]
pub(super) struct RowWriter<'a> {
    pub(super) rows: Output,
    before: Before<'a>,
    /// The last kind that its readers know.
    last_kind: u8,
}

impl<'a> RowWriter<'a> {
    pub(super) fn new(first: Seq, last_kind: u8) -> Self {
        let mut writer = Self::default();
        (writer.before.seq, writer.last_kind) = (first, last_kind.max(SKIP));
        writer
    }

    /// Whether the entry's row would name its author by slot.
    pub(super) fn uses_slot(&self, entry: &Entry) -> bool {
        (POST..=self.last_kind).contains(&kind_of(entry))
    }

    /// Adds an entry whose number is higher than those before.
    #[expect(
        clippy::indexing_slicing,
        clippy::unreachable,
        reason = "it was just found or added, and other entries are sent verbatim"
    )]
    pub(super) fn push(&mut self, incoming: &'a Incoming, is_new_author: bool) {
        let Incoming { entry, bytes, body } = incoming;
        let kind = match self.uses_slot(entry) {
            true => kind_of(entry),
            false => VERBATIM,
        };
        let (out, before) = (&mut self.rows, &mut self.before);
        if entry.seq > before.seq {
            out.raw(&[SKIP]).number(entry.seq - before.seq);
        }
        before.seq = entry.seq.wrapping_add(1);
        let start = out.0.len();
        out.raw(&[kind]);
        if kind == VERBATIM {
            out.string(bytes);
            return;
        }
        let mut flags = 0;
        let mut flag = |flag: u8, is_set: bool| {
            flags |= flag * u8::from(is_set);
            is_set
        };
        flag(NEW_AUTHOR, is_new_author);
        if flag(NEW_TIME, entry.time_ms != before.time_ms) {
            out.difference(entry.time_ms, before.time_ms);
            before.time_ms = entry.time_ms;
        }
        out.id(&entry.id, before.created_us());
        let created_us = *before.created_us.insert(entry.id.created_us());
        if let Effect::Retract { post, at: None } = &entry.effect {
            out.id(post, created_us).0[start] |= flags;
            return;
        }
        let (Effect::Post(Posted { at, .. })
        | Effect::Revise(Revised { at, .. })
        | Effect::React(Reacted { at, .. })
        | Effect::Retract { at: Some(at), .. }) = entry.effect
        else {
            unreachable!("other entries are sent verbatim");
        };
        let (index, next_index) = (u64::from(at.index), before.next_index(at.channel));
        out.number(at.channel);
        if !flag(IS_NEXT, kind == POST && index == next_index) {
            out.difference(index, next_index);
        }
        before.note(at);
        flag(HAS_BODY, body.is_some());
        match &entry.effect {
            Effect::Post(post) => {
                if let Some(parent) = post.parent {
                    flag(HAS_PARENT, true);
                    out.difference(parent.into(), index);
                }
                out.content(post.cid, post.size, *body);
            }
            Effect::Revise(it) => _ = out.id(&it.post, created_us).content(it.cid, it.size, *body),
            Effect::React(change) => {
                flag(ON, change.on);
                flag(OVERFLOW, change.overflow);
                out.number(change.member);
                if flag(NEW_EMOJI, change.emoji != before.emoji) {
                    out.string(change.emoji.as_bytes());
                    before.emoji = &change.emoji;
                }
            }
            Effect::Retract { post, .. } => _ = out.id(post, created_us),
            _ => {}
        }
        out.0[start] |= flags;
    }
}

/// Reads `count` entries from all of `input`. `authors` has one for each row that names a new one.
/// Only an entry that came verbatim has its `bytes`.
pub(super) fn read<'a>(
    mut input: Input<'a>,
    first: Seq,
    count: usize,
    authors: &[Did],
) -> Option<Vec<Incoming<'a>>> {
    let mut entries = Vec::with_capacity(count.min(input.0.len() / size_of::<EditId>() + 8));
    let (mut authors, mut author, mut before) = (authors.iter(), None, Before::default());
    before.seq = first;
    while entries.len() < count {
        let [flags] = input.fixed()?;
        let (kind, has) = (flags & KIND, |flag: u8| flags & flag != 0);
        if kind == SKIP {
            before.seq = before.seq.checked_add(input.number()?)?;
            continue;
        }
        let seq = before.seq;
        before.seq = seq.checked_add(1)?;
        if kind == VERBATIM {
            let (bytes, body) = (input.string()?, None);
            let entry = Entry::decode(bytes).ok().filter(|it| it.seq == seq)?;
            entries.push(Incoming { entry, bytes, body });
            continue;
        }
        if has(NEW_AUTHOR) {
            author = authors.next();
        }
        if has(NEW_TIME) {
            before.time_ms = input.difference(before.time_ms)?;
        }
        let id = input.id(before.created_us())?;
        let created_us = *before.created_us.insert(id.created_us());
        let (time_ms, author) = (before.time_ms, author?);
        let mut push = |effect, body| {
            let entry = Entry {
                seq,
                time_ms,
                id,
                author: *author,
                effect,
            };
            let bytes = &[];
            entries.push(Incoming { entry, bytes, body });
        };
        if kind == RETRACT_UNSEEN {
            let post = input.id(created_us)?;
            push(Effect::Retract { post, at: None }, None);
            continue;
        }
        let channel = input.number()?;
        let mut index = before.next_index(channel);
        if kind != POST || !has(IS_NEXT) {
            index = input.difference(index)?;
        }
        let at = PostAt {
            channel,
            index: index.try_into().ok()?,
        };
        before.note(at);
        let (effect, body) = match kind {
            POST => {
                let parent = match has(HAS_PARENT) {
                    true => Some(input.difference(index)?.try_into().ok()?),
                    false => None,
                };
                let (Content { cid, size }, body) = input.content(has(HAS_BODY))?;
                let posted = Posted {
                    at,
                    cid,
                    size,
                    parent,
                };
                (Effect::Post(posted), body)
            }
            REVISE => {
                let post = input.id(created_us)?;
                let (Content { cid, size }, body) = input.content(has(HAS_BODY))?;
                let revised = Revised {
                    at,
                    post,
                    cid,
                    size,
                };
                (Effect::Revise(revised), body)
            }
            REACT => {
                let member = input.number()?;
                if has(NEW_EMOJI) {
                    // Later rows repeat it for nothing, so its length bounds what a frame expands to.
                    let emoji = input.string().filter(|it| it.len() <= limits::EMOJI_BYTES);
                    before.emoji = str::from_utf8(emoji?).ok()?;
                }
                let reacted = Reacted {
                    at,
                    member,
                    emoji: before.emoji.into(),
                    on: has(ON),
                    overflow: has(OVERFLOW),
                };
                (Effect::React(reacted), None)
            }
            RETRACT => {
                let (post, at) = (input.id(created_us)?, Some(at));
                (Effect::Retract { post, at }, None)
            }
            _ => return None,
        };
        push(effect, body);
    }
    (input.0.is_empty() && authors.next().is_none()).then_some(entries)
}
