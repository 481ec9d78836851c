//! `hearth host`: a community from one command.

mod acme;
mod community;
mod directives;
mod losses;
mod page;
mod supervising;

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use self::community::{Community, GROUP};
use crate::harness::{Cli, Fields, HEARTH, Visitor, eventually, is_ours};

const NODE_PATH: &str = "/xrpc/example.hearth.describeServer";

impl Community {
    /// Another personal server, which reaches the node through the HTTPS port.
    fn own_server(&mut self) -> Cli {
        let options = [
            format!("--server={}", self.origin()),
            format!("--ca={}", self.path("chain.pem").display()),
        ];
        self.dev.add_home_with("outsider", &options)
    }

    /// A member of such a server, who has joined.
    fn outsider(&mut self, invite: &str) -> Cli {
        let outsider = self.own_server();
        outsider.ok(&["join", invite]);
        outsider
    }

    /// Adds two nodes, while `member` posts further `texts`.
    fn grow(&mut self, authority: &Path, member: &Visitor, texts: &mut Vec<String>) {
        for name in ["node-2", "node-3"] {
            let token = self.operate(&["token", "--authority", authority.to_str().unwrap()]);
            let [client, peer, admin] = [(); 3].map(|()| self.dev.reserve_port());
            let node = format!(
                "{client},{peer},{admin},url=wss://localhost:{}",
                client.port()
            );
            let mut join = Command::new(HEARTH);
            join.args([
                "cluster",
                "join",
                "--token",
                token.out.trim(),
                "--node",
                &node,
            ]);
            join.args(self.tls_options()).arg("--dir");
            let joined = join.arg(self.path(name)).output().unwrap();
            assert!(joined.status.success(), "{token:?} {joined:?}");
            let config = self.path(name).join("config.toml");
            let mut start = Command::new(HEARTH);
            self.dev
                .keep_running(name, start.args(["server", "--config"]).arg(config));
        }
        eventually("every shard is on all three", || {
            texts.push(format!("meanwhile {}", texts.len()));
            member.post(GROUP, texts.last().unwrap());
            self.look("/cluster").is_some_and(|it| {
                let shards = it.column("nodes", "shards");
                it["atRest"] == true
                    && shards.len() == 3
                    && shards.iter().all(|n| *n == it["shards"])
            })
        });
    }

    /// The host's child that runs `subcommand`.
    fn child(&self, subcommand: &str) -> Option<Pid> {
        let tasks = fs::read_dir(format!(
            "/proc/{}/task",
            self.dev.pid("host").as_raw_nonzero()
        ));
        let lists =
            (tasks.ok()?.flatten()).flat_map(|it| fs::read_to_string(it.path().join("children")));
        let lists = String::from_iter(lists);
        let runs_it = |pid: &&str| {
            let words = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            words.split('\0').nth(1) == Some(subcommand)
        };
        Pid::from_raw(lists.split_whitespace().find(runs_it)?.parse().ok()?)
    }

    /// What a run says that must fail.
    fn refusal(&self) -> String {
        let output = self.command().output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    }
}

#[test]
fn the_printed_links_let_in_the_owner_and_a_newcomer_and_a_second_run_keeps_both() {
    let mut community = Community::new();
    community.start();
    let mut owner = community.visitor();
    owner.open(&community.link("/#key=").unwrap()).unwrap();
    owner.post(GROUP, "welcome");
    let newcomer = community.newcomer("Birch");
    newcomer.post(GROUP, "hello");
    let outsider = community.outsider(&community.link("/join").unwrap());
    outsider.post(GROUP, "from afar");
    assert_eq!(outsider.rejected(&["group", "create", "Mine"]), "refused");

    community.stop();
    community.start();
    assert_eq!(community.link("/"), None, "a log is no place for a link");
    newcomer.post(GROUP, "again");
    assert_eq!(
        outsider.texts(GROUP),
        ["welcome", "hello", "from afar", "again"]
    );
    let groups = community.owner().ok(&["group", "list"]);
    assert_eq!(groups.column("groups", "name"), [GROUP]);
    let members = community.owner().ok(&["account", "list"]);
    assert_eq!(members.column("members", "did")[1], newcomer.did().as_str());
}

#[test]
fn the_port_shows_nothing_of_the_admin_port_and_takes_a_new_certificate_at_a_hangup() {
    let mut community = Community::new();
    community.start();
    assert_eq!(community.status_of("/"), Some(200));
    assert_eq!(community.status_of(NODE_PATH), Some(200));
    assert_eq!(community.status_of("/health"), Some(200));
    let invite = community.link("/join").unwrap();
    assert!(invite.contains("?host=wss%3A%2F%2Flocalhost") && !invite.contains("127.0.0.1"));
    for path in ["/status", "/cluster", "/metrics", "/xrpc/../status"] {
        assert!(community.status_of(path) > Some(400), "{path}");
    }
    community.make_certificate();
    assert_eq!(community.status_of("/"), None);
    community.dev.signal("host", Signal::HUP);
    eventually("the new one is shown", || {
        community.status_of("/") == Some(200)
    });
}

