//! A node that lacks an acknowledged order or revocation serves nobody, and stops no other.

use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::wire::call::GetGroup;
use hearth_core::wire::{Outcome, ProblemCode, Submission};
use hearth_core::{Action, Did, Hash, PublicKey, Reason, Verdict, Wait};
use hearth_replica::catalog::Order;
use hearth_server::ops::cluster::{Layout, make_token};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::access::two_devices;
use crate::bodies::{TEXT, attach, is_given, post, until_copies};
use crate::lines::{BULK, Lines};
use crate::reader::{Reader, after};
use crate::support::{Client, Cluster, Group, Member, eventually, verdicts};

/// More than an acknowledgment waits for any node.
const LATE: Duration = Duration::from_secs(8);

fn replicas(place: &Value) -> Vec<usize> {
    serde_json::from_value(place["replicas"].clone()).unwrap()
}

async fn until_fresh(client: &mut Client, group: Group) {
    eventually("a read is fresh", async || {
        let reply = client.call(GetGroup { group: group.id }, None).await;
        reply.ok().filter(|it| !it.stale)
    })
    .await;
}

/// Five nodes, and a group that has a majority where the catalog has none.
struct Apart {
    lines: Lines,
    owner: Member,
    group: Group,
    /// Two of the group's nodes that are none of the catalog's.
    late: usize,
    near: usize,
    /// The catalog's nodes that are none of the group's.
    others: Vec<usize>,
}

impl Apart {
    async fn start() -> Self {
        let (lines, owner) = (Lines::start(5, |_| {}).await, Member::new());
        let status = lines.cluster.admin(1, "/status").await;
        let mut others = replicas(status["shards"].as_array().unwrap().last().unwrap());
        for group in lines.found(&owner).await {
            let own = replicas(&lines.place(1, group.id).await);
            let apart = own.iter().copied().filter(|it| !others.contains(it));
            if let [near, late] = Vec::from_iter(apart)[..] {
                others.retain(|it| !own.contains(it));
                return Self {
                    lines,
                    owner,
                    group,
                    late,
                    near,
                    others,
                };
            }
        }
        panic!("every shard shares a majority with the catalog");
    }

    /// Has the late node miss `order`, and start again with no way to fetch it. Gives a client of it,
    /// once it has caught up with the group's log.
    async fn miss(&mut self, order: Order) -> Client {
        let (lines, late) = (&mut self.lines, self.late);
        lines.cluster.stop(late);
        lines.order(self.near, order).await;
        self.others.iter().for_each(|it| lines.cluster.kill(*it));
        (1..=5).for_each(|node| lines.close(node, late, BULK));
        lines.cluster.start_node(late);
        eventually("it knows a leader", async || {
            lines.place(late, self.group.id).await["leader"].as_u64()
        })
        .await;
        lines.cluster.connect(late).await
    }
}

