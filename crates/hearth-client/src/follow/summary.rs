//! Setting a busy group aside while nobody is looking at it.
//!
//! Its view then keeps only the core, stands still and is stale, so it holds no body that could be
//! withdrawn. Each poll brings a summary in place of frames. That is not signed, so the entries which it
//! names as the members' own are fetched in signed frames before the caller hears of them.
//!
//! When someone looks, the view jumps to the head. Summaries go on until they have covered that jump, so
//! the members' retractions are all known, and the host need not search its log for them.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::wire::call::GetLog;
use hearth_core::wire::{self, Call, Reply, Summarise, Terms};
use hearth_core::{ChannelNo, Entry, Invalid, Page, PageKey, Seq, limits};

use super::Follower;
use crate::session::Session;
use crate::{Applied, Event, Hints, Reload};

/// How many of a group's members witness a retraction, on average, beside the owner. Each costs the host two calls.
pub const WITNESSES: u32 = 16;
/// A server that brings no current summary for this long owes one at once.
const OVERDUE_MS: u64 = 8_000;
/// Entries that are no further apart than this are fetched in one call.
const GAP: Seq = 16;
/// Such calls at once.
const CALLS: usize = 16;

/// How far a group's summaries have come.
pub(super) struct Summaries {
    /// Whether the group is still set aside. If not, they only have the jump to cover.
    pub(super) is_aside: bool,
    /// The last entry that they have covered.
    after: Seq,
    /// The head that the last one came with.
    head: Seq,
    /// When one last reached the head before it.
    current_ms: u64,
    /// Whether the server has the terms.
    pub(super) has_terms: bool,
    counts: BTreeMap<ChannelNo, u32>,
    /// The members' entries that are still to be asked for.
    own: BTreeSet<Seq>,
    /// Those that are being asked for, by the call's token.
    calls: BTreeMap<u64, Vec<Seq>>,
}

impl Summaries {
    /// The calls so far will get no reply, and the next server knows no terms.
    pub(super) fn restart(&mut self, now_ms: u64) {
        (self.own).extend(std::mem::take(&mut self.calls).into_values().flatten());
        (self.has_terms, self.current_ms) = (false, now_ms);
    }

    fn count(&mut self, counts: impl Iterator<Item = (ChannelNo, u32)>) {
        for (channel, count) in counts {
            let known = self.counts.entry(channel).or_default();
            *known = count.max(*known);
        }
    }

    pub(super) fn awaits(&self, token: u64) -> bool {
        self.calls.contains_key(&token)
    }

    pub(super) fn overdue_ms(&self) -> u64 {
        self.current_ms + OVERDUE_MS
    }
}

impl Follower {
    pub(crate) fn is_aside(&self) -> bool {
        self.summaries.as_ref().is_some_and(|it| it.is_aside)
    }

    /// How many posts a channel has, by the view or else by the summaries.
    pub(crate) fn count(&self, channel: ChannelNo) -> Option<u32> {
        let held = self
            .view
            .page(PageKey::Count(channel))
            .and_then(|it| it.count());
        held.or_else(|| self.summaries.as_ref()?.counts.get(&channel).copied())
    }

    /// Sets the group aside or takes it up again, as is due, and fetches what its summaries have named.
    pub(super) fn review_summaries(&mut self, session: &mut Session) {
        let is_spared = self.attention.may_set_aside(session.now_ms)
            && !self.freshness.is_requested()
            && self.view.core().is_none_or(|it| it.seal.is_none());
        let can_summarise = session
            .hello
            .as_ref()
            .map(|it| it.polls && session.outbox.held.len() <= limits::CALL_ITEMS);
        let is_placed = self.loading.is_settled();
        match &mut self.summaries {
            None if is_spared
                && is_placed
                && self.view.core().is_some()
                && can_summarise == Some(true) =>
            {
                self.set_aside(session)
            }
            None => {}
            Some(it) if can_summarise == Some(false) => {
                // Nothing will cover the jump.
                let is_aside = it.is_aside;
                self.end_summaries(session, is_aside || !is_placed);
            }
            Some(it) if it.is_aside && !is_spared => {
                it.is_aside = false;
                self.reload(session, Reload::Skipped);
            }
            Some(it) => {
                let is_fetched = it.own.is_empty() && it.calls.is_empty();
                if !it.is_aside && is_placed && is_fetched && it.after >= self.view.began() {
                    self.summaries = None;
                }
            }
        }
    }

