//! A page's name, and its path in the state's tree.

use serde::{Deserialize, Serialize};

use crate::{ChannelNo, MemberNo, PostAt, limits};

/// Members or posts in a page.
pub const PAGE_ROWS: u32 = 64;
/// Member numbers in a reactors page.
const REACTOR_ROWS: u32 = 1024;

/// Names one page of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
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
        Self::Reactors(at, (member / REACTOR_ROWS) as u16)
    }

    /// The channel that this page belongs to, if any.
    pub fn channel(self) -> Option<ChannelNo> {
        match self {
            Self::Core | Self::Members(_) => None,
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
        };
        let channel = u64::from(self.channel().unwrap_or(0) & 0xfff);
        kind << 60 | channel << 48 | u64::from(row) << 16 | u64::from(part)
    }
}
