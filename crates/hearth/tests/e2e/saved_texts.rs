//! A member is told that a post is saved only once its text can outlast any crash.

use std::fs;
use std::os::unix::fs::symlink;

use hearth_client::peer::Batch;
use hearth_load::cluster::Volume;
use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, MockPeer, NODES, Question, agent, eventually};

const TEXT: &str = "the owner never comes back";

fn first_post(dev: &Dev, group: &str) -> Value {
    dev.xrpc(&format!("getPosts?group={group}&channel=0"))["posts"][0].take()
}

/// Only root can cut the power. For anyone else the nodes are killed, and lose what they have not written.
#[test]
fn a_saved_text_outlasts_a_power_cut_right_after_its_verdict() {
    let mut dev = Dev::start();
    let disk = dev.dir().join("disk");
    let can_mount = cfg!(target_os = "linux") && rustix::process::geteuid().is_root();
    let volume = can_mount.then(|| Volume::open(&disk, 256 << 20).unwrap());
    for node in NODES {
        dev.stop(node);
        let bodies = dev.config(node).with_file_name("data").join("bodies");
        fs::remove_dir_all(&bodies).unwrap();
        fs::create_dir_all(disk.join(node)).unwrap();
        symlink(disk.join(node), bodies).unwrap();
        dev.restart(node);
        dev.until_ready(node);
    }
    let (author, _) = dev.members();
    let group = &author.found_with(&[]);
    author.post(group, TEXT);
    volume.iter().for_each(|it| it.cut_power().unwrap());
    NODES.iter().for_each(|node| dev.kill(node));
    dev.kill("home-a");
    volume.iter().for_each(|it| it.restore_power().unwrap());
    assert!(dev.files_holding("disk", TEXT).len() >= 2);
    NODES.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    eventually("it is served", || {
        first_post(&dev, group)["status"] == "available"
    });
    dev.kill_everything();
}

/// Takes a queued post from its author as `carrier` would, and delivers it without its text.
fn deliver_bare(dev: &Dev, (author, carrier): (&Cli, &Cli), group: &str, post: &Value) {
    let (group, id) = (group.parse().unwrap(), post.text("id").parse().unwrap());
    let mut line = MockPeer::dial(author, &carrier.device(), &[group]).unwrap();
    let batch: Batch = line.ask(Question::Items {
        group,
        ids: vec![id],
        bare: true,
        public: false,
    });
    let url = format!(
        "http://{}/xrpc/example.hearth.submit",
        dev.process("node-2").address
    );
    let runs = json!({"runs": [{"run": batch.items[0].run}]}).to_string();
    eventually("it is in the log", || {
        let reply = agent()
            .post(&url)
            .content_type("application/json")
            .send(&runs);
        reply
            .unwrap()
            .into_body()
            .read_to_string()
            .unwrap()
            .contains("saved")
    });
}

#[test]
fn a_post_that_a_carrier_delivered_bare_is_pending_on_every_device_until_the_host_has_its_text() {
    let mut dev = Dev::start();
    let (author, carrier) = dev.members();
    let group = &author.found_with(&[&carrier]);
    author.texts(group);
    carrier.texts(group);
    let phone = dev.add_paired(&author, "phone");
    dev.kill("phone");
    dev.go_offline("home-a");
    let post = author.queue(&["post", group, "general", TEXT]);
    deliver_bare(&dev, (&author, &carrier), group, &post);

    eventually("the receipt has come", || {
        author.meet_once(&carrier);
        author.edit(&post)["why"] != "offline"
    });
    let state = author.edit(&post);
    assert_eq!([&state["status"], &state["why"]], ["pending", "text"]);
    assert_eq!(author.ok(&["status"])["pending"], 1);
    dev.restart_offline("phone");
    eventually("the phone has it", || phone.records(group) == [TEXT]);
    assert_eq!(phone.edit(&post)["status"], "pending");

    // The phone looks the verdict up, since it did not sign the post.
    dev.go_online("phone");
    assert_eq!(phone.verdict(&post)["status"], "saved");
    let has_it = |node: &&&str| {
        let folder = dev.config(node).with_file_name("data");
        !dev.files_holding(folder.to_str().unwrap(), TEXT).is_empty()
    };
    assert!(NODES.iter().filter(has_it).count() >= 2);
    assert_eq!(author.verdict(&post)["status"], "saved");
}

/// The survivor, the group's owner and the operator see just what they would if it had not been retracted.
#[test]
fn a_survivors_text_whose_retraction_nobody_brings_back_is_not_shown_after_the_seal() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let group = &owner.found_with(&[&author]);
    let post = author.post(group, "regretted");
    crate::attachments::until_cached(&dev, "regretted");
    ["home-a", "node-1"].iter().for_each(|it| dev.kill(it));
    author.ok(&["retract", &post]);
    dev.kill("home-b");
    NODES[1..].iter().for_each(|node| dev.kill(node));
    for node in &NODES[1..] {
        fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("it is recovered", || {
        dev.operate("node-1", &["recover", "--accept-loss"]).code == 0
    });
    dev.restart("home-a");
    eventually("the seal ends by itself", || {
        dev.seals(group).contains("Nothing is sealed")
    });
    assert_eq!(dev.add_home("cold").texts(group), ["(unavailable)"]);
    dev.until_erased("node-1", "regretted");
}

/// The survivor's disk would be the same if the owner had retracted it.
#[test]
fn a_survivors_text_that_nobody_retracted_is_blank_until_its_owner_is_back() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "never retracted");
    crate::attachments::until_cached(&dev, "never retracted");
    for name in ["home-a", "node-2", "node-3"] {
        dev.kill(name);
    }
    for node in ["node-2", "node-3"] {
        std::fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
        dev.restart(node);
    }
    eventually("it is recovered", || {
        dev.operate("node-1", &["recover", "--accept-loss"]).code == 0
    });
    let reader = dev.add_home("cold");
    assert_eq!(reader.texts(group), ["(unavailable)"]);
    dev.restart("home-a");
    eventually("it is back", || reader.texts(group) == ["never retracted"]);
}
