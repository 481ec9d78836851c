//! A shard's leader makes up the [arrears](hearth_core::rules::private::arrears) of its groups' private logs.
//!
//! It proposes one command at a time, for each group in turn, and then rests for as long as that took. A suspended
//! group gets only its removals.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::GroupId;
use hearth_core::rules::private::arrears::{self, AllArrears, Arrears};
use hearth_replica::ShardId;
use hearth_replica::machine::Command;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use super::Node;

/// How often the leader looks for new arrears, and for the result of its command.
const PERIOD: Duration = Duration::from_millis(500);
const RESULT_PERIOD: Duration = Duration::from_millis(5);
/// A command that has no result by then is taken to be lost.
const PATIENCE: Duration = Duration::from_secs(10);
/// The steps in one command.
const STEPS: usize = 8;

pub(super) fn start(node: &Arc<Node>) {
    let node = node.clone();
    tokio::spawn(async move {
        let mut tasks = BTreeMap::<ShardId, JoinHandle<()>>::new();
        loop {
            sleep(PERIOD).await;
            tasks.retain(|_, task| !task.is_finished());
            let shards = Vec::from_iter(node.watch_routes().borrow().keys().copied());
            let shards = shards.into_iter().filter(|it| *it != ShardId::CATALOG);
            for shard in shards.filter(|it| leads(&node, *it) && node.machine.may_have_arrears(*it))
            {
                let start = || tokio::spawn(make_up(node.clone(), shard));
                tasks.entry(shard).or_insert_with(start);
            }
        }
    });
}

fn leads(node: &Node, shard: ShardId) -> bool {
    let route = node.route(shard);
    route.answers && route.leader == Some(node.id())
}

async fn make_up(node: Arc<Node>, shard: ShardId) {
    loop {
        let this = node.clone();
        let groups = spawn_blocking(move || this.machine.groups_in_arrears(shard)).await;
        let groups = groups.ok().and_then(Result::ok).unwrap_or_default();
        let mut has_worked = false;
        for group in groups {
            let (began, before) = (Instant::now(), owed(&node, shard, group).await);
            if node.catalog().orders().suspended.contains(&group)
                && !before.iter().any(Arrears::has_removals)
            {
                continue;
            }
            if take_steps(&node, (shard, group), before).await.is_none() {
                return;
            }
            sleep(began.elapsed().max(RESULT_PERIOD)).await;
            has_worked = true;
        }
        if !has_worked {
            return;
        }
    }
}

/// Proposes one command, and waits until readers see other arrears than `before`. Gives `None` if this node is not the one to.
async fn take_steps(
    node: &Arc<Node>,
    (shard, group): (ShardId, GroupId),
    before: Vec<Arrears>,
) -> Option<()> {
    let (nudge, deadline) = (arrears::nudge(group), Instant::now() + PATIENCE);
    leads(node, shard).then_some(())?;
    let proposing = node.with_consensus(move |it| {
        let catalog = it.catalog();
        let epochs = (catalog.epoch() as u32, catalog.whole_since(shard) as u32);
        let command = Command::encode_in(epochs, it.stamp(shard), 0, false, [&nudge[..]; STEPS]);
        it.prompt(shard, command);
    });
    proposing.await?;
    // Readers have yet to see the command that left these arrears, or they are all made up.
    if before.is_empty() {
        sleep(PERIOD).await;
        return Some(());
    }
    while owed(node, shard, group).await == before && Instant::now() < deadline {
        leads(node, shard).then_some(())?;
        sleep(RESULT_PERIOD).await;
    }
    Some(())
}

/// A group's arrears as readers see them, or none if they cannot.
async fn owed(node: &Arc<Node>, shard: ShardId, group: GroupId) -> Vec<Arrears> {
    let node = node.clone();
    let read = move || {
        node.machine
            .group(shard, group)
            .ok()?
            .memo(&AllArrears)
            .ok()?
    };
    (spawn_blocking(read).await.ok().flatten()).unwrap_or_default()
}
