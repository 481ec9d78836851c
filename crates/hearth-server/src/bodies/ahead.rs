//! Sending texts ahead of their edits, and hearing which replicas have synced them.
//!
//! A text takes one hop and its entry at least two. Short texts share the link that carries Raft, so
//! they cost no send of their own and cannot fall behind it. Each replica answers unasked once its
//! [`journal`](super::journal) has them, which is nearly always before the verdict. A text is left out if
//! its link or the replica's room is full, and is then [handed over](super::handover) once it is saved.
//!
//! Safety: a replica acknowledges only the texts of shards that it is sure to keep or hand on, in the
//! sender's epoch. It keeps an undecided one for longer than [`KEPT_FOR`].

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hearth_client::now_ms;
use hearth_core::{Blob, Wait};
use hearth_replica::{NodeId, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::parcels::{Load, Shipment};
use super::{Bodies, Quorum};
use crate::node::{Lane, Message, Request};

/// An acknowledgment counts for a run that a leader takes within this time of when its texts were sent.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(20);
/// No undecided text is sent on a link that has this much queued.
pub(super) const QUEUED_BYTES: usize = 4 << 20;
/// How often a sender that waits looks whether the link has broken.
const LINK_PERIOD: Duration = Duration::from_millis(100);
/// The receipts that nobody holds are forgotten once in this many loads.
const PRUNED_LOADS: u64 = 256;

/// A load of texts. A light one goes with Raft.
#[derive(Serialize, Deserialize)]
struct Texts<const LIGHT: bool> {
    load: u64,
    epoch: u32,
    shards: Vec<ShardId>,
    parcels: Blob,
}

impl<const LIGHT: bool> Message for Texts<LIGHT> {
    const NAME: &'static str = if LIGHT { "bodies" } else { "long bodies" };
    const LANE: Lane = if LIGHT { Lane::Quick } else { Lane::Bulk };
}

/// What has become of some loads on the node that sends this.
#[derive(Serialize, Deserialize)]
pub(super) struct Acks(pub(super) Vec<(u64, Keeping)>);

impl Message for Acks {
    const NAME: &'static str = "journalled bodies";
    const LANE: Lane = Lane::Quick;
}

/// Asks a shard's leader for its voters.
#[derive(Serialize, Deserialize)]
struct WhoVotes(ShardId);

impl Request for WhoVotes {
    const NAME: &'static str = "voters";
    const LANE: Lane = Lane::Quick;
    /// `None` if it does not lead.
    type Reply = Option<Vec<NodeId>>;
}

/// What has become of a load on one replica.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Keeping {
    /// Its texts are on the disk, but for those of these shards, which it cannot take just now.
    Synced(Vec<ShardId>),
    /// Its link or its journal is full.
    Busy,
    /// Its disk does not work, or its link for long messages.
    Failed,
    /// It has no link.
    Away,
}

impl Keeping {
    fn of(&self, shard: ShardId) -> Result<(), Wait> {
        match self {
            Self::Synced(but) if !but.contains(&shard) => Ok(()),
            Self::Synced(_) | Self::Busy => Err(Wait::Busy),
            Self::Failed => Err(Wait::Text),
            Self::Away => Err(Wait::NoMajority),
        }
    }
}

/// What the replicas have said of one load.
pub(crate) struct Receipt {
    acks: watch::Sender<Vec<(NodeId, Keeping)>>,
    /// The nodes that it was for, each with how often its link had been opened.
    nodes: Vec<(NodeId, u64)>,
    lane: Lane,
    epoch: u32,
    /// A time before any replica had it.
    sent_ms: u64,
}

/// The last load's number, and the receipts by theirs.
pub(super) struct Receipts(Mutex<(u64, HashMap<u64, Weak<Receipt>>)>);

impl Receipt {
    /// Whether a majority has synced the texts of runs that have just had their verdicts.
    pub(crate) fn is_synced_by(&self, quorum: &Quorum) -> bool {
        let acks = self.acks.borrow();
        let synced = (acks.iter())
            .filter(|(node, it)| quorum.voters.contains(node) && it.of(quorum.shard).is_ok());
        self.counts_for(quorum) && synced.count() >= quorum.majority()
    }

    fn counts_for(&self, quorum: &Quorum) -> bool {
        self.kept_for(quorum.epoch).is_some()
    }

