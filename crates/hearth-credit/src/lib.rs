//! How a node divides its cores, with no threads, sockets or clock.
//!
//! Consensus and live edits never ask: they take what they need. All other work has a [`Class`], and each class
//! has an account of processor time. Work begins only while its account is in credit, and until then it waits
//! where it is, which for backlog is mostly the members' outboxes. An account fills at the greater of two rates:
//!
//! - **The class's least share** of the cores, however busy they are. So nothing starves, and a storm always drains.
//! - **What it can buy with idle time,** up to its greatest share. The more it takes, the less is idle, so some is always
//!   left, whatever the work really costs on this machine. The price rises with the lateness of live edits, and rises
//!   soonest for the classes that nobody waits for.
//!
//! The rates depend only on the last moments, so nothing that was learnt in an overload outlasts it.
//! `journal/credit.md` has the figures.
//!
//! Every time is counted from any one moment that the caller chooses.

mod class;
mod signs;

use std::time::Duration;

pub use class::Class;
use class::{CLASSES, EDIT_COST};
use signs::{Signs, Wave};

/// The system adds up the threads' time only about this often.
const READING: Duration = Duration::from_millis(4);
/// The least share of backlog begins to grow once it has been held back for this long, and ends growing then.
const AGEING: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(30));
/// By then it is this many times as large.
const AGED_SHARES: f64 = 4.5;
/// That growth is taken back, more and more, while live edits are between this late and that. Their own queue is then growing.
const OVERWHELMED: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(900));
/// Backlog that has had all it asked for during this long is no longer held back.
const RELIEF: Duration = Duration::from_secs(2);
/// The time between two views or greetings that counts as all that the network has room for.
const STRIDE: Duration = Duration::from_millis(4);

/// Which queued edits may be let in now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grant {
    /// None.
    Nothing,
    /// Only retractions, moderation and short backlogs.
    Prompt,
    /// Any.
    All,
}

/// One node's accounts.
#[derive(Debug)]
pub struct Scheduler {
    cores: f64,
    signs: Signs,
    waves: [Wave; CLASSES],
    /// Each class's credit, in seconds of one core. Work is charged after it has begun, so this can be a debt.
    credit_s: [f64; CLASSES],
    /// When the accounts were last filled, and the processor time that the node had used by then.
    filled: (Duration, Duration),
    /// When backlog was first and last held back, in its present spell.
    held_back: Option<(Duration, Duration)>,
}

impl Scheduler {
    /// For a node with so many cores, which at time 0 has `used` this much processor time.
    pub fn new(cores: usize, used: Duration) -> Self {
        Self {
            cores: cores as f64,
            signs: Signs::default(),
            waves: Default::default(),
            credit_s: [0.0; CLASSES],
            filled: (Duration::ZERO, used),
            held_back: None,
        }
    }

    /// The node is applying a live edit, whichever node let it in.
    pub fn note_live(&mut self, now: Duration) {
        self.signs.note_live(now);
    }

    /// Takes how much longer than usual the replicas have needed for a live edit.
    pub fn note_lateness(&mut self, now: Duration, late: Duration) {
        self.signs.note_lateness(now, late);
    }

    /// Takes the part of its usual traffic that the node's network has room for, which is above 0 and at most 1.
    pub fn note_network(&mut self, room: f64) {
        self.signs.network_room = room;
    }

    /// Takes the part of the node's cores that the kernel and other programs have lately had. That is not idle.
    pub fn note_taken(&mut self, part: f64) {
        self.signs.taken = part;
    }

    /// Fills the accounts up to `now`. `used` gives all the processor time that the node has used, and is not always called.
    pub fn advance(&mut self, now: Duration, used: impl FnOnce() -> Duration) {
        let (then, used_then) = self.filled;
        let span = now.saturating_sub(then);
        if span < READING {
            return;
        }
        self.filled = (now, used());
        let used = self.filled.1.saturating_sub(used_then);
        (self.signs).note_used(span, used.div_duration_f64(span) / self.cores);
        self.held_back.take_if(|(_, last)| now > *last + RELIEF);
        for class in Class::ALL {
            let earned_s = self.cores_for(class) * span.as_secs_f64();
            let most_s = class.terms().saved.as_secs_f64() * self.cores;
            let credit_s = &mut self.credit_s[class as usize];
            *credit_s = (*credit_s + earned_s).min(most_s);
        }
    }

