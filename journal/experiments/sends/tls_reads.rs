//! The CPU time of one TLS message, at each end, over 500 loopback connections.
//! Copy this to `crates/hearth-client/examples` to run it.

use std::sync::Arc;

use futures_util::{SinkExt, StreamExt};
use hearth_client::Network;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;
use tokio_rustls::rustls::{ServerConfig, crypto::aws_lc_rs, pki_types::PrivateKeyDer};
use tokio_websockets::{Message, ServerBuilder};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SOCKETS: usize = 500;
const ROUNDS: usize = 21;
const SIZES: [usize; 3] = [200, 6_000, 25_000];

fn cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn main() {
    let runtime = Builder::new_current_thread().enable_all().build();
    runtime.unwrap().block_on(async {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key);
        let tls = tokio_rustls::TlsAcceptor::from(Arc::new(config.unwrap()));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("wss://{}", listener.local_addr().unwrap());
        let network = Network::new(vec![address.parse().unwrap()]);
        let network = network.with_roots(made.cert.pem().as_bytes()).unwrap();
        let mut pairs = Vec::new();
        for _ in 0..SOCKETS {
            let accept = async {
                let tcp = listener.accept().await.unwrap().0;
                tcp.set_nodelay(true).unwrap();
                let stream = tls.accept(tcp).await.unwrap();
                ServerBuilder::new().accept(stream).await.unwrap().1
            };
            let (server, client) = tokio::join!(accept, network.open(&network.servers()[0]));
            pairs.push((server, client.unwrap()));
        }
        for size in SIZES {
            let message = bytes::Bytes::from(vec![7; size]);
            let (mut sends, mut reads) = (Vec::new(), Vec::new());
            for _ in 0..ROUNDS {
                let began = cpu_us();
                for (server, _) in &mut pairs {
                    server.send(Message::binary(message.clone())).await.unwrap();
                }
                let sent = cpu_us();
                for (_, client) in &mut pairs {
                    client.next().await.unwrap().unwrap();
                }
                sends.push((sent - began) / SOCKETS as f64);
                reads.push((cpu_us() - sent) / SOCKETS as f64);
            }
            let [send, read] = [sends, reads].map(|mut all| {
                all.sort_by(f64::total_cmp);
                all[ROUNDS / 2]
            });
            print!("{size} B: send {send:.1}, read {read:.1} µs; ");
        }
        println!();
    });
}
