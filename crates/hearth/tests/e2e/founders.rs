//! The list of founders binds new groups, and not those that return after a loss.

use crate::disasters::restore;
use crate::harness::{Dev, HEARTH, NODES, eventually};

#[test]
fn a_lost_group_returns_though_its_founder_may_found_no_more() {
    let mut dev = Dev::start();
    let (olive, ann) = dev.members();
    let backup = dev.dir().join("nightly");
    dev.order("node-1", &["backup", backup.to_str().unwrap()]);
    let group = &olive.found_with(&[&ann]);
    ann.post(group, "saved, with the host's proof");

    NODES.iter().for_each(|node| dev.kill(node));
    let host_key = dev.dir().join("authority/host.key");
    assert_eq!(restore(&dev, &backup, &host_key), "");
    for node in NODES {
        let config = dev.dir().join(format!("restored/{node}/config.toml"));
        let config = format!("--config={}", config.display());
        let founders = format!("--founders={}", ann.did());
        let command = [
            HEARTH,
            "server",
            &config,
            "--anyone-may-found=false",
            &founders,
        ];
        dev.run(node, command.map(Into::into).into());
    }
    let newcomer = dev.add_home("newcomer");
    eventually("the group and its post are back", || {
        newcomer.run(&["read", group]).out.contains("host's proof")
    });
    let another = olive.run(&["group", "create", "Another", "--wait", "90"]);
    assert!(another.out.contains("may not found"), "{another:?}");
}
