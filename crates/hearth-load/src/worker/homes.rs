//! A worker's personal servers, each made when it first has something to do.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::Result;
use foldhash::HashMap;

use super::home::{Copy, PersonalServer};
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
        let porters = (0..PORTERS)
            .map(|place| PersonalServer::start(shared, &people, Caller::Porter(place)))
            .collect();
        Self {
            shared: Rc::clone(shared),
            people,
            homes: HashMap::default(),
            porters,
        }
    }

    /// Whether every server that should be connected is.
    pub(super) fn are_ready(&self) -> bool {
        self.homes.values().all(|home| home.borrow_mut().is_ready())
    }

    /// Carries out an order that was due at `at`.
    pub(super) fn obey(&mut self, at: Micros, home: Home, order: Order) -> Result<()> {
        let copies = match order {
            Order::Load(op) => {
                // One member always uses one porter, which keeps their edits in order.
                let porter = |shift| &self.porters[((op.member + shift) % PORTERS) as usize];
                if let Some(copy) = porter(0).borrow_mut().submit(&op)? {
                    self.carry_later(Rc::clone(porter(1)), self.shared.clock.now(), copy);
                }
                return Ok(());
            }
            Order::Presence(presence) => {
                self.home(home).borrow_mut().set_presence(presence);
                return Ok(());
            }
            Order::Queue(queue) => return self.home(home).borrow_mut().fill_queue(queue),
            Order::Submit(op) => Vec::from_iter(self.home(home).borrow_mut().submit(&op)?),
            Order::Return(order) => self.home(home).borrow_mut().come_back(order)?,
        };
        self.shared.tell(&Notice::Lag(self.shared.clock.now() - at));
        for copy in copies {
            let carrier = Rc::clone(self.home(copy.duplicate.carrier));
            self.carry_later(carrier, at, copy);
        }
        Ok(())
    }

    fn home(&mut self, home: Home) -> &Handle {
        self.homes.entry(home).or_insert_with(|| {
            PersonalServer::start(&self.shared, &self.people, Caller::Home(home))
        })
    }

    fn carry_later(&self, carrier: Handle, original_at: Micros, copy: Copy) {
        let shared = Rc::clone(&self.shared);
        tokio::task::spawn_local(async move {
            shared
                .clock
                .sleep_until(original_at + copy.duplicate.after)
                .await;
            if let Err(error) = carrier.borrow_mut().carry(copy) {
                shared.tell(&Notice::Unable(format!(
                    "cannot carry a duplicate: {error:#}"
                )));
            }
        });
    }
}
