//! The node's clock, and what it does on each heartbeat: judging its own fitness, keeping memory
//! and the write-ahead log within their budgets, and letting each replica see to its timers.

use hearth_store::wal::Job;

use super::Consensus;
use super::config::BEAT_MS;
use super::packet::{Ailment, Fitness};
use super::replica::{HAND_OVER_MS, Replica, is_hung};
use super::writer::key;
use crate::NodeId;
use crate::catalog::Duty;

/// A longer gap between polls counts as this long. The node was frozen or starved, and heard
/// nothing because it was not listening, so it should not take its peers for dead.
const MAX_STEP_MS: u64 = 250;
/// A poll that comes this much later than was asked for shows that the node was not running.
const FREEZE_MS: u64 = 150;
/// A node crawls while this many such freezes lie within this time.
const CRAWL: (usize, u64) = (3, 2_000);
/// After a start, the peers that the node remembers get this long to show that its disk is old.
pub(super) const VOUCH_MS: u64 = 3_000;
/// So long does a node wait that has heard from none. Its disk may be from before it had any.
const ALONE_MS: u64 = 500;
/// A disk that takes this long over one job is stalled.
const DISK_STALL_MS: u64 = 1_200;
/// A machine that applies nothing for this long is stalled.
const MACHINE_STALL_MS: u64 = 5_000;
/// A node gets its shards back once it has been fit for this long.
const REST_MS: u64 = 2_000;
/// A write that takes this long, and far longer than the last ones, is taken for hung. Any peer is then better.
const SLOWEST_MS: u64 = 8_000;
/// Disks whose exchanges take this long make a verdict outlast a client's patience.
const SLOW_EXCHANGE_MS: u64 = 4_000;
/// A node counts as slow for this long after a stall.
const SLOW_FOR_MS: u64 = 15_000;
/// The batches that lagging followers share. Answers to proposals wait behind them on the link.
const CATCH_UP_BATCHES: usize = 4;
/// The most snapshots that a node fetches at once.
const MAX_FETCHES: usize = 8;
/// The most shards that a node returns to their preferred leaders on one heartbeat.
const MAX_RETURNS: usize = 4;

#[derive(Default)]
pub(super) struct Upkeep {
    /// The driver's time at the last poll.
    polled_ms: Option<u64>,
    beat_ms: u64,
    next_beat_ms: u64,
    /// The driver's time at the end of each of the last few freezes, newest last.
    frozen_ms: [Option<u64>; CRAWL.0],
    /// When the node was last unfit or replaying.
    weary_ms: u64,
    /// Until when its last stall makes it [slow](Fitness::Slow).
    slow_until_ms: u64,
    /// Whether it is about to stop.
    pub(super) leaving: bool,
}

/// The time to the next heartbeat. Heartbeats drift onto the wall clock's multiples of [`BEAT_MS`], so that one wake-up
/// takes in those of all peers. A clock that is wrong changes a gap by a tenth at most.
fn beat_gap_ms(wall_ms: u64) -> u64 {
    let gap_ms = BEAT_MS * 3 / 2 - wall_ms.wrapping_add(BEAT_MS / 2) % BEAT_MS;
    gap_ms.clamp(BEAT_MS * 9 / 10, BEAT_MS * 11 / 10)
}

impl Consensus {
    /// The time by which to poll again, if there is no input sooner.
    pub fn next_poll_ms(&self) -> u64 {
        let suspicions = self.host.peers.active().map(|(_, peer)| peer.suspect_ms);
        let timers = suspicions.chain([self.host.campaign_ms]).flatten();
        let next_ms = timers.fold(self.upkeep.next_beat_ms, u64::min);
        self.upkeep.polled_ms.unwrap_or(0) + next_ms.saturating_sub(self.host.now_ms)
    }

    /// The write-ahead log's [scrub](hearth_store::wal::Wal::scrub) has found damage.
    pub fn mend_log(&mut self) {
        self.host.writer.look = true;
    }

    /// Passes on every shard that this node leads, and takes no more, before a graceful stop.
    pub fn hand_over(&mut self) {
        self.upkeep.leaving = true;
        self.upkeep.next_beat_ms = self.host.now_ms;
    }

