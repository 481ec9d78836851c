//! One signer's edits to one group, in a queue for each kind of urgency.

#![expect(
    clippy::indexing_slicing,
    reason = "each kind has a queue, and its cursors lie within it"
)]

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use foldhash::HashSet;
use hearth_core::wire::{AttachedBody, Submission};
use hearth_core::{Blob, Class, Device, Did, EditId, Grounds, GroupId, PublicKey, limits};

use super::conditions::Gathering;
use super::edit::{Pending, State, Topic};
use super::loans::Lent;
use super::order::{Gate, Needs, Order};
use crate::uplink::Urgency;

/// A run stops growing at this many bytes of edits, well within [`limits::RUN_BYTES`].
const RUN_EDIT_BYTES: usize = limits::RUN_BYTES / 2;
/// The most bytes of bodies that go with one run. Further ones are fetched when they are wanted.
const RUN_BODY_BYTES: usize = limits::CLIENT_MESSAGE_BYTES / 2;
/// The bytes of edits in an urgent run that follows `busy`. A node that is flooded still takes one
/// run of up to 4 KiB from each connection, and counts more than the edits.
const PLAIN_RUN_BYTES: usize = 2 << 10;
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
    /// Whether an edit here has been told to wait for the group's seal.
    pub(super) sealed: bool,
    /// Whether the server has had no room for its edits since the last run was sealed.
    pub(super) found_no_room: bool,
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

    /// The edits of a run that has just been sealed.
    pub(super) fn range(&self, ordinals: Range<usize>) -> impl Iterator<Item = &Pending> {
        (self.edits).range(ordinals.start - self.base..ordinals.end - self.base)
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

    /// The edits from the next that is ready.
    pub(super) fn ready(&self) -> impl Iterator<Item = &Pending> {
        self.edits.range(self.cursor.saturating_sub(self.base)..)
    }

    /// Passes over the ready edits that `order` holds back, up to the first that it does not.
    fn screen(&mut self, order: &Order) {
        while self.sendable() > 0 {
            let edit = &mut self.edits[self.cursor - self.base];
            match order.gate(&edit.draft.id) {
                Some(Gate::Held(_)) => edit.state = State::Held,
                _ => return,
            }
        }
    }

    fn open(&self) -> impl Iterator<Item = &Pending> {
        self.edits.iter().rev().filter(|edit| edit.is_open())
    }

    /// The newest edit that a new one may follow.
    fn tail(&self, order: &Order) -> Option<EditId> {
        let own = self.open().filter(|edit| edit.topic != Topic::Echo);
        let mut ids = own.map(|edit| edit.draft.id);
        ids.find(|id| order.may_follow(id))
    }

    fn has_any(&self, ids: &HashSet<EditId>) -> bool {
        !ids.is_empty() && self.open().any(|edit| ids.contains(&edit.draft.id))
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

    /// The end of the chain that a new edit continues, and whether that puts it in the backlog.
    ///
    /// Light edits make two chains, so that a live one need not wait for the backlog. Any other edit
    /// has no chain of its own, and follows only what it `needs`.
    pub(super) fn place(
        &self,
        order: &Order,
        needs: &Needs,
        class: Class,
        backlog: bool,
        offline: bool,
    ) -> (Option<EditId>, bool) {
        if class != Class::Ordinary {
            return (None, backlog || offline);
        }
        let [.., live, hurried, old] = &self.queues;
        let live_tail = live.tail(order);
        let backlog_tail = || old.tail(order).or_else(|| hurried.tail(order));
        let is_patient = offline && live_tail.is_none();
        let (tail, backlog) = if backlog {
            (backlog_tail().or(live_tail), true)
        } else if (is_patient || self.needs_backlog(needs))
            && let Some(tail) = backlog_tail()
        {
            (Some(tail), offline || old.edits.len() > HURRIED_EDITS)
        } else {
            (live_tail, false)
        };
        (tail.filter(|_| needs.is_light()), backlog)
    }

    /// Whether an edit belongs behind the backlog. In the live chain it would hold up later edits
    /// that need not wait with it.
    fn needs_backlog(&self, needs: &Needs) -> bool {
        let [.., hurried, old] = &self.queues;
        if !self.is_behind() {
            return false;
        }
        let light = needs.light_ids();
        needs.is_firm() || hurried.has_any(&light) || old.has_any(&light)
    }

    /// The queue for a new edit. A live one hurries what it waits for.
    pub(super) fn admit(&mut self, kind: Kind, after: Option<EditId>, needs: &Needs) -> Kind {
        let kind = match kind == Kind::Live && self.needs_backlog(needs) {
            true => Kind::Hurried,
            false => kind,
        };
        let mut awaited = needs.ids();
        awaited.extend(after.filter(|_| kind == Kind::Hurried));
        self.hurry(&awaited);
        kind
    }

    /// Sends the backlog as live up to the last of these edits, if that is not far. Runs in flight may be waiting
    /// for their turn, so their edits are sent again.
    pub(super) fn hurry(&mut self, awaited: &HashSet<EditId>) {
        let [withdrawals, .., hurried, old] = &mut self.queues;
        let reach = if awaited.is_empty() { 0 } else { HURRIED_EDITS };
        let mut near = old.edits.iter().take(reach);
        let last = near.rposition(|edit| edit.is_open() && awaited.contains(&edit.draft.id));
        let count = last.map_or(0, |last| last + 1);
        old.base += count;
        let mut textless = HashSet::default();
        for mut edit in old.edits.drain(..count).filter(Pending::is_open) {
            (edit.state, edit.backlog) = (State::Ready, false);
            if let (Topic::Body(post), false) = (edit.topic, edit.has_body()) {
                textless.insert(post);
            }
            hurried.edits.push_back(edit);
        }
        // A post that was retracted while queued has no text. Saved first, every reader would ask for one.
        for edit in withdrawals
            .edits
            .iter_mut()
            .take_while(|_| !textless.is_empty())
        {
            if edit.backlog && matches!(edit.topic, Topic::Retraction(it) if textless.contains(&it))
            {
                (edit.backlog, withdrawals.cursor) = (false, withdrawals.base);
                if edit.state == State::Sent {
                    edit.state = State::Ready;
                }
            }
        }
    }

    /// Queues the newest moderation a second time, among the ordinary edits, and says in which queue.
    ///
    /// It is still sent first, in a run of its own kind. But there it may only be told to wait, and a
    /// backlog in which the two kinds need each other by turns would take a round trip for each turn.
    pub(super) fn echo(&mut self) -> Option<Kind> {
        let mut kinds = [Kind::Backlog, Kind::Live].into_iter();
        let kind = kinds.find(|it| !self.queue(*it).edits.is_empty())?;
        let newest = self.queue(Kind::Moderation).edits.back()?;
        let echo = Pending {
            draft: newest.draft.clone(),
            body: None,
            topic: Topic::Echo,
            ..*newest
        };
        self.queue(kind).edits.push_back(echo);
        Some(kind)
    }

    /// Whether there is a backlog.
    pub(super) fn is_behind(&self) -> bool {
        let [.., hurried, old] = &self.queues;
        !(hurried.edits.is_empty() && old.edits.is_empty())
    }

    /// How long a run could be sent from a queue now, at most.
    pub(super) fn sendable(&mut self, kind: Kind, order: Option<&Order>) -> usize {
        let queue = self.queue(kind);
        order.inspect(|order| queue.screen(order));
        queue.sendable()
    }

    /// Makes ready what `order` held back, and what was parked behind an edit that it may now pass. A live edit may
    /// have come to wait for the backlog since it was written, and then hurries that.
    pub(super) fn reconsider(&mut self, order: Option<&Order>) {
        if let Some(order) = order.filter(|_| self.is_behind()) {
            let queues = self.queues[..Kind::Backlog as usize].iter();
            let live = queues.flat_map(Queue::open).filter(|it| !it.backlog);
            let awaited = live.filter_map(|it| match order.gate(&it.draft.id)? {
                Gate::Held(need) => Some(need),
                Gate::Open | Gate::Unchained => None,
            });
            self.hurry(&awaited.collect());
        }
        for queue in &mut self.queues {
            let is_free = |id| order.is_some_and(|it| it.is_moving(&id));
            let parked = queue.edits.iter_mut();
            for edit in parked.filter(|it| it.state == State::Parked && is_free(it.draft.id)) {
                edit.state = State::Ready;
            }
            queue.release(State::Held);
        }
    }

    pub(super) fn erase(&mut self, posts: &BTreeSet<u64>) {
        let ordinary = &mut self.queues[Kind::Live as usize..];
        let edits = ordinary.iter_mut().flat_map(|queue| &mut queue.edits);
        for edit in
            edits.filter(|edit| matches!(edit.topic, Topic::Body(post) if posts.contains(&post)))
        {
            edit.drop_body();
        }
    }

    /// Moves the live chain behind the backlog. Nothing may be in flight.
    pub(super) fn demote(&mut self) {
        let [_, _, live, _, old] = &mut self.queues;
        // Until a founding is in, the backlog halts on `unknown_group`, and would never reach it.
        if live.open().any(|edit| edit.topic == Topic::Founding) {
            return;
        }
        old.edits.append(&mut live.edits);
        live.cursor = live.base;
    }

    /// Seals the next ready edits of a queue that [has some](Lane::sendable). Returns their
    /// ordinals too. The first goes even if it is longer than `max_bytes`.
    pub(super) fn seal(
        &mut self,
        kind: Kind,
        (mut conditions, mut lent): (Gathering, Option<&mut Lent>),
        token: u64,
        (max_edits, max_bytes): (usize, usize),
    ) -> (Submission, Range<usize>) {
        let (queue, order) = (&mut self.queues[kind as usize], conditions.order);
        let found_no_room = std::mem::take(&mut queue.found_no_room);
        let max_bytes = match found_no_room && kind.urgency() == Urgency::Urgent {
            true => max_bytes.min(PLAIN_RUN_BYTES),
            false => max_bytes,
        };
        let gate = |edit: &Pending| order.and_then(|it| it.gate(&edit.draft.id));
        let (places, run, grounds) = match &self.sealer {
            Sealer::Carried(run, grounds) => {
                let first = &queue.edits[0];
                let is_freed = queue.edits.len() == 1 && gate(first) == Some(Gate::Unchained);
                let sig = order
                    .filter(|_| is_freed)
                    .and_then(|it| it.unchaining(&first.draft.id));
                for (place, edit) in (0..=u8::MAX).zip(&queue.edits) {
                    conditions.add(place, edit);
                }
                let freeing = sig.map(|sig| Box::new(Grounds::Unchained(sig)));
                (
                    0..queue.edits.len(),
                    run.clone(),
                    grounds.clone().or(freeing),
                )
            }
            Sealer::Device(device) => {
                let first = queue.cursor - queue.base;
                let founds = queue.edits[first].topic == Topic::Founding;
                // A witness can bring back only a run that holds nothing but retractions.
                let retracts = |edit: &Pending| matches!(edit.topic, Topic::Retraction(_));
                let is_witnessed = retracts(&queue.edits[first]);
                let unchaining = (gate(&queue.edits[first]) == Some(Gate::Unchained))
                    .then(|| Box::new(Grounds::unchain(device, queue.edits[first].draft.id)));
                let max_edits = if unchaining.is_some() { 1 } else { max_edits };
                let (mut edit_bytes, mut body_bytes) = (0, 0);
                let fits = |&(place, edit): &(u8, &Pending)| {
                    let is_first = edit_bytes == 0;
                    edit_bytes += edit.draft.bytes.len();
                    body_bytes += edit.body_bytes();
                    edit.state == State::Ready
                        && !edit.awaits_body(lent.as_deref())
                        && (is_first || gate(edit).is_none_or(|it| it == Gate::Open))
                        && founds == (edit.topic == Topic::Founding)
                        && is_witnessed == retracts(edit)
                        && edit_bytes <= RUN_EDIT_BYTES
                        && body_bytes <= RUN_BODY_BYTES
                        && (is_first
                            || edit_bytes + body_bytes + conditions.size_bytes() <= max_bytes)
                        && conditions.add(place, edit)
                };
                let edits = (0..=u8::MAX).zip(queue.edits.range(first..).take(max_edits));
                let places = first..first + edits.take_while(fits).count();
                let drafts = queue.edits.range(places.clone()).map(|edit| &edit.draft);
                let run = device.seal((!founds).then_some(self.key.group), drafts);
                (places, run, unchaining)
            }
        };
        let (mut bodies, mut body_bytes) = (Vec::new(), 0);
        for (place, edit) in (0..=u8::MAX).zip(queue.edits.range_mut(places.clone())) {
            if !edit.is_open() {
                continue;
            }
            edit.state = State::Sent;
            match (edit.unread_bytes).and_then(|_| lent.as_mut()?.remove(&edit.draft.id)) {
                Some(Some(body)) => (edit.body, edit.uncached) = (Some(body.bytes), body.uncached),
                Some(None) => edit.drop_body(),
                None => {}
            }
            body_bytes += edit.body_bytes();
            let body = edit.body.clone().filter(|_| body_bytes <= RUN_BODY_BYTES);
            bodies.extend(body.map(|bytes| AttachedBody {
                edit: place,
                bytes,
                uncached: edit.uncached,
            }));
        }
        let sealer = match &self.sealer {
            Sealer::Device(device) => Some(device),
            Sealer::Carried(..) => None,
        };
        let is_owners = sealer.is_some() || conditions.held.is_some();
        let submission = Submission {
            owes: is_owners && bodies.iter().any(|it| !it.uncached),
            grounds,
            conditions: conditions.finish(sealer, queue.edits.range(places.clone())),
            token,
            run,
            bodies,
            backlog: kind == Kind::Backlog
                || queue.edits.range(places.clone()).all(|edit| edit.backlog),
        };
        let sent = queue.edits.range_mut(places.clone());
        for edit in sent.filter(|it| it.unread_bytes.is_some()) {
            edit.body = None;
        }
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
