//! A host that was restored twice from one backup, and that its members were coming back to.
//!
//! The owner and the keeper are back. The keeper's edits came last, so they are only in the node's
//! write-ahead log, and those that the owner has overruled are void. The third member is still
//! away, and an edit of the owner's waits for their post. Release 0.1.0 had no returning edits.

use std::fs;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::writing::{answer, save_all, write_expected};
use super::{Answer, NODE, copy, releases_with};
use crate::harness::{Cli, Dev, Fields, eventually};
use crate::host_keys::attested_serial;

pub(super) const FOLDER: &str = "after-a-loss";
const HOMES: [&str; 3] = ["owner", "keeper", "absent"];

#[derive(Serialize, Deserialize)]
struct Expected {
    /// The owner's recovery phrase.
    phrase: String,
    /// A public group that was in the backup, and a private one that was not.
    groups: [String; 2],
    audits: Vec<Answer>,
    /// What the owner reads from the host.
    reads: Vec<Answer>,
    /// The outbox of each of [`HOMES`].
    outboxes: Vec<Answer>,
    /// The owner's hiding of the absent member's post.
    waiting: Value,
}

fn releases() -> impl Iterator<Item = (Dev, Expected)> {
    releases_with(FOLDER, "expected.json")
}

#[test]
fn returned_and_void_edits_replay_to_the_same_roots() {
    for (mut dev, expected) in releases() {
        dev.add_lone_node(NODE);
        dev.start_node();
        let phrase = bip39::Mnemonic::parse(&expected.phrase).unwrap();
        dev.check_roots(phrase.to_entropy(), &expected.audits);
        let (reader, private) = (dev.add_reader(&expected.phrase), &expected.groups[1]);
        // A release that had no seals has left its private group to be sealed, which adds entries.
        dev.order(NODE, &["unseal", private]);
        for read in &expected.reads {
            let mut output = reader.fresh(&read.args());
            if read.args.contains(private) {
                let last = &read.output["seq"];
                output["seq"] = last.clone();
                if let Some(Value::Array(entries)) = output.get_mut("entries") {
                    entries.retain(|it| it["seq"].as_u64() <= last.as_u64());
                }
            }
            read.check(&output);
        }
        dev.check_no_errors(NODE);

        let nobody = Cli::new(&dev.dir().join("nobody"));
        for (group, audit) in expected.groups.iter().zip(&expected.audits) {
            audit.check(&nobody.ok(&["audit", &dev.file(&format!("{group}.export"))]));
        }
    }
}

#[test]
fn a_member_who_was_away_returns_with_the_proofs_of_an_earlier_release() {
    for (mut dev, expected) in releases() {
        dev.add_lone_node(NODE);
        let members = HOMES.map(|name| dev.add_home(name));
        for (member, outbox) in members.iter().zip(&expected.outboxes) {
            outbox.check(&member.ok(&outbox.args()));
        }
        dev.start_node();
        let (owner, group) = (&members[0], &expected.groups[0]);
        eventually("the post is back, and so is its hiding", || {
            owner.edit(&expected.waiting)["status"] == "saved"
        });
        eventually("the last post is back", || {
            owner.texts(group).iter().any(|it| it == "while away")
        });
        for group in &expected.groups {
            assert_eq!(owner.fresh(&["audit", group])["sound"], true);
        }
        (HOMES.iter().chain([&NODE])).for_each(|name| dev.check_no_errors(name));
    }
}

/// The changelog asks for this replacement, which makes the proof keys.
#[test]
fn a_proof_by_a_releases_signing_key_outlasts_its_replacement_after_the_upgrade() {
    for (mut dev, _) in super::releases() {
        dev.add_lone_node(NODE);
        dev.start_node();
        let [owner, author] = ["founder", "writer"].map(|name| dev.add_home(name));
        let (group, did) = (&owner.found_with(&[&author]), author.did());
        fs::remove_file(dev.file("cluster.backup")).unwrap();
        dev.order(NODE, &["backup", &dev.file("cluster.backup")]);
        let post = author.queue(&["post", group, "general", "lost"]);
        eventually("it is attested", || {
            attested_serial(&dev, &author, &post).is_some()
        });
        author.ok(&["flush"]);
        dev.kill("writer");
        let authority = format!("--authority={}", dev.file("authority"));
        let key = fs::read_to_string(dev.file("authority/signing.key")).unwrap();
        let asks = || dev.operate(NODE, &["status"]).err.contains("replace-key");
        assert_eq!(asks(), !key.contains("holders"));
        dev.order(NODE, &["replace-key", "--exposed=nothing", &authority]);
        assert!(!asks());

        lose_all_since_the_backup(&mut dev);
        dev.until_noticed("founder");
        let ban = owner.queue(&["ban", group, &did]);
        assert_eq!(owner.verdict(&ban)["status"], "saved");
        dev.restart("writer");
        eventually("the post is back", || owner.texts(group) == ["lost"]);
    }
}

