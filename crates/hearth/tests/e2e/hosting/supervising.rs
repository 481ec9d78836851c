//! Which program the community's parts run, and what ends or limits `hearth host` itself.

use std::fs;
use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::os::unix::fs::symlink;
use std::process::Command;

use rustix::process::{Signal, kill_process};

use super::{Community, GROUP, NODE_PATH};
use crate::harness::{HEARTH, eventually, is_ours};

impl Community {
    /// One that is started by a link to the folder of a release.
    fn behind_a_link() -> Self {
        let mut community = Self::new();
        let mut copy = Command::new("cp");
        let copied = copy.arg(HEARTH).arg(community.path("old")).status();
        assert!(copied.unwrap().success());
        community.program = community.path("hearth");
        symlink("old", &community.program).unwrap();
        community.start();
        community
    }

    /// Removes the old release, and links to one that notes each of its runs.
    fn install(&self) {
        let script = format!(
            r#"#!/bin/bash
echo "$*" >>'{}'; exec -a "$0" '{HEARTH}' "$@""#,
            self.path("runs").display()
        );
        // A child that another test forks would inherit a file that this process has open for writing.
        let mut install = Command::new("sh");
        let lines = r#"printf %s "$0" >new; chmod +x new; ln -sf new hearth; rm old"#;
        install.args(["-ec", lines, &script]);
        let installed = install.current_dir(self.dev.dir()).status();
        assert!(installed.unwrap().success());
    }

    fn runs(&self) -> String {
        fs::read_to_string(self.path("runs")).unwrap_or_default()
    }

    fn outlasts_the_death_of_each_part(&self) {
        for (subcommand, path) in [("server", NODE_PATH), ("home", "/")] {
            let old = self.child(subcommand).unwrap();
            kill_process(old, Signal::KILL).unwrap();
            eventually("it is back", || {
                !is_ours(old) && self.status_of(path) == Some(200)
            });
            self.owner().post(GROUP, subcommand);
        }
    }
}

#[test]
fn a_part_that_stops_before_the_upgrade_starts_again_with_the_program_that_ran() {
    let community = Community::behind_a_link();
    community.install();
    community.outlasts_the_death_of_each_part();
    assert_eq!(community.runs(), "");
}

#[test]
fn an_upgrade_restarts_every_part_with_the_program_that_the_link_now_names() {
    let community = Community::behind_a_link();
    let member = community.newcomer("Birch");
    let old = ["server", "home"].map(|it| community.child(it).unwrap());
    community.install();
    let upgraded = community.operate(&["upgrade"]);
    assert_eq!(upgraded.code, 0, "{upgraded:?}");
    let runs = community.runs();
    // Once for its check, and once for good.
    let hosts = runs.lines().filter(|it| it.starts_with("host "));
    assert_eq!(hosts.count(), 2, "{runs}");
    assert!(!old.into_iter().any(is_ours));
    eventually("it is ready again", || {
        community.said().matches("ready: ").count() == 2
    });
    member.post(GROUP, "upgraded");
    community.outlasts_the_death_of_each_part();
}

#[test]
fn an_upgrade_changes_nothing_if_the_host_could_not_start_again() {
    let mut community = Community::new();
    community.start();
    let node = community.child("server");
    fs::write(community.path("key.pem"), "").unwrap();
    for command in [&["upgrade", "--check"][..], &["upgrade"]] {
        let ran = community.operate(command);
        assert!(ran.code == 1 && ran.err.contains("key.pem"), "{ran:?}");
    }
    assert_eq!(community.child("server"), node);
    community.newcomer("Birch").post(GROUP, "it goes on");
}

#[test]
fn a_mistyped_option_of_the_personal_server_is_refused_at_any_start() {
    let mut community = Community::new();
    community.start();
    community.stop();
    (community.certificate).extend(["--", "--serch-quota=1"].map(String::from));
    let mut host = Command::new("timeout");
    host.args(["90", HEARTH])
        .args(community.command().get_args());
    let ended = host.output().unwrap();
    assert_eq!(ended.status.code(), Some(1), "{ended:?}");
    assert!(String::from_utf8_lossy(&ended.stderr).contains("--serch-quota"));
}

#[test]
fn the_port_takes_no_more_callers_than_it_has_descriptors_to_pass_on() {
    let mut community = Community::new();
    let host = community.command();
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 1024; exec "$0" "$@""#, HEARTH]);
    limited.env("XDG_STATE_HOME", community.path("state"));
    (community.dev).keep_running("host", limited.args(host.get_args()));
    community.until_said("web` prints a new link");

    // Half of the descriptors are for callers, and each needs two.
    let call = |_| TcpStream::connect(("localhost", community.port)).unwrap();
    let callers = Vec::from_iter((0..257).map(call));
    let is_held = |mut caller: &TcpStream| {
        caller.set_nonblocking(true).unwrap();
        (caller.read(&mut [0])).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    };
    eventually("the last is turned away", || !is_held(&callers[256]));
    assert!(callers[..256].iter().all(is_held));
}
