//! Liftings whose authors had yet to hear that their own ban or the like was needless.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use hearth_core::{Action, Reason, Seq, cbor};

use super::{Judgment, Print, Request};
use crate::check::fates::Fates;

#[derive(Default)]
pub(super) struct Liftings {
    /// The needless edits, by the encoded action that would lift them.
    needless: HashMap<Vec<u8>, Vec<Needless>>,
    /// The time of each one's `next` entry, once the replay has met that.
    times_ms: HashMap<Seq, u64>,
    /// Who gave each ban that is in force.
    banners: HashMap<Print, Print>,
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
        let (author, action) = (request.author, &request.edit.action);
        match action {
            Action::Ban { member, on: false } => _ = self.banners.remove(&Print::of(member)),
            Action::Ban { member, .. } => _ = self.banners.insert(Print::of(member), author),
            Action::BanAndHide { member } => {
                let has_rival = *self.banners.entry(Print::of(member)).or_insert(author) != author;
                if let Some(lifting) = lifting_of(action).filter(|_| has_rival) {
                    self.needless.entry(lifting).or_default().push(Needless {
                        author,
                        created_us: request.edit.created_us,
                        next: seq,
                        has_rival,
                    });
                    self.times_ms.insert(seq, time_ms);
                }
            }
            _ => {}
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

    /// Allows a conflict if the lifting is dated between such an edit and its verdict, follows an edit
    /// that is, or comes soon after with a date that is over a second ahead. It is decided within `times_ms`.
    pub(super) fn judge(
        &self,
        request: &Request,
        fates: &Fates,
        times_ms: &RangeInclusive<u64>,
        judgment: &mut Judgment,
    ) {
        let edit = &request.edit;
        if !matches!(
            edit.action,
            Action::Ban { .. } | Action::Hide { .. } | Action::AssignRole { .. }
        ) {
            return;
        }
        let needless = self.needless.get(&cbor::encode(&edit.action));
        let (now_ms, date_ms) = (*times_ms.start(), edit.created_us / 1000);
        let sent_ms = fates
            .get(&request.id)
            .map_or(u64::MAX, |it| it.sent_us.unsigned_abs() / 1000);
        let is_ahead = date_ms.saturating_sub(now_ms.max(sent_ms.min(*times_ms.end()))) >= 1000;
        if needless.into_iter().flatten().any(|it| {
            let verdict_ms = self.times_ms[&it.next];
            let is_within =
                |us| us == it.created_us || us > it.created_us && us / 1000 < verdict_ms;
            let is_undated = is_ahead && now_ms < verdict_ms.saturating_add(600_000);
            it.author == request.author
                && it.has_rival
                && it.created_us <= edit.created_us
                && (edit.created_us / 1000 < verdict_ms
                    || is_undated
                    || edit.after.is_some_and(|id| is_within(id.created_us())))
        }) {
            judgment.tolerate(Reason::Conflict);
        }
    }
}
