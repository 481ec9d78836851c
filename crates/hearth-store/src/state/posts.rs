//! Reading posts by id, without their neighbours.
//!
//! A stored timeline page is made from the log, which takes a pass over all channels' entries between its first
//! post and its last. A wrapper only repeats its entry, so a few posts are read from their own entries instead.

#![cfg_attr(not(test), deny(clippy::indexing_slicing, clippy::unwrap_used))]

use hearth_core::page::{Mark, Wrapper};
use hearth_core::rules::{Decided, Made};
use hearth_core::{EditId, Effect, PageKey, PostAt, Seq};

use super::GroupReader;
use super::stored::Stored;
use super::veil::Seen;
use crate::Error;

/// A timeline page is made, and cached, if this many of its posts are wanted.
const MANY_POSTS: usize = 8;

/// A post as it is now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Post {
    /// Where it is.
    pub at: PostAt,
    /// How it was admitted.
    pub wrapper: Wrapper,
    /// What has happened to it since.
    pub mark: Option<Mark>,
}

/// A post, as far as it has been found.
struct Found {
    at: PostAt,
    seq: Seq,
    wrapper: Option<Wrapper>,
    mark: Option<Option<Mark>>,
}

impl GroupReader {
    /// Posts by id, and a number that they are as of. A post newer than the call may be missing.
    pub fn posts(&self, ids: &[EditId]) -> Result<(Seq, Vec<Option<Post>>), Error> {
        let place = |decided| match decided {
            Some(Decided::Saved {
                seq,
                made: Made::Post(at, _),
            }) => Some((at, seq)),
            _ => None,
        };
        let places = Vec::from_iter(self.decided(ids)?.1.into_iter().map(place));
        let mut sorted = Vec::from_iter(places.iter().flatten().copied());
        sorted.sort_unstable();
        sorted.dedup();
        let held = |group: Option<Seen>| {
            Vec::from_iter(sorted.iter().map(|&(at, seq)| Found {
                at,
                seq,
                wrapper: group.and_then(|it| it.wrapper(at)),
                mark: group.and_then(|it| it.mark(at)),
            }))
        };
        let (seq, found) = self.read(
            |group| held(Some(group)),
            |stored, _, found| {
                let mut found = found.unwrap_or_else(|_| held(None));
                let share_pages =
                    |a: &Found, b: &Found| PageKey::marks(a.at) == PageKey::marks(b.at);
                (found.chunk_by_mut(share_pages)).try_for_each(|it| load(stored, it))?;
                Ok(found)
            },
        )?;
        let mut found = found.unwrap_or_default();
        self.read_wrappers(&mut found)?;
        let post = |(at, _)| {
            let found = found.get(found.binary_search_by_key(&at, |it| it.at).ok()?)?;
            let (wrapper, mark) = (found.wrapper.clone()?, found.mark.clone()?);
            Some(Post { at, wrapper, mark })
        };
        Ok((
            seq,
            places.into_iter().map(|it| it.and_then(post)).collect(),
        ))
    }

    /// Takes the wrappers that are still missing from their entries.
    fn read_wrappers(&self, found: &mut [Found]) -> Result<(), Error> {
        let mut missing = Vec::from_iter(found.iter_mut().filter(|it| it.wrapper.is_none()));
        missing.sort_unstable_by_key(|it| it.seq);
        let entries = self.entries(&Vec::from_iter(missing.iter().map(|it| it.seq)))?;
        for (post, entry) in missing.into_iter().zip(entries) {
            post.wrapper = match &entry.effect {
                Effect::Post(posted) if posted.at == post.at => Some(Wrapper::new(&entry, posted)),
                _ => {
                    return Err(Error::Damaged(
                        "a verdict names an entry that is not its post",
                    ));
                }
            };
        }
        Ok(())
    }
}

/// Loads what memory lacks of some posts of one page.
fn load(stored: &Stored, posts: &mut [Found]) -> Result<(), Error> {
    let Some(&Found { at, .. }) = posts.first() else {
        return Ok(());
    };
    if posts.iter().any(|it| it.mark.is_none()) {
        let marks = stored.page(PageKey::marks(at))?;
        for post in posts.iter_mut() {
            (post.mark).get_or_insert_with(|| marks.mark(post.at).cloned());
        }
    }
    let timeline = match posts.iter().filter(|it| it.wrapper.is_none()).count() {
        0 => None,
        1..MANY_POSTS => stored.cached_timeline(PageKey::timeline(at)),
        _ => Some(stored.page(PageKey::timeline(at))?),
    };
    for post in posts.iter_mut().filter(|it| it.wrapper.is_none()) {
        post.wrapper = timeline
            .as_ref()
            .and_then(|it| it.wrapper(post.at))
            .cloned();
    }
    Ok(())
}
