//! Edits that have no verdict yet.
//!
//! An edit leaves the outbox only with an event: its verdict, or a refusal. Everything else (a
//! retry, a timeout, a lost connection) makes it ready again, and sending it again is safe because
//! verdicts are stored. Edits are sealed only as they are sent, so whatever queued up meanwhile
//! shares one signature.
//!
//! Which edit may be sent before which is for [`order`] to say. The lanes only say what is most urgent.

mod conditions;
mod edit;
mod flight;
mod guards;
mod lane;
mod loans;
mod order;
mod ordering;
mod supplies;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hearth_core::page::Core;
use hearth_core::wire::{Submission, Supply};
use hearth_core::{
    Action, Class, Device, Did, Draft, Edit, EditId, Grounds, GroupId, Invalid, Nonce, PostUri,
    PublicKey, Run, cbor, limits,
};

use self::edit::{Pending, State, Topic, subject};
pub use self::edit::{Queued, Writing};
use self::flight::Flight;
pub(crate) use self::flight::{MESSAGE_BYTES, Sign, run_bytes};
use self::guards::Guards;
pub use self::guards::{FAILED_GUARDS, UNGUARDED};
use self::lane::{Kind, Lane, LaneKey, Sealer};
use self::loans::Loans;
use self::order::Order;
pub(crate) use self::order::Origin;
use self::ordering::Pair;
pub(crate) use self::supplies::supply_bytes;
use crate::{Config, Event};

/// An edit that has waited this long is no longer live, nor a client without a connection online.
const LIVE_MS: u64 = 3_000;
/// A member counts as waiting for this long after they wrote or asked.
pub(crate) const AWAITED_MS: u64 = 15_000;

/// A lane's number, which is never used again, and one of its queues.
type QueueId = (u64, Kind);

#[derive(Default)]
pub(crate) struct Outbox {
    run_edits: usize,
    live_edits: usize,
    /// How many backlog edits may be unanswered.
    credit: usize,
    /// Every lane that holds an edit.
    lanes: BTreeMap<u64, Box<Lane>>,
    numbers: BTreeMap<LaneKey, u64>,
    /// The order of each member's pending edits, also of those that no lane holds.
    orders: BTreeMap<Pair, Box<Order>>,
    /// The orders that have changed in a way that their lanes have yet to follow.
    stale: BTreeSet<Pair>,
    /// The groups whose views are stale, and so may not show that a channel has become slow.
    stale_views: BTreeSet<GroupId>,
    guards: Guards,
    /// For each kind, the lanes that may have something to send. They take turns.
    ready: [VecDeque<u64>; 5],
    /// The queues that have parked edits, by when they resume.
    parked: BTreeSet<(u64, QueueId)>,
    /// The same queues, by the edits that they wait for.
    waiting: BTreeSet<(EditId, QueueId)>,
    /// Unanswered runs by token, so oldest first.
    flights: BTreeMap<u64, Flight>,
    /// For each kind, the edits in those runs.
    unanswered: [usize; 5],
    /// How many of those runs are not backlog.
    live_flights: usize,
    /// The subjects of the queued retractions.
    retracting: BTreeSet<u64>,
    /// The subjects of the posts whose bodies are yet to be dropped.
    erasing: BTreeMap<(GroupId, Did), BTreeSet<u64>>,
    /// Answers to the server in use, oldest first.
    supplies: VecDeque<Supply>,
    loans: Loans,
    /// How edits were sealed and which bodies are needed, which the caller has yet to be told of.
    pub(crate) sealings: Vec<Event>,
    /// The members whose bodies are on offer. These devices sign the conditions of their others' runs.
    pub(crate) held: BTreeMap<Did, Device>,
    /// Whether the server's last word was that it has no majority, or it let a run time out.
    cut_off: bool,
    /// Whether that has lasted, or the network seems full, and no verdict has come since.
    is_probing: bool,
    /// When the connection was lost; `None` while there is one.
    offline_ms: Option<u64>,
    /// Since when a server is being dialled, unless that has failed since, and whether its machine
    /// has answered. One that is slow to say hello is no absence.
    dialled: Option<(u64, bool)>,
    /// When a live edit was last queued.
    written_ms: Option<u64>,
    /// When the server in use last said that its runs wait for their turn.
    excused_ms: u64,
    /// The last lane number or token given.
    serial: u64,
    /// Whether the caller is behind with the verdicts so far.
    pub(crate) is_paused: bool,
    /// The newest epoch that the caller has dealt with, if they have said.
    pub(crate) epoch: Option<u32>,
    pending: usize,
    sent: u64,
}

