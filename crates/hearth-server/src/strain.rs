//! How full this node's network is, and how much it therefore invites of all that can wait.
//!
//! A link between nodes is one flow among thousands of clients', so it works only while the network is
//! not full. Whatever a client is given brings more traffic: a greeting brings backlog, credit brings more,
//! a view brings the next request, and a run that is handed back is sent again. So the queue on the links
//! sets three levels. `journal/full-network.md` has the figures.
//!
//! 1. As it grows, one [share](Strain::share) scales backlog, credit, views and patient greetings.
//! 2. Once the network [is full](Strain::is_full), the node keeps its runs, with or without a majority.
//! 3. If clients' handshakes are slow too, it [is jammed](Strain::is_jammed), and all are told to be quiet.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A queue up to this long costs nothing. Beyond it, the share falls with the cube of its length.
const FREE_MS: f64 = 50.0;
const FULL_MS: f64 = 100.0;
/// A jam lasts until the queue is this short.
const CLEAR_MS: f64 = 20.0;
/// No queue counts as longer, so that each is soon forgotten. The share is then under a hundredth.
const LONGEST_MS: f64 = 250.0;
/// The estimate follows a queue that grows within about this long, and one that shrinks within that.
const RISE_MS: f64 = 300.0;
const FALL_MS: f64 = 1_500.0;
/// It stands for this long while nothing is measured, since a network that is quite full is silent too.
const HELD_MS: u64 = 5_000;
/// A jam in which the links have not worked for this long is not the clients' doing, and they had better try another node.
const JAM_MS: u64 = 25_000;
/// A client is slow if it has not ended its handshake this long after it was answered.
pub(crate) const SLOW_HANDSHAKE: Duration = Duration::from_millis(400);
/// The clients are slow if so many of the last 64 were, and the last of those this lately.
const SLOW_CLIENTS: (u32, Duration) = (16, Duration::from_secs(1));

/// What is known of a node's own network.
#[derive(Default)]
pub(crate) struct Strain {
    queue_us: AtomicU64,
    /// The last measurement, of which that is a slow mean.
    measured_ms: AtomicU64,
    is_jammed: AtomicBool,
    /// A bit for each of the last handshakes, which is set if it was slow, and when the last was set.
    handshakes: Mutex<(u64, Option<Instant>)>,
}

impl Strain {
    fn queue_ms(&self) -> f64 {
        self.queue_us.load(Relaxed) as f64 / 1e3
    }

    /// The shortest queue on the line to any peer just now, which is the one that this node itself causes.
    pub(crate) fn own_queue(&self) -> Duration {
        Duration::from_millis(self.measured_ms.load(Relaxed))
    }

    pub(crate) fn note_handshake(&self, is_slow: bool) {
        let (bits, last) = &mut *self.handshakes.lock();
        *bits = *bits << 1 | u64::from(is_slow);
        *last = is_slow.then(Instant::now).or(*last);
    }

    /// When no other node is heard, this tells a full network from a cut between the nodes.
    fn are_clients_slow(&self) -> bool {
        let (bits, last) = *self.handshakes.lock();
        bits.count_ones() >= SLOW_CLIENTS.0 && last.is_some_and(|at| at.elapsed() < SLOW_CLIENTS.1)
    }

    /// The part of its usual amount that work which can wait may have.
    pub(crate) fn share(&self) -> f64 {
        (FREE_MS / self.queue_ms()).powi(3).min(1.0)
    }

