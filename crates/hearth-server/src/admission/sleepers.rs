//! Waking backlog that was told to wait, once the edit that it waits for is decided.
//!
//! In a storm a carried copy can wait for minutes, so its sender asks ever more rarely. That sender does
//! not hear the verdict, which goes to another. So the node looks for all its senders at once, and sends
//! each a `#decided`. The word is only a hint: whoever misses it asks again in its own time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::{StreamExt, stream};
use hearth_core::wire::call::{GetVerdicts, Method};
use hearth_core::{EditId, GroupId, limits};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::ticket::Sender;
use crate::pass::Asker;
use crate::read::Reads;
use crate::turns::Line;

/// The most waits that are watched, in all and for one sender.
const WAITS: usize = 64 << 10;
const OWN_WAITS: usize = 256;
/// A sender has asked again by then.
const WATCHED: Duration = Duration::from_secs(20);
/// The pause before a round: at least this long, and so many times as long as the last round took.
const PAUSE: (Duration, u32) = (Duration::from_millis(250), 4);
const GROUPS_AT_ONCE: usize = 16;

/// What a node's senders wait for.
#[derive(Default)]
pub(super) struct Sleepers {
    waits: Mutex<Waits>,
    added: Notify,
}

#[derive(Default)]
struct Waits {
    /// By the awaited edit and the sender's id.
    groups: HashMap<GroupId, HashMap<(EditId, u64), Wait>>,
    /// Each wait holds a share of this.
    all: Arc<()>,
}

struct Wait {
    sender: Weak<Sender>,
    since: Instant,
    _shares: [Arc<()>; 2],
}

impl Sleepers {
    pub(super) fn start(reads: Arc<Reads>) -> Arc<Self> {
        let sleepers = Arc::<Self>::default();
        tokio::spawn(sleepers.clone().make_rounds(reads));
        sleepers
    }

    /// Some of this sender's backlog has been told to wait for `edit`.
    pub(super) fn add(&self, sender: &Arc<Sender>, group: GroupId, edit: EditId) {
        let Waits { groups, all } = &mut *self.waits.lock();
        if Arc::strong_count(all) > WAITS || Arc::strong_count(&sender.waits) > OWN_WAITS {
            return;
        }
        let wait = Wait {
            sender: Arc::downgrade(sender),
            since: Instant::now(),
            _shares: [all.clone(), sender.waits.clone()],
        };
        (groups.entry(group).or_default()).insert((edit, sender.id), wait);
        self.added.notify_one();
    }

    async fn make_rounds(self: Arc<Self>, reads: Arc<Reads>) {
        let mut pause = PAUSE.0;
        loop {
            sleep(pause).await;
            let (began, groups) = (Instant::now(), self.groups());
            if groups.is_empty() {
                self.added.notified().await;
                pause = PAUSE.0;
                continue;
            }
            let look = async |group| self.wake_in(group, &reads).await;
            (stream::iter(groups).for_each_concurrent(GROUPS_AT_ONCE, look)).await;
            pause = (began.elapsed() * PAUSE.1).clamp(PAUSE.0, WATCHED / 4);
        }
    }

    /// The groups in which anyone still waits.
    fn groups(&self) -> Vec<GroupId> {
        let groups = &mut self.waits.lock().groups;
        groups.retain(|_, waits| {
            waits.retain(|_, it| it.sender.strong_count() > 0 && it.since.elapsed() < WATCHED);
            !waits.is_empty()
        });
        groups.keys().copied().collect()
    }

    fn awaited_in(&self, group: &GroupId) -> Vec<(EditId, u64)> {
        let groups = &self.waits.lock().groups;
        (groups.get(group)).map_or_else(Vec::new, |it| it.keys().copied().collect())
    }

    async fn wake_in(&self, group: GroupId, reads: &Reads) {
        for some in self.awaited_in(&group).chunks(limits::CALL_ITEMS) {
            let question = GetVerdicts {
                group,
                ids: some.iter().map(|(edit, _)| *edit).collect(),
                runs: Vec::new(),
                signed: false,
            };
            let reply = (reads.source).call(question.into_call(), &Asker::Operator, Line::Chores);
            let Ok(found) = (reply.await).and_then(|it| GetVerdicts::output(it.into_inner()))
            else {
                return;
            };
            let decided = foldhash::HashSet::from_iter(found.verdicts.iter().map(|it| it.id));
            for key in some.iter().filter(|(edit, _)| decided.contains(edit)) {
                self.wake(&group, key);
            }
        }
    }

    fn wake(&self, group: &GroupId, key: &(EditId, u64)) -> Option<()> {
        let wait = self.waits.lock().groups.get_mut(group)?.remove(key)?;
        let sender = wait.sender.upgrade()?;
        let mut mailbox = sender.mailbox.lock();
        if mailbox.decided.len() < OWN_WAITS {
            hearth_client::count!("waiting_edits_woken");
            mailbox.decided.push(key.0);
        }
        mailbox.waker.take().map(|it| it.wake())
    }
}
