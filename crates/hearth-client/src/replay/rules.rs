//! Deciding each saved edit again, at the time and under the rules that admitted it.
//!
//! The log has no trace of rejected edits. They can only ever count against a later edit, so an
//! edit that the group saved is saved without them too, and with the same effect.
//!
//! Version 4 broke that once. It could note one field of a door or of a channel's limits, and then reject
//! the edit because the other had been tightened under a seal.

use std::collections::VecDeque;
use std::convert::Infallible;

use hearth_core::rules::{
    Author, Barred, Decided, Ledger, MemoKey, MemoryLedger, RULES_VERSION, Terms, Tombstone,
    Upgrades, admit, private, reset, seal, sequel,
};
use hearth_core::{
    Action, Answer, Blob, Checkpoint, Did, EditId, Entry, OpenRun, Page, PageKey, Seq,
};

use super::Failure;

/// A ledger that keeps only what the rules read: no log, and no timelines.
pub(super) struct Rules {
    upgrades: Upgrades,
    epoch: u32,
    tables: MemoryLedger,
    last: Option<Entry>,
    /// What is still to come of a reset.
    resetting: VecDeque<Entry>,
    /// The limits of these channels, or for `None` the door, may bear the trace of a rejected edit.
    blurred: Vec<Option<EditId>>,
    /// Whether a command has had the chance to make sequels.
    has_sequels: bool,
}

impl Rules {
    pub(super) fn new(checkpoint: &Checkpoint) -> Result<Self, Failure> {
        let version = checkpoint.rules;
        if version > RULES_VERSION {
            return Err(Failure::Newer(version));
        }
        if !checkpoint.upgrades.fits(checkpoint.seq, version) {
            let why = "its checkpoint does not say which rules decided each entry";
            return Err(Failure::at(checkpoint.seq, why));
        }
        Ok(Self {
            upgrades: checkpoint.upgrades.clone(),
            epoch: checkpoint.epoch,
            tables: MemoryLedger::default(),
            last: None,
            resetting: VecDeque::new(),
            blurred: Vec::new(),
            has_sequels: false,
        })
    }

