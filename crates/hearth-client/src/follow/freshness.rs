//! Whether a view may call itself fresh.
//!
//! A head was confirmed by a majority after its probe arrived, so it covers all that was saved
//! before the probe was *sent*. A view that has reached that head is therefore fresh until ten
//! seconds after the sending, on its own clock. No delay on the way can lengthen that, and no relay can
//! either, since the host signs the head together with the probe's nonce.

use std::collections::VecDeque;

use hearth_core::backoff::Backoff;
use hearth_core::{Invalid, Seq, limits};

use crate::count;

/// How long after an answered probe the next is sent, at most. It also bounds how long a reader
/// stays with a server that has lost its majority.
pub(super) const PROBE_MS: u64 = 3_000;
/// How long after an unanswered probe the next is sent.
const REPEAT: Backoff = Backoff::new(1_000, 4_000);
/// How long a missing body waits for the next frames to explain it, before a probe is sent for its sake.
const LACKING_MS: u64 = 30;
/// How many unanswered probes there may be before a caller's request waits for an answer.
const UNANSWERED: usize = 4;
/// The most probes remembered.
const PROBES: usize = 32;

#[derive(Clone, Copy)]
struct Probe {
    token: u64,
    sent_ms: u64,
    /// The view's number when it was sent.
    seq: Seq,
    head: Option<Seq>,
}

#[derive(Default)]
pub(super) struct Freshness {
    /// Probes whose heads the view has not reached, oldest first.
    probes: VecDeque<Probe>,
    /// When the next probe is due.
    pub(super) probe_ms: u64,
    /// Whether a missing body or a write waits for that.
    is_hastened: bool,
    pub(super) fresh_until_ms: u64,
    /// The token of the probe that it is fresh by.
    pub(super) fresh_by: u64,
    /// The lowest and highest tickets that callers wait for.
    tickets: Option<(u64, u64)>,
    /// The ticket of a caller who waits for whichever head comes next.
    pub(super) expected: Option<u64>,
    /// Since when there has always been a head that it was told, and had yet to reach.
    pub(super) behind_ms: Option<u64>,
}

impl Freshness {
    /// Asks for a probe whose token is `ticket` or higher.
    pub(super) fn request(&mut self, ticket: u64) {
        self.tickets = Some((self.tickets.map_or(ticket, |(lowest, _)| lowest), ticket));
        if self.unanswered() < UNANSWERED {
            self.probe_ms = 0;
        }
    }

    pub(super) fn probed(&mut self, now_ms: u64, token: u64, seq: Seq) {
        let unanswered = self.unanswered();
        match unanswered {
            0 => count!("probes.first"),
            _ => count!("probes.repeated"),
        }
        if self.probes.len() == PROBES {
            self.probes.remove(PROBES / 2);
        }
        self.probes.push_back(Probe {
            token,
            sent_ms: now_ms,
            seq,
            head: None,
        });
        (self.probe_ms, self.is_hastened) = (now_ms + REPEAT.ms(unanswered as u32), false);
    }

    /// Whether nothing waits for the probe that is due, which only keeps the view fresh.
    pub(super) fn is_routine(&self, now_ms: u64) -> bool {
        let is_awaited = self.is_hastened || self.is_requested() || self.expected.is_some();
        !is_awaited && !self.is_waiting() && now_ms + PROBE_MS < self.fresh_until_ms
    }

    /// Notes a poll as a probe, now that its answer is here, unless a later probe has been sent.
    pub(super) fn polled(&mut self, token: u64, sent_ms: u64, seq: Seq) -> bool {
        let newest = self.probes.back().map_or(self.fresh_by, |it| it.token);
        let counts = token > newest && self.probes.len() < PROBES;
        let head = None;
        (self.probes).extend(counts.then_some(Probe {
            token,
            sent_ms,
            seq,
            head,
        }));
        counts
    }

    /// The time as of which the view is known to hold all that was saved. With no majority to say,
    /// that is taken to be now.
    pub(super) fn current_ms(&self, now_ms: u64) -> u64 {
        let asked_ms = self.probes.front().map_or(now_ms, |probe| probe.sent_ms);
        let known_ms = self.known_ms();
        match self.is_behind() {
            true => known_ms,
            false if asked_ms + PROBE_MS <= now_ms => now_ms,
            // Each new connection probes anew, and there may be no end of those.
            false => known_ms.max(now_ms.saturating_sub(PROBE_MS)),
        }
    }