    fn end_summaries(&mut self, session: &mut Session, must_jump: bool) {
        self.summaries = None;
        if must_jump {
            self.reload(session, Reload::Skipped);
        } else {
            self.view.heard_since = self.view.began();
            self.tell(
                session,
                Vec::new(),
                Hints {
                    has_gap: true,
                    ..Hints::default()
                },
            );
        }
    }

    fn set_aside(&mut self, session: &mut Session) {
        self.summaries = Some(Box::new(Summaries {
            is_aside: true,
            after: self.view.seq,
            head: 0,
            current_ms: session.now_ms,
            has_terms: false,
            counts: BTreeMap::new(),
            own: BTreeSet::new(),
            calls: BTreeMap::new(),
        }));
        self.unsubscribe(session);
        self.freshness.revoke();
        self.keep_only_counts();
        let group = self.view.group;
        session.events.push_back(Event::SetAside { group });
    }

    /// Drops all that the view holds or awaits but its core, and goes on from its counts of posts.
    pub(super) fn keep_only_counts(&mut self) {
        let count = |(key, page): (_, &Page)| match key {
            PageKey::Count(channel) => Some((channel, page.count()?)),
            _ => None,
        };
        if let Some(it) = &mut self.summaries {
            it.count(self.view.pages().filter_map(count));
        }
        self.view.keep_only_core();
        (self.loading, self.missing, self.legend) = Default::default();
    }

    /// What to ask of this group in a poll.
    pub(crate) fn wish(&mut self, session: &Session) -> Option<Summarise> {
        let it = self
            .summaries
            .as_mut()
            .filter(|_| session.now_ms >= self.paused_ms)?;
        let (after, has_terms) = (it.after, std::mem::replace(&mut it.has_terms, true));
        let terms = (!has_terms).then(|| Terms {
            members: session.outbox.held.keys().copied().collect(),
            share: self.view.core().map_or(1, |it| it.active / WITNESSES),
            pass: self.pass(session).map(|it| *it),
        });
        let (group, terms) = (self.view.group, terms.map(Box::new));
        Some(Summarise {
            group,
            after,
            terms,
        })
    }

    pub(crate) fn summary(&mut self, session: &mut Session, summary: wire::Summary) {
        match self.in_epoch(session, summary.head.epoch) {
            Ok(true) => {}
            Ok(false) => return,
            Err(invalid) => return self.fault(session, invalid),
        }
        let is_placed = self.loading.is_settled();
        // One that is passed over is asked for again, so the entries that wait are bounded.
        let Some(it) = self
            .summaries
            .as_mut()
            .filter(|it| it.own.len() < wire::Summary::ITEMS)
        else {
            return;
        };
        if summary.items() >= wire::Summary::ITEMS {
            session.poll_soon();
        }
        if summary.last >= std::mem::replace(&mut it.head, summary.head.seq) {
            (it.current_ms, self.unavailable, self.setbacks) = (session.now_ms, false, 0);
        }
        // What the view has applied since its jump is told by frames.
        let until = if is_placed && !it.is_aside {
            self.view.began()
        } else {
            Seq::MAX
        };
        let (after, has_gap) = (it.after, summary.after.min(until) > it.after);
        let is_new = |seq: &Seq| (after + 1..=until).contains(seq);
        it.own.extend(summary.own.into_iter().filter(is_new));
        let counts = summary.counts.iter().map(|it| (it.channel, it.posts));
        it.count(counts.filter(|(channel, _)| usize::from(*channel) < limits::CHANNELS));
        it.after = after.max(summary.last);
        self.attention.note_skipped(it.after - after);
        if has_gap {
            self.view.heard_since = self.view.heard_since.max(summary.after.min(until));
        }
        if it.is_aside && (has_gap || summary.reshaped) {
            self.reload(session, Reload::Skipped);
        }
        let hints = Hints {
            // After a gap the counts are right only once the view has jumped.
            last: if has_gap { 0 } else { summary.last },
            has_gap,
            witness: summary.witness.into_iter().filter(is_new).collect(),
            reshown: summary.reshown,
            closing: summary.closing,
        };
        self.tell(session, Vec::new(), hints);
    }

