//! Who may found a group, and what founds a cluster.

use std::fs;

use hearth_core::wire::{Outcome, ProblemCode};
use hearth_core::{Action, Wait};
use hearth_server::ops::cluster::{Addresses, Layout};

use crate::support::*;

fn code(outcome: &Outcome) -> Option<ProblemCode> {
    match outcome {
        Outcome::Refused(problem) => Some(problem.error),
        _ => None,
    }
}

#[tokio::test]
async fn only_an_allowed_founder_can_found_and_only_for_this_host() {
    let (allowed, other) = (Member::new(), Member::new());
    let cluster = Cluster::start_with(1, |layout| {
        layout.config.anyone_may_found = false;
        layout.config.founders = vec![allowed.device.author];
    })
    .await;
    let mut client = cluster.connect(1).await;
    let host = client.hello.host;
    let runs = [
        other.founding(host).1,
        allowed.founding(other.device.key.public()).1,
        forged(&allowed.founding(host).1),
    ];
    let codes: Vec<_> = client.submit(&runs).await.iter().filter_map(code).collect();
    use ProblemCode::{Forbidden, InvalidRequest};
    assert_eq!(codes, [Forbidden, InvalidRequest, InvalidRequest]);

    client.found(&allowed).await;
    assert_eq!(cluster.admin(1, "/status").await["groups"], 1);
}

#[tokio::test]
async fn a_groups_first_edits_can_be_sent_with_its_founding() {
    let cluster = Cluster::start(1).await;
    let (mut client, owner) = (cluster.connect(1).await, Member::new());
    let (id, founding) = owner.founding(client.hello.host);
    let (channel, opening) = owner.edit(
        id,
        Action::CreateChannel {
            name: "news".into(),
        },
    );
    let post = owner.posts(Group { id, channel }, 1).remove(0);

    let early = client.submit(std::slice::from_ref(&opening)).await;
    assert!(matches!(early[0], Outcome::Retry(retry) if retry.why == Wait::UnknownGroup));
    let outcomes = client.submit(&[founding, opening, post]).await;
    assert_eq!(verdicts(&outcomes).map(numbers), Some(vec![1, 2, 3]));
}

#[tokio::test]
async fn an_empty_folder_never_founds_a_cluster() {
    let mut cluster = Cluster::start(1).await;
    cluster.stop(1);
    fs::remove_dir_all(&cluster.configs[&1].data).unwrap();
    cluster.start_node(1);

    let mut client = cluster.connect(1).await;
    let outcomes = client
        .submit(&[Member::new().founding(client.hello.host).1])
        .await;
    assert!(matches!(outcomes[0], Outcome::Retry(retry) if retry.why == Wait::NoMajority));
    assert_eq!(cluster.admin(1, "/status").await["epoch"], 0);
    assert_eq!(
        http(cluster.configs[&1].admin_listen, "GET", "/ready", "")
            .await
            .0,
        503
    );
}

#[tokio::test]
async fn the_operator_founds_a_cluster_without_a_zone_which_joins_later() {
    let mut cluster = Cluster::write(6, |layout| {
        let zones = ["a", "b", "c"].into_iter().cycle();
        (layout.nodes.iter_mut().zip(zones)).for_each(|(node, zone)| node.zone = zone.into());
    });
    let found = |cluster: &Cluster, node| cluster.admin_client(node).post::<()>("/found", &());
    let refusal = |cluster: &Cluster, node| format!("{:#}", found(cluster, node).unwrap_err());
    [1, 4].into_iter().for_each(|node| cluster.start_node(node));
    assert!(refusal(&cluster, 1).contains("start more of these nodes: 2, 3"));
    [2, 5].into_iter().for_each(|node| cluster.start_node(node));
    assert!(refusal(&cluster, 2).contains("only node 1"));
    eventually("it is founded", async || found(&cluster, 1).ok()).await;

    let (owner, mut client, mut groups) = (Member::new(), cluster.connect(5).await, Vec::new());
    for _ in 0..4 {
        groups.push(client.found(&owner).await);
    }
    [3, 6].into_iter().for_each(|node| cluster.start_node(node));
    cluster.ready().await;
    [1, 4].into_iter().for_each(|node| cluster.kill(node));
    for group in groups {
        assert_eq!(client.save(&owner.posts(group, 1)).await, [3]);
    }
}

#[test]
fn a_cluster_of_too_many_nodes_is_not_written() {
    let node = |port| format!("127.0.0.1:1,127.0.0.1:{port},127.0.0.1:2").parse();
    let nodes: Vec<Addresses> = (1000..1257).map(|port| node(port).unwrap()).collect();
    assert_eq!(Layout::new(nodes[..24].to_vec()).shards, 240);
    let folder = tempfile::tempdir().unwrap();
    let error = Layout::new(nodes).write(folder.path()).unwrap_err();
    assert!(error.to_string().contains("at most 256 nodes"), "{error}");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn a_cluster_is_never_written_over_another() {
    let cluster = Cluster::write(1, |_| {});
    let key = cluster.configs[&1].credentials.join("signing.key");
    let before = fs::read(&key).unwrap();
    let node: Addresses = format!("{0},{0},{0}", free_address()).parse().unwrap();
    let error = Layout::new(vec![node])
        .write(cluster.folder.path())
        .unwrap_err();
    assert!(error.to_string().contains("not empty"), "{error}");
    assert_eq!(fs::read(&key).unwrap(), before);
}

#[tokio::test]
async fn a_node_with_another_clusters_credentials_gets_no_link() {
    let (mut cluster, other) = (Cluster::start(3).await, Cluster::write(3, |_| {}));
    cluster.kill(2);
    let config = cluster.configs.get_mut(&2).unwrap();
    config.credentials = other.configs[&2].credentials.clone();
    cluster.start_node(2);

    // It dials node 1 and is dialled by node 3 many times while it waits for a leader in vain.
    let mut client = cluster.connect(2).await;
    let outcomes = client
        .submit(&[Member::new().founding(client.hello.host).1])
        .await;
    assert!(matches!(outcomes[0], Outcome::Retry(_)));
    assert_eq!(
        cluster.admin(2, "/status").await["linked"],
        serde_json::json!([])
    );
    assert_eq!(
        cluster.admin(1, "/status").await["linked"],
        serde_json::json!([3])
    );
}

#[tokio::test]
async fn a_group_whose_name_shows_nothing_is_not_founded() {
    let cluster = Cluster::start(1).await;
    let mut client = cluster.connect(1).await;
    let run = Member::new().founding_as(client.hello.host, "\u{200b}").1;
    assert_eq!(
        code(&client.submit(&[run]).await[0]),
        Some(ProblemCode::InvalidRequest)
    );
}
