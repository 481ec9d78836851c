//! Asking the host which relays this one's clients should use, and telling them.
//!
//! A client is asked about soon after it has shown its groups, and then ever more rarely. Its connection needs no timer
//! for that, since any client polls, probes or pings. Only a few are moved in each second, and none while this relay
//! is swamped or the client is sending a backlog.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::FutureExt;
use hearth_client::count;
use hearth_core::GroupId;
use hearth_core::backoff::Backoff;
use hearth_core::wire::{Anchored, ClientMessage, ServerMessage, Servers, Steer, Steered};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::sync::oneshot;

use crate::api::{Outgoing, Part};
use crate::feed::Feeds;
use crate::upstream::{Lane, Routes};

/// How often the host is asked.
const PERIOD: Duration = Duration::from_secs(1);
/// By then a client has shown which groups it follows.
const FIRST_ASK: Duration = Duration::from_millis(500);
/// The pause before it is asked about again.
const ASK_AGAIN: Backoff = Backoff::new(10_000, 640_000);
/// For how long after it has sent backlog it is left alone.
const BUSY: Duration = Duration::from_secs(40);
/// The most clients that are sent away in one period.
const MOVES: usize = 64;

/// What one client is told.
struct Direction {
    anchor: GroupId,
    /// The addresses of its pool.
    pool: Option<Arc<[String]>>,
    /// Whether this relay is not among them.
    is_astray: bool,
    /// Whether the client is to move now.
    moves: bool,
}

#[derive(Default)]
pub(super) struct Directing {
    asking: Mutex<Asking>,
    /// How many pools there are, and the place of this relay's, as one number. Each client is asked about anew when it changes.
    deal: AtomicUsize,
}

#[derive(Default)]
struct Asking {
    waiting: Vec<(Vec<GroupId>, oneshot::Sender<Direction>)>,
    census: HashMap<GroupId, u32>,
}

impl Directing {
    /// `url` is where clients reach this relay.
    pub(super) fn start(url: String, routes: Arc<Routes>, feeds: Arc<Feeds>) -> Arc<Self> {
        let directing = Arc::<Self>::default();
        let this = directing.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(PERIOD).await;
                let is_swamped = feeds.shortfall.is_swamped(Instant::now());
                this.ask(&url, &routes, if is_swamped { 0 } else { MOVES })
                    .await;
            }
        });
        directing
    }

    pub(super) fn part(self: &Arc<Self>) -> Box<dyn Part> {
        Box::new(Directed {
            directing: self.clone(),
            groups: Vec::new(),
            due: Instant::now() + FIRST_ASK,
            asks: 0,
            deal: self.deal.load(Relaxed),
            busy_until: Instant::now(),
            answer: None,
            anchor: None,
            told: None,
        })
    }

    /// A client that gets no answer is asked about again later.
    async fn ask(&self, url: &String, routes: &Routes, mut moves: usize) -> Option<()> {
        let (clients, senders): (_, Vec<_>) = std::mem::take(&mut self.asking.lock().waiting)
            .into_iter()
            .unzip();
        let link = routes.lowest_node()?.link(Lane::Calls).await.ok()?;
        let anchored = |(&anchor, &clients): (_, _)| Anchored { anchor, clients };
        let mut census = Vec::from_iter(self.asking.lock().census.iter().map(anchored));
        census.sort_unstable_by_key(|it| Reverse(it.clients));
        census.truncate(Steer::ITEMS);
        let ask = |token| Steer {
            token,
            url: url.clone(),
            census,
            clients,
        };
        let Steered { pools, clients, .. } = link.steer(ask).await?;
        let pools = Vec::from_iter(pools.into_iter().map(Arc::<[String]>::from));
        let own = pools.iter().position(|it| it.contains(url));
        self.deal
            .store(own.map_or(0, |it| pools.len().pow(2) + it), Relaxed);
        for (sender, it) in senders.into_iter().zip(clients) {
            let pool = it.pool.and_then(|it| pools.get(usize::from(it))).cloned();
            let is_astray = pool.as_ref().is_some_and(|it| !it.contains(url));
            let direction = Direction {
                anchor: it.anchor,
                pool,
                is_astray,
                moves: is_astray && moves > 0,
            };
            moves -= usize::from(direction.moves);
            sender.send(direction).ok();
        }
        Some(())
    }
}

