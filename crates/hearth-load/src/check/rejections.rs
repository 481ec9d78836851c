//! Whether each rejection was true.
//!
//! A rejection takes no number, so nobody knows just where in the log it was decided. Its window
//! runs from the last entry known to precede it to the first known to follow it, and its reason
//! must be true of the model after some entry in that window.

use hearth_core::{Action, Class, Entry, Reason, Rejection, Seq, Verdict};

use super::fates::{Fate, Fates};
use super::history::Part;
use super::model::{Model, Request};
use super::races::Races;
use super::report::{Findings, Property};
use super::timeline::Timeline;

/// The rejections that have yet to be found true.
pub(super) struct Rejections {
    /// Those whose windows have not opened, the next one last.
    waiting: Vec<Case>,
    open: Vec<(Case, Request)>,
}

struct Case {
    offset: u64,
    rejection: Rejection,
    first: Seq,
    last: Seq,
}

impl Rejections {
    /// Finds the rejections, and tells the model of those that bar something all the same.
    pub(super) fn new(
        fates: &Fates,
        races: &Races,
        timeline: &Timeline,
        part: &mut Part,
        model: &mut Model,
        unsettled: bool,
        findings: &mut Findings,
    ) -> anyhow::Result<Self> {
        let rejected = fates.all().filter_map(|fate| match fate.verdict()? {
            Verdict::Rejected(rejection) => Some((fate.offset()?, rejection, fate)),
            Verdict::Saved(_) => None,
        });
        let mut rejected: Vec<_> = rejected.collect();
        rejected.sort_unstable_by_key(|&(offset, ..)| offset);
        let mut waiting = Vec::new();
        for (offset, rejection, fate) in rejected {
            let request = Request::decode(part.sent_at(offset)?)?;
            model.note_rejected(
                &request,
                rejection.reason,
                fate,
                timeline.at_most(fate.answered_us).saturating_add(1),
            );
            // The edit that it depended on may have a rejection that had not arrived by the end.
            if unsettled
                && rejection.reason == Reason::DependencyRejected
                && (request.awaited().chain(model.guards_of(&request.id)))
                    .any(|awaited| fates.verdict(&awaited).is_none())
            {
                continue;
            }
            let mut first = timeline.at_least(fate.sent_us);
            first = first.max(rejection.cause.unwrap_or(0));
            if waits(&request.edit.action, rejection.reason)
                && let Some(after) = races.binding_after(&request, fates, part)?
            {
                match fates.get(&after).map(Fate::verdict) {
                    Some(Some(Verdict::Saved(seq))) => first = first.max(seq),
                    Some(_) => {}
                    None => findings.add(
                        Property::Order,
                        format_args!("edit {} did not wait for {after}", request.id),
                    ),
                }
            }
            waiting.push(Case {
                offset,
                rejection,
                first,
                last: timeline.at_most(fate.answered_us),
            });
        }
        findings.report.rejections += waiting.len() as u64;
        waiting.sort_unstable_by_key(|case| std::cmp::Reverse(case.first));
        Ok(Self {
            waiting,
            open: Vec::new(),
        })
    }

    /// Judges what may have been decided after `entry`, which the model has just applied, and
    /// before the next entry's time.
    pub(super) fn judge(
        &mut self,
        entry: &Entry,
        next_ms: u64,
        model: &Model,
        fates: &Fates,
        part: &mut Part,
        findings: &mut Findings,
    ) -> anyhow::Result<()> {
        while let Some(case) = self.waiting.pop_if(|case| case.first <= entry.seq) {
            let request = Request::decode(part.sent_at(case.offset)?)?;
            self.open.push((case, request));
        }
        self.open.retain(|(case, request)| {
            let objections = model.judge(request, fates, entry.time_ms..=next_ms);
            if entry.seq <= case.last && objections.bear_out(case.rejection) {
                return false;
            }
            if entry.seq >= case.last {
                let truth = format!("after entry {} the model finds {objections:?}", entry.seq);
                case.report(request, &truth, findings);
            }
            entry.seq < case.last
        });
        Ok(())
    }

    pub(super) fn unjudged(&self) -> u64 {
        (self.waiting.len() + self.open.len()) as u64
    }

    /// Reports those that the log ended without bearing out.
    pub(super) fn finish(
        self,
        model: &Model,
        fates: &Fates,
        part: &mut Part,
        findings: &mut Findings,
    ) -> anyhow::Result<()> {
        for (case, request) in &self.open {
            let objections = model.judge(request, fates, 0..=u64::MAX);
            let truth = format!("at the end the model finds {objections:?}");
            case.report(request, &truth, findings);
        }
        for case in &self.waiting {
            let request = Request::decode(part.sent_at(case.offset)?)?;
            case.report(&request, "the log is shorter", findings);
        }
        Ok(())
    }
}

/// Whether an edit with this rejection must have waited for its `after`. One that its author has
/// barred need not.
fn waits(action: &Action, reason: Reason) -> bool {
    action.class() != Class::Withdrawal
        && !matches!(
            reason,
            Reason::Abandoned | Reason::KeyRevoked | Reason::Retracted
        )
}

impl Case {
    fn report(&self, request: &Request, truth: &str, findings: &mut Findings) {
        findings.add(
            Property::TrueReasons,
            format_args!(
                "edit {} ({:?}) got {:?} between entries {} and {}, but {truth}",
                request.id, request.edit.action, self.rejection, self.first, self.last
            ),
        );
    }
}