    /// Whether no shard is left that this node leads and another could.
    pub fn has_handed_over(&self) -> bool {
        self.replicas
            .values()
            .all(|replica| !replica.could_hand_over(&self.host))
    }

    #[expect(clippy::indexing_slicing, reason = "the array has a fixed length")]
    pub(super) fn set_clock(&mut self, now_ms: u64) {
        let late_ms =
            (self.upkeep.polled_ms).map_or(0, |_| now_ms.saturating_sub(self.next_poll_ms()));
        let last_ms = self.upkeep.polled_ms.replace(now_ms).unwrap_or(now_ms);
        let step_ms = now_ms.saturating_sub(last_ms).min(MAX_STEP_MS);
        self.host.now_ms += step_ms;
        if late_ms > FREEZE_MS {
            self.upkeep.frozen_ms.rotate_left(1);
            self.upkeep.frozen_ms[CRAWL.0 - 1] = Some(now_ms);
            self.upkeep.weary_ms = self.host.now_ms;
        }
        self.host.frozen_ms += now_ms.saturating_sub(last_ms) - step_ms;
        // The time in which this node did not listen is not held against its peers.
        if late_ms > 0 {
            self.host.peers.change_active(|_, peer| {
                peer.suspect_ms = peer.suspect_ms.map(|at_ms| at_ms + late_ms.min(step_ms));
            });
        }
    }

    fn is_crawling(&self) -> bool {
        let span = self.upkeep.frozen_ms[0].zip(self.upkeep.polled_ms);
        span.is_some_and(|(first_ms, now_ms)| now_ms.saturating_sub(first_ms) <= CRAWL.1)
    }

    /// Whether this node keeps freezing while another does not, or is far from others that are near
    /// each other. Clients are then better off there.
    pub fn is_slower_than_others(&self) -> bool {
        let (peers, now_ms) = (&self.host.peers, self.host.now_ms);
        let is_fit = |peer: &NodeId| peers.fitness(*peer, now_ms) > Fitness::Unfit;
        self.is_crawling() && peers.all.keys().any(is_fit) || peers.are_all_far_off(now_ms)
    }

    /// The longest round trip to a peer that is present. It includes what is queued on the link, and no disk.
    pub fn longest_trip_ms(&self) -> u64 {
        let trips = (self.host.peers.active.iter()).map(|peer| self.host.trip_ms(*peer));
        trips.flatten().max().unwrap_or(0)
    }

    /// How long a question and its answer wait for the slowest disk, of this node's and its present peers'.
    pub fn disk_exchange_ms(&self) -> u64 {
        let nodes = self.host.peers.active.iter().chain([&self.host.node]);
        self.host.slowest_exchange_ms(nodes.copied())
    }

    /// Whether this node is writing, and most of those that it hears have disks so slow that a verdict takes seconds.
    /// A client would then gain nothing by a move, and lose the answer that it waits for.
    pub fn waits_for_slow_disks(&self) -> bool {
        let nodes = self.host.peers.active.iter().chain([&self.host.node]);
        let exchanges = nodes.filter_map(|node| self.host.exchange_ms(*node));
        let margin = exchanges.map(|ms| if ms >= SLOW_EXCHANGE_MS { 1 } else { -1 });
        self.host.writer.is_writing() && margin.sum::<i32>() > 0
    }

    /// The shortest queue on the line to any peer that has just been heard. If it is long, it is probably
    /// this node's own network that is full.
    pub fn shortest_queue_ms(&self) -> Option<u64> {
        let peers = self.host.peers.active();
        (peers.filter_map(|(_, it)| it.trip.queued_ms(self.host.now_ms))).min()
    }

    /// Whether the disk is short of room, or has stopped taking the log, commands or a checkpoint,
    /// or results are disputed.
    /// The node may then follow its leaders, but is no part of any majority to count on.
    pub fn is_held_up(&self) -> bool {
        let host = &self.host;
        let is_stuck = |replica: &Replica| {
            replica.machine_stuck_ms(host.now_ms) >= MACHINE_STALL_MS
                || replica.ailment() == Some(Ailment::Stalled)
                || replica.is_disputed()
        };
        host.is_disk_full() || is_hung(host) || self.replicas.values().any(is_stuck)
    }

