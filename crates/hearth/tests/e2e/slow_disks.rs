//! Servers whose disks take seconds over each sync.

use std::time::{Duration, Instant};

use crate::harness::{Dev, Fields, NODES, PATIENCE};

/// Syncs are slow while the file MARK exists.
const SLOW_SYNCS: &str = r"
    #include <sys/syscall.h>
    #include <unistd.h>
    static int slowly(long call, int fd) {
        if (access(MARK, F_OK) == 0) sleep(2);
        return syscall(call, fd);
    }
    int fsync(int fd) { return slowly(SYS_fsync, fd); }
    int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }";

#[test]
fn an_edit_gets_its_verdict_though_every_sending_takes_longer_than_a_node_first_waits() {
    let mut dev = Dev::start();
    let mark = dev.dir().join("slow");
    for node in NODES {
        dev.kill(node);
        dev.preload(node, SLOW_SYNCS, &format!("-DMARK=\"{}\"", mark.display()));
        dev.restart(node);
    }
    NODES.iter().for_each(|node| dev.until_ready(node));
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
    dev.preload(
        "home-a",
        SLOW_SYNCS,
        &format!("-DMARK=\"{}\"", mark.display()),
    );
    dev.restart("home-a");
    a.fresh(&["read", group, "back"]);

    std::fs::write(&mark, "").unwrap();
    let retraction = std::thread::scope(|scope| {
        let other = scope.spawn(|| a.queue(&["name", group, "Ash"]));
        // The fault is that the lookup comes while that write has the disk.
        std::thread::sleep(Duration::from_millis(500));
        let retraction = a.queue(&["retract", &post.text("uri"), "--group", group]);
        other.join().unwrap();
        retraction
    });
    assert_eq!(retraction["group"], post["group"]);
}
