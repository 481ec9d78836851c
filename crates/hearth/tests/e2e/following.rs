//! A backup that follows the cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hearth_server::Config;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::disasters::{restore, restoring, start_restored};
use crate::harness::{Cli, Dev, HEARTH, NODES, eventually, thin_link};

/// A running `hearth cluster follow`. Dropping it is a `kill -9`.
pub(crate) struct Backup(Child);

impl Backup {
    /// Follows into the folder `backup`, through the nodes in the folder `cluster`.
    fn start(dev: &Dev, cluster: &str) -> Self {
        Self::of_nodes(dev, cluster, &NODES)
    }

    pub(crate) fn of_nodes(dev: &Dev, cluster: &str, nodes: &[&str]) -> Self {
        let config = |node| dev.dir().join(cluster).join(node).join("config.toml");
        let option = |node| format!("--config={}", config(node).display());
        Self::with(dev, &Vec::from_iter(nodes.iter().map(option)))
    }

    /// The same, through one admin port. Tokens in the folder `copies` pass for systemd's.
    fn through(dev: &Dev, admin: SocketAddr, token: &Path) -> Self {
        let token = format!("--token-file={}", token.display());
        Self::with(dev, &[format!("--admin=http://{admin}"), token])
    }

    fn with(dev: &Dev, options: &[String]) -> Self {
        let mut command = Cli::new(dev.dir()).command(&["cluster", "follow"]);
        command.arg(folder(dev)).args(options);
        command.env("CREDENTIALS_DIRECTORY", dev.dir().join("copies"));
        let log = File::create(dev.dir().join("logs/backup.log")).unwrap();
        Self(command.stderr(log).spawn().unwrap())
    }
}

impl Drop for Backup {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

pub(crate) fn folder(dev: &Dev) -> PathBuf {
    dev.dir().join("backup")
}

pub(crate) fn log(dev: &Dev) -> String {
    fs::read_to_string(dev.dir().join("logs/backup.log")).unwrap()
}

fn admin_address(dev: &Dev) -> SocketAddr {
    dev.process("node-1")
        .admin
        .as_ref()
        .unwrap()
        .parse()
        .unwrap()
}

fn token_file(dev: &Dev) -> PathBuf {
    dev.process("node-1").dir.join("credentials/admin.token")
}

fn lag_s(dev: &Dev, node: &str) -> Option<f64> {
    let metrics = dev.look(node, "/metrics")?;
    let mut lines = metrics.lines();
    let lag = lines.find_map(|line| line.strip_prefix("hearth_backup_lag_seconds "))?;
    Some(lag.parse().unwrap())
}

/// Waits until the metric says that the backup holds all that is saved now.
pub(crate) fn until_caught_up(dev: &Dev, node: &str) {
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
    restore_from(dev, &folder(dev));
}

fn restore_from(dev: &mut Dev, backup: &Path) {
    assert_eq!(restore(dev, backup, &dev.dir().join("host.key")), "");
    run_restored(dev);
}

/// Whether the folder can be restored. A real restore passes every check but the last, which finds the running nodes.
fn is_restorable(dev: &Dev) -> bool {
    let key = dev.dir().join("authority/host.key");
    let refusal = restore(dev, &folder(dev), &key);
    let mut trial = restoring(dev, &folder(dev), &key);
    let is_restored = trial.arg("--trial").output().unwrap().status.success();
    assert_eq!(refusal.contains("node running"), is_restored, "{refusal}");
    fs::remove_dir_all(dev.dir().join("restored")).ok();
    is_restored
}

fn run_restored(dev: &mut Dev) {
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
    let kept = a.post(group, "kept");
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
    eventually("it asks, since the backup has more", || {
        let refused = dev.operate("node-1", &["recover", "--accept-loss"]);
        assert_ne!(refused.code, 0);
        refused.err.contains("a backup has more")
    });
    dev.order("node-1", &["recover", "--accept-loss", "--without-backup"]);
    dev.waive_seal(group);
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
    let mut names = fs::read_dir(folder(&dev)).unwrap().flatten();
    let aside = names.find(|it| it.file_name().to_string_lossy().starts_with("epoch-"));
    let aside = aside.expect("the lost posts are set aside").path();
    dev.order("node-1", &["purge", group, &kept]);
    until_caught_up(&dev, "node-1");

    for name in NODES.into_iter().chain(["home-b"]) {
        dev.kill(name);
    }
    restore_from_the_backup_alone(&mut dev);
    assert_eq!(posts_in(&mut dev, &[group]), [2]);

    for name in NODES.into_iter().chain(["cold"]) {
        dev.kill(name);
    }
    fs::remove_dir_all(dev.dir().join("restored")).unwrap();
    restore_from(&mut dev, &aside);
    assert_eq!(dev.add_home("colder").texts(group).len(), 4);
    let status: Value = serde_json::from_str(&dev.look("node-1", "/status").unwrap()).unwrap();
    assert_eq!(status["purged"], 1, "an order from after it was set aside");
}

/// So it is with the last copy of a shard that was given up, after a recovery without that shard.
#[test]
fn a_restore_finds_the_groups_that_a_shards_copy_has_and_the_catalog_lacks() {
    let mut dev = Dev::start();
    let backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-1");
    let catalog = folder(&dev).join("catalog-1");
    let early = fs::read(&catalog).unwrap();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "kept");
    until_caught_up(&dev, "node-1");
    drop(backup);
    fs::write(catalog, early).unwrap();
    for name in NODES.into_iter().chain(["home-a"]) {
        dev.kill(name);
    }
    restore_from_the_backup_alone(&mut dev);
    assert_eq!(posts_in(&mut dev, &[group]), [1]);
}