    /// Whether a replica that belongs here has much left to fetch or apply, so that writes would wait
    /// if a majority needed it.
    pub fn is_behind(&self) -> bool {
        (self.catalog().placements().iter()).any(|(shard, placement)| {
            placement.nodes.contains(&self.host.node)
                && self.route(*shard).leader.is_some()
                && !(self.replicas.get(shard)).is_some_and(|it| it.keeps_up(&self.host))
        })
    }

    /// Lets the replicas take part, once every peer that may know better has spoken or is away.
    pub(super) fn vouch_if_due(&mut self) {
        if self.host.vouched || self.awaits_holders() || self.awaits_witnesses() {
            return;
        }
        let host = &mut self.host;
        let has_spoken = |peer: NodeId| host.is_present(peer);
        let is_excused = |peer| host.catalog.duty(peer) == Some(Duty::Removed);
        let have_all_spoken = (self.record.witness.peers())
            .all(|it| has_spoken(it) || is_excused(it))
            && (host.now_ms >= ALONE_MS || host.peers.all.keys().copied().any(has_spoken));
        if have_all_spoken || host.now_ms >= VOUCH_MS {
            host.vouched = true;
            for (shard, replica) in &mut self.replicas {
                replica.take_turn(host, None);
                self.touched.insert(*shard);
            }
        }
    }

    pub(super) fn run_timers(&mut self) {
        self.vouch_if_due();
        self.watch_peers();
        if self.host.now_ms >= self.upkeep.next_beat_ms {
            let gap_ms = beat_gap_ms(self.clocks.own_ms());
            (self.upkeep.beat_ms, self.upkeep.next_beat_ms) =
                (self.host.now_ms, self.host.now_ms + gap_ms);
            self.beat();
        }
        let host = &mut self.host;
        let now_ms = host.now_ms;
        if host.campaign_ms.take_if(|at| *at <= now_ms).is_some() {
            for (shard, replica) in &mut self.replicas {
                if replica.campaign_if_due(host) {
                    self.touched.insert(*shard);
                }
            }
        }
    }

    #[expect(clippy::indexing_slicing, reason = "no peer is ever forgotten")]
    fn beat(&mut self) {
        self.review_ties();
        self.judge_fitness();
        self.trim_log();
        self.claim_folder();
        self.tell_of_awaited();
        self.note_if_confirmed();
        if self.record.is_copy && self.lacks_nothing() {
            // No shard counts on an identity from before the copy any more.
            self.accept_move();
        }
        let (host, replicas) = (&mut self.host, &mut self.replicas);
        let cache_bytes: usize = replicas.values().map(|r| r.cache_bytes()).sum();
        host.cache_full = cache_bytes > host.config.cache_bytes;
        let fetches = replicas.values().filter(|r| r.is_fetching()).count();
        host.spare_fetches = MAX_FETCHES.saturating_sub(fetches);
        host.spare_returns = MAX_RETURNS;
        let lagging: usize = replicas.values().map(|r| r.lagging_followers(host)).sum();
        // A node that comes back lags in all its shards at once, before the next count.
        let sharers = if lagging > 0 { lagging } else { replicas.len() };
        host.catch_up_bytes = host.config.batch_bytes * CATCH_UP_BATCHES / sharers.max(1);
        host.writer.retry();
        host.writer.look |= host.is_disk_full();
        for (shard, replica) in replicas {
            replica.beat(host);
            self.touched.insert(*shard);
        }
        self.drop_hints(|host, hint| {
            (host.peers.all[&hint.leader].tie).has_lapsed(hint.heard_ms, host.now_ms)
        });
    }

