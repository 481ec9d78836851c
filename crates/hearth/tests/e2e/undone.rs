//! Bringing back many edits that their member had undone.

use std::time::Duration;

use crate::harness::{Dev, eventually, slow_link};

/// Taken one after another, these would outlast the test's patience.
#[test]
fn a_retraction_does_not_wait_a_round_trip_for_each_lost_unhiding() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let uris = Vec::from_iter((0..130).map(|_| owner.post(group, "hello")));
    let regret = &owner.post(group, "regretted");
    dev.back_up_host();
    for uri in &uris {
        owner.ok(&["hide", uri]);
        owner.ok(&["unhide", uri]);
    }
    owner.ok(&["retract", regret]);
    ["home-a", "home-b"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();

    let node = dev.process("node-1").address.parse().unwrap();
    dev.restart_offline("home-a");
    dev.reroute("home-a", slow_link(node, Duration::from_millis(500)));
    let newcomer = dev.add_home("newcomer");
    eventually("the retraction is back", || {
        newcomer.texts(group).last().unwrap() == "(retracted)"
    });
}
