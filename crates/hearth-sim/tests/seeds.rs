//! The fixed seeds that every test run tries.

use hearth_sim::{Commands, Edits, Workload, run};

fn try_seeds<W: Workload>(count: u64) {
    let snapshots = |seed| {
        println!("seed {seed}");
        run::<W>(seed).snapshots
    };
    assert!((0..count).map(snapshots).sum::<u64>() > 0);
}

#[test]
fn consensus_keeps_one_log_under_every_fault() {
    try_seeds::<Commands>(100);
}

#[test]
fn members_keep_their_promises_under_every_fault() {
    try_seeds::<Edits>(24);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..3 {
        assert_eq!(run::<Commands>(seed), run::<Commands>(seed));
        assert_eq!(run::<Edits>(seed), run::<Edits>(seed));
    }
}
