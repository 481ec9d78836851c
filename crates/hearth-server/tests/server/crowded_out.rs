//! A node whose clients' line has stopped, which is the worst that a storm can make of it.

use std::fs;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use hearth_client::{Address, Network};
use hearth_core::Action;
use hearth_core::wire::{Beat, ClientMessage, DIRECT_ALPN, PATIENT_ALPN, ServerMessage};
use hearth_server::Tls;
use hearth_server::relay::{Relay, RelayConfig};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::feeds::founded;
use crate::reader::{Reader, after, connect};
use crate::support::{Cluster, DEADLINE, Member};

/// How long to listen for what must not come. It would take a millisecond.
const QUIET: Duration = Duration::from_millis(300);

/// Keeps all the threads of the node's clients busy, until the result is dropped.
async fn stop_line(cluster: &Cluster) -> Vec<mpsc::Sender<()>> {
    let (threads, mut releases) = (cluster.servers[&1].clients_threads(), Vec::new());
    for _ in 0..threads.metrics().num_workers() {
        let ((begin, begun), (release, held)) = (oneshot::channel(), mpsc::channel());
        threads.spawn(async move { (begin.send(()), held.recv()) });
        begun.await.unwrap();
        releases.push(release);
    }
    releases
}

/// One node with TLS, and its certificate in both forms.
async fn with_tls() -> (Cluster, String, CertificateDer<'static>) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let mut cluster = Cluster::write(1, |_| {});
    let [certificate, key] = ["tls.pem", "tls.key"].map(|name| cluster.folder.path().join(name));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    cluster.configs.get_mut(&1).unwrap().tls = Some(Tls { certificate, key });
    cluster.start_node(1);
    cluster.ready().await;
    (cluster, made.cert.pem(), made.cert.der().clone())
}

#[tokio::test]
async fn a_new_relay_connects_and_carries_a_private_groups_retraction() {
    let (cluster, pem, _) = with_tls().await;
    let _stopped = stop_line(&cluster).await;
    let node = Address {
        tls: true,
        ..cluster.address(1).into()
    };
    let relay = Relay::start(RelayConfig {
        upstreams: Network::new(vec![node]).with_roots(pem.as_bytes()).unwrap(),
        ..cluster.relay_config(&[])
    });
    let (relay, owner) = (relay.unwrap(), Member::new());
    let mut writer = connect(relay.address()).await;
    let group = writer.found(&owner).await;
    writer.close(&owner, group).await;
    let (post, _) = writer.post(&owner, group, b"regretted").await;
    let mut reader = Reader::as_member(relay.address(), after(group, 0), &owner).await;
    let (_, seq) = writer.act(&owner, group, Action::Retract { post }).await;
    reader.reach(seq).await;
    assert_eq!(reader.head().await, seq);
}

#[tokio::test]
async fn a_client_is_greeted_at_once_and_then_stands_in_line() {
    let (cluster, ..) = founded(1).await;
    let stopped = stop_line(&cluster).await;
    let (mut client, beat) = (cluster.connect(1).await, Beat { token: 1 });
    client.send(ClientMessage::Ping(beat.clone())).await;
    assert!(timeout(QUIET, client.receive()).await.is_err());
    drop(stopped);
    assert_eq!(client.receive().await, Some(ServerMessage::Pong(beat)));
}

#[tokio::test]
async fn a_caller_for_whom_nobody_waits_is_let_in_only_as_the_line_moves() {
    let (cluster, _, certificate) = with_tls().await;
    let mut roots = RootCertStore::empty();
    roots.add(certificate).unwrap();
    let shake = async |protocols: &[&[u8]]| {
        let config = ClientConfig::builder_with_provider(hearth_client::tls_provider().into());
        let mut config = (config.with_safe_default_protocol_versions().unwrap())
            .with_root_certificates(roots.clone())
            .with_no_client_auth();
        config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        let tcp = TcpStream::connect(cluster.address(1)).await.unwrap();
        let tls = TlsConnector::from(Arc::new(config));
        let name = "127.0.0.1".try_into().unwrap();
        tls.connect(name, tcp).await.unwrap();
    };
    let stopped = stop_line(&cluster).await;
    let mut patient = Box::pin(shake(&[DIRECT_ALPN, PATIENT_ALPN]));
    assert!(timeout(QUIET, &mut patient).await.is_err());
    timeout(DEADLINE, shake(&[DIRECT_ALPN])).await.unwrap();
    drop(stopped);
    timeout(DEADLINE, patient).await.unwrap();
}
