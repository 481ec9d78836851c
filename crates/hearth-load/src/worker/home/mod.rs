//! One simulated personal server: a real client connection and outbox, with no database behind it.
//!
//! This file decides when it is connected. `edits` writes operations and takes their answers, and
//! `storm` has its absence and return. With `homes = "connected"` it also has a `resident`, which
//! keeps up with its groups.

mod attendance;
mod edits;
mod lookups;
mod questions;
mod resident;
mod storm;
mod watcher;

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use foldhash::{HashMap, HashSet};
use hearth_client::{Connection, Event, Reload, count};
use hearth_core::wire::Want;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{Device, Did, EditId};
use tokio::time::{Instant, Sleep};

pub(super) use self::attendance::Heads;
use self::edits::Awaited;
pub(super) use self::edits::SealedCopy;
pub(super) use self::resident::Commons;
use self::resident::Resident;
use self::storm::Storm;
use super::dial::Meter;
use super::lanes::{Lane, Lanes, Worker};
use super::shared::{Caller, Shared};
use crate::check::Record;
use crate::clock::{self, Micros, SECOND};
use crate::control::{HomeTrace, Notice, Presence};
use crate::population::{Home, Member, People};

/// A server that need not stay connected leaves after this long with nothing to do.
const IDLE: Micros = 5 * SECOND;

/// A writer that names its host's epoch gets attestations. A real one has it on disk when it starts.
const FIRST_EPOCH: u32 = 1;

pub(super) struct PersonalServer {
    shared: Rc<Shared>,
    people: Rc<People>,
    /// Absent for a porter: one of the tool's own connections, which writes for anyone.
    pub(super) home: Option<Home>,
    connection: Connection,
    presence: Presence,
    /// Whether the client has been told to be connected.
    linked: bool,
    /// Whether `timer` is counting idle time. Otherwise it may be counting a storm's cut.
    idle: bool,
    /// Whether its idle time is over, and it stays only until the host has its texts.
    is_paying: bool,
    timer: Pin<Box<Sleep>>,
    /// The members whose bodies it offers, and whether each forbids caching.
    held: HashMap<Did, bool>,
    awaited: HashMap<EditId, Awaited>,
    /// Those of them that are not backlog.
    live: HashSet<EditId>,
    waker: Waker,
    storm: Storm,
    resident: Option<Box<Resident>>,
    /// Whether the coordinator was last told that it has a connection.
    told_up: bool,
    meter: Meter,
    trace: HomeTrace,
}

impl PersonalServer {
    /// Makes a server, and the task that drives it for the rest of the run.
    pub(super) fn start(
        shared: &Rc<Shared>,
        people: &Rc<People>,
        lanes: &Rc<Lanes>,
        caller: Caller,
    ) -> Rc<RefCell<Self>> {
        let home = match caller {
            Caller::Home(home) => Some(home),
            Caller::Porter(_) | Caller::Reader(..) => None,
        };
        let meter = Meter::default();
        let mut server = Self {
            shared: Rc::clone(shared),
            people: Rc::clone(people),
            home,
            connection: shared.way(caller, meter.clone()).into(),
            presence: Presence::OnDemand,
            linked: false,
            idle: false,
            is_paying: false,
            timer: Box::pin(tokio::time::sleep_until(Instant::now())),
            held: HashMap::default(),
            awaited: HashMap::default(),
            live: HashSet::default(),
            waker: Waker::noop().clone(),
            storm: Storm::default(),
            resident: None,
            told_up: false,
            meter,
            trace: HomeTrace::default(),
        };
        server.connection.client().set_epoch(Some(FIRST_EPOCH));
        for &member in home.map_or(&[][..], |home| people.residents(home)) {
            if let Some(device) = shared.records.borrow().known_device(member) {
                server.hold(member, device);
            }
        }
        let server = Rc::new(RefCell::new(server));
        lanes.spawn(server.clone());
        server
    }

    /// Whether it is connected, if it should be.
    pub(super) fn is_ready(&self) -> bool {
        self.presence != Presence::Connected || self.connection.peek().is_connected()
    }

    pub(super) fn set_presence(&mut self, presence: Presence) {
        self.presence = presence;
        self.tend_link();
    }

    fn hold(&mut self, member: Member, device: &Device) {
        let uncached = self.people.forbids_caching(member);
        if self.home.is_some() && self.held.insert(device.author, uncached).is_none() {
            self.connection.client().hold(device.clone());
            if uncached {
                self.connection.client().hold_uncached();
            }
        }
    }

    /// How many texts it has yet to hear are safe. One that is offline cannot ask, so it gives 0.
    pub(super) fn texts_owed(&self) -> usize {
        match self.presence {
            Presence::Offline => 0,
            Presence::OnDemand | Presence::Connected => self.connection.peek().texts_owed(),
        }
    }