impl Outbox {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            run_edits: config.run_edits.clamp(1, limits::RUN_EDITS),
            live_edits: config.live_edits.max(1),
            offline_ms: Some(0),
            ..Self::default()
        }
    }

    pub(crate) fn pending(&self) -> usize {
        self.pending
    }

    /// Whether a member may be waiting for a verdict.
    pub(crate) fn is_awaited(&self, now_ms: u64) -> bool {
        self.pending > 0 && (self.written_ms).is_some_and(|at_ms| now_ms < at_ms + AWAITED_MS)
    }

    pub(crate) fn sent(&self) -> u64 {
        self.sent
    }

    pub(crate) fn draft(
        &mut self,
        now_ms: u64,
        device: &Device,
        group: Option<GroupId>,
        writing: Writing,
        nonce: Nonce,
        core: Option<&Core>,
    ) -> Result<(Queued, Edit), Invalid> {
        let mut edit = Edit {
            created_us: writing.created_us,
            nonce,
            after: None,
            action: writing.action,
        };
        if let Some(group) = group.filter(|_| edit.action.class() != Class::Withdrawal) {
            for (log, order) in self.orders_around((group, device.author)) {
                edit.created_us = order.date(edit.created_us, log != group);
            }
        }
        let mut backlog = writing.backlog;
        if let Some(group) = group.filter(|_| writing.chained) {
            if writing.follows_texts && edit.action.content().is_some() {
                let pair = (group, device.author);
                self.replan(pair);
                edit.after = self.orders.get(&pair).and_then(|it| it.last_own_text());
            }
            (edit.after, backlog) =
                self.place(now_ms, own_lane(device, group), &edit, backlog, core);
            edit.after = writing.after.or(edit.after);
        }
        if let Some(first) = writing.resends {
            edit.nonce = Nonce::of_copies(first);
            edit.after = group.map(|_| first);
        }
        if matches!(edit.action, Action::Abandon { .. }) {
            edit.after = Some(Edit::KEEPING_ORDER);
        }
        let draft = device.draft(group, &edit)?;
        let queued = Queued {
            group: group.unwrap_or_else(|| draft.id.founded_group()),
            draft,
            body: writing.body,
            uncached: writing.uncached,
            backlog,
        };
        Ok((queued, edit))
    }

    /// The `after` for a new edit, and whether it is backlog. Any `after` that it has already is in that chain.
    #[expect(clippy::indexing_slicing, reason = "the lane is listed")]
    fn place(
        &mut self,
        now_ms: u64,
        key: LaneKey,
        edit: &Edit,
        backlog: bool,
        core: Option<&Core>,
    ) -> (Option<EditId>, bool) {
        let long_ago_ms = now_ms.saturating_sub(LIVE_MS);
        let offline = self.offline_ms.is_some_and(|since| since <= long_ago_ms)
            && (self.dialled)
                .is_none_or(|(since, has_reached)| !has_reached && since <= long_ago_ms);
        let (pair, class) = ((key.group, key.author), edit.action.class());
        if class == Class::Withdrawal {
            return (None, backlog || offline && self.numbers.contains_key(&key));
        }
        self.with_order(pair, |order| order.look_at(pair.0, core, &edit.action));
        self.replan(pair);
        let Some(order) = self.orders.get(&pair) else {
            return (None, backlog);
        };
        let needs = order.needs_of(edit);
        let (tail, backlog) = match self.numbers.get(&key) {
            Some(number) => self.lanes[number].place(order, &needs, class, backlog, offline),
            None => (None, backlog),
        };
        (order.chain_through(edit.after, needs.after(tail)), backlog)
    }

    /// Queues an edit that may have come from the caller's disk, so it is checked again. Its body may have been left there.
    pub(crate) fn push(
        &mut self,
        now_ms: u64,
        device: &Device,
        (queued, is_unread): (Queued, bool),
        core: Option<&Core>,
    ) -> Result<(), Invalid> {
        let edit: Edit = cbor::decode(&queued.draft.bytes)?;
        let group = (!matches!(edit.action, Action::Found { .. })).then_some(queued.group);
        if device.draft(group, &edit)? != queued.draft {
            return Err(Invalid::Mismatch("the id of a queued edit"));
        }
        self.enqueue(now_ms, device, (queued, is_unread), &edit, core)
    }

    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "the lane is listed"
    )]
    pub(crate) fn enqueue(
        &mut self,
        now_ms: u64,
        device: &Device,
        (queued, is_unread): (Queued, bool),
        edit: &Edit,
        core: Option<&Core>,
    ) -> Result<(), Invalid> {
        let action = &edit.action;
        let pinned = action.content().map(|content| content.size as usize);
        if (queued.body.as_ref()).is_some_and(|body| pinned != Some(body.len())) {
            return Err(Invalid::Mismatch("the size of an edit's body"));
        }
        let key = own_lane(device, queued.group);
        let number = match self.numbers.get(&key) {
            Some(&number) => number,
            None => self.add_lane(key, Sealer::Device(device.clone())),
        };
        let (pair, class) = ((key.group, key.author), action.class());
        let mut kind = Kind::of(class, queued.backlog);
        if !queued.backlog && class != Class::Withdrawal && self.lanes[&number].is_behind() {
            self.replan(pair);
            if let Some(order) = self.orders.get(&pair) {
                let lane = self.lanes.get_mut(&number).expect("a listed lane");
                kind = lane.admit(kind, edit.after, &order.needs_of(edit));
                self.list((number, Kind::Withdrawal));
                self.list((number, Kind::Hurried));
            }
        }
        let (id, may_echo) = (queued.draft.id, kind == Kind::Moderation && queued.backlog);
        let origin = Origin::here(queued.backlog);
        self.expect(pair, (id, edit), (key.key, origin), core);
        self.add_edit(now_ms, (number, kind), (queued, is_unread), action);
        // A plan that is out of date is not made anew for this: an echo too many costs less.
        if may_echo && (self.orders.get(&pair)).is_some_and(|it| it.is_stale || it.trails(&id)) {
            let lane = self.lanes.get_mut(&number).expect("a listed lane");
            lane.echo().inspect(|kind| self.list((number, *kind)));
        }
        Ok(())
    }

    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "an opened run has an edit, and its lane is listed"
    )]
    pub(crate) fn carry(
        &mut self,
        now_ms: u64,
        submission: Submission,
    ) -> Result<Vec<EditId>, Invalid> {
        let open = Run::open(&submission.run)?;
        let ids: Vec<_> = open.edits.iter().map(|(id, _)| *id).collect();
        let key = LaneKey {
            group: open.group,
            author: open.run.author,
            key: open.run.key,
            carried: ids.first().copied(),
        };
        // Another run may begin with the same edit. Each is carried, under a key of its own.
        let mut keys = ids.iter().map(|&id| LaneKey {
            carried: Some(id),
            ..key
        });
        let Some(key) = keys.find(|key| !self.numbers.contains_key(key)) else {
            return Ok(ids);
        };
        if let Some(Grounds::Unchained(_)) = submission.grounds.as_deref() {
            self.with_order((key.group, key.author), |order| order.cut(ids[0]));
        }
        let classes = open.edits.iter().map(|(_, edit)| edit.action.class());
        let kind = Kind::of(classes.max().expect("an edit"), submission.backlog);
        let number = self.add_lane(key, Sealer::Carried(submission.run, submission.grounds));
        for (place, ((id, edit), bytes)) in open.edits.iter().zip(open.run.edits).enumerate() {
            let mut bodies = submission.bodies.iter();
            let body = bodies.find(|body| usize::from(body.edit) == place);
            let queued = Queued {
                group: open.group,
                draft: Draft { id: *id, bytes },
                body: body.map(|body| body.bytes.clone()),
                uncached: body.is_some_and(|body| body.uncached),
                backlog: submission.backlog,
            };
            self.add_edit(now_ms, (number, kind), (queued, false), &edit.action);
        }
        Ok(ids)
    }

    /// Stops sending some of an author's edits, which keep their places in the order. Returns whether
    /// any was here.
    #[expect(clippy::expect_used, reason = "the lane is listed")]
    pub(crate) fn set_aside(
        &mut self,
        group: GroupId,
        author: Did,
        ids: &BTreeSet<EditId>,
    ) -> bool {
        let before = self.pending;
        for number in self.lanes_of(group, author) {
            let lane = self.lanes.get_mut(&number).expect("a listed lane");
            let edits = lane.queues.iter_mut().flat_map(|queue| &mut queue.edits);
            for edit in edits.filter(|edit| ids.contains(&edit.draft.id) && edit.is_open()) {
                if let Topic::Retraction(post) = edit.topic {
                    self.retracting.remove(&post);
                }
                edit.state = State::Done;
                self.pending -= usize::from(edit.topic != Topic::Echo);
            }
            self.tidy(number);
        }
        self.pending < before
    }

    /// Stops sending every edit. Runs that are in flight still land, and say nothing.
    pub(crate) fn clear(&mut self) {
        self.lanes.clear();
        self.numbers.clear();
        self.orders.clear();
        self.parked.clear();
        self.waiting.clear();
        self.retracting.clear();
        self.loans.clear();
        self.pending = 0;
    }

    /// Drops every queued body of a post, before anything more is sent. Retractions come by the
    /// thousand, so they share one [sweep](Outbox::sweep).
    pub(crate) fn erase(&mut self, group: GroupId, uri: PostUri) {
        self.withhold(uri);
        if self.pending > 0 {
            let posts = self.erasing.entry((group, uri.owner)).or_default();
            posts.insert(subject((&uri.owner, &uri.post)));
        }
    }

    #[expect(clippy::expect_used, reason = "the lane is listed")]
    fn sweep(&mut self) {
        while let Some(((group, author), posts)) = self.erasing.pop_first() {
            for number in self.lanes_of(group, author) {
                let lane = self.lanes.get_mut(&number).expect("a listed lane");
                lane.erase(&posts);
                self.loans.end(number);
            }
        }
    }

    fn lanes_of(&self, group: GroupId, author: Did) -> Vec<u64> {
        let first = LaneKey {
            group,
            author,
            key: PublicKey([0; 32]),
            carried: None,
        };
        let lanes = self.numbers.range(first..);
        let theirs = lanes.take_while(|(key, _)| key.group == group && key.author == author);
        theirs.map(|(_, &number)| number).collect()
    }

    fn add_lane(&mut self, key: LaneKey, sealer: Sealer) -> u64 {
        self.serial += 1;
        let lane = Lane {
            key,
            sealer,
            queues: Default::default(),
        };
        self.lanes.insert(self.serial, Box::new(lane));
        self.numbers.insert(key, self.serial);
        self.serial
    }

    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        reason = "the lane is listed"
    )]
    fn add_edit(
        &mut self,
        now_ms: u64,
        id: QueueId,
        (queued, is_unread): (Queued, bool),
        action: &Action,
    ) {
        let LaneKey { group, author, .. } = self.lanes[&id.0].key;
        if let Action::Retract { post } = *action {
            let owner = author;
            self.erase(group, PostUri { owner, post });
        }
        let topic = Topic::of(&author, queued.draft.id, action);
        let mut edit = Pending {
            draft: queued.draft,
            body: queued.body.filter(|_| !is_unread),
            unread_bytes: action.content().filter(|_| is_unread).map(|it| it.size),
            uncached: queued.uncached,
            backlog: queued.backlog,
            topic,
            state: State::Ready,
        };
        match topic {
            Topic::Retraction(post) => drop(self.retracting.insert(post)),
            Topic::Body(post) if self.retracting.contains(&post) => edit.drop_body(),
            _ => {}
        }
        let queue = self.lanes.get_mut(&id.0).expect("just added").queue(id.1);
        if queue.edits.is_empty() {
            (queue.moved_ms, queue.waits) = (now_ms, 0);
            queue.edits.reserve_exact(1);
        }
        queue.edits.push_back(edit);
        self.pending += 1;
        if !queued.backlog {
            self.written_ms = Some(now_ms);
        }
        self.list(id);
    }

    /// Gives a queue a turn, if it has something to send.
    #[expect(clippy::indexing_slicing, reason = "each kind has a place")]
    fn list(&mut self, (number, kind): QueueId) {
        if let Some(queue) = self.lanes.get_mut(&number).map(|lane| lane.queue(kind))
            && !queue.listed
            && queue.sendable() > 0
        {
            queue.listed = true;
            self.ready[kind as usize].push_back(number);
        }
    }

    #[expect(clippy::expect_used, reason = "it was just seen")]
    fn tidy(&mut self, number: u64) {
        if self.lanes.get_mut(&number).is_some_and(|lane| lane.tidy()) {
            for kind in Kind::ALL {
                self.resume((number, kind));
            }
            let lane = self.lanes.remove(&number).expect("just seen");
            self.numbers.remove(&lane.key);
            self.loans.end(number);
        }
    }
}

fn own_lane(device: &Device, group: GroupId) -> LaneKey {
    LaneKey {
        group,
        author: device.author,
        key: device.key.public(),
        carried: None,
    }
}
