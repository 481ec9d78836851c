//! A personal server that reaches only a peer, after its host has been restored.

use hearth_client::peer::{Batch, Index};
use hearth_core::wire::call::View;
use hearth_core::{
    Attestation, Attested, Blob, EditId, FORMAT_VERSION, GroupId, Reason, Receipt, Rejection,
    SecretKey, Signed, SigningKey, Verdict, Warrant,
};
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, MockPeer, Question, eventually};
use crate::host_keys::{attested_serial, key_of, replace_key};

/// A receipt with its attestation.
pub(crate) fn forge(
    (group, epoch): (GroupId, u32),
    (id, verdict): (EditId, Verdict),
    key: &SigningKey,
) -> Signed<Receipt> {
    let (v, time_ms) = (FORMAT_VERSION, 1);
    let attestation = Attestation {
        v,
        group,
        epoch,
        base: None,
        origins: Vec::new(),
        edits: vec![Attested {
            id,
            verdict,
            time_ms,
        }],
    };
    let attestation = Some(Signed::new(&attestation, key));
    Signed::new(
        &Receipt {
            v,
            group,
            epoch,
            id,
            verdict,
            attestation,
            kept: true,
        },
        key,
    )
}

/// Has `peer` show `member` its view as one of epoch 9, under `key`. Returns whether that was taken.
fn tell_of_an_epoch(member: &Cli, peer: &Cli, name: &str, key: &SigningKey) -> bool {
    tell_of_verdicts(member, peer, name, (9, key), &[])
}

/// The same for any epoch, and gives these verdicts when it is asked for them.
fn tell_of_verdicts(
    member: &Cli,
    peer: &Cli,
    name: &str,
    (epoch, key): (u32, &SigningKey),
    verdicts: &[(EditId, Verdict)],
) -> bool {
    let (group, mut is_asked) = (name.parse().unwrap(), false);
    let view = (epoch > 1).then(|| {
        let mut honest = MockPeer::dial(peer, &member.root(), &[group]).unwrap();
        let mut view: View = honest.ask(Question::View { group });
        let mut header = view.header.unverified().unwrap();
        header.epoch = epoch;
        view.header = Signed::new(&header, key);
        view
    });
    let liar = MockPeer::dial(member, &peer.device(), &[group]).unwrap();
    liar.serve(|liar, question| match question {
        Question::Ranges { ranges, .. } => {
            liar.send(&Blob::from(Index::default().answer(&ranges).unwrap()))
        }
        Question::Items { .. } => liar.send(&Batch {
            epoch: Some(epoch),
            ..Batch::default()
        }),
        Question::View { .. } => {
            is_asked = true;
            liar.send(&view)
        }
        Question::Verdicts { ids, .. } => {
            let asked = verdicts.iter().filter(|(id, _)| ids.contains(id));
            liar.send(&Vec::from_iter(
                asked.map(|it| forge((group, epoch), *it, key)),
            ))
        }
        _ => liar.send(&Vec::<Blob>::new()),
    });
    assert!(is_asked || epoch == 1);
    let mut asker = MockPeer::dial(member, &peer.device(), &[group]).unwrap();
    let batch: Batch = asker.ask(Question::Items {
        group,
        ids: Vec::new(),
        bare: true,
        public: false,
    });
    batch.epoch == Some(epoch)
}

/// A member who is cut off, and a peer whom they added, with their group.
fn behind_a_peer(dev: &mut Dev) -> (Cli, Cli, String) {
    let (member, peer) = dev.members();
    let group = member.found_with(&[&peer]);
    member.post(&group, "seen");
    member.texts(&group);
    member.add_peer(&peer);
    dev.go_offline("home-a");
    (member, peer, group)
}

#[test]
fn a_peer_brings_the_new_epoch_with_its_verdicts_and_news_and_takes_texts_again() {
    let mut dev = Dev::start();
    let (carrier, author) = dev.members();
    let group = &carrier.found_private_with(&[&author]);
    carrier.ok(&["group", "set", group, "--about", "a closing"]);
    let old = &author.post(group, "old");
    author.texts(group);
    author.add_peer(&carrier);
    dev.go_offline("home-b");
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    carrier.post(group, "news");

    eventually("the peer has carried the root key's word", || {
        author.ok(&["peer", "sync"]);
        author.stale_texts(group).contains(&"news".into())
    });
    let edits = [
        author.queue(&["post", group, "general", "mine"]),
        author.queue(&["revise", old, "revised"]),
    ];
    eventually("both have it all", || {
        author.run(&["peer", "sync"]);
        edits.iter().all(|it| author.edit(it)["status"] == "saved")
            && author.stale_texts(group) == ["revised", "news", "mine"]
            && carrier.texts(group) == ["revised", "news", "mine"]
    });
}

