//! The load under every story: posts, and revisions, reactions and retractions that race them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hearth_core::{Action, EditId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::member::new_body;
use super::{Group, Member};

const TICK: Duration = Duration::from_millis(20);
/// Each writer's edits in a tick, usually and in a burst.
const STEADY: usize = 1;
const BURST: usize = 10;
/// A writer with this many edits pending writes no more.
const BACKLOG: usize = 300;
const RECENT_POSTS: usize = 40;

#[derive(Default)]
pub(crate) struct Traffic {
    dials: Arc<Dials>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Dials {
    stopped: AtomicBool,
    edits_per_tick: AtomicUsize,
}

struct Post {
    writer: usize,
    group: Group,
    id: EditId,
    version: EditId,
}

impl Traffic {
    pub(super) fn start(writers: Vec<Member>, groups: Vec<Group>) -> Self {
        let dials = Arc::new(Dials {
            stopped: false.into(),
            edits_per_tick: STEADY.into(),
        });
        let shared = dials.clone();
        let thread = thread::spawn(move || {
            let mut recent = Vec::new();
            while !shared.stopped.load(Ordering::Relaxed) {
                for writer in (0..writers.len()).filter(|&n| writers[n].pending() < BACKLOG) {
                    for _ in 0..shared.edits_per_tick.load(Ordering::Relaxed) {
                        write(writer, &writers, &groups, &mut recent);
                    }
                }
                thread::sleep(TICK);
            }
        });
        Self {
            dials,
            thread: Some(thread),
        }
    }

    pub(crate) fn burst(&self, on: bool) {
        let rate = if on { BURST } else { STEADY };
        self.dials.edits_per_tick.store(rate, Ordering::Relaxed);
    }

    pub(crate) fn stop(&mut self) {
        self.dials.stopped.store(true, Ordering::Relaxed);
        let ended = self.thread.take().map_or(Ok(()), JoinHandle::join);
        assert!(ended.is_ok() || thread::panicking());
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.stop();
    }
}

fn write(writer: usize, writers: &[Member], groups: &[Group], recent: &mut Vec<Post>) {
    let (mut rng, me) = (rand::rng(), &writers[writer]);
    let place = rng.random_range(0..RECENT_POSTS);
    let edit = match (recent.get_mut(place), rng.random_range(0..10)) {
        (Some(old), 0..4) if old.writer == writer => {
            let (content, body) = new_body();
            let action = Action::Revise {
                post: old.id,
                replaces: old.version,
                content,
            };
            let edit = me.write(Some(old.group.id), action, Some(body));
            old.version = edit.draft.id;
            edit
        }
        (Some(old), 4..8) if old.writer == writer => {
            me.write(Some(old.group.id), Action::Retract { post: old.id }, None)
        }
        (Some(old), 0..3) => {
            let action = Action::React {
                post: old.id,
                emoji: "+".into(),
                on: true,
            };
            me.write(Some(old.group.id), action, None)
        }
        _ => {
            let group = *groups.choose(&mut rng).unwrap();
            let edit = me.post(group);
            let id = edit.draft.id;
            recent.insert(
                0,
                Post {
                    writer,
                    group,
                    id,
                    version: id,
                },
            );
            recent.truncate(RECENT_POSTS);
            edit
        }
    };
    if rng.random_bool(0.1) {
        writers[(writer + 1) % writers.len()].carry(me, &edit);
    }
}
