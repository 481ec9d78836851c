//! What a report holds, also when its run does not reach its end.

use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use hearth_load::workload::Workload;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{Bench, metric, number, small};

/// Starts a run of ten minutes, and waits until its third second is on the disk.
fn under_way(bench: &Bench) -> Child {
    let workload = small("channels")
        .replace("duration_s = 4", "duration_s = 600")
        .replace("during_s = [0, 4]", "during_s = [0, 600]")
        .replace("count = 210", "count = 20");
    let mut run = bench.command(&workload, &[]);
    let mut run = run.stdout(Stdio::null()).spawn().unwrap();
    let (path, began) = (
        bench.folder.path().join("report.seconds.jsonl"),
        Instant::now(),
    );
    let is_there = |line: &str| line.contains("\"second\":2,") && line.contains("verdict_ms");
    while !std::fs::read_to_string(&path).is_ok_and(|text| text.lines().any(is_there)) {
        assert!(run.try_wait().unwrap().is_none() && began.elapsed().as_secs() < 120);
        std::thread::sleep(Duration::from_millis(50));
    }
    run
}

fn report_of(bench: &Bench, mut run: Child) -> Value {
    assert_eq!(run.wait().unwrap().code(), Some(1));
    let report = std::fs::read(bench.folder.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert!(number(&report["stopped_at_s"]) >= 3.0);
    assert!(number(&metric(&report, "verdict_ms", "steady")["by_second"][1]["samples"]) > 0.0);
    let promises = &report["promises"][0];
    assert!(
        number(&promises["entries"]) > 60.0,
        "{}",
        report["incomplete"]
    );
    assert_eq!(promises["violations"], Value::Array(Vec::new()));
    report
}

#[test]
fn a_stopped_run_reports_what_it_has_and_checks_the_promises() {
    let bench = Bench::new();
    let run = under_way(&bench);
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    let report = report_of(&bench, run);
    assert_eq!(report["readers"]["reported"], 30);
    for complaints in ["violations", "delays", "deaths"] {
        assert_eq!(report[complaints]["examples"], Value::Array(Vec::new()));
    }
}

#[test]
#[cfg_attr(
    not(target_os = "linux"),
    ignore = "it finds the run's children in /proc"
)]
fn so_does_a_run_that_loses_a_node_and_a_worker() {
    let bench = Bench::new();
    let run = under_way(&bench);
    let children =
        std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", run.id())).unwrap();
    for role in ["\0server\0", "\0worker\0"] {
        let command = |pid: &str| std::fs::read_to_string(format!("/proc/{pid}/cmdline"));
        let mut pids = children.split_whitespace();
        let pid = pids.find(|pid| command(pid).is_ok_and(|it| it.contains(role)));
        let pid = Pid::from_raw(pid.unwrap().parse().unwrap()).unwrap();
        kill_process(pid, Signal::KILL).unwrap();
    }
    let report = report_of(&bench, run);
    assert!(
        report["deaths"]
            .to_string()
            .contains("node-1 ended by itself")
    );
    assert!(
        report["incomplete"]
            .to_string()
            .contains("a worker has gone")
    );
}

#[test]
fn a_cluster_that_never_settles_fails_the_run_and_is_checked_all_the_same() {
    let workload = small("channels")
        .replace("settle_s = 120", "settle_s = 1")
        .replace("count = 210", "count = 5");
    let fault = "[[fault]]\nat_s = 2\nfor_s = 600\nkind = \"pause\"\nwho = \"majority\"\n";
    let outcome = Bench::new().run(&(workload + fault), &[]);
    let printed = &outcome.printed;
    assert_eq!(outcome.code, Some(1), "{printed}");
    assert!(
        printed.contains("had no verdict after settling"),
        "{printed}"
    );
    assert!(printed.contains("A PROMISE WAS BROKEN"), "{printed}");
    let promises = &outcome.report["promises"][0];
    assert!(number(&promises["entries"]) > 60.0, "{printed}");
    let violations = promises["violations"].as_array().unwrap();
    let is_unanswered = |it: &Value| it.to_string().contains("got no verdict");
    assert!(!violations.is_empty(), "{printed}");
    assert!(violations.iter().all(is_unanswered), "{printed}");
    assert!(number(&outcome.report["work"]["clients"]["probes.first"]) > 0.0);
}

#[test]
fn readers_of_one_channel_are_timed_on_it_and_all_work_is_counted() {
    let report = Bench::new().pass(&small("channels"), &[]);
    let samples = |name, of| number(&metric(&report, name, of)["samples"]);
    let share = (samples("visible_ms", "narrow") / 200.0) / (samples("visible_ms", "wide") / 5.0);
    assert!((0.15..0.5).contains(&share), "{share}");
    assert_eq!(samples("entry_bytes", "narrow"), 210.0);
    assert!(number(&metric(&report, "entry_bytes", "wide")["p50"]) > 105.0);
    assert!(number(&report["checks"][3]["figure"]) >= 1.0);

    let (readers, promises) = (&report["readers"], &report["promises"][0]);
    assert_eq!(
        [
            &readers["never_jump"],
            &readers["bodies"],
            &readers["timed"]
        ],
        [220, 210, 205]
    );
    assert_eq!(
        [&promises["readers"], &promises["readers_compared"]],
        [220, 5]
    );

    let work = &report["work"];
    let saved = number(&report["sent"]["steady"]["saved"]);
    for kind in ["edits_sent", "edits_proposed"] {
        let of_use = number(&work["useful"][kind]["of_use"]);
        assert!(number(&work["useful"][kind]["done"]) >= saved * 0.9 && of_use >= saved * 0.9);
    }
    assert!(number(&work["clients"]["attestations"]) >= saved * 0.5);
    assert!(number(&work["useful"]["views_sent"]["done"]) >= 5.0);
    for name in ["node-1", "relay-1", "worker-1"] {
        let process = &work["processes"][name];
        assert!(number(&process["gbit_s"]) > 0.0, "{name}");
        let threads = process["threads"].as_object().unwrap();
        let ran_s: f64 = threads.values().map(|it| number(&it["ran_s"])).sum();
        assert!(ran_s > 0.0 || !cfg!(target_os = "linux"), "{name}");
    }
    assert!(report["work_by_second"].as_array().unwrap().len() >= 4);
    if cfg!(target_os = "linux") {
        let phase = &report["phases"][0];
        assert!(number(&phase["nodes"]["node-1"]["by_thread"]["consensus"]) > 0.0);
        for role in ["node", "relay", "worker"] {
            assert!((0.0..100.0).contains(&number(&phase["stolen_percent"][role])));
        }
    }
}

#[test]
fn busy_cores_double_the_limits_on_time_and_no_others() {
    let workload = small("channels").replace("count = 210", "count = 5");
    let limits = Workload::parse(&workload).unwrap().check;
    let outcome = Bench::new().run(&workload, &["--busy-cores"]);
    let (report, printed) = (&outcome.report, &outcome.printed);
    let factor = |place: usize| number(&report["checks"][place]["max"]) / limits[place].max;
    assert_eq!([factor(0), factor(3)], [2.0, 1.0]);
    assert!(
        printed.ends_with("the limits on time doubled\n"),
        "{printed}"
    );
    // A machine with too few cores to pin has none to keep busy, and the run must say so.
    assert_eq!(report["passed"], report["pinned"], "{printed}");
}
