//! What clients can prove after images of all nodes were put back in place.

use hearth_core::log::seen::Seen;
use hearth_core::wire::call::{GetGroup, GetView, View};
use hearth_core::wire::{ClientMessage, Judge, Outcome, ServerMessage, Submit};
use hearth_core::{
    Action, Attestation, Attested, Checkpoint, EditId, FORMAT_VERSION, FrameHeader, Profile, Seq,
    Signed, Verdict,
};
use hearth_server::ops::cluster::Layout;

use crate::lines::Lines;
use crate::loss::{assert_refused, back_up, header_after, key_with_serial, restore, until_halted};
use crate::reader::{Reader, after, connect};
use crate::support::{Cluster, Group, Member, eventually};

async fn view_of(cluster: &Cluster, node: usize, group: Group) -> View {
    let get = GetView {
        group: group.id,
        keys: Vec::new(),
        newest: vec![0],
        bodies: 10,
        nonce: None,
    };
    cluster.connect(node).await.call(get, None).await.unwrap()
}

/// Saves a post, and gives each kind of proof of it.
async fn post_with_proofs(cluster: &Cluster, owner: &Member, group: Group) -> [Seen; 4] {
    let mut client = cluster.connect(1).await;
    let (id, seq): (EditId, Seq) = client.post(owner, group, b"proved").await;
    let key = key_with_serial(cluster, client.hello.warrant.unwrap().serial);
    let view = view_of(cluster, 1, group).await.header;
    let log_root = view.unverified().unwrap().log_root;
    let checkpoint = Checkpoint {
        v: FORMAT_VERSION,
        group: group.id,
        epoch: 1,
        seq,
        log_root,
        state_root: log_root,
        rules: 1,
        upgrades: Default::default(),
    };
    let attestation = Attestation {
        v: FORMAT_VERSION,
        group: group.id,
        epoch: 1,
        base: None,
        origins: Vec::new(),
        edits: vec![Attested {
            id,
            verdict: Verdict::Saved(seq),
            time_ms: 1,
        }],
    };
    [
        header_after(cluster, group, seq - 1).await.into(),
        view.into(),
        Signed::new(&checkpoint, &key).into(),
        Signed::new(&attestation, &key).into(),
    ]
}

async fn found<const N: usize>(cluster: &Cluster, owner: &Member) -> [Group; N] {
    let mut groups = Vec::new();
    for _ in 0..N {
        groups.push(cluster.connect(1).await.found(owner).await);
    }
    std::array::from_fn(|place| groups[place])
}

#[tokio::test]
async fn every_kind_of_proof_counts_though_new_edits_have_passed_its_number() {
    let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
    let groups: [Group; 4] = found(&cluster, &owner).await;
    back_up(&mut cluster);
    let mut proofs = Vec::new();
    for (kind, group) in groups.iter().enumerate() {
        proofs.push(post_with_proofs(&cluster, &owner, *group).await[kind].clone());
    }
    restore(&mut cluster).await;
    for group in groups {
        cluster.connect(1).await.save(&owner.posts(group, 3)).await;
    }
    let mut reader = cluster.connect(2).await;
    for proof in proofs {
        reader.send(ClientMessage::Seen(proof)).await;
    }
    until_halted(&cluster, 1, &groups).await;
}

#[tokio::test]
async fn a_root_counts_however_much_of_the_log_it_takes_to_compare() {
    let (cluster, owner) = (Cluster::start(1).await, Member::new());
    let [group] = found(&cluster, &owner).await;
    let mut client = cluster.connect(1).await;
    for _ in 0..(1 << 17) / 1024 {
        client.save(&owner.backlog(group, 16, 64)).await;
    }
    let signed = view_of(&cluster, 1, group).await.header;
    let mut other = signed.unverified().unwrap();
    // The head's tree shares no subtree with this one.
    other.seq = 100_000;
    let other = Signed::new(&other, &key_with_serial(&cluster, signed.serial()));
    client.send(ClientMessage::Seen(other.into())).await;
    until_halted(&cluster, 1, &[group]).await;
}

