//! Runs the small workloads against real processes. Their limits are only there to demand samples.

#[path = "workloads/faults.rs"]
mod faults;
#[path = "workloads/fleet.rs"]
mod fleet;
#[path = "workloads/homes.rs"]
mod homes;
#[path = "workloads/reports.rs"]
mod reports;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use hearth_load::cluster::{Cluster, Spec, Volume, claim_port};
use hearth_load::peers;
use hearth_load::workload::Workload;
use serde_json::Value;
use tempfile::TempDir;

const TOOL: &str = env!("CARGO_BIN_EXE_hearth-load");

/// The `hearth` program. Testing the whole workspace builds it; testing this crate alone may not.
static HEARTH: LazyLock<PathBuf> = LazyLock::new(|| {
    let hearth = Path::new(TOOL).with_file_name("hearth");
    if !hearth.exists() {
        let mut build = Command::new(env!("CARGO"));
        build.args(["build", "--package", "hearth"]);
        build.args((!cfg!(debug_assertions)).then_some("--release"));
        assert!(build.status().unwrap().success());
    }
    hearth
});

fn workloads() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn small(name: &str) -> String {
    std::fs::read_to_string(workloads().join(format!("small/{name}.toml"))).unwrap()
}

/// One test's folder. Its runs claim their own ports and pin nothing, so tests can run side by side.
struct Bench {
    folder: TempDir,
}

struct Outcome {
    code: Option<i32>,
    printed: String,
    report: Value,
}

impl Bench {
    fn new() -> Self {
        LazyLock::force(&HEARTH);
        Self {
            folder: tempfile::tempdir().unwrap(),
        }
    }

    fn command(&self, workload: &str, arguments: &[&str]) -> Command {
        std::fs::write(self.folder.path().join("workload.toml"), workload).unwrap();
        let mut command = Command::new(TOOL);
        command
            .current_dir(self.folder.path())
            .env("HEARTH_LOAD_TOKEN", "ember");
        command
            .args(["run", "workload.toml", "--report", "report.json"])
            .args(arguments);
        // Busy loops need pinned servers. Only one test asks for them.
        command.args((!arguments.contains(&"--busy-cores")).then_some("--unpinned"));
        command
    }

    fn run(&self, workload: &str, arguments: &[&str]) -> Outcome {
        let output = self.command(workload, arguments).output().unwrap();
        let report = std::fs::read(self.folder.path().join("report.json")).unwrap_or_default();
        Outcome {
            code: output.status.code(),
            printed: String::from_utf8([output.stderr, output.stdout].concat()).unwrap(),
            report: serde_json::from_slice(&report).unwrap_or_default(),
        }
    }

    fn pass(&self, workload: &str, arguments: &[&str]) -> Value {
        let outcome = self.run(workload, arguments);
        assert_eq!(outcome.code, Some(0), "{}", outcome.printed);
        assert!(outcome.printed.lines().last().unwrap().starts_with("PASS"));
        outcome.report
    }
}

fn number(value: &Value) -> f64 {
    value
        .as_f64()
        .unwrap_or_else(|| panic!("{value} is not a number"))
}

fn metric<'a>(report: &'a Value, name: &str, of: &str) -> &'a Value {
    let metrics = report["metrics"].as_array().unwrap();
    metrics
        .iter()
        .find(|metric| metric["metric"] == name && metric["of"] == of)
        .unwrap_or_else(|| panic!("no {name} of {of}"))
}

#[test]
fn every_workload_and_the_schemas_example_parse() {
    for folder in ["", "small", "overload"].map(|name| workloads().join(name)) {
        let files = folder
            .read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().path());
        for file in files.filter(|file| file.extension().is_some_and(|end| end == "toml")) {
            Workload::read(&file).unwrap();
        }
    }
    let schema = std::fs::read_to_string(workloads().join("SCHEMA.md")).unwrap();
    Workload::parse(
        schema
            .split("```")
            .nth(1)
            .unwrap()
            .trim_start_matches("toml"),
    )
    .unwrap();
}

