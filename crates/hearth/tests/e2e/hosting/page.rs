//! The commands of the manual's page on hosting, as they stand there, in each state that the page can lead to.

use std::fs;
use std::path::Path;
use std::process::Command;

use super::{Community, GROUP};
use crate::harness::{Cli, Fields, HEARTH, Visitor, agent, eventually};

const PAGE: &str = include_str!("../../../../../docs/hosting.md");

impl Community {
    /// The first commands under a heading, with this community's folders and addresses.
    fn lines(&self, heading: &str, day: &str) -> String {
        let (_, section) = PAGE.split_once(&format!("# {heading}\n")).unwrap();
        let (_, lines) = section.split_once("```sh\n").unwrap();
        let (lines, _) = lines.split_once("```").unwrap();
        let [client, peer, admin] = self.node.map(|it| it.to_string());
        (lines.replace("/backups", "backups"))
            .replace("$(date +%F)", day)
            .replace("DATE", day)
            .replace("127.0.0.1:7700", &client)
            .replace("127.0.0.1:7701", &peer)
            .replace("10.0.0.4:7701", &peer)
            .replace("127.0.0.1:7702", &admin)
    }

    /// Runs commands with a shell's `options`, and gives what they complain of if the shell fails.
    fn shell(&self, options: &str, lines: &str) -> Result<(), String> {
        let programs = Path::new(HEARTH).parent().unwrap().display();
        let mut shell = Command::new("sh");
        shell.args([options, lines]).current_dir(self.dev.dir());
        shell.env("PATH", format!("{programs}:/usr/bin:/bin"));
        let ran = shell.env("HEARTH_ORDERS", "orders").output().unwrap();
        match ran.status.success() {
            true => Ok(()),
            false => Err(String::from_utf8(ran.stderr).unwrap()),
        }
    }

    /// Makes the daily copies as a timer would, which goes on after a line that fails.
    fn copy(&self, day: &str) {
        fs::create_dir_all(self.path("backups")).unwrap();
        self.shell("-c", &self.lines("Back it up", day)).unwrap();
    }

    fn restore(&self, option: &str) -> Result<(), String> {
        fs::create_dir_all(self.path("community")).unwrap();
        let lines = self.lines("Restore it", "monday");
        self.shell("-ec", &lines.replace("--real", &format!("--real {option}")))
    }

    fn comes_back_with(&mut self, member: &mut Visitor, texts: &[&str]) {
        self.start();
        self.takes_a_post(member, texts);
    }

    /// The same, once both the groups and the accounts have come from copies.
    fn comes_back_confirmed_with(&mut self, member: &mut Visitor, texts: &[&str]) {
        self.start_and_confirm();
        self.takes_a_post(member, texts);
    }

    fn takes_a_post(&self, member: &mut Visitor, texts: &[&str]) {
        member.use_phrase().unwrap();
        member.post(GROUP, "back again");
        eventually("every text is back", || {
            self.owner().texts(GROUP) == [texts, &["back again"]].concat()
        });
    }
}

/// A community with one post, and its author.
fn with_a_post() -> (Community, Visitor) {
    let mut community = Community::new();
    community.start();
    let member = community.newcomer("Birch");
    member.post(GROUP, "before");
    (community, member)
}

#[test]
fn a_lost_folder_gets_no_second_community_unasked_and_none_spoils_the_copies() {
    let (mut community, mut member) = with_a_post();
    community.copy("monday");
    community.lose("community");
    let refusal = community.refusal();
    assert!(!community.path("community/home").exists(), "{refusal}");

    community
        .shell("-ec", "mv community elsewhere; ln -s elsewhere community")
        .unwrap();
    assert_eq!(community.refusal(), refusal);
    community.shell("-ec", "rm community").unwrap();

    let remedy = refusal.rsplit('`').nth(1).unwrap();
    community.shell("-ec", remedy).unwrap();
    community.start();
    community.copy("tuesday");
    community.lose("community");
    community.restore("").unwrap();
    community.comes_back_confirmed_with(&mut member, &["before"]);

    // The restored community's copies take the place of the earlier ones, and restore it again.
    fs::remove_file(community.path("backups/accounts-monday")).unwrap();
    community.copy("monday");
    community.lose("community");
    community.restore("").unwrap();
    community.comes_back_confirmed_with(&mut member, &["before", "back again"]);
}

