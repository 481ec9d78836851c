//! Placing a returning edit after lost ones that came back ahead of it, without their proof.
//!
//! A device that never heard a verdict sends its edit as a new one, and the rules rank that beside every
//! lost edit, so a limit outranks its own lifting. Whoever holds both proofs shows them to the host first.
//! If they prove that everything which has set the same thing since the loss came earlier, the host attests
//! the later edit again, with a [base](crate::Attestation::base) in the present log. The rules then place it after
//! those entries, and still beside any that come in the meantime.

use super::trail::{Rank, Subject};
use crate::format::admitted::Trust;
use crate::rules::seal::LineageOf;
use crate::rules::{Memo, MemoKey};
use crate::{
    Action, Attestation, Attested, Did, Effect, Entry, FORMAT_VERSION, Grounds, Invalid, OpenRun,
    Place, Precedent, Seq, Signed,
};

/// The most entries that are searched for one edit, and the most runs that are opened.
const ENTRIES: Seq = 1 << 18;
const RUNS: usize = 4096;

/// A group as the host has it now.
pub trait History {
    /// A failure of the storage.
    type Error;

    /// What the rules remember under a name.
    fn memo<M: Memo>(&self, name: &M) -> Result<Option<M::Value>, Self::Error>;
    /// One or more of the entries after `after`, in order and with no gap.
    fn entries(&self, after: Seq) -> Result<Vec<Entry>, Self::Error>;
    /// The run that made an entry, as it was admitted.
    fn run_of(&self, entry: &Entry) -> Result<Option<OpenRun>, Self::Error>;
}

/// What a returning edit is ranked on.
pub struct Contest {
    sets: Vec<Subject>,
    /// What else decides whether it has an effect.
    rests_on: Option<Subject>,
}

impl Contest {
    /// There is none for what a closing can set. A closing that is decided anew [stands in](super::is_met) for
    /// later ones that are still away, so lifting it could let in someone whom those had shut out.
    pub fn of(action: &Action, author: Did) -> Option<Self> {
        let sets = Vec::from_iter(Subject::all_of(action, author).into_iter().flatten());
        let closes = |it: &Subject| {
            matches!(
                it,
                Subject::Standing(_) | Subject::Profile | Subject::Approval
            )
        };
        let rests_on = match *action {
            Action::AssignRole { member, .. } | Action::HandOver { member } => {
                Some(Subject::Standing(member))
            }
            Action::Timeout { .. } => Some(Subject::Owner),
            _ => None,
        };
        (!sets.is_empty() && !sets.iter().any(closes)).then_some(Self { sets, rests_on })
    }

    /// Names each thing that the edit sets.
    pub fn things(&self) -> Vec<MemoKey> {
        self.sets.iter().map(Memo::key).collect()
    }

    /// Whether another edit sets any of that, or what it rests on.
    fn is_entered_by(&self, action: &Action, author: Did) -> bool {
        let theirs = Subject::all_of(action, author);
        theirs.iter().flatten().any(|it| self.covers(it))
    }

    fn covers(&self, subject: &Subject) -> bool {
        self.sets.contains(subject) || self.rests_on.as_ref() == Some(subject)
    }

    /// Spares most entries a look at their runs. A void one shows nothing of its edit.
    fn may_be_entered_by(&self, entry: &Entry) -> bool {
        match entry.effect {
            Effect::Post(_) | Effect::Revise(_) | Effect::React(_) | Effect::Retract { .. } => {
                false
            }
            Effect::Standing { did, .. } => self.covers(&Subject::Standing(did)),
            _ => !entry.is_hosts(),
        }
    }
}

/// A returning edit, and what is proved of it and of those that may have overtaken it.
pub struct Overtaken {
    run: OpenRun,
    contest: Contest,
    precedent: Precedent,
    proved: Vec<Attestation>,
}

impl Overtaken {
    /// The most attestations that may be shown for one edit.
    pub const ATTESTATIONS: usize = 16;

    /// Checks the attestations. There is nothing to place unless they show that the run's edit was saved.
    pub fn new(
        run: OpenRun,
        attestations: &[Signed<Attestation>],
        trust: Trust,
    ) -> Result<Option<Self>, Invalid> {
        let [(id, edit)] = &run.edits[..] else {
            return Err(Invalid::Shape("a returning run holds one edit"));
        };
        let what = "the attestations that go with a returning run";
        Invalid::within(what, attestations.len(), Self::ATTESTATIONS)?;
        let proved = Grounds::genuine(attestations, trust)?.unwrap_or_default();
        let precedent = Precedent::of(run.group, *id, &proved);
        let contest = Contest::of(&edit.action, run.run.author);
        Ok(precedent.zip(contest).map(|(precedent, contest)| Self {
            run,
            contest,
            precedent,
            proved,
        }))
    }

    /// The attestation that places it after the edits which overtook it, if any did, and if all that
    /// have set the same thing since the loss are known to have come before it.
    pub fn placed<H: History>(&self, history: &H) -> Result<Option<Attestation>, H::Error> {
        let lineage = history.memo(&LineageOf)?.unwrap_or_default();
        let (Some(rank), Some(stretch)) = (Rank::of(&self.precedent), lineage.latest()) else {
            return Ok(None);
        };
        let shared = lineage.shared_with(&self.precedent, rank.latest.1);
        let mut last = 0;
        for subject in &self.contest.sets {
            let trail = history.memo(subject)?.unwrap_or_default();
            last = last.max(trail.last_if_new_after(shared).unwrap_or(0));
        }
        if last == 0 || last - shared > ENTRIES || !self.follows_all(history, shared, last)? {
            return Ok(None);
        }
        Ok(Some(Attestation {
            v: FORMAT_VERSION,
            group: self.run.group,
            epoch: self.precedent.epoch,
            base: Some(Place {
                epoch: stretch.epoch,
                seq: last,
            }),
            edits: vec![Attested {
                id: self.run.edits[0].0,
                verdict: self.precedent.verdict,
                time_ms: self.precedent.time,
            }],
        }))
    }

    /// Whether it came after every entry from `after` to `last` that it is ranked against.
    fn follows_all<H: History>(
        &self,
        history: &H,
        mut after: Seq,
        last: Seq,
    ) -> Result<bool, H::Error> {
        let mut opened = 0;
        while after < last {
            let entries = history.entries(after)?;
            let Some(end) = entries.last() else {
                return Ok(false);
            };
            after = end.seq;
            let may_matter = |it: &&Entry| it.seq <= last && self.contest.may_be_entered_by(it);
            for entry in entries.iter().filter(may_matter) {
                opened += 1;
                if opened > RUNS || !self.follows(entry, history.run_of(entry)?) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn follows(&self, entry: &Entry, run: Option<OpenRun>) -> bool {
        let Some(run) = run else { return false };
        let Some((_, edit)) = run.edits.iter().find(|(id, _)| *id == entry.id) else {
            return false;
        };
        let proved = || Precedent::of(run.group, entry.id, &self.proved);
        !self.contest.is_entered_by(&edit.action, entry.author)
            || (run.precedent.or_else(proved)).is_some_and(|it| it.precedes(&self.precedent))
    }
}

impl Precedent {
    /// Whether both edits were saved, and the first log that held both had this one earlier.
    pub fn precedes(&self, other: &Self) -> bool {
        let ranks = Rank::of(self).zip(Rank::of(other));
        ranks.is_some_and(|(ours, theirs)| ours.order(&theirs).is_some_and(|it| it.is_lt()))
    }
}