    fn judge_fitness(&mut self) {
        let is_crawling = self.is_crawling();
        let (host, upkeep) = (&mut self.host, &mut self.upkeep);
        let mut replicas = self.replicas.values();
        let is_stalled = host.writer.busy_ms(host.now_ms) >= DISK_STALL_MS
            || replicas
                .clone()
                .any(|r| r.machine_stuck_ms(host.now_ms) >= MACHINE_STALL_MS);
        let is_failing = upkeep.leaving || is_crawling || host.is_disk_full();
        let is_unfit = is_failing || is_stalled;
        let slowest_ms = SLOWEST_MS.max(host.writer.exchange_ms());
        host.is_only_slow =
            !is_failing && (DISK_STALL_MS..slowest_ms).contains(&host.writer.busy_ms(host.now_ms));
        if is_unfit && host.fitness != Fitness::Unfit && !upkeep.leaving {
            let cause = match (is_stalled, is_crawling) {
                (true, _) => "the disk is stalled",
                (_, true) => "the process keeps being held up",
                _ => "the disk is nearly full",
            };
            tracing::warn!("{cause}; passing on this node's shards");
        }
        let is_alone = !host.peers.all.keys().any(|peer| host.is_present(*peer));
        let is_unready = |it: &Replica| it.is_replaying(host.now_ms) || it.would_stall(host);
        // To take a lead back would hold up its shard for longer than a failover does.
        let exchange_ms = u64::from(host.writer.is_writing()) * host.writer.exchange_ms();
        if is_unfit || is_alone || exchange_ms >= HAND_OVER_MS || replicas.any(is_unready) {
            upkeep.weary_ms = host.now_ms;
        }
        // A disk that is always slow stands idle between two writes, while the others make theirs.
        if is_stalled {
            upkeep.slow_until_ms = host.now_ms + SLOW_FOR_MS;
        } else if exchange_ms >= DISK_STALL_MS / 2 {
            // The odd job with several syncs would stall here as it does on any peer.
            upkeep.slow_until_ms = upkeep.slow_until_ms.max(host.now_ms + REST_MS);
        }
        host.fitness = match is_unfit {
            true => Fitness::Unfit,
            false if host.now_ms < upkeep.slow_until_ms => Fitness::Slow,
            false if host.now_ms - upkeep.weary_ms < REST_MS => Fitness::Fit,
            false => Fitness::Rested,
        };
    }

    /// If the write-ahead log is over its budget or damaged, compacts what its oldest segment holds.
    fn trim_log(&mut self) {
        let is_away = |node: &NodeId| self.is_neighbour(*node) && !self.host.is_present(*node);
        let is_any_away = self.host.catalog.nodes().keys().any(is_away);
        let host = &mut self.host;
        let Some(space) = &host.writer.space else {
            return;
        };
        let Some(oldest) = space.oldest.clone() else {
            return;
        };
        let is_needed = |(shard, index): &(_, u64)| {
            self.replicas
                .get(shard)
                .is_some_and(|r| r.is_needed_by_follower(host, *index))
        };
        let budget_bytes = if host.is_disk_full() || space.is_damaged {
            0
        } else if is_any_away || oldest.iter().any(is_needed) {
            host.config.lagging_log_bytes
        } else {
            host.config.log_bytes
        };
        if space.log_bytes > budget_bytes {
            for (shard, index) in oldest {
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.compact(host, index);
                }
            }
            host.writer.reclaim = true;
        }
    }

    /// Hands out the next job. The node's record goes with each one that changes a replica, and
    /// alone, on a heartbeat, if there is only news of peers. Such news does not count as
    /// progress, or idle nodes would keep each other writing.
    pub(super) fn start_job(&mut self) {
        if !self.host.writer.can_start() || self.has_left_ticket() {
            return;
        }
        let anchor = self.anchor();
        let (writer, witness) = (&mut self.host.writer, &mut self.record.witness);
        writer.look |= anchor.is_some();
        let is_beat = self.upkeep.beat_ms == self.host.now_ms;
        let is_progress = writer.has_progress();
        if is_progress {
            witness.record_job(writer.next_job());
            witness.has_acted =
                witness.has_acted || self.replicas.values().any(|it| it.has_acted());
        }
        if is_progress || is_beat && witness.has_news {
            witness.has_news = false;
            writer.put(key::NODE, &self.record);
        }
        let job = writer.start(self.host.now_ms);
        let is_short_of_room = self.host.is_disk_full()
            && self
                .replicas
                .values()
                .any(|it| it.lacks_items() || it.lacks_state());
        self.host.output.job = job.map(|job| Job {
            trace: is_progress.then(|| self.trace()).flatten(),
            anchor,
            is_short_of_room,
            ..job
        });
    }
}
