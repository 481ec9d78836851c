//! Notes when a timed personal server has each entry of a group, and which bodies it held.

use foldhash::HashSet;
use hearth_client::home::Room;
use hearth_client::{Applied, Event};
use hearth_core::{Blob, EditId, Effect, Seq};

use crate::clock::{Micros, NEVER};
use crate::control::{Step, Watch};
use crate::population::Group;

#[derive(Default)]
pub(super) struct Watcher {
    pub(super) watch: Watch,
    /// The posts whose bodies came lately, and before that. Together they cover all that a real
    /// server's view has room for.
    held: [HashSet<EditId>; 2],
    /// The bytes of the first of those.
    recent_bytes: usize,
}

impl Watcher {
    pub(super) fn new(group: Group) -> Self {
        let mut watcher = Self::default();
        watcher.watch.group = group;
        watcher
    }

    /// Takes note of one of its group's events.
    pub(super) fn observe(&mut self, event: &Event, now: Micros) {
        match event {
            Event::Advanced { last, entries, .. } => {
                for Applied { entry, body } in entries {
                    if let Some(((post, _), body)) = entry.content().zip(body.as_ref()) {
                        self.hold(post, body);
                    }
                    if let Effect::Retract { post, .. } = &entry.effect
                        && !self.held.iter().any(|held| held.contains(post))
                    {
                        self.watch.unheld.push(entry.seq);
                    }
                }
                self.step(*last, now, false);
            }
            Event::Bodies { bodies, .. } => {
                (bodies.iter()).for_each(|body| self.hold(body.uri.post, &body.bytes));
            }
            Event::Reset { seq, .. } => {
                (self.held, self.recent_bytes) = Default::default();
                self.step(*seq, now, true);
            }
            // It is timed on retractions too, though it holds no body by then.
            Event::Summary { hints, .. } if hints.last > 0 => self.step(hints.last, now, false),
            Event::SetAside { .. } => (self.held, self.recent_bytes) = Default::default(),
            Event::Doubt { is_in_doubt, .. } => match self.watch.bare.last_mut() {
                _ if *is_in_doubt => self.watch.bare.push((now, NEVER)),
                Some((_, until)) => *until = now,
                None => {}
            },
            _ => {}
        }
    }

    fn step(&mut self, last: Seq, at: Micros, jumped: bool) {
        self.watch.steps.push(Step { last, at, jumped });
    }

    fn hold(&mut self, post: EditId, body: &Blob) {
        if self.recent_bytes > Room::HOME.body_bytes {
            self.held[1] = std::mem::take(&mut self.held[0]);
            self.recent_bytes = 0;
        }
        self.held[0].insert(post);
        self.recent_bytes += body.len();
    }
}
