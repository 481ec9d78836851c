//! A ticket, good for one start, by which a node that stopped cleanly keeps its votes across a [reboot](super::reboot).
//!
//! A node that stops while a shard needs it for a majority asks the nodes that it hears, the *holders*, for a
//! random number each. They keep those in memory. It stores them in the last write of its run. A start from
//! that disk shows each holder its number, with a random *claim* for this start.
//!
//! A start that every holder grants has all that the node ever acknowledged:
//!
//! 1. A disk with the ticket has all that the stopping run acknowledged, since that run wrote nothing later.
//! 2. A holder grants one claim, and only if it has heard no other start of the node, and no node but the
//!    holders. It cannot go back to an unused number, since it has that only in memory.
//! 3. Another start from a disk with the ticket takes no part until a holder has answered it, after which that
//!    holder refuses this one, or until the holders' numbers have lapsed.
//! 4. Another start from a disk without it is of an older image or an empty folder, and so has new identities. Only
//!    the absent nodes can have heard it. They are a minority of every shard, so they could not give it a vote, nor
//!    save a revocation or a directive for it to confirm.
//!
//! The price is in the third step: even after a mere restart, the node makes no majority with a node that was
//! absent while all holders are silent. The operator can end that wait, by vouching that the holders do not run.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Consensus;
use super::clocks::Reading;
use super::replica::Replica;
use super::writer::key;
use crate::NodeId;
use crate::catalog::{Duty, Placement};

/// For how long a holder keeps a number. The machine must be back by then.
const LAPSE_MS: u64 = 10 * 60_000;
/// A start waits this much longer than that, for clocks that run at different rates.
const LAPSE_MARGIN_MS: u64 = 5_000;
/// A stopping node gives each linked peer this long to speak, since a far one seldom does unasked.
const SOUNDING_MS: u64 = 1_200;
/// Once one holder has granted a start, the others get this long.
const GRANTS_WAIT_MS: u64 = 10_000;
/// A node that stops this soon after a peer did takes it that the whole cluster is stopping. It leaves no
/// ticket, which could only delay the next start.
const SHUTDOWN_MS: u64 = 30_000;

/// What the node's own disk has.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Ticket {
    /// Each holder's number.
    numbers: BTreeMap<NodeId, u64>,
    /// Names the last start. It outlasts a restart of the process, and no reboot.
    claim: Option<u64>,
    /// Whether the replicas must give up their identities unless the claim is granted.
    needs_grant: bool,
}

/// The part of every packet that this module reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Talk {
    is_stopping: bool,
    question: Option<Question>,
    answer: Option<Answer>,
}

