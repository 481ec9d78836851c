//! One connected personal server of a worker, on its own, to be held against a real one.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hearth_core::{EditId, GroupId, PublicKey};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::LocalSet;

use super::shared::Shared;
use crate::clock::Clock;
use crate::control::{
    Act, Briefing, Command, Fate, Notice, Op, OpId, Order, Queue, Residence, Return, socket,
};

/// How long it may say nothing while something is awaited.
const PATIENCE: Duration = Duration::from_secs(90);

const POPULATION: &str = r#"
    group_servers = 1
    replicas = 1
    groups = 1
    channels = 1
    members = 1
    personal_servers = 1
    largest_group = 1
    size_skew = 0
    server_skew = 0
    offline_share = 0
    offline_mean_s = 0
    homes = "connected"
"#;

/// A simulated personal server with one member. It gets the orders that it would get in a run.
pub struct Specimen {
    commands: UnboundedSender<Command>,
    notices: Receiver<Vec<u8>>,
    unread: VecDeque<u8>,
    /// How many operations it was given, and how many of them were saved.
    ordered: OpId,
    saved: OpId,
}

impl Specimen {
    /// Starts one that reaches `host` at `server`, and has it join these open groups.
    pub fn start(server: &str, host: PublicKey, groups: &[GroupId]) -> Result<Self> {
        let briefing = Briefing {
            set_aside_bytes: 0,
            seat: Default::default(),
            worker: 0,
            seed: 1,
            earlier_runs: 0,
            population: toml::from_str(POPULATION)?,
            private: true,
            host,
            nodes: vec![server.into()],
            relays: Vec::new(),
            roots: None,
            records: None,
        };
        let ((commands, due), (to_caller, notices)) = (unbounded_channel(), mpsc::channel());
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        std::thread::spawn(move || {
            let (to_carriers, copies) = unbounded_channel();
            let shared = Shared::new(briefing, Clock::default(), to_caller, to_carriers)?;
            LocalSet::new().block_on(&runtime, super::serve(Rc::new(shared), due, copies))
        });
        let mut specimen = Self {
            commands,
            notices,
            unread: VecDeque::new(),
            ordered: 0,
            saved: 0,
        };
        specimen.commands.send(Command::Groups(groups.to_vec()))?;
        specimen.order(Order::Reside(Residence::default()))?;
        specimen.commands.send(Command::GetReady)?;
        while !matches!(specimen.next_notice()?, Notice::Ready) {}
        for group in 0..groups.len() {
            let join = specimen.op(group, Act::Join);
            specimen.order(Order::Submit(join))?;
        }
        specimen.drain()?;
        Ok(specimen)
    }

    /// Posts a body of so many bytes to the group at this place in the list, and waits until it is saved.
    pub fn post(&mut self, group: usize, channel: EditId, bytes: u32) -> Result<()> {
        let post = self.op(group, Act::Post { channel, bytes });
        self.order(Order::Submit(post))?;
        self.drain()
    }

    /// Goes offline, and writes `count` such posts there.
    pub fn leave(&mut self, group: usize, channel: EditId, bytes: u32, count: usize) -> Result<()> {
        let ops = (0..count)
            .map(|_| self.op(group, Act::Post { channel, bytes }))
            .collect();
        self.order(Order::Queue(Queue {
            ops,
            cut: false,
            age: 0,
        }))
    }

    /// Comes back as from a storm, and waits until all that it wrote is saved.
    pub fn come_back(&mut self) -> Result<()> {
        self.order(Order::Return(Return {
            block: 0,
            views: vec![(0, 0)],
        }))?;
        self.drain()
    }

    fn op(&mut self, group: usize, act: Act) -> Op {
        self.ordered += 1;
        Op {
            id: self.ordered,
            group: group as u32,
            member: 0,
            act,
            may_refuse: false,
            duplicate: None,
        }
    }

    fn order(&self, order: Order) -> Result<()> {
        Ok(self.commands.send(Command::Orders(vec![(0, 0, order)]))?)
    }

    fn drain(&mut self) -> Result<()> {
        while self.saved < self.ordered {
            match self.next_notice()? {
                Notice::Settled(it) if matches!(it.fate, Fate::Saved(_)) => self.saved += 1,
                Notice::Settled(it) => bail!("an edit was not saved: {:?}", it.fate),
                Notice::Violation(what) | Notice::Unable(what) => bail!(what),
                _ => {}
            }
        }
        Ok(())
    }

    fn next_notice(&mut self) -> Result<Notice> {
        while self.unread.is_empty() {
            let more = self.notices.recv_timeout(PATIENCE);
            self.unread = more.context("the simulated server has stopped")?.into();
        }
        socket::receive(&mut self.unread)
    }
}
