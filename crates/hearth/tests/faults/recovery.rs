//! A random history of a cluster under load, then a disaster, and then `hearth cluster recover`.
//!
//! `SEEDS=100..200 cargo test --test faults -- --ignored more_seeds` tries further ones. A seed fixes
//! the operator's steps, but not their timing.

use std::collections::BTreeMap;
use std::{fs, thread};

use hearth_core::wire::call::Log;
use hearth_core::{EditId, GroupId};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::scene::{Fault, Group, Line, Scene, wait_for, wait_until};

/// The ids of each group's entries, in their order.
type Logs = BTreeMap<GroupId, Vec<EditId>>;

struct Story {
    scene: Scene,
    rng: StdRng,
    /// Every group, also those that were founded late and have no traffic.
    groups: Vec<Group>,
    /// The place of the node that is down.
    away: Option<usize>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let scene = Scene::with(rng.random_range(5..=7), 6, |spec| spec.replicas = 3);
        Self {
            groups: scene.groups.clone(),
            scene,
            rng,
            away: None,
        }
    }

    /// The operator's number for the node at `place`.
    fn number(&self, place: usize) -> u64 {
        let name = &self.scene.cluster.nodes[place].process.name;
        name.trim_start_matches("node-").parse().unwrap()
    }

    fn operate(&self, place: usize, words: &str) -> String {
        eprintln!("node {}: {words}", self.number(place));
        self.scene.cluster.operate(place, words).unwrap()
    }

    /// Two of the nodes that are running: one to ask, and one to ask about.
    fn two_running(&mut self) -> [usize; 2] {
        let mut running = self.scene.nodes();
        running.retain(|place| Some(*place) != self.away);
        running.choose_multiple_array(&mut self.rng).unwrap()
    }

    fn overview(&self, place: usize) -> Value {
        wait_for("an overview", || {
            self.scene.cluster.nodes[place].overview().ok()
        })
    }

    /// Waits until the node at `place` holds no shard, and none is moving.
    fn await_empty(&self, asked: usize, place: usize) {
        wait_until("a node's shards to move", || {
            let overview = self.overview(asked);
            let mut nodes = overview["nodes"].as_array().unwrap().iter();
            nodes.any(|it| it["node"] == self.number(place) && it["shards"] == 0)
                && overview["moving"] == 0
        });
    }

    /// Has one node go away, once the last one has caught up.
    fn swap_the_absent(&mut self) {
        if let Some(place) = self.away.take() {
            self.scene.undo(&[place], Fault::Kill);
        }
        self.scene.recover();
        let [_, place] = self.two_running();
        eprintln!("node {} goes away", self.number(place));
        self.scene.inject(&[place], Fault::Kill);
        self.away = Some(place);
    }

    fn step(&mut self) {
        let ([asked, other], away) = (self.two_running(), self.away.unwrap());
        let overview = self.overview(asked);
        let nodes = overview["nodes"].as_array().unwrap().iter();
        let serving = nodes.filter(|it| it["duty"] == "serving" && it["awayS"].is_null());
        let can_spare = serving.count() > 3;
        match self.rng.random_range(0..7) {
            0 => self.swap_the_absent(),
            1 if can_spare => {
                self.operate(asked, &format!("drain {} --no-wait", self.number(other)));
                if self.rng.random() {
                    self.await_empty(asked, other);
                }
            }
            2 if can_spare && self.scene.nodes().len() > 5 => {
                self.operate(asked, &format!("remove {}", self.number(other)));
                self.scene.dismiss(other);
                self.away = Some(away - usize::from(away > other));
            }
            3 | 4 => {
                self.operate(asked, "policy --replace-after 1s");
                self.await_empty(asked, away);
                self.operate(asked, "policy --replace-after 10m");
            }
            5 if self.scene.nodes().len() < 7 => {
                eprintln!("a node joins");
                self.scene.cluster.grow(asked, "").unwrap();
            }
            _ => self.groups.extend(self.scene.found(2)),
        }
        self.scene.progress();
    }

    /// Cuts every node off from the others, and gives what each has committed by itself.
    fn take_stock(&mut self) -> Vec<Logs> {
        let all = self.scene.nodes();
        self.scene.inject(&all, Fault::Isolate);
        self.scene.traffic.stop();
        self.scene.undo(self.away.take().as_slice(), Fault::Kill);
        let this = &*self;
        let of = |place: usize| {
            // A replica answers only once its peers have had their chance to speak.
            wait_until("a node to answer alone", || {
                let status = this.scene.cluster.nodes[place].status().unwrap_or_default();
                let shards = status["shards"].as_array().into_iter().flatten();
                let mut voters = shards.filter(|it| it["replica"]["votes"] == true);
                !status.is_null() && voters.all(|it| it["answers"] == true)
            });
            this.logs(place, true)
        };
        side_by_side(&all, |place| of(*place))
    }

    /// The logs that a node gives. Unless they `may_be_stale`, it must give all.
    fn logs(&self, place: usize, may_be_stale: bool) -> Logs {
        let of = |group: &Group| {
            let read = || read_log(&self.scene, place, group.id, may_be_stale);
            match may_be_stale {
                true => Some((group.id, read()?)),
                false => Some((group.id, wait_for("a fresh log", read))),
            }
        };
        side_by_side(&self.groups, of)
            .into_iter()
            .flatten()
            .collect()
    }

    /// Chooses two or more nodes, such that the rest still have every group.
    fn victims(&mut self, stock: &[Logs]) -> Vec<usize> {
        let (mut order, mut victims) = (self.scene.nodes(), Vec::new());
        order.shuffle(&mut self.rng);
        let most = self.rng.random_range(2..order.len() - 1);
        for place in order {
            victims.push(place);
            if victims.len() > most || longest(stock, &victims).len() < self.groups.len() {
                victims.pop();
            }
        }
        victims
    }

    /// Ends a group's seal for good. Its owner has no personal server that could report.
    fn waive_seal(&self, asked: usize, group: GroupId) {
        let operate = |words: &str| self.scene.cluster.operate(asked, words).unwrap_or_default();
        wait_until("a seal to end", || {
            let listed = operate(&format!("seals {group}"));
            let names = (listed.lines()).filter_map(|it| it.strip_prefix("  ")?.split(' ').next());
            let waive = String::from_iter(names.map(|name| format!(" --waive {name}")));
            operate(&format!("unseal {group}{waive}")).contains("Nothing is sealed")
        });
    }

    /// Checks that all nodes become ready and have one log, which begins with `kept`. Gives that log.
    fn check(&mut self, kept: &Logs) -> Logs {
        self.scene
            .cluster
            .wait_until_ready(std::time::Duration::from_secs(120))
            .unwrap();
        let all = side_by_side(&self.scene.nodes(), |place| self.logs(*place, false));
        for (logs, place) in all.iter().zip(0..) {
            for (group, kept) in kept {
                let (node, log) = (self.number(place), &logs[group]);
                let (has, had) = (log.len(), kept.len());
                assert!(
                    log.starts_with(kept),
                    "node {node}'s {has} entries of {group} lack some of {had}"
                );
            }
        }
        longest(&all, &[])
    }
}

