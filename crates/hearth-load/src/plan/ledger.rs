//! The operations under way, and what became of the timed ones.

use std::collections::{BTreeMap, VecDeque};

use hearth_core::Seq;

use super::group::Seat;
use super::posts::PostNumber;
use crate::clock::{Micros, NEVER};
use crate::control::{Fate, OpId};
use crate::population::{Group, Member};
use crate::workload::{BlockId, Kind};

/// One planned operation. Times count from time 0.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Flight {
    pub(crate) group: Group,
    pub(crate) member: Member,
    /// Absent for what the tool does to prepare a run.
    pub(crate) timing: Option<Timing>,
    pub(crate) answered: Micros,
    /// Its number in the log, or 0 if it has none.
    pub(crate) seq: Seq,
    pub(super) lesson: Lesson,
}

/// What makes an operation a sample.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    pub(crate) block: BlockId,
    pub(crate) kind: Kind,
    pub(crate) scheduled: Micros,
}

/// What the planner learns if an operation is saved.
#[derive(Debug, Clone, Copy)]
pub(super) enum Lesson {
    Nothing,
    Founded,
    ModeratorRole,
    OrdinaryRole,
    Channel,
    Seated,
    Posted(Seat),
    Retracted(PostNumber),
    Pinned(PostNumber),
    /// The id of something that a storm's conflicts will use.
    Prop(u32),
}

/// What one block really sent, and what came of it.
#[derive(Debug, Clone, Default, serde::Serialize)]
pub struct Sent {
    /// How many operations of each kind were sent.
    pub mix: BTreeMap<Kind, u64>,
    /// How many were also submitted through another personal server.
    pub duplicates: u64,
    /// How many were saved.
    pub saved: u64,
    /// How many were rejected, by reason.
    pub rejected: BTreeMap<&'static str, u64>,
    /// How many took an overload refusal as final.
    pub refused: u64,
}

impl Sent {
    pub(crate) fn merge(&mut self, other: &Self) {
        other
            .mix
            .iter()
            .for_each(|(&kind, count)| *self.mix.entry(kind).or_default() += count);
        other
            .rejected
            .iter()
            .for_each(|(&reason, count)| *self.rejected.entry(reason).or_default() += count);
        self.duplicates += other.duplicates;
        self.saved += other.saved;
        self.refused += other.refused;
    }

    pub(super) fn count(&mut self, fate: Fate) {
        match fate {
            Fate::Saved(_) => self.saved += 1,
            Fate::Rejected(reason) => *self.rejected.entry(reason.code()).or_default() += 1,
            Fate::Refused => self.refused += 1,
        }
    }
}

/// Operations by id. Untimed ones are forgotten once all before them are answered.
#[derive(Debug, Default)]
pub(super) struct Ledger {
    first: OpId,
    flights: VecDeque<Flight>,
    /// Submissions without an answer, duplicates included.
    pub(super) unanswered: usize,
}

impl Ledger {
    pub(super) fn starting_at(first: OpId) -> Self {
        Self {
            first,
            ..Self::default()
        }
    }

    /// Makes room now, since growing during the run would hold up the schedule.
    pub(super) fn reserve(&mut self, operations: usize) {
        self.flights.reserve(operations);
    }

    pub(super) fn next_id(&self) -> OpId {
        self.first + self.flights.len() as OpId
    }

    pub(super) fn open(
        &mut self,
        group: Group,
        member: Member,
        timing: Option<Timing>,
        lesson: Lesson,
    ) -> OpId {
        let id = self.next_id();
        self.flights.push_back(Flight {
            group,
            member,
            timing,
            answered: NEVER,
            seq: 0,
            lesson,
        });
        self.unanswered += 1;
        id
    }

    pub(super) fn get_mut(&mut self, id: OpId) -> Option<&mut Flight> {
        self.flights.get_mut(id.checked_sub(self.first)? as usize)
    }

    /// Records an operation's answer, unless it has one already.
    pub(super) fn close(&mut self, id: OpId, at: Micros, seq: Seq) -> Option<Flight> {
        let flight = self.get_mut(id).filter(|flight| flight.answered == NEVER)?;
        (flight.answered, flight.seq) = (at, seq);
        let flight = *flight;
        self.unanswered -= 1;
        while self
            .flights
            .pop_front_if(|old| old.timing.is_none() && old.answered != NEVER)
            .is_some()
        {
            self.first += 1;
        }
        Some(flight)
    }

    pub(super) fn flights(&self) -> impl Iterator<Item = &Flight> {
        self.flights.iter()
    }
}
