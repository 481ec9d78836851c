//! One simulated reader: a real client that follows one group, and notes when it sees what.

mod browsing;
mod joining;
mod link;
mod missing;
mod timetable;
mod witness;

use std::rc::Rc;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use hearth_client::{Applied, Event, Reload, Window};
use hearth_core::wire::call::BodyRef;
use hearth_core::wire::{PostStatus, ProblemCode};
use hearth_core::{ChannelNo, Device, Effect, GroupId, PostUri, Seq};
use rand::Rng;
use tokio::sync::watch;
use tokio::time::Instant;

use self::joining::Joining;
use self::link::Link;
use self::missing::MissingBodies;
use self::timetable::Timetable;
use self::witness::Witness;
use super::dial::Meter;
use super::shared::{Caller, Shared};
use super::transit::Throttle;
use crate::clock::{Micros, NEVER, SECOND};
use crate::control::{Ending, Notice, ReaderPlan, ShownIn, Step, Trace};
use crate::draw::{self, Stream};
use crate::keys;
use crate::measure::BODY_LIMIT;
use crate::workload::Mode;

/// A browsing reader stays this much longer, so that its last page has time to come.
const LAST_PAGE_GRACE: Micros = 2 * SECOND;

/// How far the run has got.
#[derive(Clone, Default)]
pub(super) struct Stage {
    /// Time 0, and the end of the load.
    pub(super) span: Option<(Micros, Micros)>,
    /// The heads to reach, and by when.
    pub(super) finish: Option<(Rc<[Seq]>, Micros)>,
}

pub(super) struct Reader {
    shared: Rc<Shared>,
    plan: ReaderPlan,
    group: GroupId,
    channel: ChannelNo,
    /// Shown only to a private group.
    member: Option<Device>,
    rng: Stream,
    connection: Link,
    meter: Meter,
    /// How many entries its client had taken by time 0.
    early_entries: u64,
    /// Whether the client has been told to be connected.
    linked: bool,
    throttle_end: Arc<OnceLock<Instant>>,
    /// Known from time 0 on.
    timetable: Option<Timetable>,
    started: bool,
    /// The head to reach, and by when.
    finish: Option<(Seq, Micros)>,
    /// When it was told of that head. Every edit had its verdict by then.
    settled: Option<Micros>,
    joining: Option<Joining>,
    seq: Seq,
    missing: MissingBodies,
    /// How many posts its channel had when it joined.
    old_posts: u32,
    /// The pages that have not come: each one's place in the trace, and the index that it ends before.
    open_pages: Vec<(usize, u32)>,
    witness: Witness,
    trace: Trace,
}

impl Reader {
    pub(super) fn new(shared: &Rc<Shared>, plan: ReaderPlan) -> Result<Self> {
        let briefing = &shared.briefing;
        let mut rng = draw::stream(briefing.seed, "browsing", plan.id.into());
        let throttle_end = Arc::<OnceLock<_>>::default();
        let throttle = plan.bytes_per_second.map(|bytes_per_second| Throttle {
            bytes_per_second,
            until: Arc::clone(&throttle_end),
        });
        let device = || keys::device(briefing.seed, plan.member);
        let meter = Meter::default();
        let caller = Caller::Reader(plan.id, throttle, plan.rtt_ms);
        Ok(Self {
            shared: Rc::clone(shared),
            group: shared.group_id(plan.group),
            channel: match &plan.channels {
                Some(open) => open[rng.random_range(0..open.len())],
                None => rng.random_range(0..briefing.population.channels) as ChannelNo,
            },
            member: briefing.private.then(device),
            rng,
            connection: Link::new(shared, &plan, caller, meter.clone())?,
            meter,
            early_entries: 0,
            linked: false,
            throttle_end,
            timetable: None,
            started: false,
            finish: None,
            settled: None,
            joining: None,
            seq: 0,
            missing: MissingBodies::default(),
            old_posts: 0,
            open_pages: Vec::new(),
            witness: Witness::new(shared, &plan),
            trace: Trace {
                reader: plan.id,
                ..Trace::default()
            },
            plan,
        })
    }

