//! One simulated personal server: a real client connection and outbox, with no database behind it.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use anyhow::Result;
use foldhash::HashMap;
use hearth_client::{Client, Config, Connection, Event, Queued, Writing};
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::wire::{AttachedBody, Submission, Want};
use hearth_core::{Action, Answer, Device, Did, EditId, GroupId, Wait};
use rand::Rng;
use tokio::time::{Instant, Sleep};

use super::first_view::FirstView;
use super::shared::{Caller, Shared, created_us};
use crate::check::Record;
use crate::clock::{self, Micros, SECOND};
use crate::control::{Act, Duplicate, Fate, Notice, Op, OpId, Presence, Queue, Return, Settled};
use crate::draw;
use crate::population::{Home, Member, People};
use crate::workload::BlockId;

/// A server that need not stay connected leaves after this long with nothing to do.
const IDLE: Micros = 5 * SECOND;

/// How long a storm server that is cut off stays away.
const CUT: Micros = 5 * SECOND;

/// A sealed edit on its way to the server that submits it a second time.
pub(super) struct Copy {
    pub(super) op: OpId,
    pub(super) duplicate: Duplicate,
    submission: Submission,
}

/// An edit that is written, but not in the outbox yet.
struct Written {
    device: Device,
    queued: Queued,
    awaited: Awaited,
}

/// How edits are being written. By default they are live.
#[derive(Default)]
struct Setting {
    /// The outbox that chains a storm's queue. Its edits move to the connected one on the return,
    /// as a real server's move there from its database.
    absent: Option<Client>,
    /// How far timestamps are set back.
    age: Micros,
    /// The posts that stand earlier in the same queue.
    queued: HashMap<OpId, EditId>,
}

/// What to do when an edit has its answer.
struct Awaited {
    op: OpId,
    carrier: Option<Home>,
    may_refuse: bool,
    /// For a revision: its post, and the version to go back to if it is not saved.
    revises: Option<(EditId, EditId)>,
}

/// A storm server's one interruption.
enum Cut {
    /// It comes once the client has sent this many edits. The rest of the queue is held back.
    Coming {
        sent: u64,
        rest: Vec<Written>,
    },
    Away,
}

pub(super) struct PersonalServer {
    shared: Rc<Shared>,
    people: Rc<People>,
    /// Absent for a porter: one of the tool's own connections, which writes for anyone.
    home: Option<Home>,
    connection: Connection,
    presence: Presence,
    /// Whether the client has been told to be connected.
    linked: bool,
    /// Whether `timer` is counting idle time.
    idle: bool,
    timer: Pin<Box<Sleep>>,
    /// The members whose bodies it offers, and whether each forbids caching.
    held: HashMap<Did, bool>,
    awaited: HashMap<EditId, Awaited>,
    queues: HashMap<BlockId, (Vec<Written>, Vec<Copy>)>,
    cut: Option<Cut>,
    first_views: HashMap<GroupId, FirstView>,
    catching_up: Vec<BlockId>,
}

impl PersonalServer {
    /// Makes a server, and the task that drives it for the rest of the run.
    pub(super) fn start(
        shared: &Rc<Shared>,
        people: &Rc<People>,
        caller: Caller,
    ) -> Rc<RefCell<Self>> {
        let mut server = Self {
            shared: Rc::clone(shared),
            people: Rc::clone(people),
            home: if let Caller::Home(home) = caller {
                Some(home)
            } else {
                None
            },
            connection: shared.connection(caller),
            presence: Presence::OnDemand,
            linked: false,
            idle: false,
            timer: Box::pin(tokio::time::sleep_until(Instant::now())),
            held: HashMap::default(),
            awaited: HashMap::default(),
            queues: HashMap::default(),
            cut: None,
            first_views: HashMap::default(),
            catching_up: Vec::new(),
        };
        for &member in server.home.map_or(&[][..], |home| people.residents(home)) {
            if let Some(device) = shared.records.borrow().known_device(member) {
                server.hold(member, device);
            }
        }
        let server = Rc::new(RefCell::new(server));
        let driven = Rc::clone(&server);
        tokio::task::spawn_local(poll_fn(move |cx| driven.borrow_mut().poll(cx)));
        server
    }

