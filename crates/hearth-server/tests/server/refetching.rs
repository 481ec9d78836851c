//! What a relay asks for again, and for whom, when a fault or a thin line holds up a body.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hearth_core::wire::call::{BodyRef, GetBodies, GetParts, Method};
use hearth_core::wire::{Call, ClientMessage, ProblemCode};
use hearth_core::{Action, Attachment, Cid, PostUri};
use tokio::sync::watch;

use crate::bodies::{FILE, TEXT, post, post_with_file};
use crate::feeds::founded;
use crate::offers::while_supplying;
use crate::reader::{Reader, after, connect};
use crate::sieve::{delaying, sieve};
use crate::support::eventually;

/// What the relay has tried since its feed was cut off.
#[derive(Default)]
struct Tried {
    is_cut_off: bool,
    follows: usize,
    /// The calls for bodies that it has passed on in its readers' names.
    own_calls: usize,
}

#[tokio::test]
async fn a_crowd_at_an_unconfirmed_feed_gets_a_text_jointly_but_not_past_a_ban_that_the_feed_has_missed()
 {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let member = writer.join(group).await;
    let (post, seq) = writer.post(&owner, group, b"a text").await;
    let (tried, did) = (watch::Sender::new(Tried::default()), member.device.author);
    let mut watched = tried.subscribe();
    let drops = {
        let tried = tried.clone();
        move |message: &ClientMessage| {
            let is_cut_off = tried.borrow().is_cut_off;
            match message {
                _ if !is_cut_off => return false,
                ClientMessage::Probe(_) | ClientMessage::Poll(_) => return true,
                ClientMessage::Follow(_) => tried.send_modify(|it| it.follows += 1),
                ClientMessage::Call(it) if matches!(it.call, Call::GetBodies(_)) => {
                    let is_own = it.pass.as_ref().is_some_and(|it| it.author == did);
                    tried.send_modify(|it| it.own_calls += usize::from(is_own));
                }
                _ => {}
            }
            matches!(message, ClientMessage::Follow(_))
        }
    };
    let relay = cluster.relay(&[sieve(cluster.address(1), drops).await]);
    let mut crowd = Vec::new();
    for _ in 0..12 {
        crowd.push(Reader::as_member(relay.address(), after(group, seq), &member).await);
        crowd.last_mut().unwrap().head().await;
    }
    let uri = PostUri {
        owner: owner.device.author,
        post,
    };
    let cid = Cid::of(b"a text");
    let get = GetBodies {
        group: group.id,
        refs: vec![BodyRef { uri, cid }],
        hidden: false,
    };

    tried.send_modify(|it| it.is_cut_off = true);
    let calls = (crowd.iter_mut()).map(|it| it.client.call(get.clone(), Some(&member)));
    for reply in join_all(calls).await {
        assert_eq!(reply.unwrap().bodies.len(), 1);
    }
    assert_eq!(tried.borrow().own_calls, 0);

    watched.wait_for(|it| it.follows > 0).await.unwrap();
    let ban = Action::Ban {
        member: did,
        on: true,
    };
    writer.act(&owner, group, ban).await;
    let refusal = crowd[0].client.call(get, Some(&member)).await.unwrap_err();
    assert_eq!(refusal.error, ProblemCode::Forbidden);
}

#[tokio::test]
async fn a_text_that_nobody_has_is_sought_once_in_a_turn_and_comes_when_its_owner_is_back() {
    const TURN: Duration = Duration::from_millis(250);
    let (cluster, mut writer, owner, group) = founded(1).await;
    let (reference, run) = post(&owner, group);
    let seq = writer.save(&[run]).await[0];
    let (count, calls) = watch::channel(0);
    let note = move |message: &ClientMessage| {
        let is_call =
            matches!(message, ClientMessage::Call(it) if matches!(it.call, Call::GetBodies(_)));
        count.send_modify(|it| *it += u32::from(is_call));
        false
    };
    let relay = cluster.relay(&[sieve(cluster.address(1), note).await]);
    let mut crowd = Vec::new();
    for _ in 0..12 {
        crowd.push(Reader::start(relay.address(), after(group, seq)).await);
        crowd.last_mut().unwrap().head().await;
    }
    let get = GetBodies {
        group: group.id,
        refs: vec![reference],
        hidden: false,
    };
    let ask = async |reader: &mut Reader| {
        let reply = reader.client.call(get.clone(), None).await.ok();
        reply.filter(|it| !it.stale).map(|it| it.bodies)
    };
    eventually("the node is sure", async || ask(&mut crowd[0]).await).await;

    let (began, before) = (Instant::now(), *calls.borrow());
    for reader in &mut crowd {
        assert_eq!(ask(reader).await, Some(Vec::new()));
    }
    // Each was answered by a search of their own time, and no two searches shared a turn.
    let made = *calls.borrow() - before;
    assert!(made >= 12 && (made - 2) * TURN <= began.elapsed());

    let read = eventually("the text comes", async || ask(&mut crowd[0]).await?.pop());
    let read = async { assert_eq!(&*read.await.bytes, TEXT) };
    while_supplying(&cluster, 1, &owner, TEXT, read).await;
}

#[tokio::test]
async fn a_reader_who_reconnects_gets_the_part_that_was_on_its_way_and_no_second_copy_is_fetched() {
    let (cluster, mut writer, owner, group) = founded(3).await;
    let (post, record) = post_with_file(&cluster, &mut writer, &owner, group).await;
    let (count, mut copies) = watch::channel(0);
    let delay = move |message: &ClientMessage| {
        let is_copy =
            matches!(message, ClientMessage::Call(it) if matches!(it.call, Call::GetParts(_)));
        count.send_modify(|it| *it += usize::from(is_copy));
        Some(Duration::from_secs(4) * u32::from(is_copy))
    };
    let relay = cluster.relay(&[delaying(cluster.address(1), delay).await]);
    let (owner, cid) = (owner.device.author, Cid::of(&record));
    let (uri, (file, _)) = (
        PostUri { owner, post },
        Attachment::cut("chart".into(), "text/plain".into(), FILE),
    );
    let get = GetParts {
        group: group.id,
        post: BodyRef { uri, cid },
        parts: file.parts,
        warm: false,
        hidden: false,
    };
    let mut first = connect(relay.address()).await;
    first.ask([get.clone().into_call()]).await;
    copies.wait_for(|it| *it == 1).await.unwrap();
    drop(first);

    let reply = connect(relay.address()).await.call(get, None).await;
    assert!(reply.unwrap().parts[0].bytes.is_some());
    assert_eq!(*copies.borrow(), 1);
}
