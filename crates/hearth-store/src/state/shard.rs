//! One shard's groups: admitting runs to them, and freezing them for a flush.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use hearth_core::rules::private::{Survey, arrears};
use hearth_core::rules::{self, Around, Ledger, MemoKey, Terms, seal};
use hearth_core::{Answer, GroupId, OpenRun};
use parking_lot::Mutex;

use super::arrears::InArrears;
use super::desk::{self, Desk};
use super::digest;
use super::flush::Flush;
use super::group::{FrozenGroup, Group};
use super::private::Sitting;
use super::rows::{GroupRow, Head, Progress};
use super::sheaf::Sheaf;
use super::space::Space;
use super::stamp::Stamp;
use super::veil::{Before, Veil};
use crate::Error;
use crate::log::Entries;

/// One copy of a shard's state. One thread at a time may admit and freeze, while others read.
pub struct Shard {
    pub(super) space: Space,
    pub(super) live: Mutex<Live>,
}

/// What is in memory of a shard.
pub(super) struct Live {
    /// The groups that were active lately.
    pub(super) groups: HashMap<GroupId, Box<Group>>,
    /// The groups that have changed since the last checkpoint, in the order of their first change.
    changed: Vec<GroupId>,
    /// About how much memory those changes take.
    changed_bytes: usize,
    pub(super) progress: Progress,
    pub(super) veil: Veil,
    pub(super) in_arrears: InArrears,
    /// How many flushes have been frozen since the shard was opened.
    freezes: u64,
    /// How many of those are stored.
    pub(super) flushes: u64,
    /// The newest stored flush.
    pub(super) head: Head,
}

/// The terms on which one command's runs are admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    /// The replicas' clocks.
    pub stamp: Stamp,
    /// The leader's version of the rules.
    pub rules: u16,
    /// The host's epoch, as the leader knew it. It is 1 under rules that have no seals.
    pub epoch: u32,
    /// The epoch since whose start the shard has lost nothing. It is 1 under rules that have no vouching.
    pub whole_since: u32,
    /// How many more rejections of people who never joined may be stored.
    pub strangers: u16,
}

impl Shard {
    pub(super) fn new(space: Space, head: Head) -> Self {
        let live = Mutex::new(Live {
            groups: HashMap::default(),
            changed: Vec::new(),
            changed_bytes: 0,
            progress: head.progress,
            veil: Veil::default(),
            in_arrears: InArrears::default(),
            freezes: 0,
            flushes: 0,
            head,
        });
        Self { space, live }
    }

    /// The newest stored flush.
    pub fn head(&self) -> Head {
        self.live.lock().head
    }

    /// The length of its groups' logs, as of that flush.
    pub fn log_bytes(&self) -> u64 {
        self.head().log.size_bytes
    }

