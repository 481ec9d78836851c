//! A cluster of real processes, with writers and readers at work on it. Nodes count from 0.

mod book;
pub(crate) mod files;
mod line;
mod member;
mod operator;
mod reader;
mod traffic;
mod turn;
mod verify;

use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use hearth_client::{Address, Network, Start};
use hearth_core::{Action, EditId, GroupId, Profile, PublicKey, Seq};
use hearth_load::check::{NodeLogs, Outage};
use hearth_load::cluster::{Cluster, Node, Spec};
pub(crate) use hearth_load::workload::FaultKind as Fault;
use tokio::runtime::Runtime;

pub(crate) use self::book::Book;
pub(crate) use self::line::{Flow, Line};
pub(crate) use self::member::Member;
pub(crate) use self::reader::Reader;
use self::traffic::Traffic;
use self::turn::Turn;

/// How long anything that should happen may take, on a slow and busy machine.
const PATIENCE: Duration = Duration::from_secs(60);
const GROUPS: usize = 3;
/// How many more entries show that a group is taking writes.
const PROGRESS: Seq = 30;

/// Waits until `found` gives something.
#[track_caller]
pub(crate) fn wait_for<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        sleep(Duration::from_millis(20));
    }
}

/// Waits until `holds` does.
#[track_caller]
pub(crate) fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

pub(crate) fn pass_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds));
}

/// A public group, and its one channel.
#[derive(Clone, Copy)]
pub(crate) struct Group {
    pub(crate) id: GroupId,
    pub(crate) channel: EditId,
}

/// Fields are dropped in order: clients, then nodes, then their files.
pub(crate) struct Scene {
    pub(crate) traffic: Traffic,
    pub(crate) groups: Vec<Group>,
    pub(crate) book: Arc<Book>,
    writers: Vec<Member>,
    readers: Vec<Reader>,
    outages: Vec<Outage>,
    logs: NodeLogs,
    runtime: Runtime,
    pub(crate) cluster: Cluster,
    folder: tempfile::TempDir,
    _turn: Turn,
}

impl Scene {
    /// Nodes that all hold every group.
    pub(crate) fn new(replicas: usize) -> Self {
        Self::with(replicas, GROUPS, |_| {})
    }

    /// The same, with a file system for each node; or nothing, where none can be mounted.
    pub(crate) fn on_volumes(replicas: usize) -> Option<Self> {
        let folder = tempfile::tempdir().unwrap();
        if let Err(why) = hearth_load::cluster::Volume::open(&folder.path().join("probe"), 1 << 30)
        {
            assert!(
                std::env::var_os("CI").is_none(),
                "CI must run this story: {why:#}"
            );
            // Written past the test harness, which would hide it.
            let notice = format!("SKIPPED {}: {why:#}\n", std::thread::current().name()?);
            std::io::Write::write_all(&mut std::io::stderr(), notice.as_bytes()).unwrap();
            return None;
        }
        Some(Self::with(replicas, GROUPS, |spec| spec.volumes = true))
    }

    pub(crate) fn with(nodes: usize, groups: usize, change: impl FnOnce(&mut Spec)) -> Self {
        let turn = Turn::wait();
        let folder = tempfile::tempdir().unwrap();
        let hearth = Path::new(env!("CARGO_BIN_EXE_hearth"));
        let mut spec = Spec::plain(hearth, &folder.path().join("cluster"), nodes as u32);
        spec.proxies = Some(Duration::ZERO);
        change(&mut spec);
        let cluster = Cluster::start(&spec).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let mut scene = Self {
            traffic: Traffic::default(),
            groups: Vec::new(),
            book: Arc::new(Book::new(&folder.path().join("history"))),
            writers: Vec::new(),
            readers: Vec::new(),
            outages: Vec::new(),
            logs: logs_of(&cluster, &runtime),
            runtime,
            cluster,
            folder,
            _turn: turn,
        };
        scene.populate(groups);
        scene
    }

    /// Founds the groups, and sets a writer and a reader to work at each node.
    fn populate(&mut self, groups: usize) {
        self.groups = self.found(groups);
        for node in self.nodes() {
            self.writers.push(self.member(&Line::default(), node));
            self.reader(
                &Line::default(),
                node,
                self.groups[node % groups],
                Start::Beginning,
            );
        }
        self.traffic = Traffic::start(self.writers.clone(), self.groups.clone());
        self.progress();
    }

    /// Founds groups that nobody writes to yet.
    pub(crate) fn found(&self, groups: usize) -> Vec<Group> {
        let host = self.host();
        let founder = self.stranger(&Line::default(), 0);
        let found = |number| {
            let profile = Profile {
                name: format!("Group {number}"),
                about: String::new(),
                public: true,
                open: true,
            };
            let id = founder
                .write(None, Action::Found { host, profile }, None)
                .group;
            let name = "general".into();
            let channel = founder.write(Some(id), Action::CreateChannel { name }, None);
            founder.await_saved(&channel);
            Group {
                id,
                channel: channel.draft.id,
            }
        };
        (0..groups).map(found).collect()
    }

    fn host(&self) -> PublicKey {
        let nodes = &self.cluster.nodes;
        let mut status = wait_for("a status", || {
            nodes.iter().find_map(|node| node.status().ok())
        });
        serde_json::from_value(status["host"].take()).unwrap()
    }

    pub(crate) fn nodes(&self) -> Vec<usize> {
        (0..self.cluster.nodes.len()).collect()
    }

    pub(crate) fn majority(&self) -> usize {
        self.cluster.nodes.len() / 2 + 1
    }

    /// The group that stories are about.
    pub(crate) fn group(&self) -> Group {
        self.groups[0]
    }

