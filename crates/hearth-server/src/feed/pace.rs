//! How long a frame waits to fill, and how often a crowd is sent to.
//!
//! A frame costs each reader a signature's check, and a send costs about the same whatever it carries.
//! A small audience gets each entry at once. A large one gets frames of a few milliseconds, and as many
//! in each send as have come since its last. The first entry after a quiet spell never waits.
//!
//! The audience also sets how fast a group takes backlog. Sockets hide a crowd that falls behind
//! until it is far too late, so readers say in their probes how far they are. Backlog gives way to the two
//! things that it can cause. A server or network that is full makes most readers a little late. A reader's own
//! line or processor that is full makes that one later and later. A few who are a little late have only met
//! jitter, which less backlog would not cure, and so have all if it soon passes. See `journal/shortcut.md`.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use hearth_core::wire::Audience;

use super::Cores;
use super::follower::FEW_READERS;

/// The shortest frames of a crowd. Shorter ones would be mostly signature.
const SHORTEST_FRAME: Duration = Duration::from_millis(2);
/// The shortest while anyone takes only some channels. That reader gets a hash of each other channel with every
/// frame, and is likely to be on a thin line, which shorter frames would fill. See `journal/resting.md`.
const PARTIAL_FRAME: Duration = Duration::from_millis(12);
/// The longest, whatever the audience.
const LONGEST_FRAME: Duration = Duration::from_millis(200);
/// The longest that a frame waits for a body.
const BODY_WAIT: Duration = Duration::from_millis(30);
/// How often a crowd's room is reviewed, and at most how often a relay reports it.
const REVIEW_PERIOD: Duration = Duration::from_millis(50);
/// A relay reports its readers again once they differ by one in this many.
const READERS_NEWS: u32 = 8;
/// A lack of room that was found or reported this long ago no longer holds.
const REPORT_LASTS: Duration = Duration::from_secs(3);
/// Most readers are late if the median one is this much further behind than it has been, and a little more for
/// each of the readers whose turns may come before its own.
const LATE: Duration = Duration::from_millis(10);
const TURN: Duration = Duration::from_micros(4);
/// Backlog gives way as fast as it can once the median reader is later than that by this much.
const MOST_LATE: Duration = Duration::from_millis(20);
/// One reader begins to count by itself when it is this late, and counts in full at twice as much.
const VERY_LATE: Duration = Duration::from_millis(75);
/// A reader who is very late this often in a row may only have a slow line, and counts for this much at most.
const SLOW_AFTER: u8 = 3;
const SLOW_SAY: f32 = 0.2;
/// No more than this of a reader's lag is put down to its distance.
const FARTHEST: Duration = Duration::from_millis(400);
/// A reader is heard at most this often, so that one cannot outvote a crowd.
const SAY_PERIOD: Duration = Duration::from_secs(1);
/// The fewest probes that a review rests on.
const PROBES: usize = 16;
/// Lateness counts only as far as it has stood for so many reviews. A crowd that probes all at once, for a body that
/// it lacks, seems late for one or two.
const STANDING: usize = 3;
/// Backlog keeps this much room, in percent.
const LEAST_ROOM: u8 = 10;
/// The room that a crowd regains in each second, in percent. Readers say that they are late only half a second after
/// their limit was passed, and the queue by then grows with this.
const REGAINED: f32 = 12.0;
/// Each review takes away the share of the room by which the very late readers pass the first of these,
/// but no more than the second.
const LATE_SHARE: (f32, f32) = (0.015, 0.15);
/// A server's readers have their full say if the largest crowd is at most this many times as many.
const FULL_SAY: u64 = 4;

/// The least time between frames for this many readers on one process. It is about half of their round.
pub(super) fn frame_for(readers: usize) -> Duration {
    match readers {
        ..=FEW_READERS => Duration::ZERO,
        _ => Duration::from_micros((40.0 * (readers as f64).powf(2.0 / 3.0)) as u64)
            .clamp(SHORTEST_FRAME, LONGEST_FRAME),
    }
}

