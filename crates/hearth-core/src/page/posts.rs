//! A channel's pages: the wrappers that point at members' records, and what has happened to them.

use std::collections::BTreeSet;

use arrayvec::ArrayString;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use smallvec::SmallVec;

use super::{Core, KeyDigest, PAGE_ROWS, Page, PageKey, toggle};
use crate::log::entry::{Posted, Reacted, Revised};
use crate::{Cid, Content, Did, EditId, Effect, Entry, MemberNo, PostAt, PostUri, Seq, limits};

/// A post as it was first admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Wrapper {
    /// The entry's number.
    pub seq: Seq,
    /// When it was admitted, in milliseconds since 1970.
    pub time_ms: u64,
    /// The post's id.
    pub id: EditId,
    /// Whose record it is.
    pub owner: Did,
    /// The hash of the first body.
    pub cid: Cid,
    /// The length of the first body in bytes.
    pub size: u32,
    /// The index of the post that it answers.
    pub parent: Option<u32>,
}

/// What has happened to a post. The usual one holds no pointer, so its page is quick to copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Mark {
    /// The post's index in its channel.
    pub index: u32,
    /// The entry that retracted it.
    pub retracted: Option<Seq>,
    /// The entry that hid it, while it is hidden.
    pub hidden: Option<Seq>,
    /// Its current version, if that is not the first.
    pub revision: Option<Box<Revision>>,
    /// How many posts answer it.
    pub replies: u32,
    /// Its reactions, oldest first.
    pub reactions: SmallVec<[Reaction; 1]>,
}

/// The current version of a revised post.
#[derive(Clone, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Revision {
    /// The edit that made it.
    pub id: EditId,
    /// The hash of its body.
    pub cid: Cid,
    /// The length of its body in bytes.
    pub size: u32,
    /// The numbers of all the post's revisions, in order.
    pub history: SmallVec<[Seq; 2]>,
}

/// One kind of reaction to a post.
#[derive(Clone, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Reaction {
    /// The reaction.
    pub emoji: ArrayString<{ limits::EMOJI_BYTES }>,
    /// How many members give it.
    pub count: u32,
    /// Up to [`Reaction::LISTED`] of them, sorted. The rest are in reactors pages.
    pub members: SmallVec<[MemberNo; 4]>,
    #[serde(skip)]
    pub(crate) digest: KeyDigest,
}

impl Reaction {
    /// How many members are listed beside the count.
    pub const LISTED: usize = 32;

    /// What reactions that read the same share.
    pub(crate) fn kind(&self) -> u64 {
        self.digest.get(&self.emoji)
    }

    /// How many of its givers are in reactors pages.
    pub fn unlisted(&self) -> usize {
        (self.count as usize).saturating_sub(self.members.len())
    }

    /// Its count, less those of its listed givers who are among the sorted `hidden`.
    pub(crate) fn count_without(&self, hidden: &[MemberNo]) -> u32 {
        let gone = (self.members.iter()).filter(|it| hidden.binary_search(it).is_ok());
        self.count.saturating_sub(gone.count() as u32)
    }

    /// The least that this can be once its unlisted givers among them are taken off too.
    pub(crate) fn least_without(&self, hidden: &[MemberNo]) -> u32 {
        let unlisted = hidden.iter().filter(|it| !self.members.contains(it));
        self.count_without(hidden) - unlisted.count().min(self.unlisted()) as u32
    }

    /// Whether it is certain, without any reactors page, that a giver is not among the sorted `hidden`.
    pub(crate) fn surely_shows(&self, hidden: &[MemberNo]) -> bool {
        self.count as usize > hidden.len()
            || (self.members.iter()).any(|it| hidden.binary_search(it).is_err())
    }
}

impl Mark {
    /// The reactors pages that may hold reactions to this post which a ban hides. Most posts have none.
    pub fn hidden_reactor_pages(&self, at: PostAt, core: &Core) -> Vec<PageKey> {
        if self.reactions.iter().all(|it| it.unlisted() == 0) {
            return Vec::new();
        }
        let hidden = core.hidden_reactors().into_iter();
        let mut keys = Vec::from_iter(hidden.map(|member| PageKey::reactors(at, member)));
        keys.dedup();
        keys
    }
}

