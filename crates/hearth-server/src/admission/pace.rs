//! Pacing a crowded group's backlog to what its readers can be sent.
//!
//! Each entry is copied to every reader, so a backlog that the replicas could take in a second might
//! leave thousands of readers a minute behind. Nodes tell each other which groups have a crowd, and
//! each lets through its part of the backlog that the crowd can bear. The rest waits in the queue.
//! Only edits that are saved use up the pace, and what one node leaves unused goes to the others.
//!
//! Queued retractions and short backlogs go first, and have a least pace of their own however late the readers are.
//! They are paced all the same, since a storm brings thousands, and live retractions would stand behind them.
//!
//! The pace starts low. A storm is at its worst in its first seconds, and readers can only say that
//! they are behind once they are.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hearth_core::GroupId;
use hearth_core::wire::{AttachedBody, Audience};
use hearth_replica::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::node::{Message, Node};

/// The copies of backlog entries that one server or relay is asked to send each second. At more, sockets fill
/// before their readers can say so, and every send gets dearer. See `journal/storm-drain.md`.
const COPIES_PER_SECOND: f64 = 15e6;
/// The most backlog entries that one of a crowd is asked to take each second: about 20 Mbit.
const ENTRIES_PER_SECOND: f64 = 10e3;
/// The same while anyone takes only some channels. An eighth of them fits beside a live event on a phone's line.
const PARTIAL_ENTRIES_PER_SECOND: f64 = 3.5e3;
/// Without such a reader, a group with fewer than this on any one server or relay is not paced.
const CROWD_READERS: u32 = 50;
/// How often nodes tell each other of their crowds.
const NEWS_PERIOD: Duration = Duration::from_millis(50);
/// A limit that has not changed is repeated once in so many periods.
const REPEAT_PERIODS: usize = 10;
/// A crowd is forgotten this long after the last news of it, which outlasts a failover.
const NEWS_LASTS: Duration = Duration::from_secs(3);
/// Another node counts as draining a group for this long after it last said so.
const DRAINING_LASTS: Duration = Duration::from_millis(500);
/// How long the pace takes to rise, and the part of it that it starts at.
const RISE: Duration = Duration::from_secs(12);
const FIRST_PART: f64 = 0.25;
/// The least pace of queued retractions and short backlogs, and the most of the whole that they take from the rest.
const PROMPT_PER_SECOND: f64 = 1_500.0;
const PROMPT_PART: f64 = 0.875;
/// It starts anew once no node has been offered backlog for this long.
const LULL: Duration = Duration::from_secs(5);
/// How far a group may fall behind its pace between two turns, and still make that up.
const BURST: Duration = Duration::from_millis(40).saturating_add(LUMP);

/// A group that has been held back is let through again only once it may have this much at once. Otherwise each of
/// its runs would make a command.
const LUMP: Duration = Duration::from_millis(12);

/// What a run counts for. The pace is in edits of the usual size, so long texts count for more.
pub(super) fn weight_of(edits: usize, bodies: &[AttachedBody]) -> usize {
    /// What an entry takes in a compact frame without its body, and on average with it.
    const ROW_BYTES: usize = 35;
    const USUAL_BYTES: usize = 140;
    let body_bytes: usize = bodies.iter().map(|it| it.bytes.len()).sum();
    edits.max((edits * ROW_BYTES + body_bytes) / USUAL_BYTES)
}

/// Crowded groups, each with the backlog edits a second that its readers can be sent.
#[derive(Serialize, Deserialize)]
struct Crowds(Vec<(GroupId, f64)>);

impl Message for Crowds {
    const NAME: &str = "crowds";
}

/// The crowded groups whose backlog a node is being offered, each with the edits a second that it
/// lets through.
#[derive(Serialize, Deserialize)]
struct Draining(Vec<(GroupId, f64)>);

impl Message for Draining {
    const NAME: &str = "draining";
}

/// Which of a group's backlogs wait, since it is ahead of its pace.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Waiting {
    /// Retractions, moderation and short backlogs may still go.
    Long,
    All,
}

struct Pace {
    /// What each node last said that the whole cluster may let through each second, and when.
    limits: HashMap<NodeId, (f64, Instant)>,
    /// What each other node last said that it lets through each second, and when.
    others: HashMap<NodeId, (f64, Instant)>,
    /// Since when some node has been offered backlog, and when one last was.
    spell: Option<(Instant, Instant)>,
    /// When this node last was.
    offered: Option<Instant>,
    /// The edits that it has let through since its last news, and their recent number a second.
    passed: (f64, f64),
    /// The edits that were let through have taken up the time until this.
    spent_until: Instant,
    /// The same for those that are prompt.
    prompt_until: Instant,
}

