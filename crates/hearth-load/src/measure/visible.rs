//! `visible_ms` and `hide_ms`: one sample for each saved operation and each timed reader of its group.

use foldhash::HashMap;
use hearth_core::Seq;

use super::{Outcome, Scoreboard};
use crate::clock::{Micros, NEVER, SECOND};
use crate::control::{BodyWait, ReaderPlan, ShownIn, Trace};
use crate::population::Group;
use crate::workload::{BlockId, Kind, Metric};

/// A reader that leaves is timed only on operations scheduled at least this long before.
const LEAVING: Micros = 2 * SECOND;
/// How soon after its acknowledgment a retraction is promised to be hidden.
const HIDDEN_WITHIN: Micros = 30 * SECOND;

struct Saved {
    seq: Seq,
    block: BlockId,
    scheduled: Micros,
    /// When it was acknowledged, if it is a retraction.
    retracted: Option<Micros>,
}

fn timed<'a>(outcome: &Outcome<'a>) -> impl Iterator<Item = (&'a ReaderPlan, &'a Trace)> {
    let readers = outcome.readers.iter().copied();
    readers.filter(|(plan, _)| plan.is_timed())
}

/// The saved operations of each group that has a timed reader, in order.
fn logs_of(outcome: &Outcome) -> HashMap<Group, Vec<Saved>> {
    let mut logs: HashMap<Group, Vec<Saved>> = timed(outcome)
        .map(|(plan, _)| (plan.group, Vec::new()))
        .collect();
    for (timing, flight) in outcome.world.samples().filter(|(_, flight)| flight.seq > 0) {
        if let Some(log) = logs.get_mut(&flight.group) {
            let retracted = (timing.kind == Kind::Retract).then_some(flight.answered);
            log.push(Saved {
                seq: flight.seq,
                block: timing.block,
                scheduled: timing.scheduled,
                retracted,
            });
        }
    }
    logs.values_mut()
        .for_each(|log| log.sort_unstable_by_key(|saved| saved.seq));
    logs
}

/// For each timed reader, the first retraction that it had not reached within the promised time.
pub(super) fn late_retractions(outcome: &Outcome) -> Vec<String> {
    let logs = logs_of(outcome);
    let late = timed(outcome).filter_map(|(plan, trace)| {
        let is_late = |saved: &&Saved| {
            let step = trace.steps.partition_point(|step| step.last < saved.seq);
            let reached = trace.steps.get(step).map(|step| step.at);
            let is_owed = saved.scheduled >= plan.start
                && (reached.is_some() || !outcome.is_rightly_shut_out(plan, trace));
            let due = saved.retracted.map(|at| at.saturating_add(HIDDEN_WITHIN));
            is_owed && due.is_some_and(|due| reached.unwrap_or(trace.ended) > due)
        };
        let mut retractions = logs[&plan.group].iter().filter(|it| it.retracted.is_some());
        let (seq, reader) = (retractions.find(is_late)?.seq, plan.name());
        Some(format!(
            "a retraction was not hidden within 30 s: entry {seq}, for {reader}"
        ))
    });
    late.collect()
}

pub(super) fn score(outcome: &Outcome, board: &mut Scoreboard) {
    let logs = logs_of(outcome);
    for (plan, trace) in timed(outcome) {
        let for_entry = |wait: &BodyWait| {
            if let ShownIn::Entry(seq) = wait.shown_in {
                Some(seq)
            } else {
                None
            }
        };
        let mut waits = trace
            .waits
            .iter()
            .filter_map(|wait| Some((for_entry(wait)?, wait)))
            .peekable();
        let mut steps = trace.steps.iter().peekable();
        // A check may also name the readers' block, and then sees all that those readers saw.
        let by_reader = [Metric::VisibleMs, Metric::HideMs]
            .into_iter()
            .any(|metric| board.is_checked(metric, plan.block));
        let mut add = |metric, block, start, end| {
            board.add_span(metric, block, start, end);
            if by_reader {
                board.add_span(metric, plan.block, start, end);
            }
        };
        let shut_out = outcome.is_rightly_shut_out(plan, trace);
        for saved in logs[&plan.group]
            .iter()
            .filter(|saved| (plan.start..plan.leave - LEAVING).contains(&saved.scheduled))
        {
            while steps.next_if(|step| step.last < saved.seq).is_some() {}
            while waits.next_if(|&(seq, _)| seq < saved.seq).is_some() {}
            let step = steps.peek();
            if step.is_none() && shut_out {
                break;
            }
            // Of an entry that it never reached, the channel is not known, so that counts against it.
            let was_passed = step.is_some_and(|step| !step.jumped);
            if plan.channels.is_some() && was_passed && !trace.applied.contains(saved.seq) {
                continue;
            }
            if let Some(acknowledged) = saved.retracted {
                add(
                    Metric::HideMs,
                    saved.block,
                    acknowledged,
                    step.map_or(NEVER, |step| step.at),
                );
            }
            let mut visible = step
                .filter(|step| !step.jumped)
                .map_or(NEVER, |step| step.at);
            if let Some((_, wait)) = waits.next_if(|&(seq, _)| seq == saved.seq) {
                // A member who is banned meanwhile must not be given the body.
                let allowed_until = if shut_out { trace.ended } else { NEVER };
                visible = visible.max(outcome.owed_until(wait, saved.scheduled).min(allowed_until));
            }
            add(Metric::VisibleMs, saved.block, saved.scheduled, visible);
        }
    }
}