    fn tell(&self, session: &mut Session, entries: Vec<Applied>, hints: Hints) {
        let (group, hints) = (self.view.group, Box::new(hints));
        (session.events).push_back(Event::Summary {
            group,
            entries,
            hints,
        });
    }

    /// Asks for the members' own entries.
    pub(super) fn ask_for_own(&mut self, session: &mut Session) {
        while let Some(it) = self.summaries.as_mut().filter(|it| it.calls.len() < CALLS)
            && let Some(first) = it.own.pop_first()
        {
            let (mut seqs, mut last) = (vec![first], first);
            while let Some(&next) = it.own.first()
                && next - last <= GAP
                && next - first < limits::CALL_ITEMS as Seq
            {
                seqs.extend(it.own.pop_first());
                last = next;
            }
            let token = session.token();
            it.calls.insert(token, seqs);
            let question = GetLog {
                group: self.view.group,
                after: first - 1,
                limit: Some((last - first + 1) as u32),
                evidence: false,
            };
            self.call(session, token, Call::GetLog(question));
        }
    }

    /// Takes in the reply to such a call. What it lacks is asked for again.
    pub(super) fn fetched_own(&mut self, session: &mut Session, token: u64, reply: Reply) {
        let it = self.summaries.as_mut().expect("they await the reply");
        let seqs = it.calls.remove(&token).unwrap_or_default();
        it.own.extend(&seqs);
        let frame = match reply {
            Reply::Problem(problem) => return self.refused(session, problem),
            Reply::GetLog(log) => log.frame,
            _ => None,
        };
        match frame.map_or(Ok(Vec::new()), |it| self.entries_of(session, &it)) {
            Err(invalid) => self.fault(session, invalid),
            Ok(mut entries) => {
                let Some(it) = &mut self.summaries else {
                    return;
                };
                entries.retain(|entry| seqs.contains(&entry.seq) && it.own.remove(&entry.seq));
                if entries.is_empty() {
                    return self.pause(session, true);
                }
                let mut entries = Vec::from_iter(
                    entries
                        .into_iter()
                        .map(|entry| Applied { entry, body: None }),
                );
                let (group, posts) = (self.view.group, self.track_bodies(session, &mut entries));
                self.tell(session, entries, Hints::default());
                (session.events)
                    .extend((!posts.is_empty()).then_some(Event::Erase { group, posts }));
            }
        }
    }

    /// The entries of a frame that the host has signed, if it is of the view's epoch.
    fn entries_of(
        &mut self,
        session: &mut Session,
        frame: &hearth_core::Frame,
    ) -> Result<Vec<Entry>, Invalid> {
        let host = self.host(session);
        let header = frame.header.verify(host)?;
        session.signed_by(host, frame.header.serial())?;
        if header.group != self.view.group {
            return Err(Invalid::Mismatch("the group of a frame"));
        }
        let entries = frame.entries(&header, None)?.into_iter().map(|it| it.entry);
        Ok(match self.in_epoch(session, header.epoch)? {
            true => entries.collect(),
            false => Vec::new(),
        })
    }
}
