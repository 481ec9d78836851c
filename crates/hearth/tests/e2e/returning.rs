//! Members returning one by one to a host that has lost their edits.

use std::fs;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use hearth_client::Network;
use hearth_core::wire::{ClientMessage, Follow};
use hearth_core::{Did, PublicKey};
use rustix::process::Signal;
use serde_json::Value;

use crate::disasters::{restore, start_restored};
use crate::false_peers::Lies;
use crate::harness::{Cli, Dev, Fields, MockPeer, NODES, Question, eventually};
use crate::host_keys::attested_serial;
use crate::keeping::recovered;

impl Dev {
    pub(crate) fn back_up_host(&self) {
        let backup = self.dir().join("backup");
        self.order("node-1", &["backup", backup.to_str().unwrap()]);
    }

    pub(crate) fn lose_all_since_the_backup(&mut self) {
        for node in NODES {
            if self.is_running(node) {
                self.kill(node);
            }
        }
        let (backup, key) = ["backup", "authority/host.key"]
            .map(|it| self.dir().join(it))
            .into();
        assert_eq!(restore(self, &backup, &key), "");
        for node in NODES {
            fs::remove_dir_all(&self.process(node).dir).unwrap();
            start_restored(self, node);
        }
        NODES.iter().for_each(|node| self.until_ready(node));
    }

    #[track_caller]
    pub(crate) fn until_noticed(&self, home: &str) {
        let log = self.dir().join(format!("logs/{home}.log"));
        eventually("the server hears of the epoch", || {
            fs::read_to_string(&log)
                .unwrap()
                .contains("saved edits are sent again")
        });
    }
}

#[track_caller]
fn until(member: &Cli, edit: &Value, key: &str, value: &str) {
    eventually(&format!("its {key} is {value}"), || {
        member.edit(edit)[key] == value
    });
}

/// Every byte that a server sends at once to a stranger who follows a group from this entry on.
fn overheard(server: &str, group: &str, after: u64) -> Vec<u8> {
    let follow = ClientMessage::Follow(Follow {
        group: group.parse().unwrap(),
        after,
        channels: None,
        bodies: true,
        compact: false,
        rows: None,
        pass: None,
    });
    let listen = async {
        let (address, mut heard) = (format!("ws://{server}").parse().unwrap(), Vec::new());
        let mut socket = Network::new(Vec::new()).open(&address).await.unwrap();
        socket
            .send(tokio_websockets::Message::binary(follow.encode()))
            .await
            .unwrap();
        let pause = Duration::from_millis(300);
        while let Ok(Some(Ok(message))) = tokio::time::timeout(pause, socket.next()).await {
            heard.extend_from_slice(message.as_payload());
        }
        heard
    };
    tokio::runtime::Runtime::new().unwrap().block_on(listen)
}

#[test]
fn a_private_post_is_withheld_until_the_edit_that_made_it_private_is_back() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let relay = dev.add_relay("relay", &dev.process("node-1").address);
    let group = &owner.found_with(&[&member]);
    dev.back_up_host();
    owner.ok(&["group", "set", group, "--public", "false"]);
    dev.reroute("home-b", relay.address.parse().unwrap());
    member.fresh(&["members", group]);
    let post = member.ok(&["post", group, "general", "between us"]);
    assert_eq!(member.texts(group), ["between us"]);
    dev.kill("home-a");
    // Its open connection keeps the relay's feed alive.
    dev.signal("home-b", Signal::STOP);
    dev.lose_all_since_the_backup();

    // The relay's feed still held the post, and the restored group lets anyone follow.
    let mut heard = Vec::new();
    eventually("a stranger is sent the log", || {
        for after in [post["seq"].as_u64().unwrap() - 1, 0] {
            heard.extend(overheard(&relay.address, group, after));
        }
        heard.windows(6).any(|it| it == b"#frame")
    });
    assert!(!heard.windows(10).any(|it| it == b"between us"));

    dev.kill("home-b");
    dev.restart("home-b");
    until(&member, &post, "why", "withheld");
    eventually("the seal lists the change", || {
        dev.seals(group).contains("left the group private")
    });
    let stranger = dev.add_home("stranger");
    eventually("a stranger is refused", || {
        let read = stranger.run(&["read", group]);
        assert_ne!(read.code, 0, "{read:?}");
        assert!(!read.out.contains("between us"));
        read.err.contains("is private")
    });
    assert_eq!(member.records(group), ["between us"]);

    dev.restart("home-a");
    eventually("the members read it", || {
        owner.texts(group) == ["between us"]
    });
    eventually("its author is told", || member.edit(&post)["why"].is_null());
    eventually("the stranger is shut out", || {
        stranger.run(&["read", group]).code == 1
    });
    assert!(dev.files_holding("stranger", "between us").is_empty());
    assert_eq!(owner.ok(&["audit", group])["sound"], true);
}

