//! A relay shows the host little of what its clients have seen, and never so little that a loss goes unnoticed.

use std::net::SocketAddr;

use hearth_core::proof::ViewHeader;
use hearth_core::wire::call::GetView;
use hearth_core::wire::{Beat, ClientMessage, Hold, ServerMessage};
use hearth_core::{SecretKey, Signed};

use crate::feeds::founded;
use crate::loss::{back_up, restore, until_halted};
use crate::reader::{Reader, after, connect};
use crate::support::{Cluster, Group, Member};

async fn view_of(cluster: &Cluster, group: Group) -> Signed<ViewHeader> {
    let get = GetView {
        group: group.id,
        keys: Vec::new(),
        newest: Vec::new(),
        bodies: 0,
        nonce: None,
    };
    let mut client = cluster.connect(1).await;
    client.call(get, None).await.unwrap().header
}

/// A host that has lost an entry and gone on past its number, and a view that had it.
async fn forked() -> (Cluster, Member, Group, Signed<ViewHeader>) {
    let (mut cluster, owner) = (Cluster::start(1).await, Member::new());
    let group = cluster.connect(1).await.found(&owner).await;
    back_up(&mut cluster);
    cluster.connect(1).await.save(&owner.posts(group, 1)).await;
    let lost = view_of(&cluster, group).await;
    restore(&mut cluster).await;
    cluster.connect(1).await.save(&owner.posts(group, 2)).await;
    (cluster, owner, group, lost)
}

async fn show_and_leave(address: SocketAddr, headers: [Signed<ViewHeader>; 2]) {
    let mut client = connect(address).await;
    for header in headers {
        client.send(ClientMessage::Seen(header.into())).await;
    }
    client.send(ClientMessage::Ping(Beat { token: 1 })).await;
    while !matches!(client.receive_any().await.unwrap(), ServerMessage::Pong(_)) {}
}

#[tokio::test]
async fn a_forged_view_does_not_stand_in_for_the_genuine_proof_of_its_claim() {
    let (cluster, _, group, lost) = forked().await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    reader.head().await;
    let mut forged = lost.clone();
    forged.sig = Signed::new(&lost.unverified().unwrap(), &SecretKey::from_seed(&[1; 32])).sig;
    for header in [forged, lost] {
        reader.client.send(ClientMessage::Seen(header.into())).await;
    }
    until_halted(&cluster, 1, &[group]).await;
}

#[tokio::test]
async fn a_cold_relay_shows_a_proof_that_is_not_the_furthest_though_its_client_leaves_at_once() {
    let (cluster, _, group, lost) = forked().await;
    let relay = cluster.relay(&[cluster.address(1)]);
    show_and_leave(relay.address(), [view_of(&cluster, group).await, lost]).await;
    until_halted(&cluster, 1, &[group]).await;
}

#[tokio::test]
async fn so_do_two_cold_relays_in_a_row() {
    let (cluster, _, group, lost) = forked().await;
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    show_and_leave(far.address(), [view_of(&cluster, group).await, lost]).await;
    until_halted(&cluster, 1, &[group]).await;
}

#[tokio::test]
async fn a_reader_of_summaries_is_sent_a_checkpoint_to_show() {
    let (cluster, _, owner, group) = founded(1).await;
    cluster.until_checkpoint(1, group, 2).await;
    let relay = cluster.relay(&[cluster.address(1)]);
    let mut reader = Reader::start(relay.address(), after(group, 0)).await;
    while !matches!(
        reader.client.receive().await.unwrap(),
        ServerMessage::Checkpoint(_)
    ) {}
    let mut client = connect(relay.address()).await;
    client.summary(group, 0, Some(&owner)).await.unwrap();
    let next = client.receive().await;
    assert!(
        matches!(next, Some(ServerMessage::Checkpoint(_))),
        "{next:?}"
    );
}

#[tokio::test]
async fn cold_relays_show_a_proof_that_is_not_the_furthest_though_its_client_never_writes() {
    let (cluster, owner, group, lost) = forked().await;
    let near = cluster.relay(&[cluster.address(1)]);
    let far = cluster.relay(&[near.address()]);
    let (further, mut client) = (view_of(&cluster, group).await, connect(far.address()).await);
    let hold = Hold {
        passes: vec![client.pass(&owner.device)],
        ..Hold::default()
    };
    client.send(ClientMessage::Hold(hold)).await;
    for header in [further, lost] {
        client.send(ClientMessage::Seen(header.into())).await;
    }
    let keep_pinging = async {
        loop {
            client.send(ClientMessage::Ping(Beat { token: 1 })).await;
            client.receive_any().await;
            tokio::time::sleep(crate::reader::QUIET).await;
        }
    };
    let groups = [group];
    tokio::select! {
        () = keep_pinging => {}
        () = until_halted(&cluster, 1, &groups) => {}
    }
}
