//! Nothing that is done on a restore with `--trial` reaches the real host unasked.

use std::fs;

use serde_json::{Value, json};

use crate::disasters::{restoring, start_restored};
use crate::following::{Backup, log, until_caught_up};
use crate::harness::{Cli, Dev, NODES, eventually};

fn status(dev: &Dev, node: &str) -> Value {
    serde_json::from_str(&dev.look(node, "/status").unwrap()).unwrap()
}

/// Restores `backup` as a trial on the node `spare`, and suspends `group` there.
fn rehearse(dev: &mut Dev, group: &str) {
    let mut command = Cli::new(dev.dir()).command(&["cluster", "restore", "backup", "--trial"]);
    command.args(["--dir=trial", "--host-key=authority/host.key"]);
    command.arg("--node=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3");
    assert!(
        command
            .current_dir(dev.dir())
            .output()
            .unwrap()
            .status
            .success()
    );
    fs::rename(dev.dir().join("trial/node-1"), dev.dir().join("spare")).unwrap();
    dev.add_lone_node("spare");
    dev.restart("spare");
    dev.until_ready("spare");
    let authority = format!("--authority={}/trial/authority", dev.dir().display());
    dev.order("spare", &["suspend", group, &authority]);
}

#[test]
fn a_trial_is_not_followed_into_the_real_backups_folder() {
    let mut dev = Dev::start();
    let group = dev.members().0.found_with(&[]);
    let backup = Backup::of_nodes(&dev, "", &NODES);
    until_caught_up(&dev, "node-1");
    drop(backup);
    rehearse(&mut dev, &group);
    let backup = Backup::of_nodes(&dev, "", &["spare"]);
    eventually("it refuses", || log(&dev).contains("cannot share a backup"));
    drop(backup);
    let _backup = Backup::of_nodes(&dev, "", &NODES);
    until_caught_up(&dev, "node-1");
    assert_eq!(status(&dev, "node-1")["suspended"], json!([]));
}

#[test]
fn neither_a_trials_backup_nor_its_authority_binds_a_real_restore() {
    let mut dev = Dev::start();
    let [real, tried] = [(); 2].map(|()| dev.members().0.found_with(&[]));
    dev.back_up_host();
    dev.order("node-1", &["suspend", &real]);
    rehearse(&mut dev, &tried);
    let word = format!("--was-trial={}", status(&dev, "spare")["firstEpoch"]);
    let [backup, its_own, key] =
        ["backup", "trial.backup", "trial/authority/host.key"].map(|it| dev.dir().join(it));
    let refused = dev.operate("spare", &["backup", backup.to_str().unwrap()]);
    assert!(
        refused.err.contains("this cluster is a trial"),
        "{refused:?}"
    );
    dev.order("spare", &["backup", its_own.to_str().unwrap()]);

    NODES.iter().for_each(|node| dev.kill(node));
    fs::remove_dir_all(dev.dir().join("orders")).unwrap();
    let restore = |backup, flags: &[&str]| {
        let output = restoring(&dev, backup, &key)
            .arg("--real")
            .args(flags)
            .output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    assert!(restore(&its_own, &[]).contains("the backup of a trial"));
    assert!(restore(&backup, &[]).contains("--was-trial"));
    // The trial's authority has the real orders only as they were when it was made.
    assert!(restore(&backup, &[&word]).contains("--without-orders"));
    assert_eq!(restore(&backup, &[&word, "--without-orders"]), "");
    NODES.iter().for_each(|node| start_restored(&mut dev, node));
    dev.until_ready("node-1");
    assert_eq!(status(&dev, "node-1")["suspended"], json!([real[..12]]));
}

#[test]
fn a_command_that_names_a_trial_does_not_reach_the_cluster_that_variables_name() {
    let mut dev = Dev::start();
    let [spared, tried] = [(); 2].map(|()| dev.members().0.found_with(&[]));
    dev.back_up_host();
    rehearse(&mut dev, &tried);
    let admin = format!("http://{}", dev.process("node-1").admin.as_ref().unwrap());
    let token = dev.process("node-1").dir.join("credentials/admin.token");
    let suspend = |node| {
        let mut command = Cli::new(dev.dir()).command(&["cluster", "suspend", &spared]);
        command.arg("--config").arg(dev.config(node));
        command.env("HEARTH_ADMIN", &admin);
        command.env("HEARTH_ADMIN_TOKEN_FILE", &token);
        command.output().unwrap().status.success()
    };
    assert!(!suspend("spare"));
    assert_eq!(status(&dev, "node-1")["suspended"], json!([]));
    assert!(suspend("node-2"));
}
