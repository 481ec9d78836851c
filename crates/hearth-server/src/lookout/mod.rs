//! Noticing, from what clients show, that the host has lost entries.
//!
//! The host signs only committed entries. So if a client shows a signed frame, view, checkpoint or
//! attestation that a majority's log lacks or contradicts, acknowledged data is gone: say, every node
//! was put back from an image. Other groups will have lost entries too, and retractions among them.
//! So the whole host halts, until the operator starts a new epoch: it takes no write, confirms no
//! read, and gives no body.
//!
//! A proof is kept until it is judged, for as long as its connection lasts. Unless this node or the
//! shard's leader has reached it, that connection's writes to the group wait meanwhile. Others' do not, or any reader
//! that is ahead of a follower could hold up a group. If they pass its number, it still differs.
//!
//! A client that asks is given a signed receipt for proofs that are judged, since a relay's word for that is worthless.

mod compare;
mod doubts;
mod milestones;

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hearth_core::backoff::Backoff;
use hearth_core::log::seen::{Seen, Statement};
use hearth_core::wire::{ClientMessage, Judge, Judged, ServerMessage};
use hearth_core::{FORMAT_VERSION, GroupId, Seq, Signed};
use hearth_replica::catalog::Change;
use hearth_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, TryAcquireError};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

pub(crate) use self::compare::has_root;
pub(crate) use self::doubts::Doubts;
use crate::api::{Outgoing, Part};
use crate::node::orders::Halts;
use crate::node::{Node, Request};
use crate::workers::{Class, Workers};

/// The most that a node keeps of proofs that are yet to be judged, and a connection of those.
const ROOM_BYTES: (usize, usize) = (64 << 20, 8 << 20);
/// What it takes to keep one, beside its own bytes.
const TASK_BYTES: usize = 1 << 10;
/// A frame's header with a section for every channel is smaller than this.
const PROOF_BYTES: usize = 128 << 10;
/// The most receipts that one connection waits for.
const RECEIPTS: usize = 256;
/// How many proofs are held against the disk at once.
const READERS: usize = 2;
/// The pause before a proof that could not be judged is tried again.
const PAUSE: Backoff = Backoff::new(20, 1_000);
/// How long the catalog gets to take a halt, before the proof is judged again.
const HALT_WAIT: Duration = Duration::from_secs(5);

/// Asks whether a group's log has come as far as this epoch and number.
#[derive(Serialize, Deserialize)]
struct HasReached((GroupId, u32, Seq));

impl Request for HasReached {
    const NAME: &str = "has reached";
    type Reply = bool;
}

/// From a node that has no current replica of the group, with whether a write waits for the reply. That says
/// whether the proof was judged, and brings any halt, of which the asker's own catalog may hear only later.
#[derive(Serialize, Deserialize)]
struct JudgeThere(Seen, bool);

impl Request for JudgeThere {
    const NAME: &str = "judge what was seen";
    type Reply = (bool, Option<Halts>);
}

struct Proof {
    seen: Seen,
    statement: Statement,
}

impl Proof {
    fn open(seen: Seen) -> Option<Arc<Self>> {
        (seen.size_bytes() <= PROOF_BYTES).then_some(())?;
        let statement = seen.unverified().ok()?;
        Some(Arc::new(Self { seen, statement }))
    }

    fn is_genuine(&self, node: &Node) -> bool {
        self.seen.check(&self.statement, node.host()).is_ok()
    }

    /// Neither a trial restore nor whoever stole a key that has been replaced must be able to stop the host.
    fn could_be_news(&self, node: &Node) -> bool {
        let (group, epoch, last) = self.statement.reach();
        last > 0
            && epoch >= node.epoch()
            && self.seen.serial() >= node.signing_key().warrant().serial
            && !node.catalog().halted().contains(&group)
    }
}

/// Judges the proofs that clients show.
pub(crate) struct Lookout {
    node: Arc<Node>,
    room: Arc<Semaphore>,
    readers: Semaphore,
    /// Proofs for which no write waits go one at a time, as reads. A lost node's guests bring tens of thousands at once.
    unhurried: Semaphore,
    workers: Arc<Workers>,
    runtime: tokio::runtime::Handle,
}