    pub(super) fn pay_now(&mut self) {
        if self.texts_owed() > 0 {
            self.connection.client().pay_now();
        }
    }

    /// Takes the server out of its lane, until this edit has its answer.
    fn await_live(&mut self, edit: EditId) {
        self.live.insert(edit);
        self.waker.wake_by_ref();
    }

    fn has_work(&self) -> bool {
        !self.awaited.is_empty() || self.storm.is_catching_up()
    }

    /// Connects, disconnects or starts to count idle time, as presence and work demand.
    fn tend_link(&mut self) {
        match self.presence {
            _ if self.storm.keeps_away() => self.link(false),
            _ if self.has_work() => self.link(true),
            Presence::Connected => self.link(true),
            Presence::Offline => self.link(false),
            Presence::OnDemand if !self.linked => self.link(self.texts_owed() > 0),
            Presence::OnDemand if !self.idle => {
                (self.idle, self.is_paying) = (true, false);
                self.set_timer(IDLE);
            }
            Presence::OnDemand => {}
        }
    }

    fn link(&mut self, linked: bool) {
        self.idle = false;
        match (std::mem::replace(&mut self.linked, linked), linked) {
            (false, true) => self.connection.client().connect(),
            (true, false) => self.connection.client().disconnect(),
            _ => return,
        }
        self.note_online();
        self.tell_link();
    }

    /// Tells the coordinator if a connection has begun or ended, for the rule on missing bodies.
    fn tell_link(&mut self) {
        let up = self.connection.peek().is_connected();
        if std::mem::replace(&mut self.told_up, up) != up
            && let Some(home) = self.home
        {
            let at = self.shared.clock.now();
            self.shared.tell(&Notice::Link { home, at, up });
        }
    }

    fn set_timer(&mut self, span: Micros) {
        let due = Instant::now() + clock::duration(span);
        self.timer.as_mut().reset(due);
        // Reaching for the client wakes this server's task, which then watches the timer.
        self.connection.client();
    }

    fn on_event(&mut self, event: Event) {
        self.tell_link();
        if let (Event::Connected { .. }, Some(epoch)) = (&event, self.connection.peek().epoch()) {
            self.connection.client().set_epoch(Some(epoch));
        }
        if let Some(resident) = &mut self.resident {
            resident.on_event(self.connection.client(), &event);
        }
        match event {
            Event::Answers {
                group,
                author,
                answers,
            } => self.on_answers(group, &author, answers),
            Event::Refused { edits, problem, .. } => self.on_refusal(edits, &problem),
            Event::Guarded {
                group,
                text,
                guards,
            } => self.shared.record(Record::guarded(group, text, &guards)),
            Event::Unchained { group, edit } => self.shared.record(Record::unchained(group, edit)),
            Event::Attested { .. } => count!("attestations"),
            Event::Want(want) => self.supply(want),
            Event::Fault { invalid, .. } => {
                let what = format!("a personal server was sent bad data: {invalid}");
                self.shared.tell(&Notice::Violation(what));
            }
            Event::Reset {
                why: why @ (Reload::Drift | Reload::Epoch),
                ..
            } => {
                let what = format!("a personal server had to reload a view: {why:?}");
                self.shared.tell(&Notice::Violation(what));
            }
            event => self.catch_up(&event),
        }
        self.tend_link();
    }

    fn supply(&mut self, want: Want) {
        let records = self.shared.records.borrow();
        let find = |&BodyRef { uri, cid }: &BodyRef| {
            let (uncached, bytes) = (*self.held.get(&uri.owner)?, records.body(cid)?);
            Some(Body {
                uri,
                uncached,
                bytes,
            })
        };
        let bodies = want.refs.iter().filter_map(find).collect();
        self.connection.client().supply(want.token, bodies);
    }
}

impl Worker for PersonalServer {
    fn lane(&mut self, waker: &Waker) -> Option<Lane> {
        self.waker.clone_from(waker);
        match self.linked && self.home.is_some() && self.live.is_empty() {
            true if !self.connection.peek().is_connected() => Some(Lane::Connecting),
            true if self.has_work() => Some(Lane::Bulk),
            // Readers may be waiting for a body that no cache has.
            true if self.resident.is_some() && !self.held.values().any(|it| *it) => {
                Some(Lane::Idle)
            }
            _ => None,
        }
    }

    fn work(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(event) = self.connection.poll_event(cx) {
            self.on_event(event);
        }
        if let Some(resident) = &mut self.resident {
            resident.economise(&mut self.connection);
        }
        self.tend_sweeps(cx);
        if let Err(error) = self.tend_cut(cx) {
            self.shared.tell(&Notice::Unable(format!("{error:#}")));
        }
        if self.idle && self.timer.as_mut().poll(cx).is_ready() {
            if self.texts_owed() == 0 {
                self.link(false);
            } else if !std::mem::replace(&mut self.is_paying, true) {
                self.pay_now();
            }
        }
    }
}
