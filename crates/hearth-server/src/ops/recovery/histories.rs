//! Comparing what the copies of a shard hold of their groups.
//!
//! Terms show two histories only while both logs still have them, and an old image can lead in the very
//! terms of the real log. The groups' own logs are never compacted. So two copies share a history only
//! if their groups' roots match.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use hearth_core::wire::Problem;
use hearth_core::{GroupId, Hash, Run, Seq};
use hearth_replica::consensus::{Inventory, Recovery};
use hearth_replica::machine::{Command, GroupReader};
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::lookout::has_root;
use crate::node::{Node, Request};

/// How long a copy gets to apply what it knows to be committed, as after a start.
const APPLY_WAIT: Duration = Duration::from_secs(3);
/// How many shards a node is asked about at a time.
const SHARDS_AT_ONCE: usize = 64;

/// The end of one group's log in one copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Tip {
    group: GroupId,
    seq: Seq,
    root: Hash,
    /// The hash of the last entry, if that can be read. It serves where a root is too dear to compute.
    entry: Option<Hash>,
}

/// What one node knows of one shard's groups.
#[derive(Serialize, Deserialize)]
struct Account {
    /// Those that its state has, unless they cannot be listed.
    tips: Option<BTreeSet<Tip>>,
    /// Those that the end of its log has edits of, which it will apply if the shard goes on from it.
    pending: BTreeSet<GroupId>,
    /// Those that its catalog gives to the shard.
    listed: BTreeSet<GroupId>,
}

impl Account {
    fn held(&self) -> impl Iterator<Item = GroupId> {
        self.tips.iter().flatten().map(|tip| tip.group)
    }
}

#[derive(Serialize, Deserialize)]
struct GiveAccount(ShardId);

impl Request for GiveAccount {
    const NAME: &str = "account of groups";
    type Reply = Option<Account>;
}

/// Asks whether a node's copy goes on from all these tips of another.
#[derive(Serialize, Deserialize)]
struct Includes(ShardId, BTreeSet<Tip>);

impl Request for Includes {
    const NAME: &str = "includes tips";
    type Reply = Option<Inclusion>;
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Inclusion {
    HasAll,
    Lacks,
    /// It lacks some, but has yet to apply all that it has committed, as on a full disk.
    LacksSoFar,
}

pub(super) fn serve(node: &Arc<Node>) {
    let this = node.clone();
    (node.peers()).on_request(move |_, GiveAccount(shard)| account(this.clone(), shard));
    let this = node.clone();
    (node.peers()).on_request(move |_, request| includes(this.clone(), request));
}

/// Whether a copy that goes on applying its log has come to the end of what is committed.
async fn is_applied(node: &Node, shard: ShardId) -> bool {
    let applied =
        node.with_consensus(move |it| it.horizon(shard).map(|_| it.has_applied_all(shard)));
    applied.await.flatten().unwrap_or(true)
}

async fn includes(node: Arc<Node>, Includes(shard, tips): Includes) -> Option<Inclusion> {
    let is_applied = is_applied(&node, shard).await;
    // What cannot be read shows no difference.
    let has = move |tip: &Tip| goes_on_from(&node, shard, tip).unwrap_or(true);
    Some(
        match spawn_blocking(move || tips.iter().all(has)).await.ok()? {
            true => Inclusion::HasAll,
            false if is_applied => Inclusion::Lacks,
            false => Inclusion::LacksSoFar,
        },
    )
}

async fn account(node: Arc<Node>, shard: ShardId) -> Option<Account> {
    let commands = node.with_consensus(move |it| it.uncommitted(shard)).await?;
    super::persist(Instant::now() + APPLY_WAIT, || is_applied(&node, shard)).await;
    let read = move || {
        let commands = commands.iter().filter_map(|it| Command::decode(it));
        let runs = commands
            .flat_map(|it| it.runs())
            .flat_map(Run::open_admitted);
        let tips = |groups: Vec<_>| {
            (groups.into_iter())
                .map(|it| tip(&node, shard, it))
                .collect()
        };
        Account {
            tips: node.machine().groups(shard).ok().and_then(tips),
            pending: runs.map(|run| run.group).collect(),
            listed: node.catalog().groups_in(shard).collect(),
        }
    };
    spawn_blocking(read).await.ok()
}

fn tip(node: &Node, shard: ShardId, group: GroupId) -> Option<Tip> {
    let reader = node.machine().unagreed_group(shard, group).ok()?;
    let log = reader.view(&[], &[]).ok()?.log;
    Some(Tip {
        group,
        seq: log.seq(),
        root: log.root(),
        entry: entry_hash(&reader, log.seq()),
    })
}

fn entry_hash(reader: &GroupReader, seq: Seq) -> Option<Hash> {
    let (_, entries) = reader.log(seq.checked_sub(1)?, 1).ok()?;
    entries.iter().next().map(|(_, bytes)| Hash::of(&[bytes]))
}

fn goes_on_from(node: &Node, shard: ShardId, tip: &Tip) -> Option<bool> {
    let reader = node.machine().unagreed_group(shard, tip.group).ok()?;
    let entries = || tip.entry.zip(entry_hash(&reader, tip.seq));
    Some(
        reader.head().ok()? >= tip.seq
            && entries().is_none_or(|(theirs, ours)| theirs == ours)
            && has_root(&reader, tip.seq, tip.root).ok()?,
    )
}

/// Each node's account of the shards that are to be recovered.
pub(super) struct Histories(BTreeMap<ShardId, BTreeMap<NodeId, Account>>);

impl Histories {
    pub(super) async fn gather(
        node: &Node,
        shards: impl IntoIterator<Item = ShardId>,
        nodes: &[NodeId],
    ) -> Result<Self, Problem> {
        let of_shard = |shard| async move {
            let of = |peer: NodeId| async move {
                Ok::<_, Problem>((peer, ask(node, peer, &GiveAccount(shard)).await?))
            };
            let accounts = try_join_all(nodes.iter().copied().map(of)).await?;
            Ok::<_, Problem>((shard, BTreeMap::from_iter(accounts)))
        };
        let mut all = BTreeMap::new();
        for shards in Vec::from_iter(shards).chunks(SHARDS_AT_ONCE) {
            all.extend(try_join_all(shards.iter().copied().map(of_shard)).await?);
        }
        Ok(Self(all))
    }

