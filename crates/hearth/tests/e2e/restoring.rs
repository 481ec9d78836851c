//! An operator's slips and rehearsals around a restore.

use std::fs;
use std::io::Read;
use std::process::Command;

use hearth_core::GroupId;
use hearth_server::Config;
use hearth_server::ops::directives::{self, Order};
use rustix::process::Signal;
use serde_json::Value;

use crate::disasters::{restore, restoring, start_restored};
use crate::following::{Backup, until_caught_up};
use crate::harness::{Cli, Dev, Fields, NODES, Ran, eventually};

fn back_up(dev: &Dev) {
    let backup = dev.dir().join("backup");
    dev.order("node-1", &["backup", backup.to_str().unwrap()]);
}

/// Stops the nodes, and restores the backup with the first authority's key.
fn restore_anew(dev: &mut Dev) {
    NODES.iter().for_each(|node| dev.kill(node));
    fs::remove_dir_all(dev.dir().join("restored")).ok();
    let [backup, key] = ["backup", "authority/host.key"].map(|it| dev.dir().join(it));
    assert_eq!(restore(dev, &backup, &key), "");
}

fn start_all_restored(dev: &mut Dev) {
    NODES.iter().for_each(|node| start_restored(dev, node));
    NODES.iter().for_each(|node| dev.until_ready(node));
}

fn status(dev: &Dev) -> Value {
    serde_json::from_str(&dev.look("node-1", "/status").unwrap()).unwrap()
}

#[test]
fn a_node_refuses_a_restore_that_was_copied_over_its_old_folder() {
    let mut dev = Dev::start();
    back_up(&dev);
    restore_anew(&mut dev);
    for node in NODES {
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(dev.dir().join("restored").join(node));
        assert!(copy.arg(dev.dir()).status().unwrap().success());
        dev.restart(node);
    }
    for node in NODES {
        eventually("it refuses", || {
            assert_eq!(dev.look(node, "/ready"), None);
            let log = fs::read_to_string(dev.dir().join(format!("logs/{node}.log")));
            log.unwrap()
                .contains("from before this cluster was restored")
        });
    }
}

#[test]
fn a_restore_elsewhere_must_say_what_it_is_and_a_trial_harms_no_member_and_no_real_group() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    back_up(&dev);
    let restore = |dev: &Dev, word: &[&str]| {
        let mut command =
            Cli::new(dev.dir()).command(&["cluster", "restore", "backup", "--dir=trial"]);
        command.args([
            "--host-key=authority/host.key",
            "--node=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3",
        ]);
        command.args(word).current_dir(dev.dir()).output().unwrap()
    };
    let refused = restore(&dev, &[]);
    assert!(
        !refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("--trial")
    );
    assert!(restore(&dev, &["--trial"]).status.success());
    fs::rename(dev.dir().join("trial/node-1"), dev.dir().join("spare")).unwrap();
    dev.add_lone_node("spare");
    dev.restart("spare");
    dev.until_ready("spare");
    dev.order("spare", &["unseal", group, "--waive", &a.did()]);
    let authority = format!("--authority={}/trial/authority", dev.dir().display());
    assert!(
        dev.operate("spare", &["replace-key", &authority])
            .err
            .contains("is a trial")
    );

    let spare = dev.process("spare").address.clone();
    dev.reroute("home-b", spare.parse().unwrap());
    let held = b.queue(&["post", group, "general", "by a member"]);
    eventually("a member's server refuses it", || {
        b.ok(&["status"]).to_string().contains("only a trial")
    });
    let tester = dev.add_home_with("tester", &[format!("--server={spare}")]);
    tester.ok(&["join", group]);
    tester.post(group, "on the trial");
    eventually("it is read there", || {
        tester.texts(group) == ["on the trial"]
    });

    dev.reroute("tester", dev.process("node-1").address.parse().unwrap());
    eventually("it has met the real host", || {
        let status = tester.ok(&["status"]);
        status["connected"] == true || !status["trouble"].is_null()
    });
    dev.go_online("home-b");
    assert_eq!(b.verdict(&held)["status"], "saved");
    a.post(group, "as usual");
    eventually("the member reads on", || {
        b.texts(group) == ["by a member", "as usual"]
    });
    assert_eq!(status(&dev)["halted"], Value::Array(Vec::new()));
}