/// One member's reaction to a popular post.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize_tuple, Deserialize_tuple)]
pub struct Reactor {
    /// The member.
    pub member: MemberNo,
    /// The reaction.
    pub emoji: String,
}

impl Reactor {
    /// A read of posts ends before the one that would take it past this many reactors pages.
    const PAGES_READ: usize = 256;

    /// How many of some posts one read takes, and the reactors pages that it needs for them. `posts`
    /// gives each one's [pages](Mark::hidden_reactor_pages), newest first. The first is always taken.
    pub fn pages_to_read(posts: impl Iterator<Item = Vec<PageKey>>) -> (usize, Vec<PageKey>) {
        let (mut taken, mut keys) = (0, Vec::new());
        for more in posts {
            if taken > 0 && !more.is_empty() && keys.len() + more.len() > Self::PAGES_READ {
                break;
            }
            keys.extend(more);
            taken += 1;
        }
        (taken, keys)
    }

    /// Whether a reactors page has this member's reaction.
    pub(crate) fn is_in(page: &Page, member: MemberNo, emoji: &str) -> bool {
        let rows = page.reactors();
        (rows.binary_search_by(|held| (held.member, &*held.emoji).cmp(&(member, emoji)))).is_ok()
    }
}

/// How many hidden members give each of a post's reactions, beside those that it lists.
#[derive(Default)]
pub(crate) struct HiddenGivers(foldhash::HashMap<String, u32>);

impl HiddenGivers {
    /// Counts the rows of a reactors page whose members are among the sorted `hidden`.
    #[expect(clippy::indexing_slicing, reason = "no chunk is empty")]
    pub(crate) fn add(&mut self, page: &Page, hidden: &[MemberNo]) {
        let by_member = page.reactors().chunk_by(|a, b| a.member == b.member);
        let theirs = by_member.filter(|rows| hidden.binary_search(&rows[0].member).is_ok());
        for row in theirs.flatten() {
            match self.0.get_mut(&row.emoji) {
                Some(count) => *count += 1,
                None => _ = self.0.insert(row.emoji.clone(), 1),
            }
        }
    }

    /// A reaction's count, less these givers and its listed ones who are among the sorted `hidden`.
    pub(crate) fn shown(&self, reaction: &Reaction, hidden: &[MemberNo]) -> u32 {
        let unlisted = self.0.get(&*reaction.emoji).copied().unwrap_or(0);
        reaction.count_without(hidden).saturating_sub(unlisted)
    }
}

impl Wrapper {
    /// The wrapper that a post's entry makes.
    pub fn new(entry: &Entry, post: &Posted) -> Self {
        Self {
            seq: entry.seq,
            time_ms: entry.time_ms,
            id: entry.id,
            owner: entry.author,
            cid: post.cid,
            size: post.size,
            parent: post.parent,
        }
    }

    /// The post's address.
    pub fn uri(&self) -> PostUri {
        PostUri {
            owner: self.owner,
            post: self.id,
        }
    }

    /// The edit that made the current version, and what pins its body.
    pub fn current(&self, mark: Option<&Mark>) -> (EditId, Content) {
        match mark.and_then(|mark| mark.revision.as_deref()) {
            Some(&Revision { id, cid, size, .. }) => (id, Content { cid, size }),
            None => (
                self.id,
                Content {
                    cid: self.cid,
                    size: self.size,
                },
            ),
        }
    }

    /// Whether a seal withholds the current version's body.
    pub fn is_withheld(&self, mark: Option<&Mark>, core: &Core) -> bool {
        let revised = mark.and_then(|mark| mark.revision.as_ref()?.history.last());
        core.withholds(revised.copied().unwrap_or(self.seq))
    }

    /// What pins the only body that may be shown or served: none, if the post is retracted, hidden or
    /// withheld.
    pub fn showable(&self, mark: Option<&Mark>, core: &Core) -> Option<Content> {
        let barred = mark.is_some_and(|mark| mark.retracted.or(mark.hidden).is_some());
        let barred = barred || core.hides(&self.owner).is_some() || self.is_withheld(mark, core);
        (!barred).then(|| self.current(mark).1)
    }
}

