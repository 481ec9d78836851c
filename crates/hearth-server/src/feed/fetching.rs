//! Fetching each body once for all the readers of a feed who lack it.
//!
//! Bodies that are wanted within a moment of each other travel in one call, and what comes is kept among the
//! feed's [`Texts`]. A reader is answered only once the feed has reached a head that was confirmed after that. So
//! nobody gets a text whose retraction was acknowledged before they asked, or that they may no longer read.
//!
//! That takes several confirmations in a row, which is seconds after a fault. So a reader who is looking at the group
//! asks by themselves, unless a crowd is looking too. After a fault such a crowd asks again, in one call
//! at a time. That leaves after each of them asked, so its reply needs no other confirmation, as their own would not.
//!
//! Readers go on asking for a body that was not to be had, each at their own time. Such questions wait for the next
//! [turn](AGAIN) and share its call, so the nodes' work does not grow with the crowd.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashSet;
use hearth_client::count;
use hearth_core::wire::call::{BodyRef, GetBodies, Method};
use hearth_core::wire::{Problem, Reply};
use hearth_core::{GroupId, limits};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::confirmed::hurried_if;
use super::follower::FEW_READERS;
use super::{Clearance, Feed, REACH_WAIT};
use crate::door::{Cleared, Joint, Need, Text, Texts};
use crate::pass::Asker;
use crate::read::{Reads, Rounds};
use crate::turns::Line;

/// How long a call waits for others to join it.
const GATHER: Duration = Duration::from_millis(10);
/// The time between two turns. They go by the wall clock, so that the calls of all relays share a node's search too.
const AGAIN: Duration = Duration::from_millis(250);
/// A reader at whose view nobody is looking is told of a search that failed so lately, and causes no other.
const TOLERANCE: Duration = Duration::from_secs(30);

/// How often a reader who waits looks whether the feed has lost its supplier.
const LOOK_PERIOD: Duration = Duration::from_millis(250);
/// The pause between the calls that are made for a crowd after a fault.
const REFETCH_REST: Duration = Duration::from_millis(100);

/// Those calls, to which each reader brings what they lack.
pub(super) type Refetches = Rounds<Arc<Joint>, Vec<BodyRef>>;

/// It gives a call's outcome, once that has been noted.
type Call = watch::Receiver<Option<Result<Stale, Problem>>>;

/// Whether a call's reply was.
#[derive(Clone, Copy)]
pub(super) struct Stale(bool);

#[derive(Default)]
pub(super) struct Fetching {
    pub(super) texts: Texts<Call>,
    /// The calls that have yet to leave, with all that each will ask for.
    gathering: Vec<(Call, Vec<BodyRef>)>,
}

impl Feed {
    /// The reply to a follower who asks for `refs`, or `None` if they must ask by themselves.
    pub(crate) async fn bodies(
        self: &Arc<Self>,
        reads: &Arc<Reads>,
        mut clearance: Clearance,
        refs: &[BodyRef],
        is_watched: bool,
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        let is_one_of_many = match is_watched {
            true => self.awake() > FEW_READERS,
            false => self.readers.load(Relaxed) > 1,
        };
        let is_shared = is_one_of_many && refs.len() <= limits::CALL_ITEMS;
        (is_shared && clearance.was_given()).then_some(())?;
        let need = Need {
            since: Instant::now(),
            tolerance: if is_watched {
                Duration::ZERO
            } else {
                TOLERANCE
            },
        };
        let kept = tokio::select! {
            biased;
            kept = self.kept_bodies(reads, &mut clearance, refs, need, is_watched) => kept,
            () = self.until_unsupplied(), if is_watched => None,
        };
        if kept.is_some() || !is_watched {
            return kept;
        }
        (Box::pin(self.refetch(reads, &mut clearance, refs)).await).map(Ok)
    }

    /// The reply from the feed's texts, once that is confirmed.
    async fn kept_bodies(
        self: &Arc<Self>,
        reads: &Arc<Reads>,
        clearance: &mut Clearance,
        refs: &[BodyRef],
        need: Need,
        is_watched: bool,
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        if self.fetching.lock().texts.would_repeat(refs, need) {
            count!("body_calls.put_off");
            sleep(until_next_turn()).await;
        }
        // The first call may have left before this reader asked.
        for _ in 0..2 {
            let texts = self.want(reads, refs, need);
            for text in &texts {
                let mut call = text.call.clone();
                match call.wait_for(Option::is_some).await.ok()?.clone()? {
                    Err(problem) => return Some(Err(problem)),
                    // The feed would not be confirmed either.
                    Ok(Stale(true)) if is_watched => return None,
                    Ok(_) => {}
                }
            }
            self.catch_up_with_host(reads, hurried_if(is_watched))
                .await?;
            timeout(REACH_WAIT, clearance.holds(self)).await.ok()??;
            if let Some(reply) = Cleared::of_texts(&texts, need, clearance.admitted(self)?) {
                count!("mirrored.bodies", refs.len());
                return Some(Ok(reply));
            }
        }
        None
    }

