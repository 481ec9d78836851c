//! A group's state, in pages of bounded size.
//!
//! Each page is an automaton of its own: [`Entry::touches`] names the pages that an entry changes,
//! and [`Page::apply`] changes one of them without looking at any other. So a replica that holds
//! every page and a reader that holds five run the same code, and a page from an older checkpoint
//! is brought up to date by applying the entries since.

mod digest;
mod door;
mod group;
mod key;
mod members;
mod names;
mod pins;
mod posts;
mod seal;

use arrayvec::ArrayVec;
use smallvec::SmallVec;

pub(crate) use self::digest::KeyDigest;
pub use self::door::{Door, JoinRequest};
pub use self::group::{Channel, Core, HiddenAuthor, Invite, Readership, Role, Version};
pub use self::key::{PAGE_ROWS, PageKey};
pub use self::members::{Member, Timeout};
pub use self::names::DisplayName;
pub use self::pins::{Pin, PinList};
pub(crate) use self::posts::HiddenGivers;
pub use self::posts::{Mark, Reaction, Reactor, Revision, Wrapper};
pub use self::seal::{Awaited, Claimed, Seal, SealStep, Waiver, Waivers};
use crate::log::entry::{Posted, Revised};
use crate::{Did, Effect, Entry, Invalid, Note, PostAt, cbor, direct};

/// One page. A page that no entry has touched is [`Page::empty`], and is not in the state's tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Page {
    /// The profile, channels, roles, invites and pinned lists.
    Core(Box<Core>),
    /// Up to 64 members, by number.
    Members(Vec<Member>),
    /// How many posts a channel has.
    Count(u32),
    /// Up to 64 wrappers, by index. A wrapper never changes.
    Timeline(Vec<Wrapper>),
    /// What has happened to the posts of one timeline page, sorted by index. It is apart from the
    /// wrappers so that a reaction to an old post reads and writes little.
    Marks(Vec<Mark>),
    /// Who reacted to a popular post, for 1,024 member numbers, sorted.
    Reactors(Vec<Reactor>),
    /// Display names, sorted by DID.
    Names(Vec<DisplayName>),
    /// The [acts of moderation](Entry::is_audited) among 256 entry numbers, in order.
    Audit(Vec<Entry>),
    /// The numbers of audit pages that are not empty, in order.
    AuditIndex(Vec<u32>),
}

impl Page {
    /// The page at `key` before any entry touches it.
    pub fn empty(key: PageKey) -> Self {
        match key {
            PageKey::Core => Self::Core(Box::default()),
            PageKey::Members(_) => Self::Members(Vec::new()),
            PageKey::Count(_) => Self::Count(0),
            PageKey::Timeline(..) => Self::Timeline(Vec::new()),
            PageKey::Marks(..) => Self::Marks(Vec::new()),
            PageKey::Reactors(..) => Self::Reactors(Vec::new()),
            PageKey::Names(_) => Self::Names(Vec::new()),
            PageKey::Audit(_) => Self::Audit(Vec::new()),
            PageKey::AuditIndex(_) => Self::AuditIndex(Vec::new()),
        }
    }

    /// The bytes that the state's root covers.
    pub fn encode(&self) -> Vec<u8> {
        cbor::written(|out| self.encode_into(out))
    }