    /// Plays its part from time 0 on, and sends its trace.
    pub(super) async fn run(mut self, mut stage: watch::Receiver<Stage>) {
        let clock = self.shared.clock;
        let mut timer = std::pin::pin!(tokio::time::sleep_until(Instant::now()));
        let mut alarm = NEVER;
        stage.mark_changed();
        loop {
            tokio::select! {
                biased;
                Ok(()) = stage.changed() => self.on_stage(&stage.borrow_and_update()),
                () = &mut timer, if alarm != NEVER => alarm = NEVER,
                replayed = joining::replayed(&mut self.joining) => self.on_replayed(replayed),
                event = self.connection.next() => self.on_event(event),
            }
            let Some(timetable) = self.timetable else {
                continue;
            };
            let now = clock.now();
            let end = self.end(&timetable, now);
            if end <= now {
                self.trace.final_seq = (now < timetable.leave).then_some(self.seq);
                break;
            }
            let next = self.keep_to(&timetable, now).min(self.look(now)).min(end);
            if next < alarm {
                alarm = next;
                timer.as_mut().reset(Instant::now() + clock.until(next));
            }
        }
        self.witness.finish(self.connection.client(), self.channel);
        self.trace.lacking = self.missing.lacking();
        self.trace.entries += self.entries() - self.early_entries;
        self.trace.frames_compared = self.connection.frames_compared();
        self.trace.received_bytes = self.meter.take();
        (self.trace.ended, self.trace.waits) = (clock.now(), self.missing.waits);
        self.shared.tell(&Notice::Trace(Box::new(self.trace)));
    }

    fn entries(&mut self) -> u64 {
        self.connection.client().entries_taken(self.group)
    }

    fn on_stage(&mut self, stage: &Stage) {
        if let Some((heads, deadline)) = &stage.finish {
            self.finish = Some((heads[self.plan.group as usize], *deadline));
            self.settled.get_or_insert(self.shared.clock.now());
        }
        if let (None, Some((zero, end))) = (self.timetable, stage.span) {
            self.timetable = Some(Timetable::new(&self.plan, zero, end));
            self.early_entries = self.entries();
            self.meter.take();
            let throttle_end = Instant::now() + self.shared.clock.until(end);
            self.throttle_end.get_or_init(|| throttle_end);
            self.link(self.linked && self.plan.start == 0);
        }
    }

    /// When this reader's part ends, as far as is known now.
    fn end(&self, timetable: &Timetable, now: Micros) -> Micros {
        let grace = match self.plan.mode {
            Mode::Browse => LAST_PAGE_GRACE,
            Mode::Live | Mode::Cold | Mode::Replay => 0,
        };
        let leave = timetable.leave.saturating_add(grace);
        let is_busy = !self.started || self.joining.is_some() || !self.open_pages.is_empty();
        match self.finish {
            _ if self.trace.shut_out => now,
            None => leave,
            Some((head, deadline)) if is_busy || self.seq < head => leave.min(deadline),
            Some((_, deadline)) => {
                // A body that is still missing gets the time that the rule allows it. What it has had
                // so far may have been an outage, which the rule does not count.
                let since = self.missing.newest().zip(self.settled);
                let done = since.map_or(now, |(since, settled)| since.max(settled) + BODY_LIMIT);
                leave.min(deadline).min(done)
            }
        }
    }

    /// Starts, comes, goes and browses as due. Returns when it next has to.
    fn keep_to(&mut self, timetable: &Timetable, now: Micros) -> Micros {
        if now < timetable.start {
            return timetable.start;
        }
        if !std::mem::replace(&mut self.started, true) {
            self.start();
        }
        let (connected, next_turn) = timetable.connection_at(now);
        self.link(connected);
        next_turn.min(self.browse(now, timetable.leave.min(timetable.end)))
    }

