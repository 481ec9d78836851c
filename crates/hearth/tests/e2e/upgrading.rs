//! A node whose program is upgraded before the other nodes', and a member's before the host's.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use hearth_server::Config;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Dev, Tap, eventually};

/// Makes the node at `address` seem to be of the release before, to those that dial `front`.
async fn pass_for_older(front: TcpListener, address: SocketAddr) {
    while let Ok((mut caller, _)) = front.accept().await {
        tokio::spawn(async move {
            let mut greeting = [0; 7];
            caller.read_exact(&mut greeting).await.ok()?;
            (greeting == *b"hearth\x02").then_some(())?;
            let mut node = TcpStream::connect(address).await.ok()?;
            node.write_all(b"hearth\x06").await.ok()?;
            copy_bidirectional(&mut caller, &mut node).await.ok()
        });
    }
}

/// Makes a greeting say, as 0.1.0's does, that the server has neither pieces nor attestations.
fn greet_as_the_first_release(frame: &mut [u8]) {
    const SAYS: &[u8] = b"pieces\xf5";
    if let Some(at) = frame.windows(SAYS.len()).position(|it| it == SAYS) {
        frame[at + SAYS.len() - 1] = 0xf4;
    }
}

#[test]
fn a_member_goes_on_in_a_new_epoch_of_a_host_that_has_no_attestations() {
    let mut dev = Dev::start();
    let host = Config::load(&dev.config("node-1")).unwrap().listen;
    let tap = Tap::changing(host, greet_as_the_first_release);
    dev.reroute("home-a", tap.address);
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    member.post(group, "before");
    dev.order("node-1", &["recover", "--accept-loss"]);
    dev.until_noticed("home-a");
    dev.waive_seal(group);
    member.post(group, "after");
}

#[test]
fn it_leaves_its_folder_to_the_earlier_release_until_no_other_node_runs_that() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    dev.stop("node-1");
    let data = dev.process("node-1").dir.join("data");
    fs::rename(data.join("format-6"), data.join("format-2")).unwrap();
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
    assert!(data.join("format-6").exists() && check().status.success());
    member.post(group, "with the upgraded node");
}
