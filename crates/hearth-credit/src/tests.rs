use super::*;

const CORES: usize = 4;
const MS: Duration = Duration::from_millis(1);

/// A node whose live work takes `live_cores` and is `late`, and in which one class never runs out of work.
struct Node {
    scheduler: Scheduler,
    now: Duration,
    used: Duration,
    live_cores: f64,
    late: Duration,
}

impl Node {
    fn new(live_cores: f64, late: Duration) -> Self {
        Self {
            scheduler: Scheduler::new(CORES, Duration::ZERO),
            now: Duration::ZERO,
            used: Duration::ZERO,
            live_cores,
            late,
        }
    }

    /// The part of the cores that `work` takes over so many seconds. It gives the cost of a piece, if it may do one.
    fn part(&mut self, seconds: u32, work: impl Fn(&mut Scheduler) -> Option<Duration>) -> f64 {
        let mut taken = Duration::ZERO;
        for _ in 0..seconds * 250 {
            self.now += READING;
            self.used += READING.mul_f64(self.live_cores);
            self.scheduler.note_live(self.now);
            self.scheduler.note_lateness(self.now, self.late);
            self.scheduler.advance(self.now, || self.used);
            while let Some(cost) = work(&mut self.scheduler) {
                (self.used, taken) = (self.used + cost, taken + cost);
            }
        }
        taken.as_secs_f64() / f64::from(seconds) / CORES as f64
    }
}

/// Edits that really cost `cost_us`, and need this grant.
fn edits(needed: Grant, cost_us: u64) -> impl Fn(&mut Scheduler) -> Option<Duration> {
    move |it| {
        (it.grant_edits() >= needed).then(|| it.charge_edits(1))?;
        Some(Duration::from_micros(cost_us))
    }
}

fn pieces(class: Class) -> impl Fn(&mut Scheduler) -> Option<Duration> {
    move |it| {
        it.wait(class).is_none().then(|| it.charge(class, MS / 4))?;
        Some(MS / 4)
    }
}

fn assert_near(value: f64, expected: f64) {
    assert!((value / expected - 1.0).abs() < 0.06, "{value}");
}

#[test]
fn backlog_takes_less_of_what_live_work_leaves_the_later_that_is_and_never_all() {
    for (live_cores, cost_us) in [(0.5, 30), (2.5, 30), (1.0, 60)] {
        for (late_ms, expected) in [(0, 0.8..0.99), (3, 0.5..0.8), (40, 0.3..0.6)] {
            let part = Node::new(live_cores, late_ms * MS).part(1, edits(Grant::All, cost_us));
            let part = part / (1.0 - live_cores / CORES as f64);
            assert!(expected.contains(&part), "{part}");
        }
    }
}

#[test]
fn every_class_keeps_its_least_share_however_busy_or_late_live_work_is() {
    for class in Class::ALL {
        let part = Node::new(CORES as f64, 5_000 * MS).part(2, pieces(class));
        assert_near(part, class.terms().least);
    }
}

#[test]
fn beside_a_busy_loop_on_each_core_every_class_has_its_least_share_and_no_more() {
    for class in Class::ALL {
        let mut node = Node::new(0.4, Duration::ZERO);
        node.scheduler.note_taken(0.9);
        assert_near(node.part(2, pieces(class)), class.terms().least);
    }
}

#[test]
fn no_read_takes_more_than_its_greatest_share_even_of_an_idle_node() {
    for class in [Class::Checks, Class::Reads, Class::Views, Class::Upkeep] {
        let part = Node::new(0.1, Duration::ZERO).part(2, pieces(class));
        assert_near(part, class.terms().greatest);
    }
}

#[test]
fn a_slow_disk_holds_back_what_brings_traffic_and_no_check_of_access() {
    let part = |class| Node::new(0.4, 500 * MS).part(2, pieces(class));
    assert_near(part(Class::Views), Class::Views.terms().least);
    assert_near(part(Class::Backlog), Class::Backlog.terms().least);
    assert!(part(Class::Checks) > 0.4);
}

#[test]
fn queued_retractions_keep_a_steady_pace_when_nothing_is_spare() {
    let part = Node::new(CORES as f64, 1_000 * MS).part(1, edits(Grant::Prompt, 25));
    assert_near(part, Class::Prompt.terms().least);
}

