//! A personal server's absence and return.
//!
//! Its queue goes into the outbox while it is away, so that returning costs the worker little more
//! than it would cost a real server: a connection, and the signatures.

use std::task::Context;

use anyhow::Result;
use foldhash::HashMap;
use hearth_client::Event;
use hearth_core::{ChannelNo, GroupId};
use rand::Rng;

use super::edits::Setting;
use super::{PersonalServer, SealedCopy};
use crate::clock::{Micros, SECOND};
use crate::control::{Act, Notice, Op, Queue, Return};
use crate::draw;
use crate::worker::first_view::FirstView;
use crate::workload::BlockId;

/// How long a server that is cut off stays away.
const CUT: Micros = 5 * SECOND;

/// One server's part in storms.
#[derive(Default)]
pub(super) struct Storm {
    stage: Stage,
    /// A queue that came while the server still had work, and so could not leave.
    unwritten: Option<Queue>,
    /// The half of the queue that is held back until the cut.
    second_half: Option<(Vec<Op>, Setting)>,
    /// The queue's duplicates, until they are handed on.
    copies: Vec<SealedCopy>,
    first_views: HashMap<GroupId, FirstView>,
    /// The storms whose views are loading.
    catching_up: Vec<BlockId>,
}

#[derive(Default, Clone, Copy)]
enum Stage {
    #[default]
    Present,
    Absent,
    /// Back, until the client has sent this many edits.
    BeforeCut(u64),
    Cut,
}

impl Storm {
    pub(super) fn keeps_away(&self) -> bool {
        matches!(self.stage, Stage::Absent | Stage::Cut)
    }

    pub(super) fn is_catching_up(&self) -> bool {
        !self.catching_up.is_empty()
    }
}

impl PersonalServer {
    /// Writes a storm's operations, to be sent on the return.
    pub(in crate::worker) fn fill_queue(&mut self, queue: Queue) -> Result<()> {
        if self.has_work() || !matches!(self.storm.stage, Stage::Present) {
            self.storm.unwritten = Some(queue);
            return Ok(());
        }
        self.storm.stage = Stage::Absent;
        self.tend_link();
        self.write_queue(queue)
    }

    fn write_queue(&mut self, Queue { mut ops, age, cut }: Queue) -> Result<()> {
        let mut setting = Setting {
            backlog: true,
            age,
            ..Setting::default()
        };
        let second_half = cut.then(|| ops.split_off(ops.len().div_ceil(2)));
        self.write_all(&ops, &mut setting)?;
        self.storm.second_half = second_half.map(|ops| (ops, setting));
        Ok(())
    }

    fn write_all(&mut self, ops: &[Op], setting: &mut Setting) -> Result<()> {
        for op in ops {
            let (id, copy) = self.write(op, setting)?;
            if matches!(op.act, Act::Post { .. }) {
                setting.queued.insert(op.id, id);
            }
            self.storm.copies.extend(copy);
        }
        Ok(())
    }

    /// Comes back from a storm.
    pub(in crate::worker) fn come_back(&mut self, order: Return) -> Result<()> {
        if let Some(queue) = self.storm.unwritten.take() {
            // This return ends the cut of an earlier storm, if that is not over.
            if matches!(self.storm.stage, Stage::BeforeCut(_) | Stage::Cut) {
                self.write_second_half()?;
                self.end_cut();
            }
            self.write_queue(queue)?;
        }
        let client = self.connection.client();
        self.storm.stage = match self.storm.second_half {
            Some(_) => Stage::BeforeCut(client.sent() + client.pending() as u64),
            None => Stage::Present,
        };

        let (briefing, home) = (&self.shared.briefing, self.home.unwrap_or_default());
        let mut rng = draw::stream(briefing.seed, "catch up", home.into());
        let mut records = self.shared.records.borrow_mut();
        // A connected server resumes the views that it has.
        for &(group, member) in order.views.iter().filter(|_| self.resident.is_none()) {
            let group = self.shared.group_id(group);
            let channel = rng.random_range(0..briefing.population.channels) as ChannelNo;
            let member = briefing.private.then(|| records.device(member).clone());
            let view = FirstView::begin(client, group, channel, member, false);
            self.storm.first_views.insert(group, view);
        }
        drop(records);
        if !order.views.is_empty() {
            self.storm.catching_up.push(order.block);
            self.resident.iter_mut().for_each(|it| it.catch_up(client));
        }
        self.hand_on_copies();
        self.tend_link();
        Ok(())
    }

    fn write_second_half(&mut self) -> Result<()> {
        let Some((ops, mut setting)) = self.storm.second_half.take() else {
            return Ok(());
        };
        self.write_all(&ops, &mut setting)
    }

    fn hand_on_copies(&mut self) {
        self.storm
            .copies
            .drain(..)
            .for_each(|copy| self.shared.hand_on(copy));
    }

    pub(super) fn tend_cut(&mut self, cx: &mut Context<'_>) -> Result<()> {
        match self.storm.stage {
            Stage::BeforeCut(sent)
                if self.connection.peek().sent() >= sent || self.awaited.is_empty() =>
            {
                self.storm.stage = Stage::Cut;
                self.tend_link();
                self.set_timer(CUT);
                self.write_second_half()?;
            }
            Stage::Cut if self.timer.as_mut().poll(cx).is_ready() => {
                self.end_cut();
                self.hand_on_copies();
                self.tend_link();
            }
            _ => {}
        }
        Ok(())
    }

    fn end_cut(&mut self) {
        self.storm.stage = Stage::Present;
        let (home, at) = (self.home.unwrap_or_default(), self.shared.clock.now());
        self.shared.tell(&Notice::Back { home, at });
    }

    /// Takes note of an event that may bring a view nearer.
    pub(super) fn catch_up(&mut self, event: &Event) {
        if !self.storm.is_catching_up() {
            return;
        }
        let client = self.connection.client();
        self.storm.first_views.retain(|&group, view| {
            // A private group shuts out a member who has been banned.
            let done = view.is_forbidden(event) || view.advance(client, event).is_some();
            if done {
                client.unfollow(group);
            }
            !done
        });
        let is_resuming = self.resident.as_ref().is_some_and(|it| it.is_catching_up());
        if self.storm.first_views.is_empty() && !is_resuming {
            let (home, at) = (self.home.unwrap_or_default(), self.shared.clock.now());
            for block in self.storm.catching_up.drain(..) {
                self.shared.tell(&Notice::CaughtUp { block, home, at });
            }
        }
    }
}
