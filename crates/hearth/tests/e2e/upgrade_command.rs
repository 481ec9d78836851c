//! `hearth cluster upgrade`, on nodes that each have their own installed program.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hearth_home::api::Status;

use crate::harness::{Dev, NODES, post};

const HEARTH: &str = env!("CARGO_BIN_EXE_hearth");

fn program(dev: &Dev, node: &str) -> PathBuf {
    dev.dir().join(format!("{node}.program"))
}

/// Has each node run by way of a link of its own.
fn start() -> Dev {
    let mut dev = Dev::start();
    for node in NODES {
        let mut command = dev.process(node).command.clone();
        symlink(HEARTH, program(&dev, node)).unwrap();
        command[0] = program(&dev, node).display().to_string();
        dev.kill(node);
        dev.run(node, command);
        dev.until_ready(node);
    }
    NODES.iter().for_each(|node| dev.until_ready(node));
    dev
}

fn install(dev: &Dev, node: &str, script: &str) {
    let path = program(dev, node);
    fs::remove_file(&path).unwrap();
    // A child that another test forks would inherit a file that this process has open for writing.
    let mut write = std::process::Command::new("sh");
    write.args(["-c", r#"printf '#!/bin/sh\n%s\n' "$1" >"$0""#]);
    assert!(write.arg(&path).arg(script).status().unwrap().success());
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

/// Installs a program that notes each of its runs, and then is the real one.
fn install_sound(dev: &Dev, node: &str) {
    install(
        dev,
        node,
        &format!(r#"echo "$*" >>"$0.runs"; exec '{HEARTH}' "$@""#),
    );
}

/// How often that has been run as the node.
fn starts(dev: &Dev, node: &str) -> usize {
    let runs = fs::read_to_string(program(dev, node).with_extension("program.runs"));
    let is_start = |run: &&str| !run.contains("--check-upgrade");
    runs.unwrap_or_default().lines().filter(is_start).count()
}

#[test]
fn every_node_restarts_once_with_the_installed_program_and_no_write_is_lost() {
    for changes_format in [false, true] {
        let dev = start();
        let (member, _) = dev.members();
        let (group, api) = (&member.found_with(&[]), member.api());
        let data = |node| dev.process(node).dir.join("data");
        for node in NODES {
            install_sound(&dev, node);
            if changes_format {
                fs::rename(data(node).join("format-9"), data(node).join("format-8")).unwrap();
            }
        }
        dev.order("node-2", &["upgrade", "--check"]);

        let is_done = AtomicBool::new(false);
        let write = || {
            let mut saved = Vec::new();
            while !is_done.load(Relaxed) {
                let text = saved.len().to_string();
                let edits = vec![api.call(&post(group, &text)).unwrap().edits[0].id];
                let settle = hearth_home::api::Settle {
                    edits,
                    wait_ms: 120_000,
                };
                let edit = api.call(&settle).unwrap().edits.remove(0);
                assert_eq!(edit.status, Status::Saved);
                saved.push((edit.seq.unwrap(), text));
            }
            saved
        };
        let (ran, saved) = std::thread::scope(|scope| {
            let writer = scope.spawn(write);
            let ran = dev.operate("node-2", &["upgrade"]);
            is_done.store(true, Relaxed);
            (ran, writer.join().unwrap())
        });
        assert_eq!(ran.code, 0, "{ran:?}");
        for node in NODES {
            assert_eq!(starts(&dev, node), 1);
            assert!(dev.is_running(node) && data(node).join("format-9").exists());
        }
        let read = member.fresh(&["read", group, "--limit", "10000"]);
        let posts = read["posts"].as_array().unwrap().iter();
        let posts = posts.map(|it| {
            (
                it["seq"].as_u64().unwrap(),
                it["text"].as_str().unwrap().to_owned(),
            )
        });
        assert_eq!(Vec::from_iter(posts), saved);
    }
}

#[test]
fn no_node_restarts_if_one_is_away_or_cannot_run_what_the_others_have() {
    let mut dev = start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    NODES.iter().for_each(|node| install_sound(&dev, node));
    let is_refused = |dev: &Dev, words: &str| {
        let ran = dev.operate("node-1", &["upgrade"]);
        let is_told = ran.err.contains("nothing was changed") && ran.err.contains(words);
        assert!(ran.code == 1 && is_told, "{ran:?}");
    };
    let release = |format| format!(r#"echo '{{"version": "9.9.9", "format": {format}}}'"#);
    for (script, words) in [
        (
            "echo 'a library is missing' >&2; exit 127",
            "a library is missing",
        ),
        ("true", "does not say which release"),
        (&release(1), "cannot read this node's data"),
        (&release(99), "node 3 has 9.9.9"),
    ] {
        install(&dev, "node-3", script);
        is_refused(&dev, words);
    }
    install_sound(&dev, "node-3");
    let settings = fs::read_to_string(dev.config("node-3")).unwrap();
    fs::write(dev.config("node-3"), format!("misspelt = 1\n{settings}")).unwrap();
    is_refused(&dev, "misspelt");
    let astray = settings.replace(r#"data = "data""#, r#"data = "elsewhere""#);
    fs::write(dev.config("node-3"), astray).unwrap();
    is_refused(&dev, "elsewhere holds no node's data");
    let taken = dev.process("node-2").admin.clone().unwrap();
    let crowded = settings.replace(dev.process("node-3").admin.as_ref().unwrap(), &taken);
    fs::write(dev.config("node-3"), crowded).unwrap();
    is_refused(&dev, &format!("cannot listen on {taken}"));
    fs::write(dev.config("node-3"), "").unwrap();
    is_refused(&dev, "it has no settings");
    fs::remove_file(program(&dev, "node-3")).unwrap();
    is_refused(&dev, "cannot run");
    dev.kill("node-3");
    is_refused(&dev, "Node 3 did not answer");

    member.post(group, "the nodes go on");
    assert_eq!(NODES.map(|node| starts(&dev, node)), [0; 3]);
}
