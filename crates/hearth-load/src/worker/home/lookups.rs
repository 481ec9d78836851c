//! What a real server asks the host about a post that an edit names, if the group is set aside.

use hearth_core::wire::call::{GetLog, GetPosts, GetVerdicts};
use hearth_core::wire::{Call, Reply};
use hearth_core::{Action, Effect, GroupId, Verdict};

/// It finds the post's number, then its owner and place, and for a revision its newest version.
#[derive(Clone, Copy)]
pub(super) struct Lookup {
    revises: bool,
}

impl Lookup {
    pub(super) fn begin(group: GroupId, action: &Action) -> Option<(Self, Call)> {
        let (post, revises) = match *action {
            Action::Post { parent, .. } => (parent?, false),
            Action::React { post, .. } | Action::Pin { post, .. } | Action::Hide { post, .. } => {
                (post, false)
            }
            Action::Revise { post, .. } => (post, true),
            _ => return None,
        };
        let question = GetVerdicts {
            group,
            ids: vec![post],
            runs: Vec::new(),
            signed: false,
        };
        Some((Self { revises }, Call::GetVerdicts(question)))
    }

    /// The call that follows this reply, if any.
    pub(super) fn next(self, group: GroupId, reply: Reply) -> Option<Call> {
        match reply {
            Reply::GetVerdicts(found) => match found.verdicts.first()?.verdict {
                Verdict::Saved(seq) => Some(Call::GetLog(GetLog {
                    group,
                    after: seq - 1,
                    limit: Some(1),
                    evidence: false,
                })),
                Verdict::Rejected(_) => None,
            },
            Reply::GetLog(log) if self.revises => {
                let frame = log.frame?;
                let entries = frame.entries(&frame.header.unverified().ok()?, None).ok()?;
                let Effect::Post(posted) = entries.first()?.entry.effect else {
                    return None;
                };
                Some(Call::GetPosts(GetPosts {
                    group,
                    channel: posted.at.channel,
                    before: Some(posted.at.index + 1),
                    limit: Some(1),
                }))
            }
            _ => None,
        }
    }
}
