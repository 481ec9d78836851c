//! Asking a node for all that a group's witnesses want together.
//!
//! Sixteen members' servers fetch each retraction's run. Nobody waits for that, so their questions gather into rounds.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::count;
use hearth_core::wire::call::{GetWitnessed, Method, Witnessed, WitnessedRun};
use hearth_core::wire::{Pass, Problem, Reply};
use hearth_core::{Seq, limits};

use crate::door::{Cleared, access};
use crate::feed::Feed;
use crate::pass::Asker;
use crate::read::{Caller, Reads};
use crate::turns::Line;

/// The pause between two rounds.
const GATHER: Duration = Duration::from_millis(250);
/// The most entries that one asker brings to a round. The reply says that the rest are not answered.
const ASKED: usize = 64;
/// A round ends once its runs take this much, or after so many calls.
const ROUND_BYTES: usize = 16 << 20;
const ROUND_CALLS: usize = 32;
/// The runs in one reply end with the one that takes them past this size.
const REPLY_BYTES: usize = 256 << 10;

/// What one round has brought.
#[derive(Default)]
pub(super) struct Testimonies {
    /// It answers for every entry that was asked about, up to this one.
    answered: Seq,
    runs: HashMap<Seq, Arc<WitnessedRun>>,
}

pub(super) type Round = Result<Arc<Testimonies>, Problem>;

impl Feed {
    pub(super) async fn witnessed(
        self: &Arc<Self>,
        caller: &Caller,
        pass: Option<&Pass>,
        get: &GetWitnessed,
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        let seqs = Vec::from_iter(get.seqs.iter().copied().take(ASKED));
        let admitted = self.let_in_again(caller, pass, pending()).await?;
        admitted.check(*seqs.iter().max()?).ok()?;
        let (feed, reads) = (self.clone(), caller.reads.clone());
        let ask = move |asked: Vec<Vec<Seq>>| {
            let (feed, reads) = (feed.clone(), reads.clone());
            async move { (Some(feed.testimonies(&reads, asked.concat()).await), GATHER) }
        };
        let round = match (self.mirror.witnesses.join_with(Some(seqs.clone()), ask)).await? {
            Ok(round) => round,
            // Each would otherwise become a call of its own, just when the node is short of time.
            Err(problem) => return Some(Err(problem)),
        };
        // The feed has reached all that the round tells of, so the asker is judged as of that.
        let admitted = self.admit_again(caller, pass)?;
        let (mut runs, mut answered, mut size_bytes) = (Vec::<WitnessedRun>::new(), 0, 0);
        for seq in seqs.iter().take_while(|it| **it <= round.answered) {
            let is_new = !runs.iter().any(|it| it.seqs.contains(seq));
            if let Some(run) = round.runs.get(seq).filter(|_| is_new) {
                size_bytes += run.run.len();
                runs.push(WitnessedRun::clone(run));
            }
            answered += 1;
            if size_bytes > REPLY_BYTES {
                break;
            }
        }
        if answered == 0 {
            let pause_ms = 4 * GATHER.as_millis() as u32;
            return Some(Err(Problem::busy(
                "many witnesses are asking; ask again",
                pause_ms,
            )));
        }
        count!("mirrored.witnesses");
        let reply = Witnessed {
            seq: admitted.until(),
            stale: false,
            epoch: self.epoch,
            answered,
            runs,
        };
        Some(Ok(admitted.clear(Reply::GetWitnessed(reply.into()))))
    }

    /// One round. It gives only what was confirmed, in the feed's own epoch.
    async fn testimonies(self: &Arc<Self>, reads: &Reads, mut seqs: Vec<Seq>) -> Round {
        seqs.sort_unstable();
        seqs.dedup();
        let (mut round, mut left, mut size_bytes) = (Testimonies::default(), &seqs[..], 0);
        for _ in 0..ROUND_CALLS {
            let seqs = Vec::from_iter(left.iter().copied().take(limits::CALL_ITEMS));
            let group = self.group;
            let call = GetWitnessed { group, seqs }.into_call();
            let reply = reads.source.call(call, &Asker::Operator, Line::Feeds).await;
            let found = GetWitnessed::output(reply?.into_inner())?;
            let is_reached = self.reach_soon(found.seq).await;
            let is_sound = is_reached && !found.stale && self.is_of(found.epoch);
            let parts = left.split_at_checked(found.answered as usize);
            let (answered, rest) = (parts.filter(|_| is_sound)).ok_or_else(access::unconfirmed)?;
            (round.answered, left) = (*answered.last().ok_or_else(access::unconfirmed)?, rest);
            for run in found.runs.into_iter().map(Arc::new) {
                size_bytes += run.run.len();
                (round.runs).extend(run.seqs.iter().map(|seq| (*seq, run.clone())));
            }
            if left.is_empty() || size_bytes > ROUND_BYTES {
                break;
            }
        }
        Ok(round.into())
    }
}