#[tokio::test]
async fn proofs_of_what_the_host_still_has_halt_nothing_on_any_node() {
    let (cluster, owner) = (Cluster::start(5).await, Member::new());
    let [group, last] = found(&cluster, &owner).await;
    let mut proofs = Vec::new();
    for _ in 0..20 {
        proofs.extend(post_with_proofs(&cluster, &owner, group).await);
    }
    let mut readers = Vec::new();
    for node in 1..=5 {
        let mut reader = cluster.connect(node).await;
        for proof in &proofs {
            reader.send(ClientMessage::Seen(proof.clone())).await;
        }
        // A node with no replica takes this only once it has had them all judged.
        while !matches!(
            reader.submit(&owner.posts(group, 1)).await[0],
            Outcome::Answers(_)
        ) {}
        readers.push(reader);
    }
    // One that does halt is judged after them, and must be the only one.
    let header = header_after(&cluster, last, 0).await;
    let ahead = FrameHeader {
        last: 99,
        ..header.unverified().unwrap()
    };
    let ahead = Signed::new(&ahead, &key_with_serial(&cluster, header.serial()));
    readers[0].send(ClientMessage::Seen(ahead.into())).await;
    until_halted(&cluster, 1, &[last]).await;
}

#[tokio::test]
async fn a_proof_of_a_group_that_the_images_lack_halts_the_host() {
    let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
    back_up(&mut cluster);
    cluster.ready().await;
    let [young] = found(&cluster, &owner).await;
    let header = header_after(&cluster, young, 0).await;
    restore(&mut cluster).await;
    let mut reader = cluster.connect(2).await;
    reader.send(ClientMessage::Seen(header.into())).await;
    until_halted(&cluster, 1, &[young]).await;
}

#[tokio::test]
async fn a_backlog_cannot_pass_the_proof_that_went_before_it_on_any_node() {
    for node in 1..=4 {
        let (mut cluster, owner) = (Cluster::start(4).await, Member::new());
        let [group] = found(&cluster, &owner).await;
        back_up(&mut cluster);
        let [proof, ..] = post_with_proofs(&cluster, &owner, group).await;
        restore(&mut cluster).await;
        let (mut writer, backlog) = (cluster.connect(node).await, owner.posts(group, 3));
        writer.send(ClientMessage::Seen(proof)).await;
        let outcomes = writer.submit(&backlog).await;
        assert!(outcomes.iter().all(|it| matches!(it, Outcome::Retry(_))));
        until_halted(&cluster, node, &[group]).await;
    }
}

#[tokio::test]
async fn nor_on_a_node_that_has_no_replica_and_whose_catalog_is_behind() {
    let layout = |it: &mut Layout| (it.replicas, it.shards) = (3, 4);
    let (mut lines, owner) = (Lines::start(5, layout).await, Member::new());
    let groups = lines.found(&owner).await;
    back_up(&mut lines.cluster);
    let mut proofs = Vec::new();
    for &group in &groups {
        let [proof, ..] = post_with_proofs(&lines.cluster, &owner, group).await;
        proofs.push(proof);
    }
    restore(&mut lines.cluster).await;
    let cluster = &lines.cluster;
    // A group that the catalog's leader does not lead, and a third node that does not hold it.
    let (steward, node, place) = eventually("the leads are apart", async || {
        let status = cluster.admin(1, "/status").await;
        let steward = status["shards"].as_array()?.last()?["leader"].as_u64()?;
        for (place, group) in groups.iter().enumerate() {
            let found = lines.place(1, group.id).await;
            let holders = found["replicas"].as_array()?;
            let node = (1..=5).find(|it| *it != steward && !holders.contains(&(*it).into()))?;
            if found["leader"].as_u64()? != steward {
                return Some((steward as usize, node as usize, place));
            }
        }
        None
    })
    .await;
    let (group, mut writer) = (groups[place], cluster.connect(node).await);
    lines.cut(steward, node);
    writer.send(ClientMessage::Seen(proofs.remove(place))).await;
    let outcomes = writer.submit(&owner.posts(group, 3)).await;
    let is_put_off = |it: &Outcome| matches!(it, Outcome::Retry(_));
    assert!(outcomes.iter().all(is_put_off), "{outcomes:?}");
    // The lead may have moved to the node that is cut off.
    lines.mend();
    until_halted(cluster, node, &[group]).await;
}