/// Suspends a group and takes a backup. Then restores that as a trial, on which the group is resumed
/// and the key replaced. Gives the real cluster's status.
fn rehearse(dev: &mut Dev) -> Value {
    let group = &dev.members().0.found_with(&[]);
    dev.kill("home-a");
    dev.order("node-1", &["suspend", group]);
    back_up(dev);
    let real = status(dev);
    restore_anew(dev);
    start_all_restored(dev);
    order_on_trial(dev, &["resume", group]);
    order_on_trial(dev, &["replace-key", "--exposed=one-disk"]);
    real
}

fn order_on_trial(dev: &Dev, order: &[&str]) {
    let trial = dev.dir().join("restored");
    let config = format!("--config={}/node-1/config.toml", trial.display());
    let authority = format!("--authority={}/authority", trial.display());
    let ran = Cli::new(dev.dir()).run(&[&["cluster"], order, &[&config, &authority]].concat());
    assert_eq!(ran.code, 0, "{ran:?}");
}

fn assert_unbound(dev: &Dev, real: &Value) {
    let now = status(dev);
    let is_believed = now["leastSerial"].as_u64() <= real["serial"].as_u64();
    assert!(is_believed, "the trial has replaced the real key");
    assert_eq!(now["suspended"], real["suspended"]);
}

/// Goes back from a restored cluster to the first, and recovers that on the operator's `word`.
fn go_back_on_word(dev: &mut Dev, word: &str) {
    let epoch = status(dev)["firstEpoch"].to_string();
    NODES.iter().for_each(|node| dev.kill(node));
    NODES.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    back_up(dev);
    let refused = dev.operate("node-1", &["recover", "--accept-loss"]);
    assert!(refused.err.contains(word), "it did not ask: {refused:?}");
    let authority = format!("--authority={}/authority", dev.dir().display());
    let mut recover = vec!["recover", "--accept-loss", word, &epoch];
    if word == "--was-real" {
        recover.extend([&authority, "--replaced-keys=safe"]);
    }
    dev.order("node-1", &recover);
}

#[test]
fn the_orders_of_a_real_restore_bind_the_cluster_that_the_operator_goes_back_to() {
    let mut dev = Dev::start();
    rehearse(&mut dev);
    let later = status(&dev);
    go_back_on_word(&mut dev, "--was-real");
    let now = status(&dev);
    assert_eq!(now["suspended"], Value::Array(Vec::new()));
    assert!(now["leastSerial"].as_u64() > later["serial"].as_u64());
    assert_eq!(
        now["leastSerial"], now["serial"],
        "it signs with a replaced key"
    );
}

#[test]
fn the_orders_of_a_trial_bind_no_cluster_that_has_been_in_use_since() {
    let mut dev = Dev::start();
    let real = rehearse(&mut dev);
    go_back_on_word(&mut dev, "--was-trial");
    assert_unbound(&dev, &real);
    restore_anew(&mut dev);
    start_all_restored(&mut dev);
    assert_unbound(&dev, &real);
}

#[test]
fn going_back_from_a_restore_asks_and_erases_the_texts_only_if_members_used_it() {
    for (word, shown) in [
        ("--was-real", "(unavailable)"),
        ("--was-trial", "regretted"),
    ] {
        let mut dev = Dev::start();
        let (a, _) = dev.members();
        let group = &a.found_with(&[]);
        a.post(group, "regretted");
        dev.kill("home-a");
        back_up(&dev);
        restore_anew(&mut dev);
        let epoch = fs::read_to_string(dev.dir().join("restored/authority/first-epoch")).unwrap();
        NODES.iter().for_each(|node| dev.restart(node));
        NODES.iter().for_each(|node| dev.until_ready(node));
        for other in [&[][..], &["--without-backup"]] {
            let refused = dev.operate("node-1", &[&["recover", "--accept-loss"], other].concat());
            assert!(refused.err.contains(word), "it did not ask: {refused:?}");
        }
        dev.order("node-1", &["recover", "--accept-loss", word, epoch.trim()]);
        let cold = dev.add_home("cold");
        eventually("it is read", || cold.texts(group) == [shown]);
        if word == "--was-real" {
            (NODES.iter()).for_each(|node| dev.until_erased(node, "regretted"));
        }
    }
}

