//! Keeping one stranger from spending a shard's whole [allowance](crate::node) for ever.
//!
//! A device whose edits find that spent is kept away from the group, for longer each time. The allowance grows
//! back meanwhile, and is there for those who need only a little of it.
//!
//! Keys cost nothing, so a connection that has had many rejections is *greedy*, whatever keys it uses. Its runs
//! go in commands of their own, which cannot spend the last of the allowance. None is refused for that.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::backoff::Backoff;
use hearth_core::wire::Outcome;
use hearth_core::{Answer, Did, GroupId, PublicKey, Retry, Wait};

use super::ticket::Ticket;

/// How long a device is kept away, at most. The least is half of that, so that two do not keep in step.
const AWAY: Backoff = Backoff::new(1_000, 16_000);
/// One that has stayed within the allowance for this long begins anew.
const REMEMBERED: Duration = Duration::from_secs(60);
/// The most devices that are remembered. Past that all are forgotten.
const DEVICES: usize = 16 << 10;
/// A connection is forgiven one rejection in this time, and is greedy with more than so many unforgiven.
const FORGIVING: Duration = Duration::from_secs(1);
const MODEST_REJECTIONS: u32 = 64;

/// What one gate knows of those who use the allowance.
#[derive(Default)]
pub(super) struct Strangers {
    /// Those that it keeps away: until when, and how often it has before.
    away: HashMap<(GroupId, (Did, PublicKey)), (Instant, u32)>,
    /// When each connection's rejections will all be forgiven.
    forgiven: HashMap<u64, Instant>,
}

impl Strangers {
    /// Takes the answers to a run. The rules call an edit `busy` only for want of the allowance.
    pub(super) fn note(&mut self, ticket: &Ticket, outcome: &Outcome) {
        let (Some(signer), Outcome::Answers(answers)) = (ticket.signer, outcome) else {
            return;
        };
        let is_busy = |it: &Answer| matches!(it, Answer::Retry(it) if it.why == Wait::Busy);
        let failed = (answers.iter()).filter(|it| is_busy(it) || matches!(it, Answer::Rejected(_)));
        if let count @ 1.. = failed.count() {
            self.blame(ticket.sender.id, count as u32);
        }
        if !answers.iter().any(is_busy) {
            return;
        }
        if self.away.len() >= DEVICES {
            self.away.clear();
        }
        let now = Instant::now();
        let (until, times) = self.away.entry((ticket.group, signer)).or_insert((now, 0));
        if let Some(since) = now.checked_duration_since(*until) {
            let before = if since < REMEMBERED { *times } else { 0 };
            let away_ms = rand::random_range(AWAY.ms(before) / 2..=AWAY.ms(before));
            (*until, *times) = (
                now + Duration::from_millis(away_ms),
                before.saturating_add(1),
            );
        }
    }

    fn blame(&mut self, sender: u64, rejections: u32) {
        let now = Instant::now();
        if self.forgiven.len() >= DEVICES {
            self.forgiven.clear();
        }
        let at = self.forgiven.entry(sender).or_insert(now);
        *at = (now.max(*at) + FORGIVING * rejections).min(now + FORGIVING * MODEST_REJECTIONS * 2);
    }

    pub(super) fn is_greedy(&self, ticket: &Ticket, now: Instant) -> bool {
        (self.forgiven.get(&ticket.sender.id))
            .is_some_and(|at| *at > now + FORGIVING * MODEST_REJECTIONS)
    }

    /// Refuses a run whose device, which has been checked, is kept away.
    pub(super) fn check(&self, ticket: &Ticket) -> Result<(), Outcome> {
        let known = ticket
            .signer
            .and_then(|it| self.away.get(&(ticket.group, it)));
        match known.and_then(|(until, _)| until.checked_duration_since(Instant::now())) {
            None => Ok(()),
            Some(left) => Err(Outcome::Retry(Retry {
                why: Wait::Busy,
                delay_ms: left.as_millis() as u32 + 1,
                edit: None,
            })),
        }
    }
}