#[test]
fn a_carrier_takes_no_text_from_an_author_who_has_yet_to_hear_of_the_loss() {
    let mut dev = Dev::start();
    let (owner, carrier) = dev.members();
    let group = &owner.found_with(&[&carrier]);
    carrier.fresh(&["members", group]);
    dev.back_up_host();
    // It misses the change, so nobody keeps the restored group from being public.
    dev.kill("home-b");
    owner.ok(&["group", "set", group, "--public", "false"]);
    owner.fresh(&["members", group]);
    dev.go_offline("home-a");
    owner.queue(&["post", group, "general", "between us"]);
    dev.lose_all_since_the_backup();
    dev.restart("home-b");
    dev.until_noticed("home-b");
    carrier.fresh(&["members", group]);
    assert_eq!(owner.add_peer(&carrier)["given"], 1);
    dev.waive_seal(group);
    eventually("it is saved", || carrier.texts(group) == ["(unavailable)"]);
    assert!(dev.files_holding("home-b", "between us").is_empty());
    dev.go_online("home-a");
    eventually("the members read it", || {
        carrier.texts(group) == ["between us"]
    });
}

#[test]
fn only_an_edit_that_names_a_lost_one_waits_and_it_returns_when_that_does() {
    let mut dev = Dev::start();
    let (owner, absent) = dev.members();
    let group = &owner.found_with(&[&absent]);
    dev.back_up_host();
    let spam = &absent.post(group, "spam");
    let (hide, spammer) = (owner.ok(&["hide", spam]), absent.did());
    dev.kill("home-b");
    dev.go_offline("home-a");
    let reply = owner.queue(&["post", group, "general", "a reply", "--reply-to", spam]);
    let unrelated = owner.queue(&["post", group, "general", "unrelated"]);
    dev.lose_all_since_the_backup();
    dev.go_online("home-a");

    assert_eq!(owner.verdict(&unrelated)["status"], "saved");
    owner.ok(&["ban", group, &spammer]);
    for edit in [&hide, &reply] {
        assert_eq!(owner.edit(edit)["why"], "waiting");
    }
    assert_eq!(owner.verdict(&hide)["reason"], "lost");
    assert_eq!(owner.verdict(&reply)["reason"], "lost");

    dev.kill("home-a");
    dev.restart("home-a");
    dev.restart("home-b");
    [&hide, &reply]
        .iter()
        .for_each(|edit| until(&owner, edit, "status", "saved"));
    assert_eq!(owner.texts(group), ["unrelated", "(hidden)", "a reply"]);
    assert_eq!(owner.ok(&["audit", group])["sound"], true);
}

#[test]
fn an_idle_server_behind_a_relay_hears_of_the_epoch_and_its_rejection_stands() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let relay = dev.add_relay("relay", &dev.process("node-1").address);
    let carrier = dev.add_home("carrier");
    let group = &owner.found_private_with(&[&member, &carrier]);
    let regret = &member.post(group, "a regret");
    dev.back_up_host();
    dev.go_offline("carrier");
    dev.go_offline("home-b");
    let late = member.queue(&["post", group, "general", "too late"]);
    member.meet_once(&carrier);
    dev.kill("carrier");
    owner.ok(&["remove", group, &member.did()]);
    dev.reroute("home-b", relay.address.parse().unwrap());
    assert_eq!(member.verdict(&late)["reason"], "not_member");
    let retraction = member.ok(&["retract", regret]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    dev.until_noticed("home-b");
    until(&member, &retraction, "status", "saved");
    dev.restart_offline("carrier");
    dev.go_online("carrier");
    eventually("nothing is left to carry", || carrier.carrying() == 0);
    dev.reopen(group);
    assert_eq!(carrier.texts(group), ["(retracted)"]);
    assert_eq!(member.edit(&late)["reason"], "not_member");
}

