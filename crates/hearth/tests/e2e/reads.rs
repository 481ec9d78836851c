//! Reading straight from nodes and relays, as any HTTP client can.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Dev, HEARTH, NODES, eventually};

/// Asks for a group's newest post. The server need not be awake.
fn ask(address: &str, group: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address.rsplit('/').next().unwrap()).unwrap();
    let path = format!("/xrpc/example.hearth.getPosts?group={group}&channel=0&limit=1");
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream
}

fn reply(mut stream: TcpStream) -> Value {
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    serde_json::from_str(text.split_once("\r\n\r\n").unwrap().1).unwrap()
}

fn wait_for_status(address: &str, group: &str, status: &str) {
    eventually("the server shows the post as it is now", || {
        let page = reply(ask(address, group));
        page["stale"] == false && page["posts"][0]["status"] == status
    });
}

#[test]
fn a_frozen_node_that_wakes_alone_says_stale_even_if_it_led() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    for node in NODES {
        let (address, uri) = (&dev.process(node).address, a.post(group, "regretted"));
        let others = || NODES.into_iter().filter(|other| *other != node);
        wait_for_status(address, group, "available");

        dev.signal(node, Signal::STOP);
        a.ok(&["retract", &uri]);
        others().for_each(|other| dev.signal(other, Signal::STOP));
        let asked = ask(address, group);
        dev.signal(node, Signal::CONT);
        assert_eq!(reply(asked)["stale"], true);

        others().for_each(|other| dev.signal(other, Signal::CONT));
        wait_for_status(address, group, "retracted");
    }
}

struct Relay(Child);

impl Drop for Relay {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn relay(dev: &Dev, args: &[&str]) -> Command {
    let mut command = Command::new(HEARTH);
    command.current_dir(dev.dir()).arg("relay").args(args);
    command
}

#[test]
fn an_operator_starts_a_relay_and_is_kept_from_unsafe_addresses() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let node = dev.process(NODES[0]);
    let config = node.command.last().unwrap();
    let mut issue = relay(&dev, &["credentials", "--node", config, "--out", "relay"]);
    assert!(issue.status().unwrap().success());

    let run = |upstream, listen| {
        let mut command = relay(&dev, &["run", "--credentials", "relay"]);
        command.args(["--upstream", upstream, "--listen", listen]);
        command
    };
    let mut start = run(&node.address, "127.0.0.1:0");
    let (mut running, mut ready) = (
        Relay(start.stdout(Stdio::piped()).spawn().unwrap()),
        String::new(),
    );
    let mut output = BufReader::new(running.0.stdout.take().unwrap());
    output.read_line(&mut ready).unwrap();
    let address = ready.trim().strip_prefix("ready: relaying on ").unwrap();
    let uri = a.post(group, "regretted");
    wait_for_status(address, group, "available");
    a.ok(&["retract", &uri]);
    wait_for_status(address, group, "retracted");

    let Output { status, stderr, .. } = run(&node.address, "0.0.0.0:0").output().unwrap();
    assert!(!status.success() && String::from_utf8_lossy(&stderr).contains("needs TLS"));
}
