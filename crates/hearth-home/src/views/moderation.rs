//! The requests to join, and the audit log.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::View;
use hearth_core::{Entry, Page, PageKey, Seq};

use super::Views;
use super::deeds::{Whole, deed, subject, subject_number};
use super::{CONFIRM_PATIENCE, Visit};
use crate::Error;
use crate::api::{Audit, AuditEntry, ListAudit, ListRequests, Requests};
use crate::link::Link;
use crate::members::Member;

/// Acts in one reply. Each may be on a page of its own, and a view must hold them all at once.
const AUDIT_ENTRIES: u32 = 200;
/// Further acts that are searched for what one of those changed.
const LOOK_BACK: usize = 200;
/// How often a private group is tried by those who have asked to join it.
const KNOCK_PERIOD: Duration = Duration::from_secs(5);

impl Views {
    /// A private group tells an outsider nothing, so one learns of an approval by being let in.
    pub(crate) async fn keep_knocking(self: Arc<Self>) {
        loop {
            tokio::time::sleep(KNOCK_PERIOD).await;
            let knocking = self.link.lock().knocking();
            for (group, did) in knocking {
                if let Ok(member) = self.members.member(Some(did.as_str())).await {
                    self.visit(&member, group, CONFIRM_PATIENCE).await.ok();
                }
            }
        }
    }

    #[expect(clippy::expect_used, reason = "a shown view has its core")]
    pub(crate) async fn requests(
        &self,
        member: &Member,
        request: ListRequests,
    ) -> Result<Requests, Error> {
        let group = self.group_named(member, &request.group).await?;
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        let shown = {
            let mut link = self.link.lock();
            let (view, as_of) = visit.view(&mut link)?;
            let core = view.core().expect("a shown view has its core");
            let requests = core.door.requests.clone();
            Requests { as_of, requests }
        };
        self.driver.save_view(group).await;
        Ok(shown)
    }

    pub(crate) async fn audit(&self, member: &Member, request: ListAudit) -> Result<Audit, Error> {
        let group = self.group_named(member, &request.group).await?;
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        let (before, limit) = (
            request.before,
            request.limit.clamp(1, AUDIT_ENTRIES) as usize,
        );
        self.load_acts(visit, before, limit).await;
        let mut founding = None;
        let is_partial = |link: &mut Link| {
            let found = Search::of(link.client().view(group)?, before, limit).found;
            found.iter().find_map(|it| Whole::of(&it.effect))
        };
        if is_partial(&mut self.link.lock()).is_some() {
            let earlier = self.load_acts(visit, before, limit + LOOK_BACK);
            ((), founding) = tokio::join!(earlier, self.entry_at(visit, 1));
        }
        let audit = self.held_acts(visit, before, limit, founding)?;
        self.driver.save_view(group).await;
        Ok(audit)
    }

    /// The newest acts before an entry, as far as the view holds them.
    fn held_acts(
        &self,
        visit: Visit,
        before: Option<Seq>,
        limit: usize,
        founding: Option<Entry>,
    ) -> Result<Audit, Error> {
        let mut link = self.link.lock();
        let (view, mut as_of) = visit.view(&mut link)?;
        let Search {
            found, is_whole, ..
        } = Search::of(view, before, limit);
        as_of.stale |= !is_whole;
        let wider = Search::of(view, before, limit + LOOK_BACK);
        let has_all = wider.is_whole && wider.found.len() < limit + LOOK_BACK;
        let earlier = |entry: &Entry| {
            let whole = Whole::of(&entry.effect)?;
            let acts = wider
                .found
                .iter()
                .copied()
                .chain(founding.iter().filter(|_| has_all));
            let mut acts = acts.filter(|it| it.seq < entry.seq).map(|it| &it.effect);
            let last = acts.find(|it| Whole::of(it).as_ref() == Some(&whole));
            last.cloned().or(whole.unset().filter(|_| has_all))
        };
        let describe = |entry: &&Entry| AuditEntry {
            seq: entry.seq,
            time: entry.time_ms,
            author: entry.author,
            subject: subject(view, entry),
            summary: deed(view, entry, earlier(entry).as_ref()),
            effect: entry.effect.clone(),
        };
        let last = found.last().filter(|_| found.len() == limit || !is_whole);
        Ok(Audit {
            as_of,
            entries: found.iter().map(describe).collect(),
            before: last.map(|entry| entry.seq),
        })
    }

    /// Fetches the newest acts before an entry, if that can be done in time.
    async fn load_acts(&self, visit: Visit<'_>, before: Option<Seq>, limit: usize) {
        let complete = |link: &mut Link| {
            let wanted = Search::of(link.client().view(visit.group)?, before, limit).wanted;
            link.client().load(visit.group, &wanted).then_some(())?;
            Search::of(link.client().view(visit.group)?, before, limit)
                .is_whole
                .then_some(())
        };
        self.link.until(self.fetch_deadline(visit), complete).await;
    }
}

/// A walk back through the audit pages that a view holds.
struct Search<'a> {
    /// Newest first, with no gap.
    found: Vec<&'a Entry>,
    /// The pages that the walk read, and those that it would read next.
    wanted: Vec<PageKey>,
    /// Whether none of them is missing.
    is_whole: bool,
}

impl<'a> Search<'a> {
    fn of(view: &'a View, before: Option<Seq>, limit: usize) -> Self {
        let before = before.unwrap_or(Seq::MAX).min(view.seq() + 1);
        let (last_page, last_index) = PageKey::audit_numbers(before - u64::from(before > 0));
        let mut wanted: Vec<_> = (0..=last_index).rev().map(PageKey::AuditIndex).collect();
        let indexes: Vec<_> = wanted
            .iter()
            .map_while(|&key| view.page(key).ok())
            .collect();
        let numbers = indexes.iter().flat_map(|index| match index {
            Page::AuditIndex(numbers) => numbers.iter().rev(),
            _ => [].iter().rev(),
        });
        let (mut found, mut missing) = (Vec::new(), 0);
        let mut is_whole = indexes.len() == wanted.len();
        for &number in numbers.filter(|&&number| number <= last_page) {
            // A page that is not held has at least one act.
            if found.len() + missing >= limit {
                break;
            }
            wanted.push(PageKey::Audit(number));
            match view.page(PageKey::Audit(number)) {
                Ok(Page::Audit(acts)) if missing == 0 => {
                    found.extend(acts.iter().rev().filter(|act| act.seq < before))
                }
                _ => (missing, is_whole) = (missing + 1, false),
            }
        }
        found.truncate(limit);
        let subjects = found.iter().filter_map(|entry| subject_number(entry));
        for key in subjects.map(PageKey::member) {
            is_whole &= view.page(key).is_ok();
            if !wanted.contains(&key) {
                wanted.push(key);
            }
        }
        Self {
            found,
            wanted,
            is_whole,
        }
    }
}
