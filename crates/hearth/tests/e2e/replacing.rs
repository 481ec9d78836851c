//! A replacement of the secrets leaves the operator with the right ones, however it ends.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{fs, thread};

use crate::harness::{Cli, Dev, HEARTH, agent, eventually};
use crate::host_keys::key_of;
use crate::removing::start_empty_fourth;

/// A cluster whose operator has a copy of the admin token.
fn start() -> Dev {
    let dev = Dev::start();
    let [own, copy] =
        ["node-1/credentials/admin.token", "admin.token"].map(|it| dev.dir().join(it));
    fs::copy(own, copy).unwrap();
    dev
}

/// `replace-key` with that copy.
fn replace_key(dev: &Dev) -> Command {
    replace_key_at(dev, dev.process("node-1").admin.as_ref().unwrap())
}

fn replace_key_at(dev: &Dev, address: &str) -> Command {
    let admin = format!("--admin=http://{address}");
    let mut command = Cli::new(dev.dir()).command(&["cluster", "replace-key", &admin]);
    command.args(["--authority=authority", "--token-file=admin.token"]);
    command.current_dir(dev.dir());
    command
}

#[track_caller]
fn assert_has_the_nodes(dev: &Dev, folder: &str, name: &str) {
    let read = |folder| fs::read(dev.dir().join(folder).join(name)).unwrap();
    assert!(read(folder) == read("node-1/credentials"), "{name}");
}

#[test]
fn a_removal_saves_the_key_in_the_authority_that_it_found_by_itself() {
    let mut dev = Dev::start();
    start_empty_fourth(&mut dev);
    dev.order("node-1", &["remove", "4"]);
    assert_has_the_nodes(&dev, "authority", "signing.key");
}

/// Kills `replace-key --with-token` as the node answers its request number `step`. Says whether it came that far.
fn kill_at(dev: &Dev, step: usize) -> bool {
    let node = dev.process("node-1").admin.clone().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = replace_key_at(dev, &listener.local_addr().unwrap().to_string());
    let answers = Arc::new(AtomicUsize::new(0));
    let counted = answers.clone();
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let (mut far, counted) = (TcpStream::connect(&node).unwrap(), counted.clone());
            let (mut from, mut to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut bytes = [0; 1 << 16];
                while let Ok(size @ 1..) = far.read(&mut bytes) {
                    let begins = usize::from(bytes[..size].starts_with(b"HTTP/"));
                    if counted.fetch_add(begins, SeqCst) + begins < step {
                        near.write_all(&bytes[..size]).ok();
                    }
                }
            });
        }
    });
    let mut running = command.arg("--with-token").spawn().unwrap();
    let is_held = || answers.load(SeqCst) >= step;
    eventually("it is held, or done", || {
        is_held() || running.try_wait().unwrap().is_some()
    });
    running.kill().and_then(|()| running.wait()).unwrap();
    is_held()
}

#[test]
fn one_that_is_killed_at_any_step_can_be_run_again() {
    let (dev, mut step) = (start(), 1);
    while kill_at(&dev, step) {
        let again = replace_key(&dev).output().unwrap();
        assert!(again.status.success(), "after step {step}: {again:?}");
        assert_has_the_nodes(&dev, ".", "admin.token");
        assert_has_the_nodes(&dev, "authority", "signing.key");
        let serial = key_of(&dev, "node-1").warrant().serial.to_string();
        let orders = fs::read_to_string(dev.dir().join("authority/orders.json"));
        assert!(orders.unwrap().contains(&serial));
        step += 1;
    }
    assert!(step > 5);
}

#[test]
fn one_that_another_has_overtaken_fails() {
    let dev = start();
    dev.back_up("authority");
    let mut command = replace_key(&dev);
    // It stops here, once it has asked for the present key and before it has made the next.
    let gate = dev.dir().join("authority/last-node");
    fs::remove_file(&gate).ok();
    assert!(
        Command::new("mkfifo")
            .arg(&gate)
            .status()
            .unwrap()
            .success()
    );
    let first = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut gate = fs::File::options().write(true).open(gate).unwrap();
    let copy = format!("--authority={}/authority.backup", dev.dir().display());
    dev.order("node-1", &["replace-key", &copy]);
    gate.write_all(b"3\n").unwrap();
    drop(gate);
    let ran = first.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(
        !ran.status.success() && said.contains("run this one again"),
        "{ran:?}"
    );
    assert_has_the_nodes(&dev, "authority.backup", "signing.key");
}

