//! The calls that a relay answers without passing each to a node.

use std::future::{pending, ready};
use std::sync::Arc;

use hearth_client::count;
use hearth_core::limits;
use hearth_core::wire::call::{FindPosts, FoundPosts, GetLog, GetSummary, Log, Members};
use hearth_core::wire::{Call, CatchUp, Pass, Problem, Reply};

use crate::door::Cleared;
use crate::feed::confirmed::hurried_if;
use crate::feed::{Feed, REACH_WAIT};
use crate::read::Caller;
use crate::upstream::NAMED_ENTRIES;

impl Feed {
    /// The reply to a call, unless a node must judge it. `is_watched` says that someone is looking at the group.
    pub(crate) async fn answer(
        self: &Arc<Self>,
        caller: &Caller,
        call: &Call,
        pass: Option<&Pass>,
        is_watched: bool,
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        match call {
            Call::GetMembers(get) => {
                let is_own = |it: &&Pass| (get.did, get.key) == (Some(it.author), Some(it.key));
                let row = self.own_row(caller, pass.filter(is_own)?, is_watched);
                row.await.map(Ok)
            }
            // Another relay would take a stale reply for a fault.
            Call::FindPosts(find)
                if find.ids.len() <= limits::CALL_ITEMS && !caller.is_vouched() =>
            {
                self.find_posts(caller, pass, find).await.map(Ok)
            }
            Call::GetSummary(get) if get.members.len() <= limits::CALL_ITEMS => {
                self.signed_summary(caller, pass, get).await
            }
            Call::GetLog(get) if !get.evidence && !caller.is_vouched() => {
                self.named_entries(caller, pass, get).await
            }
            Call::GetWitnessed(get) if get.seqs.len() <= limits::CALL_ITEMS => {
                self.witnessed(caller, pass, get).await
            }
            Call::GetView(get) if get.is_jump() && !caller.is_vouched() => {
                self.jump(caller, pass, get).await
            }
            _ => None,
        }
    }

    async fn own_row(
        self: &Arc<Self>,
        caller: &Caller,
        pass: &Pass,
        is_watched: bool,
    ) -> Option<Cleared<Reply>> {
        let hurried = hurried_if(is_watched);
        let admitted = self.let_member_in(caller, pass, hurried).await?;
        let row = (self.mirror.roster.read()).row(&pass.author, admitted.until())?;
        count!("mirrored.inquiries");
        let reply = Members {
            sealed: false,
            lost: None,
            seq: admitted.until(),
            stale: false,
            members: vec![row],
        };
        Some(admitted.clear(Reply::GetMembers(reply.into())))
    }

    async fn find_posts(
        self: &Arc<Self>,
        caller: &Caller,
        pass: Option<&Pass>,
        find: &FindPosts,
    ) -> Option<Cleared<Reply>> {
        let known = |id| self.mirror.posts.read().get(id).copied();
        let posts = find.ids.iter().map(known).collect::<Option<_>>()?;
        // A post is noted just before the head reaches it, and the digest is never behind that.
        let noted = self.digest.read().as_ref()?.head();
        tokio::time::timeout(REACH_WAIT, self.reach(noted))
            .await
            .ok()?;
        let admitted = self.let_in_again(caller, pass, ready(())).await?;
        count!("mirrored.lookups");
        let reply = FoundPosts {
            seq: admitted.until(),
            // A post's owner and place never change, so nobody waits for a confirmation.
            stale: true,
            posts,
        };
        Some(admitted.clear(Reply::FindPosts(reply.into())))
    }

    /// The few entries that a summary has named. They never change, and the asker is judged here, so the node that
    /// reads them need neither check a pass nor hear from a majority.
    async fn named_entries(
        self: &Arc<Self>,
        caller: &Caller,
        pass: Option<&Pass>,
        get: &GetLog,
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        let limit = get.limit.filter(|it| (1..=NAMED_ENTRIES).contains(it))?;
        let (group, after) = (self.group, get.after);
        let last = after.checked_add(limit.into())?;
        (last <= self.let_in_again(caller, pass, pending()).await?.until()).then_some(())?;
        let ask = CatchUp {
            token: 0,
            group,
            after,
            limit,
            bodies_as_of: None,
        };
        let mut frame = match caller.read_entries(ask).await {
            Ok(frame) => frame?,
            Err(problem) => return Some(Err(problem)),
        };
        frame.drop_bodies();
        let (header, admitted) = (
            frame.header.unverified().ok()?,
            self.admit_again(caller, pass)?,
        );
        self.is_of(header.epoch).then_some(())?;
        admitted.check(header.last).ok()?;
        count!("mirrored.entries");
        let reply = Log {
            seq: admitted.until(),
            stale: true,
            frame: Some(frame.into_inner()),
            evidence: Vec::new(),
            precedents: Vec::new(),
        };
        Some(Ok(admitted.clear(Reply::GetLog(reply.into()))))
    }

    async fn signed_summary(
        self: &Arc<Self>,
        caller: &Caller,
        pass: Option<&Pass>,
        get: &GetSummary,
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        self.let_in_again(caller, pass, pending()).await?;
        let reply = match self.summary(&caller.reads, get.clone()).await? {
            Ok(reply) => reply,
            Err(problem) => return Some(Err(problem)),
        };
        // The feed has reached the summary's head, so the asker is judged as of that.
        let admitted = self.admit_again(caller, pass)?;
        count!("mirrored.summaries");
        Some(Ok(admitted.clear(Reply::GetSummary(reply.into()))))
    }
}
