//! The greeting that comes with the server's half of a TLS handshake.

use std::fs;
use std::io::Read;
use std::net::TcpStream;

use hearth_core::Hash;
use hearth_core::wire::{DIRECT_ALPN, SESSION_LABEL, ServerMessage, early_session};
use hearth_server::Tls;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ClientConnection, HandshakeKind, RootCertStore};
use tungstenite::protocol::frame::FrameSocket;

use crate::support::{Cluster, DEADLINE};

/// The session that the first message on `stream` is signed for.
fn signed_session(stream: impl Read) -> Option<Hash> {
    let frame = FrameSocket::new(stream).read(None).unwrap()?;
    let ServerMessage::Hello(hello) = ServerMessage::decode(frame.payload()).unwrap()? else {
        return None;
    };
    hello.identity.as_ref()?.verify(&hello).unwrap();
    hello.identity?.approach.session
}

#[tokio::test]
async fn a_client_is_greeted_early_only_if_its_first_message_has_fixed_the_keys() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let mut cluster = Cluster::write(1, |_| {});
    let [certificate, key] = ["tls.pem", "tls.key"].map(|name| cluster.folder.path().join(name));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    cluster.configs.get_mut(&1).unwrap().tls = Some(Tls { certificate, key });
    cluster.start_node(1);
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();

    for (version, first_group, is_early) in [
        (&TLS13, None, true),
        // The server lacks this one, and asks for another key share.
        (&TLS13, Some(kx_group::MLKEM768), false),
        (&TLS12, None, false),
    ] {
        let mut provider = default_provider();
        provider.kx_groups = first_group
            .into_iter()
            .chain([kx_group::X25519MLKEM768, kx_group::SECP256R1])
            .collect();
        let config = ClientConfig::builder_with_provider(provider.into());
        let config = config.with_protocol_versions(&[version]).unwrap();
        let mut config = config
            .with_root_certificates(roots.clone())
            .with_no_client_auth();
        config.alpn_protocols = vec![DIRECT_ALPN.into()];
        let mut tls =
            ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
        let (mut tcp, mut first) = (TcpStream::connect(cluster.address(1)).unwrap(), Vec::new());
        tcp.set_read_timeout(Some(DEADLINE)).unwrap();
        tls.write_tls(&mut first).unwrap();
        std::io::copy(&mut &first[..], &mut tcp).unwrap();
        if is_early {
            // The client sends nothing more.
            while tls.process_new_packets().unwrap().plaintext_bytes_to_read() == 0 {
                assert!(tls.read_tls(&mut tcp).unwrap() > 0);
            }
            assert_eq!(signed_session(tls.reader()), Some(early_session(&first)));
        } else {
            let signed = signed_session(rustls::Stream::new(&mut tls, &mut tcp));
            assert!(
                version == &TLS12
                    || tls.handshake_kind() == Some(HandshakeKind::FullWithHelloRetryRequest)
            );
            let exported = tls.export_keying_material([0; 32], SESSION_LABEL, None);
            assert_eq!(signed, Some(Hash(exported.unwrap())));
        }
    }
}