#[test]
fn a_peer_brings_nothing_private_to_a_device_that_has_no_word_of_its_root_keys() {
    let mut dev = Dev::start();
    let (carrier, author) = dev.members();
    let group = &carrier.found_private_with(&[&author]);
    author.post(group, "old");
    author.texts(group);
    author.add_peer(&carrier);
    let phrase = author.ok(&["key", "phrase"]).text("phrase");
    author.typing(&phrase).ok(&["key", "remove"]);
    dev.go_offline("home-b");
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    carrier.post(group, "news");

    // The host cannot tell such a device from a stolen one.
    for _ in 0..3 {
        author.ok(&["peer", "sync"]);
        assert_eq!(author.stale_texts(group), ["old"]);
    }
    dev.waive_devices(group, &author);
    eventually("the operator's word does", || {
        author.ok(&["peer", "sync"]);
        author.stale_texts(group).contains(&"news".into())
    });
}

#[test]
fn a_peer_gets_no_text_while_a_closing_that_its_author_knows_of_is_lost() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let carrier = dev.add_home("carrier");
    let group = &owner.found_private_with(&[&author, &carrier]);
    dev.back_up_host();
    dev.kill("carrier");
    owner.ok(&["group", "set", group, "--about", "a closing"]);
    author.post(group, "its verdict names the closing");
    dev.kill("home-a");
    author.texts(group);
    dev.go_offline("home-b");
    dev.lose_all_since_the_backup();
    dev.restart("carrier");
    dev.until_noticed("carrier");
    dev.waive_seal(group);
    dev.waive_devices(group, &author);
    carrier.post(group, "news");

    let post = author.queue(&["post", group, "general", "between us"]);
    author.add_peer(&carrier);
    eventually("its receipt has come", || {
        author.run(&["peer", "sync"]);
        author.edit(&post)["why"] == "withheld"
    });
    assert_eq!(author.edit(&post)["status"], "pending");
    assert_eq!(carrier.texts(group), ["news", "(unavailable)"]);
    assert!(dev.files_holding("carrier", "between us").is_empty());
}

#[test]
fn a_peer_brings_no_epoch_by_a_trials_key_or_one_that_is_known_to_be_replaced() {
    let mut dev = Dev::start();
    let old = key_of(&dev, "node-1");
    replace_key(&dev);
    let (member, peer, group) = behind_a_peer(&mut dev);
    let seed = std::fs::read_to_string(dev.dir().join("authority/host.key")).unwrap();
    let byte = |at: usize| u8::from_str_radix(&seed[2 * at..][..2], 16).unwrap();
    let host = SecretKey::from_seed(&std::array::from_fn(byte));
    let trial = SigningKey::issue(&host, Warrant::TRIAL_SERIAL, SecretKey::from_seed(&[1; 32]));
    let keys = [old, trial, key_of(&dev, "node-1")];
    let taken = keys.map(|key| tell_of_an_epoch(&member, &peer, &group, &key));
    assert_eq!(taken, [false, false, true]);
}

#[test]
fn a_false_epoch_by_a_stolen_key_goes_once_the_server_meets_its_host() {
    let mut dev = Dev::start();
    let stolen = key_of(&dev, "node-1");
    let (member, peer, group) = behind_a_peer(&mut dev);
    assert!(tell_of_an_epoch(&member, &peer, &group, &stolen));
    dev.kill("home-b");
    replace_key(&dev);
    dev.go_online("home-a");
    let posted = member.run(&["--wait=5", "post", &group, "general", "back"]);
    assert_eq!(posted.code, 0, "the false epoch has stayed: {posted:?}");
}

