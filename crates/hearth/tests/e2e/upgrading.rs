//! A node whose program is upgraded before the other nodes', and a member's before the host's.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use hearth_server::Config;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Cli, Dev, Tap, eventually};

/// Makes the node at `address` seem to be of the release before, to those that dial `front`.
async fn pass_for_older(front: TcpListener, address: SocketAddr) {
    while let Ok((mut caller, _)) = front.accept().await {
        tokio::spawn(async move {
            let mut greeting = [0; 7];
            caller.read_exact(&mut greeting).await.ok()?;
            (greeting == *b"hearth\x02").then_some(())?;
            let mut node = TcpStream::connect(address).await.ok()?;
            node.write_all(b"hearth\x09").await.ok()?;
            copy_bidirectional(&mut caller, &mut node).await.ok()
        });
    }
}

/// Makes a greeting announce no version of the rules, as those up to 981eb36 do not.
pub(crate) fn greet_without_rules(frame: &mut [u8]) {
    let is_greeting = memchr::memmem::find(frame, b"\x69challenge").is_some();
    if let Some(at) = memchr::memmem::find(frame, b"\x65rules").filter(|_| is_greeting) {
        frame[at + 5] = b'x';
    }
}

/// Waits until a member's server says that its host is too old.
pub(crate) fn until_upgrade_is_asked_for(member: &Cli) {
    eventually("it says that the host must be upgraded", || {
        member.run(&["status"]).out.contains("must upgrade it")
    });
}

#[test]
fn a_member_keeps_their_edits_until_an_older_host_is_upgraded() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    let host = Config::load(&dev.config("node-1")).unwrap().listen;
    let tap = Tap::changing(host, greet_without_rules);
    dev.reroute("home-a", tap.address);
    member.queue(&["post", group, "general", "kept"]);
    until_upgrade_is_asked_for(&member);
    assert!(!tap.has_sent(b"kept"));
    dev.reroute("home-a", host);
    eventually("it is saved", || member.texts(group) == ["kept"]);
}

#[test]
fn it_leaves_its_folder_to_the_earlier_release_until_no_other_node_runs_that() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    dev.stop("node-1");
    let data = dev.process("node-1").dir.join("data");
    fs::rename(data.join("format-9"), data.join("format-2")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let front = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut config = Config::load(&dev.config("node-1")).unwrap();
    (config.peers).insert(2, front.local_addr().unwrap().to_string());
    config.save(&dev.config("node-1")).unwrap();
    let second = Config::load(&dev.config("node-2")).unwrap().peer_listen;
    runtime.spawn(pass_for_older(front, second));

    let start = dev.process("node-1").command.clone();
    let check = || {
        Command::new(&start[0])
            .args(&start[1..])
            .arg("--check")
            .output()
            .unwrap()
    };
    let said = String::from_utf8(check().stderr).unwrap();
    assert!(said.contains("node 2 runs an earlier release"), "{said}");
    dev.restart("node-1");
    eventually("it says why it waits", || {
        !dev.files_holding("logs/node-1.log", "waiting, because node 2")
            .is_empty()
    });
    member.post(group, "the others go on");
    assert!(data.join("format-2").exists());

    dev.signal("node-2", Signal::KILL);
    dev.until_ready("node-1");
    assert!(data.join("format-9").exists() && check().status.success());
    member.post(group, "with the upgraded node");
}
