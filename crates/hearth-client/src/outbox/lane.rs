//! One signer's edits to one group, in a queue for each kind of urgency.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use hearth_core::wire::{AttachedBody, Submission};
use hearth_core::{
    Action, Blob, Class, Device, Did, Edit, EditId, Grounds, GroupId, PublicKey, limits,
};

use super::edit::{Pending, State, Topic};
use crate::uplink::Urgency;

/// A run stops growing at this many bytes of edits, well within [`limits::RUN_BYTES`].
const RUN_EDIT_BYTES: usize = limits::RUN_BYTES / 2;
/// The most bytes of bodies that go with one run. Further ones are fetched when they are wanted.
const RUN_BODY_BYTES: usize = limits::CLIENT_MESSAGE_BYTES / 2;
/// The longest backlog that is hurried.
const HURRIED_EDITS: usize = 2048;

/// The queues of a lane, in the order that they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Withdrawal,
    Moderation,
    Live,
    /// The start of the backlog's chain, sent as live because a member waits for an edit in it.
    Hurried,
    Backlog,
}

impl Kind {
    pub(super) const ALL: [Self; 5] = [
        Self::Withdrawal,
        Self::Moderation,
        Self::Live,
        Self::Hurried,
        Self::Backlog,
    ];

    pub(super) fn urgency(self) -> Urgency {
        match self {
            Self::Withdrawal | Self::Moderation => Urgency::Urgent,
            Self::Live | Self::Hurried => Urgency::Live,
            Self::Backlog => Urgency::Bulk,
        }
    }

    pub(super) fn of(class: Class, backlog: bool) -> Self {
        match class {
            Class::Withdrawal => Self::Withdrawal,
            Class::Moderation => Self::Moderation,
            Class::Ordinary if backlog => Self::Backlog,
            Class::Ordinary => Self::Live,
        }
    }
}

/// Lanes of one author in one group sort together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LaneKey {
    pub(super) group: GroupId,
    pub(super) author: Did,
    pub(super) key: PublicKey,
    /// The first edit of a carried run, which has a lane to itself.
    pub(super) carried: Option<EditId>,
}

pub(super) enum Sealer {
    /// The edits are sealed here, anew each time that they are sent.
    Device(Device),
    /// The edits came in this run, which is only ever sent whole.
    Carried(Blob, Option<Box<Grounds>>),
}

/// Edits in the order that they were pushed. Each has an *ordinal*, which stays while those before
/// it leave.
#[derive(Default)]
pub(super) struct Queue {
    pub(super) edits: VecDeque<Pending>,
    /// The ordinal of the first edit.
    base: usize,
    /// No edit before this ordinal is ready.
    cursor: usize,
    /// When the oldest edit was pushed, or when the queue last got a verdict.
    pub(super) moved_ms: u64,
    /// When parked edits become ready again.
    pub(super) resume_ms: Option<u64>,
    /// Whether nothing at all may be sent until then.
    pub(super) halted: bool,
    /// Whether a parked post waits for its turn in a slow channel.
    pub(super) slowed: bool,
    /// Whether an edit here has been told to wait for the group's seal.
    pub(super) sealed: bool,
    /// Whether the queue is listed as having something to send.
    pub(super) listed: bool,
    /// How often it has waited for another edit since its last verdict.
    pub(super) waits: u8,
    /// How often it has found no majority since then.
    pub(super) outages: u8,
    /// The edits whose verdicts end the wait at once.
    pub(super) waits_for: Vec<EditId>,
}

impl Queue {
    pub(super) fn get_mut(&mut self, ordinal: usize) -> Option<&mut Pending> {
        self.edits.get_mut(ordinal.checked_sub(self.base)?)
    }

    /// Makes every edit in `state` ready.
    pub(super) fn release(&mut self, state: State) {
        for edit in self.edits.iter_mut().filter(|edit| edit.state == state) {
            edit.state = State::Ready;
        }
        self.cursor = self.base;
    }

    /// How long a run could be sent now, at most.
    pub(super) fn sendable(&mut self) -> usize {
        self.cursor = self.cursor.max(self.base);
        let rest = self.edits.range(self.cursor - self.base..);
        self.cursor += rest.take_while(|edit| edit.state != State::Ready).count();
        match self.halted {
            true => 0,
            false => self.base + self.edits.len() - self.cursor,
        }
    }