/// The least time between the frames of `audience`, on a process whose busy feeds have `all_readers`.
///
/// Those share the threads that send, so each counts as having at least half of them.
pub(super) fn interval_for(audience: &Audience, all_readers: usize) -> Duration {
    let readers = weight_of(audience.readers, audience.room).max(all_readers / 2);
    frame_for(readers).max(PARTIAL_FRAME * audience.partial.into())
}

/// The time between two visits to a reader, when a round keeps each walker `busy` for so long.
///
/// The walkers rest for a part of it that shrinks as the load grows. A few readers cost a sliver of a
/// core and wait for nothing, and a process with thousands is there to serve them and can spend its cores.
pub(super) fn round_for(busy: Duration, cores: Cores) -> Duration {
    /// They leave at least the rest for newcomers, probes and missing bodies, whose threads are their equals.
    const MOST_BUSY: f64 = 0.9;
    // The round at which they are busy for half of the time. A node's rest more, so that it saves edits sooner.
    let half_busy_s = match cores {
        Cores::Own => 0.003,
        Cores::Shared => 0.010,
    };
    let busy = busy.as_secs_f64();
    let round = busy / 2.0 + (busy * busy / 4.0 + half_busy_s * busy).sqrt();
    Duration::from_secs_f64(round.max(busy / MOST_BUSY))
}

/// The readers that a crowd's frames are paced for, when it has this much room.
///
/// Backlog gives way first. If readers are still late, frames get up to twice as long, which
/// spares both them and their server half of the sends and signatures.
pub(super) fn weight_of(readers: u32, room: u8) -> usize {
    const SHORT_FRAMES_ROOM: f64 = 35.0;
    let stretch = (SHORT_FRAMES_ROOM / f64::from(room)).clamp(1.0, 2.0);
    (f64::from(readers) * stretch.powf(1.5)) as usize
}

/// How long something may wait that this many readers would otherwise each ask for.
pub(super) fn patience_for(readers: usize) -> Duration {
    let patience_us = 250.0 * (readers.saturating_sub(1) as f64).powf(2.0 / 3.0);
    Duration::from_micros(patience_us as u64).min(Duration::from_millis(200))
}

/// How long a frame for this many readers waits for a body.
pub(super) fn body_wait_for(readers: usize) -> Duration {
    (2 * patience_for(readers)).min(BODY_WAIT)
}

/// What one reader has said of itself.
pub(crate) struct Progress {
    /// The least that its lag is known to have been, which is about its round trip.
    pub(super) usual: Duration,
    heard: Option<Instant>,
    /// How often in a row it has been very late.
    late: u8,
}

impl Default for Progress {
    fn default() -> Self {
        let (usual, heard, late) = (FARTHEST, None, 0);
        Self { usual, heard, late }
    }
}

impl Progress {
    /// The lag of this one of so many `readers` is in this range. Gives how late it is, unless it has just had its say.
    pub(super) fn note(
        &mut self,
        lag: RangeInclusive<Duration>,
        readers: usize,
        now: Instant,
    ) -> Option<Lateness> {
        if self.heard.is_some_and(|heard| now < heard + SAY_PERIOD) {
            return None;
        }
        (self.usual, self.heard) = (self.usual.min(*lag.end()), Some(now));
        crate::metrics::READER_LAG.observe(lag.start().as_secs_f64());
        let allowed = self.usual + LATE + TURN * readers as u32;
        let by = lag.start().saturating_sub(allowed);
        let degree = (by.div_duration_f32(VERY_LATE) - 1.0).clamp(0.0, 1.0);
        self.late = match degree > 0.0 {
            true => self.late.saturating_add(1),
            false => 0,
        };
        let say = if self.late < SLOW_AFTER {
            1.0
        } else {
            SLOW_SAY
        };
        let alone = say * degree;
        Some(Lateness { by, alone })
    }
}

/// How late one reader is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Lateness {
    by: Duration,
    /// How much it counts as very late, from 0 to 1.
    alone: f32,
}

