//! Servers whose disks take seconds over each sync.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use hearth_client::Network;
use hearth_core::wire::ServerMessage;

use crate::harness::{Dev, Fields, NODES, PATIENCE, eventually};

/// Each sync takes SYNC_US while the file MARK exists.
const SLOW_SYNCS: &str = r"
    #include <sys/syscall.h>
    #include <unistd.h>
    static int slowly(long call, int fd) {
        if (access(MARK, F_OK) == 0) usleep(SYNC_US);
        return syscall(call, fd);
    }
    int fsync(int fd) { return slowly(SYS_fsync, fd); }
    int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }";

fn slow_down(dev: &mut Dev, name: &str, mark: &Path, sync_ms: u32) {
    let code = format!("#define SYNC_US {sync_ms}000\n{SLOW_SYNCS}");
    dev.preload(name, &code, &format!("-DMARK=\"{}\"", mark.display()));
}

/// A cluster whose nodes' syncs take two seconds once the file that it gives exists.
fn with_slow_nodes() -> (Dev, PathBuf) {
    let mut dev = Dev::start();
    let mark = dev.dir().join("slow");
    for node in NODES {
        dev.kill(node);
        slow_down(&mut dev, node, &mark, 2_000);
        dev.restart(node);
    }
    NODES.iter().for_each(|node| dev.until_ready(node));
    (dev, mark)
}

fn greets_as_swamped(dev: &Dev, node: &str) -> bool {
    let address = format!("ws://{}", dev.process(node).address);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (network, address) = (Network::new(Vec::new()), address.parse().unwrap());
        let mut socket = network.open(&address).await.unwrap();
        let hello = ServerMessage::decode(socket.next().await.unwrap().unwrap().as_payload());
        matches!(hello.unwrap(), Some(ServerMessage::Hello(it)) if it.swamped)
    })
}

#[test]
fn nodes_whose_disks_are_all_slow_tell_clients_not_to_move_to_them() {
    let (dev, mark) = with_slow_nodes();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    std::fs::write(&mark, "").unwrap();
    eventually("it greets as swamped", || {
        a.queue(&["post", group, "general", "slowly"]);
        greets_as_swamped(&dev, "node-1")
    });
    std::fs::remove_file(mark).unwrap();
    eventually("that ends", || !greets_as_swamped(&dev, "node-1"));
}

#[test]
fn an_edit_gets_its_verdict_though_every_sending_takes_longer_than_a_node_first_waits() {
    let (dev, mark) = with_slow_nodes();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    std::fs::write(mark, "").unwrap();
    // The first may meet an idle disk, and be in time.
    for name in ["first", "second"] {
        let edit = a.queue(&["channel", "create", group, name]);
        // It waits for a dozen syncs or more, beyond the usual patience.
        let until = Instant::now() + PATIENCE;
        while a.edit(&edit)["status"] == "pending" && Instant::now() < until {
            std::thread::sleep(Duration::from_millis(500));
        }
        assert_eq!(a.verdict(&edit)["status"], "saved");
    }
}

#[test]
fn a_personal_servers_slow_disk_sends_no_private_posts_retraction_to_the_open_log() {
    let mut dev = Dev::start();
    let (a, mark) = (dev.members().0, dev.dir().join("slow"));
    let group = &a.found_with(&[]);
    a.ok(&["role", "create", group, "staff"]);
    a.ok(&["channel", "create", group, "back", "--role", "staff"]);
    let post = a.ok(&["post", group, "back", "a regret"]);
    dev.kill("home-a");
    slow_down(&mut dev, "home-a", &mark, 500);
    dev.restart("home-a");
    a.fresh(&["read", group, "back"]);

    std::fs::write(&mark, "").unwrap();
    let is_over = AtomicBool::new(false);
    let retraction = std::thread::scope(|scope| {
        // Other writes keep the disk busy, so that each lookup waits behind a sync.
        for name in ["Ash", "Alder"] {
            let (a, is_over) = (&a, &is_over);
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    a.run(&["name", group, name, "--wait", "0"]);
                }
            });
        }
        a.run(&["name", group, "Aspen", "--wait", "0"]);
        let ran = a.run(&[
            "retract",
            &post.text("uri"),
            "--group",
            group,
            "--wait",
            "0",
            "--json",
        ]);
        is_over.store(true, Relaxed);
        std::fs::remove_file(&mark).unwrap();
        ran.json()
    });
    assert_eq!(retraction["group"], post["group"]);
}
