//! Driving a [recovery](hearth_replica::consensus::Recovery) from the node that the operator asks.

mod advice;
pub(crate) mod command;
mod histories;
mod intact;
mod missed_orders;
mod parts;
pub(crate) mod sparing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_core::GroupId;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::catalog::{Change, Given};
use hearth_replica::consensus::{Inventory, Obstacle, Recovery};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use self::histories::Histories;
pub(crate) use self::parts::serve;
use self::parts::{Enter, ListGroups, Resume, Stock, TakeStock, Unreadable};
use crate::credentials::signing::KeyFile;
use crate::node::{Node, epoch_after, orders, signing};
use crate::ops::backup::{self, Reach};
use crate::ops::replaced::{Fate, Note, Replacements};

/// How long the nodes get to say what they hold.
const STOCK_WAIT: Duration = Duration::from_secs(12);
/// How long the shards then get to resume.
const RESUME_WAIT: Duration = Duration::from_secs(45);
/// How many plans are made at the least, however long each takes. A fork shows only in the second.
const LEAST_PLANS: usize = 4;
const PAUSE: Duration = Duration::from_millis(100);

/// What the operator asks for.
#[derive(Default)]
pub(crate) struct Terms {
    /// The epoch that the operator has chosen and noted. Without one, the node chooses.
    pub(crate) epoch: Option<u32>,
    /// An epoch that has been used, though no node may remember it.
    pub(crate) above: u32,
    /// The nodes whose copies the operator gives up, if they are away or on one side of a fork.
    pub(crate) without: BTreeSet<NodeId>,
    /// Whether the operator gives up groups of which no copy that goes on has anything.
    pub(crate) without_groups: bool,
    /// Whether the operator gives up what only a backup has.
    pub(crate) without_backup: bool,
    /// The highest number that the authority has made a token for.
    pub(crate) last_node: u16,
    pub(crate) notes: Notes,
}

/// What the operator's own machine knows.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Notes {
    /// The authority's newest signing key.
    key: Option<KeyFile>,
    /// The backups that were taken there.
    backups: Vec<Reach>,
    #[serde(default)]
    replacements: Replacements,
    /// The operator's word on the keys that those replaced.
    fate: Option<Fate>,
    /// And on whether images of the nodes were put back.
    images: Option<sparing::Images>,
    /// Whether it has no record of the orders, and the operator has not given those up.
    #[serde(default)]
    lacks_orders: bool,
    /// The last epoch of any other real cluster of the host, or 0.
    #[serde(default)]
    last_elsewhere: u64,
    /// Whether the operator has said that members used it.
    #[serde(default)]
    was_real: bool,
}

/// How a recovery ended.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Report {
    epoch: u32,
    /// Whether no copy of the catalog was left.
    has_new_catalog: bool,
    /// The shards of which no running node has a copy.
    lost: Vec<String>,
    /// Their groups.
    #[serde(default)]
    lost_groups: BTreeSet<GroupId>,
    /// Whether there are more such, which the operator has given up.
    #[serde(default)]
    has_given_up: bool,
    /// Those that did not resume in time.
    late: Vec<String>,
    /// How many shards with groups have kept their texts and files, and how many have not.
    #[serde(default)]
    caches: (usize, usize),
    /// What the shards' leaders cannot read.
    unreadable: Vec<String>,
}

/// The last epoch that any running node has heard of. This one's disk may be empty.
pub(crate) async fn last_epoch(node: &Node) -> Result<u32, Problem> {
    unite_orders(node).await?;
    Ok(last_in(node, &take_stock(node).await?))
}

fn last_in(node: &Node, stock: &BTreeMap<NodeId, Inventory>) -> u32 {
    let epochs = stock.values().map(Inventory::last_epoch);
    epochs.fold(node.orders.book().last_epoch(), u64::max) as u32
}

/// Begins a new epoch, in which each shard that has no majority goes on from its best copy.
pub(crate) async fn run(node: Arc<Node>, terms: Terms) -> Result<Report, Problem> {
    let last = last_epoch(&node).await?.max(terms.above);
    let epoch = (terms.epoch).unwrap_or_else(|| epoch_after(last, node.clock.now_ms()));
    if epoch <= last {
        return Err(refusal(format!("epoch {last} has been used; try again")));
    }
    let (recovery, nodes) = plan(&node, epoch, &terms).await?;

    // No shard resumes before its nodes have every order, and the newest key.
    let removals = recovery.removed().iter();
    let mut news = Vec::from_iter(removals.map(|it| node.orders.removal_of(*it)));
    if last == 1 {
        // Only a restore makes a key that replaces none, and 0.1.0 gave no order with a new key.
        news.push(Given::replacing_keys(node.signing_key().warrant().serial));
    }
    news.extend(rule_on_keys(&node, &recovery, &terms.notes).map_err(refusal)?);
    node.orders.clone().take(news).await;
    let least = node.orders.book().last_serial();
    let in_use = least..least.max(node.signing_key().warrant().serial) + 1;
    (node
        .orders
        .clone()
        .take(vec![Given::on_lost_proofs(in_use, true)]))
    .await;
    unite_orders(&node).await?;
    if let Some(key) = &terms.notes.key {
        signing::spread(&node, key, nodes.iter().copied()).await?;
    }

    let enter = Enter(recovery.clone());
    let entered = join_all(nodes.iter().map(|peer| node.peers().ask(*peer, &enter))).await;
    if !entered.into_iter().all(|it| it.unwrap_or(false)) {
        return Err(refusal("a node changed or went away meanwhile; try again"));
    }
    resume(&node, recovery, &nodes).await
}

