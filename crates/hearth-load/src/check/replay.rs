//! The check of one group: a single pass over its final log.

use foldhash::HashMap;
use hearth_core::{Entry, GroupId, Verdict};

use super::fates::{Fates, NEVER};
use super::history::Part;
use super::log::Log;
use super::model::{Exclusions, Model, Request};
use super::races::Races;
use super::readers::Readers;
use super::record::{Event, Print};
use super::rejections::Rejections;
use super::report::{Findings, Property, Report};
use super::texts::LiveTexts;
use super::timeline::Timeline;
use super::{Conditions, Outage};

/// What clients recorded about one group.
pub(super) struct Group {
    pub(super) id: GroupId,
    fates: Fates,
    exclusions: Exclusions,
    readers: Readers,
}

/// Sorts a part's records into their groups.
pub(super) fn gather(part: &Part, report: &mut Report) -> anyhow::Result<Vec<Group>> {
    let mut groups = HashMap::default();
    part.scan(|offset, record| {
        let group = groups.entry(record.group).or_insert_with(|| Group {
            id: record.group,
            fates: Fates::default(),
            exclusions: Exclusions::default(),
            readers: Readers::default(),
        });
        let findings = &mut report.about(record.group);
        match record.event {
            Event::Sent(sent) => group.fates.sent(&sent.id, offset, sent.at_us),
            Event::Answered { id, at_us, verdict } => {
                group.fates.answered(&id, verdict, at_us, findings);
            }
            Event::Dropped(id) => group.fates.dropped(&id),
            Event::Unchained(id) => group.fates.unchained(&id),
            Event::Guarded(text, guards) => group.exclusions.guarded(&text, &guards),
            Event::Followed { reader, steps } => group.readers.followed(reader, &steps, findings),
            Event::Viewed(view) => group.readers.viewed(view, findings),
        }
    })?;
    Ok(groups.into_values().collect())
}

impl Group {
    pub(super) fn check(
        mut self,
        mut log: Log,
        part: &mut Part,
        conditions: &Conditions,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        report.groups += 1;
        let findings = &mut report.about(self.id);
        let outages = conditions.certain_outages(self.id);
        let timeline = Timeline::new(&self.fates, conditions.clock_error_us);
        let mut model = Model::new(std::mem::take(&mut self.exclusions));
        let races = Races::find(&self.fates, part)?;
        let mut rejections = Rejections::new(
            &self.fates,
            &races,
            &timeline,
            part,
            &mut model,
            conditions.unsettled,
            findings,
        )?;
        self.readers.start(&timeline, &outages, findings);

        let mut texts = LiveTexts::default();
        let mut next = log.next(findings)?;
        let (mut head, mut before_ms, mut is_modelled) = (0, 0, true);
        while let Some(entry) = next {
            next = log.next(findings)?;
            head = entry.seq;
            if !entry.is_reset() {
                let fate = self.fates.get(&entry.id);
                texts.apply(&entry, fate.map_or(NEVER, |it| it.sent_us));
                let is_known = fate.is_some_and(|it| it.offset().is_some());
                is_modelled &= is_known || !conditions.unsettled;
                let model_so_far = is_modelled.then_some(&mut model);
                self.replay(&entry, model_so_far, &races, &timeline, part, findings)?;
            } else if is_modelled && !model.apply_reset(&entry, before_ms) {
                findings.add(
                    Property::Rules,
                    format_args!("entry {head} is a false reset"),
                );
            }
            before_ms = entry.time_ms;
            // A reset says nothing of how late it was by the clock before it.
            let dated = next.as_ref().filter(|next| !next.is_reset());
            let next_ms = dated.map_or(u64::MAX, |next| next.time_ms);
            if next_ms < entry.time_ms {
                findings.add(Property::Rules, format_args!("time falls after {head}"));
            }
            match is_modelled {
                true => rejections.judge(&entry, next_ms, &model, &self.fates, part, findings)?,
                false => findings.report.unmodelled_entries += 1,
            }
            self.readers
                .compare(&entry, is_modelled.then_some(&model), findings);
        }
        findings.report.entries += head;
        findings.report.texts.push((self.id, texts.finish()));
        match is_modelled {
            true => rejections.finish(&model, &self.fates, part, findings)?,
            false => findings.report.rejections -= rejections.unjudged(),
        }
        self.account(&outages, conditions.stopped, part, findings)?;
        self.readers.finish(head, findings);
        Ok(())
    }

