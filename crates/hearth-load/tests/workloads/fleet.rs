//! A run on several machines, each of which is a loopback address here.
#![cfg(target_os = "linux")]

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{Bench, TOOL, metric, number, small, workloads};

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

/// Writes the file of machines with these roles. Their addresses are its own while the socket is open.
fn write_machines(bench: &Bench, roles: &[&str]) -> UdpSocket {
    let folder = bench.folder.path();
    let (subnet, claim) = claim_subnet();
    let machines = roles.iter().zip(1..).map(|(role, number)| {
        format!(
            "[[machine]]\nrole = {role:?}\naddress = \"127.200.{subnet}.{number}\"\n\
             prefix = [\"env\"]\nprogram = {TOOL:?}\nworkers = 1\n"
        )
    });
    fs::write(folder.join("machines.toml"), machines.collect::<String>()).unwrap();
    claim
}

#[test]
fn one_command_runs_two_copies_with_faults_and_gathers_their_reports() {
    let bench = Bench::new();
    let folder = bench.folder.path();
    let _claim = write_machines(&bench, &["node", "node", "node", "relay", "load", "load"]);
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
    let samples = |report: &Value| number(&metric(report, "verdict_ms", "steady")["samples"]);
    assert_eq!(
        samples(&first["pooled"]),
        samples(&first) + samples(&report(6))
    );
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

#[test]
fn a_kept_history_serves_the_next_run_and_is_loaded_again_after_one_that_did_not_end() {
    let bench = Bench::new();
    let folder = bench.folder.path();
    let _claim = write_machines(&bench, &["node", "node", "node", "relay", "load", "load"]);
    let mut workload: toml::Table = small("silence").parse().unwrap();
    workload.retain(|key, _| key != "fault" && key != "check");
    workload["duration_s"] = 2.into();
    let workload = workload.to_string() + "[[history]]\ncount = 500\nmix = { post = 1 }\n";
    fs::write(folder.join("workload.toml"), workload).unwrap();
    let run = || {
        let words = "run workload.toml --machines machines.toml --keep kept --out out";
        assert_eq!(
            last_line(&fleet(&bench, words)),
            "PASS: 1 of 1 reports passed"
        );
        let report = fs::read(folder.join("out/machine-5.report.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        (
            number(&report["earlier_runs"]),
            number(&report["promises"][0]["entries"]),
        )
    };
    let (first, second) = (run(), run());
    assert_eq!([first.0, second.0], [0.0, 1.0]);
    assert!(second.1 > first.1 && first.1 > 500.0);

    // A run that does not end leaves no marks.
    let folder_in = |path: PathBuf| {
        let mut all = fs::read_dir(path).unwrap().map(|it| it.unwrap().path());
        all.find(|it| it.is_dir()).unwrap()
    };
    let kept = folder_in(folder.join("kept"));
    (1..=4).for_each(|it| fs::remove_file(kept.join(format!("machine-{it}/kept"))).unwrap());
    fs::remove_file(folder_in(kept.join("load")).join("kept.json")).unwrap();
    assert_eq!(run().0, 0.0);
}

#[test]
fn the_other_copies_are_reported_when_a_load_machine_is_lost() {
    let bench = Bench::new();
    let folder = bench.folder.path();
    let _claim = write_machines(&bench, &["node", "node", "node", "load", "load"]);
    let mut workload: toml::Table = small("silence").parse().unwrap();
    workload.retain(|key, _| key != "fault" && key != "check");
    workload["duration_s"] = 3.into();
    fs::write(folder.join("workload.toml"), workload.to_string()).unwrap();
    let words = "plan workload.toml --machines machines.toml --scale --out plan.json";
    assert_eq!(last_line(&fleet(&bench, words)), "");

    let mut machines = [1, 2, 3, 4, 5].map(|number| {
        let data = folder.join(number.to_string());
        fs::create_dir(&data).unwrap();
        let mut command = Command::new(TOOL);
        command.args(["fleet", "play", "plan.json", &format!("--machine={number}")]);
        command.stdout(fs::File::create(data.with_extension("json")).unwrap());
        command.current_dir(folder).env("TMPDIR", data);
        command.spawn().unwrap()
    });
    let has_begun = || {
        let mut runs = fs::read_dir(folder.join("5")).unwrap().flatten();
        runs.any(|run| {
            let log = fs::read_to_string(run.path().join("coordinator.log"));
            log.is_ok_and(|log| log.contains("time 0 is"))
        })
    };
    while !has_begun() && machines[4].try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(10));
    }
    machines[4].kill().unwrap();
    machines.iter_mut().for_each(|it| drop(it.wait()));

    let gathered = fleet(&bench, "gather 1.json 2.json 3.json 4.json 5.json");
    assert_eq!(last_line(&gathered), "INCOMPLETE: 0 of 1 reports passed");
    let report = fs::read(folder.join("4.report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["copies"][0]["passed"], true);
    assert_eq!(report["copies"][1]["summary"], "it ended without a result");
}

/// Machines that each play their part by a command of their own.
struct Players<'a> {
    bench: &'a Bench,
    children: BTreeMap<usize, Child>,
}

impl<'a> Players<'a> {
    /// Plans `workload`, and starts these machines.
    fn start(bench: &'a Bench, workload: &str, options: &str, numbers: &[usize]) -> Self {
        fs::write(bench.folder.path().join("workload.toml"), workload).unwrap();
        let words =
            format!("plan workload.toml --machines machines.toml --out plan.json {options}");
        let planned = fleet(bench, words.trim());
        assert!(planned.status.success(), "{}", last_line(&planned));
        let children = BTreeMap::new();
        let mut players = Self { bench, children };
        numbers.iter().for_each(|&number| players.play(number));
        players
    }

    fn file(&self, number: usize, ending: &str) -> PathBuf {
        self.bench.folder.path().join(format!("{number}.{ending}"))
    }

    fn play(&mut self, number: usize) {
        let mut command = Command::new(TOOL);
        command.args(["fleet", "play", "plan.json", &format!("--machine={number}")]);
        command.stdout(fs::File::create(self.file(number, "json")).unwrap());
        command.stderr(fs::File::create(self.file(number, "log")).unwrap());
        let folder = self.bench.folder.path();
        command.current_dir(folder).env("TMPDIR", folder);
        self.children.insert(number, command.spawn().unwrap());
    }

    /// Waits for a machine to print these words, or to end.
    fn await_words(&mut self, number: usize, words: &str) {
        let log = self.file(number, "log");
        let has_said = || fs::read_to_string(&log).unwrap().contains(words);
        let child = self.children.get_mut(&number).unwrap();
        while !has_said() && child.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    fn signal(&self, number: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.children[&number]), signal).unwrap();
    }

    fn kill(&mut self, number: usize) {
        self.signal(number, Signal::KILL);
        self.children.get_mut(&number).unwrap().wait().unwrap();
    }

    /// Waits for all to end, and gives the last line of `gather`.
    fn gather(&mut self) -> String {
        self.children.values_mut().for_each(|it| drop(it.wait()));
        let files = self.children.keys().map(|number| format!(" {number}.json"));
        last_line(&fleet(
            self.bench,
            &format!("gather{}", String::from_iter(files)),
        ))
    }

    fn report(&self, number: usize) -> Value {
        serde_json::from_slice(&fs::read(self.file(number, "report.json")).unwrap()).unwrap()
    }
}

