//! Addresses that members publish. Every one here is of a listener that the test started.

use std::io::ErrorKind;
use std::net::TcpListener;

use crate::harness::{Dev, Fields, eventually};

#[test]
fn a_published_address_never_makes_a_server_dial_its_own_machine() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let bait = TcpListener::bind("127.0.0.1:0").unwrap();
    bait.set_nonblocking(true).unwrap();
    let hosts = ["127.0.0.1", "localhost", "[::ffff:127.0.0.1]", "2130706433"];
    for (number, host) in hosts.iter().enumerate() {
        let name = &format!("home-{number}");
        let publisher = dev.add_home(name);
        dev.add_option(
            name,
            &format!(
                "--peer-address={host}:{}",
                bait.local_addr().unwrap().port()
            ),
        );
        dev.go_online(name);
        publisher.ok(&["join", group]);
        publisher.ok(&["peer", "publish", group]);
    }
    a.texts(group);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "in need of a carrier"]);

    let errors = || {
        let met = a.ok(&["peer", "list"]).column("peers", "last");
        assert_eq!(met.len(), hosts.len());
        met.iter()
            .filter(|it| !it.is_null())
            .map(|it| it.text("error"))
            .collect::<Vec<_>>()
    };
    eventually("it tries them by itself", || errors().len() == hosts.len());
    assert_eq!(a.run(&["peer", "sync"]).code, 1);
    assert!(
        errors().iter().all(|it| it.contains("never dialled")),
        "{:?}",
        errors()
    );
    assert_eq!(bait.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_cut_off_server_finds_a_published_peer_until_that_is_retracted() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["channel", "create", group, "peers"]);
    let published = b.ok(&["peer", "publish", group]).text("uri");
    assert_eq!(
        a.fresh(&["read", group, "peers"]).column("posts", "text"),
        [b.peer_address()]
    );
    assert!(a.ok(&["peer", "list"])["peers"][0]["last"].is_null());

    dev.add_option("home-a", "--peer-network=127.0.0.1/32");
    dev.go_offline("home-a");
    let post = a.queue(&["post", group, "general", "found a way"]);
    assert_eq!(a.verdict(&post)["status"], "saved");
    assert_eq!(b.texts(group), ["found a way"]);

    b.ok(&["retract", &published]);
    eventually("it is forgotten", || {
        a.ok(&["peer", "list"]).column("peers", "kind").is_empty()
    });
    dev.until_erased("home-a", &b.peer_address());
}
