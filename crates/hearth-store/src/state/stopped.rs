//! Going on without a group whose committed edit needs a row that no node has.
//!
//! Such an edit cannot be decided, and must not be dropped: a replica that had the row in memory may have
//! acknowledged it. But no other group's verdict depends on it. So a copy that is reopened *stops* the group
//! as of its last checkpoint, and *holds* the group's later runs with their terms, in each layer's note.
//! A stopped group cannot be read, since it may be behind what was acknowledged. If its rows come back, the
//! shard's next empty command has the held runs decided, which gives them the verdicts that they always had.
//! Leaders propose nothing for a group that they know to have bad rows, so little more is held than a checkpoint's worth.
//!
//! A group and its private channels stop together, and their runs are held in one queue, since a run in one can change another.
//!
//! Safety: other groups share only the shard's time, which a held run still moves. Under earlier rules they also shared a
//! command's allowance for strangers, and a copy gives up if what a held run might have spent of that could change a verdict.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use foldhash::{HashMap, HashSet};
use hearth_core::rules::Terms;
use hearth_core::rules::seal::vouching;
use hearth_core::{Answer, GroupId, Hash, OpenRun, Run};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::bad_rows::BadRows;
use super::{Admission, Shard};
use crate::log::Entries;
use crate::{Error, codec};

/// The first version of the rules under which each group has a command's allowance to itself.
const OWN_ALLOWANCE_SINCE_RULES: u16 = 6;

/// One copy's stopped groups.
#[derive(Default)]
pub(super) struct Stops {
    has_any: AtomicBool,
    noted: Mutex<Noted>,
}

#[derive(Default, Serialize, Deserialize)]
struct Noted {
    /// Sums up where groups were stopped and taken up again. Copies that differ in that have the same
    /// entries in other places of their logs' files.
    detours: u64,
    groups: BTreeMap<[u8; 20], Vec<Held>>,
    size_bytes: usize,
}

/// A run, with all that its command would have decided it under.
#[derive(Serialize, Deserialize)]
struct Held {
    /// Under rules that have vouching, four bytes of `whole_since` come first.
    run: Vec<u8>,
    now_ms: u64,
    rules: u16,
    epoch: u32,
    strangers: u16,
    doubt: Doubt,
}

impl Held {
    /// The run, and the [`Admission::whole_since`] of its command.
    fn open(&self) -> Option<(OpenRun, u32)> {
        let (since, run) = match self.rules {
            ..vouching::SINCE_RULES => (&[1, 0, 0, 0], &self.run[..]),
            _ => self.run.split_first_chunk()?,
        };
        Some((Run::open_admitted(run).ok()?, u32::from_le_bytes(*since)))
    }
}

/// What a command's runs so far have done to its allowance for strangers.
#[derive(Default)]
pub struct Spending {
    doubt: Doubt,
    spent: HashMap<GroupId, u16>,
    held: HashSet<GroupId>,
}

impl Spending {
    /// What groups have spent of an allowance that each had to itself.
    pub fn by_groups(&self) -> u16 {
        self.spent.values().copied().fold(0, u16::saturating_add)
    }
}

/// How much of a run's allowance the held runs before it might have spent. If the group has that to itself,
/// this only says whether there are any.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Doubt(usize);

impl Doubt {
    /// Judges a run that has taken the allowance from `before` to `after`.
    fn check(self, before: u16, after: u16) -> Result<(), Error> {
        match after < before && usize::from(after) < self.0 {
            true => Err(Error::Damaged(
                "a verdict depends on a group that is stopped",
            )),
            false => Ok(()),
        }
    }
}

impl Noted {
    /// Those that are stopped among a group and its private channels.
    fn stopped_with(&self, group: &GroupId) -> impl Iterator<Item = GroupId> {
        let (first, last) = group.family().into_inner();
        self.groups
            .range(first.0..=last.0)
            .map(|(id, _)| GroupId(*id))
    }

    /// Under which of them the runs of all are held.
    fn holder_for(&self, group: &GroupId) -> GroupId {
        let has_runs = |it: &GroupId| self.groups.get(&it.0).is_some_and(|runs| !runs.is_empty());
        let holder = self.stopped_with(group).find(has_runs);
        (holder.or_else(|| self.stopped_with(group).next())).unwrap_or(*group)
    }