    /// Which queued edits may be let in. Ask only while some are waiting.
    pub fn grant_edits(&mut self) -> Grant {
        if self.is_in_credit(Class::Backlog) {
            return Grant::All;
        }
        let now = self.filled.0;
        self.held_back.get_or_insert((now, now)).1 = now;
        match self.is_in_credit(Class::Prompt) {
            true => Grant::Prompt,
            false => Grant::Nothing,
        }
    }

    /// Counts so many queued edits as let in. Prompt ones count as backlog too, and draw on their own account only once that is empty.
    pub fn charge_edits(&mut self, edits: usize) {
        let cost = EDIT_COST * edits as u32;
        if !self.is_in_credit(Class::Backlog) {
            self.charge(Class::Prompt, cost);
        }
        self.charge(Class::Backlog, cost);
    }

    /// Counts a piece of work as done.
    pub fn charge(&mut self, class: Class, cost: Duration) {
        self.waves[class as usize].note_piece(self.filled.0, self.cores);
        let credit_s = &mut self.credit_s[class as usize];
        *credit_s = (*credit_s - cost.as_secs_f64()).max(-class.terms().debt.as_secs_f64());
    }

    /// About how long a class must wait until it is in credit, if it must.
    pub fn wait(&self, class: Class) -> Option<Duration> {
        let wait_s = -self.credit_s[class as usize] / self.cores_for(class);
        (!self.is_in_credit(class)).then(|| Duration::from_secs_f64(wait_s).max(READING))
    }

    /// How long to pause after a piece of work, whose few microseconds may bring more traffic than the network has room for.
    pub fn pause_after(&self, class: Class) -> Option<Duration> {
        let strides = 1.0 / self.signs.network_room - 1.0;
        (class.terms().brings_traffic && strides > 0.0).then(|| STRIDE.mul_f64(strides))
    }

    /// With no live edits there is nothing to make room for, and every class is in credit.
    fn is_in_credit(&self, class: Class) -> bool {
        self.credit_s[class as usize] > 0.0 || self.signs.is_lull(self.filled.0)
    }

    /// The rate at which a class's account fills.
    fn cores_for(&self, class: Class) -> f64 {
        let (now, terms, signs) = (self.filled.0, class.terms(), &self.signs);
        let gives_way = terms.brings_traffic && signs.is_congested(now)
            || (terms.yields_to_waves.iter()).any(|it| self.waves[*it as usize].is_on(now))
            || terms.yields_to_backlog && self.held_back.is_some();
        let (aged, room) = match class {
            Class::Backlog => (self.ageing(), signs.network_room),
            Class::Prompt => (1.0, signs.network_room),
            _ => (1.0, 1.0),
        };
        let bought = match gives_way {
            true => 0.0,
            false => signs.idle / terms.price(signs.lateness(now)),
        };
        bought.min(terms.greatest).max(terms.least * aged) * room * self.cores
    }

    /// How many times as large as at first the least share of backlog is.
    ///
    /// A storm's first seconds belong to its handshakes, retractions and views. One that lasts gets ever more, or
    /// on a node whose live edits are always late it would take many minutes. It grows to a part of
    /// what other programs leave of the cores. The same part of them all could be everything that the node gets.
    fn ageing(&self) -> f64 {
        let held = (self.held_back).map_or(Duration::ZERO, |(first, last)| last - first);
        let part = |it: Duration, (from, to): (Duration, Duration)| {
            it.saturating_sub(from).div_duration_f64(to - from).min(1.0)
        };
        let taken_back = part(self.signs.lateness(self.filled.0), OVERWHELMED);
        let most = (AGED_SHARES * (1.0 - self.signs.taken)).max(1.0);
        1.0 + (most - 1.0) * part(held, AGEING) * (1.0 - taken_back)
    }
}

#[cfg(test)]
mod tests;
