//! Replacing the key that nodes sign with, and revoking a relay's credentials.

use std::fs;

use hearth_core::Frame;
use hearth_core::{
    Attestation, EditId, GroupId, Hash, PublicKey, SecretKey, Signed, SigningKey, Verdict, Warrant,
    cbor,
};
use serde::Deserialize;
use serde_json::Value;

use crate::false_peers::Lies;
use crate::harness::{Cli, Dev, Fields, MockPeer, Question, agent, eventually};
use crate::proofs::restore_with;

/// The key in a node's credentials.
pub(crate) fn key_of(dev: &Dev, node: &str) -> SigningKey {
    #[derive(Deserialize)]
    struct File {
        host: PublicKey,
        seed: Hash,
        warrant: Warrant,
    }
    let text = fs::read_to_string(dev.process(node).dir.join("credentials/signing.key"));
    let file: File = toml::from_str(&text.unwrap()).unwrap();
    SigningKey::new(file.host, SecretKey::from_seed(&file.seed.0), file.warrant).unwrap()
}

pub(crate) fn replace_key(dev: &Dev) -> String {
    let authority = format!("--authority={}/authority", dev.dir().display());
    let ran = dev.operate("node-1", &["replace-key", &authority]);
    assert_eq!(ran.code, 0, "{ran:?}");
    ran.out
}

/// The serial of the key that last attested an edit. A copy that is torn by a write gives none.
pub(crate) fn attested_serial(dev: &Dev, member: &Cli, edit: &Value) -> Option<u32> {
    let (id, copy) = (edit.text("id"), dev.dir().join("copy.db"));
    let id: EditId = id.parse().unwrap();
    fs::copy(member.home.join("home.db"), &copy).unwrap();
    let sql = "SELECT signed FROM attested JOIN attestations ON number = last WHERE id = ?";
    let db = rusqlite::Connection::open(copy).ok()?;
    let bytes: Vec<u8> = db.query_row(sql, [id.0], |row| row.get(0)).ok()?;
    Some(cbor::decode::<Signed<Attestation>>(&bytes).ok()?.serial())
}

/// A member whose only server is `address`.
fn member_behind(dev: &mut Dev, name: &str, address: &str) -> Cli {
    dev.add_home_with(name, &[format!("--server={address}")])
}

#[test]
fn everything_goes_on_under_a_new_signing_key() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let relay = dev.add_relay("relay", &dev.process("node-2").address);
    let c = member_behind(&mut dev, "home-c", &relay.address);
    let group = &a.found_private_with(&[&b, &c]);
    a.post(group, "before");
    assert_eq!([b.texts(group), c.texts(group)], [["before"]; 2]);
    let [export, backup] = ["export", "backup"].map(|it| format!("{}/{it}", dev.dir().display()));
    let old = a.ok(&["export", group, &export])["serial"].clone();
    dev.order("node-1", &["backup", &backup]);
    dev.go_offline("home-b");
    let founded_offline = b.queue(&["group", "create", "Later"]);
    b.queue(&["post", group, "general", "by way of a peer"]);

    let root = fs::read_to_string(dev.dir().join("authority/host.key")).unwrap();
    assert!(dev.files_holding("node-1", root.trim()).is_empty());
    dev.kill("node-3");
    assert!(replace_key(&dev).contains("Node 3 cannot be reached"));
    let new = key_of(&dev, "node-1").warrant();
    assert!(Some(new.serial.into()) > old.as_u64());
    dev.restart("node-3");
    eventually("the node that was away has it", || {
        key_of(&dev, "node-3").warrant() == new
    });

    // Readers that stayed connected, a relay's too, and one that has only a peer.
    a.post(group, "after");
    b.add_peer(&a);
    let all = ["before", "after", "by way of a peer"];
    eventually("all have all", || {
        a.texts(group) == all && c.texts(group) == all && b.stale_texts(group) == all
    });
    dev.go_online("home-b");
    assert_eq!(b.verdict(&founded_offline)["seq"], 1);
    c.post(&c.found_with(&[&a]), "in a new group");
    assert_eq!(c.ok(&["audit", group])["serial"], new.serial);
    assert_eq!(a.ok(&["audit", &export])["serial"], old);

    // The backup is older than the key, and readers would refuse the one that it knew.
    assert!(restore_with(&mut dev, &[]).contains("--replaced-keys"));
    assert_eq!(restore_with(&mut dev, &["--replaced-keys=stolen"]), "");
    a.post(group, "restored");
    eventually("the relay's reader has it", || {
        c.texts(group).contains(&"restored".into())
    });
    assert!(c.ok(&["audit", group])["serial"].as_u64() > Some(new.serial.into()));
}

