//! Steps that the stories about peers share.

use std::fs;
use std::process::Command;

use hearth_core::{Device, Did, Hash, SecretKey};
use serde_json::Value;

use super::{Cli, Dev, Fields, NODES, agent, eventually};

impl Dev {
    /// A thin link to the first node's port for clients, with the ways up and down.
    pub(crate) fn thin_link(&self) -> (std::net::SocketAddr, [std::sync::Arc<super::Narrows>; 2]) {
        let node = self.process("node-1").address.rsplit('/').next().unwrap();
        super::thin_link(node.parse().unwrap())
    }

    /// Starts a personal server, and pairs it with the member on `old`.
    pub(crate) fn add_paired(&mut self, old: &Cli, name: &str) -> Cli {
        let new = self.add_home(name);
        let paired = new.ok(&["pair", &old.ok(&["pair"]).text("code")]);
        assert!(paired["peer"]["last"]["error"].is_null(), "{paired}");
        new
    }

    /// Adds an option to a process's command, from its next start on.
    pub(crate) fn add_option(&mut self, name: &str, option: &str) {
        let process = self.processes.iter_mut().find(|it| it.name == name);
        process.unwrap().command.push(option.into());
    }

    /// Takes one away.
    pub(crate) fn drop_option(&mut self, name: &str, option: &str) {
        let process = self.processes.iter_mut().find(|it| it.name == name);
        (process.unwrap().command).retain(|it| !it.starts_with(option));
    }

    /// Sets a process's clock off by so many seconds, and restarts it.
    pub(crate) fn shift_clock(&mut self, name: &str, seconds: i64) {
        self.preload(name, include_str!("clock.c"), &format!("-DSHIFT={seconds}"));
        self.go_online(name);
    }

    /// Builds a library from C, with one definition, which a process loads from its next start on.
    pub(crate) fn preload(&mut self, name: &str, code: &str, define: &str) {
        let (source, library) = (
            self.dir().join("preload.c"),
            self.dir().join(format!("{name}-preload.so")),
        );
        fs::write(&source, code).unwrap();
        let mut build = Command::new("cc");
        build.args(["-shared", "-fPIC", define, "-o"]);
        assert!(build.arg(&library).arg(source).status().unwrap().success());
        let preload = ["env".into(), format!("LD_PRELOAD={}", library.display())];
        let process = self.processes.iter_mut().find(|it| it.name == name);
        process.unwrap().command.splice(..0, preload);
    }

    /// Copies the folder of a personal server that is not running.
    pub(crate) fn back_up(&self, name: &str) {
        self.copy(name, &format!("{name}.backup"));
    }

    /// Puts that copy back. For a node it stands for an image of the whole machine.
    pub(crate) fn restore(&self, name: &str) {
        if NODES.contains(&name) {
            self.empty_memory(name);
        }
        fs::remove_dir_all(self.dir().join(name)).unwrap();
        self.copy(&format!("{name}.backup"), name);
    }

    fn copy(&self, from: &str, to: &str) {
        let copied = Command::new("cp")
            .args(["-Rp", from, to])
            .current_dir(self.dir())
            .status();
        assert!(copied.unwrap().success());
    }

    /// The node that leads a group.
    pub(crate) fn leader(&self, group: &str) -> &'static str {
        let admin = self.process("node-1").admin.as_ref().unwrap();
        let mut leader = None;
        eventually("the group has a leader", || {
            let reply = agent().get(format!("http://{admin}/groups/{group}")).call();
            let placement: Value =
                serde_json::from_reader(reply.unwrap().into_body().into_reader()).unwrap();
            leader = placement["leader"].as_u64();
            leader.is_some()
        });
        NODES[leader.unwrap() as usize - 1]
    }

    /// What a node answers to an anonymous XRPC query.
    pub(crate) fn xrpc(&self, query: &str) -> Value {
        let node = &self.process("node-2").address;
        let reply = agent()
            .get(format!("http://{node}/xrpc/example.hearth.{query}"))
            .call();
        serde_json::from_reader(reply.unwrap().into_body().into_reader()).unwrap()
    }

    /// Waits until no file under `folder` holds `text`.
    #[track_caller]
    pub(crate) fn until_erased(&self, folder: &str, text: &str) {
        eventually("it is on no disk", || {
            self.files_holding(folder, text).is_empty()
        });
    }

    /// Takes every text and file from the nodes, as an earlier release took those of a hidden post.
    pub(crate) fn empty_caches(&mut self) {
        for node in NODES {
            self.kill(node);
            std::fs::remove_dir_all(self.process(node).dir.join("data/bodies")).unwrap();
        }
        NODES.iter().for_each(|node| self.restart(node));
        NODES.iter().for_each(|node| self.until_ready(node));
    }
}