    /// Notes in `stock` which copies lack something that another has. The stock must have been taken
    /// after the accounts, so that no tip is past what its copy is said to have committed.
    pub(super) async fn compare(
        &self,
        node: &Node,
        stock: &mut BTreeMap<NodeId, Inventory>,
    ) -> Result<(), Problem> {
        for (&shard, accounts) in &self.0 {
            let mut copies = Vec::new();
            for (peer, account) in accounts {
                let has_state = stock.get(peer).is_some_and(|it| it.has_state(shard));
                copies.extend((account.tips.as_ref().filter(|_| has_state)).map(|it| (*peer, it)));
            }
            let mut lacks = BTreeMap::new();
            for &(peer, own) in &copies {
                for &(other, theirs) in &copies {
                    let request = Includes(shard, theirs - own);
                    if !request.1.is_empty() {
                        lacks.insert((peer, other), ask(node, peer, &request).await?);
                    }
                }
            }
            lacks.retain(|_, it| *it != Inclusion::HasAll);
            for (&(peer, other), inclusion) in &lacks {
                if *inclusion == Inclusion::Lacks || lacks.contains_key(&(other, peer)) {
                    (stock.entry(peer)).and_modify(|it| it.note_lack(shard, other));
                }
            }
        }
        Ok(())
    }

    /// The groups that some node knows of, and that `plan` may go on without.
    pub(super) fn lost_by(
        &self,
        plan: &Recovery,
        stock: &BTreeMap<NodeId, Inventory>,
    ) -> BTreeSet<GroupId> {
        let sources = plan.sources().into_iter();
        sources
            .flat_map(|(shard, node)| self.lacking(shard, node, !stock[&node].has_state(shard)))
            .collect()
    }

    /// A `source` that `is_bare_log` goes on with another's state. It cannot say which groups it would
    /// add to that, so none is counted on.
    fn lacking(&self, shard: ShardId, source: NodeId, is_bare_log: bool) -> BTreeSet<GroupId> {
        let accounts = self.0.get(&shard).into_iter().flatten();
        let known = accounts
            .clone()
            .flat_map(|(_, it)| it.held().chain(it.listed.iter().copied()));
        let mut known = BTreeSet::from_iter(known);
        for (node, account) in accounts.filter(|(node, _)| **node == source || is_bare_log) {
            let pending = account.pending.iter().filter(|_| *node == source);
            for group in account.held().chain(pending.copied()) {
                known.remove(&group);
            }
        }
        known
    }
}

async fn ask<T, R: Request<Reply = Option<T>>>(
    node: &Node,
    peer: NodeId,
    request: &R,
) -> Result<T, Problem> {
    let reply = node.peers().ask(peer, request).await;
    reply.ok().flatten().ok_or_else(|| super::silence(peer))
}

#[test]
fn a_log_with_no_state_is_not_counted_on_for_a_group_that_no_state_has() {
    let (shard, [old, new]) = (ShardId(0), [1, 2].map(|it| GroupId([it; 20])));
    let tip = |&group: &GroupId| Tip {
        group,
        seq: 1,
        root: Hash::of(&[]),
        entry: None,
    };
    let account = |held: &[GroupId]| Account {
        tips: Some(held.iter().map(tip).collect()),
        pending: BTreeSet::new(),
        listed: [old, new].into(),
    };
    let accounts = [(NodeId(1), account(&[])), (NodeId(2), account(&[old]))];
    let histories = Histories([(shard, accounts.into())].into());
    assert_eq!(histories.lacking(shard, NodeId(1), true), [new].into());
}
