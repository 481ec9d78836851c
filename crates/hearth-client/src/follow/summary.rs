//! Setting a busy group aside while nobody is looking at it.
//!
//! Its view then keeps only the core, stands still and is stale, so it holds no body that could be
//! withdrawn. Each poll brings a summary in place of frames. That is not signed, so the entries which it
//! names as the members' own are fetched in signed frames before the caller hears of them.
//!
//! A relay may leave something out of a summary, and a server forgets what is old. So a mark is stored with
//! the view: the host has signed that nothing up to it is untold. A signed summary moves that mark every minute
//! or two, and at once when entries were skipped, be it in a gap between summaries or in a jump of the view.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::wire::call::{GetLog, GetSummary, SummaryFor};
use hearth_core::wire::{self, Call, Reply, Summarise, Terms};
use hearth_core::{ChannelNo, Entry, Hash, Invalid, Page, PageKey, Seq, limits};

use rand::Rng;

use super::Follower;
use crate::session::Session;
use crate::view::Rationing;
use crate::{Applied, Event, Hints, Reload, View};

/// How many of a group's members witness a retraction, on average, beside the owner. Each costs the host two calls.
pub const WITNESSES: u32 = 16;
/// The pause after a signed summary that was false.
const DOUBT_MS: u64 = 8_000;
/// The longest time between two signed summaries of a group that is set aside.
const PROOF_MS: u64 = 120_000;
/// Entries that are no further apart than this are fetched in one call.
const GAP: Seq = 16;
/// Such calls at once.
const CALLS: usize = 16;
/// How many named entries are remembered. One that is forgotten may be fetched again.
const NAMED: usize = 4 << 10;
/// More entries than one signed summary covers.
const LONG_GAP: Seq = 1 << 20;
/// The most that a group's terms take in a poll, with their pass, and what each member adds.
const TERMS_BYTES: usize = 1 << 10;
const MEMBER_BYTES: usize = 65;

/// Whether the server in use, if there is one, gives summaries for all the members here.
fn can_summarise(session: &Session) -> Option<bool> {
    let fits = session.outbox.held.len() <= limits::CALL_ITEMS;
    session.hello.as_ref().map(|_| fits)
}

/// How far a group's summaries have come.
pub(super) struct Summaries {
    /// Whether the group is still set aside. If not, they only have the jump to cover.
    pub(super) is_aside: bool,
    /// The last entry that a poll's has covered.
    after: Seq,
    /// The last entry that signed ones have covered, without a gap.
    signed: Seq,
    /// The same, as of when none of the members' entries was still to be fetched. This is the mark that is stored.
    mark: Seq,
    /// The last entry that neither a frame nor a poll has told of.
    skipped: Seq,
    /// When the next signed one is due, if nothing is skipped.
    proof_ms: u64,
    /// None is asked for until then, since the last was false or refused.
    doubted_ms: u64,
    /// The group is left out of polls until then, since the server refused it a place there. Nothing else may keep it
    /// out, for the polls are what tell of a retraction in time.
    ended_ms: u64,
    /// The call for it: its token, and the hash of its question.
    proving: Option<(u64, Hash)>,
    /// The entries after `signed` that have been named, and whether as the members' own, so that none is fetched twice.
    named: BTreeSet<(Seq, bool)>,
    /// Which retractions are witnessed here: the share and the lot.
    draw: Option<(u32, u32)>,
    /// The head that the last one came with.
    head: Seq,
    /// When one last reached the head before it.
    pub(super) current_ms: u64,
    /// The last poll's token, and when it was sent.
    pub(super) polled: (u64, u64),
    /// Until when they are as recent as a fresh view.
    fresh_until_ms: u64,
    /// Whether the server has the terms.
    pub(super) has_terms: bool,
    counts: BTreeMap<ChannelNo, u32>,
    /// The members' entries that are still to be asked for.
    own: BTreeSet<Seq>,
    /// Those that are being asked for, by the call's token.
    calls: BTreeMap<u64, Vec<Seq>>,
}

impl Summaries {
    pub(super) fn new(mark: Seq, is_aside: bool, now_ms: u64) -> Box<Self> {
        Box::new(Self {
            is_aside,
            after: mark,
            signed: mark,
            mark,
            skipped: mark,
            proof_ms: now_ms + PROOF_MS,
            doubted_ms: 0,
            ended_ms: 0,
            proving: None,
            named: BTreeSet::new(),
            draw: None,
            head: 0,
            polled: (0, 0),
            fresh_until_ms: 0,
            current_ms: 0,
            has_terms: false,
            counts: BTreeMap::new(),
            own: BTreeSet::new(),
            calls: BTreeMap::new(),
        })
    }

    /// The view has jumped to this entry.
    pub(super) fn note_jump(&mut self, seq: Seq) {
        if !self.is_aside {
            self.skipped = self.skipped.max(seq);
        }
    }