#[test]
fn the_least_share_of_backlog_grows_while_a_storm_lasts_and_is_as_before_for_the_next() {
    let (mut node, least) = (
        Node::new(CORES as f64, 500 * MS),
        Class::Backlog.terms().least,
    );
    assert_near(node.part(10, edits(Grant::All, 25)), least);
    node.part(40, edits(Grant::All, 25));
    assert_near(node.part(10, edits(Grant::All, 25)), AGED_SHARES * least);
    node.part(3, |_| None);
    assert_near(node.part(10, edits(Grant::All, 25)), least);
}

#[test]
fn that_share_grows_only_within_what_other_programs_leave() {
    for (taken, shares) in [(0.5, AGED_SHARES / 2.0), (0.9, 1.0)] {
        let mut node = Node::new(CORES as f64, 100 * MS);
        node.scheduler.note_taken(taken);
        node.part(40, edits(Grant::All, 25));
        let least = Class::Backlog.terms().least;
        assert_near(node.part(5, edits(Grant::All, 25)), shares * least);
    }
}

#[test]
fn that_growth_is_taken_back_for_as_long_as_live_edits_wait_for_seconds() {
    let (mut node, least) = (
        Node::new(CORES as f64, 100 * MS),
        Class::Backlog.terms().least,
    );
    node.part(40, edits(Grant::All, 25));
    for (late_ms, shares) in [(3_000, 1.0), (100, AGED_SHARES)] {
        node.late = late_ms * MS;
        node.part(2, edits(Grant::All, 25));
        assert_near(node.part(5, edits(Grant::All, 25)), shares * least);
    }
}

#[test]
fn upkeep_keeps_to_its_least_share_while_backlog_waits_and_pays_for_a_long_piece() {
    let upkeep = |it: &mut Scheduler| {
        it.charge_edits(1_000);
        it.grant_edits();
        let is_due = it.wait(Class::Upkeep).is_none();
        is_due.then(|| it.charge(Class::Upkeep, 100 * MS))?;
        Some(100 * MS)
    };
    let part = Node::new(1.0, Duration::ZERO).part(40, upkeep);
    assert_near(part, Class::Upkeep.terms().least);
}

#[test]
fn a_full_network_cuts_backlog_and_spaces_views_but_no_check_of_access() {
    let mut node = Node::new(0.1, Duration::ZERO);
    node.scheduler.note_network(0.1);
    assert_near(
        node.part(4, edits(Grant::All, 25)),
        0.1 * Class::Backlog.terms().least,
    );
    assert_eq!(node.scheduler.pause_after(Class::Views), Some(9 * STRIDE));
    assert_eq!(node.scheduler.pause_after(Class::Checks), None);
}

#[test]
fn a_wave_begins_and_ends_within_moments_and_a_trickle_is_none() {
    for (gap_us, is_wave) in [(750, true), (3_000, false)] {
        let (mut wave, mut now) = (Wave::default(), Duration::ZERO);
        for count in 0..3_000 {
            now += Duration::from_micros(gap_us);
            wave.note_piece(now, CORES as f64);
            assert!(count < 100 || wave.is_on(now) == is_wave);
        }
        assert!(!wave.is_on(now + 100 * MS));
    }
}

#[test]
fn backlog_keeps_to_its_least_share_during_a_wave_of_first_views_and_no_longer() {
    let beside_views = |it: &mut Scheduler| {
        it.charge(Class::Views, Duration::ZERO);
        edits(Grant::All, 25)(it)
    };
    let (mut node, least) = (Node::new(0.4, Duration::ZERO), Class::Backlog.terms().least);
    node.part(1, beside_views);
    assert_near(node.part(2, beside_views), least);
    assert!(node.part(1, edits(Grant::All, 25)) > 20.0 * least);
}

#[test]
fn all_is_free_where_there_is_no_live_work_and_one_late_answer_is_soon_forgotten() {
    let mut scheduler = Scheduler::new(CORES, Duration::ZERO);
    scheduler.charge_edits(1_000_000);
    scheduler.charge(Class::Views, 1_000 * MS);
    assert_eq!(scheduler.wait(Class::Views), None);
    assert_eq!(scheduler.grant_edits(), Grant::All);
    scheduler.note_lateness(Duration::ZERO, 60_000 * MS);
    assert_eq!(scheduler.grant_edits(), Grant::Nothing);
    scheduler.advance(1_000 * MS, Duration::default);
    assert_eq!(scheduler.grant_edits(), Grant::All);
}
