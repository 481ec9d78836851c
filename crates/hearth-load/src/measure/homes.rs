//! `idle_bytes_per_s`, `notice_ms` and `erase_ms`: what connected personal servers met.
//!
//! A server's clock runs only while it is online, whether or not it has a connection then.

use foldhash::HashMap;
use hearth_core::Seq;

use super::{Scoreboard, shut_out};
use crate::clock::{Micros, NEVER, SECOND};
use crate::control::{HomeRecords, HomeTrace, Watch};
use crate::plan::World;
use crate::population::{Group, Home};
use crate::workload::{BlockId, Kind, Metric};

/// A post or a retraction that was saved.
struct Saved {
    seq: Seq,
    is_post: bool,
    author: Home,
    acknowledged: Micros,
}

impl HomeRecords {
    pub(crate) fn score(&self, world: &World, board: &mut Scoreboard) {
        for trace in &self.traces {
            let online = trace.online_within(0, trace.metered_until);
            if online > 0 {
                let per_s = trace.received_bytes as f64 * SECOND as f64 / online as f64;
                board.add_value(Metric::IdleBytesPerS, None, 0, per_s);
            }
        }
        let traces: HashMap<_, _> = self.traces.iter().map(|it| (it.home, it)).collect();
        for (block, homes) in (0..).zip(&self.timed) {
            let logs = logs(world, block);
            for trace in homes.iter().filter_map(|home| traces.get(home)) {
                for watch in &trace.watches {
                    let log = logs.get(&watch.group).map_or(&[][..], Vec::as_slice);
                    score_watch(trace, watch, block, log, board);
                }
            }
        }
    }

    /// A complaint for each server that did not reach the head of one of its groups.
    pub(crate) fn unsettled_views(&self, world: &World) -> Vec<String> {
        let heads = world.heads();
        let complain = |trace: &HomeTrace| {
            let (group, seq) = trace.unsettled?;
            let (server, head) = (trace.name_in(group), heads[group as usize]);
            Some(format!(
                "a view did not settle: {server} ended at entry {seq} of {head}"
            ))
        };
        self.traces.iter().filter_map(complain).collect()
    }

    /// A complaint for each server that was kept out of a group which had banned none of its members.
    pub(crate) fn wrongly_shut_out(&self, world: &World) -> Vec<String> {
        let mut found = Vec::new();
        for trace in &self.traces {
            for watch in trace.watches.iter().filter(|it| it.shut_out.is_some()) {
                let mut residents = world.people.residents(trace.home).iter();
                if !residents.any(|&member| world.is_banned(watch.group, member)) {
                    found.push(shut_out(&trace.name_in(watch.group)));
                }
            }
        }
        found
    }
}

impl HomeTrace {
    fn name_in(&self, group: Group) -> String {
        format!("server {} in group {}", self.home + 1, group + 1)
    }

    fn online_within(&self, from: Micros, to: Micros) -> Micros {
        let part = |&(came, left): &(Micros, Micros)| match left.min(to) {
            NEVER => NEVER,
            until => (until - came.max(from)).max(0),
        };
        self.online.iter().map(part).fold(0, Micros::saturating_add)
    }

    fn is_online(&self, at: Micros) -> bool {
        (self.online.iter()).any(|&(came, left)| (came..left).contains(&at))
    }
}

/// One block's posts and retractions in each group, in order.
fn logs(world: &World, block: BlockId) -> HashMap<Group, Vec<Saved>> {
    let mut logs = HashMap::<_, Vec<_>>::default();
    for (timing, flight) in world.samples() {
        if timing.block == block
            && flight.seq > 0
            && matches!(timing.kind, Kind::Post | Kind::Retract)
        {
            logs.entry(flight.group).or_default().push(Saved {
                seq: flight.seq,
                is_post: timing.kind == Kind::Post,
                author: world.people.home_of(flight.member),
                acknowledged: flight.answered,
            });
        }
    }
    (logs.values_mut()).for_each(|log| log.sort_unstable_by_key(|saved| saved.seq));
    logs
}

