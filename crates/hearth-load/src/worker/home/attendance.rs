//! A connected personal server from its moving in to its trace.

use std::task::Context;

use foldhash::HashMap;
use hearth_core::{GroupId, Seq};

use super::PersonalServer;
use super::resident::Resident;
use crate::clock::{Micros, NEVER};
use crate::control::{HomeTrace, Presence, Residence};
use crate::population::Group;

/// Each group's number and its last acknowledged entry.
pub(in crate::worker) type Heads = HashMap<GroupId, (Group, Seq)>;

impl PersonalServer {
    /// Connects, offers every member's records, and follows their groups from now on.
    pub(in crate::worker) fn move_in(&mut self, residence: &Residence) {
        let (people, mut devices) = (self.people.clone(), HashMap::default());
        self.trace.home = self.home.expect("a porter lives nowhere");
        for &member in people.residents(self.trace.home) {
            let device = self.shared.records.borrow_mut().device(member).clone();
            self.hold(member, &device);
            devices.insert(device.author, device);
        }
        let resident = Resident::new(&self.shared, self.connection.client(), devices, residence);
        self.resident = Some(Box::new(resident));
        self.set_presence(Presence::Connected);
    }

    /// Whether it has got to where a server that has long been running would be.
    pub(in crate::worker) fn has_moved_in(&mut self) -> bool {
        let is_connected = self.connection.peek().is_connected();
        self.resident.as_mut().is_none_or(|it| {
            it.moving_in &= !is_connected || it.is_catching_up() || !it.questions.are_answered();
            !it.moving_in
        })
    }

    /// Whether it is moving in, and waits for more than a poll's answer.
    pub(in crate::worker) fn is_loading(&self) -> bool {
        let client = self.connection.peek();
        !client.is_connected()
            || self
                .resident
                .as_ref()
                .is_some_and(|it| it.is_loading(client))
    }

    pub(super) fn tend_sweeps(&mut self, cx: &mut Context<'_>) {
        if let Some(resident) = &mut self.resident
            && self.connection.peek().is_connected()
            && resident.questions.poll_round(cx)
        {
            resident.begin_round(self.connection.client());
        }
    }

    /// It has come online, or gone offline.
    pub(super) fn note_online(&mut self) {
        let now = self.shared.clock.now();
        match self.trace.online.last_mut() {
            _ if self.resident.is_none() => {}
            Some((_, left)) if !self.linked => *left = now,
            _ => self.trace.online.push((now, NEVER)),
        }
    }

    /// Forgets the bytes that have come so far.
    pub(in crate::worker) fn start_meter(&mut self) {
        self.meter.take();
        self.trace.metered_until = NEVER;
    }

    pub(in crate::worker) fn stop_meter(&mut self) {
        if self.trace.metered_until == NEVER {
            self.trace.received_bytes = self.meter.take();
            self.trace.metered_until = self.shared.clock.now();
        }
    }

    pub(in crate::worker) fn has_settled(&self, heads: &Heads) -> bool {
        !self.storm.is_catching_up() && self.short_of(heads).is_none() && self.texts_owed() == 0
    }

    /// A group whose head it is online for and has not reached, and where it has got to.
    fn short_of(&self, heads: &Heads) -> Option<(Group, Seq)> {
        let resident = self.resident.as_ref().filter(|_| self.linked)?;
        resident.short_of(self.connection.peek(), heads)
    }

    /// What it met, if it follows its groups.
    pub(in crate::worker) fn take_trace(
        &mut self,
        zero: Micros,
        heads: &Heads,
    ) -> Option<HomeTrace> {
        self.stop_meter();
        let mut trace = HomeTrace {
            watches: self.resident.as_mut()?.take_watches(),
            unsettled: self.short_of(heads),
            ..std::mem::take(&mut self.trace)
        };
        let online = trace.online.iter_mut().flat_map(|(from, to)| [from, to]);
        let watched = trace.watches.iter_mut().flat_map(|watch| {
            let steps = watch.steps.iter_mut().map(|step| &mut step.at);
            let bare = watch.bare.iter_mut().flat_map(|(from, to)| [from, to]);
            steps.chain(bare).chain(&mut watch.shut_out)
        });
        let times = online.chain(watched).chain([&mut trace.metered_until]);
        (times.filter(|time| **time != NEVER)).for_each(|time| *time -= zero);
        Some(trace)
    }
}
