//! Keeping one stranger from spending a shard's whole [allowance](crate::node) for ever.
//!
//! A device whose edits find that spent is kept away from the group, for longer each time. The allowance grows
//! back meanwhile, and is there for those who need only a little of it.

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

/// Those that one gate keeps away: until when, and how often it has before.
#[derive(Default)]
pub(super) struct Strangers(HashMap<(GroupId, (Did, PublicKey)), (Instant, u32)>);

impl Strangers {
    /// Takes the answers to a run. The rules call an edit `busy` only for want of the allowance.
    pub(super) fn note(&mut self, ticket: &Ticket, outcome: &Outcome) {
        let (Some(signer), Outcome::Answers(answers)) = (ticket.signer, outcome) else {
            return;
        };
        if !(answers.iter()).any(|it| matches!(it, Answer::Retry(it) if it.why == Wait::Busy)) {
            return;
        }
        if self.0.len() >= DEVICES {
            self.0.clear();
        }
        let now = Instant::now();
        let (until, times) = self.0.entry((ticket.group, signer)).or_insert((now, 0));
        if let Some(since) = now.checked_duration_since(*until) {
            let before = if since < REMEMBERED { *times } else { 0 };
            let away_ms = rand::random_range(AWAY.ms(before) / 2..=AWAY.ms(before));
            (*until, *times) = (
                now + Duration::from_millis(away_ms),
                before.saturating_add(1),
            );
        }
    }

    /// Refuses a run whose device, which has been checked, is kept away.
    pub(super) fn check(&self, ticket: &Ticket) -> Result<(), Outcome> {
        let known = ticket.signer.and_then(|it| self.0.get(&(ticket.group, it)));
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