#[test]
fn idle_servers_have_their_edits_attested_by_a_new_key_before_a_loss() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let relay = dev.add_relay("relay", &dev.process("node-2").address);
    let c = member_behind(&mut dev, "home-c", &relay.address);
    let group = &a.found_with(&[&b, &c]);
    dev.back_up_host();
    a.ok(&["group", "hand-over", group, &b.did()]);
    let handed = b.ok(&["group", "hand-over", group, &c.did()]);
    let ban = c.ok(&["ban", group, &a.did()]);
    dev.kill("home-a");
    for member in [&b, &c] {
        member.texts(group);
    }

    replace_key(&dev);
    let serial = key_of(&dev, "node-1").warrant().serial;
    for (member, edit) in [(&b, &handed), (&c, &ban)] {
        eventually("the new key has attested its edit", || {
            attested_serial(&dev, member, edit) == Some(serial)
        });
    }
    assert_eq!(restore_with(&mut dev, &["--replaced-keys=stolen"]), "");
    eventually("the last owner is back, and has banned the first", || {
        let members = c.fresh(&["members", group]);
        members.column("members", "owner") == [false, false, true]
            && members.column("members", "standing")[0] == "banned"
    });
    // Judged as new, each would be rejected, since the first hand-over is gone.
    for (name, member, edit) in [("home-b", &b, &handed), ("home-c", &c, &ban)] {
        dev.until_noticed(name);
        assert_eq!(member.verdict(edit)["status"], "saved");
    }
}

#[test]
fn a_peer_who_holds_the_old_signing_key_is_no_longer_believed() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let name = &a.found_with(&[&b]);
    let group: GroupId = name.parse().unwrap();
    let old = key_of(&dev, "node-1");
    replace_key(&dev);
    a.post(name, "under the new key");
    a.fresh(&["members", name]);
    // It has stored the serial by the time that it has stored a later edit.
    a.post(name, "and another");
    a.texts(name);
    dev.go_offline("home-a");
    let seq = a.ok(&["read", name])["seq"].as_u64().unwrap();
    let queued = a.queue(&["post", name, "general", "queued"]);
    b.post(name, "unseen");

    let mut honest = MockPeer::dial(&b, &a.root(), &[group]).unwrap();
    let frames: Vec<Frame> = honest.ask(Question::Frames { group, after: seq });
    let header = frames[0].header.unverified().unwrap();
    let saved = (queued.text("id").parse().unwrap(), Verdict::Saved(99));
    let tell = |key: &SigningKey| {
        let frame = Frame {
            header: Signed::new(&header, key),
            ..frames[0].clone()
        };
        let lies = Lies {
            frames: vec![frame],
            receipts: vec![crate::cut_off::forge((group, header.epoch), saved, key)],
            ..Lies::default()
        };
        assert!(lies.tell(&a, &b.root(), group));
        a.ok(&["read", name])["seq"].as_u64().unwrap()
    };
    assert_eq!(tell(&old), seq);
    assert_eq!(a.edit(&queued)["status"], "pending");
    assert_eq!(tell(&key_of(&dev, "node-1")), header.last);
    assert_eq!(a.verdict(&queued)["seq"], 99);
}

#[test]
fn another_clusters_authority_replaces_nothing() {
    let dev = Dev::start();
    let (before, other) = (key_of(&dev, "node-1").warrant(), dev.dir().join("other"));
    fs::create_dir(&other).unwrap();
    fs::write(other.join("host.key"), "1".repeat(64)).unwrap();
    let ran = dev.operate(
        "node-1",
        &["replace-key", "--authority", other.to_str().unwrap()],
    );
    assert!(ran.err.contains("another cluster's authority"), "{ran:?}");
    assert_eq!(key_of(&dev, "node-1").warrant(), before);
}

#[test]
fn a_revoked_relay_is_cut_off_by_nodes_and_by_other_relays() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let near = dev.add_relay("near", &dev.process("node-2").address);
    let far = dev.add_relay("far", &near.address);
    let near_reader = member_behind(&mut dev, "home-c", &near.address);
    let far_reader = member_behind(&mut dev, "home-d", &far.address);
    let group = &a.found_private_with(&[&near_reader, &far_reader]);
    a.post(group, "for both");
    assert_eq!(far_reader.texts(group), ["for both"]);
    let revoke = |relay: &str, told: &str| {
        let mut command = dev.relay(&["revoke", relay, "--config", "node-1/config.toml"]);
        assert!(command.output().unwrap().status.success());
        let key = fs::read_to_string(dev.dir().join(format!("logs/{relay}.log"))).unwrap();
        eventually("its upstream has heard", || {
            let url = format!("http://{told}/xrpc/example.hearth.describeServer");
            let hello = agent()
                .get(url)
                .call()
                .unwrap()
                .into_body()
                .read_to_string();
            let hello: Value = serde_json::from_str(&hello.unwrap()).unwrap();
            let mut revoked = hello["revoked"].as_array().into_iter().flatten();
            revoked.any(|it| key.contains(it.as_str().unwrap()))
        });
    };
    let is_stale = |reader: &Cli| reader.ok(&["read", group])["stale"] == true;

    revoke("far", &near.address);
    a.post(group, "for one");
    assert_eq!(near_reader.texts(group), ["for both", "for one"]);
    revoke(
        "near",
        dev.process("node-2").address.trim_start_matches("ws://"),
    );
    a.post(group, "for neither");
    eventually("their readers say so", || {
        is_stale(&near_reader) && is_stale(&far_reader)
    });
    assert_eq!(far_reader.stale_texts(group), ["for both"]);
    assert_eq!(near_reader.stale_texts(group), ["for both", "for one"]);
}
