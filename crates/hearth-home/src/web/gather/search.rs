//! Searching a view. It holds a few megabytes of text, so they are read through each time: an index
//! would be one more copy for a retraction to erase.

use std::cmp::Reverse;

use hearth_core::page::PAGE_ROWS;
use hearth_core::{Page, PageKey, PostAt};

use super::{Group, Shown};
use crate::Error;
use crate::views::text_of;

/// Results shown.
pub(in crate::web) const FOUND: usize = 50;
/// Words that count in a query.
const WORDS: usize = 16;

/// Words that a text must all have, in any case.
pub(in crate::web) struct Query(Vec<String>);

impl Query {
    pub(in crate::web) fn new(text: &str) -> Self {
        Self(
            text.split_whitespace()
                .take(WORDS)
                .map(str::to_lowercase)
                .collect(),
        )
    }

    pub(in crate::web) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn matches(&self, text: &str) -> bool {
        let text = text.to_lowercase();
        self.0.iter().all(|word| text.contains(word))
    }

    /// The longest run of ASCII in it, which the database can look for.
    pub(super) fn hint(&self) -> String {
        let runs = self
            .0
            .iter()
            .flat_map(|word| word.split(|it: char| !it.is_ascii()));
        runs.max_by_key(|run| run.len()).unwrap_or_default().into()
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
        let (mut pages, mut found) = (pages.unwrap_or_default(), Vec::new());
        pages.sort_unstable();
        for (_, channel, page) in pages {
            // The link is held for one page at a time, so that the group goes on meanwhile.
            let indexes = (page * PAGE_ROWS..(page + 1) * PAGE_ROWS).rev();
            let places = indexes.map(|index| PostAt { channel, index });
            let posts: Option<Vec<_>> =
                self.view(|view| Some(places.filter_map(|at| view.post(at)).collect()));
            for post in posts.unwrap_or_default() {
                let text = post.body.as_deref().and_then(text_of);
                if text.is_some_and(|text| query.matches(&text)) {
                    found.push((channel, post, false));
                }
            }
            if found.len() >= FOUND {
                break;
            }
            tokio::task::coop::consume_budget().await;
        }
        found.sort_by_key(|(_, post, _)| Reverse(post.seq));
        found.truncate(FOUND);
        let mut found = self.show(found).await?;
        found.retain(|shown| shown.text().is_some());
        Ok(found)
    }
}
