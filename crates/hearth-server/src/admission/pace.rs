//! Pacing a crowded group's backlog to what its readers can be sent.
//!
//! Each entry is copied to every reader, so a backlog that the replicas could take in a second might
//! leave thousands of readers a minute behind. Nodes tell each other which groups have a crowd, and
//! each lets through its part of the backlog that the crowd can bear. The rest stays in its outbox,
//! with a delay that spreads it out. Only edits that are saved use up the pace. A node that is offered
//! none of the backlog, as after a restart, leaves its part to the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_replica::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::node::{Message, Node};

/// The copies of backlog entries that one server or relay is asked to send each second.
const COPIES_PER_SECOND: f64 = 15e6;
/// The most backlog entries that one of a crowd is asked to take each second: about 20 Mbit.
const ENTRIES_PER_SECOND: f64 = 10e3;
/// A group with fewer readers than this on any one server or relay is not paced.
const CROWD_READERS: usize = 50;
/// How often nodes tell each other of their crowds.
const NEWS_PERIOD: Duration = Duration::from_millis(250);
/// A crowd is forgotten this long after the last news of it, which outlasts a failover.
const NEWS_LASTS: Duration = Duration::from_secs(3);
/// A node counts as draining a group for this long after it was last offered its backlog.
const DRAINING_LASTS: Duration = Duration::from_secs(1);
/// How far ahead of its pace a group may get.
const BURST: Duration = Duration::from_millis(20);
/// The longest that a sender is told to wait.
const LONGEST_DELAY: Duration = Duration::from_secs(4);

/// Groups, each with the most readers that one server or relay sends it to.
#[derive(Serialize, Deserialize)]
struct Crowds(Vec<(GroupId, usize)>);

impl Message for Crowds {
    const NAME: &str = "crowds";
}

/// The crowded groups whose backlog a node is being offered.
#[derive(Serialize, Deserialize)]
struct Draining(Vec<GroupId>);

impl Message for Draining {
    const NAME: &str = "draining";
}

struct Pace {
    /// The edits that the whole cluster may let through each second.
    per_second: f64,
    /// The nodes that could be draining the group.
    nodes: u32,
    /// Since when this node has been, and when it last was.
    offered: Option<(Instant, Instant)>,
    /// When each other node last said that it was.
    others: HashMap<NodeId, Instant>,
    heard: Instant,
    /// The edits that were let through have taken up the time until this.
    spent_until: Instant,
    /// Those that were turned away will take up the time until this.
    promised_until: Instant,
}

impl Pace {
    fn draining_since(&self, now: Instant) -> Option<Instant> {
        let (since, last) = self.offered?;
        (now - last < DRAINING_LASTS).then_some(since)
    }

    /// The time that `edits` take up on this node. When a storm begins, the others' news is still
    /// on its way, so all are taken to be draining.
    fn cost(&self, edits: usize, now: Instant) -> Duration {
        let others = self
            .others
            .values()
            .filter(|at| now - **at < DRAINING_LASTS);
        let sharers = match self.draining_since(now) {
            Some(since) if now - since > DRAINING_LASTS => 1 + others.count() as u32,
            _ => self.nodes,
        };
        Duration::from_secs_f64(f64::from(sharers) * edits as f64 / self.per_second)
    }
}

/// The pace of each crowded group on this node.
#[derive(Default)]
pub(super) struct Pacer(Mutex<HashMap<GroupId, Pace>>);

