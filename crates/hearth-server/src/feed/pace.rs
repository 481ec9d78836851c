//! How long a frame waits to fill.
//!
//! A send costs about the same whatever it carries, so a feed's cost is readers times frames. A
//! small audience gets each entry at once. A large one gets fewer, longer frames. The first entry
//! after a quiet spell never waits.
//!
//! The audience also sets how fast a group takes backlog. Sockets hide a crowd that falls behind
//! until it is far too late, so readers say in their probes how far they are. While many are later
//! than usual, for want of processor or bandwidth anywhere on the way, backlog gives way to them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hearth_core::wire::Audience;

/// The longest between two sends to a reader, whatever the audience.
const MOST: Duration = Duration::from_millis(200);
/// The time between the frames of a crowd that is woken in parts.
pub(super) const IN_ROUNDS: Duration = Duration::from_millis(50);
/// How often a crowd's room is reviewed, and a relay reports it.
pub(super) const REVIEW_PERIOD: Duration = Duration::from_millis(150);
/// A report or review that is this old no longer holds.
const REPORT_LASTS: Duration = Duration::from_secs(3);
/// A reader is late if it is a frame and this much further behind than it has been.
const LATE: Duration = Duration::from_millis(30);
/// A reader is heard at most this often, so that one cannot outvote a crowd.
const SAY_PERIOD: Duration = Duration::from_secs(2);
/// The fewest probes that a review rests on.
const PROBES: u32 = 16;
/// Backlog keeps this much room, in percent.
const LEAST_ROOM: u8 = 10;

/// The least time between one process's sends to each of `readers` sockets.
///
/// It grows more slowly than the audience: a few readers cost a sliver of a core and wait for
/// nothing, and a process with thousands is there to serve them and can spend its cores.
pub(super) fn interval_for(readers: usize) -> Duration {
    let interval_us = 250.0 * (readers.saturating_sub(1) as f64).powf(2.0 / 3.0);
    Duration::from_micros(interval_us as u64).min(MOST)
}

/// How long it takes to wake all of `readers`, if they are so many that they are woken in parts.
pub(super) fn round_for(readers: usize) -> Option<Duration> {
    Some(interval_for(readers)).filter(|round| *round >= 2 * IN_ROUNDS)
}

/// What one reader has said of itself: its least lag, which is about its round trip, and when it was
/// last heard.
#[derive(Default)]
pub(crate) struct Progress(Option<(Duration, Instant)>);

impl Progress {
    /// How much further behind the reader is than it has been, unless it has just had its say.
    pub(super) fn note(&mut self, lag: Duration, now: Instant) -> Option<Duration> {
        let least = match self.0 {
            Some((_, heard)) if now < heard + SAY_PERIOD => return None,
            before => before.map_or(lag, |(least, _)| least.min(lag)),
        };
        self.0 = Some((least, now));
        crate::metrics::READER_LAG.observe(lag.as_secs_f64());
        Some(lag - least)
    }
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
    /// The probes since the last review, and those of them that were late.
    probes: u32,
    late: u32,
    /// The last review's result, in percent, and its time.
    reviewed: Option<(u8, Instant)>,
}

impl Room {
    /// A reader is this much further behind than it has been, with frames `interval` apart. A few
    /// slow readers change nothing.
    pub(super) fn note(&mut self, behind: Duration, interval: Duration, now: Instant) {
        self.probes += 1;
        // A reader's least lag may be from a quiet moment, and then leaves out its round trip.
        self.late += u32::from(behind > interval.max(IN_ROUNDS) + LATE);
        let is_due = self
            .reviewed
            .is_none_or(|(_, at)| now >= at + REVIEW_PERIOD);
        if is_due && self.probes >= PROBES {
            // A relay with few readers reviews seldom, and the worst of all relays counts.
            let since = self.reviewed.map_or(REVIEW_PERIOD, |(_, at)| now - at);
            let gain = (4.0 * since.div_duration_f32(REVIEW_PERIOD)).min(100.0) as u8;
            let percent = match self.percent(now) {
                percent if 4 * self.late > self.probes => (percent / 3 * 2).max(LEAST_ROOM),
                percent => (percent + gain).min(100),
            };
            (self.probes, self.late, self.reviewed) = (0, 0, Some((percent, now)));
        }
    }