    /// The node that leads that group.
    pub(crate) fn leader(&self) -> usize {
        wait_for("a leader", || {
            self.cluster.placement(self.group().id).ok()?.leader
        }) - 1
    }

    /// All the nodes, with that group's leader first.
    pub(crate) fn leader_first(&self) -> Vec<usize> {
        let mut nodes = self.nodes();
        nodes.rotate_left(self.leader());
        nodes
    }

    pub(crate) fn data(&self, node: usize) -> &Path {
        &self.cluster.nodes[node].data
    }

    pub(crate) fn address(&self, node: usize) -> Address {
        self.cluster.node_urls()[node].parse().unwrap()
    }

    fn network(&self, line: &Line) -> Network {
        let servers = self.nodes().into_iter().map(|node| self.address(node));
        Network::new(servers.collect()).with_dialer(Arc::new(line.clone()))
    }

    fn stranger(&self, line: &Line, node: usize) -> Member {
        Member::new(self.runtime.handle(), &self.book, self.network(line), node)
    }

    /// A new member of every group, who tries `node` first.
    pub(crate) fn member(&self, line: &Line, node: usize) -> Member {
        let member = self.stranger(line, node);
        for group in &self.groups {
            member.save(group.id, Action::Join { invitation: None });
        }
        member
    }

    /// A new reader, who tries `node` first and stays to the end.
    pub(crate) fn reader(
        &mut self,
        line: &Line,
        node: usize,
        group: Group,
        start: Start,
    ) -> Reader {
        let network = self.network(line);
        let reader = Reader::new(
            self.runtime.handle(),
            &self.book,
            network,
            node,
            group.id,
            start,
        );
        self.readers.push(reader.clone());
        reader
    }

    /// Has a node join, and gives its place.
    pub(crate) fn grow(&mut self, zone: &str) -> usize {
        let place = self.cluster.grow(0, zone).unwrap();
        self.logs = logs_of(&self.cluster, &self.runtime);
        place
    }

    /// Stops counting a node as one of the cluster. Those after it move up a place.
    pub(crate) fn dismiss(&mut self, place: usize) -> Node {
        let node = self.cluster.nodes.remove(place);
        self.logs = logs_of(&self.cluster, &self.runtime);
        node
    }

    pub(crate) fn inject(&mut self, nodes: &[usize], fault: Fault) {
        self.cluster.inject(nodes, fault, Duration::ZERO).unwrap();
    }

    pub(crate) fn undo(&mut self, nodes: &[usize], fault: Fault) {
        for &node in nodes {
            self.cluster.nodes[node].undo(fault).unwrap();
        }
    }

    /// Runs `story`, in which no group may decide anything or confirm that it is current.
    pub(crate) fn without_majority<T>(&mut self, story: impl FnOnce(&mut Self) -> T) -> T {
        let from_us = self.book.now_us();
        let outcome = story(self);
        let (groups, to_us) = (None, self.book.now_us());
        self.outages.push(Outage {
            groups,
            from_us,
            to_us,
        });
        outcome
    }

    /// The highest number that the writers have been given in a group.
    pub(crate) fn saved(&self, group: Group) -> Seq {
        let numbers = self
            .writers
            .iter()
            .map(|writer| writer.highest_saved(group.id));
        numbers.max().unwrap_or(0)
    }

    /// Waits until every group has saved some more edits.
    #[track_caller]
    pub(crate) fn progress(&mut self) {
        let goals: Vec<_> = self
            .groups
            .iter()
            .map(|&group| (group, self.saved(group) + PROGRESS))
            .collect();
        wait_until("writes to be saved", || {
            assert_eq!(self.cluster.deaths(), [""; 0]);
            goals.iter().all(|&(group, goal)| self.saved(group) >= goal)
        });
    }

    /// Waits until every node is ready and votes in all its shards, and writes go on.
    #[track_caller]
    pub(crate) fn recover(&mut self) {
        self.cluster.wait_until_ready(PATIENCE).unwrap();
        wait_until("every replica to vote", || {
            assert_eq!(self.cluster.deaths(), [""; 0]);
            self.cluster
                .nodes
                .iter()
                .all(|node| unsettled(node).is_empty())
        });
        self.progress();
    }
}

fn logs_of(cluster: &Cluster, runtime: &Runtime) -> NodeLogs {
    let urls = cluster.node_urls().into_iter();
    let each = urls.map(|url| Network::new(vec![url.parse().unwrap()]));
    NodeLogs::new(runtime.handle().clone(), each.collect(), Box::new(|_| None))
}

/// What a node says of each of its shards that is not back to normal.
fn unsettled(node: &Node) -> Vec<String> {
    let status = match node.status() {
        Ok(status) => status,
        Err(error) => return vec![format!("no status: {error}")],
    };
    let is_normal = |shard: &&serde_json::Value| {
        let (replica, holders) = (&shard["replica"], shard["replicas"].as_array().unwrap());
        let votes = [&shard["answers"], &replica["votes"], &replica["settled"]]
            .iter()
            .all(|it| **it == true);
        !shard["leader"].is_null() && (votes || !holders.contains(&status["node"]))
    };
    let shards = status["shards"].as_array().unwrap().iter();
    shards
        .filter(|shard| !is_normal(shard))
        .map(|shard| shard.to_string())
        .collect()
}

impl Drop for Scene {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in &self.cluster.nodes {
                eprintln!("--- {}\n{}", node.process.name, node.process.last_words());
                unsettled(node)
                    .iter()
                    .take(3)
                    .for_each(|shard| eprintln!("{shard}"));
            }
        }
    }
}