    /// The time as of which the view is known to hold all that was saved, by a majority's word.
    pub(super) fn known_ms(&self) -> u64 {
        self.fresh_until_ms.saturating_sub(limits::FRESH_MS)
    }

    /// Has a probe sent soon after `at_ms`, but only once the view has reached the last one's head.
    pub(super) fn probe_after(&mut self, at_ms: u64) {
        if !self.is_waiting() {
            self.probe_ms = self.probe_ms.min(at_ms + LACKING_MS);
            self.is_hastened = true;
        }
    }

    /// When the probe with this token was sent.
    pub(super) fn sent_ms(&self, token: u64) -> Option<u64> {
        let probe = self.probes.iter().find(|probe| probe.token == token);
        probe.map(|probe| probe.sent_ms)
    }

    /// Takes in a head. Returns whether it answers a probe. If it answers the last, the next is due
    /// `pause_ms` after that one.
    pub(super) fn answered(
        &mut self,
        token: u64,
        head: Seq,
        pause_ms: u64,
    ) -> Result<bool, Invalid> {
        let Some(probe) = self.probes.iter_mut().find(|probe| probe.token == token) else {
            return Ok(false);
        };
        if head < probe.seq {
            return Err(Invalid::Shape(
                "the server's confirmed head is below entries that it has sent; it has lost data",
            ));
        }
        probe.head = Some(head);
        let sent_ms = probe.sent_ms;
        self.probes
            .retain(|probe| probe.head.is_some() || probe.token > token);
        let newest = self.probes.back().map_or(token, |probe| probe.token);
        if self.tickets.is_some_and(|(_, highest)| highest > newest) {
            self.probe_ms = 0;
        } else if newest == token {
            self.probe_ms = sent_ms + pause_ms;
        }
        Ok(true)
    }

    /// A call is as good as a probe: a majority confirmed `head` after it arrived.
    pub(super) fn confirmed(&mut self, token: u64, sent_ms: u64, head: Seq) {
        self.probes = [Probe {
            token,
            sent_ms,
            seq: head,
            head: Some(head),
        }]
        .into();
    }

    /// Whether a caller waits to be told that the view is current.
    pub(super) fn is_requested(&self) -> bool {
        self.tickets.is_some()
    }

    /// The view is at `seq`. Returns the ticket that this satisfies, if a caller waits for it.
    pub(super) fn reached(&mut self, seq: Seq) -> Option<u64> {
        let is_reached = |probe: &Probe| probe.head.is_some_and(|head| head <= seq);
        let place = self.probes.iter().rposition(is_reached)?;
        let Probe { token, sent_ms, .. } = *self.probes.get(place)?;
        self.probes.drain(..=place);
        self.behind_ms
            .take_if(|_| self.probes.iter().all(|it| it.head.is_none()));
        (self.fresh_until_ms, self.fresh_by) = (sent_ms + limits::FRESH_MS, token);
        let expected = self.expected.take_if(|ticket| *ticket <= token);
        let Some((_, highest)) = self.tickets.filter(|(lowest, _)| *lowest <= token) else {
            return expected.map(|_| token);
        };
        self.tickets = (highest > token).then_some((token + 1, highest));
        Some(token)
    }

    /// The probes so far will get no answer.
    pub(super) fn restart(&mut self) {
        self.probes.retain(|probe| probe.head.is_some());
        (self.probe_ms, self.is_hastened) = (0, true);
    }

    /// What the heads so far say no longer holds for this view.
    pub(super) fn revoke(&mut self) {
        self.probes.clear();
        (self.probe_ms, self.fresh_until_ms, self.behind_ms) = (0, 0, None);
    }

    /// Whether the view has yet to reach a head that it was told.
    pub(super) fn is_behind(&self) -> bool {
        self.probes.iter().any(|probe| probe.head.is_some())
    }

    /// Whether a head, or entries up to one, are due.
    pub(super) fn is_waiting(&self) -> bool {
        !self.probes.is_empty()
    }

    fn unanswered(&self) -> usize {
        self.probes.iter().filter(|it| it.head.is_none()).count()
    }
}
