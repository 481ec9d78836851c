//! Lost edits return although the signing key has been replaced, and no stolen disk can forge one.

use std::fs;

use data_encoding::HEXLOWER;
use hearth_core::{Attestation, EditId, Hash, SecretKey, Signed, SigningKey, cbor};
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, NODES, eventually};
use crate::host_keys::{attested_serial, key_of};
use crate::removing::join_by;

/// Two saved posts of a member whose server has since been off.
struct Absent {
    owner: Cli,
    author: Cli,
    did: String,
    group: String,
    /// The first has the proof that it was given. That of the second is by the key on a node's disk.
    posts: [Value; 2],
}

impl Absent {
    /// They are written once `before` has been done.
    fn new(dev: &mut Dev, before: impl FnOnce(&mut Dev)) -> Self {
        let (owner, author) = dev.members();
        let group = owner.found_with(&[&author]);
        dev.back_up_host();
        before(dev);
        let posts = ["one", "two"].map(|text| {
            let post = author.queue(&["post", &group, "general", text]);
            eventually("it is attested", || {
                attested_serial(dev, &author, &post).is_some()
            });
            post
        });
        let did = author.did();
        // A kill could undo the write that has just been seen.
        dev.stop("home-b");
        sign_proof_again(&author, &posts[1], &key_of(dev, "node-2"));
        Self {
            owner,
            author,
            did,
            group,
            posts,
        }
    }

    fn assert_returns(&self, dev: &mut Dev, expected: [bool; 2]) {
        assert_eq!(self.returns(dev), expected);
    }

    /// Bans the author and starts their server, and says which posts are saved again.
    fn returns(&self, dev: &mut Dev) -> [bool; 2] {
        dev.until_noticed("home-a");
        let ban = self.owner.queue(&["ban", &self.group, &self.did]);
        assert_eq!(self.owner.verdict(&ban)["status"], "saved");
        let before = self.posts.each_ref().map(|it| stored_seq(&self.author, it));
        dev.restart("home-b");
        [0, 1].map(|place| {
            let (post, before) = (&self.posts[place], before[place]);
            eventually("it has a new verdict", || {
                let edit = self.author.edit(post);
                edit["status"] != "pending" && edit["seq"] != before
            });
            let edit = self.author.edit(post);
            let is_saved = edit["status"] == "saved";
            assert_eq!(edit["reason"] == "banned", !is_saved, "{edit}");
            is_saved
        })
    }
}

fn open(member: &Cli, edit: &Value) -> (rusqlite::Connection, EditId) {
    let db = rusqlite::Connection::open(member.home.join("home.db"));
    (db.unwrap(), edit.text("id").parse().unwrap())
}

fn stored_seq(member: &Cli, edit: &Value) -> u64 {
    let ((db, id), sql) = (open(member, edit), "SELECT seq FROM edits WHERE id = ?");
    db.query_row(sql, [id.0], |row| row.get(0)).unwrap()
}

fn sign_proof_again(member: &Cli, edit: &Value, key: &SigningKey) {
    let (db, id) = open(member, edit);
    let sql = "SELECT signed FROM attested JOIN attestations ON number = last WHERE id = ?";
    let old: Vec<u8> = db.query_row(sql, [id.0], |row| row.get(0)).unwrap();
    let said = cbor::decode::<Signed<Attestation>>(&old).unwrap();
    let new = cbor::encode(&Signed::new(&said.unverified().unwrap(), key));
    let sql = "UPDATE attestations SET signed = ? WHERE signed = ?";
    assert_ne!(db.execute(sql, [new, old]).unwrap(), 0);
}

fn share_of(dev: &Dev, node: &str) -> String {
    let path = dev.process(node).dir.join("credentials/signing.share");
    fs::read_to_string(path).unwrap().trim().into()
}

fn after_a_restore(command: &[&str], expected: [bool; 2]) {
    let mut dev = Dev::start();
    // Only the first two nodes are back from a power cut, so the proofs take their shares alone.
    let absent = Absent::new(&mut dev, |dev| {
        NODES.iter().for_each(|node| dev.kill(node));
        NODES[..2].iter().for_each(|node| dev.restart(node));
    });
    dev.restart("node-3");
    dev.lose_all_since_the_backup();
    let authority = format!("--authority={}/restored/authority", dev.dir().display());
    if command[0] == "remove" {
        join_by(&mut dev, &authority);
    }
    let ran = dev.on_first_node(&[command, &[&authority]].concat());
    assert_eq!(ran.code, 0, "{ran:?}");
    absent.assert_returns(&mut dev, expected);
}

