//! One simulated reader: a real client that follows one group, and notes when it sees what.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};

use hearth_client::replay::{self, Depth, Download, Failure, Request};
use hearth_client::{Applied, Connection, Event, Following, Reload, Start, View, Window};
use hearth_core::wire::{PostStatus, ProblemCode};
use hearth_core::{ChannelNo, Device, Effect, GroupId, PostUri, Seq};
use rand::Rng;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use super::first_view::{self, FirstView, PAGE_POSTS};
use super::missing::MissingBodies;
use super::shape::Throttle;
use super::shared::{Caller, Shared};
use super::witness::Witness;
use crate::clock::{Micros, NEVER, SECOND};
use crate::control::{Notice, ReaderPlan, ShownIn, Step, Trace};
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

/// What a reader waits for in order to be current.
enum Joining {
    Ticket(u64),
    Cold(FirstView),
    /// The log up to a checkpoint, which other threads replay.
    Replay(oneshot::Receiver<Result<View, Failure>>),
}

pub(super) struct Reader {
    shared: Rc<Shared>,
    plan: ReaderPlan,
    group: GroupId,
    channel: ChannelNo,
    /// Shown only to a private group.
    member: Option<Device>,
    rng: Stream,
    connection: Connection,
    throttle_end: Arc<OnceLock<Instant>>,
    joining: Option<Joining>,
    seq: Seq,
    missing: MissingBodies,
    /// How many posts its channel had when it joined.
    old_posts: Option<u32>,
    /// The pages that have not come: each one's place in the trace, and the index that it ends before.
    open_pages: Vec<(usize, u32)>,
    witness: Witness,
    trace: Trace,
}

impl Reader {
    pub(super) fn new(shared: &Rc<Shared>, plan: ReaderPlan) -> Self {
        let briefing = &shared.briefing;
        let mut rng = draw::stream(briefing.seed, "browsing", plan.id.into());
        let throttle_end = Arc::<OnceLock<_>>::default();
        let throttle = plan.bytes_per_second.map(|bytes_per_second| Throttle {
            bytes_per_second,
            until: Arc::clone(&throttle_end),
        });
        Self {
            shared: Rc::clone(shared),
            group: shared.group_id(plan.group),
            channel: rng.random_range(0..briefing.population.channels) as ChannelNo,
            member: briefing
                .private
                .then(|| keys::device(briefing.seed, plan.member)),
            rng,
            connection: shared.connection(Caller::Reader(plan.id, throttle)),
            throttle_end,
            joining: None,
            seq: 0,
            missing: MissingBodies::default(),
            old_posts: None,
            open_pages: Vec::new(),
            witness: Witness::new(shared, &plan),
            trace: Trace {
                reader: plan.id,
                ..Trace::default()
            },
            plan,
        }
    }

    /// Makes a live reader current, before time 0. `head` is its group's.
    pub(super) async fn prepare(&mut self, head: Seq) {
        if self.plan.mode != Mode::Live {
            return;
        }
        self.connection.client().connect();
        if self.plan.sampled {
            self.follow(Start::Checkpoint);
        } else {
            self.follow(Start::After(head));
            self.witness.jumped(head);
            self.seq = head;
        }
        self.joining = Some(Joining::Ticket(self.connection.client().sync(self.group)));
        while self.joining.is_some() && !self.trace.shut_out {
            let event = self.connection.next().await;
            self.on_event(event);
        }
        self.trace.joined = None;
    }

    /// Plays its part from time 0 on, and sends its trace.
    pub(super) async fn run(mut self, mut stage: watch::Receiver<Stage>) {
        let clock = self.shared.clock;
        let mut timetable = None;
        let timer = tokio::time::sleep_until(Instant::now());
        let (mut timer, mut alarm) = (std::pin::pin!(timer), NEVER);
        stage.mark_changed();
        let mut finish = None;
        loop {
            tokio::select! {
                biased;
                Ok(()) = stage.changed() => {
                    let stage = stage.borrow_and_update();
                    finish = stage.finish.as_ref().map(|(heads, deadline)| (heads[self.plan.group as usize], *deadline));
                    timetable = timetable.or(stage.span.map(|(zero, end)| self.timetable(zero, end)));
                }
                () = &mut timer, if alarm != NEVER => alarm = NEVER,
                replayed = replayed(&mut self.joining) => self.on_replayed(replayed),
                event = self.connection.next() => self.on_event(event),
            }
            let Some(timetable) = &mut timetable else {
                continue;
            };
            let now = clock.now();
            let ends = self.end(timetable, finish, now);
            if ends <= now {
                break;
            }
            let next = self.keep_to(timetable, now).min(self.look(now)).min(ends);
            if next < alarm {
                alarm = next;
                timer.as_mut().reset(Instant::now() + clock.until(next));
            }
        }
        self.trace.ended = clock.now();
        self.witness.finish(self.connection.client(), self.channel);
        self.trace.final_seq = timetable
            .filter(|timetable| timetable.leave > self.trace.ended)
            .map(|_| self.seq);
        self.trace.waits = self.missing.waits;
        self.shared.tell(&Notice::Trace(Box::new(self.trace)));
    }

