//! Finding a post, or an edit's entry, in a log that is known.

use std::time::Duration;

use hearth_client::View;
use hearth_client::home::Lookup;
use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::Problem;
use hearth_core::wire::call::{FoundPost, GetAttestations, GetLog, GetVerdicts, Verdicts};
use hearth_core::{Cid, EditId, Entry, GroupId, Page, PageKey, PostAt, PostUri, Seq, Verdict};
use tokio::time::timeout;

use super::{Sought, Views, Visit};
use crate::members::Member;

/// How long an edit waits for the host to say which group its post is in.
pub(crate) const CHECK_PATIENCE: Duration = Duration::from_secs(1);

impl Views {
    /// A post's current version and the number of that version's entry, if they can be had.
    pub(crate) async fn version_of(&self, visit: Visit<'_>, post: EditId) -> Option<(EditId, Seq)> {
        let at = self.place_of(visit, post).await.found()?;
        self.load(visit, &[PageKey::timeline(at), PageKey::marks(at)])
            .await;
        let mut link = self.link.lock();
        let view = visit.view(&mut link).ok()?.0;
        let (wrapper, mark) = view.marked(at).ok()??;
        let revised = mark.and_then(|mark| mark.revision.as_ref()?.history.last());
        Some((wrapper.current(mark).0, *revised.unwrap_or(&wrapper.seq)))
    }

    /// A post's current version as the host confirms it, which needs no view.
    pub(crate) async fn ask_for_version(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Option<EditId> {
        let at = self.find_post(member, group, post).await.found()?.at;
        let request = Lookup { group, post }.version_at(at);
        let found = self
            .link
            .call(&member.device, request)
            .await
            .ok()
            .filter(|it| !it.stale)?;
        Some(found.posts.iter().find(|it| it.uri.post == post)?.version)
    }

    /// Where a post is: by the view, or else by asking.
    pub(crate) async fn place_of(&self, visit: Visit<'_>, post: EditId) -> Sought<PostAt> {
        let held = (visit.view(&mut self.link.lock())).map(|it| place_in(it.0, post));
        match held {
            Ok(Some(at)) => Sought::Found(at),
            Ok(None) if visit.confirmed => {
                (self.find_post(visit.member, visit.group, post).await).map(|it| it.at)
            }
            _ => Sought::Unknown,
        }
    }

    /// The hash of the record that a post began with: by the view, or else by asking for a moment.
    pub(crate) async fn first_cid(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Option<Cid> {
        let shown = |view: &View| {
            let at = place_in(view, post)?;
            Some(view.page(PageKey::timeline(at)).ok()?.wrapper(at)?.cid)
        };
        let held = (self.link.lock().view_for(group, &member.did)).and_then(shown);
        if held.is_some() {
            return held;
        }
        let visit = Visit {
            member,
            group,
            confirmed: false,
        };
        let entry = timeout(CHECK_PATIENCE, self.entry_of(visit, post)).await;
        Some(entry.ok()??.content()?.1.cid)
    }

    /// Asks the host whose a post is, and where.
    pub(crate) async fn find_post(
        &self,
        member: &Member,
        group: GroupId,
        post: EditId,
    ) -> Sought<FoundPost> {
        let lookup = Lookup { group, post };
        match self.link.call(&member.device, lookup.question()).await {
            Ok(reply) => (lookup.hear(&reply)).map_or(Sought::unfound(!reply.stale), Sought::Found),
            Err(_) => Sought::Unknown,
        }
    }

    /// Asks the host for the entry of an edit.
    pub(crate) async fn entry_of(&self, visit: Visit<'_>, edit: EditId) -> Option<Entry> {
        let seq = self.seq_of(visit.member, visit.group, edit).await?;
        self.entry_at(visit, seq).await.filter(|it| it.id == edit)
    }

    /// Asks the host for one entry.
    pub(super) async fn entry_at(&self, visit: Visit<'_>, seq: Seq) -> Option<Entry> {
        let Visit { member, group, .. } = visit;
        let request = GetLog {
            group,
            after: seq.checked_sub(1)?,
            limit: Some(1),
            evidence: false,
        };
        let frame = self.link.call(&member.device, request).await.ok()?.frame?;
        let entries = frame.entries(&frame.header.unverified().ok()?, None).ok()?;
        entries
            .into_iter()
            .map(|it| it.entry)
            .find(|it| it.seq == seq)
    }

    /// The member's post that began with this record, among the pages that are held.
    pub(crate) fn held_post_with(&self, visit: Visit<'_>, cid: Cid) -> Option<PostUri> {
        let (mut link, owner) = (self.link.lock(), visit.member.did);
        let view = visit.view(&mut link).ok()?.0;
        view.pages().find_map(|page| {
            let (_, Page::Timeline(rows)) = page else {
                return None;
            };
            let post = rows
                .iter()
                .find(|it| (it.cid, it.owner) == (cid, owner))?
                .id;
            Some(PostUri { owner, post })
        })
    }

    async fn seq_of(&self, member: &Member, group: GroupId, edit: EditId) -> Option<Seq> {
        saved_at(&self.verdict_on(member, group, edit).await.ok()?)
    }

    pub(crate) async fn verdict_on(
        &self,
        member: &Member,
        group: GroupId,
        edit: EditId,
    ) -> Result<Verdicts, Problem> {
        let request = GetVerdicts {
            group,
            ids: vec![edit],
            runs: Vec::new(),
            signed: false,
        };
        match self.link.call(&member.device, request).await {
            // A member whom a loss keeps from reading must still find the post that they retract.
            Err(problem) if problem.awaits.is_some() => {
                let request = GetAttestations {
                    group,
                    ids: vec![edit],
                    closings_after: Seq::from(u32::MAX),
                };
                let found = self.link.call(&member.device, request).await?;
                Ok(Verdicts {
                    seq: 0,
                    stale: found.stale,
                    verdicts: found.verdicts,
                    receipts: Vec::new(),
                })
            }
            reply => reply,
        }
    }
}

/// The number of the one edit that was asked about, if it is saved.
fn saved_at(reply: &Verdicts) -> Option<Seq> {
    match reply.verdicts.first()?.verdict {
        Verdict::Saved(seq) => Some(seq),
        Verdict::Rejected(_) => None,
    }
}

/// Where a post is, if the view holds its page.
pub(crate) fn place_in(view: &View, post: EditId) -> Option<PostAt> {
    view.pages().find_map(|page| {
        let (PageKey::Timeline(channel, number), Page::Timeline(rows)) = page else {
            return None;
        };
        let index = number * PAGE_ROWS + rows.iter().position(|row| row.id == post)? as u32;
        Some(PostAt { channel, index })
    })
}
