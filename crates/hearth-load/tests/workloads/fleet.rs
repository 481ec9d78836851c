//! A run on several machines, each of which is a loopback address here.
#![cfg(target_os = "linux")]

use std::fs;
use std::process::{Command, Output};

use serde_json::Value;

use crate::{Bench, TOOL, metric, number, small};

fn fleet(bench: &Bench, words: &str) -> Output {
    let mut command = Command::new(TOOL);
    command.current_dir(bench.folder.path()).arg("fleet");
    command.args(words.split(' ')).output().unwrap()
}

fn last_line(output: &Output) -> String {
    let printed = String::from_utf8_lossy(&output.stdout);
    println!("{printed}{}", String::from_utf8_lossy(&output.stderr));
    printed.lines().last().unwrap_or_default().into()
}

#[test]
fn one_command_runs_two_copies_with_faults_and_gathers_their_reports() {
    let bench = Bench::new();
    let folder = bench.folder.path();
    let subnet = rand::random_range(1..=u8::MAX);
    let roles = ["node", "node", "node", "relay", "load", "load"];
    let machines = roles.iter().zip(1..).map(|(role, number)| {
        format!(
            "[[machine]]\nrole = {role:?}\naddress = \"127.200.{subnet}.{number}\"\n\
             prefix = [\"env\"]\nprogram = {TOOL:?}\nworkers = 1\n"
        )
    });
    fs::write(folder.join("machines.toml"), machines.collect::<String>()).unwrap();
    let workload = small("silence").replace("vanish", "kill")
        + "[[check]]\nmetric = \"rss_mib\"\nmax = 100000\n";
    fs::write(folder.join("workload.toml"), workload).unwrap();

    let run = fleet(
        &bench,
        "run workload.toml --machines machines.toml --scale --out out",
    );
    assert_eq!(last_line(&run), "PASS: 2 of 2 reports passed");
    let report = |machine: u8| -> Value {
        let file = folder.join(format!("out/machine-{machine}.report.json"));
        serde_json::from_slice(&fs::read(file).unwrap()).unwrap()
    };
    let majority = &report(5)["faults"][1];
    assert_eq!(majority["nodes"].as_array().unwrap().len(), 2);
    assert!(number(&majority["at_s"]) >= 4.0 && number(&majority["ready_after_s"]) > 0.0);
    assert!(number(&metric(&report(6), "verdict_ms", "steady")["max"]) >= 1000.0);
    let (first, second) = (report(5), "/work_by_second/1/processes");
    for name in ["node-1", "relay-1"] {
        let spent = &first.pointer(second).unwrap()[name];
        assert!(number(&spent["counts"]["packets_sent"]) > 0.0, "{name}");
        assert!(!spent["threads"].as_object().unwrap().is_empty(), "{name}");
        assert!(
            number(&first["work"]["processes"][name]["gbit_s"]) > 0.0,
            "{name}"
        );
    }

    let partial = fleet(&bench, "gather out/machine-5.json out/machine-6.json");
    assert!(last_line(&partial).starts_with("INCOMPLETE"));
    assert_eq!(partial.status.code(), Some(1));
}
