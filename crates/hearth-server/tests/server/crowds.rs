//! Readers who are sent to by walkers, while their connections' tasks sleep. Bans and revoked devices
//! are in `access` and `revoked`, whose readers are crowds too.

use std::net::SocketAddr;

use hearth_core::Action;
use hearth_core::wire::call::{GetPosts, Method};
use hearth_core::wire::{Beat, ClientMessage, ProblemCode, ServerMessage, Unfollow};
use hearth_replica::catalog::Order;
use serde_json::Value;

use crate::calls::newest;
use crate::feeds::founded;
use crate::loss::{end_seal, start_epoch};
use crate::reader::{A_CROWD, Reader, after, connect};
use crate::stalls::{LONG, narrow};
use crate::support::{Client, Group, Member, eventually};

/// Readers of `group` who have all of it. Any who comes after them is in its crowd too.
async fn crowd(address: SocketAddr, group: Group, member: &Member) -> Vec<Reader> {
    let mut readers = Vec::new();
    for _ in 0..A_CROWD {
        let mut reader = Reader::as_member(address, after(group, 0), member).await;
        let head = reader.head().await;
        reader.reach(head).await;
        readers.push(reader);
    }
    readers
}

impl Client {
    /// The messages that come before the answer to a ping.
    async fn until_pong(&mut self) -> Vec<ServerMessage> {
        self.send(ClientMessage::Ping(Beat { token: 1 })).await;
        let mut messages = Vec::new();
        loop {
            match self.receive().await.expect("still open") {
                ServerMessage::Pong(_) => return messages,
                other => messages.push(other),
            }
        }
    }
}

#[tokio::test]
async fn a_rider_gets_each_entry_once_and_nothing_after_its_unfollow() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut readers = crowd(cluster.address(1), group, &owner).await;
    let mut leaving = Reader::start(cluster.address(1), after(group, 0)).await;
    let mut last = 0;
    for _ in 0..20 {
        last = writer.post(&owner, group, b"hello").await.1;
        leaving.reach(last).await;
    }
    assert!(leaving.entries.keys().copied().eq(1..=last));
    assert!(hearth_client::counts::all()["walked.writes"] > 0);

    let client = &mut leaving.client;
    (client.send(ClientMessage::Unfollow(Unfollow { group: group.id }))).await;
    client.until_pong().await;
    // A party is walked in order, and has been walked whole once it is walked again.
    for _ in 0..2 {
        let (_, seq) = writer.post(&owner, group, b"hello again").await;
        readers[A_CROWD - 1].reach(seq).await;
    }
    assert_eq!(client.until_pong().await, []);
}

#[tokio::test]
async fn a_rider_whose_socket_fills_holds_up_nobody_and_loses_what_is_retracted_meanwhile() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let mut readers = crowd(cluster.address(1), group, &owner).await;
    let quick = &mut readers[A_CROWD - 1];
    let mut slow = Reader::over(narrow(cluster.address(1)).await, after(group, 0)).await;
    slow.reach(2).await;
    for _ in 0..40 {
        quick.reach(writer.post(&owner, group, &LONG).await.1).await;
    }
    let (post, regretted) = writer.post(&owner, group, b"regretted").await;
    quick.reach(regretted).await;
    let (_, last) = writer.act(&owner, group, Action::Retract { post }).await;
    quick.reach(last).await;
    slow.reach(last).await;
    assert_eq!(slow.entries, quick.entries);
    assert!(quick.bodies.contains_key(&regretted) && !slow.bodies.contains_key(&regretted));

    let (_, seq) = writer.post(&owner, group, b"riding again").await;
    slow.reach(seq).await;
}

#[tokio::test]
async fn a_rider_whose_pass_a_revoked_relay_may_have_seen_gets_no_further_frame() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    writer.close(&owner, group).await;
    let (address, admin) = (cluster.address(1), cluster.admin_client(1));
    let readers = crowd(address, group, &owner).await;
    let order = Order::RevokeRelay(cluster.operator().key.public());
    admin.post::<Value>("/orders", &order).unwrap();
    let has_heard = async || (!connect(address).await.hello.revoked.is_empty()).then_some(());
    eventually("the node has heard", has_heard).await;
    connect(address).await.post(&owner, group, b"secret").await;
    for mut reader in readers {
        let problem = loop {
            match reader.client.receive().await.expect("still open") {
                ServerMessage::Checkpoint(_) => {}
                ServerMessage::Error(problem) => break problem,
                other => panic!("sent on a void pass: {other:?}"),
            }
        };
        assert_eq!(problem.error, ProblemCode::Unavailable);
    }
}