    fn add_detour(&mut self, group: GroupId, place: u64) {
        let hash = Hash::of(&[&group.0, &place.to_le_bytes()]);
        let detour = u64::from_le_bytes(*hash.0.first_chunk().expect("8 of 32 bytes"));
        self.detours = self.detours.wrapping_add(detour);
    }
}

impl Stops {
    /// What follows the head in a layer's note.
    pub(super) fn encode(&self) -> Vec<u8> {
        codec::encode(&*self.noted.lock())
    }

    /// Gives the rest of the note. Formats up to 6 have nothing here unless a group was stopped.
    pub(super) fn decode<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], Error> {
        if bytes.is_empty() {
            return Ok(bytes);
        }
        let (noted, rest): (Noted, _) = codec::decode_first(bytes)?;
        self.has_any.store(!noted.groups.is_empty(), SeqCst);
        *self.noted.lock() = noted;
        Ok(rest)
    }

    pub(super) fn detours(&self) -> u64 {
        self.noted.lock().detours
    }

    pub(super) fn has(&self, group: &GroupId) -> bool {
        self.has_any.load(SeqCst) && self.noted.lock().stopped_with(group).next().is_some()
    }
}

impl Shard {
    /// Whether any group is stopped.
    pub fn has_stopped_groups(&self) -> bool {
        self.space.stops.has_any.load(SeqCst)
    }

    /// Sums up where groups were stopped and taken up again.
    pub fn detours(&self) -> u64 {
        self.space.stops.detours()
    }

    /// Has this copy, which was just opened on the files of `old`, stop the groups that `old` had stopped, and
    /// the one whose bad rows ended it. Says whether there was such a one.
    pub(super) fn stop_groups(&self, old: &Self) -> Result<bool, Error> {
        let (space, index) = (&self.space, self.head().index);
        let bad_rows = BadRows::find(&space.rows())?;
        let culprit = old
            .space
            .culprit
            .get()
            .filter(|it| bad_rows.touch(space, it));
        let earlier = Vec::from_iter(
            old.space
                .stops
                .noted
                .lock()
                .groups
                .keys()
                .copied()
                .map(GroupId),
        );
        let mut noted = space.stops.noted.lock();
        for &group in earlier.iter().chain(culprit) {
            if !noted.groups.contains_key(&group.0) {
                tracing::error!(shard = %space.shard, %group, "a group needs rows that no node has, and can be neither read nor written; only a backup has them");
                noted.add_detour(group, index);
            }
            noted.groups.entry(group.0).or_default();
            space.stops.has_any.store(true, SeqCst);
        }
        Ok(culprit.is_some_and(|it| !earlier.contains(it)))
    }

    /// [Admits](Self::admit) the run that `bytes` hold, unless its group is stopped. It then gets no answers.
    pub fn admit_or_hold(
        &self,
        (bytes, run): (&[u8], &OpenRun),
        (admission, spending): (&mut Admission, &mut Spending),
        entries: &mut Entries,
    ) -> Result<Vec<Answer>, Error> {
        if admission.rules < OWN_ALLOWANCE_SINCE_RULES
            && self.live.lock().progress.rules < OWN_ALLOWANCE_SINCE_RULES
        {
            return self.admit_or_hold_sharing(
                (bytes, run),
                (admission, &mut spending.doubt),
                entries,
            );
        }
        if self.space.stops.has(&run.group) {
            let doubt = Doubt(usize::from(!spending.held.insert(run.group)));
            self.space
                .guard(|| self.hold(bytes, run, admission, doubt))?;
            return Ok(Vec::new());
        }
        let mut own = *admission;
        own.strangers -= spending.spent.get(&run.group).unwrap_or(&0);
        let answers = self.admit(run, &mut own, entries)?;
        if own.strangers < admission.strangers {
            (spending.spent).insert(run.group, admission.strangers - own.strangers);
        }
        Ok(answers)
    }

