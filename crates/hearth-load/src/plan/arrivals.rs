//! The scheduled times of a traffic phase: a Poisson process whose rate changes linearly.
//!
//! Arrivals are unit exponential steps in "expected arrivals so far", mapped back to time.

use crate::draw::{self, Stream};
use crate::workload::Traffic;

/// Yields each operation's scheduled time, in seconds from time 0.
pub(super) struct Arrivals {
    rng: Stream,
    start_s: f64,
    /// The phase's length, clipped to the run.
    length_s: f64,
    first_rate: f64,
    /// The rate's change in a second.
    slope: f64,
    pulse_s: f64,
    expected: f64,
}

impl Arrivals {
    pub(super) fn new(traffic: &Traffic, duration_s: f64, rng: Stream) -> Self {
        let ([from, to], [first, last]) = (traffic.during_s, traffic.rate);
        Self {
            rng,
            start_s: from,
            length_s: to.min(duration_s) - from,
            first_rate: first,
            slope: (last - first) / (to - from),
            pulse_s: traffic.pulse_s,
            expected: 0.0,
        }
    }

    /// How many arrivals the whole phase can expect.
    pub(super) fn expected_count(&self) -> f64 {
        match self.length_s > 0.0 {
            true => (self.first_rate + self.slope * self.length_s / 2.0) * self.length_s,
            false => 0.0,
        }
    }

    /// The mean rate, in arrivals a second.
    pub(super) fn mean_rate(&self) -> f64 {
        self.expected_count() / self.length_s.max(f64::MIN_POSITIVE)
    }
}

impl Iterator for Arrivals {
    type Item = f64;

    fn next(&mut self) -> Option<f64> {
        self.expected += draw::exponential(&mut self.rng, 1.0);
        if self.expected >= self.expected_count() {
            return None;
        }
        // Solves `first_rate * t + slope * t² / 2 = expected`, in the form that allows a zero slope.
        let rate_then = (self.first_rate.powi(2) + 2.0 * self.slope * self.expected).sqrt();
        let mut elapsed = 2.0 * self.expected / (self.first_rate + rate_then);
        if self.pulse_s > 0.0 {
            elapsed = (elapsed / self.pulse_s).ceil() * self.pulse_s;
        }
        Some(self.start_s + elapsed.min(self.length_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times(rate: [f64; 2], pulse_s: f64) -> Vec<f64> {
        let name = String::new();
        let traffic = Traffic {
            name,
            during_s: [10.0, 20.0],
            rate,
            pulse_s,
            may_refuse: false,
        };
        Arrivals::new(&traffic, 60.0, draw::stream(1, "test", 0)).collect()
    }

    #[test]
    fn a_rising_rate_puts_a_quarter_of_the_arrivals_in_the_first_half() {
        let times = times([0.0, 20_000.0], 0.0);
        assert!(times.is_sorted());
        assert!((99_000..101_000).contains(&times.len()));
        assert!((24_500..25_500).contains(&times.partition_point(|&time| time < 15.0)));
    }

    #[test]
    fn a_pulse_releases_each_period_together() {
        let mut times = times([100.0, 100.0], 4.0);
        times.dedup();
        assert_eq!(times, [14.0, 18.0, 20.0]);
    }

    #[test]
    fn a_zero_rate_sends_nothing() {
        assert!(times([0.0, 0.0], 0.0).is_empty());
    }
}