    /// Holds an entry against what its edit's senders know and against the rules, and applies it.
    fn replay(
        &mut self,
        entry: &Entry,
        model: Option<&mut Model>,
        races: &Races,
        timeline: &Timeline,
        part: &mut Part,
        findings: &mut Findings,
    ) -> anyhow::Result<()> {
        let (id, seq) = (entry.id, entry.seq);
        let fate = self.fates.logged(&id, seq);
        let mut add = |property, problem: &str| {
            findings.add(property, format_args!("entry {seq}, edit {id}, {problem}"));
        };
        match fate.verdict() {
            Some(Verdict::Saved(first)) if fate.logged => {
                add(Property::OneVerdict, &format!("repeats entry {first}"));
            }
            Some(Verdict::Saved(told)) if told != seq => add(
                Property::SavedMeansNumbered,
                &format!("was acknowledged as {told}"),
            ),
            Some(Verdict::Rejected(told)) => {
                add(Property::OneVerdict, &format!("was told {told:?}"));
            }
            _ => {}
        }
        let Some(model) = model else {
            return Ok(());
        };
        let Some(offset) = fate.offset() else {
            add(Property::Rules, "was never sent");
            model.skip(entry);
            return Ok(());
        };
        let earlier = timeline.at_least(fate.sent_us);
        if earlier > seq {
            let problem = format!("was sent after {earlier} was acknowledged");
            add(Property::Order, &problem);
        }
        let request = Request::decode(part.sent_at(offset)?)?;
        if request.author != Print::of(&entry.author) {
            add(Property::Rules, "names another author");
        }
        let after = races.binding_after(&request, &self.fates, part)?;
        for awaited in request.targets().chain(after) {
            let decided = self.fates.get(&awaited).is_some_and(|other| {
                // An edit whose author gave up on it may have a rejection that nobody fetched.
                other.logged || !matches!(other.verdict(), Some(Verdict::Saved(_)))
            });
            if !decided {
                add(Property::Order, &format!("did not wait for {awaited}"));
            }
        }
        let judgment = model.judge(&request, &self.fates, entry.time_ms..=entry.time_ms);
        if !judgment.allows() {
            let problem = format!("({:?}) breaks a rule: {judgment:?}", request.edit.action);
            add(Property::Rules, &problem);
        }
        let effect = model.apply(&request, entry);
        if effect.as_ref() != Some(&entry.effect) {
            let problem = format!("has the effect {:?}, not {effect:?}", entry.effect);
            add(Property::Rules, &problem);
        }
        Ok(())
    }

    /// Checks that every edit ended as its senders were told, and none during an outage.
    fn account(
        &self,
        outages: &[Outage],
        stopped: bool,
        part: &mut Part,
        findings: &mut Findings,
    ) -> anyhow::Result<()> {
        for fate in self.fates.all() {
            let in_outage = |outage: &Outage| outage.covers(fate.sent_us, fate.answered_us);
            let (property, problem) = match fate.verdict() {
                _ if fate.answered_us == NEVER
                    && (stopped || fate.dropped || fate.offset().is_none()) =>
                {
                    continue;
                }
                _ if fate.answered_us == NEVER => (Property::OneVerdict, "got no verdict".into()),
                Some(Verdict::Saved(seq)) if !fate.logged => (
                    Property::SavedMeansNumbered,
                    format!("was acknowledged as {seq}, and is not in the log"),
                ),
                Some(verdict) if fate.offset().is_none() => (
                    Property::OneVerdict,
                    format!("got {verdict:?}, but was never sent"),
                ),
                Some(verdict) if outages.iter().any(in_outage) => (
                    Property::NoMajorityNoWrites,
                    format!("was sent, and got {verdict:?}, while there was no majority"),
                ),
                _ => continue,
            };
            let sent = fate.offset().map(|at| part.sent_at(at)).transpose()?;
            let name = sent.map_or("an edit".into(), |sent| format!("edit {}", sent.id));
            findings.add(property, format_args!("{name} {problem}"));
        }
        Ok(())
    }
}

impl Conditions {
    /// The spans in which `group` had no majority by any client's clock.
    fn certain_outages(&self, group: GroupId) -> Vec<Outage> {
        let struck = |outage: &&Outage| outage.groups.as_ref().is_none_or(|g| g.contains(&group));
        let narrowed = |outage: &Outage| Outage {
            groups: None,
            from_us: outage.from_us.saturating_add(self.clock_error_us),
            to_us: outage.to_us.saturating_sub(self.clock_error_us),
        };
        self.outages.iter().filter(struck).map(narrowed).collect()
    }
}

impl Outage {
    pub(super) fn covers(&self, from_us: i64, to_us: i64) -> bool {
        self.from_us < from_us && to_us < self.to_us
    }
}
