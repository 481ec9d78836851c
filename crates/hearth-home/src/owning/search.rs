//! Going through a group's log for what a member did from their other devices. The log holds no
//! bodies, and the host signs each range of it. Where the member may no longer read the log, the host
//! searches it for their posts, and signs what it finds.

use std::collections::BTreeSet;
use std::ops::Range;

use futures_util::{StreamExt, stream};
use hearth_core::wire::call::{GetGroup, GetLog, GetOwnPosts};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Blob, Did, EditId, Effect, Entry, GroupId, Invalid, PublicKey, Run, Seq, cbor};

use super::Owning;
use crate::members::Member;
use crate::views::LOG_PATIENCE;

/// The entries in one question, and the questions that are out at once.
const STRETCH: Seq = 8192;
const STRETCHES: usize = 4;

/// What a log shows of one member.
#[derive(Default)]
pub(super) struct Traces {
    pub(super) posts: BTreeSet<EditId>,
    pub(super) retracted: BTreeSet<EditId>,
    /// The device keys that signed for them.
    pub(super) devices: BTreeSet<PublicKey>,
    pub(super) revoked: BTreeSet<PublicKey>,
    /// The entries that were looked at: those after `began`, up to `reached`.
    pub(super) began: Seq,
    pub(super) reached: Seq,
}

impl Owning {
    /// Adds a member's posts after the entry that `traces` have reached, whether or not they may
    /// read the group. What it found until it failed or was dropped is sound.
    pub(super) async fn search_posts(
        &self,
        member: &Member,
        group: GroupId,
        traces: &mut Traces,
    ) -> Result<(), Problem> {
        match self.search(member, group, false, traces).await {
            Err(problem) if problem.error == ProblemCode::Forbidden => {}
            searched => return searched,
        }
        loop {
            let list = self
                .views
                .own_posts(member, GetOwnPosts::after(group, traces.reached))
                .await?;
            for post in list.posts {
                traces.posts.insert(post.id);
                traces.retracted.extend(post.retracted.then_some(post.id));
            }
            traces.reached = traces.reached.max(list.last);
            if !list.more {
                return Ok(());
            }
        }
    }

    /// Adds what a group's log shows of a member after the entry that `traces` have reached. Devices
    /// are found only with `evidence`. It fails unless it reaches a confirmed head, but what it
    /// found until then, or until it is dropped, is sound.
    pub(super) async fn search(
        &self,
        member: &Member,
        group: GroupId,
        evidence: bool,
        traces: &mut Traces,
    ) -> Result<(), Problem> {
        let head = self.link.call(&member.device, GetGroup { group }).await?;
        let stretches = (traces.reached..head.seq)
            .step_by(STRETCH as usize)
            .map(|after| {
                self.search_stretch(
                    member,
                    group,
                    evidence,
                    after..head.seq.min(after + STRETCH),
                )
            });
        let mut stretches = stream::iter(stretches).buffered(STRETCHES);
        while let Some(found) = stretches.next().await {
            traces.add(found?);
        }
        match head.stale {
            true => Err(ProblemCode::Unavailable.because("the log may go on")),
            false => Ok(()),
        }
    }

    async fn search_stretch(
        &self,
        member: &Member,
        group: GroupId,
        evidence: bool,
        Range { start, end }: Range<Seq>,
    ) -> Result<Traces, Problem> {
        let (did, mut traces) = (member.did, Traces::after(start));
        while traces.reached < end {
            let (after, limit) = (traces.reached, Some((end - traces.reached) as u32));
            let request = GetLog {
                group,
                after,
                limit,
                evidence,
            };
            let log = self
                .link
                .call_within(LOG_PATIENCE, &member.device, request)
                .await?;
            let frame = log
                .frame
                .ok_or_else(|| ProblemCode::Unavailable.because("the server is behind"))?;
            let header = self.link.lock().client().believe(&frame.header)?;
            let read = tokio::task::spawn_blocking(move || {
                if header.group != group || !(header.first..=header.last).contains(&(after + 1)) {
                    return Err(Invalid::Mismatch("the range of a frame").into());
                }
                let entries = frame.entries(&header, None)?;
                let own = entries.iter().filter(|found| found.entry.author == did);
                own.for_each(|found| traces.add_entry(&found.entry));
                log.evidence
                    .iter()
                    .try_for_each(|run| traces.add_run(&did, run))?;
                traces.reached = header.last;
                Ok::<_, Problem>(traces)
            });
            traces = read
                .await
                .map_err(|error| ProblemCode::Unavailable.because(error.to_string()))??;
        }
        Ok(traces)
    }
}

impl Traces {
    /// Nothing yet, of the entries after `seq`.
    pub(super) fn after(seq: Seq) -> Self {
        Self {
            began: seq,
            reached: seq,
            ..Self::default()
        }
    }

    fn add(&mut self, later: Self) {
        self.posts.extend(later.posts);
        self.retracted.extend(later.retracted);
        self.devices.extend(later.devices);
        self.revoked.extend(later.revoked);
        self.reached = later.reached;
    }

    fn add_entry(&mut self, entry: &Entry) {
        match entry.effect {
            Effect::Post(_) => self.posts.insert(entry.id),
            Effect::Retract { post, .. } => self.retracted.insert(post),
            Effect::RevokeKey { key } => self.revoked.insert(key),
            _ => false,
        };
    }

    fn add_run(&mut self, member: &Did, bytes: &Blob) -> Result<(), Invalid> {
        let run: Run = cbor::decode(bytes)?;
        if run.author != *member {
            return Ok(());
        }
        let open = Run::open(bytes)?;
        if run.grant.is_some() && !self.devices.contains(&run.key) {
            open.verify()?;
            self.devices.insert(run.key);
        }
        Ok(())
    }
}
