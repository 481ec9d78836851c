//! Waiting longer when things go badly, so that slowness makes no work.
//!
//! A [`Backoff`] is a pause that doubles with each setback of one thing, such as one missing body.
//! A [`RetryBudget`] belongs to a whole connection. Trouble anywhere on it doubles all its pauses
//! and all its patience, and timely answers take that back.

/// A pause that doubles with each setback in a row.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    /// The pause after no setback.
    pub first_ms: u64,
    /// The longest, unless the first is longer.
    pub most_ms: u64,
}

impl Backoff {
    /// A pause that doubles from `first_ms` up to `most_ms`.
    pub const fn new(first_ms: u64, most_ms: u64) -> Self {
        Self { first_ms, most_ms }
    }

    /// The pause after this many setbacks.
    pub fn ms(self, setbacks: u32) -> u64 {
        let doubled_ms = self.first_ms.saturating_mul(2u64.saturating_pow(setbacks));
        doubled_ms.min(self.most_ms).max(self.first_ms)
    }
}

/// What a connection's trouble has cost it, as a number of doublings.
///
/// One spell of trouble often shows in a hundred ways at once, so each doubling must last a while
/// before there can be another. Patience thus grows to about as long as the trouble has lasted.
#[derive(Clone, Copy, Debug)]
pub struct RetryBudget {
    /// How long answers must be timely to take back one doubling.
    calm_ms: u64,
    doublings: u32,
    doubled_ms: u64,
    /// Since when all answers were timely.
    troubled_ms: u64,
}

/// How long the first doubling lasts before there can be a second, and so on.
const SPACING: Backoff = Backoff::new(125, 2_000);
const MOST_DOUBLINGS: u32 = 5;

impl RetryBudget {
    /// A full budget, to which each `calm_ms` of timely answers gives back one doubling.
    pub const fn new(calm_ms: u64) -> Self {
        Self {
            calm_ms,
            doublings: 0,
            doubled_ms: 0,
            troubled_ms: 0,
        }
    }

    /// How often each pause and each patience is doubled now.
    pub fn doublings(&self) -> u32 {
        self.doublings
    }

    /// Something had to be tried again, or an alarm was raised.
    pub fn spend(&mut self, now_ms: u64) {
        if self.doublings == 0 || now_ms >= self.doubled_ms + SPACING.ms(self.doublings) {
            (self.doublings, self.doubled_ms) = ((self.doublings + 1).min(MOST_DOUBLINGS), now_ms);
        }
        self.troubled_ms = now_ms;
    }

    /// An answer came. One that is late gives nothing back.
    pub fn answered(&mut self, now_ms: u64, is_timely: bool) {
        let spells = now_ms.saturating_sub(self.troubled_ms) / self.calm_ms;
        if !is_timely {
            self.troubled_ms = now_ms;
        } else if spells > 0 {
            self.doublings = u64::from(self.doublings).saturating_sub(spells) as u32;
            self.troubled_ms += spells * self.calm_ms;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_doubles_up_to_its_limit_however_many_setbacks_there_are() {
        let pauses = [0, 1, 3, 4, 200].map(|it| Backoff::new(100, 1000).ms(it));
        assert_eq!(pauses, [100, 200, 800, 1000, 1000]);
        assert_eq!(Backoff::new(5000, 1000).ms(2), 5000);
    }

    #[test]
    fn a_burst_of_trouble_costs_one_doubling_and_lasting_trouble_more() {
        let mut budget = RetryBudget::new(4000);
        (0..100).for_each(|_| budget.spend(10_000));
        assert_eq!(budget.doublings(), 1);
        (10_000..11_000).for_each(|now_ms| budget.spend(now_ms));
        assert_eq!(budget.doublings(), 3);
    }

    #[test]
    fn only_a_spell_of_timely_answers_refills_the_budget() {
        let mut budget = RetryBudget::new(4000);
        (0..1000).for_each(|now_ms| budget.spend(now_ms));
        let answers = [
            (9000, false),
            (12_000, true),
            (13_000, true),
            (30_000, true),
        ];
        let left = answers.map(|(now_ms, is_timely)| {
            budget.answered(now_ms, is_timely);
            budget.doublings()
        });
        assert_eq!(left, [3, 3, 2, 0]);
    }
}
