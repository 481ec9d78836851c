//! Keeping private channels' logs level with their groups, as [the rules](hearth_core::rules::private) say.

use hearth_core::rules::private::arrears::{self, Arrears, STEP_ROWS};
use hearth_core::rules::private::{JOINED_SINCE_RULES, Subject, Survey, reports};
use hearth_core::rules::{Around, Ledger, Terms, seal};
use hearth_core::{Action, GroupId, OpenRun, PageKey, Retry, Within};

use super::alike::Alike;
use super::desk::Desk;
use super::shard::{Admission, Live};
use super::space::Space;
use crate::Error;
use crate::log::Entries;

/// A founding of more entries than this is not handed on with its command.
const SHED_ENTRIES: usize = 4 * STEP_ROWS;

/// Where a run is admitted, and on what terms.
pub(super) struct Sitting<'a> {
    pub(super) space: &'a Space,
    pub(super) terms: Terms,
    pub(super) admission: &'a mut Admission,
}

impl Sitting<'_> {
    fn subject(&self, group: GroupId) -> Subject {
        Subject {
            group,
            epoch: self.admission.epoch,
            rules: self.terms.rules,
        }
    }
}

impl Live {
    /// Has a group's private channels follow its entries from place `first` on.
    pub(super) fn bring_channels_level(
        &mut self,
        sitting: &mut Sitting,
        group: GroupId,
        (entries, first): (&mut Entries, usize),
    ) -> Result<(), Error> {
        let (subject, new) = (sitting.subject(group), &entries.entries()[first..]);
        let survey = |desk: &mut Desk| Survey::after(desk, subject, new);
        let Some(survey) = self.consult(sitting, group, survey)? else {
            return Ok(());
        };
        let (mut owed, mut givings, mut alike) = (Vec::new(), STEP_ROWS, Alike::default());
        for within in survey.channels() {
            let entries = entries.beside(within.log());
            owed.extend(self.follow(sitting, (&survey, within), &mut givings, entries)?);
            // Version 7 of the rules fills each new log at once. It has no post and no follower to be told of that.
            if entries.entries().len() > SHED_ENTRIES && entries.entries()[0].seq == 1 {
                entries.shed();
                if let Some(log) = self.groups.get_mut(&within.log()) {
                    alike.share(sitting.space, log);
                }
            }
        }
        if owed.is_empty() {
            return Ok(());
        }
        self.consult(sitting, group, |desk| arrears::add(desk, owed))?;
        self.make_up_arrears(sitting, group, entries)
    }

    /// Takes one step through a group's arrears. The entries go beside its own `entries`.
    pub(super) fn make_up_arrears(
        &mut self,
        sitting: &mut Sitting,
        group: GroupId,
        entries: &mut Entries,
    ) -> Result<(), Error> {
        let (subject, mut rows) = (sitting.subject(group), STEP_ROWS);
        while let Some((survey, within)) = self.consult(sitting, group, |desk| {
            Survey::of_arrears(desk, subject, &mut rows)
        })? {
            self.follow_wholly(sitting, (&survey, within), entries.beside(within.log()))?;
        }
        match self.consult(sitting, group, |desk| arrears::has_any(desk))? {
            true => self.in_arrears.groups.insert(group),
            false => self.in_arrears.groups.remove(&group),
        };
        Ok(())
    }

    /// Readies a private log for a run, and gives what its group says of that. `entries` are the log's.
    ///
    /// The author may have no row there, if the run is a report or returns after a loss, or the log is in arrears.
    pub(super) fn ready_for(
        &mut self,
        sitting: &mut Sitting,
        run: &OpenRun,
        entries: &mut Entries,
    ) -> Result<Result<Around, Retry>, Error> {
        let (rules, whole_since) = (sitting.terms.rules, sitting.admission.whole_since);
        let reports = reports::addressed(run, rules);
        if let Some(within) = reports {
            let (terms, by) = (sitting.terms, (&run.run.author, sitting.admission.epoch));
            self.enter_in_group(sitting, within, entries, |desk| {
                if desk.head() == 0 || reports::opening(desk, by, terms)?.is_none() {
                    return Ok(());
                }
                // Setting the time back makes entries, so the note's number is worked out again.
                desk.keep_time(terms.now_ms)?;
                reports::opening(desk, by, terms)?.map_or(Ok(()), |it| desk.enter_for_group(it))
            })?;
        }
        let is_joined = rules >= JOINED_SINCE_RULES;
        let returns = run.precedent.as_ref().is_some_and(|it| it.proves_saving());
        let mut within = reports;
        if within.is_none() && (returns || is_joined) {
            within = self.within(sitting, run.group)?;
        }
        if let Some(within) = within {
            if is_joined
                && let Err(retry) = self.pass_on_recalls(sitting, (run, within), entries)?
            {
                return Ok(Err(retry));
            }
            let (subject, needs_number) =
                (sitting.subject(within.group), reports.is_some() || returns);
            let survey = self.consult(sitting, within.group, |desk| {
                match needs_number || arrears::of(desk, within)?.is_some() {
                    true => Survey::before_run(desk, subject, run, needs_number),
                    false => Ok(None),
                }
            })?;
            if let Some(survey) = survey {
                self.follow_wholly(sitting, (&survey, within), entries)?;
            }
        }
        // A command's results count each look at a log that it founds later, so earlier rules must take the same looks.
        if !is_joined && whole_since > 1 {
            within = self.within(sitting, run.group)?;
        }
        let Some(within) = within.filter(|_| is_joined || whole_since > 1) else {
            return Ok(Ok(Around::default()));
        };
        let read = |desk: &mut Desk| Around::of(desk, (run, Some(within)), whole_since, rules);
        self.consult(sitting, within.group, read).map(Ok)
    }