impl Drop for Players<'_> {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

/// A few seconds of steady load, with these faults.
fn steady(faults: &str) -> String {
    let mut workload: toml::Table = small("silence").parse().unwrap();
    workload.retain(|key, _| key != "fault" && key != "check");
    workload["duration_s"] = 3.into();
    workload.to_string() + faults
}

#[test]
fn a_copy_does_without_a_machine_that_never_comes() {
    let bench = Bench::new();
    let _claim = write_machines(&bench, &["node", "node", "node", "load", "load", "load"]);
    let file = bench.folder.path().join("machines.toml");
    let machines = fs::read_to_string(&file).unwrap();
    fs::write(file, format!("late_s = 1\n{machines}")).unwrap();
    let mut players = Players::start(&bench, &steady(""), "", &[1, 2, 3, 4, 6]);
    assert_eq!(players.gather(), "PASS: 1 of 1 reports passed");
    let report = players.report(4);
    assert_eq!(report["absent_workers"], 1);
    assert_eq!(report["load_machines"][1]["name"], "machine 6");
}

#[test]
fn the_first_copy_goes_on_serving_the_others_when_it_loses_a_machine() {
    lose_a_machine_of_the_first_copy("SIGUSR1");
}

#[test]
fn and_also_when_it_loses_one_while_it_loads() {
    lose_a_machine_of_the_first_copy("the groups are furnished");
}

