//! Asking the host for its signed list of a member's posts, or of all their edits.

use super::Views;
use crate::members::Member;
use hearth_core::wire::call::{GetOwnPosts, PostList};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Blob, Draft, Edit, Invalid, PublicKey, Run, Verdict};
use std::collections::HashMap;
use std::time::Duration;

/// How long the host may take to begin an answer from a long stretch of a log: megabytes, behind as many others.
pub(crate) const LOG_PATIENCE: Duration = Duration::from_secs(15);

/// An edit of a member's that the host has saved.
pub(crate) struct OwnEdit {
    pub(crate) draft: Draft,
    pub(crate) edit: Edit,
    /// The key that signed it.
    pub(crate) key: PublicKey,
    pub(crate) verdict: Verdict,
}

impl Views {
    /// The host's signed list of a member's posts in one stretch of a log.
    /// `NotFound` means that the group does not know the member or this device.
    pub(crate) async fn own_posts(
        &self,
        member: &Member,
        request: GetOwnPosts,
    ) -> Result<PostList, Problem> {
        Ok(self.own_list(member, request).await?.0)
    }

    /// The same, with all their edits in that stretch, oldest first.
    pub(crate) async fn own_edits(
        &self,
        member: &Member,
        request: GetOwnPosts,
    ) -> Result<(PostList, Vec<OwnEdit>), Problem> {
        let request = GetOwnPosts {
            edits: true,
            ..request
        };
        let (list, runs) = self.own_list(member, request).await?;
        let mut signed = HashMap::new();
        for run in runs {
            let open = Run::open(&run)?;
            if (open.group, open.run.author) != (list.group, member.did) {
                return Err(Invalid::Mismatch("the author or group of a run").into());
            }
            open.verify()?;
            for ((id, edit), bytes) in open.edits.into_iter().zip(open.run.edits) {
                let (draft, key) = (Draft { id, bytes }, open.run.key);
                signed.insert(id, (draft, edit, key));
            }
        }
        let edits = list.edits.iter().map(|it| {
            let (draft, edit, key) = signed.remove(&it.id)?;
            Some(OwnEdit {
                draft,
                edit,
                key,
                verdict: it.verdict,
            })
        });
        let edits: Option<_> = edits.collect();
        let edits = edits.ok_or(Invalid::Mismatch("the runs of a list of edits"))?;
        Ok((list, edits))
    }

    async fn own_list(
        &self,
        member: &Member,
        request: GetOwnPosts,
    ) -> Result<(PostList, Vec<Blob>), Problem> {
        let GetOwnPosts { group, cursor, .. } = request;
        let found = self
            .link
            .call_within(LOG_PATIENCE, &member.device, request)
            .await?;
        let list = self.link.lock().client().believe(&found.signed)?;
        let goes_on = list.after <= cursor && (list.last > cursor || !list.more);
        if (list.group, list.author) != (group, member.did) || !goes_on {
            return Err(Invalid::Mismatch("the range of a list of posts").into());
        }
        match found.stale {
            true => Err(ProblemCode::Unavailable.because("the log may go on")),
            false => Ok((list, found.runs)),
        }
    }
}
