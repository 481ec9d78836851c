//! A worker's personal servers, each made when it first has something to do.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::Result;
use foldhash::HashMap;

use super::home::{PersonalServer, SealedCopy};
use super::shared::{Caller, Shared};
use crate::clock::Micros;
use crate::control::{Notice, Order};
use crate::population::{Home, People};

/// Connections that the tool itself keeps, for untimed operations.
const PORTERS: u32 = 4;

type Handle = Rc<RefCell<PersonalServer>>;

pub(super) struct Homes {
    shared: Rc<Shared>,
    people: Rc<People>,
    homes: HashMap<Home, Handle>,
    porters: Vec<Handle>,
}

impl Homes {
    pub(super) fn new(shared: &Rc<Shared>) -> Self {
        let people = Rc::new(People::draw(
            shared.briefing.seed,
            &shared.briefing.population,
        ));
        let porter = |place| PersonalServer::start(shared, &people, Caller::Porter(place));
        let porters = (0..PORTERS).map(porter).collect();
        Self {
            shared: Rc::clone(shared),
            people,
            homes: HashMap::default(),
            porters,
        }
    }

    /// Whether every server that should be connected is.
    pub(super) fn are_ready(&self) -> bool {
        self.homes.values().all(|home| home.borrow().is_ready())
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
            Order::Presence(presence) => self.home(home).borrow_mut().set_presence(presence),
            Order::Queue(queue) => self.home(home).borrow_mut().fill_queue(queue)?,
            Order::Return(order) => self.home(home).borrow_mut().come_back(order)?,
        }
        if timed {
            self.shared.tell(&Notice::Lag(self.shared.clock.now() - at));
        }
        Ok(())
    }

    /// Gives a duplicate to its carrier, now that the original is on its way.
    pub(super) fn hand_on(&mut self, copy: SealedCopy) {
        let carrier = Rc::clone(self.home(copy.duplicate.carrier));
        self.carry_later(carrier, copy);
    }

    fn home(&mut self, home: Home) -> &Handle {
        let start = || PersonalServer::start(&self.shared, &self.people, Caller::Home(home));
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