#[tokio::test]
async fn a_backlog_cannot_pass_the_proof_that_went_before_it_through_relays() {
    for has_written in [false, true] {
        let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
        let [group, other] = found(&cluster, &owner).await;
        back_up(&mut cluster);
        let [proof, ..] = post_with_proofs(&cluster, &owner, group).await;
        restore(&mut cluster).await;
        let near = cluster.relay(&[cluster.address(1)]);
        let far = cluster.relay(&[near.address()]);
        let (mut writer, backlog) = (connect(far.address()).await, owner.posts(group, 3));
        let sound = header_after(&cluster, other, 0).await;
        writer.send(ClientMessage::Seen(sound.into())).await;
        if has_written {
            writer.save(&owner.posts(other, 1)).await;
        }
        writer.send(ClientMessage::Seen(proof)).await;
        let outcomes = writer.submit(&backlog).await;
        assert!(outcomes.iter().all(|it| matches!(it, Outcome::Retry(_))));
        until_halted(&cluster, 1, &[group]).await;
    }
}

#[tokio::test]
async fn a_question_through_relays_gets_a_receipt_or_halts_the_host() {
    let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
    let [group] = found(&cluster, &owner).await;
    let sound = post_with_proofs(&cluster, &owner, group).await;
    back_up(&mut cluster);
    let lost = post_with_proofs(&cluster, &owner, group).await;
    restore(&mut cluster).await;
    cluster.connect(1).await.save(&owner.posts(group, 3)).await;
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    let question = |proofs: [Seen; 4]| Judge {
        group: group.id,
        proofs: proofs.into(),
    };
    let (sound, mut reader) = (question(sound), connect(far.address()).await);
    reader.send(ClientMessage::Judge(sound.clone())).await;
    let receipt = loop {
        if let ServerMessage::Judged(signed) = reader.receive().await.unwrap() {
            break signed.verify(reader.hello.host).unwrap();
        }
    };
    assert_eq!((receipt.group, receipt.question), (group.id, sound.hash()));

    reader.send(ClientMessage::Judge(question(lost))).await;
    until_halted(&cluster, 1, &[group]).await;
}

#[tokio::test]
async fn a_halted_host_confirms_no_read_and_gives_no_body_of_any_group() {
    let (mut cluster, owner) = (Cluster::start(3).await, Member::new());
    let [group, other] = found(&cluster, &owner).await;
    back_up(&mut cluster);
    let [proof, ..] = post_with_proofs(&cluster, &owner, group).await;
    restore(&mut cluster).await;
    cluster.connect(1).await.post(&owner, other, b"text").await;
    let before = view_of(&cluster, 1, other).await;
    assert!(!before.stale && before.bodies.len() == 1);

    let mut reader = cluster.connect(1).await;
    reader.send(ClientMessage::Seen(proof)).await;
    for node in 1..=3 {
        until_halted(&cluster, node, &[group]).await;
        let view = view_of(&cluster, node, other).await;
        assert!(view.stale && view.bodies.is_empty());
        let mut reader = Reader::start(cluster.address(node), after(other, 0)).await;
        assert_eq!(reader.probe().await, None);
    }
}

