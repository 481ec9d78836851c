//! Liftings whose authors had yet to hear that their own ban or the like was needless.

use foldhash::HashMap;
use hearth_core::{Action, Reason, Seq, cbor};

use super::{Judgment, Print, Request};

#[derive(Default)]
pub(super) struct Liftings {
    /// The needless edits, by the encoded action that would lift them.
    needless: HashMap<Vec<u8>, Vec<Needless>>,
    /// The time of each one's `next` entry, once the replay has met that.
    times_ms: HashMap<Seq, u64>,
}

struct Needless {
    author: Print,
    created_us: u64,
    /// An entry that surely came after its rejection.
    next: Seq,
    /// Whether someone else had imposed the same before that.
    has_rival: bool,
}

/// The encoded action that would lift this one.
fn lifting_of(action: &Action) -> Option<Vec<u8>> {
    Some(cbor::encode(&match *action {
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
        _ => return None,
    }))
}

impl Liftings {
    pub(super) fn note_entry(&mut self, request: &Request, seq: Seq, time_ms: u64) {
        self.times_ms.entry(seq).and_modify(|it| *it = time_ms);
        let same = lifting_of(&request.edit.action).and_then(|it| self.needless.get_mut(&it));
        for it in same.into_iter().flatten() {
            it.has_rival |= it.author != request.author && seq < it.next;
        }
    }

    pub(super) fn note_rejected(&mut self, request: &Request, reason: Reason, next: Seq) {
        if let Some(lifting) =
            lifting_of(&request.edit.action).filter(|_| reason == Reason::NoChange)
        {
            self.needless.entry(lifting).or_default().push(Needless {
                author: request.author,
                created_us: request.edit.created_us,
                next,
                has_rival: false,
            });
            self.times_ms.insert(next, u64::MAX);
        }
    }

    /// Allows a conflict if the lifting is dated between such an edit and its rejection.
    pub(super) fn judge(&self, request: &Request, judgment: &mut Judgment) {
        let edit = &request.edit;
        if !matches!(
            edit.action,
            Action::Ban { .. } | Action::Hide { .. } | Action::AssignRole { .. }
        ) {
            return;
        }
        let needless = self.needless.get(&cbor::encode(&edit.action));
        if needless.into_iter().flatten().any(|it| {
            it.author == request.author
                && it.has_rival
                && it.created_us <= edit.created_us
                && edit.created_us / 1000 < self.times_ms[&it.next]
        }) {
            judgment.tolerate(Reason::Conflict);
        }
    }
}
