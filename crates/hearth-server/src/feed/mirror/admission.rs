//! Letting a reader in at a relay.
//!
//! Safety: a member enters a private group only once the feed has reached a head that a majority confirmed after
//! they asked. The feed then has every ban, revocation and seal that was acknowledged before.

use std::sync::Arc;
use std::time::Duration;

use hearth_client::count;
use hearth_core::wire::call::{GetMembers, Method};
use hearth_core::wire::{Pass, Problem};
use hearth_core::{Did, MemberNo, Seq, limits};
use tokio::time::timeout;

use crate::door::{Admitted, access};
use crate::feed::{Feed, REACH_WAIT, State};
use crate::pass::Asker;
use crate::read::{Caller, Reads};
use crate::turns::Line;

impl Feed {
    /// The number as of which the holder of `pass` may read, by the mirror or else by a node. The next round of
    /// polls confirms that, unless it is `hurried`. At a node it goes ahead of others once it is `awaited`.
    pub(in crate::feed) async fn access(
        self: &Arc<Self>,
        caller: &Arc<Caller>,
        pass: Option<Box<Pass>>,
        hurried: impl Future<Output = ()>,
        awaited: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Seq, Problem> {
        if caller.reads.source.is_relay()
            && let Some(admitted) = Box::pin(self.let_in(caller, pass.as_deref(), hurried)).await
        {
            count!("mirrored.checks");
            return Ok(admitted.until());
        }
        caller.access(self.group, pass, awaited).await
    }

    /// Anyone enters a public group, and a member any other.
    async fn let_in(
        self: &Arc<Self>,
        caller: &Caller,
        pass: Option<&Pass>,
        hurried: impl Future<Output = ()>,
    ) -> Option<Admitted> {
        self.until_open().await.ok()?;
        match self.admit_anyone() {
            None => self.let_member_in(caller, pass?, hurried).await,
            admitted => admitted,
        }
    }

    /// The same, with no new confirmation for a key that this connection has shown against a confirmed head.
    pub(super) async fn let_in_again(
        self: &Arc<Self>,
        caller: &Caller,
        pass: Option<&Pass>,
        hurried: impl Future<Output = ()>,
    ) -> Option<Admitted> {
        pass.map_or(Ok(()), |it| caller.verify(it)).ok()?;
        match self.admit_again(caller, pass) {
            None => self.let_in(caller, pass, hurried).await,
            admitted => admitted,
        }
    }

    /// Judges the holder of a verified pass as of the head, if that needs no wait.
    pub(super) fn admit_again(&self, caller: &Caller, pass: Option<&Pass>) -> Option<Admitted> {
        let is_known = |it: &&Pass| self.vouch.holds() && caller.has_admitted(self.group, it.key);
        (self.admit_anyone()).or_else(|| self.admit_member(caller, pass.filter(is_known)?))
    }

    pub(super) async fn let_member_in(
        self: &Arc<Self>,
        caller: &Caller,
        pass: &Pass,
        hurried: impl Future<Output = ()>,
    ) -> Option<Admitted> {
        self.head()?;
        // The signatures are checked after this, so a storm's wait for time that is left over.
        caller.check_challenge(pass).ok()?;
        self.catch_up_with_host(&caller.reads, hurried).await?;
        caller.verify(pass).ok()?;
        self.learn_members(&caller.reads, &pass.author).await?;
        let admitted = self.admit_member(caller, pass)?;
        caller.note_admitted(self.group, pass.key);
        Some(admitted)
    }

    fn admit_member(&self, caller: &Caller, pass: &Pass) -> Option<Admitted> {
        let State::Open(open) = &*self.state.read() else {
            return None;
        };
        let is_sound = !self.lease.is_over() && caller.check_credentials().is_ok();
        let (roster, revoked) = (
            self.mirror.roster.read(),
            &caller.reads.passes.revoked_devices,
        );
        (roster.admit(open.buffer.exclusions(), pass, revoked)).filter(|_| is_sound)
    }

    /// Waits until the roster knows all that it can of a member, unless a try to fetch that fails.
    async fn learn_members(self: &Arc<Self>, reads: &Arc<Reads>, did: &Did) -> Option<()> {
        if self.mirror.roster.read().knows(did) {
            return Some(());
        }
        let (feed, reads) = (self.clone(), reads.clone());
        let round = move || {
            let (feed, reads) = (feed.clone(), reads.clone());
            async move { (feed.fetch_members(&reads).await.ok(), Duration::ZERO) }
        };
        self.mirror.fetches.join(round).await
    }

    /// Fetches every row, or else those of the newcomers.
    async fn fetch_members(&self, reads: &Reads) -> Result<(), Problem> {
        let (roster, mut newest) = (&self.mirror.roster, 0);
        if !roster.read().is_whole() {
            let (mut oldest, limit) = (Seq::MAX, limits::CALL_ITEMS);
            for from in (0..).step_by(limit) {
                let (seq, count) = self.fetch_rows(reads, from, limit as u32).await?;
                (oldest, newest) = (oldest.min(seq), newest.max(seq));
                if count < limit {
                    break;
                }
            }
            roster.write().finish(oldest);
        }
        let wanted = roster.read().wanted();
        for (from, limit) in wanted {
            newest = newest.max(self.fetch_rows(reads, from, limit).await?.0);
        }
        // Until then a node must answer each member who asks for their own row.
        timeout(REACH_WAIT, self.reach(newest)).await.ok();
        Ok(())
    }

    /// Gives the entry that the rows are as of, and how many there were.
    async fn fetch_rows(
        &self,
        reads: &Reads,
        from: MemberNo,
        limit: u32,
    ) -> Result<(Seq, usize), Problem> {
        let get = GetMembers {
            group: self.group,
            did: None,
            key: None,
            from,
            limit: Some(limit),
        };
        let reply = (reads.source).call(get.into_call(), &Asker::Operator, Line::Feeds);
        let found = GetMembers::output(reply.await?.into_inner())?;
        // A group whose seal has yet to begin shows nothing else of its loss.
        if found.stale || found.sealed {
            return Err(access::unconfirmed());
        }
        let outcome = (found.seq, found.members.len());
        self.mirror.roster.write().learn(found);
        Ok(outcome)
    }
}