fn lose_a_machine_of_the_first_copy(after_words: &str) {
    let bench = Bench::new();
    let roles = ["node", "node", "node", "load", "load", "load", "load"];
    let _claim = write_machines(&bench, &roles);
    let fault = "[[fault]]\nat_s = 2\nfor_s = 0.5\nkind = \"kill\"\nwho = 2\n";
    let workload = steady(fault) + "[[history]]\ncount = 2000\nmix = { post = 1 }\n";
    // No fault is of this kind, so it only holds time 0 back.
    let options = "--scale --outside power";
    let mut players = Players::start(&bench, &workload, options, &[1, 2, 3, 4, 5, 6, 7]);
    players.await_words(4, after_words);
    players.kill(5);
    players.signal(4, Signal::USR1);
    assert_eq!(players.gather(), "INCOMPLETE: 0 of 2 reports passed");
    let [first, second] = [4, 6].map(|number| players.report(number));
    assert!(first["incomplete"].to_string().contains("on machine 5"));
    assert_eq!(first["faults"][0]["nodes"][0], 2);
    assert_eq!(second["copies"][1]["passed"], true);
    assert!(number(&second["texts"]["kept"]) > 0.0);
}

const POWER_CUT: &str = "[[fault]]\nat_s = 1\nfor_s = 0\nkind = \"power\"\nwho = 2\n";

#[test]
fn a_node_whose_power_the_operator_cuts_comes_back_with_its_data() {
    let bench = Bench::new();
    let claim = write_machines(&bench, &["node", "node", "node", "load"]);
    let mut players = Players::start(&bench, &steady(POWER_CUT), "--outside power", &[1, 2, 3, 4]);
    players.await_words(4, "SIGUSR1");
    players.signal(4, Signal::USR1);
    players.kill(2);
    // The node ends a moment after its steward.
    let address = claim.local_addr().unwrap().to_string();
    while TcpListener::bind(address.replace(".1:7699", ".2:7700")).is_err() {
        std::thread::sleep(Duration::from_millis(10));
    }
    players.play(2);
    assert_eq!(players.gather(), "PASS: 1 of 1 reports passed");
    let report = players.report(4);
    assert_eq!(report["faults"][0]["nodes"][0], 2);
    assert!(number(&report["texts"]["kept"]) > 0.0);
}

#[test]
fn a_fault_that_the_operator_did_not_make_leaves_the_run_incomplete() {
    let bench = Bench::new();
    let _claim = write_machines(&bench, &["node", "node", "node", "load"]);
    let mut players = Players::start(&bench, &steady(POWER_CUT), "--outside power", &[1, 2, 3, 4]);
    players.await_words(4, "SIGUSR1");
    players.signal(4, Signal::USR1);
    assert_eq!(players.gather(), "INCOMPLETE: 0 of 1 reports passed");
    let incomplete = &players.report(4)["incomplete"]["counts"];
    assert_eq!(incomplete["a fault was not injected"], 1);
}

#[test]
fn each_of_several_networks_has_the_load_and_the_limits_of_one() {
    let read = |name: &str| {
        let text = fs::read_to_string(workloads().join(format!("{name}.toml")));
        let mut workload: toml::Table = text.unwrap().parse().unwrap();
        workload.retain(|key, _| !["name", "fault"].contains(&key));
        let mut drop = |table, key| workload[table].as_table_mut().unwrap().remove(key);
        let _ = [
            drop("population", "zones"),
            drop("scale", "copies"),
            drop("scale", "group_servers"),
        ];
        workload
    };
    assert_eq!(read("three-networks"), read("whole-network"));
    assert_eq!(read("ten-networks"), read("whole-network"));
}