#[test]
fn a_wrong_workload_is_refused_with_the_key_named() {
    for (right, wrong, named) in [
        ("age_s =", "ages =", "ages"),
        ("react = 340", "like = 340", "like"),
        ("conflict_share = 0.09", "", "conflict_share"),
        ("cut_share = 0.1", "cut_share = 10", "cut_share"),
        (r#"of = "outage""#, r#"of = "outrage""#, "outrage"),
        ("servers = [11, 260]", "servers = [401, 500]", "servers"),
    ] {
        let error = Workload::parse(&small("storm").replace(right, wrong)).unwrap_err();
        assert!(format!("{error:#}").contains(named), "{error:#}");
    }
}

#[test]
fn every_kind_of_operation_is_sent_through_the_added_round_trip() {
    let report = Bench::new().pass(&small("operations"), &[]);
    let steady = &report["sent"]["steady"];
    assert_eq!(steady["mix"].as_object().unwrap().len(), 10, "{steady}");
    assert!(number(&steady["duplicates"]) > 0.0);
    assert!(number(&metric(&report, "verdict_ms", "steady")["p50"]) >= 20.0);
}

#[test]
fn private_groups_over_tls_keep_every_promise() {
    let crowd = "[[readers]]\nname = \"crowd\"\ncount = 205\ngroups = [1, 1]\n";
    let workload = small("operations").replace("relays = 0", "relays = 1") + crowd;
    let report = Bench::new().pass(&workload, &["--private", "--tls", "--seed", "7"]);
    assert_eq!((&report["tls"], &report["seed"]), (&true.into(), &7.into()));
    assert!(number(&report["readers"]["compared_bytes"]) > 0.0);
}

#[test]
fn every_kind_of_reader_ends_at_the_head() {
    let report = Bench::new().pass(&small("readers"), &[]);
    assert_eq!(report["promises"][0]["readers"], 457);
    assert_eq!(report["readers"]["compared_bytes"], 20);
    assert_eq!(metric(&report, "join_ms", "audience")["samples"], 200);
    assert!(number(&metric(&report, "page_ms", "browsers")["samples"]) > 0.0);
}

#[test]
fn a_storm_meets_all_three_conflicts_and_a_cut_server_waits_five_seconds() {
    let report = Bench::new().pass(&small("storm"), &[]);
    for reason in ["retracted", "channel_closed", "hidden"] {
        assert!(number(&report["sent"]["outage"]["rejected"][reason]) > 0.0);
    }
    // Twelve of the 250 are in no group.
    assert_eq!(metric(&report, "join_ms", "outage")["samples"], 238);
    assert!(number(&metric(&report, "drain_ms", "outage")["max"]) >= 5000.0);
}

#[test]
fn long_texts_that_nobody_reads_reach_a_majority_though_a_node_stops() {
    let report = Bench::new().pass(&small("texts"), &[]);
    assert!(number(&report["texts"]["kept"]) > 3000.0);
    assert_eq!(report["texts"]["evicted"], 0);
}

#[test]
fn crashes_cost_time_but_no_promise() {
    let report = Bench::new().pass(&small("crashes"), &[]);
    assert_eq!(report["faults"][1]["nodes"].as_array().unwrap().len(), 2);
    assert!(number(&report["faults"][1]["ready_after_s"]) > 0.0);
    assert!(number(&report["disk_bytes_per_entry"]) > 100.0);
    assert!(number(&metric(&report, "verdict_ms", "steady")["max"]) >= 500.0);
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "these faults need Linux")]
fn cut_and_slow_links_cost_time_but_no_promise() {
    let report = Bench::new().pass(&small("links"), &[]);
    let verdicts = metric(&report, "verdict_ms", "steady");
    assert!(number(&verdicts["p50"]) >= 4.0);
    assert!(number(&verdicts["max"]) >= 500.0);
}

#[test]
fn a_power_cut_loses_nothing_acknowledged_or_else_the_run_is_incomplete() {
    let bench = Bench::new();
    match Volume::open(&bench.folder.path().join("trial"), 64 << 20) {
        Ok(_) => drop(bench.pass(&small("power"), &[])),
        Err(why) => {
            assert!(
                std::env::var_os("CI").is_none(),
                "CI must cut the power: {why:#}"
            );
            eprintln!("skipped the power cut: {why:#}");
            let outcome = bench.run(&small("power"), &[]);
            assert_eq!(outcome.code, Some(1));
            assert!(
                outcome
                    .printed
                    .lines()
                    .last()
                    .unwrap()
                    .starts_with("INCOMPLETE")
            );
        }
    }
}

