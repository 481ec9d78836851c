//! Whoever keeps a revoked relay's address and certificate is given nothing.

use std::net::SocketAddr;
use std::sync::Arc;

use aws_lc_rs::hmac;
use futures_util::{SinkExt, StreamExt};
use hearth_client::{Address, Config, Connection, Event, Network, Vetting};
use hearth_core::wire::{Approach, Hello, Identity, Pass, ProblemCode, ServerMessage};
use hearth_core::{Blob, Device, Hash};
use hearth_replica::catalog::Order;
use hearth_server::relay::RelayCredentials;
use rustls::pki_types::PrivateKeyDer;
use serde_json::{Value, from_value, json};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_websockets::{Message, ServerBuilder};

use crate::feeds::founded;
use crate::loss::replace_key;
use crate::reader::connect;
use crate::support::{Cluster, eventually};

/// An address with a certificate that the client trusts.
struct Front {
    listener: TcpListener,
    tls: TlsAcceptor,
    address: Address,
    network: Network,
}

impl Front {
    async fn new() -> Self {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let key = PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = rustls::ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = Address {
            tls: true,
            ..listener.local_addr().unwrap().into()
        };
        let network = Network::new(vec![address.clone()]).with_roots(made.cert.pem().as_bytes());
        Self {
            listener,
            tls: Arc::new(config.unwrap()).into(),
            address,
            network: network.unwrap(),
        }
    }

    /// Whether a client takes up the connection that `serve` answers, or else why not.
    async fn is_used(&self, serve: impl AsyncFn(TlsStream<TcpStream>)) -> Result<(), String> {
        let mut connection = Connection::new(self.network.clone(), Config::default());
        connection.client().connect();
        let serve_all = async {
            loop {
                let (tcp, _) = self.listener.accept().await.unwrap();
                if let Ok(stream) = self.tls.accept(tcp).await {
                    serve(stream).await;
                }
            }
        };
        tokio::select! {
            event = connection.next() => match event {
                Event::Connected { .. } => Ok(()),
                Event::Disconnected { why } => Err(why),
                other => panic!("unexpected: {other:?}"),
            },
            never = serve_all => never,
        }
    }

    async fn pass_on_to(&self, server: SocketAddr) -> Result<(), String> {
        self.is_used(async |mut near| {
            let mut far = TcpStream::connect(server).await.unwrap();
            copy_bidirectional(&mut near, &mut far).await.ok();
        })
        .await
    }

    async fn greet_with(&self, hello: Hello) -> Result<(), String> {
        let greeting = ServerMessage::Hello(hello).encode();
        self.is_used(async |near| {
            if let Ok((_, mut socket)) = ServerBuilder::new().accept(near).await {
                socket.send(Message::binary(greeting.clone())).await.ok();
                socket.next().await;
            }
        })
        .await
    }

    /// A node's greeting, as whoever holds a relay's credentials would sign it here.
    fn as_relay(&self, relay: &Device, hello: Hello) -> Hello {
        let (session, urls) = (None, vec![self.address.to_string()]);
        let identity = Identity::of_relay(relay, Approach { session, urls }, &hello.challenge);
        let identity = Some(identity.into());
        Hello { identity, ..hello }
    }
}

impl Cluster {
    fn revoke(&self, relay: &Device) {
        let order = Order::RevokeRelay(relay.key.public());
        self.admin_client(1)
            .post::<Value>("/orders", &order)
            .unwrap();
    }

    /// A node's greeting, whose challenge has been made to name `relay` with a relay's secret.
    async fn greeting_naming(&self, relay: &Device) -> Hello {
        let credentials = RelayCredentials::issue(&self.folder.path().join("authority")).unwrap();
        let secret: Hash = from_value(json!(credentials)["challenges"].take()).unwrap();
        let hello = self.connect(1).await.hello;
        let mut statement = hello.challenge[..hello.challenge.len() - 32].to_vec();
        statement[8..40].copy_from_slice(&relay.key.public().0);
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret.0), &statement);
        let challenge = Blob::from([&statement, tag.as_ref()].concat());
        Hello { challenge, ..hello }
    }
}

#[tokio::test]
async fn a_client_uses_only_a_proxy_that_the_operator_has_named() {
    let (mut cluster, proxy, stand_in) = (
        Cluster::write(1, |_| {}),
        Front::new().await,
        Front::new().await,
    );
    cluster.configs.get_mut(&1).unwrap().proxy_urls = vec![proxy.address.to_string()];
    cluster.start_node(1);
    cluster.ready().await;
    let why = stand_in.pass_on_to(cluster.address(1)).await.unwrap_err();
    assert!(why.contains("--proxy-url"), "{why}");
    cluster.revoke(&cluster.operator());
    let relay = cluster.relay(&[cluster.address(1)]);
    assert_eq!(proxy.pass_on_to(cluster.address(1)).await, Ok(()));
    for server in [cluster.address(1), relay.address()] {
        let why = stand_in.pass_on_to(server).await.unwrap_err();
        assert!(why.contains("--proxy-url"), "{why}");
    }
    let mut altered = cluster.connect(1).await.hello;
    altered.identity.as_mut().unwrap().approach.urls = vec![stand_in.address.to_string()];
    let why = stand_in.greet_with(altered).await.unwrap_err();
    assert!(why.contains("signature"), "{why}");
}