    #[expect(
        clippy::indexing_slicing,
        reason = "the evidence for an entry has one edit"
    )]
    pub(super) fn decide<'a>(
        &mut self,
        edits: impl Iterator<Item = (&'a Entry, &'a Option<OpenRun>)>,
    ) -> Result<(), Failure> {
        for (entry, edit) in edits {
            if (self.last.as_ref()).is_some_and(|last| entry.time_ms != last.time_ms) {
                self.end_command()?;
            }
            if self.is_copied_from_group(entry) {
                let Ok(()) = reset::enter(self, entry.clone());
                continue;
            }
            if entry.is_reset() {
                self.take_reset(entry)?;
                continue;
            }
            if !self.resetting.is_empty() {
                return Err(Failure::at(entry.seq, "it cuts short a reset of the time"));
            }
            if (self.last.as_ref()).is_some_and(|last| entry.time_ms < last.time_ms) {
                return Err(Failure::at(entry.seq, "it is older than the one before it"));
            }
            self.has_sequels |= self.upgrades.rules_at(entry.seq) >= sequel::SINCE_RULES;
            let Some(edit) = edit else {
                match entry.seal_step() {
                    Some(_) => self.take_seal_step(entry)?,
                    None => self.take_sequel(entry)?,
                }
                continue;
            };
            let mut epochs = edit
                .precedent
                .iter()
                .flat_map(|it| [it.first_epoch, it.epoch]);
            if epochs.any(|epoch| !(1..self.epoch).contains(&epoch)) {
                let why = "it is said to have been saved before, but not in an earlier epoch";
                return Err(Failure::at(entry.seq, why));
            }
            let terms = Terms {
                rules: self.upgrades.rules_at(entry.seq),
                now_ms: entry.time_ms,
            };
            if terms.rules == 4 {
                self.note_blurring(&edit.edits[0].1.action);
            }
            let Ok(answers) = admit(self, edit, terms);
            let why = match answers[0] {
                Answer::Saved(_) if self.last.as_ref() == Some(entry) => continue,
                Answer::Saved(seq) if seq < entry.seq => format!("it repeats entry {seq}"),
                Answer::Saved(_) if self.is_blurred(edit) => {
                    return Err(Failure::Unchecked(entry.seq));
                }
                Answer::Saved(_) => "it is not what its author signed".into(),
                Answer::Rejected(it) => format!("the rules reject it ({})", it.reason.code()),
                Answer::Retry(_) => "it names an edit that was not saved before it".into(),
            };
            return Err(Failure::at(entry.seq, why));
        }
        Ok(())
    }

    /// Checks that no sequel is owed, where one of the host's commands is known to have ended.
    pub(super) fn end_command(&mut self) -> Result<(), Failure> {
        let why = if sequel::is_left_out(self) == Ok(true) {
            "the host has left out what a returning edit calls for"
        } else if self.has_sequels && sequel::spares_an_invite(self) == Ok(true) {
            "the host has left out the end of an invite from before a loss"
        } else {
            return Ok(());
        };
        Err(Failure::at(self.head() + 1, why))
    }

    /// Whether this is an entry by which a private channel follows its group. Only that group's log could bear it out.
    fn is_copied_from_group(&mut self, entry: &Entry) -> bool {
        let is_in_turn = self.resetting.is_empty()
            && (self.last.as_ref()).is_none_or(|last| last.time_ms <= entry.time_ms)
            && self.upgrades.rules_at(entry.seq) >= private::SINCE_RULES;
        entry.is_hosts() && is_in_turn && private::may_enter(self, entry) == Ok(true)
    }

    fn note_blurring(&mut self, action: &Action) {
        let thing = if let Action::LimitChannel {
            channel,
            slow: Some(_),
            ..
        } = *action
        {
            Some(channel)
        } else if let Action::SetDoor {
            joins_per_minute: Some(_),
            ..
        } = action
        {
            None
        } else {
            return;
        };
        let Ok(page) = self.tables.page(PageKey::Core);
        if page.core().is_some_and(|it| it.seal.is_some()) && !self.blurred.contains(&thing) {
            self.blurred.push(thing);
        }
    }

    /// Whether such a trace could have changed the effect of an edit.
    #[expect(
        clippy::indexing_slicing,
        reason = "the evidence for an entry has one edit"
    )]
    fn is_blurred(&self, edit: &OpenRun) -> bool {
        let returns = edit.precedent.is_some();
        match edit.edits[0].1.action {
            Action::SetDoor { .. } => returns && self.blurred.contains(&None),
            Action::LimitChannel { channel, .. } => {
                returns && self.blurred.contains(&Some(channel))
            }
            Action::Recall { .. } => self.blurred.contains(&None),
            Action::Prove { .. } => !self.blurred.is_empty(),
            Action::Found { .. }
            | Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::Join { .. }
            | Action::RequestJoin { .. }
            | Action::Approve { .. }
            | Action::Leave { .. }
            | Action::SetName { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Timeout { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. } => false,
        }
    }

    /// Takes the host's own part in a seal, which follows from things that are not in the log.
    fn take_seal_step(&mut self, entry: &Entry) -> Result<(), Failure> {
        let step = entry.seal_step().filter(|_| self.last.is_some());
        let Ok(due) = step
            .map(|it| seal::entry_for(self, it.clone(), entry.time_ms))
            .transpose();
        let has_seals = self.upgrades.rules_at(entry.seq) >= seal::SINCE_RULES;
        if !(has_seals && due.as_ref() == Some(entry) && seal::may_take(entry, self.epoch)) {
            return Err(Failure::at(entry.seq, "the host may not do that to a seal"));
        }
        let Ok(()) = reset::enter(self, entry.clone());
        Ok(())
    }

    /// Takes an entry that has no edit, if it is the sequel that is due.
    fn take_sequel(&mut self, entry: &Entry) -> Result<(), Failure> {
        let Ok(due) = sequel::audited(self, self.upgrades.rules_at(entry.seq), entry);
        let due = due.filter(|it| it == entry);
        let due = due.ok_or_else(|| Failure::at(entry.seq, "nothing calls for it"))?;
        let Ok(()) = reset::enter(self, due);
        Ok(())
    }

    /// Takes an entry that has no edit, if it is the next of the reset that the rules give.
    fn take_reset(&mut self, entry: &Entry) -> Result<(), Failure> {
        let was_ms = self.last.as_ref().map_or(0, |last| last.time_ms);
        let may_begin = self.upgrades.rules_at(entry.seq) >= reset::SINCE_RULES;
        if may_begin && self.resetting.is_empty() && entry.time_ms < was_ms {
            let Ok(plan) = reset::plan(self, was_ms, entry.time_ms);
            self.resetting = plan.into();
        }
        let Some(entry) = self.resetting.pop_front_if(|next| next == entry) else {
            return Err(Failure::at(entry.seq, "no reset of the time calls for it"));
        };
        let Ok(()) = reset::enter(self, entry);
        Ok(())
    }
}

impl Ledger for Rules {
    type Error = Infallible;

    fn head(&self) -> Seq {
        self.last.as_ref().map_or(0, |last| last.seq)
    }

    fn lacks_rejections(&self) -> bool {
        true
    }

    fn page(&mut self, key: PageKey) -> Result<&Page, Infallible> {
        assert!(!matches!(key, PageKey::Timeline(..)), "no rule reads these");
        self.tables.page(key)
    }

    fn decided(&mut self, id: &EditId) -> Result<Option<Decided>, Infallible> {
        self.tables.decided(id)
    }

    fn author(&mut self, did: &Did) -> Result<Author, Infallible> {
        self.tables.author(did)
    }

    fn tombstone(&mut self, did: &Did, barred: &Barred) -> Result<Option<Tombstone>, Infallible> {
        self.tables.tombstone(did, barred)
    }

    fn memo(&mut self, key: MemoKey) -> Result<Option<Blob>, Infallible> {
        self.tables.memo(key)
    }

    fn apply(&mut self, key: PageKey, entry: &Entry) -> Result<(), Infallible> {
        match key {
            PageKey::Timeline(..) => Ok(()),
            _ => self.tables.apply(key, entry),
        }
    }

    fn append(&mut self, entry: Entry) {
        self.last = Some(entry);
    }

    fn put_decided(&mut self, id: EditId, decided: Decided) {
        self.tables.put_decided(id, decided);
    }

    fn overrule(&mut self, id: EditId, decided: Decided) {
        self.tables.overrule(id, decided);
    }

    fn put_memo(&mut self, key: MemoKey, row: Blob) {
        self.tables.put_memo(key, row);
    }

    fn put_author(&mut self, did: Did, author: Author) {
        self.tables.put_author(did, author);
    }

    fn put_tombstone(&mut self, did: Did, barred: Barred, tombstone: Tombstone) {
        self.tables.put_tombstone(did, barred, tombstone);
    }
}