impl Pace {
    /// What must wait, if anything.
    fn wait(&self, now: Instant) -> Option<Waiting> {
        match (self.prompt_until > now, self.spent_until > now) {
            (true, true) => Some(Waiting::All),
            (false, true) => Some(Waiting::Long),
            (_, false) => None,
        }
    }

    fn note_offer(&mut self, now: Instant) {
        self.offered = Some(now);
        self.prolong_spell(now);
    }

    fn prolong_spell(&mut self, now: Instant) {
        let going_on = self.spell.filter(|(_, last)| now - *last < LULL);
        self.spell = Some((going_on.map_or(now, |(since, _)| since), now));
    }

    /// The time that `edits` take up on this node. It has an equal part, or what it has been using and an equal part
    /// of what nobody uses. If each could take all of that, they would take it at the same moment.
    fn cost(&self, edits: usize, is_prompt: bool, now: Instant) -> Duration {
        let limits = self.limits.values().map(|(limit, _)| *limit);
        let age = self.spell.map_or(Duration::ZERO, |(since, _)| now - since);
        let part = age.div_duration_f64(RISE).clamp(FIRST_PART, 1.0);
        let all = limits.fold(ENTRIES_PER_SECOND, f64::min) * part;
        let all = all.max(if is_prompt { PROMPT_PER_SECOND } else { 0.0 });
        let others = (self.others.values()).filter(|(_, at)| now - *at < DRAINING_LASTS);
        let (nodes, taken) = others.fold((1.0, 0.0), |sum, it| (sum.0 + 1.0, sum.1 + it.0));
        let own = self.passed.1.clamp(0.0, all);
        let grown = own + (all - own - taken) / nodes;
        Duration::from_secs_f64(edits as f64 / f64::max(all / nodes, grown))
    }
}

/// The backlog edits a second that an audience can be sent, if it is a crowd.
fn limit_for(audience: &Audience) -> Option<(GroupId, f64)> {
    let usual = (COPIES_PER_SECOND / f64::from(audience.readers)).min(ENTRIES_PER_SECOND);
    let mut limit = usual * f64::from(audience.room) / 100.0;
    // A late crowd and a phone each set a bound. Their product would give way twice over.
    if audience.partial {
        limit = limit.min(PARTIAL_ENTRIES_PER_SECOND);
    }
    (audience.partial || audience.readers >= CROWD_READERS).then_some((audience.group, limit))
}

/// The pace of each crowded group on this node.
#[derive(Default)]
pub(super) struct Pacer(Mutex<HashMap<GroupId, Pace>>);

impl Pacer {
    /// Exchanges news with the other nodes. `audiences` gives the groups that this node's feeds send.
    pub(super) fn start(
        node: &Arc<Node>,
        audiences: impl Fn() -> Vec<Audience> + Send + 'static,
    ) -> Arc<Self> {
        let pacer = Arc::new(Self::default());
        let this = pacer.clone();
        node.peers().on_message(move |from, Crowds(crowds)| {
            this.hear(from, &crowds, Instant::now());
        });
        let this = pacer.clone();
        node.peers().on_message(move |from, Draining(groups)| {
            this.hear_draining(from, &groups, Instant::now());
        });
        let (this, node) = (pacer.clone(), node.clone());
        tokio::spawn(async move {
            let mut told = HashMap::default();
            for period in (0..REPEAT_PERIODS).cycle() {
                tokio::time::sleep(NEWS_PERIOD).await;
                let draining = this.draining(Instant::now());
                if !draining.is_empty() {
                    let peers = node.peers();
                    peers.send_to_all(peers.linked(), &Draining(draining));
                }
                if period == 0 {
                    told.clear();
                    this.forget(Instant::now());
                }
                let mut crowds: Vec<_> = audiences().iter().filter_map(limit_for).collect();
                crowds.retain(|&(group, limit)| told.insert(group, limit) != Some(limit));
                if !crowds.is_empty() {
                    let nodes = node.peers().linked().into_iter().chain([node.id()]);
                    node.peers().send_to_all(nodes, &Crowds(crowds));
                }
            }
        });
        pacer
    }