#[test]
fn a_proof_outlasts_the_theft_of_one_disk() {
    after_a_restore(&["replace-key"], [true, false]);
}

#[test]
fn a_proof_does_not_outlast_the_theft_of_all_its_shares() {
    after_a_restore(&["replace-key", "--disks=1,2"], [false; 2]);
}

#[test]
fn no_proof_outlasts_the_theft_of_every_secret() {
    after_a_restore(&["replace-key", "--exposed=all"], [false; 2]);
}

/// So the proofs of a host with one node, and of an earlier release, still count.
#[test]
fn a_removal_voids_no_key_of_the_cluster_before_a_restore() {
    after_a_restore(&["remove", "4"], [true; 2]);
}

#[test]
fn a_proof_outlasts_the_theft_of_both_disks_that_had_its_edit() {
    let mut dev = Dev::start();
    let absent = Absent::new(&mut dev, |dev| dev.kill("node-1"));
    let shares = NODES.map(|node| share_of(&dev, node));
    for (node, own) in NODES.iter().zip(&shares) {
        for share in &shares {
            assert_eq!(dev.files_holding(node, share).is_empty(), share != own);
        }
    }
    for node in &NODES[1..] {
        dev.kill(node);
        fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("it is recovered", || {
        dev.operate("node-1", &["recover", "--accept-loss"]).code == 0
    });
    let authority = format!("--authority={}/authority", dev.dir().display());
    dev.order("node-1", &["replace-key", "--disks=2,3", &authority]);
    assert!(dev.files_holding("node-1", &shares[0]).is_empty());
    absent.assert_returns(&mut dev, [true, false]);
}

#[test]
fn a_restore_keeps_what_a_replacement_before_it_had_spared() {
    for (exposed, expected) in [("one-disk", [true, false]), ("nothing", [true; 2])] {
        let mut dev = Dev::start();
        let absent = Absent::new(&mut dev, |_| {});
        let authority = format!("--authority={}/authority", dev.dir().display());
        dev.order("node-1", &["replace-key", "--exposed", exposed, &authority]);
        // Either of the two records of that is enough.
        match exposed {
            "one-disk" => fs::remove_file(dev.dir().join("authority/signing.key")),
            _ => fs::remove_dir_all(dev.dir().join("orders")),
        }
        .unwrap();
        dev.lose_all_since_the_backup();
        absent.assert_returns(&mut dev, expected);
    }
}

/// A key that any node can make once it has linked to the first two, and so can a thief who runs one.
fn key_in_memory(dev: &Dev) -> SigningKey {
    let shares = ["node-1", "node-2"].map(|it| HEXLOWER.decode(share_of(dev, it).as_bytes()));
    let [first, second] = shares.map(Result::unwrap);
    let key = SecretKey::from_seed(&Hash::of(&[b"hearth.shares.1\0", &first, &second]).0);
    let text = fs::read_to_string(dev.process("node-1").dir.join("credentials/signing.key"));
    let file: toml::Table = text.unwrap().parse().unwrap();
    let (host, warrant) = (
        file["host"].clone(),
        file["proof_keys"]["warrants"][0].clone(),
    );
    SigningKey::new(host.try_into().unwrap(), key, warrant.try_into().unwrap()).unwrap()
}

/// The backup is from after the removal, so it has every edit that the old key has truly proved.
#[test]
#[should_panic = "known issue"]
fn a_thief_who_has_linked_forges_no_proof_once_his_node_is_removed() {
    let mut dev = Dev::start();
    let authority = format!("--authority={}/authority", dev.dir().display());
    join_by(&mut dev, &authority);
    let stolen = key_in_memory(&dev);
    dev.order("node-1", &["remove", "4", &authority]);
    assert!(key_of(&dev, "node-1").warrant().serial > stolen.warrant().serial);
    let absent = Absent::new(&mut dev, |_| {});
    sign_proof_again(&absent.author, &absent.posts[1], &stolen);
    dev.lose_all_since_the_backup();
    let [proved, forged] = absent.returns(&mut dev);
    assert!(proved);
    assert!(!forged, "known issue");
}
