//! Retracting everything that a member posted.
//!
//! This server knows the posts that were made on it. Those from other devices, lost ones included,
//! are found by going through the group's log, which holds no bodies.

use std::collections::BTreeSet;

use hearth_core::wire::call::GetLog;
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Action, EditId, Effect, GroupId, Invalid, Reason, Verdict};

use crate::Error;
use crate::api::{RetractAll, Retracting};
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::writes::writing;

/// A member's posts in one group.
#[derive(Default)]
struct Posts {
    made: BTreeSet<EditId>,
    retracted: BTreeSet<EditId>,
}

impl Home {
    pub(crate) async fn retract_all(
        &self,
        member: &Member,
        request: RetractAll,
    ) -> Result<Retracting, Error> {
        let did = member.did;
        let groups = match request.group {
            Some(name) => vec![self.group_named(member, &name).await?],
            None => self
                .link
                .lock()
                .memberships(&did)
                .iter()
                .map(|it| it.group)
                .collect(),
        };
        let (mut found, mut unsearched) = (Vec::new(), Vec::new());
        for group in groups {
            let mut posts = Posts::default();
            if self.search(member, group, &mut posts).await.is_err() {
                unsearched.push(group);
            }
            found.push((group, posts));
        }

        let _turn = member.turn.lock().await;
        let own = self
            .db
            .read(move |db| edits::newest(db, &did, None, None))
            .await?;
        let (mut prepared, mut under_way) = (Vec::new(), Vec::new());
        for (group, mut posts) in found {
            for stored in own.iter().filter(|stored| stored.group == group) {
                posts.add(stored);
                if matches!(stored.edit.action, Action::Retract { .. })
                    && stored.fate == Fate::Pending
                {
                    under_way.push(stored.clone());
                }
            }
            for &post in posts.made.difference(&posts.retracted) {
                let retraction = writing(Action::Retract { post });
                prepared.push(self.prepare(&member.device, Some(group), retraction)?);
            }
        }
        let mut edits = self.states(&under_way).edits;
        edits.extend(self.accept(prepared).await?);
        Ok(Retracting { edits, unsearched })
    }

    /// Adds what the group's log says of the member's posts.
    async fn search(
        &self,
        member: &Member,
        group: GroupId,
        posts: &mut Posts,
    ) -> Result<(), Problem> {
        let mut after = 0;
        loop {
            let request = GetLog {
                group,
                after,
                limit: None,
                evidence: false,
            };
            let log = self.call(&member.device, request).await?;
            if let Some(frame) = &log.frame {
                let host = self.link.lock().host_key().expect("the host has answered");
                let header = frame.header.verify(host)?;
                if header.group != group || !(header.first..=header.last).contains(&(after + 1)) {
                    return Err(Invalid::Mismatch("the range of a frame").into());
                }
                for found in frame.entries(&header, None)? {
                    match found.entry.effect {
                        _ if found.entry.author != member.did => false,
                        Effect::Post(_) => posts.made.insert(found.entry.id),
                        Effect::Retract { post, .. } => posts.retracted.insert(post),
                        _ => false,
                    };
                }
                after = header.last;
            }
            if log.frame.is_none() || after >= log.seq {
                let stale = || ProblemCode::Unavailable.because("the log may go on");
                return if log.stale { Err(stale()) } else { Ok(()) };
            }
        }
    }
}

impl Posts {
    /// A rejected post counts too: it is in no group, but its record is still here.
    fn add(&mut self, stored: &Stored) {
        let reason = match stored.fate {
            Fate::Decided(Verdict::Rejected(rejection)) => Some(rejection.reason),
            _ => None,
        };
        match stored.edit.action {
            Action::Post { .. } => self.made.insert(stored.id()),
            Action::Retract { post } if reason != Some(Reason::KeyRevoked) => {
                self.retracted.insert(post)
            }
            _ => false,
        };
    }
}
