//! Which relays a client is sent to, and which nodes a relay knows to hold a shard.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hearth_client::{Address, Config, Connection, Event, Following, Network, Output};
use hearth_core::GroupId;
use hearth_core::wire::{Beat, ClientMessage, ServerMessage, Steer};
use hearth_server::relay::{Relay, RelayConfig};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::feeds::founded;
use crate::relay::network;
use crate::support::{Client, Cluster};

/// The first deal comes after half a minute.
const PATIENCE: Duration = Duration::from_secs(180);

/// The port of a reader's server while its view is fresh there, and the network that it has come to know.
type Whereabouts = Arc<Mutex<(Option<u16>, Network)>>;

async fn read(group: GroupId, whereabouts: Whereabouts) {
    let mut reader = Connection::new(whereabouts.lock().1.clone(), Config::default());
    reader.client().connect();
    reader.client().follow(group, Following::default());
    let mut port = None;
    loop {
        match reader.next().await {
            Event::Connected { server } => {
                port = Some(reader.network().servers()[server].port);
                reader.client().sync(group);
            }
            Event::Current { .. } => whereabouts.lock().0 = port,
            _ => {}
        }
        whereabouts.lock().1 = reader.network().clone();
    }
}

async fn until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("it never happened");
}

#[tokio::test]
async fn the_readers_of_two_groups_part_into_pools_and_go_to_any_relay_when_theirs_die() {
    let (cluster, mut writer, owner, first) = founded(1).await;
    let groups = [first.id, writer.found(&owner).await.id];
    let relay = |_| {
        let url = Some(Address::from(SocketAddr::from(([127, 0, 0, 1], 0))));
        let config = cluster.relay_config(&[cluster.address(1)]);
        Relay::start(RelayConfig { url, ..config }).unwrap()
    };
    let mut relays = Vec::from_iter((0..4).map(relay));
    let (all, mut tasks) = (
        Vec::from_iter(relays.iter().map(Relay::address)),
        JoinSet::new(),
    );
    // Each of the first group's readers is given every relay, and each of the second's only one.
    let readers = [0, 1].map(|place| {
        Vec::from_iter((0..16).map(|reader| {
            let given = if place == 0 {
                &all[..]
            } else {
                &all[reader % 4..][..1]
            };
            let whereabouts = Whereabouts::new(Mutex::new((None, network(given))));
            tasks.spawn(read(groups[place], whereabouts.clone()));
            whereabouts
        }))
    });
    let pool_of =
        |it: &Whereabouts| BTreeSet::from_iter(it.lock().1.pool().iter().map(|it| it.port));
    let is_in_pool = |it: &Whereabouts| {
        let port = it.lock().0;
        port.is_some_and(|port| pool_of(it).contains(&port))
    };
    let pools = || {
        readers
            .each_ref()
            .map(|all| BTreeSet::from_iter(all.iter().flat_map(pool_of)))
    };
    until(|| readers.iter().flatten().all(is_in_pool) && pools().iter().all(|it| it.len() == 2))
        .await;
    let [lost, kept] = pools();
    assert!(lost.is_disjoint(&kept));

    // One that starts again from what it has stored goes straight to its pool.
    let stored = readers[0][0].lock().1.clone();
    let mut again = Connection::new(stored.clone(), Config::default());
    again.client().connect();
    let Some(Output::Dial { server, .. }) = again.client().poll_output(true) else {
        panic!("it did not dial");
    };
    assert!(stored.pool().contains(&stored.servers()[server]));

    relays.retain(|it| kept.contains(&it.address().port()));
    until(|| {
        readers[0]
            .iter()
            .all(|it| it.lock().0.is_some_and(|port| kept.contains(&port)))
    })
    .await;
}

async fn as_relay(cluster: &Cluster, node: usize) -> Client {
    let mut client = cluster.connect(node).await;
    let pass = hearth_core::wire::Pass::new(
        &cluster.operator(),
        client.hello.host,
        client.hello.challenge.clone(),
    );
    client.send(ClientMessage::Vouch(pass.into())).await;
    client
}

#[tokio::test]
async fn only_a_relay_is_told_of_pools_or_shards_and_it_hears_of_a_new_leader_unasked() {
    let (mut cluster, _, _, group) = founded(3).await;
    let mut stranger = cluster.connect(1).await;
    let (url, census, clients) = ("ws://127.0.0.1:1".into(), Vec::new(), vec![vec![group.id]]);
    let steer = Steer {
        token: 1,
        url,
        census,
        clients,
    };
    stranger
        .send(ClientMessage::WatchShards(Beat { token: 0 }))
        .await;
    stranger.send(ClientMessage::Steer(steer.into())).await;
    let answer = stranger.receive().await;
    assert!(
        matches!(&answer, Some(ServerMessage::Steered(it)) if it.clients.is_empty()),
        "{answer:?}"
    );

    let mut led = Vec::new();
    let next = async |client: &mut Client| loop {
        if let ServerMessage::Shards(it) = client.receive().await.expect("still open") {
            return it.led;
        }
    };
    for node in 1..=3 {
        let mut client = as_relay(&cluster, node).await;
        client
            .send(ClientMessage::WatchShards(Beat { token: 0 }))
            .await;
        led.push((next(&mut client).await, node, client));
    }
    led.sort_by_key(|it| it.0.len());
    let (orphans, node, _) = led.pop().unwrap();
    assert_eq!(orphans[0].nodes.len(), 3);
    cluster.kill(node);
    let heirs = led.iter_mut().map(|it| {
        Box::pin(async {
            while next(&mut it.2)
                .await
                .iter()
                .all(|it| it.shard != orphans[0].shard)
            {}
        })
    });
    futures_util::future::select_all(heirs).await;
}
