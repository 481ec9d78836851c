//! The limits on one address's connections, and on messages that have begun to arrive.

use std::net::SocketAddr;

use futures_util::SinkExt;
use hearth_core::wire::{Beat, ClientMessage, Piece, ServerMessage};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_websockets::Message;

use crate::reader::connect;
use crate::support::{Client, Cluster, DEADLINE, Member, eventually};

async fn until(cluster: &Cluster, what: &str, holds: impl Fn(u64) -> bool) {
    let look = async || {
        let status: Value = cluster.admin(1, "/status").await;
        holds(status["connections"][what].as_u64().unwrap()).then_some(())
    };
    eventually(what, look).await;
}

async fn is_closed(stream: &mut (impl AsyncReadExt + Unpin)) -> bool {
    let read = timeout(DEADLINE, stream.read(&mut [0])).await.unwrap();
    read.unwrap_or(0) == 0
}

async fn answers(client: &mut Client) -> bool {
    client.send(ClientMessage::Ping(Beat { token: 1 })).await;
    matches!(client.receive().await, Some(ServerMessage::Pong(_)))
}

async fn limited_to_four() -> (Cluster, SocketAddr) {
    let cluster = Cluster::start_with(1, |layout| {
        layout.config.connections_per_address = 4;
        layout.config.trusted_networks.clear();
    });
    let cluster = cluster.await;
    let address = cluster.configs[&1].listen;
    (cluster, address)
}

fn piece(bytes: &[u8], last: bool) -> ClientMessage {
    let bytes = bytes.to_vec().into();
    ClientMessage::Piece(Piece { bytes, last })
}

#[tokio::test]
async fn pieces_make_one_message_of_the_usual_limit_and_others_pass_between_them() {
    let cluster = Cluster::start(1).await;
    let mut client = cluster.connect(1).await;
    let ping = ClientMessage::Ping(Beat { token: 7 }).encode();
    client.send(piece(&ping[..5], false)).await;
    assert!(answers(&mut client).await);
    client.send(piece(&ping[5..], true)).await;
    let pong = ServerMessage::Pong(Beat { token: 7 });
    assert_eq!(client.receive().await, Some(pong));

    let half = [0; 1 << 19];
    for _ in 0..2 {
        client.send(piece(&half, false)).await;
    }
    until(&cluster, "halfReceivedBytes", |bytes| bytes >= 1 << 20).await;
    client.send(piece(&[0], false)).await;
    assert!(matches!(
        client.receive().await,
        Some(ServerMessage::Error(_))
    ));

    let mut client = cluster.connect(1).await;
    client.send(piece(&piece(&ping, true).encode(), true)).await;
    assert!(matches!(
        client.receive().await,
        Some(ServerMessage::Error(_))
    ));
}

#[tokio::test]
async fn an_address_at_its_limit_is_turned_away_until_it_closes_a_connection() {
    let (cluster, address) = limited_to_four().await;
    let mut clients = Vec::new();
    for _ in 0..4 {
        clients.push(connect(address).await);
    }
    assert!(is_closed(&mut TcpStream::connect(address).await.unwrap()).await);
    until(&cluster, "refused", |count| count == 1).await;
    assert!(answers(&mut clients[0]).await);
    clients.pop();
    until(&cluster, "open", |count| count == 3).await;
    assert!(answers(&mut connect(address).await).await);
}

#[tokio::test]
async fn a_relay_carries_more_writers_than_its_address_may_have_connections() {
    let (cluster, address) = limited_to_four().await;
    let (relay, owner) = (cluster.relay(&[address]), Member::new());
    let mut writers = vec![connect(relay.address()).await];
    let group = writers[0].found(&owner).await;
    for _ in 0..10 {
        let mut writer = connect(relay.address()).await;
        writer.save(&owner.posts(group, 1)).await;
        writers.push(writer);
    }
    until(&cluster, "open", |count| count < 8).await;
}

#[tokio::test]
async fn messages_that_never_end_make_way_for_those_that_do() {
    const PART: usize = 900 << 10;
    let cluster = Cluster::start_with(1, |layout| layout.config.half_received_mib = 2).await;
    let (address, owner) = (cluster.configs[&1].listen, Member::new());
    let mut honest = connect(address).await;
    let group = honest.found(&owner).await;

    // A request's body, and then a message's first fragment with a ping after it.
    let mut request = TcpStream::connect(address).await.unwrap();
    let head = "POST /xrpc/example.hearth.submit HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n";
    request.write_all(head.as_bytes()).await.unwrap();
    request.write_all(&[b' '; PART]).await.unwrap();
    until(&cluster, "halfReceivedBytes", |bytes| bytes >= PART as u64).await;
    let mut stalled = Vec::new();
    for count in 1..=4 {
        let mut client = connect(address).await;
        let head = [&[0x02, 0xff][..], &(PART as u64).to_be_bytes(), &[0; 4]].concat();
        let socket = client.socket.get_mut();
        socket
            .write_all(&[head, vec![0; PART]].concat())
            .await
            .unwrap();
        client.socket.send(Message::ping("")).await.unwrap();
        until(&cluster, "evicted", |evicted| evicted == count - 1).await;
        until(&cluster, "halfReceivedBytes", |bytes| {
            bytes >= 2 * PART as u64
        })
        .await;
        stalled.push(client);
    }
    assert!(stalled[0].receive().await.is_none());
    until(&cluster, "open", |count| count == 3).await;

    // Far more than the limit passes, in messages that end.
    let long = owner.backlog(group, 3, 256);
    assert!(long.iter().map(|it| it.run.len()).sum::<usize>() > 32 << 10);
    for _ in 0..60 {
        honest.save(&long).await;
    }
    drop(stalled);
    until(&cluster, "halfReceivedBytes", |bytes| bytes == 0).await;
    assert!(answers(&mut honest).await);
}
