//! Reading straight from nodes and relays, as any HTTP client can.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Output;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Dev, Fields, NODES, agent, eventually};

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
        let page = reply(asked);
        assert_eq!(page["stale"], true, "{page}");

        others().for_each(|other| dev.signal(other, Signal::CONT));
        wait_for_status(address, group, "retracted");
    }
}

#[test]
fn an_operator_starts_a_relay_and_is_kept_from_unsafe_addresses() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let node = &dev.process(NODES[0]).address;
    let relay = dev.add_relay("relay", node);
    let uri = a.post(group, "regretted");
    wait_for_status(&relay.address, group, "available");
    a.ok(&["retract", &uri]);
    wait_for_status(&relay.address, group, "retracted");

    let mut exposed = dev.relay_command("relay", node, "0.0.0.0:0");
    let Output { status, stderr, .. } = exposed.output().unwrap();
    assert!(!status.success() && String::from_utf8_lossy(&stderr).contains("needs TLS"));
}

#[test]
fn no_proxy_may_keep_what_a_personal_server_answers() {
    let dev = Dev::start();
    let link = dev.members().0.ok(&["web"]).text("link");
    let origin: Vec<_> = link.splitn(4, '/').take(3).collect();
    for path in ["/", "/live", "/missing"] {
        let request = agent().get(origin.join("/") + path);
        let request = request.config().http_status_as_error(false).build();
        let reply = request.call().unwrap();
        assert_eq!(reply.headers()["cache-control"], "no-store", "{path}");
    }
}
