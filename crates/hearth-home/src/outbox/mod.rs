//! Handing the edits that are on disk to the client, which sends each until it has a verdict.

mod guarding;

use hearth_client::Queued;
use hearth_core::wire::call::Body;
use hearth_core::wire::{AttachedBody, Submission};
use hearth_core::{Action, Answer, Class, Did, EditId, Grounds, GroupId, Standing};
use tokio::time::Instant;

use crate::Error;
use crate::link::{Link, Seat};
use crate::store::edits::{Fate, Stored};

/// A text stays in memory if as many like it as there are pending edits would fit in this. Those that stay
/// then come to less than twelve times as much.
const HELD_BYTES: usize = 4 << 20;

impl Link {
    /// Whether the client may keep a text until its verdict. Any other is read from the disk as it is sent.
    fn may_hold(&mut self, record: &Body) -> bool {
        record.bytes.len() * self.client().pending() <= HELD_BYTES
    }

    /// Sends an edit that is on disk, until it has a verdict. Its `record` saves reading that, if it is at hand.
    pub(crate) fn send_edit(
        &mut self,
        stored: &Stored,
        record: Option<Body>,
        backlog: bool,
    ) -> Result<(), Error> {
        self.note_withdrawal(stored);
        if stored.revokes().is_some() && stored.fate == Fate::Pending {
            self.note(crate::link::Note::Revoking(stored.id()));
        }
        // A retraction that a member is waiting on must not be held behind edits that return.
        let is_urgent = !backlog && stored.edit.action.class() == Class::Withdrawal;
        if !is_urgent
            && self
                .returns
                .hold((stored.group, stored.author), stored.id())
        {
            self.keep_place(stored);
            self.keep_seat(stored.group, stored.author);
            return Ok(());
        }
        self.send_now(stored, record, backlog)
    }

    pub(crate) fn send_now(
        &mut self,
        stored: &Stored,
        record: Option<Body>,
        backlog: bool,
    ) -> Result<(), Error> {
        let record = record.filter(|_| !stored.withheld);
        self.stirred.insert(stored.author);
        self.cargo.discard(stored.group, stored.id());
        if let Some(uri) = stored.retracts() {
            self.cargo.erase(stored.group, uri);
        }
        if record.as_ref().is_some_and(|record| record.uncached) {
            self.client().hold_uncached();
        }
        let record = record.filter(|it| self.may_hold(it));
        let is_unread = record.is_none() && !stored.withheld;
        let device = self.devices.get(&stored.author);
        match device.filter(|device| device.key.public() == stored.key) {
            _ if stored.is_textless || self.textless.contains(&(stored.author, stored.id())) => {
                self.keep_place(stored);
                self.textless.insert((stored.author, stored.id()));
            }
            Some(device) => {
                let queued = Queued {
                    group: stored.group,
                    draft: stored.draft.clone(),
                    uncached: record.as_ref().is_some_and(|record| record.uncached),
                    body: record.map(|record| record.bytes),
                    backlog,
                };
                match is_unread {
                    true => self.connection.client().push_unread(device, queued)?,
                    false => self.connection.client().push(device, queued)?,
                }
                self.note_stored(stored);
            }
            // A revocation must not wait behind what the revoked key signed.
            None if matches!(stored.edit.action, Action::RevokeKey { .. }) => {
                self.keep_place(stored);
                self.carry(stored, record, backlog, None)?
            }
            None => {
                self.keep_place(stored);
                self.errands.add(stored);
            }
        }
        // It is sent only for the host to repeat its verdict. Later texts were written knowing that.
        if let Fate::Decided(verdict) = stored.fate {
            let verdict = Some(verdict).filter(|it| !stored.fails_by(*it));
            (self.client()).settle(stored.group, stored.author, stored.id(), verdict);
        }
        self.note_move(stored, false);
        self.keep_seat(stored.group, stored.author);
        Ok(())
    }

    /// Keeps a member's later edits behind one that is not pushed to the client now.
    pub(crate) fn keep_place(&mut self, stored: &Stored) {
        if stored.fate == Fate::Pending {
            let Stored { group, author, .. } = *stored;
            (self.client()).expect(group, author, stored.key, stored.id(), &stored.edit);
            self.note_stored(stored);
        }
    }

