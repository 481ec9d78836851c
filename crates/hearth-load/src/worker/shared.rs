//! What all the clients of one worker share. They run on one thread, so nothing is locked.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::mpsc::Sender;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use hearth_client::Config;
use hearth_core::GroupId;
use rand::Rng;
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedSender;

use super::crowd::Crowd;
use super::dial::{Dialer, Meter, Servers, Way};
use super::home::SealedCopy;
use super::records::Records;
use super::transit::{Throttle, Transit};
use crate::check::Record;
use crate::clock::{Clock, Micros};
use crate::control::{Briefing, Clients, Notice, socket};
use crate::draw;
use crate::gauge::Gauge;
use crate::population::Group;
use crate::workload::Homes;

/// Notices wait this long for company. They carry their own times, so no figure depends on it.
const NOTICE_DELAY: Duration = Duration::from_millis(4);

/// The same in a worker that has only readers, whose notices the planner does not wait for.
const READERS_NOTICE_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Shared {
    pub(super) briefing: Briefing,
    pub(super) clock: Clock,
    /// Whether it has personal servers, from whose verdicts the planner draws its targets.
    pub(super) has_homes: Cell<bool>,
    pub(super) groups: OnceCell<Vec<GroupId>>,
    pub(super) records: RefCell<Records>,
    pub(super) commons: RefCell<super::home::Commons>,
    nodes: Servers,
    relays: Option<Servers>,
    crowd: RefCell<Weak<RefCell<Crowd>>>,
    transit: Transit,
    notices: RefCell<Vec<u8>>,
    has_notices: Notify,
    /// Duplicates from storms' queues, on their way to their carriers.
    copies: UnboundedSender<SealedCopy>,
    to_coordinator: Sender<Vec<u8>>,
}

/// Who a connection is for.
#[derive(Clone)]
pub(super) enum Caller {
    /// The tool itself, whose links are not shaped.
    Porter(u32),
    Home(u32),
    /// With its own round trip in milliseconds, if it has one.
    Reader(u32, Option<Throttle>, Option<f64>),
}

impl Shared {
    pub(super) fn new(
        briefing: Briefing,
        clock: Clock,
        to_coordinator: Sender<Vec<u8>>,
        copies: UnboundedSender<SealedCopy>,
    ) -> Result<Self> {
        let servers = |addresses| Servers::new(addresses, briefing.roots.as_deref());
        Ok(Self {
            nodes: servers(&briefing.nodes)?,
            relays: (!briefing.relays.is_empty())
                .then(|| servers(&briefing.relays))
                .transpose()?,
            commons: RefCell::default(),
            records: RefCell::new(Records::open(
                briefing.seed,
                briefing.private,
                (briefing.records.as_deref()).filter(|_| briefing.earlier_runs > 0),
            )?),
            briefing,
            clock,
            has_homes: Cell::new(false),
            groups: OnceCell::new(),
            crowd: RefCell::default(),
            transit: Transit::default(),
            notices: RefCell::default(),
            has_notices: Notify::new(),
            copies,
            to_coordinator,
        })
    }

    /// A new client's way to its servers, with a meter on its sockets.
    pub(super) fn way(&self, caller: Caller, meter: Meter) -> Way {
        let Briefing {
            worker,
            seed,
            ref population,
            host,
            ..
        } = self.briefing;
        let round_trip = Duration::from_secs_f64(population.client_rtt_ms / 1000.0);
        let (mut rng, servers, round_trip, throttle) = match caller {
            Caller::Porter(place) => (
                draw::stream(seed, "porter", u64::from(worker) << 32 | u64::from(place)),
                &self.nodes,
                Duration::ZERO,
                None,
            ),
            Caller::Home(home) => (
                draw::stream(seed, "home", home.into()),
                match population.homes {
                    Homes::Connected => self.relays.as_ref().unwrap_or(&self.nodes),
                    Homes::OnDemand => &self.nodes,
                },
                round_trip,
                None,
            ),
            Caller::Reader(id, throttle, rtt_ms) => (
                draw::stream(seed, "reader", id.into()),
                self.relays.as_ref().unwrap_or(&self.nodes),
                rtt_ms.map_or(round_trip, |it| Duration::from_secs_f64(it / 1000.0)),
                throttle,
            ),
        };
        let dialer = Dialer {
            source: servers.source(worker, rng.random()),
            round_trip,
            throttle,
            meter,
            transit: self.transit.clone(),
        };
        let config = Config {
            seed: rng.random(),
            host: Some(host),
            ..Config::default()
        };
        Way {
            network: servers.direct(),
            dialer,
            config,
        }
    }

    /// This worker's crowd, which lasts as long as any of its readers.
    pub(super) fn crowd(self: &Rc<Self>) -> Result<Rc<RefCell<Crowd>>> {
        if let Some(crowd) = self.crowd.borrow().upgrade() {
            return Ok(crowd);
        }
        let (tls, shared) = (
            self.relays.as_ref().unwrap_or(&self.nodes).tls()?,
            Rc::clone(self),
        );
        let crowd = Crowd::start(tls, move |lag| {
            shared.tell_lag(
                Clients::Crowd,
                shared.clock.now() - lag.as_micros() as Micros,
            );
        })?;
        self.crowd.replace(Rc::downgrade(&crowd));
        Ok(crowd)
    }

    /// Something that was `due` has just been done.
    pub(super) fn tell_lag(&self, of: Clients, due: Micros) {
        let done = self.clock.now();
        self.tell(&Notice::Lag { of, due, done });
    }

    pub(super) fn group_id(&self, group: Group) -> GroupId {
        self.groups
            .get()
            .expect("groups are named before they are used")[group as usize]
    }

    pub(super) fn tell(&self, notice: &Notice) {
        let mut notices = self.notices.borrow_mut();
        if notices.is_empty() {
            self.has_notices.notify_one();
        }
        socket::encode(notice, &mut notices);
    }

    /// Tells the coordinator what this process spends, however far behind its clients are.
    pub(super) fn start_gauge(&self, zero: Micros) -> Gauge {
        let (worker, to_coordinator) = (self.briefing.worker, self.to_coordinator.clone());
        Gauge::own(self.clock, zero, move |second, spent| {
            let (notice, mut bytes) = (
                Notice::Spent {
                    worker,
                    second,
                    spent,
                },
                Vec::new(),
            );
            socket::encode(&notice, &mut bytes);
            // If the coordinator has gone, the command socket closes too and ends the worker.
            let _ = to_coordinator.send(bytes);
        })
    }

    pub(super) fn hand_on(&self, copy: SealedCopy) {
        // This fails only once the run is over.
        let _ = self.copies.send(copy);
    }

    pub(super) fn record(&self, record: Record) {
        self.tell(&Notice::Record(Box::new(record)));
    }

    pub(super) fn flush_notices(&self) {
        // If the coordinator has gone, the command socket closes too and ends the worker.
        let _ = self.to_coordinator.send(self.notices.take());
    }

    pub(super) async fn send_notices(&self) {
        loop {
            self.has_notices.notified().await;
            tokio::time::sleep(if self.has_homes.get() {
                NOTICE_DELAY
            } else {
                READERS_NOTICE_DELAY
            })
            .await;
            self.flush_notices();
        }
    }
}

/// The time that an edit written `age` ago states, in microseconds since 1970.
pub(super) fn created_us(age: Micros) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (now.as_micros() as u64).saturating_sub(age as u64)
}
