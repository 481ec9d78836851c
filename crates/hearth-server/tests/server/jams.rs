//! A relay whose node is slow to answer one kind of call, while a crowd asks for more of it.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, select_all};
use futures_util::stream::FuturesUnordered;
use hearth_core::wire::call::{GetMembers, GetOwnPosts, GetView, Method};
use hearth_core::wire::{Beat, Call, ClientMessage, Renew, Request, ServerMessage};
use hearth_core::{Hash, Seq};
use hearth_server::relay::Relay;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::feeds::founded;
use crate::heads::view_of;
use crate::reader::{Reader, after, connect};
use crate::sieve::sieve;
use crate::support::{Client, Cluster, Group, Member, eventually};

/// A relay has so many quick calls upstream at once, and as many checks of access.
const PLACES: usize = 256;
/// It asks one upstream for so many views at once.
const VIEW_PLACES: usize = 16;

/// A private group behind a relay, some of whose calls never reach the node.
struct Jam {
    relay: Relay,
    owner: Member,
    group: Group,
    head: Seq,
    /// How many those are.
    held: watch::Receiver<usize>,
    _cluster: Cluster,
}

impl Jam {
    async fn of(holds: fn(&Request) -> bool) -> Self {
        Self::at_the_first_of(1, holds).await
    }

    /// The relay also knows the other `nodes`, which answer everything.
    async fn at_the_first_of(nodes: usize, holds: fn(&Request) -> bool) -> Self {
        let (cluster, mut writer, owner, group) = founded(nodes).await;
        let head = writer.close(&owner, group).await;
        let (count, held) = watch::channel(0);
        let drops = move |message: &ClientMessage| {
            let is_held = matches!(message, ClientMessage::Call(it) if holds(it));
            count.send_modify(|it| *it += usize::from(is_held));
            is_held
        };
        let mut upstreams = vec![sieve(cluster.address(1), drops).await];
        upstreams.extend((2..=nodes).map(|node| cluster.address(node)));
        let relay = cluster.relay(&upstreams);
        Self {
            relay,
            owner,
            group,
            head,
            held,
            _cluster: cluster,
        }
    }

    async fn crowd(&self, count: usize) -> Vec<Client> {
        join_all((0..count).map(|_| connect(self.relay.address()))).await
    }

    /// Whether the relay gives a new client a view.
    async fn gives_a_view(&self) -> bool {
        let view = GetView {
            group: self.group.id,
            keys: Vec::new(),
            newest: vec![0],
            bodies: 0,
            nonce: None,
        };
        let mut client = connect(self.relay.address()).await;
        client.call(view, Some(&self.owner)).await.is_ok()
    }

    /// A member who follows the group once all the relay's places are taken.
    async fn latecomer(&mut self) -> Reader {
        self.held.wait_for(|held| *held >= PLACES).await.unwrap();
        Reader::as_member(self.relay.address(), after(self.group, 0), &self.owner).await
    }
}

#[tokio::test]
async fn a_reader_is_let_in_while_other_calls_take_all_their_places() {
    let is_listing =
        |it: &Request| matches!(&it.call, Call::GetMembers(get) if get.limit.is_none());
    let mut jam = Jam::of(is_listing).await;
    let listing = Call::GetMembers(GetMembers {
        group: jam.group.id,
        did: None,
        key: None,
        from: 0,
        limit: None,
    });
    let mut crowd = jam.crowd(40).await;
    for client in &mut crowd {
        client.ask(vec![listing.clone(); 16]).await;
    }
    jam.latecomer().await.reach(jam.head).await;
}

#[tokio::test]
async fn a_reader_who_is_watching_is_let_in_ahead_of_a_crowd_that_is_not() {
    let is_strangers = |it: &Request| it.pass.is_none();
    let mut jam = Jam::of(is_strangers).await;
    let mut crowd = jam.crowd(PLACES + 10).await;
    for client in &mut crowd {
        let follow = ClientMessage::Follow(after(jam.group, 0));
        client.send(follow).await;
    }
    let mut watcher = jam.latecomer().await;
    watcher.send_probe(1).await;
    watcher.send_probe(2).await;
    watcher.reach(jam.head).await;
    assert_eq!(*jam.held.borrow(), PLACES);
}

