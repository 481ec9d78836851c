//! Finding the posts that match a query, for one member.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use hearth_client::View;
use hearth_core::page::{Core, PAGE_ROWS};
use hearth_core::wire::call::{Absent, BodyRef, GetBodies};
use hearth_core::{Did, Invalid, PageKey, PostAt, Seq, limits, text};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::filling::is_full;
use super::indexer::Indexer;
use super::meanwhile::Meanwhile;
use super::{Folding, Query, Search, Words, blocking};
use crate::Error;
use crate::api::{Coverage, FoundPosts, SearchPosts};
use crate::members::Member;
use crate::store::directives;
use crate::store::index::{Filter, Hit};
use crate::views::{CONFIRM_PATIENCE, Visit, channel_in};

/// Bytes in a query.
const QUERY_BYTES: usize = 1024;
/// How long the first search of a group waits for its index, which is long enough for a small one.
const FIRST_PATIENCE: Duration = Duration::from_millis(1500);
const LOOK_PERIOD: Duration = Duration::from_millis(20);
/// How long a search waits on a silent line to hear which of its matches the host withholds.
const HOST_PATIENCE: Duration = Duration::from_secs(1);

/// Where one page of matches is. It holds no text.
#[derive(Clone)]
pub(crate) struct Found {
    /// Newest first.
    pub(crate) hits: Vec<Hit>,
    /// The `before` of the next page, if there is one.
    pub(crate) before: Option<Seq>,
    pub(crate) coverage: Coverage,
}

impl Search {
    pub(crate) async fn search_posts(
        self: &Arc<Self>,
        member: &Member,
        request: SearchPosts,
    ) -> Result<FoundPosts, Error> {
        Invalid::within(
            "a query's length in bytes",
            request.query.len(),
            QUERY_BYTES,
        )?;
        let query = Query::new(&request.query);
        if query.is_empty() {
            return Err(Error::Invalid(
                "give a word to search for, or from:NAME or in:CHANNEL".into(),
            ));
        }
        let group = self.views.group_named(member, &request.group).await?;
        let mut visit = self.views.visit(member, group, CONFIRM_PATIENCE).await?;
        if let [channel] = &query.channels[..] {
            let log = self.views.log_of(member, group, channel).await?;
            if log != group {
                visit = self.views.visit(member, log, CONFIRM_PATIENCE).await?;
            }
        }
        let limit = (request.limit as usize).clamp(1, limits::CALL_ITEMS);
        let meanwhile = Mutex::new(Meanwhile::begin(&mut self.link.lock(), visit)?);
        let filter = self.filter(visit, &query, request.before).await?;
        let (words, only) = (&query.words, filter.clone());
        let mut found = self.find_by(visit, only, words, limit).await?;
        let choose = || {
            let (late, known) = meanwhile.lock().places(&filter, words);
            let hits = Vec::from_iter(found.hits.iter().map(|it| it.at));
            let mut seen = BTreeSet::from_iter(hits.iter().copied());
            let late = Vec::from_iter(late.into_iter().filter(|at| seen.insert(*at)));
            let count = late.len();
            ([late, hits].concat(), (count, known))
        };
        let (mut as_of, shown, (late, known)) = self.views.posts_chosen(visit, choose).await?;
        as_of.stale |= found.coverage.complete && (known < as_of.seq || shown.len() < late);

        // One answer has room for only so many posts. The rest begin the next page.
        let cut = found.hits.get(shown.len().saturating_sub(late));
        let mut before = cut.map(|it| it.seq + 1).or(found.before);
        let (mut posts, mut unshown, mut folding) = (Vec::new(), 0, Folding::default());
        for (row, post) in shown.into_iter().enumerate() {
            match post {
                Some(it) if !filter.admits(it.post.seq, &it.post.author) => {}
                Some(it) if Some(it.post.seq) < before || it.post.is_withdrawn() => {}
                Some(it) if it.post.is_available() => {
                    let is_match = words.are_in(&folding.of(it.post.texts()));
                    posts.extend(is_match.then_some(it));
                }
                _ if row < late => {
                    found.coverage.unavailable += 1;
                    found.coverage.complete = false;
                }
                _ => unshown += 1,
            }
        }
        posts.sort_by_key(|it| Reverse(it.post.seq));
        if let Some(next) = posts.get(limit) {
            before = Some(next.post.seq + 1);
            posts.truncate(limit);
        }
        Ok(FoundPosts {
            as_of,
            posts,
            before,
            unshown,
            coverage: found.coverage,
        })
    }