    /// Appends those bytes to `out`.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        match self {
            Self::Core(core) => cbor::encode_into(out, core),
            Self::Members(rows) => cbor::encode_into(out, rows),
            Self::Count(posts) => cbor::encode_into(out, posts),
            Self::Timeline(rows) => direct::write_timeline(out, rows),
            Self::Marks(rows) => direct::write_marks(out, rows),
            Self::Reactors(rows) => cbor::encode_into(out, rows),
            Self::Names(rows) => cbor::encode_into(out, rows),
            Self::Audit(rows) => cbor::encode_into(out, rows),
            Self::AuditIndex(rows) => cbor::encode_into(out, rows),
        }
    }

    /// Reads the page at `key`.
    pub fn decode(key: PageKey, bytes: &[u8]) -> Result<Self, Invalid> {
        match key {
            PageKey::Core => cbor::decode(bytes).map(Self::Core),
            PageKey::Members(_) => cbor::decode(bytes).map(Self::Members),
            PageKey::Count(_) => cbor::decode(bytes).map(Self::Count),
            PageKey::Timeline(..) => cbor::decode(bytes).map(Self::Timeline),
            PageKey::Marks(..) => direct::read_marks(bytes)
                .map_or_else(|| cbor::decode(bytes), Ok)
                .map(Self::Marks),
            PageKey::Reactors(..) => cbor::decode(bytes).map(Self::Reactors),
            PageKey::Names(_) => cbor::decode(bytes).map(Self::Names),
            PageKey::Audit(_) => cbor::decode(bytes).map(Self::Audit),
            PageKey::AuditIndex(_) => cbor::decode(bytes).map(Self::AuditIndex),
        }
    }

    /// Applies an entry that [touches](Entry::touches) this page, which is the one at `key`. It
    /// never panics, whatever the entry holds.
    pub fn apply(&mut self, key: PageKey, entry: &Entry) {
        match (self, &entry.effect) {
            (Self::Core(core), _) => core.apply(entry),
            (Self::Members(rows), _) => members::apply(rows, entry),
            (Self::Count(posts), Effect::Post(post)) => *posts = post.at.index.saturating_add(1),
            (Self::Timeline(rows), Effect::Post(post)) => rows.push(Wrapper::new(entry, post)),
            (Self::Marks(rows), _) => posts::apply_to_marks(rows, key, entry),
            (Self::Reactors(rows), effect) => posts::apply_to_reactors(rows, effect),
            (Self::Names(rows), Effect::Name { name }) => names::apply(rows, entry.author, name),
            (Self::Audit(rows), _) => rows.push(entry.clone()),
            (Self::AuditIndex(rows), _) => toggle(rows, PageKey::audit_numbers(entry.seq).0, true),
            _ => {}
        }
    }

    /// The core, if this is that page.
    pub fn core(&self) -> Option<&Core> {
        match self {
            Self::Core(core) => Some(core),
            _ => None,
        }
    }

    /// A member, if this is [their page](PageKey::member) and they exist.
    pub fn member(&self, number: crate::MemberNo) -> Option<&Member> {
        match self {
            Self::Members(rows) => rows.get((number % PAGE_ROWS) as usize),
            _ => None,
        }
    }

    /// The number of posts, if this is a channel's count.
    pub fn count(&self) -> Option<u32> {
        match self {
            Self::Count(posts) => Some(*posts),
            _ => None,
        }
    }

    /// A post's wrapper, if this is [its page](PageKey::timeline) and it exists.
    pub fn wrapper(&self, at: PostAt) -> Option<&Wrapper> {
        match self {
            Self::Timeline(rows) => rows.get((at.index % PAGE_ROWS) as usize),
            _ => None,
        }
    }

    /// A post's mark, if this is [its page](PageKey::marks) and anything has happened to it.
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub fn mark(&self, at: PostAt) -> Option<&Mark> {
        match self {
            Self::Marks(rows) => posts::find_mark(rows, at.index).ok().map(|row| &rows[row]),
            _ => None,
        }
    }

    /// The reactors, if this is such a page.
    pub fn reactors(&self) -> &[Reactor] {
        match self {
            Self::Reactors(rows) => rows,
            _ => &[],
        }
    }

    /// The acts of moderation, if this is such a page.
    pub(crate) fn audit(&self) -> &[Entry] {
        match self {
            Self::Audit(rows) => rows,
            _ => &[],
        }
    }

    /// The audit pages that are not empty, if this is an index of them.
    pub(crate) fn audit_index(&self) -> &[u32] {
        match self {
            Self::AuditIndex(rows) => rows,
            _ => &[],
        }
    }

    /// The act of moderation that is entry `seq`, if this is [its page](PageKey::audit).
    pub fn act(&self, seq: crate::Seq) -> Option<&Entry> {
        self.audit().iter().find(|entry| entry.seq == seq)
    }

    /// The display names, if this is such a page.
    pub fn names(&self) -> &[DisplayName] {
        match self {
            Self::Names(rows) => rows,
            _ => &[],
        }
    }

    /// A member's display name, if this is [its page](PageKey::names) and they have one.
    #[expect(clippy::indexing_slicing, reason = "it was just found or added")]
    pub fn name(&self, did: &Did) -> Option<&str> {
        let rows = self.names();
        Some(&rows[names::find(rows, did).ok()?].name)
    }
}

impl Entry {
    /// Whether this entry is in the audit log: it took a permission, and is not about a pin.
    pub fn is_audited(&self) -> bool {
        match self.effect {
            Effect::Standing { did, .. } => did != self.author,
            Effect::Profile { .. }
            | Effect::Owner { .. }
            | Effect::Door { .. }
            | Effect::CreateInvite { .. }
            | Effect::RevokeInvite { .. }
            | Effect::Channel { .. }
            | Effect::CloseChannel { .. }
            | Effect::LimitChannel { .. }
            | Effect::Role { .. }
            | Effect::AssignRole { .. }
            | Effect::Timeout { .. }
            | Effect::Hide { .. } => true,
            _ => matches!(self.note(), Some(Note::Reason { .. })),
        }
    }