    /// What has been asked may not name the right members.
    pub(super) fn renew_terms(&mut self) {
        (self.has_terms, self.proving) = (false, None);
    }

    fn draw(&mut self, view: &View, session: &mut Session) -> (u32, u32) {
        *self.draw.get_or_insert_with(|| {
            // Servers that began together do not ask together.
            self.proof_ms -= session.rng.random_range(0..PROOF_MS * 7 / 8);
            let share = view.core().map_or(1, |it| it.active / WITNESSES);
            (share, session.rng.random())
        })
    }

    /// The calls so far will get no reply, and the next server knows no terms.
    pub(super) fn restart(&mut self) {
        (self.own).extend(std::mem::take(&mut self.calls).into_values().flatten());
        self.ended_ms = 0;
        self.renew_terms();
    }

    /// Drops what only polls have said of the entries after `head`, which may not exist. Later polls say it again.
    fn forget_after(&mut self, head: Seq) {
        (self.after, self.skipped) = (self.after.min(head), self.skipped.min(head));
        self.named.retain(|it| it.0 <= head);
        self.own.retain(|it| *it <= head);
        (self.calls.values_mut()).for_each(|seqs| seqs.retain(|it| *it <= head));
    }

    /// Whether none of the members' entries up to `signed` is still to be fetched.
    fn has_fetched_signed(&self) -> bool {
        let mut awaited = self.own.iter().chain(self.calls.values().flatten());
        awaited.all(|it| *it > self.signed)
    }

    fn count(&mut self, counts: impl Iterator<Item = (ChannelNo, u32)>) {
        for (channel, count) in counts {
            let known = self.counts.entry(channel).or_default();
            *known = count.max(*known);
        }
    }

    pub(super) fn awaits(&self, token: u64) -> bool {
        self.calls.contains_key(&token) || self.proving.is_some_and(|it| it.0 == token)
    }
}

impl Follower {
    pub(crate) fn is_aside(&self) -> bool {
        self.summaries.as_ref().is_some_and(|it| it.is_aside)
    }

    /// Whether a summary has said that the channels differ from the view's.
    pub(super) fn has_old_channels(&self) -> bool {
        self.view.rationing.channels > self.view.seq
    }

    pub(crate) fn is_summarised(&self, now_ms: u64) -> bool {
        let is_whole = self.loading.is_settled() && !self.has_old_channels() && !self.has_untold();
        let summaries = self.summaries.as_ref().filter(|it| it.is_aside);
        is_whole && summaries.is_some_and(|it| now_ms < it.fresh_until_ms)
    }

    /// Asks for what a write lacks, and says whether that includes a confirmed head.
    pub(crate) fn prepare_write(&mut self, session: &mut Session) -> bool {
        let Some(it) = self.summaries.as_ref().filter(|it| it.is_aside) else {
            let is_stale = !self.status(session.now_ms).fresh;
            if is_stale && !self.freshness.is_requested() {
                self.freshness.probe_after(session.now_ms);
            }
            return is_stale;
        };
        let is_stale = session.now_ms >= it.fresh_until_ms;
        if is_stale {
            session.poll_soon();
        }
        if self.has_old_channels() && self.loading.is_settled() {
            self.loading.renew_core();
        }
        is_stale
    }

    /// Whether entries have been skipped, of which a signed summary has yet to tell.
    pub(crate) fn has_untold(&self) -> bool {
        (self.summaries.as_ref()).is_some_and(|it| it.mark < it.skipped)
    }

    /// The last entry that the view or a signed summary has covered.
    pub(crate) fn told_until(&self) -> Seq {
        (self.summaries.as_ref()).map_or(self.view.seq, |it| it.signed.max(self.view.seq))
    }

    /// How many posts a channel has, by the view or else by the summaries.
    pub(crate) fn count(&self, channel: ChannelNo) -> Option<u32> {
        let held = self
            .view
            .page(PageKey::Count(channel))
            .ok()
            .and_then(|it| it.count());
        held.or_else(|| self.summaries.as_ref()?.counts.get(&channel).copied())
    }

