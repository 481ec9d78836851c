//! Reading from this node's own replicas, and knowing when it has none to read.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::BoxFuture;
use hearth_client::{Address, Dial, Network, Stream};
use hearth_core::wire::call::{Body, BodyRef, GetPosts, Method, Posts};
use hearth_core::wire::{Call, PostStatus, PostView, Problem, ProblemCode, Reply};
use hearth_core::{Checkpoint, Cid, Frame, GroupId, Seq, Signed};
use hearth_replica::NodeId;
use hearth_replica::machine::GroupReader;
use hearth_store::ShardId;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::answer::Answerer;
use super::fresh::{Confirmations, Confirmed};
use super::unsealed::Unsealed;
use super::{Asker, Line, Passes, Place, Turns, access};
use crate::bodies::Bodies;
use crate::node::{Dialer, Node};
use crate::upstream::Upstream;

/// How long a replica is given to reach an entry that another has sent on, and how often it is looked at.
const REACH_WAIT: Duration = Duration::from_secs(1);
const REACH_PERIOD: Duration = Duration::from_millis(5);

/// This node's replicas, and the other nodes for the rest.
pub(crate) struct Replicas {
    node: Arc<Node>,
    bodies: Arc<Bodies>,
    passes: Passes,
    dialer: Dialer,
    confirmations: Mutex<HashMap<ShardId, Arc<Confirmations>>>,
    peers: Mutex<HashMap<NodeId, Arc<Upstream>>>,
    turns: Turns,
    /// Where confirmations run.
    runtime: Handle,
}

impl Replicas {
    pub(crate) fn new(
        node: Arc<Node>,
        bodies: Arc<Bodies>,
        dialer: Dialer,
        turns: Turns,
    ) -> Arc<Self> {
        Arc::new(Self {
            passes: Passes::of_node(&node),
            node,
            bodies,
            dialer,
            confirmations: Mutex::default(),
            peers: Mutex::default(),
            turns,
            runtime: Handle::current(),
        })
    }

    /// Up to `count` of the host's groups, by id, from the place `from`, and whether that is
    /// confirmed. A suspended one keeps its place, and is not named.
    pub(super) async fn groups(&self, from: usize, count: usize) -> (Vec<Option<GroupId>>, bool) {
        let confirmed = self.confirm(ShardId::CATALOG).await;
        let catalog = self.node.catalog();
        let ids = catalog.groups().keys().skip(from).take(count);
        let named = ids.map(|id| (!catalog.orders().suspended.contains(id)).then_some(*id));
        (named.collect(), confirmed)
    }

    pub(super) fn answers_for(&self, group: &GroupId) -> bool {
        let shard = self.node.shard_of(group);
        shard.is_some_and(|shard| self.node.route(shard).serves())
    }

    pub(super) async fn locate(self: &Arc<Self>, group: GroupId) -> Result<Place, Problem> {
        let shard = match self.node.shard_of(&group) {
            Some(shard) => shard,
            None => {
                let current = self.confirm(ShardId::CATALOG).await;
                let shard = self.node.shard_of(&group);
                shard.ok_or_else(|| access::unknown_group(!current))?
            }
        };
        let route = self.node.route(shard);
        if route.serves() {
            return Ok(Place::Here(Replica {
                all: self.clone(),
                shard,
                group,
            }));
        }
        let mut holders = self.holders(shard);
        holders.retain(|holder| *holder != self.node.id());
        if holders.is_empty() {
            return Err(ProblemCode::Unavailable
                .because("this group's only replica is still starting; try again soon"));
        }
        let upstreams = holders.into_iter().map(|holder| self.peer(holder));
        Ok(Place::Elsewhere(upstreams.collect()))
    }

    /// The nodes that hold `group`, best first, if this one has heard of it.
    pub(super) fn holders_of(&self, group: &GroupId) -> Vec<NodeId> {
        let shard = self.node.shard_of(group);
        shard.map_or(Vec::new(), |shard| self.holders(shard))
    }

    fn holders(&self, shard: ShardId) -> Vec<NodeId> {
        // The leader comes last: it has the most to do, and may not be in the placement yet.
        let (mut holders, leader) = (self.node.replicas(shard), self.node.route(shard).leader);
        holders.retain(|holder| Some(*holder) != leader);
        // Nodes differ in which follower they prefer, so that one does not serve them all.
        let turn = usize::from(self.node.id().0).checked_rem(holders.len());
        holders.rotate_left(turn.unwrap_or(0));
        holders.extend(leader);
        holders
    }