    fn within(&mut self, sitting: &mut Sitting, log: GroupId) -> Result<Option<Within>, Error> {
        let read = |desk: &mut Desk| Ok(desk.page(PageKey::Core)?.core().and_then(|it| it.within));
        self.consult(sitting, log, read)
    }

    /// Has a group's seal wait for the closings that a run recalls to the private log `within` it.
    fn pass_on_recalls(
        &mut self,
        sitting: &mut Sitting,
        (run, within): (&OpenRun, Within),
        entries: &mut Entries,
    ) -> Result<Result<(), Retry>, Error> {
        let (Terms { rules, now_ms }, epoch) = (sitting.terms, sitting.admission.epoch);
        let mut actions = run.edits.iter().map(|it| &it.1.action);
        if epoch <= 1 || !actions.any(|it| matches!(it, Action::Recall { .. })) {
            return Ok(Ok(()));
        }
        self.enter_in_group(sitting, within, entries, |desk| {
            desk.keep_time(now_ms)?;
            let step = seal::before_run(desk, run, epoch, rules)?;
            desk.take_step(step, now_ms)?;
            desk.take_sequels(rules, now_ms)?;
            match seal::recalled_in_private(desk, run)? {
                Ok(step) => desk.take_step(step, now_ms).map(Ok),
                Err(retry) => Ok(Err(retry)),
            }
        })
    }

    /// Lets `work` read one log, and write its memos.
    fn consult<T>(
        &mut self,
        sitting: &mut Sitting,
        log: GroupId,
        work: impl FnOnce(&mut Desk) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.at_desk(sitting, log, &mut Entries::default(), work)
    }

    /// Lets `work` make entries in a group during a run to the private log `within` it, whose `entries` those are.
    fn enter_in_group<T>(
        &mut self,
        sitting: &mut Sitting,
        within: Within,
        entries: &mut Entries,
        work: impl FnOnce(&mut Desk) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut groups = Entries::default();
        let done = self.at_desk(sitting, within.group, &mut groups, work)?;
        if groups.is_empty() {
            return Ok(done);
        }
        self.bring_channels_level(sitting, within.group, (&mut groups, 0))?;
        for (log, more) in groups.take_beside() {
            match log == within.log() {
                true => entries.append(more),
                false => entries.beside(log).append(more),
            }
        }
        entries.beside(within.group).append(groups);
        Ok(done)
    }

    /// Adds what must follow a run in a private log, whose new entries begin at place `first`.
    pub(super) fn acknowledge_reports(
        &mut self,
        sitting: &mut Sitting,
        run: &OpenRun,
        (entries, first): (&mut Entries, usize),
    ) -> Result<(), Error> {
        if !entries.entries()[first..]
            .iter()
            .any(|it| it.content().is_some())
        {
            return Ok(());
        }
        let now_ms = sitting.terms.now_ms;
        self.at_desk(sitting, run.group, entries, |desk| {
            let receipt = reports::receipt(desk, run.run.author, now_ms)?;
            receipt.map_or(Ok(()), |it| desk.enter_for_group(it))
        })
    }

    /// Has a log follow a survey of a few people, or of as many as a step allows, and owe them no role.
    fn follow_wholly(
        &mut self,
        sitting: &mut Sitting,
        log: (&Survey, Within),
        entries: &mut Entries,
    ) -> Result<(), Error> {
        let mut givings = usize::MAX;
        self.follow(sitting, log, &mut givings, entries).map(drop)
    }

    fn follow(
        &mut self,
        sitting: &mut Sitting,
        (survey, within): (&Survey, Within),
        givings: &mut usize,
        entries: &mut Entries,
    ) -> Result<Option<Arrears>, Error> {
        let now_ms = sitting.terms.now_ms;
        self.at_desk(sitting, within.log(), entries, |desk| {
            desk.keep_time(now_ms)?;
            survey.bring_level(desk, within, (now_ms, givings), Desk::enter_for_group)
        })
    }
}
