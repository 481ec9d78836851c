//! The secrets of a node that is removed are erased, or else replaced.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::harness::{Cli, Dev, HEARTH, NODES, eventually};

/// Joins a fourth node, which is not started, and gives its credentials' folder.
pub(crate) fn join(dev: &mut Dev) -> PathBuf {
    let authority = format!("--authority={}/authority", dev.dir().display());
    join_by(dev, &authority)
}

/// The same, with this flag for the authority.
pub(crate) fn join_by(dev: &mut Dev, authority: &str) -> PathBuf {
    let token = dev.on_first_node(&["token", authority]).out;
    let addresses = [(); 3].map(|()| dev.reserve_port().to_string()).join(",");
    let folder = dev.dir().join("node-4");
    let (token, dir) = (token.trim(), folder.to_str().unwrap());
    let ran = Cli::new(dev.dir()).run(&[
        "cluster", "join", "--token", token, "--node", &addresses, "--dir", dir,
    ]);
    assert_eq!(ran.code, 0, "{ran:?}");
    folder.join("credentials")
}

pub(crate) fn start_fourth(dev: &mut Dev, credentials: &Path) {
    let config = credentials.with_file_name("config.toml");
    let mut start = std::process::Command::new(HEARTH);
    start.args(["server", "--config"]).arg(config);
    dev.keep_running("node-4", &mut start);
}

fn look(dev: &Dev, node: &str, path: &str) -> Value {
    let answer = dev.look(node, path).unwrap_or_default();
    serde_json::from_str(&answer).unwrap_or_default()
}

#[test]
fn the_key_and_the_token_of_a_node_that_is_removed_while_away_are_void() {
    let mut dev = Dev::start();
    let stolen = format!("--token-file={}/admin.token", join(&mut dev).display());
    let serial = look(&dev, "node-1", "/status")["serial"].as_u64();
    dev.order("node-1", &["status", &stolen]);

    let hasty = dev.operate("node-1", &["remove", "4", "--no-wait"]);
    assert!(
        hasty.code != 0 && hasty.err.contains("--keep-secrets"),
        "{hasty:?}"
    );
    let [authority, offline] = ["authority", "offline"].map(|it| dev.dir().join(it));
    fs::rename(&authority, &offline).unwrap();
    let unfinished = dev.operate("node-1", &["remove", "4"]);
    assert!(
        unfinished.code != 0 && unfinished.err.contains("still valid"),
        "{unfinished:?}"
    );
    fs::rename(&offline, &authority).unwrap();
    dev.kill("node-3");
    eventually("both are replaced", || {
        dev.operate("node-1", &["remove", "4"]).code == 0
    });

    dev.restart("node-3");
    dev.kill("node-2");
    dev.restart("node-2");
    let new = format!(
        "--token-file={}/node-1/credentials/admin.token",
        dev.dir().display()
    );
    for node in NODES {
        eventually("it has the new token, and disowns the old key", || {
            dev.operate(node, &["status", &new]).code == 0
                && look(&dev, node, "/status")["leastSerial"].as_u64() > serial
        });
    }
    assert_refused(&dev, &stolen);
}

/// Starts a fourth node that holds no shard, and gives its credentials' folder.
pub(crate) fn start_empty_fourth(dev: &mut Dev) -> PathBuf {
    let credentials = join(dev);
    dev.order("node-1", &["drain", "4", "--no-wait"]);
    start_fourth(dev, &credentials);
    eventually("it is up", || {
        let node = &look(dev, "node-1", "/cluster")["nodes"][3];
        node["node"] == 4 && node["awayS"].is_null()
    });
    credentials
}

/// To the others, this looks just like a node that dies at the last moment.
#[test]
fn both_are_replaced_if_a_node_runs_to_the_end_and_then_does_not_erase_them() {
    let mut dev = Dev::start();
    let key = start_empty_fourth(&mut dev).join("signing.key");
    let stolen = steal_token(&dev);
    fs::rename(&key, key.with_extension("kept")).unwrap();
    fs::create_dir(&key).unwrap();
    dev.order("node-1", &["remove", "4"]);
    assert_refused(&dev, &stolen);
}

