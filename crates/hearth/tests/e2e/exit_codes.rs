//! What a command says when the trouble is on its own machine.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, PENDING, REJECTED};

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

#[test]
fn a_folder_that_cannot_be_read_is_not_said_to_have_no_server() {
    // Not even root can read through a link to itself.
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("home");
    std::os::unix::fs::symlink(&folder, &folder).unwrap();
    let said = Cli::new(&folder).fails(&["whoami"]);
    assert!(said.contains("cannot read"), "{said}");
}

#[test]
fn a_first_server_is_given_time_to_make_its_folder() {
    let (parent, began) = (tempfile::tempdir().unwrap(), Instant::now());
    let said = Cli::new(&parent.path().join("home")).fails(&["whoami"]);
    assert!(said.contains("there is no personal server"), "{said}");
    // A slow machine can only add to this.
    assert!(began.elapsed() >= Duration::from_secs(2));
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

#[test]
fn a_write_that_a_running_server_leaves_unanswered_is_not_said_to_have_failed() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let path = a.home.join("api.json");
    let mut contact: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    contact["address"] = mute.local_addr().unwrap().to_string().into();
    fs::write(&path, contact.to_string()).unwrap();
    for (args, code) in [
        (&["post", group, "general", "hello"][..], PENDING),
        (&["read", group], 1),
    ] {
        let mut command = a.command(args).spawn().unwrap();
        drop(mute.accept().unwrap());
        assert_eq!(command.wait().unwrap().code(), Some(code));
    }
}

/// Runs a command through a relay that lets the server take the request, and kills it as it answers.
/// `then` runs while the command waits.
fn unanswered(dev: &mut Dev, args: &[&str], then: fn(&mut Dev)) -> (i32, Value) {
    let (a, _) = dev.members();
    let (relay, path) = (
        TcpListener::bind("127.0.0.1:0").unwrap(),
        a.home.join("api.json"),
    );
    let mut contact: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let mut far = TcpStream::connect(contact.text("address")).unwrap();
    contact["address"] = relay.local_addr().unwrap().to_string().into();
    fs::write(&path, contact.to_string()).unwrap();
    let command = a.command(args).stdout(Stdio::piped()).spawn().unwrap();
    let (near, _) = relay.accept().unwrap();
    let (mut from, mut to) = (
        BufReader::new(near.try_clone().unwrap()),
        far.try_clone().unwrap(),
    );
    // The server answers only to its own address.
    let [false_host, host] =
        [relay.local_addr(), far.peer_addr()].map(|it| it.unwrap().to_string());
    for line in from.by_ref().lines().map(Result::unwrap) {
        write!(to, "{}\r\n", line.replace(&false_host, &host)).unwrap();
        if line.is_empty() {
            break;
        }
    }
    std::thread::spawn(move || std::io::copy(&mut from, &mut to));
    far.read_exact(&mut [0]).unwrap();
    dev.kill("home-a");
    near.shutdown(Shutdown::Both).unwrap();
    then(dev);
    let ran = command.wait_with_output().unwrap();
    let report = serde_json::from_slice(&ran.stdout).unwrap_or_default();
    (ran.status.code().unwrap(), report)
}

#[test]
fn a_write_whose_server_stops_for_good_before_it_answers_is_pending_if_it_was_stored() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[]);
    dev.go_offline("home-a");
    let (code, report) = unanswered(&mut dev, &["invite", "create", group, "--json"], |_| {});
    assert_eq!((code, &report["status"]), (PENDING, &"pending".into()));
    dev.restart("home-a");
    assert_eq!(a.verdict(&report)["status"], "saved");
    b.ok(&["join", &report.text("code")]);
}

#[test]
fn and_has_failed_if_it_was_not() {
    let mut dev = Dev::start();
    let group = &dev.members().0.found_with(&[]);
    let post = ["post", group, "no such channel", "hello", "--json"];
    let (code, report) = unanswered(&mut dev, &post, |_| {});
    assert_eq!(code, 1);
    assert!(report.text("message").contains("before it had stored"));
}

#[test]
fn a_resend_whose_server_stops_before_it_answers_reports_its_copy() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let edits = ["one", "two"].map(|it| a.expect(REJECTED, &["channel", "create", group, it]));
    dev.go_offline("home-a");
    let resend = |dev: &mut Dev, edit: &Value, then| {
        let (code, report) = unanswered(dev, &["resend", &edit.text("id"), "--json"], then);
        assert_eq!(code, PENDING, "{report}");
        report
    };
    let copies = [
        resend(&mut dev, &edits[1], |it| it.restart_offline("home-a")),
        resend(&mut dev, &edits[0], |_| {}),
    ];
    dev.restart("home-a");
    for (edit, copy) in edits.iter().rev().zip(copies) {
        assert_eq!(a.edit(edit)["resent"], copy.text("id"));
    }
}