    /// Ends if the feed has lost a supplier, and no other has confirmed it. A probe may still be waiting for the old one.
    async fn until_unsupplied(&self) {
        sleep(LOOK_PERIOD).await;
        while self.last_confirmed.get().is_some() {
            sleep(LOOK_PERIOD).await;
        }
    }

    /// A reader's share of the next call for all who wait as they do. The feed judges them as of the node's reply.
    async fn refetch(
        &self,
        reads: &Arc<Reads>,
        clearance: &mut Clearance,
        refs: &[BodyRef],
    ) -> Option<Cleared<Reply>> {
        let (group, reads) = (self.group, reads.clone());
        let round = move |wanted: Vec<Vec<BodyRef>>| {
            let all = HashSet::from_iter(wanted.into_iter().flatten());
            let refs = Vec::from_iter(all.into_iter().take(limits::CALL_ITEMS));
            let (reads, asked) = (reads.clone(), Instant::now());
            async move {
                count!("body_calls.made_again");
                let joint = (call_for(&reads, group, &refs).await.ok())
                    .and_then(|reply| Joint::new(&refs, asked, reply));
                (joint.map(Arc::new), REFETCH_REST)
            }
        };
        let joint = self.refetches.join_with(Some(refs.to_vec()), round).await?;
        timeout(REACH_WAIT, self.reach(joint.seq())).await.ok()?;
        timeout(REACH_WAIT, clearance.holds(self)).await.ok()??;
        joint.share(refs, clearance.admitted(self)?)
    }

    /// Each body's listing. Those that have none of use go with the next call.
    fn want(
        self: &Arc<Self>,
        reads: &Arc<Reads>,
        refs: &[BodyRef],
        need: Need,
    ) -> Vec<Arc<Text<Call>>> {
        let Fetching { texts, gathering } = &mut *self.fetching.lock();
        let text_of = |wanted: &BodyRef| {
            texts.get(wanted, need).unwrap_or_else(|| {
                let (call, mut refs) = (gathering.pop_if(|it| it.1.len() < limits::CALL_ITEMS))
                    .unwrap_or_else(|| {
                        let outcome = watch::Sender::new(None);
                        let call = outcome.subscribe();
                        (reads.runtime).spawn(self.clone().fetch(reads.clone(), outcome));
                        (call, Vec::new())
                    });
                refs.push(*wanted);
                gathering.push((call.clone(), refs));
                texts.list(*wanted, call)
            })
        };
        refs.iter().map(text_of).collect()
    }

    async fn fetch(
        self: Arc<Self>,
        reads: Arc<Reads>,
        outcome: watch::Sender<Option<Result<Stale, Problem>>>,
    ) {
        sleep(GATHER).await;
        let is_own = |call: &Call| call.same_channel(&outcome.subscribe());
        let refs = (self
            .fetching
            .lock()
            .gathering
            .extract_if(.., |it| is_own(&it.0)))
        .next()
        .map(|it| it.1);
        let (refs, asked) = (refs.unwrap_or_default(), Instant::now());
        count!("body_calls.made");
        let reply = tokio::select! {
            reply = call_for(&reads, self.group, &refs) => reply,
            // All who asked have gone, and their listings with them.
            () = outcome.closed() => return,
        };
        (self.fetching.lock().texts).hear(&refs, is_own, asked, reply.as_ref().ok());
        outcome.send_replace(Some(reply.map(|it| Stale(it.is_stale()))));
    }
}

fn until_next_turn() -> Duration {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    AGAIN - Duration::from_micros((now.as_micros() % AGAIN.as_micros()) as u64)
}

/// Asks for bodies in this server's own name.
async fn call_for(
    reads: &Reads,
    group: GroupId,
    refs: &[BodyRef],
) -> Result<Cleared<Reply>, Problem> {
    let get = GetBodies {
        group,
        refs: refs.to_vec(),
        hidden: false,
    };
    (reads.source)
        .call(get.into_call(), &Asker::Operator, Line::Bodies)
        .await
}