    /// For how much longer its acknowledgments count in `epoch`, if they do.
    pub(crate) fn kept_for(&self, epoch: u32) -> Option<Duration> {
        let age = Duration::from_millis(now_ms() - self.sent_ms);
        KEPT_FOR.checked_sub(age).filter(|_| self.epoch == epoch)
    }

    fn note(&self, from: NodeId, keeping: Keeping) {
        self.acks.send_modify(|acks| acks.push((from, keeping)));
    }
}

impl Default for Receipts {
    /// An answer to the node's last run must match no load of this one.
    fn default() -> Self {
        Self(Mutex::new((rand::random::<u64>() / 2, HashMap::default())))
    }
}

impl Receipts {
    fn add(&self, receipt: &Arc<Receipt>) -> u64 {
        let (load, receipts) = &mut *self.0.lock();
        *load += 1;
        if load.is_multiple_of(PRUNED_LOADS) {
            receipts.retain(|_, it| it.strong_count() > 0);
        }
        receipts.insert(*load, Arc::downgrade(receipt));
        *load
    }

    fn note(&self, from: NodeId, Acks(acks): Acks) {
        for (load, keeping) in acks {
            let receipt = self.0.lock().1.get(&load).and_then(Weak::upgrade);
            receipt.inspect(|it| it.note(from, keeping));
        }
    }
}

impl Bodies {
    pub(super) fn take_texts_ahead(self: &Arc<Self>) {
        let (peers, receipts) = (self.node.peers(), self.receipts.clone());
        peers.on_message(move |from, acks| receipts.note(from, acks));
        let this = self.clone();
        peers.on_message(move |from, texts: Texts<true>| this.take_load(from, texts));
        let this = self.clone();
        peers.on_message(move |from, texts: Texts<false>| this.take_load(from, texts));
        self.serve(|this, WhoVotes(shard)| {
            let leads = this.node.route(shard).leader == Some(this.node.id());
            std::future::ready(leads.then(|| this.node.voters_of(shard)))
        });
    }

    /// Sends texts to their shards' replicas, and gives each shard's receipt. Call it before forwarding their runs.
    pub(crate) fn ship(&self, shipment: Shipment) -> HashMap<ShardId, Arc<Receipt>> {
        // Shards with the same replicas share one message.
        let mut loads = HashMap::<Vec<NodeId>, (Vec<ShardId>, Load)>::default();
        let (catalog, mut receipts) = (self.node.catalog(), HashMap::default());
        for (shard, load) in shipment.0 {
            let mut replicas = catalog.holders(shard);
            replicas.sort_unstable();
            let (shards, all) = loads.entry(replicas).or_default();
            shards.push(shard);
            all.join(load);
        }
        for (replicas, (shards, load)) in loads {
            let receipt = match load.is_light() {
                true => self.send::<true>(replicas, shards.clone(), load),
                false => self.send::<false>(replicas, shards.clone(), load),
            };
            receipts.extend(shards.into_iter().map(|it| (it, receipt.clone())));
        }
        receipts
    }

    /// Sends a load to those of `nodes` whose links have room.
    fn send<const LIGHT: bool>(
        &self,
        mut nodes: Vec<NodeId>,
        shards: Vec<ShardId>,
        load: Load,
    ) -> Arc<Receipt> {
        let (me, peers, lane) = (self.node.id(), self.node.peers(), Texts::<LIGHT>::LANE);
        let receipt = Arc::new(Receipt {
            acks: Default::default(),
            nodes: Vec::from_iter(nodes.iter().map(|it| (*it, peers.openings_to(*it)))),
            lane,
            epoch: self.node.epoch(),
            sent_ms: now_ms(),
        });
        nodes.retain(|node| {
            let refusal = match peers.queued_bytes(*node, lane) {
                Some(..QUEUED_BYTES) => return true,
                Some(_) => Keeping::Busy,
                None if peers.is_linked(*node) => Keeping::Failed,
                None => Keeping::Away,
            };
            receipt.note(*node, refusal);
            false
        });
        let texts = Texts::<LIGHT> {
            load: self.receipts.add(&receipt),
            epoch: receipt.epoch,
            shards,
            parcels: load.parcels.into(),
        };
        peers.send_to_all(nodes.iter().copied().filter(|node| *node != me), &texts);
        if nodes.contains(&me) {
            self.take_load(me, texts);
        }
        receipt
    }