#[tokio::test]
async fn a_senders_writes_wait_while_its_proof_cannot_be_judged_and_others_go_on() {
    let (mut cluster, owner) = (Cluster::start(5).await, Member::new());
    let nodes_of = |shard: &serde_json::Value| -> Vec<usize> {
        serde_json::from_value(shard["replicas"].clone()).unwrap()
    };
    let status = cluster.admin(1, "/status").await;
    let catalog = nodes_of(status["shards"].as_array().unwrap().last().unwrap());
    let (group, holders) = loop {
        let [group] = found(&cluster, &owner).await;
        let holders = nodes_of(&cluster.admin(1, &format!("/groups/{}", group.id)).await);
        if catalog.iter().any(|node| !holders.contains(node)) {
            break (group, holders);
        }
    };
    let header = header_after(&cluster, group, 0).await;
    let ahead = FrameHeader {
        last: 99,
        ..header.unverified().unwrap()
    };
    let ahead = Signed::new(&ahead, &key_with_serial(&cluster, header.serial()));
    // The catalog loses its majority, and the group keeps its own.
    let mut gone = catalog;
    gone.sort_by_key(|node| holders.contains(node));
    gone[..2].iter().for_each(|node| cluster.kill(*node));
    let node = *holders.iter().find(|it| !gone[..2].contains(it)).unwrap();
    let is_saved = async || {
        let outcomes = cluster
            .connect(node)
            .await
            .submit(&owner.posts(group, 1))
            .await;
        matches!(outcomes[0], Outcome::Answers(_)).then_some(())
    };
    eventually("a write is saved", is_saved).await;

    let mut sender = cluster.connect(node).await;
    sender.send(ClientMessage::Seen(ahead.into())).await;
    for _ in 0..3 {
        assert!(matches!(
            sender.submit(&owner.posts(group, 1)).await[0],
            Outcome::Retry(_)
        ));
        eventually("another's write is saved", is_saved).await;
    }
    gone[..2].iter().for_each(|node| cluster.start_node(*node));
    until_halted(&cluster, node, &[group]).await;
}

#[tokio::test]
async fn any_proof_of_a_later_epoch_and_key_halts_the_host_unless_it_is_a_trials() {
    let (cluster, owner) = (Cluster::start(3).await, Member::new());
    let [rehearsed, viewed, other] = found(&cluster, &owner).await;
    let header = header_after(&cluster, rehearsed, 0).await;
    let key = key_with_serial(&cluster, header.serial() + 1);
    let trial = key_with_serial(&cluster, hearth_core::Warrant::TRIAL_SERIAL);
    let view = view_of(&cluster, 1, viewed).await.header;
    let (mut view, mut frame) = (view.unverified().unwrap(), header.unverified().unwrap());
    (view.epoch, frame.epoch) = (9, 9);
    let mut reader = cluster.connect(1).await;
    reader
        .send(ClientMessage::Seen(Signed::new(&frame, &trial).into()))
        .await;
    reader.save(&owner.posts(rehearsed, 1)).await;

    reader
        .send(ClientMessage::Seen(Signed::new(&view, &key).into()))
        .await;
    until_halted(&cluster, 1, &[viewed]).await;
    assert_refused(&cluster, 1, &owner, other).await;
}

#[tokio::test]
async fn the_verdict_on_a_join_comes_with_the_word_that_its_group_has_gone_private() {
    let (cluster, owner) = (Cluster::start(1).await, Member::new());
    let [group] = found(&cluster, &owner).await;
    let mut client = cluster.connect(1).await;
    let get = GetGroup { group: group.id };
    let core = client.call(get, None).await.unwrap().core;
    let shutting = Action::SetProfile {
        replaces: core.profile_version.unwrap().id,
        profile: Profile {
            public: false,
            ..core.profile.clone()
        },
        saw: None,
        shuts: false,
    };
    let (shutting, _) = client.act(&owner, group, shutting).await;

    let (_, join) = Member::new().edit(group.id, Action::Join { invitation: None });
    let (runs, epoch) = (vec![join], Some(1));
    client
        .send(ClientMessage::Submit(Submit { runs, epoch }))
        .await;
    let proof = loop {
        if let ServerMessage::Answers(mut answers) = client.receive().await.unwrap()
            && let Some(answered) = answers.runs.pop()
        {
            break answered.proof.unwrap();
        }
    };
    let word = proof.readers.unwrap().words[0].unverified().unwrap();
    assert_eq!(word.closings[0].id, shutting);
}