    fn timetable(&mut self, zero: Micros, end: Micros) -> Timetable {
        self.throttle_end
            .get_or_init(|| Instant::now() + self.shared.clock.until(end));
        let connected = self.plan.mode == Mode::Live && self.plan.start == 0;
        if !connected {
            self.connection.client().disconnect();
        }
        let (start, leave) = (zero + self.plan.start, zero.saturating_add(self.plan.leave));
        Timetable {
            zero,
            end,
            start,
            leave,
            started: false,
            connected,
            next_page: NEVER,
        }
    }

    /// When this reader's part ends, as far as is known now.
    fn end(&self, timetable: &Timetable, finish: Option<(Seq, Micros)>, now: Micros) -> Micros {
        let grace = if self.plan.mode == Mode::Browse {
            LAST_PAGE_GRACE
        } else {
            0
        };
        let leave = timetable.leave.saturating_add(grace);
        match finish {
            _ if self.trace.shut_out => now,
            Some((head, deadline))
                if timetable.started
                    && self.seq >= head
                    && self.joining.is_none()
                    && self.open_pages.is_empty() =>
            {
                // A body that is still missing gets the time that the rule allows it.
                self.missing
                    .newest()
                    .map_or(now, |since| since + BODY_LIMIT)
                    .min(deadline)
                    .min(leave)
            }
            Some((_, deadline)) => deadline.min(leave),
            None => leave,
        }
    }

    /// Starts, comes, goes and browses as due. Returns when it next has to.
    fn keep_to(&mut self, timetable: &mut Timetable, now: Micros) -> Micros {
        if now < timetable.start {
            return timetable.start;
        }
        if !std::mem::replace(&mut timetable.started, true) {
            self.start();
        }
        let (connected, next_turn) = match self.plan.cycle.filter(|_| now < timetable.end) {
            None => (true, NEVER),
            Some(cycle) => {
                let into = (now - timetable.zero + cycle.phase) % (cycle.connected + cycle.away);
                let turn = if into < cycle.connected {
                    cycle.connected
                } else {
                    cycle.connected + cycle.away
                };
                (
                    into < cycle.connected,
                    (now + turn - into).min(timetable.end),
                )
            }
        };
        match (
            std::mem::replace(&mut timetable.connected, connected),
            connected,
        ) {
            (false, true) => self.connection.client().connect(),
            (true, false) => self.connection.client().disconnect(),
            _ => {}
        }
        if let (Mode::Browse, Some(old_posts), Some(joined)) =
            (self.plan.mode, self.old_posts, self.trace.joined)
        {
            timetable.next_page = timetable
                .next_page
                .min(joined + SECOND * (1 + self.trace.pages.len() as Micros));
            if timetable.next_page >= timetable.leave.min(timetable.end) {
                return next_turn;
            }
            if timetable.next_page <= now {
                self.open_page(
                    old_posts,
                    std::mem::replace(&mut timetable.next_page, NEVER),
                );
                return now;
            }
        }
        next_turn.min(timetable.next_page)
    }

    fn follow(&mut self, start: Start) {
        let (light, bodies) = (!self.plan.sampled, self.plan.mode != Mode::Replay);
        let newest = if light || !bodies {
            Vec::new()
        } else {
            vec![self.channel]
        };
        let following = Following {
            start,
            light,
            newest,
            bodies,
            ..first_view::following(self.member.clone())
        };
        self.connection.client().follow(self.group, following);
    }

    fn start(&mut self) {
        let client = self.connection.client();
        self.joining = match self.plan.mode {
            Mode::Live if !self.plan.sampled => None,
            Mode::Live => Some(Joining::Ticket(client.sync(self.group))),
            Mode::Replay => Some(self.begin_replay()),
            Mode::Cold | Mode::Browse => Some(Joining::Cold(FirstView::begin(
                client,
                self.group,
                self.channel,
                self.member.clone(),
            ))),
        };
        self.trace.joined = self.joining.as_ref().map(|_| NEVER);
    }

    fn begin_replay(&self) -> Joining {
        let request = Request {
            host: Some(self.shared.briefing.host),
            member: self.member.clone(),
            ..Request::new(self.connection.network().clone(), self.group)
        };
        let (done, replayed) = oneshot::channel();
        std::thread::spawn(|| {
            drop(done.send(Download::start(request).and_then(|mut log| {
                replay::check(&mut log, Depth::Replay, &mut |_, _| {})?;
                Ok(log.into_view())
            })));
        });
        Joining::Replay(replayed)
    }

    fn on_replayed(&mut self, replayed: Result<View, Failure>) {
        match replayed {
            Ok(view) => {
                self.witness.jumped(view.seq());
                self.step(view.seq(), self.shared.clock.now(), true);
                self.follow(Start::Saved(Box::new(view)));
                self.joining = Some(Joining::Ticket(self.connection.client().sync(self.group)));
            }
            Err(failure) => {
                let forbidden =
                    matches!(&failure, Failure::Refused(it) if it.error == ProblemCode::Forbidden);
                if !forbidden {
                    self.violation(format!("could not replay: {failure}"));
                }
                (self.joining, self.trace.shut_out) = (None, true);
            }
        }
    }