    /// Whether it is connected, if it should be.
    pub(super) fn is_ready(&mut self) -> bool {
        self.presence != Presence::Connected || self.connection.client().is_connected()
    }

    pub(super) fn set_presence(&mut self, presence: Presence) {
        self.presence = presence;
        self.tend_link();
    }

    /// Submits an operation now. Returns its duplicate, if it has one.
    pub(super) fn submit(&mut self, op: &Op) -> Result<Option<Copy>> {
        let (written, copy) = self.write(op, &mut Setting::default())?;
        self.push(written)?;
        self.tend_link();
        Ok(copy)
    }

    /// Submits another server's edit, unchanged.
    pub(super) fn carry(&mut self, copy: Copy) -> Result<()> {
        for id in self.connection.client().carry(copy.submission)? {
            let carrier = Some(copy.duplicate.carrier);
            self.awaited.insert(
                id,
                Awaited {
                    op: copy.op,
                    carrier,
                    may_refuse: false,
                    revises: None,
                },
            );
        }
        self.tend_link();
        Ok(())
    }

    /// Writes a storm's operations, to be sent on its return.
    pub(super) fn fill_queue(&mut self, queue: Queue) -> Result<()> {
        let mut setting = Setting {
            age: queue.age,
            absent: Some(Client::new(1, Config::default())),
            ..Setting::default()
        };
        let (mut edits, mut copies) = (Vec::with_capacity(queue.ops.len()), Vec::new());
        for op in &queue.ops {
            let (written, copy) = self.write(op, &mut setting)?;
            if matches!(op.act, Act::Post { .. }) {
                setting.queued.insert(op.id, written.queued.draft.id);
            }
            edits.push(written);
            copies.extend(copy);
        }
        self.queues.insert(queue.block, (edits, copies));
        Ok(())
    }

    /// Comes back from a storm. Returns the duplicates of its queue.
    pub(super) fn come_back(&mut self, order: Return) -> Result<Vec<Copy>> {
        let (mut edits, copies) = self.queues.remove(&order.block).unwrap_or_default();
        if order.cut && self.cut.is_none() {
            let rest = edits.split_off(edits.len().div_ceil(2));
            self.cut = Some(Cut::Coming {
                sent: self.connection.client().sent() + edits.len() as u64,
                rest,
            });
        } else if order.cut {
            self.tell_back();
        }
        edits
            .into_iter()
            .try_for_each(|written| self.push(written))?;

        let briefing = &self.shared.briefing;
        let mut rng = draw::stream(
            briefing.seed,
            "catch up",
            self.home.unwrap_or_default().into(),
        );
        self.catching_up
            .extend((!order.views.is_empty()).then_some(order.block));
        for (group, member) in order.views {
            let (group, channel) = (
                self.shared.group_id(group),
                rng.random_range(0..briefing.population.channels),
            );
            let member = briefing
                .private
                .then(|| self.shared.records.borrow_mut().device(member).clone());
            self.first_views.insert(
                group,
                FirstView::begin(self.connection.client(), group, channel as u16, member),
            );
        }
        self.tend_link();
        Ok(copies)
    }

    fn hold(&mut self, member: Member, device: &Device) {
        if self.home.is_some()
            && self
                .held
                .insert(device.author, self.people.forbids_caching(member))
                .is_none()
        {
            self.connection.client().hold(device.clone());
        }
    }

