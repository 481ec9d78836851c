//! Owing texts to the host, for a caller that keeps no list of its own. See [`KeepTexts`].
//!
//! Mostly the host says by itself that they are [`Paid`], and no call is made. For the rest, one call is
//! under way at a time. Each member's texts in a group have a turn, which comes when the
//! oldest has [lingered](LINGER_MS), and ever more rarely while turns gain nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearth_core::backoff::Backoff;
use hearth_core::wire::call::{KeepTexts, Keeping, OwnText, Paid, PaidTexts};
use hearth_core::wire::{Call, ProblemCode, Reply};
use hearth_core::{Did, GroupId};

use super::Client;
use crate::Event;
use crate::home::{LINGER_MS, LONGEST_PATIENCE_MS, TEXTS_AT_ONCE};

/// The most texts that are owed at once. Later ones are left to the copy that went with the edit.
const OWED_TEXTS: usize = 1 << 20;
/// No call is made for this long after the host has said that its word is still to come.
const PATIENCE_MS: u64 = 5_000;
const FIRST_RETRY_MS: u64 = 1_000;
const LONGEST_RETRY_MS: u64 = 600_000;

type Debtor = (GroupId, Did);

#[derive(Default)]
pub(super) struct Debts {
    all: BTreeMap<Debtor, Debt>,
    /// When each has its turn, but for the one that is being asked about.
    turns: BTreeSet<(u64, Debtor)>,
    /// The token of the call that is under way.
    asking: Option<(u64, Debtor)>,
    count: usize,
    /// Until when the server in use has asked for patience.
    pub(super) patient_ms: u64,
}

#[derive(Default)]
struct Debt {
    texts: VecDeque<OwnText>,
    /// When its turn is, unless it is being asked about.
    turn_ms: u64,
    /// How many of them the last call named.
    asked: usize,
    /// How many turns in a row have gained nothing.
    failures: u32,
}

impl Client {
    /// Owes the host a saved, cacheable text of a member who is [held](Client::hold), until the host
    /// says that it is safe or needless. Go on answering [`Want`](crate::Event::Want) meanwhile.
    pub fn owe(&mut self, group: GroupId, author: Did, text: OwnText) {
        let debts = &mut self.debts;
        if debts.count < OWED_TEXTS {
            let debt = debts.all.entry((group, author)).or_insert_with(|| {
                let turn_ms = self.session.now_ms + self.session.jitter(LINGER_MS);
                debts.turns.insert((turn_ms, (group, author)));
                Debt {
                    turn_ms,
                    ..Debt::default()
                }
            });
            debt.texts.push_back(text);
            debts.count += 1;
        }
    }

    /// How many texts are [owed](Client::owe).
    pub fn texts_owed(&self) -> usize {
        self.debts.count
    }

    /// Whether the host has lately said that its [word](Event::Paid) on some texts is still to come.
    /// It is then short of time, and a call would only add to its work.
    pub fn awaits_word(&self) -> bool {
        self.session.now_ms < self.debts.patient_ms
    }

    /// Asks about all that is owed as soon as no [word is awaited](Client::awaits_word), as before going offline.
    pub fn pay_now(&mut self) {
        for (turn_ms, debtor) in self.debts.turns.clone() {
            self.debts
                .set_turn(debtor, turn_ms.min(self.session.now_ms));
        }
    }

    /// Takes the host's unasked word. A call that is under way settles its own texts.
    pub(super) fn hear_paid(&mut self, Paid { epoch, texts }: Paid) {
        let known = [self.epoch(), self.session.outbox.epoch];
        if known.iter().flatten().any(|it| *it != epoch) {
            return;
        }
        if texts.is_empty() {
            self.debts.patient_ms = (self.debts.patient_ms).max(self.session.now_ms + PATIENCE_MS);
        }
        let event = |PaidTexts {
                         group,
                         author,
                         edits,
                     }| Event::Paid {
            group,
            author,
            edits,
        };
        self.session.events.extend(texts.into_iter().map(event));
    }