#[tokio::test]
async fn a_crowds_sweeps_wait_at_the_relay_and_not_at_the_node() {
    let jam = Jam::of(|it| matches!(it.call, Call::GetOwnPosts(_))).await;
    let (mut crowd, sweep) = (jam.crowd(100).await, GetOwnPosts::after(jam.group.id, 0));
    let sweeps = (crowd.iter_mut()).map(|it| Box::pin(it.call(sweep.clone(), Some(&jam.owner))));
    let (first, ..) = select_all(sweeps).await;
    assert!(first.is_err());
    let held = *jam.held.borrow();
    assert!((1..50).contains(&held), "{held}");
}

#[tokio::test]
async fn a_relay_that_keeps_a_crowds_views_waiting_says_that_it_is_swamped() {
    let jam = Jam::of(|it| matches!(it.call, Call::GetView(_))).await;
    assert!(!connect(jam.relay.address()).await.hello.swamped);
    let mut crowd = jam.crowd(300).await;
    for client in &mut crowd {
        client
            .ask([view_of(jam.group, Hash([1; 32])).into_call()])
            .await;
    }
    eventually("it is swamped", async || {
        for client in &mut crowd {
            client.send(ClientMessage::Ping(Beat { token: 0 })).await;
        }
        connect(jam.relay.address())
            .await
            .hello
            .swamped
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_view_that_waits_at_a_relay_is_signed_with_the_newest_nonce_of_its_client() {
    let (cluster, _, _, group) = founded(1).await;
    let (count, mut held) = watch::channel(0);
    let blocker = view_of(group, Hash([0; 32])).into_call();
    let is_blocker = {
        let blocker = blocker.clone();
        move |it: &ClientMessage| {
            let is_held = matches!(it, ClientMessage::Call(it) if it.call == blocker);
            count.send_modify(|it| *it += usize::from(is_held));
            is_held
        }
    };
    let relay = cluster.relay(&[sieve(cluster.address(1), is_blocker).await]);
    let mut ahead = connect(relay.address()).await;
    ahead.ask(vec![blocker; VIEW_PLACES]).await;
    held.wait_for(|it| *it == VIEW_PLACES).await.unwrap();

    let (mut client, nonce) = (connect(relay.address()).await, Hash([2; 32]));
    client
        .ask([view_of(group, Hash([1; 32])).into_call()])
        .await;
    client.send(ClientMessage::Renew(Renew { nonce })).await;
    client.send(ClientMessage::Ping(Beat { token: 0 })).await;
    assert!(matches!(
        client.receive().await,
        Some(ServerMessage::Pong(_))
    ));
    drop(ahead);
    let Some(ServerMessage::Reply(response)) = client.receive().await else {
        panic!("no reply");
    };
    let header = GetView::output(response.reply).unwrap().header;
    assert_eq!(header.verify(client.hello.host).unwrap().nonce, Some(nonce));
}

#[tokio::test]
async fn a_view_does_not_wait_for_one_node_while_another_has_room() {
    let jam = Jam::at_the_first_of(3, |it| matches!(it.call, Call::GetView(_))).await;
    // On a crowded machine the relay may prefer another node at first, and it may be slow to learn who holds the group.
    let mut views = FuturesUnordered::new();
    loop {
        views.extend((0..4 * VIEW_PLACES).map(async |_| {
            let is_late = *jam.held.borrow() >= VIEW_PLACES;
            assert!(jam.gives_a_view().await, "a view was put off");
            is_late
        }));
        let late_one = views.by_ref().any(std::future::ready);
        if timeout(Duration::from_secs(2), late_one).await == Ok(true) {
            return;
        }
    }
}
