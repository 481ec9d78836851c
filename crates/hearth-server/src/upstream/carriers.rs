//! The links that carry a relay's clients: two to each upstream, always open.
//!
//! One is for edits that a member waits for, and for retractions. The other is for backlog and
//! bodies, so those never stand before them, in any queue on the way. A guest whose link ends is
//! told, and moves to a link that is open already. So does one that waits for an answer from an upstream
//! that is [unfit](super::vigil) while another answers. The rest stay, or one late node would make work for all the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use hearth_core::GroupId;
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{Lane, Link, Routes, Upstream};

/// How often an upstream that is down is dialled.
const REDIAL: Duration = Duration::from_millis(400);
/// The lanes, and for how long an upstream may be unfit before its writers leave each. A backlog
/// can wait, and costs more to send again.
const LANES: [(Lane, Duration); 2] = [
    (Lane::Live, Duration::ZERO),
    (Lane::Bulk, Duration::from_millis(900)),
];
/// After this long on end its other guests leave too, since their offers may be out of other nodes' reach.
const LASTING: Duration = Duration::from_secs(30);

/// A client shows and offers all anew when it moves, so a lobby must be this much more than twice as full as another.
const WORTH_A_MOVE: usize = 16;

/// An open link, and whom it leads to.
#[derive(Clone)]
pub(crate) struct Carrier {
    pub(crate) upstream: Arc<Upstream>,
    pub(crate) link: Arc<Link>,
    pub(crate) lane: Lane,
    /// How many clients' backlog waits for its turn at that node.
    lobby: Arc<AtomicUsize>,
}

/// Counts one client as waiting at a carrier's node, until it is dropped.
pub(crate) struct InLobby(Arc<AtomicUsize>);

impl Drop for InLobby {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Carrier {
    pub(crate) fn enter_lobby(&self) -> InLobby {
        self.lobby.fetch_add(1, Relaxed);
        InLobby(self.lobby.clone())
    }

    fn is_to_sound_node(&self) -> bool {
        self.link.node.is_some() && self.upstream.is_preferred()
    }

    /// Whether its guests may stay, for `group` or in general.
    pub(crate) fn is_fit(&self, group: Option<&GroupId>) -> bool {
        let vigil = &self.upstream.vigil;
        let is_there = self.link.is_open() && !self.link.is_outdated() && !vigil.is_left();
        let excuses = vigil.excuses.lock();
        is_there && !excuses.is_cut_off() && !group.is_some_and(|it| excuses.is_recent(it))
    }

    /// Whether it is fit, and neither silent nor slow.
    pub(crate) fn is_sound(&self) -> bool {
        self.is_fit(None) && !self.upstream.vigil.is_avoided()
    }

    /// Whether it has been unfit for so long that its writers are being sent away.
    pub(crate) fn is_avoided(&self) -> bool {
        self.link.is_avoided.load(Relaxed)
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.upstream.vigil.excuses.lock().is_cut_off()
    }
}

/// What a link is wanted for.
#[derive(Clone, Copy)]
pub(crate) struct Errand {
    pub(crate) lane: Lane,
    pub(crate) group: Option<GroupId>,
    /// Only a link that was open by then will do.
    pub(crate) open_by: Option<Instant>,
    /// Spreads clients over the nodes.
    pub(crate) draw: usize,
}

pub(crate) struct Carriers {
    routes: Arc<Routes>,
    all: RwLock<Vec<Carrier>>,
    opened: Notify,
}

impl Carriers {
    /// It must be called inside the runtime that is to serve.
    pub(crate) fn start(routes: Arc<Routes>) -> Arc<Self> {
        let carriers = Arc::new(Self {
            routes,
            all: RwLock::default(),
            opened: Notify::new(),
        });
        for upstream in carriers.routes.to_any() {
            tokio::spawn(upstream.clone().keep_knocking());
            for (lane, grace) in LANES {
                tokio::spawn(carriers.clone().keep_open(upstream.clone(), lane));
                tokio::spawn(carriers.clone().keep_fit(upstream.clone(), lane, grace));
            }
        }
        carriers
    }

    async fn keep_open(self: Arc<Self>, upstream: Arc<Upstream>, lane: Lane) {
        loop {
            if let Ok(link) = upstream.link(lane).await
                && (self.to(&upstream, lane)).is_none_or(|it| !Arc::ptr_eq(&it.link, &link))
            {
                let is_old =
                    |it: &mut Carrier| it.lane == lane && Arc::ptr_eq(&it.upstream, &upstream);
                let mut all = self.all.write();
                let old = Vec::from_iter(all.extract_if(.., is_old));
                all.push(Carrier {
                    upstream: upstream.clone(),
                    link,
                    lane,
                    lobby: Arc::default(),
                });
                old.iter().for_each(|it| it.link.send_guests_away());
                self.opened.notify_waiters();
            }
            sleep(REDIAL).await;
        }
    }