#[test]
fn going_back_a_second_time_asks_too() {
    let mut dev = Dev::start();
    back_up(&dev);
    restore_anew(&mut dev);
    start_all_restored(&mut dev);
    go_back_on_word(&mut dev, "--was-real");
    let word = format!("--was-real {}", status(&dev)["epoch"]);
    NODES.iter().for_each(|node| dev.kill(node));
    start_all_restored(&mut dev);
    let refused = recover_restored(&dev, "");
    assert!(refused.err.contains(&word), "it did not ask: {refused:?}");
    let told = recover_restored(&dev, &word);
    assert_eq!(told.code, 0, "{told:?}");
}

#[test]
fn a_trial_writes_nothing_into_the_real_authority() {
    let mut dev = Dev::start();
    let real = rehearse(&mut dev);
    let group = real["suspended"][0].as_str().unwrap();
    let folder = dev.dir().join("authority");
    let files = || ["orders.json", "signing.key"].map(|it| fs::read(folder.join(it)).unwrap());
    let before = files();
    let config = format!(
        "--config={}/restored/node-1/config.toml",
        dev.dir().display()
    );
    let authority = format!("--authority={}", folder.display());
    for order in [
        &["suspend", group][..],
        &["replace-key", "--exposed=one-disk"],
    ] {
        let ran = Cli::new(dev.dir()).run(&[&["cluster"], order, &[&config, &authority]].concat());
        assert!(ran.code == 0 && ran.err.contains("is not used"), "{ran:?}");
    }
    assert!(files() == before);
}

#[test]
fn a_backups_file_gives_way_only_to_one_that_has_all_its_edits() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    for node in NODES {
        dev.kill(node);
        dev.back_up(node);
    }
    NODES.iter().for_each(|node| dev.restart(node));
    a.post(group, "only in the backup");
    back_up(&dev);
    let file = dev.dir().join("backup");
    let before = fs::read(&file).unwrap();

    for name in NODES.into_iter().chain(["home-a", "home-b"]) {
        dev.kill(name);
    }
    NODES.iter().for_each(|node| dev.restore(node));
    NODES.iter().for_each(|node| dev.restart(node));
    dev.say_moved("node-1");
    dev.restart("home-b");
    b.ok(&["join", group]);
    for _ in 0..8 {
        b.post(group, "in a longer history");
    }
    let back_up = || dev.operate("node-1", &["backup", file.to_str().unwrap()]);
    let refused = back_up();
    assert!(refused.err.contains("has lost data"), "{refused:?}");
    assert!(fs::read(&file).unwrap() == before);

    dev.order(
        "node-1",
        &[
            "recover",
            "--accept-loss",
            "--without-backup",
            "--images=yes",
        ],
    );
    let taken = back_up();
    assert!(taken.out.contains("backup.epoch-1"), "{taken:?}");
    assert!(fs::read(dev.dir().join("backup.epoch-1")).unwrap() == before);
    let again = back_up();
    assert!(again.code == 0 && !again.out.contains("epoch"), "{again:?}");
}

#[test]
fn a_recovery_asks_before_it_goes_on_from_less_than_a_backup_has() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    dev.kill("node-1");
    a.post(group, "only in the backup");
    let backup = dev.dir().join("backup");
    eventually("a backup is taken", || {
        dev.operate("node-2", &["backup", backup.to_str().unwrap()])
            .code
            == 0
    });
    for node in ["node-2", "node-3"] {
        dev.kill(node);
        fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    let recover = ["recover", "--accept-loss", "--without-groups"];
    eventually("it asks", || {
        let refused = dev.operate("node-1", &recover);
        assert_ne!(refused.code, 0);
        refused.err.contains("a backup has more")
    });
    dev.order("node-1", &[&recover[..], &["--without-backup"]].concat());
}