#[test]
fn the_accounts_alone_or_the_groups_alone_are_restored() {
    let (mut community, mut member) = with_a_post();
    community.copy("monday");
    let lines = community.lines("Restore it", "monday");
    let (groups, accounts) = lines.trim().rsplit_once('\n').unwrap();
    community.lose("community/home");
    community.shell("-ec", accounts).unwrap();
    community.comes_back_with(&mut member, &["before"]);

    community.stop();
    community
        .shell("-ec", "mv community old; mkdir community")
        .unwrap();
    community.shell("-ec", groups).unwrap();
    community.shell("-ec", "mv old/home community/").unwrap();
    community.comes_back_confirmed_with(&mut member, &["before", "back again"]);
}

#[test]
fn a_copy_of_the_authority_or_of_the_users_record_is_no_record_of_later_purges() {
    let (mut community, mut member) = with_a_post();
    let post = member.post(GROUP, "unlawful").text("uri");
    community.copy("monday");
    community.shell("-ec", "cp -a orders backups/").unwrap();
    let group = community.owner().ok(&["group", "list"])["groups"][0].text("group");
    assert_eq!(community.operate(&["purge", &group, &post]).code, 0);
    community.lose("community");

    for loss in ["mv orders lost", "cp -a backups/orders ."] {
        community.shell("-ec", loss).unwrap();
        assert!(
            community
                .restore("")
                .unwrap_err()
                .contains("--without-orders")
        );
    }
    community.restore("--without-orders").unwrap();
    community.start();
    member.use_phrase().unwrap();
    assert_eq!(community.operate(&["purge", &group, &post]).code, 0);
}

#[test]
fn a_grown_community_is_not_restored_beside_its_nodes_and_loses_nothing_with_its_first_machine() {
    let (mut community, mut member) = with_a_post();
    let mut texts = vec!["before".to_owned()];
    community.grow(&community.path("community/authority"), &member, &mut texts);
    community.copy("monday");
    member.post(GROUP, "since the copies");
    texts.push("since the copies".into());
    community.lose("community");

    community.node = [(); 3].map(|()| community.dev.reserve_port());
    assert!(community.restore("").unwrap_err().contains("node running"));
    assert_eq!(
        fs::read_dir(community.path("community")).unwrap().count(),
        0
    );

    let operator = Cli::new(community.dev.dir());
    let [config, authority] = ["node-2/config.toml", "backups/authority"]
        .map(|it| community.path(it).display().to_string());
    let ask = [
        "cluster",
        "token",
        "--config",
        &config,
        "--authority",
        &authority,
    ];
    let mut token = String::new();
    eventually("the other two give a token", || {
        token = operator.run(&ask).out.trim().into();
        !token.is_empty()
    });
    let lines = community.lines("If the first of three machines is lost", "monday");
    community
        .shell("-ec", &lines.replace("TOKEN", &token))
        .unwrap();
    community.comes_back_with(
        &mut member,
        &Vec::from_iter(texts.iter().map(String::as_str)),
    );
    let url = format!("wss://localhost:{}", community.port);
    eventually("clients are told the new node's address", || {
        (community.look("/cluster")).is_some_and(|it| it["nodes"][3]["url"] == url)
    });
}

