//! Wrong wall clocks do no lasting harm.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;

use serde_json::Value;

use crate::disasters::{restore, restoring, start_restored};
use crate::harness::{Cli, Dev, Fields, NODES, Tab, Writer, agent, eventually};

const DAY_S: i64 = 86_400;
const YEAR_S: i64 = 365 * DAY_S;

impl Dev {
    /// Has a process, from its next start on, run on a clock that [`Dev::set_clock`] moves.
    pub(crate) fn fit_clock(&mut self, name: &str, shift_s: i64) {
        let library = self.dir().join("clock.so");
        if !library.exists() {
            let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/clock.c");
            let mut compile = Command::new("cc");
            compile.args(["-shared", "-fPIC", source, "-ldl", "-o"]);
            assert!(compile.arg(&library).status().unwrap().success());
        }
        let dial = self.dir().join(format!("{name}.clock"));
        fs::write(&dial, shift_s.to_ne_bytes()).unwrap();
        let prefix = [
            "env".into(),
            format!("LD_PRELOAD={}", library.display()),
            format!("CLOCK_SHIFT={}", dial.display()),
        ];
        let process = self.processes.iter_mut().find(|it| it.name == name);
        process.unwrap().command.splice(..0, prefix);
    }

    fn set_clock(&self, name: &str, shift_s: i64) {
        let dial = self.dir().join(format!("{name}.clock"));
        let dial = File::options().write(true).open(dial).unwrap();
        dial.write_all_at(&shift_s.to_ne_bytes(), 0).unwrap();
    }

    pub(crate) fn restart_with_clock(&mut self, name: &str, shift_s: i64) {
        self.kill(name);
        self.fit_clock(name, shift_s);
        self.restart(name);
    }

    fn leader_of(&self, group: &str, asked: &str) -> Option<String> {
        let status = self.look(asked, &format!("/groups/{group}"))?;
        let leader = serde_json::from_str::<Value>(&status).ok()?["leader"].as_u64()?;
        Some(format!("node-{leader}"))
    }
}

/// How many whole days a time in milliseconds is from now.
fn days_off(time_ms: &Value) -> i64 {
    let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    (time_ms.as_i64().unwrap() / 1000 - now_s) / DAY_S
}

/// Posts, and says how many days the post's date is off.
#[track_caller]
fn date_a_post(member: &Cli, group: &str) -> i64 {
    member.post(group, "what day is it?");
    let dates = member.fresh(&["read", group]).column("posts", "time");
    days_off(dates.last().unwrap())
}

fn greeting(address: &str) -> hearth_core::wire::Hello {
    let url = format!("http://{address}/xrpc/example.hearth.describeServer");
    let reply = agent().get(url).call().unwrap();
    serde_json::from_reader(reply.into_body().into_reader()).unwrap()
}

fn date_a_greeting(address: &str) -> i64 {
    days_off(&greeting(address).time_ms().into())
}

#[test]
fn a_leaders_wrong_clock_dates_nothing_and_stops_nothing() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    a.ok(&["channel", "limit", group, "general", "--slow", "1s"]);
    let leader = &dev.leader_of(group, "node-1").unwrap();
    dev.restart_with_clock(leader, YEAR_S);
    let address = &dev.process(leader).address.clone();
    eventually("it listens", || {
        std::net::TcpStream::connect(address).is_ok()
    });
    assert_eq!(date_a_greeting(address), 0);
    eventually("it leads again", || {
        dev.leader_of(group, leader).as_ref() == Some(leader)
    });

    let other = NODES.into_iter().find(|node| node != leader).unwrap();
    for is_one_away in [false, true] {
        if is_one_away {
            dev.kill(other);
        }
        for shift_s in [YEAR_S, -YEAR_S] {
            dev.set_clock(leader, shift_s);
            // Slow mode holds each post until the group's time has moved on.
            assert_eq!(date_a_post(&b, group), 0);
        }
    }
}

#[test]
fn a_member_who_stays_connected_learns_that_the_hosts_clocks_were_put_right() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    NODES.iter().for_each(|node| dev.kill(node));
    for node in NODES {
        dev.fit_clock(node, YEAR_S);
        dev.restart(node);
    }
    assert!(date_a_post(&a, group) > 360);

    NODES.iter().for_each(|node| dev.set_clock(node, 0));
    eventually("the time is reset", || date_a_post(&a, group) == 0);
    a.ok(&["invite", "create", group, "--lasts", "1h"]);
    eventually("the invite is listed", || {
        let invites = a.fresh(&["invite", "list", group]);
        invites
            .column("invites", "expires")
            .iter()
            .map(days_off)
            .eq([0])
    });
}