#[test]
fn the_verdicts_of_a_false_epoch_go_with_it_and_cost_no_edit_or_proof() {
    let mut dev = Dev::start();
    let stolen = key_of(&dev, "node-1");
    let (member, peer) = dev.members();
    let group = &member.found_private_with(&[&peer]);
    member.ok(&["group", "set", group, "--about", "a closing"]);
    let old = member.ok(&["post", group, "general", "old"]);
    eventually("it is attested", || {
        attested_serial(&dev, &member, &old).is_some()
    });
    member.texts(group);
    member.add_peer(&peer);
    peer.texts(group);
    dev.go_offline("home-a");
    let new = ["one", "two"].map(|text| member.queue(&["post", group, "general", text]));
    let ids = [&old, &new[0], &new[1]].map(|it| it.text("id").parse().unwrap());
    let rejected = Verdict::Rejected(Rejection {
        reason: Reason::Banned,
        cause: None,
    });
    let verdicts = [
        (ids[0], Verdict::Saved(70)),
        (ids[1], Verdict::Saved(71)),
        (ids[2], rejected),
    ];
    eventually("the forged verdicts are believed", || {
        assert!(tell_of_verdicts(
            &member,
            &peer,
            group,
            (9, &stolen),
            &verdicts
        ));
        member.edit(&new[0])["seq"] == 71 && member.edit(&new[1])["status"] == "rejected"
    });

    dev.kill("home-b");
    let serial = attested_serial(&dev, &member, &old);
    replace_key(&dev);
    dev.go_online("home-a");
    eventually("the host has given its own", || {
        let texts = member.run(&["read", group, "general"]).out;
        ["old", "one", "two"].iter().all(|it| texts.contains(it))
            && member.edit(&old)["seq"] == old["seq"]
            && attested_serial(&dev, &member, &old) > serial
            && new
                .iter()
                .all(|it| member.edit(it)["seq"].as_u64().is_some_and(|seq| seq < 70))
    });
    assert_eq!(member.texts(group), ["old", "one", "two"]);
}

#[test]
fn so_do_verdicts_that_were_forged_for_the_true_epoch() {
    forge_verdicts_of_the_true_epoch(false);
}

#[test]
fn and_so_they_do_if_a_carrier_has_delivered_those_edits() {
    forge_verdicts_of_the_true_epoch(true);
}

fn forge_verdicts_of_the_true_epoch(is_carried: bool) {
    let mut dev = Dev::start();
    let stolen = key_of(&dev, "node-1");
    let (member, peer, ref group) = behind_a_peer(&mut dev);
    peer.texts(group);
    dev.go_offline("home-b");
    let new = ["one", "two"].map(|text| member.queue(&["post", group, "general", text]));
    eventually("the peer carries both", || {
        member.run(&["peer", "sync"]);
        peer.carrying() == 2
    });
    let [one, two] = new.each_ref().map(|it| it.text("id").parse().unwrap());
    let rejected = Verdict::Rejected(Rejection {
        reason: Reason::Banned,
        cause: None,
    });
    let verdicts = [(one, Verdict::Saved(71)), (two, rejected)];
    eventually("the forged verdicts are believed", || {
        tell_of_verdicts(&member, &peer, group, (1, &stolen), &verdicts);
        member.edit(&new[0])["seq"] == 71 && member.edit(&new[1])["status"] == "rejected"
    });

    dev.kill("home-a");
    if is_carried {
        dev.go_online("home-b");
        eventually("they are delivered", || peer.texts(group).len() == 3);
    }
    dev.kill("home-b");
    replace_key(&dev);
    dev.restart("home-a");
    eventually("the host has given its own", || {
        (new.iter()).all(|it| member.edit(it)["seq"].as_u64().is_some_and(|seq| seq < 70))
    });
    assert_eq!(member.texts(group), ["seen", "one", "two"]);
}

#[test]
fn a_rejection_that_is_forged_with_no_attestation_costs_no_edit() {
    let mut dev = Dev::start();
    let stolen = key_of(&dev, "node-1");
    let (member, peer, ref name) = behind_a_peer(&mut dev);
    let (group, liar) = (name.parse().unwrap(), peer.root());
    dev.kill("home-b");
    let post = member.queue(&["post", name, "general", "mine"]);
    let rejected = Verdict::Rejected(Rejection {
        reason: Reason::Banned,
        cause: None,
    });
    let id = post.text("id").parse().unwrap();
    let mut receipt = forge((group, 1), (id, rejected), &stolen)
        .unverified()
        .unwrap();
    receipt.attestation = None;
    let lies = crate::false_peers::Lies {
        receipts: vec![Signed::new(&receipt, &stolen)],
        ..Default::default()
    };
    assert!(lies.tell(&member, &liar, group));

    replace_key(&dev);
    dev.go_online("home-a");
    eventually("it is saved", || member.edit(&post)["status"] == "saved");
}

#[test]
fn a_peers_epoch_under_the_present_key_halts_a_host_that_lacks_it() {
    let mut dev = Dev::start();
    let key = key_of(&dev, "node-1");
    let (member, peer, group) = behind_a_peer(&mut dev);
    assert!(tell_of_an_epoch(&member, &peer, &group, &key));
    dev.go_online("home-a");
    eventually("it has halted", || {
        let status: Value = serde_json::from_str(&dev.look("node-1", "/status").unwrap()).unwrap();
        status["halted"].as_array().is_some_and(|it| !it.is_empty())
    });
}