    fn write(&mut self, op: &Op, setting: &mut Setting) -> Result<(Written, Option<Copy>)> {
        let backlog = setting.absent.is_some() || self.home.is_none();
        let shared = Rc::clone(&self.shared);
        let mut records = shared.records.borrow_mut();
        let (action, body) = records.compose(op, shared.briefing.host, &setting.queued)?;
        let revises = match action {
            Action::Revise { post, replaces, .. } => Some((post, replaces)),
            _ => None,
        };
        let group = (!matches!(op.act, Act::Found)).then(|| shared.group_id(op.group));
        let device = records.device(op.member).clone();
        self.hold(op.member, &device);
        let writing = Writing {
            body,
            uncached: self.people.forbids_caching(op.member),
            // Nothing may wait for an edit that might be dropped.
            chained: !op.may_refuse,
            backlog,
            ..Writing::new(action, created_us(setting.age))
        };
        let client = setting
            .absent
            .as_mut()
            .unwrap_or_else(|| self.connection.client());
        let queued = client.draft(&device, group, writing)?;
        if let Some(absent) = &mut setting.absent {
            absent.push(&device, queued.clone())?;
        }
        if let Some((post, _)) = revises {
            records.set_version(post, queued.draft.id);
        }
        let copy = op.duplicate.map(|duplicate| {
            let attach = |bytes| AttachedBody {
                edit: 0,
                bytes,
                uncached: queued.uncached,
            };
            let bodies = queued.body.clone().map(attach).into_iter().collect();
            let run = device.seal(group, [&queued.draft].into_iter());
            Copy {
                op: op.id,
                duplicate,
                submission: Submission {
                    token: 0,
                    run,
                    bodies,
                    backlog,
                },
            }
        });
        let awaited = Awaited {
            op: op.id,
            carrier: None,
            may_refuse: op.may_refuse,
            revises,
        };
        Ok((
            Written {
                device,
                queued,
                awaited,
            },
            copy,
        ))
    }

    fn push(
        &mut self,
        Written {
            device,
            queued,
            awaited,
        }: Written,
    ) -> Result<()> {
        self.shared.record(Record::sent(
            queued.group,
            &device.author,
            &device.key.public(),
            &queued.draft,
            self.shared.clock.now(),
        ));
        self.awaited.insert(queued.draft.id, awaited);
        Ok(self.connection.client().push(&device, queued)?)
    }

    /// Connects, disconnects or starts to count idle time, as presence and work demand.
    fn tend_link(&mut self) {
        if matches!(self.cut, Some(Cut::Away)) {
            return;
        }
        let has_work = !self.awaited.is_empty() || !self.first_views.is_empty();
        if has_work || self.presence == Presence::Connected {
            self.idle = false;
            self.link(true);
        } else if self.presence == Presence::Offline {
            self.idle = false;
            self.link(false);
        } else if self.linked && !self.idle {
            self.idle = true;
            self.set_timer(IDLE);
        }
    }

    fn link(&mut self, linked: bool) {
        match (std::mem::replace(&mut self.linked, linked), linked) {
            (false, true) => self.connection.client().connect(),
            (true, false) => self.connection.client().disconnect(),
            _ => {}
        }
    }

    fn set_timer(&mut self, span: Micros) {
        self.timer
            .as_mut()
            .reset(Instant::now() + clock::duration(span));
        // Reaching for the client wakes this server's task, which then watches the timer.
        self.connection.client();
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        while let Poll::Ready(event) = self.connection.poll_event(cx) {
            self.on_event(event);
        }
        if let Err(error) = self.tend_cut(cx) {
            self.shared
                .tell(&Notice::Unable(format!("cannot queue an edit: {error:#}")));
        }
        if self.idle && self.timer.as_mut().poll(cx).is_ready() {
            self.idle = false;
            self.link(false);
        }
        Poll::Pending
    }

