//! Traces that are made up, to show that nothing in them is read in the product's favour.

use super::*;
use crate::clock::MILLISECOND;
use crate::control::Step;
use crate::plan::draw_readers;
use crate::plan::rehearsal::Rehearsal;

/// One reader of one group, which has every entry 3 ms after its scheduled time.
struct Story {
    run: Rehearsal,
    plans: Vec<ReaderPlan>,
    trace: Trace,
}

impl Story {
    fn new() -> Self {
        let workload = include_str!("../../../../workloads/small/crashes.toml");
        let run = Rehearsal::of(
            &workload
                .replace("groups = 6", "groups = 1")
                .replace("group = 2", ""),
        );
        let steps = run.world.samples().map(|(timing, flight)| Step {
            last: flight.seq,
            at: timing.scheduled + 3 * MILLISECOND,
            jumped: false,
        });
        let steps: Vec<_> = steps.collect();
        let final_seq = steps.last().map(|step| step.last);
        let trace = Trace {
            steps,
            final_seq,
            ended: 60 * SECOND,
            ..Trace::default()
        };
        Self {
            plans: draw_readers(&run.workload, &run.world),
            run,
            trace,
        }
    }

    /// The body of the hundredth timed entry comes this long after it.
    fn delay_body(&mut self, delay: Micros) {
        let (Step { last, at, .. }, (.., op)) = (self.trace.steps[100], &self.run.sent[100]);
        let (owner, until) = (
            keys::did(self.run.workload.seed, op.member),
            at.saturating_add(delay),
        );
        self.trace.waits.push(BodyWait {
            ending: Ending::Came,
            shown_in: ShownIn::Entry(last),
            owner,
            since: at,
            until,
        });
    }

    fn outcome(&self) -> Outcome<'_> {
        let Rehearsal {
            workload,
            world,
            schedule,
            ..
        } = &self.run;
        Outcome::new(
            workload.seed,
            world,
            schedule,
            &self.plans,
            std::slice::from_ref(&self.trace),
        )
    }

    /// The slowest `verdict_ms`, `visible_ms` and `hide_ms`.
    fn slowest(&self) -> Vec<f64> {
        let mut board = Scoreboard::new(&self.run.workload);
        self.outcome().score(&mut board);
        board.checks().iter().map(|check| check.figure.0).collect()
    }
}

#[test]
fn each_metric_runs_between_its_own_two_moments() {
    let story = Story::new();
    assert_eq!(story.slowest(), [1.0, 3.0, 2.0]);
    assert!(story.outcome().delays(&[]).is_empty());
}

#[test]
fn a_post_is_not_visible_until_its_body_is() {
    let mut story = Story::new();
    story.delay_body(SECOND);
    assert_eq!(story.slowest()[1], 1003.0);
    assert!(story.outcome().delays(&[]).is_empty());
}

#[test]
fn a_body_withheld_for_five_seconds_is_a_violation_unless_nothing_was_reachable() {
    let mut story = Story::new();
    story.delay_body(6 * SECOND);
    assert!(story.outcome().delays(&[])[0].contains("unavailable"));
    assert!(story.outcome().delays(&[(SECOND, 4 * SECOND)]).is_empty());
}

#[test]
fn a_body_is_owed_while_its_holder_is_connected_only_to_send_its_queue() {
    let mut story = Story::new();
    story.delay_body(6 * SECOND);
    let home = story.run.sent[100].1;
    story.run.world.attendance.stay_on_demand(home);
    assert!(story.outcome().delays(&[]).is_empty());
    story.run.world.attendance.note_link(home, 0, true);
    assert!(story.outcome().delays(&[])[0].contains("unavailable"));
}

#[test]
fn a_body_is_owed_until_the_host_has_saved_the_edit_that_outdates_it() {
    for (saved_after, delays) in [(4 * SECOND, 0), (6 * SECOND, 1)] {
        let mut story = Story::new();
        story.delay_body(20 * SECOND);
        let Trace { steps, waits, .. } = &mut story.trace;
        let outdating = steps.iter().find(|it| it.at > waits[0].since + saved_after);
        waits[0].ending = Ending::Outdated(outdating.unwrap().last);
        assert_eq!(story.outcome().delays(&[]).len(), delays);
        assert_eq!(story.slowest()[1], 20_003.0);
    }
}