    fn open(&self) -> impl Iterator<Item = &Pending> {
        self.edits.iter().rev().filter(|edit| edit.is_open())
    }

    /// The edits that a new one may follow, newest first.
    fn chain(&self) -> impl Iterator<Item = &Pending> {
        self.open().filter(|edit| !edit.is_early)
    }

    /// The newest of those.
    fn tail(&self) -> Option<EditId> {
        self.chain().next().map(|edit| edit.draft.id)
    }

    /// The newest edit that slow mode does not hold up.
    fn moving_tail(&self) -> Option<EditId> {
        let moving = self
            .chain()
            .find(|edit| !self.slowed || edit.state != State::Parked);
        moving.map(|edit| edit.draft.id)
    }

    fn newest(&self, topic: Topic) -> Option<EditId> {
        let found = self.open().find(|edit| edit.topic == topic);
        found.map(|edit| edit.draft.id)
    }
}

pub(super) struct Lane {
    pub(super) key: LaneKey,
    pub(super) sealer: Sealer,
    pub(super) queues: [Queue; 5],
}

impl Lane {
    pub(super) fn queue(&mut self, kind: Kind) -> &mut Queue {
        &mut self.queues[kind as usize]
    }

    /// The edit that a new one must follow, and whether that puts it in the backlog.
    ///
    /// Each queue is a chain of its own. A new chain still follows a pending join, and a switch
    /// still follows the pending edit that set it, since overtaking either would change the
    /// outcome. A live chain that has been stuck on another edit since `stuck_ms` is left behind, as
    /// is moderation that a seal holds up.
    pub(super) fn place(
        &self,
        action: &Action,
        backlog: bool,
        offline: bool,
        stuck_ms: u64,
    ) -> (Option<EditId>, bool) {
        let [_, moderation, live, hurried, old] = &self.queues;
        let standing = || {
            let mut queues = [live, old, hurried].into_iter();
            queues.find_map(|queue| queue.newest(Topic::Membership))
        };
        match action.class() {
            Class::Withdrawal => return (None, backlog || offline),
            Class::Moderation if moderation.sealed => {
                let before = Topic::switch(action).and_then(|it| moderation.newest(it));
                return (before.or_else(standing), backlog || offline);
            }
            Class::Moderation => return (moderation.tail().or_else(standing), backlog || offline),
            Class::Ordinary => {}
        }
        if backlog {
            return (self.backlog_tail().or_else(|| live.tail()), true);
        }
        // An edit that names one in the backlog would hold up the live chain while it waits. Leaving
        // before the backlog is in would get all of it rejected.
        let is_patient = offline && live.tail().is_none() || matches!(action, Action::Leave {});
        if (is_patient || self.needs_backlog(action))
            && let Some(tail) = self.backlog_tail()
        {
            let is_long = old.edits.len() > HURRIED_EDITS;
            return (Some(tail), offline || is_patient || is_long);
        }
        let stuck = live.waits > 0 && !live.sealed && live.moved_ms < stuck_ms;
        (
            live.moving_tail().filter(|_| !stuck).or_else(standing),
            false,
        )
    }

    fn backlog_tail(&self) -> Option<EditId> {
        let [.., hurried, old] = &self.queues;
        old.tail().or_else(|| hurried.tail())
    }

    /// Whether `action` names an edit in the backlog, or changes a switch that one sets.
    fn needs_backlog(&self, action: &Action) -> bool {
        let (names, switch) = (action.names(), Topic::switch(action));
        let mut queued = self.queues[Kind::Hurried as usize..]
            .iter()
            .flat_map(Queue::open);
        queued.any(|edit| names.contains(&Some(edit.draft.id)) || Some(edit.topic) == switch)
    }

    /// The queue for an edit. A live one that follows the backlog hurries all of it. Runs in flight
    /// may be waiting for their turn, so their edits are sent again.
    pub(super) fn admit(&mut self, edit: &Edit, backlog: bool) -> Kind {
        let kind = Kind::of(edit.action.class(), backlog);
        let follows =
            kind == Kind::Live && edit.after.is_some() && edit.after == self.backlog_tail();
        if !(follows && self.needs_backlog(&edit.action)) {
            return kind;
        }
        let [.., hurried, old] = &mut self.queues;
        old.base += old.edits.len();
        for mut edit in old.edits.drain(..).filter(Pending::is_open) {
            (edit.state, edit.backlog) = (State::Ready, false);
            hurried.edits.push_back(edit);
        }
        Kind::Hurried
    }

