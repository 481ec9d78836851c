//! The operator's orders stay in force through a restore or a recovery, with nobody giving them again.

use std::fs;
use std::io::{BufRead, BufReader};

use serde_json::{Value, json};

use crate::disasters::{restore, start_restored};
use crate::harness::{Cli, Dev, NODES, eventually};

/// Three groups, of which one is suspended, and a post that will be purged.
struct Scene {
    dev: Dev,
    owner: Cli,
    groups: [String; 3],
    post: String,
}

impl Scene {
    fn new() -> Self {
        let dev = Dev::start();
        let (owner, _) = dev.members();
        let groups = [(); 3].map(|()| owner.found_with(&[]));
        let post = owner.post(&groups[0], "contraband, saved");
        dev.order("node-1", &["suspend", &groups[2]]);
        Self {
            dev,
            owner,
            groups,
            post,
        }
    }

    /// Gives an order of each kind through node 2. Returns what `/status` then says of orders.
    fn give_orders(&self) -> Value {
        let (dev, [purged, suspended, resumed]) = (&self.dev, &self.groups);
        let lost = self.owner.post(purged, "contraband, lost and sent again");
        self.owner.post(purged, "lawful");
        for post in [&self.post, &lost] {
            dev.order("node-2", &["purge", purged, post]);
        }
        dev.order("node-2", &["suspend", suspended]);
        dev.order("node-2", &["resume", resumed]);
        for command in [
            &["credentials", "--authority=authority", "--out=relay"][..],
            &["revoke", "relay", "--config=node-2/config.toml"],
        ] {
            assert!(dev.relay(command).output().unwrap().status.success());
        }
        let status = status(dev, "node-2").unwrap();
        assert_eq!(status["suspended"], json!([suspended[..12]]));
        assert_eq!(status["revokedRelays"].as_array().unwrap().len(), 1);
        orders_in(&status)
    }

    /// Looks without pause, so the first that a node knows of the new epoch must be with the orders.
    fn until_new_epoch(&self, orders: &Value) -> Vec<Value> {
        let first_seen = |node| {
            let mut seen = None;
            eventually("the epoch begins", || {
                seen = status(&self.dev, node).filter(|it| it["epoch"].as_u64() > Some(1));
                seen.is_some()
            });
            assert_eq!(orders_in(seen.as_ref().unwrap()), *orders, "{node}");
            seen.unwrap()
        };
        NODES.map(first_seen).into()
    }

    fn check_obeyed(mut self, nodes_folder: &str) {
        let [purged, suspended, resumed] = &self.groups;
        let held = self.owner.queue(&["post", suspended, "general", "held"]);
        eventually("it waits", || self.owner.edit(&held)["why"] == "suspended");
        self.owner.post(resumed, "free again");
        let cold = self.dev.add_home("home-c");
        eventually("only the lawful post is read", || {
            cold.texts(purged) == ["(unavailable)", "(unavailable)", "lawful"]
        });
        assert!(self.dev.files_holding("home-c", "contraband").is_empty());
        for node in NODES {
            (self.dev).until_erased(&format!("{nodes_folder}{node}"), "contraband");
        }
    }

    /// Takes the data of nodes 2 and 3, and recovers from node 1.
    fn recover(&mut self) {
        for node in ["node-2", "node-3"] {
            fs::remove_dir_all(self.dev.process(node).dir.join("data")).unwrap();
        }
        NODES.iter().for_each(|node| self.dev.restart(node));
        eventually("a new epoch begins", || {
            let ran = self.dev.operate(
                "node-1",
                &["recover", "--accept-loss", "--replaced-keys=safe"],
            );
            ran.code == 0
        });
    }

    fn lose(&self, paths: &[&str]) {
        for path in paths.iter().map(|path| self.dev.dir().join(path)) {
            (fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path))).unwrap();
        }
    }
}

fn status(dev: &Dev, node: &str) -> Option<Value> {
    Some(serde_json::from_str(&dev.look(node, "/status")?).unwrap())
}

fn orders_in(status: &Value) -> Value {
    json!(["suspended", "purged", "revokedRelays"].map(|key| &status[key]))
}

#[test]
fn a_survivor_that_missed_them_gets_orders_and_the_key_from_the_authority() {
    let mut scene = Scene::new();
    scene.dev.kill("node-1");
    let orders = scene.give_orders();
    let folder = scene.dev.dir().to_owned();
    let authority = format!("--authority={}/authority", folder.display());
    scene.dev.order("node-2", &["replace-key", &authority]);
    let serial = status(&scene.dev, "node-2").unwrap()["serial"].take();
    // The other two come back with copies of their first credentials.
    for node in ["node-2", "node-3"] {
        scene.dev.kill(node);
        scene.lose(&[&format!("{node}/credentials/orders.json")]);
        let key = |node: &str| folder.join(node).join("credentials/signing.key");
        fs::copy(key("node-1"), key(node)).unwrap();
    }
    scene.lose(&["orders"]);
    scene.recover();
    for status in scene.until_new_epoch(&orders) {
        assert_eq!([&status["serial"], &status["leastSerial"]], [&serial; 2]);
    }
    scene.check_obeyed("");
}