    fn open_page(&mut self, old_posts: u32, asked: Micros) {
        let before = self.rng.random_range(old_posts.min(PAGE_POSTS)..=old_posts);
        self.open_pages.push((self.trace.pages.len(), before));
        self.trace.pages.push((asked, NEVER));
        self.advance_pages(self.shared.clock.now());
    }

    fn advance_pages(&mut self, now: Micros) {
        for (place, before) in std::mem::take(&mut self.open_pages) {
            match self
                .connection
                .client()
                .posts(self.group, self.channel, Some(before), PAGE_POSTS)
            {
                Some(window) if window.settled => {
                    self.trace.pages[place].1 = now;
                    self.witness
                        .saw(self.connection.client(), &window.posts, now);
                    self.miss_bodies(&window, ShownIn::Page(place), now);
                }
                _ => self.open_pages.push((place, before)),
            }
        }
    }

    fn miss_bodies(&mut self, window: &Window, shown_in: ShownIn, now: Micros) {
        for post in window
            .posts
            .iter()
            .filter(|post| post.status == PostStatus::Unavailable)
        {
            self.missing.add(post.uri, shown_in, now);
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

    fn on_event(&mut self, event: Event) {
        let now = self.shared.clock.now();
        match &event {
            Event::Advanced {
                first,
                last,
                bytes,
                entries,
                ..
            } => {
                self.witness
                    .advanced(self.connection.client(), *first, *last, entries);
                self.trace.received_bytes += *bytes as u64;
                entries
                    .iter()
                    .for_each(|applied| self.on_entry(applied, now));
                self.step(*last, now, false);
            }
            Event::Reset { seq, why, .. } => {
                self.witness.jumped(*seq);
                if matches!(why, Reload::Drift | Reload::Epoch) {
                    self.violation(format!(
                        "reloaded from entry {} to entry {seq}: {why:?}",
                        self.seq
                    ));
                }
                self.step(*seq, now, true);
            }
            Event::Bodies { bodies, .. } => bodies
                .iter()
                .for_each(|body| self.missing.end(&body.uri.post, now)),
            Event::Ended { problem, .. } => {
                self.trace.shut_out |= problem.error == ProblemCode::Forbidden
            }
            Event::Fault { invalid, .. } => self.violation(format!("was sent bad data: {invalid}")),
            _ => {}
        }
        self.advance_joining(&event, now);
        if matches!(
            event,
            Event::Loaded { .. } | Event::Bodies { .. } | Event::Reset { .. }
        ) {
            self.advance_pages(now);
        }
    }

    fn step(&mut self, last: Seq, at: Micros, jumped: bool) {
        self.seq = last;
        if self.plan.is_timed() {
            self.trace.steps.push(Step { last, at, jumped });
        }
    }

    fn on_entry(&mut self, Applied { entry, body }: &Applied, now: Micros) {
        if let Effect::Retract { post, at: Some(_) } | Effect::Hide { post, on: true, .. } =
            &entry.effect
        {
            self.missing.end(post, now);
        }
        let Some((post, _)) = entry.content() else {
            return;
        };
        self.missing.end(&post, now);
        if body.is_none() && self.plan.is_timed() && self.trace.joined.is_some() {
            self.missing.add(
                PostUri {
                    owner: entry.author,
                    post,
                },
                ShownIn::Entry(entry.seq),
                now,
            );
        }
    }

    fn advance_joining(&mut self, event: &Event, now: Micros) {
        match (&mut self.joining, event) {
            (Some(Joining::Ticket(mine)), Event::Current { ticket, .. }) if *ticket >= *mine => {}
            (Some(Joining::Cold(view)), _) => {
                let Some(window) = view.advance(self.connection.client(), event) else {
                    return;
                };
                self.witness
                    .saw(self.connection.client(), &window.posts, now);
                self.old_posts = Some(window.posts.last().map_or(0, |post| post.index + 1));
                self.miss_bodies(&window, ShownIn::FirstView, now);
                if self.plan.mode == Mode::Cold && !self.plan.sampled {
                    self.missing = MissingBodies::default();
                    self.follow(Start::After(self.seq));
                }
            }
            _ => return,
        }
        (self.joining, self.trace.joined) = (None, Some(now));
    }

    fn violation(&self, what: String) {
        self.shared.tell(&Notice::Violation(format!(
            "a reader's feed went wrong: reader {} of group {} {what}",
            self.plan.id + 1,
            self.plan.group + 1
        )));
    }
}

/// The end of the replay, if there is one.
async fn replayed(joining: &mut Option<Joining>) -> Result<View, Failure> {
    match joining {
        Some(Joining::Replay(replayed)) => replayed.await.expect("a replay does not panic"),
        _ => std::future::pending().await,
    }
}

/// A reader's plan on the run's clock, and how far it has got.
#[derive(Clone, Copy)]
struct Timetable {
    zero: Micros,
    end: Micros,
    start: Micros,
    leave: Micros,
    started: bool,
    connected: bool,
    next_page: Micros,
}
