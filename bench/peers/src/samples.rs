//! Entries that carry their own scheduled times, and the delays of those that arrive or never do.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use hdrhistogram::Histogram;
use rand::Rng;
use serde::Serialize;

/// What a timed entry begins with. Any other begins with zeros.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Its place among the timed entries, from 1.
    pub number: u64,
    /// When it was scheduled, from the start of the run.
    pub due: Duration,
}

impl Stamp {
    pub const BYTES: usize = 16;

    fn read(bytes: &[u8]) -> Option<Self> {
        let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it is ours"));
        (word(0) > 0).then(|| Self {
            number: word(0),
            due: Duration::from_micros(word(8)),
        })
    }
}

/// The bytes of an entry, which are random after its stamp.
pub fn payload(stamp: Option<Stamp>, length: usize, rng: &mut impl Rng) -> Bytes {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes[Stamp::BYTES..]);
    if let Some(Stamp { number, due }) = stamp {
        bytes[..8].copy_from_slice(&number.to_le_bytes());
        bytes[8..Stamp::BYTES].copy_from_slice(&(due.as_micros() as u64).to_le_bytes());
    }
    bytes.into()
}

/// The timed entries that have reached one place. One that comes twice counts the first time.
pub struct Arrivals {
    seen: FixedBitSet,
    count: u64,
    delays_us: Histogram<u64>,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self {
            seen: FixedBitSet::new(),
            count: 0,
            delays_us: Histogram::new(3).expect("3 digits are allowed"),
        }
    }
}

impl Arrivals {
    /// Notes an entry. With no `now`, it is counted and not timed.
    pub fn note(&mut self, bytes: &[u8], now: Option<Duration>) {
        let Some(stamp) = Stamp::read(bytes) else {
            return;
        };
        if !self.seen.contains(stamp.number as usize) {
            self.seen.grow_and_insert(stamp.number as usize);
            self.count += 1;
            if let Some(now) = now {
                self.add_delay(now.saturating_sub(stamp.due));
            }
        }
    }

    pub fn add_delay(&mut self, delay: Duration) {
        let delay_us = delay.as_micros() as u64;
        self.delays_us.record(delay_us).expect("it grows");
    }

    /// Takes in the delays of another place.
    pub fn add_delays(&mut self, other: &Self) {
        self.delays_us += &other.delays_us;
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// The figures of the delays that there are.
    pub fn summary(&self) -> Summary {
        self.summary_of(self.delays_us.len())
    }

    /// The figures of `samples` delays, of which those that are missing are infinite.
    pub fn summary_of(&self, samples: u64) -> Summary {
        let percentile = |p: u64| {
            let (rank, mut seen) = ((p * samples).div_ceil(100), 0);
            let reached = self.delays_us.iter_recorded().find(|bucket| {
                seen += bucket.count_at_value();
                seen >= rank
            });
            reached.map(|bucket| bucket.value_iterated_to() as f64 / 1000.0)
        };
        Summary {
            samples,
            unfinished: samples - self.delays_us.len(),
            p50: percentile(50),
            p99: percentile(99),
        }
    }
}

/// Arrivals that one task notes and another reads.
#[derive(Clone, Default)]
pub struct Shared(Arc<Mutex<Arrivals>>);

impl Shared {
    pub fn lock(&self) -> MutexGuard<'_, Arrivals> {
        self.0.lock().expect("no holder panics")
    }
}

/// Percentiles by nearest rank, in ms. One is `None` if the sample at its rank never finished.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub samples: u64,
    pub unfinished: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    fn arrivals(numbers: impl Iterator<Item = u64>) -> Arrivals {
        let (mut arrivals, mut rng) = (Arrivals::default(), SmallRng::seed_from_u64(1));
        for number in numbers {
            let due = Duration::from_millis(number);
            let bytes = payload(Some(Stamp { number, due }), 100, &mut rng);
            arrivals.note(&bytes, Some(due + Duration::from_millis(1)));
            arrivals.note(&payload(None, 100, &mut rng), Some(due));
        }
        arrivals
    }

    #[test]
    fn entries_that_never_come_are_infinite() {
        assert_eq!(arrivals(1..=99).summary_of(100).p99, Some(1.0));
        let short = arrivals(1..=98).summary_of(100);
        assert_eq!((short.unfinished, short.p50), (2, Some(1.0)));
        assert_eq!(short.p99, None);
    }

    #[test]
    fn an_entry_that_comes_twice_does_not_stand_in_for_a_lost_one() {
        let twice = arrivals((1..=50).chain(1..=50));
        assert_eq!((twice.count(), twice.summary_of(100).unfinished), (50, 50));
    }
}