#[test]
fn it_keeps_its_posts_when_the_cluster_comes_back_from_old_disks_and_overtakes_it() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    a.ok(&["post", group, "general", "before the image"]);
    for node in NODES {
        dev.kill(node);
        dev.back_up(node);
    }
    NODES.iter().for_each(|node| dev.restart(node));
    let _backup = Backup::start(&dev, "");
    a.post(group, "lost");
    until_caught_up(&dev, "node-1");

    dev.kill("home-a");
    dev.kill("home-b");
    for node in NODES {
        dev.kill(node);
        dev.restore(node);
    }
    NODES.iter().for_each(|node| dev.restart(node));
    dev.say_moved("node-1");
    dev.restart("home-b");
    let since = Instant::now();
    b.ok(&["join", group]);
    for _ in 0..8 {
        b.post(group, "in another history");
    }
    eventually("it has fetched the other log, and refused it", || {
        let has_fetched = files(&dev)
            .iter()
            .any(|(path, size)| path.ends_with("log-1") && *size > 0);
        has_fetched && log(&dev).contains("the backup keeps what it has")
    });
    // A copy would enter the index with the next look.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let waited_s = since.elapsed().as_secs_f64();
    assert!(lag_s(&dev, "node-1") > Some(waited_s));
    for name in NODES.into_iter().chain(["home-b"]) {
        dev.kill(name);
    }
    restore_from_the_backup_alone(&mut dev);
    assert_eq!(posts_in(&mut dev, &[group]), [2]);
}

#[test]
fn whatever_is_done_to_its_files_while_it_runs_is_reported_and_mended() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "kept");
    let mut backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-1");
    let harms: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, "").unwrap(),
        |path| {
            let mut bytes = fs::read(path).unwrap();
            bytes[20] ^= 1;
            fs::write(path, bytes).unwrap();
        },
    ];
    for harm in harms {
        let small = fs::read_dir(folder(&dev)).unwrap().flatten();
        let small = small.map(|it| it.path()).filter(|it| it.is_file());
        let paths = small.chain(files(&dev).into_iter().map(|(path, _)| path));
        let is_draft = |path: &PathBuf| path.to_string_lossy().contains("unfinished-");
        (Vec::from_iter(paths.filter(|it| !is_draft(it))).iter()).for_each(|path| harm(path));
        until_caught_up(&dev, "node-1");
        assert!(is_restorable(&dev));
    }

    // Nothing can be mended while a file stands in the place of a shard's folder.
    let shard = files(&dev)[0].0.parent().unwrap().to_owned();
    let blocker = dev.dir().join("blocker");
    fs::write(&blocker, "").unwrap();
    let (cwd, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(cwd, &blocker, cwd, &shard, exchange).unwrap();
    eventually("it says so", || lag_s(&dev, "node-1").is_none());
    fs::remove_file(shard).unwrap();
    until_caught_up(&dev, "node-1");

    fs::rename(folder(&dev), dev.dir().join("elsewhere")).unwrap();
    assert_eq!(backup.0.wait().unwrap().code(), Some(1));
    assert_eq!(lag_s(&dev, "node-1"), None);
}