#[test]
fn a_peers_receipt_from_before_the_loss_settles_nothing() {
    let mut dev = Dev::start();
    let (founder, carrier) = dev.members();
    let author = dev.add_home("author");
    dev.back_up_host();
    let group = &founder.found_with(&[&carrier, &author]);
    for member in [&carrier, &author] {
        member.fresh(&["members", group]);
    }
    dev.go_offline("author");
    let post = author.queue(&["post", group, "general", "carried"]);
    author.meet_once(&carrier);
    dev.kill("author");
    eventually("it is saved", || founder.texts(group) == ["carried"]);
    let (id, ids) = (
        group.parse().unwrap(),
        vec![post.text("id").parse().unwrap()],
    );
    let receipts: Vec<_> = MockPeer::dial(&carrier, &founder.root(), &[id])
        .unwrap()
        .ask(Question::Verdicts { group: id, ids });
    assert_eq!(receipts.len(), 1);
    let peer = carrier.root();
    dev.kill("home-a");
    dev.kill("home-b");
    dev.lose_all_since_the_backup();

    // The host has no such group now, so the author's view stays in the old epoch.
    dev.restart_offline("author");
    dev.go_online("author");
    until(&author, &post, "why", "unknown_group");
    dev.go_offline("author");
    let old = Lies {
        receipts,
        ..Lies::default()
    };
    assert!(old.tell(&author, &peer, id));
    assert_eq!(author.edit(&post)["status"], "pending");
}

#[test]
fn an_edit_that_only_a_carrier_reported_saved_comes_back() {
    let mut dev = Dev::start();
    let (owner, carrier) = dev.members();
    let author = dev.add_home("author");
    let group = &owner.found_with(&[&carrier, &author]);
    dev.back_up_host();
    owner.ok(&["group", "hand-over", group, &author.did()]);
    author.fresh(&["members", group]);
    dev.kill("home-a");
    dev.go_offline("author");
    let ban = author.queue(&["ban", group, &Did::of(&PublicKey([7; 32])).to_string()]);
    eventually("the carrier brings the verdict", || {
        author.meet_once(&carrier);
        author.edit(&ban)["status"] == "saved"
    });
    dev.kill("author");
    dev.lose_all_since_the_backup();

    // The hand-over is lost, so a new ban by this author would be rejected.
    dev.restart_offline("author");
    dev.go_online("author");
    dev.until_noticed("author");
    eventually("it is back", || {
        author.run(&["audit-log", group]).out.contains("banned")
    });
    // The heir may have witnessed the hand-over, and bring that back after the ban.
    let acts = author.fresh(&["audit-log", group])["entries"].take();
    let mut acts = acts.as_array().unwrap().iter();
    let act = acts.find(|it| it["author"] == author.did().as_str());
    let seq = act.unwrap()["seq"].clone();
    assert!(seq.is_u64());
    eventually("it has its new number", || author.edit(&ban)["seq"] == seq);
}

#[test]
fn a_revoked_devices_retraction_that_returns_unseen_is_listed_as_saved() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_private_with(&[&a]);
    let uri = &a.post(group, "regretted");
    let (phone, third) = (
        dev.add_paired(&a, "phone"),
        recovered(&mut dev, &a, "third"),
    );
    let key = &phone.ok(&["whoami"]).text("device");
    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    assert_eq!([phone.texts(group), third.texts(group)], [["regretted"]; 2]);
    dev.back_up_host();
    // Nobody witnesses the retraction, and the other device has it with no proof.
    ["home-b", "third"].iter().for_each(|it| dev.kill(it));
    ["home-a", "phone"].iter().for_each(|it| dev.go_offline(it));
    let retraction = phone.queue(&["retract", uri]);
    phone.meet_once(&a);
    dev.kill("home-a");
    dev.go_online("phone");
    assert_eq!(phone.verdict(&retraction)["status"], "saved");
    dev.kill("phone");
    dev.lose_all_since_the_backup();
    dev.restart("third");
    third.typing(&phrase).ok(&["device", "revoke", key]);
    dev.kill("third");
    dev.restart_offline("home-a");
    dev.go_online("home-a");
    until(&a, &retraction, "reason", "key_revoked");
    a.ok(&["leave", group]);

    dev.restart("phone");
    until(&a, &retraction, "status", "saved");
}

