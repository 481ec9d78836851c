//! Searching a view. It holds a few megabytes of text, so they are read through each time: an index
//! would be one more copy for a retraction to erase.

use std::cmp::Reverse;

use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::PostView;
use hearth_core::{Page, PageKey, PostAt, Record, text};

use super::{Group, Shown};
use crate::Error;

/// Results shown.
pub(in crate::web) const FOUND: usize = 50;
/// Words that count in a query.
const WORDS: usize = 16;

/// Words that a post must all have, in its text or its files' names. Case, accents and the way that
/// letters are composed do not count.
#[derive(Clone)]
pub(in crate::web) struct Query(Vec<String>);

impl Query {
    pub(in crate::web) fn new(words: &str) -> Self {
        let words = text::fold(words);
        Self(
            words
                .split_whitespace()
                .take(WORDS)
                .map(Into::into)
                .collect(),
        )
    }

    pub(in crate::web) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn matches(&self, body: &[u8]) -> bool {
        let Some(record) = Record::read(body) else {
            return false;
        };
        let names = record.attachments.iter().map(|file| &file.name);
        let texts = names.chain([&record.text]).filter(|_| !self.is_empty());
        let texts: Vec<_> = texts.map(|it| text::fold(it)).collect();
        (self.0.iter()).all(|word| texts.iter().any(|text| text.contains(word)))
    }
}

impl Group<'_> {
    /// The newest posts that match, newest first.
    pub(in crate::web) async fn search(&self, query: &Query) -> Result<Vec<Shown>, Error> {
        let pages = self.view(|view| {
            let timelines = view.pages().filter_map(|page| match page {
                (PageKey::Timeline(channel, page), Page::Timeline(rows)) => {
                    Some((Reverse(rows.last()?.seq), channel, page))
                }
                _ => None,
            });
            Some(timelines.collect::<Vec<_>>())
        });
        let mut pages = pages.unwrap_or_default();
        let mut found: Vec<(_, PostView, _)> = Vec::new();
        pages.sort_unstable();
        for (Reverse(newest), channel, page) in pages {
            // Channels' pages overlap in time, so a later one may yet have newer posts.
            if (found.get(FOUND - 1)).is_some_and(|(_, last, _)| last.seq > newest) {
                break;
            }
            // The link is held for one page at a time, so that the group goes on meanwhile.
            let indexes = (page * PAGE_ROWS..(page + 1) * PAGE_ROWS).rev();
            let places = indexes.map(|index| PostAt { channel, index });
            let posts: Option<Vec<_>> =
                self.view(|view| Some(places.filter_map(|at| view.post(at)).collect()));
            for post in posts.unwrap_or_default() {
                if post.body.as_ref().is_some_and(|body| query.matches(body)) {
                    found.push((channel, post, false));
                }
            }
            found.sort_by_key(|(_, post, _)| Reverse(post.seq));
            found.truncate(FOUND);
            tokio::task::coop::consume_budget().await;
        }
        let mut found = self.show(found).await?;
        found.retain(|shown| shown.text().is_some());
        Ok(found)
    }
}
