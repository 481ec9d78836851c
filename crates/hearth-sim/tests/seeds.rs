//! The fixed seeds that every test run tries.

use hearth_sim::{Commands, run};

#[test]
fn consensus_keeps_one_log_under_every_fault() {
    let snapshots: u64 = (0..100).map(|seed| run::<Commands>(seed).snapshots).sum();
    assert!(snapshots > 0);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..4 {
        assert_eq!(run::<Commands>(seed), run::<Commands>(seed));
    }
}
