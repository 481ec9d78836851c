//! Moving shards until they are where they should be. It runs on every node, and acts only on the
//! catalog's leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::wire::{Problem, ProblemCode};
use hearth_replica::catalog::{Amendment, Catalog, Change, Duty, Health, Samples, balance};
use hearth_replica::{NodeId, ShardId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::census::{Census, Laggards, Question, QuestionOnward};
use super::door::Door;
use super::load::Meter;
use crate::Config;
use crate::admission::Admission;
use crate::bodies::Bodies;
use crate::node::{Newcomers, Node, Observer};

const SECOND: Duration = Duration::from_secs(1);
/// The time between rounds while shards are on the move.
const BUSY_ROUND: Duration = Duration::from_millis(200);
const AMEND_WAIT: Duration = Duration::from_secs(10);
const NO_MAJORITY: &str = "the catalog has no majority; see `hearth cluster status`, and try again";

/// Since when each node has been stalled in every round.
type Stalls = BTreeMap<NodeId, Instant>;

/// What the catalog's leader keeps from round to round.
#[derive(Default)]
struct Memory {
    stalls: Stalls,
    samples: Samples,
    sampled: Option<Instant>,
}

pub(crate) struct Steward {
    pub(super) node: Arc<Node>,
    pub(super) bodies: Arc<Bodies>,
    pub(super) door: Door,
    pub(super) meter: Arc<Meter>,
    /// For how long each node has had no link to this one.
    away_s: Mutex<BTreeMap<NodeId, u32>>,
    pub(super) laggards: Mutex<Laggards>,
}

impl Steward {
    /// It must be called inside the server's runtime.
    pub(crate) fn start(
        node: &Arc<Node>,
        bodies: Arc<Bodies>,
        admission: Arc<Admission>,
        config: &Config,
    ) -> (Arc<Self>, Newcomers) {
        let steward = Arc::new(Self {
            node: node.clone(),
            bodies,
            door: Door::new(config),
            meter: Arc::new(Meter::new()),
            away_s: Mutex::default(),
            laggards: Mutex::default(),
        });
        let this = steward.clone();
        (node.peers()).on_request(move |_, Question| this.clone().answer());
        let via = node.clone();
        node.peers().on_request(move |_, QuestionOnward(to)| {
            let via = via.clone();
            async move { via.peers().ask(to, &Question).await.ok() }
        });
        tokio::spawn(steward.clone().count_seconds(admission));
        tokio::spawn(steward.clone().run());
        tokio::spawn(steward.clone().publish_address());
        (steward.clone(), steward.open_door())
    }

    pub(crate) fn observer(&self) -> Arc<dyn Observer> {
        self.meter.clone()
    }

    pub(super) fn away_s(&self, node: NodeId) -> u32 {
        self.away_s.lock().get(&node).copied().unwrap_or(0)
    }

    /// For a node that has answered, and may be gone again before the next second is counted.
    pub(super) fn note_back(&self, node: NodeId) {
        self.away_s.lock().remove(&node);
    }

    /// Time for which this node was itself frozen or cut off counts against no other.
    async fn count_seconds(self: Arc<Self>, admission: Arc<Admission>) {
        loop {
            sleep(SECOND).await;
            self.meter.end_second(admission.load().draining);
            let is_in_touch = self.node.route(ShardId::CATALOG).leader.is_some();
            let (catalog, linked) = (self.node.catalog(), self.node.peers().linked());
            let away = catalog.nodes().keys();
            let away = away.filter(|node| **node != self.node.id() && !linked.contains(node));
            let mut away_s = self.away_s.lock();
            let count = |node| away_s.get(node).unwrap_or(&0) + u32::from(is_in_touch);
            *away_s = away.map(|node| (*node, count(node))).collect();
        }
    }

    async fn run(self: Arc<Self>) {
        let (mut is_moving, mut memory) = (false, Memory::default());
        loop {
            let leads = self.node.route(ShardId::CATALOG).leader == Some(self.node.id());
            if !leads {
                memory = Memory::default();
            }
            is_moving = leads && self.round(is_moving, &mut memory).await;
            sleep(if is_moving { BUSY_ROUND } else { SECOND }).await;
        }
    }

    /// Has the catalog say which nodes are slow. In a surge a node's own crowd may be what slows it.
    fn rate_nodes(&self, census: &Census, memory: &mut Memory) {
        if census.outlook.surge || memory.sampled.is_some_and(|at| at.elapsed() < SECOND) {
            return;
        }
        memory.sampled = Some(Instant::now());
        for change in memory.samples.take(&census.catalog, &census.efforts) {
            if let Change::Rate(node, percent) = change {
                tracing::info!(%node, percent, "a node's time for the same work has changed");
            }
            self.node.change_catalog(change);
        }
    }

    /// Asks for the next changes, and says whether any are under way.
    async fn round(&self, is_moving: bool, memory: &mut Memory) -> bool {
        let mut census = self.census().await;
        self.rate_nodes(&census, memory);
        let stalls = &mut memory.stalls;
        census.outlook.is_moving = is_moving;
        let stalled = (census.outlook.nodes.iter()).filter(|it| *it.1 == Health::Stalled);
        let since = |node| stalls.get(node).copied().unwrap_or_else(Instant::now);
        *stalls = stalled.map(|(node, _)| (*node, since(node))).collect();
        let lasted = stalls
            .iter()
            .map(|(node, at)| (*node, at.elapsed().as_secs() as u32));
        census.outlook.stalled_s = lasted.collect();
        let catalog = &census.catalog;
        let mut changes = balance(catalog, &census.outlook);
        for change in &changes {
            if let Change::Move(shard, placement, lenders) = change {
                let (from, to) = (&catalog.placements()[shard].nodes, &placement.nodes);
                let heat = census.outlook.heats.get(shard);
                tracing::info!(%shard, ?from, ?to, ?lenders, heat, "moving a shard");
            }
        }
        let has_heard = |node, newcomer| census.newest.get(&node) >= Some(&newcomer);
        if let Some(newcomer) = catalog.to_introduce(has_heard) {
            let introduction = Amendment::Introduce(newcomer);
            changes.push(Change::Amend(catalog.revision(), introduction));
        }
        // A node that no placement names goes on voting until its shards have settled.
        if changes.is_empty() && census.settled() == census.living() {
            let removal = |node| Amendment::Assign(node, Duty::Removed);
            let leaving = catalog.with_duty(Duty::Leaving);
            let ready = Vec::from_iter(leaving.filter(|it| catalog.check(&removal(*it)).is_ok()));
            for node in ready {
                let is_stuck = census.erasing.get(&node).is_some_and(|it| it.is_stuck);
                if is_stuck || self.bodies.dismiss(node, catalog.revision()).await {
                    changes.push(Change::Amend(catalog.revision(), removal(node)));
                    break;
                }
            }
        }
        for change in &changes {
            self.node.change_catalog(change.clone());
        }
        let is_done = |now: &Arc<Catalog>| !changes.iter().any(|change| now.lacks(change));
        let mut catalogs = self.node.watch_catalog();
        drop(timeout(AMEND_WAIT, catalogs.wait_for(is_done)).await);
        // To part hot shards begins no evening out.
        let is_hot = |it: &Change| matches!(it, Change::Move(it, ..) if census.outlook.is_hot(*it));
        !changes.iter().all(is_hot)
            || is_moving && (!changes.is_empty() || census.settled() < census.leaders.len())
    }

    /// Records the folder that `node` runs on now as its own.
    pub(super) async fn adopt(&self, node: NodeId) -> Result<(), Problem> {
        let answer = self.node.peers().ask(node, &Question).await;
        let away = || ProblemCode::Unavailable.because(format!("node {node} does not answer"));
        let folder = answer.ok().and_then(|it| it.folder).ok_or_else(away)?;
        let mut catalogs = self.node.watch_catalog();
        self.node.change_catalog(Change::AdoptFolder(node, folder));
        let adopted = catalogs.wait_for(|it| it.folder(node) == Some(folder));
        match timeout(AMEND_WAIT, adopted).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(ProblemCode::Unavailable.because(NO_MAJORITY)),
        }
    }

    /// Makes the amendment that `draft` gives for the current catalog, and gives the new catalog.
    pub(super) async fn amend(
        &self,
        draft: impl Fn(&Catalog) -> Amendment,
    ) -> Result<Arc<Catalog>, Problem> {
        let mut catalogs = self.node.watch_catalog();
        let amend = async {
            loop {
                if self.node.confirm(ShardId::CATALOG).await.is_err() {
                    sleep(BUSY_ROUND).await;
                    continue;
                }
                let catalog = self.node.catalog();
                let (revision, amendment) = (catalog.revision(), draft(&catalog));
                if catalog.shows(&amendment) {
                    return Ok(catalog);
                }
                let refuse = |why| ProblemCode::InvalidRequest.because(format!("{why}"));
                catalog.check(&amendment).map_err(refuse)?;
                (self.node).change_catalog(Change::Amend(revision, amendment));
                drop(catalogs.wait_for(|now| now.revision() > revision).await);
            }
        };
        let amended = timeout(AMEND_WAIT, amend).await;
        amended.unwrap_or_else(|_| Err(ProblemCode::Unavailable.because(NO_MAJORITY)))
    }
}