#[test]
fn an_entry_that_was_jumped_over_was_never_visible() {
    let mut story = Story::new();
    story.trace.steps[100].jumped = true;
    assert_eq!(story.slowest()[1], f64::INFINITY);
}

#[test]
fn a_reader_that_stops_short_is_infinitely_late_and_has_not_settled() {
    let mut story = Story::new();
    story.trace.steps.truncate(100);
    story.trace.final_seq = Some(story.trace.steps[99].last);
    assert_eq!(story.slowest()[1..], [f64::INFINITY; 2]);
    assert!(story.outcome().delays(&[])[0].contains("did not settle"));
}

#[test]
fn a_retraction_that_takes_over_30_seconds_or_never_comes_breaks_a_promise() {
    for (late, steps, broken) in [(29, usize::MAX, 0), (31, usize::MAX, 1), (0, 100, 1)] {
        let mut story = Story::new();
        story.trace.steps.truncate(steps);
        (story.trace.steps.iter_mut()).for_each(|step| step.at += late * SECOND);
        assert_eq!(story.outcome().violations().count(), broken);
    }
}

#[test]
fn a_jump_fails_the_run_even_for_an_untimed_reader_unless_its_link_is_limited() {
    let mut story = Story::new();
    (story.plans[0].sampled, story.trace.jumped) = (false, Some(SECOND));
    assert!(story.outcome().delays(&[])[0].contains("had to jump"));
    let mut coverage = Coverage::default();
    story.outcome().cover(&mut coverage);
    let Coverage {
        never_jump,
        bodies,
        timed,
        ..
    } = coverage;
    assert_eq!((never_jump, bodies, timed), (1, 0, 0));
    story.plans[0].bytes_per_second = Some(1000.0);
    assert!(story.outcome().delays(&[]).is_empty());
}

#[test]
fn a_reader_of_some_channels_is_timed_on_what_it_applied_and_on_what_it_never_reached() {
    let mut story = Story::new();
    story.plans[0].channels = Some(vec![0]);
    let Trace { steps, applied, .. } = &mut story.trace;
    steps[100].at += SECOND;
    applied.insert(steps[99].last);
    assert_eq!(story.slowest()[1], 3.0);
    story.trace.applied.insert(story.trace.steps[100].last);
    assert_eq!(story.slowest()[1], 1003.0);
    story.trace.steps.truncate(101);
    assert_eq!(story.slowest()[1], f64::INFINITY);
}

#[test]
fn a_body_that_is_still_missing_after_five_seconds_is_looked_for() {
    let mut story = Story::new();
    let (owner, post) = (keys::did(0, 0), hearth_core::EditId([1; 28]));
    let (uri, cid) = (
        hearth_core::PostUri { owner, post },
        hearth_core::Cid::of(b"lost"),
    );
    story.trace.lacking = [SECOND, 56 * SECOND]
        .map(|since| (BodyRef { uri, cid }, since))
        .into();
    assert_eq!(story.outcome().overdue_bodies(&[]).len(), 1);
    assert!(
        story
            .outcome()
            .overdue_bodies(&[(0, 58 * SECOND)])
            .is_empty()
    );
}

#[test]
fn a_stopped_run_need_not_settle_and_has_no_samples_from_after_its_end() {
    let mut story = Story::new();
    story.trace.steps.truncate(100);
    let last = story.trace.steps[99];
    story.trace.final_seq = Some(last.last);
    let (mut outcome, mut board) = (story.outcome(), Scoreboard::new(&story.run.workload));
    (outcome.is_stopped, board.stopped) = (true, last.at - 3 * MILLISECOND);
    outcome.score(&mut board);
    assert_eq!(board.checks()[1].figure.0, 3.0);
    assert!(outcome.delays(&[]).is_empty());
}