/// A jump counts for both metrics: it brings each channel's count, and empties the view.
fn score_watch(
    trace: &HomeTrace,
    watch: &Watch,
    block: BlockId,
    log: &[Saved],
    board: &mut Scoreboard,
) {
    let (mut steps, shut_out) = (
        watch.steps.iter().peekable(),
        watch.shut_out.unwrap_or(NEVER),
    );
    for saved in log
        .iter()
        .filter(|it| it.author != trace.home && it.acknowledged < shut_out)
    {
        while steps.next_if(|step| step.last < saved.seq).is_some() {}
        let (start, end) = (
            saved.acknowledged,
            steps.peek().map_or(shut_out, |step| step.at),
        );
        // A view that keeps no body has erased this one too.
        let bare = (watch.bare.iter()).find(|&&(_, until)| !saved.is_post && until > start);
        let end = bare.map_or(end, |&(from, _)| end.min(from.max(start)));
        let took = trace.online_within(start, end);
        let metric = match saved.is_post {
            true if trace.is_online(start) => Metric::NoticeMs,
            // One that was acknowledged during an absence counts from the return, if there was one.
            false
                if watch.unheld.binary_search(&saved.seq).is_err()
                    && (end != NEVER || took > 0) =>
            {
                Metric::EraseMs
            }
            _ => continue,
        };
        let end = if took == NEVER { NEVER } else { start + took };
        board.add_span(metric, block, start, end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND;
    use crate::control::Step;
    use crate::plan::rehearsal::Rehearsal;

    /// One server, always online, that has each entry of group 1 five milliseconds after its verdict.
    struct Story {
        run: Rehearsal,
        trace: HomeTrace,
    }

    impl Story {
        fn new() -> Self {
            let run = Rehearsal::of(include_str!("../../../../workloads/small/connected.toml"));
            let saved = run.world.samples().map(|(_, flight)| flight);
            let steps = saved.filter(|it| it.group == 0).map(|it| Step {
                last: it.seq,
                at: it.answered + 5 * MILLISECOND,
                jumped: false,
            });
            let mut steps: Vec<_> = steps.collect();
            steps.sort_by_key(|step| step.last);
            let trace = HomeTrace {
                online: vec![(-SECOND, NEVER)],
                received_bytes: 6000,
                metered_until: 4 * SECOND,
                watches: vec![Watch {
                    steps,
                    ..Watch::default()
                }],
                ..HomeTrace::default()
            };
            Self { run, trace }
        }

        /// The worst `idle_bytes_per_s`, `notice_ms` and `erase_ms`, and the violations.
        fn judge(self) -> ([f64; 3], Vec<String>) {
            let (timed, traces) = (vec![vec![0]], vec![self.trace]);
            let records = HomeRecords { timed, traces };
            let mut board = Scoreboard::new(&self.run.workload);
            records.score(&self.run.world, &mut board);
            let checks = board.checks();
            let figures = [0, 1, 2].map(|place| checks[place].figure.0.floor());
            let world = &self.run.world;
            let complaints = [
                records.wrongly_shut_out(world),
                records.unsettled_views(world),
            ];
            (figures, complaints.concat())
        }
    }

    #[test]
    fn each_metric_runs_from_the_acknowledgment() {
        assert_eq!(Story::new().judge(), ([1500.0, 5.0, 5.0], Vec::new()));
    }

    #[test]
    fn what_never_reached_a_server_that_is_online_is_infinitely_late() {
        let mut story = Story::new();
        story.trace.watches[0].steps.truncate(10);
        story.trace.unsettled = Some((0, 10));
        let (figures, violations) = story.judge();
        assert_eq!(figures[1..], [f64::INFINITY; 2]);
        assert!(violations[0].contains("did not settle"));
    }

    #[test]
    fn giving_up_all_bodies_erases_only_what_was_retracted_before_that_ended() {
        let erased_with = |bare| {
            let mut story = Story::new();
            story.trace.watches[0].steps.clear();
            story.trace.watches[0].bare = vec![bare];
            let [_, notice, erase] = story.judge().0;
            assert_eq!(notice, f64::INFINITY);
            erase
        };
        assert!((36_000.0..=40_000.0).contains(&erased_with((40 * SECOND, NEVER))));
        assert_eq!(erased_with((-SECOND, 0)), f64::INFINITY);
    }

    #[test]
    fn only_time_online_counts() {
        let mut story = Story::new();
        story.trace.online = vec![(-SECOND, 0), (3 * SECOND, NEVER)];
        for step in &mut story.trace.watches[0].steps {
            step.at = step.at.max(3 * SECOND + 100 * MILLISECOND);
        }
        let ([per_s, notice, erase], _) = story.judge();
        assert_eq!((per_s, erase), (6000.0, 100.0));
        assert!((50.0..=100.0).contains(&notice), "{notice}");
    }

    #[test]
    fn a_server_that_is_shut_out_with_nobody_banned_is_a_violation() {
        let mut story = Story::new();
        story.trace.watches[0].shut_out = Some(SECOND);
        assert!(story.judge().1[0].contains("not let read"));
    }
}