    fn peer(&self, peer: NodeId) -> Arc<Upstream> {
        let mut peers = self.peers.lock();
        let upstream = peers.entry(peer).or_insert_with(|| {
            let dialer = Arc::new(ToPeer(self.dialer.clone(), peer));
            let network = Network::new(Vec::new()).with_dialer(dialer);
            // It is not used: the dialer knows where the node is, and brings TLS.
            let address = Address {
                tls: false,
                host: format!("node-{peer}"),
                port: 80,
            };
            Upstream::new(
                format!("node {peer}"),
                address,
                network,
                self.passes.clone(),
            )
        });
        upstream.clone()
    }

    async fn confirm(&self, shard: ShardId) -> bool {
        let new = || Arc::new(Confirmations::new(self.runtime.clone()));
        let of_shard = Arc::clone(self.confirmations.lock().entry(shard).or_insert_with(new));
        of_shard.confirm(&self.node, shard).await
    }
}

struct ToPeer(Dialer, NodeId);

impl Dial for ToPeer {
    fn dial(&self, _: &Address) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (dialer, peer) = (self.0.clone(), self.1);
        Box::pin(async move { Ok(Box::new(dialer.for_reads(peer).await?) as _) })
    }
}

/// One group in a replica that this node may answer from.
#[derive(Clone)]
pub(crate) struct Replica {
    all: Arc<Replicas>,
    shard: ShardId,
    group: GroupId,
}

impl Replica {
    /// Whether this node should still answer from it.
    pub(crate) fn answers(&self) -> bool {
        self.all.node.route(self.shard).serves()
    }

    pub(crate) fn epoch(&self) -> u32 {
        self.all.node.epoch()
    }

    /// A head that a majority confirmed after this call.
    pub(crate) async fn confirmed_head(&self) -> Option<Confirmed> {
        let epoch = self.epoch();
        if !self.all.confirm(self.shard).await {
            return None;
        }
        let seq = self.head().ok()?;
        (self.epoch() == epoch).then_some(Confirmed { epoch, seq })
    }

    pub(super) async fn answer(
        &self,
        call: Call,
        asker: &Asker,
        line: Line<'_>,
    ) -> Result<Reply, Problem> {
        let stale = !self.all.confirm(self.shard).await;
        let (call, reply) = self.build(call, asker, stale, line).await?;
        let get = |refs| self.all.bodies.get(self.shard, self.group, refs, line);
        let reply = match (call, reply) {
            (Call::GetBodies(wanted), Reply::GetBodies(mut found)) => {
                found.bodies = get(wanted.refs).await?;
                Reply::GetBodies(found)
            }
            (Call::GetParts(wanted), Reply::GetParts(mut found)) => {
                found.parts = self.all.bodies.get_parts(self.shard, wanted, line).await?;
                Reply::GetParts(found)
            }
            (Call::GetPosts(wanted), Reply::GetPosts(mut page)) => {
                let refs: Vec<_> = lacking(&mut page).map(|(it, _)| it).collect();
                if refs.is_empty() {
                    return Ok(Reply::GetPosts(page));
                }
                drop(page);
                let bodies = get(refs).await?;
                // The search can take seconds, in which any post of the page may be withdrawn.
                let same = Call::GetPosts(wanted);
                let mut page = GetPosts::output(self.build(same, asker, stale, line).await?.1)?;
                fill(&mut page, bodies);
                return Ok(Reply::GetPosts(page.into()));
            }
            (_, reply) => return Ok(reply),
        };
        // They were looked up later, and may have been posted after the asker's access ended.
        let asker = asker.clone();
        let judge = move |_: &Self, group: &_| access::check(group, &asker, stale);
        self.read(Line::Feeds, judge).await?;
        Ok(reply)
    }

    /// The call again, and its reply, but for bodies that must be looked up or fetched.
    async fn build(
        &self,
        call: Call,
        asker: &Asker,
        stale: bool,
        line: Line<'_>,
    ) -> Result<(Call, Reply), Problem> {
        let asker = asker.clone();
        let build = self.read(line, move |replica, group| {
            // Access is judged before, to spare the work, and after, in case it ended meanwhile.
            let judge = || match call.needs_access() {
                true => access::check(group, &asker, stale),
                false => Ok(()),
            };
            access::check_exists(group, stale)?;
            judge()?;
            let answerer = Answerer {
                id: replica.group,
                group,
                asker: &asker,
                shard: replica.shard,
                bodies: &replica.all.bodies,
                host: &replica.all.node.signing_key(),
                epoch: replica.epoch(),
                stale,
            };
            let mut reply = answerer.answer(&call)?;
            judge()?;
            if let Reply::GetVerdicts(found) = &mut reply
                && !call.needs_access()
            {
                access::withhold_head(group, &asker, found);
            }
            Ok((call, reply))
        });
        build.await
    }

