//! A page's name, and its path in the state's tree.

use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{ChannelNo, Did, Hash, Invalid, MemberNo, PostAt, Seq, limits};

/// Members or posts in a page.
pub const PAGE_ROWS: u32 = 64;
/// Member numbers in a reactors page.
const REACTOR_ROWS: u32 = 1024;
/// Pages of display names in a group.
const NAME_PAGES: u16 = 1024;
/// Entry numbers that an audit page covers.
const AUDIT_SEQS: u64 = 256;
/// Audit pages that an index covers.
const INDEXED_AUDITS: u32 = 4096;
const NOT_A_KEY: Invalid = Invalid::Syntax("the path of a page");

/// Names one page of a group. It is written as its [path](PageKey::path): 8 bytes, big-endian, or
/// 16 hexadecimal digits in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PageKey {
    /// The core.
    Core,
    /// The n-th page of members.
    Members(u32),
    /// A channel's count of posts.
    Count(ChannelNo),
    /// A channel's n-th page of wrappers.
    Timeline(ChannelNo, u32),
    /// The marks on a channel's n-th page of wrappers.
    Marks(ChannelNo, u32),
    /// The n-th page of reactors to a post.
    Reactors(PostAt, u16),
    /// The n-th page of display names.
    Names(u16),
    /// The acts of moderation among the n-th 256 entry numbers.
    Audit(u32),
    /// Which of the n-th 4,096 audit pages are not empty.
    AuditIndex(u32),
}

impl PageKey {
    /// The page that holds a member.
    pub fn member(number: MemberNo) -> Self {
        Self::Members(number / PAGE_ROWS)
    }

    /// The page that holds a post's wrapper.
    pub fn timeline(at: PostAt) -> Self {
        Self::Timeline(at.channel, at.index / PAGE_ROWS)
    }

    /// The page that holds a post's mark.
    pub fn marks(at: PostAt) -> Self {
        Self::Marks(at.channel, at.index / PAGE_ROWS)
    }

    /// The page that holds a member's reactions to a popular post.
    pub fn reactors(at: PostAt, member: MemberNo) -> Self {
        Self::Reactors(at, Self::reactors_number(member))
    }

    /// Which of a post's reactors pages that is.
    pub(crate) fn reactors_number(member: MemberNo) -> u16 {
        (member / REACTOR_ROWS) as u16
    }

    /// The audit page that covers an entry.
    pub fn audit(seq: Seq) -> Self {
        Self::Audit(Self::audit_numbers(seq).0)
    }

    /// The page that holds a member's display name.
    pub fn names(did: &Did) -> Self {
        let Hash([high, low, ..]) = Hash::of(&[did.as_str().as_bytes()]);
        Self::Names(u16::from_be_bytes([high, low]) % NAME_PAGES)
    }

    /// Every page of display names.
    pub fn all_names() -> impl Iterator<Item = Self> {
        (0..NAME_PAGES).map(Self::Names)
    }

    /// The number of the audit page that covers an entry, and that of the index which covers it.
    pub fn audit_numbers(seq: Seq) -> (u32, u32) {
        let page = (seq / AUDIT_SEQS) as u32;
        (page, page / INDEXED_AUDITS)
    }

    /// The channel that this page belongs to, if any.
    pub fn channel(self) -> Option<ChannelNo> {
        match self {
            Self::Core
            | Self::Members(_)
            | Self::Names(_)
            | Self::Audit(_)
            | Self::AuditIndex(_) => None,
            Self::Count(channel) | Self::Timeline(channel, _) | Self::Marks(channel, _) => {
                Some(channel)
            }
            Self::Reactors(at, _) => Some(at.channel),
        }
    }

    /// Whether any group could have this page. Only such keys have paths of their own, so check a
    /// key that came from outside.
    pub fn is_possible(self) -> bool {
        self.channel()
            .is_none_or(|channel| usize::from(channel) < limits::CHANNELS)
    }

    /// The page's place in the state's tree: kind (4 bits), channel (12), row (32), part (16).
    /// Pages that are written together lie together.
    pub fn path(self) -> u64 {
        let (kind, row, part): (u64, u32, u16) = match self {
            Self::Core => (0, 0, 0),
            Self::Members(page) => (1, page, 0),
            Self::Count(_) => (2, 0, 0),
            Self::Timeline(_, page) => (3, page, 0),
            Self::Marks(_, page) => (4, page, 0),
            Self::Reactors(at, page) => (5, at.index, page),
            Self::Names(page) => (6, page.into(), 0),
            Self::Audit(page) => (7, page, 0),
            Self::AuditIndex(page) => (8, page, 0),
        };
        let channel = u64::from(self.channel().unwrap_or(0) & 0xfff);
        kind << 60 | channel << 48 | u64::from(row) << 16 | u64::from(part)
    }

    /// The page at `path`.
    pub fn from_path(path: u64) -> Result<Self, Invalid> {
        let (channel, row) = ((path >> 48) as u16 & 0xfff, (path >> 16) as u32);
        let key = match path >> 60 {
            0 => Self::Core,
            1 => Self::Members(row),
            2 => Self::Count(channel),
            3 => Self::Timeline(channel, row),
            4 => Self::Marks(channel, row),
            6 => Self::Names(row as u16),
            7 => Self::Audit(row),
            8 => Self::AuditIndex(row),
            _ => Self::Reactors(
                PostAt {
                    channel,
                    index: row,
                },
                path as u16,
            ),
        };
        (key.path() == path).then_some(key).ok_or(NOT_A_KEY)
    }
}

impl FromStr for PageKey {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        Self::from_path(u64::from_str_radix(text, 16).map_err(|_| NOT_A_KEY)?)
    }
}

impl Serialize for PageKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(&format_args!("{:016x}", self.path()));
        }
        serializer.serialize_bytes(&self.path().to_be_bytes())
    }
}

impl<'de> Deserialize<'de> for PageKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return crate::format::id::from_text(deserializer);
        }
        let path = u64::from_be_bytes(serde_bytes::deserialize(deserializer)?);
        Self::from_path(path).map_err(de::Error::custom)
    }
}