    /// The newest posts before an entry that match. Whoever shows them must check each against the view.
    pub(crate) async fn find(
        self: &Arc<Self>,
        visit: Visit<'_>,
        query: &Query,
        before: Option<Seq>,
        limit: usize,
    ) -> Result<Found, Error> {
        let filter = self.filter(visit, query, before).await?;
        self.find_by(visit, filter, &query.words, limit).await
    }

    async fn find_by(
        self: &Arc<Self>,
        visit: Visit<'_>,
        filter: Filter,
        words: &Words,
        limit: usize,
    ) -> Result<Found, Error> {
        // The index keeps a suspended group's words, and even a count of matches would tell of them.
        if self.link.lock().client().directives().suspend(visit.group) {
            return Err(directives::refusal());
        }
        let indexer = self.indexer(visit.group);
        let indexed = match &indexer {
            Some(indexer) => self.find_in_index(indexer, &filter, words, limit + 1).await,
            None => None,
        };
        let (hits, mut coverage) =
            indexed.unwrap_or_else(|| (Vec::new(), self.no_coverage(indexer.is_some())));
        let mut hits = BTreeMap::from_iter(hits.into_iter().map(|it| (it.seq, it)));
        if !coverage.complete {
            let held = self.find_in_view(visit, filter, words.clone()).await?;
            hits.extend(held.into_iter().map(|it| (it.seq, it)));
        }
        let has_more = hits.len() > limit;
        let mut hits = Vec::from_iter(hits.into_values().rev().take(limit));
        let before = hits.last().filter(|_| has_more).map(|it| it.seq);
        let withheld = self.drop_refused(visit, indexer, &mut hits).await;
        coverage.unavailable = coverage.unavailable.max(withheld);
        coverage.complete &= withheld == 0;
        visit.view(&mut self.link.lock())?;
        Ok(Found {
            hits,
            before,
            coverage,
        })
    }

    async fn filter(
        &self,
        visit: Visit<'_>,
        query: &Query,
        before: Option<Seq>,
    ) -> Result<Filter, Error> {
        let core = visit.view(&mut self.link.lock())?.0.core().cloned();
        let core = core.ok_or_else(|| self.views.unseen(visit))?;
        let number = |name: &String| match channel_in(&core, name)? {
            it if it.private.is_some() => Err(Error::NotFound(format!(
                "#{} is private, and is searched by itself",
                it.name
            ))),
            it => Ok(core.channel(&it.id).map(|it| it.0)),
        };
        let channels = query
            .channels
            .iter()
            .filter_map(|it| number(it).transpose());
        let channels = channels.collect::<Result<BTreeSet<_>, Error>>()?;
        let mut authors = HashSet::new();
        for name in &query.authors {
            authors.extend(self.authors_called(visit, name).await?);
        }
        Ok(Filter {
            authors: (!authors.is_empty()).then_some(authors),
            channels: (!channels.is_empty()).then_some(channels),
            hidden: hidden_authors(&core),
            before,
        })
    }

    /// Those with exactly this name, or else all whose name or tag has these words.
    async fn authors_called(&self, visit: Visit<'_>, name: &str) -> Result<Vec<Did>, Error> {
        if let Some(did) = name
            .parse()
            .ok()
            .or((name == "me").then_some(visit.member.did))
        {
            return Ok(vec![did]);
        }
        let directory = self
            .views
            .directory(visit.member, &visit.group.to_string())
            .await?;
        let (mut found, folded) = (Vec::from_iter(directory.find(name)), text::fold(name));
        if found.iter().any(|it| it.shown() == folded) {
            found.retain(|it| it.shown() == folded);
        }
        if found.is_empty() {
            return Err(Error::NotFound(format!(
                "nobody in this group is called \"{name}\"; check what follows from:"
            )));
        }
        Ok(found.iter().map(|it| it.info.did).collect())
    }

    /// That of a search with no index, which may be about to get a new one.
    fn no_coverage(&self, indexing: bool) -> Coverage {
        let since = Some(self.link.lock().host_time_ms());
        Coverage {
            complete: false,
            indexing,
            percent: 0,
            posts: 0,
            since,
            unavailable: 0,
        }
    }