#[test]
fn a_node_that_is_removed_while_it_runs_erases_them_and_its_key_is_replaced_unless_kept() {
    for flags in [&[][..], &["--keep-secrets"]] {
        let mut dev = Dev::start();
        let token = steal_token(&dev);
        let serial = look(&dev, "node-1", "/status")["serial"].take();
        let credentials = start_empty_fourth(&mut dev);
        let hasty = ["remove", "4", "--no-wait", "--replaced-keys=stolen"];
        let hasty = dev.operate("node-1", &[&hasty, flags].concat());
        assert!(hasty.err.contains("Leave out --no-wait"), "{hasty:?}");
        dev.order("node-1", &[&["remove", "4"], flags].concat());
        eventually("both are erased", || {
            ["signing.key", "signing.share", "admin.token"]
                .iter()
                .all(|it| fs::read(credentials.join(it)).unwrap().is_empty())
        });
        let is_replaced = look(&dev, "node-1", "/status")["leastSerial"].as_u64() > serial.as_u64();
        assert_eq!(is_replaced, flags.is_empty());
        dev.order("node-1", &["status", &token]);
    }
}

/// A flag that shows the token which the first node has now.
fn steal_token(dev: &Dev) -> String {
    let copy = dev.dir().join("stolen.token");
    fs::copy(dev.dir().join("node-1/credentials/admin.token"), &copy).unwrap();
    format!("--token-file={}", copy.display())
}

fn assert_refused(dev: &Dev, stolen: &str) {
    for node in NODES {
        let refused = dev.operate(node, &["status", stolen]);
        assert!(
            refused.err.contains("not this node's admin token"),
            "{refused:?}"
        );
    }
}

#[test]
fn after_a_recovery_no_stolen_token_or_key_is_valid() {
    let mut dev = Dev::start();
    join(&mut dev);
    dev.order("node-1", &["drain", "4", "--no-wait"]);
    let (stolen, authority) = (
        steal_token(&dev),
        format!("--authority={}/authority", dev.dir().display()),
    );
    dev.kill("node-1");
    eventually("the token is replaced", || {
        (dev.operate("node-2", &["replace-key", "--with-token", &authority])).code == 0
    });
    // Only the node that missed it survives.
    for (node, number) in [("node-2", "2"), ("node-3", "3")] {
        dev.kill(node);
        let [data, out] = ["data", "credentials"].map(|it| dev.process(node).dir.join(it));
        fs::remove_dir_all(data).unwrap();
        fs::remove_dir_all(&out).unwrap();
        let out = format!("--out={}", out.display());
        let ran = Cli::new(dev.dir()).run(&["cluster", "reissue", number, &authority, &out]);
        assert_eq!(ran.code, 0, "{ran:?}");
    }
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("it is recovered", || {
        (dev.operate(
            "node-1",
            &[
                "recover",
                "--accept-loss",
                "--without=4",
                "--replaced-keys=stolen",
            ],
        ))
        .code
            == 0
    });
    assert_refused(&dev, &stolen);

    let (stolen, serial) = (
        steal_token(&dev),
        look(&dev, "node-1", "/status")["serial"].take(),
    );
    let unsaid = dev.operate("node-1", &["remove", "4"]);
    assert!(
        unsaid.code != 0 && unsaid.err.contains("--replaced-keys"),
        "{unsaid:?}"
    );
    dev.order("node-1", &["remove", "4", "--replaced-keys=safe"]);
    assert_refused(&dev, &stolen);
    for node in NODES {
        eventually("it disowns the old key", || {
            look(&dev, node, "/status")["leastSerial"].as_u64() > serial.as_u64()
        });
    }
}

#[test]
fn both_are_replaced_too_if_the_node_goes_away_while_it_is_being_emptied() {
    let mut dev = Dev::start();
    dev.order("node-1", &["recover", "--accept-loss"]);
    let credentials = join(&mut dev);
    start_fourth(&mut dev, &credentials);
    eventually("it has a shard", || {
        look(&dev, "node-1", "/cluster")["nodes"][3]["shards"].as_u64() > Some(0)
    });
    let (stolen, serial) = (
        steal_token(&dev),
        look(&dev, "node-1", "/status")["serial"].take(),
    );
    let config = format!("--config={}", dev.config("node-1").display());
    let mut removal =
        Cli::new(dev.dir()).command(&["cluster", "remove", "4", "--replaced-keys=safe", &config]);
    let mut removal = removal.spawn().unwrap();
    let mut said = BufReader::new(removal.stdout.take().unwrap()).lines();
    assert!(said.next().unwrap().unwrap().contains("shard(s) left"));
    dev.kill("node-4");
    let said = String::from_iter(said.map(Result::unwrap));
    assert!(said.contains("Node 4 is removed"), "{said}");
    let ended = removal.wait_with_output().unwrap();
    assert!(ended.status.success(), "{ended:?}");
    assert_refused(&dev, &stolen);
    eventually("it disowns the old key", || {
        look(&dev, "node-1", "/status")["leastSerial"].as_u64() > serial.as_u64()
    });
}