    /// The same where all groups share one allowance.
    fn admit_or_hold_sharing(
        &self,
        (bytes, run): (&[u8], &OpenRun),
        (admission, doubt): (&mut Admission, &mut Doubt),
        entries: &mut Entries,
    ) -> Result<Vec<Answer>, Error> {
        let space = &self.space;
        if !space.stops.has_any.load(SeqCst) && doubt.0 == 0 {
            return self.admit(run, admission, entries);
        }
        space.guard(|| {
            if space.stops.has(&run.group) {
                self.hold(bytes, run, admission, *doubt)?;
                doubt.0 += run.edits.len();
                return Ok(Vec::new());
            }
            let before = admission.strangers;
            let answers = self.admit(run, admission, entries)?;
            doubt.check(before, admission.strangers).map(|()| answers)
        })
    }

    fn hold(
        &self,
        bytes: &[u8],
        run: &OpenRun,
        admission: &Admission,
        doubt: Doubt,
    ) -> Result<(), Error> {
        let Terms { rules, now_ms } = self.live.lock().terms_for(&self.space, run, admission);
        let Admission {
            epoch, strangers, ..
        } = *admission;
        let bytes = match rules {
            ..vouching::SINCE_RULES => bytes.to_vec(),
            _ => [&admission.whole_since.to_le_bytes(), bytes].concat(),
        };
        let mut noted = self.space.stops.noted.lock();
        noted.size_bytes += bytes.len();
        let held = Held {
            run: bytes,
            now_ms,
            rules,
            epoch,
            strangers,
            doubt,
        };
        let holder = noted.holder_for(&run.group);
        noted.groups.entry(holder.0).or_default().push(held);
        Ok(())
    }

    /// The stopped groups whose rows are back.
    pub fn mended_groups(&self) -> Vec<GroupId> {
        if !self.has_stopped_groups() {
            return Vec::new();
        }
        let stopped = Vec::from_iter(self.space.stops.noted.lock().groups.keys().copied());
        let stopped = stopped.into_iter().map(GroupId);
        let (mut mended, bad): (Vec<_>, Vec<_>) = stopped.partition(|it| !self.has_bad_rows(it));
        mended.retain(|it| !bad.iter().any(|bad| it.family().contains(bad)));
        mended
    }

    /// Has each of those go on, and gives the entries of its held runs.
    pub fn take_up_mended(&self) -> Result<Vec<(GroupId, Entries)>, Error> {
        let (mended, mut all) = (self.mended_groups(), Entries::default());
        for group in mended {
            all.beside(group);
            self.space.guard(|| self.take_up(group, &mut all))?;
        }
        Ok(all.take_beside())
    }

    /// Decides a group's held runs. Readers are let in only after the last. Each log's entries go beside `logs`.
    fn take_up(&self, group: GroupId, logs: &mut Entries) -> Result<(), Error> {
        let stops = &self.space.stops;
        let all = std::mem::take(stops.noted.lock().groups.entry(group.0).or_default());
        let mut left = 0;
        for held in &all {
            let Held {
                now_ms,
                rules,
                epoch,
                strangers,
                doubt,
                ..
            } = *held;
            let (run, whole_since) =
                (held.open()).ok_or(Error::Damaged("a held run does not decode"))?;
            let is_own = rules >= OWN_ALLOWANCE_SINCE_RULES;
            let mut admission = Admission {
                stamp: now_ms.into(),
                rules,
                epoch,
                whole_since,
                strangers: if is_own && doubt.0 > 0 {
                    left
                } else {
                    strangers
                },
            };
            let entries = logs.beside(run.group);
            self.change(|live| {
                live.admit(
                    &self.space,
                    &run,
                    Terms { rules, now_ms },
                    &mut admission,
                    entries,
                )
            })?;
            for (log, more) in entries.take_beside() {
                logs.beside(log).append(more);
            }
            left = admission.strangers;
            if !is_own {
                doubt.check(strangers, left)?;
            }
        }
        tracing::warn!(shard = %self.space.shard, %group, "a stopped group has its rows again, and goes on");
        let index = self.live.lock().veil.command.unwrap_or(0);
        let mut noted = stops.noted.lock();
        noted.groups.remove(&group.0);
        noted.size_bytes = noted.groups.values().flatten().map(|it| it.run.len()).sum();
        noted.add_detour(group, index);
        stops.has_any.store(!noted.groups.is_empty(), SeqCst);
        Ok(())
    }
}