#[test]
fn a_recovery_asks_about_a_full_backup_though_a_lesser_one_was_taken_since() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    for node in NODES {
        dev.kill(node);
        dev.back_up(node);
    }
    NODES.iter().for_each(|node| dev.restart(node));
    for _ in 0..40 {
        a.post(group, "only in the first backup");
    }
    back_up(&dev);

    for name in NODES.into_iter().chain(["home-a", "home-b"]) {
        dev.kill(name);
    }
    NODES.iter().for_each(|node| dev.restore(node));
    NODES.iter().for_each(|node| dev.restart(node));
    dev.say_moved("node-1");
    let lesser = dev.dir().join("lesser");
    eventually("a second backup is taken", || {
        (dev.operate("node-1", &["backup", lesser.to_str().unwrap()])).code == 0
    });
    eventually("it asks", || {
        let refused = dev.operate("node-1", &["recover", "--accept-loss", "--images=yes"]);
        assert_ne!(refused.code, 0);
        refused.err.contains("a backup has more")
    });
}

/// With no command on the real cluster since, a trial looks like a real restore that was lost too.
/// Gives the real cluster's status, and the earlier restore's. The next is made on the operator's `word`.
fn restore_after_another(dev: &mut Dev, word: &str) -> (Value, Value) {
    let real = rehearse(dev);
    let earlier = status(dev);
    restore_on_word(dev, word, &earlier);
    (real, earlier)
}

/// Restores once more, and answers the question about the cluster with the status `earlier`.
fn restore_on_word(dev: &mut Dev, word: &str, earlier: &Value) {
    NODES.iter().for_each(|node| dev.kill(node));
    fs::remove_dir_all(dev.dir().join("restored")).unwrap();
    let [backup, key] = ["backup", "authority/host.key"].map(|it| dev.dir().join(it));
    let word = format!("{word} {}", earlier["firstEpoch"]);
    let refusal = restore(dev, &backup, &key);
    assert!(refusal.contains(&word), "it did not ask: {refusal}");
    let told = restoring(dev, &backup, &key).args(word.split(' ')).output();
    assert!(told.as_ref().unwrap().status.success(), "{told:?}");
    start_all_restored(dev);
}

fn assert_bound(dev: &Dev, earlier: &Value) {
    let now = status(dev);
    assert_eq!(now["leastSerial"], earlier["serial"]);
    assert_eq!(now["suspended"], Value::Array(Vec::new()));
}

#[test]
fn the_orders_of_a_trial_do_not_bind_the_very_next_restore() {
    let mut dev = Dev::start();
    let (real, _) = restore_after_another(&mut dev, "--was-trial");
    assert_unbound(&dev, &real);
    restore_anew(&mut dev);
    start_all_restored(&mut dev);
    assert_unbound(&dev, &real);
}

#[test]
fn a_key_that_was_replaced_on_a_trial_voids_no_proof_of_a_lost_post() {
    const HOMES: [&str; 2] = ["home-a", "home-b"];
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    back_up(&dev);
    HOMES.iter().for_each(|home| dev.kill(home));
    restore_anew(&mut dev);
    start_all_restored(&mut dev);
    order_on_trial(&dev, &["replace-key", "--exposed=one-disk"]);
    let trial = status(&dev);
    NODES.iter().for_each(|node| dev.kill(node));

    NODES.iter().for_each(|node| dev.restart(node));
    HOMES.iter().for_each(|home| dev.restart(home));
    let post = b.ok(&["post", group, "general", "lost"]);
    // Only its proof now lets the post back into the channel.
    a.ok(&["channel", "close", group, "general"]);
    let closed = |member: &Cli| {
        member
            .fresh(&["channel", "list", group])
            .column("channels", "closed")
    };
    eventually("its author has the proof", || closed(&b) == [true]);
    dev.kill("home-b");

    restore_on_word(&mut dev, "--was-trial", &trial);
    let cold = dev.add_home("cold");
    eventually("the closing is back", || closed(&cold) == [true]);
    dev.restart("home-b");
    eventually("the post is back", || {
        assert_ne!(b.edit(&post)["status"], "rejected");
        cold.texts(group) == ["lost"]
    });
    assert_eq!(b.verdict(&post)["status"], "saved");
}