impl Lookout {
    pub(crate) fn start(node: &Arc<Node>, workers: Arc<Workers>) -> Arc<Self> {
        let lookout = Arc::new(Self {
            node: node.clone(),
            room: Arc::new(Semaphore::new(ROOM_BYTES.0)),
            readers: Semaphore::new(READERS),
            unhurried: Semaphore::new(1),
            workers,
            runtime: tokio::runtime::Handle::current(),
        });
        let this = lookout.clone();
        node.peers().on_request(move |_, HasReached(reach)| {
            let this = this.clone();
            async move { this.has_reached(reach) }
        });
        let this = lookout.clone();
        node.peers()
            .on_request(move |_, JudgeThere(seen, is_awaited)| {
                let this = this.clone();
                async move {
                    let is_judged = match Proof::open(seen) {
                        Some(proof) => this.judge(&proof, false, is_awaited).await.is_some(),
                        None => true,
                    };
                    (is_judged, Halts::of(&this.node.catalog()))
                }
            });
        lookout
    }

    /// The part of a connection whose writes wait for `doubts`.
    pub(crate) fn part(self: &Arc<Self>, doubts: Arc<Doubts>) -> Box<dyn Part> {
        Box::new(Watch {
            lookout: self.clone(),
            doubts,
            room: Arc::new(Semaphore::new(ROOM_BYTES.1)),
            receipts: VecDeque::new(),
        })
    }

    /// Whether this node's own replica has come as far as a proof reaches.
    fn has_reached(&self, (group, epoch, last): (GroupId, u32, Seq)) -> bool {
        let node = &self.node;
        let shard = node.shard_of(&group).filter(|it| node.route(*it).answers);
        let head = shard.and_then(|shard| node.machine().group(shard, group).ok()?.head().ok());
        epoch == node.epoch() && head.is_some_and(|head| head >= last)
    }

    /// The leader that judges in this node's place, if it has no current replica of `shard`.
    fn other_judge(&self, shard: ShardId) -> Option<NodeId> {
        let route = self.node.route(shard);
        // A replica that lags for want of room may never come as far as the proof.
        (route.leader).filter(|it| *it != self.node.id() && !route.serves())
    }

    /// Whether that leader has come as far as `proof`. It says so at once, where judging has a long line.
    async fn has_leader_reached(&self, proof: &Proof) -> Option<bool> {
        let reach = proof.statement.reach();
        let leader = self.other_judge(self.node.shard_of(&reach.0)?)?;
        self.node.peers().ask(leader, &HasReached(reach)).await.ok()
    }

    /// Whether this node's replica agrees with `proof`, if it can tell.
    async fn bears_out(
        &self,
        shard: ShardId,
        proof: &Arc<Proof>,
        is_awaited: bool,
    ) -> Option<bool> {
        let (node, (group, epoch, _)) = (&self.node, proof.statement.reach());
        let _turn = self.readers.acquire().await.ok()?;
        let (reader, proof) = (node.machine().group(shard, group).ok()?, proof.clone());
        let compare = move || compare::is_borne_out(&reader, &proof.statement);
        let agrees = match is_awaited {
            true => spawn_blocking(compare).await.ok()?,
            false => (self.workers.run(Class::Call, Duration::MAX, compare).await).ok()?,
        };
        let agrees = agrees.ok()?;
        (node.route(shard).answers).then(|| agrees && epoch <= node.epoch())
    }

    /// Halts the host if `proof` shows a loss. Gives `None` if that cannot be told yet.
    async fn judge(&self, proof: &Arc<Proof>, may_pass_on: bool, is_awaited: bool) -> Option<()> {
        let (node, (group, epoch, last)) = (&self.node, proof.statement.reach());
        if !proof.could_be_news(node) {
            return Some(());
        }
        if let Some(shard) = node.shard_of(&group) {
            let leader = self.other_judge(shard).filter(|_| may_pass_on);
            if leader.is_some() || !node.route(shard).answers {
                let question = JudgeThere(proof.seen.clone(), is_awaited);
                let (is_judged, halts) = node.peers().ask(leader?, &question).await.ok()?;
                // Before the doubt ends, or the writes that wait for it would pass.
                halts.inspect(|it| node.orders.take_halts(it));
                return is_judged.then_some(());
            }
            let _turn = match is_awaited {
                true => None,
                false => Some(self.unhurried.acquire().await.ok()?),
            };
            if compare::is_dear(&proof.statement) && !proof.is_genuine(node)
                || self.bears_out(shard, proof, is_awaited).await?
            {
                return Some(());
            }
        }
        if !proof.is_genuine(node) {
            return Some(());
        }
        node.confirm(ShardId::CATALOG).await.ok()?;
        let own_epoch = node.epoch();
        if let Some(shard) = node.shard_of(&group) {
            // A replica that is discarded just after confirming also seems to lack entries.
            for _ in 0..2 {
                node.confirm(shard).await.ok()?;
                if self.bears_out(shard, proof, true).await? {
                    return Some(());
                }
            }
        }
        if !proof.could_be_news(node) {
            return Some(());
        }
        tracing::error!(
            %group,
            "DATA WAS LOST: a client holds entry {last} of epoch {epoch}, which this group lacks. \
             The host has halted. Run `hearth cluster recover`, with the newest data folders that are left."
        );
        let change = Change::HaltGroup(group, own_epoch.into());
        node.change_catalog(change.clone());
        let mut catalogs = node.watch_catalog();
        let halted = catalogs.wait_for(|it| !it.lacks(&change));
        timeout(HALT_WAIT, halted).await.ok()?.ok().map(drop)
    }
}