#[test]
fn an_edit_that_a_peers_log_shows_is_pending_until_its_proof_comes() {
    see_own_edit_in_a_peers_log(Dev::start());
}

#[test]
fn a_peers_log_settles_no_edit_after_a_restore_either() {
    let mut dev = Dev::start();
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    see_own_edit_in_a_peers_log(dev);
}

#[test]
fn a_rejected_edit_that_a_peers_log_shows_is_saved_once_the_host_says_so() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let carrier = dev.add_home("carrier");
    let group = &owner.found_with(&[&author, &carrier]);
    for member in [&author, &carrier] {
        member.fresh(&["members", group]);
    }
    dev.back_up_host();
    ["home-b", "carrier"]
        .iter()
        .for_each(|it| dev.go_offline(it));
    let post = author.queue(&["post", group, "general", "carried"]);
    author.meet_once(&carrier);
    dev.kill("carrier");
    let limit = |on| ["channel", "limit", group, "general", "--read-only", on];
    owner.ok(&limit("true"));
    dev.go_online("home-b");
    assert_eq!(author.verdict(&post)["status"], "rejected");
    let lifting = owner.ok(&limit("false"));
    dev.lose_the_proofs_too(&["home-a", "home-b"]);
    for home in ["home-a", "home-b"] {
        dev.restart(home);
        dev.until_noticed(home);
    }
    eventually("the limit is lifted again", || {
        // The seal's entries have moved it.
        owner.edit(&lifting)["seq"].as_u64() > lifting["seq"].as_u64()
    });
    owner.post(group, "all is back");
    author.post(group, "so it is");
    assert_eq!(author.texts(group).len(), 2);
    dev.go_offline("home-b");

    // The rejection had no proof that counts, so the carrier's copy is saved.
    dev.restart_offline("carrier");
    dev.go_online("carrier");
    eventually("it is saved", || owner.texts(group).len() == 3);
    dev.go_offline("home-a");
    author.meet_once(&owner);
    assert_eq!(author.stale_texts(group).len(), 3);
    assert_eq!(author.edit(&post)["status"], "rejected");
    dev.go_online("home-b");
    until(&author, &post, "status", "saved");
}

fn see_own_edit_in_a_peers_log(mut dev: Dev) {
    let (reader, carrier) = dev.members();
    let author = dev.add_home("author");
    let group = &reader.found_with(&[&carrier, &author]);
    for member in [&reader, &carrier, &author] {
        member.fresh(&["members", group]);
    }
    dev.go_offline("author");
    let post = author.queue(&["post", group, "general", "carried"]);
    // With a host in reach, the carrier could bring the proof in this same meeting.
    dev.go_offline("home-b");
    author.meet_once(&carrier);
    dev.go_online("home-b");
    eventually("it is saved", || reader.texts(group) == ["carried"]);
    dev.go_offline("home-a");

    // The reader has the entry, but no receipt, and no host to ask for one.
    author.meet_once(&reader);
    assert_eq!(author.stale_texts(group), ["carried"]);
    assert_eq!(author.edit(&post)["status"], "pending");
    eventually("the carrier brings the proof", || {
        author.meet_once(&carrier);
        author.edit(&post)["status"] == "saved"
    });
}