/// The readers that a feed counts as having for the relays and nodes that take it, beside those.
///
/// Each opens every frame and sends it on. An audience that is spread over dozens of them is a crowd,
/// though none has many readers.
pub(super) fn fan_out(servers: usize) -> usize {
    const FEW_SERVERS: usize = 2;
    const READERS_EACH: usize = 9;
    servers.saturating_sub(FEW_SERVERS) * READERS_EACH
}

/// How much of the usual backlog a crowd can take.
#[derive(Default)]
pub(super) struct Room {
    /// The probes since the last review.
    probes: Vec<Lateness>,
    /// The share that each of the last reviews would have taken away by itself.
    losses: [f32; STANDING],
    /// The last review's result, in percent, and its time.
    reviewed: Option<(f32, Instant)>,
}

impl Room {
    /// Takes a probe.
    pub(super) fn note(&mut self, late: Lateness, now: Instant) {
        self.probes.push(late);
        // A relay with few readers reviews seldom, and the worst of equal relays counts.
        let since = self.reviewed.map_or(REVIEW_PERIOD, |(_, at)| now - at);
        let count = self.probes.len();
        if since >= REVIEW_PERIOD && count >= PROBES {
            let (_, median, _) = (self.probes).select_nth_unstable_by_key(count / 2, |it| it.by);
            let to_most = LATE_SHARE.1 * median.by.div_duration_f32(MOST_LATE);
            let very_late: f32 = self.probes.drain(..).map(|it| it.alone).sum();
            let to_some = very_late / count as f32 - LATE_SHARE.0;
            let [_, second, third] = self.losses;
            self.losses = [second, third, to_most.max(to_some)];
            let lost = self.losses.into_iter().fold(LATE_SHARE.1, f32::min);
            let regained = REGAINED * since.as_secs_f32() * (1.0 - lost / LATE_SHARE.1);
            let percent = recent(self.reviewed, now).unwrap_or(100.0) * (1.0 - lost) + regained;
            let percent = percent.clamp(LEAST_ROOM.into(), 100.0);
            self.reviewed = Some((percent, now));
        }
    }

    pub(super) fn percent(&self, now: Instant) -> u8 {
        recent(self.reviewed, now).map_or(100, |percent| percent as u8)
    }
}

/// What each relay downstream has last reported. Relays cannot sign, so they cannot join frames themselves.
///
/// A report stands while its relay follows the group, so only [news](Told) is sent. But a lack of room soon lapses,
/// or a relay that hangs would hold back the group's backlog.
#[derive(Default)]
pub(super) struct Downstream(Vec<(usize, Audience, Instant)>);

impl Downstream {
    /// Takes a report in place of the last from the relay with this number.
    pub(super) fn report(&mut self, relay: usize, audience: &Audience, now: Instant) {
        self.forget(relay);
        let room = audience.room.clamp(LEAST_ROOM, 100);
        self.0.push((relay, Audience { room, ..*audience }, now));
    }

    pub(super) fn forget(&mut self, relay: usize) {
        self.0.retain(|it| it.0 != relay);
    }

    pub(super) fn has_partial(&self) -> bool {
        self.0.iter().any(|it| it.1.partial)
    }

    /// The most readers and the least room, of the relays and of those who are `here`.
    ///
    /// What a small crowd lacks counts by its size, or a few jittery lines on one server would set
    /// the pace for thousands on another.
    pub(super) fn worst(&self, here: (u32, u8), now: Instant) -> (u32, u8) {
        let room = |room, at| recent(Some((room, at)), now).unwrap_or(100);
        let reports = (self.0.iter()).map(|(_, it, at)| (it.readers, room(it.room, *at)));
        let crowds = reports.chain([here]);
        let most = crowds.clone().map(|it| it.0).max().unwrap_or(0);
        let lack = |(readers, room): (u32, u8)| {
            let say = (FULL_SAY * u64::from(readers)).min(most.into());
            u64::from(100 - room) * say / u64::from(most.max(1))
        };
        (most, 100 - crowds.map(lack).max().unwrap_or(0) as u8)
    }
}

