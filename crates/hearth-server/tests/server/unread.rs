//! Clients that ask for much, and read none of it.

use std::net::SocketAddr;

use hearth_core::wire::call::{GetPosts, Method};
use hearth_core::wire::{ClientMessage, Submission, Submit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::calls::newest;
use crate::feeds::founded;
use crate::guests::metric;
use crate::reader::{QUIET, connect};
use crate::stalls::{LONG, narrow, narrow_stream};
use crate::support::{Cluster, Group, eventually};

/// What a node or relay keeps for all its clients.
const LIMIT_BYTES: usize = 256 << 20;
const PAGE_POSTS: usize = 120;
const PAGE_BYTES: usize = PAGE_POSTS * size_of_val(&LONG);

/// A node, and the call for a page of [`PAGE_BYTES`].
async fn long_page() -> (Cluster, Group, GetPosts) {
    let (cluster, mut writer, owner, group) = founded(1).await;
    for _ in 0..PAGE_POSTS {
        writer.post(&owner, group, &LONG).await;
    }
    let limit = Some(PAGE_POSTS as u32);
    let page = GetPosts {
        limit,
        ..newest(group)
    };
    (cluster, group, page)
}

async fn assert_served(address: SocketAddr, page: &GetPosts) {
    let found = connect(address).await.call(page.clone(), None).await;
    let bodies = found.unwrap().posts.into_iter().flat_map(|post| post.body);
    assert_eq!(bodies.count(), PAGE_POSTS);
}

#[tokio::test]
async fn sockets_that_leave_replies_unread_are_closed_and_others_are_served() {
    let (cluster, _, page) = long_page().await;
    let relay = cluster.relay(&[cluster.address(1)]);
    for address in [cluster.address(1), relay.address()] {
        let mut stalled = Vec::new();
        for _ in 0..6 {
            for _ in 0..8 {
                let mut client = narrow(address).await;
                client.ask([page.clone().into_call()]).await;
                stalled.push(client);
            }
            assert_served(address, &page).await;
        }
        let mut kept = 0;
        for client in &mut stalled {
            kept += usize::from(client.receive().await.is_some());
        }
        assert!((1..stalled.len()).contains(&kept), "{kept}");
    }
    let is_free = async || {
        let status = cluster.admin(1, "/status").await;
        (status["connections"]["unsentBytes"] == 0).then_some(())
    };
    eventually("nothing is held", is_free).await;
}

#[tokio::test]
async fn unread_http_replies_are_bounded_too() {
    let (cluster, group, page) = long_page().await;
    let request = format!(
        "GET /xrpc/example.hearth.getPosts?group={}&channel=0&limit={PAGE_POSTS} HTTP/1.0\r\n\r\n",
        group.id
    );
    let mut stalled = Vec::new();
    for _ in 0..LIMIT_BYTES / PAGE_BYTES + 4 {
        let mut stream = narrow_stream(cluster.address(1)).await;
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_u8().await.unwrap();
        stalled.push(stream);
    }
    assert_served(cluster.address(1), &page).await;
    let mut held_bytes = 0;
    for stream in &mut stalled {
        let mut rest = Vec::new();
        stream.read_to_end(&mut rest).await.ok();
        held_bytes += if rest.ends_with(b"}") { rest.len() } else { 0 };
    }
    assert!((1..=LIMIT_BYTES).contains(&held_bytes), "{held_bytes}");
}

/// Many runs that will each be refused.
fn junk() -> Submit {
    let junk = Submission {
        token: 0,
        run: vec![0].into(),
        bodies: Vec::new(),
        backlog: false,
        owes: false,
        grounds: None,
        conditions: None,
    };
    Submit {
        runs: vec![junk; 10_000],
        epoch: None,
    }
}

#[tokio::test]
async fn a_connection_with_unread_answers_is_charged_for_them_and_is_not_read() {
    let cluster = Cluster::start(1).await;
    let (mut client, submit) = (narrow(cluster.address(1)).await, junk());
    let flood = async {
        loop {
            client.send(ClientMessage::Submit(submit.clone())).await;
        }
    };
    timeout(QUIET, flood).await.ok();
    let held = async || {
        let status = cluster.admin(1, "/status").await;
        (status["connections"]["unsentBytes"].as_u64()).filter(|bytes| *bytes >= 4 << 20)
    };
    assert!(eventually("the answers are counted", held).await < 8 << 20);
}

#[tokio::test]
async fn a_relay_charges_for_its_own_unread_answers_too_and_serves_its_other_writers() {
    /// A client may have this much unanswered upstream. The relay itself refuses any more.
    const CLASS_BYTES: f64 = (8 << 20) as f64;
    let (cluster, _, owner, group) = founded(1).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let (mut client, submit) = (narrow(relay.address()).await, junk());
    let flood = async {
        loop {
            client.send(ClientMessage::Submit(submit.clone())).await;
        }
    };
    let held = async || {
        let own_bytes = metric(&relay, "hearth_unsent_bytes").await - CLASS_BYTES;
        (own_bytes >= f64::from(4 << 20)).then_some(own_bytes)
    };
    let own_bytes = tokio::select! {
        own_bytes = eventually("the answers are counted", held) => own_bytes,
        () = flood => unreachable!(),
    };
    assert!(own_bytes < 2.0 * CLASS_BYTES, "{own_bytes}");
    let mut other = connect(relay.address()).await;
    assert_eq!(other.save(&owner.posts(group, 1)).await, [3]);
}
