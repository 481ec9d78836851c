//! NATS JetStream with `sync_interval: always`. The hot group has a stream to itself. The others
//! share three, which is several times as fast as a stream for each group.
//!
//! A reader has a consumer, or subscribes to what the stream republishes once it is saved. The
//! second costs less and promises less: an entry that is dropped on the way is not sent again.

use std::time::Duration;

use anyhow::{Result, bail};
use async_nats::jetstream::{self, Context, consumer::push::OrderedConfig, stream};
use futures_util::{TryStreamExt, future::try_join_all};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::nodes::{COUNT, Nodes, free_ports, once_up};
use crate::{Entry, Peer};

/// Where the hot group's stream republishes.
const LIVE: &str = "live";

pub struct Nats {
    ports: [u16; COUNT],
    republish: bool,
}

impl Nats {
    pub async fn start(nodes: &mut Nodes, republish: bool) -> Result<Self> {
        let (ports, links) = (free_ports(), free_ports());
        let routes = links
            .map(|port| format!("nats://127.0.0.1:{port}"))
            .join(", ");
        let (certificate, key) = nodes.certificate()?;
        for node in 0..COUNT {
            let (file, data) = (nodes.path(node, ".conf"), nodes.path(node, ""));
            let config = format!(
                "server_name: n{node}\nlisten: 127.0.0.1:{}\n\
                 jetstream {{ store_dir: \"{data}\", sync_interval: always, max_buffered_msgs: 100000 }}\n\
                 cluster {{ name: bench, listen: 127.0.0.1:{}, routes: [{routes}]\n\
                 tls {{ cert_file: \"{certificate}\", ca_file: \"{certificate}\", key_file: \"{key}\" }} }}\n",
                ports[node], links[node]
            );
            std::fs::write(&file, config)?;
            nodes.keep(nodes.command(node, "nats-server")?.args(["-c", &file]))?;
        }
        let nats = Self { ports, republish };
        for number in 0..=COUNT {
            let config = stream::Config {
                name: format!("s{number}"),
                subjects: vec![format!("s{number}.>")],
                num_replicas: COUNT,
                republish: (republish && number == 0).then(|| stream::Republish {
                    source: ">".into(),
                    destination: format!("{LIVE}.>"),
                    headers_only: false,
                }),
                ..Default::default()
            };
            once_up(async || {
                let mut context = jetstream::new(nats.connect(0).await?);
                // A request from before the first election is never answered.
                context.set_timeout(Duration::from_millis(500));
                Ok(context.create_stream(config.clone()).await?)
            })
            .await?;
        }
        Ok(nats)
    }

    async fn connect(&self, node: usize) -> Result<async_nats::Client> {
        Ok(async_nats::connect(format!("127.0.0.1:{}", self.ports[node % COUNT])).await?)
    }
}

impl Peer for Nats {
    type Writer = (Context, String);
    const PIPELINE: usize = 8;

    async fn writer(&self, number: usize) -> Result<Self::Writer> {
        let name = format!("s{}", if number == 0 { 0 } else { 1 + number % COUNT });
        let stream = jetstream::new(self.connect(0).await?)
            .get_stream(&name)
            .await?;
        let leader = stream
            .cached_info()
            .cluster
            .as_ref()
            .and_then(|cluster| cluster.leader.as_ref());
        let leader = leader.map_or(Ok(0), |name| name[1..].parse())?;
        let mut context = jetstream::new(self.connect(leader).await?);
        context.set_timeout(Duration::from_secs(120));
        Ok((context, name))
    }

    async fn append((context, stream): &mut Self::Writer, batch: &[Entry]) -> Result<()> {
        let mut acks = Vec::with_capacity(batch.len());
        for entry in batch {
            let subject = format!("{stream}.{}", entry.group);
            acks.push(
                context
                    .publish(subject, entry.bytes.clone())
                    .await?
                    .into_future(),
            );
        }
        try_join_all(acks).await?;
        Ok(())
    }

    async fn follow(
        &self,
        reader: usize,
        ready: impl FnOnce() + Send,
        mut got: impl FnMut(&[u8]) + Send,
    ) -> Result<()> {
        if self.republish {
            return subscribe(self.ports[reader % COUNT], ready, got).await;
        }
        let client = self.connect(reader).await?;
        let config = OrderedConfig {
            deliver_subject: client.new_inbox(),
            ..Default::default()
        };
        let stream = jetstream::new(client).get_stream("s0").await?;
        let mut messages = stream.create_consumer(config).await?.messages().await?;
        ready();
        while let Some(message) = messages.try_next().await? {
            got(&message.payload);
        }
        Ok(())
    }
}

/// Reads what the stream republishes. It speaks the protocol itself, because the client library
/// falls behind at millions of messages a second, and its delay would be charged to NATS.
///
/// It asks for the headers, which hold the sequence numbers that a reader needs to see a gap.
async fn subscribe(port: u16, ready: impl FnOnce(), mut got: impl FnMut(&[u8])) -> Result<()> {
    let socket = TcpStream::connect(("127.0.0.1", port)).await?;
    let mut socket = BufReader::with_capacity(64 << 10, socket);
    let hello = r#"CONNECT {"verbose":false,"headers":true}"#;
    let hello = format!("{hello}\r\nSUB {LIVE}.> 1\r\nPING\r\n");
    socket.write_all(hello.as_bytes()).await?;
    let (mut ready, mut line, mut message) = (Some(ready), String::new(), Vec::new());
    loop {
        line.clear();
        socket.read_line(&mut line).await?;
        let mut words = line.split_ascii_whitespace();
        match (words.next(), words.next_back(), words.next_back()) {
            (Some("HMSG"), Some(length), Some(headers)) => {
                let length: usize = length.parse()?;
                message.resize(length + "\r\n".len(), 0);
                socket.read_exact(&mut message).await?;
                got(&message[headers.parse()?..length]);
            }
            (Some("PING"), ..) => socket.write_all(b"PONG\r\n").await?,
            (Some("PONG"), ..) => ready.take().map_or((), |ready| ready()),
            (Some("INFO"), ..) => {}
            _ => bail!("NATS closed the connection, or said {line:?}"),
        }
    }
}
