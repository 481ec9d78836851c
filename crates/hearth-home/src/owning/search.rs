//! Going through a group's log for what a member did from their other devices. The log holds no
//! bodies, and the host signs each range of it.

use std::collections::BTreeSet;

use hearth_core::wire::call::GetLog;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Blob, Did, EditId, Effect, Entry, GroupId, Invalid, PublicKey, Run, cbor};

use crate::home::Home;
use crate::members::Member;

/// What a log shows of one member.
#[derive(Default)]
pub(super) struct Traces {
    pub(super) posts: BTreeSet<EditId>,
    pub(super) retracted: BTreeSet<EditId>,
    /// The device keys that signed for them.
    pub(super) devices: BTreeSet<PublicKey>,
    pub(super) revoked: BTreeSet<PublicKey>,
}

impl Home {
    /// Adds what a group's log shows of a member. Devices are found only with `evidence`. It fails
    /// unless it reaches a confirmed head, but what it found on the way is sound.
    pub(super) async fn search(
        &self,
        member: &Member,
        group: GroupId,
        evidence: bool,
        traces: &mut Traces,
    ) -> Result<(), Problem> {
        let mut after = 0;
        loop {
            let request = GetLog {
                group,
                after,
                limit: None,
                evidence,
            };
            let log = self.call(&member.device, request).await?;
            if let Some(frame) = &log.frame {
                let host = self.link.lock().host_key().expect("the host has answered");
                let header = frame.header.verify(host)?;
                if header.group != group || !(header.first..=header.last).contains(&(after + 1)) {
                    return Err(Invalid::Mismatch("the range of a frame").into());
                }
                let entries = frame.entries(&header, None)?;
                let own = entries
                    .iter()
                    .filter(|found| found.entry.author == member.did);
                own.for_each(|found| traces.add_entry(&found.entry));
                log.evidence
                    .iter()
                    .try_for_each(|run| traces.add_run(&member.did, run))?;
                after = header.last;
            }
            if log.frame.is_none() || after >= log.seq {
                let stale = || ProblemCode::Unavailable.because("the log may go on");
                return if log.stale { Err(stale()) } else { Ok(()) };
            }
        }
    }
}

impl Traces {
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
        if run.author == *member && run.grant.is_some() && !self.devices.contains(&run.key) {
            Run::open(bytes)?.verify()?;
            self.devices.insert(run.key);
        }
        Ok(())
    }
}