#[test]
fn one_that_cannot_print_fails_only_after_its_work() {
    let dev = start();
    let before = key_of(&dev, "node-1").warrant();
    let mut command = replace_key(&dev);
    let full = || fs::File::options().write(true).open("/dev/full").unwrap();
    command.arg("--with-token").stdout(full()).stderr(full());
    assert!(!command.status().unwrap().success());
    assert_ne!(key_of(&dev, "node-1").warrant(), before);
    assert_has_the_nodes(&dev, ".", "admin.token");
    assert_has_the_nodes(&dev, "authority", "signing.key");
}

#[test]
fn one_that_cannot_write_to_the_authority_ends_with_the_operators_own_record() {
    let mut dev = Dev::start();
    // Root could write to a read-only folder.
    let code = r#"
        #include <errno.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open64(const char *path, int flags, int mode) {
            if (strstr(path, DRAFTS)) return errno = EROFS, -1;
            return syscall(SYS_openat, -100, path, flags, mode);
        }"#;
    dev.preload("home-a", code, r#"-DDRAFTS="authority/unfinished-""#);
    let config = format!("--config={}", dev.config("node-1").display());
    let mut command = Cli::new(dev.dir()).command(&["cluster", "replace-key", &config]);
    command.arg("--authority").arg(dev.dir().join("authority"));
    command.env("LD_PRELOAD", dev.dir().join("home-a-preload.so"));
    let ran = command.output().unwrap();
    let [out, err] = [&ran.stdout, &ran.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(
        ran.status.success() && out.contains("is written down"),
        "{ran:?}"
    );
    assert!(err.contains("copy signing.key there"), "{err}");
}

#[test]
fn the_authority_from_before_a_restore_does_not_bring_its_token_back() {
    let mut dev = Dev::start();
    let old = format!("--authority={}/authority", dev.dir().display());
    dev.order("node-1", &["replace-key", "--exposed=all", &old]);
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    let token = || fs::read(dev.dir().join("restored/node-1/credentials/admin.token")).unwrap();
    let before = token();
    let ran = dev.on_first_node(&["replace-key", "--exposed=one-disk", &old]);
    assert!(ran.code == 0 && token() == before, "{ran:?}");
}

#[test]
fn a_key_can_be_replaced_and_a_host_recovered_after_any_number_of_replacements() {
    let mut dev = start();
    let key = key_of(&dev, "node-1").warrant().key;
    let spared = |serial| format!(r#"{{serial = {serial}, key = "{key}", disks = [1, 2]}},"#);
    let many = format!("keys = [{}]", String::from_iter((1..20_000).map(spared)));
    dev.kill("node-1");
    let path = dev.dir().join("node-1/credentials/signing.key");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("keys = []", &many)).unwrap();
    dev.restart("node-1");
    dev.until_ready("node-1");
    let ran = replace_key(&dev).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    let text = fs::read_to_string(path).unwrap();
    assert_eq!(text.matches("[[spared.keys]]").count(), 16 << 10);
    dev.order(
        "node-1",
        &["recover", "--accept-loss", "--replaced-keys=safe"],
    );
}

#[test]
fn a_key_that_signed_a_lone_nodes_proofs_is_spared_though_the_host_has_grown() {
    let mut dev = Dev::empty();
    let cli = Cli::new(dev.dir());
    let run = |args: &[&str]| {
        let ran = cli.run(&[&["cluster"], args].concat());
        assert_eq!(ran.code, 0, "{ran:?}");
        ran.out
    };
    let host = dev.dir().join("host").display().to_string();
    let authority = format!("--authority={host}/authority");
    let config = |node| format!("--config={host}/node-{node}/config.toml");
    for node in [1, 2] {
        let ports = [(); 3].map(|()| dev.reserve_port().to_string());
        let addresses = format!("--node={}", ports.join(","));
        if node == 1 {
            run(&["init", "--dir", &host, &addresses]);
        } else {
            let token = run(&["token", &authority, &config(1)]);
            let dir = format!("--dir={host}/node-{node}");
            run(&["join", "--token", token.trim(), &dir, &addresses]);
        }
        let mut start = Command::new(HEARTH);
        dev.keep_running(
            &format!("node-{node}"),
            start.args(["server", &config(node)]),
        );
        let ready = format!("http://{}/ready", ports[2]);
        eventually("it is ready", || {
            agent()
                .get(&ready)
                .call()
                .is_ok_and(|it| it.status() == 200)
        });
    }
    let key = || -> toml::Table {
        let text = fs::read_to_string(format!("{host}/node-1/credentials/signing.key"));
        text.unwrap().parse().unwrap()
    };
    let old = key()["warrant"]["serial"].clone();
    run(&["replace-key", &authority, &config(1)]);
    let new = key();
    let spared = new["spared"].get("serials").and_then(|it| it.get(0));
    assert_eq!(spared.map(|it| &it["start"]), Some(&old));
}