    fn take_load<const LIGHT: bool>(&self, from: NodeId, texts: Texts<LIGHT>) {
        let unkept = self.receive(&texts.parcels.0, &texts.shards, texts.epoch);
        if !self.journal.ack(from, texts.load, Keeping::Synced(unkept)) {
            let acks = Acks(vec![(texts.load, Keeping::Busy)]);
            self.node.peers().send(from, &acks).ok();
        }
    }

    /// Waits until a majority has synced the texts of runs that have just had their verdicts. If too few
    /// do, it says what their senders wait for.
    pub(crate) async fn until_synced_by(
        &self,
        receipt: &Receipt,
        quorum: &Quorum,
    ) -> Result<(), Wait> {
        receipt.counts_for(quorum).then_some(()).ok_or(Wait::Busy)?;
        (self.until_acked(receipt, quorum.shard, &quorum.voters)).await
    }

    /// The same for runs that have yet to be proposed.
    pub(crate) async fn until_synced(&self, receipt: &Receipt, shard: ShardId) -> Result<(), Wait> {
        let route = self.node.route(shard);
        let voters = match route.serves() {
            true => self.node.voters_of(shard),
            false => self.node.replicas(shard),
        };
        let Err(why) = self.until_acked(receipt, shard, &voters).await else {
            return Ok(());
        };
        // Without a current replica, this node knows only where the shard is to be, and not how far it has moved.
        let leader = route.leader.filter(|_| !route.serves()).ok_or(why)?;
        let told = self.ask_fellow(leader, &WhoVotes(shard)).await.flatten();
        self.until_acked(receipt, shard, &told.ok_or(why)?).await
    }

    /// It waits for as long as enough of `nodes` may yet answer. Replicas that are only late or full are busy.
    async fn until_acked(
        &self,
        receipt: &Receipt,
        shard: ShardId,
        nodes: &[NodeId],
    ) -> Result<(), Wait> {
        let majority = nodes.len() / 2 + 1;
        let ask = |node: &NodeId| self.ack_of(receipt, *node, shard);
        // All that is known counts at once, or the reason would depend on the order of the nodes.
        let mut acks =
            FuturesUnordered::from_iter(nodes.iter().map(ask)).ready_chunks(majority * 2);
        let (mut left, mut synced, mut busy, mut silent) = (nodes.len(), 0, 0, 0);
        while synced < majority {
            let kept_for = receipt.kept_for(receipt.epoch).ok_or(Wait::Busy)?;
            let known = timeout(kept_for, acks.next()).await;
            for ack in known.map_err(|_| Wait::Busy)?.unwrap_or_default() {
                left -= 1;
                match ack {
                    Ok(()) => synced += 1,
                    Err(Wait::Busy) => busy += 1,
                    Err(Wait::NoMajority) => silent += 1,
                    Err(_) => {}
                }
            }
            if synced + left >= majority {
                continue;
            }
            return Err(if nodes.len() - silent < majority {
                Wait::NoMajority
            } else if synced + left + busy >= majority {
                Wait::Busy
            } else {
                Wait::Text
            });
        }
        Ok(())
    }

    async fn ack_of(&self, receipt: &Receipt, node: NodeId, shard: ShardId) -> Result<(), Wait> {
        let (peers, mut acks) = (self.node.peers(), receipt.acks.subscribe());
        let Some(&(_, opening)) = receipt.nodes.iter().find(|it| it.0 == node) else {
            return Err(Wait::Busy);
        };
        let ack = |all: &[(NodeId, Keeping)]| Some(all.iter().find(|it| it.0 == node)?.1.of(shard));
        let broken = async {
            let is_open = || peers.queued_bytes(node, receipt.lane).is_some();
            while is_open() && peers.openings_to(node) == opening {
                sleep(LINK_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            all = acks.wait_for(|it| ack(it).is_some()) => {
                all.ok().and_then(|it| ack(&it)).unwrap_or(Err(Wait::Busy))
            }
            () = broken => Err(if peers.is_linked(node) { Wait::Busy } else { Wait::NoMajority }),
            () = self.until_silent(node) => Err(Wait::NoMajority),
        }
    }
}