/// The orders about the keys that were replaced after what `plan` goes on from, or what to ask first.
fn rule_on_keys(node: &Node, plan: &Recovery, notes: &Notes) -> Result<Vec<Given>, String> {
    let falls_short = |Note { reach, terms, .. }: &Note| {
        (reach.indexes.iter()).any(|&(shard, index)| {
            let term = terms.iter().find(|it| it.0 == shard);
            !term.is_some_and(|it| plan.keeps(shard, it.1, index))
                || plan.falls_short(shard, (reach.epoch, index), term.map(|it| it.1))
        })
    };
    let own = node.credentials.keyring.file();
    let newer = (notes.key.as_ref()).filter(|it| it.warrant.serial > own.warrant.serial);
    let (book, key) = (node.orders.book(), newer.unwrap_or(&own));
    (notes.replacements).rule(&book, key, falls_short, notes.fate)
}

fn refusal(why: impl std::fmt::Display) -> Problem {
    ProblemCode::Unavailable.because(format!("no epoch has begun: {why}"))
}

fn silence(node: NodeId) -> Problem {
    refusal(format!("node {node} did not answer; try again"))
}

async fn unite_orders(node: &Node) -> Result<(), Problem> {
    let united = orders::unite(node).await;
    united.map_err(|silent| refusal(format!("node {} did not answer; try again", silent.0)))
}

/// The inventory of this node, and of each that is linked to it and not removed.
async fn take_stock(node: &Node) -> Result<BTreeMap<NodeId, Inventory>, Problem> {
    let deadline = Instant::now() + STOCK_WAIT;
    let ask = async |peer: NodeId| loop {
        match timeout_at(deadline, node.peers().ask(peer, &TakeStock)).await {
            Ok(Ok(Some(Stock(inventory)))) => return Ok((peer, inventory)),
            Ok(Ok(None)) => sleep(PAUSE).await,
            _ => return Err(silence(peer)),
        }
    };
    (join_all(orders::everyone(node).map(ask)).await.into_iter()).collect()
}

/// Gives the plan, and the nodes that take part. They are not all asked at one instant, so a shard
/// that is changing its members may seem to have no majority. Two plans in a row must agree.
async fn plan(node: &Node, epoch: u32, terms: &Terms) -> Result<(Recovery, Vec<NodeId>), Problem> {
    // These come first, so that no backup is ahead only because it was asked later.
    let mut backups = backup::reaches(node).await;
    backups.extend_from_slice(&terms.notes.backups);
    let (deadline, mut before) = (Instant::now() + STOCK_WAIT, None);
    let (mut shards, mut nodes, mut plans) = (BTreeSet::new(), Vec::new(), 0);
    while plans < LEAST_PLANS || Instant::now() < deadline {
        let histories = Histories::gather(node, shards.clone(), &nodes).await?;
        let mut stock = take_stock(node).await?;
        histories.compare(node, &mut stock).await?;
        let (removed, last_node) = (node.orders.removed(), NodeId(terms.last_node));
        let plan = Recovery::plan(epoch, &stock, &removed, &terms.without, last_node);
        nodes = Vec::from_iter(stock.keys().copied());
        match &plan {
            Ok(plan) => {
                shards.extend(plan.sources().into_keys());
                nodes.retain(|it| !plan.removed().contains(it));
            }
            // The operator's answer will hold for every fork, so all must be named at once.
            Err(Obstacle::Forked(_)) => shards.extend(stock.values().flat_map(Inventory::shards)),
            Err(_) => {}
        }
        shards.remove(&ShardId::CATALOG);
        let gist = Some(plan.as_ref().map(Recovery::sources).map_err(Clone::clone));
        if std::mem::replace(&mut before, gist.clone()) == gist {
            let mut plan = plan.map_err(|obstacle| refusal(advice::on_obstacle(obstacle)))?;
            let (groups, short) = (
                histories.lost_by(&plan, &stock),
                short_of(&backups, &plan, None),
            );
            // Every shard here has missed whatever was retracted on a cluster that replaced this one.
            let last_elsewhere = terms.notes.last_elsewhere;
            let goes_back = last_elsewhere > plan.ended_epoch.max(node.credentials.first_epoch);
            let may_spare =
                if goes_back || !short_of(&backups, &plan, Some(0)).is_subset(&plan.damaged()) {
                    Some(false)
                } else if !short.is_subset(&plan.damaged())
                    && terms.notes.images != Some(sparing::Images::No)
                {
                    // The log is long enough, and a crash may only have taken the knowledge that it is committed.
                    terms.notes.images.map(|_| false)
                } else {
                    sparing::may_spare(node, &plan, &nodes, terms.notes.images).await?
                };
            plan.spares_bodies = may_spare == Some(true);
            let lost_books = match terms.notes.lacks_orders {
                true => missed_orders::lost_books(node, &plan, &stock, &terms.without).await?,
                false => None,
            };
            let questions = [
                lost_books.map(|it| advice::on_orders(&it)),
                (goes_back && !terms.notes.was_real).then(|| advice::on_restore(last_elsewhere)),
                may_spare.is_none().then(|| advice::ON_IMAGES.into()),
                (!groups.is_empty() && !terms.without_groups).then(|| advice::on_groups(&groups)),
                (!short.is_empty() && !terms.without_backup).then(|| advice::on_backup(&short)),
                rule_on_keys(node, &plan, &terms.notes).err(),
            ];
            return match Vec::from_iter(questions.into_iter().flatten()) {
                questions if questions.is_empty() => Ok((plan, nodes)),
                questions => Err(refusal(questions.join(".\nAlso, "))),
            };
        }
        plans += 1;
        sleep(PAUSE).await;
    }
    Err(refusal("the nodes keep changing; try again"))
}

