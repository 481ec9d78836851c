//! A community whose personal server, or whole machine, is lost.

use std::fs;

use hearth_home::api::{ConfirmOwner, Export, MakeWebLink, WhoAmI};

use super::{Community, GROUP};
use crate::harness::{Cli, Fields, Visitor, eventually};

impl Community {
    fn back_up_accounts(&self) -> String {
        let file = self.path("accounts").to_str().unwrap().to_owned();
        self.owner().ok(&["backup", &file]);
        file
    }

    pub(super) fn lose(&mut self, folder: &str) {
        self.stop();
        fs::remove_dir_all(self.path(folder)).unwrap();
    }

    /// Starts it, and has the owner say that their restored account lacks no ban.
    pub(super) fn start_and_confirm(&mut self) {
        self.launch();
        eventually("the owner has confirmed", || {
            self.owner().run(&["group", "confirm", GROUP]).code == 0
        });
        self.until_said("web` prints a new link");
    }

    /// Loses the personal server with no backup, and has the owner recover their account on the new one.
    fn start_anew(&mut self) {
        let phrase = self.owner().ok(&["key", "phrase"]).text("phrase");
        self.lose("community/home");
        self.launch();
        self.until_said("the owner's account is not on this personal server");
        eventually("it reaches the node", || {
            self.said().contains("connected to")
        });
        self.owner().typing(&phrase).ok(&["account", "recover"]);
        self.until_said("ready: ");
    }
}

/// Waits until a member's own export has this text.
#[track_caller]
fn until_theirs(member: &Visitor, text: &str) {
    eventually(text, || {
        let export = member.call(&Export { from: None });
        export.is_ok_and(|it| it.to_string().contains(text))
    });
}

#[test]
fn after_a_restore_no_session_or_token_works_and_every_phrase_does() {
    let mut community = Community::new();
    community.start();
    let mut newcomer = community.newcomer("Birch");
    newcomer.post(GROUP, "before");
    let token = community
        .owner()
        .ok(&["token", "create", "bot"])
        .text("token");
    let bot = community.visitor().with_token(&token);
    assert!(bot.call(&WhoAmI {}).is_ok());
    let file = community.back_up_accounts();
    let mut latecomer = community.newcomer("Cedar");
    latecomer.post(GROUP, "after");

    community.lose("community/home");
    community.owner().ok(&["restore", &file]);
    community.start();
    for refused in [newcomer.call(&MakeWebLink {}), bot.call(&WhoAmI {})] {
        assert_eq!(refused.unwrap_err()["error"], "unauthorized");
    }
    assert_eq!(newcomer.use_phrase(), Ok(false));
    assert_eq!(latecomer.use_phrase(), Ok(true));
    until_theirs(&newcomer, "before");
    until_theirs(&latecomer, "after");
    newcomer.post(GROUP, "again");
    assert_eq!(community.owner().texts(GROUP), ["before", "after", "again"]);
}

#[test]
fn with_no_backup_each_phrase_brings_back_its_account_and_its_posts() {
    let mut community = Community::new();
    community.start();
    let mut newcomer = community.newcomer("Birch");
    newcomer.post(GROUP, "mine");
    let regret = newcomer.post(GROUP, "a regret").text("uri");
    community.start_anew();

    assert_eq!(newcomer.use_phrase(), Ok(true));
    newcomer.post(GROUP, "back again");
    until_theirs(&newcomer, "a regret");
    let birch = community.owner().ok(&["account", "list"])["members"][1].text("name");
    assert!(birch.starts_with("Birch-"), "{birch}");
    community.owner().ok(&["--as", &birch, "retract", &regret]);
    let texts = ["mine", "(retracted)", "back again"];
    assert_eq!(community.owner().texts(GROUP), texts);
    assert_eq!(newcomer.use_phrase(), Ok(false));
}

#[test]
fn a_phrase_brings_in_only_a_current_member_for_whom_there_is_room() {
    let mut community = Community::new();
    community.start();
    let [mut banned, mut first, mut second] = ["A", "B", "C"].map(|it| community.newcomer(it));
    let owner = community.owner();
    owner.ok(&["ban", GROUP, banned.did().as_str()]);
    community.start_anew();
    let refusal = |visitor: &mut Visitor| visitor.use_phrase().unwrap_err().text("message");
    assert!(refusal(&mut community.visitor()).starts_with("Nobody"));
    assert!(refusal(&mut banned).starts_with("Nobody"));

    owner.ok(&["sign-up", "open", GROUP, "--people", "1"]);
    assert_eq!(first.use_phrase(), Ok(true));
    assert!(refusal(&mut second).contains("no room"));
    owner.ok(&["sign-up", "remove", first.did().as_str(), "--erase-records"]);
    assert_eq!(owner.ok(&["sign-up", "limit", "1"])["hourly"], 1);
    assert!(refusal(&mut second).contains("last hour"));
    owner.ok(&["sign-up", "limit", "1000"]);
    owner.ok(&["sign-up", "close", GROUP]);
    assert!(refusal(&mut second).starts_with("Nobody"));

    owner.ok(&["sign-up", "open", GROUP]);
    assert_eq!(second.use_phrase(), Ok(true));
    community.stop();
    community.start();
    assert!(refusal(&mut first).contains("has removed your account"));
}

