//! Liftings whose authors had yet to hear that their own ban or the like was needless.

use foldhash::HashMap;
use hearth_core::{Action, Reason, Seq};

use super::{Judgment, Print, Request};

#[derive(Default)]
pub(super) struct Liftings {
    /// For each author's needless edits: what would lift it, its date, and an entry that surely came after its rejection.
    needless: HashMap<Print, Vec<(Action, u64, Seq)>>,
    /// The time of each such entry, once the replay has met that.
    times_ms: HashMap<Seq, u64>,
}

impl Liftings {
    pub(super) fn note_entry(&mut self, seq: Seq, time_ms: u64) {
        self.times_ms.entry(seq).and_modify(|it| *it = time_ms);
    }

    pub(super) fn note_rejected(&mut self, request: &Request, reason: Reason, next: Seq) {
        let lifting = match request.edit.action {
            _ if reason != Reason::NoChange => return,
            Action::Ban { member, on: true } | Action::BanAndHide { member } => {
                Action::Ban { member, on: false }
            }
            Action::Hide { post, on: true } => Action::Hide { post, on: false },
            Action::AssignRole {
                role,
                member,
                on: false,
            } => Action::AssignRole {
                role,
                member,
                on: true,
            },
            _ => return,
        };
        let all = self.needless.entry(request.author).or_default();
        all.push((lifting, request.edit.created_us, next));
        self.times_ms.insert(next, u64::MAX);
    }

    /// Allows a conflict if the lifting is dated between such an edit and its rejection.
    pub(super) fn judge(&self, request: &Request, judgment: &mut Judgment) {
        let edit = &request.edit;
        let mut needless = self.needless.get(&request.author).into_iter().flatten();
        if needless.any(|(lifting, created_us, next)| {
            *lifting == edit.action
                && *created_us <= edit.created_us
                && edit.created_us / 1000 < self.times_ms[next]
        }) {
            judgment.tolerate(Reason::Conflict);
        }
    }
}
