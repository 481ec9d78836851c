//! When to try another server, because the one in use says that it cannot serve some group.
//!
//! Progress in other groups counts for nothing here. It may be that no server can serve that group,
//! so the tries become rare for as long as servers go on saying so. But if each of two serves what
//! the other cannot, as across a split, the client goes to and fro every few seconds.

use std::collections::{BTreeSet, VecDeque};

use hearth_core::GroupId;
use hearth_core::backoff::Backoff;
use rand::{Rng, rngs::SmallRng};

use super::{FEW_SERVERS, Socket};

/// The most time between two tries. The least is half of that.
const PAUSE: Backoff = Backoff::new(1_000, 60_000);
/// The same, before a return to a server that made no excuse for the group.
const RETURN_MS: u64 = 8_000;
/// The most by which another try puts off a return that is due.
const DETOUR_MS: u64 = 2_000;
/// This many tries come before the pause grows. A broken link has two ends.
const FREE_TRIES: u32 = 1;
/// The tries are forgotten once no server has said so for this long. Anything that waits is sent
/// again sooner.
const CALM_MS: u64 = 15_000;
/// How many connections are remembered, and how many groups of each.
const REMEMBERED: (usize, usize) = (6, 1024);

#[derive(Default)]
pub(super) struct Escape {
    /// When a server last said so.
    told_ms: u64,
    tries: u32,
    /// From when a return is due, and from when any other try is.
    return_ms: u64,
    next_ms: u64,
    /// The server that was last tried in its turn.
    tried: Option<usize>,
    /// The connections on which it was said, oldest first.
    stays: VecDeque<Stay>,
    /// The upload that the next try first waited for.
    awaited_upload: Option<u64>,
}

struct Stay {
    socket: Socket,
    server: usize,
    unserved: BTreeSet<GroupId>,
}

impl Stay {
    fn may_serve(&self, group: &GroupId) -> bool {
        self.unserved.len() < REMEMBERED.1 && !self.unserved.contains(group)
    }
}

/// What a server cannot serve, and how the client stands with it.
#[derive(Clone, Copy)]
pub(crate) struct Excuse {
    /// None, if it can serve nothing.
    pub(crate) group: Option<GroupId>,
    /// The number of the long message that is on its way there, which a move would begin again.
    pub(crate) upload: Option<u64>,
}

impl Escape {
    /// Takes the word of the server in use. Returns the one to try, if it is time.
    ///
    /// Every address has its turn, also the one in use, since it may stand for several servers.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    pub(super) fn told(
        &mut self,
        now_ms: u64,
        excuse: Excuse,
        (socket, in_use): (Socket, usize),
        servers: usize,
        rng: &mut SmallRng,
    ) -> Option<usize> {
        if now_ms >= self.told_ms + CALM_MS {
            *self = Self::default();
        }
        self.told_ms = now_ms;
        self.note(socket, in_use, excuse.group);
        let better = excuse.group.and_then(|it| self.better_stay(&it, servers));
        let due_ms = better.map_or(self.next_ms, |_| self.return_ms.min(self.next_ms));
        if now_ms < due_ms || self.waits_for(excuse.upload) {
            return None;
        }
        let pause_ms = PAUSE.ms(self.tries.saturating_sub(FREE_TRIES));
        let [return_ms, next_ms] =
            [pause_ms.min(RETURN_MS), pause_ms].map(|ms| now_ms + rng.random_range(ms / 2..=ms));
        (self.return_ms, self.awaited_upload) = (return_ms, None);
        self.tries = self.tries.saturating_add(1);
        match better {
            // Returns must not take every turn, since a third server may serve both groups.
            Some(_) if now_ms >= self.next_ms => self.return_ms = return_ms.min(now_ms + DETOUR_MS),
            Some(place) => {
                self.next_ms = self.next_ms.max(return_ms);
                let server = self.stays[place].server % servers;
                // It is forgotten, or a server that has died since would be dialled for ever. One
                // address for all may not lead there at the first try.
                if servers > 1 {
                    self.stays.remove(place);
                }
                return Some(server);
            }
            None => {}
        }
        self.next_ms = next_ms;
        let next = match self.tried {
            // A node's clients must not all go to its neighbour.
            _ if servers > FEW_SERVERS => in_use + rng.random_range(1..servers),
            Some(tried) => tried + 1,
            None => in_use + 1,
        };
        Some(*self.tried.insert(next % servers))
    }

    #[expect(clippy::expect_used, reason = "there is one")]
    fn note(&mut self, socket: Socket, server: usize, group: Option<GroupId>) {
        if self.stays.back().is_none_or(|it| it.socket != socket) {
            let unserved = BTreeSet::new();
            self.stays.push_back(Stay {
                socket,
                server,
                unserved,
            });
            self.stays
                .drain(..self.stays.len().saturating_sub(REMEMBERED.0));
        }
        let unserved = &mut self.stays.back_mut().expect("there is one").unserved;
        unserved.extend(group.filter(|_| unserved.len() < REMEMBERED.1));
    }

    /// The place of the latest connection that made no excuse for `group`, unless its server has since.
    #[expect(
        clippy::indexing_slicing,
        reason = "the places come from the same list"
    )]
    fn better_stay(&self, group: &GroupId, servers: usize) -> Option<usize> {
        (0..self.stays.len()).rfind(|&place| {
            let stay = &self.stays[place];
            let is_unchanged = |later: &Stay| later.server != stay.server || later.may_serve(group);
            !stay.unserved.is_empty()
                && stay.may_serve(group)
                && (servers == 1 || self.stays.range(place..).all(is_unchanged))
        })
    }

    /// A try waits for one upload, and for the next while that one's end may be on the line.
    fn waits_for(&mut self, upload: Option<u64>) -> bool {
        let first = upload.map(|it| *self.awaited_upload.get_or_insert(it));
        (upload.zip(first)).is_some_and(|(now, first)| now <= first + 1)
    }
}
