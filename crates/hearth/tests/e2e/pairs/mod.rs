//! Members' records through random sequences of events, since most faults come where two features meet.
//!
//! Three members begin on one shared personal server, the *house*, whose disk is small. A moderator on
//! another server owns a public group and a private one. A seed draws the [events], though not their timing.
//! Each seed is told again with more [features](Features), so that a new kind of event makes no older one rarer.
//! Each `flush` that exits with 0 is [checked](checks) at once, and everything is at the end.
//!
//! `PAIRS_SEEDS=100..300 PAIRS_JOBS=8 cargo test -p hearth --test e2e pairs:: -- --nocapture` runs other seeds.

mod checks;
mod events;

use std::collections::BTreeMap;
use std::sync::Mutex;

use hearth_load::cluster::Volume;
use rand::prelude::*;
use tempfile::TempDir;

use crate::harness::{Cli, Dev, Fields, skip};

const EVENTS: usize = 30;
const HOUSE: &str = "house";
const MODERATOR: &str = "home-b";
/// Which of the groups has the private channel, and the role that it is for.
const STAFFED: usize = 2;
const ROLE: &str = "staff";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Features {
    Basic,
    /// There are also reports, and a third group whose `general` is a private channel.
    PrivateChannel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Power {
    Off,
    /// It runs and reaches its peers, but not the host.
    Offline,
    Online,
}

#[derive(Clone)]
struct Device {
    server: String,
    key: String,
    cli: Cli,
}

struct Member {
    did: String,
    phrase: String,
    /// One, or two that are paired. The first listens for peers.
    devices: Vec<Device>,
    /// Whether the house has erased their records.
    is_evicted: bool,
}

/// What the members have been told of a post.
#[derive(Clone, Debug, Default)]
struct Post {
    owner: usize,
    group: String,
    uri: String,
    /// The text of each version, in the order of writing. None is a part of any other text.
    texts: Vec<String>,
    /// The last of those that was said to be saved.
    saved: Option<usize>,
    /// The path of its file, and what that holds.
    file: Option<(String, String)>,
    is_retracted: bool,
    may_be_hidden: bool,
    was_hidden: bool,
    /// Whether its owner lost every device and the host never had it.
    is_forfeit: bool,
}

struct Story {
    dev: Dev,
    _disk: Volume,
    /// For files and exports, which no server can erase.
    outside: TempDir,
    rng: SmallRng,
    moderator: Cli,
    features: Features,
    groups: Vec<String>,
    members: Vec<Member>,
    servers: BTreeMap<String, Power>,
    posts: Vec<Post>,
    /// The group and the reason of each report that was saved.
    reports: Vec<(String, String)>,
    /// Makes names and texts differ.
    serial: usize,
    is_restored: bool,
    /// The servers that have been given a phrase since then.
    confirmed: Vec<String>,
    /// What has happened, for a failure's message.
    diary: Vec<String>,
}

impl Story {
    fn begin(seed: u64, features: Features) -> Self {
        let mut dev = Dev::start();
        dev.kill("home-a");
        let disk = Volume::open(&dev.dir().join(HOUSE), 32 << 20).unwrap();
        let (house, moderator) = (dev.add_home(HOUSE), dev.members().1);
        house.housemate("operator");
        let residents = ["ann", "bo", "cy"].map(|name| house.housemate(name));
        let all = &residents.each_ref();
        let mut groups = vec![moderator.found_with(all), moderator.found_private_with(all)];
        groups.extend((features == Features::PrivateChannel).then(|| moderator.found_with(all)));
        let member = |cli: &Cli| {
            let phrase = cli.ok(&["key", "phrase"]).text("phrase");
            let (did, devices) = (cli.did(), vec![Device::new(HOUSE, cli.typing(&phrase))]);
            Member {
                did,
                phrase,
                devices,
                is_evicted: false,
            }
        };
        // For odd seeds a restore can lose the channel itself.
        let mut steps: [&dyn Fn(); 2] = [
            &|| _ = (groups.get(STAFFED)).map(|it| open_private_channel(&moderator, it, all)),
            &|| dev.back_up_host(),
        ];
        steps.rotate_left(seed as usize % 2);
        steps.iter().for_each(|step| step());
        Self {
            dev,
            _disk: disk,
            outside: tempfile::tempdir().unwrap(),
            rng: SmallRng::seed_from_u64(seed),
            moderator,
            features,
            groups,
            members: residents.iter().map(member).collect(),
            servers: [(HOUSE.into(), Power::Online)].into(),
            posts: Vec::new(),
            reports: Vec::new(),
            serial: 0,
            is_restored: false,
            confirmed: Vec::new(),
            diary: vec![format!("The story of seed {seed}, {features:?}:")],
        }
    }

    /// A word that no other call gives.
    fn word(&mut self, kind: &str) -> String {
        self.serial += 1;
        format!("{kind}-{:04}", self.serial)
    }

    /// Kills a personal server and starts it so, unless it is so already.
    fn switch(&mut self, server: &str, to: Power) {
        let from = self.servers.insert(server.into(), to).unwrap();
        if from == to {
            return;
        }
        self.diary.push(format!("{server} is {to:?}"));
        if from != Power::Off {
            self.dev.kill(server);
        }
        match to {
            Power::Off => {}
            Power::Offline => self.dev.restart_offline(server),
            Power::Online => self.dev.restart(server),
        }
    }
}

/// Puts a private channel in the place of a group's first.
fn open_private_channel(owner: &Cli, group: &str, holders: &[&Cli]) {
    owner.ok(&["role", "create", group, ROLE]);
    for holder in holders {
        owner.ok(&["role", "give", group, ROLE, &holder.did()]);
    }
    owner.ok(&["channel", "rename", group, "general", "lobby"]);
    owner.ok(&["channel", "create", group, "general", "--role", ROLE]);
    holders.iter().for_each(|it| _ = it.texts(group));
}

impl Device {
    fn new(server: &str, cli: Cli) -> Self {
        let (server, key) = (server.into(), cli.ok(&["whoami"]).text("device"));
        Self { server, key, cli }
    }
}

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.diary.join("\n  "));
        }
    }
}

