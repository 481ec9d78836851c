//! Founding a group: the one write that needs the catalog, which must first give it a shard.
//!
//! The founding run waits here meanwhile, and so do any that follow it, so that a client can send a
//! new group's first edits all at once.

use std::cell::LazyCell;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hearth_core::format::trust::Trust;
use hearth_core::wire::{Outcome, Problem, ProblemCode};
use hearth_core::{Action, Did, GroupId, OpenRun, Run, Verdict, Wait};
use hearth_replica::ShardId;
use hearth_replica::catalog::{Catalog, Change};

use super::ticket::{Courier, Ticket, retry};
use crate::Config;
use crate::node::{Node, trust};

/// How long a founding waits for the catalog.
const CATALOG_WAIT: Duration = Duration::from_secs(5);
/// The same, while the catalog has no leader.
const LEADER_WAIT: Duration = Duration::from_millis(400);
/// The most groups that one gate founds at a time.
const FOUNDINGS: usize = 1024;
/// How long a client is told to wait before it tries again.
const RETRY_DELAY_MS: u32 = 100;

/// Who may found groups.
pub(super) struct Founders {
    anyone: bool,
    members: HashSet<Did>,
}

impl Founders {
    pub(super) fn new(config: &Config) -> Self {
        Self {
            anyone: config.anyone_may_found,
            members: config.founders.iter().copied().collect(),
        }
    }
}

/// Runs whose groups have no shard yet.
pub(super) struct Foundings<'a> {
    node: &'a Node,
    founders: &'a Founders,
    /// For each group, when the catalog was asked, and the runs in their order.
    waiting: HashMap<GroupId, (Instant, Vec<Ticket>)>,
}

impl<'a> Foundings<'a> {
    pub(super) fn new(node: &'a Node, founders: &'a Founders) -> Self {
        let waiting = Default::default();
        Self {
            node,
            founders,
            waiting,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Keeps a ticket behind the founding of its group, or gives it back if none waits here.
    pub(super) fn join(&mut self, ticket: Ticket) -> Option<Ticket> {
        let Some((_, tickets)) = self.waiting.get_mut(&ticket.group) else {
            return Some(ticket);
        };
        tickets.push(ticket);
        None
    }

    /// Gives the ticket back with its shard, or else keeps it or answers it.
    pub(super) fn place(
        &mut self,
        ticket: Ticket,
        catalog: &Catalog,
        courier: &mut Courier,
    ) -> Option<(ShardId, Ticket)> {
        let (group, trust) = (ticket.group, LazyCell::new(|| trust::current(self.node)));
        if let Some((_, tickets)) = self.waiting.get_mut(&group) {
            tickets.push(ticket);
        } else if let Some(shard) = catalog.shard_of(&group) {
            return Some((shard, ticket));
        } else if !ticket.founds {
            // A node that is cut off from the catalog cannot know that the group is unknown: its own
            // copy may be old, or lost with its disk. Nor can one whose disk takes no more of it.
            let why = match self.node.route(ShardId::CATALOG).is_in_step() {
                true => Wait::UnknownGroup,
                false => Wait::NoMajority,
            };
            courier.answer(ticket, retry(why, RETRY_DELAY_MS));
        } else if self.waiting.len() >= FOUNDINGS
            || ticket.submission.grounds.is_some() && trust.is_none()
        {
            courier.answer(ticket, retry(Wait::Busy, RETRY_DELAY_MS));
        } else if let Err(problem) = self.check(&ticket, LazyCell::force(&trust).clone()) {
            courier.answer(ticket, Outcome::Refused(problem));
        } else {
            // A group never changes shard, and one that has no leader may never have one again.
            let shards = catalog.placements().keys().copied();
            let leaderless = shards.filter(|it| self.node.route(*it).leader.is_none());
            (self.node).change_catalog(Change::AddGroupApartFrom(group, leaderless.collect()));
            self.waiting.insert(group, (Instant::now(), vec![ticket]));
        }
        None
    }

    /// The runs whose groups now have a shard. Those that have waited too long are answered.
    pub(super) fn release(
        &mut self,
        catalog: &Catalog,
        courier: &mut Courier,
    ) -> Vec<(ShardId, Ticket)> {
        let has_leader = self.node.route(ShardId::CATALOG).leader.is_some();
        let (wait, why) = match has_leader {
            true => (CATALOG_WAIT, Wait::Busy),
            false => (LEADER_WAIT, Wait::NoMajority),
        };
        let mut placed = Vec::new();
        self.waiting.retain(|group, (asked, tickets)| {
            if let Some(shard) = catalog.shard_of(group) {
                placed.extend(tickets.drain(..).map(|ticket| (shard, ticket)));
            } else if asked.elapsed() > wait {
                for ticket in tickets.drain(..) {
                    courier.answer(ticket, retry(why, RETRY_DELAY_MS));
                }
            }
            !tickets.is_empty()
        });
        placed
    }

    #[expect(clippy::indexing_slicing, reason = "no run is empty")]
    fn check(&self, ticket: &Ticket, trust: Option<Trust>) -> Result<(), Problem> {
        let open = Run::open(&ticket.submission.run)?;
        let (author, ours) = (open.run.author, self.node.host());
        if !matches!(open.edits[0].1.action, Action::Found { host, .. } if host == ours) {
            return Err(ProblemCode::InvalidRequest.because(format!(
                "this founding names another host; to found a group here, name the key {ours}"
            )));
        }
        // One that comes with grounds was saved before, perhaps under earlier rules.
        if ticket.submission.grounds.is_none() && open.edits[0].1.action.is_blank() {
            return Err(ProblemCode::InvalidRequest.because("a name needs a visible character"));
        }
        let may_found = self.founders.anyone || self.founders.members.contains(&author);
        if !may_found && !was_saved(ticket, &open, trust)? {
            return Err(ProblemCode::Forbidden.because(format!(
                "{author} may not found groups here; ask the operator to add it to `founders`"
            )));
        }
        open.verify()?;
        // One that comes with grounds may have been saved before the revocation, and then lost.
        if ticket.submission.grounds.is_none() && self.node.revocations.has(&author, open.run.key) {
            return Err(ProblemCode::Forbidden
                .because("this device's key was revoked; found the group on another device"));
        }
        Ok(())
    }
}

/// Whether a founding comes with the host's proof that it was saved, by a key that is still believed.
fn was_saved(ticket: &Ticket, open: &OpenRun, trust: Option<Trust>) -> Result<bool, Problem> {
    let (Some(grounds), Some(trust)) = (&ticket.submission.grounds, trust) else {
        return Ok(false);
    };
    let Some(admitted) = grounds.apply(&ticket.submission.run, open, trust)? else {
        return Ok(false);
    };
    let precedent = Run::open_admitted(&admitted)?.precedent;
    Ok(precedent.is_some_and(|it| it.voucher.is_none() && matches!(it.verdict, Verdict::Saved(_))))
}
