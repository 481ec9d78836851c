//! The rest of a host goes on beside shards of which no copy is left.

use std::fs;
use std::time::Instant;

use hearth_core::Wait;
use hearth_core::wire::Outcome;
use serde_json::{Value, json};

use crate::bodies::TEXT;
use crate::support::{Cluster, Member, eventually, http};

/// Three nodes with one replica, of which one has just been killed.
struct Scene {
    cluster: Cluster,
    /// The node that has the catalog.
    keeper: usize,
    victim: usize,
    dead: Vec<u16>,
}

impl Scene {
    async fn new() -> Self {
        let mut cluster =
            Cluster::start_with(3, |layout| (layout.replicas, layout.shards) = (1, 6)).await;
        cluster.until_at_rest(1).await;
        let shards = cluster.admin(1, "/status").await["shards"].take();
        let shards = shards.as_array().unwrap();
        let keeper = shards.last().unwrap()["leader"].as_u64().unwrap() as usize;
        let victim = keeper % 3 + 1;
        let dead = Vec::from_iter((0..6).filter(|it| shards[usize::from(*it)]["leader"] == victim));
        cluster.kill(victim);
        eventually("its shards have no leader", async || {
            let shards = cluster.admin(keeper, "/status").await["shards"].take();
            (dead
                .iter()
                .all(|it| shards[usize::from(*it)]["leader"].is_null()))
            .then_some(())
        })
        .await;
        Self {
            cluster,
            keeper,
            victim,
            dead,
        }
    }

    fn order(&self, path: &str, input: Value) {
        let admin = self.cluster.admin_client(self.keeper);
        admin.post::<Value>(path, &input).unwrap();
    }
}