/// It is repeated until it is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Question {
    Hold {
        request: u64,
        holders: BTreeSet<NodeId>,
    },
    Grant {
        number: u64,
        claim: u64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Answer {
    Held { request: u64, number: u64 },
    Granted { claim: u64 },
    Void { claim: u64 },
}

/// How far this node's own ticket has come.
#[derive(Default)]
enum Stage {
    #[default]
    Running,
    Asking {
        request: u64,
        numbers: BTreeMap<NodeId, Option<u64>>,
    },
    /// The ticket is in this job, which is the run's last.
    Storing(u64),
    /// The node has started with a ticket. These holders have granted it, at these times.
    Claiming(BTreeMap<NodeId, u64>),
}

/// A holder's part of a peer's ticket.
struct Held {
    /// The nonce of the run that asked.
    run: u64,
    request: u64,
    holders: BTreeSet<NodeId>,
    number: u64,
    since: Reading,
    granted_to: Option<u64>,
}

#[derive(Default)]
pub(super) struct Tickets {
    stage: Stage,
    /// When the stopping node first asked its peers to speak.
    sounded_ms: Option<u64>,
    held: BTreeMap<NodeId, Held>,
    /// What each peer is told with the next packet.
    answers: BTreeMap<NodeId, Answer>,
    /// The peers whose last packets said that they were stopping, and when those came.
    stopping: BTreeMap<NodeId, Reading>,
}

impl Tickets {
    /// What to tell `peer`.
    pub(super) fn talk(&mut self, peer: NodeId, own: Option<&Ticket>, is_stopping: bool) -> Talk {
        let question = match &self.stage {
            Stage::Asking { request, numbers } if numbers.get(&peer) == Some(&None) => {
                Some(Question::Hold {
                    request: *request,
                    holders: numbers.keys().copied().collect(),
                })
            }
            Stage::Claiming(_) => own.and_then(|own| {
                let (number, claim) = (*own.numbers.get(&peer)?, own.claim?);
                Some(Question::Grant { number, claim })
            }),
            _ => None,
        };
        Talk {
            is_stopping,
            question,
            answer: self.answers.remove(&peer),
        }
    }
}

impl Consensus {
    /// Leaves a ticket before a clean stop, if that is of any use. Call it until it says that it is done.
    /// The node must stop afterwards, since it writes nothing more.
    pub fn leave_ticket(&mut self) -> bool {
        if let Stage::Storing(_) = self.tickets.stage {
            return self.has_left_ticket();
        }
        if !self.wants_ticket() {
            return true;
        }
        if !self.has_sounded_peers() {
            return false;
        }
        let Some(holders) = self.holders() else {
            return true;
        };
        match &self.tickets.stage {
            Stage::Asking { numbers, .. } if numbers.keys().eq(&holders) => {
                let numbers = numbers.iter().map(|(node, it)| Some((*node, (*it)?)));
                if let Some(numbers) = numbers.collect() {
                    self.record.ticket = Some(Ticket {
                        numbers,
                        claim: None,
                        needs_grant: false,
                    });
                    let job = self.host.writer.put(key::NODE, &self.record);
                    self.tickets.stage = Stage::Storing(job);
                    tracing::info!("a peer is away, so leaving a ticket for the next start");
                }
            }
            _ => {
                self.tickets.stage = Stage::Asking {
                    request: self.host.rng.random(),
                    numbers: holders.into_iter().map(|it| (it, None)).collect(),
                }
            }
        }
        false
    }

    /// Whether the disk is in no doubt, and some shard would wait for this node after a reboot.
    fn wants_ticket(&self) -> bool {
        let host = &self.host;
        let is_sound = host.vouched && !host.has_rebooted && !host.is_copy;
        let is_other = |node| node != host.node && host.is_present(node);
        let is_needed = |it: &Replica| it.may_have_vote() && !it.are_enough(is_other);
        let is_shutdown = (self.tickets.stopping.values())
            .any(|since| self.clocks.longest_since(*since) < SHUTDOWN_MS);
        is_sound && self.replicas.values().any(is_needed) && !is_shutdown
    }

    /// Asks each linked peer to speak, and says whether all have, or have had their time.
    fn has_sounded_peers(&mut self) -> bool {
        let (peers, now_ms) = (&mut self.host.peers, self.host.now_ms);
        let linked = peers.linked();
        linked.iter().for_each(|it| peers.doubt(*it, now_ms));
        let since_ms = *self.tickets.sounded_ms.get_or_insert(now_ms);
        now_ms - since_ms >= SOUNDING_MS || linked.iter().all(|it| peers.is_present(*it, now_ms))
    }

    /// The other nodes that this one hears, if some are absent, and those are a minority of every shard.
    fn holders(&self) -> Option<BTreeSet<NodeId>> {
        let (host, catalog) = (&self.host, self.catalog());
        let others = (catalog.nodes().keys().copied())
            .filter(|it| *it != host.node && catalog.duty(*it) != Some(Duty::Removed));
        let (holders, absent): (BTreeSet<_>, BTreeSet<_>) =
            others.partition(|it| host.is_present(*it));
        let has_majority = |(shard, placement): (_, &Placement)| match self.replicas.get(shard) {
            Some(replica) => replica.are_enough(|it| it == host.node || holders.contains(&it)),
            // Its voters may be any nodes, since it may be moving.
            None => 2 * absent.len() < placement.nodes.len(),
        };
        let is_safe = catalog.placements().iter().all(has_majority);
        (is_safe && !holders.is_empty() && !absent.is_empty()).then_some(holders)
    }

    /// Whether the run's last job is synced.
    pub(super) fn has_left_ticket(&self) -> bool {
        matches!(self.tickets.stage, Stage::Storing(job) if self.host.writer.is_synced(job))
    }

    /// Whether an image of this machine from a moment ago could still be granted its ticket. Nothing that
    /// the node has just stored may then be acknowledged.
    pub fn has_ticket(&self) -> bool {
        self.record.ticket.is_some()
    }

    /// Begins to ask the holders, if the disk has a ticket, and says whether it has.
    /// `is_latest` is whether the live trace vouches for the disk.
    pub(super) fn claim_ticket(&mut self, is_latest: bool) -> bool {
        let Some(ticket) = &mut self.record.ticket else {
            return false;
        };
        if !is_latest || ticket.claim.is_none() {
            ticket.claim = Some(self.host.rng.random());
        }
        ticket.needs_grant |= !is_latest;
        self.tickets.stage = Stage::Claiming(BTreeMap::new());
        self.begin_run();
        true
    }

    /// Reads a packet of `peer`'s, whose run has the nonce `run`, believed or not.
    pub(super) fn hear_of_tickets(&mut self, peer: NodeId, run: u64, talk: &Talk) {
        let tickets = &mut self.tickets;
        match talk.is_stopping {
            true => tickets.stopping.insert(peer, self.clocks.now()),
            false => tickets.stopping.remove(&peer),
        };
        let asked = match talk.question {
            Some(Question::Grant { number, claim }) => Some((number, claim)),
            _ => None,
        };
        tickets.held.retain(|owner, held| {
            let is_claim = |(number, claim)| {
                number == held.number && held.granted_to.is_none_or(|it| it == claim)
            };
            let is_unbroken = match *owner == peer {
                true => asked.map_or(run == held.run, is_claim),
                false => held.granted_to.is_some() || held.holders.contains(&peer),
            };
            is_unbroken && self.clocks.longest_since(held.since) < LAPSE_MS
        });
        if let Some(question) = &talk.question {
            let answer = self.answer(peer, run, question);
            self.tickets.answers.insert(peer, answer);
            self.host.peers.stir(peer).owed_packet = true;
        }
        if let Some(answer) = talk.answer {
            self.take_answer(peer, answer);
        }
    }

    /// Whatever the question shows to be void has been dropped already.
    fn answer(&mut self, peer: NodeId, run: u64, question: &Question) -> Answer {
        match (question, self.tickets.held.get_mut(&peer)) {
            (&Question::Grant { claim, .. }, Some(held)) => {
                held.granted_to = Some(claim);
                Answer::Granted { claim }
            }
            (&Question::Grant { claim, .. }, None) => Answer::Void { claim },
            (&Question::Hold { request, .. }, Some(held)) if held.request == request => {
                let number = held.number;
                Answer::Held { request, number }
            }
            (Question::Hold { request, holders }, _) => {
                let (request, number) = (*request, self.host.rng.random());
                let held = Held {
                    run,
                    request,
                    holders: holders.clone(),
                    number,
                    since: self.clocks.now(),
                    granted_to: None,
                };
                self.tickets.held.insert(peer, held);
                Answer::Held { request, number }
            }
        }
    }

    fn take_answer(&mut self, holder: NodeId, answer: Answer) {
        let own_claim = self.record.ticket.as_ref().and_then(|it| it.claim);
        match (answer, &mut self.tickets.stage) {
            (
                Answer::Held { request, number },
                Stage::Asking {
                    request: own,
                    numbers,
                    ..
                },
            ) if request == *own => {
                numbers.entry(holder).and_modify(|it| *it = Some(number));
            }
            (Answer::Granted { claim }, Stage::Claiming(grants)) if own_claim == Some(claim) => {
                grants.entry(holder).or_insert(self.host.now_ms);
            }
            (Answer::Void { claim }, Stage::Claiming(_)) if own_claim == Some(claim) => {
                self.drop_ticket();
            }
            _ => {}
        }
    }

    /// The holders that have yet to answer this start.
    pub(super) fn silent_holders(&self) -> BTreeSet<NodeId> {
        let (Stage::Claiming(grants), Some(ticket)) = (&self.tickets.stage, &self.record.ticket)
        else {
            return BTreeSet::new();
        };
        let holders = ticket.numbers.keys().copied();
        holders.filter(|it| !grants.contains_key(it)).collect()
    }

    /// Ends the claim if that is due, and says whether the node must still wait.
    pub(super) fn awaits_holders(&mut self) -> bool {
        let is_granted = self.silent_holders().is_empty();
        let (Stage::Claiming(grants), Some(ticket)) =
            (&self.tickets.stage, &mut self.record.ticket)
        else {
            return false;
        };
        let until_ms = match grants.values().min() {
            None => LAPSE_MS + LAPSE_MARGIN_MS,
            Some(first_ms) if ticket.needs_grant => first_ms + GRANTS_WAIT_MS,
            Some(_) => 0,
        };
        if !is_granted && self.host.now_ms < until_ms {
            return true;
        }
        // A copy, or a folder that another has stood in for, has given up its identities all the same.
        let is_doubted = self.host.is_copy || self.replicas.values().any(Replica::has_former_vote);
        if is_granted && ticket.needs_grant && !is_doubted {
            tracing::info!("the ticket of the last stop was granted, so the disk is the latest");
            ticket.needs_grant = false;
            self.set_rebooted(false);
        }
        self.drop_ticket();
        false
    }

    /// Has the replicas give up their identities, if only a grant could have saved those.
    pub(super) fn forgo_grant(&mut self) {
        let ticket = self.record.ticket.as_mut();
        if ticket.is_some_and(|it| std::mem::take(&mut it.needs_grant)) {
            self.doubt_disk();
            self.touched.extend(self.replicas.keys());
        }
    }

    /// Ends the claim, if there is one. A holder has answered, or the numbers have lapsed, or the operator
    /// says that no holder runs.
    pub(super) fn drop_ticket(&mut self) {
        if let Stage::Claiming(_) = self.tickets.stage {
            self.forgo_grant();
            (self.tickets.stage, self.record.ticket) = (Stage::Running, None);
            self.host.writer.put(key::NODE, &self.record);
        }
    }
}
