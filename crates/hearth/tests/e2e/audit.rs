//! Auditing and exporting a group's log.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use hearth_client::Network;
use hearth_client::replay::{Depth, Download, Request, check};

use crate::harness::{Cli, Dev, Fields, REJECTED};

#[test]
fn a_member_audits_a_private_group_live_and_from_its_export() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.ok(&["group", "create", "Back room"]).text("group");
    assert!(b.fails(&["audit", group]).contains("member"));
    b.ok(&["join", &a.ok(&["invite", "create", group]).text("code")]);
    let (kept, regret) = (a.post(group, "a kept text"), b.post(group, "a regret"));
    a.ok(&["revise", &kept, "a revised text"]);
    a.ok(&["ban", group, &b.did()]);
    assert_eq!(a.rejected(&["ban", group, &b.did()]), "no_change");
    let last = b.ok(&["retract", &regret]);

    let live = a.ok(&["audit", "Back room"]);
    assert_eq!((&live["seq"], &live["sound"]), (&last["seq"], &true.into()));
    let path = dev.dir().join("back-room.log");
    let file = path.to_str().unwrap();
    a.ok(&["export", group, file]);
    assert!(a.fails(&["export", group, file]).contains("exists already"));
    let nobody = Cli::new(&dev.dir().join("no-such-home"));
    let stored = nobody.ok(&["audit", file]);
    for field in ["group", "seq", "logRoot", "stateRoot"] {
        assert_eq!(stored[field], live[field]);
    }

    let mut bytes = fs::read(file).unwrap();
    let find = |text: &str| {
        bytes
            .windows(text.len())
            .position(|it| it == text.as_bytes())
    };
    for text in ["a kept text", "a regret", "a revised text"] {
        assert_eq!(find(text), None);
    }
    let name = find("Back room").unwrap();
    bytes[name] = b'R';
    fs::write(file, &bytes).unwrap();
    assert_eq!(nobody.expect(REJECTED, &["audit", file])["sound"], false);
    fs::write(file, &bytes[..name]).unwrap();
    assert!(nobody.fails(&["audit", file]).contains("cut short"));
    fs::write(file, "hearth-export-12\n").unwrap();
    assert!(nobody.fails(&["audit", file]).contains("a newer version"));
}

#[test]
fn anyone_audits_a_public_group_straight_from_a_node() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let last = b.ok(&["post", group, "general", "hello"]);
    let nobody = Cli::new(&dev.dir().join("no-such-home"));
    let node = &dev.process("node-2").address;
    let audited = nobody.ok(&["audit", group, "--server", node]);
    assert_eq!(audited["seq"], last["seq"]);
    let unknown = "a".repeat(32);
    assert!(
        nobody
            .fails(&["audit", &unknown, "--server", node])
            .contains("group")
    );
}

#[test]
fn a_download_that_spans_a_restore_gives_no_verdict() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.queue_posts(group, 1000);
    a.post(group, "the last");
    dev.back_up_host();
    let (address, [_, down]) = dev.thin_link();
    down.bytes_s.store(4000, Relaxed);
    let mut request = Request::new(Network::new(vec![address.into()]), group.parse().unwrap());
    (request.evidence, request.newest) = (true, true);
    let mut download = Download::start(request).unwrap();
    down.is_broken.store(true, Relaxed);
    dev.lose_all_since_the_backup();
    down.bytes_s.store(0, Relaxed);
    down.is_broken.store(false, Relaxed);
    let failure = check(&mut download, Depth::Audit, &mut |_, _| {}).unwrap_err();
    assert!(
        failure
            .to_string()
            .contains("restored or recovered meanwhile"),
        "{failure}"
    );
}
