//! A backup that follows the cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Child;
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::disasters::{restore, start_restored};
use crate::harness::{Cli, Dev, NODES, eventually};

/// A running `hearth cluster follow`. Dropping it is a `kill -9`.
struct Backup(Child);

impl Backup {
    /// Follows into the folder `backup`, through the nodes in the folder `cluster`.
    fn start(dev: &Dev, cluster: &str) -> Self {
        let mut command = Cli::new(dev.dir()).command(&["cluster", "follow"]);
        command.arg(folder(dev));
        for node in NODES {
            let config = dev.dir().join(cluster).join(node).join("config.toml");
            command.arg("--config").arg(config);
        }
        let log = File::create(dev.dir().join("logs/backup.log")).unwrap();
        Self(command.stderr(log).spawn().unwrap())
    }
}

impl Drop for Backup {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn folder(dev: &Dev) -> PathBuf {
    dev.dir().join("backup")
}

fn lag_s(dev: &Dev, node: &str) -> Option<f64> {
    let metrics = dev.look(node, "/metrics")?;
    let mut lines = metrics.lines();
    let lag = lines.find_map(|line| line.strip_prefix("hearth_backup_lag_seconds "))?;
    Some(lag.parse().unwrap())
}

/// Waits until the metric says that the backup holds all that is saved now.
fn until_caught_up(dev: &Dev, node: &str) {
    let since = Instant::now();
    eventually("the backup catches up", || {
        let waited_s = since.elapsed().as_secs_f64();
        lag_s(dev, node).is_some_and(|lag_s| lag_s < waited_s)
    });
}

/// The files of the backup's shards, with their sizes.
fn files(dev: &Dev) -> Vec<(PathBuf, u64)> {
    let inside = |path| fs::read_dir(path).into_iter().flatten().flatten();
    let files = inside(folder(dev)).flat_map(|shard| inside(shard.path()));
    let sized = |file: fs::DirEntry| Some((file.path(), file.metadata().ok()?.len()));
    files.filter_map(sized).collect()
}

/// Loses all else that the operator had, but for the host's key, and restores the backup.
fn restore_from_the_backup_alone(dev: &mut Dev) {
    let key = dev.dir().join("host.key");
    fs::copy(dev.dir().join("authority/host.key"), &key).unwrap();
    for lost in ["authority", "orders"] {
        fs::remove_dir_all(dev.dir().join(lost)).ok();
    }
    assert_eq!(restore(dev, &folder(dev), &key), "");
    NODES.iter().for_each(|node| start_restored(dev, node));
    NODES.iter().for_each(|node| dev.until_ready(node));
}

/// How many posts a new reader is shown, with no author there to send any again.
fn posts_in(dev: &mut Dev, groups: &[&String]) -> Vec<usize> {
    let cold = dev.add_home("cold");
    groups.iter().map(|group| cold.texts(group).len()).collect()
}

#[test]
fn it_outlasts_its_own_kill_and_its_sources_and_is_restored_while_it_runs() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "before the backup");
    assert_eq!(lag_s(&dev, "node-2"), None);
    let backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-2");
    let second = dev.operate("node-1", &["follow", folder(&dev).to_str().unwrap()]);
    assert!(second.err.contains("another process"), "{second:?}");

    // The lag grows while it is dead, and each of its files gets a torn tail.
    drop(backup);
    let (stopped, purged) = (Instant::now(), a.post(group, "while it was dead"));
    let dead_s = stopped.elapsed().as_secs_f64();
    assert!(lag_s(&dev, "node-3") > Some(dead_s));
    for (path, _) in files(&dev) {
        let mut file = File::options().append(true).open(path).unwrap();
        file.write_all(&[7; 99]).unwrap();
    }
    let backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-2");
    kill_process(Pid::from_child(&backup.0), Signal::HUP).unwrap();

    dev.kill("node-1");
    let later = &a.found_with(&[]);
    a.post(later, "without the node that it asked");
    until_caught_up(&dev, "node-2");
    dev.restart("node-1");
    dev.until_ready("node-1");
    dev.signal("node-3", Signal::STOP);
    a.post(group, "with a node frozen");
    until_caught_up(&dev, "node-2");
    dev.signal("node-3", Signal::CONT);

    // An order is in the backup once the command has ended.
    dev.order("node-2", &["purge", group, &purged]);
    for name in NODES.into_iter().chain(["home-a"]) {
        dev.kill(name);
    }
    assert!(dev.files_holding("backup", "while it was dead").is_empty());
    restore_from_the_backup_alone(&mut dev);
    let status: Value = serde_json::from_str(&dev.look("node-3", "/status").unwrap()).unwrap();
    assert_eq!(status["purged"], 1);
    assert_eq!(posts_in(&mut dev, &[group, later]), [3, 1]);
}