#[test]
fn a_recovery_asks_about_a_backup_that_has_been_restarted_since_the_disaster() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-1");
    dev.kill("node-1");
    for _ in 0..3 {
        a.post(group, "only in the backup");
    }
    until_caught_up(&dev, "node-2");
    drop(backup);
    // So a copy leaves them that has yet to enter the index.
    for (path, _) in files(&dev) {
        let mut file = File::options().append(true).open(path).unwrap();
        file.write_all(&[7; 99]).unwrap();
    }
    for node in ["node-2", "node-3"] {
        dev.kill(node);
        fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    let _backup = Backup::of_nodes(&dev, "", &["node-1"]);
    eventually("it has reported", || log(&dev).contains("has no majority"));
    eventually("it asks", || {
        let refused = dev.operate("node-1", &["recover", "--accept-loss"]);
        assert_ne!(refused.code, 0);
        refused.err.contains("a backup has more")
    });
}

#[test]
fn its_index_and_orders_are_mended_at_its_start() {
    let dev = Dev::start();
    let group = &dev.members().0.found_with(&[]);
    dev.order("node-1", &["suspend", group]);
    let follow = || {
        let _backup = Backup::start(&dev, "");
        until_caught_up(&dev, "node-1");
    };
    follow();
    for name in ["index", "orders.json"] {
        let mut bytes = fs::read(folder(&dev).join(name)).unwrap();
        bytes[30] ^= 4;
        fs::write(folder(&dev).join(name), bytes).unwrap();
        assert!(!is_restorable(&dev));
        follow();
        assert!(is_restorable(&dev));
        let orders = fs::read_to_string(folder(&dev).join("orders.json"));
        assert!(orders.unwrap().contains(group));
    }
    let mut kept = fs::read_dir(folder(&dev).join("damaged-1"))
        .unwrap()
        .flatten();
    assert!(kept.any(|it| it.path().join("log-0").exists()));
}

#[test]
fn it_becomes_whole_over_a_line_on_which_a_chunk_takes_long() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.queue_posts(group, 500);
    a.post(group, "the last");
    let taken = dev.dir().join("taken");
    dev.order("node-1", &["backup", taken.to_str().unwrap()]);
    let (address, [_, down]) = thin_link(admin_address(&dev));
    let bytes_s = fs::metadata(taken).unwrap().len() / 30;
    down.bytes_s.store(bytes_s as u32, Relaxed);
    let _backup = Backup::through(&dev, address, &token_file(&dev));
    eventually("it is whole", || lag_s(&dev, "node-1").is_some());
}