#[test]
fn the_orders_of_a_real_restore_bind_the_next_on_the_operators_word() {
    let mut dev = Dev::start();
    let (_, earlier) = restore_after_another(&mut dev, "--was-real");
    assert_bound(&dev, &earlier);
    let unasked = recover_restored(&dev, "");
    assert_eq!(unasked.code, 0, "{unasked:?}");
}

#[test]
fn the_orders_of_a_restore_bind_the_next_one_from_its_authority_unasked() {
    let mut dev = Dev::start();
    rehearse(&mut dev);
    let earlier = status(&dev);
    let authority = dev.dir().join("authority");
    fs::remove_dir_all(&authority).unwrap();
    fs::rename(dev.dir().join("restored/authority"), &authority).unwrap();
    // So it is with orders that were given while the authority was offline.
    fs::remove_file(authority.join("orders.json")).unwrap();
    restore_anew(&mut dev);
    start_all_restored(&mut dev);
    assert_bound(&dev, &earlier);
}

#[test]
fn a_recovery_asks_about_an_earlier_restore_whose_orders_the_cluster_lacks() {
    let mut dev = Dev::start();
    let real = rehearse(&mut dev);
    let word = format!("--was-trial {}", status(&dev)["firstEpoch"]);
    // The real restore is made on another machine, which has no record of the trial.
    let [record, elsewhere] = ["orders", "elsewhere"].map(|it| dev.dir().join(it));
    fs::rename(&record, &elsewhere).unwrap();
    restore_anew(&mut dev);
    fs::remove_dir_all(&record).unwrap();
    fs::rename(&elsewhere, &record).unwrap();
    start_all_restored(&mut dev);

    let refused = recover_restored(&dev, "");
    assert!(refused.err.contains(&word), "it did not ask: {refused:?}");
    assert_unbound(&dev, &real);
    let told = recover_restored(&dev, &word);
    assert_eq!(told.code, 0, "{told:?}");
    assert_unbound(&dev, &real);
}

fn recover_restored(dev: &Dev, word: &str) -> Ran {
    let config = dev.dir().join("restored/node-1/config.toml");
    let mut args = vec!["cluster", "recover", "--accept-loss", "--config"];
    args.push(config.to_str().unwrap());
    args.extend(word.split_whitespace());
    Cli::new(dev.dir()).run(&args)
}

#[test]
fn a_restore_in_the_place_of_one_node_of_three_is_not_taken_for_real() {
    let dev = Dev::start();
    back_up(&dev);
    let peer = hearth_server::Config::load(&dev.config("node-3"))
        .unwrap()
        .peer_listen;
    let mut command = Cli::new(dev.dir()).command(&["cluster", "restore", "backup", "--dir=trial"]);
    command.arg("--host-key=authority/host.key");
    command.arg(format!("--node=127.0.0.1:1,{peer},127.0.0.1:3"));
    let refused = command.current_dir(dev.dir()).output().unwrap();
    assert!(
        !refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("--trial")
    );
}

/// Restores the backup, with these further words. Gives what that complains of.
fn restore_with(dev: &Dev, words: &[&str]) -> Result<(), String> {
    let [backup, key] = ["backup", "authority/host.key"].map(|it| dev.dir().join(it));
    let ran = restoring(dev, &backup, &key).args(words).output().unwrap();
    let said = String::from_utf8(ran.stderr).unwrap();
    ran.status.success().then_some(()).ok_or(said)
}