/// What a relay has last reported on one subscription, if anything.
#[derive(Default)]
pub(super) struct Told(Option<(Audience, Instant)>);

impl Told {
    /// Whether `audience` must be reported now. It then counts as told.
    pub(super) fn is_news(&mut self, audience: &Audience, now: Instant) -> bool {
        let counts = |it: &Audience| !interval_for(it, 0).is_zero();
        // A few readers are paced alike, and each client that connects is one of them for a moment.
        let readers = |it: &Audience| it.readers.max(FEW_READERS as u32);
        let is_news = match &self.0 {
            None => counts(audience),
            Some((_, at)) if now < *at + REVIEW_PERIOD => false,
            Some((told, at)) => {
                (counts(told) || counts(audience))
                    && ((told.room, told.partial) != (audience.room, audience.partial)
                        || readers(told).abs_diff(readers(audience)) > readers(told) / READERS_NEWS
                        || told.room < 100 && now >= *at + REPORT_LASTS / 3)
            }
        };
        if is_news {
            self.0 = Some((audience.clone(), now));
        }
        is_news
    }
}

fn recent<T>(heard: Option<(T, Instant)>, now: Instant) -> Option<T> {
    heard.and_then(|(value, at)| (now < at + REPORT_LASTS).then_some(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_few_readers_wait_for_nothing_and_a_crowd_for_a_few_milliseconds() {
        let frames_ms = [8, 9, 2500, 15_000].map(|readers| frame_for(readers).as_millis());
        assert_eq!(frames_ms, [0, 2, 7, 24]);
        assert_eq!(frame_for(weight_of(1_000_000, LEAST_ROOM)), 200 * MS);
        assert_eq!(
            [1, 1_000_000].map(body_wait_for),
            [Duration::ZERO, BODY_WAIT]
        );
    }

    #[test]
    fn the_walkers_rest_for_at_least_a_tenth_of_each_round() {
        let rounds_ms = [0, 1, 5, 31, 301].map(|busy| round_for(busy * MS, Cores::Own).as_millis());
        assert_eq!(rounds_ms, [0, 2, 7, 34, 334]);
        let on_a_node = [0, 2, 301].map(|busy| round_for(busy * MS, Cores::Shared).as_millis());
        assert_eq!(on_a_node, [0, 5, 334]);
    }

    #[test]
    fn a_crowd_that_stays_late_gets_longer_frames() {
        let frame_ms = |room| frame_for(weight_of(2500, room)).as_millis();
        assert_eq!([100, 35, 23, LEAST_ROOM].map(frame_ms), [7, 7, 11, 14]);
    }

    /// The room after a second in which `count` probes in a hundred are this late, and count this much alone.
    fn after_a_second(
        room: &mut Room,
        now: &mut Instant,
        count: u32,
        by_ms: u32,
        alone: f32,
    ) -> u8 {
        let (by, on_time) = (by_ms * MS, Lateness::default());
        for _ in 0..20 {
            (0..count).for_each(|_| room.note(Lateness { by, alone }, *now));
            (count..99).for_each(|_| room.note(on_time, *now));
            *now += REVIEW_PERIOD;
            room.note(on_time, *now);
        }
        room.percent(*now)
    }

    #[test]
    fn backlog_gives_way_as_readers_become_late_and_hardly_to_a_few_slow_lines() {
        let (mut room, mut now) = (Room::default(), Instant::now());
        let mut after = |late, weight| after_a_second(&mut room, &mut now, late, 150, weight);
        assert!(after(0, 0.0) == 100 && after(2, 1.0) == 100 && after(10, SLOW_SAY) == 100);
        assert!((40..70).contains(&after(5, 1.0)));
        assert_eq!([after(99, 1.0), after(99, SLOW_SAY)], [LEAST_ROOM; 2]);
        let regained = [0; 9].map(|late| after(late, 0.0));
        assert!(regained[2] < 50 && regained[8] == 100, "{regained:?}");
    }

    #[test]
    fn backlog_gives_way_when_most_are_a_little_late_and_not_to_the_jitter_of_some() {
        let (mut room, mut now) = (Room::default(), Instant::now());
        let mut after = |late, by_ms| after_a_second(&mut room, &mut now, late, by_ms, 0.0);
        assert_eq!(after(40, 70), 100);
        assert!((40..70).contains(&after(60, 5)));
        assert_eq!(after(60, 20), LEAST_ROOM);
    }

    #[test]
    fn lateness_that_passes_in_a_moment_costs_no_room() {
        let (mut room, mut now) = (Room::default(), Instant::now());
        for by_ms in [0, 200, 200].repeat(20) {
            let (by, alone) = (by_ms * MS, by_ms as f32 / 200.0);
            (0..100).for_each(|_| room.note(Lateness { by, alone }, now));
            now += REVIEW_PERIOD;
            room.note(Lateness { by, alone }, now);
            assert_eq!(room.percent(now), 100);
        }
    }

    #[test]
    fn a_small_audience_regains_its_room_though_it_is_seldom_heard() {
        let mut now = Instant::now();
        let mut room = Room {
            reviewed: Some((LEAST_ROOM.into(), now)),
            ..Room::default()
        };
        for _ in 0..4 * PROBES {
            now += 2 * SAY_PERIOD / PROBES as u32;
            room.note(Lateness::default(), now);
        }
        assert_eq!(room.percent(now), 100);
    }

    #[test]
    fn a_distant_reader_is_not_late_and_a_talkative_one_is_heard_no_more() {
        let (mut reader, start) = (Progress::default(), Instant::now());
        let mut says = |least: u32, most: u32, at: u32| {
            let late = reader.note(least * MS..=most * MS, 100, start + at * SAY_PERIOD);
            late.map(|it| (it.by.as_millis(), it.alone))
        };
        // A quiet moment says nothing of the round trip.
        let on_time = Some((0, 0.0));
        assert_eq!([says(0, 5000, 0), says(300, 304, 1)], [on_time; 2]);
        assert_eq!([says(900, 904, 1), says(310, 314, 2)], [None, on_time]);
        let late = [3, 4, 5].map(|at| says(500, 504, at));
        assert_eq!(late, [1.0, 1.0, SLOW_SAY].map(|it| Some((185, it))));
        // One that is only just late counts only among many.
        assert_eq!(
            [says(300, 304, 6), says(327, 331, 7)],
            [on_time, Some((12, 0.0))]
        );
    }

    fn audience(readers: u32, room: u8) -> Audience {
        Audience {
            group: hearth_core::GroupId([1; 20]),
            readers,
            room,
            partial: false,
        }
    }

    #[test]
    fn an_audience_counts_until_its_relay_says_otherwise_and_a_lack_of_room_only_for_a_while() {
        let (start, mut relays) = (Instant::now(), Downstream::default());
        relays.report(1, &audience(2500, 100), start);
        relays.report(2, &audience(1000, 50), start);
        assert_eq!(relays.worst((0, 100), start + REVIEW_PERIOD), (2500, 50));
        assert_eq!(relays.worst((0, 100), start + REPORT_LASTS), (2500, 100));
        relays.report(2, &audience(10, 90), start);
        relays.forget(1);
        assert_eq!(relays.worst((0, 100), start), (10, 90));
    }

    #[test]
    fn a_steady_audience_is_reported_once_and_a_lack_of_room_before_it_lapses() {
        let (mut now, mut told) = (Instant::now(), Told::default());
        let mut reports_in_3_s = |readers, room| {
            let is_news = |_: &_| {
                now += 10 * MS;
                told.is_news(&audience(readers, room), now)
            };
            (0..300).filter(is_news).count()
        };
        let crowds = [(3, 100), (800, 100), (850, 100), (950, 100), (950, 60)];
        assert_eq!(crowds.map(|it| reports_in_3_s(it.0, it.1)), [0, 1, 0, 1, 3]);
        assert_eq!([2, 5].map(|it| reports_in_3_s(it, 100)), [1, 0]);
    }
}
