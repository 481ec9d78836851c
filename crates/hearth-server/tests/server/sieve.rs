//! A proxy in front of a server, which drops or delays some of the messages that are sent to it.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, SinkExt, StreamExt};
use hearth_core::wire::ClientMessage;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_websockets::{ClientBuilder, ServerBuilder};

/// An address that leads to `server`, but for the messages that it `drops`.
pub(crate) async fn sieve(
    server: SocketAddr,
    drops: impl Fn(&ClientMessage) -> bool + Clone + Send + Sync + 'static,
) -> SocketAddr {
    delaying(server, move |it| (!drops(it)).then_some(Duration::ZERO)).await
}

/// The same, where each message comes after its own `delay`, or without one never.
pub(crate) async fn delaying(
    server: SocketAddr,
    delay: impl Fn(&ClientMessage) -> Option<Duration> + Clone + Send + Sync + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, server, delay.clone()));
        }
    });
    address
}

/// Carries one WebSocket.
async fn carry(
    mut near: TcpStream,
    server: SocketAddr,
    delay: impl Fn(&ClientMessage) -> Option<Duration>,
) -> anyhow::Result<()> {
    let (mut far, mut opening) = (TcpStream::connect(server).await?, Vec::new());
    while !opening.ends_with(b"\r\n\r\n") {
        opening.push(near.read_u8().await?);
    }
    far.write_all(&opening).await?;
    let ((from_near, mut to_near), (mut from_far, to_far)) = (near.split(), far.split());
    let mut from_near = ServerBuilder::new().serve(io::join(from_near, io::sink()));
    let mut to_far = ClientBuilder::new().take_over(io::join(io::empty(), to_far));
    let up = async {
        let mut held = FuturesUnordered::new();
        loop {
            let message = tokio::select! {
                Some(message) = held.next() => {
                    to_far.send(message).await?;
                    continue;
                }
                message = from_near.next() => message.transpose()?,
            };
            let Some(message) = message else {
                return Ok(());
            };
            let decoded = ClientMessage::decode(message.as_payload()).ok().flatten();
            match decoded.map_or(Some(Duration::ZERO), |it| delay(&it)) {
                Some(Duration::ZERO) => to_far.send(message).await?,
                Some(span) => held.push(tokio::time::sleep(span).map(|()| message)),
                None => {}
            }
        }
    };
    tokio::select! {
        ended = up => ended,
        _ = io::copy(&mut from_far, &mut to_near) => Ok(()),
    }
}
