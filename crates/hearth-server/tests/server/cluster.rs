//! Saving edits on clusters of each size, while nodes stop and return.

use std::fs;

use hearth_core::wire::{ClientMessage, Outcome, Submit};
use hearth_core::{Action, Answer, Reason, Retry, Seq, Verdict, Wait, limits};
use hearth_server::{Server, Tls};
use rustls::pki_types::ServerName;
use serde_json::json;
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;

use crate::support::*;

fn range(first: Seq, count: usize) -> Vec<Seq> {
    (first..).take(count).collect()
}

/// Founds groups in every shard, and writes to each through every node.
async fn every_node_takes_every_write(cluster: &Cluster) {
    let owner = Member::new();
    for _ in 0..4 {
        let group = cluster.connect(1).await.found(&owner).await;
        let (mut posts, mut next) = (Vec::new(), 3);
        for node in cluster.running() {
            posts.extend(owner.posts(group, 10));
            // The earlier ones are retries through another node, and keep their numbers.
            let numbers = cluster.connect(node).await.save(&posts).await;
            next += 10;
            assert_eq!(numbers, (3..next).collect::<Vec<_>>());
        }
    }
}

#[tokio::test]
async fn one_node_saves_edits() {
    every_node_takes_every_write(&Cluster::start(1).await).await;
}

#[tokio::test]
async fn three_nodes_save_edits() {
    every_node_takes_every_write(&Cluster::start(3).await).await;
}

#[tokio::test]
async fn five_replicas_save_edits_with_two_down() {
    let mut cluster = Cluster::start_with(5, |layout| layout.replicas = 5).await;
    every_node_takes_every_write(&cluster).await;
    cluster.kill(2);
    cluster.kill(3);
    every_node_takes_every_write(&cluster).await;
}

#[tokio::test]
async fn a_node_takes_writes_for_shards_that_it_does_not_hold() {
    let cluster = Cluster::start(5).await;
    let shards = cluster.admin(5, "/status").await["shards"].take();
    assert!(
        shards
            .as_array()
            .unwrap()
            .iter()
            .any(|shard| shard["replica"].is_null())
    );
    every_node_takes_every_write(&cluster).await;
}

#[tokio::test]
async fn pipelined_runs_are_numbered_in_the_order_sent() {
    let cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(2).await, Member::new());
    let group = client.found(&owner).await;
    assert_eq!(client.save(&owner.posts(group, 2000)).await, range(3, 2000));
}

#[tokio::test]
async fn runs_keep_the_order_sent_through_a_rolling_restart() {
    /// The runs that are on their way at a time, each in a message of its own.
    const BURST: usize = 512;

    let mut cluster = Cluster::start_with(5, |layout| layout.shards = 16).await;
    let (mut client, owner) = (cluster.connect(5).await, Member::new());
    let mut groups = Vec::new();
    for _ in 0..16 {
        groups.push(client.found(&owner).await);
    }
    let mut newest = vec![0; groups.len()];
    for node in (1..5).cycle().take(8) {
        let restart = spawn_blocking(move || {
            cluster.stop(node);
            cluster.start_node(node);
            cluster
        });
        while !restart.is_finished() {
            for (token, group) in (0..BURST as u64).zip(groups.iter().cycle()) {
                let mut runs = owner.posts(*group, 1);
                runs[0].token = token;
                let submit = Submit { runs, epoch: None };
                client.send(ClientMessage::Submit(submit)).await;
            }
            for (place, outcome) in client.outcomes(BURST).await.into_iter().enumerate() {
                if let Outcome::Answers(answers) = outcome
                    && let [Answer::Saved(seq)] = answers[..]
                {
                    let before = std::mem::replace(&mut newest[place % groups.len()], seq);
                    assert!(before < seq, "{seq} was sent after {before}");
                }
            }
        }
        cluster = restart.await.unwrap();
        cluster.ready().await;
    }
    assert!(newest.iter().any(|seq| *seq > 0));
}

#[tokio::test]
async fn numbers_outlast_a_restart_of_every_node() {
    let mut cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let posts = owner.posts(group, 100);
    client.save(&posts[..50]).await;

    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).for_each(|node| cluster.start_node(node));
    let mut client = cluster.connect(3).await;
    assert_eq!(client.save(&posts[50..51]).await, [53]);
    assert_eq!(client.save(&posts[..51]).await, range(3, 51));
}

#[tokio::test]
async fn edits_under_way_when_the_leader_dies_are_saved_once() {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let leader = cluster.leader(group.id).await;
    let mut client = cluster.connect(leader % 3 + 1).await;
    let posts = owner.posts(group, 3000);

    client.send_runs(&posts).await;
    cluster.kill(leader);
    let first = client.outcomes(posts.len()).await;
    let mut numbers = client.save(&posts).await;
    for (outcome, seq) in first.into_iter().zip(&numbers) {
        let told = verdicts(&[outcome]).map(crate::support::numbers);
        assert!(told.is_none_or(|told| told == [*seq]));
    }
    numbers.sort();
    assert_eq!(numbers, range(3, 3000));
}

