//! Nodes link though an address has changed or a line is slow, and weak TLS is refused.

use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use hearth_server::Tls;
use rustls::version::TLS12;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::support::*;

/// Gives a node another peer address, in its own settings alone.
fn relocate(cluster: &mut Cluster, node: usize) {
    cluster.stop(node);
    let config = cluster.configs.get_mut(&node).unwrap();
    config.peer_listen = free_address();
    (config.peers).insert(node as u16, config.peer_listen.to_string());
    cluster.start_node(node);
}

async fn until_linked(cluster: &Cluster, node: usize, others: &[usize]) {
    eventually("they are linked", async || {
        (cluster.admin(node, "/status").await["linked"] == json!(others)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_new_address_replaces_the_one_in_other_nodes_settings() {
    let mut cluster = Cluster::start(3).await;
    for _ in 0..2 {
        relocate(&mut cluster, 2);
        until_linked(&cluster, 3, &[1, 2]).await;
        let address = json!(cluster.configs[&2].peer_listen);
        eventually("the cluster has stored it", async || {
            (cluster.admin(3, "/cluster").await["nodes"][1]["address"] == address).then_some(())
        })
        .await;
    }
    cluster.stop(1);
    cluster.stop(3);
    cluster.start_node(3);
    cluster.connect(3).await.found(&Member::new()).await;
}

#[tokio::test]
async fn the_first_node_is_found_at_a_new_address_though_it_has_an_empty_disk() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop(1);
    let config = cluster.configs.get_mut(&1).unwrap();
    fs::remove_dir_all(&config.data).unwrap();
    config.peer_listen = free_address();
    (config.peers).insert(1, config.peer_listen.to_string());
    cluster.start_node(1);
    until_linked(&cluster, 1, &[2, 3]).await;
    cluster.ready().await;
}

#[tokio::test]
async fn a_node_is_found_at_a_new_address_though_the_catalog_has_no_majority_without_it() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(1);
    relocate(&mut cluster, 2);
    cluster.connect(3).await.found(&Member::new()).await;
}

/// An address that leads to `server`, on which each connection begins so late.
async fn late_way(server: SocketAddr, delay: Duration) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            tokio::spawn(async move {
                sleep(delay).await;
                copy_bidirectional(&mut near, &mut TcpStream::connect(server).await?).await
            });
        }
    });
    address
}

#[tokio::test]
async fn a_node_links_though_every_handshake_takes_longer_than_its_first_timeout() {
    let mut cluster = Cluster::write(3, |_| {});
    let way = late_way(cluster.configs[&1].peer_listen, Duration::from_secs(4)).await;
    (cluster.configs.get_mut(&2).unwrap().peers).insert(1, way.to_string());
    (1..=2).for_each(|node| cluster.start_node(node));
    until_linked(&cluster, 2, &[1]).await;
}

/// The first record of a client that speaks only TLS 1.2.
fn client_hello(has_extended_master_secret: bool) -> Vec<u8> {
    const EXTENSION: [u8; 4] = [0, 23, 0, 0];
    let config = ClientConfig::builder_with_provider(hearth_client::tls_provider().into());
    let config = config.with_protocol_versions(&[&TLS12]).unwrap();
    let config = config.with_root_certificates(RootCertStore::empty());
    let name = "localhost".try_into().unwrap();
    let client = ClientConnection::new(config.with_no_client_auth().into(), name);
    let mut hello = Vec::new();
    client.unwrap().write_tls(&mut hello).unwrap();
    // This makes it an extension that nobody knows. The list of curves can end in the same bytes, and can spare that one.
    while !has_extended_master_secret
        && let Some(place) = hello.windows(4).position(|it| it == EXTENSION)
    {
        hello[place] = 0x7a;
    }
    hello
}

#[tokio::test]
async fn tls_without_the_extended_master_secret_is_refused() {
    const HANDSHAKE: u8 = 22;
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let mut cluster = Cluster::write(1, |_| {});
    let [certificate, key] = ["tls.pem", "tls.key"].map(|name| cluster.folder.path().join(name));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    cluster.configs.get_mut(&1).unwrap().tls = Some(Tls { certificate, key });
    cluster.start_node(1);
    for is_strong in [true, false] {
        let mut stream = TcpStream::connect(cluster.configs[&1].listen)
            .await
            .unwrap();
        stream.write_all(&client_hello(is_strong)).await.unwrap();
        let mut answer = [0; 7];
        stream.read_exact(&mut answer).await.unwrap();
        assert_eq!(answer[0] == HANDSHAKE, is_strong, "{answer:?}");
    }
}