#[test]
fn with_a_token_that_systemd_copied_it_exits_when_that_is_refused() {
    let dev = Dev::start();
    let copy = dev.dir().join("copies/admin.token");
    fs::create_dir(dev.dir().join("copies")).unwrap();
    fs::write(&copy, "the-token-of-a-cluster-that-is-gone").unwrap();
    let mut backup = Backup::through(&dev, admin_address(&dev), &copy);
    eventually("it exits", || backup.0.try_wait().unwrap().is_some());
    assert_eq!(backup.0.wait().unwrap().code(), Some(1));
    assert!(log(&dev).contains("loads the token again"));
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
fn it_keeps_up_though_the_node_that_it_asks_cannot_reach_some_leaders() {
    let mut dev = Dev::start();
    // The catalog prefers node 2, which both of the others go on reaching.
    let (address, ways) = thin_link(Config::load(&dev.config("node-1")).unwrap().peer_listen);
    let set_broken = |is_broken| {
        ways.iter()
            .for_each(|it| it.is_broken.store(is_broken, Relaxed))
    };
    dev.kill("node-3");
    let mut config: toml::Table = fs::read_to_string(dev.config("node-3"))
        .unwrap()
        .parse()
        .unwrap();
    config["peers"]["1"] = address.to_string().into();
    fs::write(dev.config("node-3"), config.to_string()).unwrap();
    dev.restart("node-3");
    dev.until_ready("node-3");
    let status = |node| serde_json::from_str::<Value>(&dev.look(node, "/status").unwrap()).unwrap();
    let led_by_3 = || {
        let shards = status("node-3")["shards"].as_array().unwrap().clone();
        let led = shards
            .into_iter()
            .filter(|it| it["leader"] == 3 && it["shard"] != "catalog");
        Vec::from_iter(led.map(|it| (it["shard"].clone(), it["replica"]["term"].clone())))
    };
    // A busy machine can move every lead off node 3, and such a round shows nothing.
    let has_led_throughout = |_| {
        set_broken(false);
        eventually("node 3 leads", || !led_by_3().is_empty());
        set_broken(true);
        eventually("the link is down", || {
            status("node-1")["linked"] == json!([2])
        });
        let before = led_by_3();
        let _backup = Backup::of_nodes(&dev, "", &["node-1"]);
        until_caught_up(&dev, "node-1");
        led_by_3().iter().any(|it| before.contains(it))
    };
    assert!((0..20).any(has_led_throughout));
}

#[cfg(target_os = "linux")]
#[test]
fn with_no_room_it_has_no_node_keep_deleted_files() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let groups = [(); 6].map(|()| a.found_with(&[]));
    for group in &groups {
        (0..6).for_each(|_| drop(a.post(group, "more than it has room for")));
    }
    // A limit on each file's size stands in for a full disk.
    let mut command = Command::new("sh");
    command.args([
        "-c",
        r#"trap "" XFSZ; ulimit -f 1; exec "$@""#,
        "sh",
        HEARTH,
    ]);
    command.args(["cluster", "follow"]).arg(folder(&dev));
    command.arg("--config").arg(dev.config("node-1"));
    let mut backup = Backup(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(backup.0.stderr.take().unwrap()).lines();
    for _ in &groups {
        assert!(lines.any(|line| line.unwrap().contains("will be tried again")));
    }

    let inside = |path: PathBuf| fs::read_dir(path).unwrap().flatten().map(|it| it.path());
    // `hearth dev` has founded a group too, and each has a shard to itself.
    let shards_in_use = groups.len() + 1;
    dev.order("node-1", &["policy", "--replicas=1"]);
    eventually("two of each three copies are deleted", || {
        let files = NODES.map(|node| inside(dev.process(node).dir.join("data/state")));
        let files = files.into_iter().flatten();
        files
            .filter(|it| it.extension().is_some_and(|it| it == "blocks"))
            .count()
            <= shards_in_use
    });
    eventually("the nodes let go of them", || {
        let open = NODES
            .iter()
            .flat_map(|node| inside(format!("/proc/{}/fd", dev.pid(node).as_raw_nonzero()).into()));
        let mut open = open.filter_map(|it| fs::read_link(it).ok());
        !open.any(|it| it.to_string_lossy().ends_with(".layer (deleted)"))
    });
    assert!(backup.0.try_wait().unwrap().is_none());
}

#[test]
fn an_order_does_not_wait_for_ever_for_its_folder() {
    let dev = Dev::start();
    let group = &dev.members().0.found_with(&[]);
    let _backup = Backup::start(&dev, "");
    until_caught_up(&dev, "node-1");
    let orders = format!("--orders={}", folder(&dev).display());
    let mut command = Cli::new(dev.dir()).command(&["cluster", "suspend", group, &orders]);
    let mut order = Backup(
        command
            .arg("--config")
            .arg(dev.config("node-1"))
            .spawn()
            .unwrap(),
    );
    eventually("it ends", || order.0.try_wait().unwrap().is_some());
    assert!(order.0.wait().unwrap().success());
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

/// Each shard's name, and the node that leads it, as `node` sees them.
pub(crate) fn leaders(dev: &Dev, node: &str) -> Vec<(String, Option<&'static str>)> {
    let status: Value = serde_json::from_str(&dev.look(node, "/status").unwrap()).unwrap();
    let of = |shard: &Value| {
        let leader = shard["leader"].as_u64().map(|it| NODES[it as usize - 1]);
        (shard["shard"].as_str().unwrap().into(), leader)
    };
    status["shards"]
        .as_array()
        .unwrap()
        .iter()
        .map(of)
        .collect()
}

/// The node that leads the catalog.
pub(crate) fn catalog_keeper(dev: &Dev) -> &'static str {
    leaders(dev, "node-1").last().unwrap().1.unwrap()
}

pub(crate) fn keep_one_replica(dev: &Dev) {
    dev.order("node-1", &["policy", "--replicas=1"]);
    eventually("each shard has one replica", || {
        let overview: Value =
            serde_json::from_str(&dev.look("node-1", "/cluster").unwrap()).unwrap();
        let nodes = overview["nodes"].as_array().unwrap().iter();
        let held: u64 = nodes.map(|it| it["shards"].as_u64().unwrap()).sum();
        overview["atRest"] == true && overview["shards"] == held
    });
}

#[test]
fn it_keeps_the_old_epoch_while_a_recovery_has_left_a_shard_without_a_disk() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    keep_one_replica(&dev);
    let keeper = leaders(&dev, "node-1").last().unwrap().1.unwrap();
    let victim = *NODES.iter().rfind(|node| **node != keeper).unwrap();
    let found_on = |is_victims: bool| {
        let mut groups = std::iter::repeat_with(|| a.found_with(&[]));
        groups.find(|it| (dev.leader(it) == victim) == is_victims)
    };
    let (doomed, kept) = (&found_on(true).unwrap(), &found_on(false).unwrap());
    a.post(doomed, "before the loss");
    a.post(kept, "before the loss");
    let backup = Backup::of_nodes(&dev, "", &[keeper]);
    until_caught_up(&dev, keeper);

    dev.kill("home-a");
    dev.kill(victim);
    fs::remove_dir_all(dev.process(victim).dir.join("data")).unwrap();
    dev.restart(victim);
    eventually("a recovery leaves a shard out", || {
        let ran = dev.operate(keeper, &["recover", "--accept-loss"]);
        ran.err.contains("no running node has a copy")
    });
    let logs = |dev: &Dev| {
        files(dev)
            .iter()
            .filter(|it| it.0.ends_with("log-0") && it.1 > 0)
            .count()
    };
    let before = logs(&dev);
    b.found_with(&[]);
    eventually("it has copied a shard in the new epoch", || {
        logs(&dev) > before
    });
    // A copy would enter the index with the next look.
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop(backup);
    for name in NODES.into_iter().chain(["home-b"]) {
        dev.kill(name);
    }
    restore_from_the_backup_alone(&mut dev);
    assert_eq!(posts_in(&mut dev, &[doomed, kept]), [1, 1]);
}

