//! How far the tool itself fell behind, and when.

use std::collections::BTreeMap;

use super::Tally;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::control::Clients;

/// The delay of the workers that host one kind of client.
#[derive(Debug, Clone, Default)]
pub(crate) struct Lag {
    pub(crate) all: Tally,
    /// For each second: how many samples were over the limit, and how many there were.
    seconds: BTreeMap<Micros, (u64, u64)>,
}

impl Clients {
    pub(crate) const ALL: [Self; 4] = [Self::Writers, Self::Readers, Self::Crowd, Self::Waiting];

    /// The delay from which the tool, and not the servers, may be what a run shows. Nothing is
    /// timed by the crowd, but servers slow a backlog down for readers that are behind.
    fn limit(self) -> Micros {
        match self {
            Self::Writers | Self::Readers => 10 * MILLISECOND,
            Self::Crowd => 50 * MILLISECOND,
            Self::Waiting => 500 * MILLISECOND,
        }
    }
}

impl Lag {
    /// Something that was due `at` a time from time 0 was done this much later.
    pub(crate) fn add(&mut self, of: Clients, at: Micros, lag: Micros) {
        self.all.add(lag);
        let (late, all) = self.seconds.entry(at / SECOND).or_default();
        (*late, *all) = (*late + u64::from(lag > of.limit()), *all + 1);
    }

    /// Names the seconds whose 99th percentile was over the limit, if there are any.
    pub(crate) fn remark(&self, of: Clients) -> Option<String> {
        let late = self
            .seconds
            .iter()
            .filter(|(_, (late, all))| late * 100 > *all);
        let late = Vec::from_iter(late.map(|(second, _)| *second));
        let spans = late.chunk_by(|a, b| a + 1 == *b).map(|span| match span {
            [first, .., last] => format!("{first}-{last}"),
            _ => span[0].to_string(),
        });
        let (spans, limit_ms) = (Vec::from_iter(spans).join(", "), of.limit() / MILLISECOND);
        let who = match of {
            Clients::Writers => "personal servers",
            Clients::Readers => "timed readers",
            Clients::Crowd => "unsampled readers",
            Clients::Waiting => "personal servers with no live edit",
        };
        (!late.is_empty())
            .then(|| format!("its {who} were over {limit_ms} ms behind in seconds {spans}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seconds_in_which_more_than_a_hundredth_was_late_are_named() {
        let (mut lag, of) = (Lag::default(), Clients::Crowd);
        for (second, late) in [(0, 0), (1, 1), (2, 2), (3, 100), (4, 0), (5, 9)] {
            assert_eq!(lag.remark(of).is_some(), second > 2);
            for sample in 0..100 {
                lag.add(
                    of,
                    second * SECOND,
                    of.limit() + Micros::from(sample < late),
                );
            }
        }
        assert!(
            lag.remark(of)
                .unwrap()
                .ends_with("50 ms behind in seconds 2-3, 5")
        );
    }
}