#[tokio::test]
async fn a_graceful_stop_leaves_other_leaders_behind() {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(1).await.found(&owner).await;
    let leader = cluster.leader(group.id).await;
    cluster.stop(leader);
    assert_ne!(cluster.leader(group.id).await, leader);
    let mut client = cluster.connect(leader % 3 + 1).await;
    assert_eq!(client.save(&owner.posts(group, 1)).await, [3]);
}

#[tokio::test]
async fn without_a_majority_writes_are_refused_until_one_returns() {
    let mut cluster = Cluster::start(3).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    cluster.kill(2);
    cluster.kill(3);

    let post = owner.posts(group, 1);
    for run in [post.clone(), vec![owner.founding(client.hello.host).1]] {
        let outcome = client.submit(&run).await.remove(0);
        let why = Wait::NoMajority;
        assert!(
            matches!(outcome, Outcome::Retry(retry @ Retry { .. }) if retry.why == why),
            "{outcome:?}"
        );
    }
    cluster.start_node(3);
    assert_eq!(client.save(&post).await, [3]);
}

#[tokio::test]
async fn a_node_that_missed_a_compacted_log_catches_up_by_snapshot() {
    let mut cluster = Cluster::start_with(3, |layout| {
        layout.shards = 1;
        (layout.config.log_mib, layout.config.lagging_log_mib) = (1, 1);
    })
    .await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let group = client.found(&owner).await;
    let replica = async |cluster: &Cluster, node, field: &str| {
        cluster.admin(node, "/status").await["shards"][0]["replica"][field].as_u64()
    };
    cluster.kill(3);
    let missed_from = replica(&cluster, 1, "lastIndex").await.unwrap() + 1;

    let backlog = owner.backlog(group, 100, 200);
    for runs in backlog.chunks(10) {
        client.save(runs).await;
    }
    for node in [1, 2] {
        let is_compacted = async || {
            replica(&cluster, node, "firstIndex")
                .await
                .filter(|first| *first > missed_from + 1)
        };
        eventually("the log is compacted", is_compacted).await;
    }
    cluster.start_node(3);
    let committed = replica(&cluster, 1, "commitIndex").await.unwrap();
    let has_caught_up = async || {
        replica(&cluster, 3, "commitIndex")
            .await
            .filter(|own| *own >= committed)
    };
    eventually("the node has caught up", has_caught_up).await;
    assert!(replica(&cluster, 3, "firstIndex").await.unwrap() > missed_from);

    // The node leads once the only other one that is left lacks an entry, and so gives the answers.
    cluster.ready().await;
    cluster.kill(2);
    assert_eq!(client.save(&owner.posts(group, 1)).await, [20_003]);
    cluster.kill(1);
    cluster.start_node(2);
    let mut client = cluster.connect(3).await;
    assert_eq!(client.save(&backlog[..1]).await, range(3, 200));
    assert_eq!(client.save(&owner.posts(group, 1)).await, [20_004]);
}

#[tokio::test]
async fn a_snapshot_carries_a_full_page_of_reactions() {
    let mut cluster = Cluster::start_with(3, |layout| {
        layout.shards = 1;
        (layout.config.log_mib, layout.config.lagging_log_mib) = (1, 1);
    })
    .await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (group, other) = (client.found(&owner).await, client.found(&owner).await);
    let (post, _) = client.post(&owner, group, b"react here").await;
    let words = Vec::from_iter((0..limits::HELD_EMOJIS).map(|it| format!("{it:x<40}")));
    let react = |member: &Member, words: &[String]| {
        let give = |it: &String| Action::React {
            post,
            emoji: it.as_str().into(),
            on: true,
        };
        Vec::from_iter(
            words
                .chunks(256)
                .map(|it| member.run(Some(group.id), it.iter().map(give)).1),
        )
    };
    // Reactions that a ban hides take no room among a post's kinds.
    let mut banned = Vec::new();
    for some in words.chunks(limits::EMOJIS) {
        let giver = client.join(group).await;
        client.save(&react(&giver, some)).await;
        let member = giver.device.author;
        client
            .act(&owner, group, Action::BanAndHide { member })
            .await;
        banned.push(member);
    }
    for member in banned {
        client
            .act(&owner, group, Action::Ban { member, on: false })
            .await;
    }
    let is_full = |verdicts: Vec<Verdict>| matches!(verdicts.last(), Some(Verdict::Rejected(why)) if why.reason == Reason::LimitReached);
    let mut given = 0;
    let last = loop {
        let giver = client.join(group).await;
        given += words.len();
        if is_full(client.decide(&react(&giver, &words)).await) {
            break giver;
        }
    };
    assert!(given > limits::PAGE_REACTORS);
    let index = async |cluster: &Cluster, node, field: &str| {
        cluster.admin(node, "/status").await["shards"][0]["replica"][field].as_u64()
    };
    let filled = index(&cluster, 1, "lastIndex").await;
    eventually("no log has those reactions", async || {
        client.save(&owner.backlog(other, 10, 200)).await;
        let first = index(&cluster, 1, "firstIndex").await;
        (first.min(index(&cluster, 2, "firstIndex").await) > filled).then_some(())
    })
    .await;

    cluster.stop(3);
    fs::remove_dir_all(&cluster.configs[&3].data).unwrap();
    cluster.start_node(3);
    cluster.ready().await;
    // From here on a verdict needs the rebuilt node to reach it too.
    cluster.kill(2);
    let mut client = cluster.connect(3).await;
    client.save(&owner.posts(other, 1)).await;
    assert!(is_full(client.decide(&react(&last, &words)).await));
}

