//! Texts that were written behind a ban, a removal or a change to private that has since failed.
//!
//! Only the host can tell whether such a text would gain a reader. So it stays pending, and is sent
//! with those edits as its [guards](hearth_core::Conditions::guards). No carrier is given it. If the
//! host cannot judge a guard, the text is given up here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearth_core::wire::ProblemCode;
use hearth_core::{EditId, Verdict, limits};

use super::Outbox;
use super::ordering::Pair;
use crate::Event;

/// The most failed guards that a text is sent with. The rest of a run's are for pending ones.
pub const FAILED_GUARDS: usize = limits::RUN_GUARDS / 2;

/// The message of the [refusal](Event::Refused) of a text whose guards the host cannot judge.
pub const UNGUARDED: &str = "You wrote this after a ban, a removal or a change to private, and that \
    was rejected. The host cannot tell who could read it, so it was not sent.";

/// The failed guards of each pending text that has any.
#[derive(Default)]
pub(super) struct Guards {
    failed: BTreeMap<EditId, (Pair, Vec<EditId>)>,
    /// The texts of which the host has said that it cannot judge them.
    unjudged: BTreeSet<EditId>,
    /// Whether a text may have to be given up.
    pub(super) is_due: bool,
}

impl Guards {
    pub(super) fn of(&self, text: &EditId) -> &[EditId] {
        self.failed.get(text).map_or(&[], |it| &it.1)
    }

    /// The host has told a text to wait for an edit which had ended before the text was sent.
    pub(super) fn hear(&mut self, text: EditId, awaited: EditId) {
        if self.of(&text).contains(&awaited) {
            self.is_due |= self.unjudged.insert(text);
        }
    }

    pub(super) fn end(&mut self, text: &EditId) {
        self.failed.remove(text);
    }
}

impl Outbox {
    pub(crate) fn guard(&mut self, pair: Pair, text: EditId, failed: &[EditId]) {
        for guard in failed {
            let (_, all) = (self.guards.failed.entry(text)).or_insert((pair, Vec::new()));
            if all.len() <= FAILED_GUARDS && !all.contains(guard) {
                all.push(*guard);
            }
            self.guards.is_due = true;
        }
        if !failed.is_empty() {
            self.with_order(pair, |order| order.expose(text));
        }
    }

    pub(crate) fn unguard(&mut self, text: &EditId) {
        self.guards.end(text);
    }

    /// Guards the texts behind an edit that is about to end, if this verdict is a failure.
    pub(super) fn guard_behind(&mut self, pair: Pair, id: EditId, verdict: Verdict) {
        if self.fails(pair, &id, verdict) {
            let mut texts = Vec::new();
            self.with_order(pair, |order| texts = order.texts_after(&id));
            for text in texts {
                self.guard(pair, text, &[id]);
            }
        }
        if (self.orders.get(&pair)).is_some_and(|it| it.fails_across(&id, verdict)) {
            let private = self
                .orders_around(pair)
                .into_iter()
                .filter(|it| it.0 != pair.0);
            let texts =
                private.flat_map(|(log, it)| it.texts_since(id).map(move |text| (log, text)));
            for (log, text) in Vec::from_iter(texts) {
                self.guard((log, pair.1), text, &[id]);
            }
        }
    }

    /// Gives up the texts whose guards the host cannot judge, and the edits that name them.
    pub(super) fn stop_unguarded(&mut self, events: &mut VecDeque<Event>) {
        if self.offline_ms.is_some() || !std::mem::take(&mut self.guards.is_due) {
            return;
        }
        let unjudged = std::mem::take(&mut self.guards.unjudged);
        let mut stopped = BTreeMap::<Pair, BTreeSet<EditId>>::new();
        for (text, (pair, failed)) in &self.guards.failed {
            if failed.len() > FAILED_GUARDS || unjudged.contains(text) {
                stopped.entry(*pair).or_default().insert(*text);
            }
        }
        for (pair @ (group, author), mut edits) in stopped {
            self.with_order(pair, |order| order.add_dependents(&mut edits));
            for id in &edits {
                self.settle(pair, *id, None);
                self.guards.end(id);
            }
            self.set_aside(group, author, &edits);
            events.push_back(Event::Refused {
                group,
                author,
                edits: edits.into_iter().collect(),
                problem: ProblemCode::Forbidden.because(UNGUARDED),
            });
        }
    }
}