/// Someone who signed up moves to a server of their own after the backup, retracts a post there, and revokes the
/// old server's key. The community's personal server is then restored.
fn restored_after_a_move(community: &mut Community) -> Visitor {
    community.start();
    let mover = community.newcomer("Birch");
    mover.post(GROUP, "kept");
    let regret = mover.post(GROUP, "a regret").text("uri");
    let file = community.back_up_accounts();
    let old_key = community.owner().ok(&["account", "list"])["members"][1].text("device");
    let own = community.own_server().typing(&mover.phrase());
    own.ok(&["account", "recover"]);
    own.ok(&["retract", &regret]);
    own.post(GROUP, "from elsewhere");
    own.ok(&["device", "revoke", &old_key]);
    community.lose("community/home");
    community.owner().ok(&["restore", &file]);
    community.start();
    community.until_said("refuses this server's key");
    mover
}

/// The mover's account on the community's server works again, with all that they did elsewhere.
fn is_back(community: &Community, mover: &Visitor) {
    until_theirs(mover, "from elsewhere");
    mover.post(GROUP, "back again");
    let texts = ["kept", "(retracted)", "from elsewhere", "back again"];
    assert_eq!(community.owner().texts(GROUP), texts);
    assert!(
        community
            .dev
            .files_holding("community/home", "a regret")
            .is_empty()
    );
}

#[test]
fn someone_who_has_revoked_the_servers_key_can_give_it_a_new_one_in_a_browser() {
    let mut community = Community::new();
    let mut mover = restored_after_a_move(&mut community);
    assert_eq!(mover.use_phrase(), Ok(true));
    is_back(&community, &mover);
}

#[test]
fn someone_who_has_revoked_the_servers_key_can_give_it_a_new_one_on_the_command_line() {
    let mut community = Community::new();
    let mut mover = restored_after_a_move(&mut community);
    let typing = community.owner().typing(&mover.phrase());
    typing.ok(&["account", "recover"]);
    assert_eq!(mover.use_phrase(), Ok(false));
    is_back(&community, &mover);
}

#[test]
fn a_whole_machine_comes_back_from_the_copies_that_the_manual_names() {
    restore_whole_machine(true);
}

#[test]
fn a_whole_machine_comes_back_without_the_note_of_its_owner_and_group() {
    restore_whole_machine(false);
}

fn restore_whole_machine(has_note: bool) {
    let mut community = Community::new();
    community.start();
    let mut newcomer = community.newcomer("Birch");
    newcomer.post(GROUP, "in both backups");
    let regret = newcomer.post(GROUP, "a regret").text("uri");
    let accounts = community.back_up_accounts();
    let mut latecomer = community.newcomer("Alder");
    (community.owner()).ok(&["--as", newcomer.did().as_str(), "retract", &regret]);
    let [groups, folder] =
        ["groups", "community"].map(|it| community.path(it).to_str().unwrap().to_owned());
    let backed_up = community.operate(&["backup", &groups]);
    assert_eq!(backed_up.code, 0, "{backed_up:?}");
    let authority = community.path("authority");
    fs::rename(community.path("community/authority"), &authority).unwrap();
    let note = fs::read(community.path("community/community.json")).unwrap();
    community.lose("community");
    fs::remove_dir_all(community.path("orders")).unwrap();

    let node = community.node.map(|it| it.to_string()).join(",");
    let restore = [
        "cluster", "restore", &groups, "--real", "--dir", &folder, "--node", &node,
    ];
    let key = authority.join("host.key");
    let key = ["--host-key", key.to_str().unwrap()];
    let restored = Cli::new(community.dev.dir()).run(&[&restore[..], &key].concat());
    assert_eq!(restored.code, 0, "{restored:?}");
    assert!(community.refusal().contains("whose it is"));
    if has_note {
        fs::write(community.path("community/community.json"), note).unwrap();
    }
    community.owner().ok(&["restore", &accounts]);
    community.start_and_confirm();
    assert_eq!(newcomer.use_phrase(), Ok(false));
    newcomer.post(GROUP, "again");
    assert_eq!(latecomer.use_phrase(), Ok(true));
    eventually("the group is theirs to read", || {
        let read = ["--as", latecomer.did().as_str(), "read", GROUP, "general"].map(String::from);
        community.owner().run(&read.each_ref().map(|it| &**it)).code == 0
    });
    let texts = ["in both backups", "(retracted)", "again"];
    eventually("the texts are back", || {
        community.owner().texts(GROUP) == texts
    });
    assert!(
        community
            .dev
            .files_holding("community", "a regret")
            .is_empty()
    );
    assert_eq!(
        community
            .owner()
            .ok(&["group", "list"])
            .column("groups", "name"),
        [GROUP]
    );
    let made = || {
        community
            .owner()
            .ok(&["invite", "create", GROUP])
            .text("link")
    };
    let invite = community.link("/join").unwrap_or_else(made);
    let mut visitor = community.visitor();
    visitor.sign_up(&invite, "Cedar").unwrap();
    visitor.post(GROUP, "new here");
    eventually("clients are told the node's address", || {
        (community.look("/cluster")).is_some_and(|it| it["nodes"][0]["url"].is_string())
    });
    community.owner().ok(&["group", "create", "A second group"]);
}