/// The part of a client's connection that notes its groups, and passes on the host's advice.
struct Directed {
    directing: Arc<Directing>,
    groups: Vec<GroupId>,
    /// When it is next asked about, and how often it has been.
    due: Instant,
    asks: u32,
    deal: usize,
    /// Until when it counts as sending a backlog.
    busy_until: Instant,
    answer: Option<oneshot::Receiver<Direction>>,
    /// What it counts under in the census.
    anchor: Option<GroupId>,
    /// The pool that it was last told of.
    told: Option<Arc<[String]>>,
}

impl Directed {
    fn note(&mut self, group: GroupId) {
        if self.groups.len() < Steer::GROUPS && !self.groups.contains(&group) {
            self.groups.push(group);
        }
    }

    fn ask_if_due(&mut self) {
        let now = Instant::now();
        let deal = self.directing.deal.load(Relaxed);
        if std::mem::replace(&mut self.deal, deal) != deal {
            (self.due, self.asks) = (now, 0);
        }
        if now < self.due.max(self.busy_until) || self.groups.is_empty() || self.answer.is_some() {
            return;
        }
        let waiting = &mut self.directing.asking.lock().waiting;
        if waiting.len() < Steer::ITEMS {
            let (sender, answer) = oneshot::channel();
            waiting.push((self.groups.clone(), sender));
            (self.answer, self.due) = (
                Some(answer),
                now + Duration::from_millis(ASK_AGAIN.ms(self.asks)),
            );
        }
    }

    fn count_under(&mut self, anchor: Option<GroupId>) {
        let census = &mut self.directing.asking.lock().census;
        if let Some(old) = std::mem::replace(&mut self.anchor, anchor)
            && let Some(clients) = census.remove(&old).filter(|it| *it > 1)
        {
            census.insert(old, clients - 1);
        }
        anchor.inspect(|it| *census.entry(*it).or_default() += 1);
    }

    fn take(&mut self, direction: Direction) -> Option<Servers> {
        self.count_under(Some(direction.anchor));
        // One that still waits for its turn to move is soon asked about again.
        self.asks += u32::from(direction.moves || !direction.is_astray);
        let before = std::mem::replace(&mut self.told, direction.pool.clone());
        if before == direction.pool && !direction.moves {
            return None;
        }
        count!("clients_steered", direction.moves.into());
        let urls = direction.pool.map_or(Vec::new(), |it| it.to_vec());
        let better = urls
            .choose(&mut rand::rng())
            .filter(|_| direction.moves)
            .cloned();
        Some(Servers {
            urls,
            better,
            pool: true,
        })
    }
}

impl Part for Directed {
    fn receive(&mut self, message: ClientMessage) -> Option<ClientMessage> {
        match &message {
            ClientMessage::Follow(it) => self.note(it.group),
            // A group that is set aside comes back with the next poll.
            ClientMessage::Unfollow(it) => self.groups.retain(|group| *group != it.group),
            ClientMessage::Poll(it) => {
                it.summaries.iter().for_each(|it| self.note(it.group));
                self.ask_if_due();
            }
            ClientMessage::Probe(_) | ClientMessage::Ping(_) => self.ask_if_due(),
            ClientMessage::Submit(it) if it.runs.iter().any(|it| it.backlog) => {
                self.busy_until = Instant::now() + BUSY;
            }
            _ => {}
        }
        Some(message)
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Outgoing> {
        let Some(Poll::Ready(answer)) = self.answer.as_mut().map(|it| it.poll_unpin(cx)) else {
            return Poll::Pending;
        };
        self.answer = None;
        let servers = answer.ok().and_then(|it| self.take(it));
        servers.map_or(Poll::Pending, |it| {
            Poll::Ready(ServerMessage::Servers(it).encode().into())
        })
    }
}

impl Drop for Directed {
    fn drop(&mut self) {
        self.count_under(None);
    }
}
