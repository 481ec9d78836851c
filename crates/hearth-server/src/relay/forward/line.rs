//! Where a long backlog waits until there is a place for it in a node's lobby.
//!
//! In a storm each returning server would otherwise leave its first runs on a node for a minute, and
//! the relay would send them all again if that node failed. So a relay has only so many clients
//! *knocking*: with backlog at a node that has yet to serve it. The nodes still decide whose turn it is.

use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use foldhash::fast::RandomState;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hearth_client::count;
use hearth_core::GroupId;
use hearth_core::limits::SHORT_BACKLOG_EDITS;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep, sleep};

use super::seat::Flight;
use crate::upstream::{Carrier, InLobby};

/// The clients that may be knocking. It keeps every node's lobby from running empty.
const KNOCKING: usize = 256;
/// Those of them whose backlog begins with one group, so that its storm holds up no other's sender.
const GROUP_KNOCKING: usize = 64;
/// Groups share so many lines, by their hashes.
const GROUP_LINES: usize = 1024;
/// A client counts as knocking for so long at most. One that reads nothing would never be seen to be served.
const KNOCK: Duration = Duration::from_secs(10);
/// A node with a full lobby gives about this much credit at most to those who wait there.
const LOBBY_CREDIT: u32 = 64;
/// Backlog that comes after a pause this long is a new one.
const PAUSE: Duration = Duration::from_secs(10);

type Permits = [Option<OwnedSemaphorePermit>; 2];

/// One relay's line.
pub(in crate::relay) struct Line {
    all: Arc<Semaphore>,
    groups: Vec<Arc<Semaphore>>,
    hasher: RandomState,
}

/// Where one client's backlog stands.
#[derive(Default)]
pub(super) enum Turn {
    #[default]
    Unneeded,
    Waiting(Box<Waiting>),
    Knocking(Box<Knock>),
    /// With when it last sent any.
    Served(Instant),
}

pub(super) struct Waiting {
    flights: Vec<Flight>,
    size_bytes: usize,
    permits: BoxFuture<'static, Permits>,
}

pub(super) struct Knock {
    _permits: Permits,
    /// Absent only until its runs have left.
    lobby: Option<InLobby>,
    /// As its node last gave it.
    credit: u32,
    end: Pin<Box<Sleep>>,
}

impl Line {
    pub(in crate::relay) fn new() -> Arc<Self> {
        let line = |places| Arc::new(Semaphore::new(places));
        Arc::new(Self {
            all: line(KNOCKING),
            groups: Vec::from_iter((0..GROUP_LINES).map(|_| line(GROUP_KNOCKING))),
            hasher: RandomState::default(),
        })
    }

    #[expect(clippy::indexing_slicing, reason = "the index is a remainder")]
    fn enter(&self, group: Option<GroupId>) -> BoxFuture<'static, Permits> {
        let own = self.groups[self.hasher.hash_one(group) as usize % GROUP_LINES].clone();
        let all = self.all.clone();
        async {
            [
                own.acquire_owned().await.ok(),
                all.acquire_owned().await.ok(),
            ]
        }
        .boxed()
    }
}

impl Turn {
    /// A message has come with `edits` of backlog, the first of them for `group`. `is_busy` says
    /// whether earlier backlog is unanswered.
    pub(super) fn expect(
        &mut self,
        line: &Line,
        group: Option<GroupId>,
        edits: usize,
        is_busy: bool,
    ) {
        match self {
            Self::Waiting(_) | Self::Knocking(_) => {}
            Self::Served(last) if is_busy || last.elapsed() < PAUSE => *last = Instant::now(),
            _ if edits <= SHORT_BACKLOG_EDITS && !is_busy => {}
            _ => {
                *self = Self::Waiting(Box::new(Waiting {
                    flights: Vec::new(),
                    size_bytes: 0,
                    permits: line.enter(group),
                }));
            }
        }
    }

    /// Keeps a run of backlog, or gives it back if it need not wait.
    pub(super) fn hold(&mut self, flight: Flight) -> Option<Flight> {
        let Self::Waiting(waiting) = self else {
            return Some(flight);
        };
        waiting.size_bytes += flight.size_bytes;
        waiting.flights.push(flight);
        None
    }

