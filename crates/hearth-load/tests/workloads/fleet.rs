//! A run on several machines, each of which is a loopback address here.
#![cfg(target_os = "linux")]

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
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

/// A network 127.200.N.0/24 that no other copy of this test takes while the socket is open.
fn claim_subnet() -> (u8, UdpSocket) {
    let claim = |subnet| UdpSocket::bind((Ipv4Addr::new(127, 200, subnet, 1), 7699)).ok();
    let free = (1..=u8::MAX).find_map(|subnet| Some((subnet, claim(subnet)?)));
    free.unwrap()
}

#[test]
fn one_command_runs_two_copies_with_faults_and_gathers_their_reports() {
    let bench = Bench::new();
    let folder = bench.folder.path();
    let (subnet, _claim) = claim_subnet();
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
    let first = report(5);
    assert!(number(&first["texts"]["kept"]) > 0.0);
    let seconds = first["work_by_second"].as_array().unwrap();
    for name in ["node-1", "node-2", "node-3", "relay-1"] {
        let is_gauged = |second: &Value| {
            let spent = &second["processes"][name];
            let threads = spent["threads"].as_object();
            spent["counts"]["packets_sent"].as_f64() > Some(0.0)
                && threads.is_some_and(|threads| !threads.is_empty())
        };
        // A node has no threads while it is down, and any node may be the leader that is killed.
        let up = [0, 3, 6, 7, 8].map(|second| is_gauged(&seconds[second]));
        assert!(up.iter().filter(|it| **it).count() >= 3, "{name}: {up:?}");
        assert!(seconds[..6].iter().any(is_gauged), "{name}");
        assert!(up[2..].contains(&true), "{name}, after its restarts");
        assert!(
            number(&first["work"]["processes"][name]["gbit_s"]) > 0.0,
            "{name}"
        );
    }

    let partial = fleet(&bench, "gather out/machine-5.json out/machine-6.json");
    assert!(last_line(&partial).starts_with("INCOMPLETE"));
    assert_eq!(partial.status.code(), Some(1));
}