    /// Sets the group aside or takes it up again, as is due, and fetches what its summaries have named.
    pub(super) fn review_summaries(&mut self, session: &mut Session) {
        let is_spared = self.attention.may_set_aside(session.now_ms)
            && !self.freshness.is_requested()
            && self.view.core().is_none_or(|it| it.seal.is_none());
        let (can_summarise, is_placed) = (can_summarise(session), self.loading.is_settled());
        let is_ready = is_placed && self.view.core().is_some() && can_summarise == Some(true);
        match &mut self.summaries {
            Some(it) if can_summarise == Some(false) => {
                // Nothing will cover the jump.
                let is_aside = it.is_aside;
                self.end_summaries(session, is_aside || !is_placed);
            }
            Some(it) if it.is_aside && is_spared => {}
            Some(it) if it.is_aside => {
                it.is_aside = false;
                self.reload(session, Reload::Skipped);
            }
            _ if is_spared && is_ready => self.set_aside(session),
            Some(it) if is_placed && it.mark >= it.skipped => self.summaries = None,
            _ => {}
        }
        let (level_bytes, is_busy) = self.attention.level();
        self.view.rationing = Rationing {
            level_bytes,
            is_busy,
            channels: self
                .summaries
                .as_ref()
                .map_or(0, |_| self.view.rationing.channels),
            is_aside: self.summaries.as_ref().is_some_and(|it| {
                it.is_aside || self.view.rationing.is_aside && !self.loading.is_settled()
            }),
            mark: self.summaries.as_ref().map(|it| it.mark),
        };
    }