impl Cli {
    /// Founds a private group that `others` join. All of them then hold a view that lists the rest.
    pub(crate) fn found_private_with(&self, others: &[&Self]) -> String {
        let group = self
            .ok(&["group", "create", "Back room", "--open"])
            .text("group");
        others
            .iter()
            .for_each(|other| drop(other.ok(&["join", &group])));
        for member in others.iter().chain([&self]) {
            member.fresh(&["members", &group]);
        }
        group
    }

    pub(crate) fn peer_address(&self) -> String {
        self.ok(&["peer", "address"]).text("address")
    }

    /// Adds another server as a peer, which syncs with it. Returns what that did.
    #[track_caller]
    pub(crate) fn add_peer(&self, other: &Self) -> Value {
        let met = self.ok(&["peer", "add", &other.peer_address()])["last"].take();
        assert!(met["error"].is_null(), "{met}");
        met
    }

    /// The same, and never dials it again.
    #[track_caller]
    pub(crate) fn meet_once(&self, other: &Self) -> Value {
        let met = self.add_peer(other);
        self.ok(&["peer", "remove", &other.peer_address()]);
        met
    }

    /// How many edits the server carries for others.
    pub(crate) fn carrying(&self) -> Value {
        self.ok(&["peer", "list"])["carrying"].take()
    }

    /// The texts of "general" in a read that must be stale.
    #[track_caller]
    pub(crate) fn stale_texts(&self, group: &str) -> Vec<Value> {
        let read = self.ok(&["read", group]);
        assert_eq!(read["stale"], true);
        read.column("posts", "text")
    }

    /// Each of the member's edits with what became of it, in order of id.
    pub(crate) fn fates(&self) -> Vec<[Value; 4]> {
        let outbox = self.ok(&["outbox"]);
        let row = |edit: &Value| ["id", "status", "seq", "reason"].map(|key| edit[key].clone());
        let mut rows: Vec<_> = outbox["edits"]
            .as_array()
            .unwrap()
            .iter()
            .map(row)
            .collect();
        rows.sort_by_key(|[id, ..]| id.to_string());
        rows
    }

    /// The texts of the member's records in a group, sorted.
    pub(crate) fn records(&self, group: &str) -> Vec<String> {
        let texts = self
            .ok(&["records", "--group", group])
            .column("records", "text");
        let mut texts: Vec<String> = texts.iter().map(|it| it.as_str().unwrap().into()).collect();
        texts.sort();
        texts
    }

    /// The member's root key, from its file.
    pub(crate) fn root(&self) -> Device {
        Device::root(
            self.secret(
                &self
                    .did()
                    .parse::<Did>()
                    .unwrap()
                    .root_key()
                    .unwrap()
                    .to_string(),
            ),
        )
    }

    /// What the server signs with for the member.
    pub(crate) fn device(&self) -> Device {
        let key = self.secret(&self.ok(&["whoami"]).text("device"));
        Device::granted(&self.root().key, key)
    }

    /// The secret of one of the server's keys.
    pub(crate) fn secret(&self, key: &str) -> SecretKey {
        let seed = fs::read_to_string(self.home.join(format!("keys/{key}.key"))).unwrap();
        SecretKey::from_seed(&seed.trim().parse::<Hash>().unwrap().0)
    }
}