impl Pacer {
    /// Exchanges news with the other nodes. `audiences` gives the groups that this node's feeds send.
    pub(super) fn start(
        node: &Arc<Node>,
        audiences: impl Fn() -> Vec<(GroupId, usize)> + Send + 'static,
    ) -> Arc<Self> {
        let pacer = Arc::new(Self::default());
        let (this, peers) = (pacer.clone(), node.peers().clone());
        node.peers().on_message(move |_, Crowds(crowds)| {
            this.hear(&crowds, peers.linked().len() + 1, Instant::now());
        });
        let this = pacer.clone();
        node.peers().on_message(move |from, Draining(groups)| {
            this.hear_draining(from, &groups, Instant::now());
        });
        let (this, node) = (pacer.clone(), node.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(NEWS_PERIOD).await;
                this.forget(Instant::now());
                let draining = this.draining(Instant::now());
                if !draining.is_empty() {
                    let peers = node.peers();
                    peers.send_to_all(peers.linked(), &Draining(draining));
                }
                let mut crowds = audiences();
                crowds.retain(|(_, readers)| *readers >= CROWD_READERS);
                if !crowds.is_empty() {
                    let nodes = node.peers().linked().into_iter().chain([node.id()]);
                    node.peers().send_to_all(nodes, &Crowds(crowds));
                }
            }
        });
        pacer
    }

    /// Takes news of crowds, whose pace `nodes` nodes share. The largest recent crowd counts.
    fn hear(&self, crowds: &[(GroupId, usize)], nodes: usize, now: Instant) {
        let mut paces = self.0.lock();
        for &(group, readers) in crowds {
            let per_second = (COPIES_PER_SECOND / readers as f64).min(ENTRIES_PER_SECOND);
            let pace = paces.entry(group).or_insert(Pace {
                per_second,
                nodes: 0,
                offered: None,
                others: HashMap::default(),
                heard: now,
                spent_until: now,
                promised_until: now,
            });
            pace.nodes = nodes as u32;
            if per_second <= pace.per_second || now - pace.heard > NEWS_LASTS / 2 {
                (pace.per_second, pace.heard) = (per_second, now);
            }
        }
    }

    fn hear_draining(&self, node: NodeId, groups: &[GroupId], now: Instant) {
        let mut paces = self.0.lock();
        for group in groups {
            paces
                .get_mut(group)
                .map(|pace| pace.others.insert(node, now));
        }
    }

    fn draining(&self, now: Instant) -> Vec<GroupId> {
        let paces = self.0.lock();
        let draining = paces.iter().filter(|it| it.1.draining_since(now).is_some());
        draining.map(|(group, _)| *group).collect()
    }

    fn forget(&self, now: Instant) {
        self.0
            .lock()
            .retain(|_, pace| now - pace.heard < NEWS_LASTS);
    }

    /// Lets backlog through, or says how long it should wait.
    pub(super) fn take(&self, group: GroupId, edits: usize, now: Instant) -> Result<(), Duration> {
        let mut paces = self.0.lock();
        let Some(pace) = paces.get_mut(&group) else {
            return Ok(());
        };
        pace.offered = Some((pace.draining_since(now).unwrap_or(now), now));
        let needed = pace.cost(edits, now);
        if pace.spent_until <= now + BURST {
            pace.spent_until = pace.spent_until.max(now) + needed;
            return Ok(());
        }
        let turn = pace.promised_until.max(pace.spent_until);
        pace.promised_until = (turn + needed).min(now + LONGEST_DELAY);
        Err(turn - now)
    }

    /// Takes back the time of edits that were let through and made no entry.
    pub(super) fn refund(&self, group: GroupId, edits: usize) {
        if let Some(pace) = self.0.lock().get_mut(&group) {
            let earlier = pace
                .spent_until
                .checked_sub(pace.cost(edits, Instant::now()));
            pace.spent_until = earlier.unwrap_or(pace.spent_until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT: GroupId = GroupId([1; 20]);

    /// The edits that get through in one second, when 100 are offered each millisecond.
    fn passed(pacer: &Pacer, group: GroupId, start: Instant, refunded: bool) -> usize {
        let passes = |ms: &u64| {
            let passes = pacer
                .take(group, 100, start + Duration::from_millis(*ms))
                .is_ok();
            if passes && refunded {
                pacer.refund(group, 100);
            }
            passes
        };
        (0..1000).filter(passes).count() * 100
    }

    #[test]
    fn only_a_crowded_groups_backlog_is_paced_and_only_while_the_crowd_stays() {
        let (pacer, start) = (Pacer::default(), Instant::now());
        pacer.hear(&[(HOT, 2500), (HOT, 100)], 3, start);
        assert_eq!(passed(&pacer, HOT, start, false), 2100);
        assert_eq!(passed(&pacer, GroupId([2; 20]), start, false), 100_000);
        pacer.forget(start + NEWS_LASTS);
        assert_eq!(passed(&pacer, HOT, start + NEWS_LASTS, false), 100_000);
    }

    #[test]
    fn a_node_that_is_offered_no_backlog_leaves_its_part_to_the_others() {
        let (pacer, start) = (Pacer::default(), Instant::now());
        pacer.hear(&[(HOT, 2500)], 3, start);
        let rates = [0, 1, 2, 3].map(|second| {
            let now = start + Duration::from_secs(second);
            if second < 3 {
                pacer.hear_draining(NodeId(2), &[HOT], now);
            }
            (passed(&pacer, HOT, now, false) + 500) / 1000
        });
        assert_eq!(rates, [2, 3, 3, 6]);
    }

    #[test]
    fn a_small_crowd_is_sent_no_more_than_one_reader_can_take() {
        let (pacer, start) = (Pacer::default(), Instant::now());
        pacer.hear(&[(HOT, CROWD_READERS)], 1, start);
        assert_eq!(passed(&pacer, HOT, start, false), 10_200);
    }

    #[test]
    fn edits_that_are_not_saved_use_up_nothing() {
        let (pacer, start) = (Pacer::default(), Instant::now());
        pacer.hear(&[(HOT, 2500)], 3, start);
        assert_eq!(passed(&pacer, HOT, start, true), 100_000);
    }

    #[test]
    fn those_who_are_turned_away_are_given_turns_one_after_another() {
        let (pacer, now) = (Pacer::default(), Instant::now());
        pacer.hear(&[(HOT, 5000)], 3, now);
        let waits = [(); 3].map(|()| pacer.take(HOT, 100, now).err().map(|wait| wait.as_millis()));
        assert_eq!(waits, [None, Some(100), Some(200)]);
    }
}