#[test]
fn a_carriers_copy_of_a_limit_does_not_outrank_its_lifting() {
    let mut dev = Dev::start();
    let (owner, carrier) = dev.members();
    let group = &owner.found_with(&[&carrier]);
    let uri = &owner.post(group, "regretted");
    for member in [&owner, &carrier] {
        member.fresh(&["members", group]);
    }
    dev.back_up_host();
    ["home-a", "home-b"]
        .iter()
        .for_each(|it| dev.go_offline(it));
    let limit = |on| ["channel", "limit", group, "general", "--read-only", on];
    owner.queue(&limit("true"));
    owner.queue(&["retract", uri]);
    owner.meet_once(&carrier);
    assert_eq!(carrier.carrying(), 2);
    dev.kill("home-b");
    dev.go_online("home-a");
    owner.ok(&limit("false"));
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    dev.restart_offline("home-b");
    dev.go_online("home-b");
    eventually("the carrier has been", || {
        carrier.texts(group) == ["(retracted)"]
    });
    dev.restart("home-a");
    eventually("all is back", || {
        dev.seals(group).contains("Nothing is sealed")
    });
    eventually("nothing is left to carry", || carrier.carrying() == 0);
    carrier.post(group, "the channel takes posts");
}

#[test]
fn a_devices_pending_limit_does_not_outrank_the_lifting_that_its_sibling_saved() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let phone = dev.add_paired(&owner, "phone");
    phone.fresh(&["members", group]);
    dev.back_up_host();
    ["home-a", "phone"].iter().for_each(|it| dev.go_offline(it));
    let limit = |on| ["channel", "limit", group, "general", "--read-only", on];
    let pending = phone.queue(&limit("true"));
    eventually("they have synced", || {
        phone.run(&["peer", "sync"]).code == 0
    });
    dev.kill("phone");
    dev.go_online("home-a");
    until(&owner, &pending, "status", "saved");
    let lifting = owner.ok(&limit("false"));
    eventually("both proofs are on the disk", || {
        [&pending, &lifting].map(|it| attested_serial(&dev, &owner, it).is_some()) == [true; 2]
    });
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    dev.restart_offline("phone");
    dev.go_online("phone");
    until(&phone, &pending, "why", "sealed");
    assert_eq!(dev.on_first_node(&["unseal", group]).code, 0);
    until(&phone, &pending, "status", "saved");
    dev.kill("phone");
    let is_limited = || member.fresh(&["group", "show", group])["channels"][0]["read_only"] == true;
    eventually("the limit is in force", is_limited);
    dev.restart("home-a");
    eventually("the lifting is back", || !is_limited());
    dev.restart("phone");
    eventually("all is back", || {
        dev.seals(group).contains("Nothing is sealed")
    });
    member.post(group, "the channel takes posts");
    assert_eq!(member.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_carrier_holds_back_the_hiding_of_a_moderator_whom_the_seal_does_not_await() {
    let mut dev = Dev::start();
    let (owner, carrier) = dev.members();
    let mo = dev.add_home("mo");
    let group = &owner.found_with(&[&carrier, &mo]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "hide"]);
    owner.ok(&["role", "give", group, "mod", &mo.did()]);
    let (uri, regret) = (&owner.post(group, "hello"), &mo.post(group, "regretted"));
    for member in [&mo, &carrier] {
        member.fresh(&["members", group]);
    }
    dev.back_up_host();
    ["mo", "home-b"].iter().for_each(|it| dev.go_offline(it));
    mo.queue(&["hide", uri]);
    mo.queue(&["retract", regret]);
    mo.meet_once(&carrier);
    assert_eq!(carrier.carrying(), 2);
    dev.kill("home-b");
    dev.go_online("mo");
    mo.ok(&["unhide", uri]);
    ["mo", "home-a"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();

    dev.restart_offline("home-b");
    dev.go_online("home-b");
    eventually("the carrier has been", || {
        carrier.texts(group).contains(&"(retracted)".into())
    });
    // A carrier looks again every 2 seconds at what it holds back.
    std::thread::sleep(Duration::from_secs(3));
    dev.restart("mo");
    eventually("nothing is left to carry", || carrier.carrying() == 0);
    dev.restart("home-a");
    eventually("all is back", || {
        dev.seals(group).contains("Nothing is sealed")
    });
    eventually("the post is shown", || {
        carrier.texts(group) == ["hello", "(retracted)"]
    });
}