    /// `None` means that the index is being discarded.
    async fn find_in_index(
        &self,
        indexer: &Arc<Indexer>,
        filter: &Filter,
        words: &Words,
        limit: usize,
    ) -> Option<(Vec<Hit>, Coverage)> {
        let patience = indexer
            .searched()
            .map_or(FIRST_PATIENCE, |_| Duration::ZERO);
        let deadline = Instant::now() + patience;
        indexer.note_search(Instant::now());
        loop {
            let (filter, words, share_bytes) = (
                filter.clone(),
                words.clone(),
                self.share_bytes(indexer.group),
            );
            let may_wait = Instant::now() < deadline && self.link.lock().trouble().is_none();
            let found = indexer.with(move |indexer, index| {
                indexer.take_in(index)?;
                let (extent, gap) = (index.extent, indexer.gap(index));
                let size_bytes = index.size_bytes()?;
                let goes_back = extent.filled > 1 && !is_full(size_bytes, share_bytes);
                // One that has outgrown its share is about to be made anew.
                let indexing =
                    goes_back || size_bytes > share_bytes || gap > 0 || index.has_unasked()?;
                if indexing && may_wait || indexer.is_ending() {
                    return Ok(None);
                }
                let unavailable = index.count_lacking(&filter.hidden)?;
                let coverage = Coverage {
                    complete: !indexing && extent.filled <= 1 && unavailable == 0,
                    indexing,
                    percent: ((extent.last + 1 - extent.filled) * 100 / (extent.last + gap).max(1))
                        as u8,
                    posts: extent.texts,
                    since: (extent.filled > 1).then_some(extent.since_ms),
                    unavailable,
                };
                let hits = index.find(&filter, words.roots(), |it| words.are_in(it), limit)?;
                Ok(Some((hits, coverage)))
            });
            let found = found
                .await
                .inspect_err(|error| tracing::debug!("{error}"))
                .ok()?;
            if found.is_some() || indexer.is_ending() {
                return found;
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    /// The matches among the few megabytes that the view holds, which the index may lack.
    async fn find_in_view(
        &self,
        visit: Visit<'_>,
        filter: Filter,
        words: Words,
    ) -> Result<Vec<Hit>, Error> {
        let keys = Vec::from_iter(visit.view(&mut self.link.lock())?.0.pages().map(|it| it.0));
        let mut held = Vec::new();
        for key in keys {
            if let PageKey::Timeline(channel, page) = key
                && filter
                    .channels
                    .as_ref()
                    .is_none_or(|it| it.contains(&channel))
            {
                // The link is held for one page at a time, so that the group goes on meanwhile.
                let mut link = self.link.lock();
                let (view, _) = visit.view(&mut link)?;
                let places = (page * PAGE_ROWS..(page + 1) * PAGE_ROWS)
                    .map(|index| PostAt { channel, index });
                held.extend(places.filter_map(|at| shown_body(view, at)));
            }
        }
        blocking(move || {
            let mut folding = Folding::default();
            held.retain(|(hit, bytes)| {
                filter.admits(hit.seq, &hit.body.uri.owner) && words.are_in(&folding.of_body(bytes))
            });
            Ok(held.into_iter().map(|it| it.0).collect())
        })
        .await
    }

    /// No entry tells of a purge. So the host is asked for the matches, and those that it refuses leave the
    /// results and the index. Returns how many of them are only withheld. A match that has been replaced stays,
    /// since its new version may match too.
    async fn drop_refused(
        &self,
        visit: Visit<'_>,
        indexer: Option<Arc<Indexer>>,
        hits: &mut Vec<Hit>,
    ) -> u64 {
        let group = visit.group;
        hits.retain(|it| !self.link.lock().client().is_barred(group, &it.body.uri));
        if hits.is_empty() {
            return 0;
        }
        let question = GetBodies {
            group,
            refs: hits.iter().map(|it| it.body).collect(),
            hidden: false,
        };
        let reply = self
            .link
            .call_within(HOST_PATIENCE, &visit.member.device, question)
            .await;
        let absent = reply
            .into_iter()
            .filter(|it| !it.stale)
            .flat_map(|it| it.absent);
        let absent = Vec::from_iter(absent.filter(|it| it.why != Absent::Replaced));
        let withheld = absent.iter().filter(|it| it.why == Absent::Withheld);
        let withheld = withheld.count() as u64;
        let absent = HashSet::<BodyRef>::from_iter(absent.iter().map(|it| it.body));
        let refused = Vec::from_iter(hits.extract_if(.., |it| absent.contains(&it.body)));
        if let Some(indexer) = indexer.filter(|_| !refused.is_empty()) {
            let forget = indexer.with(move |_, index| {
                index.change(|index| refused.iter().try_for_each(|it| index.forget(&it.body.uri)))
            });
            // A failure has the whole index discarded.
            forget.await.ok();
        }
        withheld
    }
}

fn hidden_authors(core: &Core) -> Vec<Did> {
    core.hidden.iter().map(|it| it.did).collect()
}

fn shown_body(view: &View, at: PostAt) -> Option<(Hit, hearth_core::Blob)> {
    let (wrapper, mark) = view.marked(at).ok()??;
    let (uri, cid) = (wrapper.uri(), wrapper.showable(mark, view.core()?)?.cid);
    let (seq, body) = (wrapper.seq, BodyRef { uri, cid });
    Some((Hit { seq, at, body }, view.body(body)?))
}