    /// A word counts when the caller takes its event. Only by then has it seen the verdicts, and said what it owes.
    pub(super) fn heed_paid(&mut self, event: &Event) {
        if let Event::Paid {
            group,
            author,
            edits,
        } = event
        {
            let (debts, debtor) = (&mut self.debts, (*group, *author));
            if debts.asking.is_none_or(|it| it.1 != debtor)
                && let Some(debt) = debts.all.get_mut(&debtor)
            {
                let (before, oldest) = (debt.texts.len(), debt.texts.front().copied());
                debt.texts.retain(|it| !edits.contains(&it.edit));
                debts.count -= before - debt.texts.len();
                match debt.texts.front() {
                    None => debts.cancel(debtor),
                    // The texts that are left are newer, so their word is still to come.
                    Some(first) if Some(*first) != oldest => {
                        debts
                            .set_turn(debtor, self.session.now_ms + self.session.jitter(LINGER_MS));
                    }
                    Some(_) => {}
                }
            }
        }
    }

    pub(super) fn next_payment_ms(&self) -> Option<u64> {
        let is_free = self.is_connected() && self.debts.asking.is_none();
        let (turn_ms, _) = *self.debts.turns.first().filter(|_| is_free)?;
        Some((self.debts.patient_ms).clamp(turn_ms, turn_ms + LONGEST_PATIENCE_MS))
    }

    /// Makes the call that is due, if there is one.
    pub(super) fn pay(&mut self) {
        while self
            .next_payment_ms()
            .is_some_and(|at_ms| at_ms <= self.session.now_ms)
            && let Some((_, debtor @ (group, author))) = self.debts.turns.pop_first()
        {
            let debt = self.debts.all.entry(debtor).or_default();
            debt.asked = debt.texts.len().min(TEXTS_AT_ONCE);
            let texts = debt.texts.iter().take(debt.asked).copied().collect();
            let call = Call::KeepTexts(KeepTexts { group, texts });
            match self.session.outbox.held.get(&author).cloned() {
                None => self.debts.cancel(debtor),
                device => self.debts.asking = Some((self.session.call(call, device), debtor)),
            }
        }
    }

    /// Takes a reply, if it is to that call.
    pub(super) fn hear_of_payment(&mut self, token: u64, reply: &Reply) -> bool {
        let debts = &mut self.debts;
        let Some((_, debtor)) = debts.asking.take_if(|it| it.0 == token) else {
            return false;
        };
        let debt = debts.all.entry(debtor).or_default();
        let before = debt.texts.len();
        match reply {
            Reply::KeepTexts(kept) if !kept.stale => {
                for state in kept.texts.iter().take(debt.asked) {
                    let text = debt.texts.pop_front();
                    debt.texts.extend(text.filter(|_| *state == Keeping::Owed));
                }
            }
            // The group is gone, or this device is revoked.
            Reply::Problem(problem) if problem.error == ProblemCode::NotFound => debt.texts.clear(),
            _ => {}
        }
        let paid = before - debt.texts.len();
        debts.count -= paid;
        let retry_ms = Backoff::new(FIRST_RETRY_MS, LONGEST_RETRY_MS).ms(debt.failures);
        debt.failures = if paid == 0 { debt.failures + 1 } else { 0 };
        let pause_ms = match paid {
            0 => retry_ms,
            // All that is left was saved during the call.
            _ if paid == debt.asked && paid < TEXTS_AT_ONCE => LINGER_MS,
            _ => 0,
        };
        match debt.texts.is_empty() {
            true => debts.cancel(debtor),
            false => debts.set_turn(debtor, self.session.now_ms + self.session.jitter(pause_ms)),
        }
        true
    }
}

impl Debts {
    fn set_turn(&mut self, debtor: Debtor, at_ms: u64) {
        let debt = self.all.entry(debtor).or_default();
        self.turns.remove(&(debt.turn_ms, debtor));
        self.turns.insert((at_ms, debtor));
        debt.turn_ms = at_ms;
    }

    fn cancel(&mut self, debtor: Debtor) {
        if let Some(debt) = self.all.remove(&debtor) {
            self.turns.remove(&(debt.turn_ms, debtor));
            self.count -= debt.texts.len();
        }
    }
}