    fn hear(&self, node: NodeId, crowds: &[(GroupId, f64)], now: Instant) {
        let mut paces = self.0.lock();
        for &(group, limit) in crowds {
            let pace = paces.entry(group).or_insert_with(|| Pace {
                limits: HashMap::default(),
                others: HashMap::default(),
                spell: None,
                offered: None,
                passed: (0.0, 0.0),
                spent_until: now,
                prompt_until: now,
            });
            pace.limits.insert(node, (limit, now));
        }
    }

    fn hear_draining(&self, node: NodeId, groups: &[(GroupId, f64)], now: Instant) {
        let mut paces = self.0.lock();
        for (group, per_second) in groups {
            if let Some(pace) = paces.get_mut(group) {
                pace.others.insert(node, (*per_second, now));
                pace.prolong_spell(now);
            }
        }
    }

    /// This node's news. It is asked for once in each period.
    fn draining(&self, now: Instant) -> Vec<(GroupId, f64)> {
        let news = |(group, pace): (&GroupId, &mut Pace)| {
            let (edits, per_second) = &mut pace.passed;
            *per_second += (std::mem::take(edits) / NEWS_PERIOD.as_secs_f64() - *per_second) / 4.0;
            (now - pace.offered? < DRAINING_LASTS).then_some((*group, per_second.max(0.0)))
        };
        self.0.lock().iter_mut().filter_map(news).collect()
    }

    fn forget(&self, now: Instant) {
        self.0.lock().retain(|_, pace| {
            pace.limits.retain(|_, (_, at)| now - *at < NEWS_LASTS);
            !pace.limits.is_empty()
        });
    }

    /// Whether `group` has a crowd.
    pub(super) fn paces(&self, group: &GroupId) -> bool {
        self.0.lock().contains_key(group)
    }

    /// The groups that are ahead of their pace.
    pub(super) fn ahead(&self, now: Instant) -> HashMap<GroupId, Waiting> {
        let ahead = |(group, pace): (&GroupId, &mut Pace)| {
            let waiting = pace.wait(now - LUMP)?;
            pace.note_offer(now);
            Some((*group, waiting))
        };
        self.0.lock().iter_mut().filter_map(ahead).collect()
    }

    /// Counts backlog that is let through. Says what must now wait.
    pub(super) fn take(
        &self,
        group: GroupId,
        edits: usize,
        is_prompt: bool,
        now: Instant,
    ) -> Option<Waiting> {
        let mut paces = self.0.lock();
        let pace = paces.get_mut(&group)?;
        pace.note_offer(now);
        let (mut cost, earliest) = (pace.cost(edits, is_prompt, now), now - BURST);
        if is_prompt {
            pace.prompt_until = pace.prompt_until.max(earliest) + cost;
            cost = cost.mul_f64(PROMPT_PART);
        }
        pace.spent_until = pace.spent_until.max(earliest) + cost;
        pace.passed.0 += edits as f64;
        pace.wait(now)
    }