/// Writes this release's folder.
pub(super) fn write(out: &Path) {
    let mut dev = Dev::empty();
    dev.lay_out(&["init", "--shards=1", "--dir", &dev.file("")]);
    dev.add_lone_node(NODE);
    dev.start_node();
    let [owner, keeper, absent] = &HOMES.map(|name| dev.add_home(name));
    let group = &owner.found_with(&[keeper, absent]);
    let old = &keeper.post(group, "in the backup");
    dev.order(NODE, &["backup", &dev.file("cluster.backup")]);

    let private = &edit_after_the_backup(&mut dev, [owner, keeper], group, old);
    let spam = absent.post(group, "to be hidden");
    absent.post(group, "while away");
    let waiting = owner.ok(&["hide", &spam]);
    absent.ok(&["flush"]);
    dev.kill("absent");

    for is_last in [false, true] {
        dev.kill("keeper");
        lose_all_since_the_backup(&mut dev);
        until_back(&dev, owner, group, &waiting);
        dev.order(NODE, &["unseal", "--all"]);
        if is_last {
            break;
        }
        // This one is stricter than the keeper's unhiding, and no log has held both.
        owner.ok(&["hide", old]);
        dev.restart("keeper");
        until_back(&dev, keeper, group, &waiting);
        keeper.post(group, "between the losses");
    }
    owner.post(group, "after the losses");
    eventually("the hiding is given up for lost", || {
        owner.edit(&waiting)["reason"] == "lost"
    });
    owner.fresh(&["audit", group]);
    let layers = dev.layers();
    dev.restart("keeper");
    until_back(&dev, keeper, group, &waiting);
    for text in ["between the losses", "confidence"] {
        eventually("its body is on disk", || {
            !dev.files_holding(NODE, text).is_empty()
        });
    }
    dev.copy_node(&layers, &out.join(NODE));

    let fresh = |args: &[&str]| answer(args, owner.fresh(args));
    let groups = [group, private].map(String::clone);
    let audits = groups.iter().map(|it| fresh(&["audit", it])).collect();
    let mut reads = Vec::new();
    for group in &groups {
        owner.ok(&["export", group, &dev.file("export")]);
        fs::rename(dev.file("export"), out.join(format!("{group}.export"))).unwrap();
        reads.extend(["audit-log", "members", "pins"].map(|what| fresh(&[what, group])));
    }
    let phrase = owner.ok(&["key", "phrase"]).text("phrase");
    dev.kill(NODE);
    dev.restart("absent");
    let outbox = |member: &Cli| answer(&["outbox"], member.ok(&["outbox"]));
    let outboxes = [owner, keeper, absent].map(outbox).into();
    for name in HOMES {
        dev.kill(name);
        copy(&dev.dir().join(name), &out.join(name));
    }
    let waiting = answer(&[], waiting).output;
    let expected = Expected {
        phrase,
        groups,
        audits,
        reads,
        outboxes,
        waiting,
    };
    write_expected(out, &expected);
}

/// Makes edits of most kinds, and returns the private group that it founds.
fn edit_after_the_backup(
    dev: &mut Dev,
    [owner, keeper]: [&Cli; 2],
    group: &str,
    old: &str,
) -> String {
    let private = owner.ok(&["group", "create", "Back room"]).text("group");
    let code = owner
        .ok(&["invite", "create", &private, "--uses", "2"])
        .text("code");
    keeper.ok(&["join", &code]);
    let [guest, troll] = ["guest", "troll"].map(|name| keeper.housemate(name));
    guest.ok(&["join", &code]);
    troll.ok(&["join", group]);
    troll.post(group, "trolling");
    let [keeper_did, guest_did, troll_did] = [keeper, &guest, &troll].map(Cli::did);
    let lines = format!(
        "role create {group} keeper --rank 5 --permissions pin,hide,ban,remove,profile,channels
         role give {group} keeper {keeper_did}
         channel create {group} Ilgın
         channel create {group} ILGAZ"
    );
    save_all(owner, &lines);
    let (first, regret) = (owner.post(group, "first"), keeper.post(group, "a regret"));
    let lines = format!(
        "post {group} general reply --reply-to {first}
         revise {old} revised
         retract {regret}
         react {first} 👍
         pin {first}
         hide {old}
         unhide {old}
         name {group} Keeper
         group set {group} --about Boats
         group door {group} --joins-per-minute 50
         channel limit {group} Ilgın --slow 30s
         timeout {group} {troll_did} 1h
         ban {group} {troll_did}
         unban {group} {troll_did}
         post {private} general confidence"
    );
    save_all(keeper, &lines);
    let lines = format!(
        "group set {group} --about Ships
         group door {group} --joins-per-minute 100
         channel limit {group} Ilgın --slow 10s
         ban {group} {troll_did} --hide-posts
         remove {private} {guest_did}
         post {private} general secret"
    );
    save_all(owner, &lines);
    assert_eq!(
        troll.rejected(&["post", group, "general", "again"]),
        "banned"
    );
    let laptop = dev.add_paired(keeper, "laptop");
    let key = laptop.ok(&["whoami"]).text("device");
    dev.kill("laptop");
    keeper.ok(&["device", "revoke", &key]);
    private
}

/// Restores the backup at the node's own addresses.
fn lose_all_since_the_backup(dev: &mut Dev) {
    dev.kill(NODE);
    // The release 56c5a26 gives two restores in one second the same epoch.
    std::thread::sleep(Duration::from_secs(1));
    let config = fs::read(dev.config(NODE)).unwrap();
    dev.restore_node("cluster.backup", "authority/host.key");
    fs::write(dev.config(NODE), config).unwrap();
    dev.start_node();
}

/// Waits until the node has a verdict on all of a member's edits in a public group, but for `waiting`.
#[track_caller]
fn until_back(dev: &Dev, member: &Cli, group: &str, waiting: &Value) {
    let outbox = member.ok(&["outbox"]);
    let edits = outbox["edits"].as_array().unwrap().iter();
    let edits = edits.filter(|it| it["group"] == group && it["id"] != waiting["id"]);
    let ids = Vec::from_iter(edits.map(|it| it["id"].clone()));
    eventually("its edits are back", || {
        dev.verdicts(group, &ids).len() == ids.len()
    });
}