    /// Damage that a read has met. The copy may go on, but should be mended or rebuilt.
    pub fn flaw(&self) -> Option<&'static str> {
        *self.space.flaw.lock()
    }

    /// Why this copy cannot go on, if it cannot.
    pub fn damage(&self) -> Option<&'static str> {
        self.space.damage.get().copied()
    }

    /// Stops every use of this copy.
    pub fn condemn(&self, why: &'static str) {
        self.space.damage.get_or_init(|| why);
    }

    /// Answers each edit of a genuine run, and adds the new entries to `entries`.
    pub fn admit(
        &self,
        run: &OpenRun,
        admission: &mut Admission,
        entries: &mut Entries,
    ) -> Result<Vec<Answer>, Error> {
        self.change(|live| {
            let terms = live.terms_for(&self.space, run, admission);
            live.admit(&self.space, run, terms, admission, entries)
        })
    }

    pub(super) fn change<T>(
        &self,
        work: impl FnOnce(&mut Live) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut live = self.live.lock();
        let done = self.space.guard(|| work(&mut live));
        if done.is_err() {
            // Before the lock is let go, so that no reader sees half of an edit.
            self.condemn("a run was cut short");
        }
        done
    }

    /// Takes all that has changed, as the checkpoint at `index` and `term` of a log of `epoch`.
    /// Flushes must be stored in order.
    pub fn freeze(self: &Arc<Self>, index: u64, epoch: u64, term: u64) -> Result<Flush, Error> {
        let live = &mut *self.live.lock();
        self.space.check()?;
        live.freezes += 1;
        live.unveil(self);
        let freeze = |id| {
            live.groups
                .get_mut(&id)
                .expect("a changed group stays")
                .freeze(id)
        };
        let groups = Vec::from_iter(live.changed.drain(..).map(freeze));
        // Each flush that waits keeps its own version of a page, even of one that has not grown.
        let kept_bytes = groups.iter().map(FrozenGroup::kept_bytes).sum();
        Ok(Flush {
            shard: self.clone(),
            index,
            epoch,
            term,
            progress: live.progress,
            stops: self.space.stops.encode(),
            results: self.results(),
            groups,
            size_bytes: std::mem::take(&mut live.changed_bytes).max(kept_bytes),
        })
    }

    /// Remembers that a memo was not among the rows that were taken after `flushes` were stored. One that has been
    /// written since is still in memory, unless a later flush is stored.
    pub(super) fn note_no_memo(&self, (id, key): (GroupId, MemoKey), flushes: u64) {
        let live = &mut *self.live.lock();
        if live.flushes == flushes
            && let Some(group) = live.groups.get_mut(&id)
            && group.memos.peek(&key).is_none()
        {
            let grown_bytes = desk::memo_bytes(&None);
            group.memos.insert(key, None);
            group.young_bytes += grown_bytes;
            (self.space.commons.young_bytes).fetch_add(grown_bytes as isize, Relaxed);
        }
    }

    /// Forgets what is flushed and has not been used since the call before. Returns the size of
    /// what is still young, because it waits for a flush.
    pub(super) fn age(&self) -> usize {
        let mut waste = Vec::new();
        let mut live = self.live.lock();
        let flushes = live.flushes;
        // One that a command has only read so far must stay too, or that command's results could cover it twice.
        live.groups
            .retain(|_, group| group.age(flushes, &mut waste) || !group.hidden.is_empty());
        let young_bytes = live.groups.values().map(|group| group.young_bytes).sum();
        drop(live);
        young_bytes
    }
}

impl Live {
    /// Moves the shard's time and rules on to those of a run.
    pub(super) fn terms_for(
        &mut self,
        space: &Space,
        run: &OpenRun,
        admission: &Admission,
    ) -> Terms {
        let progress = &mut self.progress;
        let written_us = run.edits.last().map_or(0, |(_, edit)| edit.created_us);
        let now_ms = admission.stamp.after(progress.now_ms, written_us / 1000);
        if now_ms < progress.now_ms {
            let by_s = (progress.now_ms - now_ms) / 1000;
            tracing::warn!(shard = %space.shard, by_s, "a shard's time was ahead of its clocks, and is set back");
        }
        progress.now_ms = now_ms;
        progress.rules = progress.rules.max(admission.rules);
        Terms {
            rules: progress.rules,
            now_ms,
        }
    }