    /// Takes back the time of edits that were let through and made no entry.
    pub(super) fn refund(&self, group: GroupId, edits: usize, now: Instant) {
        if let Some(pace) = self.0.lock().get_mut(&group) {
            let earlier = pace.spent_until.checked_sub(pace.cost(edits, false, now));
            pace.passed.0 -= edits as f64;
            pace.spent_until = earlier.unwrap_or(pace.spent_until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT: GroupId = GroupId([1; 20]);

    const NODE: NodeId = NodeId(1);
    const SECOND: Duration = Duration::from_secs(1);

    /// The edits that get through in one second, when 100 are offered each millisecond.
    fn passed(pacer: &Pacer, group: GroupId, start: Instant, refunded: bool) -> usize {
        let passes = |ms: &u64| {
            let now = start + Duration::from_millis(*ms);
            let passes = !pacer.ahead(now).contains_key(&group);
            if passes {
                pacer.take(group, 100, false, now);
            }
            if passes && refunded {
                pacer.refund(group, 100, now);
            }
            passes
        };
        (0..1000).filter(passes).count() * 100
    }

    /// A pacer that has reached the full pace of 6,000 edits a second, and the time.
    fn at_full_pace() -> (Pacer, Instant) {
        let (pacer, mut now) = (Pacer::default(), Instant::now());
        for _ in 0..=RISE.as_secs() {
            pacer.take(HOT, 0, false, now);
            now += SECOND;
            pacer.hear(NODE, &[(HOT, 6000.0)], now);
        }
        (pacer, now)
    }

    #[test]
    fn only_a_crowded_groups_backlog_is_paced_and_only_while_the_crowd_stays() {
        let (pacer, start) = at_full_pace();
        pacer.hear(NodeId(2), &[(HOT, 9000.0)], start);
        assert_eq!(passed(&pacer, HOT, start, false), 6300);
        assert_eq!(passed(&pacer, GroupId([2; 20]), start, false), 100_000);
        pacer.forget(start + NEWS_LASTS);
        assert_eq!(passed(&pacer, HOT, start + NEWS_LASTS, false), 100_000);
    }

    #[test]
    fn the_pace_starts_low_and_again_after_a_lull() {
        let (pacer, start) = (Pacer::default(), Instant::now());
        pacer.hear(NODE, &[(HOT, 10e3)], start);
        let seconds = [0, 2, 5, 9, 13, 14, 24];
        let rates = seconds.map(|it| passed(&pacer, HOT, start + it * SECOND, false) / 500);
        assert_eq!(rates, [5, 5, 9, 16, 20, 20, 5]);
    }

    #[test]
    fn queued_retractions_are_paced_but_neither_late_readers_nor_a_long_run_holds_them_up() {
        for (limit, expected) in [(6000.0, 6000..7500), (10.0, 1500..1600)] {
            let (pacer, start) = at_full_pace();
            pacer.hear(NODE, &[(HOT, limit)], start);
            pacer.take(HOT, 100, false, start);
            let mut passed = 0;
            for now in (0..1000).map(|ms| start + Duration::from_millis(ms)) {
                while pacer.ahead(now).get(&HOT) != Some(&Waiting::All) {
                    pacer.take(HOT, 1, true, now);
                    passed += 1;
                }
            }
            assert!(expected.contains(&passed), "{passed}");
        }
    }

    #[test]
    fn a_node_has_an_equal_part_of_the_pace_and_grows_into_what_nobody_uses() {
        let (pacer, now) = at_full_pace();
        let rate = |own, taken, at| {
            pacer.hear_draining(NodeId(2), &[(HOT, taken)], now);
            let mut paces = pacer.0.lock();
            let pace = paces.get_mut(&HOT).unwrap();
            pace.passed.1 = own;
            (30_000.0 / pace.cost(30_000, false, at).as_secs_f64()).round()
        };
        // Two that are both idle may not both take it all.
        assert_eq!([0.0, 6000.0].map(|it| rate(0.0, it, now)), [3000.0; 2]);
        let growing = [3000.0, 4000.0, 5000.0].map(|it| rate(it, 1000.0, now));
        assert_eq!(growing, [4000.0, 4500.0, 5000.0]);
        assert_eq!(rate(0.0, 3000.0, now + DRAINING_LASTS), 6000.0);
    }

    #[test]
    fn a_small_crowd_is_sent_no_more_than_one_reader_can_take_and_a_late_one_less() {
        let group = HOT;
        let limit = |(readers, room), partial| {
            let audience = Audience {
                group,
                readers,
                room,
                partial,
            };
            Some(limit_for(&audience)?.1)
        };
        let limits = [(49, 100), (50, 100), (5000, 100), (5000, 25)].map(|it| limit(it, false));
        assert_eq!(limits, [None, Some(10e3), Some(3e3), Some(750.0)]);
        let with_a_phone = [(1, 100), (10_000, 100)].map(|it| limit(it, true));
        assert_eq!(with_a_phone, [Some(3.5e3), Some(1500.0)]);
        let late_with_a_phone = [(300, 50), (300, 10)].map(|it| limit(it, true));
        assert_eq!(late_with_a_phone, [Some(3.5e3), Some(1e3)]);
    }

    #[test]
    fn long_texts_count_by_their_bytes() {
        let weight = |size_bytes| {
            let bytes = vec![0; size_bytes].into();
            weight_of(
                10,
                &vec![
                    AttachedBody {
                        edit: 0,
                        bytes,
                        uncached: false
                    };
                    10
                ],
            )
        };
        assert_eq!([0, 100, 4165].map(weight), [10, 10, 300]);
    }

    #[test]
    fn edits_that_are_not_saved_use_up_nothing() {
        let (pacer, start) = at_full_pace();
        assert_eq!(passed(&pacer, HOT, start, true), 100_000);
    }
}
