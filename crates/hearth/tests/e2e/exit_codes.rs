//! What a command says when the trouble is on its own machine.

use std::fs::File;

use crate::harness::{Cli, Dev, PENDING};

#[cfg(target_os = "linux")]
#[test]
fn a_write_whose_report_cannot_be_printed_still_exits_with_its_verdict() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let code = |args: &[&str]| {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let ran = a.command(args).stdout(full).output().unwrap();
        ran.status.code().unwrap()
    };
    assert_eq!(
        code(&["post", group, "general", "once", "--wait", "90s"]),
        0
    );
    assert_eq!(code(&["account", "add", "guest"]), 0);
    assert_eq!(code(&["read", group]), 1);
    dev.go_offline("home-a");
    assert_eq!(
        code(&["post", group, "general", "later", "--wait", "0s"]),
        PENDING
    );
    assert_eq!(code(&["flush", "--wait", "0s"]), PENDING);
}

#[test]
fn a_server_of_an_earlier_release_is_not_said_to_have_stopped() {
    // Release 0.1.0 held the folder's lock, and none on `api.json`.
    let folder = tempfile::tempdir().unwrap();
    let lock = File::create(folder.path().join("lock")).unwrap();
    let said = || Cli::new(folder.path()).fails(&["whoami"]);
    assert!(said().contains("is not running; start it"));
    lock.lock().unwrap();
    assert!(said().contains("restart it"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_write_whose_server_restarts_before_it_answers_is_made_once() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    dev.signal("home-a", rustix::process::Signal::STOP);
    let args = ["post", group, "general", "once", "--wait", "90s"];
    let posting = a.command(&args).spawn().unwrap();
    crate::harness::eventually("it has dialled", || {
        let files = std::fs::read_dir(format!("/proc/{}/fd", posting.id())).unwrap();
        let mut targets = files.flatten().flat_map(|it| it.path().read_link());
        targets.any(|it| it.to_string_lossy().starts_with("socket:"))
    });
    dev.kill("home-a");
    dev.restart("home-a");
    assert_eq!(posting.wait_with_output().unwrap().status.code(), Some(0));
    assert_eq!(a.texts(group), ["once"]);
}