#[test]
fn a_members_clock_that_is_set_after_connecting_ends_no_timeout_and_no_invite() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.restart_with_clock("home-a", 0);
    a.ok(&["invite", "create", group, "--lasts", "1h"]);
    a.ok(&["timeout", group, &b.did(), "1h"]);
    dev.set_clock("home-a", DAY_S);
    let invites = a.fresh(&["invite", "list", group]);
    assert_eq!(invites.column("invites", "id").len(), 1);
    let members = a.fresh(&["members", group]);
    assert!(members.column("members", "timeout_until")[1].is_u64());
}

/// Stops the nodes, restores `backup` with the first authority's key, and starts the result.
fn restore_again(dev: &mut Dev, backup: &Path, operators_shift_s: i64) {
    NODES.iter().for_each(|node| dev.kill(node));
    fs::remove_dir_all(dev.dir().join("restored")).ok();
    dev.set_clock("node-1", operators_shift_s);
    let key = dev.dir().join("authority/host.key");
    let mut command = restoring(dev, backup, &key);
    command.env("LD_PRELOAD", dev.dir().join("clock.so"));
    command.env("CLOCK_SHIFT", dev.dir().join("node-1.clock"));
    assert!(command.output().unwrap().status.success());
    NODES.iter().for_each(|node| start_restored(dev, node));
}

#[test]
fn an_old_backup_is_restored_above_a_serial_and_an_epoch_that_fast_clocks_made() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let backup = dev.dir().join("backup");
    dev.order("node-1", &["backup", backup.to_str().unwrap()]);
    NODES.iter().for_each(|node| dev.kill(node));
    for node in NODES {
        dev.fit_clock(node, YEAR_S);
        dev.restart(node);
    }
    // The operator's clock is as fast as the nodes', and it is the one that sets the epoch.
    let mut recover = Cli::new(dev.dir()).command(&["cluster", "recover", "--accept-loss"]);
    recover.arg("--config").arg(dev.config("node-1"));
    recover.env("LD_PRELOAD", dev.dir().join("clock.so"));
    recover.env("CLOCK_SHIFT", dev.dir().join("node-1.clock"));
    eventually("a new epoch begins", || {
        recover.output().unwrap().status.success()
    });
    let address = &dev.process("node-1").address.clone();
    let mut last = greeting(address);
    assert!(days_off(&(u64::from(last.epoch.unwrap()) * 1000).into()) > 360);

    for operators_shift_s in [YEAR_S, 0] {
        restore_again(&mut dev, &backup, operators_shift_s);
        NODES.iter().for_each(|node| dev.until_ready(node));
        let new = greeting(address);
        assert!(new.epoch > last.epoch);
        assert!(new.warrant.unwrap().serial > last.warrant.unwrap().serial);
        assert_eq!(date_a_post(&a, group), 0);
        last = new;
    }
}

#[test]
fn a_recovery_takes_its_epoch_from_the_operator_and_notes_it_first() {
    let mut dev = Dev::start();
    NODES.iter().for_each(|node| dev.kill(node));
    for node in NODES {
        dev.fit_clock(node, YEAR_S);
        dev.restart(node);
    }
    NODES.iter().for_each(|node| dev.until_ready(node));
    let address = &dev.process("node-1").address.clone();
    let epoch = || greeting(address).epoch.unwrap();
    dev.order("node-1", &["recover", "--accept-loss"]);
    assert_eq!(days_off(&(u64::from(epoch()) * 1000).into()), 0);
    dev.order(
        "node-1",
        &["recover", "--accept-loss", "--above=4000000000"],
    );
    assert_eq!(epoch(), 4_000_000_001);

    for folder in ["authority", "orders"] {
        fs::remove_dir_all(dev.dir().join(folder)).unwrap();
    }
    fs::write(dev.dir().join("orders"), "not a folder").unwrap();
    let refused = dev.operate("node-1", &["recover", "--accept-loss"]);
    assert!(refused.err.contains("could not be noted"), "{refused:?}");
    assert_eq!(epoch(), 4_000_000_001);
}

#[test]
fn restores_get_rising_epochs_whatever_the_clocks_of_their_nodes_say() {
    let mut dev = Dev::start();
    let backup = dev.dir().join("backup");
    dev.order("node-1", &["backup", backup.to_str().unwrap()]);
    let address = &dev.process("node-1").address.clone();
    dev.fit_clock("node-1", 0);
    let mut epochs = Vec::new();
    for operators_shift_s in [0, -YEAR_S, 0] {
        restore_again(&mut dev, &backup, operators_shift_s);
        NODES.iter().for_each(|node| dev.until_ready(node));
        epochs.push(greeting(address).epoch.unwrap());
    }
    // With the operator's clock a year behind, only the note of the first can have placed the second.
    assert_eq!(epochs[1], epochs[0] + 1);
    assert!(epochs[2] > epochs[1]);
}

