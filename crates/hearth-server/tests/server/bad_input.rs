//! Bad bytes are refused with a reason, store nothing, and cost no other client anything.

use futures_util::{SinkExt, StreamExt};
use hearth_core::limits::{CLIENT_MESSAGE_BYTES, RUN_BYTES};
use hearth_core::wire::{Beat, ClientMessage, Outcome, ServerMessage, Submission};
use hearth_core::{Blob, Run};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_websockets::{CloseCode, Message};

use crate::support::*;

fn refusal(outcome: &Outcome) -> &str {
    match outcome {
        Outcome::Refused(problem) => &problem.message,
        other => panic!("not refused: {other:?}"),
    }
}

#[tokio::test]
async fn a_forged_copy_harms_neither_its_batch_nor_the_genuine_run() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let posts = owner.posts(group, 3);

    let runs = [posts[0].clone(), forged(&posts[1]), posts[2].clone()];
    let mut outcomes = client.submit(&runs).await;
    assert!(refusal(&outcomes.remove(1)).contains("a signature does not match"));
    assert_eq!(verdicts(&outcomes).map(numbers), Some(vec![3, 4]));
    assert_eq!(client.save(&posts).await, [3, 5, 4]);
}

#[tokio::test]
async fn a_remembered_grant_vouches_for_no_other_key_or_member() {
    let cluster = Cluster::start(1).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let (mut other_key, mut other_member, mut no_grant) =
        (Member::new(), Member::new(), Member::new());
    other_key.device.author = owner.device.author;
    other_key.device.grant = owner.device.grant;
    other_member.device.key = owner.device.key.clone();
    other_member.device.grant = owner.device.grant;
    no_grant.device = owner.device.clone();
    no_grant.device.grant = None;

    for impostor in [other_key, other_member, no_grant] {
        let mut client = cluster.connect(1).await;
        client.save(&owner.posts(group, 1)).await;
        assert!(refusal(&client.submit(&impostor.posts(group, 1)).await[0]).contains("grant"));
    }
}

#[tokio::test]
async fn malformed_runs_are_refused_one_by_one() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let good = owner.posts(group, 1).remove(0);
    let with = |run: Blob| Submission {
        run,
        ..good.clone()
    };
    let altered = |alter: fn(&mut Run)| {
        let mut run = Run::open(&good.run).unwrap().run;
        alter(&mut run);
        with(Blob::of(&run))
    };
    let cases = [
        (with(Blob::default()), "DAG-CBOR"),
        (with(vec![0; RUN_BYTES + 1].into()), "the limit is"),
        (
            with([&b"\xa1\x61x"[..], &[0x81; 100_000]].concat().into()),
            "DAG-CBOR",
        ),
        (altered(|run| run.v = 9), "version 9"),
        (altered(|run| run.edits.clear()), "needs an edit"),
        (
            altered(|run| run.edits = vec![run.edits[0].clone(); 257]),
            "the limit is 256",
        ),
        (altered(|run| run.edits[0] = vec![0xf6].into()), "DAG-CBOR"),
    ];
    for (run, reason) in cases {
        let outcome = client.submit(&[run]).await.remove(0);
        assert!(refusal(&outcome).contains(reason), "{outcome:?}");
    }

    let mut rng = StdRng::seed_from_u64(1);
    let damage = |_| {
        let mut bytes = good.run.to_vec();
        let at = rng.random_range(0..bytes.len());
        bytes[at] ^= 1 << rng.random_range(0..8);
        with(bytes.into())
    };
    let outcomes = client
        .submit(&(0..1000).map(damage).collect::<Vec<_>>())
        .await;
    assert!(
        !outcomes
            .iter()
            .any(|outcome| matches!(outcome, Outcome::Answers(_)))
    );
    assert_eq!(client.save(&[good]).await, [3]);
}

#[tokio::test]
async fn a_malformed_message_ends_only_its_own_connection() {
    let cluster = Cluster::start(1).await;
    let mut bystander = cluster.connect(1).await;
    for (message, reason) in [
        (Message::text("hello"), "binary"),
        (Message::binary(vec![0xff; 9]), "DAG-CBOR"),
    ] {
        let mut client = cluster.connect(1).await;
        client.socket.send(message).await.unwrap();
        let said = client.receive().await;
        assert!(
            matches!(&said, Some(ServerMessage::Error(problem)) if problem.message.contains(reason)),
            "{said:?}"
        );
        assert_eq!(client.receive().await, None);
    }

    // Only the head of a frame that is too long: the server does not wait for the rest.
    let mut client = cluster.connect(1).await;
    let head = [
        &[0x82, 0xff][..],
        &(CLIENT_MESSAGE_BYTES as u64 + 1).to_be_bytes(),
        &[0; 4],
    ]
    .concat();
    client.socket.get_mut().write_all(&head).await.unwrap();
    let close = client.socket.next().await.unwrap().unwrap();
    assert_eq!(close.as_close().unwrap().0, CloseCode::MESSAGE_TOO_BIG);

    bystander.send(ClientMessage::Ping(Beat { token: 7 })).await;
    assert_eq!(
        bystander.receive().await,
        Some(ServerMessage::Pong(Beat { token: 7 }))
    );
}

#[tokio::test]
async fn bad_http_requests_get_xrpc_errors() {
    let cluster = Cluster::start(1).await;
    let too_long = " ".repeat(CLIENT_MESSAGE_BYTES + 1);
    let cases = [
        ("POST", "submit", "{", 400, "not the expected JSON"),
        ("POST", "submit", &too_long, 400, "split it"),
        ("GET", "submit", "", 400, "no method GET"),
        ("GET", "nothing", "", 501, "no method"),
        ("GET", "connect", "", 400, "WebSocket"),
    ];
    for (method, name, body, expected, reason) in cases {
        let path = format!("/xrpc/example.hearth.{name}");
        let (status, error) = http(cluster.configs[&1].listen, method, &path, body).await;
        assert_eq!(status, expected, "{name}: {error}");
        assert!(
            error["message"].as_str().unwrap().contains(reason),
            "{error}"
        );
    }
}

#[tokio::test]
async fn noise_on_the_peer_port_changes_nothing() {
    let cluster = Cluster::start(3).await;
    for opening in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"hearth\x05\x00\x03\x00"] {
        let mut stream = TcpStream::connect(cluster.configs[&1].peer_listen)
            .await
            .unwrap();
        stream
            .write_all(&[opening, &[0xa5; 5000]].concat())
            .await
            .ok();
    }
    cluster.connect(1).await.found(&Member::new()).await;
}
