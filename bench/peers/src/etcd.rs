//! etcd: a key for each entry, a transaction for each batch, and a watch for each reader.

use anyhow::{Result, ensure};
use etcd_client::{Client, Txn, TxnOp, WatchOptions};

use crate::nodes::{COUNT, Nodes, free_ports, once_up};
use crate::{Entry, HOT_GROUP, Peer};

pub struct Etcd {
    ports: [u16; COUNT],
    leader: usize,
}

fn url(port: u16) -> String {
    format!("http://127.0.0.1:{port}")
}

fn link_url(port: u16) -> String {
    format!("https://127.0.0.1:{port}")
}

impl Etcd {
    pub async fn start(nodes: &mut Nodes) -> Result<Self> {
        let (ports, links) = (free_ports(), free_ports());
        let members: Vec<_> = (0..COUNT)
            .map(|node| format!("n{node}={}", link_url(links[node])))
            .collect();
        for node in 0..COUNT {
            let (client, link) = (url(ports[node]), link_url(links[node]));
            nodes.keep(nodes.command(node, "etcd")?.args([
                format!("--name=n{node}"),
                format!("--data-dir={}", nodes.path(node, "")),
                format!("--listen-client-urls={client}"),
                format!("--advertise-client-urls={client}"),
                format!("--listen-peer-urls={link}"),
                format!("--initial-advertise-peer-urls={link}"),
                format!("--initial-cluster={}", members.join(",")),
                format!("--quota-backend-bytes={}", 8u64 << 30),
                "--peer-auto-tls".into(),
                "--max-txn-ops=10000".into(),
                "--max-request-bytes=8000000".into(),
                "--log-level=error".into(),
            ]))?;
        }
        let mut next = 0;
        let leader = once_up(async || {
            next = (next + 1) % COUNT;
            let status = Client::connect([url(ports[next])], None)
                .await?
                .status()
                .await?;
            ensure!(
                status
                    .header()
                    .is_some_and(|header| header.member_id() == status.leader())
            );
            Ok(next)
        });
        let leader = leader.await?;
        Ok(Self { ports, leader })
    }
}

impl Peer for Etcd {
    type Writer = Client;
    const PIPELINE: usize = 4;

    async fn writer(&self, _: usize) -> Result<Client> {
        Ok(Client::connect([url(self.ports[self.leader])], None).await?)
    }

    async fn append(client: &mut Client, batch: &[Entry]) -> Result<()> {
        let put = |entry: &Entry| {
            let key = [&entry.group.to_be_bytes()[..], &entry.seq.to_be_bytes()].concat();
            TxnOp::put(key, entry.bytes.to_vec(), None)
        };
        client
            .txn(Txn::new().and_then(batch.iter().map(put).collect::<Vec<_>>()))
            .await?;
        Ok(())
    }

    async fn follow(
        &self,
        reader: usize,
        ready: impl FnOnce() + Send,
        mut got: impl FnMut(&[u8]) + Send,
    ) -> Result<()> {
        let client = Client::connect([url(self.ports[reader % COUNT])], None).await?;
        let mut watcher = client.watch_client().max_decoding_message_size(usize::MAX);
        let mut watch = watcher
            .watch(
                HOT_GROUP.to_be_bytes(),
                Some(WatchOptions::new().with_prefix()),
            )
            .await?;
        ready();
        while let Some(response) = watch.message().await? {
            response
                .events()
                .iter()
                .filter_map(|event| event.kv())
                .for_each(|row| got(row.value()));
        }
        Ok(())
    }
}
