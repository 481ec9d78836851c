//! An operator's command can be killed at any of its steps, and a second run finishes the work.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::disasters::{restoring, start_restored};
use crate::following::{catalog_keeper, keep_one_replica, leaders};
use crate::harness::{Cli, Dev, NODES, eventually};
use crate::last_run::until_it_waits_for;
use crate::removing::join;

fn start() -> Dev {
    let mut dev = Dev::start();
    dev.preload("home-b", include_str!("killed_at.c"), r#"-DSTEP="STEP""#);
    dev
}

/// `hearth` with these words, in the cluster's folder.
fn hearth(dev: &Dev, words: &str) -> Command {
    let mut command = Cli::new(dev.dir()).command(&Vec::from_iter(words.split_whitespace()));
    command.current_dir(dev.dir());
    command
}

/// Kills a command at `step`, and runs it again. Says whether it has so many steps.
#[track_caller]
fn kill_and_repeat(dev: &Dev, step: usize, mut command: Command) -> bool {
    command.env("LD_PRELOAD", dev.dir().join("home-b-preload.so"));
    let mut ran = command.env("STEP", step.to_string()).output().unwrap();
    let was_killed = ran.status.signal().is_some();
    if was_killed {
        ran = command.env("STEP", "0").output().unwrap();
    }
    assert!(ran.status.success(), "after step {step}: {ran:?}");
    assert!(was_killed || step > 1, "no step was seen");
    was_killed
}

/// Has `round` kill its command at each step in turn, until it says that there are no more.
fn for_each_step(mut round: impl FnMut(usize) -> bool) {
    assert!((1..200).any(|step| !round(step)));
}

fn look(dev: &Dev, path: &str) -> Value {
    serde_json::from_str(&dev.look("node-1", path).unwrap()).unwrap()
}

fn read(dev: &Dev, path: &str) -> String {
    fs::read_to_string(dev.dir().join(path)).unwrap()
}

fn until_linked(dev: &Dev) {
    eventually("all are linked", || {
        let links = |node| {
            Some(
                serde_json::from_str::<Value>(&dev.look(node, "/status")?).ok()?["linked"]
                    .as_array()?
                    .len(),
            )
        };
        NODES.map(links) == [Some(2); 3]
    });
}

/// The names in a folder, in order.
fn names(dev: &Dev, folder: &str) -> Vec<String> {
    let items = fs::read_dir(dev.dir().join(folder)).unwrap();
    let mut names = Vec::from_iter(items.map(|it| it.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn remove_from_its_first_step() {
    remove_at_every_third_step(1);
}

#[test]
fn remove_from_its_second_step() {
    remove_at_every_third_step(2);
}

#[test]
fn remove_from_its_third_step() {
    remove_at_every_third_step(3);
}

/// Each removal waits for some seconds, so three tests share the steps.
fn remove_at_every_third_step(first: usize) {
    let mut dev = start();
    let own = "node-1/credentials/admin.token";
    fs::copy(dev.dir().join(own), dev.dir().join("admin.token")).unwrap();
    let admin = dev.process("node-1").admin.clone().unwrap();
    let flags = format!("--admin=http://{admin} --token-file=admin.token --authority=authority");
    for_each_step(|round| {
        let step = first + 3 * (round - 1);
        fs::remove_dir_all(join(&mut dev).parent().unwrap()).unwrap();
        let (token, serial) = (read(&dev, own), look(&dev, "/status")["serial"].as_u64());
        let removal = format!("cluster remove {} {flags}", 3 + round);
        let has_more = kill_and_repeat(&dev, step, hearth(&dev, &removal));
        assert_eq!(look(&dev, "/cluster")["nodes"][3], Value::Null);
        assert!(look(&dev, "/status")["leastSerial"].as_u64() > serial);
        assert!(read(&dev, own) != token && read(&dev, own) == read(&dev, "admin.token"));
        let keys =
            ["authority", "node-1/credentials"].map(|it| read(&dev, &format!("{it}/signing.key")));
        assert!(keys[0] == keys[1]);
        let book: Value = serde_json::from_str(&read(&dev, "authority/orders.json")).unwrap();
        assert_eq!(book["removals"].as_array().unwrap().len(), round);
        let status = hearth(&dev, &format!("cluster status {flags}")).output();
        assert!(status.unwrap().status.success());
        has_more
    });
}

#[test]
fn recover() {
    let mut dev = start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    member.post(group, "kept");
    dev.order("node-1", &["suspend", &member.found_with(&[])]);
    for_each_step(|step| {
        let epoch = look(&dev, "/status")["epoch"].as_u64();
        NODES[1..].iter().for_each(|node| dev.kill(node));
        for node in &NODES[1..] {
            fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
            dev.restart(node);
        }
        until_linked(&dev);
        let recovery =
            "cluster recover --accept-loss --replaced-keys=stolen --config=node-1/config.toml";
        let has_more = kill_and_repeat(&dev, step, hearth(&dev, recovery));
        NODES.iter().for_each(|node| dev.until_ready(node));
        let status = look(&dev, "/status");
        assert!(status["epoch"].as_u64() > epoch && status["suspended"] != json!([]));
        assert!(read(&dev, "authority/orders.reached").contains(&status["epoch"].to_string()));
        has_more
    });
    eventually("it is read", || member.texts(group) == ["kept"]);
}

#[test]
fn a_recovery_that_a_crash_cuts_short_costs_no_text_of_a_shard_that_had_only_rebooted() {
    let mut dev = Dev::start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    member.post(group, "kept");
    dev.kill("home-a");
    // Each node dies as it says that a shard goes on from it, if none has yet.
    let code = r#"
        #define _GNU_SOURCE
        #include <signal.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        ssize_t write(int fd, const void *bytes, size_t size) {
            if (fd < 3 && memmem(bytes, size, "going on from this", 18) && unlink(FUSE) == 0) raise(SIGKILL);
            return syscall(SYS_write, fd, bytes, size);
        }"#;
    let fuse = dev.dir().join("fuse");
    fs::write(&fuse, "").unwrap();
    for node in NODES {
        dev.kill(node);
        dev.empty_memory(node);
        dev.preload(node, code, &format!("-DFUSE={fuse:?}"));
    }
    fs::remove_dir_all(dev.dir().join("node-3/data")).unwrap();
    NODES.iter().for_each(|node| dev.restart(node));
    let recovery = "cluster recover --accept-loss --images=no --config=node-1/config.toml";
    let mut first = hearth(&dev, recovery).spawn().unwrap();
    eventually("a node has died", || {
        let has_died = !fuse.exists();
        if !has_died && first.try_wait().unwrap().is_some() {
            first = hearth(&dev, recovery).spawn().unwrap();
        }
        has_died
    });
    first.kill().and_then(|()| first.wait()).unwrap();
    NODES.iter().for_each(|node| dev.kill(node));
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("it is recovered", || {
        hearth(&dev, recovery).output().unwrap().status.success()
    });
    let cold = dev.add_home("cold");
    eventually("it is read", || cold.texts(group) == ["kept"]);
}

#[test]
fn restore() {
    let mut dev = start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    member.post(group, "kept");
    dev.back_up_host();
    NODES.iter().for_each(|node| dev.kill(node));
    let [backup, key] = ["backup", "authority/host.key"].map(|it| dev.dir().join(it));
    // It has too many steps to be finished after each, so each run takes up what the last has left.
    let run_until = |step: usize| {
        let mut command = restoring(&dev, &backup, &key);
        command.env("LD_PRELOAD", dev.dir().join("home-b-preload.so"));
        let ran = command.env("STEP", step.to_string()).output().unwrap();
        assert!(
            ran.status.code().is_none_or(|it| it == 0),
            "{step}: {ran:?}"
        );
        !ran.status.success()
    };
    let mut moves = 0;
    for_each_step(|step| {
        moves += usize::from(dev.dir().join("restored/authority").exists());
        run_until(if moves > 0 { moves } else { step })
    });
    assert_eq!(
        names(&dev, "restored"),
        ["authority", "node-1", "node-2", "node-3"]
    );
    NODES.iter().for_each(|node| start_restored(&mut dev, node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    let cold = dev.add_home("cold");
    eventually("it is read", || cold.texts(group) == ["kept"]);
}

#[test]
fn backup() {
    let mut dev = start();
    let (member, _) = dev.members();
    let (group, mut posts) = (&member.found_with(&[]), 0);
    for_each_step(|step| {
        member.post(group, "kept");
        posts += 1;
        kill_and_repeat(
            &dev,
            step,
            hearth(&dev, "cluster backup backup --config=node-1/config.toml"),
        )
    });
    assert!(
        !names(&dev, ".")
            .iter()
            .any(|it| it.starts_with("unfinished"))
    );
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    assert_eq!(dev.add_home("cold").texts(group).len(), posts);
}

#[test]
fn reissue() {
    let dev = start();
    let reissue = |out| {
        hearth(
            &dev,
            &format!("cluster reissue 3 --authority=authority --out={out}"),
        )
    };
    assert!(reissue(0).output().unwrap().status.success());
    for_each_step(|step| {
        let has_more = kill_and_repeat(&dev, step, reissue(step));
        assert_eq!(names(&dev, &step.to_string()), names(&dev, "0"));
        has_more
    });
}

#[test]
fn join_by_a_token() {
    let mut dev = start();
    for_each_step(|step| {
        let authority = format!("--authority={}/authority", dev.dir().display());
        let token = dev.operate("node-1", &["token", &authority]).out;
        let addresses = [(); 3].map(|()| dev.reserve_port().to_string()).join(",");
        let join = |dir| {
            hearth(
                &dev,
                &format!("cluster join --token {token} --node={addresses} --dir={dir}"),
            )
        };
        let has_more = kill_and_repeat(&dev, step, join(step));
        assert_eq!(
            names(&dev, &step.to_string()),
            ["config.toml", "credentials", "data"]
        );
        assert_eq!(
            look(&dev, "/cluster")["nodes"].as_array().unwrap().len(),
            3 + step
        );
        // What this leaves must not keep out the next token.
        let other = join(step + 1).output().unwrap();
        assert!(String::from_utf8_lossy(&other.stderr).contains("is used"));
        has_more
    });
}

#[test]
fn orders_and_changes_of_duty() {
    let mut dev = start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    let mut recorded = String::new();
    for_each_step(|step| {
        let post = member.post(group, "contraband");
        let credentials = format!("relay credentials --authority=authority --out={step}.toml");
        assert!(
            hearth(&dev, &credentials)
                .output()
                .unwrap()
                .status
                .success()
        );
        let mut has_more = false;
        for (order, field, count) in [
            (format!("cluster purge {group} {post}"), "purged", step),
            (format!("relay revoke {step}.toml"), "revokedRelays", step),
            (format!("cluster suspend {group}"), "suspended", 1),
            (format!("cluster resume {group}"), "suspended", 0),
        ] {
            let command = hearth(&dev, &format!("{order} --config=node-1/config.toml"));
            has_more |= kill_and_repeat(&dev, step, command);
            let found = look(&dev, "/status")[field].take();
            assert_eq!(
                found.as_array().map_or(found.clone(), |it| it.len().into()),
                count
            );
            let before = std::mem::replace(&mut recorded, read(&dev, "authority/orders.json"));
            assert_ne!(before, recorded);
        }
        has_more
    });
    crate::removing::start_empty_fourth(&mut dev);
    for (change, place, value) in [
        ("drain 4", "/nodes/3/duty", json!("draining")),
        ("label 4 --zone=d", "/nodes/3/zone", json!("d")),
        (
            "policy --replace-after=1h",
            "/policy/replaceAfterS",
            json!(3600),
        ),
        ("undrain 4", "/nodes/3/duty", json!("serving")),
    ] {
        let command = || {
            hearth(
                &dev,
                &format!("cluster {change} --config=node-1/config.toml"),
            )
        };
        for_each_step(|step| kill_and_repeat(&dev, step, command()));
        assert_eq!(look(&dev, "/cluster").pointer(place), Some(&value));
    }
}

#[test]
fn init() {
    let dev = start();
    let init = |folder: usize| {
        // The folder has other things in it, and one node's is on another volume.
        let [own, volume] = [format!("{folder}"), format!("{folder}/volume")];
        fs::create_dir_all(dev.dir().join(&volume)).unwrap();
        std::os::unix::fs::symlink("volume", dev.dir().join(own).join("node-2")).unwrap();
        let nodes =
            [1, 2].map(|it| format!("--node=127.0.0.1:{it}1,127.0.0.1:{it}2,127.0.0.1:{it}3"));
        let words = format!(
            "cluster init --dir={folder} --replicas=1 {}",
            nodes.join(" ")
        );
        hearth(&dev, &words)
    };
    assert!(init(0).output().unwrap().status.success());
    for_each_step(|step| {
        let has_more = kill_and_repeat(&dev, step, init(step));
        for part in [
            "",
            "authority",
            "node-1/data",
            "volume",
            "volume/credentials",
            "volume/data",
        ] {
            let [made, model] = [step, 0].map(|it| names(&dev, &format!("{it}/{part}")));
            assert_eq!(made, model);
        }
        let keys = ["authority", "node-1/credentials", "volume/credentials"].map(|it| {
            let file = read(&dev, &format!("{step}/{it}/signing.key"));
            file.lines()
                .find(|it| it.starts_with("host"))
                .unwrap()
                .to_owned()
        });
        assert!(keys.iter().all(|it| *it == keys[0]));
        has_more
    });
}

#[test]
fn go_on() {
    let mut dev = start();
    let (member, _) = dev.members();
    let group = &member.found_with(&[]);
    for_each_step(|step| {
        NODES.iter().for_each(|node| dev.kill(node));
        NODES.iter().for_each(|node| dev.empty_memory(node));
        NODES[..2].iter().for_each(|node| dev.restart(node));
        (NODES[..2].iter()).for_each(|node| until_it_waits_for(&dev, node, 3));
        let word = hearth(
            &dev,
            "cluster go-on --accept-loss --config=node-1/config.toml",
        );
        let has_more = kill_and_repeat(&dev, step, word);
        member.post(group, "saved by two");
        dev.restart("node-3");
        NODES.iter().for_each(|node| dev.until_ready(node));
        has_more
    });
}

#[test]
fn moved() {
    let mut dev = start();
    for_each_step(|step| {
        NODES.iter().for_each(|node| dev.kill(node));
        for node in NODES {
            dev.back_up(node);
            dev.restore(node);
            fs::remove_dir_all(dev.dir().join(format!("{node}.backup"))).unwrap();
            dev.restart(node);
        }
        until_linked(&dev);
        let word = hearth(&dev, "cluster moved --config=node-1/config.toml");
        let has_more = kill_and_repeat(&dev, step, word);
        NODES.iter().for_each(|node| dev.until_ready(node));
        has_more
    });
}

#[test]
fn give_up_and_adopt() {
    for_each_step(|step| {
        let mut dev = start();
        keep_one_replica(&dev);
        let keeper = catalog_keeper(&dev);
        let (victim, number) = (NODES.into_iter().zip(1..))
            .find(|it| it.0 != keeper)
            .unwrap();
        let mut dead = leaders(&dev, victim);
        dead.retain(|(_, leader)| *leader == Some(victim));
        let dead = Vec::from_iter(dead.into_iter().map(|(shard, _)| shard));
        dev.kill(victim);
        fs::remove_dir_all(dev.process(victim).dir.join("data")).unwrap();
        dev.restart(victim);
        let stands_in = || look(&dev, "/cluster")["nodes"][number - 1]["standsIn"] == true;
        until_linked(&dev);
        eventually("its shards are lost", || {
            let is_led =
                |(shard, leader): &(_, Option<_>)| dead.contains(shard) && leader.is_some();
            stands_in() && !leaders(&dev, keeper).iter().any(is_led)
        });
        let mut has_more = false;
        for word in [
            format!("give-up {}", dead.join(",")),
            format!("adopt {number}"),
        ] {
            let word = format!("cluster {word} --config={keeper}/config.toml");
            has_more |= kill_and_repeat(&dev, step, hearth(&dev, &word));
        }
        eventually("both are in force", || {
            !stands_in() && look(&dev, "/cluster")["givenUp"] == dead.len()
        });
        has_more
    });
}

#[test]
fn unseal() {
    let mut dev = start();
    let (owner, member) = dev.members();
    let groups = [(); 8].map(|()| owner.found_with(&[&member]));
    let waiver = format!("--waive={}", owner.did());
    dev.kill("home-a");
    dev.order("node-1", &["recover", "--accept-loss", "--images=no"]);
    for_each_step(|step| {
        let (group, mut has_more) = (&groups[step - 1], false);
        eventually("it is sealed", || {
            dev.seals(group).contains("sealed. It waits")
        });
        for (words, said) in [("", "takes writes"), (&waiver, "Nothing is sealed")] {
            let words = format!("cluster unseal {group} {words} --config=node-1/config.toml");
            has_more |= kill_and_repeat(&dev, step, hearth(&dev, &words));
            assert!(dev.seals(group).contains(said), "{}", dev.seals(group));
        }
        has_more
    });
}

#[test]
fn init_leaves_a_folder_alone_that_another_command_is_filling() {
    let dev = Dev::empty();
    fs::create_dir_all(dev.dir().join("new/unfinished-draft")).unwrap();
    let others_turn = fs::File::open(dev.dir().join("new")).unwrap();
    others_turn.lock().unwrap();
    let init = "cluster init --dir=new --node=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3";
    let ran = hearth(&dev, init).output().unwrap();
    assert!(
        String::from_utf8_lossy(&ran.stderr).contains("another command"),
        "{ran:?}"
    );
    assert!(names(&dev, "new/unfinished-draft").is_empty());
}
