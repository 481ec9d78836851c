//! Pacing a crowded group's backlog to what its readers can be sent.
//!
//! Each entry is copied to every reader, so a backlog that the replicas could take in a second might
//! leave thousands of readers a minute behind. Nodes tell each other which groups have a crowd, and
//! each lets through its part of the backlog that the crowd can bear. The rest stays in its outbox,
//! with a delay that spreads it out. Only edits that are saved use up the pace.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;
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

struct Pace {
    /// The time that one edit takes up.
    edit: Duration,
    heard: Instant,
    /// The edits that were let through have taken up the time until this.
    spent_until: Instant,
    /// Those that were turned away will take up the time until this.
    promised_until: Instant,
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
        let (this, node) = (pacer.clone(), node.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(NEWS_PERIOD).await;
                this.forget(Instant::now());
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
            let edit = Duration::from_secs_f64(nodes as f64 / per_second);
            let pace = paces.entry(group).or_insert(Pace {
                edit,
                heard: now,
                spent_until: now,
                promised_until: now,
            });
            if edit >= pace.edit || now - pace.heard > NEWS_LASTS / 2 {
                (pace.edit, pace.heard) = (edit, now);
            }
        }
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
        let needed = pace.edit * edits as u32;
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
            let earlier = pace.spent_until.checked_sub(pace.edit * edits as u32);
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
