//! Going through a group's posts, a page at a time.

use hearth_core::page::PAGE_ROWS;
use hearth_core::{EditId, PageKey, PostAt};
use hearth_replica::machine::{Error, GroupReader};

use crate::door::Version;

/// How many posts each channel has.
#[expect(
    clippy::indexing_slicing,
    reason = "a read gives one result for each key"
)]
pub(super) fn counts(group: &GroupReader) -> Result<Vec<u32>, Error> {
    let (_, pages) = group.pages(&[PageKey::Core])?;
    let channels = pages[0].core().map_or(0, |core| core.channels.len());
    let (_, pages) = group.pages(&Vec::from_iter((0..).take(channels).map(PageKey::Count)))?;
    Ok(pages.iter().map(|it| it.count().unwrap_or(0)).collect())
}

/// The first place on each page of channels that have these counts.
pub(super) fn pages(counts: Vec<u32>) -> impl Iterator<Item = PostAt> {
    (0..).zip(counts).flat_map(|(channel, count)| {
        let indexes = (0..count).step_by(PAGE_ROWS as usize);
        indexes.map(move |index| PostAt { channel, index })
    })
}

/// Each post on the page that begins at `first`, with its current version.
#[expect(
    clippy::indexing_slicing,
    reason = "a read gives one result for each key"
)]
pub(super) fn posts(group: &GroupReader, first: PostAt) -> Result<Vec<(EditId, Version)>, Error> {
    let (_, rows) = group.pages(&[PageKey::timeline(first), PageKey::marks(first)])?;
    let places = (first.index..).map(|index| PostAt { index, ..first });
    let posts = places.take(PAGE_ROWS as usize).map_while(|at| {
        let wrapper = rows[0].wrapper(at)?;
        Some((wrapper.id, Version::current(wrapper, rows[1].mark(at))))
    });
    Ok(posts.collect())
}
