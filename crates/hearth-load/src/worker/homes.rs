//! A worker's personal servers, each made when it first has something to do.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::Result;
use foldhash::HashMap;
use hearth_core::Seq;

use super::POLL;
use super::home::{Heads, PersonalServer, SealedCopy};
use super::lanes::Lanes;
use super::shared::{Caller, Shared};
use crate::clock::Micros;
use crate::control::{Clients, Notice, Order, Residence};
use crate::population::{Home, People};

/// Connections that the tool itself keeps, for untimed operations.
const PORTERS: u32 = 4;

/// How many connected servers get their first views at once, before time 0: on all workers together, and on one.
/// Those of one worker that begin together cannot borrow each other's views, so more would only add to the nodes' work.
const MOVING_IN_ALL: usize = 8192;
const MOVING_IN: [usize; 2] = [32, 256];

type Handle = Rc<RefCell<PersonalServer>>;

pub(super) struct Homes {
    shared: Rc<Shared>,
    people: Rc<People>,
    lanes: Rc<Lanes>,
    homes: HashMap<Home, Handle>,
    porters: Vec<Handle>,
    /// The connected servers that wait to get their first views, and those that are getting them.
    newcomers: Vec<(Home, Residence)>,
    moving_in: Vec<Handle>,
    zero: Micros,
}

impl Homes {
    pub(super) fn new(shared: &Rc<Shared>) -> Self {
        shared.has_homes.set(true);
        let people = Rc::new(People::draw(
            shared.briefing.seed,
            &shared.briefing.population,
        ));
        let teller = Rc::clone(shared);
        let lanes = Lanes::start(move |wait| {
            let since = teller.clock.now() - wait.as_micros() as Micros;
            teller.tell_lag(Clients::Waiting, since);
        });
        let porter = |place| PersonalServer::start(shared, &people, &lanes, Caller::Porter(place));
        let porters = (0..PORTERS).map(porter).collect();
        Self {
            shared: Rc::clone(shared),
            people,
            lanes,
            homes: HashMap::default(),
            porters,
            newcomers: Vec::new(),
            moving_in: Vec::new(),
            zero: 0,
        }
    }

    /// A server that should be connected and current, and is not. Asking lets more of them move in.
    pub(super) fn unready(&mut self) -> Option<Home> {
        self.moving_in
            .retain(|home| !home.borrow_mut().has_moved_in());
        let waiting = self
            .moving_in
            .iter()
            .filter(|it| !it.borrow().is_loading())
            .count();
        let own = self.homes.len() + self.newcomers.len();
        let at_once = MOVING_IN_ALL * own / self.people.home_count();
        while self.moving_in.len() < at_once.clamp(MOVING_IN[0], MOVING_IN[1]) + waiting
            && let Some((home, residence)) = self.newcomers.pop()
        {
            let home = Rc::clone(self.home(home));
            home.borrow_mut().move_in(&residence);
            self.moving_in.push(home);
        }
        let unconnected = self.homes.values().filter(|it| !it.borrow().is_ready());
        let mut unready = self.moving_in.iter().chain(unconnected);
        unready.find_map(|it| it.borrow().home)
    }

    pub(super) fn count_unready(&self) -> usize {
        let unconnected = self.homes.values().filter(|it| !it.borrow().is_ready());
        self.newcomers.len() + self.moving_in.len().max(unconnected.count())
    }

    /// Meters what the servers receive from `zero` to `end`.
    pub(super) fn start(&mut self, zero: Micros, end: Micros) {
        self.zero = zero;
        let (clock, homes) = (
            self.shared.clock,
            Vec::from_iter(self.homes.values().cloned()),
        );
        tokio::task::spawn_local(async move {
            clock.sleep_until(zero).await;
            homes.iter().for_each(|it| it.borrow_mut().start_meter());
            clock.sleep_until(end).await;
            homes.iter().for_each(|it| it.borrow_mut().stop_meter());
        });
    }

    fn by_id(&self, heads: &[Seq]) -> Heads {
        let head = |(group, &head)| (self.shared.group_id(group), (group, head));
        (0..).zip(heads).map(head).collect()
    }

    /// Lets the returning servers get their views, the connected ones reach these heads, and all
    /// that are online hear that their texts are safe.
    pub(super) async fn settle(&self, heads: &[Seq], deadline: Micros) {
        let heads = self.by_id(heads);
        let mut short: Vec<_> = self.homes.values().collect();
        short.iter().for_each(|home| home.borrow_mut().pay_now());
        loop {
            short.retain(|home| !home.borrow().has_settled(&heads));
            if short.is_empty() || self.shared.clock.now() >= deadline {
                break;
            }
            tokio::time::sleep(POLL).await;
        }
        let owed = short.iter().map(|home| home.borrow().texts_owed());
        self.shared.tell(&Notice::TextsOwed(owed.sum()));
    }

    pub(super) fn send_traces(&self, heads: &[Seq]) {
        let heads = self.by_id(heads);
        for home in self.homes.values() {
            if let Some(trace) = home.borrow_mut().take_trace(self.zero, &heads) {
                self.shared.tell(&Notice::HomeTrace(Box::new(trace)));
            }
        }
    }

    /// Carries out an order that was due at `at`.
    pub(super) fn obey(&mut self, at: Micros, home: Home, order: Order) -> Result<()> {
        let timed = matches!(order, Order::Submit(_) | Order::Return(_));
        match order {
            Order::Load(op) => {
                // One member always uses one porter, which keeps their edits in order.
                let porter = |shift| &self.porters[((op.member + shift) % PORTERS) as usize];
                if let Some(copy) = porter(0).borrow_mut().submit(&op)? {
                    self.carry_later(Rc::clone(porter(1)), copy);
                }
            }
            Order::Submit(op) => {
                let copy = self.home(home).borrow_mut().submit(&op)?;
                copy.into_iter().for_each(|copy| self.hand_on(copy));
            }
            Order::Reside(residence) => self.newcomers.push((home, residence)),
            Order::Presence(presence) => self.home(home).borrow_mut().set_presence(presence),
            Order::Queue(queue) => self.home(home).borrow_mut().fill_queue(queue)?,
            Order::Return(order) => self.home(home).borrow_mut().come_back(order)?,
        }
        if timed {
            self.shared.tell_lag(Clients::Writers, at);
        }
        Ok(())
    }

    /// Gives a duplicate to its carrier, now that the original is on its way.
    pub(super) fn hand_on(&mut self, copy: SealedCopy) {
        let carrier = Rc::clone(self.home(copy.duplicate.carrier));
        self.carry_later(carrier, copy);
    }

    fn home(&mut self, home: Home) -> &Handle {
        let start =
            || PersonalServer::start(&self.shared, &self.people, &self.lanes, Caller::Home(home));
        self.homes.entry(home).or_insert_with(start)
    }

    fn carry_later(&self, carrier: Handle, copy: SealedCopy) {
        let (shared, due) = (
            Rc::clone(&self.shared),
            self.shared.clock.now() + copy.duplicate.after,
        );
        tokio::task::spawn_local(async move {
            shared.clock.sleep_until(due).await;
            if let Err(error) = carrier.borrow_mut().carry(copy) {
                shared.tell(&Notice::Unable(format!(
                    "cannot carry a duplicate: {error:#}"
                )));
            }
        });
    }
}