#[test]
fn nodes_that_lost_their_data_still_bring_the_orders_to_a_survivor() {
    let mut scene = Scene::new();
    scene.dev.kill("node-1");
    let orders = scene.give_orders();
    scene.dev.kill("node-2");
    scene.dev.kill("node-3");
    scene.lose(&["orders", "authority"]);
    scene.recover();
    scene.until_new_epoch(&orders);
    scene.check_obeyed("");
}

fn restore_an_older_backup(lost_record: &str) {
    let mut scene = Scene::new();
    let backup = scene.dev.dir().join("backup");
    (scene.dev).order("node-1", &["backup", backup.to_str().unwrap()]);
    let orders = scene.give_orders();
    NODES.iter().for_each(|node| scene.dev.kill(node));
    scene.lose(&[lost_record]);
    let key = scene.dev.dir().join("authority/host.key");
    assert_eq!(restore(&scene.dev, &backup, &key), "");
    (NODES.iter()).for_each(|node| start_restored(&mut scene.dev, node));
    scene.until_new_epoch(&orders);
    scene.check_obeyed("restored/");
}

#[test]
fn a_restore_takes_later_orders_from_the_authority() {
    restore_an_older_backup("orders");
}

#[test]
fn a_restore_takes_later_orders_from_the_operators_own_record() {
    restore_an_older_backup("authority/orders.json");
}

#[test]
fn an_order_that_can_be_written_down_nowhere_is_not_acknowledged() {
    let scene = Scene::new();
    scene.lose(&["authority", "orders"]);
    fs::write(scene.dev.dir().join("orders"), "not a folder").unwrap();
    let ran = scene.dev.operate("node-1", &["suspend", &scene.groups[0]]);
    assert!(ran.code != 0 && ran.err.contains("could not be written"));
}

#[test]
fn init_says_when_there_is_one_replica_and_refuses_two_nodes_unless_that_is_asked_for() {
    for (nodes, flags, is_one) in [
        (1, "", Some(true)),
        (2, "", None),
        (2, "1", Some(true)),
        (3, "", Some(false)),
        (3, "1", Some(true)),
    ] {
        let dev = Dev::empty();
        let mut init = Cli::new(dev.dir()).command(&["cluster", "init", "--dir"]);
        init.arg(dev.dir());
        for node in 1..=nodes {
            let [a, b, c] = [0, 1, 2].map(|port| format!("127.0.0.1:77{node}{port}"));
            init.arg(format!("--node={a},{b},{c}"));
        }
        init.args((!flags.is_empty()).then(|| format!("--replicas={flags}")));
        let output = init.output().unwrap();
        let said = String::from_utf8(output.stdout).unwrap();
        let is_written = output.status.success();
        assert_eq!(
            is_written.then(|| said.contains("one replica")),
            is_one,
            "{said}"
        );
        assert_eq!(dev.dir().join("node-1").exists(), is_written);
    }
}

#[test]
fn an_order_is_not_confirmed_until_a_majority_has_stored_it() {
    let dev = Dev::start();
    let group = dev.members().0.found_with(&[]);
    let books = ["node-2", "node-3"].map(|it| dev.dir().join(it).join("credentials/orders.json"));
    // No file can take the place of a folder.
    for book in &books {
        fs::remove_file(book).ok();
        fs::create_dir(book).unwrap();
    }
    eventually("the command names both nodes", || {
        let ran = dev.operate("node-1", &["suspend", &group]);
        assert!(ran.code != 0 && ran.out.is_empty(), "{ran:?}");
        ran.err.contains("nodes 2, 3 could not store it")
    });
    for book in &books {
        fs::remove_dir(book).unwrap();
        eventually("the node stores it unasked", || {
            fs::read_to_string(book).is_ok_and(|it| it.contains(&group))
        });
    }
}