    pub(super) fn is_waiting(&self) -> bool {
        matches!(self, Self::Waiting(_))
    }

    pub(super) fn held_bytes(&self) -> usize {
        match self {
            Self::Waiting(waiting) => waiting.size_bytes,
            _ => 0,
        }
    }

    /// The runs that waited, once they may go.
    pub(super) fn poll(&mut self, cx: &mut Context, credit: u32) -> Vec<Flight> {
        let mut flights = Vec::new();
        if let Self::Waiting(waiting) = self
            && let Poll::Ready(_permits) = waiting.permits.poll_unpin(cx)
        {
            count!("backlogs_let_on.in_turn");
            let end = Box::pin(sleep(KNOCK));
            flights = self.end_wait(Self::Knocking(Box::new(Knock {
                _permits,
                lobby: None,
                credit: credit.max(LOBBY_CREDIT),
                end,
            })));
        }
        if let Self::Knocking(knock) = self
            && knock.end.poll_unpin(cx).is_ready()
        {
            *self = Self::Served(Instant::now());
        }
        flights
    }

    /// If it is knocking, that is now at the node of `carrier`.
    pub(super) fn knock_at(&mut self, carrier: &Carrier) {
        if let Self::Knocking(knock) = self {
            knock.lobby = Some(carrier.enter_lobby());
        }
    }

    /// The runs that waited, since a member is writing, and the edit may have to follow one of them.
    pub(super) fn hurry(&mut self) -> Vec<Flight> {
        if !self.is_waiting() {
            return Vec::new();
        }
        count!("backlogs_let_on.for_a_live_edit");
        self.end_wait(Self::Served(Instant::now()))
    }

    fn end_wait(&mut self, next: Self) -> Vec<Flight> {
        match std::mem::replace(self, next) {
            Self::Waiting(waiting) => waiting.flights,
            _ => Vec::new(),
        }
    }

    /// Its node has given answers. More credit without any shows that its runs wait for a crowded
    /// group's pace, which may take minutes.
    pub(super) fn heard(&mut self, has_answers: bool, new_credit: u32) {
        if let Self::Knocking(knock) = self {
            match has_answers || new_credit > knock.credit {
                true => *self = Self::Served(Instant::now()),
                false => knock.credit = new_credit,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::task::unconstrained;

    use super::*;

    fn knocks(turn: &mut Turn) -> bool {
        let poll = poll_fn(|cx| Poll::Ready(turn.poll(cx, 32)));
        unconstrained(poll).now_or_never();
        !turn.is_waiting()
    }

    fn come(line: &Line, group: GroupId, edits: usize) -> Turn {
        let mut turn = Turn::default();
        turn.expect(line, Some(group), edits, false);
        knocks(&mut turn);
        turn
    }

    #[tokio::test(start_paused = true)]
    async fn a_storm_waits_at_the_relay_and_holds_up_no_other_group_short_backlog_or_writer() {
        let (line, hot) = (Line::new(), GroupId([0; 20]));
        let mut storm = Vec::from_iter((0..1000).map(|_| come(&line, hot, 64)));
        let let_on = |storm: &mut [Turn]| storm.iter_mut().map(knocks).filter(|it| *it).count();
        assert_eq!(let_on(&mut storm), GROUP_KNOCKING);
        // A few may share the hot group's line.
        let others = (1..=8).map(|it| come(&line, GroupId([it; 20]), 64));
        assert!(others.filter(Turn::is_waiting).count() < 4);
        assert!(!come(&line, hot, SHORT_BACKLOG_EDITS).is_waiting());

        storm[0].heard(false, 48);
        assert_eq!(let_on(&mut storm), GROUP_KNOCKING);
        storm[0].heard(true, 32);
        storm[1].heard(false, 96);
        storm[2] = Turn::default();
        storm[999].hurry();
        assert_eq!(let_on(&mut storm), GROUP_KNOCKING + 4);
        sleep(2 * KNOCK).await;
        assert_eq!(let_on(&mut storm), 2 * GROUP_KNOCKING + 4);
    }
}