    async fn keep_fit(self: Arc<Self>, upstream: Arc<Upstream>, lane: Lane, grace: Duration) {
        let mut unfit_since = None;
        loop {
            upstream.vigil.next_beat().await;
            let Some(carrier) = self.to(&upstream, lane) else {
                continue;
            };
            unfit_since = (!carrier.is_fit(None)).then(|| unfit_since.unwrap_or_else(Instant::now));
            let has_lasted = |span| unfit_since.is_some_and(|at| at.elapsed() >= span);
            let is_better = |it: &Carrier| {
                let answers = it.upstream.vigil.answers() || upstream.vigil.is_gone();
                it.lane == lane && it.is_fit(None) && answers
            };
            let is_avoided = has_lasted(grace) && self.all.read().iter().any(is_better);
            carrier.link.is_avoided.store(is_avoided, Relaxed);
            if is_avoided && (carrier.is_cut_off() || has_lasted(LASTING)) {
                carrier.link.send_guests_away();
            } else if is_avoided {
                carrier.link.send_awaiting_guests_away();
            }
        }
    }

    fn to(&self, upstream: &Arc<Upstream>, lane: Lane) -> Option<Carrier> {
        let is_it = |it: &&Carrier| it.lane == lane && Arc::ptr_eq(&it.upstream, upstream);
        self.all.read().iter().find(is_it).cloned()
    }

    pub(crate) fn has_fit(&self, lane: Lane, group: Option<&GroupId>) -> bool {
        (self.all.read().iter()).any(|it| it.lane == lane && it.is_fit(group))
    }

    pub(crate) fn count_sound(&self, lane: Lane) -> usize {
        let is_sound = |it: &&Carrier| it.lane == lane && it.is_sound();
        self.all.read().iter().filter(is_sound).count()
    }

    /// Whether every upstream that it reaches says that it knows of no leader.
    pub(crate) fn are_cut_off(&self) -> bool {
        (self.all.read().iter()).all(|it| !it.link.is_open() || it.is_cut_off())
    }

    /// Whether each lane has a link.
    pub(crate) fn are_open(&self) -> bool {
        let all = self.all.read();
        (LANES.iter()).all(|(lane, _)| all.iter().any(|it| it.lane == *lane && it.link.is_open()))
    }

    pub(crate) async fn until_open(self: Arc<Self>) {
        loop {
            let opened = self.opened.notified();
            if self.are_open() {
                return;
            }
            opened.await;
        }
    }

    /// A link like `own` whose node has far fewer of this relay's clients waiting. Each node lets in only its own share
    /// of a storm, and one that has come back has no clients.
    pub(crate) fn much_quicker_than(&self, own: &Carrier) -> Option<Carrier> {
        let waiting = |it: &Carrier| it.lobby.load(Relaxed);
        (self.rival_of(own, waiting)).filter(|it| 2 * waiting(it) + WORTH_A_MOVE <= waiting(own))
    }

    /// The link like `own` that has the fewest of this relay's clients, if those are fewer.
    pub(crate) fn emptier_than(&self, own: &Carrier) -> Option<Carrier> {
        // Each client holds a copy of its carrier.
        self.rival_of(own, |it| Arc::strong_count(&it.lobby))
    }

    /// The sound link like `own` that has the least `load`, if that is less.
    fn rival_of(&self, own: &Carrier, load: impl Fn(&Carrier) -> usize) -> Option<Carrier> {
        let is_rival = |it: &&Carrier| {
            it.lane == own.lane && load(it) < load(own) && it.is_to_sound_node() && it.is_fit(None)
        };
        let all = self.all.read();
        let rivals = all.iter().filter(is_rival);
        rivals.min_by_key(|it| load(it)).cloned()
    }

    /// The best link for `errand`. Live edits go to their shard's leader, which saves them a hop. If that is
    /// unfit they go to another replica, since any other node must ask the leader about each proof.
    /// Backlog is checked wherever it arrives, so it is spread over the nodes.
    pub(crate) fn choose(&self, errand: Errand) -> Option<Carrier> {
        let group = errand.group.filter(|_| errand.lane == Lane::Live);
        let (ranked, leader) = match group {
            Some(group) => (
                self.routes.ranked_for(group).0,
                self.routes.leader_of(&group),
            ),
            None => (self.routes.to_any(), None),
        };
        let is_open = |it: &Carrier| {
            it.link.is_open() && errand.open_by.is_none_or(|by| it.link.opened <= by)
        };
        let open = ranked.iter().filter_map(|it| self.to(it, errand.lane));
        let (fit, unfit): (Vec<_>, Vec<_>) =
            (open.filter(is_open)).partition(|it| it.is_fit(errand.group.as_ref()));
        let best = match errand.lane {
            Lane::Live => leader.and_then(|_| fit.iter().find(|it| it.link.node == leader)),
            _ => {
                let mut nodes = fit.iter().take_while(|it| it.is_to_sound_node());
                (errand.draw.checked_rem(nodes.clone().count())).and_then(|it| nodes.nth(it))
            }
        };
        best.or(fit.first()).or(unfit.first()).cloned()
    }
}