#[test]
fn once_dead_shards_are_given_up_foundings_and_backups_go_on_and_keep_their_last_copies() {
    for from_file in [true, false] {
        let mut dev = Dev::start();
        let (a, _) = dev.members();
        keep_one_replica(&dev);
        let before = leaders(&dev, "node-1");
        let keeper = before.last().unwrap().1.unwrap();
        let victim = *NODES.iter().rfind(|node| **node != keeper).unwrap();
        let found_on = |is_victims: bool| {
            let mut groups = std::iter::repeat_with(|| a.found_with(&[]));
            groups.find(|it| (dev.leader(it) == victim) == is_victims)
        };
        let (doomed, kept) = (&found_on(true).unwrap(), &found_on(false).unwrap());
        a.post(doomed, "before the loss");
        let file = dev.dir().join("host.backup");
        let back_up = |dev: &Dev| dev.operate(keeper, &["backup", file.to_str().unwrap()]);
        assert_eq!(back_up(&dev).code, 0);
        let backup = Backup::of_nodes(&dev, "", &[keeper]);
        until_caught_up(&dev, keeper);

        dev.kill(victim);
        fs::remove_dir_all(dev.process(victim).dir.join("data")).unwrap();
        dev.restart(victim);
        let dead = before.iter().filter(|(_, leader)| *leader == Some(victim));
        let dead = Vec::from_iter(dead.map(|(shard, _)| shard.as_str()));
        eventually("they are given up", || {
            dev.operate(keeper, &["give-up", &dead.join(",")]).code == 0
        });
        let live = before.iter().find(|(_, leader)| *leader != Some(victim));
        assert_ne!(dev.operate(keeper, &["give-up", &live.unwrap().0]).code, 0);
        NODES.iter().for_each(|node| dev.until_ready(node));
        for _ in 0..6 {
            a.found_with(&[]);
        }
        a.post(kept, "after the loss");
        until_caught_up(&dev, keeper);
        let ran = back_up(&dev);
        assert_eq!(
            ran.out.matches("is given up").count(),
            dead.len(),
            "{ran:?}"
        );
        assert!(ran.out.contains("keeps its last copy"), "{ran:?}");
        for args in [&["seals"][..], &["unseal", "--all"]] {
            let ran = dev.operate(keeper, args);
            let named = format!("given up, and were not asked: {}.", dead.join(", "));
            assert!(ran.code == 0 && ran.out.contains(&named), "{ran:?}");
        }
        assert_ne!(dev.operate(keeper, &["unseal", doomed]).code, 0);

        drop(backup);
        for name in NODES.into_iter().chain(["home-a", "home-b"]) {
            dev.kill(name);
        }
        fs::copy(
            dev.dir().join("authority/host.key"),
            dev.dir().join("host.key"),
        )
        .unwrap();
        if !from_file {
            let ran = restoring(&dev, &folder(&dev), &dev.dir().join("host.key")).output();
            let said = String::from_utf8(ran.unwrap().stdout).unwrap();
            assert!(
                said.contains(&format!("more: {}. Of the others", dead.join(", "))),
                "{said}"
            );
            fs::remove_dir_all(dev.dir().join("restored")).unwrap();
        }
        let source = if from_file { file } else { folder(&dev) };
        let mut restoring = restoring(&dev, &source, &dev.dir().join("host.key"));
        let ran = restoring
            .args(from_file.then_some("--without-orders"))
            .output();
        assert!(ran.as_ref().unwrap().status.success(), "{ran:?}");
        run_restored(&mut dev);
        assert_eq!(posts_in(&mut dev, &[doomed, kept]), [1, 1]);
    }
}

