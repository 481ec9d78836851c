//! Searching a view. It holds a few megabytes of text, so they are read through whenever it has changed:
//! an index would be one more copy for a retraction to erase.
//!
//! A [`Sweep`] goes through each channel's newest posts, and on request through older ones. They pass through
//! the view, and the tab keeps only the places of those that match.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::{PostStatus, PostView};
use hearth_core::{ChannelNo, GroupId, PageKey, PostAt, Record, Seq, text};

use super::{Group, Shown};
use crate::Error;
use crate::views::directory::words_of;

/// Results shown.
pub(in crate::web) const FOUND: usize = 50;
/// A query's first words, which sift the posts. The rest are looked for only in those that have these.
const WORDS: usize = 16;
/// The most words whose folding one search remembers, and the longest.
const KNOWN_WORDS: usize = 50_000;
const KNOWN_WORD_BYTES: usize = 64;
/// The newest matches that are kept.
const MATCHES: usize = 1000;
/// The newest posts of each channel, which are fetched unasked if the view lacks them.
const NEWEST: u32 = 50;
/// The posts that a sweep fetches at a time, and goes through each time that the member asks.
const STEP: u32 = 4 * PAGE_ROWS;
const REACH: u64 = 10_000;

/// Words that a post must all have, in its text or its files' names. Case, accents and the way that
/// letters are composed do not count.
#[derive(Clone, PartialEq)]
pub(in crate::web) struct Query(Vec<String>);

impl Query {
    pub(in crate::web) fn new(words: &str) -> Self {
        Self(words_of(words))
    }

    pub(in crate::web) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether each word is in one of these texts.
    pub(in crate::web) fn is_in<'a>(&self, texts: impl Iterator<Item = &'a str>) -> bool {
        let texts: Vec<_> = texts.map(text::fold).collect();
        (self.0.iter()).all(|word| texts.iter().any(|text| text.contains(word)))
    }
}

/// Holds many texts against one query. It has words of those texts, so it lasts for one rendering only.
pub(super) struct Sieve {
    query: Query,
    /// Which of the query's words each word that it has met contains, as bits. Folding a word takes far longer than
    /// looking it up.
    known: HashMap<String, u32>,
}

impl Sieve {
    pub(super) fn new(query: &Query) -> Self {
        let (query, known) = (query.clone(), HashMap::new());
        Self { query, known }
    }

    fn fits(&mut self, post: &PostView) -> bool {
        post.body.as_ref().is_some_and(|body| self.matches(body))
    }

    pub(super) fn matches(&mut self, body: &[u8]) -> bool {
        let Some(record) = Record::read(body) else {
            return false;
        };
        let names = record.attachments.iter().map(|file| &file.name);
        let texts = names.chain([&record.text]);
        let found = texts
            .clone()
            .fold(0, |found, text| found | self.found_in(text));
        let words = self.query.0.len();
        found.count_ones() as usize == words.min(WORDS)
            && (words <= WORDS || self.query.is_in(texts.map(String::as_str)))
    }

    fn found_in(&mut self, text: &str) -> u32 {
        let in_folded = |folded: String| {
            let words = self.query.0.iter().take(WORDS).enumerate();
            words.fold(0, |found, (bit, word)| {
                found | u32::from(folded.contains(word)) << bit
            })
        };
        if text.is_ascii() {
            return in_folded(text.to_ascii_lowercase());
        }
        let mut found = 0;
        for word in text.split_ascii_whitespace() {
            found |= self.known.get(word).copied().unwrap_or_else(|| {
                let found = in_folded(text::fold(word));
                if self.known.len() < KNOWN_WORDS && word.len() <= KNOWN_WORD_BYTES {
                    self.known.insert(word.into(), found);
                }
                found
            });
        }
        found
    }
}

/// How far one search has gone back through a group's channels.
#[derive(Default)]
pub(in crate::web) struct Sweep {
    /// The group, its epoch and the words.
    of: Option<(GroupId, Option<u32>, Query)>,
    /// The number and the index of the oldest post that it has been through, in each channel.
    reached: HashMap<ChannelNo, (Seq, u32)>,
    /// How many posts it has been through, with or without their texts.
    passed: u64,
    matches: Matches,
}

#[derive(Clone, Default)]
pub(in crate::web) struct Matches {
    places: BTreeMap<Reverse<Seq>, PostAt>,
    /// How many posts had their text at hand, or have none to show.
    searched: u64,
}

impl Matches {
    fn consider(&mut self, sieve: &mut Sieve, channel: ChannelNo, post: &PostView) {
        self.searched += u64::from(post.status != PostStatus::Unavailable);
        if sieve.fits(post) {
            let index = post.index;
            self.places
                .insert(Reverse(post.seq), PostAt { channel, index });
        }
        if self.places.len() > MATCHES {
            self.places.pop_last();
        }
    }
}

/// A page of what a search has found, and how far it has looked.
pub(in crate::web) struct Results {
    /// Newest first.
    pub(in crate::web) posts: Vec<Shown>,
    /// How many matches are before the next page, if there is one.
    pub(in crate::web) next: Option<usize>,
    /// Whether older matches are left out, since there are so many.
    pub(in crate::web) is_full: bool,
    /// How many posts were searched, and how many the group has as far as is known.
    pub(in crate::web) searched: u64,
    pub(in crate::web) total: Option<u64>,
    /// Whether it is still going on, and if not, whether it could.
    pub(in crate::web) is_sweeping: bool,
    pub(in crate::web) has_further: bool,
}