    /// That part of so many edits' credit. None at all tells a client to be quiet.
    pub(crate) fn credit(&self, edits: u32) -> u32 {
        match self.is_jammed() {
            true => 0,
            false => (f64::from(edits) * self.share()).ceil() as u32,
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.queue_ms() > FULL_MS
    }

    pub(crate) fn is_jammed(&self) -> bool {
        self.is_jammed.load(Relaxed)
    }
}

/// Keeps a [`Strain`] up to date.
#[derive(Default)]
pub(crate) struct Estimate {
    queue_ms: f64,
    noted_ms: u64,
    measured_ms: u64,
    /// When the present jam began, or the links last worked in it.
    jammed_ms: Option<u64>,
}

impl Estimate {
    /// Takes the queue that the links between nodes show now, if any is heard.
    pub(crate) fn note(&mut self, now_ms: u64, measured_ms: Option<u64>, strain: &Strain) {
        let span_ms = (now_ms - std::mem::replace(&mut self.noted_ms, now_ms)) as f64;
        (strain.measured_ms).store(measured_ms.unwrap_or(0), Relaxed);
        let is_brief = self.jammed_ms.is_none_or(|at_ms| now_ms - at_ms < JAM_MS);
        let are_clients_slow = || is_brief && strain.are_clients_slow();
        // A node that has never heard another may be the only one.
        let by_clients = || {
            (self.measured_ms > 0 && are_clients_slow())
                .then_some(SLOW_HANDSHAKE.as_millis() as u64)
        };
        if let Some(queue_ms) = measured_ms.or_else(by_clients) {
            let step_ms = queue_ms as f64 - self.queue_ms;
            // A long span is a freeze, after which the first packets have waited for this node alone.
            let weight = match step_ms > 0.0 {
                true if span_ms > RISE_MS => 0.0,
                true => span_ms / RISE_MS,
                false => (span_ms / FALL_MS).min(1.0),
            };
            self.queue_ms = (self.queue_ms + step_ms * weight).min(LONGEST_MS);
            self.measured_ms = now_ms;
        } else if now_ms - self.measured_ms > HELD_MS {
            self.queue_ms = 0.0;
        }
        (strain.queue_us).store((self.queue_ms * 1e3) as u64, Relaxed);
        self.jammed_ms = match self.jammed_ms {
            None => (strain.is_full() && are_clients_slow()).then_some(now_ms),
            Some(_) if self.queue_ms < CLEAR_MS && (is_brief || measured_ms.is_some()) => None,
            Some(_) if measured_ms.is_some_and(|it| it as f64 <= LONGEST_MS) => Some(now_ms),
            unchanged => unchanged,
        };
        (strain.is_jammed).store(self.jammed_ms.is_some() && is_brief, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Node(Strain, Estimate, u64);

    impl Node {
        fn with_clients(are_slow: bool) -> Self {
            let mut node = Self::default();
            node.measures(Some(0), 100);
            (0..64).for_each(|_| node.0.note_handshake(are_slow));
            node
        }

        /// Gives what becomes of a credit of 1,000.
        fn measures(&mut self, queue_ms: Option<u64>, for_ms: u64) -> u32 {
            for _ in 0..for_ms / 10 {
                self.2 += 10;
                self.1.note(self.2, queue_ms, &self.0);
            }
            self.0.credit(1000)
        }
    }

    #[test]
    fn a_queue_on_the_links_cuts_the_share_and_is_soon_forgotten() {
        let mut node = Node::with_clients(false);
        assert_eq!(node.measures(Some(45), 5_000), 1000);
        assert!((1..10).contains(&node.measures(Some(9_000), 100)));
        assert!(node.0.is_full());
        assert_eq!(node.measures(Some(0), 2_500), 1000);
    }

    #[test]
    fn neither_a_cut_nor_slow_clients_alone_are_a_jam() {
        assert_eq!(Node::with_clients(false).measures(None, 9_000), 1000);
        assert_eq!(Node::with_clients(true).measures(Some(5), 9_000), 1000);
        let mut only = Node::default();
        (0..64).for_each(|_| only.0.note_handshake(true));
        assert_eq!(only.measures(None, 9_000), 1000);
    }

    #[test]
    fn a_jam_lasts_while_the_network_is_thin_and_ends_soon_after() {
        let mut node = Node::with_clients(true);
        assert_eq!(node.measures(None, 150), 0);
        assert_eq!(node.measures(Some(60), 2 * JAM_MS), 0);
        assert_eq!(node.measures(Some(0), 2_000), 1000);
    }

    #[test]
    fn slow_clients_cannot_keep_the_others_on_a_node_that_is_cut_off() {
        let mut node = Node::with_clients(true);
        assert_eq!(node.measures(None, JAM_MS), 0);
        for _ in 0..100 {
            assert!(node.measures(None, 1_000) > 0);
        }
        assert!(!node.0.is_full());
    }
}
