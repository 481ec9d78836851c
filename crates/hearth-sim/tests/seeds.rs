//! The fixed seeds that every test run tries.

use hearth_sim::{Commands, Edits, Workload, overload, run};

const THREADS: usize = 4;

/// Tries the first `count` seeds side by side, and returns the highest result.
fn most_of(count: u64, try_seed: fn(u64) -> u64) -> u64 {
    let named = |seed| {
        std::panic::catch_unwind(|| try_seed(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    std::thread::scope(|scope| {
        let shares: [_; THREADS] = std::array::from_fn(|first| {
            scope.spawn(move || (first as u64..count).step_by(THREADS).map(named).max())
        });
        let results = shares.map(|share| share.join().unwrap());
        results.into_iter().flatten().max().unwrap()
    })
}

fn try_seeds<W: Workload>(count: u64) {
    assert!(most_of(count, |seed| run::<W>(seed).snapshots) > 0);
}

#[test]
fn consensus_keeps_one_log_under_every_fault() {
    try_seeds::<Commands>(100);
}

#[test]
fn a_grown_cluster_keeps_one_log_though_its_first_node_goes_back_to_when_it_was_alone() {
    most_of(40, |seed| hearth_sim::run_grown(seed).snapshots);
}

#[test]
fn a_cluster_keeps_one_log_though_most_nodes_get_few_heartbeats() {
    most_of(8, |seed| hearth_sim::run_wide(seed, 15).snapshots);
}

/// In the first, a survey must prefer the copy that has state. In the second, a moved folder must
/// remember a snapshot whose volume is away. A new kind of fault changes what they draw.
#[test]
fn consensus_recovers_under_seeds_that_once_hung() {
    for seed in [110_599, 112_710] {
        run::<Commands>(seed);
    }
}

/// In the first, a leader that a survey chose must not hand over before its voters are committed.
/// In the second, a leader must drop the learner that an empty folder on its own node had become.
/// In the third, the only state that is left must be given out though no other can bear it out.
#[test]
fn a_grown_cluster_recovers_under_seeds_that_once_hung() {
    for seed in [1_002_894, 1_005_461, 770_198] {
        hearth_sim::run_grown(seed);
    }
}

/// In this seed late requests make a snapshot's source begin again, at a later checkpoint.
#[test]
fn the_chunks_of_two_snapshots_are_never_mixed() {
    run::<Commands>(2_108_499);
}

/// In this seed a replica is emptied, and another reboots with a log from before the first got its place.
#[test]
fn the_word_to_go_on_names_an_empty_node_that_the_rebooted_one_does_not_know() {
    run::<Commands>(720_081);
}

/// In this seed the disk fails under a step of mending.
#[test]
fn a_node_goes_on_after_a_pass_of_mending_has_failed() {
    run::<Edits>(710_114);
}

#[test]
fn members_keep_their_promises_under_every_fault() {
    try_seeds::<Edits>(24);
}

#[test]
fn work_is_back_to_normal_within_ten_seconds_of_each_overload() {
    let slowest_ms = most_of(12, |seed| overload(seed).slowest_ms);
    assert!(slowest_ms > 1_000, "nothing was overloaded");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..3 {
        assert_eq!(run::<Commands>(seed), run::<Commands>(seed));
        assert_eq!(run::<Edits>(seed), run::<Edits>(seed));
        assert_eq!(overload(seed), overload(seed));
    }
}
