//! A walker's sends beside a connection's own, over real TLS.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::pki_types::PrivateKeyDer;
use rustls::{
    CipherSuite, ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite, Tls13CipherSuite,
};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};
use tokio_websockets::{ClientBuilder, Message, ServerBuilder, WebSocketStream};

use super::*;
use crate::api::intake::Metered;
use crate::api::places::{Limits, Places};
use crate::api::sealing;

struct Pair {
    server: Socket<WebSocketStream<server::TlsStream<Metered>>>,
    client: WebSocketStream<client::TlsStream<TcpStream>>,
}

impl Pair {
    async fn with(suite: CipherSuite) -> Self {
        Self::served_by(sealing::provider(), suite).await
    }

    async fn served_by(provider: Arc<CryptoProvider>, suite: CipherSuite) -> Self {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let server = ServerConfig::builder_with_provider(provider);
        let server = (server.with_safe_default_protocol_versions().unwrap())
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key);
        let (mut roots, mut provider) = (RootCertStore::empty(), hearth_client::tls_provider());
        roots.add(made.cert.der().clone()).unwrap();
        provider.cipher_suites.retain(|it| it.suite() == suite);
        let client = ClientConfig::builder_with_provider(provider.into());
        let client = (client.with_safe_default_protocol_versions().unwrap())
            .with_root_certificates(roots)
            .with_no_client_auth();

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (tcp, caller) = crate::api::accept(&listener).await;
        let place = Places::new(&Limits::default(), false).take(caller.ip());
        let place = place.unwrap();
        let far = Metered::new(tcp, place.clone());
        let (far, near) = tokio::join!(
            TlsAcceptor::from(Arc::new(server.unwrap())).accept(far),
            TlsConnector::from(Arc::new(client))
                .connect("localhost".try_into().unwrap(), near.unwrap()),
        );
        Self {
            server: Socket::new(ServerBuilder::new().serve(far.unwrap()), Some(place)),
            client: ClientBuilder::new().take_over(near.unwrap()),
        }
    }

    fn walk(&self, messages: &[Bytes]) -> bool {
        Courier::default().send(&self.server.outlet(), &Parcel::new(messages.to_vec()))
    }

    fn has_shortcut(&self) -> bool {
        self.server.0.lock().shortcut.is_some()
    }

    async fn expect(
        client: &mut WebSocketStream<client::TlsStream<TcpStream>>,
        messages: &[Bytes],
    ) {
        for message in messages {
            assert!(**client.next().await.unwrap().unwrap().as_payload() == **message);
        }
    }
}

fn message(number: usize, size_bytes: usize) -> Bytes {
    (0..size_bytes).map(|at| (at * 7 + number) as u8).collect()
}

#[tokio::test]
async fn walkers_and_the_connection_take_turns_with_one_key_and_its_successors_in_any_cipher() {
    use CipherSuite::*;
    for suite in [
        TLS13_AES_128_GCM_SHA256,
        TLS13_AES_256_GCM_SHA384,
        TLS13_CHACHA20_POLY1305_SHA256,
        TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    ] {
        let mut pair = Pair::with(suite).await;
        for round in 0..4 {
            for size_bytes in [1, 125, 126, 20_000] {
                let messages = [message(round, size_bytes), message(9, 300)];
                assert!(pair.walk(&messages));
                Pair::expect(&mut pair.client, &messages).await;
            }
            let is_newest = suite != TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256;
            assert_eq!(pair.has_shortcut(), is_newest);
            if round % 2 == 0 {
                pair.server.send(Message::binary("own")).await.unwrap();
                Pair::expect(&mut pair.client, &["own".into()]).await;
            } else if is_newest {
                let (_, session) = pair.client.get_mut().get_mut();
                session.refresh_traffic_keys().unwrap();
                pair.client.send(Message::binary("new key")).await.unwrap();
                pair.server.next().await.unwrap().unwrap();
            }
            assert!(!pair.has_shortcut());
        }
    }
}