    fn tend_cut(&mut self, cx: &mut Context<'_>) -> Result<()> {
        match &mut self.cut {
            Some(Cut::Coming { sent, rest })
                if self.connection.peek().sent() >= *sent || self.awaited.is_empty() =>
            {
                let rest = std::mem::take(rest);
                (self.cut, self.idle) = (Some(Cut::Away), false);
                self.link(false);
                self.set_timer(CUT);
                rest.into_iter()
                    .try_for_each(|written| self.push(written))?;
            }
            Some(Cut::Away) if self.timer.as_mut().poll(cx).is_ready() => {
                self.cut = None;
                self.tell_back();
                self.tend_link();
            }
            _ => {}
        }
        Ok(())
    }

    fn tell_back(&self) {
        self.shared.tell(&Notice::Back {
            home: self.home.unwrap_or_default(),
            at: self.shared.clock.now(),
        });
    }

    fn on_event(&mut self, event: Event) {
        match event {
            Event::Answers {
                group,
                author,
                answers,
            } => {
                let at = self.shared.clock.now();
                answers
                    .into_iter()
                    .for_each(|(id, answer)| self.on_answer(group, &author, id, answer, at));
            }
            Event::Refused { edits, problem, .. } => {
                self.shared.tell(&Notice::Violation(format!(
                    "a sound edit was refused: {problem}"
                )));
                let at = self.shared.clock.now();
                edits
                    .into_iter()
                    .for_each(|id| self.settle(id, Fate::Refused, at));
            }
            Event::Want(want) => self.supply(want),
            Event::Fault { invalid, .. } => self.shared.tell(&Notice::Violation(format!(
                "a returning server was sent bad data: {invalid}"
            ))),
            event => self.advance_first_views(&event),
        }
        self.tend_link();
    }

    fn on_answer(&mut self, group: GroupId, author: &Did, id: EditId, answer: Answer, at: Micros) {
        let fate = match answer {
            Answer::Saved(seq) => Fate::Saved(seq),
            Answer::Rejected(rejection) => Fate::Rejected(rejection.reason),
            Answer::Retry(retry)
                if retry.why == Wait::Busy
                    && self
                        .awaited
                        .get(&id)
                        .is_some_and(|awaited| awaited.may_refuse) =>
            {
                self.connection.client().cancel(group, author, id);
                Fate::Refused
            }
            Answer::Retry(_) => return,
        };
        self.shared.record(
            answer
                .verdict()
                .map_or(Record::dropped(group, id), |verdict| {
                    Record::answered(group, id, verdict, at)
                }),
        );
        self.settle(id, fate, at);
    }

    fn settle(&mut self, id: EditId, fate: Fate, at: Micros) {
        let Some(Awaited {
            op,
            carrier,
            revises,
            ..
        }) = self.awaited.remove(&id)
        else {
            return;
        };
        if let Some((post, replaces)) = revises.filter(|_| !matches!(fate, Fate::Saved(_))) {
            let mut records = self.shared.records.borrow_mut();
            if records.version(post) == id {
                records.set_version(post, replaces);
            }
        }
        self.shared.tell(&Notice::Settled(Settled {
            op,
            id,
            at,
            fate,
            carrier,
        }));
    }

    fn supply(&mut self, want: Want) {
        let records = self.shared.records.borrow();
        let find = |&BodyRef { uri, cid }: &BodyRef| {
            Some(Body {
                uri,
                uncached: *self.held.get(&uri.owner)?,
                bytes: records.body(cid)?,
            })
        };
        self.connection
            .client()
            .supply(want.token, want.refs.iter().filter_map(find).collect());
    }

    fn advance_first_views(&mut self, event: &Event) {
        if self.first_views.is_empty() {
            return;
        }
        let client = self.connection.client();
        self.first_views.retain(|&group, view| {
            // A private group shuts out a member who has been banned.
            let done = view.advance(client, event).is_some() || view.is_forbidden(event);
            if done {
                client.unfollow(group);
            }
            !done
        });
        if self.first_views.is_empty() {
            let (home, at) = (self.home.unwrap_or_default(), self.shared.clock.now());
            self.catching_up
                .drain(..)
                .for_each(|block| self.shared.tell(&Notice::CaughtUp { block, home, at }));
        }
    }
}