    /// An edit whose verdict another device has given holds up no other, though it is still sent.
    pub(crate) fn heed_hearsay(&mut self, stored: &Stored) {
        if let Fate::Decided(verdict) = stored.fate {
            self.keep_order(stored.group, stored.author, stored.id(), verdict.into());
            self.note_stored(stored);
        }
    }

    /// Tells the client's order what it cannot see itself: a verdict that came by another way, and
    /// that a join which waits is by someone who is in the group already.
    pub(crate) fn keep_order(&mut self, group: GroupId, author: Did, id: EditId, answer: Answer) {
        let is_in = |it: &mut Seat| it.standing == Some(Standing::Active);
        if let Some(verdict) = answer.verdict() {
            self.note_verdict((group, author), id, verdict);
            self.client().settle(group, author, id, Some(verdict));
        } else if self.moves.contains_key(&id) && self.seat(group, &author).is_some_and(is_in) {
            self.client().waive(group, author, id);
        }
    }

    /// A leaving that `is_returning` is saved even if a later join makes it void, so its verdict
    /// shows nothing. The log or the host's refusal then says where its author stands.
    pub(crate) fn note_move(&mut self, stored: &Stored, is_returning: bool) {
        let shown = |to| Some(to).filter(|to| !is_returning || *to != Standing::Left);
        (self.moves).extend(stored.moves_to().map(|to| (stored.id(), shown(to))));
    }

    /// Sends an edit in the run that is stored: one that another key signed, or that has `grounds`.
    pub(crate) fn carry(
        &mut self,
        stored: &Stored,
        record: Option<Body>,
        backlog: bool,
        grounds: Option<Grounds>,
    ) -> Result<(), Error> {
        let record = record.filter(|_| !stored.withheld);
        self.note_stored(stored);
        let attach = |Body {
                          bytes, uncached, ..
                      }| AttachedBody {
            edit: 0,
            bytes,
            uncached,
        };
        let grounds = grounds.map(|it| self.vouch_for(stored, it));
        let (run, bodies) = (stored.run.clone(), Vec::from_iter(record.map(attach)));
        self.client().carry(Submission {
            token: 0,
            run,
            bodies,
            backlog,
            owes: false,
            grounds: grounds.map(Box::new),
            conditions: None,
        })?;
        Ok(())
    }

    /// How many edits the host has yet to answer.
    pub(crate) fn pending(&mut self) -> usize {
        self.client().pending() + self.errands.len() + self.textless.len()
    }

    /// Stops sending an edit, which keeps its place in its author's order.
    pub(crate) fn hold_textless(&mut self, stored: &Stored) {
        let (group, author, id) = (stored.group, stored.author, stored.id());
        self.textless.insert((author, id));
        self.errands.unanswered.remove(&id);
        self.client().set_aside(group, &author, &[id].into());
    }

    /// Stops sending an edit.
    pub(crate) fn cancel(&mut self, group: GroupId, author: &Did, id: EditId) {
        self.client().cancel(group, author, id);
        self.forget_sending(group, id);
    }

    pub(crate) fn forget_sending(&mut self, group: GroupId, id: EditId) {
        self.errands.unanswered.remove(&id);
        self.guarding.premises.remove(&id);
        self.retries.remove(&id);
        self.waits.end(Instant::now(), group, id);
        self.moves.remove(&id);
    }
}

impl Link {
    /// Tells the waits of a withdrawal that is being sent.
    pub(crate) fn note_withdrawal(&mut self, stored: &Stored) {
        if let Action::Retract { post: edit } | Action::Abandon { edit } = stored.edit.action {
            self.waits.withdraw(stored.id(), edit);
        }
    }
}

impl Link {
    /// Adds this device's word to an edit's proof. Only the host knows whether the proof's key is replaced.
    pub(crate) fn vouch_for(&self, stored: &Stored, grounds: Grounds) -> Grounds {
        let may_count = stored.edit.action.is_ranked();
        match (grounds, self.devices.get(&stored.author)) {
            (Grounds::Attested(proofs), Some(device)) if may_count => {
                Grounds::vouched(device, stored.id(), proofs)
            }
            (other, _) => other,
        }
    }
}