    pub(super) fn erase(&mut self, posts: &BTreeSet<u64>) {
        let ordinary = &mut self.queues[Kind::Live as usize..];
        let edits = ordinary.iter_mut().flat_map(|queue| &mut queue.edits);
        for edit in
            edits.filter(|edit| matches!(edit.topic, Topic::Body(post) if posts.contains(&post)))
        {
            edit.body = None;
        }
    }

    /// Moves the live chain behind the backlog. Nothing may be in flight.
    pub(super) fn demote(&mut self) {
        let [_, _, live, _, old] = &mut self.queues;
        // Until a founding is in, the backlog halts on `unknown_group`, and would never reach it.
        if live.newest(Topic::Founding).is_some() {
            return;
        }
        old.edits.append(&mut live.edits);
        live.cursor = live.base;
    }

    /// Seals the next ready edits of a queue that [has some](Queue::sendable). Returns their
    /// ordinals too. The first goes even if it is longer than `max_bytes`.
    pub(super) fn seal(
        &mut self,
        kind: Kind,
        token: u64,
        max_edits: usize,
        max_bytes: usize,
    ) -> (Submission, Range<usize>) {
        let queue = &mut self.queues[kind as usize];
        let (places, run) = match &self.sealer {
            Sealer::Carried(run, _) => (0..queue.edits.len(), run.clone()),
            Sealer::Device(device) => {
                let first = queue.cursor - queue.base;
                let founds = queue.edits[first].topic == Topic::Founding;
                let rules = queue.edits[first].rules;
                let (mut edit_bytes, mut body_bytes) = (0, 0);
                let fits = |edit: &&Pending| {
                    let is_first = edit_bytes == 0;
                    edit_bytes += edit.draft.bytes.len();
                    body_bytes += edit.body_bytes();
                    edit.state == State::Ready
                        && founds == (edit.topic == Topic::Founding)
                        && rules == edit.rules
                        && edit_bytes <= RUN_EDIT_BYTES
                        && body_bytes <= RUN_BODY_BYTES
                        && (is_first || edit_bytes + body_bytes <= max_bytes)
                };
                let edits = queue.edits.range(first..).take(max_edits);
                let places = first..first + edits.take_while(fits).count();
                let drafts = queue.edits.range(places.clone()).map(|edit| &edit.draft);
                let run = device.seal((!founds).then_some(self.key.group), drafts);
                (places, run)
            }
        };
        let (mut bodies, mut body_bytes) = (Vec::new(), 0);
        for (place, edit) in (0..=u8::MAX).zip(queue.edits.range_mut(places.clone())) {
            if !edit.is_open() {
                continue;
            }
            edit.state = State::Sent;
            body_bytes += edit.body_bytes();
            let body = edit.body.clone().filter(|_| body_bytes <= RUN_BODY_BYTES);
            bodies.extend(body.map(|bytes| AttachedBody {
                edit: place,
                bytes,
                uncached: edit.uncached,
            }));
        }
        let grounds = match &self.sealer {
            Sealer::Carried(_, grounds) => grounds.clone(),
            Sealer::Device(_) => None,
        };
        let submission = Submission {
            grounds,
            token,
            run,
            bodies,
            backlog: kind == Kind::Backlog
                || queue.edits.range(places.clone()).all(|edit| edit.backlog),
        };
        (
            submission,
            queue.base + places.start..queue.base + places.end,
        )
    }

    /// Lets go of finished edits. Returns whether the lane is now empty.
    pub(super) fn tidy(&mut self) -> bool {
        if let Sealer::Carried(..) = self.sealer {
            return self
                .queues
                .iter()
                .all(|queue| queue.open().next().is_none());
        }
        for queue in &mut self.queues {
            while queue.edits.pop_front_if(|edit| !edit.is_open()).is_some() {
                queue.base += 1;
            }
        }
        self.queues.iter().all(|queue| queue.edits.is_empty())
    }
}