#[test]
fn a_purge_waits_for_as_long_as_an_unreached_node_may_give_the_text() {
    let mut dev = Dev::start();
    let (owner, _) = dev.members();
    let group = owner.found_with(&[]);
    let post = owner.post(&group, "contraband");
    let began = std::time::Instant::now();
    dev.kill("node-3");
    let config = format!("--config={}", dev.config("node-1").display());
    let mut purge = Cli::new(dev.dir()).command(&["cluster", "purge", &group, &post, &config]);
    let mut purge = purge.spawn().unwrap();
    let mut lines = BufReader::new(purge.stderr.take().unwrap()).lines();
    let said = lines.next().expect("it says why it waits").unwrap();
    assert!(
        said.starts_with("Waiting") && said.contains("node 3"),
        "{said}"
    );
    let wait_s: u64 = said.split(' ').nth(1).unwrap().parse().unwrap();
    assert!(began.elapsed().as_secs() + wait_s >= 25, "{said}");
    (NODES[..2].iter()).for_each(|node| dev.until_erased(node, "contraband"));
    purge.kill().unwrap();
    let has_claimed = !purge.wait_with_output().unwrap().stdout.is_empty();
    assert!(!has_claimed || began.elapsed().as_secs() >= 25);
}

#[test]
fn a_backup_gives_the_operators_copies_of_an_earlier_release_their_digests() {
    let dev = Dev::start();
    dev.order("node-1", &["suspend", &dev.members().0.found_with(&[])]);
    let host = status(&dev, "node-1").unwrap()["host"].take();
    let own = format!("orders/{}.json", host.as_str().unwrap());
    let copies = [&own, "authority/orders.json"].map(|it| dev.dir().join(it));
    let read = |path| serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap();
    let whole = read(&copies[0]);
    let mut released = whole.clone();
    released.as_object_mut().unwrap().remove("digest").unwrap();
    (copies.iter()).for_each(|it| fs::write(it, released.to_string()).unwrap());
    let backup = dev.dir().join("backup");
    dev.order("node-1", &["backup", backup.to_str().unwrap()]);
    copies.iter().for_each(|it| assert_eq!(read(it), whole));
}

#[test]
fn a_recovery_asks_before_it_goes_on_with_no_copy_of_the_orders_in_reach() {
    let mut scene = Scene::new();
    scene.dev.kill("node-1");
    let orders = scene.give_orders();
    for node in ["node-2", "node-3"] {
        scene.dev.kill(node);
        for lost in ["data", "credentials/orders.json", "credentials/last-run"] {
            scene.lose(&[&format!("{node}/{lost}")]);
        }
    }
    let [usual, elsewhere] = ["orders", "elsewhere"].map(|it| scene.dev.dir().join(it));
    fs::rename(usual, &elsewhere).unwrap();
    scene.lose(&["authority"]);
    NODES.iter().for_each(|node| scene.dev.restart(node));
    eventually("it asks", || {
        let ran = scene.dev.operate("node-1", &["recover", "--accept-loss"]);
        assert_ne!(ran.code, 0, "{ran:?}");
        ran.err.contains("--without-orders")
    });
    let record = format!("--orders={}", elsewhere.display());
    scene
        .dev
        .order("node-1", &["recover", "--accept-loss", &record]);
    scene.until_new_epoch(&orders);
}

#[test]
fn a_restore_asks_before_it_goes_on_with_no_record_of_the_later_orders() {
    let mut scene = Scene::new();
    scene.dev.back_up("authority");
    let [backup, key, usual, elsewhere] =
        ["backup", "authority.backup/host.key", "orders", "elsewhere"]
            .map(|it| scene.dev.dir().join(it));
    (scene.dev).order("node-1", &["backup", backup.to_str().unwrap()]);
    let orders = scene.give_orders();
    NODES.iter().for_each(|node| scene.dev.kill(node));
    fs::rename(&usual, &elsewhere).unwrap();
    assert!(restore(&scene.dev, &backup, &key).contains("--without-orders"));
    fs::rename(elsewhere, usual).unwrap();
    assert_eq!(restore(&scene.dev, &backup, &key), "");
    (NODES.iter()).for_each(|node| start_restored(&mut scene.dev, node));
    scene.until_new_epoch(&orders);
}

#[test]
fn a_purge_and_a_suspension_hold_for_what_returns_after_them() {
    let mut dev = Dev::start();
    let (owner, _) = dev.members();
    let group = &owner.found_with(&[]);
    dev.back_up_host();
    let post = &owner.post(group, "contraband");
    owner.post(group, "lawful");
    let newer = &owner.found_with(&[]);
    owner.post(newer, "contraband in a newer group");
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    // The commands cannot tell these from mistyped ones.
    for order in [&["purge", group, post][..], &["suspend", newer]] {
        assert_eq!(dev.on_first_node(order).code, 1);
    }
    dev.restart("home-a");
    let cold = dev.add_home("home-c");
    eventually("only the lawful post is read", || {
        cold.texts(group) == ["(unavailable)", "lawful"]
    });
    let suspended = status(&dev, "node-1").unwrap()["suspended"].take();
    assert_eq!(suspended, json!([newer[..12]]));
    assert!(!cold.run(&["read", newer]).out.contains("contraband"));
}
