//! A replacement of the secrets leaves the operator with the right ones, however it ends.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use crate::harness::{Cli, Dev, eventually, slow_link};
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

/// `replace-key` with that copy, over a link with this round trip.
fn replace_key(dev: &Dev, round_trip: Duration) -> Command {
    let admin = dev.process("node-1").admin.as_ref().unwrap();
    let admin = format!(
        "--admin=http://{}",
        slow_link(admin.parse().unwrap(), round_trip)
    );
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

#[test]
fn one_that_is_killed_once_the_nodes_have_the_token_can_be_run_again() {
    let dev = start();
    let before = key_of(&dev, "node-1").warrant();
    let mut command = replace_key(&dev, Duration::from_secs(1));
    let mut running = command.arg("--with-token").spawn().unwrap();
    eventually("the key arrives", || {
        key_of(&dev, "node-1").warrant() != before
    });
    running.kill().and_then(|()| running.wait()).unwrap();
    let again = replace_key(&dev, Duration::ZERO).output().unwrap();
    assert!(again.status.success(), "{again:?}");
    assert_has_the_nodes(&dev, ".", "admin.token");
    assert_has_the_nodes(&dev, "authority", "signing.key");
}

#[test]
fn one_that_another_has_overtaken_fails() {
    let dev = start();
    dev.back_up("authority");
    let mut command = replace_key(&dev, Duration::ZERO);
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
    let mut command = replace_key(&dev, Duration::ZERO);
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
