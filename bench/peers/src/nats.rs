//! NATS JetStream with `sync_interval: always`. The hot group has a stream to itself. The others
//! share three, which is several times as fast as a stream for each group.

use anyhow::Result;
use async_nats::jetstream::{self, Context, consumer::push::OrderedConfig, stream};
use futures_util::{TryStreamExt, future::try_join_all};

use crate::nodes::{COUNT, Nodes, free_ports, once_up};
use crate::{Entry, Peer};

pub struct Nats {
    ports: [u16; COUNT],
}

impl Nats {
    async fn connect(&self, node: usize) -> Result<async_nats::Client> {
        Ok(async_nats::connect(format!("127.0.0.1:{}", self.ports[node % COUNT])).await?)
    }
}

impl Peer for Nats {
    type Writer = (Context, String);
    const PIPELINE: usize = 8;

    async fn start(nodes: &mut Nodes) -> Result<Self> {
        let (ports, links) = (free_ports(), free_ports());
        let routes = links
            .map(|port| format!("nats://127.0.0.1:{port}"))
            .join(", ");
        for node in 0..COUNT {
            let (file, data) = (nodes.path(node, ".conf"), nodes.path(node, ""));
            let config = format!(
                "server_name: n{node}\nlisten: 127.0.0.1:{}\n\
                 jetstream {{ store_dir: \"{data}\", sync_interval: always, max_buffered_msgs: 100000 }}\n\
                 cluster {{ name: bench, listen: 127.0.0.1:{}, routes: [{routes}] }}\n",
                ports[node], links[node]
            );
            std::fs::write(&file, config)?;
            nodes.keep(nodes.command(node, "nats-server")?.args(["-c", &file]))?;
        }
        let nats = Self { ports };
        for number in 0..=COUNT {
            let config = stream::Config {
                name: format!("s{number}"),
                subjects: vec![format!("s{number}.>")],
                num_replicas: COUNT,
                ..Default::default()
            };
            once_up(async || {
                Ok(jetstream::new(nats.connect(0).await?)
                    .create_stream(config.clone())
                    .await?)
            })
            .await?;
        }
        Ok(nats)
    }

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
        context.set_timeout(std::time::Duration::from_secs(120));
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
