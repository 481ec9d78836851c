//! The classes of work that can wait, and the terms on which each has the cores.

use std::time::Duration;

/// What one queued edit is taken to cost. It is checked, replicated and applied by the threads of live edits,
/// so it cannot be timed.
pub(crate) const EDIT_COST: Duration = Duration::from_micros(25);

pub(crate) const CLASSES: usize = 7;

/// A kind of work that gives way to consensus and live edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Retractions and moderation that were queued offline, and short backlogs.
    Prompt,
    /// Checks of access, and frames for a relay that has fallen behind. A retraction reaches readers only after these.
    Checks,
    /// Other reads that someone is waiting for.
    Reads,
    /// Handshakes for which no member is waiting.
    Greetings,
    /// First views.
    Views,
    /// Other edits that were queued offline.
    Backlog,
    /// Sweeps and repairs, for which nobody waits.
    Upkeep,
}

/// What a class may have. Shares are parts of all the node's cores.
pub(crate) struct Terms {
    pub(crate) least: f64,
    pub(crate) greatest: f64,
    /// The idle time that buys one unit of its time while live edits are on time, and at most.
    prices: (f64, f64),
    /// The price has doubled when live edits are this late, and grows with the square of that.
    doubling: Duration,
    /// What each core can save up.
    pub(crate) saved: Duration,
    /// The most that it can owe. Without this bound, one long piece of work would shut out the rest for long.
    pub(crate) debt: Duration,
    /// Whether it keeps to its least share while the network or the disk seems short, and the cores do not.
    pub(crate) brings_traffic: bool,
    /// The classes during whose waves it does so. A member who writes must wait for their server's connection, and
    /// one who reads for its views.
    pub(crate) yields_to_waves: &'static [Class],
    /// Whether it does so while backlog is held back.
    pub(crate) yields_to_backlog: bool,
}

const READS: Terms = Terms {
    least: 0.1,
    greatest: 0.5,
    prices: (0.1, 1.0),
    doubling: Duration::from_millis(10),
    saved: Duration::from_millis(10),
    debt: Duration::from_millis(20),
    brings_traffic: false,
    yields_to_waves: &[],
    yields_to_backlog: false,
};

/// Its least share is 1,000 edits a second for each core. An edit costs from 5 to 50 µs of idle time.
const BACKLOG: Terms = Terms {
    least: 0.025,
    greatest: f64::INFINITY,
    prices: (0.2, 2.0),
    doubling: Duration::from_micros(1_500),
    saved: Duration::from_micros(2_500),
    debt: Duration::from_micros(12_800),
    brings_traffic: true,
    yields_to_waves: &[Class::Greetings, Class::Views],
    yields_to_backlog: false,
};

impl Class {
    pub(crate) const ALL: [Self; CLASSES] = [
        Self::Prompt,
        Self::Checks,
        Self::Reads,
        Self::Greetings,
        Self::Views,
        Self::Backlog,
        Self::Upkeep,
    ];

    pub(crate) const fn terms(self) -> Terms {
        match self {
            // Most have a signature to themselves, and a storm brings tens of thousands at once.
            Self::Prompt => Terms {
                greatest: BACKLOG.least,
                saved: Duration::from_millis(1),
                ..BACKLOG
            },
            Self::Checks | Self::Reads => READS,
            Self::Greetings => Terms {
                least: 0.05,
                brings_traffic: true,
                ..READS
            },
            Self::Views => Terms {
                least: 0.075,
                doubling: Duration::from_millis(5),
                brings_traffic: true,
                yields_to_waves: &[Class::Greetings],
                ..READS
            },
            Self::Backlog => BACKLOG,
            // One piece may search a whole group, and what it cannot owe would be free.
            Self::Upkeep => Terms {
                least: 0.025,
                debt: Duration::from_millis(150),
                yields_to_backlog: true,
                prices: (0.1, 4.0),
                doubling: Duration::from_millis(3),
                ..READS
            },
        }
    }
}

impl Terms {
    pub(crate) fn price(&self, late: Duration) -> f64 {
        (self.prices.0 * (1.0 + late.div_duration_f64(self.doubling).powi(2))).min(self.prices.1)
    }
}