#[tokio::test]
async fn a_proxy_needs_no_name_until_a_relay_is_revoked() {
    let (cluster, proxy) = (Cluster::start(1).await, Front::new().await);
    let relay = cluster.relay(&[cluster.address(1)]);
    let servers = [cluster.address(1), relay.address()];
    for server in servers {
        eventually("it is used", async || proxy.pass_on_to(server).await.ok()).await;
    }
    let from_before = cluster.connect(1).await.hello;

    cluster.revoke(&cluster.operator());
    for server in servers {
        let has_heard = async || (!connect(server).await.hello.revoked.is_empty()).then_some(());
        eventually("the server has heard", has_heard).await;
        let why = proxy.pass_on_to(server).await.unwrap_err();
        assert!(why.contains("--proxy-url"), "{why}");
    }
    proxy.network.greeted(&cluster.connect(1).await.hello);
    let why = proxy.greet_with(from_before).await.unwrap_err();
    assert!(why.contains("--proxy-url"), "{why}");
}

#[tokio::test]
async fn a_client_that_has_seen_a_new_signing_key_takes_no_holder_of_the_old_one_for_a_node() {
    let (cluster, front) = (Cluster::start(1).await, Front::new().await);
    let old = cluster.connect(1).await.hello;
    assert_eq!(front.greet_with(old.clone()).await, Ok(()));

    let warrant = Some(replace_key(&cluster).await.warrant());
    let greets = async || Some(cluster.connect(1).await.hello).filter(|it| it.warrant == warrant);
    let new = eventually("the node signs with the new key", greets).await;
    assert_eq!(front.greet_with(new).await, Ok(()));
    let why = front.greet_with(old).await.unwrap_err();
    assert!(why.contains("replaced"), "{why}");
}

#[tokio::test]
async fn a_new_client_signs_no_working_challenge_that_comes_without_an_identity() {
    let (cluster, front) = (Cluster::start(1).await, Front::new().await);
    let mut hello = cluster.connect(1).await.hello;
    hello.identity = None;
    let why = front.greet_with(hello).await.unwrap_err();
    assert!(why.contains("does not show"), "{why}");
}

#[tokio::test]
async fn a_client_takes_a_host_that_has_gone_back_to_an_earlier_release_only_when_told_to() {
    let (cluster, mut front) = (Cluster::start(1).await, Front::new().await);
    let mut hello = cluster.connect(1).await.hello;
    front.network.greeted(&hello);
    (hello.identity, hello.challenge) = (None, hello.challenge[..68].to_vec().into());
    let why = front.greet_with(hello.clone()).await.unwrap_err();
    assert!(why.contains("--older-host"), "{why}");
    let mut vetting = front.network.vetting();
    vetting.allow_older_host();
    front.network = front.network.with_vetting(vetting);
    assert_eq!(front.greet_with(hello).await, Ok(()));
}

#[tokio::test]
async fn a_client_that_has_heard_from_the_host_refuses_a_revoked_relay_however_it_greets() {
    let (cluster, mut front) = (Cluster::start(1).await, Front::new().await);
    let (stolen, other) = (cluster.operator(), cluster.relay(&[cluster.address(1)]));
    let hello = front.as_relay(&stolen, cluster.greeting_naming(&stolen).await);
    assert_eq!(front.greet_with(hello.clone()).await, Ok(()));

    cluster.revoke(&stolen);
    let has_heard =
        async || Some(connect(other.address()).await.hello).filter(|it| !it.revoked.is_empty());
    (front.network).greeted(&eventually("the other relay has heard", has_heard).await);
    let remembered: Vetting = from_value(json!(front.network.vetting())).unwrap();
    front.network = front.network.with_vetting(remembered);
    let why = front.greet_with(hello.clone()).await.unwrap_err();
    assert!(why.contains("revoked"), "{why}");
    let identity = None;
    let why = front.greet_with(Hello { identity, ..hello }).await;
    assert!(why.unwrap_err().contains("does not show"));
}

#[tokio::test]
async fn a_thief_of_a_revoked_relays_credentials_gets_no_pass_that_works() {
    let ((cluster, mut writer, owner, group), front) = (founded(1).await, Front::new().await);
    writer.close(&owner, group).await;
    let [stolen, sound] = [cluster.operator(), cluster.operator()];
    cluster.revoke(&stolen);
    let with_a_nodes_challenge = front.as_relay(&stolen, cluster.connect(1).await.hello);
    let why = front.greet_with(with_a_nodes_challenge).await.unwrap_err();
    assert!(why.contains("challenge"), "{why}");
    for (relay, outcome) in [(stolen, Err(ProblemCode::AuthRequired)), (sound, Ok(()))] {
        let hello = cluster.greeting_naming(&relay).await;
        let pass = Pass::new(&owner.device, hello.host, hello.challenge);
        let mut client = cluster.connect(1).await;
        assert_eq!(client.try_pass(group.id, &pass).await, outcome);
    }
}

#[tokio::test]
#[should_panic = "known issue"]
async fn a_client_that_hears_only_the_thief_of_a_revoked_relays_credentials_sends_it_nothing() {
    let (cluster, front) = (Cluster::start(1).await, Front::new().await);
    let stolen = cluster.operator();
    let hello = front.as_relay(&stolen, cluster.greeting_naming(&stolen).await);
    cluster.revoke(&stolen);
    let is_used = front.greet_with(hello).await.is_ok();
    assert!(
        !is_used,
        "known issue: the client would send its posts to the thief"
    );
}
