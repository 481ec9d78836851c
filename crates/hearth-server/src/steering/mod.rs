//! Telling relays which of them each client should use, so that no relay follows all of a large host's groups.
//!
//! All relays ask one node, about each client when it is new and seldom afterwards. From those questions the node learns
//! the host's [`communities`], and gives each a [pool](pools) of relays. It is only advice: any relay serves any client,
//! and a node that has just started, or hears from few relays, gives none. `journal/steering.md` has the other designs.

mod communities;
mod pools;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hearth_core::wire::{Anchored, Belonging, ClientMessage, ServerMessage, Steer, Steered};
use parking_lot::Mutex;

use self::communities::Communities;
use self::pools::{Census, Pools};
use crate::api::{Outgoing, Part};
use crate::read::Caller;

/// A relay that has not asked for this long is in no pool. Each asks every second.
const ABSENT: Duration = Duration::from_secs(8);
/// After this long, no client is sent to it.
const SILENT: Duration = Duration::from_secs(3);
/// For how long a node listens before its first review, and then between two reviews.
const FIRST_REVIEW: Duration = Duration::from_secs(10);
const REVIEW: Duration = Duration::from_secs(5);
/// The most relays, and the longest address.
const RELAYS: usize = 1024;
const URL_BYTES: usize = 300;

/// What one node knows of the relays and their clients.
#[derive(Default)]
pub(crate) struct Steering {
    communities: Communities,
    /// Each relay's last census by its address, and when that came.
    relays: BTreeMap<String, (Vec<Anchored>, Instant)>,
    pools: Pools,
    next_review: Option<Instant>,
}

impl Steering {
    /// The part of a connection that answers its `#steer`, if it is a relay's.
    pub(crate) fn part(this: &Arc<Mutex<Self>>, caller: Arc<Caller>) -> Box<dyn Part> {
        let (steering, unsent) = (this.clone(), VecDeque::new());
        Box::new(Answering {
            steering,
            caller,
            unsent,
        })
    }

    fn answer(&mut self, mut ask: Steer, now: Instant) -> Steered {
        self.relays.retain(|_, it| now - it.1 < ABSENT);
        if self.relays.is_empty() {
            (self.pools, self.next_review) = (Pools::default(), Some(now + FIRST_REVIEW));
        }
        if ask.url.len() <= URL_BYTES
            && (self.relays.len() < RELAYS || self.relays.contains_key(&ask.url))
        {
            ask.census.truncate(Steer::ITEMS);
            self.relays.insert(ask.url, (ask.census, now));
        }
        if self.next_review.is_some_and(|at| at <= now) {
            self.next_review = Some(now + REVIEW);
            self.review();
        }
        let is_heard = |url: &&String| self.relays.get(*url).is_some_and(|it| now - it.1 < SILENT);
        let heard = |urls: &Vec<String>| Vec::from_iter(urls.iter().filter(is_heard).cloned());
        let pools = Vec::from_iter(self.pools.relays.values().map(heard));
        let belonging = |mut groups: Vec<_>| {
            groups.truncate(Steer::GROUPS);
            let anchor = self.communities.note(&groups)?;
            let pool = self.pools.place_of(self.communities.root_of(anchor));
            let pool = pool.filter(|it| pools.get(*it).is_some_and(|urls| !urls.is_empty()));
            let pool = pool.map(|it| it as u16);
            Some(Belonging { anchor, pool })
        };
        let clients = ask
            .clients
            .into_iter()
            .take(Steer::ITEMS)
            .map_while(belonging)
            .collect();
        let token = ask.token;
        Steered {
            token,
            pools,
            clients,
        }
    }

    fn review(&mut self) {
        let mut census = Census::new();
        for (url, (anchors, _)) in &self.relays {
            let counts = census.entry(url.clone()).or_default();
            for it in anchors {
                let count = counts
                    .entry(self.communities.root_of(it.anchor))
                    .or_default();
                *count = count.saturating_add(it.clients);
            }
        }
        let before = self.pools.relays.clone();
        self.pools.review(&census);
        if self.pools.relays != before {
            let pools = Vec::from_iter(self.pools.relays.values());
            tracing::info!(?pools, "dealt the relays into pools");
        }
    }
}

struct Answering {
    steering: Arc<Mutex<Steering>>,
    caller: Arc<Caller>,
    unsent: VecDeque<Vec<u8>>,
}

impl Part for Answering {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        let ClientMessage::Steer(ask) = message else {
            return Some(message);
        };
        let answer = match self.caller.is_vouched() && self.caller.check_credentials().is_ok() {
            true => self.steering.lock().answer(*ask, Instant::now()),
            false => Steered {
                token: ask.token,
                ..Steered::default()
            },
        };
        self.unsent
            .push_back(ServerMessage::Steered(answer).encode());
        None
    }

    fn poll_send(&mut self, _: &mut Context) -> Poll<Outgoing> {
        (self.unsent.pop_front()).map_or(Poll::Pending, |it| Poll::Ready(it.into()))
    }

    fn is_full(&self) -> bool {
        self.unsent.len() > 1
    }
}

#[cfg(test)]
mod tests;
