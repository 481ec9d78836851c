//! A list of groups comes to its end, and says what it could not look at.

use std::collections::BTreeSet;
use std::time::Duration;

use hearth_core::wire::call::{Groups, ListGroups};
use hearth_core::{Action, GroupId, RoleSpec};
use serde_json::{Value, json};

use crate::lines::Lines;
use crate::support::{Client, Cluster, Member, eventually};

/// All the replies as one. Each must move the cursor.
async fn list(client: &mut Client, by: Option<&Member>) -> Groups {
    let mut all = Groups::default();
    loop {
        let list = ListGroups {
            own: by.is_some(),
            cursor: all.cursor,
            ..ListGroups::default()
        };
        let reply = client.call(list, by).await.unwrap();
        all.groups.extend(reply.groups);
        all.stale |= reply.stale;
        all.given_up |= reply.given_up;
        let Some(cursor) = reply.cursor else {
            return all;
        };
        assert!(cursor > all.cursor.replace(cursor).unwrap_or(0));
    }
}

fn ids(found: &Groups) -> BTreeSet<GroupId> {
    found.groups.iter().map(|it| it.group).collect()
}

#[tokio::test]
async fn a_group_with_many_private_channels_is_listed_by_nodes_that_are_far_apart() {
    const CHANNELS: usize = 60;
    let lines = Lines::start(4, |layout| layout.shards = 1).await;
    let (mut writer, owner) = (lines.cluster.connect(1).await, Member::new());
    let group = writer.found(&owner).await;
    let spec = RoleSpec {
        name: "staff".into(),
        rank: 1,
        permissions: Vec::new(),
    };
    let (role, _) = writer.act(&owner, group, Action::CreateRole { spec }).await;
    for name in (0..CHANNELS).map(|it| format!("team {it}")) {
        (writer.act(&owner, group, Action::CreatePrivateChannel { name, role })).await;
    }
    let all = [1, 2, 3, 4];
    lines.slow_down(&all, &all, Duration::from_millis(30)).await;
    for node in all {
        let mut client = lines.cluster.connect(node).await;
        let fresh = async || Some(list(&mut client, Some(&owner)).await).filter(|it| !it.stale);
        let found = eventually("the list is fresh", fresh).await;
        assert_eq!(ids(&found).len(), 1 + CHANNELS);
    }
}

#[tokio::test]
async fn a_silent_shard_holds_up_only_its_own_groups_and_is_not_stale_once_it_is_given_up() {
    let mut cluster =
        Cluster::start_with(3, |layout| (layout.replicas, layout.shards) = (1, 3)).await;
    cluster.until_at_rest(1).await;
    let shards = cluster.admin(1, "/status").await["shards"].take();
    let leader = |shard: usize| shards[shard]["leader"].as_u64().unwrap() as usize;
    let keeper = leader(3);
    let victim = keeper % 3 + 1;
    let (mut client, owner) = (cluster.connect(keeper).await, Member::new());
    let (mut sound, mut lost) = (BTreeSet::new(), BTreeSet::new());
    while sound.len() < 4 || lost.len() < 2 {
        let group = client.found(&owner).await.id;
        match cluster.leader(group).await == victim {
            true => lost.insert(group),
            false => sound.insert(group),
        };
    }
    cluster.kill(victim);
    // It takes connections, and says nothing.
    let _silent = std::net::TcpListener::bind(cluster.configs[&victim].peer_listen).unwrap();
    eventually("the other groups are listed", async || {
        let found = list(&mut client, None).await;
        assert!(found.stale && !found.given_up);
        (ids(&found) == sound).then_some(())
    })
    .await;

    let dead = Vec::from_iter((0..3).filter(|it| leader(*it) == victim));
    eventually("the shards are given up", async || {
        let admin = cluster.admin_client(keeper);
        admin.post::<Value>("/give-up", &json!(dead)).ok()
    })
    .await;
    let fresh = async || Some(list(&mut client, Some(&owner)).await).filter(|it| !it.stale);
    let found = eventually("the list is fresh", fresh).await;
    assert!(found.given_up && ids(&found) == sound);
}