#[test]
fn a_node_whose_disk_hangs_is_removed_and_its_secrets_are_replaced() {
    let mut dev = Dev::start();
    dev.preload("node-3", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.stop("node-3");
    dev.restart("node-3");
    let (member, _) = dev.members();
    member.post(&member.found_with(&[]), "on a disk that hangs");
    let is_cached = |dev: &Dev| {
        !dev.files_holding("node-3", "on a disk that hangs")
            .is_empty()
    };
    eventually("it is cached", || is_cached(&dev));
    let credentials = join(&mut dev);
    start_fourth(&mut dev, &credentials);
    fs::write(dev.dir().join("node-3/data/bodies/hung"), "").unwrap();
    let serial = look(&dev, "node-1", "/status")["serial"].as_u64();
    let ran = dev.operate("node-1", &["remove", "3"]);
    assert!(
        ran.code == 0 && ran.out.contains("Node 3 is removed"),
        "{ran:?}"
    );
    assert!(look(&dev, "node-1", "/status")["leastSerial"].as_u64() > serial);
    assert!(
        ran.out.to_lowercase().contains("destroy") && is_cached(&dev),
        "{ran:?}"
    );
}

#[test]
fn a_removal_that_is_cut_short_fails_the_status_until_a_command_has_finished_it() {
    let mut dev = Dev::start();
    join(&mut dev);
    let stolen = steal_token(&dev);
    // With no authority it ends just where the cluster's own part does.
    let [authority, offline] = ["authority", "offline"].map(|it| dev.dir().join(it));
    fs::rename(&authority, &offline).unwrap();
    assert_ne!(dev.operate("node-1", &["remove", "4"]).code, 0);
    let status = dev.operate("node-1", &["status"]);
    assert!(
        status.code != 0 && status.err.contains("remove 4"),
        "{status:?}"
    );
    fs::rename(&offline, &authority).unwrap();
    dev.order(
        "node-1",
        &["replace-key", "--authority", authority.to_str().unwrap()],
    );
    dev.order("node-1", &["status"]);
    assert_refused(&dev, &stolen);
}

#[test]
fn whichever_command_finishes_the_removal_of_a_stolen_node_spares_no_proof() {
    for again in [&["replace-key"][..], &["remove", "4", "--keep-secrets"]] {
        let mut dev = Dev::start();
        join(&mut dev);
        let stolen = steal_token(&dev);
        let [authority, offline] = ["authority", "offline"].map(|it| dev.dir().join(it));
        fs::rename(&authority, &offline).unwrap();
        let cut_short = dev.operate("node-1", &["remove", "4", "--replaced-keys=stolen"]);
        assert!(cut_short.err.contains("still valid"), "{cut_short:?}");
        fs::rename(&offline, &authority).unwrap();
        let flag = format!("--authority={}", authority.display());
        dev.order("node-1", &[again, &[&flag]].concat());
        assert_refused(&dev, &stolen);
        let key = fs::read_to_string(authority.join("signing.key")).unwrap();
        assert!(!key.contains("[[spared.keys]]"), "old proofs still count");
    }
}

#[test]
fn the_removal_of_a_node_that_never_was_leaves_nothing_to_finish() {
    let dev = Dev::start();
    let refused = dev.operate("node-1", &["remove", "9"]);
    assert!(refused.err.contains("no such node"), "{refused:?}");
    dev.order("node-1", &["status"]);
}

#[test]
fn a_removal_that_is_refused_leaves_no_node_noted_as_stolen() {
    let dev = Dev::start();
    crate::following::keep_one_replica(&dev);
    for node in ["1", "2"] {
        dev.order("node-1", &["drain", node, "--no-wait"]);
    }
    // The node itself refuses, and so does the cluster, which has no other place for its shards.
    for asked in ["node-3", "node-1"] {
        let refused = dev.operate(asked, &["remove", "3", "--replaced-keys=stolen"]);
        assert_ne!(refused.code, 0, "{refused:?}");
    }
    dev.order("node-1", &["undrain", "1"]);
    dev.order("node-1", &["remove", "3", "--keep-secrets", "--no-wait"]);
}
