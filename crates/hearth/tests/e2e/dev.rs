//! `hearth dev` itself.

use std::net::TcpListener;
use std::process::Command;

use rustix::process::Pid;

use crate::harness::{Dev, Fields, HEARTH, NODES, is_ours};

#[test]
fn ctrl_c_stops_everything_and_a_second_run_keeps_the_data() {
    let mut dev = Dev::start();
    let roles: Vec<_> = dev.processes.iter().map(|process| &process.role).collect();
    assert_eq!(roles, ["server", "server", "server", "home", "home"]);
    let (a, b) = dev.members();
    assert_eq!(b.texts("Fireside").len(), 2);
    let (group, did) = (&a.found_with(&[&b]), a.did());
    a.post(group, "kept");

    assert!(dev.interrupt());
    for process in &dev.processes {
        let gone = !is_ours(Pid::from_raw(process.pid).unwrap());
        assert!(gone, "{} outlived dev", process.name);
    }
    assert!(a.fails(&["whoami"]).contains("is not running"));

    dev.start_again();
    assert_eq!(a.did(), did);
    assert_eq!(b.ok(&["post", group, "general", "again"])["seq"], 5);
    assert_eq!(a.texts(group), ["kept", "again"]);
    let names = a.ok(&["group", "list"]).column("groups", "name");
    assert_eq!(names, ["Fireside", "Saltmarsh Makers"]);
}

#[test]
fn a_second_run_replaces_ports_that_were_taken() {
    let mut dev = Dev::start();
    assert!(dev.interrupt());
    let config = hearth_server::Config::load(&dev.dir().join("node-2/config.toml")).unwrap();
    let old = ["node-1", "home-a"].map(|name| dev.process(name).address.clone());
    let _taken = [&old[0], &old[1], &config.peer_listen.to_string()].map(TcpListener::bind);

    dev.start_again();
    assert_ne!(dev.process("node-1").address, old[0]);
    assert_ne!(dev.process("home-a").address, old[1]);
    dev.kill("node-3");
    dev.members()
        .0
        .post("Fireside", "the two that moved have found each other");
}

#[test]
fn a_folder_that_is_in_use_is_refused() {
    let dev = Dev::start();
    let second = Command::new(HEARTH)
        .args(["dev", "--dir"])
        .arg(dev.dir())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another `hearth dev`"));
    let (a, _) = dev.members();
    assert!(a.fails(&["home"]).contains("another personal server"));
    a.post("Fireside", "still here");
}

#[test]
fn a_second_run_goes_on_from_copies_of_the_nodes_folders() {
    let mut dev = Dev::start();
    assert!(dev.interrupt());
    for node in NODES {
        dev.back_up(node);
        dev.restore(node);
    }
    dev.start_again();
    dev.members().0.post("Fireside", "in the copy");
}