    pub(super) fn percent(&self, now: Instant) -> u8 {
        recent(self.reviewed, now).unwrap_or(100)
    }
}

/// The worst that any relay downstream has lately reported. Relays cannot sign, so they cannot join
/// frames themselves.
#[derive(Default)]
pub(super) struct Downstream {
    /// Each report's readers and room, in order of arrival.
    reports: VecDeque<((u32, u8), Instant)>,
}

impl Downstream {
    pub(super) fn report(&mut self, audience: &Audience, now: Instant) {
        let is_old = |(_, at): &mut (_, Instant)| now > *at + 2 * REVIEW_PERIOD;
        while self.reports.pop_front_if(is_old).is_some() {}
        let room = audience.room.clamp(LEAST_ROOM, 100);
        self.reports.push_back(((audience.readers, room), now));
    }

    /// The most readers, and the least room.
    pub(super) fn worst(&self, now: Instant) -> (u32, u8) {
        let reports = self.reports.iter().filter_map(|it| recent(Some(*it), now));
        reports.fold((0, 100), |a, b| (a.0.max(b.0), a.1.min(b.1)))
    }
}

fn recent<T>(heard: Option<(T, Instant)>, now: Instant) -> Option<T> {
    heard.and_then(|(value, at)| (now < at + REPORT_LASTS).then_some(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_reader_waits_for_nothing_and_a_crowd_for_a_bounded_time() {
        assert_eq!(interval_for(1), Duration::ZERO);
        assert!(interval_for(100) < interval_for(1000));
        assert_eq!(interval_for(1_000_000), MOST);
    }

    #[test]
    fn backlog_gives_way_only_while_many_readers_are_late() {
        let (mut room, mut now) = (Room::default(), Instant::now());
        let mut after_a_review_with = |late: u32| {
            now += REVIEW_PERIOD;
            for reader in 0..PROBES {
                let behind = if reader < late { 3 * LATE } else { 2 * LATE };
                room.note(behind, LATE, now);
            }
            room.percent(now)
        };
        let rooms = [4, 5, 5, 5, 5, 5, 5, 5, 0].map(&mut after_a_review_with);
        assert_eq!(rooms, [100, 66, 44, 28, 18, 12, 10, 10, 14]);
        assert_eq!([0; 22].map(after_a_review_with)[21], 100);
    }

    #[test]
    fn a_small_audience_regains_its_room_though_it_is_seldom_heard_and_a_round_trip_away() {
        let mut now = Instant::now();
        let mut room = Room {
            reviewed: Some((LEAST_ROOM, now)),
            ..Room::default()
        };
        for _ in 0..2 * PROBES {
            now += SAY_PERIOD / PROBES;
            room.note(Duration::from_millis(60), interval_for(17), now);
        }
        assert_eq!(room.percent(now), 100);
    }

    #[test]
    fn a_distant_reader_is_not_behind_and_a_talkative_one_is_heard_no_more() {
        let (mut reader, start) = (Progress::default(), Instant::now());
        let probes = [(10, 0), (50, 0), (10, 1), (13, 2)];
        let heard = probes.map(|(lag, at)| reader.note(lag * LATE, start + at * SAY_PERIOD));
        let none = Some(Duration::ZERO);
        assert_eq!(heard, [none, None, none, Some(3 * LATE)]);
    }

    #[test]
    fn the_worst_audience_counts_until_it_is_no_longer_reported() {
        let (start, mut relays) = (Instant::now(), Downstream::default());
        let group = hearth_core::GroupId([1; 20]);
        let audience = |readers, room| Audience {
            group,
            readers,
            room,
        };
        relays.report(&audience(2500, 100), start);
        relays.report(&audience(10, 50), start);
        assert_eq!(relays.worst(start + 3 * REVIEW_PERIOD), (2500, 50));
        assert_eq!(relays.worst(start + REPORT_LASTS), (0, 100));
        relays.report(&audience(10, 90), start + 3 * REVIEW_PERIOD);
        assert_eq!(relays.worst(start + 3 * REVIEW_PERIOD), (10, 90));
    }
}
