//! Keeping private channels' logs level with their groups, as [the rules](hearth_core::rules::private) say.

use hearth_core::rules::private::Survey;
use hearth_core::rules::{Ledger, Terms};
use hearth_core::{GroupId, OpenRun, PageKey};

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

    /// Readies a private channel's log for a run that returns to it after a loss.
    pub(super) fn ready_for_return(
        &mut self,
        sitting: &mut Sitting,
        run: &OpenRun,
        entries: &mut Entries,
    ) -> Result<(), Error> {
        let within =
            |desk: &mut Desk| Ok(desk.page(PageKey::Core)?.core().and_then(|it| it.within));
        let Some(within) = self.at_desk(sitting, run.group, entries, within)? else {
            return Ok(());
        };
        let group = (within.group, sitting.admission.epoch);
        let survey = |desk: &mut Desk| Survey::before_return(desk, group, run);
        match self.at_desk(sitting, within.group, &mut Entries::default(), survey)? {
            Some(survey) => self.follow(sitting, &survey, within, entries),
            None => Ok(()),
        }
    }

    fn follow(
        &mut self,
        sitting: &mut Sitting,
        survey: &Survey,
        within: hearth_core::Within,
        entries: &mut Entries,
    ) -> Result<(), Error> {
        let now_ms = sitting.terms.now_ms;
        self.at_desk(sitting, within.log(), entries, |desk| {
            desk.keep_time(now_ms)?;
            survey.bring_level(desk, within, now_ms, Desk::enter_for_group)
        })
    }
}
