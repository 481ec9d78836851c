//! The node's scheduler, in storms of many sizes and on machines of many kinds.

use std::time::Duration;

use hearth_sim::Storm;

const WORST_DAY: Storm = Storm {
    size: 1,
    cores_part: 1.0,
    backlog_cost: 1.0,
    floods_reads: false,
};

/// The worst day's storm, for each kind of machine and of other load.
fn storms() -> impl Iterator<Item = Storm> {
    let machines = [1.0, 0.6].into_iter();
    let costs = machines.flat_map(|cores| [0.5, 1.0, 1.5].map(|cost| (cores, cost)));
    costs.flat_map(|(cores_part, backlog_cost)| {
        [false, true].map(|floods_reads| Storm {
            size: 1,
            cores_part,
            backlog_cost,
            floods_reads,
        })
    })
}

#[test]
fn twice_and_four_times_the_storm_keep_four_fifths_of_the_best_rate_of_verdicts() {
    for storm in storms() {
        let rates = [1, 2, 4].map(|size| Storm { size, ..storm }.pass().verdicts_s);
        let best = rates.into_iter().fold(0.0, f64::max);
        assert!(rates[1].min(rates[2]) > 0.8 * best, "{storm:?}: {rates:?}");
    }
}

#[test]
fn retractions_go_first_live_edits_go_on_and_the_overload_ends_with_its_cause() {
    for storm in storms().flat_map(|it| [1, 4].map(|size| Storm { size, ..it })) {
        let passage = storm.pass();
        let case = format!("{storm:?}: {passage:?}");
        assert!(passage.retracted < Duration::from_secs(30), "{case}");
        assert!(passage.retracted < passage.viewed, "{case}");
        assert!(passage.viewed < passage.drained, "{case}");
        assert!(passage.live[2] < Duration::from_secs(1), "{case}");
        assert!(passage.calm_live[1] <= 2 * passage.calm_live[0], "{case}");
    }
}

#[test]
fn on_a_node_of_its_own_a_live_edit_takes_ten_milliseconds_even_beside_a_flood_of_reads() {
    for floods_reads in [false, true] {
        let storm = Storm {
            floods_reads,
            ..WORST_DAY
        };
        let passage = storm.pass();
        assert!(passage.live[0] <= Duration::from_millis(10), "{passage:?}");
        assert!(passage.live[1] <= Duration::from_millis(20), "{passage:?}");
        assert!(passage.drained < Duration::from_secs(60), "{passage:?}");
    }
}