#[test]
fn a_missed_limit_fails_the_run_and_a_kept_history_serves_the_next() {
    let bench = Bench::new();
    let strict = bench.run(
        &small("operations").replacen("max = 120000", "max = 1", 1),
        &["--keep", "kept"],
    );
    assert_eq!(strict.code, Some(1), "{}", strict.printed);
    assert!(
        strict
            .printed
            .ends_with("3 of 4 checks passed, every promise held\n"),
        "{}",
        strict.printed
    );

    let again = bench.pass(&small("operations"), &["--keep", "kept"]);
    assert_eq!(
        (&again["earlier_runs"], &again["sent"]["history"]),
        (&1.into(), &Value::Null)
    );
    assert!(
        number(&again["promises"][0]["entries"]) > number(&strict.report["promises"][0]["entries"])
    );

    let other = bench.pass(&small("operations"), &["--keep", "kept", "--seed", "2"]);
    assert_eq!(other["earlier_runs"], 0);
}

#[test]
fn workers_that_call_in_run_scaled_copies_on_a_running_cluster() {
    let bench = Bench::new();
    let cluster = Cluster::start(&Spec::plain(
        &HEARTH,
        &bench.folder.path().join("cluster"),
        3,
    ))
    .unwrap();
    let listen = free_address();
    let arguments = [
        "--node",
        &cluster.node_urls().join(","),
        "--scale",
        "--listen",
        &listen,
        "--workers",
        "4",
    ];
    let worker = || {
        let mut worker = Command::new(TOOL);
        worker
            .args(["worker", "--coordinator", &listen])
            .env("HEARTH_LOAD_TOKEN", "ember");
        worker.stdin(Stdio::null()).spawn().unwrap()
    };
    let workers = [(); 4].map(|()| worker());
    let report = bench.pass(&small("storm"), &arguments);
    assert!(
        workers
            .into_iter()
            .all(|mut worker| worker.wait().unwrap().success())
    );
    assert_eq!(report["promises"].as_array().unwrap().len(), 2);
    assert_eq!(report["promises"][1]["readers"], 5);
}

#[test]
fn personal_servers_converge_through_peers() {
    let hearth = Some(HEARTH.clone());
    let options = peers::Options {
        servers: 60,
        groups: 4,
        offline: 20,
        rounds: 12,
        seed: 1,
        hearth,
    };
    let outcome = options.run().unwrap();
    assert!(outcome.passed(), "{outcome}");
    assert!(outcome.carried > 50 && outcome.rejected > 10, "{outcome}");
    assert_eq!(outcome.views, 120);
}

#[test]
fn copies_with_coordinators_of_their_own_check_alone_and_pool_their_results() {
    let bench = Bench::new();
    let folder = bench.folder.path();
    let cluster = Cluster::start(&Spec::plain(&HEARTH, &folder.join("cluster"), 3)).unwrap();
    let meet = free_address();
    let admin = format!("http://{}", cluster.nodes[0].admin());
    // Copy 2 is told, falsely, that there never was a majority. So its checker must object.
    std::fs::write(folder.join("outages-1"), "").unwrap();
    std::fs::write(folder.join("outages-2"), "0 4000000000\n").unwrap();
    let commands = ["1", "2"].map(|copy| {
        let nodes = cluster.node_urls().join(",");
        let mut command = bench.command(&small("storm"), &["--node", &nodes, "--scale"]);
        command.args(["--copy", copy, "--meet", &meet, "--admin", &admin]);
        command.args(["--outages", &format!("outages-{copy}")]);
        command
    });
    let outputs = std::thread::scope(|scope| {
        let runs = commands.map(|mut command| scope.spawn(move || command.output().unwrap()));
        runs.map(|run| run.join().unwrap())
    });
    let zeros = [0, 1].map(|copy| {
        let printed = String::from_utf8_lossy(&outputs[copy].stdout);
        let notes = String::from_utf8_lossy(&outputs[copy].stderr);
        assert_eq!(outputs[copy].status.code(), Some(1), "{notes}{printed}");
        assert!(printed.contains("copy 1: PASS"), "{printed}");
        assert!(printed.ends_with("1 of 2 copies passed\n"), "{printed}");
        assert_eq!(printed.contains("NoMajorityNoWrites"), copy == 1);
        let (_, rest) = notes.split_once("time 0 is ").unwrap();
        let (zero, rest) = rest.split_once(',').unwrap();
        (zero.parse::<f64>().unwrap(), rest.to_owned())
    });
    assert!((zeros[0].0 - zeros[1].0).abs() < 5.0, "{zeros:?}");
    assert_ne!(zeros[0].1, zeros[1].1, "each copy has its own groups");
}

fn free_address() -> String {
    claim_port(Ipv4Addr::LOCALHOST.into()).unwrap().to_string()
}