#[test]
fn a_restore_is_refused_beside_an_old_node_that_is_frozen_or_does_not_say_whose_it_is() {
    let mut dev = Dev::start();
    back_up(&dev);
    let peer = |node| Config::load(&dev.config(node)).unwrap().peer_listen;
    let [second, third] = [peer("node-2"), peer("node-3")];
    NODES[..2].iter().for_each(|node| dev.kill(node));
    dev.signal("node-3", Signal::STOP);
    let refusal = restore_with(&dev, &[]).unwrap_err();
    assert!(refusal.contains(&third.to_string()), "{refusal}");

    // Nodes up to 0.3.0 hang up on the question.
    dev.kill("node-3");
    let older = std::net::TcpListener::bind(second).unwrap();
    let hang_up = |mut caller: std::net::TcpStream| caller.read_exact(&mut [0; 10]);
    std::thread::spawn(move || {
        for caller in older.incoming().flatten() {
            std::thread::spawn(move || hang_up(caller));
        }
    });
    // A proxy whose node is dead hangs up unasked.
    let proxy = std::net::TcpListener::bind(third).unwrap();
    std::thread::spawn(move || proxy.incoming().for_each(drop));
    let refusal = restore_with(&dev, &[]).unwrap_err();
    assert!(
        refusal.contains(&format!("at {second}, which")),
        "{refusal}"
    );
    restore_with(&dev, &["--old-nodes-stopped"]).unwrap();
}

#[test]
fn a_restore_asks_about_a_node_that_may_have_joined_since_the_backup() {
    let mut dev = Dev::start();
    back_up(&dev);
    let authority = format!("--authority={}/authority", dev.dir().display());
    dev.order("node-1", &["token", &authority]);
    NODES.iter().for_each(|node| dev.kill(node));
    assert!(restore_with(&dev, &[]).unwrap_err().contains("node 4"));
    restore_with(&dev, &["--old-nodes-stopped"]).unwrap();
}

#[test]
fn a_restored_cluster_keeps_its_policy_unless_it_is_given_another() {
    for (words, replicas) in [(&[][..], 5), (&["--replicas=3"], 3)] {
        let mut dev = Dev::start();
        // The first backup is a folder, which was whole before the change.
        let follower = (words.is_empty()).then(|| Backup::of_nodes(&dev, ".", &["node-1"]));
        follower
            .iter()
            .for_each(|_| until_caught_up(&dev, "node-1"));
        dev.order("node-1", &["policy", "--replicas=5", "--replace-after=7m"]);
        match follower {
            Some(_running) => until_caught_up(&dev, "node-1"),
            None => back_up(&dev),
        }
        NODES.iter().for_each(|node| dev.kill(node));
        restore_with(&dev, words).unwrap();
        start_all_restored(&mut dev);
        let cluster = dev.look("node-1", "/cluster").unwrap();
        let policy = serde_json::json!({"replicas": replicas, "replaceAfterS": 420});
        assert_eq!(
            serde_json::from_str::<Value>(&cluster).unwrap()["policy"],
            policy
        );
    }
}

#[test]
fn after_a_restore_a_purge_with_a_mistyped_group_covers_every_log() {
    let mut dev = Dev::start();
    back_up(&dev);
    restore_anew(&mut dev);
    start_all_restored(&mut dev);
    let member = dev.members().0;
    let post = &member.post(&member.found_with(&[]), "unlawful");
    let config = format!(
        "--config={}/restored/node-1/config.toml",
        dev.dir().display()
    );
    let mistyped = &GroupId([7; 20]).to_string();
    let ran = Cli::new(dev.dir()).run(&["cluster", "purge", mistyped, post, &config]);
    assert_eq!(ran.code, 1, "{ran:?}");
    let stored = directives::read(&dev.dir().join("restored/node-1/credentials/orders.json"));
    let is_purge = |it: &Order| matches!(it, Order::Purge(GroupId::UNKNOWN, _));
    assert!(stored.unwrap().iter().any(is_purge));
}