#[tokio::test]
async fn a_node_with_an_empty_folder_is_filled_by_the_others() {
    let mut cluster = Cluster::start(3).await;
    let owner = Member::new();
    let group = cluster.connect(2).await.found(&owner).await;
    let posts = owner.posts(group, 20);
    cluster.connect(2).await.save(&posts[..10]).await;

    cluster.kill(1);
    fs::remove_dir_all(&cluster.configs[&1].data).unwrap();
    cluster.start_node(1);
    cluster.ready().await;
    cluster.kill(2);
    let mut client = cluster.connect(1).await;
    assert_eq!(client.save(&posts[10..11]).await, [13]);
    assert_eq!(client.save(&posts[..10]).await, range(3, 10));
}

#[tokio::test]
async fn a_data_folder_takes_one_process_at_a_time() {
    let cluster = Cluster::start(1).await;
    let error = Server::start(cluster.configs[&1].clone()).err().unwrap();
    assert!(error.to_string().contains("another process"), "{error}");
}

#[tokio::test]
async fn plain_http_describes_the_server_and_takes_submissions() {
    let cluster = Cluster::start(1).await;
    let (address, owner) = (cluster.configs[&1].listen, Member::new());
    let (status, mut hello) = http(address, "GET", "/xrpc/example.hearth.describeServer", "").await;
    assert_eq!(status, 200);

    let host = serde_json::from_value(hello["host"].take()).unwrap();
    let runs = vec![owner.founding(host).1];
    let input = serde_json::to_string(&Submit { runs, epoch: None }).unwrap();
    let (status, answers) = http(address, "POST", "/xrpc/example.hearth.submit", &input).await;
    assert_eq!(status, 200);
    assert_eq!(
        answers["runs"][0]["outcome"],
        json!({"answers": [{"saved": 1}]})
    );
}

#[tokio::test]
async fn clients_can_connect_over_tls() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let mut cluster = Cluster::write(1, |_| {});
    let [certificate, key] = ["tls.pem", "tls.key"].map(|name| cluster.folder.path().join(name));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    cluster.configs.get_mut(&1).unwrap().tls = Some(Tls { certificate, key });
    cluster.start_node(1);

    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config = rustls::ClientConfig::builder_with_provider(provider);
    let config = config
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let connector =
        tokio_rustls::TlsConnector::from(std::sync::Arc::new(config.with_no_client_auth()));
    let stream = TcpStream::connect(cluster.configs[&1].listen)
        .await
        .unwrap();
    let stream = connector.connect(ServerName::try_from("localhost").unwrap(), stream);
    let mut client = Client::over(stream.await.unwrap()).await;
    client.found(&Member::new()).await;
}

#[tokio::test]
async fn leaders_spread_out_again_when_a_node_returns() {
    let mut cluster = Cluster::start(3).await;
    let until_leaders_are = async |cluster: &Cluster, nodes: &[u64]| {
        let led = async || {
            let status = cluster.admin(1, "/status").await;
            let shards = status["shards"].as_array()?.iter();
            let leaders: Option<std::collections::BTreeSet<_>> =
                shards.map(|shard| shard["leader"].as_u64()).collect();
            leaders?.iter().eq(nodes).then_some(())
        };
        eventually(&format!("the leaders are {nodes:?}"), led).await;
    };
    until_leaders_are(&cluster, &[1, 2, 3]).await;
    cluster.kill(3);
    until_leaders_are(&cluster, &[1, 2]).await;
    cluster.start_node(3);
    until_leaders_are(&cluster, &[1, 2, 3]).await;
}