/// One connection's proofs.
struct Watch {
    lookout: Arc<Lookout>,
    doubts: Arc<Doubts>,
    /// It is closed when the connection ends.
    room: Arc<Semaphore>,
    /// They are sent in the order asked.
    receipts: VecDeque<JoinHandle<Option<ServerMessage>>>,
}

impl Watch {
    /// Begins to judge a proof, unless it cannot be news. The task says whether it has. It is an error if there is no room.
    fn take(&self, seen: Seen) -> Result<Option<JoinHandle<bool>>, TryAcquireError> {
        let (lookout, own_room) = (self.lookout.clone(), self.room.clone());
        let Some(proof) = Proof::open(seen).filter(|it| it.could_be_news(&lookout.node)) else {
            return Ok(None);
        };
        let size_bytes = (2 * proof.seen.size_bytes() + TASK_BYTES) as u32;
        let take = |room: &Arc<Semaphore>| room.clone().try_acquire_many_owned(size_bytes);
        let room = (take(&own_room)?, take(&lookout.room)?);
        let reach = proof.statement.reach();
        let mut doubt = (!lookout.has_reached(reach)).then(|| self.doubts.raise(reach.0));
        Ok(Some(self.lookout.runtime.spawn(async move {
            let (_room, mut tries) = (room, 0);
            loop {
                if doubt.is_some() && lookout.has_leader_reached(&proof).await == Some(true) {
                    doubt = None;
                }
                if lookout.judge(&proof, true, doubt.is_some()).await.is_some() {
                    return true;
                }
                if own_room.is_closed() || tries == 0 && !proof.is_genuine(&lookout.node) {
                    return false;
                }
                sleep(Duration::from_millis(PAUSE.ms(tries))).await;
                tries += 1;
            }
        })))
    }

    /// Judges a question's proofs, and then makes its receipt. A client that gets none asks again on its next connection.
    fn take_question(&mut self, question: Judge) -> Option<()> {
        (question.proofs.len() <= Judge::MOST && self.receipts.len() < RECEIPTS).then_some(())?;
        let (group, hash, node) = (question.group, question.hash(), self.lookout.node.clone());
        let tasks = question.proofs.into_iter().map(|it| self.take(it));
        let tasks = tasks.collect::<Result<Vec<_>, _>>().ok()?;
        let epoch = node.epoch();
        self.receipts
            .push_back(self.lookout.runtime.spawn(async move {
                for task in tasks.into_iter().flatten() {
                    task.await.ok()?.then_some(())?;
                }
                let receipt = Judged {
                    v: FORMAT_VERSION,
                    group,
                    epoch,
                    question: hash,
                };
                let sign =
                    || ServerMessage::Judged(Signed::new(&receipt, &node.signing_key()).into());
                (!node.catalog().is_halted()).then(sign)
            }));
        Some(())
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.room.close();
    }
}

impl Part for Watch {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        match message {
            ClientMessage::Seen(seen) => drop(self.take(seen)),
            ClientMessage::Judge(question) => drop(self.take_question(question)),
            other => return Some(other),
        }
        None
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        while let Some(next) = self.receipts.front_mut() {
            let receipt = ready!(Pin::new(next).poll(cx));
            self.receipts.pop_front();
            if let Ok(Some(receipt)) = receipt {
                return Poll::Ready(receipt.encode().into());
            }
        }
        Poll::Pending
    }
}
