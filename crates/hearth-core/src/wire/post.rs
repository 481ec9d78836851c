//! A post as it is shown.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::page::{Core, HiddenGivers, Mark, Reaction, Wrapper};
use crate::{Blob, Cid, EditId, MemberNo, Page, PageKey, PostAt, PostUri, Seq, limits};

/// Whether a post's body can be shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum PostStatus {
    /// The body is here, and matches its CID.
    Available,
    /// No holder of the body could be reached. This is outside the group's state, and may change.
    Unavailable,
    /// The owner retracted it, for good.
    Retracted,
    /// A moderator hid it, or all its owner's posts.
    Hidden,
}

impl PostStatus {
    /// The status of a post whose body is not at hand.
    pub fn without_body(wrapper: &Wrapper, mark: Option<&Mark>, core: &Core) -> Self {
        match mark {
            Some(mark) if mark.retracted.is_some() => Self::Retracted,
            Some(mark) if mark.hidden.is_some() => Self::Hidden,
            _ if core.hides(&wrapper.owner).is_some() => Self::Hidden,
            _ => Self::Unavailable,
        }
    }
}

/// How many members give one reaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ReactionCount {
    /// The reaction.
    pub emoji: String,
    /// How many give it.
    pub count: u32,
}

/// A wrapper, its mark and its body, put together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostView {
    /// The post's address, which holds its owner and its id.
    pub uri: PostUri,
    /// The hash of the current version's body.
    pub cid: Cid,
    /// The edit that made the current version: what a revision replaces.
    pub version: EditId,
    /// The number of the post's entry.
    pub seq: Seq,
    /// The post's place in its channel.
    pub index: u32,
    /// When it was admitted, in milliseconds since 1970.
    pub time: u64,
    /// The index of the post that it answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<u32>,
    /// How many posts answer it.
    pub replies: u32,
    /// Up to 32 of its reactions, oldest first, without those that a ban hides.
    pub reactions: Vec<ReactionCount>,
    /// Whether there may be more of them, since the pages that say whose a ban hides are not at hand.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncounted: bool,
    /// Whether the body can be shown.
    pub status: PostStatus,
    /// Whether it is unavailable because the group's seal withholds its body.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withheld: bool,
    /// The encoded record, exactly when the post is available.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<Blob>,
}

impl PostView {
    /// The post without its body, so `Unavailable` at best. `page` gives whichever of
    /// [`Mark::hidden_reactor_pages`] are held. A count that needs one that is not is the least that it can be.
    pub fn new<'a>(
        at: PostAt,
        wrapper: &Wrapper,
        mark: Option<&Mark>,
        core: &Core,
        page: impl Fn(PageKey) -> Option<&'a Page>,
    ) -> Self {
        let (version, content) = wrapper.current(mark);
        let status = PostStatus::without_body(wrapper, mark, core);
        let (reactions, uncounted) =
            mark.map_or_else(Default::default, |it| shown(at, it, core, page));
        Self {
            uri: wrapper.uri(),
            cid: content.cid,
            version,
            seq: wrapper.seq,
            index: at.index,
            time: wrapper.time_ms,
            parent: wrapper.parent,
            replies: mark.map_or(0, |mark| mark.replies),
            reactions,
            uncounted,
            status,
            withheld: status == PostStatus::Unavailable && wrapper.is_withheld(mark, core),
            body: None,
        }
    }

    /// Makes the post available, if it may be shown and `body` is the one that it pins.
    pub fn fill(&mut self, body: Blob) {
        if self.status == PostStatus::Unavailable && !self.withheld && Cid::of(&body) == self.cid {
            (self.status, self.body) = (PostStatus::Available, Some(body));
        }
    }
}

/// Spellings that read the same, which version 1 of the rules kept apart, are counted as one. It also
/// says whether a page was lacking.
#[expect(clippy::indexing_slicing, reason = "it was just found or added")]
fn shown<'a>(
    at: PostAt,
    mark: &Mark,
    core: &Core,
    page: impl Fn(PageKey) -> Option<&'a Page>,
) -> (Vec<ReactionCount>, bool) {
    if mark.reactions.is_empty() {
        return (Vec::new(), false);
    }
    let hidden = core.hidden_reactors();
    let (mut unlisted, mut is_whole) = (HiddenGivers::default(), true);
    for key in mark.hidden_reactor_pages(at, core) {
        match page(key) {
            Some(page) => unlisted.add(page, &hidden),
            None => is_whole = false,
        }
    }
    let sure = |reaction: &Reaction, left_out: &[MemberNo]| match is_whole {
        true => unlisted.shown(reaction, left_out),
        false => reaction.least_without(left_out),
    };
    let (mut counts, mut firsts) = (Vec::<ReactionCount>::new(), Vec::new());
    for reaction in &mark.reactions {
        let count = sure(reaction, &hidden);
        if count == 0 {
            continue;
        }
        let key = reaction.kind();
        if let Some(place) = firsts.iter().position(|(first, _)| *first == key) {
            // Someone who gave two spellings counts once.
            let mut uncounted = [&hidden[..], firsts[place].1].concat();
            uncounted.sort_unstable();
            counts[place].count = counts[place]
                .count
                .saturating_add(sure(reaction, &uncounted));
        } else {
            let emoji = reaction.emoji.to_string();
            counts.push(ReactionCount { emoji, count });
            firsts.push((key, &reaction.members[..]));
        }
    }
    (most_given(counts), !is_whole)
}

/// An unban brings reactions back whose room has been given to others. Those with the most givers
/// are then shown, and among equals the oldest.
fn most_given(counts: Vec<ReactionCount>) -> Vec<ReactionCount> {
    if counts.len() <= limits::EMOJIS {
        return counts;
    }
    let mut ranked = Vec::from_iter(counts.into_iter().enumerate());
    ranked.sort_by_key(|(_, it)| Reverse(it.count));
    ranked.truncate(limits::EMOJIS);
    ranked.sort_by_key(|(place, _)| *place);
    ranked.into_iter().map(|(_, it)| it).collect()
}