#[tokio::test]
async fn a_suspension_ends_the_follows_of_a_quiet_crowd() {
    let (cluster, _, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut readers = crowd(cluster.address(1), group, &owner).await;
    readers.extend(crowd(relay.address(), group, &owner).await);
    let admin = cluster.admin_client(1);
    (admin.post::<Value>("/orders", &Order::Suspend(group.id))).unwrap();
    for reader in &mut readers {
        assert_eq!(reader.end().await.error, ProblemCode::Unavailable);
    }
}

#[tokio::test]
async fn a_rider_gets_no_frame_of_a_new_epoch_on_its_old_connection() {
    let (cluster, _, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut readers = crowd(cluster.address(1), group, &owner).await;
    readers.extend(crowd(relay.address(), group, &owner).await);
    start_epoch(&cluster, 1).await;
    let seq = end_seal(&cluster, &owner, group).await;
    for mut reader in readers {
        // The connection ends, so that its client is greeted with the new epoch.
        while let Some(message) = reader.client.receive().await {
            assert!(!matches!(message, ServerMessage::Frame(_)), "{message:?}");
        }
    }
    for reader in crowd(relay.address(), group, &owner).await {
        assert_eq!(reader.cursor, seq);
    }
}

#[tokio::test]
async fn a_rider_that_reads_slowly_and_calls_meanwhile_gets_each_message_whole() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let _others = crowd(cluster.address(1), group, &owner).await;
    let mut slow = Reader::over(narrow(cluster.address(1)).await, after(group, 0)).await;
    slow.reach(2).await;
    let write = async {
        for _ in 0..40 {
            writer.post(&owner, group, &LONG).await;
        }
    };
    let read = async {
        let mut cursor = 2;
        while cursor < 42 {
            slow.client.ask([newest(group).into_call()]).await;
            loop {
                match slow.client.receive().await.expect("still open") {
                    ServerMessage::Frame(frame) => {
                        let header = frame.header.verify(slow.client.hello.host).unwrap();
                        assert_eq!(header.first, cursor + 1);
                        frame.entries(&header, None).unwrap();
                        cursor = header.last;
                    }
                    ServerMessage::Reply(response) => {
                        GetPosts::output(response.reply).unwrap();
                        break;
                    }
                    other => assert!(matches!(other, ServerMessage::Checkpoint(_)), "{other:?}"),
                }
            }
        }
    };
    tokio::join!(write, read);
}

#[tokio::test]
async fn a_relay_whose_readers_are_behind_tells_one_and_an_idle_relay_outdoes_it() {
    let (cluster, _, owner, group) = founded(1).await;
    let [slow, idle] = [(); 2].map(|()| cluster.relay(&[cluster.address(1)]));
    let mut readers = crowd(slow.address(), group, &owner).await;
    readers.extend(crowd(slow.address(), group, &owner).await);
    let (group, token, seq) = (group.id, 1, Some(1));
    let lagging = eventually("a reader is told", async || {
        for Reader { client, .. } in &mut readers {
            let probe = hearth_core::wire::Probe {
                group,
                token,
                seq,
                nonce: None,
                routine: false,
            };
            client.send(ClientMessage::Probe(probe)).await;
            for message in [client.until_pong().await, client.until_pong().await].concat() {
                if let ServerMessage::Lagging(lagging) = message {
                    return Some(lagging);
                }
            }
        }
        None
    });
    let lagging = lagging.await;
    let is_quicker = async || {
        let lag_ms = connect(idle.address()).await.hello.lag_ms;
        lag_ms.filter(|it| lagging.is_outdone_by(*it))
    };
    eventually("the other relay states less", is_quicker).await;
}