/// The shards of which some backup has more than `plan` goes on from. With a `term`, an item of that or a later
/// one counts though it is not known to be committed.
fn short_of(backups: &[Reach], plan: &Recovery, term: Option<u64>) -> BTreeSet<ShardId> {
    let all = (backups.iter()).flat_map(|it| it.indexes.iter().map(|place| (it.epoch, *place)));
    let short =
        all.filter(|&(epoch, (shard, index))| plan.falls_short(shard, (epoch, index), term));
    short.map(|(_, (shard, _))| shard).collect()
}

/// Has the shards resume, and then lists their groups in the catalog.
async fn resume(node: &Node, recovery: Recovery, nodes: &[NodeId]) -> Result<Report, Problem> {
    let (epoch, lost) = (recovery.epoch(), recovery.lost.clone());
    let has_new_catalog = recovery.has_new_catalog();
    let (damaged, spares_bodies) = (recovery.damaged(), recovery.spares_bodies);
    let (deadline, request) = (Instant::now() + RESUME_WAIT, Resume(recovery));
    let resume_on = |peer: &NodeId| {
        let (peer, request) = (*peer, &request);
        persist(deadline, move || async move {
            node.peers().ask(peer, request).await.unwrap_or(false)
        })
    };
    join_all(nodes.iter().map(resume_on)).await;
    if node.catalog().epoch() < epoch {
        return Err(refusal("the catalog did not resume; try again"));
    }

    let list = |shard: ShardId| async move {
        let ask_leader = move || async move {
            let Some(leader) = node.route(shard).leader else {
                return false;
            };
            let listed = node.peers().ask(leader, &ListGroups(shard, epoch)).await;
            listed.unwrap_or(false)
        };
        (!persist(deadline, ask_leader).await).then_some(shard)
    };
    let shards = node.catalog().placements().clone().into_keys();
    let lists = join_all(shards.filter(|it| !lost.contains(it)).map(list)).await;
    let mut late = BTreeSet::from_iter(lists.into_iter().flatten());
    let end = || commit(node, Change::Regrouped(epoch));
    let has_orders = timeout_at(deadline, orders::until_replicated(node))
        .await
        .is_ok();
    if late.is_empty() && !(has_orders && persist(deadline, end).await) {
        late.insert(ShardId::CATALOG);
    }
    let unreadable = join_all(nodes.iter().map(|it| node.peers().ask(*it, &Unreadable))).await;
    tracing::warn!(epoch, ?lost, ?late, "a recovery has ended");
    let names = |shards: BTreeSet<ShardId>| shards.iter().map(ShardId::to_string).collect();
    let catalog = node.catalog();
    let missed = &lost - catalog.given_up();
    let used = BTreeSet::from_iter(catalog.groups().values().filter(|it| !lost.contains(it)));
    let kept = used
        .iter()
        .filter(|it| spares_bodies && !damaged.contains(it))
        .count();
    Ok(Report {
        caches: (kept, used.len() - kept),
        epoch: epoch as u32,
        lost_groups: missed
            .iter()
            .flat_map(|it| catalog.groups_in(*it))
            .collect(),
        lost: names(missed),
        has_given_up: !lost.is_disjoint(node.catalog().given_up()),
        has_new_catalog,
        late: names(late),
        unreadable: unreadable.into_iter().flatten().flatten().collect(),
    })
}

/// Tries until `attempt` succeeds, and says whether it did by `deadline`. It always tries once.
async fn persist<F: Future<Output = bool>>(deadline: Instant, attempt: impl Fn() -> F) -> bool {
    while !attempt().await {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(PAUSE).await;
    }
    true
}

/// Asks for a change to the catalog, and says whether this node's copy soon shows it.
async fn commit(node: &Node, change: Change) -> bool {
    let mut catalogs = node.watch_catalog();
    node.change_catalog(change.clone());
    let shown = catalogs.wait_for(|it| it.is_founded() && !it.lacks(&change));
    matches!(tokio::time::timeout(20 * PAUSE, shown).await, Ok(Ok(_)))
}