#[test]
fn after_a_restore_a_purge_holds_though_it_first_named_the_wrong_group() {
    let (mut community, mut member) = with_a_post();
    let owner = community.owner();
    let group = owner.ok(&["group", "list"])["groups"][0].text("group");
    let other = owner.ok(&["group", "create", "Altos"]).text("group");
    community.copy("monday");
    community.lose("community");
    community.restore("").unwrap();
    community.comes_back_confirmed_with(&mut member, &["before"]);
    let post = member.post(GROUP, "unlawful").text("uri");
    assert_eq!(owner.texts(GROUP)[2], "unlawful");

    assert_eq!(community.operate(&["purge", &other, &post]).code, 1);
    assert_eq!(community.operate(&["purge", &group, &post]).code, 0);
    eventually("it is neither shown nor kept", || {
        owner.texts(GROUP)[2] == "(unavailable)"
            && (community.dev.files_holding("community/home", "unlawful")).is_empty()
    });
}

#[test]
fn someone_whose_word_for_the_servers_key_comes_after_their_posts_reads_their_group() {
    let (mut community, mut member) = with_a_post();
    community.copy("monday");
    let mut latecomer = community.newcomer("Alder");
    community.copy("tuesday");
    community.lose("community");
    community.restore("").unwrap();
    community.comes_back_confirmed_with(&mut member, &["before"]);

    let contact = fs::read(community.path("community/home/api.json")).unwrap();
    let contact: serde_json::Value = serde_json::from_slice(&contact).unwrap();
    let metrics = format!("http://{}/metrics", contact.text("address"));
    let has_caught_up = || {
        let mut reply = agent().get(&metrics).call().unwrap();
        (reply.body_mut().read_to_string().unwrap()).contains("catching_up 0")
    };
    let (did, owner) = (latecomer.did(), community.owner());
    let until_caught_up = || {
        eventually("their posts are fetched", has_caught_up);
        let refusal = owner.fails(&["--as", did.as_str(), "read", GROUP]);
        assert!(refusal.contains("may mean that one"), "{refusal}");
    };
    assert_eq!(latecomer.use_phrase_slowly(until_caught_up), Ok(true));
    eventually("their group is listed by its name", || {
        let listed = owner.ok(&["--as", did.as_str(), "group", "list"]);
        listed.column("groups", "name") == [GROUP]
    });
    owner.ok(&["--as", did.as_str(), "read", GROUP]);
}

#[test]
fn the_first_words_after_a_restore_are_of_the_community_and_its_seal() {
    let (mut community, _) = with_a_post();
    assert!(!community.said().contains("is sealed"));
    let status = community.operate(&["status"]).out;
    assert!(!status.contains("short of replicas"), "{status}");
    community.copy("monday");
    community.lose("community");
    community.restore("").unwrap();
    community.start();
    assert!(community.said().contains("Its group is sealed"));
}

#[test]
fn the_manuals_bot_answers_in_a_community() {
    let (mut community, member) = with_a_post();
    let page = include_str!("../../../../../docs/local-api.md");
    let (_, section) = page.split_once("## Run a bot\n").unwrap();
    let lines = section.lines().skip_while(|it| !it.starts_with("    "));
    let lines = Vec::from_iter(lines.take_while(|it| !it.is_empty())).join("\n");
    let bot = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
    let lines = (lines.replace("examples/", &format!("exec {bot}/")))
        .replace("LINK", &community.link("/join").unwrap())
        .replace(" URL ", &format!(" {} ", community.origin()));
    let programs = Path::new(HEARTH).parent().unwrap().display();
    let mut shell = Command::new("sh");
    shell.args(["-ec", &lines]);
    shell.env("PATH", format!("{programs}:{}", env!("PATH")));
    shell.env("HEARTH_HOME", community.path("community/home"));
    shell.env("SSL_CERT_FILE", community.path("chain.pem"));
    community
        .dev
        .keep_running("bot", shell.env("no_proxy", "*"));
    eventually("it answers", || {
        member.post(GROUP, "!ping");
        community.owner().texts(GROUP).contains(&"pong".into())
    });
}