    /// The newest checkpoint, signed.
    pub(crate) fn checkpoint(&self) -> Result<Option<Signed<Checkpoint>>, Problem> {
        self.read_now(|replica, group| {
            let checkpoint = group.checkpoint(replica.epoch()).map_err(unreadable)?;
            Ok(checkpoint.map(|it| Signed::new(&it, &replica.all.node.signing_key())))
        })
    }

    /// The last entry applied.
    pub(crate) fn head(&self) -> Result<Seq, Problem> {
        self.read_now(|_, group| group.head().map_err(unreadable))
    }

    /// Waits a little for entry `seq` to be applied.
    pub(super) async fn reach(&self, seq: Seq) -> Result<(), Problem> {
        let began = Instant::now();
        while self.head()? < seq {
            if began.elapsed() > REACH_WAIT {
                return Err(unreadable("it is behind the others"));
            }
            tokio::time::sleep(REACH_PERIOD).await;
        }
        Ok(())
    }

    /// Up to `limit` entries after `after`, with bodies. They are the newest and so in memory, and
    /// are read on this thread, where they never wait behind a read of the disk.
    pub(crate) fn newest(&self, after: Seq, limit: u32) -> Result<Unsealed, Problem> {
        self.read_now(|replica, group| replica.gather(group, after, limit, true, true))
    }

    /// The frame of up to `limit` entries after `after`, for a feed or for a reader behind one.
    pub(crate) async fn frame(
        &self,
        after: Seq,
        limit: u32,
        bodies: bool,
        line: Line<'_>,
    ) -> Result<Option<Frame>, Problem> {
        let leads = matches!(line, Line::Feeds);
        let seal = move |replica: &Self, group: &_| {
            Ok(replica.seal(&replica.gather(group, after, limit, bodies, leads)?))
        };
        self.read(line, seal).await
    }

    pub(crate) fn seal(&self, unsealed: &Unsealed) -> Option<Frame> {
        let host = &self.all.node.signing_key();
        Frame::seal(self.group, self.epoch(), unsealed.outgoing(), host)
    }

    fn gather(
        &self,
        group: &GroupReader,
        after: Seq,
        limit: u32,
        bodies: bool,
        leads: bool,
    ) -> Result<Unsealed, Problem> {
        let (_, entries) = group.log(after, limit as usize).map_err(unreadable)?;
        let bodies = match bodies {
            true => (self.all.bodies).at_hand(self.shard, self.group, entries.entries(), leads),
            false => Vec::new(),
        };
        Ok(Unsealed { entries, bodies })
    }

    /// Does `work` on a thread that may wait for the disk.
    async fn read<T: Send + 'static>(
        &self,
        line: Line<'_>,
        work: impl FnOnce(&Self, &GroupReader) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let (turns, replica) = (&self.all.turns, self.clone());
        turns.run(line, move || replica.read_now(work)).await?
    }

    /// Does `work`, and throws its result away if the replica came into doubt meanwhile.
    fn read_now<T>(
        &self,
        work: impl FnOnce(&Self, &GroupReader) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let group = self.all.node.machine().group(self.shard, self.group);
        let result = work(self, &group.map_err(unreadable)?);
        if !self.all.node.route(self.shard).answers {
            return Err(unreadable("it is being rebuilt"));
        }
        result
    }
}

/// The posts of a page that may be shown and have no body.
fn lacking(page: &mut Posts) -> impl Iterator<Item = (BodyRef, &mut PostView)> {
    let posts = page.posts.iter_mut();
    let posts = posts.filter(|post| post.status == PostStatus::Unavailable);
    posts.map(|post| {
        let (uri, cid) = (post.uri, post.cid);
        (BodyRef { uri, cid }, post)
    })
}

/// Gives those posts the bodies that are their current versions'.
fn fill(page: &mut Posts, bodies: Vec<Body>) {
    let named = |Body { uri, bytes, .. }| {
        let cid = Cid::of(&bytes);
        (BodyRef { uri, cid }, bytes)
    };
    let mut bodies: HashMap<_, _> = bodies.into_iter().map(named).collect();
    for (reference, post) in lacking(page) {
        if let Some(body) = bodies.remove(&reference) {
            post.fill(body);
        }
    }
}

pub(super) fn unreadable(cause: impl Display) -> Problem {
    ProblemCode::Unavailable.because(format!(
        "this node cannot read its replica of the group ({cause}); try again soon, or try another"
    ))
}
