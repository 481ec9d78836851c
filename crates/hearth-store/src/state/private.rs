//! Keeping private channels' logs level with their groups, as [the rules](hearth_core::rules::private) say.

use hearth_core::rules::private::{Survey, reports};
use hearth_core::rules::seal::vouching;
use hearth_core::rules::{Ledger, Terms};
use hearth_core::{GroupId, OpenRun, PageKey, Within};

use super::desk::Desk;
use super::shard::{Admission, Live};
use super::space::Space;
use crate::Error;
use crate::log::Entries;

/// Where a run is admitted, and on what terms.
pub(super) struct Sitting<'a> {
    pub(super) space: &'a Space,
    pub(super) terms: Terms,
    pub(super) admission: &'a mut Admission,
}

impl Live {
    /// Has a group's private channels follow its entries from place `first` on.
    pub(super) fn bring_channels_level(
        &mut self,
        sitting: &mut Sitting,
        group: GroupId,
        (entries, first): (&mut Entries, usize),
    ) -> Result<(), Error> {
        let (epoch, new) = (sitting.admission.epoch, &entries.entries()[first..]);
        let survey = |desk: &mut Desk| Survey::after(desk, (group, epoch), new);
        let Some(survey) = self.at_desk(sitting, group, &mut Entries::default(), survey)? else {
            return Ok(());
        };
        survey.channels().try_for_each(|within| {
            let entries = entries.beside(within.log());
            self.follow(sitting, &survey, within, entries)
        })
    }

    /// Readies a private log for a run whose author may have no row there: a report, or one that returns after a loss.
    pub(super) fn ready_for(
        &mut self,
        sitting: &mut Sitting,
        run: &OpenRun,
        entries: &mut Entries,
    ) -> Result<(), Error> {
        let mut within = reports::addressed(run, sitting.terms.rules);
        if let Some(within) = within {
            self.open_reports(sitting, within, run, entries)?;
        } else if run.precedent.as_ref().is_some_and(|it| it.proves_saving()) {
            within = self.within(sitting, run.group)?;
        }
        let Some(within) = within else {
            return Ok(());
        };
        let group = (within.group, sitting.admission.epoch);
        let survey = |desk: &mut Desk| Survey::before_run(desk, group, run);
        match self.at_desk(sitting, within.group, &mut Entries::default(), survey)? {
            Some(survey) => self.follow(sitting, &survey, within, entries),
            None => Ok(()),
        }
    }

    fn within(&mut self, sitting: &mut Sitting, log: GroupId) -> Result<Option<Within>, Error> {
        let read = |desk: &mut Desk| Ok(desk.page(PageKey::Core)?.core().and_then(|it| it.within));
        self.at_desk(sitting, log, &mut Entries::default(), read)
    }

    /// Whether the device of a run to a private log is unvouched in that log's group.
    pub(super) fn is_unvouched_around(
        &mut self,
        sitting: &mut Sitting,
        run: &OpenRun,
    ) -> Result<bool, Error> {
        let (signer, whole_since) = ((run.run.author, run.run.key), sitting.admission.whole_since);
        if whole_since <= 1 {
            return Ok(false);
        }
        let Some(within) = self.within(sitting, run.group)? else {
            return Ok(false);
        };
        let read = |desk: &mut Desk| vouching::is_unvouched(desk, signer, whole_since);
        self.at_desk(sitting, within.group, &mut Entries::default(), read)
    }

    /// Founds a group's log of reports, unless it has one. `entries` are that log's.
    fn open_reports(
        &mut self,
        sitting: &mut Sitting,
        within: Within,
        run: &OpenRun,
        entries: &mut Entries,
    ) -> Result<(), Error> {
        let (terms, by) = (sitting.terms, (&run.run.author, sitting.admission.epoch));
        let mut groups = Entries::default();
        self.at_desk(sitting, within.group, &mut groups, |desk| {
            if desk.head() == 0 || reports::opening(desk, by, terms)?.is_none() {
                return Ok(());
            }
            // Setting the time back makes entries, so the note's number is worked out again.
            desk.keep_time(terms.now_ms)?;
            reports::opening(desk, by, terms)?.map_or(Ok(()), |it| desk.enter_for_group(it))
        })?;
        if groups.is_empty() {
            return Ok(());
        }
        self.bring_channels_level(sitting, within.group, (&mut groups, 0))?;
        for (log, more) in groups.take_beside() {
            match log == run.group {
                true => entries.extend(more.iter()),
                false => entries.beside(log).extend(more.iter()),
            }
        }
        entries.beside(within.group).extend(groups.iter());
        Ok(())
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

    fn follow(
        &mut self,
        sitting: &mut Sitting,
        survey: &Survey,
        within: Within,
        entries: &mut Entries,
    ) -> Result<(), Error> {
        let now_ms = sitting.terms.now_ms;
        self.at_desk(sitting, within.log(), entries, |desk| {
            desk.keep_time(now_ms)?;
            survey.bring_level(desk, within, now_ms, Desk::enter_for_group)
        })
    }
}
