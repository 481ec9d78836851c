//! Whoever keeps a revoked relay's address and certificate is given nothing.

use std::net::SocketAddr;
use std::sync::Arc;

use aws_lc_rs::hmac;
use futures_util::{SinkExt, StreamExt};
use hearth_client::{Address, Config, Connection, Event, Network, Vetting};
use hearth_core::wire::{
    Approach, ClientMessage, Endorse, Endorsement, Hello, Identity, Pass, ProblemCode,
    ServerMessage,
};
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

    /// Greets with `hello`, and has the first node answer what the client asks then.
    async fn greet_with(&self, cluster: &Cluster, hello: Hello) -> Result<(), String> {
        self.greet_and_ask(cluster, hello, |_| {}).await
    }

    /// The same, with a `change` to the client's question.
    async fn greet_and_ask(
        &self,
        cluster: &Cluster,
        hello: Hello,
        change: impl Fn(&mut Endorsement),
    ) -> Result<(), String> {
        let greeting = ServerMessage::Hello(hello).encode();
        self.is_used(async |near| {
            let Ok((_, mut socket)) = ServerBuilder::new().accept(near).await else {
                return;
            };
            socket.send(Message::binary(greeting.clone())).await.ok();
            while let Some(Ok(message)) = socket.next().await {
                if let Ok(Some(ClientMessage::Endorse(mut it))) =
                    ClientMessage::decode(message.as_payload())
                {
                    change(&mut it.asked);
                    let answer = endorsed(cluster.address(1), it.asked).await;
                    socket.send(Message::binary(answer.encode())).await.ok();
                }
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

/// A server's answer to an `#endorse`.
async fn endorsed(server: SocketAddr, asked: Endorsement) -> ServerMessage {
    let network = Network::new(Vec::new());
    let mut socket = network.open(&server.into()).await.unwrap();
    let question = ClientMessage::Endorse(Endorse { token: 0, asked }.into()).encode();
    socket.send(Message::binary(question)).await.unwrap();
    loop {
        let message = socket.next().await.unwrap().unwrap();
        if let Ok(Some(it @ ServerMessage::Endorsed(_))) =
            ServerMessage::decode(message.as_payload())
        {
            return it;
        }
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
    let why = stand_in.greet_with(&cluster, altered).await.unwrap_err();
    assert!(why.contains("signature"), "{why}");
}

#[tokio::test]
async fn a_server_that_names_no_proxy_vouches_for_none() {
    let (cluster, proxy) = (Cluster::start(1).await, Front::new().await);
    let relay = cluster.relay(&[cluster.address(1)]);
    for server in [cluster.address(1), relay.address()] {
        let why = proxy.pass_on_to(server).await.unwrap_err();
        assert!(why.contains("--proxy-url"), "{why}");
        let identity = connect(server).await.hello.identity.unwrap();
        assert!(identity.approach.urls.is_empty());
    }
    let sound = cluster.operator();
    let mut hello = cluster.greeting_naming(&sound).await;
    let (session, urls) = (None, vec!["*".into()]);
    let identity = Identity::of_relay(&sound, Approach { session, urls }, &hello.challenge);
    hello.identity = Some(identity.into());
    let why = proxy.greet_with(&cluster, hello).await.unwrap_err();
    assert!(why.contains("--proxy-url"), "{why}");
}

#[tokio::test]
async fn a_client_that_has_seen_a_new_signing_key_takes_no_holder_of_the_old_one_for_a_node() {
    let (mut cluster, front) = (Cluster::write(1, |_| {}), Front::new().await);
    cluster.configs.get_mut(&1).unwrap().proxy_urls = vec![front.address.to_string()];
    cluster.start_node(1);
    cluster.ready().await;
    let old = cluster.connect(1).await.hello;
    assert_eq!(front.greet_with(&cluster, old.clone()).await, Ok(()));

    let warrant = Some(replace_key(&cluster).await.warrant());
    let greets = async || Some(cluster.connect(1).await.hello).filter(|it| it.warrant == warrant);
    let new = eventually("the node signs with the new key", greets).await;
    assert_eq!(front.greet_with(&cluster, new).await, Ok(()));
    let why = front.greet_with(&cluster, old).await.unwrap_err();
    assert!(why.contains("replaced"), "{why}");
}

#[tokio::test]
async fn a_new_client_signs_no_working_challenge_that_comes_without_an_identity() {
    let (cluster, front) = (Cluster::start(1).await, Front::new().await);
    let mut hello = cluster.connect(1).await.hello;
    hello.identity = None;
    let why = front.greet_with(&cluster, hello).await.unwrap_err();
    assert!(why.contains("does not show"), "{why}");
}

#[tokio::test]
async fn a_client_takes_no_host_that_is_too_old_to_prove_who_it_is() {
    let (cluster, front) = (Cluster::start(1).await, Front::new().await);
    let mut hello = cluster.connect(1).await.hello;
    hello.rules = Some(4);
    (hello.identity, hello.challenge) = (None, hello.challenge[..68].to_vec().into());
    let why = front.greet_with(&cluster, hello).await.unwrap_err();
    assert!(why.contains("must upgrade it"), "{why}");
}

#[tokio::test]
async fn a_client_that_has_heard_from_the_host_refuses_a_revoked_relay_however_it_greets() {
    let (cluster, mut front) = (Cluster::start(1).await, Front::new().await);
    let (stolen, other) = (cluster.operator(), cluster.relay(&[cluster.address(1)]));
    let hello = front.as_relay(&stolen, cluster.greeting_naming(&stolen).await);
    assert_eq!(front.greet_with(&cluster, hello.clone()).await, Ok(()));

    cluster.revoke(&stolen);
    let has_heard =
        async || Some(connect(other.address()).await.hello).filter(|it| !it.revoked.is_empty());
    (front.network).greeted(&eventually("the other relay has heard", has_heard).await);
    let remembered: Vetting = from_value(json!(front.network.vetting())).unwrap();
    front.network = front.network.with_vetting(remembered);
    let why = front.greet_with(&cluster, hello.clone()).await.unwrap_err();
    assert!(why.contains("revoked"), "{why}");
    let identity = None;
    let why = front
        .greet_with(&cluster, Hello { identity, ..hello })
        .await;
    assert!(why.unwrap_err().contains("does not show"));
}

#[tokio::test]
async fn a_thief_of_a_revoked_relays_credentials_gets_no_pass_that_works() {
    let ((cluster, mut writer, owner, group), front) = (founded(1).await, Front::new().await);
    writer.close(&owner, group).await;
    let [stolen, sound] = [cluster.operator(), cluster.operator()];
    cluster.revoke(&stolen);
    let with_a_nodes_challenge = front.as_relay(&stolen, cluster.connect(1).await.hello);
    let why = front
        .greet_with(&cluster, with_a_nodes_challenge)
        .await
        .unwrap_err();
    assert!(why.contains("challenge"), "{why}");
    for (relay, outcome) in [(stolen, Err(ProblemCode::AuthRequired)), (sound, Ok(()))] {
        let hello = cluster.greeting_naming(&relay).await;
        let pass = Pass::new(&owner.device, hello.host, hello.challenge);
        let mut client = cluster.connect(1).await;
        assert_eq!(client.try_pass(group.id, &pass).await, outcome);
    }
}

#[tokio::test]
async fn a_client_that_hears_only_the_thief_of_a_revoked_relays_credentials_sends_it_nothing() {
    let (cluster, front) = (Cluster::start(1).await, Front::new().await);
    let stolen = cluster.operator();
    let hello = front.as_relay(&stolen, cluster.greeting_naming(&stolen).await);
    let earlier_word = |it: &mut Endorsement| it.nonce = Hash([0; 32]);
    let why = front
        .greet_and_ask(&cluster, hello.clone(), earlier_word)
        .await;
    assert!(why.unwrap_err().contains("does not vouch"));

    cluster.revoke(&stolen);
    let why = front.greet_with(&cluster, hello.clone()).await.unwrap_err();
    assert!(
        why.contains("does not vouch") && why.contains("revoked"),
        "{why}"
    );
    let of_a_node = cluster.connect(1).await.hello.challenge;
    let anothers_word = |it: &mut Endorsement| it.challenge = of_a_node.clone();
    let why = front
        .greet_and_ask(&cluster, hello.clone(), anothers_word)
        .await;
    assert!(why.unwrap_err().contains("does not vouch"));
    let rules = Some(5);
    let why = front.greet_with(&cluster, Hello { rules, ..hello }).await;
    assert!(why.unwrap_err().contains("must upgrade it"));
}

#[tokio::test]
async fn a_relay_cannot_pass_the_host_off_as_one_that_signs_no_heads() {
    let (cluster, front) = (Cluster::start(1).await, Front::new().await);
    let relay = cluster.operator();
    let hello = front.as_relay(&relay, cluster.greeting_naming(&relay).await);
    for signs_heads in [true, false] {
        let hello = Hello {
            signs_heads,
            ..hello.clone()
        };
        assert_eq!(front.greet_with(&cluster, hello).await.is_ok(), signs_heads);
    }
}

#[tokio::test]
async fn a_relay_is_endorsed_only_while_it_reaches_a_majority() {
    let mut cluster = Cluster::start(3).await;
    let near = cluster.relay(&[cluster.address(3), cluster.address(1)]);
    let relay = cluster.relay(&[near.address()]);
    let is_endorsed = async |wanted| {
        let (nonce, challenge) = (
            Hash([1; 32]),
            connect(relay.address()).await.hello.challenge,
        );
        let answer = endorsed(
            relay.address(),
            Endorsement {
                nonce,
                challenge,
                signs_heads: false,
            },
        )
        .await;
        matches!(answer, ServerMessage::Endorsed(it) if it.signed.is_some() == wanted).then_some(())
    };
    cluster.kill(3);
    eventually("it is endorsed", async || is_endorsed(true).await).await;
    cluster.kill(2);
    eventually("it is not", async || is_endorsed(false).await).await;
}
