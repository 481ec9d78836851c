//! Lost edits return although the signing key has been replaced, and no thief can forge one.

use std::fs;

use data_encoding::HEXLOWER;
use hearth_core::{Attestation, EditId, Hash, SecretKey, Signed, SigningKey, cbor};
use serde_json::Value;

use crate::disasters::{restoring, start_restored};
use crate::harness::{Cli, Dev, Fields, NODES, eventually};
use crate::host_keys::{attested_serial, key_of, replace_key};
use crate::removing::{join, join_by, start_empty_fourth};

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
    if command[0] == "replace-key" {
        let unsaid = dev.on_first_node(&["replace-key", &authority]);
        assert!(
            unsaid.code != 0 && unsaid.err.contains("--exposed all"),
            "{unsaid:?}"
        );
    }
    let ran = dev.on_first_node(&[command, &[&authority]].concat());
    assert_eq!(ran.code, 0, "{ran:?}");
    absent.assert_returns(&mut dev, expected);
}

#[test]
fn a_proof_outlasts_the_theft_of_one_disk() {
    after_a_restore(&["replace-key", "--exposed=one-disk"], [true, false]);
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

/// Replaces the key with a copy of the authority, and loses that along with the operator's own record.
fn replace_key_elsewhere(dev: &Dev, flags: &[&str]) {
    dev.back_up("authority");
    let copy = format!("--authority={}/authority.backup", dev.dir().display());
    dev.order("node-1", &[&["replace-key", &copy], flags].concat());
    fs::remove_dir_all(dev.dir().join("orders")).unwrap();
}

#[test]
fn a_restore_with_only_the_orders_of_a_replacement_takes_the_old_key_for_safe_unless_it_was_stolen()
{
    for (flags, returns) in [(&[][..], true), (&["--exposed=all"], false)] {
        let mut dev = Dev::start();
        let absent = Absent::new(&mut dev, |_| {});
        replace_key_elsewhere(&dev, flags);
        let orders = |folder| dev.dir().join(folder).join("orders.json");
        fs::copy(orders("node-1/credentials"), orders("authority")).unwrap();
        if returns {
            assert!(restore_with(&mut dev, &[]).contains(QUESTION));
        }
        assert_eq!(restore_with(&mut dev, &[SAFE]), "");
        absent.assert_returns(&mut dev, [returns, false]);
    }
}

#[test]
fn a_proof_by_a_key_that_the_restore_never_heard_of_outlasts_the_theft_of_one_disk() {
    let mut dev = Dev::start();
    let absent = Absent::new(&mut dev, |dev| replace_key_elsewhere(dev, &[]));
    // With no note left, the restore goes by its clock.
    let serial = u64::from(key_of(&dev, "node-1").warrant().serial);
    eventually("the key's second has passed", || {
        std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() > serial
    });
    dev.lose_all_since_the_backup();
    let authority = format!("--authority={}/restored/authority", dev.dir().display());
    let ran = dev.on_first_node(&["replace-key", "--exposed=one-disk", &authority]);
    assert_eq!(ran.code, 0, "{ran:?}");
    absent.assert_returns(&mut dev, [true, false]);
}

#[test]
fn a_key_that_was_called_stolen_stays_void_in_a_restore_with_the_first_authority() {
    for is_recovery in [true, false] {
        let mut dev = Dev::start();
        let absent = Absent::new(&mut dev, |_| {});
        let authority = format!("--authority={}/authority", dev.dir().display());
        dev.order("node-1", &["replace-key", "--exposed=one-disk", &authority]);
        let mut flags = Vec::new();
        if is_recovery {
            recover(&dev, &[STOLEN]);
        } else {
            let [backup, key, restored] =
                ["backup", "authority/host.key", "restored"].map(|it| dev.dir().join(it));
            NODES.iter().for_each(|node| dev.kill(node));
            let output = restoring(&dev, &backup, &key).arg(STOLEN).output();
            assert!(output.unwrap().status.success());
            let epoch = fs::read_to_string(restored.join("authority/first-epoch")).unwrap();
            flags.push(format!("--was-real={}", epoch.trim()));
            fs::remove_dir_all(restored).unwrap();
        }
        let flags = Vec::from_iter(flags.iter().map(String::as_str));
        assert_eq!(restore_with(&mut dev, &flags), "");
        absent.assert_returns(&mut dev, [false; 2]);
    }
}

/// The first node must be down.
fn lose_two_disks(dev: &mut Dev) {
    for node in &NODES[1..] {
        dev.kill(node);
        fs::remove_dir_all(dev.process(node).dir.join("data")).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
}

fn recover(dev: &Dev, flags: &[&str]) {
    let command = [&["recover", "--accept-loss"], flags].concat();
    eventually("it is recovered", || {
        dev.operate("node-1", &command).code == 0
    });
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
    lose_two_disks(&mut dev);
    recover(&dev, &[]);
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

const SAFE: &str = "--replaced-keys=safe";
const STOLEN: &str = "--replaced-keys=stolen";
const QUESTION: &str = "--replaced-keys stolen";

/// Removes the fourth node with no flag, and gives the key that it could have kept.
fn remove_fourth(dev: &Dev) -> SigningKey {
    let stolen = key_in_memory(dev);
    eventually("it is removed", || {
        dev.operate("node-2", &["remove", "4"]).code == 0
    });
    assert!(key_of(dev, "node-2").warrant().serial > stolen.warrant().serial);
    stolen
}

/// Restores the backup in the place of the cluster, which may be a restored one. Gives the error, if any.
pub(crate) fn restore_with(dev: &mut Dev, flags: &[&str]) -> String {
    let [restored, before] = ["restored", "before"].map(|it| dev.dir().join(it));
    let is_second = restored.join("authority").exists();
    let old = if is_second {
        before.clone()
    } else {
        dev.dir().into()
    };
    if is_second {
        NODES.iter().for_each(|node| dev.kill(node));
        fs::rename(restored, before).unwrap();
    }
    let mut command = restoring(
        dev,
        &dev.dir().join("backup"),
        &old.join("authority/host.key"),
    );
    let mut output = command.args(flags).output().unwrap();
    // That refusal comes after every question.
    if String::from_utf8_lossy(&output.stderr).contains("node running") {
        NODES.iter().for_each(|node| dev.kill(node));
        output = command.output().unwrap();
    }
    if output.status.success() {
        NODES.iter().for_each(|node| start_restored(dev, node));
        NODES.iter().for_each(|node| dev.until_ready(node));
    }
    String::from_utf8(output.stderr).unwrap()
}

/// Restores the backup, which needs this `answer`, and then one of the restored cluster, which needs none.
fn restore_twice(dev: &mut Dev, answer: &str) {
    assert!(restore_with(dev, &[]).contains(QUESTION));
    assert_eq!(restore_with(dev, &[answer]), "");
    let backup = dev.dir().join("backup");
    fs::remove_file(&backup).unwrap();
    assert_eq!(
        dev.on_first_node(&["backup", backup.to_str().unwrap()])
            .code,
        0
    );
    assert_eq!(restore_with(dev, &[]), "");
}

/// The backup has every edit that the old key has truly proved, so not even a wrong answer helps him.
#[test]
fn a_thief_who_has_linked_forges_no_proof_once_his_node_is_removed() {
    for flags in [&[][..], &[SAFE]] {
        let mut dev = Dev::start();
        join(&mut dev);
        let stolen = remove_fourth(&dev);
        let absent = Absent::new(&mut dev, |_| {});
        sign_proof_again(&absent.author, &absent.posts[1], &stolen);
        assert_eq!(restore_with(&mut dev, flags), "");
        absent.assert_returns(&mut dev, [true, false]);
    }
}

#[test]
fn nor_after_a_plain_replacement_and_a_recovery() {
    let mut dev = Dev::start();
    let stolen = key_in_memory(&dev);
    replace_key(&dev);
    let absent = Absent::new(&mut dev, |dev| dev.kill("node-1"));
    sign_proof_again(&absent.author, &absent.posts[1], &stolen);
    lose_two_disks(&mut dev);
    recover(&dev, &[]);
    absent.assert_returns(&mut dev, [true, false]);
}

#[test]
fn nor_after_restores_from_before_his_removal_once_his_key_is_called_stolen() {
    let (mut dev, mut stolen) = (Dev::start(), None);
    join(&mut dev);
    let absent = Absent::new(&mut dev, |dev| {
        dev.members().0.found_with(&[]);
        stolen = Some(remove_fourth(dev));
    });
    sign_proof_again(&absent.author, &absent.posts[1], &stolen.unwrap());
    restore_twice(&mut dev, STOLEN);
    absent.assert_returns(&mut dev, [true, false]);
}

#[test]
fn nor_if_his_key_was_called_safe_before_the_theft_was_known() {
    let (mut dev, mut stolen) = (Dev::start(), None);
    let absent = Absent::new(&mut dev, |dev| {
        dev.members().0.found_with(&[]);
        stolen = Some(key_in_memory(dev));
        let authority = format!("--authority={}/authority", dev.dir().display());
        dev.order("node-1", &["replace-key", "--exposed=nothing", &authority]);
    });
    sign_proof_again(&absent.author, &absent.posts[1], &stolen.unwrap());
    assert_eq!(restore_with(&mut dev, &[]), "");
    assert_eq!(restore_with(&mut dev, &[STOLEN]), "");
    absent.assert_returns(&mut dev, [true, false]);
}

/// An earlier release's key has no proof keys, so it signs every proof itself.
#[test]
fn a_removal_in_good_order_voids_no_proof_of_an_upgraded_host() {
    let mut dev = Dev::start();
    NODES.iter().for_each(|node| dev.kill(node));
    let folders = NODES.map(|it| dev.process(it).dir.join("credentials"));
    for folder in folders.iter().chain([&dev.dir().join("authority")]) {
        let path = folder.join("signing.key");
        let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        file.remove("proof_keys").unwrap();
        fs::write(path, file.to_string()).unwrap();
        fs::remove_file(folder.join("signing.share")).ok();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    let absent = Absent::new(&mut dev, |_| {});
    start_empty_fourth(&mut dev);
    dev.order("node-1", &["remove", "4"]);
    assert_eq!(restore_with(&mut dev, &[SAFE]), "");
    absent.assert_returns(&mut dev, [true; 2]);
}

/// Says which posts return after restores from before them, and before a removal that followed.
fn from_before_a_removal(answer: &str) -> [bool; 2] {
    let mut dev = Dev::start();
    join(&mut dev);
    let absent = Absent::new(&mut dev, |_| {});
    remove_fourth(&dev);
    restore_twice(&mut dev, answer);
    absent.returns(&mut dev)
}

#[test]
fn a_proof_outlasts_a_removal_and_two_restores_once_its_key_is_called_safe() {
    assert_eq!(from_before_a_removal(SAFE), [true, false]);
}

/// The thief's forgery of a post that was never saved would bring the same bytes.
#[test]
fn a_banned_members_post_from_before_a_thiefs_removal_is_rejected_after_a_restore_from_before_both()
{
    assert_eq!(from_before_a_removal(STOLEN), [false, false]);
}

#[test]
fn a_recovery_from_before_a_replacement_asks_whether_the_old_key_is_safe() {
    for (answer, returns) in [(SAFE, true), (STOLEN, false)] {
        let mut dev = Dev::start();
        let absent = Absent::new(&mut dev, |dev| dev.kill("node-1"));
        let authority = format!("--authority={}/authority", dev.dir().display());
        eventually("the key is replaced", || {
            dev.operate("node-2", &["replace-key", &authority]).code == 0
        });
        lose_two_disks(&mut dev);
        if returns {
            // The nodes' own books are enough to raise the question.
            for notes in ["authority", "orders"] {
                fs::remove_dir_all(dev.dir().join(notes)).unwrap();
            }
        }
        eventually("it asks", || {
            let ran = dev.operate("node-1", &["recover", "--accept-loss"]);
            assert_ne!(ran.code, 0);
            ran.err.contains(QUESTION)
        });
        recover(&dev, &[answer]);
        absent.assert_returns(&mut dev, [returns, false]);
    }
}

/// The second post gets the proof that the third node would sign in its first moment back.
#[test]
fn a_proof_by_a_node_that_has_yet_to_hear_of_a_replacement_counts() {
    let mut dev = Dev::start();
    let old = key_in_memory(&dev);
    dev.kill("node-3");
    let authority = format!("--authority={}/authority", dev.dir().display());
    eventually("the key is replaced", || {
        dev.operate("node-1", &["replace-key", &authority]).code == 0
    });
    let absent = Absent::new(&mut dev, |dev| dev.restart("node-3"));
    sign_proof_again(&absent.author, &absent.posts[1], &old);
    assert!(restore_with(&mut dev, &[]).contains(QUESTION));
    assert_eq!(restore_with(&mut dev, &[SAFE]), "");
    absent.assert_returns(&mut dev, [true; 2]);
}

#[test]
fn a_backup_that_finds_the_new_key_on_every_node_needs_no_old_one() {
    let mut dev = Dev::start();
    dev.kill("node-3");
    replace_key(&dev);
    dev.restart("node-3");
    let warrant = key_of(&dev, "node-1").warrant();
    eventually("it has the key", || {
        key_of(&dev, "node-3").warrant() == warrant
    });
    dev.until_ready("node-3");
    dev.back_up_host();
    assert_eq!(restore_with(&mut dev, &[]), "");
}