#[test]
fn it_goes_on_after_a_dead_node_is_removed_and_one_that_began_after_the_death_does_not() {
    let mut dev = Dev::start();
    let copy = dev.dir().join("admin.token");
    fs::copy(token_file(&dev), &copy).unwrap();
    let backup = Backup::through(&dev, admin_address(&dev), &copy);
    until_caught_up(&dev, "node-1");
    crate::removing::join(&mut dev);
    let elsewhere = Dev::empty();
    fs::create_dir_all(elsewhere.dir().join("logs")).unwrap();
    let _late = Backup::through(&elsewhere, admin_address(&dev), &copy);
    eventually("the other follows", || {
        !files(&elsewhere).is_empty() || folder(&elsewhere).join("sites").exists()
    });

    NODES.iter().for_each(|node| dev.kill(node));
    NODES.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    dev.order("node-1", &["remove", "4"]);
    until_caught_up(&dev, "node-1");
    let is_refused = |dev| log(dev).contains("not this node's admin token");
    eventually("the other is refused", || is_refused(&elsewhere));
    drop(backup);
    let _backup = Backup::through(&dev, admin_address(&dev), &copy);
    until_caught_up(&dev, "node-1");

    let authority = format!("--authority={}/authority", dev.dir().display());
    dev.order("node-1", &["replace-key", "--with-token", &authority]);
    eventually("it is refused too", || is_refused(&dev));
}
