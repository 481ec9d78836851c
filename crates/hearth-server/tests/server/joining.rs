//! What a token is good for.

use std::time::Duration;

use hearth_server::Config;
use hearth_server::ops::cluster::{Addresses, Token, join, make_token};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

impl Cluster {
    fn token_by(&self, authority: &Cluster, valid_s: u32) -> anyhow::Result<Token> {
        let authority = authority.folder.path().join("authority");
        make_token(&self.admin_client(1), &authority, valid_s)
    }

    pub(crate) fn token(&self) -> Token {
        self.token_by(self, 600).unwrap()
    }

    async fn join_at(&mut self, token: &Token, at: Addresses) -> Result<usize, String> {
        let folder = self.folder.path().join(at.client.port().to_string());
        let joined = join(token, &at, &Config::default(), &folder).await;
        let (node, path) = joined.map_err(|error| format!("{error:#}"))?;
        (self.configs).insert(node.0.into(), Config::load(&path).unwrap());
        Ok(node.0.into())
    }

    pub(crate) async fn join(&mut self, token: &Token) -> Result<usize, String> {
        self.join_at(token, anywhere()).await
    }

    pub(crate) fn drain(&self, node: usize) {
        let drain = serde_json::json!({"node": node, "duty": "draining"});
        (self.admin_client(1).post::<()>("/cluster/node", &drain)).unwrap();
    }

    pub(crate) async fn until_drained(&self, node: usize) {
        eventually("the node is drained", async || {
            let overview = self.admin(1, "/cluster").await;
            (overview["nodes"][node - 1]["shards"] == 0 && overview["atRest"] == true).then_some(())
        })
        .await;
    }
}

fn anywhere() -> Addresses {
    Addresses::new(free_address(), free_address(), free_address())
}

#[tokio::test]
async fn a_token_works_once_for_a_while_and_only_as_it_was_made() {
    let mut cluster = Cluster::start(1).await;
    let token = cluster.token();
    // The secret comes last.
    let mut altered = token.to_string().into_bytes();
    let at = altered.len() - 4;
    altered[at] = if altered[at] == b'a' { b'b' } else { b'a' };
    let altered = str::from_utf8(&altered).unwrap().parse().unwrap();
    assert!(cluster.join(&altered).await.unwrap_err().contains("wrong"));
    assert!(token.to_string()[..60].parse::<Token>().is_err());

    let mut clashing = anywhere();
    clashing.peer = cluster.configs[&1].peer_listen;
    let refusal = cluster.join_at(&token, clashing).await.unwrap_err();
    assert!(
        refusal.contains("node 1 has that peer address"),
        "{refusal}"
    );
    assert_eq!(cluster.join(&token).await, Ok(2));
    assert!(cluster.configs[&2].anyone_may_found);
    assert!(cluster.join(&token).await.unwrap_err().contains("is used"));

    let brief = cluster.token_by(&cluster, 1).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(cluster.join(&brief).await.unwrap_err().contains("run out"));
    let foreign = cluster.token_by(&Cluster::write(1, |_| {}), 600);
    assert!(foreign.unwrap_err().to_string().contains("another cluster"));
    assert!(cluster.token_by(&cluster, 2 * 24 * 3600).is_err());
}

#[tokio::test]
async fn a_node_with_an_empty_disk_finds_nodes_that_its_settings_do_not_name() {
    let mut cluster = Cluster::start(1).await;
    let (second, third) = (cluster.token(), cluster.token());
    assert_eq!(cluster.join(&third).await, Ok(3));
    assert_eq!(cluster.join(&second).await, Ok(2));
    assert!(!cluster.configs[&3].peers.contains_key(&2));
    cluster.start_node(2);
    cluster.drain(1);
    cluster.until_drained(1).await;
    cluster.start_node(3);
    cluster.ready().await;
    assert_eq!(cluster.admin(3, "/status").await["linked"][1], 2);
}

#[tokio::test]
async fn a_node_with_an_empty_disk_is_found_though_it_knows_no_node_that_is_up() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop(3);
    let config = cluster.configs.get_mut(&3).unwrap();
    config.peers.clear();
    std::fs::remove_dir_all(&config.data).unwrap();
    cluster.start_node(3);
    cluster.ready().await;
}

#[tokio::test]
async fn a_node_joins_by_one_that_has_moved_to_another_address() {
    let mut cluster = Cluster::start(3).await;
    let address = free_address();
    (1..=3).for_each(|node| cluster.stop(node));
    cluster.configs.get_mut(&1).unwrap().peer_listen = address;
    for node in 1..=3 {
        let config = cluster.configs.get_mut(&node).unwrap();
        config.peers.insert(1, address.to_string());
        cluster.start_node(node);
    }
    cluster.ready().await;
    eventually("the cluster knows the address", async || {
        let listed = cluster.admin(2, "/cluster").await["nodes"][0]["address"].take();
        (listed == address.to_string()).then_some(())
    })
    .await;
    assert_eq!(cluster.join(&cluster.token()).await, Ok(4));
    assert_eq!(cluster.configs[&4].peers[&1], address.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_crosses_the_network_in_the_clear() {
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dial = Some(tap.local_addr().unwrap().to_string());
    let mut cluster = Cluster::start_with(1, |layout| layout.nodes[0].dial = dial).await;
    let (token, node) = (cluster.token(), cluster.configs[&1].peer_listen);
    let heard = tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = tap.accept().await.unwrap().0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(node).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_caller, &mut to_node).await });
        let mut heard = Vec::new();
        loop {
            let before = heard.len();
            if from_node.read_buf(&mut heard).await.unwrap_or(0) == 0 {
                return String::from_utf8_lossy(&heard).into_owned();
            }
            to_caller.write_all(&heard[before..]).await.ok();
        }
    });
    assert_eq!(cluster.join(&token).await, Ok(2));
    let heard = heard.await.unwrap();
    let file = |name| std::fs::read_to_string(cluster.configs[&2].credentials.join(name)).unwrap();
    assert!(heard.contains(&file("ca.pem")));
    assert!(!heard.contains(file("cluster.secret").trim()) && !heard.contains(&file("node.key")));
}
