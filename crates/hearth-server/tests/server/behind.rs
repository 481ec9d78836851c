//! A reader who is behind waits for no queue that a storm can fill, and for no replica that is behind too.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::future::join_all;
use hearth_core::proof::check_view;
use hearth_core::wire::call::GetView;
use hearth_core::wire::{Call, ClientMessage, ProblemCode};
use hearth_core::{Action, PageKey};

use crate::feeds::founded;
use crate::reader::{Reader, after, connect};
use crate::sieve::sieve;
use crate::support::{Group, eventually};

pub(crate) fn jump(group: Group) -> GetView {
    GetView {
        group: group.id,
        keys: vec![PageKey::Core],
        newest: vec![0],
        bodies: 50,
        nonce: None,
    }
}

#[tokio::test]
async fn readers_who_jump_together_share_a_view_that_lacks_what_was_retracted_before_they_asked() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let asked = Arc::new(AtomicUsize::new(0));
    let counter = asked.clone();
    let note = move |it: &ClientMessage| {
        let is_view = matches!(it, ClientMessage::Call(it) if matches!(it.call, Call::GetView(_)));
        counter.fetch_add(is_view.into(), Relaxed);
        false
    };
    let relay = cluster.relay(&[sieve(cluster.address(1), note).await]);
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    let (post, _) = writer.post(&owner, group, b"regretted").await;
    writer.post(&owner, group, b"meant").await;
    reader.head().await;
    let mut crowd = join_all((0..20).map(|_| connect(relay.address()))).await;
    let host = writer.hello.host;
    let mut texts_of_crowd = async || {
        let views = join_all(crowd.iter_mut().map(|it| it.call(jump(group), None))).await;
        let texts = views.into_iter().map(|view| {
            let view = view.unwrap();
            check_view(&view, group.id, host).unwrap();
            Vec::from_iter(view.bodies.iter().map(|it| it.bytes.to_vec()))
        });
        Vec::from_iter(texts)
    };
    eventually("a few calls have served them all", async || {
        asked.store(0, Relaxed);
        let is_whole = texts_of_crowd().await.iter().all(|it| it.len() == 2);
        (is_whole && asked.load(Relaxed) <= 4).then_some(())
    })
    .await;
    writer.act(&owner, group, Action::Retract { post }).await;
    let texts = texts_of_crowd().await;
    assert!(texts.iter().flatten().all(|it| it == b"meant"), "{texts:?}");
}

#[tokio::test]
async fn a_jump_is_refused_to_a_member_who_was_banned_while_the_relay_got_no_frames() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let member = writer.join(group).await;
    // The relay's feed opens, and never advances.
    let is_follow = |it: &ClientMessage| matches!(it, ClientMessage::Follow(_));
    let relay = cluster.relay(&[sieve(cluster.address(1), is_follow).await]);
    let mut reader = Reader::as_member(relay.address(), after(group, 0), &member).await;
    reader.reach(4).await;
    let client = &mut reader.client;
    eventually("the member may jump", async || {
        client.call(jump(group), Some(&member)).await.ok()
    })
    .await;
    let (did, on) = (member.device.author, true);
    let ban = Action::Ban { member: did, on };
    writer.act(&owner, group, ban).await;
    eventually("the member is refused", async || {
        let refusal = client.call(jump(group), Some(&member)).await.unwrap_err();
        (refusal.error == ProblemCode::Forbidden).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_feed_leaves_a_late_supplier_for_one_that_has_entries_which_do_not_come() {
    let (cluster, mut writer, owner, group) = founded(3).await;
    // A relay whose nodes talk and send it nothing stands for a replica that is behind, and blames the host.
    let is_for_feed =
        |it: &ClientMessage| matches!(it, ClientMessage::Probe(_) | ClientMessage::Follow(_));
    let mut upstreams = Vec::new();
    for node in 1..=3 {
        upstreams.push(sieve(cluster.address(node), is_for_feed).await);
    }
    let late = cluster.relay(&upstreams);
    // On a busy machine it may be left for its silence first.
    eventually("a feed was outrun", async || {
        let relay = cluster.relay(&[late.address(), cluster.address(1)]);
        let mut reader = Reader::start(relay.address(), after(group, 0)).await;
        reader.reach(2).await;
        let (_, seq) = writer.post(&owner, group, b"news").await;
        reader.head().await;
        reader.reach(seq).await;
        hearth_client::counts::all().get("feeds_outrun").map(drop)
    })
    .await;
}