#[test]
fn it_hands_orders_to_a_survivor_and_follows_the_cluster_into_a_new_epoch() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let [group, suspended] = &[(); 2].map(|()| a.found_with(&[]));
    a.post(group, "kept");
    let _backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-1");
    dev.kill("node-1");
    for _ in 0..3 {
        a.post(group, "lost");
    }
    dev.order("node-2", &["suspend", suspended]);
    until_caught_up(&dev, "node-2");
    dev.kill("home-a");
    for node in ["node-2", "node-3"] {
        dev.kill(node);
        let node = &dev.process(node).dir;
        fs::remove_dir_all(node.join("data")).unwrap();
        fs::remove_file(node.join("credentials/orders.json")).unwrap();
    }
    for lost in ["authority/orders.json", "orders"].map(|it| dev.dir().join(it)) {
        (fs::remove_file(&lost).or_else(|_| fs::remove_dir_all(&lost))).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("the survivor obeys", || {
        let metrics = dev.look("node-1", "/metrics");
        metrics.is_some_and(|it| it.contains("hearth_groups_suspended 1\n"))
    });
    eventually("a new epoch begins", || {
        dev.operate("node-1", &["recover", "--accept-loss"]).code == 0
    });
    let (_, b) = dev.members();
    b.ok(&["join", group]);
    b.post(group, "in the new epoch");
    until_caught_up(&dev, "node-1");
    let files = files(&dev);
    let shards_with = |log| {
        let logs = files.iter().filter(|(path, _)| path.ends_with(log));
        BTreeSet::from_iter(logs.map(|(path, _)| path.parent()))
    };
    let (old, new) = (shards_with("log-0"), shards_with("log-1"));
    assert!(!new.is_empty() && old.is_disjoint(&new), "{files:?}");

    for name in NODES.into_iter().chain(["home-b"]) {
        dev.kill(name);
    }
    restore_from_the_backup_alone(&mut dev);
    assert_eq!(posts_in(&mut dev, &[group]), [2]);
}

#[test]
fn damage_is_refused_by_a_restore_and_mended_by_the_follower() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "kept");
    let backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-1");
    drop(backup);
    let sound = Vec::from_iter(files(&dev).into_iter().map(|(path, size_bytes)| {
        let mut bytes = fs::read(&path).unwrap();
        let sound = bytes.clone();
        bytes[size_bytes as usize / 2] ^= 1;
        fs::write(&path, bytes).unwrap();
        (path, sound)
    }));
    let key = dev.dir().join("authority/host.key");
    assert!(restore(&dev, &folder(&dev), &key).contains("damaged"));
    let _backup = Backup::start(&dev, "");
    eventually("it is mended", || {
        let is_mended = |(path, sound): &(PathBuf, Vec<u8>)| {
            fs::read(path).map_or(true, |it| it.starts_with(sound))
        };
        sound.iter().all(is_mended)
    });
    until_caught_up(&dev, "node-1");
    for name in NODES.into_iter().chain(["home-a"]) {
        dev.kill(name);
    }
    restore_from_the_backup_alone(&mut dev);
    assert_eq!(posts_in(&mut dev, &[group]), [1]);
}

#[test]
fn it_takes_no_folder_that_holds_something_else() {
    let (dev, other) = (Dev::start(), Dev::start());
    let backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-1");
    drop(backup);
    let follow = |path: PathBuf| other.operate("node-1", &["follow", path.to_str().unwrap()]);
    let ran = follow(folder(&dev));
    assert!(ran.err.contains("backup of another cluster"), "{ran:?}");
    assert_eq!(lag_s(&other, "node-1"), None);
    let ran = follow(dev.dir().join("authority"));
    assert!(ran.err.contains("is not a backup's folder"), "{ran:?}");
}