    pub(super) fn admit(
        &mut self,
        space: &Space,
        run: &OpenRun,
        terms: Terms,
        admission: &mut Admission,
        entries: &mut Entries,
    ) -> Result<Vec<Answer>, Error> {
        let sitting = &mut Sitting {
            space,
            terms,
            admission,
        };
        if arrears::is_nudge(run) {
            self.make_up_arrears(sitting, run.group, entries)?;
            return Ok(Vec::new());
        }
        let (is_private_log, mut around) = (run.group.is_channel(), None);
        if is_private_log {
            match self.ready_for(sitting, run, entries)? {
                Ok(it) => around = Some(it),
                Err(retry) => return Ok(vec![Answer::Retry(retry); run.edits.len()]),
            }
        }
        let (before, Terms { rules, now_ms }) = (entries.entries().len(), terms);
        entries.reserve(run.edits.len());
        let (answers, is_founded) = self.at_desk(sitting, run.group, entries, |desk| {
            let (founds, epoch) = (desk.head() == 0, desk.admission.epoch);
            desk.keep_time(now_ms)?;
            let step = seal::before_run(desk, run, epoch, rules)?;
            desk.take_step(step, now_ms)?;
            desk.take_sequels(rules, now_ms)?;
            let first = desk.entries.entries().len();
            let whole_since = desk.admission.whole_since;
            let around = match around {
                Some(around) => around,
                None => Around::of(desk, (run, None), whole_since, rules)?,
            };
            let answers = rules::admit_from(desk, run, terms, around)?;
            if desk.entries.entries().len() > first {
                desk.keep_evidence(run, first, rules)?;
            }
            desk.take_sequels(rules, now_ms)?;
            let step = seal::after_run(desk, run, epoch, rules, founds)?;
            desk.take_step(step, now_ms)?;
            Ok((answers, desk.head() > 0))
        })?;
        if is_founded {
            let edits = run.run.edits.iter();
            self.changed_bytes += edits
                .map(|edit| edit.len() + Sheaf::ROW_BYTES)
                .sum::<usize>();
        }
        if is_private_log {
            self.acknowledge_reports(sitting, run, (entries, before))?;
        } else if Survey::may_be_due(&entries.entries()[before..]) {
            self.bring_channels_level(sitting, run.group, (entries, before))?;
        }
        Ok(answers)
    }

    /// Lets `work` read and change one group, and adds its new entries to `entries`.
    #[inline]
    pub(super) fn at_desk<T>(
        &mut self,
        sitting: &mut Sitting,
        id: GroupId,
        entries: &mut Entries,
        work: impl FnOnce(&mut Desk) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (space, rules, progress) = (sitting.space, sitting.terms.rules, &mut self.progress);
        let blame = |_: &Error| _ = space.culprit.set(id);
        let group = match self.groups.entry(id) {
            Entry::Occupied(group) => group.into_mut(),
            Entry::Vacant(room) => {
                let row = space.group(&space.rows(), &id).inspect_err(blame)?;
                let mut row = row.unwrap_or_else(|| GroupRow::new(progress.groups));
                if row.time_ms == 0 && row.log.seq() > 0 {
                    let time_ms = space.stored(row.number).last_time_ms(row.log.seq());
                    row.time_ms = time_ms.inspect_err(blame)?;
                }
                room.insert(Box::new(Group::new(row)))
            }
        };
        if let Some(command) = self.veil.command
            && group.hidden.back().is_none_or(|it| it.command != command)
        {
            self.veil.touched.push_back((command, id));
            let verdicts = group.verdicts.open().len();
            group.hidden.push_back(Before {
                command,
                log: group.log.clone(),
                verdicts: verdicts..verdicts,
                ..Before::default()
            });
        }
        let (head, young_bytes) = (group.log.seq(), group.young_bytes);
        let mut desk = Desk {
            group,
            space,
            admission: sitting.admission,
            entries,
        };
        let done = work(&mut desk).inspect_err(blame)?;
        if group.log.seq() > head {
            group.upgrades.note(head + 1, rules);
        }
        if group.log.seq() == 0 {
            self.groups.remove(&id);
            return Ok(done);
        }
        progress.groups += u32::from(head == 0);
        if rules < digest::ROWS_SINCE_RULES {
            group.changes.undigested_memos = group.changes.memos.len();
        }
        if group.has_changes() && group.changed_in <= self.freezes {
            group.changed_in = self.freezes + 1;
            self.changed.push(id);
        }
        let grown_bytes = group.young_bytes - young_bytes;
        self.changed_bytes += grown_bytes;
        space
            .commons
            .young_bytes
            .fetch_add(grown_bytes as isize, Relaxed);
        Ok(done)
    }
}