#[test]
fn a_relay_with_a_wrong_clock_tells_the_hosts_time() {
    let mut dev = Dev::start();
    dev.fit_clock("node-1", YEAR_S);
    let upstream = &dev.process("node-2").address;
    drop(dev.add_relay("relay.toml", upstream));
    let mut start = dev.relay_command("relay.toml", upstream, "127.0.0.1:0");
    start.env("LD_PRELOAD", dev.dir().join("clock.so"));
    start.env("CLOCK_SHIFT", dev.dir().join("node-1.clock"));
    let relay = dev.start_relay_with("relay", start);
    eventually("it has heard", || date_a_greeting(&relay.address) == 0);
}

#[test]
fn a_shard_that_is_a_year_ahead_recovers_by_itself_even_from_a_backup() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let [early, late, noisy] = ["early", "late", "noisy"].map(|name| b.housemate(name));
    let b = b.housemate("slow");
    let group = &a.found_private_with(&[&b, &noisy]);
    let invite = |lasts| {
        let made = a.ok(&["invite", "create", group, "--lasts", lasts]);
        made.text("code")
    };
    a.ok(&["channel", "limit", group, "general", "--slow", "1s"]);
    a.ok(&["group", "set", group, "--open", "false"]);
    a.ok(&["group", "door", group, "--joins-per-minute", "2"]);
    for name in NODES.into_iter().chain(["home-a", "home-b"]) {
        dev.restart_with_clock(name, YEAR_S);
    }
    assert!(date_a_post(&b, group) > 360);
    let code = invite("1h");
    for name in ["one", "two"] {
        let code = invite("1h");
        b.housemate(name).ok(&["join", &code]);
    }
    a.ok(&["timeout", group, &noisy.did(), "1h"]);
    let backup = dev.dir().join("backup");
    dev.order("node-1", &["backup", backup.to_str().unwrap()]);

    for name in NODES.into_iter().chain(["home-a", "home-b"]) {
        dev.kill(name);
        dev.set_clock(name, 0);
    }
    assert_eq!(
        restore(&dev, &backup, &dev.dir().join("authority/host.key")),
        ""
    );
    // The node that names the new epoch is still wrong.
    dev.set_clock("node-1", YEAR_S);
    let mut command = dev.process("node-1").command.clone();
    let config = dev.dir().join("restored/node-1/config.toml");
    command.splice(5.., [format!("--config={}", config.display())]);
    dev.run("node-1", command);
    NODES[1..]
        .iter()
        .for_each(|node| start_restored(&mut dev, node));
    dev.restart("home-a");
    dev.restart("home-b");

    assert_eq!(date_a_post(&b, group), 0);
    assert_eq!(date_a_post(&b, group), 0);
    let epoch = greeting(&dev.process("node-1").address).epoch.unwrap();
    assert_eq!(days_off(&(u64::from(epoch) * 1000).into()), 0);
    assert_eq!(
        noisy.rejected(&["post", group, "general", "me!"]),
        "timed_out"
    );
    let ends = a
        .fresh(&["members", group])
        .column("members", "timeout_until");
    let ends = ends.iter().filter(|end| !end.is_null());
    assert_eq!(Vec::from_iter(ends.map(days_off)), [0]);
    // The loss has ended the earlier invites, and a new one runs by the right time.
    assert_eq!(early.rejected(&["join", &code]), "invite_invalid");
    let code = invite("1h");
    let ends = a
        .fresh(&["invite", "list", group])
        .column("invites", "expires");
    assert_eq!(Vec::from_iter(ends.iter().map(days_off)), [0]);
    early.ok(&["join", &code]);
    late.ok(&["join", &invite("1h")]);
    assert_eq!(a.ok(&["audit", group])["sound"], true);
}

#[test]
fn a_post_from_a_fast_clock_does_not_linger_below_the_newest() {
    let mut dev = Dev::start();
    let a = dev.add_home("ann");
    let group = &a.found_with(&[]);
    dev.restart_with_clock("ann", DAY_S);
    a.ok(&["post", group, "general", "from tomorrow"]);
    dev.set_clock("ann", 0);
    let mut writer = Writer::new(&dev, &a, group);
    let bob = writer.join();
    (0..200).for_each(|_| _ = writer.post(&bob, "chatter", None));
    writer.flush();
    a.fresh(&["read", group]);
    let (mut tab, mut page) = (Tab::open(&a), String::new());
    eventually("the page has loaded", || {
        (_, page) = tab.look(&format!("group={group}&from=end"));
        page.contains("chatter")
    });
    assert!(!page.contains("from tomorrow"));
}

#[test]
fn a_node_whose_clock_says_1970_takes_part_and_names_its_clock() {
    let mut dev = Dev::start();
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap();
    dev.shift_clock("node-2", 60 - now.as_secs() as i64);
    dev.until_ready("node-2");
    eventually("it warns", || {
        !(dev.files_holding("logs/node-2.log", "clock is wrong")).is_empty()
    });
    dev.kill("node-3");
    dev.members().0.found_with(&[]);
}