#[tokio::test]
async fn a_node_that_was_down_at_a_suspension_takes_no_post_before_it_has_the_orders() {
    let mut it = Apart::start().await;
    let mut writer = it.miss(Order::Suspend(it.group.id)).await;
    let mut why = async || match &writer.submit(&it.owner.posts(it.group, 1)).await[0] {
        Outcome::Retry(retry) => retry.why,
        other => panic!("a post passed the suspension: {other:?}"),
    };
    why().await;
    it.lines.mend();
    eventually("it says that the group is suspended", async || {
        (why().await == Wait::Suspended).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_that_was_down_at_a_purge_gives_no_text_before_it_has_the_orders() {
    let mut it = Apart::start().await;
    let (group, (reference, run)) = (it.group, post(&it.owner, it.group));
    let mut writer = it.lines.cluster.connect(it.late).await;
    let seq = writer.save(&[attach(run, TEXT, false)]).await[0];
    until_copies(&it.lines.cluster, TEXT, 3).await;
    it.miss(Order::Purge(group.id, reference.uri.post)).await;
    let cluster = &it.lines.cluster;
    let mut reader = cluster.connect(it.late).await;
    eventually("its replica judges a read", async || {
        match reader.call(GetGroup { group: group.id }, None).await {
            Ok(found) => found.seq >= seq,
            Err(problem) => problem.message.contains("cannot confirm who may read"),
        }
        .then_some(())
    })
    .await;
    assert!(!is_given(&mut reader, &it.owner, group, reference).await);
    it.lines.mend();
    until_fresh(&mut cluster.connect(it.late).await, group).await;
}

#[tokio::test]
async fn an_order_is_not_confirmed_for_a_group_whose_majority_is_across_a_split() {
    let it = Apart::start().await;
    let (mut far, order) = ([it.near, it.late], Order::Suspend(it.group.id));
    far.sort_unstable();
    for node in (1..=5).filter(|it| !far.contains(it)) {
        far.iter().for_each(|far| it.lines.cut(node, *far));
    }
    let extent = it.lines.order(it.others[0], order).await;
    let shard = it.lines.place(1, it.group.id).await["shard"].take();
    assert_eq!(extent["unreached"], json!(far));
    assert_eq!(
        extent["unbound"],
        json!([shard.to_string().trim_matches('"').parse::<u16>().unwrap()])
    );
    it.lines.mend();
    let whole = json!({"unreached": [], "unstored": [], "unbound": [], "waitMs": 0});
    eventually("it is confirmed", async || {
        (it.lines.order(it.others[0], order).await == whole).then_some(())
    })
    .await;
}

#[tokio::test]
async fn the_far_side_of_a_split_honours_no_key_whose_revocation_is_acknowledged() {
    let it = Apart::start().await;
    let (cluster, group, far) = (&it.lines.cluster, it.group, [it.near, it.late]);
    let mut near_group = None;
    for group in it.lines.found(&it.owner).await {
        let own = replicas(&it.lines.place(1, group.id).await);
        near_group = near_group.or((!far.iter().all(|it| own.contains(it))).then_some(group));
    }
    let (near_group, [laptop, phone]) = (near_group.unwrap(), two_devices());
    let (mut near, mut beyond) = (
        cluster.connect(it.others[0]).await,
        cluster.connect(it.late).await,
    );
    for group in [group, near_group] {
        let join = laptop.edit(group.id, Action::Join { invitation: None }).1;
        near.save(&[join]).await;
    }
    let (post, _) = beyond.post(&laptop, group, TEXT).await;
    for node in (1..=5).filter(|it| !far.contains(it)) {
        far.iter().for_each(|far| it.lines.cut(node, *far));
    }
    let key = phone.device.key.public();
    near.save(&[laptop
        .edit(near_group.id, Action::RevokeKey { key, sig: None })
        .1])
        .await;

    let retraction = [phone.edit(group.id, Action::Retract { post }).1];
    assert_eq!(verdicts(&beyond.submit(&retraction).await), None);
    assert_eq!(verdicts(&beyond.submit(&phone.posts(group, 1)).await), None);
    let read = beyond.call(GetGroup { group: group.id }, None).await;
    assert!(!read.is_ok_and(|it| !it.stale));
    // The main side goes on, so a revocation that it lacks is not acknowledged.
    let key = Member::new().device.key.public();
    let revocation = [laptop
        .edit(group.id, Action::RevokeKey { key, sig: None })
        .1];
    assert_eq!(verdicts(&beyond.submit(&revocation).await), None);
    // Nor is a second one told that the first has made it needless.
    let (_, again) = laptop.edit(group.id, Action::RevokeKey { key, sig: None });
    assert_eq!(verdicts(&beyond.submit(&[again]).await), None);

    it.lines.mend();
    let mut beyond = cluster.connect(it.late).await;
    beyond.save(&revocation).await;
    beyond.save(&laptop.posts(group, 1)).await;
    beyond.act(&laptop, group, Action::Retract { post }).await;
}

#[tokio::test]
async fn newcomers_help_no_revocation_past_a_majority_that_may_be_going_on_without_them() {
    let (mut lines, [owner, _]) = (Lines::start(5, |_| {}).await, two_devices());
    let status = lines.cluster.admin(1, "/status").await;
    let keepers = replicas(status["shards"].as_array().unwrap().last().unwrap());
    let mut found = None;
    for group in lines.found(&owner).await {
        let mut both = replicas(&lines.place(1, group.id).await);
        both.retain(|it| keepers.contains(it));
        found = found.or(both.get(..2).map(|near| (group, near.to_vec())));
    }
    let ((group, near), cluster) = (found.unwrap(), &mut lines.cluster);
    let far = Vec::from_iter((1..=5).filter(|it| !near.contains(it)));
    // The near side cannot tell this from a split.
    far.iter().for_each(|it| cluster.kill(*it));
    for newcomer in [6, 7] {
        join_by(cluster, near[0], newcomer).await;
    }
    let mut client = cluster.connect(near[0]).await;
    client.save(&owner.posts(group, 1)).await;
    let revocation = [revocation(&owner, group)];
    assert_eq!(verdicts(&client.submit(&revocation).await), None);
    cluster.start_node(far[0]);
    client.save(&revocation).await;
}

/// Adds and starts a node, and waits until it is linked.
async fn join_by(cluster: &mut Cluster, inviter: usize, newcomer: usize) {
    let authority = cluster.folder.path().join("authority");
    let token = make_token(&cluster.admin_client(inviter), &authority, 600).unwrap();
    eventually("it joins", async || cluster.join(&token).await.ok()).await;
    cluster.start_node(newcomer);
    eventually("it is linked", async || {
        let status = cluster.admin(inviter, "/status").await;
        (status["linked"].as_array()?.contains(&json!(newcomer))).then_some(())
    })
    .await;
}

fn revocation(member: &Member, group: Group) -> Submission {
    let key = Member::new().device.key.public();
    member
        .edit(group.id, Action::RevokeKey { key, sig: None })
        .1
}

#[tokio::test]
async fn without_a_zone_that_has_the_older_half_a_revocation_is_saved_and_a_node_joins() {
    let zones = |layout: &mut Layout| {
        let nodes = layout.nodes.iter_mut().zip(["a", "a", "b", "c"]);
        nodes.for_each(|(node, zone)| node.zone = zone.into());
    };
    let (mut cluster, [owner, _]) = (Cluster::start_with(4, zones).await, two_devices());
    let mut client = cluster.connect(3).await;
    let group = client.found(&owner).await;
    cluster.until_at_rest(3).await;
    (1..=2).for_each(|it| cluster.kill(it));
    client.save(&[revocation(&owner, group)]).await;
    join_by(&mut cluster, 3, 5).await;
}

#[tokio::test]
async fn a_newcomer_counts_towards_a_revocation_once_the_others_have_heard_of_it() {
    let (mut cluster, [owner, _]) = (Cluster::start(3).await, two_devices());
    let group = cluster.connect(1).await.found(&owner).await;
    join_by(&mut cluster, 1, 4).await;
    cluster.drain(1);
    cluster.until_drained(1).await;
    (1..=2).for_each(|it| cluster.kill(it));
    (cluster.connect(3).await)
        .save(&[revocation(&owner, group)])
        .await;
}

#[tokio::test]
async fn a_node_that_has_lost_a_revocation_with_its_disk_vouches_for_nobody() {
    let mut it = Apart::start().await;
    let (group, unaware, [emptied, knowing]) =
        (it.group, [it.near, it.late], [it.others[0], it.others[1]]);
    let mut other_group = None;
    for group in it.lines.found(&it.owner).await {
        let own = replicas(&it.lines.place(1, group.id).await);
        other_group = other_group.or((!unaware.iter().all(|it| own.contains(it))).then_some(group));
    }
    let (cluster, other_group) = (&mut it.lines.cluster, other_group.unwrap());
    let ([laptop, phone], mut client) = (two_devices(), cluster.connect(knowing).await);
    for group in [group, other_group] {
        let join = laptop.edit(group.id, Action::Join { invitation: None }).1;
        client.save(&[join]).await;
    }
    let (post, _) = client.post(&laptop, group, TEXT).await;
    unaware.iter().for_each(|it| cluster.kill(*it));
    let key = phone.device.key.public();
    let (_, revocation) = laptop.edit(other_group.id, Action::RevokeKey { key, sig: None });
    client.save(&[revocation]).await;

    let aware = Vec::from_iter((1..=5).filter(|it| !unaware.contains(it)));
    aware.iter().for_each(|it| cluster.kill(*it));
    std::fs::remove_dir_all(&cluster.configs[&emptied].data).unwrap();
    for node in [emptied, it.near, it.late] {
        cluster.start_node(node);
    }
    eventually("the group has a leader", async || {
        it.lines.place(it.late, group.id).await["leader"].as_u64()
    })
    .await;
    let cluster = &mut it.lines.cluster;
    let (mut thief, retraction) = (
        cluster.connect(it.late).await,
        [phone.edit(group.id, Action::Retract { post }).1],
    );
    for _ in 0..3 {
        let read = thief.call(GetGroup { group: group.id }, None).await;
        assert!(!read.is_ok_and(|it| !it.stale));
        assert_eq!(verdicts(&thief.submit(&retraction).await), None);
    }

    (aware.iter().filter(|it| **it != emptied)).for_each(|it| cluster.start_node(*it));
    let decided = eventually("it has a verdict", async || {
        verdicts(&thief.submit(&retraction).await)
    });
    assert!(
        matches!(decided.await[..], [Verdict::Rejected(it)] if it.reason == Reason::KeyRevoked)
    );
}

#[tokio::test]
async fn a_slow_zone_stops_no_group_that_has_a_majority_without_it() {
    let zone = |layout: &mut Layout| {
        let nodes = layout.nodes.iter_mut().zip(["a", "b", "c", "c"]);
        nodes.for_each(|(node, zone)| node.zone = zone.into());
    };
    let (lines, owner) = (Lines::start(4, zone).await, Member::new());
    let (groups, lag) = (lines.found(&owner).await, Duration::from_secs(4));
    // Each node is the first choice for one shard.
    eventually("the slow zone leads a group", async || {
        let leaders = join_all(groups.iter().map(|it| lines.cluster.leader(it.id))).await;
        leaders.into_iter().find(|node| [3, 4].contains(node))
    })
    .await;
    tokio::join!(
        lines.slow_down(&[1, 2], &[3, 4], lag),
        lines.slow_down(&[3, 4], &[1, 2], lag)
    );
    let serve = async |node, group| {
        let mut client = lines.cluster.connect(node).await;
        client.save(&owner.posts(group, 1)).await;
        until_fresh(&mut client, group).await;
    };
    let serve_all = || join_all(groups.iter().flat_map(|it| [serve(1, *it), serve(2, *it)]));
    serve_all().await;
    // That takes so long that no word from before the lag is left.
    lines.order(1, Order::Resume(groups[0].id)).await;
    serve_all().await;
}

#[tokio::test]
async fn a_node_that_reaches_only_a_groups_leader_serves_the_group() {
    let (lines, owner) = (Lines::start(5, |_| {}).await, Member::new());
    let group = lines.found(&owner).await[0];
    let own = replicas(&lines.place(1, group.id).await);
    let far = (1..=5).find(|it| !own.contains(it)).unwrap();
    eventually("a post is saved", async || {
        lines.mend();
        lines.cluster.ready().await;
        let leader = lines.cluster.leader(group.id).await;
        let others = (1..=5).filter(|it| *it != leader);
        others.for_each(|node| lines.cut(node, far));
        // The word that it had from the others runs out.
        sleep(Duration::from_secs(4)).await;
        let mut client = lines.cluster.connect(far).await;
        verdicts(&client.submit(&owner.posts(group, 1)).await)
    })
    .await;
}

/// A round trip fits the time that a proposal has, but not along with the wait for a lease.
#[tokio::test]
async fn a_post_is_saved_though_every_line_is_slower_than_the_lease() {
    let (lines, owner) = (Lines::start(3, |_| {}).await, Member::new());
    let (group, all) = (lines.found(&owner).await[0], [1, 2, 3]);
    eventually("a post is saved", async || {
        lines.mend();
        let leader = lines.cluster.leader(group.id).await;
        (lines.slow_down(&all, &all, Duration::from_millis(2_100))).await;
        // The answers that set out on quicker lines arrive.
        sleep(Duration::from_secs(3)).await;
        let mut client = lines.cluster.connect(leader).await;
        verdicts(&client.submit(&owner.posts(group, 1)).await)
    })
    .await;
}

#[tokio::test]
async fn a_node_that_hears_the_others_late_admits_no_device_whose_revocation_is_acknowledged() {
    post_through_a_late_node(|_| {}).await;
}

#[tokio::test]
async fn a_node_that_hears_the_others_in_bursts_and_late_admits_no_device_that_is_revoked() {
    post_through_a_late_node(Lines::congest).await;
}

async fn post_through_a_late_node(worsen: impl FnOnce(&Lines)) {
    let (lines, [kept, lost]) = (Lines::start(3, |_| {}).await, two_devices());
    let (groups, cluster) = (lines.found(&kept).await, &lines.cluster);
    lines.slow_down(&[2, 3], &[1], LATE).await;
    worsen(&lines);
    let (mut writer, key) = (cluster.connect(3).await, lost.device.key.public());
    (writer.act(&kept, groups[0], Action::RevokeKey { key, sig: None })).await;
    let runs = Vec::from_iter(groups[1..].iter().flat_map(|it| lost.posts(*it, 1)));
    cluster.connect(1).await.submit(&runs).await;
    lines.mend();
    for verdict in writer.decide(&runs).await {
        let is_rejected =
            matches!(verdict, Verdict::Rejected(it) if it.reason == Reason::KeyRevoked);
        assert!(is_rejected, "{verdict:?}");
    }
}

#[tokio::test]
async fn a_node_that_missed_a_revocation_does_not_go_by_one_that_has_lost_its_disk() {
    let (mut lines, [kept, lost]) = (Lines::start(3, |_| {}).await, two_devices());
    let (groups, mut writer) = (lines.found(&kept).await, lines.cluster.connect(1).await);
    writer.close(&kept, groups[0]).await;
    (lines.slow_down(&[1], &[2, 3], Duration::from_millis(100))).await;
    (1..=3).for_each(|node| lines.cluster.kill(node));
    // The third node was down at all these, and they take the first many round trips to send.
    let earlier = (0..120_000_u32).map(|number| {
        let key = |number: u32| PublicKey(Hash::of(&[&number.to_be_bytes()]).0);
        (Did::of(&key(number / 200)), key(number))
    });
    let all = earlier.chain([(lost.device.author, lost.device.key.public())]);
    let list = String::from_iter(all.map(|(did, key)| format!("{did} {key}\n")));
    let data = |node| &lines.cluster.configs[&node].data;
    std::fs::write(data(1).join("revoked-devices"), list).unwrap();
    std::fs::remove_dir_all(data(2)).unwrap();
    (1..=3).for_each(|node| lines.cluster.start_node(node));

    let (mut thief, group) = (lines.cluster.connect(3).await, groups[0].id);
    eventually("the device is refused for good", async || {
        let reply = thief.call(GetGroup { group }, Some(&lost)).await;
        let problem = reply.expect_err("a revoked device was served");
        (problem.error == ProblemCode::Forbidden).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_leader_bars_the_posts_that_a_node_has_let_in_for_want_of_news() {
    let (lines, [kept, lost]) = (Lines::start(4, |_| {}).await, two_devices());
    let (mut writer, mut apart) = (lines.cluster.connect(1).await, Vec::new());
    while apart.len() < 2 {
        let group = writer.found(&kept).await;
        let is_apart = !replicas(&lines.place(1, group.id).await).contains(&4);
        apart.extend(is_apart.then_some(group));
    }
    let (suspended, open, mut late) = (apart[0], apart[1], lines.cluster.connect(4).await);
    late.save(&kept.posts(open, 1)).await;
    lines.slow_down(&[1, 2, 3], &[4], LATE).await;
    let key = lost.device.key.public();
    let revocation = kept.edit(suspended.id, Action::RevokeKey { key, sig: None });
    // Both are under way together, so that the late node has heard of neither when they are done.
    writer.send_runs(std::slice::from_ref(&revocation.1)).await;
    lines.order(1, Order::Suspend(suspended.id)).await;
    if verdicts(&writer.outcomes(1).await).is_none() {
        writer.save(&[revocation.1]).await;
    }
    let runs = [kept.posts(suspended, 1), lost.posts(open, 1)].concat();
    late.submit(&runs).await;
    lines.mend();
    for group in apart {
        let head = writer.call(GetGroup { group: group.id }, None).await;
        assert_eq!(head.unwrap().seq, 3);
    }
}

/// Its frames come from a replica by another connection, and so can pass the news.
#[tokio::test]
async fn a_node_that_hears_the_others_late_feeds_no_device_whose_revocation_is_acknowledged() {
    let (lines, [kept, lost]) = (Lines::start(4, |_| {}).await, two_devices());
    let (mut writer, mut groups) = (lines.cluster.connect(1).await, Vec::new());
    for group in lines.found(&kept).await {
        groups.push((
            replicas(&lines.place(1, group.id).await).contains(&4),
            group,
        ));
    }
    groups.sort_by_key(|(is_on_the_late_node, _)| *is_on_the_late_node);
    let [(false, private), (_, other), ..] = groups[..] else {
        panic!("every shard is on the last node");
    };
    writer.close(&kept, private).await;
    let address = lines.cluster.address(4);
    let mut thief = Reader::as_member(address, after(private, 0), &lost).await;
    thief.head().await;
    lines.slow_down(&[1, 2, 3], &[4], LATE).await;
    let key = lost.device.key.public();
    (writer.act(&kept, other, Action::RevokeKey { key, sig: None })).await;
    let (_, secret) = writer.post(&kept, private, TEXT).await;
    let ending = match timeout(LATE, thief.end()).await {
        Ok(ending) => ending,
        Err(_) => {
            assert!(thief.cursor < secret);
            lines.mend();
            writer.post(&kept, private, TEXT).await;
            thief.end().await
        }
    };
    assert_eq!(ending.error, ProblemCode::Forbidden);
    assert!(thief.cursor < secret);
}

#[tokio::test]
async fn a_node_that_reaches_only_a_slow_leader_still_gives_verdicts() {
    let (lines, owner) = (
        Lines::start(3, |layout| layout.shards = 1).await,
        Member::new(),
    );
    let mut client = lines.cluster.connect(2).await;
    let group = client.found(&owner).await;
    lines.cut(2, 3);
    (lines.slow_down(&[1, 2], &[1, 2], Duration::from_secs(3))).await;
    // These outlast the time for which a newly slow line counts as strained.
    for seq in 3..8 {
        assert_eq!(client.save(&owner.posts(group, 1)).await, [seq]);
    }
}