fn side_by_side<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|it| scope.spawn(|| work(it))));
        threads.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

fn read_log(
    scene: &Scene,
    place: usize,
    group: GroupId,
    may_be_stale: bool,
) -> Option<Vec<EditId>> {
    let mut ids = Vec::new();
    loop {
        let log: Log = scene.query(place, &format!("getLog?group={group}&after={}", ids.len()))?;
        (may_be_stale || !log.stale).then_some(())?;
        if let Some(frame) = log.frame {
            let entries = frame
                .entries(&frame.header.unverified().unwrap(), None)
                .unwrap();
            ids.extend(entries.iter().map(|it| it.entry.id));
        }
        if ids.len() as u64 >= log.seq {
            return Some(ids);
        }
    }
}

/// Each group's longest log on any node but those `left_out`. All its others must be a part of that.
fn longest(all: &[Logs], left_out: &[usize]) -> Logs {
    let mut longest = Logs::new();
    let counted = all.iter().zip(0..).filter(|it| !left_out.contains(&it.1));
    for (group, log) in counted.flat_map(|(logs, _)| logs) {
        let known = longest.entry(*group).or_default();
        assert!(
            log.starts_with(known) || known.starts_with(log),
            "{group} has two logs"
        );
        known.extend(log.iter().skip(known.len()));
    }
    longest
}

/// Unless `settles`, each old disk comes back as soon as every node says that it is ready.
fn tell(seed: u64, settles: bool) {
    eprintln!("seed {seed}");
    let mut story = Story::new(seed);
    story.swap_the_absent();
    story.scene.progress();
    (0..story.rng.random_range(2..=4)).for_each(|_| story.step());

    let stock = story.take_stock();
    let (all, victims) = (story.scene.nodes(), story.victims(&stock));
    let numbers = Vec::from_iter(victims.iter().map(|it| story.number(*it)));
    eprintln!("nodes {numbers:?} lose their disks");
    let scene = &mut story.scene;
    scene.inject(&all, Fault::Kill);
    let old_disk = |scene: &Scene, place| scene.data(place).with_file_name("unmounted");
    for &place in &victims {
        fs::rename(scene.data(place), old_disk(scene, place)).unwrap();
    }
    scene.undo(&all, Fault::Isolate);
    scene.undo(&all, Fault::Kill);
    let asked = *all.choose(&mut story.rng).unwrap();
    wait_until("all nodes to link", || {
        let linked = |node: &hearth_load::cluster::Node| {
            node.status().ok()?["linked"].as_array().map(Vec::len)
        };
        (story.scene.cluster.nodes.iter()).all(|node| linked(node) == Some(all.len() - 1))
    });
    // A removal may have replaced the key while a node was away, and there is no thief.
    story.operate(asked, "recover --accept-loss --replaced-keys safe");
    story.check(&longest(&stock, &victims));

    // A newcomer joins every group, so each takes writes, and has an entry that no old disk has.
    side_by_side(&story.groups, |group| story.waive_seal(asked, group.id));
    story.scene.groups = story.groups.clone();
    drop(story.scene.member(&Line::default(), asked));
    let mut kept = story.check(&Logs::new());
    for &place in &victims {
        let scene = &mut story.scene;
        if settles {
            wait_until("every shard to settle", || {
                let overview = scene.cluster.nodes[asked].overview().unwrap_or_default();
                ["moving", "leaderless", "short"]
                    .iter()
                    .all(|it| overview[it] == 0)
            });
        }
        scene.inject(&[place], Fault::Kill);
        fs::remove_dir_all(scene.data(place)).unwrap();
        fs::rename(old_disk(scene, place), scene.data(place)).unwrap();
        scene.undo(&[place], Fault::Kill);
        kept = story.check(&kept);
    }
    story.scene.found(1);
}

#[test]
fn a_recovery_keeps_all_that_any_disk_had_with_seed_1() {
    tell(1, false);
}

#[test]
fn a_recovery_keeps_all_that_any_disk_had_with_seed_2() {
    tell(2, true);
}

#[test]
fn a_recovery_keeps_all_that_any_disk_had_with_seed_3() {
    tell(3, true);
}

#[test]
#[ignore = "it runs the seeds that SEEDS names"]
fn more_seeds() {
    let seeds = std::env::var("SEEDS").unwrap();
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(|seed| tell(seed, seed % 3 != 1));
}