#[tokio::test]
async fn what_a_full_socket_leaves_of_a_shortcut_goes_before_all_that_follows() {
    let (mut pair, mut sent) = (
        Pair::with(CipherSuite::TLS13_AES_128_GCM_SHA256).await,
        Vec::new(),
    );
    loop {
        sent.push(message(sent.len(), 30_001));
        if !pair.walk(&sent[sent.len() - 1..]) {
            break;
        }
    }
    assert!(
        !pair
            .server
            .0
            .lock()
            .place
            .as_ref()
            .unwrap()
            .unsent
            .lock()
            .is_empty()
    );
    sent.extend([message(0, 10), message(1, 10)]);
    pair.walk(&sent[sent.len() - 2..][..1]);
    let own = pair.server.send(Message::binary(message(1, 10)));
    tokio::join!(own, Pair::expect(&mut pair.client, &sent))
        .0
        .unwrap();
}

#[tokio::test]
async fn a_connection_that_waits_for_room_is_still_woken_after_a_walker_has_come_by() {
    let Pair {
        mut server,
        mut client,
    } = Pair::with(CipherSuite::TLS13_AES_128_GCM_SHA256).await;
    let (outlet, sent) = (server.outlet(), [message(0, 32 << 20), message(1, 10)]);
    let own = Message::binary(sent[0].clone());
    let connection = tokio::spawn(async move { server.send(own).await.unwrap() });
    tokio::task::yield_now().await;
    assert!(!Courier::default().send(&outlet, &Parcel::new(sent[1..].to_vec())));
    let all = Pair::expect(&mut client, &sent);
    (tokio::time::timeout(std::time::Duration::from_secs(60), all).await).unwrap();
    connection.await.unwrap();
}

/// A write that ended with a change of key would lend the retired one.
#[tokio::test]
async fn sends_go_on_past_the_limit_on_a_keys_records_wherever_that_falls() {
    for limit in 16..32 {
        let mut provider = hearth_client::tls_provider();
        let usual = provider.cipher_suites[0].tls13().unwrap();
        let common = CipherSuiteCommon {
            confidentiality_limit: limit,
            ..usual.common
        };
        let short_lived = Box::leak(Box::new(Tls13CipherSuite { common, ..*usual }));
        provider.cipher_suites = vec![SupportedCipherSuite::Tls13(short_lived)];
        let mut pair = Pair::served_by(sealing::lending(provider), usual.common.suite).await;
        let mut courier = Courier::default();
        for number in 0..200 {
            let messages = [message(number, [10, 10, 20_000, 10, 40_000][number % 5])];
            assert!(courier.send(&pair.server.outlet(), &Parcel::new(messages.to_vec())));
            Pair::expect(&mut pair.client, &messages).await;
        }
        // One key could not have sealed so much for borrowers.
        assert!(courier.sent_bytes > (limit as usize) << 14);
    }
}

#[tokio::test]
async fn walkers_on_several_threads_tear_nothing_for_a_reader_who_keeps_changing_keys() {
    const SENDS: usize = 300;
    let numbered = |walker: u8, number: usize| {
        let body = message(number, [9, 300, 17_000, 60_000, 70_000][number % 5]);
        Bytes::from([&[walker][..], &body].concat())
    };
    let Pair {
        mut server,
        mut client,
    } = Pair::with(CipherSuite::TLS13_AES_128_GCM_SHA256).await;
    let (outlet, is_full) = (server.outlet(), Arc::new(tokio::sync::Notify::new()));
    for walker in 0..3 {
        let (outlet, is_full) = (outlet.clone(), is_full.clone());
        std::thread::spawn(move || {
            for number in 0..SENDS {
                if !Courier::default().send(&outlet, &Parcel::new(vec![numbered(walker, number)])) {
                    is_full.notify_one();
                    while outlet.0.lock().is_full {
                        std::thread::yield_now();
                    }
                }
            }
        });
    }
    tokio::spawn(async move {
        loop {
            tokio::select! {
                () = is_full.notified() => {}
                Some(Ok(_)) = server.next() => {}
            }
            server.flush().await.unwrap();
        }
    });
    let mut counts = [0; 3];
    for read in 0..3 * SENDS {
        let got = client.next().await.unwrap().unwrap().into_payload();
        let count = &mut counts[usize::from(got[0])];
        assert!(*got == *numbered(got[0], *count));
        *count += 1;
        if read % 50 == 0 {
            client.get_mut().get_mut().1.refresh_traffic_keys().unwrap();
            client.send(Message::binary("new key")).await.unwrap();
        }
    }
}