    /// The pages that this entry changes. A channel's pages are touched only from that channel's
    /// section and the common one, and all other pages only from the common one.
    pub fn touches(&self) -> SmallVec<[PageKey; 4]> {
        let keys = match self.effect {
            Effect::Found { .. } => [Some(PageKey::Core), Some(PageKey::member(0)), None],
            Effect::Standing { member, .. } => {
                [Some(PageKey::Core), Some(PageKey::member(member)), None]
            }
            Effect::Owner { member, lifts, .. } => [
                Some(PageKey::Core),
                lifts.then(|| PageKey::member(member)),
                None,
            ],
            Effect::AssignRole {
                member, ref ends, ..
            } => [
                Some(PageKey::member(member)),
                (!ends.is_empty()).then_some(PageKey::Core),
                None,
            ],
            Effect::Timeout { member, .. } => [Some(PageKey::member(member)), None, None],
            Effect::Post(Posted { at, parent, .. }) => [
                Some(PageKey::Count(at.channel)),
                Some(PageKey::timeline(at)),
                parent.map(|index| PageKey::marks(PostAt { index, ..at })),
            ],
            Effect::React(ref change) => [
                Some(PageKey::marks(change.at)),
                change
                    .overflow
                    .then(|| PageKey::reactors(change.at, change.member)),
                None,
            ],
            Effect::Revise(Revised { at, .. }) | Effect::Hide { at, .. } => {
                [Some(PageKey::marks(at)), None, None]
            }
            Effect::Retract { at, .. } => [at.map(PageKey::marks), None, None],
            Effect::Abandon { .. } if self.note() == Some(&Note::Reports {}) => {
                [Some(PageKey::Core), None, None]
            }
            Effect::Abandon { seal: None, .. } | Effect::RevokeKey { .. } => [None; 3],
            Effect::Name { .. } => [Some(PageKey::names(&self.author)), None, None],
            Effect::Profile { .. }
            | Effect::CreateInvite { .. }
            | Effect::RevokeInvite { .. }
            | Effect::Channel { .. }
            | Effect::CloseChannel { .. }
            | Effect::LimitChannel { .. }
            | Effect::Door { .. }
            | Effect::Role { .. }
            | Effect::Abandon { .. }
            | Effect::Pin { .. }
            | Effect::Unpin { .. } => [Some(PageKey::Core), None, None],
        };
        let mut keys: SmallVec<_> = keys.into_iter().flatten().collect();
        if let Effect::Hide {
            at,
            clears: Some(ref cleared),
            ..
        } = self.effect
        {
            keys.extend(
                cleared
                    .pages
                    .iter()
                    .map(|&page| PageKey::Reactors(at, page)),
            );
        }
        if self.is_audited() {
            let (page, index) = PageKey::audit_numbers(self.seq);
            keys.extend([PageKey::Audit(page), PageKey::AuditIndex(index)]);
        }
        keys
    }

    /// The pages that are known to be empty just before this entry, because it is the first row of
    /// its kind. A reader can begin to hold them without loading anything.
    pub fn opens(&self) -> ArrayVec<PageKey, 2> {
        let keys = match self.effect {
            Effect::Found { .. } => [Some(PageKey::Core), Some(PageKey::member(0))],
            Effect::Standing {
                member, from: None, ..
            } if member % PAGE_ROWS == 0 => [Some(PageKey::member(member)), None],
            Effect::Post(Posted { at, .. }) if at.index % PAGE_ROWS == 0 => {
                [Some(PageKey::timeline(at)), Some(PageKey::marks(at))]
            }
            _ => [None; 2],
        };
        keys.into_iter().flatten().collect()
    }
}

/// Replaces the row at `place`, or adds it if `place` is just past the end.
fn put<T>(rows: &mut Vec<T>, place: usize, row: impl FnOnce(Option<&T>) -> T) {
    let row = row(rows.get(place));
    match rows.get_mut(place) {
        Some(old) => *old = row,
        None => rows.push(row),
    }
}

/// Adds `item` to a sorted list, or takes it out.
fn toggle<T: Ord>(sorted: &mut Vec<T>, item: T, on: bool) {
    match (sorted.binary_search(&item), on) {
        (Err(place), true) => sorted.insert(place, item),
        (Ok(place), false) => drop(sorted.remove(place)),
        _ => {}
    }
}