/// Returns whether a seed passes, and says so.
fn passes(seed: u64, features: Features) -> bool {
    let run = move || {
        let mut story = Story::begin(seed, features);
        (0..6).for_each(|it| story.post(it % 3));
        (0..EVENTS).for_each(|_| story.draw_event());
        story.end()
    };
    let thread = std::thread::Builder::new().name(format!("seed {seed}"));
    let outcome = thread.spawn(run).unwrap().join();
    println!("seed {seed} {}", outcome.as_deref().unwrap_or("FAILED"));
    outcome.is_ok()
}

#[test]
fn no_sequence_of_events_strands_a_record_or_keeps_a_retracted_one() {
    tell_all(Features::Basic);
}

#[test]
fn no_sequence_with_reports_and_a_private_channel_strands_a_record_or_keeps_a_retracted_one() {
    tell_all(Features::PrivateChannel);
}

fn tell_all(features: Features) {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can mount a disk");
    }
    let seeds = std::env::var("PAIRS_SEEDS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").expect("seeds such as 100..300");
    let seeds = Mutex::new(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let jobs = std::env::var("PAIRS_JOBS").map_or(3, |it| it.parse().unwrap());
    let work = || {
        let own = std::iter::from_fn(|| seeds.lock().unwrap().next());
        Vec::from_iter(own.filter(|seed| !passes(*seed, features)))
    };
    let failed = std::thread::scope(|scope| {
        let workers = Vec::from_iter((0..jobs).map(|_| scope.spawn(work)));
        Vec::from_iter(workers.into_iter().flat_map(|it| it.join().unwrap()))
    });
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