#[test]
fn a_child_that_is_killed_starts_again_and_none_outlives_the_host() {
    let mut community = Community::new();
    community.start();
    let newcomer = community.newcomer("Birch");
    for (subcommand, path) in [("server", NODE_PATH), ("home", "/")] {
        let old = community.child(subcommand).unwrap();
        kill_process(old, Signal::KILL).unwrap();
        eventually("it is back", || {
            !is_ours(old) && community.status_of(path) == Some(200)
        });
        newcomer.post(GROUP, subcommand);
    }
    let children = ["server", "home"].map(|it| community.child(it).unwrap());
    community.dev.kill("host");
    let has_ended = |pid: Pid| {
        let program = format!("/proc/{}/exe", pid.as_raw_nonzero());
        !is_ours(pid) || fs::read_link(program).is_err()
    };
    eventually("they end", || children.into_iter().all(has_ended));
    community.start();
    assert_eq!(community.owner().texts(GROUP), ["server", "home"]);
}

#[test]
fn a_first_run_that_was_cut_short_is_finished_with_one_owner_and_one_group() {
    let mut community = Community::new();
    for step in ["home/api.json", "node-1", "community.json"] {
        community.launch();
        eventually(step, || community.path("community").join(step).exists());
        community.stop();
    }
    fs::remove_file(community.path("community/community.json")).unwrap();
    community.start();
    community.newcomer("Birch").post(GROUP, "hello");
    let groups = community.owner().ok(&["group", "list"]);
    assert_eq!(groups.column("groups", "name"), [GROUP]);
}

#[test]
fn what_is_in_the_way_is_refused_before_anything_is_founded() {
    let mut community = Community::new();
    for taken in [community.node[0], ([127, 0, 0, 1], community.port).into()] {
        let _taken = TcpListener::bind(taken).unwrap();
        assert!(community.refusal().contains(&taken.to_string()));
    }
    fs::write(community.path("key.pem"), "").unwrap();
    assert!(community.refusal().contains("key.pem"));
    assert!(!community.path("community/home").exists());

    community.make_certificate();
    community.start();
    assert!(community.refusal().contains("another `hearth host`"));
    community.stop();
    fs::rename(community.path("community/node-1"), community.path("away")).unwrap();
    assert!(community.refusal().contains("node-1/config.toml is gone"));
}

#[test]
fn a_community_moves_to_another_address() {
    let mut community = Community::new();
    community.start();
    let invite = community.link("/join").unwrap();
    community.stop();
    community.port = community.dev.reserve_port().port();
    community.node = [(); 3].map(|()| community.dev.reserve_port());
    community.start();
    let url = format!("wss://localhost:{}", community.port);
    eventually("clients are told", || {
        community
            .look("/cluster")
            .is_some_and(|it| it["nodes"][0]["url"] == url)
    });
    community.outsider(&invite).post(GROUP, "found you");
}

#[test]
fn a_community_grows_to_three_nodes_and_then_outlasts_its_first() {
    let mut community = Community::new();
    community.start();
    let (newcomer, owner) = (community.newcomer("Birch"), community.owner());
    let outsider = community.outsider(&community.link("/join").unwrap());
    let mut texts = vec!["before".to_owned()];
    newcomer.post(GROUP, &texts[0]);

    // As on a real machine, the node first takes an address that others can reach.
    community.stop();
    community.node[1] = community.dev.reserve_port();
    let authority = community.path("authority-kept-apart");
    fs::rename(community.path("community/authority"), &authority).unwrap();
    community.start();
    community.grow(&authority, &newcomer, &mut texts);
    assert_eq!(owner.texts(GROUP), texts);
    owner.ok(&["group", "create", "A second group"]);
    eventually("the outsider knows the other nodes", || {
        outsider.ok(&["status"])["servers"]
            .as_array()
            .unwrap()
            .len()
            >= 3
    });

    // With the first machine gone, someone who has read nothing yet gets every text from the other two.
    let code = owner.ok(&["invite", "create", GROUP]).text("code");
    let servers = outsider.ok(&["status"])["servers"]
        .as_array()
        .unwrap()
        .clone();
    community.stop();
    let mut options = Vec::from_iter(
        servers
            .iter()
            .map(|it| format!("--server={}", it.as_str().unwrap())),
    );
    options.push(format!("--ca={}", community.path("chain.pem").display()));
    let latecomer = community.dev.add_home_with("latecomer", &options);
    latecomer.ok(&["join", &code]);
    texts.push("without the first".into());
    outsider.post(GROUP, texts.last().unwrap());
    eventually("every text is there", || latecomer.texts(GROUP) == texts);

    community.start();
    assert_eq!(owner.texts(GROUP), texts);
}