    fn link(&mut self, linked: bool) {
        match (std::mem::replace(&mut self.linked, linked), linked) {
            (false, true) => self.connection.client().connect(),
            (true, false) => self.connection.client().disconnect(),
            _ => {}
        }
    }

    /// Shows the checker the view now and then. Returns when to look next.
    fn look(&mut self, now: Micros) -> Micros {
        if self.witness.next_look <= now {
            self.witness
                .look(self.connection.client(), self.channel, now);
        }
        self.witness.next_look
    }

    /// Notes posts that are on the screen now.
    fn show(&mut self, window: &Window, shown_in: ShownIn, now: Micros) {
        self.witness
            .saw(self.connection.client(), &window.posts, now);
        for post in &window.posts {
            if post.status == PostStatus::Unavailable {
                let (uri, cid) = (post.uri, post.cid);
                self.missing.add(BodyRef { uri, cid }, shown_in, now);
            }
        }
    }

    fn on_event(&mut self, event: Event) {
        let now = self.shared.clock.now();
        match &event {
            Event::Advanced {
                first,
                last,
                entries,
                ..
            } => {
                let client = self.connection.client();
                self.witness.advanced(client, *first, *last, entries);
                entries.iter().for_each(|entry| self.on_entry(entry, now));
                self.step(*last, now, false);
            }
            Event::Reset { seq, why, .. } => {
                if matches!(why, Reload::Drift | Reload::Epoch) {
                    self.violation(format!("had to reload at entry {}: {why:?}", self.seq));
                }
                // One that is still joining has been away until now.
                if *why == Reload::Behind
                    && (self.joining.is_none()
                        || self.plan.mode == Mode::Live && self.plan.start == 0)
                {
                    self.trace.jumped.get_or_insert(now);
                }
                self.jump(*seq, now);
            }
            Event::Bodies { bodies, .. } => bodies
                .iter()
                .for_each(|body| self.missing.end(&body.uri.post, now, Ending::Came)),
            Event::Ended { problem, .. } => {
                self.trace.shut_out |= problem.error == ProblemCode::Forbidden
            }
            Event::Fault { invalid, .. } => self.violation(format!("was sent bad data: {invalid}")),
            _ => {}
        }
        self.advance_joining(&event, now);
        if let Event::Loaded { .. } | Event::Bodies { .. } | Event::Reset { .. } = event {
            self.advance_pages(now);
        }
    }

    /// The view starts anew at `seq`, and shows none of what it showed before.
    fn jump(&mut self, seq: Seq, now: Micros) {
        self.witness.jumped(seq);
        self.missing.end_all(now);
        self.step(seq, now, true);
    }

    fn step(&mut self, last: Seq, at: Micros, jumped: bool) {
        self.seq = last;
        if self.plan.is_timed() {
            self.trace.steps.push(Step { last, at, jumped });
        }
    }

    fn on_entry(&mut self, Applied { entry, body }: &Applied, now: Micros) {
        if self.plan.channels.is_some() && self.plan.is_timed() {
            self.trace.applied.insert(entry.seq);
        }
        if let Effect::Retract { post, at: Some(_) } | Effect::Hide { post, on: true, .. } =
            &entry.effect
        {
            self.missing.end(post, now, Ending::Outdated(entry.seq));
        }
        let Some((post, content)) = entry.content() else {
            return;
        };
        self.missing.end(&post, now, Ending::Outdated(entry.seq));
        let is_live = self.started && (self.plan.is_timed() || self.joining.is_none());
        if body.is_none() && self.plan.times_bodies() && is_live {
            let (owner, cid) = (entry.author, content.cid);
            let uri = PostUri { owner, post };
            self.missing
                .add(BodyRef { uri, cid }, ShownIn::Entry(entry.seq), now);
        }
    }

    fn violation(&self, what: String) {
        let (reader, group) = (self.plan.id + 1, self.plan.group + 1);
        let what = format!("a feed went wrong: reader {reader} of group {group} {what}");
        self.shared.tell(&Notice::Violation(what));
    }
}