impl Group<'_> {
    /// The posts that match, after the newest `skip`.
    pub(in crate::web) async fn search(
        &self,
        query: &Query,
        skip: usize,
    ) -> Result<Results, Error> {
        let channels = self.view(|view| Some(view.core()?.channels.clone()));
        let extents = Vec::from_iter(channels.iter().flatten().map(|it| self.extent(it.id)));
        let total = extents.iter().map(|it| Some(u64::from((*it)?.1))).sum();
        let extents = Vec::from_iter(extents.into_iter().flatten());
        let version = (self.look.home.link.lock().followed(self.id)).map(|it| it.upkeep.version());
        let asked = (
            self.id,
            query.clone(),
            version.filter(|_| channels.is_some()),
        );
        let anew = async { Ok(self.search_view(query).await) };
        let mut matches = self.look.tab.view_matches.of(asked, anew).await?;
        let (is_sweeping, has_further) = {
            let sweep = &mut *self.look.tab.sweep.lock();
            let is_sweeping = self.sweep(sweep, query, &extents);
            matches.places.extend(&sweep.matches.places);
            matches.searched = matches.searched.max(sweep.matches.searched);
            (is_sweeping, sweep.next(&extents).is_some())
        };
        let page = || matches.places.values().copied().skip(skip).take(FOUND);
        let room = self.room_at(page());
        let held = page()
            .take(room)
            .flat_map(|at| self.held(at.channel, at.index..at.index + 1));
        let mut sieve = Sieve::new(query);
        let held = held.filter(|(_, post, _)| sieve.fits(post)).collect();
        let mut posts = self.show(held).await?;
        posts.retain(|shown| shown.text().is_some());
        Ok(Results {
            posts,
            next: Some(skip.saturating_add(room)).filter(|next| *next < matches.places.len()),
            is_full: matches.places.len() >= MATCHES,
            searched: matches.searched,
            total,
            is_sweeping,
            has_further,
        })
    }

    async fn search_view(&self, query: &Query) -> Matches {
        let pages = self.view(|view| Some(Vec::from_iter(view.pages().map(|(key, _)| key))));
        let (mut matches, mut sieve) = (Matches::default(), Sieve::new(query));
        for key in pages.unwrap_or_default() {
            let PageKey::Timeline(channel, page) = key else {
                continue;
            };
            // The link is held for one page at a time, so that the group goes on meanwhile.
            let indexes = page * PAGE_ROWS..(page + 1) * PAGE_ROWS;
            let places = indexes.map(|index| PostAt { channel, index });
            let posts: Option<Vec<_>> =
                self.view(|view| Some(places.filter_map(|at| view.post(at).ok()?).collect()));
            for post in posts.unwrap_or_default() {
                matches.consider(&mut sieve, channel, &post);
            }
            tokio::task::coop::consume_budget().await;
        }
        matches
    }

    /// Goes on as far as the member has asked. Returns whether it waits for the host.
    fn sweep(&self, sweep: &mut Sweep, query: &Query, extents: &[(ChannelNo, u32)]) -> bool {
        let of = Some((self.id, self.view(|view| view.epoch()), query.clone()));
        if sweep.of != of {
            *sweep = Sweep {
                of,
                ..Sweep::default()
            };
        }
        let is_online = self.look.home.link.lock().trouble().is_none();
        let mut sieve = Sieve::new(query);
        while is_online && let Some((channel, end)) = sweep.next(extents) {
            let step = match sweep.reached.contains_key(&channel) {
                false => NEWEST,
                true if sweep.passed < REACH * u64::from(self.look.place.further) => STEP,
                true => break,
            };
            let start = end - self.room_for(channel, &(end.saturating_sub(step)..end));
            let posts = self.held(channel, start..end);
            if posts.len() < (start..end).len() || posts.iter().any(|(.., loading)| *loading) {
                return true;
            }
            for (_, post, _) in &posts {
                sweep.matches.consider(&mut sieve, channel, post);
            }
            sweep.passed += posts.len() as u64;
            let oldest = posts.first().map_or(0, |it| it.1.seq);
            sweep.reached.insert(channel, (oldest, start));
        }
        false
    }
}

impl Sweep {
    /// The channel in which it has gone back least far, and the index that it has reached there.
    fn next(&self, extents: &[(ChannelNo, u32)]) -> Option<(ChannelNo, u32)> {
        let reached = extents.iter().map(|&(channel, count)| {
            let (seq, end) = *self.reached.get(&channel).unwrap_or(&(Seq::MAX, count));
            (seq, channel, end)
        });
        let (_, channel, end) = reached.filter(|(.., end)| *end > 0).max()?;
        Some((channel, end))
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Blob, Salt};
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_word_of_a_long_query_counts() {
        let text = Vec::from_iter((10..50).map(|it| it.to_string())).join(" ");
        let body = Blob::of(&Record::post(text.clone(), Salt([0; 16])));
        let finds = |words: &str| Sieve::new(&Query::new(words)).matches(&body);
        assert!(finds(&text) && !finds(&format!("{text} kiln")));
    }

    #[test]
    fn folding_word_by_word_finds_what_folding_the_whole_text_does() {
        let pieces = [
            "a", "B", "É", "e", "\u{301}", "ß", "ﬁ", "Ё", "ς", "Σ", " ", "\n", "\u{a0}",
            "\u{200d}", "👍", "İ",
        ];
        let mut rng = SmallRng::seed_from_u64(1);
        let mut draw = |most| {
            let length = rng.random_range(0..most);
            String::from_iter((0..length).map(|_| *pieces.choose(&mut rng).unwrap()))
        };
        for _ in 0..200 {
            let query = Query::new(&draw(4));
            let mut sieve = Sieve::new(&query);
            for text in (0..30).map(|_| draw(12)) {
                let body = Blob::of(&Record::post(text.clone(), Salt([0; 16])));
                let is_in = query.is_in([&*text].into_iter());
                assert_eq!(sieve.matches(&body), is_in, "{:?} in {text:?}", query.0);
            }
        }
    }
}
