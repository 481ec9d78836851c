//! Suspending a group and purging a body.

use crate::harness::{Dev, NODES, eventually};

#[test]
fn a_suspended_group_takes_only_retractions_and_serves_no_text() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, other) = (&a.found_with(&[&b]), &a.found_with(&[]));
    a.post(group, "first");
    let regretted = b.post(group, "regretted");
    dev.order("node-2", &["suspend", group]);
    for node in NODES {
        let knows = |metrics: String| metrics.contains("hearth_groups_suspended 1\n");
        eventually("it knows", || dev.look(node, "/metrics").is_some_and(knows));
    }

    let held = b.queue(&["post", group, "general", "held"]);
    eventually("it says why", || b.edit(&held)["why"] == "suspended");
    b.ok(&["retract", &regretted]);
    a.post(other, "elsewhere");
    let cold = dev.add_home("home-c");
    assert_eq!(cold.texts(group), ["(unavailable)", "(retracted)"]);

    dev.order("node-3", &["resume", group]);
    assert_eq!(b.verdict(&held)["status"], "saved");
    eventually("the text is back", || {
        cold.texts(group) == ["first", "(retracted)", "held"]
    });
}

#[test]
fn a_purged_body_leaves_every_node_and_is_never_fetched_again() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.post(group, "lawful");
    let post = b.post(group, "contraband");
    for node in NODES {
        eventually("it is cached", || {
            !dev.files_holding(node, "contraband").is_empty()
        });
    }
    dev.kill("node-3");
    dev.order("node-1", &["purge", group, &post]);
    dev.restart("node-3");
    for node in NODES {
        dev.until_erased(node, "contraband");
    }

    // Its owner is online, and even sends it anew.
    b.ok(&["revise", &post, "contraband again"]);
    a.post(group, "later");
    let cold = dev.add_home("home-c");
    eventually("only the others can be read", || {
        cold.texts(group) == ["lawful", "(unavailable)", "later"]
    });
    for node in NODES {
        eventually("the next is cached", || {
            dev.reroute("home-c", dev.process(node).address.parse().unwrap());
            assert_eq!(cold.texts(group)[1], "(unavailable)");
            !dev.files_holding(&format!("{node}/data/bodies"), "later")
                .is_empty()
        });
        assert!(dev.files_holding(node, "contraband").is_empty());
    }
    assert!(dev.files_holding("home-c", "contraband").is_empty());
}
