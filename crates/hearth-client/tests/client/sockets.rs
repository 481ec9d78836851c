//! The real connection against a WebSocket peer in memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{SinkExt, StreamExt};
use hearth_client::peer::Tls;
use hearth_client::{Address, Config, Connection, Dial, Network, Stream, Tcp};
use tokio::io::{DuplexStream, duplex};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;
use tokio_websockets::{Message, ServerBuilder};

/// Hands the far end of each stream to the test.
struct Pipes(UnboundedSender<DuplexStream>);

impl Dial for Pipes {
    fn dial(&self, _: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (near, far) = duplex(4096);
        self.0.send(far).ok();
        Box::pin(async { Ok(Box::new(near) as _) })
    }
}

#[tokio::test]
async fn a_server_that_pings_and_never_reads_is_left_before_pongs_pile_up() {
    let (pipes, mut dialed) = unbounded_channel();
    let network = Network::new(vec!["ws://localhost:1".parse().unwrap()]);
    let network = network.with_dialer(Arc::new(Pipes(pipes)));
    let mut connection = Connection::new(network, Config::default());
    connection.client().connect();
    tokio::spawn(async move {
        loop {
            connection.next().await;
        }
    });
    let stream = dialed.recv().await.unwrap();
    let (_, mut server) = ServerBuilder::new().accept(stream).await.unwrap();
    let ping = || Message::ping(&[0; 100][..]);

    for _ in 0..2_000 {
        server.send(ping()).await.unwrap();
        assert!(server.next().await.unwrap().unwrap().is_pong());
    }
    let mut unread = 0;
    while server.send(ping()).await.is_ok() {
        unread += 1;
        assert!(unread < 2_000);
    }
}

/// One name for these addresses, over real TCP.
struct Name(Vec<Address>);

impl Dial for Name {
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Tcp::default().dial(address)
    }

    fn resolve(&self, _: &Address) -> BoxFuture<'static, io::Result<Vec<Address>>> {
        Box::pin(std::future::ready(Ok(self.0.clone())))
    }
}

#[tokio::test]
async fn a_silent_address_of_a_name_does_not_hide_the_others() {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    // The kernel accepts for a frozen server, which then says nothing.
    let (frozen, working) = (bind().await, bind().await);
    let addresses = [&frozen, &working].map(|it| it.local_addr().unwrap().into());
    tokio::spawn(async move {
        let (stream, _) = working.accept().await.unwrap();
        let (_, mut server) = ServerBuilder::new().accept(stream).await.unwrap();
        server.send(Message::text("here")).await.unwrap();
    });
    let network = Network::new(Vec::new()).with_dialer(Arc::new(Name(addresses.into())));
    let name = "ws://hearth.test:7700".parse().unwrap();
    let opened = timeout(Duration::from_secs(60), network.open(&name)).await;
    let greeting = opened.unwrap().unwrap().next().await.unwrap().unwrap();
    assert_eq!(greeting.as_text(), Some("here"));
}

#[tokio::test]
async fn a_silent_address_of_a_peer_does_not_hide_the_others() {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (frozen, working) = (bind().await, bind().await);
    let addresses = [&frozen, &working].map(|it| it.local_addr().unwrap());
    let tls = Tls::new().unwrap();
    let answer = async { tls.accept(working.accept().await?.0).await };
    let both = async { tokio::try_join!(tls.dial(addresses.into()), answer) };
    let met = timeout(Duration::from_secs(60), both).await;
    met.expect("the second address is tried").unwrap();
}
