//! Faults of the network and of relays. Each must show in the figures, which a busy machine only raises.
#![cfg(target_os = "linux")]

use serde_json::{Value, json};

use crate::{Bench, metric, number, small};

/// The slowest sample of those that began in one second.
fn slowest(report: &Value, name: &str, second: usize) -> f64 {
    number(&metric(report, name, "steady")["by_second"][second]["max"])
}

#[test]
fn vanished_and_crawling_nodes_cost_time_but_no_promise() {
    let report = Bench::new().pass(&small("silence"), &[]);
    assert_eq!(
        json!([report["tls"], report["private"]]),
        json!([true, true])
    );
    assert_eq!(report["faults"][1]["nodes"].as_array().unwrap().len(), 2);
    assert!(number(&metric(&report, "verdict_ms", "steady")["max"]) >= 1000.0);
    assert!(slowest(&report, "verdict_ms", 8) >= 250.0);
}

#[test]
fn a_throttle_holds_edits_back() {
    let report = Bench::new().pass(&small("throttle"), &[]);
    let slowest_ms = slowest(&report, "verdict_ms", 2);
    assert!(slowest_ms >= 1000.0, "{slowest_ms} in {}", report["faults"]);
}

#[test]
fn a_relay_takes_every_kind_of_fault() {
    let report = Bench::new().pass(&small("relays"), &[]);
    let faults = report["faults"].as_array().unwrap();
    assert_eq!(faults.len(), 10);
    assert!(faults.iter().all(|fault| fault["relays"] == json!([1])));
    // Its readers have nowhere else to go, whether it has vanished or only lost the nodes.
    assert!(slowest(&report, "visible_ms", 1) >= 500.0);
    assert!(slowest(&report, "visible_ms", 2) >= 500.0);
}

#[test]
fn without_the_means_for_a_fault_the_run_is_incomplete() {
    let bench = Bench::new();
    let workload = small("throttle")
        .replace("at_s = 2", "at_s = 0")
        .replace("duration_s = 5", "duration_s = 1");
    let output = bench
        .command(&workload, &[])
        .env("PATH", "")
        .output()
        .unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert_eq!(output.status.code(), Some(1));
    assert!(printed.contains("no network namespace"), "{printed}");
    assert!(printed.lines().last().unwrap().starts_with("INCOMPLETE"));
}
