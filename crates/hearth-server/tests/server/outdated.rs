//! What a relay has learnt ends when a node would stop giving it: with its epoch, its key, a seal or a purge.

use hearth_core::page::Waivers;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetGroup;
use hearth_core::{Action, Closes, EditId, RoleSpec, Standing, Verdict, Within};
use hearth_replica::catalog::Order;
use serde_json::Value;

use crate::access::two_devices;
use crate::bodies::TEXT;
use crate::feeds::founded;
use crate::loss::{back_up, lose_entries, replace_key, restore, start_epoch, until_halted, waive};
use crate::mirror::until_in_epoch_of;
use crate::reader::{Reader, after, connect};
use crate::support::{Client, Group, Member, eventually};
use crate::wire::Wire;

/// A reader that keeps a feed open, and whose frames from now on come from there.
async fn regular(address: std::net::SocketAddr, group: Group, member: &Member) -> Reader {
    let mut reader = Reader::as_member(address, after(group, 0), member).await;
    reader.head().await;
    reader
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_takes_nothing_from_an_earlier_epoch_and_still_shows_the_host_its_loss() {
    let (mut cluster, mut writer, owner, followed) = founded(1).await;
    let other = writer.found(&owner).await;
    back_up(&mut cluster);
    cluster.ready().await;
    start_epoch(&cluster, 1).await;
    let (relay, mut writer) = (
        cluster.relay(&[cluster.address(1)]),
        cluster.connect(1).await,
    );
    until_in_epoch_of(&relay, &writer).await;
    let mut reader = regular(relay.address(), followed, &owner).await;
    crate::loss::end_seal(&cluster, &owner, followed).await;
    reader
        .reach(writer.post(&owner, followed, TEXT).await.1)
        .await;

    restore(&mut cluster).await;
    until_halted(&cluster, 1, &[followed]).await;
    let get = GetGroup { group: other.id };
    assert!(
        cluster
            .connect(1)
            .await
            .call(get.clone(), None)
            .await
            .is_ok()
    );
    let asked = connect(relay.address()).await.call(get, None).await;
    assert_eq!(asked.unwrap_err().error, ProblemCode::Unavailable);
    let mut stranger = Reader::start(relay.address(), after(other, 0)).await;
    assert!(!stranger.is_fed(1).await);
}

/// Someone joins after their revocation of a device was rejected. Gives their root key, and that device.
async fn join_with_a_barred_key(writer: &mut Client, group: Group) -> [Member; 2] {
    let [root, phone] = two_devices();
    let (key, sig) = (phone.device.key.public(), None);
    let revocation = root.edit(group.id, Action::RevokeKey { key, sig }).1;
    let verdicts = writer.decide(&[revocation]).await;
    assert!(matches!(verdicts[..], [Verdict::Rejected(_)]));
    (writer.act(&root, group, Action::Join { invitation: None })).await;
    [root, phone]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_a_rejected_revocation_bars_enters_no_relay() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let (name, rank, permissions) = ("staff".to_owned(), 1, Vec::new());
    let spec = RoleSpec {
        name: name.clone(),
        rank,
        permissions,
    };
    let (role, _) = writer.act(&owner, group, Action::CreateRole { spec }).await;
    let opening = Action::CreatePrivateChannel { name, role };
    let (channel, _) = writer.act(&owner, group, opening).await;
    let within = Within {
        group: group.id,
        channel,
    };
    let id = within.log();
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    let mut regulars = Vec::new();
    // The first joins before the relays have fetched the members, and the second afterwards.
    for _ in 0..2 {
        let [root, phone] = join_with_a_barred_key(&mut writer, group).await;
        let (member, on) = (root.device.author, true);
        (writer.act(&owner, group, Action::AssignRole { role, member, on })).await;
        for log in [group, Group { id, channel }] {
            for address in [cluster.address(1), near.address(), far.address()] {
                regulars.push(regular(address, log, &root).await);
                let mut thief = Reader::as_member(address, after(log, 0), &phone).await;
                assert!(!thief.is_fed(1).await);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_takes_the_texts_that_it_withholds_out_of_every_feed() {
    let (mut cluster, mut writer, owner, group) = founded(1).await;
    let (author, banned) = (writer.join(group).await, writer.join(group).await);
    lose_entries(&mut cluster, &owner).await;
    waive(&cluster, group, Waivers::default()).await;
    let (relay, mut writer) = (
        cluster.relay(&[cluster.address(1)]),
        cluster.connect(1).await,
    );
    until_in_epoch_of(&relay, &writer).await;
    let mut reader = regular(relay.address(), group, &author).await;
    let (_, seq) = writer.post(&author, group, TEXT).await;
    reader.reach(seq).await;
    assert!(reader.bodies.contains_key(&seq));

    let (did, to) = (banned.device.author, Standing::Banned);
    let claim = Action::Claim {
        epoch: writer.hello.epoch.unwrap(),
        edit: EditId([1; 28]),
        closes: Closes::Standing { did, to }.into(),
    };
    let (_, claimed) = writer.act(&owner.by_root_key(), group, claim).await;
    reader.reach(claimed).await;
    for address in [cluster.address(1), relay.address()] {
        let mut late = Reader::as_member(address, after(group, seq - 1), &banned).await;
        late.reach(seq).await;
        assert!(late.bodies.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_lets_go_of_the_frames_of_a_replaced_key() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut reader = regular(relay.address(), group, &owner).await;
    let (_, seq) = writer.post(&owner, group, TEXT).await;
    reader.reach(seq).await;
    let serial = replace_key(&cluster).await.warrant().serial;
    // A reader who says nothing is not sent away, and so keeps the feed open.
    eventually("the frame is signed again", async || {
        let mut late = Reader::start(relay.address(), after(group, seq - 1)).await;
        (late.client.hello.warrant?.serial == serial).then_some(())?;
        (late.is_fed(seq).await && late.frames[0].header.serial() == serial).then_some(())
    })
    .await;
    drop(reader);
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_that_have_missed_a_purge_or_a_suspension_learn_of_it_when_they_follow_again() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let wire = Wire::to(cluster.address(1)).await;
    wire.trap.send_replace(Some(b"#ended"));
    let near = cluster.relay(&[wire.address]);
    let far = cluster.relay(&[near.address()]);
    for is_purge in [true, false] {
        let mut reader = regular(far.address(), group, &owner).await;
        let (post, seq) = writer.post(&owner, group, TEXT).await;
        reader.reach(seq).await;
        let order = match is_purge {
            true => Order::Purge(group.id, post),
            false => Order::Suspend(group.id),
        };
        (cluster.admin_client(1).post::<Value>("/orders", &order)).unwrap();
        assert_eq!(reader.end().await.error, ProblemCode::Unavailable);
        for relay in [&near, &far] {
            let mut late = Reader::start(relay.address(), after(group, seq - 1)).await;
            late.reach(seq).await;
            assert!(late.bodies.is_empty());
        }
    }
}