#[tokio::test]
async fn a_load_balancer_keeps_the_nodes_that_serve_the_other_shards() {
    let Scene { cluster, .. } = Scene::new().await;
    for node in cluster.running() {
        let status = async |path| {
            http(cluster.configs[&node].admin_listen, "GET", path, "")
                .await
                .0
        };
        eventually("it serves, and is not ready", async || {
            (status("/ready").await == 503 && status("/serving").await == 200).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn no_new_group_falls_to_a_shard_that_has_no_leader() {
    let scene = Scene::new().await;
    let (mut client, owner) = (scene.cluster.connect(scene.keeper).await, Member::new());
    for _ in 0..6 {
        client.found(&owner).await;
    }
}

#[tokio::test]
async fn nodes_are_removed_once_dead_shards_are_given_up() {
    let scene = Scene::new().await;
    scene.order("/give-up", json!(scene.dead));
    let sound = scene.victim % 3 + 1;
    for (node, left) in [(sound, 2), (scene.victim, 1)] {
        scene.order("/cluster/node", json!({"node": node, "duty": "leaving"}));
        eventually("the node is removed", async || {
            let overview = scene.cluster.admin(scene.keeper, "/cluster").await;
            (overview["nodes"].as_array()?.len() == left).then_some(())
        })
        .await;
    }
    scene.cluster.until_at_rest(scene.keeper).await;
}

/// A command that is run again may have seen the node listed a moment before the cluster removed it.
#[tokio::test]
async fn a_node_that_has_just_been_removed_can_be_told_to_leave_again() {
    let scene = Scene::new().await;
    scene.order("/give-up", json!(scene.dead));
    let leave = json!({"node": scene.victim, "duty": "leaving"});
    scene.order("/cluster/node", leave.clone());
    eventually("the node is removed", async || {
        let overview = scene.cluster.admin(scene.keeper, "/cluster").await;
        (overview["nodes"].as_array()?.len() == 2).then_some(())
    })
    .await;
    scene.order("/cluster/node", leave);
    let admin = scene.cluster.admin_client(scene.keeper);
    for change in [
        json!({"node": scene.victim, "duty": "draining"}),
        json!({"node": scene.victim}),
        json!({"node": 9, "duty": "leaving"}),
    ] {
        let refusal = admin.post::<Value>("/cluster/node", &change).unwrap_err();
        assert!(refusal.to_string().contains("has no node"), "{refusal}");
    }
}

#[tokio::test]
async fn a_drain_puts_no_shard_on_a_folder_that_stands_in_for_a_missing_disk() {
    let mut scene = Scene::new().await;
    let (keeper, victim) = (scene.keeper, scene.victim);
    let [data, away] =
        ["data", "away"].map(|it| scene.cluster.configs[&victim].data.with_file_name(it));
    fs::rename(&data, &away).unwrap();
    scene.cluster.start_node(victim);
    scene.order("/give-up", json!(scene.dead));
    let member = async |cluster: &Cluster, node: usize| {
        cluster.admin(keeper, "/cluster").await["nodes"][node - 1].take()
    };
    let stands_in =
        async || (member(&scene.cluster, victim).await["standsIn"] == true).then_some(());
    eventually("it is known to stand in", stands_in).await;
    let third = victim % 3 + 1;
    for node in [keeper, third] {
        scene.order("/cluster/node", json!({"node": node, "duty": "draining"}));
    }
    // With no other node to take them, nothing is due to move.
    scene.cluster.until_at_rest(keeper).await;
    assert_eq!(
        member(&scene.cluster, victim).await["shards"],
        scene.dead.len()
    );
    scene.cluster.stop(victim);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(away, data).unwrap();
    scene.cluster.start_node(victim);
    let has_all = async || (member(&scene.cluster, victim).await["leads"] == 7).then_some(());
    eventually("the drain ends on its own disk", has_all).await;
}

#[tokio::test]
async fn a_drain_does_not_erase_the_only_cache_of_a_shard_that_is_given_up() {
    let mut scene = Scene::new().await;
    let victim = scene.victim;
    scene.order("/give-up", json!(scene.dead));
    scene.order("/cluster/node", json!({"node": victim, "duty": "draining"}));
    let admin = scene.cluster.admin_client(scene.keeper);
    let is_drained = || admin.post::<bool>("/cluster/drained", &victim).unwrap();
    eventually("it is drained", async || is_drained().then_some(())).await;
    // Its cache returns before its log does.
    let data = scene.cluster.configs[&victim].data.clone();
    for name in ["wal", "state"] {
        fs::remove_dir_all(data.join(name)).unwrap();
    }
    scene.cluster.cache(victim, scene.dead[0], TEXT);
    scene.cluster.start_node(victim);
    eventually("it is back", async || {
        let overview = scene.cluster.admin(scene.keeper, "/cluster").await;
        let member = &overview["nodes"][victim - 1];
        (member["awayS"].is_null() && scene.cluster.admin(victim, "/status").await["ready"] == true)
            .then_some(())
    })
    .await;
    assert!(!is_drained());
    assert_eq!(scene.cluster.copies_on(victim, TEXT), 1);
}

/// A drain takes a node that has been away for a second or more to have no cache to wait for.
#[tokio::test]
async fn a_node_that_was_seen_back_is_not_counted_away_from_before() {
    let mut scene = Scene::new().await;
    let (cluster, keeper, victim) = (&mut scene.cluster, scene.keeper, scene.victim);
    let away_s = async |cluster: &Cluster| {
        cluster.admin(keeper, "/cluster").await["nodes"][victim - 1]["awayS"].as_u64()
    };
    let is_long_away = async || away_s(cluster).await.filter(|it| *it >= 4);
    eventually("it is long away", is_long_away).await;
    let started = Instant::now();
    cluster.start_node(victim);
    eventually("it is back", async || {
        let status = cluster.admin(keeper, "/status").await;
        let is_linked = status["linked"].as_array()?.contains(&json!(victim));
        (is_linked && away_s(cluster).await.is_none()).then_some(())
    })
    .await;
    cluster.kill(victim);
    let counted = eventually("it is away again", async || away_s(cluster).await).await;
    assert!(counted <= started.elapsed().as_secs() + 1, "{counted}");
}

#[tokio::test]
async fn a_shard_whose_disk_returns_is_given_up_no_more() {
    let mut scene = Scene::new().await;
    scene.order("/give-up", json!(scene.dead));
    scene.cluster.start_node(scene.victim);
    eventually("it is taken back", async || {
        let status = scene.cluster.admin(scene.keeper, "/status").await;
        (status["givenUp"] == json!([])).then_some(())
    })
    .await;
}

/// It gets no verdict, since the shard may have saved it, and told another of the founder's devices.
#[tokio::test]
async fn a_founding_whose_shard_died_before_it_answered_is_told_once_that_is_given_up() {
    let Scene {
        mut cluster,
        keeper,
        victim,
        ..
    } = Scene::new().await;
    let third = victim % 3 + 1;
    let mut client = cluster.connect(keeper).await;
    let (shard, founding) = loop {
        let (group, founding) = Member::new().founding(client.hello.host);
        client.save(std::slice::from_ref(&founding)).await;
        let place = cluster.admin(keeper, &format!("/groups/{group}")).await;
        if place["leader"] != keeper {
            break (
                place["shard"].as_str().unwrap().parse::<u16>().unwrap(),
                founding,
            );
        }
    };
    cluster.kill(third);
    let admin = cluster.admin_client(keeper);
    eventually("it is given up", async || {
        admin.post::<Value>("/give-up", &[shard]).ok()
    })
    .await;
    eventually("its sender is told", async || {
        let outcomes = client.submit(std::slice::from_ref(&founding)).await;
        matches!(outcomes[..], [Outcome::Retry(it)] if it.why == Wait::GivenUp).then_some(())
    })
    .await;
}
