//! Spreading a storm's senders over the nodes.
//!
//! A sender stays where it first connected, and a node that was down then has none. The others would
//! check all the backlog and build all the views, however long that takes. So a node that has a crowd
//! asks the others for theirs. While its own is well above the mean, it tells a few senders each
//! second to move. Nodes that are all as busy tell nobody, since a move costs a handshake.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use hearth_replica::NodeId;
use hearth_replica::catalog::Duty;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::budget::Budget;
use crate::node::{Node, Request};

const PERIOD: Duration = Duration::from_secs(1);
/// Fewer senders with backlog unanswered are no crowd.
const CROWD: usize = 128;
/// A crowd may be above the mean by one part in so many.
const BORNE_PART: usize = 4;
/// One in so many of those above the mean is told in a period. A sender picks any other node, so some
/// moves are in vain.
const TOLD_PART: usize = 20;

/// Asks how many senders have backlog unanswered. A node that should not be given more names no number.
#[derive(Serialize, Deserialize)]
struct CountSenders;

impl Request for CountSenders {
    const NAME: &str = "count senders";
    type Reply = Option<usize>;
}

/// How many more senders are to be told to move in this period.
#[derive(Default)]
pub(super) struct Surplus(AtomicUsize);

impl Surplus {
    pub(super) fn start(node: &Arc<Node>, budget: Arc<Budget>) -> Arc<Self> {
        let (this, counted) = (node.clone(), budget.clone());
        node.peers().on_request(move |_, CountSenders| {
            let is_fit = this.catalog().duty(this.id()) == Some(Duty::Serving)
                && !this.is_cut_off()
                && !this.is_strained()
                && !this.watch_routes().borrow().values().any(|it| it.lags)
                && !this.is_slow.load(Relaxed);
            std::future::ready(is_fit.then(|| counted.load().draining))
        });
        let surplus = Arc::new(Self::default());
        tokio::spawn(surplus.clone().keep_counting(node.clone(), budget));
        surplus
    }

    async fn keep_counting(self: Arc<Self>, node: Arc<Node>, budget: Arc<Budget>) {
        let count = async |peer: NodeId| {
            let reply = timeout(PERIOD, node.peers().ask(peer, &CountSenders)).await;
            reply.ok()?.ok()?
        };
        loop {
            sleep(PERIOD).await;
            let (own, mut others) = (budget.load().draining, Vec::new());
            if own >= CROWD && !node.is_strained() {
                let counts = join_all(node.peers().linked().into_iter().map(count)).await;
                others.extend(counts.into_iter().flatten());
            }
            self.0.store(to_tell(own, &others), Relaxed);
        }
    }

    /// Whether one more sender is to be told. It then counts as told.
    pub(super) fn take_one(&self) -> bool {
        (self
            .0
            .fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)))
        .is_ok()
    }
}

fn to_tell(own: usize, others: &[usize]) -> usize {
    let mean = (own + others.iter().sum::<usize>()) / (1 + others.len());
    match own > mean + mean / BORNE_PART {
        true => (own - mean).div_ceil(TOLD_PART),
        false => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_are_told_to_move_only_where_most_moves_help() {
        assert_eq!(to_tell(3000, &[3000, 0]), 50);
        assert_eq!(to_tell(3000, &[2500, 2500]), 0);
        assert_eq!(to_tell(3000, &[]), 0);
        let one_idle_of_twelve = [&[700; 10][..], &[0]].concat();
        assert_eq!(to_tell(700, &one_idle_of_twelve), 0);
    }
}