    /// The view is about to jump. Says whether summaries will tell of what it skips.
    pub(super) fn cover_jump(&mut self, session: &Session, why: Reload, seq: Seq) -> bool {
        if matches!(why, Reload::Start | Reload::Epoch) {
            self.summaries = None;
        } else if why == Reload::Behind
            && self.attention.is_rationed()
            && can_summarise(session) == Some(true)
        {
            let new = || Summaries::new(self.view.seq, false, session.now_ms);
            self.summaries.get_or_insert_with(new);
        }
        self.summaries.iter_mut().for_each(|it| it.note_jump(seq));
        self.summaries.is_some()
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
        let new = || Summaries::new(self.view.seq, true, session.now_ms);
        let it = self.summaries.get_or_insert_with(new);
        (it.is_aside, it.after) = (true, self.view.seq);
        (it.has_terms, it.current_ms) = (false, session.now_ms);
        it.fresh_until_ms = self.freshness.fresh_until_ms;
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

    /// Keeps the group out of polls until its pause is over.
    pub(super) fn pause_polls(&mut self) {
        (self.summaries.iter_mut()).for_each(|it| it.ended_ms = self.paused_ms);
    }

    /// What to ask of this group in a poll. If its terms do not fit the `room_bytes` that are left, it waits for the next.
    pub(crate) fn wish(
        &mut self,
        session: &mut Session,
        room_bytes: &mut usize,
    ) -> Option<Summarise> {
        let it = self
            .summaries
            .as_mut()
            .filter(|it| it.is_aside && session.now_ms >= it.ended_ms)?;
        if !it.has_terms {
            let size_bytes = TERMS_BYTES + session.outbox.held.len() * MEMBER_BYTES;
            *room_bytes = room_bytes.checked_sub(size_bytes)?;
        }
        let (share, lot) = it.draw(&self.view, session);
        let (after, has_terms) = (it.after, std::mem::replace(&mut it.has_terms, true));
        let terms = (!has_terms).then(|| Terms {
            members: session.outbox.held.keys().copied().collect(),
            share,
            lot: Some(lot),
            pass: self.pass(session).map(|it| *it),
        });
        let (group, terms) = (self.view.group, terms.map(Box::new));
        Some(Summarise {
            group,
            after,
            terms,
        })
    }

    /// Takes the summary that a poll has brought.
    pub(crate) fn summary(&mut self, session: &mut Session, token: u64, summary: wire::Summary) {
        match self.in_epoch(session, summary.head.epoch) {
            Ok(true) => {}
            Ok(false) => return,
            Err(invalid) => return self.fault(session, invalid),
        }
        // One that is passed over is asked for again, so the entries that wait are bounded.
        let has_room =
            |it: &&mut Box<Summaries>| it.is_aside && it.own.len() < wire::Summary::ITEMS;
        let Some(it) = self.summaries.as_mut().filter(has_room) else {
            return;
        };
        if summary.is_full() {
            session.poll_soon();
        }
        if summary.last >= std::mem::replace(&mut it.head, summary.head.seq) {
            (it.current_ms, self.unavailable, self.setbacks) = (session.now_ms, false, 0);
        }
        if token == it.polled.0 && summary.last >= summary.head.seq {
            it.fresh_until_ms = it.polled.1 + limits::FRESH_MS;
        }
        let gap = summary.after.saturating_sub(it.after);
        if gap > 0 {
            it.skipped = it.skipped.max(summary.after);
        }
        self.take_summary(session, summary, false);
        // The counts and the core need not wait until all of a long gap has been searched.
        if gap > LONG_GAP {
            self.reload(session, Reload::Skipped);
        }
    }

    fn take_summary(&mut self, session: &mut Session, summary: wire::Summary, is_signed: bool) {
        let Some(it) = &mut self.summaries else {
            return;
        };
        // What the view has applied since its jump is told by frames.
        let until = match self.loading.is_settled() && !it.is_aside {
            true => self.view.began(),
            false => Seq::MAX,
        };
        let (mut own, mut witness) = (summary.own, summary.witness);
        for (seqs, is_own) in [(&mut own, true), (&mut witness, false)] {
            seqs.retain(|&seq| it.signed < seq && seq <= until && it.named.insert((seq, is_own)));
        }
        it.own.extend(own);
        if is_signed {
            it.signed = it.signed.max(summary.last.min(until));
            it.skipped = it.skipped.min(until);
        }
        while (it.named.first()).is_some_and(|&(seq, _)| seq <= it.signed || it.named.len() > NAMED)
        {
            it.named.pop_first();
        }
        let counts = summary.counts.iter().map(|it| (it.channel, it.posts));
        it.count(counts.filter(|(channel, _)| usize::from(*channel) < limits::CHANNELS));
        if it.is_aside {
            self.attention
                .note_skipped(summary.last.saturating_sub(it.after));
        }
        it.after = it.after.max(summary.last);
        let channels = &mut self.view.rationing.channels;
        *channels = summary.channels.unwrap_or(0).max(*channels);
        let hints = Hints {
            last: if it.is_aside && it.signed >= it.skipped {
                it.after
            } else {
                0
            },
            has_gap: false,
            is_signed,
            witness,
            reshown: summary.reshown,
            closing: summary.closing,
        };
        if it.is_aside && summary.reshaped {
            self.reload(session, Reload::Skipped);
        }
        self.tell(session, Vec::new(), hints);
    }

    /// Asks for a signed summary, if one is due.
    pub(super) fn ask_for_proof(&mut self, session: &mut Session) {
        let is_idle = |it: &&mut Box<Summaries>| {
            it.proving.is_none() && it.mark == it.signed && session.now_ms >= it.doubted_ms
        };
        let Some(it) = self.summaries.as_mut().filter(is_idle) else {
            return;
        };
        if it.signed < it.skipped || it.is_aside && session.now_ms >= it.proof_ms {
            let ((share, lot), token) = (it.draw(&self.view, session), session.token());
            let question = GetSummary {
                group: self.view.group,
                after: it.signed,
                members: session.outbox.held.keys().copied().collect(),
                share,
                lot,
            };
            it.proving = Some((token, question.hash()));
            self.call(session, token, Call::GetSummary(question));
        }
    }

    /// Takes in the reply to a call that the summaries await.
    pub(super) fn take_for_summaries(&mut self, session: &mut Session, token: u64, reply: Reply) {
        let Some(it) = &mut self.summaries else {
            return;
        };
        match (it.proving.take_if(|it| it.0 == token), reply) {
            (None, reply) => self.fetched_own(session, token, reply),
            // The members' own entries must not wait for it.
            (_, Reply::Problem(problem)) if problem.retry_ms.is_some() => {
                it.doubted_ms = session.now_ms + session.busy_ms(&problem).unwrap_or(0);
            }
            (_, Reply::Problem(problem)) => self.refused(session, problem),
            (Some((_, asked)), reply) => {
                if let Err(invalid) = self.take_proof(session, asked, reply) {
                    let until_ms = session.now_ms + DOUBT_MS;
                    self.summaries
                        .iter_mut()
                        .for_each(|it| it.doubted_ms = until_ms);
                    self.fault(session, invalid);
                }
            }
        }
        if let Some(it) = self.summaries.as_mut().filter(|it| it.has_fetched_signed()) {
            it.mark = it.signed;
        }
    }

    fn take_proof(
        &mut self,
        session: &mut Session,
        asked: Hash,
        reply: Reply,
    ) -> Result<(), Invalid> {
        let Reply::GetSummary(reply) = reply else {
            return Err(Invalid::Shape("the reply is for another kind of call"));
        };
        let host = self.host(session);
        let SummaryFor {
            v,
            asked: answered,
            summary,
        } = reply.signed.verify(host)?;
        Invalid::known_version(v)?;
        session.signed_by(host, reply.signed.serial())?;
        if answered != asked {
            return Err(Invalid::Mismatch("the question of a summary"));
        }
        let is_current = self.in_epoch(session, summary.head.epoch)?;
        let Some(it) = self.summaries.as_mut().filter(|_| is_current) else {
            self.pause(session, false);
            return Ok(());
        };
        // One that ends early is followed by the next at once.
        if summary.last >= summary.head.seq {
            it.proof_ms = session.now_ms + session.jitter(PROOF_MS);
            let head = summary.last.max(self.view.seq);
            it.forget_after(head);
            if self.view.rationing.channels > head {
                (self.view.rationing.channels, it.fresh_until_ms) = (head, 0);
            }
            if summary.last < it.skipped {
                self.pause(session, true);
            }
        }
        self.take_summary(session, summary, true);
        Ok(())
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
        let Some(it) = &mut self.summaries else {
            return;
        };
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
