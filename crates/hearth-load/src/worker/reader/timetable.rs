//! When one reader is there, on the run's clock.

use crate::clock::{Micros, NEVER};
use crate::control::{Cycle, ReaderPlan};

#[derive(Debug, Clone, Copy)]
pub(super) struct Timetable {
    zero: Micros,
    /// The end of the load, and so of cycles and browsing.
    pub(super) end: Micros,
    pub(super) start: Micros,
    pub(super) leave: Micros,
    cycle: Option<Cycle>,
}

impl Timetable {
    pub(super) fn new(plan: &ReaderPlan, zero: Micros, end: Micros) -> Self {
        let (start, leave) = (zero + plan.start, zero.saturating_add(plan.leave));
        Self {
            zero,
            end,
            start,
            leave,
            cycle: plan.cycle,
        }
    }

    /// Whether a reader that has started is connected now, and when that next changes.
    pub(super) fn connection_at(&self, now: Micros) -> (bool, Micros) {
        let Some(Cycle {
            connected,
            away,
            phase,
        }) = self.cycle.filter(|_| now < self.end)
        else {
            return (true, NEVER);
        };
        let into = (now - self.zero + phase) % (connected + away);
        let turn = if into < connected {
            connected
        } else {
            connected + away
        };
        (into < connected, self.end.min(now + turn - into))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cycle_starts_at_its_phase_and_ends_with_the_load() {
        let cycle = Some(Cycle {
            connected: 30,
            away: 10,
            phase: 25,
        });
        let timetable = Timetable {
            zero: 100,
            end: 150,
            start: 100,
            leave: NEVER,
            cycle,
        };
        let seen = [100, 105, 115, 145, 150].map(|now| timetable.connection_at(now));
        assert_eq!(
            seen,
            [
                (true, 105),
                (false, 115),
                (true, 145),
                (false, 150),
                (true, NEVER)
            ]
        );
    }
}
