//! Admission: from a client's socket to its shard's leader, and the answer back.
//!
//! ```text
//! submitter ──► live ───► queue ───────────────────────► check ────► forward ──► leader
//! allowances     └► backlog ──► lobby ─► piles ──► pace ─► check ────► forward ──► leader
//!                               turns    by shard  crowds  signatures  window, resends
//! ```
//!
//! Under overload the backlog stays in the clients' outboxes. A connection's [`Submitter`] gives it
//! credit, and refuses what is past its allowance before any signature is checked. What it lets in
//! waits in a queue that is fair between classes, groups and senders. A *gate*, which is one thread,
//! takes from that queue only as fast as the replicas answer, so that the only long queue is the
//! one in which a retraction or a small sender can overtake. Live runs and backlog have
//! a gate each, so they share neither a queue nor a thread.
//!
//! A run that was let in is kept until it is decided, for as long as its shard [makes progress](progress).
//! All of a connection's runs of one class pass through one gate, and so keep their order.

mod announcing;
mod attest;
mod backlog;
mod budget;
mod check;
mod delays;
mod doubted;
mod forward;
mod founding;
mod gate;
mod hush;
mod inbox;
mod live;
mod lobby;
mod pace;
mod piles;
mod progress;
mod queue;
mod revising;
mod shipping;
mod sleepers;
mod spread;
mod strangers;
mod submitter;
mod ticket;
mod undecided;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::Body;
use axum::routing::post;
use axum::{Json, Router};
use backlog::BacklogGate;
use budget::Budget;
pub use budget::Load;
use founding::Founders;
use hearth_core::wire::Submit;
use hush::Hush;
use inbox::Inbox;
use live::LiveGate;
use pace::Pacer;
use sleepers::Sleepers;
use spread::Surplus;
pub use submitter::Submitter;
pub(crate) use submitter::{group_of, outline_of};
use ticket::Tempo;

use crate::Config;
use crate::api::xrpc::{self, Failure};
use crate::bodies::Bodies;
use crate::feed::Feeds;
use crate::node::deadline::Readings;
use crate::node::proposal::Fates;
use crate::node::{Node, Threads, half_the_cores};
use crate::priority::Priority;
use crate::read::Reads;

/// A node's way in for edits.
pub struct Admission {
    node: Arc<Node>,
    bodies: Arc<Bodies>,
    reads: Arc<Reads>,
    founders: Founders,
    budget: Arc<Budget>,
    hush: Hush,
    pacer: Arc<Pacer>,
    sleepers: Arc<Sleepers>,
    surplus: Arc<Surplus>,
    /// One for each gate.
    inboxes: Vec<Inbox>,
    next_sender: AtomicU64,
    /// Of the leaders' clocks.
    readings: Readings,
}

impl Admission {
    #[expect(clippy::indexing_slicing, reason = "there is one for each gate")]
    pub(crate) fn new(
        node: &Arc<Node>,
        bodies: Arc<Bodies>,
        feeds: Arc<Feeds>,
        reads: Arc<Reads>,
        config: &Config,
    ) -> Arc<Self> {
        // Checking signatures is at most half of a node's work.
        let gates = half_the_cores().next_multiple_of(2);
        let budget = Arc::new(Budget::default());
        let admission = Arc::new(Self {
            node: node.clone(),
            bodies,
            founders: Founders::new(config),
            surplus: Surplus::start(node, budget.clone()),
            budget,
            hush: Hush::default(),
            pacer: Pacer::start(node, move || feeds.watched_audiences()),
            sleepers: Sleepers::start(reads.clone()),
            reads,
            inboxes: (0..gates).map(|_| Inbox::default()).collect(),
            next_sender: 0.into(),
            readings: Readings::default(),
        });
        let this = admission.clone();
        node.peers().on_message(move |from, Fates(fates, reading)| {
            this.readings.note(from, reading);
            let mut by_gate: Vec<_> = this.inboxes.iter().map(|_| Vec::new()).collect();
            for (id, fate) in fates {
                by_gate[(id % gates as u64) as usize].push((from, id, fate));
            }
            for (inbox, fates) in this.inboxes.iter().zip(by_gate) {
                inbox.add_fates(fates);
            }
        });
        admission
    }

    pub(crate) fn start(self: &Arc<Self>, threads: &mut Threads) -> anyhow::Result<()> {
        for number in 0..self.inboxes.len() {
            let (admission, runtime) = (self.clone(), tokio::runtime::Handle::current());
            let (name, priority) = match Tempo::of_gate(number) {
                Tempo::Live => ("gate", Priority::Deciding),
                Tempo::Backlog => ("backlog", Priority::Answering),
            };
            threads.spawn(name, priority, move |_| {
                let _inside = runtime.enter();
                match Tempo::of_gate(number) {
                    Tempo::Live => LiveGate::new(&admission, number).run(),
                    Tempo::Backlog => BacklogGate::new(&admission, number).run(),
                }
                Ok(())
            })?;
        }
        let this = self.clone();
        let (mut routes, mut catalogs) = (self.node.watch_routes(), self.node.watch_catalog());
        tokio::spawn(async move {
            while tokio::select! {
                changed = routes.changed() => changed.is_ok(),
                changed = catalogs.changed() => changed.is_ok(),
            } {
                this.inboxes.iter().for_each(Inbox::reroute);
            }
        });
        Ok(())
    }

    pub(crate) fn stop(&self) {
        self.inboxes.iter().for_each(Inbox::stop);
    }

    /// How many backlog edits a new connection may send before its first answer. It is little, since
    /// thousands may be greeted at once, and nothing shows that until they have sent theirs.
    pub fn credit(&self) -> u32 {
        self.node.credit.strain.credit(budget::MIN_CREDIT as u32)
    }

    /// What is waiting, and what was refused.
    pub fn load(&self) -> Load {
        self.budget.load()
    }

    /// The part of a new connection that takes its submissions.
    pub fn submitter(self: &Arc<Self>) -> Submitter {
        Submitter::new(
            self.clone(),
            self.next_sender.fetch_add(1, Ordering::Relaxed),
        )
    }

    /// The XRPC method `submit`.
    pub fn routes(self: &Arc<Self>) -> Router {
        let admission = self.clone();
        let submit = move |body: Body| async move {
            let submit: Submit = xrpc::input(body).await?;
            Ok::<_, Failure>(Json(admission.submitter().submit_and_wait(submit).await))
        };
        Router::new().route("/xrpc/example.hearth.submit", post(submit))
    }
}