/// The row of a post's mark, or where it belongs. Marks are large and spread evenly, so walking
/// from a guess meets fewer cache misses than halving does.
#[expect(
    clippy::indexing_slicing,
    reason = "the places come from the same list"
)]
pub(super) fn find_mark(marks: &[Mark], index: u32) -> Result<usize, usize> {
    let mut row = marks.len() * (index % PAGE_ROWS) as usize / PAGE_ROWS as usize;
    while marks.get(row).is_some_and(|mark| mark.index < index) {
        row += 1;
    }
    if marks.get(row).is_some_and(|mark| mark.index == index) {
        return Ok(row);
    }
    while row > 0 && marks[row - 1].index >= index {
        row -= 1;
    }
    match marks.get(row) {
        Some(mark) if mark.index == index => Ok(row),
        _ => Err(row),
    }
}

impl Entry {
    /// The post whose mark this entry changes. It changes no other.
    pub fn marked(&self) -> Option<PostAt> {
        match self.effect {
            Effect::Post(Posted { at, parent, .. }) => parent.map(|index| PostAt { index, ..at }),
            Effect::Revise(Revised { at, .. })
            | Effect::React(Reacted { at, .. })
            | Effect::Hide { at, .. } => Some(at),
            Effect::Retract { at, .. } => at,
            _ => None,
        }
    }
}

#[expect(clippy::indexing_slicing, reason = "it was just found or added")]
pub(super) fn apply_to_marks(marks: &mut Vec<Mark>, key: PageKey, entry: &Entry) {
    let Some(at) = entry.marked() else { return };
    debug_assert_eq!(
        key,
        PageKey::marks(at),
        "an entry is applied only to pages that it touches"
    );
    let row = find_mark(marks, at.index).unwrap_or_else(|row| {
        marks.insert(
            row,
            Mark {
                index: at.index,
                ..Mark::default()
            },
        );
        row
    });
    let mark = &mut marks[row];
    match &entry.effect {
        Effect::Post(_) => mark.replies = mark.replies.saturating_add(1),
        &Effect::Revise(Revised { cid, size, .. }) => {
            let mut history = mark
                .revision
                .take()
                .map_or_else(SmallVec::new, |old| old.history);
            history.push(entry.seq);
            mark.revision = Some(Box::new(Revision {
                id: entry.id,
                cid,
                size,
                history,
            }));
        }
        Effect::React(change) => react(&mut mark.reactions, change),
        Effect::Hide {
            clears: Some(cleared),
            ..
        } => {
            (mark.reactions).retain(|held| !cleared.emojis.iter().any(|it| *it == *held.emoji));
            (cleared.spares.iter()).for_each(|it| react(&mut mark.reactions, it));
        }
        Effect::Hide { on, .. } => mark.hidden = on.then_some(entry.seq),
        _ => mark.retracted = Some(entry.seq),
    }
}

#[expect(clippy::indexing_slicing, reason = "it was just found or added")]
fn react(reactions: &mut SmallVec<[Reaction; 1]>, change: &Reacted) {
    let Ok(emoji) = ArrayString::from(&change.emoji) else {
        return;
    };
    let row = reactions
        .iter()
        .position(|reaction| reaction.emoji == emoji)
        .unwrap_or_else(|| {
            reactions.reserve_exact(1);
            reactions.push(Reaction {
                emoji,
                count: 0,
                members: SmallVec::new(),
                digest: KeyDigest::default(),
            });
            reactions.len() - 1
        });
    let reaction = &mut reactions[row];
    reaction.count = reaction
        .count
        .saturating_add_signed(if change.on { 1 } else { -1 });
    match reaction.members.binary_search(&change.member) {
        _ if change.overflow => {}
        Err(place) if change.on => reaction.members.insert(place, change.member),
        Ok(place) if !change.on => _ = reaction.members.remove(place),
        _ => {}
    }
    if reaction.count == 0 {
        reactions.remove(row);
    }
}

pub(super) fn apply_to_reactors(reactors: &mut Vec<Reactor>, effect: &Effect) {
    match effect {
        Effect::React(change) => {
            let (member, emoji) = (change.member, change.emoji.clone());
            toggle(reactors, Reactor { member, emoji }, change.on);
        }
        Effect::Hide {
            clears: Some(cleared),
            ..
        } => {
            let spared =
                BTreeSet::from_iter(cleared.spares.iter().map(|it| (it.member, &it.emoji)));
            reactors.retain(|it| {
                !cleared.emojis.contains(&it.emoji) || spared.contains(&(it.member, &it.emoji))
            });
        }
        _ => {}
    }
}