/// Makes a newcomer a moderator, and restores the groups, and the accounts too if `with_accounts`.
fn restored_with_a_moderator(community: &mut Community, with_accounts: bool) -> Visitor {
    community.start();
    let (moderator, owner) = (community.newcomer("Birch"), community.owner());
    moderator.post(GROUP, "before");
    owner.ok(&["role", "create", GROUP, "staff", "--permissions", "ban"]);
    owner.ok(&["role", "give", GROUP, "staff", moderator.did().as_str()]);
    let accounts = community.back_up_accounts();
    let [groups, folder, key] = ["groups", "community", "old/authority/host.key"]
        .map(|it| community.path(it).to_str().unwrap().to_owned());
    assert_eq!(community.operate(&["backup", &groups]).code, 0);
    community.stop();
    fs::rename(&folder, community.path("old")).unwrap();

    let node = community.node.map(|it| it.to_string()).join(",");
    let restored = Cli::new(community.dev.dir()).run(&[
        "cluster",
        "restore",
        &groups,
        "--real",
        "--dir",
        &folder,
        "--node",
        &node,
        "--host-key",
        &key,
    ]);
    assert_eq!(restored.code, 0, "{restored:?}");
    let move_back = |name: &str| {
        let [old, new] = ["old", "community"].map(|it| community.path(it).join(name));
        fs::rename(old, new).unwrap();
    };
    move_back("community.json");
    match with_accounts {
        true => drop(community.owner().ok(&["restore", &accounts])),
        false => move_back("home"),
    }
    community.start_and_confirm();
    moderator
}

#[test]
fn a_moderator_who_has_only_a_browser_ends_the_seal_by_signing_in_with_their_phrase() {
    let mut community = Community::new();
    let mut moderator = restored_with_a_moderator(&mut community, false);
    let seals = || community.operate(&["seals"]).out;
    eventually("only their root key is awaited", || {
        let listed = seals();
        listed.matches("a report from").count() == 1
            && listed.contains(&format!("the root key of {}", moderator.did()))
    });
    moderator.use_phrase().unwrap();
    eventually("it has gone", || seals().contains("Nothing is sealed"));
    moderator.post(GROUP, "after");
}

#[test]
fn one_whose_account_was_restored_too_also_says_that_they_have_repeated_their_bans() {
    let mut community = Community::new();
    let mut moderator = restored_with_a_moderator(&mut community, true);
    let seals = || community.operate(&["seals"]).out;
    moderator.use_phrase().unwrap();
    let banned = community.visitor().did().to_string();
    let ban = ["--as", &moderator.did().to_string(), "ban", GROUP, &banned];
    let mut made = serde_json::Value::Null;
    eventually("their ban is taken", || {
        let ran = community.owner().run(&[&ban[..], &["--json"]].concat());
        made = serde_json::from_str(&ran.out).unwrap_or_default();
        made["id"].is_string()
    });
    moderator.saved(&serde_json::json!({"edits": [made]}));
    assert!(seals().contains(moderator.did().as_str()));

    let (group, phrase) = (GROUP.into(), None);
    moderator.call(&ConfirmOwner { group, phrase }).unwrap();
    eventually("it has gone", || seals().contains("Nothing is sealed"));
}
